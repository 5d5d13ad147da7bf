//! The addresses of a run over several hosts, and the one file from which a host starts.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::io::Read;
use std::net::{IpAddr, Ipv4Addr, SocketAddr, ToSocketAddrs, UdpSocket};
use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use parking_lot::RwLock;
use serde::{Deserialize, Serialize};
use slotsim_channel::{Client, ServiceKey};
use slotsim_node::{
    Genesis, NodeAddress, Secrets, parse_versioned, read_secret_file, serialize_versioned, write_secret_file,
};
use slotsim_results::Manifest;
use slotsim_supervisor::{HostIndex, JoinedHost};

use crate::layout::Layout;
use crate::machines::MachineTask;
use crate::plan::{Plan, merge_joined_hosts, update_joined_hosts};

/// How the coordinator and the hosts reach each other.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ClusterSettings {
    pub key: ServiceKey,
    pub coordinator_address: SocketAddr,
    /// The data service of each host of `run --hosts`.
    pub host_addresses: Vec<SocketAddr>,
    /// All clones share the list.
    #[serde(skip)]
    joined_hosts: Arc<RwLock<Vec<JoinedHost>>>,
}

impl ClusterSettings {
    pub fn new(key: ServiceKey, coordinator_address: SocketAddr, host_addresses: Vec<SocketAddr>) -> ClusterSettings {
        ClusterSettings { key, coordinator_address, host_addresses, joined_hosts: Arc::default() }
    }

    /// The log has the address at which a host has joined, which `resume` may since have given to another host. The host with
    /// the higher index then gets an unused port. That depends only on the hosts before it, so all processes choose the same.
    pub fn learn_hosts(&self, hosts: &[JoinedHost]) {
        let mut joined_hosts = self.joined_hosts.write();
        merge_joined_hosts(&mut joined_hosts, hosts);
        let mut used_addresses = HashSet::from_iter(self.iter_initial_addresses());
        for JoinedHost { address, .. } in joined_hosts.iter_mut() {
            if used_addresses.contains(address) {
                let first_port = self.coordinator_address.port();
                *address = find_unused_address(address.ip(), first_port, &used_addresses).unwrap_or(*address);
            }
            used_addresses.insert(*address);
        }
    }

    /// Like [`Self::learn_hosts`], but the known hosts also get the names and addresses in `hosts`.
    pub fn replace_hosts(&self, hosts: &[JoinedHost]) {
        update_joined_hosts(&mut self.joined_hosts.write(), hosts);
        self.learn_hosts(hosts);
    }

    fn iter_initial_addresses(&self) -> impl Iterator<Item = SocketAddr> {
        self.host_addresses.iter().copied().chain([self.coordinator_address])
    }

    pub fn list_joined_hosts(&self) -> Vec<JoinedHost> {
        self.joined_hosts.read().clone()
    }

    pub fn find_joined_host(&self, id: u64) -> Option<HostIndex> {
        Some(self.host_addresses.len() + self.joined_hosts.read().iter().position(|host| host.id == id)?)
    }

    pub fn list_host_addresses(&self) -> Vec<SocketAddr> {
        self.host_addresses.iter().copied().chain(self.joined_hosts.read().iter().map(|host| host.address)).collect()
    }

    pub fn get_host_address(&self, host_index: HostIndex) -> Option<SocketAddr> {
        let get_joined_address = || Some(self.joined_hosts.read().get(host_index - self.host_addresses.len())?.address);
        self.host_addresses.get(host_index).copied().or_else(get_joined_address)
    }

    /// The requests to an unknown host fail, and so do those that reach another host.
    pub fn create_client(&self, host_index: HostIndex) -> Client {
        let address = self.get_host_address(host_index).unwrap_or((Ipv4Addr::LOCALHOST, 0).into());
        Client::new(address, self.key).with_host_index(host_index)
    }
}

/// Returns the address of `ip` with the highest port below `first_port` that is not in `used_addresses`.
fn find_unused_address(ip: IpAddr, first_port: u16, used_addresses: &HashSet<SocketAddr>) -> Result<SocketAddr> {
    let mut addresses = (1..first_port).rev().map(|port| SocketAddr::new(ip, port));
    addresses.find(|it| !used_addresses.contains(it)).with_context(|| format!("{ip} has no port below {first_port}"))
}

pub fn resolve_host(name: &str) -> Result<IpAddr> {
    let mut addresses = (name, 0).to_socket_addrs().with_context(|| format!("cannot resolve {name}"))?;
    Ok(addresses.find(SocketAddr::is_ipv4).with_context(|| format!("{name} has no IPv4 address"))?.ip())
}

