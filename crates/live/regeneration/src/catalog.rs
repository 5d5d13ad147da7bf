//! What the archives of a host's nodes hold, with each distinct chain entry once.

use crate::entry_file::{EntryFile, Location};
use anyhow::Result;
use bytes::Bytes;
use slotsim_state::{ChunkedVec, Environment, Saveable, SavedState};
use slotsim_store::{ArchiveExtent, CommittedBlock};
use slotsim_types::{Block, BlockRef, Config, Digest, NodeId, Slot};
use std::collections::{BTreeMap, BTreeSet};
use std::fs::File;
use std::io;
use std::ops::RangeInclusive;
use std::os::unix::fs::FileExt;
use std::sync::Arc;
use xxhash_rust::xxh3::xxh3_64;

#[derive(Clone, Copy, Saveable)]
pub struct Entry {
    pub location: Location,
    is_parent_proven: bool,
}

#[derive(Clone, Copy, Saveable)]
pub struct Variant {
    pub fingerprint: u64,
    /// `None` in an empty slot.
    pub entry: Option<Entry>,
}

impl Variant {
    pub fn get_hash(&self) -> Option<u64> {
        self.entry.map(|entry| entry.location.hash)
    }
}

/// Returns the hash and the encoding of a chain entry.
pub fn hash_block(committed: &CommittedBlock) -> (u64, Vec<u8>) {
    let bytes = borsh::to_vec(committed).expect("writing to a Vec cannot fail");
    (xxh3_64(&bytes), bytes)
}

#[derive(Default, Saveable)]
pub struct NodeArchive {
    /// See [`slotsim_store::ChainBounds::base_slot`].
    pub base_slot: Slot,
    pub tip_slot: Slot,
    pub snapshot_slot: Slot,
    pub missing_slots: BTreeSet<Slot>,
    /// The slots at which the index of the node's variant changes. It is 0 before the first.
    pub variant_changes: Vec<(Slot, usize)>,
}

impl NodeArchive {
    pub fn get_variant_index(&self, slot: Slot) -> usize {
        let count = self.variant_changes.partition_point(|change| change.0 <= slot);
        self.variant_changes[..count].last().map_or(0, |change| change.1)
    }

    /// Iterates over the ranges of slots up to the tip in which the index of the node's variant is constant, with that index.
    pub fn iter_variant_runs(&self) -> impl Iterator<Item = (RangeInclusive<Slot>, usize)> {
        let starts = [(Slot::GENESIS, 0)].into_iter().chain(self.variant_changes.iter().copied());
        let last_slots = self.variant_changes.iter().map(|change| change.0 - 1).chain([self.tip_slot]);
        starts.zip(last_slots).map(|((first_slot, index), last_slot)| (first_slot..=last_slot, index))
    }

    /// Appends the variants with `index` up to `last_slot`.
    pub fn extend_chain(&mut self, last_slot: Slot, index: usize) {
        if last_slot > self.tip_slot && index != self.variant_changes.last().map_or(0, |change| change.1) {
            self.variant_changes.push((self.tip_slot + 1, index));
        }
        self.tip_slot = last_slot;
    }

    pub fn get_extent(&self) -> ArchiveExtent {
        let missing_slots = self.missing_slots.iter().copied().collect();
        ArchiveExtent { tip_slot: self.tip_slot, snapshot_slot: self.snapshot_slot, missing_slots }
    }

    /// `extent.tip_slot` must not exceed the present tip.
    pub fn set_extent(&mut self, extent: ArchiveExtent) {
        (self.tip_slot, self.snapshot_slot) = (extent.tip_slot, extent.snapshot_slot);
        self.base_slot = self.base_slot.min(extent.tip_slot);
        self.missing_slots = extent.missing_slots.into_iter().collect();
        self.variant_changes.retain(|change| change.0 <= extent.tip_slot);
    }
}

/// A catalog without the bytes of its entries.
#[derive(Default, Saveable)]
pub struct CatalogIndex {
    /// By slot, the distinct entries that nodes have committed.
    pub variants: ChunkedVec<Vec<Variant>>,
    pub nodes: BTreeMap<NodeId, NodeArchive>,
    /// By slot, the root and the encoding of the pre-state of the first block at or above it.
    pub states: BTreeMap<Slot, (Digest, Location)>,
}

