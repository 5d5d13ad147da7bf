//! A node's syncs and reports on the protocol clock.

use super::connection::SwitchConnection;
use super::driver::ModelDriver;
use super::engine::{EngineState, LiveEngine};
use crate::clock::Clock;
use crate::recovery::requests::{Replay, Request, encode_values};
use crate::test_support::{create_arguments, create_process, create_view_event, inject_sync_failure};
use crate::{EventLogWriter, LogEntry, LogItem, NodeError};
use slotsim_clock::ClockTable;
use slotsim_machine::Storage;
use slotsim_switch::{FrameReader, FrameWriter, FromNode, Packet, ToNode};
use slotsim_types::{BlockRef, Config, ProtocolTime, SafetyState, Slot, Write};
use std::{fs, iter, os::unix::net::UnixStream, sync::Arc, thread, time::Duration};

/// A vote is sent only after the flush of its lock. Validator 1 does not sync its event log.
#[test]
fn lock_on_a_later_block_is_flushed_only_after_the_sync_of_a_frozen_view() {
    for (id, lock_slot, expected_to_wait) in [(0, Slot(4), true), (0, Slot(3), false), (1, Slot(4), false)] {
        let directory = tempfile::tempdir().unwrap();
        let clock = Clock::Protocol(Arc::new(ClockTable::create().unwrap()));
        let (mut process, store) = create_process(&create_arguments(directory.path(), id), &clock);
        process.log_event(ProtocolTime::ZERO, create_view_event(Slot(3)));
        // The thread of the background sync inherits the failure, and the store's flush below does not.
        let start_failing_sync = || {
            inject_sync_failure();
            process.write_log(ProtocolTime::ZERO, None).unwrap();
        };
        thread::scope(|scope| _ = scope.spawn(start_failing_sync));

        let mut connection = SwitchConnection::new(UnixStream::pair().unwrap().0.into(), &process.config);
        let mut engine = LiveEngine::new(
            &mut process,
            &mut connection,
            store,
            EngineState::new(ProtocolTime::ZERO),
            ProtocolTime::ZERO,
        );
        let safety = SafetyState { lease_slot: lock_slot, lock: BlockRef { slot: lock_slot, ..BlockRef::default() } };
        let result = engine.sync_writes(&mut (), iter::once(Write::Safety(safety)));
        assert_eq!(result.is_err(), expected_to_wait, "validator {id}, lock in slot {lock_slot}: {result:?}");
    }
}

/// The switch pairs reports with grants by their order, so it would drop the replay's first report as that of the old grant.
#[test]
fn grant_that_a_replay_cancels_gets_a_report() {
    let (node_socket, switch_socket) = UnixStream::pair().unwrap();
    let mut connection = SwitchConnection::new(node_socket.into(), &Config::new_uniform(4, 1));
    let request = Request::StartReplay(Box::new(Replay {
        start_time: ProtocolTime::ZERO,
        end_time: ProtocolTime::from_nanos(1),
        part: None,
        is_store_lost: false,
        is_unverified: false,
        number: 2,
        generation: (1, 1),
    }));
    let mut writer = FrameWriter::default();
    writer.queue_frame(&ToNode::Request, &Packet::wrap_values(encode_values(&request)));
    writer.write_frames(&switch_socket).unwrap();

    assert!(connection.poll_command(Duration::ZERO).is_err());
    assert!(matches!(connection.cancellation, Some(Some(_))));
    drop(connection);
    let frame = FrameReader::<FromNode>::default().read_frame(&switch_socket);
    assert!(matches!(&frame, Ok((FromNode::Report(_), packets)) if packets.is_empty()), "{frame:?}");
}

#[test]
fn store_gets_a_replay_only_after_the_event_log() {
    let directory = tempfile::tempdir().unwrap();
    let (arguments, end_time) = (create_arguments(directory.path(), 1), ProtocolTime::from_nanos(10));
    let (mut process, store) = create_process(&arguments, &Clock::Protocol(Arc::new(ClockTable::create().unwrap())));
    let (config, id) = (process.config.clone(), process.id);
    let (node_socket, _switch_socket) = UnixStream::pair().unwrap();
    let mut connection = SwitchConnection::new(node_socket.into(), &config);
    let replay = create_replay(end_time);
    let mut driver = ModelDriver::start_replay(&mut process, &mut connection, Some(store), replay).unwrap();
    run_grant(&mut driver, end_time - 1).unwrap();

    fs::remove_file(&arguments.event_log).and_then(|()| fs::create_dir(&arguments.event_log)).unwrap();
    assert!(driver.finish_replay(2).is_err());
    let progress = slotsim_store::read_store_progress(&arguments.data_directory, &config, id).unwrap();
    assert_eq!(progress.generation, None, "the store has the replay, and the event log lacks it");
}

fn create_replay(end_time: ProtocolTime) -> Replay {
    Replay {
        start_time: ProtocolTime::ZERO,
        end_time,
        part: None,
        is_store_lost: false,
        is_unverified: false,
        number: 2,
        generation: (1, 1),
    }
}

/// Returns the next time of the last report.
fn run_grant(driver: &mut ModelDriver, horizon: ProtocolTime) -> Result<ProtocolTime, NodeError> {
    loop {
        driver.run_until(horizon, &[])?;
        let next_time = driver.send_report()?.next_time;
        if next_time > horizon {
            return Ok(next_time);
        }
    }
}

/// The hosts let their nodes write once the watermark has reached the end, which needs a report of that time from every node.
#[test]
fn node_reports_the_end_of_a_replay_only_after_it_has_repeated_every_event() {
    let directory = tempfile::tempdir().unwrap();
    let (arguments, end_time) = (create_arguments(directory.path(), 1), ProtocolTime::from_nanos(10));
    let (mut process, store) = create_process(&arguments, &Clock::Protocol(Arc::new(ClockTable::create().unwrap())));
    let (node_socket, _switch_socket) = UnixStream::pair().unwrap();
    let mut connection = SwitchConnection::new(node_socket.into(), &process.config);

    let mut driver =
        ModelDriver::start_replay(&mut process, &mut connection, Some(store), create_replay(end_time)).unwrap();
    assert!(run_grant(&mut driver, end_time - 1).unwrap() >= end_time);
    assert!(driver.finish_replay(1).unwrap().is_err(), "the job of a cancelled replay has finished a later one");
    assert!(driver.get_replayed_history(1).is_err());
    let (history, config) = (driver.get_replayed_history(2).unwrap(), driver.engine.process.config.clone());
    driver.finish_replay(2).unwrap().unwrap();
    let progress = slotsim_store::read_store_progress(&arguments.data_directory, &config, driver.engine.process.id);
    assert_eq!(progress.unwrap().history, history);
    let store = driver.engine.store;
    let mut log = EventLogWriter::open(&arguments.event_log).unwrap();
    log.append_entry(&LogEntry { time: end_time - 1, item: LogItem::Event(create_view_event(Slot(3))) });
    log.write_frames().unwrap();

    let mut driver =
        ModelDriver::start_replay(&mut process, &mut connection, Some(store), create_replay(end_time)).unwrap();
    assert_eq!(run_grant(&mut driver, end_time - 2).unwrap(), end_time - 1);
    assert!(matches!(run_grant(&mut driver, end_time - 1), Err(NodeError::ReplayMismatch(_))));
}
