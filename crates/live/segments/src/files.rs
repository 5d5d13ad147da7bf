//! The subdirectory `segments` of an unfinished run: its keys, its plan and the results of its tasks.
//!
//! Each file is a Borsh value with a checksum. A worker gets an input under the name of its file.

use std::fs;
use std::io::ErrorKind;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result};
use borsh::{BorshDeserialize, BorshSerialize};
use slotsim_channel::ServiceKey;
use slotsim_files::{Durability, append_checksum, read_checksummed_file, replace_file_with_mode};
use slotsim_planner::Boundary;
use slotsim_regeneration::StateSource;
use slotsim_results::RunDirectory;
use slotsim_types::Slot;

use crate::task::RunSetup;

pub const SEGMENTS_DIRECTORY: &str = "segments";
pub const SETUP_FILE: &str = "setup";
/// The setup has the nodes' keys.
const FILE_MODE: u32 = 0o600;

/// What a worker needs before its first task.
#[derive(BorshSerialize, BorshDeserialize)]
pub struct Setup {
    pub run: RunSetup,
    pub max_slot_count: u64,
    /// Every process of the run uses it, so a worker that the user has started outlasts a `resume`.
    pub service_key: ServiceKey,
}

/// The files of the planned chain from genesis on: a random id and a count for each call of the planner that has added some.
///
/// Another call may divide the same slots differently, and workers cache the pieces by name.
#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub struct ChainPrefix(Vec<(u32, usize)>);

impl ChainPrefix {
    /// Returns the name of the new piece.
    pub fn add_piece(&mut self, plan_id: u32) -> String {
        match self.0.last_mut().filter(|(id, _)| *id == plan_id) {
            Some((_, count)) => *count += 1,
            None => self.0.push((plan_id, 1)),
        }
        self.iter_names().next_back().expect("a piece was added")
    }

    pub fn iter_names(&self) -> impl DoubleEndedIterator<Item = String> {
        self.0.iter().flat_map(|&(id, count)| (0..count).map(move |index| format!("chain-{id:08x}-{index}")))
    }
}

#[derive(BorshSerialize, BorshDeserialize)]
pub struct StoredBoundary {
    pub chain: ChainPrefix,
    /// Those of the execution states to which `chain` refers.
    pub state_slots: Vec<Slot>,
    pub boundary: Boundary,
}

pub fn get_boundary_name(slot: Slot) -> String {
    format!("boundary-{slot}")
}

pub fn get_state_name(slot: Slot) -> String {
    format!("state-{slot}")
}

/// If `read_file` cannot return a state, the regenerator computes it from an earlier one, and the planner fails.
pub fn create_state_source(read_file: impl Fn(&str) -> Result<Vec<u8>> + Send + Sync + 'static) -> StateSource {
    Arc::new(move |slot| read_file(&get_state_name(slot)).ok().map(|bytes| borsh::from_slice(&bytes)).transpose())
}

pub fn get_result_name(slots: &Range<Slot>) -> String {
    format!("result-{}-{}", slots.start, slots.end)
}

/// Names the copy of a result that has left a question of the checker open.
pub fn get_unanswered_name(slots: &Range<Slot>) -> String {
    format!("unanswered-{}-{}", slots.start, slots.end)
}

#[derive(Clone)]
pub struct SegmentFiles {
    directory: RunDirectory,
}

impl SegmentFiles {
    pub fn new(directory: &RunDirectory) -> SegmentFiles {
        SegmentFiles { directory: directory.clone() }
    }

    pub fn get_path(&self, name: &str) -> PathBuf {
        self.directory.get_path().join(SEGMENTS_DIRECTORY).join(name)
    }

    /// Calls `change_file` with a path for `name` that cannot lead into another run which has taken the directory's path.
    pub fn change_run_file(&self, name: &Path, change_file: impl FnOnce(&Path) -> std::io::Result<()>) -> Result<()> {
        let root = self.directory.get_identity().pin_directory()?;
        let describe_error = || format!("cannot write {}", self.directory.get_path().join(name).display());
        change_file(&root.get_path().join(name)).with_context(describe_error)
    }

    pub fn create_directory(&self) -> Result<()> {
        self.change_run_file(SEGMENTS_DIRECTORY.as_ref(), |path| {
            fs::create_dir_all(path).and_then(|()| slotsim_files::sync_parent_directory(path))
        })
    }

    pub fn write_bytes(&self, name: &str, bytes: Vec<u8>, durability: Durability) -> Result<()> {
        self.change_run_file(&Path::new(SEGMENTS_DIRECTORY).join(name), |path| {
            replace_file_with_mode(path, &append_checksum(bytes), durability, FILE_MODE)
        })
    }

    pub fn write_value(&self, name: &str, value: &impl BorshSerialize) -> Result<()> {
        self.write_bytes(name, borsh::to_vec(value)?, Durability::Synced)
    }

    pub fn read_bytes(&self, name: &str) -> Result<Vec<u8>> {
        let path = self.get_path(name);
        read_checksummed_file(&path).with_context(|| format!("cannot read {}", path.display()))
    }

    pub fn read_value<T: BorshDeserialize>(&self, name: &str) -> Result<T> {
        borsh::from_slice(&self.read_bytes(name)?)
            .with_context(|| format!("cannot decode {}", self.get_path(name).display()))
    }

    /// Returns 0 if the file does not exist.
    pub fn get_file_bytes(&self, name: &str) -> u64 {
        fs::metadata(self.get_path(name)).map_or(0, |metadata| metadata.len())
    }

    /// Durably removes the file, if it exists.
    pub fn remove_file(&self, name: &str) -> Result<()> {
        self.change_run_file(&Path::new(SEGMENTS_DIRECTORY).join(name), |path| match fs::remove_file(path) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
            result => result.and_then(|()| slotsim_files::sync_parent_directory(path)),
        })
    }

    /// Removes the subdirectory `name`, or with an empty name the whole directory.
    pub fn remove_directory(&self, name: &str) -> Result<()> {
        self.change_run_file(&Path::new(SEGMENTS_DIRECTORY).join(name), |path| {
            slotsim_pool::remove_directory(path);
            Ok(())
        })
    }
}
