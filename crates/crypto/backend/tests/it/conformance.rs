//! What both backends must accept and reject alike.

use slotsim_backend::{ModelledBackend, RealBackend};
use slotsim_types::{
    Aggregate, Backend, Blob, BlockRef, BlsSignature, Config, Digest, EncodedPayload, Fragment, NodeId, Signature,
    SigningDomain, Slot, Statement, StatementKind, View,
};
use std::sync::Arc;

/// Runs `test` on each backend.
fn for_each_backend(config: &Config, test: impl Fn(&dyn Backend)) {
    let config = Arc::new(config.clone());
    println!("modelled backend, {} validators", config.validator_count);
    test(&ModelledBackend::new(config.clone()));
    println!("real backend, {} validators", config.validator_count);
    test(&RealBackend::from_seed(config).unwrap());
}

fn create_statement() -> Statement {
    Statement::new_prevote(BlockRef { slot: Slot(5), id: Digest([9; 32]) })
}

fn create_aggregate(backend: &dyn Backend, signers: impl IntoIterator<Item = u32>) -> Aggregate {
    let (statement, signers) = (create_statement(), signers.into_iter().map(NodeId).collect::<Vec<_>>());
    let signatures: Vec<_> = signers.iter().map(|&signer| backend.sign_statement(signer, &statement)).collect();
    let signature = backend.combine_signatures(&signatures).unwrap();
    Aggregate { statement, signers: signers.into_iter().collect(), signature }
}

fn build_payload(backend: &dyn Backend, config: &Config, length: u32) -> Arc<dyn EncodedPayload> {
    backend.build_payload(&*backend.create_genesis_state(), Slot(3), config.get_builder_id(0), length, &[])
}

#[test]
fn signature_binds_signer_domain_and_digest() {
    for_each_backend(&Config::new_uniform(4, 2), |backend| {
        let (signer, domain, digest) = (NodeId(5), SigningDomain::Bid, Digest([1; 32]));
        let signature = backend.sign(signer, domain, &digest);
        assert!(backend.verify(signer, domain, &digest, &signature));
        assert!(!backend.verify(NodeId(4), domain, &digest, &signature));
        assert!(!backend.verify(NodeId(u32::MAX), domain, &digest, &signature));
        assert!(!backend.verify(signer, SigningDomain::Proof, &digest, &signature));
        for byte_index in 0..32 {
            let mut other_digest = digest;
            other_digest.0[byte_index] ^= 0x80;
            assert!(!backend.verify(signer, domain, &other_digest, &signature));
        }
        for byte in [0, 0xff] {
            assert!(!backend.verify(signer, domain, &digest, &Signature([byte; 64])));
        }
    });
}

#[test]
fn signatures_bind_the_chain_id() {
    let config = Config::new_uniform(4, 1);
    let [first, second] = [config.clone(), Config { chain_id: Digest([1; 32]), ..config }].map(Arc::new);
    let backend_pairs: [[Box<dyn Backend>; 2]; 2] = [
        [first.clone(), second.clone()].map(|config| Box::new(ModelledBackend::new(config)) as _),
        [first, second].map(|config| Box::new(RealBackend::from_seed(config).unwrap()) as _),
    ];
    for [signer, verifier] in backend_pairs {
        let signature = signer.sign(NodeId(0), SigningDomain::Block, &Digest::default());
        assert!(!verifier.verify(NodeId(0), SigningDomain::Block, &Digest::default(), &signature));
        assert!(!verifier.verify_aggregate(&create_aggregate(&*signer, 0..3)));
    }
}

#[test]
fn aggregate_verifies_only_with_its_exact_signers() {
    for_each_backend(&Config::new_uniform(130, 1), |backend| {
        // In this order, the real backend derives each key sum from a different known sum.
        for signers in [0..1, 63..66, 0..130, 1..130, 20..107, 22..110, 100..130] {
            let aggregate = create_aggregate(backend, signers.clone());
            assert!(backend.verify_aggregate(&aggregate), "signers {signers:?}");
            let (start, end) = (signers.start, signers.end);
            for claimed in [start + 1..end, start..end + 1, start + 1..end + 1, 0..0, 0..1000] {
                let signers = claimed.clone().map(NodeId).collect();
                assert!(!backend.verify_aggregate(&Aggregate { signers, ..aggregate.clone() }), "claimed {claimed:?}");
            }
        }
        assert!(!backend.verify_aggregate(&create_aggregate(backend, [1, 2, 2])));
    });
}

