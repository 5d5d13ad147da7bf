//! Reads where the data of a stopped host ends. It writes nothing.

use std::collections::BTreeMap;
use std::path::Path;
use std::sync::Arc;

use anyhow::Result;
use rayon::prelude::*;
use serde::{Deserialize, Serialize};
use slotsim_clock::ClockMode;
use slotsim_node::{EventLogError, EventLogReader, LogEntry, LogItem};
use slotsim_results::Measurement;
use slotsim_scenario::Scenario;
use slotsim_store::{Reader, StorePosition, read_latest_flush, read_store_progress};
use slotsim_types::{Config, Event, Nanos, NodeId, Slot, StatementKind};

use crate::clock_history::ClockHistory;
use crate::layout::Layout;
use crate::plan::{HostPhase, HostState, Plan};
use crate::time_bound::read_time_bound;
use crate::volatile_views::{EncodedProof, read_latest_proofs};

const READ_ENTRY_LIMIT: usize = 1024;
const READ_BLOCK_LIMIT: u32 = 256;

/// What the store and the event log of one node show.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct NodeData {
    pub node: NodeId,
    pub log_end_time: Nanos,
    /// The time of its last prevote, vote or observation.
    pub signed_at: Nanos,
    /// The highest slot that it has stored or reported as saved.
    pub saved_slot: Slot,
    /// The slot of the lock or of the tip in its store, whichever is higher.
    pub lock_slot: Slot,
    /// The slot of the block of its last vote. It flushed a lock on that block first.
    pub voted_slot: Slot,
    /// The highest slot in the name of a file of its store.
    pub file_slot: Slot,
    pub is_store_intact: bool,
    pub store_log_end: Option<StorePosition>,
    /// The position of its store's latest flush, which the host keeps outside the node's directory.
    pub flush_position: Option<StorePosition>,
    /// The slot that the clocks of a quorum had reached at the last loss of its disk that the log records.
    /// `None` if it has voted since, because the new store then had its lock.
    pub disk_loss_slot: Option<Slot>,
}

impl NodeData {
    /// Returns whether its store lacks a logged vote or its latest flush.
    pub fn is_store_outdated(&self) -> bool {
        self.lock_slot < self.voted_slot || self.store_log_end < self.flush_position
    }

    /// Returns whether its store is outdated, and the log has no loss of its disk, such as that of a fault, to explain it.
    pub fn has_unrecorded_loss(&self) -> bool {
        self.is_store_outdated() && self.disk_loss_slot.is_none()
    }

    pub fn read(layout: &Layout, config: &Arc<Config>, node: NodeId) -> Result<NodeData> {
        let arguments = layout.get_node_arguments(config, node);
        let store = read_store_progress(&arguments.data_directory, config, node)?;
        let paths = arguments.get_external_store_paths();
        let mut data = NodeData {
            node,
            saved_slot: store.tip_slot - 1,
            lock_slot: store.lock_slot.max(store.tip_slot),
            file_slot: store.file_slot,
            is_store_intact: store.is_intact,
            store_log_end: store.log_end,
            flush_position: read_latest_flush(&arguments.data_directory, config.clone(), node, paths),
            ..NodeData::default()
        };
        for LogEntry { time, item } in iter_log_entries(&arguments.event_log) {
            data.log_end_time = data.log_end_time.max(time);
            match item {
                LogItem::Event(Event::Attested(statement)) => {
                    data.signed_at = time;
                    if statement.kind == StatementKind::Vote {
                        (data.voted_slot, data.disk_loss_slot) = (statement.block.slot, None);
                    }
                }
                LogItem::Event(Event::Saved(record)) => data.saved_slot = data.saved_slot.max(record.slot),
                LogItem::Measurement(Measurement::DiskLost(_)) => data.disk_loss_slot = Some(config.get_slot_at(time)),
                _ => {}
            }
        }
        Ok(data)
    }
}

/// Iterates over the readable entries of the event log at `path`.
pub fn iter_log_entries(path: &Path) -> impl Iterator<Item = LogEntry> + use<> {
    let mut reader = EventLogReader::new(path);
    let read_batch = move || match reader.read_entries(READ_ENTRY_LIMIT) {
        Err(EventLogError::Discontinuity { .. }) => Some(Vec::new()),
        result => result.ok().filter(|entries| !entries.is_empty()),
    };
    std::iter::from_fn(read_batch).flatten()
}

