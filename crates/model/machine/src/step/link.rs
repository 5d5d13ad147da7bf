//! A message's way through the uplink of its sender and the downlink of its recipient.

use super::Step;
use crate::engine::Engine;
use crate::event::{EventClass, EventKind, fill_input};
use slotsim_link::DropCause;
use slotsim_recording::Measurement;
use slotsim_types::{Input, Message, NodeId, NodeTime, ProtocolTime};

impl<E: Engine> Step<'_, E> {
    /// `take_message` moves `message` out of the handler's outputs.
    #[inline(always)]
    pub(super) fn send_message(
        &mut self,
        to: NodeId,
        message: &mut Message,
        take_message: impl FnOnce(&mut Message) -> Message,
    ) {
        let (config, topology, machine) = (&*self.model.config, &*self.model.topology, &mut *self.machine);
        let (from, send_time, order) = (machine.id, machine.busy_until, machine.draw_order(EventClass::Message));
        if to.as_usize() >= topology.get_node_count() {
            return;
        }
        let input = if to == from {
            self.engine.schedule_event(send_time, order, EventKind::Completion { incarnation: machine.incarnation })
        } else {
            let (wire_size, priority) = (message.get_wire_size(config), message.get_priority(config));
            self.engine.record_sent_message(from, send_time, wire_size);
            let conditions = self.engine.get_calendar().get_network_conditions(send_time);
            let topology = conditions.select_topology(topology);
            if machine.uplink.uses_socket_queue(topology, to, wire_size, priority) {
                let (network, route, message) =
                    ((topology, conditions), (to, wire_size, priority), take_message(message));
                if machine.cold.sockets.push_message(network, &mut machine.uplink, send_time, route, message).is_err() {
                    self.engine.record_dropped_message();
                }
                return self.pop_socket_queues(send_time);
            }
            match machine.uplink.send_message(topology, conditions, send_time, to, wire_size, priority) {
                Ok(time) => {
                    let kind = EventKind::Arrival { wire_size: wire_size as u32, priority };
                    self.engine.schedule_message(to, time, order, kind)
                }
                Err(cause) => return self.record_drop(cause, message),
            }
        };
        fill_input(input, Input::Message { from, received_at: NodeTime::ZERO, message: take_message(message) });
    }

    /// Schedules the arrival of each queued message for which it is final by `time`, and the uplink's next turn.
    #[inline(never)]
    pub(super) fn pop_socket_queues(&mut self, time: ProtocolTime) {
        let limited_topology = self.engine.get_calendar().find_limited_topology(time);
        let (config, topology) = (&*self.model.config, limited_topology.as_deref().unwrap_or(&self.model.topology));
        while let Some((to, message, result)) =
            self.machine.cold.sockets.pop_message(topology, &mut self.machine.uplink, time)
        {
            let (from, order) = (self.machine.id, self.machine.draw_order(EventClass::Message));
            match result {
                Ok(arrival) => {
                    let (wire_size, priority) = (message.get_wire_size(config) as u32, message.get_priority(config));
                    let input =
                        self.engine.schedule_message(to, arrival, order, EventKind::Arrival { wire_size, priority });
                    fill_input(input, Input::Message { from, received_at: NodeTime::ZERO, message });
                }
                Err(cause) => self.record_drop(cause, &message),
            }
        }
        if let Some(wake_time) = self.machine.cold.sockets.take_wake_time() {
            let kind = EventKind::UplinkTurn { incarnation: self.machine.incarnation };
            self.engine.schedule_event(wake_time, self.machine.draw_order(EventClass::Message), kind);
        }
    }

    /// Makes the message of the current event wait for its connection's turn on a fair downlink.
    #[inline(never)]
    pub(super) fn push_fair_queue(&mut self, order: u64, wire_size: u32) {
        let input = self.engine.take_input();
        let Input::Message { from, .. } = input else { unreachable!("only a message arrives") };
        let (queue, route) = (&mut self.machine.cold.fair_queue, (from, self.machine.id));
        let limited_topology = self.engine.get_calendar().find_limited_topology(self.now);
        match queue.push_message(
            limited_topology.as_deref().unwrap_or(&self.model.topology),
            route,
            wire_size as usize,
            (order, input),
        ) {
            Ok(()) => {
                self.engine.record_received_message(wire_size);
                self.pop_fair_queue()
            }
            Err((_, input)) => self.record_downlink_drop(&input),
        }
    }

    /// Schedules the delivery of the next message, if the fair downlink is free.
    #[inline(never)]
    pub(super) fn pop_fair_queue(&mut self) {
        let limited_topology = self.engine.get_calendar().find_limited_topology(self.now);
        let (topology, node) = (limited_topology.as_deref().unwrap_or(&self.model.topology), self.machine.id);
        if let Some((time, (order, input))) = self.machine.cold.fair_queue.pop_message(topology, node, self.now) {
            let kind = EventKind::FairDelivery { incarnation: self.machine.incarnation };
            fill_input(self.engine.schedule_event(time, order, kind), input);
        }
    }

    #[cold]
    pub(super) fn record_downlink_drop(&mut self, input: &Input) {
        if let Input::Message { message, .. } = input {
            self.record_drop(DropCause::QueueFull, message);
        }
    }

    #[cold]
    fn record_drop(&mut self, cause: DropCause, message: &Message) {
        self.engine.record_dropped_message();
        if cause == DropCause::QueueFull {
            let (node, retrieval_slot) = (self.machine.id, message.get_retrieval_slot());
            let time = self.get_record_time();
            self.engine.record_measurement(time, Measurement::QueueDrops { node, retrieval_slot, message_count: 1 });
        }
    }
}
