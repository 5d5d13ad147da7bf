//! Which hosts each machine of `--hosts` runs.

use std::net::IpAddr;

use serde::{Deserialize, Serialize};
use slotsim_supervisor::{HostIndex, ProcessId};

use crate::plan::Plan;

/// What `slotsim host` does on one machine of a launcher.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum MachineTask {
    /// Without any host, the process exits at once.
    Run(Vec<HostIndex>),
    Join {
        id: u64,
        name: String,
        /// As the coordinator resolves `name`. The machine itself may resolve it to a loopback address.
        ip: IpAddr,
        origin: LaunchOrigin,
    },
}

/// The coordinator that has launched a joining process, with the number of the last generation that it knew then.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct LaunchOrigin {
    pub coordinator_id: ProcessId,
    pub generation_number: u64,
}

impl LaunchOrigin {
    /// Returns whether the log of `plan` has a later generation of another coordinator, which launches its own processes.
    pub fn is_superseded(&self, plan: &Plan) -> bool {
        let latest = plan.log.as_ref().and_then(|log| log.lineage.generations.last());
        latest.is_some_and(|(it, _)| it.id.number > self.generation_number && it.coordinator != self.coordinator_id)
    }
}

/// Returns the hosts that each of `machines` runs. A host stays on a machine with its name, and the others take the unused
/// machines in order. Any further ones share a machine, so that their data is still read.
pub fn assign_hosts(plan: &Plan, machines: &[String]) -> Vec<Vec<HostIndex>> {
    // With a machine for each host, those that have left keep theirs, so that a launcher replaces them there.
    let has_machine_per_host = machines.len() == plan.hosts.len() && plan.joined_hosts.is_empty();
    let hosts = match has_machine_per_host {
        true => Vec::from_iter(0..machines.len()),
        false => plan.iter_remaining_hosts().collect(),
    };
    let (mut assignment, mut other_hosts) = (vec![Vec::new(); machines.len()], Vec::new());
    for host in hosts {
        let positions = (0..machines.len()).filter(|&it| Some(&machines[it]) == plan.get_machine_name(host));
        let positions = positions.filter(|&it| !has_machine_per_host || assignment[it].is_empty());
        match positions.min_by_key(|&it| assignment[it].len()) {
            Some(position) => assignment[position].push(host),
            None => other_hosts.push(host),
        }
    }
    for host in other_hosts {
        assignment.iter_mut().min_by_key(|hosts| hosts.len()).into_iter().for_each(|hosts| hosts.push(host));
    }
    assignment
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn hosts_keep_their_machines_in_any_order() {
        let mut plan = Plan { hosts: ["a", "b", "c", "d"].map(String::from).into(), ..Plan::default() };
        plan.membership.lost_hosts.insert(1, None);
        for (machines, expected) in [
            ("d c b a", vec![vec![3], vec![2], vec![1], vec![0]]),
            ("b c d e", vec![vec![1], vec![2], vec![3], vec![0]]),
            ("w x y z", vec![vec![0], vec![1], vec![2], vec![3]]),
            ("x d y z c", vec![vec![0], vec![3], vec![], vec![], vec![2]]),
            ("c x", vec![vec![2, 3], vec![0]]),
        ] {
            assert_eq!(assign_hosts(&plan, &Vec::from_iter(machines.split(' ').map(String::from))), expected);
        }
    }

    #[test]
    fn hosts_that_share_a_machine_stay_on_it() {
        let plan = Plan { hosts: ["a", "a", "b", "b"].map(String::from).into(), ..Plan::default() };
        assert_eq!(assign_hosts(&plan, &["b", "a", "c"].map(String::from)), [vec![2, 3], vec![0, 1], vec![]]);
    }
}
