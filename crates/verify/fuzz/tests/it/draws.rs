//! The generator reaches the kinds of case that are too rare or too costly for the first seeds.

use rayon::prelude::*;
use slotsim_fuzz::generate_case;

#[test]
fn seeds_cover_large_networks_stake_limits_fastest_validators_and_strategies() {
    let cases: Vec<toml::Table> = (0..4000).into_par_iter().map(|seed| generate_case(seed).parse().unwrap()).collect();
    let count_cases = |predicate: &dyn Fn(&toml::Table) -> bool| cases.iter().filter(|case| predicate(case)).count();
    assert!(count_cases(&|case| case["validators"]["count"].as_integer() >= Some(300)) >= 5);
    assert!(count_cases(&|case| case.to_string().contains("validators = \"fastest:")) >= 100);
    assert!(count_cases(&|case| case["builders"].to_string().contains("rational")) >= 100);
    assert!(count_cases(&|case| case["timing"].get("speedup").is_some() && case.to_string().contains("16MB")) >= 10);
    assert!(count_cases(&|case| case.get("network").is_some_and(|network| network.get("seed").is_some())) >= 100);
    assert!(count_cases(&|case| case["builders"].get("regions").is_some()) >= 100);
    assert!(count_cases(&|case| case.contains_key("warmup_slots")) >= 50);
    let is_byzantine_set_changing = |case: &toml::Table| match &list_validator_sets(case, "equivocate")[..] {
        [first, .., last] => first.len() > 2 && last.len() > 2 && first.iter().all(|index| !last.contains(index)),
        _ => false,
    };
    assert!(count_cases(&is_byzantine_set_changing) >= 5);
    let has_over_a_third_of_validators_at_stake_limit = |case: &toml::Table| {
        let Some(stakes) = case["validators"].get("stakes") else { return false };
        let Ok(stakes) = stakes.clone().try_into::<Vec<usize>>() else { return false };
        list_validator_sets(case, "crash").iter().any(|indices| {
            let stake: usize = indices.iter().map(|&index| stakes[index]).sum();
            stake == stakes.iter().sum::<usize>() / 3 && 3 * indices.len() > stakes.len()
        })
    };
    assert!(count_cases(&has_over_a_third_of_validators_at_stake_limit) >= 20);
    let has_stake_beyond_64_bits = |case: &toml::Table| {
        let stakes = case["validators"].get("stakes").and_then(toml::Value::as_array);
        stakes.into_iter().flatten().any(|stake| stake.as_str().is_some_and(|digits| digits.len() > 20))
    };
    assert!(count_cases(&has_stake_beyond_64_bits) >= 20);
}

/// Returns the validators of each fault of `kind` that lists their indices.
fn list_validator_sets(case: &toml::Table, kind: &str) -> Vec<Vec<usize>> {
    let faults = case.get("faults").and_then(toml::Value::as_array).into_iter().flatten();
    let parse_indices = |text: &str| text.split(',').map(|index| index.parse().ok()).collect();
    (faults.filter(|fault| fault["kind"].as_str() == Some(kind)))
        .filter_map(|fault| parse_indices(fault.get("validators")?.as_str()?))
        .collect()
}
