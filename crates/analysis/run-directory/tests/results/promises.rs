//! Each promise holds on a clean run and fails on an altered one.

use crate::support::*;
use slotsim_results::{
    FailureKind, Measurement, PromiseStatus, Reason, RetrievalResult,
    ViolationKind::{self, *},
};
use slotsim_types::*;
use std::sync::Arc;

const OUTCOMES: &str = "ppnpeppppppp";
const OTHER_DIGEST: Digest = Digest([7; 32]);

#[track_caller]
fn assert_holds(run: Run) {
    let summary = run.check().0;
    assert_eq!(summary.get_exit_status(), 0, "{summary}");
}

#[track_caller]
fn assert_violation(run: Run, promise_name: &str, slot: u64, kind: ViolationKind, expected_text: &str) {
    let summary = run.check().0;
    let (_, promise) = summary.promises.iter().find(|&(name, _)| name == promise_name).unwrap();
    let first = promise.first_violation.as_ref().unwrap_or_else(|| panic!("{promise_name} holds:\n{summary}"));
    assert!(first.slot == slot && first.message.contains(expected_text), "{summary}");
    assert_eq!((first.kind, summary.get_exit_status()), (Some(kind), 1));
}

fn create_run_with_settings(text: &str) -> Run {
    Run::with_scenario(10, OUTCOMES, text, |_, _| {})
}

/// Returns a run in which `alter` changes the block of slot 2, which carries the proof of slot 1.
fn create_run_with_header(alter: impl Fn(&mut Header, &dyn Backend)) -> Run {
    Run::with_scenario(10, OUTCOMES, "", |header, backend| {
        if header.slot == Slot(2) {
            alter(header, backend)
        }
    })
}

fn alter_record(run: &mut Run, node: u32, slot: u64, alter: impl Fn(&mut Record)) {
    run.alter_events(|_, reporter, event| {
        match event {
            Event::Saved(record) if reporter == node && record.slot == Slot(slot) => alter(record),
            _ => {}
        }
        true
    });
}

/// Gives `validators` this view of the block of `slot`, with arrival times to match.
pub fn set_views(run: &mut Run, slot: u64, validators: std::ops::Range<u32>, view: View) {
    run.alter_events(|event_slot, node, event| {
        match event {
            _ if event_slot != slot || !validators.contains(&node) => {}
            Event::ViewFrozen(frozen) => {
                frozen.view = view;
                frozen.proof_received_at = (view == View::Timely).then_some(get_time(slot, 900).to_node_time(0));
            }
            Event::Attested(Statement { kind: StatementKind::Observation(observed), .. }) => *observed = view,
            _ => {}
        }
        true
    });
}

fn create_observation(run: &Run, slot: u64, block_index: usize, view: View) -> Event {
    let block = run.disks.blocks[block_index].get_ref();
    Event::Attested(Statement { kind: StatementKind::Observation(view), slot: Slot(slot), block })
}

#[test]
fn clean_run_holds_and_examines_every_record() {
    let summary = Run::new(OUTCOMES).check().0;
    assert_eq!(summary.get_exit_status(), 0, "{summary}");
    assert_eq!(summary.promises.agreement.examined["node_records"], 12 * 19);
    assert_eq!(summary.promises.validity.examined["executed_payloads"], 17);
    assert_eq!(summary.promises.availability.examined["final_holdings"], 17);
}

#[test]
fn agreement_fails_on_different_record_of_validator_or_builder() {
    for (node, name) in [(0, "validator 0"), (9, "validator 9"), (11, "builder 1")] {
        let mut run = Run::new(OUTCOMES);
        alter_record(&mut run, node, 6, |record| record.post_state = OTHER_DIGEST);
        assert_violation(run, "agreement", 6, ConflictingRecord, name);
    }
}

#[test]
fn agreement_fails_when_all_nodes_report_what_the_chain_does_not_say() {
    let mut run = Run::new(OUTCOMES);
    (0..12).for_each(|node| alter_record(&mut run, node, 1, |record| record.outcome = Outcome::Noop));
    assert_violation(run, "agreement", 1, ConflictingRecord, "differs from the committed chain: outcome");
}

#[test]
fn agreement_ignores_byzantine_validator() {
    let mut run = create_run_with_settings("[[faults]]\nkind = 'equivocate'\nvalidators = '3'");
    alter_record(&mut run, 3, 6, |record| record.post_state = OTHER_DIGEST);
    run.add_event(
        get_time(2, 40),
        3,
        Event::Attested(Statement::new_prevote(BlockRef { slot: Slot(2), id: OTHER_DIGEST })),
    );
    assert_holds(run);
}

fn create_run_with_byzantine(validators: &str, slots: &str) -> Run {
    create_run_with_settings(&format!(
        "[[faults]]\nkind = 'equivocate'\nvalidators = '{validators}'\nslots = '{slots}'"
    ))
}

