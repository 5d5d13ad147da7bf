//! The static distribution trees, one per stripe.
//!
//! Each region has its own subtree, so a chunk crosses between regions once. Within a region a relay is interior in
//! one stripe, with a fan-out proportional to its uplink, and a leaf in the others.

use crate::members::{Members, get_uplink};
use slotsim_types::{Config, MAX_STRIPE_COUNT, NodeId, derive_random};
use std::cmp::Reverse;

/// The parent of a root: whichever builder publishes the payload.
pub(crate) const PUBLISHER: NodeId = NodeId(u32::MAX);

/// The most children in its own region that a node gets in one stripe, unless it is one of too few relays.
const MAX_FAN_OUT: u128 = 32;

/// The builders of a region with fewer relays than this for each would overload them, so the publisher is their parent.
const MIN_RELAYS_PER_BUILDER: usize = 4;

/// More builders than this would overload the publisher. The relays are then their parents, unless the builders outnumber
/// them and so have to serve each other.
const MAX_DIRECT_BUILDER_COUNT: usize = 64;
const BUILDER_FAN_OUT: usize = 16;

pub(crate) struct Forest {
    pub members: Members,
    pub trees: Vec<Tree>,
    /// The median uplink of the relays, in bits per second.
    pub median_uplink: u64,
}

pub(crate) struct Tree {
    /// If the publisher sends to only one of several regional roots, the root of the next largest region.
    pub backup_root: Option<NodeId>,
    /// Indexed by node.
    pub parents: Vec<NodeId>,
    /// All members, sorted by parent.
    children: Vec<NodeId>,
    /// The children of node `i` start at `child_offsets[i]`. Those of the publisher follow the last node's.
    child_offsets: Vec<u32>,
}

impl Forest {
    pub fn new(config: &Config) -> Forest {
        let members = Members::new(config);
        let mut relays: Vec<NodeId> = members.relays.clone().map(NodeId).collect();
        relays.sort_by_cached_key(|&node| {
            let tie_breaker = derive_random(config.seed, "gossip/order", &[node.0.into()]);
            (get_region(config, node), Reverse(get_uplink(config, node)), tie_breaker)
        });
        let mut regions: Vec<&[NodeId]> =
            relays.chunk_by(|&left, &right| get_region(config, left) == get_region(config, right)).collect();
        regions.sort_by_key(|region| Reverse(region.len()));

        let stripe_count = config.gossip.stripe_count.clamp(1, MAX_STRIPE_COUNT) as usize;
        let trees = (0..stripe_count)
            .map(|stripe| Tree::new(&members, assign_parents(config, &members, &regions, stripe, stripe_count)))
            .collect();
        let mut uplinks: Vec<u64> = relays.iter().map(|&node| get_uplink(config, node)).collect();
        uplinks.sort_unstable();
        Forest { members, trees, median_uplink: uplinks.get(uplinks.len() / 2).copied().unwrap_or(1) }
    }
}

impl Tree {
    fn new(members: &Members, (parents, backup_root): (Vec<NodeId>, Option<NodeId>)) -> Tree {
        let mut children: Vec<NodeId> = members.all.clone().map(NodeId).collect();
        children.sort_by_key(|child| parents[child.as_usize()]);
        let mut child_offsets = vec![0; parents.len() + 2];
        for child in &children {
            child_offsets[parents[child.as_usize()].as_usize().min(parents.len()) + 1] += 1;
        }
        for index in 1..child_offsets.len() {
            child_offsets[index] += child_offsets[index - 1];
        }
        Tree { backup_root, parents, children, child_offsets }
    }

    /// Returns the length of the path from the publisher to `node`.
    pub fn count_hops(&self, node: NodeId) -> usize {
        1 + self.iter_ancestors(node).count()
    }

    /// Iterates from the parent of `node` to the root.
    pub fn iter_ancestors(&self, node: NodeId) -> impl Iterator<Item = NodeId> {
        let get_parent = |child: &NodeId| Some(self.parents[child.as_usize()]).filter(|&parent| parent != PUBLISHER);
        std::iter::successors(Some(node), get_parent).skip(1)
    }

    /// Returns the children of `parent`, which may be [`PUBLISHER`].
    #[inline]
    pub fn get_children(&self, parent: NodeId) -> &[NodeId] {
        let index = parent.as_usize().min(self.parents.len());
        &self.children[self.child_offsets[index] as usize..self.child_offsets[index + 1] as usize]
    }
}

