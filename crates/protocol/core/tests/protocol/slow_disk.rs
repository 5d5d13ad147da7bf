//! A builder whose flushes take many slots.

use slotsim_backend::ModelledBackend;
use slotsim_core::testing::Cluster;
use slotsim_types::{Context, Input, Nanos, Node, NodeId, Snapshot, Status, Timer};
use std::sync::Arc;

const SLOW_BUILDER: NodeId = NodeId(4);

struct SlowDiskNode {
    node: Box<dyn Node>,
    flush_duration: Nanos,
}

impl Node for SlowDiskNode {
    fn handle_input(&mut self, context: &mut Context, input: Input) {
        match input {
            Input::Flushed if context.node == SLOW_BUILDER => {
                context.set_timer(context.now + self.flush_duration, Timer::Fault(0))
            }
            Input::Timer(Timer::Fault(_)) => self.node.handle_input(context, Input::Flushed),
            input => self.node.handle_input(context, input),
        }
    }

    fn get_status(&self) -> Status {
        self.node.get_status()
    }

    fn get_saved_state(&self) -> Option<Snapshot> {
        self.node.get_saved_state()
    }
}

#[test]
fn saved_state_of_a_builder_follows_its_saved_slot() {
    for (flush_slots, max_lag_slots) in [(8, 0), (15, 0), (24, 9)] {
        let protocol = crate::support::create_cluster(4, 2).protocol;
        let backend = Arc::new(ModelledBackend::new(protocol.config.clone()));
        let flush_duration = flush_slots * protocol.config.timing.slot_duration;
        let mut cluster = Cluster::with_nodes(
            protocol,
            backend,
            Box::new(move |protocol, id| {
                Box::new(SlowDiskNode { node: slotsim_core::create_node(protocol, id), flush_duration })
            }),
        );
        for slot in 40..80 {
            cluster.run_until_slot(slot);
            let state_slot = cluster.get_node(SLOW_BUILDER).get_saved_state().unwrap().slot - 1;
            let saved_slot = cluster.get_status(SLOW_BUILDER).saved_slot;
            assert!(
                saved_slot.0 + 30 >= slot && state_slot + max_lag_slots >= saved_slot,
                "state {state_slot}, saved slot {saved_slot}"
            );
        }
    }
}
