//! The payloads that a node holds, and the retrieval of those that it or a peer needs.
//!
//! Every node asks the same sequence of validators for a given payload, so that one rebuild serves all of them. A node
//! rebuilds the payload itself when it comes up in that sequence or when none of the others answers, and always for a client.

mod cache;
mod download;
mod overdue;
mod rebuild;
pub mod scheduler;
mod snapshot_rebuild;

use crate::flow_control::FlowControl;
use cache::PayloadCache;
use download::Download;
use overdue::OverdueRetrievals;
use rebuild::{RebuildPriority, Rebuilds};
use scheduler::{CollectionResult, RequestPolicy, ShardResponse};
use slotsim_gossip::PayloadGossip;
use slotsim_spec::draws;
use slotsim_state::Saveable;
use slotsim_types::{
    Bitmap, Context, EncodedPayload, Expiry, Fragment, Message, Nanos, NodeId, NodeTime, Output, Payload, PayloadId,
    PayloadPart, RetrievalError, ShardPart, Slot, Timer,
};
use snapshot_rebuild::SnapshotRebuild;
use std::{collections::VecDeque, sync::Arc};

/// Bounds the memory of retrievals, each of which buffers up to one payload. Further requests fail at once.
const MAX_RETRIEVALS: usize = 16;
/// The part of that bound that peers' requests may use.
const MAX_RETRIEVALS_FOR_PEERS: usize = 8;
/// Retrievals that clients have started have their own bound, so that they cannot displace the others.
const MAX_CLIENT_RETRIEVALS: usize = 40;
/// A client's retrieval fails at the first observation deadline that is this many slots after its latest request.
const CLIENT_TIMEOUT_SLOTS: u32 = 8;
/// After this many observation deadlines, a client's retrieval takes precedence over gossip on a congested downlink.
const CLIENT_PRECEDENCE_SLOTS: u32 = 2;
/// A client's retrieval is overdue after a slot divided by this, or at once on a saturated downlink.
const OVERDUE_DIVISOR: Nanos = 3;

/// Who waits for a retrieval.
#[derive(Clone, Copy, PartialEq, Eq, Saveable)]
pub enum Requester {
    /// This node's validator or builder.
    Local(PayloadPart),
    Client,
    Peer(NodeId, PayloadPart),
}

/// The answer to a [`Requester::Local`].
#[derive(Saveable)]
pub enum RetrievalResult {
    Shard(Fragment),
    /// The payload can be taken with [`Payloads::get_payload`].
    Payload,
    Failed,
}

#[derive(Saveable)]
enum Stage {
    Download(Download),
    /// The scheduler has a collection for the payload.
    Rebuild,
    Snapshot(SnapshotRebuild),
}

#[derive(Saveable)]
struct Retrieval {
    payload: PayloadId,
    requesters: Vec<Requester>,
    stage: Stage,
    /// The id of the only timer that counts.
    timer_id: u64,
    /// The observation deadlines since a client's latest request; `None` if no client waits.
    client_age_slots: Option<u32>,
}

impl Retrieval {
    fn new(payload: PayloadId, requester: Requester, stage: Stage) -> Retrieval {
        let client_age_slots = (requester == Requester::Client).then_some(0);
        Retrieval { payload, requesters: vec![requester], stage, timer_id: 0, client_age_slots }
    }

    /// Returns whether a requester remains.
    fn remove_client(&mut self) -> bool {
        self.client_age_slots = None;
        self.requesters.retain(|requester| *requester != Requester::Client);
        !self.requesters.is_empty()
    }
}

#[derive(Saveable)]
pub struct Payloads {
    pub gossip: PayloadGossip,
    pub flow_control: FlowControl,
    pub results: VecDeque<RetrievalResult>,
    cache: PayloadCache,
    retrievals: Vec<Retrieval>,
    rebuilds: Option<Box<Rebuilds>>,
    overdue: Option<Box<OverdueRetrievals>>,
    /// The certified snapshots that this node may retrieve. They are coded like payloads.
    snapshots: Vec<PayloadId>,
    timer_count: u64,
    /// From the latest acknowledged request to its acknowledgement.
    round_trip_time: Nanos,
    /// The nodes whose acknowledged upload to this builder timed out in the previous slot, and in this one. A further
    /// request would only lengthen the backlog of their connection.
    slow_sources: [Bitmap; 2],
    /// When the ages of clients' requests last increased.
    aged_at: Option<NodeTime>,
}