#[test]
fn validator_is_checked_before_its_fault_and_once_a_later_block_is_committed() {
    // Slot 5 is empty, so a fault in slot 4 counts until the end of slot 6. One in slot 7 may begin early by clock skew.
    for (fault_slot, is_excused) in [("3", false), ("4", true), ("6", true), ("7", true), ("8", false)] {
        let mut run = create_run_with_byzantine("3", fault_slot);
        let prevote = Statement::new_prevote(BlockRef { slot: Slot(6), id: OTHER_DIGEST });
        run.add_event(get_time(6, 1199), 3, Event::Attested(prevote));
        match is_excused {
            true => assert_holds(run),
            false => assert_violation(run, "agreement", 6, ConflictingStatement, "validator 3 prevoted"),
        }
    }
    let mut run = create_run_with_byzantine("3", "2,10");
    alter_record(&mut run, 3, 6, |record| record.post_state = OTHER_DIGEST);
    assert_violation(run, "agreement", 6, ConflictingRecord, "validator 3");
}

#[test]
fn conflict_that_a_silent_host_reports_late_is_judged_by_the_faults_of_its_slot() {
    for (fault_slot, is_excused) in [("1", false), ("3", true), ("6", false)] {
        let mut run = create_run_with_byzantine("3", fault_slot);
        let prevote = Statement::new_prevote(BlockRef { slot: Slot(3), id: OTHER_DIGEST });
        run.add_event(get_time(3, 40), 3, Event::Attested(prevote));
        run.inputs.sort_by_key(|&(time, ..)| time);
        let silence = get_time(3, 0)..get_time(10, 0);
        let late_inputs = run.inputs.iter_mut().filter(|(time, node, _)| node.0 == 3 && silence.contains(time));
        late_inputs.for_each(|(time, ..)| *time = silence.end);
        run.add_measurement(silence.start, 3, Measurement::NodeUnobserved(NodeId(3)));
        let violation = run.check().0.promises.agreement.first_violation;
        assert_eq!(violation.map(|finding| finding.slot), (!is_excused).then_some(3), "fault in slot {fault_slot}");
    }
}

#[test]
fn late_conflict_of_a_slow_clock_is_judged_by_the_faults_of_its_slot() {
    // The validator's clock shows slot 3 in slot 5 of true time, in which its host becomes silent.
    for (conflict_slot, is_excused) in [(1, false), (3, true), (9, false)] {
        let faults = "faults = [{ kind = 'equivocate', validators = '3', slots = '3' }, \
            { kind = 'clock-offset', validators = '3', amount = '-200%' }]";
        let mut run = Run::with_scenario(10, &"p".repeat(16), faults, |_, _| {});
        let prevote = Statement::new_prevote(BlockRef { slot: Slot(conflict_slot), id: OTHER_DIGEST });
        run.add_event(get_time(conflict_slot.max(3), 40), 3, Event::Attested(prevote));
        if conflict_slot < 3 {
            let id = Digest::compute("third block", &());
            let prevote = Statement::new_prevote(BlockRef { slot: Slot(conflict_slot), id });
            run.add_event(get_time(3, 41), 3, Event::Attested(prevote));
        }
        run.inputs.sort_by_key(|&(time, ..)| time);
        let times = get_time(3, 0)..get_time(13, 0);
        let late_inputs = run.inputs.iter_mut().filter(|(time, node, _)| node.0 == 3 && times.contains(time));
        late_inputs.for_each(|(time, ..)| *time = times.end);
        run.add_measurement(get_time(5, 0), 3, Measurement::NodeUnobserved(NodeId(3)));
        let violation = run.check().0.promises.agreement.first_violation;
        assert_eq!(violation.map(|finding| finding.slot), (!is_excused).then_some(conflict_slot));
    }
}

#[test]
fn late_conflict_of_a_fast_clock_is_judged_by_the_faults_of_its_slot() {
    // The clocks show slot 14 in slot 4 of true time, and the validator's host is silent in slots 1 to 8.
    for (conflict_slot, is_excused) in [(11, false), (14, true), (18, false)] {
        let faults = "faults = [{ kind = 'equivocate', validators = '3', slots = '14' }, \
            { kind = 'clock-offset', validators = '0-9', builders = '0-1', amount = '1000%' }]";
        let mut run = Run::with_scenario(10, &"p".repeat(24), faults, |_, _| {});
        let prevote = Statement::new_prevote(BlockRef { slot: Slot(conflict_slot), id: OTHER_DIGEST });
        run.add_event(get_time(conflict_slot, 40), 3, Event::Attested(prevote));
        run.inputs.sort_by_key(|&(time, ..)| time);
        run.inputs.iter_mut().for_each(|(time, ..)| *time = ProtocolTime::from_nanos((*time - get_time(10, 0)).max(0)));
        let silence = get_time(1, 0)..get_time(9, 0);
        let late_inputs = run.inputs.iter_mut().filter(|(time, node, _)| node.0 == 3 && silence.contains(time));
        late_inputs.for_each(|(time, ..)| *time = silence.end);
        run.add_measurement(silence.start, 3, Measurement::NodeUnobserved(NodeId(3)));
        let violation = run.check().0.promises.agreement.first_violation;
        assert_eq!(violation.map(|finding| finding.slot), (!is_excused).then_some(conflict_slot));
    }
}

