//! The work of once a slot, after its observation deadline.

use super::{Driver, TimedInput};
use crate::{NodeError, sys};
use slotsim_results::Measurement;
use slotsim_store::Damage;
use slotsim_types::Input;
use std::mem;

/// A rebuild needs several times a validator's usual memory, so validators take turns to release what they have freed.
/// Otherwise a run's memory grows until every validator has rebuilt a payload (`journal/decisions/multi-host.md`). Repair
/// involves too many of them for that, so a rebuilder also does so at its next deadline.
const TRIM_INTERVAL_SLOTS: u64 = 64;

impl Driver<'_> {
    /// Only logs late traffic unless a deadline was handled since the previous call.
    pub fn run_maintenance(&mut self) -> Result<(), NodeError> {
        if !mem::take(&mut self.has_handled_deadline) {
            self.log_late_traffic();
            return Ok(());
        }
        let (config, id, now) = (&self.process.config, self.process.id, self.now);
        self.maintenance_slot = config.get_slot_at(now);
        let is_trim_due = (self.maintenance_slot.0 + u64::from(id.0)).is_multiple_of(TRIM_INTERVAL_SLOTS);
        if config.is_validator(id) && (mem::take(&mut self.has_rebuilt) || is_trim_due) {
            sys::release_freed_memory();
        }
        for measurement in self.process.network.take_traffic().chain(self.host_delays.take_measurements()) {
            self.log_measurement(measurement);
        }
        let damages = self.store.take_damage().map_err(|error| NodeError::Disk(error.into()))?;
        if let Some(slot) = self.store.take_lost_shard_slot() {
            self.log_measurement(Measurement::ShardLost { node: id, slot });
        }
        for damage in damages {
            match damage {
                // It bypasses the queue, in which a deadline could precede it and replace the stored snapshot.
                Damage::Shard(payload) => {
                    self.handle_input(now, TimedInput { input: Input::ShardLost(payload), host_delay: 0 })?
                }
                Damage::Chain(slot) => return Err(NodeError::CorruptChain(slot)),
            }
        }
        self.log_complete_custody();
        Ok(())
    }

    /// What the node sends after a slot's deadline would otherwise count toward the next slot.
    fn log_late_traffic(&mut self) {
        let process = &mut *self.process;
        if process.network.has_sent_counts() && process.config.get_slot_at(self.now) == self.maintenance_slot {
            let measurement = process.network.take_sent_counts();
            self.log_measurement(measurement);
        }
    }

    /// A checker that is far behind cannot find the shards on the disk, because they have expired by then.
    fn log_complete_custody(&mut self) {
        let (config, node) = (&self.process.config, self.process.id);
        if config.custody_retention_slots.is_some() && config.is_validator(node) && self.store.is_custody_verified() {
            let status = self.node.get_status();
            if status.is_ready || status.missing_shard_count == 0 {
                self.log_measurement(Measurement::CustodyComplete { node, saved_slot: status.saved_slot });
            }
        }
    }
}
