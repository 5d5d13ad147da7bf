//! Seeded property tests of the changes to a scenario that must not change its results.

use crate::theory::scenarios::{run_on_uniform_network, run_scenario};
use slotsim_results::{Reason, RowOutcome, SlotRow};
use slotsim_scenario::{FileCache, Overrides, Scenario};
use slotsim_types::derive_index;
use slotsim_virtual::{RunOptions, run_in_memory};

const STRATEGIES: [&str; 4] = ["honest", "naive", "fit-deadline", "rational"];

fn choose_item<T: Copy>(seed: u64, name: &str, items: &[T]) -> T {
    items[derive_index(seed, name, &[], items.len())]
}

/// Returns a small scenario. Consecutive seeds cover every strategy.
fn draw_settings(seed: u64) -> String {
    format!(
        "seed = {seed}\nslots = 30\nvalidators.count = {}\npayload.size = '20kB'\neconomics.value_volatility = '200%'
         builders = {{ count = 3, strategies = [{{ builders = 'all', strategy = '{}' }}] }}\n",
        choose_item(seed, "validators", &[7, 10, 13]),
        STRATEGIES[seed as usize % STRATEGIES.len()],
    )
}

/// Returns what the builders decided and what became of their blocks.
fn list_results(text: &str) -> Vec<impl PartialEq + std::fmt::Debug + use<>> {
    let get_result = |row: SlotRow| {
        (row.slot, row.builder, row.bid_value, row.payload_bytes, row.outcome, row.option_exercised, row.noop_penalty)
    };
    run_scenario(text).rows.into_iter().map(get_result).collect()
}

#[test]
fn order_of_proof_systems_changes_no_result() {
    for seed in 1..=8 {
        let mut systems = ["a", "b", "c"].map(|name| {
            format!(
                "{{ name = '{name}', proof_wire_size = '{}', cost_factor = {}, cost_sigma = {} }}",
                choose_item(seed, &format!("size {name}"), &["1kB", "100kB", "400kB"]),
                choose_item(seed, &format!("factor {name}"), &[0.5, 1.0, 2.0]),
                choose_item(seed, &format!("sigma {name}"), &[0.0, 0.0, 0.2]),
            )
        });
        let format_scenario = |systems: &[String]| {
            format!(
                "{}protocol.proof_threshold = {}\nprover.cost.uniform = ['20%', '90%']\nprover.systems = [{}]",
                draw_settings(seed),
                choose_item(seed, "threshold", &[1, 2]),
                systems.join(", ")
            )
        };
        let expected = list_results(&format_scenario(&systems));
        systems.swap(0, choose_item(seed, "swap", &[1, 2]));
        assert_eq!(list_results(&format_scenario(&systems)), expected, "{}", format_scenario(&systems));
    }
}

#[test]
fn fault_that_leaves_the_proof_valid_and_in_time_changes_no_result() {
    for seed in 1..=4 {
        let settings = draw_settings(seed)
            + "protocol.proof_threshold = 2\nprover.cost = '100ms'
               prover.systems = [{ name = 'a' }, { name = 'b' }, { name = 'c' }]\n";
        let expected = list_results(&settings);
        for fault in [
            format!("kind = 'prover-outage', systems = ['{}']", choose_item(seed, "spare", &["a", "b", "c"])),
            "kind = 'withhold-payload', release_at = '10%'".into(),
            "kind = 'false-snapshot'".into(),
            "kind = 'withhold-snapshot', recipients = 1".into(),
            "kind = 'slow-builder', factor = 1.01".into(),
        ] {
            let text = format!("{settings}faults = [{{ {fault} }}]");
            assert_eq!(list_results(&text), expected, "{text}");
        }
    }
}

#[test]
fn fault_that_never_applies_changes_no_row() {
    for seed in 1..=8 {
        let faults = ["vanish", "split-view", "withhold-proof", "prover-killer", "prover-outage", "withhold-shards"];
        let node_faults = ["'crash'", "'pause'", "'equivocate'", "'clock-drift', amount = '20ms'"];
        let text = format!(
            "{}faults = [{{ kind = '{}', probability = 0 }}, {{ kind = {}, validators = '0-1', probability = 0 }}]",
            draw_settings(seed),
            choose_item(seed, "builder fault", &faults),
            choose_item(seed, "node fault", &node_faults),
        );
        assert_eq!(run_scenario(&text).rows, run_scenario(&draw_settings(seed)).rows, "{text}");
    }
}

