use std::path::Path;
use std::sync::Arc;

use parking_lot::Mutex;
use slotsim_agent::audit::{ShardSearch, Stores};
use slotsim_control::host_state::HostState;
use slotsim_control::layout::{Durability, Layout, write_json};
use slotsim_control::plan::{AppliedLog, Plan};
use slotsim_control::setup::{create_genesis, parse_scenario};
use slotsim_node::{EventLogWriter, LogEntry, LogItem};
use slotsim_results::{EngineReport, FailureKind, Recorder, RecorderOptions, RunDirectory};
use slotsim_supervisor::{Failure, Generation, GenerationId, Lineage, Start, StartMode};
use slotsim_types::{Bitmap, ChainSegment, Event, Fragment, Nanos, NodeId, PayloadId, ProtocolTime, SECOND, Slot};

use super::*;
use crate::checking::{StreamingCheck, create_recorder_options};
use crate::shared_plan::SharedPlan;

const REPLAY_GENERATION: GenerationId = GenerationId { number: 2, id: 0 };

/// Records that the only host has reached `replay_time` in a replay from genesis, after node 0 was killed.
fn report_replay(plan: &SharedPlan, replay_time: Option<ProtocolTime>) {
    let (failures, mode) = ([Failure::NodeKilled(NodeId(0))].into(), StartMode::Replay(Default::default()));
    let generations = [
        (1, Start::default()),
        (2, Start { time: ProtocolTime::from_nanos(9 * SECOND), failures, mode, ..Start::default() }),
    ];
    let generations = generations.map(|(number, start)| {
        (Generation { id: GenerationId { number, id: 0 }, ..Generation::default() }.into(), start.into())
    });
    let lineage = Lineage { generations: generations.into(), node_hosts: vec![0; 5] };
    plan.update(|plan| plan.apply_log(AppliedLog { lineage, ..AppliedLog::default() }.into())).unwrap();
    std::fs::create_dir_all(plan.layout.get_host_directory(0)).unwrap();
    let state = HostState { generation: Some(REPLAY_GENERATION), replay_time, ..HostState::default() };
    write_json(&plan.layout.get_host_state_path(0), &state, Durability::Unsynced).unwrap();
}

/// Replaces the log with a start, and one event in each of slots 1 to 3.
fn write_event_log(path: &Path, byte_counts: [u32; 3]) {
    std::fs::create_dir_all(path.parent().unwrap()).unwrap();
    _ = std::fs::remove_file(path);
    let mut log = EventLogWriter::open(path).unwrap();
    let item = LogItem::Event(Event::Started { saved_slot: Slot::GENESIS, is_restart: false });
    log.append_entry(&LogEntry { time: ProtocolTime::ZERO, item });
    for (slot, byte_count) in (1..).zip(byte_counts) {
        let item = LogItem::Event(Event::DuplicatesReceived { slot: Slot(slot), byte_count });
        log.append_entry(&LogEntry { time: ProtocolTime::from_nanos(slot as Nanos * SECOND), item });
    }
    log.write_frames().unwrap();
}

fn create_run(root: &Path) -> (RunDirectory, RecorderOptions, Arc<SharedPlan>) {
    let text = "slots = 5\ntiming.slot = '1s'\nvalidators.count = 4\nbuilders.count = 1\n[trace]";
    let (directory, scenario) =
        (RunDirectory::create(Some(root), "test", crate::ENGINE_NAME, text).unwrap(), parse_scenario(text).unwrap());
    let (genesis, _) = create_genesis(&scenario, Vec::new()).unwrap();
    let options = create_recorder_options(&scenario, &genesis, scenario.create_shared_fault_schedule()).unwrap();
    (directory, options, SharedPlan::new(Layout::new(root).unwrap(), Plan::default()))
}

#[test]
fn failure_after_the_last_slot_is_listed() {
    let root = tempfile::tempdir().unwrap();
    let (directory, options, plan) = create_run(root.path());
    let recorder = Recorder::create(&directory, options).unwrap();
    let check = StreamingCheck::open(&directory, recorder, &plan, None, Arc::default()).unwrap();
    report_replay(&plan, None);
    let summary = check.finish(EngineReport { is_complete: true, ..EngineReport::default() }).unwrap();
    assert!(summary.unplanned_failures.iter().map(|failure| failure.kind).eq([FailureKind::NodeExit]), "{summary}");
}

