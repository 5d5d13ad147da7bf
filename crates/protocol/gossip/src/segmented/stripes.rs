//! The mapping between chunks and stripes.

use crate::assembly::Assembly;
use slotsim_state::Saveable;
use slotsim_types::{Context, GossipMessage, Message, NodeId, StripeMask};

/// Chunk `i` belongs to stripe `i % count`. A stripe without chunks is complete.
#[derive(Clone, Copy, Saveable)]
pub(super) struct Stripes {
    pub count: u32,
}

impl Stripes {
    #[inline]
    pub fn get_stripe(self, chunk_index: u32) -> u32 {
        chunk_index % self.count
    }

    /// Returns the stripes that satisfy `predicate`.
    pub fn select(self, predicate: impl Fn(u32) -> bool) -> StripeMask {
        (0..self.count).filter(|&stripe| predicate(stripe)).fold(0, |mask, stripe| mask | 1 << stripe)
    }

    pub fn is_complete(self, assembly: &Assembly, stripe: u32) -> bool {
        (stripe..assembly.chunk_count).step_by(self.count as usize).all(|index| assembly.has_chunk(index))
    }

    pub fn get_complete(self, assembly: &Assembly) -> StripeMask {
        self.select(|stripe| self.is_complete(assembly, stripe))
    }

    /// Asks `peer` for the chunks of `stripe` that `assembly` lacks.
    pub fn request_missing(self, context: &mut Context, assembly: &Assembly, peer: NodeId, stripe: u32) {
        for first_index in (stripe..assembly.chunk_count).step_by(64 * self.count as usize) {
            let chunks = (first_index..assembly.chunk_count)
                .step_by(self.count as usize)
                .zip(0..64)
                .fold(0, |mask, (index, bit)| mask | u64::from(!assembly.has_chunk(index)) << bit);
            if chunks != 0 {
                context
                    .send(peer, Message::Gossip(GossipMessage::Request { payload: assembly.id, first_index, chunks }));
            }
        }
    }

    /// Iterates over the chunk indices that a [`GossipMessage::Request`] names.
    pub fn iter_requested(self, first_index: u32, chunks: u64) -> impl Iterator<Item = u32> {
        (0..64).filter(move |bit| chunks >> bit & 1 == 1).map(move |bit| first_index.saturating_add(bit * self.count))
    }
}