/// Returns the slot of the last certificate that each validator has signed in the readable chain of `node`.
fn read_certified_slots(layout: &Layout, config: &Arc<Config>, node: NodeId) -> BTreeMap<u32, Slot> {
    let reader = Reader::open(&layout.get_node_arguments(config, node).data_directory, config.clone(), node);
    let (mut slots, mut last_slot) = (BTreeMap::new(), Slot::GENESIS);
    while let Ok(Some(segment)) = reader.read_chain(last_slot, READ_BLOCK_LIMIT) {
        for block in &segment.blocks {
            let certificate = &block.parent_certificate;
            slots.extend(certificate.signers.iter().map(|signer| (signer.0, certificate.statement.slot)));
            last_slot = block.slot;
        }
    }
    slots
}

/// What the directory of one host shows.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct HostData {
    pub nodes: Vec<NodeData>,
    /// The time that the host's protocol clock was allowed to reach. `None` on the wall clock and before version 0.4.0.
    pub clock_limit: Option<Nanos>,
    /// The last time at which the host or one of its nodes can have been active.
    pub end_time: Nanos,
    /// How long after `end_time` a slot can begin whose certificate its validators have signed, because of a `clock-offset`.
    pub max_clock_offset: Nanos,
    /// By validator index: the slot of its last certificate in the host's longest chain. It is read only for one of several
    /// hosts without a `clock_limit`.
    pub certified_slots: BTreeMap<u32, Slot>,
    pub latest_proofs: Vec<EncodedProof>,
}

impl HostData {
    /// Fails if a store belongs to another node or chain, or is of an unsupported version.
    pub fn read(
        layout: &Layout,
        config: &Arc<Config>,
        scenario: &Scenario,
        plan: &Plan,
        host_index: usize,
    ) -> Result<HostData> {
        let read_node = |&node| NodeData::read(layout, config, node);
        let host_nodes = plan.list_host_nodes(config, host_index);
        let nodes: Vec<_> = host_nodes.par_iter().map(read_node).collect::<Result<_>>()?;
        let mut data =
            HostData::new(config, plan.clock, nodes, &HostState::read(layout, host_index)?, read_time_bound(layout)?);
        if data.clock_limit.is_none()
            && plan.get_pending_restart().is_some()
            && let Some(latest) = data.nodes.iter().max_by_key(|node| node.lock_slot)
        {
            data.certified_slots = read_certified_slots(layout, config, latest.node);
        }
        let history = ClockHistory::new(config, plan.create_fault_schedule(scenario)?, data.end_time);
        data.max_clock_offset = history.find_signature_time(&host_nodes, data.end_time) - data.end_time;
        for slot in data.nodes.iter_mut().filter_map(|node| node.disk_loss_slot.as_mut()) {
            *slot = config.get_slot_at(history.find_quorum_time(config.get_slot_start(*slot + 1) - 1));
        }
        data.latest_proofs = read_latest_proofs(layout, config, &data.nodes);
        Ok(data)
    }

    /// `bound` is the result of [`read_time_bound`].
    fn new(config: &Config, clock: ClockMode, nodes: Vec<NodeData>, state: &HostState, bound: Nanos) -> HostData {
        let clock_limit = (clock != ClockMode::Wall && bound >= 0).then_some(bound);
        let recorded_time = nodes.iter().map(|node| node.log_end_time).fold(state.time, Nanos::max);
        // Stores are synced, so they show slots that a power loss has erased from the event logs.
        let lock_slot = nodes.iter().map(|node| node.lock_slot).max().unwrap_or_default();
        let possible_time = match clock_limit {
            _ if state.phase == HostPhase::Stopped => state.exit_time,
            Some(limit) => limit,
            // The wall clock does not wait for its bound.
            None if bound >= 0 || lock_slot == Slot::GENESIS => bound.max(config.get_slot_start(lock_slot)),
            None => config.get_slot_start(lock_slot + 1),
        };
        HostData { nodes, clock_limit, end_time: recorded_time.max(possible_time), ..HostData::default() }
    }
}

