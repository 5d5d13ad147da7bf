//! Static validity (B1, B2). Live import, catch-up and the proposer's choice of a bid all use these functions.

use slotsim_types::{
    Aggregate, Bid, Block, Context, NodeId, Proof, SigningDomain, Slot, SnapshotCertificate, StatementKind,
    VerificationHint,
};

/// Returns whether `certificate` is a prevote or vote certificate signed by a quorum.
pub fn verify_certificate(context: &mut Context, certificate: &Aggregate) -> bool {
    verify_hinted_certificate(context, certificate, None)
}

/// Returns the result of [`verify_certificate`]. `hint` changes only the cost.
pub fn verify_hinted_certificate(
    context: &mut Context,
    certificate: &Aggregate,
    hint: Option<&VerificationHint>,
) -> bool {
    certificate.statement.slot == certificate.statement.block.slot
        && certificate.signers.is_within(context.config.validator_count)
        && certificate.signers.len() >= context.config.get_quorum()
        && context.verify_hinted_aggregate(certificate, hint)
}

/// C3: returns whether a quorum has signed that it holds shards of the snapshot that `certificate` names.
pub fn verify_snapshot_certificate(context: &mut Context, certificate: &SnapshotCertificate) -> bool {
    certificate.aggregate.statement == SnapshotCertificate::create_statement(&certificate.snapshot)
        && verify_certificate(context, &certificate.aggregate)
}

/// B2: returns whether `proof` is about `block` and signed by its builder.
pub fn verify_proof(context: &mut Context, proof: &Proof, block: &Block) -> bool {
    let claim = &proof.claim;
    block.slot != Slot::GENESIS
        && claim.chain_id == context.config.chain_id
        && claim.block == block.get_ref()
        && claim.pre_state == block.pre_state
        && claim.commitment == block.commitment
        && claim.proving_cost == block.proving_cost
        && context.verify(block.builder, SigningDomain::Proof, claim.get_digest(), &proof.signature)
}

/// B1, without the proposer's signature and the parent's certificate. `known_proof` is a verified proof of `parent`.
pub fn validate_bid(context: &mut Context, bid: &Bid, parent: &Block, known_proof: Option<&Proof>) -> bool {
    let header = &bid.header;
    let proof = header.parent_proof.as_deref();
    header.get_parent() == parent.get_ref()
        && header.slot > parent.slot
        && header.payload_length <= context.config.max_payload_bytes
        && header.proving_cost >= 0
        && context.config.is_builder(header.builder)
        && header.evidence.as_ref().is_none_or(|evidence| {
            // Clients decode headers, and know only the statements of `docs/api.md`.
            !matches!(evidence.statement.kind, StatementKind::UncertifiedView(_))
                && evidence.signers.is_within(context.config.validator_count)
        })
        && header.pre_state == proof.map_or(parent.pre_state, |proof| proof.claim.post_state)
        && context.verify(header.builder, SigningDomain::Bid, header.get_digest(), &bid.signature)
        && proof.is_none_or(|proof| Some(proof) == known_proof || verify_proof(context, proof, parent))
}

/// B1, without the parent's certificate, which the caller has verified or inferred from a certified descendant.
/// Returns the proposer of a valid block.
pub fn validate_block(
    context: &mut Context,
    block: &Block,
    parent: &Block,
    known_proof: Option<&Proof>,
) -> Option<NodeId> {
    find_signer(context, block, context.config.iter_proposers(block.slot, parent))
        .filter(|_| validate_bid(context, &block.bid, parent, known_proof))
}

/// Returns the one of `validators` that signed `block`.
pub fn find_signer(
    context: &mut Context,
    block: &Block,
    mut validators: impl Iterator<Item = NodeId>,
) -> Option<NodeId> {
    validators.find(|&validator| context.verify(validator, SigningDomain::Block, block.get_id(), &block.signature))
}
