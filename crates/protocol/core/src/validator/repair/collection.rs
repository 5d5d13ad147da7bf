//! The first part of a rebuild: asking every validator for its inventory of a batch, then enough holders for their shards.

use super::{BATCH_SLOT_COUNT, Batch, send_message};
use slotsim_state::Saveable;
use slotsim_types::{
    Bitmap, Context, Fragment, InventoryQuery, NodeId, PayloadId, RebuildStatus, RepairMessage, SegmentState, Timer,
};

/// The answers to one wave of queries, and the shards in flight, each fit in a socket buffer of 2 MiB.
const QUERY_WAVE_SIZE: u32 = 1024;
const MAX_REQUESTED_BYTES: usize = 3 << 19;
/// What a small datagram occupies in that buffer.
const MIN_SHARD_BYTES: usize = 2048;
/// Large shards use streams, which have their own flow control. This many may be in flight whatever their size.
const MIN_REQUESTED_SHARDS: usize = 4 * BATCH_SLOT_COUNT as usize;

/// Consecutive timeouts without progress after which a payload fails, if it has too few holders and otherwise.
/// Each is twice as long as the previous one.
const MAX_QUERY_TIMEOUTS: u32 = 3;
const MAX_SHARD_TIMEOUTS: u32 = 6;

/// One payload of the batch.
#[derive(Saveable)]
struct Item {
    payload: PayloadId,
    /// The validators that lack their shard.
    recipients: Bitmap,
    /// The respondents without and with their shard.
    non_holders: Bitmap,
    holders: Bitmap,
    /// Whether `holders` can rebuild the payload.
    is_available: bool,
    /// The fewest further shards with which a rebuild is possible.
    missing_count: usize,
    /// The index in `Collection::holders` of the next one to ask.
    holder_index: usize,
    /// Shards that are requested and have neither arrived nor timed out.
    requested_count: usize,
    /// The holders whose shard has arrived, valid or not.
    senders: Bitmap,
    shards: Vec<Fragment>,
}

impl Item {
    fn get_offset(&self) -> usize {
        (self.payload.slot.0 % BATCH_SLOT_COUNT) as usize
    }

    fn needs_request(&self) -> bool {
        self.is_available && self.requested_count < self.missing_count
    }
}

/// Verified shards that rebuild a payload, and the validators that lack theirs.
pub struct CollectedPayload {
    pub shards: Vec<Fragment>,
    pub recipients: Bitmap,
}

#[derive(Saveable)]
pub struct Collection {
    query: InventoryQuery,
    items: Vec<Item>,
    requesters: Bitmap,
    /// Validators visited with the query so far, over all passes.
    visit_count: u32,
    respondents: Bitmap,
    /// The respondents that hold a shard, nearest first, with a bit for each slot of the batch that they hold.
    holders: Vec<(NodeId, u8)>,
    /// Every validator has had time to answer, so the recipients are known.
    is_scan_complete: bool,
    has_progressed: bool,
    timeout_count: u32,
    failure: Option<RebuildStatus>,
}

impl Collection {
    /// `payloads` is a valid batch.
    pub fn start(context: &mut Context, id: u64, requester: NodeId, payloads: Vec<PayloadId>) -> Collection {
        let first_slot = Batch::from_slot(payloads[0].slot).get_slots().start;
        let create_item = |payload| Item {
            payload,
            recipients: [requester].into_iter().collect(),
            non_holders: Bitmap::default(),
            holders: Bitmap::default(),
            is_available: false,
            missing_count: context.config.count_missing_holders(&[]),
            holder_index: 0,
            requested_count: 0,
            senders: Bitmap::default(),
            shards: Vec::new(),
        };
        let mut collection = Collection {
            query: InventoryQuery { id, first_slot, segment_slot_count: 1, segment_count: BATCH_SLOT_COUNT as u32 },
            items: payloads.into_iter().map(create_item).collect(),
            requesters: [requester].into_iter().collect(),
            visit_count: 0,
            respondents: Bitmap::default(),
            holders: Vec::new(),
            is_scan_complete: false,
            has_progressed: false,
            timeout_count: 0,
            failure: None,
        };
        collection.send_queries(context);
        context.set_timer(context.now + context.config.timing.relay_timeout, Timer::RepairCollection(id));
        collection
    }

    pub fn get_query(&self) -> &InventoryQuery {
        &self.query
    }

    pub fn iter_payloads(&self) -> impl Iterator<Item = &PayloadId> {
        self.items.iter().map(|item| &item.payload)
    }

    /// Returns whether `payload` is being collected, in which case `peer` will get its shard.
    pub fn add_requester(&mut self, peer: NodeId, payload: &PayloadId) -> bool {
        let Some(item) = self.items.iter_mut().find(|item| item.payload == *payload) else { return false };
        item.recipients.insert(peer);
        self.requesters.insert(peer);
        true
    }

    fn send_queries(&mut self, context: &mut Context) {
        let validator_count = context.config.validator_count;
        let wave_end = self.visit_count + QUERY_WAVE_SIZE.min(validator_count);
        for visit in std::mem::replace(&mut self.visit_count, wave_end)..wave_end {
            let validator = NodeId((context.node.0 + visit) % validator_count);
            if !self.respondents.contains(validator) {
                send_message(context, validator, RepairMessage::InventoryRequest(self.query));
            }
        }
    }

