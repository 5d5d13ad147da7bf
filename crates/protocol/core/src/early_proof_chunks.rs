//! F6: buffers the gossiped chunks of a proof that overtake its block. A mesh peer sends each chunk only once.

use slotsim_state::Saveable;
use slotsim_types::{Blob, BlockRef, Context, GossipMessage, NodeId, ProofGossipMessage, Slot};

/// An equivocating proposer's two blocks each have a proof.
const MAX_PROOFS_PER_PEER: usize = 2;

#[derive(Default, Saveable)]
pub struct EarlyProofChunks(Vec<(BlockRef, NodeId, Box<ProofGossipMessage>)>);

impl EarlyProofChunks {
    pub fn add_chunk(&mut self, context: &Context, block: BlockRef, from: NodeId, mut gossip: Box<ProofGossipMessage>) {
        let limit = MAX_PROOFS_PER_PEER
            * usize::from(context.config.get_proof_system_count())
            * context.config.get_chunk_count(context.config.proof_wire_bytes) as usize;
        if let GossipMessage::Chunk(chunk) = &mut gossip.message
            && block.slot.0.abs_diff(context.get_slot().0) <= 1
            && self.0.iter().filter(|(_, sender, _)| *sender == from).count() < limit
        {
            chunk.data = Blob::default();
            self.0.push((block, from, gossip));
        }
    }

    /// Removes the chunks of the proof of `block`, and returns them with their senders.
    pub fn take_chunks(&mut self, block: BlockRef) -> Vec<(NodeId, Box<ProofGossipMessage>)> {
        self.0.extract_if(.., |(known, ..)| *known == block).map(|(_, from, gossip)| (from, gossip)).collect()
    }

    /// Forgets the blocks of other slots than `slot` and the next.
    pub fn prune(&mut self, slot: Slot) {
        self.0.retain(|(block, ..)| (slot..=slot + 1).contains(&block.slot));
    }
}
