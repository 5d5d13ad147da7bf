//! The nodes and the blocks at which the faults of a slot aim, for the results.

use super::{FaultSchedule, slot_cache::Occurrence};
use crate::attack_target::{AttackTarget, AttackedBlock};
use crate::{FaultKind, fault::Scope};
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
        self.iter_acting_occurrences(&self.resolve_slot(slot)).map(select_nodes).collect()
    }

    /// Returns the targets of the attacks on a block of `builder` in `slot`, in the order of the schedule.
    pub fn list_attack_targets(&self, slot: Slot, builder: NodeId) -> Vec<(FaultKind, AttackTarget)> {
        let (config, builder_faults) = (&*self.context.config, &self.get_builder_faults(slot, builder));
        let find_target = |occurrence: &Occurrence| {
            let effect = self.get_effect(occurrence);
            let block = AttackedBlock { config, slot, builder, builder_faults, faulty_nodes: effect.nodes.as_ref() };
            Some((self.faults[occurrence.fault_index].kind, effect.fault.find_attack_target(&block)?))
        };
        self.iter_acting_occurrences(&self.resolve_slot(slot)).filter_map(find_target).collect()
    }
}
