//! Joins the two parts in which a `split-view` builder sends a large proof, as the recipient's TCP stack would.

use slotsim_state::Saveable;
use slotsim_types::{Announcement, BlockRef, Input, Message, NodeId, NodeTime, Proof};
use std::{collections::VecDeque, sync::Arc};

/// The most parts that wait for their counterpart. The oldest is dropped first.
const MAX_PENDING_PART_COUNT: usize = 16;

#[derive(Saveable)]
struct ProofPart {
    from: NodeId,
    block: BlockRef,
    received_at: NodeTime,
    /// `None` for a suffix.
    proof: Option<Arc<Proof>>,
}

#[derive(Default, Saveable)]
pub struct ProofAssembly {
    pending_parts: VecDeque<ProofPart>,
}

pub fn is_proof_part(input: &Input) -> bool {
    matches!(input, Input::Message { message: Message::ProofPrefix(_) | Message::ProofSuffix(_), .. })
}

impl ProofAssembly {
    /// Returns `None` for the first part of a proof to arrive, the whole proof for the second, and any other `input`
    /// unchanged.
    pub fn assemble_input(&mut self, input: Input) -> Option<Input> {
        let part = match input {
            Input::Message { from, received_at, message: Message::ProofPrefix(proof) } => {
                ProofPart { from, block: proof.claim.block, received_at, proof: Some(proof) }
            }
            Input::Message { from, received_at, message: Message::ProofSuffix(block) } => {
                ProofPart { from, block, received_at, proof: None }
            }
            input => return Some(input),
        };
        let is_counterpart = |other: &ProofPart| {
            (other.from, other.block) == (part.from, part.block) && other.proof.is_some() != part.proof.is_some()
        };
        let Some(index) = self.pending_parts.iter().position(is_counterpart) else {
            self.pending_parts.truncate(MAX_PENDING_PART_COUNT - 1);
            self.pending_parts.push_front(part);
            return None;
        };
        let counterpart = self.pending_parts.remove(index)?;
        Some(Input::Message {
            from: part.from,
            received_at: part.received_at.max(counterpart.received_at),
            message: Message::Announcement(Announcement::Proof(part.proof.or(counterpart.proof)?)),
        })
    }
}
