//! Tells which keys the other settings of a scenario leave without an effect, so that no study varies one in vain.

use crate::Scenario;
use crate::data_files::parse_workload_rows;
use crate::overlap::list_assigned_keys;
use crate::settings::{AvailabilityMode, GossipName, ProofSystemSettings, Settings, Strategy};
use slotsim_spec::voting::find_rule;
use slotsim_types::{Config, ObservationMode};
use slotsim_values::distribution::Distribution;
use slotsim_values::units::Share;

/// What a key needs to have an effect.
#[derive(Clone, Copy)]
struct Requirement {
    /// Completes the phrase "it needs ...".
    description: &'static str,
    /// The second argument is the segment of the key that `*` stands for.
    is_met: fn(&Scenario, &str) -> bool,
}

const fn require(description: &'static str, is_met: fn(&Scenario, &str) -> bool) -> Option<Requirement> {
    Some(Requirement { description, is_met })
}

/// The key has an effect in every scenario that passes the validation.
const ALWAYS: Option<Requirement> = None;

const COMMITTEE: Option<Requirement> = require("`protocol.voting_rule` set to `committee`", |scenario, _| {
    // An added rule may read the committee's settings.
    !["view-merge", "view-merge-unsigned", "frozen-only"].contains(&&*scenario.get_settings().protocol.voting_rule)
});
const MESH_GOSSIP: Option<Requirement> = require("`network.gossip` set to `whole` or `announced`", |scenario, _| {
    scenario.get_settings().network.gossip != GossipName::Segmented
});
const WHOLE_GOSSIP: Option<Requirement> = require("`network.gossip` set to `whole`", |scenario, _| {
    scenario.get_settings().network.gossip == GossipName::Whole
});
const RATIONAL_BUILDER: Option<Requirement> =
    require("a `rational` builder in `builders.strategies`", |scenario, _| {
        scenario.get_strategies().contains(&Strategy::Rational)
    });

