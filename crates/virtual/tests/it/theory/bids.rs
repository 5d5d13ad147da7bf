//! The chance with which a builder bids is the share of such blocks that are proven.

use crate::theory::scenarios::run_scenario;
use slotsim_results::RowOutcome;
use slotsim_scenario::{FaultChange, FaultCommand, FaultKind, Overrides, PilotOutcome, Scenario};
use slotsim_types::{MILLISECOND, NodeId, ProtocolTime, Slot, Workload};
use slotsim_virtual::{RunOptions, calibrate_bids};
use std::convert::Infallible;

/// Returns the chance that each block's builder assumed, and whether the block was proven, by increasing proving time.
/// The chance is the bid divided by that of a naive builder, which is certain.
pub fn list_chances(text: &str) -> Vec<(f64, bool)> {
    let assignments = vec!["builders.strategies=[{ builders = 'all', strategy = 'naive' }]".into()];
    let (overrides, rule_names) =
        (Overrides { assignments, ..Overrides::default() }, slotsim_core::voting::list_rule_names());
    let naive = Scenario::parse("test", text, &overrides, &rule_names).unwrap();
    let workload = naive.create_workload(&naive.create_shared_fault_schedule());
    let mut rows = run_scenario(text).rows;
    rows.retain(|row| row.outcome != RowOutcome::Empty);
    rows.sort_by(|left, right| left.proving_cost_ms.partial_cmp(&right.proving_cost_ms).unwrap());
    Vec::from_iter(rows.iter().map(|row| {
        let builder = NodeId(naive.get_settings().validators.count + row.builder.unwrap());
        let naive_bid = workload.get_bid_plan(Slot(row.slot), builder, Default::default()).value;
        (row.bid_value.unwrap() as f64 / naive_bid as f64, row.outcome == RowOutcome::Proven)
    }))
}

fn assert_calibrated_bids(settings: &str) {
    let blocks = list_chances(&format!(
        "slots = 600\nbuilders.count = 3\npayload.size = '20kB'\nprover.cost.uniform = ['55%', '80%']\n{settings}"
    ));
    let compute_bias = |blocks: &[(f64, bool)]| {
        blocks.iter().map(|&(chance, is_proven)| chance - f64::from(is_proven)).sum::<f64>() / blocks.len() as f64
    };
    assert!(blocks[0].1 && !blocks[blocks.len() - 1].1, "the proving times do not span the budget of {settings}");
    // The pilot runs and a group of 100 blocks each have a standard error of at most 5 points.
    for group in blocks.chunks(100) {
        assert!(compute_bias(group).abs() < 0.2, "bias {} in a group under {settings}", compute_bias(group));
    }
    assert!(compute_bias(&blocks).abs() < 0.04, "bias {} under {settings}", compute_bias(&blocks));
}

fn assert_calibrated_at_every_proof_size(gossip_mode: &str) {
    for (proof_size, validator_count) in [("256B", 16), ("20kB", 17), ("300kB", 30), ("1MB", 20)] {
        assert_calibrated_bids(&format!(
            "validators.count = {validator_count}\nnetwork.gossip = '{gossip_mode}'\nprover.proof_wire_size = '{proof_size}'"
        ));
    }
}

#[test]
fn chances_match_outcomes_under_segmented_gossip() {
    assert_calibrated_at_every_proof_size("segmented");
}

#[test]
#[ignore = "needs much CPU time"]
fn chances_match_outcomes_under_whole_gossip() {
    assert_calibrated_at_every_proof_size("whole");
}

#[test]
#[ignore = "needs much CPU time"]
fn chances_match_outcomes_under_announced_gossip() {
    assert_calibrated_at_every_proof_size("announced");
}

#[test]
fn chances_match_outcomes_under_other_rules_and_links() {
    for setting in
        ["protocol.voting_rule = 'committee'", "network.transport = 'ideal'", "prover.verification_time = '30ms'"]
    {
        assert_calibrated_bids(&format!("validators.count = 20\nprover.proof_wire_size = '300kB'\n{setting}"));
    }
}

#[test]
fn chance_is_one_if_every_block_is_proven() {
    let blocks = list_chances(
        "slots = 100\nvalidators.count = 100\nbuilders.count = 3\ntiming.slot = '12s'\npayload.size = '200kB'
         prover = { proof_wire_size = '300kB', cost = '7.5s' }",
    );
    assert_eq!(blocks, [(1.0, true); 100]);
}

