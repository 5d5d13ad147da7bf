//! Allocation of the ports on which the nodes of one host listen.
//!
//! Ports come in blocks outside the kernel's ephemeral range if possible, so an outgoing connection never takes the port of
//! a node that is down. A run owns a block while it holds a socket on the block's first port. The kernel releases that
//! socket when the process ends, however it ends.

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;
use std::io;
use std::net::{IpAddr, Ipv4Addr, SocketAddr, TcpListener, UdpSocket};
use std::ops::{Range, RangeInclusive};
use std::time::{Duration, Instant};

const PORT_RANGE: Range<u16> = 10_240..65_408;
const BLOCK_PORT_COUNT: u16 = 128;
/// Time for the kernel to end the nodes of a killed run, which hold their ports until then.
const RECLAIM_TIMEOUT: Duration = Duration::from_secs(5);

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
        let ephemeral_ports = read_ephemeral_ports()?;
        let is_ephemeral =
            |&first: &u16| first <= *ephemeral_ports.end() && first + BLOCK_PORT_COUNT > *ephemeral_ports.start();
        let (ephemeral_blocks, mut first_ports): (Vec<_>, Vec<_>) =
            PORT_RANGE.step_by(BLOCK_PORT_COUNT.into()).partition(is_ephemeral);
        // Runs start at different blocks, so that the ports of an interrupted run are likely to stay free.
        let first_index = std::process::id() as usize % first_ports.len().max(1);
        first_ports.rotate_left(first_index);
        for first_port in first_ports.into_iter().chain(ephemeral_blocks) {
            if free.len() >= 2 * node_count {
                break;
            }
            let Ok(guard) = bind_guard(first_port) else { continue };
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

    /// Reserves the `addresses` of an earlier reservation again. Returns `None` if another process has one of them.
    pub fn reclaim(addresses: &[NodeAddress]) -> Option<PortReservation> {
        let iter_sockets = || addresses.iter().flat_map(|address| [address.peer, address.api]);
        let first_ports: BTreeSet<u16> =
            iter_sockets().map(|address| address.port() - address.port() % BLOCK_PORT_COUNT).collect();
        let guards = first_ports.into_iter().map(|port| bind_guard(port).ok()).collect::<Option<_>>()?;
        wait_for_ports(iter_sockets()).then(|| PortReservation { _guards: guards, addresses: addresses.to_vec() })
    }

    pub fn get_addresses(&self) -> &[NodeAddress] {
        &self.addresses
    }
}

/// Waits up to `RECLAIM_TIMEOUT` while one of `addresses` is in use. Returns whether each could then be bound.
pub fn wait_for_ports(addresses: impl IntoIterator<Item = SocketAddr>) -> bool {
    let deadline = Instant::now() + RECLAIM_TIMEOUT;
    addresses.into_iter().all(|address| {
        loop {
            match probe_port(&address) {
                Err(error) if error.kind() == io::ErrorKind::AddrInUse && Instant::now() <= deadline => {
                    std::thread::sleep(RECLAIM_TIMEOUT / 100)
                }
                result => return result.is_ok(),
            }
        }
    })
}

fn read_ephemeral_ports() -> Result<RangeInclusive<u16>> {
    const PATH: &str = "/proc/sys/net/ipv4/ip_local_port_range";
    let text = std::fs::read_to_string(PATH).with_context(|| format!("cannot read {PATH}"))?;
    let (first, last) = text.trim().split_once('\t').with_context(|| format!("{PATH} holds no range"))?;
    Ok(first.parse()?..=last.parse()?)
}

fn bind_guard(first_port: u16) -> std::io::Result<UdpSocket> {
    UdpSocket::bind((Ipv4Addr::LOCALHOST, first_port))
}

fn is_free(address: &SocketAddr) -> bool {
    probe_port(address).is_ok()
}

fn probe_port(address: &SocketAddr) -> io::Result<()> {
    TcpListener::bind(address)?;
    UdpSocket::bind(address).map(drop)
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::collections::HashSet;

    #[test]
    fn simultaneous_reservations_share_no_port_until_they_are_released() {
        let reservations =
            [70, 3, 130].map(|count| PortReservation::reserve(Ipv4Addr::LOCALHOST.into(), count).unwrap());
        let addresses = reservations.iter().flat_map(PortReservation::get_addresses);
        let ports: HashSet<u16> = addresses.flat_map(|address| [address.peer.port(), address.api.port()]).collect();
        assert_eq!(ports.len(), 2 * 203);
        assert!(!ports.iter().any(|port| read_ephemeral_ports().unwrap().contains(port)));
    }
}
