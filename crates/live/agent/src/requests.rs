//! Requests to the services of all hosts at once.

use std::thread;

use anyhow::Result;
use slotsim_channel::Client;
use slotsim_control::bundle::ClusterSettings;
use slotsim_control::foreign_stores::StoredBlock;
use slotsim_control::plan::Plan;
use slotsim_types::{Bitmap, Slot};

use crate::messages::Request;

/// Runs `call` with a client of each host, all at once, and returns the results in the order of the hosts.
pub fn call_hosts<T: Send>(cluster: &ClusterSettings, call: impl Fn(Client) -> T + Sync) -> Vec<T> {
    thread::scope(|scope| {
        let clients = cluster.host_addresses.iter().map(|&address| Client::new(address, cluster.key));
        let threads: Vec<_> = clients.map(|client| scope.spawn(|| call(client))).collect();
        threads.into_iter().map(|thread| thread.join().expect("a request does not panic")).collect()
    })
}

/// Returns for each host its nodes that lack data; `None` unless its service answers, with a plan of `attempt`.
pub fn request_unrepaired_nodes(cluster: &ClusterSettings, attempt: u32) -> Vec<Option<Bitmap>> {
    call_hosts(cluster, |mut client| client.send_request(&Request::UnrepairedNodes { attempt }).ok())
}

/// Sends `request` to the remaining hosts of `plan`, all at once.
pub fn request_blocks(cluster: &ClusterSettings, plan: &Plan, request: &Request) -> Vec<Result<Vec<StoredBlock>>> {
    let host_addresses = plan.iter_remaining_hosts().map(|index| cluster.host_addresses[index]).collect();
    call_hosts(&ClusterSettings { host_addresses, ..cluster.clone() }, |mut client| client.send_request(request))
}

/// Returns the last block up to `slot` in some stores of each host that answers. None of those stores is a copy.
pub fn request_reference_blocks(cluster: &ClusterSettings, plan: &Plan, slot: Slot) -> Vec<StoredBlock> {
    request_blocks(cluster, plan, &Request::ReferenceBlocks { slot }).into_iter().flatten().flatten().collect()
}
