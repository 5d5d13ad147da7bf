//! `segments.csv`, which has a row for each attempt of a task.

use std::collections::BTreeSet;
use std::ops::Range;
use std::time::Duration;

use anyhow::Result;
use serde::{Deserialize, Serialize};
use slotsim_files::{Durability, replace_file};
use slotsim_pool::{Attempt, Outcome};
use slotsim_results::{RunDirectory, SEGMENTS_CSV_FILE, escape_formula};
use slotsim_types::{Digest, Slot};

use crate::files::SegmentFiles;

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum RowOutcome {
    /// Its result is stored, and not yet checked.
    Completed,
    Accepted,
    /// One of its boundaries was dropped, or its guiding run differed.
    Rejected,
    /// Its report left a question of the checker open.
    Unanswered,
    Duplicate,
    Failed,
    Lost,
    Cancelled,
}

/// Times are wall seconds. Those named `_at_s` count from the start of the run, without the time in which it was stopped.
#[derive(Serialize, Deserialize)]
struct Row {
    first_slot: Slot,
    last_slot: Slot,
    worker: String,
    outcome: RowOutcome,
    completed_slot_count: u64,
    queued_at_s: f64,
    started_at_s: f64,
    ended_at_s: f64,
    checked_at_s: Option<f64>,
    fetch_s: Option<f64>,
    expand_s: Option<f64>,
    start_s: Option<f64>,
    run_s: Option<f64>,
    stop_s: Option<f64>,
    report_s: Option<f64>,
    upload_s: Option<f64>,
    user_cpu_s: Option<f64>,
    kernel_cpu_s: Option<f64>,
    machine_user_percent: Option<f64>,
    machine_kernel_percent: Option<f64>,
    machine_idle_percent: Option<f64>,
    machine_io_wait_percent: Option<f64>,
    machine_steal_percent: Option<f64>,
    end_state: Option<Digest>,
    error: Option<String>,
}

pub struct AttemptLog {
    rows: Vec<Row>,
    /// The time of the run at which the pool of this process has started.
    time_offset: Duration,
    is_changed: bool,
}

fn convert_to_seconds(milliseconds: u64) -> f64 {
    milliseconds as f64 / 1000.0
}

impl AttemptLog {
    /// Continues the table of an earlier process. No result depends on it, so rows that cannot be read are left out.
    pub fn open(directory: &RunDirectory, setup_time: Duration) -> AttemptLog {
        let reader = csv::Reader::from_path(directory.get_path().join(SEGMENTS_CSV_FILE));
        let rows = Vec::from_iter(
            reader.into_iter().flat_map(|reader| reader.into_deserialize::<Row>().map_while(Result::ok)),
        );
        let end_time = rows.iter().map(|row| row.checked_at_s.unwrap_or(row.ended_at_s)).fold(0.0, f64::max);
        let time_offset = Duration::try_from_secs_f64(end_time).unwrap_or_default().saturating_add(setup_time);
        AttemptLog { rows, time_offset, is_changed: true }
    }

    /// Converts a time of the pool to the seconds since the start of the run.
    pub fn convert_time(&self, time: Duration) -> f64 {
        convert_to_seconds(self.time_offset.saturating_add(time).as_millis() as u64)
    }

