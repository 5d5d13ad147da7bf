//! Tells the checker what happened to the store before this start.

use crate::process::Process;
use anyhow::Result;
use slotsim_machine::Incarnation;
use slotsim_results::Measurement;
use slotsim_store::Store;
use slotsim_types::ProtocolTime;

impl Process {
    /// The event log has each finding durably before the file that holds it is changed, so no interruption erases it.
    pub fn record_start(&mut self, time: ProtocolTime, store: &mut Store) -> Result<()> {
        self.incarnation = Incarnation::new(&self.config, time);
        let has_loss = store.get_loss_description().is_some();
        let kept_shard_slot = if has_loss { store.find_kept_shard_slot(self.incarnation.start_slot)? } else { None };
        let lost_shard_slot = store.take_lost_shard_slot();
        let loss = store.get_loss_description();
        let findings = [
            loss.map(|_| Measurement::DiskLost(self.id)),
            kept_shard_slot.map(|slot| Measurement::ShardsKept { node: self.id, slot }),
            lost_shard_slot.map(|slot| Measurement::ShardLost { node: self.id, slot }),
        ];
        if let Some(description) = loss {
            slotsim_console::eprintln!("node {}: the store has lost flushed data: {description}", self.id);
        }
        for measurement in findings.into_iter().flatten() {
            self.log_measurement(time, measurement);
            self.log.request_sync();
        }
        self.log.write_frames()?;
        Ok(store.acknowledge_loss()?)
    }
}
