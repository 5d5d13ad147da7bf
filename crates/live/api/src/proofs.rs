//! What a client needs to verify a record without trusting the node. Bytes and digests are hexadecimal.

use crate::{
    error::{ApiError, ApiResult, ErrorCode, Path},
    handle::Shared,
    records::{RecordBody, create_corruption_error},
};
use axum::{Json, extract::State, http::header, response::IntoResponse};
use borsh::BorshSerialize;
use bytes::Bytes;
use serde::Serialize;
use slotsim_backend::PublicKeys;
use slotsim_types::{Aggregate, Block, Config, JsonStake, Proof, Slot, Stakes};
use std::sync::Arc;
use utoipa::ToSchema;

/// Blocks in one `/certificate` response.
const MAX_CHAIN_BLOCKS: usize = 32;

fn encode_canonical(value: &impl BorshSerialize) -> String {
    hex::encode(borsh::to_vec(value).expect("writing to a Vec cannot fail"))
}

/// An amount of stake.
#[derive(Serialize, ToSchema)]
#[serde(untagged)]
#[expect(dead_code, reason = "it only describes `JsonStake` in the OpenAPI document")]
enum StakeBody {
    Number(u64),
    Decimal(String),
}

/// What every node of a run shares.
#[derive(Serialize, ToSchema)]
pub(crate) struct GenesisBody {
    chain_id: String,
    block_id: String,
    state_root: String,
    validator_count: u32,
    builder_count: u32,
    /// The stake of each validator; null if each has 1. If their total is 2^53 or more, they are decimal strings.
    #[schema(value_type = Option<Vec<StakeBody>>)]
    stakes: Option<Vec<JsonStake>>,
    /// The stake of the signers that a certificate needs. It is a decimal string if the `stakes` are.
    #[schema(value_type = StakeBody)]
    quorum: JsonStake,
    /// The number of coded shards that belong to each validator; null if `stakes` is.
    shard_counts: Option<Vec<u32>>,
    /// The number of proof systems that a proof needs.
    proof_threshold: usize,
    slot_duration_ns: i64,
    /// The length of a payload chunk, which the commitment depends on.
    chunk_bytes: u32,
    /// The number of coded shards that rebuild a payload. The commitment depends on it, and on the next field.
    data_shard_count: usize,
    /// The number of coded shards that each validator holds.
    custody_count: usize,
    /// A payload expires once a slot more than this many above it is saved. Null if none expires.
    custody_retention_slots: Option<u64>,
    /// True for the coordinator of a run in segments, which serves no payloads, transfers or accounts.
    has_only_records: bool,
    /// `bls`: an uncompressed G2 point of 192 bytes for each validator. `ed25519`: 32 bytes for each validator, then
    /// for each builder.
    #[schema(value_type = Object)]
    public_keys: PublicKeys,
}

/// A block. Only `header_bytes` is covered by `id`; the fields after it are decoded from it for convenience.
#[derive(Serialize, ToSchema)]
pub(crate) struct BlockBody {
    id: String,
    builder_signature: String,
    proposer_signature: String,
    /// The Borsh encoding of the header.
    header_bytes: String,
    slot: u64,
    parent_slot: u64,
    parent_id: String,
    /// Whether the header carries the parent's proof.
    is_parent_proven: bool,
    pre_state: String,
    payload_commitment: String,
    payload_bytes: u32,
    proving_cost_ns: i64,
    builder: u32,
    bid_value: u64,
}

impl BlockBody {
    fn new(config: &Config, block: &Block) -> BlockBody {
        BlockBody {
            id: block.get_id().to_string(),
            builder_signature: hex::encode(block.bid.signature.0),
            proposer_signature: hex::encode(block.signature.0),
            header_bytes: encode_canonical(&block.bid.header),
            slot: block.slot.0,
            parent_slot: block.get_parent().slot.0,
            parent_id: block.get_parent().id.to_string(),
            is_parent_proven: block.parent_proof.is_some(),
            pre_state: block.pre_state.to_string(),
            payload_commitment: block.commitment.to_string(),
            payload_bytes: block.payload_length,
            proving_cost_ns: block.proving_cost,
            builder: block.builder.0 - config.validator_count,
            bid_value: block.bid_value,
        }
    }
}

