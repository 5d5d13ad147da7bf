//! Replays a run of either engine on the virtual engine, and compares their rows.

use crate::diff::read_live_plan;
use anyhow::{Result, ensure};
use slotsim_input_log::{FILE_NAME, InputEntry, InputLog};
use slotsim_results::{RunDirectory, SlotRow};
use slotsim_scenario::TraceFilter;
use slotsim_virtual::{ENGINE_NAME, RunOptions, RunProgress};
use std::{
    path::Path,
    sync::atomic::{AtomicBool, Ordering},
};

/// A row counts arrivals for this many slots after its slot is saved.
const ROW_DELAY_SLOTS: u64 = 4;

/// Live runs of these versions were no function of their inputs.
const INEXACT_VERSION_PREFIXES: [&str; 5] = ["0.1.", "0.2.", "0.3.", "0.4.", "0.5."];

/// Fails unless the inputs of the run in `directory` decide all its slots before `end_slot`.
pub fn require_reproducible(directory: &RunDirectory, end_slot: u64) -> Result<()> {
    let manifest = directory.read_manifest()?;
    if manifest.engine == ENGINE_NAME {
        return Ok(());
    }
    let version = manifest.program_version;
    let is_exact = !INEXACT_VERSION_PREFIXES.iter().any(|prefix| version.starts_with(prefix));
    ensure!(is_exact, "cannot reproduce a live run of version {version}, which kept no input log");
    let (plan, log) = (read_live_plan(directory.get_path())?, InputLog::read_directory(directory.get_path())?);
    ensure!(plan["clock"] != "wall", "cannot reproduce a run with `--clock wall`");
    let command_count = plan["fault_commands"].as_array().map_or(0, Vec::len);
    let logged_count = log.entries.iter().filter_map(InputEntry::to_fault_command).count();
    ensure!(
        logged_count >= command_count,
        "cannot reproduce the run: {FILE_NAME} has only {logged_count} of its {command_count} fault commands"
    );
    let config = directory.read_config()?;
    let logged_slot = log.find_failure_time().map(|time| config.get_slot_at(time).0);
    // An unfinished run has no summary.
    let reported_slot = directory.read_summary().ok().and_then(|summary| summary.disturbed_from_slot);
    let slot = logged_slot.into_iter().chain(reported_slot).fold(end_slot, u64::min);
    ensure!(slot == end_slot, "cannot reproduce the run from slot {slot} on, where an unplanned failure disturbed it");
    Ok(())
}

/// Returns the last slot of true time on which `row` depends; `None` if it is unsaved. Its traffic is that of the true slot
/// with its number, which follows the save if the clocks are ahead.
pub fn find_completion_slot(row: &SlotRow) -> Option<u64> {
    row.saved_in_slot.map(|slot| slot.max(row.slot) + ROW_DELAY_SLOTS)
}

/// Compares the columns that show what the nodes did. Later versions derive others differently, and some depend on later saves.
pub fn have_equal_history(left: &SlotRow, right: &SlotRow, has_equal_ids: bool) -> bool {
    let get_history = |row: &SlotRow| {
        let (block_id, counts) =
            (row.block_id.filter(|_| has_equal_ids), [row.timely_count, row.prevote_count, row.vote_count]);
        (row.slot, row.outcome, block_id, row.builder, counts, row.vote_certificate_ms, row.messages, row.bytes)
    };
    get_history(left) == get_history(right)
}

/// Replays `source` with the trace `filter` into the empty `output_directory` until `last_slot` has ended. Returns the rows
/// since the checkpoint at which it started.
///
/// The scenario keeps its length, because faults end with the last slot.
pub fn replay_until(
    source: &RunDirectory,
    filter: &TraceFilter,
    last_slot: u64,
    output_directory: &Path,
    mut options: RunOptions,
) -> Result<Vec<SlotRow>> {
    let directory = RunDirectory::create(Some(output_directory), "replay", ENGINE_NAME, &source.read_scenario_text()?)?;
    let is_interrupted = || options.interrupt.is_some_and(|interrupt| interrupt.load(Ordering::Relaxed));
    let stop_flag = AtomicBool::new(false);
    let on_progress = &mut |progress: RunProgress| {
        stop_flag.store(progress.slot.0 >= last_slot || is_interrupted(), Ordering::Relaxed);
        if let Some(on_progress) = &mut options.on_progress {
            on_progress(RunProgress {
                final_slot: progress.final_slot.min(slotsim_types::Slot(last_slot)),
                ..progress
            });
        }
    };
    let on_long_pilot = &mut |description| {
        stop_flag.store(is_interrupted(), Ordering::Relaxed);
        if let Some(on_long_pilot) = &mut options.on_long_pilot {
            on_long_pilot(description);
        }
    };
    let replay_options = RunOptions {
        thread_count: options.thread_count,
        on_progress: Some(on_progress),
        on_long_pilot: Some(on_long_pilot),
        interrupt: Some(&stop_flag),
        ..Default::default()
    };
    slotsim_virtual::replay_with_trace(source, filter, &directory, replay_options)?;
    ensure!(!is_interrupted(), "the replay was interrupted");
    Ok(directory.read_rows_in_file_order()?)
}
