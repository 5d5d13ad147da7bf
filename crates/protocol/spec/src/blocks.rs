//! B1 to B3: static validity. Live import, catch-up and the proposer's choice of a bid all use these functions.

use crate::{ProposerRules, require};
use slotsim_types::{
    Aggregate, Bid, Block, BlockRef, Config, Context, Digest, Header, Nanos, NodeId, ParentTotals, Proof, ProofClaim,
    Signature, SigningDomain, Slot, SnapshotCertificate, Stake, Statement, StatementKind, VerificationHint,
};

/// Verifies the signatures of one chain (B3).
pub trait Verifier<'a> {
    fn get_config(&self) -> &'a Config;

    fn verify_signature(
        &mut self,
        signer: NodeId,
        domain: SigningDomain,
        digest: &Digest,
        signature: &Signature,
    ) -> bool;

    /// `hint` changes only the cost.
    fn verify_signers(&mut self, aggregate: &Aggregate, hint: Option<&VerificationHint>) -> bool;
}

impl<'a> Verifier<'a> for Context<'a> {
    fn get_config(&self) -> &'a Config {
        self.config
    }

    fn verify_signature(
        &mut self,
        signer: NodeId,
        domain: SigningDomain,
        digest: &Digest,
        signature: &Signature,
    ) -> bool {
        self.verify(signer, domain, digest, signature)
    }

    fn verify_signers(&mut self, aggregate: &Aggregate, hint: Option<&VerificationHint>) -> bool {
        self.verify_hinted_aggregate(aggregate, hint)
    }
}

#[derive(Debug, PartialEq, Eq)]
pub enum BlockRejection {
    NotSignedByProposer { slot: Slot },
    WrongParent { parent: BlockRef, expected: BlockRef },
    SlotNotAboveParent { slot: Slot, parent_slot: Slot },
    PayloadTooLarge { length: u32, limit: u32 },
    NegativeProvingCost { proving_cost: Nanos },
    UnknownBuilder { builder: NodeId },
    MalformedEvidence { statement: Statement },
    WrongPreState { pre_state: Digest, expected: Digest },
    WrongTotals { totals: ParentTotals, expected: ParentTotals },
    NotSignedByBuilder { builder: NodeId },
    InvalidProof(ProofRejection),
}

#[derive(Debug, PartialEq, Eq)]
pub enum ProofRejection {
    GenesisBlock,
    MalformedSystems { systems: Vec<u8> },
    Incomplete { system_count: usize },
    WrongClaim { claim: Box<ProofClaim>, expected: Box<ProofClaim> },
    NotSignedByBuilder { builder: NodeId },
}

#[derive(Debug, PartialEq, Eq)]
pub enum CertificateRejection {
    WrongStatement { statement: Statement, expected: Statement },
    WrongSlot { slot: Slot, block_slot: Slot },
    UnknownSigner { validator_count: u32 },
    NoQuorum { signer_stake: Stake, quorum: Stake },
    InvalidSignature { statement: Statement },
}

/// B1, without the parent's certificate, which the caller has verified or inferred from a certified descendant.
/// `known_proof` is a verified proof of `parent`. Returns the proposer.
pub fn validate_block<'a>(
    verifier: &mut impl Verifier<'a>,
    block: &Block,
    parent: &Block,
    known_proof: Option<&Proof>,
) -> Result<NodeId, BlockRejection> {
    let proposers = verifier.get_config().iter_proposers(block.slot, parent);
    let proposer =
        find_signer(verifier, block, proposers).ok_or(BlockRejection::NotSignedByProposer { slot: block.slot })?;
    validate_bid(verifier, &block.bid, parent, known_proof)?;
    Ok(proposer)
}

/// Returns the one of `validators` that signed `block`.
pub fn find_signer<'a>(
    verifier: &mut impl Verifier<'a>,
    block: &Block,
    mut validators: impl Iterator<Item = NodeId>,
) -> Option<NodeId> {
    validators.find(|&node| verifier.verify_signature(node, SigningDomain::Block, block.get_id(), &block.signature))
}

/// B1: [`validate_block`] without the proposer's signature.
pub fn validate_bid<'a>(
    verifier: &mut impl Verifier<'a>,
    Bid { header, signature }: &Bid,
    parent: &Block,
    known_proof: Option<&Proof>,
) -> Result<(), BlockRejection> {
    validate_header(verifier.get_config(), header, parent)?;
    require!(
        verifier.verify_signature(header.builder, SigningDomain::Bid, header.get_digest(), signature),
        BlockRejection::NotSignedByBuilder { builder: header.builder }
    );
    match header.parent_proof.as_deref().filter(|&proof| Some(proof) != known_proof) {
        Some(proof) => validate_complete_proof(verifier, proof, parent).map_err(BlockRejection::InvalidProof),
        None => Ok(()),
    }
}