#[test]
fn configured_budget_replaces_the_measured_one() {
    let blocks = list_chances(
        "slots = 10\nvalidators.count = 4\nprover.cost = '45%'\neconomics.proving_budget = { mean = '40%', deviation = '5%' }",
    );
    assert!(blocks.len() == 10 && blocks.iter().all(|(chance, _)| (chance - 0.159).abs() < 1e-6), "{blocks:?}");
}

fn assert_mean_chance_matches(settings: &str) {
    let blocks = list_chances(&format!("validators.count = 22\nbuilders.count = 3\n{settings}"));
    let chance = blocks.iter().map(|block| block.0).sum::<f64>() / blocks.len() as f64;
    let proven_share = blocks.iter().filter(|block| block.1).count() as f64 / blocks.len() as f64;
    assert!((chance - proven_share).abs() < 0.2, "chance {chance}, but proven share {proven_share} under {settings}");
}

#[test]
fn chances_match_outcomes_if_some_payloads_are_late() {
    assert_mean_chance_matches(
        "slots = 100\nnetwork = { gossip = 'whole', time_scale = 3 }\nprover.cost = '750ms'\npayload.max_size = '16MB'
         payload.size.mixture = [{ weight = 7, value = '100kB' }, { weight = 3, value = '16MB' }]",
    );
}

#[test]
fn chances_match_outcomes_of_fast_provers_under_packet_loss() {
    assert_mean_chance_matches(
        "slots = 40\nnetwork = { gossip = 'whole', packet_loss = '5%' }\npayload.size = '100kB'
         prover = { proof_wire_size = '1MB', cost = '172ms' }",
    );
}

#[test]
fn chances_match_outcomes_of_fast_provers_if_some_payloads_are_late() {
    assert_mean_chance_matches(
        "slots = 100\nnetwork = { gossip = 'whole', time_scale = 3 }\nprover.cost = '172ms'\npayload.max_size = '16MB'
         payload.size.mixture = [{ weight = 6, value = '100kB' }, { weight = 4, value = '16MB' }]",
    );
}

#[test]
fn chances_match_outcomes_if_late_payloads_are_rare() {
    let blocks = list_chances(
        "slots = 400\nvalidators.count = 22\nbuilders.count = 3\nnetwork = { gossip = 'whole', time_scale = 2 }
         prover.cost = '172ms'
         payload = { max_size = '16MB', size = '100kB', overrides = [{ slots = '200,250,300,350', size = '16MB' }] }",
    );
    assert_eq!(blocks.iter().filter(|(_, is_proven)| !is_proven).count(), 4);
    assert!(blocks.iter().all(|&(chance, is_proven)| (chance - f64::from(is_proven)).abs() < 0.2), "{blocks:?}");
}

/// The first blocks of these runs are proven. Later ones are late at random, or behind a backlog that grows slowly.
#[test]
#[ignore = "needs much CPU time"]
fn chances_match_outcomes_if_the_largest_payload_is_only_sometimes_late() {
    for (seed, size) in [(1, "7MB"), (6, "7MB"), (1, "8MB"), (2, "8MB")] {
        assert_mean_chance_matches(&format!(
            "seed = {seed}\nslots = 200\nnetwork = {{ gossip = 'whole', time_scale = 3 }}\nprover.cost = '172ms'
             payload = {{ max_size = '16MB', size = '{size}' }}"
        ));
    }
}

/// Returns the calibration of `text` and the slots of each pilot, if `get_outcome` decides each slot of a pilot.
fn calibrate_with_outcomes(text: &str, get_outcome: fn(u64) -> PilotOutcome) -> (Scenario, Vec<u64>) {
    let (scenario, mut slot_counts) = (Scenario::parse("test", text, &Overrides::default(), &["view-merge"]), vec![]);
    let Ok(calibrated) = scenario.unwrap().calibrate_bids::<Infallible>(|pilot| {
        slot_counts.push(pilot.get_slot_count());
        Ok((1..=pilot.get_slot_count()).map(|slot| get_outcome(slot).into()).collect())
    });
    (calibrated, slot_counts)
}

