//! The coordinator's side: it watches the hosts, and decides when to attempt a generation, with whom, and when to stop.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use crate::attempt::{Abort, Attempt, Phase, Step};
use crate::balancer::Balancer;
use crate::cause::Cause;
use crate::checkpointer::Checkpointer;
use crate::detector::{FailureDetector, SILENCE_TICKS};
use crate::generation::{Address, GenerationId, list_remaining_hosts};
use crate::input::Input;
use crate::message::{Body, HostStatus, Message};
use crate::move_reversal::finalize_moves;
use crate::output::Output;
use crate::placement::Placement;
use crate::quorum::{Answer, Survey};
use crate::replica::Replica;
use crate::settings::{CoordinatorSettings, HostIndex, ProcessId, convert_to_ticks};
use crate::summary::LogSummary;
use crate::witness::CommitPosition;

/// A refused attempt is repeated after this many ticks, because nodes get repaired and a read may have failed only once.
const BACKOFF_TICKS: u64 = 20;
const EXCLUSION_INTERVAL_TICKS: u64 = 10;

pub(crate) struct Coordinator {
    settings: CoordinatorSettings,
    statuses: BTreeMap<HostIndex, HostStatus>,
    detector: FailureDetector,
    /// The hosts whose nodes have not moved, according to the latest log.
    remaining_hosts: BTreeSet<HostIndex>,
    /// Those of them that have timed out.
    lost_hosts: BTreeSet<HostIndex>,
    /// The hosts with an [`Input::LargePacketLoss`]. They count as lost until a failover fails, and then no longer.
    unreachable_hosts: BTreeSet<HostIndex>,
    /// The hosts that have joined and answer, and were never members.
    spare_hosts: BTreeSet<HostIndex>,
    /// It stays while its generation runs.
    attempt: Option<Attempt>,
    /// They answer, but `attempt` leaves them out. Their peers stop reporting the broken links then, which is no return.
    cut_off_processes: BTreeSet<ProcessId>,
    next_attempt_at: u64,
    /// When the current recovery began, passed its validation, or reached `furthest_step`.
    progress_at: u64,
    /// Repeated attempts that fail at the same step make no progress.
    furthest_step: Option<Step>,
    wait_cause: Option<Cause>,
    /// Why the statuses allow no attempt, and the tick since which they say so.
    unconfirmed_refusal: Option<(Cause, u64)>,
    /// The latest in the log of any process that has started a generation.
    seen_position: Option<CommitPosition>,
    checkpointer: Checkpointer,
    balancer: Balancer,
    /// A standby that has not taken over.
    is_standing_by: bool,
    /// A standby's additional timeout once a host has restarted, in which it attempts a takeover despite new host processes.
    restart_timeout: Duration,
}

impl Coordinator {
    pub fn new(replica: &Replica, settings: CoordinatorSettings) -> Coordinator {
        Coordinator {
            is_standing_by: settings.is_standby,
            restart_timeout: Duration::ZERO,
            checkpointer: Checkpointer::default(),
            balancer: Balancer::default(),
            settings,
            statuses: BTreeMap::new(),
            detector: FailureDetector::default(),
            remaining_hosts: replica.settings.hosts.clone(),
            lost_hosts: BTreeSet::new(),
            unreachable_hosts: BTreeSet::new(),
            spare_hosts: BTreeSet::new(),
            attempt: None,
            cut_off_processes: BTreeSet::new(),
            next_attempt_at: 0,
            progress_at: 0,
            furthest_step: None,
            wait_cause: None,
            unconfirmed_refusal: None,
            seen_position: None,
        }
    }

    pub fn handle_input(&mut self, replica: &mut Replica, input: Input) {
        let result = match input {
            Input::Tick => self.handle_tick(replica),
            Input::Message(Message { from: Address::Host(host), body: Body::Status(status), .. }) => {
                self.handle_status(replica, host, *status)
            }
            Input::StoreVersions(versions) => return replica.record_versions(&versions),
            Input::LargePacketLoss { host, is_present } => {
                self.unreachable_hosts.remove(&host);
                return self.unreachable_hosts.extend(is_present.then_some(host));
            }
            input => self.advance_attempt(replica, input),
        };
        replica.outputs.extend(result.err().map(Output::Stop));
    }

