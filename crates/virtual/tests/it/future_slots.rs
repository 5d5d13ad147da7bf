//! Progress after fast clocks, and the verdict on a restart after they have signed or saved future slots.

use slotsim_results::{PromiseStatus, RowOutcome};
use slotsim_scenario::{Overrides, Scenario};
use slotsim_types::{Context, Event, Input, Nanos, Node, NodeId, Output, Slot, Status, Write};
use slotsim_virtual::{NodeWrapper, RunOptions, run_in_memory};
use std::sync::Arc;

/// All clocks save the slots up to about 60, and finality stalls until then.
const FUTURE_SAVES: &str = r#"faults = [
    { kind = "crash", validators = "0", slots = "20" },
    { kind = "clock-offset", amount = "60s", validators = "all", builders = "all", slots = "5-10" },
]"#;

/// Validator 0 prevotes 12 slots ahead, which extends its lease. Validators 2 to 4 complete the observations that the block
/// needs (A3), and are past their prevote deadline when it arrives.
const FUTURE_LEASE: &str = r#"economics.proving_budget = { mean = "70%", deviation = "0%" }
faults = [
    { kind = "crash", validators = "0", slots = "30" },
    { kind = "clock-offset", amount = "13.8s", validators = "0-1", builders = "0", slots = "10-29" },
    { kind = "clock-offset", amount = "14.4s", validators = "2-4", slots = "28-29" },
]"#;

/// Validator 0 crashes during the flush that extends its lease, and so never sends that prevote. Validators 2 to 4 only
/// complete the observations that the block needs.
const UNATTESTED_LEASE: &str = r#"payload.size = "1kB"
faults = [
    { kind = "clock-offset", validators = "0-4", builders = "0", slots = "5-6", amount = "16.8s" },
    { kind = "pause", validators = "2-4", slots = "6" },
    { kind = "slow-disk", validators = "0", slots = "6", amount = "100ms" },
    { kind = "crash", validators = "0", slots = "6-7", offset = "50ms" },
]"#;

/// Never reports that it may sign again.
struct UnrecoveredNode(Box<dyn Node>);

impl Node for UnrecoveredNode {
    fn handle_input(&mut self, context: &mut Context, input: Input) {
        self.0.handle_input(context, input);
        if context.get_slot().0 > 10 {
            context.outputs.retain(|output| !matches!(output, Output::Report(Event::Recovered { .. })));
        }
    }

    fn get_status(&self) -> Status {
        self.0.get_status()
    }

    fn set_trace_offset(&mut self, clock_offset: Nanos) {
        self.0.set_trace_offset(clock_offset);
    }
}

/// Stores a lease that none of its clock's readings allows.
struct ExcessiveLeaseNode(Box<dyn Node>);

impl Node for ExcessiveLeaseNode {
    fn handle_input(&mut self, context: &mut Context, input: Input) {
        self.0.handle_input(context, input);
        for output in context.outputs.iter_mut() {
            if let Output::Write(Write::Safety(safety)) = output {
                safety.lease_slot = Slot(1000);
            }
        }
    }

    fn get_status(&self) -> Status {
        self.0.get_status()
    }

    fn set_trace_offset(&mut self, clock_offset: Nanos) {
        self.0.set_trace_offset(clock_offset);
    }
}

fn get_recovery_status(settings: &str, slot_count: u64, can_recover: bool) -> PromiseStatus {
    run_recovery(&format!("seed = 1\nslots = {slot_count}\nbuilders.count = 2\n{settings}"), can_recover)
}

fn run_recovery(settings: &str, can_recover: bool) -> PromiseStatus {
    run_wrapped(settings, if can_recover { |node| node } else { |node| Box::new(UnrecoveredNode(node)) })
}

