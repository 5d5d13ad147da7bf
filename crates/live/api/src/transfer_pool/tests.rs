//! The admission, status and execution of client transfers when the pool is full.

use super::*;
use slotsim_backend::{GENESIS_BALANCE, MAX_RECEIPT_COUNT, RealBackend, TRANSFER_BYTES};
use slotsim_types::{Backend, Config, NodeId};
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

    /// Returns whether `transfer` is admitted.
    fn submit_transfer(&mut self, transfer: Transfer) -> bool {
        let is_admitted = self.saved.state.get_account(transfer.from).unwrap().nonce <= transfer.nonce
            && self.pool.has_capacity(&transfer, &self.saved);
        if is_admitted {
            self.pool.insert_transfer(transfer, self.saved.slot, &self.saved);
        }
        is_admitted
    }

    /// Returns the number of admitted transfers.
    fn submit_transfers(&mut self, from: u32, nonces: Range<u64>) -> u64 {
        nonces.filter(|&nonce| self.submit_transfer(create_transfer(from, nonce))).count() as u64
    }

    fn iter_pending(&self) -> impl Iterator<Item = &PendingTransfer> {
        self.pool.senders.values().flat_map(|sender| sender.transfers.values())
    }

    fn list_transfers(&self) -> Vec<Transfer> {
        self.iter_pending().map(|pending| pending.transfer).collect()
    }

    fn list_executable_transfers(&self) -> Vec<Transfer> {
        self.iter_pending().filter(|pending| pending.is_executable).map(|pending| pending.transfer).collect()
    }

    fn save_empty_slot(&mut self) {
        self.saved.slot = self.saved.slot + 1;
        self.pool.update_state(&self.saved);
    }

    /// Saves slots that execute `transfers`, without updating the pool.
    fn execute_transfers(&mut self, transfers: &[Transfer]) {
        for batch in transfers.chunks(MAX_PENDING_TRANSFERS) {
            let Snapshot { slot, state } = &self.saved;
            let length = ((batch.len() + 2) * TRANSFER_BYTES) as u32;
            let payload = self.backend.build_payload(&**state, *slot, NodeId(4), length, batch).get_payload();
            self.saved = Snapshot { slot: *slot + 1, state: state.execute(&payload) };
        }
    }

    fn get_status(&self, from: u32, nonce: u64) -> Option<PoolStatus> {
        self.pool.get_status(&create_transfer(from, nonce).get_id())
    }
}

#[test]
fn full_pool_of_blocked_transfers_admits_the_missing_nonce_and_other_senders() {
    let mut test = TestPool::new();
    assert_eq!(test.submit_transfers(0, 1..POOL_LIMIT + 50), POOL_LIMIT);
    assert_eq!(
        [(2, 1..50), (1, 0..50), (0, 0..1)].map(|(from, nonces)| test.submit_transfers(from, nonces)),
        [16, 50, 1]
    );
    assert_eq!(test.list_executable_transfers().len(), MAX_PENDING_TRANSFERS + 51);
}

#[test]
fn full_pool_refuses_transfers_and_executes_every_accepted_one() {
    let mut test = TestPool::new();
    assert_eq!(test.submit_transfers(0, 1..POOL_LIMIT + 50), POOL_LIMIT);
    assert_eq!(test.submit_transfers(1, 0..POOL_LIMIT + 50), POOL_LIMIT);
    assert_eq!(test.submit_transfers(2, 0..50), 16);
    assert_eq!(test.submit_transfers(0, 0..1), 1);
    assert_eq!([test.get_status(0, 1), test.get_status(2, 16)], [Some(PoolStatus::Pending), None]);
    test.execute_transfers(&test.list_transfers());
    test.pool.update_state(&test.saved);
    let nonces = [0, 1, 2].map(|account| test.saved.state.get_account(account).unwrap().nonce);
    assert_eq!((nonces, test.list_transfers()), ([POOL_LIMIT + 1, POOL_LIMIT, 16], Vec::new()));
    assert_eq!(test.submit_transfers(2, 0..50), 34);
}

#[test]
fn transfer_counts_as_replaced_only_if_its_receipt_cannot_have_expired() {
    let mut test = TestPool::new();
    (0..3).for_each(|from| assert_eq!(test.submit_transfers(from, 0..1), 1));
    test.execute_transfers(&[create_transfer(0, 0), Transfer { amount: 2, ..create_transfer(1, 0) }]);
    test.pool.update_state(&test.saved);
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
fn pool_stays_bounded_and_drops_nothing_if_replacements_spend_the_balances_of_accepted_transfers() {
    let mut test = TestPool::new();
    let admitted_counts = [1, 2, 3, 4, 5].map(|from| {
        let admitted_count = test.submit_transfers(from, 0..POOL_LIMIT);
        test.execute_transfers(&[Transfer { amount: GENESIS_BALANCE, ..create_transfer(from, 0) }]);
        test.pool.update_state(&test.saved);
        admitted_count
    });
    assert_eq!(admitted_counts, [POOL_LIMIT, POOL_LIMIT, POOL_LIMIT, 16, 16]);
    assert_eq!(test.list_transfers().len() as u64, admitted_counts.iter().sum::<u64>() - 5);
}

#[test]
fn every_affordable_transfer_of_one_nonce_is_executable() {
    for has_state_update in [false, true] {
        let mut test = TestPool::new();
        assert_eq!(test.submit_transfers(1, 0..2) + test.submit_transfers(0, 1..POOL_LIMIT), POOL_LIMIT);
        let amounts = [(0, GENESIS_BALANCE), (1, GENESIS_BALANCE - 1), (1, GENESIS_BALANCE)];
        let conflicting = amounts.map(|(nonce, amount)| Transfer { amount, ..create_transfer(1, nonce) });
        let results = conflicting.map(|transfer| test.submit_transfer(transfer));
        // The last one is blocked, and is admitted only within its sender's reserve.
        assert_eq!(results, [true; 3]);
        if has_state_update {
            test.save_empty_slot();
        }
        let expected = [create_transfer(1, 0), conflicting[0], create_transfer(1, 1), conflicting[1]];
        assert_eq!(test.list_executable_transfers(), expected);
    }
}

#[test]
fn transfers_of_one_nonce_count_against_the_limit_of_executable_transfers() {
    let mut test = TestPool::new();
    for (from, expected_count) in [(0, MAX_PENDING_TRANSFERS), (1, 16)] {
        let transfers = (1..POOL_LIMIT + 50).map(|amount| Transfer { amount, ..create_transfer(from, 0) });
        let accepted = transfers.filter(|&transfer| test.submit_transfer(transfer));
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
        assert!(test.submit_transfer(transfer));
    }
    replacement
}

#[test]
fn pending_replacement_blocks_no_transfer() {
    let mut test = TestPool::new();
    submit_alternatives(&mut test, 1);
    let expected = test.list_transfers();
    test.save_empty_slot();
    assert!(test.list_executable_transfers() == expected, "the pool has blocked an affordable transfer");
}

#[test]
fn cheaper_replacement_makes_the_next_nonce_executable_without_a_saved_slot() {
    let costly = Transfer { amount: GENESIS_BALANCE, ..create_transfer(1, 0) };
    let (cheap, next) = (create_transfer(1, 0), create_transfer(1, 1));
    for transfers in [[costly, cheap, next], [costly, next, cheap]] {
        let mut test = TestPool::new();
        assert!(transfers.into_iter().all(|transfer| test.submit_transfer(transfer)));
        assert_eq!(test.list_executable_transfers(), [cheap, costly, next]);
    }
}