    pub fn add_attempt(&mut self, slots: &Range<Slot>, queued_time: Duration, attempt: &Attempt, outcome: Outcome) {
        let (status, machine) = (&attempt.status, attempt.status.machine_times);
        let get_phase_time = |name: &str| {
            let phases = status.phases.iter().filter(|phase| phase.name == name);
            phases.map(|phase| phase.duration_ms).reduce(u64::saturating_add).map(convert_to_seconds)
        };
        let get_percent =
            |time_ms: u64| (time_ms * 1000).checked_div(machine.get_total_ms()).map(|it| it as f64 / 10.0);
        self.is_changed = true;
        self.rows.push(Row {
            first_slot: slots.start,
            last_slot: slots.end - 1,
            worker: escape_formula(&attempt.worker_name).into(),
            outcome: match outcome {
                Outcome::Completed => RowOutcome::Completed,
                Outcome::Duplicate => RowOutcome::Duplicate,
                Outcome::Failed => RowOutcome::Failed,
                Outcome::Lost => RowOutcome::Lost,
                Outcome::Cancelled => RowOutcome::Cancelled,
            },
            completed_slot_count: status.completed_size,
            queued_at_s: self.convert_time(queued_time),
            started_at_s: self.convert_time(attempt.start_time),
            ended_at_s: self.convert_time(attempt.report_time),
            checked_at_s: None,
            fetch_s: get_phase_time("fetch"),
            expand_s: get_phase_time("expand"),
            start_s: get_phase_time("start"),
            run_s: get_phase_time("run"),
            stop_s: get_phase_time("stop"),
            report_s: get_phase_time("report"),
            upload_s: get_phase_time("upload"),
            user_cpu_s: status.process_times.map(|times| convert_to_seconds(times.user_ms)),
            kernel_cpu_s: status.process_times.map(|times| convert_to_seconds(times.kernel_ms)),
            machine_user_percent: get_percent(machine.user_ms),
            machine_kernel_percent: get_percent(machine.kernel_ms),
            machine_idle_percent: get_percent(machine.idle_ms),
            machine_io_wait_percent: get_percent(machine.io_wait_ms),
            machine_steal_percent: get_percent(machine.steal_ms),
            end_state: None,
            error: status.error.as_deref().map(|error| escape_formula(error).into()),
        });
    }

    /// Returns the row of the stored result of `slots`, unless a crash has lost it.
    fn find_result_row(&mut self, slots: &Range<Slot>) -> Option<&mut Row> {
        self.is_changed = true;
        self.rows.iter_mut().rfind(|row| {
            (row.first_slot..row.last_slot + 1) == *slots
                && [RowOutcome::Completed, RowOutcome::Accepted].contains(&row.outcome)
        })
    }

    /// The first check of a result counts, also if `resume` repeats it.
    pub fn accept_result(&mut self, slots: &Range<Slot>, end_state: Digest, time: Duration) {
        let checked_at_s = self.convert_time(time);
        if let Some(row) = self.find_result_row(slots) {
            (row.outcome, row.end_state) = (RowOutcome::Accepted, Some(end_state));
            row.checked_at_s.get_or_insert(checked_at_s);
        }
    }

    pub fn discard_result(&mut self, slots: &Range<Slot>, outcome: RowOutcome, cause: &str) {
        if let Some(row) = self.find_result_row(slots) {
            (row.outcome, row.error) = (outcome, Some(escape_formula(cause).into()));
        }
    }

    /// Returns the number of attempts beyond the first of each range of slots.
    pub fn count_repetitions(&self) -> u64 {
        (self.rows.len() - BTreeSet::from_iter(self.rows.iter().map(|row| (row.first_slot, row.last_slot))).len())
            as u64
    }

    /// Covers the attempts that have a result.
    pub fn sum_cpu_seconds(&self) -> f64 {
        self.rows
            .iter()
            .flat_map(|row| row.user_cpu_s.into_iter().chain(row.kernel_cpu_s))
            .fold(0.0, |sum, it| sum + it)
    }

    pub fn count_workers(&self) -> usize {
        BTreeSet::from_iter(self.rows.iter().map(|row| &row.worker)).len()
    }

    pub fn write_changes(&mut self, files: &SegmentFiles) -> Result<()> {
        if !std::mem::take(&mut self.is_changed) || self.rows.is_empty() {
            return Ok(());
        }
        let mut writer = csv::Writer::from_writer(Vec::new());
        self.rows.iter().try_for_each(|row| writer.serialize(row))?;
        let bytes = writer.into_inner()?;
        files.change_run_file(SEGMENTS_CSV_FILE.as_ref(), |path| replace_file(path, &bytes, Durability::Synced))
    }
}
