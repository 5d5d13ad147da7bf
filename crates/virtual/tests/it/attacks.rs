//! Attacks reach their targets on the modelled network, and the summary reports those that do not.

use slotsim_scenario::{FaultKind, Overrides, Scenario};
use slotsim_spec::ProposerRules;
use slotsim_types::{Digest, Slot};
use slotsim_virtual::{RunOptions, RunOutcome, run_in_memory};

fn parse_scenario(text: &str) -> Scenario {
    Scenario::parse("test", text, &Overrides::default(), &slotsim_core::voting::list_rule_names()).unwrap()
}

fn run_scenario(text: &str) -> RunOutcome {
    let options = RunOptions { thread_count: Some(1), ..RunOptions::default() };
    let outcome = run_in_memory(&parse_scenario(text), options).unwrap();
    assert_eq!(outcome.summary.get_exit_status(), 0, "{}", outcome.summary);
    outcome
}

/// Runs 6 slots of 200 validators and 3 builders, of which builder 0 always bids highest.
fn run_faults(proof_size: &str, faults: &str) -> RunOutcome {
    let text = format!(
        "slots = 6\nextra_slots = 3\nvalidators.count = 200\nbuilders = {{ count = 3, win_shares = [1.0] }}\n\
         payload.size = '50kB'\nprover.proof_wire_size = '{proof_size}'\nfaults = [{faults}]"
    );
    run_scenario(&text)
}

#[test]
fn split_view_reaches_the_requested_share_at_every_size_that_the_uplink_allows() {
    for proof_size in ["256B", "1448B", "1449B", "8KiB", "9kB", "300kB", "2MB"] {
        let outcome = run_faults(
            proof_size,
            "{ kind = 'split-view', slots = '2', recipients = 1 }, { kind = 'split-view', slots = '4' },
             { kind = 'split-view', slots = '6', recipients = '90%' }",
        );
        assert_eq!([1, 3, 5].map(|index| outcome.rows[index].timely_count), [1, 100, 180], "{proof_size}");
    }
}

#[test]
fn split_view_that_exceeds_the_uplink_is_reported() {
    let outcome = run_faults(
        "4MB",
        "{ kind = 'split-view', slots = '4', recipients = '90%' }, { kind = 'prover-killer', slots = '4', cost = '600ms' }",
    );
    let timely_count = outcome.rows[3].timely_count;
    assert!(timely_count < 180);
    let expected = format!(
        "attack missed split-view in 1 slot (4) of 1; in slot 4, {timely_count} validators were timely instead of 180\n"
    );
    assert!(outcome.summary.to_string().contains(&expected), "{}", outcome.summary);
    assert_eq!(outcome.summary.attacks.len(), 1);
}

#[test]
fn each_attack_is_compared_with_its_target() {
    for (keys, expected_attack_count, expected_miss_count) in [
        ("kind = 'split-view'", 2, 0),
        ("kind = 'split-view', margin = '30%'", 2, 2),
        ("kind = 'withhold-proof'", 2, 0),
        ("kind = 'withhold-proof', recipients = 5", 2, 2),
        ("kind = 'withhold-proof', release_at = '50%'", 0, 0),
        ("kind = 'withhold-proof', builders = '1'", 0, 0),
        ("kind = 'withhold-payload'", 2, 0),
        ("kind = 'withhold-payload', recipients = 50", 2, 2),
        ("kind = 'prover-killer', cost = '80%'", 2, 0),
        ("kind = 'prover-killer', cost = '50%'", 2, 2),
        ("kind = 'slow-builder', factor = 20", 2, 0),
        ("kind = 'slow-builder', factor = 2", 2, 2),
        ("kind = 'omit-proof'", 2, 0),
        ("kind = 'omit-proof', builders = '0'", 2, 2),
        ("kind = 'vanish'", 0, 0),
    ] {
        let summary = run_faults("256B", &format!("{{ slots = '2,5', {keys} }}")).summary;
        let result = summary.attacks.into_values().next().unwrap_or_default();
        let counts = (result.attack_count, result.missed_slots.slot_count);
        assert_eq!(counts, (expected_attack_count, expected_miss_count), "{keys}");
    }
}

