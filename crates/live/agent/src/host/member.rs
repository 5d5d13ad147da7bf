//! One of several hosts: the host agent, with the services that connect it to the rest of the run.

use std::net::SocketAddr;
use std::path::Path;
use std::sync::Arc;
use std::sync::mpsc::{Receiver, Sender};
use std::thread::{self, sleep};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use parking_lot::Mutex;
use slotsim_clock::ClockMode;
use slotsim_control::bundle::{Bundle, ClusterSettings};
use slotsim_control::layout::{Durability, write_json};
use slotsim_control::plan::{HostState, Plan};
use slotsim_control::setup::parse_scenario;
use slotsim_control::stopwatch::{ChangeTimer, Stopwatch};
use slotsim_control::stored_data::HostData;
use slotsim_control::volatile_views::restore_views;
use slotsim_node::wait_for_ports;
use slotsim_preflight::{DiskRequirement, Preflight};
use slotsim_types::Bitmap;

use super::Host;
use super::agent::AgentEvent;
use super::directory::HostDirectory;
use super::interruption::{record_log_ends, record_outages};
use super::rejoin::{check_rejoin, list_age_checked_nodes, list_intact_nodes};
use crate::data_service::DataService;
use crate::exclusion::{EXCLUSION_POLL_INTERVAL, poll_exclusion};
use crate::messages::HostReport;
use crate::observed_stores::{ObservedStores, request_observed_stores};
use crate::plan_client::{PlanClient, report_failure};

const POLL_INTERVAL: Duration = Duration::from_millis(100);
const REJOIN_RETRY_INTERVAL: Duration = Duration::from_millis(500);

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
    let bundle = Arc::new(Bundle::read_file(bundle_path)?);
    let host_count = bundle.plan.hosts.len();
    ensure!(host_index < host_count, "host index {host_index} is out of range: the run has {host_count} hosts");
    let directory = HostDirectory::new(&bundle, parent_directory, host_index);
    run_host(&bundle, host_index, &directory, linger_time)
        .inspect_err(|error| report_failure(&bundle.cluster, host_index, error))
        .with_context(|| format!("on host {host_index}"))
}

/// Returns whether the host's nodes have moved away, and if so tells the user.
fn report_exclusion(plan: &Plan, host_index: usize) -> bool {
    let is_lost = plan.membership.lost_hosts.contains_key(&host_index);
    if is_lost {
        eprintln!("host {host_index}: its nodes have moved to the other hosts, and the run continues without it");
    }
    is_lost
}

/// Waits for the interruption time of the plan's restart. Returns false if the plan or `events` request a stop first.
fn wait_for_interruption_time(plan: &Mutex<Plan>, events: &Receiver<AgentEvent>) -> Result<bool> {
    while plan.lock().is_validation_pending() {
        match events.recv_timeout(POLL_INTERVAL) {
            _ if plan.lock().is_stop_requested => return Ok(false),
            Ok(AgentEvent::StopRequested) => return Ok(false),
            Ok(AgentEvent::ClockMeasured(Err(error))) => return Err(error),
            _ => {}
        }
    }
    Ok(true)
}

/// Starts a thread that stops the agent once no coordinator has asked `service` for events during `linger_time`.
fn stop_when_abandoned(service: Arc<DataService>, linger_time: Duration, events: Sender<AgentEvent>) {
    thread::spawn(move || {
        let (mut stopwatch, mut timer) = (Stopwatch::start(), ChangeTimer::default());
        while timer.measure_age(service.get_last_request_time(), stopwatch.read_time()) <= linger_time {
            sleep(POLL_INTERVAL);
        }
        let _ = events.send(AgentEvent::StopRequested);
    });
}

/// Starts a thread that asks the other hosts in turn whether this one is excluded, while no coordinator asks it for events.
fn watch_for_exclusion(service: Arc<DataService>, cluster: ClusterSettings, host_index: usize, plan: Arc<Mutex<Plan>>) {
    thread::spawn(move || {
        for peer_index in (0..cluster.host_addresses.len()).filter(|&index| index != host_index).cycle() {
            sleep(EXCLUSION_POLL_INTERVAL);
            if service.get_last_request_time().elapsed() >= EXCLUSION_POLL_INTERVAL {
                poll_exclusion(&cluster, host_index, peer_index, &plan);
            }
        }
    });
}

