//! `slotsim fault`: changes the fault schedule of a running cluster.

use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result};
use slotsim_scenario::{FaultChange, FaultCommand, Scenario, SharedFaultSchedule};
use slotsim_types::{Config, MILLISECOND, Nanos, ProtocolTime};

use crate::fault_socket::{send_request, serve_requests};
use crate::layout::Layout;
use crate::plan::Plan;
use crate::remote::ClusterClient;
use crate::shared_plan::SharedPlan;

/// Time for a command to reach every node.
const DELIVERY_TIME: Nanos = 200 * MILLISECOND;

const REMOTE_DELIVERY_TIME: Nanos = 800 * MILLISECOND;

/// Accepts fault changes until the process ends. Each is recorded in the plan and applied to `faults`.
pub fn serve_fault_changes(
    plan: Arc<SharedPlan>,
    cluster_client: Option<Arc<ClusterClient>>,
    scenario: Scenario,
    config: Arc<Config>,
    faults: SharedFaultSchedule,
) -> Result<()> {
    serve_requests(&plan.layout.get_control_directory(), move |change: FaultChange| {
        let Plan { clock_table, fault_commands, .. } = plan.get_copy();
        // Returns the time up to which the clock may run before every host has `count` commands.
        let set_command_count = |count| match &cluster_client {
            Some(cluster_client) => cluster_client.update_checker_limit(|limit| limit.fault_command_count = count),
            None => clock_table.as_ref().map_or(ProtocolTime::ZERO, |table| table.set_added_command_count(count)),
        };
        let limit = set_command_count(fault_commands.len() + 1);
        let result = plan.update(|plan| {
            let now =
                plan.get_time().filter(|_| !plan.is_stop_requested).context("the cluster is starting or stopping")?;
            // Builders read the faults of a slot when they bid for it.
            let delivery_time = if plan.hosts.is_empty() { DELIVERY_TIME } else { REMOTE_DELIVERY_TIME };
            let time = ((now + delivery_time).max(limit) + config.timing.bid_cutoff)
                .max(ProtocolTime::from_nanos(config.timing.slot_duration));
            let command = FaultCommand { time, change };
            plan.fault_commands.push(command.clone());
            plan.create_fault_schedule(&scenario)?;
            Ok(command)
        });
        let command = result.inspect_err(|_| _ = set_command_count(fault_commands.len()))?;
        faults.apply_command(&command)?;
        Ok(format!("accepted; the schedule changes during slot {}", config.get_slot_at(command.time)))
    })
}

/// Sends `change` to the run in `directory`, and returns the confirmation.
pub fn send_fault_change(directory: &Path, change: &FaultChange) -> Result<String> {
    send_request(&Layout::new(directory)?.get_control_directory(), change)
}
