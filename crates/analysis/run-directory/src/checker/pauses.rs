//! Tells the effects of a `pause` fault from those of an unplanned failure of the same node.
//!
//! A node cannot restart or recover during its pause. Those slots are unmarked, so their rows must show the node as an
//! undisturbed run would.

use super::Checker;
use slotsim_types::{NodeId, Slot};
use std::collections::BTreeMap;

#[derive(Default)]
pub(super) struct Pauses {
    /// The state of each node before the unplanned failure from which it has yet to recover.
    states_before_failure: BTreeMap<NodeId, StateBeforeFailure>,
    /// For each node that has been paused since a time within a slot, that slot.
    start_slots: BTreeMap<NodeId, Slot>,
}

struct StateBeforeFailure {
    is_down: bool,
    is_recovering: bool,
}

impl Checker {
    /// Call before the histories of the current frame are applied.
    pub(super) fn record_states_before_failures(&mut self) {
        for node in self.failures.iter_reported_nodes().filter(|&node| !self.failures.is_node_pending(node)) {
            let state = &self.nodes[node.as_usize()];
            let is_down = state.is_down && !state.is_presumed_down();
            let is_recovering = state.is_recovering_in(self.current_slot);
            self.pauses.states_before_failure.insert(node, StateBeforeFailure { is_down, is_recovering });
        }
    }

    /// Call after the failures of the current frame are applied.
    pub(super) fn update_pause_start_slots(&mut self) {
        self.pauses.start_slots.retain(|&node, _| self.conditions.paused.contains(node));
        for node in self.conditions.paused.iter() {
            if self.is_partly_paused(node) {
                self.pauses.start_slots.insert(node, self.current_slot);
            }
        }
    }

    /// Returns the slot within which the current pause of `node` began, unless its row is final. The node would have
    /// reported the rest of that slot, such as its view, after the pause.
    pub(super) fn find_pause_start_slot(&self, node: NodeId) -> Option<Slot> {
        let slot = *self.pauses.start_slots.get(&node)?;
        (slot > self.final_slot && self.conditions.paused.contains(node)).then_some(slot)
    }

    /// Returns whether `node` is down in the current frame.
    pub(super) fn is_node_down(&self, node: NodeId) -> bool {
        let state = &self.nodes[node.as_usize()];
        state.is_down
            && !(state.is_presumed_down() && self.may_pause_explain_log_end(node))
            && self.find_undisturbed_state(node).is_none_or(|state| state.is_down)
    }

    pub(super) fn is_node_recovering(&self, node: NodeId) -> bool {
        self.nodes[node.as_usize()].is_recovering_in(self.current_slot)
            && self.find_undisturbed_state(node).is_none_or(|state| state.is_recovering)
    }

    /// Returns whether `node` is paused during the whole frame, and is down only because of an unplanned failure.
    pub(super) fn has_failed_during_pause(&self, node: NodeId) -> bool {
        self.is_fully_paused(node) && self.nodes[node.as_usize()].is_down && !self.is_node_down(node)
    }

    /// If the pause of the failed `node` ends in the current frame, returns the slots whose rows would now get its arrivals
    /// in an undisturbed run. The failure has discarded the messages that waited for it.
    pub(super) fn list_lost_arrival_slots(&self, node: NodeId) -> Vec<Slot> {
        let previous_activity = self.activities.get(&(self.current_slot - 1));
        let has_pause_ended =
            previous_activity.is_some_and(|it| it.fully_paused_nodes.contains(node)) && !self.is_fully_paused(node);
        let was_down = self.pauses.states_before_failure.get(&node).is_some_and(|state| state.is_down);
        if !has_pause_ended || was_down || !self.config.is_validator(node) {
            return Vec::new();
        }
        let activities = self.activities.range(..self.current_slot);
        let activities =
            activities.filter(|(_, it)| it.fully_paused_nodes.contains(node) && it.is_proof_arrival_pending(node));
        activities.map(|(&slot, _)| slot).collect()
    }

    /// Records the validators that an undisturbed run has running in the current frame, and that are still recovering from an
    /// unplanned failure. Call after the failures of that frame are applied.
    pub(super) fn record_restarted_validators(&mut self) {
        let nodes = self.pauses.states_before_failure.iter().filter(|&(&node, before)| {
            let state = &self.nodes[node.as_usize()];
            self.config.is_validator(node)
                && self.failures.is_node_pending(node)
                && !(before.is_down || before.is_recovering || state.is_down || self.conditions.paused.contains(node))
                && state.is_recovering_in(self.current_slot)
        });
        let validators = nodes.map(|(&node, _)| node).collect();
        if let Some(activity) = self.get_activity(self.current_slot) {
            activity.restarted_validators = validators;
        }
    }

    pub(super) fn is_partly_paused(&self, node: NodeId) -> bool {
        self.conditions.paused.contains(node) && !self.is_fully_paused(node)
    }

    /// The intact log of a paused node ends before its pause, which may begin only in the next frame.
    fn may_pause_explain_log_end(&self, node: NodeId) -> bool {
        let has_log_just_ended = self.nodes[node.as_usize()].log_loss_slot == Some(self.current_slot);
        self.is_fully_paused(node)
            || (has_log_just_ended || self.conditions.paused.contains(node))
                && !self.failures.iter_reported_nodes().any(|reported_node| reported_node == node)
    }

    fn is_fully_paused(&self, node: NodeId) -> bool {
        self.activities.get(&self.current_slot).is_some_and(|activity| activity.fully_paused_nodes.contains(node))
    }

    /// Returns the state of `node` before its unplanned failure, if a pause prevents its recovery during the whole frame.
    fn find_undisturbed_state(&self, node: NodeId) -> Option<&StateBeforeFailure> {
        let is_recovery_paused = self.is_fully_paused(node) && self.failures.is_node_pending(node);
        self.pauses.states_before_failure.get(&node).filter(|_| is_recovery_paused)
    }
}
