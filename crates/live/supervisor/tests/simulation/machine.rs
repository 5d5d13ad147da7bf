//! A simulated machine: its disk, and the process that drives its supervisor.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::rc::Rc;
use std::sync::Arc;

use slotsim_supervisor::{
    Address, Checkpoint, CheckpointId, CheckpointPlan, Failure, Generation, GenerationId, Input, InputEntry,
    JoinedHost, Log, LogWrite, Output, PartDigest, Party, Replay, ReplayCommit, StoreReport, StoreVersions,
    StoredState, Supervisor,
};
use slotsim_types::{NodeId, ProtocolTime, Slot};

#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Store {
    pub report: StoreReport,
    /// The number of records that the validator has flushed.
    pub height: usize,
    /// Another timeline has written to it.
    pub is_foreign: bool,
    /// It is known to lack data until its replay ends.
    pub is_incomplete: bool,
    /// A replay has replaced or completed it, and its node has not run since. Its host reports it as unrepaired until then.
    pub has_unrepaired_stamp: bool,
    /// The generation of the last replay that it has.
    pub finished_replay: GenerationId,
    pub oldest_checkpoint: CheckpointId,
    pub newest_checkpoint: CheckpointId,
}

impl Store {
    pub fn create_report(&self) -> StoreReport {
        let tip_slot = Slot(self.height as u64);
        let (checkpoint_time, is_unrepaired) =
            (Some(self.newest_checkpoint.time), self.report.is_unrepaired || self.has_unrepaired_stamp);
        StoreReport { tip_slot, lock_slot: tip_slot, checkpoint_time, is_unrepaired, ..self.report }
    }

    pub fn can_rewind(&self, checkpoint: CheckpointId) -> bool {
        (self.oldest_checkpoint..=self.newest_checkpoint).contains(&checkpoint)
    }

    pub fn has_shards(&self) -> bool {
        !self.report.is_rebuilding && !self.report.is_unrepaired
    }
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Part {
    pub state: u64,
    pub is_damaged: bool,
}

impl Part {
    pub fn compute_digest(self) -> PartDigest {
        std::array::from_fn(|index| self.state.to_le_bytes().get(index).copied().unwrap_or(self.is_damaged.into()))
    }
}

/// How much of the log has been seen committed.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Knowledge {
    pub generation_count: usize,
    pub input_count: usize,
    pub bound: Option<ProtocolTime>,
    /// The last complete checkpoint, or the restart that has ended it.
    pub checkpoint: CheckpointId,
    /// On the protocol clock, clients may have read the records up to it.
    pub published_slot: Slot,
}

impl Knowledge {
    pub fn includes(&self, other: &Knowledge) -> bool {
        self.generation_count >= other.generation_count
            && self.input_count >= other.input_count
            && self.bound >= other.bound
            && self.checkpoint >= other.checkpoint
            && self.published_slot >= other.published_slot
    }
}

#[derive(Clone, Default)]
pub struct Disk {
    pub writes: Vec<Rc<LogWrite>>,
    pub archive: Vec<InputEntry>,
    pub versions: StoreVersions,
    pub synced: (usize, StoreVersions),
    pub stores: BTreeMap<NodeId, Store>,
    pub parts: BTreeMap<(CheckpointId, Party), Part>,
    pub replay_commit: ReplayCommit,
    pub joined_hosts: Vec<JoinedHost>,
    pub final_generation: Option<GenerationId>,
    pub recording_time: Option<ProtocolTime>,
    pub saved_slot: Slot,
    /// What the processes that used this disk have acted on. Only the checker reads it.
    pub knowledge: Knowledge,
    /// The log was replaced, and no generation has started here since. Only the checker reads it.
    pub is_restored: bool,
}

impl Disk {
    pub fn find_part(&self, checkpoint: &Checkpoint, owner: Party) -> Option<Part> {
        self.parts.get(&(checkpoint.id, owner)).copied().filter(|it| it.compute_digest() == checkpoint.digests[&owner])
    }

    pub fn sync_files(&mut self) {
        self.synced = (self.writes.len(), self.versions.clone());
    }