#[test]
fn view_counts_unless_its_validator_was_byzantine_in_that_slot() {
    let create_run = |fault_slots| {
        let mut run = create_run_with_byzantine("0", fault_slots);
        set_views(&mut run, 2, 1..10, View::Late);
        run
    };
    assert_holds(create_run("1,3-12"));
    assert_violation(create_run("2"), "validity", 2, LateProofAccepted, "late proof accepted");
}

#[test]
fn delayed_byzantine_observation_is_no_restored_view() {
    for (fault_slot, expected) in [("1", PromiseStatus::Holds), ("2", PromiseStatus::Violated)] {
        let mut run = create_run_with_byzantine("0", fault_slot);
        set_views(&mut run, 2, 0..10, View::Late);
        run.alter_events(|slot, node, event| {
            let is_view = |kind| matches!(kind, StatementKind::Observation(_));
            let is_report = matches!(event, Event::ViewFrozen(_))
                || matches!(event, Event::Attested(statement) if is_view(statement.kind));
            (slot, node) != (2, 0) || !is_report
        });
        run.restart_node(0, 3, 3, 1, false);
        let (kind, block) = (StatementKind::Observation(View::Timely), run.disks.blocks[1].get_ref());
        run.add_event(get_time(3, 20), 0, Event::Attested(Statement { kind, slot: Slot(2), block }));
        assert_eq!(run.check().0.promises.validity.status, expected, "fault in slot {fault_slot}");
    }
}

#[test]
fn only_faults_until_the_save_excuse_a_dropped_proof() {
    let check_run = |mut run: Run, is_excused| {
        set_views(&mut run, 3, 0..7, View::Timely);
        assert_eq!(run.check().0.slots.timely_proofs_dropped == 0, is_excused);
    };
    // Slot 3 is saved in slot 4.
    for (fault_slot, is_excused) in [("1", false), ("4", true), ("5", false)] {
        check_run(create_run_with_byzantine("0", fault_slot), is_excused);
    }
    for (loss_slot, is_excused) in [(4, true), (6, false)] {
        let mut run = Run::new(OUTCOMES);
        run.restart_node(0, loss_slot, loss_slot, 0, true);
        check_run(run, is_excused);
    }
}

#[test]
fn agreement_requires_quorum_of_reported_votes() {
    let create_run = |voter_count| {
        let mut run = Run::new(OUTCOMES);
        run.alter_events(|slot, node, event| {
            slot != 2
                || node < voter_count
                || !matches!(event, Event::Attested(Statement { kind: StatementKind::Vote, .. }))
        });
        run
    };
    assert_holds(create_run(7));
    assert_violation(create_run(6), "agreement", 1, SaveWithoutQuorum, "before 7 validators had voted");

    // Only a validator whose events may be missing stands in for a vote.
    for (unobserved_node, has_quorum) in [(6, true), (5, false)] {
        let mut run = create_run(6);
        run.add_measurement(get_time(2, 0), unobserved_node, Measurement::NodeUnobserved(NodeId(unobserved_node)));
        match has_quorum {
            true => assert_holds(run),
            false => assert_violation(run, "agreement", 1, SaveWithoutQuorum, "before 7 validators had voted"),
        }
    }
}

#[test]
fn agreement_requires_valid_vote_certificate() {
    let create_run = |alter: &dyn Fn(&Run, Statement) -> Option<Arc<Aggregate>>| {
        let mut run = Run::new(OUTCOMES);
        let (slot, certificate) = run.disks.vote_certificates.pop_last().unwrap();
        let altered = alter(&run, certificate.statement);
        run.disks.vote_certificates.extend(altered.map(|certificate| (slot, certificate)));
        run
    };
    let add_signer =
        |run: &Run, vote| Aggregate { signers: create_bitmap(0..7), ..(*run.create_certificate(vote, 6)).clone() };
    assert_holds(create_run(&|run, vote| Some(run.create_certificate(vote, 7))));
    let invalid_runs = [
        create_run(&|run, vote| Some(run.create_certificate(vote, 6))),
        create_run(&|run, vote| Some(run.create_certificate(Statement::new_prevote(vote.block), 10))),
        create_run(&|run, vote| Some(Arc::new(add_signer(run, vote)))),
    ];
    invalid_runs
        .into_iter()
        .for_each(|run| assert_violation(run, "agreement", 1, InvalidCertificate, "invalid vote certificate"));
    assert_violation(create_run(&|_, _| None), "agreement", 1, MissingCertificate, "no valid vote certificate");
}

