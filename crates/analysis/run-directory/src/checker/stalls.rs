//! Finds the stalls of finality, and the cause of each.

use super::Checker;
use crate::{SlotSet, Stall, StallCause, recording::Frame};
use slotsim_types::{Bitmap, Outcome, PrevoteRefusal, Record, Slot};
use std::collections::{BTreeMap, BTreeSet};

/// The first save is due in this slot.
const FIRST_SAVE_SLOT: Slot = Slot(2);

#[derive(Default)]
pub(super) struct Stalls {
    pub slots: SlotSet,
    /// One for each range of `slots`, also beyond those that `slots.ranges` lists.
    pub listed: Vec<Stall>,
    /// The highest saved slot at the end of the previous frame.
    saved_slot: Slot,
    /// The highest slot of the run that was saved with a block.
    last_block_slot: Slot,
    /// How many of the frames since the last save had each cause.
    cause_counts: BTreeMap<StallCause, u64>,
    fault_kinds: BTreeSet<String>,
    /// How many of `listed` have their final cause, and the causes in the frames of the others.
    confirmed_count: usize,
    frame_causes: BTreeMap<Slot, FrameCause>,
}

struct FrameCause {
    /// With the proposer that the chain had at that time.
    provisional: StallCause,
    if_proposer_is_up: StallCause,
}

/// Returns the most frequent cause, and among equals the first in the order of [`StallCause`].
fn find_main_cause(counts: &BTreeMap<StallCause, u64>) -> Option<StallCause> {
    counts.iter().rev().max_by_key(|&(_, count)| count).map(|(&cause, _)| cause)
}

impl Checker {
    pub(super) fn record_saved_block(&mut self, record: &Record) {
        if record.outcome != Outcome::Empty && record.slot.0 <= self.slot_count {
            self.stalls.last_block_slot = self.stalls.last_block_slot.max(record.slot);
        }
    }

    /// Adds `frame` to a stall if neither it nor the previous frame made progress.
    ///
    /// Clocks that are ahead can certify a block beyond the run, which saves all its remaining slots as empty. That is
    /// no progress: no block is saved for any of them.
    pub(super) fn update_stalls(&mut self, frame: &Frame, paused: &Bitmap) {
        self.confirm_stall_causes();
        let (slot, last_slot) = (frame.slot, Slot(self.slot_count));
        let previous_saved_slot = std::mem::replace(&mut self.stalls.saved_slot, self.saved_slot);
        let has_progress = self.saved_slot > previous_saved_slot && self.saved_slot <= last_slot.max(slot);
        let is_save_due = self.saved_slot < last_slot || (slot <= last_slot && self.stalls.last_block_slot < slot);
        if has_progress || !is_save_due || slot < FIRST_SAVE_SLOT {
            if std::mem::take(&mut self.stalls.cause_counts).values().sum::<u64>() == 1 {
                self.stalls.frame_causes.pop_last();
            }
            return self.stalls.fault_kinds.clear();
        }
        let if_proposer_is_up = self.find_stall_cause(frame, paused);
        let cause = self.include_proposer(slot, if_proposer_is_up).unwrap_or(if_proposer_is_up);
        self.stalls.frame_causes.insert(slot, FrameCause { provisional: cause, if_proposer_is_up });
        let Stalls { slots, listed, cause_counts, fault_kinds, .. } = &mut self.stalls;
        *cause_counts.entry(cause).or_default() += 1;
        fault_kinds.extend(frame.faults.iter_kinds().map(String::from));
        if cause_counts.values().sum::<u64>() < 2 {
            return;
        }
        slots.push(slot.0 - 1);
        slots.push(slot.0);
        if let Some((first_slot, last_slot)) = slots.last_range {
            let cause = find_main_cause(cause_counts).unwrap_or(cause);
            let faults = fault_kinds.iter().map(String::as_str).collect::<Vec<_>>().join("+");
            listed.truncate(slots.range_count as usize - 1);
            listed.push(Stall { first_slot, last_slot, cause, message: cause.to_string(), faults });
        }
    }

