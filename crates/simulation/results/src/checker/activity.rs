//! Adds the contents of frames to the activity of the slots that they concern.

use super::Checker;
use crate::{
    activity::{BlockActivity, SlotActivity},
    arrivals::{ArrivalKey, Arrivals},
    recording::{Action, Frame, Milestone, MilestoneKind},
};
use slotsim_types::{Bitmap, BlockRef, Slot, StatementKind, View};

impl Checker {
    /// Returns `None` if the row of `slot` is final.
    pub(super) fn get_activity(&mut self, slot: Slot) -> Option<&mut SlotActivity> {
        (slot > self.final_slot).then(|| self.activities.entry(slot).or_default())
    }

    pub(super) fn get_block_activity(&mut self, block: BlockRef) -> Option<&mut BlockActivity> {
        let blocks = &mut self.get_activity(block.slot)?.blocks;
        let index = blocks.iter().position(|known| known.id == block.id).unwrap_or_else(|| {
            blocks.push(BlockActivity { id: block.id, ..Default::default() });
            blocks.len() - 1
        });
        Some(&mut blocks[index])
    }

    /// Adds the contents of `frame` to the slots that they concern. `reporters` is parallel to the frame's actions.
    pub(super) fn add_activity(&mut self, frame: &Frame, reporters: &[Bitmap]) {
        if let Some(activity) = self.get_activity(frame.slot) {
            activity.fault_label = frame.faults.label.clone();
            activity.host_delay = frame.host_delay;
        }
        for (&(slot, kind), histogram) in &frame.samples {
            if let Some(activity) = self.get_activity(slot) {
                activity.samples[kind as usize].merge(histogram);
            }
        }
        for (&(slot, kind), count) in &frame.counters {
            if let Some(activity) = self.get_activity(slot) {
                activity.counters[kind as usize] += count;
            }
        }
        for milestone in &frame.milestones {
            self.add_milestone(milestone);
        }
        for (action, nodes) in frame.actions.iter().zip(reporters) {
            self.add_action(action, nodes);
        }
    }

    pub(super) fn add_arrivals(&mut self, arrivals: &Arrivals) {
        for (&block, &commitment) in &arrivals.commitments {
            if let Some(block) = self.get_block_activity(block) {
                block.commitment = Some(commitment);
            }
        }
        for (key, group) in &arrivals.groups {
            if let Some(activity) = self.get_activity(key.slot) {
                let known = activity.arrivals.entry((key.kind, key.item)).or_default();
                known.validators.union_with(&group.validators);
                known.times.merge(&group.times);
            }
        }
    }

    /// Returns the validators that have received the item of `key`, unless its row is final.
    pub fn get_receivers(&self, key: &ArrivalKey) -> Option<&Bitmap> {
        Some(&self.activities.get(&key.slot)?.arrivals.get(&(key.kind, key.item))?.validators)
    }

    /// If `key` names a whole payload, returns the validators that have frozen a view without it.
    pub fn get_viewers_without_payload(&self, key: &ArrivalKey) -> Option<&Bitmap> {
        let block = self.activities.get(&key.slot)?.blocks.iter().find(|block| block.commitment == Some(key.item))?;
        Some(&block.viewers_without_payload)
    }

    fn add_milestone(&mut self, &Milestone { time, block, kind }: &Milestone) -> Option<()> {
        match kind {
            MilestoneKind::EvidenceFormed { slot, view } => self.get_activity(slot)?.evidence_times.push((view, time)),
            MilestoneKind::OmittedObservationsRequested => {
                self.get_activity(block.slot + 1)?.observation_request_time = Some(time)
            }
            MilestoneKind::BidReceived { slot, view } => self.get_activity(slot)?.bid_times.push((view, time)),
            MilestoneKind::Proposed { builder } => {
                _ = self.get_block_activity(block)?.proposal.get_or_insert((builder, time))
            }
            _ => self.get_block_activity(block)?.milestones.push((kind, time)),
        }
        Some(())
    }

    fn add_action(&mut self, action: &Action, nodes: &Bitmap) -> Option<()> {
        let honest_nodes = nodes.subtract(&self.byzantine_faults.active);
        match action {
            Action::Attested(statement) => {
                let block = self.get_block_activity(statement.block)?;
                match statement.kind {
                    StatementKind::Prevote => {
                        block.prevoters.union_with(nodes);
                        block.responders.union_with(nodes);
                    }
                    StatementKind::Observation(View::Timely) => block.timely_observers.union_with(&honest_nodes),
                    StatementKind::Observation(View::Late) | StatementKind::UncertifiedView(_) => {}
                    StatementKind::Vote => {
                        block.voters.union_with(nodes);
                        let mut voters = block.voters.clone();
                        voters.union_with(
                            &self.unobserved.iter().filter(|&node| self.config.is_validator(node)).collect(),
                        );
                        if self.count_honest(&voters) + self.byzantine.len() >= self.quorum {
                            self.quorum_vote_slot = self.quorum_vote_slot.max(statement.block.slot);
                        }
                    }
                }
            }
            Action::PrevoteWithheld { block, reason } => {
                let block = self.get_block_activity(*block)?;
                let refusers = nodes.subtract(&block.responders);
                block.responders.union_with(nodes);
                match block.refusals.iter_mut().find(|(known, _)| known == reason) {
                    Some((_, known_refusers)) => known_refusers.union_with(&refusers),
                    None => block.refusals.push((*reason, refusers)),
                }
            }
            Action::ViewFrozen(report) => {
                let is_confirmed = self.check_view(report, nodes);
                let current_slot = self.current_slot;
                self.get_activity(report.block.slot)?.first_view_slot.get_or_insert(current_slot);
                let block = self.get_block_activity(report.block)?;
                block.viewers.union_with(nodes);
                block.payload_on_time_count += nodes.len() * usize::from(report.is_payload_on_time);
                block.proof_on_time_count += nodes.len() * usize::from(report.is_proof_on_time);
                block.invalid_proof_count += nodes.len() * usize::from(report.has_invalid_proof);
                if !report.is_payload_on_time {
                    block.viewers_without_payload.union_with(nodes);
                }
                if report.is_block_on_time {
                    block.receivers.union_with(nodes);
                }
                if report.view == View::Timely {
                    block.timely.union_with(nodes);
                }
                if is_confirmed {
                    block.confirmed_timely.union_with(&honest_nodes);
                }
            }
            _ => {}
        }
        Some(())
    }
}
