//! Judges a trial.

use std::fmt;
use std::ops::Range;
use std::time::Duration;

use anyhow::Result;
use slotsim_history::{CheckOptions, Entry, Operation, Percentiles, Request, check_history};
use slotsim_results::{SlotRow, Summary};

use super::Reaction;
use crate::evaluation::{list_broken_promises, list_history_failures};

const MAX_MARKED_SLOT_COUNT: usize = 6;
/// A proof that arrives this close to the deadline may have either outcome.
const DEADLINE_MARGIN_MS: f64 = 10.0;
/// After the failover timeout, a slot is saved within this time.
const MAX_FAILOVER_DELAY: Duration = Duration::from_secs(15);
const MAX_FAILOVER_LATENCY_FACTOR: f64 = 2.0;

/// A failure that was injected.
#[derive(Debug)]
pub struct Injection {
    pub name: String,
    /// The latest slot that was seen saved before it.
    pub slot: u64,
    pub reaction: Reaction,
    /// The Unix times from its start until a slot was saved after its end.
    pub outage: Range<Duration>,
    pub marked_slots: Vec<u64>,
    /// It began during the recovery from a restart, whose marks `marked_slots` includes.
    pub has_earlier_restart: bool,
}

impl Injection {
    fn get_outage_duration(&self) -> Duration {
        self.outage.end.saturating_sub(self.outage.start)
    }

    fn contains_operation(&self, operation: &Operation) -> bool {
        self.outage.contains(&Duration::from_micros(operation.start_us))
    }
}

pub struct TrialReport {
    pub summary: Summary,
    /// What `run` and every `resume` printed.
    pub log: String,
    pub injections: Vec<Injection>,
    /// The requirements that the run broke. None of them depends on the machine's speed.
    pub violations: Vec<String>,
    history: slotsim_history::Report,
    /// The p99 of record and status requests outside all failures, and that of the remaining hosts during failovers.
    p99_latencies_ms: Option<(f64, f64)>,
}

impl TrialReport {
    pub(super) fn new(summary: Summary, log: String, injections: Vec<Injection>, entries: &[Entry]) -> Result<Self> {
        let history = check_history(entries, &CheckOptions::default())?;
        let violations = [list_broken_promises(&summary), list_history_failures(&history)].concat();
        let usual_p99 = compute_read_p99(entries, |operation| {
            !injections.iter().any(|injection| injection.contains_operation(operation))
        });
        let failover_p99 = compute_read_p99(entries, |operation| {
            injections.iter().filter(|injection| injection.contains_operation(operation)).any(|injection| {
                let node = operation.node as usize;
                matches!(&injection.reaction, Reaction::Failover { moved_nodes } if !moved_nodes.contains(&node))
            })
        });
        Ok(TrialReport { summary, log, injections, violations, history, p99_latencies_ms: usual_p99.zip(failover_p99) })
    }

    pub(super) fn check_rows(&mut self, rows: &[SlotRow], reference: &[SlotRow], deadline_ms: f64, exit_status: i32) {
        self.violations.extend(compare_outcomes(rows, reference, deadline_ms));
        self.violations.extend(attribute_marks(rows, &mut self.injections));
        let marked_count = rows.iter().filter(|row| row.is_marked()).count();
        self.violations.extend(check_exit_status(exit_status, marked_count, rows.len()));
    }

    /// Returns the limits on the wall time of a failover that were missed, which an overloaded machine also causes.
    pub fn list_missed_limits(&self, failover_timeout: Duration) -> Vec<String> {
        let max_duration = failover_timeout + MAX_FAILOVER_DELAY;
        let slow_failovers = self.injections.iter().filter(|injection| {
            matches!(injection.reaction, Reaction::Failover { .. }) && injection.get_outage_duration() > max_duration
        });
        let factor = self.p99_latencies_ms.map(|(usual_ms, failover_ms)| failover_ms / usual_ms);
        let factor = factor.filter(|&factor| factor > MAX_FAILOVER_LATENCY_FACTOR);
        slow_failovers
            .map(|injection| format!("{} took longer than {max_duration:?}", injection.name))
            .chain(factor.map(|factor| format!("failover multiplied the p99 of the other hosts by {factor:.1}")))
            .collect()
    }
}

impl fmt::Display for TrialReport {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        writeln!(formatter, "{:<50} after slot  outage, s  marked slots", "failure")?;
        for injection @ Injection { name, slot, marked_slots, .. } in &self.injections {
            let seconds = injection.get_outage_duration().as_secs_f64();
            writeln!(formatter, "{name:<50} {slot:>10} {seconds:>10.1} {:>13}", marked_slots.len())?;
        }
        write!(formatter, "{}", self.history)?;
        if let Some((usual_ms, failover_ms)) = self.p99_latencies_ms {
            writeln!(formatter, "record and status p99: {usual_ms:.1} ms, and {failover_ms:.1} ms during failover")?;
        }
        self.violations.iter().try_for_each(|violation| writeln!(formatter, "FAIL: {violation}"))
    }
}

fn compute_read_p99(entries: &[Entry], is_selected: impl Fn(&Operation) -> bool) -> Option<f64> {
    let latencies_ms = entries.iter().filter_map(|entry| {
        let Entry::Operation(operation) = entry else { return None };
        let is_read = matches!(
            operation.request,
            Request::Status | Request::Latest | Request::Record { .. } | Request::Range { .. }
        );
        (is_read && is_selected(operation)).then(|| operation.end_us.saturating_sub(operation.start_us) as f64 / 1000.0)
    });
    Some(Percentiles::compute(latencies_ms.collect())?.p99)
}

