//! The faults of a run, and the queries that engines and wrappers make.

use super::entry::{Effect, FaultEntry};
use super::resolver::FaultContext;
use super::slot_cache::{Occurrence, ResolvedSlot, SlotCache};
use super::{FaultChange, FaultCommand, FaultSettings, LocalFaults, NodeCondition};
use crate::{ActiveFaults, FaultKind, fault::Scope};
use slotsim_link::{NetworkConditions, NetworkRule, Topology};
use slotsim_types::{Bitmap, Config, NodeId, ProtocolTime, Slot, derive_random};
use slotsim_values::error::{ScenarioError, SettingError, SettingResult};
use slotsim_values::selection::{IndexRanges, NodeLabels};
use std::collections::{BTreeSet, HashMap};
use std::{iter, ops::Range, sync::Arc};

/// The most faults in a schedule, injected ones included.
const MAX_FAULT_COUNT: usize = 10_000;

/// An immutable schedule. All times are true times, and every fault ends with the scenario's last slot.
#[derive(Debug)]
pub struct FaultSchedule {
    pub(super) context: FaultContext,
    /// Commands only append to this list.
    pub(super) faults: Vec<FaultEntry>,
    kinds: BTreeSet<FaultKind>,
    /// The validators whose wrappers have a fault in any slot, and those of them that count as Byzantine.
    faulty_validators: Bitmap,
    byzantine_validators: Bitmap,
    cache: SlotCache,
}

impl FaultSchedule {
    /// The entries of `faults` must have passed [`FaultSettings::normalize_parameters`].
    pub fn new(
        faults: &[FaultSettings],
        slot_count: u64,
        config: Arc<Config>,
        topology: Arc<Topology>,
        labels: NodeLabels,
        median_cost: f64,
    ) -> SettingResult<FaultSchedule> {
        check_fault_count(faults.len())?;
        let mut schedule = FaultSchedule {
            context: FaultContext { config, topology, labels: Arc::new(labels), slot_count, median_cost },
            faults: Vec::with_capacity(faults.len()),
            kinds: BTreeSet::new(),
            faulty_validators: Bitmap::default(),
            byzantine_validators: Bitmap::default(),
            cache: SlotCache::default(),
        };
        // A fault's draws depend on its kind and first slot, not on its index, so that adding or removing another
        // fault leaves them unchanged.
        let mut ordinals = HashMap::new();
        for (index, fault) in faults.iter().enumerate() {
            let first_slot = fault.slots.as_ref().map_or(1, IndexRanges::get_first);
            let ordinal = ordinals.entry((fault.kind, first_slot)).and_modify(|ordinal| *ordinal += 1).or_insert(0);
            let seed = derive_random(schedule.context.config.seed, fault.kind.into(), &[first_slot, *ordinal]);
            schedule
                .add_fault(fault, seed, ProtocolTime::ZERO)
                .map_err(|error| error.prefix_key(format!("faults.{index}")))?;
        }
        Ok(schedule)
    }

    fn add_fault(&mut self, settings: &FaultSettings, seed: u64, injected_at: ProtocolTime) -> SettingResult {
        let (fault, effect) = FaultEntry::new(settings, &self.context, seed, injected_at)?;
        if let Some(selection) = settings.validators.as_ref().filter(|_| fault.scope.includes(Scope::Validator)) {
            let config = &self.context.config;
            let validators: Bitmap = match selection.is_proposer() {
                true => fault.timing.iter_slots().filter_map(|slot| selection.find_proposer(config, slot)).collect(),
                false => effect.iter_selected_nodes().filter(|&node| config.is_validator(node)).collect(),
            };
            self.faulty_validators.union_with(&validators);
            if effect.fault.is_byzantine() {
                self.byzantine_validators.union_with(&validators);
            }
        }
        self.kinds.insert(fault.kind);
        self.faults.push(fault);
        Ok(())
    }

