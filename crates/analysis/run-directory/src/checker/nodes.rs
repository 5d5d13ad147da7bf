//! Follows each node's history, and checks that its records have no gap and no rollback (promise 4).

use super::{Checker, describe_node, rollbacks::RestartHistory, signing::SigningHistory};
use crate::{
    Audit,
    recording::{Action, Frame},
};
use slotsim_types::{NodeId, Outcome, Record, Slot, StatementKind};
use std::ops::Range;

#[derive(Clone, Default)]
pub(super) struct NodeState {
    /// The node's next record must be for the following slot.
    pub saved_slot: Slot,
    /// The last slot that it had reported before its latest start.
    saved_slot_before_start: Slot,
    /// The slot of the validator's latest vote since its start.
    voted_slot: Option<Slot>,
    /// V5: the slots that the vote certificate of its latest vote decides, until it shows another flush.
    unflushed_slots: Range<Slot>,
    pub is_down: bool,
    is_unobserved: bool,
    /// The last slot in which it became unobserved while it was running.
    pub log_loss_slot: Option<Slot>,
    /// If it became unobserved while it was down, the first slot since then in which no fault held it down.
    unobserved_start_slot: Option<Slot>,
    /// The last slot in which it was observed again.
    reobserved_slot: Option<Slot>,
    /// A validator between its restart and the end of R2.
    pub is_recovering: bool,
    /// The node has not had every saved record, and a builder the execution state, since its restart.
    pub is_catching_up: bool,
    /// A builder that lacks the execution state of its head.
    pub is_lagging: bool,
    /// The disk lost data since the node last started.
    pub has_pending_disk_loss: bool,
    /// The store was replaced by a copy since then.
    is_disk_replaced: bool,
    pub restart_slot: Option<Slot>,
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
    pub signing: SigningHistory,
    pub restarts: RestartHistory,
}

impl NodeState {
    fn record_disk_loss(&mut self, slot: Slot, has_clock_offset: bool) {
        self.has_pending_disk_loss = true;
        (self.disk_loss_slot, self.first_absent_slot, self.future_loss_slot) = (Some(slot), None, None);
        self.signing.apply_disk_loss(has_clock_offset);
    }

