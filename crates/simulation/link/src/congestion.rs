//! How Reno, CUBIC and BBR resize a congestion window at the end of a round trip. The constants are Linux's.

use crate::topology::Topology;
use slotsim_types::{CongestionControl, INITIAL_WINDOW_BYTES, Nanos, ProtocolTime, SEGMENT_BYTES};

/// The largest send buffer that Linux allots by default (`tcp_wmem`).
pub(crate) const MAX_WINDOW_BYTES: u32 = 4 << 20;

/// The smallest burst that Linux sends (`tcp_min_tso_segs`).
pub(crate) const BURST_BYTES: u32 = 2 * SEGMENT_BYTES;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Window {
    pub bytes: u32,
    pub slow_start_threshold: u32,
}

impl Window {
    pub const INITIAL: Window = Window { bytes: INITIAL_WINDOW_BYTES, slow_start_threshold: MAX_WINDOW_BYTES };

    fn is_in_slow_start(&self) -> bool {
        self.bytes < self.slow_start_threshold
    }

    /// A sender that does not fill its window gets at most twice what it used.
    #[inline]
    fn apply_slow_start(&mut self, round: &Round) {
        let base_bytes = if round.is_window_limited { self.bytes } else { round.bytes };
        self.bytes = (base_bytes + round.bytes).clamp(self.bytes, self.slow_start_threshold);
    }

    fn apply_loss(&mut self, signal: Signal, threshold_bytes: u32) {
        self.slow_start_threshold = threshold_bytes.max(2 * SEGMENT_BYTES);
        self.bytes = if signal == Signal::Timeout { SEGMENT_BYTES } else { self.slow_start_threshold };
    }
}

/// What a round's acknowledgements say about congestion, from the weakest to the strongest.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Signal {
    None,
    /// Every flight waited longer than [`exceeds_hystart_delay`] allows.
    Delay,
    /// Acknowledgements of later segments, or of a tail loss probe, revealed a loss.
    FastRetransmit,
    Timeout,
}

/// HyStart ends slow start once a round's shortest round trip has risen by an eighth, within 4 to 16 ms.
#[inline]
pub(crate) fn exceeds_hystart_delay(topology: &Topology, round_trip_time: Nanos, queueing_delay: Nanos) -> bool {
    let second = topology.get_second();
    1000 * queueing_delay > (125 * round_trip_time).max(4 * second).min(16 * second)
}

/// The flights that started within one round trip, all of which have been acknowledged.
pub(crate) struct Round {
    pub bytes: u32,
    pub is_window_full: bool,
    /// This round or the previous one filled the window.
    pub is_window_limited: bool,
    pub signal: Signal,
    pub round_trip_time: Nanos,
    pub start: ProtocolTime,
    /// The time from the round's first byte to its last, and to the first byte of the next round.
    pub send_duration: Nanos,
    pub duration: Nanos,
}

pub(crate) trait Controller {
    fn new(topology: &Topology) -> Self;

    fn resize_window(&mut self, topology: &Topology, window: &mut Window, round: &Round);

    /// Returns whether a message waits in the connection's socket.
    fn has_unsent_message(&self) -> bool {
        false
    }
}

/// Reno (RFC 5681), which needs no state, or CUBIC (RFC 9438) with Linux's HyStart.
///
/// The fields have 16 bits, so that a connection fits in a cache line. The windows are in units of `UNIT_BYTES`.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct LossBased {
    /// The window before the last loss; 0 if there was none.
    max_window: u16,
    /// The window at the start of congestion avoidance, or 0 before it. Only a loss ends that epoch.
    epoch_window: u16,
    /// The epoch's duration, which excludes idle time.
    epoch_round_count: u16,
}

impl LossBased {
    const UNIT_BYTES: f64 = 128.0;
    const SEGMENT: f64 = SEGMENT_BYTES as f64 / Self::UNIT_BYTES;
    /// The growth of the window in a cubed real-world second.
    const C: f64 = 0.4 * Self::SEGMENT;
    const BETA: f64 = 0.7;
    const RENO_GROWTH_PER_ROUND: f64 = 3.0 * (1.0 - Self::BETA) / (1.0 + Self::BETA) * Self::SEGMENT;
    const MAX_GROWTH: f64 = 1.5;
    const MIN_GROWTH_BEFORE_LOSS: f64 = 1.05;
    const HYSTART_MIN_WINDOW_BYTES: u32 = 16 * SEGMENT_BYTES;

