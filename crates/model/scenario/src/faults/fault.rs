//! Validates one `[[faults]]` entry and resolves its defaults, nodes and times.

use super::node_actions::NodeFault;
use super::timing::FaultTiming;
use super::{CostBase, DiskMode, FaultKind, FaultSettings, SplitView, VanishPoint, Withholding};
use crate::settings::COST_RANGE;
use slotsim_link::{NetworkEffect, NetworkRule, Topology};
use slotsim_types::{Config, Nanos, Slot, derive_random};
use slotsim_values::error::{SettingError, SettingResult, check_range};
use slotsim_values::selection::{
    NodeGroup, NodeLabels, NodeOrder, NodeSelection, NodeSet, Recipients, SelectionScope, SelectionSize,
};
use slotsim_values::units::{Amount, Duration, Share, SlotTime};
use std::{ops::Range, ops::RangeInclusive, sync::Arc};

const DEFAULT_SLOW_FACTOR: f64 = 6.0;
const DEFAULT_COST_FACTOR: f64 = 5.0;
const FACTOR_RANGE: RangeInclusive<f64> = 0.001..=1000.0;

/// With the standard prover this gives costs of 860 to 894 ms, so proofs arrive within 50 ms of the 900 ms deadline.
const DEFAULT_COST_SPREAD: Share = Share::from_percent(4);

/// It exceeds the longest path of a proof in the `global` profile plus the clock skew.
const DEFAULT_SPLIT_MARGIN: SlotTime = SlotTime::from_percent(4);

const MAX_GROUP_COUNT: usize = u8::MAX as usize;

/// What resolving a fault needs from its scenario.
#[derive(Clone, Debug)]
pub(super) struct FaultContext {
    pub config: Arc<Config>,
    pub labels: Arc<NodeLabels>,
    pub slot_count: u64,
    pub median_cost: f64,
    pub scaled_real_world_slot: Duration,
    pub topology: Arc<Topology>,
    pub max_clock_skew: Nanos,
}

/// A validated entry. Its size does not depend on the number of nodes or occurrences.
#[derive(Clone, Debug)]
pub(super) struct Fault {
    pub kind: FaultKind,
    pub target: Target,
    pub timing: FaultTiming,
    settings: Arc<FaultSettings>,
    /// Whether each repetition selects its nodes anew.
    is_redrawn: bool,
    /// False for a selection such as `random:0` or a `loss` of 0%, with which the fault does nothing.
    pub has_nodes: bool,
    /// [`FaultContext::median_cost`] of the settings that list the fault, which a fork may change.
    median_cost: f64,
}

/// The variant of a fault's [`Effect`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Target {
    Builder,
    Validator,
    Node,
    Network,
}

/// What a fault does, and to which nodes.
#[derive(Clone, Debug)]
pub(super) enum Effect {
    /// `builders` is `None` for every builder.
    Builder {
        builders: Option<NodeSet>,
        fault: BuilderFault,
    },
    Validator {
        validators: NodeSet,
    },
    Node {
        nodes: NodeSet,
        fault: NodeFault,
    },
    Network(NetworkRule),
}

#[derive(Clone, Debug)]
pub(super) enum BuilderFault {
    Slow {
        factor: f64,
    },
    /// If `is_factor`, then `cost` multiplies the drawn cost.
    ProverKiller {
        cost: f64,
        spread: f64,
        is_factor: bool,
    },
    Vanish(VanishPoint),
    WithholdPayload(Withholding),
    WithholdProof(Withholding),
    SplitView(SplitView),
    InvalidProof,
    ReplayProof,
    BadEncoding,
    OmitProof,
    WithholdSnapshot {
        recipients: NodeSet,
    },
    FalseSnapshot,
}

