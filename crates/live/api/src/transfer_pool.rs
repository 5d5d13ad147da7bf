//! The API's view of the logged transfers whose nonce is unused. It decides admission and status, and no node reads it.
//!
//! A transfer is *executable* if the sender's saved balance covers it and the pool has an executable transfer for every
//! unused nonce below it. All others are *blocked*. A full pool admits no further transfers, and never drops a logged one, and
//! blocked transfers do not count against executable ones. Several transfers with one nonce can all be executable.

use slotsim_backend::CLIENT_ACCOUNT_COUNT;
use slotsim_types::{Account, Digest, Slot, Snapshot, Transfer};
use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    ops::RangeInclusive,
};

/// A transfer is refused at this many executable transfers or, if it is blocked, at this many in all.
pub const MAX_PENDING_TRANSFERS: usize = 10_000;
/// An executable transfer is also refused at this many in all, because a replacement can block the executable ones.
const MAX_TOTAL_TRANSFERS: usize = 3 * MAX_PENDING_TRANSFERS;
/// Every sender may have this many transfers even in a full pool, so that no sender can exclude another.
const RESERVED_TRANSFERS_PER_SENDER: usize = 16;
/// The most by which the batches of all builders together exceed a limit, because none sees the others' latest ones.
pub const MAX_UNSEEN_TRANSFERS: usize = 10_000;
/// The most pending transfers, with every sender's reserve and the unseen batches.
pub const MAX_POOLED_TRANSFERS: usize =
    MAX_TOTAL_TRANSFERS + CLIENT_ACCOUNT_COUNT as usize * RESERVED_TRANSFERS_PER_SENDER + MAX_UNSEEN_TRANSFERS;
/// Earlier ones are found in the input log.
const MAX_REPLACED_TRANSFERS: usize = 65_536;

/// The status of a transfer that has no receipt.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum PoolStatus {
    Pending,
    /// Another transfer has executed with its nonce.
    Replaced,
}

/// Transfers that may reach the input log before another one, and that the pool does not have yet.
#[derive(Clone, Copy, Default)]
pub struct AssumedCounts {
    pub total_count: usize,
    /// Of the same sender.
    pub sender_count: usize,
}

#[derive(Default)]
pub struct TransferPool {
    senders: BTreeMap<u32, SenderQueue>,
    pending_ids: BTreeSet<Digest>,
    executable_count: usize,
    replaced: ReplacedTransfers,
    /// The slot of the latest state that the pool was updated with.
    state_slot: Slot,
}

/// The nonce, the recipient and the amount.
type TransferKey = (u64, u32, u64);

fn get_nonce_range(nonce: u64) -> RangeInclusive<TransferKey> {
    (nonce, 0, 0)..=(nonce, u32::MAX, u64::MAX)
}

struct SenderQueue {
    transfers: BTreeMap<TransferKey, PendingTransfer>,
    executable_count: usize,
    /// The sender's account after the cheapest executable transfer of each nonce.
    next_account: Account,
}

struct PendingTransfer {
    transfer: Transfer,
    is_executable: bool,
    /// If `is_executable`, the sender's balance after the transfers of the lower nonces.
    available_balance: u64,
    /// The slot of the latest state in which its nonce was unused.
    state_slot: Slot,
}

#[derive(Default)]
struct ReplacedTransfers {
    /// The most recent first.
    ids: VecDeque<Digest>,
    /// The replaced transfers that `ids` lacks had lost their nonces in the state of this slot.
    forgotten_slot: Option<Slot>,
}

/// Records that `saved` has used the nonce of `transfer`, which was unused in the state of `unused_slot`.
fn record_removal(replaced: &mut ReplacedTransfers, transfer: &Transfer, unused_slot: Slot, saved: &Snapshot) {
    let id = transfer.get_id();
    if saved.state.get_execution_slot(&id).is_some() {
        return;
    }
    // Otherwise the transfer may have executed, and its receipt has expired.
    let is_replaced = saved.state.has_receipts_since(unused_slot);
    if is_replaced {
        replaced.ids.push_front(id);
    }
    if !is_replaced || replaced.ids.len() == MAX_REPLACED_TRANSFERS {
        replaced.ids.truncate(MAX_REPLACED_TRANSFERS - 1);
        replaced.forgotten_slot = replaced.forgotten_slot.max(Some(saved.slot));
    }
}

fn get_remaining_balance(transfer: Transfer, balance: u64) -> u64 {
    if transfer.from == transfer.to { balance } else { balance - transfer.amount }
}

