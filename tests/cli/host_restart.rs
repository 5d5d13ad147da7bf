//! Hosts that `resume`, a launcher or the user starts again.

use std::fs::{self, Permissions};
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::os::unix::fs::PermissionsExt;
use std::process::{Command, Stdio};

use nix::sys::signal::{Signal, kill};
use slotsim_results::FailureKind;

use crate::cluster::{Process, Workspace, assert_output, erase_directory, get_text, has_threads, wait_until};
use crate::host_membership::{
    SLOT_COUNT, create_options, find_agent, interrupt_run, spawn_joining_host, wait_for_hosts,
};
use crate::hosts::{FREQUENT_CHECKPOINTS, kill_process, spawn_host, wait_for_checkpoint, write_launcher};
use crate::resume::read_json;
use crate::stale_state::copy_directory;

/// No host of a test with this option may time out.
const NO_FAILOVER: &str = "--failover-timeout 100s";

fn spawn_hosts<const COUNT: usize>(workspace: &Workspace, options: &str) -> (Process, [Process; COUNT]) {
    let run = workspace.spawn(&format!("run small.toml --output out {options}"));
    wait_until("the plan exists", || workspace.get_path("out/plan.json").exists());
    fs::copy(workspace.get_path("out/bundle.json"), workspace.get_path("first.json")).unwrap();
    let hosts = std::array::from_fn(|index| spawn_host(workspace, index));
    wait_for_hosts(workspace, &Vec::from_iter(0..COUNT));
    (run, hosts)
}

fn spawn_launched_run(workspace: &Workspace, options: &str, host_count: usize) -> Process {
    write_launcher(workspace, &format!("[ $i -lt {host_count} ] || exit"));
    let run =
        workspace.spawn(&format!("run small.toml --output out {options} --launcher ./launch --host-directory disks"));
    wait_for_hosts(workspace, &Vec::from_iter(0..host_count));
    run
}

fn kill_agents<const COUNT: usize>(workspace: &Workspace, hosts: [usize; COUNT]) {
    for pid in hosts.map(|index| find_agent(workspace, index)) {
        kill(pid, Signal::SIGKILL).unwrap();
        wait_until("the host has exited", || !has_threads(pid.as_raw()));
    }
}

/// Waits until a generation after `generation` has checked further slots on `hosts`.
fn wait_for_recovery(workspace: &Workspace, generation: u64, hosts: &[usize]) {
    wait_until("a generation has started", || workspace.read_generation() > generation);
    wait_for_hosts(workspace, hosts);
}

#[test]
#[ignore = "needs many processes"]
fn host_with_most_of_the_stake_is_lost_without_a_changed_row() {
    let workspace = Workspace::new(SLOT_COUNT, "validators.stakes = [1, 10, 1, 1, 30, 1, 1]");
    let (options, _ports) = create_options(3);
    let (run, [_first, second, _third]) =
        spawn_hosts(&workspace, &format!("{options} {FREQUENT_CHECKPOINTS} --failover-timeout 10s"));
    wait_for_checkpoint(&workspace);
    kill_process(second);
    wait_for_hosts(&workspace, &[0, 2]);
    wait_until("the stores are rebuilt", || {
        workspace
            .read_endpoints()
            .iter()
            .all(|it| !workspace.get_path("").join(&it.data_directory).join("unrebuilt").exists())
    });
    assert_eq!(interrupt_run(&workspace, run).1, [FailureKind::HostLost]);
}

#[test]
#[ignore = "needs many processes"]
fn resume_launches_a_dead_host_while_another_still_runs() {
    let (workspace, (options, _ports)) = (Workspace::new(SLOT_COUNT, ""), create_options(2));
    let run = spawn_launched_run(&workspace, &format!("{options} {NO_FAILOVER}"), 2);
    // The hosts keep its output open.
    drop(run);
    kill_agents(&workspace, [0]);
    let (generation, run) = (workspace.read_generation(), workspace.spawn("resume out"));
    wait_for_recovery(&workspace, generation, &[0, 1]);
    assert_output(&interrupt_run(&workspace, run).0, 3, "the launcher starts a host again on 127.0.0.2");
}

