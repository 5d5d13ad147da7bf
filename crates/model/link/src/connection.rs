//! The congestion window of one connection, advanced one round trip at a time.
//!
//! It has Linux's initial window, minimum timeout and window validation (RFC 2861). A [`Controller`] resizes it.

use crate::congestion::{Controller, Loss, Reno, Round, Window};
use crate::{Topology, transmission::Transmission};
use slotsim_state::Saveable;
use slotsim_types::{INITIAL_WINDOW_BYTES, Nanos, ProtocolTime, SEGMENT_BYTES, mix_bits};

/// A segment that is lost this often in a row is delivered by its next retransmission.
const MAX_BACKOFF_COUNT: u32 = 6;

#[derive(Clone, Copy, Debug, Saveable)]
pub(crate) struct Connection<C = Reno> {
    pub round_trip_time: Nanos,
    /// When the last byte written so far leaves the uplink, or a retransmission timeout ends.
    pub sent_until: ProtocolTime,
    /// When that byte reaches the recipient. Later bytes do not overtake it.
    pub last_arrival: ProtocolTime,
    /// When more than half of the window was last in use.
    validated_at: ProtocolTime,
    round_start: ProtocolTime,
    round_bytes: u32,
    window: Window,
    was_window_full: bool,
    /// The worst loss of the current round.
    loss: Loss,
    pub controller: C,
}

/// The part of a message that leaves at once.
pub(crate) struct Flight {
    start: ProtocolTime,
    pub byte_count: u32,
    /// Includes retransmissions.
    pub upload_time: Nanos,
    recovery_delay: Nanos,
}

/// What packet loss adds to one flight.
#[derive(Default)]
struct Recovery {
    retransmitted_bytes: u32,
    /// The time by which the flight's last byte is delivered later.
    delay: Nanos,
}

impl<C: Controller> Connection<C> {
    pub fn new(round_trip_time: Nanos, now: ProtocolTime, window_bytes: u32, controller: C) -> Connection<C> {
        Connection {
            round_trip_time,
            sent_until: now,
            last_arrival: now,
            validated_at: now,
            round_start: now - round_trip_time,
            round_bytes: 0,
            window: Window { bytes: window_bytes, ..Window::INITIAL },
            was_window_full: false,
            loss: Loss::None,
            controller,
        }
    }

    /// Returns whether every byte has been delivered and acknowledged by `now`.
    pub fn is_idle(&self, now: ProtocolTime) -> bool {
        now >= self.last_arrival.max(self.sent_until + self.round_trip_time)
    }

    /// Returns whether a new connection would behave like this one, which has been advanced to `now`.
    pub fn is_like_new(&self, now: ProtocolTime) -> bool {
        self.is_idle(now) && self.window == Window::INITIAL
    }

    /// Applies the acknowledgements that have arrived by `now`. Under `tcp`, it then halves the window for each
    /// retransmission timeout in which the window was mostly unused, down to the initial window.
    #[inline]
    pub fn advance_to(&mut self, topology: &Topology, now: ProtocolTime) {
        if now < self.sent_until {
            return;
        }
        self.finish_round(now);
        let (unused_time, timeout) = (now - self.validated_at, self.get_retransmission_timeout(topology));
        if unused_time > timeout && topology.restarts_after_idle() && self.controller.restarts_after_idle() {
            let halving_count = unused_time / timeout;
            self.window.slow_start_threshold = self.window.slow_start_threshold.max(self.window.bytes / 4 * 3);
            let restart_bytes = self.window.bytes.min(INITIAL_WINDOW_BYTES);
            self.window.bytes = (self.window.bytes >> halving_count.min(31)).max(restart_bytes);
            self.validated_at += halving_count * timeout;
            self.was_window_full = false;
        }
    }

    /// Returns when the window allows a byte that is written at `now` to leave.
    #[inline]
    pub fn get_ready_time(&self, now: ProtocolTime) -> ProtocolTime {
        let is_window_full = self.round_bytes >= self.window.bytes;
        now.max(self.sent_until).max(if is_window_full { self.round_start + self.round_trip_time } else { now })
    }

