//! A client that requests proven payloads from a seeded sample of nodes (promise 3).

use super::Partition;
use crate::event::{EventClass, EventKind};
use slotsim_results::{DISRUPTED_RETRIEVAL_COUNT, Measurement, RetrievalResult, is_disrupted};
use slotsim_types::{Input, Nanos, Payload, PayloadId, Slot, derive_index};

/// Without a disruption a run makes about this many requests, but at most one in `MIN_INTERVAL_SLOTS` and at least one
/// in `MAX_INTERVAL_SLOTS` slots, so that they hardly load the network.
const REQUESTS_PER_RUN: u64 = 16;
const MIN_INTERVAL_SLOTS: u64 = 4;
const MAX_INTERVAL_SLOTS: u64 = 16;

/// A request that has no answer after this many slots has failed, as in the HTTP API.
const TIMEOUT_SLOTS: u64 = 8;

/// A quarter of the requests are for one of this many latest blocks, which nodes may have in memory, and the rest for
/// any block.
const RECENT_BLOCK_COUNT: usize = 8;

/// A request that its node has not answered yet.
pub(super) struct ClientRequest {
    node_index: u32,
    incarnation: u32,
    payload: PayloadId,
    time: Nanos,
}

impl Partition<'_> {
    /// Schedules those requests of `slot` whose nodes are in this partition.
    pub(super) fn schedule_client_requests(&mut self, slot: Slot) {
        let (config, slot_count) = (&self.setup.config, self.setup.slot_count);
        let interval = (slot_count / REQUESTS_PER_RUN).clamp(MIN_INTERVAL_SLOTS, MAX_INTERVAL_SLOTS);
        let request_count = match is_disrupted(&self.setup.faults, slot) {
            true => DISRUPTED_RETRIEVAL_COUNT,
            false => u64::from(slot.0.is_multiple_of(interval) && slot.0 <= slot_count),
        };
        for index in 0..request_count {
            let draw = |stream, bound| derive_index(config.seed, stream, &[slot.0, index], bound);
            let location = self.locations[draw("client-node", self.locations.len())];
            if location.get_partition() == self.index {
                let offset = draw("client-time", config.timing.slot_duration as usize) as Nanos;
                let time = config.get_slot_start(slot) + config.timing.round_to_tick(offset);
                let order = EventClass::Message.get_order(index);
                self.schedule.push(time, order, location.get_node_index(), EventKind::ClientRequest);
            }
        }
    }

    /// Fails the requests whose timeout has passed by the end of `slot`, and forgets those whose node has stopped.
    pub(super) fn expire_client_requests(&mut self, slot: Slot) {
        let config = &self.setup.config;
        self.client_requests.retain(|request| {
            let machine = &self.machines[request.node_index as usize];
            let is_running = machine.incarnation == request.incarnation;
            let has_expired = config.get_slot_at(request.time) + TIMEOUT_SLOTS <= slot;
            if is_running && has_expired {
                let (node, result) = (machine.id, RetrievalResult::Failed);
                let measurement =
                    Measurement::Retrieval { node, slot: request.payload.slot, result, requested_at: request.time };
                self.collector.record_measurement(config.get_slot_start(slot + 1) - 1, measurement);
            }
            is_running && !has_expired
        });
    }

    pub(super) fn find_unanswered_request_slot(&self) -> Option<Slot> {
        self.client_requests.iter().map(|request| self.setup.config.get_slot_at(request.time)).min()
    }

    /// Requests a payload that the node itself reports as proven. A node that has not caught up gets no request.
    #[cold]
    pub(super) fn request_payload(&mut self, node_index: u32) {
        let machine = &self.machines[node_index as usize];
        let Some(status) = machine.process.as_ref().map(|process| process.get_status()) else { return };
        let config = &self.setup.config;
        let draw = |stream, bound| derive_index(config.seed, stream, &[config.get_time_counter(self.now)], bound);
        let (archive, chain) = (machine.disk.get_archive(), self.chain.lock());
        let block_count = archive.count_blocks_below(&chain, status.saved_slot + 1);
        let age_bound = if draw("client-recency", 4) == 0 { block_count.min(RECENT_BLOCK_COUNT) } else { block_count };
        let mut heights = (0..block_count - draw("client-age", age_bound)).rev().take(RECENT_BLOCK_COUNT);
        let payload = heights.find_map(|height| archive.get_proven_payload(&chain, height));
        drop(chain);
        // Custody must outlast the retrieval, also on nodes that are slightly ahead.
        let is_retained = |payload: &PayloadId| archive.is_retained(payload.slot - MIN_INTERVAL_SLOTS);
        if let Some(payload) = payload.filter(|payload| status.is_caught_up && is_retained(payload)) {
            self.client_requests.push(ClientRequest {
                node_index,
                incarnation: machine.incarnation,
                payload,
                time: self.now,
            });
            self.deliver_input(node_index, |_| Input::PayloadRequested(payload));
        }
    }

    #[cold]
    pub(super) fn record_retrieval(&mut self, node_index: u32, id: PayloadId, payload: Option<Payload>) {
        let machine = &self.machines[node_index as usize];
        let result = match payload {
            None => RetrievalResult::Failed,
            Some(payload) if payload.id == id && self.setup.backend.encode_payload(&payload).is_some() => {
                RetrievalResult::Correct
            }
            Some(_) => RetrievalResult::Wrong,
        };
        let is_answered = |request: &mut ClientRequest| {
            (request.node_index, request.incarnation, request.payload) == (node_index, machine.incarnation, id)
        };
        for request in self.client_requests.extract_if(.., is_answered) {
            let measurement =
                Measurement::Retrieval { node: machine.id, slot: id.slot, result, requested_at: request.time };
            self.collector.record_measurement(machine.busy_until, measurement);
        }
    }
}
