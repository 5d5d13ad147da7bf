//! A path that keeps naming one directory after a rename or a deletion.

use std::fs::File;
use std::io;
use std::os::fd::{AsRawFd, OwnedFd};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::Mutex;

/// The working directory of the processes of a live run on one machine, and a subdirectory of it.
pub const WORKING_DIRECTORY_NAME: &str = "working-directory";
pub const PROBE_DIRECTORY_NAME: &str = "probe";
/// A run keeps this file of its directory open, so no other file gets its inode number meanwhile.
pub const LOCK_FILE: &str = "lock";

/// A write through it that waits, as for a full disk, never reaches another directory that takes the original path meanwhile.
///
/// If the directory has `working-directory/probe`, each access begins with a lookup of `probe` in that working directory. Emptying
/// the directory unlinks it, so the same system call that would write to the emptied directory fails.
#[derive(Debug)]
pub struct PinnedDirectory {
    root: Option<File>,
    working_directory: Option<WorkingDirectory>,
    path: PathBuf,
}

#[derive(Debug)]
struct WorkingDirectory {
    descriptor: Mutex<OwnedFd>,
    /// The inode number of [`LOCK_FILE`] after `descriptor` was opened.
    lock_inode: Option<u64>,
}

fn get_descriptor_path(descriptor: &File) -> PathBuf {
    format!("/proc/self/fd/{}", descriptor.as_raw_fd()).into()
}

impl PinnedDirectory {
    /// Pins nothing on systems other than Linux, which cannot resolve a path through a descriptor.
    pub fn open(path: &Path) -> io::Result<PinnedDirectory> {
        if !cfg!(target_os = "linux") {
            return Ok(PinnedDirectory { root: None, working_directory: None, path: path.into() });
        }
        let root = File::open(path)?;
        let root_path = get_descriptor_path(&root);
        let working_path = root_path.join(WORKING_DIRECTORY_NAME);
        // `..` would lead elsewhere from the target of a symbolic link.
        let is_directory = |path: &Path| path.symlink_metadata().is_ok_and(|metadata| metadata.is_dir());
        if !is_directory(&working_path) || !is_directory(&working_path.join(PROBE_DIRECTORY_NAME)) {
            return Ok(PinnedDirectory { root: Some(root), working_directory: None, path: root_path });
        }
        let descriptor = File::open(&working_path)?;
        let path = get_descriptor_path(&descriptor).join(PROBE_DIRECTORY_NAME).join("../..");
        let lock_inode = root_path.join(LOCK_FILE).metadata().ok().map(|metadata| metadata.ino());
        let working_directory = Some(WorkingDirectory { descriptor: Mutex::new(descriptor.into()), lock_inode });
        Ok(PinnedDirectory { root: Some(root), working_directory, path })
    }

    /// Makes the path valid again if the working directory was created again by the same run, which the lock file shows.
    /// An owner that outlasts an agent calls it before each write. After a failure the path is unchanged, and that write fails.
    pub fn reopen_working_directory(&self) {
        if let (Some(root), Some(previous)) = (&self.root, &self.working_directory)
            && let Ok(PinnedDirectory { working_directory: Some(current), .. }) =
                PinnedDirectory::open(&get_descriptor_path(root))
            && previous.lock_inode.is_some()
            && previous.lock_inode == current.lock_inode
            && let (Ok(_source), Ok(mut _target)) = (current.descriptor.into_inner(), previous.descriptor.lock())
        {
            // The descriptor keeps its number, which every copy of the path has.
            #[cfg(target_os = "linux")]
            let _ = rustix::io::dup3(_source, &mut _target, rustix::io::DupFlags::CLOEXEC);
        }
    }

    /// Returns a path that is valid in this process until `self` is dropped.
    pub fn get_path(&self) -> PathBuf {
        self.path.clone()
    }
}
