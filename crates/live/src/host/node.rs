//! The state of one node on its host: what the faults require, and what its process is doing.

use std::net::Shutdown;
use std::os::unix::process::ExitStatusExt;
use std::process::ExitStatus;

use nix::sys::signal::{Signal, kill};
use nix::sys::wait::{Id, WaitPidFlag, WaitStatus, waitid};
use nix::unistd::Pid;
use slotsim_node::{Command, DISK_FAILURE_EXIT_STATUS};
use slotsim_scenario::{DiskMode, NodeAction};
use slotsim_store::DiskFault;
use slotsim_types::NodeId;

use super::jobs::NodeProcess;
use crate::plan::Plan;

/// How many slots a `stale` disk is behind.
const STALE_SLOT_COUNT: u64 = 10;

/// The faults that are in force on a node.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct ActiveFaults {
    pub is_crashed: bool,
    pub is_paused: bool,
    pub is_disk_full: bool,
}

impl ActiveFaults {
    /// The node process applies clock offsets and disk delays itself.
    pub fn apply_action(&mut self, action: NodeAction) {
        match action {
            NodeAction::Crash => (self.is_crashed, self.is_paused) = (true, false),
            NodeAction::Restart(_) => self.is_crashed = false,
            NodeAction::Pause => self.is_paused = true,
            NodeAction::Resume => self.is_paused = false,
            NodeAction::SetDiskFull(is_full) => self.is_disk_full = is_full,
            NodeAction::SetClockOffset(_) | NodeAction::SetDiskDelay(_) => {}
        }
    }
}

/// Why a node that no `crash` fault covers is not restarted.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum RestartBlocker {
    /// It lasts until the `disk-full` fault ends.
    DiskFull,
    /// It lasts until a later `crash` fault ends.
    UnexpectedExit,
}

pub struct RunningNode {
    pub process: NodeProcess,
    pub is_listening: bool,
    pub is_killed: bool,
    is_paused: bool,
    /// The start of slot 0 that the process was last given.
    genesis_unix_nanos: Option<i64>,
    fault_command_count: usize,
}

pub enum NodeState {
    Down,
    /// A job is starting the node. It may print its ready line before that job reports.
    Spawning {
        is_listening: bool,
    },
    Running(RunningNode),
    /// A job is recording the outage.
    Recording,
}

pub struct HostedNode {
    pub id: NodeId,
    pub state: NodeState,
    pub faults: ActiveFaults,
    /// Set by the start of a crash until the next process is spawned, so that even the shortest crash ends the process.
    pub is_kill_due: bool,
    pub has_unrecorded_exit: bool,
    pub pending_disk_faults: Vec<DiskFault>,
    pub restart_blocker: Option<RestartBlocker>,
    /// Whether the next start is a restart (R1).
    pub has_run: bool,
}

impl HostedNode {
    pub fn new(id: NodeId, has_run: bool) -> HostedNode {
        HostedNode {
            id,
            state: NodeState::Down,
            faults: ActiveFaults::default(),
            is_kill_due: false,
            has_unrecorded_exit: false,
            pending_disk_faults: Vec::new(),
            restart_blocker: None,
            has_run,
        }
    }

    /// Takes `action`. `seed` selects the bytes of a corrupt disk.
    pub fn apply_action(&mut self, action: NodeAction, seed: u64) {
        self.faults.apply_action(action);
        match action {
            NodeAction::Crash => self.is_kill_due = true,
            NodeAction::Restart(disk_mode) => {
                self.restart_blocker.take_if(|blocker| *blocker == RestartBlocker::UnexpectedExit);
                self.pending_disk_faults.extend(match disk_mode {
                    DiskMode::Keep => None,
                    DiskMode::DropUnsynced => Some(DiskFault::DropUnsynced),
                    DiskMode::Stale => Some(DiskFault::Stale { slot_count: STALE_SLOT_COUNT }),
                    DiskMode::Corrupt => Some(DiskFault::Corrupt { seed }),
                    DiskMode::Empty => Some(DiskFault::Empty),
                });
            }
            NodeAction::SetDiskFull(false) => {
                self.restart_blocker.take_if(|blocker| *blocker == RestartBlocker::DiskFull);
            }
            _ => {}
        }
    }

    pub fn get_pid(&self) -> Option<Pid> {
        match &self.state {
            NodeState::Running(running) => Some(running.get_pid()),
            _ => None,
        }
    }

    pub fn is_stopped_from_outside(&self) -> bool {
        let flags = WaitPidFlag::WSTOPPED | WaitPidFlag::WNOHANG | WaitPidFlag::WNOWAIT;
        matches!(&self.state, NodeState::Running(running)
            if !running.is_paused && matches!(waitid(Id::Pid(running.get_pid()), flags), Ok(WaitStatus::Stopped(..))))
    }

    pub fn is_listening(&self) -> bool {
        matches!(&self.state, NodeState::Running(running) if running.is_listening)
    }

    /// Returns whether the node is down with no job running or due.
    pub fn is_idle(&self) -> bool {
        matches!(self.state, NodeState::Down) && !self.has_unrecorded_exit && self.pending_disk_faults.is_empty()
    }

