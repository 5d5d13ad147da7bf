//! The recorder's part of a checkpoint: its state, and the prefixes of its append-only files.

use super::Recorder;
use crate::{
    directory::{MANIFEST_FILE, RECORDING_FILE, RunDirectory, SLOTS_CSV_FILE},
    error::{Result, WithPath},
    files::{RunFiles, TRACE_FILES},
    node_table::NodeTable,
    options::RecorderOptions,
    recheck::seal::{create_input_seal, create_seal},
    recording_file::{Header, RecordingReader, RecordingWriter},
};
use slotsim_checkpoint::FilePrefix;
use slotsim_recording::Entry;
use slotsim_state::{Environment, LoadError, LoadResult, SavedState, Saver, Section};
use std::{
    fs::{self, File},
    io::{self, Read, Seek, SeekFrom},
    ops::Range,
    path::Path,
};

impl Recorder {
    /// Saves the state after a call of [`Recorder::advance`].
    pub fn save_state(&self, saver: &mut Saver) -> Section {
        let Recorder {
            pending,
            analysis,
            pending_arrivals,
            auditor,
            observer,
            ledger,
            custody_auditor,
            schedule,
            files,
            checkpoint_slot,
            is_wall_clock,
            event_digests,
            generation_number,
            slow_retrievals,
            options: _,
            is_ledger_enabled: _,
            has_late_audits,
            first_question: _,
            workload: _,
            unopened_files: _,
            may_lack_audits,
            next_failures: _,
            unaudited_failures: _,
            checkpoint_time: _,
        } = self;
        let nodes = files.as_ref().map(|files| saver.create_section(&files.nodes));
        saver.create_section_with(|saver| {
            saver.save_value(&(nodes, *checkpoint_slot, *is_wall_clock, *generation_number));
            saver.save_value(event_digests);
            saver.save_value(slow_retrievals);
            saver.save_value(pending_arrivals);
            saver.save_value(pending);
            saver.save_value(analysis);
            saver.save_value(auditor);
            saver.save_value(custody_auditor);
            saver.save_value(schedule);
            saver.save_value(observer);
            saver.save_value(ledger);
            saver.save_value(&(*has_late_audits, *may_lack_audits));
        })
    }

    /// Reverses [`Recorder::save_state`] on a recorder that has checked no slot. `section` is a part of `saved`.
    pub fn restore_state(&mut self, saved: &SavedState, section: &Section) -> LoadResult<()> {
        let RecorderOptions { scenario, config, backend, slot_count, faults, trace } = self.options.clone();
        let environment = Environment::default().with_value(scenario).with_value(config).with_value(backend);
        let environment =
            environment.with_value(slot_count).with_value(faults).with_value(trace).with_value(self.options.clone());
        let nodes: Option<Section>;
        (
            (nodes, self.checkpoint_slot, self.is_wall_clock, self.generation_number),
            self.event_digests,
            (self.slow_retrievals, self.pending_arrivals),
            (self.pending, self.analysis, self.auditor, self.custody_auditor, self.schedule),
            (self.observer, self.ledger, self.has_late_audits, self.may_lack_audits),
        ) = saved.create_loader(&environment).load_section(section)?;
        let unopened_table = self.unopened_files.as_mut().map(|files| &mut files.nodes);
        if let Some(table) = self.files.as_mut().map(|files| &mut files.nodes).or(unopened_table) {
            *table = saved
                .create_loader(&environment)
                .load_section(&nodes.ok_or(LoadError::new_malformed::<NodeTable>())?)?;
        }
        Ok(())
    }

    /// Flushes each append-only file, and returns what the run has written to it.
    pub fn list_file_prefixes(&mut self) -> Result<Vec<FilePrefix>> {
        let Some(files) = &mut self.files else { return Ok(Vec::new()) };
        Ok(files.list_appended_files()?.into_iter().map(|file| file.get_prefix()).collect())
    }

