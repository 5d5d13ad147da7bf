//! The builders' bids, payload sizes and proving costs. Every draw depends only on the seed and the slot.

use crate::beliefs::Beliefs;
use crate::data_files::{WorkloadRow, parse_workload_rows};
use crate::economics::Economics;
use crate::pilot_plan::PilotPlan;
use crate::proof_systems::SystemFactors;
use crate::settings::{RowOrder, Settings, Strategy};
use crate::{FaultKind, InjectedCost, SharedFaultSchedule};
use rangemap::RangeInclusiveMap;
use slotsim_types::{
    BidBasis, BidPlan, MILLISECOND, Nanos, NodeId, Permutation, ProofOption, Slot, Workload, derive_index,
    derive_random,
};
use slotsim_values::distribution::{Distribution, RandomDistribution, Sampler, convert_to_uniform, find_median};
use slotsim_values::error::{SettingError, SettingResult, check_range};
use slotsim_values::selection::IndexRanges;
use slotsim_values::units::COST_RANGE;
use slotsim_values::units::{REAL_WORLD_SLOT, Share, Size, SlotTime};
use std::sync::Arc;

const DEFAULT_WIN_PERCENTS: [u64; 3] = [44, 42, 10];
const DEFAULT_MIN_SIZE: Size = Size(50_000);

const MAX_TRACED_ROW_COUNT: usize = 32;

/// A bid is between these shares of the bid with an expected profit of zero.
const MIN_BID_SHARE: f64 = 0.8;
const MAX_BID_SHARE: f64 = 1.0;

/// Builders bid for a block as if it were worth at least this many gwei. Smaller bids would tie, and ignore the win shares.
const MIN_BID_BASIS: u64 = 1000;

/// A builder expects a `slow-builder` fault to continue once it has lasted for this many slots.
const SLOWDOWN_DETECTION_SLOTS: u64 = 3;

/// The distributions from which each slot draws.
#[derive(Debug)]
pub(crate) struct SlotDistributions {
    sizes: SamplerMap,
    costs: SamplerMap,
    /// The rows of `workload.file`. If there are any, they replace the default samplers.
    rows: Vec<WorkloadRow>,
    row_order: RowOrder,
    /// Converts a row's `proving_ms` to nanoseconds of this scenario's slot.
    cost_scale: f64,
    /// Without overrides and faults.
    pub median_cost: f64,
}

impl SlotDistributions {
    fn find_row(&self, seed: u64, slot: Slot) -> Option<&WorkloadRow> {
        let row_count = Some(self.rows.len()).filter(|&count| count > 0)?;
        let (pass_index, offset) = ((slot - 1).0 / row_count as u64, (slot - 1).0 as usize % row_count);
        self.rows.get(match self.row_order {
            RowOrder::Shuffled => {
                shuffle_index(derive_random(seed, "workload-order", &[pass_index]), offset, row_count)
            }
            RowOrder::Sequence => offset,
            RowOrder::Random => derive_index(seed, "workload-row", &[slot.0], row_count),
        })
    }
}

/// Returns the item at `index` of the uniformly random order of `0..count` that `key` selects.
fn shuffle_index(key: u64, index: usize, count: usize) -> usize {
    // A `Permutation` is slow for few items, so those follow the swaps of a Fisher-Yates shuffle.
    if count > MAX_TRACED_ROW_COUNT {
        return Permutation::new(key, "", &[], count as u32).get_item(index as u32) as usize;
    }
    (1..count).fold(index, |item, last| match derive_index(key, "", &[last as u64], last + 1) {
        other if item == last => other,
        other if item == other => last,
        _ => item,
    })
}

/// A sampler for every slot. A lookup takes logarithmic time in the number of overrides.
#[derive(Debug)]
struct SamplerMap {
    /// The default, and then the overrides.
    samplers: Vec<Sampler>,
    override_indices: RangeInclusiveMap<u64, usize>,
}

impl SamplerMap {
    fn new(default: Sampler) -> SamplerMap {
        SamplerMap { samplers: vec![default], override_indices: RangeInclusiveMap::new() }
    }

