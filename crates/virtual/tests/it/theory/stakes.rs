//! Quorums, proposers, committees and custody follow stake.

use crate::theory::scenarios::{run_on_uniform_network, run_scenario};
use crate::theory::statistics::assert_frequency;
use slotsim_results::{LossCause, Reason, RowOutcome};
use slotsim_scenario::{Overrides, Scenario};
use slotsim_spec::{ProposerRules, draws};
use slotsim_types::{Aggregate, BlockRef, Digest, NodeId, Slot, View};
use statrs::distribution::{Binomial, DiscreteCDF};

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
fn one_wei_decides_whether_finality_stalls() {
    // Validator 0 and the last six, which have 1 wei each, hold exactly a third or 1 wei more.
    for (first_stake, has_blocks) in [("31999999999999999994", true), ("31999999999999999995", false)] {
        let run = run_on_uniform_network(&format!(
            "slots = 30\nvalidators = {{ count = 11, stakes = ['{first_stake}', 16e18, 16e18, 16e18, 16e18] }}
             builders.count = 2\nfaults = [{{ kind = 'crash', validators = '0,5-10', slots = '5-20' }}]"
        ));
        assert_eq!(run.rows[4..20].iter().any(|row| row.block_id.is_some()), has_blocks, "{first_stake}");
        let stakes = serde_json::to_value(&run.summary).unwrap()["stakes"].take();
        assert_eq!([&stakes[0], &stakes[10]], [first_stake, "1"]);
    }
}

#[test]
fn draws_follow_stakes_that_exceed_64_bits() {
    let text = "validators = { count = 40, stakes = ['5e30', '3e30', '2e30'] }";
    let config =
        Scenario::parse("test", text, &Overrides::default(), &["view-merge"]).unwrap().create_config(Digest::default());
    let slots = || (1..=20_000).map(Slot);
    assert_frequency("proposer", slots().map(|slot| config.get_scheduled_proposer(slot) == NodeId(1)), 0.3);
    assert_frequency("backup relay", slots().map(|slot| draws::is_backup_relay(&config, NodeId(2), slot, 2)), 0.4);
    let list_sources = |slot| Vec::from_iter(draws::iter_proof_sources(&config, NodeId(7), slot).map(|node| node.0));
    assert_frequency("proof sources", slots().map(|slot| list_sources(slot)[..3] == [1, 0, 2]), 0.3 * 5.0 / 7.0);
    let mut sources = list_sources(Slot(1));
    sources.sort_unstable();
    assert_eq!(sources, Vec::from_iter((0..40).filter(|&index| index != 7)));
}

#[test]
fn rounded_real_shards_serve_every_payload_with_a_third_of_the_stake_down() {
    let summary = run_scenario(
        "slots = 24\nbuilders.count = 2\npayload.size = '5kB'\nvirtual.real_backend = true
         validators = { count = 12, stakes = ['20000000000000000003', '19999999999999999999', 20e18, 20e18, 20e18, 20e18] }
         faults = [
             { kind = 'crash', validators = '1-2', slots = '1-12' },
             { kind = 'crash', validators = '3-4', slots = '14-24' },
             { kind = 'crash', validators = '11', slots = '18', disk = 'empty' },
         ]",
    )
    .summary;
    assert_eq!((summary.lost_payload_count, summary.recovery_slots.unfinished_count), (0, 0));
    assert!(summary.slots.outcomes.proven >= 8, "{summary}");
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
    assert_frequency("captured", (1..=20_000).map(decides_alone), Binomial::new(0.3, 10).unwrap().sf(4));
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
