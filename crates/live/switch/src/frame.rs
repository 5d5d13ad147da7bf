//! The encoding of a header with packets, on a node's socket and between hosts.
//!
//! A frame is the 32-bit length of an [`Index`], its Borsh encoding, and the data of each body that is not in a mapping.

use crate::location::{DataLocator, NodeLocator};
use crate::packet::{Body, Packet, Route};
use borsh::{BorshDeserialize, BorshSerialize};
use bytes::{Buf, Bytes};
use rustc_hash::FxHashMap;
use rustix::buffer::spare_capacity;
use rustix::io::{read, retry_on_intr, writev};
use slotsim_mapping::Extent;
use std::collections::VecDeque;
use std::io::{self, ErrorKind, IoSlice};
use std::os::fd::AsFd;
use std::{mem, sync::Arc};

const LENGTH_BYTES: usize = size_of::<u32>();

/// One read takes most frames whole. The data of larger ones goes straight into its final buffers.
const READ_AHEAD_BYTES: usize = 8 << 10;

const MAX_SLICE_COUNT: usize = 1024;

#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
enum DataLocation {
    /// The data has this length, and follows the index.
    Frame(u32),
    Mapping(Extent),
}

impl DataLocation {
    fn count_frame_bytes(self) -> usize {
        if let DataLocation::Frame(length) = self { length as usize } else { 0 }
    }
}

#[derive(BorshSerialize, BorshDeserialize)]
struct Index<H, B> {
    header: H,
    /// Each with the index of its body.
    routes: Vec<(Route, u32)>,
    bodies: Vec<(B, DataLocation)>,
}

impl<H> Index<H, Body> {
    fn into_packets(self, locator: &mut impl DataLocator) -> io::Result<(H, Vec<Packet>)> {
        let attach_data = |(mut body, location)| {
            if let DataLocation::Mapping(extent) = location {
                locator.attach_data(&mut body, extent)?;
            }
            Some(Arc::new(body))
        };
        let bodies: Vec<_> = self.bodies.into_iter().map(attach_data).collect();
        let create_packet = |(route, index)| Some(Packet { route, body: bodies.get(index as usize)?.clone()? });
        let packets = self.routes.into_iter().map(create_packet).collect::<Option<_>>();
        Ok((self.header, packets.ok_or(ErrorKind::InvalidData)?))
    }
}

/// Returns the parts of a frame. A body that several packets share is encoded once.
pub fn encode_frame(header: &impl BorshSerialize, packets: &[Packet]) -> Vec<Bytes> {
    let mut parts = Vec::new();
    append_parts(header, packets, &mut NodeLocator::None, &mut parts);
    parts
}

fn append_parts(
    header: &impl BorshSerialize,
    packets: &[Packet],
    locator: &mut impl DataLocator,
    parts: &mut impl Extend<Bytes>,
) {
    let mut index = Index { header, routes: Vec::with_capacity(packets.len()), bodies: Vec::new() };
    let mut body_indices = FxHashMap::default();
    for Packet { route, body } in packets {
        let body_index = *body_indices.entry(Arc::as_ptr(body)).or_insert_with(|| {
            let location = locator.find_extent(body).map(DataLocation::Mapping);
            index.bodies.push((&**body, location.unwrap_or(DataLocation::Frame(body.data.len() as u32))));
            index.bodies.len() as u32 - 1
        });
        index.routes.push((*route, body_index));
    }
    let mut bytes = borsh::to_vec(&(0u32, &index)).expect("writing to a Vec cannot fail");
    let length = (bytes.len() - LENGTH_BYTES) as u32;
    bytes[..LENGTH_BYTES].copy_from_slice(&length.to_le_bytes());
    let bodies = index.bodies.into_iter().filter(|(_, location)| location.count_frame_bytes() > 0);
    parts.extend([bytes.into()].into_iter().chain(bodies.map(|(body, _)| body.data.clone())));
}

pub fn decode_frame<H: BorshDeserialize>(frame: Bytes) -> io::Result<(H, Vec<Packet>)> {
    let mut rest = &frame[..];
    let (_, mut index) = <(u32, Index<H, Body>)>::deserialize(&mut rest)?;
    for (body, location) in &mut index.bodies {
        body.data = frame.slice_ref(rest.split_off(..location.count_frame_bytes()).ok_or(ErrorKind::InvalidData)?);
    }
    index.into_packets(&mut NodeLocator::None)
}

/// Reads frames with the header `H` from a socket.
pub struct FrameReader<H> {
    buffer: Vec<u8>,
    /// The frame whose data is being read, and the number of its bodies that have theirs.
    partial_frame: Option<(Index<H, Body>, usize)>,
    data: Vec<u8>,
}

impl<H> Default for FrameReader<H> {
    fn default() -> Self {
        FrameReader { buffer: Vec::with_capacity(READ_AHEAD_BYTES), partial_frame: None, data: Vec::new() }
    }
}

impl<H: BorshDeserialize> FrameReader<H> {
    /// Returns whether the start of a frame has been read from the socket already.
    pub fn has_buffered_bytes(&self) -> bool {
        !self.buffer.is_empty()
    }

    pub fn read_frame(&mut self, socket: impl AsFd) -> io::Result<(H, Vec<Packet>)> {
        self.read_mapped_frame(socket, &mut NodeLocator::None)
    }

