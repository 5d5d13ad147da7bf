//! Measures the proving budget in pilot runs, so that a builder's chance is the share of such blocks that are proven
//! (`journal/bugs/figures/bids-collapse-for-proven-blocks.md`).

use crate::periods::{append_period, list_periods};
use crate::settings::{CostOverride, LatePayloadSettings, ProvingBudgetSettings};
use crate::{Scenario, Settings};
use slotsim_types::{Digest, Slot};
use slotsim_values::distribution::Distribution;
use slotsim_values::selection::IndexRanges;
use slotsim_values::units::{Share, Size, SlotTime};
use std::f64::consts::FRAC_PI_2;

/// Each pilot run narrows the range of proving times for the next. The last leaves a standard error of about 7 points
/// in a chance of 50%.
const PILOT_SLOT_COUNTS: [u64; 3] = [12, 32, 128];

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum PilotOutcome {
    Proven,
    ProofLate,
    PayloadLate,
    Empty,
}

impl Scenario {
    /// Returns this scenario with `economics.proving_budget` set wherever the bids depend on it. `run_pilot` returns the
    /// outcome of each slot of a scenario.
    pub fn calibrate_bids<E>(
        &self,
        mut run_pilot: impl FnMut(&Scenario) -> Result<Vec<PilotOutcome>, E>,
    ) -> Result<Scenario, E> {
        let (mut calibrated, mut first_slot, mut has_measured) = (None, 0, false);
        for (end_slot, mut settings) in list_periods(self.get_settings()) {
            if settings.economics.proving_budget.is_none() && !self.get_topology().is_host_network() {
                let is_sole_period = self.get_settings().before.is_empty();
                let period = if is_sole_period { self.clone() } else { resolve_variant(settings.clone()) };
                settings.economics.proving_budget = measure_budget(&period, &mut run_pilot)?;
                has_measured |= settings.economics.proving_budget.is_some();
            }
            calibrated = Some(append_period(calibrated, first_slot, settings));
            first_slot = end_slot;
        }
        Ok(match calibrated.filter(|_| has_measured) {
            Some(settings) => self.with_economics_of(resolve_variant(settings)),
            None => self.clone(),
        })
    }
}

fn resolve_variant(settings: Settings) -> Scenario {
    let voting_rule = settings.protocol.voting_rule.clone();
    Scenario::resolve_settings(settings, &[&voting_rule], false).expect("a variant of valid settings is valid")
}

/// Returns `None` if the proofs of `scenario` are small and the estimated budget makes all certain. Times are shares of the slot.
fn measure_budget<E>(
    scenario: &Scenario,
    run_pilot: &mut impl FnMut(&Scenario) -> Result<Vec<PilotOutcome>, E>,
) -> Result<Option<ProvingBudgetSettings>, E> {
    let workload = scenario.create_workload(&scenario.create_shared_fault_schedule());
    let (min_time, max_time) = workload.compute_proving_time_range(scenario.get_slot_count());
    // The estimate ignores packet loss and most links, on which the time of a large proof depends.
    if scenario.create_config(Digest::default()).has_small_proofs()
        && workload.get_proving_budget().compute_proof_probability(max_time) == 1.0
    {
        return Ok(None);
    }
    let timing = &scenario.get_settings().timing;
    let slot_duration = timing.slot.0 as f64;
    let deadline = timing.observation_deadline.to_duration(timing.slot.0).0 as f64 / slot_duration;
    let (mut start, mut end, mut result) = (0.0, 1.0, None);
    let mut blocks = Vec::new();
    for slot_count in PILOT_SLOT_COUNTS {
        let step = (end - start) / slot_count as f64;
        let pilot = create_pilot(scenario.get_settings(), slot_count, start, step);
        let (outcomes, workload) = (run_pilot(&pilot)?, pilot.create_workload(&pilot.create_shared_fault_schedule()));
        let (mean, deviation) = estimate_threshold(&outcomes, start, step);
        blocks.extend((1..).map(|slot| workload.get_payload_bytes(Slot(slot))).zip(outcomes));
        let late_payloads = estimate_late_payloads(&blocks);
        result = Some(ProvingBudgetSettings {
            mean: convert_share(mean),
            deviation: convert_share(deviation),
            late_payloads,
        });
        // A few trials can hide the deviation, which grows with the time of a proof's delivery.
        let margin = (2.5 * deviation).max((deadline - mean).abs() / 2.0) + 1.5 * step;
        (start, end) = ((mean - margin).max(0.0), (mean + margin).min(1.0));
        let is_decided = max_time < (start - step) * slot_duration || min_time > (end + step) * slot_duration;
        if is_decided && late_payloads.is_none() {
            break;
        }
    }
    Ok(result)
}

fn convert_share(share: f64) -> SlotTime {
    SlotTime::Share(Share((share.min(1.0) * Share::ONE.0 as f64) as u64))
}

/// Returns a run without faults in which the proving time of slot n is `start + (n - 0.5) * step`.
fn create_pilot(settings: &Settings, slot_count: u64, start: f64, step: f64) -> Scenario {
    let mut pilot = Settings { slots: slot_count, extra_slots: 2, faults: Vec::new(), trace: None, ..settings.clone() };
    let create_override = |slot| CostOverride {
        slots: IndexRanges::from_range(slot..=slot),
        cost: Distribution::Fixed(convert_share(start + (slot as f64 - 0.5) * step)),
    };
    pilot.prover.overrides = (1..=slot_count).map(create_override).collect();
    (pilot.payload.overrides, pilot.builders.speeds, pilot.builders.strategies) = Default::default();
    pilot.economics.proving_budget =
        Some(ProvingBudgetSettings { mean: convert_share(1.0), deviation: convert_share(0.0), late_payloads: None });
    pilot.virtual_engine.real_backend = false;
    resolve_variant(pilot)
}

/// Returns the mean and the standard deviation of the proving time above which the blocks of a pilot run are no-ops.
/// The mean is the area under the share of proven blocks (Spearman and Kärber). The outcomes on the other side of the
/// mean add up to the mean absolute deviation.
fn estimate_threshold(outcomes: &[PilotOutcome], start: f64, step: f64) -> (f64, f64) {
    // A slot that says nothing about the proof repeats the previous outcome.
    let mut is_proven = true;
    let trials = Vec::from_iter(outcomes.iter().map(|&outcome| {
        is_proven = outcome == PilotOutcome::Proven || (outcome != PilotOutcome::ProofLate && is_proven);
        is_proven
    }));
    let count_proven = |trials: &[bool]| trials.iter().filter(|&&is_proven| is_proven).count();
    let proven_count = count_proven(&trials);
    let absolute_deviation = 2.0 * count_proven(&trials[proven_count..]) as f64 * step;
    (start + proven_count as f64 * step, absolute_deviation * FRAC_PI_2.sqrt())
}

/// Returns the smallest late payload of `blocks`, and the share of the payloads from that size on that were late.
fn estimate_late_payloads(blocks: &[(u32, PilotOutcome)]) -> Option<LatePayloadSettings> {
    let iter_sizes = |expected| blocks.iter().filter(move |&&(_, outcome)| outcome == expected).map(|&(size, _)| size);
    let min_size = iter_sizes(PilotOutcome::PayloadLate).min()?;
    let [late_count, proven_count] = [PilotOutcome::PayloadLate, PilotOutcome::Proven]
        .map(|outcome| iter_sizes(outcome).filter(|&size| size >= min_size).count() as u64);
    let probability = Share(Share::ONE.0 * late_count / (late_count + proven_count));
    Some(LatePayloadSettings { min_size: Size(min_size.into()), probability })
}
