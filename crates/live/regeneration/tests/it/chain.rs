//! Chains with real payloads and states, without signatures.

use crate::common::{create_child, create_genesis};
use slotsim_backend::{PayloadRecipe, RealBackend};
use slotsim_types::*;
use std::sync::Arc;

pub struct ChainEntry {
    pub block: Arc<Block>,
    pub payload: Arc<dyn EncodedPayload>,
    pub pre_state: Arc<dyn ExecutionState>,
}

pub fn is_proven(slot: Slot) -> bool {
    !slot.0.is_multiple_of(5) && !slot.0.is_multiple_of(7)
}

/// The slots that are no-ops beside every fifth, and those whose payloads are built on the state that their parent would have left.
#[derive(Clone, Copy)]
pub struct Rewrites<'a> {
    pub noop_slots: &'a [u64],
    pub rewritten_slots: &'a [u64],
}

/// Every seventh slot is empty, and every fifth a no-op.
pub fn build_chain(
    (config, backend): (&Config, &RealBackend),
    slot_count: u64,
    payload_bytes: u32,
    get_recipe: &dyn Fn(Slot) -> PayloadRecipe,
    Rewrites { noop_slots, rewritten_slots }: Rewrites,
) -> Vec<ChainEntry> {
    let is_proven = |slot: Slot| is_proven(slot) && !noop_slots.contains(&slot.0);
    let (mut state, mut parent, mut chain) =
        (backend.create_genesis_state(), create_genesis(config), Vec::<ChainEntry>::new());
    for slot in (1..=slot_count).filter(|slot| slot % 7 != 0).map(Slot) {
        let PayloadRecipe { builder, transfers, is_miscoded } = get_recipe(slot);
        let parent_entry = chain.last().filter(|_| rewritten_slots.contains(&slot.0));
        let source = parent_entry.map_or(state.clone(), |parent| state.execute(&parent.payload.get_payload()));
        let payload = backend.build_payload(&*source, slot, builder, payload_bytes, &transfers);
        let payload = if is_miscoded { backend.miscode_payload(&payload.get_payload()) } else { payload };
        let block = create_child(config, &parent, payload.get_id(), is_proven(parent.slot));
        let parent_proof = block.parent_proof.as_ref().map(|proof| {
            let claim = ProofClaim { post_state: state.get_root(), ..ProofClaim::clone(&proof.claim) };
            Arc::new(Proof { claim: Hashed::new(claim), ..Proof::clone(proof) })
        });
        let header = Hashed::new(Header { pre_state: state.get_root(), parent_proof, ..Header::clone(&block) });
        parent = Arc::new(Block { bid: Bid { header, ..block.bid.clone() }, ..Block::clone(&block) });
        chain.push(ChainEntry { block: parent.clone(), payload: payload.clone(), pre_state: state.clone() });
        if is_proven(slot) {
            state = state.execute(&payload.get_payload());
        }
    }
    chain
}
