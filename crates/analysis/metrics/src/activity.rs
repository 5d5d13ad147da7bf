//! What the nodes did for one slot and its blocks.

use crate::reason::LossCause;
use slotsim_checker::RunHistory;
use slotsim_recording::{
    ArrivalGroup, ArrivalKey, BinScale, CounterKind, ExtremeArrivals, FailureKind, Histogram, HostDelay, MilestoneKind,
    OffsetArrival, SampleKind, SlotEconomics, find_rank,
};
use slotsim_spec::ProposerRules;
use slotsim_state::Saveable;
use slotsim_types::{Bitmap, Config, Digest, Nanos, NodeId, PrevoteRefusal, ProtocolTime, Record, Slot, Stake, View};
use std::collections::{BTreeMap, BTreeSet};

#[derive(Default, Saveable)]
pub(crate) struct SlotActivity {
    pub fault_label: String,
    /// `None` in a recording before version 4, whose blocks had their base value.
    pub economics: Option<SlotEconomics>,
    /// Of the unplanned failures whose outage includes the slot.
    pub failure_kinds: BTreeSet<FailureKind>,
    /// The candidates for proposer that were down or recovering. The saved chain decides which one was the proposer.
    pub absent_candidates: Vec<NodeId>,
    /// The candidates that were down when the previous slot began, and so sent no heartbeat (S3).
    pub silent_candidates: Vec<NodeId>,
    pub paused_candidates: Vec<NodeId>,
    pub down_validator_count: u32,
    /// Validators that were down, paused or recovering.
    pub absent_validators: Bitmap,
    /// Those of them that were only paused.
    pub paused_validators: Bitmap,
    /// Whether the validators that were not absent in the previous slot were no quorum.
    pub follows_absent_quorum: bool,
    /// When a candidate for proposer had evidence of a view of the parent, and a bid for the outcome for which a view
    /// stands. Both are in order of time.
    pub evidence_times: Vec<(View, ProtocolTime)>,
    pub bid_times: Vec<(View, ProtocolTime)>,
    /// The injected clock offsets of the candidates when evidence formed.
    pub candidate_offsets: BTreeMap<NodeId, Nanos>,
    /// Validators whose clock an injected offset had put behind.
    pub slow_clocks: Bitmap,
    /// Validators whose clock an injected offset had put ahead, and the highest offset of each.
    pub fast_clocks: Bitmap,
    pub max_clock_offsets: Vec<(NodeId, Nanos)>,
    pub host_delay: Option<HostDelay>,
    /// When the proposer requested the previous slot's observations, if it did so after their deadline (O5).
    pub observation_request_time: Option<ProtocolTime>,
    /// The slot during which an honest node first saved this one.
    pub saved_in_slot: Option<Slot>,
    /// More than one only if the proposer equivocated, or a Byzantine node named a block that does not exist.
    pub blocks: Vec<BlockActivity>,
    /// By kind and item, until `select_arrivals` adds those of one block to `samples`.
    pub arrivals: BTreeMap<(SampleKind, Digest), ArrivalGroup>,
    /// Each with its count. `select_arrivals` keeps those of one block.
    pub offset_arrivals: Vec<(ArrivalKey, OffsetArrival, u32)>,
    /// These replace `offset_arrivals` from recording version 6 on.
    pub extreme_arrivals: Vec<(ArrivalKey, ExtremeArrivals)>,
    /// The time of the Q-th vote of the first batch that had so many.
    pub quorum_vote_time: Option<Nanos>,
    pub samples: [Histogram; SampleKind::COUNT],
    pub counters: [u64; CounterKind::COUNT],
    /// Whether a prover reported its CPU time, which can be 0.
    pub has_prover_cpu_time: bool,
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

    /// Returns the block that the row describes: the saved one, or else the one that the most stake prevoted.
    pub fn find_main_block(&self, saved_id: Option<Digest>) -> Option<&BlockActivity> {
        match saved_id {
            // A power loss can erase every event that shows its signature.
            Some(id) => self.blocks.iter().find(|block| block.id == id),
            // A tie must not depend on the blocks' ids, which differ between the engines.
            None => self.iter_signed_blocks().max_by_key(|block| {
                let sets = [&block.prevoters, &block.responders, &block.viewers];
                let times = Vec::from_iter(block.milestones.iter().map(|&(_, time)| time));
                (block.prevote_stake, sets.map(|set| set.as_words()), block.proposal, times)
            }),
        }
    }

