//! The checker reports what happened, also outside the fault model, and excuses only what a node could not do.

use crate::common::{create_scenario, format_fault};
use slotsim_results::{ExcessCause, PromiseStatus, Reason, RowOutcome, StallCause, Summary, ViolationKind};
use slotsim_scenario::{Overrides, Scenario};
use slotsim_types::{BackgroundJob, Context, Input, Message, Node, NodeId, Output, Slot, Status};
use slotsim_virtual::{NodeWrapper, RunOptions, RunProgress, run_in_memory};
use std::sync::Arc;

/// Runs 10 validators, of which W = 4 and Q = 7.
fn run_faults(tables: &[String], node_wrapper: Option<NodeWrapper>) -> Summary {
    let options = RunOptions { node_wrapper, ..Default::default() };
    run_in_memory(&create_scenario(1, 10, &tables.concat()), options).unwrap().summary
}

fn format_disk_loss(validators: &str, slots: &str) -> String {
    format_fault("crash", slots, &format!("validators = '{validators}'\ndisk = 'empty'"))
}

/// A node without the outputs for which `is_dropped` holds.
struct FilteredNode {
    node: Box<dyn Node>,
    is_dropped: fn(Slot, &Output) -> bool,
}

impl Node for FilteredNode {
    fn handle_input(&mut self, context: &mut Context, input: Input) {
        self.node.handle_input(context, input);
        let slot = context.get_slot();
        context.outputs.retain(|output| !(self.is_dropped)(slot, output));
    }

    fn get_status(&self) -> Status {
        self.node.get_status()
    }
}

fn drop_outputs(is_dropped: fn(Slot, &Output) -> bool) -> Option<NodeWrapper> {
    Some(Arc::new(move |_, node| Box::new(FilteredNode { node, is_dropped })))
}

fn is_shard_request(_: Slot, output: &Output) -> bool {
    matches!(output, Output::Send { message: Message::ShardRequest(_) | Message::RetrievalPartRequest { .. }, .. })
}

#[test]
fn promise_without_a_subject_is_not_exercised() {
    let list_unexercised = |summary: &Summary| -> Vec<_> {
        summary.promises.iter().filter(|(_, promise)| !promise.is_exercised).map(|(name, _)| name).collect()
    };
    let summary = run_faults(&[], None);
    assert_eq!((summary.get_exit_status(), list_unexercised(&summary)), (0, vec!["recovery"]));
    assert!(summary.to_string().contains("recovery      not exercised"), "{summary}");
    assert!(list_unexercised(&run_faults(&[format_fault("crash", "9", "validators = '0-0'")], None)).is_empty());

    let summary = run_faults(&["[prover]\ncost = '1s'".into()], None);
    assert_eq!(list_unexercised(&summary), ["validity", "availability", "recovery"]);
}

#[test]
fn emptying_every_disk_loses_every_saved_payload() {
    let summary = run_faults(&[format_disk_loss("all", "20")], None);
    // Slot 18 was the last one saved. The disks are emptied at the restart.
    assert_eq!((summary.get_exit_status(), summary.lost_payload_count), (1, 18), "{summary}");
    assert_eq!(summary.fault_model_exceeded_in_slot, Some(21));
    assert!(summary.fault_model_excesses[0].message.contains("validators 0-9"), "{summary}");
    assert!(summary.promises.availability.violations.iter().map(|finding| finding.slot).take(18).eq(1..=18));
}

#[test]
fn payload_that_is_lost_and_then_expires_still_counts() {
    let summary =
        run_faults(&["[protocol]\ncustody_retention_slots = 8\n".into(), format_disk_loss("0-6", "20")], None);
    assert_eq!((summary.get_exit_status(), summary.lost_payload_count), (1, 8), "{summary}");
}

#[test]
fn payload_that_is_saved_and_lost_in_one_slot_counts_under_any_retention() {
    let loss = format_fault("crash", "20", "validators = 'all'\ndisk = 'empty'\noffset = '50%'\nduration = '10%'");
    for (retention, expected_count) in [("", 19), ("[protocol]\ncustody_retention_slots = 2\n", 2)] {
        let summary = run_faults(&[retention.into(), loss.clone()], None);
        assert!(summary.get_exit_status() == 1 && summary.lost_payload_count >= expected_count, "{summary}");
        assert_eq!(summary.fault_model_exceeded_in_slot, Some(20));
    }
}

