//! P4 and P5: restoring the shards that validators lack. `journal/decisions/repair.md` describes the design.
//!
//! A validator has three roles. As a *requester* it asks for the shards that it lacks, one batch of slots at a time. As
//! a *rebuilder* it decodes a batch and sends shards to every validator that lacks them. As a *holder* it answers
//! inventory queries and supplies its own shards.

mod backlog;
mod collection;
mod loss;
mod priority;
mod rebuilder;
mod requester;
mod window;

use crate::follower::Follower;
use backlog::Backlog;
use rebuilder::Rebuilder;
use requester::Requester;
use slotsim_state::Saveable;
use slotsim_types::{
    BackgroundJob, BackgroundResult, Context, Fragment, Message, NodeId, Output, PayloadId, RepairMessage, Slot,
};

/// One inventory query and one request to each holder cover this many slots. A `u8` has a bit for each.
const BATCH_SLOT_COUNT: u64 = u8::BITS as u64;

/// Further requests for shards are dropped, and their rebuilders ask other holders.
const MAX_PENDING_READS: usize = 64;

/// The index of [`BATCH_SLOT_COUNT`] consecutive slots.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Saveable)]
struct Batch(u64);

impl Batch {
    fn from_slot(slot: Slot) -> Batch {
        Batch(slot.0 / BATCH_SLOT_COUNT)
    }

    fn get_slots(self) -> std::ops::Range<Slot> {
        let first_slot = Slot(self.0 * BATCH_SLOT_COUNT);
        first_slot..first_slot + BATCH_SLOT_COUNT
    }
}

fn send_message(context: &mut Context, to: NodeId, message: RepairMessage) {
    context.send(to, Message::Repair(message));
}

/// Returns whether `payloads` are within the size limit, and in increasing slots of one batch.
fn is_valid_batch(context: &Context, payloads: &[PayloadId]) -> bool {
    let get_batch = |payload: &PayloadId| Batch::from_slot(payload.slot);
    payloads.first().is_some_and(|first| payloads.iter().all(|payload| get_batch(payload) == get_batch(first)))
        && payloads.is_sorted_by(|left, right| left.slot < right.slot)
        && payloads.iter().all(|payload| payload.length <= context.config.max_payload_bytes)
}

#[derive(Default, Saveable)]
pub struct Repair {
    /// `None` while this validator has all of its shards.
    requester: Option<Box<Requester>>,
    rebuilder: Rebuilder,
    pending_read_count: usize,
}

impl Repair {
    fn get_backlog(&self) -> Option<&Backlog> {
        self.requester.as_ref().map(|requester| &requester.backlog)
    }

    /// Returns the number of unexpired shards that are not durable, those of lost payloads included.
    pub fn get_missing_shard_count(&self) -> usize {
        self.get_backlog().map_or(0, Backlog::len)
    }

    /// P5: returns whether the disk has every unexpired shard, except those of lost payloads.
    pub fn is_complete(&self) -> bool {
        self.get_backlog().is_none_or(Backlog::is_complete)
    }

    pub fn get_buffered_item_count(&self) -> usize {
        self.rebuilder.get_collection_count()
    }

    /// Returns a repaired shard that is not on the disk yet.
    pub fn find_unstored_shard(&self, payload: &PayloadId) -> Option<&Fragment> {
        self.get_backlog()?.find_unstored_shard(payload)
    }

    /// Notes that this validator lacks its shard of the proven `payload`.
    pub fn add_missing_shard(&mut self, payload: PayloadId) {
        self.requester.get_or_insert_default().add_payload(payload);
    }

    /// Notes that the disk has the shard of `payload` after all.
    pub fn remove_missing_shard(&mut self, context: &Context, payload: &PayloadId) {
        self.requester.iter_mut().for_each(|requester| requester.remove_payload(context, payload));
    }

    /// Stores this validator's verified `shard` if it is missing, and returns whether it was.
    pub fn add_shard(&mut self, context: &mut Context, follower: &Follower, shard: &Fragment) -> bool {
        self.requester.as_mut().is_some_and(|requester| requester.add_shard(context, follower, shard))
    }

