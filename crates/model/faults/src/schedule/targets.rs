//! The nodes that each fault selects, for the `faults` column of `nodes.csv`.

use super::{FaultSchedule, slot_cache::Occurrence};
use crate::{FaultKind, definition::Scope};
use slotsim_types::{NodeId, Slot};
use slotsim_values::selection::NodeSet;

impl FaultSchedule {
    /// Returns each fault of `slot` with its nodes. A builder fault applies only to `builder`, whose block was proposed.
    /// A network fault applies to both ends of a link, and so to every node.
    pub fn list_fault_targets(&self, slot: Slot, builder: Option<NodeId>) -> Vec<(FaultKind, NodeSet)> {
        let config = &self.context.config;
        let select_nodes = |occurrence: &Occurrence| {
            let (entry, effect) = (&self.faults[occurrence.fault_index], self.get_effect(occurrence));
            let nodes = match (entry.scope, &effect.nodes) {
                (Scope::Builder, _) => builder.into_iter().filter(|&node| effect.applies_to(node)).collect(),
                (_, Some(nodes)) => nodes.clone(),
                (_, None) => config.iter_validators().chain(config.iter_builders()).collect(),
            };
            (entry.kind, nodes)
        };
        self.resolve_slot(slot)
            .occurrences
            .iter()
            .filter(|occurrence| self.is_acting(occurrence, slot))
            .map(select_nodes)
            .collect()
    }
}
