//! Decides whether a host may join a running clock without its data. It needs no coordinator, and writes nothing.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, Result};
use slotsim_clock::ClockMode;
use slotsim_control::bundle::Bundle;
use slotsim_control::failover::check_missing_data;
use slotsim_control::foreign_stores::{StoredBlock, is_store_foreign, read_reference_blocks};
use slotsim_control::layout::Layout;
use slotsim_control::plan::{HostPhase, HostState, Plan};
use slotsim_control::stored_data::{HostData, NodeData};
use slotsim_node::is_store_replaced;
use slotsim_types::{Bitmap, Config, NodeId, Slot};

use super::directory::HostDirectory;
use crate::observed_stores::ObservedStores;
use crate::requests::{request_reference_blocks, request_unrepaired_nodes};

/// Fails if the host lacks data, and too few of the other validators are known to have theirs. A host that this refuses
/// starts no service, so it does not count for another one. Returns the host's validators that lack data without a recorded loss.
pub fn check_rejoin(
    bundle: &Bundle,
    directory: &HostDirectory,
    plan: &Plan,
    host_index: usize,
    was_refused: bool,
) -> Result<Bitmap> {
    if plan.genesis_monotonic_time.is_none() {
        return Ok(Bitmap::default());
    }
    let foreign_validators = list_foreign_validators(bundle, directory, plan, host_index)?;
    let (is_data_absent, mut outdated_validators) =
        (directory.is_data_absent(plan, &foreign_validators), directory.list_outdated_validators(plan)?);
    outdated_validators.union_with(&foreign_validators);
    if !is_data_absent && outdated_validators.is_empty() {
        return Ok(outdated_validators);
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
        let state = match is_data_absent {
            _ if !foreign_validators.is_empty() => "is from another continuation of this run in",
            true => "is absent from",
            false => "is incomplete in",
        };
        format!("the host's data {state} {}, and too few hosts answer with theirs", root.display())
    })?;
    Ok(outdated_validators)
}

/// Returns the host's validators whose stores the other hosts show to be foreign. The agent would start them with empty ones.
fn list_foreign_validators(
    bundle: &Bundle,
    directory: &HostDirectory,
    plan: &Plan,
    host_index: usize,
) -> Result<Bitmap> {
    if directory.read_stored_plan()?.is_none() {
        return Ok(Bitmap::default());
    }
    let (layout, config) = (Layout::new(&directory.root)?, &bundle.genesis.config);
    let nodes = plan.list_host_nodes(config, host_index);
    // One request serves all stores with the same tip, because a host that is down delays each request.
    let mut references = BTreeMap::new();
    let is_foreign = |&node: &NodeId| {
        let read_block = |slot| StoredBlock::read(&layout, config, node, slot);
        let is_copy =
            config.is_validator(node) && is_store_replaced(&layout.get_node_arguments(config, node)).unwrap_or(false);
        is_copy.then(|| read_block(Slot(u32::MAX.into()))).flatten().is_some_and(|StoredBlock { slot, .. }| {
            let read_references = || {
                [
                    read_reference_blocks(&layout, config, &nodes, slot),
                    request_reference_blocks(&bundle.cluster, plan, slot),
                ]
                .concat()
            };
            is_store_foreign(references.entry(slot).or_insert_with(read_references), read_block)
        })
    };
    Ok(nodes.iter().copied().filter(is_foreign).collect())
}

/// Returns the nodes in `data` that cannot start from an old copy unnoticed. `stored_state` is the state in the host's directory, and
/// `observed_stores` is the host's last report to the coordinator.
pub fn list_age_checked_nodes(
    plan: &Plan,
    host_index: usize,
    stored_state: &HostState,
    data: &HostData,
    observed_stores: &ObservedStores,
) -> Bitmap {
    let is_checked = match plan.get_pending_restart() {
        // `resume` tolerates a copy that is slightly too old, so the copy must also show the stop of the previous attempt.
        Some(restart) => {
            plan.is_validation_pending()
                && !restart.lost_hosts.contains(&host_index)
                && (stored_state.phase, stored_state.attempt + 1) == (HostPhase::Stopped, plan.attempt)
        }
        None if plan.clock == ClockMode::Wall => return observed_stores.list_current_nodes(data, stored_state),
        // The coordinator checks the age before the host's first epoch.
        None => plan.genesis_monotonic_time.is_some(),
    };
    data.nodes.iter().filter(|_| is_checked).map(|data| data.node).collect()
}

