//! The listener of a service port.

use std::io::Read;
use std::net::{TcpListener, TcpStream};
use std::sync::Arc;
use std::thread;
use std::time::Duration;

use anyhow::{Result, bail};
use borsh::BorshDeserialize;

use crate::greeting::{Greeting, MESH_GREETING, REQUEST_GREETING};
use crate::handshakes::{Handshakes, MAX_HANDSHAKE_COUNT};
use crate::requests::{answer_requests, configure_socket};
use crate::tls::build_server_config;
use crate::{Mesh, ServiceKey};

/// Further connections to a service are closed at once.
const MAX_CONNECTION_COUNT: usize = 4096;
const ACCEPT_RETRY_INTERVAL: Duration = Duration::from_millis(10);

/// Answers requests until the process ends, on one thread for each connection, and passes mesh connections to `mesh`.
/// `handle_request` returns Borsh bytes.
pub fn serve_requests<T: BorshDeserialize>(
    listener: TcpListener,
    key: ServiceKey,
    mesh: Option<Arc<Mesh>>,
    handle_request: impl Fn(T) -> Result<Vec<u8>> + Send + Sync + 'static,
) {
    start_service(listener, key, None, mesh, handle_request);
}

/// Like [`serve_requests`], but refuses each request that names another host than `host_index`.
pub fn serve_host_requests<T: BorshDeserialize>(
    listener: TcpListener,
    key: ServiceKey,
    host_index: usize,
    mesh: Option<Arc<Mesh>>,
    handle_request: impl Fn(T) -> Result<Vec<u8>> + Send + Sync + 'static,
) {
    start_service(listener, key, Some(host_index), mesh, handle_request);
}

fn start_service<T: BorshDeserialize>(
    listener: TcpListener,
    key: ServiceKey,
    host_index: Option<usize>,
    mesh: Option<Arc<Mesh>>,
    handle_request: impl Fn(T) -> Result<Vec<u8>> + Send + Sync + 'static,
) {
    let config = build_server_config(key);
    let serve_connection = Arc::new(move |mut socket: &TcpStream, permit| {
        configure_socket(socket)?;
        let mut greeting = Greeting::default();
        socket.read_exact(&mut greeting)?;
        match (greeting, &mesh) {
            (REQUEST_GREETING, _) => answer_requests(socket, permit, config.clone(), host_index, &handle_request),
            (MESH_GREETING, Some(mesh)) => mesh.accept_connection(socket.try_clone()?, permit),
            _ => bail!("unexpected greeting {greeting:?}"),
        }
    });
    thread::spawn(move || {
        let handshakes = Arc::<Handshakes>::default();
        loop {
            let Ok((socket, source)) = listener.accept() else {
                thread::sleep(ACCEPT_RETRY_INTERVAL);
                continue;
            };
            if Arc::strong_count(&serve_connection) <= MAX_CONNECTION_COUNT + MAX_HANDSHAKE_COUNT {
                let (serve_connection, socket) = (serve_connection.clone(), Arc::new(socket));
                let permit = handshakes.admit_connection(source.ip(), socket.clone());
                // A failure ends this connection alone, and its client connects again.
                let _ = thread::Builder::new().spawn(move || serve_connection(&socket, permit));
            }
        }
    });
}
