//! Tells a run's own directory from another one at the same path.

use crate::error::{Error, Result, WithPath};
use slotsim_files::PinnedDirectory;
pub use slotsim_files::{LOCK_FILE, WORKING_DIRECTORY_NAME};
use std::{
    fs::{self, Metadata},
    io,
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
    sync::OnceLock,
};

/// The device and the inode number.
pub(crate) type FileId = (u64, u64);

pub(crate) fn get_file_id(metadata: Metadata) -> FileId {
    (metadata.dev(), metadata.ino())
}

/// Returns `None` if `path` does not exist.
pub(crate) fn read_file_id(path: &Path) -> io::Result<Option<FileId>> {
    match fs::metadata(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        result => result.map(get_file_id).map(Some),
    }
}

/// A run keeps its lock file open, so no other file gets either id while it lasts.
#[derive(Debug)]
pub struct DirectoryIdentity {
    path: PathBuf,
    directory_id: FileId,
    /// The first lock file that a verification finds. A directory that was emptied for another run has a different one.
    lock_id: OnceLock<FileId>,
}

impl DirectoryIdentity {
    pub fn read(path: &Path) -> Result<DirectoryIdentity> {
        let directory_id = fs::metadata(path).map(get_file_id).with_path(path)?;
        Ok(DirectoryIdentity { path: path.to_owned(), directory_id, lock_id: OnceLock::new() })
    }

    pub(crate) fn get_path(&self) -> &Path {
        &self.path
    }

    /// Fails if the path names another directory by now, or has another lock file.
    pub fn verify_path(&self) -> Result<()> {
        let path = &self.path;
        let lock_id = read_file_id(&path.join(LOCK_FILE)).with_path(path)?;
        let is_same = read_file_id(path).with_path(path)? == Some(self.directory_id)
            && lock_id.is_none_or(|id| *self.lock_id.get_or_init(|| id) == id);
        is_same.then_some(()).ok_or_else(|| Error::DirectoryReplaced(path.to_owned()))
    }

    /// Pins the directory, and verifies it afterwards, so that the result is never another directory.
    pub fn pin_directory(&self) -> Result<PinnedDirectory> {
        let directory = PinnedDirectory::open(&self.path);
        self.verify_path()?;
        let directory = directory.with_path(&self.path)?;
        // An emptied directory has no working directory to resolve through, and the next run may start in it.
        let is_emptied = self.lock_id.get().is_some()
            && fs::read_dir(directory.get_path()).is_ok_and(|mut entries| entries.next().is_none());
        if is_emptied { Err(Error::DirectoryReplaced(self.path.clone())) } else { Ok(directory) }
    }

    /// Calls `write_files` with the pinned path of the directory. The path in its error becomes the original one.
    pub fn write_pinned<T>(&self, write_files: impl FnOnce(&Path) -> Result<T>) -> Result<T> {
        let directory = self.pin_directory()?;
        let root = directory.get_path();
        write_files(&root).or_else(|mut error| {
            self.verify_path()?;
            if let Error::File { path, .. } = &mut error
                && let Ok(name) = path.strip_prefix(&root)
            {
                *path = self.path.join(name);
            }
            Err(error)
        })
    }
}
