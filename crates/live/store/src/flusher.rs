//! Buffers log frames and makes them durable.

use crate::{
    bad_sector::{PAGE_BYTES, PagedFile, write_range},
    error::{IoContext, Result, StoreError},
    layout::{Layout, encode, get_log_capacity, open_writable},
    log::{FlushRecord, FlushTag, LogPosition, compute_rotation_id, encode_frame},
    loss::{FlushPositionFile, set_journaled_position},
    state::State,
};
use parking_lot::Mutex;
use slotsim_journal::{HostJournal, Ticket};
use slotsim_types::{Write, derive_index};
use std::{collections::VecDeque, fs::File, io, ops::Range, sync::Arc};

/// The end of the log. Its lock is never held during I/O.
#[derive(Default)]
struct Tail {
    file_index: usize,
    end: LogPosition,
    /// The frames that end at `end` and that no flush has taken yet.
    buffer: Vec<u8>,
    /// The offset of the placeholder for the [`FlushTag`] in `buffer`.
    tag_offset: Option<u64>,
    rotation_id: u64,
    previous_rotation_id: u64,
    flushed_length: u64,
    /// It lags `flushed_length` until the host journal is synced.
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

/// The frames that one flush has taken.
struct Batch {
    record: FlushRecord,
    file_index: usize,
    end: LogPosition,
    tag_offset: Option<u64>,
}

struct Output {
    files: [LogFile; 2],
    /// The ends of the flushes that are in the host journal and may not be durable.
    journaled_ends: VecDeque<(Ticket, LogPosition)>,
}

struct Shared {
    layout: Arc<Layout>,
    tail: Mutex<Tail>,
    /// Held for the whole of a flush.
    output: Mutex<Output>,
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
        let output = Mutex::new(Output { files, journaled_ends: VecDeque::new() });
        let (tail, position_file) = (Mutex::new(tail), FlushPositionFile::open(layout)?);
        Ok(Flusher(Arc::new(Shared { layout: layout.clone(), tail, output, position_file })))
    }

    /// Blocks until every write appended before this call is durable, or is in the host journal. After an error every
    /// later call fails too.
    pub fn flush(&self) -> Result<()> {
        let mut output = self.0.output.lock();
        let batch = {
            let mut tail = self.0.tail.lock();
            self.check_writable(&mut tail)?;
            let (frames, Tail { file_index, end, .. }) = (std::mem::take(&mut tail.buffer), &*tail);
            let (node, offset) = (self.0.layout.node, end.offset - frames.len() as u64);
            let rotation_id = if offset == 0 { tail.previous_rotation_id } else { tail.rotation_id };
            let record = FlushRecord { node, rotation_id, offset, frames };
            Batch { record, file_index: *file_index, end: *end, tag_offset: tail.tag_offset.take() }
        };
        if batch.record.frames.is_empty() {
            return Ok(());
        }
        self.write_batch(&mut output, batch).inspect_err(|error| self.record_failure(error))
    }

    fn write_batch(&self, output: &mut Output, Batch { mut record, file_index, end, tag_offset }: Batch) -> Result<()> {
        let (layout, log, mut reservation) = (&self.0.layout, &mut output.files[file_index], None);
        if let Some((journal, tag_offset)) = self.get_journal().zip(tag_offset) {
            let length = borsh::object_length(&record).expect("counting bytes cannot fail");
            reservation = journal.reserve_record(length);
            let tag = FlushTag {
                journal_id: journal.get_id(),
                journal_boundary: journal.get_boundary(),
                journal_offsets: reservation.as_ref().map_or(0..0, |reservation| reservation.offsets.clone()),
                end_offset: end.offset,
            };
            let mut frame = Vec::new();
            encode_frame(layout.seed, LogPosition { offset: tag_offset, ..end }, 0, &tag.encode_body(), &mut frame);
            record.frames[(tag_offset - record.offset) as usize..][..frame.len()].copy_from_slice(&frame);
        }
        let add_context = |result: io::Result<()>, operation| {
            result.or_else(|error| Err(error).add_context(operation, &layout.get_log_path(file_index)))
        };
        match self.get_journal().zip(reservation) {
            Some((journal, reservation)) => {
                add_context(log.write_frames(layout, &record), "write")?;
                let ticket = journal.write_record(reservation, &encode(&record));
                let ticket = ticket.add_context("write the host journal for", &layout.directory)?;
                output.journaled_ends.push_back((ticket, end));
                set_journaled_position(journal, end, ticket);
                self.record_journaled_end(output)?;
            }
            None => {
                layout.sync_journal()?;
                add_context(
                    log.write_frames(layout, &record).and_then(|()| slotsim_files::sync_data(&log.file)),
                    "write and sync",
                )?;
                output.journaled_ends.clear();
                self.get_journal().into_iter().for_each(|journal| set_journaled_position(journal, end, Ticket(0)));
                self.record_durable_end(end)?;
            }
        }
        self.0.tail.lock().flushed_length = end.offset;
        Ok(())
    }

