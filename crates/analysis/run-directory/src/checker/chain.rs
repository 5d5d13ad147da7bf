//! Derives the records from the committed blocks, and compares every node's reports with them (promises 1 and 4).

use super::{Checker, describe_node};
use slotsim_spec::ProposerRules;
use slotsim_types::{
    Aggregate, Backend, Block, Config, Digest, Nanos, NodeId, Outcome, PayloadId, Record, SigningDomain, Slot,
    StatementKind,
};
use std::{collections::BTreeMap, sync::Arc};

/// A saved slot, as the committed blocks define it.
pub(crate) struct ChainSlot {
    pub record: Record,
    /// `None` if the slot is empty.
    pub block: Option<BlockTerms>,
}

#[derive(Clone, Copy)]
pub(crate) struct BlockTerms {
    pub payload_length: u32,
    pub proving_cost: Nanos,
    pub bid_value: u64,
}

/// The committed chain, as far as a verified vote certificate covers it.
pub(crate) struct Chain {
    pub tip: Arc<Block>,
    /// The slots from 1 up to the one before the tip's.
    slots: Vec<ChainSlot>,
    /// The proposers of the slots from 1 up to the tip's; `None` for an empty slot under S3.
    proposers: Vec<Option<NodeId>>,
    /// The first honest report of each slot that `slots` does not reach yet.
    unverified_reports: BTreeMap<Slot, (NodeId, Record)>,
}

impl Chain {
    pub fn new(config: &Config, genesis_root: Digest) -> Chain {
        let tip = Arc::new(Block::new_genesis(config, genesis_root));
        Chain { tip, slots: Vec::new(), proposers: Vec::new(), unverified_reports: BTreeMap::new() }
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

    /// Returns the payload of `slot` if the slot is proven.
    pub fn get_proven_payload(&self, slot: Slot) -> Option<PayloadId> {
        let ChainSlot { record, block } =
            self.get_slot(slot).filter(|saved| saved.record.outcome == Outcome::Proven)?;
        Some(PayloadId { slot, commitment: record.payload_commitment?, length: block.as_ref()?.payload_length })
    }

    /// Makes `child` the tip, which decides the slots from the old tip's up to the one before its own (V5).
    fn append_block(&mut self, config: &Config, backend: &dyn Backend, child: &Arc<Block>) {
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

impl Checker {
    /// Appends `blocks`, from the disk of `node`, if they extend the tip and `certificate` commits the last.
    pub(super) fn extend_chain(&mut self, node: NodeId, blocks: &[Arc<Block>], certificate: &Aggregate) {
        let name = describe_node(&self.config, node);
        let mut parent = self.chain.tip.get_ref();
        for block in blocks {
            if block.parent_certificate.statement.block != parent || block.slot <= parent.slot {
                let message = format!(
                    "fork: {name} committed a block of slot {} that is not a child of the committed block of slot {}",
                    block.slot, parent.slot
                );
                return self.promises.order.add_violation(parent.slot, message);
            }
            parent = block.get_ref();
        }
        self.promises.agreement.add_examined("vote_certificates", 1);
        let statement = &certificate.statement;
        if (statement.kind, statement.slot, statement.block) != (StatementKind::Vote, parent.slot, parent)
            || certificate.signers.len() < self.quorum
            || !self.backend.verify_aggregate(certificate)
        {
            let message = format!(
                "{name} committed the block of slot {} with an invalid vote certificate ({} signers, quorum {})",
                parent.slot,
                certificate.signers.len(),
                self.quorum
            );
            return self.promises.agreement.add_violation(self.chain.get_last_slot() + 1, message);
        }
        self.promises.order.add_examined("block_links", blocks.len() as u64);
        self.add_certificate(certificate);
        for block in blocks {
            self.add_certificate(&block.parent_certificate);
            self.check_parent_outcome(block);
            self.chain.append_block(&self.config, &*self.backend, block);
        }
        let later_reports = self.chain.unverified_reports.split_off(&(self.chain.get_last_slot() + 1));
        for (node, record) in std::mem::replace(&mut self.chain.unverified_reports, later_reports).into_values() {
            self.compare_record(node, &record);
        }
    }

    /// Checks a record that `reporter_count` honest nodes, `node` among them, reported during the current frame.
    pub(super) fn check_report(&mut self, node: NodeId, record: &Record, reporter_count: usize) {
        self.promises.agreement.add_examined("node_records", reporter_count as u64);
        self.raise_saved_slot(node, record.slot);
        self.record_saved_block(record);
        self.compare_record(node, record);
    }

    /// Notes that the honest `node` has saved `slot`, which requires Q votes in a later slot.
    pub(super) fn raise_saved_slot(&mut self, node: NodeId, slot: Slot) {
        if slot <= self.saved_slot {
            return;
        }
        if slot >= self.quorum_vote_slot {
            let (name, quorum) = (describe_node(&self.config, node), self.quorum);
            let message = format!("{name} saved the slot before {quorum} validators had voted for a successor");
            self.promises.agreement.add_violation(slot, message);
        }
        let current_slot = self.current_slot;
        while self.saved_slot < slot.min(self.quorum_vote_slot.max(current_slot)) {
            self.saved_slot = self.saved_slot + 1;
            let first_view_slot = self.activities.get(&self.saved_slot).and_then(|activity| activity.first_view_slot);
            let faulty_validators = first_view_slot.map(|slot| self.list_faulty_validators(slot));
            if let Some(activity) = self.get_activity(self.saved_slot) {
                activity.faulty_validators = faulty_validators.unwrap_or_default();
                activity.saved_in_slot = Some(current_slot);
            }
        }
    }

    /// Reports the saved slots for which no disk supplied blocks and a valid vote certificate.
    pub(super) fn check_unverified_reports(&mut self, is_complete: bool) {
        let slot = self.chain.get_last_slot() + 1;
        if slot <= self.saved_slot {
            let message = "the slot was reported as saved, but no valid vote certificate for it was found".to_owned();
            if is_complete {
                self.promises.agreement.add_violation(slot, message);
            } else {
                self.promises.agreement.add_missing_data(slot, message);
            }
        }
    }

    fn compare_record(&mut self, node: NodeId, record: &Record) {
        let (source_node, expected) = match self.chain.get_slot(record.slot) {
            Some(saved) => (None, &saved.record),
            None => {
                let reports = &mut self.chain.unverified_reports;
                let (first_node, first) = reports.entry(record.slot).or_insert_with(|| (node, record.clone()));
                (Some(*first_node), &*first)
            }
        };
        if record == expected {
            return;
        }
        let name = describe_node(&self.config, node);
        let source = source_node.map_or("the committed chain".to_owned(), |node| describe_node(&self.config, node));
        let message = format!("{name} differs from {source}: {}", describe_difference(record, expected));
        if (record.parent_id, record.pre_state) != (expected.parent_id, expected.pre_state) {
            self.promises.order.add_violation(record.slot, format!("broken link to the previous record: {message}"));
        }
        if self.nodes[node.as_usize()].restart_slot.is_some() {
            self.promises.recovery.add_violation(record.slot, format!("after a restart, {message}"));
        }
        self.promises.agreement.add_violation(record.slot, message);
    }
}

/// Lists the fields in which two structs differ.
pub(crate) fn describe_difference<T: serde::Serialize>(found: &T, expected: &T) -> String {
    let [found, expected] = [found, expected].map(|value| serde_json::json!(value));
    let fields = found.as_object().into_iter().flatten().filter(|&(name, value)| *value != expected[name]);
    fields.map(|(name, value)| format!("{name} is {value}, not {}", expected[name])).collect::<Vec<_>>().join("; ")
}
