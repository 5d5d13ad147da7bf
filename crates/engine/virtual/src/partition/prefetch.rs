//! Hides cache misses by loading the state of the next visits in stages, each of which reads what the one before loaded.

use super::Partition;
use crate::bucket::Visit;
use slotsim_prefetch::prefetch_value;
use slotsim_types::PrefetchStage;

/// The visits that each stage loads together. A prefetch that misses the TLB stalls the processor, and the page walks
/// of a batch overlap.
pub const BATCH_LENGTH: usize = 4;

/// A node takes about 5 kB, so fewer nodes stay in a core's own cache, and prefetching them only costs time.
pub const MIN_NODE_COUNT: usize = 160;

impl Partition<'_> {
    /// Call before the batch that starts with visit `visit_index` of the current bucket.
    #[inline(never)]
    pub(super) fn prefetch_batches(&self, visit_index: usize) {
        let bucket = &self.schedule.queue.current;
        let visits = bucket.get_visits();
        // The first batch of a bucket also loads the batches that no earlier one could.
        let get_batch = |batch_distance: usize| {
            let start = visit_index + batch_distance * BATCH_LENGTH;
            &visits[if visit_index == 0 { 0 } else { start.min(visits.len()) }..visits.len().min(start + BATCH_LENGTH)]
        };
        get_batch(3).iter().for_each(|visit| prefetch_value(&self.machines[visit.node_index as usize]));
        self.schedule.prefetch_messages(bucket.get_events(get_batch(2)));
        self.prefetch_nodes(get_batch(2), PrefetchStage::Fields);
        self.prefetch_nodes(get_batch(1), PrefetchStage::Buffers);
    }

    #[inline(always)]
    fn prefetch_nodes(&self, visits: &[Visit], stage: PrefetchStage) {
        for &Visit { node_index, state_parts, .. } in visits {
            let machine = &self.machines[node_index as usize];
            machine.disk.prefetch_state(state_parts, stage);
            if let Some(process) = &machine.process {
                process.prefetch_state(state_parts, stage);
            }
        }
    }
}
