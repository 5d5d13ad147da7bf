//! Runs the first seeds and the stored cases, and shows that the generator is broad and that the checks can fail.

use rayon::prelude::*;
use slotsim_fuzz::{Failure, check_case, generate_case, shrink_case};
use std::path::Path;

const SEED_COUNT: u64 = 600;
const SMALL_CLUSTER: &str =
    "slots = 20\nextra_slots = 2\n[timing]\nclock_skew = \"0ms\"\n[validators]\ncount = 7\n[builders]\ncount = 2\n";

fn assert_cases_pass(cases: impl ParallelIterator<Item = (String, String)>) {
    let failures: Vec<_> =
        cases.filter_map(|(name, text)| Some(format!("{name}: {}", check_case(&text).err()?))).collect();
    assert!(failures.is_empty(), "{} cases failed:\n{}", failures.len(), failures.join("\n"));
}

fn check_small_case(requirement: &str, faults: &str) -> Result<(), Failure> {
    let comment = format!("#fuzz {{ first_slot = 10, last_slot = 20, grace_slots = 2, excluded = {requirement} }}");
    check_case(&format!("{comment}\n{SMALL_CLUSTER}[[faults]]\n{faults}")).map(drop)
}

#[test]
#[ignore = "needs much CPU time"]
fn first_seeds_pass() {
    assert_cases_pass((0..SEED_COUNT).into_par_iter().map(|seed| (format!("seed {seed}"), generate_case(seed))));
}

#[test]
#[ignore = "needs much CPU time"]
fn regression_cases_pass() {
    let entries = Path::new(env!("CARGO_MANIFEST_DIR")).join("regressions").read_dir().unwrap();
    let paths: Vec<_> = entries.map(|entry| entry.unwrap().path()).collect();
    assert!(!paths.is_empty());
    assert_cases_pass(
        paths.par_iter().map(|path| (path.display().to_string(), std::fs::read_to_string(path).unwrap())),
    );
}

/// See journal/bugs/tests/fuzz-downlink-below-one-payload.md.
#[test]
fn retrieval_succeeds_under_the_lowest_drawn_bandwidth() {
    let text = include_str!("../cases/downlink-below-one-payload.toml");
    assert_cases_pass(rayon::iter::once(("200 kbit/s".into(), text.into())));
}

/// See journal/bugs/gossip-and-links/backlog-outlasts-bandwidth-fault.md.
#[test]
fn blocks_are_proven_soon_after_large_payloads_on_slow_links() {
    let text = include_str!("../cases/backlog-outlasts-bandwidth-fault.toml");
    assert_cases_pass(rayon::iter::once(("2 MB at 200 kbit/s".into(), text.into())));
}

/// See journal/bugs/gossip-and-links/no-forward-under-whole-empties-slot.md.
#[test]
fn honest_proposer_has_a_block_beside_validators_that_forward_no_large_payload() {
    let text = include_str!("../cases/no-forward-under-whole-empties-slot.toml");
    assert_cases_pass(rayon::iter::once(("2 MB under `whole`".into(), text.into())));
}

/// Other seeds move the proposers and the nodes that each fault selects.
#[test]
#[ignore = "needs much CPU time"]
fn recovery_completes_beside_uncertified_views_under_any_seed() {
    let text = include_str!("../../regressions/recovery-observations.toml");
    assert!(text.contains("seed = 732002349"));
    let create_case = |seed| (format!("seed {seed}"), text.replace("seed = 732002349", &format!("seed = {seed}")));
    assert_cases_pass((0..60).into_par_iter().map(create_case));
}

#[test]
#[ignore = "needs much CPU time"]
fn withheld_payload_costs_no_slot_with_three_validators_and_forty_builders() {
    let text = include_str!("../../regressions/pushed-shard-misses-prevote.toml");
    let create_case = |seed| (format!("seed {seed}"), text.replace("seed = 20", &format!("seed = {seed}")));
    assert_cases_pass([170143566, 1].into_par_iter().map(create_case));
}

#[test]
fn first_seeds_replace_disks_over_a_long_history() {
    let get_first_fault_slot = |text: String| text.split_once("\nslots = \"")?.1.split('-').next()?.parse::<u64>().ok();
    let slots = (0..SEED_COUNT).map(generate_case).filter_map(get_first_fault_slot);
    assert!(slots.filter(|&slot| slot > 500).count() >= 5);
}

