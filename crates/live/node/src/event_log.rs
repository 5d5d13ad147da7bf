//! A node's append-only event log, which the supervisor tails and the checker reads.
//!
//! The file is [`FILE_HEADER`] followed by frames. A frame is a varint length, the CRC-32 of that length and the body,
//! and the body: entries in the encoding of [`codec`]. An empty frame resets the codec and starts a *segment*.
//! Each writer and each checkpoint starts one. Damage costs the rest of its segment, and readers continue with the next one.
//!
//! Up to the first empty one, frames have format version 1: the length has 32 bits, and the body is the LZ4 block of
//! Borsh-encoded entries, with the last 1,024 bytes of earlier entries as its dictionary.
//!
//! Each frame is one `write` call. It survives the death of the process, and after [`EventLogWriter::request_sync`] that of the host.

mod codec;
mod suffix;

pub(crate) use suffix::LogSuffix;
pub use suffix::remove_uncommitted_events;

use borsh::{BorshDeserialize, BorshSerialize};
use codec::EntryCodec;
use integer_encoding::{VarInt, VarIntReader, VarIntWriter};
use slotsim_files::{retry_while_full, sync_or_rewrite, truncate_file};
use slotsim_journal::HostJournal;
use slotsim_results::Measurement;
use slotsim_state::Saveable;
use slotsim_store::{SectorReader, read_range, write_range};
use slotsim_types::{Event, ProtocolTime};
use std::collections::BTreeMap;
use std::fs::{self, File, OpenOptions};
use std::io::{self, BufReader, Read, Seek, SeekFrom, Write};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::thread::{self, JoinHandle};

/// The magic number, then the format version. Every entry of an earlier version is valid in this one.
const FILE_HEADER: &[u8; 8] = b"slotlog\x0b";
const _: () = assert!(is_valid_version(FILE_HEADER[7]));

/// Every format version has odd parity (1, 2, 4, 7 and so on), so that no flipped bit turns one into another.
const fn is_valid_version(version: u8) -> bool {
    version.count_ones() % 2 == 1
}

/// A writer ends a frame once it has this many bytes of entries.
const FRAME_TARGET_BYTES: usize = 32 * 1024;

/// The limit on a frame's body, compressed or not.
const MAX_FRAME_BYTES: usize = 128 * 1024;

/// A writer verifies once in this many writes, which is every few slots, that its path still names its file.
const PATH_CHECK_INTERVAL_WRITES: u64 = 32;

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Saveable)]
pub struct LogEntry {
    /// The host's time since genesis, without the node's modelled clock error.
    pub time: ProtocolTime,
    pub item: LogItem,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Saveable)]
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
    #[error("event log {path} was moved, deleted, truncated or replaced")]
    Missing { path: PathBuf },
    /// A reader returns it once for each offset at which entries may be lost, and then continues.
    #[error("event log {path} was damaged or replaced, and may lack entries")]
    Discontinuity { path: PathBuf },
}

/// Reads a log from its start while it grows. It holds no descriptor between calls.
#[derive(Clone, Debug)]
pub struct EventLogReader {
    path: PathBuf,
    /// The end of the last frame that was returned.
    offset: u64,
    decoder: FrameDecoder,
    /// The frame that ends at `offset`. A file without it is another one.
    last_frame: Option<FrameId>,
    /// The first frame with entries of the segment at `offset`.
    segment: Option<FrameId>,
    /// Up to where each segment was returned, so that an older copy of the file yields no entry twice.
    segment_ends: BTreeMap<FrameId, u64>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
struct FrameId {
    checksum_offset: u64,
    checksum: u32,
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
        EventLogReader {
            path: path.into(),
            offset: 0,
            decoder: FrameDecoder::Version1 { dictionary: Vec::new() },
            last_frame: None,
            segment: None,
            segment_ends: BTreeMap::new(),
        }
    }

