//! `slotsim fault`: changes the fault schedule of a running cluster.

use std::path::Path;
use std::sync::Arc;
use std::thread::sleep;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use slotsim_channel::MAX_REQUEST_BYTES;
use slotsim_control::layout::Layout;
use slotsim_control::plan::Plan;
use slotsim_input_log::LoggedInput;
use slotsim_scenario::{FaultChange, FaultCommand, FaultSchedule, SharedFaultSchedule};
use slotsim_types::{Bitmap, Config, MILLISECOND, Nanos, ProtocolTime, Slot};

use crate::fault_model::{check_faulty_count, list_scheduled_faulty_validators};
use crate::fault_socket::{RequestServer, send_request, serve_requests};
use crate::remote::ClusterClient;
use crate::shared_plan::SharedPlan;

/// The JSON of all commands of a run on several hosts, each of which gets the whole plan in one request.
const MAX_REMOTE_COMMAND_BYTES: usize = MAX_REQUEST_BYTES / 8;
const POLL_INTERVAL: Duration = Duration::from_millis(1);

/// Time for a command to reach every node on the wall clock.
const DELIVERY_TIME: Nanos = 200 * MILLISECOND;
const REMOTE_DELIVERY_TIME: Nanos = 800 * MILLISECOND;

/// Fails if `changed` damages further disks, and would exceed the fault model because of validators that a failover has
/// moved and that are unrepaired. The user has not asked for the loss of those. Every other unrepaired validator counts too.
fn check_moved_validators(
    cluster_client: &ClusterClient,
    (plan, config): (&Plan, &Config),
    [current, changed]: [&Arc<FaultSchedule>; 2],
) -> Result<()> {
    let (mut unrepaired, mut report_time) = (Bitmap::default(), ProtocolTime::MAX);
    for index in plan.iter_remaining_hosts() {
        let state = &cluster_client.get_contact(index).report.state;
        unrepaired.union_with(&state.unrepaired_nodes.iter().copied().collect());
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

/// Accepts fault changes until the result is dropped. A generation must have started.
///
/// `commit_input` takes the earliest time of an input, and returns its time in the log. From there it reaches `shared_plan`
/// and `faults`.
pub fn serve_fault_changes(
    (shared_plan, faults): (Arc<SharedPlan>, SharedFaultSchedule),
    config: Arc<Config>,
    cluster_client: Option<Arc<ClusterClient>>,
    commit_input: impl Fn(ProtocolTime, LoggedInput) -> Result<ProtocolTime> + Send + 'static,
) -> Result<RequestServer> {
    serve_requests(&shared_plan.layout.get_control_directory(), move |change: FaultChange| {
        let (plan, schedule) = (shared_plan.get_copy(), faults.load().clone());
        let now = plan.get_time().filter(|_| !plan.is_stop_requested).context("the cluster is starting or stopping")?;
        let delivery_time = if plan.hosts.is_empty() { DELIVERY_TIME } else { REMOTE_DELIVERY_TIME };
        let delay = schedule.get_command_lookahead(&change);
        let min_time = (now + delivery_time).max(config.get_slot_start(Slot(1)) - delay);
        // While the clock waits, earlier commands have times after the bound, and the log gives this one no earlier time.
        let get_entry_time = |FaultCommand { time, change }: &FaultCommand| {
            *time - schedule.get_command_lookahead(change) - schedule.get_clock_lead(change, min_time)
        };
        let is_same_kind = |command: &&FaultCommand| matches!((&command.change, &change), (FaultChange::Add(settings), FaultChange::End(kind)) if settings.kind == *kind);
        let min_time = plan.fault_commands.iter().filter(is_same_kind).map(get_entry_time).fold(min_time, Ord::max);
        let clock_lead = schedule.get_clock_lead(&change, min_time);
        let mut command = FaultCommand { time: min_time + delay + clock_lead, change: change.clone() };
        let changed_schedule = Arc::new(schedule.apply_new_command(&command).map_err(|error| match clock_lead {
            0 => anyhow!(error),
            _ => {
                anyhow!("a `clock-offset` delays the command by {} ms; at that time: {error}", clock_lead / MILLISECOND)
            }
        })?);
        if let Some(cluster_client) = &cluster_client {
            let byte_count = serde_json::to_vec(&(&plan.fault_commands, &command))?.len();
            ensure!(
                byte_count <= MAX_REMOTE_COMMAND_BYTES,
                "the fault commands would take {byte_count} bytes, and the limit on several hosts is {MAX_REMOTE_COMMAND_BYTES}"
            );
            check_moved_validators(cluster_client, (&plan, &config), [&schedule, &changed_schedule])?;
        }
        let entry_time = commit_input(min_time, LoggedInput::Fault { change, delay })?;
        command.time = entry_time + delay + schedule.get_clock_lead(&command.change, entry_time);
        // The log may have chosen a later time, at which the command has no effect.
        schedule.apply_command(&command)?;
        while Arc::ptr_eq(&schedule, &faults.load()) && !shared_plan.get_copy().is_stop_requested {
            sleep(POLL_INTERVAL);
        }
        // A committed command is part of the run even if it is too late, and changes the draws of later ones.
        Ok(match schedule.apply_new_command(&command) {
            Ok(_) => format!("accepted; the schedule changes during slot {}", config.get_slot_at(command.time)),
            Err(error) => format!("accepted into the input log, but it affects no slot: {error}"),
        })
    })
}

/// Sends `change` to the run in `directory`, and returns the confirmation. After an error it never takes effect.
///
/// Returns `None` if the coordinator has ended before it answered. `plan.json` may list such a command although some hosts
/// lack it, so that a restore of the others would lose it.
pub fn send_fault_change(directory: &Path, change: &FaultChange) -> Result<Option<String>> {
    ensure!(directory.is_dir(), "no live cluster is listening in {}", directory.display());
    send_request(&Layout::new(directory)?.get_control_directory(), change)
}

#[cfg(test)]
mod tests;
