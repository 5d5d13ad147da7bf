//! What validators sign with their BLS keys: prevotes, votes and observations, and their aggregates.

use crate::{Bitmap, BlockRef, Slot};
use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use slotsim_state::Saveable;
use std::sync::Arc;

/// A validator's frozen view of a block (O1).
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
    Saveable
)]
#[serde(rename_all = "lowercase")]
pub enum View {
    Timely,
    Late,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize, Saveable)]
pub enum StatementKind {
    Prevote,
    Vote,
    Observation(View),
    /// O4: the view of a block of the statement's slot that the signer does not know to be certified. Unlike an
    /// observation it says nothing about the signer's lock, and no header contains it.
    UncertifiedView(View),
}

impl StatementKind {
    /// Returns the frozen view that a statement of this kind reports, if any.
    pub fn get_view(self) -> Option<View> {
        match self {
            StatementKind::Observation(view) | StatementKind::UncertifiedView(view) => Some(view),
            StatementKind::Prevote | StatementKind::Vote => None,
        }
    }
}

/// The message of a prevote, vote or observation. Only in an observation may `slot` exceed `block.slot`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize, Saveable)]
pub struct Statement {
    pub kind: StatementKind,
    pub slot: Slot,
    pub block: BlockRef,
}

impl Statement {
    pub const WIRE_SIZE: usize = 50;

    pub fn new_prevote(block: BlockRef) -> Statement {
        Statement { kind: StatementKind::Prevote, slot: block.slot, block }
    }

    pub fn new_vote(block: BlockRef) -> Statement {
        Statement { kind: StatementKind::Vote, slot: block.slot, block }
    }
}

/// A compressed BLS signature (`min_sig`), single or aggregated.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Saveable)]
pub struct BlsSignature(pub [u8; 48]);

/// One validator's signature of a statement. The signer is the authenticated sender of the message.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Saveable)]
pub struct Attestation {
    pub statement: Statement,
    pub signature: BlsSignature,
}

/// The combined signatures of `signers`: a certificate if they are a quorum, or evidence (O3).
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Saveable)]
pub struct Aggregate {
    pub statement: Statement,
    pub signers: Bitmap,
    pub signature: BlsSignature,
}

/// Values that halve the cost of verifying one aggregate (`docs/reference/payloads.md`). The recipient does not trust them, and
/// they are neither signed nor stored.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Saveable)]
pub struct VerificationHint(pub [u8; VerificationHint::WIRE_SIZE]);

impl VerificationHint {
    pub const WIRE_SIZE: usize = 384;
}

/// The evidence (O3) that a proposer attaches to a block: the observations of one view of the parent, its uncertified
/// views (O4), or one aggregate of each, because signatures of different statements do not combine.
pub type Evidence = Arc<Vec<Arc<Aggregate>>>;

impl Aggregate {
    /// Returns the unsigned certificate that stands for the genesis block being certified by definition (B3).
    pub fn new_genesis_certificate(genesis: BlockRef) -> Aggregate {
        let statement = Statement::new_prevote(genesis);
        Aggregate { statement, signers: Bitmap::default(), signature: BlsSignature([0; 48]) }
    }

    pub fn get_wire_size(&self) -> usize {
        Statement::WIRE_SIZE + self.signers.get_wire_size() + size_of::<BlsSignature>()
    }
}