#[test]
fn disk_loss_counts_until_its_shards_are_repaired() {
    let losses = [format_disk_loss("0-2", "10"), format_disk_loss("3-5", "20"), format_disk_loss("6-8", "30")];
    let summary = run_faults(&losses, None);
    assert_eq!((summary.get_exit_status(), summary.fault_model_exceeded_in_slot), (0, None), "{summary}");

    let is_repair = |_, output: &Output| matches!(output, Output::Background(BackgroundJob::StoreShards(_)));
    let summary = run_faults(&losses, drop_outputs(is_repair));
    assert_eq!((summary.get_exit_status(), summary.fault_model_exceeded_in_slot), (1, Some(21)), "{summary}");
    assert!(summary.lost_payload_count >= 7, "{summary}");
}

#[test]
fn byzantine_validators_exceed_the_model_from_their_first_fault() {
    let summary = run_faults(&[format_fault("false-sync", "15-20", "validators = '0-3'")], None);
    assert_eq!(summary.fault_model_exceeded_in_slot, Some(15));
}

#[test]
fn validators_that_are_byzantine_in_other_slots_make_no_proof_late() {
    for (first_slots, second_slots, expected_excess_slot) in [("2-4", "30-32", None), ("2-4", "5-8", Some(5))] {
        let faults = [
            format_fault("false-observation", first_slots, "validators = '0-2'"),
            format_fault("false-observation", second_slots, "validators = '3-5'"),
            format_fault("split-view", "15", "recipients = '0-4'"),
        ];
        let run = run_in_memory(&create_scenario(1, 10, &faults.concat()), RunOptions::default()).unwrap();
        let summary = run.summary;
        assert_eq!((summary.get_exit_status(), summary.fault_model_exceeded_in_slot), (0, expected_excess_slot));
        assert_eq!((run.rows[14].outcome, run.rows[14].reason), (RowOutcome::Proven, Reason::SplitView));
    }
}

#[test]
fn byzantine_fault_follows_the_clock_of_its_validator() {
    let faults = [
        format_fault("clock-offset", "15-30", "validators = '0-2'\namount = '-12s'"),
        format_fault("equivocate", "10-12", "validators = '0-2'"),
        format_fault("equivocate", "20", "validators = '3-3'"),
    ];
    let summary = run_faults(&faults, None);
    assert_eq!((summary.get_exit_status(), summary.fault_model_exceeded_in_slot), (0, Some(20)), "{summary}");
}

/// The deadline is at 900 ms. The clocks step at `step_time`, and the proof is released at `release_time`.
fn run_slow_clocks(validators: &str, amount: &str, step_time: &str, release_time: &str) -> Summary {
    let keys = format!("validators = '{validators}'\namount = '{amount}'\noffset = '{step_time}'");
    let release = format_fault("withhold-proof", "10", &format!("release_at = '{release_time}'"));
    run_faults(&[format_fault("clock-offset", "10", &keys), release], None)
}

#[test]
fn proof_that_only_slow_clocks_had_on_time_is_late() {
    // After the second step, the clocks show the time of the proof's arrival for the second time.
    for step_time in ["300ms", "890ms"] {
        let summary = run_slow_clocks("0-3", "-200ms", step_time, "1000ms");
        let violation = summary.promises.validity.first_violation.as_ref().expect("validity holds");
        assert!(violation.slot == 10 && violation.message.contains("clocks were behind (validators 0-3)"), "{summary}");
        let excess = &summary.fault_model_excesses[0];
        assert_eq!(
            (excess.cause, excess.first_slot, summary.slots.late_proofs_accepted),
            (ExcessCause::SlowClocks, 10, 1)
        );
    }
}

