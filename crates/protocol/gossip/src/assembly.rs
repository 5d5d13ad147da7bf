//! The verified chunks that a node holds of one payload.

use slotsim_state::Saveable;
use slotsim_types::{Blob, Config, Context, Fragment, GossipMessage, Message, NodeId, Payload, PayloadId};
use smallvec::{SmallVec, smallvec};
use std::any::Any;

#[derive(Saveable)]
pub(crate) struct Assembly {
    pub id: PayloadId,
    pub chunk_count: u32,
    missing_count: u32,
    /// Chunk `i` is bit `i % 64` of word `i / 64`.
    held_words: SmallVec<[u64; 2]>,
    /// Indexed by chunk. It is allocated for the first non-empty chunk, so a modelled payload occupies no memory.
    data: Vec<Blob>,
}

impl Assembly {
    pub fn new(config: &Config, id: PayloadId) -> Assembly {
        let chunk_count = config.get_chunk_count(id.length);
        let held_words = smallvec![0; chunk_count.div_ceil(64) as usize];
        Assembly { id, chunk_count, missing_count: chunk_count, held_words, data: Vec::new() }
    }

    #[inline]
    pub fn has_chunk(&self, index: u32) -> bool {
        self.held_words.get(index as usize / 64).is_some_and(|word| word >> (index % 64) & 1 == 1)
    }

    #[inline]
    pub fn is_complete(&self) -> bool {
        self.missing_count == 0
    }

    pub fn is_empty(&self) -> bool {
        self.missing_count == self.chunk_count
    }

    /// Stores a verified chunk that is missing and whose `index` is below `chunk_count`.
    #[inline]
    pub fn insert_chunk(&mut self, index: u32, data: Blob) {
        debug_assert!(index < self.chunk_count && !self.has_chunk(index));
        self.held_words[index as usize / 64] |= 1 << (index % 64);
        self.missing_count -= 1;
        if !data.0.is_empty() {
            self.data.resize_with(self.chunk_count as usize, Blob::default);
            self.data[index as usize] = data;
        }
    }

    /// Sends the held chunk `index` to `to`.
    #[inline]
    pub fn send_chunk(&self, context: &mut Context, to: NodeId, index: u32) {
        context.send(to, Message::Gossip(GossipMessage::Chunk(self.get_chunk(index))));
    }

    pub fn get_payload(&self) -> Option<Payload> {
        let get_chunks = || (0..self.chunk_count).map(|index| self.get_chunk(index)).collect();
        self.is_complete().then(|| Payload { id: self.id, chunks: get_chunks() })
    }

    #[inline]
    pub fn get_chunk(&self, index: u32) -> Fragment {
        Fragment { payload: self.id, index, data: self.data.get(index as usize).cloned().unwrap_or_default() }
    }
}

/// If `value` is an assembly, lets `visit` replace the data of each chunk that has any. It is for a [`slotsim_state::Rewriter`].
pub fn visit_assembled_chunks(value: &mut dyn Any, mut visit: impl FnMut(&mut Fragment)) {
    let Some(Assembly { id, data, .. }) = value.downcast_mut() else { return };
    for (data, index) in data.iter_mut().zip(0..).filter(|(data, _)| !data.0.is_empty()) {
        let mut chunk = Fragment { payload: *id, index, data: std::mem::take(data) };
        visit(&mut chunk);
        *data = chunk.data;
    }
}