    /// Replaces the sampler of `slots`.
    fn insert(&mut self, slots: &IndexRanges, sampler: Sampler) {
        self.override_indices.extend(slots.get_ranges().iter().map(|range| (range.clone(), self.samplers.len())));
        self.samplers.push(sampler);
    }

    /// Draws from the override of `slot`. Without one, it returns `measured_value`, or else draws from the default.
    fn draw_value(&self, slot: Slot, random_bits: u64, measured_value: Option<f64>) -> f64 {
        match (self.override_indices.get(&slot.0), measured_value) {
            (None, Some(value)) => value,
            (index, _) => self.samplers[index.copied().unwrap_or(0)].draw_value(random_bits),
        }
    }
}

/// The draws of a scenario. All builders on one chain offer the same size and cost, unless a fault selects some or
/// they fit their blocks to the deadline.
#[derive(Clone, Debug)]
pub struct ScenarioWorkload {
    seed: u64,
    validator_count: u32,
    max_payload_size: Size,
    /// `None` without `[transactions]`.
    transaction_size: Option<Size>,
    /// Indexed by builder, up to the last one that has a speed.
    speeds: Vec<f64>,
    max_speed: f64,
    system_factors: Option<SystemFactors>,
    distributions: Arc<SlotDistributions>,
    economics: Arc<Economics>,
    /// Indexed by builder. They sum to 1.
    win_shares: Vec<f64>,
    faults: SharedFaultSchedule,
    pilot_plan: Option<Arc<PilotPlan>>,
    /// The slot of the latest fork, and the draws before it.
    earlier: Option<(Slot, Box<ScenarioWorkload>)>,
}

impl ScenarioWorkload {
    /// `distributions` is the result of [`resolve_workload`] for `settings`.
    pub(crate) fn new(
        settings: &Settings,
        system_factors: Option<SystemFactors>,
        distributions: Arc<SlotDistributions>,
        economics: Arc<Economics>,
        faults: SharedFaultSchedule,
        pilot_plan: Option<Arc<PilotPlan>>,
        earlier: Option<(Slot, Box<ScenarioWorkload>)>,
    ) -> ScenarioWorkload {
        let mut win_shares: Vec<f64> = get_win_shares(settings).into_iter().map(Share::as_f64).collect();
        let unlisted_count = settings.builders.count as usize - win_shares.len();
        let remainder = (1.0 - win_shares.iter().sum::<f64>()).max(0.0);
        win_shares.extend(std::iter::repeat_n(remainder / unlisted_count as f64, unlisted_count));
        let total: f64 = win_shares.iter().sum();
        win_shares.iter_mut().for_each(|share| *share /= total);
        ScenarioWorkload {
            seed: settings.seed,
            validator_count: settings.validators.count,
            max_payload_size: settings.payload.max_size,
            transaction_size: settings.transactions.as_ref().map(|transactions| transactions.size),
            speeds: settings.builders.speeds.clone(),
            system_factors,
            max_speed: (0..settings.builders.count as usize)
                .map(|index| get_listed_speed(&settings.builders.speeds, index))
                .fold(0.0, f64::max),
            distributions,
            economics,
            win_shares,
            faults,
            pilot_plan,
            earlier,
        }
    }

    /// Returns the workload whose settings hold in `slot`. Every public query starts with it.
    fn select_period(&self, slot: Slot) -> &ScenarioWorkload {
        match &self.earlier {
            Some((fork_slot, earlier)) if slot < *fork_slot => earlier.select_period(slot),
            _ => self,
        }
    }

    /// Returns what the whole block of `slot` is worth when the builders bid, in gwei.
    pub fn get_block_value(&self, slot: Slot) -> u64 {
        self.select_period(slot).compute_block_value(slot, 1.0)
    }

    /// Like [`Self::get_block_value`], for the part of the block that `builder` keeps.
    pub fn get_fitted_value(&self, slot: Slot, builder: NodeId, basis: BidBasis) -> u64 {
        let period = self.select_period(slot);
        period.compute_block_value(slot, period.get_kept_share(slot, builder, basis))
    }

