//! Passes a handler's messages to the router.

use super::Partition;
use crate::schedule::{NO_MESSAGE, is_copy};
use slotsim_scenario::FaultSchedule;
use slotsim_types::{NodeId, Output};

impl Partition<'_> {
    /// Sends message `message_index` to `to`, and then the copies of it at the start of `outputs`. Returns the rest.
    #[inline(always)]
    pub(super) fn send_copies<'o>(
        &mut self,
        node_index: u32,
        to: NodeId,
        message_index: u32,
        outputs: &'o mut [Output],
    ) -> &'o mut [Output] {
        let original = self.schedule.get_message(message_index);
        self.recipients.clear();
        self.recipients.push(to);
        for output in &mut *outputs {
            match output {
                Output::Send { to, message } if is_copy(message, original) => {
                    self.recipients.push(*to);
                    *message = NO_MESSAGE;
                }
                _ => break,
            }
        }
        let copy_count = self.recipients.len() - 1;
        self.schedule.add_message_users(message_index, copy_count as u32);
        let (setup, machine) = (self.setup, &mut self.machines[node_index as usize]);
        let conditions =
            self.network_conditions.get_value(&setup.faults, machine.busy_until, FaultSchedule::get_network_conditions);
        self.router.send_copies(
            &mut self.schedule,
            conditions.select_topology(&setup.topology),
            conditions,
            machine,
            &self.recipients,
            message_index,
        );
        self.record_uplink_drops(node_index);
        &mut outputs[copy_count..]
    }

    pub(super) fn handle_uplink_turn(&mut self, node_index: u32) {
        let machine = &mut self.machines[node_index as usize];
        let topology = self.setup.get_topology(&mut self.network_conditions, self.now);
        self.router.pop_socket_queues(&mut self.schedule, topology, machine, self.now);
        self.record_uplink_drops(node_index);
    }

    #[inline(always)]
    fn record_uplink_drops(&mut self, node_index: u32) {
        while let Some(message_index) = self.router.dropped_message_indices.pop() {
            self.drop_queued_message(node_index, message_index);
        }
    }
}