#[test]
fn sample_of_payloads_spans_several_bursts_of_late_ones() {
    let get_outcome = |slot| if slot % 120 < 48 { PilotOutcome::PayloadLate } else { PilotOutcome::Proven };
    let (scenario, _) =
        calibrate_with_outcomes("slots = 200\nvalidators.count = 22\npayload.size = '2MB'", get_outcome);
    let late_payloads = scenario.get_settings().economics.proving_budget.unwrap().late_payloads.unwrap();
    assert!((late_payloads.probability.as_f64() - 0.4).abs() < 0.04, "{late_payloads:?}");
}

#[test]
fn pilots_of_a_large_network_have_no_longer_overload_than_the_run() {
    let text =
        "slots = 35\npayload = { max_size = '6MB', size = '0B', overrides = [{ slots = '11-30', size = '6MB' }] }";
    assert_eq!(calibrate_with_outcomes(text, |_| PilotOutcome::NarrowlyProven).1, [8, 20]);
}

/// Returns the slots of each pilot of a scenario in which a block is proven if its proof takes less than 800 ms.
fn list_pilot_slot_counts(text: &str) -> Vec<u64> {
    let rule_names = slotsim_core::voting::list_rule_names();
    let (scenario, mut slot_counts) = (Scenario::parse("test", text, &Overrides::default(), &rule_names), Vec::new());
    let Ok(_) = scenario.unwrap().calibrate_bids::<Infallible>(|pilot| {
        let workload = pilot.create_workload(&pilot.create_shared_fault_schedule());
        let builder = NodeId(pilot.get_settings().validators.count);
        let get_outcome = |slot| match workload.get_bid_plan(Slot(slot), builder, Default::default()).proving_cost
            < 800 * MILLISECOND
        {
            true => PilotOutcome::Proven,
            false => PilotOutcome::ProofLate,
        };
        slot_counts.push(pilot.get_slot_count());
        Ok((1..=pilot.get_slot_count()).map(get_outcome).map(Into::into).collect())
    });
    slot_counts
}

#[test]
fn pilots_of_a_short_run_shrink_as_the_validator_count_grows() {
    for (validator_count, slot_count, cost, expected) in [
        (1000, 100, "172ms", &[8][..]),
        (30_000, 100, "172ms", &[4]),
        (1000, 100, "800ms", &[8, 12, 32, 128]),
        (4096, 100, "800ms", &[4, 8, 8, 32]),
        (30_000, 100, "800ms", &[4, 8, 8, 16]),
        (4096, 2000, "800ms", &[8, 12, 32, 128]),
    ] {
        let text = format!("validators.count = {validator_count}\nslots = {slot_count}\nprover.cost = '{cost}'");
        assert_eq!(list_pilot_slot_counts(&text), expected, "{text}");
    }
}

#[test]
fn chances_match_outcomes_with_unequal_proof_systems() {
    for (threshold, systems) in [
        (1, "{ name = 'a', proof_wire_size = '1kB', cost_factor = 2 }, { name = 'b', proof_wire_size = '1MB' }"),
        (2, "{ name = 'a', proof_wire_size = '1MB', cost_factor = 0.5 }, { name = 'b', proof_wire_size = '1kB' }"),
    ] {
        assert_calibrated_bids(&format!(
            "validators.count = 16\nprotocol.proof_threshold = {threshold}\nprover.systems = [{systems}]"
        ));
    }
}

#[test]
fn builders_fit_their_blocks_before_the_deadline_if_whole_payloads_are_late() {
    let rows = run_scenario(
        "slots = 20\nvalidators.count = 10\ntiming = { slot = '3s', speedup = 1 }\nprover.cost = '32s'
         builders = { count = 2, strategies = [{ builders = 'all', strategy = 'fit-deadline' }] }
         payload = { max_size = '16MB', size = '16MB' }
         network.classes = [
             { name = 'home', share = '100%', uplink = '25Mbit/s', downlink = '50Mbit/s', access_latency = '10ms' },
             { name = 'hosted', share = '0%', uplink = '1Gbit/s', downlink = '1Gbit/s', access_latency = '1ms' },
         ]",
    )
    .rows;
    for row in rows {
        // The budget is two hops below the deadline of 2,250 ms, and the default margin is 20%.
        assert!(row.outcome == RowOutcome::Proven && row.proving_cost_ms > Some(1500.0), "{row:?}");
        assert!(row.bid_value.unwrap() as f64 >= 0.8 * row.block_value.unwrap() as f64, "{row:?}");
    }
}

