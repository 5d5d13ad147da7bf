//! Sets of slots and of nodes.

use crate::error::{SettingError, SettingResult, find_name};
use crate::units::{Share, impl_text_value};
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};
use slotsim_link::NodeAssignment;
use slotsim_spec::ProposerRules;
use slotsim_state::Saveable;
use slotsim_types::{Config, NodeId, Slot, derive_random};
use std::{cmp::Reverse, fmt, ops::Range, ops::RangeInclusive, str::FromStr, sync::Arc};

/// A non-empty set of slots or node indices, written `7,9,20-30`. The ranges are sorted and not adjacent.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct IndexRanges(Vec<RangeInclusive<u64>>);

/// Some of the validators, or some of the builders.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum NodeSelection {
    /// `0-332`
    Indices(IndexRanges),
    /// `33%` or `all`: the lowest indices, rounded down.
    LowestShare(Share),
    /// `random:333` or `fastest:33%`: the first nodes in an order.
    Ranked(NodeOrder, SelectionSize),
    /// `stake:33%`: the largest validators that together hold at most this share. One that would exceed it is skipped.
    Stake(Share),
    /// `region:europe` or `class:home`
    Labelled(LabelKind, String),
    /// `proposer`: the scheduled proposer of each slot of a fault.
    Proposer,
    /// `next-proposer`: that of the following slot.
    NextProposer,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, strum::Display, strum::EnumString)]
#[strum(serialize_all = "lowercase")]
pub enum LabelKind {
    Region,
    Class,
}

/// The region and the link class of every node.
#[derive(Clone, Debug)]
pub struct NodeLabels {
    /// Of the scenario. A stored run must keep its selections.
    pub format_version: u32,
    /// False if the scenario may be that of a stored run, which must open although a share of it selects no node.
    pub is_new_run: bool,
    pub region_names: Vec<String>,
    pub class_names: Vec<String>,
    /// Indexed by [`NodeId`].
    pub assignments: Vec<NodeAssignment>,
}

/// What a selection is resolved against.
#[derive(Clone, Copy)]
pub struct SelectionScope<'a> {
    pub config: &'a Config,
    pub labels: &'a NodeLabels,
    /// `None` for a selection that holds for the whole run, and so has no proposer.
    pub slot: Option<Slot>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, strum::Display, strum::EnumString)]
#[strum(serialize_all = "lowercase")]
pub enum NodeOrder {
    Random,
    /// By uplink rate, and then from the lowest index. The fastest validators are the relays.
    Fastest,
    /// The reverse of `Fastest`.
    Slowest,
}

/// How many nodes to select. A whole number is a count; `33%` and `0.33` are shares, which are rounded down.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SelectionSize {
    Count(u32),
    Share(Share),
}

/// A [`NodeSelection`] of validators in which a bare number is a count, not an index.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Recipients(pub NodeSelection);

/// Some validators and some builders.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(default, deny_unknown_fields)]
pub struct NodeGroup {
    pub validators: Option<NodeSelection>,
    pub builders: Option<NodeSelection>,
}

/// A resolved set of nodes. Cloning it is cheap.
#[derive(Clone, Debug, Default, PartialEq, Eq, Saveable)]
pub struct NodeSet(Arc<[NodeId]>);

impl_text_value!(IndexRanges, ["string", "integer"], "inclusive ranges such as \"7,9,20-30\"");
impl_text_value!(
    NodeSelection,
    ["string", "integer"],
    "indices such as \"0-332\", a share such as \"33%\", \"all\", a count or share after \
     \"random:\", \"fastest:\" or \"slowest:\", \"stake:33%\", \"region:NAME\", \"class:NAME\", \"proposer\" or \"next-proposer\""
);
impl_text_value!(
    Recipients,
    ["string", "integer"],
    "a count such as 500, a share such as \"50%\", or ranges such as \"0-499\""
);

impl IndexRanges {
    /// # Panics
    /// If `range` is empty.
    pub fn from_range(range: RangeInclusive<u64>) -> IndexRanges {
        assert!(!range.is_empty(), "index range {range:?} is empty");
        IndexRanges(vec![range])
    }

    pub fn get_first(&self) -> u64 {
        *self.0[0].start()
    }

