//! Finds a store from another continuation of the run, which exists once a backup of the run has been resumed.
//!
//! It has the run's chain id and looks like an older copy, but its node would serve other records and never catch up.

use std::collections::BTreeMap;
use std::sync::Arc;

use anyhow::{Result, bail};
use rayon::prelude::*;
use serde::{Deserialize, Serialize};
use slotsim_results::{RowOutcome, RunDirectory, SlotRow};
use slotsim_store::Reader;
use slotsim_types::{Config, Digest, NodeId, Slot};

use crate::consistency::{EvidenceEnd, StoppedHost};
use crate::layout::{Layout, get_role_and_index};
use crate::stored_data::NodeData;

/// The rows trail the stores by a few slots, so the blocks of this many slots up to each tip are compared.
const COMPARED_SLOT_COUNT: u32 = 8;

/// A committed block, and one of the nodes whose stores have it.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct StoredBlock {
    slot: Slot,
    id: Digest,
    node: NodeId,
}

/// Returns the distinct blocks at the ends of the chains of `nodes`. An unreadable chain has none.
pub fn read_latest_blocks(layout: &Layout, config: &Arc<Config>, nodes: &[NodeData]) -> Vec<StoredBlock> {
    let read_blocks = |&NodeData { node, tip_slot, .. }: &NodeData| {
        let reader = Reader::open(&layout.get_node_arguments(config, node).data_directory, config.clone(), node);
        let segment = reader.read_chain(tip_slot - u64::from(COMPARED_SLOT_COUNT), COMPARED_SLOT_COUNT).ok().flatten();
        Vec::from_iter(segment.iter().flat_map(|segment| &segment.blocks).map(|block| (block.get_ref(), node)))
    };
    let blocks: BTreeMap<_, _> = nodes.par_iter().flat_map_iter(read_blocks).collect();
    blocks.into_iter().map(|(block, node)| StoredBlock { slot: block.slot, id: block.id, node }).collect()
}

/// Fails if a store of `hosts` has a block that the rows of the run in `layout` contradict.
pub fn check_stored_blocks(
    layout: &Layout,
    config: &Config,
    evidence: EvidenceEnd,
    hosts: &[StoppedHost],
) -> Result<()> {
    // `resume` writes the rows again from the evidence, so it does not need them.
    let rows = RunDirectory::open(layout.get_root()).and_then(|directory| directory.read_rows()).unwrap_or_default();
    for host in hosts {
        if let Some(StoredBlock { slot, node, .. }) = find_foreign_block(&rows, evidence, &host.data.latest_blocks) {
            let ((role, index), host_index) = (get_role_and_index(config, node), host.index);
            bail!(
                "the store of {role} {index} is from another continuation of this run: its block of slot {slot} is not the \
                 one in slots.csv; restore this run's store, or delete nodes/{role}-{index}/data on host {host_index}"
            );
        }
    }
    Ok(())
}

/// After a violation the run itself may have forked, and must still be able to finish.
fn find_foreign_block(rows: &[SlotRow], evidence: EvidenceEnd, blocks: &[StoredBlock]) -> Option<StoredBlock> {
    blocks.iter().copied().filter(|block| !evidence.has_violation && block.slot <= evidence.saved_slot).find(|block| {
        let row = block.slot.0.checked_sub(1).and_then(|index| rows.get(index as usize));
        row.is_some_and(|row| row.outcome != RowOutcome::Unsaved && row.block_id != Some(block.id))
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn block_is_foreign_only_if_a_saved_row_of_a_run_without_a_violation_contradicts_it() {
        let [own_id, other_id] = [Digest([1; 32]), Digest([2; 32])];
        let rows = [(RowOutcome::Proven, Some(own_id)), (RowOutcome::Empty, None), (RowOutcome::Unsaved, None)]
            .map(|(outcome, block_id)| SlotRow { outcome, block_id, ..SlotRow::default() });
        for (slot, id, saved_slot, has_violation, expected) in [
            (1, own_id, 9, false, false),
            (1, other_id, 9, false, true),
            (1, other_id, 9, true, false),
            (2, other_id, 9, false, true),
            (2, other_id, 1, false, false),
            (3, other_id, 9, false, false),
            (4, other_id, 9, false, false),
        ] {
            let evidence = EvidenceEnd { watermark: 0, saved_slot: Slot(saved_slot), has_violation };
            let block = StoredBlock { slot: Slot(slot), id, node: NodeId(0) };
            assert_eq!(find_foreign_block(&rows, evidence, &[block]).is_some(), expected, "slot {slot}");
        }
    }

    #[test]
    #[should_panic(expected = "two stores with different blocks of slot 2 are accepted")]
    fn store_that_differs_only_after_the_last_saved_row_is_foreign() {
        let [own_id, other_id] = [Digest([1; 32]), Digest([2; 32])];
        let rows = [SlotRow { outcome: RowOutcome::Proven, block_id: Some(own_id), ..SlotRow::default() }];
        let evidence = EvidenceEnd { watermark: 0, saved_slot: Slot(1), has_violation: false };
        let is_refused = |slot| {
            let create_block = |(node, id)| StoredBlock { slot: Slot(slot), id, node: NodeId(node) };
            find_foreign_block(&rows, evidence, &[(0, own_id), (1, other_id)].map(create_block)).is_some()
        };
        for slot in [1, 2] {
            assert!(is_refused(slot), "two stores with different blocks of slot {slot} are accepted");
        }
    }
}
