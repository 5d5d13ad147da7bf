//! Keeps validators that do not answer from occupying the connections of a node's downloads.

use slotsim_types::NodeId;
use std::{collections::HashSet, time::Duration};

/// A connection is stalled only after this many times the mean response time, so that a slow network has none.
const STALL_FACTOR: u32 = 4;
/// The weight of a new sample in the mean is the inverse of this.
const SMOOTHING_DIVISOR: u32 = 8;

pub(crate) struct ResponseTimes {
    /// No younger connection is stalled, or shows that its validator is silent.
    min_age: Duration,
    mean: Duration,
    /// The validators whose latest connection got no response.
    silent_validators: HashSet<NodeId>,
}

impl ResponseTimes {
    pub fn new(min_age: Duration) -> ResponseTimes {
        ResponseTimes { min_age, mean: Duration::ZERO, silent_validators: HashSet::new() }
    }

    /// Records the end of a connection. One without a response has timed out or was aborted.
    pub fn record_connection(&mut self, validator: NodeId, age: Duration, has_response: bool) {
        if has_response {
            self.silent_validators.remove(&validator);
            self.mean = (self.mean * (SMOOTHING_DIVISOR - 1) + age) / SMOOTHING_DIVISOR;
        } else if age >= self.min_age {
            self.silent_validators.insert(validator);
        }
    }

    /// Moves the silent ones among `validators` to the end.
    pub fn sort_validators(&self, validators: impl Iterator<Item = NodeId>) -> Vec<NodeId> {
        let mut validators = Vec::from_iter(validators);
        validators.sort_by_key(|validator| self.silent_validators.contains(validator));
        validators
    }

    /// Returns the stalled ones among `connections`, which have their ages, that give way to `waiting_count` requests. The
    /// older half never does, so that downloads also advance if every validator is slow.
    pub fn select_evictions<T>(&self, mut connections: Vec<(Duration, T)>, waiting_count: usize) -> Vec<T> {
        connections.sort_by_key(|(age, _)| *age);
        connections.truncate(connections.len() / 2);
        let stalled = connections.into_iter().filter(|(age, _)| *age >= self.min_age.max(self.mean * STALL_FACTOR));
        stalled.map(|(_, connection)| connection).take(waiting_count).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const TICK: Duration = Duration::from_millis(50);
    const TIMEOUT: Duration = Duration::from_secs(2);

    /// Asks 1,000 validators over 64 connections until 334 have answered. Returns the duration and the number of evictions.
    fn simulate_download(times: &mut ResponseTimes, get_latency: impl Fn(NodeId) -> Duration) -> (Duration, usize) {
        let mut queue = times.sort_validators((0..1000).map(NodeId)).into_iter();
        let (mut connections, mut duration, mut response_count, mut eviction_count) = (vec![], Duration::ZERO, 0, 0);
        while response_count < 334 {
            connections.extend(queue.by_ref().take(64 - connections.len()).map(|it| (Duration::ZERO, it)));
            assert!(!connections.is_empty(), "every validator was asked");
            duration += TICK;
            let evictions = times.select_evictions(connections.clone(), queue.len());
            eviction_count += evictions.len();
            connections.retain_mut(|(age, validator)| {
                *age += TICK;
                let has_response = *age >= get_latency(*validator);
                let has_ended = has_response || *age >= TIMEOUT || evictions.contains(validator);
                if has_ended {
                    times.record_connection(*validator, *age, has_response);
                }
                response_count += usize::from(has_response);
                !has_ended
            });
        }
        connections.into_iter().for_each(|(age, validator)| times.record_connection(validator, age, false));
        (duration, eviction_count)
    }

    #[test]
    fn silent_third_delays_only_the_first_downloads_and_none_beyond_the_timeout() {
        let mut times = ResponseTimes::new(5 * TICK);
        let get_latency = |validator: NodeId| if validator.0 < 333 { Duration::MAX } else { TICK };
        let durations = [(); 3].map(|()| simulate_download(&mut times, get_latency).0);
        assert!(durations[0] < Duration::from_secs(5) && durations[2] == 6 * TICK, "{durations:?}");
    }

    #[test]
    fn slow_network_loses_connections_only_until_the_first_responses() {
        let mut times = ResponseTimes::new(5 * TICK);
        let eviction_counts = [(); 2].map(|()| simulate_download(&mut times, |_| 20 * TICK).1);
        assert!(eviction_counts[0] <= 4 * 32 && eviction_counts[1] == 0, "{eviction_counts:?}");
    }

    #[test]
    fn validator_that_answers_again_regains_its_position() {
        let mut times = ResponseTimes::new(5 * TICK);
        for (validator, age, has_response) in
            [(0, TIMEOUT, false), (1, TIMEOUT, false), (1, TICK, true), (2, TICK, false)]
        {
            times.record_connection(NodeId(validator), age, has_response);
        }
        assert_eq!(times.sort_validators((0..4).map(NodeId)), [1, 2, 3, 0].map(NodeId));
    }
}