    /// After [`ErrorKind::WouldBlock`], the next call continues the same frame.
    pub fn read_mapped_frame(
        &mut self,
        socket: impl AsFd,
        locator: &mut impl DataLocator,
    ) -> io::Result<(H, Vec<Packet>)> {
        if self.partial_frame.is_none() {
            fill_buffer(&socket, &mut self.buffer, LENGTH_BYTES)?;
            let end = LENGTH_BYTES + (&self.buffer[..]).get_u32_le() as usize;
            fill_buffer(&socket, &mut self.buffer, end)?;
            self.partial_frame =
                Some((borsh::from_slice(self.buffer.drain(..end).as_slice().split_at(LENGTH_BYTES).1)?, 0));
            self.buffer.shrink_to(READ_AHEAD_BYTES);
        }
        let (index, complete_count) = self.partial_frame.as_mut().expect("the index was read");
        while let Some((body, location)) = index.bodies.get_mut(*complete_count) {
            let missing_length = location.count_frame_bytes() - self.data.len();
            self.data.reserve_exact(missing_length);
            self.data.extend_from_slice(self.buffer.drain(..missing_length.min(self.buffer.len())).as_slice());
            fill_buffer(&socket, &mut self.data, location.count_frame_bytes())?;
            body.data = mem::take(&mut self.data).into();
            *complete_count += 1;
        }
        self.partial_frame.take().expect("the index was read").0.into_packets(locator)
    }
}

/// Reads until `buffer` has `min_length` bytes, or more if it has a larger capacity.
fn fill_buffer(socket: impl AsFd, buffer: &mut Vec<u8>, min_length: usize) -> io::Result<()> {
    while buffer.len() < min_length {
        buffer.reserve_exact(min_length - buffer.len());
        if retry_on_intr(|| read(&socket, spare_capacity(buffer)))? == 0 {
            return Err(ErrorKind::UnexpectedEof.into());
        }
    }
    Ok(())
}

/// The frames that a socket has not taken yet.
#[derive(Default)]
pub struct FrameWriter(VecDeque<Bytes>);

impl FrameWriter {
    pub fn queue_frame(&mut self, header: &impl BorshSerialize, packets: &[Packet]) {
        self.queue_mapped_frame(header, packets, &mut NodeLocator::None);
    }

    pub fn queue_mapped_frame(
        &mut self,
        header: &impl BorshSerialize,
        packets: &[Packet],
        locator: &mut impl DataLocator,
    ) {
        append_parts(header, packets, locator, &mut self.0);
    }

    /// After [`ErrorKind::WouldBlock`], the next call continues.
    pub fn write_frames(&mut self, socket: impl AsFd) -> io::Result<()> {
        while !self.0.is_empty() {
            let slices: Vec<_> = self.0.iter().take(MAX_SLICE_COUNT).map(|part| IoSlice::new(part)).collect();
            let mut byte_count = retry_on_intr(|| writev(&socket, &slices))?;
            while let Some(part) = self.0.pop_front_if(|part| part.len() <= byte_count) {
                byte_count -= part.len();
            }
            self.0.front_mut().into_iter().for_each(|part| part.advance(byte_count));
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::location::SwitchLocator;
    use crate::packet::{Route, Sharing};
    use rustix::net::sockopt::set_socket_send_buffer_size;
    use slotsim_mapping::{MappingReader, SharedMapping};
    use slotsim_types::{NodeId, ProtocolTime};
    use std::os::unix::net::UnixStream;

    /// Returns what arrives through a socket that is often full.
    fn transfer_packets(
        packets: &[Packet],
        source: &mut impl DataLocator,
        target: &mut impl DataLocator,
    ) -> Vec<Packet> {
        let (sender, receiver) = UnixStream::pair().unwrap();
        set_socket_send_buffer_size(&sender, 4096).unwrap();
        [&sender, &receiver].iter().for_each(|socket| socket.set_nonblocking(true).unwrap());
        let (mut writer, mut reader) = (FrameWriter::default(), FrameReader::<u8>::default());
        writer.queue_mapped_frame(&7u8, packets, source);
        while let Err(error) = writer.write_frames(&sender) {
            let read_error = reader.read_mapped_frame(&receiver, target).unwrap_err();
            assert_eq!([error.kind(), read_error.kind()], [ErrorKind::WouldBlock; 2]);
        }
        let (header, received) = reader.read_mapped_frame(&receiver, target).unwrap();
        assert_eq!(header, 7);
        assert!(received.iter().map(|packet| &packet.body.data).eq(packets.iter().map(|packet| &packet.body.data)));
        received
    }

    #[test]
    fn equal_shared_data_is_mapped_once_and_the_rest_passes_the_socket() {
        let route = Route { from: NodeId(0), to: NodeId(1), arrival: ProtocolTime::ZERO, order: 0 };
        let create_packet = |data, sharing| Packet { route, body: Arc::new(Body::new(Vec::new(), data, sharing)) };
        let shared = Sharing::Broadcast;
        let packets = [(241, shared), (251, Sharing::None), (241, shared), (239, shared)].map(|(period, sharing)| {
            create_packet((0..100_001).map(|index| (index % period) as u8).collect(), sharing)
        });
        let mapping = SharedMapping::create(150_000).unwrap();
        let mut node = MappingReader::open(&mapping.get_path()).unwrap();
        let mut switch = SwitchLocator { mapping, leases: Default::default() };
        let mut received = transfer_packets(&packets, &mut switch, &mut node);
        let offsets = received.iter().map(|packet| node.find_extent(&packet.body).map(|extent| extent.offset));
        assert_eq!(Vec::from_iter(offsets), [Some(0), None, Some(0), None]);

        received.push(create_packet(received[0].body.data.slice(1000..), shared));
        let forwarded = transfer_packets(&received, &mut node, &mut switch);
        assert_eq!(forwarded[0].body.get_digest(), packets[0].body.get_digest());
        assert_ne!(forwarded[4].body.get_digest(), packets[0].body.get_digest());
        transfer_packets(&forwarded, &mut switch, &mut node);
    }
}
