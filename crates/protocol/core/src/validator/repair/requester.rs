//! Requests for the shards that this validator lacks: one round a slot, once the slot path is idle.
//!
//! Every choice of a batch or a rebuilder is a function of what all requesters share, so that they ask the same
//! rebuilder for the same batch at about the same time. The cluster's load is then that of one requester's window.

use super::backlog::Backlog;
use super::loss::LossScan;
use super::priority::PriorityScan;
use super::window::{Latency, MAX_WINDOW_BYTES, MIN_WINDOW_SIZE, Window, compute_cost};
use super::{Batch, send_message};
use crate::follower::Follower;
use slotsim_state::Saveable;
use slotsim_types::{
    Context, Fragment, InventoryQuery, Nanos, NodeId, NodeTime, PayloadId, RebuildStatus, RepairMessage, SegmentState,
    Slot, Timer, derive_index, derive_random, scale_random,
};
use std::collections::{BTreeMap, BTreeSet};

/// Rebuilders that are asked for a batch before it is deferred. With a third down, none answers once in 729 batches.
const MAX_ATTEMPTS: u64 = 6;
/// A report that the shards are unavailable counts as this many attempts, so that two rebuilders must agree.
const ATTEMPTS_PER_FAILURE: u64 = MAX_ATTEMPTS / 2;
/// The first rebuilder is the one with the fastest uplink among this many.
const FIRST_CANDIDATE_COUNT: u64 = 4;
/// The deferred batches that are probed in each slot.
const PROBED_BATCH_COUNT: usize = 4;
/// Lost payloads are probed as well, because a faulty validator may have denied a shard that it has.
const LOST_PROBE_INTERVAL_SLOTS: u64 = 16;
/// Shards are stored once a slot, or as soon as this many bytes wait.
const STORE_THRESHOLD_BYTES: usize = 4 << 20;

#[derive(Saveable)]
struct Request {
    rebuilder: NodeId,
    attempt: u64,
    cost: usize,
    first_sent_at: NodeTime,
    sent_at: NodeTime,
    is_acknowledged: bool,
}

#[derive(Default, Saveable)]
pub struct Requester {
    pub backlog: Backlog,
    /// Each batch with a missing payload is queued, requested or deferred.
    queue: BTreeSet<Batch>,
    requests: BTreeMap<Batch, Request>,
    /// Batches that no rebuilder could supply. They return to the queue once a shard of one of them arrives.
    deferred: BTreeSet<Batch>,
    window: Window,
    /// Whether the latest round filled the window.
    is_window_full: bool,
    round_slot: Option<Slot>,
    priority_scan: Option<PriorityScan>,
    loss_scan: Option<LossScan>,
}

impl Requester {
    pub fn add_payload(&mut self, payload: PayloadId) {
        if self.backlog.insert(payload) {
            let batch = Batch::from_slot(payload.slot);
            self.deferred.remove(&batch);
            self.queue.insert(batch);
        }
    }

    pub fn remove_payload(&mut self, context: &Context, payload: &PayloadId) {
        self.backlog.remove(payload.slot);
        if let Some(request) = self.remove_batch_if_complete(Batch::from_slot(payload.slot)) {
            let (total, last_attempt) = (context.now - request.first_sent_at, context.now - request.sent_at);
            self.window.record_latency(Latency { total, last_attempt });
        }
    }

    /// Forgets `batch` if none of its payloads is missing, and returns its request.
    fn remove_batch_if_complete(&mut self, batch: Batch) -> Option<Request> {
        if self.backlog.iter_missing(batch.get_slots()).next().is_some() {
            return None;
        }
        self.queue.remove(&batch);
        self.deferred.remove(&batch);
        self.requests.remove(&batch)
    }

