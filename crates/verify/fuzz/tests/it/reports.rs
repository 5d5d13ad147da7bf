//! A merge of reports gives the results of one recorder, and notices what a report lacks.

use rayon::prelude::*;
use slotsim_fuzz::{MergeOutcome, MergePlan, find_merge_difference, generate_case, merge_reports};
use slotsim_recording::{CounterKind, SlotBatch};
use slotsim_results::{
    EXIT_INCOMPLETE, MergeStatus, PromiseStatus, QuestionKind, Report, ReportedBatch, RunDirectory, ViolationKind,
    Window,
};
use slotsim_scenario::{Overrides, Scenario};
use slotsim_types::{Bitmap, Digest, NodeId, derive_index};
use slotsim_virtual::{ENGINE_NAME, ReadSchedule, RunOptions, check, generate_reports, run, run_in_memory};
use std::{
    fs,
    ops::{ControlFlow, Range},
    sync::Arc,
};

fn parse_scenario(text: &str) -> Scenario {
    Scenario::parse("case", text, &Overrides::default(), &slotsim_core::voting::list_rule_names()).unwrap()
}

fn assert_seeds_merge_equally(seeds: Range<u64>) {
    let compare_seed = |seed| {
        let scenario = parse_scenario(&generate_case(seed));
        let expected = run_in_memory(&scenario, RunOptions { thread_count: Some(1), ..Default::default() }).unwrap();
        let has_retention = scenario.get_settings().protocol.custody_retention_slots.is_some();
        let is_sparse = !has_retention && derive_index(seed, "read schedule", &[], 4) > 0;
        let plan = MergePlan {
            report_slot_count: [1, 3, 7, 20, 200][derive_index(seed, "report length", &[], 5)],
            read_schedule: if is_sparse { ReadSchedule::Sparse } else { ReadSchedule::EachSlot },
            is_final_attempt: false,
        };
        Some(format!("seed {seed}: {}", find_merge_difference(&scenario, plan, &expected.summary)?))
    };
    let differences: Vec<_> = seeds.into_par_iter().filter_map(compare_seed).collect();
    assert!(differences.is_empty(), "{} seeds differ:\n{}", differences.len(), differences.join("\n"));
}

/// `SLOTSIM_MERGE_SEEDS` sets the number of seeds.
#[test]
#[ignore = "needs much CPU time"]
fn drawn_scenarios_merge_to_the_results_of_one_recorder() {
    assert_seeds_merge_equally(0..std::env::var("SLOTSIM_MERGE_SEEDS").map_or(300, |count| count.parse().unwrap()));
}

const SMALL_CLUSTER: &str = r#"
slots = 40
validators.count = 10
builders.count = 3
payload.max_size = "50kB"
economics.proving_budget = { mean = "100%", deviation = "0%" }
"#;
const RETENTION: &str = "protocol.custody_retention_slots = 16";
/// Validator 3 repairs all its shards from slot 16 on.
const EMPTY_DISK: &str = "faults = [{ kind = 'crash', disk = 'empty', validators = '3', slots = '14-15' }]";

