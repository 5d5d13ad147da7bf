//! Keeps hosts that have restarted from old copies of their directories out of an epoch in which they could save another chain.

use std::sync::Arc;

use slotsim_control::failover::check_missing_data;
use slotsim_control::plan::{HostState, Plan};
use slotsim_control::time_bound::is_time_bound_outdated;
use slotsim_types::{Bitmap, Config, Nanos};

use crate::remote::ClusterClient;

#[derive(Default)]
pub struct RejoinCheck {
    /// `None` on one machine, which has no other directory to start from.
    cluster_client: Option<Arc<ClusterClient>>,
    /// A time that the evidence had reached when this coordinator started. No host may have a clock that shows it.
    checked_time: Nanos,
    was_refused: bool,
}

impl RejoinCheck {
    pub fn new(cluster_client: Option<Arc<ClusterClient>>, checked_time: Nanos) -> RejoinCheck {
        RejoinCheck { cluster_client, checked_time, was_refused: false }
    }

    /// Returns for what the next epoch must wait, as the object of "the clock waits for".
    pub fn find_refusal(&mut self, config: &Config, plan: &Plan, states: &[HostState]) -> Option<String> {
        let cluster_client = self.cluster_client.as_ref()?;
        let (hosts, count) = find_outdated_hosts(config, plan, states, self.checked_time);
        let error =
            check_missing_data(config, count, hosts.len(), self.was_refused).err().filter(|_| !hosts.is_empty());
        self.was_refused = error.is_some();
        let describe_host = |index| {
            let root = cluster_client.get_contact(index).report.layout.get_root().to_owned();
            format!("{} in {}", plan.get_host_name(index), root.display())
        };
        let hosts = Vec::from_iter(hosts.into_iter().map(describe_host)).join(", ");
        error.map(|error| format!("the hosts whose data is absent or an old copy ({hosts}): {error}"))
    }
}

/// Returns the hosts that have started from old copies, and the number of validators of all hosts that lack data.
fn find_outdated_hosts(config: &Config, plan: &Plan, states: &[HostState], checked_time: Nanos) -> (Vec<usize>, usize) {
    let reported_times = plan.iter_remaining_hosts().map(|index| states[index].time);
    let time = reported_times.chain(plan.get_time()).fold(checked_time, Nanos::max);
    let list_outdated_nodes = |index: usize| match states[index].inherited_time_bound {
        Some(bound) if is_time_bound_outdated(config, bound, time) => plan.list_host_nodes(config, index),
        _ => states[index].outdated_nodes.clone(),
    };
    let hosts = Vec::from_iter(plan.iter_remaining_hosts().filter(|&index| !list_outdated_nodes(index).is_empty()));
    let outdated_nodes = hosts.iter().copied().flat_map(list_outdated_nodes);
    let unrepaired_nodes = plan.iter_remaining_hosts().flat_map(|index| states[index].iter_incomplete_nodes());
    let validators: Bitmap = outdated_nodes.chain(unrepaired_nodes).filter(|&node| config.is_validator(node)).collect();
    (hosts, validators.len())
}

#[cfg(test)]
mod tests {
    use slotsim_types::{NodeId, Slot};

    use super::*;

    #[test]
    fn quorum_is_always_refused_and_a_third_on_several_hosts_after_a_refusal() {
        let config = Config::new_uniform(7, 1);
        for (validator_count, host_count, expected) in
            [(5, 1, [false, false]), (4, 1, [true, true]), (3, 2, [true, false]), (2, 2, [true, true])]
        {
            let is_allowed =
                |was_refused| check_missing_data(&config, validator_count, host_count, was_refused).is_ok();
            assert_eq!([false, true].map(is_allowed), expected, "{validator_count} validators on {host_count} hosts");
        }
    }

    /// Each of four hosts has one validator, and has restarted with a bound in its slot of `bound_slots`, or runs in slot 20.
    #[test]
    fn old_copy_is_recognized_by_any_host_or_the_evidence_and_counts_with_unrepaired_validators() {
        let (config, plan) = (Config::new_uniform(4, 1), Plan { hosts: vec![String::new(); 4], ..Plan::default() });
        for (bound_slots, unrepaired_count, checked_slot, expected) in [
            ([None, Some(5), Some(5), Some(5)], 0, 0, (vec![1, 2, 3], 3)),
            ([Some(20), Some(5), Some(5), Some(5)], 0, 0, (vec![1, 2, 3], 3)),
            ([Some(5); 4], 0, 20, (vec![0, 1, 2, 3], 4)),
            ([None, None, None, Some(5)], 2, 0, (vec![3], 3)),
            ([Some(20); 4], 4, 20, (vec![], 4)),
        ] {
            let mut states = bound_slots.map(|slot| HostState {
                time: config.get_slot_start(Slot(slot.unwrap_or(20))),
                inherited_time_bound: slot.map(|slot| config.get_slot_start(Slot(slot + 1)) - 1),
                ..HostState::default()
            });
            for (state, node) in states[..unrepaired_count].iter_mut().zip(0..) {
                state.unrepaired_nodes.insert(NodeId(node));
            }
            let checked_time = config.get_slot_start(Slot(checked_slot));
            assert_eq!(find_outdated_hosts(&config, &plan, &states, checked_time), expected, "{bound_slots:?}");
        }
    }

    #[test]
    fn intact_copies_count_beside_a_lost_store_only_if_they_are_outdated() {
        let (config, plan) = (Config::new_uniform(4, 1), Plan { hosts: vec![String::new(); 4], ..Plan::default() });
        let time = config.get_slot_start(Slot(20));
        for (bound_slot, lacks_flush, expected) in [(21, false, 1), (21, true, 4), (5, false, 4)] {
            let states = [0, 1, 2, 3].map(NodeId).map(|node| HostState {
                inherited_time_bound: Some(config.get_slot_start(Slot(bound_slot)) - 1),
                unrepaired_nodes: [node].into(),
                intact_nodes: (node.0 < 3).then_some(node).into_iter().collect(),
                outdated_nodes: Vec::from_iter((node.0 == 3 || lacks_flush).then_some(node)),
                ..HostState::default()
            });
            let (_, count) = find_outdated_hosts(&config, &plan, &states, time);
            assert_eq!(count, expected, "bound in slot {bound_slot}, lacks_flush {lacks_flush}");
        }
    }

    #[test]
    fn recent_copies_are_refused_only_if_a_quorum_lacks_reported_flushes() {
        let (config, plan) = (Config::new_uniform(4, 1), Plan { hosts: vec![String::new(); 4], ..Plan::default() });
        let bound = config.get_slot_start(Slot(18)) - 1;
        for (outdated_count, expected) in [(0, false), (2, false), (3, true)] {
            let mut states =
                vec![HostState { time: bound, inherited_time_bound: Some(bound), ..HostState::default() }; 4];
            for (state, node) in states[..outdated_count].iter_mut().zip(0..) {
                state.outdated_nodes.push(NodeId(node));
            }
            let (hosts, count) = find_outdated_hosts(&config, &plan, &states, config.get_slot_start(Slot(20)));
            let is_refused = check_missing_data(&config, count, hosts.len(), false).is_err();
            assert_eq!(is_refused, expected, "{outdated_count} outdated stores");
        }
    }
}
