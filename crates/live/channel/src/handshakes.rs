//! Bounds the connections of a service whose peers have not yet proved that they have the key.

use std::collections::HashMap;
use std::net::{IpAddr, Shutdown, TcpStream};
use std::sync::Arc;

use parking_lot::{Condvar, Mutex};

/// A further connection replaces one of these, so no number of idle connections keeps a peer out.
pub const MAX_HANDSHAKE_COUNT: usize = 128;

#[derive(Default)]
pub(crate) struct Handshakes {
    /// Each with its source address, oldest first.
    sockets: Mutex<Vec<(IpAddr, Arc<TcpStream>)>>,
    removal: Condvar,
}

/// Its connection can be evicted until it is dropped.
pub(crate) struct HandshakePermit {
    handshakes: Arc<Handshakes>,
    socket: Arc<TcpStream>,
}

impl Handshakes {
    /// At the limit, it first closes the oldest connection of the address that has the most, and waits for its end.
    pub fn admit_connection(self: &Arc<Self>, source: IpAddr, socket: Arc<TcpStream>) -> HandshakePermit {
        let mut sockets = self.sockets.lock();
        if sockets.len() >= MAX_HANDSHAKE_COUNT {
            let mut counts = HashMap::<_, usize>::new();
            sockets.iter().for_each(|&(address, _)| *counts.entry(address).or_default() += 1);
            let (_, evicted) =
                sockets.iter().rev().max_by_key(|(address, _)| counts[address]).expect("the list is full");
            // It fails only for a connection that has already ended.
            let _ = evicted.shutdown(Shutdown::Both);
            self.removal.wait_while(&mut sockets, |sockets| sockets.len() >= MAX_HANDSHAKE_COUNT);
        }
        sockets.push((source, socket.clone()));
        HandshakePermit { handshakes: self.clone(), socket }
    }
}

impl Drop for HandshakePermit {
    fn drop(&mut self) {
        self.handshakes.sockets.lock().retain(|(_, socket)| !Arc::ptr_eq(socket, &self.socket));
        self.handshakes.removal.notify_one();
    }
}
