//! Blocking requests and responses. A message is a 32-bit length and a Borsh body. A request starts with the index of
//! the host that it is for, if it names one.

use std::fmt;
use std::io::{self, ErrorKind, Read, Write};
use std::net::{SocketAddr, TcpStream};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use borsh::{BorshDeserialize, BorshSerialize};
use rustls::{ClientConnection, ServerConfig, ServerConnection, StreamOwned};

use crate::ServiceKey;
use crate::greeting::{Greeting, REQUEST_GREETING};
use crate::handshakes::HandshakePermit;
use crate::tls::build_client_config;

pub const MAX_REQUEST_BYTES: usize = 64 << 20;
const MAX_RESPONSE_BYTES: usize = 1 << 30;
const CONNECT_TIMEOUT: Duration = Duration::from_secs(1);
/// The limit on each read and write of a client, and on those of a service until the handshake is complete.
const IO_TIMEOUT: Duration = Duration::from_secs(5);
const IDLE_TIMEOUT: Duration = Duration::from_secs(60);
/// [`Client::has_other_version`] tries the earlier protocol versions, and this many later ones.
const LATER_VERSION_COUNT: u8 = 8;

type ClientStream = StreamOwned<ClientConnection, TcpStream>;

/// The start of the error for a peer that accepts a connection and does not complete the handshake.
pub const HANDSHAKE_ERROR: &str =
    "the TLS handshake failed; the peer may be down, or of another run or slotsim version";

/// The error of a request that has reached the process of another host, which has not handled it.
#[derive(Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct HostMismatch {
    pub expected_index: usize,
    pub actual_index: usize,
}

impl fmt::Display for HostMismatch {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        write!(formatter, "the process at the address of host {} is host {}", self.expected_index, self.actual_index)
    }
}

impl std::error::Error for HostMismatch {}

/// The inner result is that of the service's handler.
type Response = Result<Result<Vec<u8>, String>, HostMismatch>;

/// A connection to a service that opens on demand, and again after a failure.
pub struct Client {
    address: SocketAddr,
    key: ServiceKey,
    host_index: Option<usize>,
    stream: Option<Box<ClientStream>>,
    response_timeout: Duration,
}

impl Client {
    /// Any service at `address` that has `key` answers the client.
    pub fn new(address: SocketAddr, key: ServiceKey) -> Client {
        Client { address, key, host_index: None, stream: None, response_timeout: IO_TIMEOUT }
    }

    /// Makes each request fail with [`HostMismatch`] if the service is that of another host than `host_index`.
    pub fn with_host_index(self, host_index: usize) -> Client {
        Client { host_index: Some(host_index), ..self }
    }

    /// For a request that takes its service long to answer.
    pub fn with_response_timeout(self, response_timeout: Duration) -> Client {
        Client { response_timeout, stream: None, ..self }
    }

    fn open_stream(&self, greeting: Greeting) -> Result<Box<ClientStream>> {
        let mut socket = TcpStream::connect_timeout(&self.address, CONNECT_TIMEOUT)?;
        configure_socket(&socket)?;
        socket.write_all(&greeting)?;
        let mut connection = ClientConnection::new(build_client_config(self.key), self.address.ip().into())?;
        connection.complete_io(&mut socket).context(HANDSHAKE_ERROR)?;
        socket.set_read_timeout(Some(self.response_timeout))?;
        Ok(Box::new(StreamOwned::new(connection, socket)))
    }

    /// Returns whether a request has failed with `error` because the service, which has the key, has another protocol version.
    /// A service closes a connection of another version without an answer, so this tries the handshake of each.
    pub fn has_other_version(&self, error: &anyhow::Error) -> bool {
        let is_closed = |error: &anyhow::Error| {
            let kind = error.downcast_ref().map(io::Error::kind);
            matches!(kind, Some(ErrorKind::UnexpectedEof | ErrorKind::ConnectionReset | ErrorKind::BrokenPipe))
        };
        let [magic @ .., own_version] = REQUEST_GREETING;
        let try_version = |version| {
            let mut greeting = [version; 8];
            greeting[..magic.len()].copy_from_slice(&magic);
            self.open_stream(greeting)
        };
        let versions = (1..=own_version + LATER_VERSION_COUNT).filter(|&version| version != own_version);
        is_closed(error)
            && versions.map(try_version).find(|it| !it.as_ref().is_err_and(is_closed)).is_some_and(|it| it.is_ok())
    }

