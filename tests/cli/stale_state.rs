//! Runs that continue from an old store, cut event logs or a copy of the run directory, or from an unfinished failover.

use std::fs::{self, File};
use std::process::Command;

use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use slotsim_results::PromiseStatus;

use crate::cluster::{
    Process, Workspace, assert_output, get_parent_pid, get_process_state, get_text, reserve_cores, wait_until,
};
use crate::hosts::{create_host_options, kill_process, spawn_cluster, spawn_host};

pub const SHORT_SLOTS: &str = "--set timing.slot=120ms --set prover.cost=1ms";

pub fn copy_directory(workspace: &Workspace, source: &str, target: &str) {
    let [source, target] = [source, target].map(|name| workspace.get_path(name));
    if target.exists() {
        fs::remove_dir_all(&target).unwrap();
    }
    assert!(Command::new("cp").arg("-a").args([source, target]).status().unwrap().success());
}

fn copy_run_directory(workspace: &Workspace, run: &Process) {
    run.send_signal(Signal::SIGSTOP);
    copy_directory(workspace, "out", "copy");
    run.send_signal(Signal::SIGCONT);
}

pub fn interrupt_run(workspace: &Workspace, run: Process, slot: u64) {
    workspace.wait_for_saved_slot(0, slot);
    run.send_signal(Signal::SIGINT);
    assert_output(&run.wait_for_output(), 3, "slotsim resume out");
}

#[test]
#[ignore = "runs in real time"]
fn store_that_is_restored_from_an_old_copy_changes_no_row() {
    let workspace = Workspace::new(60, "");
    interrupt_run(&workspace, workspace.spawn(&format!("run small.toml --output out {SHORT_SLOTS}")), 3);
    copy_directory(&workspace, "out/nodes/validator-1/data", "copy");
    interrupt_run(&workspace, workspace.spawn("resume out"), 25);
    copy_directory(&workspace, "copy", "out/nodes/validator-1/data");
    workspace.assert_run_is_undisturbed(&workspace.execute("resume out"));
}

/// Crashes both builders for four slots, and returns a slot that is empty for that reason once every validator has saved it.
pub fn inject_empty_slot(workspace: &Workspace) -> u64 {
    // The fault can begin many slots after the slot that the nodes report.
    let fault_slot = workspace.inject_fault("crash --builders 0-1 --duration 500ms");
    (0..7).for_each(|index| workspace.wait_for_saved_slot(index, fault_slot + 15));
    assert_outcome(workspace, fault_slot + 2, "empty");
    fault_slot + 2
}

#[track_caller]
fn assert_outcome(workspace: &Workspace, slot: u64, expected: &str) {
    workspace.wait_for_saved_slot(0, slot);
    assert_eq!(workspace.fetch_json(0, &format!("/v1/slots/{slot}")).unwrap()["outcome"], expected, "slot {slot}");
}

const STORE: &str = "out/nodes/validator-1/data";

/// Resumes one backup twice, and copies `STORE` of the first timeline to `abandoned`. Returns the second one, which
/// has saved another chain and is running, and the number of slots of the first.
fn spawn_second_timeline(workspace: &Workspace) -> (Process, u64) {
    interrupt_run(workspace, workspace.spawn(&format!("run small.toml --output out {SHORT_SLOTS}")), 3);
    copy_directory(workspace, "out", "backup");
    let rows = workspace.open_run().read_rows().unwrap();
    let run = workspace.spawn("resume out");
    workspace.wait_for_saved_slot(0, rows.len() as u64 + 8);
    let empty_slot = inject_empty_slot(workspace);
    interrupt_run(workspace, run, empty_slot);
    let abandoned_slot_count = workspace.open_run().read_rows().unwrap().len() as u64;
    copy_directory(workspace, STORE, "abandoned");

    copy_directory(workspace, "backup", "out");
    let run = workspace.spawn("resume out");
    assert_outcome(workspace, empty_slot, "proven");
    (run, abandoned_slot_count)
}