#[test]
fn aggregate_of_nearly_whole_groups_verifies_only_with_its_exact_signers() {
    let config = Config::new_uniform(400, 1);
    let groups = config.list_validator_groups();
    // Twelve whole groups, one with an absent member, and one member of another.
    let signers: Vec<u32> =
        [&groups[..12].concat(), &groups[12][1..], &groups[13][..1]].concat().iter().map(|node| node.0).collect();
    for (changed, expected) in [(None, true), (Some(groups[12][0]), false), (Some(groups[13][1]), false)] {
        // A new backend has no recent sum that is closer than the groups' sums.
        for_each_backend(&config, |backend| {
            let mut aggregate = create_aggregate(backend, signers.iter().copied());
            changed.into_iter().for_each(|node| _ = aggregate.signers.insert(node));
            assert_eq!(backend.verify_aggregate(&aggregate), expected);
        });
    }
}

#[test]
fn hint_verifies_only_its_own_valid_aggregate() {
    for_each_backend(&Config::new_uniform(4, 1), |backend| {
        let aggregate = create_aggregate(backend, 0..3);
        let hint = backend.compute_hint(&aggregate);
        assert!(!backend.verify_with_hint(&aggregate, &backend.compute_hint(&create_aggregate(backend, 1..4))));
        assert!(backend.verify_with_hint(&aggregate, &hint));
        let invalid_aggregates = [
            Aggregate { signers: (0..0).map(NodeId).collect(), ..aggregate.clone() },
            Aggregate { signers: (0..4).map(NodeId).collect(), ..aggregate.clone() },
            Aggregate { signers: (0..1000).map(NodeId).collect(), ..aggregate.clone() },
            Aggregate { statement: Statement::new_vote(aggregate.statement.block), ..aggregate.clone() },
            Aggregate { signature: BlsSignature([0xff; 48]), ..aggregate },
        ];
        for invalid in invalid_aggregates {
            assert!(!backend.verify_with_hint(&invalid, &hint), "{invalid:?}");
            assert!(!backend.verify_with_hint(&invalid, &backend.compute_hint(&invalid)), "{invalid:?}");
        }
    });
}

#[test]
fn aggregate_verifies_only_with_its_statement() {
    for_each_backend(&Config::new_uniform(4, 1), |backend| {
        let aggregate = create_aggregate(backend, 0..3);
        assert!(backend.verify_aggregate(&aggregate));
        let signed = aggregate.statement;
        let other_statements = [
            Statement { kind: StatementKind::Vote, ..signed },
            Statement { kind: StatementKind::Observation(View::Timely), ..signed },
            Statement { kind: StatementKind::Observation(View::Late), ..signed },
            Statement { kind: StatementKind::UncertifiedView(View::Timely), ..signed },
            Statement { kind: StatementKind::UncertifiedView(View::Late), ..signed },
            Statement { slot: Slot(6), ..signed },
            Statement { block: BlockRef { slot: Slot(4), ..signed.block }, ..signed },
            Statement { block: BlockRef { id: Digest([8; 32]), ..signed.block }, ..signed },
        ];
        for statement in other_statements {
            assert!(!backend.verify_aggregate(&Aggregate { statement, ..aggregate.clone() }), "{statement:?}");
        }
    });
}

#[test]
fn combines_partial_aggregates_and_rejects_malformed_signatures() {
    for_each_backend(&Config::new_uniform(7, 1), |backend| {
        let parts = [0..2, 2..5].map(|signers| create_aggregate(backend, signers).signature);
        let whole = create_aggregate(backend, 0..5);
        assert_eq!(backend.combine_signatures(&parts), Some(whole.signature));
        assert_eq!(backend.combine_signatures(&[]), None);
        assert_eq!(backend.combine_signatures(&[parts[0], BlsSignature([0xff; 48])]), None);
        let mut point_at_infinity = [0; 48];
        point_at_infinity[0] = 0xc0;
        for signature in [[0; 48], [0xff; 48], point_at_infinity].map(BlsSignature) {
            assert!(!backend.verify_aggregate(&Aggregate { signature, ..whole.clone() }));
            assert!(!backend.verify_aggregate(&Aggregate { signature, signers: Default::default(), ..whole.clone() }));
        }
    });
}

