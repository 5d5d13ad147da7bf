//! Continues an interrupted live run after the last entry of its recording, so that no finding is lost.

use super::{
    Recorder, UnopenedFiles,
    state::{find_length, find_prefix},
};
use crate::{
    arrival_trace::PendingArrivals,
    directory::{RECORDING_FILE, RunDirectory, SLOTS_CSV_FILE},
    error::{Error, Result, WithPath},
    measurement_files::{find_damaged_file, read_measurements},
    node_table::{NodeMeasurements, NodeTable},
    options::RecorderOptions,
    recording_file::RecordingReader,
};
use slotsim_checkpoint::FilePrefix;
use slotsim_recording::{Entry, EventCollector};
use slotsim_state::{SavedState, Section};
use slotsim_types::Slot;

/// Returns the inputs of a checked slot again, or `None` if it cannot. It is called for ascending slots.
pub type InputReader<'a> = &'a mut dyn FnMut(Slot) -> Option<EventCollector>;

impl Recorder {
    /// Continues an interrupted run from its recording. The engine must then supply the inputs from
    /// [`Recorder::get_watermark`] on, and no earlier ones. No file changes before the next entry is recorded.
    pub fn resume(directory: &RunDirectory, options: RecorderOptions) -> Result<Recorder> {
        Recorder::resume_with_inputs(directory, options, &mut |_| None)
    }

    /// Like [`Recorder::resume`], and takes the measurements that no file has from `read_inputs`.
    pub fn resume_with_inputs(
        directory: &RunDirectory,
        options: RecorderOptions,
        read_inputs: InputReader,
    ) -> Result<Recorder> {
        let (recorder, reader) = Recorder::open_recording(directory, options)?;
        recorder.apply_recording(directory, reader, read_inputs)
    }

    /// Like [`Recorder::resume_with_inputs`], but reads only the entries after a checkpoint, at which the files had `prefixes`.
    pub fn resume_from_state(
        directory: &RunDirectory,
        options: RecorderOptions,
        (saved, section): (&SavedState, &Section),
        prefixes: &[FilePrefix],
        read_inputs: InputReader,
    ) -> Result<Recorder> {
        let (mut recorder, mut reader) = Recorder::open_recording(directory, options)?;
        recorder.restore_state(saved, section).with_path(directory.get_path())?;
        recorder.get_unopened_files().table_prefix = find_prefix(prefixes, SLOTS_CSV_FILE).cloned();
        recorder.get_unopened_files().trace_prefixes =
            prefixes.iter().map(|prefix| (prefix.name.clone(), (prefix.length, prefix.hash))).collect();
        reader.seek(find_length(prefixes, RECORDING_FILE))?;
        recorder.apply_recording(directory, reader, read_inputs)
    }

    /// Returns the first slot from which a resumed recorder needs an [`InputReader`], until it records an entry.
    pub fn get_first_unmeasured_slot(&self) -> Option<Slot> {
        self.unopened_files.as_ref()?.first_unmeasured_slot
    }

    /// Continues without the measurements of the checked slots. If a damaged file had them, they are missing data.
    pub fn abandon_measurements(&mut self) -> Result<()> {
        let name = self.unopened_files.as_ref().and_then(|files| find_damaged_file(&files.directory));
        self.open_files()?;
        name.map_or(Ok(()), |name| self.add_entry(Entry::ChangedFile(name.into())))
    }