#[test]
fn slow_clocks_alone_violate_nothing() {
    let summary = run_slow_clocks("0-2", "-200ms", "300ms", "1000ms");
    assert_eq!((summary.get_exit_status(), summary.fault_model_exceeded_in_slot), (0, None), "{summary}");
    assert_eq!(summary.slots.outcomes.noop, 1);
    let summary = run_slow_clocks("all", "-200ms", "300ms", "700ms");
    assert_eq!((summary.get_exit_status(), summary.fault_model_exceeded_in_slot), (0, Some(10)), "{summary}");
    assert_eq!(summary.slots.outcomes.noop, 0);
}

#[test]
fn small_faults_excuse_no_failed_retrieval() {
    let faults = [
        ("clock-offset", "validators = '0-0'\namount = '1ms'"),
        ("slow-disk", "validators = 'all'\namount = '1ms'"),
        ("delay", "amount = '10ms'"),
        ("loss", "amount = '1%'"),
        ("pause", "validators = '0-0'"),
        ("partition", "groups = [{ validators = '0-0' }]"),
        ("crash", "validators = '0-2'"),
    ];
    for (kind, keys) in faults {
        let summary = run_faults(&[format_fault(kind, "1-40", keys)], drop_outputs(is_shard_request));
        let violations = &summary.promises.availability.violations;
        assert!(
            violations.iter().any(|finding| finding.kind == Some(ViolationKind::RetrievalFailed)),
            "{kind}: {summary}"
        );
    }
}

#[test]
fn retrieval_may_fail_without_w_reachable_holders() {
    let faults = [
        ("crash", "validators = '0-6'"),
        ("pause", "validators = '0-6'"),
        ("partition", "groups = [{ validators = '0-2' }, { validators = '3-5' }, { validators = '6-8' }]"),
        ("loss", "amount = '90%'"),
    ];
    for (kind, keys) in faults {
        let summary = run_faults(&[format_fault(kind, "20-35", keys)], None);
        assert_eq!(summary.promises.availability.status, PromiseStatus::Holds, "{kind}: {summary}");
        assert!(summary.promises.availability.examined.contains_key("excused_retrievals"), "{kind}: {summary}");
    }
}

#[test]
fn samples_notice_failures_during_a_short_outage_and_requests_without_an_answer() {
    let outage = [format_fault("crash", "29-31", "validators = '0-2'")];
    let is_dropped = |slot: Slot, output: &Output| (29..=32).contains(&slot.0) && is_shard_request(slot, output);
    // A retrieval outlasts four slots without shards.
    assert_eq!(run_faults(&outage, drop_outputs(is_dropped)).promises.availability.status, PromiseStatus::Holds);
    let is_dropped =
        |slot: Slot, output: &Output| (29..=31).contains(&slot.0) && matches!(output, Output::PayloadRetrieved { .. });
    assert_eq!(run_faults(&outage, drop_outputs(is_dropped)).promises.availability.status, PromiseStatus::Violated);
    let is_answer = |_, output: &Output| matches!(output, Output::PayloadRetrieved { .. });
    assert_eq!(run_faults(&[], drop_outputs(is_answer)).promises.availability.status, PromiseStatus::Violated);
}

#[test]
fn retrieval_that_fails_from_the_last_slot_on_is_a_violation_with_the_default_extra_slots() {
    let is_dropped = |slot: Slot, output: &Output| slot.0 >= 40 && matches!(output, Output::PayloadRetrieved { .. });
    assert_eq!(run_faults(&[], drop_outputs(is_dropped)).promises.availability.status, PromiseStatus::Violated);
}

#[test]
fn outcome_names_a_request_whose_timeout_follows_the_end_of_the_run() {
    let text = "slots = 40\nextra_slots = 2\nvalidators.count = 10\nbuilders.count = 3\npayload.size = '20kB'";
    let scenario = Scenario::parse("test", text, &Overrides::default(), &["view-merge"]).unwrap();
    let is_dropped = |slot: Slot, output: &Output| slot.0 >= 40 && matches!(output, Output::PayloadRetrieved { .. });
    for (node_wrapper, expected) in [(None, None), (drop_outputs(is_dropped), Some(Slot(40)))] {
        let outcome = run_in_memory(&scenario, RunOptions { node_wrapper, ..Default::default() }).unwrap();
        assert_eq!(outcome.unanswered_request_slot, expected);
    }
}