    fn handle_tick(&mut self, replica: &mut Replica) -> Result<(), Cause> {
        if replica.has_had_generation() {
            self.seen_position = self.seen_position.take().max(CommitPosition::new(&replica.log.create_summary()));
        }
        for host in replica.settings.hosts.clone().into_iter().chain(replica.list_joined_hosts()) {
            if !replica.state.get_generation().is_some_and(|it| it.excluded_hosts.contains(&host)) {
                replica.send_message(
                    Address::Host(host),
                    Body::Poll {
                        tick: replica.tick,
                        is_standby: self.is_standing_by,
                        seen_position: self.seen_position.clone(),
                    },
                );
            } else if replica.tick.is_multiple_of(EXCLUSION_INTERVAL_TICKS) {
                replica.send_message(Address::Host(host), Body::Exclude(host));
            }
        }
        self.review_hosts(replica)?;
        self.review_placement(replica)?;
        self.advance_attempt(replica, Input::Tick)?;
        if let Some(settings) = self.settings.replay.as_ref().filter(|_| self.is_running(replica)) {
            finalize_moves(replica, &self.statuses);
            replica.needs_recovery |= is_admission_finished(replica, &self.statuses);
            self.checkpointer.is_urgent = self.balancer.needs_checkpoint();
            self.checkpointer.handle_tick(replica, settings, &self.statuses);
        }
        self.check_timeout(replica)
    }

    fn handle_status(&mut self, replica: &mut Replica, host: HostIndex, status: HostStatus) -> Result<(), Cause> {
        if self.statuses.get(&host).is_some_and(|previous| previous.tick >= status.tick) {
            return Ok(());
        }
        // The links that an attempt has closed by its seals count as broken only while it lasts.
        let silent_peers = match self.attempt {
            Some(_) => &status.silent_peers,
            None => &(&status.silent_peers - &status.refusing_peers),
        };
        self.detector.record_answer(host, silent_peers, replica.tick);
        self.seen_position =
            self.seen_position.take().max(CommitPosition::new(&status.log).filter(|_| status.has_started));
        let process = status.process;
        if self.statuses.insert(host, status).is_some_and(|previous| previous.process == process) {
            return Ok(());
        }
        self.next_attempt_at = replica.tick;
        self.review_hosts(replica)
    }

    /// Ends an attempt or a generation that no longer fits the hosts, and begins the next attempt when it can.
    fn review_hosts(&mut self, replica: &mut Replica) -> Result<(), Cause> {
        if self.is_running(replica) {
            (self.progress_at, self.wait_cause, self.furthest_step) = (replica.tick, None, None);
            self.settings.declared_lost_hosts.clear();
        }
        self.update_lost_hosts(replica);
        let statuses = Vec::from_iter(self.iter_statuses(replica).map(|(_, status)| status));
        let spare_statuses = self.spare_hosts.iter().map(|host| &self.statuses[host]);
        let mut preempted = statuses
            .iter()
            .copied()
            .chain(spare_statuses)
            .filter(|status| status.generation > replica.generation)
            .peekable();
        let is_preempted = preempted.peek().is_some();
        if replica.has_had_generation() && preempted.any(|status| status.log.has_generation(status.generation)) {
            return Err(Cause::Replaced);
        }
        // Two standbys have taken over at once.
        if is_preempted && self.settings.is_standby && !self.is_standing_by && !replica.has_had_generation() {
            return Err(Cause::Replaced);
        }
        if let Some(attempt) = &self.attempt {
            let is_requested = replica.needs_recovery
                || statuses.iter().any(|it| it.needs_recovery && it.generation == replica.generation);

            // Nothing moves on the wall clock, so a generation without a lost host would gain nothing.
            let may_keep_lost_hosts = self.is_running(replica) && replica.settings.is_wall_clock;
            let is_spare_lost =
                |host, process| !self.spare_hosts.contains(host) || self.statuses[host].process != process;
            let has_lost_member =
                attempt.members.iter().any(|(host, &process)| match self.remaining_hosts.contains(host) {
                    true => self.lost_hosts.contains(host),
                    false => is_spare_lost(host, process),
                });
            let has_new_process = self.iter_candidates(replica).any(|(host, process)| {
                attempt.members.get(&host) != Some(&process) && !self.cut_off_processes.contains(&process)
            });
            if is_preempted && replica.has_had_generation() {
                // The newer coordinator goes first. If it is refused or lost, this one continues.
                self.next_attempt_at = replica.tick + BACKOFF_TICKS + convert_to_ticks(self.settings.failover_timeout);
            } else if is_preempted {
                self.next_attempt_at = replica.tick + BACKOFF_TICKS;
            } else if !(has_new_process || (has_lost_member && !may_keep_lost_hosts) || is_requested) {
                return Ok(());
            }
            self.attempt = None;
        }
        if self.is_standing_by && !self.is_coordinator_lost(replica) {
            // The silence of a process that has never heard a coordinator counts from its start.
            let has_coordinator = |status: &HostStatus| {
                status.coordinator_silence_ticks < status.uptime_ticks.min(self.get_coordinator_timeout_ticks())
            };
            if self.iter_statuses(replica).any(|(_, status)| has_coordinator(status)) {
                (self.progress_at, self.wait_cause, self.restart_timeout) = (replica.tick, None, Duration::ZERO);
                return Ok(());
            }
            if self.iter_statuses(replica).next().is_none() {
                return Ok(());
            }
            self.restart_timeout = self.settings.failover_timeout;
            // A restarted host delays the takeover only until `host_timeout`, so that an attempt precedes the standby's timeout.
            let delay_ticks = convert_to_ticks(self.settings.host_timeout).max(self.get_coordinator_timeout_ticks());
            if replica.tick - self.progress_at <= delay_ticks {
                return Ok(());
            }
        }
        if replica.tick >= self.next_attempt_at { self.begin_attempt(replica, false, None) } else { Ok(()) }
    }