/// B1: the conditions that need no signature.
fn validate_header(config: &Config, header: &Header, parent: &Block) -> Result<(), BlockRejection> {
    use BlockRejection::*;
    let Header { slot, payload_length: length, proving_cost, builder, pre_state, .. } = *header;
    let expected = parent.get_ref();
    require!(header.get_parent() == expected, WrongParent { parent: header.get_parent(), expected });
    require!(slot > parent.slot, SlotNotAboveParent { slot, parent_slot: parent.slot });
    require!(length <= config.max_payload_bytes, PayloadTooLarge { length, limit: config.max_payload_bytes });
    require!(proving_cost >= 0, NegativeProvingCost { proving_cost });
    require!(config.is_builder(builder), UnknownBuilder { builder });
    if let Some(Aggregate { statement, signers, .. }) = header.evidence.as_deref() {
        // O4. Clients decode headers, and know only the statements of `docs/reference/payloads.md`.
        let is_uncertified = matches!(statement.kind, StatementKind::UncertifiedView(_));
        require!(
            !is_uncertified && signers.is_within(config.validator_count),
            MalformedEvidence { statement: *statement }
        );
    }
    let expected = header.parent_proof.as_ref().map_or(parent.pre_state, |proof| proof.claim.post_state);
    require!(pre_state == expected, WrongPreState { pre_state, expected });
    // B4
    let (totals, expected) = (header.parent_totals, parent.get_child_totals(config));
    require!(totals == expected, WrongTotals { totals, expected });
    Ok(())
}

/// B2: returns whether the proofs of `system_count` systems prove a block.
#[inline]
pub fn meets_proof_threshold(config: &Config, system_count: usize) -> bool {
    system_count >= config.get_proof_threshold()
}

fn validate_complete_proof<'a>(
    verifier: &mut impl Verifier<'a>,
    proof: &Proof,
    block: &Block,
) -> Result<(), ProofRejection> {
    let system_count = proof.count_systems();
    require!(meets_proof_threshold(verifier.get_config(), system_count), ProofRejection::Incomplete { system_count });
    validate_proof(verifier, proof, block)
}

/// B2: `proof` is about `block`, and signed by its builder for distinct systems. They may be too few to prove it.
pub fn validate_proof<'a>(
    verifier: &mut impl Verifier<'a>,
    proof: &Proof,
    block: &Block,
) -> Result<(), ProofRejection> {
    use ProofRejection::*;
    let claim: &ProofClaim = &proof.claim;
    let expected = ProofClaim {
        chain_id: verifier.get_config().chain_id,
        block: block.get_ref(),
        pre_state: block.pre_state,
        commitment: block.commitment,
        proving_cost: block.proving_cost,
        post_state: claim.post_state,
    };
    require!(block.slot != Slot::GENESIS, GenesisBlock);
    require!(*claim == expected, WrongClaim { claim: claim.clone().into(), expected: expected.into() });
    let (config, systems) = (verifier.get_config(), proof.iter_signatures().map(|(index, _)| index));
    require!(
        systems.clone().chain([config.get_proof_system_count()]).is_sorted_by(|left, right| left < right)
            && proof.count_systems() <= config.get_proof_threshold(),
        MalformedSystems { systems: systems.collect() }
    );
    for (system_index, signature) in proof.iter_signatures() {
        let digest = Proof::get_signed_digest(&proof.claim, system_index);
        require!(
            verifier.verify_signature(block.builder, SigningDomain::Proof, &digest, &signature),
            NotSignedByBuilder { builder: block.builder }
        );
    }
    Ok(())
}

/// B1, V5: a quorum has signed `certificate` in the slot of its block.
pub fn validate_certificate<'a>(
    verifier: &mut impl Verifier<'a>,
    certificate: &Aggregate,
    hint: Option<&VerificationHint>,
) -> Result<(), CertificateRejection> {
    use CertificateRejection::*;
    let (config, statement) = (verifier.get_config(), certificate.statement);
    let (slot, block_slot) = (statement.slot, statement.block.slot);
    let (signer_stake, quorum, validator_count) =
        (config.sum_stake(&certificate.signers), config.get_quorum(), config.validator_count);
    require!(slot == block_slot, WrongSlot { slot, block_slot });
    require!(certificate.signers.is_within(validator_count), UnknownSigner { validator_count });
    require!(signer_stake >= quorum, NoQuorum { signer_stake, quorum });
    require!(verifier.verify_signers(certificate, hint), InvalidSignature { statement });
    Ok(())
}

/// C3: a quorum has signed that it holds shards of the snapshot that `certificate` names.
pub fn validate_snapshot_certificate<'a>(
    verifier: &mut impl Verifier<'a>,
    certificate: &SnapshotCertificate,
) -> Result<(), CertificateRejection> {
    let (statement, expected) =
        (certificate.aggregate.statement, SnapshotCertificate::create_statement(&certificate.snapshot));
    require!(statement == expected, CertificateRejection::WrongStatement { statement, expected });
    validate_certificate(verifier, &certificate.aggregate, None)
}
