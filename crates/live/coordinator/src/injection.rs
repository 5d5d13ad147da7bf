//! `slotsim fault`: changes the fault schedule of a running cluster.

use std::fs::File;
use std::os::fd::AsRawFd;
use std::path::Path;
use std::sync::{Arc, Mutex, PoisonError};
use std::thread::sleep;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use slotsim_channel::MAX_REQUEST_BYTES;
use slotsim_clock::ClockMode;
use slotsim_control::bundle::{Bundle, ClusterSettings};
use slotsim_control::failover::{check_faulty_count, list_scheduled_faulty_validators, list_unrepaired_nodes};
use slotsim_control::layout::{Layout, read_json};
use slotsim_control::membership::Membership;
use slotsim_control::plan::Plan;
use slotsim_scenario::{FaultChange, FaultCommand, FaultSchedule, SharedFaultSchedule};
use slotsim_types::{Bitmap, Config, MILLISECOND, Nanos};

use crate::fault_socket::{RequestServer, Response, send_request, serve_requests};
use crate::remote::{ClusterClient, check_ownership, deliver_plan};

/// The JSON of all commands of a run on several hosts, each of which gets the whole plan in one request.
const MAX_REMOTE_COMMAND_BYTES: usize = MAX_REQUEST_BYTES / 8;
const RETRY_INTERVAL: Duration = Duration::from_secs(1);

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

    /// Applies `change` and writes the file. An error leaves the plan unchanged, unless the file has the change.
    pub fn update<T>(&self, change: impl FnOnce(&mut Plan) -> Result<T>) -> Result<T> {
        let mut plan = self.plan.lock().unwrap_or_else(PoisonError::into_inner);
        let mut changed_plan = plan.clone();
        let result = change(&mut changed_plan)?;
        changed_plan.revision += 1;
        let write_result = changed_plan.write(&self.layout);
        // The agent and `resume` read a file whose directory could not be synced.
        if write_result.is_ok() || Plan::read(&self.layout).is_ok_and(|stored| stored.revision == changed_plan.revision)
        {
            self.cluster_client.iter().for_each(|cluster_client| cluster_client.set_plan(&changed_plan));
            *plan = changed_plan;
        }
        write_result.map(|()| result)
    }
}

/// Returns the time that the run's clock has reached; `None` while that is unknown, or the run stops. If the hosts ran before
/// this coordinator, in `inherited_epoch`, only the start of a later epoch tells their time.
fn find_current_time(plan: &Plan, config: &Config, inherited_epoch: Option<u64>) -> Option<Nanos> {
    let Membership { epoch, start, .. } = plan.membership;
    let is_known = inherited_epoch.is_none_or(|inherited_epoch| epoch > inherited_epoch && start.is_some());
    let time = plan.get_time().filter(|_| is_known && !plan.is_stop_requested)?;
    // The table reads 0 until a host has begun an epoch.
    let attempt_start = plan.interrupted_at.map(|_| config.get_slot_start(plan.get_start_slot(config)));
    Some(time).max(attempt_start).max(start.map(|start| start.time))
}

/// Fails if `changed` damages further disks, and would exceed the fault model because of validators that a failover has
/// moved and that are unrepaired. The user has not asked for the loss of those. Every other unrepaired validator counts too.
fn check_moved_validators(
    cluster_client: &ClusterClient,
    (plan, config): (&Plan, &Config),
    [current, changed]: [&Arc<FaultSchedule>; 2],
) -> Result<()> {
    let (mut unrepaired, mut report_time) = (Bitmap::default(), Nanos::MAX);
    for index in plan.iter_remaining_hosts() {
        let state = &cluster_client.get_contact(index).report.state;
        unrepaired.union_with(&list_unrepaired_nodes(config, plan, index, state));
        report_time = report_time.min(state.time);
    }
    let moved = plan.membership.moves.iter().map(|it| it.node).filter(|&node| unrepaired.contains(node));
    let moved = moved.chain(plan.membership.iter_moving_nodes(report_time));
    let moved: Bitmap = moved.filter(|&node| config.is_validator(node)).collect();
    if moved.is_empty() {
        return Ok(());
    }
    let [current, mut faulty] = [current, changed].map(|it| list_scheduled_faulty_validators(config, it, report_time));
    if faulty.subtract(&current).is_empty() {
        return Ok(());
    }
    faulty.union_with(&moved);
    faulty.union_with(&unrepaired.iter().filter(|&node| config.is_validator(node)).collect());
    check_faulty_count(config, &faulty)
        .with_context(|| format!("wait until the {} validators that a failover has moved are ready", moved.len()))
}

/// Gives the hosts of a run on the wall clock the commands in `plan`. Returns `confirmation`, with the hosts that lack them.
fn deliver_commands(cluster: &ClusterSettings, plan: &Plan, confirmation: &str) -> String {
    match deliver_plan(cluster, plan).as_slice() {
        [] => confirmation.into(),
        indices => {
            format!("{confirmation}; hosts {indices:?} do not answer, and apply the command only from their return on")
        }
    }
}