    /// Returns the value of a block with `kept_share` of the size and the cost of `slot`.
    fn compute_block_value(&self, slot: Slot, kept_share: f64) -> u64 {
        let draw_value = |share: f64| {
            let median_cost = self.distributions.median_cost;
            let cost_ratio = if median_cost > 0.0 { self.draw_proving_cost(slot) / median_cost } else { 1.0 };
            self.economics.draw_block_value(slot, self.get_kept_bytes(slot, share), share * cost_ratio)
        };
        let value = match self.distributions.find_row(self.seed, slot).and_then(|row| row.block_value) {
            Some(measured_value) if kept_share == 1.0 => measured_value,
            Some(measured_value) => measured_value * draw_value(kept_share) / draw_value(1.0).max(1.0),
            None => draw_value(kept_share),
        };
        value.round() as u64
    }

    /// Returns the share of the size and the cost of `slot` that the block of `builder` has.
    fn get_kept_share(&self, slot: Slot, builder: NodeId, basis: BidBasis) -> f64 {
        let builder_index = self.get_builder_index(builder);
        let fitting_share = match self.economics.strategies[builder_index] {
            Strategy::FitDeadline => {
                self.economics.compute_fitting_share(builder_index, self.estimate_proving_time(slot, builder))
            }
            _ => 1.0,
        };
        let Some((available_bytes, size)) = basis.available_bytes.zip(self.transaction_size) else {
            return fitting_share;
        };
        let full_bytes = f64::from(self.get_payload_bytes(slot));
        let byte_count = available_bytes.min((fitting_share * full_bytes) as u64);
        (byte_count - byte_count % size.0) as f64 / full_bytes.max(1.0)
    }

    fn get_kept_bytes(&self, slot: Slot, kept_share: f64) -> u32 {
        let byte_count = kept_share * f64::from(self.get_payload_bytes(slot));
        // The share of whole transactions is inexact, and truncation would cut the last one.
        (if self.transaction_size.is_some() { byte_count.round() } else { byte_count }) as u32
    }

    /// Returns what a block of `slot` that is worth `block_value` earns its builder if it is proven, in gwei.
    pub fn get_final_value(&self, slot: Slot, block_value: u64) -> i64 {
        self.select_period(slot).economics.draw_final_value(slot, block_value)
    }

    /// Returns the share of its bid that a no-op of `slot` costs on top of the bid.
    pub fn get_noop_penalty(&self, slot: Slot, basis: BidBasis) -> Share {
        self.select_period(slot).economics.get_noop_penalty(basis)
    }

    pub fn get_payload_bytes(&self, slot: Slot) -> u32 {
        let period = self.select_period(slot);
        let measured_size = period.distributions.find_row(period.seed, slot).map(|row| row.payload_bytes.into());
        let random_bits = derive_random(period.seed, "payload-size", &[slot.0]);
        let byte_count = period.distributions.sizes.draw_value(slot, random_bits, measured_size);
        (byte_count as u64).min(period.max_payload_size.0) as u32
    }

    /// Returns the declared cost of `slot` without any `prover-killer` fault.
    fn draw_proving_cost(&self, slot: Slot) -> f64 {
        let row = self.distributions.find_row(self.seed, slot);
        let measured_cost = row.map(|row| (row.proving_ms * self.distributions.cost_scale).round());
        let random_bits = derive_random(self.seed, "proving-cost", &[slot.0]);
        self.distributions.costs.draw_value(slot, random_bits, measured_cost).min(COST_RANGE.end().0 as f64)
    }

    /// Returns whether the row of `slot` has a failed proof, and no override replaces its cost.
    fn has_failed_proof(&self, slot: Slot) -> bool {
        self.distributions.find_row(self.seed, slot).is_some_and(|row| row.has_failed)
            && !self.distributions.costs.override_indices.contains_key(&slot.0)
    }

    /// Like [`Self::draw_proving_cost`], for the system that completes the proof.
    fn draw_threshold_cost(&self, slot: Slot) -> f64 {
        self.draw_proving_cost(slot) * self.system_factors.as_ref().map_or(1.0, |it| it.draw_threshold_factor(slot))
    }

