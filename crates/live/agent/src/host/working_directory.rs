//! One of several hosts reaches its files through its working directory, so it never writes to another run that takes their path.

use std::env::set_current_dir;
use std::fs::{File, TryLockError};
use std::io::{self, ErrorKind};
use std::path::Path;

use anyhow::{Context, Result};
use parking_lot::Mutex;
use slotsim_control::layout::Layout;
use slotsim_files::sync_parent_directory;
use slotsim_results::{DirectoryIdentity, Error};

use super::directory::create_root_directory;

/// The working directory while the host's own is absent. It has no file of a run, and none can be created in it.
const PLACEHOLDER_DIRECTORY: &str = "/proc";

struct Binding {
    identity: DirectoryIdentity,
    /// It is on the directory itself, because emptying that unlinks a lock file.
    _lock: File,
}

pub struct WorkingDirectory {
    /// Its paths resolve through the working directory.
    pub layout: Layout,
    /// While it is `None`, the working directory follows the path, at which the host's data may yet be mounted.
    binding: Mutex<Option<Binding>>,
}

impl WorkingDirectory {
    /// Enters the directory at `path`, which need not exist yet.
    pub fn enter_host_directory(path: &Path) -> Result<WorkingDirectory> {
        let layout = Layout::new_uncreated(path)?.into_cwd_layout();
        let directory = WorkingDirectory { layout, binding: Mutex::default() };
        directory.track_path().map(|()| directory)
    }

    /// Enters the directory that has the path now. Once the process is bound, it fails if that is another one.
    pub fn track_path(&self) -> Result<()> {
        let (binding, path) = (self.binding.lock(), self.layout.get_absolute_root());
        if let Some(binding) = &*binding {
            return Ok(binding.identity.verify_path()?);
        }
        let result = match set_current_dir(path) {
            Err(error) if error.kind() == ErrorKind::NotFound => set_current_dir(PLACEHOLDER_DIRECTORY),
            result => result,
        };
        result.with_context(|| format!("cannot access {}", path.display()))
    }

    /// Fails if another process is bound to the directory at the path.
    pub fn ensure_unused(&self) -> Result<()> {
        let path = self.layout.get_absolute_root();
        match File::open(path) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
            result => lock_directory_inode(result, path, File::try_lock_shared).map(drop),
        }
    }

    /// Creates the directory if it is absent, and binds the process to it. It must precede the first write to `layout`.
    pub fn bind_process(&self) -> Result<()> {
        let (mut binding, path) = (self.binding.lock(), self.layout.get_absolute_root());
        if binding.is_none() {
            let new_directories = Vec::from_iter(path.ancestors().take_while(|path| !path.exists()));
            create_root_directory(path)?;
            (new_directories.into_iter().try_for_each(sync_parent_directory))
                .and_then(|()| set_current_dir(path))
                .with_context(|| format!("cannot create {}", path.display()))?;
            let lock = lock_directory_inode(File::open("."), path, File::try_lock)?;
            *binding = Some(Binding { identity: DirectoryIdentity::read(path)?, _lock: lock });
        }
        Ok(())
    }
}

fn lock_directory_inode(
    directory: io::Result<File>,
    path: &Path,
    try_lock: fn(&File) -> Result<(), TryLockError>,
) -> Result<File> {
    let directory = directory.with_context(|| format!("cannot open {}", path.display()))?;
    match try_lock(&directory) {
        Ok(()) => Ok(directory),
        Err(TryLockError::WouldBlock) => Err(Error::InUse(path.into()).into()),
        Err(TryLockError::Error(cause)) => Err(Error::Lock { path: path.into(), cause }.into()),
    }
}

#[cfg(test)]
mod tests {
    use std::fs;

    use slotsim_control::layout::{create_directory, get_host_root};
    use slotsim_types::Config;

    use super::*;
    use crate::host::directory::lock_directory;

