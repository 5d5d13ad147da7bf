//! A node's access to the download leases of its host.

use crate::sys::release_freed_memory;
use slotsim_api::{DownloadLease, MAX_CONCURRENT_PAYLOAD_COUNT, MAX_RESTRICTED_PAYLOAD_COUNT};
use slotsim_clock::{ClockTable, DOWNLOAD_LEASE_COUNT, DownloadLeases, get_monotonic_time};
use slotsim_types::{Config, NodeId};
use std::sync::Arc;

/// The memory that the concurrency leases of a host may add together, unless one alone adds more.
const MAX_CONCURRENCY_BYTES: usize = 300_000_000;

/// Returns how many nodes of a host may retrieve several payloads at a time.
pub fn count_concurrency_leases(config: &Config) -> usize {
    let lease_bytes = (MAX_CONCURRENT_PAYLOAD_COUNT - MAX_RESTRICTED_PAYLOAD_COUNT) * config.max_payload_bytes as usize;
    (MAX_CONCURRENCY_BYTES / lease_bytes.max(1)).clamp(1, DOWNLOAD_LEASE_COUNT)
}

struct HostLease {
    table: Arc<ClockTable>,
    get_leases: fn(&ClockTable) -> &DownloadLeases,
    lease_count: usize,
    node: NodeId,
}

/// Returns `None` if the run has a lease for every node.
pub(crate) fn create_download_lease(
    config: &Config,
    table: Arc<ClockTable>,
    node: NodeId,
) -> Option<Arc<dyn DownloadLease>> {
    let lease =
        HostLease { table, get_leases: ClockTable::get_download_leases, lease_count: DOWNLOAD_LEASE_COUNT, node };
    (config.get_node_count() > DOWNLOAD_LEASE_COUNT).then(|| Arc::new(lease) as _)
}

/// Returns `None` if the run has one for every node that may serve downloads.
pub(crate) fn create_concurrency_lease(
    config: &Config,
    table: Arc<ClockTable>,
    node: NodeId,
) -> Option<Arc<dyn DownloadLease>> {
    let lease_count = count_concurrency_leases(config);
    let lease = HostLease { table, get_leases: ClockTable::get_concurrency_leases, lease_count, node };
    (config.get_node_count().min(DOWNLOAD_LEASE_COUNT) > lease_count).then(|| Arc::new(lease) as _)
}

impl DownloadLease for HostLease {
    fn acquire(&self) -> bool {
        (self.get_leases)(&self.table).acquire_limited_lease(self.node, get_monotonic_time(), self.lease_count)
    }

    fn release(&self) {
        release_freed_memory();
        (self.get_leases)(&self.table).release_lease(self.node);
    }

    fn has_waiting_node(&self) -> bool {
        (self.get_leases)(&self.table).has_waiting_node(get_monotonic_time())
    }
}
