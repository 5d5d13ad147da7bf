//! What a block is worth, what builders bid for it, and when a rational builder withholds its proof
//! (`docs/concepts/economics.md`, `journal/decisions/economics.md`). Amounts are in gwei.

use crate::beliefs::{Beliefs, MAX_ERROR_DEVIATIONS, MIN_PROOF_PROBABILITY, resolve_beliefs};
use crate::settings::{Settings, Strategy};
use slotsim_types::{BidBasis, NOOP_UNIT, Nanos, Slot, derive_random};
use slotsim_values::distribution::{convert_to_lognormal, convert_to_normal};
use slotsim_values::error::{SettingError, SettingResult, check_range};
use slotsim_values::selection::{NodeGroup, NodeSet, SelectionScope};
use slotsim_values::units::Share;

/// The median and the lognormal sigma of [`draw_base_value`].
const MEDIAN_BLOCK_VALUE: f64 = 50_000_000.0;
const BLOCK_VALUE_SIGMA: f64 = 0.5;

/// 10,000 ETH.
pub(crate) const MAX_BLOCK_VALUE: f64 = 1e13;

/// A block of this size and of the median cost has its base value.
const REFERENCE_PAYLOAD_BYTES: f64 = 1_000_000.0;

const DEFAULT_SAFETY_MARGIN: Share = Share::from_percent(20);
const DEFAULT_PENALTY_STEP: Share = Share::from_percent(10);
const MAX_ESTIMATE_ERROR: f64 = 2.0;
const MAX_VOLATILITY: Share = Share::from_percent(1000);
const MAX_NOOP_PENALTY: Share = Share::from_percent(10_000);

/// Returns the value of the block of `slot` before its size and its cost apply.
pub fn draw_base_value(seed: u64, slot: Slot) -> u64 {
    let random_bits = derive_random(seed, "block-value", &[slot.0]);
    (MEDIAN_BLOCK_VALUE * convert_to_lognormal(random_bits, BLOCK_VALUE_SIGMA)) as u64
}

/// The validated `[economics]` table and `builders.strategies`.
#[derive(Debug)]
pub(crate) struct Economics {
    seed: u64,
    slot_duration: Nanos,
    volatility: f64,
    size_weight: f64,
    cost_weight: f64,
    noop_penalty: Share,
    penalty_step: Share,
    estimate_error: f64,
    safety_margin: f64,
    /// Indexed by builder.
    pub beliefs: Vec<Beliefs>,
    /// Indexed by builder.
    pub strategies: Vec<Strategy>,
}

impl Economics {
    pub fn new(settings: &Settings, scope: SelectionScope) -> SettingResult<Economics> {
        let (economics, timing) = (&settings.economics, &scope.config.timing);
        let check_share =
            |key, share, max_share| check_range(&format!("economics.{key}"), share, Share::ZERO..=max_share);
        let size_weight = check_share("size_weight", economics.size_weight, Share::ONE)?;
        let safety_margin = settings.builders.safety_margin.unwrap_or(DEFAULT_SAFETY_MARGIN);
        let estimate_error = settings.prover.estimate_error.unwrap_or(0.0);
        if economics.penalty_step.is_some() && settings.protocol.noop_target.is_none() {
            let message = "it needs `protocol.noop_target`, the share of no-ops above which the penalty grows";
            return Err(SettingError::new("economics.penalty_step", message));
        }
        let penalty_step = economics.penalty_step.unwrap_or(DEFAULT_PENALTY_STEP);
        Ok(Economics {
            seed: settings.seed,
            slot_duration: timing.slot_duration,
            volatility: check_share("value_volatility", economics.value_volatility, MAX_VOLATILITY)?.as_f64(),
            size_weight: size_weight.as_f64(),
            cost_weight: check_share("cost_weight", economics.cost_weight, Share(Share::ONE.0 - size_weight.0))?
                .as_f64(),
            noop_penalty: check_share("noop_penalty", economics.noop_penalty, MAX_NOOP_PENALTY)?,
            penalty_step: check_share("penalty_step", penalty_step, MAX_NOOP_PENALTY)?,
            estimate_error: check_range("prover.estimate_error", estimate_error, 0.0..=MAX_ESTIMATE_ERROR)?,
            safety_margin: check_range("builders.safety_margin", safety_margin, Share::ZERO..=Share::from_percent(99))?
                .as_f64(),
            beliefs: resolve_beliefs(settings, scope)?,
            strategies: resolve_strategies(settings, scope)?,
        })
    }

    /// Returns the share of the bid that a no-op costs on top of the bid.
    pub fn get_noop_penalty(&self, basis: BidBasis) -> Share {
        let growth = u128::from(self.penalty_step.0) * u128::from(basis.excess_noops) / u128::from(NOOP_UNIT);
        Share((u128::from(self.noop_penalty.0) + growth).min(MAX_NOOP_PENALTY.0.into()) as u64)
    }

