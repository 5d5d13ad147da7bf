//! One validated `[[faults]]` entry.

use super::{FaultSettings, timing::FaultTiming};
use crate::resolver::{FaultContext, Resolver};
use crate::{FaultKind, definition::Scope, fault::Fault};
use slotsim_link::{NetworkEffect, NetworkRule};
use slotsim_types::{Nanos, NodeId, ProtocolTime, Slot};
use slotsim_values::error::{SettingError, SettingResult};
use slotsim_values::selection::{NodeGroup, NodeSet, SelectionScope};
use std::{ops::Range, sync::Arc};

/// Its size does not depend on the number of nodes or occurrences.
#[derive(Clone, Debug)]
pub(super) struct FaultEntry {
    pub kind: FaultKind,
    pub scope: Scope,
    pub timing: FaultTiming,
    pub settings: Arc<FaultSettings>,
    /// Whether each repetition selects its nodes anew.
    is_redrawn: bool,
    /// False for a selection such as `random:0` or a `loss` of 0%, with which the fault does nothing.
    pub has_nodes: bool,
    has_random_recipients: bool,
    /// [`FaultContext::median_cost`] of the settings that list the fault, which a fork may change.
    median_cost: f64,
    /// The offset that a `clock-drift` had reached when a fork replaced it with this entry.
    pub inherited_clock_offset: Nanos,
    /// Whether the fork that added this entry changed a fault of its source into it.
    pub is_replacement: bool,
}