impl Fault {
    /// Returns the fault with the effect of its first draw. `seed` decides the draws. `injected_at` is 0 for a fault of
    /// the scenario file.
    pub fn new(
        settings: &FaultSettings,
        context: &FaultContext,
        seed: u64,
        injected_at: Nanos,
    ) -> SettingResult<(Fault, Effect)> {
        settings.check_keys()?;
        let timing = FaultTiming::new(settings, &context.config, context.slot_count, seed, injected_at)?;
        let resolver = Resolver::new(settings, context, &timing, 0);
        let effect = resolver.resolve_effect(context.median_cost)?;
        let (target, is_redrawn) = match effect {
            Effect::Builder { .. } => (Target::Builder, false),
            Effect::Validator { .. } => (Target::Validator, false),
            Effect::Node { .. } => (Target::Node, NodeGroup::new(&settings.validators, &settings.builders).is_random()),
            Effect::Network(_) => (Target::Network, settings.groups.iter().flatten().any(NodeGroup::is_random)),
        };
        let has_nodes = match &effect {
            Effect::Validator { validators: nodes } | Effect::Node { nodes, .. } => !nodes.is_empty(),
            Effect::Network(NetworkRule { effect: NetworkEffect::Loss { parts_per_billion: 0 }, .. }) => false,
            Effect::Network(NetworkRule { node_groups: Some(groups), .. }) if !timing.is_per_slot => {
                groups.iter().any(|group| *group != groups[0])
            }
            _ => true,
        };
        let fault = Fault {
            kind: settings.kind,
            target,
            timing,
            settings: Arc::new(settings.clone()),
            is_redrawn,
            has_nodes,
            median_cost: context.median_cost,
        };
        fault.check_later_draws(context)?;
        Ok((fault, effect))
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
    pub fn get_active_times(&self, slot: Slot) -> Option<Range<Nanos>> {
        match self.target {
            Target::Builder | Target::Validator => self.timing.get_slot_times(slot),
            Target::Node | Target::Network => self.timing.get_window_times(slot),
        }
    }

    /// Returns the counter from which the fault's nodes in `slot` are drawn.
    pub fn get_draw_index(&self, slot: Slot) -> u64 {
        if self.timing.is_per_slot {
            slot.0
        } else if self.is_redrawn {
            self.timing.get_repetition(slot.0)
        } else {
            0
        }
    }

    pub fn resolve_effect(&self, context: &FaultContext, draw_index: u64) -> SettingResult<Effect> {
        let resolver = Resolver::new(&self.settings, context, &self.timing, draw_index);
        resolver.resolve_effect(self.median_cost)
    }

    /// Returns whether a fork leaves `earlier` as it is, by listing this fault.
    pub fn is_continuation_of(&self, earlier: &Fault) -> bool {
        (&self.settings, self.timing.seed) == (&earlier.settings, earlier.timing.seed)
            && earlier.timing.configured_slots.end == u64::MAX
            && (self.kind != FaultKind::ProverKiller || self.median_cost == earlier.median_cost)
    }
}

struct Resolver<'a> {
    scaled_real_world_slot: Duration,
    settings: &'a FaultSettings,
    config: &'a Config,
    timing: &'a FaultTiming,
    scope: SelectionScope<'a>,
    /// The index of the repetition by `every`.
    repetition: u64,
}

impl<'a> Resolver<'a> {
    /// `draw_index` is a result of [`Fault::get_draw_index`].
    fn new(settings: &'a FaultSettings, context: &'a FaultContext, timing: &'a FaultTiming, draw_index: u64) -> Self {
        let (config, slot) = (&*context.config, Some(Slot(if timing.is_per_slot { draw_index } else { 0 })));
        let repetition = if timing.is_per_slot { timing.get_repetition(draw_index) } else { draw_index };
        Resolver {
            scaled_real_world_slot: context.scaled_real_world_slot,
            settings,
            config,
            timing,
            scope: SelectionScope { config, labels: &context.labels, slot },
            repetition,
        }
    }