#[test]
#[ignore = "runs in real time"]
fn store_of_an_abandoned_timeline_is_renamed_by_resume() {
    let workspace = Workspace::new(1000, "");
    let (run, abandoned_slot_count) = spawn_second_timeline(&workspace);
    interrupt_run(&workspace, run, abandoned_slot_count + 10);
    copy_directory(&workspace, "abandoned", STORE);
    let _run = workspace.spawn("resume out");
    [0, 1].into_iter().for_each(|index| workspace.wait_for_saved_slot(index, abandoned_slot_count + 20));
    let fetch_records =
        |index| workspace.fetch_json(index, &format!("/v1/slots?limit={abandoned_slot_count}")).unwrap();
    assert_eq!(fetch_records(1), fetch_records(0));
    assert_eq!(count_renamed_stores(&workspace, STORE), 1);
}

/// The store has the generation of the backup, and differs only after the backup's last row.
#[test]
#[ignore = "runs in real time"]
fn store_that_has_run_on_after_a_backup_is_refused() {
    let workspace = Workspace::new(1000, "");
    let run = workspace.spawn(&format!("run small.toml --output out {SHORT_SLOTS}"));
    workspace.wait_for_saved_slot(0, 3);
    copy_run_directory(&workspace, &run);
    let slot = workspace.fetch_json(0, "/v1/status").unwrap()["slot"].as_u64().unwrap();
    interrupt_run(&workspace, run, slot + 4);
    copy_directory(&workspace, STORE, "copy/nodes/validator-1/data");
    assert_output(&workspace.execute("resume copy"), 2, "old copy");
}

#[test]
fn api_shows_which_generations_two_timelines_share() {
    let workspace = Workspace::new(1000, "");
    interrupt_run(&workspace, workspace.spawn(&format!("run small.toml --output out {SHORT_SLOTS}")), 3);
    let slot_count = workspace.open_run().read_rows().unwrap().len() as u64;
    copy_directory(&workspace, "out", "backup");
    let [first, second] = [(); 2].map(|()| {
        copy_directory(&workspace, "backup", "out");
        let run = workspace.spawn("resume out");
        workspace.wait_for_saved_slot(0, slot_count + 4);
        let generations = workspace.fetch_json(0, "/v1/generations").unwrap();
        assert_eq!(workspace.fetch_json(0, "/v1/status").unwrap()["generation"], generations[1]);
        interrupt_run(&workspace, run, 0);
        generations
    });
    assert_eq!((&first[0], &first[0]["first_slot"]), (&second[0], &0.into()));
    assert!(
        first[1]["id"] != second[1]["id"] && first[1]["first_slot"].as_u64() >= Some(slot_count),
        "{first} {second}"
    );
}

/// Replaces `store`, which is that of validator `index`, with `source` during a crash, and waits until it has the run's chain.
fn replace_store_during_crash(workspace: &Workspace, index: usize, source: &str, store: &str) {
    wait_until("endpoints.json has the validator's pid", || {
        workspace.read_pid(index).and_then(get_process_state).is_some()
    });
    let pid = workspace.read_pid(index).unwrap();
    assert_output(&workspace.execute(&format!("fault out crash --validators {index}")), 0, "accepted");
    wait_until("the validator has ended", || get_process_state(pid).is_none());
    // The clock continues once the host has recorded the crash. Until then it would erase a store that it finds absent.
    let slot = workspace.fetch_json(0, "/v1/status").unwrap()["slot"].as_u64().unwrap();
    workspace.wait_for_saved_slot(0, slot + 1);
    // The host rebuilds an absent archive file, which would make a copy in place fail.
    copy_directory(workspace, source, "replacement");
    let [store, replacement, replaced] = [store, "replacement", "replaced"].map(|name| workspace.get_path(name));
    fs::rename(&store, &replaced).and_then(|()| fs::rename(replacement, &store)).unwrap();
    fs::remove_dir_all(replaced).unwrap();
    assert_output(&workspace.execute("fault out crash --end"), 0, "accepted");
    let fetch_records = |index| workspace.fetch_json(index, &format!("/v1/slots?limit={slot}"));
    workspace.wait_for_saved_slot(0, slot);
    let records = fetch_records(0).unwrap();
    wait_until("the validator has caught up", || {
        let Some(served_records) = fetch_records(index).filter(|it| it.is_array()) else { return false };
        let is_prefix = records.as_array().unwrap().starts_with(served_records.as_array().unwrap());
        assert!(is_prefix, "the validator serves another chain");
        served_records == records
    });
}

