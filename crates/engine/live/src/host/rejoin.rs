//! Decides whether a host may join a running clock without its data. It needs no coordinator, and writes nothing.

use std::collections::BTreeSet;

use anyhow::{Context, Result};
use slotsim_types::{Bitmap, Config, NodeId};

use super::directory::HostDirectory;
use crate::plan::Plan;
use crate::remote::{Bundle, request_unrepaired_nodes};
use crate::supervision::check_missing_data;

/// Fails if the host lacks data, and too few of the other validators are known to have theirs. A host that this refuses
/// starts no service, so it does not count for another one.
pub fn check_rejoin(
    bundle: &Bundle,
    directory: &HostDirectory,
    plan: &Plan,
    host_index: usize,
    was_refused: bool,
) -> Result<()> {
    if plan.genesis_unix_nanos.is_none() {
        return Ok(());
    }
    let (is_data_absent, outdated_validators) =
        (directory.is_data_absent(plan), directory.list_outdated_validators(plan)?);
    if !is_data_absent && outdated_validators.is_empty() {
        return Ok(());
    }
    let (config, root) = (&bundle.genesis.config, std::path::absolute(&directory.root)?);
    let mut unrepaired_nodes = request_unrepaired_nodes(&bundle.cluster, plan.attempt);
    unrepaired_nodes[host_index] = (!is_data_absent).then(|| outdated_validators.clone());
    let (validator_count, host_count) = count_missing_data(
        config,
        &plan.list_node_hosts(config),
        &unrepaired_nodes,
        is_data_absent,
        !outdated_validators.is_empty(),
    );
    check_missing_data(config, validator_count, host_count, was_refused).with_context(|| {
        let state = if is_data_absent { "is absent from" } else { "is incomplete in" };
        format!("the host's data {state} {}, and too few hosts answer with theirs", root.display())
    })
}

/// Returns the number of validators whose data may be missing, and the number of hosts that wait or may wait.
/// `unrepaired_nodes` is indexed by host, and `None` for a host that does not answer or has no store.
///
/// Such hosts count only if `is_data_absent`, because hosts that each lack one store would wait for each other. Unrepaired
/// validators count only if the joining host `has_unrecorded_loss`, because faults may erase any number of disks.
fn count_missing_data(
    config: &Config,
    node_hosts: &[usize],
    unrepaired_nodes: &[Option<Bitmap>],
    is_data_absent: bool,
    has_unrecorded_loss: bool,
) -> (usize, usize) {
    let get_host = |node: NodeId| node_hosts[node.as_usize()];
    let may_lack_data = |&node: &NodeId| match &unrepaired_nodes[get_host(node)] {
        Some(nodes) => has_unrecorded_loss && nodes.contains(node),
        None => is_data_absent,
    };
    let hosts = Vec::from_iter(config.iter_validators().filter(may_lack_data).map(get_host));
    let waiting_hosts = BTreeSet::from_iter(hosts.iter().filter(|&&index| unrepaired_nodes[index].is_none()));
    (hosts.len(), waiting_hosts.len().max(1))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn unrepaired_validators_of_answering_hosts_count_unless_a_fault_explains_the_loss() {
        let (config, node_hosts) = (Config::new_uniform(7, 2), [0, 1, 2, 3, 0, 1, 2, 3, 0]);
        let answer = |ids: &[u32]| Some(ids.iter().copied().map(NodeId).collect());
        for (description, unrepaired_nodes, is_data_absent, has_unrecorded_loss, expected) in [
            ("repaired peers", [None, answer(&[]), answer(&[]), answer(&[])], true, true, (2, 1)),
            ("unrepaired peers", [None, answer(&[1, 5]), answer(&[]), answer(&[3, 7])], true, true, (5, 1)),
            ("silent and unrepaired peers", [None, None, answer(&[2]), answer(&[])], true, true, (5, 2)),
            ("disk fault", [None, answer(&[1, 5]), answer(&[2, 6]), answer(&[3])], true, false, (2, 1)),
            ("one store and silent peers", [answer(&[0]), None, None, None], false, true, (1, 1)),
            ("one store", [answer(&[0]), answer(&[1, 5]), answer(&[2, 6]), None], false, true, (5, 1)),
        ] {
            let counts =
                count_missing_data(&config, &node_hosts, &unrepaired_nodes, is_data_absent, has_unrecorded_loss);
            assert_eq!(counts, expected, "{description}");
        }
    }
}
