//! Starts several hosts through a launcher, and copies their reports into the run directory.

use std::fs;
use std::sync::Arc;
use std::sync::mpsc::Receiver;
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail};
use parking_lot::Mutex;
use slotsim_agent::host::write_endpoints;
use slotsim_agent::messages::HostReport;
use slotsim_clock::ClockMode;
use slotsim_control::host_state::{HostPhase, HostState};
use slotsim_control::layout::{Durability, Layout, create_directory, iter_nodes, write_checked_json};
use slotsim_control::plan::Plan;
use slotsim_control::resources;
use slotsim_node::Genesis;
use slotsim_types::{NodeId, ProtocolTime};

use super::cluster_client::ClusterClient;
use super::launched_hosts::{Launch, LaunchedHosts};
use super::plan_sender::send_plans;
use super::totals::merge_totals;
use crate::hosts::Hosts;

const FILE_UPDATE_INTERVAL: Duration = Duration::from_millis(500);
/// How long a host may be silent before the user is told, after its first answer and before it.
const SILENCE_WARNING_DELAY: Duration = Duration::from_secs(3);
const STARTUP_WARNING_DELAY: Duration = Duration::from_secs(30);
/// Time for every host to fetch the plan that releases it.
const RELEASE_TIME: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, Default, PartialEq)]
enum Reachability {
    #[default]
    Answering,
    Silent,
    Lost,
}

#[derive(Clone, Default)]
struct KnownHost {
    report: HostReport,
    reachability: Reachability,
    /// What the user was last told.
    announced: Reachability,
    /// The slot of the last sample in the host's `resources.csv`.
    sampled_slot: Option<u64>,
    /// The cause for which it could not start, if the user has been told that the run continues without it.
    tolerated_failure: Option<String>,
}

pub struct ClusterHosts {
    layout: Layout,
    genesis: Arc<Genesis>,
    cluster_client: Arc<ClusterClient>,
    launcher: Option<Arc<Mutex<LaunchedHosts>>>,
    launcher_messages: Option<Receiver<String>>,
    hosts: Vec<KnownHost>,
    /// The time in each host's `state.json` in the run directory.
    stored_times: Vec<ProtocolTime>,
    published_pids: Vec<(NodeId, Option<i32>)>,
    files_updated_at: Instant,
}

impl ClusterHosts {
    /// `states` holds the hosts' last reports in the run directory.
    pub fn launch(
        layout: &Layout,
        genesis: Arc<Genesis>,
        cluster_client: Arc<ClusterClient>,
        launch: Option<Launch>,
        states: &[HostState],
    ) -> Result<ClusterHosts> {
        for directory in (0..states.len()).map(|index| layout.get_host_directory(index)) {
            fs::create_dir_all(&directory).with_context(|| format!("cannot create {}", directory.display()))?;
        }
        let slot_duration = genesis.config.timing.slot_duration;
        cluster_client.spawn_for_each_host(move |client, index| send_plans(client, index, slot_duration));
        let launcher = launch.map(|launch| LaunchedHosts::start(launch, layout, &cluster_client)).transpose()?;
        let launcher = launcher.map(|hosts| Arc::new(Mutex::new(hosts)));
        Ok(ClusterHosts {
            launcher_messages: launcher.as_ref().map(|it| LaunchedHosts::start_supervision(it, cluster_client.clone())),
            launcher,
            stored_times: states.iter().map(|state| state.time).collect(),
            layout: layout.clone(),
            hosts: vec![KnownHost::default(); states.len()],
            published_pids: Vec::new(),
            files_updated_at: Instant::now(),
            genesis,
            cluster_client,
        })
    }