    /// Brings the measurements to the end of the recorded batch of `slot`, which is not applied yet.
    fn restore_measurements(
        &mut self,
        slot: Slot,
        saved: Option<(NodeMeasurements, PendingArrivals)>,
        read_inputs: InputReader,
    ) {
        let files = self.unopened_files.as_mut().expect("no entry has been recorded since `open_recording`");
        if let Some(saved) = saved {
            (files.nodes.measurements, self.pending_arrivals) = saved;
            files.first_unmeasured_slot = None;
        } else if files.nodes.is_after_final_slot(slot) {
            return;
        } else if let Some(mut inputs) = files.first_unmeasured_slot.is_none().then(|| read_inputs(slot)).flatten() {
            let mut collector = EventCollector::new(self.options.config.clone(), None, slot);
            collector.merge_from(&mut inputs);
            let mut batch = collector.take_first_batch().close(&self.options.config);
            let mut arrivals = std::mem::take(&mut batch.raw_arrivals);
            batch.correct_late_arrivals(&mut arrivals, &self.analysis);
            files.nodes.add_measurements(&batch, &arrivals);
            if let Some(filter) = &self.options.trace {
                batch.group_arrivals(&mut arrivals, &self.analysis);
                self.pending_arrivals.add_samples(filter, &arrivals);
            }
        } else {
            files.first_unmeasured_slot.get_or_insert(slot);
            files.nodes.discard_measurements();
            self.analysis.row_receivers = None;
            return;
        }
        // The process may have ended before it wrote the arrivals of the rows that this batch completes.
        self.analysis.row_receivers = self.options.trace.as_ref().map(|_| Vec::new());
    }

    fn open_recording(directory: &RunDirectory, options: RecorderOptions) -> Result<(Recorder, RecordingReader)> {
        directory.verify_identity()?;
        let path = directory.get_path().join(RECORDING_FILE);
        let (reader, header) = RecordingReader::open(&path)?;
        if header.config != *options.config || header.slot_count != options.slot_count {
            return Err(Error::ConfigMismatch(path));
        }
        let (directory, nodes) = (directory.clone(), NodeTable::new(&options));
        let unopened_files = Some(UnopenedFiles {
            directory,
            recording_length: 0,
            table_prefix: None,
            trace_prefixes: Default::default(),
            first_unmeasured_slot: None,
            nodes,
        });
        Ok((Recorder { unopened_files, ..Recorder::new_in_memory(options) }, reader))
    }

    fn get_unopened_files(&mut self) -> &mut UnopenedFiles {
        self.unopened_files.as_mut().expect("no entry has been recorded since `open_recording`")
    }

    fn apply_recording(
        mut self,
        directory: &RunDirectory,
        mut reader: RecordingReader,
        read_inputs: InputReader,
    ) -> Result<Recorder> {
        let (mut length, mut has_offset_changes) = (reader.offset, false);
        let mut measurements = read_measurements(directory)?;
        while let Some(entry) =
            reader.read_entry()?.filter(|entry| !matches!(entry, Entry::Holdings(_) | Entry::End(_)))
        {
            if let Entry::Batch(batch) = &entry {
                self.get_unopened_files().nodes.add_batch(batch);
                self.restore_measurements(batch.slot, measurements.remove(&batch.slot), read_inputs);
            }
            if let Entry::TracePrefixes(prefixes) = &entry {
                self.get_unopened_files().trace_prefixes.clone_from(prefixes);
            }
            self.apply_entry(&entry);
            if let Some(ledger) = self.ledger.as_mut().filter(|_| !self.has_late_audits) {
                ledger.restore_entry(&self.analysis.checker, &entry);
            }
            if let Entry::Custody(audit) = &entry {
                self.custody_auditor.skip_audit(audit);
            }
            has_offset_changes |= matches!(entry, Entry::OffsetChanges(_));
            if let Entry::Batch(batch) = &entry {
                self.schedule.skip_batch(batch);
                // The changes that the recording of an earlier version lacks precede the next batch.
                if std::mem::take(&mut has_offset_changes) {
                    self.schedule.offset_changes.clear();
                }
            }
            length = reader.offset;
        }
        self.schedule.reset_described_schedule();
        if reader.offset == length {
            reader.check_torn_tail()?;
        }
        self.get_unopened_files().recording_length = length;
        // The state of a checkpoint that cannot be read is computed again.
        if let Ok(Some(checkpoint)) = directory.read_audited_state()
            && checkpoint.0 > self.auditor.audited_slot
        {
            self.auditor.restore_checkpoint(&self.analysis.checker, checkpoint);
        }
        let open_slot = self.analysis.checker.run.timeline.next_batch_slot;
        if open_slot > self.pending.get_first_open_slot() {
            self.custody_auditor.defer_interrupted_audit();
            self.may_lack_audits = true;
            self.pending = EventCollector::new(self.options.config.clone(), None, open_slot);
        }
        Ok(self)
    }
}
