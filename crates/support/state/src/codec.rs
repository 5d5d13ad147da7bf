//! The encoder, the decoder, and their table of shared values.

use crate::{
    environment::{Environment, ReuseSharedValues},
    error::{LoadError, LoadResult},
};
use bytes::Bytes;
use indexmap::IndexSet;
use rustc_hash::{FxHashMap, FxHasher};
use std::{
    any::{Any, TypeId},
    hash::{BuildHasherDefault, Hasher},
    sync::Arc,
};

/// A shared value of this length is recognized by its address.
pub(crate) const MIN_LONG_VALUE_BYTES: usize = 1024;

/// A part of a run's state. A manual implementation destructures `self` without `..`, so that it misses no new field.
pub trait Saveable {
    fn save_state(&self, saver: &mut Saver);

    fn load_state(loader: &mut Loader) -> LoadResult<Self>
    where
        Self: Sized;

    /// Saves `items` without their count. `u8` overrides this and the next function with one copy.
    #[doc(hidden)]
    fn save_items(items: &[Self], saver: &mut Saver)
    where
        Self: Sized,
    {
        items.iter().for_each(|item| item.save_state(saver));
    }

    #[doc(hidden)]
    fn load_items(item_count: usize, loader: &mut Loader) -> LoadResult<Vec<Self>>
    where
        Self: Sized,
    {
        let mut items = Vec::with_capacity(item_count.min(loader.input.len()));
        for _ in 0..item_count {
            items.push(Self::load_state(loader)?);
        }
        Ok(items)
    }
}

/// The contents of a [`Saveable`] `Arc`. Only trait objects implement it manually.
pub trait SharedSaveable: Send + Sync + 'static {
    fn save_contents(&self, saver: &mut Saver);

    fn load_contents(loader: &mut Loader) -> LoadResult<Arc<Self>>;
}

impl<T: Saveable + Send + Sync + 'static> SharedSaveable for T {
    fn save_contents(&self, saver: &mut Saver) {
        self.save_state(saver);
    }

    fn load_contents(loader: &mut Loader) -> LoadResult<Arc<T>> {
        T::load_state(loader).map(Arc::new)
    }
}

/// An encoded value, which can be skipped or loaded later by any [`Loader`] that has its [`Saver`]'s shared values.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Section(pub(crate) Bytes);

/// Reads only evenly spaced parts of a bulk value, so that saving a reference to one costs nothing like its length.
#[derive(Default)]
pub(crate) struct SamplingHasher(FxHasher);

impl Hasher for SamplingHasher {
    fn write(&mut self, bytes: &[u8]) {
        const SAMPLE_COUNT: usize = 16;
        const SAMPLE_BYTES: usize = 256;
        let parts = bytes.chunks(bytes.len().div_ceil(SAMPLE_COUNT).max(SAMPLE_BYTES));
        parts.for_each(|part| self.0.write(&part[..part.len().min(SAMPLE_BYTES)]));
    }

    fn finish(&self) -> u64 {
        self.0.finish()
    }
}

#[derive(Default)]
pub struct Saver {
    pub(crate) output: Vec<u8>,
    pub(crate) shared_values: IndexSet<Bytes, BuildHasherDefault<SamplingHasher>>,
    /// The index in `shared_values` of each `Arc` allocation, and a clone that prevents the reuse of its address.
    allocations: FxHashMap<usize, (usize, Box<dyn Any + Send>)>,
    /// The index of each of `shared_values` that is long, by its address and length. Its clones need no hash of the contents.
    long_values: FxHashMap<(usize, usize), usize>,
}

impl Saver {
    #[inline]
    pub fn save_value<T: Saveable + ?Sized>(&mut self, value: &T) {
        value.save_state(self);
    }

    /// Encodes `value` without appending it to the output.
    pub fn create_section<T: Saveable + ?Sized>(&mut self, value: &T) -> Section {
        self.create_section_with(|saver| value.save_state(saver))
    }

    /// Returns what `save` saves, without appending it to the output.
    pub fn create_section_with(&mut self, save: impl FnOnce(&mut Saver)) -> Section {
        let start = self.output.len();
        save(self);
        Section(self.output.split_off(start).into())
    }
}

/// Gets each loaded value of a derived type without generic parameters, after its fields, and may change it.
pub type Rewriter<'a> = &'a dyn Fn(&mut dyn Any);

pub struct Loader<'a> {
    pub(crate) input: &'a [u8],
    shared_values: &'a [Bytes],
    pub(crate) environment: &'a Environment,
    /// Keyed by the index in `shared_values`, and by type because values of two types can have one encoding.
    loaded_values: FxHashMap<(usize, TypeId), Box<dyn Any>>,
    rewriter: Option<Rewriter<'a>>,
}

