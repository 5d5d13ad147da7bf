//! The switch's end of a node's socket.

use crate::forwarding::DeliveredBodies;
use crate::frame::{FrameReader, FrameWriter};
use crate::packet::{FromNode, Packet, ToNode};
use bytes::Bytes;
use rustix::event::epoll::{self, EventData, EventFlags};
use rustix::net::sockopt::set_socket_send_buffer_size;
use slotsim_types::NodeId;
use std::collections::VecDeque;
use std::io::{self, ErrorKind};
use std::net::Shutdown;
use std::os::fd::OwnedFd;
use std::os::unix::net::UnixStream;
use std::sync::mpsc::Sender;

/// The kernel buffer that each direction asks for. A smaller one only takes more writes.
const SOCKET_BUFFER_BYTES: usize = 1 << 20;

const READ_INTEREST: EventFlags = EventFlags::IN.union(EventFlags::ET);

pub struct Connection {
    node: NodeId,
    socket: UnixStream,
    reader: FrameReader<FromNode>,
    writer: FrameWriter,
    delivered_bodies: DeliveredBodies,
    is_write_blocked: bool,
    /// The port's epoch at each grant that has no report, oldest first. Only a rewind makes them more than one.
    pub grant_epochs: VecDeque<u64>,
    /// One for each request that has no response, oldest first.
    pub response_senders: VecDeque<Sender<Vec<Bytes>>>,
}

impl Connection {
    /// Returns a connection that `poller` watches, and the node's end of it.
    pub fn open(node: NodeId, poller: &OwnedFd) -> io::Result<(Connection, UnixStream)> {
        let (socket, node_socket) = UnixStream::pair()?;
        socket.set_nonblocking(true)?;
        [&socket, &node_socket]
            .into_iter()
            .try_for_each(|end| set_socket_send_buffer_size(end, SOCKET_BUFFER_BYTES))?;
        epoll::add(poller, &socket, EventData::new_u64(node.0.into()), READ_INTEREST)?;
        let (reader, writer, delivered_bodies, grant_epochs, response_senders, is_write_blocked) = Default::default();
        let connection = Connection {
            node,
            socket,
            reader,
            writer,
            delivered_bodies,
            is_write_blocked,
            grant_epochs,
            response_senders,
        };
        Ok((connection, node_socket))
    }

    /// Returns the next frame that the socket holds whole.
    pub fn read_frame(&mut self) -> Option<(FromNode, Vec<Packet>)> {
        let frame = self.reader.read_frame(&self.socket).and_then(|(header, mut packets)| {
            // A later grant has changed `delivered_bodies`, and the switch drops the messages of the earlier one.
            if matches!(header, FromNode::Report(_)) && self.grant_epochs.len() > 1 {
                packets.clear();
            }
            self.delivered_bodies.resolve_references(&mut packets).map(|()| (header, packets))
        });
        frame.map_err(|error| self.handle_error(&error)).ok()
    }

    pub fn send_frame(&mut self, header: &ToNode, packets: &[Packet], poller: &OwnedFd) {
        self.delivered_bodies.record_packets(packets);
        self.writer.queue_frame(header, packets);
        self.write_frames(poller);
    }

    /// Writes what the socket takes, and has `poller` report when it takes more.
    pub fn write_frames(&mut self, poller: &OwnedFd) {
        let is_blocked = self.writer.write_frames(&self.socket).inspect_err(|error| self.handle_error(error)).is_err();
        if std::mem::replace(&mut self.is_write_blocked, is_blocked) != is_blocked {
            let interest = if is_blocked { READ_INTEREST | EventFlags::OUT } else { READ_INTEREST };
            let result = epoll::modify(poller, &self.socket, EventData::new_u64(self.node.0.into()), interest);
            result.unwrap_or_else(|error| self.handle_error(&error.into()));
        }
    }

    /// A socket that has failed would lose messages. Closing it ends the node, which its agent then starts again.
    fn handle_error(&self, error: &io::Error) {
        if error.kind() != ErrorKind::WouldBlock {
            self.close_output();
        }
    }

    /// Makes the node exit once it has read the earlier frames.
    pub fn close_output(&self) {
        // It fails only if the node has exited already.
        let _ = self.socket.shutdown(Shutdown::Write);
    }
}