    pub fn get_last(&self) -> u64 {
        *self.0[self.0.len() - 1].end()
    }

    pub fn get_ranges(&self) -> &[RangeInclusive<u64>] {
        &self.0
    }

    pub fn contains(&self, index: u64) -> bool {
        self.0.get(self.0.partition_point(|range| *range.end() < index)).is_some_and(|range| range.contains(&index))
    }

    /// Returns the indices up to `last`, if there are any.
    pub fn truncate(&self, last: u64) -> Option<IndexRanges> {
        let ranges = self.0.iter().map(|range| *range.start()..=last.min(*range.end()));
        (self.get_first() <= last).then(|| IndexRanges(ranges.filter(|range| !range.is_empty()).collect()))
    }

    /// Checks that these are slots of a run of `slot_count` slots.
    pub fn check_slots(&self, slot_count: u64) -> SettingResult {
        match [self.get_first(), self.get_last()].into_iter().find(|slot| !(1..=slot_count).contains(slot)) {
            Some(slot) => Err(SettingError::new(
                "slots",
                format!("slot {slot} of `{self}` does not exist; the run has slots 1 to {slot_count}"),
            )),
            None => Ok(()),
        }
    }
}

impl FromStr for IndexRanges {
    type Err = String;

    fn from_str(text: &str) -> Result<IndexRanges, String> {
        let parse_index = |index: &str| {
            let error = |_| format!("`{text}` is not a list of inclusive ranges such as \"7,9,20-30\"");
            index.trim().parse::<u32>().map(u64::from).map_err(error)
        };
        let mut bounds = Vec::new();
        for part in text.split(',') {
            let (first, last) = part.split_once('-').unwrap_or((part, part));
            let (first, last) = (parse_index(first)?, parse_index(last)?);
            if first > last {
                return Err(format!("range `{first}-{last}` is reversed; write \"{last}-{first}\""));
            }
            bounds.push((first, last));
        }
        bounds.sort_unstable();
        let mut ranges: Vec<RangeInclusive<u64>> = Vec::new();
        for (first, last) in bounds {
            match ranges.last_mut() {
                Some(previous) if first <= previous.end() + 1 => {
                    *previous = *previous.start()..=last.max(*previous.end());
                }
                _ => ranges.push(first..=last),
            }
        }
        Ok(IndexRanges(ranges))
    }
}

impl fmt::Display for IndexRanges {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        let format_range = |range: &RangeInclusive<u64>| match (range.start(), range.end()) {
            (first, last) if first == last => first.to_string(),
            (first, last) => format!("{first}-{last}"),
        };
        formatter.write_str(&self.0.iter().map(format_range).collect::<Vec<_>>().join(","))
    }
}

impl FromStr for NodeSelection {
    type Err = String;

    fn from_str(text: &str) -> Result<NodeSelection, String> {
        match text.split_once(':') {
            Some((kind, name)) if let Ok(kind) = kind.trim().parse() => {
                Ok(NodeSelection::Labelled(kind, name.trim().into()))
            }
            Some((kind, share)) if kind.trim() == "stake" => share.trim().parse().map(NodeSelection::Stake),
            Some((order, size)) => {
                let size = size.trim();
                let size = size.parse().map(SelectionSize::Count).or_else(|_| size.parse().map(SelectionSize::Share));
                match (order.trim().parse(), size) {
                    (Ok(order), Ok(size)) => Ok(NodeSelection::Ranked(order, size)),
                    _ => Err(format!(
                        "`{text}` is not a selection such as \"random:333\", \"fastest:1\", \"slowest:33%\", \
                         \"region:europe\" or \"class:home\""
                    )),
                }
            }
            None if text == "all" => Ok(NodeSelection::LowestShare(Share::ONE)),
            None if text == "proposer" => Ok(NodeSelection::Proposer),
            None if text == "next-proposer" => Ok(NodeSelection::NextProposer),
            None if text.ends_with('%') => text.parse().map(NodeSelection::LowestShare),
            None => text.parse().map(NodeSelection::Indices),
        }
    }
}