impl<'a> Loader<'a> {
    pub(crate) fn new(input: &'a [u8], shared_values: &'a [Bytes], environment: &'a Environment) -> Loader<'a> {
        Loader { input, shared_values, environment, loaded_values: FxHashMap::default(), rewriter: None }
    }

    pub fn with_rewriter(self, rewriter: Option<Rewriter<'a>>) -> Loader<'a> {
        Loader { rewriter, ..self }
    }

    /// Passes `value` to the [`Rewriter`], which a derived implementation does by itself.
    #[inline]
    pub fn rewrite_value<T: Any>(&self, mut value: T) -> T {
        if let Some(rewrite) = self.rewriter {
            rewrite(&mut value);
        }
        value
    }

    #[inline]
    pub fn load_value<T: Saveable>(&mut self) -> LoadResult<T> {
        T::load_state(self)
    }

    pub fn load_section<T: Saveable>(&mut self, section: &Section) -> LoadResult<T> {
        self.load_exactly(&section.0, T::load_state)
    }

    pub fn get_environment_value<T: Any + Clone>(&self) -> LoadResult<T> {
        self.environment.get_value()
    }

    pub(crate) fn read_bytes(&mut self, byte_count: usize) -> LoadResult<&'a [u8]> {
        self.input.split_off(..byte_count).ok_or_else(LoadError::new_malformed::<[u8]>)
    }

    /// Calls `load` on `input`, all of which it must consume.
    fn load_exactly<T>(&mut self, input: &[u8], load: fn(&mut Loader) -> LoadResult<T>) -> LoadResult<T> {
        let mut loader = Loader { input, loaded_values: std::mem::take(&mut self.loaded_values), ..*self };
        let result = load(&mut loader);
        self.loaded_values = loader.loaded_values;
        result.and_then(|value| loader.input.is_empty().then_some(value).ok_or_else(LoadError::new_malformed::<T>))
    }

    /// Reads the index of a shared value, and returns a clone of the result of one call of `load` on that value.
    fn load_shared<T: Any + Clone>(&mut self, load: fn(&mut Loader) -> LoadResult<T>) -> LoadResult<T> {
        let index: usize = self.load_value()?;
        let key = (index, TypeId::of::<T>());
        if let Some(value) = self.loaded_values.get(&key).and_then(|value| value.downcast_ref::<T>()) {
            return Ok(value.clone());
        }
        let input = self.shared_values.get(index).ok_or_else(LoadError::new_malformed::<T>)?;
        let value = self.load_exactly(input, load)?;
        self.loaded_values.insert(key, Box::new(value.clone()));
        Ok(value)
    }
}

impl<T: SharedSaveable + ?Sized> Saveable for Arc<T> {
    fn save_state(&self, saver: &mut Saver) {
        let address = Arc::as_ptr(self).addr();
        let index = saver.allocations.get(&address).map(|&(index, _)| index).unwrap_or_else(|| {
            let contents = saver.create_section_with(|saver| T::save_contents(self, saver));
            let (index, _) = saver.shared_values.insert_full(contents.0);
            saver.allocations.insert(address, (index, Box::new(self.clone())));
            index
        });
        saver.save_value(&index);
    }

    fn load_state(loader: &mut Loader) -> LoadResult<Self> {
        loader.load_shared(T::load_contents)
    }
}

impl Saveable for Bytes {
    fn save_state(&self, saver: &mut Saver) {
        let key = (self.len() >= MIN_LONG_VALUE_BYTES).then(|| (self.as_ptr().addr(), self.len()));
        let index = key.and_then(|key| saver.long_values.get(&key).copied()).unwrap_or_else(|| {
            let (index, is_new) = saver.shared_values.insert_full(self.clone());
            saver.long_values.extend(key.filter(|_| is_new).map(|key| (key, index)));
            index
        });
        saver.save_value(&index);
    }

    fn load_state(loader: &mut Loader) -> LoadResult<Self> {
        if loader.get_environment_value::<ReuseSharedValues>().is_ok() {
            let index: usize = loader.load_value()?;
            return loader.shared_values.get(index).cloned().ok_or_else(LoadError::new_malformed::<Bytes>);
        }
        loader.load_shared(|loader| Ok(Bytes::copy_from_slice(std::mem::take(&mut loader.input))))
    }
}

impl Saveable for Section {
    fn save_state(&self, saver: &mut Saver) {
        saver.save_value(&self.0.len());
        saver.output.extend_from_slice(&self.0);
    }

    fn load_state(loader: &mut Loader) -> LoadResult<Self> {
        loader.load_value::<Vec<u8>>().map(|bytes| Section(bytes.into()))
    }
}
