//! The congestion window of one connection, advanced one round trip at a time.
//!
//! The rules are Reno's (RFC 5681), with Linux's initial window, minimum timeout and window validation (RFC 2861).

use crate::Topology;
use slotsim_types::{INITIAL_WINDOW_BYTES, Nanos, SEGMENT_BYTES, mix_bits};

/// The largest send buffer that Linux allots by default (`tcp_wmem`).
const MAX_WINDOW_BYTES: u32 = 4 << 20;

/// A segment that is lost this often in a row is delivered by its next retransmission.
const MAX_BACKOFF_COUNT: u32 = 6;

#[derive(Clone, Copy, Debug)]
pub(crate) struct Connection {
    pub round_trip_time: Nanos,
    /// When the last byte written so far leaves the uplink, or a retransmission timeout ends.
    pub sent_until: Nanos,
    /// When that byte reaches the recipient. Later bytes do not overtake it.
    pub last_arrival: Nanos,
    /// When more than half of the window was last in use.
    validated_at: Nanos,
    round_start: Nanos,
    round_bytes: u32,
    window_bytes: u32,
    slow_start_threshold: u32,
    was_window_full: bool,
    /// The worst loss of the current round.
    loss: Loss,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Loss {
    None,
    /// Acknowledgements of later segments, or of a tail loss probe, revealed it.
    FastRetransmit,
    Timeout,
}

/// What packet loss adds to one flight.
#[derive(Default)]
pub(crate) struct Recovery {
    pub retransmitted_bytes: u32,
    /// The time by which the flight's last byte is delivered later.
    pub delay: Nanos,
}

impl Connection {
    pub fn new(round_trip_time: Nanos, now: Nanos) -> Connection {
        Connection {
            round_trip_time,
            sent_until: now,
            last_arrival: now,
            validated_at: now,
            round_start: now - round_trip_time,
            round_bytes: 0,
            window_bytes: INITIAL_WINDOW_BYTES,
            slow_start_threshold: MAX_WINDOW_BYTES,
            was_window_full: false,
            loss: Loss::None,
        }
    }

    /// Returns whether every byte has been delivered and acknowledged by `now`.
    pub fn is_idle(&self, now: Nanos) -> bool {
        now >= self.last_arrival.max(self.sent_until + self.round_trip_time)
    }

    /// Returns whether a new connection would behave like this one, which has been advanced to `now`.
    pub fn is_like_new(&self, now: Nanos) -> bool {
        self.is_idle(now) && self.window_bytes == INITIAL_WINDOW_BYTES && self.slow_start_threshold == MAX_WINDOW_BYTES
    }

    /// Applies the acknowledgements that have arrived by `now`. Under `tcp`, it then halves the window for each
    /// retransmission timeout in which the window was mostly unused, down to the initial window.
    #[inline]
    pub fn advance_to(&mut self, topology: &Topology, now: Nanos) {
        if now < self.sent_until {
            return;
        }
        self.finish_round(now);
        let (unused_time, timeout) = (now - self.validated_at, self.get_retransmission_timeout(topology));
        if unused_time > timeout && topology.restarts_after_idle() {
            let halving_count = unused_time / timeout;
            self.slow_start_threshold = self.slow_start_threshold.max(self.window_bytes / 4 * 3);
            let restart_bytes = self.window_bytes.min(INITIAL_WINDOW_BYTES);
            self.window_bytes = (self.window_bytes >> halving_count.min(31)).max(restart_bytes);
            self.validated_at += halving_count * timeout;
            self.was_window_full = false;
        }
    }

    /// Returns when the window allows a byte that is written at `now` to leave.
    #[inline]
    pub fn get_ready_time(&self, now: Nanos) -> Nanos {
        let is_window_full = self.round_bytes >= self.window_bytes;
        now.max(self.sent_until).max(if is_window_full { self.round_start + self.round_trip_time } else { now })
    }

