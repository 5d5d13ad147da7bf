//! The delays that are compared with the delay bound. Each starts when an honest node first holds the data, so that the
//! time for which a builder holds it back is not the network's. Nor is the delay that hosts added, or a `clock-offset`.

use super::Checker;
use super::activity::{BlockActivity, SlotActivity};
use super::reasons::list_deciders;
use crate::SlotRow;
use crate::arrivals::{MissingArrivals, MissingReceivers};
use crate::histogram::{BinScale, find_rank, get_percentile_rank, to_milliseconds};
use crate::recording::{MilestoneKind, SampleKind};
use slotsim_types::{Availability, Bitmap, BlockRef, Nanos, NodeId, Slot};
use std::collections::BTreeSet;

/// The faults under which a block's builder is not an honest holder of its payload, and of its proof.
pub(super) const PAYLOAD_FAULTS: [&str; 1] = ["withhold-payload"];
const PROOF_FAULTS: [&str; 2] = ["withhold-proof", "split-view"];
/// The faults under which a builder can report a publication although nothing valid leaves it.
const UNSENT_PAYLOAD_FAULTS: [&str; 1] = ["vanish"];
const UNSENT_PROOF_FAULTS: [&str; 4] = ["vanish", "invalid-proof", "replay-proof", "bad-encoding"];
/// The faults that postpone an arrival, or its report, by any time.
const LATENCY_FAULTS: [&str; 2] = ["delay", "slow-disk"];

impl Checker {
    /// Counts the validators of [`Self::list_missing_receivers`] outside `excluded`.
    fn count_missing_arrivals(&self, slot: Slot, activity: &SlotActivity, kind: SampleKind, excluded: &Bitmap) -> u64 {
        self.list_missing_receivers(slot, activity, kind).subtract(excluded).len() as u64
    }

    /// Returns the honest validators that ran throughout `slot` and reported no arrival of `kind`. In an unmarked slot, these
    /// include its `restarted_validators`.
    fn list_missing_receivers(&self, slot: Slot, activity: &SlotActivity, kind: SampleKind) -> Bitmap {
        let mut receivers = Bitmap::default();
        let groups = activity.arrivals.iter().filter(|(key, _)| key.0 == kind);
        groups.for_each(|(_, group)| receivers.union_with(&group.validators));
        // A recording before version 4 does not name the receivers.
        let is_unnamed = activity.samples[kind as usize].get_count() > receivers.len() as u64;
        if is_unnamed || receivers.len() == self.config.validator_count as usize {
            return Bitmap::default();
        }
        let has_view = |node| activity.blocks.iter().any(|block| block.viewers.contains(node));
        let is_proposer_absent = self.find_proposer_absence(slot, activity).is_some();
        let needs_view = kind != SampleKind::PayloadArrival || self.config.availability != Availability::Full;
        let mut deciders = Bitmap::default();
        activity.blocks.iter().for_each(|block| deciders.union_with(&list_deciders(block)));
        self.list_validators(|node, state| {
            !receivers.contains(node)
                && (!activity.absent_validators.contains(node)
                    || activity.failure_kinds.is_empty() && activity.restarted_validators.contains(node))
                && !state.was_byzantine_since(slot)
                && !state.was_unobserved_since(slot)
                // A validator reports nothing if its clock is in another slot, or the proposer stopped before sending the block.
                && (has_view(node) || !(self.clock_offset.contains(node) || is_proposer_absent))
                // With a clock that is behind, it can commit the next block before its deadline, and then freezes no view.
                // `clock_skew` alone can cause that, which shows in a validator that had a block by the prevote deadline.
                && (has_view(node) || !(needs_view && (activity.slow_clocks.contains(node) || deciders.contains(node))))
        })
    }

    /// Returns the first slot whose row is not final, and whose published proof `validator` may still report in an undisturbed
    /// run. The end of its process discards the messages in transit to it, and the reports that wait for its fsync.
    pub(super) fn find_pending_arrival_slot(&self, validator: NodeId) -> Option<Slot> {
        let state = self.nodes.get(validator.as_usize()).filter(|_| self.config.is_validator(validator))?;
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
        let mut activities = self.activities.range(self.final_slot + 1..);
        activities.find(|&(&slot, activity)| is_pending(slot, activity)).map(|(&slot, _)| slot)
    }

