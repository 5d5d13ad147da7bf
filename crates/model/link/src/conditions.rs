//! Injected network faults, as they apply at one instant.

use crate::topology::Topology;
use slotsim_state::Saveable;
use slotsim_types::{Bitmap, Nanos, NodeId, ProtocolTime, mix_bits};
use std::sync::Arc;

/// Why a message does not leave an uplink, or does not arrive.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DropCause {
    /// It would wait longer than the topology's `max_queue_delay`.
    QueueFull,
    /// An injected partition or loss.
    Fault,
}

/// The network faults in effect. The default is a healthy network.
#[derive(Clone, Debug, Default)]
pub struct NetworkConditions {
    pub rules: Vec<NetworkRule>,
    /// The nodes whose messages, sent or received, pass every partition.
    pub unpartitioned_nodes: Bitmap,
    /// It replaces the topology of the run while a fault limits any rate.
    pub limited_topology: Option<Arc<Topology>>,
}

/// One effect, and the pairs of nodes that it applies to.
#[derive(Clone, Debug, PartialEq)]
pub struct NetworkRule {
    pub effect: NetworkEffect,
    /// The group of each node, indexed by [`NodeId`]. The rule applies between different groups; with `None`, to every
    /// pair.
    pub node_groups: Option<Arc<[u8]>>,
    /// Restricts the rule to messages from a lower group to a higher one.
    pub one_way: bool,
}

/// What a [`NetworkRule`] does to a message.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum NetworkEffect {
    /// Drops the message before it uses the uplink.
    Partition,
    /// Adds this non-negative latency.
    Delay(Nanos),
    /// Drops the message with this probability, after it has used the uplink.
    Loss { parts_per_billion: u32 },
}

/// The combined effect of all rules on one message.
#[derive(Default, Saveable)]
pub(crate) struct Impairment {
    pub is_partitioned: bool,
    pub is_lost: bool,
    pub delay: Nanos,
}

impl Impairment {
    /// Returns the result of a message that would reach its recipient at `arrival` without faults.
    #[inline]
    pub fn apply_to(&self, arrival: ProtocolTime) -> Result<ProtocolTime, DropCause> {
        (!self.is_lost).then_some(arrival + self.delay).ok_or(DropCause::Fault)
    }
}

impl NetworkRule {
    #[inline]
    pub fn applies_to(&self, from: NodeId, to: NodeId) -> bool {
        self.node_groups.as_ref().is_none_or(|groups| {
            let (from_group, to_group) = (groups[from.as_usize()], groups[to.as_usize()]);
            if self.one_way { from_group < to_group } else { from_group != to_group }
        })
    }
}

impl NetworkConditions {
    #[inline]
    pub fn select_topology<'a>(&'a self, unlimited_topology: &'a Topology) -> &'a Topology {
        self.limited_topology.as_deref().unwrap_or(unlimited_topology)
    }

    /// Returns whether a partition drops every message from `from` to `to`.
    pub fn is_partitioned(&self, from: NodeId, to: NodeId) -> bool {
        self.get_impairment(from, to, 0).is_partitioned
    }

    /// Evaluates the rules for one message. `random_bits` decides whether it is lost.
    #[inline]
    pub(crate) fn get_impairment(&self, from: NodeId, to: NodeId, mut random_bits: u64) -> Impairment {
        let mut impairment = Impairment::default();
        for rule in self.rules.iter().filter(|rule| rule.applies_to(from, to)) {
            match rule.effect {
                NetworkEffect::Partition => {
                    impairment.is_partitioned = ![from, to].iter().any(|&node| self.unpartitioned_nodes.contains(node))
                }
                NetworkEffect::Delay(delay) => impairment.delay += delay,
                NetworkEffect::Loss { parts_per_billion } => {
                    random_bits = mix_bits(random_bits);
                    impairment.is_lost |= random_bits % 1_000_000_000 < u64::from(parts_per_billion);
                }
            }
        }
        impairment
    }
}
