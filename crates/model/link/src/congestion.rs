//! How Reno, CUBIC and BBR resize a congestion window at the end of a round trip. The constants are Linux's.

use slotsim_state::Saveable;
use slotsim_types::{INITIAL_WINDOW_BYTES, Nanos, ProtocolTime, SEGMENT_BYTES};

/// The largest send buffer that Linux allots by default (`tcp_wmem`).
pub(crate) const MAX_WINDOW_BYTES: u32 = 4 << 20;

/// The smallest burst that Linux sends (`tcp_min_tso_segs`).
pub(crate) const BURST_BYTES: u32 = 2 * SEGMENT_BYTES;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Saveable)]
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

    fn apply_loss(&mut self, loss: Loss, threshold_bytes: u32) {
        self.slow_start_threshold = threshold_bytes.max(2 * SEGMENT_BYTES);
        self.bytes = if loss == Loss::Timeout { SEGMENT_BYTES } else { self.slow_start_threshold };
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Saveable)]
pub(crate) enum Loss {
    None,
    /// Acknowledgements of later segments, or of a tail loss probe, revealed it.
    FastRetransmit,
    Timeout,
}

/// The flights that started within one round trip, all of which have been acknowledged.
pub(crate) struct Round {
    pub bytes: u32,
    pub is_window_full: bool,
    /// This round or the previous one filled the window.
    pub is_window_limited: bool,
    /// The worst loss of the round.
    pub loss: Loss,
    pub round_trip_time: Nanos,
    pub start: ProtocolTime,
    /// The time from the round's first byte to its last, and to the first byte of the next round.
    pub send_duration: Nanos,
    pub duration: Nanos,
}

pub(crate) trait Controller {
    /// Whether RACK (RFC 8985) resends a lost retransmission without a timeout.
    const DETECTS_LOST_RETRANSMISSIONS: bool = false;

    fn resize_window(&mut self, window: &mut Window, round: &Round);

    /// Returns whether `tcp_slow_start_after_idle` applies.
    fn restarts_after_idle(&self) -> bool {
        true
    }
}

/// RFC 5681.
#[derive(Clone, Copy, Debug, Saveable)]
pub(crate) struct Reno;

impl Controller for Reno {
    #[inline]
    fn resize_window(&mut self, window: &mut Window, round: &Round) {
        match round.loss {
            Loss::None if window.is_in_slow_start() => window.apply_slow_start(round),
            Loss::None if round.is_window_full => window.bytes = (window.bytes + SEGMENT_BYTES).min(MAX_WINDOW_BYTES),
            Loss::None => {}
            loss => window.apply_loss(loss, window.bytes / 2),
        }
    }
}

/// RFC 9438, with Linux's HyStart. Its windows are in segments, and its times in real-world seconds.
#[derive(Clone, Copy, Debug, Saveable)]
pub(crate) struct Cubic {
    /// One real-world second, after scaling.
    second: Nanos,
    /// The shortest wait for the uplink in the current round.
    queueing_delay: Option<Nanos>,
    /// `None` before the first flight of a round.
    train: Option<AcknowledgementTrain>,
    /// HyStart has ended a slow start. It stays off until a timeout, also in the restarts after idle time.
    has_found_exit: bool,
    /// These two are from the latest [`FlightReport`].
    finish: ProtocolTime,
    is_application_limited: bool,
    /// The time over which the previous round's acknowledgements arrive, and the window that they release.
    acknowledgement_clock: (Nanos, u32),
    /// The window before the last loss; 0 if there was none, or it was a timeout.
    max_window: f64,
    /// The window at the start of congestion avoidance, and the time since then, without idle time. Only a loss ends it.
    epoch: Option<(f64, f64)>,
}

/// The first acknowledgements of a round, as far as they follow each other within 2 ms. The times are a round trip early.
#[derive(Clone, Copy, Debug, Saveable)]
struct AcknowledgementTrain {
    start: ProtocolTime,
    end: ProtocolTime,
    /// What it acknowledges until it has lasted half a round trip.
    early_bytes: u32,
}