fn count_renamed_stores(workspace: &Workspace, store: &str) -> usize {
    let entries = fs::read_dir(workspace.get_path(store).parent().unwrap()).unwrap().flatten();
    entries.filter(|entry| entry.file_name().to_string_lossy().starts_with("data.lost-")).count()
}

#[test]
#[ignore = "runs in real time"]
fn store_of_an_abandoned_timeline_or_of_an_earlier_generation_is_renamed_during_a_run() {
    let workspace = Workspace::new(2000, "");
    let (run, _) = spawn_second_timeline(&workspace);
    for (source, expected_count) in [("backup/nodes/validator-1/data", 1), ("abandoned", 2)] {
        replace_store_during_crash(&workspace, 1, source, STORE);
        assert_eq!(count_renamed_stores(&workspace, STORE), expected_count, "{source}");
    }
    run.send_signal(Signal::SIGINT);
    let output = run.wait_for_output();
    assert_output(&output, 3, "the store of validator 1 is from another timeline");
    assert_output(&output, 3, "no violation");
}

#[test]
#[ignore = "runs in real time"]
fn logs_of_an_abandoned_timeline_are_recognized_beside_the_current_stamp() {
    let workspace = Workspace::new(2000, "");
    let (_run, _) = spawn_second_timeline(&workspace);
    let stamps = ["abandoned", STORE].map(|name| workspace.get_path(name).join("generation-2.json"));
    fs::copy(&stamps[1], &stamps[0]).unwrap();
    replace_store_during_crash(&workspace, 1, "abandoned", STORE);
    assert_eq!(count_renamed_stores(&workspace, STORE), 1);
}

#[test]
#[ignore = "needs many processes"]
fn run_directory_and_store_of_another_timeline_are_not_accepted_by_hosts() {
    const HOST_STORE: &str = "disks/host-4/nodes/validator-4/data";
    let (workspace, (options, _ports)) = (Workspace::new(2000, ""), create_host_options());
    let resume_cluster = || (workspace.spawn("resume out"), [0, 1, 2, 3, 4].map(|index| spawn_host(&workspace, index)));
    let stop_cluster = |(run, hosts): (Process, [Process; 5]), slot, name: &str| {
        interrupt_run(&workspace, run, slot);
        hosts.into_iter().for_each(|host| assert_output(&host.wait_for_output(), 0, ""));
        ["out", "disks"].iter().for_each(|source| copy_directory(&workspace, source, &format!("{name}-{source}")));
        workspace.open_run().read_rows().unwrap().len() as u64
    };
    let slot_count = stop_cluster(spawn_cluster(&workspace, &format!("{options} {SHORT_SLOTS}")), 3, "backup");
    let cluster = resume_cluster();
    workspace.wait_for_saved_slot(0, slot_count + 8);
    let empty_slot = inject_empty_slot(&workspace);
    let slot_count = stop_cluster(cluster, empty_slot, "abandoned");

    ["out", "disks"].iter().for_each(|target| copy_directory(&workspace, &format!("backup-{target}"), target));
    let (run, hosts) = resume_cluster();
    assert_outcome(&workspace, empty_slot, "proven");
    workspace.wait_for_saved_slot(0, slot_count + 20);

    replace_store_during_crash(&workspace, 4, "abandoned-disks/host-4/nodes/validator-4/data", HOST_STORE);
    assert_eq!(count_renamed_stores(&workspace, HOST_STORE), 1);

    kill_process(run);
    let expected_text = "is from another timeline of the run";
    assert_output(&workspace.execute("resume abandoned-out"), 2, expected_text);
    let run = workspace.spawn("resume out");
    let slot = workspace.fetch_json(0, "/v1/status").unwrap()["slot"].as_u64().unwrap();
    stop_cluster((run, hosts), slot + 30, "latest");
    assert!(workspace.open_run().read_summary().unwrap().promises.iter().all(|(_, it)| it.violation_count == 0));

    copy_directory(&workspace, "abandoned-out", "out");
    fs::copy(workspace.get_path("latest-out/plan.json"), workspace.get_path("out/plan.json")).unwrap();
    let (run, _hosts) = resume_cluster();
    assert_output(&run.wait_for_output(), 2, expected_text);
}