    /// Returns the next entries, stopping after the frame that brings their number to `entry_limit`.
    ///
    /// The result is empty if the file does not exist yet or has no further complete frame. An incomplete frame is
    /// either being written, or torn and replaced at the node's next start. A corrupt frame is an error once the
    /// entries before it have been returned: [`EventLogError::Discontinuity`] if another segment follows.
    pub fn read_entries(&mut self, entry_limit: usize) -> Result<Vec<LogEntry>, EventLogError> {
        let mut file = match File::open(&self.path) {
            Ok(file) => BufReader::new(SectorReader(file)),
            Err(error) if error.kind() != io::ErrorKind::NotFound => return Err(self.wrap_error(error)),
            Err(_) if self.segment_ends.is_empty() => return Ok(Vec::new()),
            Err(_) => return Err(EventLogError::Missing { path: self.path.clone() }),
        };
        if !self.seek_to_offset(&mut file).map_err(|error| self.wrap_error(error))? {
            let segment_ends = std::mem::take(&mut self.segment_ends);
            *self = EventLogReader { segment_ends, ..EventLogReader::new(&self.path) };
            return Err(EventLogError::Discontinuity { path: self.path.clone() });
        }
        let mut entries = Vec::new();
        let is_incomplete = match self.read_frames(&mut file, &mut entries, entry_limit) {
            Err(error) if entries.is_empty() => match error.kind() {
                io::ErrorKind::UnexpectedEof => true,
                io::ErrorKind::InvalidData => false,
                io::ErrorKind::Unsupported => return Err(EventLogError::UnknownFormat { path: self.path.clone() }),
                _ => return Err(self.wrap_error(error)),
            },
            _ => return Ok(entries),
        };
        let path = self.path.clone();
        match self.skip_to_next_segment(&mut file, is_incomplete).map_err(|error| self.wrap_error(error))? {
            true => Err(EventLogError::Discontinuity { path }),
            false if is_incomplete => Ok(entries),
            false if self.offset == 0 => Err(EventLogError::UnknownFormat { path }),
            false => Err(EventLogError::Corrupt { path, offset: self.offset }),
        }
    }

    /// Returns [`EventLogError::Discontinuity`] if the reader, which is at the end of its file, has not reached `length`.
    pub fn check_length(&self, length: u64) -> Result<(), EventLogError> {
        if self.offset < length { Err(EventLogError::Discontinuity { path: self.path.clone() }) } else { Ok(()) }
    }

    fn wrap_error(&self, source: io::Error) -> EventLogError {
        EventLogError::Io { path: self.path.clone(), source }
    }

    /// Returns false if `file` lacks the last frame that was read, or the first of its segment, which has an absolute time.
    fn seek_to_offset(&self, file: &mut BufReader<SectorReader>) -> io::Result<bool> {
        if file.get_ref().0.metadata()?.len() < self.offset {
            return Ok(false);
        }
        for FrameId { checksum_offset, checksum } in self.segment.into_iter().chain(self.last_frame) {
            let mut bytes = [0; 4];
            read_range(&file.get_ref().0, &mut bytes, checksum_offset)?;
            if bytes != checksum.to_le_bytes() {
                return Ok(false);
            }
        }
        file.seek(SeekFrom::Start(self.offset)).map(|_| true)
    }

    /// Moves from a frame that could not be read to the start of the next segment. Returns false if there is none.
    fn skip_to_next_segment(&mut self, file: &mut BufReader<SectorReader>, is_incomplete: bool) -> io::Result<bool> {
        // Bytes that were appended since the failed read can complete the frame.
        let end = if is_incomplete { file.stream_position()? } else { u64::MAX };
        let mut remainder = Vec::new();
        file.seek(SeekFrom::Start(self.offset + 1))?;
        file.take(end.saturating_sub(self.offset + 1)).read_to_end(&mut remainder)?;
        let Some(index) = memchr::memmem::find(&remainder, &create_empty_frame(1)) else { return Ok(false) };
        self.offset += 1 + index as u64;
        (self.decoder, self.last_frame) = (FrameDecoder::Version2(EntryCodec::default()), None);
        Ok(true)
    }

