//! One of several hosts: the host agent, with the services that connect it to the rest of the run.

use std::fs;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use parking_lot::Mutex;
use rayon::prelude::*;
use slotsim_types::Slot;

use super::Host;
use super::agent::AgentEvent;
use crate::layout::{Durability, Layout, get_host_root, write_json};
use crate::plan::Plan;
use crate::preflight::{self, Preflight};
use crate::remote::{Bundle, DataService, Follower};

const POLL_INTERVAL: Duration = Duration::from_millis(100);

/// Runs host `host_index` of the run that `bundle_path` describes, in a directory of its own below `parent_directory`.
///
/// After its nodes have stopped it serves their events and stores, until the check has ended or no coordinator has asked
/// for them for `linger_time`.
pub fn run_cluster_host(
    bundle_path: &Path,
    host_index: usize,
    parent_directory: &Path,
    linger_time: Duration,
) -> Result<()> {
    let bundle = Bundle::read_file(bundle_path)?;
    let host_count = bundle.plan.hosts.len();
    ensure!(host_index < host_count, "host index {host_index} is out of range: the run has {host_count} hosts");
    let root = get_host_root(parent_directory, host_index);
    fs::create_dir_all(&root).with_context(|| format!("cannot create {}", root.display()))?;
    let (layout, config) = (Layout::new(&root)?, bundle.genesis.config.clone());
    bundle.unpack_host(&layout, host_index)?;
    let host = Host::open(layout.clone(), host_index, bundle.genesis)?;

    let shared_plan = Arc::new(Mutex::new(Plan::read(&layout)?));
    let slot_duration = config.timing.slot_duration;
    let follower = Follower::connect(&bundle.cluster, &layout, host_index, slot_duration, shared_plan.clone())?;
    let plan = shared_plan.lock().clone();
    let nodes = plan.list_host_nodes(&config, host_index);
    let late_start_time = plan.get_time().filter(|&time| time >= 0);
    let first_slot = late_start_time.map_or(Slot::GENESIS, |time| config.get_slot_at(time));
    let preflight = Preflight::estimate(&host.scenario, &nodes, first_slot, &root)?;
    preflight.check_requirements(plan.is_overload_allowed).with_context(|| format!("on host {host_index}"))?;
    write_json(&root.join(preflight::FILE_NAME), &preflight, Durability::Unsynced)?;
    // This also truncates the event logs that a power loss has torn, before the service reads them.
    if let Some(time) = late_start_time.filter(|_| !plan.has_ended(&config, &host.scenario)) {
        nodes.par_iter().try_for_each(|&node| host.context.record_host_restart(node, time))?;
    }

    let report = Arc::new(Mutex::default());
    let service =
        DataService::start(&bundle.cluster, (&layout, &config), host_index, shared_plan.clone(), report.clone())?;
    let (event_sender, scenario) = (host.event_sender.clone(), host.scenario.clone());
    follower.start_following(move |figures| event_sender.send(AgentEvent::ClockMeasured(figures)).is_ok());
    let (_lock, events) = host.run_agent(plan, Some(report))?;

    // Nodes that stopped before the end of the run were stopped by a signal.
    let is_needed = |plan: &Plan| !plan.is_released && plan.has_ended(&config, &scenario);
    let stopped_at = std::time::Instant::now();
    while is_needed(&shared_plan.lock()) && service.get_last_request_time().max(stopped_at).elapsed() < linger_time {
        if let Ok(AgentEvent::StopRequested) = events.recv_timeout(POLL_INTERVAL) {
            break;
        }
    }
    Ok(())
}
