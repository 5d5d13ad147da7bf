//! What the archives of a host's nodes hold, with each distinct chain entry once.

use crate::entry_file::{EntryFile, Location};
use crate::spare_files::{SlotShards, SpareFile, list_spare_holders};
use anyhow::Result;
use bytes::Bytes;
use slotsim_state::{ChunkedVec, Environment, Saveable, SavedState};
use slotsim_store::{ArchiveExtent, CommittedBlock};
use slotsim_types::{Bitmap, BlockRef, Config, NodeId, Slot};
use std::collections::{BTreeMap, BTreeSet};
use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use xxhash_rust::xxh3::xxh3_64;

#[derive(Clone, Copy, Saveable)]
pub struct Entry {
    pub location: Location,
    is_parent_proven: bool,
}

#[derive(Clone, Copy, Saveable)]
struct Variant {
    fingerprint: u64,
    /// `None` in an empty slot.
    entry: Option<Entry>,
}

impl Variant {
    fn get_hash(&self) -> Option<u64> {
        self.entry.map(|entry| entry.location.hash)
    }
}

#[derive(Default, Saveable)]
pub struct NodeArchive {
    pub tip_slot: Slot,
    pub snapshot_slot: Slot,
    pub missing_slots: BTreeSet<Slot>,
    /// The slots at which the index of the node's variant changes. It is 0 before the first.
    variant_changes: Vec<(Slot, usize)>,
}

impl NodeArchive {
    fn get_variant_index(&self, slot: Slot) -> usize {
        let count = self.variant_changes.partition_point(|change| change.0 <= slot);
        self.variant_changes[..count].last().map_or(0, |change| change.1)
    }

    fn push_variant_index(&mut self, index: usize) {
        self.tip_slot = self.tip_slot + 1;
        if index != self.variant_changes.last().map_or(0, |change| change.1) {
            self.variant_changes.push((self.tip_slot, index));
        }
    }

    /// `extent.tip_slot` must not exceed the present tip.
    pub fn set_extent(&mut self, extent: ArchiveExtent) {
        (self.tip_slot, self.snapshot_slot) = (extent.tip_slot, extent.snapshot_slot);
        self.missing_slots = extent.missing_slots.into_iter().collect();
        self.variant_changes.retain(|change| change.0 <= extent.tip_slot);
    }
}

/// A catalog without the bytes of its entries.
#[derive(Default, Saveable)]
pub struct CatalogIndex {
    /// By slot, the distinct entries that nodes have committed.
    variants: ChunkedVec<Vec<Variant>>,
    pub nodes: BTreeMap<NodeId, NodeArchive>,
}

