//! Starts nodes and applies node faults: crashes with their disk modes, pauses, clock offsets and disk trouble.

use super::Partition;
use crate::{
    disk::Disk,
    event::{EventClass, EventKind},
    machine::Machine,
};
use slotsim_results::Measurement;
use slotsim_scenario::{DiskMode, NodeAction, count_stale_slots, derive_disk_seed};
use slotsim_types::{Input, Nanos, mix_bits};

impl Partition<'_> {
    pub(super) fn schedule_starts_and_faults(&mut self) {
        for node_index in 0..self.machines.len() as u32 {
            self.schedule.push(0, EventClass::Fault.get_order(0), node_index, EventKind::Start);
        }
        self.load_fault_actions(0);
    }

    /// Gives the machines their fault actions up to one slot after `time`.
    #[cold]
    pub(super) fn load_fault_actions(&mut self, time: Nanos) {
        self.fault_horizon = self.fault_horizon.max(time + self.setup.config.timing.slot_duration);
        for action in self.node_actions.take_actions(self.fault_horizon) {
            let location = self.locations[action.node.as_usize()];
            if location.get_partition() != self.index {
                continue;
            }
            let machine = &mut self.machines[location.get_node_index() as usize];
            if action.action == NodeAction::Crash {
                machine.crash_time = machine.crash_time.min(action.time);
            }
            machine.cold.pending_actions.push_back(action);
            // The order is not drawn, because the time of this call depends on the partition's other machines. Each
            // event applies the node's earliest action, so simultaneous ones need no order.
            let order = EventClass::Fault.get_order(mix_bits(action.node.0.into()));
            self.schedule.push(action.time, order, location.get_node_index(), EventKind::Fault);
        }
    }

    #[cold]
    pub(super) fn apply_fault_action(&mut self, node_index: u32) {
        let machine = &mut self.machines[node_index as usize];
        match machine.cold.pending_actions.pop_front().expect("a fault event has an action").action {
            NodeAction::Crash => {
                (machine.is_crashed, machine.is_paused) = (true, false);
                self.stop_node(node_index);
            }
            NodeAction::Restart(disk_mode) => {
                (machine.is_crashed, machine.crash_time) = (false, find_crash_time(machine));
                // The mode of overlapping crashes is known only now.
                machine.disk.handle_stop(disk_mode == DiskMode::Keep, &self.chain);
                self.damage_disk(node_index, disk_mode);
                self.restart_node(node_index);
            }
            NodeAction::Pause => machine.is_paused = true,
            NodeAction::Resume => self.resume_node(node_index),
            NodeAction::SetClockOffset(offset) => {
                let step = self.setup.scenario.get_clock_skew(machine.id) + offset - machine.clock_offset;
                machine.clock_offset += step;
                machine.update_trace_offset();
                // A step at time 0 may precede the node's start, so this is an event of a later class.
                self.schedule_completion(node_index, self.now, Input::ClockStepped(step));
            }
            NodeAction::SetDiskFull(is_disk_full) => {
                machine.is_disk_full = is_disk_full;
                if !is_disk_full && std::mem::take(&mut machine.has_failed_write) {
                    self.restart_node(node_index);
                }
            }
            NodeAction::SetDiskDelay(delay) => machine.fsync_duration = self.setup.fsync_duration + delay,
        }
    }

    /// Starts a stopped node, unless a crash or a full disk still keeps it down.
    fn restart_node(&mut self, node_index: u32) {
        let machine = &mut self.machines[node_index as usize];
        if machine.is_crashed || machine.has_failed_write {
            return;
        }
        // A node that restarts during a pause handles its start when the pause ends.
        let mut simultaneous = machine.cold.pending_actions.iter().take_while(|action| action.time == self.now);
        machine.is_paused |= simultaneous.any(|action| action.action == NodeAction::Pause);
        self.start_node(node_index, true);
    }

    #[cold]
    pub(super) fn start_node(&mut self, node_index: u32, is_restart: bool) {
        let machine = &mut self.machines[node_index as usize];
        if is_restart {
            machine.process = Some(self.setup.create_node(machine.id));
        }
        machine.update_trace_offset();
        let stored_state = is_restart.then(|| Box::new(machine.disk.load_state(&self.chain.lock())));
        self.deliver_input(node_index, |_| Input::Start(stored_state));
    }

    /// Ends the node's process, if it runs. The caller decides whether its unsynced writes survive.
    #[cold]
    pub(super) fn stop_node(&mut self, node_index: u32) {
        let machine = &mut self.machines[node_index as usize];
        if machine.process.take().is_none() {
            return;
        }
        machine.incarnation += 1;
        machine.uplink.close_connections();
        machine.cold.sockets = Default::default();
        machine.busy_until = machine.busy_until.min(machine.crash_time).max(self.now);
        (machine.cold.prover_jobs, machine.cold.background_finish_time) = (Vec::new(), 0);
        (machine.cold.held_inputs, machine.cold.held_bytes) = (Vec::new(), 0);
        self.collector.record_measurement(machine.busy_until, Measurement::NodeDown(machine.id));
    }

    /// Ends a pause. The node receives the held messages only now, so they are late for a deadline during the pause.
    fn resume_node(&mut self, node_index: u32) {
        let machine = &mut self.machines[node_index as usize];
        (machine.is_paused, machine.cold.held_bytes) = (false, 0);
        let node_time = self.now + machine.clock_offset;
        for mut input in std::mem::take(&mut machine.cold.held_inputs) {
            if let Input::Message { received_at, .. } = &mut input {
                *received_at = node_time;
            }
            self.deliver_input(node_index, |_| input);
        }
    }

    fn damage_disk(&mut self, node_index: u32, disk_mode: DiskMode) {
        let machine = &mut self.machines[node_index as usize];
        let seed = derive_disk_seed(&self.setup.config, machine.id, self.now);
        match disk_mode {
            DiskMode::Keep | DiskMode::DropUnsynced => return,
            DiskMode::Empty => *machine.disk = Disk::new(&self.setup.config, machine.id),
            DiskMode::Stale => machine.disk.roll_back(&self.chain.lock(), count_stale_slots(seed)),
            DiskMode::Corrupt => machine.disk.corrupt(&self.chain.lock(), seed),
        }
        self.collector.record_measurement(machine.busy_until.max(self.now), Measurement::DiskLost(machine.id));
    }
}

fn find_crash_time(machine: &Machine) -> Nanos {
    let crash = machine.cold.pending_actions.iter().find(|action| action.action == NodeAction::Crash);
    crash.map_or(Nanos::MAX, |action| action.time)
}
