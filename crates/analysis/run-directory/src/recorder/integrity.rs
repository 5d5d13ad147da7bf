//! Verifies that the append-only files still have what the run wrote, and repairs those that it can.

use super::Recorder;
use crate::{
    appended_file::AppendedFile,
    directory::RunDirectory,
    error::Result,
    files::{RunFiles, require_intact_file},
    recheck::replay::replay_final_rows,
};
use slotsim_recording::Entry;
use std::collections::BTreeMap;

impl Recorder {
    /// Call between two slots, before a checkpoint whose files are copied. It skips a long file that has hardly grown.
    pub fn verify_due_files(&mut self) -> Result<()> {
        self.verify_files(AppendedFile::is_verification_due)
    }

    /// Fails if the path of the run names another directory by now.
    pub(super) fn verify_directory(&self) -> Result<()> {
        let unopened_directory = self.unopened_files.as_ref().map(|files| &files.directory);
        let directory = self.files.as_ref().map(|files| &files.directory).or(unopened_directory);
        directory.map_or(Ok(()), RunDirectory::verify_identity)
    }

    /// A changed recording is an error. `slots.csv` is written again from it, and a changed trace is missing data.
    pub(super) fn verify_files(&mut self, is_selected: fn(&AppendedFile) -> bool) -> Result<()> {
        self.verify_directory()?;
        let Some(files) = &mut self.files else { return Ok(()) };
        let directory = files.directory.clone();
        let recording = files.recording.flush_to_file()?;
        let is_table_changed = is_selected(&files.table) && !files.table.verify_or_restore(&directory.identity)?;
        if is_table_changed || is_selected(recording) {
            require_intact_file(recording, &directory)?;
        }
        if is_table_changed {
            let mut rows = replay_final_rows(&files.directory, self.options.backend.clone())?;
            rows.truncate(rows.len().saturating_sub(self.analysis.rows.len()));
            files.rewrite_table(rows)?;
        }
        let mut entries = Vec::new();
        for file in files.iter_trace_files() {
            if is_selected(file) && !file.verify_or_restore(&directory.identity)? {
                *file = AppendedFile::open_pinned(&directory.identity, file.get_path(), false)?;
                entries.push(Entry::ChangedFile(file.get_prefix().name));
            }
        }
        entries.extend(self.sync_trace()?);
        entries.into_iter().try_for_each(|entry| self.add_entry(entry))
    }

    /// Makes the trace durable, and returns its [`Entry::TracePrefixes`]; `None` if the run has no trace.
    pub(super) fn sync_trace(&mut self) -> Result<Option<Entry>> {
        let mut prefixes = BTreeMap::new();
        for file in self.files.iter_mut().flat_map(RunFiles::iter_trace_files) {
            file.sync_or_rewrite()?;
            let prefix = file.get_prefix();
            prefixes.insert(prefix.name, (prefix.length, prefix.hash));
        }
        Ok((!prefixes.is_empty()).then_some(Entry::TracePrefixes(prefixes)))
    }
}
