//! A simulated machine: its disk, and the process that drives its supervisor.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::rc::Rc;
use std::sync::Arc;

use slotsim_supervisor::{
    Address, Generation, GenerationId, Input, InputEntry, Log, LogWrite, Output, StoreReport, StoreVersions,
    StoredState, Supervisor,
};
use slotsim_types::{Nanos, NodeId};

#[derive(Clone, Copy, Debug, Default)]
pub struct Store {
    pub report: StoreReport,
    /// The number of records that the validator has flushed.
    pub height: usize,
    /// Another timeline has written to it.
    pub is_foreign: bool,
}

/// How much of the log has been seen committed.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Knowledge {
    pub generation_count: usize,
    pub input_count: usize,
    pub bound: Option<Nanos>,
}

impl Knowledge {
    pub fn includes(&self, other: &Knowledge) -> bool {
        self.generation_count >= other.generation_count
            && self.input_count >= other.input_count
            && self.bound >= other.bound
    }
}

#[derive(Clone, Default)]
pub struct Disk {
    pub writes: Vec<Rc<LogWrite>>,
    pub archive: Vec<InputEntry>,
    pub versions: StoreVersions,
    pub synced: (usize, StoreVersions),
    pub stores: BTreeMap<NodeId, Store>,
    pub evidence_time: Option<Nanos>,
    pub saved_time: Option<Nanos>,
    /// What the processes that used this disk have acted on. Only the checker reads it.
    pub knowledge: Knowledge,
    /// The log was replaced, and no generation has started here since. Only the checker reads it.
    pub is_restored: bool,
    /// Another timeline has written to the log. Only the checker reads it.
    pub is_foreign: bool,
}

impl Disk {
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
    pub supervisor: Supervisor,
    pub inputs: VecDeque<Input>,
    /// Those that wait for a write.
    pub outputs: VecDeque<Output>,
    pub has_written: bool,
    /// The last generation that has started here.
    pub generation: Option<Arc<Generation>>,
    /// It has not been fenced since.
    pub is_active: bool,
    /// The generation of the last fence, until the next write.
    pub fenced_for: Option<GenerationId>,
    /// The sender of the latest message.
    pub sender: Option<Address>,
    pub peers: Vec<usize>,
    pub knowledge: Knowledge,
    /// The next slot of the protocol clock.
    pub time: Nanos,
    pub running_nodes: BTreeSet<NodeId>,
    pub unready_nodes: BTreeSet<NodeId>,
    pub applied_inputs: Vec<InputEntry>,
    pub request_count: u64,
    pub pending_requests: BTreeSet<u64>,
}

impl Process {
    pub fn new(id: u64, supervisor: Supervisor) -> Process {
        Process {
            id,
            supervisor,
            inputs: VecDeque::new(),
            outputs: VecDeque::new(),
            has_written: false,
            generation: None,
            is_active: false,
            fenced_for: None,
            sender: None,
            peers: Vec::new(),
            knowledge: Knowledge::default(),
            time: 0,
            running_nodes: BTreeSet::new(),
            unready_nodes: BTreeSet::new(),
            applied_inputs: Vec::new(),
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
}

impl Machine {
    pub fn cut_power(&mut self) {
        self.process = None;
        self.disk.writes.truncate(self.disk.synced.0);
        self.disk.versions = self.disk.synced.1.clone();
    }
}
