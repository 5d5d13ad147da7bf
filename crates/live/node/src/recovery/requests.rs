//! The requests that an agent sends through the switch, and a node's responses.

use super::part::{NodePart, ReplayOutcome};
use super::value_file::ValueLocation;
use bytes::Bytes;
use slotsim_state::{Environment, LoadResult, ReuseSharedValues, Saveable, SavedState};
use slotsim_store::RunGeneration;
use slotsim_switch::Packet;
use slotsim_types::{Digest, ProtocolTime, Slot};

/// A shorter value is sent without asking whether the host has it.
const MIN_HASHED_VALUE_BYTES: usize = 1024;

#[derive(Saveable)]
pub struct Replay {
    /// The time of the checkpoint.
    pub start_time: ProtocolTime,
    /// No node has ever reached this time.
    pub end_time: ProtocolTime,
    /// `None` for the checkpoint at genesis.
    pub part: Option<NodePart>,
    /// Whether the node's files may be those of another timeline, so that the replay is not compared with its event log.
    pub is_store_lost: bool,
    /// Whether the node may have handled inputs in a wrong order, so that the replay replaces its files without a comparison.
    pub is_unverified: bool,
    pub generation: RunGeneration,
    /// The number of the generation that begins with this replay.
    pub number: u64,
}

#[derive(Saveable)]
pub(crate) struct StateLoad {
    pub slot: Slot,
    /// That of a [`super::value_file::ValueFile`].
    pub path: String,
    /// The result of [`encode_values`] for an [`slotsim_machine::EncodedNode`].
    pub values: Vec<ValueLocation>,
}

#[derive(Saveable)]
pub struct LoadedNode {
    /// That of the state, before the faults of its instant.
    pub outcome: ReplayOutcome,
    /// When the node's core has finished the work of the state.
    pub busy_time: ProtocolTime,
    /// The messages in flight to the node.
    pub(crate) packets: Vec<Packet>,
}

#[derive(Saveable)]
pub(crate) struct StateExport {
    pub slot: Slot,
    /// The messages in flight to the node.
    pub packets: Vec<Packet>,
}

#[derive(Saveable)]
pub(crate) enum Request {
    /// The response is a [`LoadedNode`].
    LoadState(StateLoad),
    /// The response is a [`slotsim_machine::NodeDigest`].
    HashState(StateExport),
    /// The response is the [`StateOutline`] of an [`slotsim_machine::EncodedNode`].
    ExportState(StateExport),
    /// The response is a [`StateOutline`].
    SaveState {
        time: ProtocolTime,
    },
    /// The response is the shared values of the latest saved state that have these indices.
    TakeValues {
        indices: Vec<usize>,
    },
    StartReplay(Box<Replay>),
    /// The response is the [`slotsim_store::HistoryDigest`] that `FinishReplay` will write.
    ReadReplayedHistory {
        number: u64,
    },
    /// The response is a [`super::ReplayOutcome`].
    FinishReplay {
        number: u64,
    },
}

/// A node refuses a request that a later replay has made obsolete.
pub(crate) type Response<T> = Result<T, String>;

/// A saved state without the contents of its large values, most of which other nodes hold too.
#[derive(Saveable)]
pub(crate) struct StateOutline {
    pub root: Bytes,
    pub shared_values: Vec<OutlinedValue>,
}

#[derive(Saveable)]
pub(crate) enum OutlinedValue {
    Contents(Bytes),
    Hash(Digest),
}

impl StateOutline {
    pub fn new(SavedState { root, shared_values }: &SavedState) -> StateOutline {
        let outline_value = |value: &Bytes| match value.len() {
            ..MIN_HASHED_VALUE_BYTES => OutlinedValue::Contents(value.clone()),
            _ => OutlinedValue::Hash(Digest(blake3::hash(value).into())),
        };
        StateOutline { root: root.clone(), shared_values: shared_values.iter().map(outline_value).collect() }
    }
}

/// Encodes `message` without copying the contents of its `Bytes`.
pub(crate) fn encode_values(message: &impl Saveable) -> Vec<Bytes> {
    let SavedState { root, mut shared_values } = SavedState::new(message);
    shared_values.push(root);
    shared_values
}

/// The result shares the allocations of `shared_values`.
pub(crate) fn decode_values<T: Saveable>(mut shared_values: Vec<Bytes>) -> LoadResult<T> {
    SavedState { root: shared_values.pop().unwrap_or_default(), shared_values }
        .load_root(&Environment::default().with_value(ReuseSharedValues))
}
