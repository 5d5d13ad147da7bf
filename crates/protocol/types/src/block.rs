//! Blocks, bids and proofs.

use crate::extension::{read_extension, write_extension};
use crate::{
    Aggregate, BidBasis, ChainTotals, Config, Digest, Hashable, Hashed, Nanos, NodeId, ParentTotals, PayloadId,
    ProofSystemMask, Slot, View,
};
use borsh::{BorshDeserialize, BorshSerialize};
use slotsim_state::Saveable;
use std::{collections::BTreeMap, io, sync::Arc};

/// Names a block.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize, Saveable)]
pub struct BlockRef {
    pub slot: Slot,
    pub id: Digest,
}

/// An Ed25519 signature of a builder or proposer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Saveable)]
pub struct Signature(pub [u8; 64]);

/// The message type that an Ed25519 signature covers, together with the chain id (B3).
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum SigningDomain {
    Bid,
    Block,
    Proof,
}

/// What a mock proof binds (B2). Its digest is the proof value.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Saveable)]
pub struct ProofClaim {
    pub chain_id: Digest,
    pub block: BlockRef,
    pub pre_state: Digest,
    pub commitment: Digest,
    pub proving_cost: Nanos,
    pub post_state: Digest,
}

impl Hashable for ProofClaim {
    const DOMAIN: &'static str = "slotsim/proof";
}

/// A claim with the builder's signature for each of one or more proof systems (B2).
#[derive(Clone, Debug, PartialEq, Eq, Saveable)]
pub struct Proof {
    pub claim: Hashed<ProofClaim>,
    /// The signature for `systems.first_index`.
    pub signature: Signature,
    pub systems: ProofSystemList,
}

/// The systems of a [`Proof`], by increasing index. The default is system 0 alone.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize, Saveable)]
pub struct ProofSystemList {
    pub first_index: u8,
    pub others: Vec<(u8, Signature)>,
}

impl BorshSerialize for Proof {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        write_extension(&self.systems, writer)?;
        (&self.claim, self.signature).serialize(writer)
    }
}

impl BorshDeserialize for Proof {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Proof> {
        let (systems, mut reader) = read_extension(reader)?;
        let (claim, signature) = BorshDeserialize::deserialize_reader(&mut reader)?;
        Ok(Proof { claim, signature, systems })
    }
}

impl Proof {
    /// The encoded size for one system, without padding to `Config::proof_wire_bytes`.
    pub const WIRE_SIZE: usize = 240;

    /// Returns the proof of system 0.
    pub fn new(claim: Hashed<ProofClaim>, signature: Signature) -> Proof {
        Proof { claim, signature, systems: ProofSystemList::default() }
    }

    /// `signatures` has increasing system indices. Returns `None` if it is empty.
    pub fn from_signatures(
        claim: Hashed<ProofClaim>,
        signatures: impl IntoIterator<Item = (u8, Signature)>,
    ) -> Option<Proof> {
        let mut signatures = signatures.into_iter();
        let (first_index, signature) = signatures.next()?;
        Some(Proof { claim, signature, systems: ProofSystemList { first_index, others: signatures.collect() } })
    }

    /// Returns what the builder signs for the system with `system_index`.
    pub fn get_signed_digest(claim: &Hashed<ProofClaim>, system_index: u8) -> Digest {
        match system_index {
            0 => *claim.get_digest(),
            _ => Digest::compute("slotsim/proof-system", &(claim.get_digest(), system_index)),
        }
    }

    pub fn iter_signatures(&self) -> impl Iterator<Item = (u8, Signature)> + Clone {
        std::iter::once((self.systems.first_index, self.signature)).chain(self.systems.others.iter().copied())
    }

    pub fn count_systems(&self) -> usize {
        1 + self.systems.others.len()
    }

    pub fn get_system_mask(&self) -> ProofSystemMask {
        self.iter_signatures().fold(0, |mask, (index, _)| mask | ProofSystemMask::unbounded_shl(1, index.into()))
    }

    /// Returns the part of this proof that the systems in `mask` made, if any.
    pub fn select_systems(&self, mask: ProofSystemMask) -> Option<Proof> {
        let signatures = self.iter_signatures().filter(|&(index, _)| mask.unbounded_shr(index.into()) & 1 == 1);
        Proof::from_signatures(self.claim.clone(), signatures)
    }

    /// Adds the signatures of `other`, which has the same claim, and keeps the `max_count` with the lowest indices.
    pub fn merge_with(&self, other: &Proof, max_count: usize) -> Proof {
        let signatures = BTreeMap::from_iter(other.iter_signatures().chain(self.iter_signatures()));
        Proof::from_signatures(self.claim.clone(), signatures.into_iter().take(max_count))
            .expect("max_count is positive")
    }
}

/// The fields of a block that its id covers.
#[derive(Clone, Debug, PartialEq, Eq, Saveable)]
pub struct Header {
    pub parent_totals: ParentTotals,
    pub slot: Slot,
    /// The parent's prevote certificate, which also names the parent.
    pub parent_certificate: Arc<Aggregate>,
    /// The parent's outcome: `proven` with this proof, or `noop` without one.
    pub parent_proof: Option<Arc<Proof>>,
    pub evidence: Option<Arc<Aggregate>>,
    pub pre_state: Digest,
    pub commitment: Digest,
    pub payload_length: u32,
    pub proving_cost: Nanos,
    pub builder: NodeId,
    pub bid_value: u64,
}

