//! A complete saved state, and its encoding as one sequence of bytes.

use crate::{
    codec::{Loader, Saveable, Saver, Section},
    environment::Environment,
    error::{LoadError, LoadResult},
};
use bytes::Bytes;
use integer_encoding::VarInt;

#[derive(Clone, Default, PartialEq, Eq)]
pub struct SavedState {
    pub root: Bytes,
    /// The distinct contents of every `Arc` and `Bytes`. Those of `Bytes` are unchanged, so equal ones can be stored once
    /// for the states of several processes.
    pub shared_values: Vec<Bytes>,
}

impl From<Saver> for SavedState {
    fn from(saver: Saver) -> SavedState {
        SavedState { root: saver.output.into(), shared_values: saver.shared_values.into_iter().collect() }
    }
}

impl Saver {
    /// Returns an empty saver in which the sections of `state` are valid.
    pub fn with_shared_values(state: &SavedState) -> Saver {
        let mut saver = Saver::default();
        saver.shared_values.extend(state.shared_values.iter().cloned());
        saver
    }
}

/// Keeps the shared values apart, so that the outer state holds equal ones of several inner states once.
impl Saveable for SavedState {
    fn save_state(&self, saver: &mut Saver) {
        let SavedState { root, shared_values } = self;
        saver.save_value(root);
        saver.save_value(shared_values);
    }

    fn load_state(loader: &mut Loader) -> LoadResult<Self> {
        Ok(SavedState { root: loader.load_value()?, shared_values: loader.load_value()? })
    }
}

impl SavedState {
    pub fn new(root: &impl Saveable) -> SavedState {
        let mut saver = Saver::default();
        saver.save_value(root);
        saver.into()
    }

    /// Returns a loader at the start of `root`. The values of two loaders share no allocation.
    pub fn create_loader<'a>(&'a self, environment: &'a Environment) -> Loader<'a> {
        Loader::new(&self.root, &self.shared_values, environment)
    }

    pub fn load_root<T: Saveable>(&self, environment: &Environment) -> LoadResult<T> {
        self.create_loader(environment).load_section(&Section(self.root.clone()))
    }

    pub fn to_bytes(&self) -> Bytes {
        let parts = self.shared_values.iter().chain([&self.root]);
        let mut saver = Saver::default();
        saver.output.reserve(parts.clone().map(|part| part.len().required_space() + part.len()).sum());
        for part in parts {
            saver.save_value(&part.len());
            saver.output.extend_from_slice(part);
        }
        saver.output.into()
    }

    /// Reverses [`Self::to_bytes`]. It detects little damage, so the caller verifies a checksum first.
    pub fn from_bytes(mut bytes: Bytes) -> LoadResult<SavedState> {
        let error = LoadError::new_malformed::<SavedState>();
        let mut parts = Vec::new();
        while !bytes.is_empty() {
            let header = usize::decode_var(&bytes).filter(|&(length, start)| length <= bytes.len() - start);
            let (length, start) = header.ok_or(error)?;
            parts.push(bytes.split_to(start + length).split_off(start));
        }
        Ok(SavedState { root: parts.pop().ok_or(error)?, shared_values: parts })
    }
}
