//! The canonical state of one node between two slots: the same bytes, whichever engine has reached it.
//!
//! `docs/internals/planner.md` lists what it leaves out, and why.

use crate::event::{EventKind, PendingEvent};
use crate::machine::{Disk, Machine};
use crate::retrievals::get_retrieval_expiry;
use borsh::{BorshDeserialize, BorshSerialize};
use slotsim_state::{DigestCache, Environment, LoadResult, Loader, Saveable, SavedState, Saver, SaverPosition};
use slotsim_types::{
    Blob, Config, Digest, Input, NodeTime, PayloadId, ProtocolTime, Slot, SnapshotCustody, WorkingSet,
};

/// The fields of an [`EncodedNode`], in order. A node that is stopped has only the first six.
const FIELD_NAMES: [&str; 15] = [
    "activity",
    "working_set",
    "missing_shards",
    "snapshot",
    "snapshot_custody",
    "events",
    "incarnation",
    "process",
    "busy_until",
    "local_faults",
    "event_counter",
    "journal",
    "downlink",
    "uplink",
    "queues",
];

pub struct NodeState {
    pub activity: NodeActivity,
    /// In the order in which the node handles them.
    pub events: Vec<QueuedEvent>,
    pub disk: DiskState,
}

#[expect(clippy::large_enum_variant, reason = "most nodes run")]
pub enum NodeActivity {
    Running {
        machine: Machine<()>,
        incarnation: Incarnation,
    },
    /// A restart keeps nothing of the machine. See [`Machine::hold_down`].
    Stopped {
        has_failed_write: bool,
    },
}

/// A borrowed [`NodeActivity`].
#[derive(Clone, Copy)]
pub enum NodeActivityRef<'a> {
    Running { machine: &'a Machine<()>, incarnation: Incarnation },
    Stopped { has_failed_write: bool },
}

/// What a live node's event log needs to know of its latest start.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Saveable)]
pub struct Incarnation {
    /// Earlier records may be catch-up, which has no time to save.
    pub start_slot: Slot,
    /// Whether the log has this start's `Measurement::CaughtUp`.
    pub is_caught_up: bool,
}

impl Incarnation {
    pub fn new(config: &Config, start_time: ProtocolTime) -> Incarnation {
        Incarnation { start_slot: config.get_slot_at(start_time), is_caught_up: false }
    }
}

#[derive(Saveable)]
pub struct QueuedEvent {
    pub time: ProtocolTime,
    pub order: u64,
    pub event: PendingEvent,
}

/// The durable contents of a disk, without its committed chain and the shards of that chain.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct DiskState {
    pub working_set: WorkingSet,
    /// See [`slotsim_types::StoredState::missing_shards`].
    pub missing_shards: Vec<PayloadId>,
    /// A builder's [`slotsim_types::Snapshot`], with the encoding of its state.
    pub snapshot: Option<(Slot, Blob)>,
    pub snapshot_custody: SnapshotCustody,
}

/// The canonical encoding of a [`NodeState`].
#[derive(Clone, PartialEq, Saveable)]
pub struct EncodedNode {
    pub state: SavedState,
    /// One for each of the node's [`FIELD_NAMES`].
    field_ends: Vec<SaverPosition>,
}

/// The hash of an [`EncodedNode`].
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Saveable)]
pub struct NodeDigest {
    pub hash: Digest,
    /// Only for diagnostics. Each one covers the earlier fields too.
    field_checksums: Vec<u32>,
}

impl NodeState {
    /// See [`encode_node`].
    pub fn encode(&self, config: &Config, slot: Slot) -> EncodedNode {
        let activity = match self.activity {
            NodeActivity::Running { ref machine, incarnation } => NodeActivityRef::Running { machine, incarnation },
            NodeActivity::Stopped { has_failed_write } => NodeActivityRef::Stopped { has_failed_write },
        };
        let events = self.events.iter().map(|QueuedEvent { time, order, event }| (*time, *order, event));
        encode_node(config, slot, activity, events, &self.disk)
    }
}

