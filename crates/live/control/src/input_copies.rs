//! A process's two copies of the input log. The replicated log is the durable record of both.
//!
//! Builders follow the copy in memory, which no damage to the run directory can reach. `inputs.bin` is for later commands,
//! and is restored from that copy.

use std::fs::{self, File};
use std::os::fd::AsRawFd;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use nix::sys::memfd::{MFdFlags, memfd_create};
use slotsim_files::{Durability, replace_file};
use slotsim_input_log::{FILE_NAME, InputEntry, InputLogWriter};
use slotsim_results::DirectoryIdentity;

const MIN_CHECK_INTERVAL: Duration = Duration::from_millis(200);
/// The interval between two comparisons of the copies is at least this multiple of the time that one takes.
const CHECK_INTERVAL_FACTOR: u32 = 100;

#[derive(Clone)]
pub struct MemoryCopy(Arc<File>);

impl MemoryCopy {
    pub fn create() -> Result<MemoryCopy> {
        Ok(MemoryCopy(Arc::new(memfd_create("slotsim-inputs", MFdFlags::MFD_CLOEXEC)?.into())))
    }

    /// Returns a path that other processes can open while this value exists.
    pub fn get_path(&self) -> PathBuf {
        format!("/proc/{}/fd/{}", std::process::id(), self.0.as_raw_fd()).into()
    }
}

pub(crate) struct InputCopies {
    memory: MemoryCopy,
    directory: PathBuf,
    identity: DirectoryIdentity,
    memory_writer: InputLogWriter,
    file_writer: InputLogWriter,
    next_check_at: Instant,
}

impl InputCopies {
    /// Writes `entries`, which are the whole log, to the empty `memory` and to `directory`.
    pub fn create(memory: MemoryCopy, directory: &Path, entries: &[InputEntry]) -> Result<InputCopies> {
        let mut memory_writer = InputLogWriter::initialize(&memory.get_path())?;
        // A reader holds the entries of one append at a time.
        entries.chunks(1).try_for_each(|entry| memory_writer.append_entries(entry))?;
        let identity = DirectoryIdentity::read(directory)?;
        let file_writer = restore_file(&memory, directory, &identity)?;
        Ok(InputCopies {
            memory,
            directory: directory.into(),
            identity,
            memory_writer,
            file_writer,
            next_check_at: Instant::now(),
        })
    }

    /// Also restores the file, at intervals, if it is damaged or missing.
    pub fn append_entries(&mut self, entries: &[InputEntry]) -> Result<()> {
        self.memory_writer.append_entries(entries)?;
        self.file_writer.append_entries(entries)?;
        let started_at = Instant::now();
        if started_at >= self.next_check_at {
            let is_intact = fs::read(self.directory.join(FILE_NAME)).ok() == Some(fs::read(self.memory.get_path())?);
            self.next_check_at = started_at + MIN_CHECK_INTERVAL.max(CHECK_INTERVAL_FACTOR * started_at.elapsed());
            if !is_intact {
                self.file_writer = restore_file(&self.memory, &self.directory, &self.identity)?;
            }
        }
        Ok(())
    }
}

/// Fails if `directory` no longer has `identity`, because its file is then that of another run.
fn restore_file(memory: &MemoryCopy, directory: &Path, identity: &DirectoryIdentity) -> Result<InputLogWriter> {
    let pinned_directory = identity.pin_directory()?;
    replace_file(&pinned_directory.get_path().join(FILE_NAME), &fs::read(memory.get_path())?, Durability::Synced)
        .with_context(|| format!("cannot write {}", directory.join(FILE_NAME).display()))?;
    let mut writer = InputLogWriter::open(&pinned_directory.get_path())?;
    writer.set_reported_directory(directory);
    Ok(writer)
}

#[cfg(test)]
mod tests {
    use super::*;
    use slotsim_input_log::{InputLog, InputLogReader, LoggedInput};
    use slotsim_types::ProtocolTime;

    #[test]
    fn file_of_a_run_that_has_taken_the_path_is_not_replaced() {
        let parent = tempfile::tempdir().unwrap();
        let directory = parent.path().join("run");
        fs::create_dir(&directory).unwrap();
        let mut copies = InputCopies::create(MemoryCopy::create().unwrap(), &directory, &[]).unwrap();
        fs::rename(&directory, parent.path().join("moved")).and_then(|()| fs::create_dir(&directory)).unwrap();
        fs::write(directory.join(FILE_NAME), "other").unwrap();
        copies.append_entries(&[]).unwrap_err();
        assert_eq!(fs::read(directory.join(FILE_NAME)).unwrap(), b"other");
    }

    #[test]
    fn damage_to_the_file_reaches_no_builder_and_is_repaired() {
        let damage_functions: [fn(&Path); 3] = [
            |path| fs::remove_file(path).unwrap(),
            |path| fs::write(path, &fs::read(path).unwrap()[..20]).unwrap(),
            |path| fs::write(path, vec![7; fs::read(path).unwrap().len()]).unwrap(),
        ];
        let entries = [1, 2, 3]
            .map(|time| InputEntry { time: ProtocolTime::from_nanos(time), input: LoggedInput::Transfers([].into()) });
        for damage_file in damage_functions {
            let (directory, memory) = (tempfile::tempdir().unwrap(), MemoryCopy::create().unwrap());
            let mut copies = InputCopies::create(memory.clone(), directory.path(), &entries[..1]).unwrap();
            damage_file(&directory.path().join(FILE_NAME));
            entries[1..].chunks(1).for_each(|entry| copies.append_entries(entry).unwrap());
            let mut reader = InputLogReader::follow(&memory.get_path());
            assert_eq!(Vec::from_iter(std::iter::from_fn(|| reader.read_entries().unwrap()).flatten()), entries);
            assert_eq!(InputLog::read_directory(directory.path()).unwrap().entries, entries);
        }
    }
}
