//! Fuzz cases that lose a slot where the manual promises no progress. See journal/decisions/limits-and-findings.md.

use slotsim_fuzz::{check_case, check_completeness, find_contradiction};
use slotsim_results::{LossCause, PromiseStatus, Reason, RowOutcome, SlotRow};
use slotsim_scenario::{Overrides, Scenario};
use slotsim_virtual::{RunOptions, RunOutcome, run_in_memory};

/// Each case ends with 12 fault-free slots, of which the fuzzer allows 5 for recovery.
const RECOVERED_SLOT_COUNT: usize = 7;

/// Runs `case`, and asserts the five promises and progress after its faults.
fn run_case(case: &toml::Table) -> Vec<SlotRow> {
    let rule_names = slotsim_core::voting::list_rule_names();
    let scenario = Scenario::parse("case", &case.to_string(), &Overrides::default(), &rule_names).unwrap();
    let options = RunOptions { thread_count: Some(1), ..RunOptions::default() };
    let RunOutcome { summary, rows, statuses, .. } = run_in_memory(&scenario, options).unwrap();
    assert!(summary.promises.iter().all(|(_, promise)| promise.status == PromiseStatus::Holds), "{summary}");
    check_completeness(&summary).unwrap();
    assert_eq!(find_contradiction(&summary, &rows), None);
    for row in rows.iter().rev().take(RECOVERED_SLOT_COUNT) {
        assert_eq!(row.outcome, RowOutcome::Proven, "{row:?}");
    }
    let last_row = rows.last().unwrap();
    assert_eq!([last_row.vote_count, last_row.timely_count], [summary.validator_count; 2]);
    assert!(statuses.last().unwrap().iter().all(|status| status.is_some_and(|status| status.is_ready)), "{statuses:?}");
    rows
}

fn is_proven_or_withheld(row: &SlotRow) -> bool {
    row.outcome == RowOutcome::Proven || (row.outcome == RowOutcome::Noop && row.fault.contains("withhold-payload"))
}

/// Returns the row of `slot` in a case whose false observers (fault 0) and slow validator (fault 2) leave Q - 1 honest
/// validators inside the delay bound. It asserts that the slot is not lost if either fault is off.
fn run_without_honest_quorum(text: &str, slot: usize) -> SlotRow {
    let case: toml::Table = text.parse().unwrap();
    for fault_index in [0, 2] {
        let mut control = case.clone();
        control["faults"][fault_index].as_table_mut().unwrap().insert("probability".into(), "0%".into());
        let row = &run_case(&control)[slot - 1];
        assert!(is_proven_or_withheld(row), "without fault {fault_index}: {row:?}");
    }
    run_case(&case).swap_remove(slot - 1)
}

#[test]
fn withheld_proof_empties_the_next_slot_without_an_honest_quorum_inside_the_bound() {
    // About one seed in ten loses the slot.
    let text = include_str!("../cases/evidence-follows-proposal.toml");
    let texts = [100102746].into_iter().chain(0..100).map(|seed| text.replace("100102746", &seed.to_string()));
    let row = texts.map(|text| run_without_honest_quorum(&text, 16)).find(|row| row.outcome == RowOutcome::Empty);
    assert_eq!(row.unwrap().loss_cause, Some(LossCause::EvidenceLate));
}

#[test]
fn honest_block_becomes_a_noop_without_an_honest_quorum_inside_the_bound() {
    let row = run_without_honest_quorum(include_str!("../cases/timely-evidence-follows-wait-committee.toml"), 13);
    assert_eq!((row.outcome, row.reason), (RowOutcome::Noop, Reason::SplitView));
}

/// These cases once lost that slot. See journal/bugs/protocol/slow-relay-becomes-default-relay.md.
#[test]
fn former_limit_cases_pass_every_check_of_the_fuzzer() {
    for (text, slot) in [
        (include_str!("../cases/evidence-follows-proposal-sampling.toml"), 12),
        (include_str!("../cases/timely-evidence-follows-wait.toml"), 18),
    ] {
        let row = run_without_honest_quorum(text, slot);
        assert!(is_proven_or_withheld(&row), "{row:?}");
        check_case(text).unwrap();
    }
}

#[test]
fn highest_bidder_that_omits_proofs_empties_every_second_slot_under_the_published_rule() {
    let mut case: toml::Table = include_str!("../cases/omit-proof-empties-every-second-slot.toml").parse().unwrap();
    for (rule, expected_slots) in [("view-merge", vec![]), ("view-merge-unsigned", (120..=140).step_by(2).collect())] {
        case["protocol"].as_table_mut().unwrap().insert("voting_rule".into(), rule.into());
        let rows: Vec<_> = run_case(&case).into_iter().filter(|row| row.outcome != RowOutcome::Proven).collect();
        assert_eq!(rows.iter().map(|row| row.slot).collect::<Vec<_>>(), expected_slots, "{rule}");
        assert!(rows.iter().all(|row| row.loss_cause == Some(LossCause::NoEvidence)), "{rows:?}");
    }
}

/// Returns the case in `text` with the requirement of each interval split into the parts before and after `slot`.
fn remove_slot_from_requirements(text: &str, slot: u64) -> String {
    let split_comment = |line: &str| {
        let Some(comment) = line.strip_prefix("#fuzz ") else { return vec![line.to_string()] };
        let requirement: toml::Value = comment.parse().unwrap();
        let [first_slot, last_slot] =
            ["first_slot", "last_slot"].map(|key| requirement[key].as_integer().unwrap() as u64);
        let parts = [(first_slot, last_slot.min(slot - 1)), (first_slot.max(slot + 1), last_slot)];
        let format_part = |(first_slot, last_slot): (u64, u64)| {
            let mut part = requirement.clone();
            (part["first_slot"], part["last_slot"]) = ((first_slot as i64).into(), (last_slot as i64).into());
            format!("#fuzz {part}")
        };
        parts.into_iter().filter(|(first_slot, last_slot)| first_slot <= last_slot).map(format_part).collect()
    };
    text.lines().flat_map(split_comment).collect::<Vec<_>>().join("\n")
}

#[test]
fn cases_pass_every_check_of_the_fuzzer_outside_the_slot_of_their_limit() {
    let cases = [
        (include_str!("../cases/evidence-follows-proposal.toml"), 16),
        (include_str!("../cases/timely-evidence-follows-wait-committee.toml"), 13),
        // The parts of this interval are too short for a stall. The previous test asserts each of its slots.
        (include_str!("../cases/omit-proof-empties-every-second-slot.toml"), 130),
    ];
    let failures = cases.map(|(text, slot)| check_case(&remove_slot_from_requirements(text, slot)).err());
    assert!(failures.iter().all(Option::is_none), "{failures:?}");
}
