//! Large frames over TCP connections, which are opened on demand, limited in number and closed when idle.

use super::connection::{Inbound, Outbound, set_congestion_control};
use super::frame::{Codec, WireFrame};
use super::{Received, SOCKET_BUFFER_BYTES};
use crate::sys;
use mio::{Events, Interest, Poll, Token, net::TcpListener};
use slotsim_types::{CongestionControl, Nanos, NodeId, ProtocolTime, SECOND};
use socket2::{Domain, Socket, Type};
use std::collections::HashMap;
use std::os::fd::{AsFd, BorrowedFd};
use std::{
    io, mem,
    net::{Shutdown, SocketAddr},
    time::Duration,
};

/// Connections in each direction. A shard that exceeds a datagram implies fewer validators than this, at 2 MB.
pub const MAX_CONNECTION_COUNT: usize = 400;

/// Further inbound connections that may wait for their senders to close them. Closing one here instead would lose the
/// frame that its sender is just writing.
const MAX_CLOSING_COUNT: usize = 200;

/// Accepted connections that have not completed the handshake. A further one replaces the oldest.
pub const MAX_UNAUTHENTICATED_COUNT: usize = 64;

/// A connection's background queue holds this many of the largest frames.
const MAX_BACKGROUND_FRAME_COUNT: usize = 16;

const LISTEN_BACKLOG: usize = 1024;

/// Closes a connection that has not completed the handshake, or whose peer accepts no bytes.
pub const STALL_TIMEOUT: Nanos = 5 * SECOND;

/// Closes an unused connection at the sender. The receiver waits twice as long, so it does not cut off a frame.
const IDLE_TIMEOUT: Nanos = 60 * SECOND;

/// The token of an outbound connection is its peer's id. Those of inbound connections follow this one.
const LISTENER: Token = Token(1 << 32);

/// The listener and the connections of a node, behind one `epoll` descriptor.
pub struct Streams {
    poll: Poll,
    events: Events,
    listener: TcpListener,
    /// `Some` if the run measures the kernel's TCP, which then also sizes the socket buffers.
    congestion_control: Option<CongestionControl>,
    outbound: HashMap<NodeId, Outbound>,
    inbound: HashMap<Token, Inbound>,
    last_inbound_token: Token,
    /// The peers whose queues became non-empty since the last send.
    unsent_peers: Vec<NodeId>,
    /// Whether a frame was lost to a limit of this host, and not to a peer that is down or paused.
    pub has_host_drop: bool,
}

impl Streams {
    pub fn bind(address: SocketAddr, congestion_control: Option<CongestionControl>) -> io::Result<Streams> {
        let socket = Socket::new(Domain::for_address(address), Type::STREAM.nonblocking(), None)?;
        socket.set_reuse_address(true)?;
        match congestion_control {
            Some(algorithm) => set_congestion_control(&socket, algorithm)?,
            None => socket.set_recv_buffer_size(SOCKET_BUFFER_BYTES)?,
        }
        sys::enable_receive_timestamps(&socket)?;
        socket.bind(&address.into())?;
        socket.listen(LISTEN_BACKLOG as i32)?;
        let mut listener = TcpListener::from_std(socket.into());
        let poll = Poll::new()?;
        poll.registry().register(&mut listener, LISTENER, Interest::READABLE)?;
        Ok(Streams {
            poll,
            // One call returns the events of every socket.
            events: Events::with_capacity(2 * MAX_CONNECTION_COUNT + MAX_CLOSING_COUNT + MAX_UNAUTHENTICATED_COUNT + 1),
            listener,
            congestion_control,
            outbound: HashMap::new(),
            inbound: HashMap::new(),
            last_inbound_token: LISTENER,
            unsent_peers: Vec::new(),
            has_host_drop: false,
        })
    }

