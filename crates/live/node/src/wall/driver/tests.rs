//! A scripted validator whose clock stands still, with a real store and event log.

use super::Driver;
use crate::test_support::*;
use crate::{clock::Clock, process::Process, *};
use slotsim_clock::ClockTable;
use slotsim_results::Measurement;
use slotsim_store::Store;
use slotsim_types::*;
use std::{fs, path::Path, sync::Arc};

#[path = "../../../../store/tests/common/mod.rs"]
mod chains;

/// Emits `outputs` and has saved slot 1 once it has started.
#[derive(Default)]
struct ScriptedNode {
    outputs: Vec<Output>,
    status: Status,
}

impl Node for ScriptedNode {
    fn handle_input(&mut self, context: &mut Context, _input: Input) {
        context.outputs.append(&mut self.outputs);
        self.status.saved_slot = Slot(1);
    }

    fn get_status(&self) -> Status {
        self.status
    }
}

/// Opens validator `id` in `directory` and calls `run_steps` on a new thread. Returns the contents of the event log.
fn run_validator(
    directory: &Path,
    id: u32,
    outputs: Vec<Output>,
    run_steps: impl FnOnce(&mut Driver) + Send,
) -> Vec<LogItem> {
    let arguments = create_arguments(directory, id);
    let run_driver = || {
        let clock = Clock::Protocol(Arc::new(ClockTable::create().unwrap()));
        let (mut process, store) = create_process(&arguments, &clock);
        let mut driver = Driver::new(&mut process, store);
        driver.node = Box::new(ScriptedNode { outputs, ..Default::default() });
        run_steps(&mut driver);
    };
    std::thread::scope(|scope| _ = scope.spawn(run_driver));
    let entries = EventLogReader::new(arguments.event_log).read_entries(usize::MAX).unwrap();
    entries.into_iter().map(|entry| entry.item).collect()
}

#[test]
fn status_is_not_published_after_a_failed_write() {
    for (slot, is_disk_full) in [(Slot(2), false), (Slot(5), true)] {
        let outputs = vec![Output::Write(Write::Safety(SafetyState::default()))];
        run_validator(tempfile::tempdir().unwrap().path(), 1, outputs, |driver| {
            let time = driver.process.config.get_observation_deadline(slot);
            assert_eq!(driver.start_node(None, time).is_err(), is_disk_full);
            driver.release_effects().unwrap();
            assert_eq!(driver.process.published_status.saved_slot, Slot(u64::from(!is_disk_full)));
        });
    }
}

#[test]
fn every_second_of_16_validators_syncs_its_event_log_with_a_frozen_view() {
    let view = create_view_event(Slot::GENESIS);
    for (id, event, is_synced) in
        [(0, &view, true), (1, &view, false), (14, &view, true), (0, &Event::DeletionOverdue, false)]
    {
        let items =
            run_validator(tempfile::tempdir().unwrap().path(), id, vec![Output::Report(event.clone())], |driver| {
                driver.start_node(None, ProtocolTime::ZERO).unwrap();
                inject_sync_failure();
                // The thread of the background sync inherits the failure.
                let has_failed =
                    driver.release_effects().is_err() || driver.process.log.wait_for_background_sync().is_err();
                assert_eq!(has_failed, is_synced, "validator {id}");
            });
        assert_eq!(items, [LogItem::Event(event.clone())], "the failed sync must not prevent the write");
    }
}

#[test]
fn change_of_the_store_is_logged_once_although_starts_are_interrupted() {
    let delete_log: fn(&Path) = |directory| fs::remove_file(directory.join("data/log-0")).unwrap();
    for (change_store, expected) in [(delete_log, Some(Measurement::DiskLost(NodeId(1)))), (|_| (), None)] {
        let directory = tempfile::tempdir().unwrap();
        let start_node = || {
            run_validator(directory.path(), 1, Vec::new(), |driver| {
                driver.start_node(None, ProtocolTime::ZERO).unwrap()
            })
        };
        assert_eq!(start_node(), []);
        change_store(directory.path());
        run_validator(directory.path(), 1, Vec::new(), |_| ());
        run_validator(directory.path(), 1, Vec::new(), |driver| {
            inject_sync_failure();
            assert_eq!(driver.start_node(None, ProtocolTime::ZERO).is_err(), expected.is_some());
        });
        fs::remove_file(directory.path().join("events")).unwrap();
        let expected = Vec::from_iter(expected.map(LogItem::Measurement));
        (0..2).for_each(|_| assert_eq!(start_node(), expected));
    }
}

