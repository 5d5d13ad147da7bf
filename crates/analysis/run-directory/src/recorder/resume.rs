//! Continues an interrupted live run after the last entry of its recording, so that no finding is lost.

use super::{
    Recorder, UnopenedFiles,
    state::{find_length, find_prefix},
};
use crate::{
    directory::{RECORDING_FILE, RunDirectory, SLOTS_CSV_FILE},
    error::{Error, Result, WithPath},
    measurement_files::read_measurements,
    node_table::NodeTable,
    options::RecorderOptions,
    recording_file::RecordingReader,
};
use slotsim_checkpoint::FilePrefix;
use slotsim_recording::{Entry, EventCollector};
use slotsim_state::{SavedState, Section};

impl Recorder {
    /// Continues an interrupted run from its recording. The engine must then supply the inputs from
    /// [`Recorder::get_watermark`] on, and no earlier ones. No file changes before the next entry is recorded.
    pub fn resume(directory: &RunDirectory, options: RecorderOptions) -> Result<Recorder> {
        let (recorder, reader) = Recorder::open_recording(directory, options)?;
        recorder.apply_recording(directory, reader)
    }

    /// Like [`Recorder::resume`], but reads only the entries after a checkpoint, at which the files had `prefixes`.
    pub fn resume_from_state(
        directory: &RunDirectory,
        options: RecorderOptions,
        (saved, section): (&SavedState, &Section),
        prefixes: &[FilePrefix],
    ) -> Result<Recorder> {
        let (mut recorder, mut reader) = Recorder::open_recording(directory, options)?;
        recorder.restore_state(saved, section).with_path(directory.get_path())?;
        recorder.get_unopened_files().table_prefix = find_prefix(prefixes, SLOTS_CSV_FILE).cloned();
        recorder.get_unopened_files().trace_prefixes =
            prefixes.iter().map(|prefix| (prefix.name.clone(), (prefix.length, prefix.hash))).collect();
        reader.seek(find_length(prefixes, RECORDING_FILE))?;
        recorder.apply_recording(directory, reader)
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
            nodes,
        });
        Ok((Recorder { unopened_files, ..Recorder::new_in_memory(options) }, reader))
    }

    fn get_unopened_files(&mut self) -> &mut UnopenedFiles {
        self.unopened_files.as_mut().expect("no entry has been recorded since `open_recording`")
    }

    fn apply_recording(mut self, directory: &RunDirectory, mut reader: RecordingReader) -> Result<Recorder> {
        let (mut length, mut has_offset_changes) = (reader.offset, false);
        let mut measurements = read_measurements(directory)?;
        while let Some(entry) =
            reader.read_entry()?.filter(|entry| !matches!(entry, Entry::Holdings(_) | Entry::End(_)))
        {
            if let Entry::Batch(batch) = &entry {
                let (saved, nodes) = (measurements.remove(&batch.slot), &mut self.get_unopened_files().nodes);
                nodes.add_batch(batch);
                if let Some(saved) = saved {
                    (nodes.measurements, self.pending_arrivals) = saved;
                    // The process may have ended before it wrote the arrivals of the rows that this batch completes.
                    self.analysis.row_receivers = self.options.trace.as_ref().map(|_| Vec::new());
                } else if !nodes.is_after_final_slot(batch.slot) {
                    nodes.discard_measurements();
                    self.analysis.row_receivers = None;
                }
            }
            if let Entry::TracePrefixes(prefixes) = &entry {
                self.get_unopened_files().trace_prefixes.clone_from(prefixes);
            }
            self.apply_entry(&entry);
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
