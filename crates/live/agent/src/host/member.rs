//! One of several hosts: the host agent, with the service that connects it to the rest of the run.

use std::fmt;
use std::net::{SocketAddr, TcpListener};
use std::path::Path;
use std::process::Child;
use std::sync::Arc;
use std::sync::mpsc::Receiver;
use std::thread::{self, sleep};
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use nix::unistd::Uid;
use parking_lot::Mutex;
use slotsim_channel::generate_random_bytes;
use slotsim_clock::ClockMode;
use slotsim_control::bundle::Bundle;
use slotsim_control::layout::{Durability, get_host_root, iter_nodes, write_json};
use slotsim_control::machines::MachineTask;
use slotsim_control::plan::Plan;
use slotsim_control::process::{create_child_command, spawn_with_input};
use slotsim_control::stopwatch::{ChangeTimer, Stopwatch};
use slotsim_node::wait_for_ports;
use slotsim_preflight::{DiskRequirement, Preflight, wait_for_disk_space};
use slotsim_replication::read_position_report;

use super::UnstampedData;
use super::agent::AgentEvent;
use super::directory::{check_directory_owner, has_other_run, lock_directory, remove_other_run};
use super::exclusion::{Exclusion, watch_exclusion};
use super::flush_records::start_flush_records;
use super::join::{JoinAddress, join_run, send_join_requests};
use super::join_record::{read_join_records, write_join_record};
use super::migration::read_latest_proofs;
use super::position_reports::start_position_reports;
use super::process::HostProcess;
use super::working_directory::WorkingDirectory;
use crate::data_service::{DataService, bind_listener};
use crate::host_part::remove_checkpoints;
use crate::messages::HostReport;
use crate::requests::{list_admitted_hosts, report_failure, request_status};
use slotsim_types::ProtocolTime;

const POLL_INTERVAL: Duration = Duration::from_millis(20);
const WAITING_NOTICE_DELAY: Duration = Duration::from_secs(10);

/// The error of a launched host whose bundle has other addresses than the coordinator's plan.
#[derive(Debug)]
struct SupersededLaunch;

impl fmt::Display for SupersededLaunch {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str("`slotsim resume` has changed the hosts' addresses since the launch of this process")
    }
}

pub enum HostRole {
    /// The index of a host, or the position of this machine if a launcher has passed the bundle.
    Index(usize),
    /// See [`join_run`] for the `address`.
    Join { address: Option<String> },
}

