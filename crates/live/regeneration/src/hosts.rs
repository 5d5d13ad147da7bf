//! The hosts whose files a rebuild reads.

use crate::host_files::HostRequest;
use anyhow::{Context, Result};
use borsh::BorshDeserialize;
use slotsim_types::{Bitmap, Slot};

pub trait Hosts: Send + Sync {
    /// Returns the index and the nodes of each host, in the order in which to ask them.
    fn list_hosts(&self) -> &[(usize, Bitmap)];

    /// Like [`Hosts::list_hosts`], but a host also has the nodes that have left their stores on it since the checkpoint.
    fn list_source_hosts(&self) -> &[(usize, Bitmap)] {
        self.list_hosts()
    }

    /// Returns the number of hosts in the generation. Unlike [`Hosts::list_hosts`], it includes those without nodes.
    fn get_member_count(&self) -> usize;

    /// Returns the result of [`HostStores::answer_request`](crate::HostStores::answer_request) on host `host_index`.
    fn send_request(&self, host_index: usize, nodes: &Bitmap, request: &HostRequest) -> Result<Vec<u8>>;
}

#[derive(Clone, Copy, Debug, PartialEq, thiserror::Error)]
#[error("{count} shards of the payload of slot {slot} would remain, and {threshold} are required")]
pub struct ShardShortage {
    pub slot: Slot,
    pub count: usize,
    pub threshold: usize,
}

pub(crate) fn query_host<T: BorshDeserialize>(
    hosts: &dyn Hosts,
    (host_index, nodes): &(usize, Bitmap),
    request: &HostRequest,
) -> Result<T> {
    let response = hosts.send_request(*host_index, nodes, request);
    Ok(borsh::from_slice(&response.with_context(|| format!("the disks of host {host_index} cannot be read"))?)?)
}

pub(crate) fn query_all_hosts<T: BorshDeserialize>(hosts: &dyn Hosts, request: &HostRequest) -> Result<Vec<T>> {
    hosts.list_hosts().iter().map(|host| query_host(hosts, host, request)).collect()
}

pub(crate) fn query_source_hosts<T: BorshDeserialize>(hosts: &dyn Hosts, request: &HostRequest) -> Result<Vec<T>> {
    hosts.list_source_hosts().iter().map(|host| query_host(hosts, host, request)).collect()
}

/// Returns the slot below which payloads have expired. A node that lags still holds shards that the others have deleted.
pub(crate) fn find_custody_start(hosts: &dyn Hosts) -> Result<Slot> {
    Ok(query_all_hosts::<Slot>(hosts, &HostRequest::FindCustodyStart)?.into_iter().max().unwrap_or_default())
}