/// Returns [`HostState::intact_nodes`] for a process that finds `nodes` and `previous_state` in its directory.
pub fn list_intact_nodes<'a>(
    previous_state: &HostState,
    nodes: impl Iterator<Item = &'a NodeData>,
) -> BTreeSet<NodeId> {
    let incomplete_nodes = Bitmap::from_iter(previous_state.iter_incomplete_nodes());
    let is_intact =
        |data: &&NodeData| data.is_store_intact && !data.is_store_outdated() && data.disk_loss_slot.is_none();
    nodes.filter(is_intact).map(|data| data.node).filter(|&node| !incomplete_nodes.contains(node)).collect()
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
    use slotsim_control::plan::Restart;

    #[test]
    fn resume_confirms_only_a_copy_from_the_stop_of_the_previous_attempt() {
        let data = HostData { nodes: vec![NodeData::default()], ..HostData::default() };
        for (description, phase, attempt, lost_hosts, is_interruption_time_pending, expected) in [
            ("copy of the stopped host", HostPhase::Stopped, 1, vec![], true, true),
            ("copy of the running host", HostPhase::Running, 1, vec![], true, false),
            ("copy from an earlier stop", HostPhase::Stopped, 0, vec![], true, false),
            ("--lost-hosts", HostPhase::Stopped, 1, vec![0], true, false),
            ("start after the validation", HostPhase::Stopped, 1, vec![], false, false),
        ] {
            let restart = Some(Restart { lost_hosts, is_interruption_time_pending, ..Restart::default() });
            let plan = Plan { attempt: 2, restart, ..Plan::default() };
            let state = HostState { phase, attempt, ..HostState::default() };
            let nodes = list_age_checked_nodes(&plan, 0, &state, &data, &ObservedStores::default());
            assert_eq!(nodes.contains(NodeId(0)), expected, "{description}");
        }
    }

    /// See `journal/bugs/restored-copies/second-resume-uncounts-copies.md`.
    #[test]
    #[should_panic(expected = "the copy is not confirmed in attempt 2")]
    fn resume_confirms_a_copy_after_an_attempt_in_which_no_host_started() {
        let data = HostData { nodes: vec![NodeData::default()], ..HostData::default() };
        let state = HostState { phase: HostPhase::Stopped, ..HostState::default() };
        let restart = Some(Restart { is_interruption_time_pending: true, ..Restart::default() });
        let mut plan = Plan { restart, ..Plan::default() };
        for _ in 0..2 {
            plan.begin_attempt();
            let nodes = list_age_checked_nodes(&plan, 0, &state, &data, &ObservedStores::default());
            assert!(nodes.contains(NodeId(0)), "the copy is not confirmed in attempt {}", plan.attempt);
        }
    }

    #[test]
    fn store_is_intact_unless_its_files_or_the_previous_process_show_a_loss() {
        let (node, new_state) = (NodeId(0), HostState::default());
        let intact = NodeData { node, is_store_intact: true, store_log_end: Some((1, 9)), ..NodeData::default() };
        let unrepaired_state = HostState { unrepaired_nodes: [node].into(), ..HostState::default() };
        let pending_state = HostState { intact_nodes: [node].into(), ..unrepaired_state.clone() };
        for (description, state, data, expected) in [
            ("complete copy", &new_state, intact, true),
            ("second start before the first epoch", &pending_state, intact, true),
            ("unfinished repair", &unrepaired_state, intact, false),
            ("corrupt log", &new_state, NodeData { is_store_intact: false, ..intact }, false),
            ("missing flush", &pending_state, NodeData { flush_position: Some((1, 10)), ..intact }, false),
            ("missing vote", &new_state, NodeData { voted_slot: Slot(1), ..intact }, false),
            ("disk fault", &new_state, NodeData { disk_loss_slot: Some(Slot(1)), ..intact }, false),
        ] {
            assert_eq!(list_intact_nodes(state, [data].iter()).contains(&node), expected, "{description}");
        }
    }

    /// Two hosts with four validators each have lost three stores each. Neither answers, because both are starting.
    #[test]
    #[should_panic(expected = "both hosts join")]
    fn hosts_that_keep_some_stores_and_start_together_form_no_quorum() {
        let (config, node_hosts) = (Config::new_uniform(8, 1), [0, 1, 0, 1, 0, 1, 0, 1, 0]);
        let is_admitted = |host_index: usize| {
            let mut unrepaired_nodes = [None, None];
            unrepaired_nodes[host_index] = Some((host_index as u32..6).step_by(2).map(NodeId).collect());
            let (validator_count, host_count) =
                count_missing_data(&config, &node_hosts, &unrepaired_nodes, false, true);
            check_missing_data(&config, validator_count, host_count, false).is_ok()
        };
        assert!(!(is_admitted(0) && is_admitted(1)), "both hosts join, and 6 of 8 validators lack their stores");
    }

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
