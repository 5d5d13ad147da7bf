//! Hosts that join, leave or are started again. The rows stay those of a virtual run.

use std::collections::BTreeMap;
use std::fs;
use std::net::TcpStream;
use std::os::unix::fs::PermissionsExt;
use std::process::{Command, Output, Stdio};

use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use slotsim_fuzz::find_row_difference;
use slotsim_node::PortReservation;
use slotsim_results::{FailureKind, RunDirectory};

use crate::cluster::{Process, Workspace, assert_output, erase_directory, get_parent_pid, get_text, wait_until};
use crate::engine_agreement::NODE_FAULTS;
use crate::hosts::{create_host_options, kill_process, spawn_host, write_launcher};
use crate::stale_state::SHORT_SLOTS;

/// No test reaches it. Each interrupts its run instead, so that no change of the hosts can come too late.
pub const SLOT_COUNT: u64 = 5000;

/// Returns the options for the machines 127.0.0.2 and up.
pub fn create_options(host_count: usize) -> (String, PortReservation) {
    let (options, ports) = create_host_options();
    let (names, port) =
        (Vec::from_iter((0..host_count).map(|it| format!("127.0.0.{}", it + 2))), options.rsplit(' ').next());
    (format!("{SHORT_SLOTS} --hosts {} --first-port {}", names.join(","), port.unwrap()), ports)
}

/// Returns the number of nodes in the directory of each host.
fn count_nodes(workspace: &Workspace) -> BTreeMap<usize, usize> {
    let mut counts = BTreeMap::new();
    for endpoint in workspace.read_endpoints() {
        let path = endpoint.data_directory.to_string_lossy().into_owned();
        let index = path.rsplit_once("/host-").and_then(|(_, rest)| rest.split('/').next()?.parse().ok());
        index.into_iter().for_each(|index| *counts.entry(index).or_default() += 1);
    }
    counts
}

/// Waits until `hosts` have equal shares of the nodes, and the run has checked further slots.
pub fn wait_for_hosts(workspace: &Workspace, hosts: &[usize]) {
    wait_until(&format!("hosts {hosts:?} have the nodes"), || {
        let counts = count_nodes(workspace);
        counts.keys().eq(hosts) && counts.values().all(|count| count.abs_diff(9 / hosts.len()) <= 1)
    });
    let row_count = count_rows(workspace);
    wait_until("further slots are checked", || count_rows(workspace) > row_count + 5);
}

pub fn count_rows(workspace: &Workspace) -> usize {
    fs::read_to_string(workspace.get_path("out/slots.csv")).map_or(0, |it| it.lines().count())
}

pub fn find_agent(workspace: &Workspace, host_index: usize) -> Pid {
    let mut pid = None;
    wait_until("a node of the host runs", || {
        let is_on_host = |path: &std::path::Path| path.iter().any(|name| *name == *format!("host-{host_index}"));
        pid = workspace.read_endpoints().iter().filter(|it| is_on_host(&it.data_directory)).find_map(|it| it.pid);
        pid.is_some()
    });
    Pid::from_raw(get_parent_pid(pid.unwrap()))
}

/// Interrupts `run`, asserts that its rows are those of a virtual run, and returns its output and its failures.
pub fn interrupt_run(workspace: &Workspace, run: Process) -> (Output, Vec<FailureKind>) {
    run.send_signal(Signal::SIGINT);
    let output = run.wait_for_output();
    assert_output(&output, 3, "slotsim resume out");
    let (summary, rows) = (workspace.open_run().read_summary().unwrap(), workspace.open_run().read_rows().unwrap());
    assert_eq!(summary.disturbed_from_slot, None);
    let command = format!("run small.toml --output virtual --engine virtual {SHORT_SLOTS}");
    assert_output(&workspace.execute(&command), 0, "");
    let expected = RunDirectory::open(&workspace.get_path("virtual")).unwrap().read_rows().unwrap();
    assert_eq!(find_row_difference(&expected[..rows.len()], &rows), None);
    let failures = summary.unplanned_failures.iter().map(|failure| failure.kind);
    (output, failures.filter(|kind| *kind != FailureKind::Stall).collect())
}

pub fn spawn_joining_host(workspace: &Workspace, bundle: &str, number: usize) -> Process {
    workspace.spawn(&format!("host {bundle} --join --address 127.0.0.{number} --directory disks"))
}

