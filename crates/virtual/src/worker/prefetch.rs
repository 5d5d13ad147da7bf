//! Hides cache misses by loading the state of the next visits in stages, each of which reads what the one before loaded.

use super::Worker;
use crate::queue::EventKey;
use slotsim_machine::{EventKind, Journal, PendingEvent};
use slotsim_types::{Announcement, Input, Message, PrefetchStage, Timer, prefetch_line, prefetch_value};

/// The visits that each stage loads together. A prefetch that misses the TLB stalls the processor, and the page walks
/// of a batch overlap.
const BATCH_LENGTH: usize = 4;

/// A node takes about 5 kB, so fewer nodes stay in a core's own cache, and prefetching them only costs time.
const MIN_NODE_COUNT: usize = 160;

impl Worker<'_> {
    /// Call at the start of each visit.
    #[inline(always)]
    pub(super) fn prefetch_visits(&self) {
        let visit_index = self.engine.schedule.queue.get_visits().get_started_count() - 1;
        if visit_index.is_multiple_of(BATCH_LENGTH) && self.machines.len() >= MIN_NODE_COUNT {
            self.prefetch_batches(visit_index);
        }
    }

    #[inline(never)]
    fn prefetch_batches(&self, visit_index: usize) {
        // The first visit of a bucket also loads the batches that no earlier one could.
        let get_keys = |batch_distance: usize| {
            let start = visit_index + batch_distance * BATCH_LENGTH;
            self.engine
                .schedule
                .queue
                .get_visits()
                .get_keys(if visit_index == 0 { 0 } else { start }..start + BATCH_LENGTH)
        };
        for key in get_keys(3) {
            prefetch_value(&self.machines[key.node_index as usize]);
            prefetch_value(self.engine.schedule.peek_event(key));
            prefetch_line(&self.engine.sent_counts[key.node_index as usize]);
        }
        self.prefetch_nodes(get_keys(2), PrefetchStage::Fields);
        self.prefetch_nodes(get_keys(1), PrefetchStage::Buffers);
    }

    #[inline(always)]
    fn prefetch_nodes(&self, keys: &[EventKey], stage: PrefetchStage) {
        let (mut gossip_node_index, mut sending_node_index) = (u32::MAX, u32::MAX);
        for key in keys {
            let (machine, PendingEvent { input, kind }) =
                (&self.machines[key.node_index as usize], self.engine.schedule.peek_event(key));
            match input {
                Input::Flushed if matches!(kind, EventKind::UplinkTurn { .. }) => {
                    if std::mem::replace(&mut sending_node_index, key.node_index) != key.node_index {
                        machine.prefetch_sockets(stage);
                    }
                    continue;
                }
                Input::Message { message: Message::Attestation(_), .. } => continue,
                Input::Message { message: Message::Gossip(_), .. } | Input::Timer(Timer::Gossip(_)) => {
                    if std::mem::replace(&mut gossip_node_index, key.node_index) == key.node_index {
                        continue;
                    }
                    // A node that has forwarded the previous payload forwards this one too.
                    machine.prefetch_connections(key.time - 2 * self.setup.model.config.timing.slot_duration, stage);
                }
                // The flush that a deadline or a prevote certificate starts mostly completes in the same visit.
                Input::Flushed
                | Input::Timer(Timer::Deadline(_))
                | Input::Message { message: Message::Announcement(Announcement::PrevoteCertificate(..)), .. } => {
                    prefetch_journal(&machine.disk.journal, stage);
                    machine.disk.contents.prefetch_state(stage);
                    self.engine.collector.prefetch_node(machine.id);
                }
                _ => prefetch_journal(&machine.disk.journal, stage),
            }
            if let Some(process) = &machine.process {
                process.prefetch_state(input, stage);
            }
        }
    }
}

#[inline(always)]
fn prefetch_journal(journal: &Journal, stage: PrefetchStage) {
    match stage {
        PrefetchStage::Fields => prefetch_value(journal),
        PrefetchStage::Buffers => journal.prefetch_buffers(),
    }
}