    /// Returns the id and the payload commitment of the main block.
    pub fn list_main_items(&self, record: Option<&Record>) -> Option<[Option<Digest>; 2]> {
        let block = self.find_main_block(record.and_then(|record| record.block_id))?;
        Some([Some(block.id), record.and_then(|record| record.payload_commitment).or(block.commitment)])
    }

    /// Adds the arrivals of the main block, of its payload and of its proof to `samples`. Returns those of the slot's other
    /// blocks, each with the index of its kind.
    pub fn select_arrivals(&mut self, record: Option<&Record>) -> Vec<(usize, Histogram)> {
        let Some(items) = self.list_main_items(record) else { return Vec::new() };
        for (&(kind, _), group) in self.arrivals.iter().filter(|((_, item), _)| items.contains(&Some(*item))) {
            self.samples[kind as usize].merge(&group.times);
        }
        self.offset_arrivals.retain(|(key, ..)| items.contains(&Some(key.item)));
        self.extreme_arrivals.retain(|(key, _)| items.contains(&Some(key.item)));
        let other_arrivals = self.arrivals.iter().filter(|((_, item), _)| !items.contains(&Some(*item)));
        other_arrivals.map(|(&(kind, _), group)| (kind as usize, group.times.clone())).collect()
    }

    /// Returns the true time of the `rank`-th sample of `kind`, counting from 1. It is exact for the Q-th vote, the first
    /// arrival, and the arrivals from the 99th percentile on. Call after [`Self::select_arrivals`].
    pub fn find_true_time(&self, kind: SampleKind, rank: u64, scale: BinScale) -> Option<Nanos> {
        let later_count = self.get_samples(kind).get_count().checked_sub(rank)?;
        let extremes = self.extreme_arrivals.iter().filter(|(key, _)| key.kind == kind).map(|(_, extremes)| extremes);
        let exact_time = if kind == SampleKind::VoteSent {
            self.quorum_vote_time
                .filter(|&time| Some(scale.get_bin(time)) == self.get_samples(kind).get_bin_at_rank(rank))
        } else if rank == 1 {
            extremes.map(|extremes| extremes.first_time).min()
        } else {
            let mut times = Vec::from_iter(extremes.flat_map(|extremes| extremes.last_times.iter().copied()));
            times.sort_unstable();
            times.into_iter().nth_back(later_count as usize)
        };
        exact_time.or_else(|| find_rank(self.count_arrivals_by_time(kind, scale), rank))
    }

    /// Returns the number of arrivals of `kind` at each time, without injected clock offsets.
    fn count_arrivals_by_time(&self, kind: SampleKind, scale: BinScale) -> BTreeMap<Nanos, u64> {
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
        let first_late_bin =
            BinScale::new(config.timing.slot_duration).get_bin(config.timing.get_payload_deadline() + 1);
        let on_time_count = self.samples[SampleKind::PayloadArrival as usize].count_up_to(first_late_bin - 1) as usize;
        if let Some(block) = self.blocks.iter_mut().find(|block| Some(block.id) == saved_id) {
            let viewer_count = (on_time_count + block.viewers.len()).saturating_sub(config.validator_count as usize);
            // The arrival times name no validators, so the further viewers count with the lowest stakes that they can have.
            let mut stakes = Vec::from_iter(block.viewers_without_payload.iter().map(|node| config.get_stake(node)));
            stakes.sort_unstable();
            let further_count = viewer_count.saturating_sub(block.payload_on_time_count);
            block.payload_on_time_stake += stakes.into_iter().take(further_count).sum::<Stake>();
            block.payload_on_time_count += further_count;
            block.early_view_stake =
                Stake::from(self.counters[CounterKind::EarlyViews as usize]) << config.get_stake_counter_shift();
        }
    }

    pub fn get_samples(&self, kind: SampleKind) -> &Histogram {
        &self.samples[kind as usize]
    }

    /// Iterates over the samples and the arrivals, each with the index of its kind.
    pub fn iter_histograms(&self) -> impl Iterator<Item = (usize, &Histogram)> {
        let arrivals = self.arrivals.iter().map(|(key, group)| (key.0 as usize, &group.times));
        self.samples.iter().enumerate().chain(arrivals)
    }

