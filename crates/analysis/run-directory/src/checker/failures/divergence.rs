//! Marks the slots that an unplanned failure can change although its nodes have recovered.
//!
//! In a stall of the votes, the number of unsaved blocks decides when V8 and A10 apply, so one changed slot shifts all
//! later ones. Under `loss`, any message can decide a slot, and a failure changes for good which messages are sent.
//! Under `skip-absent`, another proposer collects other signers, which select another proposer two slots later (S2).
//! The first blocks after any stall depend on its tip: builders may have to execute it, or can omit its proof.
//! Under `omit-proof` and a weaker rule, each outcome depends on the previous one. Under `slow-disk`, a failure can discard or avoid an fsync.
//! Under `delay`, it matters which validators relay a proof, and the signers of the previous certificate select them.

use super::{Checker, OpenFailure, SlotActivity};
use crate::checker::validity::VIEW_MERGE;
use crate::{
    FailureKind,
    histogram::BinScale,
    recording::{Frame, MilestoneKind, SampleKind},
};
use slotsim_spec::stalls::is_long_stall;
use slotsim_types::{Bitmap, Nanos, NodeId, Slot};

/// A proposer collects prevotes for two slots after its own, and the votes follow.
pub(super) const CERTIFICATION_SLOTS: u64 = 3;
/// Under `skip-absent`, proposers can differ for this long after a failure. Any two quorums share a third of the validators,
/// so a difference survives each step of two slots with a probability of at most 2/3, and this many slots with about 10^-6.
const PROPOSER_DIVERGENCE_SLOTS: u64 = 72;

#[derive(Default)]
pub(super) struct Divergence {
    /// The latest frame of the current stall of the votes in which a certified block lacked its vote certificate.
    vote_stall_slot: Option<Slot>,
    /// The latest slots in which a failure, outside any such stall, restarted the proposer or too many voters for a quorum.
    interrupted_slots: Vec<Slot>,
    /// Whether `failure` was open during that stall.
    has_failed_in_stall: bool,
    /// Whether a `loss` is in force, or no slot was saved on time since it was.
    has_loss: bool,
    /// The last slot in which a failure can have changed the proposer under `skip-absent`.
    last_proposer_divergence_slot: Option<Slot>,
    /// Whether a fault or the deadline can affect such a proposer, or no slot was saved on time since it could.
    has_proposer_fault: bool,
    /// Whether no slot was saved on time since too few nodes could communicate in time to save a marked tip.
    has_marked_tip: bool,
    /// Whether an `omit-proof` applies to a marked tip, or no slot was saved on time since it did.
    has_omitted_proof: bool,
    /// Whether the proof relays that a marked block selects can decide a view, or no slot was saved on time since they could.
    has_relay_dependency: bool,
    /// The last slot in which an fsync that a failure has discarded or avoided can be pending in the undisturbed run.
    fsync_end_slot: Option<Slot>,
    /// Whether `fsync_end_slot` applied in the latest frame with a save, or since then.
    has_fsync_marks: bool,
    /// The failure that has ended last, to which the marks are attributed.
    failure: Option<OpenFailure>,
}

impl Divergence {
    pub fn add_ended_failure(&mut self, failure: OpenFailure) {
        if failure.first_report.kind != FailureKind::Stall {
            self.failure = Some(failure);
        }
    }
}

/// The times within a slot of its proof's release and of the last arrivals, which are at least `release_time`.
struct DeliveryTimes {
    release_time: Nanos,
    last_payload_time: Nanos,
    last_proof_time: Nanos,
    /// Twice the time that the block needed to reach every validator.
    max_shift: Nanos,
}

impl DeliveryTimes {
    /// Allows for the path through another relay, which has two hops from the proof's release.
    fn get_latest_proof_time(&self) -> Nanos {
        self.last_proof_time.max(self.release_time + self.max_shift)
    }
}

impl Checker {
    /// Returns whether a failure that can change later slots has ended.
    pub fn has_ended_failure(&self) -> bool {
        self.failures.divergence.failure.is_some()
    }

