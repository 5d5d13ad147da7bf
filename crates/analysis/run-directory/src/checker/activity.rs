//! What the nodes did for each slot whose row is not final.

use super::Checker;
use crate::{
    FailureKind,
    arrivals::{ArrivalGroup, ArrivalKey, Arrivals, OffsetArrival},
    economics::SlotEconomics,
    histogram::{BinScale, Histogram},
    recording::{Action, CounterKind, Frame, HostDelay, Milestone, MilestoneKind, PayloadAudit, SampleKind},
};
use slotsim_types::{
    Bitmap, BlockRef, Config, Digest, Nanos, NodeId, PrevoteRefusal, Record, Slot, StatementKind, View,
};
use std::collections::BTreeMap;
use std::collections::BTreeSet;

#[derive(Default)]
pub(super) struct SlotActivity {
    pub fault_label: String,
    /// `None` in a recording before version 4, whose blocks had their base value.
    pub economics: Option<SlotEconomics>,
    /// Of the unplanned failures that mark the slot.
    pub failure_kinds: BTreeSet<FailureKind>,
    /// The candidates for proposer that were down or recovering. The saved chain decides which one was the proposer.
    pub absent_candidates: Vec<NodeId>,
    /// The candidates that were down when the previous slot began, and so sent no heartbeat (S3).
    pub silent_candidates: Vec<NodeId>,
    pub paused_candidates: Vec<NodeId>,
    /// A fault paused them during the whole slot, so they had no events.
    pub fully_paused_nodes: Bitmap,
    /// Delayed nodes that an unplanned failure stopped before they had saved the slot.
    pub lost_save_nodes: Bitmap,
    pub down_validator_count: u32,
    /// Validators that were down, paused or recovering.
    pub absent_validators: Bitmap,
    /// Those of them that were only recovering from an unplanned failure. An undisturbed run may have their arrivals.
    pub restarted_validators: Bitmap,
    /// When a candidate for proposer had evidence of a view of the parent, and a bid for the outcome for which a view
    /// stands. Both are in order of time.
    pub evidence_times: Vec<(View, Nanos)>,
    pub bid_times: Vec<(View, Nanos)>,
    /// The injected clock offsets of the candidates when evidence formed.
    pub candidate_offsets: BTreeMap<NodeId, Nanos>,
    /// Validators whose clock an injected offset had put behind.
    pub slow_clocks: Bitmap,
    /// Validators whose clock an injected offset had put ahead, and the highest offset of each.
    pub fast_clocks: Bitmap,
    pub max_clock_offsets: Vec<(NodeId, Nanos)>,
    pub host_delay: Option<HostDelay>,
    /// When the proposer requested the previous slot's observations, if it did so after their deadline (O5).
    pub observation_request_time: Option<Nanos>,
    /// The slot during which an honest node first saved this one.
    pub saved_in_slot: Option<Slot>,
    /// The slot during which a validator first froze a view. It is an earlier one if clocks are ahead.
    pub first_view_slot: Option<Slot>,
    /// The validators that were faulty at any time from then until the slot was saved.
    pub faulty_validators: Bitmap,
    /// More than one only if the proposer equivocated, or a Byzantine node named a block that does not exist.
    pub blocks: Vec<BlockActivity>,
    /// By kind and item, until `select_arrivals` adds those of one block to `samples`.
    pub arrivals: BTreeMap<(SampleKind, Digest), ArrivalGroup>,
    /// Each with its count. `select_arrivals` keeps those of one block.
    offset_arrivals: Vec<(ArrivalKey, OffsetArrival, u32)>,
    pub samples: [Histogram; SampleKind::COUNT],
    pub counters: [u64; CounterKind::COUNT],
    pub audit: Option<PayloadAudit>,
}

impl SlotActivity {
    pub fn iter_signed_blocks(&self) -> impl Iterator<Item = &BlockActivity> {
        self.blocks.iter().filter(|block| {
            block.proposal.is_some()
                || block.is_certified()
                || !block.responders.is_empty()
                || !block.viewers.is_empty()
        })
    }

    /// Returns the block that the row describes: the saved one, or else the one with the most prevotes.
    pub fn find_main_block(&self, saved_id: Option<Digest>) -> Option<&BlockActivity> {
        match saved_id {
            // A power loss can erase every event that shows its signature.
            Some(id) => self.blocks.iter().find(|block| block.id == id),
            None => self.iter_signed_blocks().max_by_key(|block| block.prevoters.len()),
        }
    }

    /// Adds the arrivals of the main block, of its payload and of its proof to `samples`.
    pub fn select_arrivals(&mut self, record: Option<&Record>) {
        let Some(block) = self.find_main_block(record.and_then(|record| record.block_id)) else { return };
        let items = [Some(block.id), record.and_then(|record| record.payload_commitment).or(block.commitment)];
        for (&(kind, _), group) in self.arrivals.iter().filter(|((_, item), _)| items.contains(&Some(*item))) {
            self.samples[kind as usize].merge(&group.times);
        }
        self.offset_arrivals.retain(|(key, ..)| items.contains(&Some(key.item)));
    }

    /// Returns the number of arrivals of `kind` at each time, without injected clock offsets. Call after [`Self::select_arrivals`].
    pub fn count_arrivals_by_time(&self, kind: SampleKind, scale: BinScale) -> BTreeMap<Nanos, u64> {
        let mut counts = BTreeMap::<Nanos, u64>::new();
        for &(bin, count) in &self.samples[kind as usize].0 {
            *counts.entry(scale.get_time(bin)).or_default() += u64::from(count);
        }
        for &(_, arrival, count) in self.offset_arrivals.iter().filter(|(key, ..)| key.kind == kind) {
            let sample_count = counts.entry(scale.get_time(arrival.bin)).or_default();
            let count = u64::from(count).min(*sample_count);
            *sample_count -= count;
            *counts.entry(arrival.time).or_default() += count;
        }
        counts
    }