    /// Replaces a running generation if a host joins, leaves or is slow.
    fn review_placement(&mut self, replica: &mut Replica) -> Result<(), Cause> {
        let hosts = &self.remaining_hosts | &self.spare_hosts;
        let can_move_nodes = self.settings.replay.is_some();
        let is_leaving = |host: &HostIndex| self.statuses.get(host).is_some_and(|status| status.is_leaving);
        let is_surplus = |host: &HostIndex| is_leaving(host) || self.settings.surplus_hosts.contains(host);
        let leaving_hosts = [&is_surplus as &dyn Fn(&HostIndex) -> bool, &is_leaving]
            .map(|is_selected| BTreeSet::from_iter(hosts.iter().copied().filter(is_selected)))
            .into_iter()
            .find(|selected| can_move_nodes && *selected != hosts);
        if leaving_hosts.is_none() && !self.is_standing_by {
            let hosts = hosts.iter().filter(|host| is_leaving(host));
            hosts.for_each(|&host| replica.send_message(Address::Host(host), Body::RefuseHandover));
        }
        self.balancer.leaving_hosts = leaving_hosts.unwrap_or_default();
        if !self.is_running(replica) || !can_move_nodes {
            return Ok(());
        }
        if self.attempt.as_ref().is_some_and(|attempt| attempt.placement.is_planned) {
            self.balancer.reset_backoff();
        }
        let hosts = hosts.into_iter().filter(|&host| self.detector.is_answering(host, replica.tick));
        let statuses = hosts.map(|host| (host, &self.statuses[&host])).collect();
        self.balancer.measure_speeds(replica, &statuses);
        let Some(placement) = self.balancer.plan_change(replica, &statuses) else { return Ok(()) };
        self.begin_attempt(replica, false, Some(placement))
    }

    fn get_coordinator_timeout_ticks(&self) -> u64 {
        convert_to_ticks(self.settings.failover_timeout).max(SILENCE_TICKS)
    }

    /// Returns whether most hosts, or all that answer, have timed out on the coordinator.
    fn is_coordinator_lost(&self, replica: &Replica) -> bool {
        let timeout_ticks = self.get_coordinator_timeout_ticks();
        let statuses = Vec::from_iter(self.iter_statuses(replica).map(|(_, status)| status));
        let timeout_count = statuses.iter().filter(|it| it.coordinator_silence_ticks >= timeout_ticks).count();
        timeout_count > 0 && (timeout_count == statuses.len() || 2 * timeout_count > self.remaining_hosts.len())
    }

