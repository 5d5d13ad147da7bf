//! The journal's file: a header, a boundary for each process, and the ring of records.

use std::io::{self, Read};
use std::ops::Range;
use xxhash_rust::xxh3::xxh3_64_with_seed;

pub(crate) const PAGE_BYTES: u64 = 4096;
const WORD_BYTES: usize = 8;
const BOUNDARY_BYTES: usize = 2 * WORD_BYTES;
/// The offset, the length and the checksum of the payload, and the checksum of these.
const RECORD_HEADER_BYTES: usize = 4 * WORD_BYTES;

fn encode_words(seed: u64, words: &[u64]) -> Vec<u8> {
    let mut bytes = Vec::from_iter(words.iter().flat_map(|word| word.to_le_bytes()));
    bytes.extend(xxh3_64_with_seed(&bytes, seed).to_le_bytes());
    bytes
}

fn decode_words<const N: usize>(seed: u64, bytes: &[u8]) -> Option<[u64; N]> {
    let (words, rest) = bytes.as_chunks::<WORD_BYTES>().0.split_first_chunk::<N>()?;
    (xxh3_64_with_seed(words.as_flattened(), seed).to_le_bytes() == *rest.first()?)
        .then(|| words.map(u64::from_le_bytes))
}

pub(crate) fn get_record_length(payload_length: usize) -> u64 {
    (RECORD_HEADER_BYTES + payload_length.next_multiple_of(WORD_BYTES)) as u64
}

#[derive(Clone, Copy, Debug)]
pub(crate) struct Header {
    /// Enters the checksums of the boundaries and the records.
    pub id: u64,
    pub capacity: u64,
    pub process_count: u64,
    pub start: u64,
    pub durable_time: i64,
}

impl Header {
    pub fn encode(&self) -> Vec<u8> {
        encode_words(0, &[self.id, self.capacity, self.process_count, self.start, self.durable_time as u64])
    }

    fn decode(bytes: &[u8]) -> Option<Header> {
        let [id, capacity, process_count, start, durable_time] = decode_words(0, bytes)?;
        Some(Header { id, capacity, process_count, start, durable_time: durable_time as i64 })
    }

    pub fn get_ring_position(&self) -> u64 {
        get_boundary_position(self.process_count).next_multiple_of(PAGE_BYTES)
    }

    pub fn encode_boundary(&self, boundary: u64) -> Vec<u8> {
        encode_words(self.id, &[boundary])
    }

    pub fn encode_record(&self, offset: u64, payload: &[u8]) -> Vec<u8> {
        let mut bytes = encode_words(self.id, &[offset, payload.len() as u64, xxh3_64_with_seed(payload, self.id)]);
        bytes.extend(payload);
        bytes
    }

    fn decode_record(&self, offset: u64, bytes: &[u8]) -> Option<Record> {
        let bytes = Some(bytes).filter(|bytes| bytes.starts_with(&offset.to_le_bytes()))?;
        let [_, length, checksum] = decode_words(self.id, bytes)?;
        let payload = bytes[RECORD_HEADER_BYTES..].get(..length as usize)?;
        let offsets = offset..offset + get_record_length(payload.len());
        (xxh3_64_with_seed(payload, self.id) == checksum).then(|| Record { offsets, payload: payload.into() })
    }
}

pub(crate) fn get_boundary_position(process_index: u64) -> u64 {
    PAGE_BYTES + process_index * BOUNDARY_BYTES as u64
}

#[derive(Debug, PartialEq)]
pub struct Record {
    pub offsets: Range<u64>,
    pub payload: Vec<u8>,
}

/// What a journal's file holds after its processes have ended.
#[derive(Debug)]
pub struct JournalContents {
    pub id: u64,
    /// The highest boundary that was written.
    pub boundary: u64,
    /// An argument of [`crate::HostJournal::write_durable_time`].
    pub durable_time: i64,
    /// The intact records in increasing offsets, also those after a gap.
    pub records: Vec<Record>,
}

impl JournalContents {
    /// Returns `None` if the header is invalid.
    pub fn read(mut file: impl Read) -> io::Result<Option<JournalContents>> {
        let mut bytes = Vec::new();
        file.read_to_end(&mut bytes)?;
        let Some(header) = Header::decode(&bytes) else { return Ok(None) };
        bytes.resize((header.get_ring_position() + header.capacity) as usize, 0);
        let (head, ring) = bytes.split_at_mut(header.get_ring_position() as usize);
        let boundaries =
            head[PAGE_BYTES as usize..].chunks(BOUNDARY_BYTES).filter_map(|it| decode_words::<1>(header.id, it));
        let boundary = boundaries.flatten().fold(header.start, u64::max);
        ring.rotate_left((header.start % header.capacity) as usize);
        let (mut records, mut offset) = (Vec::new(), header.start);
        while offset < header.start + header.capacity {
            let record = header.decode_record(offset, &ring[(offset - header.start) as usize..]);
            offset = record.as_ref().map_or(offset + WORD_BYTES as u64, |record| record.offsets.end);
            records.extend(record);
        }
        Ok(Some(JournalContents { id: header.id, boundary, durable_time: header.durable_time, records }))
    }
}
