//! Finds a store from another continuation of the run, which exists once a backup of the run has been resumed.
//!
//! It has the run's chain id and looks like an older copy, but its node would serve other records and never catch up.
//! A block's id covers its ancestors, so two chains are compared at the last slot that both reach.

use std::collections::BTreeSet;
use std::sync::Arc;

use anyhow::{Result, bail};
use borsh::{BorshDeserialize, BorshSerialize};
use rayon::prelude::*;
use slotsim_node::is_store_replaced;
use slotsim_results::{RowOutcome, RunDirectory, SlotRow};
use slotsim_store::{Reader, read_store_progress};
use slotsim_types::{BlockRef, Config, Digest, NodeId, Slot};

use crate::consistency::EvidenceEnd;
use crate::layout::{Layout, get_role_and_index};

/// The archive can trail the log, so its last block is searched in this many slots up to the tip.
const SEARCHED_SLOT_COUNT: u32 = 8;
/// The number of a host's stores with which a replaced store is compared.
const REFERENCE_STORE_COUNT: usize = 8;
/// A reference can itself be an undetected foreign store, so one conflict is not sufficient.
const MIN_CONFLICT_COUNT: usize = 2;

/// A committed block in the store of `node`.
#[derive(Clone, Copy, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct StoredBlock {
    pub slot: Slot,
    id: Digest,
    /// The chain has no further block up to this slot.
    pub end_slot: Slot,
    node: NodeId,
}

impl StoredBlock {
    /// Returns the last block up to `slot` in the store of `node`; `None` if its chain is empty or unreadable.
    pub fn read(layout: &Layout, config: &Arc<Config>, node: NodeId, slot: Slot) -> Option<StoredBlock> {
        let directory = layout.get_node_arguments(config, node).data_directory;
        let reader = Reader::open(&directory, config.clone(), node);
        let read_last_block = |after_slot, limit| reader.read_chain(after_slot, limit).ok()??.blocks.pop();
        let read_tip_slot = || Some(read_store_progress(&directory, config, node).ok()?.tip_slot);
        let (BlockRef { slot, id }, end_slot) = match read_last_block(slot, 1) {
            Some(child) => (child.get_parent(), child.slot - 1),
            None => {
                let block = read_last_block(read_tip_slot()? - u64::from(SEARCHED_SLOT_COUNT), SEARCHED_SLOT_COUNT)?;
                (block.get_ref(), block.slot)
            }
        };
        Some(StoredBlock { slot, id, end_slot, node })
    }

    pub fn has_same_id(&self, other: &StoredBlock) -> bool {
        self.id == other.id
    }

    pub fn conflicts_with(&self, other: &StoredBlock) -> bool {
        self.slot <= other.end_slot && other.slot <= self.end_slot && self.id != other.id
    }
}

/// Returns whether the stores of several nodes in `references` conflict with a store, and none confirms it.
/// `read_block` returns that store's last block up to a slot.
pub fn is_store_foreign(references: &[StoredBlock], read_block: impl Fn(Slot) -> Option<StoredBlock>) -> bool {
    let mut conflicting_nodes = BTreeSet::new();
    for reference in references {
        match read_block(reference.end_slot) {
            Some(block) if block.has_same_id(reference) => return false,
            Some(block) if block.conflicts_with(reference) => conflicting_nodes.insert(reference.node),
            _ => continue,
        };
    }
    conflicting_nodes.len() >= MIN_CONFLICT_COUNT
}

/// Returns the last block up to `slot` of each of `nodes` that has one.
pub fn read_stored_blocks(layout: &Layout, config: &Arc<Config>, nodes: &[NodeId], slot: Slot) -> Vec<StoredBlock> {
    nodes.par_iter().filter_map(|&node| StoredBlock::read(layout, config, node, slot)).collect()
}

/// Like [`read_stored_blocks`], for a sample of those of `nodes` whose stores this run has opened since their last replacement.
pub fn read_reference_blocks(layout: &Layout, config: &Arc<Config>, nodes: &[NodeId], slot: Slot) -> Vec<StoredBlock> {
    let is_original = |&node: &NodeId| {
        is_store_replaced(&layout.get_node_arguments(config, node)).is_ok_and(|is_replaced| !is_replaced)
    };
    let nodes = Vec::from_iter(nodes.iter().copied().filter(is_original));
    let sample = nodes.iter().step_by(nodes.len().div_ceil(REFERENCE_STORE_COUNT).max(1));
    sample.filter_map(|&node| StoredBlock::read(layout, config, node, slot)).collect()
}

