//! Opens and replaces the connection of a session.
//!
//! After the TLS handshake, the dialer sends its own identity and the one that it expects of the acceptor. The acceptor
//! refuses a connection by closing it.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, ensure};
use borsh::BorshSerialize;
use tokio::io::{AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::TcpStream;
use tokio::sync::mpsc::UnboundedReceiver;
use tokio::time::{sleep, timeout};
use tokio_rustls::{TlsAcceptor, TlsConnector};

use super::session::Session;
use super::transfer::{BUFFER_BYTES, SILENCE_TIMEOUT, Stream, Transport};
use crate::ServiceKey;
use crate::greeting::MESH_GREETING;
use crate::tls::{build_client_config, build_server_config};

/// Linux repeats a SYN after one second, so this timeout sends one about every second during a partition.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(2);
const RETRY_INTERVAL: Duration = Duration::from_millis(100);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize)]
pub(super) struct Identity {
    pub host_index: usize,
    pub process_id: u64,
}

impl From<&Session> for Identity {
    fn from(session: &Session) -> Identity {
        Identity { host_index: session.peer_index, process_id: session.peer.process_id }
    }
}

pub(super) struct Endpoint {
    identity: Identity,
    connector: TlsConnector,
    acceptor: TlsAcceptor,
}

impl Endpoint {
    pub fn new(key: ServiceKey, identity: Identity) -> Endpoint {
        Endpoint { identity, connector: build_client_config(key).into(), acceptor: build_server_config(key).into() }
    }

    /// Keeps `session` connected until the task is aborted. Every failure has the same remedy, a new connection.
    pub async fn run_session(
        self: Arc<Self>,
        transport: Arc<Transport>,
        session: Arc<Session>,
        mut accepted_streams: UnboundedReceiver<Stream>,
    ) {
        if self.identity.host_index < session.peer_index {
            loop {
                if let Ok(stream) = self.dial_peer(&session).await {
                    let _ = transport.transfer_frames(&session, stream).await;
                }
                sleep(RETRY_INTERVAL).await;
            }
        }
        let mut next_stream = accepted_streams.recv().await;
        while let Some(stream) = next_stream {
            next_stream = tokio::select! {
                _ = transport.transfer_frames(&session, stream) => accepted_streams.recv().await,
                replacement = accepted_streams.recv() => replacement,
            };
        }
    }

    async fn dial_peer(&self, session: &Session) -> Result<Stream> {
        let address = session.peer.address;
        let mut socket = prepare_socket(timeout(CONNECT_TIMEOUT, TcpStream::connect(address)).await??)?;
        let handshake = async {
            socket.write_all(&MESH_GREETING).await?;
            let mut stream = self.connector.connect(address.ip().into(), socket).await?;
            stream.write_all(&borsh::to_vec(&(self.identity, Identity::from(session)))?).await?;
            Ok(stream.into())
        };
        timeout(SILENCE_TIMEOUT, handshake).await?
    }

    /// Returns the dialer's identity and the stream. `socket` is nonblocking.
    pub async fn accept_stream(&self, socket: std::net::TcpStream) -> Result<(Identity, Stream)> {
        let handshake = async {
            let mut stream = self.acceptor.accept(prepare_socket(TcpStream::from_std(socket)?)?).await?.into();
            let (dialer, acceptor) = (read_identity(&mut stream).await?, read_identity(&mut stream).await?);
            ensure!(acceptor == self.identity, "{dialer:?} dialled {acceptor:?}, but this is {:?}", self.identity);
            Ok((dialer, stream))
        };
        timeout(SILENCE_TIMEOUT, handshake).await?
    }
}

async fn read_identity(stream: &mut Stream) -> Result<Identity> {
    Ok(Identity { host_index: stream.read_u64_le().await?.try_into()?, process_id: stream.read_u64_le().await? })
}

fn prepare_socket(socket: TcpStream) -> Result<BufReader<TcpStream>> {
    socket.set_nodelay(true)?;
    // The next connection repeats whatever a closed one has not delivered, so the kernel need not.
    socket.set_zero_linger()?;
    // Without a buffer, rustls makes a system call for every TLS record.
    Ok(BufReader::with_capacity(BUFFER_BYTES, socket))
}