    /// Notes that none of the node's events after `slot` are missing. Returns whether earlier ones may be.
    pub fn mark_observed(&mut self, slot: Slot) -> bool {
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

    /// Returns whether it counts as down only because its event log has ended, with no failure reported since then.
    pub fn is_presumed_down(&self) -> bool {
        self.is_unobserved && self.cut_off_slot < self.log_loss_slot
    }

    /// Notes that no fault holds the node down in `slot`, so it may be running although it is unobserved.
    pub fn record_possible_start(&mut self, slot: Slot) {
        if self.is_unobserved && self.is_down {
            self.unobserved_start_slot.get_or_insert(slot);
        }
    }

    /// Returns the first slot in which it may have run during its latest time without an event log.
    pub fn get_first_unobserved_slot(&self) -> Option<Slot> {
        self.log_loss_slot.or(self.unobserved_start_slot)
    }

    /// Returns the slots up to `current_slot` to which the node adds no time to save, because it is down or has restarted in
    /// `current_slot`.
    pub fn get_unmeasured_slots(&self, current_slot: Slot) -> Range<Slot> {
        if self.restart_slot == Some(current_slot) {
            self.saved_slot_before_start + 1..current_slot + u64::from(self.is_down)
        } else if self.is_down {
            self.saved_slot + 1..current_slot + 1
        } else {
            Range::default()
        }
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

impl Checker {
    /// Returns the slot of each node's latest start.
    pub fn list_start_slots(&self) -> Vec<Slot> {
        self.nodes.iter().map(|state| state.restart_slot.unwrap_or_default()).collect()
    }

    /// Returns the honest nodes that have reported a record which the verified chain does not reach yet, each with
    /// its latest reported slot.
    pub fn iter_chain_sources(&self) -> impl Iterator<Item = (NodeId, Slot)> {
        let verified_slot = self.chain.get_last_slot();
        self.iter_honest_nodes()
            .filter(move |(_, state)| state.saved_slot > verified_slot)
            .map(|(node, state)| (node, state.saved_slot))
    }

    /// Requires the disk of each honest node that was up at the end to hold the blocks of the records that it reported.
    pub fn check_stored_chains(&mut self, audit: &mut dyn Audit) {
        let nodes = self.iter_honest_nodes().filter(|(_, state)| !state.is_down && state.saved_slot > Slot::GENESIS);
        let starts: Vec<_> = nodes.map(|(node, _)| (node, Slot::GENESIS)).collect();
        for (&(node, _), end_slot) in starts.iter().zip(audit.list_chain_ends(&starts)) {
            self.promises.agreement.add_examined("stored_chains", 1);
            if end_slot <= self.nodes[node.as_usize()].saved_slot {
                let message =
                    format!("the store of {} lacks blocks that it had saved", describe_node(&self.config, node));
                self.promises.agreement.add_missing_data(end_slot + 1, message);
            }
        }
    }

    pub(super) fn apply_histories(&mut self, frame: &Frame) {
        let (mut record_count, mut statement_count) = (0, 0);
        let has_equivocation = frame.faults.iter_kinds().any(|kind| kind == "equivocate");
        for history in &frame.histories {
            for node in history.nodes.iter() {
                let is_honest = !self.byzantine.contains(node);
                for &index in &history.action_indices {
                    let action = &frame.actions[index as usize];
                    let state = &mut self.nodes[node.as_usize()];
                    match action {
                        Action::Saved(record) => state.update_unflushed_slots(record),
                        Action::Attested(statement) if statement.kind != StatementKind::Prevote => {
                            // `equivocate` signs a vote on receipt, before the flush after which the validator signs it again.
                            let precedes_flush = has_equivocation
                                && self.byzantine_faults.active.contains(node)
                                && statement.kind == StatementKind::Vote
                                && state.voted_slot != Some(statement.slot);
                            state.voted_slot =
                                (statement.kind == StatementKind::Vote).then_some(statement.slot).or(state.voted_slot);
                            if !precedes_flush {
                                state.unflushed_slots = Range::default();
                            }
                        }
                        _ => {}
                    }
                    let conflict = match action {
                        Action::Saved(record) if is_honest => {
                            record_count += 1;
                            // Its host has answered again without a restart, so neither it nor its disk was lost.
                            if state.mark_observed(frame.slot) {
                                (state.is_down, state.has_pending_disk_loss) = (false, false);
                            }
                            self.check_record_order(node, record.slot);
                            None
                        }
                        Action::Attested(statement) if is_honest => {
                            statement_count += 1;
                            state.signed_slot = state.signed_slot.max(statement.block.slot);
                            state.signing.add_statement(statement)
                        }
                        Action::ViewFrozen(report) if is_honest => state.signing.add_view(report.block, report.view),
                        Action::PrevoteWithheld { .. } => None,
                        Action::QueueFull => {
                            state.queue_drop_slot = Some(frame.slot);
                            None
                        }
                        Action::Unreachable => {
                            state.cut_off_slot = Some(frame.slot);
                            None
                        }
                        _ => {
                            self.apply_lifecycle_action(node, action, is_honest);
                            None
                        }
                    };
                    if let Some(conflict) = conflict {
                        self.add_conflict(node, action.get_slot(), &conflict);
                    }
                }
            }
        }
        self.update_unobserved_nodes();
        self.promises.order.add_examined("node_records", record_count);
        self.promises.agreement.add_examined("signed_statements", statement_count);
    }

    pub(super) fn update_unobserved_nodes(&mut self) {
        self.unobserved = self.unobserved.iter().filter(|node| self.nodes[node.as_usize()].is_unobserved).collect();
    }

    #[inline]
    fn check_record_order(&mut self, node: NodeId, slot: Slot) {
        let previous_slot = std::mem::replace(&mut self.nodes[node.as_usize()].saved_slot, slot);
        if slot != previous_slot + 1 {
            let defect = if slot <= previous_slot { "rollback" } else { "gap" };
            let name = describe_node(&self.config, node);
            let message = format!("{defect}: {name} reported slot {slot} after slot {previous_slot}");
            self.promises.order.add_violation(slot, message);
        }
    }

    fn apply_lifecycle_action(&mut self, node: NodeId, action: &Action, is_honest: bool) {
        if matches!(action, Action::Started { .. }) {
            self.record_start(node);
        }
        let state = &mut self.nodes[node.as_usize()];
        match *action {
            Action::StartSlot { slot, is_replayed } => self.check_start_slot(node, slot, is_replayed),
            Action::CaughtUp { saved_slot } if is_honest && state.restart_slot.is_some() => {
                self.check_caught_up_slot(node, saved_slot)
            }
            // Of a Byzantine validator, whose records are checked from here on once its fault has ended.
            Action::Saved(ref record) => state.saved_slot = record.slot,
            Action::ExecutionLag { is_lagging } => state.is_lagging = is_lagging,
            Action::Down => state.is_down = true,
            Action::Unobserved => {
                if !state.is_unobserved {
                    state.log_loss_slot = (!state.is_down).then_some(self.current_slot);
                    state.unobserved_start_slot = None;
                }
                (state.is_down, state.is_unobserved) = (true, true);
            }
            Action::DiskLost => state.record_disk_loss(self.current_slot, self.clock_offset.contains(node)),
            Action::FutureDiskLoss { slot } => {
                let is_intact = !self.has_unrepaired_loss(node);
                let state = &mut self.nodes[node.as_usize()];
                // A node that moves twice is listed by both lost hosts.
                let slot = state.future_loss_slot.filter(|&it| it > self.current_slot).map_or(slot, |it| it.min(slot));
                state.record_disk_loss(self.current_slot, self.clock_offset.contains(node));
                state.future_loss_slot = (is_intact && state.shard_loss_slot < Some(self.current_slot)).then_some(slot);
            }
            Action::DiskReplaced => state.is_disk_replaced = true,
            Action::DiskUnreadable => state.is_unobserved = true,
            Action::ShardsKept { slot } => state.kept_shard_slot = slot,
            Action::ShardLost { slot } => {
                state.future_loss_slot = None;
                let is_first = state.shard_loss_slot.replace(self.current_slot) != Some(self.current_slot);
                state.lost_shard_slot = if is_first { slot } else { slot.min(state.lost_shard_slot) };
            }
            Action::Started { saved_slot, is_restart } => {
                // A higher slot is no gap: a crash can fall between a record's flush and its report.
                let reported_slot = std::mem::replace(&mut state.saved_slot, saved_slot);
                state.saved_slot_before_start = reported_slot;
                // V5. `check_caught_up_slot` requires the node to have them again before it answers clients.
                let unflushed_slots = std::mem::take(&mut state.unflushed_slots);
                let is_unflushed = unflushed_slots == (saved_slot + 1..reported_slot + 1);
                state.voted_slot = None;
                let has_lost_records = saved_slot < reported_slot && !is_unflushed;
                if std::mem::take(&mut state.is_disk_replaced) && has_lost_records {
                    state.record_disk_loss(self.current_slot, self.clock_offset.contains(node));
                }
                let kept_shard_slot = std::mem::take(&mut state.kept_shard_slot);
                if std::mem::take(&mut state.has_pending_disk_loss) {
                    state.disk_loss_slot = Some(self.current_slot);
                    // A chain that is not empty ends with the block that follows `saved_slot`.
                    let tip_slot = saved_slot + u64::from(saved_slot > Slot::GENESIS);
                    state.first_absent_slot = Some(tip_slot.max(kept_shard_slot) + 1);
                } else if has_lost_records && is_honest {
                    let name = describe_node(&self.config, node);
                    let message = format!(
                        "rollback: {name} had reported slot {reported_slot} and restarted at slot {saved_slot} with an intact disk"
                    );
                    self.promises.order.add_violation(saved_slot + 1, message);
                }
                state.mark_observed(self.current_slot);
                state.is_down = false;
                if is_restart {
                    state.restart_slot = Some(self.current_slot);
                    self.recovery_counts.interrupted_count += u64::from(state.is_catching_up);
                    (state.is_catching_up, state.is_lagging) = (true, false);
                    state.is_recovering = self.config.is_validator(node);
                    self.promises.recovery.add_examined("restarts", u64::from(is_honest));
                }
            }
            Action::Recovered { first_slot } => {
                state.first_signing_slot = first_slot;
                if let Some(restart_slot) = state.restart_slot.filter(|_| std::mem::take(&mut state.is_recovering)) {
                    self.recovery_counts.add_signing_time(restart_slot, (first_slot - restart_slot.0).0);
                }
            }
            _ => {}
        }
    }
}
