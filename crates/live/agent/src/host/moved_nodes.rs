//! The directories of nodes that a host has handed to another.
//!
//! If the replay of the move differs, the nodes return to them. They therefore keep their names until a later checkpoint.

use std::collections::BTreeMap;
use std::fs;

use anyhow::{Context, Result};
use slotsim_control::layout::create_directory;
use slotsim_supervisor::{GenerationId, Lineage, StoreReport};
use slotsim_types::NodeId;

use super::jobs::JobContext;

/// Returns each node that has left the host `host_index` and has not returned, with the generation of that move.
fn list_departures(lineage: &Lineage, host_index: usize) -> BTreeMap<NodeId, GenerationId> {
    let mut departures = BTreeMap::new();
    for (generation, start) in &lineage.generations {
        departures
            .extend(start.moves.iter().filter(|it| it.from_host == host_index).map(|it| (it.node, generation.id)));
    }
    departures.retain(|node, _| lineage.node_hosts[node.as_usize()] != host_index);
    departures
}

impl JobContext {
    /// Renames the directories of the nodes that have left up to `last_generation`, so that a node which moves back starts
    /// without files. Those nodes must have exited, and their moves must be final.
    pub fn isolate_moved_nodes(&self, lineage: &Lineage, last_generation: GenerationId) -> Result<()> {
        let parent = self.layout.get_moved_nodes_directory();
        for (node, generation) in list_departures(lineage, self.host_index) {
            let source = self.layout.get_node_directory(&self.config, node);
            let target = parent.join(format!("node-{node}-generation-{}", generation.number));
            if generation <= last_generation && source.exists() && !target.exists() {
                create_directory(&parent)?;
                fs::rename(&source, target).with_context(|| format!("cannot rename {}", source.display()))?;
            }
        }
        Ok(())
    }

    /// Reads the stores here to which nodes may return from `generation`, except those of the nodes that are still `is_hosted`.
    pub fn read_moved_stores(
        &self,
        lineage: &Lineage,
        generation: GenerationId,
        is_hosted: impl Fn(NodeId) -> bool,
    ) -> Result<Vec<(NodeId, StoreReport)>> {
        let starts = lineage.generations.iter().filter(|(it, _)| it.id == generation);
        let stores = starts.flat_map(|(_, start)| &start.placement.previous_stores);
        let nodes = stores.filter(|&(&node, store)| store.host == self.host_index && !is_hosted(node));
        let read_store = |(&node, _)| Ok(self.stores.read_report(node)?.map(|report| (node, report)));
        nodes.map(read_store).filter_map(Result::transpose).collect()
    }

    /// Call it when a checkpoint is complete. What a failure leaves only takes space, until the next call.
    pub fn remove_moved_directories(&self) {
        let entries = fs::read_dir(self.layout.get_moved_nodes_directory()).into_iter().flatten().flatten();
        entries.for_each(|entry| _ = fs::remove_dir_all(entry.path()));
    }
}