    pub fn send_request<T: BorshDeserialize>(&mut self, request: &impl BorshSerialize) -> Result<T> {
        let mut stream = self.stream.take().map_or_else(|| self.open_stream(REQUEST_GREETING), Ok)?;
        send_message(&mut stream, &(self.host_index, request), MAX_REQUEST_BYTES)?;
        let response: Response = receive_message(&mut stream, MAX_RESPONSE_BYTES)?;
        self.stream = Some(stream);
        Ok(borsh::from_slice(&response?.map_err(|message| anyhow!(message))?)?)
    }
}

pub(crate) fn configure_socket(socket: &TcpStream) -> std::io::Result<()> {
    socket.set_nodelay(true)?;
    socket.set_read_timeout(Some(IO_TIMEOUT))?;
    socket.set_write_timeout(Some(IO_TIMEOUT))
}

/// Answers the requests on `socket`, whose greeting has been read, until the connection fails.
pub(crate) fn answer_requests<T: BorshDeserialize>(
    mut socket: &TcpStream,
    permit: HandshakePermit,
    config: Arc<ServerConfig>,
    host_index: Option<usize>,
    handle_request: &impl Fn(T) -> Result<Vec<u8>>,
) -> Result<()> {
    let mut connection = ServerConnection::new(config)?;
    connection.complete_io(&mut socket)?;
    ensure!(!connection.is_handshaking(), "the TLS handshake has timed out");
    drop(permit);
    socket.set_read_timeout(Some(IDLE_TIMEOUT))?;
    let mut stream = StreamOwned::new(connection, socket);
    loop {
        let (expected_index, request): (Option<usize>, T) = receive_message(&mut stream, MAX_REQUEST_BYTES)?;
        let response: Response = match expected_index.zip(host_index).filter(|(expected, actual)| expected != actual) {
            Some((expected_index, actual_index)) => Err(HostMismatch { expected_index, actual_index }),
            None => Ok(handle_request(request).map_err(|error| format!("{error:#}"))),
        };
        send_message(&mut stream, &response, MAX_RESPONSE_BYTES)?;
    }
}

fn check_length(length: usize, max_bytes: usize) -> Result<()> {
    ensure!(length <= max_bytes, "a message of {length} bytes exceeds the limit of {max_bytes}");
    Ok(())
}

fn send_message(stream: &mut impl Write, message: &impl BorshSerialize, max_bytes: usize) -> Result<()> {
    let length = borsh::object_length(message)?;
    check_length(length, max_bytes)?;
    stream.write_all(&borsh::to_vec(&(length as u32, message))?)?;
    Ok(stream.flush()?)
}

fn receive_message<T: BorshDeserialize>(stream: &mut impl Read, max_bytes: usize) -> Result<T> {
    let mut length = [0; 4];
    stream.read_exact(&mut length).context("the peer did not answer; it may be down")?;
    let length = u32::from_le_bytes(length) as usize;
    check_length(length, max_bytes)?;
    let mut body = vec![0; length];
    stream.read_exact(&mut body)?;
    Ok(borsh::from_slice(&body)?)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn rejects_oversized_message_at_both_ends() {
        let expected_error = "a message of 8 bytes exceeds the limit of 7";
        let mut bytes = Vec::new();
        assert_eq!(send_message(&mut bytes, &5u64, 7).unwrap_err().to_string(), expected_error);
        send_message(&mut bytes, &5u64, 8).unwrap();
        assert_eq!(receive_message::<u64>(&mut &bytes[..], 7).unwrap_err().to_string(), expected_error);
        assert_eq!(receive_message::<u64>(&mut &bytes[..], 8).unwrap(), 5);
    }
}