/// The fuzzer stays within the fault model, and these do not.
#[test]
fn violations_and_tables_do_not_depend_on_the_boundaries() {
    let crash = |disk| format!("faults = [{{ kind = 'crash', disk = '{disk}', validators = '0-7', slots = '21' }}]");
    let cases = [
        (crash("empty"), true),
        (crash("stale"), true),
        (crash("corrupt"), false),
        (format!("{RETENTION}\n{}", crash("empty")), true),
        ("faults = [{ kind = 'equivocate', validators = '0-6', slots = '10-20' }]".into(), false),
        ("faults = [{ kind = 'clock-offset', validators = '0-6', slots = '9-30', amount = '-900ms' }]".into(), false),
        ("faults = [{ kind = 'clock-offset', validators = '0-7', slots = '9-20', amount = '2500ms' }]".into(), false),
        (format!("{EMPTY_DISK}\ntrace = {{ slots = '12-16' }}"), false),
    ];
    cases.into_par_iter().for_each(|(settings, expects_lost_payloads)| {
        let (scenario, parent) = (parse_scenario(&format!("{SMALL_CLUSTER}{settings}")), tempfile::tempdir().unwrap());
        let create_directory = |name: &str| {
            RunDirectory::create(Some(&parent.path().join(name)), "test", ENGINE_NAME, &scenario.to_toml()).unwrap()
        };
        let expected_directory = create_directory("expected");
        let expected = run(&scenario, &expected_directory, RunOptions::default()).unwrap();
        assert!(expected.lost_payload_count > 0 || !expects_lost_payloads, "{settings}");
        for report_slot_count in [1, 7] {
            let plan = MergePlan { report_slot_count, read_schedule: ReadSchedule::Sparse, is_final_attempt: false };
            let directory = create_directory(&report_slot_count.to_string());
            let summary = merge_reports(&scenario, plan, Some(&directory), |_| {}).unwrap().summary;
            assert_eq!(summary.promises, expected.promises, "{settings}");
            for name in ["slots.csv", "nodes.csv", "arrivals.csv", "trace.jsonl"] {
                let [found, expected] =
                    [&directory, &expected_directory].map(|it| fs::read(it.get_path().join(name)).ok());
                assert!(found == expected, "{name} differs with {plan:?} under {settings}");
            }
            assert_eq!(check(&directory).unwrap().promises, expected.promises, "{settings}");
        }
    });
}

/// The excess of the fault model lasts until the validators have their shards of the snapshot.
#[test]
fn repair_under_retention_ends_in_the_same_slot_with_sparse_reads() {
    for crash_slot in [17, 19, 22, 26] {
        let fault = format!("{{ kind = 'crash', disk = 'empty', validators = '0-3', slots = '{crash_slot}' }}");
        let scenario = parse_scenario(&format!("{SMALL_CLUSTER}{RETENTION}\nfaults = [{fault}]"));
        let expected = run_in_memory(&scenario, RunOptions::default()).unwrap().summary;
        assert!(!expected.fault_model_excesses.is_empty());
        let plan = MergePlan { report_slot_count: 12, read_schedule: ReadSchedule::Sparse, is_final_attempt: false };
        assert_eq!(find_merge_difference(&scenario, plan, &expected), None, "crash in slot {crash_slot}");
    }
}

#[test]
fn inputs_of_a_core_that_is_busy_across_boundaries_count_once() {
    let text = "virtual.work_time_factor = 400.0";
    let scenario = parse_scenario(&format!("{SMALL_CLUSTER}{text}"));
    let expected = run_in_memory(&scenario, RunOptions::default()).unwrap().summary;
    let plan = MergePlan { report_slot_count: 4, read_schedule: ReadSchedule::Sparse, is_final_attempt: false };
    let mut max_lead = 0;
    let record_lead = |report: &mut Report| {
        max_lead = report.later_batches.iter().map(|batch| batch.slot.0 - report.slots.end.0).fold(max_lead, u64::max);
    };
    merge_reports(&scenario, plan, None, record_lead).unwrap();
    assert!(max_lead > 0, "no core was busy beyond the first slot of a report");
    assert_eq!(find_merge_difference(&scenario, plan, &expected), None);
}

/// Applies `edit_report` to the report of the 10 slots from `first_slot`. Requires the first attempt to end with a
/// question that satisfies `is_expected`, and returns the results of the final attempt.
fn merge_defective_report(
    settings: &str,
    first_slot: u64,
    is_expected: impl Fn(&QuestionKind) -> bool,
    edit_report: impl Fn(&mut Report),
) -> MergeOutcome {
    let scenario = parse_scenario(&format!("{SMALL_CLUSTER}{settings}"));
    let [first, last] = [false, true].map(|is_final_attempt| {
        let plan = MergePlan { report_slot_count: 10, read_schedule: ReadSchedule::Sparse, is_final_attempt };
        let edit_once = |report: &mut Report| {
            if report.slots.start.0 == first_slot {
                edit_report(report);
            }
        };
        merge_reports(&scenario, plan, None, edit_once).unwrap()
    });
    assert!(matches!(&first.status, MergeStatus::Unanswered(it) if is_expected(&it.kind)), "{:?}", first.status);
    last
}

