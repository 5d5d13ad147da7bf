//! Measures the proving budget, the late payloads and the decision time in pilot runs, so that a builder's chance is the share
//! of such blocks that are proven (`journal/decisions/pilot-runs.md`).

mod precision;
mod release;
mod sharing;

use self::precision::is_error_negligible;
use self::sharing::{Estimate, MAX_STANDARD_SCORE, SharedEstimates};
use crate::beliefs::{BeliefSettings, Beliefs};
use crate::builder_groups::{BuilderGroup, list_builder_groups, sample_winners};
use crate::periods::{append_period, list_periods};
use crate::pilot_plan::PilotPlan;
use crate::settings::{CostOverride, EconomicsSettings, LatePayloadSettings, ProvingBudgetSettings, SizeOverride};
use crate::{FaultSettings, Scenario, ScenarioWorkload, Settings};
use slotsim_types::{Digest, Nanos, NodeId, Slot};
use slotsim_values::distribution::Distribution;
use slotsim_values::selection::{IndexRanges, NodeSet};
use slotsim_values::units::{Share, Size, SlotTime};
use std::f64::consts::{FRAC_PI_2, PI};
use std::sync::Arc;

/// The slots of the pilot that every run has. It tests whether the run's largest payload can be late.
const SCREENING_SLOT_COUNT: PilotLength = PilotLength { min: 4, max: 8 };
/// The slots of a second screening, if the first had a narrowly proven block. At its maximum length, a payload that is late
/// in a tenth of its slots passes in one run of 850.
const LONG_SCREENING_SLOT_COUNT: PilotLength = PilotLength { min: 16, max: 64 };

/// Each pilot run narrows the range of proving times for the next. At its maximum length, the last leaves a standard
/// error of about 7 points in a chance of 50%.
const BUDGET_SLOT_COUNTS: [PilotLength; 3] =
    [PilotLength { min: 8, max: 12 }, PilotLength { min: 8, max: 32 }, PilotLength { min: 16, max: 128 }];

/// Under packet loss, the mean of a budget varies between seeds by this multiple of the standard error of independent
/// trials (`journal/bugs/figures/pilot-error-picks-winner.md`).
const MEAN_ERROR_FACTOR: f64 = 1.5;

/// The payloads from which the late sizes are estimated.
const PAYLOAD_SAMPLE_COUNT: PilotLength = PilotLength { min: 8, max: 32 };
/// The payloads of a second sample, if the first had late and timely ones of the late sizes. Late slots come in bursts, of
/// which the first sample has only a few.
const LONG_PAYLOAD_SAMPLE_COUNT: PilotLength = PilotLength { min: 8, max: 192 };
/// A sampled payload follows this many of its predecessors in the run, because their backlog can delay it.
const PREDECESSOR_COUNT: usize = 2;

/// The bisections of the smallest late payload, which leave an error of under 2% of the smallest late whole one.
const SIZE_BISECTION_COUNT: usize = 6;

/// Above this many validators, the pilots get shorter in proportion, down to their minimum lengths.
const FULL_LENGTH_VALIDATOR_COUNT: f64 = 1024.0;
/// A run of this many slots has pilots of the maximum length, which add about a tenth to its cost.
const FULL_LENGTH_SLOT_COUNT: f64 = 2000.0;