/// Returns the address of this machine that has a route to `peer`.
pub fn find_local_ip(peer: SocketAddr) -> Result<IpAddr> {
    // Connecting a UDP socket sends nothing.
    let socket = UdpSocket::bind((Ipv4Addr::UNSPECIFIED, 0))?;
    socket.connect(peer).with_context(|| format!("there is no route to {}", peer.ip()))?;
    Ok(socket.local_addr()?.ip())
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
    let ips = hosts.iter().map(|name| resolve_host(name)).collect::<Result<Vec<_>>>()?;
    ensure!(
        ips.iter().all(|ip| ip.is_loopback() == ips[0].is_loopback()),
        "--hosts resolves to {ips:?}, and other machines cannot reach a loopback address; give IP addresses instead"
    );

    let mut next_ports = HashMap::new();
    let mut take_port = |&ip: &IpAddr| {
        let port = next_ports.entry(ip).or_insert(first_port);
        *port = port.checked_add(1).with_context(|| format!("the nodes of {ip} do not fit above port {first_port}"))?;
        Ok(SocketAddr::new(ip, *port - 1))
    };
    let coordinator_address = take_port(&find_local_ip((ips[0], first_port).into())?)?;
    let host_addresses = ips.iter().map(&mut take_port).collect::<Result<_>>()?;
    let assign_node = |ip| Ok(NodeAddress { peer: take_port(ip)?, api: take_port(ip)? });
    let node_addresses = node_hosts.iter().map(|&index| &ips[index]).map(assign_node).collect::<Result<_>>()?;
    Ok((ClusterSettings::new(ServiceKey::generate()?, coordinator_address, host_addresses), node_addresses))
}

/// `bundle.json`: everything that any host needs, the keys of all nodes included. `resume` changes it, and so
/// does every change of the hosts once one has joined.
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
    /// For `resume --bundle`: the bytes of the run directory's copy of each data file, in hexadecimal, by its name.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub data_files: BTreeMap<String, String>,
    /// Only in the copy that a launcher gets: the task of each of its machines.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub tasks: Vec<MachineTask>,
}

impl Bundle {
    pub fn write_file(&self, layout: &Layout) -> Result<()> {
        write_secret_file(&layout.get_bundle_path(), self)
    }

    /// Returns what [`Bundle::read_file`] expects on standard input.
    pub fn serialize_input(&self) -> Result<Arc<[u8]>> {
        Ok(serialize_versioned(self)?.into())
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
        bundle.cluster.learn_hosts(&bundle.plan.joined_hosts);
        Ok(bundle)
    }

    /// Takes what a machine with only this file needs to find the hosts of `plan`.
    pub fn copy_hosts(&mut self, plan: &Plan) {
        self.cluster.learn_hosts(&plan.joined_hosts);
        self.plan.joined_hosts = self.cluster.list_joined_hosts();
        (self.plan.origin, self.plan.membership) = (Some(plan.get_origin()), plan.membership.clone());
    }

