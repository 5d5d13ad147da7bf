//! Judges clients' retrievals. Wrong bytes are always a violation, and so is a failure of a node that could reach W
//! holders of the payload's shards. Overloaded links are named as a cause, and excuse nothing.
//!
//! A refusal is no violation, because other clients can cause it. Too many refusals leave the promise incomplete.

use super::failed_retrieval::{AuditedFailure, describe_failure};
use crate::{run_history::RunHistory, timeline::node::NodeState, verdict::PromiseResult, violation::ViolationKind};
use slotsim_recording::{CounterKind, DownlinkExcess, RetrievalAudit, RetrievalResult, ShardWrites, SlotBatch};
use slotsim_state::Saveable;
use slotsim_types::{NodeId, Slot};

const EXCUSED_RETRIEVALS: &str = "excused_retrievals";
/// No retrieval takes longer.
pub(crate) const MAX_RETRIEVAL_SLOTS: u64 = 16;
/// Availability is incomplete if a run ends with this many refusals after the last returned payload, or has this many
/// in all and more refusals than payloads. Failed connections count as refusals.
const MAX_REFUSAL_COUNT: u64 = 16;
/// It is also incomplete if this many payloads were saved beside a live run's client, and none was returned to it.
const MAX_UNRETURNED_PAYLOAD_COUNT: u64 = 64;
/// On the wall clock it is incomplete if the client was absent for this many payloads in all. If none
/// was returned, one suffices.
const MAX_UNSAMPLED_PAYLOAD_COUNT: u64 = 16;

#[derive(Default, Saveable)]
pub(super) struct Retrievals {
    /// The asked node and the payload's slot, for each failure of the latest batch whose audit is yet to come.
    pending_failures: Vec<(NodeId, Slot)>,
    /// The failures that are violations unless later batches show that their audits counted shards from after them.
    postponed_failures: Vec<AuditedFailure>,
    /// The `Entry::DownlinkCapacity` of the next audit.
    pub downlink_capacity: Option<u64>,
    /// The `Entry::DownlinkExcess` of the next audit.
    pub downlink_excess: Option<DownlinkExcess>,
    /// The recording has [`ShardWrites`].
    are_disks_ahead: bool,
    /// The last slot with a fault that drops or holds messages.
    disruption_slot: Option<Slot>,
    /// The last slot in which the clock of version 0.3.0 ran without some nodes. Its recording does not name them.
    forced_release_slot: Option<Slot>,
    /// The last slot in which a client got a payload.
    answer_slot: Option<Slot>,
    /// The refusals after that slot.
    refusal_count: u64,
    /// The failed connections to running nodes after that slot.
    connection_failure_count: u64,
    /// The returned payloads of the whole run.
    total_answer_count: u64,
    /// Its refusals and failed connections to running nodes.
    total_unanswered_count: u64,
    /// The live check had no client during the latest batch, or was too far behind the nodes to request their payloads.
    is_client_absent: bool,
    /// The payloads that were saved while the client could request them.
    requestable_payload_count: u64,
    /// The payloads of the scenario's slots that were checked without the client, and the first of those slots.
    unsampled_payload_count: u64,
    first_unsampled_slot: Option<Slot>,
}

