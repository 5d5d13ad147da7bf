//! The faults of a run, indexed for the queries that engines and wrappers make.

use super::fault::{BuilderFault, Effect, Fault, FaultContext, find_window};
use super::node_actions::list_node_actions;
use super::{BuilderFaults, FaultChange, FaultCommand, FaultKind, FaultSettings, TimedNodeAction, ValidatorFaults};
use crate::distribution::convert_to_uniform;
use crate::error::{SettingError, SettingResult};
use crate::{IndexRanges, ScenarioError, Settings};
use slotsim_link::NetworkConditions;
use slotsim_types::{Config, Nanos, NodeId, Slot, derive_random};
use std::{collections::BTreeSet, sync::Arc};

/// The most faults in a schedule, injected ones included.
const MAX_FAULT_COUNT: usize = 10_000;

/// An immutable schedule. All times are true times, and every fault ends with the scenario's last slot.
#[derive(Clone, Debug)]
pub struct FaultSchedule {
    context: FaultContext,
    faults: Vec<Fault>,
    node_actions: Vec<TimedNodeAction>,
    /// Each entry holds from its time until the next entry. The first time is `Nanos::MIN`.
    network_timeline: Vec<(Nanos, NetworkConditions)>,
}

impl FaultSchedule {
    pub(crate) fn new(settings: &Settings, config: Arc<Config>) -> SettingResult<FaultSchedule> {
        check_fault_count(settings.faults.len())?;
        let median_cost = settings.prover.cost.to_durations(config.timing.slot_duration).compute_median();
        let context = FaultContext { config, slot_count: settings.slots, median_cost };
        // A fault's draws depend on its kind and first slot, not on its index, so that adding or removing another
        // fault leaves them unchanged.
        let get_identity = |fault: &FaultSettings| (fault.kind, fault.slots.as_ref().map_or(1, IndexRanges::get_first));
        let mut faults = Vec::new();
        for (index, fault) in settings.faults.iter().enumerate() {
            let (kind, first_slot) = get_identity(fault);
            let ordinal =
                settings.faults[..index].iter().filter(|other| get_identity(other) == (kind, first_slot)).count();
            let seed = derive_random(settings.seed, kind.into(), &[first_slot, ordinal as u64]);
            faults.push(
                Fault::new(fault, &context, seed, 0).map_err(|error| error.prefix_key(format!("faults.{index}")))?,
            );
        }
        Ok(FaultSchedule::from_faults(context, faults))
    }

    fn from_faults(context: FaultContext, faults: Vec<Fault>) -> FaultSchedule {
        let node_actions = list_node_actions(&faults);
        FaultSchedule { node_actions, network_timeline: build_network_timeline(&faults), context, faults }
    }

    /// Returns the schedule after `command`. It equals this one at all times before `command.time`.
    pub fn apply_command(&self, command: &FaultCommand) -> Result<FaultSchedule, ScenarioError> {
        let faults = self.change_faults(command).map_err(|error| error.locate_at("fault", None))?;
        Ok(FaultSchedule::from_faults(self.context.clone(), faults))
    }

    fn change_faults(&self, command: &FaultCommand) -> SettingResult<Vec<Fault>> {
        let mut faults = self.faults.clone();
        match &command.change {
            FaultChange::Add(settings) => {
                check_fault_count(faults.len() + 1)?;
                let seed = derive_random(self.context.config.seed, "injected-fault", &[faults.len() as u64]);
                faults.push(Fault::new(settings, &self.context, seed, command.time)?);
            }
            FaultChange::End(kind) => {
                let is_selected = |fault: &Fault| fault.kind == *kind && fault.timing.is_in_progress(command.time);
                if !faults.iter().any(is_selected) {
                    return Err(SettingError::new("", format!("no `{kind}` fault is in progress")));
                }
                faults.iter_mut().filter(|fault| is_selected(fault)).for_each(|fault| fault.end_at(command.time));
            }
        }
        Ok(faults)
    }

