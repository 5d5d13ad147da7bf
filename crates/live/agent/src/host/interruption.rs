//! A host's part in resuming a run whose hosts have all stopped. `remote/restart.rs` describes the steps.

use anyhow::Result;
use rayon::prelude::*;
use slotsim_control::layout::Layout;
use slotsim_control::plan::{HostState, Plan};
use slotsim_control::stored_data::{HostData, NodeData};
use slotsim_node::{EventLogWriter, LogEntry, LogItem};
use slotsim_results::{FailureKind, Measurement};
use slotsim_types::{Config, Nanos};

use super::jobs::JobContext;

/// Records in the event log of each node that later entries may be lost, after truncating a torn one. Logs are not
/// synced, and nothing tells a power loss from SIGKILL.
pub fn record_log_ends(layout: &Layout, config: &Config, data: &HostData) -> Result<()> {
    data.nodes.par_iter().try_for_each(|&NodeData { node, log_end_time: time, .. }| {
        let mut log = EventLogWriter::open(&layout.get_node_arguments(config, node).event_log)?;
        log.append_entry(&LogEntry { time, item: LogItem::Measurement(Measurement::NodeUnobserved(node)) });
        Ok(log.write_frames()?)
    })
}

/// Returns when the nodes of host `host_index` ended, no earlier than the checker still reads, and whether their disks are
/// lost. The data of a lost host does not show that time, so it is that of the other hosts.
fn find_outage(plan: &Plan, host_index: usize, data: &HostData) -> Option<(Nanos, bool)> {
    let restart = plan.restart.as_ref()?;
    let is_lost = restart.lost_hosts.contains(&host_index);
    Some((if is_lost { plan.interrupted_at? } else { data.end_time.max(restart.watermark) }, is_lost))
}

/// Records the end of every node in its event log, once `plan` has the interruption time of its restart.
pub fn record_outages(context: &JobContext, plan: &Plan, data: &HostData) -> Result<()> {
    let Some((time, is_lost)) = find_outage(plan, context.host_index, data) else { return Ok(()) };
    let wall_time_lost = HostState::measure_age(&context.layout, context.host_index);
    data.nodes.par_iter().try_for_each(|&NodeData { node, .. }| {
        let mut log = EventLogWriter::open(&context.layout.get_node_arguments(&context.config, node).event_log)?;
        let failure =
            Measurement::UnplannedFailure { kind: FailureKind::Resume, node: Some(node), host: None, wall_time_lost };
        let measurements =
            [Some(Measurement::NodeDown(node)), is_lost.then_some(Measurement::DiskLost(node)), Some(failure)];
        for measurement in measurements.into_iter().flatten() {
            log.append_entry(&LogEntry { time, item: LogItem::Measurement(measurement) });
        }
        Ok(log.write_frames()?)
    })
}

#[cfg(test)]
mod tests {
    use super::*;
    use slotsim_control::plan::Restart;

    #[test]
    fn outage_of_a_lost_host_is_not_dated_by_an_old_run_directory() {
        let restart = Restart { watermark: 10, lost_hosts: vec![3], ..Restart::default() };
        let plan = Plan { interrupted_at: Some(100), restart: Some(restart), ..Plan::default() };
        assert_eq!(find_outage(&plan, 3, &HostData::default()), Some((100, true)));
        assert_eq!(find_outage(&plan, 2, &HostData { end_time: 98, ..HostData::default() }), Some((98, false)));
    }
}