    /// Each builder draws an exponential variable whose rate is its win share, and a lower draw bids more. So among builders
    /// with equal chances of a proof each bids highest with exactly its share, also while others are down.
    fn get_bid_value(&self, slot: Slot, builder: NodeId, basis: BidBasis) -> u64 {
        if self.faults.load().get_builder_faults(slot, builder).bids_whole_value {
            // No bid exceeds the value of its block, but another builder may offer a larger block.
            return self
                .iter_builders()
                .map(|builder| self.get_fitted_value(slot, builder, basis))
                .fold(MIN_BID_BASIS, u64::max);
        }
        let builder_index = self.get_builder_index(builder);
        let uniform = convert_to_uniform(derive_random(self.seed, "bid", &[slot.0, builder_index as u64]));
        let draw = -libm::log(uniform) / self.win_shares[builder_index];
        let mut bid_share = MIN_BID_SHARE + (MAX_BID_SHARE - MIN_BID_SHARE) / (1.0 + draw);
        if self.pilot_plan.as_ref().is_some_and(|plan| plan.is_outbid(slot, builder)) {
            bid_share *= MIN_BID_SHARE / MAX_BID_SHARE / 2.0;
        }
        let kept_share = self.get_kept_share(slot, builder, basis);
        if self.economics.strategies[builder_index] != Strategy::Naive {
            bid_share *= self.economics.compute_break_even_share(
                builder_index,
                kept_share * self.estimate_proving_time(slot, builder),
                kept_share * self.compute_min_proving_time(slot),
                self.get_kept_bytes(slot, kept_share),
                basis,
            );
        }
        (self.compute_block_value(slot, kept_share).max(MIN_BID_BASIS) as f64 * bid_share) as u64
    }

    /// Returns the proving time that `builder` expects for a whole block. It does not foresee the faults of `slot`.
    fn estimate_proving_time(&self, slot: Slot, builder: NodeId) -> f64 {
        self.draw_threshold_cost(slot) / self.get_speed(builder) * self.find_slowdown(slot, builder).unwrap_or(1.0)
    }

    /// Returns the factor of the `slow-builder` fault that `builder` expects to continue in `slot`.
    fn find_slowdown(&self, slot: Slot, builder: NodeId) -> Option<f64> {
        let faults = self.faults.load();
        (1..=SLOWDOWN_DETECTION_SLOTS).try_fold(f64::INFINITY, |factor, age| {
            Some(factor.min(faults.get_builder_faults(slot - age, builder).proving_time_factor?))
        })
    }

    fn iter_builders(&self) -> impl Iterator<Item = NodeId> {
        (self.validator_count..).take(self.win_shares.len()).map(NodeId)
    }

    /// Returns whether a builder can offer less than the whole block of a slot.
    pub(crate) fn has_partial_blocks(&self) -> bool {
        self.transaction_size.is_some() || self.economics.strategies.contains(&Strategy::FitDeadline)
    }

    /// Returns the lowest and the highest proving budget on which a bid of slots 1 to `slot_count` depends.
    pub(crate) fn compute_relevant_budgets(&self, slot_count: u64) -> (f64, f64) {
        let costs = (1..=slot_count).map(|slot| self.draw_threshold_cost(Slot(slot)));
        let (min_cost, max_cost) = costs.fold((f64::MAX, 0.0), |(min, max), cost| (cost.min(min), cost.max(max)));
        let min_cost = if self.transaction_size.is_some() { 0.0 } else { min_cost };
        let speeds = (0..self.win_shares.len()).map(|index| get_listed_speed(&self.speeds, index));
        let (mut min_time, mut max_time) = (min_cost / self.max_speed, max_cost / speeds.fold(f64::MAX, f64::min));
        if self.faults.load().has_fault(FaultKind::SlowBuilder) {
            for (slot, (min_factor, max_factor)) in self.iter_slowed_time_factors(slot_count) {
                let cost = self.draw_threshold_cost(slot);
                (min_time, max_time) = (min_time.min(cost * min_factor), max_time.max(cost * max_factor));
            }
        }
        self.economics.compute_relevant_budgets(min_time, max_time)
    }

