//! Starts nodes and applies node faults: crashes with their disk modes, pauses, clock offsets and disk faults.

use super::{Step, custody::ShardChanges};
use crate::{damage::DiskDamage, engine::Engine, machine::ColdState};
use slotsim_recording::Measurement;
use slotsim_scenario::{DiskMode, NodeAction};
use slotsim_types::{Input, ProtocolTime};

impl<E: Engine> Step<'_, E> {
    /// Must follow all work, because later outputs and handlers read the faults at the time that the core has reached.
    #[inline(always)]
    pub(super) fn wait_for_fault_commands(&mut self) -> Result<(), E::Error> {
        if self.engine.wait_for_fault_commands(self.machine.busy_until)? {
            self.machine.forget_crash_time();
        }
        Ok(())
    }

    /// Returns whether the node crashes at or before `time`. Nothing that it would do from a crash on happens.
    #[cold]
    pub(super) fn has_crash_by(&mut self, time: ProtocolTime) -> bool {
        // A backlog of work may reach past a crash that has not been loaded.
        if time > self.engine.get_calendar().get_horizon() {
            self.engine.load_fault_actions(time);
        }
        let calendar = self.engine.get_calendar();
        self.machine.min_crash_time = calendar.find_crash_time(self.machine.id).unwrap_or(calendar.get_horizon() + 1);
        time >= self.machine.min_crash_time
    }

    #[cold]
    pub(super) fn apply_fault_actions(&mut self) -> Result<(), E::Error> {
        while let Some(action) = self.engine.get_calendar().pop_action(self.machine.id, self.now) {
            self.apply_fault_action(action)?;
        }
        if self.machine.process.is_none() && !self.machine.is_crashed && !self.machine.has_failed_write {
            self.restart_node()?;
        }
        Ok(())
    }

    fn apply_fault_action(&mut self, action: NodeAction) -> Result<(), E::Error> {
        let machine = &mut *self.machine;
        match action {
            NodeAction::Crash => {
                (machine.is_crashed, machine.is_paused) = (true, false);
                let disk_mode = self.engine.get_calendar().get_schedule().find_crash_mode(machine.id, self.now);
                self.stop_node(self.now, disk_mode == Some(DiskMode::Keep))?;
            }
            NodeAction::Restart(disk_mode) => {
                machine.is_crashed = false;
                self.damage_disk(disk_mode)?;
            }
            NodeAction::Pause => machine.is_paused = true,
            NodeAction::Resume => self.resume_node()?,
            NodeAction::SetClockOffset(offset) => {
                let step = machine.cold.clock_skew + offset - machine.clock_offset;
                machine.clock_offset += step;
                machine.update_trace_offset();
                // A node that restarts at this time has never read the old clock.
                if machine.process.is_some() {
                    self.schedule_completion(self.now, Input::ClockStepped(step));
                }
            }
            NodeAction::SetDiskFull(is_disk_full) => {
                machine.is_disk_full = is_disk_full;
                machine.has_failed_write &= is_disk_full;
            }
            NodeAction::SetDiskDelay(delay) => machine.fsync_duration = self.model.fsync_duration + delay,
        }
        Ok(())
    }

    /// Only the disk survives a stop, so the process of a live node can start from that alone.
    fn restart_node(&mut self) -> Result<(), E::Error> {
        let process = self.engine.create_node(self.machine.id);
        self.machine.reset(self.model, self.engine.get_calendar().get_schedule(), process, self.now);
        self.start_node(true)
    }

    /// A node that starts during a pause handles its start when the pause ends.
    #[cold]
    pub(super) fn start_node(&mut self, is_restart: bool) -> Result<(), E::Error> {
        let machine = &mut *self.machine;
        machine.update_trace_offset();
        if is_restart {
            machine.cold.restart_slot = self.model.config.get_slot_at(self.now);
        }
        let stored_state = is_restart.then(|| Box::new(self.engine.load_state(&machine.disk.contents)));
        stored_state.iter().for_each(|state| self.record_restored_custody(state));
        self.deliver_input(|_| Input::Start(stored_state))
    }

    /// Ends the node's process at `time`, if it runs. The writes of its outstanding flushes all survive or are all lost.
    #[cold]
    pub(super) fn stop_node(&mut self, time: ProtocolTime, completes_flushes: bool) -> Result<(), E::Error> {
        if self.machine.process.take().is_none() {
            return Ok(());
        }
        self.cancel_proofs(time)?;
        let machine = &mut *self.machine;
        machine.incarnation += 1;
        *machine.cold = ColdState::new(machine.cold.clock_skew);
        let (node, mut changes) = (machine.id, ShardChanges::default());
        self.engine.record_measurement(time, Measurement::NodeDown(node));
        let writes = machine.disk.journal.take_flushing_writes().filter(|_| completes_flushes);
        let writes = writes.inspect(|write| changes.add_write(node, write));
        self.engine.sync_writes(&mut machine.disk.contents, writes)?;
        self.record_shard_changes(time, changes);
        self.engine.discard_unsynced_writes()
    }

    /// Ends a pause. The node receives the held messages only now, so they are late for a deadline during the pause.
    fn resume_node(&mut self) -> Result<(), E::Error> {
        let machine = &mut *self.machine;
        (machine.is_paused, machine.cold.held_message_count, machine.cold.held_bytes) = (false, 0, 0);
        let node_time = self.now.to_node_time(machine.clock_offset);
        for mut input in std::mem::take(&mut machine.cold.held_inputs) {
            if let Input::Message { received_at, .. } = &mut input {
                *received_at = node_time;
            }
            self.deliver_input(|_| input)?;
        }
        Ok(())
    }

    fn damage_disk(&mut self, disk_mode: DiskMode) -> Result<(), E::Error> {
        let machine = &mut *self.machine;
        if let Some(damage) = DiskDamage::draw(&self.model.config, machine.id, self.now, disk_mode) {
            self.engine.apply_damage(&mut machine.disk.contents, machine.id, damage)?;
            self.engine.record_measurement(self.now, Measurement::DiskLost(machine.id));
        }
        Ok(())
    }
}
