//! One process's handle of the journal.

use crate::format::{Header, PAGE_BYTES, get_boundary_position, get_record_length};
use crate::table::SharedTable;
use parking_lot::Mutex;
use slotsim_files::{retry_while_full, sync_parent_directory};
use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::fd::AsRawFd;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::sync::OnceLock;
use std::sync::atomic::Ordering::SeqCst;

/// Stands for the records that were complete at some time.
#[derive(Clone, Copy, Debug, Default)]
pub struct Ticket(pub u64);

/// The offsets of a record that is not written yet.
#[must_use]
pub struct Reservation {
    pub offsets: Range<u64>,
}

/// The *owner* creates and trims the journal, and each *writer* appends to it.
#[derive(Debug)]
pub struct HostJournal {
    table: SharedTable,
    file: OnceLock<File>,
    /// The owner's index follows those of the writers.
    process_index: usize,
    /// The threads that wait here share the next sync.
    sync_lock: Mutex<()>,
    /// Held while the owner writes the header.
    durable_time: Mutex<i64>,
}

impl HostJournal {
    /// Returns the owner's handle. It has nothing to sync before [`HostJournal::create_file`].
    pub fn create(writer_count: usize) -> io::Result<HostJournal> {
        Ok(HostJournal::new(SharedTable::create(writer_count)?, OnceLock::new(), writer_count))
    }

    fn new(table: SharedTable, file: OnceLock<File>, process_index: usize) -> HostJournal {
        HostJournal { table, file, process_index, sync_lock: Mutex::new(()), durable_time: Mutex::new(i64::MIN) }
    }

    /// Replaces the file at `path` with an empty journal for `capacity` bytes of records. `id` must be random.
    /// Everything before the protocol time `start_time` must be durable.
    pub fn create_file(&self, path: &Path, id: u64, capacity: u64, start_time: i64) -> io::Result<()> {
        let counters = self.table.get_counters();
        counters.id.store(id, SeqCst);
        counters.capacity.store(capacity.next_multiple_of(PAGE_BYTES), SeqCst);
        *self.durable_time.lock() = start_time;
        let header = Header { durable_time: start_time, ..self.get_header() };
        let temporary_path = path.with_added_extension("tmp");
        let file = retry_while_full(|| {
            let file = File::create(&temporary_path)?;
            // Overwriting written blocks changes no metadata, and single pages keep a sync from writing large folios.
            let mut positions = (0..header.get_ring_position() + header.capacity).step_by(PAGE_BYTES as usize);
            positions.try_for_each(|position| file.write_all_at(&[0; PAGE_BYTES as usize], position))?;
            file.write_all_at(&header.encode(), 0)?;
            file.sync_data()?;
            std::fs::rename(&temporary_path, path)?;
            sync_parent_directory(path).map(|()| file)
        })?;
        counters.descriptor.store(file.as_raw_fd(), SeqCst);
        self.file.set(file).map_err(|_| io::Error::other("the journal already has a file"))
    }

    /// Returns the argument of [`HostJournal::open`]. It is valid while the owner's handle exists.
    pub fn get_table_path(&self) -> PathBuf {
        self.table.get_path()
    }

    /// Returns the handle of writer `writer_index`, whose previous process must have ended.
    pub fn open(table_path: &Path, writer_index: usize) -> io::Result<HostJournal> {
        let table = SharedTable::open(table_path)?;
        let file_path = table_path.with_file_name(table.get_counters().descriptor.load(SeqCst).to_string());
        let pending_offset = table.get_writers().get(writer_index).map(|writer| &writer.pending_offset);
        pending_offset
            .ok_or_else(|| io::Error::other(format!("the journal has no writer {writer_index}")))?
            .store(0, SeqCst);
        Ok(HostJournal::new(table, File::options().write(true).open(file_path)?.into(), writer_index))
    }

    pub fn get_id(&self) -> u64 {
        self.table.get_counters().id.load(SeqCst)
    }

    pub fn get_boundary(&self) -> u64 {
        self.table.get_counters().boundary.load(SeqCst)
    }

    fn get_header(&self) -> Header {
        let (counters, process_count) = (self.table.get_counters(), self.table.get_writers().len() as u64 + 1);
        let [id, capacity, start] = [&counters.id, &counters.capacity, &counters.start].map(|it| it.load(SeqCst));
        Header { id, capacity, process_count, start, durable_time: i64::MIN }
    }

    /// Returns `None` if the ring has no space. A writer has one reservation at a time.
    pub fn reserve_record(&self, payload_length: usize) -> Option<Reservation> {
        let (counters, length, header) =
            (self.table.get_counters(), get_record_length(payload_length), self.get_header());
        let pending_offset = &self.table.get_writers()[self.process_index].pending_offset;
        pending_offset.store(counters.reserved_end.load(SeqCst) + 1, SeqCst);
        let extend = |end: u64| Some(end + length).filter(|&end| end <= header.start + header.capacity);
        let offset = counters.reserved_end.fetch_update(SeqCst, SeqCst, extend);
        offset.inspect_err(|_| pending_offset.store(0, SeqCst)).ok().map(|it| Reservation { offsets: it..it + length })
    }

