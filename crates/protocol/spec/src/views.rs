//! O1, O2, O4, O5 and O7: frozen views, and the statements that report them. Evidence (O3) is in [`crate::voting`].

use crate::{signing::SigningState, voting::VotingRule};
use slotsim_types::{BlockRef, Config, NodeId, Slot, Statement, StatementKind, View};

pub use crate::arrivals::Arrivals;

impl SigningState {
    /// O1: returns whether views of the blocks of `slot` are final.
    pub fn is_frozen(&self, slot: Slot) -> bool {
        slot <= self.frozen_slot
    }

    /// O1: makes the views of the blocks up to `slot` final.
    pub fn freeze_views(&mut self, slot: Slot) {
        self.frozen_slot = self.frozen_slot.max(slot);
    }

    /// O2: a lock never decreases.
    pub(crate) fn raise_lock(&mut self, block: BlockRef) {
        if block.slot >= self.safety.lock.slot {
            self.safety.lock = block;
        }
    }

    /// O2: raises the lock to `head` at the deadline of `slot`, and returns the observation of the locked block.
    pub fn observe_head(&mut self, slot: Slot, head: BlockRef, get_view: impl FnOnce(&BlockRef) -> View) -> Statement {
        self.raise_lock(head);
        let block = self.safety.lock;
        self.freeze_views(block.slot.min(slot));
        Statement { kind: StatementKind::Observation(get_view(&block)), slot, block }
    }
}

/// O2: returns whether anything can use the `observation` of `validator`. While blocks are being saved, only evidence
/// needs observations. Otherwise recovery (R2) needs them all.
pub fn is_observation_needed(
    config: &Config,
    rule: &dyn VotingRule,
    validator: NodeId,
    observation: &Statement,
    tip_slot: Slot,
) -> bool {
    let slot = observation.slot;
    observation.block.slot <= slot && (tip_slot < slot || rule.is_observer(config, slot, validator))
}

/// O4: returns whether `validator` also signs its view of an uncertified block of the slot of its `observation`. The
/// block's certificate may still appear, and its successor then needs evidence.
pub fn needs_uncertified_view(
    config: &Config,
    rule: &'static dyn VotingRule,
    validator: NodeId,
    observation: &Statement,
) -> bool {
    let slot = observation.slot;
    observation.block.slot < slot && rule.has_evidence(config) && rule.is_observer(config, slot, validator)
}

/// O5: returns whether `observation` may wait for a demand, because it is a `timely` view of a block of its own slot.
pub fn is_omissible(observation: &Statement) -> bool {
    observation.block.slot == observation.slot && observation.kind == StatementKind::Observation(View::Timely)
}

/// O7: returns whether a node sends the certificate of its head on, from the deadline of `slot`.
pub fn needs_head_certificate(slot: Slot, head_slot: Slot, tip_slot: Slot) -> bool {
    /// A longer stall sends no more certificates. So many Byzantine proposers in a row are rare.
    const MAX_HEAD_AGE_SLOTS: u64 = 8;
    head_slot > tip_slot && slot < head_slot + MAX_HEAD_AGE_SLOTS
}
