//! The entries of the replicated log.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use slotsim_types::{NodeId, ProtocolTime, Slot};

use crate::checkpoint::{Checkpoint, CheckpointId, PartHolders};
use crate::failure::Failure;
use crate::generation::Generation;
use crate::settings::{HostIndex, JoinedHost, ProcessId};
use crate::store::PreviousStore;

/// Starts a generation.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(from = "EncodedStart", into = "EncodedStart")]
pub struct Start {
    /// No node has reached it. A wall clock that still runs on some member ignores it.
    pub time: ProtocolTime,
    /// The members whose nodes did not run.
    pub restarted_hosts: BTreeSet<HostIndex>,
    /// The nodes whose stores a replay rebuilds, or that restart with an empty disk.
    pub losses: BTreeMap<NodeId, LossCause>,
    pub moves: Vec<NodeMove>,
    /// What the processes have reported since their previous start.
    pub failures: BTreeSet<Failure>,
    pub mode: StartMode,
    /// The last slot that the log or a store shows as saved. `None` in an entry of format 1.
    pub saved_slot: Option<Slot>,
    pub placement: PlacementRecord,
}

/// What a [`Start`] records about its moves. It is empty in an entry of format 1.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct PlacementRecord {
    /// Whether the generation replaces one that ran, because a host joins, leaves or is slow.
    pub is_planned: bool,
    /// The stores to which nodes can return until the log has finalized their moves.
    pub previous_stores: BTreeMap<NodeId, PreviousStore>,
    /// The ports that the moved nodes skip on their new hosts.
    pub occupied_ports: BTreeMap<HostIndex, BTreeSet<u16>>,
}

/// The encoding of [`Start`], which has no field names. Format 1 has only the first two variants of its mode.
#[derive(Serialize, Deserialize)]
struct EncodedStart(
    ProtocolTime,
    BTreeSet<HostIndex>,
    BTreeMap<NodeId, LossCause>,
    Vec<NodeMove>,
    BTreeSet<Failure>,
    EncodedMode,
);

#[derive(Serialize, Deserialize)]
enum EncodedMode {
    Replay(Replay),
    Restart(RestartCause),
    WithSavedSlot(StartMode, Option<Slot>),
    WithPlacement(StartMode, Option<Slot>, PlacementRecord),
}

impl From<EncodedStart> for Start {
    fn from(EncodedStart(time, restarted_hosts, losses, moves, failures, mode): EncodedStart) -> Start {
        let (mode, saved_slot, placement) = match mode {
            EncodedMode::Replay(replay) => (StartMode::Replay(replay), None, Default::default()),
            EncodedMode::Restart(cause) => (StartMode::Restart(cause), None, Default::default()),
            EncodedMode::WithSavedSlot(mode, saved_slot) => (mode, saved_slot, Default::default()),
            EncodedMode::WithPlacement(mode, saved_slot, placement) => (mode, saved_slot, placement),
        };
        Start { time, restarted_hosts, losses, moves, failures, mode, saved_slot, placement }
    }
}

impl From<Start> for EncodedStart {
    fn from(start: Start) -> EncodedStart {
        let Start { time, restarted_hosts, losses, moves, failures, mode, saved_slot, placement } = start;
        let mode = match placement == PlacementRecord::default() {
            true => EncodedMode::WithSavedSlot(mode, saved_slot),
            false => EncodedMode::WithPlacement(mode, saved_slot, placement),
        };
        EncodedStart(time, restarted_hosts, losses, moves, failures, mode)
    }
}

impl Start {
    pub fn get_replay(&self) -> Option<&Replay> {
        if let StartMode::Replay(replay) = &self.mode { Some(replay) } else { None }
    }

    /// Returns whether it follows a failed replay, and only admits restarted hosts for the rebuild that precedes the restart.
    /// The hosts load its checkpoint, but no node runs. They must stamp no store, because `losses` omits the invalid ones.
    pub fn is_admission_only(&self) -> bool {
        self.get_replay().is_some() && self.failures.iter().any(Failure::excludes_replay)
    }

    /// Iterates over the moves that leave an intact store on the previous host.
    pub fn iter_planned_moves(&self) -> impl Iterator<Item = &NodeMove> {
        self.moves.iter().filter(|it| self.losses.get(&it.node) == Some(&LossCause::Moved))
    }