#[test]
fn agreement_fails_when_noop_changes_state() {
    assert_violation(
        create_run_with_header(|header, _| header.parent_proof = None),
        "agreement",
        1,
        NoopChangedState,
        "no-op changed",
    );
}

#[test]
fn agreement_fails_on_conflicting_signatures_even_after_disk_loss() {
    let block = BlockRef { slot: Slot(2), id: OTHER_DIGEST };
    for (statement, text) in [(Statement::new_prevote(block), "prevoted"), (Statement::new_vote(block), "voted (V4)")] {
        let mut run = Run::new(OUTCOMES);
        run.add_measurement(get_time(2, 950), 4, Measurement::DiskLost(NodeId(4)));
        run.add_event(get_time(2, 960), 4, Event::Attested(statement));
        assert_violation(run, "agreement", 2, ConflictingStatement, text);
    }
}

#[test]
fn lock_and_timely_view_may_regress_only_after_disk_loss() {
    for (block_index, view, text) in [(2, View::Late, "lowered its lock"), (3, View::Late, "changed its view")] {
        let create_run = |is_disk_lost| {
            let mut run = Run::new(OUTCOMES);
            run.restart_node(4, 5, 5, 3, is_disk_lost);
            run.add_event(get_time(5, 906), 4, create_observation(&run, 5, block_index, view));
            run
        };
        assert_holds(create_run(true));
        assert_violation(create_run(false), "agreement", 5, ConflictingStatement, text);
    }
}

#[test]
fn late_view_never_becomes_timely() {
    let mut run = Run::new(OUTCOMES);
    set_views(&mut run, 4, 4..5, View::Late);
    run.restart_node(4, 5, 5, 0, true);
    run.add_event(get_time(5, 906), 4, create_observation(&run, 5, 3, View::Timely));
    assert_violation(run, "agreement", 5, ConflictingStatement, "from Late to Timely");
}

#[test]
fn uncertified_view_repeats_the_frozen_view_in_its_own_slot() {
    let create_run = |slot, view| {
        let mut run = Run::new(OUTCOMES);
        let statement =
            Statement { kind: StatementKind::UncertifiedView(view), slot, block: run.disks.blocks[3].get_ref() };
        run.add_event(get_time(4, 906), 4, Event::Attested(statement));
        run
    };
    assert_holds(create_run(Slot(4), View::Timely));
    assert_violation(create_run(Slot(4), View::Late), "agreement", 4, ConflictingStatement, "from Timely to Late");
    assert_violation(create_run(Slot(5), View::Timely), "agreement", 5, ConflictingStatement, "uncertified view");
}

#[test]
fn validity_requires_one_honest_timely_view() {
    let create_run = |settings| {
        let mut run = create_run_with_settings(settings);
        set_views(&mut run, 2, 1..10, View::Late);
        run
    };
    let settings = "[[faults]]\nkind = 'false-observation'\nvalidators = '0'";
    assert_holds(create_run(""));
    assert_violation(create_run(settings), "validity", 2, LateProofAccepted, "late proof accepted");
    assert_eq!(create_run(settings).check().0.slots.late_proofs_accepted, 1);
}

#[test]
fn validity_accepts_view_that_a_crash_kept_from_being_reported() {
    let create_run = |has_restarted| {
        let mut run = Run::new(OUTCOMES);
        set_views(&mut run, 4, 1..10, View::Late);
        run.alter_events(|slot, node, event| !(slot == 4 && node == 0 && matches!(event, Event::ViewFrozen(_))));
        if has_restarted {
            run.restart_node(0, 5, 5, 3, false);
        }
        run
    };
    assert_holds(create_run(true));
    assert_violation(create_run(false), "validity", 4, LateProofAccepted, "late proof accepted");
}

#[test]
fn validity_compares_arrival_times_with_deadline() {
    let create_run = |time| {
        let mut run = Run::new(OUTCOMES);
        run.alter_events(|slot, node, event| {
            if let (2, 5, Event::ViewFrozen(view)) = (slot, node, event) {
                view.proof_received_at = Some(time);
            }
            true
        });
        run
    };
    assert_holds(create_run(get_time(2, 900).to_node_time(0)));
    assert_violation(
        create_run(get_time(2, 900).to_node_time(0) + 1),
        "validity",
        2,
        FalseTimelyView,
        "without having the proof",
    );
}

