//! What `resume` refuses, and what it carries over from the interrupted run.

use std::collections::BTreeMap;
use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::process::{Command, Output, Stdio};

use nix::sys::signal::{Signal, kill};
use nix::sys::stat::Mode;
use nix::unistd::{Pid, mkfifo};
use serde_json::Value;
use slotsim_node::{EventLogReader, EventLogWriter, LogEntry, LogItem};
use slotsim_results::{FailureKind, Measurement, PromiseStatus};
use slotsim_types::{NodeId, ProtocolTime};

use crate::cluster::{Process, Workspace, assert_output, erase_directory, reserve_cores, wait_until};
use crate::compatibility::extract_run;
use crate::hosts::{create_host_options, kill_process, spawn_cluster, spawn_host, write_launcher};
use crate::stale_state::{SHORT_SLOTS, copy_directory, interrupt_run};

pub fn read_files(path: &Path) -> BTreeMap<PathBuf, Vec<u8>> {
    match fs::read_dir(path) {
        Ok(entries) => entries.flat_map(|entry| read_files(&entry.unwrap().path())).collect(),
        Err(_) => [(path.to_owned(), fs::read(path).unwrap_or_default())].into(),
    }
}

/// Makes a killed run on one machine continue at `time`. It commits a generation that starts no node, and a bound.
pub fn skip_to_time(workspace: &Workspace, time: i64) {
    use slotsim_replication::{SupervisorHandle, Transport};
    use slotsim_supervisor::{CoordinatorSettings, Input, Inventory, Output, Settings, StoreReport, StoreVersion};

    let [root, host_root] = ["out", "out/hosts/0"].map(|name| workspace.get_path(name));
    wait_until("the agent has ended", || slotsim_results::lock_directory(&host_root).is_ok());
    let generation = serde_json::from_value(read_json(workspace, "out/plan.json")["generation"].take()).unwrap();
    let version = StoreVersion { generation, incarnation: u32::MAX, position: (0, 0) };
    let settings = Settings {
        validator_count: 7,
        hosts: [0].into(),
        node_hosts: vec![0; 9],
        is_wall_clock: false,
        initial_host_count: 1,
        ..Default::default()
    };
    let coordinator_settings = CoordinatorSettings {
        failover_timeout: slotsim_live::DEFAULT_FAILOVER_TIMEOUT,
        host_timeout: slotsim_live::DEFAULT_HOST_TIMEOUT,
        is_start_manual: false,
        witness_timeout: Default::default(),
        lease_duration: Default::default(),
        declared_lost_hosts: [].into(),
        surplus_hosts: [].into(),
        reached_time: None,
        replay: None,
        is_standby: false,
        is_from_bundle: false,
    };
    let create_transport = || Transport::Local(format!("slotsim-test-{}", generation.id));
    let (host, outputs) = SupervisorHandle::start_host(&host_root, settings.clone(), 0, 1, create_transport()).unwrap();
    let (coordinator, _outputs) =
        SupervisorHandle::start_coordinator(&root, settings, coordinator_settings, 2, create_transport()).unwrap();
    loop {
        match outputs.recv_timeout(slotsim_live::DEFAULT_HOST_TIMEOUT).unwrap() {
            Output::Fence { generation, .. } => {
                let store = StoreReport { version, tip_slot: slotsim_types::Slot(u64::MAX), ..StoreReport::default() };
                let stores = (0..9).map(|index| (NodeId(index), store)).collect();
                host.send_input(Input::Fenced { generation, inventory: Inventory { stores, ..Inventory::default() } });
            }
            Output::Start(_) => host.send_input(Input::RequestBound(ProtocolTime::from_nanos(time - 1))),
            Output::RaiseBound(bound) if bound == ProtocolTime::from_nanos(time - 1) => break,
            _ => {}
        }
    }
    [coordinator, host].iter().for_each(SupervisorHandle::stop);
}

pub fn read_json(workspace: &Workspace, name: &str) -> Value {
    fs::read(workspace.get_path(name)).map_or(Value::Null, |bytes| serde_json::from_slice(&bytes).unwrap())
}

