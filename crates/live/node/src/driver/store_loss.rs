//! Tells the checker what happened to the store before this start.

use super::Driver;
use crate::{LogEntry, LogItem};
use anyhow::Result;
use slotsim_results::Measurement;
use slotsim_types::Nanos;

impl Driver<'_> {
    /// The event log has each finding durably before the file that holds it is changed, so no interruption erases it.
    pub(super) fn log_store_loss(&mut self, time: Nanos) -> Result<()> {
        let has_loss = self.store.get_loss_description().is_some();
        let kept_shard_slot = if has_loss { self.store.find_kept_shard_slot(self.start_slot)? } else { None };
        let lost_shard_slot = self.store.take_lost_shard_slot();
        let (process, loss) = (&mut *self.process, self.store.get_loss_description());
        let findings = [
            loss.map(|_| Measurement::DiskLost(process.id)),
            kept_shard_slot.map(|slot| Measurement::ShardsKept { node: process.id, slot }),
            lost_shard_slot.map(|slot| Measurement::ShardLost { node: process.id, slot }),
        ];
        if let Some(description) = loss {
            slotsim_console::eprintln!("node {}: the store has lost flushed data: {description}", process.id);
        }
        for measurement in findings.into_iter().flatten() {
            process.log.append_entry(&LogEntry { time, item: LogItem::Measurement(measurement) });
            process.log.request_sync();
        }
        process.log.write_frames()?;
        Ok(self.store.acknowledge_loss()?)
    }
}
