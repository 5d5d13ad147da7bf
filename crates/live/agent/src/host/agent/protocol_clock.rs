//! The agent's side of the protocol clock: its limits, and the nodes for which it waits.

use std::collections::BTreeMap;
use std::sync::atomic::Ordering;

use slotsim_supervisor::Input;

use super::Agent;
use crate::host::clock::ProtocolClock;
use crate::host::node::HostedNode;

impl Agent {
    /// Lets the clock run until the next action, once every node is as the faults require. A crash or a restart
    /// therefore takes no protocol time.
    pub(super) fn move_barrier(&mut self, clock: &ProtocolClock) {
        let (table, end_time) = (&clock.table, self.plan.get_end_time(&self.context.config, &self.scenario));
        let action_time = self.timeline.get_next_time().map_or(end_time, |time| time.min(end_time));
        let barrier = table.get_barrier();
        if action_time < barrier || (action_time > barrier && self.nodes.values().all(HostedNode::is_settled)) {
            table.set_barrier(action_time);
            clock.switch.notify_change();
        }
        // The barrier and the nodes have every fault command up to this bound by now.
        if let Some(bound) = self.committed_bound.take() {
            table.set_durable_bound(bound);
            clock.switch.notify_change();
        }
    }

    /// Reports for what the clock waits, and ends the nodes that hang alone.
    pub(super) fn watch_nodes(&mut self, clock: &ProtocolClock) {
        let awaited_nodes: BTreeMap<_, _> = clock.switch.read_scheduler(|scheduler| {
            let nodes = self.nodes.values().filter(|node| node.is_awaited(scheduler.is_busy(node.id)));
            nodes.map(|node| (node.id, scheduler.get_answer_count(node.id) + node.start_count)).collect()
        });
        let write_step_count = self.write_step_count.load(Ordering::Relaxed);
        self.idle_disk_count += u64::from(write_step_count.is_multiple_of(2));
        let diagnosis = self.watchdog.diagnose_host(
            &self.context.config,
            (&awaited_nodes, self.nodes.len()),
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
        let write_error = self.context.supervisor.get_write_error();
        let wait_cause = write_error.map(|error| format!("the disk ({error})")).or(diagnosis.wait_cause);
        self.is_report_due |= self.state.wait_cause.is_some() != wait_cause.is_some();
        self.state.wait_cause = wait_cause;
    }

    pub(super) fn update_clock_state(&mut self, clock: &ProtocolClock) {
        let reports = clock.switch.list_reports();
        self.record_repairs(
            self.nodes.keys().copied().filter(|id| reports[id.as_usize()].is_some_and(|it| it.is_ready)),
        );
        self.state.blocked_answer_count = clock.switch.read_scheduler(|scheduler| scheduler.get_blocked_answer_count());
        self.state.silent_peers = clock.mesh.as_ref().map(|(mesh, _)| mesh.list_silent_peers()).unwrap_or_default();
        self.context.supervisor.send_input(Input::SilentPeers(self.state.silent_peers.iter().copied().collect()));
    }
}