#[test]
#[ignore = "needs many processes"]
fn resume_with_the_first_bundle_launches_a_host_that_only_the_logs_name() {
    let (workspace, (options, _ports)) = (Workspace::new(SLOT_COUNT, ""), create_options(1));
    let (run, [first_host]) = spawn_hosts(&workspace, &format!("{options} {NO_FAILOVER}"));
    let second_host = spawn_joining_host(&workspace, "first.json", 2);
    wait_for_hosts(&workspace, &[0, 1]);
    let generation = workspace.read_generation();
    [run, first_host, second_host].into_iter().for_each(kill_process);
    erase_directory(&workspace.get_path("out"));
    write_launcher(&workspace, "[ $i = 0 ] || exit");
    let run = workspace.spawn("resume out --bundle first.json --launcher ./launch --host-directory disks");
    wait_until("the plan exists", || workspace.get_path("out/plan.json").exists());
    wait_for_recovery(&workspace, generation, &[0, 1]);
    interrupt_run(&workspace, run);
}

#[test]
#[ignore = "needs many processes"]
fn joined_host_starts_from_its_directory_while_nothing_else_runs() {
    let (workspace, (options, _ports)) = (Workspace::new(SLOT_COUNT, ""), create_options(1));
    let (run, [first_host]) = spawn_hosts(&workspace, &format!("{options} {NO_FAILOVER}"));
    let second_host = spawn_joining_host(&workspace, "first.json", 3);
    wait_for_hosts(&workspace, &[0, 1]);
    let plan: serde_json::Value =
        serde_json::from_slice(&fs::read(workspace.get_path("out/plan.json")).unwrap()).unwrap();
    let (generation, address) = (workspace.read_generation(), plan["joined_hosts"][0]["address"].as_str().unwrap());
    [run, first_host, second_host].into_iter().for_each(kill_process);
    let _second_host = spawn_joining_host(&workspace, "first.json", 3);
    wait_until("the joined host listens", || TcpStream::connect(address).is_ok());
    let (_first_host, run) =
        (workspace.spawn("host first.json --index 0 --directory disks"), workspace.spawn("resume out"));
    wait_for_recovery(&workspace, generation, &[0, 1]);
    interrupt_run(&workspace, run);
}

#[test]
#[ignore = "needs many processes"]
fn backup_from_before_a_join_is_refused_while_the_joined_host_waits_after_a_restart() {
    let (workspace, (options, _ports)) = (Workspace::new(SLOT_COUNT, ""), create_options(1));
    let (run, [first_host]) = spawn_hosts(&workspace, &format!("{options} {NO_FAILOVER}"));
    interrupt_run(&workspace, run);
    first_host.wait_for_output();
    let directories = [("out", "out-backup"), ("disks/host-0", "host-backup")];
    directories.iter().for_each(|(path, backup)| copy_directory(&workspace, path, backup));
    let (run, first_host) = (workspace.spawn("resume out"), spawn_host(&workspace, 0));
    let second_host = spawn_joining_host(&workspace, "first.json", 3);
    wait_for_hosts(&workspace, &[0, 1]);
    let address = read_json(&workspace, "out/plan.json")["joined_hosts"][0]["address"].clone();
    [run, first_host, second_host].into_iter().for_each(kill_process);
    for (path, backup) in directories {
        erase_directory(&workspace.get_path(path));
        copy_directory(&workspace, backup, path);
    }

    let second_host = spawn_joining_host(&workspace, "first.json", 3);
    wait_until("the joined host listens", || TcpStream::connect(address.as_str().unwrap()).is_ok());
    let generation = workspace.read_generation();
    let (run, first_host) = (workspace.spawn("resume out"), spawn_host(&workspace, 0));
    let pid = run.get_pid();
    wait_until("`resume` has decided", || !has_threads(pid) || workspace.read_generation() > generation);
    assert_eq!(workspace.read_generation(), generation, "the backup has started a second history");
    assert_output(&run.wait_for_output(), 2, "later joined host");

    [first_host, second_host].into_iter().for_each(kill_process);
    let (_run, _first_host) = (workspace.spawn("resume out"), spawn_host(&workspace, 0));
    wait_until("the backup continues", || workspace.read_generation() > generation);
}

#[test]
#[ignore = "needs many processes"]
fn launcher_starts_the_running_build_after_its_file_was_replaced() {
    let (workspace, (options, _ports)) = (Workspace::new(SLOT_COUNT, ""), create_options(2));
    workspace.switch_to_other_build();
    let run = spawn_launched_run(&workspace, &format!("{options} {NO_FAILOVER}"), 2);
    fs::remove_file(workspace.get_program_path()).unwrap();
    std::os::unix::fs::symlink(env!("CARGO_BIN_EXE_slotsim"), workspace.get_path("other-build")).unwrap();
    let generation = workspace.read_generation();
    kill_agents(&workspace, [1]);
    wait_for_recovery(&workspace, generation, &[0, 1]);
    assert_eq!(interrupt_run(&workspace, run).1, [FailureKind::HostRestart]);
    assert!(!workspace.get_path("out/slotsim-program").exists());
}