/// The blocks that `slots.csv` shows as saved.
pub struct SavedRows {
    rows: Vec<SlotRow>,
    evidence: EvidenceEnd,
    /// The slot at which stores must be read for a comparison.
    pub last_slot: Slot,
}

impl SavedRows {
    pub fn read(layout: &Layout, evidence: EvidenceEnd) -> SavedRows {
        // `resume` writes the rows again from the evidence, so it does not need them.
        let rows =
            RunDirectory::open(layout.get_root()).and_then(|directory| directory.read_rows()).unwrap_or_default();
        let last_row = rows.iter().rfind(|row| row.outcome != RowOutcome::Unsaved);
        SavedRows { last_slot: Slot(last_row.map_or(0, |row| row.slot)).min(evidence.saved_slot), rows, evidence }
    }

    /// Fails if one of `blocks` contradicts the rows, and none confirms them.
    pub fn check_run_directory(&self, blocks: &[StoredBlock]) -> Result<()> {
        let is_confirmation = |block: &StoredBlock| {
            (block.slot..=block.end_slot).contains(&self.last_slot)
                && find_foreign_block(&self.rows, self.evidence, &[*block]).is_none()
        };
        match find_foreign_block(&self.rows, self.evidence, blocks) {
            Some(block) if !blocks.iter().any(is_confirmation) => bail!(
                "the run directory and the stores are from different continuations of this run: no store has the blocks of \
                 slots.csv up to slot {}; use the run directory that belongs to these stores, or a backup from which they descend",
                block.end_slot.min(self.last_slot)
            ),
            _ => Ok(()),
        }
    }

    /// Fails if one of `blocks` contradicts the rows. `node_hosts` has the host index of each node.
    pub fn check_stored_blocks(&self, config: &Config, blocks: &[StoredBlock], node_hosts: &[usize]) -> Result<()> {
        self.check_run_directory(blocks)?;
        if let Some(StoredBlock { end_slot, node, .. }) = find_foreign_block(&self.rows, self.evidence, blocks) {
            let ((role, index), host_index) = (get_role_and_index(config, node), node_hosts[node.as_usize()]);
            bail!(
                "the store of {role} {index} is from another continuation of this run: its blocks up to slot {} are not those \
                 in slots.csv; restore this run's store, or delete nodes/{role}-{index}/data on host {host_index}",
                end_slot.min(self.last_slot)
            );
        }
        Ok(())
    }
}

