//! Storage for pending events in which those that are due at about the same time share a memory page.
//!
//! With one free list, consecutive events are on different pages, and each misses the TLB when it is written and again
//! when it is read (`journal/decisions/virtual-engine-scale.md`).

use slotsim_machine::{EventKind, NO_INPUT, PendingEvent};
use slotsim_types::{ProtocolTime, prefetch_pointee};

/// 32 events of 128 bytes fill 4 KiB.
const PAGE_LENGTH: u32 = 32;

/// Events share pages if they are due in the same interval of 2^20 ns = 1 ms, modulo `INTERVAL_COUNT` intervals.
const INTERVAL_SHIFT: u32 = 20;
const INTERVAL_COUNT: usize = 2048;

#[derive(Clone, Copy, Default)]
struct Page {
    /// The events that have been inserted and not removed. The page is free when it is 0.
    live_count: u16,
    interval_index: u16,
}

pub struct EventSlab {
    events: Vec<PendingEvent>,
    pages: Vec<Page>,
    free_page_indices: Vec<u32>,
    /// For each interval, the index of its next event. A multiple of `PAGE_LENGTH` means that it needs a new page.
    next_indices: Box<[u32; INTERVAL_COUNT]>,
}

impl EventSlab {
    pub fn new() -> EventSlab {
        let next_indices = Box::new([0; INTERVAL_COUNT]);
        EventSlab { events: Vec::new(), pages: Vec::new(), free_page_indices: Vec::new(), next_indices }
    }

    /// Returns the index of an unused entry for an event that is due at `time`.
    #[inline(always)]
    pub fn allocate_entry(&mut self, time: ProtocolTime) -> u32 {
        let interval_index = (time.as_nanos() >> INTERVAL_SHIFT) as usize % INTERVAL_COUNT;
        let mut index = self.next_indices[interval_index];
        if index.is_multiple_of(PAGE_LENGTH) {
            index = self.open_page(interval_index);
        }
        self.next_indices[interval_index] = index + 1;
        self.pages[(index / PAGE_LENGTH) as usize].live_count += 1;
        prefetch_pointee(self.events.as_ptr().wrapping_add(index as usize + 2));
        index
    }

    /// Returns the index of the first entry of a free page.
    fn open_page(&mut self, interval_index: usize) -> u32 {
        let page_index = self.free_page_indices.pop().unwrap_or_else(|| {
            self.events.extend((0..PAGE_LENGTH).map(|_| PendingEvent { input: NO_INPUT, kind: EventKind::Fault }));
            self.pages.push(Page::default());
            self.pages.len() as u32 - 1
        });
        self.pages[page_index as usize].interval_index = interval_index as u16;
        page_index * PAGE_LENGTH
    }

    /// Frees entry `index`, which keeps its contents until the next allocation.
    #[inline(always)]
    pub fn free_entry(&mut self, index: u32) {
        let page_index = index / PAGE_LENGTH;
        let page = &mut self.pages[page_index as usize];
        page.live_count -= 1;
        if page.live_count == 0 {
            let next_index = &mut self.next_indices[usize::from(page.interval_index)];
            if *next_index / PAGE_LENGTH == page_index {
                *next_index = 0;
            }
            self.free_page_indices.push(page_index);
        }
    }

    #[inline(always)]
    pub fn get_entry(&self, index: u32) -> &PendingEvent {
        &self.events[index as usize]
    }

    #[inline(always)]
    pub fn get_entry_mut(&mut self, index: u32) -> &mut PendingEvent {
        &mut self.events[index as usize]
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use slotsim_types::{Nanos, derive_index};
    use std::collections::BTreeSet;

    #[test]
    fn never_allocates_a_live_entry_and_reuses_pages() {
        let (mut slab, mut live_indices) = (EventSlab::new(), BTreeSet::new());
        for step in 0..100_000 {
            let draw = |stream, bound| derive_index(1, stream, &[step], bound);
            if live_indices.len() <= draw("operation", 200) {
                let time = (step as Nanos / 500 + draw("delay", 4) as Nanos) << INTERVAL_SHIFT;
                assert!(live_indices.insert(slab.allocate_entry(ProtocolTime::from_nanos(time))), "step {step}");
            } else {
                let index = *live_indices.iter().nth(draw("index", live_indices.len())).unwrap();
                live_indices.remove(&index);
                slab.free_entry(index);
            }
        }
        assert!(slab.pages.len() <= 200, "{} pages", slab.pages.len());
    }
}