    /// Returns the schedule after `command`. It equals this one at all times before `command.time`.
    pub fn apply_command(&self, command: &FaultCommand) -> Result<FaultSchedule, ScenarioError> {
        let mut schedule = FaultSchedule {
            context: self.context.clone(),
            faults: self.faults.clone(),
            kinds: self.kinds.clone(),
            faulty_validators: self.faulty_validators.clone(),
            byzantine_validators: self.byzantine_validators.clone(),
            cache: SlotCache::default(),
        };
        schedule.change_faults(command).map_err(|error| error.locate_at("fault", None))?;
        Ok(schedule)
    }

    fn change_faults(&mut self, command: &FaultCommand) -> SettingResult {
        match &command.change {
            FaultChange::Add(settings) => {
                check_fault_count(self.faults.len() + 1)?;
                let seed = derive_random(self.context.config.seed, "injected-fault", &[self.faults.len() as u64]);
                let mut settings = settings.clone();
                settings.normalize_parameters()?;
                self.add_fault(&settings, seed, command.time)
            }
            FaultChange::End(kind) => {
                let is_selected = |fault: &FaultEntry| fault.kind == *kind && fault.timing.is_in_progress(command.time);
                if !self.faults.iter().any(is_selected) {
                    return Err(SettingError::new("", format!("no `{kind}` fault is in progress")));
                }
                for fault in self.faults.iter_mut().filter(|fault| is_selected(fault)) {
                    fault.timing.lifetime.end = command.time;
                }
                Ok(())
            }
        }
    }

    /// Returns the faults of the block that `builder` bids for `slot`. They take effect if the bid wins.
    pub fn get_builder_faults(&self, slot: Slot, builder: NodeId) -> ActiveFaults {
        let resolved = self.resolve_slot(slot);
        let effects = self.iter_effects(&resolved, Scope::Builder).filter(|effect| effect.applies_to(builder));
        ActiveFaults(effects.map(|effect| effect.fault.clone()).collect())
    }

    pub fn get_validator_faults(&self, slot: Slot, validator: NodeId) -> ActiveFaults {
        if !self.faulty_validators.contains(validator) {
            return ActiveFaults::default();
        }
        let resolved = self.resolve_slot(slot);
        resolved.validator_faults.get_or_init(|| self.list_validator_faults(&resolved))[validator.as_usize()].clone()
    }

    pub(crate) fn get_node_faults(&self, slot: Slot, node: NodeId) -> ActiveFaults {
        match self.context.config.is_builder(node) {
            true => self.get_builder_faults(slot, node),
            false => self.get_validator_faults(slot, node),
        }
    }

    /// Returns whether a coalition has chosen `builder` to win `slot`.
    pub fn is_chosen_winner(&self, slot: Slot, builder: NodeId) -> bool {
        let (config, faults) = (&self.context.config, self.get_builder_faults(slot, builder));
        faults.0.iter().any(|fault| fault.acts_in(config, slot) && fault.choose_winner(config, slot) == Some(builder))
    }

    fn list_validator_faults(&self, resolved: &ResolvedSlot) -> Vec<ActiveFaults> {
        let mut results = vec![ActiveFaults::default(); self.context.config.validator_count as usize];
        for effect in self.iter_effects(resolved, Scope::Validator) {
            for validator in effect.iter_selected_nodes().filter(|&node| self.context.config.is_validator(node)) {
                results[validator.as_usize()].0.push(effect.fault.clone());
            }
        }
        results
    }

    pub(crate) fn get_config(&self) -> &Config {
        &self.context.config
    }

    /// Returns whether the schedule has a fault of `kind`, in any slot.
    pub fn has_fault(&self, kind: FaultKind) -> bool {
        self.kinds.contains(&kind)
    }

    /// Yields the kinds of the schedule that the wrapper of `node` may have to carry out.
    pub(crate) fn iter_wrapper_kinds(&self, node: NodeId) -> impl Iterator<Item = FaultKind> {
        let scope = if self.context.config.is_builder(node) { Scope::Builder } else { Scope::Validator };
        self.kinds.iter().copied().filter(move |kind| kind.get_definition().scope.includes(scope))
    }

