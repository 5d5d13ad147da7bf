//! One validated `[[faults]]` entry.

use super::resolver::{FaultContext, Resolver};
use super::{FaultSettings, timing::FaultTiming};
use crate::FaultKind;
use crate::fault::{Fault, Scope};
use slotsim_types::{NodeId, ProtocolTime, Slot};
use slotsim_values::error::SettingResult;
use slotsim_values::selection::{NodeGroup, NodeSet};
use std::{ops::Range, sync::Arc};

/// Its size does not depend on the number of nodes or occurrences.
#[derive(Clone, Debug)]
pub(super) struct FaultEntry {
    pub kind: FaultKind,
    pub scope: Scope,
    pub timing: FaultTiming,
    settings: Arc<FaultSettings>,
    /// Whether each repetition selects its nodes anew.
    is_redrawn: bool,
}

/// A fault with the nodes of one draw.
#[derive(Clone, Debug)]
pub(super) struct Effect {
    pub fault: Arc<dyn Fault>,
    /// `None` for a network fault, and for a builder fault that applies to every builder.
    pub nodes: Option<NodeSet>,
}

impl Effect {
    pub fn applies_to(&self, node: NodeId) -> bool {
        self.nodes.as_ref().is_none_or(|nodes| nodes.contains(node))
    }

    pub fn iter_selected_nodes(&self) -> impl Iterator<Item = NodeId> {
        self.nodes.iter().flat_map(NodeSet::iter)
    }
}

impl FaultEntry {
    /// Returns the entry with the effect of its first draw. `seed` decides the draws. `injected_at` is 0 for a fault of
    /// the scenario file.
    pub fn new(
        settings: &FaultSettings,
        context: &FaultContext,
        seed: u64,
        injected_at: ProtocolTime,
    ) -> SettingResult<(FaultEntry, Effect)> {
        let timing = FaultTiming::new(settings, &context.config, context.slot_count, seed, injected_at)?;
        let scope = settings.kind.get_definition().scope;
        let is_redrawn = match scope {
            Scope::Builder | Scope::Validator | Scope::Coalition => false,
            Scope::Node => NodeGroup::new(&settings.validators, &settings.builders).is_random(),
            Scope::Network => settings.groups.iter().flatten().any(NodeGroup::is_random),
        };
        let entry = FaultEntry { kind: settings.kind, scope, timing, settings: Arc::new(settings.clone()), is_redrawn };
        entry.resolve_effect(context, 0).map(|effect| (entry, effect))
    }

    /// Returns the part of `slot` in which the fault applies.
    pub fn get_active_times(&self, slot: Slot) -> Option<Range<ProtocolTime>> {
        match self.scope {
            Scope::Builder | Scope::Validator | Scope::Coalition => self.timing.get_slot_times(slot),
            Scope::Node | Scope::Network => self.timing.get_window_times(slot),
        }
    }

    /// Returns the counter from which the fault's nodes in `slot` are drawn.
    pub fn get_draw_index(&self, slot: Slot) -> u64 {
        if self.timing.is_resolved_per_slot {
            slot.0
        } else if self.is_redrawn {
            self.timing.get_repetition(slot.0)
        } else {
            0
        }
    }

    pub fn resolve_effect(&self, context: &FaultContext, draw_index: u64) -> SettingResult<Effect> {
        let resolver = Resolver::new(&self.settings, context, &self.timing, draw_index);
        let seed = match self.scope {
            Scope::Builder => self.settings.builders.as_ref().map(|_| self.timing.seed),
            Scope::Validator => {
                resolver.require_key("validators", self.settings.validators.as_ref())?;
                Some(self.timing.seed)
            }
            Scope::Node => Some(resolver.derive_repetition_seed()),
            Scope::Network | Scope::Coalition => None,
        };
        let fault = self.kind.resolve_fault(&resolver)?;
        let members = fault.get_coalition().map(|coalition| coalition.members.clone());
        Ok(Effect { fault, nodes: seed.map(|seed| resolver.select_nodes(seed)).transpose()?.or(members) })
    }
}