    /// Returns whether `node` moves back to the store that a planned move has left.
    pub fn is_returning(&self, node: NodeId) -> bool {
        !self.losses.contains_key(&node) && self.moves.iter().any(|it| it.node == node)
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum StartMode {
    /// Every node returns to a checkpoint.
    Replay(Replay),
    /// The nodes that do not run start from their disks.
    Restart(RestartCause),
}

impl Default for StartMode {
    fn default() -> StartMode {
        StartMode::Restart(RestartCause::FirstStart)
    }
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Replay {
    pub checkpoint: Checkpoint,
    /// Who has an intact copy of each part. Only the coordinator's part, which it can compute again, may have none.
    pub sources: PartHolders,
    /// Who must fetch and keep each part. That includes every host with a node of the part.
    pub holders: PartHolders,
    /// Their stores are old copies or have damaged logs, but contain the checkpoint. So the replay alone completes them.
    pub outdated_nodes: BTreeSet<NodeId>,
}

/// Why a generation starts without a replay.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, thiserror::Error)]
pub enum RestartCause {
    #[error("the run begins")]
    FirstStart,
    #[error("the run's clock allows no replay")]
    NoReplay,
    #[error("another build has run the nodes")]
    OtherBuild,
    #[error("no checkpoint is complete")]
    NoCheckpoint,
    #[error("every copy of a part of the checkpoint is absent or damaged")]
    PartLost,
    #[error("the replay differs: {0}")]
    ReplayDiffers(String),
    #[error("the replay failed: {0}")]
    ReplayFailed(String),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, thiserror::Error)]
pub enum LossCause {
    #[error("on a host that does not answer")]
    HostSilent,
    #[error("absent")]
    Absent,
    #[error("damaged")]
    Damaged,
    #[error("from another timeline of the run")]
    Foreign,
    #[error("older than recorded")]
    Outdated,
    #[error("without the data of the checkpoint")]
    Mismatched,
    #[error("not rebuilt since an earlier loss")]
    Incomplete,
    /// Only a refusal names it, because it is unknown which of these stores had more.
    #[error("older than the last saved slot")]
    Lagging,
    /// The host has handed the node over.
    #[error("left on the previous host")]
    Moved,
    #[error("without the end of a replay that other stores have")]
    UnfinishedReplay,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct NodeMove {
    pub node: NodeId,
    pub from_host: HostIndex,
    pub to_host: HostIndex,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct InputEntry {
    /// The process that submitted it.
    pub process: ProcessId,
    pub request_id: u64,
    /// In the log this is the submitted `min_time`, and in [`Output::ApplyInput`](crate::Output::ApplyInput) the final time.
    pub time: ProtocolTime,
    pub data: Arc<[u8]>,
    /// Only its submitter needs it, so a compaction drops it.
    pub is_transient: bool,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum Entry {
    Generation(Arc<Generation>),
    /// Directly follows its `Generation`, and proves that every member has stored that.
    Start(Arc<Start>),
    Bound(ProtocolTime),
    Input(InputEntry),
    /// Has no effect unless `previous` is the last checkpoint that has begun.
    BeginCheckpoint {
        previous: CheckpointId,
        holders: Arc<PartHolders>,
    },
    CompleteCheckpoint(Arc<Checkpoint>),
    /// A node has saved this slot, so a quorum has a durable lock on a later block.
    SavedSlot(Slot),
    Join(Arc<JoinedHost>),
    /// Like `Bound`, but has no effect if the bound exceeds `max_previous`.
    ConditionalBound {
        max_previous: ProtocolTime,
        time: ProtocolTime,
    },
    /// Every host with nodes has finished the replay of a generation with previous stores. No node runs on before this entry.
    FinalizeMoves,
}

impl Entry {
    pub fn estimate_size(&self) -> usize {
        size_of::<Entry>() + if let Entry::Input(input) = self { input.data.len() } else { 0 }
    }

    /// Returns whether its proposal ends with the generation.
    pub fn is_of_one_generation(&self) -> bool {
        !matches!(self, Entry::Bound(_) | Entry::ConditionalBound { .. } | Entry::Input(_) | Entry::Join(_))
    }
}