    /// Returns CUBIC's window after a full round of congestion avoidance.
    fn grow_cubic_window(&mut self, topology: &Topology, window_bytes: u32, round_trip_time: Nanos) -> u32 {
        let window = f64::from(window_bytes) / Self::UNIT_BYTES;
        if self.epoch_window == 0 {
            (self.epoch_window, self.epoch_round_count) = (window as u16, 1);
        }
        let (epoch_window, round_count) = (f64::from(self.epoch_window), f64::from(self.epoch_round_count));
        let plateau = f64::from(self.max_window.max(self.epoch_window));
        let plateau_seconds = if plateau > epoch_window { libm::cbrt((plateau - epoch_window) / Self::C) } else { 0.0 };
        let offset = round_count * (round_trip_time as f64 / topology.get_second() as f64) - plateau_seconds;
        let reno_window = epoch_window + Self::RENO_GROWTH_PER_ROUND * round_count;
        let min_growth = if self.max_window == 0 { Self::MIN_GROWTH_BEFORE_LOSS } else { 1.0 };
        let target = (plateau + Self::C * offset * offset * offset).max(reno_window);
        (target.clamp(min_growth * window, Self::MAX_GROWTH * window) * Self::UNIT_BYTES) as u32
    }

    /// Returns CUBIC's slow start threshold after a loss.
    fn reduce_cubic_window(&mut self, window_bytes: u32) -> u32 {
        let window = f64::from(window_bytes) / Self::UNIT_BYTES;
        // Fast convergence yields bandwidth if the window has not regained its previous maximum.
        let convergence = if window < f64::from(self.max_window) { (1.0 + Self::BETA) / 2.0 } else { 1.0 };
        (self.max_window, self.epoch_window) = ((convergence * window) as u16, 0);
        (Self::BETA * f64::from(window_bytes)) as u32
    }
}

impl Controller for LossBased {
    fn new(_: &Topology) -> LossBased {
        LossBased::default()
    }

    #[inline]
    fn resize_window(&mut self, topology: &Topology, window: &mut Window, round: &Round) {
        let is_reno = topology.congestion_control == CongestionControl::Reno;
        self.epoch_round_count = self.epoch_round_count.saturating_add(1);
        if round.signal >= Signal::FastRetransmit {
            let threshold_bytes = if is_reno { window.bytes / 2 } else { self.reduce_cubic_window(window.bytes) };
            window.apply_loss(round.signal, threshold_bytes);
        } else if window.is_in_slow_start() {
            window.apply_slow_start(round);
            if round.signal == Signal::Delay && round.bytes >= Self::HYSTART_MIN_WINDOW_BYTES && !is_reno {
                window.slow_start_threshold = window.bytes;
            }
        } else if round.is_window_full {
            window.bytes = MAX_WINDOW_BYTES.min(match is_reno {
                true => window.bytes + SEGMENT_BYTES,
                false => self.grow_cubic_window(topology, window.bytes, round.round_trip_time),
            });
        }
    }
}

/// CUBIC on a socket whose acknowledgements can spread its flights over a round.
#[derive(Clone, Copy, Debug)]
pub(crate) struct ClockedCubic {
    state: LossBased,
    /// When the latest flight has left, unless it emptied the socket.
    finish: Option<ProtocolTime>,
    /// The time over which the previous round's acknowledgements arrive, and the window that they release.
    acknowledgement_clock: (Nanos, u32),
}

/// BBR version 1, which paces at a multiple of its bandwidth estimate and does not react to loss.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Bbr {
    /// The highest recent delivery rate, in bytes a round trip, and its age in rounds.
    bandwidth: u32,
    bandwidth_age: u32,
    /// The estimate at its last rise by a quarter, and the rounds since then that were not application-limited.
    plateau_bandwidth: u32,
    plateau_round_count: u32,
    /// What a router has dropped of the current round.
    dropped_bytes: u32,
    /// These two are from the latest [`FlightReport`].
    finish: ProtocolTime,
    is_application_limited: bool,
}

impl Bbr {
    /// In percent. The first is 2 / ln 2.
    const STARTUP_GAIN: u64 = 289;
    const PROBING_GAINS: [u64; 8] = [100, 125, 75, 100, 100, 100, 100, 100];
    const PROBING_WINDOW_GAIN: u64 = 200;
    const STARTUP_PLATEAU_ROUND_COUNT: u32 = 3;
    const MAX_BANDWIDTH_AGE: u32 = 10;
    const MIN_WINDOW_BYTES: u32 = 4 * SEGMENT_BYTES;

    /// Returns the rounds since startup ended.
    fn get_probing_round_count(&self) -> Option<u32> {
        self.plateau_round_count.checked_sub(Bbr::STARTUP_PLATEAU_ROUND_COUNT)
    }

