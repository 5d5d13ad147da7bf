//! The encoding of a header with packets, on a node's socket and between hosts.
//!
//! A frame is the 32-bit length of an [`Index`], its Borsh encoding, and the data of each body.

use crate::memory_file::MemoryFile;
use crate::packet::{Body, Packet, Route};
use borsh::{BorshDeserialize, BorshSerialize};
use bytes::{Buf, Bytes};
use rustix::buffer::spare_capacity;
use rustix::io::{read, retry_on_intr, writev};
use std::collections::{HashMap, VecDeque};
use std::io::{self, ErrorKind, IoSlice};
use std::os::fd::AsFd;
use std::{mem, sync::Arc};

const LENGTH_BYTES: usize = size_of::<u32>();

/// One read takes most frames whole. The data of larger ones goes straight into its final buffers.
const READ_AHEAD_BYTES: usize = 8 << 10;

const MAX_SLICE_COUNT: usize = 1024;

#[derive(BorshSerialize, BorshDeserialize)]
struct Index<H, B> {
    header: H,
    /// Each with the index of its body.
    routes: Vec<(Route, u32)>,
    /// Each with the length of its data.
    bodies: Vec<(B, u32)>,
}

impl<H> Index<H, Body> {
    fn into_packets(self) -> io::Result<(H, Vec<Packet>)> {
        let bodies: Vec<_> = self.bodies.into_iter().map(|(body, _)| Arc::new(body)).collect();
        let create_packet = |(route, index)| Some(Packet { route, body: bodies.get(index as usize)?.clone() });
        let packets = self.routes.into_iter().map(create_packet).collect::<Option<_>>();
        Ok((self.header, packets.ok_or(ErrorKind::InvalidData)?))
    }
}

/// Returns the parts of a frame. A body that several packets share is encoded once.
pub fn encode_frame(header: &impl BorshSerialize, packets: &[Packet]) -> Vec<Bytes> {
    encode_parts(header, packets).map(|part| part.bytes).collect()
}

struct Part {
    bytes: Bytes,
    /// A file that ends with `bytes`.
    file: Option<Arc<MemoryFile>>,
}

fn encode_parts(header: &impl BorshSerialize, packets: &[Packet]) -> impl Iterator<Item = Part> {
    let mut index = Index { header, routes: Vec::with_capacity(packets.len()), bodies: Vec::new() };
    let mut body_indices = HashMap::new();
    for Packet { route, body } in packets {
        let body_index = *body_indices.entry(Arc::as_ptr(body)).or_insert_with(|| {
            index.bodies.push((&**body, body.data.len() as u32));
            index.bodies.len() as u32 - 1
        });
        index.routes.push((*route, body_index));
    }
    let mut bytes = borsh::to_vec(&(0u32, &index)).expect("writing to a Vec cannot fail");
    let length = (bytes.len() - LENGTH_BYTES) as u32;
    bytes[..LENGTH_BYTES].copy_from_slice(&length.to_le_bytes());
    let create_part =
        |(body, _): (&Body, _)| Part { bytes: body.data.clone(), file: body.file.get().cloned().flatten() };
    let data = index.bodies.into_iter().filter(|&(_, length)| length > 0).map(create_part);
    [Part { bytes: bytes.into(), file: None }].into_iter().chain(data)
}