/// Asserts that `resume`, after the shell command `prelude`, exits with 2 and changes no file. Then restores `backup`.
#[track_caller]
fn assert_refusal(workspace: &Workspace, prelude: &str, expected_text: &str) {
    let expected_files = read_files(&workspace.get_path("out"));
    let mut command = Command::new("sh");
    command.args(["-c", &format!("{prelude}\nexec \"$0\" resume out")]).arg(workspace.get_program_path());
    assert_output(&command.current_dir(workspace.get_path("")).output().unwrap(), 2, expected_text);
    assert!(read_files(&workspace.get_path("out")) == expected_files, "{expected_text}");
    copy_directory(workspace, "backup", "out");
}

#[test]
fn refusal_names_its_cause_and_changes_no_file() {
    let workspace = Workspace::new(1000, "");
    interrupt_run(&workspace, workspace.spawn(&format!("run small.toml --output out {SHORT_SLOTS}")), 3);
    copy_directory(&workspace, "out", "old");
    let old_row_count = workspace.open_run().read_rows().unwrap().len() as u64;
    interrupt_run(&workspace, workspace.spawn("resume out"), old_row_count + 15);
    copy_directory(&workspace, "out", "backup");

    assert_refusal(&workspace, "ulimit -n 64", "open files per process");
    for name in ["plan.json", "genesis.json", "evidence.bin", "nodes/builder-1/secrets.json"] {
        fs::remove_file(workspace.get_path("out").join(name)).unwrap();
        assert_refusal(&workspace, "", name);
    }
    let scenario_text = workspace.open_run().read_scenario_text().unwrap().replace("\"40%\"", "\"41%\"");
    fs::write(workspace.get_path("out/scenario.toml"), scenario_text).unwrap();
    assert_refusal(&workspace, "", "scenario.toml was changed");
    let secrets_path = workspace.get_path("out/nodes/validator-3/secrets.json");
    fs::set_permissions(secrets_path, fs::Permissions::from_mode(0o640)).unwrap();
    assert_refusal(&workspace, "", "has mode 640");
    copy_directory(&workspace, "out/nodes/validator-0/data", "out/nodes/validator-1/data");
    assert_refusal(&workspace, "", "belongs to node 0");

    let status = Command::new("cp").args(["-a", "old/.", "out"]).current_dir(workspace.get_path("")).status();
    assert!(status.unwrap().success());
    assert_refusal(&workspace, "", "9 stores of host 0 are from another timeline");

    // This build would compute the following stores again, if its last checkpoint precedes their loss.
    workspace.switch_to_other_build();
    for index in 0..7 {
        erase_directory(&workspace.get_path(&format!("out/nodes/validator-{index}/data")));
    }
    assert_refusal(&workspace, "", "7 stores of host 0 are absent");

    // A copy of a running run has its top-level files, or some of its nodes, from an earlier time.
    for name in ["supervisor.log", "hosts/0/supervisor.log"] {
        fs::copy(workspace.get_path("old").join(name), workspace.get_path("out").join(name)).unwrap();
    }
    assert_refusal(&workspace, "", "old copy");
    for name in (0..5).map(|index| format!("nodes/validator-{index}")) {
        copy_directory(&workspace, &format!("old/{name}"), &format!("out/{name}"));
    }
    assert_refusal(&workspace, "", "5 stores of host 0 are older than recorded");
}

#[test]
#[ignore = "needs many processes"]
fn old_host_data_is_refused_before_the_results_are_removed() {
    assert_host_refusal_keeps_files(&["evidence.bin", "summary.json", "slots.csv", "slots.parquet", "nodes.csv"]);
}

#[test]
#[ignore = "needs many processes"]
fn refusal_on_several_hosts_keeps_the_start_files_and_the_event_logs() {
    assert_host_refusal_keeps_files(&[".", "../disks"]);
}

#[test]
#[ignore = "needs eight cores for the wall clock"]
fn run_of_an_early_version_resumes_after_a_power_loss_before_the_first_sync_of_its_recording_on_the_wall_clock() {
    let (_lock, workspace) = (reserve_cores(), extract_run("0.2.0", "live-interrupted"));
    fs::write(workspace.get_path("out/evidence.bin"), [0; 12]).unwrap();
    // A summary is written after a sync, so with one the zeros are damage.
    fs::write(workspace.get_path("out/summary.json"), "{}").unwrap();
    assert_output(&workspace.execute("resume out"), 2, "not a recording");
    fs::remove_file(workspace.get_path("out/summary.json")).unwrap();
    workspace.assert_promises_hold_after_outage(&workspace.execute("resume out"));
    workspace.assert_promises_hold_after_outage(&workspace.execute("check out"));
}

