//! Buffers log frames and makes them durable.

use crate::{
    bad_sector::{PAGE_BYTES, PagedFile, write_range},
    error::{IoContext, Result, StoreError},
    layout::{Layout, encode, get_log_capacity, open_writable},
    log::{LogPosition, encode_frame},
    loss::FlushPositionFile,
    state::State,
};
use parking_lot::Mutex;
use slotsim_types::{Write, derive_index};
use std::{fs::File, io, ops::Range, sync::Arc};

/// The end of the log. Its lock is never held during I/O.
#[derive(Default)]
struct Tail {
    file_index: usize,
    end: LogPosition,
    /// The frames that end at `end` and that no flush has taken yet.
    buffer: Vec<u8>,
    synced_length: u64,
    /// The offset from which a new rotation may start.
    rotation_offset: u64,
    is_disk_full: bool,
    /// Once set, every operation fails with it: after a failed fsync the page cache no longer matches the disk (R4).
    failure: Option<StoreError>,
}

struct LogFile {
    file: File,
    length: u64,
}

struct Shared {
    layout: Arc<Layout>,
    tail: Mutex<Tail>,
    /// Held for the whole of a flush.
    files: Mutex<[LogFile; 2]>,
    position_file: Option<FlushPositionFile>,
}

/// Makes the writes of a [`crate::Store`] durable, on any thread.
#[derive(Clone)]
pub struct Flusher(Arc<Shared>);

impl Flusher {
    /// Opens the log for appending after `rotation`, whose checkpoint is in file `file_index`. It syncs both files,
    /// since the next rotation overwrites one and relies on the other.
    pub(crate) fn open(layout: &Arc<Layout>, rotation: u64, file_index: usize) -> Result<Flusher> {
        let files = [LogFile::open(layout, 0)?, LogFile::open(layout, 1)?];
        let tail = Tail { file_index, end: LogPosition { rotation, offset: 0 }, ..Tail::default() };
        let (tail, files, position_file) = (Mutex::new(tail), Mutex::new(files), FlushPositionFile::open(layout)?);
        Ok(Flusher(Arc::new(Shared { layout: layout.clone(), tail, files, position_file })))
    }

    /// Blocks until every write appended before this call is durable. After an error every later call fails too.
    pub fn flush(&self) -> Result<()> {
        let mut files = self.0.files.lock();
        let (buffer, end, file_index) = {
            let mut tail = self.0.tail.lock();
            self.check_writable(&mut tail)?;
            (std::mem::take(&mut tail.buffer), tail.end, tail.file_index)
        };
        if buffer.is_empty() {
            return Ok(());
        }
        let log = &mut files[file_index];
        let (layout, offset) = (&self.0.layout, end.offset - buffer.len() as u64);
        (if offset == 0 { log.shrink_to_capacity(layout) } else { Ok(()) })
            .and_then(|()| log.ensure_length(end.offset))
            .and_then(|()| write_range(&log.file, &buffer, offset))
            .and_then(|()| log.file.sync_data())
            .or_else(|error| Err(error).add_context("write and sync", &layout.get_log_path(file_index)))
            .and_then(|()| self.0.position_file.iter().try_for_each(|file| file.write_position(end)))
            .inspect_err(|error| self.record_failure(error))?;
        self.0.tail.lock().synced_length = end.offset;
        Ok(())
    }

    /// Injects the `disk-full` fault: the next append or flush fails with `ENOSPC`.
    pub fn set_disk_full(&self, is_disk_full: bool) {
        self.0.tail.lock().is_disk_full = is_disk_full;
    }

    pub(crate) fn record_failure(&self, error: &StoreError) {
        self.0.tail.lock().failure.get_or_insert_with(|| error.clone());
    }

    /// Fails every later flush and waits for a running one, so that the files can be opened again.
    pub(crate) fn close(&self) {
        self.record_failure(&StoreError::Closed);
        drop(self.0.files.lock());
    }

    pub(crate) fn ensure_writable(&self) -> Result<()> {
        self.check_writable(&mut self.0.tail.lock())
    }