    /// Starts a flight with up to `max_bytes` that it removes from `message`. It is in a router's queue during `queueing`,
    /// which starts no earlier than the ready time and is empty without a router.
    #[inline]
    pub fn start_flight(
        &mut self,
        topology: &Topology,
        queueing: std::ops::Range<ProtocolTime>,
        message: &mut Transmission,
        max_bytes: u32,
    ) -> Flight {
        let start = queueing.end;
        self.finish_round(queueing.start);
        if self.round_bytes == 0 {
            self.round_start = start;
        }
        let byte_count = message.byte_count.min(self.window.bytes - self.round_bytes).min(max_bytes);
        self.round_bytes += byte_count;
        message.byte_count -= byte_count;
        let recovery = match topology.get_loss_threshold(message.from, message.to) {
            0 => Recovery::default(),
            threshold => {
                self.draw_losses(topology, threshold, byte_count, message.byte_count == 0, &mut message.random_bits)
            }
        };
        let upload_time = topology.get_upload_time(message.from, (byte_count + recovery.retransmitted_bytes) as usize);
        Flight { start, byte_count, upload_time, recovery_delay: recovery.delay }
    }

    /// Records that a router has dropped `flight`, whose bytes return to `message`. Later bytes wait for its retransmission.
    pub fn drop_flight(&mut self, message: &mut Transmission, flight: &Flight) {
        message.byte_count += flight.byte_count;
        self.loss = self.loss.max(Loss::FastRetransmit);
        self.last_arrival = self.last_arrival.max(flight.start + self.round_trip_time + message.latency);
    }

    /// Records that the last byte of `flight` leaves the uplink at `finish`, and sets `last_arrival` to its arrival.
    #[inline]
    pub fn finish_flight(
        &mut self,
        topology: &Topology,
        message: &Transmission,
        flight: &Flight,
        finish: ProtocolTime,
    ) {
        self.sent_until = finish + if self.loss == Loss::Timeout { flight.recovery_delay } else { 0 };
        if 2 * self.round_bytes > self.window.bytes {
            self.validated_at = self.sent_until;
        }
        let download_time = topology.get_download_time(message.to, flight.byte_count as usize);
        let arrival = finish.max(flight.start + download_time) + message.latency + flight.recovery_delay;
        self.last_arrival = arrival.max(self.last_arrival + download_time);
    }

    /// Draws which segments of the current flight are lost. `is_tail` means that the flight ends its message.
    fn draw_losses(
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
            let (round_trip_count, timeout_count) = match is_tail && segment_number == segment_count {
                _ if is_alone => (0, loss_count),
                // Nothing follows it, so a tail loss probe resends it after two round trips (RFC 8985).
                true => (2, loss_count - 1),
                false if C::DETECTS_LOST_RETRANSMISSIONS => (loss_count.into(), 0),
                false => (1, loss_count - 1),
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
    fn finish_round(&mut self, time: ProtocolTime) {
        if self.round_bytes == 0 || time < self.round_start + self.round_trip_time {
            return;
        }
        let round_bytes = std::mem::take(&mut self.round_bytes);
        let is_window_full = round_bytes >= self.window.bytes;
        let is_window_limited = std::mem::replace(&mut self.was_window_full, is_window_full) || is_window_full;
        let round = Round {
            bytes: round_bytes,
            is_window_full,
            is_window_limited,
            loss: std::mem::replace(&mut self.loss, Loss::None),
            round_trip_time: self.round_trip_time,
            start: self.round_start,
            send_duration: self.sent_until - self.round_start,
            duration: time - self.round_start,
        };
        self.controller.resize_window(&mut self.window, &round);
    }

    #[inline]
    fn get_retransmission_timeout(&self, topology: &Topology) -> Nanos {
        self.round_trip_time + topology.min_retransmission_timeout
    }
}
