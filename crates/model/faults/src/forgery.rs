//! Modified copies of protocol objects that more than one fault needs.

use slotsim_types::{
    Aggregate, Attestation, Bid, Context, Digest, Hashed, Header, Proof, ProofClaim, SigningDomain, Statement,
    StatementKind, View,
};
use std::sync::Arc;

/// Returns a digest that names no block, payload or state, and is the same on every node for the same `digest`.
pub fn alter_digest(digest: &Digest) -> Digest {
    Digest::compute("slotsim/fault", digest)
}

/// Returns `statement` with the opposite view, or unchanged if it has none.
pub fn invert_view(statement: Statement) -> Statement {
    let kind = match statement.kind {
        StatementKind::Observation(View::Timely) => StatementKind::Observation(View::Late),
        StatementKind::Observation(View::Late) => StatementKind::Observation(View::Timely),
        StatementKind::UncertifiedView(View::Timely) => StatementKind::UncertifiedView(View::Late),
        StatementKind::UncertifiedView(View::Late) => StatementKind::UncertifiedView(View::Timely),
        kind => kind,
    };
    Statement { kind, ..statement }
}

/// Returns `aggregate`, with its signers and signature, as if it were an aggregate of `statement`.
pub fn replace_statement(aggregate: &Aggregate, statement: Statement) -> Arc<Aggregate> {
    Arc::new(Aggregate { statement, ..aggregate.clone() })
}

/// Returns `proof` with another post-state, which its signature does not cover.
pub fn alter_post_state(proof: &Proof) -> Arc<Proof> {
    let claim = ProofClaim { post_state: alter_digest(&proof.claim.post_state), ..ProofClaim::clone(&proof.claim) };
    Arc::new(Proof { claim: Hashed::new(claim), ..proof.clone() })
}

/// Returns `header` with the parent's outcome changed to `noop`, or `None` if that is its outcome. `timely` evidence is
/// relabelled as `late`, so that only its signature shows that it is invalid.
pub fn omit_parent_proof(header: &Header) -> Option<Header> {
    let pre_state = header.parent_proof.as_ref()?.claim.pre_state;
    let evidence =
        header.evidence.as_ref().map(|evidence| replace_statement(evidence, invert_view(evidence.statement)));
    Some(Header { parent_proof: None, evidence, pre_state, ..header.clone() })
}

pub fn sign_attestation(context: &mut Context, statement: Statement) -> Attestation {
    Attestation { statement, signature: context.sign_statement(&statement) }
}

/// Returns whether `statement` is an observation or an uncertified view, which faults treat alike.
pub fn is_observation(statement: &Statement) -> bool {
    statement.kind.get_view().is_some()
}

pub fn sign_bid(context: &mut Context, header: Header) -> Bid {
    let header = Hashed::new(header);
    Bid { signature: context.sign(SigningDomain::Bid, header.get_digest()), header }
}