/// A pilot of payloads may deliver this many bytes to all validators together, even if the run itself delivers fewer.
const MIN_DELIVERY_LIMIT_BYTES: u64 = 100_000_000_000;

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

    /// Like [`Self::resolve_count`] for items of `block_count` blocks that have the largest of the run's `sizes`. On a large
    /// network they carry no more bytes than the run, because a longer overload is expensive and says nothing about the run.
    fn resolve_payload_count(self, settings: &Settings, sizes: &[u32], block_count: usize) -> usize {
        let run_bytes: u64 = sizes.iter().copied().map(u64::from).sum();
        let max_bytes = run_bytes.max(MIN_DELIVERY_LIMIT_BYTES / u64::from(settings.validators.count));
        let max_block_count = max_bytes.div_ceil(sizes.iter().copied().fold(1, u32::max).into()) as usize;
        self.resolve_count(settings).min(max_block_count.div_ceil(block_count)).max(self.min)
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

/// What one slot of a pilot run has shown.
#[derive(Clone, Copy, Debug)]
pub struct PilotResult {
    pub outcome: PilotOutcome,
    /// The builder of the slot's block.
    pub builder: Option<NodeId>,
    /// The offset in the slot at which a quorum had the proof. It is measured only if [`Scenario::needs_quorum_times`].
    pub quorum_time: Option<Nanos>,
}

impl From<PilotOutcome> for PilotResult {
    fn from(outcome: PilotOutcome) -> PilotResult {
        PilotResult { outcome, builder: None, quorum_time: None }
    }
}

type PilotRunner<'a, E> = dyn FnMut(&Scenario) -> Result<Vec<PilotResult>, E> + 'a;

/// The pilots of one group of builders in one period of a run.
struct Calibration<'a, E> {
    scenario: &'a Scenario,
    workload: &'a ScenarioWorkload,
    /// The payload size of each slot of the run.
    sizes: &'a [u32],
    /// The lowest and the highest proving budget on which a bid depends, as shares of the slot.
    relevant_times: (f64, f64),
    group: &'a BuilderGroup,
    shared: &'a mut SharedEstimates,
    run_pilot: &'a mut PilotRunner<'a, E>,
}

/// The results of one group's pilots.
struct GroupBeliefs {
    budget: ProvingBudgetSettings,
    /// The group's rational builders, if it has any, and their beliefs.
    rational: Option<(NodeSet, BeliefSettings)>,
}

/// The times over which [`measure_threshold`] searches. They are shares of the slot.
#[derive(Clone, Copy)]
struct ThresholdRange<'a> {
    /// The earliest time, and the share of the blocks that are proven with it.
    start: f64,
    start_probability: f64,
    end: f64,
    /// Only the times from `min_time` to `max_time` matter.
    min_time: f64,
    max_time: f64,
    pilot_lengths: &'static [PilotLength],
    /// The times of the run's blocks, for each speed of the builders, if the threshold decides only their chances.
    block_times: &'a [Vec<f64>],
    /// The multiple of the mean's standard error that must be negligible for those blocks before the pilots end early.
    error_count: f64,
}

impl ThresholdRange<'_> {
    fn new((min_time, max_time): (f64, f64)) -> Self {
        ThresholdRange {
            start: 0.0,
            start_probability: 1.0,
            end: 1.0,
            min_time,
            max_time,
            pilot_lengths: &BUDGET_SLOT_COUNTS,
            block_times: &[],
            error_count: 1.0,
        }
    }
}

/// One period of a run that needs pilots, with the draws that they depend on.
struct Period {
    scenario: Scenario,
    workload: ScenarioWorkload,
    sizes: Vec<u32>,
    relevant_times: (f64, f64),
}

impl Period {
    /// Returns `None` if the period of `scenario` that has `settings` needs no pilots.
    fn new(scenario: &Scenario, settings: &Settings) -> Option<Period> {
        if settings.economics.proving_budget.is_some() || scenario.get_topology().is_host_network() {
            return None;
        }
        // The settings omit fault commands, which a live run receives only after its calibration.
        let scenario = resolve_variant(settings.clone());
        let workload = scenario.create_workload(&scenario.create_shared_fault_schedule());
        let sizes = Vec::from_iter((1..=settings.slots).map(|slot| workload.get_payload_bytes(Slot(slot))));
        let (min_time, max_time) = workload.compute_relevant_budgets(settings.slots);
        let relevant_times = [min_time, max_time].map(|time| time / settings.timing.slot.0 as f64).into();
        Some(Period { scenario, workload, sizes, relevant_times })
    }

    fn measure_beliefs<E>(
        &self,
        group: &BuilderGroup,
        shared: &mut SharedEstimates,
        run_pilot: &mut PilotRunner<E>,
    ) -> Result<Option<GroupBeliefs>, E> {
        let Period { scenario, workload, sizes, relevant_times } = self;
        Calibration { scenario, workload, sizes, relevant_times: *relevant_times, group, shared, run_pilot }
            .measure_beliefs()
    }
}

