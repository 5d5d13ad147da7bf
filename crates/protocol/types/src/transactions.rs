//! The transactions that wait for a proven block.

use crate::Slot;
use serde::{Deserialize, Serialize};
use slotsim_state::Saveable;

/// Transactions of one size that arrive at equal intervals, from the bid cutoff of slot 0 on.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize, Saveable)]
pub struct TransactionArrivals {
    /// The arrivals in 1,000 slots.
    pub count_per_kiloslot: u64,
    pub size_bytes: u32,
}

impl TransactionArrivals {
    /// Returns the number of arrivals until the bid cutoff of `slot`.
    pub fn count_arrivals(&self, slot: Slot) -> u64 {
        self.count_per_kiloslot.saturating_mul(slot.0) / 1000
    }

    /// Returns the bytes that wait at the bid cutoff of `slot`, on a chain with `proven_bytes`.
    pub fn get_backlog_bytes(&self, slot: Slot, proven_bytes: u64) -> u64 {
        self.count_arrivals(slot).saturating_mul(self.size_bytes.into()).saturating_sub(proven_bytes)
    }
}
