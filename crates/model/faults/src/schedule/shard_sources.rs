//! The validators from which a node may fetch shards outside the model.

use super::FaultSchedule;
use crate::{FaultKind, definition::Scope, kinds::FalseSync};
use slotsim_link::{NetworkEffect, NetworkRule};
use slotsim_types::{Bitmap, NodeId, ProtocolTime};

fn drops_every_message(rule: &NetworkRule) -> bool {
    matches!(rule.effect, NetworkEffect::Partition | NetworkEffect::Loss { parts_per_billion: 1_000_000_000.. })
}

impl FaultSchedule {
    /// Returns the validators that the faults at `time` let send a valid shard to `node` at its request.
    pub fn list_shard_sources(&self, node: NodeId, time: ProtocolTime) -> Bitmap {
        let config = &self.context.config;
        let mut stopped_nodes = Bitmap::default();
        for occurrence in self.list_occurrences(Scope::Node, time) {
            if matches!(self.faults[occurrence.fault_index].kind, FaultKind::Crash | FaultKind::Pause) {
                stopped_nodes.union_with(&self.get_effect(&occurrence).iter_selected_nodes().collect());
            }
        }
        let mut cuts = self.get_network_conditions(time).rules;
        cuts.retain(drops_every_message);
        let is_excluded = |validator| {
            stopped_nodes.contains(validator)
                || cuts.iter().any(|rule| rule.applies_to(node, validator) || rule.applies_to(validator, node))
                || self.get_node_faults(config.get_slot_at(time), validator).contains::<FalseSync>()
        };
        config.iter_validators().filter(|&validator| validator == node || !is_excluded(validator)).collect()
    }
}