#[test]
fn host_that_ssh_starts_after_another_has_failed_is_released() {
    let (workspace, (options, _ports)) = (Workspace::new(3, ""), create_options(2));
    // The host outlives its `ssh`, and starts well after the failure.
    let script = r#"#!/bin/sh
while [ "$1" != -- ]; do shift; done
[ "$2" = 127.0.0.2 ] || exit 255
case "$3" in *" start host "*) sleep 2;; *) exit 0;; esac
exec 3<&0
"$PROGRAM" host - --index 0 --directory disks --linger 20s <&3 >host.log 2>&1 &
wait
"#;
    fs::create_dir(workspace.get_path("bin")).unwrap();
    fs::write(workspace.get_path("bin/ssh"), script).unwrap();
    fs::set_permissions(workspace.get_path("bin/ssh"), Permissions::from_mode(0o755)).unwrap();
    let mut command = workspace.create_command(&format!("run small.toml --output out {options} --ssh"));
    command.env("PATH", format!("{}:{}", workspace.get_path("bin").display(), std::env::var("PATH").unwrap()));
    let output = command.env("PROGRAM", workspace.get_program_path()).stdin(Stdio::null()).output().unwrap();
    assert_output(&output, 2, "the launcher ended before the run started");
    let host_log = fs::read_to_string(workspace.get_path("host.log")).unwrap();
    assert!(host_log.contains("the coordinator has already ended the run"), "{host_log}\n{}", get_text(&output));
}