    fn get_pacing_time(&self, byte_count: u32, round_trip_time: Nanos) -> Nanos {
        let get_gain = |round_count: u32| Bbr::PROBING_GAINS[round_count as usize % Bbr::PROBING_GAINS.len()];
        let gain = self.get_probing_round_count().map_or(Bbr::STARTUP_GAIN, get_gain);
        (100 * u128::from(byte_count) * round_trip_time as u128 / u128::from(gain * u64::from(self.bandwidth))) as Nanos
    }

    fn resize_window(&mut self, window: &mut Window, round: &Round) {
        let send_duration = round.send_duration.max(self.finish - round.start);
        let interval = if self.is_application_limited {
            round.round_trip_time + send_duration
        } else {
            round.duration.max(send_duration)
        };
        let delivered_bytes = round.bytes - std::mem::take(&mut self.dropped_bytes);
        let sample = (i128::from(delivered_bytes) * i128::from(round.round_trip_time) / i128::from(interval)) as u32;
        self.bandwidth_age = self.bandwidth_age.saturating_add(1);
        if sample >= self.bandwidth || (self.bandwidth_age > Bbr::MAX_BANDWIDTH_AGE && !self.is_application_limited) {
            (self.bandwidth, self.bandwidth_age) = (sample.max(1), 0);
        }
        let is_in_startup = self.get_probing_round_count().is_none();
        if is_in_startup && self.is_application_limited {
        } else if is_in_startup && self.bandwidth >= self.plateau_bandwidth / 4 * 5 {
            (self.plateau_bandwidth, self.plateau_round_count) = (self.bandwidth, 0);
        } else {
            self.plateau_round_count = self.plateau_round_count.saturating_add(1);
        }
        let (gain, min_bytes) = if is_in_startup {
            (Bbr::STARTUP_GAIN, window.bytes)
        } else {
            (Bbr::PROBING_WINDOW_GAIN, Bbr::MIN_WINDOW_BYTES)
        };
        let target_bytes = ((u64::from(self.bandwidth) * gain / 100) as u32).clamp(min_bytes, MAX_WINDOW_BYTES);
        window.bytes = (window.bytes + delivered_bytes).min(target_bytes);
    }
}

/// The algorithm of a connection in [`crate::SocketQueues`].
#[derive(Clone, Copy, Debug)]
pub(crate) enum Algorithm {
    Cubic(ClockedCubic),
    Bbr(Bbr),
}

impl Algorithm {
    /// Records a flight, and returns the time after which the sender releases the next one.
    pub fn record_flight(&mut self, flight: &FlightReport) -> Nanos {
        match self {
            Algorithm::Cubic(cubic) => {
                cubic.finish = (!flight.is_application_limited).then_some(flight.finish);
                let (duration, window_bytes) = cubic.acknowledgement_clock;
                if flight.has_router {
                    duration * Nanos::from(flight.byte_count) / Nanos::from(window_bytes)
                } else {
                    0
                }
            }
            Algorithm::Bbr(bbr) => {
                (bbr.finish, bbr.is_application_limited) = (flight.finish, flight.is_application_limited);
                bbr.dropped_bytes += if flight.is_dropped { flight.byte_count } else { 0 };
                // Nothing waits for the pause after the last burst.
                let unpaced_bytes = if flight.is_application_limited { BURST_BYTES } else { 0 };
                bbr.get_pacing_time(flight.byte_count.saturating_sub(unpaced_bytes), flight.round_trip_time)
            }
        }
    }
}

pub(crate) struct FlightReport {
    pub byte_count: u32,
    pub round_trip_time: Nanos,
    /// When the flight has left the uplink.
    pub finish: ProtocolTime,
    /// The flight emptied the socket.
    pub is_application_limited: bool,
    /// The uplink's queue is in a router, which does not slow the sender and may have dropped the flight.
    pub has_router: bool,
    pub is_dropped: bool,
}

impl Controller for Algorithm {
    fn new(topology: &Topology) -> Algorithm {
        match topology.congestion_control {
            CongestionControl::Bbr => Algorithm::Bbr(Bbr { bandwidth: INITIAL_WINDOW_BYTES, ..Bbr::default() }),
            _ => Algorithm::Cubic(ClockedCubic {
                state: LossBased::default(),
                finish: None,
                acknowledgement_clock: (0, 1),
            }),
        }
    }

    fn resize_window(&mut self, topology: &Topology, window: &mut Window, round: &Round) {
        match self {
            Algorithm::Cubic(cubic) => {
                cubic.state.resize_window(topology, window, round);
                let duration = cubic.finish.map_or(0, |finish| (finish - round.start).min(round.duration));
                cubic.acknowledgement_clock = (duration, window.bytes);
            }
            Algorithm::Bbr(bbr) => bbr.resize_window(window, round),
        }
    }
}
