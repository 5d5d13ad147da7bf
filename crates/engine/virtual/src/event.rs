//! Pending events and their order.

use slotsim_types::{NodeId, ProtocolTime, StateParts};

/// Something that will happen to one node. A node's events are ordered by `time`, then by `order`, which is unique and
/// does not depend on the partitioning.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct PendingEvent {
    pub time: ProtocolTime,
    pub order: u64,
    /// The index of the node in its partition.
    pub node_index: u32,
    /// The index of the message, timer or result in its pool of the [`crate::schedule::Schedule`], or in an outbox.
    pub value_index: u32,
    /// The sender of a message, or the [`crate::machine::Machine::incarnation`] that awaits a completion.
    pub origin: u32,
    pub kind: EventKind,
    pub state_parts: StateParts,
}

const _: () = assert!(size_of::<PendingEvent>() == 32);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum EventKind {
    /// The last bit of a message reaches the node's downlink.
    Arrival,
    /// A message leaves a congested downlink, or the node sent it to itself.
    Delivery,
    /// A message leaves a fair downlink, on which the next connection's turn starts.
    FairDelivery,
    /// This and the next two are completions, which are discarded if the node has stopped since they were scheduled.
    Timer,
    Flush,
    /// A read, a proof or a background job ends.
    Result,
    /// A socket of the node can send its next flight.
    UplinkTurn,
    /// The first start of the node.
    Start,
    /// The node's next fault action.
    Fault,
    /// A client requests a payload from the node.
    ClientRequest,
}

impl PendingEvent {
    /// Returns an event without a value or an origin.
    #[inline(always)]
    pub fn new(time: ProtocolTime, order: u64, node_index: u32, kind: EventKind) -> PendingEvent {
        PendingEvent { time, order, node_index, value_index: 0, origin: 0, kind, state_parts: StateParts::empty() }
    }

    #[inline(always)]
    pub fn get_sender(&self) -> NodeId {
        NodeId(self.origin)
    }

    /// Returns `(time, order)` as one integer, which compares without branches.
    #[inline(always)]
    pub fn get_rank(&self) -> i128 {
        i128::from(self.time.as_nanos()) << 64 | i128::from(self.order)
    }

    /// Returns whether both events belong to one node, which handles this one first.
    #[inline(always)]
    pub fn precedes(&self, other: &PendingEvent) -> bool {
        (self.node_index == other.node_index) & (self.get_rank() < other.get_rank())
    }
}

/// The order of simultaneous events of one node. Within a class the seed decides.
#[derive(Clone, Copy)]
pub enum EventClass {
    Fault,
    /// Before completions, so that a message which arrives at a deadline precedes its timer (O1).
    Message,
    Completion,
}

impl EventClass {
    #[inline]
    pub fn get_order(self, random_bits: u64) -> u64 {
        (self as u64) << 62 | random_bits >> 2
    }
}
