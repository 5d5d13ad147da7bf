//! Pending events, and the schedule that holds those of one partition.

use crate::{
    queue::{EventKey, EventQueue},
    slab::EventSlab,
};
use slotsim_types::{Input, Nanos, Priority, prefetch_bytes, prefetch_line_for_write};

/// Something that will happen to one node. It is laid out as the handler takes it, in two cache lines, because
/// repacking a message on the way cost more than most handlers (`journal/decisions/virtual-engine.md`).
#[repr(C, align(64))]
pub struct PendingEvent {
    /// [`NO_INPUT`] if `kind` needs none. A message's `received_at` is set on delivery.
    pub input: Input,
    pub kind: EventKind,
}

const _: () = assert!(size_of::<PendingEvent>() <= 128, "PendingEvent exceeds 128 bytes: box the new variant of Input");

/// Fills the `input` of free slab entries and of events that have none. It owns no memory.
pub const NO_INPUT: Input = Input::Flushed;

#[derive(Clone, Copy)]
pub enum EventKind {
    /// The last bit of a message reaches the node's downlink.
    Arrival { wire_size: u32, priority: Priority },
    /// A message leaves a congested downlink, or the node sent it to itself.
    Delivery,
    /// A message leaves a fair downlink, on which the next connection's turn starts.
    FairDelivery,
    /// A socket of the node can send its next flight.
    UplinkTurn,
    /// A timer, flush, read or proof ends. It is discarded unless the node is still in the same `incarnation`.
    Completion { incarnation: u32 },
    /// The first start of the node.
    Start,
    /// The node's next fault action.
    Fault,
    /// A client requests a payload from the node.
    ClientRequest,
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

/// The processor's own prefetcher follows a longer outbox.
const MAX_PREFETCHED_EVENT_COUNT: usize = 12;

/// The events on their way to another partition.
#[derive(Default)]
pub struct Outbox {
    /// `event_index` is an index into `events`.
    pub keys: Vec<EventKey>,
    pub events: Vec<PendingEvent>,
}

impl Outbox {
    /// Adds an event, and returns its `input` for the caller to fill.
    #[inline(always)]
    pub fn push(&mut self, time: Nanos, order: u64, node_index: u32, kind: EventKind) -> &mut Input {
        self.keys.push(EventKey { time, order, node_index, event_index: self.events.len() as u32 });
        self.prefetch_free_entry(1);
        &mut self.events.push_mut(PendingEvent { input: NO_INPUT, kind }).input
    }

    /// Starts taking the memory of the entry `distance` after the last from the core that has read it.
    #[inline(always)]
    pub fn prefetch_free_entry(&self, distance: usize) {
        let index = self.events.len() + distance;
        if index < self.events.capacity() {
            let event = self.events.as_ptr().wrapping_add(index);
            prefetch_line_for_write(event);
            prefetch_line_for_write(event.wrapping_byte_add(size_of::<PendingEvent>() / 2));
            prefetch_line_for_write(self.keys.as_ptr().wrapping_add(index));
        }
    }

    /// Starts loading the first events, which another core has written.
    pub fn prefetch_events(&self) {
        let event_count = self.events.len().min(MAX_PREFETCHED_EVENT_COUNT);
        prefetch_bytes(self.keys.as_ptr(), event_count * size_of::<EventKey>());
        prefetch_bytes(self.events.as_ptr(), event_count * size_of::<PendingEvent>());
    }
}

/// Events stay in a slab, and only their keys move through the queue.
pub struct Schedule {
    pub queue: EventQueue,
    slab: EventSlab,
}

impl Schedule {
    pub fn new(queue: EventQueue) -> Schedule {
        Schedule { queue, slab: EventSlab::new() }
    }

    /// Adds an event, and returns its `input` for the caller to fill with [`fill_input`].
    #[inline(always)]
    pub fn push(&mut self, time: Nanos, order: u64, node_index: u32, kind: EventKind) -> &mut Input {
        let event_index = self.slab.allocate_entry(time);
        self.queue.push(EventKey { time, order, node_index, event_index });
        let event = self.slab.get_entry_mut(event_index);
        event.kind = kind;
        &mut event.input
    }

    #[inline(always)]
    pub fn get_event(&mut self, key: &EventKey) -> &mut PendingEvent {
        self.slab.get_entry_mut(key.event_index)
    }

    #[inline(always)]
    pub fn peek_event(&self, key: &EventKey) -> &PendingEvent {
        self.slab.get_entry(key.event_index)
    }

    /// Frees the event of a popped key.
    #[inline(always)]
    pub fn take_input(&mut self, key: &EventKey) -> Input {
        self.slab.free_entry(key.event_index);
        std::mem::replace(&mut self.get_event(key).input, NO_INPUT)
    }
}

/// Overwrites a [`NO_INPUT`] without reading it.
#[inline(always)]
pub fn fill_input(target: &mut Input, input: Input) {
    std::mem::forget(std::mem::replace(target, input));
}
