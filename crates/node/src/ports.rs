//! Allocation of the ports on which the nodes of one host listen.
//!
//! Ports come in blocks below the kernel's default ephemeral range, so an outgoing connection never takes the port of
//! a node that is down. A run owns a block while it holds a socket on the block's first port. The kernel releases that
//! socket when the process ends, however it ends.

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};
use std::net::{IpAddr, Ipv4Addr, SocketAddr, TcpListener, UdpSocket};
use std::ops::Range;

const PORT_RANGE: Range<u16> = 10_240..32_768;
const BLOCK_PORT_COUNT: u16 = 128;

/// Where a node listens.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, borsh::BorshSerialize, borsh::BorshDeserialize)]
pub struct NodeAddress {
    /// UDP and TCP, for other nodes.
    pub peer: SocketAddr,
    /// HTTP, for clients.
    pub api: SocketAddr,
}

/// Keeps other runs from allocating the same ports until it is dropped. It holds a descriptor for every 63 nodes.
#[derive(Debug)]
pub struct PortReservation {
    _guards: Vec<UdpSocket>,
    addresses: Vec<NodeAddress>,
}

impl PortReservation {
    /// Reserves free ports on `ip`, an address of this host, for `node_count` nodes.
    pub fn reserve(ip: IpAddr, node_count: usize) -> Result<PortReservation> {
        UdpSocket::bind((ip, 0)).with_context(|| format!("cannot listen on {ip}"))?;
        let (mut guards, mut free) = (Vec::new(), Vec::new());
        for first_port in PORT_RANGE.step_by(BLOCK_PORT_COUNT.into()) {
            if free.len() >= 2 * node_count {
                break;
            }
            let Ok(guard) = UdpSocket::bind((Ipv4Addr::LOCALHOST, first_port)) else { continue };
            guards.push(guard);
            let candidates = (first_port + 1..first_port + BLOCK_PORT_COUNT).map(|port| SocketAddr::new(ip, port));
            free.extend(candidates.filter(is_free).take(2 * node_count - free.len()));
        }
        ensure!(
            free.len() >= 2 * node_count,
            "{node_count} nodes need {} ports on {ip}, but only {} in {PORT_RANGE:?} are free",
            2 * node_count,
            free.len()
        );
        let addresses = free.chunks_exact(2).map(|pair| NodeAddress { peer: pair[0], api: pair[1] }).collect();
        Ok(PortReservation { _guards: guards, addresses })
    }

    pub fn get_addresses(&self) -> &[NodeAddress] {
        &self.addresses
    }
}

fn is_free(address: &SocketAddr) -> bool {
    TcpListener::bind(address).is_ok() && UdpSocket::bind(address).is_ok()
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::collections::HashSet;

    #[test]
    fn simultaneous_reservations_share_no_port() {
        let reservations =
            [70, 3, 130].map(|count| PortReservation::reserve(Ipv4Addr::LOCALHOST.into(), count).unwrap());
        let addresses = reservations.iter().flat_map(PortReservation::get_addresses);
        let ports: HashSet<u16> = addresses.flat_map(|address| [address.peer.port(), address.api.port()]).collect();
        assert_eq!(ports.len(), 2 * 203);
    }
}