#[test]
fn any_w_shards_rebuild_every_payload_size() {
    for validator_count in [1, 2, 3, 4, 5, 6, 7, 64, 100] {
        let config = Config::new_uniform(validator_count, 1);
        let threshold = config.get_data_shard_count();
        for_each_backend(&config, |backend| {
            for length in [0, 1, 64, 65, 9_000, 65_536, 65_537, 200_000] {
                let encoded = build_payload(backend, &config, length);
                let (id, payload) = (encoded.get_id(), encoded.get_payload());
                assert_eq!((id.length, payload.chunks.len() as u32), (length, config.get_chunk_count(length)));
                assert!(payload.chunks.iter().all(|chunk| backend.verify_chunk(chunk)));
                let shards: Vec<_> = config.iter_validators().map(|validator| encoded.get_shard(validator)).collect();
                assert!(shards.iter().all(|shard| backend.verify_shard(shard)));
                let last_validator = NodeId(validator_count - 1);
                assert_eq!(Some(&backend.encode_payload(&payload).unwrap().get_shard(last_validator)), shards.last());

                let scattered: Vec<_> = shards.iter().rev().step_by(3).cloned().collect();
                for subset in [&shards[..threshold], &shards[shards.len() - threshold..], &scattered, &shards] {
                    assert_eq!(backend.rebuild_payload(id, subset).unwrap().get_payload(), payload, "length {length}");
                }
                let too_few = [&scattered[1..], &scattered[1..]].concat();
                assert!(backend.rebuild_payload(id, &too_few).is_none());
            }
        });
    }
}

#[test]
fn holders_rebuild_exactly_if_they_have_k_distinct_shards_under_any_code() {
    for (data_shard_count, custody_count) in [(1, 1), (4, 1), (7, 1), (4, 2), (5, 3), (7, 7)] {
        let (data_shard_count, custody_count) = (Some(data_shard_count), Some(custody_count));
        let config = Config { data_shard_count, custody_count, ..Config::new_uniform(7, 1) };
        for_each_backend(&config, |backend| {
            let encoded = build_payload(backend, &config, 1000);
            let miscoded = backend.miscode_payload(&encoded.get_payload());
            for mask in 1..1 << 7 {
                let holders = config.iter_validators().filter(|node| mask >> node.0 & 1 == 1);
                let holders: slotsim_types::Bitmap = holders.collect();
                let [rebuilt, rebuilt_miscoded] = [&encoded, &miscoded].map(|encoded| {
                    let shards = Vec::from_iter(holders.iter().map(|holder| encoded.get_shard(holder)));
                    assert!(shards.iter().all(|shard| backend.verify_shard(shard)));
                    backend.rebuild_payload(encoded.get_id(), &shards).map(|rebuilt| rebuilt.get_payload())
                });
                assert_eq!(rebuilt, config.can_rebuild(&holders).then(|| encoded.get_payload()), "{holders:?}");
                assert_eq!(rebuilt_miscoded, None, "{data_shard_count:?} {custody_count:?} {holders:?}");
            }
        });
    }
}