    pub fn read_state(&self) -> StoredState {
        let mut stored =
            StoredState { recorded_versions: self.versions.clone(), log: Log::with_archive(self.archive.clone()) };
        self.writes.iter().for_each(|write| stored.log.apply_write(write).unwrap());
        stored
    }
}

pub struct Process {
    pub id: u64,
    pub build: u64,
    /// A standby that has not taken over.
    pub is_standing_by: bool,
    pub supervisor: Supervisor,
    pub inputs: VecDeque<Input>,
    /// Those that wait for a write.
    pub outputs: VecDeque<Output>,
    pub has_written: bool,
    /// The last generation that has started here.
    pub generation: Option<Arc<Generation>>,
    /// It has not been fenced since.
    pub is_active: bool,
    /// The sender of the latest message.
    pub sender: Option<Address>,
    /// The members of the latest fence.
    pub peers: BTreeMap<usize, u64>,
    pub knowledge: Knowledge,
    pub published_slot: Slot,
    pub acknowledged_count: usize,
    /// The next slot of the protocol clock.
    pub time: ProtocolTime,
    /// A hash of the slots and the inputs before `time`; `None` until a replay has loaded it.
    pub state: Option<u64>,
    /// `None` once it has ended.
    pub replay: Option<Rc<Replay>>,
    /// The replayed stores are durable, and the replay waits for the supervisor.
    pub is_replay_finished: bool,
    /// The nodes do not run the replay of this generation.
    pub is_admission_only: bool,
    /// A defect has ended the replay of the last generation that has started here.
    pub has_replay_failed: bool,
    /// The slot in which a node of this process has last crashed.
    pub crash_time: Option<ProtocolTime>,
    pub plan: Option<CheckpointPlan>,
    /// The state at the time of `plan`.
    pub encoded_state: Option<u64>,
    /// The number of nodes that the host has started, or 0 once it has stopped them.
    pub node_count: usize,
    pub running_nodes: BTreeSet<NodeId>,
    pub unready_nodes: BTreeSet<NodeId>,
    pub applied_inputs: Vec<InputEntry>,
    pub is_leaving: bool,
    /// The number of hosts of whose join it has learned.
    pub joined_count: usize,
    pub request_count: u64,
    pub pending_requests: BTreeSet<u64>,
}

impl Process {
    pub fn report_failure(&mut self, failure: Failure) {
        self.inputs.extend(self.generation.as_ref().map(|it| Input::ReportFailure { generation: it.id, failure }));
    }

    pub fn new(id: u64, supervisor: Supervisor, build: u64, is_standing_by: bool) -> Process {
        Process {
            id,
            supervisor,
            inputs: VecDeque::new(),
            outputs: VecDeque::new(),
            has_written: false,
            generation: None,
            is_active: false,
            sender: None,
            peers: BTreeMap::new(),
            knowledge: Knowledge::default(),
            published_slot: Slot::GENESIS,
            acknowledged_count: 0,
            time: ProtocolTime::ZERO,
            build,
            is_standing_by,
            state: None,
            replay: None,
            is_replay_finished: false,
            is_admission_only: false,
            has_replay_failed: false,
            crash_time: None,
            plan: None,
            encoded_state: None,
            node_count: 0,
            running_nodes: BTreeSet::new(),
            unready_nodes: BTreeSet::new(),
            applied_inputs: Vec::new(),
            is_leaving: false,
            joined_count: 0,
            request_count: 0,
            pending_requests: BTreeSet::new(),
        }
    }
}

#[derive(Default)]
pub struct Machine {
    pub disk: Disk,
    pub process: Option<Process>,
    /// The steps at which these failures end.
    pub stalled_until: u64,
    pub disk_full_until: u64,
    pub restart_at: Option<u64>,
    /// Its validators have work all the time, and those of other machines for a tenth of it.
    pub is_slow: bool,
}

impl Machine {
    pub fn cut_power(&mut self) {
        self.process = None;
        self.disk.writes.truncate(self.disk.synced.0);
        self.disk.versions = self.disk.synced.1.clone();
    }
}
