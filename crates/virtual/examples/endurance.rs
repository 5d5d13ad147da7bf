//! Shows how a long run develops, on one thread and with its files in a temporary directory: `endurance SCENARIO`.
//!
//! It prints the memory and CPU time of each tenth of the run, the end of every stall of finality, and the simulated
//! time in which each restarted node regains the records that were saved before its restart.

use cpu_time::ProcessTime;
use slotsim_results::RunDirectory;
use slotsim_scenario::{Overrides, Scenario};
use slotsim_types::{Event, Slot};
use slotsim_virtual::{ENGINE_NAME, RunOptions, RunProgress};
use std::collections::BTreeMap;

/// Shorter gaps between two saves are not printed.
const MIN_STALL_SLOT_COUNT: u64 = 10;

fn read_peak_memory() -> String {
    let status = std::fs::read_to_string("/proc/self/status").unwrap_or_default();
    status.lines().find_map(|line| line.strip_prefix("VmHWM:")).unwrap_or("unknown").trim().to_owned()
}

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let name = std::env::args().nth(1).ok_or("usage: endurance SCENARIO")?;
    let scenario = Scenario::load(&name, &Overrides::default(), &slotsim_core::voting::list_rule_names())?;
    let output_directory = tempfile::tempdir()?;
    let directory = RunDirectory::create(Some(output_directory.path()), &name, ENGINE_NAME, &scenario.to_toml())?;

    let interval = (scenario.get_slot_count() / 10).max(1);
    let (mut clock, mut saved_slot, mut last_save_slot) = (ProcessTime::now(), Slot::GENESIS, Slot::GENESIS);
    let mut on_progress = |RunProgress { slot, results, .. }| {
        if std::mem::replace(&mut saved_slot, results.saved_slot) < saved_slot {
            if slot >= last_save_slot + MIN_STALL_SLOT_COUNT {
                println!("slot {slot}: the first save since slot {last_save_slot}");
            }
            last_save_slot = slot;
        }
        if slot.0 % interval == 0 && slot > Slot::GENESIS {
            let cpu_ms = std::mem::replace(&mut clock, ProcessTime::now()).elapsed().as_secs_f64() * 1e3;
            let (cpu_ms, memory) = (cpu_ms / interval as f64, read_peak_memory());
            println!("slot {slot}: saved {saved_slot}, {cpu_ms:.2} CPU ms a slot, peak memory {memory}");
        }
    };

    let (mut highest_slot, mut restarts) = (Slot::GENESIS, BTreeMap::new());
    let mut observer = |node, time, event: &Event| match event {
        Event::Started { is_restart: true, .. } => _ = restarts.insert(node, (time, highest_slot)),
        Event::Saved(record) => {
            highest_slot = highest_slot.max(record.slot);
            if let Some(&(restart_time, _)) = restarts.get(&node).filter(|restart| restart.1 == record.slot) {
                let seconds = (time - restart_time) as f64 / 1e9;
                println!("{node:?} regained the records up to slot {} in {seconds:.2} s", record.slot);
            }
        }
        _ => {}
    };
    let options =
        RunOptions { on_progress: Some(&mut on_progress), observer: Some(&mut observer), ..Default::default() };
    let summary = slotsim_virtual::run(&scenario, &directory, options)?;
    println!("exit status {}, peak memory {}", summary.get_exit_status(), read_peak_memory());
    if summary.get_exit_status() != 0 {
        println!("{summary}");
    }
    Ok(())
}
