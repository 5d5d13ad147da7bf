//! Starts or continues one run in the directory of a sweep or a search.

use crate::Retention;
use crate::reduction::reduce_files;
use anyhow::{Context, Result};
use slotsim_files::PinnedDirectory;
use slotsim_results::{
    Error, LOCK_FILE, MANIFEST_FILE, OutputLock, RunDirectory, RunState, Summary, WORKING_DIRECTORY_NAME, get_build_id,
};
use slotsim_scenario::Scenario;
use std::path::{Path, PathBuf};
use std::{fs, io};

/// Executes runs in their directories, in a way that a later process can continue.
pub trait RunEngine {
    /// Runs `scenario` into `directory`, which is new.
    fn start_run(&self, scenario: &Scenario, directory: &RunDirectory) -> Result<Summary>;

    /// Continues the unfinished run of `scenario` in `directory`. Returns `None` if it has no state to continue from.
    fn resume_run(&self, scenario: &Scenario, directory: &RunDirectory) -> Result<Option<Summary>>;
}

/// The directory of a run, which this process has locked. No write reaches another study that takes the path meanwhile.
pub struct LockedRun<'a> {
    study_lock: &'a OutputLock,
    path: PathBuf,
    lock: OutputLock,
    /// The path of `lock` resolves through it, so it is dropped later.
    study_directory: PinnedDirectory,
    relative_path: PathBuf,
}

impl<'a> LockedRun<'a> {
    /// Creates and locks `relative_path` in `study_path`, the directory of `study_lock`. Returns `None` if another process
    /// has locked it.
    pub fn acquire(study_lock: &'a OutputLock, study_path: &Path, relative_path: &Path) -> Result<Option<Self>> {
        let (study_directory, path) = (study_lock.get_identity().pin_directory()?, study_path.join(relative_path));
        let pinned_path = study_directory.get_path().join(relative_path);
        fs::create_dir_all(&pinned_path).with_context(|| format!("cannot create {}", path.display()))?;
        let lock = match OutputLock::acquire(&pinned_path) {
            Err(Error::InUse(_)) => return Ok(None),
            result => result.map_err(|error| restore_path(error, &pinned_path, &path))?,
        };
        Ok(Some(LockedRun { study_lock, path, lock, study_directory, relative_path: relative_path.into() }))
    }

    /// Opens the run by the path that the user knows, and verifies that it still names this directory.
    pub fn open_directory(&self) -> Result<RunDirectory> {
        let directory = RunDirectory::open_summary(&self.path);
        directory.as_ref().map_or(Ok(()), RunDirectory::verify_identity)?;
        self.study_lock.get_identity().verify_path()?;
        self.lock.get_identity().verify_path().map_err(|_| Error::DirectoryReplaced(self.path.clone()))?;
        Ok(directory?)
    }

    /// Continues the run if it is an unfinished one of `scenario` and of this build, and otherwise replaces it by a new one.
    pub fn execute_run(
        &self,
        scenario_name: &str,
        engine_name: &str,
        scenario: &Scenario,
        engine: &impl RunEngine,
    ) -> Result<(RunDirectory, Summary)> {
        let (scenario_text, build_id) = (scenario.to_toml(), get_build_id()?);
        if let Ok(directory) = self.open_directory()
            && directory.read_manifest().is_ok_and(|manifest| {
                manifest.state == RunState::Incomplete
                    && manifest.engine == engine_name
                    && manifest.is_from_build(build_id)
            })
            && directory.read_scenario_text().is_ok_and(|text| text == scenario_text)
            && let Some(summary) = engine.resume_run(scenario, &directory)?
        {
            return Ok((directory, summary));
        }
        self.remove_files(&[])?;
        self.write_files(|path| RunDirectory::create(Some(path), scenario_name, engine_name, &scenario_text))?;
        let directory = self.open_directory()?;
        let summary = engine.start_run(scenario, &directory)?;
        Ok((directory, summary))
    }

    /// Reduces the finished run unless `retention` keeps its files. A repetition completes an interrupted call.
    pub fn reduce_run(self, retention: Retention) -> Result<()> {
        if retention == Retention::All {
            return Ok(());
        }
        let directory = self.open_directory()?;
        let summary = directory.read_summary()?;
        if !retention.keeps_files(&summary) {
            self.remove_files(reduce_files(&directory, &summary)?)?;
            // A live run leaves a file in it.
            let path = self.get_pinned_path().join(WORKING_DIRECTORY_NAME);
            fs::remove_dir_all(path).with_context(|| format!("cannot remove the files of {}", self.path.display()))?;
        }
        Ok(())
    }

    pub fn remove_directory(self) -> Result<()> {
        self.remove_files(&[])?;
        let pinned_path = self.get_pinned_path();
        // NFS cannot remove a directory that holds an open file.
        drop(self.lock);
        fs::remove_dir_all(pinned_path).with_context(|| format!("cannot remove {}", self.path.display()))
    }

    /// Removes all but `kept_names` and the files of the lock. The manifest is first, so that no partial run remains.
    fn remove_files(&self, kept_names: &[&str]) -> Result<()> {
        let remove_entries = |path: &Path| -> io::Result<()> {
            let mut entries = fs::read_dir(path)?.collect::<io::Result<Vec<_>>>()?;
            let kept_names = [kept_names, &[LOCK_FILE, WORKING_DIRECTORY_NAME]].concat();
            entries.retain(|entry| !kept_names.iter().any(|&name| entry.file_name() == name));
            entries.sort_by_key(|entry| entry.file_name() != MANIFEST_FILE);
            entries.iter().try_for_each(|entry| match entry.file_type()?.is_dir() {
                true => fs::remove_dir_all(entry.path()),
                false => fs::remove_file(entry.path()),
            })
        };
        self.write_files(|path| {
            remove_entries(path).map_err(|cause| Error::File { path: path.into(), cause: cause.into() })
        })
    }

    fn write_files<T>(&self, write_files: impl FnOnce(&Path) -> Result<T, Error>) -> Result<T> {
        let result = self.lock.get_identity().write_pinned(write_files);
        Ok(result.map_err(|error| restore_path(error, &self.get_pinned_path(), &self.path))?)
    }

    fn get_pinned_path(&self) -> PathBuf {
        self.study_directory.get_path().join(&self.relative_path)
    }
}

/// Replaces the prefix `pinned_path` of the path in `error` by `original_path`.
fn restore_path(mut error: Error, pinned_path: &Path, original_path: &Path) -> Error {
    if let Error::File { path, .. } | Error::Lock { path, .. } | Error::DirectoryReplaced(path) = &mut error
        && let Ok(name) = path.strip_prefix(pinned_path)
    {
        *path = original_path.join(name).components().collect();
    }
    error
}
