//! The coordinator: starts the hosts, chooses the start time, checks the run as it goes and ends it.

mod startup;

use std::collections::{BTreeSet, HashSet};
use std::sync::atomic::Ordering;
use std::sync::{Arc, mpsc};
use std::thread::{self, sleep};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail};
use slotsim_agent::host_part::remove_checkpoints;
use slotsim_channel::generate_random_bytes;
use slotsim_clock::{ClockMode, ClockTable};
use slotsim_control::bundle::ClusterSettings;
use slotsim_control::host_state::{HostPhase, HostState};
use slotsim_control::layout::{Layout, read_optional_file};
use slotsim_control::plan::Plan;
use slotsim_control::process::lower_thread_priority;
use slotsim_control::stopwatch::Stopwatch;
use slotsim_node::Genesis;
use slotsim_preflight::raise_soft_limits;
use slotsim_replication::LOG_FILE_NAME;
use slotsim_results::{EngineReport, FailureKind, Measurement, Recorder, RunDirectory, RunState, Summary};
use slotsim_scenario::{Scenario, SharedFaultSchedule};
use slotsim_supervisor::HostIndex;
use slotsim_types::{AtomicProtocolTime, ProtocolTime, SECOND};

use crate::check_loop::CheckLoop;
use crate::checking::{StreamingCheck, apply_clock_rules};
use crate::disk_timeouts::{CHECKER_STOP_TIMEOUT, start_exit_timer};
use crate::figures::create_engine_report;
use crate::hosts::Hosts;
use crate::injection::serve_fault_changes;
use crate::options::{Notification, RunOptions, StartError};
use crate::recovery::Recovery;
use crate::remote::{ClusterClient, Launch};
use crate::shared_plan::SharedPlan;
use crate::stale_hosts::remove_stale_host_record;
use crate::start_files::StartFiles;
use crate::supervision::{Monitor, Reaction, StallMonitor, WallMonitor};
use crate::unstamped_run::RecordedRun;

const POLL_INTERVAL: Duration = Duration::from_millis(25);
/// How long hosts get to stop their nodes, after a failure has ended the run.
const FAILED_STOP_TIMEOUT: Duration = Duration::from_secs(12);
/// A run whose files are written, and whose recording is open.
pub struct OpenRun<'a> {
    pub directory: &'a RunDirectory,
    pub scenario: Scenario,
    pub genesis: Genesis,
    pub plan: Plan,
    pub recorder: Recorder,
    /// `None` on one machine.
    pub cluster: Option<ClusterSettings>,
    /// Without one, the user starts the hosts that the plan names.
    pub launcher: Option<Launch>,
    /// Whether some hosts still run, so that the wait for the others has a timeout.
    pub has_running_hosts: bool,
    pub declared_lost_hosts: BTreeSet<HostIndex>,
    /// Whether an earlier process has started the recording.
    pub is_resumed: bool,
    pub started_at: Instant,
    pub pilot_cpu_time: Duration,
}

struct Coordinator<'a> {
    directory: RunDirectory,
    layout: Layout,
    scenario: Scenario,
    genesis: Arc<Genesis>,
    plan: Arc<SharedPlan>,
    faults: SharedFaultSchedule,
    check: StreamingCheck,
    /// `None` on one machine.
    cluster_client: Option<Arc<ClusterClient>>,
    options: RunOptions<'a>,
    started_at: Instant,
    pilot_cpu_time: Duration,
    is_resumed: bool,
    are_disks_checked: bool,
    /// `None` if the run has had a generation.
    recorded_run: Option<RecordedRun>,
}

/// The hosts of a run, with their latest reports.
struct ObservedHosts {
    hosts: Box<dyn Hosts>,
    states: Vec<HostState>,
    /// The unplanned failure that has ended the run.
    stop_cause: Option<String>,
    /// A host has not stopped its nodes in time.
    has_stop_timed_out: bool,
}