#[test]
fn seed_reproduces_its_digest() {
    let compute_digest = |seed| check_case(&generate_case(seed)).unwrap().digest;
    assert_eq!(compute_digest(3), compute_digest(3));
    assert_ne!(compute_digest(3), compute_digest(4));
}

#[test]
fn first_seeds_cover_every_fault_disk_mode_and_size_class() {
    let text: String = (0..SEED_COUNT).map(generate_case).collect();
    let kinds = "slow-builder prover-killer vanish withhold-payload withhold-proof split-view invalid-proof replay-proof \
                 bad-encoding omit-proof equivocate false-observation false-sync invalid-signature crash pause clock-offset \
                 disk-full slow-disk partition delay loss withhold-snapshot false-snapshot withhold-shards late-proposer \
                 no-forward clock-drift bandwidth choose-winner withhold-block secret-proof withhold-certificate fork \
                 replay-messages prover-outage";
    let modes = "keep drop-unsynced stale corrupt empty full sampling segmented whole announced global lan \
                 scheduled skip-absent tcp tcp-warm ideal 300000B";
    for value in kinds.split(' ').chain(modes.split(' ')) {
        assert!(text.matches(&format!("= \"{value}\"")).count() >= 20, "{value} is rare");
    }
    let tables = text.split("[validators]\ncount = ").skip(1);
    let counts: Vec<u32> = tables.map(|table| table.lines().next().unwrap().parse().unwrap()).collect();
    assert!((3..=22).all(|count| counts.contains(&count)) && counts.iter().any(|&count| count >= 100));
}

#[test]
fn lost_slot_fails_only_after_the_grace_slots() {
    check_small_case("[]", "kind = \"withhold-proof\"\nslots = \"11\"").unwrap();
    let result = check_small_case("[]", "kind = \"withhold-proof\"\nslots = \"12\"");
    assert!(matches!(result, Err(Failure::LostSlot { slot: 12, .. })), "{result:?}");
}

#[test]
fn faulty_builders_excuse_noops_but_no_stall() {
    check_small_case("[], has_faulty_builders = true", "kind = \"withhold-proof\"").unwrap();
    let fault = "kind = \"pause\"\nbuilders = \"all\"\nslots = \"13-17\"";
    let result = check_small_case("[], has_faulty_builders = true", fault);
    assert!(matches!(result, Err(Failure::Stall { slot_count: 3, .. })), "{result:?}");
}

#[test]
fn first_seeds_include_attacks_that_may_cost_no_slot() {
    let is_strict = |text: &String| text.contains("grace_slots = 0, has_faulty_builders = true");
    let cases: Vec<_> = (0..SEED_COUNT).map(generate_case).filter(is_strict).collect();
    assert!(cases.len() >= 100, "{} cases", cases.len());
    // Without evidence a split view does cost the next slot.
    let is_lost = |text: &String| {
        let text = text.replace("[protocol]", "[protocol]\nvoting_rule = \"frozen-only\"");
        matches!(check_case(&text), Err(Failure::Stall { slot_count: 1, .. }))
    };
    assert!(cases.iter().any(is_lost));
}

#[test]
fn honest_noop_fails_only_if_its_data_is_early_without_the_attack() {
    let requirement = "[], has_faulty_builders = true, early_arrival_ms = 600";
    check_small_case(requirement, "kind = \"withhold-proof\"\nslots = \"14\"").unwrap();
    let fault = "kind = \"pause\"\nbuilders = \"all\"\nslots = \"14\"\noffset = \"5%\"\nduration = \"70%\"";
    let result = check_small_case(requirement, fault);
    assert!(matches!(result, Err(Failure::LostSlot { slot: 14, .. })), "{result:?}");
    check_small_case(requirement, &format!("{fault}\n[prover]\ncost = \"700ms\"")).unwrap();
}

#[test]
fn validator_that_does_not_vote_again_fails() {
    let result = check_small_case("[]", "kind = \"pause\"\nvalidators = \"0-0\"\nslots = \"20\"");
    assert!(matches!(result, Err(Failure::AbsentValidators { count: 6, .. })), "{result:?}");
}

#[test]
fn node_that_is_not_ready_at_the_end_fails() {
    let result = check_small_case("[3]", "kind = \"crash\"\nvalidators = \"3-3\"\nslots = \"10-20\"");
    assert!(matches!(result, Err(Failure::UnrecoveredNode { node: 3, .. })), "{result:?}");
}

