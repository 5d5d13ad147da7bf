//! Judges a trial.

use std::fmt;
use std::ops::Range;
use std::time::Duration;

use anyhow::Result;
use slotsim_history::{CheckOptions, Entry, Percentiles, check_history};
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
}

pub struct TrialReport {
    pub summary: Summary,
    /// What `run` and every `resume` printed.
    pub log: String,
    pub injections: Vec<Injection>,
    /// The requirements that the run broke. None of them depends on the machine's speed.
    pub violations: Vec<String>,
    history: slotsim_history::Report,
    latencies: Latencies,
}

impl TrialReport {
    pub(super) fn new(summary: Summary, log: String, injections: Vec<Injection>, entries: &[Entry]) -> Result<Self> {
        let history = check_history(entries, &CheckOptions::default())?;
        let violations = [list_broken_promises(&summary), list_history_failures(&history)].concat();
        let latencies = Latencies::new(entries, &injections);
        Ok(TrialReport { summary, log, injections, violations, history, latencies })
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
        let factor = self.latencies.compute_read_p99s().map(|(usual_ms, failover_ms)| failover_ms / usual_ms);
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
        if let Some((usual_ms, failover_ms)) = self.latencies.compute_read_p99s() {
            writeln!(formatter, "record and status p99: {usual_ms:.1} ms, and {failover_ms:.1} ms during failover")?;
            write!(formatter, "{}", self.latencies)?;
        }
        self.violations.iter().try_for_each(|violation| writeln!(formatter, "FAIL: {violation}"))
    }
}

#[derive(Clone, Copy, PartialEq)]
enum Phase {
    BeforeFailures,
    /// Only the requests to nodes that did not move.
    Failover,
    /// Between and after the outages.
    AfterFailures,
}

/// The kind, the phase and the milliseconds of each request that has a phase.
struct Latencies(Vec<(&'static str, Phase, f64)>);

impl Latencies {
    fn new(entries: &[Entry], injections: &[Injection]) -> Latencies {
        // The final audit saturates the clients' thread, which multiplies the latencies that they measure.
        let audit_index = entries.iter().position(|entry| matches!(entry, Entry::FinalAudit { .. }));
        let samples = entries.iter().enumerate().filter_map(|(index, entry)| {
            let Entry::Operation(operation) = entry else { return None };
            let start_time = Duration::from_micros(operation.start_us);
            let phase = match injections.iter().find(|injection| injection.outage.contains(&start_time)) {
                Some(Injection { reaction: Reaction::Failover { moved_nodes }, .. })
                    if !moved_nodes.contains(&(operation.node as usize)) =>
                {
                    Phase::Failover
                }
                Some(_) => return None,
                None if audit_index.is_some_and(|audit_index| index > audit_index) => return None,
                None if injections.iter().all(|injection| start_time < injection.outage.start) => Phase::BeforeFailures,
                None => Phase::AfterFailures,
            };
            let latency_ms = operation.end_us.saturating_sub(operation.start_us) as f64 / 1000.0;
            Some((operation.request.get_kind(), phase, latency_ms))
        });
        Latencies(samples.collect())
    }

    fn compute_p99(&self, kinds: &[&str], phases: &[Phase]) -> Option<f64> {
        let samples = self.0.iter().filter(|(kind, phase, _)| kinds.contains(kind) && phases.contains(phase));
        Some(Percentiles::compute(samples.map(|&(_, _, latency_ms)| latency_ms).collect())?.p99)
    }

    /// Returns the p99 of record and status requests outside all outages, and that during failovers.
    fn compute_read_p99s(&self) -> Option<(f64, f64)> {
        let compute_p99 = |phases| self.compute_p99(&["records", "status"], phases);
        compute_p99(&[Phase::BeforeFailures, Phase::AfterFailures]).zip(compute_p99(&[Phase::Failover]))
    }
}

impl fmt::Display for Latencies {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        writeln!(formatter, "p99, ms          before failover    after")?;
        for kind in ["certificate", "payload", "records", "status", "transfer"] {
            let [before, failover, after] = [Phase::BeforeFailures, Phase::Failover, Phase::AfterFailures]
                .map(|phase| self.compute_p99(&[kind], &[phase]).map_or("-".into(), |p99| format!("{p99:.1}")));
            writeln!(formatter, "  {kind:<12} {before:>8} {failover:>8} {after:>8}")?;
        }
        Ok(())
    }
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
    use slotsim_history::{Operation, Request, Response};
    use slotsim_results::FailureKind;

    use super::*;

    #[test]
    fn read_latencies_exclude_moved_nodes_and_the_final_audit() {
        let create_entry = |node, start_seconds: u64, latency_ms: u64| {
            let (start_us, request, response) = (start_seconds * 1_000_000, Request::Status, Response::TimedOut);
            let end_us = start_us + 1000 * latency_ms;
            Entry::Operation(Operation { client: 0, node, start_us, end_us, request, response })
        };
        let entries = [
            create_entry(0, 5, 1),
            create_entry(0, 15, 7),
            create_entry(1, 16, 800),
            create_entry(1, 25, 2),
            Entry::FinalAudit { slot: 9 },
            create_entry(0, 30, 900),
        ];
        let (reaction, outage) =
            (Reaction::Failover { moved_nodes: [1].into() }, Duration::from_secs(10)..Duration::from_secs(20));
        let latencies = Latencies::new(&entries, &[Injection { name: "destroy".into(), slot: 1, reaction, outage }]);
        assert_eq!(latencies.compute_read_p99s(), Some((2.0, 7.0)));
        assert!(latencies.to_string().contains("status            1.0      7.0      2.0\n"), "{latencies}");
    }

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
