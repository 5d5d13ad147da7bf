//! A planned move whose replay differs.

use std::fs::{self, File};

use nix::sys::signal::Signal;
use nix::sys::stat::Mode;
use nix::unistd::mkfifo;
use slotsim_node::{EventLogWriter, LogEntry, LogItem};
use slotsim_types::{Event, ProtocolTime, SECOND, Slot};

use crate::cluster::{Workspace, assert_output, get_text, wait_until};
use crate::host_membership::{SLOT_COUNT, create_options, spawn_joining_host, wait_for_hosts};
use crate::hosts::spawn_host;
use crate::store_damage::read_disk_loss_counts;

/// The event log of a validator that is down gets an event that no replay repeats. Its host finds that only at the end of the
/// replay, which the other hosts finish meanwhile.
#[test]
#[ignore = "needs many processes"]
fn nodes_return_to_their_stores_if_the_replay_of_their_move_differs() {
    let faults = format!(r#"faults = [{{ kind = "crash", validators = "0", slots = "2-{SLOT_COUNT}" }}]"#);
    let (workspace, (options, _ports)) = (Workspace::new(SLOT_COUNT, &faults), create_options(2));
    let run = workspace.spawn(&format!("run small.toml --output out {options} --failover-timeout 60s"));
    wait_until("the plan exists", || workspace.get_path("out/plan.json").exists());
    let _hosts = [0, 1].map(|index| spawn_host(&workspace, index));
    wait_for_hosts(&workspace, &[0, 1]);
    // The FIFO holds the start of that validator's process for the replay, which follows the checkpoint.
    let (directory, fifo_path) = (workspace.get_path("disks/host-0/nodes/validator-0"), workspace.get_path("fifo"));
    let stderr_path = directory.join("stderr.log");
    mkfifo(&fifo_path, Mode::S_IRWXU).unwrap();
    fs::remove_file(&stderr_path).and_then(|()| fs::hard_link(&fifo_path, &stderr_path)).unwrap();
    let _joined_host = spawn_joining_host(&workspace, "out/bundle.json", 4);
    wait_until("the move has begun", || workspace.read_generation() > 1);
    let mut log = EventLogWriter::open(&directory.join("events.log")).unwrap();
    let item = LogItem::Event(Event::Started { saved_slot: Slot::GENESIS, is_restart: true });
    log.append_entry(&LogEntry { time: ProtocolTime::from_nanos(3600 * SECOND), item });
    log.write_frames().unwrap();
    fs::remove_file(stderr_path).unwrap();
    let _fifo = File::options().read(true).write(true).open(fifo_path).unwrap();

    // The move has the number 2, and the restart takes two attempts.
    wait_until("the move is repeated", || workspace.read_generation() >= 5);
    wait_for_hosts(&workspace, &[0, 1, 2]);
    run.send_signal(Signal::SIGINT);
    let output = run.wait_for_output();
    assert_output(&output, 3, "because the replay differs");
    assert_eq!(read_disk_loss_counts(&workspace), [0; 9], "{}", get_text(&output));
    assert_output(&output, 3, "to their previous hosts");
    let summary = workspace.open_run().read_summary().unwrap();
    assert!(summary.promises.iter().all(|(_, promise)| promise.violation_count == 0), "{summary}");
}
