//! One level of a timing wheel.

pub const BUCKET_COUNT: usize = 256;

/// A ring of unsorted buckets, addressed by absolute bucket number.
pub struct Wheel<T> {
    buckets: Box<[Vec<T>; BUCKET_COUNT]>,
    occupancy: [u64; BUCKET_COUNT / 64],
    /// The allocations of emptied buckets. The latest is reused first, while it is still in the cache.
    spare_buckets: Vec<Vec<T>>,
}

impl<T> Wheel<T> {
    pub fn new() -> Wheel<T> {
        Wheel {
            buckets: Box::new([const { Vec::new() }; BUCKET_COUNT]),
            occupancy: [0; BUCKET_COUNT / 64],
            spare_buckets: Vec::new(),
        }
    }

    #[inline]
    pub fn push(&mut self, number: i64, key: T) {
        let index = number as usize % BUCKET_COUNT;
        let bucket = &mut self.buckets[index];
        if bucket.is_empty() {
            *bucket = self.spare_buckets.pop().unwrap_or_default();
            self.occupancy[index / 64] |= 1 << (index % 64);
        }
        bucket.push(key);
        slotsim_types::prefetch_line(bucket.as_ptr().wrapping_add(bucket.len() + 2));
    }

    /// Returns the first number at or above `first_number` whose bucket is occupied.
    #[inline]
    pub fn find_occupied(&self, first_number: i64) -> Option<i64> {
        let mut number = first_number;
        for _ in 0..=self.occupancy.len() {
            let index = number as usize % BUCKET_COUNT;
            let word = self.occupancy[index / 64] >> (index % 64);
            if word != 0 {
                return Some(number + i64::from(word.trailing_zeros()));
            }
            number = (number | 63) + 1;
        }
        None
    }

    pub fn iter_keys(&self) -> impl Iterator<Item = &T> {
        self.buckets.iter().flatten()
    }

    pub fn get_bucket(&self, number: i64) -> &[T] {
        &self.buckets[number as usize % BUCKET_COUNT]
    }

    /// Moves the keys of bucket `number` to the end of `keys`.
    #[inline]
    pub fn take_bucket(&mut self, number: i64, keys: &mut Vec<T>) {
        let index = number as usize % BUCKET_COUNT;
        if !self.buckets[index].is_empty() {
            keys.append(&mut self.buckets[index]);
            self.spare_buckets.push(std::mem::take(&mut self.buckets[index]));
        }
        self.occupancy[index / 64] &= !(1 << (index % 64));
    }
}
