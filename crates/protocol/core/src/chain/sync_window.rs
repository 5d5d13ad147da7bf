//! R3: limits the blocks that a sync has requested and not received, so that its retries cannot fill a slow downlink
//! (`journal/bugs/verdicts/deep-queue-sync-false-violation.md`).

use super::serve::{MAX_SEGMENT_BLOCKS, estimate_block_bytes};
use slotsim_state::Saveable;
use slotsim_types::{Context, NodeId, NodeTime};

const MAX_OUTSTANDING_BLOCKS: u64 = 3 * MAX_SEGMENT_BLOCKS as u64;

#[derive(Saveable)]
struct Request {
    peer: NodeId,
    block_count: u64,
    sent_at: NodeTime,
    /// The time of the request, or of the latest response behind which its own can be queued.
    last_active_at: NodeTime,
}

#[derive(Default, Saveable)]
pub struct SyncWindow {
    /// Unanswered, oldest first.
    requests: Vec<Request>,
}

impl SyncWindow {
    /// Forgets the requests that have been inactive for one slot longer than the download of a full window takes.
    pub fn remove_expired(&mut self, context: &Context) {
        let config = context.config;
        let window_bytes = (MAX_OUTSTANDING_BLOCKS * estimate_block_bytes(config)) as usize;
        let timeout = config.timing.slot_duration + config.get_download_time(context.node, window_bytes);
        self.requests.retain(|request| !context.has_timed_out(request.last_active_at, timeout));
    }

    /// Returns whether a request for a full segment would exceed the limit.
    pub fn is_full(&self) -> bool {
        let block_count: u64 = self.requests.iter().map(|request| request.block_count).sum();
        block_count + MAX_SEGMENT_BLOCKS as u64 > MAX_OUTSTANDING_BLOCKS
    }

    pub fn add_request(&mut self, context: &Context, peer: NodeId, block_count: u64) {
        self.remove_expired(context);
        self.requests.push(Request { peer, block_count, sent_at: context.now, last_active_at: context.now });
    }

    /// Removes the oldest request to `from`. A request that precedes it by a round trip is not queued on this node's
    /// downlink, and is removed too.
    pub fn handle_response(&mut self, context: &Context, from: NodeId) {
        self.remove_expired(context);
        let Some(index) = self.requests.iter().position(|request| request.peer == from) else { return };
        let min_sent_at = self.requests.remove(index).sent_at - context.config.timing.relay_timeout;
        self.requests.retain(|request| request.sent_at > min_sent_at);
        self.requests.iter_mut().for_each(|request| request.last_active_at = context.now);
    }
}
