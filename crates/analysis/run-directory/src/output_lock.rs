//! The lock of a directory to which a command writes its results.

use crate::directory::lock_directory;
use crate::directory_identity::DirectoryIdentity;
use crate::error::{Error, Result, WithPath};
use slotsim_files::{LOCK_FILE, PROBE_DIRECTORY_NAME, WORKING_DIRECTORY_NAME};
use std::{fs, path::Path};

/// Excludes other commands, and gives the directory the working directory through which
/// [`DirectoryIdentity::pin_directory`] resolves. A pinned write therefore also fails once the directory was emptied.
#[derive(Debug)]
pub struct OutputLock {
    identity: DirectoryIdentity,
    file: fs::File,
}

impl OutputLock {
    pub fn acquire(directory: &Path) -> Result<OutputLock> {
        OutputLock::acquire_with(directory, lock_directory)
    }

    /// Like [`OutputLock::acquire`], for a directory to which several commands write at once.
    pub fn acquire_shared(directory: &Path) -> Result<OutputLock> {
        OutputLock::acquire_with(directory, |directory| {
            let path = directory.join(LOCK_FILE);
            // NFS needs read access for a shared lock, and write access for an exclusive one.
            let file = fs::File::options().read(true).append(true).create(true).open(&path).with_path(&path)?;
            file.lock_shared().map(|()| file).map_err(|cause| Error::Lock { path, cause })
        })
    }

    pub fn get_identity(&self) -> &DirectoryIdentity {
        &self.identity
    }

    fn acquire_with(directory: &Path, lock_directory: fn(&Path) -> Result<fs::File>) -> Result<OutputLock> {
        // The live engine changes the current directory before the lock is dropped.
        let identity = DirectoryIdentity::read(&std::path::absolute(directory).with_path(directory)?)?;
        let file = lock_directory(directory)?;
        // The lock file distinguishes a run's files from the user's, so it must be durable first.
        file.sync_all().with_path(directory)?;
        identity.write_pinned(|root| {
            let path = root.join(WORKING_DIRECTORY_NAME).join(PROBE_DIRECTORY_NAME);
            fs::create_dir_all(&path).with_path(&path)
        })?;
        Ok(OutputLock { identity, file })
    }
}

impl Drop for OutputLock {
    fn drop(&mut self) {
        // A live run keeps a file in the working directory, which then stays. So it does while another command shares the lock.
        if self.file.try_lock().is_ok() && self.identity.verify_path().is_ok() {
            let path = self.identity.get_path().join(WORKING_DIRECTORY_NAME);
            _ = fs::remove_dir(path.join(PROBE_DIRECTORY_NAME)).and_then(|()| fs::remove_dir(&path));
        }
    }
}
