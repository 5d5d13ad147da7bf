//! `resume --bundle` and `--standby`, after the loss of the coordinator and its disk.

use std::fs;
use std::process::Stdio;

use nix::sys::signal::Signal;
use slotsim_results::{FailureKind, SlotRow};

use crate::cluster::{Process, Workspace, assert_output, erase_directory, has_threads, wait_until};
use crate::host_membership::{SLOT_COUNT, count_rows, create_options, wait_for_hosts};
use crate::hosts::{create_host_options, kill_process, spawn_cluster, spawn_host};
use crate::resume::read_json;
use crate::stale_state::SHORT_SLOTS;

const TIMEOUTS: &str = "--checkpoint-interval 500ms --failover-timeout 3s";

/// Returns the rows that the lost directory had.
fn lose_coordinator(workspace: &Workspace, run: Process) -> Vec<SlotRow> {
    wait_until("a row exists", || workspace.open_run().read_rows().is_ok_and(|rows| !rows.is_empty()));
    kill_process(run);
    let rows = workspace.open_run().read_rows().unwrap();
    fs::copy(workspace.get_path("out/bundle.json"), workspace.get_path("bundle.json")).unwrap();
    erase_directory(&workspace.get_path("out"));
    rows
}

#[track_caller]
fn assert_records_are_kept(rows: &[SlotRow], earlier_rows: &[SlotRow]) {
    let get_record = |row: &SlotRow| (row.block_id, row.post_state);
    assert!(!earlier_rows.is_empty());
    assert!(rows[..earlier_rows.len()].iter().map(get_record).eq(earlier_rows.iter().map(get_record)));
}

#[test]
#[ignore = "five hosts and two failovers"]
fn directory_is_rebuilt_after_one_host_was_lost_earlier_and_another_with_the_coordinator() {
    let workspace = Workspace::new(90, "protocol.custody_retention_slots = 8");
    let (options, _ports) = create_host_options();
    let (run, [first_host, second_host, _hosts @ ..]) =
        spawn_cluster(&workspace, &format!("{options} {SHORT_SLOTS} {TIMEOUTS}"));
    run.hold_clock_at(75);
    workspace.wait_for_saved_slot(2, 8);
    kill_process(first_host);
    workspace.wait_for_saved_slot(2, 45);
    assert_output(&workspace.execute("fault out withhold-proof --slots 85"), 0, "accepted");
    let earlier_rows = lose_coordinator(&workspace, run);
    kill_process(second_host);

    let rows = workspace.assert_run_is_undisturbed(&workspace.execute("resume out --bundle bundle.json"));
    assert_records_are_kept(&rows, &earlier_rows);
    assert_eq!(rows[84].fault, "withhold-proof");
    let failures = workspace.open_run().read_summary().unwrap().unplanned_failures;
    let failures = failures.iter().filter(|failure| failure.kind != FailureKind::Stall);
    let expected = [(FailureKind::HostLost, Some(0)), (FailureKind::HostLost, Some(1)), (FailureKind::Resume, None)];
    assert_eq!(Vec::from_iter(failures.map(|failure| (failure.kind, failure.host))), expected);
    workspace.assert_promises_hold(&workspace.execute("check out"));
}

#[test]
fn rebuilt_directory_has_the_copies_of_the_data_files() {
    let workload = "note,proving_ms,payload_bytes\r\nfirst,1,1000\r\n";
    let (workspace, (options, _ports)) = (Workspace::new(4, "workload.file = 'blocks.csv'"), create_host_options());
    fs::write(workspace.get_path("blocks.csv"), workload).unwrap();
    let run = workspace.spawn(&format!("run small.toml --output first {options}"));
    wait_until("the bundle exists", || workspace.get_path("first/bundle.json").exists());
    kill_process(run);
    let _run = workspace.spawn("resume out --bundle first/bundle.json");
    wait_until("the directory is rebuilt", || workspace.get_path("out/genesis.json").exists());
    assert_eq!(fs::read_to_string(workspace.get_path("out/workload.csv")).unwrap(), workload);
}

