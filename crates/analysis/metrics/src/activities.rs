//! Sorts the contents of each batch into the slots whose rows are not final.

use crate::activity::{BlockActivity, SlotActivity};
use crate::clock_steps::ClockSteps;
use slotsim_checker::RunHistory;
use slotsim_recording::{
    Action, ArrivalKey, Arrivals, CounterKind, Entry, Milestone, MilestoneKind, OffsetArrivals, SlotBatch, TrueTimes,
    flatten_offsets,
};
use slotsim_state::Saveable;
use slotsim_types::{Bitmap, BlockRef, Config, NodeId, Slot, Stake, StatementKind, View};
use std::collections::BTreeMap;

#[derive(Default, Saveable)]
pub(crate) struct Activities {
    pub slots: BTreeMap<Slot, SlotActivity>,
    pub clock_steps: ClockSteps,
    /// Every row up to this slot is final.
    final_slot: Slot,
    next_offset_arrivals: OffsetArrivals,
    next_true_times: TrueTimes,
}

impl Activities {
    /// Takes what `entry` says about single slots. It precedes the batch of `next_slot`.
    pub fn apply_entry(&mut self, entry: &Entry, next_slot: Slot) {
        match entry {
            Entry::Economics(economics) => {
                if let Some(activity) = self.get_activity(economics.slot) {
                    activity.economics = Some(economics.clone());
                }
            }
            Entry::BlockEconomics(terms) => {
                if let Some(block) = self.get_block_activity(terms.block) {
                    block.economics = Some(terms.economics.clone());
                }
            }
            Entry::BlockFaults(labels) => {
                for (block, label) in labels {
                    if let Some(block) = self.get_block_activity(*block) {
                        block.fault_label = Some(label.clone());
                    }
                }
            }
            Entry::CandidateOffsets(offsets) => {
                for &(slot, candidate, offset) in offsets {
                    if let Some(activity) = self.get_activity(slot) {
                        activity.candidate_offsets.entry(candidate).or_insert(offset);
                    }
                }
            }
            Entry::OffsetArrivals(arrivals) => self.next_offset_arrivals = arrivals.clone(),
            Entry::OffsetChanges(changes) => self.clock_steps.add_changes(changes),
            Entry::TrueTimes(times) => self.next_true_times = times.clone(),
            Entry::MaxClockOffsets(offsets) => {
                if let Some(activity) = self.get_activity(next_slot) {
                    activity.max_clock_offsets = flatten_offsets(offsets);
                }
            }
            Entry::SparseMaxClockOffsets(offsets) => {
                if let Some(activity) = self.get_activity(next_slot) {
                    activity.max_clock_offsets.clone_from(offsets);
                }
            }
            _ => {}
        }
    }

    /// Removes the activity of `slot`, whose row becomes final.
    pub fn take_activity(&mut self, slot: Slot) -> SlotActivity {
        self.final_slot = slot;
        self.slots.remove(&slot).unwrap_or_default()
    }

    /// Returns `None` if the row of `slot` is final.
    pub fn get_activity(&mut self, slot: Slot) -> Option<&mut SlotActivity> {
        (slot > self.final_slot).then(|| self.slots.entry(slot).or_default())
    }

    fn get_block_activity(&mut self, block: BlockRef) -> Option<&mut BlockActivity> {
        let blocks = &mut self.get_activity(block.slot)?.blocks;
        let index = blocks.iter().position(|known| known.id == block.id).unwrap_or_else(|| {
            blocks.push(BlockActivity { id: block.id, ..Default::default() });
            blocks.len() - 1
        });
        Some(&mut blocks[index])
    }

