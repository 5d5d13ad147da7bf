//! The admission, status and execution of client transfers when the pool is full.

use crate::support::create_real_cluster;
use slotsim_backend::{GENESIS_BALANCE, MAX_RECEIPT_COUNT, RealBackend, TRANSFER_BYTES};
use slotsim_types::{
    Backend, Config, Input, MAX_PENDING_TRANSFERS, NodeId, PoolStatus, Slot, Snapshot, Transfer, TransferOrigin,
    TransferPool,
};
use std::{ops::Range, sync::Arc};

const POOL_LIMIT: u64 = MAX_PENDING_TRANSFERS as u64;

fn create_backend() -> Arc<RealBackend> {
    Arc::new(RealBackend::from_seed(Arc::new(Config::new_uniform(4, 2))).unwrap())
}

fn create_transfer(from: u32, nonce: u64) -> Transfer {
    Transfer { from, to: 5000, amount: 1, nonce }
}

struct TestPool {
    pool: TransferPool,
    saved: Snapshot,
    backend: Arc<RealBackend>,
}

impl TestPool {
    fn new() -> TestPool {
        let backend = create_backend();
        let saved = Snapshot { slot: Slot(1), state: backend.create_genesis_state() };
        TestPool { pool: TransferPool::default(), saved, backend }
    }

    /// Returns the number of accepted transfers.
    fn submit_transfers(&mut self, from: u32, nonces: Range<u64>) -> u64 {
        let transfers = nonces.map(|nonce| create_transfer(from, nonce));
        transfers.filter(|&transfer| self.pool.insert_transfer(transfer, TransferOrigin::Client, &self.saved)).count()
            as u64
    }

    /// Saves slots that execute `transfers`, without updating the pool.
    fn execute_transfers(&mut self, transfers: &[Transfer]) {
        for batch in transfers.chunks(MAX_PENDING_TRANSFERS) {
            let Snapshot { slot, state } = &self.saved;
            let length = ((batch.len() + 1) * TRANSFER_BYTES) as u32;
            let payload = self.backend.build_payload(&**state, *slot, NodeId(4), length, batch).get_payload();
            self.saved = Snapshot { slot: *slot + 1, state: state.execute(&payload) };
        }
    }

    fn get_status(&self, from: u32, nonce: u64) -> Option<PoolStatus> {
        self.pool.get_status(&create_transfer(from, nonce).get_id(), self.saved.slot)
    }
}

#[test]
fn full_pool_of_blocked_transfers_admits_the_missing_nonce_and_other_senders() {
    let mut cluster = create_real_cluster(4, 2);
    cluster.run_until_slot(2);
    let blocked_transfers = (1..=POOL_LIMIT).map(|nonce| create_transfer(0, nonce));
    for transfer in blocked_transfers.chain([create_transfer(0, 0), create_transfer(1, 0)]) {
        cluster.deliver_input(NodeId(4), Input::TransferSubmitted(transfer));
    }
    cluster.run_until_slot(7);
    let state = cluster.get_node(NodeId(5)).get_saved_state().unwrap().state;
    assert!(state.get_account(0).unwrap().nonce > 1);
    assert_eq!(state.get_account(1).unwrap().nonce, 1);
}

#[test]
fn full_pool_refuses_transfers_and_executes_every_accepted_one() {
    let mut test = TestPool::new();
    assert_eq!(test.submit_transfers(0, 1..POOL_LIMIT + 50), POOL_LIMIT);
    assert_eq!(test.submit_transfers(1, 0..POOL_LIMIT + 50), POOL_LIMIT);
    assert_eq!(test.submit_transfers(2, 0..50), 16);
    assert_eq!(test.submit_transfers(0, 0..1), 1);
    assert_eq!([test.get_status(0, 1), test.get_status(2, 16)], [Some(PoolStatus::Pending), None]);
    test.execute_transfers(&test.pool.list_transfers());
    test.pool.update_state(&test.saved);
    let nonces = [0, 1, 2].map(|account| test.saved.state.get_account(account).unwrap().nonce);
    assert_eq!((nonces, test.pool.list_transfers()), ([POOL_LIMIT + 1, POOL_LIMIT, 16], Vec::new()));
    assert_eq!(test.submit_transfers(2, 0..50), 34);
}