impl Payloads {
    pub fn new(gossip: PayloadGossip) -> Payloads {
        Payloads {
            gossip,
            results: VecDeque::new(),
            cache: PayloadCache::default(),
            retrievals: Vec::new(),
            rebuilds: None,
            overdue: None,
            flow_control: FlowControl::default(),
            snapshots: Vec::new(),
            timer_count: 0,
            round_trip_time: 0,
            slow_sources: Default::default(),
            aged_at: None,
        }
    }

    pub fn get_payload(&self, id: &PayloadId) -> Option<Payload> {
        self.cache.get_payload(id).or_else(|| self.gossip.get_payload(id))
    }

    /// Returns the shard of `validator` if this node has the whole payload (P2).
    pub fn derive_shard(&mut self, context: &mut Context, id: &PayloadId, validator: NodeId) -> Option<Fragment> {
        if self.cache.get_encoded(id).is_none() {
            let encoded = context.encode_payload(&self.get_payload(id)?)?;
            self.insert_encoded(context, encoded);
        }
        Some(self.cache.get_encoded(id)?.get_shard(validator))
    }

    pub fn insert_encoded(&mut self, context: &Context, encoded: Arc<dyn EncodedPayload>) {
        self.cache.insert(context.get_slot(), encoded.get_payload(), Some(encoded));
    }

    /// Frees the cache entry of a payload that is no longer needed, so that it displaces none that is.
    pub fn evict_payload(&mut self, id: &PayloadId) {
        self.cache.remove(id);
    }

    /// Lets the cache hold `entry_count` more payloads than usual.
    pub fn reserve_cache_entries(&mut self, entry_count: usize) {
        self.cache.reserved_count = entry_count;
    }

    /// Names the certified snapshots that may be retrieved, and ends the retrievals of those that were named before.
    pub fn set_snapshots(&mut self, context: &mut Context, snapshots: &[PayloadId]) {
        if self.snapshots != snapshots {
            let previous_snapshots = std::mem::replace(&mut self.snapshots, snapshots.to_vec());
            for snapshot in previous_snapshots.iter().filter(|snapshot| !snapshots.contains(snapshot)) {
                self.finish_retrieval(context, snapshot);
            }
            // A peer may have requested a snapshot before this node knew its certificate.
            for snapshot in snapshots {
                if let Some(index) = self.find_retrieval_index(snapshot)
                    && matches!(self.retrievals[index].stage, Stage::Rebuild)
                {
                    self.end_collection(snapshot);
                    self.start_rebuild(context, index);
                }
            }
        }
    }

    pub fn get_buffered_item_count(&self) -> usize {
        self.gossip.get_buffered_item_count() + self.cache.len() + self.retrievals.len()
    }

    /// Forgets old payloads except `head_payload`, whose outcome is still open, and fails clients' expired requests.
    pub fn prune(&mut self, context: &mut Context, slot: Slot, head_payload: &PayloadId) {
        if head_payload.slot < slot - 1
            && let Some(payload) = self.gossip.get_payload(head_payload)
        {
            self.cache.insert(slot, payload, None);
        }
        self.cache.prune(slot, head_payload);
        self.gossip.prune(context, slot - 1);
        self.slow_sources = [std::mem::take(&mut self.slow_sources[1]), Bitmap::default()];
        self.expire_client_requests(context);
        self.flow_control.handle_deadline(context);
        self.update_reservation(context);
        // Without requests, gossip gets none of the duplicates by which it detects the backlog.
        if self.flow_control.is_reserved() {
            self.gossip.extend_backoff(context);
        }
        self.update_policies(context);
        self.rebuilds.take_if(|rebuilds| rebuilds.scheduler.is_idle());
    }

