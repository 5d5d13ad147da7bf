//! The coordinator's part in starting the hosts of an interrupted run again.
//!
//! 1. `resume` makes sure that no host of the previous attempt is running, and publishes a plan with a [`Restart`].
//! 2. Each host checks its data, and reports where that ends.
//! 3. The coordinator compares the reports with each other and with its evidence, and publishes the latest time. The hosts
//!    then start their nodes, and the slot clock continues with the next slot.

use std::io::{self, ErrorKind};
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Result, bail, ensure};
use slotsim_agent::messages::{PlanResponse, Request};
use slotsim_agent::requests::{call_hosts, request_blocks};
use slotsim_channel::Client;
use slotsim_control::bundle::ClusterSettings;
use slotsim_control::consistency::{EvidenceEnd, OldCopy, StoppedHost, find_old_copy};
use slotsim_control::foreign_stores::SavedRows;
use slotsim_control::layout::Layout;
use slotsim_control::plan::{Plan, Restart};
use slotsim_types::{Config, Nanos};

use super::cluster_client::ClusterClient;

const RELEASE_TIMEOUT: Duration = Duration::from_secs(30);
const POLL_INTERVAL: Duration = Duration::from_millis(100);

/// Sends `request` to all hosts at once, and returns the responses in the order of the hosts.
fn request_plans(cluster: &ClusterSettings, request: &Request) -> Vec<Result<Plan>> {
    call_hosts(cluster, |client| request_plan(client, request, None))
}

/// Returns a host's plan, with the start of slot 0 on this machine's clock. The response tells that only to within the
/// duration of the request, so `stored_genesis` is kept if it is in that range.
fn request_plan(mut client: Client, request: &Request, stored_genesis: Option<i64>) -> Result<Plan> {
    let sent_at = slotsim_clock::get_monotonic_time();
    let response: PlanResponse = client.send_request(request)?;
    let clock_offsets = [sent_at, slotsim_clock::get_monotonic_time()].map(|time| time - response.monotonic_time);
    let genesis_monotonic_time = response.genesis_monotonic_time.map(|time| {
        let [earliest, latest] = clock_offsets.map(|offset| time + offset);
        stored_genesis.filter(|stored| (earliest..=latest).contains(stored)).unwrap_or(latest)
    });
    Ok(Plan { genesis_monotonic_time, ..response.plan.0 })
}

/// Like [`find_running_plan`], but keeps the start of slot 0 of `stored_plan` if the hosts confirm it.
pub fn find_resumable_plan(cluster: &ClusterSettings, stored_plan: &Plan) -> Option<Plan> {
    let plans = call_hosts(cluster, |client| request_plan(client, &Request::Plan, stored_plan.genesis_monotonic_time));
    plans.into_iter().flatten().max_by_key(Plan::get_precedence)
}

/// Returns the newest plan of the hosts that answer; `None` if none does.
pub fn find_running_plan(cluster: &ClusterSettings) -> Option<Plan> {
    find_resumable_plan(cluster, &Plan::default())
}

/// Returns whether every remaining host of `plan` neither answers nor refuses a connection, so that all may still be running.
pub fn are_hosts_silent(cluster: &ClusterSettings, plan: &Plan) -> bool {
    let responses = request_plans(cluster, &Request::Plan);
    plan.iter_remaining_hosts().all(|index| {
        let kind = responses[index].as_ref().err().and_then(|error| error.downcast_ref()).map(io::Error::kind);
        matches!(
            kind,
            Some(
                ErrorKind::TimedOut
                    | ErrorKind::WouldBlock
                    | ErrorKind::HostUnreachable
                    | ErrorKind::NetworkUnreachable
            )
        )
    })
}

/// Makes the hosts that still run exit, and waits until none answers.
pub fn release_hosts(cluster: &ClusterSettings) -> Result<()> {
    let started_at = Instant::now();
    while let Some(index) = request_plans(cluster, &Request::Plan).iter().position(Result::is_ok) {
        ensure!(
            started_at.elapsed() < RELEASE_TIMEOUT,
            "host {index} of the previous attempt has not exited within {RELEASE_TIMEOUT:?}; end its `slotsim host`"
        );
        request_plans(cluster, &Request::Release);
        sleep(POLL_INTERVAL);
    }
    Ok(())
}

/// Fails if the validators of `lost_hosts` could save another chain from their empty disks.
pub fn check_lost_hosts(plan: &Plan, config: &Config, lost_hosts: &[usize]) -> Result<()> {
    ensure!(
        !plan.iter_remaining_hosts().all(|index| lost_hosts.contains(&index)),
        "--lost-hosts names every host that has nodes"
    );
    let node_hosts = plan.list_node_hosts(config);
    let lost_count = config.iter_validators().filter(|node| lost_hosts.contains(&node_hosts[node.as_usize()])).count();
    ensure!(
        lost_count < config.get_quorum(),
        "--lost-hosts names the hosts of {lost_count} of {} validators, a quorum that could save another chain",
        config.validator_count
    );
    Ok(())
}

