//! The account state, its Merkle root and the execution of transfers.
//!
//! A state is held in its snapshot encoding: every account, then the receipts of client transfers, oldest first. A
//! large payload modifies every page, so execution copies and hashes the whole state and tracks no dirty pages.

use super::{
    merkle::{Hash, MerkleTree, TreeKind, hash_leaf},
    payload, transfers,
};
use bytes::Bytes;
use slotsim_state::Saveable;
use slotsim_types::{Account, Blob, Config, Digest, ExecutionState, Payload, Slot, SnapshotPage, Transfer};
use std::{
    collections::HashMap,
    fmt,
    sync::{Arc, OnceLock},
};

pub const ACCOUNT_COUNT: u32 = 100_000;

/// Clients send from the accounts below this one. Generated transfers neither debit nor credit them.
pub const CLIENT_ACCOUNT_COUNT: u32 = 1_000;

/// The balance of every account at genesis.
pub const GENESIS_BALANCE: u64 = 1_000_000_000_000;

/// A state knows the execution slots of this many of the latest client transfers.
pub const MAX_RECEIPT_COUNT: usize = 32_768;

/// A balance and a nonce, little-endian.
pub type AccountBytes = [u8; 16];

/// A transfer id and a little-endian slot.
const RECEIPT_BYTES: usize = 40;
const ACCOUNT_TABLE_BYTES: usize = ACCOUNT_COUNT as usize * size_of::<AccountBytes>();
const _: () = assert!(
    ACCOUNT_TABLE_BYTES == slotsim_types::SNAPSHOT_BYTES as usize
        && ACCOUNT_TABLE_BYTES + MAX_RECEIPT_COUNT * RECEIPT_BYTES == slotsim_types::MAX_SNAPSHOT_BYTES as usize
);
const PAGE_BYTES: usize = slotsim_types::SNAPSHOT_PAGE_BYTES as usize;
const PAGE_COUNT: usize = slotsim_types::MIN_SNAPSHOT_PAGE_COUNT as usize;
const GENESIS_ACCOUNT: AccountBytes = (GENESIS_BALANCE as u128).to_le_bytes();

pub fn decode_account(bytes: &AccountBytes) -> Account {
    let fields = u128::from_le_bytes(*bytes);
    Account { balance: fields as u64, nonce: (fields >> 64) as u64 }
}

fn encode_account(account: Account) -> AccountBytes {
    (u128::from(account.nonce) << 64 | u128::from(account.balance)).to_le_bytes()
}

/// Executes `transfer` and returns true, unless an account is unknown, the nonce is wrong or the balance is too low.
#[inline]
pub fn apply_transfer(accounts: &mut [AccountBytes], transfer: &Transfer) -> bool {
    let (from, to) = (transfer.from as usize, transfer.to as usize);
    let Some(sender) = accounts.get(from).map(decode_account) else { return false };
    if to >= accounts.len() || sender.nonce != transfer.nonce || sender.balance < transfer.amount {
        return false;
    }
    // Neither sum wraps in a state that descends from genesis: transfers conserve a total far below 2^64.
    accounts[from] =
        encode_account(Account { balance: sender.balance - transfer.amount, nonce: sender.nonce.wrapping_add(1) });
    let recipient = decode_account(&accounts[to]);
    accounts[to] = encode_account(Account { balance: recipient.balance.wrapping_add(transfer.amount), ..recipient });
    true
}

fn hash_pages<'a>(pages: impl Iterator<Item = &'a [u8]>) -> Vec<Hash> {
    pages.enumerate().map(|(index, page)| hash_leaf(TreeKind::State, index, page)).collect()
}

fn compute_root(page_hashes: &[Hash]) -> Digest {
    Digest(*MerkleTree::new(page_hashes).get_root())
}

pub fn verify_page(page: &SnapshotPage) -> bool {
    let index = page.index as usize;
    let is_leaf = |(index, leaf): (usize, &[u8])| {
        page.page_hashes.get(index).copied() == (!leaf.is_empty()).then(|| hash_leaf(TreeKind::State, index, leaf))
    };
    index < PAGE_COUNT && (PAGE_COUNT..=slotsim_types::MAX_SNAPSHOT_PAGE_COUNT as usize).contains(&page.page_hashes.len())
        // The tree is padded with zero hashes, so appending one would change the page count and keep the root.
        && !page.page_hashes.contains(&Hash::default())
        && [index, index + PAGE_COUNT].into_iter().zip(SnapshotPage::split_leaves(&page.data)).all(is_leaf)
        && compute_root(&page.page_hashes) == page.root
}

/// Removes the zeros that follow the last receipt of a coded snapshot. No receipt consists of zeros.
pub fn remove_padding(mut bytes: Vec<u8>) -> Vec<u8> {
    let receipts = bytes.get(ACCOUNT_TABLE_BYTES..).unwrap_or_default().as_chunks::<RECEIPT_BYTES>().0;
    let receipt_count = receipts.partition_point(|receipt| *receipt != [0; RECEIPT_BYTES]);
    bytes.truncate(ACCOUNT_TABLE_BYTES + receipt_count * RECEIPT_BYTES);
    bytes
}

