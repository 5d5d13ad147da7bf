//! A host's part of a checkpoint.

use std::collections::BTreeMap;

use anyhow::{Context, Result};
use rayon::prelude::*;
use slotsim_checkpoint::{CHECKPOINT_DIRECTORY, PartId, PartStore};
use slotsim_control::layout::Layout;
use slotsim_node::NodePart;
use slotsim_regeneration::SavedCatalog;
use slotsim_state::{Environment, Saveable};
use slotsim_store::discard_undo_data;
use slotsim_types::{Config, NodeId, ProtocolTime};
use slotsim_virtual::GuideState;

/// Saving it stores the values that are equal in several nodes once.
#[derive(Saveable)]
pub struct HostPart {
    pub nodes: BTreeMap<NodeId, NodePart>,
    /// From which the nodes' archives are regenerated.
    pub catalog: SavedCatalog,
    /// The guiding run of all hosts' nodes, at an earlier time.
    pub guide_state: Option<GuideState>,
}

impl HostPart {
    pub fn read(store: &PartStore, id: PartId) -> Result<HostPart> {
        let state = store.read_state(id).with_context(|| format!("cannot read the checkpoint part {id}"))?;
        state.load_root(&Environment::default()).with_context(|| format!("cannot decode the checkpoint part {id}"))
    }
}

/// Deletes every part that host `host_index` has, and what the stores of `nodes` keep for a replay. A failure is ignored,
/// because a store on a failed disk concerns only its own node.
pub fn remove_checkpoints(layout: &Layout, config: &Config, host_index: usize, nodes: &[NodeId]) {
    _ = std::fs::remove_dir_all(layout.get_host_directory(host_index).join(CHECKPOINT_DIRECTORY));
    _ = std::fs::remove_dir_all(layout.get_moved_nodes_directory());
    nodes.par_iter().for_each(|&node| {
        _ = discard_undo_data(&layout.get_node_arguments(config, node).data_directory, ProtocolTime::MAX)
    });
}
