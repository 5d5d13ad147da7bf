//! The connections that share a node's uplink, under CUBIC and BBR.

use super::{Partition, record_queue_drop};
use crate::event::{EventClass, EventKind, fill_input};
use slotsim_link::DropCause;
use slotsim_types::{Input, Nanos};

impl Partition<'_> {
    /// Schedules the arrival of each message whose last flight is ready by `time`, and the uplink's next turn.
    #[inline(never)]
    pub(super) fn pop_socket_queues(&mut self, node_index: u32, time: Nanos) {
        let (config, topology) = (&*self.setup.config, &*self.setup.topology);
        loop {
            let machine = &mut self.machines[node_index as usize];
            let Some((to, message, result)) = machine.cold.sockets.pop_message(topology, &mut machine.uplink, time)
            else {
                if let Some(wake_time) = machine.cold.sockets.take_wake_time() {
                    self.schedule.push(
                        wake_time,
                        machine.draw_order(EventClass::Message),
                        node_index,
                        EventKind::UplinkTurn,
                    );
                }
                return;
            };
            let (from, order) = (machine.id, machine.draw_order(EventClass::Message));
            match result {
                Ok(arrival) => {
                    let (wire_size, priority) = (message.get_wire_size(config) as u32, message.get_priority(config));
                    let input = self.schedule_message(to, arrival, order, EventKind::Arrival { wire_size, priority });
                    fill_input(input, Input::Message { from, received_at: 0, message });
                }
                Err(DropCause::QueueFull) => record_queue_drop(&mut self.collector, from, self.now, &message),
                Err(DropCause::Fault) => {}
            }
        }
    }
}