    /// Returns the proving times that builders expect for the whole blocks of slots 1 to `slot_count`: one list for each
    /// distinct speed, and one each for the fastest and the slowest builder that expects a slowdown.
    pub(crate) fn list_expected_proving_times(&self, slot_count: u64) -> Vec<Vec<f64>> {
        let mut speeds = Vec::from_iter(self.iter_builders().map(|builder| self.get_speed(builder)));
        speeds.sort_by(f64::total_cmp);
        speeds.dedup();
        let costs = Vec::from_iter((1..=slot_count).map(|slot| self.draw_threshold_cost(Slot(slot))));
        let (min_times, max_times) = (self.iter_slowed_time_factors(slot_count))
            .map(|(slot, factors)| (self.draw_threshold_cost(slot), factors))
            .map(|(cost, (min_factor, max_factor))| (cost * min_factor, cost * max_factor))
            .unzip();
        let times = speeds.into_iter().map(|speed| costs.iter().map(|cost| cost / speed).collect());
        times.chain([min_times, max_times]).filter(|times: &Vec<f64>| !times.is_empty()).collect()
    }

    /// Iterates over the slots up to `slot_count` in which any builders expect a slowdown, with the lowest and the highest ratio
    /// of their expected proving time to the cost. It queries the builders only if the faults of the preceding slots change.
    fn iter_slowed_time_factors(&self, slot_count: u64) -> impl Iterator<Item = (Slot, (f64, f64))> {
        let faults = self.faults.load().clone();
        let (mut previous_slowdowns, mut equal_slot_count, mut slowed_slot_count) = (Vec::new(), 0, 0);
        let mut factor_range = None;
        (1..=slot_count).map(Slot).filter_map(move |slot| {
            let slowdowns = faults.list_slowdowns(slot - 1);
            equal_slot_count = if slowdowns == previous_slowdowns { equal_slot_count + 1 } else { 1 };
            slowed_slot_count = if slowdowns.is_empty() { 0 } else { slowed_slot_count + 1 };
            previous_slowdowns = slowdowns;
            if slowed_slot_count < SLOWDOWN_DETECTION_SLOTS {
                return None;
            }
            if equal_slot_count <= SLOWDOWN_DETECTION_SLOTS {
                let get_factor = |builder| Some(self.find_slowdown(slot, builder)? / self.get_speed(builder));
                let ranges = self.iter_builders().filter_map(get_factor).map(|factor| (factor, factor));
                factor_range = ranges.reduce(|left, right| (left.0.min(right.0), left.1.max(right.1)));
            }
            Some((slot, factor_range?))
        })
    }

    /// Returns the time in which the fastest builder completes the proof of a whole block of `slot`.
    pub(crate) fn compute_min_proving_time(&self, slot: Slot) -> f64 {
        self.draw_threshold_cost(slot) / self.max_speed
    }

    pub(crate) fn get_beliefs(&self, builder: NodeId) -> &Beliefs {
        &self.economics.beliefs[self.get_builder_index(builder)]
    }

    pub(crate) fn is_rational(&self, builder: NodeId) -> bool {
        self.economics.strategies[self.get_builder_index(builder)] == Strategy::Rational
    }

    pub(crate) fn is_naive(&self, builder: NodeId) -> bool {
        self.economics.strategies[self.get_builder_index(builder)] == Strategy::Naive
    }

    pub(crate) fn get_win_share(&self, builder: NodeId) -> f64 {
        self.win_shares[self.get_builder_index(builder)]
    }

    fn get_speed(&self, builder: NodeId) -> f64 {
        get_listed_speed(&self.speeds, self.get_builder_index(builder))
    }

    fn get_builder_index(&self, builder: NodeId) -> usize {
        (builder.0 - self.validator_count) as usize
    }
}

fn get_listed_speed(speeds: &[f64], builder_index: usize) -> f64 {
    speeds.get(builder_index).copied().unwrap_or(1.0)
}

impl Workload for ScenarioWorkload {
    fn get_bid_plan(&self, slot: Slot, builder: NodeId, basis: BidBasis) -> BidPlan {
        let period = self.select_period(slot);
        let injected_cost = period.faults.load().get_builder_faults(slot, builder).proving_cost;
        let kept_share = period.get_kept_share(slot, builder, basis);
        BidPlan {
            value: period.get_bid_value(slot, builder, basis),
            payload_bytes: period.get_kept_bytes(slot, kept_share),
            proving_cost: match injected_cost {
                None => (kept_share * period.draw_proving_cost(slot)) as Nanos,
                Some(InjectedCost { fixed_cost, drawn_cost_factor }) => {
                    fixed_cost.max((drawn_cost_factor * period.draw_proving_cost(slot)) as Nanos)
                }
            },
        }
    }

