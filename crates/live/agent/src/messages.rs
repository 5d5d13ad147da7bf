//! The requests of the services and their responses. No request changes a node's data.

use std::io;
use std::net::SocketAddr;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use slotsim_checkpoint::{Hash, PartId};
use slotsim_control::host_state::HostState;
use slotsim_control::layout::Layout;
use slotsim_control::machines::LaunchOrigin;
use slotsim_control::plan::{EncodedProof, PlanUpdate, PlanVersion};
use slotsim_control::resources::ResourceSample;
use slotsim_node::LogEntry;
use slotsim_preflight::DiskRequirement;
use slotsim_supervisor::{JoinedHost, ProcessId, StoreVersions};
use slotsim_types::{Bitmap, Digest, MonotonicTime, NodeId, PayloadId, ProtocolTime, Slot};

use crate::audit::ShardSearch;
use crate::store_survey::SurveyRequest;

#[derive(BorshSerialize, BorshDeserialize)]
pub enum Request {
    /// Returns a `Json<HostStatus>`. Only the process with the given id applies `update`, because that has its clock.
    Status {
        update: Option<(ProcessId, Box<Json<PlanUpdate>>)>,
    },
    /// Returns a `Vec<u8>` from the host's supervisor.
    Supervisor(Vec<u8>),
    /// Returns an [`EventBatch`] that starts at `from`. Repeating a request returns the same entries. Only the coordinator
    /// of the host's generation gets entries, and sets the limit.
    Events {
        coordinator_id: ProcessId,
        from: EventCursor,
        checker_limit: ProtocolTime,
        /// Of the latest generation that the coordinator has begun to seal.
        generation_number: u64,
    },
    /// Returns an `Option<ChainSegment>`, as it was before the disk faults from `time` on.
    Chain {
        node: NodeId,
        after_slot: Slot,
        limit: u32,
        time: Option<ProtocolTime>,
    },
    /// Returns the result of [`Stores::audit_holders`](crate::audit::Stores::audit_holders).
    Holders {
        validators: Bitmap,
        payloads: Vec<PayloadId>,
        search: ShardSearch,
        audited_slot: Slot,
    },
    /// Returns a `Vec<(NodeId, Fragment)>`.
    Shards {
        validators: Bitmap,
        payload: PayloadId,
    },
    /// Tells the coordinator why a host exits. Returns `()`.
    Failure {
        host_index: usize,
        cause: String,
    },
    /// Returns whether the host knows that a coordinator has written the complete results. Such a host exits only after each
    /// standby has sent `has_seen_completion`.
    StandbyPoll {
        standby_id: ProcessId,
        has_seen_completion: bool,
    },
    /// Makes a host stop its nodes and exit. Returns `()`.
    Release,
    /// Returns a `Vec<PayloadId>` of the certified snapshots of `validators`.
    Snapshots {
        validators: Bitmap,
    },
    /// Lets the host's validators delete their expired shards up to `audited_slot`. Returns `()`.
    ReleaseShards {
        audited_slot: Slot,
    },
    /// Returns the highest such `Slot`.
    ReleasedSlot,
    /// Returns a `Vec<u8>` with the response to `request`.
    Survey {
        nodes: Bitmap,
        request: SurveyRequest,
    },
    Part(PartRequest),
    /// Returns a `Json<JoinResponse>`.
    Join(Json<JoinRequest>),
    /// Returns a `Bitmap` of the nodes in whose stores the host has found real damage.
    DamagedNodes,
    /// Tests whether a request with this padding arrives. Returns `()`, and waits for no lock and no disk.
    Probe(Vec<u8>),
}

#[derive(Serialize, Deserialize)]
pub struct JoinRequest {
    pub build: String,
    /// `None` only asks for the hosts.
    pub host: Option<JoinedHost>,
    /// `None` if the user has started the process.
    pub origin: Option<LaunchOrigin>,
}

/// The hosts that have joined, the indices of those that have left and those of the current members, or why no other can join.
pub type JoinResponse = Result<(Vec<JoinedHost>, Vec<usize>, Vec<usize>), String>;

/// A call of the host's [`slotsim_checkpoint::PartStore`], which returns the result of that call.
#[derive(BorshSerialize, BorshDeserialize)]
pub enum PartRequest {
    ReadHeader(PartId),
    ReadObjects(PartId, Vec<Hash>),
    Begin(Vec<u8>),
    WriteObjects(Vec<Vec<u8>>),
    Commit(Vec<u8>),
}

impl PartRequest {
    pub fn is_read_only(&self) -> bool {
        matches!(self, PartRequest::ReadHeader(_) | PartRequest::ReadObjects(..))
    }
}

/// What a host's process has taken from a coordinator.
#[derive(Clone, Serialize, Deserialize)]
pub struct HostStatus {
    pub process_id: ProcessId,
    #[serde(default)]
    pub build_id: Option<slotsim_types::Digest>,
    pub plan_version: PlanVersion,
    pub is_admitted: bool,
    /// Whether the launcher of a coordinator has started this process, and not the user.
    #[serde(default)]
    pub is_launched: bool,
    /// The number and the coordinator of the last generation that has started with this process.
    #[serde(default)]
    pub generation: Option<(u64, ProcessId)>,
    pub is_stop_requested: bool,
    /// Whether the run was interrupted or has ended, so that no coordinator can continue with this process.
    pub is_exiting: bool,
    /// Whether a coordinator had written the complete results before this process started.
    pub was_run_complete: bool,
    pub host_addresses: Vec<SocketAddr>,
    /// The start of slot 0 and the time of this response, both on the host's clock.
    pub genesis_monotonic_time: Option<MonotonicTime>,
    pub monotonic_time: MonotonicTime,
}

#[derive(Clone, Copy, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct EventCursor {
    /// Identifies the reader, so that a resumed coordinator does not continue its predecessor's position.
    pub reader_id: [u8; 8],
    pub batch_index: u64,
    /// The reader has the entries before this time.
    pub time: ProtocolTime,
}

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct EventBatch {
    pub report: Json<HostReport>,
    pub entries: Vec<(NodeId, LogEntry)>,
    /// The time of the next request's cursor.
    pub end_time: ProtocolTime,
    pub has_later_entries: bool,
    /// The reading of the host's clock.
    pub time: Option<ProtocolTime>,
    /// On the wall clock: versions that include every flush which precedes one of `entries`.
    pub store_versions: Json<StoreVersions>,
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
    /// For [`slotsim_control::plan::Plan::latest_proofs`].
    pub latest_proofs: Vec<EncodedProof>,
    /// Until the admission of the host.
    pub unstamped_data: Option<UnstampedData>,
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

#[derive(Clone, Serialize, Deserialize)]
pub struct UnstampedStore {
    pub node: NodeId,
    pub lock_slot: Slot,
    pub saved_slot: Slot,
    pub voted_at: ProtocolTime,
    pub has_recorded_loss: bool,
    /// The slot and the id of its last block up to [`slotsim_control::plan::Plan::last_row_slot`].
    pub block: Option<(Slot, Digest)>,
}

/// What the coordinator compares with the rest of the run.
#[derive(Clone, Serialize, Deserialize)]
pub struct UnstampedData {
    pub stores: Vec<UnstampedStore>,
    /// The last time at which the host can have run.
    pub end_time: ProtocolTime,
}
