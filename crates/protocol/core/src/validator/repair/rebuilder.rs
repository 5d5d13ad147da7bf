//! The rebuilds that peers have requested from this validator.

use super::collection::{CollectedPayload, Collection};
use super::send_message;
use crate::payloads::Payloads;
use slotsim_state::Saveable;
use slotsim_types::{
    BackgroundJob, Bitmap, Context, Fragment, InventoryQuery, NodeId, Output, PayloadId, RebuildJob, RebuildStatus,
    RepairMessage, SegmentState, Slot,
};

/// A request that would exceed a limit is refused, unless the rebuilder is idle.
const MAX_PAYLOAD_COUNT: usize = 512;
const MAX_PAYLOAD_BYTES: u64 = 64 << 20;
/// Gossip keeps a payload for this many slots after its own.
const RECENT_SLOT_COUNT: u64 = 2;

/// A payload that is being decoded, or whose shards may still be in flight.
#[derive(Saveable)]
struct Distribution {
    payload: PayloadId,
    recipients: Bitmap,
    /// The slot in which the shards were sent; `None` during decoding.
    sent_in: Option<Slot>,
}

#[derive(Default, Saveable)]
pub struct Rebuilder {
    collections: Vec<Collection>,
    distributions: Vec<Distribution>,
    started_collection_count: u64,
}

impl Rebuilder {
    pub fn get_collection_count(&self) -> usize {
        self.collections.len()
    }

    /// `requested` is a valid batch.
    pub fn handle_request(
        &mut self,
        context: &mut Context,
        payloads: &mut Payloads,
        peer: NodeId,
        mut requested: Vec<PayloadId>,
    ) {
        let slot = requested[0].slot;
        requested.retain(|payload| !self.serve_without_collection(context, payloads, peer, payload));
        let is_accepted = requested.is_empty() || self.start_collection(context, peer, requested);
        let status = if is_accepted { RebuildStatus::Started } else { RebuildStatus::Busy };
        send_message(context, peer, RepairMessage::Status { slot, status });
    }

    /// Returns whether `peer` gets its shard from an earlier request's rebuild, or from the whole payload.
    fn serve_without_collection(
        &mut self,
        context: &mut Context,
        payloads: &mut Payloads,
        peer: NodeId,
        payload: &PayloadId,
    ) -> bool {
        if payload.slot + RECENT_SLOT_COUNT >= context.get_slot()
            && let Some(shard) = payloads.derive_shard(context, payload, peer)
        {
            send_message(context, peer, RepairMessage::Shard(shard));
            return true;
        }
        self.distributions.iter().any(|it| it.payload == *payload && it.recipients.contains(peer))
            || self.collections.iter_mut().any(|collection| collection.add_requester(peer, payload))
    }

    /// Returns false if the rebuilder has no capacity.
    fn start_collection(&mut self, context: &mut Context, peer: NodeId, requested: Vec<PayloadId>) -> bool {
        let decoding = self.distributions.iter().filter(|it| it.sent_in.is_none()).map(|it| &it.payload);
        let (payload_count, byte_count) = (self.collections.iter().flat_map(Collection::iter_payloads))
            .chain(decoding)
            .chain(&requested)
            .fold((0, 0), |(count, bytes), payload| (count + 1, bytes + u64::from(payload.length)));
        let is_idle = payload_count == requested.len();
        let has_capacity = is_idle || (payload_count <= MAX_PAYLOAD_COUNT && byte_count <= MAX_PAYLOAD_BYTES);
        if has_capacity {
            self.started_collection_count += 1;
            self.collections.push(Collection::start(context, self.started_collection_count, peer, requested));
        }
        has_capacity
    }

    pub fn handle_inventory(
        &mut self,
        context: &mut Context,
        from: NodeId,
        query: &InventoryQuery,
        segments: &[SegmentState],
    ) {
        if let Some(index) = self.collections.iter().position(|collection| collection.get_query() == query) {
            self.collections[index].add_inventory(context, from, segments);
            self.advance_collection(context, index);
        }
    }

    /// Handles a holder's own `shard`.
    pub fn handle_shard(&mut self, context: &mut Context, shard: &Fragment) {
        let has_payload = |collection: &Collection| collection.iter_payloads().any(|payload| *payload == shard.payload);
        let Some(index) = self.collections.iter().position(has_payload) else { return };
        if let Some(CollectedPayload { shards, recipients }) = self.collections[index].add_shard(context, shard) {
            let job = RebuildJob { payload: shard.payload, shards, recipients: recipients.iter().collect() };
            context.outputs.push(Output::Background(BackgroundJob::Rebuild(job)));
            self.distributions.push(Distribution { payload: shard.payload, recipients, sent_in: None });
        }
        self.advance_collection(context, index);
    }

    pub fn handle_timer(&mut self, context: &mut Context, collection_id: u64) {
        if let Some(index) = self.collections.iter().position(|collection| collection.get_query().id == collection_id) {
            self.collections[index].handle_timer(context);
            self.advance_collection(context, index);
        }
    }

    fn advance_collection(&mut self, context: &mut Context, index: usize) {
        if !self.collections[index].advance(context) {
            self.collections.remove(index);
        }
    }

    pub fn distribute_shards(&mut self, context: &mut Context, payload: &PayloadId, shards: Vec<Fragment>) {
        let distribution = self.distributions.iter_mut().find(|it| it.payload == *payload && it.sent_in.is_none());
        distribution.expect("a rebuild job has a distribution").sent_in = Some(context.get_slot());
        shards.into_iter().for_each(|shard| send_message(context, NodeId(shard.index), RepairMessage::Shard(shard)));
    }

    /// Forgets the distributions whose shards were sent before `slot`.
    pub fn prune(&mut self, slot: Slot) {
        self.distributions.retain(|distribution| distribution.sent_in.is_none_or(|sent_in| sent_in == slot));
    }
}
