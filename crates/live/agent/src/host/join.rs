//! `slotsim host --join`: gets an index from the run's log.

use std::collections::BTreeSet;
use std::io::ErrorKind;
use std::net::{IpAddr, SocketAddr, TcpListener};
use std::path::Path;
use std::thread::sleep;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, bail, ensure};
use slotsim_channel::Client;
use slotsim_control::bundle::{ClusterSettings, find_local_ip, resolve_host};
use slotsim_control::layout::get_host_root;
use slotsim_control::machines::LaunchOrigin;
use slotsim_control::stopwatch::Stopwatch;
use slotsim_supervisor::{HostIndex, JoinedHost};

use super::exclusion::find_exclusion;
use crate::data_service::bind_listener;
use crate::messages::{JoinRequest, JoinResponse, Json, Request};
use crate::requests::call_hosts;

const RETRY_INTERVAL: Duration = Duration::from_millis(200);
const WAITING_NOTICE_DELAY: Duration = Duration::from_secs(10);
const REMEDY: &str = "if the run has replaced its machines, copy bundle.json from the run directory again";

/// The machine of a joining host.
#[derive(Clone)]
pub struct JoinAddress {
    pub name: String,
    pub ip: IpAddr,
    pub port: Option<u16>,
}

impl JoinAddress {
    /// Parses `NAME[:PORT]`.
    pub fn resolve(text: &str) -> Result<JoinAddress> {
        let (name, port) = text.rsplit_once(':').map_or((text, None), |(name, port)| (name, Some(port)));
        let port = port.map(|port| port.parse().with_context(|| format!("invalid port {port:?}"))).transpose()?;
        Ok(JoinAddress { name: name.into(), ip: resolve_host(name)?, port })
    }

    /// Returns the address from which this machine reaches `peer`.
    fn detect(peer: SocketAddr) -> Result<JoinAddress> {
        find_local_ip(peer).map(|ip| JoinAddress { name: ip.to_string(), ip, port: None })
    }
}

/// Without `host`, the request only asks for the hosts of the run.
pub fn create_join_request(host: Option<&JoinedHost>, origin: Option<LaunchOrigin>) -> Result<Request> {
    let build = slotsim_results::get_build_id()?.to_string();
    Ok(Request::Join(Json(JoinRequest { build, host: host.cloned(), origin })))
}

/// Sends `host` to the hosts and the coordinator, and records the hosts that they know. Returns the address of one that
/// answers, the hosts that have left, and the members that do not answer.
pub fn send_join_requests(
    cluster: &ClusterSettings,
    host: Option<&JoinedHost>,
    origin: Option<LaunchOrigin>,
) -> Result<(Option<SocketAddr>, Vec<HostIndex>, BTreeSet<HostIndex>)> {
    let request = create_join_request(host, origin)?;
    let send_request = |mut client: Client| client.send_request::<Json<JoinResponse>>(&request).ok();
    let mut responses =
        Vec::from_iter(cluster.list_host_addresses().into_iter().zip(call_hosts(cluster, send_request)));
    let answering_hosts = BTreeSet::from_iter((0..responses.len()).filter(|&index| responses[index].1.is_some()));
    if answering_hosts.is_empty() {
        responses
            .push((cluster.coordinator_address, send_request(Client::new(cluster.coordinator_address, cluster.key))));
    }
    let (mut answering_address, mut lost_hosts, mut members) = (None, Vec::new(), BTreeSet::new());
    for (address, Json(response)) in responses.into_iter().filter_map(|(address, it)| Some((address, it?))) {
        let response = response.map_err(|cause| anyhow!("this machine cannot join, because {cause}"))?;
        cluster.learn_hosts(&response.0);
        lost_hosts.extend(response.1);
        members.extend(response.2);
        answering_address = Some(address);
    }
    members.retain(|host| !answering_hosts.contains(host) && !lost_hosts.contains(host));
    Ok((answering_address, lost_hosts, members))
}

/// Returns the latest host that has joined from `machine`, has its data in `parent_directory` and does not run. An earlier
/// one may have left without being in `lost_hosts`, which is only as recent as its source.
fn find_stopped_host(
    cluster: &ClusterSettings,
    machine: &JoinAddress,
    parent_directory: &Path,
    lost_hosts: &[HostIndex],
) -> Option<(HostIndex, TcpListener)> {
    let is_here = |index, host: &JoinedHost| {
        (host.name == machine.name || host.address.ip() == machine.ip)
            && machine.port.is_none_or(|port| port == host.address.port())
            && !lost_hosts.contains(&index)
            && get_host_root(parent_directory, index).exists()
    };
    let hosts = Vec::from_iter((cluster.host_addresses.len()..).zip(cluster.list_joined_hosts()));
    hosts
        .into_iter()
        .rev()
        .filter(|(index, host)| is_here(*index, host) && find_exclusion(cluster, *index).is_none())
        .find_map(|(index, host)| Some((index, TcpListener::bind(host.address).ok()?)))
}

