//! Keeps a node from starting with a store of another continuation that was put in place during the run.

use std::fs;

use anyhow::{Context, Result};
use slotsim_control::foreign_stores::{StoredBlock, is_store_foreign, read_reference_blocks};
use slotsim_control::layout::{get_role_and_index, sync_path};
use slotsim_control::plan::Plan;
use slotsim_node::is_store_replaced;
use slotsim_types::{NodeId, Slot};

use super::jobs::JobContext;
use crate::requests::request_reference_blocks;

/// No chain reaches this slot.
const MAX_SLOT: Slot = Slot(u32::MAX as u64);

/// Renames the store of `node`, which is down, if it is a copy whose chain conflicts with the stores that this run has written.
/// The node then starts as after the loss of its disk. A store that the node itself has written stays, so no fork is hidden.
pub fn rename_foreign_store(context: &JobContext, plan: &Plan, node: NodeId) -> Result<()> {
    let JobContext { layout, config, .. } = context;
    let arguments = layout.get_node_arguments(config, node);
    let read_block = |slot| StoredBlock::read(layout, config, node, slot);
    let Some(tip) = is_store_replaced(&arguments).unwrap_or(false).then(|| read_block(MAX_SLOT)).flatten() else {
        return Ok(());
    };
    let mut references =
        read_reference_blocks(layout, config, &plan.list_host_nodes(config, context.host_index), tip.slot);
    let is_confirmed = references.iter().any(|it| read_block(it.end_slot).is_some_and(|block| block.has_same_id(it)));
    if let Some(bundle) = context.bundle.as_ref().filter(|_| !is_confirmed) {
        references.extend(request_reference_blocks(&bundle.cluster, plan, tip.slot));
    }
    if is_store_foreign(&references, read_block) {
        let (source, (role, index)) = (arguments.data_directory, get_role_and_index(config, node));
        let target = source.with_extension(format!("foreign-{}", slotsim_clock::get_monotonic_time()));
        let cause = format!("the store of {role} {index} is from another continuation of this run");
        fs::rename(&source, &target).with_context(|| format!("{cause}; cannot rename {}", source.display()))?;
        sync_path(&layout.get_node_directory(config, node))?;
        eprintln!("warning: {cause}; it is now {}, and the node starts with an empty store", target.display());
    }
    Ok(())
}
