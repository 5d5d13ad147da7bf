//! What the simulated machines do under node faults, and that the checker sees through them.

use crate::common::{create_scenario, format_fault};
use slotsim_results::PromiseStatus;
use slotsim_scenario::Scenario;
use slotsim_spec::ProposerRules;
use slotsim_types::{
    Context, Event, Input, MILLISECOND, Nanos, Node, NodeId, Output, ProtocolTime, Slot, StatementKind, Status, Write,
};
use slotsim_virtual::{RunOptions, RunOutcome, run_in_memory};
use std::{ops::Range, sync::Arc};

const SLOT_DURATION: Nanos = 1200 * MILLISECOND;

/// Runs `scenario`, requires a full recovery, and returns the reports of validator 0 with their true times.
fn observe_first_validator(scenario: &Scenario) -> Vec<(Nanos, Event)> {
    let mut reports = Vec::new();
    let mut observer = |node, time: ProtocolTime, event: &Event| {
        reports.extend((node == NodeId(0)).then(|| (time.as_nanos(), event.clone())))
    };
    let outcome = run_in_memory(scenario, RunOptions { observer: Some(&mut observer), ..Default::default() }).unwrap();
    assert_eq!(outcome.summary.get_exit_status(), 0, "{}", outcome.summary);
    for status in outcome.statuses.last().unwrap() {
        let status = status.expect("every node is up");
        assert!(status.is_ready && status.saved_slot >= Slot(40) && status.missing_shard_count == 0, "{status:?}");
    }
    reports
}

fn observe_fault(kind: &str, slots: &str, parameters: &str) -> Vec<(Nanos, Event)> {
    let fault = format_fault(kind, slots, &format!("validators = \"0\"\n{parameters}"));
    observe_first_validator(&create_scenario(1, 10, &fault))
}

fn list_restarts(reports: &[(Nanos, Event)]) -> Vec<(Nanos, u64)> {
    let get_restart = |(time, event): &(Nanos, Event)| match event {
        Event::Started { saved_slot, is_restart: true } => Some((*time, saved_slot.0)),
        _ => None,
    };
    reports.iter().filter_map(get_restart).collect()
}

fn count_reports(reports: &[(Nanos, Event)], times: Range<Nanos>) -> usize {
    reports.iter().filter(|(time, _)| times.contains(time)).count()
}

fn find_attestation_time(reports: &[(Nanos, Event)], is_kind: fn(StatementKind) -> bool, slot: u64) -> Nanos {
    let is_match = |event: &Event| matches!(event, Event::Attested(it) if is_kind(it.kind) && it.slot.0 == slot);
    reports.iter().find(|(_, event)| is_match(event)).expect("the validator attested").0
}

#[test]
fn clock_step_before_a_proposal_loses_no_slot() {
    let proposer = create_scenario(1, 10, "").create_config(Default::default()).get_scheduled_proposer(Slot(10));
    let steps = [
        ("9-14", "offset = \"1000ms\"\namount = \"-3ms\""),
        // The clock lags until 100 ms before slot 10.
        ("9", "offset = \"1000ms\"\nduration = \"100ms\"\namount = \"-500ms\""),
        ("8-9", "duration = \"2100ms\"\namount = \"-500ms\""),
    ];
    for (slots, parameters) in steps {
        for nodes in [format!("validators = \"{proposer}\""), "builders = \"all\"".into()] {
            let fault = format_fault("clock-offset", slots, &format!("{nodes}\n{parameters}"));
            let reports = observe_first_validator(&create_scenario(1, 10, &fault));
            let is_proven = |event: &Event| matches!(event, Event::Saved(record) if record.slot == Slot(10) && record.outcome == slotsim_types::Outcome::Proven);
            assert!(reports.iter().any(|(_, event)| is_proven(event)), "{fault}");
        }
    }
}

#[test]
fn restart_finds_what_the_disk_mode_leaves() {
    for (disk_mode, saved_slots) in
        [("keep", 18..19), ("drop-unsynced", 18..19), ("stale", 0..18), ("corrupt", 0..19), ("empty", 0..1)]
    {
        let reports = observe_fault("crash", "20-24", &format!("disk = \"{disk_mode}\""));
        assert_eq!(count_reports(&reports, 20 * SLOT_DURATION..25 * SLOT_DURATION), 0);
        let [(time, saved_slot)] = list_restarts(&reports)[..] else { panic!("{disk_mode}: expected one restart") };
        assert_eq!(time, 25 * SLOT_DURATION);
        assert!(saved_slots.contains(&saved_slot), "{disk_mode}: saved_slot {saved_slot}");
    }
}