#[test]
fn partly_filled_block_is_bid_by_the_chance_of_its_own_size() {
    for (rate, outcome, bid_shares) in [(550, RowOutcome::Noop, 0.0..0.2), (1, RowOutcome::Proven, 0.8..1.0)] {
        let rows = run_scenario(&format!(
            "slots = 8\nvalidators.count = 10\nbuilders.count = 2\ntiming.payload_deadline = '8%'
             payload = {{ max_size = '16MB', size = '16MB' }}\ntransactions = {{ rate = {rate}, size = '2100B' }}"
        ))
        .rows;
        for row in rows {
            let bid_share = row.bid_value.unwrap() as f64 / row.block_value.unwrap() as f64;
            assert!(row.outcome == outcome && bid_shares.contains(&bid_share), "{bid_share} for {row:?}");
        }
    }
}

#[test]
fn lasting_slow_builder_wins_as_often_as_one_of_that_speed() {
    let list_winners = |setting: &str| {
        let settings =
            "slots = 40\nvalidators.count = 7\nbuilders.count = 4\npayload.size = '5kB'\nprover.cost = '170ms'";
        Vec::from_iter(run_scenario(&format!("{settings}\n{setting}")).rows.iter().map(|row| row.builder))
    };
    let expected = list_winners("builders.speeds = [0.2]");
    assert!(expected.iter().filter(|&&builder| builder == Some(0)).count() > 10, "{expected:?}");
    assert_eq!(list_winners("faults = [{ kind = 'slow-builder', builders = '0', factor = 5 }]"), expected);
}

/// A live run calibrates before its first command, and a replay must have the same bids.
#[test]
fn fault_commands_do_not_change_the_calibration() {
    let text = "slots = 70\nvalidators.count = 4\nbuilders.count = 3\npayload.size = '5kB'\nprover.cost = '172ms'\n";
    let fault = "{ kind = 'slow-builder', builders = '0', factor = 5.05, slots = '40-70' }";
    let rule_names = slotsim_core::voting::list_rule_names();
    let [plain, slowed] = [text.to_owned(), format!("{text}faults = [{fault}]")]
        .map(|text| Scenario::parse("test", &text, &Overrides::default(), &rule_names).unwrap());
    let calibrate_scenario = |scenario: &Scenario| calibrate_bids(scenario, &mut RunOptions::default()).unwrap();
    let addition = FaultChange::Add(Box::new(slowed.get_settings().faults[0].clone()));
    let ending = FaultChange::End(FaultKind::SlowBuilder);
    for (scenario, change, time) in [(&plain, addition, 0), (&slowed, ending, 41 * 1200 * MILLISECOND)] {
        let command = FaultCommand { time: ProtocolTime::from_nanos(time), change };
        let replay = calibrate_scenario(&scenario.with_fault_commands(&[command]).unwrap());
        assert_eq!(replay.to_toml(), calibrate_scenario(scenario).to_toml());
    }
    let has_budget = |scenario| calibrate_scenario(scenario).get_settings().economics.proving_budget.is_some();
    assert_eq!([&plain, &slowed].map(has_budget), [false, true]);
}

#[test]
fn rare_winner_on_a_slow_uplink_bids_by_its_own_chance() {
    let outcome = run_scenario(
        "slots = 200\nvalidators.count = 20\nbuilders = { count = 3, win_shares = [0.49, 0.49, 0.02] }
         payload.size = '2MB'
         [network]
         classes = [
             { name = 'fast', share = '100%', uplink = '1Gbit/s', downlink = '1Gbit/s' },
             { name = 'slow', share = '0%', uplink = '1Mbit/s', downlink = '1Gbit/s' },
         ]
         overrides = [{ builders = '2', class = 'slow' }]",
    );
    for row in outcome.rows.iter().filter(|row| row.builder == Some(2)) {
        assert_eq!(row.outcome, RowOutcome::Noop);
        assert!(row.bid_value.unwrap() < row.block_value.unwrap() / 2, "the bids ignore the slow uplink");
    }
}
