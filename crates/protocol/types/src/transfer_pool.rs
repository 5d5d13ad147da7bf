//! A builder's pending transfers. The builder and its API share one pool, so a client's answer is the pool's own.
//!
//! A transfer is *executable* if the sender's saved balance covers it and the pool has an executable transfer for every
//! unused nonce below it. All others are *blocked*. A full pool refuses transfers instead of evicting accepted ones, and
//! blocked transfers do not count against executable ones. Several transfers with one nonce can all be executable.

use crate::{Account, Digest, Slot, Snapshot, Transfer};
use slotsim_state::{LoadResult, Loader, Saveable, Saver};
use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    ops::RangeInclusive,
    sync::{Arc, Mutex, MutexGuard},
};

/// A client's transfer is refused at this many executable transfers or, if it is blocked, at this many in all.
pub const MAX_PENDING_TRANSFERS: usize = 10_000;
/// The same limit for a transfer that another builder has accepted. It is higher because the builders' pools differ.
const MAX_FORWARDED_TRANSFERS: usize = 2 * MAX_PENDING_TRANSFERS;
/// Every sender may have this many executable transfers even in a full pool, so that no sender can exclude another.
const RESERVED_TRANSFERS_PER_SENDER: usize = 16;
/// A transfer that is blocked this many slots after its latest submission is dropped.
pub const MAX_AGE_SLOTS: u32 = 2_000;
/// A local transfer is forwarded again at intervals that double within this range of slots.
const FORWARD_INTERVAL_RANGE: (u32, u32) = (4, 256);
/// It exceeds the number of transfers that one update can remove.
const MAX_REMOVED_TRANSFERS: usize = 65_536;

#[derive(Clone, Default)]
pub struct SharedTransferPool(Arc<Mutex<TransferPool>>);

impl Saveable for SharedTransferPool {
    fn save_state(&self, saver: &mut Saver) {
        self.lock().save_state(saver);
    }

    fn load_state(loader: &mut Loader) -> LoadResult<Self> {
        Ok(SharedTransferPool(Arc::new(Mutex::new(loader.load_value()?))))
    }
}

impl SharedTransferPool {
    pub fn lock(&self) -> MutexGuard<'_, TransferPool> {
        self.0.lock().expect("no thread panics while it holds the transfer pool")
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum TransferOrigin {
    Client,
    /// Another builder, which got the latest submission `age_slots` ago.
    Builder {
        age_slots: u32,
    },
}

/// The status of a transfer that has no receipt.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum PoolStatus {
    Pending,
    /// Another transfer has executed with its nonce.
    Replaced,
}

#[derive(Default, Saveable)]
pub struct TransferPool {
    senders: BTreeMap<u32, SenderQueue>,
    pending_ids: BTreeSet<Digest>,
    executable_count: usize,
    /// The most recent first.
    removed: VecDeque<RemovedTransfer>,
    /// The argument of the latest `update_state`. The API may still show an earlier state.
    latest_state: Option<Snapshot>,
}

/// The nonce, the recipient and the amount.
type TransferKey = (u64, u32, u64);

fn get_nonce_range(nonce: u64) -> RangeInclusive<TransferKey> {
    (nonce, 0, 0)..=(nonce, u32::MAX, u64::MAX)
}

#[derive(Saveable)]
struct SenderQueue {
    transfers: BTreeMap<TransferKey, PendingTransfer>,
    executable_count: usize,
    /// The sender's account after the cheapest executable transfer of each nonce.
    next_account: Account,
}

#[derive(Saveable)]
struct PendingTransfer {
    transfer: Transfer,
    age_slots: u32,
    /// Whether a client submitted it to this builder, which then forwards it.
    is_local: bool,
    is_executable: bool,
    /// If `is_executable`, the sender's balance after the transfers of the lower nonces.
    available_balance: u64,
    /// The slot of the latest state in which its nonce was unused.
    state_slot: Slot,
}

#[derive(Saveable)]
struct RemovedTransfer {
    id: Digest,
    /// The slot of the state in which the pool found its nonce used.
    state_slot: Slot,
    is_replaced: bool,
}