/// Every key of a scenario. An entry also covers the keys below it, unless a longer one does.
const KEY_REQUIREMENTS: &[(&str, Option<Requirement>)] = &[
    ("format_version", ALWAYS),
    ("seed", ALWAYS),
    ("slots", ALWAYS),
    ("warmup_slots", ALWAYS),
    ("extra_slots", ALWAYS),
    ("dropped_faults", require("`faults` instead, because it is only a note for the summary", |_, _| false)),
    ("validators.count", ALWAYS),
    (
        "validators.stake",
        require("a validator that `validators.stakes` does not list", |scenario, _| {
            let validators = &scenario.get_settings().validators;
            validators.stakes.len() < validators.count as usize
        }),
    ),
    ("validators.stakes", ALWAYS),
    ("validators.stake_file", ALWAYS),
    ("validators.has_exact_stakes", ALWAYS),
    ("builders.count", ALWAYS),
    (
        "builders.win_shares",
        require("a `builders.count` above 1", |scenario, _| scenario.get_settings().builders.count > 1),
    ),
    ("builders.speeds", ALWAYS),
    ("builders.regions", ALWAYS),
    (
        "builders.safety_margin",
        require("a `fit-deadline` builder in `builders.strategies`", |scenario, _| {
            scenario.get_strategies().contains(&Strategy::FitDeadline)
        }),
    ),
    ("builders.strategies", ALWAYS),
    ("timing.slot", ALWAYS),
    ("timing.speedup", ALWAYS),
    ("timing.prevote_deadline", ALWAYS),
    ("timing.observation_deadline", ALWAYS),
    ("timing.payload_deadline", ALWAYS),
    ("timing.bid_cutoff", ALWAYS),
    ("timing.relay_timeout", ALWAYS),
    ("timing.aggregator_timeout", ALWAYS),
    ("timing.clock_skew", ALWAYS),
    ("protocol.voting_rule", ALWAYS),
    (
        "protocol.rule_parameters.*",
        require("a `protocol.voting_rule` that declares this parameter", |scenario, name| {
            let rule = find_rule(&scenario.get_settings().protocol.voting_rule);
            rule.is_ok_and(|rule| rule.list_parameters().iter().any(|parameter| parameter.name == name))
        }),
    ),
    ("protocol.strategy", ALWAYS),
    ("protocol.proof_threshold", ALWAYS),
    ("protocol.proposer_selection", ALWAYS),
    (
        "protocol.observations",
        require("a `protocol.voting_rule` with observations on demand, such as `view-merge`", |scenario, _| {
            let config =
                Config { observation_mode: ObservationMode::OnDemand, ..scenario.create_config(Default::default()) };
            find_rule(&config.voting_rule.name).ok().is_none_or(|rule| rule.observes_on_demand(&config))
        }),
    ),
    ("protocol.availability", ALWAYS),
    (
        "protocol.sample_count",
        require("`protocol.availability` set to `sampling`", |scenario, _| {
            scenario.get_settings().protocol.availability == AvailabilityMode::Sampling
        }),
    ),
    ("protocol.coding_rate", ALWAYS),
    ("protocol.custody_count", ALWAYS),
    ("protocol.committee_size", COMMITTEE),
    ("protocol.committee_threshold", COMMITTEE),
    ("protocol.relay_count", ALWAYS),
    (
        "protocol.shard_message_limit",
        require("a `validators.count` above this limit", |scenario, _| {
            let config = scenario.create_config(Default::default());
            // A limit also has an effect if it replaces a default that would need relays.
            config.has_shard_relays() || Config { shard_message_limit: None, ..config }.has_shard_relays()
        }),
    ),
    ("protocol.custody_retention_slots", ALWAYS),
    ("protocol.noop_target", ALWAYS),
    ("payload.max_size", ALWAYS),
    ("payload.size", ALWAYS),
    ("payload.overrides", ALWAYS),
    ("prover.cost", ALWAYS),
    ("prover.estimate_error", ALWAYS),
    (
        "prover.proof_wire_size",
        require("an entry of `prover.systems` without its own `proof_wire_size`", |scenario, _| {
            has_default_system(scenario, |system| system.proof_wire_size.is_none())
        }),
    ),
    (
        "prover.verification_time",
        require("an entry of `prover.systems` without its own `verification_time`", |scenario, _| {
            has_default_system(scenario, |system| system.verification_time.is_none())
        }),
    ),
    ("prover.systems", ALWAYS),
    (
        "prover.correlation",
        require("two entries of `prover.systems` with a `cost_sigma` above 0", |scenario, _| {
            scenario.get_settings().prover.systems.iter().filter(|system| system.cost_sigma > 0.0).count() > 1
        }),
    ),
    ("prover.overrides", ALWAYS),
    ("workload.file", ALWAYS),
    ("workload.order", require("`workload.file`", |scenario, _| scenario.get_settings().workload.table.is_some())),
    ("workload.table", ALWAYS),
    ("transactions.rate", ALWAYS),
    ("transactions.size", ALWAYS),
    ("economics.value_volatility", ALWAYS),
    ("economics.noop_penalty", ALWAYS),
    ("economics.penalty_step", ALWAYS),
    (
        "economics.size_weight",
        require("a `workload.file` without the column `block_value`", |scenario, _| {
            has_partial_blocks(scenario) || !has_measured_values(scenario.get_settings())
        }),
    ),
    (
        "economics.cost_weight",
        require("a `prover.cost` that varies, or a `workload.file` without the column `block_value`", |scenario, _| {
            let settings @ Settings { prover, workload, .. } = scenario.get_settings();
            let is_fixed = matches!(prover.cost, Distribution::Fixed(_))
                && prover.overrides.is_empty()
                && workload.table.is_none();
            has_partial_blocks(scenario) || !(is_fixed || has_measured_values(settings))
        }),
    ),
    ("economics.decision_time", RATIONAL_BUILDER),
    ("economics.proving_budget.mean", INFORMED_BUILDER),
    ("economics.proving_budget.deviation", INFORMED_BUILDER),
    ("economics.proving_budget.late_payloads.min_size", INFORMED_BUILDER),
    ("economics.proving_budget.late_payloads.probability", INFORMED_BUILDER),
    ("economics.proving_budget.release_probability", RATIONAL_BUILDER),
    ("economics.overrides", ALWAYS),
    ("economics.overrides.*.decision_time", RATIONAL_BUILDER),
    ("economics.overrides.*.proving_budget", INFORMED_BUILDER),
    ("economics.overrides.*.proving_budget.release_probability", RATIONAL_BUILDER),
    (
        "network.profile",
        require("`network.regions` or `network.classes` to be unset", |scenario, _| {
            let network = &scenario.get_settings().network;
            network.regions.is_none() || network.classes.is_none()
        }),
    ),
    ("network.seed", ALWAYS),
    ("network.time_scale", ALWAYS),
    ("network.gossip", ALWAYS),
    ("network.transport", ALWAYS),
    (
        "network.congestion_control",
        require("`network.transport` set to `tcp` or `tcp-warm`", |scenario, _| {
            scenario.get_settings().get_transport() != crate::settings::TransportName::Ideal
        }),
    ),
    ("network.packet_loss", ALWAYS),
    ("network.uplink_buffer", ALWAYS),
    ("network.pair_spread", ALWAYS),
    ("network.jitter", ALWAYS),
    ("network.max_queue_delay", ALWAYS),
    ("network.round_trip_times", ALWAYS),
    ("network.latency_file", ALWAYS),
    ("network.regions", ALWAYS),
    ("network.classes", ALWAYS),
    ("network.overrides", ALWAYS),
    ("network.mesh.chunk_size", ALWAYS),
    ("network.mesh.peer_count", MESH_GOSSIP),
    ("network.mesh.degree", MESH_GOSSIP),
    ("network.mesh.degree_low", MESH_GOSSIP),
    ("network.mesh.degree_high", MESH_GOSSIP),
    ("network.mesh.lazy_degree", MESH_GOSSIP),
    ("network.mesh.heartbeat", MESH_GOSSIP),
    ("network.mesh.forward_timeout", WHOLE_GOSSIP),
    ("network.mesh.library", MESH_GOSSIP),
    ("network.mesh.flood_publish", WHOLE_GOSSIP),
    ("network.mesh.pace_forwards", ALWAYS),
    (
        "network.mesh.stripe_count",
        require("`network.gossip` set to `segmented`", |scenario, _| {
            scenario.get_settings().network.gossip == GossipName::Segmented
        }),
    ),
    ("virtual.real_backend", ALWAYS),
    ("virtual.work_time_factor", ALWAYS),
    ("trace.validators", ALWAYS),
    ("trace.builders", ALWAYS),
    ("trace.slots", ALWAYS),
    // The validation refuses a key that the fault's kind does not take.
    ("faults", ALWAYS),
    (
        "faults.*",
        require("a `probability` above 0 in this fault", |scenario, index| {
            let Settings { faults, dropped_faults, .. } = scenario.get_settings();
            // A dropped fault shifts the indices.
            let fault =
                index.parse().ok().and_then(|index: usize| faults.get(index)).filter(|_| dropped_faults.is_empty());
            fault.is_none_or(|fault| fault.probability != Some(Share::ZERO))
        }),
    ),
    ("faults.*.probability", ALWAYS),
    ("before", ALWAYS),
];

