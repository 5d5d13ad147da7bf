//! The transfers of the input log that no saved block has executed yet.

use slotsim_state::Saveable;
use slotsim_types::{Slot, Snapshot, Transfer};
use std::collections::BTreeSet;

/// A transfer stays until the saved state has passed its nonce, so a no-op's transfers are included again. The APIs that
/// admit transfers bound their number.
#[derive(Default, Saveable)]
pub struct Mempool {
    /// The sender, the nonce, the recipient and the amount.
    transfers: BTreeSet<(u32, u64, u32, u64)>,
    /// The slot of the latest state that `transfers` was updated with.
    state_slot: Slot,
}

fn is_nonce_unused(saved: &Snapshot, from: u32, nonce: u64) -> bool {
    saved.state.get_account(from).is_some_and(|account| account.nonce <= nonce)
}

impl Mempool {
    pub fn list_transfers(&self) -> Vec<Transfer> {
        self.transfers.iter().map(|&(from, nonce, to, amount)| Transfer { from, to, amount, nonce }).collect()
    }

    pub fn add_transfers(&mut self, transfers: &[Transfer], saved: Option<&Snapshot>) {
        for &Transfer { from, to, amount, nonce } in transfers {
            if saved.is_none_or(|saved| is_nonce_unused(saved, from, nonce)) {
                self.transfers.insert((from, nonce, to, amount));
            }
        }
    }

    /// Drops the transfers whose nonce `saved` has used.
    pub fn update_state(&mut self, saved: Option<&Snapshot>) {
        if let Some(saved) = saved.filter(|saved| saved.slot != self.state_slot) {
            self.state_slot = saved.slot;
            self.transfers.retain(|&(from, nonce, ..)| is_nonce_unused(saved, from, nonce));
        }
    }
}
