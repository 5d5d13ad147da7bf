//! The directory of a sweep, which several processes may share.

use crate::growth::{assign_directory_numbers, describe_conflict};
use crate::reduction::{EXIT_VIOLATED, has_only_kept_files};
use crate::{LockedRun, Manifest, Retention, Run, grid::FORMAT_VERSION};
use anyhow::{Context, Result, anyhow, bail, ensure};
use slotsim_results::{Error, LIVE_ENGINE_NAME, OutputLock, RunDirectory, RunState, Summary, replace_file};
use std::{
    collections::HashSet,
    convert::identity,
    fs::{self, File, TryLockError},
    io::{self, ErrorKind},
    path::{Path, PathBuf},
    sync::OnceLock,
};

pub const MANIFEST_FILE: &str = "sweep.json";
pub(crate) const RUNS_DIRECTORY: &str = "runs";
const LOCKS_DIRECTORY: &str = "locks";
/// The files that describe all runs of one grid.
pub(crate) const TABLE_FILES: [&str; 7] =
    ["runs.csv", "runs.parquet", "means.csv", "means.parquet", "differences.csv", "differences.parquet", "report.html"];

pub struct SweepDirectory {
    path: PathBuf,
    manifest: Manifest,
    /// By point, the number in the names of its runs.
    directory_numbers: Vec<usize>,
    /// It is held from the first write on. Every write goes through its descriptors.
    lock: OnceLock<OutputLock>,
}

impl SweepDirectory {
    fn new(path: &Path, mut manifest: Manifest) -> SweepDirectory {
        let directory_numbers = match manifest.point_digests.len() == manifest.get_point_count() {
            true => assign_directory_numbers(&manifest.point_digests, &mut manifest.directory_digests),
            false => (0..manifest.get_point_count()).collect(),
        };
        SweepDirectory { path: path.into(), manifest, directory_numbers, lock: OnceLock::new() }
    }

    /// Returns the sweep of `manifest` in `path`, which must be absent or empty, or hold a sweep that has runs in common with
    /// it. It writes nothing.
    pub fn prepare(path: &Path, manifest: &Manifest) -> Result<SweepDirectory> {
        // The locks are created first, so a directory with other entries and without them is not a sweep in the making.
        let has_entries = fs::read_dir(path).is_ok_and(|mut entries| entries.next().is_some());
        // The manifest is created before any run, so it is looked for after them.
        let has_runs = path.join(RUNS_DIRECTORY).exists();
        let mut directory_digests = Vec::new();
        if path.join(MANIFEST_FILE).exists() {
            let stored = SweepDirectory::open(path)?.manifest;
            if let Some(conflict) = describe_conflict(&stored, manifest) {
                bail!("{} holds a different sweep: {conflict}; choose another --output", path.display());
            }
            directory_digests = stored.directory_digests;
        } else if has_runs || (has_entries && !path.join(LOCKS_DIRECTORY).is_dir()) {
            bail!("output directory {} is not empty and holds no sweep; choose another --output", path.display());
        }
        Ok(SweepDirectory::new(path, Manifest { directory_digests, ..manifest.clone() }))
    }

    /// Continues with the grid of `manifest`, as [`SweepDirectory::prepare`] would. It writes nothing.
    pub fn select_grid(&mut self, manifest: &Manifest) -> Result<()> {
        let prepared = SweepDirectory::prepare(&self.path, manifest);
        self.verify_identity()?;
        let SweepDirectory { manifest, directory_numbers, .. } = prepared?;
        (self.manifest, self.directory_numbers) = (manifest, directory_numbers);
        Ok(())
    }

    /// Makes this grid the stored one, and returns the lock of [`SweepDirectory::lock_files`]. It removes the tables of another
    /// grid, and keeps every run.
    pub fn store_manifest(&mut self) -> Result<File> {
        let lock = self.lock_files()?;
        // Another process may have stored its grid since `prepare`.
        self.select_grid(&self.manifest.clone())?;
        let stored = SweepDirectory::open(&self.path).ok();
        if stored.is_none_or(|stored| stored.manifest != self.manifest) {
            for name in TABLE_FILES {
                self.write_files(name, |path| {
                    fs::remove_file(path)
                        .or_else(|error| if error.kind() == ErrorKind::NotFound { Ok(()) } else { Err(error) })
                })?;
            }
            self.replace_file(MANIFEST_FILE, &serde_json::to_vec_pretty(&self.manifest)?)?;
        }
        Ok(lock)
    }