#[test]
#[ignore = "needs many processes"]
fn run_on_several_hosts_that_ends_before_its_plan_is_resumed() {
    let (workspace, (options, _ports)) = (Workspace::new(4, ""), create_options(2));
    write_launcher(&workspace, "[ $i -lt 2 ] || exit");
    // The scenario fits in 4 KiB, and the keys do not.
    let script = format!(r#"ulimit -f 8 && exec "$0" run small.toml --output out {options} --launcher ./launch"#);
    let mut command = Command::new("sh");
    command.args(["-c", &script]).arg(workspace.get_program_path()).current_dir(workspace.get_path(""));
    assert!(!command.output().unwrap().status.success());
    assert!(workspace.get_path("out/launcher.json").exists() && !workspace.get_path("out/plan.json").exists());
    workspace.assert_promises_hold(&workspace.execute("resume out"));
    assert!(workspace.get_path("out/host-data/host-1").exists() && !workspace.get_path("out/setup.json").exists());
}

#[test]
#[ignore = "needs many processes"]
fn host_joins_after_the_bundle_was_made_readable() {
    let (workspace, (options, _ports)) = (Workspace::new(SLOT_COUNT, ""), create_options(1));
    let (run, [_first_host]) = spawn_hosts(&workspace, &format!("{options} {NO_FAILOVER}"));
    fs::set_permissions(workspace.get_path("out/bundle.json"), Permissions::from_mode(0o640)).unwrap();
    let _second_host = spawn_joining_host(&workspace, "first.json", 3);
    wait_for_hosts(&workspace, &[0, 1]);
    assert_eq!(interrupt_run(&workspace, run).1, []);
}

#[test]
#[ignore = "needs many processes"]
fn resume_continues_although_a_host_that_has_left_cannot_start() {
    let (workspace, (options, _ports)) = (Workspace::new(SLOT_COUNT, ""), create_options(3));
    let (run, [first_host, second_host, third_host]) = spawn_hosts(&workspace, &format!("{options} {NO_FAILOVER}"));
    third_host.send_signal(Signal::SIGTERM);
    assert_output(&third_host.wait_for_output(), 0, "its nodes have moved");
    wait_for_hosts(&workspace, &[0, 1]);
    let generation = workspace.read_generation();
    [run, first_host, second_host].into_iter().for_each(kill_process);
    erase_directory(&workspace.get_path("out"));
    let run = workspace.spawn("resume out --bundle first.json --failover-timeout 10s");
    let script = r#"ulimit -n 100 && exec "$0" host first.json --index 2 --directory disks"#;
    let mut command = Command::new("sh");
    command.args(["-c", script]).arg(workspace.get_program_path()).current_dir(workspace.get_path(""));
    assert_output(&command.output().unwrap(), 2, "has 100");
    let _hosts = [0, 1].map(|index| spawn_host(&workspace, index));
    wait_for_recovery(&workspace, generation, &[0, 1]);
    assert_output(&interrupt_run(&workspace, run).0, 3, "host 2 (127.0.0.4) cannot start");
}

#[test]
#[ignore = "needs many processes"]
fn resume_from_a_bundle_does_not_begin_the_run_again_on_empty_hosts() {
    let (workspace, (options, _ports)) = (Workspace::new(SLOT_COUNT, ""), create_options(2));
    let (run, hosts) = spawn_hosts::<2>(&workspace, &format!("{options} {NO_FAILOVER}"));
    let generation = workspace.read_generation();
    [run].into_iter().chain(hosts).for_each(kill_process);
    erase_directory(&workspace.get_path("out"));
    write_launcher(&workspace, "[ $i -lt 2 ] || exit");
    for option in ["--bundle first.json", ""] {
        let run = workspace.spawn(&format!("resume out {option} --launcher ./launch"));
        assert_output(&run.wait_for_output(), 2, "no host has the run's log");
    }
    let run = workspace.spawn("resume out --launcher ./launch --host-directory disks");
    wait_for_recovery(&workspace, generation, &[0, 1]);
    interrupt_run(&workspace, run);
}

#[test]
#[ignore = "needs many processes"]
fn machine_joins_although_its_directory_records_a_join_that_the_run_lacks() {
    let (workspace, (options, _ports)) = (Workspace::new(SLOT_COUNT, ""), create_options(1));
    let (run, [_first_host]) = spawn_hosts(&workspace, &format!("{options} {NO_FAILOVER}"));
    let bundle = read_json(&workspace, "first.json");
    let port =
        bundle["contents"]["cluster"]["coordinator_address"].as_str().unwrap().parse::<SocketAddr>().unwrap().port();
    let record = serde_json::json!({
        "chain_id": bundle["contents"]["genesis"]["config"]["chain_id"],
        "joined_hosts": [{ "id": 1, "name": "127.0.0.3", "address": format!("127.0.0.3:{}", port - 1) }],
    });
    fs::create_dir(workspace.get_path("disks/host-1")).unwrap();
    fs::write(workspace.get_path("disks/host-1/join.json"), record.to_string()).unwrap();
    let _second_host = spawn_joining_host(&workspace, "first.json", 3);
    wait_for_hosts(&workspace, &[0, 1]);
    assert_eq!(interrupt_run(&workspace, run).1, []);
}

#[test]
#[ignore = "needs many processes"]
fn machine_joins_a_restored_run_although_it_has_completed_the_discarded_one() {
    let (workspace, (options, _ports)) = (Workspace::new(SLOT_COUNT, ""), create_options(1));
    let (run, [first_host]) = spawn_hosts(&workspace, &format!("{options} {NO_FAILOVER}"));
    interrupt_run(&workspace, run);
    first_host.wait_for_output();
    let directories = [("out", "out-backup"), ("disks/host-0", "host-backup")];
    directories.iter().for_each(|(path, backup)| copy_directory(&workspace, path, backup));
    let completion_path = workspace.get_path("disks/host-1/hosts/1/complete.json");
    for _ in 0..2 {
        let generation = workspace.read_generation();
        let (run, first_host) = (workspace.spawn("resume out"), spawn_host(&workspace, 0));
        wait_for_recovery(&workspace, generation, &[0]);
        let second_host = spawn_joining_host(&workspace, "first.json", 3);
        wait_for_hosts(&workspace, &[0, 1]);
        assert!(!completion_path.exists(), "the record would stop the run after a restart of the host");
        [run, first_host, second_host].into_iter().for_each(kill_process);
        // The host writes this record at the end of the run.
        let chain_id = &read_json(&workspace, "first.json")["contents"]["genesis"]["config"]["chain_id"];
        fs::write(&completion_path, chain_id.to_string()).unwrap();
        directories.iter().for_each(|(path, backup)| copy_directory(&workspace, backup, path));
    }
}

#[test]
#[ignore = "needs many processes"]
fn host_that_starts_first_exits_if_the_run_continues_without_it() {
    let (workspace, (options, _ports)) = (Workspace::new(SLOT_COUNT, ""), create_options(1));
    let (run, [first_host]) = spawn_hosts(&workspace, &format!("{options} {NO_FAILOVER}"));
    interrupt_run(&workspace, run);
    first_host.wait_for_output();
    let directories = [("out", "out-backup"), ("disks/host-0", "host-backup")];
    directories.iter().for_each(|(path, backup)| copy_directory(&workspace, path, backup));
    let resume_run = || {
        let generation = workspace.read_generation();
        let processes = [workspace.spawn("resume out"), spawn_host(&workspace, 0)];
        wait_for_recovery(&workspace, generation, &[0]);
        processes
    };
    let stop_run = |[run, first_host]: [Process; 2]| {
        run.send_signal(Signal::SIGINT);
        assert_output(&run.wait_for_output(), 3, "slotsim resume out");
        first_host.wait_for_output();
    };
    // A stopped process keeps its result of the join, and sends no position that would refuse the restore.
    let spawn_stopped_host = || {
        let file = fs::File::create(workspace.get_path("host.txt")).unwrap();
        let mut command = workspace.create_command("host first.json --join --address 127.0.0.3 --directory disks");
        let host = workspace.spawn_command(command.stdout(Stdio::piped()).stderr(file));
        wait_until("the host has started", || read_host_log(&workspace).contains("host 1:"));
        host.send_signal(Signal::SIGSTOP);
        host
    };
    let assert_host_exits = |host: Process, (status, cause)| {
        host.send_signal(Signal::SIGCONT);
        wait_until("the host has printed the cause", || read_host_log(&workspace).contains(cause));
        assert_output(&host.wait_for_output(), status, "");
    };

    for has_left in [false, true] {
        let processes = resume_run();
        let second_host = spawn_joining_host(&workspace, "first.json", 3);
        wait_for_hosts(&workspace, &[0, 1]);
        if has_left {
            second_host.send_signal(Signal::SIGTERM);
            assert_output(&second_host.wait_for_output(), 0, "its nodes have moved");
            wait_for_hosts(&workspace, &[0]);
            stop_run(processes);
        } else {
            stop_run(processes);
            second_host.wait_for_output();
            directories.iter().for_each(|(path, backup)| copy_directory(&workspace, backup, path));
        }
        let (host, processes) = (spawn_stopped_host(), resume_run());
        assert_host_exits(host, if has_left { (0, "its nodes have moved") } else { (2, "precedes the join") });
        stop_run(processes);
    }
}

fn read_host_log(workspace: &Workspace) -> String {
    fs::read_to_string(workspace.get_path("host.txt")).unwrap()
}

#[test]
#[ignore = "needs many processes"]
fn moved_node_takes_another_port_if_a_foreign_program_has_its_own() {
    let (workspace, (options, _ports)) = (Workspace::new(60, ""), create_options(3));
    let run = workspace.spawn(&format!("run small.toml --output out {options} --failover-timeout 10s"));
    wait_until("the plan exists", || workspace.get_path("out/plan.json").exists());
    let [_first, _second, third] = [0, 1, 2].map(|index| spawn_host(&workspace, index));
    workspace.wait_for_saved_slot(0, 2);
    // Nodes 6 and 7 have the last ports of hosts 0 and 1.
    let _listeners = [6, 7].map(|index| {
        let address: SocketAddr = workspace.read_endpoints()[index].url["http://".len()..].parse().unwrap();
        TcpListener::bind((address.ip(), address.port() + 1))
    });
    kill_process(third);
    workspace.assert_run_is_undisturbed(&run.wait_for_output());
}

#[test]
#[ignore = "needs many processes"]
fn host_records_the_end_of_a_run_with_unsaved_slots() {
    let fault = r#"faults = [{ kind = "slow-disk", validators = "0-3", slots = "4-6", amount = "30s" }]"#;
    let (workspace, (options, _ports)) = (Workspace::new(6, fault), create_options(1));
    let run = workspace.spawn(&format!("run small.toml --output out {options} {NO_FAILOVER}"));
    wait_until("the plan exists", || workspace.get_path("out/plan.json").exists());
    let host = spawn_host(&workspace, 0);
    assert_output(&run.wait_for_output(), 3, "INCOMPLETE");
    host.wait_for_output();
    assert_output(&workspace.execute("resume out"), 3, "already complete");
    assert!(workspace.get_path("disks/host-0/hosts/0/complete.json").exists());
}