    fn expire_client_requests(&mut self, context: &mut Context) {
        // Clock steps add deadlines. On a clock that is before genesis, each step adds one to every later slot.
        let min_interval = context.config.timing.slot_duration * 7 / 8;
        if self.aged_at.is_some_and(|aged_at| !context.has_timed_out(aged_at, min_interval)) {
            return;
        }
        self.aged_at = Some(context.now);
        let mut expired_payloads = Vec::new();
        self.retrievals.retain_mut(|retrieval| {
            retrieval.client_age_slots = retrieval.client_age_slots.map(|age_slots| age_slots + 1);
            let is_expired = retrieval.client_age_slots > Some(CLIENT_TIMEOUT_SLOTS);
            expired_payloads.extend(is_expired.then_some(retrieval.payload));
            !is_expired || retrieval.remove_client()
        });
        for payload in expired_payloads {
            if self.find_retrieval_index(&payload).is_none() {
                self.end_collection(&payload);
            }
            self.answer_requester(context, payload, Requester::Client, RetrievalError::Timeout);
        }
    }

    /// Reserves a congested downlink for the clients' retrievals that have precedence, and releases it when they have ended.
    /// A reservation leaves them only their parts, so it also ends while those underuse the downlink.
    fn update_reservation(&mut self, context: &mut Context) {
        let has_precedence = |retrieval: &Retrieval| retrieval.client_age_slots >= Some(CLIENT_PRECEDENCE_SLOTS);
        // The reservation itself removes the signs of congestion.
        let is_congested = self.flow_control.is_reserved()
            || self.flow_control.is_saturated(context)
            || self.gossip.is_congested(context);
        let is_needed = self.retrievals.iter().any(has_precedence);
        let is_underused = self.overdue.as_ref().is_some_and(|overdue| overdue.is_downlink_underused);
        self.flow_control.set_reserved(context, is_congested && is_needed && !is_underused);
    }

    /// Sets the timer at which the rebuild `index`, for which a client has begun to wait, is overdue.
    fn set_overdue_timer(&mut self, context: &mut Context, index: usize) {
        let timing = &context.config.timing;
        let is_saturated = self.flow_control.is_saturated(context);
        let timeout = if is_saturated { 0 } else { timing.round_to_tick(timing.slot_duration / OVERDUE_DIVISOR) };
        self.retrievals[index].timer_id = start_timer(context, &mut self.timer_count, timeout);
    }

    fn start_overdue_retrieval(&mut self, context: &mut Context, payload: PayloadId) {
        let node = context.node;
        if context.config.is_validator(node) {
            context.send(node, Message::ShardRequest(payload));
        }
        let holders = iter_holders(context, &payload).filter(|&holder| holder != node).collect();
        let is_first = self.overdue.is_none();
        let overdue = self.overdue.get_or_insert_with(|| OverdueRetrievals::new(context));
        overdue.add_retrieval(context.now, payload, holders);
        if is_first {
            overdue.timer_id = start_timer(context, &mut self.timer_count, overdue.get_timer_delay(context));
        }
        self.request_parts(context);
    }

    /// Forgets the overdue retrievals for which no client waits any longer, and continues the others.
    fn request_parts(&mut self, context: &mut Context) {
        let Some(overdue) = &mut self.overdue else { return };
        overdue.retain_retrievals(|payload| has_client(&self.retrievals, payload));
        let (slot_capacity, slot_duration) =
            (self.flow_control.get_slot_capacity(context), context.config.timing.slot_duration);
        overdue.update_utilization(context, slot_capacity);
        let elapsed_time = self.aged_at.map_or(0, |aged_at| (context.now - aged_at).clamp(0, slot_duration));
        let get_capacity = |payload: &PayloadId| {
            let age_slots = self.retrievals.iter().find(|retrieval| retrieval.payload == *payload)?.client_age_slots?;
            let remaining_time = Nanos::from(CLIENT_TIMEOUT_SLOTS + 1 - age_slots) * slot_duration - elapsed_time;
            Some((u128::from(slot_capacity?) * remaining_time as u128 / slot_duration as u128) as u64)
        };
        self.rebuilds.iter().for_each(|rebuilds| overdue.send_requests(context, &rebuilds.scheduler, get_capacity));
        self.overdue.take_if(|overdue| overdue.is_empty());
        self.update_reservation(context);
    }

