//! The faults of a run, and the queries that engines and wrappers make.

use super::entry::{Effect, FaultEntry};
use super::fork_windows::inherit_from_replaced_faults;
use super::slot_cache::{Occurrence, ResolvedSlot, SlotCache};
use super::{FaultChange, FaultCommand, FaultSettings, LocalFaults};
use crate::{ActiveFaults, BuilderFaults, FaultContext, FaultKind, definition::Scope, node_condition::NodeCondition};
use slotsim_link::{NetworkConditions, NetworkEffect, NetworkRule, Topology};
use slotsim_types::{Bitmap, Config, Nanos, NodeId, ProtocolTime, Slot, derive_random};
use slotsim_values::error::{ScenarioError, SettingError, SettingResult};
use slotsim_values::selection::{IndexRanges, NodeLabels, NodeSet};
use std::collections::{BTreeSet, HashMap};
use std::{iter, ops::Range, sync::Arc};

/// The most faults in a schedule, injected ones included.
const MAX_FAULT_COUNT: usize = 10_000;

/// An immutable schedule. All times are true times, and every fault ends with the scenario's last slot.
#[derive(Clone, Debug)]
pub struct FaultSchedule {
    pub(super) context: FaultContext,
    /// Commands only append to this list.
    pub(super) faults: Vec<FaultEntry>,
    /// Seeds the next injected fault. A fork does not change it.
    injection_counter: u64,
    /// [`FaultContext::median_cost`] before the slot of each fork.
    earlier_median_costs: Vec<(Slot, f64)>,
    /// The validators whose wrappers have a fault in any slot, and those of them that count as Byzantine.
    faulty_validators: Bitmap,
    byzantine_validators: Bitmap,
    cache: SlotCache,
}