/// Accepts fault changes until the result is dropped. Each is recorded in the plan and applied to `faults`.
pub fn serve_fault_changes(
    plan: Arc<SharedPlan>,
    config: Arc<Config>,
    faults: SharedFaultSchedule,
) -> Result<RequestServer> {
    let (offered_plan, Plan { clock_table, genesis_monotonic_time, membership, .. }) = (plan.clone(), plan.get_copy());
    let inherited_epoch = clock_table.and(genesis_monotonic_time).map(|_| membership.epoch);
    let get_command_index = move || offered_plan.get_copy().fault_commands.len();
    serve_requests(&plan.layout.get_control_directory(), get_command_index, move |change: FaultChange| {
        let Plan { clock, clock_table, fault_commands, .. } = plan.get_copy();
        let wall_cluster =
            plan.cluster_client.as_ref().filter(|_| clock == ClockMode::Wall).map(|client| &client.cluster);
        wall_cluster.into_iter().try_for_each(|cluster| check_ownership(cluster, &plan.get_copy()))?;
        // Returns the time up to which the clock may run before every host has `count` commands.
        let set_command_count = |count| match &plan.cluster_client {
            Some(cluster_client) => cluster_client.update_checker_limit(|limit| limit.fault_command_count = count),
            None => clock_table.as_ref().map_or(0, |table| table.set_added_command_count(count)),
        };
        let limit = set_command_count(fault_commands.len() + 1);
        let mut result = plan.update(|changed_plan| {
            let now = find_current_time(changed_plan, &config, inherited_epoch).context("the cluster is starting or stopping")?;
            // Builders read the faults of a slot when they bid for it.
            let delivery_time = if changed_plan.hosts.is_empty() { DELIVERY_TIME } else { REMOTE_DELIVERY_TIME };
            let time = ((now + delivery_time).max(limit) + config.timing.bid_cutoff).max(config.timing.slot_duration);
            let command = FaultCommand { time, change };
            let schedule = Arc::new(faults.load().apply_new_command(&command)?);
            changed_plan.fault_commands.push(command);
            let Some(cluster_client) = &plan.cluster_client else { return Ok(()) };
            let byte_count = serde_json::to_vec(&changed_plan.fault_commands)?.len();
            ensure!(
                byte_count <= MAX_REMOTE_COMMAND_BYTES,
                "the fault commands would take {byte_count} bytes, and the limit on several hosts is {MAX_REMOTE_COMMAND_BYTES}"
            );
            check_moved_validators(cluster_client, (changed_plan, &config), [&faults.load(), &schedule])
        });
        let Some(command) = plan.get_copy().fault_commands.get(fault_commands.len()).cloned() else {
            set_command_count(fault_commands.len());
            return Err(result.expect_err("an update that succeeds adds the command"));
        };
        faults.apply_command(&command).expect("the schedule has accepted this command");
        // The hosts may already have the command, so a failed sync cannot withdraw it.
        while result.is_err() && !plan.get_copy().is_stop_requested {
            sleep(RETRY_INTERVAL);
            result = plan.update(|_| Ok(()));
        }
        let confirmation = format!("accepted; the schedule changes during slot {}", config.get_slot_at(command.time));
        Ok(match wall_cluster {
            Some(cluster) => deliver_commands(cluster, &plan.get_copy(), &confirmation),
            None => confirmation,
        })
    })
}

/// Sends `change` to the run in `directory`, and returns the confirmation. After an error it never takes effect.
pub fn send_fault_change(directory: &Path, change: &FaultChange) -> Result<String> {
    let (layout, handle) = (Layout::new(directory)?, File::open(directory));
    let handle = handle.with_context(|| format!("no live cluster is listening in {}", directory.display()))?;
    let command_index = match send_request(&layout.get_control_directory(), change)? {
        Response::Applied(confirmation) => return Ok(confirmation),
        Response::Lost { offer } => offer,
    };
    let read_outcome = || -> Result<Option<String>> {
        // The directory may have been renamed meanwhile.
        let layout = Layout::new(Path::new(&format!("/proc/self/fd/{}", handle.as_raw_fd())))?;
        handle.sync_all()?;
        let plan = read_json::<Plan>(&layout.get_plan_path())?.unwrap_or_default();
        if plan.fault_commands.get(command_index).is_none_or(|command| command.change != *change) {
            Ok(None)
        } else if plan.clock == ClockMode::Wall && !plan.hosts.is_empty() {
            let cluster = Bundle::read_file(&layout.get_bundle_path())?.cluster;
            Ok(Some(deliver_commands(
                &cluster,
                &plan,
                "accepted; the coordinator has ended, and the hosts change the schedule without it",
            )))
        } else {
            Ok(Some("accepted; the coordinator has ended, and the schedule changes after `slotsim resume`".into()))
        }
    };
    loop {
        match read_outcome() {
            Ok(confirmation) => {
                return confirmation.context(
                    "the coordinator has closed the connection without taking the command, which has no effect",
                );
            }
            Err(error) => eprintln!("waiting to learn whether the command was recorded: {error:#}"),
        }
        sleep(RETRY_INTERVAL);
    }
}

#[cfg(test)]
mod tests;