    pub fn get_proposer(&self, run: &RunHistory, slot: Slot) -> NodeId {
        let mut candidates = run.config.iter_proposer_candidates(slot);
        (run.chain.find_proposer(&run.config, slot))
            .or_else(|| candidates.find(|candidate| !self.silent_candidates.contains(candidate)))
            .unwrap_or_else(|| run.config.get_scheduled_proposer(slot))
    }

    pub fn is_proposer_down(&self, run: &RunHistory, slot: Slot) -> bool {
        self.absent_candidates.contains(&self.get_proposer(run, slot))
    }

    pub fn find_proposer_absence(&self, run: &RunHistory, slot: Slot) -> Option<LossCause> {
        if self.is_proposer_down(run, slot) {
            return Some(LossCause::ProposerDown);
        }
        self.paused_candidates.contains(&self.get_proposer(run, slot)).then_some(LossCause::ProposerPaused)
    }

    pub fn has_fault(&self, kinds: &[&str]) -> bool {
        self.fault_label.split('+').any(|kind| kinds.contains(&kind))
    }
}

#[derive(Default, Saveable)]
pub(crate) struct BlockActivity {
    pub id: Digest,
    /// The builder, and the time of the proposal.
    pub proposal: Option<(NodeId, ProtocolTime)>,
    /// It replaces the slot's label.
    pub fault_label: Option<String>,
    pub economics: Option<SlotEconomics>,
    pub commitment: Option<Digest>,
    /// Validators that prevoted or refused to. Only the first refusal of each counts.
    pub responders: Bitmap,
    pub prevoters: Bitmap,
    pub prevote_stake: Stake,
    pub voters: Bitmap,
    /// Validators that froze any view.
    pub viewers: Bitmap,
    /// Those of them whose block arrived by the deadline, on their clocks.
    pub receivers: Bitmap,
    /// Those of them whose block arrived after the prevote deadline. It is recorded only if the stakes are unequal.
    pub late_receivers: Bitmap,
    /// Validators that froze a `timely` view.
    pub timely: Bitmap,
    /// Validators that froze a view without having the payload by the deadline.
    pub viewers_without_payload: Bitmap,
    pub payload_on_time_count: usize,
    pub payload_on_time_stake: Stake,
    /// See [`CounterKind::EarlyViews`].
    pub early_view_stake: Stake,
    pub proof_on_time_count: usize,
    pub proof_on_time_stake: Stake,
    pub invalid_proof_count: usize,
    /// Of the views with a `RuleObjection`: to the payload, to the proof, and to neither by itself.
    pub payload_objection_stake: Stake,
    pub proof_objection_stake: Stake,
    pub other_objection_stake: Stake,
    pub refusals: Vec<(PrevoteRefusal, Bitmap)>,
    pub milestones: Vec<(MilestoneKind, ProtocolTime)>,
}

impl BlockActivity {
    pub fn is_certified(&self) -> bool {
        self.get_milestone_time(MilestoneKind::PrevoteCertificate).is_some() || !self.voters.is_empty()
    }

    /// Returns the stake whose views had the payload, and that whose views had the proof, early enough for the voting rule.
    pub fn sum_accepted_stakes(&self) -> (Stake, Stake) {
        (
            self.payload_on_time_stake - self.payload_objection_stake,
            self.proof_on_time_stake - self.proof_objection_stake,
        )
    }

    /// Returns the validators whose refusal satisfies `is_listed`.
    pub fn list_refusers(&self, is_listed: impl Fn(PrevoteRefusal) -> bool) -> Bitmap {
        let refusals = self.refusals.iter().filter(|(refusal, _)| is_listed(*refusal));
        refusals.flat_map(|(_, validators)| validators.iter()).collect()
    }

    /// Returns the validators that were able to sign, and applied the voting rules to the block by the prevote deadline.
    pub fn list_deciders(&self) -> Bitmap {
        let mut deciders = self
            .list_refusers(|refusal| !matches!(refusal, PrevoteRefusal::DeadlinePassed | PrevoteRefusal::Recovering));
        deciders.union_with(&self.prevoters);
        deciders
    }

    /// Returns the earliest true time of a milestone.
    pub fn get_milestone_time(&self, kind: MilestoneKind) -> Option<ProtocolTime> {
        self.milestones.iter().find(|(known, _)| *known == kind).map(|&(_, time)| time)
    }
}
