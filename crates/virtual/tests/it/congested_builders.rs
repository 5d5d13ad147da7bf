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

/// One builder wins every slot. The uplink carries 15 MB a slot, and the largest block needs 12 MB without any second copy.
fn run_sole_winner(settings: &str) -> Vec<SlotRow> {
    run_scenario(&format!(
        "seed = 43\nbuilders = {{ count = 2, win_shares = [1.0] }}\npayload.size = {{ uniform = ['50kB', '2MB'] }}
        prover = {{ cost = '30%', proof_wire_size = '300kB' }}
        economics.proving_budget = {{ mean = '100%', deviation = '0%' }}
        network.overrides = [{{ builders = 'all', class = 'x' }}]\n{settings}"
    ))
}

fn count_noops(rows: &[SlotRow]) -> usize {
    rows.iter().filter(|row| row.outcome == RowOutcome::Noop).count()
}

/// See journal/bugs/gossip-and-links/tcore2-builder-uplink-congestion-persists.md.
#[test]
fn builder_recovers_from_an_overloaded_slot() {
    let rows = run_sole_winner("");
    assert!(rows.windows(20).all(|rows| count_noops(rows) < 20), "the run has 20 consecutive no-ops");
    assert_eq!(count_noops(&rows), 0);
}

#[test]
fn requests_for_samples_do_not_congest_a_builder() {
    assert_eq!(count_noops(&run_sole_winner("protocol.availability = 'sampling'")), 0);
}

/// Without A12 there are 41 no-ops.
#[test]
fn requests_for_announced_chunks_do_not_congest_a_builder() {
    let noop_count = count_noops(&run_sole_winner("network.gossip = 'announced'"));
    assert!(noop_count <= 5, "{noop_count} no-ops");
}

/// Without A12 there are 63 no-ops.
#[test]
fn repair_of_lost_messages_does_not_congest_a_builder() {
    let noop_count = count_noops(&run_sole_winner("faults = [{ kind = 'loss', slots = '10-80', amount = '5%' }]"));
    assert!(noop_count <= 20, "{noop_count} no-ops");
}

/// See journal/bugs/gossip-and-links/tproto-deferred-repair-waits-behind-proof.md.
#[test]
fn repair_of_a_lost_chunk_does_not_wait_behind_a_large_proof() {
    for seed in 1..=9 {
        let text = format!(
            "seed = {seed}\nslots = 20\nextra_slots = 3\nvalidators.count = 16\nbuilders.count = 2\npayload.size = '2MB'
            prover = {{ cost = '25%', proof_wire_size = '1MB' }}
            economics.proving_budget = {{ mean = '100%', deviation = '0%' }}
            network.classes = [
                {{ name = 'home', share = '70%', uplink = '50Mbit/s', downlink = '100Mbit/s' }},
                {{ name = 'hosted', share = '30%', uplink = '1Gbit/s', downlink = '1Gbit/s' }},
                {{ name = 'builder', share = '0%', uplink = '14Mbit/s', downlink = '1Gbit/s' }},
            ]
            network.overrides = [{{ builders = 'all', class = 'builder' }}]\nfaults = [{{ kind = 'loss', amount = '1%' }}]"
        );
        let scenario = Scenario::parse("test", &text, &Overrides::default(), &["view-merge"]).unwrap();
        assert_eq!(count_noops(&run_in_memory(&scenario, RunOptions::default()).unwrap().rows), 0, "seed {seed}");
    }
}

/// See journal/bugs/gossip-and-links/tretr-repair-budget-sustains-noops.md.
fn assert_repairs_leave_time_for_proofs(seeds: &[u64]) {
    for seed in seeds {
        let text = format!(
            "seed = {seed}\nslots = 30\nextra_slots = 4\nvalidators.count = 10\npayload.size = '2MB'
            builders = {{ count = 2, win_shares = [1.0] }}\nprover = {{ cost = '25%', proof_wire_size = '100kB' }}
            economics.proving_budget = {{ mean = '100%', deviation = '0%' }}
            network.classes = [
                {{ name = 'home', share = '70%', uplink = '50Mbit/s', downlink = '100Mbit/s' }},
                {{ name = 'hosted', share = '30%', uplink = '1Gbit/s', downlink = '1Gbit/s' }},
                {{ name = 'builder', share = '0%', uplink = '10Mbit/s', downlink = '1Gbit/s' }},
            ]
            network.overrides = [{{ builders = 'all', class = 'builder' }}]
            faults = [{{ kind = 'no-forward', validators = '7-9' }}]"
        );
        let scenario = Scenario::parse("test", &text, &Overrides::default(), &["view-merge"]).unwrap();
        let noop_count = count_noops(&run_in_memory(&scenario, RunOptions::default()).unwrap().rows);
        assert!(noop_count <= 2, "proofs are late: seed {seed} has {noop_count} no-ops");
    }
}