/// Returns the parent of every node in `stripe`, and [`Tree::backup_root`]. Each of `regions` lists its relays from fastest to slowest.
fn assign_parents(
    config: &Config,
    members: &Members,
    regions: &[&[NodeId]],
    stripe: usize,
    stripe_count: usize,
) -> (Vec<NodeId>, Option<NodeId>) {
    let mut parents = vec![PUBLISHER; config.get_node_count()];
    let mut roots = Vec::new();
    let mut non_relays = vec![Vec::new(); regions.len()];
    for node in (members.relays.end..members.all.end).map(NodeId) {
        let is_same_region = |relays: &&[NodeId]| get_region(config, relays[0]) == get_region(config, node);
        non_relays[regions.iter().position(is_same_region).unwrap_or(0)].push(node);
    }
    let mut crowded_regions = Vec::from_iter(
        (non_relays.iter_mut().zip(regions))
            .filter(|(builders, relays)| builders.len() * MIN_RELAYS_PER_BUILDER > relays.len())
            .map(|(builders, _)| builders),
    );
    let overloads_publisher = crowded_regions.iter().map(|it| it.len()).sum::<usize>() > MAX_DIRECT_BUILDER_COUNT;
    if !overloads_publisher || config.has_builder_majority() {
        let mut builders = Vec::from_iter(crowded_regions.iter_mut().flat_map(|builders| builders.drain(..)));
        if overloads_publisher {
            let rotation = stripe * builders.len() / stripe_count;
            builders.rotate_left(rotation);
            for (index, child) in builders.iter().skip(BUILDER_FAN_OUT).enumerate() {
                parents[child.as_usize()] = builders[index / BUILDER_FAN_OUT];
            }
        }
    }
    for (relays, non_relays) in regions.iter().zip(non_relays) {
        // Breadth-first order: the relays that are interior in this stripe, then the others. The leaves that are not
        // relays (builders) go between the two, because the next block waits for them.
        let is_interior = |rank: &usize| rank % stripe_count == stripe % relays.len();
        let (interior_ranks, leaf_ranks): (Vec<usize>, Vec<usize>) = (0..relays.len()).partition(is_interior);
        let get_relay = |&rank: &usize| relays[rank];
        let order: Vec<NodeId> =
            interior_ranks.iter().map(get_relay).chain(non_relays).chain(leaf_ranks.iter().map(get_relay)).collect();

        // A relay with the mean uplink sends `stripe_count + 1` stripes: one copy of the payload, and some slack.
        let mean_uplink = get_mean_uplink(config, relays.iter().copied());
        let (mut parent_index, mut attached_count) = (0, 1);
        while attached_count < order.len() {
            let parent = order[parent_index];
            if members.relays.contains(&parent.0) {
                let fan_out =
                    ((stripe_count as u128 + 1) * u128::from(get_uplink(config, parent))).div_ceil(mean_uplink);
                for child in order[attached_count..].iter().take(fan_out.min(MAX_FAN_OUT) as usize) {
                    parents[child.as_usize()] = parent;
                    attached_count += 1;
                }
            }
            // If every attached relay has its share of children, they take more.
            parent_index = (parent_index + 1) % attached_count;
        }
        roots.push(order[0]);
    }

    // The publisher sends to as many regional roots as its uplink allows, and those send to the other roots.
    let builder_uplink = config.iter_builders().map(|node| get_uplink(config, node)).min().unwrap_or(1);
    let mean_uplink = get_mean_uplink(config, members.relays.clone().map(NodeId));
    let direct_root_count = (2 * u128::from(builder_uplink) / mean_uplink).max(1) as usize;
    for (index, root) in roots.iter().enumerate().skip(direct_root_count) {
        parents[root.as_usize()] = roots[(index - direct_root_count) / 2];
    }
    (parents, roots.get(1).copied().filter(|_| direct_root_count == 1))
}

fn get_region(config: &Config, node: NodeId) -> u16 {
    config.placements[node.as_usize()].region
}

fn get_mean_uplink(config: &Config, nodes: impl ExactSizeIterator<Item = NodeId>) -> u128 {
    let node_count = nodes.len().max(1) as u128;
    (nodes.map(|node| u128::from(get_uplink(config, node))).sum::<u128>() / node_count).max(1)
}

#[cfg(test)]
mod tests {
    use super::*;
    use slotsim_types::{Placement, derive_index};

    #[test]
    fn no_node_has_many_of_a_thousand_builders_as_children() {
        for validator_count in [4, 100, 1000, 5000] {
            let config = Config::new_uniform(validator_count, 1000);
            for tree in Forest::new(&config).trees {
                let parents = config.iter_validators().chain(config.iter_builders()).chain([PUBLISHER]);
                assert!(parents.map(|node| tree.get_children(node).len()).max() <= Some(2 * BUILDER_FAN_OUT));
                assert!(config.iter_builders().all(|builder| tree.count_hops(builder) <= 8));
                let has_builder_parent = config.iter_builders().any(|builder| !tree.get_children(builder).is_empty());
                assert_eq!(has_builder_parent, validator_count < 1000);
            }
        }
    }

    #[test]
    fn every_node_descends_from_the_publisher_through_validators() {
        for seed in 0..500 {
            let draw_index = |stream, counter: usize, bound| derive_index(seed, stream, &[counter as u64], bound);
            let mut config = Config::new_uniform(1 + draw_index("validators", 0, 80) as u32, 1 + seed as u32 % 9);
            config.gossip.stripe_count = 1 + draw_index("stripes", 0, MAX_STRIPE_COUNT as usize) as u32;
            for (index, placement) in config.placements.iter_mut().enumerate() {
                let region = draw_index("region", index, 1 + seed as usize % 7) as u16;
                *placement = Placement {
                    region,
                    uplink_bits_per_second: 1 << draw_index("uplink", index, 40),
                    downlink_bits_per_second: None,
                };
            }
            for tree in Forest::new(&config).trees {
                let mut reached = tree.get_children(PUBLISHER).to_vec();
                let mut visited_count = 0;
                while let Some(&node) = reached.get(visited_count) {
                    assert!(config.is_validator(node) || tree.get_children(node).is_empty(), "seed {seed}");
                    reached.extend(tree.get_children(node));
                    visited_count += 1;
                }
                assert_eq!(reached.len(), config.get_node_count(), "seed {seed}");
            }
        }
    }
}
