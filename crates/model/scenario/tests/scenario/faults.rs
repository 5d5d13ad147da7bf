use crate::*;
use slotsim_scenario::NodeAction::*;
use slotsim_scenario::*;
use slotsim_types::{MILLISECOND, Nanos, NodeId, ProtocolTime, SECOND, Slot};
use std::sync::Arc;
use strum::VariantArray;

const BUILDER: NodeId = NodeId(10);

/// Parses the inline tables in `faults` for 10 validators, 4 builders and 100 slots of 1 s.
fn parse_faults(faults: &str) -> Arc<FaultSchedule> {
    let text =
        format!("slots = 100\nvalidators.count = 10\nbuilders.count = 4\ntiming.slot = '1s'\nfaults = [{faults}]");
    parse_scenario(&text).get_fault_schedule().clone()
}

fn list_all_actions(schedule: &Arc<FaultSchedule>) -> Vec<TimedNodeAction> {
    NodeActionCursor::new(schedule.clone()).take_actions(ProtocolTime::MAX).collect()
}

/// Returns the actions on `node` with their times in ms.
fn list_actions(schedule: &Arc<FaultSchedule>, node: u32) -> Vec<(Nanos, NodeAction)> {
    let actions = list_all_actions(schedule).into_iter().filter(|action| action.node == NodeId(node));
    actions.map(|action| (action.time.as_nanos() / MILLISECOND, action.action)).collect()
}

fn create_add_command(time: Nanos, kind: &str, options: &[&str]) -> FaultCommand {
    let options: Vec<String> = options.iter().map(ToString::to_string).collect();
    let command =
        FaultCommand { time: ProtocolTime::from_nanos(time), change: FaultChange::parse_add(kind, &options).unwrap() };
    serde_json::from_str(&serde_json::to_string(&command).unwrap()).unwrap()
}

fn create_end_command(time: Nanos, kind: &str) -> FaultCommand {
    FaultCommand { time: ProtocolTime::from_nanos(time), change: FaultChange::parse_end(kind).unwrap() }
}

#[test]
fn every_kind_takes_effect_in_its_slots_only() {
    for kind in FaultKind::VARIANTS {
        let keys = kind.get_definition().list_key_names();
        let parameters = [
            ("validators", "'1'"),
            ("amount", "'10%'"),
            ("groups", "[{ validators = '0-4' }]"),
            ("uplink", "'1Mbit/s'"),
        ]
        .map(|(key, value)| if keys.contains(&key) { format!(", {key} = {value}") } else { String::new() });
        let mut parameters = parameters.concat();
        // Some strategies attack only if the proposer is a member.
        if keys.contains(&"validators") && keys.contains(&"builders") && !keys.contains(&"offset") {
            parameters = ", validators = 'all', builders = 'all'".into();
        }
        let schedule = parse_faults(&format!("{{ kind = '{kind}', slots = 5{parameters} }}"));
        for slot in 4..=6 {
            let has_effect = schedule.get_builder_faults(Slot(slot), BUILDER) != BuilderFaults::default()
                || !schedule.get_node_faults(Slot(slot), NodeId(1)).is_empty()
                || !schedule.get_network_conditions(ProtocolTime::from_nanos(slot as Nanos * SECOND)).rules.is_empty()
                || schedule
                    .get_network_conditions(ProtocolTime::from_nanos(slot as Nanos * SECOND))
                    .limited_topology
                    .is_some()
                || list_all_actions(&schedule)
                    .first()
                    .is_some_and(|action| action.time == ProtocolTime::from_nanos(slot as Nanos * SECOND));
            assert_eq!(has_effect, slot == 5, "{kind} in slot {slot}");
            assert_eq!(
                schedule.get_slot_label(Slot(slot), None),
                if slot == 5 { kind.to_string() } else { String::new() }
            );
        }
    }
}

