//! Tells the effects of a `pause` fault from those of an unplanned failure of the same node.
//!
//! A node cannot restart or recover during its pause. Those slots are unmarked, so their rows must show the node as an
//! undisturbed run would.

use crate::marks::state::{Marker, StateBeforeFailure};
use slotsim_types::{NodeId, Slot};

impl Marker<'_> {
    /// Call before the histories of the current batch are applied.
    pub fn record_states_before_failures(&mut self) {
        for node in Vec::from_iter(self.marks.iter_reported_nodes().filter(|&node| !self.marks.is_node_pending(node))) {
            let state = &self.run.timeline.nodes[node.as_usize()];
            let is_down = state.is_down && !state.is_presumed_down();
            let is_recovering = state.is_recovering_in(self.run.timeline.current_slot);
            self.marks.pauses.states_before_failure.insert(node, StateBeforeFailure { is_down, is_recovering });
        }
    }

    /// Call after the failures of the current batch are applied.
    pub fn update_pause_start_slots(&mut self) {
        self.marks.pauses.start_slots.retain(|&node, _| self.run.timeline.conditions.paused.contains(node));
        for node in self.run.timeline.conditions.paused.iter() {
            if self.is_partly_paused(node) {
                self.marks.pauses.start_slots.insert(node, self.run.timeline.current_slot);
            }
        }
    }

    /// Returns the slot within which the current pause of `node` began, unless its row is final. The node would have
    /// reported the rest of that slot, such as its view, after the pause.
    pub fn find_pause_start_slot(&self, node: NodeId) -> Option<Slot> {
        let slot = *self.marks.pauses.start_slots.get(&node)?;
        (slot > self.run.chain.final_slot && self.run.timeline.conditions.paused.contains(node)).then_some(slot)
    }

    /// Returns whether `node` is down in the current batch.
    pub fn is_node_down(&self, node: NodeId) -> bool {
        let state = &self.run.timeline.nodes[node.as_usize()];
        state.is_down
            && !(state.is_presumed_down() && self.may_pause_explain_log_end(node))
            && self.find_undisturbed_state(node).is_none_or(|state| state.is_down)
    }

    pub fn is_node_recovering(&self, node: NodeId) -> bool {
        self.run.timeline.nodes[node.as_usize()].is_recovering_in(self.run.timeline.current_slot)
            && self.find_undisturbed_state(node).is_none_or(|state| state.is_recovering)
    }

    /// Returns whether `node` is paused during the whole batch, and is down only because of an unplanned failure.
    pub fn has_failed_during_pause(&self, node: NodeId) -> bool {
        self.is_fully_paused(node) && self.run.timeline.nodes[node.as_usize()].is_down && !self.is_node_down(node)
    }

    /// If the pause of the failed `node` ends in the current batch, returns the slots whose rows would now get its arrivals
    /// in an undisturbed run. The failure has discarded the messages that waited for it.
    pub fn list_lost_arrival_slots(&self, node: NodeId) -> Vec<Slot> {
        let previous_activity = self.activities.slots.get(&(self.run.timeline.current_slot - 1));
        let has_pause_ended =
            previous_activity.is_some_and(|it| it.fully_paused_nodes.contains(node)) && !self.is_fully_paused(node);
        let was_down = self.marks.pauses.states_before_failure.get(&node).is_some_and(|state| state.is_down);
        if !has_pause_ended || was_down || !self.run.config.is_validator(node) {
            return Vec::new();
        }
        let activities = self.activities.slots.range(..self.run.timeline.current_slot);
        let activities =
            activities.filter(|(_, it)| it.fully_paused_nodes.contains(node) && it.is_proof_arrival_pending(node));
        activities.map(|(&slot, _)| slot).collect()
    }

    /// Records the validators that an undisturbed run has running in the current batch, and that are still recovering from an
    /// unplanned failure. Call after the failures of that batch are applied.
    pub fn record_restarted_validators(&mut self) {
        let nodes = self.marks.pauses.states_before_failure.iter().filter(|&(&node, before)| {
            let state = &self.run.timeline.nodes[node.as_usize()];
            self.run.config.is_validator(node)
                && self.marks.is_node_pending(node)
                && !(before.is_down
                    || before.is_recovering
                    || state.is_down
                    || self.run.timeline.conditions.paused.contains(node))
                && state.is_recovering_in(self.run.timeline.current_slot)
        });
        let validators = nodes.map(|(&node, _)| node).collect();
        if let Some(activity) = self.activities.get_activity(self.run.timeline.current_slot) {
            activity.restarted_validators = validators;
        }
    }

    pub fn is_partly_paused(&self, node: NodeId) -> bool {
        self.run.timeline.conditions.paused.contains(node) && !self.is_fully_paused(node)
    }

    /// The intact log of a paused node ends before its pause, which may begin only in the next batch.
    fn may_pause_explain_log_end(&self, node: NodeId) -> bool {
        let has_log_just_ended =
            self.run.timeline.nodes[node.as_usize()].log_loss_slot == Some(self.run.timeline.current_slot);
        self.is_fully_paused(node)
            || (has_log_just_ended || self.run.timeline.conditions.paused.contains(node))
                && !self.marks.iter_reported_nodes().any(|reported_node| reported_node == node)
    }

    fn is_fully_paused(&self, node: NodeId) -> bool {
        self.activities
            .slots
            .get(&self.run.timeline.current_slot)
            .is_some_and(|activity| activity.fully_paused_nodes.contains(node))
    }

    /// Returns the state of `node` before its unplanned failure, if a pause prevents its recovery during the whole batch.
    fn find_undisturbed_state(&self, node: NodeId) -> Option<&StateBeforeFailure> {
        let is_recovery_paused = self.is_fully_paused(node) && self.marks.is_node_pending(node);
        self.marks.pauses.states_before_failure.get(&node).filter(|_| is_recovery_paused)
    }
}
