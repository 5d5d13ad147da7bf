//! The encoding of a committed block in the archive, without what its slot, its id or its parent's entry implies.

use borsh::{BorshDeserialize, BorshSerialize};
use integer_encoding::{VarInt, VarIntReader};
use slotsim_types::{
    Aggregate, Bid, Bitmap, Block, BlockRef, BlsSignature, ChainSegment, Config, Digest, Hashed, Header, Nanos, NodeId,
    Proof, ProofClaim, Signature, Slot, Statement, StatementKind,
};
use std::sync::Arc;

/// A committed block. The last block of each commit has its certificates.
#[derive(Clone, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct CommittedBlock {
    pub block: Arc<Block>,
    pub prevote_certificate: Option<Arc<Aggregate>>,
    pub vote_certificate: Option<Arc<Aggregate>>,
}

impl CommittedBlock {
    /// Identifies the chain entry of `slot`, which is this block's or an empty one just before it.
    pub fn get_fingerprint(&self, slot: Slot) -> u64 {
        if slot == self.block.slot { self.block.get_id().get_prefix() } else { self.block.slot.0 }
    }

    /// Iterates over the blocks of a commit.
    pub fn iter_segment(segment: &ChainSegment) -> impl Iterator<Item = CommittedBlock> {
        segment.blocks.iter().enumerate().map(|(index, block)| {
            let is_last = index + 1 == segment.blocks.len();
            CommittedBlock {
                block: block.clone(),
                prevote_certificate: is_last.then(|| segment.prevote_certificate.clone()),
                vote_certificate: segment.vote_certificate.clone().filter(|_| is_last),
            }
        })
    }
}

#[derive(Clone, PartialEq, BorshSerialize, BorshDeserialize)]
enum Signers {
    Bitmap(Bitmap),
    /// The lengths, as varints, of the alternating runs of signers and of other validators, in the order of their groups.
    /// Groups mostly sign as a whole, so there are few runs.
    Runs(Vec<u8>),
}

/// An aggregate without its statement.
#[derive(Clone, PartialEq, BorshSerialize, BorshDeserialize)]
struct CompactAggregate {
    signers: Signers,
    signature: BlsSignature,
}

/// Expanding it needs fields of the parent's entry, but never the expansion of that entry.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(crate) struct CompactBlock {
    /// Verifies the expansion, because the parent's entry may have been replaced by one with other certificates.
    id_prefix: u64,
    parent_slot_distance: u32,
    parent_id: Digest,
    /// `None` if it equals the `prevote_certificate` of the parent's entry.
    parent_certificate: Option<CompactAggregate>,
    parent_proof_signature: Option<Signature>,
    /// With the kind of its statement, and the distance of that statement's slot from the parent's.
    evidence: Option<(StatementKind, u32, CompactAggregate)>,
    pre_state: Digest,
    commitment: Digest,
    payload_length: u32,
    proving_cost: Nanos,
    builder: NodeId,
    bid_value: u64,
    bid_signature: Signature,
    signature: Signature,
    prevote_certificate: Option<CompactAggregate>,
    vote_certificate: Option<CompactAggregate>,
}

impl CompactBlock {
    pub fn get_parent_slot(&self, slot: Slot) -> Slot {
        slot - u64::from(self.parent_slot_distance)
    }

    /// Takes the certificates of the `replaced` entry of the same block, if this one has none. The child's entry may
    /// depend on them.
    pub fn inherit_certificates(&mut self, replaced: CompactBlock) {
        if self.id_prefix == replaced.id_prefix && self.prevote_certificate.is_none() {
            (self.prevote_certificate, self.vote_certificate) =
                (replaced.prevote_certificate, replaced.vote_certificate);
        }
    }
}

pub(crate) struct BlockCodec {
    chain_id: Digest,
    ordered_validators: Vec<NodeId>,
    /// The sets of `ordered_validators` from every multiple of `suffix_step` on.
    suffixes: Vec<Bitmap>,
    suffix_step: usize,
}

