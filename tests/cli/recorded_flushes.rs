//! A store on the wall clock that is restored from a copy which lacks only its last flush.

use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use slotsim_node::{EventLogReader, Genesis, LogEntry, LogItem};
use slotsim_store::read_store_progress;
use slotsim_types::{Event, NodeId, StatementKind};

use crate::cluster::{Workspace, get_process_state, has_threads, reserve_cores, wait_until};
use crate::hosts::{assert_run_has_recovered, create_host_options, kill_process, spawn_cluster, spawn_host};
use crate::stale_state::copy_directory;
use crate::store_damage::read_disk_loss_counts;

/// Host 4 has this validator alone.
const NODE: NodeId = NodeId(4);
const DATA_PATH: &str = "disks/host-4/nodes/validator-4/data";
const POSITIONS_PATH: &str = "disks/host-4/flush-positions";

#[test]
#[ignore = "needs eight cores for the wall clock"]
fn copy_from_just_before_a_vote_counts_as_lost_on_the_wall_clock() {
    let (_lock, workspace, (options, _ports)) = (reserve_cores(), Workspace::new(16, ""), create_host_options());
    let (run, [_hosts @ .., host]) = spawn_cluster(&workspace, &format!("{options} --clock wall"));
    workspace.wait_for_saved_slot(4, 2);
    wait_until("validator 4 has a pid", || workspace.read_pid(4).is_some());
    let pid = workspace.read_pid(4).unwrap();
    let config = Genesis::read_file(&workspace.get_path("out/genesis.json")).unwrap().config;
    let read_progress = |path| read_store_progress(&workspace.get_path(path), &config, NODE).unwrap();
    // After a flush without a new lock, the copy lacks only the flush of the next vote.
    let mut latest = read_progress(DATA_PATH);
    wait_until("validator 4 has flushed without a new lock", || {
        let previous = std::mem::replace(&mut latest, read_progress(DATA_PATH));
        latest.log_end > previous.log_end && latest.lock_slot == previous.lock_slot
    });
    kill(Pid::from_raw(pid), Signal::SIGSTOP).unwrap();
    wait_until("validator 4 is stopped", || get_process_state(pid) == Some('T'));
    copy_directory(&workspace, DATA_PATH, "old-data");
    copy_directory(&workspace, POSITIONS_PATH, "old-positions");
    let lock_slot = read_progress("old-data").lock_slot;
    kill(Pid::from_raw(pid), Signal::SIGCONT).unwrap();

    let mut reader = EventLogReader::new(workspace.get_path(DATA_PATH).with_file_name("events.log"));
    let is_later_vote = |entry: &LogEntry| matches!(&entry.item, LogItem::Event(Event::Attested(it)) if it.kind == StatementKind::Vote && it.block.slot > lock_slot);
    wait_until("validator 4 has voted", || reader.read_entries(usize::MAX).unwrap().iter().any(is_later_vote));
    kill_process(host);
    wait_until("validator 4 has ended", || !has_threads(pid));
    copy_directory(&workspace, "old-data", DATA_PATH);
    copy_directory(&workspace, "old-positions", POSITIONS_PATH);

    let _host = spawn_host(&workspace, 4);
    let output = run.wait_for_output();
    assert_eq!(read_disk_loss_counts(&workspace)[4], 1, "the copy has passed as intact");
    assert_run_has_recovered(&workspace, &output);
}
