//! Hides cache misses by loading the state of the next events in stages, each of which reads what the one before loaded.

use super::Partition;
use crate::queue::EventKey;
use slotsim_types::{Input, Message, PrefetchStage, prefetch_value};

/// The events that each stage loads together. A prefetch that misses the TLB stalls the processor, and the page walks
/// of a batch overlap.
const BATCH_LENGTH: usize = 8;

/// The events between the last stage and the handler, at least.
const MIN_DISTANCE: usize = 1;

/// A node takes about 5 kB, so fewer nodes stay in a core's own cache, and prefetching them only costs time.
const MIN_NODE_COUNT: usize = 160;

pub(super) const STAGE_COUNT: usize = 3;

impl Partition<'_> {
    /// Call after popping and counting an event.
    #[inline(always)]
    pub(super) fn prefetch_events(&mut self) {
        if self.machines.len() >= MIN_NODE_COUNT && self.prefetch_ends[0] <= self.event_count + MIN_DISTANCE as u64 {
            self.prefetch_batches();
        }
    }

    #[inline(never)]
    fn prefetch_batches(&mut self) {
        let keys = self.schedule.queue.peek_keys();
        let batches: [_; STAGE_COUNT] = std::array::from_fn(|index| {
            let end = keys.len().min(MIN_DISTANCE + (index + 1) * BATCH_LENGTH);
            let previous_end = std::mem::replace(&mut self.prefetch_ends[index], self.event_count + end as u64);
            &keys[end.min(previous_end.saturating_sub(self.event_count) as usize)..end]
        });
        batches[2].iter().for_each(|key| self.prefetch_event(key));
        batches[1].iter().for_each(|key| self.prefetch_node(key, PrefetchStage::Fields));
        batches[0].iter().for_each(|key| self.prefetch_node(key, PrefetchStage::Buffers));
    }

    #[inline(always)]
    fn prefetch_event(&self, key: &EventKey) {
        prefetch_value(&self.machines[key.node_index as usize]);
        prefetch_value(self.schedule.peek_event(key));
    }

    #[inline(always)]
    fn prefetch_node(&self, key: &EventKey, stage: PrefetchStage) {
        let (machine, input) = (&self.machines[key.node_index as usize], &self.schedule.peek_event(key).input);
        let Some(process) = &machine.process else { return };
        if stage == PrefetchStage::Fields {
            self.setup.topology.prefetch_link(machine.id);
        }
        match input {
            Input::Message { message: Message::Attestation(_), .. } => return,
            Input::Message { message: Message::Gossip(_), .. } | Input::Timer(slotsim_types::Timer::Gossip(_)) => {}
            _ => machine.disk.prefetch_state(stage, matches!(input, Input::Flushed)),
        }
        if stage == PrefetchStage::Fields && matches!(input, Input::Flushed) {
            self.collector.prefetch_node(machine.id);
        }
        process.prefetch_state(input, stage);
    }
}