    /// Starts a flight at `start`, which is at least the ready time, and returns how many of `byte_count` bytes it has.
    #[inline]
    pub fn start_flight(&mut self, start: Nanos, byte_count: u32) -> u32 {
        self.finish_round(start);
        if self.round_bytes == 0 {
            self.round_start = start;
        }
        let flight_bytes = byte_count.min(self.window_bytes - self.round_bytes);
        self.round_bytes += flight_bytes;
        flight_bytes
    }

    /// Records that the flight's last byte leaves the uplink at `finish`.
    #[inline]
    pub fn finish_flight(&mut self, finish: Nanos, recovery: &Recovery) {
        self.sent_until = finish + if self.loss == Loss::Timeout { recovery.delay } else { 0 };
        if 2 * self.round_bytes > self.window_bytes {
            self.validated_at = self.sent_until;
        }
    }

    /// Draws which segments of the current flight are lost. `is_tail` means that the flight ends its message.
    pub fn draw_losses(
        &mut self,
        topology: &Topology,
        loss_threshold: u64,
        flight_bytes: u32,
        is_tail: bool,
        random_bits: &mut u64,
    ) -> Recovery {
        let mut draw_loss = || {
            *random_bits = mix_bits(*random_bits);
            *random_bits < loss_threshold
        };
        let (segment_count, timeout) =
            (flight_bytes.div_ceil(SEGMENT_BYTES), self.get_retransmission_timeout(topology));
        let mut recovery = Recovery::default();
        for segment_number in 1..=segment_count {
            let loss_count = (0..MAX_BACKOFF_COUNT).take_while(|_| draw_loss()).count() as u32;
            if loss_count == 0 {
                continue;
            }
            let is_alone = self.round_bytes <= SEGMENT_BYTES;
            let timeout_count = if is_alone { loss_count } else { loss_count - 1 };
            let round_trip_count = match is_tail && segment_number == segment_count {
                _ if is_alone => 0,
                // Nothing follows it, so a tail loss probe resends it after two round trips (RFC 8985).
                true => 2,
                false => 1,
            };
            let delay = round_trip_count * self.round_trip_time + ((1 << timeout_count) - 1) * timeout;
            recovery.delay = recovery.delay.max(delay);
            recovery.retransmitted_bytes += loss_count * flight_bytes.min(SEGMENT_BYTES);
            self.loss = self.loss.max(if timeout_count > 0 { Loss::Timeout } else { Loss::FastRetransmit });
        }
        recovery
    }

    /// Resizes the window if the current round has been acknowledged by `time`.
    #[inline]
    fn finish_round(&mut self, time: Nanos) {
        if self.round_bytes == 0 || time < self.round_start + self.round_trip_time {
            return;
        }
        let round_bytes = std::mem::take(&mut self.round_bytes);
        let is_window_full = round_bytes >= self.window_bytes;
        let is_window_limited = std::mem::replace(&mut self.was_window_full, is_window_full) || is_window_full;
        self.window_bytes = match std::mem::replace(&mut self.loss, Loss::None) {
            // A sender that does not fill its window gets at most twice what it used.
            Loss::None if self.window_bytes < self.slow_start_threshold => {
                let base_bytes = if is_window_limited { self.window_bytes } else { round_bytes };
                (base_bytes + round_bytes).clamp(self.window_bytes, self.slow_start_threshold)
            }
            Loss::None if is_window_full => (self.window_bytes + SEGMENT_BYTES).min(MAX_WINDOW_BYTES),
            Loss::None => self.window_bytes,
            loss => {
                self.slow_start_threshold = (self.window_bytes / 2).max(2 * SEGMENT_BYTES);
                if loss == Loss::Timeout { SEGMENT_BYTES } else { self.slow_start_threshold }
            }
        };
    }

    #[inline]
    fn get_retransmission_timeout(&self, topology: &Topology) -> Nanos {
        self.round_trip_time + topology.min_retransmission_timeout
    }
}