/// The pilots of one group of builders in one period. Each depends on the earlier ones, and hardly ever on another sequence.
pub struct PilotSequence {
    period: Arc<Period>,
    group: BuilderGroup,
}

impl PilotSequence {
    /// Calls `run_pilot` as [`Scenario::calibrate_bids`] is likely to, so that the caller can compute those results in advance.
    pub fn run_pilots<E>(&self, mut run_pilot: impl FnMut(&Scenario) -> Result<Vec<PilotResult>, E>) -> Result<(), E> {
        self.period.measure_beliefs(&self.group, &mut SharedEstimates::default(), &mut run_pilot).map(drop)
    }
}

impl Scenario {
    /// Returns this scenario with `proving_budget` and `decision_time` set wherever the builders depend on them, in
    /// `economics` or its overrides. `run_pilot` returns the result of each slot of a scenario.
    pub fn calibrate_bids<E>(
        &self,
        mut run_pilot: impl FnMut(&Scenario) -> Result<Vec<PilotResult>, E>,
    ) -> Result<Scenario, E> {
        let (mut calibrated, mut first_slot, mut has_measured) = (None, 0, false);
        for (end_slot, mut settings) in list_periods(self.get_settings()) {
            if let Some(period) = Period::new(self, &settings) {
                let economics = calibrate_period(&period, &mut run_pilot)?;
                has_measured |= economics != settings.economics;
                settings.economics = economics;
            }
            calibrated = Some(append_period(calibrated, first_slot, settings));
            first_slot = end_slot;
        }
        Ok(match calibrated.filter(|_| has_measured) {
            Some(settings) => self.with_economics_of(resolve_variant(settings)),
            None => self.clone(),
        })
    }

    /// Returns the parts of [`Scenario::calibrate_bids`] that can run in parallel.
    pub fn list_pilot_sequences(&self) -> Vec<PilotSequence> {
        let periods =
            list_periods(self.get_settings()).into_iter().filter_map(|(_, settings)| Period::new(self, &settings));
        let list_sequences = |period: Arc<Period>| {
            let groups = list_builder_groups(&period.scenario, &period.workload);
            groups.into_iter().map(move |group| PilotSequence { period: period.clone(), group })
        };
        periods.map(Arc::new).flat_map(list_sequences).collect()
    }
}

/// Returns the `economics` of `period` with the results of each group's pilots.
fn calibrate_period<E>(period: &Period, run_pilot: &mut PilotRunner<E>) -> Result<EconomicsSettings, E> {
    let settings = period.scenario.get_settings();
    let (mut groups, shared) =
        (list_builder_groups(&period.scenario, &period.workload), &mut SharedEstimates::default());
    let mut measure_beliefs = |group: &BuilderGroup| period.measure_beliefs(group, shared, run_pilot);
    let mut beliefs = groups.iter().map(&mut measure_beliefs).collect::<Result<Vec<_>, E>>()?;
    // A group wins more slots than in its pilots if the others bid less, and its uplink can then have a longer backlog.
    loop {
        let economics = apply_beliefs(settings, &groups, &beliefs);
        if groups.iter().all(|group| group.builders.len() == settings.builders.count as usize) {
            return Ok(economics);
        }
        let calibrated = Settings { economics: economics.clone(), faults: Vec::new(), ..settings.clone() };
        let winners = sample_winners(&resolve_variant(calibrated));
        let Some(index) = groups.iter_mut().position(|group| group.raise_win_share(&winners)) else {
            return Ok(economics);
        };
        beliefs[index] = measure_beliefs(&groups[index])?;
    }
}

/// Returns the `economics` of `settings` with the `beliefs` of each of `groups`.
fn apply_beliefs(settings: &Settings, groups: &[BuilderGroup], beliefs: &[Option<GroupBeliefs>]) -> EconomicsSettings {
    let mut economics = settings.economics.clone();
    for (group, beliefs) in groups.iter().zip(beliefs) {
        let Some(GroupBeliefs { budget, rational }) = beliefs else { continue };
        if group.builders.len() == settings.builders.count as usize {
            economics.proving_budget = Some(*budget);
        } else {
            let beliefs = BeliefSettings { decision_time: None, proving_budget: Some(*budget) };
            economics.overrides.push(beliefs.create_override(&group.builders, settings.validators.count));
        }
        if let Some((builders, beliefs)) = rational {
            economics.overrides.push(beliefs.create_override(builders, settings.validators.count));
        }
    }
    economics
}

