//! The delays, reasons and causes that whole runs report.

use crate::common::{create_scenario, format_fault};
use slotsim_results::{LossCause, Reason, RowOutcome, SlotRow, Summary};
use slotsim_scenario::{Overrides, Scenario};
use slotsim_virtual::{RunOptions, run_in_memory};

/// Runs 100 validators. `toml` continues the `[payload]` table.
fn run_scenario(toml: &str) -> (Summary, Vec<SlotRow>) {
    let run = run_in_memory(&create_scenario(1, 100, toml), RunOptions::default()).unwrap();
    assert!(run.rows.iter().all(|row| row.loss_cause.is_some() == (row.outcome == RowOutcome::Empty)));
    (run.summary, run.rows)
}

fn get_row(toml: &str, slot: usize) -> SlotRow {
    run_scenario(toml).1.swap_remove(slot - 1)
}

#[test]
fn hold_back_is_not_network_delay_but_a_slow_network_is() {
    let held_back = format_fault("split-view", "5", "margin = \"20%\"")
        + &format_fault("withhold-proof", "10", "recipients = \"10%\"\nrelease_at = \"90%\"")
        + &format_fault("withhold-payload", "15", "recipients = \"1%\"\nrelease_at = \"70%\"");
    let bound = run_scenario(&held_back).0.slots.delay_bound;
    assert!(!bound.exceeded, "{bound:?}");
    let delay = format_fault("delay", "10", "amount = \"310ms\"\noffset = \"10%\"\nduration = \"64%\"");
    assert_eq!(run_scenario(&(held_back + &delay)).0.slots.delay_bound.proof.slots.ranges, [(10, 10)]);
}

#[test]
fn slow_path_of_evidence_exceeds_the_bound_and_is_the_cause_of_a_lost_successor() {
    // Only the links between the next proposer and the other validators are slow, until it stops waiting for evidence.
    let groups = format!("groups = [{{ validators = \"{}\", builders = \"all\" }}]", get_row("", 11).proposer);
    let delay = format_fault(
        "delay",
        "10-11",
        &format!("amount = \"450ms\"\noffset = \"75.1%\"\nduration = \"32%\"\n{groups}"),
    );
    let (summary, rows) = run_scenario(&(format_fault("split-view", "10", "") + &delay));
    assert_eq!(summary.slots.delay_bound.evidence.slots.ranges, [(11, 11)], "{:?}", rows[10]);
    assert_eq!(rows[10].loss_cause, Some(LossCause::EvidenceLate));
}

#[test]
fn lost_slot_names_its_cause_and_its_victim() {
    let expected_builder = get_row("", 11).builder;
    let frozen_only = "[protocol]\nvoting_rule = \"frozen-only\"\n".to_owned() + &format_fault("split-view", "10", "");
    let proposer = get_row("", 11).proposer;
    let isolation = format!("groups = [{{ validators = \"{proposer}\" }}]");
    // The prevotes of slot 11 wait for the flush of slot 10, which holds their lease (V7).
    let slow_disks = format_fault("slow-disk", "10-11", "validators = \"all\"\namount = \"2s\"");
    for (toml, expected_cause, has_block) in [
        (frozen_only, LossCause::NoEvidence, true),
        (format_fault("omit-proof", "11", ""), LossCause::BidLate, true),
        (format_fault("crash", "10-11", &format!("validators = \"{proposer}\"")), LossCause::ProposerDown, false),
        (format_fault("pause", "11", &format!("validators = \"{proposer}\"")), LossCause::ProposerPaused, true),
        (format_fault("crash", "10-11", "builders = \"all\""), LossCause::NoBid, false),
        (format_fault("partition", "10-11", &format!("{isolation}\noffset = \"99%\"")), LossCause::BlockLate, true),
        (slow_disks, LossCause::PrevotesLate, true),
    ] {
        let row = get_row(&toml, 11);
        assert_eq!(row.loss_cause, Some(expected_cause), "{toml}");
        assert_eq!(
            (row.victim_builder, row.victim_block_id.is_some()),
            (expected_builder.filter(|_| has_block), has_block),
            "{toml}"
        );
    }
}