impl Cubic {
    const C: f64 = 0.4;
    const BETA: f64 = 0.7;
    const RENO_SEGMENTS_PER_ROUND: f64 = 3.0 * (1.0 - Cubic::BETA) / (1.0 + Cubic::BETA);
    const MAX_GROWTH: f64 = 1.5;
    const MIN_GROWTH_BEFORE_LOSS: f64 = 1.05;
    const HYSTART_MIN_WINDOW_BYTES: u32 = 16 * SEGMENT_BYTES;

    /// HyStart ends slow start once a round's shortest round trip has risen by an eighth, within 4 to 16 ms.
    fn has_delay_risen(&self, round: &Round) -> bool {
        let threshold = (125 * round.round_trip_time).clamp(4 * self.second, 16 * self.second);
        round.bytes >= Cubic::HYSTART_MIN_WINDOW_BYTES
            && self.queueing_delay.is_some_and(|delay| 1000 * delay > threshold)
    }

    /// Returns the length of a train at which HyStart ends slow start. Linux allows 1 ms for aggregated acknowledgements.
    fn get_train_threshold(&self, round_trip_time: Nanos) -> Nanos {
        (round_trip_time + self.second / 1000) / 2
    }

    /// Adds the acknowledgements of `flight`, which the slower end of the path spaces, unless a gap has ended the train.
    fn extend_train(&mut self, flight: &FlightReport) {
        let (threshold, byte_count) =
            (self.get_train_threshold(flight.round_trip_time), Nanos::from(flight.byte_count));
        let train =
            self.train.get_or_insert(AcknowledgementTrain { start: flight.start, end: flight.start, early_bytes: 0 });
        let spacing = flight.bottleneck_time * Nanos::from(BURST_BYTES) / byte_count.max(BURST_BYTES.into());
        if 500 * ((flight.start - train.end).max(0) + spacing) <= self.second && !flight.is_dropped {
            train.end = train.end.max(flight.start);
            let early_time = (train.start + threshold - train.end).clamp(0, flight.bottleneck_time);
            train.early_bytes +=
                (byte_count * early_time).checked_div(flight.bottleneck_time).unwrap_or(byte_count) as u32;
            train.end += flight.bottleneck_time;
        }
    }

    /// Returns the window at which HyStart ends slow start, if it does in a round that grows `initial_bytes` to `final_bytes`.
    fn find_exit_window(&self, round: &Round, initial_bytes: u32, final_bytes: u32) -> Option<u32> {
        let threshold = self.get_train_threshold(round.round_trip_time);
        let long_train = self.train.filter(|train| train.end - train.start > threshold);
        let train_bytes = long_train.map(|train| (initial_bytes + train.early_bytes).min(final_bytes));
        (train_bytes.filter(|&bytes| bytes >= Cubic::HYSTART_MIN_WINDOW_BYTES))
            .or(self.has_delay_risen(round).then_some(final_bytes))
    }

    fn compute_next_window(&mut self, segment_count: f64, round_trip_time: Nanos) -> f64 {
        let round_trip_seconds = round_trip_time as f64 / self.second as f64;
        let (initial_window, seconds) = *self.epoch.get_or_insert((segment_count, round_trip_seconds));
        let plateau = self.max_window.max(initial_window);
        let offset = seconds - libm::cbrt((plateau - initial_window) / Cubic::C);
        let reno_window = initial_window + Cubic::RENO_SEGMENTS_PER_ROUND * seconds / round_trip_seconds;
        let min_growth = if self.max_window == 0.0 { Cubic::MIN_GROWTH_BEFORE_LOSS } else { 1.0 };
        let target = (plateau + Cubic::C * offset * offset * offset).max(reno_window);
        target.clamp(min_growth * segment_count, Cubic::MAX_GROWTH * segment_count)
    }

