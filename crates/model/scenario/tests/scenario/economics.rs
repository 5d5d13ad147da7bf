//! Block values, bids and options.

use crate::*;
use slotsim_scenario::draw_base_value;
use slotsim_types::{MILLISECOND, NodeId, Slot, Workload};

const RATIONAL: &str = "builders.strategies = [{ builders = '0-2', strategy = 'rational' }]\n";
const NAIVE: &str = "builders.strategies=[{ builders = 'all', strategy = 'naive' }]";

/// Returns the index of the highest bidder in each of the first slots.
fn list_winners(scenario: &Scenario, slot_count: u64) -> Vec<u32> {
    let workload = create_workload(scenario);
    let find_winner =
        |slot| (0..40).max_by_key(|index| workload.get_bid_plan(slot, NodeId(1000 + index), Default::default()).value);
    (1..=slot_count).map(Slot).filter_map(find_winner).collect()
}

#[test]
fn bids_by_chance_keep_the_winners_of_the_standard_run() {
    let earlier_model = load_builtin("standard", &[NAIVE, "economics.size_weight=0", "economics.cost_weight=0"]);
    assert_eq!(list_winners(&load_builtin("standard", &[]), 5000), list_winners(&earlier_model, 5000));
}

#[test]
fn builder_that_cannot_prove_in_time_wins_only_if_it_is_naive_or_no_other_can() {
    let count_wins = |text: &str| list_winners(&parse_scenario(text), 200).iter().filter(|&&index| index == 0).count();
    assert_eq!(count_wins("builders.speeds = [0.1]"), 0);
    assert_eq!(count_wins(&format!("builders.speeds = [0.1]\n{NAIVE}")), count_wins(""));
    assert_eq!(count_wins("prover.cost = '200%'"), count_wins(""));
    assert_eq!(count_wins("prover.cost = '200%'\nbuilders.speeds = [0.3]"), 0);
    assert!(count_wins("") > 70);
}

#[test]
fn bid_is_the_break_even_share_of_the_chance_and_the_penalty() {
    let get_bid = |text: &str, slot| {
        let scenario = parse_scenario(&format!("economics.cost_weight = 0\nprover.proof_wire_size = '0B'\n{text}"));
        create_workload(&scenario).get_bid_plan(Slot(slot), FIRST_BUILDER, Default::default()).value as f64
    };
    let slowdown = "faults = [{ kind = 'slow-builder', builders = 0, factor = 20, slots = '5-20' }]";
    for (text, slot, expected) in [
        ("prover.cost = '70%'", 1, 0.5),
        ("prover.cost = '70%'\neconomics.noop_penalty = '200%'", 1, 0.25),
        (slowdown, 7, 1.0),
        (slowdown, 8, 0.001 / 20.0),
        (slowdown, 22, 1.0),
    ] {
        let share = get_bid(text, slot) / get_bid("", slot);
        assert!((share - expected).abs() < 1e-6, "{share} in slot {slot} of {text}");
    }
}

#[test]
fn value_grows_with_the_size_and_the_cost() {
    let workload = create_workload(&parse_scenario(
        "payload = { size = '1MB', overrides = [{ slots = 2, size = '2MB' }, { slots = 3, size = '0B' }] }
         prover = { cost = '100ms', overrides = [{ slots = 4, cost = '300ms' }] }",
    ));
    for (slot, factor) in (1..).map(Slot).zip([1.0, 1.25, 0.75, 1.5]) {
        assert_eq!(workload.get_block_value(slot) as f64, (factor * draw_base_value(1, slot) as f64).round());
    }
}

#[test]
fn exercise_rate_follows_the_normal_distribution() {
    // At 70% of the slot the rate is Phi(-1 / (volatility x sqrt(0.7))).
    for (volatility, expected_count) in [("0%", 0), ("50%", 841), ("77%", 6030)] {
        let workload =
            create_workload(&parse_scenario(&format!("{RATIONAL}economics.value_volatility = '{volatility}'")));
        let options = (1..=100_000)
            .map(|slot| workload.find_proof_option(Slot(slot), FIRST_BUILDER, Default::default()).unwrap());
        let count = options.filter(|option| option.is_exercised).count();
        assert!(count.abs_diff(expected_count) <= 3 * expected_count.isqrt(), "{count} at {volatility}");
    }
}

