//! What the event log of a node gets while the node is down.

use std::path::Path;

use slotsim_clock::ClockTable;
use slotsim_node::{EventLogError, EventLogWriter, LogEntry, LogItem};
use slotsim_results::{FailureKind, Measurement};
use slotsim_scenario::TimedNodeAction;
use slotsim_store::DiskFault;
use slotsim_types::{NodeId, ProtocolTime};

/// The end of a node's process.
#[derive(Clone, Copy)]
pub struct Outage {
    pub time: ProtocolTime,
    /// What ended it on the wall clock, if no fault did.
    pub failure: Option<FailureKind>,
}

pub fn has_data_loss(disk_faults: &[(DiskFault, TimedNodeAction)]) -> bool {
    disk_faults.iter().any(|&(fault, _)| fault != DiskFault::DropUnsynced)
}

pub fn list_outage_measurements(
    node: NodeId,
    host_index: usize,
    outage: Option<Outage>,
    disk_faults: &[(DiskFault, TimedNodeAction)],
) -> Vec<Measurement> {
    let host = Some(host_index as u32);
    let describe_failure = |kind| Measurement::UnplannedFailure { kind, node: Some(node), host, wall_time_lost: 0 };
    let measurements = [
        outage.map(|_| Measurement::NodeDown(node)),
        has_data_loss(disk_faults).then_some(Measurement::DiskLost(node)),
        outage.and_then(|outage| outage.failure).map(describe_failure),
    ];
    measurements.into_iter().flatten().collect()
}

/// Appends to the event log of `node` at `path`. `table` is that of the protocol clock, which has the log's length.
pub fn append_measurements(
    path: &Path,
    table: Option<&ClockTable>,
    node: NodeId,
    time: ProtocolTime,
    measurements: impl IntoIterator<Item = Measurement>,
) -> Result<(), EventLogError> {
    let mut log = EventLogWriter::open_with_min_length(path, table.map_or(0, |it| it.get_event_log_length(node)))?;
    for measurement in measurements {
        log.append_entry(&LogEntry { time, item: LogItem::Measurement(measurement) });
        // A power loss must not keep the damage and erase its cause.
        if matches!(measurement, Measurement::DiskLost(_)) {
            log.request_sync();
        }
    }
    log.write_frames()?;
    table.inspect(|table| table.set_event_log_length(node, log.get_length()));
    Ok(())
}
