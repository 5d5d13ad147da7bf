//! The files that a recorder writes as the run goes.

use crate::{
    appended_file::AppendedFile,
    arrival_trace::ARRIVALS_CSV_FILE,
    build_id::get_build_id,
    directory::{
        CHECKPOINT_FILE, MANIFEST_FILE, RECORDING_FILE, RunDirectory, RunState, SLOTS_CSV_FILE, SLOTS_PARQUET_FILE,
        SUMMARY_FILE, TRACE_FILE,
    },
    error::{Result, WithPath},
    measurement_files::MEASUREMENT_FILES,
    node_table::{NODES_CSV_FILE, NodeTable},
    recheck::seal::{create_final_seal, create_seal},
    recording_file::RecordingWriter,
    table::convert_csv_to_parquet,
    trace::TraceWriter,
};
use slotsim_checker::AuditCheckpoint;
use slotsim_checkpoint::FilePrefix;
use slotsim_metrics::{SlotRow, Summary};
use slotsim_recording::{Entry, SealedFile};
use slotsim_scenario::{LATENCY_FILE, STAKE_FILE, WORKLOAD_FILE};
use std::{
    fs::File,
    path::{Path, PathBuf},
};

/// The files that a recorder can create before the first slot. The recording is first, because no row may precede it.
pub const INITIAL_FILES: [&str; 7] =
    [RECORDING_FILE, TRACE_FILE, ARRIVALS_CSV_FILE, SLOTS_CSV_FILE, WORKLOAD_FILE, LATENCY_FILE, STAKE_FILE];
/// The files that a run writes when it ends or is interrupted.
pub const FINAL_FILES: [&str; 3] = [SLOTS_PARQUET_FILE, NODES_CSV_FILE, SUMMARY_FILE];
/// The append-only files of a traced run.
pub(crate) const TRACE_FILES: [&str; 2] = [TRACE_FILE, ARRIVALS_CSV_FILE];

pub(crate) struct RunFiles {
    pub directory: RunDirectory,
    csv_path: PathBuf,
    pub table: AppendedFile,
    pub recording: RecordingWriter,
    pub trace: Option<TraceWriter>,
    pub nodes: NodeTable,
}

impl RunFiles {
    /// Marks the run as incomplete, removes the results of an earlier attempt and opens `slots.csv`. That file keeps
    /// `table_prefix`, or else starts again.
    pub fn open(
        directory: &RunDirectory,
        mut recording: RecordingWriter,
        nodes: NodeTable,
        is_traced: bool,
        table_prefix: Option<&FilePrefix>,
    ) -> Result<RunFiles> {
        if !directory.read_manifest()?.is_from_build(get_build_id()?) {
            // The manifest gains this build. No file matches this seal, so a kill before the next one leaves the manifest
            // unverified instead of different from the recording.
            recording.append(&Entry::Seal([(MANIFEST_FILE.into(), SealedFile::Digest(Default::default()))].into()))?;
            recording.sync()?;
        }
        // A resumed run must not append to bytes that only the page cache has.
        let names = [RECORDING_FILE].into_iter().chain(TRACE_FILES).chain(table_prefix.and(Some(SLOTS_CSV_FILE)));
        for path in names.map(|name| directory.get_path().join(name)) {
            if path.exists() {
                slotsim_files::rewrite_pages(&path, 0..u64::MAX).with_path(&path)?;
                File::open(&path).and_then(|file| slotsim_files::sync_or_rewrite(&file, &path)).with_path(&path)?;
            }
        }
        directory.set_state(RunState::Incomplete)?;
        recording.append(&Entry::Seal(create_seal(directory, [MANIFEST_FILE])?))?;
        recording.sync()?;
        RunFiles::remove_final_files(directory)?;
        let csv_path = directory.get_path().join(SLOTS_CSV_FILE);
        let table = match table_prefix {
            Some(prefix) => {
                let mut table = AppendedFile::open_pinned(&directory.identity, &csv_path, false)?;
                table.truncate_to(prefix.length)?;
                table.require_prefix(prefix.length, prefix.hash)?;
                table
            }
            None => create_table(directory, &csv_path)?,
        };
        let trace = is_traced.then(|| TraceWriter::open(&directory.get_path().join(TRACE_FILE))).transpose()?;
        Ok(RunFiles { directory: directory.clone(), csv_path, table, recording, trace, nodes })
    }

    pub fn remove_final_files(directory: &RunDirectory) -> Result<()> {
        FINAL_FILES.into_iter().rev().try_for_each(|name| directory.remove_file(name))
    }

    /// Removes the files that a resumed run would continue.
    pub fn remove_progress(directory: &RunDirectory) -> Result<()> {
        let names = [CHECKPOINT_FILE].into_iter().chain(MEASUREMENT_FILES).chain(TRACE_FILES);
        names.chain([RECORDING_FILE]).try_for_each(|name| directory.remove_file(name))
    }