#[test]
fn fork_that_changes_nothing_in_a_slot_changes_no_row_before_that_slot() {
    let rules = slotsim_core::voting::list_rule_names();
    let options = || RunOptions { thread_count: Some(1), ..RunOptions::default() };
    let faults = ["'crash'", "'pause'", "'clock-offset', amount = '200ms'", "'clock-drift', amount = '40ms'"];
    for seed in 0..8 {
        let fault = faults[seed as usize / 2];
        let text =
            format!("{}faults = [{{ kind = {fault}, validators = '0-3', slots = '5-20' }}]", draw_settings(seed));
        let source = Scenario::parse("test", &text, &Overrides::default(), &rules).unwrap();
        let expected = run_in_memory(&source, options()).unwrap().rows;
        let fork_slot = choose_item(seed, "slot", &[8, 11, 14]);
        // The longer fault first differs in slot 21, and a row depends on the slots up to its save.
        for (assignments, row_count) in [(vec![], 30), (vec!["faults.0.slots=5-25".to_owned()], 20)] {
            let fork = source.fork_at(fork_slot, &assignments, &rules, &FileCache::default()).unwrap();
            let rows = run_in_memory(&fork, options()).unwrap().rows;
            let get_votes = |row: &SlotRow| (row.proposer, row.prevote_count, row.block_p50_ms, row.fault.clone());
            let [found, expected_votes] =
                [&rows, &expected].map(|rows| Vec::from_iter(rows[..row_count].iter().map(get_votes)));
            assert_eq!(found, expected_votes, "{assignments:?} in slot {fork_slot} of {text}");
            assert!(!assignments.is_empty() || rows == expected, "slot {fork_slot} of {text}");
        }
    }
}

/// 12 small validators have 2 units each. The other 48 units belong to `holder_count` validators, who lack the proof or
/// the payload, while some small ones lack the other item.
fn find_noop_reason(seed: u64, holder_count: u32, lacks_proof: bool) -> Reason {
    let stakes = [vec![2; 12], vec![48 / holder_count; holder_count as usize]].concat();
    let small_count = choose_item(seed, "small validators", &[2, 3, 4]);
    let (others, holders) = (format!("{small_count}-{}", stakes.len() - 1), format!("12-{}", stakes.len() - 1));
    let (proof_recipients, slow_validators) = match lacks_proof {
        true => ("0-11".into(), format!("0-{}", small_count - 1)),
        false => (others, holders),
    };
    let rows = run_scenario(&format!(
        "seed = {seed}\nslots = 6\nbuilders.count = 2\nprover.cost = '100ms'\npayload.size = '200kB'
         validators = {{ count = {}, stakes = {stakes:?} }}
         faults = [
             {{ kind = 'split-view', slots = 3, recipients = '{proof_recipients}' }},
             {{ kind = 'bandwidth', slots = 3, validators = '{slow_validators}', downlink = '100kbit/s' }},
         ]",
        stakes.len()
    ))
    .rows;
    rows[2].reason
}

#[test]
fn splitting_the_stake_of_a_validator_changes_no_reason() {
    for seed in 1..=3 {
        for (lacks_proof, expected) in [(true, Reason::SplitView), (false, Reason::PayloadLate)] {
            for holder_count in [1, 2, 8] {
                assert_eq!(find_noop_reason(seed, holder_count, lacks_proof), expected, "{seed}, {holder_count}");
            }
        }
    }
}

#[test]
fn splitting_the_stake_of_a_validator_changes_no_quorum() {
    for (seed, stake) in (1..).zip([8, 12, 16, 24]) {
        // 24 units stay up, so the chain continues exactly if at most 12 are down.
        for holder_count in [1, 2, 4] {
            let stakes = [vec![3; 8], vec![stake / holder_count; holder_count]].concat();
            let rows = run_on_uniform_network(&format!(
                "seed = {seed}\nslots = 24\nbuilders.count = 2\nvalidators = {{ count = {}, stakes = {stakes:?} }}
                 faults = [{{ kind = 'crash', validators = '8-{}', slots = '4-15' }}]",
                stakes.len(),
                stakes.len() - 1
            ))
            .rows;
            let has_blocks = rows[3..15].iter().any(|row| row.outcome == RowOutcome::Proven);
            assert_eq!(has_blocks, stake <= 12, "{stakes:?}");
        }
    }
}