    /// Gives the hosts in `names` those machines, and assigns the addresses again from `first_port` or else the same port as
    /// before. The other hosts keep their IP addresses. The keys stay. A joined host, even one that has left, gets another
    /// port if the coordinator, an initial host or a node now has its address.
    pub fn relocate(&mut self, names: &BTreeMap<HostIndex, String>, first_port: Option<u16>) -> Result<()> {
        let first_port = first_port.unwrap_or(self.cluster.coordinator_address.port());
        let get_name =
            |(index, address): (_, &SocketAddr)| names.get(&index).cloned().unwrap_or(address.ip().to_string());
        let hosts = Vec::from_iter(self.cluster.host_addresses.iter().enumerate().map(get_name));
        let (cluster, addresses) =
            assign_addresses(&self.plan.list_initial_hosts(&self.genesis.config), &hosts, first_port)?;
        let mut joined_hosts = self.cluster.list_joined_hosts();
        let node_addresses = addresses.iter().flat_map(|node| [node.peer, node.api]);
        let assigned_addresses = HashSet::<_>::from_iter(cluster.iter_initial_addresses().chain(node_addresses));
        let has_port_changed = first_port != self.cluster.coordinator_address.port();
        for position in 0..joined_hosts.len() {
            let (name, address) = (names.get(&(hosts.len() + position)), joined_hosts[position].address);
            let ip = name.map_or(Ok(address.ip()), |name| resolve_host(name))?;
            if address.ip() != ip || (name.is_some() && has_port_changed) || assigned_addresses.contains(&address) {
                let used_addresses = joined_hosts.iter().map(|host| host.address).collect();
                joined_hosts[position].address = find_unused_address(ip, first_port, &used_addresses)?;
            }
            name.into_iter().for_each(|name| joined_hosts[position].name.clone_from(name));
        }
        self.cluster = ClusterSettings { key: self.cluster.key, ..cluster };
        self.cluster.learn_hosts(&joined_hosts);
        (self.genesis.addresses, self.plan.hosts, self.plan.joined_hosts) = (addresses, hosts, joined_hosts);
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::net::TcpListener;

    use slotsim_channel::{HostMismatch, serve_host_requests};

    use super::*;
    use crate::setup::{create_genesis, create_unkeyed_config, parse_scenario};

    fn create_joined_hosts(addresses: &[&str]) -> Vec<JoinedHost> {
        let create_host = |(id, address): (u64, &&str)| {
            let address: SocketAddr = address.parse().unwrap();
            JoinedHost { id, name: address.ip().to_string(), address }
        };
        (1..).zip(addresses).map(create_host).collect()
    }

    /// Returns a bundle with initial hosts on 127.0.0.2 and 127.0.0.3, and the first port 10240.
    fn create_bundle() -> Bundle {
        let scenario = parse_scenario("slots = 1\nvalidators.count = 4\nbuilders.count = 1").unwrap();
        let plan = Plan { hosts: vec!["127.0.0.2".into(), "127.0.0.3".into()], ..Plan::default() };
        let node_hosts = plan.list_initial_hosts(&create_unkeyed_config(&scenario));
        let (cluster, addresses) = assign_addresses(&node_hosts, &plan.hosts, 10_240).unwrap();
        let (genesis, secrets) = create_genesis(&scenario, addresses).unwrap();
        Bundle { cluster, plan, genesis, secrets, manifest: None, data_files: BTreeMap::new(), tasks: Vec::new() }
    }

    #[test]
    fn relocation_gives_no_address_twice() {
        for joined_port in 10_237..10_246 {
            for first_port in [None, Some(10_239)] {
                for moved_hosts in [&[1][..], &[1, 2], &[0, 1, 3]] {
                    let (mut bundle, address) = (create_bundle(), format!("127.0.0.4:{joined_port}"));
                    bundle.cluster.learn_hosts(&create_joined_hosts(&[&address, "127.0.0.4:10236"]));
                    let names = moved_hosts.iter().map(|&index| (index, "127.0.0.4".into())).collect();
                    bundle.relocate(&names, first_port).unwrap();
                    let mut addresses = bundle.cluster.list_host_addresses();
                    assert!(bundle.plan.joined_hosts.iter().map(|host| &host.address).eq(&addresses[2..]));
                    addresses.extend(bundle.genesis.addresses.iter().flat_map(|node| [node.peer, node.api]));
                    let distinct_count = HashSet::<_>::from_iter(&addresses).len();
                    assert_eq!(distinct_count, addresses.len(), "{address}, {first_port:?}, {moved_hosts:?}");
                }
            }
        }
    }

    #[test]
    fn logged_address_of_another_host_is_replaced_in_any_batch_size() {
        let hosts = create_joined_hosts(&["127.0.0.4:10239", "127.0.0.4:10239", "127.0.0.3:10240", "127.0.0.5:10240"]);
        let expected = ["127.0.0.4:10239", "127.0.0.4:10238", "127.0.0.3:10239", "127.0.0.5:10240"];
        for first_count in 0..=hosts.len() {
            let cluster = create_bundle().cluster;
            (first_count..=hosts.len()).for_each(|count| cluster.learn_hosts(&hosts[..count]));
            assert_eq!(cluster.list_host_addresses()[2..], expected.map(|address| address.parse().unwrap()));
        }
    }

    #[test]
    fn client_takes_no_answer_from_another_host() {
        let (listener, key) = (TcpListener::bind("127.0.0.1:0").unwrap(), ServiceKey::generate().unwrap());
        let (address, (sender, requests)) = (listener.local_addr().unwrap(), std::sync::mpsc::channel());
        serve_host_requests(listener, key, 1, None, move |request: usize| Ok(sender.send(request).map(|()| vec![])?));
        let cluster = ClusterSettings::new(key, address, vec![address; 2]);
        let send_request = |index: usize| cluster.create_client(index).send_request::<()>(&index);
        let mismatch: HostMismatch = send_request(0).unwrap_err().downcast().unwrap();
        assert_eq!(mismatch, HostMismatch { expected_index: 0, actual_index: 1 });
        send_request(1).unwrap();
        Client::new(address, key).send_request::<()>(&2usize).unwrap();
        assert_eq!(Vec::from_iter(requests.try_iter()), [1, 2]);
    }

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