    /// Returns whether `node` needs its wrapper, provided that no fault is injected later. The wrapper of every validator
    /// joins the parts of a `split-view` proof.
    pub fn needs_wrapper(&self, node: NodeId) -> bool {
        self.context.config.is_builder(node)
            || self.faulty_validators.contains(node)
            || self.has_fault(FaultKind::SplitView)
    }

    /// Returns whether `node` counts as Byzantine in any slot.
    pub fn is_byzantine_validator(&self, node: NodeId) -> bool {
        self.byzantine_validators.contains(node)
    }

    /// Returns the faults that the process of `node` applies to itself at `time`.
    pub fn get_local_faults(&self, node: NodeId, time: ProtocolTime) -> LocalFaults {
        let mut condition = NodeCondition::default();
        for occurrence in self.list_occurrences(Scope::Node, time) {
            // Their nodes need not be drawn.
            if matches!(self.faults[occurrence.fault_index].kind, FaultKind::Crash | FaultKind::Pause) {
                continue;
            }
            let effect = self.get_effect(&occurrence);
            if effect.applies_to(node) {
                effect.fault.change_node_condition(&mut condition, 1);
            }
        }
        let NodeCondition { clock_offset, disk_full_count, disk_delay, .. } = condition;
        LocalFaults { clock_offset, is_disk_full: disk_full_count > 0, disk_delay }
    }

    /// Returns the conditions for a message sent at `time`. [`super::IntervalCache`] makes repeated queries cheap.
    pub fn get_network_conditions(&self, time: ProtocolTime) -> NetworkConditions {
        let resolved = self.resolve_slot(self.context.config.get_slot_at(time));
        let unpartitioned_nodes =
            self.iter_effects(&resolved, Scope::Coalition).flat_map(Effect::iter_selected_nodes).collect();
        NetworkConditions {
            rules: self.list_network_rules(time..time + 1),
            unpartitioned_nodes,
            limited_topology: self.limit_topology(time),
        }
    }

    fn limit_topology(&self, time: ProtocolTime) -> Option<Arc<Topology>> {
        // Otherwise every process would draw the nodes of each crash.
        self.has_fault(FaultKind::Bandwidth).then_some(())?;
        let mut topology = None;
        for occurrence in self.list_occurrences(Scope::Node, time) {
            let effect = self.get_effect(&occurrence);
            if let Some(limit) = effect.fault.get_rate_limit() {
                let topology = topology.get_or_insert_with(|| Topology::clone(&self.context.topology));
                effect.iter_selected_nodes().for_each(|node| topology.limit_rates(node, limit));
            }
        }
        topology.map(Arc::new)
    }

    /// Returns the rules that apply at any of `times`, each once.
    pub fn list_network_rules(&self, times: Range<ProtocolTime>) -> Vec<NetworkRule> {
        let mut occurrences: Vec<Occurrence> =
            self.iter_change_times(times).flat_map(|time| self.list_occurrences(Scope::Network, time)).collect();
        occurrences.sort_by_key(Occurrence::get_key);
        occurrences.dedup_by_key(|occurrence| occurrence.get_key());
        let get_rule = |occurrence| self.get_effect(occurrence).fault.get_network_rule().cloned();
        occurrences.iter().filter_map(get_rule).collect()
    }

    /// Yields the start of `times`, and each later one of them at which a fault may start or end.
    pub fn iter_change_times(&self, times: Range<ProtocolTime>) -> impl Iterator<Item = ProtocolTime> {
        iter::successors(Some(times.start), |time| self.find_next_change_time(*time))
            .take_while(move |time| *time < times.end)
    }

    /// Returns the first time after `time` at which a fault may start or end.
    pub(super) fn find_next_change_time(&self, time: ProtocolTime) -> Option<ProtocolTime> {
        let is_in_run = self.context.config.get_slot_at(time).0 <= self.context.slot_count;
        is_in_run.then(|| self.get_constant_times(time).end)
    }

