//! The path of a message from its arrival at a node's downlink to the node's handler.

use super::Partition;
use crate::event::{EventKind, PendingEvent};
use slotsim_results::Measurement;

impl Partition<'_> {
    /// Returns whether the message of `event` leaves the downlink at once.
    #[inline(always)]
    pub(super) fn handle_arrival(&mut self, event: PendingEvent) -> bool {
        let machine = &mut self.machines[event.node_index as usize];
        let topology = self.setup.get_topology(&mut self.network_conditions, event.time);
        if machine.process.is_none() {
            self.schedule.discard_message(event.value_index);
            return false;
        } else if topology.has_fair_downlinks() {
            self.push_fair_queue(event);
            return false;
        }
        let attributes = self.schedule.get_attributes(event.value_index);
        match machine.downlink.receive_message(topology, event.time, attributes.wire_size as usize, attributes.priority)
        {
            Some(time) if time == event.time => return true,
            Some(time) => self.schedule.queue.push_own(PendingEvent { time, kind: EventKind::Delivery, ..event }),
            None => self.drop_queued_message(event.node_index, event.value_index),
        }
        false
    }

    #[inline(always)]
    pub(super) fn deliver_message(&mut self, event: PendingEvent) {
        let received_at = event.time.to_node_time(self.machines[event.node_index as usize].clock_offset);
        self.deliver_input(
            event.node_index,
            #[inline(always)]
            |schedule| schedule.take_message(event.value_index, event.get_sender(), received_at),
        );
    }

    /// Discards a message because a queue of the node's link is full.
    #[cold]
    pub(super) fn drop_queued_message(&mut self, node_index: u32, message_index: u32) {
        let retrieval_slot = self.schedule.get_message(message_index).get_retrieval_slot();
        self.schedule.discard_message(message_index);
        let node = self.machines[node_index as usize].id;
        self.collector.record_measurement(self.now, Measurement::QueueDrops { node, retrieval_slot, message_count: 1 });
    }

    /// Makes the message of `event` wait for its connection's turn on a fair downlink.
    #[inline(never)]
    fn push_fair_queue(&mut self, event: PendingEvent) {
        let machine = &mut self.machines[event.node_index as usize];
        let wire_size = self.schedule.get_attributes(event.value_index).wire_size as usize;
        match machine.cold.fair_queue.push_message(
            self.setup.get_topology(&mut self.network_conditions, event.time),
            (event.get_sender(), machine.id),
            wire_size,
            event,
        ) {
            Ok(_) => self.pop_fair_queue(event.node_index),
            Err(_) => self.drop_queued_message(event.node_index, event.value_index),
        }
    }

    /// Schedules the delivery of the next message, if the downlink is free.
    #[inline(never)]
    pub(super) fn pop_fair_queue(&mut self, node_index: u32) {
        if let Some((time, event)) = self.machines[node_index as usize].cold.fair_queue.pop_message(self.now) {
            self.schedule.queue.push_own(PendingEvent { time, kind: EventKind::FairDelivery, ..event });
        }
    }
}