    fn resolve_effect(&self, median_cost: f64) -> SettingResult<Effect> {
        use FaultKind::*;
        let settings = self.settings;
        match settings.kind {
            SlowBuilder => {
                let factor = check_range("factor", settings.factor.unwrap_or(DEFAULT_SLOW_FACTOR), FACTOR_RANGE)?;
                self.resolve_builder_fault(BuilderFault::Slow { factor })
            }
            ProverKiller => self.resolve_builder_fault(self.resolve_prover_killer(median_cost)?),
            Vanish => self.resolve_builder_fault(BuilderFault::Vanish(settings.after.unwrap_or(VanishPoint::Bid))),
            WithholdPayload => self.resolve_builder_fault(BuilderFault::WithholdPayload(self.resolve_withholding()?)),
            WithholdProof => self.resolve_builder_fault(BuilderFault::WithholdProof(self.resolve_withholding()?)),
            SplitView => self.resolve_builder_fault(BuilderFault::SplitView(self.resolve_split_view()?)),
            InvalidProof => self.resolve_builder_fault(BuilderFault::InvalidProof),
            ReplayProof => self.resolve_builder_fault(BuilderFault::ReplayProof),
            BadEncoding => self.resolve_builder_fault(BuilderFault::BadEncoding),
            OmitProof => self.resolve_builder_fault(BuilderFault::OmitProof),
            WithholdSnapshot => self.resolve_builder_fault(BuilderFault::WithholdSnapshot {
                recipients: self.select_recipients(Share::ZERO)?,
            }),
            FalseSnapshot => self.resolve_builder_fault(BuilderFault::FalseSnapshot),
            Equivocate | FalseObservation | FalseSync | InvalidSignature => {
                self.require_key("validators", &settings.validators)?;
                Ok(Effect::Validator { validators: self.select_nodes(self.timing.seed)? })
            }
            Crash => self.resolve_node_fault(NodeFault::Crash(settings.disk.unwrap_or(DiskMode::Keep))),
            Pause => self.resolve_node_fault(NodeFault::Pause),
            ClockOffset => self.resolve_node_fault(NodeFault::ClockOffset(self.resolve_time_amount()?)),
            DiskFull => self.resolve_node_fault(NodeFault::DiskFull),
            SlowDisk => self.resolve_node_fault(NodeFault::SlowDisk(self.resolve_delay_amount()?)),
            Partition => {
                self.require_key("groups", &settings.groups)?;
                self.resolve_network_fault(NetworkEffect::Partition)
            }
            Delay => self.resolve_network_fault(NetworkEffect::Delay(self.resolve_delay_amount()?)),
            Loss => {
                self.resolve_network_fault(NetworkEffect::Loss { parts_per_billion: self.resolve_loss()?.0 as u32 })
            }
        }
    }

    fn resolve_builder_fault(&self, fault: BuilderFault) -> SettingResult<Effect> {
        let builders = self.settings.builders.as_ref().map(|_| self.select_nodes(self.timing.seed)).transpose()?;
        Ok(Effect::Builder { builders, fault })
    }

    fn resolve_prover_killer(&self, median_cost: f64) -> SettingResult<BuilderFault> {
        let is_factor = self.settings.cost_base == Some(CostBase::Drawn);
        let (cost, default_spread) = match (self.settings.cost, self.settings.cost_factor) {
            (Some(_), Some(_)) => {
                return Err(SettingError::new("cost", "set either `cost` or `cost_factor`, not both"));
            }
            (Some(_), None) if self.settings.cost_base.is_some() => {
                return Err(SettingError::new("cost_base", "has no effect with `cost`; set `cost_factor` instead"));
            }
            (Some(cost), None) => {
                let cost = cost.to_physical_duration(self.config.timing.slot_duration, self.scaled_real_world_slot);
                (check_range("cost", cost, COST_RANGE)?.0 as f64, Share::ZERO)
            }
            (None, factor) => {
                let factor = check_range("cost_factor", factor.unwrap_or(DEFAULT_COST_FACTOR), FACTOR_RANGE)?;
                (if is_factor { factor } else { factor * median_cost }, DEFAULT_COST_SPREAD)
            }
        };
        let spread = check_range("spread", self.settings.spread.unwrap_or(default_spread), Share::ZERO..=Share::ONE)?;
        Ok(BuilderFault::ProverKiller { cost, spread: spread.as_f64(), is_factor })
    }

    fn resolve_withholding(&self) -> SettingResult<Withholding> {
        let release_at = self.settings.release_at.map(|time| self.resolve_delay("release_at", time)).transpose()?;
        Ok(Withholding { release_at, recipients: self.select_recipients(Share::ZERO)? })
    }

    fn resolve_split_view(&self) -> SettingResult<SplitView> {
        let deadline = self.config.timing.observation_deadline;
        let margin = self.resolve_delay("margin", self.settings.margin.unwrap_or(DEFAULT_SPLIT_MARGIN))?;
        Ok(SplitView {
            recipients: self.select_recipients(Share::from_percent(50))?,
            early_release_at: (deadline - margin).max(0),
            late_release_at: deadline + margin,
            // A recipient passes such a proof to its mesh at once (F6), so no common margin suits every latency.
            is_timed_per_recipient: self.settings.margin.is_none() && self.config.has_gossiped_proofs(),
        })
    }

    fn resolve_node_fault(&self, fault: NodeFault) -> SettingResult<Effect> {
        Ok(Effect::Node { nodes: self.select_nodes(self.derive_repetition_seed())?, fault })
    }

