//! Authenticated, unreliable delivery of messages between the nodes of a run on the wall clock.
//!
//! Small messages go between arbitrary pairs, so they are datagrams. Chunks and other large messages use streams.
//! Nothing blocks, and a full queue drops. Each `now` is a true time. `journal/decisions/transport.md` compares the options.

mod connection;
mod datagram;
mod frame;
mod loss;
mod stream;
#[cfg(test)]
mod tests;

use crate::TransportKey;
use crate::wall::network::{Envelope, Outgoing};
use datagram::{DatagramSockets, MAX_DATAGRAM_BYTES};
use frame::Codec;
use loss::LossDetector;
use rustix::event::{PollFd, PollFlags};
use slotsim_clock::get_monotonic_time;
use slotsim_types::{Config, Message, MonotonicTime, Nanos, NodeId, ProtocolTime, RepairMessage, TransportModel};
use std::{io, mem, net::SocketAddr};
use stream::Streams;

/// The kernel buffer that a socket asks for in each direction. It holds a wave of shards or a stripe of a payload.
const SOCKET_BUFFER_BYTES: usize = 2 << 20;

/// A message, and the time at which the kernel received its last byte.
#[derive(Debug)]
pub struct Received {
    pub envelope: Envelope,
    pub monotonic_time: MonotonicTime,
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
    streams: Streams,
    pub loss_detector: LossDetector,
    /// Whether a limit of this host has dropped a message.
    pub has_host_drop: bool,
}

impl Transport {
    /// Listens on the address of `node` in `addresses`.
    pub fn bind(config: &Config, node: NodeId, addresses: Vec<SocketAddr>, key: TransportKey) -> io::Result<Transport> {
        let congestion_control = (config.transport == TransportModel::Host).then_some(config.congestion_control);
        // The listener is first because it is exclusive: the UDP sockets would share their port with another process.
        let streams = Streams::bind(addresses[node.as_usize()], congestion_control)?;
        let datagrams = DatagramSockets::bind(addresses[node.as_usize()])?;
        let (codec, loss_detector) = (Codec::new(config, node, key), LossDetector::new(config, node, &addresses, key));
        Ok(Transport { codec, addresses, datagrams, has_host_drop: false, streams, loss_detector })
    }

    /// Returns whether a limit of this host has dropped a message since the previous call.
    pub fn take_host_drop(&mut self) -> bool {
        mem::take(&mut self.has_host_drop) | mem::take(&mut self.streams.has_host_drop)
    }

    /// See [`LossDetector::record_drop_count`].
    pub fn sample_drop_count(&mut self, now: ProtocolTime, running_since: ProtocolTime) -> io::Result<()> {
        self.datagrams.count_drops().map(|count| self.loss_detector.record_drop_count(count, now, running_since))
    }

    /// Queues a message for [`Transport::send_queued_messages`]. Returns false if it was dropped.
    pub fn queue_message(&mut self, Outgoing { to, stamp, message }: Outgoing, now: ProtocolTime) -> bool {
        // Short chunks also need flow control, because they come in bursts.
        let is_chunk = message.is_gossip_chunk() || matches!(message, Message::PayloadChunk(_));
        let is_repair_shard = matches!(message, Message::Repair(RepairMessage::Shard(_)));
        let is_control = !is_repair_shard && !matches!(message, Message::Shard(_) | Message::ShardRange(_));
        let frame = self.codec.encode_frame(to, stamp, message);
        let address = self.addresses[to.as_usize()];
        if is_chunk || frame.get_length() > MAX_DATAGRAM_BYTES {
            self.streams.queue_frame(&self.codec, (to, address), frame, is_repair_shard, now)
        } else {
            let is_queued = self.datagrams.queue_frame(address, frame, is_control);
            self.has_host_drop |= !is_queued;
            if is_queued {
                self.loss_detector.count_sent_datagram(to, stamp.arrival, now);
            }
            is_queued
        }
    }

    /// Queues the due counts of [`LossDetector`], behind every datagram that they count.
    pub fn queue_datagram_counts(&mut self, now: ProtocolTime) {
        for (to, frame) in self.loss_detector.take_count_frames(now) {
            self.datagrams.queue_frame(self.addresses[to.as_usize()], frame, false);
        }
    }

    pub fn send_queued_messages(&mut self, now: ProtocolTime) {
        self.datagrams.send_queued_frames(get_monotonic_time());
        self.streams.send_queued_frames(now);
    }

    /// Returns the wall time after which [`Transport::send_queued_messages`] must be called again, if paced datagrams wait.
    pub fn get_pacing_delay(&self) -> Option<Nanos> {
        self.datagrams.get_resume_time().map(|time| (time - get_monotonic_time()).max(0))
    }

    /// Appends the descriptors to wait for. Unless `should_watch_streams`, stream data does not end the wait.
    pub fn append_descriptors<'a>(&'a self, descriptors: &mut Vec<PollFd<'a>>, should_watch_streams: bool) {
        let stream_flags = if should_watch_streams { PollFlags::IN } else { PollFlags::empty() };
        descriptors.push(PollFd::from_borrowed_fd(self.streams.get_descriptor(), stream_flags));
        descriptors.extend(self.datagrams.iter_descriptors().enumerate().map(|(index, descriptor)| {
            let is_sending = index == 0 && self.datagrams.is_blocked();
            PollFd::from_borrowed_fd(
                descriptor,
                if is_sending { PollFlags::IN | PollFlags::OUT } else { PollFlags::IN },
            )
        }));
    }

    /// Reads the sockets that are ready or were not watched. `readiness` is the result of polling the descriptors that
    /// [`Transport::append_descriptors`] appended.
    pub fn receive_messages(
        &mut self,
        readiness: &[bool],
        were_streams_watched: bool,
        now: ProtocolTime,
        received: &mut Vec<Received>,
    ) -> io::Result<()> {
        for (socket_index, &is_ready) in readiness[1..].iter().enumerate() {
            if is_ready {
                self.datagrams.receive_frames(socket_index, &self.codec, &mut self.loss_detector, received);
            }
        }
        if !were_streams_watched || readiness[0] {
            self.streams.handle_events(&self.codec, now, received)?;
        }
        Ok(())
    }

    /// Closes idle and stalled connections. Call it about once a slot.
    pub fn expire_connections(&mut self, now: ProtocolTime, received: &mut Vec<Received>) {
        self.streams.expire_connections(&self.codec, now, received);
    }
}
