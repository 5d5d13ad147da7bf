//! Turns a saved cluster of the virtual engine into a [`ClusterState`].

use crate::{
    cluster_state::ClusterState,
    error::Result,
    holdings::{NodeChain, list_holdings},
};
use rayon::prelude::*;
use slotsim_store::CommittedBlock;
use slotsim_virtual::planning::{ChainEntries, ExportedNode, PlanningEngine, SavedCluster};
use std::any::Any;

/// The nodes of one batch share their loaded blocks and certificates.
const BATCH_NODE_COUNT: usize = 64;

/// Returns the state of `cluster`, whose `engine` has a real backend, and the chain that its holdings refer to.
pub fn export_cluster(engine: &PlanningEngine, cluster: &SavedCluster) -> Result<(ClusterState, Vec<CommittedBlock>)> {
    export_rewritten_cluster(engine, (cluster, cluster.get_chain()), &|_| {})
}

/// Like [`export_cluster`], but passes each value through `rewriter`. `chain` is what that makes of the cluster's chain.
pub fn export_rewritten_cluster(
    engine: &PlanningEngine,
    (cluster, chain): (&SavedCluster, &ChainEntries),
    rewriter: &(dyn Fn(&mut dyn Any) + Sync),
) -> Result<(ClusterState, Vec<CommittedBlock>)> {
    let (config, slot) = (engine.get_config(), cluster.get_slot());
    let export_batch = |start: usize| {
        let (indices, mut nodes) = (start..config.get_node_count().min(start + BATCH_NODE_COUNT), Vec::new());
        let add_node = |ExportedNode { state, chain_length, own_entries }| {
            nodes.push((state.encode(config, slot), NodeChain::new(chain_length, own_entries, &state.disk)));
        };
        engine.export_nodes((cluster, chain), indices, Some(rewriter), add_node)?;
        Ok(nodes)
    };
    let starts = (0..config.get_node_count()).into_par_iter().step_by(BATCH_NODE_COUNT);
    let batches: Vec<_> = starts.map(export_batch).collect::<Result<_>>()?;
    let (nodes, node_chains): (Vec<_>, Vec<_>) = batches.into_iter().flatten().unzip();
    let (chain, holdings) = list_holdings(chain, &node_chains);
    Ok((ClusterState { slot, nodes, holdings }, chain))
}
