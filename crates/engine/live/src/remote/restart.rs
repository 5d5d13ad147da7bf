//! The coordinator's part in starting the hosts of an interrupted run again.
//!
//! 1. `resume` makes sure that no host of the previous attempt is running, and publishes a plan with a [`Restart`].
//! 2. Each host checks its data, and reports where that ends.
//! 3. The coordinator compares the reports with each other and with its evidence, and publishes the latest time. The hosts
//!    then start their nodes, and the slot clock continues with the next slot.

use std::thread::{self, sleep};
use std::time::{Duration, Instant};

use anyhow::{Result, bail, ensure};
use slotsim_channel::Client;
use slotsim_types::{Config, Nanos};

use super::bundle::ClusterSettings;
use super::cluster_client::ClusterClient;
use super::messages::{PlanResponse, Request};
use crate::consistency::{EvidenceEnd, OldCopy, StoppedHost, find_old_copy};
use crate::plan::{Plan, Restart, get_unix_nanos};

const RELEASE_TIMEOUT: Duration = Duration::from_secs(30);
const POLL_INTERVAL: Duration = Duration::from_millis(100);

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
    let plan = cluster_client.get_plan();
    let contacts: Vec<_> =
        plan.iter_remaining_hosts().map(|index| (index, cluster_client.get_contact(index).clone())).collect();
    let mut hosts = Vec::new();
    for &(index, ref contact) in &contacts {
        // A later epoch may exclude some of these hosts, so it is adopted first.
        let is_epoch_known = contact.plan_version.1 <= plan.membership.epoch;
        let Some(data) = contact.report.stored_data.as_ref().filter(|_| is_epoch_known) else { return Ok(None) };
        let is_lost = restart.lost_hosts.contains(&index);
        hosts.push(StoppedHost { index, data, reported_time: known_times[index], is_lost });
    }
    let evidence = EvidenceEnd { watermark: restart.watermark, saved_slot: restart.saved_slot };
    if let Some(OldCopy { host_index: index, cause }) = find_old_copy(config, evidence, &hosts) {
        bail!(
            "host {index}: {} is an old copy: {cause}; restore the latest data, or pass --lost-hosts {index}",
            cluster_client.get_contact(index).report.layout.get_root().display()
        );
    }
    Ok(Some(hosts.iter().map(|host| host.data.end_time.max(host.reported_time)).fold(restart.watermark, Nanos::max)))
}
