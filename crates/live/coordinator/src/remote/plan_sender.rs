//! Keeps a host's plan and slot clock in step with the coordinator's.
//!
//! Every request is also a clock sample, as in NTP, with which the start of slot 0 is converted to the host's clock.

use std::collections::VecDeque;
use std::thread::sleep;
use std::time::Duration;

use slotsim_agent::messages::{HostStatus, Json, Request};
use slotsim_channel::HostMismatch;
use slotsim_clock::{ClockMode, get_monotonic_time};
use slotsim_control::host_state::ClockFigures;
use slotsim_control::plan::{Plan, PlanUpdate};
use slotsim_types::{MonotonicTime, Nanos};

use super::cluster_client::{ClusterClient, HostClock};
use super::request_timer::RequestTimer;
use super::survey::notify_outdated_host;

const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// The offset is that of the fastest of this many recent samples, whose queueing delay distorts it least.
const SAMPLE_WINDOW_LENGTH: usize = 64;
/// The samples that are taken at once from a new process.
const INITIAL_SAMPLE_COUNT: i64 = 8;
/// The wall clock is corrected once it is off by the slot length divided by this.
const CORRECTION_THRESHOLD_DIVISOR: Nanos = 400;

#[derive(Clone, Copy)]
struct Sample {
    offset: Nanos,
    round_trip: Nanos,
}

/// Follows the clock of one host process.
#[derive(Default)]
struct ClockEstimator {
    samples: VecDeque<Sample>,
    figures: ClockFigures,
    /// The start of slot 0 that the host was last given.
    genesis: Option<MonotonicTime>,
}

impl ClockEstimator {
    /// A sample that contradicts earlier ones beyond their errors, as after a suspension of a machine, replaces them.
    fn add_sample(&mut self, sample: Sample) {
        let ClockEstimator { samples, figures, .. } = self;
        samples.retain(|other| (other.offset - sample.offset).abs() <= other.round_trip + sample.round_trip);
        samples.push_back(sample);
        if samples.len() > SAMPLE_WINDOW_LENGTH {
            samples.pop_front();
        }
        figures.sample_count += 1;
        figures.mean_round_trip += (sample.round_trip - figures.mean_round_trip) / figures.sample_count;
        if figures.sample_count == 1 || sample.round_trip < figures.min_round_trip {
            figures.min_round_trip = sample.round_trip;
        }
        figures.max_round_trip = figures.max_round_trip.max(sample.round_trip);
        figures.offset = samples.iter().min_by_key(|sample| sample.round_trip).map_or(0, |sample| sample.offset);
    }

    /// Returns the coordinator's `genesis` on the host's clock. The result changes only by more than `threshold`.
    fn convert_genesis(&mut self, genesis: MonotonicTime, threshold: Nanos) -> MonotonicTime {
        let estimate = genesis + self.figures.offset;
        let known = self.genesis.get_or_insert(estimate);
        if (estimate - *known).abs() > threshold {
            self.figures.max_correction = self.figures.max_correction.max((estimate - *known).abs());
            *known = estimate;
        }
        *known
    }
}

/// Runs until the connections of `cluster_client` are closed.
pub fn send_plans(cluster_client: &ClusterClient, host_index: usize, slot_duration: Nanos) {
    let mut client = cluster_client.cluster.create_client(host_index);
    let (mut estimator, mut known_status) = (ClockEstimator::default(), None::<HostStatus>);
    let mut timer = RequestTimer::default();
    while !cluster_client.is_closed() {
        let plan = cluster_client.get_plan();
        let threshold =
            if plan.clock == ClockMode::Wall { slot_duration / CORRECTION_THRESHOLD_DIVISOR } else { Nanos::MAX };
        let recipient = known_status.as_ref().filter(|_| estimator.figures.sample_count >= INITIAL_SAMPLE_COUNT);
        let update = recipient.map(|status| {
            let update = PlanUpdate {
                coordinator_id: plan.coordinator_id,
                plan: (status.plan_version != plan.get_version()).then(|| Plan::clone(&plan)),
                genesis_monotonic_time: plan
                    .genesis_monotonic_time
                    .map(|time| estimator.convert_genesis(time, threshold)),
            };
            (status.process_id, Box::new(Json(update)))
        });
        let (has_update, sent_at) = (update.is_some(), get_monotonic_time());
        let response = client.send_request::<Json<HostStatus>>(&Request::Status { update });
        let round_trip = get_monotonic_time() - sent_at;
        match &response {
            Ok(_) => timer = RequestTimer::default(),
            Err(error) => cluster_client.record_request_failure(host_index, &mut timer, "receive the plan", error),
        }
        if response.as_ref().is_err_and(|error| error.is::<HostMismatch>()) {
            notify_outdated_host(&cluster_client.cluster, host_index, &plan);
        }
        if let Ok(Json(status)) = &response {
            if known_status.replace(status.clone()).is_some_and(|known| known.process_id != status.process_id) {
                estimator = ClockEstimator::default();
            }
            estimator.add_sample(Sample { offset: status.monotonic_time - sent_at - round_trip / 2, round_trip });
            if estimator.figures.sample_count >= INITIAL_SAMPLE_COUNT {
                let genesis = status.genesis_monotonic_time.map(|time| time - estimator.figures.offset);
                let clock = HostClock { process_id: status.process_id, figures: estimator.figures, genesis };
                let mut contact = cluster_client.get_contact(host_index);
                (contact.clock, contact.plan_version) = (Some(clock), status.plan_version);
            }
        }
        if has_update || response.is_err() {
            sleep(POLL_INTERVAL);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn estimate_ignores_queueing_and_follows_a_suspension() {
        let mut estimator = ClockEstimator::default();
        for (offset, round_trip, expected) in
            [(140, 100, 140), (101, 4, 101), (600, 1000, 101), (100, 2, 101), (5000, 20, 5000)]
        {
            estimator.add_sample(Sample { offset, round_trip });
            assert_eq!(estimator.convert_genesis(MonotonicTime::ZERO, 10), MonotonicTime::from_nanos(expected));
        }
        assert_eq!((estimator.figures.min_round_trip, estimator.figures.max_correction), (2, 4899));
    }
}