#[test]
fn validity_is_incomplete_after_a_power_loss_in_a_version_that_synced_no_view() {
    let workspace = extract_run("0.3.0", "live-interrupted");
    let logs = fs::read_dir(workspace.get_path("out/nodes")).unwrap().map(|it| it.unwrap().path().join("events.log"));
    for path in logs.chain([workspace.get_path("out/evidence.bin")]) {
        let bytes = fs::read(&path).unwrap();
        fs::write(path, &bytes[..bytes.len() / 3]).unwrap();
    }
    for command in ["resume out", "check out"] {
        assert_output(&workspace.execute(command), 3, "a timely view of the proof were lost");
    }
    for (name, promise) in workspace.open_run().read_summary().unwrap().promises.iter() {
        let expected = if name == "validity" { PromiseStatus::Incomplete } else { PromiseStatus::Holds };
        assert_eq!(promise.status, expected, "{name}");
    }
}

#[test]
#[ignore = "needs many processes"]
fn views_that_version_0_4_0_did_not_flush_are_restored() {
    let (host_options, _ports) = create_host_options();
    let port = host_options.rsplit(' ').next().unwrap();
    for (name, options) in [("live", String::new()), ("hosts", format!(" --first-port {port} --launcher ./launch"))] {
        let workspace = extract_run("0.4.0", &format!("{name}-volatile-interrupted"));
        write_launcher(&workspace, "[ $i -lt 2 ] || exit");
        let rows = workspace.assert_promises_hold_after_outage(&workspace.execute(&format!("resume out{options}")));
        assert_eq!(rows[2].outcome, slotsim_results::RowOutcome::Proven, "{name}");
    }
}

/// `names` are relative to the run directory.
fn assert_host_refusal_keeps_files(names: &[&str]) {
    let (workspace, (options, _ports)) = (Workspace::new(1000, ""), create_host_options());
    let (run, hosts) = spawn_cluster(&workspace, &format!("{options} {SHORT_SLOTS}"));
    workspace.wait_for_saved_slot(0, 1);
    let old_files = read_files(&workspace.get_path("disks"));
    interrupt_run(&workspace, run, 10);
    hosts.into_iter().for_each(|host| assert_output(&host.wait_for_output(), 0, ""));
    let read_results = || {
        BTreeMap::from_iter(
            names.iter().flat_map(|name| read_files(&workspace.get_path("out").join(name).canonicalize().unwrap())),
        )
    };
    // The loss of one host would be tolerated.
    let is_restored =
        |path: &PathBuf| (2..5).any(|index| path.starts_with(workspace.get_path(&format!("disks/host-{index}"))));
    old_files
        .iter()
        .filter(|(path, _)| is_restored(path) && path.is_file())
        .for_each(|(path, bytes)| fs::write(path, bytes).unwrap());
    let expected_results = read_results();
    workspace.switch_to_other_build();
    let hosts = [0, 1, 2, 3, 4].map(|index| spawn_host(&workspace, index));
    assert_output(&workspace.execute("resume out"), 2, "of host 2 are older than recorded");
    let results = read_results();
    let paths = results.keys().chain(expected_results.keys());
    let changed_paths = Vec::from_iter(paths.filter(|path| results.get(*path) != expected_results.get(*path)));
    assert!(changed_paths.is_empty(), "the refusal has changed {changed_paths:?}");

    // The run's own build replays what the copies lack.
    hosts.into_iter().for_each(|host| drop(host.wait_for_output()));
    fs::remove_file(workspace.get_path("other-build")).unwrap();
    let (earlier_rows, _hosts) =
        (workspace.open_run().read_rows().unwrap(), [0, 1, 2, 3, 4].map(|index| spawn_host(&workspace, index)));
    interrupt_run(&workspace, workspace.spawn("resume out"), earlier_rows.len() as u64 + 10);
    let (summary, rows) = workspace.open_run().read_results().unwrap();
    assert_eq!(summary.disturbed_from_slot, None, "{summary}");
    assert!(rows[..earlier_rows.len()].iter().map(|row| row.block_id).eq(earlier_rows.iter().map(|row| row.block_id)));
}

#[test]
#[ignore = "needs many processes"]
fn resume_times_out_if_the_read_of_the_plan_hangs() {
    let workspace = extract_run("0.3.0", "live-interrupted");
    // Opening a FIFO that has no writer blocks.
    fs::remove_file(workspace.get_path("out/plan.json")).unwrap();
    mkfifo(&workspace.get_path("out/plan.json"), Mode::S_IRWXU).unwrap();
    assert_output(&workspace.execute("resume out --host-timeout 1s"), 3, "the coordinator hangs in a read");
}

