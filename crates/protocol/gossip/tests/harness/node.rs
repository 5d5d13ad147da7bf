//! A node that only gossips payloads, and counts what it sends and completes.

use slotsim_gossip::{Completion, PayloadGossip};
use slotsim_types::{
    Config, Context, Event, GossipMessage, Input, MILLISECOND, Message, Nanos, Node, NodeId, Output, Payload, Slot,
    Status, Timer,
};
use std::{
    collections::BTreeSet,
    sync::{Arc, Mutex},
};

/// The node gets the block of the current slot.
pub const BLOCK_TIMER: Timer = Timer::Fault(0);
/// The builder publishes the payload of the current slot.
pub const PUBLICATION_TIMER: Timer = Timer::Fault(1);

/// What happened during one slot.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct SlotReport {
    /// The sorted completion times of the slot's payload, from the start of the slot.
    pub completion_times: Vec<Nanos>,
    pub sent_chunk_bytes: u64,
    pub reported_duplicate_bytes: u64,
    pub control_message_count: usize,
    pub timer_count: usize,
    /// The pairs of sender and recipient of chunks.
    pub bulk_pairs: BTreeSet<(NodeId, NodeId)>,
    pub payload_bytes: u32,
}

impl SlotReport {
    pub fn get_percentile_ms(&self, percent: usize) -> f64 {
        let index = (self.completion_times.len() * percent / 100).min(self.completion_times.len().saturating_sub(1));
        self.completion_times.get(index).map_or(f64::NAN, |&time| time as f64 / MILLISECOND as f64)
    }

    /// Returns the copies of the payload sent to running nodes, per node that completed.
    pub fn get_copies_per_node(&self) -> f64 {
        self.sent_chunk_bytes as f64 / f64::from(self.payload_bytes) / self.completion_times.len() as f64
    }
}

/// The state that the nodes share with the test.
#[derive(Default)]
pub struct SharedState {
    pub slot: Slot,
    /// The latest payload, and its builder.
    pub payload: Option<(Payload, NodeId)>,
    pub stopped_nodes: BTreeSet<NodeId>,
    pub chunk_withholders: BTreeSet<NodeId>,
    pub report: SlotReport,
}

impl SharedState {
    /// Adds `message` to the report. Returns false if `from` withholds it.
    pub fn record_message(&mut self, config: &Config, from: NodeId, to: NodeId, message: &GossipMessage) -> bool {
        assert_ne!(from, to, "a node sent {message:?} to itself");
        match message {
            GossipMessage::Chunk(_) if self.chunk_withholders.contains(&from) => return false,
            GossipMessage::Chunk(_) if self.stopped_nodes.contains(&to) => {}
            GossipMessage::Chunk(chunk) => {
                self.report.sent_chunk_bytes += u64::from(config.get_chunk_length(chunk.payload.length, chunk.index));
                self.report.bulk_pairs.insert((from, to));
            }
            _ => self.report.control_message_count += 1,
        }
        true
    }

    /// Adds `output` to the report. Returns whether the cluster must carry it out.
    fn record_output(&mut self, config: &Config, node: NodeId, output: &Output) -> bool {
        match output {
            Output::Send { to, message: Message::Gossip(message) } => self.record_message(config, node, *to, message),
            Output::SetTimer { timer: Timer::Gossip(_), .. } => {
                self.report.timer_count += 1;
                true
            }
            Output::Report(Event::DuplicatesReceived { byte_count, .. }) => {
                self.report.reported_duplicate_bytes += u64::from(*byte_count);
                false
            }
            Output::Report(Event::PayloadReceived { .. }) | Output::Work(_) => false,
            output => panic!("node {node} produced the unexpected output {output:?}"),
        }
    }
}

pub struct GossipNode {
    pub gossip: PayloadGossip,
    pub state: Arc<Mutex<SharedState>>,
}

impl Node for GossipNode {
    fn handle_input(&mut self, context: &mut Context, input: Input) {
        let (state, config, node) = (&mut *self.state.lock().unwrap(), context.config, context.node);
        if let Some(Completion { payload, received_at }) = route_input(&mut self.gossip, state, context, input)
            && payload.slot == state.slot
        {
            assert!(
                self.gossip.get_payload(&payload).is_some(),
                "node {node} completed a payload that it does not hold"
            );
            state.report.completion_times.push(received_at - config.get_slot_start(state.slot));
        }
        context.outputs.retain(|output| state.record_output(config, node, output));
    }

    fn get_status(&self) -> Status {
        Status { buffered_item_count: self.gossip.get_buffered_item_count(), ..Status::default() }
    }
}

fn route_input(
    gossip: &mut PayloadGossip,
    state: &SharedState,
    context: &mut Context,
    input: Input,
) -> Option<Completion> {
    match input {
        Input::Start(_) => gossip.start(context),
        Input::Message { from, received_at, message: Message::Gossip(message) } => {
            return gossip.handle_message(context, from, received_at, message);
        }
        Input::Timer(BLOCK_TIMER) => {
            let (payload, builder) = state.payload.as_ref()?;
            return gossip.expect_payload(context, payload.id, *builder);
        }
        Input::Timer(PUBLICATION_TIMER) => gossip.publish(context, &state.payload.as_ref()?.0),
        Input::Timer(Timer::Gossip(timer)) => gossip.handle_timer(context, timer),
        Input::Timer(Timer::Deadline(slot)) => gossip.prune(context, slot - 1),
        input => panic!("node {} got the unexpected input {input:?}", context.node),
    }
    None
}