impl Machine<()> {
    /// Returns what a live node has on this machine, if it has logged its current status.
    pub fn into_activity(self) -> NodeActivity {
        if self.process.is_none() {
            return NodeActivity::Stopped { has_failed_write: self.has_failed_write };
        }
        let is_caught_up = self.get_started_process().is_some_and(|process| process.get_status().is_caught_up);
        let incarnation = Incarnation { start_slot: self.cold.restart_slot, is_caught_up };
        NodeActivity::Running { machine: self, incarnation }
    }
}

/// Encodes a node that has handled every event before the start of `slot`, and no other. `events` are all that the engine
/// holds for it, messages in flight included, with their times and orders, in any sequence.
pub fn encode_node<'a>(
    config: &Config,
    slot: Slot,
    activity: NodeActivityRef,
    events: impl IntoIterator<Item = (ProtocolTime, u64, &'a PendingEvent)>,
    DiskState { working_set, missing_shards, snapshot, snapshot_custody }: &DiskState,
) -> EncodedNode {
    let (mut saver, mut field_ends) = (Saver::default(), Vec::new());
    let mut save_field = |value: &dyn Saveable| {
        saver.save_value(value);
        field_ends.push(saver.get_position());
    };
    let (running, has_failed_write) = match activity {
        NodeActivityRef::Running { machine, incarnation } => (Some((machine, incarnation)), false),
        NodeActivityRef::Stopped { has_failed_write } => (None, has_failed_write),
    };
    save_field(&(running.is_some(), has_failed_write));
    save_field(working_set);
    save_field(missing_shards);
    save_field(snapshot);
    save_field(snapshot_custody);
    save_field(&normalize_events(config, slot, running.map(|(machine, _)| machine), events));
    if let Some((machine, incarnation)) = running {
        // A node with a process is neither crashed nor stopped by a failed write.
        let Machine {
            process,
            busy_until,
            min_crash_time: _,
            clock_offset,
            disk,
            id,
            incarnation: _,
            is_paused,
            is_disk_full,
            has_failed_write: _,
            is_crashed: _,
            downlink,
            event_counter,
            uplink,
            fsync_duration,
            cold,
        } = machine;
        let Disk { journal, contents: () } = &**disk;
        save_field(&(*id, incarnation));
        save_field(process);
        save_field(busy_until);
        save_field(&(*clock_offset, *is_paused, *is_disk_full, *fsync_duration));
        save_field(event_counter);
        save_field(journal);
        save_field(downlink);
        save_field(uplink);
        save_field(cold);
    }
    EncodedNode { state: saver.into(), field_ends }
}

/// Returns, in order, the `events` that can have an effect and do not follow from the scenario. `machine` is `None` while the
/// node is stopped.
fn normalize_events<'a>(
    config: &Config,
    slot: Slot,
    machine: Option<&Machine<()>>,
    events: impl IntoIterator<Item = (ProtocolTime, u64, &'a PendingEvent)>,
) -> Vec<QueuedEvent> {
    let is_current = |incarnation| machine.is_some_and(|machine| machine.incarnation == incarnation);
    let has_expiry_at = |time| {
        let mut retrievals = machine.iter().flat_map(|machine| &machine.cold.retrievals);
        retrievals.any(|&(_, requested_at)| get_retrieval_expiry(config, requested_at) == time)
    };
    let normalize_event = |(time, order, PendingEvent { input, kind }): (_, _, &PendingEvent)| {
        let kind = match *kind {
            EventKind::Arrival { .. } | EventKind::Start { .. } => Some(*kind),
            EventKind::FairDelivery { incarnation } => {
                is_current(incarnation).then_some(EventKind::FairDelivery { incarnation: 0 })
            }
            EventKind::UplinkTurn { incarnation } => {
                is_current(incarnation).then_some(EventKind::UplinkTurn { incarnation: 0 })
            }
            EventKind::Completion { incarnation } => {
                is_current(incarnation).then_some(EventKind::Completion { incarnation: 0 })
            }
            EventKind::RetrievalTimeout => has_expiry_at(time).then_some(*kind),
            EventKind::Fault | EventKind::RetrievalStart { .. } => None,
        }?;
        let mut input = input.clone();
        if let Input::Message { received_at, .. } = &mut input {
            *received_at = NodeTime::ZERO;
        }
        Some(QueuedEvent { time, order, event: PendingEvent { input, kind } })
    };
    // A live node leaves obsolete timers in its queue after they are due.
    let later_events = events.into_iter().filter(|&(time, ..)| time >= config.get_slot_start(slot));
    let mut events = Vec::from_iter(later_events.filter_map(normalize_event));
    events.sort_by_key(|event| (event.time, event.order));
    events.dedup_by(|left, right| {
        left.time == right.time && [left, right].iter().all(|it| it.event.kind == EventKind::RetrievalTimeout)
    });
    events
}

