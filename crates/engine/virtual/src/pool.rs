//! Storage for the messages and timers of pending events, in which equal values share one entry.
//!
//! A slot's 17,000 chunk messages have about 16 distinct values, which stay in the cache once they are shared.

/// The number of sharing keys whose latest entry a pool remembers.
const RECENT_COUNT: usize = 256;

/// An allocation starts loading the entry of the one that follows this many others.
const PREFETCH_DISTANCE: usize = 3;

#[derive(Default)]
#[repr(align(64))]
struct Entry<T> {
    value: T,
    /// The entry is free if this is 0.
    user_count: u32,
}

pub struct Pool<T> {
    entries: Vec<Entry<T>>,
    free_indices: Vec<u32>,
    /// Indexed by sharing key. The entry may have been freed or reused since.
    recent_indices: [u32; RECENT_COUNT],
}

impl<T> Default for Pool<T> {
    fn default() -> Pool<T> {
        Pool { entries: Vec::new(), free_indices: Vec::new(), recent_indices: [u32::MAX; RECENT_COUNT] }
    }
}

impl<T: Default> Pool<T> {
    /// Gives a free entry one user, and returns it for the caller to fill. It becomes the latest of `sharing_key`.
    #[inline(always)]
    pub fn allocate_entry(&mut self, sharing_key: Option<usize>) -> (u32, &mut T) {
        let index = self.free_indices.pop().unwrap_or_else(|| self.append_entry());
        if let Some(&later_index) = self.free_indices.iter().nth_back(PREFETCH_DISTANCE) {
            self.prefetch_entry(later_index);
        }
        if let Some(sharing_key) = sharing_key {
            self.recent_indices[sharing_key % RECENT_COUNT] = index;
        }
        let entry = &mut self.entries[index as usize];
        entry.user_count = 1;
        (index, &mut entry.value)
    }

    #[cold]
    fn append_entry(&mut self) -> u32 {
        self.entries.push(Entry::default());
        self.entries.len() as u32 - 1
    }

    /// Adds a user to the latest entry of `sharing_key` if its value satisfies `is_equal`, and returns its index.
    #[inline(always)]
    pub fn share_recent(&mut self, sharing_key: usize, is_equal: impl FnOnce(&T) -> bool) -> Option<u32> {
        let index = self.recent_indices[sharing_key % RECENT_COUNT];
        let entry = self.entries.get_mut(index as usize)?;
        (entry.user_count > 0 && is_equal(&entry.value)).then(|| {
            entry.user_count += 1;
            index
        })
    }

    #[inline(always)]
    pub fn add_users(&mut self, index: u32, user_count: u32) {
        self.entries[index as usize].user_count += user_count;
    }

    #[inline(always)]
    pub fn get_value(&self, index: u32) -> &T {
        &self.entries[index as usize].value
    }

    /// Starts loading entry `index`, which need not exist.
    #[inline(always)]
    pub fn prefetch_entry(&self, index: u32) {
        slotsim_prefetch::prefetch_pointee(self.entries.as_ptr().wrapping_add(index as usize));
    }

    /// Returns the value of entry `index`, and whether this was its last user, who may then take the value.
    #[inline(always)]
    pub fn remove_user(&mut self, index: u32) -> (&mut T, bool) {
        let entry = &mut self.entries[index as usize];
        entry.user_count -= 1;
        let is_last_user = entry.user_count == 0;
        if is_last_user {
            self.free_indices.push(index);
        }
        (&mut entry.value, is_last_user)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use slotsim_types::derive_index;

    #[test]
    fn every_user_takes_its_own_value_and_entries_are_reused() {
        let (mut pool, mut users) = (Pool::<usize>::default(), Vec::new());
        for step in 0..100_000 {
            let draw = |stream, bound| derive_index(1, stream, &[step], bound);
            if users.len() <= draw("operation", 200) {
                // A tenth of the values collide with another one's sharing key.
                let value = draw("value", 4) + RECENT_COUNT * (draw("collision", 10) / 9);
                let index = pool.share_recent(value, |&other| other == value).unwrap_or_else(|| {
                    let (index, entry) = pool.allocate_entry(Some(value));
                    *entry = value;
                    index
                });
                users.push((index, value));
            } else {
                let (index, expected) = users.swap_remove(draw("user", users.len()));
                assert_eq!(*pool.remove_user(index).0, expected, "step {step}");
            }
        }
        assert!(pool.entries.len() < 100, "{} entries for about 100 users", pool.entries.len());
    }
}