pub fn decode_frame<H: BorshDeserialize>(frame: Bytes) -> io::Result<(H, Vec<Packet>)> {
    let mut rest = &frame[..];
    let (_, mut index) = <(u32, Index<H, Body>)>::deserialize(&mut rest)?;
    for (body, length) in &mut index.bodies {
        body.data = frame.slice_ref(rest.split_off(..*length as usize).ok_or(ErrorKind::InvalidData)?);
    }
    index.into_packets()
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

    /// After [`ErrorKind::WouldBlock`], the next call continues the same frame.
    pub fn read_frame(&mut self, socket: impl AsFd) -> io::Result<(H, Vec<Packet>)> {
        if self.partial_frame.is_none() {
            fill_buffer(&socket, &mut self.buffer, LENGTH_BYTES)?;
            let end = LENGTH_BYTES + (&self.buffer[..]).get_u32_le() as usize;
            fill_buffer(&socket, &mut self.buffer, end)?;
            self.partial_frame =
                Some((borsh::from_slice(self.buffer.drain(..end).as_slice().split_at(LENGTH_BYTES).1)?, 0));
            self.buffer.shrink_to(READ_AHEAD_BYTES);
        }
        let (index, complete_count) = self.partial_frame.as_mut().expect("the index was read");
        while let Some((body, length)) = index.bodies.get_mut(*complete_count) {
            let missing_length = *length as usize - self.data.len();
            self.data.reserve_exact(missing_length);
            self.data.extend_from_slice(self.buffer.drain(..missing_length.min(self.buffer.len())).as_slice());
            fill_buffer(&socket, &mut self.data, *length as usize)?;
            body.data = mem::take(&mut self.data).into();
            *complete_count += 1;
        }
        self.partial_frame.take().expect("the index was read").0.into_packets()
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
pub struct FrameWriter(VecDeque<Part>);

impl FrameWriter {
    pub fn queue_frame(&mut self, header: &impl BorshSerialize, packets: &[Packet]) {
        self.0.extend(encode_parts(header, packets));
    }

    /// After [`ErrorKind::WouldBlock`], the next call continues.
    pub fn write_frames(&mut self, socket: impl AsFd) -> io::Result<()> {
        while let Some(Part { bytes, file }) = self.0.front() {
            let copied_parts = self.0.iter().take(MAX_SLICE_COUNT).take_while(|part| part.file.is_none());
            let slices: Vec<_> = copied_parts.map(|part| IoSlice::new(&part.bytes)).collect();
            let mut byte_count = retry_on_intr(|| match file {
                Some(file) => file.send_suffix(&socket, bytes.len()),
                None => writev(&socket, &slices),
            })?;
            while let Some(part) = self.0.pop_front_if(|part| part.bytes.len() <= byte_count) {
                byte_count -= part.bytes.len();
            }
            self.0.front_mut().into_iter().for_each(|part| part.bytes.advance(byte_count));
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::packet::{Route, Sharing};
    use rustix::net::sockopt::set_socket_send_buffer_size;
    use slotsim_types::NodeId;
    use std::os::unix::net::UnixStream;

    #[test]
    fn data_in_files_and_in_memory_passes_a_socket_that_is_often_full() {
        let route = Route { from: NodeId(0), to: NodeId(1), arrival: 0, order: 0 };
        let packets = [(241, true), (251, false), (239, true)].map(|(period, has_file)| {
            let data: Bytes = (0..100_001).map(|index| (index % period) as u8).collect();
            let body = Body::new(Vec::new(), data, Sharing::Broadcast);
            body.file.get_or_init(|| has_file.then(|| Arc::new(MemoryFile::create(&body.data).unwrap())));
            Packet { route, body: Arc::new(body) }
        });
        let (sender, receiver) = UnixStream::pair().unwrap();
        set_socket_send_buffer_size(&sender, 4096).unwrap();
        [&sender, &receiver].iter().for_each(|socket| socket.set_nonblocking(true).unwrap());
        let (mut writer, mut reader) = (FrameWriter::default(), FrameReader::<u8>::default());
        writer.queue_frame(&7u8, &packets);
        while let Err(error) = writer.write_frames(&sender) {
            assert_eq!([error.kind(), reader.read_frame(&receiver).unwrap_err().kind()], [ErrorKind::WouldBlock; 2]);
        }
        let (header, received) = reader.read_frame(&receiver).unwrap();
        assert_eq!(header, 7);
        assert!(received.iter().map(|packet| &packet.body.data).eq(packets.iter().map(|packet| &packet.body.data)));
    }
}