fn resolve_variant(settings: Settings) -> Scenario {
    let voting_rule = settings.protocol.voting_rule.clone();
    Scenario::resolve_settings(settings, &[&voting_rule], false).expect("a variant of valid settings is valid")
}

impl<'a, E> Calibration<'a, E> {
    /// Returns the beliefs of the group's builders before the calibration.
    fn get_beliefs(&self) -> &'a Beliefs {
        self.workload.get_beliefs(self.group.get_first_builder(self.workload))
    }

    fn list_rational_builders(&self) -> NodeSet {
        self.group.builders.iter().filter(|&builder| self.workload.is_rational(builder)).collect()
    }

    /// Returns the result of each of `trials` as a block of the group. Other builders win the slots between them, with
    /// payloads of the run. A trial that another builder wins says nothing, like an empty slot.
    fn run_trials(&mut self, trials: &[PilotBlock], needs_quorum_times: bool) -> Result<Vec<PilotResult>, E> {
        let (settings, builders) = (self.scenario.get_settings(), &self.group.builders);
        let (mut blocks, mut trial_slots) = (Vec::new(), Vec::new());
        for (trial_index, &trial) in (0..).zip(trials) {
            for _ in 0..self.group.draw_gap_slot_count(settings.seed, trial_index) {
                let payload_bytes = self.sizes[blocks.len() % self.sizes.len()].min(trial.payload_bytes);
                blocks.push(PilotBlock { payload_bytes, proving_time: 0.0, decision_time: None });
            }
            blocks.push(trial);
            trial_slots.push(Slot(blocks.len() as u64));
        }
        let plan = PilotPlan { builders: builders.clone(), trial_slots: trial_slots.clone(), needs_quorum_times };
        let results = (self.run_pilot)(&create_pilot(settings, &blocks).with_pilot_plan(plan))?;
        let get_result = |slot: Slot| match results[slot.0 as usize - 1] {
            PilotResult { builder: Some(builder), .. } if !builders.contains(builder) => PilotOutcome::Empty.into(),
            result => result,
        };
        Ok(trial_slots.into_iter().map(get_result).collect())
    }

    fn run_blocks(&mut self, blocks: &[PilotBlock]) -> Result<Vec<PilotOutcome>, E> {
        Ok(self.run_trials(blocks, false)?.into_iter().map(|result| result.outcome).collect())
    }

    /// Returns `None` if no builder of the group reads its beliefs, or if [`Self::measure_budget`] does.
    fn measure_beliefs(&mut self) -> Result<Option<GroupBeliefs>, E> {
        if self.group.builders.iter().all(|builder| self.workload.is_naive(builder)) {
            return Ok(None);
        }
        let Some(budget) = self.measure_budget()? else { return Ok(None) };
        let builders = self.list_rational_builders();
        let rational = if builders.is_empty() { None } else { Some((builders, self.calibrate_release(budget)?)) };
        Ok(Some(GroupBeliefs { budget, rational }))
    }

    /// Returns [`ThresholdRange::block_times`]. It is empty if the pilots are cheap beside the run, or if the budget also
    /// decides the sizes of blocks.
    fn list_block_times(&self) -> Vec<Vec<f64>> {
        let settings = self.scenario.get_settings();
        if settings.slots as f64 >= FULL_LENGTH_SLOT_COUNT || self.workload.has_partial_blocks() {
            return Vec::new();
        }
        let mut times = self.workload.list_expected_proving_times(settings.slots);
        times.iter_mut().flatten().for_each(|time| *time /= settings.timing.slot.0 as f64);
        times
    }

    /// Returns `None` if the estimated budget makes all proofs of the group certain, and no payload is late.
    fn measure_budget(&mut self) -> Result<Option<ProvingBudgetSettings>, E> {
        let (settings, workload, sizes) = (self.scenario.get_settings(), self.workload, self.sizes);
        let (beliefs, has_rational_builder) = (self.get_beliefs(), !self.list_rational_builders().is_empty());
        let (block_times, slot_duration) = (&self.list_block_times(), settings.timing.slot.0 as f64);
        // A group can get the estimate of another one that is several errors away.
        let error_count =
            if self.group.builders.len() < settings.builders.count as usize { MAX_STANDARD_SCORE } else { 1.0 };
        let range = ThresholdRange { block_times, error_count, ..ThresholdRange::new(self.relevant_times) };
        // The estimate ignores packet loss and most links, on which the time of a large proof depends.
        let has_small_proofs = self.scenario.create_config(Digest::default()).has_small_proofs();
        let are_proofs_certain = has_small_proofs
            && beliefs.proving_budget.compute_proof_probability(range.max_time * slot_duration, 0.0) == 1.0
            && (!has_rational_builder || beliefs.release_probability == 1.0);
        let decision_time = has_rational_builder.then_some(beliefs.decision_time as f64 / slot_duration);
        let run_blocks = &mut |blocks: &[PilotBlock]| self.run_blocks(blocks);

        let largest_block = PilotBlock {
            payload_bytes: sizes.iter().copied().max().unwrap_or(0),
            proving_time: if are_proofs_certain { range.max_time } else { 0.0 },
            decision_time: decision_time.filter(|_| are_proofs_certain),
        };
        let mut outcomes = run_blocks(&vec![largest_block; SCREENING_SLOT_COUNT.resolve_count(settings)])?;
        if outcomes.iter().all(PilotOutcome::is_proven) && outcomes.iter().any(|&it| it != PilotOutcome::Proven) {
            let slot_count = LONG_SCREENING_SLOT_COUNT.resolve_payload_count(settings, sizes, 1);
            outcomes = run_blocks(&vec![largest_block; slot_count])?;
        }
        let are_payloads_certain = outcomes.iter().all(PilotOutcome::is_proven);
        if are_proofs_certain && are_payloads_certain {
            return Ok(None);
        }
        // A small proof that takes no time is late only behind the copies of its payload.
        let attribute_to_payload = |outcome| match outcome {
            PilotOutcome::ProofLate if has_small_proofs => PilotOutcome::PayloadLate,
            outcome => outcome,
        };
        let run_payloads =
            &mut |blocks: &[PilotBlock]| Ok(run_blocks(blocks)?.into_iter().map(attribute_to_payload).collect());
        let (mut late_payloads, late_probability) =
            if are_payloads_certain { None } else { measure_late_payloads(settings, sizes, run_payloads)? }.unzip();
        if let Some(late) = late_payloads.as_mut().filter(|_| workload.has_partial_blocks()) {
            late.min_size = measure_min_late_size(settings, *late, run_payloads)?;
        }
        let timely_sizes = list_timely_sizes(sizes, late_payloads);
        let create_block = |slot, proving_time| PilotBlock {
            payload_bytes: choose_pilot_size(settings, workload, late_payloads, &timely_sizes, slot, proving_time),
            proving_time,
            decision_time: None,
        };
        let threshold = measure_threshold(settings, create_block, range, run_blocks)?;
        let [mean, deviation] = self.shared.budgets.share_values(threshold);
        if let Some((late, estimate)) = late_payloads.as_mut().zip(late_probability) {
            late.probability = Share::from_f64(self.shared.late_probabilities.share_values([estimate])[0]);
        }
        Ok(Some(ProvingBudgetSettings {
            mean: convert_share(mean),
            deviation: convert_share(deviation),
            late_payloads,
            release_probability: None,
        }))
    }
}

