//! The builders that share the results of pilot runs, and the slots that such a group wins in them
//! (`journal/decisions/pilot-runs.md`).

use crate::{Scenario, ScenarioWorkload};
use slotsim_types::{BidBasis, Digest, Nanos, NodeId, Slot, Workload, derive_random};
use slotsim_values::distribution::convert_to_uniform;
use slotsim_values::selection::NodeSet;

/// The mean latencies of a group's builders to the validators differ by at most the slot divided by this.
const LATENCY_TOLERANCE_DIVISOR: Nanos = 40;
const MAX_LATENCY_SAMPLE_COUNT: usize = 256;

/// The most slots that other builders win between two trials. A rare winner's uplink sends its backlog during them.
const MAX_GAP_SLOT_COUNT: u64 = 3;

/// A group's pilots are repeated if its share of a run's slots exceeds its share of theirs by more than this.
const WIN_SHARE_TOLERANCE: f64 = 0.2;
const MAX_WINNER_SAMPLE_COUNT: u64 = 512;

/// Builders with equal link classes and similar latencies. The rational ones among them have equal decision times.
#[derive(Clone, Debug)]
pub(crate) struct BuilderGroup {
    pub builders: NodeSet,
    /// The share of its pilots' slots that the group wins. At first it is the probability that one of `builders` makes the
    /// highest bid of a slot, if all builders have the same chance.
    win_share: f64,
}

impl BuilderGroup {
    /// Returns the first rational builder, whose decision time is the group's, or else the first builder.
    pub fn get_first_builder(&self, workload: &ScenarioWorkload) -> NodeId {
        self.builders.iter().min_by_key(|&builder| !workload.is_rational(builder)).expect("a group has a builder")
    }

    /// Raises `win_share` to the group's share of `winners` if that is clearly higher, and returns whether it was. It never
    /// falls, because a group that would then bid for a shorter backlog could win every slot again.
    pub fn raise_win_share(&mut self, winners: &[NodeId]) -> bool {
        let win_count = winners.iter().filter(|&&winner| self.builders.contains(winner)).count();
        let win_share = win_count as f64 / winners.len() as f64;
        let is_higher = win_share > self.win_share + WIN_SHARE_TOLERANCE;
        if is_higher {
            self.win_share = win_share;
        }
        is_higher
    }

    /// Returns the number of slots that other builders win before the trial `trial_index`.
    pub fn draw_gap_slot_count(&self, seed: u64, trial_index: u64) -> u64 {
        let is_lost = |&attempt: &u64| {
            convert_to_uniform(derive_random(seed, "pilot-gap", &[trial_index, attempt])) > self.win_share
        };
        (0..MAX_GAP_SLOT_COUNT).take_while(is_lost).count() as u64
    }
}

/// Returns the builder with the highest bid in each of a sample of the slots of `scenario`, at equal distances.
pub(crate) fn sample_winners(scenario: &Scenario) -> Vec<NodeId> {
    let workload = scenario.create_workload(&scenario.create_shared_fault_schedule());
    let (config, slot_count) = (scenario.create_config(Digest::default()), scenario.get_settings().slots);
    let find_winner = |slot| {
        config
            .iter_builders()
            .max_by_key(|&builder| workload.get_bid_plan(Slot(slot), builder, BidBasis::default()).value)
    };
    (1..=slot_count).step_by(slot_count.div_ceil(MAX_WINNER_SAMPLE_COUNT) as usize).filter_map(find_winner).collect()
}

/// Returns the groups of the builders that have no `proving_budget`, by decreasing win share. `scenario` has no `before`.
pub(crate) fn list_builder_groups(scenario: &Scenario, workload: &ScenarioWorkload) -> Vec<BuilderGroup> {
    let (config, topology) = (scenario.create_config(Digest::default()), scenario.get_topology());
    let get_settings = |builder| workload.get_beliefs(builder).settings;
    // Only the classes of a profile have no settings, and no two of those are equal.
    let get_key = |builder| {
        let name = topology.get_class_name(builder);
        let class = scenario.get_settings().network.classes.iter().flatten().find(|class| class.name == name);
        let link = class.map(|class| {
            let access_latency = class.access_latency.map_or(0, |latency| latency.0);
            (class.uplink, class.downlink, access_latency, class.packet_loss.map_or(0, |loss| loss.0))
        });
        let decision_time = match workload.is_rational(builder) {
            true => get_settings(builder).decision_time,
            false => scenario.get_settings().economics.decision_time,
        };
        (link.ok_or(name), decision_time)
    };
    let sample_step = (config.validator_count as usize).div_ceil(MAX_LATENCY_SAMPLE_COUNT);
    let validators = Vec::from_iter(config.iter_validators().step_by(sample_step));
    let compute_mean_latency = |builder| {
        let latencies = validators.iter().map(|&validator| topology.get_latency(builder, validator));
        latencies.sum::<Nanos>() / validators.len() as Nanos
    };
    let builders = config.iter_builders().filter(|&builder| get_settings(builder).proving_budget.is_none());
    let mut builders = Vec::from_iter(builders.map(|builder| (compute_mean_latency(builder), builder)));
    builders.sort();

    let tolerance = config.timing.slot_duration / LATENCY_TOLERANCE_DIVISOR;
    let mut groups: Vec<(_, Nanos, Vec<NodeId>)> = Vec::new();
    for (latency, builder) in builders {
        let key = get_key(builder);
        match groups.iter_mut().find(|(other_key, max_latency, _)| *other_key == key && latency <= *max_latency) {
            Some((.., members)) => members.push(builder),
            None => groups.push((key, latency + tolerance, vec![builder])),
        }
    }
    let create_group = |(.., members): (_, _, Vec<NodeId>)| {
        let builders = NodeSet::from_iter(members);
        let others = config.iter_builders().filter(|&builder| !builders.contains(builder));
        BuilderGroup { win_share: 1.0 - others.map(|builder| workload.get_win_share(builder)).sum::<f64>(), builders }
    };
    let mut groups = Vec::from_iter(groups.into_iter().map(create_group));
    groups.sort_by(|left, right| right.win_share.total_cmp(&left.win_share));
    groups
}