/// A builder's signed claim (B2).
#[derive(Serialize, ToSchema)]
pub(crate) struct ProofBody {
    /// The digest of the claim.
    value: String,
    builder_signature: String,
    /// The signature for each proof system, by its index. `builder_signature` is that of the lowest.
    system_signatures: std::collections::BTreeMap<String, String>,
    /// The Borsh encoding of the claim.
    claim_bytes: String,
    chain_id: String,
    block_id: String,
    pre_state: String,
    payload_commitment: String,
    proving_cost_ns: i64,
    post_state: String,
}

impl ProofBody {
    fn new(proof @ Proof { claim, signature, .. }: &Proof) -> ProofBody {
        ProofBody {
            system_signatures: proof
                .iter_signatures()
                .map(|(index, signature)| (index.to_string(), hex::encode(signature.0)))
                .collect(),
            value: claim.get_digest().to_string(),
            builder_signature: hex::encode(signature.0),
            claim_bytes: encode_canonical(claim),
            chain_id: claim.chain_id.to_string(),
            block_id: claim.block.id.to_string(),
            pre_state: claim.pre_state.to_string(),
            payload_commitment: claim.commitment.to_string(),
            proving_cost_ns: claim.proving_cost,
            post_state: claim.post_state.to_string(),
        }
    }
}

#[derive(Serialize, ToSchema)]
pub(crate) struct SlotProofBody {
    record: RecordBody,
    /// Null if the slot is empty.
    block: Option<BlockBody>,
    /// The next block of the chain, which holds the outcome.
    successor: BlockBody,
    /// Null unless the outcome is `proven`.
    proof: Option<ProofBody>,
}

/// The aggregated votes of a quorum for one block.
#[derive(Serialize, ToSchema)]
pub(crate) struct VoteCertificateBody {
    slot: u64,
    block_id: String,
    /// The Borsh encoding of the signed statement.
    statement_bytes: String,
    /// Validator `i` signed if bit `i % 8` of byte `i / 8` is set.
    signers: String,
    signer_count: usize,
    /// A compressed G1 point of BLS12-381.
    signature: String,
}

impl VoteCertificateBody {
    fn new(config: &Config, certificate: &Aggregate) -> VoteCertificateBody {
        let mut signers = vec![0u8; config.validator_count.div_ceil(8) as usize];
        for signer in config.iter_validators().filter(|validator| certificate.signers.contains(*validator)) {
            signers[signer.as_usize() / 8] |= 1 << (signer.0 % 8);
        }
        VoteCertificateBody {
            slot: certificate.statement.slot.0,
            block_id: certificate.statement.block.id.to_string(),
            statement_bytes: encode_canonical(&certificate.statement),
            signers: hex::encode(signers),
            signer_count: certificate.signers.len(),
            signature: hex::encode(certificate.signature.0),
        }
    }
}

#[derive(Serialize, ToSchema)]
pub(crate) struct SlotCertificateBody {
    record: RecordBody,
    /// Consecutive blocks, from the first at or above the slot to the one that `vote_certificate` names.
    blocks: Vec<BlockBody>,
    /// Null if it lies beyond 32 blocks. The response for the slot of the last block then continues the chain.
    vote_certificate: Option<VoteCertificateBody>,
}

