//! Keys, bytes and accounts, which only the real backend has.

use slotsim_backend::{
    ACCOUNT_COUNT, BackendError, CLIENT_ACCOUNT_COUNT, GENESIS_BALANCE, KeySet, MAX_RECEIPT_COUNT, PublicKeys,
    RealBackend, TRANSFER_BYTES, decode_transfers,
};
use slotsim_types::{
    Account, Backend, Blob, Config, Digest, ExecutionState, Fragment, NodeId, Payload, SNAPSHOT_BYTES, SigningDomain,
    Slot, SnapshotPage, Transfer,
};
use std::sync::Arc;

fn create_backend(config: &Config) -> RealBackend {
    RealBackend::from_seed(Arc::new(config.clone())).unwrap()
}

fn build_payload(
    backend: &RealBackend,
    state: &dyn ExecutionState,
    slot: u64,
    count: usize,
    submitted: &[Transfer],
) -> Payload {
    let length = (4 + count * TRANSFER_BYTES) as u32;
    backend.build_payload(state, Slot(slot), NodeId(4 + slot as u32 % 2), length, submitted).get_payload()
}

fn list_transfers(backend: &RealBackend, payload: &Payload) -> Vec<Transfer> {
    decode_transfers([&backend.get_payload_bytes(payload)[..]]).collect()
}

fn list_accounts(state: &dyn ExecutionState) -> Vec<Account> {
    (0..ACCOUNT_COUNT).map(|account| state.get_account(account).unwrap()).collect()
}

#[test]
fn node_with_one_secret_key_signs_for_a_verifier_with_none() {
    let config = Arc::new(Config::new_uniform(4, 1));
    let keys = KeySet::generate(&config).unwrap();
    assert_ne!(keys.public_keys, KeySet::generate(&config).unwrap().public_keys);
    let public_keys: PublicKeys = serde_json::from_str(&serde_json::to_string(&keys.public_keys).unwrap()).unwrap();
    let load = |node, config: &Arc<Config>| {
        RealBackend::new(config.clone(), &public_keys, [(NodeId(node), keys.secret_keys[2].clone())])
    };
    let signature = load(2, &config).unwrap().sign(NodeId(2), SigningDomain::Block, &Digest::default());
    let verifier = RealBackend::new(config.clone(), &public_keys, []).unwrap();
    assert!(verifier.verify(NodeId(2), SigningDomain::Block, &Digest::default(), &signature));

    assert!(matches!(load(3, &config), Err(BackendError::SecretKeyMismatch(NodeId(3)))));
    assert!(matches!(load(2, &Arc::new(Config::new_uniform(5, 1))), Err(BackendError::KeyCount { expected: 6, .. })));
}

#[test]
fn fragments_have_their_wire_size_and_bind_every_byte_and_field() {
    let mut config = Config::new_uniform(10, 1);
    config.gossip.chunk_bytes = 3000;
    let backend = create_backend(&config);
    let encoded = backend.build_payload(&*backend.create_genesis_state(), Slot(1), NodeId(10), 14_000, &[]);
    let (chunk, shard) = (encoded.get_payload().chunks[2].clone(), encoded.get_shard(NodeId(7)));
    assert_eq!(borsh::to_vec(&chunk).unwrap().len(), chunk.get_chunk_wire_size(&config));
    assert_eq!(borsh::to_vec(&shard).unwrap().len(), shard.get_shard_wire_size(&config));
    assert!(!backend.verify_shard(&chunk) && !backend.verify_chunk(&shard));

    for fragment in [chunk, shard] {
        let is_valid = |fragment: &Fragment| backend.verify_chunk(fragment) || backend.verify_shard(fragment);
        assert!(is_valid(&fragment));
        let bytes = borsh::to_vec(&fragment).unwrap();
        for byte_index in 0..bytes.len() {
            let mut modified = bytes.clone();
            modified[byte_index] ^= 1;
            assert!(!borsh::from_slice(&modified).is_ok_and(|fragment| is_valid(&fragment)), "byte {byte_index}");
        }
        for length in 0..200 {
            assert!(!is_valid(&Fragment { data: Blob(fragment.data.0.slice(..length)), ..fragment.clone() }));
        }
    }
}

#[test]
fn rebuild_detects_a_corrupt_shard() {
    let backend = create_backend(&Config::new_uniform(4, 1));
    let encoded = backend.build_payload(&*backend.create_genesis_state(), Slot(1), NodeId(4), 1000, &[]);
    let mut shards = [1, 3].map(|index| encoded.get_shard(NodeId(index)));
    let mut data = shards[1].data.0.to_vec();
    data[200] ^= 1;
    shards[1].data = Blob(data.into());
    assert!(backend.rebuild_payload(encoded.get_id(), &shards).is_none());
}