impl ObservedHosts {
    fn read_states(&mut self, on_notification: &mut dyn FnMut(Notification)) -> Result<()> {
        let known_exit_counts: Vec<_> = self.states.iter().map(|state| state.unexpected_exits.len()).collect();
        let warnings = self.hosts.read_states(&mut self.states)?;
        let exits = self
            .states
            .iter()
            .zip(known_exit_counts.into_iter().chain(std::iter::repeat(0)))
            .flat_map(|(state, count)| state.unexpected_exits.iter().skip(count));
        warnings
            .into_iter()
            .chain(exits.map(|exit| exit.description.clone()))
            .map(Notification::Warning)
            .for_each(on_notification);
        Ok(())
    }
}

impl OpenRun<'_> {
    /// Runs to the end. A first start and every `resume` take this path.
    pub fn run_to_end(self, options: RunOptions) -> Result<Summary> {
        let OpenRun { directory, scenario, genesis, mut plan, mut recorder, cluster, launcher, started_at, .. } = self;
        raise_soft_limits()?;
        plan.coordinator_id = u64::from_le_bytes(generate_random_bytes()?).max(1);
        plan.build_id = Some(slotsim_results::get_build_id()?);
        (plan.checked_time, plan.origin) = (recorder.get_watermark().max(ProtocolTime::ZERO), Some(plan.get_origin()));
        plan.saved_slot = recorder.get_progress().saved_slot;
        apply_clock_rules(&mut recorder, plan.clock);
        if plan.clock != ClockMode::Wall {
            slotsim_files::enable_full_disk_wait();
            let table = Arc::new(ClockTable::create().context("cannot create the clock")?);
            plan.clock_table_path = cluster.is_none().then(|| table.get_path());
            plan.clock_table = Some(table);
        }
        let recorded_run =
            (plan.generation.number == 0).then(|| RecordedRun::read(directory, &recorder.get_progress()));
        plan.last_row_slot = recorded_run.as_ref().map(RecordedRun::get_last_row_slot).unwrap_or_default();
        let (layout, faults) = (Layout::new(directory.get_path())?, recorder.get_options().faults.clone());
        let (plan, genesis) = (SharedPlan::new(layout.clone(), plan), Arc::new(genesis));
        if cluster.is_none() {
            plan.write_pinned(Layout::create_working_directory)?;
        }
        let create_client =
            |cluster| ClusterClient::new(cluster, plan.clone(), &genesis.config, options.interrupt.clone());
        let cluster_client = cluster.map(create_client).transpose()?;
        let check =
            StreamingCheck::open(directory, recorder, &plan, cluster_client.as_ref(), options.interrupt.clone())?;
        let is_start_manual = cluster_client.is_some() && launcher.is_none() && !self.has_running_hosts;
        plan.update(|_| ())?;
        // A standby outlives its run. The old plan would start the clocks of new hosts before its next takeover.
        let client = cluster_client.clone();
        let close_connections = || client.iter().for_each(|client| client.close_connections());
        Coordinator {
            directory: directory.clone(),
            layout,
            scenario,
            genesis,
            plan,
            faults,
            check,
            cluster_client,
            options,
            started_at,
            pilot_cpu_time: self.pilot_cpu_time,
            is_resumed: self.is_resumed,
            are_disks_checked: false,
            recorded_run,
        }
        .run_plan(launcher, (self.declared_lost_hosts, is_start_manual))
        .inspect_err(|_| close_connections())
    }
}

