//! `prover-killer`: the block declares a high proving cost. The workload applies it, so no wrapper is involved.

use super::prelude::*;
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};
use slotsim_types::derive_random;
use slotsim_values::{distribution::convert_to_uniform, units::COST_RANGE};

const COST_FACTOR: Key<f64> = Key::new("cost_factor", "the declared cost as a multiple of `cost_base`. Default: 5.");
const COST_BASE: Key<CostBase> = Key::new("cost_base", "default `median`.");
const COST: Key<SlotTime> = Key::new("cost", "the declared cost, instead of `cost_factor`.");
const SPREAD: Key<Share> =
    Key::new("spread", "the cost rises by a uniform share up to this one. Default: 4%, or 0% with `cost`.");

const DEFAULT_COST_FACTOR: f64 = 5.0;

/// With the standard prover this gives costs of 860 to 894 ms, so proofs arrive within 50 ms of the 900 ms deadline.
const DEFAULT_SPREAD: Share = Share::from_percent(4);

pub const DEFINITION: Definition = Definition::new(Scope::Builder, &[&COST_FACTOR, &COST_BASE, &COST, &SPREAD]);

#[derive(Debug)]
pub struct ProverKiller {
    cost: f64,
    /// Whether `cost` multiplies the drawn cost.
    is_factor: bool,
    spread: f64,
    seed: u64,
}

impl Fault for ProverKiller {
    fn resolve_keys(resolver: &Resolver) -> SettingResult<Self> {
        let cost_base = resolver.get_value(&COST_BASE)?;
        let is_factor = cost_base == Some(CostBase::Drawn);
        let (cost, default_spread) = match resolver.get_value(&COST)? {
            Some(_) if resolver.get_value(&COST_FACTOR)?.is_some() => {
                return Err(SettingError::new("cost", "set either `cost` or `cost_factor`, not both"));
            }
            Some(_) if cost_base.is_some() => {
                return Err(SettingError::new("cost_base", "has no effect with `cost`; set `cost_factor` instead"));
            }
            Some(cost) => {
                let cost = cost.to_physical_duration(
                    resolver.config.timing.slot_duration,
                    resolver.context.scaled_real_world_slot,
                );
                (check_range("cost", cost, COST_RANGE)?.0 as f64, Share::ZERO)
            }
            None => {
                let factor = resolver.resolve_factor(&COST_FACTOR, DEFAULT_COST_FACTOR)?;
                (if is_factor { factor } else { factor * resolver.median_cost }, DEFAULT_SPREAD)
            }
        };
        let spread = resolver.get_value(&SPREAD)?.unwrap_or(default_spread);
        let spread = check_range("spread", spread, Share::ZERO..=Share::ONE)?.as_f64();
        Ok(ProverKiller { cost, is_factor, spread, seed: resolver.seed })
    }

    fn change_block(&self, faults: &mut BuilderFaults, slot: Slot) {
        let cost = self.cost * (1.0 + self.spread * convert_to_uniform(derive_random(self.seed, "cost", &[slot.0])));
        let merged = faults.proving_cost.get_or_insert_default();
        if self.is_factor {
            merged.drawn_cost_factor = merged.drawn_cost_factor.max(cost);
        } else {
            merged.fixed_cost = merged.fixed_cost.max(cost as Nanos);
        }
    }
}

/// The cost that `cost_factor` multiplies.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "lowercase")]
enum CostBase {
    /// The median of the workload's costs.
    Median,
    /// The cost that the workload draws for the slot.
    Drawn,
}
