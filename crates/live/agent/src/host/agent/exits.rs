//! The agent's reaction to the end of a node's process.

use std::time::{Duration, Instant};

use anyhow::{Result, bail};
use slotsim_control::host_state::{HostPhase, UnexpectedExit};
use slotsim_control::layout::get_role_and_index;
use slotsim_node::CORRUPT_CHAIN_EXIT_STATUS;
use slotsim_results::FailureKind;
use slotsim_types::{Nanos, NodeId};

use super::{Agent, STARTUP_TIMEOUT};
use crate::host::jobs::Outage;
use crate::host::node::{ExitCause, NodeState, RestartBlocker};

/// The run stops when a node has ended this often without catching up in between.
const MAX_FAILURE_COUNT: u32 = 5;
/// Each such failure after the first delays the next start by this much more.
const RESTART_DELAY_STEP: Duration = Duration::from_millis(250);

impl Agent {
    /// Handles the exit of a node's process, if it has exited.
    pub(super) fn reap_node(&mut self, id: NodeId) -> Result<()> {
        let Some(node) = self.nodes.get_mut(&id) else { return Ok(()) };
        let NodeState::Running(running) = &mut node.state else { return Ok(()) };
        let Some(status) = running.process.child.try_wait()? else { return Ok(()) };
        let (is_killed, has_timed_out, stderr_offset) =
            (running.is_killed, running.has_timed_out, running.process.stderr_offset);
        let (context, is_stopping) = (&*self.context, self.stop_requested_at.is_some());
        (node.state, self.is_report_due) = (NodeState::Down, true);
        let mut time = self.plan.get_time().unwrap_or(0).max(self.start_time);
        let mut has_failed_write = false;
        if let Some(clock) = &context.clock {
            let report = clock.switch.disconnect_node(id).unwrap_or_default();
            has_failed_write = report.has_failed_write;
            if report.is_caught_up {
                node.failure_count = 0;
            }
            if self.has_clock_started {
                time = node.hold_clock(&clock.switch);
            }
        }
        let failure = (node.restart_blocker == Some(RestartBlocker::Recovery)).then_some((FailureKind::HostRestart, 0));
        // After a failed write the node has logged its outage itself, at the modelled time.
        node.outage = ((!is_stopping || node.is_kill_due) && !has_failed_write).then_some(Outage { time, failure });

        let has_disk_full_fault = match context.clock {
            Some(_) => has_failed_write,
            None => node.faults.is_disk_full || self.timeline.is_disk_full_near(id, time),
        };
        let cause = ExitCause::classify(status, is_killed && !has_timed_out, is_stopping, has_disk_full_fault);
        if cause == ExitCause::InjectedDiskFull {
            node.restart_blocker = node.faults.is_disk_full.then_some(RestartBlocker::DiskFull);
        }
        if matches!(cause, ExitCause::Expected | ExitCause::InjectedDiskFull) {
            return Ok(());
        }

        let ((role, index), slot) = (get_role_and_index(&context.config, id), context.config.get_slot_at(time));
        let timeout = self.plan.failover_timeout;
        let description = match context.read_stderr(id, stderr_offset) {
            _ if has_timed_out => {
                format!("{role} {index} did not answer for {timeout:?} in slot {slot}, and was killed")
            }
            stderr if stderr.is_empty() => format!("{role} {index} ended unexpectedly in slot {slot} ({status})"),
            stderr => format!("{role} {index} ended unexpectedly in slot {slot} ({status}): {stderr}"),
        };
        let is_start_retried = cause == ExitCause::ExternalSignal && node.failure_count + 1 < MAX_FAILURE_COUNT;
        if self.state.phase < HostPhase::Running && !is_start_retried {
            bail!("start-up failed: {description}");
        }
        let failure = if has_timed_out {
            (FailureKind::NodeTimeout, timeout.as_nanos() as Nanos)
        } else {
            (FailureKind::NodeExit, 0)
        };
        node.outage.iter_mut().for_each(|outage| outage.failure = Some(failure));
        // Only a restart repairs a corrupt chain.
        let stays_down = context.clock.is_none() && status.code() != Some(CORRUPT_CHAIN_EXIT_STATUS.into());
        node.restart_blocker = stays_down.then_some(RestartBlocker::UnexpectedExit);
        if self.plan.genesis_monotonic_time.is_none() && !is_stopping {
            // The node has not taken part yet, so its exit changes no slot.
            (node.outage, node.restart_blocker, self.state.phase) = (None, None, HostPhase::Starting);
            self.startup_deadline = self.stopwatch.read_time() + STARTUP_TIMEOUT;
        }
        if node.outage.is_some() {
            context.submit_node_exit(id, time);
        }
        node.earliest_start = Instant::now() + RESTART_DELAY_STEP * node.failure_count;
        node.failure_count += 1;
        if node.failure_count >= MAX_FAILURE_COUNT && !stays_down {
            self.state.stop_cause =
                Some(format!("a node has failed {MAX_FAILURE_COUNT} times in a row: {description}"));
        }
        // A real disk failure is no failure of the run if the node goes on afterwards.
        let is_failure = cause == ExitCause::Defect || (cause == ExitCause::Error && stays_down);
        self.state.unexpected_exits.push(UnexpectedExit { description, is_failure, process_id: self.state.process_id });
        Ok(())
    }
}