#[test]
fn unsynced_writes_survive_a_crash_only_with_a_kept_disk() {
    for (disk_mode, saved_slot) in [("drop-unsynced", 16), ("keep", 19)] {
        for seed in 1..4 {
            let faults = [
                format_fault("slow-disk", "18-20", "validators = \"0\"\namount = \"10s\""),
                format_fault("crash", "21-22", &format!("validators = \"0\"\ndisk = \"{disk_mode}\"")),
            ];
            let reports = observe_first_validator(&create_scenario(seed, 10, &faults.concat()));
            assert_eq!(list_restarts(&reports), [(23 * SLOT_DURATION, saved_slot)], "{disk_mode}, seed {seed}");
        }
    }
}

#[test]
fn paused_node_is_silent_and_continues_without_a_restart() {
    let reports = observe_fault("pause", "10-12", "");
    assert_eq!(count_reports(&reports, 10 * SLOT_DURATION..13 * SLOT_DURATION), 0);
    assert_eq!(list_restarts(&reports), []);
}

#[test]
fn full_disk_stops_the_node_until_the_fault_ends() {
    let reports = observe_fault("disk-full", "10-12", "");
    assert_eq!(count_reports(&reports, 11 * SLOT_DURATION..13 * SLOT_DURATION), 0);
    assert_eq!(list_restarts(&reports), [(13 * SLOT_DURATION, 8)]);
}

#[test]
fn slow_disk_delays_the_vote() {
    let [normal, slow] = ["1ms", "61ms"].map(|amount| {
        let reports = observe_fault("slow-disk", "10", &format!("amount = \"{amount}\""));
        find_attestation_time(&reports, |kind| kind == StatementKind::Vote, 10)
    });
    assert!(slow - normal >= 60 * MILLISECOND, "normal {normal} ns, slow {slow} ns");
}

#[test]
fn clock_offset_moves_the_observation_deadline() {
    let reports = observe_fault("clock-offset", "10-14", "amount = \"100ms\"");
    let get_offset = |slot| {
        let is_view = |event: &Event| matches!(event, Event::ViewFrozen(view) if view.block.slot.0 == slot);
        reports.iter().find(|(_, event)| is_view(event)).expect("the validator froze a view").0 % SLOT_DURATION
    };
    assert_eq!(get_offset(5) - get_offset(12), 100 * MILLISECOND);
}

#[test]
fn work_takes_simulated_time() {
    let [free, slow] = ["0.0", "5.0"].map(|factor| {
        let scenario = create_scenario(1, 10, &format!("[virtual]\nwork_time_factor = {factor}"));
        run_in_memory(&scenario, Default::default()).unwrap().summary.time_to_save_ms.unwrap().p50.unwrap()
    });
    // Three fsyncs and two certificate checks, at the least, precede a save.
    assert!(slow - free > 30.0, "{free} ms without work, {slow} ms with it");
}

#[test]
fn real_backend_retrieves_and_repairs_real_shards() {
    let fault = format_fault("crash", "10-12", "validators = \"0\"\ndisk = \"empty\"");
    let reports = observe_first_validator(&create_scenario(1, 4, &format!("[virtual]\nreal_backend = true\n{fault}")));
    assert!(reports.iter().any(|(_, event)| matches!(event, Event::ShardRepaired(_))));
}

/// A node that never writes its shards.
struct ShardDiscardingNode(Box<dyn Node>);

impl Node for ShardDiscardingNode {
    fn handle_input(&mut self, context: &mut Context, input: Input) {
        self.0.handle_input(context, input);
        context.outputs.retain(|output| !matches!(output, Output::Write(Write::Shard(_))));
    }

    fn get_status(&self) -> Status {
        self.0.get_status()
    }
}

#[test]
fn audit_finds_shards_that_were_never_written() {
    let options = RunOptions {
        node_wrapper: Some(Arc::new(|_, node| Box::new(ShardDiscardingNode(node)))),
        ..Default::default()
    };
    let RunOutcome { summary, .. } = run_in_memory(&create_scenario(1, 10, ""), options).unwrap();
    assert_eq!(summary.promises.availability.status, PromiseStatus::Violated);
}
