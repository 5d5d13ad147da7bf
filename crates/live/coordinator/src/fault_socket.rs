//! The Unix socket through which `slotsim fault` reaches the coordinator of a run.
//!
//! The socket is in a directory that only its owner can enter. One connection carries four lines of JSON:
//!
//! 1. The client's request.
//! 2. The server's offer to handle it now.
//! 3. The client's confirmation. A request without one has no effect, so until then the client may give up.
//! 4. The server's response, for which the client waits without a timeout.

use std::io::{BufRead, BufReader, ErrorKind, Read, Write};
use std::os::fd::AsRawFd;
use std::os::unix::net::{UnixListener, UnixStream};
use std::path::Path;
use std::sync::Arc;
use std::thread;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use nix::sys::socket::{Shutdown, shutdown};
use serde::Serialize;
use serde::de::DeserializeOwned;
use slotsim_files::SocketDirectory;

const SOCKET_NAME: &str = "fault.sock";
const MAX_MESSAGE_BYTES: usize = 1 << 20;
const TIMEOUT: Duration = Duration::from_secs(10);
const ACCEPT_RETRY_INTERVAL: Duration = Duration::from_millis(10);

fn connect_socket(directory: &Path) -> std::io::Result<UnixStream> {
    UnixStream::connect(SocketDirectory::open(directory)?.get_socket_path(SOCKET_NAME))
}

fn write_message(mut stream: &UnixStream, message: &impl Serialize) -> Result<()> {
    let line = serde_json::to_string(message)? + "\n";
    ensure!(
        line.len() <= MAX_MESSAGE_BYTES,
        "a message of {} bytes exceeds the limit of {MAX_MESSAGE_BYTES}",
        line.len()
    );
    stream.set_write_timeout(Some(TIMEOUT))?;
    Ok(stream.write_all(line.as_bytes())?)
}

/// The two ends take turns, so no byte follows the line.
fn read_message<T: DeserializeOwned>(stream: &UnixStream, timeout: Option<Duration>) -> Result<T> {
    stream.set_read_timeout(timeout)?;
    let mut line = String::new();
    let result = BufReader::new(stream.take(MAX_MESSAGE_BYTES as u64)).read_line(&mut line);
    ensure!(!result.as_ref().is_err_and(|error| error.kind() == ErrorKind::WouldBlock), "no answer within {TIMEOUT:?}");
    ensure!(result? > 0 && line.ends_with('\n'), "the connection was closed");
    Ok(serde_json::from_str(&line)?)
}

/// The context of an error after which a request may still take effect. Its client gets no response.
#[derive(Debug)]
pub struct UnknownOutcome;

impl std::fmt::Display for UnknownOutcome {
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        formatter.write_str("the outcome of the request is unknown")
    }
}

/// Dropping it closes the socket and ends its thread.
pub struct RequestServer(Arc<UnixListener>);

impl Drop for RequestServer {
    fn drop(&mut self) {
        // From now on `accept` fails with `EINVAL`.
        shutdown(self.0.as_raw_fd(), Shutdown::Both).expect("the listener is an open socket");
    }
}

/// Listens in `directory`, and passes each confirmed request to `handle_request` on a new thread, one at a time.
pub fn serve_requests<T: DeserializeOwned>(
    directory: &Path,
    handle_request: impl Fn(T) -> Result<String> + Send + 'static,
) -> Result<RequestServer> {
    let listener = UnixListener::bind(SocketDirectory::create(directory)?.get_socket_path(SOCKET_NAME))
        .with_context(|| format!("cannot create a socket in {}", directory.display()))?;
    let answer_request = move |stream: UnixStream| {
        let request: serde_json::Value = read_message(&stream, Some(TIMEOUT))?;
        write_message(&stream, &())?;
        read_message::<()>(&stream, Some(TIMEOUT))?;
        let response = serde_json::from_value(request).map_err(Into::into).and_then(&handle_request);
        if response.as_ref().is_err_and(|error| error.is::<UnknownOutcome>()) {
            return Ok(());
        }
        write_message(&stream, &response.map_err(|error| format!("{error:#}")))
    };
    let server = RequestServer(Arc::new(listener));
    let listener = server.0.clone();
    thread::spawn(move || {
        for connection in listener.incoming() {
            match connection {
                // A failure ends this connection alone, and its client reports it.
                Ok(stream) => _ = answer_request(stream),
                Err(error) if error.kind() == ErrorKind::InvalidInput => return,
                Err(_) => thread::sleep(ACCEPT_RETRY_INTERVAL),
            }
        }
    });
    Ok(server)
}