#[test]
#[ignore = "needs many processes"]
fn every_host_is_replaced_and_a_standby_with_the_first_bundle_takes_over() {
    let (workspace, (options, _ports)) = (Workspace::new(SLOT_COUNT, NODE_FAULTS), create_options(1));
    // No host of this test may time out.
    let run = workspace.spawn(&format!("run small.toml --output out {options} --failover-timeout 60s"));
    wait_until("the plan exists", || workspace.get_path("out/plan.json").exists());
    fs::copy(workspace.get_path("out/bundle.json"), workspace.get_path("first.json")).unwrap();
    let first_host = spawn_host(&workspace, 0);
    wait_for_hosts(&workspace, &[0]);
    let standby = workspace.spawn("resume out --bundle first.json --standby --failover-timeout 10s");
    let mut second_host = spawn_joining_host(&workspace, "first.json", 3);
    wait_for_hosts(&workspace, &[0, 1]);
    for option in ["--index 1", "--join --address 127.0.0.3"] {
        let generation = workspace.read_generation();
        kill_process(second_host);
        second_host = workspace.spawn(&format!("host first.json {option} --directory disks"));
        wait_until("the host is admitted again", || workspace.read_generation() > generation);
        wait_for_hosts(&workspace, &[0, 1]);
    }
    first_host.send_signal(Signal::SIGTERM);
    assert_output(&first_host.wait_for_output(), 0, "its nodes have moved");
    wait_for_hosts(&workspace, &[1]);
    // Only the coordinator is still at an address of this bundle.
    let _third_host = spawn_joining_host(&workspace, "first.json", 4);
    wait_for_hosts(&workspace, &[1, 2]);
    let count_entries = |path| fs::read_dir(workspace.get_path(path)).ok().map(Iterator::count);
    wait_until("the moved stores are deleted", || {
        count_entries("disks/host-1/nodes") == count_nodes(&workspace).get(&1).copied()
            && count_entries("disks/host-1/moved-nodes") == Some(0)
    });

    kill_process(run);
    let row_count = count_rows(&workspace);
    erase_directory(&workspace.get_path("out"));
    // The rows of the checkpoint return before the replay, at whose end the takeover is recorded.
    wait_until("the standby has checked a new slot", || count_rows(&workspace) > row_count);
    wait_for_hosts(&workspace, &[1, 2]);
    let expected = [FailureKind::HostRestart, FailureKind::HostRestart, FailureKind::Resume];
    assert_eq!(interrupt_run(&workspace, standby).1, expected);
}

#[test]
fn join_is_refused_for_another_build_and_hosts_exit_if_all_get_sigterm() {
    let (workspace, (options, _ports)) = (Workspace::new(SLOT_COUNT, ""), create_options(2));
    let _run = workspace.spawn(&format!("run small.toml --output out {options}"));
    wait_until("the plan exists", || workspace.get_path("out/plan.json").exists());
    let hosts = [0, 1].map(|index| spawn_host(&workspace, index));
    wait_for_hosts(&workspace, &[0, 1]);
    workspace.switch_to_other_build();
    assert_output(&spawn_joining_host(&workspace, "out/bundle.json", 4).wait_for_output(), 2, "has another build");
    hosts.iter().for_each(|host| host.send_signal(Signal::SIGTERM));
    let outputs = hosts.map(Process::wait_for_output);
    outputs.iter().for_each(|output| assert_output(output, 0, ""));
    assert!(outputs.iter().any(|output| get_text(output).contains("no other host can take its nodes")));
}

#[test]
#[ignore = "needs many processes"]
fn launcher_restarts_a_killed_host_and_replaces_a_lost_one() {
    let (workspace, (options, _ports)) = (Workspace::new(SLOT_COUNT, NODE_FAULTS), create_options(3));
    write_launcher(&workspace, "[ $i -lt 3 ] || exit");
    let run =
        workspace.spawn(&format!("run small.toml --output out {options} --launcher ./launch --failover-timeout 10s"));
    wait_for_hosts(&workspace, &[0, 1, 2]);
    let stopped_agent = find_agent(&workspace, 1);
    kill(stopped_agent, Signal::SIGSTOP).unwrap();
    wait_for_hosts(&workspace, &[0, 2, 3]);
    kill(stopped_agent, Signal::SIGKILL).unwrap();
    let generation = workspace.read_generation();
    kill(find_agent(&workspace, 3), Signal::SIGKILL).unwrap();
    // The new process keeps the index if it answers within the failover timeout.
    wait_until("three hosts run again", || {
        workspace.read_generation() > generation && count_nodes(&workspace).len() == 3
    });
    let (output, failures) = interrupt_run(&workspace, run);
    assert_output(&output, 3, "the launcher starts a host again on 127.0.0.3");
    assert_eq!(failures[0], FailureKind::HostLost);
}