impl CatalogIndex {
    pub fn get_tip_slot(&self, node: NodeId) -> Slot {
        self.nodes.get(&node).map_or(Slot::GENESIS, |archive| archive.tip_slot)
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

    /// Returns for each slot up to `last_slot` the stake of those `validators` that have saved it and do not lack its shard.
    pub fn sum_held_stake(&self, config: &Config, validators: &Bitmap, last_slot: Slot) -> Vec<usize> {
        let mut stakes = vec![0; last_slot.0 as usize + 1];
        let validators = self.nodes.iter().filter(|(node, _)| validators.contains(**node));
        for (&node, archive) in validators.clone().filter(|(_, archive)| archive.tip_slot > Slot::GENESIS) {
            stakes[last_slot.min(archive.tip_slot - 1).0 as usize] += config.get_stake(node);
        }
        (1..stakes.len()).rev().for_each(|index| stakes[index - 1] += stakes[index]);
        for (&node, archive) in validators {
            let missing_slots = archive.missing_slots.range(..archive.tip_slot.min(last_slot + 1));
            missing_slots.for_each(|slot| stakes[slot.0 as usize] -= config.get_stake(node));
        }
        stakes
    }

    /// Returns the slots of which any node holds a shard, with their blocks.
    pub fn list_held_entries(&self, config: &Config) -> Vec<(Slot, Entry)> {
        let find_entry = |slot| Some((slot, self.nodes.keys().find_map(|&it| self.find_held_entry(config, it, slot))?));
        (0..self.variants.len() as u64).map(Slot).filter_map(find_entry).collect()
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

    /// Appends `committed` to the chain of `node`. Returns false unless it is a child of the tip.
    pub fn append_block(&mut self, node: NodeId, committed: &CommittedBlock) -> bool {
        let (block, bytes) = (&committed.block, borsh::to_vec(committed).expect("writing to a Vec cannot fail"));
        if self.index.get_tip_slot(node) != block.get_parent().slot {
            return false;
        }
        for slot in (block.get_parent().slot.0 + 1..=block.slot.0).map(Slot) {
            let (fingerprint, hash) = (committed.get_fingerprint(slot), (slot == block.slot).then(|| xxh3_64(&bytes)));
            let index = self.find_variant(slot, fingerprint, hash).unwrap_or_else(|| {
                let is_parent_proven = block.parent_proof.is_some();
                let entry = hash.map(|_| Entry { location: self.file.append_entry(&bytes), is_parent_proven });
                self.add_variant(slot, Variant { fingerprint, entry })
            });
            self.index.nodes.entry(node).or_default().push_variant_index(index);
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

    pub fn read_tip(&mut self, node: NodeId) -> io::Result<Option<BlockRef>> {
        let tip = self.index.iter_entries(node, self.index.get_tip_slot(node)).next();
        tip.map(|(_, entry)| Ok(self.read_block(entry)?.block.get_ref())).transpose()
    }

    /// Adds the archives of `source`. `read_entry` reads from its file the entries that this catalog lacks.
    pub fn import_archives(
        &mut self,
        source: CatalogIndex,
        mut read_entry: impl FnMut(Location) -> io::Result<Vec<u8>>,
    ) -> io::Result<()> {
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
                new.push_variant_index(indices[old.get_variant_index(slot)]);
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
            spare_files: Vec::new(),
        })
    }
}

/// A host's catalog at a checkpoint, which must also hold the files of [`SavedCatalog::list_file_lengths`].
#[derive(Clone, Saveable)]
pub struct SavedCatalog {
    root: Bytes,
    shared_values: Vec<Bytes>,
    pub(crate) file_name: String,
    pub(crate) file_length: u64,
    pub(crate) file_hash: u64,
    pub(crate) spare_files: Vec<SpareFile>,
}

impl SavedCatalog {
    /// Returns the name of an append-only file in the run directory, and its length.
    pub fn get_file_length(&self) -> (String, u64) {
        (self.file_name.clone(), self.file_length)
    }

    /// Returns that file, and the files of the spare shards.
    pub fn list_file_lengths(&self) -> Vec<(String, u64)> {
        let spare_files = self.spare_files.iter().map(|file| (file.get_name(), file.length));
        [self.get_file_length()].into_iter().chain(spare_files).collect()
    }

    pub(crate) fn load_index(&self) -> Result<CatalogIndex> {
        let state = SavedState { root: self.root.clone(), shared_values: self.shared_values.clone() };
        Ok(state.load_root(&Environment::default())?)
    }

    /// Returns the slots of which any of the lost `nodes` holds a shard, and those with spare shards.
    pub fn list_held_slots(&self, config: &Config, nodes: &Bitmap) -> Result<Vec<(Slot, SlotShards)>> {
        let mut index = self.load_index()?;
        // A host imports only the parts from which it takes nodes.
        let spare_holders = list_spare_holders(if index.nodes.is_empty() { &[] } else { &self.spare_files });
        let create_entry = |(slot, spare_holders)| (slot, SlotShards { spare_holders, needs_decoding: false });
        let mut slots = BTreeMap::from_iter(spare_holders.into_iter().map(create_entry));
        index.nodes.retain(|&node, _| nodes.contains(node));
        for (slot, _) in index.list_held_entries(config) {
            let shards = slots.entry(slot).or_default();
            let mut nodes = index.nodes.keys().filter(|&&node| !shards.spare_holders.contains(node));
            shards.needs_decoding = nodes.any(|&node| index.find_held_entry(config, node, slot).is_some());
        }
        Ok(slots.into_iter().collect())
    }
}
