//! Repeats a sequential live run in segments, with the same keys and under unplanned failures.

use crate::check::{Failure, reject_case};
use crate::process_kills::{disrupt_coordinator, kill_worker_processes};
use slotsim_results::{RunDirectory, SlotRow, Summary, is_host_column};
use slotsim_types::derive_index;
use std::collections::BTreeMap;
use std::fs::{self, File};
use std::path::Path;
use std::process::{Command, Stdio};
use std::thread;

const SEGMENT_SLOT_COUNTS: [u64; 8] = [1, 2, 3, 5, 8, 8, 13, 21];
/// Short segments would make a long case too slow.
const MAX_SEGMENT_COUNT: u64 = 24;
/// The HTTP probe adds to these counts, and a virtual run has none.
const PROBED_SUBJECTS: [&str; 2] = ["client_retrievals", "excused_retrievals"];
/// Only live nodes log these.
const LIVE_SUBJECT: &str = "caught_up_statuses";

/// Runs the scenario of the run in `sequential_path` in segments, into `output_directory`, which must be canonical.
///
/// Fails on a dropped boundary, and unless both runs have the same rows, with ids and roots. The checker must have examined as
/// much as in the virtual run with `virtual_summary`.
pub fn compare_segments(
    executable: &Path,
    [case_path, sequential_path, output_directory]: [&Path; 3],
    seed: u64,
    virtual_summary: &Summary,
) -> Result<Summary, Failure> {
    let slot_count = SEGMENT_SLOT_COUNTS[derive_index(seed, "segment-slots", &[], SEGMENT_SLOT_COUNTS.len())];
    let slot_count = slot_count.max(virtual_summary.slot_count / MAX_SEGMENT_COUNT).to_string();
    let log_path = output_directory.with_extension("log");
    let spawn_command = |command: &mut Command| {
        let log = File::options().create(true).append(true).open(&log_path)?;
        command.stdin(Stdio::null()).stdout(Stdio::null()).stderr(log).spawn()
    };
    let mut command = Command::new(executable);
    command.arg("run").arg(case_path).args(["--segments", "--segment-slots", &slot_count, "--keys-from"]);
    command.arg(sequential_path).arg("--output").arg(output_directory);
    let row_count = virtual_summary.slot_count as usize;
    let finish_run = || match disrupt_coordinator(spawn_command(&mut command)?, output_directory, !seed, row_count)? {
        Some(status) => Ok(status),
        None => spawn_command(Command::new(executable).arg("resume").arg(output_directory))?.wait(),
    };
    let status = thread::scope(|scope| {
        let run = scope.spawn(finish_run);
        kill_worker_processes(output_directory, seed, row_count, || run.is_finished());
        run.join().expect("waiting for a process does not panic").map_err(reject_case)
    })?;
    let describe_run = |problem: &str| {
        let log = fs::read_to_string(&log_path).unwrap_or_default();
        format!("with --segment-slots {slot_count}, {problem} ({status}):\n{}", log.trim())
    };
    let read_results = |path| RunDirectory::open(path).and_then(|run| run.read_results());
    let (summary, rows) =
        read_results(output_directory).map_err(|error| Failure::LiveRun(describe_run(&error.to_string())))?;
    if !summary.failures.is_empty()
        || summary.schedule_mismatch_count > 0
        || summary.segments.is_none_or(|it| it.rejected_count > 0)
    {
        return Err(Failure::LiveRun(describe_run(&format!("the run has a defect:\n{summary}"))));
    }
    let (sequential_summary, sequential_rows) = read_results(sequential_path).map_err(reject_case)?;
    if let Some(difference) = find_sequential_difference(&sequential_rows, &rows) {
        return Err(Failure::RowDifference(describe_run(&difference)));
    }
    match find_count_difference(virtual_summary, Some(&sequential_summary), &summary) {
        Some(difference) => Err(Failure::SummaryDifference(describe_run(&difference))),
        None => Ok(summary),
    }
}

/// Describes the first cell that differs between two live runs with the same keys, apart from what the host decides.
pub fn find_sequential_difference(sequential_rows: &[SlotRow], rows: &[SlotRow]) -> Option<String> {
    for (expected_row, row) in sequential_rows.iter().zip(rows) {
        let [expected_cells, cells] = [expected_row, row].map(|row| serde_json::json!(row));
        let mut expected_cells = expected_cells.as_object().into_iter().flatten();
        if let Some((name, expected)) =
            expected_cells.find(|&(name, cell)| !is_host_column(name) && *cell != cells[name])
        {
            return Some(format!(
                "{name} of slot {} is {expected} in the sequential run and {} in segments",
                row.slot, cells[name]
            ));
        }
    }
    let (expected_count, count) = (sequential_rows.len(), rows.len());
    (expected_count != count)
        .then(|| format!("the sequential run has {expected_count} rows, and that in segments {count}"))
}

fn list_examined_counts(summary: &Summary) -> BTreeMap<(&str, &str), u64> {
    let promises = summary.promises.iter();
    promises
        .flat_map(|(name, it)| it.examined.iter().map(move |(subject, &count)| ((name, subject.as_str()), count)))
        .collect()
}

/// Describes the first count of what the checker has examined that differs between a run in segments and a virtual run. What
/// only live nodes log is compared with the sequential live run, if there is one.
pub fn find_count_difference(
    virtual_summary: &Summary,
    sequential_summary: Option<&Summary>,
    summary: &Summary,
) -> Option<String> {
    let (virtual_counts, counts) = (list_examined_counts(virtual_summary), list_examined_counts(summary));
    let sequential_counts = sequential_summary.map(list_examined_counts);
    let keys = virtual_counts.keys().chain(counts.keys()).chain(sequential_counts.iter().flat_map(BTreeMap::keys));
    keys.into_iter().find_map(|key @ (promise, subject)| {
        let (name, expected_counts) = match *subject {
            LIVE_SUBJECT => ("sequential", sequential_counts.as_ref()?),
            _ => ("virtual", &virtual_counts),
        };
        let [expected, count] = [expected_counts, &counts].map(|counts| counts.get(key).copied().unwrap_or(0));
        let is_equal = count == expected || (count > expected && PROBED_SUBJECTS.contains(subject));
        (!is_equal)
            .then(|| format!("{promise} has examined {expected} {subject} in the {name} run and {count} in segments"))
    })
}