/// Fails if the running hosts have saved another chain than the run directory in `layout`. A conflict between their own
/// stores is a fork, which the checker must report.
pub fn check_running_chain(
    cluster: &ClusterSettings,
    plan: &Plan,
    layout: &Layout,
    evidence: EvidenceEnd,
) -> Result<()> {
    let rows = SavedRows::read(layout, evidence);
    let responses = request_blocks(cluster, plan, &Request::StoredBlocks { slot: rows.last_slot });
    rows.check_run_directory(&Vec::from_iter(responses.into_iter().flatten().flatten()))
}

/// Returns the last time at which any host was active, once all have reported it. `known_times` holds each host's time
/// in its last report before the interruption.
pub fn find_interruption_time(
    cluster_client: &ClusterClient,
    layout: &Layout,
    config: &Config,
    restart: &Restart,
    known_times: &[Nanos],
) -> Result<Option<Nanos>> {
    let plan = cluster_client.get_plan();
    check_lost_hosts(&plan, config, &restart.lost_hosts)?;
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
    let evidence = EvidenceEnd {
        watermark: restart.watermark,
        saved_slot: restart.saved_slot,
        has_violation: restart.has_violation,
    };
    if let Some(OldCopy { host_index: index, cause }) = find_old_copy(config, evidence, &hosts) {
        bail!(
            "host {index}: {} is an old copy: {cause}; restore the latest data, or pass --lost-hosts {index}",
            cluster_client.get_contact(index).report.layout.get_root().display()
        );
    }
    let rows = SavedRows::read(layout, evidence);
    let responses = request_blocks(&cluster_client.cluster, &plan, &Request::StoredBlocks { slot: rows.last_slot });
    let Ok(blocks) = responses.into_iter().collect::<Result<Vec<_>>>() else { return Ok(None) };
    rows.check_stored_blocks(config, &blocks.concat(), &plan.list_node_hosts(config))?;
    Ok(Some(hosts.iter().map(|host| host.data.end_time.max(host.reported_time)).fold(restart.watermark, Nanos::max)))
}

#[cfg(test)]
mod tests {
    use std::net::TcpListener;

    use slotsim_channel::{ServiceKey, serve_requests};
    use slotsim_types::{NodeId, SECOND};

    use super::*;
    use slotsim_agent::messages::Json;
    use slotsim_control::membership::NodeMove;

    #[test]
    fn lost_hosts_may_not_hold_a_quorum_after_a_failover() {
        let (config, mut plan) = (Config::new_uniform(6, 1), Plan { hosts: vec![String::new(); 6], ..Plan::default() });
        check_lost_hosts(&plan, &config, &[0, 1, 2]).unwrap();
        plan.membership.lost_hosts.insert(5, Some(0));
        plan.membership.moves.push(NodeMove { node: NodeId(5), from_host: 5, to_host: 0 });
        for (lost_hosts, expected) in [(&[0, 1, 2][..], "4 of 6 validators"), (&[0, 1, 2, 3, 4], "every host")] {
            let error = check_lost_hosts(&plan, &config, lost_hosts).unwrap_err();
            assert!(error.to_string().contains(expected), "{error}");
        }
    }

    #[test]
    fn stored_start_of_slot_0_is_kept_exactly_unless_the_hosts_contradict_it() {
        const HOUR: Nanos = 3600 * SECOND;
        let (listener, key) = (TcpListener::bind("127.0.0.1:0").unwrap(), ServiceKey::generate().unwrap());
        let address = listener.local_addr().unwrap();
        // The host's clock is an hour ahead, so slot 0 began at time 0 on this one.
        serve_requests(listener, key, None, |_: Request| {
            let (plan, monotonic_time) = (Json(Plan::default()), slotsim_clock::get_monotonic_time() + HOUR);
            Ok(borsh::to_vec(&PlanResponse { plan, genesis_monotonic_time: Some(HOUR), monotonic_time })?)
        });
        let cluster = ClusterSettings { key, coordinator_address: address, host_addresses: vec![address] };
        for (stored, expected) in [(Some(0), 0..1), (Some(HOUR), 0..HOUR), (Some(-HOUR), 0..HOUR), (None, 0..HOUR)] {
            let plan =
                find_resumable_plan(&cluster, &Plan { genesis_monotonic_time: stored, ..Plan::default() }).unwrap();
            assert!(expected.contains(&plan.genesis_monotonic_time.unwrap()), "{stored:?}: {plan:?}");
        }
    }
}
