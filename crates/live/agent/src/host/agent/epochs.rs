//! The agent's side of the protocol clock: epochs, the barrier, and the nodes for which the clock waits.

use std::collections::BTreeMap;
use std::sync::atomic::Ordering;

use anyhow::{Context, Result};
use slotsim_control::layout::sync_path;
use slotsim_control::membership::{Acceptance, EpochStart};
use slotsim_control::plan::HostPhase;
use slotsim_control::time_bound::{is_time_bound_outdated, read_time_bound};
use slotsim_node::mark_store_replaced;
use slotsim_switch::Epoch;
use slotsim_types::Nanos;

use super::Agent;
use crate::host::clock::ProtocolClock;
use crate::host::node::HostedNode;

impl Agent {
    /// Follows the membership of the plan. Returns an epoch that may begin once the clock holds its nodes.
    pub(super) fn follow_membership(&mut self, clock: &ProtocolClock) -> Result<Option<Epoch>> {
        let (membership, host_index) = (&self.plan.membership, self.context.host_index);
        if membership.lost_hosts.contains_key(&host_index) {
            return self.begin_stop().map(|()| None);
        }
        if self.state.phase != HostPhase::Running
            || membership.process_ids.get(&host_index) != Some(&self.state.process_id)
        {
            return Ok(None);
        }
        if self.state.acceptance.is_none_or(|acceptance| acceptance.proposal_id != membership.proposal_id) {
            sync_path(self.context.layout.get_root())?;
            let (time, is_running) = (clock.switch.end_epoch(), self.epoch_number.is_some());
            let stored_time = if self.is_late && !is_running { read_time_bound(&self.context.layout)? + 1 } else { 0 };
            clock.connect_members(membership, host_index);
            let acceptance = Acceptance {
                epoch: membership.epoch,
                proposal_id: membership.proposal_id,
                time: time.max(stored_time),
                is_running,
            };
            (self.state.acceptance, self.is_report_due) = (Some(acceptance), true);
        }
        let Some(start) = membership.start.filter(|_| self.epoch_number != Some(membership.epoch)) else {
            return Ok(None);
        };
        let node_hosts = self.plan.list_node_hosts(&self.context.config).into();
        let epoch = Epoch { number: membership.epoch, members: membership.process_ids.clone(), node_hosts };
        clock.switch.update_scheduler(|scheduler| scheduler.set_start_time(start.time));
        if self.epoch_number.replace(epoch.number).is_none() {
            self.start_own_clock(clock, start)?;
        }
        self.add_missing_nodes(start)?;
        Ok(Some(epoch))
    }

    fn start_own_clock(&mut self, clock: &ProtocolClock, start: EpochStart) -> Result<()> {
        // An epoch may admit an old copy, but `resume` refuses one.
        if self.is_late {
            self.state.intact_nodes.clear();
        }
        self.detect_restored_directory(start.time)?;
        self.start_bound_writer(clock.table.clone(), start.time)?;
        clock.table.raise_time(start.time);
        // The checker needs the earlier events of this host before its limit lets another round end.
        clock.table.raise_watermark(start.time);
        if self.is_late {
            self.skip_actions(start.time);
        }
        Ok(())
    }

    /// No clock has passed this host's bound, so one that is far before `start_time` comes from an older copy of the
    /// directory. A restored snapshot of the file system leaves no other sign.
    fn detect_restored_directory(&mut self, start_time: Nanos) -> Result<()> {
        let (layout, config) = (&self.context.layout, &self.context.config);
        if self.state.inherited_time_bound.take().is_some_and(|bound| is_time_bound_outdated(config, bound, start_time))
        {
            let nodes = self.plan.list_host_nodes(config, self.context.host_index);
            self.state.unrepaired_nodes.extend(&nodes);
            for id in nodes.into_iter().filter(|&id| !self.context.is_store_missing(id)) {
                mark_store_replaced(&layout.get_node_arguments(config, id))
                    .with_context(|| format!("cannot mark the store of node {id} as replaced"))?;
            }
        }
        Ok(())
    }

    /// Adds the nodes of the host's previous process, and those that have moved here.
    fn add_missing_nodes(&mut self, EpochStart { time, wall_time_lost }: EpochStart) -> Result<()> {
        let mut ids = self.plan.list_host_nodes(&self.context.config, self.context.host_index);
        ids.retain(|id| !self.nodes.contains_key(id));
        self.context.write_missing_secrets(&ids)?;
        ids.into_iter().for_each(|id| self.add_node(id, true, Some((time, wall_time_lost))));
        Ok(())
    }

    /// Lets the clock run until the next action, once every node is as the faults require. A crash or a restart
    /// therefore takes no protocol time.
    pub(super) fn move_barrier(&mut self, clock: &ProtocolClock) {
        let (table, end_time) = (&clock.table, self.plan.get_end_time(&self.context.config, &self.scenario));
        let action_time = self.timeline.get_next_time().map_or(end_time, |time| time.min(end_time));
        let barrier = table.get_barrier();
        if action_time < barrier || (action_time > barrier && self.nodes.values().all(HostedNode::can_pass_barrier)) {
            table.set_barrier(action_time);
            clock.switch.notify_change();
        }
        table.set_applied_command_count(self.plan.fault_commands.len());
    }

    /// Reports for what the clock waits, and ends the nodes that hang alone.
    pub(super) fn watch_nodes(&mut self, clock: &ProtocolClock) {
        let awaited_nodes: BTreeMap<_, _> = clock.switch.read_scheduler(|scheduler| {
            let nodes = self.nodes.values().filter(|node| node.is_awaited(scheduler.is_busy(node.id)));
            nodes.map(|node| (node.id, scheduler.get_answer_count(node.id) + node.start_count)).collect()
        });
        let diagnosis = self.watchdog.diagnose_host(
            &self.context.config,
            (&awaited_nodes, self.nodes.len()),
            self.disk_write_count.load(Ordering::Relaxed),
            self.plan.failover_timeout,
            self.stopwatch.read_time(),
        );
        if diagnosis.should_probe_nodes {
            clock.switch.update_scheduler(|scheduler| self.nodes.keys().for_each(|&id| scheduler.wake_node(id)));
        }
        for id in diagnosis.timed_out_nodes {
            self.nodes.entry(id).and_modify(HostedNode::end_hung_process);
        }
        self.is_report_due |= self.state.wait_cause.is_some() != diagnosis.wait_cause.is_some();
        self.state.wait_cause = diagnosis.wait_cause;
    }

    pub(super) fn update_clock_state(&mut self, clock: &ProtocolClock) {
        let reports = clock.switch.list_reports();
        self.state.unrepaired_nodes.retain(|node| reports[node.as_usize()].is_none_or(|report| !report.is_ready));
        self.state.blocked_answer_count = clock.switch.read_scheduler(|scheduler| scheduler.get_blocked_answer_count());
        self.state.silent_peers = clock.mesh.as_ref().map(|(mesh, _)| mesh.list_silent_peers()).unwrap_or_default();
    }
}