#[test]
fn run_that_is_killed_while_it_writes_its_keys_keeps_its_settings() {
    let workspace = Workspace::new(3, "");
    workspace.execute("run small.toml --output out --clock fast --failover-timeout 77s");
    // This leaves what exists before the first key is written.
    let (mut manifest, mut plan) = (read_json(&workspace, "out/manifest.json"), read_json(&workspace, "out/plan.json"));
    let scenario_text = workspace.open_run().read_scenario_text().unwrap();
    erase_directory(&workspace.get_path("out"));
    fs::create_dir(workspace.get_path("out")).unwrap();
    (manifest["state"], plan["is_setup_pending"]) = ("incomplete".into(), true.into());
    for (name, text) in
        [("manifest.json", manifest.to_string()), ("plan.json", plan.to_string()), ("scenario.toml", scenario_text)]
    {
        fs::write(workspace.get_path("out").join(name), text).unwrap();
    }
    workspace.assert_promises_hold(&workspace.execute("resume out --host-timeout 99s"));
    assert_eq!(workspace.open_run().read_summary().unwrap().clock.as_deref(), Some("fast"));
    let plan = read_json(&workspace, "out/plan.json");
    assert_eq!([&plan["failover_timeout"]["secs"], &plan["host_timeout"]["secs"]], [77, 99]);
}

#[test]
#[ignore = "runs in real time"]
fn disk_mode_of_a_crash_that_ends_in_the_skipped_time_is_applied_once() {
    let fault = r#"faults = [{ kind = "crash", validators = "6", slots = "2-299", disk = "empty" }]"#;
    let workspace = Workspace::new(330, fault);
    let run = workspace.spawn(&format!("run small.toml --output out {SHORT_SLOTS}"));
    workspace.wait_for_saved_slot(0, 3);
    kill_process(run);
    // The clock continues with slot 301.
    skip_to_time(&workspace, 301 * 120_000_000);
    // Opening a FIFO that has no reader blocks, so this generation erases the disk and never starts its clock.
    let fifo_path = workspace.get_path("out/nodes/builder-0/stderr.log");
    fs::remove_file(&fifo_path).unwrap();
    mkfifo(&fifo_path, Mode::S_IRWXU).unwrap();
    let run = workspace.spawn("resume out");
    wait_until("the disk is erased", || workspace.get_path("out/nodes/validator-6/disk-fault.json").exists());
    kill_process(run);
    fs::remove_file(fifo_path).unwrap();

    workspace.assert_promises_hold_after_outage(&workspace.execute("resume out"));
    let table = fs::read_to_string(workspace.get_path("out/nodes.csv")).unwrap();
    let rows: Vec<Vec<_>> = table.lines().map(|line| line.split(',').collect()).collect();
    assert_eq!(rows[7][rows[0].iter().position(|name| *name == "disk_loss_count").unwrap()], "1");
}

#[test]
fn node_that_is_killed_before_the_clock_starts_is_started_again() {
    let (workspace, (options, _ports)) = (Workspace::new(4, ""), create_host_options());
    let run = workspace.spawn(&format!("run small.toml --output out --clock fast {options}"));
    wait_until("the plan exists", || workspace.get_path("out/plan.json").exists());
    // Host 4 has validator 4 alone. The clock waits for validator 0, because opening a FIFO that has no reader blocks.
    let fifo_path = workspace.get_path("disks/host-0/nodes/validator-0/stderr.log");
    fs::create_dir_all(fifo_path.parent().unwrap()).unwrap();
    mkfifo(&fifo_path, Mode::S_IRWXU).unwrap();
    let _hosts = [0, 1, 2, 3, 4].map(|index| spawn_host(&workspace, index));
    wait_until("host 4 listens", || read_json(&workspace, "disks/host-4/hosts/4/state.json")["phase"] == "Listening");
    let host_path = workspace.get_path("disks/host-4").canonicalize().unwrap();
    let mut pids = fs::read_dir("/proc").unwrap().filter_map(|entry| entry.ok()?.file_name().to_str()?.parse().ok());
    let is_node = |pid: &i32| {
        let read_file = |name| fs::read_to_string(format!("/proc/{pid}/{name}")).unwrap_or_default();
        read_file("comm") == "node-4\n" && read_file("cmdline").contains(host_path.to_str().unwrap())
    };
    kill(Pid::from_raw(pids.find(is_node).unwrap()), Signal::SIGKILL).unwrap();
    wait_until("host 4 reports the exit", || {
        !read_json(&workspace, "disks/host-4/hosts/4/state.json")["unexpected_exits"][0].is_null()
    });

    let _reader = fs::File::open(fifo_path).unwrap();
    let output = run.wait_for_output();
    assert_output(&output, 0, "validator 4 ended unexpectedly");
    workspace.assert_promises_hold(&output);
}

