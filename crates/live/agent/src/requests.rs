//! Clients of the services of the hosts and the coordinator.

use std::thread;

use anyhow::{Result, bail};
use slotsim_channel::Client;
use slotsim_control::bundle::ClusterSettings;
use slotsim_replication::Transport;

use crate::messages::{HostStatus, Json, Request};

/// Runs `call` with a client of each host, all at once, and returns the results in the order of the hosts.
pub fn call_hosts<T: Send>(cluster: &ClusterSettings, call: impl Fn(Client) -> T + Sync) -> Vec<T> {
    call_clients((0..cluster.list_host_addresses().len()).map(|index| cluster.create_client(index)), call)
}

/// Like [`call_hosts`], but whichever host of the run listens at an address answers, so a result says nothing about the host
/// with its index. A process that has started from another bundle can have the address of another host.
pub fn call_addresses<T: Send>(cluster: &ClusterSettings, call: impl Fn(Client) -> T + Sync) -> Vec<T> {
    call_clients(cluster.list_host_addresses().into_iter().map(|address| Client::new(address, cluster.key)), call)
}

fn call_clients<T: Send>(clients: impl Iterator<Item = Client>, call: impl Fn(Client) -> T + Sync) -> Vec<T> {
    thread::scope(|scope| {
        let threads: Vec<_> = clients.map(|client| scope.spawn(|| call(client))).collect();
        threads.into_iter().map(|thread| thread.join().expect("a request does not panic")).collect()
    })
}

pub fn request_status(client: &mut Client) -> Result<HostStatus> {
    client.send_request(&Request::Status { update: None }).map(|Json(status)| status)
}

/// Returns the status of each host that has been in a generation. Fails if there is none, and a host of another release runs.
pub fn list_admitted_hosts(cluster: &ClusterSettings) -> Result<Vec<HostStatus>> {
    let responses = call_addresses(cluster, |mut client| {
        request_status(&mut client).map_err(|error| client.has_other_version(&error))
    });
    let other_host = responses.iter().position(|response| matches!(response, Err(true)));
    let hosts = Vec::from_iter(responses.into_iter().flatten().filter(|status| status.is_admitted));
    if let Some(index) = other_host.filter(|_| hosts.is_empty()) {
        bail!(
            "host {index} ({}) runs another release of slotsim; use its binary, or stop the run's hosts first",
            cluster.list_host_addresses()[index].ip()
        );
    }
    Ok(hosts)
}

/// Returns the transport that carries a supervisor's messages to the hosts.
pub fn create_transport(cluster: ClusterSettings) -> Transport {
    Transport::Remote(Box::new(move |host_index| {
        let (cluster, mut client) = (cluster.clone(), None);
        // The address of a host that has just joined may arrive after the first message for it.
        Box::new(move |request| {
            let mut current = client.take().unwrap_or_else(|| cluster.create_client(host_index));
            current.send_request(&Request::Supervisor(request)).inspect(|_| client = Some(current))
        })
    }))
}

/// Tells the coordinator why this host exits. The host also prints `error`, so a failure to send it is ignored.
pub fn report_failure(cluster: &ClusterSettings, host_index: usize, error: &anyhow::Error) {
    let request = Request::Failure { host_index, cause: format!("{error:#}") };
    let _ = Client::new(cluster.coordinator_address, cluster.key).send_request::<()>(&request);
}
