//! The part of a simulated disk that grows with the run: the committed chain and the shards in custody.
//!
//! Disks share the storage of their chains as far as the chains are equal. That is only compression: an [`Archive`]
//! reads back exactly what its own disk committed, also if no other disk did.

use crate::chain_entries::{ChainEntries, ChainEntry};
use rangemap::RangeSet;
use slotsim_state::Saveable;
use slotsim_types::{
    Aggregate, Blob, Block, ChainSegment, Config, CustodyChange, Fragment, NodeId, PayloadId, Slot, SnapshotCustody,
    SnapshotWrite,
};
use std::{collections::BTreeMap, ops::Range, sync::Arc};

/// At each height, the first block and the first vote certificate that a disk of one worker committed. Height 0 is
/// the child of the genesis block.
#[derive(Clone, Default, PartialEq, Saveable)]
pub struct SharedChain {
    pub entries: ChainEntries,
}

impl SharedChain {
    /// Makes `target` valid for `archives`, which are all that use this chain. What any archive reads stays the same.
    pub fn merge_into(&mut self, target: &mut SharedChain, archives: &mut [&mut Archive]) {
        for height in self.entries.count_shared_entries(&target.entries)..self.entries.len().min(target.entries.len()) {
            if self.entries.get_entry(height) == target.entries.get_entry(height) {
                continue;
            }
            let (entry, merged) = (self.entries.edit_entry(height), target.entries.edit_entry(height));
            if entry.block != merged.block {
                let block = std::mem::replace(&mut entry.block, merged.block.clone());
                for archive in archives.iter_mut().filter(|archive| height < archive.length) {
                    archive.edit_differences().blocks.entry(height).or_insert_with(|| block.clone());
                }
            }
            let Some(certificate) = &mut entry.vote_certificate else {
                entry.vote_certificate.clone_from(&merged.vote_certificate);
                continue;
            };
            let merged_certificate = merged.vote_certificate.get_or_insert_with(|| certificate.clone());
            if certificate != merged_certificate {
                let certificate = std::mem::replace(certificate, merged_certificate.clone());
                for archive in archives.iter_mut().filter(|archive| height < archive.length) {
                    archive.edit_differences().vote_certificates.entry(height).or_insert_with(|| certificate.clone());
                }
            }
        }
        self.entries.iter_from(target.entries.len()).for_each(|entry| target.entries.push(entry.into_owned()));
    }

    pub fn get_length(&self) -> usize {
        self.entries.len()
    }

    /// Returns the height of the block of `payload` if it is proven on this chain.
    pub fn find_proven_height(&self, payload: &PayloadId) -> Option<usize> {
        let height = self.entries.count_blocks_below(payload.slot);
        is_proven(payload, &self.entries.find_entry(height)?.block, &self.entries.find_entry(height + 1)?.block)
            .then_some(height)
    }
}

fn is_proven(payload: &PayloadId, block: &Block, child: &Block) -> bool {
    block.get_payload_id() == *payload && child.parent_proof.is_some()
}

/// How a disk differs from one that holds the shared chain and a modelled shard of each of its proven blocks.
#[derive(Clone, Default, Saveable)]
struct Differences {
    blocks: BTreeMap<usize, Arc<Block>>,
    vote_certificates: BTreeMap<usize, Arc<Aggregate>>,
    /// The heights that were committed as ancestors, without a vote certificate of their own.
    uncertified_heights: RangeSet<usize>,
    missing_shard_slots: RangeSet<u64>,
    /// Shards that cannot be derived from their payload id, such as those with real bytes.
    shards: BTreeMap<PayloadId, Fragment>,
}

/// One disk's committed chain and custody. A clone is an immutable copy that takes constant time.
#[derive(Clone, Saveable)]
pub struct Archive {
    node: NodeId,
    is_validator: bool,
    length: usize,
    tip_slot: Slot,
    /// `Config::custody_retention_slots`.
    retention_slot_count: Option<u64>,
    /// `None` until a validator has written a shard of a coded snapshot.
    snapshot_custody: Option<Arc<SnapshotCustody>>,
    /// `None` while there are none.
    differences: Option<Arc<Differences>>,
}