#[test]
fn generated_transfers_are_skewed_and_each_executes_once() {
    let mut config = Config::new_uniform(4, 2);
    config.gossip.chunk_bytes = 1001;
    let backend = create_backend(&config);
    let genesis = backend.create_genesis_state();
    let payload = build_payload(&backend, &*genesis, 1, 5000, &[]);
    let transfers = list_transfers(&backend, &payload);
    assert_eq!(transfers.len(), 5000);
    assert!(transfers.iter().all(|transfer| transfer.from.min(transfer.to) >= CLIENT_ACCOUNT_COUNT));
    let hot_count = transfers.iter().filter(|transfer| transfer.from < CLIENT_ACCOUNT_COUNT + 990).count();
    assert!((1400..1800).contains(&hot_count), "{hot_count} transfers are from the busiest 1% of accounts");

    let mut expected = vec![Account { balance: GENESIS_BALANCE, nonce: 0 }; ACCOUNT_COUNT as usize];
    for transfer in &transfers {
        expected[transfer.from as usize].balance -= transfer.amount;
        expected[transfer.from as usize].nonce += 1;
        expected[transfer.to as usize].balance += transfer.amount;
    }
    let state = genesis.execute(&payload);
    assert!(list_accounts(&*state) == expected);
    assert_eq!(state.get_account(ACCOUNT_COUNT), None);

    // If slot 1 is a no-op, another builder includes its transfers again. If it is proven, they have no second effect.
    let repeated = build_payload(&backend, &*genesis, 2, 3000, &[]);
    let mut repeated_transfers = list_transfers(&backend, &repeated);
    // Only the last transfer is that of the bid itself.
    let Transfer { from, to, amount, nonce } = repeated_transfers.pop().unwrap();
    assert!(repeated_transfers == transfers[..2999]);
    if expected[from as usize].nonce == nonce {
        expected[from as usize].nonce += 1;
        expected[from as usize].balance -= amount;
        expected[to as usize].balance += amount;
    }
    assert!(list_accounts(&*state.execute(&repeated)) == expected);
}

#[test]
fn executable_client_transfers_get_receipts() {
    let backend = create_backend(&Config::new_uniform(4, 2));
    let first = Transfer { from: 1, to: 2, amount: 10, nonce: 0 };
    let second = Transfer { to: 1, nonce: 1, ..first };
    let rejected = [
        Transfer { amount: 11, ..first },
        Transfer { nonce: 3, ..first },
        Transfer { from: 3, amount: GENESIS_BALANCE + 1, ..first },
        Transfer { from: 4, to: ACCOUNT_COUNT, ..first },
        Transfer { from: CLIENT_ACCOUNT_COUNT, ..first },
        Transfer { from: u32::MAX, ..first },
    ];
    let genesis = backend.create_genesis_state();
    let payload = build_payload(&backend, &*genesis, 7, 10, &[&[second, first, first], &rejected[..]].concat());
    assert_eq!(list_transfers(&backend, &payload)[..2], [first, second]);

    let state = backend.decode_snapshot(&genesis.execute(&payload).encode_snapshot()).unwrap();
    let state = state.execute(&build_payload(&backend, &*genesis, 8, 10, &[first]));
    assert_eq!(state.get_account(1), Some(Account { balance: GENESIS_BALANCE - 10, nonce: 2 }));
    assert_eq!(state.get_account(2), Some(Account { balance: GENESIS_BALANCE + 10, nonce: 0 }));
    assert_eq!([first, second].map(|transfer| state.get_execution_slot(&transfer.get_id())), [Some(Slot(7)); 2]);
    assert!(rejected.iter().all(|transfer| state.get_execution_slot(&transfer.get_id()).is_none()));
}

#[test]
fn oldest_receipts_expire_at_the_limit() {
    let backend = create_backend(&Config::new_uniform(4, 2));
    let nonces = 0..MAX_RECEIPT_COUNT as u64 + 1;
    let transfers: Vec<_> = nonces.map(|nonce| Transfer { from: 0, to: 1, amount: 1, nonce }).collect();
    let mut state = backend.create_genesis_state();
    for slot in [1, 2] {
        state = state.execute(&build_payload(&backend, &*state, slot, 19_000, &transfers));
    }
    let state = backend.decode_snapshot(&state.encode_snapshot()).unwrap();
    let slots = [0, 1, MAX_RECEIPT_COUNT].map(|index| state.get_execution_slot(&transfers[index].get_id()));
    assert_eq!(slots, [None, Some(Slot(1)), Some(Slot(2))]);
}

#[test]
fn receipts_change_neither_the_page_count_nor_the_coded_length_of_a_snapshot() {
    for validator_count in [4, 100] {
        let config = Config::new_uniform(validator_count, 2);
        let backend = create_backend(&config);
        let mut state = backend.create_genesis_state();
        for (from, count) in [(0, 0), (1, 1), (2, 1000), (3, 19_000), (4, 19_000)] {
            let transfers: Vec<_> = (0..count).map(|nonce| Transfer { from, to: 7, amount: 1, nonce }).collect();
            state = state.execute(&build_payload(&backend, &*state, 1, transfers.len(), &transfers));
            let pages: Vec<_> = (0..).map_while(|index| state.get_snapshot_page(index)).collect();
            assert!(pages.len() == 25 && pages.iter().all(|page| backend.verify_snapshot_page(page)));
            let first_leaf = SnapshotPage { data: Blob(pages[0].data.0.slice(..65_536)), ..pages[0].clone() };
            assert_eq!(backend.verify_snapshot_page(&first_leaf), from < 2);
            let snapshot = SnapshotPage::join_pages(&Vec::from_iter(pages.iter().map(|page| &page.data)));
            let coded = backend.encode_snapshot(Slot(2), &state.get_root(), &snapshot).unwrap();
            assert_eq!(coded.get_id().length, SNAPSHOT_BYTES);
            let holders = (0..validator_count).rev().take(config.get_data_shard_count());
            let shards: Vec<_> = holders.map(|index| coded.get_shard(NodeId(index))).collect();
            assert!(shards.iter().all(|shard| backend.verify_shard(shard)));
            let rebuilt = backend.rebuild_payload(coded.get_id(), &shards).unwrap();
            assert_eq!(rebuilt.get_shard(NodeId(0)), coded.get_shard(NodeId(0)));
            assert_eq!(backend.decode_coded_snapshot(&rebuilt.get_payload()).unwrap().get_root(), state.get_root());
        }
    }
}
