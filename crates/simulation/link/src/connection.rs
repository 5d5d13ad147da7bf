//! The congestion window of one connection, advanced one round trip at a time.
//!
//! It has Linux's initial window, minimum timeout and window validation (RFC 2861). A [`Controller`] resizes it.

use crate::congestion::{Controller, LossBased, Round, Signal, Window, exceeds_hystart_delay};
use crate::topology::Topology;
use slotsim_types::{CongestionControl, INITIAL_WINDOW_BYTES, Nanos, NodeId, ProtocolTime, SEGMENT_BYTES, mix_bits};

/// A segment that is lost this often in a row is delivered by its next retransmission.
const MAX_BACKOFF_COUNT: u32 = 6;

/// The real-world seconds after which a node closes an unused connection, under `tcp`.
const IDLE_TIMEOUT_SECONDS: Nanos = 60;

/// The number of priority levels. Level 0 is the highest.
pub(crate) const LEVEL_COUNT: usize = 3;

/// One message on its way from the application to a connection.
pub(crate) struct Transmission {
    pub from: NodeId,
    pub to: NodeId,
    pub level: usize,
    pub byte_count: u32,
    /// The message is a small one of control priority, which waits for the uplink's queue but not for other sockets.
    pub is_sparse: bool,
    /// The one-way latency, with this message's jitter.
    pub latency: Nanos,
    pub random_bits: u64,
}

/// A recipient and a priority level. Each level has its own connection, so that it never waits for a lower one's window.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) struct ConnectionKey(u32);