impl CatalogIndex {
    pub fn get_tip_slot(&self, node: NodeId) -> Slot {
        self.nodes.get(&node).map_or(Slot::GENESIS, |archive| archive.tip_slot)
    }

    pub fn get_base_slot(&self, node: NodeId) -> Slot {
        self.nodes.get(&node).map_or(Slot::GENESIS, |archive| archive.base_slot)
    }

    /// Iterates over the blocks of `node` from `first_slot` on.
    pub fn iter_entries(&self, node: NodeId, first_slot: Slot) -> impl Iterator<Item = (Slot, Entry)> {
        let archive = self.nodes.get(&node);
        (first_slot.0.max(1)..=archive.map_or(0, |archive| archive.tip_slot.0)).map(Slot).filter_map(move |slot| {
            Some((slot, self.variants[slot.0 as usize][archive?.get_variant_index(slot)].entry?))
        })
    }

    /// Returns the block of `slot` if `node` holds a shard of its payload.
    pub fn find_held_entry(&self, config: &Config, node: NodeId, slot: Slot) -> Option<Entry> {
        let archive =
            self.nodes.get(&node).filter(|it| config.is_validator(node) && !it.missing_slots.contains(&slot))?;
        let mut entries = self.iter_entries(node, slot);
        let ((block_slot, entry), (_, child)) = (entries.next()?, entries.next()?);
        let is_in_custody = slot >= config.get_custody_start(archive.tip_slot, archive.snapshot_slot);
        (block_slot == slot && child.is_parent_proven && is_in_custody).then_some(entry)
    }
}

pub struct Catalog {
    pub index: CatalogIndex,
    pub file: EntryFile,
    /// Nodes read it without a query. It has the latest variant of each slot.
    pub fingerprints: File,
}

impl Catalog {
    fn find_variant(&self, slot: Slot, fingerprint: u64, hash: Option<u64>) -> Option<usize> {
        let variants = self.index.variants.get(slot.0 as usize)?;
        variants.iter().position(|variant| (variant.fingerprint, variant.get_hash()) == (fingerprint, hash))
    }

    /// Returns the index of `variant`.
    fn add_variant(&mut self, slot: Slot, variant: Variant) -> usize {
        // If the write fails, nodes query the entry.
        _ = self.fingerprints.write_all_at(&variant.fingerprint.to_le_bytes(), slot.0 * size_of::<u64>() as u64);
        let (slots, slot_index) = (&mut self.index.variants, slot.0 as usize);
        slots.extend((slots.len()..=slot_index).map(|_| Vec::with_capacity(1)));
        let variants = slots.get_mut(slot_index).expect("`slots` was extended to `slot`");
        variants.push(variant);
        variants.len() - 1
    }

    /// Returns the index of the variant of `slot` with `committed`, and adds it if it is new.
    pub fn insert_variant(&mut self, slot: Slot, fingerprint: u64, committed: Option<&CommittedBlock>) -> usize {
        let encoded = committed.map(hash_block);
        self.find_variant(slot, fingerprint, encoded.as_ref().map(|it| it.0)).unwrap_or_else(|| {
            let entry = committed.zip(encoded).map(|(committed, (_, bytes))| Entry {
                location: self.file.append_entry(&bytes),
                is_parent_proven: committed.block.parent_proof.is_some(),
            });
            self.add_variant(slot, Variant { fingerprint, entry })
        })
    }

    /// Appends `committed` to the chain of `node`. Returns false unless it is a child of the tip.
    pub fn append_block(&mut self, node: NodeId, committed: &CommittedBlock) -> bool {
        let block = &committed.block;
        if self.index.get_tip_slot(node) != block.get_parent().slot {
            return false;
        }
        for slot in (block.get_parent().slot.0 + 1..=block.slot.0).map(Slot) {
            let own_block = (slot == block.slot).then_some(committed);
            let index = self.insert_variant(slot, committed.get_fingerprint(slot), own_block);
            self.index.nodes.entry(node).or_default().extend_chain(slot, index);
        }
        true
    }