#[test]
#[ignore = "needs many processes"]
fn coordinator_that_is_lost_during_the_final_check_is_replaced_without_a_restart() {
    let (workspace, (options, _ports)) = (Workspace::new(4, ""), create_host_options());
    let run = workspace.spawn(&format!("run small.toml --output out --set timing.slot=2s {options}"));
    wait_until("the plan exists", || workspace.get_path("out/plan.json").exists());
    // The coordinator cannot write this file, and exits without releasing the hosts.
    fs::create_dir(workspace.get_path("out/summary.json.tmp")).unwrap();
    let _hosts = [0, 1, 2, 3, 4].map(|index| spawn_host(&workspace, index));
    assert_output(&run.wait_for_output(), 3, "summary.json");
    fs::remove_dir(workspace.get_path("out/summary.json.tmp")).unwrap();
    workspace.assert_run_is_undisturbed(&workspace.execute("resume out"));
}

#[test]
#[ignore = "needs many processes"]
fn copy_that_predates_a_failover_needs_no_data_of_the_lost_host() {
    let (workspace, (options, _ports)) = (Workspace::new(1000, ""), create_host_options());
    let (run, [hosts @ .., last_host]) =
        spawn_cluster(&workspace, &format!("{options} {SHORT_SLOTS} --failover-timeout 5s"));
    workspace.wait_for_saved_slot(0, 3);
    let old_files = ["out/plan.json", "out/supervisor.log"].map(|name| read_files(&workspace.get_path(name)));
    kill_process(last_host);
    wait_until("validator 4 has moved", || {
        !read_json(&workspace, "out/plan.json")["membership"]["lost_hosts"]["4"].is_null()
    });
    let count_rows = || workspace.open_run().read_rows().unwrap().len() as u64;
    interrupt_run(&workspace, run, count_rows() + 15);
    hosts.into_iter().for_each(|host| assert_output(&host.wait_for_output(), 0, ""));
    erase_directory(&workspace.get_path("disks/host-4"));
    old_files.iter().flatten().for_each(|(path, bytes)| fs::write(path, bytes).unwrap());
    assert_output(&workspace.execute("host out/bundle.json --index 0 --directory disks --linger 1s"), 2, "--linger");

    let (slot, run) = (count_rows() + 10, workspace.spawn("resume out"));
    let [lost_host, _hosts @ ..] = [4, 0, 1, 2, 3].map(|index| spawn_host(&workspace, index));
    assert_output(&lost_host.wait_for_output(), 0, "its nodes have moved");
    interrupt_run(&workspace, run, slot);
}

#[test]
fn files_that_hold_keys_are_synced_before_they_are_replaced() {
    let (workspace, (options, _ports)) = (Workspace::new(4, ""), create_host_options());
    let run = workspace.spawn(&format!("run small.toml --output out {options}"));
    wait_until("the plan exists", || workspace.get_path("out/plan.json").exists());
    kill_process(run);
    for path in ["out/genesis.json", "out/bundle.json"].map(|name| workspace.get_path(name)) {
        // Like a failing disk, this device accepts a write, loses it and fails the sync.
        std::os::unix::fs::symlink("/dev/null", path.with_added_extension("tmp")).unwrap();
        let expected = fs::read(&path).unwrap();
        assert_output(&workspace.execute("resume out"), 3, path.file_name().unwrap().to_str().unwrap());
        assert!(fs::read(&path).unwrap() == expected, "{}", path.display());
    }
}