#[cfg(test)]
mod tests {
    use slotsim_node::EventLogWriter;
    use slotsim_types::{BlockRef, Digest, Statement};

    use super::*;
    use crate::consistency::{EvidenceEnd, StoppedHost, find_old_copy};

    /// Returns whether a host whose clock and stores end in slot 15 is refused if they have the snapshot of `snapshot_slot`.
    fn is_snapshot_refused(snapshot_slot: u64) -> bool {
        let directory = tempfile::tempdir().unwrap();
        let (layout, config) = (Layout::new(directory.path()).unwrap(), Arc::new(Config::new_uniform(4, 1)));
        let read_node = |node| {
            let data_directory = layout.get_node_arguments(&config, node).data_directory;
            std::fs::create_dir_all(&data_directory).unwrap();
            std::fs::write(data_directory.join(format!("snapshot-certificate-{snapshot_slot}")), "").unwrap();
            NodeData { lock_slot: Slot(15), is_store_intact: true, ..NodeData::read(&layout, &config, node).unwrap() }
        };
        let (nodes, bound) = (config.iter_validators().map(read_node).collect(), config.get_slot_start(Slot(16)) - 1);
        let data = HostData::new(&config, ClockMode::Fast, nodes, &HostState::default(), bound);
        let host = StoppedHost { index: 0, data: &data, reported_time: 0, is_lost: false };
        find_old_copy(&config, EvidenceEnd::default(), &[host]).is_some()
    }

    #[test]
    fn snapshot_above_every_lock_is_refused() {
        assert!(!is_snapshot_refused(8) && is_snapshot_refused(24));
        assert!(is_snapshot_refused(16), "the snapshot of slot 16 is accepted");
    }

    #[test]
    fn disk_loss_explains_an_absent_store_only_until_the_next_vote() {
        let directory = tempfile::tempdir().unwrap();
        let layout = Layout::new(directory.path()).unwrap();
        let (config, node) = (Arc::new(Config::new_uniform(4, 1)), NodeId(0));
        std::fs::create_dir_all(layout.get_node_directory(&config, node)).unwrap();
        let mut log = EventLogWriter::open(&layout.get_node_arguments(&config, node).event_log).unwrap();
        let block = BlockRef { slot: Slot(8), id: Digest::default() };
        for (slot, item, expected_slot) in [
            (5, LogItem::Measurement(Measurement::DiskLost(node)), Some(Slot(5))),
            (8, LogItem::Event(Event::Attested(Statement::new_prevote(block))), Some(Slot(5))),
            (8, LogItem::Event(Event::Attested(Statement::new_vote(block))), None),
            (9, LogItem::Measurement(Measurement::DiskLost(node)), Some(Slot(9))),
        ] {
            log.append_entry(&LogEntry { time: config.get_slot_start(Slot(slot)), item });
            log.write_frames().unwrap();
            assert_eq!(NodeData::read(&layout, &config, node).unwrap().disk_loss_slot, expected_slot);
        }
        assert_eq!(NodeData::read(&layout, &config, node).unwrap().voted_slot, block.slot);
    }

    #[test]
    fn end_time_covers_what_the_logs_and_the_last_report_lack() {
        let config = Config::new_uniform(7, 2);
        let get_time = |slot| config.get_slot_start(Slot(slot));
        let node = NodeData { log_end_time: get_time(10), lock_slot: Slot(20), ..NodeData::default() };
        let killed = HostState { phase: HostPhase::Running, time: get_time(15), ..HostState::default() };
        let stopped = HostState { phase: HostPhase::Stopped, exit_time: get_time(27), ..killed.clone() };
        for (clock, state, bound, expected_slot) in [
            (ClockMode::Fast, &killed, get_time(23) - 1, 22),
            (ClockMode::Fast, &killed, -1, 21),
            (ClockMode::Wall, &killed, -1, 21),
            (ClockMode::Wall, &killed, get_time(18) - 1, 20),
            (ClockMode::Wall, &killed, get_time(25) - 1, 24),
            (ClockMode::Wall, &stopped, get_time(18) - 1, 27),
        ] {
            let end_time = HostData::new(&config, clock, vec![node], state, bound).end_time;
            assert_eq!(config.get_slot_at(end_time), Slot(expected_slot), "{clock}, bound {bound}");
        }
    }
}