#[test]
fn repairs_for_validators_that_do_not_forward_leave_time_for_the_proof() {
    assert_repairs_leave_time_for_proofs(&[47, 57]);
}

/// The proofs of this seed have so little slack that the repair of four chunks makes them late.
#[test]
#[should_panic(expected = "proofs are late")]
fn repairs_leave_time_for_a_proof_without_slack() {
    assert_repairs_leave_time_for_proofs(&[105]);
}

/// See journal/bugs/figures/congested-builder-overbids.md.
#[test]
fn builder_that_wins_every_slot_bids_by_its_chance() {
    let rows = run_scenario(
        "seed = 7\npayload.size = { uniform = ['10kB', '400kB'] }\nnetwork.packet_loss = '2%'
        builders = { count = 2, win_shares = [0.5, 0.5], strategies = [{ builders = 'all', strategy = 'fit-deadline' }] }
        prover = { cost = { uniform = ['55%', '78%'] }, proof_wire_size = '1MB', estimate_error = 0.05 }
        network.overrides = [{ builders = '0-0', class = 'x' }, { builders = '1-1', class = 'y' }]",
    );
    assert_bids_match_outcomes(&rows);
}

/// The other builder proves no block in time. The winner's uplink carries one block in time, but not one in every slot.
#[test]
fn builder_that_wins_above_its_win_share_bids_by_its_chance() {
    let rows = run_scenario(
        "seed = 1\nbuilders = { count = 2, win_shares = [0.02, 0.98], speeds = [1.0, 0.1] }
        payload = { size = '5MB', max_size = '5MB' }\nprover.cost = '20%'
        network.overrides = [{ builders = '0', class = 'x' }, { builders = '1', class = 'v' }]",
    );
    assert_bids_match_outcomes(&rows);
}

fn assert_bids_match_outcomes(rows: &[SlotRow]) {
    // A bid is at most the value times the builder's chance.
    let min_expected_count: f64 =
        rows.iter().filter_map(|row| Some(row.bid_value? as f64 / row.block_value? as f64)).sum();
    let proven_count = rows.iter().filter(|row| row.outcome == RowOutcome::Proven).count();
    assert!(
        proven_count as f64 >= min_expected_count / 2.0,
        "the bids assume {min_expected_count:.0} proven blocks, and there are {proven_count}"
    );
}

/// See journal/bugs/protocol/duplicate-proofs-fill-uplink.md.
#[test]
fn queries_of_backup_relays_do_not_congest_a_builder() {
    let text =
        "seed = 1\nslots = 24\nvalidators.count = 4\nbuilders.count = 1\ntiming.slot = '12s'\npayload.size = '20kB'
        prover = { cost = '20ms', proof_wire_size = '1MB', systems = [{ name = 'a' }, { name = 'b' }, { name = 'c' }] }
        faults = [{ kind = 'bandwidth', slots = '2-24', builders = 'all', uplink = '10Mbit/s' }]";
    let scenario = Scenario::parse("test", text, &Overrides::default(), &["view-merge"]).unwrap();
    let rows = run_in_memory(&scenario, RunOptions::default()).unwrap().rows;
    assert_eq!(rows.iter().filter(|row| row.outcome == RowOutcome::Proven).count(), 24);
}

/// See journal/bugs/gossip-and-links/tfinal-halved-repair-budget-loses-slots.md.
#[test]
#[should_panic(expected = "repairs are late")]
fn repair_budget_covers_the_lost_chunks_of_a_slow_builder() {
    let count_seed_noops = |seed| {
        let text = format!(
            "seed = {seed}\nslots = 20\nextra_slots = 3\nvalidators.count = 25\npayload.size = '1MB'
            builders = {{ count = 2, win_shares = [1.0] }}\nprover = {{ cost = '25%', proof_wire_size = '1MB' }}
            economics.proving_budget = {{ mean = '100%', deviation = '0%' }}
            network.classes = [
                {{ name = 'home', share = '70%', uplink = '50Mbit/s', downlink = '100Mbit/s' }},
                {{ name = 'hosted', share = '30%', uplink = '1Gbit/s', downlink = '1Gbit/s' }},
                {{ name = 'builder', share = '0%', uplink = '10Mbit/s', downlink = '1Gbit/s' }},
            ]
            network.overrides = [{{ builders = 'all', class = 'builder' }}]\nfaults = [{{ kind = 'loss', amount = '1%' }}]"
        );
        let scenario = Scenario::parse("test", &text, &Overrides::default(), &["view-merge"]).unwrap();
        count_noops(&run_in_memory(&scenario, RunOptions::default()).unwrap().rows)
    };
    assert_eq!([4, 7].map(count_seed_noops), [0, 0], "repairs are late");
}
