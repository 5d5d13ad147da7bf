//! A list that grows with the run.

use crate::{
    codec::{Loader, Saveable, Saver},
    error::LoadResult,
    saved_state::SavedState,
};
use bytes::Bytes;
use std::{ops::Deref, sync::OnceLock};

const CHUNK_LENGTH: usize = 512;

/// A `Vec` that is saved as independent chunks. A save encodes only those that have changed, and checkpoints share the rest.
#[derive(Clone)]
pub struct ChunkedVec<T> {
    items: Vec<T>,
    /// One for each chunk of `items`.
    encoded_chunks: Vec<OnceLock<Bytes>>,
}

impl<T> ChunkedVec<T> {
    pub fn push(&mut self, item: T) {
        self.encoded_chunks.truncate(self.items.len() / CHUNK_LENGTH);
        self.encoded_chunks.push(OnceLock::new());
        self.items.push(item);
    }

    pub fn get_mut(&mut self, index: usize) -> Option<&mut T> {
        self.encoded_chunks.get_mut(index / CHUNK_LENGTH)?.take();
        self.items.get_mut(index)
    }
}

impl<T> Default for ChunkedVec<T> {
    fn default() -> Self {
        ChunkedVec { items: Vec::new(), encoded_chunks: Vec::new() }
    }
}

impl<T> Extend<T> for ChunkedVec<T> {
    fn extend<I: IntoIterator<Item = T>>(&mut self, items: I) {
        items.into_iter().for_each(|item| self.push(item));
    }
}

impl<T> Deref for ChunkedVec<T> {
    type Target = [T];

    fn deref(&self) -> &[T] {
        &self.items
    }
}

impl<T: Saveable> Saveable for ChunkedVec<T> {
    fn save_state(&self, saver: &mut Saver) {
        saver.save_value(&self.encoded_chunks.len());
        for (chunk, encoded) in self.items.chunks(CHUNK_LENGTH).zip(&self.encoded_chunks) {
            saver.save_value(encoded.get_or_init(|| encode_chunk(chunk)));
        }
    }

    fn load_state(loader: &mut Loader) -> LoadResult<Self> {
        let mut list = ChunkedVec::default();
        for chunk in loader.load_value::<Vec<Bytes>>()? {
            list.items.append(&mut SavedState::from_bytes(chunk.clone())?.load_root(loader.environment)?);
            list.encoded_chunks.push(chunk.into());
        }
        Ok(list)
    }
}

fn encode_chunk<T: Saveable>(chunk: &[T]) -> Bytes {
    let mut saver = Saver::default();
    saver.save_value(&chunk.len());
    T::save_items(chunk, &mut saver);
    SavedState::from(saver).to_bytes()
}
