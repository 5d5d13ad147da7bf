//! Runs one case on both engines, and compares their results.

use crate::check::{Failure, reject_case, run_scenario};
use crate::process_kills::{disrupt_coordinator, kill_node_processes};
use crate::segments::compare_segments;
use crate::transfers::submit_transfers;
use slotsim_results::{RunDirectory, SlotRow, Summary, is_model_column};
use slotsim_types::derive_index;
use std::fs::{self, File};
use std::path::Path;
use std::process::{Command, Stdio};
use std::thread;

const CHECKPOINT_INTERVALS: [&str; 3] = ["100ms", "300ms", "2s"];
const SCHEDULES: [&str; 4] = ["guided", "guided", "guided", "conservative"];

/// Runs the scenario in `text` on the virtual engine, and on the live engine of the `slotsim` program at `executable`.
/// The live run draws a schedule, takes frequent checkpoints, receives transfers, loses node processes, and has its
/// coordinator suspended, interrupted or killed.
/// One without transfers is then repeated in segments, and the result is the summary of that.
/// Fails unless their rows, their `model_digest`, their verdicts and their exit statuses are equal.
pub fn compare_engines(text: &str, executable: &Path) -> Result<Summary, Failure> {
    let (scenario, expected) = run_scenario(text)?;
    let directory = tempfile::Builder::new().prefix("slotsim-fuzz-").tempdir().map_err(reject_case)?;
    let (path, seed) = (directory.path().canonicalize().map_err(reject_case)?, scenario.get_settings().seed);
    let [case_path, sequential_path, segments_path] = ["case.toml", "run", "segments"].map(|name| path.join(name));
    fs::write(&case_path, text).map_err(reject_case)?;
    let (summary, rows) = run_live(executable, [&case_path, &sequential_path], seed, expected.rows.len())?;
    if summary.disturbed_from_slot.is_some() {
        return Err(Failure::LiveRun(format!("a replay has failed:\n{summary}")));
    }
    if summary.schedule_mismatch_count > 0 {
        return Err(Failure::LiveRun(format!("the guiding run has differed:\n{summary}")));
    }
    if let Some(difference) = find_row_difference(&expected.rows, &rows) {
        return Err(Failure::RowDifference(difference));
    }
    compare_totals(&expected.summary, &summary)?;
    if has_transfers(seed) {
        return Ok(summary);
    }
    let summary =
        compare_segments(executable, [&case_path, &sequential_path, &segments_path], seed, &expected.summary)?;
    compare_totals(&expected.summary, &summary).map(|()| summary)
}

fn has_transfers(seed: u64) -> bool {
    derive_index(seed, "transfers", &[], 2) == 0
}

fn compare_totals(virtual_summary: &Summary, summary: &Summary) -> Result<(), Failure> {
    let describe_totals = |summary: &Summary| {
        let verdicts = summary.promises.iter().map(|(name, promise)| (name, promise.status, promise.violation_count));
        format!(
            "model_digest {:?}, the verdicts {:?}, {} lost payloads, an excess of the fault model in slot {:?} and exit status {}",
            summary.model_digest,
            Vec::from_iter(verdicts),
            summary.lost_payload_count,
            summary.fault_model_exceeded_in_slot,
            summary.get_exit_status()
        )
    };
    let [expected_totals, totals] = [virtual_summary, summary].map(describe_totals);
    let describe_difference =
        || format!("the virtual run has {expected_totals}, and the live run {totals}:\n{summary}");
    if totals == expected_totals { Ok(()) } else { Err(Failure::SummaryDifference(describe_difference())) }
}

fn run_live(
    executable: &Path,
    [case_path, output_directory]: [&Path; 2],
    seed: u64,
    slot_count: usize,
) -> Result<(Summary, Vec<SlotRow>), Failure> {
    let log_path = output_directory.with_extension("log");
    let mut command = Command::new(executable);
    command.arg("run").arg(case_path).args(["--engine", "live", "--clock", "fast", "--output"]).arg(output_directory);
    let interval = CHECKPOINT_INTERVALS[derive_index(seed, "checkpoint-interval", &[], CHECKPOINT_INTERVALS.len())];
    let schedule = SCHEDULES[derive_index(seed, "schedule", &[], SCHEDULES.len())];
    command.args(["--checkpoint-interval", interval, "--schedule", schedule]);
    let spawn_command = |command: &mut Command| {
        let log = File::options().create(true).append(true).open(&log_path)?;
        command.stdin(Stdio::null()).stdout(Stdio::null()).stderr(log).spawn()
    };
    let finish_run = || match disrupt_coordinator(spawn_command(&mut command)?, output_directory, seed, slot_count)? {
        Some(status) => Ok(status),
        None => spawn_command(Command::new(executable).arg("resume").arg(output_directory))?.wait(),
    };
    let status = thread::scope(|scope| {
        let run = scope.spawn(finish_run);
        thread::scope(|scope| {
            if has_transfers(seed) {
                scope.spawn(|| submit_transfers(output_directory, seed, || run.is_finished()));
            }
            kill_node_processes(output_directory, seed, slot_count, || run.is_finished());
        });
        run.join().expect("waiting for a process does not panic").map_err(reject_case)
    })?;
    let results = RunDirectory::open(output_directory).and_then(|run| Ok((run.read_summary()?, run.read_rows()?)));
    results
        .map_err(|_| Failure::LiveRun(format!("{status}: {}", fs::read_to_string(log_path).unwrap_or_default().trim())))
}

/// Describes the first cell in which a virtual and a live run differ, among the columns that both engines share.
pub fn find_row_difference(virtual_rows: &[SlotRow], live_rows: &[SlotRow]) -> Option<String> {
    for (virtual_row, live_row) in virtual_rows.iter().zip(live_rows) {
        let [virtual_cells, live_cells] = [virtual_row, live_row].map(|row| serde_json::json!(row));
        let mut cells = virtual_cells.as_object().into_iter().flatten();
        if let Some((name, cell)) = cells.find(|&(name, cell)| is_model_column(name) && *cell != live_cells[name]) {
            let (slot, live_cell) = (virtual_row.slot, &live_cells[name]);
            return Some(format!("{name} of slot {slot} is {cell} in the virtual run and {live_cell} in the live run"));
        }
    }
    let (virtual_count, live_count) = (virtual_rows.len(), live_rows.len());
    (virtual_count != live_count)
        .then(|| format!("the virtual run has {virtual_count} rows, and the live run {live_count}"))
}

#[cfg(test)]
mod tests {
    use super::*;
    use slotsim_types::Digest;

    #[test]
    fn only_a_model_column_or_a_missing_row_is_a_difference() {
        let rows = [SlotRow { slot: 4, ..SlotRow::default() }];
        let other_id = SlotRow { block_id: Some(Digest([1; 32])), ..rows[0].clone() };
        let other_count = SlotRow { messages: 3, ..other_id.clone() };
        assert_eq!(find_row_difference(&rows, &[other_id]), None);
        let expected = "messages of slot 4 is 0 in the virtual run and 3 in the live run";
        assert_eq!(find_row_difference(&rows, &[other_count]).unwrap(), expected);
        assert_eq!(find_row_difference(&rows, &[]).unwrap(), "the virtual run has 1 rows, and the live run 0");
    }
}
