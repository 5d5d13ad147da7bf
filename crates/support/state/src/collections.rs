//! [`Saveable`] for collections. Hash tables and heaps are saved in sorted order, so no result may depend on the order in
//! which they iterate.

use crate::{
    codec::{Loader, Saveable, Saver, SharedSaveable},
    error::{LoadError, LoadResult},
};
use rangemap::RangeSet;
use smallvec::{Array, SmallVec};
use std::{
    collections::{BTreeMap, BTreeSet, BinaryHeap, HashMap, HashSet, VecDeque},
    hash::{BuildHasher, Hash},
    ops::Range,
    sync::Arc,
};

fn save_slice<T: Saveable>(items: &[T], saver: &mut Saver) {
    saver.save_value(&items.len());
    T::save_items(items, saver);
}

fn save_sequence<'a, T: Saveable + 'a>(items: impl ExactSizeIterator<Item = &'a T>, saver: &mut Saver) {
    saver.save_value(&items.len());
    items.for_each(|item| saver.save_value(item));
}

fn save_sorted<'a, T: Saveable + Ord + 'a>(items: impl Iterator<Item = &'a T>, saver: &mut Saver) {
    let mut items = Vec::from_iter(items);
    items.sort_unstable();
    save_sequence(items.into_iter(), saver);
}

fn save_entries<'a, K: Saveable + 'a, V: Saveable + 'a>(
    entries: impl ExactSizeIterator<Item = (&'a K, &'a V)>,
    saver: &mut Saver,
) {
    saver.save_value(&entries.len());
    for (key, value) in entries {
        saver.save_value(key);
        saver.save_value(value);
    }
}

impl<T: Saveable> Saveable for Vec<T> {
    fn save_state(&self, saver: &mut Saver) {
        save_slice(self, saver);
    }

    fn load_state(loader: &mut Loader) -> LoadResult<Self> {
        T::load_items(loader.load_value()?, loader)
    }
}

impl<T: Saveable + Send + Sync + 'static> SharedSaveable for [T] {
    fn save_contents(&self, saver: &mut Saver) {
        save_slice(self, saver);
    }

    fn load_contents(loader: &mut Loader) -> LoadResult<Arc<Self>> {
        loader.load_value::<Vec<T>>().map(Arc::from)
    }
}

impl<T: Saveable, const N: usize> Saveable for [T; N] {
    fn save_state(&self, saver: &mut Saver) {
        T::save_items(self, saver);
    }

    fn load_state(loader: &mut Loader) -> LoadResult<Self> {
        T::load_items(N, loader)?.try_into().map_err(|_| LoadError::new_malformed::<Self>())
    }
}

/// Implements [`Saveable`] for a collection that `$save` encodes like a `Vec<$item>`.
macro_rules! implement_for_collection {
    ([$($generics:tt)*] $collection:ty, $item:ty, |$items:ident, $saver:ident| $save:expr) => {
        impl<$($generics)*> Saveable for $collection {
            fn save_state(&self, $saver: &mut Saver) {
                let $items = self;
                $save
            }

            fn load_state(loader: &mut Loader) -> LoadResult<Self> {
                loader.load_value::<Vec<$item>>().map(Self::from_iter)
            }
        }
    };
}

implement_for_collection!([T: Saveable] Box<[T]>, T, |items, saver| save_slice(items, saver));
implement_for_collection!([A: Array<Item: Saveable>] SmallVec<A>, A::Item, |items, saver| save_slice(items, saver));
implement_for_collection!([T: Saveable] VecDeque<T>, T, |items, saver| save_sequence(items.iter(), saver));
implement_for_collection!([T: Saveable + Ord] BTreeSet<T>, T, |items, saver| save_sequence(items.iter(), saver));
implement_for_collection!([T: Saveable + Ord] BinaryHeap<T>, T, |items, saver| save_sorted(items.iter(), saver));
implement_for_collection!(
    [T: Saveable + Ord + Hash, S: BuildHasher + Default] HashSet<T, S>, T,
    |items, saver| save_sorted(items.iter(), saver)
);
implement_for_collection!(
    [T: Saveable + Ord + Clone] RangeSet<T>, Range<T>,
    |ranges, saver| save_sequence(Vec::from_iter(ranges.iter()).into_iter(), saver)
);
implement_for_collection!(
    [K: Saveable + Ord, V: Saveable] BTreeMap<K, V>, (K, V),
    |entries, saver| save_entries(entries.iter(), saver)
);
implement_for_collection!(
    [K: Saveable + Ord + Hash, V: Saveable, S: BuildHasher + Default] HashMap<K, V, S>, (K, V),
    |entries, saver| save_entries(BTreeMap::from_iter(entries).into_iter(), saver)
);
