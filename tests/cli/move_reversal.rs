//! A planned move whose replay differs.

use std::fs::{self, File};
use std::os::unix::fs::MetadataExt;
use std::process::Output;

use nix::sys::signal::{Signal, kill};
use nix::sys::stat::Mode;
use nix::unistd::{Pid, mkfifo};
use slotsim_node::{EventLogWriter, LogEntry, LogItem, PortReservation};
use slotsim_types::{Event, ProtocolTime, SECOND, Slot};

use crate::cluster::{Process, Workspace, assert_output, erase_directory, get_text, wait_until};
use crate::host_membership::{SLOT_COUNT, count_rows, create_options, spawn_joining_host, wait_for_hosts};
use crate::hosts::{kill_process, spawn_host};
use crate::resume::read_json;
use crate::store_damage::read_disk_loss_counts;

#[derive(PartialEq)]
enum Change {
    Join,
    Handover,
    HandoverAndRestart,
    HandoverAndRestartOfAll,
}

#[test]
#[ignore = "needs many processes"]
fn nodes_return_to_their_stores_if_the_replay_of_their_move_differs() {
    check_reversal(Change::Join, &[0, 1, 2]);
}

#[test]
#[ignore = "needs many processes"]
fn nodes_return_to_a_leaving_host_if_the_replay_of_their_move_differs() {
    check_reversal(Change::Handover, &[0]);
}

#[test]
#[ignore = "needs many processes"]
fn nodes_return_to_a_host_that_has_restarted_since_their_move() {
    check_reversal(Change::HandoverAndRestart, &[0, 1]);
}

#[test]
#[ignore = "needs many processes"]
fn nodes_return_although_every_host_has_restarted_since_their_move() {
    check_reversal(Change::HandoverAndRestartOfAll, &[0, 1]);
}

#[test]
#[ignore = "needs many processes"]
fn moved_stores_are_rebuilt_for_the_restart_if_a_later_replay_differs() {
    let (workspace, _ports, run, [_first_host, second_host]) = start_run("");
    let stores = Vec::from_iter(workspace.read_endpoints().into_iter().map(|it| it.data_directory));
    second_host.send_signal(Signal::SIGTERM);
    assert_output(&second_host.wait_for_output(), 0, "its nodes have moved");
    wait_for_hosts(&workspace, &[0]);
    let (endpoints, generation) = (workspace.read_endpoints(), workspace.read_generation());
    let moved_endpoints = endpoints.iter().zip(stores).filter(|(it, store)| it.data_directory != *store);
    let markers = Vec::from_iter(
        moved_endpoints.map(|(it, _)| workspace.get_path("").join(&it.data_directory).join("unrebuilt")),
    );
    assert!(markers.len() >= 4, "{markers:?}");
    wait_until("the stores are rebuilt", || !markers.iter().any(|path| path.exists()));

    hold_replay(&workspace);
    kill(Pid::from_raw(endpoints[8].pid.unwrap()), Signal::SIGKILL).unwrap();
    wait_until("the replay has begun", || workspace.read_generation() > generation);
    // The rebuild of such small stores ends too early for the test, so they are marked again.
    markers.iter().for_each(|path| fs::write(path, "").unwrap());
    let _fifo = make_replay_differ(&workspace);

    wait_until("the nodes have restarted", || workspace.read_generation() >= generation + 3);
    wait_for_hosts(&workspace, &[0]);
    assert!(!markers.iter().any(|path| path.exists()), "a store is not rebuilt");
    assert_no_store_is_lost(&workspace, run);
}

#[test]
#[ignore = "needs many processes"]
fn moved_stores_are_rebuilt_although_their_host_restarts_after_the_difference() {
    check_rebuild_after_restart(false, true);
}

#[test]
#[ignore = "needs many processes"]
fn only_the_absent_one_of_the_moved_stores_is_lost_if_their_host_restarts_after_the_difference() {
    check_rebuild_after_restart(true, false);
}

#[test]
#[ignore = "needs many processes"]
fn admission_preserves_the_flush_position_of_an_absent_store() {
    check_rebuild_after_restart(true, true);
}

