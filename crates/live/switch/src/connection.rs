//! The switch's end of a node's socket.

use crate::frame::{FrameReader, FrameWriter};
use crate::location::SwitchLocator;
use crate::packet::{FromNode, Packet, ToNode};
use bytes::Bytes;
use rustix::event::epoll::{self, EventData, EventFlags};
use rustix::net::sockopt::set_socket_send_buffer_size;
use slotsim_mapping::SharedMapping;
use slotsim_types::NodeId;
use std::collections::VecDeque;
use std::io::{self, ErrorKind};
use std::net::Shutdown;
use std::os::fd::OwnedFd;
use std::os::unix::net::UnixStream;
use std::sync::{Arc, mpsc::Sender};

/// The kernel buffer that each direction asks for. A smaller one only takes more writes.
const SOCKET_BUFFER_BYTES: usize = 1 << 20;

const READ_INTEREST: EventFlags = EventFlags::IN.union(EventFlags::ET);

pub struct Connection {
    node: NodeId,
    socket: UnixStream,
    reader: FrameReader<FromNode>,
    writer: FrameWriter,
    /// Its leases end with the connection, which outlasts the node's process.
    locator: Option<SwitchLocator>,
    is_write_blocked: bool,
    /// The port's epoch at each grant that has no report, oldest first. Only a rewind makes them more than one.
    pub grant_epochs: VecDeque<u64>,
    /// One for each request that has no response, oldest first.
    pub response_senders: VecDeque<Sender<Vec<Bytes>>>,
}

impl Connection {
    /// Returns a connection that `poller` watches, and the node's end of it.
    pub fn open(
        node: NodeId,
        poller: &OwnedFd,
        mapping: Option<Arc<SharedMapping>>,
    ) -> io::Result<(Connection, UnixStream)> {
        let (socket, node_socket) = UnixStream::pair()?;
        socket.set_nonblocking(true)?;
        [&socket, &node_socket]
            .into_iter()
            .try_for_each(|end| set_socket_send_buffer_size(end, SOCKET_BUFFER_BYTES))?;
        epoll::add(poller, &socket, EventData::new_u64(node.0.into()), READ_INTEREST)?;
        let path = mapping.as_ref().map(|mapping| mapping.get_path().display().to_string());
        let locator = mapping.map(|mapping| SwitchLocator { mapping, leases: Default::default() });
        let (reader, writer, grant_epochs, response_senders, is_write_blocked) = Default::default();
        let mut connection =
            Connection { node, socket, reader, writer, locator, is_write_blocked, grant_epochs, response_senders };
        path.into_iter().for_each(|path| connection.send_frame(&ToNode::Mapping(path), &[], poller));
        Ok((connection, node_socket))
    }

    /// Returns the next frame that the socket holds whole.
    pub fn read_frame(&mut self) -> Option<(FromNode, Vec<Packet>)> {
        let frame = self.reader.read_mapped_frame(&self.socket, &mut self.locator);
        frame.map_err(|error| self.handle_error(&error)).ok()
    }

    pub fn release_leases(&mut self, offsets: &[u32]) {
        self.locator.iter_mut().for_each(|locator| locator.leases.release_leases(offsets));
    }

    pub fn send_frame(&mut self, header: &ToNode, packets: &[Packet], poller: &OwnedFd) {
        self.writer.queue_mapped_frame(header, packets, &mut self.locator);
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