impl fmt::Display for NodeSelection {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        match self {
            NodeSelection::Indices(indices) => indices.fmt(formatter),
            NodeSelection::LowestShare(Share::ONE) => formatter.write_str("all"),
            NodeSelection::LowestShare(share) => share.fmt(formatter),
            NodeSelection::Ranked(order, SelectionSize::Count(count)) => write!(formatter, "{order}:{count}"),
            NodeSelection::Ranked(order, SelectionSize::Share(share)) => write!(formatter, "{order}:{share}"),
            NodeSelection::Stake(share) => write!(formatter, "stake:{share}"),
            NodeSelection::Labelled(kind, name) => write!(formatter, "{kind}:{name}"),
            NodeSelection::Proposer => formatter.write_str("proposer"),
            NodeSelection::NextProposer => formatter.write_str("next-proposer"),
        }
    }
}

impl FromStr for Recipients {
    type Err = String;

    fn from_str(text: &str) -> Result<Recipients, String> {
        let select_randomly = |count| NodeSelection::Ranked(NodeOrder::Random, SelectionSize::Count(count));
        text.parse().map(select_randomly).or_else(|_| text.parse()).map(Recipients)
    }
}

impl fmt::Display for Recipients {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        match &self.0 {
            // A bare index would be read back as a count.
            NodeSelection::Indices(indices) if indices.get_first() == indices.get_last() => {
                write!(formatter, "{indices}-{indices}")
            }
            selection => selection.fmt(formatter),
        }
    }
}

impl NodeSelection {
    /// Selects among the node ids in `role_ids` that are not `excluded`. A proposer is selected even if it is.
    /// `role` names the nodes in errors.
    fn select_nodes(
        &self,
        SelectionScope { config, labels, slot }: SelectionScope,
        role: &str,
        role_ids: Range<u32>,
        seed: u64,
        excluded: &NodeSet,
    ) -> Result<Vec<NodeId>, String> {
        let role_count = role_ids.len();
        let count = match self {
            NodeSelection::Indices(indices) => {
                if indices.get_last() >= role_count as u64 {
                    let (index, last_index) = (indices.get_last(), role_count - 1);
                    return Err(format!(
                        "{role} {index} of `{self}` does not exist; the indices are 0 to {last_index}"
                    ));
                }
                let is_selected = |node: &NodeId| {
                    node.0.checked_sub(role_ids.start).is_some_and(|index| indices.contains(index.into()))
                };
                if let Some(node) = excluded.iter().find(is_selected) {
                    return Err(format!("{role} {} of `{self}` is also in an earlier group", node.0 - role_ids.start));
                }
                let indices = indices.0.iter().cloned().flatten();
                return Ok(indices.map(|index| NodeId(role_ids.start + index as u32)).collect());
            }
            NodeSelection::Labelled(kind, name) => {
                let nodes = labels.list_nodes(*kind, name, role_ids)?;
                if nodes.is_empty() {
                    return Err(format!("`{self}` has none of the {role_count} {role}s"));
                }
                return Ok(nodes.into_iter().filter(|node| !excluded.contains(*node)).collect());
            }
            NodeSelection::Stake(_) if role_ids.start > 0 => {
                return Err(format!("`{self}` selects validators; a {role} has no stake"));
            }
            NodeSelection::Stake(share) if *share > Share::ONE => {
                return Err(format!("`{self}` exceeds the total stake"));
            }
            NodeSelection::Stake(share) => {
                let nodes = select_by_stake(config, *share, excluded);
                let error = || format!("`{self}` selects no validator, because each remaining one holds more");
                return Some(nodes).filter(|nodes| !nodes.is_empty() || *share == Share::ZERO).ok_or_else(error);
            }
            NodeSelection::Proposer | NodeSelection::NextProposer => {
                return match slot.and_then(|slot| self.find_proposer(config, slot)) {
                    Some(proposer) if role_ids.contains(&proposer.0) => Ok(vec![proposer]),
                    Some(_) => Err(format!("`{self}` is a validator, not a {role}")),
                    None => Err(format!("`{self}` changes with the slot, and this selection holds for the whole run")),
                };
            }
            NodeSelection::Ranked(_, SelectionSize::Count(count)) => *count as usize,
            NodeSelection::LowestShare(share) | NodeSelection::Ranked(_, SelectionSize::Share(share)) => {
                share.multiply(role_count as i64) as usize
            }
        };
        let mut candidates: Vec<NodeId> = role_ids.map(NodeId).filter(|node| !excluded.contains(*node)).collect();
        if count > candidates.len() {
            return Err(format!("`{self}` selects {count} {role}s, but only {} are available", candidates.len()));
        }
        let get_speed_rank = |node: NodeId| (Reverse(config.placements[node.as_usize()].uplink_bits_per_second), node);
        match self {
            NodeSelection::Ranked(NodeOrder::Random, _) => {
                move_lowest_first(&mut candidates, count, |node| {
                    derive_random(seed, "selection", &[get_draw_counter(config, labels.format_version, node)])
                });
            }
            NodeSelection::Ranked(NodeOrder::Fastest, _) => move_lowest_first(&mut candidates, count, get_speed_rank),
            NodeSelection::Ranked(NodeOrder::Slowest, _) => {
                move_lowest_first(&mut candidates, count, |node| Reverse(get_speed_rank(node)));
            }
            _ => {}
        }
        candidates.truncate(count);
        Ok(candidates)
    }

