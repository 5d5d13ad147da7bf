//! Authenticated, unreliable delivery of messages between the nodes of a run.
//!
//! Small messages go between arbitrary pairs, so they are datagrams. Chunks and other large messages use streams.
//! Only shared pacing blocks, and a full queue drops. Each `now` is a true time. `journal/transport.md` compares the options.

mod connection;
mod datagram;
mod frame;
mod stream;
#[cfg(test)]
mod tests;

pub use frame::{Envelope, Stamp};

use crate::TransportKey;
use datagram::{DatagramSockets, MAX_DATAGRAM_BYTES, estimate_buffer_bytes};
use frame::{Codec, Frame};
use libc::{POLLIN, POLLOUT, pollfd};
use slotsim_clock::{ClockTable, get_monotonic_time};
use slotsim_types::{Config, Message, Nanos, NodeId, RepairMessage};
use std::{collections::VecDeque, io, net::SocketAddr, sync::Arc};
use stream::Streams;

/// The kernel buffer that a socket asks for in each direction. It holds a wave of shards or a stripe of a payload.
const SOCKET_BUFFER_BYTES: usize = 2 << 20;

/// A message, and the time at which the kernel received its last byte.
#[derive(Debug)]
pub struct Received {
    pub envelope: Envelope,
    pub unix_time: Nanos,
    pub frame_length: usize,
}

impl Received {
    /// Returns the bytes that holding the message counts for. A faulty peer's frame can exceed the modelled size.
    pub fn get_held_size(&self, config: &Config) -> usize {
        self.envelope.message.get_wire_size(config).max(self.frame_length)
    }
}

/// The sockets of one node.
pub struct Transport {
    codec: Codec,
    /// Indexed by node id.
    addresses: Vec<SocketAddr>,
    datagrams: DatagramSockets,
    /// The datagrams for which another host's clock may still wait, with their modelled arrivals.
    retained_datagrams: VecDeque<(Nanos, SocketAddr, Frame)>,
    streams: Streams,
}

impl Transport {
    /// Listens on the address of `node` in `addresses`.
    pub fn bind(config: &Config, node: NodeId, addresses: Vec<SocketAddr>, key: TransportKey) -> io::Result<Transport> {
        // The listener is first because it is exclusive: the UDP sockets would share their port with another process.
        let streams = Streams::bind(addresses[node.as_usize()])?;
        let datagrams = DatagramSockets::bind(addresses[node.as_usize()])?;
        Ok(Transport {
            codec: Codec::new(config, node, key),
            addresses,
            datagrams,
            retained_datagrams: VecDeque::new(),
            streams,
        })
    }

    /// Makes datagrams wait for those of the other nodes that use `table`.
    pub fn share_pacing(&mut self, table: Arc<ClockTable>) {
        self.datagrams.host_pacer = Some(table);
    }

    /// Queues `message` for [`Transport::send_queued_messages`]. Returns false if it was dropped.
    ///
    /// A datagram uses the stream instead unless `reserve_space` accepts the buffer space that it needs and the space
    /// that a socket has for it.
    pub fn queue_message(
        &mut self,
        (to, message): (NodeId, Message),
        stamp: Stamp,
        now: Nanos,
        reserve_space: impl FnOnce(u64, u64) -> bool,
    ) -> bool {
        // Short chunks also need flow control, because they come in bursts.
        let is_chunk = matches!(&message, Message::Gossip(gossip) if gossip.is_bulk())
            || matches!(message, Message::PayloadChunk(_));
        let is_repair_shard = matches!(message, Message::Repair(RepairMessage::Shard(_)));
        let is_control = !is_repair_shard && !matches!(message, Message::Shard(_));
        let frame = self.codec.encode_frame(to, stamp, message);
        let address = self.addresses[to.as_usize()];
        if is_chunk
            || frame.get_length() > MAX_DATAGRAM_BYTES
            || !reserve_space(estimate_buffer_bytes(&frame), self.datagrams.buffer_bytes)
        {
            self.streams.queue_frame(&self.codec, (to, address), frame, is_repair_shard, now)
        } else {
            self.retained_datagrams.extend((stamp.sequence != 0).then(|| (stamp.arrival, address, frame.clone())));
            self.datagrams.queue_frame(address, frame, is_control)
        }
    }

    /// Forgets the datagrams to other hosts that arrive before `watermark`, and queues the others again if `should_resend`.
    pub fn update_retained_datagrams(&mut self, watermark: Nanos, should_resend: bool) {
        while self.retained_datagrams.pop_front_if(|(arrival, ..)| *arrival < watermark).is_some() {}
        if should_resend {
            for (_, address, frame) in self.retained_datagrams.iter().filter(|(arrival, ..)| *arrival >= watermark) {
                self.datagrams.queue_frame(*address, frame.clone(), false);
            }
        }
    }

    pub fn send_queued_messages(&mut self, now: Nanos) {
        self.datagrams.send_queued_frames(get_monotonic_time());
        self.streams.send_queued_frames(now);
    }

    /// Returns the wall time after which [`Transport::send_queued_messages`] must be called again, if paced datagrams wait.
    pub fn get_pacing_delay(&self) -> Option<Nanos> {
        self.datagrams.get_resume_time().map(|time| (time - get_monotonic_time()).max(0))
    }

    /// Closes the outbound connections to the peers that `is_affected` selects, and drops their queued frames.
    pub fn close_connections(&mut self, is_affected: impl Fn(NodeId) -> bool) {
        self.streams.close_connections(is_affected);
    }

    /// Iterates over the peers whose frames wait until they read their streams.
    pub fn iter_blocked_peers(&self) -> impl Iterator<Item = NodeId> {
        self.streams.iter_blocked_peers()
    }

    /// Appends the descriptors to wait for. Unless `should_watch_streams`, stream data does not end the wait.
    pub fn append_descriptors(&self, descriptors: &mut Vec<pollfd>, should_watch_streams: bool) {
        let stream_descriptor = if should_watch_streams { self.streams.get_descriptor() } else { -1 };
        descriptors.push(pollfd { fd: stream_descriptor, events: POLLIN, revents: 0 });
        descriptors.extend(self.datagrams.iter_descriptors().enumerate().map(|(index, fd)| {
            let is_sending = index == 0 && self.datagrams.is_blocked();
            pollfd { fd, events: if is_sending { POLLIN | POLLOUT } else { POLLIN }, revents: 0 }
        }));
    }

    /// Reads the sockets that are ready or were not watched. `descriptors` are those that
    /// [`Transport::append_descriptors`] appended, after the wait.
    pub fn receive_messages(
        &mut self,
        descriptors: &[pollfd],
        now: Nanos,
        received: &mut Vec<Received>,
    ) -> io::Result<()> {
        for (socket_index, descriptor) in descriptors[1..].iter().enumerate() {
            if descriptor.revents != 0 {
                self.datagrams.receive_frames(socket_index, &self.codec, received);
            }
        }
        if descriptors[0].fd < 0 || descriptors[0].revents != 0 {
            self.streams.handle_events(&self.codec, now, received)?;
        }
        Ok(())
    }

    /// Closes idle and stalled connections. Call it about once a slot.
    pub fn expire_connections(&mut self, now: Nanos, received: &mut Vec<Received>) {
        self.streams.expire_connections(&self.codec, now, received);
    }
}
