//! BLAKE3 hashes of saved states.

use crate::{
    codec::{Loader, MIN_LONG_VALUE_BYTES, Saveable, Saver},
    error::LoadResult,
    saved_state::SavedState,
};
use bytes::Bytes;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;

/// How much a [`Saver`] had saved at some point.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct SaverPosition {
    root_length: usize,
    shared_value_count: usize,
}

impl Saveable for SaverPosition {
    fn save_state(&self, saver: &mut Saver) {
        let SaverPosition { root_length, shared_value_count } = *self;
        saver.save_value(&(root_length, shared_value_count));
    }

    fn load_state(loader: &mut Loader) -> LoadResult<Self> {
        Ok(SaverPosition { root_length: loader.load_value()?, shared_value_count: loader.load_value()? })
    }
}

impl Saver {
    pub fn get_position(&self) -> SaverPosition {
        SaverPosition { root_length: self.output.len(), shared_value_count: self.shared_values.len() }
    }
}

/// The hashes of long shared values by address and length. A clone of each value prevents the reuse of its address.
#[derive(Default)]
pub struct DigestCache(Mutex<FxHashMap<(usize, usize), (blake3::Hash, Bytes)>>);

impl DigestCache {
    fn hash_value(&self, value: &Bytes) -> blake3::Hash {
        if value.len() < MIN_LONG_VALUE_BYTES {
            return blake3::hash(value);
        }
        let key = (value.as_ptr().addr(), value.len());
        let cached = self.0.lock().get(&key).map(|&(hash, _)| hash);
        cached.unwrap_or_else(|| {
            let hash = blake3::hash(value);
            self.0.lock().insert(key, (hash, value.clone()));
            hash
        })
    }
}

impl SavedState {
    /// Iterates over the hashes of everything that had been saved at each of the increasing `positions`.
    pub fn hash_prefixes(&self, positions: &[SaverPosition], cache: &DigestCache) -> impl Iterator<Item = [u8; 32]> {
        let (mut hasher, mut start) = (blake3::Hasher::new(), SaverPosition::default());
        positions.iter().map(move |&end| {
            let root = &self.root[start.root_length..end.root_length];
            let values = &self.shared_values[start.shared_value_count..end.shared_value_count];
            hasher.update(&(root.len() as u64).to_le_bytes()).update(&(values.len() as u64).to_le_bytes()).update(root);
            values.iter().for_each(|value| _ = hasher.update(cache.hash_value(value).as_bytes()));
            start = end;
            hasher.finalize().into()
        })
    }
}