    /// Returns a descriptor that is readable when [`Streams::handle_events`] has work.
    pub fn get_descriptor(&self) -> BorrowedFd<'_> {
        self.poll.registry().as_fd()
    }

    /// Returns false if the peer's queue is full or no connection can be opened. A background frame has a queue of its
    /// own, which waits for the other.
    pub fn queue_frame(
        &mut self,
        codec: &Codec,
        (to, address): (NodeId, SocketAddr),
        frame: WireFrame,
        is_background: bool,
        now: ProtocolTime,
    ) -> bool {
        if !self.outbound.contains_key(&to)
            && let Err(error) = self.open_connection(codec, to, address, now)
        {
            self.has_host_drop |=
                !matches!(error.kind(), io::ErrorKind::ConnectionRefused | io::ErrorKind::ConnectionReset);
            return false;
        }
        let connection = self.outbound.get_mut(&to).expect("the connection exists or was just opened");
        let (queued_bytes, max_bytes) = match is_background {
            true => (connection.background_bytes, MAX_BACKGROUND_FRAME_COUNT * codec.get_max_frame_bytes()),
            false => (connection.queued_bytes - connection.background_bytes, codec.get_max_frame_bytes()),
        };
        if queued_bytes + frame.get_length() > max_bytes {
            return false;
        }
        if connection.queued_bytes == 0 {
            self.unsent_peers.push(to);
        }
        connection.queue_frame(frame, is_background, now);
        true
    }

    fn open_connection(&mut self, codec: &Codec, to: NodeId, address: SocketAddr, now: ProtocolTime) -> io::Result<()> {
        if self.outbound.len() >= MAX_CONNECTION_COUNT {
            // The kernel still delivers what a closed socket has accepted.
            self.send_queued_frames(now);
            let candidates = self.outbound.iter().map(|(&peer, end)| (end.queued_bytes > 0, end.active_at, peer));
            if let Some((has_queued_frames, _, peer)) = candidates.min() {
                self.has_host_drop |= has_queued_frames;
                self.outbound.remove(&peer);
            }
        }
        let mut connection = Outbound::connect(address, self.congestion_control, now)?;
        let interest = Interest::READABLE | Interest::WRITABLE;
        self.poll.registry().register(&mut connection.stream, Token(to.as_usize()), interest)?;
        connection.queue_frame(codec.encode_handshake(to, now), false, now);
        // The recipient keeps few connections without a handshake.
        connection.write_queue(now)?;
        self.outbound.insert(to, connection);
        Ok(())
    }

    /// Writes the newly queued frames, with one call for each peer.
    pub fn send_queued_frames(&mut self, now: ProtocolTime) {
        for peer in mem::take(&mut self.unsent_peers) {
            self.write_connection(peer, now);
        }
    }

    fn write_connection(&mut self, peer: NodeId, now: ProtocolTime) {
        if self.outbound.get_mut(&peer).is_some_and(|connection| connection.write_queue(now).is_err()) {
            self.outbound.remove(&peer);
        }
    }

    /// Accepts, reads and writes whatever is ready, and appends complete frames to `received`.
    pub fn handle_events(&mut self, codec: &Codec, now: ProtocolTime, received: &mut Vec<Received>) -> io::Result<()> {
        match self.poll.poll(&mut self.events, Some(Duration::ZERO)) {
            Err(error) if error.kind() == io::ErrorKind::Interrupted => return Ok(()),
            result => result?,
        }
        let events = self.events.iter().map(|event| (event.token(), event.is_read_closed() || event.is_error()));
        for (token, is_closed) in events.collect::<Vec<_>>() {
            if token == LISTENER {
                self.accept_connections(codec, now, received);
            } else if token > LISTENER {
                let connection = self.inbound.get_mut(&token);
                if connection.is_some_and(|end| end.read_frames(codec, now, received).is_err()) || is_closed {
                    self.inbound.remove(&token);
                }
            } else {
                let peer = NodeId(token.0 as u32);
                self.write_connection(peer, now);
                if is_closed && self.outbound.get(&peer).is_some_and(|connection| connection.queued_bytes == 0) {
                    self.outbound.remove(&peer);
                }
            }
        }
        Ok(())
    }

    fn accept_connections(&mut self, codec: &Codec, now: ProtocolTime, received: &mut Vec<Received>) {
        for _ in 0..=LISTEN_BACKLOG {
            let Ok((stream, _)) = self.listener.accept() else { return };
            let mut connection = Inbound::new(stream, self.congestion_control.is_some(), now);
            self.last_inbound_token.0 += 1;
            let token = self.last_inbound_token;
            if connection.read_frames(codec, now, received).is_ok()
                && self.poll.registry().register(&mut connection.stream, token, Interest::READABLE).is_ok()
            {
                self.inbound.insert(token, connection);
                self.evict_inbound(false, MAX_UNAUTHENTICATED_COUNT, codec, now, received);
                self.evict_inbound(true, MAX_CONNECTION_COUNT + MAX_CLOSING_COUNT, codec, now, received);
                self.request_close();
            }
        }
    }

    /// Asks the sender of the least recently active connection to close it, if there are too many.
    fn request_close(&mut self) {
        let open: Vec<_> = self.inbound.iter_mut().filter(|(_, end)| end.is_authenticated && !end.is_closing).collect();
        if open.len() > MAX_CONNECTION_COUNT
            && let Some((_, end)) = open.into_iter().min_by_key(|(token, end)| (end.active_at, **token))
        {
            end.is_closing = true;
            // It fails only for a connection that is already closed.
            let _ = end.stream.shutdown(Shutdown::Write);
        }
    }

    /// Closes the least recently active connection of one kind if there are more than `limit`, unless a last read
    /// completes its handshake.
    fn evict_inbound(
        &mut self,
        is_authenticated: bool,
        limit: usize,
        codec: &Codec,
        now: ProtocolTime,
        received: &mut Vec<Received>,
    ) {
        let candidates = self.inbound.iter_mut().filter(|(_, end)| end.is_authenticated == is_authenticated);
        let candidates: Vec<_> = candidates.collect();
        if candidates.len() > limit
            && let Some((&token, end)) = candidates.into_iter().min_by_key(|(token, end)| (end.active_at, **token))
            && (end.read_frames(codec, now, received).is_err() || end.is_authenticated == is_authenticated)
        {
            self.inbound.remove(&token);
        }
    }

    /// Closes idle and stalled connections, and accepts those that a lack of descriptors left waiting.
    pub fn expire_connections(&mut self, codec: &Codec, now: ProtocolTime, received: &mut Vec<Received>) {
        self.outbound
            .retain(|_, end| now - end.active_at < if end.queued_bytes > 0 { STALL_TIMEOUT } else { IDLE_TIMEOUT });
        self.inbound
            .retain(|_, end| now - end.active_at < if end.is_authenticated { 2 * IDLE_TIMEOUT } else { STALL_TIMEOUT });
        self.accept_connections(codec, now, received);
    }

    #[cfg(test)]
    pub fn get_inbound_count(&self) -> usize {
        self.inbound.len()
    }
}
