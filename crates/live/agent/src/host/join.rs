//! `slotsim host --join`: gets an index from the run's log.

use std::io::ErrorKind;
use std::net::{SocketAddr, TcpListener};
use std::path::Path;
use std::thread::sleep;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, bail, ensure};
use slotsim_channel::Client;
use slotsim_clock::ClockMode;
use slotsim_control::bundle::{Bundle, ClusterSettings, find_local_ip, resolve_host};
use slotsim_control::layout::get_host_root;
use slotsim_control::stopwatch::Stopwatch;
use slotsim_supervisor::{HostIndex, JoinedHost};

use crate::data_service::bind_listener;
use crate::messages::{JoinRequest, JoinResponse, Json, Request};
use crate::requests::call_hosts;

const RETRY_INTERVAL: Duration = Duration::from_millis(200);
const WAITING_NOTICE_DELAY: Duration = Duration::from_secs(10);
const REMEDY: &str = "if the run has replaced its machines, copy bundle.json from the run directory again";

/// Sends `host` to the hosts and the coordinator, and records the hosts that they know. Returns the address of one that
/// answers, and the hosts that have left.
pub fn send_join_requests(
    cluster: &ClusterSettings,
    host: Option<&JoinedHost>,
) -> Result<(Option<SocketAddr>, Vec<HostIndex>)> {
    let request = JoinRequest { build: slotsim_results::get_build_id()?.to_string(), host: host.cloned() };
    let request = Request::Join(Json(request));
    let send_request = |mut client: Client| client.send_request::<Json<JoinResponse>>(&request).ok();
    let mut responses =
        Vec::from_iter(cluster.list_host_addresses().into_iter().zip(call_hosts(cluster, send_request)));
    if responses.iter().all(|(_, response)| response.is_none()) {
        responses
            .push((cluster.coordinator_address, send_request(Client::new(cluster.coordinator_address, cluster.key))));
    }
    let (mut answering_address, mut lost_hosts) = (None, Vec::new());
    for (address, Json(response)) in responses.into_iter().filter_map(|(address, it)| Some((address, it?))) {
        let response = response.map_err(|cause| anyhow!("this machine cannot join, because {cause}"))?;
        cluster.learn_hosts(&response.0);
        lost_hosts.extend(response.1);
        answering_address = Some(address);
    }
    Ok((answering_address, lost_hosts))
}

/// Returns a host that has joined from the machine `name`, has its data in `parent_directory` and does not run.
fn find_stopped_host(
    cluster: &ClusterSettings,
    name: &str,
    parent_directory: &Path,
    lost_hosts: &[HostIndex],
) -> Option<(HostIndex, TcpListener)> {
    let is_here = |index, host: &JoinedHost| {
        let has_name =
            [host.name.clone(), format!("{}:{}", host.name, host.address.port())].iter().any(|it| it == name);
        has_name && !lost_hosts.contains(&index) && get_host_root(parent_directory, index).exists()
    };
    let hosts = (cluster.host_addresses.len()..).zip(cluster.list_joined_hosts());
    hosts
        .filter(|(index, host)| is_here(*index, host))
        .find_map(|(index, host)| Some((index, TcpListener::bind(host.address).ok()?)))
}

/// Listens on the port of `name`, or else on the highest unused one below the run's first port.
fn bind_service(cluster: &ClusterSettings, name: &str) -> Result<TcpListener> {
    let known_addresses = cluster.list_host_addresses();
    if let Some((name, port)) = name.rsplit_once(':') {
        let address =
            SocketAddr::new(resolve_host(name)?, port.parse().with_context(|| format!("invalid port {port:?}"))?);
        ensure!(!known_addresses.contains(&address), "another host of the run has had {address}; choose another port");
        return bind_listener(address);
    }
    let ip = resolve_host(name)?;
    let addresses = (1..cluster.coordinator_address.port()).rev().map(|port| SocketAddr::new(ip, port));
    for address in addresses.filter(|address| !known_addresses.contains(address)) {
        match TcpListener::bind(address) {
            Err(error) if error.kind() == ErrorKind::AddrInUse => {}
            result => return result.with_context(|| format!("cannot listen on {address}")),
        }
    }
    bail!("no port of {ip} is free below --first-port; pass --address {ip}:PORT")
}

/// Returns the index of the host with `id`, and the listener of its service if this process has chosen the address. `name`
/// is that of this machine, with an optional port. The default is the address from which it reaches the run. With a
/// `parent_directory`, a stopped host that has its data there continues instead.
pub fn join_run(
    Bundle { cluster, plan, .. }: &Bundle,
    id: u64,
    name: Option<&str>,
    parent_directory: Option<&Path>,
    timeout: Duration,
) -> Result<(HostIndex, Option<TcpListener>)> {
    ensure!(plan.clock != ClockMode::Wall, "no host can join a run under --clock wall, where nodes do not move");
    let (mut stopwatch, mut has_printed_notice) = (Stopwatch::start(), false);
    let mut candidate: Option<(JoinedHost, TcpListener)> = None;
    loop {
        let (peer_address, lost_hosts) = send_join_requests(cluster, candidate.as_ref().map(|(host, _)| host))?;
        if let Some(index) = cluster.find_joined_host(id) {
            let candidate = candidate.filter(|(host, _)| Some(host.address) == cluster.get_host_address(index));
            return Ok((index, candidate.map(|(_, listener)| listener)));
        }
        if let Some(peer_address) = peer_address.filter(|_| candidate.is_none()) {
            let name = name.map_or_else(|| find_local_ip(peer_address).map(|ip| ip.to_string()), |it| Ok(it.into()))?;
            if let Some((index, listener)) =
                parent_directory.and_then(|it| find_stopped_host(cluster, &name, it, &lost_hosts))
            {
                return Ok((index, Some(listener)));
            }
            let listener = bind_service(cluster, &name)?;
            let address = listener.local_addr()?;
            ensure!(
                !address.ip().is_unspecified() && address.ip().is_loopback() == peer_address.ip().is_loopback(),
                "the host at {peer_address} cannot reach {address}; pass another --address"
            );
            let name = name.split(':').next().unwrap_or_default().into();
            candidate = Some((JoinedHost { id, name, address }, listener));
            continue;
        }
        let (duration, cause) = match peer_address {
            Some(_) => (stopwatch.read_time(), "the run's log has no majority yet".into()),
            None => (stopwatch.read_time(), format!("no host of the run answers; {REMEDY}")),
        };
        ensure!(duration < timeout, "this machine has not joined within --linger ({timeout:?}): {cause}");
        if duration > WAITING_NOTICE_DELAY && !std::mem::replace(&mut has_printed_notice, true) {
            eprintln!("waiting to join: {cause}");
        }
        sleep(RETRY_INTERVAL);
    }
}
