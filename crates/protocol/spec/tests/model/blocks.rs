//! Each condition of B1 and B2 rejects the block that violates only that condition.

use slotsim_spec::blocks::{self, BlockRejection, CertificateRejection, ProofRejection, Verifier};
use slotsim_types::{
    Aggregate, Bid, Block, Config, Digest, Hashed, Header, NodeId, Proof, ProofClaim, ProofSystem, ProofSystems,
    Signature, SigningDomain, Slot, StatementKind, VerificationHint, View,
};

const OTHER_DIGEST: Digest = Digest([9; 32]);
const POST_STATE: Digest = Digest([1; 32]);
const BUILDER: NodeId = NodeId(4);
const SIGNATURE: Signature = Signature([0; 64]);

/// Accepts every signature but those of `invalid_domain`, and aggregates only if there is no such domain.
struct MockVerifier<'a> {
    config: &'a Config,
    invalid_domain: Option<SigningDomain>,
}

impl<'a> Verifier<'a> for MockVerifier<'a> {
    fn get_config(&self) -> &'a Config {
        self.config
    }

    fn verify_signature(&mut self, _: NodeId, domain: SigningDomain, _: &Digest, _: &Signature) -> bool {
        Some(domain) != self.invalid_domain
    }

    fn verify_signers(&mut self, _: &Aggregate, _: Option<&VerificationHint>) -> bool {
        self.invalid_domain.is_none()
    }
}

/// Returns the rejection of a `proven` block of slot 2 after `modify`.
fn find_rejection(
    invalid_domain: Option<SigningDomain>,
    modify: impl FnOnce(&mut Header, &mut ProofClaim),
) -> Option<BlockRejection> {
    find_rejection_with_systems(&Config::new_uniform(4, 1), &[0], invalid_domain, modify)
}

fn find_rejection_with_systems(
    config: &Config,
    system_indices: &[u8],
    invalid_domain: Option<SigningDomain>,
    modify: impl FnOnce(&mut Header, &mut ProofClaim),
) -> Option<BlockRejection> {
    let create_block =
        |header| Block { bid: Bid { header: Hashed::new(header), signature: SIGNATURE }, signature: SIGNATURE };
    let parent =
        create_block(Header { slot: Slot(1), ..Header::clone(&Block::new_genesis(config, Digest::default())) });
    let parent_certificate = Aggregate::new_genesis_certificate(parent.get_ref()).into();
    let mut header = Header { slot: Slot(2), parent_certificate, pre_state: POST_STATE, ..Header::clone(&parent) };
    let Header { pre_state, commitment, proving_cost, .. } = *parent;
    let (chain_id, block) = (config.chain_id, parent.get_ref());
    let mut claim = ProofClaim { chain_id, block, pre_state, commitment, proving_cost, post_state: POST_STATE };
    modify(&mut header, &mut claim);
    header.parent_proof =
        Proof::from_signatures(Hashed::new(claim), system_indices.iter().map(|&index| (index, SIGNATURE)))
            .map(Into::into);
    blocks::validate_block(&mut MockVerifier { config, invalid_domain }, &create_block(header), &parent, None).err()
}

#[test]
fn accepts_exactly_the_threshold_of_distinct_known_systems() {
    let systems = vec![ProofSystem { name: String::new(), wire_bytes: 0, verification_time: 0 }; 3];
    let config = Config { proof_systems: Some(ProofSystems { systems, threshold: 2 }), ..Config::new_uniform(4, 1) };
    let reject = |indices: &[u8]| find_rejection_with_systems(&config, indices, None, |_, _| {});
    assert_eq!([reject(&[0, 1]), reject(&[1, 2])], [None, None]);
    assert_eq!(reject(&[1]), Some(BlockRejection::InvalidProof(ProofRejection::Incomplete { system_count: 1 })));
    for systems in [vec![1, 1], vec![2, 0], vec![0, 3], vec![0, 1, 2]] {
        assert_eq!(reject(&systems), Some(BlockRejection::InvalidProof(ProofRejection::MalformedSystems { systems })));
    }
}

