//! A12: keeps a builder's responses and retries out of its uplink while that has a backlog.
//!
//! Data that waits on the uplink is overdue at its recipients, which request it again, and no relay acknowledges a proof that
//! has not left. Further copies would delay the proof and the next block, whose data would then be overdue too.

use crate::{flow_control, uploads::get_upload_time};
use slotsim_state::Saveable;
use slotsim_types::{
    Config, Context, GossipMessage, Input, Message, Nanos, NodeId, NodeTime, Output, PayloadId, Priority, Slot, Timer,
};
use std::collections::VecDeque;

/// Further requests are dropped. Their senders repeat them after a timeout.
const MAX_DEFERRED_REQUEST_COUNT: usize = 1 << 14;
/// The repairs of a payload that do not wait take at most `relay_timeout` divided by this.
const REPAIR_BUDGET_DIVISOR: Nanos = 2;

/// The estimated backlog of [`Priority::Bulk`] on a builder's uplink, and the requests that wait for it.
#[derive(Default, Saveable)]
pub struct Uplink {
    /// The messages that were written until `updated_at` occupy the uplink for `backlog` more.
    updated_at: NodeTime,
    backlog: Nanos,
    deferred_requests: VecDeque<(NodeId, Message)>,
    /// The time of the latest [`Timer::Uploads`].
    timer_time: NodeTime,
    latest_payload: Option<SentPayload>,
}

/// A request for a chunk that has left the uplink shows a loss, and the builder may be the only source of that chunk.
#[derive(Saveable)]
struct SentPayload {
    id: PayloadId,
    /// When the chunks that were written together with the first have left the uplink.
    sent_at: NodeTime,
    /// The upload time that remains for responses that do not wait.
    repair_budget: Nanos,
}

impl Uplink {
    fn get_backlog(&self, context: &Context) -> Nanos {
        match context.has_timed_out(self.updated_at, self.backlog) {
            true => 0,
            false => self.backlog - context.now.signed_duration_since(self.updated_at),
        }
    }

    /// Returns the part of the backlog above one `relay_timeout`. That much keeps the uplink busy until the next response.
    fn get_excess_backlog(&self, context: &Context) -> Nanos {
        (self.get_backlog(context) - context.config.timing.relay_timeout).max(0)
    }

    /// Returns `input`, unless it is a request that must wait for [`Self::pop_due_request`].
    pub fn admit_input(&mut self, context: &Context, input: Input) -> Option<Input> {
        match input {
            Input::Message { from, message, .. }
                if find_request_slot(context.config, &message).is_some()
                    && (self.get_excess_backlog(context) > 0 || !self.deferred_requests.is_empty())
                    && !self.reserve_repair_time(context, &message) =>
            {
                if self.deferred_requests.len() < MAX_DEFERRED_REQUEST_COUNT {
                    self.deferred_requests.push_back((from, message));
                }
                None
            }
            input => Some(input),
        }
    }

    /// Returns whether `message` requests chunks that have left the uplink, and takes their upload time from the repair budget.
    fn reserve_repair_time(&mut self, context: &Context, message: &Message) -> bool {
        let Message::Gossip(GossipMessage::Request { payload, first_index, chunks }) = message else { return false };
        let config = context.config;
        let byte_count = chunks.count_ones() as usize * config.get_chunk_length(payload.length, *first_index) as usize;
        let upload_time = config.get_upload_time(context.node, byte_count);
        let Some(sent) = self.latest_payload.as_mut().filter(|sent| sent.id == *payload) else { return false };
        let is_admitted = (sent.sent_at..config.get_observation_deadline(payload.slot)).contains(&context.now)
            && upload_time <= sent.repair_budget;
        if is_admitted {
            sent.repair_budget -= upload_time;
        }
        is_admitted
    }

