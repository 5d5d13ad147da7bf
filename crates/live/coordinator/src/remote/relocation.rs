//! Gives the hosts of a run that `resume` starts again their machines.

use std::collections::BTreeMap;

use anyhow::{Result, ensure};
use slotsim_clock::ClockMode;
use slotsim_control::bundle::Bundle;
use slotsim_control::machines::assign_hosts;
use slotsim_control::plan::Plan;
use slotsim_supervisor::HostIndex;

/// Returns the machines of a run whose user starts the hosts.
pub fn list_current_machines(plan: &Plan) -> Vec<String> {
    match plan.joined_hosts.is_empty() {
        true => plan.hosts.clone(),
        false => plan.iter_remaining_hosts().filter_map(|host| plan.get_machine_name(host).cloned()).collect(),
    }
}

/// Assigns the addresses on `machines` in `bundle` and `plan`, and returns the hosts of each machine.
pub fn relocate_hosts(
    bundle: &mut Bundle,
    plan: &mut Plan,
    machines: &[String],
    first_port: Option<u16>,
) -> Result<Vec<Vec<HostIndex>>> {
    let (machine_count, node_count) = (machines.len(), bundle.secrets.len());
    ensure!(
        plan.clock != ClockMode::Wall || machine_count == plan.hosts.len(),
        "--hosts names {machine_count} hosts, and the run has {}; nodes do not move under --clock wall",
        plan.hosts.len()
    );
    ensure!((1..=node_count).contains(&machine_count), "--hosts names {machine_count} hosts for {node_count} nodes");
    let assignment = assign_hosts(plan, machines);
    let names =
        assignment.iter().zip(machines).flat_map(|(hosts, name)| hosts.iter().map(|&host| (host, name.clone())));
    bundle.relocate(&BTreeMap::from_iter(names), first_port)?;
    (plan.hosts, plan.joined_hosts) = (bundle.plan.hosts.clone(), bundle.plan.joined_hosts.clone());
    plan.host_addresses.clone_from(&bundle.cluster.host_addresses);
    plan.surplus_hosts = assignment.iter().flat_map(|hosts| hosts.iter().skip(1)).copied().collect();
    Ok(assignment)
}

/// Tells a user who starts the hosts what to run on each machine, unless that is the host at its position.
pub fn describe_assignment(assignment: &[Vec<HostIndex>], machines: &[String]) -> Option<String> {
    let describe_machine = |(hosts, name): (&Vec<_>, _)| {
        let options = Vec::from_iter(hosts.iter().map(|host| format!("--index {host}")));
        format!("{} on {name}", if hosts.is_empty() { "--join".into() } else { options.join(" and ") })
    };
    let descriptions = Vec::from_iter(assignment.iter().zip(machines).map(describe_machine));
    (assignment.iter().enumerate().any(|(position, hosts)| *hosts != [position]))
        .then(|| format!("start `slotsim host` with {}", descriptions.join(", ")))
}
