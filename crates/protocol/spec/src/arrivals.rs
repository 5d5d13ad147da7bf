//! O1: the arrival times from which a node derives its view of a block.

use slotsim_types::{Config, NodeTime, Slot};

/// When the parts of the block of `slot` reached a node, on its clock. What it loaded from disk has `NodeTime::MAX`.
#[derive(Clone, Copy, Debug, Default)]
pub struct Arrivals {
    pub slot: Slot,
    pub block: NodeTime,
    pub payload: Option<NodeTime>,
    /// The first valid proof.
    pub proof: Option<NodeTime>,
}

impl Arrivals {
    /// O1: returns whether the payload arrived after a payload deadline that precedes the observation deadline.
    #[inline]
    pub fn misses_payload_deadline(&self, config: &Config) -> bool {
        config.timing.payload_deadline.is_some() && self.payload > Some(config.get_payload_deadline(self.slot))
    }

    /// O1: returns whether the block, a valid proof and the payload had all arrived by `deadline`.
    #[inline]
    pub fn is_complete_at(&self, deadline: NodeTime) -> bool {
        [Some(self.block), self.proof, self.payload].iter().all(|time| time.is_some_and(|time| time <= deadline))
    }
}