impl BlockCodec {
    fn new(config: &Config) -> BlockCodec {
        const MAX_SUFFIX_COUNT: usize = 32;
        let ordered_validators = config.list_validator_groups().concat();
        let suffix_step = ordered_validators.len().div_ceil(MAX_SUFFIX_COUNT);
        let starts = (0..ordered_validators.len()).step_by(suffix_step);
        let suffixes = starts.map(|start| ordered_validators[start..].iter().copied().collect()).collect();
        BlockCodec { chain_id: config.chain_id, ordered_validators, suffixes, suffix_step }
    }

    /// Returns the codec of the chain of `config`. The stores that one process reads share it, since it has a list of
    /// all validators.
    pub fn get_shared(config: &Arc<Config>) -> Arc<BlockCodec> {
        static LATEST: parking_lot::Mutex<Option<(Arc<Config>, Arc<BlockCodec>)>> = parking_lot::Mutex::new(None);
        let mut latest = LATEST.lock();
        latest.take_if(|(latest_config, _)| !Arc::ptr_eq(latest_config, config));
        latest.get_or_insert_with(|| (config.clone(), Arc::new(BlockCodec::new(config)))).1.clone()
    }

    /// The result is lossy if `committed` has a field with another value than its position implies.
    pub fn compact_block(&self, committed: &CommittedBlock, parent: Option<&CompactBlock>) -> CompactBlock {
        let CommittedBlock { block, prevote_certificate, vote_certificate } = committed;
        let parent_ref = block.get_parent();
        let get_distance = |slot: Slot| slot.0.wrapping_sub(parent_ref.slot.0) as u32;
        let stored_certificate = parent.and_then(|parent| parent.prevote_certificate.as_ref());
        CompactBlock {
            id_prefix: block.get_id().get_prefix(),
            parent_slot_distance: get_distance(block.slot),
            parent_id: parent_ref.id,
            parent_certificate: Some(self.compact_aggregate(&block.parent_certificate))
                .filter(|certificate| Some(certificate) != stored_certificate),
            parent_proof_signature: block.parent_proof.as_ref().map(|proof| proof.signature),
            evidence: block.evidence.as_ref().map(|evidence| {
                (evidence.statement.kind, get_distance(evidence.statement.slot), self.compact_aggregate(evidence))
            }),
            pre_state: block.pre_state,
            commitment: block.commitment,
            payload_length: block.payload_length,
            proving_cost: block.proving_cost,
            builder: block.builder,
            bid_value: block.bid_value,
            bid_signature: block.bid.signature,
            signature: block.signature,
            prevote_certificate: prevote_certificate.as_ref().map(|certificate| self.compact_aggregate(certificate)),
            vote_certificate: vote_certificate.as_ref().map(|certificate| self.compact_aggregate(certificate)),
        }
    }

    /// Returns `None` unless `parent` has the fields with which the block of `slot` was compacted.
    pub fn expand_block(
        &self,
        slot: Slot,
        compact: &CompactBlock,
        parent: Option<&CompactBlock>,
    ) -> Option<CommittedBlock> {
        let parent_ref = BlockRef { slot: compact.get_parent_slot(slot), id: compact.parent_id };
        let parent_certificate =
            compact.parent_certificate.as_ref().or_else(|| parent?.prevote_certificate.as_ref())?;
        let parent_proof = compact.parent_proof_signature.zip(parent).map(|(signature, parent)| {
            let claim = Hashed::new(ProofClaim {
                chain_id: self.chain_id,
                block: parent_ref,
                pre_state: parent.pre_state,
                commitment: parent.commitment,
                proving_cost: parent.proving_cost,
                post_state: compact.pre_state,
            });
            Arc::new(Proof::new(claim, signature))
        });
        let header = Hashed::new(Header {
            parent_totals: Default::default(),
            slot,
            parent_certificate: self.expand_aggregate(parent_certificate, Statement::new_prevote(parent_ref)),
            parent_proof,
            evidence: compact.evidence.as_ref().map(|&(kind, distance, ref evidence)| {
                let slot = parent_ref.slot + u64::from(distance);
                self.expand_aggregate(evidence, Statement { kind, slot, block: parent_ref })
            }),
            pre_state: compact.pre_state,
            commitment: compact.commitment,
            payload_length: compact.payload_length,
            proving_cost: compact.proving_cost,
            builder: compact.builder,
            bid_value: compact.bid_value,
        });
        let block = Block { bid: Bid { header, signature: compact.bid_signature }, signature: compact.signature };
        let expand_certificate = |certificate: &Option<CompactAggregate>, statement| {
            certificate.as_ref().map(|certificate| self.expand_aggregate(certificate, statement))
        };
        (block.get_id().get_prefix() == compact.id_prefix).then(|| CommittedBlock {
            prevote_certificate: expand_certificate(
                &compact.prevote_certificate,
                Statement::new_prevote(block.get_ref()),
            ),
            vote_certificate: expand_certificate(&compact.vote_certificate, Statement::new_vote(block.get_ref())),
            block: Arc::new(block),
        })
    }

