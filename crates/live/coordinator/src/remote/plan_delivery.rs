//! Pushes a changed plan to the hosts on the wall clock, which does not wait until they have fetched it.

use std::thread;

use anyhow::{Result, ensure};
use slotsim_channel::{Client, generate_random_bytes};
use slotsim_types::Bitmap;

use super::bundle::ClusterSettings;
use super::messages::{Json, Request};
use super::restart::find_running_plan;
use crate::plan::Plan;

/// Sends `plan` to all hosts at once, and returns the indices of those that have not confirmed it.
pub fn deliver_plan(cluster: &ClusterSettings, plan: &Plan) -> Vec<usize> {
    let request = &Request::AdoptPlan(Box::new(Json(plan.clone())));
    let results = call_hosts(cluster, |mut client| client.send_request::<()>(request));
    plan.iter_remaining_hosts().filter(|&index| results[index].is_err()).collect()
}

/// Begins an epoch, after which the hosts ignore every earlier coordinator. No host votes on an epoch of the wall clock, so a
/// random step orders two coordinators that take over at once.
pub fn take_over_hosts(cluster: &ClusterSettings, plan: &mut Plan) -> Result<()> {
    plan.membership.epoch += 1 + u64::from(u32::from_le_bytes(generate_random_bytes()?));
    deliver_plan(cluster, plan);
    Ok(())
}

/// Fails if a host has a later epoch than `plan`.
pub fn check_ownership(cluster: &ClusterSettings, plan: &Plan) -> Result<()> {
    let epoch = find_running_plan(cluster).map(|plan| plan.membership.epoch);
    ensure!(epoch <= Some(plan.membership.epoch), "another coordinator has taken over the run");
    Ok(())
}

/// Returns for each host its nodes that lack data; `None` unless its service answers, with a plan of `attempt`.
pub fn request_unrepaired_nodes(cluster: &ClusterSettings, attempt: u32) -> Vec<Option<Bitmap>> {
    call_hosts(cluster, |mut client| client.send_request(&Request::UnrepairedNodes { attempt }).ok())
}

/// Runs `call` with a client of each host, all at once, and returns the results in the order of the hosts.
pub fn call_hosts<T: Send>(cluster: &ClusterSettings, call: impl Fn(Client) -> T + Sync) -> Vec<T> {
    thread::scope(|scope| {
        let clients = cluster.host_addresses.iter().map(|&address| Client::new(address, cluster.key));
        let threads: Vec<_> = clients.map(|client| scope.spawn(|| call(client))).collect();
        threads.into_iter().map(|thread| thread.join().expect("a request does not panic")).collect()
    })
}
