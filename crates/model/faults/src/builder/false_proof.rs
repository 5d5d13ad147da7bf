//! `invalid-proof` and `replay-proof`: proofs that each fail one check of B2, in rotation by slot.
//!
//! Each claims a wrong post-state, so a node that skips the check saves a state that the audit cannot reproduce.

use crate::BuilderFaults;
use crate::forgery::{alter_digest, alter_post_state};
use slotsim_state::Saveable;
use slotsim_types::{Context, Hashed, Header, Proof, ProofClaim};
use std::sync::Arc;

#[derive(Saveable)]
pub enum ProofForgery {
    Invalid,
    /// Holds the valid proof of an earlier block.
    Replay(Arc<Proof>),
}

impl ProofForgery {
    /// A builder that has no `earlier_proof` to replay publishes an invalid one instead.
    pub fn new(faults: &BuilderFaults, earlier_proof: Option<Arc<Proof>>) -> Option<ProofForgery> {
        match earlier_proof.filter(|_| faults.replay_proof) {
            Some(proof) => Some(ProofForgery::Replay(proof)),
            None => (faults.invalid_proof || faults.replay_proof).then_some(ProofForgery::Invalid),
        }
    }

    /// Returns the proof to publish instead of `valid_proof`.
    pub fn create_proof(&self, context: &mut Context, valid_proof: &Proof) -> Arc<Proof> {
        let block = valid_proof.claim.block;
        let ProofForgery::Replay(earlier_proof) = self else { return create_invalid_proof(context, valid_proof) };
        let claim = ProofClaim { block, ..ProofClaim::clone(&earlier_proof.claim) };
        match block.slot.0 % 3 {
            0 => earlier_proof.clone(),
            1 => Arc::new(Proof { claim: Hashed::new(claim), ..Proof::clone(earlier_proof) }),
            _ => sign_claim(context, claim, valid_proof),
        }
    }
}

fn create_invalid_proof(context: &mut Context, valid_proof: &Proof) -> Arc<Proof> {
    let unsigned_proof = alter_post_state(valid_proof);
    let mut claim = ProofClaim::clone(&unsigned_proof.claim);
    match claim.block.slot.0 % 5 {
        0 => return unsigned_proof,
        1 => claim.pre_state = alter_digest(&claim.pre_state),
        2 => claim.commitment = alter_digest(&claim.commitment),
        3 => claim.proving_cost ^= 1,
        _ => claim.chain_id = alter_digest(&claim.chain_id),
    }
    sign_claim(context, claim, valid_proof)
}

fn sign_claim(context: &mut Context, claim: ProofClaim, valid_proof: &Proof) -> Arc<Proof> {
    context.sign_proof(claim, valid_proof.iter_signatures().map(|(system_index, _)| system_index))
}

/// Returns a higher bid than `header` that declares its parent `proven` by `false_proof`.
pub fn replace_parent_proof(header: &Header, false_proof: &Arc<Proof>) -> Header {
    Header {
        parent_proof: Some(false_proof.clone()),
        pre_state: false_proof.claim.post_state,
        bid_value: header.bid_value.saturating_add(1),
        ..header.clone()
    }
}
