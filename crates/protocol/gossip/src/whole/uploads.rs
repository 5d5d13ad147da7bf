//! How concurrent uploads of whole messages share a node's uplink.
//!
//! The uplink sends bytes in the order in which they were written. Uploads that start together take turns, each
//! writing one window, and an upload that starts later follows them.

use crate::{
    assembly::Assembly,
    members::{get_transmission_time, get_uplink},
    router::get_repair_timer,
};
use slotsim_state::Saveable;
use slotsim_types::{Context, GossipMessage, Message, NodeId, NodeTime, SECOND, Timer};

/// The initial receive window of a yamux stream, over which libp2p sends gossipsub messages. Like a socket's buffer, it
/// grows to the bandwidth-delay product.
const MIN_WINDOW_BYTES: u32 = 256 * 1024;

#[derive(Default, Saveable)]
pub(super) struct Uploads {
    /// The peers with an unfinished upload, and when it will have left the uplink. The last entry ends last.
    busy_peers: Vec<(NodeId, NodeTime)>,
    /// When `busy_peers` was last updated, to detect a clock that has stepped back.
    updated_at: NodeTime,
}

/// The forwards of one payload that wait behind earlier messages to their peers. Unlike an upload, they can be withdrawn.
#[derive(Default, Saveable)]
pub(super) struct QueuedForwards {
    /// Each peer, and the latest start of its upload.
    peers: Vec<(NodeId, NodeTime)>,
    is_timer_set: bool,
}

impl QueuedForwards {
    pub fn withdraw_forwards(&mut self, peer: NodeId) {
        self.peers.retain(|&(queued, _)| queued != peer);
    }
}

fn send_idontwant(context: &mut Context, assembly: &Assembly, peer: NodeId) {
    context.send(peer, Message::Gossip(GossipMessage::IDontWant(assembly.id)));
}

impl Uploads {
    /// Sends the complete `assembly` to those of `peers` that have no unfinished upload, and adds the others to `queue`.
    pub fn send_payload(
        &mut self,
        context: &mut Context,
        assembly: &Assembly,
        queue: &mut QueuedForwards,
        mut peers: Vec<NodeId>,
    ) {
        self.remove_finished_uploads(context.now);
        let latest_start = context.now + context.config.gossip.forward_timeout;
        for peer in peers.extract_if(.., |peer| self.find_finish_time(*peer).is_some()) {
            send_idontwant(context, assembly, peer);
            queue.peers.push((peer, latest_start));
        }
        self.write_uploads(context, assembly, &peers, true);
        self.schedule_forwards(context, assembly, queue);
    }

    /// Starts the forwards of `queue` whose peers have no unfinished upload.
    pub fn handle_timer(&mut self, context: &mut Context, assembly: &Assembly, queue: &mut QueuedForwards) {
        self.remove_finished_uploads(context.now);
        let due_forwards = queue.peers.extract_if(.., |(peer, _)| self.find_finish_time(*peer).is_none());
        let peers = Vec::from_iter(due_forwards.map(|(peer, _)| peer));
        self.write_uploads(context, assembly, &peers, false);
        queue.is_timer_set = false;
        self.schedule_forwards(context, assembly, queue);
    }

    /// Drops the forwards that would wait longer than `forward_timeout`. The others start together, because none of their
    /// bytes could leave the uplink before the last upload that one of them waits for.
    fn schedule_forwards(&self, context: &mut Context, assembly: &Assembly, queue: &mut QueuedForwards) {
        queue.peers.retain(|&(peer, latest_start)| self.find_finish_time(peer).is_none_or(|time| time <= latest_start));
        if let Some(time) = queue.peers.iter().filter_map(|&(peer, _)| self.find_finish_time(peer)).max()
            && !std::mem::replace(&mut queue.is_timer_set, true)
        {
            context.set_timer(time, Timer::Gossip(get_repair_timer(&assembly.id)));
        }
    }

    fn remove_finished_uploads(&mut self, now: NodeTime) {
        let has_stepped_back = now < std::mem::replace(&mut self.updated_at, now);
        self.busy_peers.retain(|&(_, finish)| finish > now && !has_stepped_back);
    }

    fn find_finish_time(&self, peer: NodeId) -> Option<NodeTime> {
        self.busy_peers.iter().rfind(|&&(busy, _)| busy == peer).map(|&(_, finish)| finish)
    }

    /// A connection writes its IDONTWANT with its first window, so that follows the first windows of earlier peers.
    fn write_uploads(&mut self, context: &mut Context, assembly: &Assembly, peers: &[NodeId], has_idontwant: bool) {
        let (config, now) = (context.config, context.now);
        let uplink = get_uplink(config, context.node);
        let bandwidth_delay_bytes = (uplink as f64 / 8.0 * config.gossip.round_trip_time as f64 / SECOND as f64) as u32;
        let window_chunk_count = bandwidth_delay_bytes.max(MIN_WINDOW_BYTES).div_ceil(config.gossip.chunk_bytes);
        let mut finish = self.busy_peers.last().map_or(now, |&(_, finish)| finish);
        for first_index in (0..assembly.chunk_count).step_by(window_chunk_count as usize) {
            let end_index = assembly.chunk_count.min(first_index + window_chunk_count);
            for &peer in peers {
                if first_index == 0 && has_idontwant {
                    send_idontwant(context, assembly, peer);
                }
                for index in first_index..end_index {
                    assembly.send_chunk(context, peer, index);
                    finish += get_transmission_time(
                        config,
                        config.get_chunk_length(assembly.id.length, index).into(),
                        uplink,
                    );
                }
                if end_index == assembly.chunk_count {
                    self.busy_peers.push((peer, finish));
                }
            }
        }
    }
}