    /// Handles this validator's shard as a rebuilder sent it, requested or not.
    pub fn handle_shard(&mut self, context: &mut Context, follower: &Follower, from: NodeId, shard: &Fragment) {
        if !self.backlog.lacks_shard(&shard.payload) || self.backlog.get_unstored_bytes() >= 2 * MAX_WINDOW_BYTES {
            return;
        }
        if context.verify_shard(shard) {
            self.add_shard(context, follower, shard);
        } else {
            self.handle_status(context, from, Batch::from_slot(shard.payload.slot), RebuildStatus::Busy);
        }
    }

    /// Stores the verified `shard` if it is missing, and returns whether it was.
    pub fn add_shard(&mut self, context: &mut Context, follower: &Follower, shard: &Fragment) -> bool {
        let payload = &shard.payload;
        if !self.backlog.lacks_shard(payload) {
            return false;
        }
        // Whatever kept this payload from being rebuilt has ended, perhaps for the others too.
        if self.backlog.get_lost_payloads().contains_key(&payload.slot) {
            self.backlog.take_lost_payloads().for_each(|payload| self.add_payload(payload));
        } else if self.deferred.contains(&Batch::from_slot(payload.slot)) {
            self.queue.extend(std::mem::take(&mut self.deferred));
        }
        self.remove_payload(context, payload);
        self.backlog.add_unstored_shard(context, shard.clone());
        self.store_shards_if_due(context, follower);
        true
    }

    pub fn store_shards_if_due(&mut self, context: &mut Context, follower: &Follower) {
        let is_last_shard = self.requests.is_empty() && self.queue.is_empty();
        if is_last_shard || self.backlog.get_unstored_bytes() >= STORE_THRESHOLD_BYTES {
            self.backlog.store_shards(context, follower.chain.get_durable_tip().slot);
        }
    }

    pub fn handle_status(&mut self, context: &mut Context, from: NodeId, batch: Batch, status: RebuildStatus) {
        let request = self.requests.get_mut(&batch).filter(|request| request.rebuilder == from);
        match (request, status) {
            (Some(request), RebuildStatus::Started) => request.is_acknowledged = true,
            (Some(_), RebuildStatus::Busy) => self.retry_request(context, batch, 1),
            (Some(_), _) => self.retry_request(context, batch, ATTEMPTS_PER_FAILURE),
            (None, _) => {}
        }
        if status == RebuildStatus::Lost && self.deferred.contains(&batch) && self.loss_scan.is_none() {
            self.loss_scan = Some(LossScan::start(context, batch));
        }
    }

    pub fn handle_inventory(
        &mut self,
        context: &Context,
        from: NodeId,
        query: &InventoryQuery,
        segments: &[SegmentState],
    ) {
        if let Some(scan) = &mut self.priority_scan {
            scan.add_inventory(context, from, query, segments);
        }
        let lost_slots = self.loss_scan.as_mut().map(|scan| scan.add_inventory(context, from, query, segments));
        for slot in lost_slots.into_iter().flatten() {
            if self.backlog.mark_lost(slot) {
                self.remove_batch_if_complete(Batch::from_slot(slot));
            }
        }
    }

    /// Starts this slot's round once its block is saved and complete, or at the idle time if no vote is outstanding.
    /// A validator that is catching up waits for the idle time, so that all that restarted together share their rebuilds.
    #[inline]
    pub fn start_round_if_idle(&mut self, context: &mut Context, follower: &Follower) {
        let (slot, tip) = (context.get_slot(), follower.chain.tree.get_tip());
        if self.round_slot == Some(slot) {
            return;
        }
        let is_complete = tip.reference.slot == slot && tip.get_arrivals().is_complete_at(context.now);
        let is_idle = context.now >= get_idle_time(context, slot) && !is_vote_outstanding(follower, slot);
        if (is_complete && follower.get_restart_slot().is_none()) || (is_idle && !follower.chain.is_syncing()) {
            if self.is_window_full {
                let timing = &context.config.timing;
                let bid_time = context.config.get_slot_start(slot + 1) - timing.bid_cutoff;
                self.window.adjust_size((bid_time - context.now).max(timing.slot_duration / 3));
            }
            self.is_window_full = self.start_round(context, follower, self.window.get_size());
        }
    }