    pub fn write_rows(&mut self, rows: impl IntoIterator<Item = SlotRow>) -> Result<()> {
        // The recording goes first, so that a killed run leaves no row without it.
        self.recording.flush()?;
        let rows = rows.into_iter().inspect(|row| self.nodes.add_slot_row(row));
        append_rows(&mut self.table, rows).with_path(&self.csv_path)
    }

    /// Replaces the contents of `slots.csv` with `rows`, all of which were written before.
    pub fn rewrite_table(&mut self, rows: Vec<SlotRow>) -> Result<()> {
        self.table = create_table(&self.directory, &self.csv_path)?;
        append_rows(&mut self.table, rows).with_path(&self.csv_path)
    }

    pub fn iter_trace_files(&mut self) -> impl Iterator<Item = &mut AppendedFile> {
        iter_trace_files(&mut self.trace)
    }

    /// Returns the append-only files, which then have everything that was written. The recording is the last.
    pub fn list_appended_files(&mut self) -> Result<Vec<&mut AppendedFile>> {
        let text_files = [&mut self.table].into_iter().chain(iter_trace_files(&mut self.trace));
        Ok(text_files.chain([self.recording.flush_to_file()?]).collect())
    }

    pub fn sync_recording(&mut self) -> Result<()> {
        self.recording.sync()
    }

    pub fn write_checkpoint(&mut self, checkpoint: &AuditCheckpoint) -> Result<()> {
        self.recording.sync()?;
        let bytes = borsh::to_vec(checkpoint).with_path(&self.directory.get_path().join(CHECKPOINT_FILE))?;
        self.directory.replace_file(CHECKPOINT_FILE, &bytes)
    }

    /// Writes the remaining files. The manifest comes last, so that `complete` implies that all are durable.
    pub fn finish(mut self, summary: &Summary, node_hosts: &[String], has_ended: bool) -> Result<()> {
        self.recording.sync()?;
        self.table.sync_or_rewrite()?;
        self.directory.identity.write_pinned(|root| {
            let parquet_path = root.join(SLOTS_PARQUET_FILE);
            convert_csv_to_parquet(&root.join(SLOTS_CSV_FILE), &parquet_path, SlotRow::COLUMNS)?;
            File::open(&parquet_path).and_then(|file| file.sync_all()).with_path(&parquet_path)
        })?;
        self.iter_trace_files().try_for_each(|file| file.sync_or_rewrite())?;
        self.nodes.write_file(&self.directory, summary, node_hosts)?;
        self.directory.write_json(SUMMARY_FILE, summary)?;
        let trace_files = if self.trace.is_some() { &TRACE_FILES[..] } else { &[] };
        let seal = create_final_seal(&self.directory, trace_files, has_ended)?;
        // The seal and the Parquet table come from the files as they were read back.
        let directory = self.directory.clone();
        self.list_appended_files()?.into_iter().try_for_each(|file| require_intact_file(file, &directory))?;
        self.recording.append(&Entry::Seal(seal))?;
        self.recording.sync()?;
        if has_ended {
            self.directory.set_state(RunState::Complete)?;
            [CHECKPOINT_FILE]
                .into_iter()
                .chain(MEASUREMENT_FILES)
                .try_for_each(|name| self.directory.remove_file(name))?;
        }
        Ok(())
    }
}

pub(crate) fn require_intact_file(file: &mut AppendedFile, directory: &RunDirectory) -> Result<()> {
    let message = "the file was changed during the run, and no longer has the bytes that the run wrote";
    file.verify_or_restore(&directory.identity)?.then_some(()).ok_or(message).with_path(file.get_path())
}

fn iter_trace_files(trace: &mut Option<TraceWriter>) -> impl Iterator<Item = &mut AppendedFile> {
    trace.iter_mut().flat_map(|trace| [&mut trace.file, &mut trace.arrivals.file])
}

/// Makes `path` a slot table that has only its header.
fn create_table(directory: &RunDirectory, path: &Path) -> Result<AppendedFile> {
    let mut writer = csv::Writer::from_writer(AppendedFile::open_pinned(&directory.identity, path, true)?);
    writer.write_record(SlotRow::COLUMNS.iter().map(|&(name, _)| name)).with_path(path)?;
    writer.into_inner().map_err(csv::IntoInnerError::into_error).with_path(path)
}

fn append_rows(table: &mut AppendedFile, rows: impl IntoIterator<Item = SlotRow>) -> csv::Result<()> {
    let mut writer = csv::WriterBuilder::new().has_headers(false).from_writer(table);
    rows.into_iter().try_for_each(|row| writer.serialize(row))?;
    Ok(writer.flush()?)
}
