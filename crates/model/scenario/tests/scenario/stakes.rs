//! The rounding of stakes to whole units.

use crate::*;
use slotsim_types::derive_index;

fn list_units(text: &str) -> Vec<usize> {
    let config = create_config(&parse_scenario(text));
    config.iter_validators().map(|validator| config.get_stake(validator)).collect()
}

#[test]
fn common_factor_of_whole_stakes_changes_no_unit() {
    assert_eq!(list_units("validators = { stake = 32, stakes = [15744] }"), list_units("validators.stakes = [492]"));
}

#[test]
fn each_group_of_equal_stakes_is_within_one_unit_of_its_share() {
    for seed in 0..50 {
        let draw_stake = |name, min: f64| min + derive_index(seed, name, &[], 1000) as f64 * min / 499.0;
        let groups =
            [(draw_stake("large", 200.0), 1), (draw_stake("medium", 2.0), 99), (draw_stake("small", 1.0), 900)];
        let stakes = groups.map(|(stake, count)| vec![stake; count]).concat();
        let mut units = list_units(&format!("validators.stakes = {stakes:?}")).into_iter();
        for (stake, count) in groups {
            let expected = 8000.0 * stake * count as f64 / stakes.iter().sum::<f64>();
            let found: usize = units.by_ref().take(count).sum();
            assert!((found as f64 - expected).abs() <= 1.0, "{found} units instead of {expected} in {groups:?}");
        }
    }
}

/// The stores of a run hold one shard for each unit, so its units must never change.
#[test]
fn stored_run_of_format_version_5_keeps_its_units() {
    let units = list_units("format_version = 5\nvalidators = { stake = 32, stakes = [15744] }");
    assert_eq!((units[0], units.iter().filter(|&&count| count == 5).count()), (2706, 700));
}