#[test]
fn directory_is_rebuilt_from_hosts_that_have_all_restarted() {
    let (workspace, (options, _ports)) = (Workspace::new(30, ""), create_host_options());
    let (run, hosts) = spawn_cluster(&workspace, &format!("{options} {SHORT_SLOTS} --checkpoint-interval 500ms"));
    workspace.wait_for_saved_slot(0, 15);
    let earlier_rows = lose_coordinator(&workspace, run);
    hosts.into_iter().for_each(kill_process);
    assert_output(&workspace.execute("resume disks --bundle bundle.json"), 2, "is not empty");

    let run = workspace.spawn("resume out --bundle bundle.json");
    wait_until("the new coordinator has started", || {
        read_json(&workspace, "out/plan.json")["revision"].as_u64() > Some(0)
    });
    let _hosts = [0, 1, 2, 3, 4].map(|index| spawn_host(&workspace, index));
    assert_records_are_kept(&workspace.assert_run_is_undisturbed(&run.wait_for_output()), &earlier_rows);
}

#[test]
#[ignore = "five hosts and a failover timeout"]
fn standby_writes_nothing_until_it_replaces_a_stopped_coordinator() {
    let (workspace, (options, _ports)) = (Workspace::new(80, ""), create_host_options());
    let run = workspace.spawn(&format!("run small.toml --output first {options} {SHORT_SLOTS} {TIMEOUTS}"));
    run.hold_clock_at(55);
    wait_until("the plan exists", || workspace.get_path("first/plan.json").exists());
    let _hosts = [0, 1, 2, 3, 4]
        .map(|index| workspace.spawn(&format!("host first/bundle.json --index {index} --directory disks")));
    let standby = workspace.spawn("resume out --bundle first/bundle.json --standby");
    let read_rows = || slotsim_results::RunDirectory::open(&workspace.get_path("first")).unwrap().read_rows().unwrap();
    // These slots take longer than the failover timeout.
    wait_until("35 rows exist", || read_rows().len() >= 35);
    assert!(!workspace.get_path("out").exists());
    run.send_signal(Signal::SIGSTOP);
    let earlier_rows = read_rows();
    workspace.wait_for_saved_slot(0, earlier_rows.len() as u64 + 15);
    run.send_signal(Signal::SIGCONT);
    assert_output(&run.wait_for_output(), 3, "another coordinator has taken over");
    assert_records_are_kept(&workspace.assert_run_is_undisturbed(&standby.wait_for_output()), &earlier_rows);
}

#[test]
#[ignore = "five hosts and a failover timeout"]
fn standby_takes_over_hosts_that_have_restarted_since_the_coordinator_was_lost() {
    let (workspace, (options, _ports)) = (Workspace::new(30, ""), create_host_options());
    let (run, [first, second, third, _hosts @ ..]) =
        spawn_cluster(&workspace, &format!("{options} {SHORT_SLOTS} {TIMEOUTS}"));
    workspace.wait_for_saved_slot(0, 5);
    let earlier_rows = lose_coordinator(&workspace, run);
    [first, second, third].into_iter().for_each(kill_process);
    let _restarted_hosts =
        [0, 1, 2].map(|index| workspace.spawn(&format!("host bundle.json --index {index} --directory disks")));
    let output = workspace.execute("resume out --bundle bundle.json --standby --host-timeout 30s");
    assert_records_are_kept(&workspace.assert_run_is_undisturbed(&output), &earlier_rows);
}

#[test]
#[ignore = "five hosts and two failover timeouts"]
fn replaced_standby_takes_over_again_after_every_other_process_has_restarted() {
    let (workspace, (options, _ports)) = (Workspace::new(5000, ""), create_host_options());
    let (run, hosts) = spawn_cluster(&workspace, &format!("{options} {SHORT_SLOTS} --failover-timeout 10s"));
    let count_rows = |name: &str| fs::read_to_string(workspace.get_path(name)).map_or(0, |it| it.lines().count());
    let wait_for_progress = |name| {
        let row_count = count_rows("out/slots.csv").max(count_rows("standby/slots.csv"));
        wait_until("further slots are checked", || count_rows(name) > row_count + 5);
    };
    wait_for_progress("out/slots.csv");
    let _standby = workspace.spawn("resume standby --bundle out/bundle.json --standby");
    kill_process(run);
    wait_for_progress("standby/slots.csv");
    let run = workspace.spawn("resume out");
    wait_for_progress("out/slots.csv");
    [run].into_iter().chain(hosts).for_each(kill_process);
    let _hosts = [0, 1, 2, 3, 4].map(|index| spawn_host(&workspace, index));
    wait_for_progress("standby/slots.csv");
}