#[test]
fn check_takes_each_event_once_and_reports_a_replay_that_changes_a_checked_one() {
    for (replayed_counts, expected_slot) in [([11, 22, 44], None), ([11, 55, 44], Some(2))] {
        let root = tempfile::tempdir().unwrap();
        let (directory, options, plan) = create_run(root.path());
        let recorder = Recorder::create(&directory, options.clone()).unwrap();
        let mut check = StreamingCheck::open(&directory, recorder, &plan, None, Arc::default()).unwrap();
        check.start_checkpoints(&plan.get_copy(), None).unwrap();
        let log_path = plan.layout.get_node_arguments(&options.config, NodeId(0)).event_log;
        write_event_log(&log_path, [11, 22, 33]);
        (0..3).for_each(|_| assert!(check.check_open_slot().unwrap()));
        check.gate.close_before(REPLAY_GENERATION);
        assert!(!check.check_open_slot().unwrap());
        check.finish(EngineReport::default()).unwrap();

        let recorder = resume_recorder(&directory, options).unwrap();
        let mut check = StreamingCheck::open(&directory, recorder, &plan, None, Arc::default()).unwrap();
        check.gate.close_before(REPLAY_GENERATION);
        report_replay(&plan, Some(ProtocolTime::from_nanos(SECOND)));
        assert!(!check.follow_replays().unwrap());
        write_event_log(&log_path, replayed_counts);
        report_replay(&plan, None);
        (0..2).for_each(|_| assert!(check.follow_replays().unwrap() && check.check_open_slot().unwrap()));

        let summary = check.finish(EngineReport::default()).unwrap();
        assert_eq!(summary.disturbed_from_slot, expected_slot);
        let expected_kinds =
            [FailureKind::NodeExit].into_iter().chain(expected_slot.map(|_| FailureKind::ReplayMismatch));
        assert!(summary.unplanned_failures.iter().map(|failure| failure.kind).eq(expected_kinds), "{summary}");
        let read_text = |name| std::fs::read_to_string(root.path().join(name)).unwrap();
        let parse_count = |line| serde_json::from_str::<serde_json::Value>(line).unwrap()["byte_count"].take();
        assert_eq!(Vec::from_iter(read_text("trace.jsonl").lines().map(parse_count)), [11, 22, 44]);
        // Only the checkpoint holds the measurements of the nodes, whose first slot is the last column.
        assert!(read_text("nodes.csv").ends_with(",0\n"));
    }
}

#[test]
fn drain_after_a_replay_takes_each_event_once_and_reports_a_changed_one() {
    for (replayed_counts, expected_slot) in [([11, 22, 44], None), ([11, 55, 44], Some(2))] {
        let root = tempfile::tempdir().unwrap();
        let (directory, options, plan) = create_run(root.path());
        let recorder = Recorder::create(&directory, options.clone()).unwrap();
        let mut check = StreamingCheck::open(&directory, recorder, &plan, None, Arc::default()).unwrap();
        let log_path = plan.layout.get_node_arguments(&options.config, NodeId(0)).event_log;
        write_event_log(&log_path, [11, 22, 33]);
        (0..3).for_each(|_| assert!(check.check_open_slot().unwrap()));
        check.gate.close_before(REPLAY_GENERATION);
        write_event_log(&log_path, replayed_counts);
        report_replay(&plan, None);

        check.drain_logs().unwrap();
        let summary = check.finish(EngineReport { is_complete: true, ..EngineReport::default() }).unwrap();
        let trace = std::fs::read_to_string(root.path().join("trace.jsonl")).unwrap();
        let parse_count = |line| serde_json::from_str::<serde_json::Value>(line).unwrap()["byte_count"].take();
        assert_eq!(Vec::from_iter(trace.lines().map(parse_count)), [11, 22, 44]);
        assert_eq!(summary.disturbed_from_slot, expected_slot);
    }
}

#[test]
fn checkpoints_and_audited_slot_stay_out_of_the_next_run_at_the_same_path() {
    for is_renamed in [true, false] {
        let parent = tempfile::tempdir().unwrap();
        let root = parent.path().join("run");
        let (directory, options, plan) = create_run(&root);
        let _lock = slotsim_results::lock_directory(&root).unwrap();
        let recorder = Recorder::create(&directory, options.clone()).unwrap();
        let keeper = Arc::<CheckpointKeeper>::default();
        let stores = Arc::new(slotsim_agent::audit::LocalStores::open(&options.config, |_| &plan.layout));
        let stores = GatedStores::new(stores, ReplayGate::new(plan.clone(), None, Arc::default()), keeper.clone());
        stores.release_shards(Slot(1)).unwrap();
        keeper.start_writer(&directory, &recorder, None).unwrap();

        std::fs::rename(&root, parent.path().join("moved")).unwrap();
        if !is_renamed {
            std::fs::remove_dir_all(parent.path().join("moved")).unwrap();
        }
        let (next_directory, next_options, _) = create_run(&root);
        let checkpoint_path = root.join(slotsim_checkpoint::CHECKPOINT_DIRECTORY);
        std::fs::create_dir_all(&checkpoint_path).unwrap();
        // It stands for a request that was queued before the move, which the first recorder would refuse now.
        keeper.save_local_checkpoint(&mut Recorder::create(&next_directory, next_options).unwrap()).unwrap();
        keeper.stop_writer();
        let results = [stores.release_shards(Slot(2)).is_ok(), remove_checkpoints(&directory).is_ok()];
        assert_eq!(results, [false; 2]);
        assert!(!plan.layout.get_audited_slot_path().exists());
        assert_eq!(checkpoint_path.read_dir().unwrap().count(), 0, "the checkpoint is in the next run");
    }
}