/// Returns the root of the genesis state, using the memory of one page.
pub fn compute_genesis_root() -> Digest {
    let page = GENESIS_ACCOUNT.repeat(PAGE_BYTES / size_of::<AccountBytes>());
    let offsets = (0..ACCOUNT_TABLE_BYTES).step_by(PAGE_BYTES);
    compute_root(&hash_pages(offsets.map(|offset| &page[..PAGE_BYTES.min(ACCOUNT_TABLE_BYTES - offset)])))
}

#[derive(Saveable)]
pub struct AccountState {
    #[saveable(environment)]
    config: Arc<Config>,
    bytes: Bytes,
    page_hashes: Vec<Hash>,
    root: Digest,
    /// An index of the receipts, built on first use.
    #[saveable(cache)]
    execution_slots: OnceLock<HashMap<Digest, Slot>>,
}

impl AccountState {
    fn new(config: Arc<Config>, bytes: Bytes) -> AccountState {
        let page_hashes = hash_pages(bytes.chunks(PAGE_BYTES));
        AccountState { config, root: compute_root(&page_hashes), bytes, page_hashes, execution_slots: OnceLock::new() }
    }

    pub fn new_genesis(config: Arc<Config>) -> AccountState {
        AccountState::new(config, GENESIS_ACCOUNT.repeat(ACCOUNT_COUNT as usize).into())
    }

    /// Returns `None` unless `snapshot` has the length of a state.
    pub fn decode(config: Arc<Config>, snapshot: Bytes) -> Option<AccountState> {
        let receipt_bytes = snapshot.len().checked_sub(ACCOUNT_TABLE_BYTES)?;
        (receipt_bytes % RECEIPT_BYTES == 0 && receipt_bytes / RECEIPT_BYTES <= MAX_RECEIPT_COUNT)
            .then(|| AccountState::new(config, snapshot))
    }

    pub fn get_accounts(&self) -> &[AccountBytes] {
        self.bytes[..ACCOUNT_TABLE_BYTES].as_chunks().0
    }

    /// Returns the state after the payload of `slot`, which has `transfers`.
    pub fn execute_transfers(&self, slot: Slot, transfers: impl Iterator<Item = Transfer>) -> AccountState {
        let mut bytes = self.bytes.to_vec();
        let accounts = bytes[..ACCOUNT_TABLE_BYTES].as_chunks_mut().0;
        let mut new_receipts = Vec::new();
        for transfer in transfers {
            if apply_transfer(accounts, &transfer) && transfer.from < CLIENT_ACCOUNT_COUNT {
                new_receipts.extend(transfer.get_id().0);
                new_receipts.extend(slot.0.to_le_bytes());
            }
        }
        bytes.reserve_exact(new_receipts.len());
        bytes.append(&mut new_receipts);
        let expired_bytes = bytes.len().saturating_sub(ACCOUNT_TABLE_BYTES + MAX_RECEIPT_COUNT * RECEIPT_BYTES);
        bytes.drain(ACCOUNT_TABLE_BYTES..ACCOUNT_TABLE_BYTES + expired_bytes);
        AccountState::new(self.config.clone(), bytes.into())
    }
}

impl fmt::Debug for AccountState {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        write!(formatter, "AccountState({:?})", self.root)
    }
}

impl ExecutionState for AccountState {
    fn get_root(&self) -> Digest {
        self.root
    }

    fn execute(&self, payload: &Payload) -> Arc<dyn ExecutionState> {
        let transfers = transfers::decode_transfers(payload::iter_chunk_contents(&self.config, payload));
        Arc::new(self.execute_transfers(payload.id.slot, transfers))
    }

    fn encode_snapshot(&self) -> Blob {
        Blob(self.bytes.clone())
    }

    fn get_snapshot_page(&self, index: u32) -> Option<SnapshotPage> {
        let first_leaf = self.bytes.chunks(PAGE_BYTES).take(PAGE_COUNT).nth(index as usize)?;
        let data = Blob(match self.bytes.chunks(PAGE_BYTES).nth(index as usize + PAGE_COUNT) {
            Some(second_leaf) => [first_leaf, second_leaf].concat().into(),
            None => self.bytes.slice_ref(first_leaf),
        });
        Some(SnapshotPage { root: self.root, index, page_hashes: self.page_hashes.clone(), data })
    }

    fn get_account(&self, account: u32) -> Option<Account> {
        self.get_accounts().get(account as usize).map(decode_account)
    }

    fn get_execution_slot(&self, transfer_id: &Digest) -> Option<Slot> {
        let execution_slots = self.execution_slots.get_or_init(|| {
            let receipts = self.bytes[ACCOUNT_TABLE_BYTES..].chunks_exact(RECEIPT_BYTES);
            receipts.filter_map(|receipt| borsh::from_slice::<(Digest, Slot)>(receipt).ok()).collect()
        });
        execution_slots.get(transfer_id).copied()
    }

    fn has_receipts_since(&self, slot: Slot) -> bool {
        let receipts = self.bytes[ACCOUNT_TABLE_BYTES..].as_chunks::<RECEIPT_BYTES>().0;
        receipts.len() < MAX_RECEIPT_COUNT
            || borsh::from_slice::<(Digest, Slot)>(&receipts[0]).is_ok_and(|(_, oldest_slot)| oldest_slot < slot)
    }
}
