//! Judges clients' retrievals. Wrong bytes are always a violation, and so is a failure of a node that could reach W
//! holders of the payload's shards. Overloaded links are named as a cause, and excuse nothing.
//!
//! A refusal is no violation, because other clients can cause it. Refusals without answers leave the promise incomplete.

use super::{Checker, describe_node, nodes::NodeState};
use crate::{
    RetrievalResult,
    recording::{CounterKind, Frame, RetrievalAudit, ShardWrites},
};
use slotsim_types::{NodeId, Slot};

/// Under message loss, the answers to one round of requests must reach W at this many standard deviations below their mean.
const ANSWER_DEVIATION_COUNT: f64 = 3.0;
/// No retrieval takes longer.
pub const MAX_RETRIEVAL_SLOTS: u64 = 16;
/// Availability is incomplete if a run ends with this many refusals after the last returned payload.
const MAX_REFUSAL_COUNT: u64 = 16;
/// It is also incomplete if this many payloads were saved beside a live run's client, and none was returned to it.
const MAX_UNRETURNED_PAYLOAD_COUNT: u64 = 64;

#[derive(Default)]
pub(super) struct Retrievals {
    /// The asked node and the payload's slot, for each failure of the latest frame whose audit is yet to come.
    pending_failures: Vec<(NodeId, Slot)>,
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
    /// The live check had no client during the latest frame, or was too far behind the nodes to request their payloads.
    is_client_absent: bool,
    /// The payloads that were saved while the client could request them.
    requestable_payload_count: u64,
}

impl Checker {
    pub(super) fn check_retrievals(&mut self, frame: &Frame) {
        if frame.faults.iter_kinds().any(|kind| matches!(kind, "partition" | "delay" | "loss" | "pause")) {
            self.retrievals.disruption_slot = Some(frame.slot);
        }
        if frame.counters.contains_key(&(frame.slot, CounterKind::ForcedReleases)) {
            self.retrievals.forced_release_slot = Some(frame.slot);
        }
        for &(node, slot, result) in frame.retrievals.iter().filter(|(node, ..)| !self.byzantine.contains(*node)) {
            let kind = if result == RetrievalResult::Refused { "refused_retrievals" } else { "client_retrievals" };
            if result != RetrievalResult::Unreachable {
                self.promises.availability.add_examined(kind, 1);
            }
            match result {
                RetrievalResult::Correct => self.retrievals.answer_slot = Some(frame.slot),
                RetrievalResult::Refused => self.retrievals.refusal_count += 1,
                RetrievalResult::Unreachable => {
                    let state = &self.nodes[node.as_usize()];
                    let is_explained = state.was_down_since(frame.slot - 1) || state.was_cut_off_since(frame.slot - 1);
                    self.retrievals.connection_failure_count += u64::from(!is_explained);
                }
                RetrievalResult::Failed | RetrievalResult::TimedOut => {
                    self.retrievals.pending_failures.push((node, slot))
                }
                RetrievalResult::Wrong => {
                    let message = format!("{} returned a wrong payload to a client", describe_node(&self.config, node));
                    self.promises.availability.add_violation(slot, message);
                }
            }
        }
        if self.retrievals.answer_slot == Some(frame.slot) {
            (self.retrievals.refusal_count, self.retrievals.connection_failure_count) = (0, 0);
        }
    }

    /// Takes the client's reading of the clock from the `writes` of the next frame.
    pub(super) fn update_client_presence(&mut self, writes: &ShardWrites) {
        self.retrievals.is_client_absent =
            writes.clock_slot.is_none_or(|slot| slot > self.next_frame_slot + MAX_RETRIEVAL_SLOTS / 2);
    }

    /// Counts a saved payload, unless the retention is so short that it can expire during a request.
    pub(super) fn count_requestable_payload(&mut self) {
        let can_expire = self.config.custody_retention_slots.is_some_and(|count| count < MAX_RETRIEVAL_SLOTS);
        self.retrievals.requestable_payload_count += u64::from(!can_expire && !self.retrievals.is_client_absent);
    }

