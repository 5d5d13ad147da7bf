//! The published observations that a builder keeps for its bids (A1).

use crate::follower::Follower;
use slotsim_spec::voting::VotingRule;
use slotsim_state::Saveable;
use slotsim_types::{Aggregate, BlockRef, Context, Slot, StatementKind, View};
use std::sync::Arc;

/// Verified evidence about the head or higher blocks, at most one for each block and view.
#[derive(Default, Saveable)]
pub struct EvidenceSet(Vec<Arc<Aggregate>>);

impl EvidenceSet {
    /// Keeps `aggregate` if it is needed and is evidence under `rule`. Returns whether it did.
    pub fn add_evidence(
        &mut self,
        context: &mut Context,
        follower: &Follower,
        rule: &'static dyn VotingRule,
        aggregate: &Arc<Aggregate>,
    ) -> bool {
        let (head_slot, block) = (follower.chain.tree.get_head().reference.slot, aggregate.statement.block);
        self.0.retain(|evidence| evidence.statement.block.slot >= head_slot);
        let StatementKind::Observation(view) = aggregate.statement.kind else { return false };
        // The signers of earlier evidence may all have gone down before they supplied the proof.
        let lacks_proof = follower.chain.tree.find_entry(&block).is_none_or(|entry| entry.proof.is_none());
        let is_kept = block.slot >= head_slot
            && self
                .find_evidence(&block, view)
                .is_none_or(|known| view == View::Timely && lacks_proof && known != aggregate)
            && rule.is_evidence(context.config, std::slice::from_ref(aggregate), block, view)
            && context.verify_aggregate(aggregate);
        if is_kept {
            self.0.retain(|known| (known.statement.block, known.statement.kind) != (block, aggregate.statement.kind));
            self.0.push(aggregate.clone());
        }
        is_kept
    }

    pub fn find_evidence(&self, block: &BlockRef, view: View) -> Option<&Arc<Aggregate>> {
        self.0.iter().find(|evidence| {
            evidence.statement.block == *block && evidence.statement.kind == StatementKind::Observation(view)
        })
    }

    pub fn expire_history(&mut self, head_slot: Slot) {
        self.0.retain(|evidence| evidence.statement.block.slot >= head_slot);
    }
}