#[test]
fn exercised_options_avoid_more_loss_than_their_penalties() {
    let text = format!("{RATIONAL}economics = {{ value_volatility = '200%', noop_penalty = '200%' }}");
    let workload = create_workload(&parse_scenario(&text));
    let slots = (1..=10_000)
        .map(Slot)
        .filter(|&slot| workload.find_proof_option(slot, FIRST_BUILDER, Default::default()).unwrap().is_exercised);
    let compute_gain = |slot| {
        -workload.get_final_value(slot, workload.get_block_value(slot))
            - 2 * workload.get_bid_plan(slot, FIRST_BUILDER, Default::default()).value as i64
    };
    assert!(slots.map(compute_gain).sum::<i64>() > 0);
}

#[test]
fn only_a_rational_builder_whose_faults_leave_the_release_open_has_an_option() {
    let text = format!("{RATIONAL}economics.decision_time = '50%'\nfaults = [{{ kind = 'vanish', slots = 2 }}]");
    let workload = create_workload(&parse_scenario(&text));
    let find_time =
        |(slot, node)| Some(workload.find_proof_option(Slot(slot), NodeId(node), Default::default())?.decision_time);
    assert_eq!([(1, 1002), (1, 1003), (2, 1002)].map(find_time), [Some(600 * MILLISECOND), None, None]);
}

#[test]
fn later_override_of_the_economics_takes_precedence_for_its_builders_and_keys() {
    let scenario = parse_scenario(&format!(
        "{RATIONAL}economics.decision_time = '50%'\neconomics.overrides = [
            {{ builders = '1-2', decision_time = '40%' }},
            {{ builders = '2', decision_time = '30%' }},
            {{ builders = 'all', proving_budget = {{ mean = '60%', deviation = '1%' }} }},
        ]"
    ));
    assert_eq!(parse_scenario(&scenario.to_toml()).get_settings(), scenario.get_settings());
    let workload = create_workload(&scenario);
    let get_time = |node| workload.find_proof_option(Slot(1), NodeId(node), Default::default()).unwrap().decision_time;
    assert_eq!([1000, 1001, 1002].map(get_time), [600, 480, 360].map(|time| time * MILLISECOND));
}

#[test]
fn invalid_economics_are_refused() {
    for (text, expected) in [
        ("economics.value_volatility = 30", "3000% is out of range"),
        ("economics.size_weight = '80%'", "economics.cost_weight: 25% is out of range; expected 0% to 20%"),
        ("economics.decision_time = '80%'", "960ms is out of range"),
        (
            "economics.overrides = [{ builders = 0, decision_time = '80%' }]",
            "economics.overrides.0.decision_time: 960ms",
        ),
        ("economics.overrides = [{ builders = 40 }]", "builder 40 of `40` does not exist"),
        ("builders.strategies = [{ builders = 40, strategy = 'rational' }]", "builder 40 of `40` does not exist"),
        ("builders.strategies = [{ builders = 0, strategy = 'rationl' }]", "did you mean `rational`"),
    ] {
        let message = try_parse_scenario(text, &[]).map(|_| ()).unwrap_err().to_string();
        assert!(message.contains(expected), "{message}");
    }
}

#[test]
fn proving_budget_under_announced_gossip_covers_the_measured_delivery() {
    for (size, measured_ms) in [("20kB", 80), ("300kB", 178), ("1MB", 211)] {
        let text = format!(
            "{RATIONAL}validators.count = 100\nnetwork.gossip = 'announced'\nprover.proof_wire_size = '{size}'"
        );
        let option = create_workload(&parse_scenario(&text))
            .find_proof_option(Slot(1), NodeId(100), Default::default())
            .unwrap();
        let estimate_ms = 900 - option.decision_time / MILLISECOND;
        assert!((measured_ms..2 * measured_ms).contains(&estimate_ms), "{estimate_ms} ms for {size}");
    }
}

#[test]
fn block_without_value_keeps_the_win_shares() {
    let table = r#"workload.table = { source = "a.csv", csv = "proving_ms,payload_bytes,block_value\n1000,5000,0\n" }"#;
    let (found, expected) = (list_winners(&parse_scenario(table), 500), list_winners(&parse_scenario(""), 500));
    assert!(found.iter().zip(&expected).filter(|(found, expected)| found != expected).count() < 10, "{found:?}");
}
