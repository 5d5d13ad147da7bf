//! A client that requests proven payloads from a seeded sample of nodes (promise 3).

use super::Partition;
use crate::event::{EventClass, EventKind};
use slotsim_results::{Measurement, RetrievalResult};
use slotsim_types::{Input, Nanos, Payload, PayloadId, Slot, derive_index};

/// A run makes about this many requests, but at most one in `MIN_INTERVAL_SLOTS` and at least one in
/// `MAX_INTERVAL_SLOTS` slots, so that they hardly load the network.
const REQUESTS_PER_RUN: u64 = 16;
const MIN_INTERVAL_SLOTS: u64 = 4;
const MAX_INTERVAL_SLOTS: u64 = 64;

/// Half of the requests are for one of this many latest blocks, and the rest for any block.
const RECENT_BLOCK_COUNT: usize = 8;

impl Partition<'_> {
    /// Schedules the request of `slot`, if it has one and its node is in this partition.
    pub(super) fn schedule_client_request(&mut self, slot: Slot) {
        let (config, slot_count) = (&self.setup.config, self.setup.slot_count);
        let interval = (slot_count / REQUESTS_PER_RUN).clamp(MIN_INTERVAL_SLOTS, MAX_INTERVAL_SLOTS);
        let draw = |stream, bound| derive_index(config.seed, stream, &[slot.0], bound);
        let location = self.locations[draw("client-node", self.locations.len())];
        if slot.0.is_multiple_of(interval) && slot.0 <= slot_count && location.get_partition() == self.index {
            let time = config.get_slot_start(slot) + draw("client-time", config.timing.slot_duration as usize) as Nanos;
            self.schedule.push(
                time,
                EventClass::Message.get_order(0),
                location.get_node_index(),
                EventKind::ClientRequest,
            );
        }
    }

    /// Requests a payload that the node itself reports as proven. A node that is not ready gets no request.
    #[cold]
    pub(super) fn request_payload(&mut self, node_index: u32) {
        let machine = &self.machines[node_index as usize];
        let Some(status) = machine.process.as_ref().map(|process| process.get_status()) else { return };
        let config = &self.setup.config;
        let draw = |stream, bound| derive_index(config.seed, stream, &[config.get_time_counter(self.now)], bound);
        let (archive, chain) = (machine.disk.get_archive(), self.chain.lock());
        let block_count = archive.count_blocks_below(&chain, status.saved_slot + 1);
        let age_bound = if draw("client-recency", 2) == 0 { block_count.min(RECENT_BLOCK_COUNT) } else { block_count };
        let mut heights = (0..block_count - draw("client-age", age_bound)).rev().take(RECENT_BLOCK_COUNT);
        let payload = heights.find_map(|height| archive.get_proven_payload(&chain, height));
        drop(chain);
        // Custody must outlast the retrieval, also on nodes that are slightly ahead.
        let is_retained = |payload: &PayloadId| archive.is_retained(payload.slot - MIN_INTERVAL_SLOTS);
        if let Some(payload) = payload.filter(|payload| status.is_ready && is_retained(payload)) {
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
        let measurement = Measurement::Retrieval { node: machine.id, slot: id.slot, result };
        self.collector.record_measurement(machine.busy_until, measurement);
    }
}
