//! The order of repair: first the slots whose shards the most validators lack, and among equals the oldest.

use super::{BATCH_SLOT_COUNT, Batch, send_message};
use slotsim_spec::draws;
use slotsim_state::Saveable;
use slotsim_types::{Bitmap, Context, InventoryQuery, NodeId, RepairMessage, SegmentState, Slot};
use std::{cmp::Reverse, collections::BTreeSet, ops::RangeInclusive};

const SAMPLE_COUNT: usize = 16;
const SEGMENT_COUNT: u64 = 64;

/// The inventories of a sample of validators. All requesters use the same sample in a slot, so that they choose the same
/// batches and share the rebuilds.
#[derive(Saveable)]
pub struct PriorityScan {
    query: InventoryQuery,
    /// The sampled validators that have answered.
    respondents: Bitmap,
    /// For each segment, the respondents that do not have all of its shards.
    lacking_counts: [u8; SEGMENT_COUNT as usize],
}

impl PriorityScan {
    pub fn start(context: &mut Context, batches: RangeInclusive<Batch>) -> PriorityScan {
        let (first_batch, last_batch) = (batches.start().0, batches.end().0);
        // A power of two keeps the segments of requesters with slightly different backlogs equal.
        let segment_batch_count = (last_batch - first_batch + 1).div_ceil(SEGMENT_COUNT - 1).next_power_of_two();
        let query = InventoryQuery {
            id: context.get_slot().0,
            first_slot: Batch(first_batch - first_batch % segment_batch_count).get_slots().start,
            segment_slot_count: (segment_batch_count * BATCH_SLOT_COUNT).try_into().unwrap_or(1 << 31),
            segment_count: SEGMENT_COUNT as u32,
        };
        for validator in draw_sample(context, query.id).iter() {
            send_message(context, validator, RepairMessage::InventoryRequest(query));
        }
        PriorityScan { query, respondents: Bitmap::default(), lacking_counts: [0; _] }
    }

    pub fn add_inventory(
        &mut self,
        context: &Context,
        from: NodeId,
        query: &InventoryQuery,
        segments: &[SegmentState],
    ) {
        if *query == self.query && draw_sample(context, query.id).contains(from) && self.respondents.insert(from) {
            for (count, &state) in self.lacking_counts.iter_mut().zip(segments) {
                *count += u8::from(state != SegmentState::Complete);
            }
        }
    }

    /// Iterates over those of `batches` that the scan covers, the most endangered first.
    pub fn iter_by_priority<'a>(&self, batches: &'a BTreeSet<Batch>) -> impl Iterator<Item = Batch> + use<'a> {
        let mut indices: Vec<_> = (0..SEGMENT_COUNT).collect();
        indices.sort_by_key(|&index| Reverse(self.lacking_counts[index as usize]));
        let InventoryQuery { first_slot, segment_slot_count, .. } = self.query;
        let get_boundary = move |index| Batch::from_slot(first_slot + index * u64::from(segment_slot_count));
        indices.into_iter().flat_map(move |index| batches.range(get_boundary(index)..get_boundary(index + 1))).copied()
    }
}

fn draw_sample(context: &Context, query_id: u64) -> Bitmap {
    draws::iter_inventory_sources(context.config, Slot(query_id)).take(SAMPLE_COUNT).collect()
}
