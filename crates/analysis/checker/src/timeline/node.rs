//! The outages, restarts and losses of one node.

use slotsim_recording::Action;
use slotsim_state::Saveable;
use slotsim_types::{Outcome, Record, Slot, Statement, StatementKind};
use std::ops::Range;

/// What a node is during one batch.
#[derive(Clone, Copy, PartialEq)]
pub(crate) struct NodeRole {
    pub is_validator: bool,
    pub is_honest: bool,
    pub may_equivocate: bool,
}

#[derive(Clone, Default, PartialEq, Saveable)]
pub struct NodeState {
    /// The node's next record must be for the following slot.
    pub saved_slot: Slot,
    /// The last slot that it had reported before its latest start.
    pub saved_slot_before_start: Slot,
    /// The slot of the validator's latest vote since its start.
    voted_slot: Option<Slot>,
    /// V5: the slots that the vote certificate of its latest vote decides, until it shows another flush.
    unflushed_slots: Range<Slot>,
    pub is_down: bool,
    pub(crate) is_unobserved: bool,
    /// The last slot in which it became unobserved while it was running.
    pub log_loss_slot: Option<Slot>,
    /// The last slot in which it was observed again.
    reobserved_slot: Option<Slot>,
    /// A validator between its restart and the end of R2.
    pub is_recovering: bool,
    /// The node has not had every saved record, and a builder the execution state, since its restart.
    pub is_catching_up: bool,
    /// A builder that lacks the execution state of its head.
    pub is_lagging: bool,
    /// A seeded retrieval of the node's current process has neither an answer nor a timeout.
    pub(crate) has_pending_retrieval: bool,
    /// The disk lost data since the node last started.
    pub has_pending_disk_loss: bool,
    /// The store was replaced by a copy since then.
    is_disk_replaced: bool,
    pub restart_slot: Option<Slot>,
    /// The first slot whose save has a time to save. The node catches up with an earlier one, which the chain had saved by the
    /// end of `restart_slot`.
    pub first_timed_slot: Slot,
    /// The last slot in which the validator's clock was behind by more than `clock_skew`.
    pub slow_clock_slot: Option<Slot>,
    pub disk_loss_slot: Option<Slot>,
    /// The slot in which that loss occurs, if it was recorded ahead of time for a disk without an unrepaired loss.
    pub future_loss_slot: Option<Slot>,
    /// When the node restarted after that loss, its disk had nothing of this slot or a later one.
    pub first_absent_slot: Option<Slot>,
    /// The last slot whose shard has survived the loss that precedes the next start.
    kept_shard_slot: Slot,
    /// The last slot in which the validator found single shards lost, and the lowest slot of those shards.
    pub shard_loss_slot: Option<Slot>,
    pub lost_shard_slot: Slot,
    /// The last slot in which an unplanned failure stopped the node, or its host was unreachable.
    pub cut_off_slot: Option<Slot>,
    /// The last slot in which a queue of the node's modelled link dropped a message.
    pub queue_drop_slot: Option<Slot>,
    /// The last slot in which the validator had a Byzantine fault, and the last in which it counted as Byzantine.
    pub fault_slot: Option<Slot>,
    pub byzantine_slot: Option<Slot>,
    /// The first slot in which the validator signs after its latest restart.
    first_signing_slot: Slot,
    /// The highest slot of a block that the validator has signed for.
    pub signed_slot: Slot,
}

impl NodeState {
    /// Applies an `action` of the node during `current_slot`.
    #[inline]
    pub(super) fn apply_action(&mut self, action: &Action, current_slot: Slot, role: NodeRole) {
        match *action {
            Action::Saved(ref record) => {
                self.update_unflushed_slots(record);
                self.saved_slot = record.slot;
                // Its host has answered again without a restart, so neither it nor its disk was lost.
                if role.is_honest && self.mark_observed(current_slot) {
                    (self.is_down, self.has_pending_disk_loss) = (false, false);
                }
            }
            Action::Attested(ref statement) => self.apply_statement(statement, role),
            Action::Started { saved_slot, is_restart } => {
                self.apply_start(saved_slot, current_slot);
                self.has_pending_retrieval = false;
                if is_restart {
                    (self.restart_slot, self.first_timed_slot) = (Some(current_slot), current_slot);
                    (self.is_catching_up, self.is_lagging, self.is_recovering) = (true, false, role.is_validator);
                }
            }
            Action::Recovered { first_slot } => (self.first_signing_slot, self.is_recovering) = (first_slot, false),
            Action::QueueFull => self.queue_drop_slot = Some(current_slot),
            Action::Unreachable => self.cut_off_slot = Some(current_slot),
            Action::ExecutionLag { is_lagging } => self.is_lagging = is_lagging,
            Action::PendingRetrievals { is_pending } => self.has_pending_retrieval = is_pending,
            Action::Down => self.is_down = true,
            Action::Unobserved => {
                if !self.is_unobserved {
                    self.log_loss_slot = (!self.is_down).then_some(current_slot);
                }
                (self.is_down, self.is_unobserved) = (true, true);
            }
            Action::DiskLost | Action::FutureDiskLoss { .. } => self.record_disk_loss(current_slot),
            Action::DiskReplaced => self.is_disk_replaced = true,
            Action::DiskUnreadable => self.is_unobserved = true,
            Action::ShardsKept { slot } => self.kept_shard_slot = slot,
            Action::ShardLost { slot } => {
                self.future_loss_slot = None;
                let is_first = self.shard_loss_slot.replace(current_slot) != Some(current_slot);
                self.lost_shard_slot = if is_first { slot } else { slot.min(self.lost_shard_slot) };
            }
            Action::ViewFrozen(_)
            | Action::RuleObjection(_)
            | Action::BlockAfterPrevoteDeadline(_)
            | Action::ChainRestored(_)
            | Action::FutureLease(_)
            | Action::PrevoteWithheld { .. }
            | Action::CaughtUp { .. }
            | Action::StartSlot { .. } => {}
        }
    }

