//! Faults and overrides are resolved slot by slot, with the results that a plain enumeration gives.

use crate::*;
use slotsim_scenario::{DiskMode, FaultSchedule, LocalFaults, remove_workload_tables};
use slotsim_scenario::{FaultChange, FaultCommand, IntervalCache, NodeAction, NodeActionCursor};
use slotsim_types::{MILLISECOND, Nanos, NodeId, ProtocolTime, SECOND, Slot, Workload, derive_index};
use std::sync::Arc;

const HEADER: &str = "validators.count = 10\nbuilders.count = 4\ntiming.slot = '1s'\n";

fn parse_faults(slot_count: u64, faults: &str) -> Arc<FaultSchedule> {
    parse_scenario(&format!("slots = {slot_count}\n{HEADER}faults = [{faults}]")).get_fault_schedule().clone()
}

/// Enumerating these 10^11 node actions and 2.5 million partitions would exhaust any machine.
#[test]
fn longest_run_with_repeating_faults_resolves_only_the_queried_slots() {
    let crashes = "{ kind = 'crash', validators = 'random:100', slots = 1, every = 2 },".repeat(100);
    let partition = "{ kind = 'partition', groups = [{ validators = 'random:333' }], slots = '1-4', every = 4 }";
    let scenario = parse_scenario(&format!("slots = 10_000_000\nfaults = [{crashes} {partition}]"));
    let schedule = scenario.get_fault_schedule();
    let first_slot_end = 2400 * MILLISECOND - 1;
    assert_eq!(
        NodeActionCursor::new(schedule.clone()).take_actions(ProtocolTime::from_nanos(first_slot_end)).count(),
        1000
    );
    let get_groups = |slot: Nanos| {
        schedule.get_network_conditions(ProtocolTime::from_nanos(slot * 1200 * MILLISECOND)).rules[0]
            .node_groups
            .clone()
            .unwrap()
    };
    assert_eq!(get_groups(9_999_997), get_groups(10_000_000));
    assert_ne!(get_groups(9_999_996), get_groups(9_999_997));
    assert_eq!(get_groups(10_000_000).iter().filter(|group| **group == 0).count(), 333);
}

#[test]
fn windows_follow_their_definition_in_any_query_order() {
    const SLOT_COUNT: usize = 700;
    for seed in 0..60 {
        let draw = |stream, bound| derive_index(seed, stream, &[], bound);
        let (first, period) = (1 + draw("first", 300), 9 + draw("period", 2) * draw("gap", 400));
        let probability = ["100%", "90%", "50%"][draw("probability", 3)];
        let (offset, duration) = (100 * draw("offset", 10), [300, 1000, 2500, 99_000][draw("duration", 4)]);
        let timing = format!(
            "kind = 'slow-disk', validators = 0, amount = '1ms', slots = '{first}-{},{}-{}', every = {period}, \
             until = 690, probability = '{probability}'",
            first + 5,
            first + 7,
            first + 8
        );
        let whole_slots = parse_faults(SLOT_COUNT as u64, &format!("{{ {timing} }}"));
        let is_drawn = |slot: usize| !whole_slots.list_slot_faults(Slot(slot as u64), None).is_empty();
        let mut window_start = 0;
        let mut expected = Vec::new();
        for slot in 0..SLOT_COUNT {
            let phase = slot.checked_sub(first).map(|distance| distance % period);
            let is_listed = slot <= 690 && phase.is_some_and(|phase| phase <= 8 && phase != 6);
            assert!(is_drawn(slot) == is_listed || (is_listed && probability != "100%"), "seed {seed}, slot {slot}");
            if is_drawn(slot) && (phase == Some(0) || !is_drawn(slot - 1)) {
                window_start = 1000 * slot + offset;
            }
            let times = (1000 * slot..1000 * (slot + 1)).step_by(100);
            let is_active = |time| is_drawn(slot) && (window_start..window_start + duration).contains(&time);
            expected.extend(times.map(|time| (time as Nanos * MILLISECOND, is_active(time))));
        }
        let faults = format!("{{ {timing}, offset = '{offset}ms', duration = '{duration}ms' }}");
        let (schedule, mut cache) = (parse_faults(SLOT_COUNT as u64, &faults), IntervalCache::<LocalFaults>::default());
        let random_samples = (0..500).map(|index| &expected[derive_index(seed, "time", &[index], expected.len())]);
        for &(time, is_active) in expected.iter().chain(random_samples) {
            let faults = cache.get_value(&schedule, ProtocolTime::from_nanos(time), |schedule, time| {
                schedule.get_local_faults(NodeId(0), time)
            });
            assert_eq!(faults.disk_delay > 0, is_active, "seed {seed}, time {time}");
        }
    }
}

