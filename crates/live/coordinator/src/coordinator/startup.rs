//! The coordinator's steps from the launch of the hosts to the start of the clock.

use std::collections::{BTreeMap, BTreeSet};
use std::thread::sleep;

use anyhow::Result;
use slotsim_agent::host::{UnstampedData, select_latest_proofs};
use slotsim_clock::get_monotonic_time;
use slotsim_control::host_state::{HostPhase, HostState};
use slotsim_control::plan::Plan;
use slotsim_preflight::duration::{estimate_cluster_ratio, estimate_duration};
use slotsim_preflight::{HostDisk, check_shared_disks};
use slotsim_types::{MILLISECOND, Nanos, ProtocolTime, SECOND};

use super::{Coordinator, ObservedHosts, POLL_INTERVAL};
use crate::hosts::{Hosts, LocalHost};
use crate::options::{Notification, StartError};
use crate::recovery::Recovery;
use crate::remote::{ClusterHosts, Launch, serve_failures};

/// Time between the choice of the start time and slot 0, for nodes to connect to their peers.
const START_LEAD: Nanos = 200 * MILLISECOND;
const START_LEAD_PER_NODE: Nanos = MILLISECOND;
/// Time for several hosts to fetch the start time.
const REMOTE_START_LEAD: Nanos = SECOND;

