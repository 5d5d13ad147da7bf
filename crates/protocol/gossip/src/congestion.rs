//! Detection of a backlog on this node's downlink.
//!
//! A backlog that exceeds the request timeout expires every request, and the responses to the retries sustain it. A node
//! does not know the rate of its downlink, so it detects that state by duplicates that keep arriving, and backs off.

use slotsim_state::Saveable;
use slotsim_types::{Config, Context, Nanos, NodeTime, Slot};

/// The backoff ends this many slots after the latest duplicate that indicated a backlog.
const BACKOFF_SLOT_COUNT: Nanos = 3;

/// A busy period of this many slots indicates saturation. Late releases in consecutive slots cause shorter ones.
const SATURATION_SLOT_COUNT: Nanos = 3;

/// For this many slots after saturation, a busy period of one slot suffices, because the backlog recurs when the backoff ends.
const RECURRENCE_SLOT_COUNT: Nanos = 32;

/// A chunk that arrives at over this multiple of a busy period's mean rate shows that chunks do not fill the downlink.
const MAX_BURST_RATIO: u128 = 4;

/// Counts the duplicates of one payload that arrive at least half a slot after its first chunk.
#[derive(Default, Saveable)]
pub(crate) struct LateDuplicates {
    first_received_at: Option<NodeTime>,
    count: u32,
}

impl LateDuplicates {
    #[inline]
    pub fn record_new_chunk(&mut self, received_at: NodeTime) {
        self.first_received_at.get_or_insert(received_at);
    }

    /// Returns whether this duplicate is late, and the late ones amount to a copy of a payload of `chunk_count` chunks.
    pub fn record_duplicate(&mut self, config: &Config, received_at: NodeTime, chunk_count: u32) -> bool {
        let min_delay = config.timing.slot_duration / 2;
        let is_late =
            self.first_received_at.is_some_and(|first_at| received_at.signed_duration_since(first_at) >= min_delay);
        self.count = self.count.saturating_add(is_late.into());
        is_late && self.count >= chunk_count
    }
}

/// The latest interval in which chunks arrived at most 1/6 of a slot apart, or 1/4 after recent saturation.
/// A downlink with a backlog is never idle. Nor is a peer's uplink with one, so a burst also restarts the period.
#[derive(Default, Saveable)]
pub(crate) struct BusyPeriod {
    started_at: NodeTime,
    last_received_at: NodeTime,
    /// The bytes of the chunks that followed the first.
    byte_count: u64,
    last_saturated_at: Option<NodeTime>,
    /// Whether the last two chunks have the same time, as those that arrived during a pause do.
    is_after_batch: bool,
}

impl BusyPeriod {
    #[inline]
    pub fn record_chunk(&mut self, context: &Context, received_at: NodeTime, byte_count: u32) {
        let max_gap = context.config.timing.slot_duration / if self.has_recent_saturation(context) { 4 } else { 6 };
        // The difference is negative after the clock has stepped back.
        let gap = received_at.abs_diff(self.last_received_at);
        if gap > max_gap as u64 || self.is_burst(context.config, gap, byte_count) {
            (self.started_at, self.byte_count) = (received_at, 0);
        } else {
            self.byte_count += u64::from(byte_count);
        }
        (self.last_received_at, self.is_after_batch) = (received_at, gap == 0);
    }

    /// Returns whether `byte_count` bytes in `gap` exceed `MAX_BURST_RATIO` times the mean rate of the period.
    fn is_burst(&self, config: &Config, gap: u64, byte_count: u32) -> bool {
        // The gaps within and after a batch do not show the rate of the downlink.
        if gap == 0 || self.is_after_batch {
            return false;
        }
        let duration = self.last_received_at.abs_diff(self.started_at);
        // In a shorter period, one long gap dominates the mean.
        duration >= config.timing.slot_duration as u64 / 2
            && u128::from(byte_count) * u128::from(duration)
                > MAX_BURST_RATIO * u128::from(self.byte_count) * u128::from(gap)
    }

    fn has_recent_saturation(&self, context: &Context) -> bool {
        let duration = RECURRENCE_SLOT_COUNT * context.config.timing.slot_duration;
        self.last_saturated_at.is_some_and(|saturated_at| !context.has_timed_out(saturated_at, duration))
    }

    /// Returns whether the period that includes this duplicate is long enough to indicate a saturated downlink.
    pub fn record_duplicate(&mut self, context: &Context, received_at: NodeTime, byte_count: u32) -> bool {
        self.record_chunk(context, received_at, byte_count);
        let slot_duration = context.config.timing.slot_duration;
        let min_slot_count = if self.has_recent_saturation(context) { 1 } else { SATURATION_SLOT_COUNT };
        let is_saturated = received_at.signed_duration_since(self.started_at) >= min_slot_count * slot_duration;
        if is_saturated {
            self.last_saturated_at = Some(context.now);
        }
        is_saturated
    }
}

#[derive(Default, Saveable)]
pub(crate) struct Backoff {
    started_at: Option<NodeTime>,
    /// The slot of the latest payload whose duplicates indicated a backlog.
    backlog_slot: Option<Slot>,
}

impl Backoff {
    pub fn restart(&mut self, now: NodeTime) {
        self.started_at = Some(now);
    }

    /// Records that the payload of `slot` indicated a backlog, and returns whether that starts or extends the backoff.
    /// It takes two payloads to start it, because a short delay has the same effect on one.
    pub fn record_backlog(&mut self, context: &Context, slot: Slot) -> bool {
        let is_persistent =
            self.is_active(context) || (self.has_recent_backlog(slot) && self.backlog_slot != Some(slot));
        self.backlog_slot = Some(slot);
        is_persistent
    }

    /// Returns whether a payload within `BACKOFF_SLOT_COUNT` slots of `slot` has indicated a backlog.
    pub fn has_recent_backlog(&self, slot: Slot) -> bool {
        self.backlog_slot.is_some_and(|backlog_slot| backlog_slot.0.abs_diff(slot.0) <= BACKOFF_SLOT_COUNT as u64)
    }

    pub fn is_active(&self, context: &Context) -> bool {
        let duration = BACKOFF_SLOT_COUNT * context.config.timing.slot_duration;
        self.started_at.is_some_and(|started_at| !context.has_timed_out(started_at, duration))
    }
}

/// Returns the lower bound of request timeouts. A slot is the longest that a link queues a message by default.
pub(crate) fn get_min_timeout(config: &Config, is_congested: bool) -> Nanos {
    if is_congested { config.timing.slot_duration } else { 0 }
}
