//! Kills and suspends processes of a live run in seeded slots. No fault asks for that, so it must change no row.

use rustix::process::{Pid, Signal, kill_process};
use serde::Deserialize;
use slotsim_types::derive_index;
use std::process::{Child, ExitStatus};
use std::{fs, io, path::Path, thread, time::Duration};

const MAX_KILL_COUNT: usize = 4;
const POLL_INTERVAL: Duration = Duration::from_millis(5);
/// The limit on the wall time between a kill's slot, or the previous kill, and that kill.
const MAX_DELAY_MILLISECONDS: usize = 300;
const MAX_STALL_COUNT: usize = 16;
/// The nodes of a small run reach the checker's limit within this time.
const STALL_DURATION: Duration = Duration::from_millis(150);
const COORDINATOR_SIGNALS: [Signal; 4] = [Signal::KILL, Signal::KILL, Signal::INT, Signal::TERM];

#[derive(Deserialize)]
pub struct Endpoint {
    pub role: String,
    pub url: String,
    pub pid: Option<i32>,
}

/// Kills processes of the run in `run_directory` until `has_ended`. Half of the kills follow another one at once, so that they
/// interrupt its recovery. A quarter hit every node.
pub fn kill_node_processes(run_directory: &Path, seed: u64, slot_count: usize, has_ended: impl Fn() -> bool) {
    let draw = |stream, index: usize, bound| derive_index(seed, stream, &[index as u64], bound);
    let kill_count = draw("kill-count", 0, MAX_KILL_COUNT + 1);
    let mut slots = Vec::from_iter((0..kill_count).map(|index| 1 + draw("kill-slot", index, slot_count.max(1))));
    slots.sort_unstable();
    for (index, slot) in slots.into_iter().enumerate() {
        let is_overlapping = index > 0 && draw("kill-overlap", index, 2) == 0;
        while !is_overlapping && count_rows(run_directory) < slot && !has_ended() {
            thread::sleep(POLL_INTERVAL);
        }
        if has_ended() {
            return;
        }
        thread::sleep(Duration::from_millis(draw("kill-delay", index, MAX_DELAY_MILLISECONDS) as u64));
        let mut pids = read_pids(run_directory);
        if !pids.is_empty() && draw("kill-all", index, 4) != 0 {
            pids = vec![pids[draw("kill-node", index, pids.len())]];
        }
        pids.into_iter().for_each(|pid| kill_process_of_run(run_directory, pid));
    }
}

/// Kills up to three processes of a run in segments: its worker, or nodes. A task that fails five times stops the run.
pub fn kill_worker_processes(run_directory: &Path, seed: u64, slot_count: usize, has_ended: impl Fn() -> bool) {
    let draw = |stream, index: usize, bound: usize| derive_index(seed, stream, &[index as u64], bound.max(1));
    for index in 0..draw("worker-kill-count", 0, 4) {
        let slot = draw("worker-kill-slot", index, slot_count / 2);
        while (count_rows(run_directory) < slot || !run_directory.join("segments/workers").exists()) && !has_ended() {
            thread::sleep(POLL_INTERVAL);
        }
        thread::sleep(Duration::from_millis(draw("worker-kill-delay", index, MAX_DELAY_MILLISECONDS) as u64));
        let subcommand = if draw("worker-kill-target", index, 3) == 0 { "worker" } else { "node-template" };
        let pids = list_processes(run_directory, subcommand);
        if let Some(pid) = pids.get(draw("worker-kill-process", index, pids.len())).copied().and_then(Pid::from_raw) {
            kill_process_of_run(run_directory, pid);
        }
    }
}

/// Returns the processes of `slotsim SUBCOMMAND` whose command line names `directory`, which must be canonical.
pub fn list_processes(directory: &Path, subcommand: &str) -> Vec<i32> {
    let entries = fs::read_dir("/proc").into_iter().flatten().flatten();
    let has_subcommand = |pid: &i32| {
        let command_line = fs::read(format!("/proc/{pid}/cmdline")).unwrap_or_default();
        command_line.split(|&byte| byte == 0).nth(1) == Some(subcommand.as_bytes())
    };
    let pids = entries.filter_map(|entry| entry.file_name().to_str()?.parse().ok());
    pids.filter(has_subcommand).filter(|&pid| is_process_of_run(directory, pid)).collect()
}

/// Suspends `coordinator` repeatedly, so that its checker lags, and returns its exit status. In half of the runs, it
/// kills or interrupts that process in the first half of the slots, and returns `None`.
pub fn disrupt_coordinator(
    mut coordinator: Child,
    run_directory: &Path,
    seed: u64,
    slot_count: usize,
) -> io::Result<Option<ExitStatus>> {
    let draw = |stream, bound: usize| derive_index(seed, stream, &[], bound.max(1));
    let (stall_slot, mut stall_count) = (1 + draw("stall-slot", slot_count), draw("stall-count", MAX_STALL_COUNT + 1));
    let kill_signal = COORDINATOR_SIGNALS.get(draw("kill-coordinator", 2 * COORDINATOR_SIGNALS.len()));
    let kill_slot = 1 + draw("kill-coordinator-slot", slot_count / 2);
    // The id remains that of `coordinator` until a wait has returned its status.
    let pid = Pid::from_child(&coordinator);
    loop {
        if let Some(status) = coordinator.try_wait()? {
            return Ok(Some(status));
        }
        let row_count = count_rows(run_directory);
        if let Some(&signal) = kill_signal.filter(|_| row_count >= kill_slot) {
            kill_process(pid, signal)?;
            return coordinator.wait().map(|_| None);
        }
        if row_count >= stall_slot && stall_count > 0 {
            stall_count -= 1;
            kill_process(pid, Signal::STOP)?;
            thread::sleep(STALL_DURATION);
            kill_process(pid, Signal::CONT)?;
        }
        thread::sleep(POLL_INTERVAL);
    }
}

fn count_rows(run_directory: &Path) -> usize {
    fs::read_to_string(run_directory.join("slots.csv")).map_or(0, |text| text.lines().skip(1).count())
}

pub fn read_endpoints(run_directory: &Path) -> Vec<Endpoint> {
    let bytes = fs::read(run_directory.join("endpoints.json")).unwrap_or_default();
    serde_json::from_slice(&bytes).unwrap_or_default()
}

fn read_pids(run_directory: &Path) -> Vec<Pid> {
    read_endpoints(run_directory).into_iter().filter_map(|endpoint| Pid::from_raw(endpoint.pid?)).collect()
}

/// Returns whether the command line of process `pid` names `run_directory`, which must be canonical.
pub fn is_process_of_run(run_directory: &Path, pid: i32) -> bool {
    let command_line = fs::read(format!("/proc/{pid}/cmdline")).unwrap_or_default();
    let directory = run_directory.as_os_str().as_encoded_bytes();
    command_line.split(|&byte| byte == 0).any(|argument| argument.starts_with(directory))
}

/// Does nothing if the process has ended, also if another one has got its `pid`.
#[cfg(target_os = "linux")]
fn kill_process_of_run(run_directory: &Path, pid: Pid) {
    use rustix::process::{PidfdFlags, pidfd_open, pidfd_send_signal};

    let Ok(process) = pidfd_open(pid, PidfdFlags::empty()) else { return };
    if is_process_of_run(run_directory, pid.as_raw_nonzero().get()) {
        _ = pidfd_send_signal(process, Signal::KILL);
    }
}

/// Other systems have no live engine, and so no node processes.
#[cfg(not(target_os = "linux"))]
fn kill_process_of_run(_run_directory: &Path, _pid: Pid) {}