    fn resize_window(&mut self, window: &mut Window, round: &Round) {
        let segment_count = f64::from(window.bytes) / f64::from(SEGMENT_BYTES);
        if let Some((_, seconds)) = &mut self.epoch {
            *seconds += round.round_trip_time as f64 / self.second as f64;
        }
        let convert_to_bytes = |segments: f64| ((segments * f64::from(SEGMENT_BYTES)) as u32).min(MAX_WINDOW_BYTES);
        match round.loss {
            Loss::None if window.is_in_slow_start() => {
                let initial_bytes = window.bytes;
                window.apply_slow_start(round);
                if !self.has_found_exit
                    && let Some(bytes) = self.find_exit_window(round, initial_bytes, window.bytes)
                {
                    (*window, self.has_found_exit) = (Window { bytes, slow_start_threshold: bytes }, true);
                }
            }
            Loss::None if round.is_window_full => {
                window.bytes = convert_to_bytes(self.compute_next_window(segment_count, round.round_trip_time));
            }
            Loss::None => {}
            loss => {
                // Fast convergence yields bandwidth if the window has not regained its previous maximum.
                let convergence = if segment_count < self.max_window { (1.0 + Cubic::BETA) / 2.0 } else { 1.0 };
                (self.max_window, self.epoch) = (convergence * segment_count, None);
                window.apply_loss(loss, convert_to_bytes(Cubic::BETA * segment_count));
                if loss == Loss::Timeout {
                    (self.max_window, self.has_found_exit) = (0.0, false);
                }
            }
        }
        let duration = if self.is_application_limited { 0 } else { (self.finish - round.start).min(round.duration) };
        (self.acknowledgement_clock, self.queueing_delay, self.train) = ((duration, window.bytes), None, None);
    }
}

/// BBR version 1, which paces at a multiple of its bandwidth estimate and does not react to loss.
#[derive(Clone, Copy, Debug, Saveable)]
pub(crate) struct Bbr {
    /// The maximum of `samples` after the last round that gave a sample, in bytes a round trip.
    bandwidth: u32,
    /// The delivery rates of the latest rounds, newest first; 0 for a round that gave no sample.
    samples: [u32; Bbr::MAX_BANDWIDTH_AGE + 1],
    /// The estimate at its last rise by a quarter, and the rounds since then that were not application-limited.
    plateau_bandwidth: u32,
    plateau_round_count: u32,
    /// What a router has dropped of the current round.
    dropped_bytes: u32,
    /// These two are from the latest [`FlightReport`].
    finish: ProtocolTime,
    is_application_limited: bool,
    /// The socket was empty at the start of the current round or during it, so its sample may be far below the path's rate.
    is_round_application_limited: bool,
}

