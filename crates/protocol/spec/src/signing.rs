//! V1 to V8: when a validator prevotes and votes, what must be durable first, and what a certificate saves.

use crate::require;
use slotsim_state::Saveable;
use slotsim_types::{BlockRef, Config, NodeTime, PrevoteRefusal, SafetyState, Slot, StatementKind, View};

/// What a validator's earlier statements leave it free to sign. Only `safety` is written to disk.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Saveable)]
pub struct SigningState {
    pub safety: SafetyState,
    /// After a restart only its slot is set, to the end of the lease.
    pub prevoted_block: BlockRef,
    pub voted_slot: Slot,
    /// The views of blocks up to this slot can no longer become `timely`, even if the clock steps back.
    pub frozen_slot: Slot,
    /// The first slot in which the validator may sign prevotes, votes and blocks.
    pub first_slot: Slot,
    /// V8: the lowest slot of a block for which the validator may sign a late vote.
    pub first_late_vote_slot: Slot,
}

/// A valid block of the current slot, and what the validator holds of its parent.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Proposal {
    pub block: BlockRef,
    pub parent_slot: Slot,
    /// The parent's outcome: `Timely` for `proven` and `Late` for `noop`.
    pub claimed_view: View,
    pub has_shard: bool,
    /// Whether the proof has arrived apart from the block.
    pub has_proof: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum PrevoteRejection {
    AlreadyPrevoted { slot: Slot, prevoted_slot: Slot },
    Recovering { slot: Slot, first_slot: Slot },
    DeadlinePassed { now: NodeTime, deadline: NodeTime },
    BelowLock { parent_slot: Slot, lock_slot: Slot },
    BelowTip { parent_slot: Slot, tip_slot: Slot },
    OutcomeRejected { claimed_view: View, own_view: View },
    ShardMissing { parent_slot: Slot },
    ProofMissing { parent_slot: Slot },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum VoteRejection {
    AlreadyVoted { slot: Slot, voted_slot: Slot },
    Recovering { slot: Slot, first_slot: Slot },
    BelowPrevote { slot: Slot, prevoted_slot: Slot },
    BelowLock { slot: Slot, lock_slot: Slot },
    DeadlinePassed { now: NodeTime, deadline: NodeTime },
}

impl SigningState {
    /// V1. `check_outcome` is V2 ([`crate::voting::check_outcome`]), which may have to verify signatures.
    pub fn check_prevote(
        &self,
        config: &Config,
        now: NodeTime,
        tip_slot: Slot,
        proposal: &Proposal,
        check_outcome: impl FnOnce() -> Result<(), PrevoteRejection>,
    ) -> Result<(), PrevoteRejection> {
        use PrevoteRejection::*;
        let (slot, parent_slot, lock_slot) = (proposal.block.slot, proposal.parent_slot, self.safety.lock.slot);
        let deadline = config.get_prevote_deadline(slot);
        self.check_prevote_order(slot)?;
        require!(slot >= self.first_slot, Recovering { slot, first_slot: self.first_slot });
        require!(now <= deadline, DeadlinePassed { now, deadline });
        require!(parent_slot >= lock_slot, BelowLock { parent_slot, lock_slot });
        // A quorum has locked the tip.
        require!(parent_slot >= tip_slot, BelowTip { parent_slot, tip_slot });
        check_outcome()?;
        check_shard(proposal)?;
        check_proof(config, proposal)
    }

    /// V1: a validator prevotes at most once a slot, in increasing slots.
    #[inline]
    pub fn check_prevote_order(&self, slot: Slot) -> Result<(), PrevoteRejection> {
        let prevoted_slot = self.prevoted_block.slot;
        require!(slot > prevoted_slot, PrevoteRejection::AlreadyPrevoted { slot, prevoted_slot });
        Ok(())
    }

    /// V1, O1: a prevote also freezes the view of the parent, on which it relied.
    pub fn record_prevote(&mut self, proposal: &Proposal) {
        assert_eq!(self.check_prevote_order(proposal.block.slot), Ok(()));
        self.prevoted_block = proposal.block;
        self.freeze_views(proposal.parent_slot);
    }

    /// V3, V7: returns whether the prevote must wait for a flush, which extends the lease to its slot.
    pub fn needs_prevote_flush(&self, proposal: &Proposal, is_shard_unflushed: bool) -> bool {
        proposal.block.slot > self.safety.lease_slot || (proposal.claimed_view == View::Timely && is_shard_unflushed)
    }

    /// V7: a lease never decreases.
    pub fn extend_lease(&mut self, slot: Slot) {
        self.safety.lease_slot = self.safety.lease_slot.max(slot);
    }

    /// V4, for the certified block of the current `slot`.
    #[inline]
    pub fn check_vote(&self, config: &Config, now: NodeTime, slot: Slot) -> Result<(), VoteRejection> {
        let deadline = config.get_observation_deadline(slot);
        self.check_late_vote(slot)?;
        require!(slot >= self.first_slot, VoteRejection::Recovering { slot, first_slot: self.first_slot });
        require!(now <= deadline, VoteRejection::DeadlinePassed { now, deadline });
        Ok(())
    }

    /// V8, for the certified block of `slot`: the conditions of V4 on which agreement rests.
    #[inline]
    pub fn check_late_vote(&self, slot: Slot) -> Result<(), VoteRejection> {
        use VoteRejection::*;
        let (prevoted_slot, lock_slot) = (self.prevoted_block.slot, self.safety.lock.slot);
        require!(slot > self.voted_slot, AlreadyVoted { slot, voted_slot: self.voted_slot });
        require!(slot >= self.first_late_vote_slot, Recovering { slot, first_slot: self.first_late_vote_slot });
        require!(slot >= prevoted_slot, BelowPrevote { slot, prevoted_slot });
        require!(slot >= lock_slot, BelowLock { slot, lock_slot });
        Ok(())
    }

    /// V4, V7: locks `block` and extends the lease. The vote is signed once `safety` is durable.
    pub fn record_vote(&mut self, block: BlockRef) {
        assert!(block.slot > self.voted_slot, "vote in slot {} after one in slot {}", block.slot, self.voted_slot);
        self.voted_slot = block.slot;
        self.raise_lock(block);
        // R1 keeps a validator that restarts in this slot from signing in the next anyway.
        self.extend_lease(block.slot + 1);
    }
}

/// V3: to prevote `proven`, the validator holds its shard of the parent.
fn check_shard(&Proposal { parent_slot, claimed_view, has_shard, .. }: &Proposal) -> Result<(), PrevoteRejection> {
    require!(claimed_view == View::Late || has_shard, PrevoteRejection::ShardMissing { parent_slot });
    Ok(())
}

/// V6: to prevote `proven`, the validator has the whole proof. A small one is inside the block.
fn check_proof(config: &Config, proposal: &Proposal) -> Result<(), PrevoteRejection> {
    require!(
        proposal.claimed_view == View::Late || config.has_small_proofs() || proposal.has_proof,
        PrevoteRejection::ProofMissing { parent_slot: proposal.parent_slot }
    );
    Ok(())
}

/// V5: returns whether a certificate of `kind` saves the ancestors of its block.
pub fn saves_ancestors(kind: StatementKind) -> bool {
    kind == StatementKind::Vote
}

/// V5: returns whether a commit of `block_count` blocks up to `tip` must be flushed before its records are shown.
///
/// The flush of a vote for `tip` has made everything durable but the vote certificate. The locks of its signers fix the
/// same records, and a node that loses it is not caught up until it has a later one (R3).
pub fn needs_commit_flush(voted_block: Option<BlockRef>, tip: BlockRef, block_count: usize) -> bool {
    voted_block != Some(tip) || block_count > 1
}

impl From<PrevoteRejection> for PrevoteRefusal {
    fn from(rejection: PrevoteRejection) -> PrevoteRefusal {
        match rejection {
            PrevoteRejection::AlreadyPrevoted { .. } => PrevoteRefusal::AlreadyPrevoted,
            PrevoteRejection::Recovering { .. } => PrevoteRefusal::Recovering,
            PrevoteRejection::DeadlinePassed { .. } => PrevoteRefusal::DeadlinePassed,
            PrevoteRejection::BelowLock { .. } | PrevoteRejection::BelowTip { .. } => PrevoteRefusal::BelowLock,
            PrevoteRejection::OutcomeRejected { .. } => PrevoteRefusal::OutcomeRejected,
            PrevoteRejection::ShardMissing { .. } => PrevoteRefusal::ShardMissing,
            PrevoteRejection::ProofMissing { .. } => PrevoteRefusal::ProofMissing,
        }
    }
}