#[test]
fn run_continues_until_its_last_retrieval_is_decided() {
    let scenario =
        parse_scenario("slots = 40\nextra_slots = 2\nvalidators.count = 10\nbuilders.count = 3\npayload.size = '20kB'");
    let is_dropped = |slot: Slot, output: &Output| slot.0 >= 40 && matches!(output, Output::PayloadRetrieved { .. });
    for thread_count in [Some(1), Some(2)] {
        for (node_wrapper, expected) in
            [(None, (Slot(42), PromiseStatus::Holds)), (drop_outputs(is_dropped), (Slot(48), PromiseStatus::Violated))]
        {
            let mut last_slot = Slot::GENESIS;
            let on_progress = &mut |progress: RunProgress| last_slot = progress.slot;
            let options =
                RunOptions { thread_count, node_wrapper, on_progress: Some(on_progress), ..Default::default() };
            let summary = run_in_memory(&scenario, options).unwrap().summary;
            assert_eq!((last_slot, summary.promises.availability.status), expected, "{summary}");
        }
    }
}

#[test]
fn run_continues_for_a_limited_time_while_a_builder_regains_its_state() {
    let scenario = parse_scenario(
        "slots = 100\nextra_slots = 2\nvalidators.count = 4\nbuilders = { count = 2, win_shares = [1.0] }
        payload.size = '20kB'
        network.classes = [
            { name = 'fast', share = '100%', uplink = '1Gbit/s', downlink = '1Gbit/s' },
            { name = 'slow', share = '0%', uplink = '100Mbit/s', downlink = '150kbit/s' },
        ]
        network.overrides = [{ builders = '1', class = 'slow' }]
        faults = [{ kind = 'crash', builders = '1', slots = '95-100', disk = 'empty' }]",
    );
    let summary = run_in_memory(&scenario, RunOptions::default()).unwrap().summary;
    assert_eq!(summary.get_exit_status(), 0, "{summary}");
    assert!(summary.recovery_slots.caught_up.unwrap().max > 4.0, "{summary}");

    // No page of a state and no payload is sent on request, so the builder cannot recover.
    let node_wrapper = drop_outputs(|slot, output| match output {
        Output::Send {
            to: NodeId(5),
            message:
                Message::Snapshot(_)
                | Message::PayloadChunk(_)
                | Message::Shard(_)
                | Message::ShardRange(_)
                | Message::RetrievalPart(_),
        } => slot > Slot(95),
        _ => false,
    });
    let mut last_slot = Slot::GENESIS;
    let on_progress = &mut |progress: RunProgress| last_slot = progress.slot;
    let options = RunOptions { node_wrapper, on_progress: Some(on_progress), ..Default::default() };
    let summary = run_in_memory(&scenario, options).unwrap().summary;
    assert_eq!((last_slot, summary.promises.recovery.status), (Slot(230), PromiseStatus::Incomplete), "{summary}");
}

#[test]
fn stall_has_its_full_length_and_its_cause() {
    let faults = [
        ("clock-offset", "validators = 'all'\nbuilders = 'all'\namount = '4h'", StallCause::ClocksAhead, 40..=40),
        ("clock-offset", "validators = 'all'\nbuilders = 'all'\namount = '24s'", StallCause::ClocksAhead, 40..=42),
        ("pause", "validators = '0-3'", StallCause::ValidatorsDown, 20..=21),
        ("crash", "builders = 'all'", StallCause::BuildersDown, 20..=22),
        ("partition", "groups = [{ validators = '0-4' }]", StallCause::Partition, 20..=21),
    ];
    for (kind, keys, cause, last_slots) in faults {
        let summary = run_faults(&[format_fault(kind, "10-20", keys)], None);
        let stall = summary.stalls.iter().max_by_key(|stall| stall.last_slot - stall.first_slot).unwrap();
        assert!(stall.cause == cause && last_slots.contains(&stall.last_slot), "{summary}");
        assert!(summary.finality_stalls.slot_count + 2 >= summary.slots.outcomes.empty, "{summary}");
    }
}

