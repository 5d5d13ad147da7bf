//! Measures the proving budget, the late payloads and the decision time in pilot runs, so that a builder's chance is the share
//! of such blocks that are proven (`journal/decisions/pilot-runs.md`).

use crate::economics::{ProvingBudget, limit_decision_time};
use crate::periods::{append_period, list_periods};
use crate::settings::{CostOverride, LatePayloadSettings, ProvingBudgetSettings, SizeOverride};
use crate::{FaultSettings, Scenario, ScenarioWorkload, Settings};
use slotsim_types::{Digest, Nanos, Slot};
use slotsim_values::distribution::Distribution;
use slotsim_values::selection::IndexRanges;
use slotsim_values::units::{Duration, Share, Size, SlotTime};
use std::f64::consts::FRAC_PI_2;

/// The slots of the pilot that every run has. It tests whether the run's largest payload can be late.
const SCREENING_SLOT_COUNT: PilotLength = PilotLength { min: 4, max: 8 };
/// The slots of a second screening, if the first had a narrowly proven block. At its maximum length, a payload that is late
/// in a tenth of its slots passes in one run of 850.
const LONG_SCREENING_SLOT_COUNT: PilotLength = PilotLength { min: 16, max: 64 };

/// Each pilot run narrows the range of proving times for the next. At its maximum length, the last leaves a standard
/// error of about 7 points in a chance of 50%.
const BUDGET_SLOT_COUNTS: [PilotLength; 3] =
    [PilotLength { min: 8, max: 12 }, PilotLength { min: 8, max: 32 }, PilotLength { min: 16, max: 128 }];

/// The payloads from which the late sizes are estimated.
const PAYLOAD_SAMPLE_COUNT: PilotLength = PilotLength { min: 8, max: 32 };
/// A sampled payload follows this many of its predecessors in the run, because their backlog can delay it.
const PREDECESSOR_COUNT: usize = 2;

/// The bisections of the smallest late payload, which leave an error of under 2% of the smallest late whole one.
const SIZE_BISECTION_COUNT: usize = 6;

/// Above this many validators, the pilots get shorter in proportion, down to their minimum lengths.
const FULL_LENGTH_VALIDATOR_COUNT: f64 = 1024.0;
/// A run of this many slots has pilots of the maximum length, which add about a tenth to its cost.
const FULL_LENGTH_SLOT_COUNT: f64 = 2000.0;

/// The default decision time precedes the mean of the latest successful release by at least this share of the delivery
/// time. The pilots are too short to show the tail that packet loss gives that time.
const MIN_DECISION_MARGIN: f64 = 0.25;

#[derive(Clone, Copy)]
struct PilotLength {
    min: usize,
    max: usize,
}

impl PilotLength {
    fn resolve_count(self, settings: &Settings) -> usize {
        let share = (FULL_LENGTH_VALIDATOR_COUNT / f64::from(settings.validators.count))
            .max(settings.slots as f64 / FULL_LENGTH_SLOT_COUNT);
        ((share * self.max as f64) as usize).clamp(self.min, self.max)
    }
}

