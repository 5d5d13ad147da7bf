//! Client transfers that no saved block has executed yet.

use slotsim_state::Saveable;
use slotsim_types::{
    Context, MAX_AGE_SLOTS, MAX_PENDING_TRANSFERS, Message, Nanos, SharedTransferPool, Slot, Snapshot, Transfer,
    TransferOrigin,
};
use std::collections::VecDeque;

/// The retransmissions of one slot. It is a quarter of the datagrams that a live node can queue.
const MAX_RETRANSMITTED_MESSAGES: usize = 8192;

/// A transfer stays until the saved state has passed its nonce, so a no-op's transfers are included again.
#[derive(Default, Saveable)]
pub struct Mempool {
    pub pool: SharedTransferPool,
    /// The slot of the latest state that the pool was updated with.
    state_slot: Slot,
    /// The transfers that wait for their retransmission, each with its age in slots.
    due_transfers: VecDeque<(Transfer, u32)>,
    /// The last slot whose deadline the ages include.
    aged_slot: Option<Slot>,
    /// The slot in which the latest pause ended, and the number of deadlines that it skipped.
    last_pause: (Slot, u32),
}

impl Mempool {
    pub fn list_transfers(&self) -> Vec<Transfer> {
        self.pool.lock().list_transfers()
    }

    /// Adds a transfer that another builder has accepted. If the pool refuses it, that builder forwards it again later.
    pub fn add_transfer(
        &mut self,
        context: &Context,
        transfer: Transfer,
        mut age_slots: u32,
        saved: Option<&Snapshot>,
    ) {
        self.apply_skipped_deadlines(context, context.now);
        // The message may have been queued for the whole pause. If it was not, the next retransmission lowers the age.
        let (resume_slot, skipped_count) = self.last_pause;
        if (resume_slot..=resume_slot + 1).contains(&context.get_slot()) {
            // Its sender may have dropped the transfer meanwhile. One that was already older was executable.
            if (MAX_AGE_SLOTS - skipped_count..MAX_AGE_SLOTS).contains(&age_slots) {
                return;
            }
            age_slots = age_slots.saturating_add(skipped_count);
        }
        self.insert_transfer(transfer, TransferOrigin::Builder { age_slots }, saved);
    }

    pub fn submit_transfer(&mut self, context: &mut Context, transfer: Transfer, saved: Option<&Snapshot>) {
        self.apply_skipped_deadlines(context, context.now);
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

    /// A step of the clock is no elapsed time, but a pause in which it happened is.
    pub fn handle_clock_step(&mut self, context: &Context, step: Nanos) {
        self.apply_skipped_deadlines(context, context.now - step);
        self.aged_slot = Some(get_last_deadline_slot(context, context.now));
    }

    /// Ages the transfers by the deadlines that passed during a pause before `time`, except the one whose timer is pending.
    fn apply_skipped_deadlines(&mut self, context: &Context, time: Nanos) {
        let deadline_slot = get_last_deadline_slot(context, time);
        let aged_slot = *self.aged_slot.get_or_insert(deadline_slot);
        let skipped_count = deadline_slot.0.saturating_sub(aged_slot.0 + 1).min(MAX_AGE_SLOTS.into()) as u32;
        if skipped_count > 0 {
            (self.aged_slot, self.last_pause) = (Some(deadline_slot - 1), (context.get_slot(), skipped_count));
            (0..skipped_count).for_each(|_| self.advance_slot());
        }
    }

    fn advance_slot(&mut self) {
        self.due_transfers.iter_mut().for_each(|(_, age_slots)| *age_slots = age_slots.saturating_add(1));
        self.due_transfers.extend(self.pool.lock().advance_slot());
        // The others become due again.
        self.due_transfers.truncate(MAX_PENDING_TRANSFERS);
    }

    /// Drops what is expired, and forwards local transfers again at doubling intervals.
    pub fn handle_deadline(&mut self, context: &mut Context) {
        self.apply_skipped_deadlines(context, context.now);
        self.aged_slot = Some(get_last_deadline_slot(context, context.now));
        self.advance_slot();
        let count = self.due_transfers.len().min(MAX_RETRANSMITTED_MESSAGES / context.config.builder_count as usize);
        self.due_transfers
            .drain(..count)
            .for_each(|(transfer, age_slots)| forward_transfer(context, transfer, age_slots));
    }
}

/// Returns the last slot whose observation deadline has passed at `time`.
fn get_last_deadline_slot(context: &Context, time: Nanos) -> Slot {
    context.config.get_slot_at(time - context.config.get_observation_deadline(Slot::GENESIS))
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
    fn blocked_transfers_age_during_a_pause_but_not_by_a_clock_step() {
        for (step_slots, expected) in [(0, [2000, 2000, 2600]), (100, [2100, 2100, 2600]), (400, [2400, 2400, 2600])] {
            let config = Arc::new(Config::new_uniform(4, 2));
            let backend = slotsim_backend::RealBackend::from_seed(config.clone()).unwrap();
            let saved = Snapshot { slot: Slot(1), state: backend.create_genesis_state() };
            let transfers = [0, 1, 2].map(|from| Transfer { from, to: 5000, amount: 1, nonce: 1 });
            let (mut mempool, outputs) = (Mempool::default(), &mut Vec::new());
            let context = &mut Context { now: 0, node: NodeId(4), config: &config, backend: &backend, outputs };
            mempool.submit_transfer(context, transfers[0], Some(&saved));
            mempool.add_transfer(context, transfers[1], 0, Some(&saved));
            let mut expiry_slots = [0; 3];
            for slot in (1..=200).chain(601..3000) {
                context.now = config.get_observation_deadline(Slot(slot));
                if slot == 601 {
                    if step_slots > 0 {
                        mempool.handle_clock_step(context, step_slots * config.timing.slot_duration);
                    }
                    // A new submission and a retransmission of slot 200 precede the overdue deadline.
                    mempool.submit_transfer(context, transfers[2], Some(&saved));
                    mempool.add_transfer(context, transfers[1], 200, Some(&saved));
                }
                mempool.list_transfers().iter().for_each(|transfer| expiry_slots[transfer.from as usize] = slot);
                mempool.handle_deadline(context);
            }
            assert_eq!(expiry_slots, expected, "step_slots: {step_slots}");
        }
    }

    #[test]
    fn retransmission_that_may_have_expired_during_a_pause_is_ignored() {
        for (age_slots, expected_count) in [(1599, 2), (1600, 1), (1999, 1), (2048, 2)] {
            for nonces in [[0, 1], [1, 0]] {
                let config = Arc::new(Config::new_uniform(4, 2));
                let backend = slotsim_backend::RealBackend::from_seed(config.clone()).unwrap();
                let saved = Snapshot { slot: Slot(1), state: backend.create_genesis_state() };
                let (mut mempool, outputs) = (Mempool::default(), &mut Vec::new());
                let now = config.get_observation_deadline(Slot(200));
                let context = &mut Context { now, node: NodeId(4), config: &config, backend: &backend, outputs };
                mempool.handle_deadline(context);
                context.now = config.get_observation_deadline(Slot(601));
                for nonce in nonces {
                    let transfer = Transfer { from: 0, to: 5000, amount: 1, nonce };
                    mempool.add_transfer(context, transfer, if nonce == 0 { 0 } else { age_slots }, Some(&saved));
                }
                assert_eq!(mempool.list_transfers().len(), expected_count, "age_slots: {age_slots}");
            }
        }
    }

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
