//! The delays that are compared with the delay bound. Each starts when an honest node first holds the data, so that the
//! time for which a builder holds it back is not the network's. Nor is the delay that hosts added, or a clock's error.

use crate::{attacks::AttackTally, slot_data::SlotData};
use slotsim_recording::{BinScale, MilestoneKind, SampleKind, get_percentile_rank, to_milliseconds};
use slotsim_types::{Availability, Bitmap, BlockRef, Nanos, NodeTimeBase, ProtocolTime};
use std::collections::{BTreeMap, BTreeSet};

/// The faults under which a block's builder is not an honest holder of its payload, and of its proof.
pub(crate) const PAYLOAD_FAULTS: [&str; 3] = ["withhold-payload", "withhold-shards", "withhold-block"];
pub(crate) const PROOF_FAULTS: [&str; 4] = ["withhold-proof", "split-view", "secret-proof", "withhold-block"];
/// The faults under which a builder can report a publication although nothing valid leaves it.
const UNSENT_PAYLOAD_FAULTS: [&str; 1] = ["vanish"];
const UNSENT_PROOF_FAULTS: [&str; 4] = ["vanish", "invalid-proof", "replay-proof", "bad-encoding"];

/// The validators that rank last in a row, by the kind of arrival.
pub(crate) type MissingReceivers = BTreeMap<SampleKind, Bitmap>;

/// The arrivals of the block, the payload and the proof of one slot, including those that are missing.
pub(crate) struct Deliveries<'a> {
    data: SlotData<'a>,
    /// When the first honest node held each, from the start of the slot.
    payload_start: Option<Nanos>,
    proof_start: Option<Nanos>,
    pub missing_receivers: MissingReceivers,
}

