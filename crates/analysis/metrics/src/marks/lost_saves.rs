//! Finds the saves that an undisturbed run would measure late, and that an unplanned failure has prevented.

use crate::marks::state::Marker;
use slotsim_types::{NodeId, Slot};

impl Marker<'_> {
    /// Returns the nodes that fail in the current batch while rows wait for their saves, each with the slot of its previous
    /// restart. Call before the histories of that batch are applied.
    pub fn list_delayed_failing_nodes(&self) -> Vec<(NodeId, Option<Slot>)> {
        let nodes = self.marks.iter_restarted_nodes().map(|node| (node, &self.run.timeline.nodes[node.as_usize()]));
        let nodes = nodes.filter(|(_, state)| !state.is_down && state.saved_slot < self.run.chain.saved_slot);
        nodes.map(|(node, state)| (node, state.restart_slot)).collect()
    }

    /// Records the saves that an undisturbed run would measure late: those of `delayed_nodes`, and of the nodes that have failed
    /// during a pause. Call after the failures of the current batch are applied.
    pub fn record_lost_saves(&mut self, mut delayed_nodes: Vec<(NodeId, Option<Slot>)>) {
        let paused_nodes =
            self.run.timeline.conditions.paused.iter().filter(|&node| self.has_failed_during_pause(node));
        delayed_nodes.extend(paused_nodes.map(|node| (node, self.run.timeline.nodes[node.as_usize()].restart_slot)));
        for (node, restart_slot) in delayed_nodes {
            let slots = self.run.timeline.nodes[node.as_usize()].get_unmeasured_slots(self.run.timeline.current_slot);
            let activities = self.activities.slots.iter_mut().map(|(slot, it)| (slot, &mut it.lost_save_nodes));
            for (&slot, lost_save_nodes) in self.pending_rows.iter_lost_save_nodes().chain(activities) {
                if slots.contains(&slot) && restart_slot <= Some(slot) {
                    lost_save_nodes.insert(node);
                }
            }
        }
    }
}