#[test]
fn rejects_malformed_fragments_and_incomplete_payloads() {
    let config = Config::new_uniform(10, 1);
    for_each_backend(&config, |backend| {
        let encoded = build_payload(backend, &config, 131_072);
        let mut payload = encoded.get_payload();
        let create_variants = |fragment: Fragment, leaf_count| {
            let mut oversized = fragment.clone();
            oversized.payload.length = u32::MAX;
            let data = Blob([&fragment.data.0[..], &[1]].concat().into());
            let with_index = |index| Fragment { index, ..fragment.clone() };
            [with_index(leaf_count), with_index(u32::MAX), oversized, Fragment { data, ..fragment }]
        };
        assert!(!create_variants(payload.chunks[0].clone(), 2).iter().any(|chunk| backend.verify_chunk(chunk)));
        let shards = create_variants(encoded.get_shard(NodeId(0)), 10);
        assert!(!shards.iter().any(|shard| backend.verify_shard(shard)));
        assert!(backend.rebuild_payload(payload.id, &shards).is_none());

        let other = build_payload(backend, &config, 131_000);
        let other_shards: Vec<_> = config.iter_validators().map(|validator| other.get_shard(validator)).collect();
        assert!(backend.rebuild_payload(payload.id, &other_shards).is_none());
        payload.chunks.reverse();
        assert!(backend.encode_payload(&payload).is_none());
        payload.chunks.pop();
        assert!(backend.encode_payload(&payload).is_none());
    });
}

#[test]
fn payload_changes_the_state_only_if_a_transfer_fits() {
    let config = Config::new_uniform(4, 1);
    for_each_backend(&config, |backend| {
        let genesis = backend.create_genesis_state();
        let changes_state = [0, 107, 108].map(|length| {
            genesis.execute(&build_payload(backend, &config, length).get_payload()).get_root() != genesis.get_root()
        });
        assert_eq!(changes_state, [false, false, true]);
    });
}

#[test]
fn execution_is_deterministic_and_survives_a_snapshot() {
    let config = Config::new_uniform(4, 2);
    for_each_backend(&config, |backend| {
        let genesis = backend.create_genesis_state();
        assert_eq!(genesis.get_root(), backend.get_genesis_root());
        let payload = build_payload(backend, &config, 10_000).get_payload();
        let other_builder = backend.build_payload(&*genesis, Slot(3), config.get_builder_id(1), 10_000, &[]);
        assert_ne!(other_builder.get_id().commitment, payload.id.commitment);

        let state = genesis.execute(&payload);
        assert_ne!(state.get_root(), genesis.get_root());
        assert_eq!(state.get_root(), backend.create_genesis_state().execute(&payload).get_root());
        let restored = backend.decode_snapshot(&state.encode_snapshot()).unwrap();
        let next = backend.build_payload(&*restored, Slot(4), config.get_builder_id(0), 5_000, &[]).get_payload();
        assert_eq!(restored.execute(&next).get_root(), state.execute(&next).get_root());

        let mut bytes = state.encode_snapshot().0.to_vec();
        bytes[20] ^= 1;
        assert_ne!(backend.decode_snapshot(&Blob(bytes.clone().into())).unwrap().get_root(), state.get_root());
        bytes.pop();
        assert!(backend.decode_snapshot(&Blob(bytes.into())).is_none());
        assert!(backend.decode_snapshot(&Blob::default()).is_none());
    });
}

#[test]
fn snapshot_pages_verify_and_join_to_the_snapshot() {
    let config = Config::new_uniform(4, 2);
    for_each_backend(&config, |backend| {
        let state = backend.create_genesis_state().execute(&build_payload(backend, &config, 10_000).get_payload());
        let pages: Vec<_> = (0..).map_while(|index| state.get_snapshot_page(index)).collect();
        assert!(pages.iter().all(|page| page.page_hashes.len() == 25 && backend.verify_snapshot_page(page)));
        assert_eq!(pages.iter().flat_map(|page| page.data.0.to_vec()).collect::<Vec<_>>(), state.encode_snapshot().0);

        let corruptions: [fn(&mut slotsim_types::SnapshotPage); 7] = [
            |page| page.data = Blob::default(),
            |page| page.root.0[3] ^= 1,
            |page| page.index = 24,
            |page| page.index = u32::MAX,
            |page| page.page_hashes.push([0; 32]),
            |page| _ = page.page_hashes.pop(),
            |page| page.page_hashes.clear(),
        ];
        for (index, corrupt_page) in corruptions.into_iter().enumerate() {
            let mut page = pages[3].clone();
            corrupt_page(&mut page);
            assert!(!backend.verify_snapshot_page(&page), "corruption {index}");
        }
    });
}

