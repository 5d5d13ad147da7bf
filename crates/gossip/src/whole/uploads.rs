//! How concurrent uploads of whole messages share a node's uplink.
//!
//! The uplink sends bytes in the order in which they were written. An upload writes one send buffer, and the next when
//! that has left. So messages that fit in a buffer leave one after the other, and longer ones take turns.

use super::State;
use crate::{
    assembly::Assembly,
    members::{get_transmission_time, get_uplink},
    router::Entry,
};
use slotsim_types::{Context, GossipTimer, Nanos, NodeId, PayloadId, SECOND, Timer};
use std::collections::VecDeque;

/// The initial receive window of a yamux stream, over which libp2p sends gossipsub messages.
const MIN_BUFFER_BYTES: u64 = 256 * 1024;

#[derive(Default)]
pub(super) struct Uploads {
    /// The uploads with a buffer on the uplink, in its order. Each has a timer, and each peer has at most one.
    active: VecDeque<Upload>,
    /// The uploads that wait for an earlier one to the same peer, and since when.
    queued: Vec<(Upload, Nanos)>,
    /// When the last active buffer will have left the uplink.
    busy_until: Nanos,
}

#[derive(Clone, Copy)]
struct Upload {
    payload: PayloadId,
    peer: NodeId,
    next_index: u32,
}

impl Uploads {
    /// Starts sending the complete `assembly` to `peer`, or queues it behind the message that is being sent to `peer`.
    pub fn send_payload(&mut self, context: &mut Context, assembly: &Assembly, peer: NodeId) {
        let upload = Upload { payload: assembly.id, peer, next_index: 0 };
        if self.active.iter().any(|active| active.peer == peer) {
            self.queued.push((upload, context.now));
        } else {
            self.write_buffer(context, assembly, upload);
        }
    }

    /// Removes the uploads of `payload` to `peer` that have not started. A message cannot be cut short.
    pub fn cancel_queued(&mut self, payload: &PayloadId, peer: NodeId) {
        self.queued.retain(|(upload, _)| upload.peer != peer || upload.payload != *payload);
    }

    /// The oldest buffer has left. Its connection continues with the same message, or with the next that has waited no
    /// longer than `forward_timeout`.
    pub fn handle_timer(&mut self, context: &mut Context, entries: &[Entry<State>]) {
        let Some(mut upload) = self.active.pop_front() else { return };
        let oldest_time = context.now - context.config.gossip.forward_timeout;
        self.queued.retain(|&(_, queued_at)| queued_at >= oldest_time);
        loop {
            let mut assemblies = entries.iter().map(|entry| &entry.assembly);
            if let Some(assembly) = assemblies.find(|assembly| assembly.id == upload.payload && assembly.is_complete())
                && upload.next_index < assembly.chunk_count
            {
                return self.write_buffer(context, assembly, upload);
            }
            let Some(index) = self.queued.iter().position(|(queued, _)| queued.peer == upload.peer) else { return };
            upload = self.queued.remove(index).0;
        }
    }

    fn write_buffer(&mut self, context: &mut Context, assembly: &Assembly, upload: Upload) {
        let (config, uplink) = (context.config, get_uplink(context.config, context.node));
        // TCP and yamux both grow their buffers to the bandwidth-delay product.
        let rtt = config.gossip.stripe_count as i64 * 1_000_000 * super::ev("BDP", 100) / 100;
        let buffer_bytes = (u128::from(uplink / 8) * rtt as u128 / SECOND as u128).min(4 << 20) as u64;
        let buffer_chunk_count = buffer_bytes.max(MIN_BUFFER_BYTES).div_ceil(config.gossip.chunk_bytes.into()) as u32;
        let end_index = assembly.chunk_count.min(upload.next_index + buffer_chunk_count);
        let mut byte_count = 0;
        for index in upload.next_index..end_index {
            assembly.send_chunk(context, upload.peer, index);
            byte_count += u64::from(config.get_chunk_length(assembly.id.length, index));
        }
        // An idle uplink forgets `busy_until`, which a step of the clock may have left in the future.
        let start = if self.active.is_empty() { context.now } else { self.busy_until.max(context.now) };
        self.busy_until = start + get_transmission_time(byte_count, uplink);
        self.active.push_back(Upload { next_index: end_index, ..upload });
        context.set_timer(
            if super::ev("PACE", 1) == 1 { self.busy_until } else { context.now },
            Timer::Gossip(GossipTimer::Upload),
        );
    }
}