impl Coordinator<'_> {
    fn run_plan(
        mut self,
        launcher: Option<Launch>,
        (lost_hosts, is_start_manual): (BTreeSet<HostIndex>, bool),
    ) -> Result<Summary> {
        let (shared_plan, plan, cluster_client) =
            (self.plan.clone(), self.plan.get_copy(), self.cluster_client.clone());
        // A power loss can leave a report empty.
        let read_state = |index| HostState::read(&self.layout, index).unwrap_or_default().into_totals();
        let states: Vec<_> = (0..plan.get_host_count()).map(read_state).collect();
        self.recorded_run.iter_mut().for_each(|run| run.host_times = states.iter().map(|state| state.time).collect());
        let measured_duration = states.iter().map(|state| state.measured_wall_duration).max();
        let log_path = self.layout.get_root().join(LOG_FILE_NAME);
        let initial_log = read_optional_file(&log_path).ok();
        let mut hosts = ObservedHosts {
            hosts: self.launch_hosts(launcher, is_start_manual, &states)?,
            states,
            stop_cause: None,
            has_stop_timed_out: false,
        };
        let mut recovery = None;
        let result = self.wait_for_first_reports(&mut hosts, &lost_hosts).and_then(|()| {
            if cluster_client.is_some() && self.is_interrupted() {
                return Ok(false);
            }
            self.check_unstamped_hosts(&lost_hosts).map_err(StartError::from)?;
            let (run, shared) = ((&self.genesis.config, &self.scenario), (&shared_plan, &self.faults));
            let replays = (self.check.gate.clone(), self.check.checkpoints.clone());
            let guard = Recovery::start(run, shared, replays, cluster_client.clone(), lost_hosts, is_start_manual)?;
            self.run_hosts(&recovery.insert(guard).0, &mut hosts)
        });
        let take_stop_cause = || recovery.as_ref().map_or(Ok(None), |guard| guard.0.take_stop_cause());
        if let Some(cause) = take_stop_cause()?.or_else(|| cluster_client.as_ref()?.describe_timeout())
            && hosts.stop_cause.is_none()
        {
            (self.options.on_notification)(Notification::Warning(format!("the run stops, because {cause}")));
            hosts.stop_cause = Some(cause);
        }
        let is_abandoned = result.as_ref().is_err_and(|error| !error.is::<StartError>())
            && (hosts.stop_cause.is_some() || self.is_interrupted())
            && (cluster_client.is_some()
                || hosts.has_stop_timed_out
                || self.check.gate.get_open_generation().is_none());
        if let Some(error) = result.as_ref().err().filter(|_| is_abandoned) {
            (self.options.on_notification)(Notification::Warning(error.root_cause().to_string()));
        }
        let is_resume_canceled = self.is_resumed && self.is_interrupted() && !shared_plan.get_copy().is_admitted();
        let result = (if is_abandoned { Ok(false) } else { result }).and_then(|has_ended| {
            // Results would raise the format version of a run that only its earlier release may be able to continue.
            if is_resume_canceled {
                // This log gets a generation before the hosts' logs and the plan do, and none after the stop.
                recovery.iter().for_each(|guard| guard.0.supervisor.stop());
                if read_optional_file(&log_path).ok() != initial_log {
                    bail!("interrupted just after the hosts' data was accepted; repeat the command with this release");
                }
                bail!(
                    "interrupted before the hosts' data was accepted, so the run keeps its previous results and options"
                );
            }
            // Several hosts may have run for longer than any coordinator.
            let get_duration = |state: &HostState| {
                if plan.clock == ClockMode::Wall { state.time.as_nanos() } else { state.measured_wall_duration }
            };
            let clock_seconds = hosts.states.iter().map(get_duration).max().unwrap_or(0) as f64 / SECOND as f64;
            let previous_duration = if plan.clock == ClockMode::Wall {
                shared_plan.get_copy().interrupted_at.map(ProtocolTime::as_nanos)
            } else {
                measured_duration
            };
            let wall_seconds =
                self.started_at.elapsed().as_secs_f64() + previous_duration.unwrap_or(0) as f64 / SECOND as f64;
            let mut report = create_engine_report(&self.genesis.config, plan.clock, &hosts.states);
            let slot_count = self.scenario.get_final_slot().0 + 1;
            report.cpu_seconds_per_slot += self.pilot_cpu_time.as_secs_f64() / slot_count as f64;
            report.failures.extend(hosts.stop_cause.clone());
            let log = shared_plan.get_copy().log.clone().unwrap_or_default();
            report.schedule_mismatch_count = log.lineage.iter_mismatches().count() as u64;
            let host_indices = shared_plan.get_copy().list_node_hosts(&self.genesis.config);
            let get_address =
                |index| shared_plan.get_copy().get_machine_name(index).cloned().unwrap_or("localhost".into());
            report.node_hosts = host_indices.into_iter().map(get_address).collect();
            let wall_seconds = if cluster_client.is_some() { wall_seconds.max(clock_seconds) } else { wall_seconds };
            let report = EngineReport { is_complete: has_ended, wall_seconds, ..report };
            if is_abandoned { self.check.finish_abandoned(report) } else { self.check.finish(report) }
        });
        // The final check may have lost a host.
        let notifications = recovery.as_ref().map(|guard| std::mem::take(&mut guard.0.get_status().notifications));
        notifications.into_iter().flatten().for_each(&mut *self.options.on_notification);
        if let Ok(Some(cause)) = take_stop_cause() {
            (self.options.on_notification)(Notification::Warning(format!(
                "no host can rejoin the final check, because {cause}"
            )));
        }
        let is_stopped = hosts.stop_cause.is_some() || self.options.interrupt.load(Ordering::Relaxed);
        let result = result.map_err(|error| hosts.stop_cause.take().into_iter().fold(error, anyhow::Error::context));
        // After any other failure of the coordinator, the hosts wait for `resume`, or on the wall clock run on.
        let is_start_failure = result.as_ref().is_err_and(|error| error.is::<StartError>());
        // The summary of a run that has ended is not `complete` if a slot is unsaved.
        let is_complete = result.is_ok() && self.directory.read_manifest()?.state == RunState::Complete;
        if cluster_client.is_some() && (result.is_ok() || is_start_failure || is_stopped) {
            shared_plan.update(|plan| {
                plan.is_complete = is_complete;
                plan.release_hosts()
            })?;
            hosts.hosts.wait_for_exit()?;
        } else if is_complete {
            let config = &self.genesis.config;
            // The results are complete even if this fails, and the checkpoints then stay.
            _ = shared_plan.write_pinned(|layout| {
                layout.record_completion(config, 0)?;
                remove_checkpoints(layout, config, 0, &plan.list_host_nodes(config, 0));
                Ok(())
            });
        }
        result
    }

    /// Returns true once the run has ended, and false if it was interrupted.
    fn run_hosts(&mut self, recovery: &Arc<Recovery>, hosts: &mut ObservedHosts) -> Result<bool> {
        let shared_plan = self.plan.clone();
        let is_admitted = self.wait_for_start(hosts, Some(recovery), |plan, _, _| plan.is_admitted())?;
        if is_admitted {
            StartFiles::remove_backup(&self.layout)?;
        }
        if is_admitted && shared_plan.get_copy().clock != ClockMode::Wall {
            let cluster = self.cluster_client.as_ref().map(|client| &client.cluster);
            self.check.start_checkpoints(&shared_plan.get_copy(), cluster)?;
        }
        let (config, input_log) = (self.genesis.config.clone(), recovery.clone());
        let commit_input = move |min_time, input| input_log.commit_input(min_time, &input);
        let shared = (shared_plan.clone(), self.faults.clone());
        let _fault_server = is_admitted
            .then(|| serve_fault_changes(shared, config, self.cluster_client.clone(), commit_input))
            .transpose()?;
        let has_started = is_admitted
            && (shared_plan.get_copy().genesis_monotonic_time.is_some() || self.start_clock(recovery, hosts)?);
        if !has_started && self.cluster_client.is_some() {
            return Ok(false);
        }
        remove_stale_host_record(&self.layout)?;
        let (plan, config) = (shared_plan.get_copy(), &self.genesis.config);
        lower_thread_priority(plan.clock);
        // An earlier coordinator has then checked the last slot, and was lost during the final check.
        let is_last_slot_checked =
            (plan.is_stop_requested && !plan.is_interrupted && self.check.find_exact_end(plan.clock).is_none())
                || self.check.has_reached_exact_end(plan.clock)
                || config.get_slot_start(self.check.get_open_slot()) >= plan.get_end_time(config, &self.scenario);
        let has_ended = has_started && self.follow_slots(recovery, hosts, is_last_slot_checked)?;
        self.check.stop_following();
        (self.options.on_notification)(Notification::Stopping);
        shared_plan.update(|plan| (plan.is_stop_requested, plan.is_interrupted) = (true, !has_ended))?;
        self.wait_for_stop(recovery, hosts, shared_plan.get_copy().host_timeout)?;
        // On the protocol clock, `resume` replays the rest of the slot in which the nodes have stopped.
        if (has_ended || (has_started && self.cluster_client.is_none() && plan.clock == ClockMode::Wall))
            && !self.check.has_reached_exact_end(plan.clock)
        {
            self.check.drain_logs()?;
        }
        Ok(has_ended)
    }

    fn is_interrupted(&self) -> bool {
        self.options.interrupt.load(Ordering::Relaxed)
    }

    /// Supervises the hosts while another thread checks the slots. Returns true once the run has ended, and false if it
    /// was interrupted.
    fn follow_slots(
        &mut self,
        recovery: &Recovery,
        hosts: &mut ObservedHosts,
        is_last_slot_checked: bool,
    ) -> Result<bool> {
        let (shared_plan, gate) = (&self.plan, self.check.gate.clone());
        let (config, plan, interrupt) = (&self.genesis.config, shared_plan.get_copy(), &**self.options.interrupt);
        let (step_count, exit_timeout) = (self.check.get_step_count(), plan.host_timeout + FAILED_STOP_TIMEOUT);
        let exit_timer = start_exit_timer(self.layout.get_root(), plan.host_timeout);
        let mut monitor: Box<dyn Monitor> = match plan.clock {
            ClockMode::Wall => {
                Box::new(WallMonitor::new(config.clone(), plan.get_host_count(), self.check.get_open_slot()))
            }
            _ => Box::new(StallMonitor::new(plan.get_host_count(), step_count.clone(), recovery.step_count.clone())),
        };
        if !plan.has_ended(config, &self.scenario) {
            self.check.start_following(self.genesis.clone(), shared_plan.clone());
        }
        let ((measurement_sender, measurements), (notifications, progress)) = (mpsc::channel(), mpsc::channel());
        let (stop_time, cluster_client) = (&AtomicProtocolTime::new(ProtocolTime::MAX), self.cluster_client.clone());
        let (check, scenario) = (&mut self.check, &self.scenario);
        let notify = &mut |notification| {
            // A terminal or a pipe may block for any time.
            exit_timer.reset_timeout(Duration::MAX);
            (self.options.on_notification)(notification);
            exit_timer.reset_timeout(exit_timeout);
        };
        let mut known_step_count = None;
        let mut has_checker_advanced = || {
            let count = step_count.load(Ordering::Relaxed);
            known_step_count.replace(count) != Some(count)
        };
        let check_loop = CheckLoop {
            check,
            config,
            scenario,
            plan,
            recovery,
            cluster_client,
            is_last_slot_checked,
            interrupt,
            stop_time,
            measurements,
            notifications,
        };
        let stop_check_loop = || {
            stop_time.store(ProtocolTime::MIN, Ordering::Relaxed);
            gate.abandon_waits();
        };
        thread::scope(|scope| {
            let thread = scope.spawn(|| {
                lower_thread_priority(check_loop.plan.clock);
                check_loop.check_slots()
            });
            let mut supervise_hosts = || -> Result<()> {
                let (mut shown_failures, mut refusal) = (HashSet::new(), None);
                while !thread.is_finished() && hosts.stop_cause.is_none() {
                    let have_stopped = hosts.hosts.have_stopped()?;
                    if !have_stopped || has_checker_advanced() {
                        exit_timer.reset_timeout(exit_timeout);
                    }
                    let current_plan = shared_plan.get_copy();
                    hosts.read_states(notify)?;
                    let failures = self.cluster_client.iter().flat_map(|client| client.take_host_failures());
                    failures
                        .filter(|failure| shown_failures.insert(failure.clone()))
                        .for_each(|failure| notify(Notification::Warning(failure)));
                    // Hosts that have stopped for the final check start their nodes again for a replay.
                    if have_stopped && (self.cluster_client.is_none() || gate.get_open_generation().is_some()) {
                        stop_time.store(
                            hosts.states.iter().map(|state| state.time).fold(ProtocolTime::ZERO, Ord::max),
                            Ordering::Relaxed,
                        );
                    }
                    let (notifications, is_checking_shards) = {
                        let mut status = recovery.get_status();
                        (std::mem::take(&mut status.notifications), status.shard_check_count > 0)
                    };
                    notifications.into_iter().for_each(&mut *notify);
                    // A refusal explains the wait until the clock moves, also if a generation with the same hosts follows it.
                    let time = shared_plan.get_copy().get_time();
                    if let Some(cause) = recovery.describe_refusal() {
                        if refusal.as_ref().is_none_or(|(known, _)| *known != cause) {
                            notify(Notification::Warning(format!("the recovery waits, because {cause}")));
                        }
                        refusal = Some((cause, time));
                    }
                    refusal.take_if(|(_, refused_at)| *refused_at != time);
                    hosts.stop_cause =
                        recovery.take_stop_cause()?.or(hosts.states.iter().find_map(|state| state.stop_cause.clone()));
                    for reaction in monitor.watch_hosts(&*hosts.hosts, &hosts.states, &current_plan) {
                        match reaction {
                            Reaction::Notify(notification) => notify(notification),
                            // No other entry names the damage that has caused a replay.
                            Reaction::Record(
                                time,
                                damage @ Measurement::UnplannedFailure { kind: FailureKind::StoreDamage, .. },
                            ) => _ = measurement_sender.send((time, damage)),
                            // A wait that a replay ends is listed as the failure that has caused the replay.
                            Reaction::Record(..) if gate.get_open_generation().is_none() => {}
                            Reaction::Record(time, measurement) => {
                                *gate.unrecorded_stall_start.lock() = None;
                                _ = measurement_sender.send((time, measurement));
                            }
                            Reaction::Stall(start) => *gate.unrecorded_stall_start.lock() = Some(start),
                            Reaction::Stop(_) if is_checking_shards => {}
                            Reaction::Stop(cause) => {
                                let refusal =
                                    refusal.iter().map(|(cause, _)| format!("; no nodes were moved, because {cause}"));
                                hosts.stop_cause = Some(cause + &String::from_iter(refusal));
                            }
                        }
                    }
                    sleep(POLL_INTERVAL);
                    progress.try_iter().for_each(&mut *notify);
                }
                Ok(())
            };
            let result = supervise_hosts();
            if !thread.is_finished() {
                stop_check_loop();
            }
            hosts
                .stop_cause
                .iter()
                .for_each(|cause| notify(Notification::Warning(format!("the run stops, because {cause}"))));
            while !thread.is_finished() {
                if has_checker_advanced() {
                    exit_timer.reset_timeout(CHECKER_STOP_TIMEOUT);
                }
                sleep(POLL_INTERVAL);
            }
            let has_ended = thread.join().expect("the checker does not panic");
            progress.try_iter().for_each(notify);
            result.and(has_ended)
        })
    }

    fn wait_for_stop(&mut self, recovery: &Recovery, hosts: &mut ObservedHosts, host_timeout: Duration) -> Result<()> {
        let (mut stopwatch, is_local) = (Stopwatch::start(), self.cluster_client.is_none());
        while !hosts.hosts.have_stopped()? {
            recovery.check_leadership()?;
            let is_interrupt_ignored = is_local && self.is_interrupted() && hosts.states[0].phase < HostPhase::Stopping;
            let has_failed = hosts.stop_cause.is_some() || is_interrupt_ignored;
            let timeout = if has_failed { FAILED_STOP_TIMEOUT } else { host_timeout + FAILED_STOP_TIMEOUT };
            if stopwatch.read_time() >= timeout {
                let cause = format!("a host has not stopped its nodes within {timeout:?}");
                hosts.hosts.kill_agent()?;
                hosts.has_stop_timed_out = true;
                if is_local {
                    hosts.stop_cause.get_or_insert_with(|| cause.clone());
                }
                bail!(cause);
            }
            sleep(POLL_INTERVAL);
            // A failure after the last slot is replayed before the nodes stop.
            let get_progress = |state: &HostState| (state.rebuild_step_count, state.replay_time);
            let progress = Vec::from_iter(hosts.states.iter().map(get_progress));
            hosts.read_states(self.options.on_notification)?;
            hosts.stop_cause =
                hosts.stop_cause.take().or(hosts.states.iter().find_map(|state| state.stop_cause.clone()));
            if !has_failed && hosts.states.iter().map(get_progress).ne(progress) {
                stopwatch = Stopwatch::start();
            }
        }
        hosts.read_states(self.options.on_notification)
    }
}