    fn get_journal(&self) -> Option<&HostJournal> {
        self.0.layout.external_paths.journal.as_deref()
    }

    /// Records the latest flush that a sync of the host journal has covered.
    fn record_journaled_end(&self, Output { journaled_ends, .. }: &mut Output) -> Result<()> {
        let is_durable =
            |&(ticket, _): &(Ticket, _)| self.get_journal().is_some_and(|journal| journal.is_durable(ticket));
        let durable_count = journaled_ends.partition_point(is_durable);
        journaled_ends.drain(..durable_count).next_back().map_or(Ok(()), |(_, end)| self.record_durable_end(end))
    }

    fn record_durable_end(&self, end: LogPosition) -> Result<()> {
        self.0.position_file.iter().try_for_each(|file| file.write_position(end))?;
        let mut tail = self.0.tail.lock();
        if tail.end.rotation == end.rotation {
            tail.synced_length = end.offset;
        }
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
        let mut output = self.0.output.lock();
        // An earlier position is still a true bound.
        _ = self.0.layout.sync_journal().and_then(|()| self.record_journaled_end(&mut output));
    }

    pub(crate) fn ensure_writable(&self) -> Result<()> {
        self.check_writable(&mut self.0.tail.lock())
    }

    pub(crate) fn append(&self, write: &Write) -> Result<()> {
        let body = encode(write);
        let mut tail = self.0.tail.lock();
        self.check_writable(&mut tail)?;
        self.ensure_tag(&mut tail);
        self.append_frame(&mut tail, &body);
        Ok(())
    }

    /// Only a flush with a tag goes to the host journal.
    fn ensure_tag(&self, tail: &mut Tail) {
        if self.get_journal().is_some() && tail.tag_offset.is_none() {
            tail.tag_offset = Some(tail.end.offset);
            self.append_frame(tail, &FlushTag::default().encode_body());
        }
    }

    /// Returns whether the current rotation is long enough to end, and wholly flushed. It continues a little longer rather than
    /// need a sync of the host journal, for which the clock would wait.
    pub(crate) fn is_rotation_due(&self) -> bool {
        let (layout, tail) = (&self.0.layout, self.0.tail.lock());
        let excess =
            tail.end.offset.checked_sub(tail.rotation_offset).filter(|_| tail.flushed_length == tail.end.offset);
        drop(tail);
        excess.is_some_and(|excess| {
            self.get_journal().is_none_or(|journal| journal.is_durable(self.get_latest_ticket()))
                || excess >= get_log_capacity(&layout.config, layout.node) / 8
        })
    }

    fn get_latest_ticket(&self) -> Ticket {
        self.0.output.lock().journaled_ends.back().map_or(Ticket::default(), |&(ticket, _)| ticket)
    }

    /// Like [`Flusher::start_rotation`] for a running node. With a host journal it flushes the checkpoint to that, and the caller
    /// must sync the log before the next rotation.
    pub(crate) fn rotate_log(&self, state: &State) -> Result<()> {
        if self.get_journal().is_none() {
            self.start_rotation(state);
            return Ok(());
        }
        // Recovery cannot undo the flushes that a checkpoint includes.
        self.0.layout.sync_ticket(self.get_latest_ticket()).inspect_err(|error| self.record_failure(error))?;
        self.start_rotation(state);
        self.ensure_tag(&mut self.0.tail.lock());
        self.flush()
    }

    /// Starts a rotation in the other file with a checkpoint of `state`. The caller ensures that the current
    /// rotation is flushed, and that everything that the overwritten one put in the archive is durable.
    pub(crate) fn start_rotation(&self, state: &State) {
        let (checkpoint, layout) = (encode(state), &self.0.layout);
        let mut tail = self.0.tail.lock();
        tail.file_index ^= 1;
        tail.end = LogPosition { rotation: tail.end.rotation + 1, offset: 0 };
        (tail.flushed_length, tail.synced_length) = (0, 0);
        tail.previous_rotation_id = tail.rotation_id;
        tail.rotation_id = compute_rotation_id(tail.end.rotation, &checkpoint);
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
        if !slotsim_files::are_syncs_enabled() {
            return Ok(LogFile { file, length });
        }
        write_zeros(&file, length..capacity).add_context("write", &path)?;
        file.sync_data().add_context("sync", &path)?;
        Ok(LogFile { file, length: length.max(capacity) })
    }

    fn write_frames(&mut self, layout: &Layout, FlushRecord { offset, frames, .. }: &FlushRecord) -> io::Result<()> {
        if *offset == 0 {
            self.shrink_to_capacity(layout)?;
        }
        self.ensure_length(offset + frames.len() as u64)?;
        write_range(&self.file, frames, *offset)
    }

    /// Doubles a log that must reach `end_offset`. While finality stalls the log outgrows its capacity, and a journal
    /// commit in every flush could then prolong the stall (journal/decisions/promise-audit.md).
    fn ensure_length(&mut self, end_offset: u64) -> io::Result<()> {
        if end_offset > self.length && slotsim_files::are_syncs_enabled() {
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