    /// Returns whether the process is in the state that the faults require.
    pub fn is_settled(&self) -> bool {
        match &self.state {
            NodeState::Running(running) => {
                running.is_listening && !running.is_killed && running.genesis_unix_nanos.is_some()
            }
            _ => self.is_idle() && (self.faults.is_crashed || self.restart_blocker.is_some()),
        }
    }

    /// Sends a running process the signals and commands that it lacks.
    pub fn update_process(&mut self, plan: &Plan) {
        let NodeState::Running(running) = &mut self.state else { return };
        if running.is_killed {
            return;
        }
        let table = plan.clock_table.as_ref();
        let attach_node =
            || table.zip(plan.get_time()).into_iter().for_each(|(table, time)| table.attach_node(self.id, time));
        let detach_node = || table.into_iter().for_each(|table| table.detach_node(self.id));
        if self.is_kill_due {
            detach_node();
            running.is_killed = true;
            return running.send_signal(Signal::SIGKILL);
        }
        if running.is_paused && !self.faults.is_paused {
            attach_node();
            running.set_paused(false);
        }
        // A paused process reads nothing, so its commands wait here instead of filling the socket's buffer.
        if running.is_paused {
            return;
        }
        if running.fault_command_count != plan.fault_commands.len() {
            running.fault_command_count = plan.fault_commands.len();
            running.send_command(&Command::SetFaults { commands: plan.fault_commands.clone() });
        }
        if let Some(genesis_unix_nanos) = plan.genesis_unix_nanos {
            match running.genesis_unix_nanos.replace(genesis_unix_nanos) {
                None => {
                    attach_node();
                    running.send_command(&Command::Start { genesis_unix_nanos, is_restart: self.has_run })
                }
                Some(known) if known == genesis_unix_nanos => {}
                Some(_) => running.send_command(&Command::CorrectClock { genesis_unix_nanos }),
            }
            self.has_run = true;
        }
        if self.faults.is_paused && running.genesis_unix_nanos.is_some() {
            detach_node();
            running.set_paused(true);
        }
    }
}

impl RunningNode {
    pub fn new(process: NodeProcess, is_listening: bool) -> RunningNode {
        RunningNode {
            process,
            is_listening,
            is_killed: false,
            is_paused: false,
            genesis_unix_nanos: None,
            fault_command_count: 0,
        }
    }

    fn get_pid(&self) -> Pid {
        Pid::from_raw(self.process.child.id() as i32)
    }

    /// Signals the process. Its pid is valid until it is reaped, so this cannot fail or reach another process.
    fn send_signal(&self, signal: Signal) {
        let _ = kill(self.get_pid(), signal);
    }

    /// Ends the node's standard input. It kills a node that is paused or whose exit `is_overdue`.
    pub fn request_exit(&mut self, is_overdue: bool) {
        let _ = self.process.commands.shutdown(Shutdown::Write);
        if self.is_paused || is_overdue {
            self.is_killed = true;
            self.send_signal(Signal::SIGKILL);
        }
    }

    fn set_paused(&mut self, is_paused: bool) {
        let _guard = crate::job_control::defer_suspension();
        self.is_paused = is_paused;
        self.send_signal(if is_paused { Signal::SIGSTOP } else { Signal::SIGCONT });
    }

    /// A node that cannot be given a command has exited or hangs. Either way it is reported once it is reaped.
    fn send_command(&mut self, command: &Command) {
        if command.write_to(&mut self.process.commands).is_err() {
            self.send_signal(Signal::SIGABRT);
        }
    }
}

/// How a node process ended.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum ExitCause {
    Expected,
    InjectedDiskFull,
    ExternalSignal,
    Failure,
}

impl ExitCause {
    pub fn classify(status: ExitStatus, is_killed: bool, is_stopping: bool, has_disk_full_fault: bool) -> ExitCause {
        match (status.code(), status.signal().and_then(|signal| Signal::try_from(signal).ok())) {
            (Some(0), _) if is_stopping => ExitCause::Expected,
            (_, Some(Signal::SIGKILL)) if is_killed => ExitCause::Expected,
            (_, Some(Signal::SIGKILL | Signal::SIGTERM)) => ExitCause::ExternalSignal,
            (Some(code), _) if code == i32::from(DISK_FAILURE_EXIT_STATUS) && has_disk_full_fault => {
                ExitCause::InjectedDiskFull
            }
            _ => ExitCause::Failure,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_exits_that_a_fault_explains_are_expected() {
        let [success, disk_failure, killed, aborted] = [0, 4 << 8, 9, 6].map(ExitStatus::from_raw);
        for (status, is_killed, is_stopping, has_disk_full_fault, expected) in [
            (success, false, true, false, ExitCause::Expected),
            (success, false, false, false, ExitCause::Failure),
            (killed, true, false, false, ExitCause::Expected),
            (killed, false, false, false, ExitCause::ExternalSignal),
            (aborted, true, true, true, ExitCause::Failure),
            (disk_failure, false, false, true, ExitCause::InjectedDiskFull),
            (disk_failure, false, false, false, ExitCause::Failure),
        ] {
            assert_eq!(ExitCause::classify(status, is_killed, is_stopping, has_disk_full_fault), expected, "{status}");
        }
    }
}