impl SenderQueue {
    fn new(account: Account) -> SenderQueue {
        SenderQueue { transfers: BTreeMap::new(), executable_count: 0, next_account: account }
    }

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
    /// Returns whether the limits admit `transfer`. The pool must have been updated with `saved`.
    pub fn has_capacity(&self, transfer: &Transfer, saved: &Snapshot) -> bool {
        self.has_capacity_after(transfer, saved, AssumedCounts::default())
    }

    /// Like [`Self::has_capacity`], if `assumed` further transfers count against each limit.
    pub fn has_capacity_after(&self, transfer: &Transfer, saved: &Snapshot, assumed: AssumedCounts) -> bool {
        let total_count = self.pending_ids.len() + assumed.total_count;
        let empty_queue = SenderQueue::new(saved.state.get_account(transfer.from).unwrap_or_default());
        let sender = self.senders.get(&transfer.from).unwrap_or(&empty_queue);
        if sender.find_available_balance(transfer.nonce) >= Some(transfer.amount) {
            (self.executable_count + assumed.total_count < MAX_PENDING_TRANSFERS && total_count < MAX_TOTAL_TRANSFERS)
                || sender.executable_count + assumed.sender_count < RESERVED_TRANSFERS_PER_SENDER
        } else {
            total_count < MAX_PENDING_TRANSFERS
                || sender.transfers.len() + assumed.sender_count < RESERVED_TRANSFERS_PER_SENDER
        }
    }

    /// Adds a logged `transfer`, whose nonce was unused in the state of `unused_slot`. The pool must have been updated
    /// with `saved`.
    pub fn insert_transfer(&mut self, transfer: Transfer, unused_slot: Slot, saved: &Snapshot) {
        let Transfer { from, to, amount, nonce } = transfer;
        let Some(account) = saved.state.get_account(from).filter(|account| account.nonce <= nonce) else {
            return record_removal(&mut self.replaced, &transfer, unused_slot, saved);
        };
        if !self.pending_ids.insert(transfer.get_id()) {
            return;
        }
        let sender = self.senders.entry(from).or_insert_with(|| SenderQueue::new(account));
        let available_balance = sender.find_available_balance(nonce).filter(|&balance| amount <= balance);
        // `mark_executable_transfers` visits only the nonces from `next_account` on.
        let is_executable = available_balance.is_some() && nonce < sender.next_account.nonce;
        let (available_balance, state_slot) = (available_balance.unwrap_or_default(), saved.slot);
        if is_executable {
            let balance = get_remaining_balance(transfer, available_balance);
            if sender.find_available_balance(nonce + 1) < Some(balance) {
                self.executable_count -= sender.rewind_to_account(Account { balance, nonce: nonce + 1 });
            }
        }
        sender.executable_count += usize::from(is_executable);
        let pending = PendingTransfer { transfer, is_executable, available_balance, state_slot };
        sender.transfers.insert((nonce, to, amount), pending);
        self.executable_count += usize::from(is_executable) + sender.mark_executable_transfers();
    }

    pub fn is_pending(&self, id: &Digest) -> bool {
        self.pending_ids.contains(id)
    }

    pub fn get_status(&self, id: &Digest) -> Option<PoolStatus> {
        if self.is_pending(id) {
            return Some(PoolStatus::Pending);
        }
        self.replaced.ids.contains(id).then_some(PoolStatus::Replaced)
    }

    /// Returns whether [`Self::get_status`] may be `None` for a transfer whose replacement has a receipt in `saved`.
    pub fn has_forgotten_transfers(&self, saved: &Snapshot) -> bool {
        self.replaced.forgotten_slot.is_some_and(|slot| saved.state.has_receipts_since(slot))
    }

    /// Removes the transfers whose nonce `saved` has used, and classifies the others again.
    pub fn update_state(&mut self, saved: &Snapshot) {
        if std::mem::replace(&mut self.state_slot, saved.slot) == saved.slot {
            return;
        }
        self.senders.retain(|&from, sender| {
            let account = saved.state.get_account(from).unwrap_or_default();
            sender.transfers.retain(|_, pending| {
                if pending.transfer.nonce >= account.nonce {
                    (pending.is_executable, pending.state_slot) = (false, saved.slot);
                    return true;
                }
                self.pending_ids.remove(&pending.transfer.get_id());
                record_removal(&mut self.replaced, &pending.transfer, pending.state_slot, saved);
                false
            });
            self.executable_count -= std::mem::take(&mut sender.executable_count);
            sender.next_account = account;
            self.executable_count += sender.mark_executable_transfers();
            !sender.transfers.is_empty()
        });
    }
}

#[cfg(test)]
mod tests;