#[test]
fn standby_does_not_take_over_the_restarted_hosts_of_a_complete_run() {
    let (workspace, (options, _ports)) = (Workspace::new(3, ""), create_host_options());
    let (run, hosts) = spawn_cluster(&workspace, &format!("{options} {SHORT_SLOTS}"));
    workspace.assert_run_is_undisturbed(&run.wait_for_output());
    hosts.into_iter().for_each(|host| assert_output(&host.wait_for_output(), 0, ""));
    let _hosts = [0, 1, 2, 3, 4].map(|index| spawn_host(&workspace, index));
    let output = workspace.execute("resume standby --bundle out/bundle.json --standby --failover-timeout 3s");
    assert_output(&output, 0, "The run is complete");
    assert!(!workspace.get_path("standby").exists());
}

#[test]
#[ignore = "needs many processes"]
fn directory_that_is_lost_during_the_final_check_is_rebuilt() {
    let (workspace, (options, _ports)) = (Workspace::new(20, ""), create_host_options());
    let (run, _hosts) = spawn_cluster(&workspace, &format!("{options} {SHORT_SLOTS} --checkpoint-interval 500ms"));
    // The coordinator cannot write this file, and exits without releasing the hosts.
    fs::create_dir(workspace.get_path("out/summary.json.tmp")).unwrap();
    assert_output(&run.wait_for_output(), 3, "summary.json");
    fs::rename(workspace.get_path("out"), workspace.get_path("lost")).unwrap();
    workspace.assert_run_is_undisturbed(&workspace.execute("resume out --bundle lost/bundle.json"));
}

#[test]
fn standby_that_no_host_has_answered_fails() {
    let (workspace, (options, _ports)) = (Workspace::new(3, ""), create_host_options());
    let _run = workspace.spawn(&format!("run small.toml --output out {options}"));
    wait_until("the plan exists", || workspace.get_path("out/plan.json").exists());
    let output = workspace.execute("resume standby --bundle out/bundle.json --standby --host-timeout 5s");
    assert_output(&output, 2, "no host has answered");
}

#[test]
#[ignore = "needs a failover timeout"]
fn standby_waits_for_the_directory_of_a_suspended_coordinator() {
    let (workspace, (options, _ports)) = (Workspace::new(SLOT_COUNT, ""), create_options(1));
    let run = workspace.spawn(&format!("run small.toml --output out {options}"));
    wait_until("the plan exists", || workspace.get_path("out/plan.json").exists());
    let _host = spawn_host(&workspace, 0);
    wait_for_hosts(&workspace, &[0]);
    let log_path = workspace.get_path("standby.log");
    let mut command = workspace.create_command("resume out --bundle out/bundle.json --standby --failover-timeout 3s");
    let standby = workspace.spawn_command(command.stdout(Stdio::null()).stderr(fs::File::create(&log_path).unwrap()));
    run.send_signal(Signal::SIGSTOP);
    let read_log = || fs::read_to_string(&log_path).unwrap();
    wait_until("the standby has tried the lock", || read_log().contains("is in use"));
    kill_process(run);
    let row_count = count_rows(&workspace);
    wait_until("the standby has checked further slots", || {
        assert!(has_threads(standby.get_pid()), "the standby has exited: {}", read_log());
        count_rows(&workspace) > row_count + 5
    });
}

#[test]
#[ignore = "two runs of five hosts, and a host timeout"]
fn standby_exits_with_0_only_if_the_run_is_complete() {
    for is_completed in [true, false] {
        let (workspace, (options, _ports)) = (Workspace::new(60, ""), create_host_options());
        let (run, hosts) = spawn_cluster(&workspace, &format!("{options} {SHORT_SLOTS}"));
        workspace.wait_for_saved_slot(0, 1);
        let standby = workspace.spawn("resume standby --bundle out/bundle.json --standby --host-timeout 10s");
        workspace.wait_for_saved_slot(0, 30);
        if is_completed {
            workspace.assert_run_is_undisturbed(&run.wait_for_output());
            assert_output(&standby.wait_for_output(), 0, "The run is complete");
        } else {
            hosts.into_iter().chain([run]).for_each(kill_process);
            assert_output(&standby.wait_for_output(), 3, "none has reported that the run is complete");
        }
    }
}
