//! A timing wheel: the events of the next buckets, unsorted.

use crate::{event::PendingEvent, window::BucketNumber};

/// Enough for a whole slot of the standard run.
pub const BUCKET_COUNT: usize = 64 * 64;

/// A larger allocation is freed. Otherwise every one would in time grow to the size of the largest bucket.
const MAX_SPARE_CAPACITY: usize = 4096;

/// A ring of buckets. The numbers of the occupied ones must differ by less than [`BUCKET_COUNT`].
pub struct Wheel {
    buckets: Box<[Vec<PendingEvent>; BUCKET_COUNT]>,
    /// A bit for each bucket, which is set if it has an event.
    occupancy: [u64; 64],
    /// A bit for each word of `occupancy`, which is set unless that is 0.
    occupied_words: u64,
    /// The allocations of emptied buckets. The latest is reused first, while it is still in the cache.
    spare_buckets: Vec<Vec<PendingEvent>>,
}

impl Wheel {
    pub fn new() -> Wheel {
        let buckets = vec![Vec::new(); BUCKET_COUNT].try_into().expect("the length is BUCKET_COUNT");
        Wheel { buckets, occupancy: [0; 64], occupied_words: 0, spare_buckets: Vec::new() }
    }

    /// Returns bucket `number`, to which the caller must add an event.
    #[inline(always)]
    pub fn open_bucket(&mut self, number: BucketNumber) -> &mut Vec<PendingEvent> {
        let index = number as usize % BUCKET_COUNT;
        let bucket = &mut self.buckets[index];
        if bucket.is_empty() {
            *bucket = self.spare_buckets.pop().unwrap_or_default();
            self.occupancy[index / 64] |= 1 << (index % 64);
            self.occupied_words |= 1 << (index / 64);
        }
        slotsim_prefetch::prefetch_line(bucket.as_ptr().wrapping_add(bucket.len() + 3));
        bucket
    }

    /// Returns the first number at or above `first_number` whose bucket is occupied.
    pub fn find_occupied(&self, first_number: BucketNumber) -> Option<BucketNumber> {
        let find_in_word = |number: BucketNumber| {
            let word = self.occupancy[number as usize / 64 % 64] >> (number % 64);
            (word != 0).then(|| number + i64::from(word.trailing_zeros()))
        };
        find_in_word(first_number).or_else(|| {
            let word_number = first_number / 64 + 1;
            let empty_count = self.occupied_words.rotate_right(word_number as u32).trailing_zeros();
            find_in_word(64 * (word_number + i64::from(empty_count)))
        })
    }

    /// Passes the events of the occupied bucket `number` to `consume`, and empties it.
    pub fn take_bucket(&mut self, number: BucketNumber, consume: impl FnOnce(&[PendingEvent])) {
        let index = number as usize % BUCKET_COUNT;
        let mut bucket = std::mem::take(&mut self.buckets[index]);
        consume(&bucket);
        if bucket.capacity() <= MAX_SPARE_CAPACITY {
            bucket.clear();
            self.spare_buckets.push(bucket);
        }
        self.occupancy[index / 64] &= !(1 << (index % 64));
        if self.occupancy[index / 64] == 0 {
            self.occupied_words &= !(1 << (index / 64));
        }
    }
}
