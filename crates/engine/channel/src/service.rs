//! The listener of a service port.

use std::io::Read;
use std::net::{TcpListener, TcpStream};
use std::sync::Arc;
use std::thread;

use anyhow::{Result, bail};
use borsh::BorshDeserialize;

use crate::requests::{answer_requests, configure_socket};
use crate::tls::build_server_config;
use crate::{Greeting, MESH_GREETING, Mesh, REQUEST_GREETING, ServiceKey};

/// Further connections to a service are closed at once.
const MAX_CONNECTION_COUNT: usize = 4096;

/// Answers requests until the process ends, on one thread for each connection, and passes mesh connections to `mesh`.
/// `handle_request` returns Borsh bytes.
pub fn serve_requests<T: BorshDeserialize>(
    listener: TcpListener,
    key: ServiceKey,
    mesh: Option<Arc<Mesh>>,
    handle_request: impl Fn(T) -> Result<Vec<u8>> + Send + Sync + 'static,
) {
    let config = build_server_config(key);
    let serve_connection = Arc::new(move |mut socket: TcpStream| {
        configure_socket(&socket)?;
        let mut greeting = Greeting::default();
        socket.read_exact(&mut greeting)?;
        match (greeting, &mesh) {
            (REQUEST_GREETING, _) => answer_requests(socket, config.clone(), &handle_request),
            (MESH_GREETING, Some(mesh)) => mesh.accept_connection(socket),
            _ => bail!("unexpected greeting {greeting:?}"),
        }
    });
    thread::spawn(move || {
        for socket in listener.incoming().flatten() {
            if Arc::strong_count(&serve_connection) <= MAX_CONNECTION_COUNT {
                let serve_connection = serve_connection.clone();
                // A failure ends this connection alone, and its client connects again.
                let _ = thread::Builder::new().spawn(move || serve_connection(socket));
            }
        }
    });
}
