//! A node's access to the download leases of its host.

use crate::sys::release_freed_memory;
use slotsim_api::DownloadLease;
use slotsim_clock::{ClockTable, DOWNLOAD_LEASE_COUNT, get_monotonic_time};
use slotsim_types::{Config, NodeId};
use std::sync::Arc;

struct HostLease {
    table: Arc<ClockTable>,
    node: NodeId,
}

/// Returns `None` if the run has a lease for every node.
pub(crate) fn create_download_lease(
    config: &Config,
    table: Arc<ClockTable>,
    node: NodeId,
) -> Option<Arc<dyn DownloadLease>> {
    (config.get_node_count() > DOWNLOAD_LEASE_COUNT).then(|| Arc::new(HostLease { table, node }) as _)
}

impl DownloadLease for HostLease {
    fn acquire(&self) -> bool {
        self.table.get_download_leases().acquire_lease(self.node, get_monotonic_time())
    }

    fn release(&self) {
        release_freed_memory();
        self.table.get_download_leases().release_lease(self.node);
    }

    fn has_waiting_node(&self) -> bool {
        self.table.get_download_leases().has_waiting_node(get_monotonic_time())
    }
}