    pub fn open(path: &Path) -> Result<SweepDirectory> {
        let manifest_path = path.join(MANIFEST_FILE);
        let read_manifest = || -> Result<Manifest> {
            let value: serde_json::Value = serde_json::from_slice(&fs::read(&manifest_path)?)?;
            let version = &value["format_version"];
            ensure!(
                version.as_u64().is_some_and(|version| (1..=FORMAT_VERSION.into()).contains(&version)),
                "format version {version} is not supported; expected 1 to {FORMAT_VERSION}"
            );
            let manifest: Manifest = serde_json::from_value(value)?;
            manifest.check_size()?;
            Ok(manifest)
        };
        let manifest = read_manifest().with_context(|| manifest_path.display().to_string())?;
        Ok(SweepDirectory::new(path, manifest))
    }

    pub fn get_path(&self) -> &Path {
        &self.path
    }

    pub fn get_manifest(&self) -> &Manifest {
        &self.manifest
    }

    /// Returns the name of the run's directory.
    pub fn get_run_name(&self, run: Run) -> String {
        format!("point-{:03}-seed-{}", self.directory_numbers[run.point_index], run.seed)
    }

    pub fn get_run_path(&self, run: Run) -> PathBuf {
        self.path.join(RUNS_DIRECTORY).join(self.get_run_name(run))
    }

    /// Returns how many directories under `runs/` belong to no run of this grid.
    pub fn count_omitted_runs(&self) -> usize {
        let names: HashSet<_> = self.manifest.list_runs().into_iter().map(|run| self.get_run_name(run)).collect();
        let entries = fs::read_dir(self.path.join(RUNS_DIRECTORY)).into_iter().flatten().flatten();
        let stored_names = entries.filter_map(|entry| entry.file_name().into_string().ok());
        stored_names.filter(|name| name.starts_with("point-") && !names.contains(name)).count()
    }

    /// Returns `None` unless `run` has finished, need not be repeated, and no other build than the sweep's has resumed it.
    pub(crate) fn open_finished_run(&self, run: Run) -> Result<Option<RunDirectory>> {
        let path = self.get_run_path(run);
        let Some(directory) = ignore_removal(RunDirectory::open_summary(&path))? else { return Ok(None) };
        let Some(manifest) = ignore_removal(directory.read_manifest())? else { return Ok(None) };
        let is_complete = manifest.state == RunState::Complete;
        // A virtual run takes the id of the build that resumes it.
        let is_own_build = manifest.build_id == self.manifest.build_id && manifest.resume_build_ids.is_empty();
        // The scenario of an unfinished run is not read, because another process may be writing it.
        ensure!(
            manifest.engine == self.manifest.engine && (!is_complete || self.has_scenario_of(&directory, run)?),
            "{} holds a run with another scenario, seed or engine than this sweep's; move it elsewhere",
            path.display()
        );
        if !is_complete || !is_own_build {
            return Ok(None);
        }
        let is_final = manifest.engine != LIVE_ENGINE_NAME
            || ignore_removal(directory.read_summary())?.is_some_and(|summary| !must_repeat_run(&summary));
        Ok(is_final.then_some(directory))
    }

    fn has_scenario_of(&self, directory: &RunDirectory, run: Run) -> Result<bool, Error> {
        let Some(expected) = self.manifest.point_digests.get(run.point_index) else { return Ok(true) };
        Ok(run.compute_point_digest(&directory.read_scenario_text()?) == *expected)
    }

    /// Returns the summary of `run` if it has finished, or was interrupted after a violation.
    pub(crate) fn read_conclusive_summary(&self, run: Run) -> Result<Option<Summary>> {
        if let Some(directory) = self.open_finished_run(run)? {
            return Ok(Some(directory.read_summary()?));
        }
        let read_violating_summary = || {
            let directory = RunDirectory::open_summary(&self.get_run_path(run))?;
            let summary = directory.read_summary()?;
            Ok((summary.get_exit_status() == EXIT_VIOLATED && self.has_scenario_of(&directory, run)?)
                .then_some(summary))
        };
        Ok(ignore_removal(read_violating_summary())?.flatten())
    }

    /// Applies `retention` to `run` if it has finished, unless another process uses it.
    pub fn reduce_run(&self, run: Run, retention: Retention) -> Result<()> {
        if retention != Retention::All
            && self.open_finished_run(run)?.is_some_and(|directory| !has_only_kept_files(&directory))
            && let Some(_lock) = self.try_lock_run(run)?
            && let Some(locked_run) = self.lock_run_directory(run)?
        {
            locked_run.reduce_run(retention)?;
        }
        Ok(())
    }

    /// Returns those of `runs` that have not finished.
    pub fn list_unfinished_runs(&self, runs: &[Run]) -> Result<Vec<Run>> {
        let select_run = |&run: &Run| self.open_finished_run(run).map(|found| found.is_none().then_some(run));
        runs.iter().filter_map(|run| select_run(run).transpose()).collect()
    }

