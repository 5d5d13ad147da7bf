//! A6: paces a validator's shards and large proofs to builders.
//!
//! Every builder may ask a few validators at once. Written together, the answers would keep a home uplink busy for longer
//! than the delay bound, and the samples, observations and blocks that share their queue would wait behind them.

use slotsim_types::{Context, Message, Nanos, NodeId, Priority, Timer};
use std::collections::VecDeque;

/// An answer is written while the earlier ones need at most the delay bound divided by this: a tenth of one hop's share.
const BACKLOG_DIVISOR: Nanos = 30;

#[derive(Default)]
pub struct UploadQueue {
    waiting: VecDeque<(NodeId, Message)>,
    /// The answers that were written since `burst_start` occupy the uplink for `burst_duration`.
    burst_start: Nanos,
    burst_duration: Nanos,
    is_timer_set: bool,
}

impl UploadQueue {
    /// Sends `message` to `peer`, at once unless it is bulk data for a builder. Such an answer is dropped if it is
    /// already waiting, or would wait for more than a slot.
    pub fn send_answer(&mut self, context: &mut Context, peer: NodeId, message: Message) {
        let config = context.config;
        if !config.is_builder(peer) || message.get_priority(config) != Priority::Bulk {
            return context.send(peer, message);
        }
        let queue_delay: Nanos = self.waiting.iter().map(|(_, message)| get_upload_time(context, message)).sum();
        let answer = (peer, message);
        if queue_delay <= config.timing.slot_duration && !self.waiting.contains(&answer) {
            self.waiting.push_back(answer);
            self.send_due_answers(context);
        }
    }

    pub fn handle_timer(&mut self, context: &mut Context) {
        self.is_timer_set = false;
        self.send_due_answers(context);
    }

    fn send_due_answers(&mut self, context: &mut Context) {
        if context.has_timed_out(self.burst_start, self.burst_duration) {
            (self.burst_start, self.burst_duration) = (context.now, 0);
        }
        let latest_start = context.now + context.config.get_delay_bound() / BACKLOG_DIVISOR;
        while self.burst_start + self.burst_duration <= latest_start
            && let Some((peer, message)) = self.waiting.pop_front()
        {
            self.burst_duration += get_upload_time(context, &message);
            context.send(peer, message);
        }
        if !self.waiting.is_empty() && !std::mem::replace(&mut self.is_timer_set, true) {
            context.set_timer(self.burst_start + self.burst_duration, Timer::Uploads);
        }
    }
}

fn get_upload_time(context: &Context, message: &Message) -> Nanos {
    context.config.get_upload_time(context.node, message.get_wire_size(context.config))
}
