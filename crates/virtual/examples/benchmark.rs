//! Times a scenario in memory: `benchmark SCENARIO SLOTS THREADS [KEY=VALUE]...`. THREADS 0 is the default count.

use slotsim_allocator::SwitchableAllocator;
use slotsim_scenario::{Overrides, Scenario};
use slotsim_virtual::RunOptions;
use std::time::Instant;

#[global_allocator]
static ALLOCATOR: SwitchableAllocator = SwitchableAllocator::new();

fn main() -> Result<(), Box<dyn std::error::Error>> {
    ALLOCATOR.enable_huge_pages();
    let arguments: Vec<String> = std::env::args().skip(1).collect();
    let [name, slots, threads, assignments @ ..] = &arguments[..] else {
        return Err("usage: benchmark SCENARIO SLOTS THREADS [KEY=VALUE]...".into());
    };
    let overrides = Overrides { assignments: assignments.to_vec(), slots: Some(slots.parse()?), seed: None };
    let scenario = Scenario::load(name, &overrides, &slotsim_core::voting::list_rule_names())?;
    let thread_count = Some(threads.parse()?).filter(|&count| count > 0);
    let started_at = Instant::now();
    let summary = slotsim_virtual::run_in_memory(&scenario, RunOptions { thread_count, ..Default::default() })?.summary;
    println!(
        "{:.3} ms a slot, {:.3} CPU ms a slot, exit status {}, digest {:?}, {:?}, {}",
        started_at.elapsed().as_secs_f64() * 1e3 / (scenario.get_final_slot().0 + 1) as f64,
        summary.cpu_seconds_per_slot * 1e3,
        summary.get_exit_status(),
        summary.digest,
        summary.slots.outcomes,
        serde_json::to_string(&summary.engine_figures)?,
    );
    if summary.get_exit_status() != 0 {
        println!("{summary}");
    }
    Ok(())
}