/// Records that `saved` has used the nonce of transfer `id`, which was unused in the state of `unused_slot`.
fn record_removal(removed: &mut VecDeque<RemovedTransfer>, id: Digest, unused_slot: Slot, saved: &Snapshot) {
    let is_replaced = saved.state.has_receipts_since(unused_slot) && saved.state.get_execution_slot(&id).is_none();
    removed.truncate(MAX_REMOVED_TRANSFERS - 1);
    removed.push_front(RemovedTransfer { id, state_slot: saved.slot, is_replaced });
}

fn get_remaining_balance(transfer: Transfer, balance: u64) -> u64 {
    if transfer.from == transfer.to { balance } else { balance - transfer.amount }
}

impl SenderQueue {
    /// Makes `account` the `next_account`, marks the transfers from its nonce on as blocked, and returns how many were executable.
    fn rewind_to_account(&mut self, account: Account) -> usize {
        let later_transfers = self.transfers.range_mut((account.nonce, 0, 0)..);
        let unmarked_count: usize =
            later_transfers.map(|(_, pending)| usize::from(std::mem::take(&mut pending.is_executable))).sum();
        self.executable_count -= unmarked_count;
        self.next_account = account;
        unmarked_count
    }

    /// Marks the transfers that can execute from `next_account` on, and returns their number.
    fn mark_executable_transfers(&mut self) -> usize {
        let previous_count = self.executable_count;
        loop {
            let Account { balance, nonce } = self.next_account;
            let mut max_remaining_balance = None;
            let candidates = self.transfers.range_mut(get_nonce_range(nonce)).map(|(_, pending)| pending);
            for pending in candidates.filter(|pending| pending.transfer.amount <= balance) {
                (pending.is_executable, pending.available_balance) = (true, balance);
                max_remaining_balance =
                    max_remaining_balance.max(Some(get_remaining_balance(pending.transfer, balance)));
                self.executable_count += 1;
            }
            let Some(balance) = max_remaining_balance else {
                return self.executable_count - previous_count;
            };
            self.next_account = Account { balance, nonce: nonce + 1 };
        }
    }

    /// Returns the balance that a transfer with `nonce` can spend, or `None` if a lower nonce has no executable transfer.
    fn find_available_balance(&self, nonce: u64) -> Option<u64> {
        if nonce >= self.next_account.nonce {
            return (nonce == self.next_account.nonce).then_some(self.next_account.balance);
        }
        let mut transfers = self.transfers.range(get_nonce_range(nonce));
        transfers.find_map(|(_, pending)| pending.is_executable.then_some(pending.available_balance))
    }
}

impl TransferPool {
    /// Returns the pending transfers in the order of sender and nonce.
    pub fn list_transfers(&self) -> Vec<Transfer> {
        self.senders.values().flat_map(|sender| sender.transfers.values()).map(|pending| pending.transfer).collect()
    }

    /// Returns whether `transfer` is then pending as of `saved`. It is not if the pool is full, or if `saved` has used the nonce.
    #[must_use]
    pub fn insert_transfer(&mut self, transfer: Transfer, origin: TransferOrigin, saved: &Snapshot) -> bool {
        let Transfer { from, to, amount, nonce } = transfer;
        let Some(account) = saved.state.get_account(from).filter(|account| account.nonce <= nonce) else {
            return false;
        };
        if let Some(latest) = self.latest_state.as_ref().filter(|latest| latest.slot > saved.slot)
            && latest.state.get_account(from).is_some_and(|account| account.nonce > nonce)
        {
            record_removal(&mut self.removed, transfer.get_id(), saved.slot, latest);
            return true;
        }
        let create_queue = || SenderQueue { transfers: BTreeMap::new(), executable_count: 0, next_account: account };
        let sender = self.senders.entry(from).or_insert_with(create_queue);
        let (is_local, age_slots) = match origin {
            TransferOrigin::Client => (true, 0),
            TransferOrigin::Builder { age_slots } => (false, age_slots),
        };
        if let Some(pending) = sender.transfers.get_mut(&(nonce, to, amount)) {
            pending.age_slots = pending.age_slots.min(age_slots);
            pending.is_local |= is_local;
            return true;
        }
        let limit = if is_local { MAX_PENDING_TRANSFERS } else { MAX_FORWARDED_TRANSFERS };
        let available_balance = sender.find_available_balance(nonce).filter(|&balance| amount <= balance);
        let has_capacity = if available_balance.is_some() {
            self.executable_count < limit || sender.executable_count < RESERVED_TRANSFERS_PER_SENDER
        } else {
            self.pending_ids.len() < limit
        };
        if has_capacity {
            // `mark_executable_transfers` visits only the nonces from `next_account` on.
            let is_executable = available_balance.is_some() && nonce < sender.next_account.nonce;
            let (available_balance, state_slot) = (available_balance.unwrap_or_default(), saved.slot);
            if is_executable {
                let balance = get_remaining_balance(transfer, available_balance);
                if sender.find_available_balance(nonce + 1) < Some(balance) {
                    self.executable_count -= sender.rewind_to_account(Account { balance, nonce: nonce + 1 });
                }
            }
            let pending =
                PendingTransfer { transfer, age_slots, is_local, is_executable, available_balance, state_slot };
            sender.executable_count += usize::from(is_executable);
            sender.transfers.insert((nonce, to, amount), pending);
            self.pending_ids.insert(transfer.get_id());
            self.executable_count += usize::from(is_executable) + sender.mark_executable_transfers();
        }
        has_capacity
    }

