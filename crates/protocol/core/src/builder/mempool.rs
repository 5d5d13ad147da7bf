//! Client transfers that no saved block has executed yet.

use slotsim_types::{Context, Message, SharedTransferPool, Slot, Snapshot, Transfer, TransferOrigin};

/// A transfer stays until the saved state has passed its nonce, so a no-op's transfers are included again.
#[derive(Default)]
pub struct Mempool {
    pub pool: SharedTransferPool,
    /// The slot of the latest state that the pool was updated with.
    state_slot: Slot,
}

impl Mempool {
    pub fn list_transfers(&self) -> Vec<Transfer> {
        self.pool.lock().list_transfers()
    }

    /// Adds a transfer that another builder has accepted. If the pool refuses it, that builder forwards it again later.
    pub fn add_transfer(&mut self, transfer: Transfer, saved: Option<&Snapshot>) {
        self.insert_transfer(transfer, TransferOrigin::Builder, saved);
    }

    pub fn submit_transfer(&mut self, context: &mut Context, transfer: Transfer, saved: Option<&Snapshot>) {
        if self.insert_transfer(transfer, TransferOrigin::Client, saved) {
            forward_transfer(context, transfer);
        }
    }

    fn insert_transfer(&mut self, transfer: Transfer, origin: TransferOrigin, saved: Option<&Snapshot>) -> bool {
        saved.is_some_and(|saved| self.pool.lock().insert_transfer(transfer, origin, saved))
    }

    /// Drops what `saved` has executed.
    pub fn update_state(&mut self, saved: Option<&Snapshot>) {
        if let Some(saved) = saved.filter(|saved| saved.slot != self.state_slot) {
            self.state_slot = saved.slot;
            self.pool.lock().update_state(saved);
        }
    }

    /// Drops what is expired, and forwards local transfers again at doubling intervals.
    pub fn handle_deadline(&mut self, context: &mut Context) {
        let due_transfers = self.pool.lock().advance_slot();
        due_transfers.into_iter().for_each(|transfer| forward_transfer(context, transfer));
    }
}

fn forward_transfer(context: &mut Context, transfer: Transfer) {
    let node = context.node;
    for builder in context.config.iter_builders().filter(|&builder| builder != node) {
        context.send(builder, Message::Transfer(transfer));
    }
}
