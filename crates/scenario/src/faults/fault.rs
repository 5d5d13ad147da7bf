//! Validates one `[[faults]]` entry and resolves its defaults, nodes and times.

use super::node_actions::NodeFault;
use super::timing::FaultTiming;
use super::{DiskMode, FaultKind, FaultSettings, SplitView, VanishPoint, Withholding};
use crate::error::{SettingError, SettingResult, check_range};
use crate::units::{Amount, Duration, Share, SlotTime};
use crate::workload::COST_RANGE;
use crate::{NodeGroup, NodeSelection, NodeSet, Recipients};
use slotsim_link::{NetworkEffect, NetworkRule};
use slotsim_types::{Config, Nanos, derive_random};
use std::{ops::Range, ops::RangeInclusive, sync::Arc};

const DEFAULT_SLOW_FACTOR: f64 = 6.0;
const DEFAULT_COST_FACTOR: f64 = 5.0;
const FACTOR_RANGE: RangeInclusive<f64> = 0.001..=1000.0;

/// With the standard prover this gives costs of 860 to 894 ms, so proofs arrive within 50 ms of the 900 ms deadline.
const DEFAULT_COST_SPREAD: Share = Share::from_percent(4);

/// It exceeds the longest path of a proof in the `global` profile plus the clock skew.
const DEFAULT_SPLIT_MARGIN: SlotTime = SlotTime::from_percent(4);

const MAX_GROUP_COUNT: usize = u8::MAX as usize;

/// Bounds the memory of one fault: its windows times the nodes that it stores for each.
const MAX_WINDOW_ENTRY_COUNT: usize = 10_000_000;

/// What resolving a fault needs from its scenario.
#[derive(Clone, Debug)]
pub(super) struct FaultContext {
    pub config: Arc<Config>,
    pub slot_count: u64,
    pub median_cost: f64,
}

#[derive(Clone, Debug)]
pub(super) struct Fault {
    pub kind: FaultKind,
    pub timing: FaultTiming,
    pub effect: Effect,
}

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
        fault: NodeFault,
        windows: Windows<NodeSet>,
    },
    Network {
        windows: Windows<NetworkRule>,
    },
}

/// Disjoint intervals in time order, each with the nodes or the rule that it applies to.
pub(super) type Windows<T> = Vec<(Range<Nanos>, T)>;

#[derive(Clone, Debug)]
pub(super) enum BuilderFault {
    Slow { factor: f64 },
    ProverKiller { cost: f64, spread: f64 },
    Vanish(VanishPoint),
    WithholdPayload(Withholding),
    WithholdProof(Withholding),
    SplitView(SplitView),
    InvalidProof,
    ReplayProof,
    OmitProof,
}

impl Fault {
    /// `seed` decides the fault's draws. `injected_at` is 0 for a fault of the scenario file.
    pub fn new(
        settings: &FaultSettings,
        context: &FaultContext,
        seed: u64,
        injected_at: Nanos,
    ) -> SettingResult<Fault> {
        settings.check_keys()?;
        let timing = FaultTiming::new(settings, &context.config, context.slot_count, seed, injected_at)?;
        let resolver = Resolver { settings, config: &context.config, timing: &timing };
        Ok(Fault { kind: settings.kind, effect: resolver.resolve_effect(context.median_cost)?, timing })
    }

    /// Ends the fault, with its later repetitions, at `time`.
    pub fn end_at(&mut self, time: Nanos) {
        self.timing.lifetime.end = time;
        match &mut self.effect {
            Effect::Node { windows, .. } => truncate_windows(windows, time),
            Effect::Network { windows } => truncate_windows(windows, time),
            Effect::Builder { .. } | Effect::Validator { .. } => {}
        }
    }
}

fn truncate_windows<T>(windows: &mut Windows<T>, end: Nanos) {
    windows.retain_mut(|(times, _)| {
        times.end = times.end.min(end);
        !times.is_empty()
    });
}

/// Returns the value of the first window that overlaps `times`.
pub(super) fn find_window<T>(windows: &Windows<T>, times: Range<Nanos>) -> Option<&T> {
    let (window_times, value) = windows.get(windows.partition_point(|(window, _)| window.end <= times.start))?;
    (window_times.start < times.end).then_some(value)
}

struct Resolver<'a> {
    settings: &'a FaultSettings,
    config: &'a Config,
    timing: &'a FaultTiming,
}

