//! Unplanned failures during injected faults and with retention. The run keeps the rows of a virtual run, and the ids and
//! roots that its nodes had published.

use std::fs;
use std::process::Output;
use std::thread::sleep;
use std::time::Duration;

use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use serde_json::Value;
use slotsim_results::FailureKind;

use crate::cluster::{Process, Workspace, assert_output, get_parent_pid, get_process_state, wait_until};
use crate::engine_agreement::NODE_FAULTS;
use crate::hosts::{FREQUENT_CHECKPOINTS, create_host_options, kill_process, spawn_host};

const NODE_COUNT: usize = 9;

struct ObservedRun {
    workspace: Workspace,
    /// The longest list that a node has served before a failure.
    records: Vec<Value>,
}

impl ObservedRun {
    fn new() -> ObservedRun {
        ObservedRun { workspace: Workspace::new(40, NODE_FAULTS), records: Vec::new() }
    }

    fn spawn_run(&self, options: &str) -> Process {
        self.workspace.spawn(&format!("run small.toml --output out {options}"))
    }

    fn spawn_cluster(&self, options: &str, host_count: usize) -> (Process, Vec<Process>) {
        let unused_hosts = String::from_iter((host_count + 1..=5).map(|number| format!(",127.0.0.{number}")));
        let run = self.spawn_run(&options.replacen(&unused_hosts, "", 1));
        wait_until("the plan exists", || self.workspace.get_path("out/plan.json").exists());
        (run, (0..host_count).map(|index| spawn_host(&self.workspace, index)).collect())
    }

    /// Waits until a validator serves the record of `slot`, and checks that no earlier record has changed.
    fn wait_for_record(&mut self, slot: usize) {
        wait_until(&format!("slot {slot} is served"), || {
            let Some(Value::Array(records)) = [0, 2].iter().find_map(|&it| self.workspace.fetch_json(it, "/v1/slots"))
            else {
                return false;
            };
            for (record, expected) in records.iter().zip(&self.records) {
                assert!(
                    ["block_id", "post_state"].iter().all(|key| record[key] == expected[key]),
                    "{record}, {expected}"
                );
            }
            self.records.extend(records.into_iter().skip(self.records.len()));
            self.records.len() >= slot
        });
    }

    /// Returns the pid of the first running node from `first_index` on.
    fn wait_for_pid(&self, first_index: usize) -> i32 {
        let mut pid = None;
        wait_until("a node runs", || {
            let mut pids =
                (0..NODE_COUNT).filter_map(|offset| self.workspace.read_pid((first_index + offset) % NODE_COUNT));
            pid = pids.find(|&pid| get_process_state(pid).is_some());
            pid.is_some()
        });
        pid.unwrap()
    }

    /// Waits for the end of the agent's nodes, so that the next failure cannot select one of them.
    fn kill_agent(&self) {
        let agent_pid = get_parent_pid(self.wait_for_pid(0));
        // A stopped agent adds no pid to endpoints.json.
        kill(Pid::from_raw(agent_pid), Signal::SIGSTOP).unwrap();
        wait_until("the agent is stopped", || get_process_state(agent_pid) == Some('T'));
        let pids = Vec::from_iter((0..NODE_COUNT).filter_map(|index| self.workspace.read_pid(index)));
        kill_pid(agent_pid);
        wait_until("its nodes have ended", || pids.iter().all(|&pid| get_process_state(pid).is_none()));
    }

    /// Returns once the generation that `inject_failure` causes has begun, which is before its replay has ended.
    fn wait_for_recovery(&self, inject_failure: impl FnOnce()) {
        let generation = self.workspace.read_generation();
        inject_failure();
        wait_until("a generation begins", || self.workspace.read_generation() > generation);
    }

    #[track_caller]
    fn assert_undisturbed(&self, output: &Output, expected_kind: FailureKind) {
        for (record, row) in self.records.iter().zip(self.workspace.assert_run_is_undisturbed(output)) {
            assert_eq!(record["block_id"], serde_json::to_value(row.block_id).unwrap());
            assert_eq!(record["post_state"], serde_json::to_value(row.post_state).unwrap());
        }
        assert!(!self.workspace.get_path("out/hosts/0/checkpoints").exists());
        let failures = self.workspace.open_run().read_summary().unwrap().unplanned_failures;
        assert!(failures.iter().any(|failure| failure.kind == expected_kind), "{failures:?}");
    }
}

/// A fault may have ended the process first.
fn kill_pid(pid: i32) {
    _ = kill(Pid::from_raw(pid), Signal::SIGKILL);
}

