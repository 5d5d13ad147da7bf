//! Runs the pilots with which a scenario calibrates its bids.

use crate::{Error, Result, RunOptions, RunProgress, run_in_memory};
use slotsim_results::{Reason, RowOutcome, SlotRow};
use slotsim_scenario::{PilotOutcome, PilotResult, Scenario};
use slotsim_types::{Config, Digest, Event, FrozenView, MILLISECOND, Nanos, NodeId, NodeTime, Slot};
use std::collections::BTreeMap;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

/// The product of slots and validators from which a pilot takes about a second of CPU time.
const MIN_ANNOUNCED_PILOT_SIZE: u64 = 25_000;
/// The slots of an overloaded network take far longer than that, so the pilots also report their progress at this interval.
const PROGRESS_INTERVAL: Duration = Duration::from_secs(10);

/// Runs the pilots of [`Scenario::calibrate_bids`]. Every run of either engine starts with it.
///
/// Fails with [`Error::Interrupted`] one slot after `options.interrupt` is set.
pub fn calibrate_bids(scenario: &Scenario, options: &mut RunOptions) -> Result<Scenario> {
    calibrate_with_progress(scenario, options, PROGRESS_INTERVAL)
}

fn calibrate_with_progress(scenario: &Scenario, options: &mut RunOptions, interval: Duration) -> Result<Scenario> {
    let (thread_count, interrupt) = (options.thread_count, options.interrupt);
    let is_interrupted = || interrupt.is_some_and(|interrupt| interrupt.load(Ordering::Relaxed));
    let mut reported_at = Instant::now();
    scenario.calibrate_bids(|pilot| {
        let (slot_count, config) = (pilot.get_slot_count(), pilot.create_config(Digest::default()));
        let description = format!("a pilot run of {slot_count} slots, which calibrates the bids");
        if let Some(on_long_pilot) = &mut options.on_long_pilot
            && slot_count * u64::from(config.validator_count) >= MIN_ANNOUNCED_PILOT_SIZE
        {
            on_long_pilot(description.clone());
            reported_at = Instant::now();
        }
        let report_progress = &mut |RunProgress { slot, .. }| {
            if let Some(on_long_pilot) = &mut options.on_long_pilot
                && slot.0 < slot_count
                && reported_at.elapsed() >= interval
                && !is_interrupted()
            {
                on_long_pilot(format!("slot {} of {description}", slot + 1));
                reported_at = Instant::now();
            }
        };
        let mut arrivals = ProofArrivals::default();
        let record_event = &mut |node, _, event: &Event| arrivals.record_event(node, event);
        let pilot_options = RunOptions {
            thread_count,
            interrupt,
            on_progress: Some(report_progress),
            observer: pilot.needs_quorum_times().then_some(record_event),
            ..RunOptions::default()
        };
        let rows = run_in_memory(pilot, pilot_options)?.rows;
        let deadline_ms = config.timing.observation_deadline as f64 / MILLISECOND as f64;
        let get_result = |row: &SlotRow| PilotResult {
            outcome: get_pilot_outcome(row, deadline_ms),
            builder: row.builder.map(|index| config.get_builder_id(index)),
            quorum_time: arrivals.find_quorum_time(&config, Slot(row.slot)),
        };
        if is_interrupted() { Err(Error::Interrupted) } else { Ok(rows.iter().map(get_result).collect()) }
    })
}

/// When each validator had the proof of each slot, on its own clock.
#[derive(Default)]
struct ProofArrivals(BTreeMap<Slot, BTreeMap<NodeId, NodeTime>>);

impl ProofArrivals {
    fn record_event(&mut self, node: NodeId, event: &Event) {
        if let Event::ViewFrozen(FrozenView { block, proof_received_at: Some(received_at), .. })
        | Event::LateProofReceived { block, received_at } = *event
        {
            self.0.entry(block.slot).or_default().entry(node).or_insert(received_at);
        }
    }

    /// Returns the offset in `slot` at which a quorum had its proof.
    fn find_quorum_time(&self, config: &Config, slot: Slot) -> Option<Nanos> {
        let arrivals = self.0.get(&slot)?.iter().filter(|&(&node, _)| config.is_validator(node));
        let mut arrivals = Vec::from_iter(arrivals.map(|(&node, &time)| (time, node)));
        arrivals.sort();
        Some(config.find_quorum_value(arrivals)? - config.get_slot_start(slot))
    }
}

fn get_pilot_outcome(row: &SlotRow, deadline_ms: f64) -> PilotOutcome {
    let deliveries = [(row.payload_release_ms, row.payload_p90_ms), (row.proof_release_ms, row.proof_p99_ms)];
    let has_margin = deliveries.into_iter().all(|(release_ms, arrival_ms)| {
        release_ms
            .zip(arrival_ms)
            .is_some_and(|(release_ms, arrival_ms)| arrival_ms <= release_ms.midpoint(deadline_ms))
    });
    let is_proof_late = row.proof_p50_ms.is_none_or(|arrival_ms| arrival_ms > deadline_ms);
    match (row.outcome, row.reason) {
        (RowOutcome::Proven, Reason::SplitView) => PilotOutcome::ProvenAfterSplit,
        // A late payload also gives this reason, and says nothing about the proof.
        (RowOutcome::Proven, Reason::LateProofAccepted) if is_proof_late => PilotOutcome::ProvenAfterSplit,
        (RowOutcome::Proven, _) if has_margin => PilotOutcome::Proven,
        (RowOutcome::Proven, _) => PilotOutcome::NarrowlyProven,
        (RowOutcome::Noop, Reason::PayloadLate | Reason::PayloadMissing) => PilotOutcome::PayloadLate,
        (RowOutcome::Noop, _) => PilotOutcome::ProofLate,
        (RowOutcome::Empty | RowOutcome::Unsaved, _) => PilotOutcome::Empty,
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use slotsim_scenario::Overrides;

    #[test]
    fn short_pilot_reports_its_slots_once_the_interval_has_passed() {
        let text = "slots = 10\nvalidators.count = 4\nbuilders.count = 2\npayload.size = '1kB'";
        let scenario = Scenario::parse("test", text, &Overrides::default(), &["view-merge"]).unwrap();
        let list_descriptions = |interval| {
            let mut descriptions = Vec::new();
            let on_long_pilot = &mut |description| descriptions.push(description);
            let options = &mut RunOptions { on_long_pilot: Some(on_long_pilot), ..RunOptions::default() };
            calibrate_with_progress(&scenario, options, interval).unwrap();
            descriptions
        };
        let expected = (1..=8).map(|slot| format!("slot {slot} of a pilot run of 8 slots, which calibrates the bids"));
        assert_eq!(list_descriptions(Duration::ZERO), Vec::from_iter(expected));
        assert!(list_descriptions(Duration::MAX).is_empty());
    }
}
