//! Changes to write-ahead logs that every read of this process sees, and that their files do not have yet.

use crate::{
    bad_sector::write_range,
    error::{IoContext, Result},
    layout::open_writable,
};
use parking_lot::RwLock;
use rayon::prelude::*;
use std::{
    collections::BTreeMap,
    path::{Path, PathBuf},
};

/// An offset, and the bytes that a log file gets there.
type StagedWrite = (u64, Vec<u8>);

/// By the path of the log file, in the order of the writes.
static STAGED_WRITES: RwLock<BTreeMap<PathBuf, Vec<StagedWrite>>> = RwLock::new(BTreeMap::new());

/// Owns the staged writes to some log files, and discards them when it is dropped. No node may have those logs open.
pub struct StagedLogs {
    paths: Vec<PathBuf>,
}

impl StagedLogs {
    pub(crate) fn new(paths: Vec<PathBuf>) -> StagedLogs {
        StagedLogs { paths }
    }

    pub(crate) fn stage_write(&self, path: PathBuf, offset: u64, bytes: Vec<u8>) {
        STAGED_WRITES.write().entry(path).or_default().push((offset, bytes));
    }

    /// Writes the changes to the files, without syncing them.
    pub fn write_files(self) -> Result<()> {
        self.paths.par_iter().try_for_each(|path| {
            let Some(writes) = STAGED_WRITES.read().get(path).cloned() else { return Ok(()) };
            let file = open_writable(path)?;
            writes.iter().try_for_each(|(offset, bytes)| write_range(&file, bytes, *offset)).add_context("write", path)
        })
    }
}

impl Drop for StagedLogs {
    fn drop(&mut self) {
        let mut writes = STAGED_WRITES.write();
        self.paths.iter().for_each(|path| _ = writes.remove(path));
    }
}

/// Applies the staged writes of the log file at `path` to its `contents`.
pub(crate) fn apply_staged_writes(path: &Path, contents: &mut Vec<u8>) {
    for (offset, bytes) in STAGED_WRITES.read().get(path).into_iter().flatten() {
        let range = *offset as usize..*offset as usize + bytes.len();
        contents.resize(contents.len().max(range.end), 0);
        contents[range].copy_from_slice(bytes);
    }
}
