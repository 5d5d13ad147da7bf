//! Measures the time and the recording bytes per slot of the recorder on a scripted run of 1,000 validators.
//!
//! `cargo run --release -p slotsim-results --example checker_throughput`

#[allow(dead_code)]
#[path = "../tests/results/support.rs"]
mod support;

use slotsim_results::{RECORDING_FILE, Recorder, RunDirectory};
use std::time::Instant;

const SLOT_COUNT: u32 = 500;

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let mut run = support::Run::with_scenario(1000, &"p".repeat(SLOT_COUNT as usize), "", |_, _| {});
    run.inputs.sort_by_key(|&(time, ..)| time);
    println!("{} events a slot", run.inputs.len() / run.disks.blocks.len());
    for collector_count in [1, 32, 1, 32, 1, 32] {
        let parent = tempfile::tempdir()?;
        let directory = RunDirectory::create(Some(parent.path()), "benchmark", "virtual", "")?;
        let mut recorder = Recorder::create(&directory, run.options.clone())?;
        let start = Instant::now();
        run.feed(&mut recorder, collector_count, SLOT_COUNT.into());
        let time_per_slot = start.elapsed() / SLOT_COUNT;
        let byte_count = parent.path().join(RECORDING_FILE).metadata()?.len() / u64::from(SLOT_COUNT);
        assert_eq!(run.complete(recorder, collector_count).0.get_exit_status(), 0);
        println!("{collector_count} collectors: {time_per_slot:?} and {byte_count} bytes of recording a slot");
    }
    Ok(())
}