/// Returns those of `sizes` that are below the smallest late payload, or none if no payload is late.
fn list_timely_sizes(sizes: &[u32], late_payloads: Option<LatePayloadSettings>) -> Vec<u32> {
    let min_late_size = late_payloads.map_or(0, |late| late.min_size.0);
    sizes.iter().copied().filter(|&size| u64::from(size) < min_late_size).collect()
}

/// Returns the payload of a pilot that tests a proof of `slot` at `time`, a share of the slot. A payload that is usually late
/// would say nothing about the proof. It is replaced by the part that can be proven by then, and by less if that is late too.
/// If builders offer only whole blocks, it is replaced by one of `timely_sizes`, whose copies can delay the proof.
fn choose_pilot_size(
    settings: &Settings,
    workload: &ScenarioWorkload,
    late_payloads: Option<LatePayloadSettings>,
    timely_sizes: &[u32],
    slot: Slot,
    time: f64,
) -> u32 {
    let size = workload.get_payload_bytes(slot);
    match late_payloads.filter(|late| late.probability.as_f64() > 0.5 && u64::from(size) >= late.min_size.0) {
        None => size,
        // Only the whole payloads were tried, so any other size may be late.
        Some(_) if !workload.has_partial_blocks() => {
            (slot.0 as usize).checked_rem(timely_sizes.len()).map_or(0, |index| timely_sizes[index])
        }
        Some(late) => {
            let fitting_share = time * settings.timing.slot.0 as f64 / workload.compute_min_proving_time(slot);
            ((fitting_share * f64::from(size)) as u32).min(late.min_size.0 as u32 / 2)
        }
    }
}