#[test]
fn standard_has_its_rates_and_scripted_no_op_runs() {
    let scenario = load_builtin("standard", &[]);
    let list_slots = |kind| -> Vec<u64> {
        (0..50_100)
            .filter(|slot| scenario.get_fault_schedule().list_slot_faults(Slot(*slot), None).contains(&kind))
            .collect()
    };
    let scripted_slots: Vec<u64> = (0..10).flat_map(|index| 300 + index * 5000..325 + index * 5000).collect();
    assert_eq!(list_slots(FaultKind::WithholdProof), scripted_slots);
    for (kind, expected) in
        [(FaultKind::ProverKiller, 1000), (FaultKind::WithholdPayload, 400), (FaultKind::Vanish, 250)]
    {
        assert!(list_slots(kind).len().abs_diff(expected) < expected / 5, "{kind}");
    }
}

#[test]
fn draws_of_a_fault_do_not_depend_on_other_faults() {
    let list_slots = |faults: &str| -> Vec<u64> {
        let schedule = parse_faults(faults);
        (1..=100).filter(|slot| schedule.get_builder_faults(Slot(*slot), BUILDER).vanish.is_some()).collect()
    };
    let fault = "{ kind = 'vanish', probability = 0.5 }";
    assert_eq!(list_slots(fault), list_slots(&format!("{{ kind = 'omit-proof' }}, {fault}")));
    assert!(list_slots(&format!("{fault}, {fault}")).len() > list_slots(fault).len());
}

#[test]
fn builder_faults_resolve_recipients_times_and_builders() {
    let schedule = parse_faults(
        "{ kind = 'withhold-proof', builders = 0, release_at = '150%', recipients = '2-3' },
         { kind = 'split-view', recipients = 3, margin = '10ms' }",
    );
    let faults = schedule.get_builder_faults(Slot(1), BUILDER);
    let recipients = [NodeId(2), NodeId(3)].into_iter().collect();
    assert_eq!(faults.withhold_proof, Some(Withholding { release_at: Some(1500 * MILLISECOND), recipients }));
    let split = faults.split_view.unwrap();
    assert_eq!(
        (split.recipients.len(), split.early_release_at, split.late_release_at),
        (3, 740 * MILLISECOND, 760 * MILLISECOND)
    );
    assert_eq!(schedule.get_builder_faults(Slot(1), NodeId(11)).withhold_proof, None);
    assert_eq!(schedule.get_slot_label(Slot(1), Some(BUILDER)), "withhold-proof+split-view");
    assert_eq!(schedule.get_slot_label(Slot(1), Some(NodeId(11))), "split-view");
}

#[test]
fn only_selected_validators_are_byzantine() {
    let schedule = parse_faults("{ kind = 'equivocate', validators = 'random:30%', slots = 50 }");
    assert_eq!((0..14).filter(|node| schedule.is_byzantine_validator(NodeId(*node))).count(), 3);
}

#[test]
fn overlapping_crashes_merge_with_the_most_damaging_disk_mode() {
    let schedule = parse_faults(
        "{ kind = 'crash', validators = '0-1', slots = '2-4', offset = '450ms', disk = 'empty' },
         { kind = 'crash', validators = 1, builders = 0, slots = '5-6,100' }",
    );
    assert_eq!(list_actions(&schedule, 0), [(2450, Crash), (5000, Restart(DiskMode::Empty))]);
    let expected =
        [(2450, Crash), (7000, Restart(DiskMode::Empty)), (100_000, Crash), (101_000, Restart(DiskMode::Keep))];
    assert_eq!(list_actions(&schedule, 1), expected);
    assert_eq!(list_actions(&schedule, BUILDER.0).len(), 4);
    assert!(list_all_actions(&schedule).is_sorted_by_key(|action| action.time));
}

#[test]
fn pause_applies_only_while_the_node_is_up() {
    let schedule = parse_faults(
        "{ kind = 'pause', validators = '0-1', slots = '1-5' }, { kind = 'crash', validators = 0, slots = 3 },
         { kind = 'crash', validators = 1, slots = '3-9' }",
    );
    let restart = Restart(DiskMode::Keep);
    assert_eq!(
        list_actions(&schedule, 0),
        [(1000, Pause), (3000, Crash), (4000, restart), (4000, Pause), (6000, Resume)]
    );
    assert_eq!(list_actions(&schedule, 1), [(1000, Pause), (3000, Crash), (10_000, restart)]);
}

