//! The pending events of one worker, and those on their way to another.

use crate::{
    queue::{EventKey, EventQueue},
    slab::EventSlab,
};
use slotsim_machine::{EventKind, NO_INPUT, PendingEvent};
use slotsim_types::{Input, ProtocolTime, prefetch_bytes, prefetch_line_for_write};

/// The processor's own prefetcher follows a longer outbox.
const MAX_PREFETCHED_EVENT_COUNT: usize = 12;

/// The events on their way to another worker.
#[derive(Default)]
pub struct Outbox {
    /// `event_index` is an index into `events`.
    pub keys: Vec<EventKey>,
    pub events: Vec<PendingEvent>,
}

impl Outbox {
    /// Adds an event, and returns its `input` for the caller to fill.
    #[inline(always)]
    pub fn push(&mut self, time: ProtocolTime, order: u64, node_index: u32, kind: EventKind) -> &mut Input {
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

    /// Adds an event, and returns its `input` for the caller to fill with [`slotsim_machine::fill_input`].
    #[inline(always)]
    pub fn push(&mut self, time: ProtocolTime, order: u64, node_index: u32, kind: EventKind) -> &mut Input {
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