impl Retrievals {
    pub fn check_retrievals(&mut self, run: &RunHistory, verdict: &mut PromiseResult, batch: &SlotBatch) {
        if batch.faults.iter_kinds().any(|kind| matches!(kind, "partition" | "delay" | "loss" | "pause")) {
            self.disruption_slot = Some(batch.slot);
        }
        if batch.counters.contains_key(&(batch.slot, CounterKind::ForcedReleases)) {
            self.forced_release_slot = Some(batch.slot);
        }
        for &(node, slot, result) in
            batch.retrievals.iter().filter(|(node, ..)| !run.timeline.byzantine.contains(*node))
        {
            let kind = if result == RetrievalResult::Refused { "refused_retrievals" } else { "client_retrievals" };
            if result != RetrievalResult::Unreachable {
                verdict.add_examined(kind, 1);
            }
            match result {
                RetrievalResult::Correct => {
                    self.answer_slot = Some(batch.slot);
                    self.total_answer_count += 1;
                }
                RetrievalResult::Refused => {
                    self.refusal_count += 1;
                    self.total_unanswered_count += 1;
                }
                RetrievalResult::Unreachable => {
                    let state = &run.timeline.nodes[node.as_usize()];
                    let is_explained = state.was_down_since(batch.slot - 1) || state.was_cut_off_since(batch.slot - 1);
                    self.connection_failure_count += u64::from(!is_explained);
                    self.total_unanswered_count += u64::from(!is_explained);
                }
                RetrievalResult::Failed | RetrievalResult::TimedOut => self.pending_failures.push((node, slot)),
                RetrievalResult::Wrong => {
                    let message = format!("{} returned a wrong payload to a client", run.describe_node(node));
                    verdict.add_violation(ViolationKind::WrongPayloadReturned, slot, message);
                }
            }
        }
        if self.answer_slot == Some(batch.slot) {
            (self.refusal_count, self.connection_failure_count) = (0, 0);
        }
    }

    /// Takes the client's reading of the clock from the `writes` of the next batch.
    pub fn update_client_presence(&mut self, run: &RunHistory, writes: &ShardWrites) {
        self.is_client_absent =
            writes.clock_slot.is_none_or(|slot| slot > run.timeline.next_batch_slot + MAX_RETRIEVAL_SLOTS / 2);
    }

    /// Counts the saved payload of `slot`. It is not requestable if the retention is so short that it can expire during a request.
    pub fn count_saved_payload(&mut self, run: &RunHistory, slot: Slot) {
        if self.is_client_absent && slot <= Slot(run.slot_count) {
            self.unsampled_payload_count += 1;
            self.first_unsampled_slot.get_or_insert(slot);
        }
        let can_expire = run.config.custody_retention_slots.is_some_and(|count| count < MAX_RETRIEVAL_SLOTS);
        self.requestable_payload_count += u64::from(!can_expire && !self.is_client_absent);
    }

    /// The audits of the disks do not show that a node returns a payload, so a live run also needs answers to its client.
    pub fn check_client_answers(&mut self, verdict: &mut PromiseResult) {
        let Retrievals { answer_slot, refusal_count, connection_failure_count, requestable_payload_count, .. } = *self;
        let lacks_answers = match answer_slot {
            Some(_) => refusal_count + connection_failure_count >= MAX_REFUSAL_COUNT,
            None => refusal_count > 0 || requestable_payload_count >= MAX_UNRETURNED_PAYLOAD_COUNT,
        };
        if lacks_answers {
            let message = format!(
                "no node returned a payload to the run's client from this slot on: {refusal_count} requests were refused, \
                 and {connection_failure_count} connections to running nodes failed"
            );
            verdict.add_missing_data(answer_slot.unwrap_or_default() + 1, message);
        } else if self.total_unanswered_count >= MAX_REFUSAL_COUNT.max(self.total_answer_count + 1) {
            let message = format!(
                "most requests of the run's client got no payload: {} were refused or could not connect, and {} succeeded",
                self.total_unanswered_count, self.total_answer_count
            );
            verdict.add_missing_data(Slot(1), message);
        }
    }

    /// The wall clock neither waits for the check nor has seeded retrievals, so a late check leaves payloads without a sample.
    pub fn check_unsampled_payloads(&self, verdict: &mut PromiseResult) {
        let Some(first_slot) = self.first_unsampled_slot else { return };
        let count = self.unsampled_payload_count;
        verdict.add_examined("unsampled_payloads", count);
        if count >= self.answer_slot.map_or(1, |_| MAX_UNSAMPLED_PAYLOAD_COUNT) {
            let message = format!(
                "the sample retrievals have gaps from this slot on: the coordinator was stopped or too far behind the nodes \
                 to sample {count} payloads"
            );
            verdict.add_missing_data(first_slot, message);
        }
    }

