//! A list in which equal elements can share one value.

use crate::{
    codec::{Loader, Saveable, Saver},
    error::{LoadError, LoadResult},
};
use std::ops::{Index, IndexMut};

/// A `Vec` of fixed length whose elements are copied on write. A caller that applies one function to many elements computes it once
/// for each distinct [`SharedVec::get_value_id`], and shares the result.
#[derive(Clone)]
pub struct SharedVec<T> {
    /// For each element, an index into `values`.
    value_ids: Vec<u32>,
    /// Each with the number of its elements.
    values: Vec<(T, u32)>,
    unused_ids: Vec<u32>,
}

impl<T> SharedVec<T> {
    pub fn new(value: T, length: usize) -> SharedVec<T> {
        SharedVec { value_ids: vec![0; length], values: vec![(value, length as u32)], unused_ids: Vec::new() }
    }

    pub fn get(&self, index: usize) -> Option<&T> {
        Some(&self.values[*self.value_ids.get(index)? as usize].0)
    }

    pub fn iter(&self) -> impl Iterator<Item = &T> + Clone {
        self.value_ids.iter().map(|&id| &self.values[id as usize].0)
    }

    /// Iterates over the values of the elements, and yields one that they share only once.
    pub fn iter_values(&self) -> impl Iterator<Item = &T> {
        self.values.iter().filter(|(_, count)| *count > 0).map(|(value, _)| value)
    }

    /// Like [`SharedVec::iter_values`]. A change applies to every element that shares the value.
    pub fn iter_values_mut(&mut self) -> impl Iterator<Item = &mut T> {
        self.values.iter_mut().filter(|(_, count)| *count > 0).map(|(value, _)| value)
    }

    /// Elements with the same id are equal.
    #[inline]
    pub fn get_value_id(&self, index: usize) -> u32 {
        self.value_ids[index]
    }

    /// Gives the element at `index` the value of that at `source_index`.
    #[inline]
    pub fn share_value(&mut self, index: usize, source_index: usize) {
        let id = self.value_ids[source_index];
        self.values[id as usize].1 += 1;
        let old_id = std::mem::replace(&mut self.value_ids[index], id);
        self.values[old_id as usize].1 -= 1;
        if self.values[old_id as usize].1 == 0 {
            self.unused_ids.push(old_id);
        }
    }

    /// Lets the element at `index` share the value of the first equal one among `source_indices`.
    pub fn share_equal_value(&mut self, index: usize, mut source_indices: impl Iterator<Item = usize>)
    where
        T: PartialEq,
    {
        if let Some(source_index) = source_indices.find(|&source_index| self[source_index] == self[index]) {
            self.share_value(index, source_index);
        }
    }
}

impl<T> Index<usize> for SharedVec<T> {
    type Output = T;

    #[inline]
    fn index(&self, index: usize) -> &T {
        &self.values[self.value_ids[index] as usize].0
    }
}

impl<T: Clone> IndexMut<usize> for SharedVec<T> {
    #[inline]
    fn index_mut(&mut self, index: usize) -> &mut T {
        let (value, count) = &mut self.values[self.value_ids[index] as usize];
        if *count > 1 {
            *count -= 1;
            let copy = (value.clone(), 1);
            self.value_ids[index] = self.unused_ids.pop().unwrap_or(self.values.len() as u32);
            match self.values.get_mut(self.value_ids[index] as usize) {
                Some(unused) => *unused = copy,
                None => self.values.push(copy),
            }
        }
        &mut self.values[self.value_ids[index] as usize].0
    }
}

impl<T: Saveable> Saveable for SharedVec<T> {
    fn save_state(&self, saver: &mut Saver) {
        let SharedVec { value_ids, values, unused_ids } = self;
        saver.save_value(value_ids);
        saver.save_value(values);
        saver.save_value(unused_ids);
    }

    fn load_state(loader: &mut Loader) -> LoadResult<Self> {
        let (value_ids, values, unused_ids): (Vec<u32>, Vec<_>, Vec<u32>) = loader.load_value()?;
        let is_valid = value_ids.iter().chain(&unused_ids).all(|&id| (id as usize) < values.len());
        is_valid.then_some(SharedVec { value_ids, values, unused_ids }).ok_or(LoadError::new_malformed::<Self>())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn behaves_like_a_vector_and_reuses_its_values() {
        let (mut shared, mut expected, mut random) = (SharedVec::new(0, 9), vec![0; 9], 1usize);
        for _ in 0..2000 {
            random = random.wrapping_mul(6364136223846793005).wrapping_add(1442695040888963407);
            let [operation, index, other_index] = [20, 30, 40].map(|shift| (random >> shift) % 9);
            match operation {
                0..4 => (shared[index], expected[index]) = (other_index, other_index),
                4..7 => {
                    shared.share_value(index, other_index);
                    expected[index] = expected[other_index];
                }
                _ => shared.share_equal_value(index, 0..9),
            }
            assert!(shared.iter().eq(&expected));
            assert!(shared.iter_values().all(|value| expected.contains(value)));
        }
        assert!(shared.values.len() <= 9);
    }
}
