//! The valid blocks that descend from the tip of the committed chain, with what a node knows about each.

use super::forwarding::Forwarding;
use slotsim_spec::{blocks, stalls, views::Arrivals};
use slotsim_state::Saveable;
use slotsim_types::{
    Aggregate, Block, BlockRef, Config, Context, NodeId, NodeTime, PayloadId, PrefetchStage, Proof, ProofSystemMask,
    Slot, View, Write,
};
use std::sync::Arc;

#[derive(Saveable)]
pub struct Entry {
    pub reference: BlockRef,
    pub block: Arc<Block>,
    pub received_at: NodeTime,
    /// The validator that signed the block; `None` for a block from the node's own disk.
    pub proposer: Option<NodeId>,
    /// The block's verified prevote certificate.
    pub certificate: Option<Arc<Aggregate>>,
    /// The first valid, complete proof and its arrival time.
    pub proof: Option<(Arc<Proof>, NodeTime)>,
    /// Until then, the valid proofs of too few systems, and the latest of their arrival times.
    pub partial_proof: Option<(Arc<Proof>, NodeTime)>,
    pub has_invalid_proof: bool,
    pub forwarding: Forwarding,
    /// When the node had the whole payload or, in sampling mode, its shard and samples.
    pub payload_received_at: Option<NodeTime>,
    /// A validator's frozen view (O1).
    pub view: View,
    pub is_block_written: bool,
    pub is_certificate_written: bool,
}

impl Entry {
    pub fn new(block: Arc<Block>, received_at: NodeTime) -> Entry {
        Entry {
            reference: block.get_ref(),
            block,
            received_at,
            proposer: None,
            certificate: None,
            proof: None,
            partial_proof: None,
            has_invalid_proof: false,
            forwarding: Forwarding::default(),
            payload_received_at: None,
            view: View::Late,
            is_block_written: false,
            is_certificate_written: false,
        }
    }

    pub fn get_proof(&self) -> Option<&Arc<Proof>> {
        self.proof.as_ref().map(|(proof, _)| proof)
    }

    /// Returns whether `proof` is the one that the node holds, or with several systems has the same claim.
    pub fn has_matching_proof(&self, config: &Config, proof: &Proof) -> bool {
        let held = self.proof.as_ref().or(self.partial_proof.as_ref()).map(|(held, _)| &**held);
        held.is_some_and(|held| held == proof || (config.proof_systems.is_some() && held.claim == proof.claim))
    }

    pub fn get_partial_systems(&self) -> ProofSystemMask {
        self.partial_proof.as_ref().map_or(0, |(proof, _)| proof.get_system_mask())
    }

    /// Adds a valid `proof`. Returns the arrival time if that completes the block's proof.
    pub fn add_proof(&mut self, config: &Config, mut proof: Arc<Proof>, mut received_at: NodeTime) -> Option<NodeTime> {
        if !blocks::meets_proof_threshold(config, proof.count_systems())
            && let Some((held, held_at)) = &self.partial_proof
        {
            (held.claim == proof.claim).then_some(())?;
            (proof, received_at) =
                (Arc::new(held.merge_with(&proof, config.get_proof_threshold())), received_at.max(*held_at));
        }
        let is_complete = blocks::meets_proof_threshold(config, proof.count_systems());
        let arrival = Some((proof, received_at));
        (self.proof, self.partial_proof) = if is_complete { (arrival, None) } else { (None, arrival) };
        is_complete.then_some(received_at)
    }

    pub fn get_arrivals(&self) -> Arrivals {
        Arrivals {
            slot: self.reference.slot,
            block: self.received_at,
            payload: self.payload_received_at,
            proof: self.proof.as_ref().map(|&(_, received_at)| received_at),
        }
    }
}

/// Entries in increasing slots. The first is the tip, which is certified, and every other has a certified parent here.
#[derive(Saveable)]
pub struct BlockTree {
    entries: Vec<Entry>,
}

impl BlockTree {
    pub fn new(tip: Arc<Block>, certificate: Arc<Aggregate>) -> BlockTree {
        let entry = Entry {
            certificate: Some(certificate),
            is_block_written: true,
            is_certificate_written: true,
            ..Entry::new(tip, NodeTime::MAX)
        };
        let mut entries = Vec::with_capacity(slotsim_types::INITIAL_BUFFER_CAPACITY);
        entries.push(entry);
        BlockTree { entries }
    }