    /// Adds the contents of `batch` to the slots that they concern. `reporters` is parallel to the batch's actions.
    pub fn add_batch(&mut self, run: &RunHistory, batch: &SlotBatch, reporters: &[Bitmap]) {
        let timeline = &run.timeline;
        let slow_clocks = timeline.conditions.slow_clocks.clone();
        let fast_clocks = timeline.fast_clocks.iter().flatten().flat_map(|(_, validators)| validators.iter()).collect();
        if let Some(activity) = self.get_activity(batch.slot) {
            (activity.slow_clocks, activity.fast_clocks) = (slow_clocks, fast_clocks);
            activity.fault_label = batch.faults.label.clone();
            activity.host_delay = batch.host_delay;
        }
        for (&(slot, kind), histogram) in &batch.samples {
            if let Some(activity) = self.get_activity(slot) {
                activity.samples[kind as usize].merge(histogram);
            }
        }
        for (&(slot, kind), count) in &batch.counters {
            if let Some(activity) = self.get_activity(slot) {
                activity.counters[kind as usize] += count;
                activity.has_prover_cpu_time |= kind == CounterKind::ProverCpu;
            }
        }
        for milestone in &batch.milestones {
            self.add_milestone(milestone);
        }
        for (action, nodes) in batch.actions.iter().zip(reporters) {
            self.add_action(&run.config, action, nodes);
        }
    }

    pub fn add_arrivals(&mut self, arrivals: &Arrivals) {
        for (&block, &commitment) in &arrivals.commitments {
            if let Some(block) = self.get_block_activity(block) {
                block.commitment = Some(commitment);
            }
        }
        for (key, counts) in std::mem::take(&mut self.next_offset_arrivals) {
            if let Some(activity) = self.get_activity(key.slot) {
                activity.offset_arrivals.extend(counts.into_iter().map(|(arrival, count)| (key, arrival, count)));
            }
        }
        let true_times = std::mem::take(&mut self.next_true_times);
        for (key, extremes) in true_times.arrivals {
            if let Some(activity) = self.get_activity(key.slot) {
                activity.extreme_arrivals.push((key, extremes));
            }
        }
        for (slot, time) in true_times.quorum_votes {
            if let Some(activity) = self.get_activity(slot) {
                activity.quorum_vote_time.get_or_insert(time);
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
        Some(&self.slots.get(&key.slot)?.arrivals.get(&(key.kind, key.item))?.validators)
    }

    /// If `key` names a whole payload, returns the validators that have frozen a view without it.
    pub fn get_viewers_without_payload(&self, key: &ArrivalKey) -> Option<&Bitmap> {
        let block = self.slots.get(&key.slot)?.blocks.iter().find(|block| block.commitment == Some(key.item))?;
        Some(&block.viewers_without_payload)
    }

    pub fn iter_proposals(&self, slot: Slot) -> impl Iterator<Item = (BlockRef, NodeId)> {
        let blocks = self.slots.get(&slot).into_iter().flat_map(|activity| &activity.blocks);
        blocks.filter_map(move |block| Some((BlockRef { slot, id: block.id }, block.proposal?.0)))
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

    fn add_action(&mut self, config: &Config, action: &Action, nodes: &Bitmap) -> Option<()> {
        match action {
            Action::Attested(statement) => {
                let block = self.get_block_activity(statement.block)?;
                match statement.kind {
                    StatementKind::Prevote => {
                        block.prevoters.union_with(nodes);
                        block.prevote_stake = config.sum_stake(&block.prevoters);
                        block.responders.union_with(nodes);
                    }
                    StatementKind::Vote => block.voters.union_with(nodes),
                    StatementKind::Observation(_) | StatementKind::UncertifiedView(_) => {}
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
            Action::RuleObjection(objection) => {
                let (block, stake) = (self.get_block_activity(objection.block)?, config.sum_stake(nodes));
                block.payload_objection_stake += stake * Stake::from(objection.is_payload_late);
                block.proof_objection_stake += stake * Stake::from(objection.is_proof_late);
                block.other_objection_stake +=
                    stake * Stake::from(!objection.is_payload_late && !objection.is_proof_late);
            }
            Action::BlockAfterPrevoteDeadline(block) => {
                self.get_block_activity(*block)?.late_receivers.union_with(nodes)
            }
            Action::ViewFrozen(report) => {
                let (block, stake) = (self.get_block_activity(report.block)?, config.sum_stake(nodes));
                block.viewers.union_with(nodes);
                block.payload_on_time_stake += stake * Stake::from(report.is_payload_on_time);
                block.proof_on_time_stake += stake * Stake::from(report.is_proof_on_time);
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
            }
            _ => {}
        }
        Some(())
    }
}
