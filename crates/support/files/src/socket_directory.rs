//! A directory for Unix sockets that only its owner can enter.

use rustix::fs::{Mode, OFlags};
use std::fs::{self, DirBuilder, File};
use std::io::{self, ErrorKind};
use std::os::fd::{AsRawFd, IntoRawFd};
use std::os::unix::fs::{DirBuilderExt, MetadataExt};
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
    /// until this process ends. The regular file `name` holds the path of that descriptor, and of one for the directory.
    pub fn bind_unlinked<T>(&self, name: &str, bind: impl FnOnce(PathBuf) -> io::Result<T>) -> io::Result<T> {
        let path = self.get_socket_path(name);
        let socket = bind(path.clone())?;
        let descriptor = rustix::fs::open(&path, OFlags::PATH | OFlags::CLOEXEC, Mode::empty())?;
        fs::remove_file(&path)?;
        let descriptors = [descriptor.into_raw_fd(), self.0.try_clone()?.into_raw_fd()];
        let paths = descriptors.map(|descriptor| format!("/proc/{}/fd/{descriptor}", std::process::id()));
        fs::write(path, paths.join("\n")).map(|()| socket)
    }

    /// Returns the path at which the same user reaches a socket of [`SocketDirectory::bind_unlinked`]. Fails if the
    /// process does not serve this directory, because that is a copy, or another run's process has reused the id.
    pub fn read_unlinked_path(&self, name: &str) -> io::Result<PathBuf> {
        let text = fs::read_to_string(self.get_socket_path(name))?;
        let (socket_path, directory_path) = text.split_once('\n').ok_or(ErrorKind::NotFound)?;
        let (served, expected) = (fs::metadata(directory_path)?, self.0.metadata()?);
        if (served.dev(), served.ino()) != (expected.dev(), expected.ino()) {
            return Err(io::Error::new(ErrorKind::NotFound, format!("{socket_path} serves another directory")));
        }
        Ok(socket_path.into())
    }
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use super::*;
    use std::os::unix::net::{UnixListener, UnixStream};

    #[test]
    fn socket_is_reachable_only_through_its_own_directory() {
        let root = tempfile::tempdir().unwrap();
        let [original, copy] =
            ["original", "copy"].map(|name| SocketDirectory::create(&root.path().join(name)).unwrap());
        let _listener = original.bind_unlinked("socket", UnixListener::bind).unwrap();
        fs::copy(original.get_socket_path("socket"), copy.get_socket_path("socket")).unwrap();
        UnixStream::connect(original.read_unlinked_path("socket").unwrap()).unwrap();
        let error = copy.read_unlinked_path("socket").unwrap_err();
        assert!(error.to_string().contains("serves another directory"), "{error}");
    }
}
