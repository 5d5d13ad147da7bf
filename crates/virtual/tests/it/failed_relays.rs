//! The first payload after relays of `segmented` gossip have failed, with 115 ms added to each hop. The delay bound is 420 ms.

use slotsim_results::RowOutcome;
use slotsim_scenario::{Overrides, Scenario};
use slotsim_virtual::{RunOptions, run_in_memory};
use std::ops::RangeInclusive;

fn assert_no_noops(profile: &str, validator_count: u32, crashed_count: u32) {
    for seed in 1..=5 {
        let text = format!(
            "seed = {seed}\nslots = 40\nvalidators.count = {validator_count}\nbuilders.count = 3\npayload.size = '200kB'
            network.profile = '{profile}'\ntiming = {{ observation_deadline = '65%', prevote_deadline = '30%' }}
            faults = [
                {{ kind = 'delay', amount = '115ms' }},
                {{ kind = 'crash', slots = '10-40', validators = 'random:{crashed_count}' }},
            ]"
        );
        let scenario = Scenario::parse("test", &text, &Overrides::default(), &["view-merge"]).unwrap();
        for row in run_in_memory(&scenario, RunOptions::default()).unwrap().rows {
            assert!(row.outcome != RowOutcome::Noop, "slot {} of seed {seed} is a no-op: {}", row.slot, row.reason);
        }
    }
}

#[test]
fn failed_sole_root_makes_no_block_a_noop() {
    assert_no_noops("lan", 6, 1);
    assert_no_noops("lan", 16, 5);
}

/// See journal/bugs/gossip-and-links/slow-root-delays-stripe.md.
#[test]
fn failed_relays_of_several_regions_make_no_block_a_noop() {
    assert_no_noops("global", 40, 8);
}

/// Returns the no-ops of runs in which a builder's uplink is so slow that each stripe has one root.
fn count_noops_with_slow_builders(payload_size: &str, seeds: RangeInclusive<u64>) -> usize {
    let count_noops = |seed| {
        let text = format!(
            "seed = {seed}\nslots = 14\nvalidators.count = 40\nbuilders.count = 3\npayload.size = '{payload_size}'\nprover.cost = '150ms'
            network.overrides = [{{ builders = 'all', class = 'home' }}]
            timing = {{ observation_deadline = '65%', prevote_deadline = '30%' }}
            faults = [{{ kind = 'delay', amount = '115ms' }}, {{ kind = 'crash', slots = '10-14', validators = 'random:8' }}]"
        );
        let scenario = Scenario::parse("test", &text, &Overrides::default(), &["view-merge"]).unwrap();
        let rows = run_in_memory(&scenario, RunOptions::default()).unwrap().rows;
        rows.iter().filter(|row| row.outcome == RowOutcome::Noop).count()
    };
    seeds.map(count_noops).sum()
}

/// Without probes there are 10.
#[test]
fn failed_roots_of_a_slow_builder_make_no_block_a_noop() {
    assert_eq!(count_noops_with_slow_builders("600kB", 1..=20), 0, "honest blocks are no-ops");
}

/// Without probes there are 11.
#[test]
fn failed_roots_make_no_large_block_a_noop_in_most_runs() {
    assert_eq!(count_noops_with_slow_builders("2MB", 1..=20), 0, "honest blocks are no-ops");
}

/// See journal/bugs/gossip-and-links/slow-root-delays-stripe.md.
#[test]
#[should_panic(expected = "honest blocks are no-ops")]
fn failed_roots_make_no_large_block_a_noop() {
    assert_eq!(count_noops_with_slow_builders("2MB", 51..=60), 0, "honest blocks are no-ops");
}

/// The builder's uplink carries only one copy of the payload before the proof must leave.
#[test]
fn backup_roots_delay_no_large_proof() {
    let text = "slots = 24\nvalidators.count = 28\nbuilders.count = 3\npayload.size = '2MB'
        prover = { cost = '30ms', proof_wire_size = '300kB' }
        economics.proving_budget = { mean = '100%', deviation = '0%' }
        faults = [
            { kind = 'late-proposer', validators = 'all', amount = '200ms', slots = '2', every = 2 },
        ]
        network.overrides = [{ builders = 'all', class = 'builder' }]
        network.classes = [
            { name = 'home', share = '80%', uplink = '50Mbit/s', downlink = '100Mbit/s', access_latency = '10ms' },
            { name = 'datacenter', share = '20%', uplink = '1Gbit/s', downlink = '1Gbit/s', access_latency = '1ms' },
            { name = 'builder', share = '0%', uplink = '15Mbit/s', downlink = '100Mbit/s', access_latency = '10ms' },
        ]";
    let scenario = Scenario::parse("test", text, &Overrides::default(), &["view-merge"]).unwrap();
    for row in run_in_memory(&scenario, RunOptions::default()).unwrap().rows {
        assert!(row.outcome == RowOutcome::Proven, "slot {} is not proven: {}", row.slot, row.reason);
    }
}