    pub fn check_failed_retrieval(&mut self, run: &RunHistory, verdict: &mut PromiseResult, audit: &RetrievalAudit) {
        let downlink_excess = self.downlink_excess.take();
        let (failures, downlink_capacity) = (&mut self.pending_failures, self.downlink_capacity.take());
        let Some(index) = failures.iter().position(|&failure| failure == (audit.node, audit.slot)) else { return };
        failures.remove(index);
        let failure = AuditedFailure::new(run, audit, downlink_capacity, downlink_excess);
        // A released node is paused in effect. It may be the asked one, or one that has no part in the failure.
        let is_undecidable = self.forced_release_slot >= Some(audit.first_slot);
        if !self.is_retrievable(run, audit.slot) || failure.describe_violation(run).is_none() {
            verdict.add_examined(EXCUSED_RETRIEVALS, 1);
        } else if is_undecidable {
            let name = run.describe_node(audit.node);
            let message = format!("{name} failed to return the payload while the clock ran without some nodes");
            verdict.add_missing_data(audit.slot, message);
        } else if self.are_disks_ahead {
            self.postponed_failures.push(failure);
        } else {
            add_audited_failure(run, verdict, &failure);
        }
    }

    /// Takes the `writes` of the next batch.
    pub fn apply_shard_writes(&mut self, run: &RunHistory, writes: &ShardWrites) {
        self.are_disks_ahead = true;
        self.postponed_failures.iter_mut().for_each(|failure| failure.apply_later_writes(run, writes));
    }

    /// Judges the postponed failures whose audits read the disks no later than in the current batch.
    pub fn check_postponed_failures(&mut self, run: &RunHistory, verdict: &mut PromiseResult) {
        let decided = self.postponed_failures.extract_if(.., |failure| failure.is_decided(run));
        decided.for_each(|failure| add_audited_failure(run, verdict, &failure));
    }

    pub fn finish_postponed_failures(&mut self, run: &RunHistory, verdict: &mut PromiseResult, has_all_batches: bool) {
        for failure in self.postponed_failures.drain(..) {
            if has_all_batches {
                add_audited_failure(run, verdict, &failure);
            } else {
                let message = "the run was interrupted before the audit of a failed retrieval was decided";
                verdict.add_missing_data(failure.slot, message.into());
            }
        }
    }

    /// Judges the failures that have no audit, as in a recording before version 3. Their holders, duration and links are
    /// unknown, so each is a violation if even the least favourable ones leave H holders, and otherwise missing data.
    pub fn check_unaudited_retrievals(&mut self, run: &RunHistory, verdict: &mut PromiseResult) {
        let first_slot = run.timeline.current_slot - MAX_RETRIEVAL_SLOTS;
        for (node, slot) in std::mem::take(&mut self.pending_failures) {
            let absent_stake = run.config.sum_stake(&run.timeline.list_validators(|_, state| {
                state.was_down_since(first_slot) || state.has_lost_disk_since(slot) || state.was_byzantine_since(slot)
            }));
            let could_answer = |state: &NodeState| !state.was_down_since(first_slot) && state.saved_slot >= slot;
            let could_retrieve = run.timeline.nodes.get(node.as_usize()).is_some_and(could_answer)
                && self.disruption_slot < Some(first_slot)
                && run.quorum >= absent_stake + run.holder_threshold;
            let failure = describe_failure(run, node);
            if !self.is_retrievable(run, slot) {
                verdict.add_examined(EXCUSED_RETRIEVALS, 1);
            } else if could_retrieve {
                let message =
                    format!("{failure}, with at most a third down{}", run.timeline.describe_overload(first_slot));
                verdict.add_violation(ViolationKind::RetrievalFailed, slot, message);
            } else {
                verdict.add_missing_data(slot, format!("{failure}, and the recording has no audit of its holders"));
            }
        }
    }

    fn is_retrievable(&self, run: &RunHistory, slot: Slot) -> bool {
        run.chain.get_proven_payload(slot).is_some() && run.is_retained(slot)
    }
}

fn add_audited_failure(run: &RunHistory, verdict: &mut PromiseResult, failure: &AuditedFailure) {
    match failure.describe_violation(run) {
        Some(message) => verdict.add_violation(ViolationKind::RetrievalFailed, failure.slot, message),
        None => verdict.add_examined(EXCUSED_RETRIEVALS, 1),
    }
}
