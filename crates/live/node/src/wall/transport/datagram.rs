//! Small frames as UDP datagrams, which need no state for a pair of nodes.

use super::frame::{Codec, WireFrame};
use super::loss::LossDetector;
use super::{Received, SOCKET_BUFFER_BYTES};
use crate::sys;
use slotsim_types::{MonotonicTime, Nanos};
use socket2::{Domain, Socket, Type};
use std::collections::VecDeque;
use std::io::{self, IoSlice};
use std::net::SocketAddr;
use std::os::fd::{AsFd, BorrowedFd};

/// Longer frames use a stream. A shard of 2 MB fits from 400 validators up.
pub const MAX_DATAGRAM_BYTES: usize = 16 * 1024;

/// Datagrams that may wait in each send queue: a shard for each validator, and more.
const MAX_QUEUED_DATAGRAMS: usize = 32_768;

const SEND_BATCH_SIZE: usize = 64;

/// Beyond loopback, datagrams leave at this interval once a burst is used up. An interface whose queue is full drops
/// them without an error, and a builder sends one to every validator at once (`journal/decisions/multi-host.md`).
const PACING_INTERVAL: Nanos = 30_000;
const PACING_BURST_COUNT: Nanos = 1024;

/// Batches that one call reads from a socket, so that a flood cannot starve timers.
const MAX_RECEIVE_BATCHES: usize = 256;

const MAX_SOCKET_COUNT: usize = 8;

/// The UDP sockets of a node.
///
/// A rebuild receives a burst of shards that exceeds the usual `net.core.rmem_max` of 208 KiB. Where one socket's buffer
/// is too small, several share the port, and the kernel spreads the senders over them.
pub struct DatagramSockets {
    sockets: Vec<Socket>,
    /// Control frames, and shards. The second queue waits for the first, so that a builder's proof does not wait for
    /// its paced shards (`journal/decisions/multi-host.md`).
    send_queues: [VecDeque<(SocketAddr, WireFrame)>; 2],
    receive_buffer: Vec<u8>,
    /// 0 on loopback.
    pacing_interval: Nanos,
    /// When the datagrams sent so far would have left at the paced rate.
    paced_time: MonotonicTime,
    is_throttled: bool,
}

impl DatagramSockets {
    pub fn bind(address: SocketAddr) -> io::Result<DatagramSockets> {
        let mut sockets = Vec::new();
        let mut buffer_bytes = 0;
        while buffer_bytes < SOCKET_BUFFER_BYTES && sockets.len() < MAX_SOCKET_COUNT {
            let socket = Socket::new(Domain::for_address(address), Type::DGRAM.nonblocking(), None)?;
            socket.set_reuse_port(true)?;
            socket.set_recv_buffer_size(SOCKET_BUFFER_BYTES)?;
            socket.set_send_buffer_size(SOCKET_BUFFER_BYTES)?;
            sys::enable_receive_timestamps(&socket)?;
            socket.bind(&address.into())?;
            buffer_bytes += socket.recv_buffer_size()?;
            sockets.push(socket);
        }
        let receive_buffer = vec![0; sys::RECEIVE_BATCH_SIZE * MAX_DATAGRAM_BYTES];
        let pacing_interval = if address.ip().is_loopback() { 0 } else { PACING_INTERVAL };
        let send_queues = Default::default();
        Ok(DatagramSockets {
            sockets,
            send_queues,
            receive_buffer,
            pacing_interval,
            paced_time: MonotonicTime::ZERO,
            is_throttled: false,
        })
    }