    pub(crate) fn append(&self, write: &Write) -> Result<()> {
        let body = encode(write);
        let mut tail = self.0.tail.lock();
        self.check_writable(&mut tail)?;
        self.append_frame(&mut tail, &body);
        Ok(())
    }

    /// Returns whether the current rotation is long enough to end, and wholly durable.
    pub(crate) fn is_rotation_due(&self) -> bool {
        let tail = self.0.tail.lock();
        tail.end.offset >= tail.rotation_offset && tail.synced_length == tail.end.offset
    }

    /// Starts a rotation in the other file with a checkpoint of `state`. The caller ensures that the current
    /// rotation is durable, and so is everything that the overwritten one put in the archive.
    pub(crate) fn start_rotation(&self, state: &State) {
        let (checkpoint, layout) = (encode(state), &self.0.layout);
        let mut tail = self.0.tail.lock();
        tail.file_index ^= 1;
        tail.end = LogPosition { rotation: tail.end.rotation + 1, offset: 0 };
        tail.synced_length = 0;
        self.append_frame(&mut tail, &checkpoint);
        // The random part spreads the checkpoints of a cluster over slots. The lower bound amortizes large ones.
        let capacity = get_log_capacity(&layout.config, layout.node);
        let jitter = derive_index(layout.seed, "rotation", &[tail.end.rotation], capacity as usize / 4) as u64;
        tail.rotation_offset = (capacity / 2 + jitter).max(2 * tail.end.offset);
    }

    fn append_frame(&self, tail: &mut Tail, body: &[u8]) {
        let previous_length = tail.buffer.len();
        encode_frame(self.0.layout.seed, tail.end, tail.synced_length, body, &mut tail.buffer);
        tail.end.offset += (tail.buffer.len() - previous_length) as u64;
    }

    fn check_writable(&self, tail: &mut Tail) -> Result<()> {
        if tail.is_disk_full && tail.failure.is_none() {
            let result: io::Result<()> = Err(io::Error::from_raw_os_error(libc::ENOSPC));
            tail.failure = result.add_context("write", &self.0.layout.get_log_path(tail.file_index)).err();
        }
        tail.failure.clone().map_or(Ok(()), Err)
    }
}

impl LogFile {
    /// Opens a log file, fills it with zeros up to its capacity and syncs it. Overwriting written blocks changes no file
    /// system metadata, so `fdatasync` needs no journal commit (journal/decisions/storage.md).
    fn open(layout: &Layout, file_index: usize) -> Result<LogFile> {
        let (path, capacity) = (layout.get_log_path(file_index), get_log_capacity(&layout.config, layout.node));
        let file = open_writable(&path)?;
        let length = file.metadata().add_context("stat", &path)?.len();
        write_zeros(&file, length..capacity).add_context("write", &path)?;
        file.sync_data().add_context("sync", &path)?;
        Ok(LogFile { file, length: length.max(capacity) })
    }

    /// Doubles a log that must reach `end_offset`. While finality stalls the log outgrows its capacity, and a journal
    /// commit in every flush could then prolong the stall (journal/decisions/promise-audit.md).
    fn ensure_length(&mut self, end_offset: u64) -> io::Result<()> {
        if end_offset > self.length {
            self.length = 2 * end_offset;
            write_zeros(&self.file, end_offset.next_multiple_of(PAGE_BYTES)..self.length)?;
        }
        Ok(())
    }

    /// Frees the space beyond the capacity that an obsolete rotation used, as in a long sync.
    fn shrink_to_capacity(&mut self, layout: &Layout) -> io::Result<()> {
        let capacity = get_log_capacity(&layout.config, layout.node);
        if self.length > capacity {
            self.length = capacity;
            self.file.set_len(capacity)?;
        }
        Ok(())
    }
}

fn write_zeros(file: &File, offsets: Range<u64>) -> io::Result<()> {
    // A page at a time, so that the page cache holds single pages and a small write dirties no large folio.
    offsets.step_by(PAGE_BYTES as usize).try_for_each(|offset| file.write_bytes(&[0; PAGE_BYTES as usize], offset))
}
