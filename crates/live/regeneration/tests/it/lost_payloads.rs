//! The loss of a host that has shards of a payload which can no longer be decoded.

use crate::cluster::Cluster;
use crate::spare_shards::assert_host_is_rebuilt;
use slotsim_types::NodeId;

/// Only two validators, both on host 2, have shards, and three are required. Their stores need only their own spare shards.
#[test]
fn host_with_the_last_shards_of_a_lost_payload_can_be_rebuilt() {
    let mut cluster = Cluster::start(None, 3000);
    [5, 6].into_iter().for_each(|index| cluster.commit_blocks(NodeId(index), 1..=20));
    let catalogs = [0, 2].map(|host_index| cluster.save_catalog(host_index));
    assert_host_is_rebuilt(cluster, catalogs);
}