fn check_rebuild_after_restart(is_store_deleted: bool, is_journal_kept: bool) {
    let (workspace, _ports, run, _hosts) = start_run("");
    let joined_host = spawn_joining_host(&workspace, "out/bundle.json", 4);
    wait_until("the last step of the join has begun", || {
        let endpoints = workspace.read_endpoints();
        endpoints.iter().filter(|it| it.data_directory.to_string_lossy().contains("host-2/")).count() == 3
    });
    wait_for_hosts(&workspace, &[0, 1, 2]);
    let (endpoints, generation) = (workspace.read_endpoints(), workspace.read_generation());
    let stores = endpoints.iter().map(|it| workspace.get_path("").join(&it.data_directory));
    let stores = stores.filter(|path| path.to_string_lossy().contains("host-2/"));
    let markers = Vec::from_iter(stores.map(|path| path.join("unrebuilt")));
    assert!(markers.len() >= 2, "{markers:?}");
    wait_until("the stores are rebuilt", || !markers.iter().any(|path| path.exists()));
    if is_store_deleted {
        // Unrepaired validators count toward the limit too.
        wait_until("the moved nodes are ready", || {
            read_json(&workspace, "disks/host-2/hosts/2/state.json")["unrepaired_nodes"] == serde_json::json!([])
        });
    }

    hold_replay(&workspace);
    kill(Pid::from_raw(endpoints[8].pid.unwrap()), Signal::SIGKILL).unwrap();
    wait_until("the replay has begun", || workspace.read_generation() > generation);
    // No recovery begins between the difference and the restart of the host.
    run.send_signal(Signal::SIGSTOP);
    let _fifo = make_replay_differ(&workspace);
    let state_path = workspace.get_path("disks/host-0/hosts/0/state.json");
    wait_until("the replay has differed", || fs::read_to_string(&state_path).unwrap().contains("replay differs"));
    kill_process(joined_host);
    markers.iter().for_each(|path| fs::write(path, "").unwrap());
    let (mut expected_loss_counts, mut position_file) = ([0; 9], None);
    if is_store_deleted {
        let node = endpoints.iter().position(|it| markers[0].parent().unwrap().ends_with(&it.data_directory)).unwrap();
        fs::remove_dir_all(markers[0].parent().unwrap()).unwrap();
        let path = workspace.get_path(&format!("disks/host-2/flush-positions/{node}"));
        if is_journal_kept {
            position_file = Some(File::open(path).unwrap());
        } else {
            // Without these files, a stamp from the admission would make the empty store valid.
            fs::remove_file(path).unwrap();
            fs::remove_file(workspace.get_path("disks/host-2/hosts/2/journal")).unwrap();
        }
        expected_loss_counts[node] = 1;
    }
    let _joined_host = spawn_host(&workspace, 2);
    run.send_signal(Signal::SIGCONT);

    wait_until("the nodes have restarted", || workspace.read_generation() >= generation + 3);
    // The results have a loss only once the checker has passed the restart, which follows the bound.
    let time = read_json(&workspace, "disks/host-0/hosts/0/state.json")["time"].as_i64().unwrap();
    let slot = workspace.open_run().read_config().unwrap().get_slot_at(ProtocolTime::from_nanos(time));
    wait_until("the restart is checked", || count_rows(&workspace) as u64 > slot.0 + 10);
    wait_for_hosts(&workspace, &[0, 1, 2]);
    assert!(!markers.iter().any(|path| path.exists()), "a store is not rebuilt");
    // A node writes that file in place, and only an admission replaces it.
    assert!(position_file.is_none_or(|file| file.metadata().unwrap().nlink() == 0), "the position is not preserved");
    assert_loss_counts(&workspace, run, expected_loss_counts);
}

