//! O1, O2 and O4 to O7: frozen views, and the statements that report them. Evidence (O3) is in [`crate::voting`].

pub use crate::arrivals::Arrivals;
use crate::{ProposerRules, require, signing::SigningState, voting::VotingRule};
use slotsim_types::{BlockRef, Config, NodeId, NodeTime, ObservationMode, Slot, Statement, StatementKind, View};

/// Why a node does not sign, demand, omit or presume a view, or send the certificate of its head.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ViewRejection {
    SlotCertified { slot: Slot, lock_slot: Slot },
    NotObserver { validator: NodeId, slot: Slot },
    SlotComplete { slot: Slot },
    HeadCommitted { head_slot: Slot },
    HeadTooOld { slot: Slot, head_slot: Slot },
    AlwaysSigned,
    SlotIncomplete { slot: Slot },
    Requested { slot: Slot },
    MayBeLate { slot: Slot },
    NotTimelyTip { block: BlockRef, observed_slot: Slot },
    TooEarly { now: NodeTime, demand_time: NodeTime },
}

/// Returns the time one delay bound before the observation deadline of `slot`. What one honest node has by then reaches
/// every other by the deadline.
#[inline]
pub fn get_early_deadline(config: &Config, slot: Slot) -> NodeTime {
    config.get_observation_deadline(slot) - config.get_delay_bound()
}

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

/// O7: a validator sends the certificate of its head on, from the deadline of `slot`.
pub fn check_head_certificate(slot: Slot, head_slot: Slot, tip_slot: Slot) -> Result<(), ViewRejection> {
    /// A longer stall sends no more certificates. So many Byzantine proposers in a row are rare.
    const MAX_HEAD_AGE_SLOTS: u64 = 8;
    require!(head_slot > tip_slot, ViewRejection::HeadCommitted { head_slot });
    require!(slot < head_slot + MAX_HEAD_AGE_SLOTS, ViewRejection::HeadTooOld { slot, head_slot });
    Ok(())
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

/// O4: `validator` also signs its view of an uncertified block of the slot of its `observation`. The block's
/// certificate may still appear, and its successor then needs evidence.
pub fn check_uncertified_view(
    config: &Config,
    rule: &'static dyn VotingRule,
    validator: NodeId,
    observation: &Statement,
) -> Result<(), ViewRejection> {
    let (slot, lock_slot) = (observation.slot, observation.block.slot);
    require!(lock_slot < slot, ViewRejection::SlotCertified { slot, lock_slot });
    require!(
        rule.has_evidence(config) && rule.is_observer(config, slot, validator),
        ViewRejection::NotObserver { validator, slot }
    );
    Ok(())
}

/// O5: `node` demands the observations of `slot` if that is not complete at its [`get_demand_time`].
pub fn check_demand(
    config: &Config,
    now: NodeTime,
    node: NodeId,
    slot: Slot,
    is_complete: bool,
) -> Result<(), ViewRejection> {
    require!(!is_complete, ViewRejection::SlotComplete { slot });
    let demand_time = get_demand_time(config, node, slot);
    require!(now >= demand_time, ViewRejection::TooEarly { now, demand_time });
    Ok(())
}

/// O5: the next proposer is earlier than the others, so that its request spares them their demands if a proof is late
/// for all.
pub fn get_demand_time(config: &Config, node: NodeId, slot: Slot) -> NodeTime {
    let lead_time = if config.is_proposer_candidate(slot + 1, node) { config.timing.relay_timeout } else { 0 };
    (get_early_deadline(config, slot) - lead_time).max(config.get_slot_start(slot))
}

/// O5: returns whether `observation` may wait for a demand, because it is a `timely` view of a block of its own slot.
pub fn is_omissible(observation: &Statement) -> bool {
    observation.block.slot == observation.slot && observation.kind == StatementKind::Observation(View::Timely)
}

/// O1, O5: returns whether a view is flushed even if its observation is omitted.
pub fn needs_omitted_view_flush(config: &Config) -> bool {
    config.observation_mode != ObservationMode::OnDemandVolatile
}

/// O5, O6: a node takes the observations of `slot` to be needless if that is complete and nobody has requested them.
#[inline]
pub fn check_omission(
    config: &Config,
    rule: &dyn VotingRule,
    slot: Slot,
    is_complete: bool,
    is_requested: bool,
) -> Result<(), ViewRejection> {
    require!(rule.observes_on_demand(config), ViewRejection::AlwaysSigned);
    require!(is_complete, ViewRejection::SlotIncomplete { slot });
    require!(!is_requested, ViewRejection::Requested { slot });
    Ok(())
}

/// O6: the proposer after `observed_slot` presumes that every validator inside the delay bound is `timely` for `block`,
/// if that is its `timely_tip` and it has no validator's demand and no `late` observation.
pub fn check_presumption(
    config: &Config,
    rule: &dyn VotingRule,
    observed_slot: Slot,
    block: BlockRef,
    timely_tip: Option<BlockRef>,
    may_have_late_view: bool,
) -> Result<(), ViewRejection> {
    require!(rule.observes_on_demand(config), ViewRejection::AlwaysSigned);
    require!(!may_have_late_view, ViewRejection::MayBeLate { slot: observed_slot });
    require!(
        timely_tip == Some(block) && block.slot == observed_slot,
        ViewRejection::NotTimelyTip { block, observed_slot }
    );
    Ok(())
}