/// Returns the addresses on which host `host_index` and its nodes listen.
fn list_host_ports(bundle: &Bundle, plan: &Plan, host_index: usize) -> Vec<SocketAddr> {
    let Bundle { cluster, genesis, .. } = bundle;
    let api_addresses = plan.membership.list_api_addresses(&genesis.addresses);
    let mut addresses = vec![cluster.host_addresses[host_index]];
    for node in plan.list_host_nodes(&genesis.config, host_index) {
        addresses.push(api_addresses[node.as_usize()]);
        addresses.extend((plan.clock == ClockMode::Wall).then_some(genesis.addresses[node.as_usize()].peer));
    }
    addresses
}

/// The client of the plan, the copy that it updates, the plan for which the directory was checked, and the result of [`check_rejoin`].
type Admission = (PlanClient, Arc<Mutex<Plan>>, Plan, Bitmap);

/// Waits until the host may run the plan from `directory`, and returns `None` if the run does not need it.
/// Each try reads the directory again, because its file system may be mounted meanwhile.
fn wait_for_admission(
    bundle: &Bundle,
    host_index: usize,
    directory: &HostDirectory,
    linger_time: Duration,
) -> Result<Option<Admission>> {
    let (cluster, slot_duration) = (&bundle.cluster, bundle.genesis.config.timing.slot_duration);
    let (mut stopwatch, mut was_refused) = (Stopwatch::start(), false);
    loop {
        let shared_plan = Arc::new(Mutex::new(directory.read_stored_plan()?.unwrap_or_else(|| bundle.plan.clone())));
        let plan_client = PlanClient::connect(cluster, host_index, slot_duration, shared_plan.clone(), linger_time)?;
        let plan = shared_plan.lock().clone();
        if plan.is_released {
            eprintln!("host {host_index}: the coordinator has already ended the run");
            return Ok(None);
        }
        if report_exclusion(&plan, host_index) {
            return Ok(None);
        }
        ensure!(
            plan.host_addresses.is_empty() || plan.host_addresses == cluster.host_addresses,
            "`slotsim resume` has changed the hosts' addresses; copy bundle.json from the run directory again"
        );
        directory.check_data(&plan)?;
        let refusal = match check_rejoin(bundle, directory, &plan, host_index, was_refused) {
            Ok(outdated_validators) => return Ok(Some((plan_client, shared_plan, plan, outdated_validators))),
            Err(refusal) => refusal,
        };
        ensure!(stopwatch.read_time() < linger_time, "{refusal:#}; the host has waited for --linger ({linger_time:?})");
        if !std::mem::replace(&mut was_refused, true) {
            eprintln!("host {host_index}: waiting, because {refusal:#}");
        }
        report_failure(cluster, host_index, &refusal);
        sleep(REJOIN_RETRY_INTERVAL);
    }
}