impl Coordinator<'_> {
    pub(super) fn launch_hosts(
        &mut self,
        launcher: Option<Launch>,
        is_start_manual: bool,
        states: &[HostState],
    ) -> Result<Box<dyn Hosts>> {
        let Some(cluster_client) = self.cluster_client.clone() else {
            return Ok(Box::new(LocalHost::launch(self.plan.clone())?));
        };
        cluster_client.read_bundle()?;
        let is_launching = launcher.as_ref().is_some_and(|launch| launch.assignment.is_some());
        match serve_failures(cluster_client.clone()) {
            // A run may be resumed on another machine than the one that started it.
            Err(error) if !is_launching && (!is_start_manual || self.plan.get_copy().generation.number > 0) => {
                (self.options.on_notification)(Notification::Warning(format!(
                    "{error:#}; only a host itself can say why it exits"
                )))
            }
            result => result.map_err(StartError::from)?,
        }
        Ok(Box::new(ClusterHosts::launch(&self.layout, self.genesis.clone(), cluster_client, launcher, states)?))
    }

    /// Waits until every member `is_ready`, and fails if one cannot start. Returns false if the run was interrupted.
    pub(super) fn wait_for_start(
        &mut self,
        hosts: &mut ObservedHosts,
        recovery: Option<&Recovery>,
        is_ready: impl Fn(&Plan, usize, &HostState) -> bool,
    ) -> Result<bool> {
        let mut shown_refusal = None;
        while !self.is_interrupted() {
            let plan = self.plan.get_copy();
            hosts.read_states(self.options.on_notification)?;
            self.are_disks_checked = self.are_disks_checked || self.check_host_disks(&plan)?;
            if plan.iter_members().all(|index| is_ready(&plan, index, &hosts.states[index])) {
                return Ok(true);
            }
            match hosts.hosts.check_start() {
                Err(error) if self.cluster_client.is_none() && plan.is_admitted() => return Err(error),
                result => result.map_err(StartError::from)?,
            }
            if let Some(cause) = recovery.map(Recovery::take_stop_cause).transpose()?.flatten() {
                return Err(StartError(cause).into());
            }
            if std::mem::replace(&mut shown_refusal, recovery.and_then(Recovery::describe_refusal)) != shown_refusal
                && let Some(cause) = &shown_refusal
            {
                (self.options.on_notification)(Notification::Warning(format!("the recovery waits, because {cause}")));
            }
            sleep(POLL_INTERVAL);
        }
        Ok(false)
    }

    /// The first generation of several hosts needs all but `lost_hosts`, with their disk requirements and their proofs.
    pub(super) fn wait_for_first_reports(
        &mut self,
        hosts: &mut ObservedHosts,
        lost_hosts: &BTreeSet<usize>,
    ) -> Result<()> {
        // Only a generation lets hosts join.
        let is_first = |plan: &Plan| plan.generation.number == 0 && plan.joined_hosts.is_empty();
        let Some(client) = self.cluster_client.clone().filter(|_| is_first(&self.plan.get_copy())) else {
            return Ok(());
        };
        let has_generation = |index| {
            let report = &client.get_contact(index).report;
            report.state.generation.is_some() || report.state.process_id != 0 && report.unstamped_data.is_none()
        };
        self.wait_for_start(hosts, None, |plan, index, state| {
            state.process_id != 0 || lost_hosts.contains(&index) || plan.iter_remaining_hosts().any(has_generation)
        })?;
        let proofs =
            (0..client.get_host_count()).flat_map(|index| client.get_contact(index).report.latest_proofs.clone());
        let proofs = select_latest_proofs(proofs);
        if !proofs.is_empty() {
            self.plan.update(|plan| plan.latest_proofs = proofs)?;
            let has_plan = |plan: &Plan, index| client.get_contact(index).plan_version == plan.get_version();
            self.wait_for_start(hosts, None, |plan, index, _| has_plan(plan, index) || lost_hosts.contains(&index))?;
        }
        Ok(())
    }

    /// It does nothing if any host has had a generation, whose log then decides.
    pub(super) fn check_unstamped_hosts(&self, lost_hosts: &BTreeSet<usize>) -> Result<()> {
        let (Some(run), plan, config) = (&self.recorded_run, self.plan.get_copy(), &self.genesis.config) else {
            return Ok(());
        };
        let mut hosts = BTreeMap::new();
        for index in plan.iter_remaining_hosts() {
            let data = match &self.cluster_client {
                Some(client) => client.get_contact(index).report.unstamped_data.clone(),
                None => UnstampedData::read(&self.layout, config, &plan, index)?,
            };
            match data {
                Some(data) => _ = hosts.insert(index, data),
                None if lost_hosts.contains(&index) => {}
                None => return Ok(()),
            }
        }
        run.check_hosts((config, &plan), &hosts, lost_hosts)
    }

    /// Fails if several hosts do not fit on a file system that they share. Returns false until all have reported.
    fn check_host_disks(&self, plan: &Plan) -> Result<bool> {
        let Some(client) = &self.cluster_client else { return Ok(true) };
        let reports =
            Vec::from_iter(plan.iter_remaining_hosts().map(|index| (index, client.get_contact(index).report.clone())));
        // The requirement of a running host dates from its start.
        if reports.iter().any(|(_, report)| report.state.phase >= HostPhase::Running) {
            return Ok(true);
        }
        if reports.iter().any(|(_, report)| report.state.process_id == 0) {
            return Ok(false);
        }
        let (first_slot, root) = (self.check.get_open_slot(), self.layout.get_root());
        let result_bytes = slotsim_results::estimate_remaining_bytes(&self.scenario, first_slot, root);
        let disks = Vec::from_iter(reports.into_iter().map(|(index, report)| {
            (index, HostDisk { directory: report.layout.get_root().to_owned(), requirement: report.disk_requirement })
        }));
        check_shared_disks(&disks, root, result_bytes).map_err(StartError::from)?;
        Ok(true)
    }

    /// Chooses the start time once every node listens. Returns false if the run was interrupted first.
    pub(super) fn start_clock(&mut self, recovery: &Recovery, hosts: &mut ObservedHosts) -> Result<bool> {
        let is_listening = |plan: &Plan, _, state: &HostState| {
            state.generation == Some(plan.generation) && state.phase == HostPhase::Listening
        };
        if !self.wait_for_start(hosts, Some(recovery), is_listening)? {
            return Ok(false);
        }
        let (plan, config) = (self.plan.get_copy(), &self.genesis.config);
        let restart_time =
            plan.log.iter().flat_map(|log| &log.lineage.generations).map(|(_, restart)| restart.time).max();
        // A resumed clock gets no lead: it would then read a time that the nodes have already seen.
        let start_time = match restart_time.filter(|&time| time > ProtocolTime::ZERO) {
            Some(time) => time,
            None if self.cluster_client.is_some() => {
                ProtocolTime::ZERO - REMOTE_START_LEAD - START_LEAD_PER_NODE * config.get_node_count() as Nanos
            }
            None => ProtocolTime::ZERO - START_LEAD - START_LEAD_PER_NODE * config.get_node_count() as Nanos,
        };
        self.plan.start_clock(get_monotonic_time() - start_time.as_nanos());
        let (node_count, duration) = (config.get_node_count(), self.started_at.elapsed());
        let states: Vec<_> = plan.iter_remaining_hosts().filter_map(|index| hosts.states.get(index)).collect();
        let ratio = self.cluster_client.as_ref().map(|_| estimate_cluster_ratio(&states, config.timing.slot_duration));
        let estimate =
            ratio.map(|ratio| estimate_duration(&self.scenario, plan.clock, plan.get_start_slot(config), ratio));
        (self.options.on_notification)(Notification::Listening { node_count, duration, estimate });
        Ok(true)
    }
}