/// The limit is 2 validators. The first step of the join moves validators 2 and 5.
#[test]
#[ignore = "needs many processes"]
fn store_whose_rebuild_was_pending_does_not_count_beside_two_lost_stores() {
    let (workspace, _ports, run, [_first_host, second_host]) = start_run("");
    hold_replay(&workspace);
    let joined_host = spawn_joining_host(&workspace, "out/bundle.json", 4);
    let marker = workspace.get_path("disks/host-2/nodes/validator-2/data/unrebuilt");
    wait_until("the moved store is marked", || marker.exists());
    // The rebuild stays pending, because it cannot remove a directory.
    fs::remove_file(&marker).and_then(|()| fs::create_dir(&marker)).unwrap();
    let _fifo = release_replay(&workspace);
    wait_until("the move has begun", || workspace.read_generation() > 1);
    let generation = workspace.read_generation();
    let stamp_path = format!("disks/host-2/nodes/validator-2/data/generation-{generation}.json");
    wait_until("the store lacks only its rebuild", || read_json(&workspace, &stamp_path)["is_unrepaired"] == false);
    let row_count = count_rows(&workspace);
    wait_until("further slots are checked", || count_rows(&workspace) > row_count + 10);
    assert_eq!(read_json(&workspace, "disks/host-2/hosts/2/state.json")["unrepaired_nodes"], serde_json::json!([2, 5]));

    hold_replay(&workspace);
    kill(Pid::from_raw(workspace.read_pid(8).unwrap()), Signal::SIGKILL).unwrap();
    wait_until("the replay has begun", || workspace.read_generation() > generation);
    run.send_signal(Signal::SIGSTOP);
    let _fifo = make_replay_differ(&workspace);
    let state_path = workspace.get_path("disks/host-0/hosts/0/state.json");
    wait_until("the replay has differed", || fs::read_to_string(&state_path).unwrap().contains("replay differs"));
    [second_host, joined_host].into_iter().for_each(kill_process);
    fs::remove_dir(&marker).and_then(|()| fs::write(&marker, "")).unwrap();
    for index in [1, 3] {
        erase_directory(&workspace.get_path(&format!("disks/host-1/nodes/validator-{index}/data")));
    }
    let _hosts = [1, 2].map(|index| spawn_host(&workspace, index));
    run.send_signal(Signal::SIGCONT);

    wait_until("the nodes have restarted", || workspace.read_generation() >= generation + 3);
    let time = read_json(&workspace, "disks/host-0/hosts/0/state.json")["time"].as_i64().unwrap();
    let slot = workspace.open_run().read_config().unwrap().get_slot_at(ProtocolTime::from_nanos(time));
    wait_until("the restart is checked", || count_rows(&workspace) as u64 > slot.0 + 10);
    assert_loss_counts(&workspace, run, [0, 1, 0, 1, 0, 0, 0, 0, 0]);
}

#[test]
#[ignore = "needs many processes"]
fn run_stops_if_half_of_the_stores_lack_a_replay_that_the_others_have() {
    let output = interrupt_replay_write(false);
    assert_output(&output, 3, "without the end of a replay that other stores have");
}

#[test]
#[ignore = "needs many processes"]
fn stores_that_have_a_replay_are_not_lost_although_their_host_has_not_confirmed_it() {
    let output = interrupt_replay_write(true);
    assert_output(&output, 3, "stores of host 1 are without the end of a replay");
    assert!(!get_text(&output).contains("of host 0 "), "{}", get_text(&output));
}

/// A FIFO holds host 1 before its nodes write the first replay, and the second one differs. Returns the output of the run.
/// If `is_confirmation_lost`, host 0 has only the first version of its record.
fn interrupt_replay_write(is_confirmation_lost: bool) -> Output {
    let (workspace, _ports, run, [_first_host, second_host]) = start_run("--host-timeout 15s");
    let fifo_path = workspace.get_path("disks/host-1/hosts/1/replay.json.tmp");
    mkfifo(&fifo_path, Mode::S_IRWXU).unwrap();
    kill(Pid::from_raw(workspace.read_pid(8).unwrap()), Signal::SIGKILL).unwrap();
    wait_until("the nodes of host 0 have written the replay", || {
        read_json(&workspace, "disks/host-0/hosts/0/replay.json")["nodes"][0].is_number()
    });
    if is_confirmation_lost {
        let mut record = read_json(&workspace, "disks/host-0/hosts/0/replay.json");
        record["nodes"] = serde_json::json!([]);
        record.as_object_mut().unwrap().remove("checksum");
        fs::write(workspace.get_path("disks/host-0/hosts/0/replay.json"), record.to_string()).unwrap();
    }

    hold_replay(&workspace);
    let _fifo = make_replay_differ(&workspace);
    kill_process(second_host);
    fs::remove_file(fifo_path).unwrap();
    let _second_host = spawn_host(&workspace, 1);
    run.wait_for_output()
}

const CRASHED_NODE_DIRECTORY: &str = "disks/host-0/nodes/validator-0";