/// Runs a host of the run that `bundle_path` describes, in a directory of its own below `parent_directory`.
///
/// After its nodes have stopped it serves their events and stores, until the check has ended or no coordinator has asked
/// for them for `linger_time`.
pub fn run_cluster_host(
    bundle_path: &Path,
    role: HostRole,
    parent_directory: &Path,
    linger_time: Duration,
) -> Result<()> {
    let mut bundle = Bundle::read_file(bundle_path)?;
    let (tasks, mut children) = (std::mem::take(&mut bundle.tasks), Vec::new());
    let (cluster, chain_id) = (&bundle.cluster, bundle.genesis.config.chain_id);
    let is_known =
        matches!(role, HostRole::Index(index) if !tasks.is_empty() || cluster.get_host_address(index).is_some());
    // A host of a generation knows the joined hosts, and after a restore those may differ from the records.
    if !is_known && list_admitted_hosts(cluster)?.is_empty() {
        read_join_records(parent_directory, cluster, chain_id)?;
    }
    let (host_index, listener) = match role {
        HostRole::Join { address } => {
            let is_wall_clock = bundle.plan.clock == ClockMode::Wall;
            ensure!(!is_wall_clock, "no host can join a run under --clock wall, where nodes do not move");
            let machine = address.as_deref().map(JoinAddress::resolve).transpose()?;
            join_run(
                cluster,
                (u64::from_le_bytes(generate_random_bytes()?), None),
                machine,
                Some(parent_directory),
                &Vec::from_iter(bundle.plan.membership.lost_hosts.keys().copied()),
                linger_time,
            )?
        }
        HostRole::Index(index) if tasks.is_empty() => (index, None),
        HostRole::Index(position) => match tasks.get(position) {
            None => bail!("host index {position} is out of range: the run has {} hosts", tasks.len()),
            Some(&MachineTask::Join { id, ref name, ip, origin }) => {
                let machine = JoinAddress { name: name.clone(), ip, port: None };
                join_run(cluster, (id, Some(origin)), Some(machine), None, &[], linger_time)?
            }
            Some(MachineTask::Run(hosts)) => {
                let Some((&first, others)) = hosts.split_first() else { return Ok(()) };
                // With a task at the position of its index, a child counts as launched too.
                let max_index = others.iter().copied().max().unwrap_or_default();
                bundle.tasks = (0..=max_index).map(|index| MachineTask::Run(vec![index])).collect();
                children = others.iter().map(|&it| spawn_host(&bundle, it, parent_directory)).collect::<Result<_>>()?;
                bundle.tasks.clear();
                (first, None)
            }
        },
    };
    if bundle.cluster.get_host_address(host_index).is_none() && bundle.plan.clock != ClockMode::Wall {
        // The bundle may predate the host's join.
        send_join_requests(&bundle.cluster, None, None)?;
    }
    let (host_count, bundle) = (bundle.cluster.list_host_addresses().len(), Arc::new(bundle));
    ensure!(host_index < host_count, "host index {host_index} is out of range: the run has {host_count} hosts");
    if listener.is_some() {
        eprintln!("host {host_index}: it has joined the run");
    }
    let mut has_listened = false;
    open_host_directory(parent_directory, host_index)
        .and_then(|directory| {
            run_host(&bundle, (host_index, listener, !tasks.is_empty()), &directory, linger_time, &mut has_listened)
                .map_err(|error| directory.layout.expand_error(error))
        })
        .inspect_err(|error| {
            if !has_listened && request_status(&mut bundle.cluster.create_client(host_index)).is_ok() {
                // Another process is this host, as after the launch by a killed `resume`. The children may be the other hosts.
                children.iter_mut().for_each(|child| _ = child.wait());
            } else if !error.is::<Exclusion>() && !error.is::<SupersededLaunch>() {
                // After these errors, the index may belong to another process.
                report_failure(&bundle.cluster, host_index, error);
            }
        })
        .with_context(|| format!("on host {host_index}"))?;
    children.iter_mut().try_for_each(|child| child.wait().map(drop))?;
    Ok(())
}

/// The directory need not exist yet.
fn open_host_directory(parent_directory: &Path, host_index: usize) -> Result<Arc<WorkingDirectory>> {
    let root = get_host_root(parent_directory, host_index);
    check_directory_owner(&root, Uid::effective())?;
    WorkingDirectory::enter_host_directory(&root).map(Arc::new)
}

/// Starts a further host on this machine.
fn spawn_host(bundle: &Bundle, host_index: usize, parent_directory: &Path) -> Result<Child> {
    let mut command = create_child_command("host");
    command.args(["-", "--index", &host_index.to_string(), "--directory"]).arg(parent_directory);
    spawn_with_input(&mut command, bundle.serialize_input()?).with_context(|| format!("cannot start host {host_index}"))
}

/// Returns the plan once a coordinator has sent one, or has released the host. Fails with the first of `exclusions`.
fn wait_for_coordinator(
    plan: &Mutex<Plan>,
    exclusions: &Receiver<Exclusion>,
    address: SocketAddr,
    host_index: usize,
    timeout: Duration,
) -> Result<Plan> {
    let (mut stopwatch, mut has_printed_notice) = (Stopwatch::start(), false);
    let remedy = "if `slotsim resume` has changed the addresses, copy bundle.json from the run directory again";
    let is_waiting = |plan: &Plan| plan.coordinator_id == 0 && !plan.is_released;
    while is_waiting(&plan.lock()) {
        if let Ok(exclusion) = exclusions.try_recv() {
            return Err(exclusion.into());
        }
        let duration = stopwatch.read_time();
        ensure!(duration < timeout, "no coordinator has connected within --linger ({timeout:?}); {remedy}");
        if duration > WAITING_NOTICE_DELAY && !std::mem::replace(&mut has_printed_notice, true) {
            eprintln!("host {host_index}: waiting at {address} for the coordinator; {remedy}");
        }
        sleep(POLL_INTERVAL);
    }
    Ok(plan.lock().clone())
}