/// Describes each unmarked slot whose outcome is not that of the undisturbed run.
fn compare_outcomes(rows: &[SlotRow], reference: &[SlotRow], deadline_ms: f64) -> Vec<String> {
    if rows.len() != reference.len() {
        return vec![format!("the run has {} rows; expected {}", rows.len(), reference.len())];
    }
    let is_near_deadline = |row: &SlotRow| {
        let arrivals = row.proof_p50_ms.zip(row.proof_p99_ms);
        arrivals.is_some_and(|(p50, p99)| (p50 - DEADLINE_MARGIN_MS..=p99 + DEADLINE_MARGIN_MS).contains(&deadline_ms))
    };
    let describe_difference = |(row, expected): (&SlotRow, &SlotRow)| {
        format!("unmarked slot {} is {:?} ({}); expected {:?}", row.slot, row.outcome, row.reason, expected.outcome)
    };
    let pairs = rows.iter().zip(reference).filter(|(row, expected)| row.outcome != expected.outcome);
    pairs.filter(|(row, expected)| !row.is_marked() && !is_near_deadline(expected)).map(describe_difference).collect()
}

/// Assigns each marked slot to the failure before it, and describes each failure with too many or too few.
fn attribute_marks(rows: &[SlotRow], injections: &mut [Injection]) -> Vec<String> {
    let mut violations = Vec::new();
    for row in rows.iter().filter(|row| row.is_marked()) {
        match injections.iter_mut().rfind(|injection| injection.slot <= row.slot) {
            Some(injection) => injection.marked_slots.push(row.slot),
            None => {
                violations.push(format!("slot {} is marked {} before any failure", row.slot, row.unplanned_failure))
            }
        }
    }
    for Injection { name, slot, reaction, marked_slots, has_earlier_restart, .. } in injections {
        let restart_count = usize::from(*reaction != Reaction::Wait) + usize::from(*has_earlier_restart);
        let expected = restart_count.min(1)..=restart_count * MAX_MARKED_SLOT_COUNT;
        if !expected.contains(&marked_slots.len()) {
            violations.push(format!("{name} after slot {slot} marked {marked_slots:?}; expected {expected:?} slots"));
        }
    }
    violations
}

/// The timing is valid while less than 1% of the slots are marked, and invalid above that.
fn check_exit_status(exit_status: i32, marked_count: usize, slot_count: usize) -> Option<String> {
    let ordering = (100 * marked_count).cmp(&slot_count);
    let is_expected = (exit_status == 0 && ordering.is_le()) || (exit_status == 3 && ordering.is_ge());
    (!is_expected).then(|| format!("the exit status is {exit_status} with {marked_count} of {slot_count} slots marked"))
}

#[cfg(test)]
mod tests {
    use slotsim_results::RowOutcome;

    use super::*;

    fn create_rows(outcome: RowOutcome, marked_slots: Range<u64>) -> Vec<SlotRow> {
        let create_row = |slot| {
            let unplanned_failure = if marked_slots.contains(&slot) { "node-exit" } else { "" }.into();
            SlotRow { slot, outcome, unplanned_failure, ..SlotRow::default() }
        };
        (1..=20).map(create_row).collect()
    }

    #[test]
    fn only_a_mark_or_a_proof_near_the_deadline_excuses_an_outcome() {
        let (rows, mut reference) = (create_rows(RowOutcome::Noop, 3..21), create_rows(RowOutcome::Proven, 0..0));
        for (row, arrival_ms) in reference.iter_mut().zip([891.0, 889.0]) {
            (row.proof_p50_ms, row.proof_p99_ms) = (Some(arrival_ms), Some(arrival_ms));
        }
        assert_eq!(compare_outcomes(&rows, &reference, 900.0), ["unmarked slot 2 is Noop (unsaved); expected Proven"]);
        assert_eq!(compare_outcomes(&rows[..1], &reference, 900.0), ["the run has 1 rows; expected 20"]);
    }

    #[test]
    fn restart_marks_one_to_six_slots_and_a_wait_marks_none() {
        use Reaction::{Restart, Wait};
        let valid_cases = [(Wait, 0..0), (Restart, 6..12)].map(|case| (case, true));
        let invalid_cases =
            [(Wait, 6..7), (Restart, 6..13), (Restart, 0..0), (Restart, 4..7)].map(|case| (case, false));
        for ((reaction, marked_slots), is_valid) in valid_cases.into_iter().chain(invalid_cases) {
            let violations = list_mark_violations(reaction, false, marked_slots.clone());
            assert_eq!(violations.is_empty(), is_valid, "{marked_slots:?}: {violations:?}");
        }
    }

    fn list_mark_violations(reaction: Reaction, has_earlier_restart: bool, marked_slots: Range<u64>) -> Vec<String> {
        let (name, outage) = ("failure".into(), Range::default());
        let injection = Injection { name, slot: 5, reaction, outage, marked_slots: Vec::new(), has_earlier_restart };
        attribute_marks(&create_rows(RowOutcome::Proven, marked_slots), &mut [injection])
    }

    #[test]
    fn overlapping_failures_mark_at_most_the_sum_of_their_limits() {
        for (reaction, max_count) in [(Reaction::Wait, 6), (Reaction::Restart, 12)] {
            for (count, is_valid) in [(0, false), (1, true), (max_count, true), (max_count + 1, false)] {
                let violations = list_mark_violations(reaction.clone(), true, 6..6 + count);
                assert_eq!(violations.is_empty(), is_valid, "{reaction:?}, {count}: {violations:?}");
            }
        }
    }

    #[test]
    fn exit_status_follows_from_the_share_of_marked_slots() {
        for (status, marked_count, is_valid) in
            [(0, 9, true), (3, 9, false), (0, 11, false), (3, 11, true), (1, 11, false)]
        {
            assert_eq!(check_exit_status(status, marked_count, 1000).is_none(), is_valid, "{status}, {marked_count}");
        }
    }
}
