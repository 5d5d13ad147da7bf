//! Promise 4 across restarts: neither the run's time nor what a node tells its clients goes back, whatever its disk lost.

use super::{Checker, describe_node};
use crate::recording::{Action, Frame};
use slotsim_types::{NodeId, Slot};

/// What one node has shown in all its processes.
#[derive(Clone, Default)]
pub(super) struct RestartHistory {
    /// The highest slot that the node had saved at any of its restarts.
    reported_slot: Slot,
    /// The highest slot that any node had saved before the latest restart; slot 0 if that is unknown.
    chain_slot: Slot,
    /// The slots of the timestamps of its restarts.
    start_slots: Vec<Slot>,
    /// The next start has a timestamp before its frame.
    is_backdated: bool,
}

/// What `clock-offset` faults have done so far.
#[derive(Default)]
pub(super) struct ClockEffects {
    has_offset: bool,
    /// The highest slot in which a node was active two or more slots before that slot began.
    future_slot: Slot,
}

impl ClockEffects {
    pub fn add_frame(&mut self, frame: &Frame) {
        self.has_offset |= frame.faults.iter_kinds().any(|kind| kind == "clock-offset");
        let get_active_slot = |action: &Action| match action {
            Action::Attested(statement) => Some(statement.block.slot),
            Action::Saved(_) | Action::Started { .. } => Some(action.get_slot() + 1),
            _ => None,
        };
        let slots = frame.actions.iter().filter_map(get_active_slot);
        self.future_slot =
            slots.filter(|&slot| self.has_offset && slot > frame.slot + 1).fold(self.future_slot, Slot::max);
    }
}

impl Checker {
    /// Notes a start of `node` in the current frame, before that start replaces its saved slot.
    pub(super) fn record_start(&mut self, node: NodeId) {
        let state = &mut self.nodes[node.as_usize()];
        let history = &mut state.restarts;
        history.reported_slot = history.reported_slot.max(state.saved_slot);
        if std::mem::take(&mut history.is_backdated) {
            history.chain_slot = Slot::GENESIS;
        } else if self.current_slot > Slot::GENESIS {
            history.chain_slot = self.saved_slot;
            history.start_slots.push(self.current_slot);
        }
    }

    /// Checks a start of `node` whose timestamp is in `slot`. It follows as an action of its own unless it
    /// `is_replayed`, in which case an earlier frame may have had it.
    ///
    /// R1 keeps a node from signing up to the slot after its start, so it must not have been active in a later one.
    pub(super) fn check_start_slot(&mut self, node: NodeId, slot: Slot, is_replayed: bool) {
        if slot >= self.current_slot {
            return;
        }
        let state = &mut self.nodes[node.as_usize()];
        let history = &mut state.restarts;
        history.is_backdated = !is_replayed;
        let is_known = slot == Slot::GENESIS || history.start_slots.iter().any(|known| known.0.abs_diff(slot.0) <= 1);
        if is_replayed && is_known {
            return;
        }
        history.start_slots.push(slot);
        let active_slot = state.signed_slot.max(state.saved_slot.max(history.reported_slot) + 1);
        if active_slot > slot + 1 && active_slot > self.clock_effects.future_slot {
            let name = describe_node(&self.config, node);
            let message = format!(
                "time decreased: {name} restarted in slot {slot} after it had been active in slot {active_slot}"
            );
            self.promises.order.add_violation(slot, message);
        }
    }

    /// Checks the `saved_slot` with which `node` begins to answer clients as caught up.
    pub(super) fn check_caught_up_slot(&mut self, node: NodeId, saved_slot: Slot) {
        let history = &self.nodes[node.as_usize()].restarts;
        self.promises.order.add_examined("caught_up_statuses", 1);
        // A node whose clock is behind the others' may lag them while it is caught up, like one that is cut off.
        let (reporter, reported_slot) = match self.clock_effects.has_offset || history.reported_slot > saved_slot {
            true => ("it", history.reported_slot),
            false => ("another node", history.chain_slot),
        };
        if saved_slot < reported_slot {
            let name = describe_node(&self.config, node);
            let message = format!(
                "rollback: {name} was caught up at slot {saved_slot}, and {reporter} had reported slot {reported_slot} before its restart"
            );
            self.promises.order.add_violation(saved_slot + 1, message);
        }
    }
}