/// The block of one slot of a pilot run.
#[derive(Clone, Copy)]
struct PilotBlock {
    payload_bytes: u32,
    /// A share of the slot, like `decision_time`. It is the time of the system that completes the proof.
    proving_time: f64,
    /// The time until which the builder holds every proof that it has computed.
    decision_time: Option<f64>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum PilotOutcome {
    Proven,
    /// The block was proven, but the delivery of its payload or its proof took more than half of the time until the deadline.
    NarrowlyProven,
    /// The block was proven, although less than a quorum had its proof in time.
    ProvenAfterSplit,
    ProofLate,
    PayloadLate,
    Empty,
}

impl PilotOutcome {
    fn is_proven(&self) -> bool {
        matches!(self, PilotOutcome::Proven | PilotOutcome::NarrowlyProven | PilotOutcome::ProvenAfterSplit)
    }
}

impl Scenario {
    /// Returns this scenario with `economics.proving_budget` and `economics.decision_time` set wherever the builders depend
    /// on them. `run_pilot` returns the outcome of each slot of a scenario.
    pub fn calibrate_bids<E>(
        &self,
        mut run_pilot: impl FnMut(&Scenario) -> Result<Vec<PilotOutcome>, E>,
    ) -> Result<Scenario, E> {
        let (mut calibrated, mut first_slot, mut has_measured) = (None, 0, false);
        for (end_slot, mut settings) in list_periods(self.get_settings()) {
            if settings.economics.proving_budget.is_none() && !self.get_topology().is_host_network() {
                // The settings omit fault commands, which a live run receives only after its calibration.
                let period = resolve_variant(settings.clone());
                settings.economics.proving_budget = measure_budget(&period, &mut run_pilot)?;
                if let Some(budget) = &mut settings.economics.proving_budget {
                    has_measured = true;
                    calibrate_release(&period, budget, &mut settings.economics.decision_time, &mut run_pilot)?;
                }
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

/// Returns `None` if the estimated budget makes all proofs of `scenario` certain, and no payload is late.
fn measure_budget<E>(
    scenario: &Scenario,
    run_pilot: &mut impl FnMut(&Scenario) -> Result<Vec<PilotOutcome>, E>,
) -> Result<Option<ProvingBudgetSettings>, E> {
    let (settings, workload) =
        (scenario.get_settings(), scenario.create_workload(&scenario.create_shared_fault_schedule()));
    let mut run_blocks = |blocks: &[PilotBlock]| run_pilot(&create_pilot(settings, blocks));
    let sizes = Vec::from_iter((1..=settings.slots).map(|slot| workload.get_payload_bytes(Slot(slot))));
    let (economics, (min_time, max_time)) =
        (workload.get_economics(), workload.compute_relevant_budgets(settings.slots));
    // The estimate ignores packet loss and most links, on which the time of a large proof depends.
    let are_proofs_certain = scenario.create_config(Digest::default()).has_small_proofs()
        && economics.proving_budget.compute_proof_probability(max_time, 0.0) == 1.0
        && (!economics.has_rational_builder() || economics.release_probability == 1.0);
    let [min_time, max_time, decision_time] =
        [min_time, max_time, economics.decision_time as f64].map(|time| time / settings.timing.slot.0 as f64);
    let decision_time = economics.has_rational_builder().then_some(decision_time);

    let largest_block = PilotBlock {
        payload_bytes: sizes.iter().copied().max().unwrap_or(0),
        proving_time: if are_proofs_certain { max_time } else { 0.0 },
        decision_time: decision_time.filter(|_| are_proofs_certain),
    };
    let mut outcomes = run_blocks(&vec![largest_block; SCREENING_SLOT_COUNT.resolve_count(settings)])?;
    if outcomes.iter().all(PilotOutcome::is_proven) && outcomes.iter().any(|&it| it != PilotOutcome::Proven) {
        outcomes = run_blocks(&vec![largest_block; LONG_SCREENING_SLOT_COUNT.resolve_count(settings)])?;
    }
    let are_payloads_certain = outcomes.iter().all(PilotOutcome::is_proven);
    if are_proofs_certain && are_payloads_certain {
        return Ok(None);
    }
    let mut late_payloads =
        if are_payloads_certain { None } else { measure_late_payloads(settings, &sizes, &mut run_blocks)? };
    if let Some(late) = late_payloads.as_mut().filter(|_| workload.has_partial_blocks()) {
        late.min_size = measure_min_late_size(settings, *late, &mut run_blocks)?;
    }
    let create_block = |slot, proving_time| PilotBlock {
        payload_bytes: choose_pilot_size(settings, &workload, late_payloads, slot, proving_time),
        proving_time,
        decision_time: None,
    };
    let (mean, deviation) = measure_threshold(settings, create_block, (min_time, max_time), &mut run_blocks)?;
    Ok(Some(ProvingBudgetSettings {
        mean: convert_share(mean),
        deviation: convert_share(deviation),
        late_payloads,
        release_probability: None,
    }))
}

/// If `scenario` has a rational builder, sets the chance of its release in `budget`. Without a `decision_time`, it also sets
/// the latest one from which the proofs reach a quorum. The budget decides neither, because the proofs of all systems then
/// leave at once.
fn calibrate_release<E>(
    scenario: &Scenario,
    budget: &mut ProvingBudgetSettings,
    decision_time: &mut Option<SlotTime>,
    run_pilot: &mut impl FnMut(&Scenario) -> Result<Vec<PilotOutcome>, E>,
) -> Result<(), E> {
    let (settings, config) = (scenario.get_settings(), scenario.create_config(Digest::default()));
    let workload = scenario.create_workload(&scenario.create_shared_fault_schedule());
    let (economics, slot_duration) = (workload.get_economics(), config.timing.slot_duration as f64);
    if !economics.has_rational_builder() {
        return Ok(());
    }
    let late_payloads = budget.late_payloads;
    let create_block = |slot, time: f64| PilotBlock {
        payload_bytes: choose_pilot_size(settings, &workload, late_payloads, slot, time),
        proving_time: time.min(workload.compute_min_proving_time(slot) / slot_duration),
        decision_time: Some(time),
    };
    if decision_time.is_some() {
        let slots = (1..=settings.slots).cycle().take(LONG_SCREENING_SLOT_COUNT.resolve_count(settings));
        let time = economics.decision_time as f64 / slot_duration;
        let outcomes =
            run_pilot(&create_pilot(settings, &Vec::from_iter(slots.map(|slot| create_block(Slot(slot), time)))))?;
        let proven_count = outcomes.iter().filter(|outcome| outcome.is_proven()).count() as f64;
        let late_count = outcomes.iter().filter(|&&outcome| outcome == PilotOutcome::ProofLate).count() as f64;
        budget.release_probability = Some(Share::from_f64(1.0 - late_count / (proven_count + late_count).max(1.0)));
        return Ok(());
    }
    // A split view leaves the outcome to the next proposer.
    let require_quorum =
        |outcome| if outcome == PilotOutcome::ProvenAfterSplit { PilotOutcome::ProofLate } else { outcome };
    let run_blocks = &mut |blocks: &[PilotBlock]| {
        Ok(run_pilot(&create_pilot(settings, blocks))?.into_iter().map(require_quorum).collect())
    };
    let (mean, deviation) = measure_threshold(settings, create_block, (0.0, 1.0), run_blocks)?;
    let release = ProvingBudget { mean: mean * slot_duration, deviation: deviation * slot_duration };
    let min_margin = MIN_DECISION_MARGIN * (config.timing.observation_deadline as f64 - release.mean);
    let mut time = release.get_certain_time().min(release.mean - min_margin) as Nanos;
    // The estimate holds for a small proof wherever the budget is not measured, so a measurement only makes it earlier.
    if config.has_small_proofs() {
        time = time.min(economics.decision_time);
    }
    let time = limit_decision_time(&config.timing, config.timing.round_to_tick(time));
    (*decision_time, budget.release_probability) = (Some(SlotTime::Duration(Duration(time))), Some(Share::ONE));
    Ok(())
}

/// Returns the payload of a pilot that tests a proof of `slot` at `time`, a share of the slot. A payload that is usually late
/// would say nothing about the proof. It is replaced by the part that can be proven by then, and by less if that is late too.
fn choose_pilot_size(
    settings: &Settings,
    workload: &ScenarioWorkload,
    late_payloads: Option<LatePayloadSettings>,
    slot: Slot,
    time: f64,
) -> u32 {
    let size = workload.get_payload_bytes(slot);
    match late_payloads.filter(|late| late.probability.as_f64() > 0.5 && u64::from(size) >= late.min_size.0) {
        None => size,
        // Only the whole payloads were tried, so any other size may be late.
        Some(_) if !workload.has_partial_blocks() => 0,
        Some(late) => {
            let fitting_share = time * settings.timing.slot.0 as f64 / workload.compute_min_proving_time(slot);
            ((fitting_share * f64::from(size)) as u32).min(late.min_size.0 as u32 / 2)
        }
    }
}

/// Returns the result of [`estimate_threshold`] for the blocks that `create_block` makes from a slot of the run and a time.
/// Only the times from `min_time` to `max_time` matter. Times are shares of the slot.
fn measure_threshold<E>(
    settings: &Settings,
    create_block: impl Fn(Slot, f64) -> PilotBlock,
    (min_time, max_time): (f64, f64),
    run_blocks: &mut impl FnMut(&[PilotBlock]) -> Result<Vec<PilotOutcome>, E>,
) -> Result<(f64, f64), E> {
    let timing = &settings.timing;
    let deadline = timing.observation_deadline.to_duration(timing.slot.0).0 as f64 / timing.slot.0 as f64;
    let (mut start, mut end, mut mean, mut deviation) = (0.0, 1.0, 0.0, 0.0);
    for slot_count in BUDGET_SLOT_COUNTS.map(|length| length.resolve_count(settings)) {
        let step = (end - start) / slot_count as f64;
        let slots = (1..=settings.slots).cycle().take(slot_count).enumerate();
        let blocks =
            Vec::from_iter(slots.map(|(index, slot)| create_block(Slot(slot), start + (index as f64 + 0.5) * step)));
        (mean, deviation) = estimate_threshold(&run_blocks(&blocks)?, start, step, deadline);
        // A few trials can hide the deviation, which grows with the time of a proof's delivery.
        let margin = (2.5 * deviation).max((deadline - mean).abs() / 2.0) + 1.5 * step;
        (start, end) = ((mean - margin).max(0.0), (mean + margin).min(1.0));
        if max_time < start - step || min_time > end + step {
            break;
        }
    }
    Ok((mean, deviation))
}

/// Runs a sample of the payloads `sizes` with proofs that take no time.
fn measure_late_payloads<E>(
    settings: &Settings,
    sizes: &[u32],
    run_blocks: &mut impl FnMut(&[PilotBlock]) -> Result<Vec<PilotOutcome>, E>,
) -> Result<Option<LatePayloadSettings>, E> {
    let (mut pilot_sizes, mut sample_indices) = (Vec::new(), Vec::new());
    // Payloads of one size are each other's predecessors, so the same number of slots holds a larger sample. A backlog
    // also needs that time to reach its level.
    let size_factor = if sizes.iter().all(|&size| size == sizes[0]) { 1 + PREDECESSOR_COUNT } else { 1 };
    for index in sample_by_size(sizes, size_factor * PAYLOAD_SAMPLE_COUNT.resolve_count(settings)) {
        let predecessors = &sizes[index.saturating_sub(PREDECESSOR_COUNT)..index];
        if !pilot_sizes.ends_with(predecessors) {
            pilot_sizes.extend(predecessors);
        }
        sample_indices.push(pilot_sizes.len());
        pilot_sizes.push(sizes[index]);
    }
    let create_block = |&payload_bytes| PilotBlock { payload_bytes, proving_time: 0.0, decision_time: None };
    let outcomes = run_blocks(&Vec::from_iter(pilot_sizes.iter().map(create_block)))?;
    Ok(estimate_late_payloads(sample_indices.into_iter().map(|index| (pilot_sizes[index], outcomes[index])).collect()))
}

/// Bisects the sizes below `late.min_size`, for the smallest that is late at least half as often as `late` says.
fn measure_min_late_size<E>(
    settings: &Settings,
    late: LatePayloadSettings,
    run_blocks: &mut impl FnMut(&[PilotBlock]) -> Result<Vec<PilotOutcome>, E>,
) -> Result<Size, E> {
    let (mut timely_size, mut late_size) = (0u32, late.min_size.0 as u32);
    for _ in 0..SIZE_BISECTION_COUNT {
        let block =
            PilotBlock { payload_bytes: timely_size.midpoint(late_size), proving_time: 0.0, decision_time: None };
        let outcomes = run_blocks(&vec![block; SCREENING_SLOT_COUNT.resolve_count(settings)])?;
        let late_count = outcomes.iter().filter(|&&outcome| outcome == PilotOutcome::PayloadLate).count();
        let is_late = late_count as f64 >= late.probability.as_f64() / 2.0 * outcomes.len() as f64;
        *if is_late { &mut late_size } else { &mut timely_size } = block.payload_bytes;
    }
    // A size between the two may be late, and so is bid as late.
    Ok(Size(late_size.min(timely_size + 1).into()))
}

/// Returns `sample_count` indices of `sizes`, by increasing size. The probability of an index is proportional to its size,
/// so that the sample contains large payloads even if they are rare.
fn sample_by_size(sizes: &[u32], sample_count: usize) -> Vec<usize> {
    let mut indices = Vec::from_iter(0..sizes.len());
    indices.sort_by_key(|&index| sizes[index]);
    let total_weight: u64 = sizes.iter().map(|&size| get_sampling_weight(size)).sum();
    let (mut sample, mut cumulative_weight) = (Vec::new(), 0);
    for index in indices {
        cumulative_weight += get_sampling_weight(sizes[index]);
        sample.resize(((cumulative_weight * sample_count as u64 + total_weight / 2) / total_weight) as usize, index);
    }
    sample
}

fn get_sampling_weight(payload_bytes: u32) -> u64 {
    u64::from(payload_bytes) + 1
}

fn convert_share(share: f64) -> SlotTime {
    SlotTime::Share(Share((share.min(1.0) * Share::ONE.0 as f64) as u64))
}

/// Returns a run that has one slot for each of `blocks`, and none of the faults of `settings`.
fn create_pilot(settings: &Settings, blocks: &[PilotBlock]) -> Scenario {
    let slots = blocks.len() as u64;
    let create_hold = |(slot, block): (u64, &PilotBlock)| {
        let (slot, release_at) = (slot as i64, convert_share(block.decision_time?).to_string());
        let table = toml::toml! { kind = "withhold-proof" slots = slot release_at = release_at };
        Some(table.try_into::<FaultSettings>().expect("the keys are those of `withhold-proof`"))
    };
    let faults = (1..).zip(blocks).filter_map(create_hold).collect();
    let mut pilot = Settings { slots, extra_slots: 2, faults, trace: None, transactions: None, ..settings.clone() };
    let create_overrides = |(slot, block): (u64, &PilotBlock)| {
        let slots = IndexRanges::from_range(slot..=slot);
        (
            SizeOverride { slots: slots.clone(), size: Distribution::Fixed(Size(block.payload_bytes.into())) },
            CostOverride { slots, cost: Distribution::Fixed(convert_share(block.proving_time)) },
        )
    };
    (pilot.payload.overrides, pilot.prover.overrides) = (1..).zip(blocks).map(create_overrides).unzip();
    (pilot.builders.speeds, pilot.builders.strategies, pilot.prover.estimate_error) = Default::default();
    pilot.economics.proving_budget = Some(ProvingBudgetSettings {
        mean: convert_share(1.0),
        deviation: convert_share(0.0),
        late_payloads: None,
        release_probability: None,
    });
    pilot.virtual_engine.real_backend = false;
    resolve_variant(pilot).with_threshold_costs()
}

/// Returns the mean and the standard deviation of the proving time above which the blocks of a pilot run are no-ops.
/// The mean is the area under the share of proven blocks (Spearman and Kärber). The outcomes on the other side of the
/// mean add up to the mean absolute deviation.
fn estimate_threshold(outcomes: &[PilotOutcome], start: f64, step: f64, deadline: f64) -> (f64, f64) {
    // A slot that says nothing about the proof repeats the previous outcome, unless its proof follows the deadline.
    let mut is_proven = true;
    let trials = Vec::from_iter(outcomes.iter().enumerate().map(|(index, &outcome)| {
        let can_be_timely = outcome != PilotOutcome::ProofLate && start + (index as f64 + 1.0) * step <= deadline;
        is_proven = outcome.is_proven() || (can_be_timely && is_proven);
        is_proven
    }));
    let count_proven = |trials: &[bool]| trials.iter().filter(|&&is_proven| is_proven).count();
    let proven_count = count_proven(&trials);
    let absolute_deviation = 2.0 * count_proven(&trials[proven_count..]) as f64 * step;
    (start + proven_count as f64 * step, absolute_deviation * FRAC_PI_2.sqrt())
}

/// Fits a step to the share of late payloads by least squares. `sample` has the sizes and outcomes of [`sample_by_size`].
fn estimate_late_payloads(mut sample: Vec<(u32, PilotOutcome)>) -> Option<LatePayloadSettings> {
    sample.retain(|(_, outcome)| outcome.is_proven() || *outcome == PilotOutcome::PayloadLate);
    let (mut late_weight, mut total_weight, mut max_score, mut best_step) = (0.0, 0.0, 0.0, None);
    for group in sample.chunk_by(|left, right| left.0 == right.0).rev() {
        let (size, weight) = (group[0].0, 1.0 / get_sampling_weight(group[0].0) as f64);
        late_weight +=
            weight * group.iter().filter(|(_, outcome)| *outcome == PilotOutcome::PayloadLate).count() as f64;
        total_weight += weight * group.len() as f64;
        let probability = late_weight / total_weight;
        // The amount by which a step at `size` reduces the squared error.
        let score = late_weight * probability;
        if score > max_score {
            max_score = score;
            best_step =
                Some(LatePayloadSettings { min_size: Size(size.into()), probability: Share::from_f64(probability) });
        }
    }
    best_step
}
