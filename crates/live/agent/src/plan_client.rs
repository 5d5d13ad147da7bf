//! Keeps a host's plan and slot clock in step with the coordinator's, or with another host's while that is unreachable.
//!
//! Every request for the plan is also a clock sample, as in NTP. The host's system clock is never set: the start of
//! slot 0 is converted to it instead.

use std::collections::VecDeque;
use std::sync::Arc;
use std::thread::{self, sleep};
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use parking_lot::Mutex;
use slotsim_channel::Client;
use slotsim_control::bundle::ClusterSettings;
use slotsim_control::layout::Layout;
use slotsim_control::plan::{ClockFigures, Plan};
use slotsim_types::Nanos;

use crate::messages::{PlanResponse, Request};

const POLL_INTERVAL: Duration = Duration::from_millis(250);
/// The offset is that of the fastest of this many recent samples, whose queueing delay distorts it least.
const SAMPLE_WINDOW_LENGTH: usize = 32;
/// The samples that are taken at once from a new source.
const INITIAL_SAMPLE_COUNT: usize = 8;
/// The slot clock is corrected once it is off by the slot length divided by this.
const CORRECTION_THRESHOLD_DIVISOR: Nanos = 400;
const WAITING_NOTICE_DELAY: Duration = Duration::from_secs(10);

#[derive(Clone, Copy)]
struct Sample {
    offset: Nanos,
    round_trip: Nanos,
}

pub struct PlanClient {
    /// The coordinator, then every host.
    sources: Vec<Client>,
    host_index: usize,
    /// The source of `samples`, and the host that is tried next when the coordinator does not answer.
    source_index: usize,
    fallback_index: usize,
    samples: VecDeque<Sample>,
    correction_threshold: Nanos,
    plan: Arc<Mutex<Plan>>,
    figures: ClockFigures,
}

impl PlanClient {
    /// Waits up to `timeout` until a source answers, and updates `plan`.
    ///
    /// The stored start time is never enough: if all hosts were stopped, `resume` chooses a new one.
    pub fn connect(
        cluster: &ClusterSettings,
        host_index: usize,
        slot_duration: Nanos,
        plan: Arc<Mutex<Plan>>,
        timeout: Duration,
    ) -> Result<PlanClient> {
        let addresses = [cluster.coordinator_address].into_iter().chain(cluster.host_addresses.iter().copied());
        let mut plan_client = PlanClient {
            sources: addresses.map(|address| Client::new(address, cluster.key)).collect(),
            source_index: 0,
            fallback_index: 0,
            samples: VecDeque::new(),
            correction_threshold: slot_duration / CORRECTION_THRESHOLD_DIVISOR,
            figures: ClockFigures { min_round_trip: Nanos::MAX, ..ClockFigures::default() },
            host_index,
            plan,
        };
        let (started_at, mut has_printed_notice) = (Instant::now(), false);
        loop {
            if let Some(response) = plan_client.poll_sources(cluster.host_addresses.len()) {
                plan_client.join_attempt(response);
                break;
            }
            let address = cluster.coordinator_address;
            ensure!(
                started_at.elapsed() < timeout,
                "neither the coordinator at {address} nor another host has answered within --linger ({timeout:?})"
            );
            if started_at.elapsed() > WAITING_NOTICE_DELAY && !std::mem::replace(&mut has_printed_notice, true) {
                eprintln!("host {host_index}: waiting for the coordinator at {address} or another host of this run");
            }
            sleep(POLL_INTERVAL / 10);
        }
        plan_client.figures.max_correction = 0;
        Ok(plan_client)
    }

    /// Follows on new threads, and keeps the plan's files in `layout` current after a call of the result. Passes the
    /// figures or an error to `report` until that returns false.
    pub fn start_following(
        mut self,
        layout: Layout,
        report: impl Fn(Result<ClockFigures>) -> bool + Clone + Send + 'static,
    ) -> impl FnOnce() {
        let (shared_plan, report_error) = (self.plan.clone(), report.clone());
        let poller = thread::spawn(move || {
            loop {
                // Only hosts with a lower index are sources from now on, so that no two hosts follow each other.
                if let Some(response) = self.poll_sources(self.host_index) {
                    self.apply_response(response);
                }
                if !report(Ok(self.figures)) {
                    return;
                }
                sleep(POLL_INTERVAL);
            }
        });
        // The host's service may have adopted a plan since the files were written.
        let mut stored_plan = None;
        let mut store_plan = move || -> Result<()> {
            let plan = shared_plan.lock().clone();
            if stored_plan.as_ref() != Some(&plan) {
                plan.write_clock(&layout)?;
                plan.write(&layout)?;
                stored_plan = Some(plan);
            }
            Ok(())
        };
        // The agent reads the files, and needs a pushed plan also while the poller waits for a source that does not answer.
        move || {
            _ = thread::spawn(move || {
                while !poller.is_finished() && store_plan().err().is_none_or(|error| report_error(Err(error))) {
                    sleep(POLL_INTERVAL / 2);
                }
            })
        }
    }