#[test]
fn validity_fails_on_forged_unbound_or_wrong_proof() {
    let create_run = |signer, alter: fn(&mut ProofClaim)| {
        create_run_with_header(move |header, backend| {
            let mut claim = (*header.parent_proof.take().unwrap().claim).clone();
            alter(&mut claim);
            header.pre_state = claim.post_state;
            header.parent_proof = Some(sign_claim(backend, NodeId(signer), claim));
        })
    };
    assert_holds(create_run(11, |_| {}));
    assert_violation(create_run(10, |_| {}), "validity", 1, InvalidProof, "not signed by builder 1");
    assert_violation(
        create_run(11, |claim| claim.block.id = OTHER_DIGEST),
        "validity",
        1,
        InvalidProof,
        "proof claims",
    );
    assert_violation(
        create_run(11, |claim| claim.post_state = OTHER_DIGEST),
        "validity",
        1,
        WrongPostState,
        "executing the payload",
    );
}

#[test]
fn dropped_timely_proof_is_counted_and_violates_only_view_merge() {
    let create_run = |rule: &str, timely_count| {
        let mut run = create_run_with_settings(&format!("protocol.voting_rule = '{rule}'"));
        set_views(&mut run, 3, 0..timely_count, View::Timely);
        run
    };
    assert_holds(create_run("view-merge", 6));
    assert_violation(create_run("view-merge", 7), "validity", 3, TimelyProofDropped, "timely proof dropped");
    let (summary, rows) = create_run("frozen-only", 7).check();
    assert_eq!((summary.get_exit_status(), summary.slots.timely_proofs_dropped), (0, 1));
    assert_eq!(rows[2].reason, Reason::TimelyProofDropped);
}

#[test]
fn availability_counts_lost_disks_and_byzantine_validators_toward_the_third() {
    let create_run = |settings, holder_count, is_disk_lost| {
        let mut run = create_run_with_settings(settings);
        run.disks.holders.insert(Slot(2), create_bitmap(0..holder_count));
        run.restart_node(9, 3, 3, 1, is_disk_lost);
        run
    };
    let byzantine = "[[faults]]\nkind = 'false-sync'\nvalidators = '0'";
    assert_holds(create_run("", 7, false));
    assert_holds(create_run("", 6, true));
    assert_holds(create_run(byzantine, 7, false));
    assert_violation(create_run("", 6, false), "availability", 2, TooFewHolders, "7 are required");
    assert_violation(create_run("", 5, true), "availability", 2, TooFewHolders, "6 are required");
    assert_violation(create_run(byzantine, 6, false), "availability", 2, TooFewHolders, "5 honest validators");
}

#[test]
fn availability_is_checked_again_at_the_end_within_retention() {
    let create_run = |settings| {
        let mut run = create_run_with_settings(settings);
        run.disks.final_holders.insert(Slot(2), create_bitmap(0..6));
        run
    };
    assert_violation(create_run(""), "availability", 2, TooFewHolders, "at the end of the run");
    assert_holds(create_run("protocol.custody_retention_slots = 10"));
}

#[test]
fn availability_fails_on_corrupt_shards() {
    let mut run = Run::new(OUTCOMES);
    run.disks.corrupt_slot = Some(Slot(4));
    assert_violation(run, "availability", 4, PayloadLost, "payload lost: 0 shards remained");
}

#[test]
fn payload_lost_outside_the_fault_model_is_a_violation() {
    let mut run = Run::new(OUTCOMES);
    run.disks.holders.insert(Slot(4), create_bitmap(0..3));
    (3..7).for_each(|node| run.restart_node(node, 5, 5, 0, true));
    let summary = run.check().0;
    assert_eq!((summary.get_exit_status(), summary.lost_payload_count), (1, 1), "{summary}");
    assert_eq!(summary.fault_model_exceeded_in_slot, Some(5));
}

/// Node 0 requests the payload of slot 2 in slot 10, and the request ends in slot 11.
fn add_retrieval(run: &mut Run, result: RetrievalResult) {
    let retrieval = Measurement::Retrieval { node: NodeId(0), slot: Slot(2), result, requested_at: get_time(10, 0) };
    run.add_measurement(get_time(11, 0), 0, retrieval);
}

/// Asserts that a wrong payload is a violation in the run of `create_run`, and a failure unless it `is_excused`.
#[track_caller]
fn assert_retrieval_verdicts(create_run: impl Fn() -> Run, is_excused: bool) {
    let create_run = |result| {
        let mut run = create_run();
        add_retrieval(&mut run, result);
        run
    };
    assert_holds(create_run(RetrievalResult::Correct));
    assert_violation(create_run(RetrievalResult::Wrong), "availability", 2, WrongPayloadReturned, "wrong payload");
    match is_excused {
        true => assert_holds(create_run(RetrievalResult::Failed)),
        false => assert_violation(
            create_run(RetrievalResult::Failed),
            "availability",
            2,
            RetrievalFailed,
            "failed to return",
        ),
    }
}

