//! `Scenario::fork_at` and `[[before]]`.

use slotsim_scenario::{
    FaultChange, FaultCommand, FileCache, NodeActionCursor, Overrides, PilotOutcome, Scenario, ScenarioError,
};
use slotsim_types::{BidPlan, MILLISECOND, Nanos, NodeId, ProtocolTime, Slot, Workload};
use std::convert::Infallible;

const RULES: &[&str] = &["view-merge", "frozen-only"];
const SLOT_DURATION: Nanos = 1200 * MILLISECOND;
const TEXT: &str = r#"
slots = 60
validators.count = 10
builders.count = 3
trace.slots = "50-60"
faults = [{kind = "prover-killer", probability = "30%"}, {kind = "crash", validators = "0-1", slots = "10-39"}]
"#;

fn parse_text(text: &str, assignments: &[&str]) -> Result<Scenario, ScenarioError> {
    let assignments = assignments.iter().map(|&text| text.into()).collect();
    Scenario::parse("test.toml", text, &Overrides { assignments, ..Default::default() }, RULES)
}

/// Returns the fork as a run directory stores it.
fn fork_scenario(scenario: &Scenario, slot: u64, assignments: &[&str]) -> Result<Scenario, ScenarioError> {
    let assignments: Vec<String> = assignments.iter().map(|&text| text.into()).collect();
    parse_text(&scenario.fork_at(slot, &assignments, RULES, &FileCache::default())?.to_toml(), &[])
}

/// Returns the fault label, a bid and its proving time for slots 0 to 60.
fn list_draws(scenario: &Scenario) -> Vec<(String, BidPlan, Nanos)> {
    let workload = scenario.create_workload(&scenario.create_shared_fault_schedule());
    let draw_slot = |slot| {
        let plan = workload.get_bid_plan(slot, NodeId(10), Default::default());
        let proving_time = workload.get_proving_time(slot, NodeId(10), plan.proving_cost);
        (scenario.get_fault_schedule().get_slot_label(slot, None), plan, proving_time)
    };
    (0..=60).map(Slot).map(draw_slot).collect()
}

fn list_action_slots(scenario: &Scenario) -> Vec<Nanos> {
    let mut cursor = NodeActionCursor::new(scenario.get_fault_schedule().clone());
    cursor.take_actions(ProtocolTime::MAX).map(|action| action.time.as_nanos() / SLOT_DURATION).collect()
}

#[test]
fn fork_has_original_draws_before_its_slot_and_changed_draws_after() {
    let original = parse_text(TEXT, &[]).unwrap();
    for assignment in
        ["faults=[]", "faults.0.probability=90%", "prover.cost=1s", "payload.size=1kB", "builders.speeds=[2]"]
    {
        let draws = list_draws(&fork_scenario(&original, 20, &[assignment]).unwrap());
        assert_eq!(draws[..20], list_draws(&original)[..20], "{assignment}");
        assert_eq!(draws[20..], list_draws(&parse_text(TEXT, &[assignment]).unwrap())[20..], "{assignment}");
        assert_ne!(draws[20..], list_draws(&original)[20..], "{assignment}");
    }
}

#[test]
fn crash_continues_unless_fork_removes_it() {
    let original = parse_text(TEXT, &[]).unwrap();
    for (assignment, restart_slot) in [("prover.cost=1s", 40), ("faults=[]", 20), ("slots=25", 26)] {
        let fork = fork_scenario(&original, 20, &[assignment]).unwrap();
        assert_eq!(list_action_slots(&fork), [10, 10, restart_slot, restart_slot], "{assignment}");
    }
}

#[test]
fn fork_of_fork_keeps_later_changes() {
    let first = fork_scenario(&parse_text(TEXT, &[]).unwrap(), 30, &["payload.size=1kB", "slots=100"]).unwrap();
    for slot in [1, 15, 30, 45] {
        let unchanged = fork_scenario(&first, slot, &[]).unwrap();
        assert_eq!(
            (list_draws(&unchanged), unchanged.get_initial_slot_count()),
            (list_draws(&first), 60),
            "slot {slot}"
        );
        let draws = list_draws(&fork_scenario(&first, slot, &["faults=[]"]).unwrap());
        assert_eq!(draws[1..slot as usize], list_draws(&first)[1..slot as usize]);
        assert!(draws[slot as usize..].iter().all(|(label, ..)| label.is_empty()));
        assert_eq!(draws.iter().position(|(_, plan, _)| plan.payload_bytes == 1000), Some(30));
    }
    assert_eq!(fork_scenario(&first, 15, &["slots=20"]).unwrap().get_slot_count(), 20);
}