impl EncodedNode {
    /// `environment` is that of [`crate::create_node_environment`], with a [`slotsim_types::NodeConstructor`].
    pub fn decode(&self, environment: &Environment) -> LoadResult<NodeState> {
        let loader = &mut self.state.create_loader(environment);
        let ((is_running, has_failed_write), disk) = (loader.load_value()?, load_disk(loader)?);
        let events = loader.load_value()?;
        let activity = if is_running { load_activity(loader)? } else { NodeActivity::Stopped { has_failed_write } };
        Ok(NodeState { activity, events, disk })
    }

    /// Returns the node's disk without decoding its process. The second value is `None` while the node runs, and otherwise
    /// whether a failed write has stopped it.
    pub fn decode_disk(&self) -> LoadResult<(DiskState, Option<bool>)> {
        let environment = Environment::default().with_value(slotsim_state::ReuseSharedValues);
        let loader = &mut self.state.create_loader(&environment);
        let (is_running, has_failed_write): (bool, bool) = loader.load_value()?;
        Ok((load_disk(loader)?, (!is_running).then_some(has_failed_write)))
    }

    /// With one `cache` for all nodes, a bulk value that they share is hashed once.
    pub fn compute_digest(&self, cache: &DigestCache) -> NodeDigest {
        let hashes = Vec::from_iter(self.state.hash_prefixes(&self.field_ends, cache).map(Digest));
        let field_checksums = hashes.iter().map(|hash| hash.get_prefix() as u32).collect();
        NodeDigest { hash: hashes.last().copied().unwrap_or_default(), field_checksums }
    }
}

fn load_disk(loader: &mut Loader) -> LoadResult<DiskState> {
    let (working_set, missing_shards, snapshot, snapshot_custody) = loader.load_value()?;
    Ok(DiskState { working_set, missing_shards, snapshot, snapshot_custody })
}

fn load_activity(loader: &mut Loader) -> LoadResult<NodeActivity> {
    let (id, incarnation, process, busy_until) = loader.load_value()?;
    let (clock_offset, is_paused, is_disk_full, fsync_duration) = loader.load_value()?;
    let (event_counter, journal, downlink, uplink, cold) = loader.load_value()?;
    let mut machine = Machine {
        process,
        busy_until,
        min_crash_time: ProtocolTime::MIN,
        clock_offset,
        disk: Box::new(Disk { journal, contents: () }),
        id,
        incarnation: 0,
        is_paused,
        is_disk_full,
        has_failed_write: false,
        is_crashed: false,
        downlink,
        event_counter,
        uplink,
        fsync_duration,
        cold,
    };
    machine.update_trace_offset();
    Ok(NodeActivity::Running { machine, incarnation })
}

impl NodeDigest {
    /// Returns the name of the first field in which the two nodes differ.
    pub fn find_differing_field(&self, other: &NodeDigest) -> Option<&'static str> {
        let index = self.field_checksums.iter().zip(&other.field_checksums).position(|(left, right)| left != right);
        (self != other).then(|| index.and_then(|index| FIELD_NAMES.get(index)).copied().unwrap_or("unknown"))
    }
}
