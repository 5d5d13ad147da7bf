//! The partition of the validators into groups, and the order in which a group's members serve as relays.

use slotsim_types::{Bitmap, Config, NodeId, Slot};
use std::{cmp::Reverse, sync::Arc};

/// The least number of members among which the first relay rotates.
const MIN_PREFERRED_COUNT: usize = 3;

pub struct Group {
    /// Fastest uplink first.
    pub members: Vec<NodeId>,
    preferred_count: usize,
}

impl Group {
    /// Returns the member that relays every proof, beside the rotating relay.
    pub fn get_proof_relay(&self) -> NodeId {
        self.members[0]
    }

    /// Returns the members to which the builder first sends the proof of `slot`. In a group of one they are the same.
    pub fn list_proof_relays(&self, slot: Slot, responsive: &Bitmap) -> [NodeId; 2] {
        let first = self.get_proof_relay();
        [first, self.iter_relays(slot, responsive).find(|&relay| relay != first).unwrap_or(first)]
    }

    /// Iterates over all members in the order in which to try them as relays in `slot`: those in `responsive` first,
    /// and within each part the fast ones first, rotated by slot.
    pub fn iter_relays<'a>(&'a self, slot: Slot, responsive: &'a Bitmap) -> impl Iterator<Item = NodeId> + Clone + 'a {
        let rotate = move |members: &'a [NodeId]| {
            let (front, back) = members.split_at((slot.0 % members.len().max(1) as u64) as usize);
            back.iter().chain(front).copied()
        };
        let (preferred, others) = self.members.split_at(self.preferred_count);
        let order = rotate(preferred).chain(rotate(others));
        order.clone().filter(|&node| responsive.contains(node)).chain(order.filter(|&node| !responsive.contains(node)))
    }
}

/// Groups follow regions, so that the hop between a relay and its members is short.
pub struct Groups {
    pub groups: Vec<Group>,
    /// Indexed by validator.
    group_indices: Vec<u32>,
    pub all_validators: Arc<Bitmap>,
}

impl Groups {
    pub fn new(config: &Config) -> Groups {
        let get_placement = |node: &NodeId| config.placements[node.as_usize()];
        let mut group_indices = vec![0; config.validator_count as usize];
        let groups = config.list_validator_groups().into_iter().enumerate().map(|(index, mut members)| {
            members.iter().for_each(|node| group_indices[node.as_usize()] = index as u32);
            members.sort_by_key(|node| Reverse(get_placement(node).uplink_bits_per_second));
            let top_rate = get_placement(&members[0]).uplink_bits_per_second;
            let fast_count = members.partition_point(|node| get_placement(node).uplink_bits_per_second == top_rate);
            Group { preferred_count: fast_count.max(MIN_PREFERRED_COUNT).min(members.len()), members }
        });
        Groups { groups: groups.collect(), group_indices, all_validators: Arc::new(config.iter_validators().collect()) }
    }

    /// Returns `None` if `node` is not a validator.
    pub fn get_group_index(&self, node: NodeId) -> Option<usize> {
        self.group_indices.get(node.as_usize()).map(|&index| index as usize)
    }

    pub fn get_group(&self, validator: NodeId) -> &Group {
        &self.groups[self.group_indices[validator.as_usize()] as usize]
    }

    /// Iterates over the groups to which group `index` passes a proof. They form a generalized de Bruijn graph, in which
    /// about sqrt(G) successors suffice to reach each of the G groups in two steps.
    pub fn iter_successors(&self, index: usize) -> impl Iterator<Item = usize> + use<> {
        let group_count = self.groups.len();
        let degree = (group_count - 1).isqrt() + 1;
        (0..degree).map(move |offset| (index * degree + offset) % group_count).filter(move |&other| other != index)
    }

    pub fn are_in_one_group(&self, validator: NodeId, other: NodeId) -> bool {
        self.get_group_index(validator) == self.get_group_index(other)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_group_reaches_every_other_in_two_steps() {
        for group_count in 1..=40 {
            let groups = Groups::new(&Config::new_uniform(group_count * group_count, 1));
            for origin in 0..group_count as usize {
                let first_step: Vec<_> = groups.iter_successors(origin).chain([origin]).collect();
                let second_step = first_step.iter().flat_map(|&index| groups.iter_successors(index).chain([index]));
                let reached: std::collections::BTreeSet<_> = second_step.collect();
                assert_eq!(reached.len(), group_count as usize, "from group {origin} of {group_count}");
            }
        }
    }
}
