//! `slotsim fault`: changes the fault schedule of a running cluster.

use std::path::Path;
use std::sync::{Arc, Mutex, PoisonError};

use anyhow::{Context, Result};
use slotsim_scenario::{FaultChange, FaultCommand, Scenario, SharedFaultSchedule};
use slotsim_types::{Config, MILLISECOND, Nanos};

use crate::fault_socket::{send_request, serve_requests};
use crate::layout::Layout;
use crate::membership::Membership;
use crate::plan::Plan;
use crate::remote::ClusterClient;

/// Time for a command to reach every node.
const DELIVERY_TIME: Nanos = 200 * MILLISECOND;

const REMOTE_DELIVERY_TIME: Nanos = 800 * MILLISECOND;

/// The coordinator's copy of `plan.json`, which its threads change one at a time.
pub struct SharedPlan {
    layout: Layout,
    plan: Mutex<Plan>,
    /// Gets each change, and passes it on to several hosts.
    cluster_client: Option<Arc<ClusterClient>>,
}

impl SharedPlan {
    pub fn create(layout: Layout, plan: Plan, cluster_client: Option<Arc<ClusterClient>>) -> Result<Arc<SharedPlan>> {
        plan.write(&layout)?;
        cluster_client.iter().for_each(|cluster_client| cluster_client.set_plan(&plan));
        Ok(Arc::new(SharedPlan { layout, plan: Mutex::new(plan), cluster_client }))
    }

    pub fn get_copy(&self) -> Plan {
        self.plan.lock().unwrap_or_else(PoisonError::into_inner).clone()
    }

    pub fn adopt_membership(&self, membership: Membership) -> Result<()> {
        self.update(|plan| {
            plan.membership = membership;
            Ok(())
        })
    }

    /// Applies `change` and writes the file. An error leaves the plan unchanged.
    pub fn update<T>(&self, change: impl FnOnce(&mut Plan) -> Result<T>) -> Result<T> {
        let mut plan = self.plan.lock().unwrap_or_else(PoisonError::into_inner);
        let mut changed_plan = plan.clone();
        let result = change(&mut changed_plan)?;
        changed_plan.revision += 1;
        changed_plan.write(&self.layout)?;
        self.cluster_client.iter().for_each(|cluster_client| cluster_client.set_plan(&changed_plan));
        *plan = changed_plan;
        Ok(result)
    }
}

/// Accepts fault changes until the process ends. Each is recorded in the plan and applied to `faults`.
pub fn serve_fault_changes(
    plan: Arc<SharedPlan>,
    scenario: Scenario,
    config: Arc<Config>,
    faults: SharedFaultSchedule,
) -> Result<()> {
    serve_requests(&plan.layout.get_control_directory(), move |change: FaultChange| {
        let Plan { clock_table, fault_commands, .. } = plan.get_copy();
        // Returns the time up to which the clock may run before every host has `count` commands.
        let set_command_count = |count| match &plan.cluster_client {
            Some(cluster_client) => cluster_client.update_checker_limit(|limit| limit.fault_command_count = count),
            None => clock_table.as_ref().map_or(0, |table| table.set_added_command_count(count)),
        };
        let limit = set_command_count(fault_commands.len() + 1);
        let result = plan.update(|plan| {
            let now =
                plan.get_time().filter(|_| !plan.is_stop_requested).context("the cluster is starting or stopping")?;
            // Builders read the faults of a slot when they bid for it.
            let delivery_time = if plan.hosts.is_empty() { DELIVERY_TIME } else { REMOTE_DELIVERY_TIME };
            let time = ((now + delivery_time).max(limit) + config.timing.bid_cutoff).max(config.timing.slot_duration);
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