#[test]
#[ignore = "needs eight cores for the wall clock"]
fn wall_clock_records_the_time_until_its_last_node_exits() {
    let (_lock, workspace) = (reserve_cores(), Workspace::new(1000, ""));
    let run = workspace.spawn("run small.toml --output out --clock wall --allow-overload");
    let read_time = || read_json(&workspace, "out/hosts/0/state.json")["time"].as_i64();
    wait_until("the clock runs", || read_time() > Some(500_000_000) && workspace.read_pid(0).is_some());
    // The agent waits 10 s for this node, and then kills it.
    kill(Pid::from_raw(workspace.read_pid(0).unwrap()), Signal::SIGSTOP).unwrap();
    run.send_signal(Signal::SIGINT);
    assert_output(&run.wait_for_output(), 3, "slotsim resume out");
    let state = read_json(&workspace, "out/hosts/0/state.json");
    assert!(state["exit_time"].as_i64().unwrap() - state["time"].as_i64().unwrap() >= 9_000_000_000, "{state}");
}

#[test]
#[ignore = "needs many processes"]
fn launcher_keeps_its_working_directory_and_an_old_copy_finds_the_hosts_at_their_new_addresses() {
    let (workspace, (options, _ports)) = (Workspace::new(10_000, ""), create_host_options());
    write_launcher(&workspace, "");
    let options = format!("{options} {SHORT_SLOTS} --launcher ./launch --host-directory disks");
    interrupt_run(&workspace, workspace.spawn(&format!("run small.toml --output out {options}")), 3);
    copy_directory(&workspace, "out", "copy");
    let (slot, hosts) = (
        workspace.open_run().read_rows().unwrap().len() as u64 + 12,
        "--hosts 127.0.0.6,127.0.0.7,127.0.0.8,127.0.0.9,127.0.0.10",
    );
    let mut command = workspace.create_command(&format!("resume ../out {hosts}"));
    command.current_dir(workspace.get_path("copy")).stdout(Stdio::null()).stderr(Stdio::null());
    let run = Process::from(command.spawn().unwrap());
    workspace.wait_for_saved_slot(0, slot);
    let pid = workspace.read_pid(0).unwrap();
    kill_process(run);

    copy_directory(&workspace, "copy", "out");
    let run = workspace.spawn(&format!("resume out --no-launcher {hosts}"));
    wait_until("the coordinator finds the running node", || workspace.read_pid(0) == Some(pid));
    interrupt_run(&workspace, run, slot + 12);
}

#[test]
#[ignore = "needs many processes"]
fn resume_waits_for_stalled_hosts_instead_of_restarting_their_nodes() {
    assert_resume_waits_for_stalled_hosts(false);
}

#[test]
#[ignore = "needs many processes"]
fn resume_from_a_backup_of_the_stopped_run_waits_for_stalled_hosts() {
    assert_resume_waits_for_stalled_hosts(true);
}

fn assert_resume_waits_for_stalled_hosts(is_stop_recorded: bool) {
    let (workspace, (options, _ports)) = (Workspace::new(10_000, ""), create_host_options());
    let (run, hosts) = spawn_cluster(&workspace, &format!("{options} {SHORT_SLOTS}"));
    workspace.wait_for_saved_slot(0, 3);
    kill_process(run);
    let slot = workspace.open_run().read_rows().unwrap().len() as u64 + 12;
    if is_stop_recorded {
        let mut plan = read_json(&workspace, "out/plan.json");
        (plan["is_interrupted"], plan["is_released"], plan["revision"]) = (true.into(), true.into(), 0.into());
        fs::write(workspace.get_path("out/plan.json"), plan.to_string()).unwrap();
    }
    hosts.iter().for_each(|host| host.send_signal(Signal::SIGSTOP));
    let log_path = workspace.get_path("resume.log");
    let mut command = workspace.create_command("resume out");
    command.stdout(Stdio::null()).stderr(fs::File::create(&log_path).unwrap());
    let _run = Process::from(command.spawn().unwrap());
    wait_until("the hosts are silent", || fs::read_to_string(&log_path).unwrap().contains("no host answers"));
    hosts.iter().for_each(|host| host.send_signal(Signal::SIGCONT));
    workspace.wait_for_saved_slot(0, slot);
    assert_eq!(read_json(&workspace, "out/plan.json").get("interrupted_at"), Some(&Value::Null));
}