    fn compact_aggregate(&self, aggregate: &Aggregate) -> CompactAggregate {
        let (bitmap, mut remaining) = (&aggregate.signers, &self.ordered_validators[..]);
        let (mut runs, mut is_signer) = (Vec::new(), true);
        // The last run is implied.
        while let Some(length) = remaining.iter().position(|&validator| bitmap.contains(validator) != is_signer) {
            runs.extend(length.encode_var_vec());
            (remaining, is_signer) = (&remaining[length..], !is_signer);
        }
        let is_shorter = runs.len() < size_of_val(bitmap.as_words());
        let signers = if is_shorter { Signers::Runs(runs) } else { Signers::Bitmap(bitmap.clone()) };
        CompactAggregate { signers, signature: aggregate.signature }
    }

    fn expand_aggregate(&self, compact: &CompactAggregate, statement: Statement) -> Arc<Aggregate> {
        let signers = match &compact.signers {
            Signers::Bitmap(bitmap) => bitmap.clone(),
            Signers::Runs(runs) => self.expand_runs(runs),
        };
        Arc::new(Aggregate { statement, signers, signature: compact.signature })
    }

    /// Starts from all validators, and inverts those after each boundary of two runs.
    fn expand_runs(&self, mut runs: &[u8]) -> Bitmap {
        let (mut words, mut boundary) = (self.suffixes[0].as_words().to_vec(), 0usize);
        while let Ok(length) = runs.read_varint() {
            boundary = boundary.saturating_add(length).min(self.ordered_validators.len());
            let suffix_index = boundary.div_ceil(self.suffix_step);
            let suffix_words = self.suffixes.get(suffix_index).map_or(&[][..], Bitmap::as_words);
            words.iter_mut().zip(suffix_words).for_each(|(word, suffix_word)| *word ^= suffix_word);
            for validator in self.ordered_validators.iter().take(suffix_index * self.suffix_step).skip(boundary) {
                words[validator.as_usize() / 64] ^= 1 << (validator.0 % 64);
            }
        }
        Bitmap::from_words(words)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn order_of_signers_is_that_of_existing_stores() {
        let mut config = Config::new_uniform(8, 1);
        config.placements[2].region = 1;
        let codec = BlockCodec::get_shared(&Arc::new(config));
        assert_eq!(codec.ordered_validators, [1, 3, 4, 6, 0, 7, 5, 2].map(NodeId));
    }

    #[test]
    fn any_signers_survive_and_take_no_more_than_their_bitmap() {
        let codec = BlockCodec::get_shared(&Arc::new(Config::new_uniform(1000, 1)));
        for (run_length, phase) in [1, 2, 32, 200, 999, 1000].into_iter().flat_map(|length| [(length, 0), (length, 1)])
        {
            let signers: Bitmap =
                codec.ordered_validators.chunks(run_length).skip(phase).step_by(2).flatten().copied().collect();
            let max_bytes = if run_length < 32 { 1 + signers.get_wire_size() } else { 40 };
            let aggregate = Aggregate { signers, ..Aggregate::new_genesis_certificate(BlockRef::default()) };
            let compact = codec.compact_aggregate(&aggregate);
            assert!(borsh::object_length(&compact.signers).unwrap() <= max_bytes, "runs of {run_length}");
            assert_eq!(*codec.expand_aggregate(&compact, aggregate.statement), aggregate);
        }
    }
}
