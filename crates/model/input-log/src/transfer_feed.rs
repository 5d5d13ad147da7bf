//! Gives a builder the log's transfers at their times, outside the machine model.
//!
//! A transfer matters only once a handler builds a payload, so it is delivered just before the first input at or after its
//! time. It is no event, takes no time and draws no random number. Each start of the builder gets the whole log again, so
//! no crash loses a transfer.

use crate::entry::{InputEntry, LoggedInput};
use slotsim_state::{LoadResult, Loader, Saver};
use slotsim_types::{
    Context, Input, Nanos, Node, Payload, PayloadId, ProtocolTime, SavedNode, Snapshot, Status, Timer,
};

/// A builder whose state is further behind its records gets no transfers, because it would keep all that executed since.
const MAX_STATE_LAG_SLOTS: u64 = 128;

/// Wraps `builder`. `entries` yields the log from its start, and may yield more after it has returned `None`.
pub fn add_transfer_feed(
    builder: Box<dyn Node>,
    entries: impl Iterator<Item = InputEntry> + Send + 'static,
) -> Box<dyn Node> {
    Box::new(TransferFeed { builder, entries, next_entry: None, clock_offset: 0 })
}

/// It saves no state of its own, because a transfer that is delivered again changes nothing.
struct TransferFeed<I> {
    builder: Box<dyn Node>,
    entries: I,
    next_entry: Option<InputEntry>,
    clock_offset: Nanos,
}

fn has_recent_state(builder: &dyn Node) -> bool {
    let status = builder.get_status();
    status.is_caught_up
        && builder.get_saved_state().is_some_and(|saved| saved.slot + MAX_STATE_LAG_SLOTS >= status.saved_slot)
}

impl<I: Iterator<Item = InputEntry>> TransferFeed<I> {
    fn take_due_entry(&mut self, true_time: ProtocolTime) -> Option<InputEntry> {
        self.next_entry = self.next_entry.take().or_else(|| self.entries.find(|entry| !entry.is_failure()));
        self.next_entry.take_if(|entry| entry.time <= true_time && has_recent_state(&*self.builder))
    }
}

impl<I: Iterator<Item = InputEntry> + Send> Node for TransferFeed<I> {
    fn handle_input(&mut self, context: &mut Context, input: Input) {
        while !matches!(input, Input::Start(_))
            && let Some(entry) = self.take_due_entry(context.now.to_protocol_time(self.clock_offset))
        {
            if let LoggedInput::Transfers(transfers) = entry.input {
                self.builder.handle_input(context, Input::TransfersLogged(transfers));
            }
        }
        self.builder.handle_input(context, input);
    }

    fn set_trace_offset(&mut self, clock_offset: Nanos) {
        self.clock_offset = clock_offset;
        self.builder.set_trace_offset(clock_offset);
    }

    fn get_status(&self) -> Status {
        self.builder.get_status()
    }

    fn is_timer_obsolete(&self, timer: Timer) -> bool {
        self.builder.is_timer_obsolete(timer)
    }

    fn find_payload(&self, id: &PayloadId) -> Option<Payload> {
        self.builder.find_payload(id)
    }

    fn get_saved_state(&self) -> Option<Snapshot> {
        self.builder.get_saved_state()
    }

    fn save_node(&self, saver: &mut Saver) -> SavedNode {
        self.builder.save_node(saver)
    }

    fn restore_node(&mut self, loader: &mut Loader, saved: &SavedNode) -> LoadResult<()> {
        self.builder.restore_node(loader, saved)
    }
}
