//! The coordinator: starts the hosts, chooses the start time, checks the run as it goes and ends it.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use slotsim_clock::{ClockMode, ClockTable};
use slotsim_node::Genesis;
use slotsim_results::{EngineReport, Summary};
use slotsim_scenario::{Scenario, SharedFaultSchedule};
use slotsim_types::{MILLISECOND, Nanos, SECOND};

use crate::checking::StreamingCheck;
use crate::figures::create_engine_report;
use crate::hosts::{Hosts, LocalHost};
use crate::injection::{SharedPlan, serve_fault_changes};
use crate::layout::Layout;
use crate::plan::{HostPhase, HostState, Plan};
use crate::process::lower_thread_priority;
use crate::remote::{ClusterHosts, Fleet, Launcher, serve_plan};
use crate::{Notification, RunOptions, StartError};

const POLL_INTERVAL: Duration = Duration::from_millis(25);
/// The protocol clock may wait for the checker, which therefore looks at it more often.
const CLOCK_POLL_INTERVAL: Duration = Duration::from_millis(2);
/// The protocol clock runs at most this many slots beyond the start of the first unchecked slot, so that the audit
/// reads the disks of that time.
const MAX_UNCHECKED_SLOTS: u64 = 3;
/// Time between the choice of the start time and slot 0, for nodes to connect to their peers.
const START_LEAD: Nanos = 200 * MILLISECOND;
const START_LEAD_PER_NODE: Nanos = MILLISECOND;
/// The least time between the end of a slot and its check, for the nodes' log entries to arrive.
const MIN_CHECK_LAG: Nanos = 300 * MILLISECOND;
/// Time for several hosts to fetch the start time.
const REMOTE_START_LEAD: Nanos = SECOND;

pub struct Coordinator<'a> {
    pub layout: Layout,
    pub scenario: Scenario,
    pub genesis: Arc<Genesis>,
    pub faults: SharedFaultSchedule,
    pub check: StreamingCheck,
    /// `None` on one machine.
    pub fleet: Option<Arc<Fleet>>,
    pub options: RunOptions<'a>,
    pub started_at: Instant,
}

/// The hosts of a run, with their latest reports.
struct ObservedHosts {
    hosts: Box<dyn Hosts>,
    states: Vec<HostState>,
}