const INFORMED_BUILDER: Option<Requirement> =
    require("a builder in `builders.strategies` that is not `naive`", |scenario, _| {
        scenario.get_strategies().iter().any(|&strategy| strategy != Strategy::Naive)
    });

fn has_default_system(scenario: &Scenario, lacks_value: fn(&ProofSystemSettings) -> bool) -> bool {
    let systems = &scenario.get_settings().prover.systems;
    systems.is_empty() || systems.iter().any(lacks_value)
}

/// Returns whether a builder can offer a part of a slot's block, whose value always follows the weights.
fn has_partial_blocks(scenario: &Scenario) -> bool {
    scenario.get_settings().transactions.is_some() || scenario.get_strategies().contains(&Strategy::FitDeadline)
}

fn has_measured_values(settings: &Settings) -> bool {
    let rows = settings
        .workload
        .table
        .as_ref()
        .and_then(|table| parse_workload_rows(&table.csv, settings.payload.max_size).ok());
    rows.is_some_and(|rows| rows.iter().all(|row| row.block_value.is_some()))
}

/// Returns the longest entry that covers `key`, and the segment of `key` that its `*` stands for.
fn find_entry(key: &str) -> Option<(&'static (&'static str, Option<Requirement>), &str)> {
    let covers_key = |pattern: &str| {
        let mut segments = key.split('.');
        pattern.split('.').all(|expected| segments.next().is_some_and(|segment| expected == "*" || expected == segment))
    };
    let entry = KEY_REQUIREMENTS.iter().filter(|entry| covers_key(entry.0)).max_by_key(|entry| entry.0.len())?;
    let wildcard = entry.0.split('.').zip(key.split('.')).find(|&(expected, _)| expected == "*");
    Some((entry, wildcard.map_or("", |(_, segment)| segment)))
}