#[test]
fn each_of_thousands_of_faults_applies_in_its_own_slot() {
    let format_fault =
        |index: u64| format!("{{ kind = 'pause', validators = {}, slots = {} }},", index % 10, 3 * index);
    let schedule = parse_faults(9000, &(1..=3000).map(format_fault).collect::<String>());
    let mut cursor = NodeActionCursor::new(schedule);
    let pauses = cursor.take_actions(ProtocolTime::MAX).filter(|timed| timed.action == NodeAction::Pause);
    let expected = (1..=3000).map(|index| (3 * index * SECOND, index as u32 % 10));
    assert!(pauses.map(|timed| (timed.time.as_nanos(), timed.node.0)).eq(expected));
}

#[test]
fn last_matching_override_applies() {
    let ranges: Vec<(usize, usize)> = (0..300)
        .map(|index| (1 + derive_index(1, "first", &[index], 950), derive_index(1, "length", &[index], 12)))
        .map(|(first, length)| (first, first + length))
        .collect();
    let entries: String = (ranges.iter().enumerate())
        .map(|(index, (first, last))| format!("{{ slots = '{first}-{last}', cost = '{index}ms' }},"))
        .collect();
    let scenario =
        parse_scenario(&format!("slots = 1000\n{HEADER}prover = {{ cost = '1s', overrides = [{entries}] }}"));
    let workload = scenario.create_workload(&scenario.create_shared_fault_schedule());
    for slot in 1..=1000 {
        let index = ranges.iter().rposition(|&(first, last)| (first..=last).contains(&slot));
        let expected = index.map_or(SECOND, |index| index as Nanos * MILLISECOND);
        assert_eq!(
            workload.get_bid_plan(Slot(slot as u64), NodeId(10), Default::default()).proving_cost,
            expected,
            "slot {slot}"
        );
    }
}

#[test]
fn validators_parse_everything_but_the_workload_tables() {
    let kept = "payload.max_size = '1MB'\nprover.proof_wire_size = '1kB'\nnetwork.jitter = '3%'\n\
                faults = [{ kind = 'partition', groups = [{ validators = '0-4' }] }]\n";
    let scenario = parse_scenario(&format!(
        "{kept}payload.overrides = [{{ slots = 3, size = {{ uniform = ['1kB', '2kB'] }} }}]
         prover.overrides = [{{ slots = 4, cost = '1s' }}]
         prover.cost.mixture = [{{ weight = 1, value = {{ lognormal = {{ median = '1ms', sigma = 1 }} }} }}]"
    ));
    let reduced = parse_scenario(&remove_workload_tables(&scenario.to_toml()));
    assert_eq!(reduced.get_settings(), parse_scenario(kept).get_settings());
}

#[test]
fn random_group_never_takes_a_node_that_a_later_group_lists() {
    let groups = "[{ validators = 'random:5' }, { validators = '0-1', builders = '50%' }]";
    let schedule = parse_faults(100, &format!("{{ kind = 'partition', groups = {groups}, slots = 1, every = 1 }}"));
    let rules = schedule.list_network_rules(ProtocolTime::ZERO..ProtocolTime::from_nanos(200 * SECOND));
    assert_eq!(rules.len(), 100);
    for groups in rules.into_iter().map(|rule| rule.node_groups.unwrap()) {
        assert_eq!((&groups[..2], groups.iter().filter(|group| **group == 0).count()), (&[1, 1][..], 5));
    }
}

#[test]
fn cursor_yields_the_actions_of_commands_that_it_learns_late() {
    let schedule = parse_faults(100, "{ kind = 'pause', validators = 1, slots = '2-20' }");
    let mut cursor = NodeActionCursor::new(schedule.clone());
    assert_eq!(cursor.take_actions(ProtocolTime::from_nanos(9 * SECOND)).count(), 1);
    let options = ["validators=0", "duration=1s", "disk=empty"].map(String::from);
    let addition = FaultCommand {
        time: ProtocolTime::from_nanos(4 * SECOND),
        change: FaultChange::parse_add("crash", &options).unwrap(),
    };
    let ending =
        FaultCommand { time: ProtocolTime::from_nanos(6 * SECOND), change: FaultChange::parse_end("pause").unwrap() };
    cursor.replace_schedule(Arc::new(schedule.apply_command(&addition).unwrap().apply_command(&ending).unwrap()));
    let actions: Vec<_> =
        cursor.take_actions(ProtocolTime::from_nanos(9 * SECOND)).map(|timed| (timed.node.0, timed.action)).collect();
    assert_eq!(actions, [(0, NodeAction::Crash), (0, NodeAction::Restart(DiskMode::Empty)), (1, NodeAction::Resume)]);
    assert_eq!(cursor.take_actions(ProtocolTime::MAX).count(), 0);
}
