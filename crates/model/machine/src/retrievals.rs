//! When the run requests proven payloads from a seeded sample of nodes (promise 3).

use crate::event::{EventClass, EventKind, ScheduledEvent};
use crate::model::Model;
use slotsim_recording::{DISRUPTED_RETRIEVAL_COUNT, is_disrupted};
use slotsim_scenario::FaultSchedule;
use slotsim_types::{Config, Nanos, NodeId, ProtocolTime, Slot, derive_index};

/// Without a disruption a run makes about this many requests, but at most one in `MIN_INTERVAL_SLOTS` and at least one
/// in `MAX_INTERVAL_SLOTS` slots, so that they hardly load the network.
const REQUESTS_PER_RUN: u64 = 16;
const MIN_INTERVAL_SLOTS: u64 = 4;
const MAX_INTERVAL_SLOTS: u64 = 16;

/// A request that has no answer after this many further slots has failed.
const TIMEOUT_SLOTS: u64 = 8;

/// Iterates over the events that an engine must queue before `slot`. They do not depend on the faults, so it may do so early.
pub fn iter_retrieval_events(config: &Config, slot: Slot) -> impl Iterator<Item = ScheduledEvent> {
    (0..DISRUPTED_RETRIEVAL_COUNT).filter(move |_| slot > Slot::GENESIS).map(move |index| {
        let draw = |stream, bound| derive_index(config.seed, stream, &[slot.0, index], bound);
        let offset = draw("client-time", config.timing.slot_duration as usize) as Nanos;
        ScheduledEvent {
            node: NodeId(draw("client-node", config.get_node_count()) as u32),
            time: config.get_slot_start(slot) + config.timing.round_to_tick(offset),
            order: EventClass::Message.get_order(index << 2),
            kind: EventKind::RetrievalStart { index: index as u32 },
        }
    })
}

pub(crate) fn count_retrievals(model: &Model, faults: &FaultSchedule, slot: Slot) -> u64 {
    let interval = (model.initial_slot_count / REQUESTS_PER_RUN).clamp(MIN_INTERVAL_SLOTS, MAX_INTERVAL_SLOTS);
    match is_disrupted(faults, slot) {
        true => DISRUPTED_RETRIEVAL_COUNT,
        false => u64::from(slot.0.is_multiple_of(interval) && slot.0 <= model.slot_count),
    }
}

pub(crate) fn get_retrieval_expiry(config: &Config, requested_at: ProtocolTime) -> ProtocolTime {
    config.get_slot_start(config.get_slot_at(requested_at) + TIMEOUT_SLOTS + 1) - 1
}
