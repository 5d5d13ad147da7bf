//! The division of a slot into the windows of each node.
//!
//! No message takes less than the sum of the lookaheads of its two nodes. A node's *window* is at most twice its lookahead
//! long, and its events are handled together, in the order of the windows' midpoints. A message that is sent during one
//! window then arrives in a window with a later midpoint, so windows with the same midpoint are independent.

use slotsim_types::Nanos;

/// Numbers the midpoints of a slot's windows, from 0 at its start. They are as far apart as the shortest window is long.
pub type BucketNumber = i64;

/// Follows every bucket of a slot.
pub const NO_BUCKET: BucketNumber = BucketNumber::MAX;

/// The windows of one node.
#[derive(Clone, Copy)]
pub struct Windows {
    length: Nanos,
    buckets_per_window: i64,
}

impl Windows {
    /// `min_lookahead` is positive, and is the lowest `lookahead` of any node.
    pub fn new(lookahead: Nanos, min_lookahead: Nanos) -> Windows {
        let buckets_per_window = lookahead / min_lookahead;
        Windows { length: 2 * min_lookahead * buckets_per_window, buckets_per_window }
    }

    /// Returns the midpoint of the window that contains the non-negative `offset` from the start of the slot.
    #[inline(always)]
    pub fn get_bucket_number(self, offset: Nanos) -> BucketNumber {
        let length = self.length as u64;
        ((offset as u64 + length / 2) / length) as i64 * self.buckets_per_window
    }
}