impl Coordinator<'_> {
    /// Runs `plan` to its end. Without a `launcher`, the user starts the hosts that the plan names.
    pub fn run_plan(mut self, mut plan: Plan, launcher: Option<&Launcher>) -> Result<Summary> {
        if let Some(fleet) = self.fleet.as_ref().filter(|_| plan.clock != ClockMode::Wall) {
            plan.clock_table = Some(fleet.clock_mirror.clone());
            self.update_checker_limit(&plan);
        }
        let shared_plan = SharedPlan::create(self.layout.clone(), plan.clone())?;
        let config = self.genesis.config.clone();
        serve_fault_changes(
            shared_plan.clone(),
            self.scenario.clone(),
            config,
            self.faults.clone(),
            self.fleet.clone(),
        )?;
        // A power loss can leave a report empty.
        let read_state = |index| HostState::read(&self.layout, index).unwrap_or_default();
        let states: Vec<_> = (0..plan.get_host_count()).map(read_state).collect();
        let mut hosts = ObservedHosts { hosts: self.launch_hosts(&shared_plan, launcher, &states)?, states };

        let fleet = self.fleet.clone();
        let result = self.run_hosts(&shared_plan, &mut hosts).and_then(|has_ended| {
            // Several hosts may have run for longer than any coordinator.
            let get_duration = |state: &HostState| {
                if plan.clock == ClockMode::Wall { state.time } else { state.measured_wall_duration }
            };
            let clock_seconds = hosts.states.iter().map(get_duration).max().unwrap_or(0) as f64 / SECOND as f64;
            let wall_seconds = self.started_at.elapsed().as_secs_f64() + shared_plan.get_copy().previous_wall_seconds;
            let report = create_engine_report(&self.genesis.config, &hosts.states);
            let wall_seconds = if fleet.is_some() { wall_seconds.max(clock_seconds) } else { wall_seconds };
            let clock = Some(plan.clock.to_string());
            self.check.finish(EngineReport { is_complete: has_ended, wall_seconds, clock, ..report })
        });
        // After any other failure of the coordinator, the hosts continue without it.
        let is_start_failure = result.as_ref().is_err_and(|error| error.is::<StartError>());
        if fleet.is_some_and(|fleet| result.is_ok() || is_start_failure || fleet.is_interrupted()) {
            shared_plan.update(|plan| {
                plan.release_hosts();
                Ok(())
            })?;
            hosts.hosts.wait_for_exit()?;
        }
        result
    }

    /// Returns true once the run has ended, and false if it was interrupted.
    fn run_hosts(&mut self, shared_plan: &SharedPlan, hosts: &mut ObservedHosts) -> Result<bool> {
        let has_started =
            shared_plan.get_copy().genesis_unix_nanos.is_some() || self.start_clock(shared_plan, hosts)?;
        if !has_started && self.fleet.is_some() {
            return Ok(false);
        }
        lower_thread_priority();
        let has_ended = has_started && self.follow_slots(&shared_plan.get_copy(), hosts)?;
        self.check.stop_following();
        (self.options.on_notification)(Notification::Stopping);
        shared_plan.update(|plan| {
            (plan.is_stop_requested, plan.is_interrupted) = (true, !has_ended);
            Ok(())
        })?;
        self.wait_for_stop(hosts)?;
        if has_ended || self.fleet.is_none() {
            self.check.drain_logs()?;
        }
        Ok(has_ended)
    }

    fn launch_hosts(
        &mut self,
        shared_plan: &Arc<SharedPlan>,
        launcher: Option<&Launcher>,
        states: &[HostState],
    ) -> Result<Box<dyn Hosts>> {
        let Some(fleet) = self.fleet.clone() else { return Ok(Box::new(LocalHost::launch(&self.layout)?)) };
        match serve_plan(fleet.clone(), shared_plan.clone()) {
            // A run may be resumed on another machine than the one that started it.
            Err(error) if shared_plan.get_copy().genesis_unix_nanos.is_some() => {
                let message = format!("{error:#}; the hosts get no further faults, and stop by themselves");
                (self.options.on_notification)(Notification::Warning(message))
            }
            result => result.map_err(StartError::from)?,
        }
        Ok(Box::new(ClusterHosts::launch(&self.layout, self.genesis.clone(), fleet, launcher, states)?))
    }

    fn is_interrupted(&self) -> bool {
        self.options.interrupt.load(Ordering::Relaxed)
    }

    /// Chooses the start time once every node listens. Returns false if the run was interrupted first.
    fn start_clock(&mut self, shared_plan: &SharedPlan, hosts: &mut ObservedHosts) -> Result<bool> {
        let mut plan = shared_plan.get_copy();
        while !hosts.states.iter().all(|state| state.get_phase(&plan) == HostPhase::Listening) {
            if self.is_interrupted() {
                return Ok(false);
            }
            hosts.hosts.advance_start(shared_plan)?;
            plan = shared_plan.get_copy();
            sleep(POLL_INTERVAL);
            self.read_host_states(hosts)?;
        }
        let config = &self.genesis.config;
        // A resumed clock gets no lead: it would then read a time that the nodes have already seen.
        let start_time = match plan.interrupted_at {
            Some(_) => config.get_slot_start(plan.get_start_slot(config)),
            None if self.fleet.is_some() => -REMOTE_START_LEAD - START_LEAD_PER_NODE * config.get_node_count() as Nanos,
            None => -START_LEAD - START_LEAD_PER_NODE * config.get_node_count() as Nanos,
        };
        let path = hosts.states[0].clock_table_path.as_deref().filter(|_| self.fleet.is_none());
        let table = path.map(ClockTable::open).transpose().context("cannot open the protocol clock")?.map(Arc::new);
        table.iter().for_each(|table| table.set_checker_limit(table.get_time()));
        shared_plan.update(|plan| {
            plan.clock_table = table.or(plan.clock_table.take());
            plan.start_clock(&self.layout, start_time)
        })?;
        let (node_count, duration) = (config.get_node_count(), self.started_at.elapsed());
        (self.options.on_notification)(Notification::Listening { node_count, duration });
        Ok(true)
    }

    /// Checks each slot after its end. Returns true once the run has ended, and false if it was interrupted.
    fn follow_slots(&mut self, plan: &Plan, hosts: &mut ObservedHosts) -> Result<bool> {
        let config = self.genesis.config.clone();
        let (final_slot, end_time) =
            (plan.get_final_slot(&config, &self.scenario), plan.get_end_time(&config, &self.scenario));
        // Just after the observation deadline the check competes with neither proofs nor votes.
        let quiet_offset = config.timing.observation_deadline + config.timing.slot_duration / 20;
        let lag = quiet_offset.max(MIN_CHECK_LAG);
        if plan.get_time() < Some(end_time) {
            self.check.start_following(self.genesis.clone(), plan.clone());
        }
        while !self.is_interrupted() {
            let slot = self.check.get_open_slot();
            let slot_end = config.get_slot_start(slot + 1);
            self.update_checker_limit(plan);
            if let Some(table) = plan.clock_table.as_ref().filter(|_| self.fleet.is_none()) {
                // The clock stops with the agent.
                if table.get_watermark() < slot_end && !hosts.hosts.have_stopped()? {
                    sleep(CLOCK_POLL_INTERVAL);
                    continue;
                }
            } else if plan.clock == ClockMode::Wall && plan.get_time() < Some(slot_end + lag) {
                sleep(POLL_INTERVAL);
                continue;
            }
            self.read_host_states(hosts)?;
            if self.fleet.as_ref().is_some_and(|fleet| fleet.is_unreachable()) {
                return Ok(false);
            }
            if !self.check.has_entries_until(slot_end + MIN_CHECK_LAG) {
                sleep(POLL_INTERVAL);
                continue;
            }
            if hosts.hosts.have_stopped()? && hosts.states.iter().all(|state| state.time < slot_end) {
                return Ok(false);
            }
            if hosts.states.iter().any(|state| state.has_stopped_node) {
                self.check.record_stopped_node();
            }
            self.check.check_open_slot()?;
            let results = self.check.get_progress();
            let has_ended = slot_end >= end_time || (slot >= final_slot && results.is_settled);
            let findings = Box::new(self.check.get_findings());
            (self.options.on_notification)(Notification::Progress { slot, final_slot, results, findings });
            if has_ended {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Lets the protocol clock run [`MAX_UNCHECKED_SLOTS`] beyond the start of the open slot.
    fn update_checker_limit(&self, plan: &Plan) {
        let time = self.genesis.config.get_slot_start(self.check.get_open_slot() + MAX_UNCHECKED_SLOTS);
        match (&plan.clock_table, &self.fleet) {
            (Some(_), Some(fleet)) => fleet.checker_limit.lock().time = time + MIN_CHECK_LAG,
            (Some(table), None) => table.set_checker_limit(time),
            (None, _) => {}
        }
    }

    fn read_host_states(&mut self, ObservedHosts { hosts, states }: &mut ObservedHosts) -> Result<()> {
        let known_exit_counts: Vec<_> = states.iter().map(|state| state.unexpected_exits.len()).collect();
        let warnings = hosts.read_states(states)?;
        let exits =
            states.iter().zip(known_exit_counts).flat_map(|(state, count)| state.unexpected_exits.iter().skip(count));
        for message in warnings.into_iter().chain(exits.map(|exit| exit.description.clone())) {
            (self.options.on_notification)(Notification::Warning(message));
        }
        Ok(())
    }

    fn wait_for_stop(&mut self, hosts: &mut ObservedHosts) -> Result<()> {
        while !hosts.hosts.have_stopped()? {
            sleep(POLL_INTERVAL);
            self.read_host_states(hosts)?;
        }
        self.read_host_states(hosts)
    }
}
