//! Promise 4: records have no gap, no rollback and no fork. Neither the run's time nor what a node tells its clients
//! goes back at a restart, whatever its disk lost.

use crate::{
    chain::RecordConflict, run_history::RunHistory, timeline::node::NodeRole, verdict::PromiseResult,
    violation::ViolationKind,
};
use slotsim_recording::{Action, SlotBatch};
use slotsim_state::Saveable;
use slotsim_types::{Block, BlockRef, NodeId, Slot};
use std::sync::Arc;

#[derive(Saveable)]
pub struct OrderChecker {
    pub result: PromiseResult,
    /// Indexed by [`NodeId`].
    restarts: Vec<RestartHistory>,
    clock_effects: ClockEffects,
}

/// What one node has shown in all its processes.
#[derive(Clone, Default, Saveable)]
struct RestartHistory {
    /// The highest slot that the node had saved at any of its restarts.
    reported_slot: Slot,
    /// The highest slot that any node had saved before the latest restart; slot 0 if that is unknown.
    chain_slot: Slot,
    /// The slots of the timestamps of its restarts.
    start_slots: Vec<Slot>,
    /// The next start has a timestamp before its batch.
    is_backdated: bool,
}

/// What `clock-offset` faults have done so far.
#[derive(Default, Saveable)]
struct ClockEffects {
    has_offset: bool,
    /// The highest slot in which a node was active two or more slots before that slot began.
    future_slot: Slot,
}

impl ClockEffects {
    fn add_batch(&mut self, batch: &SlotBatch) {
        self.has_offset |= batch.faults.iter_kinds().any(|kind| matches!(kind, "clock-offset" | "clock-drift"));
        let get_active_slot = |action: &Action| match action {
            Action::Attested(statement) => Some(statement.block.slot),
            Action::Saved(_) | Action::Started { .. } => Some(action.get_slot() + 1),
            _ => None,
        };
        let slots = batch.actions.iter().filter_map(get_active_slot);
        self.future_slot =
            slots.filter(|&slot| self.has_offset && slot > batch.slot + 1).fold(self.future_slot, Slot::max);
    }
}

impl OrderChecker {
    pub(crate) fn new(node_count: usize) -> OrderChecker {
        OrderChecker {
            result: PromiseResult::new("node_records"),
            restarts: vec![RestartHistory::default(); node_count],
            clock_effects: ClockEffects::default(),
        }
    }

    pub(crate) fn begin_batch(&mut self, run: &RunHistory, batch: &SlotBatch) {
        self.clock_effects.add_batch(batch);
        let record_count = run.timeline.count_honest_actions(batch, |action| matches!(action, Action::Saved(_)));
        self.result.add_examined("node_records", record_count);
    }

    /// See [`crate::agreement::AgreementChecker::check_action`].
    #[inline]
    pub(crate) fn check_action(&mut self, run: &RunHistory, node: NodeId, role: NodeRole, action: &Action) -> bool {
        match *action {
            Action::Saved(ref record)
                if role.is_honest && record.slot != run.timeline.nodes[node.as_usize()].saved_slot + 1 =>
            {
                self.add_unexpected_record(run, node, record.slot)
            }
            Action::StartSlot { slot, is_replayed } => self.check_start_slot(run, node, slot, is_replayed),
            Action::Started { saved_slot, .. } => {
                self.record_start(run, node);
                if role.is_honest {
                    self.check_restored_slot(run, node, saved_slot);
                }
            }
            Action::CaughtUp { saved_slot }
                if role.is_honest && run.timeline.nodes[node.as_usize()].restart_slot.is_some() =>
            {
                self.check_caught_up_slot(run, node, saved_slot)
            }
            _ => return false,
        }
        true
    }

    /// Returns the last of `blocks`, from the disk of `node`, if they extend the chain's tip.
    pub(crate) fn check_block_links(
        &mut self,
        run: &RunHistory,
        node: NodeId,
        blocks: &[Arc<Block>],
    ) -> Option<BlockRef> {
        let mut parent = run.chain.tip.get_ref();
        for block in blocks {
            if block.parent_certificate.statement.block != parent || block.slot <= parent.slot {
                let message = format!(
                    "fork: {} committed a block of slot {} that is not a child of the committed block of slot {}",
                    run.describe_node(node),
                    block.slot,
                    parent.slot
                );
                self.result.add_violation(ViolationKind::Fork, parent.slot, message);
                return None;
            }
            parent = block.get_ref();
        }
        Some(parent)
    }

