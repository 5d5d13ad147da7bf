//! Verifies the bodies of `/certificate` and `/proof`, as `docs/reference/payloads.md` specifies them.

use crate::{
    Digest, Genesis, Outcome, Record,
    payload::{decode_integer, hash_values},
};
use anyhow::{Context, Result, anyhow, ensure};
use blst::{BLST_ERROR, min_sig};
use serde::Deserialize;

const CIPHERSUITE: &[u8] = b"BLS_SIG_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_";
const VOTE_KIND: u8 = 1;
const PROOF_SIGNATURE_TYPE: u8 = 2;
const CLAIM_BYTES: usize = 176;
const SIGNATURE_BYTES: usize = 64;
const EXTENSION_MARKER: &[u8] = b"extended";
const TOTALS_BYTES: usize = 20;
/// The fields of a header from the pre-state on.
const HEADER_TAIL_BYTES: usize = 88;

#[derive(Deserialize)]
struct HexBytes(#[serde(with = "hex")] Vec<u8>);

#[derive(Deserialize)]
struct GenesisBody {
    #[serde(flatten)]
    genesis: Genesis,
    public_keys: PublicKeys,
    proof_threshold: Option<usize>,
}

#[derive(Deserialize)]
struct PublicKeys {
    bls: HexBytes,
    ed25519: HexBytes,
}

#[derive(Deserialize)]
struct BlockBody {
    header_bytes: HexBytes,
}

#[derive(Deserialize)]
struct VoteCertificate {
    signers: HexBytes,
    signature: HexBytes,
}

#[derive(Deserialize)]
struct CertificateBody {
    record: Record,
    blocks: Vec<BlockBody>,
    vote_certificate: Option<VoteCertificate>,
}

#[derive(Deserialize)]
struct ProofBody {
    record: Record,
    block: Option<BlockBody>,
    successor: BlockBody,
    proof: Option<SignedClaim>,
}

#[derive(Deserialize)]
struct SignedClaim {
    value: Digest,
    claim_bytes: HexBytes,
    builder_signature: HexBytes,
    post_state: Digest,
}

/// One response of `/certificate`, whose blocks imply `record`.
#[derive(Clone, Debug)]
pub struct CertificatePage {
    pub record: Record,
    /// The slot and the id of the last block if it has no vote certificate. The record is then only as certain as that block.
    pub unvoted_block: Option<(u64, Digest)>,
}

struct Header<'a> {
    id: Digest,
    slot: u64,
    parent_slot: u64,
    parent_id: Digest,
    parent_proof: Option<Proof<'a>>,
    pre_state: Digest,
    commitment: Digest,
    proving_cost: &'a [u8],
    builder_node: usize,
}

struct Proof<'a> {
    claim: &'a [u8],
    /// Each with the index of its proof system.
    signatures: Vec<(u8, &'a [u8])>,
}

/// Returns `None` unless `bytes` start with a proof.
fn decode_proof(mut bytes: &[u8]) -> Option<Proof<'_>> {
    let (mut first_index, mut signatures) = (0, Vec::new());
    if let Some(rest) = bytes.strip_prefix(EXTENSION_MARKER) {
        bytes = rest;
        first_index = *bytes.split_off_first()?;
        for _ in 0..decode_integer(bytes.split_off(..4)?) {
            signatures.push((*bytes.split_off_first()?, bytes.split_off(..SIGNATURE_BYTES)?));
        }
    }
    let claim = bytes.split_off(..CLAIM_BYTES)?;
    signatures.insert(0, (first_index, bytes.split_off(..SIGNATURE_BYTES)?));
    Some(Proof { claim, signatures })
}

