//! A host's part in resuming a run whose hosts have all stopped. `remote/restart.rs` describes the steps.

use anyhow::Result;
use rayon::prelude::*;
use slotsim_node::{EventLogReader, EventLogWriter, LogEntry, LogItem};
use slotsim_results::{FailureKind, Measurement};
use slotsim_types::{Config, Nanos, NodeId};

use super::jobs::JobContext;
use super::time_bound::read_time_bound;
use crate::layout::Layout;
use crate::plan::{HostPhase, HostState, Restart};

const READ_ENTRY_LIMIT: usize = 1024;

/// Records in the event log of each of `nodes` that later entries may be lost, after truncating a torn one. Logs are not
/// synced, and nothing tells a power loss from SIGKILL. Returns the time of the latest entry.
pub fn record_log_ends(layout: &Layout, config: &Config, nodes: &[NodeId]) -> Result<Nanos> {
    let record_end = |&node: &NodeId| {
        let path = layout.get_node_arguments(config, node).event_log;
        let mut log = EventLogWriter::open(&path)?;
        let (mut reader, mut time) = (EventLogReader::new(path), 0);
        while let Some(entry_time) = reader.read_entries(READ_ENTRY_LIMIT)?.iter().map(|entry| entry.time).max() {
            time = time.max(entry_time);
        }
        log.append_entry(&LogEntry { time, item: LogItem::Measurement(Measurement::NodeUnobserved(node)) });
        log.write_frames()?;
        Ok(time)
    };
    nodes.par_iter().map(record_end).try_reduce(|| 0, |left, right| Ok(left.max(right)))
}

/// How the host's previous process ended.
pub struct Interruption {
    /// The last time at which the host or one of its nodes was active.
    pub time: Nanos,
    nodes: Vec<NodeId>,
}

impl Interruption {
    /// `log_end_time` is the result of [`record_log_ends`].
    pub fn read(layout: &Layout, nodes: Vec<NodeId>, state: &HostState, log_end_time: Nanos) -> Result<Interruption> {
        let bound = if state.phase == HostPhase::Stopped { 0 } else { read_time_bound(layout)? };
        Ok(Interruption { time: log_end_time.max(state.time).max(bound), nodes })
    }

    /// Records the end of every node in its event log, no earlier than the checker still reads.
    pub fn record_outages(&self, context: &JobContext, restart: &Restart, host_index: usize) -> Result<()> {
        let is_lost = restart.lost_hosts.contains(&host_index);
        let wall_time_lost = HostState::measure_age(&context.layout, host_index);
        let time = self.time.max(restart.watermark);
        self.nodes.par_iter().try_for_each(|&node| {
            let mut log = EventLogWriter::open(&context.layout.get_node_arguments(&context.config, node).event_log)?;
            let failure = Measurement::UnplannedFailure {
                kind: FailureKind::Resume,
                node: Some(node),
                host: None,
                wall_time_lost,
            };
            let measurements =
                [Some(Measurement::NodeDown(node)), is_lost.then_some(Measurement::DiskLost(node)), Some(failure)];
            for measurement in measurements.into_iter().flatten() {
                log.append_entry(&LogEntry { time, item: LogItem::Measurement(measurement) });
            }
            Ok(log.write_frames()?)
        })
    }
}
