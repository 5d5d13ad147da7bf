//! The messages and the background jobs of shard repair (P4, P5).

use crate::{Backend, Config, Fragment, NodeId, PayloadId, Priority, ShardPart, Slot, Work};
use borsh::{BorshDeserialize, BorshSerialize};
use slotsim_state::Saveable;

/// Asks which of `segment_count` consecutive ranges of `segment_slot_count` slots the recipient has its shards of.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Saveable)]
pub struct InventoryQuery {
    /// Distinguishes the answers from those to an earlier query of the same slots.
    pub id: u64,
    pub first_slot: Slot,
    pub segment_slot_count: u32,
    pub segment_count: u32,
}

/// What a validator knows about its shards of the proven payloads in a range of slots.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Saveable)]
pub enum SegmentState {
    Complete,
    /// It lacks at least one.
    Incomplete,
    /// It has not saved these slots, or they have expired.
    Unknown,
}

/// A rebuilder's answer to [`RepairMessage::Request`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Saveable)]
pub enum RebuildStatus {
    Started,
    Busy,
    /// Fewer than W validators supplied their shard of a payload.
    Unavailable,
    /// More than N - W validators answered that they lack their shard of a payload.
    Lost,
}

/// A message between validators. The payloads that one message lists belong to one batch of slots.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Saveable)]
pub enum RepairMessage {
    /// Asks the recipient to rebuild these payloads, and to send a shard to every validator that lacks one.
    Request(Vec<PayloadId>),
    /// `slot` is in the batch that was requested.
    Status {
        slot: Slot,
        status: RebuildStatus,
    },
    InventoryRequest(InventoryQuery),
    Inventory {
        query: InventoryQuery,
        segments: Vec<SegmentState>,
    },
    /// Requests the recipient's own shards.
    ShardRequest(Vec<PayloadId>),
    /// The sender's shard for a rebuild, or the recipient's shard from a rebuild.
    Shard(Fragment),
    /// Requests a part of the recipient's shard of a coded snapshot.
    SnapshotPartRequest {
        snapshot: PayloadId,
        part_index: u32,
    },
    SnapshotPart(Box<ShardPart>),
}

impl RepairMessage {
    pub fn get_wire_size(&self, config: &Config) -> usize {
        match self {
            RepairMessage::Request(payloads) | RepairMessage::ShardRequest(payloads) => {
                payloads.len() * PayloadId::WIRE_SIZE
            }
            RepairMessage::Status { .. } => size_of::<Slot>() + size_of::<RebuildStatus>(),
            RepairMessage::InventoryRequest(_) => size_of::<InventoryQuery>(),
            RepairMessage::Inventory { segments, .. } => size_of::<InventoryQuery>() + segments.len(),
            RepairMessage::Shard(shard) => shard.get_shard_wire_size(config),
            RepairMessage::SnapshotPartRequest { .. } => PayloadId::WIRE_SIZE + size_of::<u32>(),
            RepairMessage::SnapshotPart(part) => part.get_wire_size(config),
        }
    }

    /// The other messages are small, and would time out behind queued shards.
    pub fn get_priority(&self) -> Priority {
        if matches!(self, RepairMessage::Shard(_) | RepairMessage::SnapshotPart(_)) {
            Priority::Background
        } else {
            Priority::Control
        }
    }
}

/// Work that an engine does one job at a time, without delaying the node's handlers or its flushes.
#[derive(Clone, Debug, Saveable)]
pub enum BackgroundJob {
    /// Reads this validator's shards of proven blocks below the tip, for `peer`.
    ReadShards {
        peer: NodeId,
        payloads: Vec<PayloadId>,
    },
    Rebuild(RebuildJob),
    /// Durably stores this validator's shards of proven blocks below the durable tip.
    StoreShards(Vec<Fragment>),
}

/// The result of a [`BackgroundJob`].
#[derive(Clone, Debug, Saveable)]
pub enum BackgroundResult {
    /// `shards` are those that the disk has.
    ShardsRead {
        peer: NodeId,
        shards: Vec<Fragment>,
    },
    /// `shards` is empty if the rebuilt payload does not match its commitment.
    Rebuilt {
        payload: PayloadId,
        shards: Vec<Fragment>,
    },
    ShardsStored(Vec<Fragment>),
}

/// Derives the shards of `recipients` from W verified `shards`.
#[derive(Clone, Debug, Saveable)]
pub struct RebuildJob {
    pub payload: PayloadId,
    pub shards: Vec<Fragment>,
    pub recipients: Vec<NodeId>,
}

impl RebuildJob {
    pub fn run(&self, backend: &dyn Backend) -> BackgroundResult {
        let encoded = backend.rebuild_payload(self.payload, &self.shards);
        let shards = encoded.map(|encoded| self.recipients.iter().map(|&node| encoded.get_shard(node)).collect());
        BackgroundResult::Rebuilt { payload: self.payload, shards: shards.unwrap_or_default() }
    }

    /// Returns the work of [`RebuildJob::run`].
    pub fn list_work(&self, config: &Config) -> [Work; 2] {
        let byte_count = config.get_coding_work_bytes(self.payload.length);
        [Work::Decoding { byte_count }, Work::Encoding { byte_count }]
    }
}