    pub fn get_entry_count(&self) -> usize {
        self.entries.len()
    }

    #[inline]
    pub fn prefetch_entries(&self) {
        slotsim_types::prefetch_vector(&self.entries);
    }

    /// Starts loading the entry that the completion of a payload mostly changes.
    #[inline]
    pub fn prefetch_last_entry(&self, stage: PrefetchStage) {
        match stage {
            PrefetchStage::Fields => slotsim_types::prefetch_line(self),
            PrefetchStage::Buffers => self.entries.last().into_iter().for_each(slotsim_types::prefetch_value),
        }
    }

    pub fn get_tip(&self) -> &Entry {
        &self.entries[0]
    }

    /// Returns the highest certified block.
    pub fn get_head(&self) -> &Entry {
        self.entries.iter().rfind(|entry| entry.certificate.is_some()).expect("the tip is certified")
    }

    /// Returns the highest slot of any block, certified or not.
    pub fn get_highest_slot(&self) -> Slot {
        self.entries.last().expect("the tree has its tip").reference.slot
    }

    pub fn get_head_certificate(&self) -> &Arc<Aggregate> {
        self.get_head().certificate.as_ref().expect("the head is certified")
    }

    fn get_slot_range(&self, slot: Slot) -> std::ops::Range<usize> {
        // Most lookups are for the latest block, and then read no entry but the last two.
        let start = match &self.entries[..] {
            [earlier @ .., previous, last] if previous.reference.slot < slot && slot <= last.reference.slot => {
                earlier.len() + 1
            }
            entries => entries.partition_point(|entry| entry.reference.slot < slot),
        };
        start..start + self.entries[start..].iter().take_while(|entry| entry.reference.slot == slot).count()
    }

    pub fn get_slot_entries(&self, slot: Slot) -> &[Entry] {
        &self.entries[self.get_slot_range(slot)]
    }

    pub fn get_slot_entries_mut(&mut self, slot: Slot) -> &mut [Entry] {
        let range = self.get_slot_range(slot);
        &mut self.entries[range]
    }

    pub fn find_entry(&self, block: &BlockRef) -> Option<&Entry> {
        self.get_slot_entries(block.slot).iter().find(|entry| entry.reference.id == block.id)
    }

    pub fn find_entry_mut(&mut self, block: &BlockRef) -> Option<&mut Entry> {
        self.get_slot_entries_mut(block.slot).iter_mut().find(|entry| entry.reference.id == block.id)
    }

    /// Returns the entry of a block that names `payload`.
    pub fn find_payload_entry(&self, payload: &PayloadId) -> Option<&Entry> {
        self.get_slot_entries(payload.slot).iter().find(|entry| entry.block.get_payload_id() == *payload)
    }

    pub fn is_certified(&self, block: &BlockRef) -> bool {
        self.find_entry(block).is_some_and(|entry| entry.certificate.is_some())
    }

    /// Returns the block that an honest block of `slot` extends: the highest certified one below it, or else the tip.
    pub fn get_expected_parent(&self, slot: Slot) -> &Block {
        let parent = self.entries.iter().rfind(|entry| entry.reference.slot < slot && entry.certificate.is_some());
        &parent.unwrap_or(self.get_tip()).block
    }

    /// Iterates over the blocks below `slot` that carry the proof of `parent`.
    pub fn iter_proving_children(&self, parent: BlockRef, slot: Slot) -> impl Iterator<Item = &Arc<Block>> {
        let blocks = self.entries.iter().map(|entry| &entry.block);
        blocks.filter(move |block| block.slot < slot && block.get_parent() == parent && block.parent_proof.is_some())
    }

    /// Returns the number of blocks of `slot` that `proposer` may have signed.
    pub fn count_proposed_blocks(&self, slot: Slot, proposer: NodeId) -> usize {
        self.get_slot_entries(slot)
            .iter()
            .filter(|entry| entry.proposer.is_none_or(|signer| signer == proposer))
            .count()
    }

    /// Adds `entry`, whose parent must be here. The certificate in its block certifies that parent.
    pub fn insert_entry(&mut self, mut entry: Entry) {
        let parent = self.find_entry_mut(&entry.block.get_parent()).expect("the caller found the parent");
        parent.certificate.get_or_insert_with(|| entry.block.parent_certificate.clone());
        let sibling = self.find_payload_entry(&entry.block.get_payload_id());
        entry.payload_received_at = sibling.and_then(|sibling| sibling.payload_received_at);
        self.entries.insert(self.get_slot_range(entry.reference.slot).end, entry);
    }

