//! The agent's side of the protocol clock: its limits, and the nodes for which it waits.

use std::collections::BTreeMap;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use slotsim_control::held_bound::get_released_time;
use slotsim_control::resources::read_thread_activity;
use slotsim_regeneration::Regenerator;
use slotsim_supervisor::{Failure, HostLoad, Input};
use slotsim_switch::Generation as SwitchGeneration;
use slotsim_types::{NodeId, ProtocolTime};

use super::{Agent, POLL_INTERVAL};
use crate::host::clock::ProtocolClock;
use crate::host::node::HostedNode;

/// The barrier is at most this many slots after the watermark's, which is further than any node runs ahead.
const BARRIER_LEAD_SLOTS: u64 = 8;

impl Agent {
    /// `generation` is one that may begin once the clock holds its nodes.
    pub(super) fn drive_clock(&mut self, clock: &ProtocolClock, generation: Option<SwitchGeneration>) {
        if !self.is_halted {
            self.advance_replay(clock);
        }
        if self.get_running_time().is_none() {
            return;
        }
        if !self.is_halted
            && self.replay.is_none()
            && self.context.regenerator.get().is_some_and(Regenerator::is_catalog_damaged)
        {
            self.request_recovery();
        }
        self.update_guide(clock);
        if !self.is_halted {
            self.nodes.values_mut().for_each(|node| node.update_attachment(&clock.switch));
            if self.replay.is_none() {
                self.take_due_checkpoint(clock);
            }
            self.move_barrier(clock);
            generation.into_iter().for_each(|generation| clock.switch.begin_generation(generation));
        }
        self.watch_nodes(clock);
    }

    /// Stops the protocol clock until the next generation.
    pub(super) fn halt_clock(&mut self) {
        if let Some(clock) = &self.context.clock {
            clock.switch.end_generation();
            (self.is_halted, self.pending_generation, self.guide) = (true, None, None);
            (self.planned_checkpoint, self.saving_checkpoint, self.checkpoint_guard) = Default::default();
            self.postpone_disk_faults();
        }
    }

    pub(super) fn request_recovery(&mut self) {
        self.halt_clock();
        self.context.supervisor.send_input(Input::RequestRecovery);
    }

    /// Asks the supervisor for the recovery from `failure`.
    pub(super) fn report_failure(&mut self, failure: Failure) {
        self.halt_clock();
        let generation = self.state.generation.unwrap_or_default();
        self.context.supervisor.send_input(Input::ReportFailure { generation, failure });
    }

    /// Lets the clock run until the next action or checkpoint, once every node is as the faults require. A crash or a restart
    /// therefore takes no protocol time.
    fn move_barrier(&mut self, clock: &ProtocolClock) {
        let (table, end_time) = (&clock.table, self.plan.get_end_time(&self.context.config, &self.scenario));
        let next_time = match &self.replay {
            Some(replay) => replay.end_time,
            None => {
                let config = &self.context.config;
                let search_end = config.get_slot_start(config.get_slot_at(table.get_watermark()) + BARRIER_LEAD_SLOTS);
                let action_time = self.timeline.find_action_time(search_end.min(end_time));
                self.get_checkpoint_time().map_or(action_time, |time| time.min(action_time))
            }
        };
        let barrier = table.get_barrier();
        if next_time < barrier || (next_time > barrier && self.nodes.values().all(HostedNode::is_settled)) {
            table.set_barrier(next_time);
            clock.switch.notify_change();
        }
        // The barrier and the nodes have every fault command up to this bound by now.
        if let Some(bound) = self.committed_bound.take() {
            table.set_held_bound(bound, get_released_time(&self.context.config, bound));
            clock.switch.notify_change();
        }
    }

