//! R3: a node that is much faster than its sync peer requests the following segments from other validators.
//!
//! The sync never waits for these requests. A segment that is missing or invalid is requested from the sync peer.

use super::serve::{MAX_SEGMENT_BLOCKS, get_read_limit};
use slotsim_state::Saveable;
use slotsim_types::{Aggregate, ChainSegment, Context, Message, NodeId, Slot};
use std::collections::VecDeque;

const MAX_REQUEST_COUNT: u64 = 16;

#[derive(Saveable)]
struct Request {
    peer: NodeId,
    after_slot: Slot,
    /// Unverified.
    response: Option<ChainSegment>,
}

#[derive(Default, Saveable)]
pub struct ReadAhead {
    /// In order of `after_slot`.
    requests: VecDeque<Request>,
}

impl ReadAhead {
    /// Unless earlier requests remain, asks signers of `target` for the segments after the next two of `sync_peer`.
    /// Does nothing if that peer's uplink is fast enough for full segments.
    pub fn request_segments(&mut self, context: &mut Context, target: &Aggregate, sync_peer: NodeId, cursor: Slot) {
        let (config, target_block) = (context.config, target.statement.block);
        let segment_length = get_read_limit(config, sync_peer);
        if !self.requests.is_empty() || segment_length as usize == MAX_SEGMENT_BLOCKS {
            return;
        }
        let get_uplink = |node: NodeId| config.placements[node.as_usize()].uplink_bits_per_second.max(1);
        let downlink = config.placements[context.node.as_usize()].downlink_bits_per_second;
        let request_count =
            (downlink.unwrap_or(get_uplink(context.node)) / get_uplink(sync_peer) / 2).min(MAX_REQUEST_COUNT);
        let mut after_slot = cursor + u64::from(2 * segment_length);
        for peer in target.signers.iter().filter(|&peer| peer != sync_peer).take(request_count as usize) {
            if after_slot >= target_block.slot {
                return;
            }
            context.send(peer, Message::SyncRequest { after_slot, target: target_block });
            self.requests.push_back(Request { peer, after_slot, response: None });
            after_slot = after_slot + u64::from(get_read_limit(config, peer));
        }
    }

    /// Keeps `segment` if it answers a request, and returns whether it does.
    pub fn store_response(&mut self, from: NodeId, segment: &ChainSegment) -> bool {
        let Some(first) = segment.blocks.first().filter(|_| segment.blocks.len() <= MAX_SEGMENT_BLOCKS) else {
            return false;
        };
        let mut unanswered = self.requests.iter_mut().filter(|request| request.response.is_none());
        let request = unanswered.find(|request| request.peer == from && request.after_slot < first.slot);
        request.map(|request| request.response = Some(segment.clone())).is_some()
    }

    /// Forgets the requests that `cursor` has reached, up to the first with a response, and returns that response.
    pub fn pop_segment(&mut self, cursor: Slot) -> Option<ChainSegment> {
        while self.requests.front()?.after_slot <= cursor {
            if let Some(segment) = self.requests.pop_front()?.response {
                return Some(segment);
            }
        }
        None
    }
}
