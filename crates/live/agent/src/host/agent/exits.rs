//! The agent's reaction to the end of a node's process.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use anyhow::{Result, bail};
use slotsim_control::host_state::{HostPhase, UnexpectedExit};
use slotsim_node::CORRUPT_CHAIN_EXIT_STATUS;
use slotsim_results::FailureKind;
use slotsim_supervisor::Failure;
use slotsim_types::{NodeId, ProtocolTime};

use super::{Agent, FailureCount, STARTUP_TIMEOUT};
use crate::host::node::{ExitCause, NodeState, RestartBlocker, describe_exit};
use crate::host::outage::Outage;

/// The run stops when this many starts of a node from its disk have failed, without the node catching up in between.
const MAX_FAILURE_COUNT: u32 = 5;
/// Each exit after the first delays the next start by this much more, up to [`MAX_FAILURE_COUNT`] times.
const RESTART_DELAY_STEP: Duration = Duration::from_millis(250);

/// On the protocol clock the run stops when a node has exited with this many errors, without progress of the check.
const MAX_ERROR_EXIT_COUNT: u32 = 16;

/// The exits with an error since the check last made progress. A replay that fails can also raise the clock and the checker's
/// limit, and one that finishes can be followed by the same error at once. Progress therefore takes both a finished replay
/// and another limit.
#[derive(Default)]
pub(super) struct ErrorExits {
    checker_limit: ProtocolTime,
    pub has_finished_replay: bool,
    counts: BTreeMap<NodeId, u32>,
}

impl ErrorExits {
    fn count_exit(&mut self, node: NodeId, checker_limit: ProtocolTime) -> u32 {
        let has_new_limit = std::mem::replace(&mut self.checker_limit, checker_limit) != checker_limit;
        if std::mem::take(&mut self.has_finished_replay) && has_new_limit {
            self.counts.clear();
        }
        *self.counts.entry(node).and_modify(|count| *count += 1).or_insert(1)
    }
}