    /// Copies the latest report of a host, and merges it into `state`.
    fn update_host(&mut self, index: usize, state: &mut HostState) -> Result<()> {
        let (is_lost, contact) = (self.cluster_client.is_lost(index), self.cluster_client.get_contact(index).clone());
        let has_started = contact.report.state.phase != HostPhase::Starting;
        let failure = contact
            .failure
            .filter(|(failed_at, cause)| *failed_at > contact.answered_at + select_warning_delay(has_started, cause));
        let host = &mut self.hosts[index];
        host.reachability = match failure {
            _ if is_lost => Reachability::Lost,
            Some(_) => Reachability::Silent,
            None => Reachability::Answering,
        };
        if self.cluster_client.is_excluded(index) || self.cluster_client.get_plan().is_spare(index) {
            host.announced = Reachability::Lost;
        }
        let (previous, exit_count) =
            (std::mem::replace(&mut host.report, contact.report), state.unexpected_exits.len());
        // A host that has not answered this coordinator keeps the totals of its stored report.
        if host.report.state.process_id != 0 {
            let clock = contact.clock.map(|clock| clock.figures);
            *state = HostState { clock, ..merge_totals(state, &previous.state, &host.report.state) };
        }
        if state.unexpected_exits.len() > exit_count { self.store_state(index, state) } else { Ok(()) }
    }

    fn store_state(&mut self, index: usize, state: &HostState) -> Result<()> {
        if !self.cluster_client.get_plan().is_admitted() {
            return Ok(());
        }
        self.stored_times[index] = self.stored_times[index].max(state.time);
        // Exits decide the exit status, and this copy may be their only one.
        let durability = if state.unexpected_exits.is_empty() { Durability::Unsynced } else { Durability::Synced };
        let state = HostState { time: self.stored_times[index], ..state.clone() };
        let plan = &self.cluster_client.plan;
        plan.write_pinned(|layout| write_checked_json(&layout.get_host_state_path(index), &state, durability))
    }

    /// Returns one warning for all hosts that have come to `reachability` since their last warning.
    fn take_warning(&mut self, reachability: Reachability) -> Option<String> {
        let has_changed = |host: &KnownHost| host.reachability == reachability && host.announced != reachability;
        let indices: Vec<usize> = (0..self.hosts.len()).filter(|&index| has_changed(&self.hosts[index])).collect();
        indices.iter().for_each(|&index| self.hosts[index].announced = reachability);
        // Once the protocol clock runs, the supervisor says for what it waits.
        let plan = self.cluster_client.get_plan();
        let (&first_index, other_indices) =
            indices.split_first().filter(|_| plan.clock_table.is_none() || plan.genesis_monotonic_time.is_none())?;
        let text = match reachability {
            Reachability::Lost => "is lost; its nodes count as down until it answers".into(),
            Reachability::Silent => {
                let (_, cause) = self.cluster_client.get_contact(first_index).failure.clone()?;
                format!("does not answer, and the run's start or check waits for it: {cause}")
            }
            Reachability::Answering => "answers again".into(),
        };
        let ip = self.cluster_client.cluster.get_host_address(first_index)?.ip();
        let others =
            if other_indices.is_empty() { String::new() } else { format!("; likewise hosts {other_indices:?}") };
        Some(format!("host {first_index} ({ip}) {text}{others}"))
    }

    /// Returns whether a failure of one host need not end the start, because the run's log may show that the host has left,
    /// and otherwise lets the others replace it. A new run and the wall clock need every host.
    fn can_start_without_failed_hosts(&self, plan: &Plan) -> bool {
        let has_failed = |&index: &usize| self.cluster_client.get_contact(index).exit_cause.is_some();
        plan.may_have_run()
            && plan.clock != ClockMode::Wall
            && 2 * plan.iter_members().filter(has_failed).count() < plan.iter_members().count()
    }

    /// Returns a warning for each host without which the start continues.
    fn take_failure_warnings(&mut self, plan: &Plan) -> Vec<String> {
        let mut warnings = Vec::new();
        for index in plan
            .iter_members()
            .filter(|_| !plan.is_admitted() && self.can_start_without_failed_hosts(plan))
            .collect::<Vec<_>>()
        {
            let cause = self.cluster_client.get_contact(index).exit_cause.clone();
            if std::mem::replace(&mut self.hosts[index].tolerated_failure, cause.clone()) != cause {
                warnings.extend(cause.map(|cause| format!("{} cannot start: {cause}", plan.get_host_name(index))));
            }
        }
        warnings
    }

