//! The clients' retrievals that whole shards have not completed in time.
//!
//! A slow link drops a large shard, or queues it behind pushed chunks. These retrievals therefore request small parts, which
//! overtake chunks. All of them share one window, which follows the round-trip time, so that few parts wait in queues.

use super::scheduler::ShardScheduler;
use slotsim_state::Saveable;
use slotsim_types::{
    Bitmap, Blob, Config, Context, Fragment, MAX_CHUNK_BYTES, Message, Nanos, NodeId, NodeTime, PayloadId,
    RETRIEVAL_PART_BYTES, ShardPart,
};
use std::collections::{BTreeMap, BTreeSet, VecDeque};

const MIN_WINDOW_BYTES: usize = 4 * RETRIEVAL_PART_BYTES;
/// The window can grow to this, or to the largest payload divided by `PAYLOAD_WINDOW_DIVISOR` if that is more.
const MAX_WINDOW_BYTES: usize = 32 * RETRIEVAL_PART_BYTES;
const PAYLOAD_WINDOW_DIVISOR: usize = 4;
/// The window grows while a response waits in queues for at most the delay bound divided by this.
const QUEUE_DELAY_DIVISOR: Nanos = 6;
/// At the smallest window, a part waits in the downlink behind at most this many such windows, even if the window has just shrunk.
const MAX_QUEUED_WINDOW_COUNT: usize = 4;
/// A holder that has sent parts is replaced after this many timeouts without another. One that has sent none, after one.
const MAX_TIMEOUT_COUNT: Nanos = 4;
const MAX_TIMEOUT_SLOTS: Nanos = 2;
/// A holder counts as congested while its responses take longer than a slot divided by this.
const CONGESTION_DIVISOR: Nanos = 4;
/// A congested holder gets enough requests to send its shard by this age of the retrieval, at its shortest round trip.
const TARGET_AGE_SLOTS: Nanos = 6;
/// The parts underuse a downlink if they arrive at less than its rate divided by this.
const UNDERUSE_DIVISOR: Nanos = 4;

#[derive(Clone, Copy, Saveable)]
struct PartRequest {
    sent_at: NodeTime,
    /// Its response does not show the round-trip time, because it may answer the earlier request.
    is_repeated: bool,
}

/// The transfer of one validator's shard.
#[derive(Saveable)]
struct Transfer {
    part_count: u32,
    /// The wire size of a part.
    part_bytes: usize,
    /// The parts from this index on have never been requested.
    next_index: u32,
    /// The requests in the window, by the index of their part.
    requests: BTreeMap<u32, PartRequest>,
    /// The requests that have timed out.
    expired_requests: BTreeMap<u32, PartRequest>,
    parts: BTreeMap<u32, ShardPart>,
    /// The time of the latest part, or of the first request since this holder's turn came.
    last_active_at: NodeTime,
    /// The time and the index of the latest request that was answered at its first attempt. An earlier one has probably been lost.
    last_answered: Option<(NodeTime, u32)>,
    /// Nothing has arrived for a timeout. The parts may only be queued at the holder, so one at a time is requested again.
    is_probing: bool,
    /// No part has arrived yet, or the latest exceeded the time of [`CONGESTION_DIVISOR`].
    may_be_congested: bool,
    min_round_trip_time: Option<Nanos>,
}

impl Transfer {
    fn new(context: &Context, payload: PayloadId, holder: NodeId) -> Transfer {
        let shard = Fragment { payload, index: holder.0, data: Blob::default() };
        let part_count = shard.get_retrieval_part_count(context.config);
        Transfer {
            part_count,
            part_bytes: ShardPart { part_index: 0, part_count, fragment: shard }.get_wire_size(context.config),
            next_index: 0,
            requests: BTreeMap::new(),
            expired_requests: BTreeMap::new(),
            parts: BTreeMap::new(),
            last_active_at: context.now,
            last_answered: None,
            is_probing: false,
            may_be_congested: true,
            min_round_trip_time: None,
        }
    }

    fn is_retrying(&self) -> bool {
        !self.expired_requests.is_empty() || self.requests.values().any(|request| request.is_repeated)
    }