impl Bbr {
    /// In percent. The first is 2 / ln 2.
    const STARTUP_GAIN: u64 = 289;
    const PROBING_GAINS: [u64; 8] = [100, 125, 75, 100, 100, 100, 100, 100];
    const PROBING_WINDOW_GAIN: u64 = 200;
    const STARTUP_PLATEAU_ROUND_COUNT: u32 = 3;
    const MAX_BANDWIDTH_AGE: usize = 10;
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
        let is_sample_limited = std::mem::replace(&mut self.is_round_application_limited, self.is_application_limited);
        self.samples.rotate_right(1);
        self.samples[0] = 0;
        // A round that the router has dropped entirely has no acknowledgement, and so no sample.
        if sample >= self.bandwidth || (!is_sample_limited && delivered_bytes > 0) {
            self.samples[0] = sample;
            // Below one burst a round trip, the pacing pause would lengthen the rounds and keep their samples low.
            self.bandwidth = self.samples.into_iter().fold(BURST_BYTES, u32::max);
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
#[derive(Clone, Copy, Debug, Saveable)]
pub(crate) enum Algorithm {
    Cubic(Cubic),
    Bbr(Bbr),
}

impl Algorithm {
    /// `second` is one real-world second, after scaling.
    pub fn new_cubic(second: Nanos) -> Algorithm {
        Algorithm::Cubic(Cubic {
            second,
            queueing_delay: None,
            train: None,
            has_found_exit: false,
            finish: ProtocolTime::ZERO,
            is_application_limited: false,
            acknowledgement_clock: (0, 1),
            max_window: 0.0,
            epoch: None,
        })
    }

    pub fn new_bbr() -> Algorithm {
        Algorithm::Bbr(Bbr {
            bandwidth: INITIAL_WINDOW_BYTES,
            samples: std::array::from_fn(|age| if age == 0 { INITIAL_WINDOW_BYTES } else { 0 }),
            dropped_bytes: 0,
            finish: ProtocolTime::ZERO,
            plateau_bandwidth: 0,
            plateau_round_count: 0,
            is_application_limited: false,
            is_round_application_limited: false,
        })
    }

    /// Records a flight, and returns the time after which the sender releases the next one.
    pub fn record_flight(&mut self, flight: &FlightReport) -> Nanos {
        match self {
            Algorithm::Cubic(cubic) => {
                cubic.queueing_delay = Some(flight.queueing_delay.min(cubic.queueing_delay.unwrap_or(Nanos::MAX)));
                if !cubic.has_found_exit {
                    cubic.extend_train(flight);
                }
                cubic.finish = flight.finish;
                cubic.is_application_limited = flight.is_application_limited;
                let (duration, window_bytes) = cubic.acknowledgement_clock;
                if flight.has_router {
                    duration * Nanos::from(flight.byte_count) / Nanos::from(window_bytes)
                } else {
                    0
                }
            }
            Algorithm::Bbr(bbr) => {
                (bbr.finish, bbr.is_application_limited) = (flight.finish, flight.is_application_limited);
                bbr.is_round_application_limited |= flight.is_application_limited;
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
    /// How long the flight waited for the uplink, when it starts to leave, and when it has left.
    pub queueing_delay: Nanos,
    pub start: ProtocolTime,
    pub finish: ProtocolTime,
    /// Its time on the slower of the sender's uplink and the recipient's downlink.
    pub bottleneck_time: Nanos,
    /// The flight emptied the socket.
    pub is_application_limited: bool,
    /// The uplink's queue is in a router, which does not slow the sender and may have dropped the flight.
    pub has_router: bool,
    pub is_dropped: bool,
}

impl Controller for Algorithm {
    const DETECTS_LOST_RETRANSMISSIONS: bool = true;

    fn resize_window(&mut self, window: &mut Window, round: &Round) {
        match self {
            Algorithm::Cubic(cubic) => cubic.resize_window(window, round),
            Algorithm::Bbr(bbr) => bbr.resize_window(window, round),
        }
    }

    fn restarts_after_idle(&self) -> bool {
        matches!(self, Algorithm::Cubic(_))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use slotsim_types::{MILLISECOND, SECOND};

    const ROUND_TRIP_TIME: Nanos = 1000;
    /// The bytes of a round's only flight, whether it empties the socket, and whether the router drops it.
    type TestRound = (u32, bool, bool);
    const CONTROL_ROUND: TestRound = (200, true, false);

    /// Returns BBR's estimate after one round of 100,000 bytes and then `rounds`.
    fn estimate_bandwidth(rounds: &[&[TestRound]]) -> u32 {
        let (mut algorithm, mut window) = (Algorithm::new_bbr(), Window::INITIAL);
        for (bytes, is_application_limited, is_dropped) in [(100_000, false, false)].into_iter().chain(rounds.concat())
        {
            algorithm.record_flight(&FlightReport {
                byte_count: bytes,
                round_trip_time: ROUND_TRIP_TIME,
                queueing_delay: 0,
                start: ProtocolTime::ZERO,
                bottleneck_time: 0,
                finish: ProtocolTime::ZERO,
                is_application_limited,
                has_router: true,
                is_dropped,
            });
            let round = Round {
                bytes,
                is_window_full: false,
                is_window_limited: false,
                loss: Loss::None,
                round_trip_time: ROUND_TRIP_TIME,
                start: ProtocolTime::ZERO,
                send_duration: 0,
                duration: ROUND_TRIP_TIME,
            };
            algorithm.resize_window(&mut window, &round);
        }
        let Algorithm::Bbr(bbr) = algorithm else { unreachable!() };
        bbr.bandwidth
    }

    /// Runs a round of CUBIC with a round trip of 40 ms. Each segment of the window takes 0.1 ms, and `gap` follows every tenth.
    fn run_cubic_round(algorithm: &mut Algorithm, window: &mut Window, gap: Nanos, loss: Loss) {
        let (round_trip_time, flight_bytes) = (40 * MILLISECOND, 10 * SEGMENT_BYTES);
        for index in 0..window.bytes / flight_bytes {
            let start = ProtocolTime::ZERO + Nanos::from(index) * (MILLISECOND + gap);
            algorithm.record_flight(&FlightReport {
                byte_count: flight_bytes,
                round_trip_time,
                queueing_delay: 0,
                start,
                finish: start + MILLISECOND,
                bottleneck_time: MILLISECOND,
                is_application_limited: false,
                has_router: false,
                is_dropped: false,
            });
        }
        let round = Round {
            bytes: window.bytes,
            is_window_full: true,
            is_window_limited: true,
            loss,
            round_trip_time,
            start: ProtocolTime::ZERO,
            send_duration: 0,
            duration: round_trip_time,
        };
        algorithm.resize_window(window, &round);
    }

    #[test]
    fn acknowledgement_train_of_half_a_round_trip_ends_slow_start() {
        // The sixth round has 320 segments, of which 205 are acknowledged within 20.5 ms. A gap of 2 ms ends the train.
        for (gap, expected_segment_count, is_in_slow_start) in [(0, 525, false), (2 * MILLISECOND, 640, true)] {
            let (mut algorithm, mut window) = (Algorithm::new_cubic(SECOND), Window::INITIAL);
            (0..6).for_each(|_| run_cubic_round(&mut algorithm, &mut window, gap, Loss::None));
            assert_eq!(
                (window.bytes / SEGMENT_BYTES, window.is_in_slow_start()),
                (expected_segment_count, is_in_slow_start)
            );
        }
    }

    #[test]
    fn timeout_resets_the_maximum_window_of_cubic() {
        for (loss, expected_max_window) in [(Loss::FastRetransmit, 20.0), (Loss::Timeout, 0.0)] {
            let (mut algorithm, mut window) = (Algorithm::new_cubic(SECOND), Window::INITIAL);
            [Loss::None, loss].into_iter().for_each(|loss| run_cubic_round(&mut algorithm, &mut window, 0, loss));
            let Algorithm::Cubic(cubic) = algorithm else { unreachable!() };
            assert_eq!((cubic.max_window, window.slow_start_threshold / SEGMENT_BYTES), (expected_max_window, 14));
        }
    }

    #[test]
    fn dropped_rounds_keep_an_old_estimate() {
        assert_eq!(estimate_bandwidth(&[&[CONTROL_ROUND; 20], &[(50_000, false, true); 3]]), 100_000);
    }

    #[test]
    fn first_round_after_an_empty_socket_keeps_an_old_estimate() {
        assert_eq!(estimate_bandwidth(&[&[CONTROL_ROUND; 20], &[(200, false, false)]]), 100_000);
    }

    #[test]
    fn expired_estimate_falls_to_the_highest_recent_sample() {
        assert_eq!(estimate_bandwidth(&[&[(80_000, false, false); 10], &[(5000, false, false)]]), 80_000);
    }

    #[test]
    fn estimate_is_at_least_one_burst() {
        assert_eq!(estimate_bandwidth(&[&[(200, false, false); 20]]), BURST_BYTES);
    }
}