    /// Reports for what the clock waits, and ends the nodes that hang.
    fn watch_nodes(&mut self, clock: &ProtocolClock) {
        let awaited_nodes: BTreeMap<_, _> = clock.switch.read_scheduler(|scheduler| {
            let nodes =
                self.nodes.values().filter(|node| !self.is_halted && node.is_awaited(scheduler.is_busy(node.id)));
            nodes.map(|node| (node.id, scheduler.get_answer_count(node.id) + node.start_count)).collect()
        });
        let is_busy = awaited_nodes.keys().any(|&node| self.context.config.is_validator(node));
        self.load_meter.add_sample(Instant::now(), is_busy, Duration::from_nanos(POLL_INTERVAL as u64));
        let write_step_count = self.write_step_count.load(Ordering::Relaxed);
        self.idle_disk_count += u64::from(write_step_count.is_multiple_of(2));
        let diagnosis = self.watchdog.diagnose_host(
            &self.context.config,
            (&awaited_nodes, self.nodes.len()),
            |id| read_thread_activity(self.nodes.get(&id)?.get_pid()?),
            write_step_count + self.idle_disk_count,
            self.plan.failover_timeout,
            self.stopwatch.read_time(),
        );
        if diagnosis.should_probe_nodes {
            clock.switch.update_scheduler(|scheduler| self.nodes.keys().for_each(|&id| scheduler.wake_node(id)));
        }
        for id in diagnosis.timed_out_nodes {
            self.nodes.entry(id).and_modify(HostedNode::end_hung_process);
        }
        let rebuild_cause = self.context.regenerator.get().and_then(Regenerator::get_wait_cause);
        let write_error = self.context.supervisor.get_write_error();
        let is_at_deadline = self.get_checkpoint_deadline() == Some(clock.get_watermark());
        let wait_cause = (write_error.map(|error| format!("the disk ({error})")).or(diagnosis.wait_cause))
            .or(rebuild_cause)
            .or(is_at_deadline.then(|| "the completion of a checkpoint".into()));
        self.is_report_due |= self.state.wait_cause.is_some() != wait_cause.is_some();
        self.state.wait_cause = wait_cause;
    }

    fn find_reached_limit(&self, clock: &ProtocolClock) -> Option<String> {
        let watermark = clock.get_watermark();
        let limits = [
            (self.get_checkpoint_time() == Some(watermark), "a checkpoint"),
            (watermark > clock.table.get_released_time(), "the replicated log"),
        ];
        limits.into_iter().find_map(|(is_reached, name)| is_reached.then(|| name.into()))
    }

    pub(super) fn report_load(&mut self) {
        let busy_share = self.load_meter.take_busy_share().filter(|_| self.replay.is_none() && !self.is_halted);
        if let Some((generation, regenerator)) = self.state.generation.zip(self.context.regenerator.get()) {
            let is_rebuilding = self.replay.is_some() || !regenerator.is_complete();
            let load =
                HostLoad { generation, is_rebuilding, is_stopped: self.get_running_time().is_none(), busy_share };
            self.context.supervisor.send_input(Input::Load(load));
        }
    }

    pub(super) fn update_clock_state(&mut self, clock: &ProtocolClock) {
        self.state.reached_limit = self.find_reached_limit(clock);
        self.state.log_write_count = self.context.supervisor.get_write_count();
        let reports = clock.switch.list_reports();
        let is_repaired =
            |id: &NodeId| self.replay.is_none() && reports[id.as_usize()].is_some_and(|it| it.is_repaired);
        self.record_repairs(self.nodes.keys().copied().filter(is_repaired));
        self.state.replay_time = self.replay.as_ref().map(|replay| clock.get_watermark().max(replay.start_time));
        self.state.blocked_answer_count = clock.switch.read_scheduler(|scheduler| scheduler.get_blocked_answer_count());
        if let Some(regenerator) = self.context.regenerator.get() {
            let time = self.plan.get_time().unwrap_or(ProtocolTime::ZERO);
            self.state.damaged_stores.extend(regenerator.take_damaged_nodes().into_iter().map(|node| (time, node)));
            self.state.rebuild_step_count = regenerator.get_step_count();
            self.state.regenerated_shards = self.earlier_regenerated_shards;
            self.state.regenerated_shards += regenerator.get_counts();
            // A restart from the disks shows the loss to the nodes, which repair it.
            if let Err(error) = regenerator.check_recipes()
                && !self.is_halted
            {
                self.report_failure(Failure::ReplayFailed(error.to_string()));
            }
        }
        self.state.silent_peers = clock.mesh.as_ref().map(|(mesh, _)| mesh.list_silent_peers()).unwrap_or_default();
        self.context.supervisor.send_input(Input::SilentPeers(self.state.silent_peers.iter().copied().collect()));
    }
}