impl FaultSchedule {
    /// `earlier` is the schedule before the slot of a fork.
    pub fn new(
        faults: &[FaultSettings],
        context: FaultContext,
        earlier: Option<(Slot, &FaultSchedule)>,
    ) -> SettingResult<FaultSchedule> {
        check_fault_count(faults.len())?;
        let mut schedule = FaultSchedule {
            context,
            faults: Vec::with_capacity(faults.len()),
            injection_counter: faults.len() as u64,
            earlier_median_costs: Vec::new(),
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
        if let Some((slot, earlier)) = earlier {
            schedule.prepend_schedule(slot, earlier);
        }
        Ok(schedule)
    }

    /// Returns the seeds of the faults that select random nodes.
    pub fn iter_selection_seeds(&self) -> impl Iterator<Item = u64> {
        self.faults.iter().filter(|fault| fault.has_random_nodes()).map(|fault| fault.timing.seed)
    }

    /// Returns the kind of each fault that the fork at `slot` adds, and that ends before that slot.
    pub fn list_ended_new_faults(&self, slot: Slot) -> Vec<FaultKind> {
        let is_ended_and_new = |fault: &&FaultEntry| {
            fault.timing.configured_slots.start == slot.0
                && fault.timing.has_ended_before(slot)
                && !fault.is_replacement
        };
        self.faults.iter().filter(is_ended_and_new).map(|fault| fault.kind).collect()
    }

    /// Makes this schedule equal `earlier` before `slot`.
    fn prepend_schedule(&mut self, slot: Slot, earlier: &FaultSchedule) {
        let mut removed_faults = earlier.faults.clone();
        let mut changed_faults = Vec::new();
        for fault in &mut self.faults {
            if let Some(index) = removed_faults.iter().position(|earlier| fault.is_continuation_of(earlier)) {
                let FaultEntry { timing, inherited_clock_offset, is_replacement, .. } = removed_faults.remove(index);
                fault.timing.configured_slots.start = timing.configured_slots.start;
                fault.timing.min_window_slot = timing.min_window_slot;
                fault.inherited_clock_offset = inherited_clock_offset;
                fault.is_replacement = is_replacement;
            } else {
                fault.timing.configured_slots.start = slot.0;
                changed_faults.push(fault);
            }
        }
        inherit_from_replaced_faults(changed_faults, &removed_faults, slot, &self.context);
        for FaultEntry { timing, .. } in &mut removed_faults {
            timing.configured_slots.end = timing.configured_slots.end.min(slot.0).min(self.context.slot_count + 1);
        }
        self.faults.append(&mut removed_faults);
        self.injection_counter = earlier.injection_counter;
        self.earlier_median_costs =
            [&earlier.earlier_median_costs[..], &[(slot, earlier.context.median_cost)]].concat();
        self.faulty_validators.union_with(&earlier.faulty_validators);
        self.byzantine_validators.union_with(&earlier.byzantine_validators);
    }

    fn add_fault(&mut self, settings: &FaultSettings, seed: u64, injected_at: ProtocolTime) -> SettingResult {
        let mut context = self.context.clone();
        let injection_slot = context.config.get_slot_at(injected_at);
        if let Some(&(_, cost)) = self.earlier_median_costs.iter().find(|(fork_slot, _)| injection_slot < *fork_slot) {
            context.median_cost = cost;
        }
        let (fault, effect) = FaultEntry::new(settings, &context, seed, injected_at)?;
        if let Some(selection) = settings.validators.as_ref().filter(|_| fault.scope.includes(Scope::Validator)) {
            let config = &self.context.config;
            let validators: Bitmap = match selection.is_proposer() {
                true => fault.timing.iter_slots().filter_map(|slot| selection.find_proposer(config, slot)).collect(),
                false => effect.iter_selected_nodes().filter(|&node| config.is_validator(node)).collect(),
            };
            self.faulty_validators.union_with(&validators);
            if fault.kind.get_definition().is_byzantine {
                self.byzantine_validators.union_with(&validators);
            }
        }
        self.faults.push(fault);
        Ok(())
    }

    /// Returns the schedule after `command`. It equals this one at all times before `command.time`.
    pub fn apply_command(&self, command: &FaultCommand) -> Result<FaultSchedule, ScenarioError> {
        let mut schedule = self.clone();
        schedule.change_faults(command).map_err(|error| error.locate_at("fault", None))?;
        Ok(schedule)
    }

    /// Like [`FaultSchedule::apply_command`], but also refuses a fault that would never apply. Stored commands are
    /// replayed without this check.
    pub fn apply_new_command(&self, command: &FaultCommand) -> Result<FaultSchedule, ScenarioError> {
        let schedule = self.apply_command(command)?;
        if let FaultChange::Add(settings) = &command.change {
            // The scenario of a stored run may have a share that selects no node, but a new command may not.
            let labels = Arc::new(NodeLabels { is_new_run: true, ..NodeLabels::clone(&self.context.labels) });
            let seed = schedule.faults[self.faults.len()].timing.seed;
            FaultEntry::new(settings, &FaultContext { labels, ..self.context.clone() }, seed, command.time)
                .map_err(|error| error.locate_at("fault", None))?;
        }
        let slot = self.context.config.get_slot_at(command.time);
        if let Some(fault) = schedule.faults.get(self.faults.len())
            && fault.get_active_times(slot).is_none()
            && !fault.timing.overlaps(&(slot.0 + 1..u64::MAX))
        {
            let message = format!("the fault would arrive during its last slot, {slot}, too late to apply");
            return Err(SettingError::new("slots", message).locate_at("fault", None));
        }
        Ok(schedule)
    }

    fn change_faults(&mut self, command: &FaultCommand) -> SettingResult {
        match &command.change {
            FaultChange::Add(settings) => {
                check_fault_count(self.faults.len() + 1)?;
                let seed = derive_random(self.context.config.seed, "injected-fault", &[self.injection_counter]);
                self.injection_counter += 1;
                self.add_fault(settings, seed, command.time)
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
    pub fn get_builder_faults(&self, slot: Slot, builder: NodeId) -> BuilderFaults {
        let mut result = BuilderFaults::default();
        for (kind, effect) in self.iter_node_effects(&self.resolve_slot(slot), builder) {
            effect.fault.change_block(&mut result, slot);
            let coalition = effect.fault.get_coalition().filter(|_| effect.fault.outbids_others());
            let is_chosen = coalition.is_some_and(|it| it.choose_builder(self.get_config(), slot) == Some(builder));
            result.bids_whole_value |= is_chosen;
            result.has_secret_proof |= is_chosen && kind == FaultKind::SecretProof;
        }
        result
    }

    /// Returns the builders and the factor of each `slow-builder` fault of `slot`. `None` selects all builders.
    pub fn list_slowdowns(&self, slot: Slot) -> Vec<(Option<NodeSet>, f64)> {
        let get_slowdown = |(_, occurrence): (&FaultEntry, &Occurrence)| {
            let (effect, mut faults) = (self.get_effect(occurrence), BuilderFaults::default());
            effect.fault.change_block(&mut faults, slot);
            Some((effect.nodes.clone(), faults.proving_time_factor?))
        };
        let resolved = self.resolve_slot(slot);
        let occurrences = self.iter_occurrences(&resolved, Scope::Builder);
        occurrences.filter(|(fault, _)| fault.kind == FaultKind::SlowBuilder).filter_map(get_slowdown).collect()
    }

    /// Returns the faults that the wrapper of `node` carries out in `slot`.
    pub fn get_node_faults(&self, slot: Slot, node: NodeId) -> ActiveFaults {
        if !self.has_faulty_wrapper(node) {
            return ActiveFaults::default();
        }
        let resolved = self.resolve_slot(slot);
        ActiveFaults(self.iter_node_effects(&resolved, node).map(|(_, effect)| effect.fault.clone()).collect())
    }

    /// Returns whether `validator` may break a rule while its clock is in `slot`. A coalition also withholds in the next slot.
    pub fn has_byzantine_fault(&self, slot: Slot, validator: NodeId) -> bool {
        [slot, slot - 1].into_iter().any(|fault_slot| {
            self.iter_node_effects(&self.resolve_slot(fault_slot), validator).any(|(kind, _)| {
                let definition = kind.get_definition();
                definition.is_byzantine && (fault_slot == slot || definition.scope == Scope::Coalition)
            })
        })
    }

    /// Returns the strategies with which coalitions attack `slot`.
    pub fn get_coalition_attacks(&self, slot: Slot) -> ActiveFaults {
        let resolved = self.resolve_slot(slot);
        let attacks = self.iter_occurrences(&resolved, Scope::Coalition).filter(|(_, it)| self.is_acting(it, slot));
        ActiveFaults(attacks.map(|(_, occurrence)| self.get_effect(occurrence).fault.clone()).collect())
    }

    /// Returns false for a coalition that waits for its proposer.
    pub(super) fn is_acting(&self, occurrence: &Occurrence, slot: Slot) -> bool {
        self.faults[occurrence.fault_index].scope != Scope::Coalition
            || self
                .get_effect(occurrence)
                .fault
                .get_coalition()
                .is_some_and(|it| it.attacks_slot(self.get_config(), slot))
    }

    /// Returns the group of each node under the first partition that applies at the start of `slot`.
    pub(crate) fn find_partition_groups(&self, slot: Slot) -> Option<Arc<[u8]>> {
        let time = self.context.config.get_slot_start(slot);
        self.list_network_rules(time..time + 1)
            .into_iter()
            .find(|rule| rule.effect == NetworkEffect::Partition)?
            .node_groups
    }

    /// Returns the kinds whose layers need the inputs of `node` during `slot`.
    pub(crate) fn list_layer_kinds(&self, slot: Slot, node: NodeId) -> Vec<FaultKind> {
        let mut kinds = Vec::new();
        for fault_slot in [slot - 1, slot, slot + 1].into_iter().filter(|_| self.has_faulty_wrapper(node)) {
            for (kind, _) in self.iter_node_effects(&self.resolve_slot(fault_slot), node) {
                let definition = kind.get_definition();
                if definition.layer.is_some() && (fault_slot == slot || definition.reads_adjacent_slots) {
                    kinds.push(kind);
                }
            }
        }
        kinds
    }

    fn iter_node_effects<'a>(
        &'a self,
        resolved: &'a ResolvedSlot,
        node: NodeId,
    ) -> impl Iterator<Item = (FaultKind, &'a Effect)> {
        let scope = if self.context.config.is_builder(node) { Scope::Builder } else { Scope::Validator };
        let effects = self.iter_occurrences(resolved, scope).map(|(fault, it)| (fault.kind, self.get_effect(it)));
        effects.filter(move |(_, effect)| effect.applies_to(node))
    }

    fn has_faulty_wrapper(&self, node: NodeId) -> bool {
        self.context.config.is_builder(node) || self.faulty_validators.contains(node)
    }

    /// Returns whether `node` needs its wrapper, provided that no fault is injected later. The wrapper of every validator
    /// joins the parts of a `split-view` proof.
    pub fn needs_wrapper(&self, node: NodeId) -> bool {
        self.has_faulty_wrapper(node) || self.has_fault(FaultKind::SplitView)
    }

    pub(crate) fn get_config(&self) -> &Config {
        &self.context.config
    }

    /// Returns whether the schedule has a fault of `kind`, in any slot.
    pub fn has_fault(&self, kind: FaultKind) -> bool {
        self.faults.iter().any(|fault| fault.kind == kind)
    }

    pub fn has_only_builder_faults(&self) -> bool {
        self.faults.iter().all(|fault| fault.kind.get_definition().scope == Scope::Builder)
    }

    pub fn has_clock_fault(&self) -> bool {
        self.faults.iter().any(|fault| fault.kind.get_definition().changes_clock)
    }

    /// Returns an upper bound on how far the faults that start before `end_slot` put any clock ahead.
    pub fn get_clock_offset_bound(&self, end_slot: Slot) -> Nanos {
        let faults = self
            .faults
            .iter()
            .filter(|fault| fault.kind.get_definition().changes_clock && fault.timing.overlaps(&(0..end_slot.0)));
        faults.fold(0, |bound, fault| {
            let mut condition = NodeCondition::default();
            if let Ok(effect) = fault.resolve_effect(&self.context, 0) {
                effect.fault.change_node_condition(&mut condition, 1);
            }
            let is_drift = fault.kind.get_definition().varies_by_slot;
            let step_count = if is_drift { fault.timing.get_max_window_length(end_slot) } else { 1 };
            bound.saturating_add(condition.clock_offset.max(0) * step_count as Nanos)
        })
    }

    /// Returns whether any validator fault, in any slot, selects `node`.
    pub fn is_byzantine_validator(&self, node: NodeId) -> bool {
        self.byzantine_validators.contains(node)
    }

    /// Returns the faults that the process of `node` applies to itself at `time`.
    pub fn get_local_faults(&self, node: NodeId, time: ProtocolTime) -> LocalFaults {
        // The nodes of a crash or a pause need not be drawn.
        let NodeCondition { clock_offset, disk_full_count, disk_delay, .. } =
            self.get_node_condition(node, time, |kind| !matches!(kind, FaultKind::Crash | FaultKind::Pause));
        LocalFaults { clock_offset, is_disk_full: disk_full_count > 0, disk_delay }
    }

    /// Returns the combined effect on `node` at `time` of the node faults whose kinds satisfy `is_included`.
    pub(super) fn get_node_condition(
        &self,
        node: NodeId,
        time: ProtocolTime,
        is_included: impl Fn(FaultKind) -> bool,
    ) -> NodeCondition {
        let mut condition = NodeCondition::default();
        for occurrence in self.list_occurrences(Scope::Node, time) {
            if is_included(self.faults[occurrence.fault_index].kind) && self.get_effect(&occurrence).applies_to(node) {
                self.get_effect(&occurrence).fault.change_node_condition(&mut condition, 1);
            }
        }
        condition
    }

    /// Returns the conditions for a message sent at `time`. [`super::IntervalCache`] makes repeated queries cheap.
    pub fn get_network_conditions(&self, time: ProtocolTime) -> NetworkConditions {
        let resolved = self.resolve_slot(self.context.config.get_slot_at(time));
        let forks =
            self.iter_occurrences(&resolved, Scope::Coalition).filter(|(fault, _)| fault.kind == FaultKind::Fork);
        NetworkConditions {
            rules: self.list_network_rules(time..time + 1),
            unpartitioned_nodes: forks.flat_map(|(_, it)| self.get_effect(it).iter_selected_nodes()).collect(),
            limited_topology: self.limit_topology(time),
        }
    }

    /// Returns the bytes of data that the downlink of `node` can carry during `times`, or `None` if links are not modelled.
    pub fn compute_downlink_capacity(&self, node: NodeId, times: Range<ProtocolTime>) -> Option<u64> {
        const SAMPLE_BYTES: usize = 1 << 24;
        let change_times: Vec<_> = self.iter_change_times(times.clone()).chain([times.end]).collect();
        let compute_capacity = |[start, end]: &[ProtocolTime; 2]| {
            let limited_topology = self.limit_topology(*start);
            let topology = limited_topology.as_deref().unwrap_or(&self.context.topology);
            (*end - *start) as f64 * SAMPLE_BYTES as f64 / topology.get_download_time(node, SAMPLE_BYTES).max(1) as f64
        };
        let capacity: f64 = change_times.array_windows().map(compute_capacity).sum();
        (!self.context.topology.is_host_network()).then_some(capacity.round() as u64)
    }

    fn limit_topology(&self, time: ProtocolTime) -> Option<Arc<Topology>> {
        let mut topology = None;
        for occurrence in self.list_occurrences(Scope::Node, time) {
            // The nodes of other kinds need not be drawn.
            if self.faults[occurrence.fault_index].kind == FaultKind::Bandwidth {
                let (effect, topology) = (
                    self.get_effect(&occurrence),
                    topology.get_or_insert_with(|| Topology::clone(&self.context.topology)),
                );
                let limit = effect.fault.get_rate_limit()?;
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
        let occurrences = self.iter_occurrences(&resolved, scope).map(|(_, occurrence)| occurrence);
        occurrences.filter(|occurrence| occurrence.times.contains(&time)).cloned().collect()
    }

    pub(super) fn get_effect<'a>(&self, occurrence: &'a Occurrence) -> &'a Effect {
        occurrence.get_effect(&self.faults, &self.context)
    }

    fn iter_occurrences<'a>(
        &'a self,
        resolved: &'a ResolvedSlot,
        scope: Scope,
    ) -> impl Iterator<Item = (&'a FaultEntry, &'a Occurrence)> {
        let occurrences =
            resolved.occurrences.iter().map(|occurrence| (&self.faults[occurrence.fault_index], occurrence));
        occurrences.filter(move |(fault, _)| fault.scope.includes(scope))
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
            (fault.has_nodes && self.is_acting(occurrence, slot)).then_some(fault.kind)
        };
        self.resolve_slot(slot).occurrences.iter().filter_map(get_kind).collect::<BTreeSet<_>>().into_iter().collect()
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