fn assert_incomplete(outcome: &MergeOutcome, expected_message: &str) {
    let promises = &outcome.summary.promises;
    assert!(promises.iter().all(|(_, result)| result.violation_count == 0), "{promises:?}");
    let finding = promises.availability.first_missing_data.as_ref().unwrap();
    assert!(finding.message.contains(expected_message), "{finding:?}");
    assert_eq!(outcome.summary.get_exit_status(), EXIT_INCOMPLETE);
}

#[test]
fn shard_that_is_missing_twice_is_a_violation() {
    for (missing_count, expected_count) in [(1, 1), (5, 2)] {
        let missing = Bitmap::from_iter((0..missing_count).map(NodeId));
        let outcome = merge_defective_report(
            "",
            10,
            |kind| *kind == QuestionKind::MissingShards(missing.clone()),
            |report| {
                let audit = &mut report.windows[0].reads.payloads[3].audit;
                audit.holders = audit.holders.subtract(&missing);
            },
        );
        let result = &outcome.summary.promises.availability;
        assert_eq!((outcome.status, result.status), (MergeStatus::Finished, PromiseStatus::Violated));
        // With half of the shards, the payload also has too few holders.
        assert_eq!(result.violation_count.min(2), expected_count, "{result:?}");
        assert!(missing_count > 1 || result.violations[0].kind == Some(ViolationKind::ShardNotStored), "{result:?}");
    }
}

#[test]
fn repaired_shard_must_be_read_and_found() {
    let is_missing = |kind: &QuestionKind| matches!(kind, QuestionKind::MissingShards(_));
    let outcome = merge_defective_report(EMPTY_DISK, 10, is_missing, |report| {
        report.windows.last_mut().unwrap().reads.writes[0].holders = Bitmap::default()
    });
    let finding = outcome.summary.promises.availability.first_violation.unwrap();
    assert_eq!(finding.message, "the store of validator 3 lacks the shard that it wrote");

    let is_unread = |kind: &QuestionKind| matches!(kind, QuestionKind::UnreadShards(_));
    let drop_read = |report: &mut Report| _ = report.windows.last_mut().unwrap().reads.writes.remove(0);
    assert_incomplete(&merge_defective_report(EMPTY_DISK, 10, is_unread, drop_read), "were not read");
}

#[test]
fn payload_must_be_audited_on_the_state_of_the_chain() {
    let drop_audit = |report: &mut Report| _ = report.windows[0].reads.payloads.remove(3);
    let outcome = merge_defective_report("", 10, |kind| *kind == QuestionKind::UnauditedPayload, drop_audit);
    assert_incomplete(&outcome, "the payload was not audited");

    let change_state = |report: &mut Report| report.windows[0].reads.payloads[0].pre_state = Some(Digest([7; 32]));
    let outcome = merge_defective_report("", 10, |kind| *kind == QuestionKind::OtherPreState, change_state);
    assert_incomplete(&outcome, "executed on another state");
}

#[test]
fn stores_must_be_read_before_a_disk_loss() {
    let join_windows = |report: &mut Report| {
        let Window { batches, reads } = report.windows.pop().unwrap();
        let first = report.windows.last_mut().unwrap();
        first.batches.extend(batches);
        first.reads.chains.extend(reads.chains);
        first.reads.payloads.extend(reads.payloads);
        for read in reads.writes {
            match first.reads.payloads.iter_mut().find(|it| it.payload == read.payload) {
                Some(first_audit) => first_audit.audit.holders.union_with(&read.holders),
                None => first.reads.writes.push(read),
            }
        }
        first.reads.last_tip = reads.last_tip;
    };
    let outcome = merge_defective_report(EMPTY_DISK, 10, |kind| *kind == QuestionKind::UnreadBeforeLoss, join_windows);
    assert_incomplete(&outcome, "not read before a disk loss");
}

#[test]
fn final_state_needs_the_snapshots() {
    let drop_snapshots = |report: &mut Report| report.windows.iter_mut().for_each(|it| it.reads.snapshots = None);
    let outcome = merge_defective_report(RETENTION, 40, |kind| *kind == QuestionKind::UnreadSnapshots, drop_snapshots);
    assert_incomplete(&outcome, "the snapshots were not read");
}