/// Listens on the port of `machine`, or else on the highest unused one below the run's first port.
fn bind_service(cluster: &ClusterSettings, &JoinAddress { ip, port, .. }: &JoinAddress) -> Result<TcpListener> {
    let known_addresses = cluster.list_host_addresses();
    if let Some(address) = port.map(|port| SocketAddr::new(ip, port)) {
        ensure!(!known_addresses.contains(&address), "another host of the run has had {address}; choose another port");
        return bind_listener(address);
    }
    let addresses = (1..cluster.coordinator_address.port()).rev().map(|port| SocketAddr::new(ip, port));
    for address in addresses.filter(|address| !known_addresses.contains(address)) {
        match TcpListener::bind(address) {
            Err(error) if error.kind() == ErrorKind::AddrInUse => {}
            result => return result.with_context(|| format!("cannot listen on {address}")),
        }
    }
    bail!("no port of {ip} is free below --first-port; pass --address {ip}:PORT")
}

/// Returns the index of the host with `id`, and the listener of its service if this process has chosen the address. The
/// default `machine` is the address from which it reaches the run. With a `parent_directory`, a stopped host that has its
/// data there continues instead, also if no other host answers, unless it is among the `bundle_lost_hosts` then. Without one
/// the caller is a launcher, which repeats a join. The hosts refuse a join whose `origin` is superseded.
///
/// A new host waits until it reaches every member, because the run would otherwise stall and lose one of the two.
pub fn join_run(
    cluster: &ClusterSettings,
    (id, origin): (u64, Option<LaunchOrigin>),
    machine: Option<JoinAddress>,
    parent_directory: Option<&Path>,
    bundle_lost_hosts: &[HostIndex],
    timeout: Duration,
) -> Result<(HostIndex, Option<TcpListener>)> {
    let (mut stopwatch, mut has_printed_notice) = (Stopwatch::start(), false);
    let mut candidate: Option<(JoinedHost, TcpListener)> = None;
    let get_machine = |peer_address| machine.clone().map_or_else(|| JoinAddress::detect(peer_address), Ok);
    loop {
        let (peer_address, lost_hosts, silent_members) =
            send_join_requests(cluster, candidate.as_ref().map(|(host, _)| host), origin)?;
        // After a restore, the answers may have a host as a member that the bundle has as lost.
        let lost_hosts = if peer_address.is_some() { lost_hosts } else { bundle_lost_hosts.to_vec() };
        if let Some(index) = cluster.find_joined_host(id) {
            let candidate = candidate.filter(|(host, _)| Some(host.address) == cluster.get_host_address(index));
            return Ok((index, candidate.map(|(_, listener)| listener)));
        }
        // An address belongs to one host, which an earlier attempt on this machine has then added.
        let addresses = cluster.list_host_addresses();
        if let Some(index) =
            candidate.as_ref().and_then(|(host, _)| addresses.iter().rposition(|it| *it == host.address))
            && let Some((_, listener)) = candidate.take().filter(|_| !lost_hosts.contains(&index))
        {
            return Ok((index, Some(listener)));
        }
        if candidate.is_none()
            && let Some(directory) = parent_directory
            && let Ok(machine) = get_machine(peer_address.unwrap_or(cluster.host_addresses[0]))
            && let Some((index, listener)) = find_stopped_host(cluster, &machine, directory, &lost_hosts)
        {
            return Ok((index, Some(listener)));
        }
        if let Some(peer_address) = peer_address.filter(|_| candidate.is_none() && silent_members.is_empty()) {
            let machine = get_machine(peer_address)?;
            let listener = bind_service(cluster, &machine)?;
            let address = listener.local_addr()?;
            ensure!(
                !address.ip().is_unspecified() && address.ip().is_loopback() == peer_address.ip().is_loopback(),
                "the host at {peer_address} cannot reach {address}; pass another --address"
            );
            candidate = Some((JoinedHost { id, name: machine.name, address }, listener));
            continue;
        }
        let (duration, cause) = match peer_address {
            Some(_) if candidate.is_none() => {
                (stopwatch.read_time(), format!("the hosts {silent_members:?} of the run do not answer this machine"))
            }
            Some(_) => (stopwatch.read_time(), "the run's log has no majority yet".into()),
            None => (stopwatch.read_time(), format!("no host of the run answers; {REMEDY}")),
        };
        ensure!(duration < timeout, "this machine has not joined within --linger ({timeout:?}): {cause}");
        if duration > WAITING_NOTICE_DELAY && !std::mem::replace(&mut has_printed_notice, true) {
            let is_repeated = parent_directory.is_none() && candidate.is_none() && peer_address.is_some();
            ensure!(!is_repeated, "this machine cannot join now, because {cause}");
            eprintln!("waiting to join: {cause}");
        }
        sleep(RETRY_INTERVAL);
    }
}