/// Returns the verdict on recovery of a run in which `wrap_node` has changed validator 0.
fn run_wrapped(settings: &str, wrap_node: fn(Box<dyn Node>) -> Box<dyn Node>) -> PromiseStatus {
    let text = format!("validators.count = 7\n{settings}");
    let scenario = Scenario::parse("test", &text, &Overrides::default(), &slotsim_core::voting::list_rule_names());
    let wrapper: NodeWrapper = Arc::new(move |id, node| if id == NodeId(0) { wrap_node(node) } else { node });
    let options = RunOptions { node_wrapper: Some(wrapper), ..RunOptions::default() };
    run_in_memory(&scenario.unwrap(), options).unwrap().summary.promises.recovery.status
}

#[test]
fn slots_that_were_saved_before_a_restart_are_no_progress_after_it() {
    assert_eq!(get_recovery_status(FUTURE_SAVES, 30, true), PromiseStatus::Incomplete);
    assert_eq!(get_recovery_status(FUTURE_SAVES, 60, true), PromiseStatus::Holds);
}

#[test]
fn validator_has_time_to_recover_after_the_end_of_its_lease() {
    assert_eq!(get_recovery_status(FUTURE_LEASE, 30, true), PromiseStatus::Incomplete);
    assert_eq!(get_recovery_status(FUTURE_LEASE, 42, true), PromiseStatus::Holds);
}

#[test]
fn validator_that_does_not_sign_after_those_slots_violates_recovery() {
    assert_eq!(get_recovery_status(FUTURE_SAVES, 60, false), PromiseStatus::Violated);
    assert_eq!(get_recovery_status(FUTURE_LEASE, 42, false), PromiseStatus::Violated);
}

#[test]
fn lease_without_a_prevote_delays_the_recovery_only_until_its_end() {
    for (slot_count, can_recover, expected) in
        [(7, true, PromiseStatus::Incomplete), (30, true, PromiseStatus::Holds), (30, false, PromiseStatus::Violated)]
    {
        let settings = format!("seed = 218\nslots = {slot_count}\nbuilders.count = 3\n{UNATTESTED_LEASE}");
        assert_eq!(run_recovery(&settings, can_recover), expected, "{slot_count} slots");
    }
}

#[test]
fn lease_beyond_the_slots_that_the_clock_has_shown_violates_recovery() {
    for faults in [UNATTESTED_LEASE, "faults = [{ kind = 'crash', validators = '0', slots = '6-7' }]"] {
        let settings = format!("seed = 218\nslots = 30\nbuilders.count = 3\n{faults}");
        assert_eq!(run_recovery(&settings, true), PromiseStatus::Holds, "{faults}");
        let status = run_wrapped(&settings, |node| Box::new(ExcessiveLeaseNode(node)));
        assert_eq!(status, PromiseStatus::Violated, "{faults}");
    }
}

/// Four of seven validators are too few to certify a future slot, and too many to spare in the current ones.
#[test]
fn finality_resumes_when_fast_clocks_below_a_quorum_are_corrected() {
    for fault in [
        "kind = 'clock-offset', amount = '15s', slots = '10-13'",
        "kind = 'clock-offset', amount = '15s', slots = '1-13'",
        "kind = 'clock-offset', amount = '9s', slots = '10-12', offset = '500ms'",
        "kind = 'clock-drift', amount = '600ms', slots = '4-13'",
    ] {
        for seed in 1..=8 {
            let text = format!(
                "seed = {seed}\nslots = 30\nvalidators.count = 7\nbuilders.count = 2\npayload.size = '20kB'
                prover.cost = '150ms'\nfaults = [{{ {fault}, validators = '0-3', builders = '0' }}]"
            );
            let scenario = Scenario::parse("test", &text, &Overrides::default(), &["view-merge"]).unwrap();
            let rows = run_in_memory(&scenario, RunOptions::default()).unwrap().rows;
            let outcomes: Vec<_> = rows.iter().filter(|row| row.slot > 15).map(|row| row.outcome).collect();
            assert_eq!(outcomes, [RowOutcome::Proven; 15], "seed {seed}, {fault}");
        }
    }
}
