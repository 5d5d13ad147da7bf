//! The path of a message from its sender's uplink to the queue of the recipient's partition.

use crate::{
    event::{EventClass, EventKind, PendingEvent},
    machine::Machine,
    outbox::Outbox,
    placement::{Location, Placement},
    schedule::{MessageAttributes, Schedule},
    window::{BucketNumber, NO_BUCKET, Windows},
};
use slotsim_link::{DropCause, NetworkConditions, Topology};
use slotsim_types::{NodeId, ProtocolTime};

pub struct Router<'a> {
    partition_index: u32,
    locations: &'a [Location],
    windows: &'a [Vec<Windows>],
    /// Indexed by partition.
    pub outboxes: Vec<Outbox>,
    /// The first bucket of the events that have been put in `outboxes` since this was reset.
    pub first_outbox_bucket: BucketNumber,
    /// The messages that a full uplink has dropped. The caller records and discards them.
    pub dropped_message_indices: Vec<u32>,
}

impl<'a> Router<'a> {
    pub fn new(placement: &'a Placement, partition_index: u32) -> Router<'a> {
        Router {
            partition_index,
            locations: &placement.locations,
            windows: &placement.windows,
            outboxes: placement.partitions.iter().map(|_| Outbox::default()).collect(),
            first_outbox_bucket: NO_BUCKET,
            dropped_message_indices: Vec::new(),
        }
    }

    /// Sends a message, which has a user for each of `recipients`, when `sender` has finished its work so far.
    ///
    /// The references are separate parameters, so that the compiler knows that they do not alias, and computes what
    /// does not depend on the recipient only once.
    #[inline(never)]
    pub fn send_copies(
        &mut self,
        schedule: &mut Schedule,
        topology: &Topology,
        conditions: &NetworkConditions,
        sender: &mut Machine,
        recipients: &[NodeId],
        message_index: u32,
    ) {
        let MessageAttributes { wire_size, priority, .. } = schedule.get_attributes(message_index);
        let (from, time, wire_size) = (sender.id, sender.busy_until, wire_size as usize);
        for &to in recipients {
            let order = sender.draw_order(EventClass::Message);
            let Some(&location) = self.locations.get(to.as_usize()) else {
                schedule.discard_message(message_index);
                continue;
            };
            if to == from {
                let event = create_arrival(schedule, (from, location), message_index, time, order);
                schedule.queue.push_own(PendingEvent { kind: EventKind::Delivery, ..event });
                continue;
            }
            sender.sent_byte_count += wire_size as u64;
            sender.sent_message_count += 1;
            if topology.uses_socket_queue(from, to, wire_size, priority) {
                let (network, route) = ((topology, conditions), (to, wire_size, priority));
                if sender.cold.sockets.push_message(network, &mut sender.uplink, time, route, message_index).is_err() {
                    schedule.discard_message(message_index);
                }
                self.pop_socket_queues(schedule, topology, sender, time);
            } else {
                let result = sender.uplink.send_message(topology, conditions, time, to, wire_size, priority);
                self.apply_result(schedule, (from, location), message_index, result, order);
            }
        }
    }

    /// Under CUBIC and BBR, schedules the arrival of each message whose last flight is ready by `time`, and the uplink's
    /// next turn.
    #[inline(never)]
    pub fn pop_socket_queues(
        &mut self,
        schedule: &mut Schedule,
        topology: &Topology,
        sender: &mut Machine,
        time: ProtocolTime,
    ) {
        while let Some((to, message_index, result)) =
            sender.cold.sockets.pop_message(topology, &mut sender.uplink, time)
        {
            let order = sender.draw_order(EventClass::Message);
            self.apply_result(schedule, (sender.id, self.locations[to.as_usize()]), message_index, result, order);
        }
        if let Some(wake_time) = sender.cold.sockets.take_wake_time() {
            let (order, location) = (sender.draw_order(EventClass::Message), self.locations[sender.id.as_usize()]);
            schedule.queue.push_own(PendingEvent::new(
                wake_time,
                order,
                location.get_node_index(),
                EventKind::UplinkTurn,
            ));
        }
    }

    /// Schedules or drops a message according to its `result` on the uplink.
    #[inline(always)]
    fn apply_result(
        &mut self,
        schedule: &mut Schedule,
        (from, to): (NodeId, Location),
        message_index: u32,
        result: Result<ProtocolTime, DropCause>,
        order: u64,
    ) {
        match result {
            Ok(time) => {
                let event = create_arrival(schedule, (from, to), message_index, time, order);
                if to.get_partition() == self.partition_index {
                    schedule.queue.push(event);
                } else {
                    self.push_outbox(schedule, to.get_partition() as usize, event);
                }
            }
            Err(DropCause::QueueFull) => self.dropped_message_indices.push(message_index),
            Err(DropCause::Fault) => schedule.discard_message(message_index),
        }
    }

    #[inline(always)]
    fn push_outbox(&mut self, schedule: &mut Schedule, partition_index: usize, event: PendingEvent) {
        let windows = self.windows[partition_index][event.node_index as usize];
        let number = schedule.queue.find_bucket_number(windows, event.time).unwrap_or(NO_BUCKET);
        self.first_outbox_bucket = self.first_outbox_bucket.min(number);
        self.outboxes[partition_index].push(event, schedule.get_message(event.value_index));
        schedule.discard_message(event.value_index);
    }
}

#[inline(always)]
fn create_arrival(
    schedule: &Schedule,
    (from, to): (NodeId, Location),
    message_index: u32,
    time: ProtocolTime,
    order: u64,
) -> PendingEvent {
    PendingEvent {
        value_index: message_index,
        origin: from.0,
        state_parts: schedule.get_attributes(message_index).state_parts,
        ..PendingEvent::new(time, order, to.get_node_index(), EventKind::Arrival)
    }
}