/// Returns the mean and the deviation of [`estimate_threshold`] for the blocks that `create_block` makes from a slot of the
/// run and a time. Times are shares of the slot.
fn measure_threshold<E>(
    settings: &Settings,
    create_block: impl Fn(Slot, f64) -> PilotBlock,
    range: ThresholdRange,
    run_blocks: &mut impl FnMut(&[PilotBlock]) -> Result<Vec<PilotOutcome>, E>,
) -> Result<[Estimate; 2], E> {
    let deadline = compute_deadline_share(settings);
    let (mut start, mut end, mut mean, mut deviation, mut error) = (range.start, range.end, 0.0, 0.0, 0.0);
    for (pilot_index, slot_count) in range.pilot_lengths.iter().map(|length| length.resolve_count(settings)).enumerate()
    {
        let step = (end - start) / slot_count as f64;
        let slots = (1..=settings.slots).cycle().take(slot_count).enumerate();
        let blocks =
            Vec::from_iter(slots.map(|(index, slot)| create_block(Slot(slot), start + (index as f64 + 0.5) * step)));
        (mean, deviation) = estimate_threshold(&run_blocks(&blocks)?, start, step, deadline, range.start_probability);
        // Each trial adds step² p (1 - p) to the variance of the mean, and the last term is that of rounding to a step.
        let compute_error =
            |deviation: f64| (step * deviation / PI.sqrt() / range.start_probability + step * step / 12.0).sqrt();
        error = compute_error(deviation);
        // A few trials can hide the deviation, which grows with the time of a proof's delivery.
        let max_deviation = deviation.max((deadline - mean).abs() / 5.0);
        let max_error = range.error_count * MEAN_ERROR_FACTOR * compute_error(max_deviation);
        // The steps of the first pilot are too long to show any deviation.
        if pilot_index > 0 && is_error_negligible(range.block_times, mean, max_deviation, max_error) {
            break;
        }
        let margin = 2.5 * max_deviation + 1.5 * step;
        (start, end) = ((mean - margin).max(range.start), (mean + margin).min(1.0));
        if range.max_time < start - step || range.min_time > end + step {
            break;
        }
    }
    // The deviation is √(2π) times the area of half of the trials.
    Ok([
        Estimate { value: mean, error: MEAN_ERROR_FACTOR * error },
        Estimate { value: deviation, error: PI.sqrt() * error },
    ])
}

