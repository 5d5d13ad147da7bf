//! A directory for Unix sockets that only its owner can enter.

use rustix::fs::{Mode, OFlags};
use std::fs::{self, DirBuilder, File};
use std::io::{self, ErrorKind};
use std::os::fd::{AsRawFd, IntoRawFd};
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};

#[derive(Debug)]
pub struct SocketDirectory(File);

impl SocketDirectory {
    /// Replaces the directory at `path` by an empty one.
    pub fn create(path: &Path) -> io::Result<SocketDirectory> {
        match fs::remove_dir_all(path) {
            Err(error) if error.kind() != ErrorKind::NotFound => return Err(error),
            _ => DirBuilder::new().mode(0o700).create(path)?,
        }
        SocketDirectory::open(path)
    }

    pub fn open(path: &Path) -> io::Result<SocketDirectory> {
        File::open(path).map(SocketDirectory)
    }

    /// Returns a Linux path that fits the 108 bytes of `sockaddr_un`. It is valid until `self` is dropped.
    pub fn get_socket_path(&self, name: &str) -> PathBuf {
        format!("/proc/self/fd/{}/{name}", self.0.as_raw_fd()).into()
    }

    /// Binds a socket that has no entry in the directory, because backup tools fail on those. A descriptor keeps it reachable
    /// until this process ends, and the regular file `name` holds the path of that descriptor.
    pub fn bind_unlinked<T>(&self, name: &str, bind: impl FnOnce(PathBuf) -> io::Result<T>) -> io::Result<T> {
        let path = self.get_socket_path(name);
        let socket = bind(path.clone())?;
        let descriptor = rustix::fs::open(&path, OFlags::PATH | OFlags::CLOEXEC, Mode::empty())?;
        fs::remove_file(&path)?;
        fs::write(path, format!("/proc/{}/fd/{}", std::process::id(), descriptor.into_raw_fd())).map(|()| socket)
    }

    /// Returns the path at which the same user reaches a socket of [`SocketDirectory::bind_unlinked`].
    pub fn read_unlinked_path(&self, name: &str) -> io::Result<PathBuf> {
        fs::read_to_string(self.get_socket_path(name)).map(PathBuf::from)
    }
}
