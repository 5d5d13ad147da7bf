//! What a modelled value stands for. All digests and signatures inside a definition are modelled too.

use borsh::{BorshDeserialize, BorshSerialize};
use slotsim_backend::PayloadRecipe;
use slotsim_state::Saveable;
use slotsim_types::{Aggregate, Digest, Header, NodeId, PayloadId, ProofClaim, Signature, Slot, Statement};
use std::io;

#[derive(Clone, Saveable)]
pub enum Definition {
    /// A result of [`Digest::compute`].
    Hash {
        domain: String,
        input: Box<HashInput>,
    },
    /// The commitment under which the proof of one system is gossiped.
    ProofMessage {
        block_id: Digest,
        system_index: u8,
    },
    /// A result of [`Digest::derive_short_prefix`].
    Prefix(Digest),
    /// The commitment of a payload.
    Payload(PayloadSource),
    /// The root after the payload with `commitment` has been executed on `pre_state`.
    State {
        pre_state: Digest,
        commitment: Digest,
    },
    /// A symbolic signature, which contains its own input.
    Signature(Signature),
    /// A sum of BLS signatures: the signers of each statement, which its modelled tag names.
    Sum(Vec<(u64, Vec<NodeId>)>),
    /// The statement with a tag. It has no value of its own.
    Statement(Statement),
    Hint(Box<Aggregate>),
}

#[derive(Clone, Saveable)]
pub enum HashInput {
    Header(Header),
    Claim(ProofClaim),
    Payload(PayloadId),
    Digest(Digest),
    IndexedDigest(Digest, u8),
}

/// The arguments of [`slotsim_types::Backend::build_payload`].
#[derive(Clone, Copy, Saveable)]
pub struct PayloadSource {
    /// The root of the state that it was built for.
    pub root: Digest,
    pub slot: Slot,
    pub builder: NodeId,
    pub length: u32,
    pub is_miscoded: bool,
}

impl PayloadSource {
    pub fn get_recipe(&self) -> PayloadRecipe {
        PayloadRecipe { is_miscoded: self.is_miscoded, ..PayloadRecipe::new(self.builder) }
    }
}

impl HashInput {
    /// Returns `None` if no digest of a node's state has `domain`.
    pub fn decode(domain: &str, bytes: &[u8]) -> Option<io::Result<HashInput>> {
        Some(match domain {
            "slotsim/block" => borsh::from_slice(bytes).map(HashInput::Header),
            "slotsim/proof" => borsh::from_slice(bytes).map(HashInput::Claim),
            "slotsim/snapshot" => borsh::from_slice(bytes).map(HashInput::Payload),
            "slotsim/fault" => borsh::from_slice(bytes).map(HashInput::Digest),
            "slotsim/proof-system" => {
                BorshDeserialize::try_from_slice(bytes).map(|(digest, index)| HashInput::IndexedDigest(digest, index))
            }
            _ => return None,
        })
    }
}

/// Reverses [`HashInput::decode`].
impl BorshSerialize for HashInput {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        match self {
            HashInput::Header(header) => header.serialize(writer),
            HashInput::Claim(claim) => claim.serialize(writer),
            HashInput::Payload(id) => id.serialize(writer),
            HashInput::Digest(digest) => digest.serialize(writer),
            HashInput::IndexedDigest(digest, index) => (digest, index).serialize(writer),
        }
    }
}