/// Samples the payloads `sizes`, and more of them if the outcomes are mixed. Also returns the probability with its error.
fn measure_late_payloads<E>(
    settings: &Settings,
    sizes: &[u32],
    run_blocks: &mut impl FnMut(&[PilotBlock]) -> Result<Vec<PilotOutcome>, E>,
) -> Result<Option<(LatePayloadSettings, Estimate)>, E> {
    let [sample_count, long_count] = [PAYLOAD_SAMPLE_COUNT, LONG_PAYLOAD_SAMPLE_COUNT]
        .map(|length| length.resolve_payload_count(settings, sizes, 1 + PREDECESSOR_COUNT));
    let mut sample = run_payload_sample(sizes, sample_count, run_blocks)?;
    if estimate_late_payloads(sample.clone()).is_some_and(|late| late.probability < Share::ONE)
        && long_count > sample_count
    {
        sample = run_payload_sample(sizes, long_count, run_blocks)?;
    }
    let Some(mut late) = estimate_late_payloads(sample.clone()) else { return Ok(None) };
    // The sample favours large payloads, and so may end above the smallest late one.
    if !sample.iter().any(|(size, outcome)| u64::from(*size) < late.min_size.0 && outcome.is_proven()) {
        late.min_size = measure_min_late_run_size(settings, sizes, late, run_blocks)?;
    }
    // Late slots come in bursts, so only about one trial in each run of predecessors is independent.
    let trial_count = sample.iter().filter(|(size, _)| u64::from(*size) >= late.min_size.0).count();
    let independent_count = trial_count as f64 / (1 + PREDECESSOR_COUNT) as f64;
    Ok(Some((late, Estimate::from_proportion(late.probability.as_f64(), independent_count))))
}

/// Like [`measure_min_late_size`], among the run's own `sizes`.
fn measure_min_late_run_size<E>(
    settings: &Settings,
    sizes: &[u32],
    late: LatePayloadSettings,
    run_blocks: &mut impl FnMut(&[PilotBlock]) -> Result<Vec<PilotOutcome>, E>,
) -> Result<Size, E> {
    let mut candidates = Vec::from_iter(sizes.iter().copied().filter(|&size| u64::from(size) < late.min_size.0));
    candidates.sort_unstable();
    candidates.dedup();
    // The candidates before `start` are timely, and those from `end` on are late.
    let (mut start, mut end) = (0, candidates.len());
    for _ in 0..SIZE_BISECTION_COUNT {
        if start == end {
            break;
        }
        let index = start.midpoint(end);
        match is_size_late(settings, candidates[index], late, run_blocks)? {
            true => end = index,
            false => start = index + 1,
        }
    }
    Ok(candidates.get(start).map_or(late.min_size, |&size| Size(size.into())))
}

/// Returns whether payloads of `payload_bytes` are late at least half as often as `late` says.
fn is_size_late<E>(
    settings: &Settings,
    payload_bytes: u32,
    late: LatePayloadSettings,
    run_blocks: &mut impl FnMut(&[PilotBlock]) -> Result<Vec<PilotOutcome>, E>,
) -> Result<bool, E> {
    let block = PilotBlock { payload_bytes, proving_time: 0.0, decision_time: None };
    let mut outcomes = run_blocks(&vec![block; SCREENING_SLOT_COUNT.resolve_count(settings)])?;
    outcomes.retain(|&outcome| outcome != PilotOutcome::Empty);
    let late_count = outcomes.iter().filter(|&&outcome| outcome == PilotOutcome::PayloadLate).count();
    Ok(late_count as f64 >= late.probability.as_f64() / 2.0 * outcomes.len() as f64)
}

/// Runs `sample_count` of the payloads `sizes`, each after its predecessors, with proofs that take no time. Returns the
/// size and the outcome of each.
fn run_payload_sample<E>(
    sizes: &[u32],
    sample_count: usize,
    run_blocks: &mut impl FnMut(&[PilotBlock]) -> Result<Vec<PilotOutcome>, E>,
) -> Result<Vec<(u32, PilotOutcome)>, E> {
    let (mut pilot_sizes, mut sample_indices) = (Vec::new(), Vec::new());
    // Payloads of one size are each other's predecessors, so the same number of slots holds a larger sample. A backlog
    // also needs that time to reach its level.
    let size_factor = if sizes.iter().all(|&size| size == sizes[0]) { 1 + PREDECESSOR_COUNT } else { 1 };
    for index in sample_by_size(sizes, size_factor * sample_count) {
        let predecessors = &sizes[index.saturating_sub(PREDECESSOR_COUNT)..index];
        if !pilot_sizes.ends_with(predecessors) {
            pilot_sizes.extend(predecessors);
        }
        sample_indices.push(pilot_sizes.len());
        pilot_sizes.push(sizes[index]);
    }
    let create_block = |&payload_bytes| PilotBlock { payload_bytes, proving_time: 0.0, decision_time: None };
    let outcomes = run_blocks(&Vec::from_iter(pilot_sizes.iter().map(create_block)))?;
    Ok(sample_indices.into_iter().map(|index| (pilot_sizes[index], outcomes[index])).collect())
}

