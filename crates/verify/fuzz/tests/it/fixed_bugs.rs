//! Fuzz cases that once failed, and that the journal describes.

use slotsim_fuzz::{Failure, check_results};
use slotsim_results::{Reason, RowOutcome};
use slotsim_scenario::{Overrides, Scenario};
use slotsim_spec::ProposerRules;
use slotsim_types::{Digest, Slot};
use slotsim_virtual::{RunOptions, run_in_memory};

/// See journal/bugs/gossip-and-links/slow-root-delays-stripe.md.
#[test]
fn slow_root_of_a_stripe_makes_no_honest_block_a_noop() {
    slotsim_fuzz::check_case(include_str!("../cases/slow-root-delays-stripe.toml")).unwrap();
}

/// See journal/bugs/verdicts/byzantine-vote-implies-flush.md.
#[test]
fn crash_after_an_equivocating_vote_is_no_rollback() {
    slotsim_fuzz::check_case(include_str!("../cases/byzantine-vote-implies-flush.toml")).unwrap();
}

/// See journal/bugs/tests/final-status-under-packet-loss.md.
#[test]
#[ignore = "needs much CPU time"]
fn no_node_has_a_lasting_backlog_under_packet_loss() {
    slotsim_fuzz::check_case(include_str!("../cases/builders-replay-under-heavier-loss.toml")).unwrap();
}

/// Validator 4 withholds slot 37, and validator 3 takes slot 38. See journal/bugs/tests/fuzz-byzantine-candidate-takes-slot.md.
#[test]
fn takeover_excuses_a_slot_only_if_its_first_candidate_and_the_previous_proposer_are_byzantine() {
    let text = include_str!("../cases/byzantine-candidate-takes-slot.toml");
    slotsim_fuzz::check_case(text).unwrap();
    // The candidate's block gets no certificate with this seed.
    slotsim_fuzz::check_case(&text.replace("seed = 3004663", "seed = 1489")).unwrap();
    for excluded in ["[0, 1, 2, 4, 5, 6]", "[0, 1, 2, 3, 5, 6]"] {
        let text = text.replace("[0, 1, 2, 3, 4, 5, 6]", excluded).replace("first_slot = 1,", "first_slot = 38,");
        let result = slotsim_fuzz::check_case(&text);
        assert!(matches!(result, Err(Failure::Stall { slot: 38, .. })), "{excluded}: {result:?}");
    }
}

/// The rows are altered so that an honest proposer's certified block is orphaned, under every other condition of a takeover.
#[test]
fn takeover_excuses_no_block_of_an_honest_signer() {
    let text = include_str!("../cases/byzantine-candidate-takes-slot.toml");
    let mut altered_row_count = 0;
    for seed in 0..8 {
        let text = text.replace("seed = 3004663", &format!("seed = {seed}"));
        let rule_names = slotsim_core::voting::list_rule_names();
        let scenario = Scenario::parse("case", &text, &Overrides::default(), &rule_names).unwrap();
        let config = scenario.create_config(Digest::default());
        let outcome = run_in_memory(&scenario, RunOptions::default()).unwrap();
        check_results(&text, &outcome.summary, &outcome.rows).unwrap();
        for (index, pair) in outcome.rows[..41].windows(2).enumerate() {
            let is_byzantine =
                [pair[0].proposer, config.get_scheduled_proposer(Slot(pair[1].slot)).0, pair[1].proposer]
                    .map(|validator| validator <= 6);
            if is_byzantine == [true, true, false] && pair[0].fault == "withhold-block" && pair[1].block_id.is_some() {
                let mut rows = outcome.rows.clone();
                (rows[index + 1].outcome, rows[index + 1].reason) = (RowOutcome::Empty, Reason::Orphaned);
                let result = check_results(&text, &outcome.summary, &rows);
                let is_expected = matches!(result, Err(Failure::Stall { slot, .. }) if slot == pair[1].slot);
                assert!(is_expected, "seed {seed}, slot {}: {result:?}", pair[1].slot);
                altered_row_count += 1;
            }
        }
    }
    assert!(altered_row_count > 0);
}

/// See journal/bugs/tests/tretr-large-payload-fuzz-cases-fail.md.
#[test]
fn case_with_large_payloads_ends_without_a_backlog() {
    let text = slotsim_fuzz::generate_case(2034);
    assert!(text.contains("speedup") && text.contains("MB"), "seed 2034 has no large payloads: {text}");
    slotsim_fuzz::check_case(&text).unwrap();
}