impl Agent {
    /// Handles the exit of a node's process, if it has exited.
    pub(super) fn reap_node(&mut self, id: NodeId) -> Result<()> {
        let Some(node) = self.nodes.get_mut(&id) else { return Ok(()) };
        let NodeState::Running(running) = &mut node.state else { return Ok(()) };
        let Some(status) = running.process.take_exit_status()? else { return Ok(()) };
        let (is_killed, has_timed_out, stderr_offset) =
            (running.is_killed, running.has_timed_out, running.process.stderr_offset);
        let (context, is_stopping) = (self.context.clone(), self.stop_requested_at.is_some());
        (node.state, self.is_report_due) = (NodeState::Down, true);
        let mut time = self.plan.get_time().unwrap_or(ProtocolTime::ZERO).max(self.start_time);
        let report = context.clock.as_ref().and_then(|clock| clock.switch.disconnect_node(id)).unwrap_or_default();
        if report.is_caught_up && self.replay.is_none() {
            self.failure_counts.remove(&id);
        }
        let has_disk_full_fault = match context.clock {
            Some(_) => report.has_failed_write,
            None => node.faults.is_disk_full || self.timeline.is_disk_full_near(id, time),
        };
        let cause = ExitCause::classify(status, is_killed && !has_timed_out, is_stopping, has_disk_full_fault);
        if matches!(cause, ExitCause::Expected | ExitCause::InjectedDiskFull) {
            if let Some(clock) = context.clock.as_ref().filter(|_| self.has_clock_started) {
                time = node.hold_clock(&clock.switch);
            }
            let failure = (node.restart_blocker == Some(RestartBlocker::Recovery) && context.clock.is_none())
                .then_some(FailureKind::HostRestart);
            let outage = (!is_stopping || node.is_kill_due).then_some(Outage { time, failure });
            node.record_expected_exit(cause, outage, report.has_failed_write);
            return Ok(());
        }

        let timeout = has_timed_out.then_some(self.plan.failover_timeout);
        let description =
            describe_exit(&context.config, id, time, (status, timeout), &context.read_stderr(id, stderr_offset));
        // Only a restart repairs a corrupt chain.
        let has_corrupt_chain = status.code() == Some(CORRUPT_CHAIN_EXIT_STATUS.into());
        let stays_down = context.clock.is_none() && !has_corrupt_chain;
        let has_taken_part = self.plan.genesis_monotonic_time.is_some() || is_stopping;
        if has_taken_part && context.clock.is_none() {
            node.restart_blocker = stays_down.then_some(RestartBlocker::UnexpectedExit);
            if !is_stopping || node.is_kill_due {
                node.outage = Some(Outage { time, failure: Some(FailureKind::NodeExit) });
                context.submit_node_exit(id, time);
            }
        }
        let has_failed_repeatedly = self.count_failure(id, has_taken_part) >= MAX_FAILURE_COUNT;
        if self.state.phase < HostPhase::Running && (cause != ExitCause::ExternalSignal || has_failed_repeatedly) {
            bail!("start-up failed: {description}");
        }
        // An error at the exit would follow each replay, and a signal from outside does not.
        let needs_replay =
            !is_stopping || (cause == ExitCause::ExternalSignal && self.has_clock_started && !self.is_aborting());
        if !has_taken_part {
            (self.state.phase, self.startup_deadline) =
                (HostPhase::Starting, self.stopwatch.read_time() + STARTUP_TIMEOUT);
        } else if let Some(clock) = context.clock.as_ref().filter(|_| needs_replay) {
            let failure = match cause {
                _ if has_timed_out => Failure::NodeHung(id),
                ExitCause::Defect => Failure::NodeCrashed(id),
                ExitCause::ReplayMismatch => Failure::ReplayDiffers(description.clone()),
                ExitCause::InvalidCheckpoint => Failure::ReplayFailed(description.clone()),
                ExitCause::Error if !has_corrupt_chain => Failure::NodeFailed(id),
                _ => Failure::NodeKilled(id),
            };
            if failure == Failure::NodeFailed(id)
                && self.error_exits.count_exit(id, clock.table.get_checker_limit()) >= MAX_ERROR_EXIT_COUNT
            {
                self.state.stop_cause =
                    Some(format!("a node has failed {MAX_ERROR_EXIT_COUNT} times in a row: {description}"));
            }
            self.report_failure(failure);
        }
        if has_failed_repeatedly && !stays_down {
            self.state.stop_cause =
                Some(format!("a node has failed {MAX_FAILURE_COUNT} times in a row: {description}"));
        }
        // A real disk failure is no failure of the run if the node goes on afterwards.
        let is_failure = cause == ExitCause::Defect || (cause == ExitCause::Error && stays_down);
        self.state.unexpected_exits.push(UnexpectedExit { description, is_failure, process_id: self.state.process_id });
        Ok(())
    }

    /// Delays the next start of `id`, and returns its `failed_start_count`. The supervisor limits the replays.
    fn count_failure(&mut self, id: NodeId, has_taken_part: bool) -> u32 {
        let latest_start = self.plan.log.as_ref().and_then(|log| log.lineage.generations.last());
        let has_replayed = has_taken_part && latest_start.is_some_and(|(_, start)| start.get_replay().is_some());
        let now = Instant::now();
        let count = FailureCount { exit_count: 0, failed_start_count: 0, earliest_start: now };
        let count = self.failure_counts.entry(id).or_insert(count);
        count.earliest_start = now + RESTART_DELAY_STEP * count.exit_count.min(MAX_FAILURE_COUNT);
        count.exit_count += 1;
        count.failed_start_count += u32::from(!has_replayed);
        count.failed_start_count
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_finished_replay_with_a_new_limit_resets_the_count_of_errors() {
        let mut exits = ErrorExits::default();
        let counts = [(false, 1), (false, 2), (true, 2), (true, 3)].map(|(has_finished_replay, limit)| {
            exits.has_finished_replay = has_finished_replay;
            exits.count_exit(NodeId(0), ProtocolTime::from_nanos(limit))
        });
        assert_eq!(counts, [1, 2, 3, 1]);
    }
}
