//! Quorums, proposers, committees and custody follow stake.

use crate::theory::scenarios::{run_on_uniform_network, run_scenario};
use crate::theory::statistics::assert_frequency;
use slotsim_results::{LossCause, Reason, RowOutcome};
use slotsim_scenario::{Overrides, Scenario};
use slotsim_types::{Aggregate, BlockRef, Digest, NodeId, Slot, View};
use statrs::distribution::{DiscreteCDF, Hypergeometric};

/// Validators 0 and 1 hold 30 and 10 of 100 units, and the other twelve 5 each.
const STAKES: &str = "validators = { count = 14, stake = 5, stakes = [30, 10] }\nbuilders.count = 2";

#[test]
fn equal_stakes_give_the_rows_of_the_default() {
    let get_digest =
        |keys| run_scenario(&format!("slots = 10\nvalidators = {{ count = 10, {keys} }}")).summary.model_digest;
    assert_eq!(get_digest("stake = 32, stakes = [32]"), get_digest("stakes = []"));
    assert_ne!(get_digest("stake = 32, stakes = [64]"), get_digest("stakes = []"));
}

#[test]
fn lost_slots_equal_the_stake_that_is_down() {
    let rows = run_on_uniform_network(&format!(
        "slots = 1500\n{STAKES}\nfaults = [{{ kind = 'crash', validators = 'stake:33%' }}]"
    ))
    .rows;
    assert!(rows.iter().all(|row| row.down_validator_count == 1));
    assert_frequency("empty", rows.iter().map(|row| row.outcome == RowOutcome::Empty), 0.3);
    assert_frequency("proposer", rows.iter().map(|row| row.proposer == 1), 0.1);
    assert!(rows.iter().all(|row| row.block_id.is_none() || row.timely_stake_percent == Some(70.0)));
}

#[test]
fn finality_stalls_exactly_if_more_than_a_third_of_the_stake_is_down() {
    // Six small validators are 43% of the validators and 30% of the stake. The two large ones are 14% and 40%.
    for (validators, has_blocks) in [("2-7", true), ("2-8", false), ("0-1", false)] {
        let fault = format!("{{ kind = 'crash', validators = '{validators}', slots = '5-20' }}");
        let rows = run_on_uniform_network(&format!("slots = 30\n{STAKES}\nfaults = [{fault}]")).rows;
        assert_eq!(rows[4..20].iter().any(|row| row.block_id.is_some()), has_blocks, "{validators}");
    }
}

#[test]
fn real_shards_of_a_third_of_the_stake_repair_a_lost_disk() {
    // The largest validator holds more than the K shards of a rebuild, and the others receive their shards through relays.
    let summary = run_scenario(
        "slots = 24\nvalidators = { count = 13, stakes = [1, 12, 2, 3] }\nbuilders.count = 2\npayload.size = '5kB'
         protocol = { shard_message_limit = 6, custody_retention_slots = 12 }\nvirtual.real_backend = true
         faults = [{ kind = 'crash', validators = '2-3', slots = '8', disk = 'empty' }]",
    )
    .summary;
    assert_eq!((summary.lost_payload_count, summary.recovery_slots.unfinished_count), (0, 0));
    assert!(summary.slots.outcomes.proven >= 18, "{summary}");
}

#[test]
fn seats_of_a_committee_are_a_sample_of_the_stake() {
    let text =
        format!("{STAKES}\nprotocol = {{ voting_rule = 'committee', committee_size = 10, committee_threshold = 5 }}");
    let config =
        Scenario::parse("test", &text, &Overrides::default(), &["committee"]).unwrap().create_config(Digest::default());
    let rule = slotsim_core::voting::find_rule("committee").unwrap();
    let decides_alone = |slot| {
        let claim = Aggregate::new_genesis_certificate(BlockRef { slot: Slot(slot), ..BlockRef::default() });
        rule.meets_threshold(&config, &Aggregate { signers: [NodeId(0)].into_iter().collect(), ..claim }, View::Timely)
    };
    assert_frequency("captured", (1..=20_000).map(decides_alone), Hypergeometric::new(100, 30, 10).unwrap().sf(4));
}

#[test]
fn empty_slot_names_what_kept_the_most_stake_from_prevoting() {
    // Validator 0 has 40% of the stake and gets the block late. Three validators with 7.5% are recovering.
    let rows = run_scenario(
        "slots = 10\nvalidators = { count = 25, stakes = [16] }\nbuilders.count = 3\nprover.cost = '100ms'
         payload.size = '200kB'
         faults = [
             { kind = 'delay', slots = 4, amount = '400ms', groups = [{ validators = '0-0' }] },
             { kind = 'crash', slots = '2-3', validators = '5-7' },
         ]",
    )
    .rows;
    assert_eq!((rows[3].reason, rows[3].loss_cause), (Reason::BlockLate, Some(LossCause::BlockLate)));
}
