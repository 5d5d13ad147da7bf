//! Drives the node's scheduler of shard requests in protocol time.

use super::scheduler::{RequestPolicy, ShardScheduler};
use slotsim_state::Saveable;
use slotsim_types::{Context, Message, Nanos, NodeTime, PayloadId};

/// How often each validator is asked before a rebuild fails that no client waits for.
const MAX_ATTEMPT_COUNT: u32 = 3;
/// An urgent rebuild asks at least this many validators at once.
const MIN_URGENT_REQUEST_COUNT: usize = 16;
const PEER_WINDOW_SIZE: usize = 8;

/// How much traffic a rebuild may cause in order to save time.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum RebuildPriority {
    /// A6: every validator is asked at once. One that has no shard yet answers if it gets one by the deadline.
    Early,
    /// A vote or a bid waits for the payload.
    Urgent,
    /// A builder that is behind waits for it.
    CatchUp,
    /// Only a client waits for it, or the downlink has a backlog. A link can hold a response for a slot, and can then take
    /// as long to carry it.
    Background,
}

impl RebuildPriority {
    pub fn create_policy(self, context: &Context, payload: &PayloadId, has_client: bool) -> RequestPolicy {
        let (config, timing) = (context.config, &context.config.timing);
        let (threshold, shard_length) = (config.count_missing_holders(&[]), config.get_shard_length(payload.length));
        let response_time = timing.relay_timeout
            + config.get_slow_start_time(shard_length.into())
            + config.get_download_time(context.node, config.validator_count as usize * shard_length as usize);
        let policy = RequestPolicy {
            hedge_timeout: response_time,
            retry_timeout: 2 * response_time,
            max_retry_timeout: timing.slot_duration.max(8 * timing.relay_timeout),
            max_attempt_count: if has_client { u32::MAX } else { MAX_ATTEMPT_COUNT },
            // A third of the validators may be down.
            spare_count: threshold.div_ceil(2),
            max_active_count: usize::MAX,
            peer_window_size: PEER_WINDOW_SIZE,
            is_urgent: false,
        };
        match self {
            RebuildPriority::Early => RequestPolicy {
                retry_timeout: timing.slot_duration / 2,
                spare_count: config.validator_count as usize,
                is_urgent: true,
                ..policy
            },
            RebuildPriority::Urgent => RequestPolicy {
                hedge_timeout: timing.relay_timeout,
                spare_count: policy.spare_count.max(MIN_URGENT_REQUEST_COUNT.saturating_sub(threshold)),
                is_urgent: true,
                ..policy
            },
            RebuildPriority::CatchUp => policy,
            RebuildPriority::Background => RequestPolicy {
                hedge_timeout: timing.slot_duration / 6,
                retry_timeout: 2 * timing.slot_duration,
                max_retry_timeout: 2 * timing.slot_duration,
                spare_count: 0,
                // A full queue drops most of a burst, but has room at some times of each slot.
                max_active_count: threshold.div_ceil(4),
                peer_window_size: 1,
                ..policy
            },
        }
    }
}

/// It exists only while the node has a rebuild or an unanswered request.
#[derive(Saveable)]
pub struct Rebuilds {
    pub scheduler: ShardScheduler,
    /// The scheduler's time. Unlike the node's clock, it never steps back.
    elapsed_time: Nanos,
    /// The node's clock at `elapsed_time`.
    clock_reading: NodeTime,
    /// The id of the only timer that counts, and the `elapsed_time` at which it fires.
    timer: Option<(u64, Nanos)>,
}

impl Rebuilds {
    pub fn new(context: &Context) -> Box<Rebuilds> {
        let scheduler = ShardScheduler::new(usize::MAX);
        Box::new(Rebuilds { scheduler, elapsed_time: 0, clock_reading: context.now, timer: None })
    }

    fn update_time(&mut self, context: &Context) {
        self.elapsed_time += (context.now - std::mem::replace(&mut self.clock_reading, context.now)).max(0);
    }

    /// Returns whether `timer_id` is the timer that counts.
    pub fn handle_timer(&mut self, context: &Context, timer_id: u64) -> bool {
        let Some((_, time)) = self.timer.take_if(|(id, _)| *id == timer_id) else { return false };
        self.update_time(context);
        self.elapsed_time = self.elapsed_time.max(time);
        true
    }

    /// Sends the requests that are due for the payloads that satisfy `is_allowed`. `set_timer` takes a timeout, and
    /// returns the id of a new timer.
    pub fn send_requests(
        &mut self,
        context: &mut Context,
        is_allowed: impl Fn(&PayloadId) -> bool,
        set_timer: impl FnOnce(&mut Context, Nanos) -> u64,
    ) {
        self.update_time(context);
        for request in self.scheduler.poll_requests(context.config, self.elapsed_time, |_, payload| is_allowed(payload))
        {
            context.send(request.validator, Message::ShardRequest(request.payload));
        }
        if let Some(deadline) = self.scheduler.get_next_deadline()
            && self.timer.is_none_or(|(_, time)| deadline < time)
        {
            self.timer = Some((set_timer(context, deadline - self.elapsed_time), deadline));
        }
    }
}