/// Starts two hosts, with validator 0 down.
fn start_run(run_options: &str) -> (Workspace, PortReservation, Process, [Process; 2]) {
    let faults = format!(r#"faults = [{{ kind = "crash", validators = "0", slots = "2-{SLOT_COUNT}" }}]"#);
    let (workspace, (options, ports)) = (Workspace::new(SLOT_COUNT, &faults), create_options(2));
    let run = workspace.spawn(&format!("run small.toml --output out {options} --failover-timeout 60s {run_options}"));
    wait_until("the plan exists", || workspace.get_path("out/plan.json").exists());
    let hosts = [0, 1].map(|index| spawn_host(&workspace, index));
    wait_for_hosts(&workspace, &[0, 1]);
    (workspace, ports, run, hosts)
}

/// A FIFO holds the start of the process of validator 0 for the next replay.
fn hold_replay(workspace: &Workspace) {
    let (stderr_path, fifo_path) =
        (workspace.get_path(CRASHED_NODE_DIRECTORY).join("stderr.log"), workspace.get_path("fifo"));
    mkfifo(&fifo_path, Mode::S_IRWXU).unwrap();
    fs::remove_file(&stderr_path).and_then(|()| fs::hard_link(&fifo_path, &stderr_path)).unwrap();
}

/// Releases the held replay, and returns the open FIFO. The event log of validator 0 gets an event that no replay repeats. Its
/// host finds that only at the end of the replay, which the other hosts finish meanwhile.
fn make_replay_differ(workspace: &Workspace) -> File {
    let directory = workspace.get_path(CRASHED_NODE_DIRECTORY);
    let mut log = EventLogWriter::open(&directory.join("events.log")).unwrap();
    let item = LogItem::Event(Event::Started { saved_slot: Slot::GENESIS, is_restart: true });
    log.append_entry(&LogEntry { time: ProtocolTime::from_nanos(3600 * SECOND), item });
    log.write_frames().unwrap();
    release_replay(workspace)
}

/// Returns the open FIFO of [`hold_replay`], which may then be called again.
fn release_replay(workspace: &Workspace) -> File {
    let (stderr_path, fifo_path) =
        (workspace.get_path(CRASHED_NODE_DIRECTORY).join("stderr.log"), workspace.get_path("fifo"));
    fs::remove_file(&stderr_path).and_then(|()| File::create(&stderr_path)).unwrap();
    let fifo = File::options().read(true).write(true).open(&fifo_path).unwrap();
    fs::remove_file(fifo_path).unwrap();
    fifo
}

#[track_caller]
fn assert_no_store_is_lost(workspace: &Workspace, run: Process) -> Output {
    assert_loss_counts(workspace, run, [0; 9])
}

/// Interrupts `run`, and returns its output. `expected_counts` is indexed by node.
#[track_caller]
fn assert_loss_counts(workspace: &Workspace, run: Process, expected_counts: [u64; 9]) -> Output {
    run.send_signal(Signal::SIGINT);
    let output = run.wait_for_output();
    assert_output(&output, 3, "because the replay differs");
    assert_eq!(read_disk_loss_counts(workspace), expected_counts, "{}", get_text(&output));
    let summary = workspace.open_run().read_summary().unwrap();
    assert!(summary.promises.iter().all(|(_, promise)| promise.violation_count == 0), "{summary}");
    output
}

fn check_reversal(change: Change, expected_hosts: &[usize]) {
    let (workspace, _ports, run, [mut _first_host, mut second_host]) = start_run("");
    hold_replay(&workspace);
    let joined_host = (change == Change::Join).then(|| spawn_joining_host(&workspace, "out/bundle.json", 4));
    if joined_host.is_none() {
        second_host.send_signal(Signal::SIGTERM);
    }
    wait_until("the move has begun", || workspace.read_generation() > 1);
    if change == Change::HandoverAndRestartOfAll {
        [_first_host, second_host].into_iter().for_each(kill_process);
        [_first_host, second_host] = [0, 1].map(|index| spawn_host(&workspace, index));
        wait_until("the hosts replay again", || workspace.read_generation() > 2);
    } else if change == Change::HandoverAndRestart {
        kill_process(second_host);
        second_host = spawn_host(&workspace, 1);
    }
    let _fifo = make_replay_differ(&workspace);

    // The move has the number 2, and the restart takes two attempts. A further replay precedes it, or the move is repeated.
    wait_until("the nodes have returned", || workspace.read_generation() >= 5);
    if change == Change::Handover {
        assert_output(&second_host.wait_for_output(), 0, "its nodes have moved");
    }
    wait_for_hosts(&workspace, expected_hosts);
    assert_output(&assert_no_store_is_lost(&workspace, run), 3, "to their previous hosts");
}