    /// Fills in the arrival times and the delay columns of `row`.
    pub(super) fn measure_delays(
        &self,
        row: &mut SlotRow,
        activity: &SlotActivity,
        block: &BlockActivity,
    ) -> MissingReceivers {
        use {MilestoneKind::*, SampleKind::*};
        let (slot, scale) = (Slot(row.slot), BinScale::new(self.config.timing.slot_duration));
        let slot_start = self.config.get_slot_start(slot);
        let get_samples = |kind: SampleKind| &activity.samples[kind as usize];
        let get_ranked_time = |kind, rank| find_rank(activity.count_arrivals_by_time(kind, scale), rank);
        let get_delay_end = |kind, missing_count: u64, percent| {
            get_ranked_time(kind, get_percentile_rank(get_samples(kind).get_count() + missing_count, percent))
        };
        let get_p99 = |kind| get_samples(kind).get_percentile(99).map(|bin| scale.get_time(bin));
        let get_offset = |kind| block.get_milestone_time(kind).map(|time| time - slot_start);
        let get_delay = |start: Option<Nanos>, end: Option<Nanos>, host_delay: Option<Nanos>| {
            Some(to_milliseconds(end?.saturating_sub(start?).saturating_sub(host_delay.unwrap_or(0)).max(0)))
        };

        let payload_start = match (activity.has_fault(&PAYLOAD_FAULTS), self.config.availability) {
            (false, _) => get_offset(PayloadPublished),
            (true, Availability::Full) => get_ranked_time(PayloadArrival, 1),
            // Validators that sample hold only shards, and the others can come only from the builder.
            (true, _) => None,
        };
        let proof_start = if activity.has_fault(&PROOF_FAULTS) {
            get_ranked_time(ProofArrival, 1)
        } else {
            get_offset(ProofPublished)
        };
        let has_late_release = |kind| self.attacks.has_late_release(BlockRef { slot, id: block.id }, kind);
        let is_payload_due = payload_start.or(get_offset(PayloadPublished)).is_some();
        // The next block cancels an overdue proof (A7). That of an uncertified block may wait for a certificate (A8).
        let is_proof_due = proof_start.or(get_offset(ProofPublished)).is_some()
            || (get_offset(ProofOverdue).is_some() && block.is_certified());
        let mut missing_receivers = MissingReceivers::new();
        let mut count_missing = |kind, is_due: bool, unsent_faults: &[&str]| {
            // A late release is recorded only for an item that the builder sends, whatever its other faults.
            let is_sent = has_late_release(kind)
                || is_due && (get_samples(kind).get_count() > 0 || !activity.has_fault(unsent_faults));
            let validators =
                if is_sent { self.list_missing_receivers(slot, activity, kind) } else { Bitmap::default() };
            missing_receivers.entry((slot, kind)).or_insert(validators).len() as u64
        };
        let missing = MissingArrivals {
            block_count: count_missing(BlockArrival, block.proposal.is_some(), &[]),
            payload_count: count_missing(PayloadArrival, is_payload_due, &UNSENT_PAYLOAD_FAULTS),
            proof_count: count_missing(ProofArrival, is_proof_due, &UNSENT_PROOF_FAULTS),
        };
        let get_arrival = |kind, missing_count, percent| {
            get_samples(kind).get_censored_percentile(missing_count, percent).map(|bin| scale.get_time(bin))
        };
        [row.block_p50_ms, row.block_p99_ms] =
            [50, 99].map(|percent| get_arrival(BlockArrival, missing.block_count, percent).map(to_milliseconds));
        [row.payload_p10_ms, row.payload_p50_ms, row.payload_p90_ms, row.payload_p99_ms, row.payload_max_ms] =
            [10, 50, 90, 99, 100]
                .map(|percent| get_arrival(PayloadArrival, missing.payload_count, percent).map(to_milliseconds));
        [row.proof_p50_ms, row.proof_p99_ms] =
            [50, 99].map(|percent| get_arrival(ProofArrival, missing.proof_count, percent).map(to_milliseconds));

        // A validator reports every arrival up to `report_end`. A missing p99 arrival is later than that and than all
        // reported ones, which gives a lower limit of the delay. Within the bound that limit says nothing.
        let timing = &self.config.timing;
        let get_arrival_delay = |kind, missing_count, start, report_end: Nanos, host_delay| {
            get_delay(start, get_delay_end(kind, missing_count, 99), host_delay).or_else(|| {
                get_delay(start, get_delay_end(kind, 0, 100).max(Some(report_end)), host_delay)
                    .filter(|&delay| missing_count > 0 && delay > to_milliseconds(self.config.get_delay_bound()))
            })
        };
        let is_sampled = self.config.availability != Availability::Full;
        let payload_report_end = if is_sampled { timing.observation_deadline } else { timing.slot_duration };
        // A validator that samples reports arrivals only until its own deadline, which a fast clock reaches early.
        let missing_count = if is_sampled && missing.payload_count > 0 {
            self.count_missing_arrivals(slot, activity, PayloadArrival, &activity.fast_clocks)
        } else {
            missing.payload_count
        };
        let host_delay = get_p99(PayloadHostDelay);
        // The limit is the latest of those deadlines at which the p99 arrival was still missing.
        let is_missing_at = |&offset: &Nanos| {
            let faster_clocks = activity.max_clock_offsets.iter().filter(|it| it.1 > offset).map(|it| it.0).collect();
            let count = self.count_missing_arrivals(slot, activity, PayloadArrival, &faster_clocks);
            count > missing_count && get_delay_end(PayloadArrival, count, 99).is_none()
        };
        let offsets = activity.max_clock_offsets.iter().filter(|_| missing_count < missing.payload_count);
        let offset = BTreeSet::from_iter(offsets.map(|it| it.1)).into_iter().find(is_missing_at);
        let early_deadline = offset.map(|offset| timing.observation_deadline.saturating_sub(offset));
        let early_limit = get_delay(payload_start, early_deadline, host_delay)
            .filter(|&delay| delay > to_milliseconds(self.config.get_delay_bound()));
        let delay = get_arrival_delay(PayloadArrival, missing_count, payload_start, payload_report_end, host_delay);
        row.payload_delay_ms = delay.into_iter().chain(early_limit).reduce(f64::max);
        let proof_host_delay = activity.host_delay.and_then(|delay| delay.proof_p99);
        row.proof_delay_ms =
            get_arrival_delay(ProofArrival, missing.proof_count, proof_start, timing.slot_duration, proof_host_delay);
        // A recovering validator reports no view even if the items are on time, so its missing arrival gives no lower limit.
        for (kind, missing_count, delay) in [
            (PayloadArrival, missing.payload_count, &mut row.payload_delay_ms),
            (ProofArrival, missing.proof_count, &mut row.proof_delay_ms),
        ] {
            if !activity.restarted_validators.is_empty() && get_delay_end(kind, missing_count, 99).is_none() {
                let other_count = self.count_missing_arrivals(slot, activity, kind, &activity.restarted_validators);
                *delay = delay.filter(|_| get_delay_end(kind, other_count, 99).is_none());
            }
        }
        row.vote_delay_ms = get_delay(
            get_ranked_time(VoteSent, self.quorum as u64),
            get_offset(VoteCertificate),
            get_p99(VoteHostDelay),
        );
        let previous_deadline = slot_start - self.config.timing.slot_duration + self.config.timing.observation_deadline;
        let proposer_offset = activity.candidate_offsets.get(&NodeId(row.proposer)).copied().unwrap_or(0);
        row.evidence_delay_ms = get_delay(
            activity.observation_request_time.or(Some(previous_deadline.saturating_sub(proposer_offset))),
            activity.evidence_times.first().map(|&(_, time)| time),
            get_p99(VoteHostDelay),
        );
        missing_receivers
    }
}