impl Archive {
    pub fn new(config: &Config, node: NodeId) -> Archive {
        Archive {
            node,
            is_validator: config.is_validator(node),
            length: 0,
            tip_slot: Slot::GENESIS,
            retention_slot_count: config.custody_retention_slots,
            snapshot_custody: None,
            differences: None,
        }
    }

    /// Makes the disk hold all of `shared`.
    pub fn adopt_chain(&mut self, shared: &SharedChain) {
        self.length = shared.entries.len();
        self.tip_slot = shared.entries.find_tip().map_or(Slot::GENESIS, |tip| tip.slot);
    }

    fn edit_differences(&mut self) -> &mut Differences {
        Arc::make_mut(self.differences.get_or_insert_default())
    }

    /// Appends the blocks of a `Write::Commit`.
    pub fn append_segment(&mut self, shared: &mut SharedChain, segment: &ChainSegment) {
        for (index, block) in segment.blocks.iter().enumerate() {
            let height = self.length;
            (self.length, self.tip_slot) = (height + 1, block.slot);
            if height == shared.entries.len() {
                shared.entries.push(ChainEntry { block: block.clone(), vote_certificate: None });
            }
            if shared.entries.get_entry(height).block != *block {
                self.edit_differences().blocks.insert(height, block.clone());
            }
            match segment.vote_certificate.as_ref().filter(|_| index + 1 == segment.blocks.len()) {
                None => self.edit_differences().uncertified_heights.insert(height..height + 1),
                Some(certificate) => {
                    match shared.entries.get_entry(height).vote_certificate.as_ref().map(|known| known == certificate) {
                        None => shared.entries.edit_entry(height).vote_certificate = Some(certificate.clone()),
                        Some(true) => {}
                        Some(false) => {
                            drop(self.edit_differences().vote_certificates.insert(height, certificate.clone()))
                        }
                    }
                }
            }
        }
    }

    /// Applies a change that a commit caused.
    pub fn apply_custody_change(&mut self, change: CustodyChange) {
        match change {
            _ if !self.is_validator => {}
            CustodyChange::Missing(payload) => self.lose_shards(payload.slot.0..payload.slot.0 + 1),
            CustodyChange::Keep(shard) if shard.index == self.node.0 && shard.data.0.is_empty() => {}
            CustodyChange::Keep(shard) => drop(self.edit_differences().shards.insert(shard.payload, shard)),
        }
    }

    /// Stores a shard of a block below the tip (P4). It ignores the shard of a block that is not proven on this disk.
    pub fn restore_shard(&mut self, shared: &SharedChain, shard: Fragment) {
        let slot = shard.payload.slot.0;
        if self.has_proven(shared, &shard.payload) {
            let differences = self.edit_differences();
            differences.missing_shard_slots.remove(slot..slot + 1);
            differences.shards.remove(&shard.payload);
            self.apply_custody_change(CustodyChange::Keep(shard));
        }
    }

    pub fn lose_shards(&mut self, slots: Range<u64>) {
        self.edit_differences().missing_shard_slots.insert(slots);
    }

    pub fn get_snapshot_custody(&self) -> Option<&SnapshotCustody> {
        self.snapshot_custody.as_deref()
    }

    pub fn apply_snapshot_write(&mut self, write: SnapshotWrite) {
        Arc::make_mut(self.snapshot_custody.get_or_insert_default()).apply(write);
    }

    /// Loses the shards of coded snapshots, and the certificate, whose slot satisfies the respective predicate.
    pub fn lose_snapshots(&mut self, is_shard_lost: impl Fn(Slot) -> bool, is_certificate_lost: impl Fn(Slot) -> bool) {
        self.record_deleted_shards();
        if let Some(custody) = self.snapshot_custody.as_mut().map(Arc::make_mut) {
            custody.shards.retain(|shard| !is_shard_lost(shard.payload.slot));
            custody.certificate.take_if(|certificate| is_certificate_lost(certificate.snapshot.slot));
        }
    }

