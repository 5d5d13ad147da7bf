//! Messages that wait for their connection's turn on a fair downlink. Their events stay in the slab meanwhile.

use super::{Partition, record_queue_drop};
use crate::{event::EventKind, queue::EventKey};
use slotsim_types::Input;

impl Partition<'_> {
    /// Handles the arrival of the message of `key`.
    #[inline(never)]
    pub(super) fn push_fair_queue(&mut self, key: EventKey, wire_size: u32) {
        let (machine, event) = (&mut self.machines[key.node_index as usize], self.schedule.get_event(&key));
        let Input::Message { from, message, .. } = &event.input else { unreachable!("only a message arrives") };
        if machine
            .cold
            .fair_queue
            .push_message(&self.setup.topology, (*from, machine.id), wire_size as usize, key)
            .is_ok()
        {
            event.kind = EventKind::FairDelivery;
            self.pop_fair_queue(key.node_index);
        } else {
            record_queue_drop(&mut self.collector, machine.id, key.time, message);
            self.schedule.take_input(&key);
        }
    }

    /// Schedules the delivery of the next message, if the downlink is free.
    #[inline(never)]
    pub(super) fn pop_fair_queue(&mut self, node_index: u32) {
        if let Some((time, key)) = self.machines[node_index as usize].cold.fair_queue.pop_message(self.now) {
            self.schedule.queue.push(EventKey { time, ..key });
        }
    }
}
