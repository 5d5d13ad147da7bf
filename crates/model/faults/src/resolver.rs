//! Resolves the keys of one `[[faults]]` entry against its scenario.

use crate::coalition::{Coalition, Trigger};
use crate::key::Key;
use serde::de::DeserializeOwned;
use slotsim_link::{NetworkEffect, NetworkRule, Topology};
use slotsim_types::{Config, Nanos, derive_random};
use slotsim_values::error::{SettingError, SettingResult, check_range};
use slotsim_values::selection::{
    NodeGroup, NodeLabels, NodeOrder, NodeSelection, NodeSet, Recipients, SelectionScope, SelectionSize,
};
use slotsim_values::units::{Amount, Duration, Share, SlotTime};
use std::{cell::Cell, collections::BTreeMap, ops::RangeInclusive, sync::Arc};

const FACTOR_RANGE: RangeInclusive<f64> = 0.001..=1000.0;
const MAX_GROUP_COUNT: usize = u8::MAX as usize;

/// What resolving a fault needs from its scenario.
#[derive(Clone, Debug)]
pub struct FaultContext {
    pub config: Arc<Config>,
    pub labels: Arc<NodeLabels>,
    pub slot_count: u64,
    pub median_cost: f64,
    pub scaled_real_world_slot: Duration,
    pub topology: Arc<Topology>,
    pub max_clock_skew: Nanos,
}

/// One draw of an entry.
pub struct Resolver<'a> {
    pub context: &'a FaultContext,
    pub config: &'a Config,
    /// [`FaultContext::median_cost`] of the settings that list the fault, which a fork may change.
    pub median_cost: f64,
    /// The seed of this entry's draws.
    pub seed: u64,
    /// For how many slots a kind that sets `varies_by_slot` has applied without a break.
    pub consecutive_slot_count: u64,
    /// The clock offset from which those slots continue, if a fork has changed the fault while it applied.
    pub inherited_clock_offset: Nanos,
    /// Whether the fault has drawn its recipients from `seed`.
    pub(crate) has_random_recipients: Cell<bool>,
    pub(crate) kind_name: &'static str,
    pub(crate) parameters: &'a BTreeMap<String, toml::Value>,
    /// The entry's `validators` and `builders`.
    pub(crate) nodes: NodeGroup,
    pub(crate) groups: Option<&'a [NodeGroup]>,
    pub(crate) is_one_way: bool,
    pub(crate) scope: SelectionScope<'a>,
    /// The index of the repetition by `every`.
    pub(crate) repetition: u64,
}

impl Resolver<'_> {
    pub fn get_value<T: DeserializeOwned>(&self, key: &Key<T>) -> SettingResult<Option<T>> {
        key.find_value(self.parameters)
    }

    pub fn require_value<T: DeserializeOwned>(&self, key: &Key<T>) -> SettingResult<T> {
        self.require_key(key.name, self.get_value(key)?)
    }

    pub fn require_key<T>(&self, name: &str, value: Option<T>) -> SettingResult<T> {
        value.ok_or_else(|| SettingError::new(name, format!("`{}` needs `{name}`", self.kind_name)))
    }

    pub fn resolve_factor(&self, key: &Key<f64>, default_factor: f64) -> SettingResult<f64> {
        check_range(key.name, self.get_value(key)?.unwrap_or(default_factor), FACTOR_RANGE)
    }

    /// Resolves a required time of either sign.
    pub fn resolve_time_amount(&self, key: &Key<Amount>) -> SettingResult<Nanos> {
        match self.require_value(key)? {
            Amount::Time(time) => Ok(time.to_duration(self.config.timing.slot_duration).0),
            number => {
                Err(SettingError::new(key.name, format!("`{number}` has no unit; write, for example, \"{number}ms\"")))
            }
        }
    }

    /// Resolves a required time that must not be negative.
    pub fn resolve_delay_amount(&self, key: &Key<Amount>) -> SettingResult<Nanos> {
        self.resolve_delay(key.name, SlotTime::Duration(Duration(self.resolve_time_amount(key)?)))
    }

    pub fn resolve_optional_delay(&self, key: &Key<SlotTime>) -> SettingResult<Option<Nanos>> {
        self.get_value(key)?.map(|time| self.resolve_delay(key.name, time)).transpose()
    }

    /// Resolves a time that must not be negative.
    pub fn resolve_delay(&self, name: &str, time: SlotTime) -> SettingResult<Nanos> {
        match time.to_duration(self.config.timing.slot_duration).0 {
            delay @ 0.. => Ok(delay),
            _ => Err(SettingError::new(name, format!("{time} is negative"))),
        }
    }

    /// Without `key`, it selects `default_share` of the validators at random.
    pub fn select_recipients(&self, key: &Key<Recipients>, default_share: Share) -> SettingResult<NodeSet> {
        let recipients = self.get_value(key)?;
        // A stored run of any format may have a share that selects no recipient.
        if let Some(Recipients(selection)) = recipients.clone().filter(|_| self.scope.labels.is_new_run) {
            let group = NodeGroup { validators: Some(selection), builders: None };
            group.check_rounding(self.scope).map_err(|error| SettingError::new(key.name, error.message))?;
        }
        let default_selection = NodeSelection::Ranked(NodeOrder::Random, SelectionSize::Share(default_share));
        let recipients = recipients.unwrap_or(Recipients(default_selection));
        let selected = recipients.select_validators(self.scope, self.seed)?;
        if matches!(recipients.0, NodeSelection::Ranked(NodeOrder::Random, _)) && !selected.is_empty() {
            self.has_random_recipients.set(true);
        }
        Ok(selected)
    }

    /// Selects the entry's `validators` and `builders`. Equal random selections give equal members in all entries, so that
    /// one coalition can combine strategies.
    pub fn select_coalition(&self, trigger: Trigger) -> SettingResult<Coalition> {
        if trigger != Trigger::Always {
            self.require_key("validators", self.nodes.validators.as_ref())?;
        }
        Ok(Coalition { members: self.select_nodes(derive_random(self.config.seed, "coalition", &[]))?, trigger })
    }

    pub fn require_builders(&self) -> SettingResult {
        self.require_key("builders", self.nodes.builders.as_ref()).map(drop)
    }

    /// Returns the rule that applies `effect` between the entry's `groups`.
    pub fn create_network_rule(&self, effect: NetworkEffect) -> SettingResult<NetworkRule> {
        if self.is_one_way && self.groups.is_none() {
            return Err(SettingError::new("one_way", "`one_way` needs `groups`"));
        }
        let node_groups = self.groups.map(|groups| self.assign_groups(groups)).transpose()?;
        Ok(NetworkRule { effect, node_groups, one_way: self.is_one_way })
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

    pub(crate) fn derive_repetition_seed(&self) -> u64 {
        derive_random(self.seed, "repetition", &[self.repetition])
    }

    pub(crate) fn select_nodes(&self, seed: u64) -> SettingResult<NodeSet> {
        self.nodes.check_rounding(self.scope)?;
        self.nodes.select_nodes(self.scope, seed, &NodeSet::default())
    }
}