    /// Returns an interval around `time`, within its slot, in which no fault starts or ends.
    pub(super) fn get_constant_times(&self, time: ProtocolTime) -> Range<ProtocolTime> {
        let change_times = &self.resolve_slot(self.context.config.get_slot_at(time)).change_times;
        let index = change_times.partition_point(|change_time| *change_time <= time);
        let start = index.checked_sub(1).map_or(ProtocolTime::MIN, |index| change_times[index]);
        start..change_times.get(index).copied().unwrap_or(ProtocolTime::MAX)
    }

    /// Returns the occurrences with `scope` that apply at `time`.
    pub(super) fn list_occurrences(&self, scope: Scope, time: ProtocolTime) -> Vec<Occurrence> {
        let resolved = self.resolve_slot(self.context.config.get_slot_at(time));
        let occurrences = self.iter_occurrences(&resolved, scope);
        occurrences.filter(|occurrence| occurrence.times.contains(&time)).cloned().collect()
    }

    pub(super) fn get_effect<'a>(&self, occurrence: &'a Occurrence) -> &'a Effect {
        occurrence.get_effect(&self.faults, &self.context)
    }

    fn iter_occurrences<'a>(
        &'a self,
        resolved: &'a ResolvedSlot,
        scope: Scope,
    ) -> impl Iterator<Item = &'a Occurrence> {
        resolved.occurrences.iter().filter(move |occurrence| self.faults[occurrence.fault_index].scope.includes(scope))
    }

    /// Leaves out the coalitions that wait for their proposer.
    pub(super) fn iter_acting_occurrences<'a>(
        &'a self,
        resolved: &'a ResolvedSlot,
    ) -> impl Iterator<Item = &'a Occurrence> {
        resolved.occurrences.iter().filter(|occurrence| {
            self.faults[occurrence.fault_index].scope != Scope::Coalition
                || self.get_effect(occurrence).fault.acts_in(&self.context.config, resolved.slot)
        })
    }

    fn iter_effects<'a>(&'a self, resolved: &'a ResolvedSlot, scope: Scope) -> impl Iterator<Item = &'a Effect> {
        self.iter_occurrences(resolved, scope).map(|occurrence| self.get_effect(occurrence))
    }

    pub(super) fn resolve_slot(&self, slot: Slot) -> Arc<ResolvedSlot> {
        self.cache.resolve_slot(slot, &self.faults, &self.context)
    }

    /// Returns the kinds of the faults injected in `slot`, sorted and without duplicates. `builder` is the builder of
    /// the slot's block; without one, builder faults that select particular builders are left out.
    pub fn list_slot_faults(&self, slot: Slot, builder: Option<NodeId>) -> Vec<FaultKind> {
        let get_kind = |occurrence: &Occurrence| {
            let fault = &self.faults[occurrence.fault_index];
            if fault.scope == Scope::Builder
                && let Some(builders) = &self.get_effect(occurrence).nodes
            {
                return builder.filter(|builder| builders.contains(*builder)).map(|_| fault.kind);
            }
            Some(fault.kind)
        };
        self.iter_acting_occurrences(&self.resolve_slot(slot))
            .filter_map(get_kind)
            .collect::<BTreeSet<_>>()
            .into_iter()
            .collect()
    }

    /// Returns [`FaultSchedule::list_slot_faults`] as text such as `split-view+crash`; empty for a fault-free slot.
    pub fn get_slot_label(&self, slot: Slot, builder: Option<NodeId>) -> String {
        self.list_slot_faults(slot, builder).into_iter().map(<&str>::from).collect::<Vec<_>>().join("+")
    }
}

fn check_fault_count(fault_count: usize) -> SettingResult {
    if fault_count > MAX_FAULT_COUNT {
        return Err(SettingError::new("faults", format!("{fault_count} faults exceed the limit of {MAX_FAULT_COUNT}")));
    }
    Ok(())
}