    pub fn read_block(&mut self, entry: Entry) -> io::Result<CommittedBlock> {
        borsh::from_slice(&self.file.read_entry(entry.location)?)
    }

    /// Returns the encodings of at most `limit` blocks of `node` from `first_slot` on.
    pub fn read_encoded_blocks(&mut self, node: NodeId, first_slot: Slot, limit: usize) -> io::Result<Vec<Vec<u8>>> {
        let entries = self.index.iter_entries(node, first_slot);
        entries.take(limit).map(|(_, entry)| self.file.read_entry(entry.location)).collect()
    }

    /// Returns the first block of `node` at or above `first_slot`.
    pub fn find_block(&mut self, node: NodeId, first_slot: Slot) -> io::Result<Option<Arc<Block>>> {
        let entry = self.index.iter_entries(node, first_slot).next();
        entry.map(|(_, entry)| Ok(self.read_block(entry)?.block)).transpose()
    }

    pub fn read_tip(&mut self, node: NodeId) -> io::Result<Option<BlockRef>> {
        Ok(self.find_block(node, self.index.get_tip_slot(node))?.map(|block| block.get_ref()))
    }

    /// Adds the archives of `source`. `read_entry` reads from its file the entries that this catalog lacks.
    pub fn import_archives(
        &mut self,
        source: CatalogIndex,
        mut read_entry: impl FnMut(Location) -> io::Result<Vec<u8>>,
    ) -> io::Result<()> {
        for (slot, (root, location)) in source.states {
            if self.index.states.get(&slot).is_none_or(|(own_root, _)| *own_root != root) {
                self.index.states.insert(slot, (root, self.file.append_entry(&read_entry(location)?)));
            }
        }
        let mut archives =
            Vec::from_iter(source.nodes.into_iter().map(|(node, old)| (node, old, NodeArchive::default())));
        for (slot, variants) in (0..).map(Slot).zip(source.variants.iter()).skip(1) {
            let mut indices = Vec::new();
            for mut variant in variants.iter().copied() {
                let index = self.find_variant(slot, variant.fingerprint, variant.get_hash());
                if let (None, Some(entry)) = (index, &mut variant.entry) {
                    entry.location = self.file.append_entry(&read_entry(entry.location)?);
                }
                indices.push(index.unwrap_or_else(|| self.add_variant(slot, variant)));
            }
            for (_, old, new) in archives.iter_mut().filter(|(_, old, _)| slot <= old.tip_slot) {
                new.extend_chain(slot, indices[old.get_variant_index(slot)]);
            }
        }
        for (node, old, new) in archives {
            self.index.nodes.insert(node, NodeArchive { variant_changes: new.variant_changes, ..old });
        }
        Ok(())
    }

    pub fn save_state(&mut self) -> io::Result<SavedCatalog> {
        let (file_length, SavedState { root, shared_values }) =
            (self.file.write_buffer()?, SavedState::new(&self.index));
        Ok(SavedCatalog {
            root,
            shared_values,
            file_name: self.file.name.clone(),
            file_length,
            file_hash: self.file.hasher.digest(),
        })
    }
}

/// A host's catalog at a checkpoint, which must also hold the file of [`SavedCatalog::get_file_length`].
#[derive(Clone, Saveable)]
pub struct SavedCatalog {
    root: Bytes,
    shared_values: Vec<Bytes>,
    pub(crate) file_name: String,
    pub(crate) file_length: u64,
    pub(crate) file_hash: u64,
}

impl SavedCatalog {
    /// Returns the name of an append-only file in the run directory, and its length.
    pub fn get_file_length(&self) -> (String, u64) {
        (self.file_name.clone(), self.file_length)
    }

    pub(crate) fn load_index(&self) -> Result<CatalogIndex> {
        let state = SavedState { root: self.root.clone(), shared_values: self.shared_values.clone() };
        Ok(state.load_root(&Environment::default())?)
    }
}