    fn is_random(&self) -> bool {
        matches!(self, NodeSelection::Ranked(NodeOrder::Random, _))
    }

    /// Returns the validator that `proposer` or `next-proposer` selects in `slot`; `None` for any other selection.
    pub fn find_proposer(&self, config: &Config, slot: Slot) -> Option<NodeId> {
        self.is_proposer()
            .then(|| config.get_scheduled_proposer(slot + u64::from(*self == NodeSelection::NextProposer)))
    }

    pub fn is_proposer(&self) -> bool {
        matches!(self, NodeSelection::Proposer | NodeSelection::NextProposer)
    }
}

impl NodeLabels {
    /// Returns the index of the region or class `name`. A region may differ in case, as it may in a latency file.
    pub fn find_label(&self, kind: LabelKind, name: &str) -> SettingResult<usize> {
        match kind {
            LabelKind::Region => find_name("region", "region", name, &self.region_names).or_else(|error| {
                self.region_names.iter().position(|known| known.to_lowercase() == name.to_lowercase()).ok_or(error)
            }),
            LabelKind::Class => find_name("class", "class", name, &self.class_names),
        }
    }

    /// Returns those of `node_ids` whose region or class is `name`.
    fn list_nodes(&self, kind: LabelKind, name: &str, node_ids: Range<u32>) -> Result<Vec<NodeId>, String> {
        let get_index = |assignment: NodeAssignment| match kind {
            LabelKind::Region => assignment.region,
            LabelKind::Class => assignment.class,
        };
        let index = self.find_label(kind, name).map_err(|error| error.message)?;
        Ok(node_ids.map(NodeId).filter(|node| get_index(self.assignments[node.as_usize()]) == index).collect())
    }
}

fn select_by_stake(config: &Config, share: Share, excluded: &NodeSet) -> Vec<NodeId> {
    let mut validators = Vec::from_iter(config.iter_validators().filter(|&validator| !excluded.contains(validator)));
    validators.sort_by_key(|&validator| Reverse(config.get_stake(validator)));
    let mut remaining_stake = share.multiply_stake(config.get_total_stake());
    validators.retain(|&validator| {
        remaining_stake.checked_sub(config.get_stake(validator)).map(|stake| remaining_stake = stake).is_some()
    });
    validators
}

/// Returns the counter of the draws for `node`. From `format_version` 4 on, a builder's is independent of the validator count.
fn get_draw_counter(config: &Config, format_version: u32, node: NodeId) -> u64 {
    match node.0.checked_sub(config.validator_count) {
        Some(builder_index) if format_version >= 4 => (1 << u32::BITS) + u64::from(builder_index),
        _ => node.0.into(),
    }
}

/// Moves the `count` nodes with the lowest ranks to the front, in linear time. Ranks must be distinct.
fn move_lowest_first<Rank: Ord>(nodes: &mut Vec<NodeId>, count: usize, get_rank: impl Fn(NodeId) -> Rank) {
    if (1..nodes.len()).contains(&count) {
        let mut ranked_nodes: Vec<(Rank, NodeId)> = nodes.iter().map(|&node| (get_rank(node), node)).collect();
        ranked_nodes.select_nth_unstable(count);
        *nodes = ranked_nodes.into_iter().map(|(_, node)| node).collect();
    }
}