impl ConnectionKey {
    pub fn new(to: NodeId, level: usize) -> ConnectionKey {
        ConnectionKey(to.0 * LEVEL_COUNT as u32 + level as u32)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum State {
    /// Only messages that fit in the initial window were sent. A live node sends those as datagrams.
    BeforeHandshake,
    Established,
    /// The connection is established, and its previous round filled the window.
    WindowLimited,
}

#[derive(Clone, Copy, Debug)]
#[repr(align(64))]
pub(crate) struct Connection<C = LossBased> {
    pub key: ConnectionKey,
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
    state: State,
    /// That of the current round.
    signal: Signal,
    pub controller: C,
}

const _: () = assert!(size_of::<Connection>() == 64);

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
    /// Creates the connection for `message`. Under Reno it needs no handshake, as in the versions that had only Reno.
    pub fn new(topology: &Topology, message: &Transmission, now: ProtocolTime) -> Connection<C> {
        let round_trip_time = topology.get_round_trip_time(message.from, message.to);
        Connection {
            key: ConnectionKey::new(message.to, message.level),
            round_trip_time,
            sent_until: now,
            last_arrival: now,
            validated_at: now,
            round_start: now - round_trip_time,
            round_bytes: 0,
            window: Window { bytes: topology.initial_window_bytes, ..Window::INITIAL },
            state: if topology.has_handshakes() { State::BeforeHandshake } else { State::Established },
            signal: Signal::None,
            controller: C::new(topology),
        }
    }

    /// Returns whether every byte has been delivered and acknowledged by `now`.
    pub fn is_idle(&self, now: ProtocolTime) -> bool {
        now >= self.last_arrival.max(self.sent_until + self.round_trip_time) && !self.controller.has_unsent_message()
    }

    /// Returns whether a new connection would behave like this one, which is idle and has been advanced to `now`.
    pub fn is_like_new(&self, topology: &Topology, now: ProtocolTime) -> bool {
        let saves_handshake = topology.has_handshakes() && self.state != State::BeforeHandshake;
        (self.window == Window::INITIAL && !saves_handshake) || self.has_expired(topology, now)
    }

    #[inline]
    fn has_expired(&self, topology: &Topology, now: ProtocolTime) -> bool {
        now - self.sent_until > IDLE_TIMEOUT_SECONDS * topology.get_second()
            && topology.has_handshakes()
            && topology.restarts_after_idle()
    }

    /// Prepares the connection for `message`, which is written at `now`. Its ready time then includes any handshake.
    #[inline]
    pub fn prepare_write(&mut self, topology: &Topology, message: &Transmission, now: ProtocolTime) {
        if self.has_expired(topology, now) {
            *self = Connection::new(topology, message, now);
        }
        self.advance_to(topology, now);
        if self.state == State::BeforeHandshake && message.byte_count > INITIAL_WINDOW_BYTES {
            (self.state, self.sent_until) = (State::Established, self.sent_until.max(now + self.round_trip_time));
        }
    }

    /// Applies the acknowledgements that have arrived by `now`. Under `tcp`, it then halves the window for each
    /// retransmission timeout in which the window was mostly unused, down to the initial window.
    #[inline]
    pub fn advance_to(&mut self, topology: &Topology, now: ProtocolTime) {
        if now < self.sent_until {
            return;
        }
        self.finish_round(topology, now);
        let (unused_time, timeout) = (now - self.validated_at, self.get_retransmission_timeout(topology));
        if unused_time > timeout
            && topology.restarts_after_idle()
            && topology.congestion_control != CongestionControl::Bbr
        {
            let halving_count = unused_time / timeout;
            self.window.slow_start_threshold = self.window.slow_start_threshold.max(self.window.bytes / 4 * 3);
            let restart_bytes = self.window.bytes.min(INITIAL_WINDOW_BYTES);
            self.window.bytes = (self.window.bytes >> halving_count.min(31)).max(restart_bytes);
            self.validated_at += halving_count * timeout;
            self.state = self.state.min(State::Established);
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
        self.finish_round(topology, queueing.start);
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

    /// Records that `flight` has waited for the uplink for `queueing_delay`.
    #[inline]
    pub fn record_queueing_delay(&mut self, topology: &Topology, flight: &Flight, queueing_delay: Nanos) {
        let is_first_flight = self.round_bytes == flight.byte_count;
        if self.signal == if is_first_flight { Signal::None } else { Signal::Delay } {
            let is_delayed = exceeds_hystart_delay(topology, self.round_trip_time, queueing_delay);
            self.signal = if is_delayed { Signal::Delay } else { Signal::None };
        }
    }

    /// Records that a router has dropped `flight`, whose bytes return to `message`. Later bytes wait for its retransmission.
    pub fn drop_flight(&mut self, message: &mut Transmission, flight: &Flight) {
        message.byte_count += flight.byte_count;
        self.signal = self.signal.max(Signal::FastRetransmit);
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
        self.sent_until = finish + if self.signal == Signal::Timeout { flight.recovery_delay } else { 0 };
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
                // RACK (RFC 8985) resends a lost retransmission without a timeout.
                false if topology.congestion_control != CongestionControl::Reno => (loss_count.into(), 0),
                false => (1, loss_count - 1),
            };
            let delay = round_trip_count * self.round_trip_time + ((1 << timeout_count) - 1) * timeout;
            recovery.delay = recovery.delay.max(delay);
            recovery.retransmitted_bytes += loss_count * flight_bytes.min(SEGMENT_BYTES);
            self.signal = self.signal.max(if timeout_count > 0 { Signal::Timeout } else { Signal::FastRetransmit });
        }
        recovery
    }

    /// Resizes the window if the current round has been acknowledged by `time`.
    #[inline]
    fn finish_round(&mut self, topology: &Topology, time: ProtocolTime) {
        if self.round_bytes == 0 || time < self.round_start + self.round_trip_time {
            return;
        }
        let round_bytes = std::mem::take(&mut self.round_bytes);
        let is_window_full = round_bytes >= self.window.bytes;
        let is_window_limited = is_window_full || self.state == State::WindowLimited;
        self.state = if is_window_full { State::WindowLimited } else { self.state.min(State::Established) };
        let round = Round {
            bytes: round_bytes,
            is_window_full,
            is_window_limited,
            signal: std::mem::replace(&mut self.signal, Signal::None),
            round_trip_time: self.round_trip_time,
            start: self.round_start,
            send_duration: self.sent_until - self.round_start,
            duration: time - self.round_start,
        };
        self.controller.resize_window(topology, &mut self.window, &round);
    }

    #[inline]
    fn get_retransmission_timeout(&self, topology: &Topology) -> Nanos {
        self.round_trip_time + topology.min_retransmission_timeout
    }
}
