//! The addresses of a run over several hosts, and the one file from which a host starts.

use std::collections::HashMap;
use std::io::Read;
use std::net::{IpAddr, Ipv4Addr, SocketAddr, ToSocketAddrs, UdpSocket};
use std::path::Path;

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};
use slotsim_channel::ServiceKey;
use slotsim_node::{Genesis, NodeAddress, Secrets, parse_versioned, read_secret_file, write_secret_file};
use slotsim_results::Manifest;

use crate::layout::Layout;
use crate::plan::Plan;

/// How the coordinator and the hosts reach each other.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ClusterSettings {
    pub key: ServiceKey,
    pub coordinator_address: SocketAddr,
    /// The data service of each host.
    pub host_addresses: Vec<SocketAddr>,
}

/// Gives the coordinator, each host and each node its ports, counting up from `first_port` on every IP address. `node_hosts`
/// holds the index in `hosts` of each node. A machine may be listed more than once.
pub fn assign_addresses(
    node_hosts: &[usize],
    hosts: &[String],
    first_port: u16,
) -> Result<(ClusterSettings, Vec<NodeAddress>)> {
    let node_count = node_hosts.len();
    ensure!(hosts.len() <= node_count, "--hosts names {} hosts for {node_count} nodes", hosts.len());
    let resolve_host = |host: &String| {
        let mut addresses = (host.as_str(), 0).to_socket_addrs().with_context(|| format!("cannot resolve {host}"))?;
        Ok(addresses.find(SocketAddr::is_ipv4).with_context(|| format!("{host} has no IPv4 address"))?.ip())
    };
    let ips = hosts.iter().map(resolve_host).collect::<Result<Vec<_>>>()?;
    ensure!(
        ips.iter().all(|ip| ip.is_loopback() == ips[0].is_loopback()),
        "--hosts resolves to {ips:?}, and other machines cannot reach a loopback address; give IP addresses instead"
    );
    // Connecting a UDP socket sends nothing, and selects the local address that has a route to the hosts.
    let socket = UdpSocket::bind((Ipv4Addr::UNSPECIFIED, 0))?;
    socket.connect((ips[0], first_port)).with_context(|| format!("there is no route to {}", hosts[0]))?;

    let mut next_ports = HashMap::new();
    let mut take_port = |&ip: &IpAddr| {
        let port = next_ports.entry(ip).or_insert(first_port);
        *port = port.checked_add(1).with_context(|| format!("the nodes of {ip} do not fit above port {first_port}"))?;
        Ok(SocketAddr::new(ip, *port - 1))
    };
    let coordinator_address = take_port(&socket.local_addr()?.ip())?;
    let host_addresses = ips.iter().map(&mut take_port).collect::<Result<_>>()?;
    let assign_node = |ip| Ok(NodeAddress { peer: take_port(ip)?, api: take_port(ip)? });
    let node_addresses = node_hosts.iter().map(|&index| &ips[index]).map(assign_node).collect::<Result<_>>()?;
    Ok((ClusterSettings { key: ServiceKey::generate()?, coordinator_address, host_addresses }, node_addresses))
}

/// `bundle.json`: everything that any host needs, the keys of all nodes included. Only `resume` changes it.
#[derive(Serialize, Deserialize)]
pub struct Bundle {
    pub cluster: ClusterSettings,
    pub plan: Plan,
    pub genesis: Genesis,
    /// Indexed by node id.
    pub secrets: Vec<Secrets>,
    /// For `resume --bundle`. `None` in a file before format version 3.
    #[serde(default)]
    pub manifest: Option<Manifest>,
}

impl Bundle {
    pub fn write_file(&self, layout: &Layout) -> Result<()> {
        write_secret_file(&layout.get_bundle_path(), self)
    }

    /// Reads the file at `path`, or standard input if `path` is `-`.
    pub fn read_file(path: &Path) -> Result<Bundle> {
        let bundle: Bundle = if path == Path::new("-") {
            let mut bytes = Vec::new();
            std::io::stdin().read_to_end(&mut bytes).context("cannot read standard input")?;
            parse_versioned(&bytes, Path::new("standard input"))?
        } else {
            read_secret_file(path)?
        };
        let node_count = bundle.genesis.config.get_node_count();
        ensure!(
            [bundle.secrets.len(), bundle.genesis.addresses.len()] == [node_count; 2]
                && (1..=node_count).contains(&bundle.plan.hosts.len())
                && bundle.cluster.host_addresses.len() == bundle.plan.hosts.len(),
            "{} does not list the keys and addresses of its {node_count} nodes and of their hosts",
            path.display()
        );
        Ok(bundle)
    }

    /// Assigns the addresses on `hosts`, from `first_port` or else the same port as before. The keys stay.
    pub fn relocate(&mut self, hosts: &[String], first_port: Option<u16>) -> Result<()> {
        let first_port = first_port.unwrap_or(self.cluster.coordinator_address.port());
        let (cluster, addresses) =
            assign_addresses(&self.plan.list_initial_hosts(&self.genesis.config), hosts, first_port)?;
        self.cluster = ClusterSettings { key: self.cluster.key, ..cluster };
        (self.genesis.addresses, self.plan.hosts) = (addresses, hosts.to_vec());
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::collections::HashSet;

    use super::*;

    #[test]
    fn assigns_distinct_ports_when_a_machine_is_listed_twice() {
        let hosts = ["127.0.0.1", "127.0.0.2", "127.0.0.1"].map(String::from);
        let node_hosts = [0, 1, 2, 0, 1, 2, 0];
        let (cluster, nodes) = assign_addresses(&node_hosts, &hosts, 20_000).unwrap();
        let node_addresses = nodes.iter().flat_map(|node| [node.peer, node.api]);
        let addresses: HashSet<_> =
            node_addresses.chain(cluster.host_addresses).chain([cluster.coordinator_address]).collect();
        assert_eq!(addresses.len(), 2 * 7 + 3 + 1);
        assert_eq!(nodes[4].peer.ip().to_string(), "127.0.0.2");
        assert!(
            assign_addresses(&node_hosts, &hosts, 65_530)
                .unwrap_err()
                .to_string()
                .contains("do not fit above port 65530")
        );
    }
}