impl Recipients {
    pub fn select_validators(&self, scope: SelectionScope, seed: u64) -> SettingResult<NodeSet> {
        let nodes = self.0.select_nodes(scope, "validator", 0..scope.config.validator_count, seed, &NodeSet::default());
        nodes.map(NodeSet::from_iter).map_err(|message| SettingError::new("recipients", message))
    }
}

impl NodeGroup {
    pub fn new(validators: &Option<NodeSelection>, builders: &Option<NodeSelection>) -> NodeGroup {
        NodeGroup { validators: validators.clone(), builders: builders.clone() }
    }

    pub fn is_random(&self) -> bool {
        self.validators.iter().chain(&self.builders).any(NodeSelection::is_random)
    }

    pub fn has_proposer(&self) -> bool {
        self.validators.as_ref().is_some_and(NodeSelection::is_proposer)
    }

    pub fn has_label(&self) -> bool {
        self.validators.iter().chain(&self.builders).any(|selection| matches!(selection, NodeSelection::Labelled(..)))
    }

    /// Fails if the group has only shares, of which one is above zero, and they all round down to no node.
    pub fn check_rounding(&self, SelectionScope { config, labels, .. }: SelectionScope) -> SettingResult {
        let mut result = Ok(());
        for (key, selection, role_count) in [
            ("validators", &self.validators, config.validator_count),
            ("builders", &self.builders, config.builder_count),
        ] {
            let Some(selection) = selection else { continue };
            let (NodeSelection::LowestShare(share) | NodeSelection::Ranked(_, SelectionSize::Share(share))) = selection
            else {
                return Ok(());
            };
            if share.multiply(role_count.into()) > 0 {
                return Ok(());
            }
            if *share > Share::ZERO && (labels.is_new_run || labels.format_version >= 4) {
                let message = format!("`{selection}` rounds down to none of the {role_count} {key}");
                result = Err(SettingError::new(key, message));
            }
        }
        result
    }

    pub fn has_indices(&self) -> bool {
        self.validators.iter().chain(&self.builders).any(|selection| matches!(selection, NodeSelection::Indices(_)))
    }

    /// Returns one group for each role that this one selects from.
    pub fn split_by_role(&self) -> Vec<NodeGroup> {
        match (&self.validators, &self.builders) {
            (Some(_), Some(_)) => vec![NodeGroup::new(&self.validators, &None), NodeGroup::new(&None, &self.builders)],
            _ => vec![self.clone()],
        }
    }

    /// Resolves the group among the nodes that are not `excluded`. `seed` decides a random selection.
    pub fn select_nodes(&self, scope: SelectionScope, seed: u64, excluded: &NodeSet) -> SettingResult<NodeSet> {
        let config = scope.config;
        if *self == NodeGroup::default() {
            return Err(SettingError::new("", "no node is selected; set `validators` or `builders`"));
        }
        let mut nodes = Vec::new();
        for (role, selection, role_ids) in [
            ("validator", &self.validators, 0..config.validator_count),
            ("builder", &self.builders, config.validator_count..config.get_node_count() as u32),
        ] {
            if let Some(selection) = selection {
                let selected = selection.select_nodes(scope, role, role_ids, seed, excluded);
                nodes.extend(selected.map_err(|message| SettingError::new(format!("{role}s"), message))?);
            }
        }
        Ok(nodes.into_iter().collect())
    }
}

impl NodeSet {
    pub fn contains(&self, node: NodeId) -> bool {
        self.0.binary_search(&node).is_ok()
    }

    pub fn intersect_with(&mut self, other: &NodeSet) {
        *self = self.iter().filter(|&node| other.contains(node)).collect();
    }

    /// Iterates in increasing order.
    pub fn iter(&self) -> impl Iterator<Item = NodeId> + '_ {
        self.0.iter().copied()
    }

    pub fn len(&self) -> usize {
        self.0.len()
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }
}

impl FromIterator<NodeId> for NodeSet {
    fn from_iter<I: IntoIterator<Item = NodeId>>(nodes: I) -> NodeSet {
        let mut nodes: Vec<NodeId> = nodes.into_iter().collect();
        nodes.sort_unstable();
        nodes.dedup();
        NodeSet(nodes.into())
    }
}
