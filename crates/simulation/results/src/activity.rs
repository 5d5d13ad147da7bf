//! What the nodes did for a slot whose row is not final.

use crate::{
    FailureKind,
    arrivals::ArrivalGroup,
    economics::SlotEconomics,
    histogram::Histogram,
    recording::{CounterKind, HostDelay, MilestoneKind, PayloadAudit, SampleKind, iter_fault_kinds},
};
use slotsim_types::{Bitmap, Digest, NodeId, PrevoteRefusal, ProtocolTime, Record, Slot, View};
use std::collections::{BTreeMap, BTreeSet};

#[derive(Default)]
pub(crate) struct SlotActivity {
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
    /// The validators that were Byzantine during the slot.
    pub byzantine: Bitmap,
    pub down_validator_count: u32,
    /// Validators that were down, paused or recovering.
    pub absent_validators: Bitmap,
    /// When a candidate for proposer had evidence of a view of the parent, and a bid for the outcome for which a view
    /// stands. Both are in order of time.
    pub evidence_times: Vec<(View, ProtocolTime)>,
    pub bid_times: Vec<(View, ProtocolTime)>,
    pub host_delay: Option<HostDelay>,
    /// When the proposer requested the previous slot's observations, if it did so after their deadline (O5).
    pub observation_request_time: Option<ProtocolTime>,
    /// The slot during which an honest node first saved this one.
    pub saved_in_slot: Option<Slot>,
    /// The slot during which a validator first froze a view. It is an earlier one if clocks are ahead.
    pub first_view_slot: Option<Slot>,
    /// The validators that were faulty at any time from then until the slot was saved.
    pub faulty_validators: Bitmap,
    /// More than one only if the proposer equivocated, or a Byzantine node named a block that does not exist.
    pub blocks: Vec<BlockActivity>,
    /// By kind and item, until `select_main_block` adds those of one block to `samples`.
    pub arrivals: BTreeMap<(SampleKind, Digest), ArrivalGroup>,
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
        let candidates = self.iter_signed_blocks().filter(|block| saved_id.is_none_or(|id| id == block.id));
        candidates.max_by_key(|block| block.prevoters.len())
    }

    /// Takes the fault label of the main block, and adds the arrivals of that block, its payload and its proof to `samples`.
    pub fn select_main_block(&mut self, record: Option<&Record>) {
        let Some(block) = self.find_main_block(record.and_then(|record| record.block_id)) else { return };
        let items = [Some(block.id), record.and_then(|record| record.payload_commitment).or(block.commitment)];
        if let Some(label) = block.fault_label.clone() {
            self.fault_label = label;
        }
        for (&(kind, _), group) in self.arrivals.iter().filter(|((_, item), _)| items.contains(&Some(*item))) {
            self.samples[kind as usize].merge(&group.times);
        }
    }

    pub fn has_fault(&self, kinds: &[&str]) -> bool {
        iter_fault_kinds(&self.fault_label).any(|kind| kinds.contains(&kind))
    }
}

#[derive(Default)]
pub(crate) struct BlockActivity {
    pub id: Digest,
    /// The builder, and the time of the proposal.
    pub proposal: Option<(NodeId, ProtocolTime)>,
    pub commitment: Option<Digest>,
    /// Replaces [`SlotActivity::fault_label`] if the row describes this block.
    pub fault_label: Option<String>,
    /// Validators that prevoted or refused to. Only the first refusal of each counts.
    pub responders: Bitmap,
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
    /// Validators that signed a `timely` observation while they had no Byzantine fault.
    pub timely_observers: Bitmap,
    /// Validators that froze a view without having the payload by the deadline.
    pub viewers_without_payload: Bitmap,
    pub payload_on_time_count: usize,
    pub proof_on_time_count: usize,
    pub invalid_proof_count: usize,
    pub refusals: Vec<(PrevoteRefusal, Bitmap)>,
    pub milestones: Vec<(MilestoneKind, ProtocolTime)>,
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

    /// Returns the validators that regarded the payload as available at the deadline; `None` unless its builder released
    /// a part of it, from which it cannot be rebuilt.
    pub fn list_false_acceptors(&self) -> Option<Bitmap> {
        self.get_milestone_time(MilestoneKind::PayloadPartlyReleased)?;
        let is_rebuildable = self.get_milestone_time(MilestoneKind::PayloadRebuildable).is_some();
        (!is_rebuildable).then(|| self.viewers.subtract(&self.viewers_without_payload))
    }

    /// Returns the earliest true time of a milestone.
    pub fn get_milestone_time(&self, kind: MilestoneKind) -> Option<ProtocolTime> {
        self.milestones.iter().find(|(known, _)| *known == kind).map(|&(_, time)| time)
    }
}