    fn get_proving_time(&self, slot: Slot, builder: NodeId, proving_cost: Nanos) -> Nanos {
        let period = self.select_period(slot);
        (proving_cost as f64 / period.get_speed(builder) * period.economics.draw_estimate_error(slot)) as Nanos
    }

    fn list_proving_times(&self, slot: Slot, builder: NodeId, proving_cost: Nanos) -> Vec<(Nanos, u8)> {
        if self.select_period(slot).has_failed_proof(slot) {
            return Vec::new();
        }
        let proving_time = self.get_proving_time(slot, builder, proving_cost) as f64;
        let failed_systems = self.faults.load().get_builder_faults(slot, builder).failed_systems;
        let factors = self.system_factors.as_ref().map_or(vec![(1.0, 0)], |factors| factors.draw_factors(slot));
        let working_systems = factors.into_iter().filter(|(_, index)| failed_systems >> index & 1 == 0);
        working_systems.map(|(factor, index)| ((factor * proving_time) as Nanos, index)).collect()
    }

    /// A fault that decides the release of the proof takes precedence over the builder's strategy.
    fn find_proof_option(&self, slot: Slot, builder: NodeId, basis: BidBasis) -> Option<ProofOption> {
        let period = self.select_period(slot);
        let (economics, decision_time) = (&period.economics, period.get_beliefs(builder).decision_time);
        let has_option = period.is_rational(builder)
            && !period.faults.load().get_builder_faults(slot, builder).decides_proof_release();
        has_option.then(|| {
            let (block_value, bid_value) =
                (period.get_fitted_value(slot, builder, basis), period.get_bid_value(slot, builder, basis));
            let is_exercised = economics.is_withholding_profitable(slot, decision_time, block_value, bid_value, basis);
            ProofOption { decision_time, is_exercised }
        })
    }
}

/// Returns a text of [`crate::Scenario::to_toml`] without the tables under `payload`, `prover` and `workload`: the
/// distributions, their overrides and the rows. They can be megabytes long, and a validator draws nothing from them.
/// It keeps `prover.systems`, to which other settings refer.
pub fn remove_workload_tables(resolved_text: &str) -> String {
    let mut is_kept = true;
    let keep_line = |line: &&str| {
        if line.starts_with('[') {
            let table_name = line.trim_start_matches('[');
            is_kept = !["payload.", "prover.", "workload."].iter().any(|prefix| table_name.starts_with(prefix))
                || table_name.starts_with("prover.systems");
        }
        is_kept
    };
    resolved_text.split_inclusive('\n').filter(keep_line).collect()
}

/// Returns `builders.win_shares`, or its default for the builder count.
pub(crate) fn get_win_shares(settings: &Settings) -> Vec<Share> {
    let default_shares = DEFAULT_WIN_PERCENTS.into_iter().map(Share::from_percent);
    settings
        .builders
        .win_shares
        .clone()
        .unwrap_or_else(|| default_shares.take(settings.builders.count as usize).collect())
}

/// Returns `payload.size`, or its default for `payload.max_size`.
pub(crate) fn get_size_distribution(settings: &Settings) -> Distribution<Size> {
    let max_size = settings.payload.max_size;
    let default_size = match settings.transactions {
        Some(_) => Distribution::Fixed(max_size),
        None => Distribution::Random(RandomDistribution::Uniform(vec![DEFAULT_MIN_SIZE.min(max_size), max_size])),
    };
    settings.payload.size.clone().unwrap_or(default_size)
}

