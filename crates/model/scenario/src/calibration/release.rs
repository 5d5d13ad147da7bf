//! Measures when rational builders must release their proofs, and their chance once they hold them until then. The budget of
//! honest builders decides neither, because the proofs of all systems that have finished by then leave at once.

use super::sharing::Estimate;
use super::{
    BUDGET_SLOT_COUNTS, Calibration, LONG_SCREENING_SLOT_COUNT, PilotBlock, PilotLength, PilotOutcome, PilotResult,
    ThresholdRange, choose_pilot_size, compute_deadline_share, convert_share, list_timely_sizes, measure_threshold,
};
use crate::beliefs::{BeliefSettings, limit_decision_time};
use crate::settings::{LatePayloadSettings, ProvingBudgetSettings};
use slotsim_types::{Digest, Nanos, Slot};
use slotsim_values::units::{Duration, Share, SlotTime};

/// The default decision time precedes the mean of the latest successful release by at least this share of the delivery
/// time. The pilots are too short to show the tail that packet loss gives that time.
const MIN_DECISION_MARGIN: f64 = 0.25;

/// The slots of the pilot that measures the times in which proofs reach a quorum.
const DELIVERY_SLOT_COUNT: PilotLength = PilotLength { min: 16, max: 256 };
/// The share of those times from which the tail is extrapolated. Builders in several regions give the rest several modes.
const TAIL_SHARE: f64 = 0.2;
/// A normal variable exceeds the start of that tail by this multiple of its mean excess with a probability of 0.25%.
const TAIL_FACTOR: f64 = 3.5;

/// Below this chance of a release, too few trials succeed to show how the chance falls with the proving time.
const MIN_MEASURABLE_PROBABILITY: f64 = 0.1;

impl<'a, E> Calibration<'a, E> {
    /// Returns the beliefs of the group's rational builders, given the measured `budget` of its honest ones.
    pub(super) fn calibrate_release(&mut self, mut budget: ProvingBudgetSettings) -> Result<BeliefSettings, E> {
        let (settings, beliefs) = (self.scenario.get_settings(), self.get_beliefs());
        let (time, is_certain) = match beliefs.settings.decision_time {
            Some(_) => (beliefs.decision_time, false),
            None => self.measure_decision_time(budget.late_payloads)?,
        };
        let slot_duration = settings.timing.slot.0 as f64;
        let share = time as f64 / slot_duration;
        let probability = if is_certain { 1.0 } else { self.measure_release_probability(budget.late_payloads, share)? };
        budget.release_probability = Some(Share::from_f64(probability));

        // A held proof of one system competes with a later one of another, and also opens the congestion windows for it.
        let (_, max_time) = self.relevant_times;
        if settings.prover.systems.len() > 1 && max_time > share && probability >= MIN_MEASURABLE_PROBABILITY {
            let (workload, late_payloads) = (self.workload, budget.late_payloads);
            let timely_sizes = list_timely_sizes(self.sizes, late_payloads);
            let create_block = |slot, proving_time| PilotBlock {
                payload_bytes: choose_pilot_size(settings, workload, late_payloads, &timely_sizes, slot, proving_time),
                proving_time,
                decision_time: Some(share),
            };
            let mut range = ThresholdRange { start: share, ..ThresholdRange::new(self.relevant_times) };
            // If even early proofs fail at random, a short pilot would narrow the range to the wrong times.
            if probability < 1.0 {
                let end = compute_deadline_share(settings).max(share);
                range = ThresholdRange {
                    end,
                    start_probability: probability,
                    pilot_lengths: &BUDGET_SLOT_COUNTS[2..],
                    ..range
                };
            }
            let threshold = measure_threshold(settings, create_block, range, &mut |blocks| self.run_blocks(blocks))?;
            let [mean, deviation] = self.shared.held_budgets.share_values(threshold);
            (budget.mean, budget.deviation) = (convert_share(mean), convert_share(deviation));
        }
        let decision_time = beliefs.settings.decision_time.or(Some(SlotTime::Duration(Duration(time))));
        Ok(BeliefSettings { decision_time, proving_budget: Some(budget) })
    }