    fn update_lost_hosts(&mut self, replica: &mut Replica) {
        let tick = replica.tick;
        let answering_hosts = self.statuses.keys().copied().filter(|&host| self.detector.is_answering(host, tick));
        let generation = if self.is_running(replica) {
            replica.state.get_generation().cloned()
        } else {
            let own_log = replica.log.create_summary();
            let survey = self.create_survey(replica, &own_log, answering_hosts.clone());
            let LogSummary { started_generation, later_generations, .. } = survey.get_latest_log();
            started_generation.iter().chain(later_generations).for_each(|it| replica.learn_hosts(&it.joined_hosts));
            started_generation.clone()
        };
        self.remaining_hosts = list_remaining_hosts(&replica.settings, generation.as_deref());
        // A process that has started in an unknown generation is of another timeline.
        let is_spare = |host: &HostIndex| {
            generation.as_ref().is_some_and(|it| !it.excluded_hosts.contains(host))
                && !self.remaining_hosts.contains(host)
                && replica.list_joined_hosts().contains(host)
                && !self.statuses[host].has_started
        };
        self.spare_hosts = answering_hosts.filter(is_spare).collect();
        replica.list_joined_hosts().for_each(|host| self.detector.add_host(host, tick));
        // No peer talks to a process that has not been sealed.
        for (&host, _) in self.statuses.iter().filter(|(_, status)| status.generation == GenerationId::default()) {
            self.detector.reset_links(host);
        }
        let timeout_ticks = convert_to_ticks(self.settings.failover_timeout);
        self.lost_hosts = self.detector.list_lost_hosts(&self.remaining_hosts, timeout_ticks, replica.tick);
        let can_replay =
            replica.state.get_generation().is_some_and(|it| it.build.is_some()) && replica.state.checkpoint.is_some();
        let lost_hosts = &self.lost_hosts | &(&self.unreachable_hosts & &self.remaining_hosts);
        if can_replay && lost_hosts != self.remaining_hosts {
            self.lost_hosts = lost_hosts;
        }
    }

    fn begin_attempt(
        &mut self,
        replica: &mut Replica,
        must_stop_all_nodes: bool,
        planned_placement: Option<Placement>,
    ) -> Result<(), Cause> {
        let departing_hosts = planned_placement.as_ref().map(|it| it.departing_hosts.clone()).unwrap_or_default();
        let mut members = BTreeMap::from_iter(self.iter_candidates(replica));
        let absent_hosts = &self.remaining_hosts - &members.keys().copied().collect();
        if members.is_empty() || !absent_hosts.is_subset(&self.lost_hosts) {
            if replica.tick >= SILENCE_TICKS {
                self.report_wait(replica, Cause::SilentHosts(absent_hosts));
            }
            return Ok(());
        }
        // Its log may show that those of all others are old copies.
        if !replica.has_had_generation() && self.detector.has_unheard_host(replica.tick) {
            return Ok(());
        }
        // Declared hosts that are only cut off from this coordinator could continue the run with the other one.
        let witness_ticks = convert_to_ticks(self.settings.witness_timeout);
        let has_other_coordinator =
            |status: &HostStatus| status.other_coordinator_silence_ticks.is_some_and(|it| it < witness_ticks);
        let busy_hosts = self.statuses.iter().filter(|(_, status)| has_other_coordinator(status));
        let busy_hosts = BTreeSet::from_iter(busy_hosts.map(|(&host, _)| host));
        if !busy_hosts.is_empty() && !absent_hosts.is_disjoint(&self.settings.declared_lost_hosts) {
            self.report_wait(replica, Cause::OtherCoordinator(busy_hosts));
            return Ok(());
        }
        members.extend(self.spare_hosts.iter().map(|&host| (host, self.statuses[&host].process)));
        members.retain(|host, _| !departing_hosts.contains(host));
        let own_log = replica.log.create_summary();
        let survey = self.create_survey(replica, &own_log, members.keys().copied());
        let latest_log = survey.get_latest_log();
        // So may the log of a host that has joined later, which only its own report can reveal.
        let has_listened = |host: &HostIndex| {
            let status = &self.statuses[host];
            status.has_started || status.uptime_ticks >= witness_ticks
        };
        let may_have_joins = !replica.settings.is_wall_clock && latest_log.started_generation.is_some();
        if !replica.has_had_generation() && may_have_joins && !members.keys().any(has_listened) {
            return Ok(());
        }
        // A standby continues a run, and never begins one again on hosts that have lost it.
        if self.settings.is_standby && latest_log.started_generation.is_none() {
            return self.confirm_refusal(replica, Cause::NoMajority(self.remaining_hosts.clone()));
        }
        if self.settings.is_from_bundle && latest_log.started_generation.is_none() {
            return self.confirm_refusal(replica, Cause::NoLog(self.remaining_hosts.clone()));
        }
        // A coordinator that cannot succeed must not seal the hosts of one that works.
        if let Err(cause) = survey.check_quorum(&replica.settings, latest_log, &self.settings.declared_lost_hosts) {
            return self.confirm_refusal(replica, cause);
        }
        let was_member =
            |host| latest_log.started_generation.iter().any(|it| it.members.get(host) == members.get(host));
        let must_stop = |&host: &_| must_stop_all_nodes || (replica.settings.is_wall_clock && !was_member(host));
        let stopping_hosts = members.keys().filter(must_stop).copied().collect();
        let sealed_numbers = members.keys().map(|host| self.statuses[host].generation.number);
        let number = sealed_numbers.fold(survey.get_highest_number().max(replica.generation.number), u64::max) + 1;
        // Multiplying by an odd number keeps the id as random as that of the process.
        let generation = GenerationId { number, id: replica.process.wrapping_mul(2 * number + 1) };
        let cut_off_hosts = self.iter_statuses(replica).filter(|(host, _)| !members.contains_key(host));
        self.cut_off_processes = cut_off_hosts.map(|(_, status)| status.process).collect();
        self.unconfirmed_refusal = None;
        let mut placement = planned_placement
            .unwrap_or_else(|| self.balancer.create_placement(&replica.settings, &members.keys().copied().collect()));
        placement.needs_replay = !absent_hosts.is_disjoint(&self.unreachable_hosts);
        let absent_hosts = &absent_hosts | &departing_hosts;
        self.attempt = Some(Attempt::begin(
            replica,
            generation,
            members,
            stopping_hosts,
            self.seen_position.clone(),
            absent_hosts,
            placement,
        ));
        Ok(())
    }

