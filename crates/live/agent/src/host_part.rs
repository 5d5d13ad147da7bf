//! A host's part of a checkpoint.

use std::collections::BTreeMap;

use anyhow::{Context, Result};
use slotsim_checkpoint::{PartId, PartStore};
use slotsim_node::NodePart;
use slotsim_rebuild::SavedCatalog;
use slotsim_state::{Environment, Saveable};
use slotsim_types::NodeId;

/// Saving it stores the values that are equal in several nodes once.
#[derive(Saveable)]
pub struct HostPart {
    pub nodes: BTreeMap<NodeId, NodePart>,
    /// From which the nodes' archives are rebuilt.
    pub catalog: SavedCatalog,
}

impl HostPart {
    pub fn read(store: &PartStore, id: PartId) -> Result<HostPart> {
        let state = store.read_state(id).with_context(|| format!("cannot read the checkpoint part {id}"))?;
        state.load_root(&Environment::default()).with_context(|| format!("cannot decode the checkpoint part {id}"))
    }
}