    /// Returns the status of transfer `id` for a client that sees the state of `state_slot`, which may precede the pool's.
    pub fn get_status(&self, id: &Digest, state_slot: Slot) -> Option<PoolStatus> {
        if self.pending_ids.contains(id) {
            return Some(PoolStatus::Pending);
        }
        let removed = self.removed.iter().find(|removed| removed.id == *id)?;
        if state_slot < removed.state_slot {
            return Some(PoolStatus::Pending);
        }
        removed.is_replaced.then_some(PoolStatus::Replaced)
    }

    /// Removes the transfers whose nonce `saved` has used, and classifies the others again.
    pub fn update_state(&mut self, saved: &Snapshot) {
        self.latest_state = Some(saved.clone());
        for (&from, sender) in &mut self.senders {
            let account = saved.state.get_account(from).unwrap_or_default();
            sender.transfers.retain(|_, pending| {
                if pending.transfer.nonce >= account.nonce {
                    (pending.is_executable, pending.state_slot) = (false, saved.slot);
                    return true;
                }
                let id = pending.transfer.get_id();
                self.pending_ids.remove(&id);
                record_removal(&mut self.removed, id, pending.state_slot, saved);
                false
            });
            self.executable_count -= std::mem::take(&mut sender.executable_count);
            sender.next_account = account;
            self.executable_count += sender.mark_executable_transfers();
            // This occurs only if a replacement has spent the balance that this sender's executable transfers needed.
            let excess_count = (self.pending_ids.len() - self.executable_count).saturating_sub(MAX_FORWARDED_TRANSFERS);
            let blocked_entries = sender.transfers.iter().rev().filter(|(_, pending)| !pending.is_executable);
            let evicted: Vec<_> =
                blocked_entries.take(excess_count).map(|(&key, pending)| (key, pending.transfer)).collect();
            for (key, transfer) in evicted {
                sender.transfers.remove(&key);
                self.pending_ids.remove(&transfer.get_id());
            }
        }
    }

    /// Ages every transfer by one slot, drops the expired ones, and returns those to forward again with their ages.
    pub fn advance_slot(&mut self) -> Vec<(Transfer, u32)> {
        let mut due_transfers = Vec::new();
        self.senders.retain(|_, sender| {
            sender.transfers.retain(|_, pending| {
                pending.age_slots = pending.age_slots.saturating_add(1);
                if !pending.is_executable && pending.age_slots >= MAX_AGE_SLOTS {
                    self.pending_ids.remove(&pending.transfer.get_id());
                    return false;
                }
                let (min_interval, max_interval) = FORWARD_INTERVAL_RANGE;
                let interval = pending.age_slots.next_power_of_two().clamp(min_interval, max_interval);
                let is_due = pending.is_local && pending.age_slots % interval == 0;
                due_transfers.extend(is_due.then_some((pending.transfer, pending.age_slots)));
                true
            });
            !sender.transfers.is_empty()
        });
        due_transfers
    }
}
