//! Finds the stalls of finality, and the cause of each.

use crate::activities::Activities;
use serde::{Deserialize, Serialize};
use slotsim_checker::{RunHistory, SlotSet};
use slotsim_recording::{Action, SlotBatch};
use slotsim_state::Saveable;
use slotsim_types::{Bitmap, Outcome, PrevoteRefusal, Slot};
use std::collections::{BTreeMap, BTreeSet};

/// The first save is due in this slot.
const FIRST_SAVE_SLOT: Slot = Slot(2);

/// Two or more consecutive slots during which no block was saved.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, Saveable)]
pub struct Stall {
    pub first_slot: u64,
    pub last_slot: u64,
    /// The cause in most of those slots.
    pub cause: StallCause,
    /// `cause` in words.
    pub message: String,
    /// The kinds of the faults that were injected meanwhile, joined by `+`.
    pub faults: String,
}

/// A slot of a stall has the first of these that applies.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, Saveable)]
#[serde(rename_all = "kebab-case")]
pub enum StallCause {
    ClocksAhead,
    ValidatorsDown,
    BuildersDown,
    BuildersWithoutState,
    BlocksRefused,
    ProposersDown,
    Partition,
    ClocksBehind,
    Overload,
    NoBlock,
    NoQuorum,
}

impl std::fmt::Display for StallCause {
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        formatter.write_str(match self {
            StallCause::ClocksAhead => {
                "validators whose clocks were ahead had signed for a future slot, and cannot sign for an earlier one"
            }
            StallCause::ValidatorsDown => "more than a third of the validators were down, paused or recovering",
            StallCause::BuildersDown => "every builder was down or paused",
            StallCause::BuildersWithoutState => "no running builder had the execution state that a bid needs",
            StallCause::BlocksRefused => "the voting rules made more than a third of the validators refuse the blocks",
            StallCause::ClocksBehind => {
                "the clocks of the proposers, or of more than a third of the validators, were behind"
            }
            StallCause::Overload => "links were overloaded, and their queues dropped messages",
            StallCause::Partition => "the network was partitioned",
            StallCause::ProposersDown => "the proposers were down, paused or recovering",
            StallCause::NoBlock => "the proposers were up and proposed no block",
            StallCause::NoQuorum => "the proposed blocks got no quorum",
        })
    }
}

#[derive(Default, Saveable)]
pub(crate) struct Stalls {
    pub slots: SlotSet,
    /// One for each range of `slots`, also beyond those that `slots.ranges` lists.
    pub listed: Vec<Stall>,
    /// The highest saved slot at the end of the previous batch.
    previous_saved_slot: Slot,
    /// The highest slot of the run that was saved with a block.
    last_block_slot: Slot,
    /// How many of the batches since the last save had each cause.
    cause_counts: BTreeMap<StallCause, u64>,
    fault_kinds: BTreeSet<String>,
    /// How many of `listed` have their final cause, and the causes in the batches of the others.
    confirmed_count: usize,
    batch_causes: BTreeMap<Slot, BatchCause>,
}

#[derive(Saveable)]
struct BatchCause {
    /// With the proposer that the chain had at that time.
    provisional: StallCause,
    if_proposer_is_up: StallCause,
}

/// Returns the most frequent cause, and among equals the first in the order of [`StallCause`].
fn find_main_cause(counts: &BTreeMap<StallCause, u64>) -> Option<StallCause> {
    counts.iter().rev().max_by_key(|&(_, count)| count).map(|(&cause, _)| cause)
}

impl Stalls {
    fn record_saved_blocks(&mut self, run: &RunHistory, batch: &SlotBatch, reporters: &[Bitmap]) {
        for (action, nodes) in batch.actions.iter().zip(reporters) {
            if let Action::Saved(record) = action
                && nodes.iter().any(|node| !run.timeline.byzantine.contains(node))
                && record.outcome != Outcome::Empty
                && record.slot.0 <= run.slot_count
            {
                self.last_block_slot = self.last_block_slot.max(record.slot);
            }
        }
    }

