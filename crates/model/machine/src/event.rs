//! What can happen to a machine, and the order of simultaneous events.

use slotsim_state::Saveable;
use slotsim_types::{Input, NodeId, Priority, ProtocolTime};

/// Something that will happen to one node. It is laid out as the handler takes it, in two cache lines, because
/// repacking a message on the way costs more than most handlers.
#[derive(Saveable)]
#[repr(C, align(64))]
pub struct PendingEvent {
    /// [`NO_INPUT`] if `kind` needs none. A message's `received_at` is set on delivery.
    pub input: Input,
    pub kind: EventKind,
}

const _: () = assert!(size_of::<PendingEvent>() <= 128, "PendingEvent exceeds 128 bytes: box the new variant of Input");

/// Fills the `input` of events that have none. It owns no memory.
pub const NO_INPUT: Input = Input::Flushed;

/// An event with an `incarnation` is discarded if the node has stopped since.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Saveable)]
pub enum EventKind {
    /// The last bit of a message reaches the node's downlink.
    Arrival { wire_size: u32, priority: Priority },
    /// A message leaves a fair downlink, on which the next connection's turn starts.
    FairDelivery { incarnation: u32 },
    /// A socket of the node can send its next flight.
    UplinkTurn { incarnation: u32 },
    /// A timer, flush, read or proof ends, a message leaves a congested downlink, or the node sent one to itself.
    Completion { incarnation: u32 },
    /// The node of a new [`crate::Machine`] starts.
    Start { is_restart: bool },
    /// The node's fault actions up to this time apply.
    Fault,
    /// The seeded retrieval with this index in its slot starts, if the slot has that many.
    RetrievalStart { index: u32 },
    /// The seeded retrievals that are overdue fail.
    RetrievalTimeout,
}

/// An event without an input, which an engine must queue for `node`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ScheduledEvent {
    pub node: NodeId,
    pub time: ProtocolTime,
    pub order: u64,
    pub kind: EventKind,
}

/// The order of simultaneous events of one node. Within a class the seed decides.
#[derive(Clone, Copy)]
pub enum EventClass {
    Fault,
    /// Before completions, so that a message which arrives at a deadline precedes its timer (O1).
    Message,
    Completion,
    Timeout,
}

impl EventClass {
    #[inline]
    pub fn get_order(self, random_bits: u64) -> u64 {
        (self as u64) << 62 | random_bits >> 2
    }
}

/// Overwrites a [`NO_INPUT`] without reading it.
#[inline(always)]
pub fn fill_input(target: &mut Input, input: Input) {
    std::mem::forget(std::mem::replace(target, input));
}
