//! The directory of a new run, which is removed again if the run cannot start.

use std::fs::{self, DirEntry};
use std::io;
use std::path::Path;

use anyhow::{Context, Result};
use slotsim_results::{Error, LOCK_FILE, OutputLock, RunDirectory};

use crate::unstarted_run::claim_output_directory;

pub struct NewRun {
    pub directory: RunDirectory,
    /// Whether the directory existed before this command.
    is_preexisting: bool,
    lock: Option<OutputLock>,
}

impl NewRun {
    /// Locks the directory that `create_directory` returns for `output`.
    pub fn create(output: Option<&Path>, create_directory: impl FnOnce() -> Result<RunDirectory>) -> Result<NewRun> {
        let is_preexisting = output.is_some_and(Path::exists);
        let lock = output.map(claim_output_directory).transpose()?;
        let run = NewRun { directory: create_directory()?, is_preexisting, lock: None };
        match lock.map_or_else(|| OutputLock::acquire(run.directory.get_path()), Ok) {
            Ok(lock) => Ok(NewRun { lock: Some(lock), ..run }),
            Err(error @ Error::InUse(_)) => Err(error.into()),
            Err(error) => Err(run.discard(error.into())),
        }
    }

    /// Removes the files of a run that `error` kept from starting, so that the same command can be run again.
    pub fn discard(self, error: anyhow::Error) -> anyhow::Error {
        if self.directory.verify_identity().is_err() {
            return error;
        }
        let path = self.directory.get_path();
        let remove_files = || {
            for entry in list_entries_to_remove(path)? {
                if entry.file_type()?.is_dir() {
                    fs::remove_dir_all(entry.path())
                } else {
                    fs::remove_file(entry.path())
                }?;
            }
            // NFS cannot remove a directory that holds an open file.
            drop(self.lock);
            if self.is_preexisting { Ok(()) } else { fs::remove_dir(path) }
        };
        if let Err(removal_error) = remove_files().with_context(|| format!("cannot remove {}", path.display())) {
            eprintln!("warning: {removal_error:#}");
        }
        error
    }
}

/// The lock file comes last. Without it another command can lock the directory, and `run` replaces no unstarted run.
fn list_entries_to_remove(path: &Path) -> io::Result<Vec<DirEntry>> {
    let mut entries = fs::read_dir(path)?.collect::<io::Result<Vec<_>>>()?;
    entries.sort_by_key(|entry| entry.file_name() == LOCK_FILE);
    Ok(entries)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn lock_file_is_removed_last() {
        let directory = tempfile::tempdir().unwrap();
        for index in 0..200 {
            let name = if index == 100 { LOCK_FILE.into() } else { index.to_string() };
            fs::write(directory.path().join(name), "").unwrap();
        }
        let entries = list_entries_to_remove(directory.path()).unwrap();
        assert_eq!((entries.len(), entries[199].file_name()), (200, LOCK_FILE.into()));
    }
}
