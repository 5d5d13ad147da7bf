//! The messages between the supervisors of a run's processes.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use slotsim_types::NodeId;

use crate::checkpoint::{Checkpoint, StoredParts, Verification};
use crate::consensus::PaxosMessage;
use crate::entry::{Entry, InputEntry};
use crate::failure::Failure;
use crate::generation::{Address, GenerationId};
use crate::log::{CommittedBatch, Log, Span};
use crate::settings::{HostIndex, JoinedHost, ProcessId};
use crate::snapshot::{FetchPosition, SnapshotBatch};
use crate::store::{Inventory, StoreVersions};
use crate::summary::LogSummary;
use crate::witness::CommitPosition;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Message {
    pub from: Address,
    /// The latest generation for which the sender has sealed its log.
    pub(crate) generation: GenerationId,
    pub(crate) body: Body,
}

impl Message {
    /// Returns the report of the joined host `host` to the earlier ones, if its `log` has a committed generation.
    pub fn create_position_report(host: HostIndex, log: &Log) -> Option<Message> {
        let body = Body::ReportPosition(CommitPosition::new(&log.create_summary())?);
        Some(Message { from: Address::Host(host), generation: GenerationId::default(), body })
    }

    /// Returns whether it only guards against a restore, so that no entry and no slot waits for it.
    pub fn is_restore_guard(&self) -> bool {
        matches!(
            self.body,
            Body::Confirm(Counter::InputCount, _) | Body::Publish(Counter::InputCount, _) | Body::ReportPosition(_)
        )
    }

    /// Returns whether it only asks for the cause of a peer's silence.
    pub fn is_link_probe(&self) -> bool {
        matches!(self.body, Body::ProbeLink { .. })
    }
}

/// A message that still lacks its archived inputs.
#[derive(Clone, Debug)]
pub struct SnapshotMessage {
    pub(crate) from: Address,
    pub(crate) generation: GenerationId,
    pub(crate) batch: SnapshotBatch,
}

impl SnapshotMessage {
    /// Returns the indices of the archived inputs that the recipient lacks.
    pub fn get_input_range(&self) -> Range<usize> {
        let end = self.batch.snapshot.state.input_count;
        self.batch.first_input_index.min(end)..end
    }

    /// `inputs` are the first ones of that range, and at least one unless it is empty.
    pub fn attach_inputs(self, inputs: Vec<InputEntry>) -> Message {
        let body = Body::Committed(CommittedBatch::Snapshot(SnapshotBatch { inputs, ..self.batch }));
        Message { from: self.from, generation: self.generation, body }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Body {
    /// The coordinator asks for a `Status`, which repeats `tick`.
    Poll {
        tick: u64,
        is_standby: bool,
        /// The latest that the sender has seen.
        seen_position: Option<CommitPosition>,
    },
    Status(Box<HostStatus>),
    /// A host that has joined and has no coordinator tells the earlier hosts, whose old copies would not know of it.
    ReportPosition(CommitPosition),
    /// The coordinator asks a host to accept nothing more from older generations.
    Seal {
        members: Arc<BTreeMap<HostIndex, ProcessId>>,
        joined_hosts: Arc<[JoinedHost]>,
        must_stop_nodes: bool,
    },
    Sealed(Arc<SealedHost>),
    /// Like `Fetch`, which a sealed host ignores because its log may be of another timeline.
    FetchSealed(FetchPosition),
    Verify {
        checkpoint: Box<Checkpoint>,
        nodes: BTreeSet<NodeId>,
    },
    Verified(Verification),
    /// The coordinator's log, which ends with the new generation. The host fetches the committed part.
    Install {
        log: Box<LogSummary>,
        suffix: Span,
    },
    Installed,
    /// The nodes of this host have moved. Another host may have its address by now.
    Exclude(HostIndex),
    RefuseHandover,

    Propose(Entry),
    Paxos(Box<PaxosMessage>),
    /// Asks for the committed entries from a position on.
    Fetch(FetchPosition),
    Committed(CommittedBatch),
    Record(Arc<StoreVersions>),
    /// Asks a voter for a `Record` of every store.
    FetchVersions,
    /// The log on the sender's disk has reached this value.
    Confirm(Counter, u64),
    /// The log of every process of the generation has reached this value.
    Publish(Counter, u64),

    /// A host asks a silent peer whether their seals have separated them. These are the processes in the sender's seal.
    ProbeLink {
        sender: ProcessId,
        recipient: ProcessId,
    },
    /// The answer if they have.
    RefuseLink,

    FinishRebuild(BTreeSet<NodeId>),
    /// The nodes whose stores are complete.
    RebuildFinished(BTreeSet<NodeId>),
}

/// A number that only increases along the log.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum Counter {
    SavedSlot,
    InputCount,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct HostStatus {
    pub tick: u64,
    pub process: ProcessId,
    /// For how long the process has received messages.
    pub uptime_ticks: u64,
    pub generation: GenerationId,
    pub log: LogSummary,
    /// Whether any generation has started with this process.
    pub has_started: bool,
    pub silent_peers: BTreeSet<HostIndex>,
    /// The peers that the network reaches, but that a seal has separated from this process.
    pub refusing_peers: BTreeSet<HostIndex>,
    pub needs_recovery: bool,
    pub stored_parts: StoredParts,
    pub load: Option<HostLoad>,
    pub is_leaving: bool,
    /// The generation whose replay the host has finished, and may not leave yet.
    pub finished_replay: Option<GenerationId>,
    /// For how long only standbys have polled.
    pub coordinator_silence_ticks: u64,
    /// For how long the coordinator of the host's last generation has not polled. `None` if that gets this status, or there
    /// was no generation.
    pub other_coordinator_silence_ticks: Option<u64>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct HostLoad {
    pub generation: GenerationId,
    /// Whether its nodes replay, or any of their stores is being rebuilt.
    pub is_rebuilding: bool,
    /// Whether its clock has not started, or the run is stopping. Its nodes then stay where they are.
    pub is_stopped: bool,
    /// The fraction of the wall time in which its validators had work. `None` during a replay.
    pub busy_share: Option<f32>,
}

/// All that a recovery needs to know about one host.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct SealedHost {
    pub log: LogSummary,
    /// Whether any generation has started with this process.
    pub has_started: bool,
    pub suffix: Span,
    /// Whether its nodes have started and were not stopped since.
    pub is_running: bool,
    pub inventory: Inventory,
    pub failures: BTreeSet<Failure>,
    pub recorded_versions: StoreVersions,
    /// Those of the processes that poll the host or report to it.
    pub seen_positions: Vec<(Address, CommitPosition)>,
}