fn run_host(bundle: &Arc<Bundle>, host_index: usize, directory: &HostDirectory, linger_time: Duration) -> Result<()> {
    let (cluster, config) = (&bundle.cluster, &bundle.genesis.config);
    let Some((plan_client, shared_plan, mut plan, outdated_validators)) =
        wait_for_admission(bundle, host_index, directory, linger_time)?
    else {
        return Ok(());
    };

    let (scenario, nodes) =
        (parse_scenario(&bundle.genesis.get_effective_scenario())?, plan.list_host_nodes(config, host_index));
    let first_time = match plan.get_pending_restart() {
        Some(restart) => directory.read_stored_time()?.max(restart.watermark),
        None => plan.get_time().map_or_else(|| directory.read_stored_time(), |time| Ok(time.max(0)))?,
    };
    let preflight =
        Preflight::estimate(&scenario, &nodes, plan.clock, config.get_slot_at(first_time), &directory.root)?;
    preflight.check_requirements(plan.is_overload_allowed)?;

    let layout = directory.create_layout()?;
    let mut host = Host::open(layout.clone(), host_index, bundle.genesis.clone(), Some(bundle.clone()), &mut plan)?;
    // A killed process keeps its ports until its disk I/O has ended. Whatever binds a port that stays in use reports the error.
    wait_for_ports(list_host_ports(bundle, &plan, host_index));
    host.state.estimated_time_ratio = preflight.estimate_time_ratio();
    shared_plan.lock().clock_table.clone_from(&plan.clock_table);
    directory.remove_other_run(&layout)?;
    let stored_data =
        plan.has_started().then(|| HostData::read(&layout, config, &scenario, &plan, host_index)).transpose()?;
    let (earlier_process_ids, process_id) = (directory.read_process_ids(&layout), host.state.process_id);
    let write_start_files = |plan: &Plan| {
        directory.unpack_bundle(&layout, plan)?;
        directory.add_process_id(&layout, process_id)?;
        write_json(&layout.get_root().join(slotsim_preflight::FILE_NAME), &preflight, Durability::Unsynced)?;

        // This truncates the event logs that a power loss has torn, so the service reads them only afterwards.
        stored_data.iter().try_for_each(|data| record_log_ends(&layout, config, data))
    };
    let restart_data = stored_data.as_ref().filter(|_| plan.get_pending_restart().is_some());
    if restart_data.is_none() {
        write_start_files(&plan)?;
    }
    let nodes = stored_data.iter().flat_map(|data| &data.nodes);
    let observed_stores = match plan.clock == ClockMode::Wall && plan.genesis_monotonic_time.is_some() {
        true => request_observed_stores(cluster, host_index),
        false => ObservedStores::default(),
    };
    let checked_nodes = match &stored_data {
        Some(data) => {
            host.state.unrepaired_nodes.extend(observed_stores.list_outdated_nodes(data, &earlier_process_ids).iter());
            list_age_checked_nodes(&plan, host_index, &HostState::read(&layout, host_index)?, data, &observed_stores)
        }
        None => Bitmap::default(),
    };
    host.state.intact_nodes = list_intact_nodes(
        &host.state,
        nodes.clone().filter(|data| checked_nodes.contains(data.node) && !outdated_validators.contains(data.node)),
    );
    let report = Arc::new(Mutex::new(HostReport {
        layout: layout.clone(),
        state: host.state.clone(),
        stored_data: restart_data.cloned(),
        initially_outdated_nodes: nodes
            .clone()
            .filter(|data| data.has_unrecorded_loss() || outdated_validators.contains(data.node))
            .map(|data| data.node)
            .collect(),
        initial_log_ends: nodes.filter_map(|data| Some((data.node.0, data.store_log_end?))).collect(),
        earlier_process_ids,
        disk_requirement: DiskRequirement::new(&preflight.requirements, layout.get_root()),
        ..HostReport::default()
    }));
    let service = DataService::start(
        cluster,
        (&layout, config, &scenario),
        host_index,
        shared_plan.clone(),
        report.clone(),
        host.context
            .clock
            .as_ref()
            .and_then(|clock| Some(clock.mesh.as_ref()?.0.clone()))
            .or(host.context.heartbeat_mesh.clone()),
    )
    .context("if this machine was not in --hosts, pass the current machines as --hosts")?;
    if plan.clock_table.is_some() {
        stop_when_abandoned(service.clone(), linger_time, host.event_sender.clone());
        watch_for_exclusion(service.clone(), cluster.clone(), host_index, shared_plan.clone());
    }
    let event_sender = host.event_sender.clone();
    let start_storing_plan = plan_client
        .start_following(layout.clone(), move |figures| event_sender.send(AgentEvent::ClockMeasured(figures)).is_ok());
    if let Some(data) = restart_data {
        if !wait_for_interruption_time(&shared_plan, &host.events)? {
            return Ok(());
        }
        let plan = shared_plan.lock().clone();
        write_start_files(&plan)?;
        record_outages(&host.context, &plan, data)?;
        plan.restart
            .iter()
            .try_for_each(|restart| restore_views(&layout, config, &data.nodes, &restart.latest_proofs))?;
    }
    start_storing_plan();
    let plan = shared_plan.lock().clone();
    let (_lock, events) = host.run_agent(plan, Some(report))?;
    if report_exclusion(&shared_plan.lock(), host_index) {
        return Ok(());
    }

    // Nodes that stopped before the end of the run were stopped by a signal.
    let is_needed = |plan: &Plan| !plan.is_released && plan.has_ended(config, &scenario);
    let (mut stopwatch, mut timer) = (Stopwatch::start(), ChangeTimer::default());
    while is_needed(&shared_plan.lock())
        && timer.measure_age(service.get_last_request_time(), stopwatch.read_time()) < linger_time
    {
        if let Ok(AgentEvent::StopRequested) = events.recv_timeout(POLL_INTERVAL) {
            break;
        }
    }
    Ok(())
}
