//! The two ends of a TCP connection. A connection carries frames in one direction.

use super::frame::{Codec, PREFIX_BYTES, WireFrame};
use super::{Received, SOCKET_BUFFER_BYTES};
use crate::sys;
use bytes::{Buf, Bytes};
use mio::net::TcpStream;
use slotsim_types::{CongestionControl, ProtocolTime};
use socket2::{Domain, Socket, Type};
use std::collections::VecDeque;
use std::io::{self, IoSlice, Write};
use std::{mem, net::SocketAddr};

/// Slices in one vectored write.
const MAX_SLICE_COUNT: usize = 128;

/// Selects `algorithm` for `socket`. The error names the kernel setting that must allow it.
pub fn set_congestion_control(socket: &Socket, algorithm: CongestionControl) -> io::Result<()> {
    let name = algorithm.get_kernel_name();
    socket.set_tcp_congestion(name.as_bytes()).map_err(|error| {
        let advice = "the sysctl net.ipv4.tcp_allowed_congestion_control must list it";
        io::Error::new(error.kind(), format!("cannot select network.congestion_control `{name}`: {error}; {advice}"))
    })
}

/// The sending end.
pub struct Outbound {
    pub stream: TcpStream,
    queue: VecDeque<Bytes>,
    /// Each of these frames enters `queue` only when that is empty.
    background_frames: VecDeque<WireFrame>,
    /// The bytes in both queues, and those in `background_frames`.
    pub queued_bytes: usize,
    pub background_bytes: usize,
    /// When the socket last accepted bytes, or the queue last became non-empty.
    pub active_at: ProtocolTime,
}

impl Outbound {
    /// Starts to connect, without blocking.
    pub fn connect(
        address: SocketAddr,
        congestion_control: Option<CongestionControl>,
        now: ProtocolTime,
    ) -> io::Result<Outbound> {
        // The options precede the SYN: a socket that connects under BBR keeps its pacing under another algorithm.
        let socket = Socket::new(Domain::for_address(address), Type::STREAM.nonblocking(), None)?;
        socket.set_tcp_nodelay(true)?;
        match congestion_control {
            Some(algorithm) => set_congestion_control(&socket, algorithm)?,
            None => socket.set_send_buffer_size(SOCKET_BUFFER_BYTES)?,
        }
        match socket.connect(&address.into()) {
            Err(error) if error.raw_os_error() == Some(libc::EINPROGRESS) => {}
            result => result?,
        }
        let stream = TcpStream::from_std(socket.into());
        Ok(Outbound {
            stream,
            queue: VecDeque::new(),
            background_frames: VecDeque::new(),
            queued_bytes: 0,
            background_bytes: 0,
            active_at: now,
        })
    }

    pub fn queue_frame(&mut self, frame: WireFrame, is_background: bool, now: ProtocolTime) {
        if self.queued_bytes == 0 {
            self.active_at = now;
        }
        self.queued_bytes += frame.get_length();
        if is_background {
            self.background_bytes += frame.get_length();
            self.background_frames.push_back(frame);
        } else {
            self.append_parts(frame);
        }
    }

    fn append_parts(&mut self, frame: WireFrame) {
        self.queue.extend(frame.0.into_iter().filter(|part| !part.is_empty()));
    }

    /// Writes until the queue is empty or the socket is full. After an error the connection is unusable.
    pub fn write_queue(&mut self, now: ProtocolTime) -> io::Result<()> {
        while self.queued_bytes > 0 {
            if let Some(frame) = self.background_frames.pop_front_if(|_| self.queue.is_empty()) {
                self.background_bytes -= frame.get_length();
                self.append_parts(frame);
            }
            let slices: Vec<_> = self.queue.iter().take(MAX_SLICE_COUNT).map(|part| IoSlice::new(part)).collect();
            let mut written = match self.stream.write_vectored(&slices) {
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => break,
                result => result?,
            };
            self.active_at = now;
            self.queued_bytes -= written;
            while let Some(part) = self.queue.pop_front_if(|part| part.len() <= written) {
                written -= part.len();
            }
            if let Some(part) = self.queue.front_mut() {
                part.advance(written);
            }
        }
        Ok(())
    }
}

