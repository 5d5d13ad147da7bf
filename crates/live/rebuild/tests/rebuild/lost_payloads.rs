//! The loss of a host that has shards of a payload which can no longer be decoded.

use crate::cluster::{Cluster, LOST_NODES};
use slotsim_rebuild::check_rebuild_counts;
use slotsim_types::{Bitmap, NodeId};

/// Only two validators, both on host 2, have shards, and three are required. Their stores need only their own spare shards.
/// See `journal/bugs/failover/hosts-lost-payload-defeats-failover.md`.
#[test]
#[should_panic(expected = "2 shards of the payload")]
fn host_with_the_last_shards_of_a_lost_payload_can_be_rebuilt() {
    let mut cluster = Cluster::start(None, 3000);
    [5, 6].into_iter().for_each(|index| cluster.commit_blocks(NodeId(index), 1..=20));
    let slots = cluster.save_catalog(2).list_held_slots(&cluster.config, &Bitmap::from_iter(LOST_NODES)).unwrap();
    let result = check_rebuild_counts(&cluster.config, &*cluster.create_hosts(0..4), &slots.into_iter().collect());
    result.map_err(|error| error.to_string()).unwrap();
}
