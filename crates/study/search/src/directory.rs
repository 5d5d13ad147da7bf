//! The directory of a search, with the results from which a repeated command continues it.

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};
use slotsim_results::{OutputLock, create_output_directory, replace_file};
use slotsim_sweep::{LockedRun, Sample};
use slotsim_types::Digest;
use std::collections::HashMap;
use std::fs::{self, File};
use std::io::Write;
use std::path::{Path, PathBuf};
use std::sync::Mutex;

/// Its first line is the digest of the search, and each other one a finished trial.
const PROGRESS_FILE: &str = "progress.jsonl";
const RUNS_DIRECTORY: &str = "runs";

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct TrialResult {
    pub sample: Option<Sample>,
    /// Joined by `+`.
    pub violated_promises: String,
    pub is_complete: bool,
}

/// The number of a trial, which counts the runs of the search from 1, and the digest of its scenario.
pub(crate) type TrialId = (usize, Digest);

/// Every write goes through the descriptors of its lock, so none reaches another search that takes the path meanwhile.
pub struct SearchDirectory {
    path: PathBuf,
    earlier_results: HashMap<TrialId, TrialResult>,
    progress_file: Mutex<File>,
    lock: OutputLock,
}

impl SearchDirectory {
    /// Creates and locks `path`, which must be absent or empty, or hold the search with `digest`.
    pub(crate) fn open(path: &Path, digest: Digest) -> Result<SearchDirectory> {
        let progress_path = path.join(PROGRESS_FILE);
        if !progress_path.exists() {
            create_output_directory(Some(path), "")?;
        }
        let lock = OutputLock::acquire(path)?;
        let pinned_directory = lock.get_identity().pin_directory()?;
        let open_file = || -> Result<_> {
            let path = pinned_directory.get_path().join(PROGRESS_FILE);
            Ok((File::options().append(true).create(true).open(&path)?, fs::read(&path)?))
        };
        let (mut file, bytes) = open_file().with_context(|| progress_path.display().to_string())?;
        let (header, mut lines) = (serde_json::to_vec(&digest)?, bytes.split(|&byte| byte == b'\n'));
        ensure!(
            bytes.is_empty() || lines.next() == Some(&header[..]),
            "{} holds a search with another scenario, options or build; choose another --output",
            path.display()
        );
        if bytes.is_empty() {
            file.write_all(&header)
                .and_then(|()| file.sync_all())
                .with_context(|| progress_path.display().to_string())?;
        }
        // The trial of a line that a kill has cut off runs again.
        let earlier_results = lines.filter_map(|line| serde_json::from_slice(line).ok()).collect();
        Ok(SearchDirectory { path: path.into(), earlier_results, progress_file: file.into(), lock })
    }

    pub fn get_path(&self) -> &Path {
        &self.path
    }

    /// Returns the number of trials that earlier commands have finished.
    pub fn count_earlier_results(&self) -> usize {
        self.earlier_results.len()
    }

    pub(crate) fn find_earlier_result(&self, id: TrialId) -> Option<TrialResult> {
        self.earlier_results.get(&id).cloned()
    }

    pub(crate) fn record_result(&self, id: TrialId, result: &TrialResult) -> Result<()> {
        let line = [b"\n".to_vec(), serde_json::to_vec(&(id, result))?].concat();
        let mut file = self.progress_file.lock().expect("no thread panics while it holds the file");
        file.write_all(&line).with_context(|| self.path.join(PROGRESS_FILE).display().to_string())
    }

    pub(crate) fn has_run(&self, number: usize) -> bool {
        self.path.join(get_run_path(number)).exists()
    }

    pub(crate) fn lock_run(&self, number: usize) -> Result<LockedRun<'_>> {
        let run = LockedRun::acquire(&self.lock, &self.path, &get_run_path(number))?;
        run.context(slotsim_results::Error::InUse(self.path.join(get_run_path(number))))
    }

    /// Removes `runs/` if no run is left in it.
    pub(crate) fn remove_empty_runs_directory(&self) -> Result<()> {
        _ = fs::remove_dir(self.lock.get_identity().pin_directory()?.get_path().join(RUNS_DIRECTORY));
        Ok(())
    }

    /// Creates the file `name`, or truncates it.
    pub(crate) fn create_file(&self, name: &str) -> Result<File> {
        File::create(self.lock.get_identity().pin_directory()?.get_path().join(name))
            .with_context(|| self.path.join(name).display().to_string())
    }

    pub(crate) fn replace_file(&self, name: &str, bytes: &[u8]) -> Result<()> {
        Ok(self.lock.get_identity().write_pinned(|root| replace_file(&root.join(name), bytes))?)
    }

    /// Fails if the path no longer names this directory.
    pub(crate) fn verify_identity(&self) -> Result<()> {
        Ok(self.lock.get_identity().pin_directory().map(drop)?)
    }
}

fn get_run_path(number: usize) -> PathBuf {
    Path::new(RUNS_DIRECTORY).join(format!("trial-{number:05}"))
}