impl BlockBody {
    fn decode_header(&self) -> Result<Header<'_>> {
        let whole_bytes = &self.header_bytes.0[..];
        let bytes =
            whole_bytes.strip_prefix(EXTENSION_MARKER).and_then(|rest| rest.get(TOTALS_BYTES..)).unwrap_or(whole_bytes);
        let read = |offset: usize, length: usize| {
            bytes
                .get(offset..offset + length)
                .with_context(|| format!("a header of {} bytes is truncated", bytes.len()))
        };
        let read_digest = |offset| Ok::<_, anyhow::Error>(Digest(read(offset, 32)?.try_into()?));
        let proof_offset = 61 + 8 * decode_integer(read(57, 4)?) as usize + 48;
        let has_proof = read(proof_offset, 1)? == [1];
        let tail_offset = bytes.len() - HEADER_TAIL_BYTES;
        Ok(Header {
            id: hash_values("slotsim/block", &[whole_bytes]),
            slot: decode_integer(read(0, 8)?),
            parent_slot: decode_integer(read(17, 8)?),
            parent_id: read_digest(25)?,
            parent_proof: has_proof
                .then(|| decode_proof(&bytes[proof_offset + 1..]).context("a proof is truncated"))
                .transpose()?,
            pre_state: read_digest(tail_offset)?,
            commitment: read_digest(tail_offset + 32)?,
            proving_cost: read(tail_offset + 68, 8)?,
            builder_node: decode_integer(read(tail_offset + 76, 4)?) as usize,
        })
    }
}

pub struct Verifier {
    pub genesis: Genesis,
    bls_keys: Vec<min_sig::PublicKey>,
    ed25519_keys: Vec<u8>,
    proof_threshold: usize,
}

impl Verifier {
    /// Takes the body of `/v1/genesis`.
    pub fn new(body: &[u8]) -> Result<Verifier> {
        let GenesisBody { genesis, public_keys, proof_threshold } =
            serde_json::from_slice(body).context("invalid /v1/genesis")?;
        let bls_keys: Result<_, _> = public_keys.bls.0.chunks(192).map(min_sig::PublicKey::deserialize).collect();
        let bls_keys = bls_keys.map_err(|error| anyhow!("invalid BLS key in /v1/genesis: {error:?}"))?;
        Ok(Verifier {
            genesis,
            bls_keys,
            ed25519_keys: public_keys.ed25519.0,
            proof_threshold: proof_threshold.unwrap_or(1),
        })
    }

    /// Verifies the body of `/v1/slots/{slot}/certificate`.
    pub fn verify_certificate_body(&self, body: &[u8]) -> Result<CertificatePage> {
        let CertificateBody { record, blocks, vote_certificate } = serde_json::from_slice(body)?;
        let headers = self.verify_chain(&record, blocks.iter())?;
        let last = &headers[headers.len() - 1];
        ensure!(last.slot > record.slot, "no block follows slot {}", record.slot);
        match &vote_certificate {
            Some(certificate) => self.verify_votes(certificate, last)?,
            None => ensure!(headers.len() == 32, "vote_certificate is null after {} blocks", headers.len()),
        }
        Ok(CertificatePage { record, unvoted_block: vote_certificate.is_none().then_some((last.slot, last.id)) })
    }

    /// Returns the record in the body of `/v1/slots/{slot}/proof` if the rest of the body implies it.
    pub fn verify_proof_body(&self, body: &[u8]) -> Result<Record> {
        let ProofBody { record, block, successor, proof } = serde_json::from_slice(body)?;
        let headers = self.verify_chain(&record, block.iter().chain([&successor]))?;
        let is_correct = match (proof, headers.get(1).and_then(|successor| successor.parent_proof.as_ref())) {
            (Some(SignedClaim { value, claim_bytes, builder_signature, post_state }), Some(expected)) => {
                (value, post_state) == (hash_values("slotsim/proof", &[&claim_bytes.0]), record.post_state)
                    && (expected.claim, expected.signatures[0].1) == (&claim_bytes.0, &builder_signature.0)
            }
            (proof, expected) => proof.is_none() && expected.is_none(),
        };
        ensure!(is_correct, "the field proof differs from the proof in the successor");
        Ok(record)
    }