    /// The threads of a process share one working directory.
    static CWD_LOCK: Mutex<()> = Mutex::new(());

    fn empty_directory(path: &Path) {
        fs::read_dir(path).unwrap().for_each(|entry| fs::remove_dir_all(entry.unwrap().path()).unwrap());
    }

    /// Returns the number of files that a write to `layout` creates in a new directory of host 0 in `root`.
    fn count_foreign_writes(layout: &Layout, root: &Path) -> usize {
        let other_directory = root.join("hosts/0");
        fs::create_dir_all(&other_directory).unwrap();
        _ = create_directory(&layout.get_host_directory(0));
        _ = layout.record_completion(&Config::new_uniform(4, 1), 0);
        fs::read_dir(other_directory).unwrap().count()
    }

    #[test]
    fn host_writes_no_file_to_a_directory_that_has_replaced_its_own() {
        for is_renamed in [true, false] {
            let (_guard, parent) = (CWD_LOCK.lock(), tempfile::tempdir().unwrap());
            let root = get_host_root(parent.path(), 0);
            let directory = WorkingDirectory::enter_host_directory(&root).unwrap();
            directory.bind_process().unwrap();
            let _lock = lock_directory(&directory.layout, 0).unwrap();
            match is_renamed {
                true => fs::rename(&root, parent.path().join("moved")).unwrap(),
                false => fs::remove_dir_all(&root).unwrap(),
            }
            fs::create_dir(&root).unwrap();
            assert!(directory.track_path().unwrap_err().to_string().contains("was moved, deleted or replaced"));
            let file_count = count_foreign_writes(&directory.layout, &root);
            assert_eq!(file_count, 0, "the host has written to the directory of another run");
        }
    }

    #[test]
    fn host_finds_the_data_that_appears_at_its_path_before_its_first_write() {
        let (_guard, parent) = (CWD_LOCK.lock(), tempfile::tempdir().unwrap());
        let root = get_host_root(&parent.path().join("disk"), 0);
        let directory = WorkingDirectory::enter_host_directory(&root).unwrap();
        assert!(!directory.layout.get_genesis_path().exists() && !parent.path().join("disk").exists());
        for name in ["old", "latest"] {
            fs::create_dir_all(&root).and_then(|()| fs::write(root.join("genesis.json"), name)).unwrap();
            directory.track_path().unwrap();
            assert_eq!(fs::read_to_string(directory.layout.get_genesis_path()).unwrap(), name);
            fs::rename(&root, parent.path().join(name)).unwrap();
        }
    }

    #[test]
    fn emptied_directory_of_a_running_host_takes_no_other_host() {
        let (_guard, root) = (CWD_LOCK.lock(), tempfile::tempdir().unwrap());
        let [first, second] = [(); 2].map(|()| WorkingDirectory::enter_host_directory(root.path()).unwrap());
        second.ensure_unused().unwrap();
        first.bind_process().unwrap();
        let _lock = lock_directory(&first.layout, 0).unwrap();
        empty_directory(root.path());
        for result in [second.ensure_unused(), second.bind_process()] {
            assert!(matches!(result.unwrap_err().downcast_ref(), Some(Error::InUse(_))));
        }
    }

    #[test]
    fn run_on_one_machine_writes_no_file_to_its_emptied_directory() {
        let (_guard, root) = (CWD_LOCK.lock(), tempfile::tempdir().unwrap());
        let layout = Layout::enter_root(root.path()).unwrap();
        assert_eq!(count_foreign_writes(&layout, root.path()), 1);
        empty_directory(root.path());
        assert_eq!(count_foreign_writes(&layout, root.path()), 0, "the run has written to its emptied directory");

        let error = layout.expand_error(create_directory(&layout.get_nodes_directory()).unwrap_err());
        let expected = format!("cannot create {}/nodes: ", root.path().canonicalize().unwrap().display());
        assert!(error.to_string().starts_with(&expected), "{error}");
    }
}
