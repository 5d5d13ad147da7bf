//! Finds the saves that an undisturbed run would measure late, and that an unplanned failure has prevented.

use crate::failure_log::FailureLog;
use slotsim_checker::RunHistory;
use slotsim_state::Saveable;
use slotsim_types::{Bitmap, NodeId, Slot};
use std::collections::BTreeMap;

/// A node that an unplanned failure has stopped, and that has not started again.
#[derive(Saveable)]
struct Outage {
    /// The node was paused or behind the chain. The saves of any other node are no later than the measured ones.
    is_delayed: bool,
    /// The node measures no save of a slot before this one, with or without the failure.
    first_timed_slot: Slot,
}

#[derive(Default, Saveable)]
pub(crate) struct LostSaves {
    outages: BTreeMap<NodeId, Outage>,
    /// The nodes whose save of a slot after `released_slot` is lost.
    nodes: BTreeMap<Slot, Bitmap>,
    released_slot: Slot,
}

impl LostSaves {
    /// Opens the outages that the current batch reports. Call before `run` has the actions of that batch.
    pub fn begin_batch(&mut self, run: &RunHistory, failure_log: &FailureLog) {
        for node in failure_log.iter_restarted_nodes().filter(|node| !run.timeline.nodes[node.as_usize()].is_down) {
            self.open_outage(run, node, run.chain.saved_slot);
        }
    }

    /// Records the saves that the current batch has lost. `previous_saved_slot` is the chain's before that batch.
    pub fn end_batch(&mut self, run: &RunHistory, previous_saved_slot: Slot) {
        let (timeline, current_slot) = (&run.timeline, run.timeline.current_slot);
        // The events of a lost host can end long before the report of its failure.
        for node in timeline.unobserved.iter() {
            if timeline.nodes[node.as_usize()].log_loss_slot == Some(current_slot) {
                self.open_outage(run, node, previous_saved_slot);
            }
        }
        self.outages.retain(|&node, outage| {
            let state = &timeline.nodes[node.as_usize()];
            let has_restarted = state.restart_slot == Some(current_slot);
            outage.is_delayed |= state.is_down && timeline.conditions.paused.contains(node);
            if outage.is_delayed && (has_restarted || state.is_down) {
                let saved_slot = if has_restarted { state.saved_slot_before_start } else { state.saved_slot };
                let first_slot = saved_slot.max(self.released_slot) + 1;
                let first_slot = first_slot.max(outage.first_timed_slot);
                for slot in first_slot.0..current_slot.0 + u64::from(!has_restarted) {
                    self.nodes.entry(Slot(slot)).or_default().insert(node);
                }
            }
            state.is_down && !has_restarted
        });
    }

    fn open_outage(&mut self, run: &RunHistory, node: NodeId, chain_saved_slot: Slot) {
        let state = &run.timeline.nodes[node.as_usize()];
        let is_delayed = state.saved_slot < chain_saved_slot || run.timeline.conditions.paused.contains(node);
        self.outages.entry(node).or_insert(Outage { is_delayed, first_timed_slot: state.first_timed_slot });
    }

    /// Counts the lost saves of `slot`. A node that was only presumed down can still report its save.
    pub fn count_saves(&self, run: &RunHistory, slot: Slot) -> u64 {
        let states = self.nodes.get(&slot).into_iter().flat_map(Bitmap::iter);
        let states = states.map(|node| &run.timeline.nodes[node.as_usize()]);
        states.filter(|state| state.is_down && state.saved_slot < slot || state.first_timed_slot > slot).count() as u64
    }

    /// Forgets `slot`, whose row is written.
    pub fn release_slot(&mut self, slot: Slot) {
        self.nodes.remove(&slot);
        self.released_slot = slot;
    }
}
