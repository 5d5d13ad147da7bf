//! Reports the messages of a traced node as events. Other nodes are not wrapped, so tracing costs them nothing.

use slotsim_scenario::{IndexRanges, TraceFilter};
use slotsim_state::{LoadResult, Loader, Saver};
use slotsim_types::{
    Context, Event, Input, MessageSummary, Nanos, Node, NodeId, Output, Payload, PayloadId, SavedNode, Snapshot,
    Status, Timer,
};

/// Wraps `node` if `filter` selects `id`. Apply it after the fault wrappers, so that it sees what is really sent.
pub fn add_message_tracing(node: Box<dyn Node>, id: NodeId, filter: Option<&TraceFilter>) -> Box<dyn Node> {
    match filter.filter(|filter| filter.nodes.contains(id)) {
        Some(filter) => Box::new(TracedNode { node, slots: filter.slots.clone(), clock_offset: 0 }),
        None => node,
    }
}

struct TracedNode {
    node: Box<dyn Node>,
    slots: IndexRanges,
    clock_offset: Nanos,
}

impl Node for TracedNode {
    fn handle_input(&mut self, context: &mut Context, input: Input) {
        // The collector selects by the time of the event, which can be in another slot than the start of its handler.
        let slot = context.config.get_slot_at(context.now - self.clock_offset);
        if ![slot - 1, slot, slot + 1].iter().any(|slot| self.slots.contains(slot.0)) {
            return self.node.handle_input(context, input);
        }
        if let Input::Message { from, message, .. } = &input {
            let message = MessageSummary::new(context.config, message).into();
            context.report(Event::MessageReceived { from: *from, message });
        }
        let start_index = context.outputs.len();
        self.node.handle_input(context, input);
        for output in context.outputs.split_off(start_index) {
            if let Output::Send { to, message } = &output {
                context.report(Event::MessageSent {
                    to: *to,
                    message: MessageSummary::new(context.config, message).into(),
                });
            }
            context.outputs.push(output);
        }
    }

    fn save_node(&self, saver: &mut Saver) -> SavedNode {
        let TracedNode { node, slots: _, clock_offset: _ } = self;
        node.save_node(saver)
    }

    fn restore_node(&mut self, loader: &mut Loader, saved: &SavedNode) -> LoadResult<()> {
        self.node.restore_node(loader, saved)
    }

    fn set_trace_offset(&mut self, clock_offset: Nanos) {
        self.clock_offset = clock_offset;
    }

    fn get_status(&self) -> Status {
        self.node.get_status()
    }

    fn is_timer_obsolete(&self, timer: Timer) -> bool {
        self.node.is_timer_obsolete(timer)
    }

    fn find_payload(&self, id: &PayloadId) -> Option<Payload> {
        self.node.find_payload(id)
    }

    fn get_saved_state(&self) -> Option<Snapshot> {
        self.node.get_saved_state()
    }
}