    /// Returns whether any earlier failure can have changed the slots that were unsaved during `frame`.
    /// `has_saved` is whether the saved slot advanced during `frame`, and `quorum_sides` are those of its partitions.
    pub(super) fn update_divergence(
        &mut self,
        frame: &Frame,
        has_saved: bool,
        quorum_sides: Option<&[Bitmap]>,
    ) -> bool {
        let (slot, is_impaired) = (self.get_chain_slot(), frame.faults.is_communication_impaired);
        if self.failures.divergence.vote_stall_slot.is_none() && self.has_failure_interrupted_votes(slot) {
            self.failures.divergence.interrupted_slots.push(slot);
        }
        self.failures.divergence.interrupted_slots.retain(|&block_slot| block_slot + CERTIFICATION_SLOTS >= slot);
        // The tip has its vote certificate, and is the first unsaved block.
        let activities = self.activities.range((self.saved_slot + 2).max(slot - CERTIFICATION_SLOTS)..);
        let are_votes_late = activities
            .take_while(|&(&block_slot, _)| is_impaired && block_slot < slot)
            .filter(|(block_slot, _)| !self.failures.divergence.interrupted_slots.contains(block_slot))
            .any(|(_, activity)| activity.find_main_block(None).is_some_and(|block| block.is_certified()));
        let has_failure = self.failures.open.iter().any(|failure| failure.first_report.kind != FailureKind::Stall);
        // A candidate is still absent while it recovers from a fault that has ended.
        let has_fault = !frame.faults.label.is_empty()
            || self.activities.get(&frame.slot).is_some_and(|activity| {
                activity.absent_candidates.iter().any(|&node| !self.failures.is_node_pending(node))
                    || self.is_near_deadline(frame.slot, activity)
            });

        let is_stopped = |node| self.is_node_down(node) || self.conditions.paused.contains(node);
        let is_blocked = self.is_progress_blocked(frame, quorum_sides.unwrap_or_default(), is_stopped);
        // A partition that leaves a quorum can still separate it from the builders.
        let may_be_blocked = self.is_progress_blocked(frame, &[], is_stopped);
        // Unlike a blocked slot, such a slot can have a block in the undisturbed run, so it is marked too.
        let is_stalled = !has_saved && self.is_certification_stalled(frame);
        let is_marked = |slot| self.activities.get(&slot).is_some_and(|it| !it.failure_kinds.is_empty());
        let is_tip_marked = is_marked(self.saved_slot + 1);
        let follows_marked_block = is_tip_marked || has_saved && is_marked(self.saved_slot);
        let omits_marked_proof = follows_marked_block && frame.faults.iter_kinds().any(|kind| kind == "omit-proof");
        // `view-merge` stalls behind the first timely proof, so the runs differ only while proofs can be late.
        let has_omitted_proof = omits_marked_proof
            && (self.config.voting_rule.name != VIEW_MERGE
                || frame.faults.iter_kinds().any(|kind| kind != "omit-proof"));
        let avoids_stall = omits_marked_proof
            && has_saved
            && [frame.slot - 1, frame.slot].into_iter().any(|slot| self.may_have_late_proof(slot));
        let has_relay_dependency = follows_marked_block && self.can_relays_decide_views(frame);
        // A recovering node omits fsyncs, and so does every node in a slot that saves nothing.
        // A slot that is empty for another reason does not renew the marks of these fsyncs.
        let is_slow = |node| self.find_last_fsync_slot(frame, std::iter::once(node)).is_some();
        let can_extend_marks = !self.failures.divergence.has_fsync_marks
            || self.is_progress_blocked(frame, &[], |node| {
                is_stopped(node) || is_slow(node) || self.byzantine.contains(node)
            });
        let affects_all_fsyncs = !has_saved && (is_tip_marked && can_extend_marks || has_failure);
        let is_recovering = |node| {
            self.failures
                .open
                .iter()
                .any(|it| it.first_report.kind != FailureKind::Stall && it.pending_nodes.contains(node))
        };
        let affected_nodes =
            self.fsync_end_slots.keys().copied().filter(|&node| affects_all_fsyncs || is_recovering(node));
        let last_fsync_slot = self.find_last_fsync_slot(frame, affected_nodes);

        let divergence = &mut self.failures.divergence;
        if has_failure && !self.config.proposer_selection.is_scheduled() {
            divergence.last_proposer_divergence_slot = Some(slot + PROPOSER_DIVERGENCE_SLOTS);
        }
        let has_proposer_fault = has_fault && Some(slot) <= divergence.last_proposer_divergence_slot;
        divergence.has_proposer_fault |= has_proposer_fault;
        if are_votes_late {
            divergence.vote_stall_slot = Some(frame.slot);
        }
        divergence.has_failed_in_stall |= has_failure && divergence.vote_stall_slot.is_some();
        let has_loss = frame.faults.iter_kinds().any(|kind| kind == "loss");
        divergence.has_loss |= has_loss;
        divergence.has_omitted_proof |= has_omitted_proof;
        divergence.has_relay_dependency |= has_relay_dependency;
        divergence.fsync_end_slot = divergence.fsync_end_slot.max(last_fsync_slot);
        divergence.has_fsync_marks = divergence.fsync_end_slot.is_some() || divergence.has_fsync_marks && !has_saved;
        let may_diverge = divergence.has_failed_in_stall
            || avoids_stall
            || divergence.has_loss
            || divergence.has_proposer_fault
            || (divergence.has_omitted_proof || divergence.has_relay_dependency) && !is_blocked
            || divergence.fsync_end_slot.is_some();
        divergence.has_marked_tip |= (may_be_blocked || is_stalled) && is_tip_marked;
        // An open failure marks the stalled slots that depend on its nodes.
        let is_stall_ending = divergence.has_marked_tip && !is_blocked && !(is_stalled && has_failure);
        if divergence.has_marked_tip
            && is_blocked
            && !may_diverge
            && let Some(failure) = &mut divergence.failure
        {
            // These slots are empty whatever the tip, unless they have an undecided block.
            failure.interruption_end_slot = slot + 1;
        }
        if self.saved_slot + 1 >= slot {
            divergence.has_marked_tip = false;
            divergence.has_omitted_proof = has_omitted_proof;
            divergence.has_relay_dependency = has_relay_dependency;
            divergence.fsync_end_slot.take_if(|end_slot| *end_slot < frame.slot);
            (divergence.has_loss, divergence.has_proposer_fault) = (has_loss, has_proposer_fault);
            // While the fault lasts, the undisturbed run may still be stalled, until V8 applies.
            if divergence
                .vote_stall_slot
                .is_some_and(|stall_slot| !is_impaired || is_long_stall(stall_slot, frame.slot))
            {
                (divergence.vote_stall_slot, divergence.has_failed_in_stall) = (None, false);
            }
        }
        may_diverge || is_stall_ending
    }