    /// Returns whether any request has timed out. One that waits behind arriving parts has not.
    fn expire_requests(&mut self, context: &Context, timeout: Nanos) -> bool {
        let is_silent = context.has_timed_out(self.last_active_at, timeout);
        let is_expired = |&index: &u32, request: &mut PartRequest| {
            context.has_timed_out(request.sent_at, timeout)
                && (is_silent || Some((request.sent_at, index)) < self.last_answered)
        };
        let expired_count = self.expired_requests.len();
        self.expired_requests.extend(self.requests.extract_if(.., is_expired));
        let has_timeout = self.expired_requests.len() > expired_count;
        self.is_probing |= has_timeout && is_silent;
        has_timeout
    }

    /// Returns the limit on outstanding requests while the holder may be congested. Many nodes may share its slow uplink, so
    /// the limit keeps its queue short and gives older retrievals a larger share. A long round trip alone must not cause a timeout.
    fn get_congested_request_limit(&self, age_slots: Nanos, slot_duration: Nanos) -> usize {
        let missing_count = Nanos::from(self.part_count) - self.parts.len() as Nanos;
        let remaining_time = (TARGET_AGE_SLOTS - age_slots).max(1) * slot_duration;
        let required_count = missing_count * self.min_round_trip_time.unwrap_or(0) / remaining_time;
        age_slots.max(required_count).max(1) as usize
    }

    /// Adds a request to the window and returns its part, unless every missing part has one or the holder's limit is reached.
    fn start_request(&mut self, now: NodeTime, congested_request_limit: usize) -> Option<u32> {
        let request_count = self.requests.len();
        if (self.is_probing && request_count > 0) || (self.may_be_congested && request_count >= congested_request_limit)
        {
            return None;
        }
        let expired_index = self.expired_requests.pop_first().map(|(index, _)| index);
        let index = expired_index.or((self.next_index < self.part_count).then_some(self.next_index))?;
        self.next_index = self.next_index.max(index + 1);
        self.requests.insert(index, PartRequest { sent_at: now, is_repeated: expired_index.is_some() });
        Some(index)
    }
}

#[derive(Saveable)]
struct OverdueRetrieval {
    payload: PayloadId,
    /// As many holders are asked, from the front, as shards are missing.
    holders: VecDeque<NodeId>,
    transfers: BTreeMap<NodeId, Transfer>,
    started_at: NodeTime,
    /// It will time out unless the downlink recovers, so it gets only the window that the others leave.
    is_deferred: bool,
    last_part_at: Option<NodeTime>,
}

impl OverdueRetrieval {
    /// Returns a lower bound on the bytes that must still arrive, given the shards of `holders`.
    fn count_missing_bytes(&self, config: &Config, holders: &Bitmap) -> u64 {
        let length = self.payload.length;
        let shard_bytes = holders.iter().map(|holder| u64::from(config.get_validator_shard_length(length, holder)));
        let part_bytes = self.transfers.values().map(|transfer| (transfer.parts.len() * transfer.part_bytes) as u64);
        u64::from(length).saturating_sub(shard_bytes.chain(part_bytes).sum())
    }

    fn has_recent_part(&self, context: &Context, timeout: Nanos) -> bool {
        self.last_part_at.is_some_and(|received_at| !context.has_timed_out(received_at, timeout))
    }

    /// Frees the window of the requests that have timed out, replaces silent holders, and returns whether there was a timeout.
    fn expire_requests(&mut self, context: &Context, timeout: Nanos) -> bool {
        let (mut has_timeout, mut silent_holders) = (false, BTreeSet::new());
        for (&holder, transfer) in &mut self.transfers {
            if transfer.expire_requests(context, timeout) {
                has_timeout = true;
                let timeout_count = if transfer.parts.is_empty() { 1 } else { MAX_TIMEOUT_COUNT };
                if context.has_timed_out(transfer.last_active_at, timeout_count * timeout) {
                    silent_holders.insert(holder);
                }
            }
        }
        self.holders.make_contiguous().sort_by_key(|holder| silent_holders.contains(holder));
        has_timeout
    }