#[test]
fn checkpoint_is_written_after_the_working_directory_was_created_again() {
    let root = tempfile::tempdir().unwrap();
    let (directory, options, plan) = create_run(root.path());
    let _lock = slotsim_results::lock_directory(root.path()).unwrap();
    let (mut recorder, keeper) = (Recorder::create(&directory, options).unwrap(), CheckpointKeeper::default());
    plan.layout.create_working_directory().unwrap();
    keeper.start_writer(&directory, &recorder, None).unwrap();
    std::fs::remove_dir_all(root.path().join(slotsim_files::WORKING_DIRECTORY_NAME)).unwrap();
    plan.layout.create_working_directory().unwrap();
    keeper.save_local_checkpoint(&mut recorder).unwrap();
    keeper.stop_writer();
    let entries = root.path().join(slotsim_checkpoint::CHECKPOINT_DIRECTORY).read_dir().unwrap();
    assert_eq!(entries.filter(|entry| entry.as_ref().unwrap().path().is_file()).count(), 1);
}

/// Its first read is overlapped by a replay, during which it finds nothing and fails.
struct ReplayedStores {
    gate: Arc<ReplayGate>,
    plan: Arc<SharedPlan>,
    has_failed: Mutex<bool>,
}

impl Stores for ReplayedStores {
    fn list_holders(&self, validators: &Bitmap, _: &[PayloadId], _: ShardSearch) -> Vec<Bitmap> {
        if self.plan.get_copy().is_admitted() {
            return vec![validators.clone()];
        }
        self.gate.close_before(REPLAY_GENERATION);
        report_replay(&self.plan, None);
        *self.has_failed.lock() = true;
        vec![Bitmap::default()]
    }

    fn forget_failed_reads(&self) {
        *self.has_failed.lock() = false;
    }

    fn check_access(&self) -> std::io::Result<()> {
        if *self.has_failed.lock() { Err(std::io::ErrorKind::NotFound.into()) } else { Ok(()) }
    }

    fn read_chain(&self, _: NodeId, _: Slot, _: u32) -> Option<ChainSegment> {
        None
    }

    fn read_shards(&self, _: &Bitmap, _: PayloadId) -> Vec<(NodeId, Fragment)> {
        Vec::new()
    }

    fn list_snapshots(&self, _: &Bitmap) -> Vec<PayloadId> {
        Vec::new()
    }

    fn release_shards(&self, _: Slot) -> std::io::Result<()> {
        Ok(())
    }

    fn get_released_slot(&self) -> Slot {
        Slot::GENESIS
    }

    fn set_parallel(&self, _: bool) {}
}

#[test]
fn read_that_a_replay_overlaps_is_repeated_and_an_abandoned_one_fails() {
    let root = tempfile::tempdir().unwrap();
    let plan = SharedPlan::new(Layout::new(root.path()).unwrap(), Plan::default());
    let gate = ReplayGate::new(plan.clone(), None, Arc::default());
    let stores = Arc::new(ReplayedStores { gate: gate.clone(), plan, has_failed: Mutex::default() });
    let (stores, validators) = (GatedStores::new(stores, gate.clone(), Arc::default()), Bitmap::from_iter([NodeId(1)]));
    let payload = PayloadId { slot: Slot(1), commitment: Default::default(), length: 1 };
    assert_eq!(stores.filter_holders(&validators, payload, ShardSearch::Archive), validators);
    stores.check_access().unwrap();

    gate.close_before(GenerationId { number: 3, id: 0 });
    gate.abandon_waits();
    assert!(stores.filter_holders(&validators, payload, ShardSearch::Archive).is_empty());
    stores.check_access().unwrap_err();
}