    /// Returns the last slot in which a slow fsync of one of `nodes` can be pending, unless that slot precedes `frame`.
    fn find_last_fsync_slot(&self, frame: &Frame, nodes: impl Iterator<Item = NodeId>) -> Option<Slot> {
        nodes.filter_map(|node| self.fsync_end_slots.get(&node).copied()).max().filter(|&slot| slot >= frame.slot)
    }

    /// Records the slow fsyncs that the unplanned restarts of `frame` discard.
    pub(in crate::checker) fn record_discarded_fsyncs(&mut self, frame: &Frame) {
        let end_slot = self.find_last_fsync_slot(frame, self.failures.iter_restarted_nodes());
        self.failures.divergence.fsync_end_slot = self.failures.divergence.fsync_end_slot.max(end_slot);
    }

    /// Returns whether `frame` has a timing fault or a slow fsync, and no block after the tip is certified.
    fn is_certification_stalled(&self, frame: &Frame) -> bool {
        let mut blocks = self.activities.range(self.saved_slot + 2..).flat_map(|(_, activity)| &activity.blocks);
        (frame.faults.iter_kinds().any(|kind| matches!(kind, "delay" | "clock-offset" | "slow-disk"))
            || self.find_last_fsync_slot(frame, self.fsync_end_slots.keys().copied()).is_some())
            && !blocks.any(|block| block.is_certified())
    }

