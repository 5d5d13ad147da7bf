//! The counters from which a sender's jitter and loss are drawn.
//!
//! Two runs that differ in one setting differ in a few messages, or in their order. With one counter for all of a
//! sender's messages, one such difference would change every later draw. So messages are counted by slot, recipient and size.

use slotsim_state::Saveable;
use slotsim_types::{Nanos, NodeId, ProtocolTime, mix_bits};

/// Pairs of a recipient and a size share this many counters, by hash. Their draws are independent in any case.
const COUNTER_COUNT: usize = 256;

const MAX_SMALL_COUNT: u8 = 15;

/// The counters restart a slot divided by this before each slot. Few messages leave then, between the bids and the block.
const LEAD_DIVISOR: Nanos = 32;

#[derive(Clone, Debug, Saveable)]
pub(crate) struct MessageCounters {
    /// Used instead of the other fields if the topology has no slots.
    total_count: u64,
    slot_key: u64,
    restart_time: ProtocolTime,
    /// Four bits for each counter, up to [`MAX_SMALL_COUNT`]. They are inline because every send reads them.
    small_counts: [u8; COUNTER_COUNT / 2],
    /// The rest of each count, if any has one.
    excess_counts: Option<Box<[u16; COUNTER_COUNT]>>,
}

impl MessageCounters {
    pub fn new() -> MessageCounters {
        MessageCounters {
            total_count: 0,
            slot_key: 0,
            restart_time: ProtocolTime::MIN,
            small_counts: [0; _],
            excess_counts: None,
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
            (self.small_counts, self.excess_counts) = ([0; _], None);
        }
        let stream_key = mix_bits(self.slot_key ^ (u64::from(to.0) << u32::BITS) ^ wire_size as u64);
        mix_bits(stream_key ^ u64::from(self.increment_counter(stream_key as usize % COUNTER_COUNT)))
    }

    /// Returns the new count, modulo 2^16.
    #[inline]
    fn increment_counter(&mut self, index: usize) -> u16 {
        let (pair, shift) = (&mut self.small_counts[index / 2], index % 2 * 4);
        let small_count = *pair >> shift & MAX_SMALL_COUNT;
        if small_count < MAX_SMALL_COUNT {
            *pair += 1 << shift;
            return u16::from(small_count) + 1;
        }
        let excess_count = &mut self.excess_counts.get_or_insert_with(|| Box::new([0; _]))[index];
        *excess_count = excess_count.wrapping_add(1);
        excess_count.wrapping_add(MAX_SMALL_COUNT.into())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use slotsim_types::derive_index;

    #[test]
    fn counters_equal_wrapping_integers() {
        let (mut counters, mut expected_counts) = (MessageCounters::new(), [0u16; COUNTER_COUNT]);
        for step in 0..140_000 {
            let index = if step % 2 == 0 { 7 } else { derive_index(1, "index", &[step], COUNTER_COUNT) };
            expected_counts[index] = expected_counts[index].wrapping_add(1);
            assert_eq!(counters.increment_counter(index), expected_counts[index], "step {step}");
        }
    }
}
