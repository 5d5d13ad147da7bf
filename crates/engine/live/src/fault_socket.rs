//! The Unix socket through which `slotsim fault` reaches the coordinator of a run.
//!
//! The socket is in a directory that only its owner can enter. One connection carries one JSON request and one JSON
//! response.

use std::fs::{self, DirBuilder, File};
use std::io::{ErrorKind, Read};
use std::net::Shutdown;
use std::os::fd::AsRawFd;
use std::os::unix::fs::DirBuilderExt;
use std::os::unix::net::{UnixListener, UnixStream};
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, anyhow};
use serde::Serialize;
use serde::de::DeserializeOwned;

const MAX_MESSAGE_BYTES: u64 = 1 << 20;
const TIMEOUT: Duration = Duration::from_secs(10);

/// Returns a path to the socket that fits the 108 bytes of `sockaddr_un`, however long the directory's path is.
fn get_short_path(directory: &File) -> PathBuf {
    format!("/proc/self/fd/{}/fault.sock", directory.as_raw_fd()).into()
}

fn write_message(stream: &UnixStream, message: &impl Serialize) -> Result<()> {
    stream.set_write_timeout(Some(TIMEOUT))?;
    serde_json::to_writer(stream, message)?;
    Ok(stream.shutdown(Shutdown::Write)?)
}

fn read_message<T: DeserializeOwned>(stream: &UnixStream) -> Result<T> {
    stream.set_read_timeout(Some(TIMEOUT))?;
    let mut bytes = Vec::new();
    stream.take(MAX_MESSAGE_BYTES).read_to_end(&mut bytes)?;
    Ok(serde_json::from_slice(&bytes)?)
}

/// Listens in `directory`, and passes each request to `handle_request` on a new thread that ends with the process.
pub fn serve_requests<T: DeserializeOwned>(
    directory: &Path,
    handle_request: impl Fn(T) -> Result<String> + Send + 'static,
) -> Result<()> {
    match fs::remove_dir_all(directory) {
        Err(error) if error.kind() != ErrorKind::NotFound => return Err(error.into()),
        _ => DirBuilder::new().mode(0o700).create(directory)?,
    }
    let listener = UnixListener::bind(get_short_path(&File::open(directory)?))
        .with_context(|| format!("cannot create a socket in {}", directory.display()))?;
    std::thread::spawn(move || {
        for stream in listener.incoming().flatten() {
            let response = read_message(&stream).and_then(&handle_request).map_err(|error| format!("{error:#}"));
            // A client that has disconnected needs no response.
            let _ = write_message(&stream, &response);
        }
    });
    Ok(())
}

/// Sends `request` to the process that listens in `directory`, and returns its response.
pub fn send_request(directory: &Path, request: &impl Serialize) -> Result<String> {
    let stream = File::open(directory)
        .and_then(|directory| UnixStream::connect(get_short_path(&directory)))
        .with_context(|| format!("no live cluster is listening in {}", directory.display()))?;
    write_message(&stream, request)?;
    read_message::<Result<String, String>>(&stream)?.map_err(|message| anyhow!(message))
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::PermissionsExt;

    use super::*;

    #[test]
    fn serves_owner_only_socket_in_directory_with_long_path() {
        let root = tempfile::tempdir().unwrap();
        let directory = root.path().join("x".repeat(200));
        serve_requests(&directory, |value: u32| Ok(format!("{}", value + 1))).unwrap();
        assert_eq!(fs::metadata(&directory).unwrap().permissions().mode() & 0o777, 0o700);
        assert!(send_request(&directory, &"text").unwrap_err().to_string().contains("expected u32"));
        assert_eq!(send_request(&directory, &41).unwrap(), "42");
    }
}
