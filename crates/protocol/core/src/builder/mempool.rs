//! Client transfers that no saved block has executed yet.

use slotsim_types::{Context, Message, Snapshot, Transfer};

/// Beyond this many pending transfers, new ones are dropped.
const MAX_PENDING_TRANSFERS: usize = 10_000;
/// A transfer that cannot execute, because of its nonce or its amount, is dropped after this many slots.
const MAX_AGE_SLOTS: u32 = 2_000;

struct PendingTransfer {
    transfer: Transfer,
    age_slots: u32,
    /// Whether a client submitted it to this builder, which then forwards it.
    is_local: bool,
}

/// A transfer stays until the saved state has passed its nonce, so a no-op's transfers are included again.
#[derive(Default)]
pub struct Mempool {
    /// In the order of sender and nonce.
    pending: Vec<PendingTransfer>,
}

impl Mempool {
    pub fn list_transfers(&self) -> Vec<Transfer> {
        self.pending.iter().map(|pending| pending.transfer).collect()
    }

    pub fn add_transfer(&mut self, transfer: Transfer) {
        self.insert_transfer(transfer, false);
    }

    pub fn submit_transfer(&mut self, context: &mut Context, transfer: Transfer) {
        self.insert_transfer(transfer, true);
        forward_transfer(context, transfer);
    }

    fn insert_transfer(&mut self, transfer: Transfer, is_local: bool) {
        let get_key = |transfer: &Transfer| (transfer.from, transfer.nonce, transfer.to, transfer.amount);
        if let Err(index) = self.pending.binary_search_by_key(&get_key(&transfer), |pending| get_key(&pending.transfer))
            && self.pending.len() < MAX_PENDING_TRANSFERS
        {
            self.pending.insert(index, PendingTransfer { transfer, age_slots: 0, is_local });
        }
    }

    /// Drops what is executed or expired, and forwards local transfers again at doubling intervals.
    pub fn handle_deadline(&mut self, context: &mut Context, saved: Option<&Snapshot>) {
        self.pending.retain_mut(|PendingTransfer { transfer, age_slots, is_local }| {
            *age_slots += 1;
            let sender = saved.and_then(|saved| saved.state.get_account(transfer.from));
            let is_pending = sender.is_some_and(|sender| sender.nonce <= transfer.nonce) && *age_slots < MAX_AGE_SLOTS;
            if is_pending && *is_local && *age_slots >= 4 && age_slots.is_power_of_two() {
                forward_transfer(context, *transfer);
            }
            is_pending
        });
    }
}

fn forward_transfer(context: &mut Context, transfer: Transfer) {
    let node = context.node;
    for builder in context.config.iter_builders().filter(|&builder| builder != node) {
        context.send(builder, Message::Transfer(transfer));
    }
}
