//! What honest proposers and builders prefer, and how long they wait (`docs/concepts/strategies.md`).
//!
//! A strategy is one file that implements [`Strategy`], and one line in `STRATEGIES`. No promise depends on it, because
//! validators check every block by the rules of `slotsim-spec`.

#![forbid(unsafe_code)]

mod adaptive;
mod builder;
mod proposer;
mod simple;
mod strategy;

pub use builder::{BidOutcomes, HeadStatus};
pub use proposer::{BidAssessment, BidStatus, ParentStatus, ShardSupply};
pub use strategy::Strategy;

use slotsim_types::Config;

/// The first is the default.
const STRATEGIES: &[(&str, &dyn Strategy)] = &[("adaptive", &adaptive::Adaptive), ("simple", &simple::Simple)];

#[derive(Debug, thiserror::Error)]
#[error("unknown strategy {0:?}; expected one of {names}", names = list_strategy_names().join(", "))]
pub struct UnknownStrategy(String);

pub fn list_strategy_names() -> Vec<&'static str> {
    STRATEGIES.iter().map(|&(name, _)| name).collect()
}

/// Returns the strategy that `config` selects.
pub fn find_strategy(config: &Config) -> Result<&'static dyn Strategy, UnknownStrategy> {
    let name = config.strategy.as_deref().unwrap_or(STRATEGIES[0].0);
    let entry = STRATEGIES.iter().find(|(strategy_name, _)| *strategy_name == name);
    entry.map(|&(_, strategy)| strategy).ok_or_else(|| UnknownStrategy(name.into()))
}
