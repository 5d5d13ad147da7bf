use crate::*;
use slotsim_types::{BidPlan, MILLISECOND, NodeId, Slot, Workload};

fn draw_plans(scenario: &Scenario, slot_count: u64) -> Vec<BidPlan> {
    let workload = create_workload(scenario);
    (1..=slot_count).map(|slot| workload.get_bid_plan(Slot(slot), FIRST_BUILDER, Default::default())).collect()
}

#[test]
fn highest_bids_follow_the_win_shares() {
    let workload = create_workload(&parse_scenario(""));
    let mut win_counts = [0u32; 40];
    for slot in (1..=20_000).map(Slot) {
        let get_value =
            |index: u32| workload.get_bid_plan(slot, NodeId(FIRST_BUILDER.0 + index), Default::default()).value;
        let winner = (0..40).max_by_key(|index| get_value(*index)).unwrap();
        assert!(get_value(winner) <= workload.get_block_value(slot));
        win_counts[winner as usize] += 1;
    }
    let actual = [win_counts[0], win_counts[1], win_counts[2], win_counts[3..].iter().sum()];
    for (actual, expected) in actual.into_iter().zip([8800, 8400, 2000, 800]) {
        assert!(actual.abs_diff(expected) < 200, "{win_counts:?}");
    }
}

#[test]
fn lognormal_cost_has_its_median_and_sigma() {
    let mut costs: Vec<i64> = draw_plans(&parse_scenario(""), 20_000).iter().map(|plan| plan.proving_cost).collect();
    costs.sort_unstable();
    // The 84.13th percentile is one sigma above the median: 172 ms x exp(0.2).
    for (index, expected) in [(10_000, 172), (16_826, 210)] {
        assert!(costs[index].abs_diff(expected * MILLISECOND) < 2_000_000, "{}", costs[index]);
    }
}

#[test]
fn pareto_cost_has_its_tail_and_its_median() {
    let text = "prover.cost.pareto = { minimum = '1s/12s', shape = 2 }";
    let plans = draw_plans(&parse_scenario(text), 40_000);
    for (milliseconds, expected_count) in [(100, 40_000), (200, 10_000), (1000, 400)] {
        let count = plans.iter().filter(|plan| plan.proving_cost >= milliseconds * MILLISECOND).count();
        assert!(count.abs_diff(expected_count) < 3 * expected_count.isqrt(), "{count} above {milliseconds} ms");
    }
    let killer =
        parse_scenario(&format!("{text}\nfaults = [{{ kind = 'prover-killer', cost_factor = 1, spread = 0 }}]"));
    assert_eq!(draw_plans(&killer, 1)[0].proving_cost, 141_421_356);
}

#[test]
fn mixture_follows_its_weights_and_overrides_take_precedence() {
    let scenario = parse_scenario(
        "payload.size.mixture = [{ weight = 3, value = '1kB' }, { weight = 1, value = { uniform = ['1MB', '2MB'] } }]
         payload.overrides = [{ slots = '1-2', size = '5B' }, { slots = 2, size = '6B' }]
         prover.overrides = [{ slots = 1, cost = '880ms' }]",
    );
    let plans = draw_plans(&scenario, 4002);
    assert_eq!((plans[0].payload_bytes, plans[1].payload_bytes, plans[0].proving_cost), (5, 6, 880 * MILLISECOND));
    let large_count = plans.iter().filter(|plan| (1_000_000..=2_000_000).contains(&plan.payload_bytes)).count();
    assert!((900..1100).contains(&large_count), "{large_count}");
    assert_eq!(plans.iter().filter(|plan| plan.payload_bytes == 1000).count(), 4000 - large_count);
}

#[test]
fn lognormal_size_is_capped_at_max_size() {
    let plans = draw_plans(&parse_scenario("payload.size.lognormal = { median = '1MB', sigma = 2 }"), 100);
    assert_eq!(plans.iter().map(|plan| plan.payload_bytes).max(), Some(2_000_000));
}

#[test]
fn draws_are_paired_across_settings_and_differ_across_seeds() {
    let expected = draw_plans(&load_builtin("standard", &[]), 500);
    let other_settings = ["timing.observation_deadline=60%", "network.gossip=whole", "protocol.voting_rule=committee"];
    assert_eq!(draw_plans(&load_builtin("standard", &other_settings), 500), expected);
    assert_ne!(draw_plans(&load_builtin("standard", &["seed=2"]), 500), expected);
}

#[test]
fn prover_killer_costs_span_four_percent_above_five_medians() {
    let costs: Vec<i64> = draw_plans(&load_builtin("prover-killer", &[]), 200)
        .iter()
        .map(|plan| plan.proving_cost / MILLISECOND)
        .collect();
    assert!((860..864).contains(costs.iter().min().unwrap()) && (890..895).contains(costs.iter().max().unwrap()));
    let exact = parse_scenario("faults = [{ kind = 'prover-killer', cost = '870ms' }]");
    assert_eq!(draw_plans(&exact, 1)[0].proving_cost, 870 * MILLISECOND);
}

#[test]
fn prover_killer_can_multiply_the_drawn_cost() {
    let killer =
        parse_scenario("faults = [{ kind = 'prover-killer', cost_base = 'drawn', cost_factor = 3, spread = 0 }]");
    for (plan, honest_plan) in draw_plans(&killer, 50).iter().zip(draw_plans(&parse_scenario(""), 50)) {
        assert_eq!(plan.proving_cost / 3, honest_plan.proving_cost);
    }
}

#[test]
fn speed_divides_proving_time() {
    let workload = create_workload(&parse_scenario("builders.speeds = [2, 0.5]"));
    assert_eq!([1000, 1001, 1002].map(|node| workload.get_proving_time(Slot(1), NodeId(node), 100)), [50, 200, 100]);
}