    fn read_frames(&mut self, mut file: impl Read, entries: &mut Vec<LogEntry>, entry_limit: usize) -> io::Result<()> {
        if self.offset == 0 {
            let header: [u8; 8] = read_array(&mut file)?;
            match header {
                [magic @ .., version] if magic == FILE_HEADER[..7] && is_valid_version(version) => {
                    if version > FILE_HEADER[7] {
                        return Err(io::ErrorKind::Unsupported.into());
                    }
                }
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
            let decoded = self.decoder.decode_body(&body).ok_or(io::ErrorKind::InvalidData)?;
            let frame =
                *self.last_frame.insert(FrameId { checksum_offset: self.offset + length_bytes as u64, checksum });
            self.offset += (length_bytes + size_of_val(&checksum) + length) as u64;
            if body.is_empty() {
                self.segment = None;
                continue;
            }
            let returned_end = self.segment_ends.entry(*self.segment.get_or_insert(frame)).or_default();
            if *returned_end < self.offset {
                *returned_end = self.offset;
                entries.extend(decoded);
            }
        }
        Ok(())
    }
}

/// Appends to a log. Entries reach the file at [`EventLogWriter::write_frames`].
#[derive(Debug)]
pub struct EventLogWriter {
    path: PathBuf,
    file: Arc<File>,
    codec: EntryCodec,
    /// The encoded entries of the unfinished frame.
    entries: Vec<u8>,
    frames: Vec<u8>,
    is_sync_requested: bool,
    is_background_sync_requested: bool,
    background_sync: Option<JoinHandle<io::Result<()>>>,
    /// A background sync syncs it first.
    journal: Option<Arc<HostJournal>>,
    write_count: u64,
    /// The offset of the next write.
    offset: u64,
}

impl EventLogWriter {
    /// Opens or creates the log at `path`, and truncates an incomplete last frame. The frames after a corrupt one stay,
    /// because a reader that has passed it can still decode them.
    pub fn open(path: &Path) -> Result<EventLogWriter, EventLogError> {
        EventLogWriter::open_with_min_length(path, 0)
    }

    /// Like [`EventLogWriter::open`], for a log that had `min_length` bytes after its latest write. A shorter one stays
    /// unchanged, and the error is [`EventLogError::Missing`], because a further segment would hide the gap.
    pub fn open_with_min_length(path: &Path, min_length: u64) -> Result<EventLogWriter, EventLogError> {
        let mut reader = EventLogReader::open_near(path, ProtocolTime::MAX);
        let is_corrupt = loop {
            match reader.read_entries(1024) {
                Ok(entries) if entries.is_empty() => break false,
                Ok(_) | Err(EventLogError::Discontinuity { .. }) => {}
                Err(EventLogError::Corrupt { .. }) => break true,
                Err(error) => return Err(error),
            }
        };
        let wrap_error = |source| EventLogError::Io { path: path.into(), source };
        let length = if is_corrupt { fs::metadata(path).map_err(wrap_error)?.len() } else { reader.offset };
        if length < min_length {
            return Err(EventLogError::Missing { path: path.into() });
        }
        let empty_frame =
            create_empty_frame(if matches!(reader.decoder, FrameDecoder::Version1 { .. }) && !is_corrupt {
                4
            } else {
                1
            });
        let start_segment = || {
            OpenOptions::new().create(true).read(true).write(true).truncate(false).open(path).and_then(|mut file| {
                // An append or a truncation within a bad sector fails, so writing the last byte again replaces that first.
                let mut last_byte = vec![0; usize::from(length > 0)];
                read_range(&file, &mut last_byte, length.saturating_sub(1))?;
                write_range(&file, &last_byte, length.saturating_sub(1))?;
                // On XFS a truncation, like a sync, reports a failed writeback of the past.
                truncate_file(&file, length)
                    .or_else(|_| sync_or_rewrite(&file, path).and_then(|()| file.set_len(length)))?;
                write_range(&file, FILE_HEADER, 0)?;
                let offset = file.seek(SeekFrom::End(0))? + empty_frame.len() as u64;
                file.write_all(&empty_frame).map(|()| (file, offset))
            })
        };
        let (file, offset) = retry_while_full(start_segment).map_err(wrap_error)?;
        Ok(EventLogWriter {
            path: path.into(),
            file: Arc::new(file),
            codec: EntryCodec::default(),
            entries: Vec::new(),
            frames: Vec::new(),
            is_sync_requested: false,
            is_background_sync_requested: false,
            background_sync: None,
            journal: None,
            write_count: 0,
            offset,
        })
    }

    pub fn append_entry(&mut self, entry: &LogEntry) {
        self.codec.encode_entry(entry, &mut self.entries);
        if self.entries.len() >= FRAME_TARGET_BYTES {
            self.finish_frame();
        }
    }