#[test]
fn transfer_counts_as_replaced_only_if_its_receipt_cannot_have_expired() {
    let mut test = TestPool::new();
    (0..3).for_each(|from| assert_eq!(test.submit_transfers(from, 0..1), 1));
    test.execute_transfers(&[create_transfer(0, 0), Transfer { amount: 2, ..create_transfer(1, 0) }]);
    test.pool.update_state(&test.saved);
    assert_eq!(test.pool.get_status(&create_transfer(0, 0).get_id(), Slot(1)), Some(PoolStatus::Pending));
    // A builder that catches up from a snapshot never sees the receipt of the third transfer.
    test.execute_transfers(&[create_transfer(2, 0)]);
    test.execute_transfers(&Vec::from_iter((0..MAX_RECEIPT_COUNT as u64).map(|nonce| create_transfer(9, nonce))));
    test.pool.update_state(&test.saved);
    assert_eq!([0, 1, 2].map(|from| test.get_status(from, 0)), [None, Some(PoolStatus::Replaced), None]);

    assert_eq!(test.submit_transfers(3, 0..1), 1);
    test.execute_transfers(&[Transfer { amount: 2, ..create_transfer(3, 0) }]);
    test.pool.update_state(&test.saved);
    assert_eq!(test.get_status(3, 0), Some(PoolStatus::Replaced));
}

#[test]
fn only_blocked_transfers_expire_and_a_resubmission_renews_them() {
    let mut test = TestPool::new();
    assert_eq!(test.submit_transfers(0, 0..1) + test.submit_transfers(1, 1..3), 3);
    let forward_ages: Vec<_> = (1..2000).filter(|_| !test.pool.advance_slot().is_empty()).collect();
    assert_eq!(forward_ages, [4, 8, 16, 32, 64, 128, 256, 512, 768, 1024, 1280, 1536, 1792]);
    assert_eq!(test.submit_transfers(1, 2..3), 1);
    test.pool.advance_slot();
    let statuses = [(0, 0), (1, 1), (1, 2)].map(|(from, nonce)| test.get_status(from, nonce));
    assert_eq!(statuses, [Some(PoolStatus::Pending), None, Some(PoolStatus::Pending)]);
}

/// Returns whether a second builder has a blocked transfer 2,000 slots after its submissions in slots 0 and `last_slot`.
fn is_forwarded_transfer_kept(last_slot: u32) -> bool {
    let (mut test, mut other_pool) = (TestPool::new(), TransferPool::default());
    for slot in 0..last_slot + 2000 {
        if slot == 0 || slot == last_slot {
            assert_eq!(test.submit_transfers(1, 1..2), 1);
            assert!(other_pool.insert_transfer(
                create_transfer(1, 1),
                TransferOrigin::Builder { age_slots: 0 },
                &test.saved
            ));
        }
        assert!(!other_pool.list_transfers().is_empty(), "the other builder drops the transfer before slot {slot}");
        other_pool.advance_slot();
        for (transfer, age_slots) in test.pool.advance_slot() {
            assert!(other_pool.insert_transfer(transfer, TransferOrigin::Builder { age_slots }, &test.saved));
        }
    }
    !other_pool.list_transfers().is_empty()
}

#[test]
fn blocked_transfer_also_expires_on_the_other_builders() {
    assert!(!is_forwarded_transfer_kept(0));
}

#[test]
fn blocked_transfer_that_was_submitted_again_also_expires_on_the_other_builders() {
    assert!(!is_forwarded_transfer_kept(1000), "the other builder keeps the transfer");
}

#[test]
fn builder_that_first_gets_a_retransmission_keeps_it_only_for_its_remaining_slots() {
    let TestPool { mut pool, saved, .. } = TestPool::new();
    assert!(pool.insert_transfer(create_transfer(1, 1), TransferOrigin::Builder { age_slots: 1792 }, &saved));
    let expiry_age = (1793..4000).find(|_| pool.advance_slot().is_empty() && pool.list_transfers().is_empty());
    assert_eq!(expiry_age, Some(2000));
}

#[test]
fn pool_stays_bounded_if_replacements_spend_the_balances_of_accepted_transfers() {
    let mut test = TestPool::new();
    assert_eq!(test.submit_transfers(0, 1..2), 1);
    for from in 1..=4 {
        assert_eq!(test.submit_transfers(from, 0..POOL_LIMIT), POOL_LIMIT);
        test.execute_transfers(&[Transfer { amount: GENESIS_BALANCE, ..create_transfer(from, 0) }]);
        test.pool.update_state(&test.saved);
        assert!(test.pool.list_transfers().len() <= 2 * MAX_PENDING_TRANSFERS);
    }
    assert_eq!([test.get_status(0, 1), test.get_status(4, 1)], [Some(PoolStatus::Pending), None]);
}