    /// Truncates the files of `directory` to earlier `prefixes`, and appends to them. [`Recorder::restore_state`] must follow.
    pub fn reopen(directory: &RunDirectory, options: RecorderOptions, prefixes: &[FilePrefix]) -> Result<Recorder> {
        // The recording comes last, so that a kill leaves no row without it.
        RunFiles::remove_final_files(directory)?;
        for name in iter_text_files(&options) {
            let path = directory.get_path().join(name);
            let file = File::options().write(true).open(&path).with_path(&path)?;
            file.set_len(find_length(prefixes, name)).and_then(|()| file.sync_data()).with_path(&path)?;
        }
        Recorder::append_to_files(directory, options, prefixes, find_length(prefixes, RECORDING_FILE))
    }

    /// Like [`Recorder::reopen`], but first copies those parts of the files from `source` to the new `directory`.
    pub fn create_from_prefix(
        directory: &RunDirectory,
        options: RecorderOptions,
        source: &RunDirectory,
        prefixes: &[FilePrefix],
    ) -> Result<Recorder> {
        let [source_path, path] = [source, directory].map(|directory| directory.get_path().join(RECORDING_FILE));
        // The copied seals describe the source's files, so the recording appears only with the seal that replaces them.
        let temporary_path = path.with_added_extension("tmp");
        RecordingWriter::create(
            &temporary_path,
            &Header { config: (*options.config).clone(), slot_count: options.slot_count },
        )?;
        let offsets = RecordingReader::open(&source_path)?.0.offset..find_length(prefixes, RECORDING_FILE);
        let mut recording =
            RecordingWriter::open_at(&temporary_path, append_range(&source_path, offsets, &temporary_path)?)?;
        let mut seal = create_input_seal(directory)?;
        seal.extend(create_seal(directory, [MANIFEST_FILE])?);
        recording.append(&Entry::Seal(seal))?;
        recording.sync()?;
        fs::rename(&temporary_path, &path).with_path(&path)?;
        for name in iter_text_files(&options) {
            append_range(
                &source.get_path().join(name),
                0..find_length(prefixes, name),
                &directory.get_path().join(name),
            )?;
        }
        Recorder::append_to_files(directory, options, prefixes, path.metadata().with_path(&path)?.len())
    }

    fn append_to_files(
        directory: &RunDirectory,
        options: RecorderOptions,
        prefixes: &[FilePrefix],
        recording_length: u64,
    ) -> Result<Recorder> {
        let recording = RecordingWriter::open_at(&directory.get_path().join(RECORDING_FILE), recording_length)?;
        let files = RunFiles::open(
            directory,
            recording,
            NodeTable::new(&options),
            options.trace.is_some(),
            find_prefix(prefixes, SLOTS_CSV_FILE),
        )?;
        Ok(Recorder { files: Some(files), ..Recorder::new_in_memory(options) })
    }
}

fn iter_text_files(options: &RecorderOptions) -> impl Iterator<Item = &'static str> {
    [SLOTS_CSV_FILE].into_iter().chain(options.trace.as_ref().and(Some(TRACE_FILES)).into_iter().flatten())
}

pub(super) fn find_prefix<'a>(prefixes: &'a [FilePrefix], name: &str) -> Option<&'a FilePrefix> {
    prefixes.iter().find(|prefix| prefix.name == name)
}

/// Returns 0 for a file of the trace if the run had none.
pub(super) fn find_length(prefixes: &[FilePrefix], name: &str) -> u64 {
    find_prefix(prefixes, name).map_or(0, |prefix| prefix.length)
}

/// Appends the bytes at `offsets` of the file at `source_path` to that at `path`, and returns its new length.
fn append_range(source_path: &Path, offsets: Range<u64>, path: &Path) -> Result<u64> {
    let mut file = File::options().create(true).append(true).open(path).with_path(path)?;
    let length = file.metadata().with_path(path)?.len();
    let byte_count = offsets.end - offsets.start;
    if byte_count > 0 {
        let mut source = File::open(source_path).with_path(source_path)?;
        source.seek(SeekFrom::Start(offsets.start)).with_path(source_path)?;
        if io::copy(&mut source.take(byte_count), &mut file).with_path(path)? < byte_count {
            return Err("the file was truncated while it was copied").with_path(source_path);
        }
    }
    Ok(length + byte_count)
}