/// Bisects the sizes below `late.min_size`, for the smallest that is late at least half as often as `late` says.
fn measure_min_late_size<E>(
    settings: &Settings,
    late: LatePayloadSettings,
    run_blocks: &mut impl FnMut(&[PilotBlock]) -> Result<Vec<PilotOutcome>, E>,
) -> Result<Size, E> {
    let (mut timely_size, mut late_size) = (0u32, late.min_size.0 as u32);
    for _ in 0..SIZE_BISECTION_COUNT {
        let size = timely_size.midpoint(late_size);
        *if is_size_late(settings, size, late, run_blocks)? { &mut late_size } else { &mut timely_size } = size;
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

/// Returns the observation deadline as a share of the slot.
fn compute_deadline_share(Settings { timing, .. }: &Settings) -> f64 {
    timing.observation_deadline.to_duration(timing.slot.0).0 as f64 / timing.slot.0 as f64
}

fn convert_share(share: f64) -> SlotTime {
    SlotTime::Share(Share((share.min(1.0) * Share::ONE.0 as f64) as u64))
}

/// Returns a run that has one slot for each of `blocks`, and none of the faults of `settings`. It keeps no setting of the
/// workload or the economics, so that runs which differ only in those have equal pilots.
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
    // The extra slots repeat the last block.
    pilot.payload.size = pilot.payload.overrides.last().map(|last| last.size.clone());
    pilot.prover.cost = pilot.prover.overrides.last().expect("a pilot has a block").cost.clone();
    (pilot.builders.speeds, pilot.builders.strategies, pilot.builders.safety_margin) = Default::default();
    (pilot.prover.estimate_error, pilot.workload, pilot.economics, pilot.dropped_faults) = Default::default();
    pilot.economics.proving_budget = Some(ProvingBudgetSettings {
        mean: convert_share(1.0),
        deviation: convert_share(0.0),
        late_payloads: None,
        release_probability: None,
    });
    (pilot.virtual_engine.real_backend, pilot.warmup_slots) = (false, None);
    resolve_variant(pilot)
}

/// Returns the mean and the standard deviation of the proving time above which the blocks of a pilot run are no-ops.
/// The mean is the area under the share of proven blocks (Spearman and Kärber). The outcomes on the other side of the
/// mean add up to the mean absolute deviation. Both are relative to `max_probability`, the share before the threshold.
fn estimate_threshold(
    outcomes: &[PilotOutcome],
    start: f64,
    step: f64,
    deadline: f64,
    max_probability: f64,
) -> (f64, f64) {
    // A slot that says nothing about the proof repeats the previous outcome, unless its proof follows the deadline.
    let mut is_proven = true;
    let trials = Vec::from_iter(outcomes.iter().enumerate().map(|(index, &outcome)| {
        let can_be_timely = outcome != PilotOutcome::ProofLate && start + (index as f64 + 1.0) * step <= deadline;
        is_proven = outcome.is_proven() || (can_be_timely && is_proven);
        is_proven
    }));
    let count_proven = |trials: &[bool]| trials.iter().filter(|&&is_proven| is_proven).count() as f64 / max_probability;
    let proven_count = count_proven(&trials).min(trials.len() as f64);
    let absolute_deviation = 2.0 * count_proven(&trials[proven_count as usize..]) * step;
    (start + proven_count * step, absolute_deviation * FRAC_PI_2.sqrt())
}

/// Fits a step to the share of late payloads by least squares. `sample` has the sizes and outcomes of [`sample_by_size`].
fn estimate_late_payloads(mut sample: Vec<(u32, PilotOutcome)>) -> Option<LatePayloadSettings> {
    // The backlog of the predecessors has kept the builder from every further block.
    if sample.iter().all(|(_, outcome)| *outcome == PilotOutcome::Empty) {
        return Some(LatePayloadSettings { min_size: Size(sample.last()?.0.into()), probability: Share::ONE });
    }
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