#[test]
#[ignore = "needs eight cores for the wall clock"]
fn replaced_coordinator_on_the_wall_clock_exits_and_accepts_no_fault() {
    let _lock = reserve_cores();
    let (workspace, (options, _ports)) = (Workspace::new(10_000, ""), create_host_options());
    let (old_run, _hosts) = spawn_cluster(&workspace, &format!("{options} --clock wall --allow-overload"));
    let read_host_file = |name: &str| read_json(&workspace, &format!("disks/host-0/{name}"));
    wait_until("the clock runs", || read_host_file("hosts/0/state.json")["phase"] == "Running");
    old_run.send_signal(Signal::SIGSTOP);
    // A write that is in progress may still rename its temporary file.
    let copy_run = || Command::new("cp").args(["-aT", "out", "copy"]).current_dir(workspace.get_path("")).status();
    wait_until("the run directory is copied", || copy_run().unwrap().success());
    let _new_run = workspace.spawn("resume copy");
    wait_until("the new coordinator has taken over", || {
        read_host_file("hosts/0/state.json")["generation"]["number"] != 1
    });
    old_run.send_signal(Signal::SIGCONT);
    assert_output(&workspace.execute("fault out withhold-proof --slots 9000"), 2, "");
    assert_output(&old_run.wait_for_output(), 3, "another coordinator has taken over");
    assert_eq!(read_json(&workspace, "out/plan.json")["fault_commands"], serde_json::json!([]));
}

/// Resumes the fixture `hosts-interrupted` on its two hosts.
fn resume_host_fixture(workspace: &Workspace) -> Output {
    let (options, _ports) = create_host_options();
    write_launcher(workspace, "[ $i -lt 2 ] || exit");
    workspace.execute(&format!("resume out --first-port {} --launcher ./launch", options.rsplit(' ').next().unwrap()))
}

/// Returns the fixture `hosts-interrupted` , whose host 1 has one restart and a later clock file.
fn extract_run_with_lowered_attempt() -> Workspace {
    let workspace = extract_run("0.4.0", "hosts-interrupted");
    let host_path = workspace.get_path("out/host-data/host-1");
    fs::write(host_path.join("clock-2.json"), "1").unwrap();
    let log_path = host_path.join("nodes/validator-1/events.log");
    let time = EventLogReader::new(&log_path).read_entries(100_000).unwrap().last().unwrap().time;
    let restart = Measurement::UnplannedFailure {
        kind: FailureKind::Resume,
        node: Some(NodeId(1)),
        host: None,
        wall_time_lost: 0,
    };
    let mut log = EventLogWriter::open(&log_path).unwrap();
    log.append_entry(&LogEntry { time, item: LogItem::Measurement(restart) });
    log.write_frames().unwrap();
    workspace
}

#[test]
#[ignore = "needs many processes"]
fn clock_file_that_version_0_4_0_kept_after_lowering_the_attempt_is_accepted() {
    let workspace = extract_run_with_lowered_attempt();
    workspace.assert_promises_hold_after_outage(&resume_host_fixture(&workspace));
}

#[test]
#[ignore = "needs many processes"]
fn clock_file_that_version_0_4_0_kept_is_accepted_after_failed_starts() {
    let workspace = extract_run_with_lowered_attempt();
    for name in ["out/plan.json", "out/host-data/host-0/plan.json", "out/host-data/host-1/plan.json"] {
        let mut plan = read_json(&workspace, name);
        plan["attempt"] = 1.into();
        fs::write(workspace.get_path(name), plan.to_string()).unwrap();
    }
    workspace.assert_promises_hold_after_outage(&resume_host_fixture(&workspace));
}

#[test]
fn host_directory_with_files_of_an_abandoned_attempt_is_refused() {
    for name in ["clock-1.json", "nodes/validator-0"] {
        let (workspace, (options, _ports)) = (extract_run("0.4.0", "hosts-interrupted"), create_host_options());
        fs::write(workspace.get_path("out/host-data/host-1").join(name), "1").unwrap();
        write_launcher(&workspace, "[ $i -lt 2 ] || exit");
        let command = format!("resume out --first-port {} --launcher ./launch", options.rsplit(' ').next().unwrap());
        assert_output(&workspace.execute(&command), 2, &format!("{name} is of a later start"));
    }
}

#[test]
fn clock_file_without_a_restart_is_refused_after_version_0_4_0_has_lowered_the_attempt() {
    let workspace = extract_run_with_lowered_attempt();
    fs::write(workspace.get_path("out/host-data/host-1/clock-3.json"), "1").unwrap();
    assert_output(&resume_host_fixture(&workspace), 2, "is of a later start");
}