#[test]
#[ignore = "needs many processes"]
fn events_that_a_power_loss_erases_are_replayed_or_else_leave_only_their_timeliness_unchecked() {
    let workspace = Workspace::new(60, "");
    let run = workspace.spawn(&format!("run small.toml --output out {SHORT_SLOTS}"));
    run.hold_clock_at(15);
    workspace.wait_for_saved_slot(0, 5);
    let logs = fs::read_dir(workspace.get_path("out/nodes")).unwrap().map(|it| it.unwrap().path().join("events.log"));
    let paths = logs.chain([workspace.get_path("out/evidence.bin")]);
    let lengths: Vec<_> = paths.map(|path| (path.metadata().unwrap().len(), path)).collect();
    run.hold_clock_at(50);
    workspace.wait_for_saved_slot(0, 30);
    kill_process(run);
    for (length, path) in lengths {
        File::options().write(true).open(path).unwrap().set_len(length).unwrap();
    }
    wait_until("the agent has ended", || slotsim_results::lock_directory(&workspace.get_path("out/hosts/0")).is_ok());
    copy_directory(&workspace, "out", "copy");
    workspace.assert_run_is_undisturbed(&workspace.execute("resume out"));

    copy_directory(&workspace, "copy", "out");
    workspace.switch_to_other_build();
    assert_output(&workspace.execute("resume out"), 3, "a timely view of the proof were lost");
    for (name, promise) in workspace.open_run().read_summary().unwrap().promises.iter() {
        assert_eq!(
            (promise.status == PromiseStatus::Holds, promise.violation_count),
            (name != "validity", 0),
            "{name}"
        );
    }
    assert!(workspace.open_run().read_summary().unwrap().disturbed_from_slot.is_some_and(|slot| slot < 25));
}

#[test]
#[ignore = "needs many processes"]
fn old_run_directory_reports_no_expired_payload_as_lost() {
    let (workspace, (options, _ports)) =
        (Workspace::new(80, "protocol.custody_retention_slots = 8"), create_host_options());
    let payload_options = "--set payload.size=200kB --set payload.max_size=200kB";
    let (run, _hosts) = spawn_cluster(&workspace, &format!("{options} {SHORT_SLOTS} {payload_options}"));
    workspace.wait_for_saved_slot(0, 3);
    copy_run_directory(&workspace, &run);
    workspace.wait_for_saved_slot(0, 60);
    kill_process(run);
    copy_directory(&workspace, "copy", "out");
    workspace.assert_run_is_undisturbed(&workspace.execute("resume out"));
}

#[test]
#[ignore = "needs many processes"]
fn old_run_directory_that_lacks_an_injected_fault_gets_it_from_the_hosts() {
    let (workspace, (options, _ports)) = (Workspace::new(70, ""), create_host_options());
    let (run, hosts) = spawn_cluster(&workspace, &format!("{options} {SHORT_SLOTS}"));
    run.hold_clock_at(50);
    workspace.wait_for_saved_slot(0, 3);
    copy_run_directory(&workspace, &run);
    assert_output(&workspace.execute("fault out withhold-proof --slots 60"), 0, "accepted");
    interrupt_run(&workspace, run, 30);
    hosts.into_iter().for_each(|host| assert_output(&host.wait_for_output(), 0, ""));
    copy_directory(&workspace, "copy", "out");
    let _hosts = [0, 1, 2, 3, 4].map(|index| spawn_host(&workspace, index));
    assert_eq!(workspace.assert_run_is_undisturbed(&workspace.execute("resume out"))[59].fault, "withhold-proof");
}

