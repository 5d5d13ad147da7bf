//! A host's part in resuming a run whose hosts have all stopped. `remote/restart.rs` describes the steps.

use anyhow::Result;
use rayon::prelude::*;
use slotsim_node::{EventLogReader, EventLogWriter, LogEntry, LogItem};
use slotsim_results::{FailureKind, Measurement};
use slotsim_types::{Nanos, NodeId};

use super::jobs::JobContext;
use super::time_bound::read_time_bound;
use crate::plan::{HostPhase, HostState, Restart};

const READ_ENTRY_LIMIT: usize = 1024;

/// How the host's previous process ended.
pub struct Interruption {
    /// The last time at which the host or one of its nodes was active.
    pub time: Nanos,
    /// Each node, with the time of its last logged entry.
    log_end_times: Vec<(NodeId, Nanos)>,
    /// False after SIGKILL or a power loss, which can take the last entries of a log with it.
    is_orderly: bool,
}

impl Interruption {
    /// Reads the logs of `nodes`, after truncating those that a power loss has torn.
    pub fn read(context: &JobContext, nodes: &[NodeId], state: &HostState) -> Result<Interruption> {
        let read_end_time = |&node: &NodeId| {
            let path = context.layout.get_node_arguments(&context.config, node).event_log;
            EventLogWriter::open(&path)?;
            let (mut reader, mut end_time) = (EventLogReader::new(path), 0);
            while let Some(time) = reader.read_entries(READ_ENTRY_LIMIT)?.iter().map(|entry| entry.time).max() {
                end_time = end_time.max(time);
            }
            Ok((node, end_time))
        };
        let log_end_times: Vec<_> = nodes.par_iter().map(read_end_time).collect::<Result<_>>()?;
        let time = log_end_times.iter().map(|&(_, time)| time).fold(state.time, Nanos::max);
        let is_orderly = state.phase == HostPhase::Stopped;
        let time = if is_orderly { time } else { time.max(read_time_bound(&context.layout)?) };
        Ok(Interruption { time, log_end_times, is_orderly })
    }

    /// Records the end of every node in its event log, no earlier than the checker still reads.
    pub fn record_outages(&self, context: &JobContext, restart: &Restart, host_index: usize) -> Result<()> {
        let is_lost = restart.lost_hosts.contains(&host_index);
        let wall_time_lost = HostState::measure_age(&context.layout, host_index);
        self.log_end_times.par_iter().try_for_each(|&(node, log_end_time)| {
            let mut log = EventLogWriter::open(&context.layout.get_node_arguments(&context.config, node).event_log)?;
            let measurements = [
                (is_lost || !self.is_orderly, log_end_time, Measurement::NodeUnobserved(node)),
                (true, self.time, Measurement::NodeDown(node)),
                (is_lost, self.time, Measurement::DiskLost(node)),
                (
                    true,
                    self.time,
                    Measurement::UnplannedFailure {
                        kind: FailureKind::Resume,
                        node: Some(node),
                        host: None,
                        wall_time_lost,
                    },
                ),
            ];
            for (_, time, measurement) in measurements.into_iter().filter(|(is_recorded, ..)| *is_recorded) {
                log.append_entry(&LogEntry {
                    time: time.max(restart.watermark),
                    item: LogItem::Measurement(measurement),
                });
            }
            Ok(log.write_frames()?)
        })
    }
}