    /// The audits of the disks do not show that a node returns a payload, so a live run also needs answers to its client.
    pub(super) fn check_client_answers(&mut self) {
        let Retrievals { answer_slot, refusal_count, connection_failure_count, requestable_payload_count, .. } =
            self.retrievals;
        let lacks_answers = match answer_slot {
            Some(_) => refusal_count + connection_failure_count >= MAX_REFUSAL_COUNT,
            None => refusal_count > 0 || requestable_payload_count >= MAX_UNRETURNED_PAYLOAD_COUNT,
        };
        if lacks_answers {
            let message = format!(
                "no node returned a payload to the run's client from this slot on: {refusal_count} requests were refused, \
                 and {connection_failure_count} connections to running nodes failed"
            );
            self.promises.availability.add_missing_data(answer_slot.unwrap_or_default() + 1, message);
        }
    }

    pub(super) fn check_failed_retrieval(&mut self, audit: &RetrievalAudit) {
        let failures = &mut self.retrievals.pending_failures;
        let Some(index) = failures.iter().position(|&failure| failure == (audit.node, audit.slot)) else { return };
        failures.remove(index);
        let is_cut_off = |node: NodeId| self.nodes[node.as_usize()].was_cut_off_since(audit.first_slot);
        let is_reachable = |&holder: &NodeId| {
            holder == audit.node
                || !(self.nodes[holder.as_usize()].was_byzantine_since(audit.first_slot)
                    || self.nodes[holder.as_usize()].was_down_since(audit.first_slot)
                    || is_cut_off(holder)
                    || is_cut_off(audit.node))
        };
        let probabilities =
            audit.holders.iter().filter(|(holder, _)| is_reachable(holder)).map(|&(_, probability)| probability);
        let mean: f64 = probabilities.clone().sum();
        let variance: f64 = probabilities.map(|probability| probability * (1.0 - probability)).sum();
        let reachable_count = (mean - ANSWER_DEVIATION_COUNT * variance.sqrt()) as usize;
        let circumstance = format!(
            "although it could reach {reachable_count} holders and needed {}{}",
            self.witness_threshold,
            self.describe_overload(audit.first_slot)
        );
        let could_retrieve = reachable_count >= self.witness_threshold;
        // A released node is paused in effect. It may be the asked one, or one that has no part in the failure.
        let is_undecidable = self.retrievals.forced_release_slot >= Some(audit.first_slot);
        if could_retrieve && is_undecidable && self.is_retrievable(audit.slot) {
            let name = describe_node(&self.config, audit.node);
            let message = format!("{name} failed to return the payload while the clock ran without some nodes");
            return self.promises.availability.add_missing_data(audit.slot, message);
        }
        self.add_failure(audit.node, audit.slot, could_retrieve.then_some(&circumstance));
    }

    /// Judges the failures that have no audit, as in a recording before version 3. Their holders, duration and links are
    /// unknown, so each is a violation only if even the least favourable ones leave W holders.
    pub(super) fn check_unaudited_retrievals(&mut self) {
        let first_slot = self.current_slot - MAX_RETRIEVAL_SLOTS;
        for (node, slot) in std::mem::take(&mut self.retrievals.pending_failures) {
            let absent_count = self.count_validators(|_, state| {
                state.was_down_since(first_slot) || state.has_lost_disk_since(slot) || state.was_byzantine_since(slot)
            });
            let could_answer = |state: &NodeState| !state.was_down_since(first_slot) && state.saved_slot >= slot;
            let could_retrieve = self.nodes.get(node.as_usize()).is_some_and(could_answer)
                && self.retrievals.disruption_slot < Some(first_slot)
                && self.quorum >= absent_count + self.witness_threshold;
            let circumstance = format!("with at most a third down{}", self.describe_overload(first_slot));
            self.add_failure(node, slot, could_retrieve.then_some(&circumstance));
        }
    }

    fn is_retrievable(&self, slot: Slot) -> bool {
        self.chain.get_proven_payload(slot).is_some() && self.is_retained(slot)
    }

    /// `circumstance` is `None` if the node could not reach W holders.
    fn add_failure(&mut self, node: NodeId, slot: Slot, circumstance: Option<&str>) {
        match circumstance.filter(|_| self.is_retrievable(slot)) {
            Some(circumstance) => {
                let name = describe_node(&self.config, node);
                let message =
                    format!("{name} failed to return the payload in slot {}, {circumstance}", self.current_slot);
                self.promises.availability.add_violation(slot, message);
            }
            None => self.promises.availability.add_examined("excused_retrievals", 1),
        }
    }
}
