//! Finds the rows that lack events which an unplanned failure has erased or prevented.

use crate::{
    activity::{BlockActivity, SlotActivity},
    delays::{PROOF_FAULTS, UNSENT_PROOF_FAULTS},
    marks::state::Marker,
};
use slotsim_recording::{FailureKind, MilestoneKind, SampleKind};
use slotsim_types::{NodeId, Slot};

/// The faults that postpone an arrival, or its report, by any time.
const LATENCY_FAULTS: [&str; 2] = ["delay", "slow-disk"];

impl Marker<'_> {
    /// Returns the first slot whose row is not final, and whose published proof `validator` may still report in an undisturbed
    /// run. The end of its process discards the messages in transit to it, and the reports that wait for its fsync.
    pub fn find_pending_arrival_slot(&self, validator: NodeId) -> Option<Slot> {
        let state =
            self.run.timeline.nodes.get(validator.as_usize()).filter(|_| self.run.config.is_validator(validator))?;
        let is_published = |block: &BlockActivity| block.get_milestone_time(MilestoneKind::ProofPublished).is_some();
        let is_pending = |slot, activity: &SlotActivity| {
            let is_undelivered =
                [&["partition"][..], &PROOF_FAULTS, &UNSENT_PROOF_FAULTS].iter().any(|kinds| activity.has_fault(kinds));
            (!is_undelivered || activity.has_fault(&LATENCY_FAULTS))
                && activity.blocks.iter().any(is_published)
                && activity.is_proof_arrival_pending(validator)
                && !activity.absent_validators.contains(validator)
                && !(state.was_byzantine_since(slot) || state.was_unobserved_since(slot))
                // A recording before version 4 does not name the receivers.
                && activity.samples[SampleKind::ProofArrival as usize].get_count() == 0
        };
        let mut activities = self.activities.slots.range(self.run.chain.final_slot + 1..);
        activities.find(|&(&slot, activity)| is_pending(slot, activity)).map(|(&slot, _)| slot)
    }

    /// Returns those of the validators and `builder` that ran in `slot`, whose events are missing, and of which no failure had
    /// been reported by then. `resume` of an old copy finds that for each host that has lost its disk since the copy.
    pub fn list_nodes_with_missing_events(
        &self,
        slot: Slot,
        activity: &SlotActivity,
        builder: Option<NodeId>,
    ) -> Vec<NodeId> {
        let nodes = self
            .run
            .config
            .iter_validators()
            .chain(builder)
            .filter(|&node| !activity.fully_paused_nodes.contains(node));
        // The intact log of a validator ends before its pause, and has its view of the slot before.
        let is_log_complete = |node| {
            self.activities.slots.get(&(slot + 1)).is_some_and(|next| next.fully_paused_nodes.contains(node))
                && activity.blocks.iter().any(|block| block.viewers.contains(node))
        };
        let nodes = nodes.filter(|&node| !is_log_complete(node)).filter(|node| {
            let Some(state) = self.run.timeline.nodes.get(node.as_usize()) else { return false };
            let is_unreported = |loss_slot| state.cut_off_slot.is_none_or(|it| it + 1 < loss_slot || it > slot);
            state.was_unobserved_since(slot)
                && state.get_first_unobserved_slot().is_some_and(|it| it <= slot && is_unreported(it))
        });
        nodes.collect()
    }

    /// Lists the mark of `slot` for the missing events of `nodes`. The failure that erased them may be reported much later,
    /// so the mark belongs to a `resume` in the slot from which they are missing.
    pub fn add_missing_events_mark(&mut self, slot: Slot, nodes: &[NodeId]) {
        let loss_slots =
            nodes.iter().filter_map(|node| self.run.timeline.nodes[node.as_usize()].get_first_unobserved_slot());
        let loss_slot = loss_slots.min().unwrap_or(slot);
        self.log.add_disturbance(loss_slot);
        let known_index = self.marks.missing_events_indices.get(&loss_slot).copied();
        let index = known_index.unwrap_or_else(|| self.log.add_entry(FailureKind::Resume, loss_slot, None));
        self.marks.missing_events_indices.insert(loss_slot, index);
        if let Some(entry) = index.map(|index| &mut self.log.listed[index]) {
            if !self.log.is_wall_clock {
                entry.marked_slots.push(slot.0);
            }
            entry.nodes.extend(nodes.iter().map(|node| node.0));
            entry.nodes.sort_unstable();
            entry.nodes.dedup();
        }
    }
}