    /// Starts a segment, at which [`EventLogReader::open_near`] can begin to read.
    pub fn start_segment(&mut self) -> Result<(), EventLogError> {
        self.finish_frame();
        self.frames.extend(create_empty_frame(1));
        self.codec = EntryCodec::default();
        self.write_frames()
    }

    /// Makes the next [`EventLogWriter::write_frames`] sync the log.
    pub fn request_sync(&mut self) {
        self.is_sync_requested = true;
    }

    /// Like [`EventLogWriter::request_sync`], on another thread and after a sync of `journal`. A later
    /// [`EventLogWriter::write_frames`] returns its error.
    pub fn request_background_sync(&mut self, journal: Option<Arc<HostJournal>>) {
        (self.is_background_sync_requested, self.journal) = (true, journal);
    }

    /// Returns once every request for a background sync is complete.
    pub fn wait_for_background_sync(&mut self) -> Result<(), EventLogError> {
        if let Some(thread) = self.background_sync.take() {
            let result = thread.join().expect("a sync does not panic");
            result.map_err(|source| EventLogError::Io { path: self.path.clone(), source })?;
        }
        if std::mem::take(&mut self.is_background_sync_requested) {
            self.request_sync();
            self.write_frames()?;
        }
        Ok(())
    }

    /// A request stays pending while the previous sync runs, or while no thread can be started.
    fn advance_background_sync(&mut self) -> io::Result<()> {
        if let Some(thread) = self.background_sync.take_if(|thread| thread.is_finished()) {
            thread.join().expect("a sync does not panic")?;
        }
        if self.is_background_sync_requested && self.background_sync.is_none() {
            let (file, path, journal) = (self.file.clone(), self.path.clone(), self.journal.clone());
            let sync_files = move || {
                journal.iter().try_for_each(|journal| journal.sync_records())?;
                sync_or_rewrite(&file, &path)
            };
            self.background_sync = thread::Builder::new().name("log-sync".into()).spawn(sync_files).ok();
            self.is_background_sync_requested = self.background_sync.is_none();
        }
        Ok(())
    }

    /// Writes the appended entries, if there are any, with one call.
    pub fn write_frames(&mut self) -> Result<(), EventLogError> {
        self.finish_frame();
        // A write past the end of a truncated file would leave a hole, after which no reader can decode this segment.
        if !self.frames.is_empty() && self.file.metadata().is_ok_and(|metadata| metadata.len() < self.offset) {
            return Err(EventLogError::Missing { path: self.path.clone() });
        }
        let mut result = retry_while_full(|| self.file.write_all_at(&self.frames, self.offset))
            .map(|()| self.offset += self.frames.len() as u64);
        if std::mem::take(&mut self.is_sync_requested) {
            result = result.and_then(|()| sync_or_rewrite(&self.file, &self.path));
        }
        result = result.and_then(|()| self.advance_background_sync());
        let has_written = !self.frames.is_empty();
        self.frames.clear();
        self.write_count += u64::from(has_written);
        let is_check_due = has_written && self.write_count.is_multiple_of(PATH_CHECK_INTERVAL_WRITES);
        match result.and_then(|()| Ok(is_check_due && self.is_file_replaced()?)) {
            Ok(false) => Ok(()),
            Ok(true) => Err(EventLogError::Missing { path: self.path.clone() }),
            Err(source) => Err(EventLogError::Io { path: self.path.clone(), source }),
        }
    }

    /// Returns the length of the file after the latest write.
    pub fn get_length(&self) -> u64 {
        self.offset
    }

    pub(crate) fn is_sync_requested(&self) -> bool {
        self.is_sync_requested
    }

    /// Returns whether the path names another file, or a truncation just before a write has erased the header. A reader
    /// would see a silent node in both cases.
    fn is_file_replaced(&self) -> io::Result<bool> {
        let inode = self.file.metadata()?.ino();
        let mut header = [0; FILE_HEADER.len()];
        let is_erased = read_range(&*self.file, &mut header, 0).is_ok() && header == [0; FILE_HEADER.len()];
        Ok(is_erased || fs::metadata(&self.path).is_ok_and(|metadata| metadata.ino() != inode))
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

/// Returns the frame that starts a segment. Its length field has `length_bytes` bytes.
fn create_empty_frame(length_bytes: usize) -> Vec<u8> {
    [&vec![0; length_bytes][..], &compute_checksum(&[]).to_le_bytes()].concat()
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
