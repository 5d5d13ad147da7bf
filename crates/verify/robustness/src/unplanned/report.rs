//! Judges a trial.

use std::fmt;
use std::ops::Range;
use std::time::Duration;

use anyhow::Result;
use slotsim_history::{CheckOptions, Entry, Operation, Percentiles, Request, check_history};
use slotsim_results::{SlotRow, Summary, UnplannedFailure, is_model_column};

use super::Reaction;
use crate::evaluation::{list_broken_promises, list_history_failures};

/// After the failover timeout, a slot is saved within this time.
const MAX_FAILOVER_DELAY: Duration = Duration::from_secs(60);
/// After a `resume`, a failure may have the slot of the check, which lags the nodes by up to this many.
const MAX_SLOT_ERROR: u64 = 3;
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

    pub(super) fn check_rows(&mut self, rows: &[SlotRow], reference: &[SlotRow], exit_status: i32) {
        self.violations.extend(compare_rows(rows, reference));
        self.violations
            .extend(self.summary.disturbed_from_slot.map(|slot| format!("the run is disturbed from slot {slot}")));
        self.violations.extend((exit_status != 0).then(|| format!("the exit status is {exit_status}; expected 0")));
        self.violations.extend(list_unlisted_failures(&self.injections, &self.summary.unplanned_failures));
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
        writeln!(formatter, "{:<50} after slot  outage, s", "failure")?;
        for injection @ Injection { name, slot, .. } in &self.injections {
            let seconds = injection.get_outage_duration().as_secs_f64();
            writeln!(formatter, "{name:<50} {slot:>10} {seconds:>10.1}")?;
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

/// Describes the first column of each row that differs from the undisturbed run. A mark is such a difference.
fn compare_rows(rows: &[SlotRow], reference: &[SlotRow]) -> Vec<String> {
    if rows.len() != reference.len() {
        return vec![format!("the run has {} rows; expected {}", rows.len(), reference.len())];
    }
    let describe_difference = |(row, expected): (&SlotRow, &SlotRow)| {
        let [cells, expected] = [row, expected].map(|row| serde_json::json!(row));
        let mut names = SlotRow::COLUMNS.iter().map(|&(name, _)| name).filter(|name| is_model_column(name));
        let name = names.find(|name| cells[name] != expected[name])?;
        Some(format!("`{name}` of slot {} is {}; expected {}", row.slot, cells[name], expected[name]))
    };
    rows.iter().zip(reference).filter_map(describe_difference).collect()
}

/// Describes each injection that has ended processes, and after which the summary lists no such failure before the next one.
fn list_unlisted_failures(injections: &[Injection], failures: &[UnplannedFailure]) -> Vec<String> {
    let end_slots = injections.iter().skip(1).map(|injection| injection.slot).chain([u64::MAX]);
    let is_listed = |injection: &Injection, end_slot: u64| {
        let slots = injection.slot.saturating_sub(MAX_SLOT_ERROR)..end_slot.saturating_sub(MAX_SLOT_ERROR);
        failures.iter().any(|failure| failure.kind.is_restart() && slots.contains(&failure.slot))
    };
    let unlisted = injections
        .iter()
        .zip(end_slots)
        .filter(|&(it, end_slot)| it.reaction != Reaction::Wait && !is_listed(it, end_slot));
    unlisted.map(|(it, _)| format!("`unplanned_failures` lacks {} after slot {}", it.name, it.slot)).collect()
}

#[cfg(test)]
mod tests {
    use slotsim_results::FailureKind;

    use super::*;

    #[test]
    fn only_columns_that_measure_the_host_may_differ() {
        let reference = [SlotRow { slot: 1, ..SlotRow::default() }];
        for (row, expected) in [
            (SlotRow { prover_cpu_ms: Some(1.0), ..reference[0].clone() }, &[][..]),
            (
                SlotRow { proof_p99_ms: Some(1.5), ..reference[0].clone() },
                &["`proof_p99_ms` of slot 1 is 1.5; expected null"],
            ),
            (
                SlotRow { unplanned_failure: "resume".into(), ..reference[0].clone() },
                &[r#"`unplanned_failure` of slot 1 is "resume"; expected """#],
            ),
        ] {
            assert_eq!(compare_rows(&[row], &reference), expected);
        }
        assert_eq!(compare_rows(&[], &reference), ["the run has 0 rows; expected 1"]);
    }

    #[test]
    fn each_restart_needs_its_own_listed_failure() {
        let injections = [(5, Reaction::Restart), (20, Reaction::Wait), (40, Reaction::Restart)]
            .map(|(slot, reaction)| Injection { name: "kill".into(), slot, reaction, outage: Range::default() });
        let failures = [(6, FailureKind::Stall), (41, FailureKind::NodeExit)].map(|(slot, kind)| {
            let (nodes, host, marked_slots, wall_seconds_lost) = Default::default();
            UnplannedFailure { kind, slot, nodes, host, marked_slots, wall_seconds_lost }
        });
        assert_eq!(list_unlisted_failures(&injections, &failures), ["`unplanned_failures` lacks kill after slot 5"]);
    }
}
