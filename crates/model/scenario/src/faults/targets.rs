//! The nodes that each fault selects, for the `faults` column of `nodes.csv`.

use super::fault::Effect;
use super::{FaultKind, FaultSchedule};
use slotsim_types::{NodeId, Slot};
use slotsim_values::selection::NodeSet;

impl FaultSchedule {
    /// Returns each fault of `slot` with its nodes. A builder fault applies only to `builder`, whose block was proposed.
    /// A network fault applies to both ends of a link, and so to every node.
    pub fn list_fault_targets(&self, slot: Slot, builder: Option<NodeId>) -> Vec<(FaultKind, NodeSet)> {
        let config = &self.context.config;
        let select_nodes = |effect: &Effect| match effect {
            Effect::Builder { builders, .. } => {
                builder.into_iter().filter(|&node| builders.as_ref().is_none_or(|set| set.contains(node))).collect()
            }
            Effect::Validator { validators: nodes, .. } | Effect::Node { nodes, .. } => nodes.clone(),
            Effect::Network(_) => config.iter_validators().chain(config.iter_builders()).collect(),
        };
        let resolved = self.resolve_slot(slot);
        (resolved.occurrences.iter())
            .map(|occurrence| (self.faults[occurrence.fault_index].kind, select_nodes(self.get_effect(occurrence))))
            .collect()
    }
}