fn assert_killed_nodes_change_no_row(options: &str, slots: impl Iterator<Item = usize>) {
    let mut observed = ObservedRun::new();
    let run = observed.spawn_run(options);
    for (index, slot) in slots.enumerate() {
        observed.wait_for_record(slot);
        let pids = Vec::from_iter((0..=index % NODE_COUNT).map(|offset| observed.wait_for_pid(slot + offset)));
        pids.into_iter().for_each(kill_pid);
    }
    observed.assert_undisturbed(&run.wait_for_output(), FailureKind::NodeExit);
}

#[test]
fn replay_of_every_node_fault_changes_no_row() {
    assert_killed_nodes_change_no_row("--set timing.slot=200ms", [1, 31].into_iter());
}

#[test]
#[ignore = "runs in real time"]
fn node_starts_again_after_its_template_was_killed_or_stopped() {
    let workspace = Workspace::new(100_000, "");
    let run = workspace.spawn("run small.toml --output out --set timing.slot=120ms --set prover.cost=1ms");
    workspace.wait_for_saved_slot(0, 1);
    for signal in [Signal::SIGKILL, Signal::SIGSTOP] {
        let node_pid = workspace.read_pid(0).unwrap();
        let read_file = |pid: i32, name: &str| fs::read(format!("/proc/{pid}/{name}")).unwrap_or_default();
        let is_template = |&pid: &i32| {
            read_file(pid, "cmdline") == read_file(node_pid, "cmdline") && !read_file(pid, "comm").starts_with(b"node-")
        };
        let mut pids = fs::read_dir("/proc").unwrap().flatten().filter_map(|it| it.file_name().to_str()?.parse().ok());
        let template_pid = pids.find(is_template).unwrap();
        kill(Pid::from_raw(template_pid), signal).unwrap();
        wait_until("the signal has taken effect", || matches!(get_process_state(template_pid), None | Some('T' | 'Z')));
        let slot = workspace.fetch_json(0, "/v1/status").unwrap()["slot"].as_u64().unwrap();
        kill_pid(node_pid);
        wait_until("the node has a new process", || workspace.read_pid(0).is_some_and(|pid| pid != node_pid));
        workspace.wait_for_saved_slot(0, slot + 3);
    }
    crate::store_damage::interrupt_run(&workspace, run);
    let summary = workspace.open_run().read_summary().unwrap();
    assert!(summary.unplanned_failures.iter().all(|failure| failure.kind != FailureKind::HostRestart));
    assert_eq!(summary.disturbed_from_slot, None);
}

#[test]
#[ignore = "runs in real time"]
fn any_number_of_killed_nodes_changes_no_row_during_any_node_fault() {
    assert_killed_nodes_change_no_row(FREQUENT_CHECKPOINTS, (1..34).step_by(2));
}

#[test]
#[ignore = "runs in real time"]
fn killed_agent_and_kills_during_its_recovery_change_no_row() {
    let mut observed = ObservedRun::new();
    let run = observed.spawn_run("");
    for slot in [8, 13, 23, 30] {
        observed.wait_for_record(slot);
        observed.wait_for_recovery(|| observed.kill_agent());
        observed.wait_for_recovery(|| kill_pid(observed.wait_for_pid(0)));
        observed.wait_for_recovery(|| observed.kill_agent());
    }
    observed.assert_undisturbed(&run.wait_for_output(), FailureKind::HostRestart);
}

#[test]
#[ignore = "runs in real time"]
fn damage_to_the_store_of_a_crashed_node_changes_no_row() {
    for (role, disk_mode, options, pattern) in [
        ("builder", "keep", "--checkpoint-interval 1h", "snapshot"),
        ("builder", "stale", "--checkpoint-interval 1h", "snapshot"),
        ("validator", "stale", "--checkpoint-interval 1h", ""),
        ("validator", "keep", FREQUENT_CHECKPOINTS, "log-"),
    ] {
        let settings = format!(
            "protocol.custody_retention_slots = 8\n\
             faults = [{{ kind = 'crash', {role}s = '0', slots = '36-54', disk = '{disk_mode}' }}]"
        );
        let mut observed = ObservedRun { workspace: Workspace::new(60, &settings), records: Vec::new() };
        let run = observed.spawn_run(&format!("{options} --set timing.slot=120ms"));
        run.hold_clock_at(52);
        // Builder 0 writes its first snapshot in slot 32.
        observed.wait_for_record(38);
        let entries = fs::read_dir(observed.workspace.get_path(&format!("out/nodes/{role}-0/data"))).unwrap().flatten();
        for entry in entries.filter(|entry| entry.file_name().to_string_lossy().starts_with(pattern)) {
            _ = fs::remove_file(entry.path());
        }
        observed.assert_undisturbed(&run.wait_for_output(), FailureKind::NodeExit);
    }
}