#[test]
fn retrieval_may_fail_only_while_faults_leave_fewer_than_w_holders_reachable() {
    assert_retrieval_verdicts(|| Run::new(OUTCOMES), false);
    for (kind, slots, keys, is_excused) in [
        ("partition", "10", "groups = [{ validators = '0-2' }]", true),
        ("partition", "10", "groups = [{ validators = '0-3' }]", false),
        ("partition", "10", "groups = [{ validators = '1-7' }]\none_way = true", true),
        ("partition", "8", "groups = [{ validators = '0-2' }]", false),
        ("partition", "12", "groups = [{ validators = '0-2' }]", false),
        ("pause", "10", "validators = '0-0'", true),
        ("pause", "10", "validators = '1-7'", true),
        ("pause", "10", "validators = '1-6'", false),
        ("pause", "8", "validators = 'all'", false),
        ("delay", "10", "amount = '301ms'", true),
        ("delay", "10", "amount = '300ms'", false),
        ("loss", "10", "amount = '30%'", true),
        ("loss", "10", "amount = '5%'", false),
        ("false-sync", "10", "validators = '1-7'", true),
        ("false-sync", "1", "validators = '1-7'", false),
        ("false-sync", "12", "validators = '0-7'", false),
        ("clock-offset", "10", "validators = 'all'\namount = '1s'", false),
        ("slow-disk", "10", "validators = 'all'\namount = '1s'", false),
    ] {
        let settings = format!("[[faults]]\nkind = '{kind}'\nslots = '{slots}'\n{keys}");
        assert_retrieval_verdicts(|| create_run_with_settings(&settings), is_excused);
    }
}

#[test]
fn forced_release_leaves_a_failed_retrieval_undecided_only_in_its_slots_and_the_one_before() {
    // A long run's timing stays valid after one release, so the promise itself must not hold.
    let (failed, wrong) = (RetrievalResult::Failed, RetrievalResult::Wrong);
    for (slot, result, exit_status) in
        [(8, failed, 1), (9, failed, 3), (11, failed, 3), (12, failed, 1), (10, wrong, 1)]
    {
        let mut run = Run::new(OUTCOMES);
        run.add_measurement(get_time(slot, 0), 1, Measurement::ForcedRelease);
        add_retrieval(&mut run, result);
        let summary = run.check().0;
        assert_eq!(summary.get_exit_status(), exit_status, "release in slot {slot}: {summary}");
        assert_ne!(summary.promises.availability.status, PromiseStatus::Holds, "release in slot {slot}");
    }
}

#[test]
fn overload_is_named_as_the_cause_of_a_failed_retrieval_and_does_not_excuse_it() {
    for (nodes, slot, expected_text) in
        [(0..1, 10, "at 1 of 12 nodes"), (1..10, 10, "at 9 of 12 nodes"), (0..10, 8, "and needed 4")]
    {
        let mut run = Run::new(OUTCOMES);
        for node in nodes.map(NodeId) {
            let drops = Measurement::QueueDrops { node, retrieval_slot: Some(Slot(2)), message_count: 1 };
            run.add_measurement(get_time(slot, 0), node.0, drops);
        }
        add_retrieval(&mut run, RetrievalResult::Failed);
        let violation = run.check().0.promises.availability.first_violation.expect("availability holds");
        assert!(violation.message.ends_with(expected_text), "{violation:?}");
    }
}

#[test]
fn retrieval_needs_w_holders_that_are_up_and_whose_hosts_answer() {
    // Validators 0 to 6 hold a shard.
    let cases = [
        (0..1, 10, true),
        (1..5, 10, true),
        (1..4, 10, false),
        (4..10, 10, false),
        (0..10, 8, false),
        (0..10, 12, false),
    ];
    for (nodes, slot, is_excused) in cases {
        let create_run = || {
            let mut run = Run::new(OUTCOMES);
            run.disks.holders.insert(Slot(2), create_bitmap(0..7));
            nodes.clone().for_each(|node| {
                run.add_measurement(get_time(slot, 0), node, Measurement::NodeUnreachable(NodeId(node)))
            });
            run
        };
        assert_retrieval_verdicts(create_run, is_excused);
    }
    for (down_count, restart_slot, is_excused) in [(7, 10, true), (6, 10, false), (7, 8, false)] {
        let create_run = || {
            let mut run = Run::new(OUTCOMES);
            (1..=down_count)
                .for_each(|node| run.restart_node(node, restart_slot, restart_slot, restart_slot - 2, false));
            run
        };
        assert_retrieval_verdicts(create_run, is_excused);
    }
}