#[test]
fn slots_of_a_long_outage_of_the_quorum_are_lost_to_the_validators() {
    for kind in ["crash", "pause"] {
        let rows = run_scenario(&format_fault(kind, "2-30", "validators = \"40%\"")).1;
        let causes = Vec::from_iter(rows.iter().filter_map(|row| row.loss_cause));
        let expected = [LossCause::ValidatorsDown, LossCause::ProposerDown, LossCause::ProposerPaused];
        assert!(causes.len() >= 29 && causes.iter().all(|cause| expected.contains(cause)), "{kind}: {causes:?}");
        assert!(rows.iter().any(|row| row.reason == Reason::NoBlock), "{kind}");
    }
}

#[test]
fn honest_proof_is_late_however_long_it_takes() {
    let faults = format_fault("slow-builder", "5", "factor = 12")
        + &format_fault("slow-builder", "10", "factor = 1000")
        + &format_fault("vanish", "15", "after = \"payload\"")
        + &format_fault("withhold-proof", "20", "")
        + &format_fault(
            "delay",
            "25",
            "amount = \"5s\"\noffset = \"9%\"\nduration = \"60%\"\ngroups = [{ builders = \"all\" }]",
        );
    let rows = run_scenario(&faults).1;
    use Reason::{ProofLate, ProofMissing};
    assert_eq!(
        [4, 9, 14, 19, 24].map(|index| rows[index].reason),
        [ProofLate, ProofLate, ProofMissing, ProofMissing, ProofLate]
    );
}

#[test]
fn payload_that_is_late_for_some_validators_is_no_split_view() {
    let release_times = (860..900).step_by(4);
    let faults = (1..).step_by(3).zip(release_times).map(|(slot, time): (u32, u32)| {
        format_fault("withhold-payload", &slot.to_string(), &format!("release_at = \"{time}ms\""))
    });
    let rows = run_scenario(&faults.collect::<String>()).1;
    let reasons: Vec<_> = rows.iter().filter(|row| (1..67).contains(&row.timely_count)).map(|row| row.reason).collect();
    assert!(!reasons.is_empty() && reasons.iter().all(|&reason| reason == Reason::PayloadLate), "{reasons:?}");
}

#[test]
fn view_that_precedes_a_timely_payload_is_no_eviction() {
    let faults = format_fault("withhold-payload", "5", "release_at = '700ms'")
        + &format_fault(
            "clock-offset",
            "5",
            "validators = 'all'\noffset = '550ms'\nduration = '50ms'\namount = '400ms'",
        );
    let text = include_str!("../../../verify/fuzz/regressions/evicted-payload-of-future-block.toml");
    let rules = slotsim_core::voting::list_rule_names();
    let eviction_scenario = slotsim_scenario::Scenario::parse("test", text, &Default::default(), &rules).unwrap();
    for (scenario, slot, expected) in
        [(create_scenario(1, 10, &faults), 5, "views-early"), (eviction_scenario, 10, "payload-evicted")]
    {
        let rows = run_in_memory(&scenario, RunOptions::default()).unwrap().rows;
        assert_eq!(rows[slot - 1].reason.to_string(), expected);
    }
}

/// Returns the rows of a run in which validator 4 is the first candidate of slots 21 and 22. The second candidate of
/// slot 22 is validator 6, which receives every message 1 s late. `fault` is an inline table.
fn run_with_slow_second_candidate(fault: &str) -> Vec<SlotRow> {
    let text = format!(
        "seed = 3\nslots = 26\nvalidators.count = 7\nbuilders.count = 2\npayload.size = '50kB'\n\
         protocol.proposer_selection = 'skip-absent'\nfaults = [{fault}, {{ kind = 'delay', amount = '1s', \
         groups = [{{ validators = '0-5', builders = 'all' }}], one_way = true }}]"
    );
    let scenario = Scenario::parse("test", &text, &Overrides::default(), &slotsim_core::voting::list_rule_names());
    let rows = run_in_memory(&scenario.unwrap(), RunOptions::default()).unwrap().rows;
    assert_eq!((rows[20].proposer, rows[20].outcome, rows[21].proposer), (4, RowOutcome::Empty, 4));
    rows
}