impl Resolver<'_> {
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
            OmitProof => self.resolve_builder_fault(BuilderFault::OmitProof),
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
        let (cost, default_spread) = match (self.settings.cost, self.settings.cost_factor) {
            (Some(_), Some(_)) => {
                return Err(SettingError::new("cost", "set either `cost` or `cost_factor`, not both"));
            }
            (Some(cost), None) => {
                let cost = cost.to_duration(self.config.timing.slot_duration);
                (check_range("cost", cost, COST_RANGE)?.0 as f64, Share::ZERO)
            }
            (None, factor) => {
                let factor = check_range("cost_factor", factor.unwrap_or(DEFAULT_COST_FACTOR), FACTOR_RANGE)?;
                (factor * median_cost, DEFAULT_COST_SPREAD)
            }
        };
        let spread = check_range("spread", self.settings.spread.unwrap_or(default_spread), Share::ZERO..=Share::ONE)?;
        Ok(BuilderFault::ProverKiller { cost, spread: spread.as_f64() })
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
        })
    }

    fn resolve_node_fault(&self, fault: NodeFault) -> SettingResult<Effect> {
        let is_random = NodeGroup::new(&self.settings.validators, &self.settings.builders).is_random();
        let entry_count = self.select_nodes(self.timing.seed)?.len();
        Ok(Effect::Node {
            fault,
            windows: self.resolve_windows(entry_count, is_random, |seed| self.select_nodes(seed))?,
        })
    }

    fn resolve_network_fault(&self, effect: NetworkEffect) -> SettingResult<Effect> {
        let groups = self.settings.groups.as_deref();
        let one_way = self.settings.one_way.unwrap_or(false);
        if one_way && groups.is_none() {
            return Err(SettingError::new("one_way", "`one_way` needs `groups`"));
        }
        let is_random = groups.into_iter().flatten().any(NodeGroup::is_random);
        let entry_count = if is_random { self.config.get_node_count() } else { 1 };
        let windows = self.resolve_windows(entry_count, is_random, |seed| {
            let node_groups = groups.map(|groups| self.assign_groups(groups, seed)).transpose()?;
            Ok(NetworkRule { effect, node_groups, one_way })
        })?;
        Ok(Effect::Network { windows })
    }

    /// Pairs each window with the result of `create_value`, which is called again per repetition if `is_random`.
    fn resolve_windows<T: Clone>(
        &self,
        entries_per_window: usize,
        is_random: bool,
        create_value: impl Fn(u64) -> SettingResult<T>,
    ) -> SettingResult<Windows<T>> {
        let windows = self.timing.list_windows();
        if windows.len() * entries_per_window > MAX_WINDOW_ENTRY_COUNT {
            let window_count = windows.len();
            let message = format!(
                "{window_count} occurrences times {entries_per_window} nodes exceed the limit of {MAX_WINDOW_ENTRY_COUNT}"
            );
            return Err(SettingError::new("slots", message));
        }
        let get_seed = |repetition| derive_random(self.timing.seed, "repetition", &[repetition]);
        let (mut repetition, mut value) = (0, create_value(get_seed(0))?);
        let mut resolved_windows = Vec::with_capacity(windows.len());
        for window in windows {
            if is_random && window.repetition != repetition {
                (repetition, value) = (window.repetition, create_value(get_seed(window.repetition))?);
            }
            resolved_windows.push((window.times, value.clone()));
        }
        Ok(resolved_windows)
    }

    /// Returns the group index of every node. Each group selects among the nodes that earlier groups left.
    fn assign_groups(&self, groups: &[NodeGroup], seed: u64) -> SettingResult<Arc<[u8]>> {
        if !(1..=MAX_GROUP_COUNT).contains(&groups.len()) {
            return Err(SettingError::new(
                "groups",
                format!("found {} groups; expected 1 to {MAX_GROUP_COUNT}", groups.len()),
            ));
        }
        let mut node_groups = vec![groups.len() as u8; self.config.get_node_count()];
        let mut assigned = NodeSet::default();
        for (index, group) in groups.iter().enumerate() {
            let members = group.select_nodes(self.config, seed, &assigned);
            let members = members.map_err(|error| error.prefix_key(format!("groups.{index}")))?;
            members.iter().for_each(|node| node_groups[node.as_usize()] = index as u8);
            assigned = assigned.iter().chain(members.iter()).collect();
        }
        Ok(node_groups.into())
    }

    fn select_nodes(&self, seed: u64) -> SettingResult<NodeSet> {
        let group = NodeGroup::new(&self.settings.validators, &self.settings.builders);
        group.select_nodes(self.config, seed, &NodeSet::default())
    }

    fn select_recipients(&self, default_share: Share) -> SettingResult<NodeSet> {
        let default_recipients = Recipients(NodeSelection::RandomShare(default_share));
        self.settings
            .recipients
            .as_ref()
            .unwrap_or(&default_recipients)
            .select_validators(self.config, self.timing.seed)
    }

    fn require_key<'a, T>(&self, key: &str, value: &'a Option<T>) -> SettingResult<&'a T> {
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