    pub fn handle_retrieval_part(&mut self, context: &mut Context, from: NodeId, part: ShardPart) {
        let slot_capacity = self.flow_control.get_slot_capacity(context);
        if let Some(shard) = self.overdue.as_mut().and_then(|it| it.add_part(context, from, part, slot_capacity)) {
            self.handle_shard(context, from, &shard);
        }
        self.request_parts(context);
    }

    pub fn has_slow_source(&self) -> bool {
        self.slow_sources.iter().any(|sources| !sources.is_empty())
    }

    /// Ends the retrieval of `payload` if only this node's builder waits for it.
    pub fn cancel_local_request(&mut self, payload: &PayloadId) {
        if let Some(index) = self.find_retrieval_index(payload)
            && self.retrievals[index].requesters == [Requester::Local(PayloadPart::Whole)]
        {
            self.retrievals.remove(index);
            self.end_collection(payload);
        }
    }

    /// Obtains this validator's shard of `payload` from `sources` or a rebuilder, even if it could derive it. A third
    /// of the validators may need their shards at once, and one encoding serves them all.
    pub fn retrieve_shard_in_background(&mut self, context: &mut Context, payload: PayloadId, sources: &[NodeId]) {
        let requester = Requester::Local(PayloadPart::Shard);
        if self.find_retrieval_index(&payload).is_some()
            || self.cache.get_encoded(&payload).is_some()
            || !self.can_start_retrieval(requester)
        {
            self.retrieve(context, payload, requester, &[]);
        } else {
            self.start_retrieval(context, payload, requester, sources);
        }
    }

    /// A6: rebuilds `payload` without a rebuilder and in one round of requests, to save hops.
    pub fn rebuild_from_every_validator(&mut self, context: &mut Context, payload: PayloadId) {
        if self.get_payload(&payload).is_some() || self.find_retrieval_index(&payload).is_some() {
            return;
        }
        self.retrievals.push(Retrieval::new(payload, Requester::Local(PayloadPart::Whole), Stage::Rebuild));
        self.start_collection(context, payload, RebuildPriority::Early.create_policy(context, &payload, false));
    }

    /// Obtains `payload` for `requester`, asking the nodes in `sources` first.
    pub fn retrieve(&mut self, context: &mut Context, payload: PayloadId, requester: Requester, sources: &[NodeId]) {
        let is_held = self.get_payload(&payload).is_some();
        let Some(index) = self.find_retrieval_index(&payload) else {
            if is_held || !self.can_start_retrieval(requester) {
                return self.answer_requester(context, payload, requester, RetrievalError::Overloaded);
            }
            return self.start_retrieval(context, payload, requester, sources);
        };
        let Retrieval { requesters, stage, client_age_slots, .. } = &mut self.retrievals[index];
        if requester == Requester::Client {
            *client_age_slots = Some(0);
            self.overdue.iter_mut().for_each(|overdue| overdue.renew_retrieval(&payload));
        }
        let is_new = !requesters.contains(&requester);
        requesters.extend(is_new.then_some(requester));
        if is_held {
            return self.finish_retrieval(context, &payload);
        }
        let Stage::Download(download) = stage else {
            if requester == Requester::Client && is_new && matches!(stage, Stage::Rebuild) {
                self.set_overdue_timer(context, index);
            }
            return self.update_policies(context);
        };
        match requester {
            // A peer that asks has chosen this node as the one that rebuilds.
            Requester::Peer(..) | Requester::Client => self.start_rebuild(context, index),
            // V3 cannot wait for a retrieval in the background.
            Requester::Local(PayloadPart::Shard) if download.part == PayloadPart::Shard && !sources.is_empty() => {
                *download = Download::new(PayloadPart::Shard, sources);
                self.advance_retrieval(context, index);
            }
            Requester::Local(PayloadPart::Shard) => {}
            _ if download.part == PayloadPart::Shard => *download = Download::new(PayloadPart::Whole, sources),
            _ => {}
        }
    }

