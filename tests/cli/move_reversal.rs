//! A planned move whose replay differs.

use std::fs::{self, File};

use nix::sys::signal::Signal;
use nix::sys::stat::Mode;
use nix::unistd::mkfifo;
use slotsim_node::{EventLogWriter, LogEntry, LogItem};
use slotsim_types::{Event, ProtocolTime, SECOND, Slot};

use crate::cluster::{Workspace, assert_output, get_text, wait_until};
use crate::host_membership::{SLOT_COUNT, create_options, spawn_joining_host, wait_for_hosts};
use crate::hosts::{kill_process, spawn_host};
use crate::store_damage::read_disk_loss_counts;

#[derive(PartialEq)]
enum Change {
    Join,
    Handover,
    HandoverAndRestart,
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

/// The event log of a validator that is down gets an event that no replay repeats. Its host finds that only at the end of the
/// replay, which the other hosts finish meanwhile.
fn check_reversal(change: Change, expected_hosts: &[usize]) {
    let faults = format!(r#"faults = [{{ kind = "crash", validators = "0", slots = "2-{SLOT_COUNT}" }}]"#);
    let (workspace, (options, _ports)) = (Workspace::new(SLOT_COUNT, &faults), create_options(2));
    let run = workspace.spawn(&format!("run small.toml --output out {options} --failover-timeout 60s"));
    wait_until("the plan exists", || workspace.get_path("out/plan.json").exists());
    let [_first_host, mut second_host] = [0, 1].map(|index| spawn_host(&workspace, index));
    wait_for_hosts(&workspace, &[0, 1]);
    // The FIFO holds the start of that validator's process for the replay, which follows the checkpoint.
    let (directory, fifo_path) = (workspace.get_path("disks/host-0/nodes/validator-0"), workspace.get_path("fifo"));
    let stderr_path = directory.join("stderr.log");
    mkfifo(&fifo_path, Mode::S_IRWXU).unwrap();
    fs::remove_file(&stderr_path).and_then(|()| fs::hard_link(&fifo_path, &stderr_path)).unwrap();
    let joined_host = (change == Change::Join).then(|| spawn_joining_host(&workspace, "out/bundle.json", 4));
    if joined_host.is_none() {
        second_host.send_signal(Signal::SIGTERM);
    }
    wait_until("the move has begun", || workspace.read_generation() > 1);
    if change == Change::HandoverAndRestart {
        kill_process(second_host);
        second_host = spawn_host(&workspace, 1);
    }
    let mut log = EventLogWriter::open(&directory.join("events.log")).unwrap();
    let item = LogItem::Event(Event::Started { saved_slot: Slot::GENESIS, is_restart: true });
    log.append_entry(&LogEntry { time: ProtocolTime::from_nanos(3600 * SECOND), item });
    log.write_frames().unwrap();
    fs::remove_file(stderr_path).unwrap();
    let _fifo = File::options().read(true).write(true).open(fifo_path).unwrap();

    // The move has the number 2, and the restart takes two attempts. A further replay precedes it, or the move is repeated.
    wait_until("the nodes have returned", || workspace.read_generation() >= 5);
    if change == Change::Handover {
        assert_output(&second_host.wait_for_output(), 0, "its nodes have moved");
    }
    wait_for_hosts(&workspace, expected_hosts);
    run.send_signal(Signal::SIGINT);
    let output = run.wait_for_output();
    assert_output(&output, 3, "because the replay differs");
    assert_eq!(read_disk_loss_counts(&workspace), [0; 9], "{}", get_text(&output));
    assert_output(&output, 3, "to their previous hosts");
    let summary = workspace.open_run().read_summary().unwrap();
    assert!(summary.promises.iter().all(|(_, promise)| promise.violation_count == 0), "{summary}");
}