    pub fn handle_deadline(&mut self, context: &mut Context, follower: &Follower) {
        let slot = context.get_slot();
        self.retry_expired_requests(context);
        if self.round_slot != Some(slot) && !follower.chain.is_far_behind() {
            // This round runs into the next slot, and the host may already be short of time.
            if is_vote_outstanding(follower, slot) {
                self.window.halve();
            }
            self.is_window_full = false;
            self.start_round(context, follower, MIN_WINDOW_SIZE);
        }
        self.backlog.store_shards(context, follower.chain.get_durable_tip().slot);
        self.loss_scan.take_if(|scan| !scan.send_wave(context));
        let batches = self.queue.first().zip(self.queue.last());
        self.priority_scan = batches.map(|(&first, &last)| PriorityScan::start(context, first..=last));
        context.set_timer(get_idle_time(context, slot + 1), Timer::Repair);
    }

    /// Returns whether the outstanding requests reach `max_cost`.
    fn start_round(&mut self, context: &mut Context, follower: &Follower, max_cost: usize) -> bool {
        self.round_slot = Some(context.get_slot());
        self.remove_expired(follower.get_custody_start(context.config));
        self.window.discard_latencies();
        self.send_probes(context);
        self.request_batches(context, max_cost) >= max_cost
    }

    fn remove_expired(&mut self, custody_start: Slot) {
        self.backlog.remove_expired(custody_start);
        let first_batch = Batch::from_slot(custody_start);
        for batches in [&mut self.queue, &mut self.deferred] {
            batches.extract_if(..first_batch, |_| true).for_each(drop);
        }
        self.requests.retain(|&batch, _| batch >= first_batch);
        self.remove_batch_if_complete(first_batch);
    }

    /// Returns the cost of all outstanding requests.
    fn request_batches(&mut self, context: &mut Context, max_cost: usize) -> usize {
        let mut cost: usize = self.requests.values().map(|request| request.cost).sum();
        let prioritized = self.priority_scan.iter().flat_map(|scan| scan.iter_by_priority(&self.queue));
        let batches: Vec<_> = prioritized.chain(self.queue.iter().copied()).take(2 * max_cost).collect();
        for batch in batches {
            if cost >= max_cost || self.backlog.get_unstored_bytes() >= MAX_WINDOW_BYTES {
                break;
            }
            if !self.requests.contains_key(&batch) && self.queue.remove(&batch) {
                cost += self.send_request(context, batch, 0, context.now);
            }
        }
        if !self.requests.is_empty() {
            self.set_request_timer(context);
        }
        cost
    }

    /// Returns the cost of the request.
    fn send_request(&mut self, context: &mut Context, batch: Batch, attempt: u64, first_sent_at: NodeTime) -> usize {
        let payloads: Vec<_> = self.backlog.iter_missing(batch.get_slots()).collect();
        let (rebuilder, cost) = (draw_rebuilder(context, batch, attempt), compute_cost(context.config, &payloads));
        let request = Request { rebuilder, attempt, cost, first_sent_at, sent_at: context.now, is_acknowledged: false };
        self.requests.insert(batch, request);
        send_message(context, rebuilder, RepairMessage::Request(payloads));
        cost
    }

    /// Asks the next rebuilder for `batch`, or defers it.
    fn retry_request(&mut self, context: &mut Context, batch: Batch, failed_attempt_count: u64) {
        let request = self.requests.remove(&batch).expect("the batch is requested");
        let attempt = request.attempt + failed_attempt_count;
        if attempt < MAX_ATTEMPTS {
            self.send_request(context, batch, attempt, request.first_sent_at);
            self.set_request_timer(context);
        } else if !self.queue.contains(&batch) {
            self.deferred.insert(batch);
        }
    }

