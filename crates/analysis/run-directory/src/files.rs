//! The files that a recorder writes as the run goes.

use crate::{
    build_id::get_build_id,
    directory::{
        CHECKPOINT_FILE, MANIFEST_FILE, RECORDING_FILE, RunDirectory, RunState, SLOTS_CSV_FILE, SLOTS_PARQUET_FILE,
        SUMMARY_FILE, TRACE_FILE,
    },
    error::{Result, WithPath},
    node_table::{NODES_CSV_FILE, NodeTable},
    recheck::seal::{create_final_seal, create_seal},
    recording_file::RecordingWriter,
    table::convert_csv_to_parquet,
    trace::TraceWriter,
};
use slotsim_checker::AuditCheckpoint;
use slotsim_files::RetryingWriter;
use slotsim_metrics::{SlotRow, Summary};
use slotsim_recording::{Entry, SealedFile};
use std::{fs::File, path::PathBuf};

pub(crate) struct RunFiles {
    pub directory: RunDirectory,
    csv_path: PathBuf,
    csv: csv::Writer<RetryingWriter<File>>,
    pub recording: RecordingWriter,
    pub trace: Option<TraceWriter>,
    pub nodes: NodeTable,
}

impl RunFiles {
    /// Marks the run as incomplete, removes the results of an earlier attempt and opens `slots.csv`. That file keeps
    /// `table_length` bytes, or else starts again.
    pub fn open(
        directory: &RunDirectory,
        mut recording: RecordingWriter,
        nodes: NodeTable,
        is_traced: bool,
        table_length: Option<u64>,
    ) -> Result<RunFiles> {
        if !directory.read_manifest()?.is_from_build(get_build_id()?) {
            // The manifest gains this build. No file matches this seal, so a kill before the next one leaves the manifest
            // unverified instead of different from the recording.
            recording.append(&Entry::Seal([(MANIFEST_FILE.into(), SealedFile::Digest(Default::default()))].into()))?;
            recording.sync()?;
        }
        // A resumed run must not append to bytes that only the page cache has.
        let names = [RECORDING_FILE, TRACE_FILE].into_iter().chain(table_length.is_some().then_some(SLOTS_CSV_FILE));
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
        let file = File::options().create(true).append(true).open(&csv_path).with_path(&csv_path)?;
        file.set_len(table_length.unwrap_or(0)).with_path(&csv_path)?;
        let mut csv = csv::WriterBuilder::new().has_headers(false).from_writer(RetryingWriter(file));
        if table_length.is_none() {
            csv.write_record(SlotRow::COLUMNS.iter().map(|&(name, _)| name)).with_path(&csv_path)?;
        }
        let trace = is_traced.then(|| TraceWriter::open(&directory.get_path().join(TRACE_FILE))).transpose()?;
        Ok(RunFiles { directory: directory.clone(), csv_path, csv, recording, trace, nodes })
    }

    /// Removes the files that a run writes when it ends or is interrupted.
    pub fn remove_final_files(directory: &RunDirectory) -> Result<()> {
        [SUMMARY_FILE, SLOTS_PARQUET_FILE, NODES_CSV_FILE].into_iter().try_for_each(|name| directory.remove_file(name))
    }

    /// Removes the files that a resumed run would continue.
    pub fn remove_progress(directory: &RunDirectory) -> Result<()> {
        [CHECKPOINT_FILE, TRACE_FILE, RECORDING_FILE].into_iter().try_for_each(|name| directory.remove_file(name))
    }

    pub fn write_rows(&mut self, rows: impl IntoIterator<Item = SlotRow>) -> Result<()> {
        // The recording goes first, so that a killed run leaves no row without it.
        self.recording.flush()?;
        for row in rows {
            self.nodes.add_slot_row(&row);
            self.csv.serialize(row).with_path(&self.csv_path)?;
        }
        self.csv.flush().with_path(&self.csv_path)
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
        slotsim_files::sync_or_rewrite(&self.csv.get_ref().0, &self.csv_path).with_path(&self.csv_path)?;
        let parquet_path = self.directory.get_path().join(SLOTS_PARQUET_FILE);
        convert_csv_to_parquet(&self.csv_path, &parquet_path, SlotRow::COLUMNS)?;
        File::open(&parquet_path).and_then(|file| file.sync_all()).with_path(&parquet_path)?;
        if self.trace.is_some() {
            let trace_path = self.directory.get_path().join(TRACE_FILE);
            slotsim_files::sync_path(&trace_path).with_path(&trace_path)?;
        }
        self.nodes.write_file(&self.directory, summary, node_hosts)?;
        self.directory.write_json(SUMMARY_FILE, summary)?;
        self.recording.append(&Entry::Seal(create_final_seal(&self.directory, self.trace.is_some(), has_ended)?))?;
        self.recording.sync()?;
        if has_ended {
            self.directory.set_state(RunState::Complete)?;
            self.directory.remove_file(CHECKPOINT_FILE)?;
        }
        Ok(())
    }
}
