//! Node selectors, in every setting that takes one.

use crate::{create_config, parse_scenario, try_parse_scenario};
use slotsim_scenario::kinds::Equivocate;
use slotsim_scenario::{NodeAction, NodeActionCursor, NodeSelection};
use slotsim_spec::ProposerRules;
use slotsim_types::{MILLISECOND, NodeId, ProtocolTime, Slot};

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

#[test]
fn regions_and_classes_select_their_nodes_after_the_earlier_overrides() {
    assert_eq!(list_selected_validators("class:datacenter"), [4, 7]);
    let moves = "{ validators = 'all', region = 'europe' }, { validators = 'class: datacenter', region = 'australia' }";
    let fault = "{ kind = 'partition', groups = [{ validators = 'region:australia' }, { validators = '7-8' }] }";
    let scenario = parse_scenario(&format!("{}\ntrace.validators = 'region:australia'", format_scenario(moves, fault)));
    assert!(scenario.get_trace_filter().unwrap().nodes.iter().eq([4, 7].map(NodeId)));
    let rules =
        scenario.get_fault_schedule().get_network_conditions(ProtocolTime::from_nanos(1200 * MILLISECOND)).rules;
    assert_eq!(rules[0].node_groups.as_ref().unwrap()[..10], [2, 2, 2, 2, 0, 2, 2, 1, 1, 2]);
    assert_eq!(parse_scenario(&scenario.to_toml()).get_settings(), scenario.get_settings());
}

#[test]
fn node_fault_applies_to_the_proposer_of_each_slot() {
    let fault = "{ kind = 'pause', validators = 'proposer', slots = '3-9', offset = '10ms', duration = '100ms' }";
    let scenario = parse_scenario(&format_scenario("", fault));
    let config = create_config(&scenario);
    let mut cursor = NodeActionCursor::new(scenario.get_fault_schedule().clone());
    let actions =
        cursor.take_actions(config.get_slot_start(Slot(20))).map(|timed| (timed.time, timed.node, timed.action));
    let expected = (3..=9).map(Slot).flat_map(|slot| {
        let (start, proposer) = (config.get_slot_start(slot), config.get_scheduled_proposer(slot));
        [
            (start + 10 * MILLISECOND, proposer, NodeAction::Pause),
            (start + 110 * MILLISECOND, proposer, NodeAction::Resume),
        ]
    });
    assert_eq!(actions.collect::<Vec<_>>(), expected.collect::<Vec<_>>());
}

#[test]
fn proposers_are_selected_by_validator_faults_recipients_and_groups() {
    let faults = "{ kind = 'equivocate', validators = 'proposer', slots = 2, every = 3, until = 8 }, \
                  { kind = 'withhold-proof', recipients = 'next-proposer' }, \
                  { kind = 'partition', groups = [{ validators = 'proposer' }, { validators = 'all' }] }";
    let scenario = parse_scenario(&format_scenario("", faults));
    let (config, schedule) = (create_config(&scenario), scenario.get_fault_schedule());
    let faulty_slots = [2, 5, 8].map(Slot);
    for slot in (1..30).map(Slot) {
        let recipients = schedule.get_builder_faults(slot, NodeId(10)).withhold_proof.unwrap().recipients;
        assert!(recipients.iter().eq([config.get_scheduled_proposer(slot + 1)]));
        let groups = schedule.get_network_conditions(config.get_slot_start(slot)).rules[0].node_groups.clone().unwrap();
        for validator in config.iter_validators() {
            let is_proposer = |&slot: &Slot| validator == config.get_scheduled_proposer(slot);
            assert_eq!(groups[validator.as_usize()], u8::from(!is_proposer(&slot)));
            let is_faulty = is_proposer(&slot) && faulty_slots.contains(&slot);
            assert_eq!(schedule.get_node_faults(slot, validator).contains::<Equivocate>(), is_faulty);
            assert_eq!(schedule.is_byzantine_validator(validator), faulty_slots.iter().any(is_proposer));
        }
    }
}

#[test]
fn selector_without_nodes_is_refused() {
    for (text, expected) in [
        ("trace.validators = 'region:eruope'", "did you mean `europe`"),
        ("trace.builders = 'class:home'", "`class:home` has none of the 40 builders"),
        ("trace.validators = 'proposer'", "changes with the slot"),
        ("faults = [{ kind = 'crash', builders = 'proposer' }]", "is a validator, not a builder"),
    ] {
        let message = try_parse_scenario(text, &[]).map(|_| ()).unwrap_err().to_string();
        assert!(message.contains(expected), "{message}");
    }
}