#[test]
fn late_proof_under_a_weaker_rule_is_a_violation() {
    let fault = "kind = \"withhold-proof\"\nslots = \"5\"\nrelease_at = \"80%\"";
    let result = check_small_case("[]", &format!("{fault}\n[protocol]\nvoting_rule = \"view-merge-unsigned\""));
    assert!(matches!(result, Err(Failure::Violation { promise: "validity", slot: 5, .. })), "{result:?}");
}

#[test]
fn slow_clocks_of_w_validators_may_cause_a_late_proof_and_nothing_else() {
    let faults = "kind = \"withhold-proof\"\nslots = \"5\"\nrelease_at = \"80%\"\n\
                  [[faults]]\nkind = \"clock-offset\"\nslots = \"5\"\namount = \"-200ms\"\nvalidators = ";
    let summary = check_case(&format!("{SMALL_CLUSTER}[[faults]]\n{faults}\"0-2\"")).unwrap();
    assert_eq!(summary.slots.late_proofs_accepted, 1);
    // With fewer slow clocks, only a weaker rule accepts the proof.
    let result = check_small_case("[]", &format!("{faults}\"0-1\"\n[protocol]\nvoting_rule = \"view-merge-unsigned\""));
    assert!(matches!(result, Err(Failure::Violation { promise: "validity", slot: 5, .. })), "{result:?}");
}

#[test]
fn measured_delay_excuses_no_lost_slot() {
    let slow_network = "{ kind = 'delay', slots = '11', amount = '320ms' }";
    let delay_attack = "{ kind = 'delay', slots = '11', amount = '320ms', groups = [{ validators = 'proposer' }] }";
    let slow_payload_and_no_bid = "{ kind = 'delay', slots = '10', duration = '50%', amount = '320ms' },
        { kind = 'pause', builders = 'all', slots = '10-11', offset = '80%', duration = '60%' }";
    let keys = "excluded = [], grace_slots = 0, has_faulty_builders = true, early_arrival_ms = 600";
    for (gossip, availability, faults) in [
        ("whole", "full", delay_attack),
        ("whole", "full", slow_payload_and_no_bid),
        ("whole", "full", slow_network),
        ("whole", "sampling", slow_network),
        ("segmented", "full", slow_network),
    ] {
        let result = check_case(&format!(
            "#fuzz {{ first_slot = 11, last_slot = 11, {keys} }}
             network.gossip = '{gossip}'\nprotocol = {{ availability = '{availability}', sample_count = 1 }}
             faults = [{faults}]\n{SMALL_CLUSTER}"
        ));
        assert!(matches!(result, Err(Failure::Stall { slot: 11, .. })), "{gossip}, {availability}, {faults}");
    }
}

#[test]
fn shrinking_keeps_only_what_the_failure_needs() {
    let text = format!(
        "#fuzz {{ first_slot = 5, last_slot = 12, excluded = [], grace_slots = 0 }}\n\
         #fuzz {{ first_slot = 18, last_slot = 20, excluded = [], grace_slots = 0 }}
         protocol.relay_count = 2
         faults = [
             {{ kind = 'vanish', slots = '1' }},
             {{ kind = 'withhold-proof', slots = '6-11' }},
             {{ kind = 'pause', validators = '3-3', slots = '14' }},
         ]\n{SMALL_CLUSTER}"
    );
    let shrunk = shrink_case(&text, check_case).unwrap().unwrap();
    assert!(shrunk.ends_with("faults = [\n    { kind = \"withhold-proof\", slots = \"6-6\" },\n]\n"), "{shrunk}");
    assert!(shrunk.contains("\nslots = 12\n") && !shrunk.contains("protocol"), "{shrunk}");
    assert!(matches!(check_case(&shrunk), Err(Failure::LostSlot { slot: 6, .. })));
    assert_eq!(shrink_case(&shrunk, check_case).unwrap(), Some(shrunk));
    assert_eq!(shrink_case(SMALL_CLUSTER, check_case).unwrap(), None);
    assert!(matches!(shrink_case("slots = -1", check_case), Err(Failure::InvalidCase(_))));
}

#[test]
fn malformed_requirement_is_an_error() {
    assert!(matches!(check_small_case("7", "kind = \"omit-proof\""), Err(Failure::InvalidCase(_))));
}