#[test]
#[ignore = "needs many processes"]
fn resume_takes_more_or_fewer_machines() {
    let (workspace, (options, _ports)) = (Workspace::new(SLOT_COUNT, NODE_FAULTS), create_options(2));
    write_launcher(&workspace, "[ $i -lt 2 ] || exit");
    let mut run = workspace.spawn(&format!("run small.toml --output out {options} --launcher ./launch"));
    wait_for_hosts(&workspace, &[0, 1]);
    for (names, hosts) in [("127.0.0.4,127.0.0.3,127.0.0.5", &[0, 1, 2][..]), ("127.0.0.5", &[2])] {
        run.send_signal(Signal::SIGINT);
        assert_output(&run.wait_for_output(), 3, "slotsim resume out");
        write_launcher(&workspace, &format!("[ $i -lt {} ] || exit", hosts.len()));
        run = workspace.spawn(&format!("resume out --hosts {names}"));
        wait_for_hosts(&workspace, hosts);
    }
    assert_eq!(interrupt_run(&workspace, run).1, [FailureKind::Resume; 2]);
}

/// Starts an sshd that accepts a new key on 127.0.0.2 to 127.0.0.4, and writes `bin/ssh`, which uses that key.
pub fn start_ssh_server(workspace: &Workspace, port: u16) -> Process {
    let root = workspace.get_path("").display().to_string();
    for name in ["host-key", "key"] {
        let mut command = Command::new("ssh-keygen");
        assert_output(
            &command.args(["-qt", "ed25519", "-N", "", "-f", &(root.clone() + name)]).output().unwrap(),
            0,
            "",
        );
    }
    let addresses = String::from_iter((2..=4).map(|number| format!("ListenAddress 127.0.0.{number}:{port}\n")));
    let settings = format!("HostKey {root}host-key\nAuthorizedKeysFile {root}key.pub\nStrictModes no\nPidFile none\n");
    fs::write(workspace.get_path("sshd.conf"), addresses + &settings + "PasswordAuthentication no\n").unwrap();
    let host_key = fs::read_to_string(workspace.get_path("host-key.pub")).unwrap();
    fs::write(workspace.get_path("known-hosts"), format!("* {host_key}")).unwrap();
    let options =
        format!("-F none -p {port} -i {root}key -o HostKeyAlias=test -o UserKnownHostsFile={root}known-hosts");
    fs::create_dir(workspace.get_path("bin")).unwrap();
    fs::write(workspace.get_path("bin/ssh"), format!("#!/bin/sh\nexec /usr/bin/ssh {options} \"$@\"\n")).unwrap();
    fs::set_permissions(workspace.get_path("bin/ssh"), fs::Permissions::from_mode(0o755)).unwrap();
    fs::create_dir_all("/run/sshd").unwrap();
    let server = Command::new("/usr/sbin/sshd").args(["-D", "-f", &(root + "sshd.conf")]).spawn().unwrap().into();
    wait_until("sshd listens", || (2..=4).all(|it| TcpStream::connect((format!("127.0.0.{it}"), port)).is_ok()));
    server
}

#[test]
#[ignore = "needs root and sshd"]
fn ssh_starts_the_hosts_again_after_a_failure_and_for_resume() {
    let (workspace, (options, ports)) = (Workspace::new(SLOT_COUNT, ""), create_options(3));
    let _server = start_ssh_server(&workspace, ports.get_addresses()[0].peer.port() + 100);
    let spawn_command = |arguments: &str, directory: &str| {
        let mut command = workspace.create_command(arguments);
        let path = format!("{}:{}", workspace.get_path("bin").display(), std::env::var("PATH").unwrap());
        command.arg("--host-directory").arg(workspace.get_path(directory)).env("PATH", path);
        Process::from(command.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap())
    };
    let (command, directory) = (format!("run small.toml --output out {options} --ssh"), "the hosts' $disks");
    let output =
        spawn_command(&command.replace("127.0.0.2,127.0.0.3,127.0.0.4", "127.0.0.9"), directory).wait_for_output();
    assert_output(&output, 2, "ssh: connect to host 127.0.0.9");

    let run = spawn_command(&command, directory);
    wait_for_hosts(&workspace, &[0, 1, 2]);
    let (agent, generation) = (find_agent(&workspace, 1), workspace.read_generation());
    let expected_directory = workspace.get_path(directory).canonicalize().unwrap();
    assert!(fs::read_link(format!("/proc/{agent}/exe")).unwrap().starts_with(expected_directory));
    kill(agent, Signal::SIGKILL).unwrap();
    wait_until("three hosts run again", || {
        workspace.read_generation() > generation && count_nodes(&workspace).len() == 3
    });
    run.send_signal(Signal::SIGINT);
    assert_output(&run.wait_for_output(), 3, "the launcher starts a host again on 127.0.0.3");

    let (generation, run) = (workspace.read_generation(), spawn_command("resume out", directory));
    wait_until("the run continues", || workspace.read_generation() > generation);
    workspace.wait_for_saved_slot(0, workspace.open_run().read_rows().unwrap().len() as u64 + 5);
    interrupt_run(&workspace, run);
}