/// Returns a function that tells whether no coordinator has asked `service` for events during `linger_time`.
fn create_linger_timer(service: Arc<DataService>, linger_time: Duration) -> impl FnMut() -> bool {
    let (mut stopwatch, mut timer) = (Stopwatch::start(), ChangeTimer::default());
    move || timer.measure_age(service.get_last_request_time(), stopwatch.read_time()) > linger_time
}

/// Returns the addresses on which the nodes of host `host_index` listen.
fn list_node_ports(bundle: &Bundle, plan: &Plan, host_index: usize) -> Vec<SocketAddr> {
    let (genesis, mut addresses) = (&bundle.genesis, Vec::new());
    let api_addresses = plan.list_api_addresses(genesis);
    for node in plan.list_host_nodes(&genesis.config, host_index) {
        addresses.push(api_addresses[node.as_usize()]);
        addresses.extend((plan.clock == ClockMode::Wall).then_some(genesis.addresses[node.as_usize()].peer));
    }
    addresses
}

fn run_host(
    bundle: &Arc<Bundle>,
    (host_index, listener, is_launched): (usize, Option<TcpListener>, bool),
    directory: &Arc<WorkingDirectory>,
    linger_time: Duration,
    has_listened: &mut bool,
) -> Result<()> {
    let Bundle { cluster, genesis, .. } = &**bundle;
    let (config, address) = (&genesis.config, cluster.list_host_addresses()[host_index]);
    // It serves the steps before the supervisor starts, which apply to whichever directory has the path.
    let layout = directory.layout.to_absolute_layout();
    // A killed process keeps its ports until its disk I/O has ended. Whatever binds a port that stays in use reports the error.
    if layout.get_host_directory(host_index).exists() {
        lock_directory(&layout, host_index)?;
    }
    wait_for_ports(listener.is_none().then_some(address));
    let initial_plan = Plan { coordinator_id: 0, is_released: false, ..bundle.plan.clone() };
    let mut host =
        HostProcess::new(directory.layout.clone(), host_index, genesis.clone(), Some(bundle.clone()), initial_plan)?;
    host.working_directory = Some(directory.clone());
    let report = Arc::new(Mutex::new(HostReport::default()));
    let run = (&directory.layout, config, &host.scenario);
    let listener = listener.map_or_else(|| bind_listener(address), Ok);
    let service = DataService::start(
        (cluster, listener.context("if this machine was not in --hosts, pass the current machines as --hosts")?),
        run,
        (host_index, host.state.process_id, is_launched),
        host.plan.clone(),
        report.clone(),
        host.get_mesh(),
        host.parts.clone(),
    )?;
    *has_listened = true;
    host.start_wall_lease(service.clone());

    if host_index >= cluster.host_addresses.len() && !has_other_run(&layout, genesis, host_index)? {
        let report = read_position_report(&layout.get_host_directory(host_index), config.get_node_count(), host_index)?;
        report.into_iter().for_each(|report| start_position_reports(cluster, host_index, &host.plan, report));
    }
    let exclusions = watch_exclusion(cluster, host_index, &host.plan);
    let plan = wait_for_coordinator(&host.plan, &exclusions, address, host_index, linger_time)?;
    if plan.is_released {
        eprintln!("host {host_index}: the coordinator has already ended the run");
        return Ok(());
    }
    cluster.learn_hosts(&plan.joined_hosts);
    let are_addresses_current = plan.host_addresses.is_empty() || plan.host_addresses == cluster.host_addresses;
    ensure!(are_addresses_current || !is_launched, SupersededLaunch);
    ensure!(
        are_addresses_current
            && plan.joined_hosts.iter().zip(cluster.list_joined_hosts()).all(|(it, known)| it.address == known.address),
        "`slotsim resume` has changed the hosts' addresses; copy bundle.json from the run directory again"
    );
    directory.ensure_unused()?;
    if has_other_run(&layout, genesis, host_index)? {
        remove_other_run(&layout, host_index)?;
    }
    let first_slot =
        config.get_slot_at(host.state.time.max(plan.checked_time).max(plan.get_time().unwrap_or(ProtocolTime::ZERO)));
    let nodes = match plan.is_spare(host_index) {
        true => iter_nodes(config).step_by(plan.iter_remaining_hosts().count() + 1).collect(),
        false => plan.list_host_nodes(config, host_index),
    };
    let other_host_count = plan.iter_remaining_hosts().filter(|&index| index != host_index).count();
    let estimate_usage = || {
        Preflight::estimate_in_cluster(
            &host.scenario,
            &nodes,
            other_host_count,
            plan.clock,
            plan.checkpoint_interval,
            first_slot,
            layout.get_root(),
        )
    };
    if plan.generation.number > 0 {
        wait_for_disk_space(&format!("host {host_index}"), || Ok(estimate_usage()?.requirements));
    }
    let preflight = estimate_usage()?;
    preflight.check_requirements(plan.is_overload_allowed)?;
    // The coordinator finds the hosts that share a file system by their directories, and a new run has no data to refuse.
    if plan.generation.number == 0 && plan.checked_time == ProtocolTime::ZERO {
        lock_directory(&layout, host_index)?;
    }
    // Another user may have created the directory while the host waited.
    check_directory_owner(layout.get_root(), Uid::effective())?;
    write_join_record(layout.get_root(), cluster, config.chain_id, host_index)?;
    wait_for_ports(list_node_ports(bundle, &plan, host_index));
    host.state.estimated_time_ratio = preflight.estimate_time_ratio();
    let unstamped_data = UnstampedData::read(&layout, config, &plan, host_index)?;
    directory.track_path()?;
    let supervisor = host.start_supervisor()?;
    service.set_supervisor(supervisor.clone());
    if plan.clock == ClockMode::Wall {
        host.flush_record_table = start_flush_records(host.stores.clone(), cluster, host_index)?;
        let stores = host.stores.clone();
        service.set_version_reader(move || stores.read_versions());
    }
    *report.lock() = HostReport {
        layout: layout.clone(),
        state: host.state.clone(),
        latest_proofs: read_latest_proofs(&layout, config),
        unstamped_data,
        disk_requirement: DiskRequirement::new(&preflight.requirements, layout.get_root()),
        ..HostReport::default()
    };

    let (shared_plan, host_layout) = (host.plan.clone(), &directory.layout);
    let preflight_path = host_layout.get_root().join(slotsim_preflight::FILE_NAME);
    let (admission_report, events) = (report.clone(), host.event_sender.clone());
    let mut is_abandoned = create_linger_timer(service.clone(), linger_time);
    thread::spawn(move || {
        let mut unwritten_preflight = Some(preflight);
        // The nodes of an admitted host on the wall clock need no coordinator.
        while !is_abandoned() || (plan.clock == ClockMode::Wall && unwritten_preflight.is_none()) {
            sleep(POLL_INTERVAL);
            if let Some(preflight) = unwritten_preflight.take_if(|_| admission_report.lock().state.generation.is_some())
                && let Err(error) = write_json(&preflight_path, &preflight, Durability::Unsynced)
            {
                _ = events.send(AgentEvent::Failed(error));
            }
        }
        _ = events.send(AgentEvent::StopRequested);
    });
    let (tracked_directory, events) = (directory.clone(), host.event_sender.clone());
    thread::spawn(move || {
        loop {
            sleep(POLL_INTERVAL);
            if let Err(error) = tracked_directory.track_path() {
                _ = events.send(AgentEvent::Failed(error));
                break;
            }
        }
    });
    let mut is_abandoned = create_linger_timer(service.clone(), linger_time);
    host.run_agent(supervisor, Some(report), |plan| !plan.is_released && !is_abandoned())?;
    let plan = shared_plan.lock().clone();
    if plan.is_complete && plan.is_admitted() {
        host_layout.record_completion(config, host_index)?;
        remove_checkpoints(host_layout, config, host_index, &plan.list_host_nodes(config, host_index));
        service.standbys.wait_for_confirmations();
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn release_ends_the_wait_for_a_coordinator() {
        let plan = Mutex::new(Plan::default());
        let (_sender, exclusions) = std::sync::mpsc::channel();
        let wait_for_plan = || wait_for_coordinator(&plan, &exclusions, ([127, 0, 0, 1], 1).into(), 0, Duration::ZERO);
        assert!(wait_for_plan().is_err());
        plan.lock().release_hosts();
        assert!(wait_for_plan().unwrap().is_released);
    }
}