    /// Returns the oldest deferred request if the uplink has room for the response, and otherwise sets a timer for it.
    /// Drops the requests whose observation deadline has passed.
    pub fn pop_due_request(&mut self, context: &mut Context) -> Option<Input> {
        let config = context.config;
        loop {
            let (_, message) = self.deferred_requests.front()?;
            let excess_backlog = self.get_excess_backlog(context);
            if find_request_slot(config, message)
                .is_none_or(|slot| context.now >= config.get_observation_deadline(slot))
            {
                self.deferred_requests.pop_front();
            } else if excess_backlog == 0 {
                let (from, message) = self.deferred_requests.pop_front()?;
                return Some(Input::Message { from, received_at: context.now, message });
            } else {
                let due_time = context.now + excess_backlog;
                if std::mem::replace(&mut self.timer_time, due_time) != due_time {
                    context.set_timer(due_time, Timer::Uploads);
                }
                return None;
            }
        }
    }

    /// Adds the outputs after `first_index` to the backlog, and postpones the retry of a large proof that waits behind it.
    /// If `is_retry`, it removes the copies of a proof that would wait, and leave after the observation deadline.
    pub fn record_outputs(&mut self, context: &mut Context, first_index: usize, is_retry: bool) {
        let config = context.config;
        let has_waiting_proof = !config.has_small_proofs() && self.get_excess_backlog(context) > 0;
        let mut outputs = std::mem::take(context.outputs);
        let previous_payload = self.latest_payload.as_ref().map(|sent| sent.id);
        // The backlog of earlier data delays the proof as much as a repair does.
        let repair_budget = config.timing.relay_timeout / REPAIR_BUDGET_DIVISOR - self.get_backlog(context);
        let is_removed = |output: &mut Output| {
            match output {
                Output::Send { to, message }
                    if *to != context.node && message.get_priority(config) == Priority::Bulk =>
                {
                    let backlog = self.get_backlog(context) + get_upload_time(context, message);
                    let is_late = |slot| context.now + backlog > config.get_observation_deadline(slot);
                    if is_retry
                        && self.get_excess_backlog(context) > 0
                        && message.get_proof().is_some_and(|proof| is_late(proof.claim.block.slot))
                    {
                        return true;
                    }
                    // By default, a link drops a message that would wait for longer than a slot.
                    (self.updated_at, self.backlog) = (context.now, backlog.min(config.timing.slot_duration));
                    if let Message::Gossip(GossipMessage::Chunk(chunk)) = message
                        && previous_payload.is_none_or(|id| id.slot < chunk.payload.slot)
                        && context.now < config.get_observation_deadline(chunk.payload.slot)
                    {
                        let sent_at = context.now + backlog;
                        self.latest_payload = Some(SentPayload { id: chunk.payload, sent_at, repair_budget });
                    }
                }
                Output::SetTimer { at, timer: Timer::Broadcast(_) } if has_waiting_proof => {
                    *at = (context.now + self.get_backlog(context) + config.timing.relay_timeout).max(*at);
                }
                _ => {}
            }
            false
        };
        outputs.extract_if(first_index.., is_removed).for_each(drop);
        *context.outputs = outputs;
    }

    pub fn expire_history(&mut self, context: &Context) {
        if self.get_backlog(context) == 0 {
            (self.updated_at, self.backlog) = (NodeTime::ZERO, 0);
        }
        self.latest_payload.take_if(|sent| context.now >= context.config.get_observation_deadline(sent.id.slot));
        if self.timer_time <= context.now {
            self.timer_time = NodeTime::ZERO;
        }
    }
}

/// Returns the slot of the data that `message` asks for, if a builder may defer it.
fn find_request_slot(config: &Config, message: &Message) -> Option<Slot> {
    match message {
        Message::SampleRequest { payload, .. } | Message::Gossip(GossipMessage::Request { payload, .. }) => {
            (!flow_control::is_disabled(config)).then_some(payload.slot)
        }
        _ => None,
    }
}