    fn can_start_retrieval(&self, requester: Requester) -> bool {
        let client_count = self.retrievals.iter().filter(|other| other.requesters[0] == Requester::Client).count();
        match requester {
            Requester::Client => {
                self.retrievals.iter().filter(|other| other.client_age_slots.is_some()).count() < MAX_CLIENT_RETRIEVALS
            }
            Requester::Local(_) => self.retrievals.len() - client_count < MAX_RETRIEVALS,
            Requester::Peer(..) => self.retrievals.len() - client_count < MAX_RETRIEVALS_FOR_PEERS,
        }
    }

    fn start_retrieval(&mut self, context: &mut Context, payload: PayloadId, requester: Requester, sources: &[NodeId]) {
        let index = self.retrievals.len();
        match requester {
            Requester::Local(part)
                if !self.snapshots.contains(&payload) || !overloads_rebuilder(context, &payload, part) =>
            {
                let download = Download::new(part, sources);
                let delay = download.get_start_delay(context, &payload);
                self.retrievals.push(Retrieval::new(payload, requester, Stage::Download(download)));
                match delay {
                    0 => self.advance_retrieval(context, index),
                    _ => self.set_timer(context, index, delay),
                }
            }
            _ => {
                self.retrievals.push(Retrieval::new(payload, requester, Stage::Rebuild));
                self.start_rebuild(context, index);
            }
        }
    }

    /// Makes retrieval `index`, which has no collection, ask the validators for their shards.
    fn start_rebuild(&mut self, context: &mut Context, index: usize) {
        let retrieval = &mut self.retrievals[index];
        if self.snapshots.contains(&retrieval.payload) {
            retrieval.stage =
                Stage::Snapshot(SnapshotRebuild::new(context.now, iter_holders(context, &retrieval.payload).collect()));
            return self.advance_retrieval(context, index);
        }
        retrieval.stage = Stage::Rebuild;
        if retrieval.client_age_slots.is_some() {
            self.set_overdue_timer(context, index);
        }
        let retrieval = &self.retrievals[index];
        self.start_collection(context, retrieval.payload, self.select_policy(context, retrieval));
    }

    fn start_collection(&mut self, context: &mut Context, payload: PayloadId, policy: RequestPolicy) {
        let rebuilds = self.rebuilds.get_or_insert_with(|| Rebuilds::new(context));
        rebuilds.scheduler.start_collection(payload, iter_holders(context, &payload), policy);
        self.request_shards(context);
    }

    fn end_collection(&mut self, payload: &PayloadId) {
        self.rebuilds.iter_mut().for_each(|rebuilds| rebuilds.scheduler.end_collection(payload));
    }

    fn select_policy(&self, context: &Context, retrieval: &Retrieval) -> RequestPolicy {
        let priority = if retrieval.requesters == [Requester::Client] || self.gossip.is_congested(context) {
            RebuildPriority::Background
        } else if self.cache.is_before_head(&retrieval.payload) {
            RebuildPriority::CatchUp
        } else {
            RebuildPriority::Urgent
        };
        priority.create_policy(context, &retrieval.payload, retrieval.client_age_slots.is_some())
    }

    fn update_policies(&mut self, context: &mut Context) {
        let Some(mut rebuilds) = self.rebuilds.take() else { return };
        for retrieval in &self.retrievals {
            rebuilds.scheduler.set_policy(&retrieval.payload, self.select_policy(context, retrieval));
        }
        self.rebuilds = Some(rebuilds);
        self.request_shards(context);
    }