#[test]
fn unplanned_failure_excuses_a_retrieval_only_if_it_stops_the_needed_nodes_at_that_time() {
    for (kind, nodes, slot, is_excused) in [
        (FailureKind::NodeTimeout, 0..1, 10, true),
        (FailureKind::NodeTimeout, 1..8, 10, true),
        (FailureKind::NodeTimeout, 1..7, 10, false),
        (FailureKind::NodeTimeout, 0..10, 8, false),
        (FailureKind::NodeTimeout, 0..10, 12, false),
        (FailureKind::Stall, 0..10, 10, false),
        (FailureKind::MessageLoss, 0..10, 10, false),
    ] {
        let mut run = Run::new(OUTCOMES);
        for node in nodes.clone() {
            let failure =
                Measurement::UnplannedFailure { kind, node: Some(NodeId(node)), host: None, wall_time_lost: 0 };
            run.add_measurement(get_time(slot, 0), node, failure);
        }
        add_retrieval(&mut run, RetrievalResult::Failed);
        let expected = if is_excused { PromiseStatus::Holds } else { PromiseStatus::Violated };
        assert_eq!(run.check().0.promises.availability.status, expected, "{kind:?} of {nodes:?} in slot {slot}");
    }
}

#[test]
fn late_payload_does_not_excuse_a_failed_retrieval() {
    let mut run = Run::new(OUTCOMES);
    run.alter_events(|_, _, event| {
        match event {
            Event::PayloadReceived { payload, received_at } if payload.slot == Slot(3) => {
                *received_at = get_time(3, 1600).to_node_time(0)
            }
            _ => {}
        }
        true
    });
    add_retrieval(&mut run, RetrievalResult::Failed);
    assert_violation(run, "availability", 2, RetrievalFailed, "failed to return");
}

#[test]
fn records_from_a_time_without_an_event_log_are_missing_data_and_a_later_gap_is_a_violation() {
    let create_run = |skipped_slot| {
        let mut run = Run::new(OUTCOMES);
        run.alter_events(|slot, node, event| {
            node != 2 || (slot >= 4 && !matches!(event, Event::Saved(record) if Some(record.slot) == skipped_slot))
        });
        run.add_measurement(get_time(0, 0), 2, Measurement::NodeUnobserved(NodeId(2)));
        run
    };
    assert_eq!(create_run(None).check().0.promises.order.status, PromiseStatus::Incomplete);
    assert_violation(create_run(Some(Slot(5))), "order", 6, Gap, "gap: validator 2");
}

#[test]
fn order_fails_on_gap_rollback_broken_link_and_fork() {
    let mut run = Run::new(OUTCOMES);
    run.alter_events(|_, node, event| !matches!(event, Event::Saved(record) if node == 2 && record.slot == Slot(5)));
    assert_violation(run, "order", 6, Gap, "gap: validator 2");

    let mut run = Run::new(OUTCOMES);
    run.restart_node(2, 8, 9, 3, false);
    assert_violation(run, "order", 4, Rollback, "rollback: validator 2");

    let mut run = Run::new(OUTCOMES);
    alter_record(&mut run, 2, 6, |record| record.parent_id = Some(OTHER_DIGEST));
    assert_violation(run, "order", 6, BrokenLink, "broken link");

    let mut run = Run::new(OUTCOMES);
    run.disks.blocks.remove(1);
    assert_violation(run, "order", 1, Fork, "fork");
}

#[test]
fn recovery_holds_after_empty_disk_and_reports_its_time() {
    let mut run = Run::new(OUTCOMES);
    run.restart_node(2, 4, 9, 0, true);
    let summary = run.check().0;
    assert_eq!(summary.get_exit_status(), 0, "{summary}");
    assert_eq!(summary.promises.recovery.examined["caught_up_nodes"], 1);
    assert_eq!(summary.recovery_slots.signing.unwrap().max, 2.0);
    // Slot 4 is saved in slot 6; the records that the node reports during catch-up are not samples.
    assert_eq!(summary.time_to_save_ms.unwrap().max, Some(1411.0));
}

#[test]
fn recovery_fails_when_restarted_node_lags_differs_or_never_signs() {
    let create_run = |is_kept: fn(u64, &Event) -> bool| {
        let mut run = Run::new(OUTCOMES);
        run.restart_node(2, 4, 9, 2, false);
        run.alter_events(|slot, node, event| node != 2 || is_kept(slot, event));
        run
    };
    assert_violation(create_run(|slot, _| slot < 11), "recovery", 9, NodeNotRecovered, "up to slot 9, of 12");
    assert_violation(
        create_run(|_, event| !matches!(event, Event::Recovered { .. })),
        "recovery",
        9,
        NodeNotRecovered,
        "did not sign",
    );
    let mut run = create_run(|_, _| true);
    alter_record(&mut run, 2, 6, |record| record.post_state = OTHER_DIGEST);
    assert_violation(run, "recovery", 6, ConflictingRecord, "after a restart");
}

