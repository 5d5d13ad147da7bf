//! Slots and node identifiers.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use slotsim_state::Saveable;
use std::{fmt, ops};

/// A slot number. Slot 0 holds the genesis block. Arithmetic saturates, because peers and clients supply slots.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize, Saveable)]
pub struct Slot(pub u64);

impl Slot {
    pub const GENESIS: Slot = Slot(0);
}

impl ops::Add<u64> for Slot {
    type Output = Slot;

    fn add(self, slot_count: u64) -> Slot {
        Slot(self.0.saturating_add(slot_count))
    }
}

impl ops::Sub<u64> for Slot {
    type Output = Slot;

    fn sub(self, slot_count: u64) -> Slot {
        Slot(self.0.saturating_sub(slot_count))
    }
}

impl fmt::Display for Slot {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        self.0.fmt(formatter)
    }
}

/// Identifies a node: validator `i` is `NodeId(i)` and builder `b` is `NodeId(validator_count + b)`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize, Saveable)]
pub struct NodeId(pub u32);

impl NodeId {
    pub fn as_usize(self) -> usize {
        self.0 as usize
    }
}

impl fmt::Display for NodeId {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        self.0.fmt(formatter)
    }
}