/// Sends `request` to the process that listens in `directory`. After an error the request has no effect.
///
/// Returns `None` if the connection has ended after the confirmation, so that the request may have been applied.
pub fn send_request(directory: &Path, request: &impl Serialize) -> Result<Option<String>> {
    let stream = connect_socket(directory)
        .with_context(|| format!("no live cluster is listening in {}", directory.display()))?;
    let offer: serde_json::Value = write_message(&stream, request)
        .and_then(|()| read_message(&stream, Some(TIMEOUT)))
        .context("the coordinator has not taken the command, which has no effect")?;
    ensure!(
        offer.is_null(),
        "the coordinator runs another release of slotsim, so the command has no effect; use its binary"
    );
    match write_message(&stream, &()).and_then(|()| read_message::<Result<String, String>>(&stream, None)) {
        Ok(response) => response.map(Some).map_err(anyhow::Error::msg),
        Err(_) => Ok(None),
    }
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::PermissionsExt;
    use std::sync::mpsc::{self, Receiver, RecvTimeoutError};

    use super::*;

    /// Starts a server that increments numbers, and returns it with the requests that it handles.
    fn start_server(directory: &Path) -> (RequestServer, Receiver<u32>) {
        let (sender, requests) = mpsc::channel();
        let handle_request = move |value| Ok(sender.send(value).map(|()| format!("{}", value + 1))?);
        (serve_requests(directory, handle_request).unwrap(), requests)
    }

    #[test]
    fn serves_owner_only_socket_in_directory_with_long_path() {
        let root = tempfile::tempdir().unwrap();
        let directory = root.path().join("x".repeat(200));
        let _server = start_server(&directory);
        assert_eq!(std::fs::metadata(&directory).unwrap().permissions().mode() & 0o777, 0o700);
        assert!(send_request(&directory, &"text").unwrap_err().to_string().contains("expected u32"));
        assert_eq!(send_request(&directory, &41).unwrap(), Some("42".into()));
    }

    #[test]
    fn request_of_a_client_that_has_given_up_has_no_effect() {
        let directory = tempfile::tempdir().unwrap();
        let (_server, requests) = start_server(directory.path());
        let stream = connect_socket(directory.path()).unwrap();
        write_message(&stream, &1).unwrap();
        drop(stream);
        send_request(directory.path(), &2).unwrap();
        assert_eq!(Vec::from_iter(requests.try_iter()), [2]);
    }

    #[test]
    fn request_with_an_unknown_outcome_is_not_reported_as_refused() {
        let directory = tempfile::tempdir().unwrap();
        let handle_request = |_: u32| Err(anyhow::anyhow!("no majority")).context(UnknownOutcome);
        let _server = serve_requests(directory.path(), handle_request).unwrap();
        assert_eq!(send_request(directory.path(), &1).unwrap(), None);
    }

    #[test]
    fn offer_of_an_earlier_release_is_not_confirmed() {
        let directory = tempfile::tempdir().unwrap();
        let socket_directory = SocketDirectory::create(directory.path()).unwrap();
        let listener = UnixListener::bind(socket_directory.get_socket_path(SOCKET_NAME)).unwrap();
        let server = thread::spawn(move || {
            let stream = listener.accept()?.0;
            read_message::<u32>(&stream, None)?;
            write_message(&stream, &0)?;
            read_message::<()>(&stream, None)
        });
        let error = send_request(directory.path(), &1).unwrap_err();
        assert!(error.to_string().contains("another release"), "{error:#}");
        assert_eq!(server.join().unwrap().unwrap_err().to_string(), "the connection was closed");
    }

    #[test]
    fn dropped_server_releases_its_socket_and_its_handler() {
        let directory = tempfile::tempdir().unwrap();
        let (server, requests) = start_server(directory.path());
        drop(server);
        assert!(send_request(directory.path(), &1).unwrap_err().to_string().contains("no live cluster is listening"));
        assert_eq!(requests.recv_timeout(Duration::from_secs(120)), Err(RecvTimeoutError::Disconnected));
    }
}