#[test]
fn injected_fault_keeps_its_draws_in_fork() {
    let original = parse_text(TEXT, &[]).unwrap();
    let command = FaultCommand {
        time: ProtocolTime::ZERO,
        change: FaultChange::parse_add("vanish", &["probability=50%".into()]).unwrap(),
    };
    let [expected, found] = [original.clone(), fork_scenario(&original, 20, &["faults.0.probability=1%"]).unwrap()]
        .map(|scenario| {
            let schedule = scenario.get_fault_schedule().apply_command(&command).unwrap();
            Vec::from_iter((1..60).map(|slot| schedule.get_builder_faults(Slot(slot), NodeId(10)).vanish))
        });
    assert_eq!(found, expected);
}

#[test]
fn refuses_fixed_keys_and_invalid_slots() {
    let original = parse_text(TEXT, &[]).unwrap();
    for (key, value) in [
        ("seed", "2"),
        ("validators.count", "11"),
        ("timing.observation_deadline", "50%"),
        ("protocol.voting_rule", "frozen-only"),
        ("prover.proof_wire_size", "1kB"),
        ("network.jitter", "0%"),
    ] {
        let error = fork_scenario(&original, 20, &[&format!("{key}={value}")]).unwrap_err().to_string();
        assert!(error.contains(&format!("{key}: it cannot change during a run")), "{error}");
    }
    for (slot, assignment) in [(0, "slots=60"), (62, "slots=90"), (20, "slots=19")] {
        let error = fork_scenario(&original, slot, &[assignment]).unwrap_err().to_string();
        assert!(error.contains(&format!("--slot: {slot} is out of range")), "{error}");
    }
    for (entries, expected) in [
        ("{slot = 5, builders.count = 4}", "builders.count"),
        ("{slot = 9}, {slot = 5}", "before.1.slot"),
        ("{}", "before.0.slot"),
    ] {
        let error = parse_text(&format!("{TEXT}before = [{entries}]"), &[]).unwrap_err().to_string();
        assert!(error.contains(expected), "{error}");
    }
}

#[test]
fn longer_fork_that_traces_a_new_slot_can_be_calibrated() {
    let fork = fork_scenario(&parse_text(TEXT, &[]).unwrap(), 61, &["slots=90", "trace.slots=80"]).unwrap();
    let shorter_fork = fork_scenario(&fork, 30, &["slots=85"]).unwrap();
    for scenario in [fork, shorter_fork] {
        let run_pilot = |pilot: &Scenario| Ok(vec![PilotOutcome::ProofLate.into(); pilot.get_slot_count() as usize]);
        let Ok(calibrated) = scenario.calibrate_bids::<Infallible>(run_pilot);
        assert_eq!(calibrated.get_settings().trace.as_ref().unwrap().slots, Some("80".parse().unwrap()));
    }
}

#[test]
fn clock_drift_continues_from_its_offset_at_the_fork() {
    let source = parse_text(TEXT, &["faults=[{kind='clock-drift',validators='0-1',slots='10-30',amount='20ms'}]"]);
    let source = source.unwrap();
    let list_offsets = |scenario: &Scenario| {
        [19, 20, 30, 35].map(|slot| {
            let time = ProtocolTime::from_nanos(slot * SLOT_DURATION);
            scenario.get_fault_schedule().get_local_faults(NodeId(0), time).clock_offset / MILLISECOND
        })
    };
    for (assignment, expected) in [
        ("faults.0.slots=10-35", [200, 220, 420, 520]),
        ("faults.0.slots=15-35", [200, 220, 420, 520]),
        ("faults.0.validators=0-2", [200, 220, 420, 0]),
        ("faults.0.amount=-10ms", [200, 190, 90, 0]),
        ("faults.0.slots=20-35", [200, 20, 220, 320]),
    ] {
        let fork = fork_scenario(&source, 20, &[assignment]).unwrap();
        assert_eq!(list_offsets(&fork), expected, "{assignment}");
        assert_eq!(list_offsets(&fork_scenario(&fork, 25, &["prover.cost=1s"]).unwrap()), expected, "{assignment}");
    }
    let added = fork_scenario(
        &parse_text(TEXT, &[]).unwrap(),
        20,
        &["faults=[{kind='clock-drift',validators='0-1',amount='20ms'}]"],
    );
    assert_eq!(list_offsets(&added.unwrap()), [0, 20, 220, 320]);
}

