//! Reads the hosts' stores after a loss, on its own connections, because the checker's connections wait for the lost host.

use std::thread;

use anyhow::{Context, Result};
use slotsim_agent::audit::ShardSearch;
use slotsim_agent::messages::Request;
use slotsim_channel::Client;
use slotsim_control::bundle::ClusterSettings;
use slotsim_types::{Bitmap, ChainSegment, NodeId, PayloadId, Slot};

use crate::shard_audit::AuditedStores;

pub struct ShardAuditClient {
    clients: Vec<Client>,
    node_hosts: Vec<usize>,
}

impl ShardAuditClient {
    /// `node_hosts` holds the index of each node's host.
    pub fn new(cluster: &ClusterSettings, node_hosts: Vec<usize>) -> ShardAuditClient {
        let clients = cluster.host_addresses.iter().map(|&address| Client::new(address, cluster.key)).collect();
        ShardAuditClient { clients, node_hosts }
    }
}

fn describe_failure(host_index: usize) -> String {
    format!("the disks of host {host_index} cannot be read")
}

impl AuditedStores for ShardAuditClient {
    fn read_chain(&mut self, node: NodeId, after_slot: Slot) -> Result<Option<ChainSegment>> {
        let (host_index, request) = (self.node_hosts[node.as_usize()], Request::ValidationChain { node, after_slot });
        self.clients[host_index].send_request(&request).with_context(|| describe_failure(host_index))
    }

    fn count_holders(
        &mut self,
        validators: &Bitmap,
        payloads: &[PayloadId],
        search: ShardSearch,
    ) -> Result<Vec<usize>> {
        thread::scope(|scope| {
            let mut threads = Vec::new();
            for (index, client) in self.clients.iter_mut().enumerate() {
                let validators: Bitmap =
                    validators.iter().filter(|node| self.node_hosts[node.as_usize()] == index).collect();
                if !validators.is_empty() {
                    let request = Request::HolderCounts { validators, payloads: payloads.to_vec(), search };
                    threads.push((index, scope.spawn(move || client.send_request::<Vec<usize>>(&request))));
                }
            }
            let mut totals = vec![0; payloads.len()];
            for (index, thread) in threads {
                let counts =
                    thread.join().expect("a request does not panic").with_context(|| describe_failure(index))?;
                totals.iter_mut().zip(counts).for_each(|(total, count)| *total += count);
            }
            Ok(totals)
        })
    }
}
