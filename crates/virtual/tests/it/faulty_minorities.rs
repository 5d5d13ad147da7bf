//! Faults of less than a third of the stake that cover the fastest validators, or nearly all validators by count.

use slotsim_results::{RowOutcome, SlotRow};
use slotsim_scenario::{Overrides, Scenario};
use slotsim_virtual::{RunOptions, run_in_memory};

/// Validators 3 to 99 have 31.6% of the stake.
const THREE_LARGE_VALIDATORS: &str = "validators = { count = 100, stakes = [70, 70, 70] }";

fn create_scenario(slot_count: u64, settings: &str, kind: &str, validators: &str) -> Scenario {
    let text = format!(
        "slots = {slot_count}\nbuilders.count = 5\npayload.size = '20kB'\nprover.cost = '150ms'\n{settings}
        faults = [{{ kind = '{kind}', validators = '{validators}', slots = '3-{slot_count}' }}]"
    );
    Scenario::parse("test", &text, &Overrides::default(), &["view-merge"]).unwrap()
}

fn assert_blocks_proven(settings: &str, kind: &str, validators: &str) {
    let rows = run_in_memory(&create_scenario(16, settings, kind, validators), RunOptions::default()).unwrap().rows;
    let list_slots = |outcome| {
        let rows = rows.iter().filter(|row| row.outcome == outcome);
        rows.map(|row: &SlotRow| (row.slot, row.reason.to_string())).collect::<Vec<_>>()
    };
    assert_eq!(list_slots(RowOutcome::Noop), [], "{kind} of {validators} with {settings}");
    // The slots of crashed proposers are empty.
    let min_count = if kind == "crash" { 8 } else { rows.len() };
    assert!(list_slots(RowOutcome::Proven).len() >= min_count, "lost slots: {:?}", list_slots(RowOutcome::Empty));
}

#[test]
fn proof_bypasses_the_fastest_validators_if_they_do_not_forward() {
    assert_blocks_proven("validators.count = 300", "no-forward", "fastest:20%");
}

#[test]
fn proof_bypasses_small_validators_that_do_not_forward() {
    assert_blocks_proven(THREE_LARGE_VALIDATORS, "no-forward", "3-99");
}

#[test]
fn large_proof_bypasses_small_validators_that_do_not_forward() {
    for seed in 1..=4 {
        let settings = format!("seed = {seed}\n{THREE_LARGE_VALIDATORS}\nprover.proof_wire_size = '300kB'");
        assert_blocks_proven(&settings, "no-forward", "3-99");
    }
}

/// Returns the rows of four slots whose large proofs only `home` links forward to 1,000 validators.
fn run_with_slow_backup_relays(seed: u64, proof_size: &str, proving_cost: &str) -> Vec<SlotRow> {
    let text = format!(
        "seed = {seed}\nslots = 4\nextra_slots = 2\npayload.size = '200kB'
        prover = {{ proof_wire_size = '{proof_size}', cost = '{proving_cost}' }}
        faults = [{{ kind = 'no-forward', validators = 'fastest:20%' }}]"
    );
    let scenario = Scenario::parse("test", &text, &Overrides::default(), &["view-merge"]).unwrap();
    run_in_memory(&scenario, RunOptions::default()).unwrap().rows
}

fn list_outcomes_with_slow_backup_relays(proving_cost: &str) -> Vec<RowOutcome> {
    run_with_slow_backup_relays(1, "2MB", proving_cost).iter().map(|row| row.outcome).collect()
}

/// Without a timely quorum, the outcome depends on the next proposer.
fn assert_quorum_is_timely(rows: &[SlotRow]) {
    let timely_counts = Vec::from_iter(rows.iter().map(|row| row.timely_count));
    assert!(timely_counts.iter().all(|&count| count >= 667), "no quorum is timely: {timely_counts:?}");
}

#[test]
fn backup_relays_share_the_upload_of_a_large_proof() {
    assert_eq!(list_outcomes_with_slow_backup_relays("172ms"), [RowOutcome::Proven; 4]);
}

/// See journal/bugs/protocol/tcore-no-forward-large-proofs.md.
#[test]
fn large_proof_that_is_just_early_bypasses_the_fastest_validators() {
    assert_eq!(list_outcomes_with_slow_backup_relays("270ms"), [RowOutcome::Proven; 4], "honest blocks are lost");
}

#[test]
fn members_pass_on_the_large_proof_of_a_slow_backup_relay() {
    assert_quorum_is_timely(&run_with_slow_backup_relays(1, "1MB", "330ms"));
}

#[test]
#[should_panic(expected = "no quorum is timely")]
fn two_megabyte_proof_of_a_distant_builder_bypasses_the_fastest_validators() {
    assert_quorum_is_timely(&run_with_slow_backup_relays(2, "2MB", "270ms"));
}

#[test]
fn mesh_connects_the_large_validators_if_the_small_ones_crash() {
    for mode in ["whole", "announced"] {
        assert_blocks_proven(&format!("{THREE_LARGE_VALIDATORS}\nnetwork.gossip = '{mode}'"), "crash", "3-99");
    }
}

/// Returns how many of 40 slots are no-ops if the small validators of a mesh forward neither payloads nor proofs.
fn count_mesh_noops(mode: &str, proof_size: &str, seed: u64) -> usize {
    let settings = format!(
        "seed = {seed}\n{THREE_LARGE_VALIDATORS}\nnetwork.gossip = '{mode}'\nprover.proof_wire_size = '{proof_size}'"
    );
    let rows =
        run_in_memory(&create_scenario(40, &settings, "no-forward", "3-99"), RunOptions::default()).unwrap().rows;
    rows.iter().filter(|row| row.outcome == RowOutcome::Noop).count()
}

/// See journal/bugs/gossip-and-links/mesh-keeps-peers-that-do-not-forward.md.
#[test]
fn mesh_delivers_every_block_if_the_small_validators_do_not_forward() {
    (1..=20).for_each(|seed| assert_eq!(count_mesh_noops("announced", "300kB", seed), 0, "seed {seed} has no-ops"));
    for (mode, proof_size, seed) in
        [("whole", "300kB", 18), ("whole", "1kB", 3), ("announced", "1kB", 1), ("announced", "1kB", 6)]
    {
        assert_eq!(count_mesh_noops(mode, proof_size, seed), 0, "{mode}, {proof_size}, seed {seed}");
    }
}

#[test]
fn snapshots_are_certified_while_the_small_validators_are_down() {
    let settings = format!("{THREE_LARGE_VALIDATORS}\nprotocol.custody_retention_slots = 32");
    let summary =
        run_in_memory(&create_scenario(200, &settings, "crash", "3-99"), RunOptions::default()).unwrap().summary;
    assert_eq!(summary.slots.overdue_deletion_slots.slot_count, 0);
}

/// The payload is still spreading when the backup relays would ask for it.
#[test]
fn backup_relays_do_not_overload_a_limited_builder() {
    let text = "slots = 20\nvalidators = { count = 30, stakes = [2] }\nbuilders.count = 2\npayload.size = '500kB'
        network.gossip = 'announced'\neconomics.proving_budget = { mean = '70%', deviation = '2%' }
        faults = [{ kind = 'bandwidth', builders = 'all', uplink = '1200kbit/s' }]";
    let scenario = Scenario::parse("test", text, &Overrides::default(), &["view-merge"]).unwrap();
    let rows = run_in_memory(&scenario, RunOptions::default()).unwrap().rows;
    assert!(rows.iter().all(|row| row.outcome == RowOutcome::Proven));
}