/// Validates the builders, sizes and costs, and indexes the overrides.
pub(crate) fn resolve_workload(settings: &Settings) -> SettingResult<SlotDistributions> {
    let builder_count = settings.builders.count as usize;
    let win_shares = get_win_shares(settings);
    for (key, length) in
        [("builders.win_shares", win_shares.len()), ("builders.speeds", settings.builders.speeds.len())]
    {
        if length > builder_count {
            return Err(SettingError::new(key, format!("{length} entries exceed builders.count, {builder_count}")));
        }
    }
    let total_share = Share(win_shares.iter().map(|share| share.0).sum());
    // Each share was rounded.
    let max_total_share = Share(Share::ONE.0 + win_shares.len() as u64);
    if total_share > max_total_share || (total_share == Share::ZERO && win_shares.len() == builder_count) {
        let message = format!("the shares sum to {total_share}; expected more than 0% and at most 100%");
        return Err(SettingError::new("builders.win_shares", message));
    }
    for (index, speed) in settings.builders.speeds.iter().enumerate() {
        check_range(&format!("builders.speeds.{index}"), *speed, 0.001..=1000.0)?;
    }

    let size_range = Size(0)..=settings.payload.max_size;
    let resolve_size = |key: &str, size: &Distribution<Size>| {
        size.validate(key, &size_range).map(|()| size.create_sampler()).map_err(|mut error| {
            error.message += &format!(" (payload.max_size is {})", size_range.end());
            error
        })
    };
    let mut sizes = SamplerMap::new(resolve_size("payload.size", &get_size_distribution(settings))?);
    for (index, entry) in settings.payload.overrides.iter().enumerate() {
        let size = entry.slots.check_slots(settings.slots).and(resolve_size("size", &entry.size));
        sizes.insert(&entry.slots, size.map_err(|error| error.prefix_key(format!("payload.overrides.{index}")))?);
    }
    let resolve_cost = |key: &str, cost: &Distribution<SlotTime>| {
        let cost = cost.to_durations(&|time| settings.resolve_physical_time(time));
        cost.validate(key, &COST_RANGE).map(|()| cost.create_sampler())
    };
    let mut costs = SamplerMap::new(resolve_cost("prover.cost", &settings.prover.cost)?);
    for (index, entry) in settings.prover.overrides.iter().enumerate() {
        let cost = entry.slots.check_slots(settings.slots).and(resolve_cost("cost", &entry.cost));
        costs.insert(&entry.slots, cost.map_err(|error| error.prefix_key(format!("prover.overrides.{index}")))?);
    }
    let rows = settings.workload.table.as_ref().map(|table| parse_workload_rows(&table.csv, settings.payload.max_size));
    let rows = rows.transpose().map_err(|error| SettingError::new("workload.table.csv", error))?.unwrap_or_default();
    let cost_scale = (MILLISECOND * settings.get_scaled_real_world_slot().0) as f64 / REAL_WORLD_SLOT.0 as f64;
    let median_cost = match rows.is_empty() {
        true => costs.samplers[0].compute_median(),
        false => cost_scale * find_median(rows.iter().map(|row| row.proving_ms).collect()),
    };
    Ok(SlotDistributions { sizes, costs, rows, row_order: settings.get_row_order(), cost_scale, median_cost })
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Overrides, Scenario};

    #[test]
    fn slowed_time_factors_equal_those_from_a_query_of_each_builder_and_slot() {
        let text = "slots = 80\nvalidators.count = 4\nbuilders = { count = 4, speeds = [2, 0.5] }\nfaults = [
            { kind = 'slow-builder', builders = '0', factor = 3, slots = '1-30' },
            { kind = 'slow-builder', builders = '1-2', factor = 5, slots = '10-20,25-26' },
            { kind = 'slow-builder', builders = 'random:2', factor = 7, slots = '28-50' },
            { kind = 'slow-builder', factor = 2, slots = '55-80', probability = 0.8 },
        ]";
        let scenario = Scenario::parse("test", text, &Overrides::default(), &["view-merge"]).unwrap();
        let workload = scenario.create_workload(&scenario.create_shared_fault_schedule());
        let find_range = |slot| {
            let get_factor = |builder| Some(workload.find_slowdown(slot, builder)? / workload.get_speed(builder));
            let factors = || workload.iter_builders().filter_map(get_factor);
            Some((slot, (factors().reduce(f64::min)?, factors().reduce(f64::max)?)))
        };
        let expected = Vec::from_iter((1..=80).map(Slot).filter_map(find_range));
        assert!(expected.len() > 30, "{expected:?}");
        assert_eq!(Vec::from_iter(workload.iter_slowed_time_factors(80)), expected);
    }
}