    pub fn retry_expired_requests(&mut self, context: &mut Context) {
        let timeouts = [false, true].map(|is_acknowledged| self.get_timeout(context, is_acknowledged));
        let is_expired =
            |request: &Request| context.has_timed_out(request.sent_at, timeouts[usize::from(request.is_acknowledged)]);
        let expired = self.requests.iter().filter(|(_, request)| is_expired(request));
        for batch in expired.map(|(&batch, _)| batch).collect::<Vec<_>>() {
            self.retry_request(context, batch, 1);
        }
    }

    /// Timeouts follow the measured latency, because a second rebuild adds to the overload that delayed the first.
    fn get_timeout(&self, context: &Context, is_acknowledged: bool) -> Nanos {
        let timing = &context.config.timing;
        let (min_timeout, latency) =
            (4 * timing.relay_timeout, self.window.get_attempt_latency().min(4 * timing.slot_duration));
        if is_acknowledged { (8 * min_timeout).max(3 * latency) } else { min_timeout.max(latency / 2) }
    }

    fn set_request_timer(&self, context: &mut Context) {
        context.set_timer(context.now + self.get_timeout(context, false), Timer::Repair);
    }

    /// Requests a few deferred or lost payloads, without waiting for an answer.
    fn send_probes(&self, context: &mut Context) {
        let (slot, lost) = (context.get_slot(), self.backlog.get_lost_payloads());
        let mut probes: Vec<Vec<PayloadId>> = Vec::new();
        if let Some((first, last)) = self.deferred.first().zip(self.deferred.last()) {
            let start = Batch(draw_probe_start(context, first.0, last.0));
            let batches = self.deferred.range(start..).chain(self.deferred.range(..start)).take(PROBED_BATCH_COUNT);
            probes.extend(batches.map(|batch| self.backlog.iter_missing(batch.get_slots()).collect()));
        }
        if let Some(((first, _), (last, _))) = lost.first_key_value().zip(lost.last_key_value())
            && slot.0.is_multiple_of(LOST_PROBE_INTERVAL_SLOTS)
        {
            let start = Slot(draw_probe_start(context, first.0, last.0));
            probes.extend(lost.range(start..).next().map(|(_, &payload)| vec![payload]));
        }
        for payloads in probes {
            let rebuilder = draw_rebuilder(context, Batch::from_slot(payloads[0].slot), MAX_ATTEMPTS);
            send_message(context, rebuilder, RepairMessage::Request(payloads));
        }
    }
}

/// Returns the time of `slot` from which a round no longer waits for a block, a payload or a proof.
fn get_idle_time(context: &Context, slot: Slot) -> NodeTime {
    context.config.get_prevote_deadline(slot).midpoint(context.config.get_observation_deadline(slot))
}

/// Returns whether `slot` has a block and no vote certificate.
fn is_vote_outstanding(follower: &Follower, slot: Slot) -> bool {
    follower.chain.get_tip_slot() < slot && !follower.chain.tree.get_slot_entries(slot).is_empty()
}

/// The draw is by stake, because nearly all validators may be faulty by count.
/// Later attempts also depend on the slot, so that a batch is not bound to validators that stay down.
fn draw_rebuilder(context: &Context, batch: Batch, attempt: u64) -> NodeId {
    let counters = [batch.0, attempt, if attempt < MAX_ATTEMPTS / 2 { 0 } else { context.get_slot().0 }];
    let (config, stream) = (context.config, derive_random(context.config.seed, "repair", &counters));
    let candidates = (0..if attempt == 0 { FIRST_CANDIDATE_COUNT } else { 1 }).map(|index| {
        config.find_stake_owner(scale_random(derive_random(stream, "candidate", &[index]), config.get_total_stake()))
    });
    let fastest = candidates.max_by_key(|node| config.placements[node.as_usize()].uplink_bits_per_second);
    fastest.expect("there is a candidate")
}

fn draw_probe_start(context: &Context, first: u64, last: u64) -> u64 {
    first + derive_index(context.config.seed, "probe", &[context.get_slot().0], (last - first + 1) as usize) as u64
}