    fn update_files(&mut self, states: &[HostState], plan: &Plan) -> Result<()> {
        self.cluster_client.plan.verify_directory()?;
        for (index, state) in states.iter().enumerate() {
            if state.generation.is_some() && state.time > self.stored_times[index] {
                self.store_state(index, state)?;
            }
        }
        let mut pids: Vec<_> = iter_nodes(&self.genesis.config).map(|node| (node, None)).collect();
        for (index, host) in self.hosts.iter_mut().enumerate() {
            for &(node, pid) in host.report.pids.iter().filter(|_| host.reachability == Reachability::Answering) {
                pids.get_mut(node.as_usize()).into_iter().for_each(|entry| entry.1 = pid);
            }
            if let Some(sample) = host.report.sample.as_ref().filter(|sample| Some(sample.slot) != host.sampled_slot) {
                host.sampled_slot = Some(sample.slot);
                self.cluster_client.plan.write_pinned(|layout| {
                    sample.append_to(&layout.get_host_directory(index).join(resources::FILE_NAME))
                })?;
            }
        }
        let is_started = |index: usize| self.hosts[index].report.state.phase != HostPhase::Starting;
        let has_started = plan.iter_members().all(is_started);
        if pids != self.published_pids && (has_started || !self.published_pids.is_empty()) {
            let node_hosts = plan.list_node_hosts(&self.genesis.config);
            let get_layout = |node: NodeId| &self.hosts[node_hosts[node.as_usize()]].report.layout;
            let shared_plan = &self.cluster_client.plan;
            shared_plan.write_pinned(|layout| write_endpoints(layout, &self.genesis, plan, &pids, get_layout))?;
            self.published_pids = pids;
        }
        Ok(())
    }
}

impl Hosts for ClusterHosts {
    fn read_states(&mut self, states: &mut Vec<HostState>) -> Result<Vec<String>> {
        let plan = self.cluster_client.get_plan();
        for index in states.len()..plan.get_host_count() {
            create_directory(&self.layout.get_host_directory(index))?;
            states.push(HostState::default());
            self.hosts.push(KnownHost::default());
            self.stored_times.push(ProtocolTime::ZERO);
        }
        states.iter_mut().enumerate().try_for_each(|(index, state)| self.update_host(index, state))?;
        if self.files_updated_at.elapsed() < FILE_UPDATE_INTERVAL {
            return Ok(Vec::new());
        }
        self.files_updated_at = Instant::now();
        if plan.is_admitted() {
            self.update_files(states, &plan)?;
        }
        let launcher_messages = Vec::from_iter(self.launcher_messages.iter().flat_map(Receiver::try_iter));
        let failures = self.take_failure_warnings(&plan);
        let reachabilities = [Reachability::Silent, Reachability::Lost, Reachability::Answering];
        Ok(reachabilities
            .into_iter()
            .filter_map(|reachability| self.take_warning(reachability))
            .chain(launcher_messages)
            .chain(failures)
            .collect())
    }