#[test]
fn invalid_vote_certificate_in_a_report_is_a_violation() {
    let plan = MergePlan { report_slot_count: 10, read_schedule: ReadSchedule::Sparse, is_final_attempt: true };
    let swap_signature = |report: &mut Report| {
        let chains = &mut report.windows[0].reads.chains;
        if report.slots.start.0 == 10 {
            Arc::make_mut(&mut chains[3].certificate).signature = chains[4].certificate.signature;
        }
    };
    let summary = merge_reports(&parse_scenario(SMALL_CLUSTER), plan, None, swap_signature).unwrap().summary;
    let finding = summary.promises.agreement.first_violation.unwrap();
    assert_eq!((finding.slot, finding.kind), (12, Some(ViolationKind::InvalidCertificate)));
}

#[test]
fn gap_stops_the_merge_before_the_checker_sees_it() {
    type ReportEdit = fn(&mut Report);
    let edits: [(QuestionKind, ReportEdit); 6] = [
        (QuestionKind::MissingBlock, |report| _ = report.windows[0].reads.chains.remove(4)),
        (QuestionKind::MissingBlock, |report| _ = report.windows[0].reads.chains.pop()),
        (QuestionKind::MissingBlock, |report| {
            let reads = &mut report.windows[0].reads;
            reads.first_tip = reads.chains.remove(0).blocks[0].get_ref();
        }),
        (QuestionKind::MissingSlot, |report| _ = report.windows[0].batches.remove(4)),
        (QuestionKind::MissingSlot, |report| _ = report.windows[0].batches.remove(0)),
        (QuestionKind::MissingSlot, |report| report.windows.clear()),
    ];
    for (expected, edit_report) in edits {
        let outcome = merge_defective_report("", 10, |kind| *kind == expected, edit_report);
        assert!(matches!(&outcome.status, MergeStatus::Stopped(question) if question.kind == expected));
        assert_incomplete(&outcome, "the next report lacks");
        assert!(!outcome.summary.complete && outcome.rows.len() < 10);
    }
}

#[test]
fn digest_of_a_report_covers_the_events_and_not_the_host() {
    let scenario = parse_scenario(SMALL_CLUSTER);
    generate_reports(&scenario, 10, ReadSchedule::Sparse, |options, report| {
        let compute_digest = |edit_batch: fn(&mut SlotBatch), edit_window: fn(&mut Window)| {
            let mut report = report.clone();
            let ReportedBatch::Closed(batch) = &mut report.windows[0].batches[5] else { panic!("slot 5 is open") };
            edit_batch(&mut batch.batch);
            edit_window(&mut report.windows[0]);
            report.encode(&options.config).compute_digest()
        };
        let expected = compute_digest(|_| {}, |_| {});
        assert_eq!(compute_digest(|it| _ = it.counters.insert((it.slot, CounterKind::ProverCpu), 1), |_| {}), expected);
        assert_eq!(compute_digest(|it| it.retrievals.clear(), |it| it.reads.payloads.clear()), expected);
        assert_ne!(compute_digest(|it| _ = it.counters.insert((it.slot, CounterKind::Bytes), 1), |_| {}), expected);
        assert_ne!(compute_digest(|it| _ = it.histories[0].action_indices.pop(), |_| {}), expected);
        assert_ne!(compute_digest(|_| {}, |it| _ = it.reads.chains.pop()), expected);
        ControlFlow::Break(())
    })
    .unwrap();
}

#[test]
fn summary_counts_the_payloads_that_the_final_audit_has_not_read() {
    let scenario = parse_scenario(SMALL_CLUSTER);
    let plan = MergePlan { report_slot_count: 10, read_schedule: ReadSchedule::Sparse, is_final_attempt: false };
    let summary = merge_reports(&scenario, plan, None, |_| {}).unwrap().summary;
    assert_eq!(summary.first_audit_only_payload_count, summary.promises.availability.examined["final_holdings"]);
    assert!(summary.first_audit_only_payload_count >= 30);
    assert_eq!(run_in_memory(&scenario, RunOptions::default()).unwrap().summary.first_audit_only_payload_count, 0);
}
