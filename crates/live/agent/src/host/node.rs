//! The state of one node on its host: what the faults require, and what its process is doing.

use std::os::unix::process::ExitStatusExt;
use std::process::ExitStatus;
use std::time::Duration;

use nix::sys::signal::{Signal, kill};
use nix::sys::wait::{Id, WaitPidFlag, WaitStatus, waitid};
use nix::unistd::Pid;
use slotsim_control::layout::get_role_and_index;
use slotsim_control::plan::Plan;
use slotsim_node::{
    Command, DISK_FAILURE_EXIT_STATUS, GenerationStart, INVALID_CHECKPOINT_EXIT_STATUS, REPLAY_MISMATCH_EXIT_STATUS,
    Replay, ReplayOutcome, start_replay,
};
use slotsim_scenario::{DiskMode, NodeAction, TimedNodeAction, count_stale_slots, derive_disk_seed};
use slotsim_store::DiskFault;
use slotsim_supervisor::{BranchPoint, GenerationId};
use slotsim_switch::Switch;
use slotsim_types::{Config, MonotonicTime, NodeId, ProtocolTime};

use super::launcher::{CommandChannel, NodeProcess};
use super::outage::Outage;

const PANIC_EXIT_STATUS: i32 = 101;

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
    /// On the wall clock. It lasts until a later `crash` fault ends.
    UnexpectedExit,
    /// It lasts until the next generation starts, and the protocol clock waits meanwhile.
    Recovery,
}

/// What the protocol clock knows of a node.
#[derive(Clone, Copy, PartialEq)]
enum Attachment {
    Detached,
    Held,
    Attached,
}

pub struct RunningNode {
    pub process: NodeProcess,
    pub is_listening: bool,
    pub is_killed: bool,
    pub has_timed_out: bool,
    is_paused: bool,
    /// The start of slot 0 that the process was last given.
    genesis_monotonic_time: Option<MonotonicTime>,
    fault_command_count: usize,
    generation: GenerationId,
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
    /// An exit that is not in the event log yet.
    pub outage: Option<Outage>,
    /// Each has the restart whose disk mode it is.
    pub pending_disk_faults: Vec<(DiskFault, TimedNodeAction)>,
    pub restart_blocker: Option<RestartBlocker>,
    /// Whether the next start is a restart (R1).
    pub has_run: bool,
    pub start_count: u64,
    /// What the process gets in place of [`Command::Start`].
    pub pending_replay: Option<Replay>,
    /// Whether the event log needs no entry for the end of the current process.
    pub is_outage_recorded: bool,
    attachment: Attachment,
}

impl HostedNode {
    pub fn new(id: NodeId, has_run: bool, faults: ActiveFaults) -> HostedNode {
        HostedNode {
            id,
            state: NodeState::Down,
            faults,
            is_kill_due: false,
            outage: None,
            pending_disk_faults: Vec::new(),
            restart_blocker: None,
            has_run,
            start_count: 0,
            pending_replay: None,
            is_outage_recorded: false,
            attachment: Attachment::Detached,
        }
    }

    /// Queues the damage to the disk, if `action` is a restart with a disk mode.
    pub fn add_disk_fault(&mut self, config: &Config, restart @ TimedNodeAction { time, action, .. }: TimedNodeAction) {
        let NodeAction::Restart(disk_mode) = action else { return };
        let seed = derive_disk_seed(config, self.id, time);
        let fault = match disk_mode {
            DiskMode::Keep => return,
            DiskMode::DropUnsynced => DiskFault::DropUnsynced,
            DiskMode::Stale => DiskFault::Stale { slot_count: count_stale_slots(seed) },
            DiskMode::Corrupt => DiskFault::Corrupt { seed },
            DiskMode::Empty => DiskFault::Empty,
        };
        self.pending_disk_faults.push((fault, restart));
    }

