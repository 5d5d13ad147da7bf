//! Client transfers that no saved block has executed yet.

use slotsim_types::{
    Context, MAX_PENDING_TRANSFERS, Message, SharedTransferPool, Slot, Snapshot, Transfer, TransferOrigin,
};
use std::collections::VecDeque;

/// The retransmissions of one slot. It is a quarter of the datagrams that a live node can queue.
const MAX_RETRANSMITTED_MESSAGES: usize = 8192;

/// A transfer stays until the saved state has passed its nonce, so a no-op's transfers are included again.
#[derive(Default)]
pub struct Mempool {
    pub pool: SharedTransferPool,
    /// The slot of the latest state that the pool was updated with.
    state_slot: Slot,
    /// The transfers that wait for their retransmission, each with its age in slots.
    due_transfers: VecDeque<(Transfer, u32)>,
}

impl Mempool {
    pub fn list_transfers(&self) -> Vec<Transfer> {
        self.pool.lock().list_transfers()
    }

    /// Adds a transfer that another builder has accepted. If the pool refuses it, that builder forwards it again later.
    pub fn add_transfer(&mut self, transfer: Transfer, age_slots: u32, saved: Option<&Snapshot>) {
        self.insert_transfer(transfer, TransferOrigin::Builder { age_slots }, saved);
    }

    pub fn submit_transfer(&mut self, context: &mut Context, transfer: Transfer, saved: Option<&Snapshot>) {
        if self.insert_transfer(transfer, TransferOrigin::Client, saved) {
            forward_transfer(context, transfer, 0);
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
        self.due_transfers.iter_mut().for_each(|(_, age_slots)| *age_slots = age_slots.saturating_add(1));
        self.due_transfers.extend(self.pool.lock().advance_slot());
        // The others become due again.
        self.due_transfers.truncate(MAX_PENDING_TRANSFERS);
        let count = self.due_transfers.len().min(MAX_RETRANSMITTED_MESSAGES / context.config.builder_count as usize);
        self.due_transfers
            .drain(..count)
            .for_each(|(transfer, age_slots)| forward_transfer(context, transfer, age_slots));
    }
}

fn forward_transfer(context: &mut Context, transfer: Transfer, age_slots: u32) {
    let node = context.node;
    for builder in context.config.iter_builders().filter(|&builder| builder != node) {
        context.send(builder, Message::Transfer { transfer, age_slots });
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use slotsim_types::{Backend, Config, NodeId};
    use std::sync::Arc;

    #[test]
    fn retransmissions_beyond_the_limit_of_a_slot_follow_in_the_next_ones() {
        let config = Arc::new(Config::new_uniform(4, 16));
        let backend = slotsim_backend::RealBackend::from_seed(config.clone()).unwrap();
        let (mut mempool, saved) =
            (Mempool::default(), Snapshot { slot: Slot(1), state: backend.create_genesis_state() });
        for from in 0..1000 {
            let transfer = Transfer { from, to: 5000, amount: 1, nonce: 0 };
            assert!(mempool.insert_transfer(transfer, TransferOrigin::Client, Some(&saved)));
        }
        let message_counts = [(); 6].map(|()| {
            let outputs = &mut Vec::new();
            mempool.handle_deadline(&mut Context {
                now: 0,
                node: NodeId(4),
                config: &config,
                backend: &backend,
                outputs,
            });
            outputs.len()
        });
        assert_eq!(message_counts, [0, 0, 0, 15 * 512, 15 * 488, 0]);
    }
}