    fn resolve_network_fault(&self, effect: NetworkEffect) -> SettingResult<Effect> {
        let groups = self.settings.groups.as_deref();
        let one_way = self.settings.one_way.unwrap_or(false);
        if one_way && groups.is_none() {
            return Err(SettingError::new("one_way", "`one_way` needs `groups`"));
        }
        let node_groups = groups.map(|groups| self.assign_groups(groups)).transpose()?;
        Ok(Effect::Network(NetworkRule { effect, node_groups, one_way }))
    }

    /// Returns the group index of every node. Listed indices are assigned first, so that no draw can collide with
    /// them. Then each group selects among the nodes that are left. Last, a proposer moves to its group.
    fn assign_groups(&self, groups: &[NodeGroup]) -> SettingResult<Arc<[u8]>> {
        if !(1..=MAX_GROUP_COUNT).contains(&groups.len()) {
            return Err(SettingError::new(
                "groups",
                format!("found {} groups; expected 1 to {MAX_GROUP_COUNT}", groups.len()),
            ));
        }
        for (index, group) in groups.iter().enumerate() {
            group.check_rounding(self.scope).map_err(|error| error.prefix_key(format!("groups.{index}")))?;
        }
        let mut parts: Vec<(usize, NodeGroup)> = (groups.iter().enumerate())
            .flat_map(|(index, group)| group.split_by_role().into_iter().map(move |part| (index, part)))
            .collect();
        parts.sort_by_key(|(_, part)| (part.has_proposer(), !part.has_indices()));
        let mut node_groups = vec![groups.len() as u8; self.config.get_node_count()];
        let mut assigned = NodeSet::default();
        for (index, part) in parts {
            let members = part.select_nodes(self.scope, self.derive_repetition_seed(), &assigned);
            let members = members.map_err(|error| error.prefix_key(format!("groups.{index}")))?;
            members.iter().for_each(|node| node_groups[node.as_usize()] = index as u8);
            assigned = assigned.iter().chain(members.iter()).collect();
        }
        Ok(node_groups.into())
    }

    fn derive_repetition_seed(&self) -> u64 {
        derive_random(self.timing.seed, "repetition", &[self.repetition])
    }

    fn select_nodes(&self, seed: u64) -> SettingResult<NodeSet> {
        let group = NodeGroup::new(&self.settings.validators, &self.settings.builders);
        group.check_rounding(self.scope)?;
        group.select_nodes(self.scope, seed, &NodeSet::default())
    }

    fn select_recipients(&self, default_share: Share) -> SettingResult<NodeSet> {
        // A stored run of any format may have a share that selects no recipient.
        if let Some(Recipients(selection)) = self.settings.recipients.clone().filter(|_| self.scope.labels.is_new_run) {
            let group = NodeGroup { validators: Some(selection), builders: None };
            group.check_rounding(self.scope).map_err(|error| SettingError::new("recipients", error.message))?;
        }
        let default_recipients =
            Recipients(NodeSelection::Ranked(NodeOrder::Random, SelectionSize::Share(default_share)));
        self.settings.recipients.as_ref().unwrap_or(&default_recipients).select_validators(self.scope, self.timing.seed)
    }

    fn require_key<T>(&self, key: &str, value: &'a Option<T>) -> SettingResult<&'a T> {
        value.as_ref().ok_or_else(|| SettingError::new(key, format!("`{}` needs `{key}`", self.settings.kind)))
    }

    fn resolve_time_amount(&self) -> SettingResult<Nanos> {
        match self.require_key("amount", &self.settings.amount)? {
            Amount::Time(time) => Ok(time.to_duration(self.config.timing.slot_duration).0),
            number => {
                Err(SettingError::new("amount", format!("`{number}` has no unit; write, for example, \"{number}ms\"")))
            }
        }
    }

    fn resolve_delay_amount(&self) -> SettingResult<Nanos> {
        self.resolve_delay("amount", SlotTime::Duration(Duration(self.resolve_time_amount()?)))
    }

    /// Resolves a time that must not be negative.
    fn resolve_delay(&self, key: &str, time: SlotTime) -> SettingResult<Nanos> {
        match time.to_duration(self.config.timing.slot_duration).0 {
            delay @ 0.. => Ok(delay),
            _ => Err(SettingError::new(key, format!("{time} is negative"))),
        }
    }

    fn resolve_loss(&self) -> SettingResult<Share> {
        match *self.require_key("amount", &self.settings.amount)? {
            Amount::Number(share) | Amount::Time(SlotTime::Share(share)) => {
                check_range("amount", share, Share::ZERO..=Share::ONE)
            }
            duration => {
                Err(SettingError::new("amount", format!("`{duration}` is not a share of messages such as \"10%\"")))
            }
        }
    }
}