#[test]
fn queue_drop_leaves_a_lagging_node_undecided_for_five_saved_slots() {
    for (drop_slot, expected) in [(14, PromiseStatus::Violated), (15, PromiseStatus::Incomplete)] {
        let mut run = Run::new(OUTCOMES);
        run.restart_node(2, 4, 9, 2, false);
        run.alter_events(|slot, node, _| node != 2 || slot < 11);
        let drops = Measurement::QueueDrops { node: NodeId(0), retrieval_slot: None, message_count: 1 };
        run.add_measurement(get_time(drop_slot, 0), 0, drops);
        assert_eq!(run.check().0.promises.recovery.status, expected, "drop in slot {drop_slot}");
    }
}

/// Returns the status of recovery if validator 2 restarts in slot 9, and reports nothing from slot 12 on.
fn check_lagging_validator(fault: &str) -> PromiseStatus {
    let mut run = create_run_with_settings(&format!("faults = [{{ {fault} }}]"));
    run.restart_node(2, 4, 9, 2, false);
    run.alter_events(|slot, node, _| node != 2 || slot < 12);
    run.check().0.promises.recovery.status
}

#[test]
fn recovery_limit_starts_when_a_slow_fsync_of_the_node_ends() {
    for (times, expected) in [
        ("slots = '12', amount = '1200ms'", PromiseStatus::Violated),
        ("slots = '12', amount = '1201ms'", PromiseStatus::Incomplete),
        ("slots = '12', duration = '100ms', amount = '1750ms'", PromiseStatus::Violated),
        ("slots = '12', duration = '100ms', amount = '1751ms'", PromiseStatus::Incomplete),
        ("slots = '9', amount = '60s'", PromiseStatus::Incomplete),
    ] {
        assert_eq!(
            check_lagging_validator(&format!("kind = 'slow-disk', validators = '2', {times}")),
            expected,
            "{times}"
        );
    }
}

#[test]
fn recovery_limit_includes_the_wait_behind_an_fsync_of_an_earlier_fault() {
    for (first_fault, second_amount, expected) in [
        // The fsyncs of slot 10 end at most 2,200 ms after slot 12.
        ("slots = '10', amount = '2300ms'", "200ms", PromiseStatus::Violated),
        ("slots = '10', amount = '2300ms'", "201ms", PromiseStatus::Incomplete),
        // They end before slot 12.
        ("slots = '10', amount = '500ms'", "1200ms", PromiseStatus::Violated),
        // The restart discards them.
        (
            "slots = '3', amount = '60s' }, { kind = 'crash', validators = '2', slots = '4-8'",
            "1200ms",
            PromiseStatus::Violated,
        ),
    ] {
        let prefix = "kind = 'slow-disk', validators = '2'";
        let faults = format!("{prefix}, {first_fault} }}, {{ {prefix}, slots = '12', amount = '{second_amount}'");
        assert_eq!(check_lagging_validator(&faults), expected, "{faults}");
    }
}

#[test]
fn pending_delay_that_cannot_block_the_node_excuses_no_recovery() {
    for fault in [
        // The restart discards the fsync.
        "kind = 'slow-disk', validators = '2', slots = '3-8'",
        "kind = 'slow-disk', validators = '3', slots = '12'",
        // Later messages overtake the delayed ones.
        "kind = 'delay', slots = '12'",
    ] {
        assert_eq!(check_lagging_validator(&format!("{fault}, amount = '60s'")), PromiseStatus::Violated, "{fault}");
    }
}

#[test]
fn missing_data_never_passes() {
    let mut run = Run::new(OUTCOMES);
    run.alter_events(|_, node, _| node != 11);
    let summary = run.check().0;
    assert_eq!((summary.get_exit_status(), summary.promises.agreement.status), (3, PromiseStatus::Incomplete));

    let mut run = Run::new(OUTCOMES);
    run.inputs.clear();
    let (summary, rows) = run.check();
    assert!(summary.promises.iter().all(|(_, promise)| promise.status == PromiseStatus::Incomplete));
    assert_eq!((summary.slots.outcomes.unsaved, rows.len()), (12, 12));
}

#[test]
fn restored_view_counts_although_every_other_event_of_its_block_was_lost() {
    for (has_restored_view, expected) in [(true, PromiseStatus::Holds), (false, PromiseStatus::Incomplete)] {
        let mut run = Run::new("pppppeeepppp");
        run.alter_events(|slot, _, event| slot != 5 || matches!(event, Event::Saved(_)));
        for node in 0..12 {
            run.add_measurement(get_time(5, 900), node, Measurement::NodeUnobserved(NodeId(node)));
            run.restart_node(node, 6, 6, 4, false);
        }
        if has_restored_view {
            let (kind, block) = (StatementKind::Observation(View::Timely), run.disks.blocks[4].get_ref());
            run.add_event(get_time(8, 906), 0, Event::Attested(Statement { kind, slot: Slot(8), block }));
        }
        assert_eq!(run.check().0.promises.validity.status, expected);
    }
}
