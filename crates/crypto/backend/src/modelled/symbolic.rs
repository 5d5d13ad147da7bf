//! What a *symbolic* [`ModelledBackend`] adds, so that the planner can tell which real value each modelled one stands for.
//!
//! An Ed25519 signature contains what it signs, a fragment has a tag for its kind, and BLS signatures have preimages. No
//! verification has another result, so the run has the same events.

use super::{ModelledBackend, SignatureSums};
use borsh::{BorshDeserialize, BorshSerialize};
use slotsim_types::{Blob, BlsSignature, Digest, NodeId, Signature, SigningDomain, Statement, add_preimage};

/// The domain of a [`Statement`], whose key is a result of [`get_statement_key`].
pub const STATEMENT_DOMAIN: &str = "slotsim/modelled/statement";

/// The domain of a [`SignatureParts`], whose key is a result of [`get_sum_key`].
pub const SUM_DOMAIN: &str = "slotsim/modelled/sum";

/// The bytes of a modelled Ed25519 signature that hold its checksum.
const CHECKSUM_BYTES: usize = 8;

/// What a combined BLS signature is the sum of.
#[derive(Default, BorshSerialize, BorshDeserialize)]
pub struct SignatureParts {
    /// Each with the tag of its statement.
    pub signers: Vec<(u64, NodeId)>,
    pub sums: Vec<BlsSignature>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum FragmentKind {
    Shard,
    Chunk,
    ShardRange,
}

impl FragmentKind {
    const ALL: [FragmentKind; 3] = [FragmentKind::Shard, FragmentKind::Chunk, FragmentKind::ShardRange];

    /// A shard has no data, so that the parts of a shard need no tag.
    pub(super) fn get_tag(self) -> &'static [u8] {
        match self {
            FragmentKind::Shard => b"",
            FragmentKind::Chunk => b"c",
            FragmentKind::ShardRange => b"r",
        }
    }

    #[inline]
    pub(super) fn find_by_tag(data: &Blob) -> Option<FragmentKind> {
        FragmentKind::ALL.into_iter().find(|kind| kind.get_tag() == &data.0[..])
    }

    /// Returns the kind of the symbolic fragment with `data`, and whether a fault has corrupted it.
    pub fn decode(data: &Blob) -> Option<(FragmentKind, bool)> {
        let is_corrupt_tag = |kind: &FragmentKind| Blob(kind.get_tag().into()).corrupt_last_byte() == *data;
        let intact = FragmentKind::find_by_tag(data).map(|kind| (kind, false));
        intact.or_else(|| FragmentKind::ALL.into_iter().find(is_corrupt_tag).map(|kind| (kind, true)))
    }
}

/// Returns the key of the preimage of the statement with `tag`.
pub fn get_statement_key(tag: u64) -> Digest {
    let mut key = [0xfe; 32];
    key[..8].copy_from_slice(&tag.to_le_bytes());
    Digest(key)
}

/// Returns the key of the preimage of `signature`; `None` if it is the same constant with every backend.
pub fn get_sum_key(signature: &BlsSignature) -> Option<Digest> {
    let is_signed = SignatureSums::decode(signature).is_some_and(|sums| sums.signer_sum != 0);
    signature.0.first_chunk().filter(|_| is_signed).copied().map(Digest)
}

/// Returns the signer, the domain and the digest of the symbolic `signature`.
pub fn decode_signature(signature: &Signature) -> Option<(NodeId, SigningDomain, Digest)> {
    BorshDeserialize::deserialize(&mut &signature.0[CHECKSUM_BYTES..]).ok()
}

pub(super) fn describe_signature(signature: &mut Signature, input: (NodeId, SigningDomain, &Digest)) {
    input.serialize(&mut &mut signature.0[CHECKSUM_BYTES..]).expect("a signature has room for its input");
}

pub(super) fn add_statement(tag: u64, statement: &Statement) {
    add_preimage(get_statement_key(tag).0, STATEMENT_DOMAIN, || statement);
}

impl ModelledBackend {
    /// Returns the tag of the statement and the signer, if `signature` is that of one validator.
    pub fn find_signer(&self, signature: &BlsSignature) -> Option<(u64, NodeId)> {
        // A tag is odd, so this excludes two signatures of one validator, whose `signer_sum` is that of the next one.
        let sums = SignatureSums::decode(signature).filter(|sums| sums.statement_sum % 2 == 1)?;
        let bit = Some(sums.signer_sum.trailing_zeros()).filter(|&bit| bit < u64::BITS)?;
        let word_index = self.word_weights.iter().position(|&weight| u128::from(weight) == sums.signer_sum >> bit)?;
        Some((sums.statement_sum, NodeId(word_index as u32 * u64::BITS + bit)))
    }

    #[cold]
    pub(super) fn add_sum(&self, sum: &BlsSignature, signatures: &[BlsSignature]) {
        let Some(key) = get_sum_key(sum).filter(|_| signatures.len() > 1) else { return };
        add_preimage(key.0, SUM_DOMAIN, || self.list_parts(signatures));
    }

    fn list_parts(&self, signatures: &[BlsSignature]) -> SignatureParts {
        let mut parts = SignatureParts::default();
        for signature in signatures {
            match self.find_signer(signature) {
                Some(signer) => parts.signers.push(signer),
                None => parts.sums.push(*signature),
            }
        }
        parts
    }
}