/// After a violation the run itself may have forked, and must still be able to finish. A chain that only lacks the blocks of the
/// last rows is not foreign either: the run's own nodes save such a chain if they lose their disks after the evidence's end.
fn find_foreign_block(rows: &[SlotRow], evidence: EvidenceEnd, blocks: &[StoredBlock]) -> Option<StoredBlock> {
    blocks.iter().copied().filter(|block| !evidence.has_violation && block.slot <= evidence.saved_slot).find(|block| {
        let row = (block.slot.0 as usize).checked_sub(1).and_then(|index| rows.get(index));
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
            let block = StoredBlock { slot: Slot(slot), id, end_slot: Slot(slot), node: NodeId(0) };
            assert_eq!(find_foreign_block(&rows, evidence, &[block]).is_some(), expected, "slot {slot}");
        }
    }

    fn create_block(slot: u64, id: u8, end_slot: u64) -> StoredBlock {
        StoredBlock { slot: Slot(slot), id: Digest([id; 32]), end_slot: Slot(end_slot), node: NodeId(0) }
    }

    #[test]
    fn run_that_forks_after_the_last_saved_row_is_not_refused() {
        let rows = [1, 2, 3].map(|id| SlotRow {
            outcome: RowOutcome::Proven,
            block_id: Some(Digest([id; 32])),
            ..SlotRow::default()
        });
        let evidence = EvidenceEnd { saved_slot: Slot(3), ..EvidenceEnd::default() };
        let rows = SavedRows { rows: rows.into(), evidence, last_slot: Slot(3) };
        let check_blocks = |blocks: &[_]| rows.check_stored_blocks(&Config::new_uniform(4, 1), blocks, &[0; 5]);
        // The chain continues in slot 22 from genesis after a loss of all disks, or from block 1 after a rollback.
        for block in [create_block(0, 0, 21), create_block(1, 1, 21)] {
            check_blocks(&[block]).unwrap();
            check_blocks(&[block, create_block(3, 3, 3)]).unwrap();
        }
        assert!(check_blocks(&[create_block(2, 9, 21)]).is_err());
    }

    /// Compares a store whose block of each slot has the slot as its id with `references`, given as (node, slot, id).
    fn is_foreign_for_references(references: &[(u32, u64, u8)]) -> bool {
        let create_reference = |&(node, slot, id)| StoredBlock { node: NodeId(node), ..create_block(slot, id, slot) };
        let references = Vec::from_iter(references.iter().map(create_reference));
        is_store_foreign(&references, |Slot(slot)| Some(create_block(slot, slot as u8, slot)))
    }

    #[test]
    fn store_is_foreign_only_if_several_references_conflict_and_none_confirms_it() {
        for (references, expected) in [
            (&[][..], false),
            (&[(0, 9, 99)], false),
            (&[(0, 9, 99), (0, 9, 99)], false),
            (&[(0, 9, 99), (1, 9, 9)], false),
            (&[(0, 9, 99), (1, 9, 99), (2, 9, 9)], false),
            (&[(2, 8, 8), (0, 9, 99), (1, 9, 99)], false),
            (&[(0, 9, 99), (1, 8, 98)], true),
        ] {
            assert_eq!(is_foreign_for_references(references), expected, "{references:?}");
        }
    }

    #[test]
    #[should_panic(expected = "a reference that ends before the divergence confirms the store")]
    fn store_is_foreign_although_a_lagging_reference_has_its_prefix() {
        let is_foreign = is_foreign_for_references(&[(0, 9, 99), (1, 9, 99), (2, 1, 1)]);
        assert!(is_foreign, "a reference that ends before the divergence confirms the store");
    }

    #[test]
    #[should_panic(expected = "expected is_foreign = true")]
    fn store_that_skips_the_block_of_a_row_is_foreign() {
        let rows = [(RowOutcome::Proven, Some(1)), (RowOutcome::Empty, None), (RowOutcome::Proven, Some(3))]
            .map(|(outcome, id)| SlotRow { outcome, block_id: id.map(|id| Digest([id; 32])), ..SlotRow::default() });
        let evidence = EvidenceEnd { saved_slot: Slot(3), ..EvidenceEnd::default() };
        for (block, expected) in [
            (create_block(1, 1, 2), false),
            (create_block(3, 3, 99), false),
            (create_block(1, 1, 99), true),
            (create_block(0, 0, 1), true),
        ] {
            assert_eq!(
                find_foreign_block(&rows, evidence, &[block]).is_some(),
                expected,
                "expected is_foreign = {expected} for {block:?}"
            );
        }
    }

    #[test]
    fn blocks_conflict_only_if_they_differ_and_share_a_slot() {
        let block = create_block(5, 1, 7);
        for (other, expected) in [
            (create_block(5, 1, 5), false),
            (create_block(3, 2, 4), false),
            (create_block(8, 2, 8), false),
            (create_block(5, 2, 5), true),
            (create_block(7, 2, 7), true),
            (create_block(3, 2, 5), true),
        ] {
            assert_eq!([block.conflicts_with(&other), other.conflicts_with(&block)], [expected; 2], "{other:?}");
        }
    }

    #[test]
    #[should_panic(expected = "two stores with different blocks of slot 2 are accepted")]
    fn store_that_differs_only_after_the_last_saved_row_is_foreign() {
        let [own_id, other_id] = [Digest([1; 32]), Digest([2; 32])];
        let rows = [SlotRow { outcome: RowOutcome::Proven, block_id: Some(own_id), ..SlotRow::default() }];
        let evidence = EvidenceEnd { watermark: 0, saved_slot: Slot(1), has_violation: false };
        let is_refused = |slot| {
            let create_block =
                |(node, id)| StoredBlock { slot: Slot(slot), id, end_slot: Slot(slot), node: NodeId(node) };
            find_foreign_block(&rows, evidence, &[(0, own_id), (1, other_id)].map(create_block)).is_some()
        };
        for slot in [1, 2] {
            assert!(is_refused(slot), "two stores with different blocks of slot {slot} are accepted");
        }
    }
}