    fn advance_attempt(&mut self, replica: &mut Replica, input: Input) -> Result<(), Cause> {
        let Some(attempt) = &mut self.attempt else {
            if let Input::Message(message) = input {
                replica.handle_message(message);
            }
            return Ok(());
        };
        let was_validated = attempt.phase > Phase::CheckingShards;
        let result = attempt.handle_input(replica, &self.settings, input);
        // The process that takes over would not have this one's position.
        if self.is_standing_by && attempt.has_lost_entries {
            return Err(Cause::LostEntries);
        }
        if attempt.is_sealed() && std::mem::take(&mut self.is_standing_by) {
            replica.outputs.insert(0, Output::TakeOver);
        }
        let Err(abort) = result else {
            if !was_validated && attempt.phase > Phase::CheckingShards {
                (self.wait_cause, self.furthest_step) = (None, None);
            }
            if !replica.is_started() && Some(attempt.get_step()) > self.furthest_step {
                (self.progress_at, self.furthest_step) = (replica.tick, Some(attempt.get_step()));
                replica.outputs.push(Output::RecoveryAdvanced);
            }
            return Ok(());
        };
        let was_planned = attempt.placement.is_planned;
        if attempt.placement.needs_replay && matches!(abort, Abort::Unplanned) {
            self.unreachable_hosts.clear();
        }
        (self.attempt, self.next_attempt_at) = (None, replica.tick + if was_planned { 0 } else { BACKOFF_TICKS });
        match abort {
            Abort::StaleStatus | Abort::Unplanned => Ok(()),
            Abort::StopAllNodes => {
                self.update_lost_hosts(replica);
                self.begin_attempt(replica, true, None)
            }
            Abort::Refused(cause) => self.handle_refusal(replica, cause),
        }
    }

    /// Statuses from before and after a stall of this process describe no real state, so a refusal needs new ones.
    fn confirm_refusal(&mut self, replica: &mut Replica, cause: Cause) -> Result<(), Cause> {
        self.unconfirmed_refusal.take_if(|(previous, _)| *previous != cause);
        let (_, first_tick) = *self.unconfirmed_refusal.get_or_insert((cause.clone(), replica.tick));
        let is_confirmed = self.iter_statuses(replica).all(|(_, status)| status.tick > first_tick);
        if is_confirmed { self.handle_refusal(replica, cause) } else { Ok(()) }
    }