#[test]
fn proposer_with_one_bid_cannot_equivocate() {
    for (builder_count, expected_miss_count) in [(1, 1), (3, 0)] {
        let settings = format!("slots = 1\nvalidators.count = 10\nbuilders.count = {builder_count}\n");
        let proposer = parse_scenario(&settings).create_config(Digest::default()).get_scheduled_proposer(Slot(1));
        let outcome =
            run_scenario(&format!("{settings}faults = [{{ kind = 'equivocate', validators = '{proposer}' }}]"));
        let result = &outcome.summary.attacks[&FaultKind::Equivocate];
        assert_eq!((result.attack_count, result.missed_slots.slot_count), (1, expected_miss_count));
    }
}

#[test]
fn fault_of_one_builder_labels_its_slots_also_if_the_proposers_clock_is_ahead() {
    let outcome = run_faults("256B", "{ kind = 'withhold-proof', builders = '0' }");
    assert_eq!(outcome.rows.iter().map(|row| &*row.fault).collect::<Vec<_>>(), ["withhold-proof"; 6]);
    assert_eq!(outcome.summary.slots.fault_free.slot_count, 0);
}

fn format_mesh_scenario(gossip: &str, profile: &str) -> String {
    format!(
        "slots = 6\nvalidators.count = 100\npayload.size = '100kB'\nprover.proof_wire_size = '300kB'\n\
         network.gossip = '{gossip}'\nnetwork.profile = '{profile}'\n\
         faults = [{{ kind = 'split-view', slots = '3,6', recipients = 20 }}]"
    )
}

#[test]
fn split_view_does_not_leak_through_a_mesh() {
    for gossip in ["whole", "announced"] {
        let outcome = run_scenario(&format_mesh_scenario(gossip, "global"));
        assert_eq!([2, 5].map(|index| outcome.rows[index].timely_count), [20, 20], "the attack missed under {gossip}");
    }
}

/// Asserts that more than `recipient_count` validators are timely in `slots`, that the summary reports it, and that the
/// split is exact without clock skew and jitter.
fn assert_split_view_leaks(text: &str, slots: &[u64], recipient_count: u32) {
    let outcome = run_scenario(text);
    let control = run_scenario(&format!("{text}\ntiming.clock_skew = '0s'\nnetwork.jitter = '0%'"));
    for index in slots.iter().map(|&slot| slot as usize - 1) {
        assert!(outcome.rows[index].timely_count > recipient_count, "{:?}", outcome.rows[index]);
        assert_eq!(control.rows[index].timely_count, recipient_count);
    }
    let expected_ranges: Vec<_> = slots.iter().map(|&slot| (slot, slot)).collect();
    assert_eq!(outcome.summary.attacks[&FaultKind::SplitView].missed_slots.ranges, expected_ranges);
}

#[test]
fn split_view_leaks_through_a_mesh_that_is_faster_than_the_clock_skew() {
    for gossip in ["whole", "announced"] {
        assert_split_view_leaks(&format_mesh_scenario(gossip, "lan"), &[3, 6], 20);
    }
}

#[test]
fn split_view_leaks_to_a_near_mesh_peer_whose_clock_is_behind() {
    let text = "seed = 9\nslots = 2\nvalidators.count = 100\nbuilders.count = 3\npayload.size = '20kB'\n\
         network.gossip = 'announced'\nprover.proof_wire_size = '20kB'\nfaults = [{ kind = 'split-view', slots = '2' }]";
    assert_split_view_leaks(text, &[2], 50);
}

#[test]
fn builder_that_will_vanish_still_omits_the_proof_from_its_bid() {
    let outcome = run_faults("256B", "{ kind = 'vanish', slots = '2' }, { kind = 'omit-proof', slots = '2' }");
    assert_eq!(outcome.rows[1].reason, slotsim_results::Reason::OutcomeRejected);
}
