//! A worker's connection to its pool.

use std::io::{self, ErrorKind};
use std::net::SocketAddr;
use std::thread;
use std::time::Duration;

use anyhow::{Context, Result, anyhow};
use borsh::BorshDeserialize;
use serde::{Deserialize, Serialize};
use slotsim_channel::{Client, ServiceKey};

use crate::messages::{AttemptId, AttemptStatus, Request, ResultChunk};

pub(crate) const CHUNK_BYTES: usize = 8 << 20;
/// The pool verifies and stores a result before it answers.
const TRANSFER_TIMEOUT: Duration = Duration::from_secs(60);
const RETRY_INTERVAL: Duration = Duration::from_millis(200);

/// All that a worker needs to join a pool. It contains a secret.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Credentials {
    /// The pool's port on each network through which workers may reach it.
    pub addresses: Vec<SocketAddr>,
    pub key: ServiceKey,
}

pub struct Connection {
    /// One for each address. The first is in use.
    clients: Vec<Client>,
}

impl Connection {
    pub(crate) fn new(credentials: &Credentials) -> Connection {
        Connection { clients: credentials.addresses.iter().map(|&it| Client::new(it, credentials.key)).collect() }
    }

    pub(crate) fn for_transfers(credentials: &Credentials) -> Connection {
        let clients = Connection::new(credentials).clients.into_iter();
        Connection { clients: clients.map(|client| client.with_response_timeout(TRANSFER_TIMEOUT)).collect() }
    }

    /// Tries each address once. The outer error is that of the transport, and the inner one that of the pool.
    pub(crate) fn try_request<T: BorshDeserialize>(&mut self, request: &Request) -> Result<Result<T, String>> {
        let mut first_error = None;
        for _ in 0..self.clients.len() {
            match self.clients[0].send_request(request) {
                Ok(response) => return Ok(response),
                Err(error) => first_error.get_or_insert(error),
            };
            self.clients.rotate_left(1);
        }
        Err(first_error.context("the pool has no address")?)
    }

    /// Repeats `request` until the pool answers. The worker ends the caller's process if the pool is gone.
    fn send_request<T: BorshDeserialize>(&mut self, request: &Request) -> Result<T> {
        loop {
            match self.try_request(request) {
                Ok(response) => return response.map_err(|message| anyhow!(message)),
                Err(_) => thread::sleep(RETRY_INTERVAL),
            }
        }
    }

    /// Returns what the pool's [`Job::read_input`](crate::Job::read_input) returns for `name`.
    pub fn read_input(&mut self, name: &str) -> Result<Vec<u8>> {
        self.send_request(&Request::ReadInput(name.into())).with_context(|| format!("cannot fetch the input `{name}`"))
    }

    pub(crate) fn write_result(
        &mut self,
        attempt: AttemptId,
        result: &[u8],
        read_status: impl Fn() -> AttemptStatus,
    ) -> Result<()> {
        for offset in (0..=result.len()).step_by(CHUNK_BYTES) {
            let bytes = result[offset..result.len().min(offset + CHUNK_BYTES)].to_vec();
            let final_status = (bytes.len() < CHUNK_BYTES).then(&read_status);
            self.send_request::<()>(&Request::WriteResult(ResultChunk { attempt, offset, bytes, final_status }))?;
        }
        Ok(())
    }
}

/// Returns whether the pool's machine has answered that no process listens on the port.
pub(crate) fn is_refused(error: &anyhow::Error) -> bool {
    error.downcast_ref().map(io::Error::kind) == Some(ErrorKind::ConnectionRefused)
}