#[test]
fn clock_offsets_add_up_and_return_to_zero() {
    let schedule = parse_faults(
        "{ kind = 'clock-offset', validators = 0, slots = '1-3', amount = '-2h' },
         { kind = 'clock-offset', validators = 0, slots = 2, offset = '70%', duration = '100ms', amount = '1s' }",
    );
    let expected = [(1000, -7200), (2700, -7199), (2800, -7200), (4000, 0)];
    assert_eq!(list_actions(&schedule, 0), expected.map(|(time, offset)| (time, SetClockOffset(offset * SECOND))));
}

#[test]
fn repeated_random_partition_moves_and_ends() {
    let schedule = parse_faults(
        "{ kind = 'partition', groups = [{ validators = 'random:3' }, { validators = 'random:3' }], slots = '10-11', every = 2, until = 15 }",
    );
    let get_groups = |slot| {
        schedule
            .get_network_conditions(ProtocolTime::from_nanos(slot * SECOND))
            .rules
            .first()
            .map(|rule| rule.node_groups.clone().unwrap())
    };
    assert_eq!((get_groups(-1), get_groups(9), get_groups(16)), (None, None, None));
    assert_eq!(get_groups(10), get_groups(11));
    assert_ne!(get_groups(11), get_groups(12));
    let groups = get_groups(15).unwrap();
    assert_eq!([0, 1, 2].map(|index| groups.iter().filter(|group| **group == index).count()), [3, 3, 8]);
}

#[test]
fn third_down_leaves_exactly_a_quorum() {
    let scenario = load_builtin("third-down", &[]);
    let (mut up_count, mut min_up_count) = (1000, 1000);
    for batch in list_all_actions(scenario.get_fault_schedule()).chunk_by(|left, right| left.time == right.time) {
        let validator_actions = batch.iter().filter(|action| action.node.0 < 1000);
        up_count += validator_actions.map(|action| if action.action == Crash { -1 } else { 1 }).sum::<i32>();
        min_up_count = min_up_count.min(up_count);
    }
    assert_eq!((min_up_count, up_count), (667, 1000));
}

#[test]
fn commands_add_and_end_faults_for_every_clone() {
    let shared = SharedFaultSchedule::new(parse_faults("{ kind = 'crash', validators = 2, slots = 50 }"));
    let reader = shared.clone();
    for command in [
        create_add_command(5300 * MILLISECOND, "crash", &["validators=0-1", "disk=stale"]),
        create_add_command(5400 * MILLISECOND, "vanish", &["after=payload"]),
        create_add_command(5500 * MILLISECOND, "partition", &["groups.0.validators=0-4"]),
        create_add_command(5600 * MILLISECOND, "pause", &["validators=3", "duration=200ms"]),
        create_add_command(5700 * MILLISECOND, "loss", &["amount=0.1", "slots=90"]),
        create_end_command(7500 * MILLISECOND, "crash"),
        create_end_command(7600 * MILLISECOND, "vanish"),
        create_end_command(7700 * MILLISECOND, "partition"),
    ] {
        shared.apply_command(&command).unwrap();
    }
    let schedule = reader.load();
    assert_eq!(list_actions(&schedule, 1), [(5300, Crash), (7500, Restart(DiskMode::Stale))]);
    assert_eq!(list_actions(&schedule, 3), [(5600, Pause), (5800, Resume)]);
    assert_eq!(
        list_actions(&schedule, 2),
        [(50_000, Crash), (51_000, Restart(DiskMode::Keep))],
        "the later scheduled crash remains"
    );
    let vanishes = [5, 6, 7, 8].map(|slot| schedule.get_builder_faults(Slot(slot), BUILDER).vanish.is_some());
    assert_eq!(vanishes, [false, true, true, false]);
    let is_partitioned = |time| {
        schedule
            .get_network_conditions(ProtocolTime::from_nanos(time * MILLISECOND))
            .is_partitioned(NodeId(0), NodeId(5))
    };
    assert_eq!([5499, 5500, 7699, 7700].map(is_partitioned), [false, true, true, false]);
}

