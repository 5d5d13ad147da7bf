//! The run directory and its manifest.

use crate::{
    build_id::get_build_id,
    directory_identity::{DirectoryIdentity, LOCK_FILE, WORKING_DIRECTORY_NAME},
    error::{Error, Result, WithPath},
    recording_file::RecordingReader,
};
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use slotsim_checker::AuditCheckpoint;
use slotsim_metrics::{SlotRow, Summary};
use slotsim_types::{Config, Digest};
use std::{
    fs,
    io::{ErrorKind, Write},
    path::{Path, PathBuf},
    sync::Arc,
};

/// The version of every file in a run directory but the recording, which has its own.
pub const FORMAT_VERSION: u32 = 7;

pub const MANIFEST_FILE: &str = "manifest.json";
pub const SCENARIO_FILE: &str = "scenario.toml";
pub const SUMMARY_FILE: &str = "summary.json";
pub const SLOTS_CSV_FILE: &str = "slots.csv";
pub const SLOTS_PARQUET_FILE: &str = "slots.parquet";
/// The tasks of a live run in segments.
pub const SEGMENTS_CSV_FILE: &str = "segments.csv";
pub const RECORDING_FILE: &str = "evidence.bin";
pub const TRACE_FILE: &str = "trace.jsonl";
/// The audit's execution state, with which `resume` avoids executing every payload again.
pub const CHECKPOINT_FILE: &str = "audit-state.bin";
/// The metrics of a sweep, in a run that `--keep summary` has reduced.
pub const METRICS_FILE: &str = "metrics.json";

/// The live engine's name in `manifest.json`. A build without that engine reads its runs too.
pub const LIVE_ENGINE_NAME: &str = "live";

const PROGRAM_VERSION: &str = env!("CARGO_PKG_VERSION");
const DEFAULT_PARENT_DIRECTORY: &str = "runs";

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum RunState {
    /// The run is in progress or was interrupted.
    Incomplete,
    Complete,
}

/// The contents of `manifest.json`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Manifest {
    pub format_version: u32,
    pub program_version: String,
    /// The build that started the run; `None` before version 0.3.0.
    pub build_id: Option<Digest>,
    /// Every other build that continued the run.
    #[serde(default)]
    pub resume_build_ids: Vec<Digest>,
    pub scenario: String,
    pub engine: String,
    pub host: Host,
    pub state: RunState,
}

impl Manifest {
    /// Returns whether `build_id` recorded every part of the run.
    pub fn is_from_build(&self, build_id: Digest) -> bool {
        self.build_id == Some(build_id) && self.resume_build_ids.is_empty()
    }
}

/// The machine that started the run.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Host {
    pub os: String,
    pub architecture: String,
    pub core_count: usize,
}

/// The directory that holds the files of one run.
#[derive(Clone, Debug)]
pub struct RunDirectory {
    path: PathBuf,
    pub(crate) identity: Arc<DirectoryIdentity>,
}

impl RunDirectory {
    fn from_path(path: PathBuf) -> Result<Self> {
        Ok(RunDirectory { identity: Arc::new(DirectoryIdentity::read(&path)?), path })
    }

    /// Creates `output`, which must be absent or empty, or else `runs/<scenario>-<number>`. Writes the scenario and a
    /// manifest in the state `incomplete`.
    pub fn create(output: Option<&Path>, scenario_name: &str, engine: &str, scenario_text: &str) -> Result<Self> {
        let manifest = Manifest {
            format_version: FORMAT_VERSION,
            program_version: PROGRAM_VERSION.into(),
            build_id: Some(get_build_id()?),
            resume_build_ids: Vec::new(),
            scenario: scenario_name.into(),
            engine: engine.into(),
            host: Host {
                os: std::env::consts::OS.into(),
                architecture: std::env::consts::ARCH.into(),
                core_count: std::thread::available_parallelism().map_or(1, usize::from),
            },
            state: RunState::Incomplete,
        };
        RunDirectory::create_with_manifest(output, &manifest, scenario_text)
    }

    /// Like [`RunDirectory::create`], for a run that was started with `manifest`.
    pub fn create_with_manifest(output: Option<&Path>, manifest: &Manifest, scenario_text: &str) -> Result<Self> {
        let path = create_output_directory(output, &manifest.scenario)?;
        // Exclusive creation fails for the second of two runs that were given the same directory at once.
        let scenario_path = path.join(SCENARIO_FILE);
        let mut file = fs::File::create_new(&scenario_path).with_path(&scenario_path)?;
        file.write_all(scenario_text.as_bytes()).and_then(|()| file.sync_all()).with_path(&scenario_path)?;
        slotsim_files::sync_parent_directory(&path).with_path(&path)?;
        let directory = RunDirectory::from_path(path)?;
        directory.write_json(MANIFEST_FILE, manifest)?;
        Ok(directory)
    }

