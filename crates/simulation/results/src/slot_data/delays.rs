//! The delays that are compared with the delay bound. Each starts when an honest node first holds the data, so that the
//! time for which a builder holds it back is not the network's. Nor is the delay that hosts added.

use super::SlotData;
use crate::histogram::to_milliseconds;
use crate::recording::{MilestoneKind::*, SampleKind::*};
use slotsim_types::{Availability, Nanos, ProtocolTimeBase};

/// The faults under which a block's builder is not an honest holder of its payload, and of its proof.
pub(crate) const PAYLOAD_FAULTS: [&str; 2] = ["withhold-payload", "withhold-shards"];
const PROOF_FAULTS: [&str; 2] = ["withhold-proof", "split-view"];
/// The faults under which the first validators to hold the payload, and the proof, are not honest either. The start of
/// the delay is then unknown.
const COALITION_PAYLOAD_FAULTS: [&str; 1] = ["withhold-block"];
const COALITION_PROOF_FAULTS: [&str; 2] = ["withhold-block", "secret-proof"];

impl SlotData<'_> {
    pub fn get_payload_delay_ms(&self) -> Option<f64> {
        let start = match (self.activity.has_fault(&PAYLOAD_FAULTS), self.config.availability) {
            _ if self.activity.has_fault(&COALITION_PAYLOAD_FAULTS) => None,
            (false, _) => self.get_milestone_offset(PayloadPublished),
            (true, Availability::Full) => self.get_time_at_rank(PayloadArrival, 1),
            // Validators that sample hold only shards, and the others can come only from the builder.
            (true, _) => None,
        };
        Some(compute_delay_ms(
            start?,
            self.get_percentile(PayloadArrival, 99)?,
            self.get_percentile(PayloadHostDelay, 99),
        ))
    }

    pub fn get_proof_delay_ms(&self) -> Option<f64> {
        let start = if self.activity.has_fault(&COALITION_PROOF_FAULTS) {
            None
        } else if self.activity.has_fault(&PROOF_FAULTS) {
            self.get_time_at_rank(ProofArrival, 1)
        } else {
            self.get_milestone_offset(ProofPublished)
        };
        let host_delay = self.activity.host_delay.and_then(|delay| delay.proof_p99);
        Some(compute_delay_ms(start?, self.get_percentile(ProofArrival, 99)?, host_delay))
    }

    pub fn get_vote_delay_ms(&self) -> Option<f64> {
        let start = self.get_time_at_rank(VoteSent, self.quorum as u64)?;
        Some(compute_delay_ms(
            start,
            self.get_milestone_offset(VoteCertificate)?,
            self.get_percentile(VoteHostDelay, 99),
        ))
    }

    pub fn get_evidence_delay_ms(&self) -> Option<f64> {
        let (timing, slot_start) = (&self.config.timing, self.config.get_slot_start::<ProtocolTimeBase>(self.number));
        let previous_deadline = timing.observation_deadline - timing.slot_duration;
        let start = self.activity.observation_request_time.map_or(previous_deadline, |time| time - slot_start);
        let end = self.activity.evidence_times.first()?.1 - slot_start;
        Some(compute_delay_ms(start, end, self.get_percentile(VoteHostDelay, 99)))
    }
}

fn compute_delay_ms(start: Nanos, end: Nanos, host_delay: Option<Nanos>) -> f64 {
    to_milliseconds(end.saturating_sub(start).saturating_sub(host_delay.unwrap_or(0)).max(0))
}
