//! A path that keeps naming one directory after a rename or a deletion.

use std::fs::File;
use std::io;
use std::os::fd::AsRawFd;
use std::path::{Path, PathBuf};

/// A write through it that waits, as for a full disk, never reaches another directory that takes the original path meanwhile.
#[derive(Debug)]
pub struct PinnedDirectory {
    descriptor: File,
}

impl PinnedDirectory {
    pub fn open(path: &Path) -> io::Result<PinnedDirectory> {
        File::open(path).map(|descriptor| PinnedDirectory { descriptor })
    }

    /// Returns a Linux path that is valid in this process until `self` is dropped.
    pub fn get_path(&self) -> PathBuf {
        format!("/proc/self/fd/{}", self.descriptor.as_raw_fd()).into()
    }
}
