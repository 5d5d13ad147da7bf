//! Times the stages of a plan: `plan_times SCENARIO SLOTS THREADS SEGMENT_SLOTS [KEY=VALUE]...`. It then expands the last boundary.

use slotsim_allocator::SwitchableAllocator;
use slotsim_backend::RealBackend;
use slotsim_planner::{PlanInputs, PlanOptions, expand, plan};
use slotsim_scenario::{Overrides, Scenario};
use slotsim_types::{Digest, Slot};
use std::{
    collections::{BTreeMap, HashSet},
    error::Error,
    ops::ControlFlow,
    sync::{Arc, atomic::AtomicBool},
    time::Instant,
};

#[global_allocator]
static ALLOCATOR: SwitchableAllocator = SwitchableAllocator::new();

/// The name and the CPU seconds of each thread that has been seen, by its id.
type ThreadTimes = BTreeMap<i32, (String, f64)>;

fn update_thread_times(times: &mut ThreadTimes) {
    let tasks = procfs::process::Process::myself().and_then(|process| process.tasks()).into_iter().flatten();
    for stat in tasks.flatten().flat_map(|task| task.stat()) {
        times.insert(stat.pid, (stat.comm, (stat.utime + stat.stime) as f64 / procfs::ticks_per_second() as f64));
    }
}

fn main() -> Result<(), Box<dyn Error>> {
    ALLOCATOR.enable_huge_pages();
    let arguments: Vec<String> = std::env::args().skip(1).collect();
    let [name, slots, threads, segment_slots, assignments @ ..] = &arguments[..] else {
        return Err("usage: plan_times SCENARIO SLOTS THREADS SEGMENT_SLOTS [KEY=VALUE]...".into());
    };
    let (slot_count, segment_slots): (u64, usize) = (slots.parse()?, segment_slots.parse()?);
    let overrides = Overrides { assignments: assignments.to_vec(), slots: Some(slot_count), seed: None };
    let scenario = Scenario::load(name, &overrides, &slotsim_core::voting::list_rule_names())?;
    let config = Arc::new(scenario.create_config(Digest::default()));
    let inputs = PlanInputs { scenario: &scenario, backend: RealBackend::from_seed(config.clone())?.into(), config };
    let options = PlanOptions {
        thread_count: threads.parse()?,
        is_machine_shared: false,
        interrupt: &AtomicBool::new(false),
        start: None,
    };
    let desired_slots = (0..slot_count).step_by(segment_slots).skip(1).chain([slot_count]).map(Slot);

    let (mut boundary, mut pieces, mut states, mut times) = (None, Vec::new(), BTreeMap::new(), ThreadTimes::new());
    let (started_at, state_directory) = (Instant::now(), tempfile::tempdir()?);
    plan(&inputs, options, desired_slots, |step| {
        if boundary.is_none() && step.boundary.is_some() {
            println!("first boundary after {:.2?}", started_at.elapsed());
        }
        step.skipped.iter().for_each(|skipped| println!("{skipped:?}"));
        for (slot, state) in step.states {
            let path = state_directory.path().join(slot.to_string());
            std::fs::write(states.entry(slot).or_insert(path), state.0).expect("cannot write a state");
        }
        pieces.push(step.chain);
        update_thread_times(&mut times);
        boundary = step.boundary.or(boundary.take());
        let is_last = boundary.as_ref().is_some_and(|boundary| boundary.get_slot().0 >= slot_count);
        if is_last { ControlFlow::Break(()) } else { ControlFlow::Continue(()) }
    })?;
    let peak_kilobytes = procfs::process::Process::myself()?.status()?.vmhwm.unwrap_or_default();
    println!("plan: {:.2?}, peak memory {} MB", started_at.elapsed(), peak_kilobytes / 1000);
    let mut stage_times = BTreeMap::<String, f64>::new();
    times.into_values().for_each(|(name, seconds)| *stage_times.entry(name).or_default() += seconds);
    for (name, seconds) in stage_times {
        println!("  {name}: {seconds:.1} CPU s, {:.3} ms a slot", seconds * 1e3 / slot_count as f64);
    }

    let (boundary, started_at) = (boundary.ok_or("the plan has no boundary")?, Instant::now());
    let read_state =
        move |slot| states.get(&slot).map(|path| Ok(slotsim_types::Blob(std::fs::read(path)?.into()))).transpose();
    let expansion = expand(&inputs, &boundary, &pieces, Arc::new(read_state))?;
    let (expansion_time, started_at) = (started_at.elapsed(), Instant::now());
    let hash = expansion.state.compute_digest(&expansion.chain).get_hash();
    println!("expansion: {expansion_time:.2?}; hash {hash:?}: {:.2?}", started_at.elapsed());
    let values =
        expansion.state.nodes.iter().flat_map(|node| node.state.shared_values.iter().chain([&node.state.root]));
    let distinct_values: HashSet<_> = values.clone().map(|value| (value.as_ptr(), value.len())).collect();
    println!(
        "bytes: {} modelled, {} real in memory, {} real over all nodes, {} in the pieces",
        borsh::object_length(&boundary)?,
        distinct_values.iter().map(|&(_, length)| length).sum::<usize>(),
        values.map(|value| value.len()).sum::<usize>(),
        borsh::object_length(&pieces)?,
    );
    Ok(())
}
