//! Pushes a changed plan to the hosts on the wall clock, which does not wait until they have fetched it.

use anyhow::{Result, ensure};
use slotsim_agent::messages::{Json, Request};
use slotsim_agent::requests::call_hosts;
use slotsim_channel::generate_random_bytes;
use slotsim_control::bundle::ClusterSettings;
use slotsim_control::plan::Plan;

use super::restart::find_running_plan;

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