/// Returns the half-open ranges of half slots in which a fault shifts the clock of validator 0.
fn list_offset_ranges(scenario: &Scenario) -> Vec<(i64, i64)> {
    let mut ranges: Vec<(i64, i64)> = Vec::new();
    for index in 2..122 {
        let time = ProtocolTime::from_nanos(index * SLOT_DURATION / 2);
        if scenario.get_fault_schedule().get_local_faults(NodeId(0), time).clock_offset != 0 {
            match ranges.last_mut() {
                Some((_, end)) if *end == index => *end += 1,
                _ => ranges.push((index, index + 1)),
            }
        }
    }
    ranges
}

fn format_offset_faults(keys: &[&str]) -> String {
    let faults = Vec::from_iter(keys.iter().map(|keys| format!("{{kind='clock-offset',amount='5ms',{keys}}}")));
    format!("faults=[{}]", faults.join(","))
}

/// Checks a fork at slot 20, and forks of it that change no fault.
fn assert_offset_ranges(source_keys: &[&str], fork_keys: &[&str], expected: &[(i64, i64)]) {
    let source = parse_text(TEXT, &[&format_offset_faults(source_keys)]).unwrap();
    let fork = fork_scenario(&source, 20, &[&format_offset_faults(fork_keys)]).unwrap();
    assert_eq!(list_offset_ranges(&fork), expected, "{source_keys:?} {fork_keys:?}");
    for slot in [15, 21, 40] {
        let second_fork = fork_scenario(&fork, slot, &["prover.cost=1s"]).unwrap();
        assert_eq!(list_offset_ranges(&second_fork), expected, "{source_keys:?} {fork_keys:?} {slot}");
    }
}

#[test]
fn new_fault_without_slots_starts_at_the_fork() {
    let short = "validators='0-1',duration='3s'";
    for (source_keys, fork_keys, expected) in [
        (&[][..], &[short][..], &[(40, 45)][..]),
        (&[], &["validators='0-1',duration='3s',offset='50%'"], &[(41, 46)]),
        (&[], &["validators='0-1',offset='50%'"], &[(41, 122)]),
        (&[short], &["validators='0-2',duration='3s'"], &[(2, 7), (40, 45)]),
        (&[short], &[short, short], &[(2, 7), (40, 45)]),
        // The fault of validator 5 is in progress, and the new one has its ordinal.
        (&["validators='5'"], &[short, "validators='5'"], &[(40, 45)]),
        (&["validators='5'"], &[short], &[(40, 45)]),
        (&["validators='5'"], &["validators='0-1',duration='36s'", "validators='5',duration='60s'"], &[(40, 100)]),
        // The fault in progress gets another ordinal.
        (
            &["validators='5',duration='3s'", "validators='0-1',duration='60s'"],
            &["validators='0-1',duration='36s'"],
            &[(2, 62)],
        ),
        (&[short, "validators='0-1',duration='60s'"], &["validators='0-1',duration='36s'"], &[(2, 62)]),
        (&["validators='0-1'"], &[short], &[(2, 40)]),
        // These do not start again: an unchanged fault, one with other draws, one in progress, and one with `slots`.
        (&[short], &[short], &[(2, 7)]),
        (&["validators='5-6'", short], &[short], &[(2, 7)]),
        (&["validators='0-1',duration='60s'"], &["validators='0-2',duration='36s'"], &[(2, 62)]),
        (
            &["validators='0-1',slots='10-30',duration='3s'"],
            &["validators='0-2',slots='10-30',duration='3s'"],
            &[(20, 25)],
        ),
    ] {
        assert_offset_ranges(source_keys, fork_keys, expected);
    }
}

#[test]
fn new_fault_does_not_take_the_start_of_a_listed_fault_with_slots() {
    let (old, new) = ("validators='5',slots='1-30'", "validators='0-1',duration='36s'");
    for fork_keys in [[new, old], [old, new], [new, "validators='5',slots='1-35'"]] {
        assert_offset_ranges(&[old], &fork_keys, &[(40, 100)]);
    }
}

#[test]
fn changed_faults_with_the_same_nodes_keep_their_own_starts() {
    let [ended, in_progress, short, long] =
        ["3s", "36s", "2400ms", "42s"].map(|duration| format!("validators='0-1',duration='{duration}'"));
    assert_offset_ranges(&[&ended, &in_progress], &[&short, &long], &[(2, 72)]);
    assert_offset_ranges(&[&ended, &in_progress], &[&long, &short], &[(2, 72)]);
    // The first one starts again, and the second one ends.
    assert_offset_ranges(&[&ended, &in_progress], &[&short, "validators='0-1',duration='6s'"], &[(2, 44)]);
}

#[test]
fn changed_fault_that_ended_exactly_at_the_fork_starts_again_unless_it_is_extended() {
    let ended = "validators='0-1',duration='22800ms'";
    assert_offset_ranges(&[ended], &["validators='0-1',duration='3s'"], &[(2, 45)]);
    assert_offset_ranges(&[ended], &["validators='0-1',duration='36s'"], &[(2, 62)]);
    assert_offset_ranges(&["validators='5',duration='3s'", ended], &[ended], &[(2, 40)]);
}