#[test]
fn every_affordable_transfer_of_one_nonce_is_executable() {
    for has_state_update in [false, true] {
        let mut test = TestPool::new();
        assert_eq!(test.submit_transfers(1, 0..2) + test.submit_transfers(0, 1..POOL_LIMIT), POOL_LIMIT);
        let amounts = [(0, GENESIS_BALANCE), (1, GENESIS_BALANCE - 1), (1, GENESIS_BALANCE)];
        let conflicting = amounts.map(|(nonce, amount)| Transfer { amount, ..create_transfer(1, nonce) });
        let results =
            conflicting.map(|transfer| test.pool.insert_transfer(transfer, TransferOrigin::Client, &test.saved));
        assert_eq!(results, [true, true, false]);
        if has_state_update {
            test.pool.update_state(&test.saved);
        }
        (0..2000).for_each(|_| drop(test.pool.advance_slot()));
        let expected = [create_transfer(1, 0), conflicting[0], create_transfer(1, 1), conflicting[1]];
        assert_eq!(test.pool.list_transfers(), expected);
    }
}

#[test]
fn transfers_of_one_nonce_count_against_the_limit_of_executable_transfers() {
    let TestPool { mut pool, saved, .. } = TestPool::new();
    for (from, expected_count) in [(0, MAX_PENDING_TRANSFERS), (1, 16)] {
        let transfers = (1..POOL_LIMIT + 50).map(|amount| Transfer { amount, ..create_transfer(from, 0) });
        let accepted = transfers.filter(|&transfer| pool.insert_transfer(transfer, TransferOrigin::Client, &saved));
        assert_eq!(accepted.count(), expected_count);
    }
}

/// Submits for `from` a transfer of nonce 0, many of nonce 1 that need its remaining balance, and a last one that does
/// not. Returns an alternative for nonce 0 that is first in the pool's order and leaves a balance of 1.
fn submit_alternatives(test: &mut TestPool, from: u32) -> Transfer {
    let costly_transfers =
        (0..POOL_LIMIT - 20).map(|to| Transfer { from, to: 5000 + to as u32, amount: 1000, nonce: 1 });
    let last_transfer = Transfer { to: 99_999, ..create_transfer(from, 1) };
    let replacement = Transfer { to: 4000, amount: GENESIS_BALANCE - 1, ..create_transfer(from, 0) };
    for transfer in [create_transfer(from, 0), replacement, last_transfer].into_iter().chain(costly_transfers) {
        assert!(test.pool.insert_transfer(transfer, TransferOrigin::Client, &test.saved));
    }
    replacement
}

#[test]
fn pending_replacement_blocks_no_transfer() {
    let mut test = TestPool::new();
    submit_alternatives(&mut test, 1);
    let expected = test.pool.list_transfers();
    test.pool.update_state(&test.saved);
    (0..2000).for_each(|_| drop(test.pool.advance_slot()));
    assert!(test.pool.list_transfers() == expected, "the pool dropped an affordable transfer");
}

#[test]
fn executed_replacement_evicts_only_the_blocked_transfers_of_its_sender() {
    let mut test = TestPool::new();
    assert_eq!(test.submit_transfers(900, 1..2), 1);
    for from in 1..=4 {
        let replacement = submit_alternatives(&mut test, from);
        test.execute_transfers(&[replacement]);
        test.pool.update_state(&test.saved);
        assert_eq!(test.get_status(900, 1), Some(PoolStatus::Pending));
        let transfers = test.pool.list_transfers();
        assert_eq!(transfers.iter().filter(|transfer| transfer.to == 99_999).count(), from as usize);
        assert!(transfers.len() <= 2 * MAX_PENDING_TRANSFERS + from as usize);
    }
}

#[test]
fn cheaper_replacement_makes_the_next_nonce_executable_without_a_saved_slot() {
    let costly = Transfer { amount: GENESIS_BALANCE, ..create_transfer(1, 0) };
    let (cheap, next) = (create_transfer(1, 0), create_transfer(1, 1));
    for transfers in [[costly, cheap, next], [costly, next, cheap]] {
        let TestPool { mut pool, saved, .. } = TestPool::new();
        assert!(transfers.into_iter().all(|transfer| pool.insert_transfer(transfer, TransferOrigin::Client, &saved)));
        (0..2000).for_each(|_| drop(pool.advance_slot()));
        assert_eq!(pool.list_transfers(), [cheap, costly, next]);
    }
}