    /// A `resume` that has heard every host fails at once. A running run gives the user time to restart a host.
    fn handle_refusal(&mut self, replica: &mut Replica, cause: Cause) -> Result<(), Cause> {
        self.unreachable_hosts.clear();
        let is_resuming = !replica.has_had_generation() && !self.settings.is_standby;
        let is_silent = |host: &HostIndex| !self.detector.is_answering(*host, replica.tick);
        let awaits_spare =
            matches!(&cause, Cause::NoMajority(hosts) if hosts.difference(&self.remaining_hosts).any(is_silent));
        if matches!(cause, Cause::Replaced | Cause::RunComplete(_))
            || (is_resuming && self.lost_hosts.is_empty() && !awaits_spare)
        {
            return Err(cause);
        }
        self.report_wait(replica, cause);
        Ok(())
    }

    fn report_wait(&mut self, replica: &mut Replica, cause: Cause) {
        if self.wait_cause.as_ref() != Some(&cause) {
            replica.outputs.push(Output::Wait(cause.clone()));
            self.wait_cause = Some(cause);
        }
    }

    fn check_timeout(&mut self, replica: &mut Replica) -> Result<(), Cause> {
        let is_unstarted =
            |host| !self.statuses.contains_key(host) && !self.settings.declared_lost_hosts.contains(host);
        if self.settings.is_start_manual
            && !replica.has_had_generation()
            && self.remaining_hosts.iter().any(is_unstarted)
        {
            self.progress_at = replica.tick;
        }
        let phase = self.attempt.as_ref().map(|attempt| attempt.phase);
        let has_own_timeout = matches!(phase, Some(Phase::FinishingRebuilds | Phase::CheckingShards));
        let witness_timeout = if replica.has_had_generation() { Duration::ZERO } else { self.settings.witness_timeout };
        let restart_timeout = if self.is_standing_by { self.restart_timeout } else { Duration::ZERO };
        let timeout = self.settings.host_timeout.saturating_add(witness_timeout).saturating_add(restart_timeout);
        if has_own_timeout || replica.tick - self.progress_at <= convert_to_ticks(timeout) {
            return Ok(());
        }
        let awaited_hosts = self.attempt.as_ref().map(Attempt::list_awaited_hosts).filter(|hosts| !hosts.is_empty());
        Err(self
            .wait_cause
            .clone()
            .unwrap_or(Cause::SilentHosts(awaited_hosts.unwrap_or(self.remaining_hosts.clone()))))
    }

    fn is_running(&self, replica: &Replica) -> bool {
        self.attempt.is_some() && replica.is_started()
    }

    /// Iterates over the remaining hosts that answer.
    fn iter_statuses(&self, replica: &Replica) -> impl Iterator<Item = (HostIndex, &HostStatus)> + use<'_> {
        let tick = replica.tick;
        let hosts = self.remaining_hosts.iter().filter(move |&&host| self.detector.is_answering(host, tick));
        hosts.map(|&host| (host, &self.statuses[&host]))
    }

    /// Iterates over the processes with which an attempt would begin now.
    fn iter_candidates(&self, replica: &Replica) -> impl Iterator<Item = (HostIndex, ProcessId)> + use<'_> {
        let statuses = self.iter_statuses(replica).filter(|(host, _)| !self.lost_hosts.contains(host));
        statuses.map(|(host, status)| (host, status.process))
    }

    fn create_survey<'a>(
        &'a self,
        replica: &Replica,
        own_log: &'a LogSummary,
        hosts: impl Iterator<Item = HostIndex>,
    ) -> Survey<'a> {
        let get_log = |host| {
            let &HostStatus { process, ref log, has_started, .. } = &self.statuses[&host];
            Answer { host, process, log, has_started }
        };
        Survey::new(replica.process, own_log, hosts.map(get_log))
    }
}

/// Returns whether every member of an admission-only generation has prepared its replay.
fn is_admission_finished(replica: &Replica, statuses: &BTreeMap<HostIndex, HostStatus>) -> bool {
    let has_finished = |host| statuses.get(host).is_some_and(|it| it.finished_replay == Some(replica.generation));
    replica.state.lineage.is_admission_only()
        && replica.state.get_generation().is_some_and(|generation| generation.members.keys().all(has_finished))
}