/// Kills the last `lost_count` hosts once `slot` is saved, and deletes their directories.
fn assert_lost_hosts_change_no_row(host_count: usize, lost_count: usize, slot: usize) {
    let (mut observed, (options, _ports)) = (ObservedRun::new(), create_host_options());
    let (run, mut hosts) =
        observed.spawn_cluster(&format!("{options} {FREQUENT_CHECKPOINTS} --failover-timeout 4s"), host_count);
    observed.wait_for_record(slot);
    observed.wait_for_recovery(|| {
        hosts.drain(host_count - lost_count..).for_each(kill_process);
        for index in hosts.len()..host_count {
            let path = observed.workspace.get_path(&format!("disks/host-{index}"));
            wait_until("the host's directory is deleted", || fs::remove_dir_all(&path).is_ok());
        }
    });
    kill_pid(observed.wait_for_pid(0));
    observed.assert_undisturbed(&run.wait_for_output(), FailureKind::HostLost);
    hosts.into_iter().for_each(|host| assert_output(&host.wait_for_output(), 0, ""));
    assert!(!observed.workspace.get_path("disks/host-0/hosts/0/checkpoints").exists());
}

#[test]
#[ignore = "needs many processes"]
fn one_lost_host_of_three_changes_no_row() {
    assert_lost_hosts_change_no_row(3, 1, 23);
}

#[test]
#[ignore = "needs many processes"]
fn two_lost_hosts_of_five_change_no_row() {
    assert_lost_hosts_change_no_row(5, 2, 13);
}

#[test]
#[ignore = "needs many processes"]
fn damaged_checkpoint_restarts_every_node_from_its_disk() {
    let mut observed = ObservedRun { workspace: Workspace::new(60, ""), records: Vec::new() };
    let run = observed.spawn_run(&format!("{FREQUENT_CHECKPOINTS} --set timing.slot=120ms"));
    observed.wait_for_record(25);
    let (workspace, agent_pid) = (&observed.workspace, Pid::from_raw(get_parent_pid(observed.wait_for_pid(0))));
    kill(agent_pid, Signal::SIGSTOP).unwrap();
    // A file in place of the directory also fails a checkpoint that is being written.
    let path = workspace.get_path("out/hosts/0/checkpoints/objects");
    wait_until("the objects are replaced", || fs::remove_dir_all(&path).and_then(|()| fs::write(&path, "")).is_ok());
    kill_pid(observed.wait_for_pid(0));
    kill(agent_pid, Signal::SIGCONT).unwrap();
    observed.wait_for_record(35);

    let (workspace, output) = (&observed.workspace, run.wait_for_output());
    assert_output(&output, 3, "every copy of a part of the checkpoint is absent or damaged");
    workspace.assert_promises_hold_after_outage(&output);
    assert_eq!(workspace.open_run().read_summary().unwrap().promises.recovery.examined["restarts"], NODE_COUNT as u64);
}

#[test]
#[ignore = "needs many processes"]
fn damaged_or_replaced_event_log_that_is_not_checked_yet_changes_no_row() {
    let invert_last_bytes: fn(&mut Vec<u8>) = |bytes| bytes.iter_mut().rev().take(8).for_each(|byte| *byte = !*byte);
    for (host_count, damage_log) in [(1, Vec::clear as fn(&mut Vec<u8>)), (3, invert_last_bytes)] {
        let mut observed = ObservedRun { workspace: Workspace::new(8, ""), records: Vec::new() };
        let (options, _ports) = create_host_options();
        let (run, _hosts) = match host_count {
            1 => (observed.spawn_run(""), Vec::new()),
            _ => observed.spawn_cluster(&options, host_count),
        };
        observed.wait_for_record(2);
        run.send_signal(Signal::SIGSTOP);
        let path = observed.workspace.read_endpoints()[0].data_directory.with_file_name("events.log");
        sleep(Duration::from_secs(2));
        let mut bytes = fs::read(&path).unwrap();
        damage_log(&mut bytes);
        fs::write(&path, bytes).unwrap();
        run.send_signal(Signal::SIGCONT);
        observed.workspace.assert_run_is_undisturbed(&run.wait_for_output());
        assert!(observed.workspace.read_generation() > 1);
    }
}
