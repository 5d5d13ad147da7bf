//! Measures the phases of one task that starts from a planned boundary.
//!
//! `cargo run --release --example task_phases -- SCENARIO_FILE START_SLOT END_SLOT`

use std::collections::BTreeMap;
use std::ops::ControlFlow;
use std::sync::atomic::AtomicBool;
use std::sync::{Arc, Mutex};
use std::time::Instant;

use anyhow::{Context, Result, bail};
use nix::sys::resource::{UsageWho, getrusage};
use nix::sys::time::TimeValLike;
use slotsim_backend::RealBackend;
use slotsim_control::layout::iter_nodes;
use slotsim_control::setup::parse_scenario;
use slotsim_planner::{PlanInputs, PlanOptions, plan};
use slotsim_segments::task::{PlannedChain, Progress, RunSetup, Task, TaskSettings, TaskStart, run_task};
use slotsim_types::Slot;

/// Returns the wall time, and the CPU seconds of this process and of its children that have ended.
fn read_clocks() -> (Instant, [f64; 2]) {
    let read_seconds = |who| {
        let usage = getrusage(who).expect("both arguments are valid");
        (usage.user_time() + usage.system_time()).num_microseconds() as f64 / 1e6
    };
    (Instant::now(), [UsageWho::RUSAGE_SELF, UsageWho::RUSAGE_CHILDREN].map(read_seconds))
}

fn main() -> Result<()> {
    match &Vec::from_iter(std::env::args().skip(1))[..] {
        [command, genesis_cache, _] if command == "node-template" => {
            std::process::exit(slotsim_agent::host::run_template(genesis_cache.as_ref())?.into())
        }
        [path, start_slot, end_slot] => measure_task(path, Slot(start_slot.parse()?), Slot(end_slot.parse()?)),
        _ => bail!("usage: task_phases SCENARIO_FILE START_SLOT END_SLOT"),
    }
}

fn measure_task(path: &str, start_slot: Slot, end_slot: Slot) -> Result<()> {
    let scenario = parse_scenario(&std::fs::read_to_string(path)?)?;
    let run = RunSetup::create(&scenario)?;
    let config = run.genesis.config.clone();
    let keys = iter_nodes(&config).zip(run.secrets.iter().map(|secrets| secrets.signing_keys.clone()));
    let backend = Arc::new(RealBackend::new(config.clone(), &run.genesis.public_keys, keys)?);
    let (mut boundary, mut pieces, mut states) = (None, Vec::new(), BTreeMap::new());
    let options =
        PlanOptions { thread_count: 1, is_machine_shared: false, interrupt: &AtomicBool::new(false), start: None };
    plan(&PlanInputs { scenario: &scenario, config, backend }, options, (start_slot.0..).map(Slot), |step| {
        pieces.push(step.chain);
        states.extend(step.states);
        boundary = step.boundary;
        if boundary.is_some() { ControlFlow::Break(()) } else { ControlFlow::Continue(()) }
    })?;
    let start = TaskStart::Planned(boundary.context("the plan has no boundary")?);
    let task = Task { start, end_slot, is_guided: true, returns_end_state: false };
    let chain = PlannedChain { pieces: &pieces, states: Arc::new(move |slot| Ok(states.get(&slot).cloned())) };

    let (directory, starts) = (tempfile::tempdir()?, Mutex::new(Vec::<(String, _)>::new()));
    let begin_phase = |name: String| {
        let mut starts = starts.lock().expect("no holder panics");
        if starts.last().is_none_or(|(last_name, _)| *last_name != name) {
            starts.push((name, read_clocks()));
        }
    };
    let on_progress = |Progress { phase, .. }| begin_phase(format!("{phase:?}"));
    let node_timeout = std::time::Duration::from_secs(60);
    run_task(
        &run,
        &task,
        &chain,
        &TaskSettings { directory: directory.path(), node_timeout, on_progress: &on_progress },
    )?;
    begin_phase("Delete".into());
    slotsim_pool::remove_directory(directory.path());
    begin_phase(String::new());

    let starts = starts.into_inner()?;
    let phases = starts.windows(2).map(|pair| (&*pair[0].0, pair[0].1, pair[1].1));
    println!("phase   wall s  own CPU s  CPU s of the nodes that have ended");
    for (name, start, end) in phases.chain([("Total", starts[0].1, starts[starts.len() - 1].1)]) {
        let (wall_time, [own_time, node_time]) = (end.0 - start.0, [0, 1].map(|index| end.1[index] - start.1[index]));
        println!("{name:7} {:6.2} {own_time:10.2} {node_time:6.2}", wall_time.as_secs_f64());
    }
    Ok(())
}