fn parse_scenario(text: &str) -> Scenario {
    Scenario::parse("test", text, &Overrides::default(), &["view-merge"]).unwrap()
}

#[test]
fn run_continues_until_a_long_sync_has_ended_or_has_stopped() {
    let scenario = parse_scenario(
        "slots = 3000
        extra_slots = 2
        validators.count = 4
        builders = { count = 1, win_shares = [1.0] }
        payload.size = '1kB'
        network.classes = [
            { name = 'slow', share = '25%', uplink = '1Gbit/s', downlink = '300kbit/s', access_latency = '1ms' },
            { name = 'hosted', share = '75%', uplink = '1Gbit/s', downlink = '1Gbit/s', access_latency = '1ms' },
        ]
        faults = [{ kind = 'crash', validators = 'class:slow' }]",
    );
    let [summary, parallel_summary] = [1, 2].map(|thread_count| {
        run_in_memory(&scenario, RunOptions { thread_count: Some(thread_count), ..Default::default() }).unwrap().summary
    });
    assert_eq!(summary.get_exit_status(), 0, "{summary}");
    assert!(summary.recovery_slots.signing.unwrap().max > 8.0, "{summary}");
    assert_eq!((parallel_summary.digest, parallel_summary.promises), (summary.digest, summary.promises));

    let node_wrapper = drop_outputs(|slot, output| {
        slot > Slot(3003) && matches!(output, Output::Send { message: Message::SyncRequest { .. }, .. })
    });
    let summary = run_in_memory(&scenario, RunOptions { node_wrapper, ..Default::default() }).unwrap().summary;
    let kind = summary.promises.recovery.first_violation.as_ref().and_then(|finding| finding.kind);
    assert_eq!(kind, Some(ViolationKind::NodeNotRecovered), "{summary}");
}

#[test]
fn validator_stays_faulty_while_the_view_of_its_slow_clock_can_decide_a_block() {
    let scenario = parse_scenario(
        "seed = 1\nslots = 24\nvalidators.count = 4\nbuilders.count = 3\ntiming.clock_skew = '0ms'\nfaults = [
            { kind = 'clock-offset', slots = '10', validators = '0-0', amount = '-200ms', offset = '300ms' },
            { kind = 'withhold-proof', slots = '10', release_at = '1000ms' },
            { kind = 'pause', slots = '11-15', validators = '2-3' },
            { kind = 'equivocate', slots = '14-24', validators = '1-1' },
        ]",
    );
    let outcome = run_in_memory(&scenario, RunOptions::default()).unwrap();
    let excesses =
        Vec::from_iter(outcome.summary.fault_model_excesses.into_iter().map(|it| (it.cause, it.slots.ranges)));
    assert_eq!(excesses, [(ExcessCause::SlowClocks, vec![(14, outcome.rows[9].saved_in_slot.unwrap())])]);
}

#[test]
fn sync_behind_a_deep_link_queue_is_no_violation() {
    let check_recovery = |downlink_kilobits: u64, extra_slots: u64| {
        let scenario = parse_scenario(&format!(
            "slots = 600\nextra_slots = {extra_slots}\nvalidators.count = 10\nbuilders.count = 2\npayload.size = '20kB'
            network.max_queue_delay = '120s'
            network.classes = [
                {{ name = 'fast', share = '100%', uplink = '1Gbit/s', downlink = '1Gbit/s' }},
                {{ name = 'slow', share = '0%', uplink = '100Mbit/s', downlink = '{downlink_kilobits}kbit/s' }},
            ]
            network.overrides = [{{ validators = '0-0', class = 'slow' }}]
            faults = [{{ kind = 'crash', validators = '0-0', slots = '5-600', disk = 'empty' }}]"
        ));
        run_in_memory(&scenario, RunOptions::default()).unwrap().summary.promises.recovery.status
    };
    assert_eq!(check_recovery(300, 300), PromiseStatus::Holds);
    assert_eq!([300, 100, 60].map(|rate| check_recovery(rate, 8)), [PromiseStatus::Holds; 3]);
}
