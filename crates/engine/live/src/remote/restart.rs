//! The coordinator's part in starting the hosts of an interrupted run again.
//!
//! 1. `resume` makes sure that no host of the previous attempt is running, and publishes a plan with a [`Restart`].
//! 2. Each host checks its data, and reports the last time at which it was active.
//! 3. The coordinator publishes the latest of those times. The hosts then start their nodes, and the slot clock
//!    continues with the next slot.

use std::thread::{self, sleep};
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use slotsim_channel::Client;
use slotsim_types::{Config, Nanos, SECOND};

use super::bundle::ClusterSettings;
use super::cluster_client::ClusterClient;
use super::messages::{PlanResponse, Request};
use crate::plan::{Plan, Restart, get_unix_nanos};

const RELEASE_TIMEOUT: Duration = Duration::from_secs(30);
const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// A host publishes its time before it has stored it, so its data may end this long before its last report.
const MAX_UNSTORED_DURATION: Nanos = 2 * SECOND;

/// Sends `request` to all hosts at once, and returns the responses in the order of the hosts.
fn request_plans(cluster: &ClusterSettings, request: &Request) -> Vec<Option<Plan>> {
    let request_plan = |address| {
        let response: PlanResponse = Client::new(address, cluster.key).send_request(request).ok()?;
        let clock_offset = get_unix_nanos() - response.unix_nanos;
        Some(Plan {
            genesis_unix_nanos: response.genesis_unix_nanos.map(|time| time + clock_offset),
            ..response.plan.0
        })
    };
    thread::scope(|scope| {
        let threads: Vec<_> =
            cluster.host_addresses.iter().map(|&address| scope.spawn(move || request_plan(address))).collect();
        threads.into_iter().map(|thread| thread.join().expect("a request does not panic")).collect()
    })
}

/// Returns the newest plan of the hosts that answer; `None` if none does.
pub fn find_running_plan(cluster: &ClusterSettings) -> Option<Plan> {
    request_plans(cluster, &Request::Plan).into_iter().flatten().max_by_key(Plan::get_precedence)
}

/// Makes the hosts that still run exit, and waits until none answers.
pub fn release_hosts(cluster: &ClusterSettings) -> Result<()> {
    let started_at = Instant::now();
    while let Some(index) = request_plans(cluster, &Request::Plan).iter().position(Option::is_some) {
        ensure!(
            started_at.elapsed() < RELEASE_TIMEOUT,
            "host {index} of the previous attempt has not exited within {RELEASE_TIMEOUT:?}; end its `slotsim host`"
        );
        request_plans(cluster, &Request::Release);
        sleep(POLL_INTERVAL);
    }
    Ok(())
}

/// Returns the last time at which any host was active, once all have reported it. `known_times` holds each host's time
/// in its last report before the interruption.
pub fn find_interruption_time(
    cluster_client: &ClusterClient,
    config: &Config,
    restart: &Restart,
    known_times: &[Nanos],
) -> Result<Option<Nanos>> {
    let mut interruption_time = restart.watermark;
    for (index, &known_time) in known_times.iter().enumerate().filter(|&(index, _)| !cluster_client.is_excluded(index))
    {
        let report = &cluster_client.get_contact(index).report;
        let Some(time) = report.last_active_time else { return Ok(None) };
        ensure!(
            known_time <= time + MAX_UNSTORED_DURATION || restart.lost_hosts.contains(&index),
            "host {index}: {} is an old copy: it ends in slot {}, and the host had reached slot {}; restore the latest \
             data, or pass --lost-hosts {index}",
            report.layout.get_root().display(),
            config.get_slot_at(time),
            config.get_slot_at(known_time)
        );
        interruption_time = interruption_time.max(time).max(known_time);
    }
    Ok(Some(interruption_time))
}
