//! How a plan starts, continues and ends.

use crate::support::{Plan, create_inputs, parse_scenario};
use slotsim_planner::{PlanError, PlanOptions, expand, plan};
use slotsim_scenario::{Overrides, Scenario};
use slotsim_types::{Backend, Slot};
use std::{
    ops::ControlFlow,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU64, Ordering},
    },
};

fn create_scenario(validator_count: u32) -> Scenario {
    let text = format!("slots = 150\nvalidators.count = {validator_count}\nbuilders.count = 2\npayload.size = \"1kB\"");
    parse_scenario(&text, &Overrides::default())
}

#[test]
fn plan_from_a_boundary_equals_one_from_genesis() {
    let scenario = create_scenario(4);
    let (inputs, mut whole, mut resumed) = (create_inputs(&scenario, 1), Plan::default(), Plan::default());
    whole.extend(&inputs, &[Slot(210)], 1);
    for slot in [1, 30, 70, 210] {
        resumed.extend(&inputs, &[Slot(slot)], 1);
    }
    assert_eq!(resumed.compute_digest(&inputs, 3), whole.compute_digest(&inputs, 0));
    assert_eq!(resumed.states, whole.states);
}

#[test]
fn states_and_audit_start_are_the_pre_states_of_their_blocks() {
    let scenario = create_scenario(4);
    let (inputs, mut plan) = (create_inputs(&scenario, 1), Plan::default());
    plan.extend(&inputs, &[Slot(140)], 1);
    let expansion = plan.expand_boundary(&inputs, 0);
    assert_eq!(Vec::from_iter(plan.states.keys().copied()), [Slot(64), Slot(128)]);
    for (&slot, snapshot) in &plan.states {
        let block = &expansion.chain.iter().find(|entry| entry.block.slot >= slot).unwrap().block;
        assert_eq!(inputs.backend.decode_snapshot(snapshot).unwrap().get_root(), block.pre_state);
    }
    let (block, state) = expansion.audit_start.unwrap();
    assert_eq!((&block, state.get_root()), (&expansion.chain.last().unwrap().block, block.pre_state));

    let error = expand(&inputs, &plan.boundaries[0], &plan.pieces, Arc::new(|_| Ok(None))).err().unwrap();
    assert!(matches!(error, PlanError::State { .. }), "{error}");
    let error = expand(&inputs, &plan.boundaries[0], &plan.pieces[..1], plan.create_state_source()).err().unwrap();
    assert_eq!(error.to_string(), "the pieces of the planned chain end at slot 128, and the boundary is at slot 140");
}

#[test]
fn boundary_does_not_depend_on_the_thread_count() {
    let scenario = create_scenario(260);
    let inputs = create_inputs(&scenario, 1);
    let digests = [1, 2].map(|thread_count| {
        let mut plan = Plan::default();
        plan.extend(&inputs, &[Slot(3), Slot(6)], thread_count);
        plan.compute_digest(&inputs, 1)
    });
    assert_eq!(digests[0], digests[1]);
}

#[test]
fn plan_stays_a_few_steps_ahead_of_its_consumer_and_ends_at_an_interrupt() {
    let scenario = create_scenario(4);
    let (inputs, interrupt, read_slot) = (create_inputs(&scenario, 1), AtomicBool::new(false), AtomicU64::new(0));
    let desired_slots = (1..).inspect(|&slot| read_slot.store(slot, Ordering::Relaxed)).map(Slot);
    let options = PlanOptions { thread_count: 1, is_machine_shared: false, interrupt: &interrupt, start: None };
    let mut last_slot = 0;
    let result = plan(&inputs, options, desired_slots, |step| {
        last_slot = step.boundary.unwrap().get_slot().0;
        std::thread::sleep(std::time::Duration::from_millis(20));
        assert!(read_slot.load(Ordering::Relaxed) <= last_slot + 7);
        interrupt.fetch_or(last_slot == 20, Ordering::Relaxed);
        ControlFlow::Continue(())
    });
    result.unwrap();
    assert!((20..=27).contains(&last_slot));
}

/// The payloads are shorter than a transfer, so that 8,400 slots need no execution.
#[test]
#[ignore = "takes about 20 s of CPU time"]
fn plan_in_parallel_segments_equals_a_sequential_one() {
    let assignments = ["validators.count=4", "builders.count=3", "payload.size=100B"].map(String::from).into();
    let overrides = Overrides { assignments, slots: Some(8400), seed: None };
    let scenario = parse_scenario(slotsim_scenario::find_builtin_scenario("standard").unwrap().text, &overrides);
    // The segments end at slots 56, 184 and so on, and the last one at slot 8376.
    let (inputs, slots) = (create_inputs(&scenario, 1), [20, 184, 185, 310, 4000, 8376, 8409].map(Slot));
    let digests = [1, 8].map(|thread_count| {
        let mut plan = Plan::default();
        plan.extend(&inputs, &slots, thread_count);
        let is_parallel = plan.pieces.iter().any(|piece| piece.get_slots().end == Slot(56));
        assert_eq!((is_parallel, &plan.skipped), (thread_count == 8, &vec![]));
        Vec::from_iter((0..slots.len()).map(|index| plan.compute_digest(&inputs, index)))
    });
    assert!(digests[0] == digests[1]);
}
