//! Detection of a backlog on this node's downlink.
//!
//! A backlog that exceeds the request timeout expires every request, and the responses to the retries sustain it. A node
//! does not know the rate of its downlink, so it detects that state by duplicates that keep arriving, and backs off.

use slotsim_types::{Config, Context, Nanos, Slot};

/// The backoff ends this many slots after the latest duplicate that indicated a backlog.
const BACKOFF_SLOT_COUNT: Nanos = 3;

/// Counts the duplicates of one payload that arrive at least half a slot after its first chunk.
#[derive(Default)]
pub(crate) struct LateDuplicates {
    first_received_at: Option<Nanos>,
    count: u32,
}

impl LateDuplicates {
    #[inline]
    pub fn record_new_chunk(&mut self, received_at: Nanos) {
        self.first_received_at.get_or_insert(received_at);
    }

    /// Returns whether this duplicate is late, and the late ones amount to a copy of a payload of `chunk_count` chunks.
    pub fn record_duplicate(&mut self, config: &Config, received_at: Nanos, chunk_count: u32) -> bool {
        let min_delay = config.timing.slot_duration / 2;
        let is_late = self.first_received_at.is_some_and(|first_at| received_at.saturating_sub(first_at) >= min_delay);
        self.count = self.count.saturating_add(is_late.into());
        is_late && self.count >= chunk_count
    }
}

#[derive(Default)]
pub(crate) struct Backoff {
    started_at: Option<Nanos>,
    /// The slot of the latest payload whose duplicates indicated a backlog.
    backlog_slot: Option<Slot>,
}

impl Backoff {
    /// Records that the payload of `slot` indicated a backlog, and returns whether that starts or extends the backoff.
    /// It takes two payloads to start it, because a short delay has the same effect on one.
    pub fn record_backlog(&mut self, context: &Context, slot: Slot) -> bool {
        let is_persistent =
            self.is_active(context) || (self.has_recent_backlog(slot) && self.backlog_slot != Some(slot));
        self.backlog_slot = Some(slot);
        if is_persistent {
            self.started_at = Some(context.now);
        }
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
