//! Verifies a growing set of immutable files with a bounded number of reads.

use parking_lot::Mutex;
use std::collections::HashMap;
use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::Instant;

/// Every write through the file system changes it.
#[derive(Clone, Copy, PartialEq)]
struct FileVersion {
    inode: u64,
    length: u64,
    change_time: (i64, i64),
}

fn read_version(path: &Path) -> Option<FileVersion> {
    let metadata = fs::metadata(path).ok()?;
    let change_time = (metadata.ctime(), metadata.ctime_nsec());
    Some(FileVersion { inode: metadata.ino(), length: metadata.len(), change_time })
}

/// Remembers when each file was last found intact.
#[derive(Default)]
pub struct ScrubSchedule(Mutex<HashMap<PathBuf, (FileVersion, Instant)>>);

impl ScrubSchedule {
    /// Returns those of `files` that are due for [`ScrubSchedule::verify_file`]: all that are new or have changed, and the
    /// least recently verified others, because a disk can corrupt a file without a write. Those are at least one, and end
    /// with the file that reaches `byte_count`.
    pub fn select_files<T>(&self, files: impl Iterator<Item = (T, PathBuf)>, byte_count: u64) -> Vec<T> {
        let (mut due_files, mut unchanged_files) = (Vec::new(), Vec::new());
        for (file, path) in files {
            let record = self.0.lock().get(&path).copied();
            match record.filter(|record| Some(record.0) == read_version(&path)) {
                Some((version, verified_at)) => unchanged_files.push((verified_at, version.length, file)),
                None => due_files.push(file),
            }
        }
        unchanged_files.sort_by_key(|file| file.0);
        let mut total_length = 0;
        for (_, length, file) in unchanged_files {
            due_files.push(file);
            total_length += length;
            if total_length >= byte_count {
                break;
            }
        }
        due_files
    }

    /// Calls `read_file`, whose result shows by `is_intact` whether the file at `path` is intact.
    pub fn verify_file<T>(&self, path: &Path, read_file: impl FnOnce() -> T, is_intact: impl FnOnce(&T) -> bool) -> T {
        // The version is read first, so that a write during the read counts as a change.
        let (version, result) = (read_version(path), read_file());
        _ = match version.filter(|_| is_intact(&result)) {
            Some(version) => self.0.lock().insert(path.into(), (version, Instant::now())),
            None => self.0.lock().remove(path),
        };
        result
    }

    /// Makes every other file count as new.
    pub fn retain_files(&self, is_kept: impl Fn(&Path) -> bool) {
        self.0.lock().retain(|path, _| is_kept(path));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn changed_files_are_due_at_once_and_the_others_in_turn() {
        let (directory, schedule) = (tempfile::tempdir().unwrap(), ScrubSchedule::default());
        let get_path = |index: usize| directory.path().join(index.to_string());
        (0..5).for_each(|index| fs::write(get_path(index), [0; 10]).unwrap());
        let verify_due_files = |damaged_index| {
            let indices = schedule.select_files((0..5).map(|index| (index, get_path(index))), 20);
            indices
                .iter()
                .for_each(|&it| _ = schedule.verify_file(&get_path(it), || it, |&it| Some(it) != damaged_index));
            indices
        };
        assert_eq!(verify_due_files(None), [0, 1, 2, 3, 4]);
        assert_eq!(verify_due_files(None), [0, 1]);
        assert_eq!(verify_due_files(Some(3)), [2, 3]);
        fs::write(get_path(2), [0; 11]).unwrap();
        assert_eq!(verify_due_files(None), [2, 3, 4, 0]);
    }
}