    pub fn handle_message(
        &mut self,
        context: &mut Context,
        follower: &mut Follower,
        from: NodeId,
        message: RepairMessage,
    ) {
        if !context.config.is_validator(from) {
            return;
        }
        match message {
            RepairMessage::Request(payloads) if is_valid_batch(context, &payloads) => {
                self.rebuilder.handle_request(context, &mut follower.payloads, from, payloads)
            }
            RepairMessage::ShardRequest(payloads) if is_valid_batch(context, &payloads) => {
                self.serve_shards(context, from, payloads)
            }
            RepairMessage::Request(_) | RepairMessage::ShardRequest(_) => {}
            // The validator routes these to its snapshots and its retrievals.
            RepairMessage::SnapshotPartRequest { .. } | RepairMessage::SnapshotPart(_) => {}
            RepairMessage::InventoryRequest(query) => {
                let known_slots = follower.get_custody_start(context.config)..follower.chain.get_visible_tip_slot();
                if let Some(segments) = backlog::list_segment_states(self.get_backlog(), known_slots, &query) {
                    send_message(context, from, RepairMessage::Inventory { query, segments });
                }
            }
            RepairMessage::Inventory { query, segments } if segments.len() != query.segment_count as usize => {}
            RepairMessage::Inventory { query, segments } => {
                self.rebuilder.handle_inventory(context, from, &query, &segments);
                if let Some(requester) = &mut self.requester {
                    requester.handle_inventory(context, from, &query, &segments);
                }
            }
            RepairMessage::Status { slot, status } => {
                if let Some(requester) = &mut self.requester {
                    requester.handle_status(context, from, Batch::from_slot(slot), status);
                }
            }
            RepairMessage::Shard(shard) => {
                if shard.index == from.0 {
                    self.rebuilder.handle_shard(context, &shard);
                }
                if let Some(requester) = self.requester.as_mut().filter(|_| shard.index == context.node.0) {
                    requester.handle_shard(context, follower, from, &shard);
                }
            }
        }
    }

    fn serve_shards(&mut self, context: &mut Context, peer: NodeId, mut payloads: Vec<PayloadId>) {
        payloads.retain(|payload| {
            let shard = self.find_unstored_shard(payload);
            shard.inspect(|&shard| send_message(context, peer, RepairMessage::Shard(shard.clone()))).is_none()
        });
        if !payloads.is_empty() && self.pending_read_count < MAX_PENDING_READS {
            self.pending_read_count += 1;
            context.outputs.push(Output::Background(BackgroundJob::ReadShards { peer, payloads }));
        }
    }

    pub fn handle_background_result(&mut self, context: &mut Context, follower: &Follower, result: BackgroundResult) {
        match result {
            BackgroundResult::ShardsRead { peer, shards } => {
                self.pending_read_count -= 1;
                shards.into_iter().for_each(|shard| send_message(context, peer, RepairMessage::Shard(shard)));
            }
            BackgroundResult::Rebuilt { payload, shards } => {
                self.rebuilder.distribute_shards(context, &payload, shards)
            }
            BackgroundResult::ShardsStored(shards) => {
                let requester = self.requester.as_mut().expect("a backlog keeps its shards until they are stored");
                requester.backlog.handle_stored_shards(context, &shards);
                requester.store_shards_if_due(context, follower);
            }
        }
    }

    pub fn handle_collection_timer(&mut self, context: &mut Context, collection_id: u64) {
        self.rebuilder.handle_timer(context, collection_id);
    }

    pub fn handle_request_timer(&mut self, context: &mut Context) {
        self.requester.iter_mut().for_each(|requester| requester.retry_expired_requests(context));
    }

    pub fn handle_deadline(&mut self, context: &mut Context, follower: &Follower) {
        self.rebuilder.prune(context.get_slot());
        if let Some(requester) = &mut self.requester {
            requester.handle_deadline(context, follower);
        }
        self.requester.take_if(|requester| requester.backlog.len() == 0);
    }

    #[inline]
    pub fn advance(&mut self, context: &mut Context, follower: &Follower) {
        if let Some(requester) = &mut self.requester {
            requester.start_round_if_idle(context, follower);
        }
    }
}
