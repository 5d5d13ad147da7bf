//! Unsigned chains for tests and benchmarks of the store and of the HTTP API.
#![allow(dead_code, reason = "each test binary uses a subset")]

use slotsim_types::*;
use std::sync::Arc;

pub fn create_aggregate(config: &Config, statement: Statement) -> Arc<Aggregate> {
    Arc::new(Aggregate { statement, signers: config.iter_validators().collect(), signature: BlsSignature([7; 48]) })
}

pub fn create_genesis(config: &Config) -> Arc<Block> {
    Arc::new(Block::new_genesis(config, Digest::default()))
}

pub fn create_payload_id(slot: Slot, length: u32) -> PayloadId {
    PayloadId { slot, commitment: Digest::compute("payload", &slot), length }
}

pub fn create_proof(config: &Config, block: &Block) -> Arc<Proof> {
    let claim = ProofClaim {
        chain_id: config.chain_id,
        block: block.get_ref(),
        pre_state: block.pre_state,
        commitment: block.commitment,
        proving_cost: block.proving_cost,
        post_state: Digest::compute("state", &block.slot),
    };
    Arc::new(Proof::new(Hashed::new(claim), Signature([5; 64])))
}

pub fn create_child(config: &Config, parent: &Block, payload: PayloadId, is_parent_proven: bool) -> Arc<Block> {
    let parent_proof = (is_parent_proven && parent.slot > Slot::GENESIS).then(|| create_proof(config, parent));
    let observation =
        Statement { kind: StatementKind::Observation(View::Timely), slot: parent.slot, block: parent.get_ref() };
    let header = Hashed::new(Header {
        parent_totals: Default::default(),
        slot: payload.slot,
        parent_certificate: create_aggregate(config, Statement::new_prevote(parent.get_ref())),
        pre_state: parent_proof.as_ref().map_or(parent.pre_state, |proof| proof.claim.post_state),
        evidence: parent_proof.as_ref().map(|_| create_aggregate(config, observation)),
        parent_proof,
        commitment: payload.commitment,
        payload_length: payload.length,
        proving_cost: MILLISECOND,
        builder: config.get_builder_id(0),
        bid_value: 1,
    });
    Arc::new(Block { bid: Bid { header, signature: Signature([3; 64]) }, signature: Signature([4; 64]) })
}

pub fn create_commit(config: &Config, blocks: &[Arc<Block>]) -> Write {
    let tip = blocks.last().expect("a commit has a block").get_ref();
    Write::Commit(ChainSegment {
        blocks: blocks.to_vec(),
        prevote_certificate: create_aggregate(config, Statement::new_prevote(tip)),
        vote_certificate: Some(create_aggregate(config, Statement::new_vote(tip))),
    })
}

/// Returns a shard of realistic size whose bytes depend on its slot.
pub fn create_shard(config: &Config, payload: PayloadId) -> Fragment {
    let mut shard = Fragment { payload, index: 0, data: Blob::default() };
    let length = shard.get_shard_wire_size(config) - PayloadId::WIRE_SIZE - 8;
    shard.data = Blob(payload.commitment.0.iter().copied().cycle().take(length).collect());
    shard
}

/// Returns the writes of a validator in a fault-free slot, one list for each flush.
pub fn create_slot_writes(config: &Config, block: &Arc<Block>) -> [Vec<Write>; 4] {
    let safety = Write::Safety(SafetyState { lease_slot: block.slot, lock: block.get_ref() });
    [
        vec![Write::Block(block.clone()), safety.clone()],
        vec![Write::Certificate(create_aggregate(config, Statement::new_prevote(block.get_ref()))), safety],
        vec![create_commit(config, std::slice::from_ref(block))],
        vec![
            Write::Shard(create_shard(config, block.get_payload_id())),
            Write::TimelyView(create_proof(config, block)),
        ],
    ]
}

/// Returns proven blocks for slots 1 to `slot_count`.
pub fn create_proven_chain(config: &Config, slot_count: u64, payload_bytes: u32) -> Vec<Arc<Block>> {
    let extend = |parent: &mut Arc<Block>, slot| {
        *parent = create_child(config, parent, create_payload_id(Slot(slot), payload_bytes), true);
        Some(parent.clone())
    };
    (1..=slot_count).scan(create_genesis(config), extend).collect()
}