    #[inline]
    fn apply_statement(&mut self, statement: &Statement, role: NodeRole) {
        if role.is_honest {
            self.signed_slot = self.signed_slot.max(statement.block.slot);
        }
        let follows_flush = match statement.kind {
            StatementKind::Prevote => false,
            // `equivocate` signs a vote on receipt, before the flush after which the validator signs it again.
            StatementKind::Vote => {
                self.voted_slot.replace(statement.slot) == Some(statement.slot) || !role.may_equivocate
            }
            _ => true,
        };
        if follows_flush {
            self.unflushed_slots = Range::default();
        }
    }

    fn apply_start(&mut self, saved_slot: Slot, current_slot: Slot) {
        if self.is_old_copy(saved_slot) {
            self.record_disk_loss(current_slot);
        }
        // A higher slot is no gap: a crash can fall between a record's flush and its report.
        self.saved_slot_before_start = std::mem::replace(&mut self.saved_slot, saved_slot);
        (self.unflushed_slots, self.voted_slot, self.is_disk_replaced) = Default::default();
        let kept_shard_slot = std::mem::take(&mut self.kept_shard_slot);
        if std::mem::take(&mut self.has_pending_disk_loss) {
            self.disk_loss_slot = Some(current_slot);
            // A chain that is not empty ends with the block that follows `saved_slot`.
            let tip_slot = saved_slot + u64::from(saved_slot > Slot::GENESIS);
            self.first_absent_slot = Some(tip_slot.max(kept_shard_slot) + 1);
        }
        self.mark_observed(current_slot);
        self.is_down = false;
    }

    /// Returns whether a start at `saved_slot` lacks records that the node had flushed (V5).
    pub fn lacks_flushed_records(&self, saved_slot: Slot) -> bool {
        saved_slot < self.saved_slot && self.unflushed_slots != (saved_slot + 1..self.saved_slot + 1)
    }

    /// Returns whether a start at `saved_slot` shows that the store was replaced by an old copy.
    pub fn is_old_copy(&self, saved_slot: Slot) -> bool {
        self.is_disk_replaced && self.lacks_flushed_records(saved_slot)
    }

    fn record_disk_loss(&mut self, slot: Slot) {
        self.has_pending_disk_loss = true;
        (self.disk_loss_slot, self.first_absent_slot, self.future_loss_slot) = (Some(slot), None, None);
    }

    /// Notes that none of the node's events after `slot` are missing. Returns whether earlier ones may be.
    pub(super) fn mark_observed(&mut self, slot: Slot) -> bool {
        if self.is_unobserved {
            self.reobserved_slot = Some(slot);
        }
        std::mem::take(&mut self.is_unobserved)
    }

    /// Follows which records a restart may lose. Only those from the voted block's parent on can precede their flush.
    fn update_unflushed_slots(&mut self, record: &Record) {
        if record.outcome != Outcome::Empty || record.slot == Slot(1) {
            self.unflushed_slots = self.voted_slot.map(|slot| record.slot..slot).unwrap_or_default();
        }
    }

    /// Returns whether the node cannot propose in `slot` (R1).
    pub fn is_absent(&self, slot: Slot) -> bool {
        self.is_down || self.is_recovering_in(slot)
    }

    pub fn is_recovering_in(&self, slot: Slot) -> bool {
        self.is_recovering || slot < self.first_signing_slot
    }

    pub fn was_down_since(&self, slot: Slot) -> bool {
        self.is_down || self.restart_slot >= Some(slot)
    }

    /// Returns whether some of its events of `slot` or later may be lost.
    pub fn was_unobserved_since(&self, slot: Slot) -> bool {
        self.is_unobserved || self.reobserved_slot >= Some(slot)
    }

    pub fn was_cut_off_since(&self, slot: Slot) -> bool {
        self.is_unobserved || self.cut_off_slot >= Some(slot)
    }

    pub fn was_byzantine_since(&self, slot: Slot) -> bool {
        self.byzantine_slot >= Some(slot)
    }

    pub fn has_lost_disk_since(&self, slot: Slot) -> bool {
        self.disk_loss_slot.is_some_and(|loss_slot| loss_slot >= slot)
    }

    /// Returns whether the node has yet to regain the chain after a disk loss. Its shards may take longer.
    pub fn has_unrecovered_disk_loss(&self) -> bool {
        self.has_pending_disk_loss
            || ((self.is_recovering || self.is_catching_up)
                && self.restart_slot.is_some_and(|slot| self.has_lost_disk_since(slot)))
    }
}
