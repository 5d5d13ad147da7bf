//! Decides which builders win each slot of a pilot run.

use slotsim_types::{NodeId, Slot};
use slotsim_values::selection::NodeSet;

/// The part of a pilot run that its settings cannot express.
#[derive(Debug)]
pub(crate) struct PilotPlan {
    pub builders: NodeSet,
    /// The slots that one of `builders` is to win, in increasing order.
    pub trial_slots: Vec<Slot>,
    /// Whether the calibration reads [`crate::PilotResult::quorum_time`].
    pub needs_quorum_times: bool,
}

impl PilotPlan {
    /// Returns whether `builder` must bid less than the builders that are to win `slot`.
    pub fn is_outbid(&self, slot: Slot, builder: NodeId) -> bool {
        self.trial_slots.last().is_some_and(|&last_slot| slot <= last_slot)
            && self.trial_slots.binary_search(&slot).is_ok() != self.builders.contains(builder)
    }
}