    /// Returns whether `frame` has a `delay`, and a proof that the builder's retries through other relays may not deliver on time.
    fn can_relays_decide_views(&self, frame: &Frame) -> bool {
        let is_proof_fault = |kind| matches!(kind, "withhold-proof" | "split-view" | "prover-killer" | "slow-builder");
        let is_proof_late = |times: DeliveryTimes| {
            let latest_time = times.get_latest_proof_time();
            (times.release_time - times.max_shift..=latest_time).contains(&self.config.timing.observation_deadline)
        };
        let times = self.activities.get(&frame.slot).and_then(|activity| self.get_delivery_times(frame.slot, activity));
        frame.faults.iter_kinds().any(|kind| kind == "delay")
            && (frame.faults.iter_kinds().any(is_proof_fault) || times.is_some_and(is_proof_late))
    }

    /// Returns whether the block of another proposer could move the payload or the proof of `slot` across the deadline.
    fn is_near_deadline(&self, slot: Slot, activity: &SlotActivity) -> bool {
        self.get_delivery_times(slot, activity).is_some_and(|times| {
            let latest_time = times.last_payload_time.max(times.last_proof_time) + times.max_shift;
            (times.release_time - times.max_shift..=latest_time).contains(&self.config.timing.observation_deadline)
        })
    }

    /// Returns whether `slot` has a block whose proof is absent, late or near the deadline.
    fn may_have_late_proof(&self, slot: Slot) -> bool {
        let times = self.activities.get(&slot).and_then(|activity| self.get_delivery_times(slot, activity));
        times.is_some_and(|times| times.get_latest_proof_time() >= self.config.timing.observation_deadline)
    }

    /// Returns `None` if `slot` has no block.
    fn get_delivery_times(&self, slot: Slot, activity: &SlotActivity) -> Option<DeliveryTimes> {
        let (timing, scale) = (&self.config.timing, BinScale::new(self.config.timing.slot_duration));
        let get_last_arrival = |kind| {
            let groups = activity.arrivals.iter().filter(|(key, _)| key.0 == kind);
            groups.filter_map(|(_, group)| group.times.get_percentile(100)).max().map(|bin| scale.get_time(bin))
        };
        let release_time = match activity.find_main_block(None)?.get_milestone_time(MilestoneKind::ProofPublished) {
            Some(time) => time - self.config.get_slot_start(slot),
            None => timing.slot_duration,
        };
        // The builder starts when it has the block. Another proposer shifts that by at most its latency to this proposer,
        // which the last arrival of the block bounds. The factor allows for jitter.
        let max_shift = 2 * get_last_arrival(SampleKind::BlockArrival).unwrap_or(0);
        let [last_payload_time, last_proof_time] = [SampleKind::PayloadArrival, SampleKind::ProofArrival]
            .map(|kind| get_last_arrival(kind).map_or(release_time, |time| time.max(release_time)));
        Some(DeliveryTimes { release_time, last_payload_time, last_proof_time, max_shift })
    }

    /// Returns whether the unplanned restarts of the current frame suffice to prevent the vote certificate of `slot`.
    fn has_failure_interrupted_votes(&self, slot: Slot) -> bool {
        let restarts = self.failures.open.iter().filter(|failure| {
            let kind = failure.first_report.kind;
            failure.report_slot == self.current_slot && kind != FailureKind::Stall && !kind.is_repeated()
        });
        let validators: Bitmap =
            restarts.flat_map(|failure| failure.nodes.iter()).filter(|&node| self.config.is_validator(node)).collect();
        !validators.is_empty()
            && (self.quorum + validators.len() > self.config.validator_count as usize
                || self
                    .activities
                    .get(&slot)
                    .is_some_and(|activity| validators.contains(self.get_proposer(slot, activity))))
    }

    /// Marks the slots from `first_slot` on for the failure that has ended last.
    pub(super) fn mark_diverging_slots(&mut self, first_slot: Slot) {
        if let Some(mut failure) = self.failures.divergence.failure.take() {
            failure.first_unmarked_slot = failure.first_unmarked_slot.max(first_slot);
            self.extend_marks(&mut failure);
            self.failures.divergence.failure = Some(failure);
        }
    }
}
