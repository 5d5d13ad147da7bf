//! Runs the pilots with which a scenario calibrates its bids.

use crate::{Error, Result, RunOptions, run_in_memory};
use slotsim_results::{Reason, RowOutcome, SlotRow};
use slotsim_scenario::{PilotOutcome, Scenario};
use slotsim_types::MILLISECOND;
use std::sync::atomic::Ordering;

/// The product of slots and validators from which a pilot takes about a second of CPU time.
const MIN_ANNOUNCED_PILOT_SIZE: u64 = 25_000;

/// Runs the pilots of [`Scenario::calibrate_bids`]. Every run of either engine starts with it.
///
/// Fails with [`Error::Interrupted`] one slot after `options.interrupt` is set.
pub fn calibrate_bids(scenario: &Scenario, options: &mut RunOptions) -> Result<Scenario> {
    let (thread_count, interrupt) = (options.thread_count, options.interrupt);
    scenario.calibrate_bids(|pilot| {
        let slot_count = pilot.get_slot_count();
        if let Some(on_long_pilot) = &mut options.on_long_pilot
            && slot_count * u64::from(pilot.get_settings().validators.count) >= MIN_ANNOUNCED_PILOT_SIZE
        {
            on_long_pilot(format!("a pilot run of {slot_count} slots, which calibrates the bids"));
        }
        let rows = run_in_memory(pilot, RunOptions { thread_count, interrupt, ..RunOptions::default() })?.rows;
        let timing = &pilot.get_settings().timing;
        let deadline_ms = timing.observation_deadline.to_duration(timing.slot.0).0 as f64 / MILLISECOND as f64;
        match interrupt.is_some_and(|interrupt| interrupt.load(Ordering::Relaxed)) {
            true => Err(Error::Interrupted),
            false => Ok(rows.iter().map(|row| get_pilot_outcome(row, deadline_ms)).collect()),
        }
    })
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