#[test]
fn new_clock_drift_does_not_take_the_offset_of_a_listed_one() {
    let old = "{kind='clock-drift',validators='0',amount='20ms'}";
    let changed = "{kind='clock-drift',validators='0',amount='10ms'}";
    let new = "{kind='clock-drift',validators='5',amount='1ms'}";
    let source = parse_text(TEXT, &[&format!("faults=[{old}]")]).unwrap();
    for (faults, expected) in [([new, old], [400, 1]), ([old, new], [400, 1]), ([new, changed], [390, 1])] {
        let fork = fork_scenario(&source, 20, &[&format!("faults=[{}]", faults.join(","))]).unwrap();
        let time = ProtocolTime::from_nanos(20 * SLOT_DURATION);
        let offsets = [0, 5]
            .map(|node| fork.get_fault_schedule().get_local_faults(NodeId(node), time).clock_offset / MILLISECOND);
        assert_eq!(offsets, expected, "{faults:?}");
    }
}

#[test]
fn clock_drift_that_ended_at_the_fork_starts_again_without_its_offset() {
    let source = parse_text(TEXT, &["faults=[{kind='clock-drift',validators='0',amount='20ms',duration='22800ms'}]"]);
    let source = source.unwrap();
    for (assignment, expected) in [("faults.0.amount=1ms", 1), ("faults.0.duration=30s", 400)] {
        let fork = fork_scenario(&source, 20, &[assignment]).unwrap();
        let faults =
            fork.get_fault_schedule().get_local_faults(NodeId(0), ProtocolTime::from_nanos(20 * SLOT_DURATION));
        assert_eq!(faults.clock_offset / MILLISECOND, expected, "{assignment}");
    }
}

#[test]
fn lists_an_ended_new_fault_with_the_nodes_of_an_unchanged_one() {
    let old = "validators='5',slots='5-30'";
    let source = parse_text(TEXT, &[&format_offset_faults(&[old])]).unwrap();
    let fork = fork_scenario(&source, 20, &[&format_offset_faults(&[old, "validators='5',slots='5-19'"])]).unwrap();
    assert_eq!(fork.get_fault_schedule().list_ended_new_faults(Slot(20)).len(), 1);
}

#[test]
fn lists_a_new_fault_that_ends_before_the_fork() {
    let source = parse_text(TEXT, &[]).unwrap();
    let count_ended_faults = |slot, assignment: &str| {
        let fork = fork_scenario(&source, slot, &[assignment]).unwrap();
        fork.get_fault_schedule().list_ended_new_faults(Slot(slot)).len()
    };
    for (keys, is_listed) in [
        ("slots='5-19'", true),
        ("slots='5',every=5,until=19", true),
        ("slots='5-30',duration='18s'", true),
        ("slots='5-20'", false),
        ("slots='5-30',duration='19s'", false),
        ("slots='5-30',duration='1s',probability='50%'", false),
        ("slots='5-30',duration='1s',every=40", false),
        ("slots='50'", false),
    ] {
        let assignment = format_offset_faults(&[&format!("validators='0-1',{keys}")]);
        assert_eq!(count_ended_faults(20, &assignment), usize::from(is_listed), "{keys}");
    }
    let source_with_fault = parse_text(TEXT, &[&format_offset_faults(&["validators='5',slots='5-30'"])]).unwrap();
    let assignment = format_offset_faults(&["validators='0-1',slots='5-19'", "validators='5',slots='5-30'"]);
    let fork = fork_scenario(&source_with_fault, 20, &[&assignment]).unwrap();
    assert_eq!(fork.get_fault_schedule().list_ended_new_faults(Slot(20)).len(), 1);
    // A fork can end a fault of its source, or keep one that has ended.
    for (slot, assignment) in [(20, "faults.1.slots=10-19"), (20, "faults.1.duration=1s"), (50, "prover.cost=1s")] {
        assert_eq!(count_ended_faults(slot, assignment), 0, "{assignment}");
    }
}

#[test]
fn truncation_lists_the_changes_of_a_later_fork_as_dropped() {
    let fork = fork_scenario(&parse_text("slots = 60", &[]).unwrap(), 31, &["prover.cost=1s"]).unwrap();
    for (slot_count, expected) in [(30, &["the changed settings from slot 31"][..]), (31, &[])] {
        assert_eq!(fork.clone().truncate_slots(slot_count, RULES).unwrap().get_settings().dropped_faults, expected);
    }
}
