//! A varied key is refused exactly where it would change no result.

use crate::sweep::{create_grid, create_grid_options};
use slotsim_scenario::Scenario;
use slotsim_sweep::Dimension;

const RATIONAL: &str = "builders.strategies=[{builders='all',strategy='rational'}]";
const NAIVE: &str = "builders.strategies=[{builders='all',strategy='naive'}]";
const WHOLE: &str = "network.gossip=whole";
const ANNOUNCED: &str = "network.gossip=announced";
const MANY_VALIDATORS: &str = "validators.count=24";
const OWN_SYSTEM: &str = "prover.systems=[{name='a',proof_wire_size='1kB',verification_time='1ms',cost_sigma=0.2}]";
const VALUES: &str =
    "workload.table={source='x',csv=\"proving_ms,payload_bytes,block_value\\n900,5000,70000\\n1900,9000,90000\"}";
const BUDGETS: &str = "economics.proving_budget={mean='10%',deviation='5%'},{mean='70%',deviation='5%'}";

/// The dimension, settings that leave it unused, a part of the error, and settings with which it has an effect.
const CASES: &[(&str, &[&str], &str, &[&str])] = &[
    ("protocol.committee_size=1,7", &[], "`committee`", &["protocol.voting_rule=committee"]),
    (
        "protocol.committee_threshold=1,7",
        &["protocol.voting_rule=frozen-only"],
        "`committee`",
        &["protocol.voting_rule=committee", "protocol.committee_size=7"],
    ),
    (
        "protocol.observations=always,on-demand",
        &["protocol.voting_rule=committee"],
        "on demand",
        &["protocol.voting_rule=frozen-only"],
    ),
    ("protocol.sample_count=1,5", &[], "`sampling`", &["protocol.availability=sampling"]),
    ("protocol.shard_message_limit=8,30", &[], "`validators.count`", &[MANY_VALIDATORS]),
    ("validators.stake=1,5", &["validators.stakes=[1,1,1,1,1,1,2]"], "`validators.stakes`", &["validators.stakes=[2]"]),
    ("builders.win_shares=[0.1],[1]", &["builders={count=1}"], "`builders.count`", &[]),
    (
        "builders.safety_margin=1%,95%",
        &[RATIONAL],
        "`fit-deadline`",
        &["builders.strategies=[{builders='all',strategy='fit-deadline'}]"],
    ),
    ("economics.decision_time=40%,60%", &[], "`rational`", &[RATIONAL]),
    (
        "economics.overrides.0.decision_time=40%,60%",
        &["economics.overrides.0.builders=all"],
        "`rational`",
        &["economics.overrides.0.builders=all", RATIONAL],
    ),
    (BUDGETS, &[NAIVE], "`naive`", &[]),
    ("economics.size_weight=0%,50%", &[VALUES], "`block_value`", &[]),
    ("economics.cost_weight=0%,50%", &["prover.cost=100ms"], "`prover.cost`", &[]),
    ("prover.proof_wire_size=1kB,90kB", &[OWN_SYSTEM], "`prover.systems`", &["prover.systems=[{name='a'}]"]),
    ("prover.verification_time=1ms,90ms", &[OWN_SYSTEM], "`prover.systems`", &[]),
    (
        "prover.correlation=0,1",
        &["prover.systems=[{name='a'},{name='b'}]"],
        "`cost_sigma`",
        &["prover.systems=[{name='a',cost_sigma=0.2},{name='b',cost_sigma=0.2}]"],
    ),
    ("workload.order=sequence,random", &[], "`workload.file`", &[VALUES]),
    ("network.congestion_control=reno,bbr", &["network.transport=ideal"], "`tcp`", &[]),
    (
        "network.profile=lan,global",
        &[
            "network={regions=[{name='a',share='100%'}],round_trip_times=[['9ms']],classes=[{name='b',share='100%',uplink='1Gbps',downlink='1Gbps'}]}",
        ],
        "`network.regions`",
        &[],
    ),
    ("network.mesh.stripe_count=1,4", &[WHOLE], "`segmented`", &[MANY_VALIDATORS]),
    ("network.mesh.peer_count=8,20", &[MANY_VALIDATORS], "`announced`", &[ANNOUNCED, MANY_VALIDATORS]),
    ("network.mesh={degree=2},{degree=6}", &[], "`announced`", &[WHOLE]),
    ("network.mesh.degree_low=1,8", &[MANY_VALIDATORS], "`announced`", &[WHOLE, MANY_VALIDATORS]),
    ("network.mesh.degree_high=8,20", &[MANY_VALIDATORS], "`announced`", &[WHOLE, MANY_VALIDATORS]),
    ("network.mesh.lazy_degree=0,6", &[MANY_VALIDATORS], "`announced`", &[WHOLE, MANY_VALIDATORS]),
    ("network.mesh.heartbeat=1%,20%", &[], "`announced`", &[WHOLE, MANY_VALIDATORS]),
    ("network.mesh.library=rust-libp2p,go-libp2p", &[MANY_VALIDATORS], "`announced`", &[WHOLE, MANY_VALIDATORS]),
    ("network.mesh.flood_publish=true,false", &[ANNOUNCED, MANY_VALIDATORS], "`whole`", &[WHOLE, MANY_VALIDATORS]),
    (
        "network.mesh.forward_timeout=0%,90%",
        &[ANNOUNCED, MANY_VALIDATORS],
        "`whole`",
        &[WHOLE, "payload.size=2MB", "timing.speedup=1"],
    ),
    (
        "faults.0.factor=2,9",
        &["faults=[{kind='slow-builder',probability=0}]"],
        "`probability`",
        &["faults=[{kind='slow-builder'}]"],
    ),
    (
        "faults[0].factor=2,9",
        &["faults=[{kind='slow-builder',slots='20'}]"],
        "--slots",
        &["faults=[{kind='slow-builder',slots='2'}]"],
    ),
];

