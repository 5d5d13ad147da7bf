//! A sequence of draws that depends only on a seed, on every platform.

use slotsim_types::{derive_index, derive_random};
use std::ops::RangeInclusive;

pub struct Random {
    seed: u64,
    draw_count: u64,
}

impl Random {
    pub fn new(seed: u64) -> Random {
        Random { seed, draw_count: 0 }
    }

    /// Returns an independent sequence, whose draws change none of this one's.
    pub fn fork(&self, stream: &str) -> Random {
        Random::new(derive_random(self.seed, stream, &[]))
    }

    pub fn draw_integer(&mut self, range: RangeInclusive<u64>) -> u64 {
        self.draw_count += 1;
        let width = (range.end() - range.start() + 1) as usize;
        range.start() + derive_index(self.seed, "fuzz", &[self.draw_count], width) as u64
    }

    /// Returns true with a probability of `percent`.
    pub fn draw_boolean(&mut self, percent: u64) -> bool {
        self.draw_integer(1..=100) <= percent
    }

    pub fn choose_item<T: Clone>(&mut self, items: &[T]) -> T {
        items[self.draw_integer(0..=items.len() as u64 - 1) as usize].clone()
    }

    /// Returns `count` distinct items, or all of them if there are fewer, in increasing order.
    pub fn choose_subset(&mut self, items: &[u32], count: usize) -> Vec<u32> {
        let mut subset = items.to_vec();
        while subset.len() > count {
            subset.swap_remove(self.draw_integer(0..=subset.len() as u64 - 1) as usize);
        }
        subset.sort_unstable();
        subset
    }

    /// Returns a subset whose size is uniform between 1 and the number of `items`, which must not be empty.
    pub fn choose_nonempty_subset(&mut self, items: &[u32]) -> Vec<u32> {
        let count = self.draw_integer(1..=items.len() as u64);
        self.choose_subset(items, count as usize)
    }
}
