//! How concurrent uploads of whole messages share a node's uplink.
//!
//! The uplink sends bytes in the order in which they were written. Uploads that start together take turns, each
//! writing one window, and an upload that starts later follows them.

use crate::{
    assembly::Assembly,
    members::{get_transmission_time, get_uplink},
};
use slotsim_state::Saveable;
use slotsim_types::{Context, GossipMessage, Message, NodeId, NodeTime, SECOND};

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

impl Uploads {
    /// Sends the complete `assembly` to `peers`, except those for which it would wait longer than `forward_timeout`
    /// behind an earlier message.
    ///
    /// A connection writes its IDONTWANT with its first window, so that follows the first windows of earlier peers.
    pub fn send_payload(&mut self, context: &mut Context, assembly: &Assembly, mut peers: Vec<NodeId>) {
        let (config, now) = (context.config, context.now);
        let has_stepped_back = now < std::mem::replace(&mut self.updated_at, now);
        self.busy_peers.retain(|&(_, finish)| finish > now && !has_stepped_back);
        let latest_start = now + config.gossip.forward_timeout;
        let send_idontwant =
            |context: &mut Context, peer| context.send(peer, Message::Gossip(GossipMessage::IDontWant(assembly.id)));
        let has_timed_out =
            |peer: &mut NodeId| self.busy_peers.iter().any(|&(busy, finish)| busy == *peer && finish > latest_start);
        peers.extract_if(.., has_timed_out).for_each(|peer| send_idontwant(context, peer));

        let uplink = get_uplink(config, context.node);
        let bandwidth_delay_bytes = (uplink as f64 / 8.0 * config.gossip.round_trip_time as f64 / SECOND as f64) as u32;
        let window_chunk_count = bandwidth_delay_bytes.max(MIN_WINDOW_BYTES).div_ceil(config.gossip.chunk_bytes);
        let mut finish = self.busy_peers.last().map_or(now, |&(_, finish)| finish);
        for first_index in (0..assembly.chunk_count).step_by(window_chunk_count as usize) {
            let end_index = assembly.chunk_count.min(first_index + window_chunk_count);
            for &peer in &peers {
                if first_index == 0 {
                    send_idontwant(context, peer);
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
