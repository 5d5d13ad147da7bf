//! Decides whether the nodes of lost hosts may move, and where to.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use anyhow::{Result, ensure};
use slotsim_scenario::{DiskMode, FaultSchedule, NodeAction, NodeActionCursor};
use slotsim_types::{Bitmap, Config, Nanos};

use crate::layout::iter_nodes;
use crate::membership::NodeMove;

/// Repair is taken to last this many slots, and one more for each [`REPAIRED_PAYLOADS_PER_SLOT`] in custody.
const MIN_REPAIR_SLOTS: u64 = 20;
/// Half of the lowest rate in `docs/concepts/repair.md`.
const REPAIRED_PAYLOADS_PER_SLOT: u64 = 50;

/// Fails unless the fault model still holds when `validators`, which are moved or unrepaired at `time`, lack their data.
pub fn check_fault_model(
    config: &Config,
    schedule: &Arc<FaultSchedule>,
    mut validators: Bitmap,
    time: Nanos,
) -> Result<()> {
    let slot = config.get_slot_at(time);
    let custody_slot_count = config.custody_retention_slots.map_or(slot.0, |count| count.min(slot.0));
    let repair_end = config.get_slot_start(slot + MIN_REPAIR_SLOTS + custody_slot_count / REPAIRED_PAYLOADS_PER_SLOT);
    for timed in NodeActionCursor::new(schedule.clone()).take_actions(repair_end) {
        let is_wipe =
            matches!(timed.action, NodeAction::Restart(DiskMode::Stale | DiskMode::Corrupt | DiskMode::Empty));
        if is_wipe && timed.time >= time && config.is_validator(timed.node) {
            validators.insert(timed.node);
        }
    }
    validators.union_with(&config.iter_validators().filter(|&node| schedule.is_byzantine_validator(node)).collect());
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

/// Returns few hosts without which none of the `broken_links` between two hosts remains.
pub fn select_cut_hosts(mut broken_links: Vec<[usize; 2]>) -> Vec<usize> {
    let select_host = || {
        let mut link_counts = BTreeMap::<_, usize>::new();
        broken_links.iter().flatten().for_each(|&host| *link_counts.entry(host).or_default() += 1);
        let (host, _) = link_counts.into_iter().max_by_key(|&(_, count)| count)?;
        broken_links.retain(|link| !link.contains(&host));
        Some(host)
    };
    std::iter::from_fn(select_host).collect()
}

#[cfg(test)]
mod tests {
    use slotsim_types::{NodeId, Slot};

    use super::*;
    use crate::setup::{create_unkeyed_config, parse_scenario};

    #[test]
    fn counts_byzantine_validators_and_wipes_before_the_end_of_the_repair() {
        let scenario = parse_scenario(
            r#"validators.count = 12
            faults = [
                { kind = "equivocate", validators = "11", slots = "1" },
                { kind = "crash", validators = "10", slots = "100", disk = "empty" },
            ]"#,
        )
        .unwrap();
        let config = create_unkeyed_config(&scenario);
        for (moved_count, slot, is_allowed) in [(2, 50, true), (3, 50, false), (2, 90, false), (2, 110, true)] {
            let (moved, time) = ((0..moved_count).map(NodeId).collect(), config.get_slot_start(Slot(slot)));
            let result = check_fault_model(&config, scenario.get_fault_schedule(), moved, time);
            assert_eq!(result.is_ok(), is_allowed, "{moved_count} validators in slot {slot}");
        }
    }

    #[test]
    fn removes_the_host_that_most_broken_links_have_in_common() {
        assert_eq!(select_cut_hosts(vec![[0, 1], [2, 1], [1, 3]]), [1]);
        assert_eq!(select_cut_hosts(vec![[0, 1], [1, 0], [2, 3], [3, 2]]), [3, 1]);
    }
}