    /// Checks that `blocks` are a hash chain, and that `record` follows from its first two blocks (V5).
    fn verify_chain<'a>(
        &self,
        record: &Record,
        blocks: impl Iterator<Item = &'a BlockBody>,
    ) -> Result<Vec<Header<'a>>> {
        let (slot, headers) = (record.slot, blocks.map(BlockBody::decode_header).collect::<Result<Vec<_>>>()?);
        ensure!(headers.windows(2).all(|pair| pair[1].parent_id == pair[0].id), "the blocks are not a hash chain");
        let first = headers.first().context("the body has no block")?;
        ensure!(first.parent_slot < slot && slot <= first.slot, "block {} does not cover slot {slot}", first.slot);
        let mut expected = Record {
            slot,
            outcome: Outcome::Empty,
            block_id: None,
            parent_id: None,
            builder: None,
            payload_commitment: None,
            pre_state: first.pre_state,
            post_state: first.pre_state,
        };
        if first.slot == slot {
            let successor = headers.get(1).context("the body has no successor")?;
            if let Some(proof) = &successor.parent_proof {
                self.verify_proof(proof, first, successor.pre_state)?;
            }
            expected.outcome = if successor.parent_proof.is_some() { Outcome::Proven } else { Outcome::Noop };
            (expected.block_id, expected.parent_id) = (Some(first.id), Some(first.parent_id));
            expected.builder = (first.builder_node as u32).checked_sub(self.genesis.validator_count);
            (expected.payload_commitment, expected.post_state) = (Some(first.commitment), successor.pre_state);
        }
        ensure!(*record == expected, "the record is {record:?}; the blocks give {expected:?}");
        Ok(headers)
    }

    /// B2
    fn verify_proof(&self, proof: &Proof, block: &Header, post_state: Digest) -> Result<()> {
        let (Proof { claim, signatures }, chain_id) = (proof, &self.genesis.chain_id.0[..]);
        let (slot, Header { id, pre_state, commitment, proving_cost, .. }) = (block.slot.to_le_bytes(), block);
        let expected_claim =
            [chain_id, &slot, &id.0, &pre_state.0, &commitment.0, proving_cost, &post_state.0].concat();
        ensure!(*claim == expected_claim, "the proof does not bind block {}", block.slot);
        let key = self.ed25519_keys.chunks(32).nth(block.builder_node).context("the builder has no public key")?;
        ensure!(
            signatures.len() >= self.proof_threshold && signatures.is_sorted_by(|left, right| left.0 < right.0),
            "the proof of block {} lacks {} distinct systems",
            block.slot,
            self.proof_threshold
        );
        let claim_digest = hash_values("slotsim/proof", &[claim]);
        signatures.iter().try_for_each(|&(index, signature)| {
            let digest = if index == 0 {
                claim_digest
            } else {
                hash_values("slotsim/proof-system", &[&claim_digest.0, &[index]])
            };
            let message = [chain_id, &[PROOF_SIGNATURE_TYPE], &digest.0].concat();
            let signature = ed25519_zebra::Signature::from_bytes(signature.try_into()?);
            (ed25519_zebra::VerificationKey::try_from(key).and_then(|key| key.verify(&signature, &message)))
                .map_err(|_| anyhow!("the proof of block {} lacks its builder's signature", block.slot))
        })
    }

    fn verify_votes(&self, certificate: &VoteCertificate, block: &Header) -> Result<()> {
        let has_signed =
            |index: usize| certificate.signers.0.get(index / 8).is_some_and(|byte| byte >> (index % 8) & 1 == 1);
        let keys: Vec<_> =
            (0..self.bls_keys.len()).filter(|&index| has_signed(index)).map(|index| &self.bls_keys[index]).collect();
        let stakes = self.genesis.list_stakes();
        let stake: u128 =
            (0..self.bls_keys.len()).zip(&stakes).filter(|&(index, _)| has_signed(index)).map(|(_, stake)| stake).sum();
        let quorum = (2 * stakes.iter().sum::<u128>()).div_ceil(3);
        ensure!(
            stake >= quorum,
            "the vote certificate has {} signers with a stake of {stake}; expected {quorum}",
            keys.len()
        );
        let slot = block.slot.to_le_bytes();
        let message = [&self.genesis.chain_id.0[..], &[VOTE_KIND], &slot, &slot, &block.id.0].concat();
        let result = min_sig::Signature::uncompress(&certificate.signature.0)
            .map(|signature| signature.fast_aggregate_verify(true, &message, CIPHERSUITE, &keys));
        ensure!(result == Ok(BLST_ERROR::BLST_SUCCESS), "the vote certificate of block {} is invalid", block.slot);
        Ok(())
    }
}
