//! Marks the slots that an unplanned failure can change although its nodes have recovered.
//!
//! In a stall of the votes, the number of unsaved blocks decides when V8 and A10 apply, so one changed slot shifts all
//! later ones. Under `loss`, any message can decide a slot, and a failure changes for good which messages are sent.
//! Under `skip-absent`, another proposer collects other signers, which select another proposer two slots later (S2).
//! The first blocks after any stall depend on its tip: builders may have to execute it, or can omit its proof.
//! Under `omit-proof` and a weaker rule, each outcome depends on the previous one. Under `slow-disk`, a failure can discard or avoid an fsync.
//! Under `delay`, it matters which validators relay a proof, and the signers of the previous certificate select them.

use crate::{
    activity::SlotActivity,
    marks::state::{CERTIFICATION_SLOTS, Marker},
};
use slotsim_checker::VIEW_MERGE;
use slotsim_recording::{BinScale, FailureKind, MilestoneKind, SampleKind, SlotBatch};
use slotsim_spec::stalls::is_long_stall;
use slotsim_types::{Bitmap, Nanos, NodeId, Slot};

/// Under `skip-absent`, proposers can differ for this long after a failure. Any two quorums share a third of the validators,
/// so a difference survives each step of two slots with a probability of at most 2/3, and this many slots with about 10^-6.
const PROPOSER_DIVERGENCE_SLOTS: u64 = 72;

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