    fn check_start(&mut self) -> Result<()> {
        // The launcher's processes exit if those of a killed `resume` have become the hosts.
        let is_answering = |index| {
            let contact = self.cluster_client.get_contact(index);
            contact.answer_count > 0 && !contact.has_failed_last()
        };
        // A host reports its failure before it exits, so the launcher's status is read first.
        let launcher_status =
            self.launcher.as_ref().map(|it| it.lock().find_early_exit(is_answering)).transpose()?.flatten();
        let describe_host =
            |index: usize| format!("host {index} ({})", self.cluster_client.cluster.list_host_addresses()[index].ip());
        let (plan, mut silent_hosts, mut timeout_cause) = (self.cluster_client.get_plan(), Vec::new(), None);
        let can_continue = !plan.is_admitted() && self.can_start_without_failed_hosts(&plan);
        for index in plan.iter_members() {
            let (is_lost, contact) = (self.cluster_client.has_timed_out(index), self.cluster_client.get_contact(index));
            // A member of this coordinator's generation has started again since a tolerated failure.
            let is_outdated = |cause| {
                plan.is_admitted()
                    && self.hosts.get(index).is_some_and(|it| it.tolerated_failure.as_ref() == Some(cause))
            };
            if let Some(cause) = contact.exit_cause.as_ref().filter(|&cause| !can_continue && !is_outdated(cause)) {
                bail!("{} cannot start: {cause}", describe_host(index));
            }
            silent_hosts.extend((is_lost || contact.has_failed_last()).then(|| describe_host(index)));
            timeout_cause = timeout_cause.or(contact.failure.clone().filter(|_| is_lost));
        }
        if let Some(cause) = self.cluster_client.get_request_timeout() {
            bail!("{cause}");
        }
        // The first host to time out may only be slow, so the error names every silent one.
        if let Some((_, cause)) = timeout_cause.filter(|_| self.launcher.is_some() || plan.is_admitted()) {
            let verb = if silent_hosts.len() == 1 { "has" } else { "have" };
            bail!("{} {verb} not answered within --host-timeout: {cause}", silent_hosts.join(", "));
        }
        let launcher_status = launcher_status.filter(|_| !plan.iter_members().all(is_answering));
        launcher_status.map_or(Ok(()), |status| bail!("the launcher ended before the run started ({status})"))
    }

    fn have_stopped(&mut self) -> Result<bool> {
        let has_stopped = |host: &KnownHost| match host.reachability {
            Reachability::Lost => true,
            _ if self.cluster_client.is_unreachable() => true,
            Reachability::Silent if self.cluster_client.is_interrupted() => true,
            _ => host.report.state.phase == HostPhase::Stopped,
        };
        // A host that was a spare at the last read may have been admitted since.
        let is_current =
            |index| self.hosts.get(index).is_some_and(|it: &KnownHost| it.reachability != Reachability::Lost);
        let plan = self.cluster_client.get_plan();
        Ok(self.hosts.iter().all(has_stopped)
            && plan.iter_remaining_hosts().filter(|&it| it >= plan.hosts.len()).all(is_current))
    }

    fn get_answer_count(&self, host_index: usize) -> Option<u64> {
        Some(self.cluster_client.get_contact(host_index).answer_count)
    }

    fn wait_for_exit(&mut self) -> Result<()> {
        // Hosts cannot fetch the plan from a coordinator on another machine, so the requests for events must carry it.
        // A host that the launcher is still starting gets the plan later.
        sleep(RELEASE_TIME);
        let result = self.launcher.iter().try_for_each(|it| it.lock().wait_for_exit());
        self.cluster_client.close_connections();
        result
    }
}

/// A host that is only slow to start accepts no connection, unlike one of another version.
fn select_warning_delay(has_started: bool, error: &str) -> Duration {
    let is_running = has_started || error.starts_with(slotsim_channel::HANDSHAKE_ERROR);
    if is_running { SILENCE_WARNING_DELAY } else { STARTUP_WARNING_DELAY }
}

#[cfg(test)]
mod tests {
    use slotsim_channel::{Client, ServiceKey};

    use super::*;

    #[test]
    fn host_that_rejects_the_greeting_is_reported_before_one_that_does_not_listen() {
        let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let mut client = Client::new(listener.local_addr().unwrap(), ServiceKey::generate().unwrap());
        std::thread::spawn(move || std::io::Read::read(&mut listener.accept()?.0, &mut [0; 8]));
        let error = format!("{:#}", client.send_request::<()>(&()).unwrap_err());
        assert_eq!(select_warning_delay(false, &error), SILENCE_WARNING_DELAY, "{error}");
        assert_eq!(select_warning_delay(false, "Connection refused"), STARTUP_WARNING_DELAY);
    }
}
