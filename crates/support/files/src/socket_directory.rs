//! A directory for Unix sockets that only its owner can enter.

use std::fs::{self, DirBuilder, File};
use std::io::{self, ErrorKind};
use std::os::fd::AsRawFd;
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
}
