//! Logs which shards a validator's disk gains and discards, and which it has at a restart. The checker's ledger follows these entries.

use super::Step;
use crate::engine::Engine;
use slotsim_recording::Measurement;
use slotsim_types::{NodeId, PayloadId, ProtocolTime, Slot, StoredState, Write};
use smallvec::SmallVec;

/// What the writes of one sync do to the shards.
#[derive(Default)]
pub(super) struct ShardChanges(SmallVec<[Measurement; 1]>);

impl ShardChanges {
    #[inline]
    pub fn add_write(&mut self, node: NodeId, write: &Write) {
        match *write {
            Write::Shard(ref shard) => self.0.push(Measurement::ShardWritten { node, payload: shard.payload }),
            Write::Discard(payload) => self.0.push(Measurement::ShardDiscarded { node, payload }),
            _ => {}
        }
    }
}

impl<E: Engine> Step<'_, E> {
    #[inline]
    pub(super) fn complete_flush(&mut self) -> Result<(), E::Error> {
        let (node, disk, mut changes) = (self.machine.id, &mut *self.machine.disk, ShardChanges::default());
        let writes = disk.journal.complete_flush().inspect(|write| changes.add_write(node, write));
        self.engine.sync_writes(&mut disk.contents, writes)?;
        if !changes.0.is_empty() {
            let time = self.get_write_time();
            self.record_shard_changes(time, changes);
        }
        Ok(())
    }

    #[inline]
    pub(super) fn record_shard_changes(&mut self, time: ProtocolTime, changes: ShardChanges) {
        changes.0.into_iter().for_each(|change| self.engine.record_measurement(time, change));
    }

    pub(super) fn record_written_shards(&mut self, payloads: impl Iterator<Item = PayloadId>) {
        let (node, time) = (self.machine.id, self.get_write_time());
        payloads.for_each(|payload| self.engine.record_measurement(time, Measurement::ShardWritten { node, payload }));
    }

    pub(super) fn record_restored_custody(&mut self, state: &StoredState) {
        let (node, time) = (self.machine.id, self.get_write_time());
        if !self.model.config.is_validator(node) {
            return;
        }
        let tip_slot = state.working_set.get_tip().map_or(Slot::GENESIS, |tip| tip.slot);
        self.engine.record_measurement(time, Measurement::CustodyRestored { node, tip_slot });
        for payloads in state.missing_shards.chunk_by(|previous, next| previous.slot + 1 == next.slot) {
            let (first_slot, last_slot) = (payloads[0].slot, payloads[payloads.len() - 1].slot);
            self.engine.record_measurement(time, Measurement::ShardsMissing { node, first_slot, last_slot });
        }
        self.record_written_shards(state.working_set.shards.iter().map(|shard| shard.payload));
    }

    /// [`Step::get_record_time`], without its search for a crash if the core is idle.
    #[inline]
    fn get_write_time(&mut self) -> ProtocolTime {
        if self.machine.busy_until > self.now { self.get_record_time() } else { self.now }
    }
}