#[test]
fn changed_key_is_refused_before_any_file_changes() {
    let workspace = extract_run("0.2.0", "live-interrupted");
    copy_directory(&workspace, "out", "backup");
    for key in ["signing_keys", "transport_key"] {
        let name = "out/nodes/validator-1/secrets.json";
        let mut secrets = read_json(&workspace, name);
        secrets["contents"][key] = "0".repeat(64).into();
        fs::write(workspace.get_path(name), secrets.to_string()).unwrap();
        assert_refusal(&workspace, "", &format!("`{key}` of node 1 in"));
    }
}

#[test]
#[ignore = "needs many processes"]
fn host_writes_absent_and_corrupt_secret_files_again() {
    let workspace = extract_run("0.4.0", "hosts-interrupted");
    fs::remove_file(workspace.get_path("out/host-data/host-1/nodes/validator-1/secrets.json")).unwrap();
    fs::write(workspace.get_path("out/host-data/host-0/nodes/validator-0/secrets.json"), "").unwrap();
    workspace.assert_promises_hold_after_outage(&resume_host_fixture(&workspace));
}

#[test]
#[ignore = "needs many processes"]
fn host_waits_for_a_port_that_a_killed_process_still_has() {
    let (workspace, (options, _ports)) = (extract_run("0.4.0", "hosts-interrupted"), create_host_options());
    let first_port = options.rsplit(' ').next().unwrap();
    let listener = std::net::TcpListener::bind(format!("127.0.0.2:{first_port}")).unwrap();
    let lock_path = workspace.get_path("out/host-data/host-1/hosts/1/lock");
    fs::remove_file(&lock_path).unwrap();
    write_launcher(&workspace, "[ $i -lt 2 ] || exit");
    let run = workspace.spawn(&format!("resume out --first-port {first_port} --launcher ./launch"));
    wait_until("host 1 has locked its directory", || lock_path.exists());
    std::thread::sleep(std::time::Duration::from_millis(500));
    drop(listener);
    workspace.assert_promises_hold_after_outage(&run.wait_for_output());
}

#[test]
#[ignore = "needs many processes"]
fn resume_beside_running_hosts_does_not_need_its_copy_of_the_log() {
    let (workspace, (options, _ports)) = (Workspace::new(10_000, ""), create_host_options());
    let (run, _hosts) = spawn_cluster(&workspace, &format!("{options} {SHORT_SLOTS}"));
    workspace.wait_for_saved_slot(0, 3);
    kill_process(run);
    let slot = workspace.open_run().read_rows().unwrap().len() as u64 + 12;
    fs::write(workspace.get_path("out/supervisor.log"), "").unwrap();
    let _run = workspace.spawn("resume out");
    workspace.wait_for_saved_slot(0, slot);
    assert_eq!(read_json(&workspace, "out/plan.json").get("interrupted_at"), Some(&Value::Null));
}

#[test]
#[ignore = "needs many processes"]
fn hosts_count_one_erased_data_directory_as_a_lost_disk() {
    let workspace = extract_run("0.4.0", "hosts-interrupted");
    erase_directory(&workspace.get_path("out/host-data/host-1/nodes/validator-1/data"));
    workspace.assert_promises_hold_after_outage(&resume_host_fixture(&workspace));
    let table = fs::read_to_string(workspace.get_path("out/nodes.csv")).unwrap();
    let rows: Vec<Vec<_>> = table.lines().map(|line| line.split(',').collect()).collect();
    assert_eq!(rows[2][rows[0].iter().position(|name| *name == "disk_loss_count").unwrap()], "1");
}

#[test]
fn hosts_without_any_data_directory_are_refused() {
    let workspace = extract_run("0.4.0", "hosts-interrupted");
    for index in 0..2 {
        for entry in fs::read_dir(workspace.get_path(&format!("out/host-data/host-{index}/nodes"))).unwrap() {
            erase_directory(&entry.unwrap().path().join("data"));
        }
    }
    assert_output(&resume_host_fixture(&workspace), 2, "absent or old copies");
}

#[test]
fn snapshot_file_that_a_restore_within_one_generation_has_left_is_refused() {
    let workspace = extract_run("0.4.0", "hosts-interrupted");
    let path = workspace.get_path("out/host-data/host-1/nodes/validator-1/data/snapshot-certificate-0000000040");
    fs::write(path, "").unwrap();
    assert_output(&resume_host_fixture(&workspace), 2, "the store of node 1 has a file of slot 40");
}
