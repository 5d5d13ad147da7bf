//! Starts nodes and applies node faults: crashes with their disk modes, pauses, clock offsets and disk faults.

use super::Step;
use crate::{damage::DiskDamage, engine::Engine};
use slotsim_results::Measurement;
use slotsim_scenario::{DiskMode, NodeAction};
use slotsim_types::{Input, Nanos};

impl<E: Engine> Step<'_, E> {
    /// Returns whether the node crashes at or before `time`. Nothing that it would do from a crash on happens.
    #[cold]
    pub(super) fn has_crash_by(&mut self, time: Nanos) -> bool {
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
        Ok(())
    }

    fn apply_fault_action(&mut self, action: NodeAction) -> Result<(), E::Error> {
        let machine = &mut *self.machine;
        match action {
            NodeAction::Crash => {
                (machine.is_crashed, machine.is_paused) = (true, false);
                self.stop_node(self.now);
            }
            NodeAction::Restart(disk_mode) => {
                machine.is_crashed = false;
                // The mode of overlapping crashes is known only now.
                self.end_flushes(disk_mode == DiskMode::Keep)?;
                self.damage_disk(disk_mode);
                self.restart_node()?;
            }
            NodeAction::Pause => machine.is_paused = true,
            NodeAction::Resume => self.resume_node()?,
            NodeAction::SetClockOffset(offset) => {
                let step = machine.cold.clock_skew + offset - machine.clock_offset;
                machine.clock_offset += step;
                machine.update_trace_offset();
                self.schedule_completion(self.now, Input::ClockStepped(step));
            }
            NodeAction::SetDiskFull(is_disk_full) => {
                machine.is_disk_full = is_disk_full;
                if !is_disk_full && std::mem::take(&mut machine.has_failed_write) {
                    self.restart_node()?;
                }
            }
            NodeAction::SetDiskDelay(delay) => machine.fsync_duration = self.model.fsync_duration + delay,
        }
        Ok(())
    }

    /// Starts a stopped node, unless a crash or a full disk still keeps it down.
    fn restart_node(&mut self) -> Result<(), E::Error> {
        let machine = &mut *self.machine;
        if machine.is_crashed || machine.has_failed_write {
            return Ok(());
        }
        // A node that restarts during a pause handles its start when the pause ends.
        let actions = self.engine.get_calendar().iter_actions(machine.id);
        machine.is_paused |= actions.take_while(|it| it.time == self.now).any(|it| it.action == NodeAction::Pause);
        self.start_node(true)
    }

    #[cold]
    pub(super) fn start_node(&mut self, is_restart: bool) -> Result<(), E::Error> {
        let machine = &mut *self.machine;
        if is_restart {
            machine.process = Some(self.engine.create_node(machine.id));
        }
        machine.update_trace_offset();
        let stored_state = is_restart.then(|| Box::new(self.engine.load_state(&machine.disk.contents)));
        self.deliver_input(|_| Input::Start(stored_state))
    }

    /// Ends the node's process at `time`, if it runs. The caller decides whether its unsynced writes survive.
    #[cold]
    pub(super) fn stop_node(&mut self, time: Nanos) {
        let machine = &mut *self.machine;
        if machine.process.take().is_none() {
            return;
        }
        machine.incarnation += 1;
        machine.uplink.close_connections();
        machine.cold.sockets = Default::default();
        machine.busy_until = time;
        (machine.cold.prover_jobs, machine.cold.background_finish_time) = (Vec::new(), 0);
        (machine.cold.held_inputs, machine.cold.held_bytes) = (Vec::new(), 0);
        machine.cold.retrievals.clear();
        self.engine.record_measurement(time, Measurement::NodeDown(machine.id));
    }

    /// Ends a pause. The node receives the held messages only now, so they are late for a deadline during the pause.
    fn resume_node(&mut self) -> Result<(), E::Error> {
        let machine = &mut *self.machine;
        (machine.is_paused, machine.cold.held_bytes) = (false, 0);
        let node_time = self.now + machine.clock_offset;
        for mut input in std::mem::take(&mut machine.cold.held_inputs) {
            if let Input::Message { received_at, .. } = &mut input {
                *received_at = node_time;
            }
            self.deliver_input(|_| input)?;
        }
        Ok(())
    }

    fn damage_disk(&mut self, disk_mode: DiskMode) {
        let machine = &mut *self.machine;
        if let Some(damage) = DiskDamage::draw(&self.model.config, machine.id, self.now, disk_mode) {
            self.engine.apply_damage(&mut machine.disk.contents, machine.id, damage);
            self.engine.record_measurement(machine.busy_until.max(self.now), Measurement::DiskLost(machine.id));
        }
    }
}