    /// Sends requests to the first `holder_count` holders in turn, until `free_bytes` is used up. One with a
    /// request that has timed out does not count, so the next holder is asked as well.
    fn send_requests(&mut self, context: &mut Context, holder_count: usize, free_bytes: &mut usize) {
        let payload = self.payload;
        let slot_duration = context.config.timing.slot_duration;
        let age_slots = (context.now - self.started_at) / slot_duration;
        for max_request_count in 1.. {
            let mut has_more_parts = false;
            let mut reliable_count = 0;
            for &holder in &self.holders {
                if *free_bytes == 0 || reliable_count == holder_count {
                    break;
                }
                let transfer = self.transfers.entry(holder).or_insert_with(|| Transfer::new(context, payload, holder));
                reliable_count += usize::from(!transfer.is_retrying());
                let congested_request_limit = transfer.get_congested_request_limit(age_slots, slot_duration);
                if transfer.requests.len() >= max_request_count {
                    has_more_parts = true;
                } else if let Some(part_index) = transfer.start_request(context.now, congested_request_limit) {
                    context.send(holder, Message::RetrievalPartRequest { payload, part_index });
                    (*free_bytes, has_more_parts) = (free_bytes.saturating_sub(transfer.part_bytes), true);
                }
            }
            if !has_more_parts {
                return;
            }
        }
    }
}

/// It exists only while a retrieval is overdue.
#[derive(Saveable)]
pub struct OverdueRetrievals {
    /// The first gets the window first. They are in the order of their deadlines, except that one without responses goes last.
    retrievals: Vec<OverdueRetrieval>,
    window_bytes: usize,
    /// Of all holders.
    min_round_trip_time: Nanos,
    /// Of each holder that has sent a part.
    min_round_trip_times: BTreeMap<NodeId, Nanos>,
    timeout: Nanos,
    /// The start of the current measurement of the parts' rate, and the bytes that have arrived since.
    measurement: (NodeTime, u64),
    /// The latest measurement found that the parts underuse the downlink. Round trips or holders limit them then.
    pub is_downlink_underused: bool,
    /// The id of the only timer that counts.
    pub timer_id: u64,
}

impl OverdueRetrievals {
    pub fn new(context: &Context) -> Box<OverdueRetrievals> {
        let timing = &context.config.timing;
        Box::new(OverdueRetrievals {
            retrievals: Vec::new(),
            window_bytes: MIN_WINDOW_BYTES,
            min_round_trip_time: Nanos::MAX,
            min_round_trip_times: BTreeMap::new(),
            timeout: timing.round_to_tick(timing.slot_duration / 6),
            measurement: (context.now, 0),
            is_downlink_underused: false,
            timer_id: 0,
        })
    }

    pub fn is_empty(&self) -> bool {
        self.retrievals.is_empty()
    }

    pub fn add_retrieval(&mut self, now: NodeTime, payload: PayloadId, holders: VecDeque<NodeId>) {
        if self.retrievals.iter().all(|retrieval| retrieval.payload != payload) {
            self.retrievals.push(OverdueRetrieval {
                payload,
                holders,
                transfers: BTreeMap::new(),
                started_at: now,
                is_deferred: false,
                last_part_at: None,
            });
        }
    }

    /// Call when a further client requests `payload`. If the earlier clients cannot be served in time, the new deadline is the last.
    pub fn renew_retrieval(&mut self, payload: &PayloadId) {
        self.retrievals.sort_by_key(|retrieval| retrieval.is_deferred && retrieval.payload == *payload);
    }

    pub fn retain_retrievals(&mut self, is_needed: impl Fn(&PayloadId) -> bool) {
        self.retrievals.retain(|retrieval| is_needed(&retrieval.payload));
    }

    /// Returns the payloads whose parts are arriving, and those that wait for one of them.
    pub fn list_progressing(&self, context: &Context) -> Vec<PayloadId> {
        let retrievals = self.retrievals.iter().skip_while(|it| !it.has_recent_part(context, self.timeout));
        retrievals.map(|retrieval| retrieval.payload).collect()
    }

    /// Returns the time until the next call of [`Self::expire_requests`].
    pub fn get_timer_delay(&self, context: &Context) -> Nanos {
        context.config.timing.round_to_tick(self.timeout.min(context.config.timing.slot_duration / 2) / 2)
    }

