//! Finds the validators that network faults keep from their shards, and from repairing them.

use std::collections::HashSet;

use slotsim_link::{NetworkConditions, NetworkEffect};
use slotsim_scenario::{FaultKind, Scenario};
use slotsim_types::{Bitmap, Config, NodeId, Slot};

pub const LINK_FAULT_KINDS: [FaultKind; 3] = [FaultKind::Loss, FaultKind::Delay, FaultKind::Bandwidth];
/// At this loss, fewer than half of the requests are answered.
const MIN_UNUSABLE_LOSS: f64 = 0.3;

pub struct CutOffs<'a> {
    scenario: &'a Scenario,
    config: &'a Config,
    /// Assumed to be cut off if no quorum has usable links, because payloads may then still be proven.
    dispensable_validators: Bitmap,
    /// The latest conditions, their slow validators and their result, which consecutive slots mostly share.
    cached: (NetworkConditions, Bitmap, Bitmap),
}

impl<'a> CutOffs<'a> {
    pub fn new(scenario: &'a Scenario, config: &'a Config, dispensable_validators: Bitmap) -> CutOffs<'a> {
        CutOffs { scenario, config, dispensable_validators, cached: Default::default() }
    }

    /// Returns the validators without a usable link to a quorum in the middle of `slot`. Those are all if a partition leaves no
    /// group with one.
    pub fn list_validators(&mut self, slot: Slot) -> Bitmap {
        let (config, slot_duration) = (self.config, self.config.timing.slot_duration);
        let conditions =
            self.scenario.get_fault_schedule().get_network_conditions(config.get_slot_start(slot) + slot_duration / 2);
        // A repair downloads as much as a payload.
        let (payload_bytes, topology) = (config.max_payload_bytes as usize, self.scenario.get_topology());
        let slow_validators = conditions.limited_topology.as_ref().map_or_else(Bitmap::default, |limited| {
            let is_slow = |&node: &NodeId| {
                limited.get_download_time(node, payload_bytes)
                    > slot_duration.max(topology.get_download_time(node, payload_bytes))
            };
            config.iter_validators().filter(is_slow).collect()
        });
        let (known, known_slow_validators, _) = &self.cached;
        if (&known.rules, &known.unpartitioned_nodes, known_slow_validators)
            != (&conditions.rules, &conditions.unpartitioned_nodes, &slow_validators)
        {
            let is_connected = |from, to| !conditions.is_partitioned(from, to);
            let is_usable = |from, to| {
                is_connected(from, to) && !slow_validators.contains(to) && !is_impaired(config, &conditions, from, to)
            };
            let members = list_representatives(config, &conditions, &slow_validators);
            let validators = find_excluded_validators(config, &members, is_usable)
                .or_else(|| {
                    find_excluded_validators(config, &members, is_connected)
                        .map(|_| self.dispensable_validators.clone())
                })
                .unwrap_or_else(|| config.iter_validators().collect());
            self.cached = (conditions, slow_validators, validators);
        }
        self.cached.2.clone()
    }
}

/// Returns whether the messages from `from` to `to` are delayed by a slot or more, or often lost.
fn is_impaired(config: &Config, conditions: &NetworkConditions, from: NodeId, to: NodeId) -> bool {
    let (mut delay, mut delivered_share) = (0, 1.0);
    for rule in conditions.rules.iter().filter(|rule| rule.applies_to(from, to)) {
        match rule.effect {
            NetworkEffect::Partition => {}
            NetworkEffect::Delay(duration) => delay += duration,
            NetworkEffect::Loss { parts_per_billion } => delivered_share *= 1.0 - f64::from(parts_per_billion) / 1e9,
        }
    }
    delay >= config.timing.slot_duration || delivered_share <= 1.0 - MIN_UNUSABLE_LOSS
}

/// Returns the first validator of each class whose links the faults treat alike.
fn list_representatives(config: &Config, conditions: &NetworkConditions, slow_validators: &Bitmap) -> Vec<NodeId> {
    let mut classes = HashSet::new();
    let is_first = |&node: &NodeId| {
        let groups = conditions.rules.iter().flat_map(|rule| &rule.node_groups).map(|groups| groups[node.as_usize()]);
        let flags = [&conditions.unpartitioned_nodes, slow_validators].map(|nodes| nodes.contains(node));
        classes.insert((Vec::from_iter(groups), flags))
    };
    config.iter_validators().filter(is_first).collect()
}

/// Returns the validators outside a group that has a quorum, and whose links to and from one of `members` are `is_usable`.
fn find_excluded_validators(
    config: &Config,
    members: &[NodeId],
    is_usable: impl Fn(NodeId, NodeId) -> bool,
) -> Option<Bitmap> {
    let mut visited_validators = Bitmap::default();
    for &member in members {
        if visited_validators.contains(member) {
            continue;
        }
        let is_in_group = |&node: &NodeId| is_usable(member, node) && is_usable(node, member);
        let group: Bitmap = config.iter_validators().filter(is_in_group).collect();
        if config.sum_stake(&group) >= config.get_quorum() {
            return Some(config.iter_validators().filter(|&node| !group.contains(node)).collect());
        }
        visited_validators.union_with(&group);
    }
    None
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use slotsim_link::NetworkRule;

    use super::*;

    #[test]
    fn search_without_a_usable_link_tests_each_validator_once_for_each_class() {
        let config = Config::new_uniform(1000, 1);
        let effect = NetworkEffect::Loss { parts_per_billion: 500_000_000 };
        let halves = (0..1001).map(|index| u8::from(index >= 500)).collect();
        let rules = [None, Some(halves)].map(|node_groups| NetworkRule { effect, node_groups, one_way: false });
        let conditions = NetworkConditions { rules: rules.into(), ..NetworkConditions::default() };
        let members = list_representatives(&config, &conditions, &Bitmap::from_iter([NodeId(7)]));
        assert_eq!(members, [0, 7, 500].map(NodeId));
        let link_count = Cell::new(0);
        let is_usable = |from, to| {
            link_count.set(link_count.get() + 1);
            !is_impaired(&config, &conditions, from, to)
        };
        assert_eq!((find_excluded_validators(&config, &members, is_usable), link_count.get()), (None, 3000));
    }
}
