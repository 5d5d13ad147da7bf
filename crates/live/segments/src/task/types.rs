//! What a worker gets and returns. Nothing here names a file or an address.

use std::io;
use std::path::Path;
use std::time::Duration;

use anyhow::Result;
use borsh::{BorshDeserialize, BorshSerialize};
use slotsim_control::setup::create_genesis;
use slotsim_node::{Genesis, Secrets};
use slotsim_planner::{Boundary, ChainPiece, ClusterDigest};
use slotsim_regeneration::{RegenerationCounts, StateSource};
use slotsim_results::SegmentReport;
use slotsim_scenario::Scenario;
use slotsim_store::CommittedBlock;
use slotsim_types::Slot;

use super::reached_state::ReachedState;

/// What all tasks of a run share.
pub struct RunSetup {
    /// Its addresses are ignored, because each task reserves ports of its own.
    pub genesis: Genesis,
    /// Indexed by node.
    pub secrets: Vec<Secrets>,
}

impl RunSetup {
    /// Generates the keys of a run.
    pub fn create(scenario: &Scenario) -> Result<RunSetup> {
        let (genesis, secrets) = create_genesis(scenario, Vec::new())?;
        Ok(RunSetup { genesis, secrets })
    }
}

impl BorshSerialize for RunSetup {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        serde_json::to_vec(&(&self.genesis, &self.secrets))?.serialize(writer)
    }
}

impl BorshDeserialize for RunSetup {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<RunSetup> {
        let (genesis, secrets) = serde_json::from_slice(&Vec::deserialize_reader(reader)?)?;
        Ok(RunSetup { genesis, secrets })
    }
}

#[derive(BorshSerialize, BorshDeserialize)]
pub enum TaskStart {
    Genesis,
    Planned(Boundary),
    /// The [`TaskResult::end_state`] of an earlier task.
    Reached(Box<ReachedState>),
}

impl TaskStart {
    pub fn get_slot(&self) -> Slot {
        match self {
            TaskStart::Genesis => Slot::GENESIS,
            TaskStart::Planned(boundary) => boundary.get_slot(),
            TaskStart::Reached(state) => state.get_slot(),
        }
    }
}

#[derive(BorshSerialize, BorshDeserialize)]
pub struct Task {
    pub start: TaskStart,
    /// The first slot that does not run.
    pub end_slot: Slot,
    /// False selects the conservative schedule and immediate checks of signatures, for the repetition after a [`super::GuideMismatch`].
    pub is_guided: bool,
    pub returns_end_state: bool,
}

/// The parts of the plan that grow with the run.
pub struct PlannedChain<'a> {
    /// From the first on. Only a planned start needs them, up to its own.
    pub pieces: &'a [ChainPiece],
    pub states: StateSource,
}

#[derive(BorshSerialize, BorshDeserialize)]
pub struct TaskResult {
    pub start_slot: Slot,
    pub end_slot: Slot,
    /// That of the state which the nodes have loaded; `None` at genesis.
    pub start_digest: Option<ClusterDigest>,
    pub end_digest: ClusterDigest,
    pub end_state: Option<ReachedState>,
    pub report: SegmentReport,
    /// The blocks that the nodes have committed above the highest tip of the start state.
    pub chain: Vec<CommittedBlock>,
    pub regenerated_shards: RegenerationCounts,
}

/// The steps of a task, in order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub enum Phase {
    /// Derives and hashes the start state.
    Expand,
    /// Starts the processes, which load that state.
    Start,
    Run,
    /// Hashes the end state, and ends the processes.
    Stop,
    /// Audits the stores.
    Report,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Progress {
    pub phase: Phase,
    /// The first slot that has not finished.
    pub slot: Slot,
}

pub struct TaskSettings<'a> {
    /// An empty directory, which the caller deletes. After a success its `nodes` is like that of a run directory, but unsynced.
    pub directory: &'a Path,
    /// The time after which a node that does not answer fails the task.
    pub node_timeout: Duration,
    /// Called at the start of each phase and after each slot, on any thread.
    pub on_progress: &'a (dyn Fn(Progress) + Sync),
}
