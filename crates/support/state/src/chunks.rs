//! `#[saveable(chunked)]`: a list that is saved as independent chunks, whose bytes stay the same while the list grows.

use crate::{
    codec::{Loader, Saveable, Saver},
    error::LoadResult,
    saved_state::SavedState,
};
use bytes::Bytes;

const CHUNK_LENGTH: usize = 512;

pub fn save_chunks<T: Saveable>(items: &[T], saver: &mut Saver) {
    let encode_chunk = |chunk: &[T]| {
        let mut saver = Saver::default();
        saver.save_value(&chunk.len());
        T::save_items(chunk, &mut saver);
        SavedState::from(saver).to_bytes()
    };
    saver.save_value(&Vec::from_iter(items.chunks(CHUNK_LENGTH).map(encode_chunk)));
}

pub fn load_chunks<T: Saveable>(loader: &mut Loader) -> LoadResult<Vec<T>> {
    let mut items = Vec::new();
    for chunk in loader.load_value::<Vec<Bytes>>()? {
        items.append(&mut SavedState::from_bytes(chunk)?.load_root(loader.environment)?);
    }
    Ok(items)
}
