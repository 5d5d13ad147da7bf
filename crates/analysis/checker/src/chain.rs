//! Derives the records from the committed blocks.

use slotsim_spec::ProposerRules;
use slotsim_state::{ChunkedVec, Saveable};
use slotsim_types::{
    Backend, Block, BlockRef, Config, Digest, Nanos, NodeId, Outcome, PayloadId, Record, SigningDomain, Slot,
};
use std::{collections::BTreeMap, sync::Arc};

/// A saved slot, as the committed blocks define it.
#[derive(Saveable)]
pub struct ChainSlot {
    pub record: Record,
    /// `None` if the slot is empty.
    pub block: Option<BlockTerms>,
}

#[derive(Clone, Copy, Saveable)]
pub struct BlockTerms {
    pub payload_length: u32,
    pub proving_cost: Nanos,
    pub bid_value: u64,
}

/// The committed chain, as far as a verified vote certificate covers it.
#[derive(Saveable)]
pub struct Chain {
    pub tip: Arc<Block>,
    /// The highest slot that an honest node reported as saved. The verified slots can trail it.
    pub saved_slot: Slot,
    /// The verdict on the outcome of every slot up to this one is final.
    pub final_slot: Slot,
    /// The slots from 1 up to the one before the tip's.
    slots: ChunkedVec<ChainSlot>,
    /// The proposers of the slots from 1 up to the tip's; `None` for an empty slot under S3.
    proposers: ChunkedVec<Option<NodeId>>,
    /// The first honest report of each slot that `slots` does not reach yet.
    unverified_reports: BTreeMap<Slot, (NodeId, Record)>,
    /// The tips with which honest nodes have restarted. A node serves the records below its tip without reporting them.
    pub(crate) unverified_tips: Vec<(NodeId, BlockRef)>,
}

/// The honest `node` reported the record `found`.
pub(crate) struct RecordConflict {
    pub node: NodeId,
    pub found: Record,
    /// The node that reported `expected`; `None` if that is the committed chain's record.
    pub source_node: Option<NodeId>,
    pub expected: Record,
}

impl Chain {
    pub(crate) fn new(config: &Config, genesis_root: Digest) -> Chain {
        let tip = Arc::new(Block::new_genesis(config, genesis_root));
        Chain {
            tip,
            saved_slot: Slot::GENESIS,
            final_slot: Slot::GENESIS,
            slots: ChunkedVec::default(),
            proposers: ChunkedVec::default(),
            unverified_reports: BTreeMap::new(),
            unverified_tips: Vec::new(),
        }
    }

    pub fn get_last_slot(&self) -> Slot {
        Slot(self.slots.len() as u64)
    }

    pub fn get_slot(&self, slot: Slot) -> Option<&ChainSlot> {
        self.slots.get(slot.0.checked_sub(1)? as usize)
    }

    /// Returns the validator that signed the block of `slot`, or else the only one that could have.
    pub fn find_proposer(&self, config: &Config, slot: Slot) -> Option<NodeId> {
        let committed = slot.0.checked_sub(1).and_then(|index| self.proposers.get(index as usize));
        committed.copied().unwrap_or_else(|| find_sole_proposer(config, slot, &self.tip))
    }

    /// Returns whether `block` is committed; `None` if the verified chain does not reach its slot.
    pub(crate) fn contains_block(&self, block: BlockRef) -> Option<bool> {
        match self.get_slot(block.slot) {
            Some(saved) => Some(saved.record.block_id == Some(block.id)),
            None if block.slot == Slot::GENESIS => Some(true),
            None => (block.slot == self.tip.slot).then(|| block == self.tip.get_ref()),
        }
    }

    /// Removes the restored tips that the chain now reaches, and returns each with whether it is committed.
    pub(crate) fn take_verifiable_tips(&mut self) -> Vec<(NodeId, BlockRef, bool)> {
        let (mut tips, mut results) = (std::mem::take(&mut self.unverified_tips), Vec::new());
        tips.retain(|&(node, tip)| {
            self.contains_block(tip).map(|is_committed| results.push((node, tip, is_committed))).is_none()
        });
        self.unverified_tips = tips;
        results
    }