    pub fn apply_action(&mut self, action: NodeAction) {
        self.faults.apply_action(action);
        match action {
            NodeAction::Crash => self.is_kill_due = true,
            NodeAction::Restart(_) => {
                self.restart_blocker.take_if(|blocker| *blocker == RestartBlocker::UnexpectedExit);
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

    /// Returns whether a stop from outside has ended since the previous call. The kernel keeps that until it is read.
    pub fn take_outside_continuation(&self) -> bool {
        matches!(&self.state, NodeState::Running(running) if running.take_continuation() && !running.is_paused)
    }

    pub fn is_listening(&self) -> bool {
        matches!(&self.state, NodeState::Running(running) if running.is_listening)
    }

    /// Returns whether the node is down with no job running or due.
    pub fn is_idle(&self) -> bool {
        matches!(self.state, NodeState::Down) && self.outage.is_none() && self.pending_disk_faults.is_empty()
    }

    /// Returns whether the process is in the state that the faults require.
    pub fn is_settled(&self) -> bool {
        match &self.state {
            _ if self.is_recovering() || self.pending_replay.is_some() => false,
            NodeState::Running(running) => {
                running.is_listening && !running.is_killed && running.genesis_monotonic_time.is_some()
            }
            _ => self.is_idle() && (self.faults.is_crashed || self.restart_blocker.is_some()),
        }
    }

    /// Returns whether a job or a kill is changing the node's process or files.
    pub fn is_changing(&self) -> bool {
        match &self.state {
            NodeState::Running(running) => running.is_killed || self.is_kill_due,
            _ => !self.is_idle(),
        }
    }

    fn is_recovering(&self) -> bool {
        self.restart_blocker == Some(RestartBlocker::Recovery)
    }

    /// Returns whether the clock waits for the node to start, or to answer a grant that it `is_busy` with.
    pub fn is_awaited(&self, is_busy: bool) -> bool {
        (self.attachment == Attachment::Held && !self.is_recovering() && self.pending_disk_faults.is_empty())
            || (self.attachment == Attachment::Attached && is_busy)
    }

    /// Makes the clock wait until the node is settled, and returns the time at which it waits.
    pub fn hold_clock(&mut self, switch: &Switch) -> ProtocolTime {
        self.attachment = Attachment::Held;
        switch.update_scheduler(|scheduler| scheduler.hold_node(self.id))
    }

    /// Ends the clock's wait for a node that has moved to another host.
    pub fn release_clock(self, switch: &Switch) {
        if self.attachment != Attachment::Detached {
            switch.update_scheduler(|scheduler| scheduler.detach_node(self.id));
        }
    }

    /// Tells the clock whether to wait for the node.
    pub fn update_attachment(&mut self, switch: &Switch) {
        let attachment = match &self.state {
            // Its unfinished inputs must hold the clock until its exit halts it, and `hold_node` would skip them.
            NodeState::Running(running) if running.has_timed_out => return,
            _ if !self.is_settled() => Attachment::Held,
            NodeState::Running(_) => Attachment::Attached,
            _ => Attachment::Detached,
        };
        let previous = std::mem::replace(&mut self.attachment, attachment);
        if previous != attachment {
            switch.update_scheduler(|scheduler| {
                if previous == Attachment::Detached {
                    scheduler.hold_node(self.id);
                }
                match attachment {
                    Attachment::Detached => scheduler.detach_node(self.id),
                    Attachment::Held => _ = scheduler.hold_node(self.id),
                    Attachment::Attached => scheduler.attach_node(self.id),
                }
            });
        }
    }

    /// Notes the end of the process for a `cause` that a fault or a stop explains.
    pub fn record_expected_exit(&mut self, cause: ExitCause, outage: Option<Outage>, has_failed_write: bool) {
        // After a failed write the node has logged its outage itself, at the modelled time.
        self.outage = outage.filter(|_| !self.is_outage_recorded && !has_failed_write);
        if cause == ExitCause::InjectedDiskFull && self.faults.is_disk_full {
            self.restart_blocker.get_or_insert(RestartBlocker::DiskFull);
        }
    }

    /// Returns whether the faults let the node run.
    pub fn may_start(&self) -> bool {
        !self.faults.is_crashed && self.restart_blocker.is_none()
    }

    pub fn stop_for_recovery(&mut self) {
        self.is_kill_due |= !self.is_idle();
        self.restart_blocker.get_or_insert(RestartBlocker::Recovery);
    }

    /// Makes the node wait for its part, after the clock was rewound. Its process is kept unless its store `is_lost`.
    pub fn enter_replay(&mut self, is_lost: bool) {
        (self.faults, self.attachment) = (ActiveFaults::default(), Attachment::Detached);
        (self.restart_blocker, self.pending_replay) = (Some(RestartBlocker::Recovery), None);
        (self.is_kill_due, self.is_outage_recorded) = (is_lost, true);
    }

    /// Ends the process if one of `faults`, which are those at the end of the replay, has stopped its node.
    pub fn leave_replay(&mut self, faults: ActiveFaults, outcome: ReplayOutcome) {
        let is_stopped = !matches!(outcome, ReplayOutcome::Running);
        (self.faults, self.is_kill_due, self.is_outage_recorded) = (faults, is_stopped, is_stopped);
        let is_blocked = matches!(outcome, ReplayOutcome::FailedWrite) && faults.is_disk_full;
        self.restart_blocker = is_blocked.then_some(RestartBlocker::DiskFull);
    }

    /// Notes that the new process gets a state instead of [`Command::Start`].
    pub fn skip_start_command(&mut self, plan: &Plan) {
        if let NodeState::Running(running) = &mut self.state {
            (running.genesis_monotonic_time, self.has_run) = (plan.genesis_monotonic_time, true);
        }
    }

    pub fn end_hung_process(&mut self) {
        if let NodeState::Running(running @ RunningNode { is_killed: false, .. }) = &mut self.state {
            (running.is_killed, running.has_timed_out) = (true, true);
            running.send_signal(Signal::SIGKILL);
        }
    }

    /// Sends a running process the signals and commands that it lacks.
    pub fn update_process(&mut self, plan: &Plan, config: &Config) {
        let is_recovering = self.is_recovering();
        let NodeState::Running(running) = &mut self.state else { return };
        if running.is_killed {
            return;
        }
        if self.is_kill_due {
            running.is_killed = true;
            return running.send_signal(Signal::SIGKILL);
        }
        if running.is_paused && !self.faults.is_paused {
            running.set_paused(false);
        }
        // A paused process reads nothing, so its commands wait here instead of filling the socket's buffer.
        if running.is_paused {
            return;
        }
        if std::mem::replace(&mut running.generation, plan.generation) != plan.generation {
            let lineage = plan.log.iter().flat_map(|log| log.lineage.list_branch_points(plan.clock_table.is_none()));
            let get_slot = |point| match point {
                BranchPoint::Slot(slot) => slot,
                BranchPoint::Time(time) => config.get_slot_at(time),
            };
            let generations = lineage.map(|(GenerationId { number, id }, point)| GenerationStart {
                number,
                id,
                first_slot: point.map(get_slot),
            });
            running.send_command(&Command::SetGenerations { generations: generations.collect() });
        }
        if running.fault_command_count != plan.fault_commands.len() {
            running.fault_command_count = plan.fault_commands.len();
            running.send_command(&Command::SetFaults { commands: plan.fault_commands.clone() });
        }
        if let Some(genesis_monotonic_time) = plan.genesis_monotonic_time.filter(|_| !is_recovering) {
            if let (Some(replay), CommandChannel::Switch(switch, _)) =
                (self.pending_replay.take(), &running.process.commands)
            {
                start_replay(switch, self.id, replay);
                running.genesis_monotonic_time = Some(genesis_monotonic_time);
            }
            match running.genesis_monotonic_time.replace(genesis_monotonic_time) {
                None => running.send_command(&Command::Start { genesis_monotonic_time, is_restart: self.has_run }),
                Some(known) if known == genesis_monotonic_time => {}
                Some(_) => running.send_command(&Command::CorrectClock { genesis_monotonic_time }),
            }
            self.has_run = true;
        }
        // On the protocol clock the machine model pauses the node, because its link and its disk keep working.
        let is_wall_clock = matches!(running.process.commands, CommandChannel::Socket(_));
        if is_wall_clock && self.faults.is_paused && running.genesis_monotonic_time.is_some() && running.is_listening {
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
            has_timed_out: false,
            is_paused: false,
            genesis_monotonic_time: None,
            fault_command_count: 0,
            generation: GenerationId::default(),
        }
    }

    fn get_pid(&self) -> Pid {
        self.process.pid
    }

    /// Signals the process. Its pid is valid until it is reaped, so this cannot fail or reach another process.
    fn send_signal(&self, signal: Signal) {
        let _ = kill(self.get_pid(), signal);
    }

    /// Ends the node's standard input. It kills a node that is paused or whose exit `is_overdue`.
    pub fn request_exit(&mut self, is_overdue: bool) {
        self.process.commands.close_input();
        if self.is_paused || is_overdue {
            self.is_killed = true;
            self.send_signal(Signal::SIGKILL);
        }
    }

    fn set_paused(&mut self, is_paused: bool) {
        let _guard = slotsim_control::job_control::defer_suspension();
        self.is_paused = is_paused;
        self.send_signal(if is_paused { Signal::SIGSTOP } else { Signal::SIGCONT });
        // The end of a `pause` fault is no unplanned failure.
        self.take_continuation();
    }

    /// Returns whether the process was stopped and has continued since the previous call.
    fn take_continuation(&self) -> bool {
        let flags = WaitPidFlag::WCONTINUED | WaitPidFlag::WNOHANG;
        matches!(waitid(Id::Pid(self.get_pid()), flags), Ok(WaitStatus::Continued(_)))
    }

    /// A node that cannot be given a command has exited or hangs. Either way it is reported once it is reaped.
    fn send_command(&mut self, command: &Command) {
        if self.process.commands.send_command(command).is_err() {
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
    /// It exited with an error, such as that of a disk that is really full.
    Error,
    /// It panicked or crashed.
    Defect,
    ReplayMismatch,
    InvalidCheckpoint,
}

impl ExitCause {
    pub fn classify(status: ExitStatus, is_killed: bool, is_stopping: bool, has_disk_full_fault: bool) -> ExitCause {
        match (status.code(), status.signal().and_then(|signal| Signal::try_from(signal).ok())) {
            (Some(0), _) if is_stopping => ExitCause::Expected,
            (_, Some(Signal::SIGKILL)) if is_killed => ExitCause::Expected,
            (_, Some(Signal::SIGABRT | Signal::SIGSEGV | Signal::SIGILL | Signal::SIGFPE))
            | (Some(PANIC_EXIT_STATUS), _) => ExitCause::Defect,
            (None, _) => ExitCause::ExternalSignal,
            (Some(code), _) if code == i32::from(DISK_FAILURE_EXIT_STATUS) && has_disk_full_fault => {
                ExitCause::InjectedDiskFull
            }
            (Some(code), _) if code == i32::from(REPLAY_MISMATCH_EXIT_STATUS) => ExitCause::ReplayMismatch,
            (Some(code), _) if code == i32::from(INVALID_CHECKPOINT_EXIT_STATUS) => ExitCause::InvalidCheckpoint,
            _ => ExitCause::Error,
        }
    }
}

/// Describes an unexpected exit at `time`. `timeout` is set if the process was killed because it did not answer for that long.
pub fn describe_exit(
    config: &Config,
    node: NodeId,
    time: ProtocolTime,
    (status, timeout): (ExitStatus, Option<Duration>),
    stderr: &str,
) -> String {
    let ((role, index), slot) = (get_role_and_index(config, node), config.get_slot_at(time));
    match timeout {
        Some(timeout) => format!("{role} {index} did not answer for {timeout:?} in slot {slot}, and was killed"),
        None if stderr.is_empty() => format!("{role} {index} ended unexpectedly in slot {slot} ({status})"),
        None => format!("{role} {index} ended unexpectedly in slot {slot} ({status}): {stderr}"),
    }
}

#[cfg(test)]
mod tests {
    use std::os::unix::net::UnixStream;
    use std::process::Stdio;
    use std::sync::Arc;

    use slotsim_clock::{ClockTable, Window};
    use slotsim_switch::SwitchSettings;

    use super::*;

    #[test]
    fn only_exits_that_a_fault_explains_are_expected() {
        let [success, disk_failure, killed, aborted] = [0, 4 << 8, 9, 6].map(ExitStatus::from_raw);
        for (status, is_killed, is_stopping, has_disk_full_fault, expected) in [
            (success, false, true, false, ExitCause::Expected),
            (success, false, false, false, ExitCause::Error),
            (killed, true, false, false, ExitCause::Expected),
            (killed, false, false, false, ExitCause::ExternalSignal),
            (aborted, true, true, true, ExitCause::Defect),
            (disk_failure, false, false, true, ExitCause::InjectedDiskFull),
            (disk_failure, false, false, false, ExitCause::Error),
        ] {
            assert_eq!(ExitCause::classify(status, is_killed, is_stopping, has_disk_full_fault), expected, "{status}");
        }
    }

    #[test]
    fn hung_node_holds_the_clock_at_its_unfinished_input_after_the_kill() {
        let settings = SwitchSettings {
            window: Arc::new(Window::new(vec![50])),
            slot_duration: 1000,
            is_paced: false,
            core_count: 1,
            mapping_capacity: 0,
            host_index: 0,
            table: Arc::new(ClockTable::create().unwrap()),
            on_barrier: Box::new(|| {}),
        };
        let switch = Switch::start(settings, None).unwrap();
        let mut child = std::process::Command::new("cat").stdin(Stdio::piped()).spawn().unwrap();
        let (pid, commands) = (Pid::from_raw(child.id() as i32), CommandChannel::Socket(UnixStream::pair().unwrap().0));
        let mut running = RunningNode::new(NodeProcess { pid, commands, stderr_offset: 0 }, true);
        running.genesis_monotonic_time = Some(MonotonicTime::ZERO);
        let mut node = HostedNode::new(NodeId(0), false, ActiveFaults::default());
        node.state = NodeState::Running(running);
        node.update_attachment(&switch);
        // The input time is ahead of the node's next input, as on the guided schedule.
        switch.update_scheduler(|scheduler| scheduler.set_start_time(ProtocolTime::from_nanos(5000)));

        node.end_hung_process();
        node.update_attachment(&switch);
        assert_eq!(child.wait().unwrap().signal(), Some(Signal::SIGKILL as i32));
        assert_eq!(switch.read_scheduler(|scheduler| scheduler.get_minima().next_time), ProtocolTime::ZERO);
    }

    #[test]
    fn ended_stop_is_found_once_unless_it_was_a_pause() {
        let mut child = std::process::Command::new("cat").stdin(Stdio::piped()).spawn().unwrap();
        let (pid, commands) = (Pid::from_raw(child.id() as i32), CommandChannel::Socket(UnixStream::pair().unwrap().0));
        let mut node = HostedNode::new(NodeId(0), false, ActiveFaults::default());
        node.state = NodeState::Running(RunningNode::new(NodeProcess { pid, commands, stderr_offset: 0 }, true));
        let wait_for_stop = || waitid(Id::Pid(pid), WaitPidFlag::WSTOPPED | WaitPidFlag::WNOWAIT).unwrap();

        kill(pid, Signal::SIGSTOP).unwrap();
        wait_for_stop();
        kill(pid, Signal::SIGCONT).unwrap();
        let after_stop =
            [node.is_stopped_from_outside(), node.take_outside_continuation(), node.take_outside_continuation()];

        let NodeState::Running(running) = &mut node.state else { unreachable!() };
        running.set_paused(true);
        wait_for_stop();
        running.set_paused(false);
        let after_pause = node.take_outside_continuation();
        child.kill().and_then(|()| child.wait()).unwrap();
        assert_eq!((after_stop, after_pause), ([false, true, false], false));
    }
}