    /// Returns the exit status of each of `runs`, or `None` for an unfinished one without a violation.
    pub fn read_exit_statuses(&self, runs: &[Run]) -> Result<Vec<Option<u8>>> {
        runs.iter().map(|&run| Ok(self.read_conclusive_summary(run)?.as_ref().map(Summary::get_exit_status))).collect()
    }

    /// Waits for the lock on the manifest, the tables and the reports. Dropping the file releases it.
    pub fn lock_files(&self) -> Result<File> {
        let file = self.open_lock_file("sweep")?;
        file.lock().with_context(|| format!("cannot lock {}", self.path.display()))?;
        Ok(file)
    }

    /// Returns the lock on `run`, or `None` if another process of this sweep holds it.
    pub(crate) fn try_lock_run(&self, run: Run) -> Result<Option<File>> {
        let file = self.open_lock_file(&self.get_run_name(run))?;
        match file.try_lock() {
            Ok(()) => Ok(Some(file)),
            Err(TryLockError::WouldBlock) => Ok(None),
            Err(TryLockError::Error(error)) => Err(error).context(format!("cannot lock {}", self.get_run_name(run))),
        }
    }

    /// Excludes other commands, such as `resume`, from the directory of `run`. Returns `None` if one is using it.
    pub fn lock_run_directory(&self, run: Run) -> Result<Option<LockedRun<'_>>> {
        LockedRun::acquire(self.get_lock()?, &self.path, &Path::new(RUNS_DIRECTORY).join(self.get_run_name(run)))
    }

    /// Opens a file for writing, which an exclusive lock on NFS requires.
    fn open_lock_file(&self, name: &str) -> Result<File> {
        self.write_files(LOCKS_DIRECTORY, |path| fs::create_dir_all(path).and_then(|()| File::create(path.join(name))))
    }

    fn get_lock(&self) -> Result<&OutputLock> {
        if let Some(lock) = self.lock.get() {
            return Ok(lock);
        }
        let locks_path = self.path.join(LOCKS_DIRECTORY);
        fs::create_dir_all(&locks_path).with_context(|| format!("cannot create {}", locks_path.display()))?;
        let lock = OutputLock::acquire_shared(&self.path)?;
        Ok(self.lock.get_or_init(|| lock))
    }

    /// Fails if the path no longer names the directory to which this process has written.
    pub fn verify_identity(&self) -> Result<()> {
        match self.lock.get().map(|lock| lock.get_identity().pin_directory()) {
            Some(Err(Error::DirectoryReplaced(_))) => Err(anyhow!(
                "{} was moved, deleted or replaced; this sweep writes no further results there",
                self.path.display()
            )),
            Some(Err(error)) => Err(error.into()),
            _ => Ok(()),
        }
    }

    /// Calls `write_files` with a path of the entry `name` that never leads into another sweep.
    pub(crate) fn write_files<T, E: Into<anyhow::Error>>(
        &self,
        name: &str,
        write_files: impl FnOnce(&Path) -> Result<T, E>,
    ) -> Result<T> {
        let directory = self.get_lock()?.get_identity().pin_directory();
        let result =
            directory.map_err(Into::into).and_then(|root| write_files(&root.get_path().join(name)).map_err(Into::into));
        result.or_else(|error: anyhow::Error| {
            self.verify_identity()?;
            // The pinned path in the message would mean nothing to the user.
            let cause = error.downcast().map_or_else(identity, |error| match error {
                Error::File { cause, .. } => anyhow::Error::from_boxed(cause),
                error => error.into(),
            });
            Err(cause.context(format!("cannot write {}", self.path.join(name).display())))
        })
    }

    /// Replaces the file `name` atomically. The caller holds [`SweepDirectory::lock_files`].
    pub fn replace_file(&self, name: &str, bytes: &[u8]) -> Result<()> {
        self.write_files(name, |path| replace_file(path, bytes))
    }
}

/// Returns whether an unplanned failure has changed the results. A violation is kept, because a repetition may not show it.
pub(crate) fn must_repeat_run(summary: &Summary) -> bool {
    summary.disturbed_from_slot.is_some() && summary.get_exit_status() != EXIT_VIOLATED
}

/// Turns the error for an absent file of a run into `None`: another process may remove an unfinished run at any time.
fn ignore_removal<T>(result: Result<T, Error>) -> Result<Option<T>, Error> {
    let is_removal =
        |error: &io::Error| matches!(error.kind(), ErrorKind::NotFound | ErrorKind::StaleNetworkFileHandle);
    match result {
        Err(Error::NotARun(_)) => Ok(None),
        Err(Error::File { cause, .. }) if cause.downcast_ref().is_some_and(is_removal) => Ok(None),
        result => result.map(Some),
    }
}
