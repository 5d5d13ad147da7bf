//! What accumulates along a chain, and decides the size and the penalty of the next block (B4).

use crate::{Config, Slot};
use borsh::{BorshDeserialize, BorshSerialize};
use slotsim_state::Saveable;

/// One no-op in [`ChainTotals::excess_noops`] and [`Config::noop_target`].
pub const NOOP_UNIT: u64 = 1_000_000_000;

/// Sums over the ancestors of a block. Each stays 0 unless the run has the setting that needs it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize, Saveable)]
pub struct ChainTotals {
    /// The bytes of the proven payloads. It needs [`Config::transactions`].
    pub proven_bytes: u64,
    /// Each no-op adds [`NOOP_UNIT`], and each block subtracts [`Config::noop_target`], down to 0.
    pub excess_noops: u64,
}

/// What a header repeats of its parent, so that its totals follow from the header alone, whichever outcome it states.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize, Saveable)]
pub struct ParentTotals {
    pub totals: ChainTotals,
    /// It is 0 without [`Config::transactions`].
    pub payload_length: u32,
}

/// What a builder's offer takes from its chain.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Saveable)]
pub struct BidBasis {
    /// The bytes of the transactions that the block can include; `None` without [`Config::transactions`].
    pub available_bytes: Option<u64>,
    pub excess_noops: u64,
}

impl ParentTotals {
    pub const WIRE_SIZE: usize = 20;

    /// Returns the totals of a child. The genesis block is no no-op of any builder.
    pub fn apply_outcome(self, config: &Config, parent_slot: Slot, is_proven: bool) -> ChainTotals {
        let ParentTotals { totals, payload_length } = self;
        let added_noops = if is_proven || parent_slot == Slot::GENESIS { 0 } else { NOOP_UNIT };
        let subtract_target = |target| totals.excess_noops.saturating_add(added_noops).saturating_sub(target);
        ChainTotals {
            proven_bytes: totals.proven_bytes.saturating_add(if is_proven { payload_length.into() } else { 0 }),
            excess_noops: config.noop_target.map_or(0, subtract_target),
        }
    }
}

impl ChainTotals {
    pub fn get_bid_basis(self, config: &Config, slot: Slot) -> BidBasis {
        let available_bytes = config.transactions.map(|arrivals| arrivals.get_backlog_bytes(slot, self.proven_bytes));
        BidBasis { available_bytes, excess_noops: self.excess_noops }
    }
}
