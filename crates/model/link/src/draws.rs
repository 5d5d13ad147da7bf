//! The counters from which a sender's jitter and loss are drawn.
//!
//! Two runs that differ in one setting differ in a few messages, or in their order. With one counter for all of a
//! sender's messages, one such difference would change every later draw. So messages are counted by slot, recipient and size.

use slotsim_state::Saveable;
use slotsim_types::{Nanos, NodeId, ProtocolTime, mix_bits};

/// Pairs of a recipient and a size share this many counters, by hash. Their draws are independent in any case.
const COUNTER_COUNT: usize = 256;

/// The counters restart a slot divided by this before each slot. Few messages leave then, between the bids and the block.
const LEAD_DIVISOR: Nanos = 32;

#[derive(Clone, Debug, Saveable)]
pub(crate) struct MessageCounters {
    /// Used instead of the other fields if the topology has no slots.
    total_count: u64,
    slot_key: u64,
    restart_time: ProtocolTime,
    counts: Box<[u16; COUNTER_COUNT]>,
}

impl MessageCounters {
    pub fn new() -> MessageCounters {
        MessageCounters {
            total_count: 0,
            slot_key: 0,
            restart_time: ProtocolTime::MIN,
            counts: Box::new([0; COUNTER_COUNT]),
        }
    }

    /// Counts a message, and returns the key of its draws.
    #[inline]
    pub fn count_message(
        &mut self,
        slot_duration: Option<Nanos>,
        now: ProtocolTime,
        to: NodeId,
        wire_size: usize,
    ) -> u64 {
        let Some(slot_duration) = slot_duration else {
            self.total_count += 1;
            return self.total_count - 1;
        };
        if now >= self.restart_time {
            let lead_time = slot_duration / LEAD_DIVISOR;
            let slot = (now + lead_time).as_nanos().div_euclid(slot_duration);
            (self.slot_key, self.restart_time) =
                (mix_bits(slot as u64), ProtocolTime::from_nanos((slot + 1) * slot_duration - lead_time));
            self.counts.fill(0);
        }
        let stream_key = mix_bits(self.slot_key ^ (u64::from(to.0) << u32::BITS) ^ wire_size as u64);
        let count = &mut self.counts[stream_key as usize % COUNTER_COUNT];
        *count = count.wrapping_add(1);
        mix_bits(stream_key ^ u64::from(*count))
    }
}