    /// Revises each stall that has ended once the chain covers it, because the chain decides who the proposers were (S3).
    fn confirm_stall_causes(&mut self) {
        let known_slot = self.chain.get_last_slot().min(self.current_slot - 2);
        while let Some(stall) = self.stalls.listed.get(self.stalls.confirmed_count)
            && stall.last_slot <= known_slot.0
        {
            let later_causes = self.stalls.frame_causes.split_off(&Slot(stall.last_slot + 1));
            let mut counts = BTreeMap::new();
            for (slot, cause) in std::mem::replace(&mut self.stalls.frame_causes, later_causes) {
                *counts
                    .entry(self.include_proposer(slot, cause.if_proposer_is_up).unwrap_or(cause.provisional))
                    .or_default() += 1;
            }
            let stall = &mut self.stalls.listed[self.stalls.confirmed_count];
            stall.cause = find_main_cause(&counts).unwrap_or(stall.cause);
            stall.message = stall.cause.to_string();
            self.stalls.confirmed_count += 1;
        }
    }

    /// Call before the row of `slot` becomes final, after which [`Self::confirm_stall_causes`] cannot see its proposer.
    pub(super) fn revise_frame_cause(&mut self, slot: Slot) {
        if let Some(&FrameCause { if_proposer_is_up, .. }) = self.stalls.frame_causes.get(&slot)
            && let Some(provisional) = self.include_proposer(slot, if_proposer_is_up)
        {
            self.stalls.frame_causes.insert(slot, FrameCause { provisional, if_proposer_is_up });
        }
    }

    /// Returns `cause`, unless the proposer of `slot` was absent or has refuted it; `None` if the row is final.
    fn include_proposer(&self, slot: Slot, cause: StallCause) -> Option<StallCause> {
        let activity = self.activities.get(&slot)?;
        // A block can follow the end of its slot, if its proposer is late or the clocks step back.
        let has_late_block =
            matches!(cause, StallCause::NoBlock | StallCause::BuildersDown | StallCause::BuildersWithoutState)
                && activity.find_main_block(None).is_some();
        let cause = if has_late_block { StallCause::NoQuorum } else { cause };
        let absence = self.find_proposer_absence(slot, activity);
        Some(if absence.is_some() { cause.min(StallCause::ProposersDown) } else { cause })
    }

    /// Returns the cause on the assumption that the proposer was up.
    fn find_stall_cause(&self, frame: &Frame, paused: &Bitmap) -> StallCause {
        let slot = frame.slot;
        let blocks_quorum = |count: usize| count + self.quorum > self.config.validator_count as usize;
        let is_absent =
            |node: slotsim_types::NodeId| self.nodes[node.as_usize()].is_absent(slot) || paused.contains(node);
        // Only clocks that are ahead save a slot before it has ended.
        let Some(activity) = self.activities.get(&slot).filter(|_| slot > self.saved_slot) else {
            return StallCause::ClocksAhead;
        };
        let (block, proposer) = (activity.find_main_block(None), self.get_proposer(slot, activity));
        let is_rule = |refusal| {
            matches!(
                refusal,
                PrevoteRefusal::OutcomeRejected | PrevoteRefusal::ShardMissing | PrevoteRefusal::ProofMissing
            )
        };
        let cannot_bid = |node| is_absent(node) || self.nodes[node.as_usize()].is_lagging;
        // `clock_skew` alone lets a validator sign for the next slot.
        let get_last_slot = |node| slot + u64::from(!self.clock_offset.contains(node));
        let slow_clocks = &self.conditions.slow_clocks;
        let are_clocks_behind = slow_clocks.contains(proposer) || blocks_quorum(slow_clocks.len());
        // On clocks that are behind, the bids and the block of this slot can follow after its end.
        let lacks_block = block.is_none() && !are_clocks_behind;
        if blocks_quorum(self.count_validators(|node, state| state.signed_slot > get_last_slot(node))) {
            StallCause::ClocksAhead
        } else if blocks_quorum(self.count_validators(|node, _| is_absent(node))) {
            StallCause::ValidatorsDown
        } else if lacks_block && self.config.iter_builders().all(is_absent) {
            StallCause::BuildersDown
        } else if lacks_block && self.config.iter_builders().all(cannot_bid) {
            StallCause::BuildersWithoutState
        } else if block.is_some_and(|block| blocks_quorum(block.list_refusers(is_rule).len())) {
            StallCause::BlocksRefused
        } else if frame.faults.iter_kinds().any(|kind| kind == "partition") {
            StallCause::Partition
        } else if are_clocks_behind {
            StallCause::ClocksBehind
        } else if frame.get_queue_drop_count() > Some(0) {
            StallCause::Overload
        } else if block.is_none() {
            StallCause::NoBlock
        } else {
            StallCause::NoQuorum
        }
    }
}
