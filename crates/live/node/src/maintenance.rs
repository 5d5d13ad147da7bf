//! The work of once a slot, after its observation deadline, on either clock.

use crate::process::Process;
use crate::{NodeError, sys};
use slotsim_results::Measurement;
use slotsim_store::{Damage, Store};
use slotsim_types::{Node, PayloadId, ProtocolTime};

/// A rebuild needs several times a validator's usual memory, so validators take turns to release what they have freed.
/// Otherwise a run's memory grows until every validator has rebuilt a payload (`journal/decisions/multi-host.md`). Repair
/// involves too many of them for that, so a regenerator also does so at its next deadline.
const TRIM_INTERVAL_SLOTS: u64 = 64;

impl Process {
    /// Releases memory, and returns the payloads whose shards the store has found damaged.
    pub fn run_maintenance(&mut self, time: ProtocolTime, store: &mut Store) -> Result<Vec<PayloadId>, NodeError> {
        let is_trim_due = (self.config.get_slot_at(time).0 + u64::from(self.id.0)).is_multiple_of(TRIM_INTERVAL_SLOTS);
        // The run's own probe would otherwise fill the download cache of every node.
        self.has_rebuilt |= self.api.take_rebuild_flag() | self.api.evict_unused_payloads();
        if self.config.is_validator(self.id) && (std::mem::take(&mut self.has_rebuilt) || is_trim_due) {
            sys::release_freed_memory();
        }
        let damages = store.take_damage()?;
        if let Some(slot) = store.take_lost_shard_slot() {
            self.log_measurement(time, Measurement::ShardLost { node: self.id, slot });
        }
        let get_payload = |damage| match damage {
            Damage::Shard(payload) => Ok(payload),
            Damage::Chain(slot) => Err(NodeError::CorruptChain(slot)),
        };
        damages.into_iter().map(get_payload).collect()
    }

    /// A checker that is far behind cannot find the shards on the disk, because they have expired by then.
    pub fn log_complete_custody(&mut self, time: ProtocolTime, node: &dyn Node, store: &Store) {
        let config = &self.config;
        if config.custody_retention_slots.is_some() && config.is_validator(self.id) && store.is_custody_verified() {
            let status = node.get_status();
            if status.is_ready || status.missing_shard_count == 0 {
                self.log_measurement(
                    time,
                    Measurement::CustodyComplete { node: self.id, saved_slot: status.saved_slot },
                );
            }
        }
    }
}
