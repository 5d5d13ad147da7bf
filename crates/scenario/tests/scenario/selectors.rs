//! Node selectors, in every setting that takes one.

use crate::{create_config, parse_scenario, try_parse_scenario};
use slotsim_scenario::NodeSelection;
use slotsim_types::{NodeId, Slot};

/// Ten validators, of which 4 and 7 have the fast uplink.
fn format_scenario(extra_override: &str, fault: &str) -> String {
    format!(
        "validators.count = 10\nfaults = [{fault}]\nnetwork.overrides = [{{ validators = 'all', class = 'home' }}, \
         {{ validators = '4,7', class = 'datacenter' }}, {extra_override}]"
    )
}

fn list_selected_validators(selector: &str) -> Vec<u32> {
    let scenario =
        parse_scenario(&format_scenario("", &format!("{{ kind = 'equivocate', validators = '{selector}' }}")));
    (0..10).filter(|&index| scenario.get_fault_schedule().is_byzantine_validator(NodeId(index))).collect()
}

#[test]
fn whole_number_is_a_count_and_a_fraction_is_a_share() {
    for (selector, expected) in [
        ("fastest:0", &[][..]),
        ("fastest:1", &[4]),
        ("fastest: 3", &[0, 4, 7]),
        ("fastest:20%", &[4, 7]),
        ("fastest:0.29", &[4, 7]),
        ("slowest:1", &[9]),
        ("slowest:3", &[6, 8, 9]),
        ("slowest:30%", &[6, 8, 9]),
        ("20%", &[0, 1]),
        ("1", &[1]),
    ] {
        assert_eq!(list_selected_validators(selector), expected, "{selector}");
        let selection: NodeSelection = selector.parse().unwrap();
        assert_eq!(selection.to_string().parse(), Ok(selection));
    }
    for (selector, expected_count) in [("random:1", 1), ("random:0.3", 3), ("random:30%", 3), ("fastest:1.0", 10)] {
        assert_eq!(list_selected_validators(selector).len(), expected_count, "{selector}");
    }
}

#[test]
fn recipients_and_groups_take_a_count_of_the_fastest() {
    let faults = "{ kind = 'split-view', recipients = 'fastest:1' }, { kind = 'partition', groups = [{ validators = 'fastest:1' }] }";
    let scenario = parse_scenario(&format_scenario("", faults));
    let schedule = scenario.get_fault_schedule();
    let split = schedule.get_builder_faults(Slot(1), NodeId(10)).split_view.unwrap();
    assert_eq!(split.recipients.iter().collect::<Vec<_>>(), [NodeId(4)]);
    let conditions = schedule.get_network_conditions(create_config(&scenario).get_slot_start(Slot(1)));
    let isolated: Vec<_> = (0..10).filter(|&index| conditions.is_partitioned(NodeId(10), NodeId(index))).collect();
    assert_eq!(isolated, [4]);
}

#[test]
fn network_override_ranks_the_links_that_earlier_overrides_left() {
    let scenario = parse_scenario(&format_scenario("{ validators = 'fastest:1', class = 'home' }", ""));
    let rates: Vec<_> = create_config(&scenario).placements.iter().map(|link| link.uplink_bits_per_second).collect();
    assert_eq!((0..10).filter(|&index| rates[index] > rates[0]).collect::<Vec<_>>(), [7]);
}

#[test]
fn invalid_selector_names_the_cause() {
    for (selector, expected) in [
        ("fastest:11", "selects 11 validators, but only 10"),
        ("slowest:150%", "selects 15 validators, but only 10"),
        ("fastest:-1", "`fastest:-1` is not a selection"),
        ("quickest:1", "`quickest:1` is not a selection"),
    ] {
        let text = format_scenario("", &format!("{{ kind = 'crash', validators = '{selector}' }}"));
        let error = try_parse_scenario(&text, &[]).unwrap_err().to_string();
        assert!(error.contains(expected), "{error}");
    }
}
