//! The directory of a new run, which is removed again if the run cannot start.

use std::fs::{self, File};
use std::path::Path;

use anyhow::{Context, Result};
use slotsim_results::{Error, RunDirectory, lock_directory};

use crate::unstarted_run::claim_output_directory;

pub struct NewRun {
    pub directory: RunDirectory,
    /// Whether the directory existed before this command.
    is_preexisting: bool,
    lock: Option<File>,
}

impl NewRun {
    /// Locks the directory that `create_directory` returns for `output`.
    pub fn create(output: Option<&Path>, create_directory: impl FnOnce() -> Result<RunDirectory>) -> Result<NewRun> {
        let is_preexisting = output.is_some_and(Path::exists);
        let lock = output.map(claim_output_directory).transpose()?;
        let run = NewRun { directory: create_directory()?, is_preexisting, lock: None };
        match lock.map_or_else(|| lock_directory(run.directory.get_path()), Ok) {
            Ok(lock) => Ok(NewRun { lock: Some(lock), ..run }),
            Err(error @ Error::InUse(_)) => Err(error.into()),
            Err(error) => Err(run.discard(error.into())),
        }
    }

    /// Removes the files of a run that `error` kept from starting, so that the same command can be run again.
    pub fn discard(self, error: anyhow::Error) -> anyhow::Error {
        let path = self.directory.get_path();
        let remove_files = || {
            for entry in fs::read_dir(path)?.collect::<Result<Vec<_>, _>>()? {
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
