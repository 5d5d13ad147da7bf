//! A loopback TCP proxy that injects network faults.

use std::io::{Read, Write};
use std::net::{Shutdown, SocketAddr, TcpListener, TcpStream};
use std::sync::Arc;
use std::thread;

use parking_lot::Mutex;

#[derive(Default)]
pub struct ProxyState {
    /// A connection is closed once it has carried this many bytes in one direction.
    pub max_connection_bytes: Option<usize>,
    /// Towards the server, and towards the client. A connection that lost bytes stays open and never delivers in that
    /// direction again, as if TCP's backoff were infinite.
    pub is_partitioned: [bool; 2],
    /// A larger read towards the server is lost as in a partition, like a packet above the MTU of the path.
    pub max_packet_bytes: Option<usize>,
    pub connection_count: usize,
    pub forwarded_bytes: Vec<u8>,
}

pub struct Proxy {
    pub address: SocketAddr,
    pub state: Arc<Mutex<ProxyState>>,
}

impl Proxy {
    pub fn start(server_address: SocketAddr) -> Proxy {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let proxy = Proxy { address: listener.local_addr().unwrap(), state: Arc::default() };
        let state = proxy.state.clone();
        thread::spawn(move || {
            for client in listener.incoming() {
                state.lock().connection_count += 1;
                let sockets = Arc::new([client.unwrap(), TcpStream::connect(server_address).unwrap()]);
                for direction in 0..2 {
                    let (sockets, state) = (sockets.clone(), state.clone());
                    thread::spawn(move || forward_bytes(&sockets, direction, &state));
                }
            }
        });
        proxy
    }
}

fn forward_bytes(sockets: &[TcpStream; 2], direction: usize, state: &Mutex<ProxyState>) {
    let max_bytes = state.lock().max_connection_bytes.unwrap_or(usize::MAX);
    let (mut source, mut destination) = ((&sockets[direction]).take(max_bytes as u64), &sockets[1 - direction]);
    destination.set_nodelay(true).unwrap();
    let (mut buffer, mut has_lost_bytes) = ([0; 1 << 16], false);
    while let Ok(byte_count @ 1..) = source.read(&mut buffer) {
        has_lost_bytes |= state.lock().is_partitioned[direction];
        has_lost_bytes |= direction == 0 && state.lock().max_packet_bytes.is_some_and(|limit| byte_count > limit);
        if !has_lost_bytes {
            state.lock().forwarded_bytes.extend(&buffer[..byte_count]);
            let _ = destination.write_all(&buffer[..byte_count]);
        }
    }
    if !has_lost_bytes {
        let _ = destination.shutdown(Shutdown::Write);
    }
}
