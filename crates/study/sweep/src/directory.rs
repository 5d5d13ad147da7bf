//! The directory of a sweep, which several processes may share.

use crate::{ArrayLayout, Manifest, Retention, Run, grid::FORMAT_VERSION, reduction::EXIT_VIOLATED};
use anyhow::{Context, Result, bail, ensure};
use slotsim_results::{Error, LIVE_ENGINE_NAME, RunDirectory, RunState, Summary, replace_file};
use std::{
    fs::{self, File, TryLockError},
    io::{self, ErrorKind},
    path::{Path, PathBuf},
};

pub const MANIFEST_FILE: &str = "sweep.json";
const ARRAY_FILE: &str = "array.json";
pub(crate) const RUNS_DIRECTORY: &str = "runs";
const LOCKS_DIRECTORY: &str = "locks";

pub struct SweepDirectory {
    path: PathBuf,
    manifest: Manifest,
}

impl SweepDirectory {
    /// Returns the sweep of `manifest` in `path`, which must hold that sweep, or be absent or empty. It writes nothing.
    pub fn prepare(path: &Path, manifest: &Manifest) -> Result<SweepDirectory> {
        // The locks are created first, so a directory with other entries and without them is not a sweep in the making.
        let has_entries = fs::read_dir(path).is_ok_and(|mut entries| entries.next().is_some());
        // The manifest is created before any run, so it is looked for after them.
        let has_runs = path.join(RUNS_DIRECTORY).exists();
        if path.join(MANIFEST_FILE).exists() {
            if let Some(difference) = describe_difference(&SweepDirectory::open(path)?.manifest, manifest) {
                bail!("{} holds a different sweep: {difference}; choose another --output", path.display());
            }
        } else if has_runs || (has_entries && !path.join(LOCKS_DIRECTORY).is_dir()) {
            bail!("output directory {} is not empty and holds no sweep; choose another --output", path.display());
        }
        Ok(SweepDirectory { path: path.into(), manifest: manifest.clone() })
    }

    /// Writes the manifest unless it exists, and returns the lock of [`SweepDirectory::lock_files`].
    pub fn create_files(&self) -> Result<File> {
        let (lock, manifest_path) = (self.lock_files()?, self.path.join(MANIFEST_FILE));
        // Another process may have created a different sweep since `prepare`.
        SweepDirectory::prepare(&self.path, &self.manifest)?;
        if !manifest_path.exists() {
            replace_file(&manifest_path, &serde_json::to_vec_pretty(&self.manifest)?)?;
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
        Ok(SweepDirectory { path: path.into(), manifest })
    }

    pub fn get_path(&self) -> &Path {
        &self.path
    }

    pub fn get_manifest(&self) -> &Manifest {
        &self.manifest
    }

    pub fn get_run_path(&self, run: Run) -> PathBuf {
        self.path.join(RUNS_DIRECTORY).join(run.get_name())
    }

    /// Returns the layout of the job array that last divided the sweep.
    pub fn read_array_layout(&self) -> Result<Option<ArrayLayout>> {
        let path = self.path.join(ARRAY_FILE);
        let read_layout = || -> Result<_> { Ok(serde_json::from_slice(&fs::read(&path)?)?) };
        path.exists().then(read_layout).transpose().with_context(|| path.display().to_string())
    }

    /// The caller holds [`SweepDirectory::lock_files`].
    pub fn write_array_layout(&self, layout: ArrayLayout) -> Result<()> {
        Ok(replace_file(&self.path.join(ARRAY_FILE), &serde_json::to_vec_pretty(&layout)?)?)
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

    /// Applies `retention` to `run` if it has finished.
    pub fn reduce_run(&self, run: Run, retention: Retention) -> Result<()> {
        self.open_finished_run(run)?.map_or(Ok(()), |directory| retention.reduce_run(&directory))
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

    /// Returns the lock on `run`, or `None` if another process holds it.
    pub(crate) fn try_lock_run(&self, run: Run) -> Result<Option<File>> {
        let file = self.open_lock_file(&run.get_name())?;
        match file.try_lock() {
            Ok(()) => Ok(Some(file)),
            Err(TryLockError::WouldBlock) => Ok(None),
            Err(TryLockError::Error(error)) => Err(error).context(format!("cannot lock {}", run.get_name())),
        }
    }

    /// Opens a file for writing, which an exclusive lock on NFS requires.
    fn open_lock_file(&self, name: &str) -> Result<File> {
        let locks_path = self.path.join(LOCKS_DIRECTORY);
        let file = fs::create_dir_all(&locks_path).and_then(|()| File::create(locks_path.join(name)));
        file.with_context(|| format!("cannot create a file in {}", locks_path.display()))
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

/// The scenario's name may differ, since the same file has many paths.
pub(crate) fn describe_difference(stored: &Manifest, requested: &Manifest) -> Option<String> {
    let describe_fields = |manifest: &Manifest| {
        let axes = manifest.axes.iter().map(|axis| format!("{}={}", axis.key, axis.labels.join(",")));
        [
            ("--vary", axes.collect::<Vec<_>>().join(" ")),
            ("--seeds", manifest.seed_count.to_string()),
            ("--seed", manifest.first_seed.to_string()),
            ("--engine", manifest.engine.clone()),
            ("the program version", manifest.program_version.clone()),
            ("the build (the hash of the executable)", manifest.build_id.unwrap_or_default().to_string()),
        ]
    };
    let mut fields = describe_fields(stored).into_iter().zip(describe_fields(requested));
    match fields.find(|(stored, requested)| stored != requested) {
        Some(((name, stored), (_, requested))) => Some(format!("{name} was `{stored}`, and is now `{requested}`")),
        None => (stored.scenario_digest != requested.scenario_digest)
            .then(|| "the scenario, a variant, --set or --slots has changed".into()),
    }
}
