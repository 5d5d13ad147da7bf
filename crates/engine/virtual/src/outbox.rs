//! The messages on their way from one partition to another.

use crate::{event::PendingEvent, schedule::is_copy};
use slotsim_prefetch::{CACHE_LINE_BYTES, prefetch_bytes, prefetch_line_for_write};
use slotsim_types::Message;

/// The processor's own prefetcher follows a longer outbox.
const MAX_PREFETCHED_BYTES: usize = 1024;

/// The recipient only reads an outbox, so that its memory and the reference counts in it stay in the sender's cache.
#[derive(Default)]
pub struct Outbox {
    /// `value_index` is an index into `messages`.
    events: Vec<PendingEvent>,
    messages: Vec<Message>,
}

impl Outbox {
    pub fn is_empty(&self) -> bool {
        self.events.is_empty()
    }

    #[inline]
    pub fn push(&mut self, event: PendingEvent, message: &Message) {
        if !self.messages.last().is_some_and(|last| is_copy(last, message)) {
            self.messages.push(message.clone());
        }
        self.events.push(PendingEvent { value_index: self.messages.len() as u32 - 1, ..event });
        self.prefetch_free_entries();
    }

    pub fn clear(&mut self) {
        self.events.clear();
        self.messages.clear();
        self.prefetch_free_entries();
    }

    pub fn iter(&self) -> impl Iterator<Item = (&PendingEvent, &Message)> {
        self.events.iter().map(|event| (event, &self.messages[event.value_index as usize]))
    }

    /// Starts taking the memory of the next entries from the core that has read it.
    #[inline(always)]
    fn prefetch_free_entries(&mut self) {
        prefetch_spare_capacity(&mut self.events, 2);
        prefetch_spare_capacity(&mut self.messages, 4);
    }

    /// Starts loading the first entries, which another core has written.
    pub fn prefetch_entries(&self) {
        prefetch_bytes(self.events.as_ptr(), size_of_val(&self.events[..]).min(MAX_PREFETCHED_BYTES));
        prefetch_bytes(self.messages.as_ptr(), size_of_val(&self.messages[..]).min(MAX_PREFETCHED_BYTES));
    }
}

#[inline(always)]
fn prefetch_spare_capacity<T>(vector: &mut Vec<T>, line_count: usize) {
    let spare = vector.spare_capacity_mut();
    for offset in (0..size_of_val(spare)).step_by(CACHE_LINE_BYTES).take(line_count) {
        prefetch_line_for_write(spare.as_ptr().wrapping_byte_add(offset));
    }
}