/// The receiving end. It allocates nothing until the peer has sent a valid handshake.
pub struct Inbound {
    pub stream: TcpStream,
    pub is_authenticated: bool,
    /// The sender has been asked to close the connection.
    pub is_closing: bool,
    /// When the connection was accepted, or last completed a frame.
    pub active_at: ProtocolTime,
    /// Whether the connection crosses a real network, which loses and reorders packets.
    can_reorder: bool,
    /// The prefix of the frame whose body is being read.
    current_prefix: Option<[u8; PREFIX_BYTES]>,
    body: Vec<u8>,
    /// How many bytes of `body` have been read.
    body_offset: usize,
    next_prefix: [u8; PREFIX_BYTES],
    next_prefix_length: usize,
}

impl Inbound {
    pub fn new(stream: TcpStream, can_reorder: bool, now: ProtocolTime) -> Inbound {
        Inbound {
            stream,
            is_authenticated: false,
            is_closing: false,
            active_at: now,
            can_reorder,
            current_prefix: None,
            body: Vec::new(),
            body_offset: 0,
            next_prefix: [0; PREFIX_BYTES],
            next_prefix_length: 0,
        }
    }

    /// Reads until the socket is empty, and appends complete frames to `received`. Each call to the kernel reads the
    /// rest of a body into its final buffer, and the next prefix with it. After an error the connection is unusable.
    pub fn read_frames(&mut self, codec: &Codec, now: ProtocolTime, received: &mut Vec<Received>) -> io::Result<()> {
        loop {
            let body_remainder = self.body.len() - self.body_offset;
            let overflow = &mut self.next_prefix[self.next_prefix_length..];
            let capacity = body_remainder + overflow.len();
            let (byte_count, mut monotonic_time) =
                match sys::receive_stream(&self.stream, [&mut self.body[self.body_offset..], overflow]) {
                    Ok((0, _)) => return Err(io::ErrorKind::UnexpectedEof.into()),
                    Err(error) if error.kind() == io::ErrorKind::WouldBlock => return Ok(()),
                    result => result?,
                };
            self.next_prefix_length += byte_count.saturating_sub(body_remainder);
            self.body_offset += byte_count.min(body_remainder);
            if let Some(prefix) = self.current_prefix.take_if(|_| self.body_offset == self.body.len()) {
                self.body_offset = 0;
                // A packet keeps its timestamp while it waits for the retransmission of an earlier one.
                if self.can_reorder {
                    monotonic_time = monotonic_time.max(sys::get_in_order_receipt_time(&self.stream)?);
                }
                let body = Bytes::from(mem::take(&mut self.body));
                let envelope = codec.decode_frame(&prefix, &body, |range| body.slice(range));
                received.push(Received {
                    envelope: envelope.ok_or(io::ErrorKind::InvalidData)?,
                    monotonic_time,
                    frame_length: PREFIX_BYTES + body.len(),
                });
                self.active_at = now;
            }
            if self.next_prefix_length == PREFIX_BYTES {
                self.next_prefix_length = 0;
                self.start_frame(codec, now).ok_or(io::ErrorKind::InvalidData)?;
            }
            if byte_count < capacity {
                return Ok(());
            }
        }
    }

    fn start_frame(&mut self, codec: &Codec, now: ProtocolTime) -> Option<()> {
        if !self.is_authenticated {
            self.is_authenticated = codec.verify_handshake(&self.next_prefix, now);
            return self.is_authenticated.then_some(());
        }
        let length = codec.get_body_length(&self.next_prefix)?;
        self.body = vec![0; length];
        self.current_prefix = Some(self.next_prefix);
        Some(())
    }
}