#[cfg(test)]
mod tests {
    use slotsim_channel::{ServiceKey, serve_requests};

    use super::*;

    const TIMEOUT: Duration = Duration::from_secs(20);

    /// Returns a run of one host, whose service answers a join with the result of `answer_join`.
    fn start_cluster(answer_join: fn(Option<JoinedHost>) -> JoinResponse) -> ClusterSettings {
        let (listener, key) = (TcpListener::bind("127.0.0.1:0").unwrap(), ServiceKey::generate().unwrap());
        let address = listener.local_addr().unwrap();
        serve_requests(listener, key, None, move |request| match request {
            Request::Join(Json(request)) => Ok(borsh::to_vec(&Json(answer_join(request.host)))?),
            _ => bail!("the request is no join"),
        });
        ClusterSettings::new(key, address, vec![address])
    }

    fn create_machine() -> Option<JoinAddress> {
        Some(JoinAddress { name: "machine".into(), ip: [127, 0, 0, 77].into(), port: None })
    }

    #[test]
    fn host_listens_at_the_given_address_without_resolving_its_name() {
        let cluster = start_cluster(|host| Ok((host.into_iter().collect(), Vec::new(), vec![0])));
        let (index, _listener) = join_run(&cluster, (7, None), create_machine(), None, &[], TIMEOUT).unwrap();
        assert_eq!(cluster.get_host_address(index).unwrap().ip(), IpAddr::from([127, 0, 0, 77]));
        assert_eq!(cluster.list_joined_hosts()[0].name, "machine");
    }

    #[test]
    fn machine_joins_only_if_it_reaches_every_member() {
        let cluster = start_cluster(|host| Ok((host.into_iter().collect(), Vec::new(), vec![0, 1])));
        let error = join_run(&cluster, (7, None), create_machine(), None, &[], Duration::ZERO).unwrap_err();
        assert!(error.to_string().contains("the hosts {1} of the run do not answer"), "{error}");
        // A host that has missed the failover still lists the lost one as a member.
        let cluster = start_cluster(|host| Ok((host.into_iter().collect(), vec![1], vec![0, 1])));
        join_run(&cluster, (7, None), create_machine(), None, &[], TIMEOUT).unwrap();
    }

    #[test]
    fn repeated_join_continues_the_host_that_an_earlier_attempt_has_added() {
        let cluster = start_cluster(|host| {
            Ok((host.map(|it| JoinedHost { id: 1, ..it }).into_iter().collect(), vec![], vec![0]))
        });
        let (index, listener) = join_run(&cluster, (2, None), create_machine(), None, &[], TIMEOUT).unwrap();
        assert_eq!((index, listener.unwrap().local_addr().ok()), (1, cluster.get_host_address(1)));
    }

    #[test]
    fn machine_joins_as_a_new_host_if_only_its_bundle_has_its_earlier_join() {
        let cluster = start_cluster(|host| Ok((host.into_iter().collect(), Vec::new(), vec![0])));
        let (directory, machine) = (tempfile::tempdir().unwrap(), create_machine().unwrap());
        std::fs::create_dir(get_host_root(directory.path(), 1)).unwrap();
        cluster.learn_hosts(&[JoinedHost { id: 1, name: machine.name.clone(), address: (machine.ip, 0).into() }]);
        let (index, _listener) =
            join_run(&cluster, (7, None), Some(machine), Some(directory.path()), &[], TIMEOUT).unwrap();
        assert_eq!(cluster.find_joined_host(7), Some(index));
    }

    #[test]
    fn machine_that_has_joined_twice_restarts_its_current_host_while_no_host_answers() {
        let (directory, machine) = (tempfile::tempdir().unwrap(), create_machine().unwrap());
        // The peer accepts connections, and fails every request.
        let (listener, key) = (TcpListener::bind("127.0.0.1:0").unwrap(), ServiceKey::generate().unwrap());
        let address = listener.local_addr().unwrap();
        serve_requests(listener, key, None, |_: Request| bail!("the host is down"));
        let cluster = ClusterSettings::new(key, address, vec![address]);
        cluster.learn_hosts(&[1, 2].map(|index: u8| {
            std::fs::create_dir(get_host_root(directory.path(), index.into())).unwrap();
            JoinedHost { id: index.into(), name: machine.name.clone(), address: ([127, 0, 0, index], 0).into() }
        }));
        let restart_host = |lost_hosts: &[HostIndex]| {
            let result =
                join_run(&cluster, (7, None), create_machine(), Some(directory.path()), lost_hosts, Duration::ZERO);
            result.ok().map(|(index, _)| index)
        };
        assert_eq!([&[][..], &[1], &[2], &[1, 2]].map(restart_host), [Some(2), Some(2), Some(1), None]);
    }
}