    /// `segments` has an entry for each slot of the batch.
    pub fn add_inventory(&mut self, context: &Context, from: NodeId, segments: &[SegmentState]) {
        if !self.respondents.insert(from) {
            return;
        }
        let mut held_slots = 0;
        for item in &mut self.items {
            match segments[item.get_offset()] {
                SegmentState::Complete => {
                    item.holders.insert(from);
                    item.is_available = item.is_available || context.config.can_rebuild(&item.holders);
                    held_slots |= 1 << item.get_offset();
                }
                SegmentState::Incomplete => {
                    item.non_holders.insert(from);
                    item.recipients.insert(from);
                }
                SegmentState::Unknown => {}
            }
        }
        self.holders.extend((held_slots != 0).then_some((from, held_slots)));
        self.has_progressed = true;
        self.is_scan_complete |= self.respondents.len() == context.config.validator_count as usize;
        self.fail_items(RebuildStatus::Lost, |item| !context.config.can_rebuild_without(&item.non_holders));
    }

    /// Returns the payload's shards if the holder's own `shard` is the last one needed.
    pub fn add_shard(&mut self, context: &mut Context, shard: &Fragment) -> Option<CollectedPayload> {
        let index = self.items.iter().position(|item| item.payload == shard.payload)?;
        let item = &mut self.items[index];
        if item.senders.insert(NodeId(shard.index)) {
            self.has_progressed = true;
            item.requested_count = item.requested_count.saturating_sub(1);
            item.shards.extend(context.verify_shard(shard).then(|| shard.clone()));
            item.missing_count = context.config.count_missing_holders(&item.shards);
        }
        (item.missing_count == 0).then(|| {
            let Item { shards, recipients, .. } = self.items.remove(index);
            CollectedPayload { shards, recipients }
        })
    }

    pub fn handle_timer(&mut self, context: &mut Context) {
        let (config, has_progressed) = (context.config, std::mem::take(&mut self.has_progressed));
        if self.visit_count < config.validator_count {
            self.send_queries(context);
        } else if has_progressed {
            (self.is_scan_complete, self.timeout_count) = (true, 0);
        } else {
            self.handle_timeout(context);
        }
        self.request_shards(context);
        // Both the holder and this validator may have as many bytes queued for other rebuilds.
        let transfer_time = config.get_download_time(context.node, self.get_requested_bytes(context));
        let shard_lengths = self.items.iter().map(|item| u64::from(config.get_shard_length(item.payload.length)));
        let slow_start_time = config.get_slow_start_time(shard_lengths.max().unwrap_or(0));
        let timeout = (config.timing.relay_timeout + slow_start_time + 2 * transfer_time) << self.timeout_count;
        context.set_timer(context.now + timeout, Timer::RepairCollection(self.query.id));
    }

    /// Gives up on the outstanding answers, and asks again.
    fn handle_timeout(&mut self, context: &mut Context) {
        let timeout_count = self.timeout_count + 1;
        (self.is_scan_complete, self.timeout_count) = (true, timeout_count);
        self.fail_items(RebuildStatus::Unavailable, |item| {
            timeout_count >= if item.is_available { MAX_SHARD_TIMEOUTS } else { MAX_QUERY_TIMEOUTS }
        });
        let mut lacks_holders = false;
        for item in &mut self.items {
            item.requested_count = 0;
            if !item.is_available || item.holder_index == self.holders.len() {
                (lacks_holders, item.holder_index) = (true, 0);
            }
        }
        if lacks_holders {
            self.send_queries(context);
        }
    }

    fn fail_items(&mut self, status: RebuildStatus, is_failed: impl Fn(&Item) -> bool) {
        if self.items.extract_if(.., |item| is_failed(item)).count() > 0 && self.failure != Some(RebuildStatus::Lost) {
            self.failure = Some(status);
        }
    }

    /// Requests the shards that the limits allow. Returns false, after reporting any failure, if no payload is left.
    pub fn advance(&mut self, context: &mut Context) -> bool {
        self.request_shards(context);
        if let Some(status) = self.failure.filter(|_| self.items.is_empty()) {
            for requester in self.requesters.iter() {
                send_message(context, requester, RepairMessage::Status { slot: self.query.first_slot, status });
            }
        }
        !self.items.is_empty()
    }

    fn get_requested_bytes(&self, context: &Context) -> usize {
        let get_shard_bytes = |item: &Item| context.config.get_shard_length(item.payload.length) as usize;
        self.items.iter().map(|item| item.requested_count * get_shard_bytes(item).max(MIN_SHARD_BYTES)).sum()
    }

    /// Asks the next holders, each for all of its needed shards at once.
    fn request_shards(&mut self, context: &mut Context) {
        while self.is_scan_complete
            && let Some(index) =
                self.items.iter().filter(|item| item.needs_request()).map(|item| item.holder_index).min()
            && let Some(&(holder, held_slots)) = self.holders.get(index)
            && (self.items.iter().map(|item| item.requested_count).sum::<usize>() < MIN_REQUESTED_SHARDS
                || self.get_requested_bytes(context) < MAX_REQUESTED_BYTES)
        {
            let mut payloads = Vec::new();
            for item in self.items.iter_mut().filter(|item| item.needs_request() && item.holder_index == index) {
                item.holder_index += 1;
                if held_slots >> item.get_offset() & 1 == 1 && !item.senders.contains(holder) {
                    item.requested_count += 1;
                    payloads.push(item.payload);
                }
            }
            if !payloads.is_empty() {
                send_message(context, holder, RepairMessage::ShardRequest(payloads));
            }
        }
    }
}
