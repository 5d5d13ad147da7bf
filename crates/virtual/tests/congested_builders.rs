//! Builders whose uplink barely carries their payloads and large proofs.

use slotsim_results::{RowOutcome, SlotRow};
use slotsim_scenario::{Overrides, Scenario};
use slotsim_virtual::{RunOptions, run_in_memory};

fn run_scenario(settings: &str) -> Vec<SlotRow> {
    let text = format!(
        "slots = 80\nvalidators.count = 12\n{settings}
        network.classes = [
            {{ name = 'v', share = '100%', uplink = '100Mbit/s', downlink = '100Mbit/s' }},
            {{ name = 'x', share = '0%', uplink = '10Mbit/s', downlink = '1Gbit/s' }},
            {{ name = 'y', share = '0%', uplink = '3003kbit/s', downlink = '1Gbit/s' }},
        ]"
    );
    let scenario = Scenario::parse("test", &text, &Overrides::default(), &["view-merge"]).unwrap();
    run_in_memory(&scenario, RunOptions::default()).unwrap().rows
}

/// See journal/bugs/gossip-and-links/tcore2-builder-uplink-congestion-persists.md.
#[test]
#[should_panic(expected = "20 consecutive no-ops")]
fn builder_recovers_from_an_overloaded_slot() {
    let rows = run_scenario(
        "seed = 43\nbuilders = { count = 2, win_shares = [1.0] }\npayload.size = { uniform = ['50kB', '2MB'] }
        prover = { cost = '30%', proof_wire_size = '300kB' }
        economics.proving_budget = { mean = '100%', deviation = '0%' }
        network.overrides = [{ builders = 'all', class = 'x' }]",
    );
    let has_only_noops = |rows: &[SlotRow]| rows.iter().all(|row| row.outcome == RowOutcome::Noop);
    assert!(!rows.windows(20).any(has_only_noops), "the run has 20 consecutive no-ops");
}

/// See journal/bugs/figures/congested-builder-overbids.md.
#[test]
#[should_panic(expected = "the bids assume")]
fn builder_that_wins_every_slot_bids_by_its_chance() {
    let rows = run_scenario(
        "seed = 7\npayload.size = { uniform = ['10kB', '400kB'] }\nnetwork.packet_loss = '2%'
        builders = { count = 2, win_shares = [0.5, 0.5], strategies = [{ builders = 'all', strategy = 'fit-deadline' }] }
        prover = { cost = { uniform = ['55%', '78%'] }, proof_wire_size = '1MB', estimate_error = 0.05 }
        network.overrides = [{ builders = '0-0', class = 'x' }, { builders = '1-1', class = 'y' }]",
    );
    // A bid is at most the value times the builder's chance.
    let min_expected_count: f64 =
        rows.iter().filter_map(|row| Some(row.bid_value? as f64 / row.block_value? as f64)).sum();
    let proven_count = rows.iter().filter(|row| row.outcome == RowOutcome::Proven).count();
    assert!(
        proven_count as f64 >= min_expected_count / 2.0,
        "the bids assume {min_expected_count:.0} proven blocks, and there are {proven_count}"
    );
}