    /// Sends the requests that the scheduler has ready, and ends the rebuilds whose last request has timed out.
    fn request_shards(&mut self, context: &mut Context) {
        let Some(rebuilds) = &mut self.rebuilds else { return };
        // A downlink with a backlog drops responses, so rebuilds that share it would all fail. One runs at a time then.
        let mut retrievals = self.retrievals.iter().filter(|retrieval| matches!(retrieval.stage, Stage::Rebuild));
        let first = retrievals.clone().min_by_key(|retrieval| retrieval.client_age_slots.is_none());
        let only_retrieval = first.filter(|_| self.gossip.is_congested(context));
        let overdue =
            self.overdue.as_ref().filter(|it| !it.is_downlink_underused && self.flow_control.is_saturated(context));
        let progressing_payloads = overdue.map(|overdue| overdue.list_progressing(context)).unwrap_or_default();
        rebuilds.send_requests(
            context,
            |payload| {
                only_retrieval.is_none_or(|retrieval| retrieval.payload == *payload)
                    && !progressing_payloads.contains(payload)
            },
            |context, timeout| start_timer(context, &mut self.timer_count, timeout),
        );
        if let Some(&Retrieval { payload, .. }) = retrievals.find(|it| rebuilds.scheduler.has_timed_out(&it.payload)) {
            self.finish_retrieval(context, &payload);
        }
    }

    /// Ends the retrieval of `payload`, if any, and answers its requesters from what this node holds.
    pub fn finish_retrieval(&mut self, context: &mut Context, payload: &PayloadId) {
        self.finish_with_error(context, payload, RetrievalError::Timeout);
    }

    /// A client gets `error` if this node does not hold the payload.
    fn finish_with_error(&mut self, context: &mut Context, payload: &PayloadId, error: RetrievalError) {
        if let Some(index) = self.find_retrieval_index(payload) {
            for requester in self.retrievals.remove(index).requesters {
                self.answer_requester(context, *payload, requester, error);
            }
            self.end_collection(payload);
            self.request_parts(context);
            self.request_shards(context);
        }
    }

    fn find_retrieval_index(&self, payload: &PayloadId) -> Option<usize> {
        self.retrievals.iter().position(|retrieval| retrieval.payload == *payload)
    }

    fn answer_requester(&mut self, context: &mut Context, id: PayloadId, requester: Requester, error: RetrievalError) {
        match requester {
            Requester::Local(PayloadPart::Shard) => {
                let shard = self.derive_shard(context, &id, context.node);
                self.results.push_back(shard.map_or(RetrievalResult::Failed, RetrievalResult::Shard));
            }
            Requester::Local(PayloadPart::Whole) => self
                .results
                .push_back(self.get_payload(&id).map_or(RetrievalResult::Failed, |_| RetrievalResult::Payload)),
            Requester::Client => {
                context.outputs.push(Output::PayloadRetrieved { id, result: self.get_payload(&id).ok_or(error) })
            }
            Requester::Peer(peer, PayloadPart::Shard) => {
                if let Some(shard) = self.derive_shard(context, &id, peer) {
                    context.send(peer, Message::Shard(shard));
                }
            }
            Requester::Peer(peer, PayloadPart::Whole) => {
                for chunk in self.get_payload(&id).into_iter().flat_map(|payload| payload.chunks) {
                    context.send(peer, Message::PayloadChunk(chunk));
                }
            }
        }
    }

    pub fn handle_payload_request(
        &mut self,
        context: &mut Context,
        peer: NodeId,
        payload: PayloadId,
        part: PayloadPart,
    ) {
        let config = context.config;
        if payload.length > config.get_max_coded_bytes() || (part == PayloadPart::Shard && !config.is_validator(peer)) {
            return;
        }
        let is_held = self.get_payload(&payload).is_some();
        if is_held {
            self.cache.extend_lifetime(context.get_slot(), &payload);
            if part == PayloadPart::Whole {
                context.send(peer, Message::RebuildStarted(payload));
            }
            self.answer_requester(context, payload, Requester::Peer(peer, part), RetrievalError::Unavailable);
        } else if config.is_validator(context.node) {
            self.retrieve(context, payload, Requester::Peer(peer, part), &[]);
            if self.find_retrieval_index(&payload).is_some() {
                context.send(peer, Message::RebuildStarted(payload));
            }
        }
    }