    pub fn write_record(&self, Reservation { offsets }: Reservation, payload: &[u8]) -> io::Result<Ticket> {
        let (header, length) = (self.get_header(), offsets.end - offsets.start);
        assert_eq!(get_record_length(payload.len()), length, "the payload must have the reserved length");
        let (bytes, position) = (header.encode_record(offsets.start, payload), offsets.start % header.capacity);
        let (head, wrapped_tail) = bytes.split_at(bytes.len().min((header.capacity - position) as usize));
        self.write_bytes(head, header.get_ring_position() + position)?;
        self.write_bytes(wrapped_tail, header.get_ring_position())?;
        let completed_bytes = self.table.get_counters().completed_bytes.fetch_add(length, SeqCst) + length;
        self.table.get_writers()[self.process_index].pending_offset.store(0, SeqCst);
        Ok(Ticket(completed_bytes))
    }

    pub fn create_ticket(&self) -> Ticket {
        Ticket(self.table.get_counters().completed_bytes.load(SeqCst))
    }

    pub fn is_durable(&self, ticket: Ticket) -> bool {
        ticket.0 <= self.table.get_counters().synced_bytes.load(SeqCst)
    }

    /// Tells all processes that this writer has reached `position` once `ticket` is durable. Its positions must increase.
    pub fn set_position(&self, position: u64, ticket: Ticket) {
        let writer = &self.table.get_writers()[self.process_index];
        writer.durable_position.store(self.get_durable_position(self.process_index), SeqCst);
        // A reader may pair the previous position with this ticket, but never the reverse.
        writer.latest_ticket.store(ticket.0, SeqCst);
        writer.latest_position.store(position, SeqCst);
    }

    /// Returns a durable argument of [`HostJournal::set_position`] in any process of writer `writer_index`, or 0.
    pub fn get_durable_position(&self, writer_index: usize) -> u64 {
        let writer = &self.table.get_writers()[writer_index];
        let position = writer.latest_position.load(SeqCst);
        match self.is_durable(Ticket(writer.latest_ticket.load(SeqCst))) {
            true => position,
            false => writer.durable_position.load(SeqCst),
        }
    }

    /// Blocks until every complete record is durable.
    pub fn sync_records(&self) -> io::Result<()> {
        self.sync_ticket(self.create_ticket())
    }

    /// Blocks until the records of `ticket` are durable. After an error no later record ever is.
    pub fn sync_ticket(&self, ticket: Ticket) -> io::Result<()> {
        let _guard = (!self.is_durable(ticket)).then(|| self.sync_lock.lock());
        if self.is_durable(ticket) {
            return Ok(());
        }
        let counters = self.table.get_counters();
        let completed_bytes = counters.completed_bytes.load(SeqCst);
        let boundary = counters.reserved_end.load(SeqCst);
        self.sync_file()?;
        if completed_bytes < boundary {
            // Recovery would stop at the incomplete record.
            let position = get_boundary_position(self.process_index as u64);
            self.write_bytes(&self.get_header().encode_boundary(boundary), position)?;
            self.sync_file()?;
        }
        counters.boundary.fetch_max(boundary, SeqCst);
        counters.synced_bytes.fetch_max(completed_bytes, SeqCst);
        Ok(())
    }

    /// Notes in the file, without a sync, that everything before the protocol `time` is durable. Only the owner calls it.
    pub fn write_durable_time(&self, time: i64) -> io::Result<()> {
        let mut durable_time = self.durable_time.lock();
        if time <= *durable_time {
            return Ok(());
        }
        if self.get_file().metadata()?.nlink() == 0 {
            return Err(io::Error::other("the file was deleted"));
        }
        *durable_time = time;
        self.write_bytes(&Header { durable_time: time, ..self.get_header() }.encode(), 0)
    }

    pub fn is_half_full(&self) -> bool {
        let header = self.get_header();
        self.table.get_counters().reserved_end.load(SeqCst) >= header.start + header.capacity / 2
    }

    /// Frees the complete records. `sync_copies` must make durable what each writer stored elsewhere before it completed
    /// them. Only the owner calls it.
    pub fn trim_records(&self, sync_copies: impl FnOnce() -> io::Result<()>) -> io::Result<()> {
        let counters = self.table.get_counters();
        let reserved_end = counters.reserved_end.load(SeqCst);
        let pending_offsets =
            self.table.get_writers().iter().filter_map(|it| it.pending_offset.load(SeqCst).checked_sub(1));
        let start = pending_offsets.fold(reserved_end, u64::min);
        if start <= counters.start.load(SeqCst) {
            return Ok(());
        }
        sync_copies()?;
        let durable_time = self.durable_time.lock();
        self.write_bytes(&Header { start, durable_time: *durable_time, ..self.get_header() }.encode(), 0)?;
        let _guard = self.sync_lock.lock();
        self.sync_file().map(|()| counters.start.store(start, SeqCst))
    }