#[test]
#[ignore = "needs many processes"]
fn two_coordinators_that_resume_at_once_do_not_wait_for_each_other() {
    let (workspace, (options, _ports)) = (Workspace::new(40, ""), create_host_options());
    let (run, _hosts) = spawn_cluster(&workspace, &format!("{options} {SHORT_SLOTS}"));
    workspace.wait_for_saved_slot(0, 3);
    kill_process(run);
    copy_directory(&workspace, "out", "copy");
    let outputs = ["resume out", "resume copy"].map(|command| workspace.spawn(command)).map(Process::wait_for_output);
    let (mut finished, refused): (Vec<_>, Vec<_>) = outputs.into_iter().partition(|output| output.status.success());
    let texts: Vec<_> = refused.iter().map(get_text).collect();
    assert!(!texts.is_empty() && texts.iter().all(|text| text.contains("another coordinator")), "{texts:?}");
    assert_output(&finished.pop().unwrap_or_else(|| workspace.execute("resume out")), 0, "40 proven");
}

#[test]
#[ignore = "needs many processes"]
fn host_that_is_lost_during_a_failover_changes_no_row() {
    // Of 10 validators, each host has two, so a restart from empty disks would exceed the fault model.
    let (workspace, (options, _ports)) = (Workspace::new(40, ""), create_host_options());
    let settings = "--set validators.count=10 --failover-timeout 3s --host-timeout 14s";
    let (run, [_hosts @ .., second_host, first_host]) =
        spawn_cluster(&workspace, &format!("{options} {SHORT_SLOTS} {settings}"));
    workspace.wait_for_saved_slot(0, 3);
    // Opening a FIFO that has no reader blocks, so host 3 cannot start host 4's nodes.
    let fifo_path = workspace.get_path("disks/host-3/genesis.json.tmp");
    wait_until("the FIFO exists", || nix::unistd::mkfifo(&fifo_path, nix::sys::stat::Mode::S_IRWXU).is_ok());
    kill_process(first_host);
    let read_plan = || fs::read_to_string(workspace.get_path("out/plan.json")).unwrap();
    wait_until("the move is committed", || read_plan().contains("from_host"));
    kill_process(second_host);
    workspace.assert_run_is_undisturbed(&run.wait_for_output());
}

/// No file that remains shows the slots after the copy. See `journal/bugs/restored-copies/restore-every-host-from-one-copy.md`.
#[test]
#[ignore = "needs eight cores for the wall clock"]
#[should_panic(expected = "a saved slot has changed")]
fn restoring_every_host_from_one_copy_changes_no_saved_slot_on_the_wall_clock() {
    let _lock = reserve_cores();
    let (workspace, (options, _ports)) = (Workspace::new(1000, ""), create_host_options());
    let (run, hosts) = spawn_cluster(&workspace, &format!("{options} --clock wall --allow-overload"));
    workspace.wait_for_saved_slot(0, 2);
    wait_until("every node listens", || (0..9).all(|index| workspace.read_pid(index).is_some()));
    kill_process(run);
    let node_pids = Vec::from_iter((0..9).map(|index| workspace.read_pid(index).unwrap()));
    let pids = [&node_pids[..], &Vec::from_iter(node_pids.iter().copied().map(get_parent_pid))].concat();
    let send_signal = |signal| pids.iter().for_each(|&pid| kill(Pid::from_raw(pid), signal).unwrap());
    send_signal(Signal::SIGSTOP);
    let is_stopped = |pid| {
        let mut threads = fs::read_dir(format!("/proc/{pid}/task")).unwrap().flatten();
        threads
            .all(|it| get_process_state(it.file_name().to_str().unwrap().parse().unwrap()).is_none_or(|it| it == 'T'))
    };
    wait_until("every thread has stopped", || pids.iter().all(is_stopped));
    copy_directory(&workspace, "disks", "copy");
    send_signal(Signal::SIGCONT);
    let last_slot = workspace.fetch_json(0, "/v1/status").unwrap()["slot"].as_u64().unwrap() + 6;
    let fetch_record = || {
        workspace.wait_for_saved_slot(0, last_slot);
        workspace.fetch_json(0, &format!("/v1/slots/{last_slot}")).unwrap()
    };
    let record = fetch_record();
    hosts.into_iter().for_each(kill_process);
    wait_until("the nodes have ended", || node_pids.iter().all(|&pid| get_process_state(pid).is_none()));

    copy_directory(&workspace, "copy", "disks");
    let (_run, _hosts) = (workspace.spawn("resume out"), [0, 1, 2, 3, 4].map(|index| spawn_host(&workspace, index)));
    assert_eq!(fetch_record(), record, "a saved slot has changed");
}
