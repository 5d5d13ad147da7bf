//! A node's append-only event log, which the supervisor tails and the checker reads.
//!
//! The file is [`FILE_HEADER`] followed by frames. A frame is a varint length, the CRC-32 of that length and the body,
//! and the body: entries in the encoding of [`codec`]. Each writer starts with an empty frame, which resets the codec.
//!
//! Up to the first empty one, frames have format version 1: the length has 32 bits, and the body is the LZ4 block of
//! Borsh-encoded entries, with the last 1,024 bytes of earlier entries as its dictionary.
//!
//! Each frame is one `write` call. It survives the death of the process, and after [`EventLogWriter::request_sync`] that of the host.

mod codec;

use borsh::{BorshDeserialize, BorshSerialize};
use codec::EntryCodec;
use integer_encoding::{VarInt, VarIntReader, VarIntWriter};
use slotsim_results::Measurement;
use slotsim_types::{Event, Nanos};
use std::fs::{File, OpenOptions};
use std::io::{self, BufReader, Read, Seek, SeekFrom, Write};
use std::path::{Path, PathBuf};

/// The magic number, then the format version. Every entry of version 1 is valid in this one.
const FILE_HEADER: &[u8; 8] = b"slotlog\x02";

/// A writer ends a frame once it has this many bytes of entries.
const FRAME_TARGET_BYTES: usize = 32 * 1024;