    /// Adds `batch` to a stall if neither it nor the previous batch made progress.
    ///
    /// Clocks that are ahead can certify a block beyond the run, which saves all its remaining slots as empty. That is
    /// no progress: no block is saved for any of them.
    pub fn update_stalls(
        &mut self,
        run: &RunHistory,
        activities: &Activities,
        batch: &SlotBatch,
        reporters: &[Bitmap],
        paused: &Bitmap,
    ) {
        self.record_saved_blocks(run, batch, reporters);
        self.confirm_stall_causes(run, activities);
        let (slot, last_slot) = (batch.slot, Slot(run.slot_count));
        let previous_saved_slot = std::mem::replace(&mut self.previous_saved_slot, run.chain.saved_slot);
        let has_progress = run.chain.saved_slot > previous_saved_slot && run.chain.saved_slot <= last_slot.max(slot);
        let is_save_due = run.chain.saved_slot < last_slot || (slot <= last_slot && self.last_block_slot < slot);
        if has_progress || !is_save_due || slot < FIRST_SAVE_SLOT {
            if std::mem::take(&mut self.cause_counts).values().sum::<u64>() == 1 {
                self.batch_causes.pop_last();
            }
            return self.fault_kinds.clear();
        }
        let if_proposer_is_up = self.find_stall_cause(run, activities, batch, paused);
        let cause = self.include_proposer(run, activities, slot, if_proposer_is_up).unwrap_or(if_proposer_is_up);
        self.batch_causes.insert(slot, BatchCause { provisional: cause, if_proposer_is_up });
        let Stalls { slots, listed, cause_counts, fault_kinds, .. } = self;
        *cause_counts.entry(cause).or_default() += 1;
        fault_kinds.extend(batch.faults.iter_kinds().map(String::from));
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
    fn confirm_stall_causes(&mut self, run: &RunHistory, activities: &Activities) {
        let known_slot = run.chain.get_last_slot().min(run.timeline.current_slot - 2);
        while let Some(stall) = self.listed.get(self.confirmed_count)
            && stall.last_slot <= known_slot.0
        {
            let later_causes = self.batch_causes.split_off(&Slot(stall.last_slot + 1));
            let mut counts = BTreeMap::new();
            for (slot, cause) in std::mem::replace(&mut self.batch_causes, later_causes) {
                *counts
                    .entry(
                        self.include_proposer(run, activities, slot, cause.if_proposer_is_up)
                            .unwrap_or(cause.provisional),
                    )
                    .or_default() += 1;
            }
            let stall = &mut self.listed[self.confirmed_count];
            stall.cause = find_main_cause(&counts).unwrap_or(stall.cause);
            stall.message = stall.cause.to_string();
            self.confirmed_count += 1;
        }
    }

    /// Call before the row of `slot` becomes final, after which [`Self::confirm_stall_causes`] cannot see its proposer.
    pub fn revise_batch_cause(&mut self, run: &RunHistory, activities: &Activities, slot: Slot) {
        if let Some(&BatchCause { if_proposer_is_up, .. }) = self.batch_causes.get(&slot)
            && let Some(provisional) = self.include_proposer(run, activities, slot, if_proposer_is_up)
        {
            self.batch_causes.insert(slot, BatchCause { provisional, if_proposer_is_up });
        }
    }

    /// Returns `cause`, unless the proposer of `slot` was absent or has refuted it; `None` if the row is final.
    fn include_proposer(
        &self,
        run: &RunHistory,
        activities: &Activities,
        slot: Slot,
        cause: StallCause,
    ) -> Option<StallCause> {
        let activity = activities.slots.get(&slot)?;
        // A block can follow the end of its slot, if its proposer is late or the clocks step back.
        let has_late_block =
            matches!(cause, StallCause::NoBlock | StallCause::BuildersDown | StallCause::BuildersWithoutState)
                && activity.find_main_block(None).is_some();
        let cause = if has_late_block { StallCause::NoQuorum } else { cause };
        let absence = activity.find_proposer_absence(run, slot);
        Some(if absence.is_some() { cause.min(StallCause::ProposersDown) } else { cause })
    }

    /// Returns the cause on the assumption that the proposer was up.
    fn find_stall_cause(
        &self,
        run: &RunHistory,
        activities: &Activities,
        batch: &SlotBatch,
        paused: &Bitmap,
    ) -> StallCause {
        let slot = batch.slot;
        let blocks_quorum = |validators: &Bitmap| run.config.blocks_quorum(validators);
        let is_absent =
            |node: slotsim_types::NodeId| run.timeline.nodes[node.as_usize()].is_absent(slot) || paused.contains(node);
        // Only clocks that are ahead save a slot before it has ended.
        let Some(activity) = activities.slots.get(&slot).filter(|_| slot > run.chain.saved_slot) else {
            return StallCause::ClocksAhead;
        };
        let (block, proposer) = (activity.find_main_block(None), activity.get_proposer(run, slot));
        let is_rule = |refusal| {
            matches!(
                refusal,
                PrevoteRefusal::OutcomeRejected | PrevoteRefusal::ShardMissing | PrevoteRefusal::ProofMissing
            )
        };
        let cannot_bid = |node| is_absent(node) || run.timeline.nodes[node.as_usize()].is_lagging;
        // `clock_skew` alone lets a validator sign for the next slot.
        let get_last_slot = |node| slot + u64::from(!run.timeline.clock_offset.contains(node));
        let slow_clocks = &run.timeline.conditions.slow_clocks;
        let are_clocks_behind = slow_clocks.contains(proposer) || blocks_quorum(slow_clocks);
        // On clocks that are behind, the bids and the block of this slot can follow after its end.
        let lacks_block = block.is_none() && !are_clocks_behind;
        if blocks_quorum(&run.timeline.list_validators(|node, state| state.signed_slot > get_last_slot(node))) {
            StallCause::ClocksAhead
        } else if blocks_quorum(&run.timeline.list_validators(|node, _| is_absent(node))) {
            StallCause::ValidatorsDown
        } else if lacks_block && run.config.iter_builders().all(is_absent) {
            StallCause::BuildersDown
        } else if lacks_block && run.config.iter_builders().all(cannot_bid) {
            StallCause::BuildersWithoutState
        } else if block.is_some_and(|block| blocks_quorum(&block.list_refusers(is_rule))) {
            StallCause::BlocksRefused
        } else if batch.faults.has_kind("partition") {
            StallCause::Partition
        } else if are_clocks_behind {
            StallCause::ClocksBehind
        } else if batch.get_queue_drop_count() > Some(0) {
            StallCause::Overload
        } else if block.is_none() {
            StallCause::NoBlock
        } else {
            StallCause::NoQuorum
        }
    }
}
