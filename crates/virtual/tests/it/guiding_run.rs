//! The guiding run continues from a saved state as if it had known a later fault command from the start.

use slotsim_scenario::{FaultChange, FaultCommand, Overrides, Scenario};
use slotsim_types::{NodeId, ProtocolTime, SECOND, Slot};
use slotsim_virtual::{GuideState, NodeOrder, run_guide};
use std::ops::ControlFlow;

const SCENARIO: &str = "slots = 12\nvalidators.count = 10\nbuilders.count = 2\ntiming.slot = '1s'
faults = [{ kind = 'crash', validators = '1', slots = '3-6' }]";
const SAVED_SLOT: Slot = Slot(5);

/// Returns the orders from `SAVED_SLOT` on, and the state before that slot.
fn list_orders(
    scenario: &Scenario,
    start: Option<&GuideState>,
    thread_count: usize,
) -> (Vec<Vec<NodeOrder>>, Option<GuideState>) {
    let (mut orders, mut state) = (Vec::new(), None);
    run_guide(scenario, start, thread_count, |run| {
        state = state.take().or_else(|| (run.next_slot == SAVED_SLOT).then(|| run.save_state()));
        orders.extend(
            (run.next_slot > SAVED_SLOT)
                .then(|| Vec::from_iter((0..12).map(|node| run.get_order(NodeId(node)).clone()))),
        );
        if run.next_slot < Slot(20) { ControlFlow::Continue(()) } else { ControlFlow::Break(()) }
    })
    .unwrap();
    (orders, state)
}

#[test]
fn saved_state_continues_with_a_later_fault_command_on_any_thread_count() {
    let scenario = Scenario::parse("test", SCENARIO, &Overrides::default(), &["view-merge"]).unwrap();
    let (old_orders, state) = list_orders(&scenario, None, 3);
    for (kind, option) in [("pause", "validators=2"), ("equivocate", "validators=0-2"), ("vanish", "builders=all")] {
        let change = FaultChange::parse_add(kind, &[option.into()]).unwrap();
        let changed = scenario
            .with_fault_commands(&[FaultCommand { time: ProtocolTime::from_nanos(7 * SECOND), change }])
            .unwrap();
        let expected = list_orders(&changed, None, 1).0;
        assert!(expected != old_orders && list_orders(&changed, state.as_ref(), 2).0 == expected, "{kind}");
    }
}