#[test]
fn invalid_commands_are_rejected_with_their_cause() {
    let shared = SharedFaultSchedule::new(parse_faults(""));
    for (command, expected) in [
        (create_add_command(SECOND, "crash", &["validators=10"]), "validator 10"),
        (create_add_command(9 * SECOND, "vanish", &["slots=3"]), "has passed"),
        (create_add_command(101 * SECOND, "vanish", &[]), "faults end with slot 100"),
        (create_end_command(SECOND, "crash"), "no `crash` fault is in progress"),
    ] {
        let message = shared.apply_command(&command).unwrap_err().to_string();
        assert!(message.contains(expected), "{message}");
    }
    assert!(FaultChange::parse_add("crsh", &[]).unwrap_err().to_string().contains("did you mean `crash`"));
}

#[test]
fn clock_offset_takes_a_negative_share_of_the_slot() {
    let schedule = parse_faults("{ kind = 'clock-offset', validators = 2, slots = 3, amount = '-30%' }");
    assert_eq!(
        schedule.get_local_faults(NodeId(2), ProtocolTime::from_nanos(3000 * MILLISECOND)).clock_offset,
        -300 * MILLISECOND
    );
}

#[test]
fn milder_builder_fault_of_the_same_kind_changes_nothing_in_either_order() {
    for (kind, severe, mild) in [
        ("withhold-proof", "", ", release_at = '50%'"),
        ("withhold-payload", ", recipients = '0-1', release_at = '90%'", ", recipients = '0-3', release_at = '50%'"),
        ("slow-builder", ", factor = 10", ", factor = 1.5"),
        ("prover-killer", ", cost = '5s'", ", cost_factor = 2, cost_base = 'drawn'"),
        ("vanish", "", ", after = 'payload'"),
        ("split-view", ", recipients = '0-1'", ", recipients = 'all'"),
        ("withhold-snapshot", "", ", recipients = '0-1'"),
    ] {
        let resolve_faults = |keys: &[&str]| {
            let entries: Vec<_> = keys.iter().map(|keys| format!("{{ kind = '{kind}'{keys} }}")).collect();
            let scenario = crate::parse_scenario(&format!("faults = [{}]", entries.join(",")));
            let mut faults = scenario.get_fault_schedule().get_builder_faults(Slot(1), crate::FIRST_BUILDER);
            faults.proving_cost = None;
            let plan = slotsim_types::Workload::get_bid_plan(
                &crate::create_workload(&scenario),
                Slot(1),
                crate::FIRST_BUILDER,
                Default::default(),
            );
            (faults, plan.proving_cost)
        };
        assert_eq!(resolve_faults(&[severe, mild]), resolve_faults(&[severe]), "{kind}");
        assert_eq!(resolve_faults(&[mild, severe]), resolve_faults(&[severe]), "{kind}");
    }
}

#[test]
fn new_fault_that_arrives_too_late_in_its_last_slot_is_refused() {
    let schedule = parse_faults("");
    for (kind, options, is_accepted) in [
        ("withhold-proof", &["slots=5"][..], false),
        ("withhold-proof", &["slots=5-6"], true),
        ("crash", &["slots=5", "validators=0"], true),
    ] {
        let options: Vec<String> = options.iter().map(|&option| option.into()).collect();
        let command = FaultCommand {
            time: ProtocolTime::from_nanos(5500 * MILLISECOND),
            change: FaultChange::parse_add(kind, &options).unwrap(),
        };
        assert_eq!(schedule.apply_new_command(&command).is_ok(), is_accepted, "{kind} {options:?}");
        schedule.apply_command(&command).unwrap();
    }
}