/// The limit on a frame's body, compressed or not.
const MAX_FRAME_BYTES: usize = 128 * 1024;

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct LogEntry {
    /// The host's time since genesis, without the node's modelled clock error.
    pub time: Nanos,
    pub item: LogItem,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum LogItem {
    Event(Event),
    Measurement(Measurement),
}

#[derive(Debug, thiserror::Error)]
pub enum EventLogError {
    #[error("cannot access event log {path}: {source}")]
    Io { path: PathBuf, source: io::Error },
    #[error("{path} is not an event log of format version {} or earlier", FILE_HEADER[7])]
    UnknownFormat { path: PathBuf },
    #[error("event log {path} has a corrupt frame at byte {offset}")]
    Corrupt { path: PathBuf, offset: u64 },
}

/// Reads a log from its start while it grows. It holds no descriptor between calls.
#[derive(Clone, Debug)]
pub struct EventLogReader {
    path: PathBuf,
    /// The end of the last frame that was returned.
    offset: u64,
    decoder: FrameDecoder,
}

#[derive(Clone, Debug)]
enum FrameDecoder {
    Version1 { dictionary: Vec<u8> },
    Version2(EntryCodec),
}

impl FrameDecoder {
    fn decode_body(&mut self, mut body: &[u8]) -> Option<Vec<LogEntry>> {
        let mut entries = Vec::new();
        match self {
            _ if body.is_empty() => *self = FrameDecoder::Version2(EntryCodec::default()),
            FrameDecoder::Version1 { dictionary } => {
                // LZ4 expands its input at most 255 times.
                let size_limit = (body.len() * 255).min(MAX_FRAME_BYTES);
                let encoded = lz4_flex::block::decompress_with_dict(body, size_limit, dictionary).ok()?;
                let mut remainder = encoded.as_slice();
                while !remainder.is_empty() {
                    entries.push(LogEntry::deserialize(&mut remainder).ok()?);
                }
                codec::extend_history(dictionary, &encoded);
            }
            FrameDecoder::Version2(codec) => {
                while !body.is_empty() {
                    entries.push(codec.decode_entry(&mut body)?);
                }
            }
        }
        Some(entries)
    }
}

impl EventLogReader {
    pub fn new(path: impl Into<PathBuf>) -> EventLogReader {
        EventLogReader { path: path.into(), offset: 0, decoder: FrameDecoder::Version1 { dictionary: Vec::new() } }
    }

    /// Returns the next entries, stopping after the frame that brings their number to `entry_limit`.
    ///
    /// The result is empty if the file does not exist yet or has no further complete frame. An incomplete frame is
    /// either being written, or torn and replaced at the node's next start. A corrupt frame is an error once the
    /// entries before it have been returned.
    pub fn read_entries(&mut self, entry_limit: usize) -> Result<Vec<LogEntry>, EventLogError> {
        let mut entries = Vec::new();
        match self.read_frames(&mut entries, entry_limit) {
            Ok(()) => Ok(entries),
            Err(_) if !entries.is_empty() => Ok(entries),
            Err(error) => match error.kind() {
                io::ErrorKind::NotFound | io::ErrorKind::UnexpectedEof => Ok(entries),
                io::ErrorKind::InvalidData if self.offset == 0 => {
                    Err(EventLogError::UnknownFormat { path: self.path.clone() })
                }
                io::ErrorKind::InvalidData => {
                    Err(EventLogError::Corrupt { path: self.path.clone(), offset: self.offset })
                }
                _ => Err(EventLogError::Io { path: self.path.clone(), source: error }),
            },
        }
    }

    fn read_frames(&mut self, entries: &mut Vec<LogEntry>, entry_limit: usize) -> io::Result<()> {
        let mut file = BufReader::new(File::open(&self.path)?);
        file.seek(SeekFrom::Start(self.offset))?;
        if self.offset == 0 {
            let header: [u8; 8] = read_array(&mut file)?;
            match header {
                [magic @ .., version] if magic == FILE_HEADER[..7] && (1..=FILE_HEADER[7]).contains(&version) => {}
                // A power loss can keep the length of a file and none of its contents. The log is then empty.
                [0, 0, 0, 0, 0, 0, 0, 0] => return Ok(()),
                _ => return Err(io::ErrorKind::InvalidData.into()),
            }
            self.offset = FILE_HEADER.len() as u64;
        }
        let mut body = Vec::new();
        while entries.len() < entry_limit {
            let (length, length_bytes) = match self.decoder {
                FrameDecoder::Version1 { .. } => {
                    (u32::from_le_bytes(read_array(&mut file)?) as usize, size_of::<u32>())
                }
                FrameDecoder::Version2(_) => {
                    file.read_varint().map(|length: usize| (length, length.required_space()))?
                }
            };
            let checksum = u32::from_le_bytes(read_array(&mut file)?);
            if length > MAX_FRAME_BYTES {
                return Err(io::ErrorKind::InvalidData.into());
            }
            body.resize(length, 0);
            file.read_exact(&mut body)?;
            if compute_checksum(&body) != checksum {
                return Err(io::ErrorKind::InvalidData.into());
            }
            entries.extend(self.decoder.decode_body(&body).ok_or(io::ErrorKind::InvalidData)?);
            self.offset += (length_bytes + size_of_val(&checksum) + length) as u64;
        }
        Ok(())
    }
}

/// Appends to a log. Entries reach the file at [`EventLogWriter::write_frames`].
#[derive(Debug)]
pub struct EventLogWriter {
    path: PathBuf,
    file: File,
    codec: EntryCodec,
    /// The encoded entries of the unfinished frame.
    entries: Vec<u8>,
    frames: Vec<u8>,
    is_sync_requested: bool,
}

impl EventLogWriter {
    /// Opens or creates the log at `path`, and truncates it after its last valid frame.
    pub fn open(path: &Path) -> Result<EventLogWriter, EventLogError> {
        let mut reader = EventLogReader::new(path);
        loop {
            match reader.read_entries(1024) {
                Ok(entries) if !entries.is_empty() => {}
                Ok(_) | Err(EventLogError::Corrupt { .. }) => break,
                Err(error) => return Err(error),
            }
        }
        let zero_length: &[u8] = if matches!(reader.decoder, FrameDecoder::Version1 { .. }) { &[0; 4] } else { &[0] };
        let empty_frame = [zero_length, &compute_checksum(&[]).to_le_bytes()].concat();
        let file = OpenOptions::new()
            .create(true)
            .write(true)
            .truncate(false)
            .open(path)
            .and_then(|mut file| {
                file.set_len(reader.offset)?;
                file.write_all(FILE_HEADER)?;
                file.seek(SeekFrom::End(0))?;
                file.write_all(&empty_frame).map(|()| file)
            })
            .map_err(|source| EventLogError::Io { path: path.into(), source })?;
        Ok(EventLogWriter {
            path: path.into(),
            file,
            codec: EntryCodec::default(),
            entries: Vec::new(),
            frames: Vec::new(),
            is_sync_requested: false,
        })
    }

    pub fn append_entry(&mut self, entry: &LogEntry) {
        self.codec.encode_entry(entry, &mut self.entries);
        if self.entries.len() >= FRAME_TARGET_BYTES {
            self.finish_frame();
        }
    }

    /// Makes the next [`EventLogWriter::write_frames`] sync the log.
    pub fn request_sync(&mut self) {
        self.is_sync_requested = true;
    }

    /// Writes the appended entries, if there are any, with one call.
    pub fn write_frames(&mut self) -> Result<(), EventLogError> {
        self.finish_frame();
        let mut result = self.file.write_all(&self.frames);
        if std::mem::take(&mut self.is_sync_requested) {
            result = result.and_then(|()| self.file.sync_data());
        }
        self.frames.clear();
        result.map_err(|source| EventLogError::Io { path: self.path.clone(), source })
    }

    fn finish_frame(&mut self) {
        if self.entries.is_empty() {
            return;
        }
        self.frames.write_varint(self.entries.len()).expect("writing to a Vec cannot fail");
        self.frames.extend(compute_checksum(&self.entries).to_le_bytes());
        self.frames.append(&mut self.entries);
    }
}

fn read_array<const LENGTH: usize>(reader: &mut impl Read) -> io::Result<[u8; LENGTH]> {
    let mut bytes = [0; LENGTH];
    reader.read_exact(&mut bytes).map(|()| bytes)
}

fn compute_checksum(body: &[u8]) -> u32 {
    let mut hasher = crc32fast::Hasher::new();
    hasher.update(&(body.len() as u32).to_le_bytes());
    hasher.update(body);
    hasher.finalize()
}