    /// Keeps deleted shards from reappearing when a fault lowers the start of custody.
    fn record_deleted_shards(&mut self) {
        let custody_start = self.get_custody_start();
        if custody_start > Slot::GENESIS {
            self.lose_shards(0..custody_start.0);
        }
    }

    /// The disk deletes a shard as soon as C4 allows it.
    fn get_custody_start(&self) -> Slot {
        let custody = self.get_snapshot_custody().zip(self.retention_slot_count);
        custody.map_or(Slot::GENESIS, |(custody, slot_count)| custody.get_custody_start(self.tip_slot, slot_count))
    }

    /// Keeps the longest chain of at most `max_length` blocks that ends in a vote certificate, and returns its tip.
    /// `tip_certificate` is the prevote certificate of the present tip.
    pub fn truncate(
        &mut self,
        shared: &SharedChain,
        max_length: usize,
        tip_certificate: &Arc<Aggregate>,
    ) -> Option<ChainSegment> {
        self.record_deleted_shards();
        let mut heights = 0..max_length.min(self.length);
        let tip_height = heights.rfind(|&height| self.get_vote_certificate(shared, height).is_some());
        let tip = tip_height.and_then(|height| self.read_segment(shared, height..height + 1, tip_certificate));
        let length = tip_height.map_or(0, |height| height + 1);
        let tip_slot = tip.as_ref().map_or(Slot::GENESIS, |tip| tip.blocks[0].slot);
        (self.length, self.tip_slot) = (length, tip_slot);
        let differences = self.edit_differences();
        differences.blocks.split_off(&length);
        differences.vote_certificates.split_off(&length);
        differences.uncertified_heights.remove(length..usize::MAX);
        differences.missing_shard_slots.remove(tip_slot.0..u64::MAX);
        differences.shards.retain(|payload, _| payload.slot < tip_slot);
        self.lose_snapshots(|slot| slot > tip_slot, |slot| slot > tip_slot);
        tip
    }

    fn get_block(&self, shared: &SharedChain, height: usize) -> Option<Arc<Block>> {
        let differing_block = self.differences.as_ref().and_then(|differences| differences.blocks.get(&height));
        (height < self.length).then(|| differing_block.unwrap_or(&shared.entries.get_entry(height).block).clone())
    }

    fn get_vote_certificate(&self, shared: &SharedChain, height: usize) -> Option<Arc<Aggregate>> {
        let shared_certificate = shared.entries.get_entry(height).vote_certificate.clone();
        match &self.differences {
            Some(differences) if differences.uncertified_heights.contains(&height) => None,
            Some(differences) => differences.vote_certificates.get(&height).cloned().or(shared_certificate),
            None => shared_certificate,
        }
    }

    /// Returns the number of committed blocks, and by height those entries that may differ from `shared`.
    pub fn list_own_entries(&self, shared: &SharedChain) -> (usize, BTreeMap<usize, ChainEntry>) {
        let heights = self.differences.iter().flat_map(|differences| {
            // `list_missing_shards` covers the shards. Those that the disk holds follow from their payloads.
            let Differences { blocks, vote_certificates, uncertified_heights, missing_shard_slots: _, shards: _ } =
                &**differences;
            blocks.keys().chain(vote_certificates.keys()).copied().chain(uncertified_heights.iter().cloned().flatten())
        });
        let get_entry = |height| {
            let block = self.get_block(shared, height)?;
            Some((height, ChainEntry { block, vote_certificate: self.get_vote_certificate(shared, height) }))
        };
        (self.length, heights.filter_map(get_entry).collect())
    }