#[test]
fn shard_ranges_split_into_the_shards_and_reject_malformed_input() {
    for (validator_count, length) in [(3, 10), (7, 0), (32, 5000), (49, 100_000), (100, 100_000)] {
        let config = Config { shard_message_limit: Some(6), ..Config::new_uniform(validator_count, 1) };
        for_each_backend(&config, |backend| {
            let encoded = build_payload(backend, &config, length);
            for indices in config.iter_shard_ranges() {
                let range = encoded.get_shard_range(NodeId(indices.end - 1));
                let expected: Vec<_> = indices.map(|index| encoded.get_shard(NodeId(index))).collect();
                assert_eq!(backend.split_shard_range(&range), Some(expected));
                let encoded_size = borsh::object_length(&range).unwrap();
                assert!(range.data.0.is_empty() || encoded_size == range.get_shard_range_wire_size(&config));
                let data = Blob([&range.data.0[..], &[0]].concat().into());
                assert_eq!(backend.split_shard_range(&Fragment { data, ..range.clone() }), None);
                assert_eq!(backend.split_shard_range(&Fragment { index: validator_count, ..range }), None);
            }
        });
    }
}

#[test]
fn miscoded_fragments_verify_and_no_subset_rebuilds() {
    for (validator_count, length) in [(7, 1000), (7, 0), (3, 70_000), (16, 10)] {
        let config = Config::new_uniform(validator_count, 1);
        for_each_backend(&config, |backend| {
            let original = build_payload(backend, &config, length);
            let miscoded = backend.miscode_payload(&original.get_payload());
            assert_eq!(original.get_codeword_commitment(), original.get_id().commitment);
            assert_ne!(miscoded.get_codeword_commitment(), miscoded.get_id().commitment);
            let payload = miscoded.get_payload();
            assert_eq!(backend.get_payload_bytes(&payload), backend.get_payload_bytes(&original.get_payload()));
            assert!(payload.chunks.iter().all(|chunk| backend.verify_chunk(chunk)));
            assert!(backend.encode_payload(&payload).is_none());
            let shards: Vec<_> = config.iter_validators().map(|validator| miscoded.get_shard(validator)).collect();
            assert!(shards.iter().all(|shard| backend.verify_shard(shard)));
            for subset in shards.windows(config.get_data_shard_count()) {
                assert!(backend.rebuild_payload(payload.id, subset).is_none());
            }
        });
    }
}

#[test]
fn payload_depends_on_the_state_exactly_if_a_transfer_fits() {
    let config = Config::new_uniform(4, 1);
    for_each_backend(&config, |backend| {
        let genesis = backend.create_genesis_state();
        let state = genesis.execute(&build_payload(backend, &config, 108).get_payload());
        for length in [0, 4, 107, 108, 211, 212, 10_000] {
            let [first, second] = [&genesis, &state]
                .map(|state| backend.build_payload(&**state, Slot(4), config.get_builder_id(0), length, &[]).get_id());
            assert_eq!(first != second, length >= 108, "{length} bytes");
        }
    });
}

#[test]
fn miscoded_payload_is_rejected_with_any_stakes() {
    for stakes in [[1, 1, 1, 1, 1, 1, 40], [40, 1, 1, 1, 1, 1, 1], [1, 1, 1, 40, 1, 1, 1], [1, 2, 3, 4, 5, 6, 7]] {
        let config = Config { stakes: Some(stakes.to_vec().into()), ..Config::new_uniform(7, 1) };
        for_each_backend(&config, |backend| {
            let miscoded = backend.miscode_payload(&build_payload(backend, &config, 1000).get_payload());
            assert!(backend.encode_payload(&miscoded.get_payload()).is_none(), "{stakes:?}");
            for mask in 1..1 << 7 {
                let holders = config.iter_validators().filter(|node| mask >> node.0 & 1 == 1);
                let shards = Vec::from_iter(holders.map(|holder| miscoded.get_shard(holder)));
                assert!(backend.rebuild_payload(miscoded.get_id(), &shards).is_none(), "{stakes:?} {mask:b}");
            }
        });
    }
}
