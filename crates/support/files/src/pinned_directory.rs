//! A path that keeps naming one directory after a rename or a deletion.

use std::fs::File;
use std::io;
use std::os::fd::AsRawFd;
use std::path::{Path, PathBuf};

/// The working directory of the processes of a live run on one machine, and a subdirectory of it.
pub const WORKING_DIRECTORY_NAME: &str = "working-directory";
pub const PROBE_DIRECTORY_NAME: &str = "probe";

/// A write through it that waits, as for a full disk, never reaches another directory that takes the original path meanwhile.
///
/// If the directory has `working-directory/probe`, each access begins with a lookup of `probe` in that working directory. Emptying
/// the directory unlinks it, so the same system call that would write to the emptied directory fails.
#[derive(Debug)]
pub struct PinnedDirectory {
    _descriptor: Option<File>,
    path: PathBuf,
}

impl PinnedDirectory {
    /// Pins nothing on systems other than Linux, which cannot resolve a path through a descriptor.
    pub fn open(path: &Path) -> io::Result<PinnedDirectory> {
        if !cfg!(target_os = "linux") {
            return Ok(PinnedDirectory { _descriptor: None, path: path.into() });
        }
        let root = PinnedDirectory::open_descriptor(path)?;
        let working_path = root.path.join(WORKING_DIRECTORY_NAME);
        // `..` would lead elsewhere from the target of a symbolic link.
        let is_directory = |path: &Path| path.symlink_metadata().is_ok_and(|metadata| metadata.is_dir());
        if !is_directory(&working_path) || !is_directory(&working_path.join(PROBE_DIRECTORY_NAME)) {
            return Ok(root);
        }
        let mut directory = PinnedDirectory::open_descriptor(&working_path)?;
        directory.path.extend([PROBE_DIRECTORY_NAME, "..", ".."]);
        Ok(directory)
    }

    fn open_descriptor(path: &Path) -> io::Result<PinnedDirectory> {
        let descriptor = File::open(path)?;
        let path = format!("/proc/self/fd/{}", descriptor.as_raw_fd()).into();
        Ok(PinnedDirectory { _descriptor: Some(descriptor), path })
    }

    /// Returns a path that is valid in this process until `self` is dropped.
    pub fn get_path(&self) -> PathBuf {
        self.path.clone()
    }
}
