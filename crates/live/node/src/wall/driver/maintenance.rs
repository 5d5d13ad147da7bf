//! The work of once a slot, after its observation deadline.

use super::{Driver, TimedInput};
use crate::NodeError;
use slotsim_types::Input;
use std::mem;

impl Driver<'_> {
    /// Only logs late traffic unless a deadline was handled since the previous call.
    pub fn run_maintenance(&mut self) -> Result<(), NodeError> {
        if !mem::take(&mut self.has_handled_deadline) {
            self.log_late_traffic();
            return Ok(());
        }
        self.maintenance_slot = self.process.config.get_slot_at(self.now);
        for measurement in self.network.take_traffic().chain(self.host_delays.take_measurements()) {
            self.log_measurement(measurement);
        }
        // They bypass the queue, in which a deadline could precede them and replace the stored snapshot.
        for payload in self.process.run_maintenance(self.get_time(), &mut self.store)? {
            self.handle_input(self.now, TimedInput { input: Input::ShardLost(payload), host_delay: 0 })?;
        }
        self.process.log_complete_custody(self.get_time(), &*self.node, &self.store);
        Ok(())
    }

    /// What the node sends after a slot's deadline would otherwise count toward the next slot.
    fn log_late_traffic(&mut self) {
        if self.network.has_sent_counts() && self.process.config.get_slot_at(self.now) == self.maintenance_slot {
            let measurement = self.network.take_sent_counts();
            self.log_measurement(measurement);
        }
    }
}