/// Returns whether the two values of `dimension` give different rows.
fn has_effect(dimension: &str, assignments: &[&str]) -> bool {
    let run_value = |index: usize| {
        let mut options = create_grid_options(&[], assignments, 1);
        options.overrides.assignments.extend(dimension.parse::<Dimension>().unwrap().values[index].assignments.clone());
        let scenario = Scenario::load(options.scenario, &options.overrides, options.voting_rules).unwrap();
        let rows = slotsim_virtual::run_in_memory(&scenario, Default::default()).unwrap().rows;
        // The ids and the states depend on the chain id, which covers every setting.
        Vec::from_iter(rows.into_iter().map(|row| slotsim_results::SlotRow {
            block_id: None,
            pre_state: Default::default(),
            post_state: Default::default(),
            ..row
        }))
    };
    run_value(0) != run_value(1)
}

#[test]
fn key_is_refused_without_the_setting_that_gives_it_an_effect() {
    for &(dimension, unused_settings, expected, used_settings) in CASES {
        let message = create_grid(&[dimension], unused_settings, 1).err().map(|error| format!("{error:#}"));
        assert!(
            message.as_ref().is_some_and(|text| text.contains("has no effect") && text.contains(expected)),
            "{dimension}: {message:?}"
        );
        assert!(!has_effect(dimension, unused_settings), "{dimension} is refused, and has an effect");
        assert!(create_grid(&[dimension], used_settings, 1).is_ok(), "{dimension} with {used_settings:?}");
        assert!(has_effect(dimension, used_settings), "{dimension} has no effect with {used_settings:?}");
    }
}

#[test]
fn key_needs_an_effect_at_one_point_only() {
    for (dimensions, is_accepted) in [
        (&["protocol.sample_count=2,4", "protocol.availability=full,sampling"][..], true),
        (&["mode=full(),light(protocol.availability=sampling,protocol.sample_count=2)"], true),
        (&["mode=light(protocol.availability=sampling),few(protocol.sample_count=2)"], false),
        (&["protocol={sample_count=2},{sample_count=2,relay_count=2}"], true),
        (&["faults.0.factor=2,9", "faults.0.slots=20,2"], true),
        (&["faults.0.factor=2,9", "faults.0.slots=20,21"], false),
    ] {
        let result = create_grid(dimensions, &["faults=[{kind='slow-builder'}]"], 1);
        assert_eq!(result.is_ok(), is_accepted, "{dimensions:?}");
    }
}