    /// Asks the coordinator, or else one of the first `host_count` hosts.
    fn poll_sources(&mut self, host_count: usize) -> Option<PlanResponse> {
        let mut response = self.request_plan(0);
        if response.is_none() && host_count > 0 {
            self.fallback_index %= host_count;
            response = self.request_plan(1 + self.fallback_index);
            self.fallback_index += usize::from(response.is_none());
        }
        response
    }

    fn request_plan(&mut self, source_index: usize) -> Option<PlanResponse> {
        loop {
            let sent_at = slotsim_clock::get_monotonic_time();
            let response: PlanResponse = self.sources[source_index].send_request(&Request::Plan).ok()?;
            let round_trip = (slotsim_clock::get_monotonic_time() - sent_at).max(0);
            if std::mem::replace(&mut self.source_index, source_index) != source_index {
                self.samples.clear();
            }
            self.add_sample(Sample { offset: sent_at + round_trip / 2 - response.monotonic_time, round_trip });
            if self.samples.len() >= INITIAL_SAMPLE_COUNT {
                return Some(response);
            }
        }
    }

    fn add_sample(&mut self, sample: Sample) {
        add_to_window(&mut self.samples, sample);
        if self.source_index == 0 {
            let figures = &mut self.figures;
            figures.sample_count += 1;
            figures.mean_round_trip += (sample.round_trip - figures.mean_round_trip) / figures.sample_count;
            figures.min_round_trip = figures.min_round_trip.min(sample.round_trip);
            figures.max_round_trip = figures.max_round_trip.max(sample.round_trip);
            figures.offset = estimate_offset(&self.samples);
        }
    }

    /// Takes the attempt of the source, which decides what a starting host joins.
    fn join_attempt(&mut self, response: PlanResponse) {
        let mut plan = self.plan.lock();
        if response.plan.0.attempt != plan.attempt || response.genesis_monotonic_time.is_none() {
            // The source may be a coordinator that was resumed from an old copy of the run directory.
            let membership = std::cmp::max_by_key(&plan.membership, &response.plan.0.membership, |it| it.epoch).clone();
            *plan = Plan { membership, ..response.plan.0.clone() };
        }
        drop(plan);
        self.apply_response(response);
    }

    fn apply_response(&mut self, response: PlanResponse) {
        let (mut plan, source_attempt) = (self.plan.lock(), response.plan.0.attempt);
        plan.adopt_plan(response.plan.0);
        if source_attempt != plan.attempt {
            return;
        }
        let estimate = response.genesis_monotonic_time.map(|genesis| genesis + estimate_offset(&self.samples));
        plan.genesis_monotonic_time = match plan.genesis_monotonic_time.zip(estimate) {
            Some((genesis, estimate)) if (estimate - genesis).abs() > self.correction_threshold => {
                self.figures.max_correction = self.figures.max_correction.max((estimate - genesis).abs());
                Some(estimate)
            }
            _ => plan.genesis_monotonic_time.or(estimate),
        };
    }
}

/// Tells the coordinator why this host exits. The host also prints `error`, so a failure to send it is ignored.
pub fn report_failure(cluster: &ClusterSettings, host_index: usize, error: &anyhow::Error) {
    let request = Request::Failure { host_index, cause: format!("{error:#}") };
    let _ = Client::new(cluster.coordinator_address, cluster.key).send_request::<()>(&request);
}

/// Appends `sample`. A sample that contradicts earlier ones beyond their errors shows a clock step, and replaces them.
fn add_to_window(samples: &mut VecDeque<Sample>, sample: Sample) {
    samples.retain(|other| (other.offset - sample.offset).abs() <= other.round_trip + sample.round_trip);
    samples.push_back(sample);
    if samples.len() > SAMPLE_WINDOW_LENGTH {
        samples.pop_front();
    }
}

fn estimate_offset(samples: &VecDeque<Sample>) -> Nanos {
    samples.iter().min_by_key(|sample| sample.round_trip).map_or(0, |sample| sample.offset)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn estimate_ignores_queueing_and_follows_a_clock_step() {
        let mut samples = VecDeque::new();
        for (offset, round_trip, expected) in [(140, 100, 140), (101, 4, 101), (600, 1000, 101), (5000, 20, 5000)] {
            add_to_window(&mut samples, Sample { offset, round_trip });
            assert_eq!(estimate_offset(&samples), expected);
        }
    }
}