/// A fault with the nodes of one draw.
#[derive(Clone, Debug)]
pub(super) struct Effect {
    pub fault: Arc<dyn Fault>,
    /// `None` for a network fault, and for a builder fault that applies to every builder.
    pub nodes: Option<NodeSet>,
    has_random_recipients: bool,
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
        let mut settings = settings.clone();
        settings.normalize_parameters(|_| None)?;
        let timing = FaultTiming::new(&settings, &context.config, context.slot_count, seed, injected_at)?;
        let (kind, scope) = (settings.kind, settings.kind.get_definition().scope);
        let is_redrawn = match scope {
            Scope::Builder | Scope::Validator | Scope::Coalition => false,
            Scope::Node => NodeGroup::new(&settings.validators, &settings.builders).is_random(),
            Scope::Network => settings.groups.iter().flatten().any(NodeGroup::is_random),
        };
        let (settings, median_cost) = (Arc::new(settings), context.median_cost);
        let mut entry = FaultEntry {
            kind,
            scope,
            timing,
            settings,
            is_redrawn,
            has_nodes: true,
            has_random_recipients: false,
            median_cost,
            inherited_clock_offset: 0,
            is_replacement: false,
        };
        let effect = entry.resolve_effect(context, 0)?;
        entry.has_random_recipients = effect.has_random_recipients;
        entry.has_nodes = match effect.fault.get_network_rule() {
            Some(NetworkRule { effect: NetworkEffect::Loss { parts_per_billion: 0 }, .. }) => false,
            Some(NetworkRule { node_groups: Some(groups), .. }) if !entry.timing.is_per_slot => {
                groups.iter().any(|group| *group != groups[0])
            }
            _ => effect.nodes.as_ref().is_none_or(|nodes| !nodes.is_empty()),
        };
        entry.check_later_draws(context)?;
        Ok((entry, effect))
    }

    /// How far a random group overlaps a later region or class decides how many nodes are left for a third group.
    fn check_later_draws(&self, context: &FaultContext) -> SettingResult {
        let mut groups = self.settings.groups.iter().flatten();
        if groups.any(NodeGroup::is_random) && groups.any(NodeGroup::has_label) && groups.next().is_some() {
            let mut last_repetition = 0;
            for slot in self.timing.iter_scheduled_slots() {
                let repetition = self.timing.get_repetition(slot.0);
                if std::mem::replace(&mut last_repetition, repetition) != repetition {
                    self.resolve_effect(context, self.get_draw_index(slot)).map_err(|error| SettingError {
                        message: format!("{} in slot {slot}", error.message),
                        ..error
                    })?;
                }
            }
        }
        Ok(())
    }

    /// Returns the part of `slot` in which the fault applies.
    pub fn get_active_times(&self, slot: Slot) -> Option<Range<ProtocolTime>> {
        match self.scope {
            Scope::Builder | Scope::Validator | Scope::Coalition => self.timing.get_slot_times(slot),
            Scope::Node | Scope::Network => self.timing.get_window_times(slot),
        }
    }

    /// Returns whether the fault's own seed selects its nodes or recipients. It does not select the members of a coalition.
    pub fn has_random_nodes(&self) -> bool {
        let FaultSettings { validators, builders, groups, .. } = &*self.settings;
        let has_random_selection =
            NodeGroup::new(validators, builders).is_random() || groups.iter().flatten().any(NodeGroup::is_random);
        self.has_random_recipients || (self.scope != Scope::Coalition && has_random_selection)
    }

    /// Returns the counter from which the fault's nodes in `slot` are drawn.
    pub fn get_draw_index(&self, slot: Slot) -> u64 {
        if self.is_resolved_per_slot() {
            slot.0
        } else if self.is_redrawn {
            self.timing.get_repetition(slot.0)
        } else {
            0
        }
    }

    fn is_resolved_per_slot(&self) -> bool {
        self.timing.is_per_slot || self.kind.get_definition().varies_by_slot
    }

    /// `draw_index` is a result of [`Self::get_draw_index`].
    pub fn resolve_effect(&self, context: &FaultContext, draw_index: u64) -> SettingResult<Effect> {
        let (settings, timing, config) = (&*self.settings, &self.timing, &*context.config);
        let slot = Slot(if self.is_resolved_per_slot() { draw_index } else { 0 });
        let resolver = Resolver {
            context,
            config,
            median_cost: self.median_cost,
            seed: timing.seed,
            consecutive_slot_count: match self.kind.get_definition().varies_by_slot {
                true => timing.count_consecutive_slots(slot).max(1),
                false => 1,
            },
            inherited_clock_offset: match self.inherited_clock_offset != 0 && timing.has_window_across_fork(slot) {
                true => self.inherited_clock_offset,
                false => 0,
            },
            has_random_recipients: false.into(),
            kind_name: self.kind.into(),
            parameters: &settings.parameters.0,
            nodes: NodeGroup::new(&settings.validators, &settings.builders),
            groups: settings.groups.as_deref(),
            is_one_way: settings.one_way.unwrap_or(false),
            scope: SelectionScope { config, labels: &context.labels, slot: Some(slot) },
            repetition: if self.is_resolved_per_slot() { timing.get_repetition(draw_index) } else { draw_index },
        };
        let fault = self.kind.resolve_fault(&resolver)?;
        let seed = match self.scope {
            Scope::Builder => settings.builders.as_ref().map(|_| timing.seed),
            Scope::Validator => {
                Some(resolver.require_key("validators", settings.validators.as_ref().map(|_| timing.seed))?)
            }
            Scope::Node => Some(resolver.derive_repetition_seed()),
            Scope::Network | Scope::Coalition => None,
        };
        let members = fault.get_coalition().map(|coalition| coalition.members.clone());
        let nodes = seed.map(|seed| resolver.select_nodes(seed)).transpose()?.or(members);
        Ok(Effect { fault, nodes, has_random_recipients: resolver.has_random_recipients.get() })
    }

    /// Returns whether `earlier` has the same kind, first slot and selection of nodes.
    pub fn is_version_of(&self, earlier: &FaultEntry) -> bool {
        let get_key = |FaultEntry { kind, settings, .. }: &FaultEntry| {
            let first_slot = settings.slots.as_ref().map(|slots| slots.get_first());
            (*kind, first_slot, settings.validators.clone(), settings.builders.clone(), settings.groups.clone())
        };
        get_key(self) == get_key(earlier)
    }

    /// Returns whether a fork leaves `earlier` as it is, by listing this fault.
    pub fn is_continuation_of(&self, earlier: &FaultEntry) -> bool {
        (&self.settings, self.timing.seed) == (&earlier.settings, earlier.timing.seed)
            && earlier.timing.configured_slots.end == u64::MAX
            && (self.kind != FaultKind::ProverKiller || self.median_cost == earlier.median_cost)
    }
}