/// Flushes a lock, and writes the earlier contents of the node's files in place. Calls `finish_file` for each, and
/// returns the event log after the next start.
fn restore_node_directory(finish_file: fn(&Path)) -> Vec<LogItem> {
    let directory = tempfile::tempdir().unwrap();
    let start_node = || {
        run_validator(directory.path(), 1, Vec::new(), |driver| driver.start_node(None, ProtocolTime::ZERO).unwrap())
    };
    start_node();
    let paths = ["events", "data/log-0", "data/log-1"].map(|name| directory.path().join(name));
    let copies = paths.map(|path| (fs::read(&path).unwrap(), path));
    run_validator(directory.path(), 1, Vec::new(), |driver| {
        let lock = BlockRef { slot: Slot(1), ..BlockRef::default() };
        driver.store.append(Write::Safety(SafetyState { lease_slot: Slot(1), lock })).unwrap();
        driver.store.get_flusher().flush().unwrap();
    });
    for (bytes, path) in copies {
        fs::write(&path, bytes).unwrap();
        finish_file(&path);
    }
    start_node()
}

#[test]
fn restored_file_system_snapshot_of_a_node_is_logged() {
    assert_ne!(restore_node_directory(|_| ()), [], "the restored snapshot is not logged");
}

#[test]
fn restored_node_directory_that_lacks_only_votes_counts_as_a_lost_disk() {
    let items =
        restore_node_directory(|path| fs::File::open(path).unwrap().set_modified(std::time::UNIX_EPOCH).unwrap());
    let expected = LogItem::Measurement(Measurement::DiskLost(NodeId(1)));
    assert!(items.contains(&expected), "the lost lock is not logged as a lost disk: {items:?}");
}

#[test]
fn bad_sectors_in_the_event_log_are_corruption_and_no_error() {
    let directory = tempfile::tempdir().unwrap();
    run_validator(directory.path(), 1, Vec::new(), |driver| driver.start_node(None, ProtocolTime::ZERO).unwrap());
    let arguments = create_arguments(directory.path(), 1);
    let read_files = || {
        inject_read_failure(0, 4096);
        EventLogWriter::open(&arguments.event_log).unwrap();
    };
    std::thread::scope(|scope| _ = scope.spawn(read_files));
}

#[test]
fn clock_step_precedes_the_first_input_on_the_stepped_clock() {
    struct InputRecorder(std::sync::mpsc::Sender<Input>);
    impl Node for InputRecorder {
        fn handle_input(&mut self, _context: &mut Context, input: Input) {
            self.0.send(input).unwrap();
        }

        fn get_status(&self) -> Status {
            Status::default()
        }
    }

    let (sender, inputs) = std::sync::mpsc::channel();
    run_validator(tempfile::tempdir().unwrap().path(), 9, Vec::new(), |driver| {
        driver.node = Box::new(InputRecorder(sender));
        driver.start_node(None, ProtocolTime::ZERO).unwrap();
        let input = super::TimedInput { input: Input::Timer(Timer::Deadline(Slot(5))), host_delay: 0 };
        driver.handle_input(driver.process.config.get_observation_deadline(Slot(5)), input).unwrap();
    });
    let inputs = Vec::from_iter(inputs.try_iter());
    assert!(matches!(inputs[..], [Input::Start(_), Input::ClockStepped(step), Input::Timer(_)] if step == 60 * SECOND));
}

#[test]
fn unreadable_identity_and_flush_position_are_truncated_before_they_are_written() {
    let directory = tempfile::tempdir().unwrap();
    let mut config = None;
    run_validator(directory.path(), 1, Vec::new(), |driver| config = Some(driver.process.config.clone()));
    let [identity_path, position_path] =
        ["data/identity", "host-flush-position"].map(|name| directory.path().join(name));
    let expected_identity = fs::read(&identity_path).unwrap();
    for path in [&identity_path, &position_path] {
        fs::File::options().write(true).open(path).unwrap().set_len(4096).unwrap();
    }
    let arguments = create_arguments(directory.path(), 1);
    let open_store = || {
        inject_read_failure(0, 4096);
        let paths = arguments.get_external_store_paths();
        Store::open_audited(&arguments.data_directory, config.unwrap(), NodeId(1), paths).unwrap();
    };
    std::thread::scope(|scope| _ = scope.spawn(open_store));
    assert_eq!(fs::read(identity_path).unwrap(), expected_identity);
    assert!(fs::metadata(position_path).unwrap().len() < 4096);
}

#[test]
fn second_loss_of_a_shard_is_reported_only_once_the_node_knows_of_its_repair() {
    let directory = tempfile::tempdir().unwrap();
    run_validator(directory.path(), 0, Vec::new(), |driver| {
        driver.start_node(None, ProtocolTime::ZERO).unwrap();
        let config = driver.process.config.clone();
        let chain = chains::create_proven_chain(&config, 3, 1000);
        let payload = chain[0].get_payload_id();
        driver.store.append(chains::create_commit(&config, &chain)).unwrap();
        driver.store.get_flusher().flush().unwrap();

        let job = BackgroundJob::StoreShards(vec![chains::create_shard(&config, payload)]);
        driver.node = Box::new(ScriptedNode { outputs: vec![Output::Background(job)], ..Default::default() });
        driver.handle_input(ProtocolTime::ZERO, super::TimedInput { input: Input::Flushed, host_delay: 0 }).unwrap();
        let completion = driver.jobs.unstarted_background.pop().unwrap()().unwrap();
        let wall::disk::Completion::Background(result) = &completion else { panic!("expected a background result") };
        let input = Input::BackgroundCompleted(result.clone());
        driver.queue_completion(Ok(completion), ProtocolTime::ZERO).unwrap();

        fs::write(directory.path().join("data/shards-0000000000"), []).unwrap();
        let read_damage = |driver: &mut Driver| {
            assert_eq!(driver.store.get_reader().read_shard(payload).unwrap(), None);
            driver.store.take_damage().unwrap()
        };
        assert_eq!(read_damage(driver), []);
        driver.handle_input(ProtocolTime::ZERO, super::TimedInput { input, host_delay: 0 }).unwrap();
        assert_eq!(read_damage(driver), [slotsim_store::Damage::Shard(payload)]);
    });
}