impl Scenario {
    /// Returns what this scenario lacks for `assignment`, a `KEY=VALUE` among its overrides, to have an effect. The text
    /// completes the phrase "it needs ...". A table has an effect if any of its keys has.
    pub fn find_unmet_requirement(&self, assignment: &str) -> Option<&'static str> {
        let find_description = |key: &String| {
            let (&(_, requirement), wildcard) = find_entry(key)?;
            requirement
                .filter(|requirement| !(requirement.is_met)(self, wildcard))
                .map(|requirement| requirement.description)
        };
        list_assigned_keys(assignment).iter().map(find_description).collect::<Option<Vec<_>>>()?.first().copied()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use serde_json::Value;

    /// Returns the keys below `schema`, whose key is `prefix`. A list and a distribution each count as one key.
    fn list_schema_keys(root: &Value, schema: &Value, prefix: &str) -> Vec<String> {
        let alternatives = ["anyOf", "allOf"].iter().flat_map(|name| schema[name].as_array()).flatten();
        let mut alternatives = alternatives.filter(|alternative| alternative["type"] != "null");
        if let Some(reference) = schema["$ref"].as_str() {
            return list_schema_keys(root, root.pointer(&reference[1..]).unwrap(), prefix);
        } else if let (Some(alternative), None) = (alternatives.next(), alternatives.next()) {
            return list_schema_keys(root, alternative, prefix);
        }
        let Some(properties) = schema["properties"].as_object().filter(|_| prefix != "workload.table.") else {
            let is_map = schema["additionalProperties"].is_object();
            return vec![if is_map { format!("{prefix}*") } else { prefix.trim_end_matches('.').into() }];
        };
        properties
            .iter()
            .flat_map(|(name, property)| list_schema_keys(root, property, &format!("{prefix}{name}.")))
            .collect()
    }

    #[test]
    fn table_has_exactly_the_keys_of_the_schema() {
        let schema: Value = serde_json::from_str(&crate::generate_json_schema()).unwrap();
        let schema_keys = list_schema_keys(&schema, &schema, "");
        let table_keys = Vec::from_iter(KEY_REQUIREMENTS.iter().map(|entry| entry.0));
        let missing_keys = Vec::from_iter(schema_keys.iter().filter(|key| !table_keys.contains(&key.as_str())));
        assert!(
            missing_keys.is_empty(),
            "add {missing_keys:?} to KEY_REQUIREMENTS, with what each needs to have an effect"
        );
        let is_known =
            |key: &&str| schema_keys.iter().any(|known| key == known || key.starts_with(&format!("{known}.*")));
        assert_eq!(Vec::from_iter(table_keys.into_iter().filter(|key| !is_known(key))), [""; 0]);
    }
}
