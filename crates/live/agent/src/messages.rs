//! The requests of the services and their responses. No request changes a node's data.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use slotsim_control::layout::Layout;
use slotsim_control::plan::{HostState, Plan, PlanVersion};
use slotsim_control::resources::ResourceSample;
use slotsim_control::stored_data::HostData;
use slotsim_node::LogEntry;
use slotsim_preflight::DiskRequirement;
use slotsim_types::{Bitmap, Nanos, NodeId, PayloadId, Slot};

use crate::audit::ShardSearch;
use crate::flush_history::StorePositions;

#[derive(BorshSerialize, BorshDeserialize)]
pub enum Request {
    /// Returns a [`PlanResponse`].
    Plan,
    /// Returns an [`EventBatch`] that starts at `from`. Repeating a request returns the same entries. The plan is
    /// there if the host has an older one.
    Events { from: EventCursor, checker_limit: CheckerLimit, plan: Option<Box<Json<Plan>>> },
    /// Returns an `Option<ChainSegment>`.
    Chain { node: NodeId, after_slot: Slot, limit: u32 },
    /// Returns a `Bitmap` of those of `validators` that hold their shard.
    Holders { validators: Bitmap, payload: PayloadId, search: ShardSearch },
    /// Returns a `Vec<(NodeId, Fragment)>`.
    Shards { validators: Bitmap, payload: PayloadId },
    /// Tells the coordinator why a host exits. Returns `()`.
    Failure { host_index: usize, cause: String },
    /// Makes a host stop its nodes and exit. Returns a [`PlanResponse`].
    Release,
    /// Returns a `Vec<PayloadId>` of the certified snapshots of `validators`.
    Snapshots { validators: Bitmap },
    /// Lets the host's validators delete their expired shards up to `audited_slot`. Returns `()`.
    ReleaseShards { audited_slot: Slot },
    /// Returns the highest such `Slot`.
    ReleasedSlot,
    /// Returns a `Vec<usize>` with the number of `validators` that hold their shard of each of `payloads`.
    HolderCounts { validators: Bitmap, payloads: Vec<PayloadId>, search: ShardSearch },
    /// Gives the plan to a host whose nodes have moved. Returns `()`.
    AdoptPlan(Box<Json<Plan>>),
    /// Like `Chain` without a limit, for the check of a failover. A host answers it also before its first epoch.
    FailoverChain { node: NodeId, after_slot: Slot },
    /// Returns a `Bitmap` of the host's nodes that lack data. It fails unless the host has a plan of `attempt`.
    UnrepairedNodes { attempt: u32 },
    /// Returns a `Vec<StoredBlock>` with the last block up to `slot` of each of the host's nodes.
    StoredBlocks { slot: Slot },
    /// Like `StoredBlocks`, for a sample of the stores that are no copies.
    ReferenceBlocks { slot: Slot },
    /// Returns the coordinator's `ObservedStores` of a host.
    ObservedStores { host_index: usize },
}

/// How far the protocol clock may run before it waits for the checker.
#[derive(Clone, Copy, Default, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct CheckerLimit {
    pub time: Nanos,
    /// Only a host that has applied this many fault commands takes `time`, so it cannot pass one that it lacks.
    pub fault_command_count: usize,
}

#[derive(BorshSerialize, BorshDeserialize)]
pub struct PlanResponse {
    pub plan: Json<Plan>,
    /// The start of slot 0 and the time of this response, both on the responder's clock.
    pub genesis_monotonic_time: Option<i64>,
    pub monotonic_time: i64,
}

#[derive(Clone, Copy, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct EventCursor {
    /// Identifies the reader, so that a resumed coordinator does not continue its predecessor's position.
    pub reader_id: [u8; 8],
    pub batch_index: u64,
    /// The reader has the entries before this time.
    pub time: Nanos,
}

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct EventBatch {
    pub plan_version: PlanVersion,
    pub report: Json<HostReport>,
    pub entries: Vec<(NodeId, LogEntry)>,
    /// Read after `entries`, so that it covers every flush that precedes one of them.
    pub flush_positions: StorePositions,
    /// The time of the next request's cursor.
    pub end_time: Nanos,
    pub has_later_entries: bool,
    /// The reading of the host's clock.
    pub time: Option<Nanos>,
}

/// What a host last reported.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct HostReport {
    /// The host's own directory.
    pub layout: Layout,
    pub state: HostState,
    /// Every node of the host, with its pid if it is listening.
    pub pids: Vec<(NodeId, Option<i32>)>,
    pub sample: Option<ResourceSample>,
    /// Where the previous attempt ended on this host, while it waits for the plan's `interrupted_at`.
    pub stored_data: Option<HostData>,
    /// Where the stores ended when this process started.
    pub initial_log_ends: StorePositions,
    /// The nodes whose stores then lacked data without a recorded loss.
    #[serde(default)]
    pub initially_outdated_nodes: Vec<NodeId>,
    /// The processes that have run in this directory before this one.
    #[serde(default)]
    pub earlier_process_ids: Vec<u64>,
    pub disk_requirement: Option<DiskRequirement>,
}

/// Sends a type that already has a JSON form, because it is also a file.
#[derive(Clone)]
pub struct Json<T>(pub T);

impl<T: Serialize> BorshSerialize for Json<T> {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        BorshSerialize::serialize(&serde_json::to_vec(&self.0)?, writer)
    }
}

impl<T: DeserializeOwned> BorshDeserialize for Json<T> {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        Ok(Json(serde_json::from_slice(&Vec::<u8>::deserialize_reader(reader)?)?))
    }
}
