//! Stores the failures that the coordinator observes on the wall clock, because the check can lag by `--host-timeout`.
//!
//! The file has the format of a node's event log, and exists from the first failure on.

use std::fs;
use std::ops::Range;
use std::path::PathBuf;

use anyhow::{Context, Result};
use slotsim_control::layout::{Durability, replace_file};
use slotsim_control::stored_data::iter_log_entries;
use slotsim_node::{EventLogWriter, LogEntry};
use slotsim_types::Nanos;

pub struct FailureLog {
    path: PathBuf,
    writer: Option<EventLogWriter>,
}

impl FailureLog {
    /// Returns the log and its entries within `times`. It removes the others: the earlier ones are in the evidence, and the
    /// later ones are from a time at which no node ran, which a resumed clock passes again.
    pub fn open(path: PathBuf, times: Range<Nanos>) -> Result<(FailureLog, Vec<LogEntry>)> {
        let entries: Vec<_> = iter_log_entries(&path).filter(|entry| times.contains(&entry.time)).collect();
        if path.exists() {
            let mut pruned_log = FailureLog { path: path.with_extension("pruned"), writer: None };
            replace_file(&pruned_log.path, &[], Durability::Unsynced)?;
            pruned_log.append_entries(&entries)?;
            fs::rename(&pruned_log.path, &path).with_context(|| format!("cannot replace {}", path.display()))?;
            pruned_log.sync_directory()?;
        }
        Ok((FailureLog { path, writer: None }, entries))
    }

    pub fn append_entries(&mut self, entries: &[LogEntry]) -> Result<()> {
        if entries.is_empty() {
            return Ok(());
        }
        let is_first_write = self.writer.is_none();
        let writer = match &mut self.writer {
            Some(writer) => writer,
            None => self.writer.insert(EventLogWriter::open(&self.path)?),
        };
        entries.iter().for_each(|entry| writer.append_entry(entry));
        writer.request_sync();
        writer.write_frames()?;
        if is_first_write { self.sync_directory() } else { Ok(()) }
    }

    fn sync_directory(&self) -> Result<()> {
        slotsim_files::sync_parent_directory(&self.path)
            .with_context(|| format!("cannot sync the directory of {}", self.path.display()))
    }
}