    /// Counts the viewers of the main block that reported its payload on time apart from their views. A validator can have
    /// dropped it since, or have frozen its view on a clock that was ahead. Call after [`Self::select_arrivals`].
    pub fn include_reported_payloads(&mut self, config: &Config, saved_id: Option<Digest>) {
        let first_late_bin = BinScale::new(config.timing.slot_duration).get_bin(config.timing.observation_deadline + 1);
        let on_time_count = self.samples[SampleKind::PayloadArrival as usize].count_up_to(first_late_bin - 1) as usize;
        if let Some(block) = self.blocks.iter_mut().find(|block| Some(block.id) == saved_id) {
            let viewer_count = (on_time_count + block.viewers.len()).saturating_sub(config.validator_count as usize);
            block.payload_on_time_count = block.payload_on_time_count.max(viewer_count);
            block.early_view_count = self.counters[CounterKind::EarlyViews as usize] as usize;
        }
    }

    /// Returns whether the slot has a signed block, and `validator` has reported no arrival of a proof.
    pub fn is_proof_arrival_pending(&self, validator: NodeId) -> bool {
        let mut proofs = self.arrivals.iter().filter(|(key, _)| key.0 == SampleKind::ProofArrival);
        self.iter_signed_blocks().next().is_some() && !proofs.any(|(_, group)| group.validators.contains(validator))
    }

    pub fn has_fault(&self, kinds: &[&str]) -> bool {
        self.fault_label.split('+').any(|kind| kinds.contains(&kind))
    }
}

#[derive(Default)]
pub(super) struct BlockActivity {
    pub id: Digest,
    /// The builder, and the time of the proposal.
    pub proposal: Option<(NodeId, Nanos)>,
    /// It replaces the slot's label.
    pub fault_label: Option<String>,
    commitment: Option<Digest>,
    /// Validators that prevoted or refused to. Only the first refusal of each counts.
    responders: Bitmap,
    pub prevoters: Bitmap,
    pub voters: Bitmap,
    /// Validators that froze any view.
    pub viewers: Bitmap,
    /// Those of them whose block arrived by the deadline, on their clocks.
    pub receivers: Bitmap,
    /// Validators that froze a `timely` view.
    pub timely: Bitmap,
    /// Those of `timely` that had no Byzantine fault then, and whose arrival times are all within the deadline.
    pub confirmed_timely: Bitmap,
    /// Validators that signed a `timely` observation, and had no Byzantine fault from its slot until its report.
    pub timely_observers: Bitmap,
    /// Validators that froze a view without having the payload by the deadline.
    viewers_without_payload: Bitmap,
    pub payload_on_time_count: usize,
    /// See [`CounterKind::EarlyViews`].
    pub early_view_count: usize,
    pub proof_on_time_count: usize,
    pub invalid_proof_count: usize,
    pub refusals: Vec<(PrevoteRefusal, Bitmap)>,
    milestones: Vec<(MilestoneKind, Nanos)>,
}

impl BlockActivity {
    pub fn is_certified(&self) -> bool {
        self.get_milestone_time(MilestoneKind::PrevoteCertificate).is_some() || !self.voters.is_empty()
    }

    /// Returns the validators whose refusal satisfies `is_listed`.
    pub fn list_refusers(&self, is_listed: impl Fn(PrevoteRefusal) -> bool) -> Bitmap {
        let refusals = self.refusals.iter().filter(|(refusal, _)| is_listed(*refusal));
        refusals.flat_map(|(_, validators)| validators.iter()).collect()
    }

    /// Returns the earliest true time of a milestone.
    pub fn get_milestone_time(&self, kind: MilestoneKind) -> Option<Nanos> {
        self.milestones.iter().find(|(known, _)| *known == kind).map(|&(_, time)| time)
    }
}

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
        let slow_clocks = self.conditions.slow_clocks.clone();
        let fast_clocks = self.fast_clocks.iter().flatten().flat_map(|(_, validators)| validators.iter()).collect();
        if let Some(activity) = self.get_activity(frame.slot) {
            (activity.slow_clocks, activity.fast_clocks) = (slow_clocks, fast_clocks);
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
        for (key, counts) in std::mem::take(&mut self.next_offset_arrivals) {
            if let Some(activity) = self.get_activity(key.slot) {
                activity.offset_arrivals.extend(counts.into_iter().map(|(arrival, count)| (key, arrival, count)));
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
                // A pause can delay the report of a Byzantine observation until after its fault.
                let is_honest = |node: &NodeId| {
                    self.nodes.get(node.as_usize()).is_some_and(|state| state.fault_slot < Some(statement.slot))
                };
                let observers: Bitmap = match statement.kind {
                    StatementKind::Observation(View::Timely) => honest_nodes.iter().filter(is_honest).collect(),
                    _ => Bitmap::default(),
                };
                let block = self.get_block_activity(statement.block)?;
                match statement.kind {
                    StatementKind::Prevote => {
                        block.prevoters.union_with(nodes);
                        block.responders.union_with(nodes);
                    }
                    StatementKind::Observation(View::Timely) => block.timely_observers.union_with(&observers),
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
