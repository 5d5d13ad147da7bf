//! Lets a node retrieve several payloads at a time only while it has one of its host's concurrency leases.

use crate::{
    buffers::BufferPool,
    download_lease::{DownloadLease, POLL_INTERVAL},
};
use tokio::{sync::OwnedSemaphorePermit, time::sleep};

/// The node checks at every such poll whether it still needs the lease.
const IDLE_POLL_COUNT: usize = 10;

/// Lifts the restriction of `buffers`, which `reserved_permits` enforce, while the node has `lease` and needs it.
///
/// A node without the lease still makes progress, so no node gives up its lease for another.
pub(crate) async fn manage_concurrency(
    buffers: &BufferPool,
    mut reserved_permits: [OwnedSemaphorePermit; 2],
    lease: &dyn DownloadLease,
) {
    loop {
        buffers.wait_for_contention().await;
        if !lease.acquire() {
            sleep(POLL_INTERVAL).await;
            continue;
        }
        buffers.lift_restriction(reserved_permits);
        for poll_count in 1.. {
            sleep(POLL_INTERVAL).await;
            if !lease.acquire() || (poll_count % IDLE_POLL_COUNT == 0 && buffers.is_within_restriction()) {
                break;
            }
        }
        reserved_permits = buffers.restrict_concurrency().await;
        lease.release();
    }
}