#[test]
fn proposer_of_a_refused_block_does_not_yield_to_a_slow_candidate() {
    let rows = run_with_slow_second_candidate("{ kind = 'omit-proof', slots = '21' }");
    assert_eq!(rows[21].outcome, RowOutcome::Proven);
}

#[test]
fn demoted_proposer_takes_the_slot_that_a_slow_candidate_leaves_empty() {
    let rows = run_with_slow_second_candidate(
        "{ kind = 'partition', slots = '21', duration = '80%', one_way = true, groups = [{ validators = '0-3,5' }] }",
    );
    assert_eq!(rows[21].outcome, RowOutcome::Proven);
}

#[test]
fn withheld_payload_has_the_same_reason_under_sampling() {
    for availability in ["full", "sampling"] {
        let faults = format_fault("withhold-payload", "1", "release_at = '80%'")
            + &format_fault("withhold-payload", "2", "release_at = '300%'")
            + &format_fault("withhold-payload", "3", "");
        let rows = run_scenario(&format!("[protocol]\navailability = '{availability}'\n{faults}")).1;
        let reasons = Vec::from_iter(rows[..3].iter().map(|row| row.reason));
        assert_eq!(reasons, [Reason::PayloadLate, Reason::PayloadMissing, Reason::PayloadMissing], "{availability}");
    }
}

#[test]
fn payload_that_is_released_after_its_slot_is_late_until_gossip_prunes_it() {
    for availability in ["full", "sampling"] {
        let faults = format_fault("withhold-payload", "1", "release_at = '105%'")
            + &format_fault("withhold-payload", "4", "release_at = '260%'");
        let rows = run_scenario(&format!("[protocol]\navailability = '{availability}'\n{faults}")).1;
        assert_eq!([rows[0].reason, rows[3].reason], [Reason::PayloadLate; 2], "{availability}");
    }
}

#[test]
fn slot_that_slow_clocks_lose_names_no_late_message() {
    for row in run_scenario(&format_fault("clock-offset", "5-16", "validators = '45%'\namount = '-3s'")).1 {
        let names_late_message = matches!(row.loss_cause, Some(LossCause::NoBid | LossCause::BlockLate));
        assert!(!names_late_message, "loss_cause {:?} of slot {} names a late message", row.loss_cause, row.slot);
    }
}

fn list_loss_causes(faults: &str) -> Vec<LossCause> {
    let rows = run_in_memory(&create_scenario(1, 13, faults), RunOptions::default()).unwrap().rows;
    let mut causes = Vec::from_iter(rows.iter().filter_map(|row| row.loss_cause));
    causes.dedup();
    causes
}

#[test]
fn slots_that_only_clock_offsets_lose_name_the_clocks() {
    for (nodes, amounts) in [
        ("validators = '45%'", &["-3s", "-1s", "-400ms", "400ms", "3s"][..]),
        ("validators = 'all'", &["-3s", "400ms", "3s"]),
        ("builders = 'all'", &["-3s", "-1s", "3s"]),
        ("validators = 'all'\nbuilders = 'all'", &["-3s", "3s"]),
    ] {
        for amount in amounts {
            let fault = format_fault("clock-offset", "5-16", &format!("{nodes}\namount = '{amount}'"));
            assert_eq!(list_loss_causes(&fault), [LossCause::ClocksDiffer], "{fault}");
        }
    }
}

#[test]
fn harmless_clock_offset_is_not_the_cause_of_a_lost_slot() {
    for offset in ["validators = '45%'\namount = '-100ms'", "validators = 'all'\nbuilders = 'all'\namount = '-1s'"] {
        let faults = format_fault("clock-offset", "5-16", offset) + &format_fault("crash", "9-10", "builders = 'all'");
        assert_eq!(list_loss_causes(&faults), [LossCause::NoBid], "{faults}");
    }
}