    /// Returns the payload of `slot` if the slot is proven.
    pub fn get_proven_payload(&self, slot: Slot) -> Option<PayloadId> {
        let ChainSlot { record, block } =
            self.get_slot(slot).filter(|saved| saved.record.outcome == Outcome::Proven)?;
        Some(PayloadId { slot, commitment: record.payload_commitment?, length: block.as_ref()?.payload_length })
    }

    /// Compares a `record` that the honest `node` reported with the chain, or else with the first report of its slot.
    pub(crate) fn find_conflict(&mut self, node: NodeId, record: &Record) -> Option<RecordConflict> {
        let (source_node, expected) = match self.get_slot(record.slot) {
            Some(saved) => (None, &saved.record),
            None => {
                let (first_node, first) =
                    self.unverified_reports.entry(record.slot).or_insert_with(|| (node, record.clone()));
                (Some(*first_node), &*first)
            }
        };
        (record != expected).then(|| RecordConflict {
            node,
            found: record.clone(),
            source_node,
            expected: expected.clone(),
        })
    }

    /// Removes the reports that preceded the blocks of their slots, and that the chain now reaches.
    pub(crate) fn take_verifiable_reports(&mut self) -> Vec<(NodeId, Record)> {
        let later_reports = self.unverified_reports.split_off(&(self.get_last_slot() + 1));
        std::mem::replace(&mut self.unverified_reports, later_reports).into_values().collect()
    }

    /// Makes `child` the tip, which decides the slots from the old tip's up to the one before its own (V5).
    pub(crate) fn append_block(&mut self, config: &Config, backend: &dyn Backend, child: &Arc<Block>) {
        let parent = std::mem::replace(&mut self.tip, child.clone());
        let empty_slots = (parent.slot.0 + 1..child.slot.0).map(Slot);
        self.proposers.extend(empty_slots.map(|slot| find_sole_proposer(config, slot, &parent)));
        let is_signer = |&node: &NodeId| backend.verify(node, SigningDomain::Block, child.get_id(), &child.signature);
        let find_signer = || config.iter_proposers(child.slot, &parent).find(is_signer);
        self.proposers.push(find_sole_proposer(config, child.slot, &parent).or_else(find_signer));
        let post_state = child.parent_proof.as_ref().map_or(parent.pre_state, |proof| proof.claim.post_state);
        if parent.slot > Slot::GENESIS {
            let record = Record {
                slot: parent.slot,
                outcome: if child.parent_proof.is_some() { Outcome::Proven } else { Outcome::Noop },
                block_id: Some(*parent.get_id()),
                parent_id: Some(parent.parent_certificate.statement.block.id),
                builder: parent.builder.0.checked_sub(config.validator_count),
                payload_commitment: Some(parent.commitment),
                pre_state: parent.pre_state,
                post_state,
            };
            let (payload_length, proving_cost) = (parent.payload_length, parent.proving_cost);
            let block = Some(BlockTerms { payload_length, proving_cost, bid_value: parent.bid_value });
            self.slots.push(ChainSlot { record, block });
        }
        for slot in (parent.slot.0 + 1..child.slot.0).map(Slot) {
            let record = Record {
                slot,
                outcome: Outcome::Empty,
                block_id: None,
                parent_id: None,
                builder: None,
                payload_commitment: None,
                pre_state: post_state,
                post_state,
            };
            self.slots.push(ChainSlot { record, block: None });
        }
    }
}

fn find_sole_proposer(config: &Config, slot: Slot, parent: &Block) -> Option<NodeId> {
    config.iter_proposers(slot, parent).next().filter(|_| !config.allows_takeover(slot, parent))
}

/// Describes the change of state, if `child` makes `parent` a no-op and has another pre-state.
pub(crate) fn describe_noop_state_change(parent: &Block, child: &Block) -> Option<String> {
    (child.parent_proof.is_none() && child.pre_state != parent.pre_state)
        .then(|| format!("a no-op changed the state from {:?} to {:?}", parent.pre_state, child.pre_state))
}
