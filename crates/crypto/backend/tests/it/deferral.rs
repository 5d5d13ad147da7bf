//! Signatures that the real backend accepts first, and verifies in a batch.

use slotsim_backend::RealBackend;
use slotsim_types::{
    Aggregate, Backend, BlockRef, Config, Digest, NodeId, SigningDomain, Slot, Statement, StatementKind,
};
use std::sync::Arc;

fn create_backend() -> (RealBackend, Vec<Vec<NodeId>>) {
    let config = Arc::new(Config::new_uniform(30, 2));
    let mut backend = RealBackend::from_seed(config.clone()).unwrap();
    backend.build_tables();
    backend.set_deferral(true);
    (backend, config.list_validator_groups())
}

fn create_certificate(backend: &RealBackend, slot: u64, signers: &[NodeId]) -> Aggregate {
    let (slot, id) = (Slot(slot), Digest([1; 32]));
    let statement = Statement { kind: StatementKind::Vote, slot, block: BlockRef { slot, id } };
    Aggregate {
        statement,
        signers: signers.iter().copied().collect(),
        signature: backend.sign_jointly(signers, &statement),
    }
}

fn verify_hinted(backend: &RealBackend, certificate: &Aggregate) -> bool {
    backend.verify_with_hint(certificate, &backend.compute_hint(certificate))
}

#[test]
fn batch_of_certificates_fails_exactly_if_one_is_invalid() {
    let (backend, groups) = create_backend();
    let list_signers = |mask: u64| {
        let selected = groups.iter().enumerate().filter(|(index, _)| mask >> index & 1 == 1);
        Vec::from_iter(selected.flat_map(|(_, group)| group.clone()))
    };
    let masks = 1..1 << groups.len();
    let certificates = Vec::from_iter(masks.map(|mask| create_certificate(&backend, mask, &list_signers(mask))));
    let verify_batch = |certificates: &[Aggregate]| {
        assert!(certificates.iter().all(|certificate| verify_hinted(&backend, certificate)));
        assert_eq!(backend.count_deferred_signatures(), certificates.len());
        backend.verify_deferred_signatures()
    };
    assert!(verify_batch(&certificates) && verify_batch(&certificates[..1]) && verify_batch(&[]));

    let mut other_signers = certificates[1..].to_vec();
    other_signers[5].signers = certificates[4].signers.clone();
    assert!(!verify_batch(&other_signers));
    // Without randomizers the two errors would cancel.
    let mut swapped = certificates[1..].to_vec();
    (swapped[1].signature, swapped[2].signature) = (swapped[2].signature, swapped[1].signature);
    assert!(!verify_batch(&swapped));
}

#[test]
fn certificate_with_a_partial_group_or_a_foreign_hint_is_checked_at_once() {
    let (backend, groups) = create_backend();
    let (partial, whole) =
        (create_certificate(&backend, 1, &groups[0][1..]), create_certificate(&backend, 2, &groups[0]));
    assert!(!verify_hinted(&backend, &Aggregate { signature: whole.signature, ..partial.clone() }));
    assert!(!backend.verify_with_hint(&whole, &backend.compute_hint(&partial)));
    let mut with_builder = whole.clone();
    with_builder.signers.insert(NodeId(31));
    assert!(!backend.verify_with_hint(&with_builder, &backend.compute_hint(&whole)));
    assert!(verify_hinted(&backend, &partial));
    assert_eq!(backend.count_deferred_signatures(), 0);
}

#[test]
fn batch_of_ed25519_signatures_fails_for_any_flipped_bit() {
    let (backend, domain) = (create_backend().0, SigningDomain::Block);
    let signers = [0, 30, 30, 31].map(NodeId);
    let signatures = [0, 1, 2, 3].map(|index| backend.sign(signers[index], domain, &Digest([index as u8; 32])));
    let verify_batch = |signatures: [_; 4]| {
        let verify =
            |index: usize| backend.verify(signers[index], domain, &Digest([index as u8; 32]), &signatures[index]);
        (0..4).all(verify) & backend.verify_deferred_signatures()
    };
    assert!(verify_batch(signatures));
    for bit in 0..512 {
        let mut altered = signatures;
        altered[bit % 4].0[bit / 8] ^= 1 << (bit % 8);
        assert!(!verify_batch(altered), "bit {bit}");
    }
    assert!(backend.verify(signers[0], domain, &Digest::default(), &signatures[1]));
    backend.set_deferral(false);
    assert!(!backend.verify(signers[0], domain, &Digest::default(), &signatures[1]));
    assert_eq!((backend.count_deferred_signatures(), backend.verify_deferred_signatures()), (1, false));
}