    pub(crate) fn check_record_conflict(&mut self, run: &RunHistory, conflict: &RecordConflict) {
        let RecordConflict { found, expected, .. } = conflict;
        if (found.parent_id, found.pre_state) != (expected.parent_id, expected.pre_state) {
            let message = format!("broken link to the previous record: {}", run.describe_conflict(conflict));
            self.result.add_violation(ViolationKind::BrokenLink, found.slot, message);
        }
    }

    /// `slot` does not follow the previous record of `node`.
    fn add_unexpected_record(&mut self, run: &RunHistory, node: NodeId, slot: Slot) {
        let previous_slot = run.timeline.nodes[node.as_usize()].saved_slot;
        if slot > previous_slot + 1 && run.timeline.nodes[node.as_usize()].is_unobserved {
            let (name, first_slot) = (run.describe_node(node), previous_slot + 1);
            let message = format!("no event log has the records of {name} from slot {first_slot} to {}", slot - 1);
            self.result.add_missing_data(first_slot, message);
        } else {
            let (kind, defect) =
                if slot <= previous_slot { (ViolationKind::Rollback, "rollback") } else { (ViolationKind::Gap, "gap") };
            let message =
                format!("{defect}: {} reported slot {slot} after slot {previous_slot}", run.describe_node(node));
            self.result.add_violation(kind, slot, message);
        }
    }

    /// A start may lack unflushed records. [`Self::check_caught_up_slot`] requires them again before the node answers clients.
    fn check_restored_slot(&mut self, run: &RunHistory, node: NodeId, saved_slot: Slot) {
        let state = &run.timeline.nodes[node.as_usize()];
        if state.lacks_flushed_records(saved_slot) && !state.has_pending_disk_loss && !state.is_old_copy(saved_slot) {
            let (name, reported_slot) = (run.describe_node(node), state.saved_slot);
            let message = format!(
                "rollback: {name} had reported slot {reported_slot} and restarted at slot {saved_slot} with an intact disk"
            );
            self.result.add_violation(ViolationKind::Rollback, saved_slot + 1, message);
        }
    }

    /// Notes a start of `node` in the current batch, before that start replaces its saved slot.
    fn record_start(&mut self, run: &RunHistory, node: NodeId) {
        let state = &run.timeline.nodes[node.as_usize()];
        let history = &mut self.restarts[node.as_usize()];
        history.reported_slot = history.reported_slot.max(state.saved_slot);
        if std::mem::take(&mut history.is_backdated) {
            history.chain_slot = Slot::GENESIS;
        } else if run.timeline.current_slot > Slot::GENESIS {
            history.chain_slot = run.chain.saved_slot;
            history.start_slots.push(run.timeline.current_slot);
        }
    }

    /// Checks a start of `node` whose timestamp is in `slot`. It follows as an action of its own unless it
    /// `is_replayed`, in which case an earlier batch may have had it.
    ///
    /// R1 keeps a node from signing up to the slot after its start, so it must not have been active in a later one.
    fn check_start_slot(&mut self, run: &RunHistory, node: NodeId, slot: Slot, is_replayed: bool) {
        if slot >= run.timeline.current_slot {
            return;
        }
        let state = &run.timeline.nodes[node.as_usize()];
        let history = &mut self.restarts[node.as_usize()];
        history.is_backdated = !is_replayed;
        let is_known = slot == Slot::GENESIS || history.start_slots.iter().any(|known| known.0.abs_diff(slot.0) <= 1);
        if is_replayed && is_known {
            return;
        }
        history.start_slots.push(slot);
        let active_slot = state.signed_slot.max(state.saved_slot.max(history.reported_slot) + 1);
        if active_slot > slot + 1 && active_slot > self.clock_effects.future_slot {
            let name = run.describe_node(node);
            let message = format!(
                "time decreased: {name} restarted in slot {slot} after it had been active in slot {active_slot}"
            );
            self.result.add_violation(ViolationKind::TimeDecreased, slot, message);
        }
    }

    /// Checks the `saved_slot` with which `node` begins to answer clients as caught up.
    fn check_caught_up_slot(&mut self, run: &RunHistory, node: NodeId, saved_slot: Slot) {
        let history = &self.restarts[node.as_usize()];
        self.result.add_examined("caught_up_statuses", 1);
        // A node whose clock is behind the others' may lag them while it is caught up, like one that is cut off.
        let (reporter, reported_slot) = match self.clock_effects.has_offset || history.reported_slot > saved_slot {
            true => ("it", history.reported_slot),
            false => ("another node", history.chain_slot),
        };
        if saved_slot < reported_slot {
            let name = run.describe_node(node);
            let message = format!(
                "rollback: {name} was caught up at slot {saved_slot}, and {reporter} had reported slot {reported_slot} before its restart"
            );
            self.result.add_violation(ViolationKind::Rollback, saved_slot + 1, message);
        }
    }
}