    pub fn handle_rebuild_started(&mut self, context: &mut Context, from: NodeId, payload: &PayloadId) {
        if let Some(index) = self.find_retrieval_index(payload)
            && let Stage::Download(download) = &mut self.retrievals[index].stage
            && let Some(round_trip_time) = download.acknowledge_source(context.now, from)
        {
            self.round_trip_time = round_trip_time;
            let timeout = download.get_timeout(context, self.round_trip_time);
            self.set_timer(context, index, timeout);
        }
    }

    pub fn handle_chunk(&mut self, context: &mut Context, from: NodeId, chunk: Fragment) {
        let id = chunk.payload;
        let Some(index) = self.find_retrieval_index(&id) else { return };
        let Stage::Download(download) = &mut self.retrievals[index].stage else { return };
        if !context.verify_chunk(&chunk) {
            self.reject_source(context, index, from);
        } else if let Some(payload) = download.add_chunk(context, chunk) {
            self.cache.insert(context.get_slot(), payload, None);
            self.finish_retrieval(context, &id);
        }
    }

    pub fn handle_snapshot_part(&mut self, context: &mut Context, from: NodeId, part: ShardPart) {
        if let Some(index) = self.find_retrieval_index(&part.fragment.payload)
            && let Stage::Snapshot(rebuild) = &mut self.retrievals[index].stage
            && let Some(shard) = rebuild.add_part(context, from, part)
        {
            self.handle_shard(context, from, &shard);
        }
    }

    /// Takes `shard` if a retrieval needs it.
    pub fn handle_shard(&mut self, context: &mut Context, from: NodeId, shard: &Fragment) {
        let Some(index) = self.find_retrieval_index(&shard.payload) else {
            // The response to a rebuild that has ended only frees its window.
            return self.handle_response(context, from, &shard.payload, ShardResponse::Failure);
        };
        match &mut self.retrievals[index].stage {
            Stage::Download(download) if download.part != PayloadPart::Shard || shard.index != context.node.0 => {}
            Stage::Download(_) if context.verify_shard(shard) => {
                self.retrievals.remove(index);
                self.results.push_back(RetrievalResult::Shard(shard.clone()));
            }
            Stage::Download(_) => self.reject_source(context, index, from),
            Stage::Snapshot(rebuild) => {
                if let Some(shards) = rebuild.add_shard(context, shard) {
                    self.finish_rebuild(context, &shard.payload, CollectionResult::Complete(shards));
                }
            }
            Stage::Rebuild => {
                let (payload, holder) = (&shard.payload, NodeId(shard.index));
                if self.rebuilds.as_ref().is_some_and(|rebuilds| rebuilds.scheduler.needs_shard(payload, holder))
                    && context.verify_shard(shard)
                {
                    self.handle_response(context, holder, payload, ShardResponse::Shard(shard.clone()));
                } else {
                    self.handle_response(context, from, payload, ShardResponse::Failure);
                }
            }
        }
    }

    pub fn handle_denial(&mut self, context: &mut Context, from: NodeId, payload: &PayloadId) {
        self.handle_response(context, from, payload, ShardResponse::Denial);
    }

    fn handle_response(&mut self, context: &mut Context, from: NodeId, payload: &PayloadId, response: ShardResponse) {
        let Some(rebuilds) = &mut self.rebuilds else { return };
        match rebuilds.scheduler.handle_response(context.config, from, payload, response) {
            Some(result) => self.finish_rebuild(context, payload, result),
            None => self.request_shards(context),
        }
    }

    fn finish_rebuild(&mut self, context: &mut Context, payload: &PayloadId, result: CollectionResult) {
        if let CollectionResult::Complete(shards) = result
            && let Some(encoded) = context.rebuild_payload(*payload, &shards)
        {
            self.insert_encoded(context, encoded);
        }
        self.finish_with_error(context, payload, RetrievalError::Unavailable);
    }

    /// Asks the next source at once if `peer`, which sent invalid data, is the one that the download waits for.
    fn reject_source(&mut self, context: &mut Context, index: usize, peer: NodeId) {
        if matches!(&self.retrievals[index].stage, Stage::Download(download) if download.is_latest_source(peer)) {
            self.advance_retrieval(context, index);
        }
    }