    /// Returns the faults of the block that `builder` bids for `slot`. They take effect if the bid wins.
    pub fn get_builder_faults(&self, slot: Slot, builder: NodeId) -> BuilderFaults {
        let mut result = BuilderFaults::default();
        for Fault { timing, effect, .. } in &self.faults {
            let Effect::Builder { builders, fault } = effect else { continue };
            if !timing.applies_in_slot(slot) || builders.as_ref().is_some_and(|builders| !builders.contains(builder)) {
                continue;
            }
            match fault {
                BuilderFault::Slow { factor } => result.proving_time_factor = Some(*factor),
                BuilderFault::ProverKiller { cost, spread } => {
                    let deviation = convert_to_uniform(derive_random(timing.seed, "cost", &[slot.0]));
                    result.proving_cost = Some((cost * (1.0 + spread * deviation)) as Nanos);
                }
                BuilderFault::Vanish(point) => result.vanish = Some(*point),
                BuilderFault::WithholdPayload(withholding) => result.withhold_payload = Some(withholding.clone()),
                BuilderFault::WithholdProof(withholding) => result.withhold_proof = Some(withholding.clone()),
                BuilderFault::SplitView(split_view) => result.split_view = Some(split_view.clone()),
                BuilderFault::InvalidProof => result.invalid_proof = true,
                BuilderFault::ReplayProof => result.replay_proof = true,
                BuilderFault::OmitProof => result.omit_proof = true,
            }
        }
        result
    }

    pub fn get_validator_faults(&self, slot: Slot, validator: NodeId) -> ValidatorFaults {
        let mut result = ValidatorFaults::default();
        for fault in self.iter_validator_faults(validator).filter(|fault| fault.timing.applies_in_slot(slot)) {
            result.equivocate |= fault.kind == FaultKind::Equivocate;
            result.false_observation |= fault.kind == FaultKind::FalseObservation;
            result.false_sync |= fault.kind == FaultKind::FalseSync;
            result.invalid_signature |= fault.kind == FaultKind::InvalidSignature;
        }
        result
    }

    /// Returns whether any validator fault, in any slot, selects `node`.
    pub fn is_byzantine_validator(&self, node: NodeId) -> bool {
        self.iter_validator_faults(node).next().is_some()
    }

    fn iter_validator_faults(&self, node: NodeId) -> impl Iterator<Item = &Fault> {
        self.faults
            .iter()
            .filter(move |fault| matches!(&fault.effect, Effect::Validator { validators } if validators.contains(node)))
    }

    /// Returns every node action, ordered by time. Simultaneous actions on one node must be applied in this order.
    pub fn get_node_actions(&self) -> &[TimedNodeAction] {
        &self.node_actions
    }

    /// Returns the node actions later than `time`. A time, unlike an index, stays a valid cursor across commands.
    pub fn get_node_actions_after(&self, time: Nanos) -> &[TimedNodeAction] {
        &self.node_actions[self.node_actions.partition_point(|action| action.time <= time)..]
    }

    /// Returns the conditions for a message sent at `time`.
    #[inline]
    pub fn get_network_conditions(&self, time: Nanos) -> &NetworkConditions {
        &self.network_timeline[self.network_timeline.partition_point(|(start, _)| *start <= time) - 1].1
    }

    /// Returns the kinds of the faults injected in `slot`, sorted and without duplicates. `builder` is the builder of
    /// the slot's block; without one, builder faults that select particular builders are left out.
    pub fn list_slot_faults(&self, slot: Slot, builder: Option<NodeId>) -> Vec<FaultKind> {
        let config = &self.context.config;
        let slot_times = || config.get_slot_start(slot)..config.get_slot_start(slot + 1);
        let faults = self.faults.iter().filter(|fault| match &fault.effect {
            Effect::Builder { builders: Some(builders), .. } => {
                builder.is_some_and(|builder| builders.contains(builder)) && fault.timing.applies_in_slot(slot)
            }
            Effect::Builder { .. } | Effect::Validator { .. } => fault.timing.applies_in_slot(slot),
            Effect::Node { windows, .. } => find_window(windows, slot_times()).is_some(),
            Effect::Network { windows } => find_window(windows, slot_times()).is_some(),
        });
        faults.map(|fault| fault.kind).collect::<BTreeSet<_>>().into_iter().collect()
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

fn build_network_timeline(faults: &[Fault]) -> Vec<(Nanos, NetworkConditions)> {
    let window_lists: Vec<_> = faults
        .iter()
        .filter_map(|fault| match &fault.effect {
            Effect::Network { windows } => Some(windows),
            _ => None,
        })
        .collect();
    let boundaries = window_lists.iter().copied().flatten().flat_map(|(times, _)| [times.start, times.end]);
    let get_conditions = |time| NetworkConditions {
        rules: window_lists.iter().filter_map(|windows| find_window(windows, time..time + 1)).cloned().collect(),
    };
    let change_times: BTreeSet<Nanos> = boundaries.chain([Nanos::MIN]).collect();
    change_times.into_iter().map(|time| (time, get_conditions(time))).collect()
}
