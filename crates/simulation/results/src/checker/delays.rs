//! The delays that are compared with the delay bound. Each starts when an honest node first holds the data, so that the
//! time for which a builder holds it back is not the network's. Nor is the delay that hosts added.

use super::Checker;
use super::activity::{BlockActivity, SlotActivity};
use crate::SlotRow;
use crate::histogram::{BinScale, to_milliseconds};
use crate::recording::{MilestoneKind, SampleKind};
use slotsim_types::{Availability, Nanos, Slot};

/// The faults under which a block's builder is not an honest holder of its payload, and of its proof.
pub(super) const PAYLOAD_FAULTS: [&str; 1] = ["withhold-payload"];
const PROOF_FAULTS: [&str; 2] = ["withhold-proof", "split-view"];

impl Checker {
    /// Fills in the delay columns of `row`.
    pub(super) fn measure_delays(&self, row: &mut SlotRow, activity: &SlotActivity, block: &BlockActivity) {
        use {MilestoneKind::*, SampleKind::*};
        let (slot, scale) = (Slot(row.slot), BinScale::new(self.config.timing.slot_duration));
        let slot_start = self.config.get_slot_start(slot);
        let get_samples = |kind: SampleKind| &activity.samples[kind as usize];
        let get_ranked_time = |kind, rank| get_samples(kind).get_bin_at_rank(rank).map(|bin| scale.get_time(bin));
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
        row.payload_delay_ms = get_delay(payload_start, get_p99(PayloadArrival), get_p99(PayloadHostDelay));
        row.proof_delay_ms =
            get_delay(proof_start, get_p99(ProofArrival), activity.host_delay.and_then(|delay| delay.proof_p99));
        row.vote_delay_ms = get_delay(
            get_ranked_time(VoteSent, self.quorum as u64),
            get_offset(VoteCertificate),
            get_p99(VoteHostDelay),
        );
        let previous_deadline = slot_start - self.config.timing.slot_duration + self.config.timing.observation_deadline;
        row.evidence_delay_ms = get_delay(
            activity.observation_request_time.or(Some(previous_deadline)),
            activity.evidence_times.first().map(|&(_, time)| time),
            get_p99(VoteHostDelay),
        );
    }
}
