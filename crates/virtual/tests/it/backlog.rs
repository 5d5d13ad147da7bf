//! Faults are loaded about one slot ahead, but a node's backlog of work can reach further.

use crate::common::{create_scenario, format_fault};
use slotsim_types::{
    Context, Event, Input, MILLISECOND, Nanos, Node, NodeId, Output, ProtocolTime, Slot, Status, Work,
};
use slotsim_virtual::{RunOptions, run_in_memory};
use std::sync::Arc;

const SLOT_DURATION: Nanos = 1200 * MILLISECOND;

/// On its first start, alternates between work and a report for far longer than the run.
struct BusyNode(Box<dyn Node>);

impl Node for BusyNode {
    fn handle_input(&mut self, context: &mut Context, input: Input) {
        if matches!(input, Input::Start(None)) {
            for _ in 0..1000 {
                context.outputs.push(Output::Work(Work::BlsAggregation { signature_count: 100_000 }));
                context.outputs.push(Output::Report(Event::Started { saved_slot: Slot::GENESIS, is_restart: false }));
            }
        }
        self.0.handle_input(context, input);
    }

    fn get_status(&self) -> Status {
        self.0.get_status()
    }
}

#[test]
fn crash_ends_a_backlog_that_began_many_slots_earlier() {
    let scenario = create_scenario(1, 10, &format_fault("crash", "8-9", "validators = \"0\""));
    let mut last_report_time = 0;
    let mut observer = |node, time: ProtocolTime, event: &Event| {
        if node == NodeId(0) && matches!(event, Event::Started { is_restart: false, .. }) {
            last_report_time = time.as_nanos();
        }
    };
    let wrap_node = |id, node| if id == NodeId(0) { Box::new(BusyNode(node)) as Box<dyn Node> } else { node };
    let options =
        RunOptions { observer: Some(&mut observer), node_wrapper: Some(Arc::new(wrap_node)), ..Default::default() };
    run_in_memory(&scenario, options).unwrap();
    assert!((7 * SLOT_DURATION..8 * SLOT_DURATION).contains(&last_report_time), "{last_report_time} ns");
}