    pub fn handle_timer(&mut self, context: &mut Context, timer_id: u64) {
        if let Some(index) = self.retrievals.iter().position(|retrieval| retrieval.timer_id == timer_id) {
            self.advance_retrieval(context, index);
        } else if let Some(overdue) = self.overdue.as_mut().filter(|overdue| overdue.timer_id == timer_id) {
            overdue.expire_requests(context);
            overdue.timer_id = start_timer(context, &mut self.timer_count, overdue.get_timer_delay(context));
            self.request_parts(context);
            self.request_shards(context);
        } else if self.rebuilds.as_mut().is_some_and(|rebuilds| rebuilds.handle_timer(context, timer_id)) {
            self.request_shards(context);
        }
    }

    /// Sends the next requests of a download, or of the rebuild of a snapshot.
    fn advance_retrieval(&mut self, context: &mut Context, index: usize) {
        let payload = self.retrievals[index].payload;
        let is_held = self.get_payload(&payload).is_some();
        let has_client = self.retrievals[index].client_age_slots.is_some();
        match &mut self.retrievals[index].stage {
            Stage::Download(download) => {
                if let Some(source) =
                    download.get_acknowledged_source().filter(|_| context.config.is_builder(context.node))
                {
                    self.slow_sources[1].insert(source);
                }
                if download.ask_next_source(context, payload, &self.slow_sources) {
                    let timeout = download.get_timeout(context, self.round_trip_time);
                    self.set_timer(context, index, timeout);
                } else if is_held {
                    self.finish_retrieval(context, &payload);
                } else {
                    self.start_rebuild(context, index);
                }
            }
            Stage::Snapshot(_) if is_held => self.finish_retrieval(context, &payload),
            Stage::Snapshot(rebuild) => {
                let timeout = rebuild.request_parts(context, payload);
                self.set_timer(context, index, timeout);
            }
            Stage::Rebuild if has_client => self.start_overdue_retrieval(context, payload),
            Stage::Rebuild => {}
        }
    }

    fn set_timer(&mut self, context: &mut Context, index: usize, timeout: Nanos) {
        // A request that precedes the response to the previous one would sustain the backlog.
        let min_timeout = if self.gossip.is_congested(context) { 2 * context.config.timing.slot_duration } else { 0 };
        self.retrievals[index].timer_id = start_timer(context, &mut self.timer_count, timeout.max(min_timeout));
    }

    pub fn expire_history(&mut self, context: &Context, expiry: Expiry) {
        self.flow_control.expire_history(context);
        expiry.advance_counter(&mut self.timer_count);
        if self.retrievals.is_empty() {
            self.round_trip_time = 0;
        }
    }
}

fn has_client(retrievals: &[Retrieval], payload: &PayloadId) -> bool {
    retrievals.iter().any(|retrieval| retrieval.payload == *payload && retrieval.client_age_slots.is_some())
}

/// Returns the id of the timer.
fn start_timer(context: &mut Context, timer_count: &mut u64, timeout: Nanos) -> u64 {
    *timer_count += 1;
    context.set_timer(context.now + timeout, Timer::Retrieval(*timer_count));
    *timer_count
}

fn iter_holders(context: &Context, payload: &PayloadId) -> impl Iterator<Item = NodeId> + use<> {
    let counter = context.config.get_time_counter(context.now) ^ payload.slot.0.reverse_bits();
    draws::iter_shard_holders(context.config, context.node, counter)
}

/// Returns whether this node should rebuild `snapshot` itself. A rebuilder would send it whole to every builder, and its
/// shards to a third of the validators, all at once.
fn overloads_rebuilder(context: &Context, snapshot: &PayloadId, part: PayloadPart) -> bool {
    let config = context.config;
    let is_slow =
        |validator| config.get_upload_time(validator, snapshot.length as usize) > config.timing.slot_duration / 4;
    part == PayloadPart::Whole || config.iter_validators().any(is_slow)
}