    pub fn expire_requests(&mut self, context: &Context) {
        let timeout = self.timeout;
        let is_stalled = |it: &mut OverdueRetrieval| {
            it.expire_requests(context, timeout) && !it.has_recent_part(context, MAX_TIMEOUT_COUNT * timeout)
        };
        let stalled: Vec<_> = self.retrievals.extract_if(.., is_stalled).collect();
        if !stalled.is_empty() {
            // The round trip may have become longer than the timeout.
            self.timeout = (2 * timeout).min(context.config.timing.slot_duration).max(timeout);
        }
        self.retrievals.extend(stalled);
    }

    /// Ends a measurement of the parts' rate that has lasted a slot. `slot_capacity` is that of a saturated downlink, in bytes.
    pub fn update_utilization(&mut self, context: &Context, slot_capacity: Option<u64>) {
        let ((started_at, byte_count), slot_duration) = (self.measurement, context.config.timing.slot_duration);
        if context.has_timed_out(started_at, slot_duration) {
            let busy_time = match slot_capacity {
                Some(capacity) => {
                    (u128::from(byte_count) * slot_duration as u128 / u128::from(capacity.max(1))) as Nanos
                }
                None => context.config.get_download_time(context.node, byte_count as usize),
            };
            // Without any part, the downlink may be dropping them or their requests.
            self.is_downlink_underused = byte_count > 0 && busy_time < (context.now - started_at) / UNDERUSE_DIVISOR;
            self.measurement = (context.now, 0);
        }
    }

    /// Fills the window. `scheduler` has the shards that have arrived, whole or in parts.
    /// `get_capacity` returns the bytes that a saturated downlink can carry until the retrieval of a payload times out.
    pub fn send_requests(
        &mut self,
        context: &mut Context,
        scheduler: &ShardScheduler,
        get_capacity: impl Fn(&PayloadId) -> Option<u64>,
    ) {
        let transfers = self.retrievals.iter().flat_map(|retrieval| retrieval.transfers.values());
        let used_bytes = transfers.map(|transfer| transfer.requests.len() * transfer.part_bytes).sum();
        let mut free_bytes = self.window_bytes.saturating_sub(used_bytes);
        let (mut scheduled_bytes, mut deferred) = (0, Vec::new());
        for retrieval in &mut self.retrievals {
            let Some((holders, missing_count)) = scheduler.find_progress(context.config, &retrieval.payload) else {
                continue;
            };
            retrieval.holders.retain(|&holder| !holders.contains(holder));
            retrieval.transfers.retain(|&holder, _| !holders.contains(holder));
            let total_bytes = scheduled_bytes + retrieval.count_missing_bytes(context.config, holders);
            retrieval.is_deferred = get_capacity(&retrieval.payload).is_some_and(|capacity| total_bytes > capacity);
            if retrieval.is_deferred {
                deferred.push((retrieval, missing_count));
            } else {
                scheduled_bytes = total_bytes;
                retrieval.send_requests(context, missing_count, &mut free_bytes);
            }
        }
        for (retrieval, missing_count) in deferred {
            retrieval.send_requests(context, missing_count, &mut free_bytes);
        }
    }