    /// Returns a function from a slot of the run and a share of the slot to a block whose proofs all leave at that time.
    fn create_held_block_factory(
        &self,
        late_payloads: Option<LatePayloadSettings>,
    ) -> impl Fn(Slot, f64) -> PilotBlock + use<'a, E> {
        let (settings, workload) = (self.scenario.get_settings(), self.workload);
        let timely_sizes = list_timely_sizes(self.sizes, late_payloads);
        move |slot, time| PilotBlock {
            payload_bytes: choose_pilot_size(settings, workload, late_payloads, &timely_sizes, slot, time),
            proving_time: time.min(workload.compute_min_proving_time(slot) / settings.timing.slot.0 as f64),
            decision_time: Some(time),
        }
    }

    /// Returns the share of the proofs that are in time if they leave at `time`, a share of the slot.
    fn measure_release_probability(&mut self, late_payloads: Option<LatePayloadSettings>, time: f64) -> Result<f64, E> {
        let (settings, create_block) = (self.scenario.get_settings(), self.create_held_block_factory(late_payloads));
        let slots = (1..=settings.slots).cycle().take(LONG_SCREENING_SLOT_COUNT.resolve_count(settings));
        let outcomes = self.run_blocks(&Vec::from_iter(slots.map(|slot| create_block(Slot(slot), time))))?;
        let proven_count = outcomes.iter().filter(|outcome| outcome.is_proven()).count() as f64;
        let late_count = outcomes.iter().filter(|&&outcome| outcome == PilotOutcome::ProofLate).count() as f64;
        let trial_count = (proven_count + late_count).max(1.0);
        let estimate = Estimate::from_proportion(1.0 - late_count / trial_count, trial_count);
        Ok(self.shared.release_probabilities.share_values([estimate])[0])
    }

    /// Returns the latest time from which the proofs reach a quorum, and false if no time has the margin for that.
    fn measure_decision_time(&mut self, late_payloads: Option<LatePayloadSettings>) -> Result<(Nanos, bool), E> {
        let (settings, config) = (self.scenario.get_settings(), self.scenario.create_config(Digest::default()));
        let (create_block, slot_duration) =
            (self.create_held_block_factory(late_payloads), config.timing.slot_duration as f64);
        // A split view leaves the outcome to the next proposer.
        let require_quorum =
            |outcome| if outcome == PilotOutcome::ProvenAfterSplit { PilotOutcome::ProofLate } else { outcome };
        let run_blocks =
            &mut |blocks: &[PilotBlock]| Ok(self.run_blocks(blocks)?.into_iter().map(require_quorum).collect());
        let range = ThresholdRange { pilot_lengths: &BUDGET_SLOT_COUNTS[..2], ..ThresholdRange::new((0.0, 1.0)) };
        let [Estimate { value: mean, .. }, _] = measure_threshold(settings, &create_block, range, run_blocks)?;

        // Outcomes show the mean well, but the tail only to about a third. That therefore comes from arrival times.
        let deadline = compute_deadline_share(settings);
        let trial_time = (mean - MIN_DECISION_MARGIN * (deadline - mean)).max(0.0);
        let slots = (1..=settings.slots).cycle().take(DELIVERY_SLOT_COUNT.resolve_count(settings));
        let results = self.run_trials(&Vec::from_iter(slots.map(|slot| create_block(Slot(slot), trial_time))), true)?;
        let get_quorum_time = |result: PilotResult| {
            let is_informative = !matches!(result.outcome, PilotOutcome::Empty | PilotOutcome::PayloadLate);
            is_informative.then(|| result.quorum_time.map_or(1.0, |time| time as f64 / slot_duration))
        };
        let max_quorum_time = estimate_max_time(results.into_iter().filter_map(get_quorum_time).collect());
        let excess = max_quorum_time.map_or(0.0, |time| (time - deadline).max(0.0));
        let mut time = ((trial_time - excess) * slot_duration) as Nanos;
        // The estimate holds for a small proof wherever the budget is not measured, so a measurement only makes it earlier.
        if config.has_small_proofs() {
            time = time.min(self.get_beliefs().decision_time);
        }
        Ok((limit_decision_time(&config.timing, config.timing.round_to_tick(time)), time > 0))
    }
}

/// Returns a time that nearly no draw from the distribution of `times` exceeds, or `None` if they are too few for a tail.
fn estimate_max_time(mut times: Vec<f64>) -> Option<f64> {
    times.sort_by(f64::total_cmp);
    let tail_count = (TAIL_SHARE * times.len() as f64) as usize;
    if tail_count < 2 {
        return None;
    }
    // A single retransmission timeout would outweigh all other times.
    let last_index = times.len() - 1;
    times[last_index] = times[last_index - 1];
    let tail_start = times[last_index - tail_count];
    let tail_mean = times.iter().rev().take(tail_count).sum::<f64>() / tail_count as f64;
    Some(tail_start + TAIL_FACTOR * (tail_mean - tail_start))
}