#[test]
fn draws_of_builders_do_not_depend_on_the_validator_count_from_format_version_4_on() {
    let list_draws = |format_version: u32, validator_count: u32| -> Vec<_> {
        let scenario = parse_scenario(&format!(
            "format_version = {format_version}\nvalidators.count = {validator_count}\n\
             faults = [{{ kind = 'vanish', builders = 'random:25%' }}]"
        ));
        let get_faults = |builder| scenario.get_fault_schedule().get_builder_faults(Slot(1), builder);
        create_config(&scenario).iter_builders().map(get_faults).collect()
    };
    assert_eq!(list_draws(4, 20), list_draws(4, 50));
    assert_ne!(list_draws(3, 20), list_draws(3, 50));
}

#[test]
fn fault_without_a_node_is_refused_or_labels_no_slot() {
    for fault in [
        "kind = 'crash', validators = 'X'",
        "kind = 'equivocate', validators = 'X'",
        "kind = 'partition', groups = [{ validators = 'X' }]",
    ] {
        let get_label = |format_version: u32, selector| {
            let fault = fault.replace('X', selector);
            let text = format!("format_version = {format_version}\nvalidators.count = 7\nfaults = [{{ {fault} }}]");
            try_parse_scenario(&text, &[]).map(|scenario| scenario.get_fault_schedule().get_slot_label(Slot(1), None))
        };
        assert!(get_label(4, "10%").unwrap_err().to_string().contains("`10%` rounds down to none of the 7 validators"));
        assert_eq!([get_label(3, "10%").unwrap(), get_label(4, "random:0").unwrap()], ["", ""]);
        assert_ne!(get_label(4, "15%").unwrap(), "");
    }
}

#[test]
fn groups_that_do_not_fit_in_a_later_repetition_are_refused() {
    let text = "seed = 2\nslots = 500\nvalidators.count = 100\n[[faults]]\nkind = 'partition'\nslots = '5-6'\n\
                groups = [{ validators = 'random:33%' }, { validators = 'region:europe' }, { validators = 'random:33%' }]";
    parse_scenario(text);
    let message = try_parse_scenario(text, &["faults.0.every=10"]).unwrap_err().to_string();
    assert!(message.contains("faults.0.groups.2") && message.contains("are available in slot"), "{message}");
}

#[test]
fn new_run_of_an_earlier_format_refuses_a_share_without_a_node() {
    let assignments = ["format_version=3", "validators.count=7", "faults=[{ kind = 'crash', validators = '10%' }]"];
    let result =
        slotsim_scenario::Scenario::load("quickstart", &crate::create_overrides(&assignments), &crate::VOTING_RULES);
    assert!(result.unwrap_err().to_string().contains("`10%` rounds down to none of the 7 validators"));
}

#[test]
fn new_command_in_a_run_of_an_earlier_format_refuses_a_share_without_a_node() {
    let scenario = parse_scenario("format_version = 3\nvalidators.count = 7");
    let schedule = scenario.get_fault_schedule();
    for (kind, key) in [("crash", "validators"), ("partition", "groups.0.validators")] {
        let [empty_command, command] = ["10%", "15%"].map(|share| slotsim_scenario::FaultCommand {
            time: ProtocolTime::ZERO,
            change: slotsim_scenario::FaultChange::parse_add(kind, &[format!("{key}={share}")]).unwrap(),
        });
        let message = schedule.apply_new_command(&empty_command).unwrap_err().to_string();
        assert!(message.contains("`10%` rounds down to none of the 7 validators"), "{message}");
        schedule.apply_command(&empty_command).expect("a stored command is replayed");
        schedule.apply_new_command(&command).unwrap();
    }
}

#[test]
fn share_without_a_recipient_is_refused_unless_it_is_stored() {
    for kind in ["split-view", "withhold-payload", "withhold-proof", "withhold-snapshot"] {
        for (share, is_refused) in [("10%", true), ("fastest:10%", true), ("15%", false), ("0%", false), ("0", false)] {
            let faults = format!("faults=[{{ kind = '{kind}', recipients = '{share}' }}]");
            let overrides = crate::create_overrides(&["validators.count=7", &faults]);
            let file_error = slotsim_scenario::Scenario::load("quickstart", &overrides, &crate::VOTING_RULES).err();
            let stored_scenario = parse_scenario(&format!("format_version = 4\nvalidators.count = 7\n{faults}"));
            let change = slotsim_scenario::FaultChange::parse_add(kind, &[format!("recipients={share}")]).unwrap();
            let command = slotsim_scenario::FaultCommand { time: ProtocolTime::ZERO, change };
            stored_scenario.get_fault_schedule().apply_command(&command).expect("a stored command is replayed");
            for error in [file_error, stored_scenario.get_fault_schedule().apply_new_command(&command).err()] {
                assert_eq!(error.is_some(), is_refused, "{kind}, {share}: {error:?}");
                if let Some(message) = error.map(|error| error.to_string()) {
                    assert!(
                        message.contains("recipients") && message.contains("none of the 7 validators"),
                        "{message}"
                    );
                }
            }
        }
    }
}