    /// Opens an existing run whose format version this program reads, and which has all of its files.
    pub fn open(path: &Path) -> Result<Self> {
        let directory = RunDirectory::open_summary(path)?;
        if directory.is_reduced() { Err(Error::Reduced(path.to_owned())) } else { Ok(directory) }
    }

    /// Like [`RunDirectory::open`], but accepts a run that has only its manifest, scenario, summary and metrics.
    pub fn open_summary(path: &Path) -> Result<Self> {
        #[derive(Deserialize)]
        struct Versioned {
            format_version: u32,
        }
        if !path.join(MANIFEST_FILE).try_exists().with_path(path)? {
            return Err(Error::NotARun(path.to_owned()));
        }
        let directory = RunDirectory::from_path(path.to_owned())?;
        let found = directory.read_json::<Versioned>(MANIFEST_FILE)?.format_version;
        if !(1..=FORMAT_VERSION).contains(&found) {
            return Err(Error::UnsupportedVersion { path: path.join(MANIFEST_FILE), found, expected: FORMAT_VERSION });
        }
        Ok(directory)
    }

    pub fn get_path(&self) -> &Path {
        &self.path
    }

    /// Fails unless the path still names the directory that was opened, without the lock file of another process.
    pub fn verify_identity(&self) -> Result<()> {
        self.identity.verify_path()
    }

    /// Write through the result, because a write by path could change the results of another run.
    pub fn get_identity(&self) -> &DirectoryIdentity {
        &self.identity
    }

    pub fn is_reduced(&self) -> bool {
        self.path.join(METRICS_FILE).exists()
    }

    /// Returns the last slot that the checker of an unfinished run has executed, and the encoded state after it.
    pub fn read_audited_state(&self) -> Result<Option<AuditCheckpoint>> {
        let path = self.get_path().join(CHECKPOINT_FILE);
        path.exists().then(|| borsh::from_slice(&std::fs::read(&path).with_path(&path)?).with_path(&path)).transpose()
    }

    pub fn read_manifest(&self) -> Result<Manifest> {
        self.read_json(MANIFEST_FILE)
    }

    pub fn read_summary(&self) -> Result<Summary> {
        let mut summary: Summary = self.read_json(SUMMARY_FILE)?;
        summary.fill_later_fields();
        Ok(summary)
    }

    pub fn read_scenario_text(&self) -> Result<String> {
        let path = self.path.join(SCENARIO_FILE);
        fs::read_to_string(&path).with_path(&path)
    }

    /// Returns the protocol parameters in the header of the recording.
    pub fn read_config(&self) -> Result<Config> {
        Ok(RecordingReader::open(&self.path.join(RECORDING_FILE))?.1.config)
    }

    /// Returns the rows of `slots.csv` in order of slot, also if a spreadsheet has sorted the file. Fails on a gap or a duplicate.
    pub fn read_rows(&self) -> Result<Vec<SlotRow>> {
        let mut rows = self.read_rows_in_file_order()?;
        rows.sort_by_key(|row| row.slot);
        if let Some((slot, row)) = (1..).zip(&rows).find(|(slot, row)| row.slot != *slot) {
            let message = format!("a row is missing or repeated: expected slot {slot}, found slot {}", row.slot);
            return Err(message).with_path(&self.path.join(SLOTS_CSV_FILE));
        }
        Ok(rows)
    }

    /// Reads `slots.csv`, ignoring an unterminated last line, which a running or killed run may leave.
    pub fn read_rows_in_file_order(&self) -> Result<Vec<SlotRow>> {
        let path = self.path.join(SLOTS_CSV_FILE);
        let bytes = fs::read(&path).with_path(&path)?;
        let length = bytes.iter().rposition(|&byte| byte == b'\n').map_or(0, |index| index + 1);
        csv::Reader::from_reader(&bytes[..length]).deserialize().collect::<Result<_, _>>().with_path(&path)
    }