    pub fn mark_payload_received(&mut self, payload: &PayloadId, received_at: NodeTime) {
        for entry in self.get_slot_entries_mut(payload.slot) {
            if entry.block.get_payload_id() == *payload {
                entry.payload_received_at.get_or_insert(received_at);
            }
        }
    }

    /// Iterates from `block` back to the tip. A stall of the votes makes that long, so callers stop early.
    pub fn iter_ancestors(&self, block: &BlockRef) -> impl Iterator<Item = &Entry> + use<'_> {
        std::iter::successors(self.find_entry(block), |entry| self.find_entry(&entry.block.get_parent()))
    }

    /// Returns the number of blocks after the tip up to the head, or `MAX_UNSAVED_BLOCK_COUNT` if that is lower.
    pub fn count_unsaved_blocks(&self) -> usize {
        self.iter_ancestors(&self.get_head().reference).skip(1).take(stalls::MAX_UNSAVED_BLOCK_COUNT).count()
    }

    /// V8. The first condition is implied by the second, and cheaper.
    pub fn is_long_vote_stall(&self) -> bool {
        stalls::is_long_vote_stall(self.entries.len()) && stalls::is_long_vote_stall(self.count_unsaved_blocks())
    }

    /// A10: returns whether a block of `slot` on a parent of `parent_slot` would skip one that may still get late votes.
    pub fn has_pending_block(&self, parent_slot: Slot, slot: Slot) -> bool {
        let pending_slots = parent_slot + 1..slot;
        let pending_slot =
            self.entries.iter().map(|entry| entry.reference.slot).rfind(|slot| pending_slots.contains(slot));
        pending_slot
            .is_some_and(|pending_slot| stalls::awaits_certificate(self.count_unsaved_blocks(), pending_slot, slot))
    }

    /// Returns the entries from the tip to `block`, both included; none if `block` is unknown.
    pub fn get_path(&self, block: &BlockRef) -> Vec<&Entry> {
        let mut path: Vec<_> = self.iter_ancestors(block).collect();
        path.reverse();
        path
    }

    /// Makes `tip` the tip. Removes every block that does not descend from it and passes it to `on_removed`.
    pub fn advance_tip(&mut self, tip: &BlockRef, mut on_removed: impl FnMut(&Entry)) {
        let mut retained_count = 0;
        for index in 0..self.entries.len() {
            let entry = &self.entries[index];
            let parent = entry.block.get_parent();
            if entry.reference == *tip
                || self.entries[..retained_count].iter().rev().any(|kept| kept.reference == parent)
            {
                self.entries.swap(retained_count, index);
                retained_count += 1;
            } else {
                on_removed(entry);
            }
        }
        self.entries.truncate(retained_count);
        (self.entries[0].is_block_written, self.entries[0].is_certificate_written) = (true, true);
    }

    /// A9: removes the blocks of one payload of which every block may be discarded in `slot`, and returns that payload.
    pub fn pop_stale_payload(&mut self, slot: Slot) -> Option<PayloadId> {
        // The clock alone could be ahead, and then age the current block.
        let latest_slot = self.entries.last()?.reference.slot.min(slot);
        let is_stale = |entry: &Entry| {
            stalls::may_discard_block(entry.reference.slot, latest_slot, entry.certificate.is_some(), entry.view)
        };
        let mut payloads =
            self.entries.iter().filter(|entry| is_stale(entry)).map(|entry| entry.block.get_payload_id());
        let payload = payloads.find(|payload| {
            let mut siblings = self.get_slot_entries(payload.slot).iter();
            siblings.all(|entry| is_stale(entry) || entry.block.get_payload_id() != *payload)
        })?;
        self.entries.retain(|entry| entry.block.get_payload_id() != payload);
        Some(payload)
    }

    /// Writes the blocks and certificates that the disk lacks, parents first.
    pub fn write_entries(&mut self, context: &mut Context) {
        for entry in &mut self.entries {
            if !std::mem::replace(&mut entry.is_block_written, true) {
                context.write(Write::Block(entry.block.clone()));
            }
            if let Some(certificate) = &entry.certificate
                && !std::mem::replace(&mut entry.is_certificate_written, true)
            {
                context.write(Write::Certificate(certificate.clone()));
            }
        }
    }
}
