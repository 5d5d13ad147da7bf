//! Other coding rates and custody counts (P1).

use crate::support::*;
use slotsim_backend::RealBackend;
use slotsim_core::testing::{Cluster, Disk};
use slotsim_types::{Config, Input, NodeId};
use std::sync::Arc;

#[test]
fn repaired_validators_alone_rebuild_if_their_shards_are_distinct_enough() {
    // Validator i holds shards i, i + 3 and i + 6, so these have nine and five of the seven distinct ones that a rebuild needs.
    for (survivors, expected) in [([0, 1, 2], true), ([0, 3, 6], false)] {
        let config = Config { data_shard_count: Some(7), custody_count: Some(3), ..Config::new_uniform(10, 2) };
        let mut cluster = Cluster::new(config.clone(), Arc::new(RealBackend::from_seed(Arc::new(config)).unwrap()));
        cluster.run_until_slot(4);
        let payload = *cluster.hosts[0].disk.shards.keys().next().unwrap();
        for node in survivors.map(NodeId) {
            cluster.crash_node(node);
            cluster.hosts[node.as_usize()].disk = Disk::default();
            cluster.restart_node(node);
        }
        cluster.run_until_slot(14);
        list_nodes(&cluster).into_iter().for_each(|node| cluster.crash_node(node));
        survivors.into_iter().for_each(|index| cluster.restart_node(NodeId(index)));
        cluster.deliver_input(NodeId(0), Input::PayloadRequested(payload));
        cluster.run_until_slot(24);
        assert_eq!(cluster.hosts[0].retrieved_payloads[0].1.is_ok(), expected, "{survivors:?}");
    }
}
