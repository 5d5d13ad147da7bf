//! Keeps the files of a scenario as they were first read.

use std::collections::HashMap;
use std::fs::File;
use std::io::{self, Read};
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex};

/// Scenarios that are loaded with one cache see the same contents, even if a file is edited meanwhile.
#[derive(Default)]
pub struct FileCache(Mutex<HashMap<PathBuf, Arc<[u8]>>>);

impl FileCache {
    /// Returns the paths of the files that were read.
    pub fn list_paths(&self) -> Vec<PathBuf> {
        self.0.lock().expect("no holder of the lock panics").keys().cloned().collect()
    }

    /// Returns the first `max_bytes` of the file at `path`.
    pub(crate) fn read_file(&self, path: &Path, max_bytes: u64) -> io::Result<Arc<[u8]>> {
        let mut files = self.0.lock().expect("no holder of the lock panics");
        if !files.contains_key(path) {
            let mut bytes = Vec::new();
            File::open(path)?.take(max_bytes).read_to_end(&mut bytes)?;
            files.insert(path.into(), bytes.into());
        }
        Ok(files[path].clone())
    }
}