    /// Returns the unverified shard that `part` completes. Its holder is not asked again.
    /// `slot_capacity` is that of a saturated downlink, in bytes.
    pub fn add_part(
        &mut self,
        context: &Context,
        from: NodeId,
        part: ShardPart,
        slot_capacity: Option<u64>,
    ) -> Option<Fragment> {
        let ShardPart { part_index, fragment: Fragment { payload, ref data, .. }, .. } = part;
        let retrieval = self.retrievals.iter_mut().find(|retrieval| retrieval.payload == payload)?;
        let transfer = retrieval.transfers.get_mut(&from).filter(|_| data.0.len() <= MAX_CHUNK_BYTES as usize)?;
        if transfer.parts.contains_key(&part_index) {
            // Both a request and its repetition were answered, so the first response was only queued.
            self.timeout = (2 * self.timeout).min(MAX_TIMEOUT_SLOTS * context.config.timing.slot_duration);
            return None;
        }
        let request =
            transfer.requests.remove(&part_index).or_else(|| transfer.expired_requests.remove(&part_index))?;
        transfer.parts.insert(part_index, part);
        self.measurement.1 += transfer.part_bytes as u64;
        if std::mem::take(&mut transfer.is_probing) {
            transfer.requests.append(&mut transfer.expired_requests);
        }
        if !request.is_repeated {
            let round_trip_time = context.now - request.sent_at;
            transfer.may_be_congested = round_trip_time > context.config.timing.slot_duration / CONGESTION_DIVISOR;
            if round_trip_time > 0 {
                transfer.min_round_trip_time =
                    Some(round_trip_time.min(transfer.min_round_trip_time.unwrap_or(Nanos::MAX)));
            }
            transfer.last_answered = transfer.last_answered.max(Some((request.sent_at, part_index)));
        }
        (transfer.last_active_at, retrieval.last_part_at) = (context.now, Some(context.now));
        let (part_bytes, mut shard) = (transfer.part_bytes, None);
        if transfer.parts.len() == transfer.part_count as usize {
            shard = Some(Fragment { payload, index: from.0, data: ShardPart::join_data(transfer.parts.values()) });
            retrieval.transfers.remove(&from);
            retrieval.holders.retain(|&holder| holder != from);
        }
        if !request.is_repeated && context.now >= request.sent_at {
            // Without a saturated downlink the queue may be at a holder, and the node also requests whole shards.
            if let Some(slot_capacity) = slot_capacity {
                self.expire_min_round_trips(context.config, from, context.now - request.sent_at, slot_capacity);
            }
            self.record_round_trip(context, from, context.now - request.sent_at, part_bytes);
        }
        shard
    }

    /// Forgets the shortest round trips if `round_trip_time` shows that the paths have become slower. The window would
    /// otherwise take their delay for a queue, and stay at its minimum.
    fn expire_min_round_trips(&mut self, config: &Config, holder: NodeId, round_trip_time: Nanos, slot_capacity: u64) {
        let Some(base_time) = self.min_round_trip_times.get(&holder) else { return };
        let max_queue_bytes = (MAX_QUEUED_WINDOW_COUNT * MIN_WINDOW_BYTES) as Nanos;
        let max_queue_time =
            max_queue_bytes.saturating_mul(config.timing.slot_duration) / slot_capacity.max(1) as Nanos;
        let threshold = max_queue_time.max(config.get_delay_bound() / QUEUE_DELAY_DIVISOR);
        if self.window_bytes == MIN_WINDOW_BYTES && round_trip_time - base_time > threshold {
            self.min_round_trip_time = Nanos::MAX;
            self.min_round_trip_times.clear();
            let transfers = self.retrievals.iter_mut().flat_map(|retrieval| retrieval.transfers.values_mut());
            transfers.for_each(|transfer| transfer.min_round_trip_time = None);
        }
    }

    fn record_round_trip(&mut self, context: &Context, holder: NodeId, round_trip_time: Nanos, part_bytes: usize) {
        let (config, timing) = (context.config, &context.config.timing);
        self.min_round_trip_time = self.min_round_trip_time.min(round_trip_time);
        // The first round trip to a holder may include a queue, and no distance adds more than `relay_timeout`.
        let base_time = self.min_round_trip_times.entry(holder).or_insert(Nanos::MAX);
        *base_time = round_trip_time.min(*base_time).min(self.min_round_trip_time + timing.relay_timeout);
        let has_queue = round_trip_time - *base_time > config.get_delay_bound() / QUEUE_DELAY_DIVISOR;
        let window_bytes = if has_queue { self.window_bytes - part_bytes } else { self.window_bytes + part_bytes };
        let max_window_bytes = MAX_WINDOW_BYTES.max(config.max_payload_bytes as usize / PAYLOAD_WINDOW_DIVISOR);
        self.window_bytes = window_bytes.clamp(MIN_WINDOW_BYTES, max_window_bytes);
        // Holders differ in their round trips, so the timeout falls slowly.
        let timeout = (2 * round_trip_time + timing.relay_timeout).max(timing.round_to_tick(self.timeout * 7 / 8));
        self.timeout = timeout.min(MAX_TIMEOUT_SLOTS * timing.slot_duration);
    }
}
