//! Bounds the connections of the live page, which use the descriptors of the run's own process.

use axum::serve::Listener;
use std::{collections::VecDeque, io, net::SocketAddr};
use tokio::{io::DuplexStream, net::TcpListener, task::JoinHandle};

const MAX_CONNECTIONS: usize = 32;
const PIPE_BYTES: usize = 65_536;

/// Closes its oldest connection to admit a new one, so idle connections cannot keep a viewer out. The server gets a pipe
/// to each socket, which stays with a task that can be aborted.
pub(crate) struct BoundedListener {
    listener: TcpListener,
    /// The oldest first.
    connections: VecDeque<JoinHandle<io::Result<(u64, u64)>>>,
}

impl BoundedListener {
    pub fn new(listener: TcpListener) -> BoundedListener {
        BoundedListener { listener, connections: VecDeque::new() }
    }
}

impl Listener for BoundedListener {
    type Io = DuplexStream;
    type Addr = SocketAddr;

    async fn accept(&mut self) -> (DuplexStream, SocketAddr) {
        let (mut socket, address) = Listener::accept(&mut self.listener).await;
        self.connections.retain(|connection| !connection.is_finished());
        if self.connections.len() == MAX_CONNECTIONS
            && let Some(oldest) = self.connections.pop_front()
        {
            oldest.abort();
            // Its socket is closed once the task has ended.
            let _ = oldest.await;
        }
        let (server_end, mut socket_end) = tokio::io::duplex(PIPE_BYTES);
        let copy = async move { tokio::io::copy_bidirectional(&mut socket, &mut socket_end).await };
        self.connections.push_back(tokio::spawn(copy));
        (server_end, address)
    }

    fn local_addr(&self) -> io::Result<SocketAddr> {
        self.listener.local_addr()
    }
}