impl Marker<'_> {
    /// Returns whether any earlier failure can have changed the slots that were unsaved during `batch`.
    /// `has_saved` is whether the saved slot advanced during `batch`, and `quorum_sides` are those of its partitions.
    pub fn update_divergence(&mut self, batch: &SlotBatch, has_saved: bool, quorum_sides: Option<&[Bitmap]>) -> bool {
        let (slot, is_impaired) = (self.get_chain_slot(), batch.faults.is_communication_impaired);
        if self.marks.divergence.vote_stall_slot.is_none() && self.has_failure_interrupted_votes(slot) {
            self.marks.divergence.interrupted_slots.push(slot);
        }
        self.marks.divergence.interrupted_slots.retain(|&block_slot| block_slot + CERTIFICATION_SLOTS >= slot);
        // The tip has its vote certificate, and is the first unsaved block.
        let activities = self.activities.slots.range((self.run.chain.saved_slot + 2).max(slot - CERTIFICATION_SLOTS)..);
        let are_votes_late = activities
            .take_while(|&(&block_slot, _)| is_impaired && block_slot < slot)
            .filter(|(block_slot, _)| !self.marks.divergence.interrupted_slots.contains(block_slot))
            .any(|(_, activity)| activity.find_main_block(None).is_some_and(|block| block.is_certified()));
        let has_failure = self.marks.open.iter().any(|failure| failure.first_report.kind != FailureKind::Stall);
        // A candidate is still absent while it recovers from a fault that has ended.
        let has_fault = !batch.faults.label.is_empty()
            || self.activities.slots.get(&batch.slot).is_some_and(|activity| {
                activity.absent_candidates.iter().any(|&node| !self.marks.is_node_pending(node))
                    || self.is_near_deadline(batch.slot, activity)
            });

        let is_stopped = |node| self.is_node_down(node) || self.run.timeline.conditions.paused.contains(node);
        let is_blocked = self.is_progress_blocked(batch, quorum_sides.unwrap_or_default(), is_stopped);
        // A partition that leaves a quorum can still separate it from the builders.
        let may_be_blocked = self.is_progress_blocked(batch, &[], is_stopped);
        // Unlike a blocked slot, such a slot can have a block in the undisturbed run, so it is marked too.
        let is_stalled = !has_saved && self.is_certification_stalled(batch);
        let is_marked = |slot| self.activities.slots.get(&slot).is_some_and(|it| !it.failure_kinds.is_empty());
        let is_tip_marked = is_marked(self.run.chain.saved_slot + 1);
        let follows_marked_block = is_tip_marked || has_saved && is_marked(self.run.chain.saved_slot);
        let omits_marked_proof = follows_marked_block && batch.faults.has_kind("omit-proof");
        // `view-merge` stalls behind the first timely proof, so the runs differ only while proofs can be late.
        let has_omitted_proof = omits_marked_proof
            && (self.run.config.voting_rule.name != VIEW_MERGE
                || batch.faults.iter_kinds().any(|kind| kind != "omit-proof"));
        let avoids_stall = omits_marked_proof
            && has_saved
            && [batch.slot - 1, batch.slot].into_iter().any(|slot| self.may_have_late_proof(slot));
        let has_relay_dependency = follows_marked_block && self.can_relays_decide_views(batch);
        // A recovering node omits fsyncs, and so does every node in a slot that saves nothing.
        // A slot that is empty for another reason does not renew the marks of these fsyncs.
        let is_slow = |node| self.find_last_fsync_slot(batch, std::iter::once(node)).is_some();
        let can_extend_marks = !self.marks.divergence.has_fsync_marks
            || self.is_progress_blocked(batch, &[], |node| {
                is_stopped(node) || is_slow(node) || self.run.timeline.byzantine.contains(node)
            });
        let affects_all_fsyncs = !has_saved && (is_tip_marked && can_extend_marks || has_failure);
        let is_recovering = |node| {
            self.marks
                .open
                .iter()
                .any(|it| it.first_report.kind != FailureKind::Stall && it.pending_nodes.contains(node))
        };
        let affected_nodes =
            self.run.timeline.fsync_end_slots.keys().copied().filter(|&node| affects_all_fsyncs || is_recovering(node));
        let last_fsync_slot = self.find_last_fsync_slot(batch, affected_nodes);

        let divergence = &mut self.marks.divergence;
        if has_failure && !self.run.config.proposer_selection.is_scheduled() {
            divergence.last_proposer_divergence_slot = Some(slot + PROPOSER_DIVERGENCE_SLOTS);
        }
        let has_proposer_fault = has_fault && Some(slot) <= divergence.last_proposer_divergence_slot;
        divergence.has_proposer_fault |= has_proposer_fault;
        if are_votes_late {
            divergence.vote_stall_slot = Some(batch.slot);
        }
        divergence.has_failed_in_stall |= has_failure && divergence.vote_stall_slot.is_some();
        let has_loss = batch.faults.has_kind("loss");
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
        if self.run.chain.saved_slot + 1 >= slot {
            divergence.has_marked_tip = false;
            divergence.has_omitted_proof = has_omitted_proof;
            divergence.has_relay_dependency = has_relay_dependency;
            divergence.fsync_end_slot.take_if(|end_slot| *end_slot < batch.slot);
            (divergence.has_loss, divergence.has_proposer_fault) = (has_loss, has_proposer_fault);
            // While the fault lasts, the undisturbed run may still be stalled, until V8 applies.
            if divergence
                .vote_stall_slot
                .is_some_and(|stall_slot| !is_impaired || is_long_stall(stall_slot, batch.slot))
            {
                (divergence.vote_stall_slot, divergence.has_failed_in_stall) = (None, false);
            }
        }
        may_diverge || is_stall_ending
    }

    /// Returns the last slot in which a slow fsync of one of `nodes` can be pending, unless that slot precedes `batch`.
    fn find_last_fsync_slot(&self, batch: &SlotBatch, nodes: impl Iterator<Item = NodeId>) -> Option<Slot> {
        nodes
            .filter_map(|node| self.run.timeline.fsync_end_slots.get(&node).copied())
            .max()
            .filter(|&slot| slot >= batch.slot)
    }

    /// Records the slow fsyncs that the unplanned restarts of `batch` discard.
    pub fn record_discarded_fsyncs(&mut self, batch: &SlotBatch) {
        let end_slot = self.find_last_fsync_slot(batch, self.marks.iter_restarted_nodes());
        self.marks.divergence.fsync_end_slot = self.marks.divergence.fsync_end_slot.max(end_slot);
    }

    /// Returns whether `batch` has a timing fault or a slow fsync, and no block after the tip is certified.
    fn is_certification_stalled(&self, batch: &SlotBatch) -> bool {
        let mut blocks =
            self.activities.slots.range(self.run.chain.saved_slot + 2..).flat_map(|(_, activity)| &activity.blocks);
        (batch.faults.iter_kinds().any(|kind| matches!(kind, "delay" | "clock-offset" | "slow-disk"))
            || self.find_last_fsync_slot(batch, self.run.timeline.fsync_end_slots.keys().copied()).is_some())
            && !blocks.any(|block| block.is_certified())
    }

    /// Returns whether `batch` has a `delay`, and a proof that the builder's retries through other relays may not deliver on time.
    fn can_relays_decide_views(&self, batch: &SlotBatch) -> bool {
        let is_proof_fault = |kind| matches!(kind, "withhold-proof" | "split-view" | "prover-killer" | "slow-builder");
        let is_proof_late = |times: DeliveryTimes| {
            let latest_time = times.get_latest_proof_time();
            (times.release_time - times.max_shift..=latest_time).contains(&self.run.config.timing.observation_deadline)
        };
        let times =
            self.activities.slots.get(&batch.slot).and_then(|activity| self.get_delivery_times(batch.slot, activity));
        batch.faults.has_kind("delay")
            && (batch.faults.iter_kinds().any(is_proof_fault) || times.is_some_and(is_proof_late))
    }

    /// Returns whether the block of another proposer could move the payload or the proof of `slot` across the deadline.
    fn is_near_deadline(&self, slot: Slot, activity: &SlotActivity) -> bool {
        self.get_delivery_times(slot, activity).is_some_and(|times| {
            let latest_time = times.last_payload_time.max(times.last_proof_time) + times.max_shift;
            (times.release_time - times.max_shift..=latest_time).contains(&self.run.config.timing.observation_deadline)
        })
    }

    /// Returns whether `slot` has a block whose proof is absent, late or near the deadline.
    fn may_have_late_proof(&self, slot: Slot) -> bool {
        let times = self.activities.slots.get(&slot).and_then(|activity| self.get_delivery_times(slot, activity));
        times.is_some_and(|times| times.get_latest_proof_time() >= self.run.config.timing.observation_deadline)
    }

    /// Returns `None` if `slot` has no block.
    fn get_delivery_times(&self, slot: Slot, activity: &SlotActivity) -> Option<DeliveryTimes> {
        let (timing, scale) = (&self.run.config.timing, BinScale::new(self.run.config.timing.slot_duration));
        let get_last_arrival = |kind| {
            let groups = activity.arrivals.iter().filter(|(key, _)| key.0 == kind);
            groups.filter_map(|(_, group)| group.times.get_percentile(100)).max().map(|bin| scale.get_time(bin))
        };
        let release_time = match activity.find_main_block(None)?.get_milestone_time(MilestoneKind::ProofPublished) {
            Some(time) => time - self.run.config.get_slot_start(slot),
            None => timing.slot_duration,
        };
        // The builder starts when it has the block. Another proposer shifts that by at most its latency to this proposer,
        // which the last arrival of the block bounds. The factor allows for jitter.
        let max_shift = 2 * get_last_arrival(SampleKind::BlockArrival).unwrap_or(0);
        let [last_payload_time, last_proof_time] = [SampleKind::PayloadArrival, SampleKind::ProofArrival]
            .map(|kind| get_last_arrival(kind).map_or(release_time, |time| time.max(release_time)));
        Some(DeliveryTimes { release_time, last_payload_time, last_proof_time, max_shift })
    }

    /// Returns whether the unplanned restarts of the current batch suffice to prevent the vote certificate of `slot`.
    fn has_failure_interrupted_votes(&self, slot: Slot) -> bool {
        let restarts = self.marks.open.iter().filter(|failure| {
            let kind = failure.first_report.kind;
            failure.report_slot == self.run.timeline.current_slot && kind != FailureKind::Stall && !kind.is_repeated()
        });
        let validators: Bitmap = restarts
            .flat_map(|failure| failure.nodes.iter())
            .filter(|&node| self.run.config.is_validator(node))
            .collect();
        !validators.is_empty()
            && (self.run.quorum + validators.len() > self.run.config.validator_count as usize
                || self
                    .activities
                    .slots
                    .get(&slot)
                    .is_some_and(|activity| validators.contains(activity.get_proposer(self.run, slot))))
    }
}