#[test]
fn clock_offset_of_the_api_equals_that_of_the_node_also_after_a_fault_command() {
    use slotsim_scenario::{FaultChange, FaultCommand, FaultKind};
    run_validator(tempfile::tempdir().unwrap().path(), 9, Vec::new(), |driver| {
        let Process { environment, config, .. } = &mut *driver.process;
        let get_clock_offset = environment.create_clock_offset_reader();
        let times = [4, 5, 7].map(|slot| config.get_slot_start(Slot(slot)));
        let command = FaultCommand { time: times[2], change: FaultChange::End(FaultKind::ClockOffset) };
        environment.apply_fault_commands(&[command]).unwrap();
        let offsets = times.map(get_clock_offset);
        assert_eq!(offsets, times.map(|time| environment.get_clock_offset(time)));
        assert_eq!(offsets.map(|offset| offset - offsets[0]), [0, 60 * SECOND, 0]);
    });
}

/// Starts a proof of `slot` that needs `cpu_time`.
fn start_proof(driver: &mut Driver, slot: u64, cpu_time: Nanos) {
    let block = BlockRef { slot: Slot(slot), ..BlockRef::default() };
    driver.node = Box::new(ScriptedNode { outputs: vec![Output::Prove { block, cpu_time }], ..Default::default() });
    driver.handle_input(ProtocolTime::ZERO, super::TimedInput { input: Input::Flushed, host_delay: 0 }).unwrap();
}

/// Waits until a prover thread has ended, and passes its result to `driver`.
fn wait_for_prover_thread(driver: &mut Driver) {
    use std::os::fd::AsFd;
    let notifier = driver.process.notifier.clone();
    let descriptor = rustix::event::PollFd::from_borrowed_fd(notifier.as_fd(), rustix::event::PollFlags::IN);
    let mut descriptors = vec![descriptor];
    while !sys::poll_descriptors(&mut descriptors, true).unwrap()[0] {}
    notifier.clear_readable();
    driver.queue_finished_proofs();
}

/// Calls `run_steps`, and then handles every queued item if `should_handle_queue`. Returns the kinds of the logged ends of
/// the provers of slot 1.
fn list_prover_ends(should_handle_queue: bool, run_steps: fn(&mut Driver)) -> Vec<&'static str> {
    let items = run_validator(tempfile::tempdir().unwrap().path(), 1, Vec::new(), |driver| {
        run_steps(driver);
        while should_handle_queue && let Some((due, item)) = driver.pop_due_item(ProtocolTime::MAX, ProtocolTime::MAX) {
            driver.handle_item(due, item).unwrap();
        }
        driver.release_effects().unwrap();
    });
    Vec::from_iter(items.into_iter().filter_map(|item| match item {
        LogItem::Measurement(Measurement::ProverKilled { slot: Slot(1) }) => Some("killed"),
        LogItem::Measurement(Measurement::ProverCpu { slot: Slot(1), .. }) => Some("cpu"),
        _ => None,
    }))
}

#[test]
fn proof_that_the_next_block_cancels_during_its_burn_is_logged_as_killed() {
    let ends = list_prover_ends(true, |driver| {
        start_proof(driver, 1, 3600 * SECOND);
        start_proof(driver, 2, 3600 * SECOND);
        wait_for_prover_thread(driver);
    });
    assert_eq!(ends, ["killed", "cpu"]);
}

#[test]
fn proof_that_the_next_block_cancels_after_its_burn_is_logged_as_killed() {
    let ends = list_prover_ends(true, |driver| {
        start_proof(driver, 1, 1);
        wait_for_prover_thread(driver);
        start_proof(driver, 2, 3600 * SECOND);
    });
    assert_eq!(ends, ["killed", "cpu"]);
}

#[test]
fn proof_is_logged_as_finished_only_when_the_node_receives_it() {
    for (is_received, expected) in [(false, &[][..]), (true, &["cpu"])] {
        let ends = list_prover_ends(is_received, |driver| {
            start_proof(driver, 1, 1);
            wait_for_prover_thread(driver);
        });
        assert_eq!(ends, expected);
    }
}