    /// Returns the real proving time of `slot`, divided by the estimated one.
    pub fn draw_estimate_error(&self, slot: Slot) -> f64 {
        convert_to_lognormal(derive_random(self.seed, "estimate-error", &[slot.0]), self.estimate_error)
    }

    /// Returns the share of a block that a `fit-deadline` builder keeps, if it needs `proving_time` for all of it.
    pub fn compute_fitting_share(&self, builder_index: usize, proving_time: f64) -> f64 {
        let available_time = (1.0 - self.safety_margin) * self.beliefs[builder_index].proving_budget.mean;
        if proving_time <= available_time { 1.0 } else { available_time / proving_time }
    }

    /// Returns the budgets on which a builder's choices depend, if whole blocks are estimated at `min_time` to `max_time`.
    pub fn compute_relevant_budgets(&self, min_time: f64, max_time: f64) -> (f64, f64) {
        let error_factor = libm::exp(MAX_ERROR_DEVIATIONS * self.estimate_error);
        match self.strategies.contains(&Strategy::FitDeadline) {
            true => (0.0, max_time * error_factor.max(1.0 / (1.0 - self.safety_margin))),
            false => (min_time / error_factor, max_time * error_factor),
        }
    }

    /// Returns the value of the block of `slot` at its bid. `cost_ratio` is its proving cost divided by the median one.
    pub fn draw_block_value(&self, slot: Slot, payload_bytes: u32, cost_ratio: f64) -> f64 {
        let size_ratio = f64::from(payload_bytes) / REFERENCE_PAYLOAD_BYTES;
        let factor = 1.0 + self.size_weight * (size_ratio - 1.0) + self.cost_weight * (cost_ratio - 1.0);
        (draw_base_value(self.seed, slot) as f64 * factor).min(MAX_BLOCK_VALUE)
    }

    /// Returns what a block that is worth `block_value` at its bid is worth at the end of `slot`.
    pub fn draw_final_value(&self, slot: Slot, block_value: u64) -> i64 {
        self.draw_value_at(slot, block_value, self.slot_duration)
    }

    /// Returns whether the block's value at the decision time, which is its expected final value, is a greater loss than
    /// the penalty. The bid is paid either way.
    pub fn is_withholding_profitable(
        &self,
        slot: Slot,
        decision_time: Nanos,
        block_value: u64,
        bid_value: u64,
        basis: BidBasis,
    ) -> bool {
        self.draw_value_at(slot, block_value, decision_time) < -self.get_noop_penalty(basis).multiply(bid_value as i64)
    }

    /// The value is a Brownian motion. Its end is drawn first and `offset` from the bridge to it, so that runs with
    /// different decision times have the same final values.
    fn draw_value_at(&self, slot: Slot, block_value: u64, offset: Nanos) -> i64 {
        let [end, bridge] =
            [0, 1].map(|index| convert_to_normal(derive_random(self.seed, "value-path", &[slot.0, index])));
        let time = offset as f64 / self.slot_duration as f64;
        let motion = time * end + libm::sqrt(time * (1.0 - time)) * bridge;
        (block_value as f64 * (1.0 + self.volatility * motion)) as i64
    }

    /// Returns the bid with an expected profit of zero, as a share of the block's value. `min_proving_time` is that of the
    /// fastest builder.
    pub fn compute_break_even_share(
        &self,
        builder_index: usize,
        proving_time: f64,
        min_proving_time: f64,
        payload_bytes: u32,
        basis: BidBasis,
    ) -> f64 {
        let beliefs = &self.beliefs[builder_index];
        let late_payloads = beliefs.late_payloads.filter(|late| u64::from(payload_bytes) >= late.min_size.0);
        let payload_probability = late_payloads.map_or(1.0, |late| 1.0 - late.probability.as_f64());
        let min_probability = MIN_PROOF_PROBABILITY * (min_proving_time / proving_time.max(1.0));
        let proof_probability = match self.strategies[builder_index] {
            Strategy::Rational => beliefs.compute_held_proof_probability(proving_time, self.estimate_error),
            _ => beliefs.proving_budget.compute_proof_probability(proving_time, self.estimate_error),
        };
        let probability = (payload_probability * proof_probability).max(min_probability);
        probability / (1.0 + (1.0 - probability) * self.get_noop_penalty(basis).as_f64())
    }
}

fn resolve_strategies(settings: &Settings, scope: SelectionScope) -> SettingResult<Vec<Strategy>> {
    let mut strategies = vec![Strategy::Honest; settings.builders.count as usize];
    for (index, entry) in settings.builders.strategies.iter().enumerate() {
        let seed = derive_random(settings.seed, "builder-strategy", &[index as u64]);
        let group = NodeGroup { validators: None, builders: Some(entry.builders.clone()) };
        let builders = group.check_rounding(scope).and_then(|()| group.select_nodes(scope, seed, &NodeSet::default()));
        for builder in builders.map_err(|error| error.prefix_key(format!("builders.strategies.{index}")))?.iter() {
            strategies[(builder.0 - settings.validators.count) as usize] = entry.strategy;
        }
    }
    Ok(strategies)
}
