//! The start and the end of a seeded retrieval.

use super::Step;
use crate::engine::Engine;
use crate::event::{EventClass, EventKind};
use crate::retrievals::{count_retrievals, get_retrieval_expiry};
use slotsim_recording::{Measurement, RetrievalResult};
use slotsim_types::{Input, Payload, PayloadId, ProtocolTime, Read, ReadResult, RetrievalError, Slot, derive_index};

/// A quarter of the requests are for one of this many latest slots, whose payloads nodes may have in memory.
const RECENT_SLOT_COUNT: u64 = 8;

/// Custody must outlast a retrieval by this many slots, also on nodes that are slightly ahead.
const RETENTION_MARGIN_SLOTS: u64 = 4;

impl<E: Engine> Step<'_, E> {
    /// Requests a payload that the node itself reports as proven. A node that has not caught up gets no request.
    #[cold]
    pub(super) fn start_retrieval(&mut self, index: u32) -> Result<(), E::Error> {
        let (config, faults) = (&*self.model.config, self.engine.get_calendar().get_schedule());
        if u64::from(index) >= count_retrievals(self.model, faults, config.get_slot_at(self.now)) {
            return Ok(());
        }
        let status = self.machine.get_started_process().map(|process| process.get_status());
        let Some(status) = status.filter(|status| status.is_caught_up) else { return Ok(()) };
        let Some(payload) = self.select_payload(status.saved_slot)? else { return Ok(()) };
        if self.machine.cold.retrievals.is_empty() {
            let (time, node) = (self.get_record_time(), self.machine.id);
            self.engine.record_measurement(time, Measurement::PendingRetrievals { node, is_pending: true });
        }
        self.machine.cold.retrievals.push((payload, self.now));
        let order = EventClass::Timeout.get_order(0);
        self.engine.schedule_event(get_retrieval_expiry(config, self.now), order, EventKind::RetrievalTimeout);
        self.deliver_input(|_| Input::PayloadRequested(payload))
    }

    /// Draws a slot, and returns the latest proven payload of the few slots up to it, or else the next one.
    fn select_payload(&mut self, saved_slot: Slot) -> Result<Option<PayloadId>, E::Error> {
        let config = &*self.model.config;
        let counters = [config.get_time_counter(self.now)];
        let draw = |stream, bound: u64| derive_index(config.seed, stream, &counters, bound as usize) as u64;
        let age_bound = if draw("client-recency", 4) == 0 { saved_slot.0.min(RECENT_SLOT_COUNT) } else { saved_slot.0 };
        let slot = saved_slot - draw("client-age", age_bound);
        let read = Read::Chain { after_slot: slot - RECENT_SLOT_COUNT, limit: RECENT_SLOT_COUNT as u32 + 1 };
        let ReadResult::Chain(Some(segment)) = self.engine.read(&self.machine.disk.contents, read)? else {
            return Ok(None);
        };
        let proven_pairs = segment.blocks.windows(2).filter(|pair| pair[1].parent_proof.is_some());
        let payloads = proven_pairs.map(|pair| pair[0].get_payload_id()).filter(|payload| payload.slot <= saved_slot);
        let is_retained = |payload: &PayloadId| {
            config
                .custody_retention_slots
                .is_none_or(|count| payload.slot - RETENTION_MARGIN_SLOTS + count > saved_slot)
        };
        Ok(payloads.reduce(|earlier, later| if later.slot <= slot { later } else { earlier }).filter(is_retained))
    }

    #[cold]
    pub(super) fn expire_retrievals(&mut self) {
        let (config, now) = (&*self.model.config, self.now);
        let time = self.get_record_time();
        self.record_retrievals(time, RetrievalResult::TimedOut, |_, requested_at| {
            get_retrieval_expiry(config, requested_at) <= now
        });
    }

    #[cold]
    pub(super) fn finish_retrieval(&mut self, id: PayloadId, result: &Result<Payload, RetrievalError>) {
        let result = match result {
            Err(RetrievalError::Timeout) => RetrievalResult::TimedOut,
            Err(_) => RetrievalResult::Failed,
            Ok(payload) if payload.id == id && self.model.backend.encode_payload(payload).is_some() => {
                RetrievalResult::Correct
            }
            Ok(_) => RetrievalResult::Wrong,
        };
        self.record_retrievals(self.machine.busy_until, result, |payload, _| payload == id);
    }

    /// Ends the retrievals that `is_selected` accepts, given their payload and their start.
    fn record_retrievals(
        &mut self,
        time: ProtocolTime,
        result: RetrievalResult,
        is_selected: impl Fn(PayloadId, ProtocolTime) -> bool,
    ) {
        let (node, retrievals) = (self.machine.id, &mut self.machine.cold.retrievals);
        let was_pending = !retrievals.is_empty();
        for (payload, requested_at) in retrievals.extract_if(.., |&mut (payload, start)| is_selected(payload, start)) {
            self.engine
                .record_measurement(time, Measurement::Retrieval { node, slot: payload.slot, result, requested_at });
        }
        if was_pending && retrievals.is_empty() {
            self.engine.record_measurement(time, Measurement::PendingRetrievals { node, is_pending: false });
        }
    }
}