    /// Iterates over the sockets' descriptors. The first socket is the one that sends.
    pub fn iter_descriptors(&self) -> impl Iterator<Item = BorrowedFd<'_>> {
        self.sockets.iter().map(Socket::as_fd)
    }

    /// Returns the number of datagrams that the kernel has dropped because a receive buffer was full.
    pub fn count_drops(&self) -> io::Result<u64> {
        self.sockets.iter().map(|socket| sys::read_drop_count(socket).map(u64::from)).sum()
    }

    /// Returns false if the queue is full.
    pub fn queue_frame(&mut self, address: SocketAddr, frame: WireFrame, is_control: bool) -> bool {
        let queue = &mut self.send_queues[usize::from(!is_control)];
        let has_space = queue.len() < MAX_QUEUED_DATAGRAMS;
        if has_space {
            queue.push_back((address, frame));
        }
        has_space
    }

    /// Returns whether frames wait for space in the send buffer.
    pub fn is_blocked(&self) -> bool {
        self.send_queues.iter().any(|queue| !queue.is_empty()) && !self.is_throttled
    }

    /// Returns when to send the frames that wait for the pacing.
    pub fn get_resume_time(&self) -> Option<MonotonicTime> {
        self.is_throttled
            .then(|| self.paced_time - (PACING_BURST_COUNT - SEND_BATCH_SIZE as Nanos) * self.pacing_interval)
    }

    /// Sends queued frames until the send buffer is full or the burst is used up.
    pub fn send_queued_frames(&mut self, now: MonotonicTime) {
        let burst_end = now + PACING_BURST_COUNT * self.pacing_interval;
        self.paced_time = self.paced_time.max(now);
        self.is_throttled = false;
        while let Some(queue) = self.send_queues.iter_mut().find(|queue| !queue.is_empty()) {
            self.is_throttled = self.paced_time > burst_end;
            if self.is_throttled {
                return;
            }
            let batch = (queue.iter().take(SEND_BATCH_SIZE))
                .map(|(address, frame)| (*address, frame.0.each_ref().map(|part| IoSlice::new(part))));
            let finished_count = match sys::send_datagrams(&self.sockets[0], batch) {
                Ok(sent_count) => sent_count,
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => return,
                // The first recipient is unreachable, which is the same as a lost datagram.
                Err(_) => 1,
            };
            queue.drain(..finished_count);
            self.paced_time += finished_count as Nanos * self.pacing_interval;
        }
    }

    /// Appends the valid datagrams that wait on the socket with `socket_index` to `received`.
    pub fn receive_frames(
        &mut self,
        socket_index: usize,
        codec: &Codec,
        loss_detector: &mut LossDetector,
        received: &mut Vec<Received>,
    ) {
        for _ in 0..MAX_RECEIVE_BATCHES {
            let socket = &self.sockets[socket_index];
            let result = sys::receive_datagrams(socket, &mut self.receive_buffer, |datagram, monotonic_time| {
                let envelope = codec.decode_datagram(datagram);
                match &envelope {
                    Some(envelope) => loss_detector.count_received_datagram(envelope.from, envelope.stamp.arrival),
                    None => loss_detector.compare_count(datagram),
                }
                received.extend(envelope.map(|envelope| Received {
                    envelope,
                    monotonic_time,
                    frame_length: datagram.len(),
                }));
            });
            if !result.is_ok_and(|count| count == sys::RECEIVE_BATCH_SIZE) {
                return;
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn paces_frames_beyond_the_burst_and_sends_control_frames_first() {
        let mut sockets = DatagramSockets::bind("127.0.0.1:0".parse().unwrap()).unwrap();
        let address = sockets.sockets[0].local_addr().unwrap().as_socket().unwrap();
        sockets.pacing_interval = PACING_INTERVAL;
        (0..3000).for_each(|_| assert!(sockets.queue_frame(address, WireFrame(Default::default()), false)));
        let mut now = 0;
        sockets.send_queued_frames(MonotonicTime::from_nanos(now));
        assert_eq!(3000 - sockets.send_queues[1].len(), PACING_BURST_COUNT as usize + SEND_BATCH_SIZE);
        assert!(sockets.queue_frame(address, WireFrame(Default::default()), true));
        while let Some(resume_time) = sockets.get_resume_time() {
            assert!(resume_time > MonotonicTime::from_nanos(now) && !sockets.is_blocked());
            now = resume_time.as_nanos();
            sockets.send_queued_frames(MonotonicTime::from_nanos(now));
            assert!(sockets.send_queues[0].is_empty());
        }
        assert!(sockets.send_queues[1].is_empty());
        assert!((1900..2100).contains(&(now / PACING_INTERVAL)), "{now}");
    }

    #[test]
    fn datagrams_beyond_the_receive_buffer_are_counted_as_drops() {
        let sockets = DatagramSockets::bind("127.0.0.1:0".parse().unwrap()).unwrap();
        let (socket, datagram) = (&sockets.sockets[0], [0; MAX_DATAGRAM_BYTES]);
        assert_eq!(sockets.count_drops().unwrap(), 0);
        for _ in 0..2 * socket.recv_buffer_size().unwrap() / MAX_DATAGRAM_BYTES + 2 {
            _ = socket.send_to(&datagram, &socket.local_addr().unwrap());
        }
        assert!(sockets.count_drops().unwrap() > 0);
    }
}