impl BorshSerialize for Header {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        write_extension(&self.parent_totals, writer)?;
        (self.slot, &self.parent_certificate, &self.parent_proof, &self.evidence).serialize(writer)?;
        (self.pre_state, self.commitment, self.payload_length, self.proving_cost, self.builder, self.bid_value)
            .serialize(writer)
    }
}

impl BorshDeserialize for Header {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Header> {
        let (parent_totals, mut reader) = read_extension(reader)?;
        let (slot, parent_certificate, parent_proof, evidence) = BorshDeserialize::deserialize_reader(&mut reader)?;
        let (pre_state, commitment, payload_length, proving_cost, builder, bid_value) =
            BorshDeserialize::deserialize_reader(&mut reader)?;
        Ok(Header {
            parent_totals,
            slot,
            parent_certificate,
            parent_proof,
            evidence,
            pre_state,
            commitment,
            payload_length,
            proving_cost,
            builder,
            bid_value,
        })
    }
}

impl Hashable for Header {
    const DOMAIN: &'static str = "slotsim/block";
}

impl Header {
    pub fn get_totals(&self, config: &Config) -> ChainTotals {
        self.parent_totals.apply_outcome(config, self.get_parent().slot, self.parent_proof.is_some())
    }

    /// Returns a basis on which the builder offers exactly this block.
    pub fn get_bid_basis(&self, config: &Config) -> BidBasis {
        let available_bytes = config.transactions.map(|_| self.payload_length.into());
        BidBasis { available_bytes, excess_noops: self.get_totals(config).excess_noops }
    }

    /// Returns the `parent_totals` of every child.
    pub fn get_child_totals(&self, config: &Config) -> ParentTotals {
        let payload_length = config.transactions.map_or(0, |_| self.payload_length);
        ParentTotals { totals: self.get_totals(config), payload_length }
    }

    pub fn get_parent(&self) -> BlockRef {
        self.parent_certificate.statement.block
    }

    /// Returns the view of the parent for which its outcome stands: `Timely` for `proven` and `Late` for `noop`.
    pub fn get_claimed_view(&self) -> View {
        if self.parent_proof.is_some() { View::Timely } else { View::Late }
    }

    pub fn get_payload_id(&self) -> PayloadId {
        PayloadId { slot: self.slot, commitment: self.commitment, length: self.payload_length }
    }
}

/// A header signed by its builder.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Saveable)]
pub struct Bid {
    pub header: Hashed<Header>,
    pub signature: Signature,
}

impl Bid {
    pub fn get_wire_size(&self) -> usize {
        const FIXED_FIELD_BYTES: usize = 98;
        FIXED_FIELD_BYTES
            + size_of::<Signature>()
            + self.header.parent_certificate.get_wire_size()
            + if self.header.parent_totals == ParentTotals::default() { 0 } else { ParentTotals::WIRE_SIZE }
            + self.header.parent_proof.as_ref().map_or(0, |_| Proof::WIRE_SIZE)
            + self.header.evidence.as_ref().map_or(0, |evidence| evidence.get_wire_size())
    }
}

/// A bid signed by the proposer of its slot. It dereferences to its [`Header`].
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Saveable)]
pub struct Block {
    pub bid: Bid,
    pub signature: Signature,
}

impl Block {
    /// Returns the unsigned block of slot 0, whose outcome is always `noop` (B3).
    pub fn new_genesis(config: &Config, genesis_state: Digest) -> Block {
        let origin = BlockRef { slot: Slot::GENESIS, id: config.chain_id };
        let header = Hashed::new(Header {
            parent_totals: ParentTotals::default(),
            slot: Slot::GENESIS,
            parent_certificate: Arc::new(Aggregate::new_genesis_certificate(origin)),
            parent_proof: None,
            evidence: None,
            pre_state: genesis_state,
            commitment: Digest::default(),
            payload_length: 0,
            proving_cost: 0,
            builder: config.get_builder_id(0),
            bid_value: 0,
        });
        Block { bid: Bid { header, signature: Signature([0; 64]) }, signature: Signature([0; 64]) }
    }

    pub fn get_id(&self) -> &Digest {
        self.bid.header.get_digest()
    }

    pub fn get_ref(&self) -> BlockRef {
        BlockRef { slot: self.slot, id: *self.get_id() }
    }

    pub fn get_wire_size(&self) -> usize {
        self.bid.get_wire_size() + size_of::<Signature>()
    }
}

impl std::ops::Deref for Block {
    type Target = Header;

    fn deref(&self) -> &Header {
        &self.bid.header
    }
}

/// Consecutive certified blocks in increasing slots; never empty unless a faulty peer sent it.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Saveable)]
pub struct ChainSegment {
    pub blocks: Vec<Arc<Block>>,
    /// The prevote certificate of the last block.
    pub prevote_certificate: Arc<Aggregate>,
    /// The highest known vote certificate of one of the blocks.
    pub vote_certificate: Option<Arc<Aggregate>>,
}

impl ChainSegment {
    pub fn get_wire_size(&self) -> usize {
        self.blocks.iter().map(|block| block.get_wire_size()).sum::<usize>()
            + self.prevote_certificate.get_wire_size()
            + self.vote_certificate.as_ref().map_or(0, |certificate| certificate.get_wire_size())
    }
}