#[test]
fn rejects_each_invalid_signature() {
    let reject = |domain| find_rejection(domain, |_, _| {});
    assert_eq!(reject(None), None);
    assert_eq!(reject(Some(SigningDomain::Block)), Some(BlockRejection::NotSignedByProposer { slot: Slot(2) }));
    assert_eq!(reject(Some(SigningDomain::Bid)), Some(BlockRejection::NotSignedByBuilder { builder: BUILDER }));
    let expected = BlockRejection::InvalidProof(ProofRejection::NotSignedByBuilder { builder: BUILDER });
    assert_eq!(reject(Some(SigningDomain::Proof)), Some(expected));
}

#[test]
fn rejects_each_invalid_header_field() {
    use BlockRejection::*;
    let reject = |modify: &dyn Fn(&mut Header)| find_rejection(None, |header, _| modify(header)).unwrap();
    assert_eq!(reject(&|header| header.slot = Slot(1)), SlotNotAboveParent { slot: Slot(1), parent_slot: Slot(1) });
    assert_eq!(
        reject(&|header| header.payload_length = 2_000_001),
        PayloadTooLarge { length: 2_000_001, limit: 2_000_000 }
    );
    assert_eq!(reject(&|header| header.proving_cost = -1), NegativeProvingCost { proving_cost: -1 });
    assert_eq!(reject(&|header| header.builder = NodeId(3)), UnknownBuilder { builder: NodeId(3) });
    assert_eq!(
        reject(&|header| header.pre_state = OTHER_DIGEST),
        WrongPreState { pre_state: OTHER_DIGEST, expected: POST_STATE }
    );
    assert!(matches!(reject(&|header| header.parent_totals.totals.proven_bytes = 1), WrongTotals { .. }));
    let mut aggregate = Aggregate::new_genesis_certificate(Default::default());
    assert!(matches!(reject(&|header| header.parent_certificate = aggregate.clone().into()), WrongParent { .. }));
    aggregate.statement.kind = StatementKind::UncertifiedView(View::Timely);
    let expected = MalformedEvidence { statement: aggregate.statement };
    assert_eq!(reject(&|header| header.evidence = Some(aggregate.clone().into())), expected);
}

#[test]
fn rejects_a_proof_of_anything_else() {
    let modifications: [fn(&mut ProofClaim); 5] = [
        |claim| claim.chain_id = OTHER_DIGEST,
        |claim| claim.block.id = OTHER_DIGEST,
        |claim| claim.pre_state = OTHER_DIGEST,
        |claim| claim.commitment = OTHER_DIGEST,
        |claim| claim.proving_cost = 1,
    ];
    for modify in modifications {
        let rejection = find_rejection(None, |_, claim| modify(claim));
        assert!(
            matches!(rejection, Some(BlockRejection::InvalidProof(ProofRejection::WrongClaim { .. }))),
            "{rejection:?}"
        );
    }
}

#[test]
fn certificate_needs_a_quorum_in_the_slot_of_its_block() {
    use CertificateRejection::*;
    let config = &Config::new_uniform(4, 1);
    let validate = |signers: std::ops::Range<u32>, slot, invalid_domain| {
        let mut certificate = Aggregate::new_genesis_certificate(Default::default());
        (certificate.signers, certificate.statement.slot) = (signers.map(NodeId).collect(), Slot(slot));
        blocks::validate_certificate(&mut MockVerifier { config, invalid_domain }, &certificate, None)
    };
    assert_eq!(validate(0..3, 0, None), Ok(()));
    assert_eq!(validate(0..2, 0, None), Err(NoQuorum { signer_stake: 2, quorum: 3 }));
    assert_eq!(validate(2..5, 0, None), Err(UnknownSigner { validator_count: 4 }));
    assert_eq!(validate(0..3, 1, None), Err(WrongSlot { slot: Slot(1), block_slot: Slot(0) }));
    assert!(matches!(validate(0..3, 0, Some(SigningDomain::Block)), Err(InvalidSignature { .. })));
}