    /// Returns the number of blocks whose slot is below `slot`.
    pub fn count_blocks_below(&self, shared: &SharedChain, slot: Slot) -> usize {
        if self.differences.as_ref().is_none_or(|differences| differences.blocks.is_empty()) {
            return shared.entries.count_blocks_below(slot).min(self.length);
        }
        let (mut low, mut high) = (0, self.length);
        while low < high {
            let middle = low.midpoint(high);
            if self.get_block(shared, middle).is_some_and(|block| block.slot < slot) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        low
    }

    /// Answers `Read::Chain`. `tip_certificate` is the prevote certificate of the tip.
    pub fn read_chain(
        &self,
        shared: &SharedChain,
        after_slot: Slot,
        limit: u32,
        tip_certificate: &Arc<Aggregate>,
    ) -> Option<ChainSegment> {
        let first_height = self.count_blocks_below(shared, after_slot + 1);
        self.read_segment(shared, first_height..self.length.min(first_height + limit as usize), tip_certificate)
    }

    fn read_segment(
        &self,
        shared: &SharedChain,
        heights: Range<usize>,
        tip_certificate: &Arc<Aggregate>,
    ) -> Option<ChainSegment> {
        let child = self.get_block(shared, heights.end);
        (!heights.is_empty()).then(|| ChainSegment {
            blocks: heights.clone().filter_map(|height| self.get_block(shared, height)).collect(),
            prevote_certificate: child.as_ref().map_or(tip_certificate, |child| &child.parent_certificate).clone(),
            vote_certificate: heights.rev().find_map(|height| self.get_vote_certificate(shared, height)),
        })
    }

    /// Returns the payload of the block at `height` if that block is proven.
    pub fn get_proven_payload(&self, shared: &SharedChain, height: usize) -> Option<PayloadId> {
        self.get_block(shared, height + 1)?.parent_proof.as_ref()?;
        Some(self.get_block(shared, height)?.get_payload_id())
    }

    fn has_proven(&self, shared: &SharedChain, payload: &PayloadId) -> bool {
        self.get_proven_payload(shared, self.count_blocks_below(shared, payload.slot)) == Some(*payload)
    }

    /// Returns whether the disk has a shard of `payload` in custody. `shared_height` is the result of
    /// [`SharedChain::find_proven_height`], which is the same for all disks of a worker.
    #[inline]
    pub fn has_shard(&self, shared: &SharedChain, payload: &PayloadId, shared_height: Option<usize>) -> bool {
        let is_on_shared_chain = shared_height.is_some_and(|height| height + 1 < self.length);
        let has_payload_shard = self.is_validator
            && payload.slot >= self.get_custody_start()
            && match &self.differences {
                None => is_on_shared_chain,
                Some(differences) if differences.missing_shard_slots.contains(&payload.slot.0) => false,
                Some(differences) if differences.blocks.is_empty() => is_on_shared_chain,
                Some(_) => self.has_proven(shared, payload),
            };
        has_payload_shard || self.find_snapshot_shard(payload).is_some()
    }

    fn find_snapshot_shard(&self, snapshot: &PayloadId) -> Option<&Fragment> {
        self.get_snapshot_custody()?.find_shard(snapshot)
    }

    pub fn read_shard(&self, shared: &SharedChain, payload: PayloadId) -> Option<Fragment> {
        if let Some(shard) = self.find_snapshot_shard(&payload) {
            return Some(shard.clone());
        }
        self.has_shard(shared, &payload, shared.find_proven_height(&payload)).then(|| {
            let stored_shard = self.differences.as_ref().and_then(|differences| differences.shards.get(&payload));
            stored_shard.cloned().unwrap_or(Fragment { payload, index: self.node.0, data: Blob::default() })
        })
    }

    /// Returns `StoredState::missing_shards`.
    pub fn list_missing_shards(&self, shared: &SharedChain) -> Vec<PayloadId> {
        let slot_ranges = self.differences.iter().flat_map(|differences| differences.missing_shard_slots.iter());
        let count_below = |slot| self.count_blocks_below(shared, Slot(slot));
        slot_ranges
            .flat_map(|slots| count_below(slots.start)..count_below(slots.end))
            .filter_map(|height| self.get_proven_payload(shared, height))
            .filter(|payload| self.is_validator && payload.slot >= self.get_custody_start())
            .collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use slotsim_types::{BlockRef, Digest, Hashed, Header, Proof, ProofClaim, Signature};

    /// Returns a commit of one block whose parent is proven. `variant` selects among blocks of the same slot.
    fn create_commit(config: &Config, slot: u64, variant: u8) -> ChainSegment {
        let mut block = Block::new_genesis(config, Digest::default());
        let (digest, block_ref) = (Digest([variant; 32]), BlockRef { slot: Slot(slot), id: Digest([variant; 32]) });
        let claim = ProofClaim {
            chain_id: digest,
            block: block_ref,
            pre_state: digest,
            commitment: digest,
            proving_cost: 0,
            post_state: digest,
        };
        let parent_proof = Some(Arc::new(Proof::new(Hashed::new(claim), Signature([0; 64]))));
        let header = Header { slot: Slot(slot), commitment: digest, parent_proof, ..Header::clone(&block) };
        block.bid.header = Hashed::new(header);
        let certificate = Arc::new(Aggregate::new_genesis_certificate(block_ref));
        ChainSegment {
            blocks: vec![Arc::new(block)],
            prevote_certificate: certificate.clone(),
            vote_certificate: Some(certificate),
        }
    }

    #[test]
    fn forked_disk_reads_back_its_own_blocks_and_shards() {
        let (config, mut shared) = (Config::new_uniform(4, 1), SharedChain::default());
        let forks = [[0, 0, 0], [0, 1, 1]].map(|variants| {
            let commits: Vec<_> = (1..).zip(variants).map(|(slot, it)| create_commit(&config, slot, it)).collect();
            let mut archive = Archive::new(&config, NodeId(0));
            commits.iter().for_each(|commit| archive.append_segment(&mut shared, commit));
            (archive, commits)
        });
        for (index, (archive, commits)) in forks.iter().enumerate() {
            let segment = archive.read_chain(&shared, Slot(0), 10, &commits[2].prevote_certificate).unwrap();
            assert_eq!(segment.blocks, commits.iter().map(|commit| commit.blocks[0].clone()).collect::<Vec<_>>());
            assert_eq!(segment.vote_certificate, commits[2].vote_certificate);
            let has_shard = |fork_index: usize| {
                archive.read_shard(&shared, forks[fork_index].1[1].blocks[0].get_payload_id()).is_some()
            };
            assert!(has_shard(index) && !has_shard(1 - index));
        }
    }

    #[test]
    fn disks_read_back_their_own_commits_from_a_merged_chain() {
        let config = Config::new_uniform(4, 1);
        let [first, mut second] = [&[0, 0, 0][..], &[0, 1, 1, 1]].map(|variants| {
            let commits: Vec<_> = (1..).zip(variants).map(|(slot, &it)| create_commit(&config, slot, it)).collect();
            let (mut shared, mut archive) = (SharedChain::default(), Archive::new(&config, NodeId(0)));
            commits.iter().for_each(|commit| archive.append_segment(&mut shared, commit));
            (shared, archive, commits)
        });
        let mut merged = first.0.clone();
        second.0.merge_into(&mut merged, &mut [&mut second.1]);
        for (own_chain, archive, commits) in [first, second] {
            for (slot, commit) in (0..).map(Slot).zip(commits) {
                for chain in [&own_chain, &merged] {
                    let segment = archive.read_chain(chain, slot, 1, &commit.prevote_certificate).unwrap();
                    assert_eq!(
                        (&segment.blocks, &segment.vote_certificate),
                        (&commit.blocks, &commit.vote_certificate)
                    );
                }
            }
        }
    }

    #[test]
    fn lost_shard_is_missing_until_it_is_restored() {
        let (config, mut shared) = (Config::new_uniform(4, 1), SharedChain::default());
        let mut archive = Archive::new(&config, NodeId(2));
        (1..5).for_each(|slot| archive.append_segment(&mut shared, &create_commit(&config, slot, 0)));
        let shard = archive.read_shard(&shared, archive.get_proven_payload(&shared, 1).unwrap()).unwrap();
        archive.lose_shards(2..3);
        let earlier_copy = archive.clone();
        archive.restore_shard(&shared, shard.clone());
        assert_eq!(earlier_copy.list_missing_shards(&shared), [shard.payload]);
        assert_eq!(earlier_copy.read_shard(&shared, shard.payload), None);
        assert_eq!(archive.list_missing_shards(&shared), []);
        assert_eq!(archive.read_shard(&shared, shard.payload), Some(shard));
    }
}
