//! P5: finding the payloads that are lost. A requester counts the answers itself, because a rebuilder may lie.

use super::{Batch, backlog::MAX_SEGMENT_COUNT, send_message};
use slotsim_state::Saveable;
use slotsim_types::{Bitmap, Context, InventoryQuery, NodeId, RepairMessage, SegmentState, Slot};

/// Every validator may run a scan at once, so each asks only this many others in a slot.
const WAVE_SIZE: u32 = 256;
/// How often a silent validator is asked. Answers never outlive their scan: a validator may repair its shard
/// afterwards, and old answers would add up to a loss that never existed.
const PASS_COUNT: u32 = 3;

/// The inventories of all validators, for [`MAX_SEGMENT_COUNT`] single slots.
#[derive(Saveable)]
pub struct LossScan {
    query: InventoryQuery,
    /// Validators visited so far, over all passes.
    visit_count: u32,
    respondents: Bitmap,
    /// For each slot, the respondents that lack its shard.
    non_holders: Vec<Bitmap>,
}

impl LossScan {
    /// Starts a scan of slots that include `batch`.
    pub fn start(context: &mut Context, batch: Batch) -> LossScan {
        let slot = batch.get_slots().start;
        let query = InventoryQuery {
            id: context.config.get_time_counter(context.now),
            first_slot: slot - slot.0 % u64::from(MAX_SEGMENT_COUNT),
            segment_slot_count: 1,
            segment_count: MAX_SEGMENT_COUNT,
        };
        let non_holders = vec![Bitmap::default(); MAX_SEGMENT_COUNT as usize];
        let mut scan = LossScan { query, visit_count: 0, respondents: Bitmap::default(), non_holders };
        scan.send_wave(context);
        scan
    }

    /// Asks the next validators. Returns false if the scan has ended.
    pub fn send_wave(&mut self, context: &mut Context) -> bool {
        let validator_count = context.config.validator_count;
        if self.visit_count >= PASS_COUNT * validator_count || self.respondents.len() == validator_count as usize {
            return false;
        }
        let wave_end = self.visit_count + WAVE_SIZE.min(validator_count);
        for visit in std::mem::replace(&mut self.visit_count, wave_end)..wave_end {
            let validator = NodeId((context.node.0 + visit) % validator_count);
            if !self.respondents.contains(validator) {
                send_message(context, validator, RepairMessage::InventoryRequest(self.query));
            }
        }
        true
    }

    /// Returns the slots whose payloads this answer shows to be lost.
    pub fn add_inventory(
        &mut self,
        context: &Context,
        from: NodeId,
        query: &InventoryQuery,
        segments: &[SegmentState],
    ) -> Vec<Slot> {
        let mut lost_slots = Vec::new();
        if *query == self.query && self.respondents.insert(from) {
            for ((non_holders, &state), offset) in self.non_holders.iter_mut().zip(segments).zip(0..) {
                if state == SegmentState::Incomplete && context.config.can_rebuild_without(non_holders) {
                    non_holders.insert(from);
                    if !context.config.can_rebuild_without(non_holders) {
                        lost_slots.push(query.first_slot + offset);
                    }
                }
            }
        }
        lost_slots
    }
}
