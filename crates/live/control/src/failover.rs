//! Decides whether the nodes of lost hosts may move, and where to.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use anyhow::{Result, ensure};
use slotsim_scenario::{DiskMode, FaultKind, FaultSchedule, NodeAction, NodeActionCursor};
use slotsim_types::{Bitmap, Config, Nanos};

use crate::layout::iter_nodes;
use crate::membership::NodeMove;
use crate::plan::{HostState, Plan};
use crate::time_bound::is_time_bound_outdated;

/// Returns the nodes of host `host_index` that may lack data. A host whose directory was restored from a snapshot reports
/// its nodes only once it has learned the time from an epoch, which may be that of a failover.
pub fn list_unrepaired_nodes(config: &Config, plan: &Plan, host_index: usize, state: &HostState) -> Bitmap {
    match state.inherited_time_bound.zip(plan.get_time()) {
        Some((bound, time)) if is_time_bound_outdated(config, bound, time) => {
            plan.list_host_nodes(config, host_index).into_iter().collect()
        }
        _ => state.unrepaired_nodes.iter().copied().collect(),
    }
}

/// Returns the validators that are Byzantine, or whose disks a fault damages at `time` or at any later time. Nothing bounds
/// the duration of a repair, because any fault or failure can keep the holders of the shards away.
pub fn list_scheduled_faulty_validators(config: &Config, schedule: &Arc<FaultSchedule>, time: Nanos) -> Bitmap {
    let mut validators: Bitmap =
        config.iter_validators().filter(|&node| schedule.is_byzantine_validator(node)).collect();
    if schedule.has_fault(FaultKind::Crash) {
        for timed in NodeActionCursor::new(schedule.clone()).take_actions(Nanos::MAX) {
            let is_wipe =
                matches!(timed.action, NodeAction::Restart(DiskMode::Stale | DiskMode::Corrupt | DiskMode::Empty));
            if is_wipe && timed.time >= time && config.is_validator(timed.node) {
                validators.insert(timed.node);
            }
        }
    }
    validators
}

/// Fails unless the fault model holds if `validators` are faulty.
pub fn check_faulty_count(config: &Config, validators: &Bitmap) -> Result<()> {
    let (count, threshold) = (validators.len(), config.get_witness_threshold());
    ensure!(
        count < threshold,
        "{count} validators would be moved, unrepaired, Byzantine or about to lose their disks, and the limit is {}",
        threshold - 1
    );
    Ok(())
}

/// Assigns each node that no host of `members` has in `node_hosts` to the member with the fewest nodes.
pub fn list_moves(config: &Config, node_hosts: &[usize], members: &[usize]) -> Vec<NodeMove> {
    let count_nodes = |&member| (node_hosts.iter().filter(|&&host| host == member).count(), member);
    let mut node_counts: BTreeSet<_> = members.iter().map(count_nodes).collect();
    let move_node = |(node, &from_host)| {
        let (count, to_host) = node_counts.pop_first().expect("a host remains");
        node_counts.insert((count + 1, to_host));
        NodeMove { node, from_host, to_host }
    };
    iter_nodes(config).zip(node_hosts).filter(|(_, host)| !members.contains(host)).map(move_node).collect()
}

/// Returns few hosts without which none of the `broken_links` between two hosts remains. A link is a host and the
/// peer from which it hears nothing. Of two hosts with equally many, it prefers the one that is silent more often.
pub fn select_cut_hosts(mut broken_links: Vec<[usize; 2]>) -> Vec<usize> {
    let select_host = || {
        let mut link_counts = BTreeMap::<_, (usize, usize)>::new();
        broken_links.iter().flatten().for_each(|&host| link_counts.entry(host).or_default().0 += 1);
        broken_links.iter().for_each(|&[_, peer]| link_counts.entry(peer).or_default().1 += 1);
        let (host, _) = link_counts.into_iter().max_by_key(|&(_, counts)| counts)?;
        broken_links.retain(|link| !link.contains(&host));
        Some(host)
    };
    std::iter::from_fn(select_host).collect()
}

/// Fails unless a run may continue although `host_count` hosts have started without their latest data, so that
/// `validator_count` validators lack theirs.
///
/// If it `was_refused`, the operator is restarting those hosts one by one. The rest of them must not join meanwhile, unless
/// they are one host or the fault model tolerates them.
pub fn check_missing_data(config: &Config, validator_count: usize, host_count: usize, was_refused: bool) -> Result<()> {
    let remedy = "start each host where its latest data is";
    ensure!(
        validator_count < config.get_quorum(),
        "a quorum of the validators could lack data and save another chain; {remedy}"
    );
    ensure!(
        !was_refused || host_count == 1 || validator_count < config.get_witness_threshold(),
        "a third of the validators could still lack data; {remedy}, or stop the run and resume it with --lost-hosts"
    );
    Ok(())
}

#[cfg(test)]
mod tests {
    use slotsim_types::{NodeId, Slot};

    use super::*;
    use crate::setup::{create_unkeyed_config, parse_scenario};

    #[test]
    fn counts_byzantine_validators_and_every_later_wipe() {
        let scenario = parse_scenario(
            r#"slots = 200
            validators.count = 15
            faults = [
                { kind = "equivocate", validators = "11", slots = "1" },
                { kind = "crash", validators = "10", slots = "100", disk = "empty" },
                { kind = "crash", validators = "9", slots = "5-200", disk = "stale" },
                { kind = "crash", validators = "8", slots = "100", disk = "drop-unsynced" },
            ]"#,
        )
        .unwrap();
        let config = create_unkeyed_config(&scenario);
        for (moved_count, slot, is_allowed) in
            [(1, 10, true), (2, 10, false), (2, 90, false), (2, 110, true), (3, 110, false)]
        {
            let time = config.get_slot_start(Slot(slot));
            let mut validators = list_scheduled_faulty_validators(&config, scenario.get_fault_schedule(), time);
            validators.union_with(&(0..moved_count).map(NodeId).collect());
            let result = check_faulty_count(&config, &validators);
            assert_eq!(result.is_ok(), is_allowed, "{moved_count} validators in slot {slot}");
        }
    }

    #[test]
    fn removes_the_host_that_most_broken_links_have_in_common() {
        assert_eq!(select_cut_hosts(vec![[0, 1], [2, 1], [1, 3]]), [1]);
        assert_eq!(select_cut_hosts(vec![[0, 1], [1, 0], [2, 3], [3, 2]]), [3, 1]);
    }
}