impl<'a> Deliveries<'a> {
    pub fn new(data: &SlotData<'a>, attacks: &AttackTally) -> Deliveries<'a> {
        use {MilestoneKind::*, SampleKind::*};
        let SlotData { run, slot, activity, block, .. } = *data;
        let [payload_release, proof_release] =
            [PayloadPublished, ProofPublished].map(|kind| data.get_milestone_offset(kind));
        let payload_start = match (activity.has_fault(&PAYLOAD_FAULTS), run.config.availability) {
            (false, _) => payload_release,
            (true, Availability::Full) => get_ranked_time(data, PayloadArrival, 1),
            // Validators that sample hold only shards, and the others can come only from the builder.
            (true, _) => None,
        };
        let proof_start =
            if activity.has_fault(&PROOF_FAULTS) { get_ranked_time(data, ProofArrival, 1) } else { proof_release };
        // The next block cancels an overdue proof (A7). That of an uncertified block may wait for a certificate (A8).
        let is_proof_overdue = data.is_proof_overdue() && block.is_certified();
        let items = [
            (BlockArrival, block.proposal.is_some(), &[][..]),
            (PayloadArrival, payload_start.or(payload_release).is_some(), &UNSENT_PAYLOAD_FAULTS),
            (ProofArrival, proof_start.or(proof_release).is_some() || is_proof_overdue, &UNSENT_PROOF_FAULTS),
        ];
        let sent_items = items.into_iter().filter(|&(kind, is_due, unsent_faults)| {
            // A late release is recorded only for an item that the builder sends, whatever its other faults.
            attacks.has_late_release(BlockRef { slot, id: block.id }, kind)
                || is_due && (activity.get_samples(kind).get_count() > 0 || !activity.has_fault(unsent_faults))
        });
        let missing_receivers = sent_items.map(|(kind, ..)| (kind, list_missing_receivers(data, kind))).collect();
        Deliveries { data: *data, payload_start, proof_start, missing_receivers }
    }

    /// Returns a percentile of the arrival times on the receivers' clocks.
    pub fn get_arrival_ms(&self, kind: SampleKind, percent: u64) -> Option<f64> {
        self.data.get_percentile(kind, self.count_missing(kind), percent).map(to_milliseconds)
    }

    pub fn get_payload_delay_ms(&self) -> Option<f64> {
        let (SlotData { run, slot, activity, clock_steps, .. }, kind) = (self.data, SampleKind::PayloadArrival);
        let (timing, host_delay) = (&run.config.timing, self.data.get_percentile(SampleKind::PayloadHostDelay, 0, 99));
        // A validator that samples reports arrivals only until its own deadline, which a fast clock reaches early.
        // The correction of a slow clock shortens that time too.
        let mut early_clocks = activity.fast_clocks.clone();
        let mut lead_times = BTreeMap::from_iter(activity.max_clock_offsets.iter().copied());
        let released_at = self.data.block.get_milestone_time(MilestoneKind::PayloadPublished);
        for (validator, skipped_time) in clock_steps.iter_skipped_times(&run.config, slot, released_at) {
            early_clocks.insert(validator);
            *lead_times.entry(validator).or_default() += skipped_time;
        }
        let (missing_count, report_end) = match run.config.availability {
            Availability::Full => (self.count_missing(kind), timing.slot_duration),
            _ => (self.count_missing_outside(kind, &early_clocks), timing.observation_deadline),
        };
        // The limit is the latest of those deadlines at which the p99 arrival was still missing.
        let is_missing_at = |&offset: &Nanos| {
            let faster_clocks = lead_times.iter().filter(|it| *it.1 > offset).map(|it| *it.0).collect();
            let count = self.count_missing_outside(kind, &faster_clocks);
            count > missing_count && self.get_delay_end(kind, count, 99).is_none()
        };
        let offsets = lead_times.values().filter(|_| missing_count < self.count_missing(kind));
        let offset = BTreeSet::from_iter(offsets.copied()).into_iter().find(is_missing_at);
        let early_deadline = offset.map(|offset| timing.observation_deadline.saturating_sub(offset));
        let early_limit =
            compute_delay_ms(self.payload_start, early_deadline, host_delay).filter(|&delay| self.exceeds_bound(delay));
        let delay = self.get_arrival_delay_ms(kind, missing_count, self.payload_start, report_end, host_delay);
        delay.into_iter().chain(early_limit).reduce(f64::max)
    }

    pub fn get_proof_delay_ms(&self) -> Option<f64> {
        let (kind, report_end) = (SampleKind::ProofArrival, self.data.run.config.timing.slot_duration);
        let host_delay = self.data.activity.host_delay.and_then(|delay| delay.proof_p99);
        self.get_arrival_delay_ms(kind, self.count_missing(kind), self.proof_start, report_end, host_delay)
    }

    pub fn get_vote_delay_ms(&self) -> Option<f64> {
        let quorum_time = match self.data.run.config.stakes {
            Some(_) => self.data.activity.quorum_vote_time,
            None => get_ranked_time(&self.data, SampleKind::VoteSent, self.data.run.quorum as u64),
        };
        compute_delay_ms(
            quorum_time,
            self.data.get_milestone_offset(MilestoneKind::VoteCertificate),
            self.data.get_percentile(SampleKind::VoteHostDelay, 0, 99),
        )
    }

    pub fn get_evidence_delay_ms(&self) -> Option<f64> {
        let SlotData { run, slot, activity, .. } = self.data;
        let proposer_offset = activity.candidate_offsets.get(&activity.get_proposer(run, slot)).copied().unwrap_or(0);
        let previous_deadline =
            run.config.get_observation_deadline::<NodeTimeBase>(slot - 1).to_protocol_time(proposer_offset);
        compute_delay_ms(
            activity.observation_request_time.or(Some(previous_deadline)).map(ProtocolTime::as_nanos),
            activity.evidence_times.first().map(|&(_, time)| time.as_nanos()),
            self.data.get_percentile(SampleKind::VoteHostDelay, 0, 99),
        )
    }

    /// A validator reports every arrival up to `report_end`. A missing p99 arrival is later than that and than all
    /// reported ones, which gives a lower limit of the delay. Within the bound that limit says nothing.
    fn get_arrival_delay_ms(
        &self,
        kind: SampleKind,
        missing_count: u64,
        start: Option<Nanos>,
        report_end: Nanos,
        host_delay: Option<Nanos>,
    ) -> Option<f64> {
        compute_delay_ms(start, self.get_delay_end(kind, missing_count, 99), host_delay).or_else(|| {
            compute_delay_ms(start, self.get_delay_end(kind, 0, 100).max(Some(report_end)), host_delay)
                .filter(|&delay| missing_count > 0 && self.exceeds_bound(delay))
        })
    }

    fn get_delay_end(&self, kind: SampleKind, missing_count: u64, percent: u64) -> Option<Nanos> {
        let count = self.data.activity.get_samples(kind).get_count() + missing_count;
        get_ranked_time(&self.data, kind, get_percentile_rank(count, percent))
    }

    fn exceeds_bound(&self, delay_ms: f64) -> bool {
        delay_ms > to_milliseconds(self.data.run.config.get_delay_bound())
    }

    fn count_missing(&self, kind: SampleKind) -> u64 {
        self.count_missing_outside(kind, &Bitmap::default())
    }

    fn count_missing_outside(&self, kind: SampleKind, excluded: &Bitmap) -> u64 {
        self.missing_receivers.get(&kind).map_or(0, |missing| missing.len() - missing.count_common(excluded)) as u64
    }
}

fn compute_delay_ms(start: Option<Nanos>, end: Option<Nanos>, host_delay: Option<Nanos>) -> Option<f64> {
    Some(to_milliseconds(end?.saturating_sub(start?).saturating_sub(host_delay.unwrap_or(0)).max(0)))
}

/// Returns the time of the `rank`-th sample of `kind`, counting from 1.
fn get_ranked_time(data: &SlotData, kind: SampleKind, rank: u64) -> Option<Nanos> {
    data.activity.find_true_time(kind, rank, BinScale::new(data.run.config.timing.slot_duration))
}

/// Returns the honest validators that ran or were paused throughout `slot` and reported no arrival of `kind`.
fn list_missing_receivers(data: &SlotData, kind: SampleKind) -> Bitmap {
    let SlotData { run, slot, activity, .. } = *data;
    let mut receivers = Bitmap::default();
    let groups = activity.arrivals.iter().filter(|(key, _)| key.0 == kind);
    groups.for_each(|(_, group)| receivers.union_with(&group.validators));
    // A recording before version 4 does not name the receivers.
    let is_unnamed = activity.samples[kind as usize].get_count() > receivers.len() as u64;
    if is_unnamed || receivers.len() == run.config.validator_count as usize {
        return Bitmap::default();
    }
    let has_view = |node| activity.blocks.iter().any(|block| block.viewers.contains(node));
    let is_proposer_absent = activity.find_proposer_absence(run, slot).is_some();
    let needs_view = kind != SampleKind::PayloadArrival || run.config.availability != Availability::Full;
    let mut deciders = Bitmap::default();
    activity.blocks.iter().for_each(|block| deciders.union_with(&block.list_deciders()));
    run.timeline.list_validators(|node, state| {
        !receivers.contains(node)
            && (!activity.absent_validators.contains(node) || activity.paused_validators.contains(node))
            && !state.was_byzantine_since(slot)
            && !state.was_unobserved_since(slot)
            // A validator reports nothing if its clock is in another slot, or the proposer stopped before sending the block.
            && (has_view(node) || !(run.timeline.clock_offset.contains(node) || is_proposer_absent))
            // With a clock that is behind, it can commit the next block before its deadline, and then freezes no view.
            // `clock_skew` alone can cause that, which shows in a validator that had a block by the prevote deadline.
            && (has_view(node) || !(needs_view && (activity.slow_clocks.contains(node) || deciders.contains(node))))
    })
}