    fn get_file(&self) -> &File {
        self.file.get().expect("a journal with records has a file")
    }

    fn write_bytes(&self, bytes: &[u8], position: u64) -> io::Result<()> {
        retry_while_full(|| self.get_file().write_all_at(bytes, position))
    }

    /// The kernel reports a failed writeback once to each process that had the file open, and lets later syncs succeed.
    fn sync_file(&self) -> io::Result<()> {
        self.get_file().sync_data().inspect_err(|_| self.table.get_counters().has_failed.store(true, SeqCst))?;
        self.check_failure()
    }

    /// Fails if a sync has failed in any process.
    pub fn check_failure(&self) -> io::Result<()> {
        let has_failed = self.table.get_counters().has_failed.load(SeqCst);
        if has_failed { Err(io::Error::other("an earlier sync has failed")) } else { Ok(()) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::JournalContents;

    const START_TIME: i64 = 1200;

    struct Host {
        directory: tempfile::TempDir,
        owner: HostJournal,
    }

    impl Host {
        fn new() -> Host {
            let (directory, owner) = (tempfile::tempdir().unwrap(), HostJournal::create(2).unwrap());
            owner.create_file(&directory.path().join("journal"), 7, PAGE_BYTES, START_TIME).unwrap();
            Host { directory, owner }
        }

        fn open_writer(&self, writer_index: usize) -> HostJournal {
            HostJournal::open(&self.owner.get_table_path(), writer_index).unwrap()
        }

        fn read_contents(&self) -> JournalContents {
            JournalContents::read(File::open(self.directory.path().join("journal")).unwrap()).unwrap().unwrap()
        }
    }

    fn append_record(writer: &HostJournal, payload: &[u8]) -> Option<Ticket> {
        Some(writer.write_record(writer.reserve_record(payload.len())?, payload).unwrap())
    }

    /// A replay appends no record, so nothing syncs a later header until it ends.
    #[test]
    fn new_file_has_its_start_time() {
        assert_eq!(Host::new().read_contents().durable_time, START_TIME);
    }

    #[test]
    fn ring_holds_exactly_the_records_since_the_latest_trim() {
        let host = Host::new();
        let (writer, mut expected, mut trim_count) = (host.open_writer(0), Vec::new(), 0);
        for index in 0..200 {
            let payload = vec![index as u8; index * 37 % 900];
            if append_record(&writer, &payload).is_some() {
                expected.push(payload);
            } else {
                assert!(host.owner.is_half_full());
                host.owner.trim_records(|| Err(io::ErrorKind::Other.into())).unwrap_err();
                assert!(append_record(&writer, &payload).is_none(), "a failed trim must free nothing");
                host.owner.trim_records(|| Ok(())).unwrap();
                (expected, trim_count) = (Vec::new(), trim_count + 1);
            }
            assert_eq!(Vec::from_iter(host.read_contents().records.into_iter().map(|it| it.payload)), expected);
        }
        assert!(trim_count > 10);
    }

    #[test]
    fn incomplete_record_delays_no_sync_and_is_not_overwritten_while_its_writer_may_run() {
        let host = Host::new();
        let [stopped_writer, writer] = [0, 1].map(|index| host.open_writer(index));
        let _reservation = stopped_writer.reserve_record(100).unwrap();
        let ticket = append_record(&writer, &[1; 3000]).unwrap();
        assert!(!writer.is_durable(ticket));
        host.owner.sync_records().unwrap();
        let contents = host.read_contents();
        assert!(writer.is_durable(ticket));
        assert_eq!(contents.boundary, contents.records[0].offsets.end);

        host.owner.trim_records(|| Ok(())).unwrap();
        assert!(append_record(&writer, &[2; 3000]).is_none());
        host.open_writer(0);
        host.owner.trim_records(|| Ok(())).unwrap();
        assert!(append_record(&writer, &[2; 3000]).is_some());
    }

    #[test]
    fn record_that_completes_after_a_sync_needs_another_one() {
        let host = Host::new();
        let [slow_writer, writer] = [0, 1].map(|index| host.open_writer(index));
        let reservation = slow_writer.reserve_record(1).unwrap();
        writer.sync_ticket(append_record(&writer, &[1]).unwrap()).unwrap();
        assert!(!writer.is_durable(slow_writer.write_record(reservation, &[2]).unwrap()));
    }
}