/// Returns the chain id and the public keys. A client should take them from a source that it trusts.
#[utoipa::path(get, path = "/v1/genesis", responses((status = 200, description = "The genesis", body = GenesisBody)))]
pub(crate) async fn get_genesis(State(shared): State<Arc<Shared>>) -> impl IntoResponse {
    // The keys make it 450 kB at 1,000 validators, so every response shares one buffer.
    let body = shared.genesis_body.get_or_init(|| {
        let (config, state_root) = (&shared.options.config, shared.options.backend.get_genesis_root());
        let body = GenesisBody {
            chain_id: config.chain_id.to_string(),
            block_id: Block::new_genesis(config, state_root).get_id().to_string(),
            state_root: state_root.to_string(),
            validator_count: config.validator_count,
            builder_count: config.builder_count,
            quorum: JsonStake::new(config.get_quorum(), config.get_total_stake()),
            stakes: config.stakes.as_ref().map(Stakes::to_json),
            shard_counts: config.stakes.as_ref().map(Stakes::list_shard_counts),
            proof_threshold: config.get_proof_threshold(),
            slot_duration_ns: config.timing.slot_duration,
            chunk_bytes: config.gossip.chunk_bytes,
            data_shard_count: config.get_data_shard_count(),
            custody_count: config.get_custody_count(),
            custody_retention_slots: config.custody_retention_slots,
            has_only_records: shared.options.has_only_records,
            public_keys: (shared.options.get_public_keys)(),
        };
        Bytes::from(serde_json::to_vec(&body).expect("the body is valid JSON"))
    });
    ([(header::CONTENT_TYPE, "application/json")], body.clone())
}

/// Returns the builder's proof of a slot, with the block that it proves and the successor that carries it.
#[utoipa::path(get, path = "/v1/slots/{slot}/proof", params(("slot" = u64, Path)), responses(
    (status = 200, description = "The proof, or the successor that shows that there is none", body = SlotProofBody),
    (status = 404, description = "The slot is not saved yet", body = ApiError),
    (status = 503, description = "The node is recovering and lacks the record", body = ApiError),
))]
pub(crate) async fn get_proof(
    State(shared): State<Arc<Shared>>,
    Path(slot): Path<u64>,
) -> ApiResult<Json<SlotProofBody>> {
    let (saved, config) = (shared.read_saved_slot(Slot(slot))?, &shared.options.config);
    Ok(Json(SlotProofBody {
        record: saved.record.into(),
        proof: saved.successor.parent_proof.as_deref().filter(|_| saved.block.is_some()).map(ProofBody::new),
        block: saved.block.map(|block| BlockBody::new(config, &block)),
        successor: BlockBody::new(config, &saved.successor),
    }))
}

/// Returns the chain from a slot to the first later block with a vote certificate, which saves the slot (V5).
#[utoipa::path(get, path = "/v1/slots/{slot}/certificate", params(("slot" = u64, Path)), responses(
    (status = 200, description = "The chain and its certificate", body = SlotCertificateBody),
    (status = 404, description = "The slot is not saved yet", body = ApiError),
    (status = 503, description = "The node is recovering and lacks the record, or its certificate is not published yet", body = ApiError),
))]
pub(crate) async fn get_certificate(
    State(shared): State<Arc<Shared>>,
    Path(slot): Path<u64>,
) -> ApiResult<Json<SlotCertificateBody>> {
    let (slot, config) = (Slot(slot), &shared.options.config);
    let record = shared.read_saved_slot(slot)?.record.into();
    let mut body = SlotCertificateBody { record, blocks: Vec::new(), vote_certificate: None };
    let (mut chain, saved_slot) =
        (shared.options.reader.iter_voted_blocks(slot - 1), shared.get_progress().status.saved_slot);
    while body.vote_certificate.is_none() && body.blocks.len() < MAX_CHAIN_BLOCKS {
        let (block, certificate) = shared.check_read(chain.next().ok_or_else(|| create_corruption_error(slot))?)?;
        body.blocks.push(BlockBody::new(config, &block));
        body.vote_certificate =
            certificate.filter(|_| block.slot > slot).map(|certificate| VoteCertificateBody::new(config, &certificate));
        // A certificate shows the records below its block, and a page without one continues at the record of its last block.
        if saved_slot < if body.vote_certificate.is_some() { block.slot - 1 } else { block.slot } {
            let message = format!("this node's certificate of slot {slot} is not published yet; try another node");
            return Err(ApiError::new(ErrorCode::NotReady, message));
        }
    }
    Ok(Json(body))
}