    /// Returns the summary and the rows of a run that has ended. Fails if `slots.csv` lacks rows that the summary counts.
    pub fn read_results(&self) -> Result<(Summary, Vec<SlotRow>)> {
        // A run writes these files in the reverse order.
        let (state, summary, rows) = (self.read_manifest()?.state, self.read_summary()?, self.read_rows()?);
        let outcomes = summary.slots.outcomes;
        let saved_count = outcomes.proven + outcomes.noop + outcomes.empty;
        let expected_count = if state == RunState::Complete { summary.slot_count } else { saved_count };
        if (rows.len() as u64) < expected_count {
            let message = format!("the file is truncated: it has {} rows; expected {expected_count}", rows.len());
            return Err(message).with_path(&self.path.join(SLOTS_CSV_FILE));
        }
        Ok((summary, rows))
    }

    /// Sets the state of a run whose results this build is writing.
    pub(crate) fn set_state(&self, state: RunState) -> Result<()> {
        let mut manifest = Manifest { format_version: FORMAT_VERSION, state, ..self.read_manifest()? };
        let build_id = get_build_id()?;
        if manifest.build_id != Some(build_id) && !manifest.resume_build_ids.contains(&build_id) {
            manifest.resume_build_ids.push(build_id);
        }
        self.write_json(MANIFEST_FILE, &manifest)
    }

    pub(crate) fn write_json(&self, name: &str, value: &impl Serialize) -> Result<()> {
        self.replace_file(name, &serde_json::to_vec_pretty(value).with_path(&self.path.join(name))?)
    }

    /// Replaces a file atomically.
    pub(crate) fn replace_file(&self, name: &str, bytes: &[u8]) -> Result<()> {
        self.identity.write_pinned(|root| replace_file(&root.join(name), bytes))
    }

    /// Removes a file if it exists.
    pub(crate) fn remove_file(&self, name: &str) -> Result<()> {
        self.identity.write_pinned(|root| match fs::remove_file(root.join(name)) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
            result => result.with_path(&self.path.join(name)),
        })
    }

    fn read_json<T: DeserializeOwned>(&self, name: &str) -> Result<T> {
        let path = self.path.join(name);
        serde_json::from_slice(&fs::read(&path).with_path(&path)?).with_path(&path)
    }
}

/// Takes the exclusive lock of `directory`, which lasts until the result is dropped or the process ends.
pub fn lock_directory(directory: &Path) -> Result<fs::File> {
    let path = directory.join(LOCK_FILE);
    let file = fs::File::create(&path).with_path(&path)?;
    match file.try_lock() {
        Ok(()) => Ok(file),
        Err(fs::TryLockError::WouldBlock) => Err(Error::InUse(directory.to_owned())),
        Err(fs::TryLockError::Error(cause)) => Err(Error::Lock { path, cause }),
    }
}

/// Replaces the file at `path` atomically. Concurrent calls for one path need a lock.
pub fn replace_file(path: &Path, bytes: &[u8]) -> Result<()> {
    slotsim_files::replace_file(path, bytes, slotsim_files::Durability::Synced).with_path(path)
}

/// Creates `output`, which must be absent or hold at most the files of its lock, or else `runs/<name>-<number>`.
pub fn create_output_directory(output: Option<&Path>, name: &str) -> Result<PathBuf> {
    let Some(path) = output else { return create_numbered_directory(Path::new(DEFAULT_PARENT_DIRECTORY), name) };
    fs::create_dir_all(path).with_path(path)?;
    let has_lock = path.join(LOCK_FILE).exists();
    let is_of_lock = |entry: fs::DirEntry| {
        has_lock && [LOCK_FILE, WORKING_DIRECTORY_NAME].iter().any(|name| entry.file_name() == *name)
    };
    if fs::read_dir(path).with_path(path)?.any(|entry| !entry.is_ok_and(is_of_lock)) {
        return Err(Error::OutputNotEmpty(path.to_owned()));
    }
    Ok(path.to_owned())
}

fn create_numbered_directory(parent: &Path, scenario_name: &str) -> Result<PathBuf> {
    fs::create_dir_all(parent).with_path(parent)?;
    let stem = Path::new(scenario_name).file_stem().map_or("run".into(), |stem| stem.to_string_lossy());
    let mut number = 1;
    loop {
        let path = parent.join(format!("{stem}-{number:03}"));
        match fs::create_dir(&path) {
            Err(error) if error.kind() == ErrorKind::AlreadyExists => number += 1,
            result => return result.with_path(&path).map(|()| path),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn numbers_directories_without_reusing_one() {
        let parent = tempfile::tempdir().unwrap();
        let paths = [0, 1].map(|_| create_numbered_directory(parent.path(), "studies/late.toml").unwrap());
        assert_eq!(paths, ["late-001", "late-002"].map(|name| parent.path().join(name)));
    }
}
