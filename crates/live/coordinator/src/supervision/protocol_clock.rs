//! On the protocol clock the coordinator starts an epoch for each new set of host processes, moves the nodes of lost
//! hosts, says for what the clock waits, and stops a run that nothing helps.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use anyhow::Result;
use slotsim_agent::exclusion::LEASE_DURATION;
use slotsim_channel::generate_random_bytes;
use slotsim_control::failover::{list_moves, select_cut_hosts};
use slotsim_control::membership::{EpochStart, Membership, select_start_time};
use slotsim_control::plan::{HostPhase, HostState, Plan};
use slotsim_control::stopwatch::{ChangeTimer, Stopwatch};
use slotsim_results::{FailureKind, Measurement};
use slotsim_scenario::Scenario;
use slotsim_types::{Config, Nanos};

use super::failover_check::{FailoverCase, FailoverCheck};
use super::health::{HostHealth, REPORT_TIMEOUT};
use super::{Reaction, RejoinCheck, Supervisor};
use crate::Notification;
use crate::hosts::Hosts;
use crate::injection::SharedPlan;

/// A shorter wait is neither shown nor recorded.
const MIN_STALL_DURATION: Duration = Duration::from_secs(2);
const MAX_NAMED_CAUSE_COUNT: usize = 3;
/// The lease of a lost host ends within this time after the coordinator and the members have stopped contacting it.
const LEASE_EXPIRY_DELAY: Duration = LEASE_DURATION.saturating_add(Duration::from_millis(500));

/// A wait of the clock that is in progress.
struct Stall {
    time: Nanos,
    wall_duration: Duration,
    /// What the user was last told, and at which duration.
    shown_cause: (String, Duration),
    /// `None` if it waits for no particular host.
    host: Option<usize>,
}

pub struct ProtocolSupervisor {
    config: Arc<Config>,
    stopwatch: Stopwatch,
    healths: Vec<HostHealth>,
    clock_timer: ChangeTimer<Nanos>,
    /// When the clock was last seen to move. Unlike `stopwatch`, it counts the time in which this thread got no core.
    moved_at: Instant,
    /// Increases while the checker works.
    checker_step_count: Arc<AtomicU64>,
    /// Follows the clock, the checker and the provers. A wait for something that is merely slow has no timeout.
    progress_timer: ChangeTimer<(Nanos, u64, u64)>,
    stall: Option<Stall>,
    /// The epoch and the number of node exits when the clock last moved.
    restart_counts: (u64, usize),
    /// A coordinator starts with an epoch of its own, whatever its predecessor left unfinished.
    has_proposed: bool,
    failover_check: FailoverCheck,
    rejoin_check: RejoinCheck,
    /// The cause for which no epoch is proposed, while every member answers.
    rejoin_refusal: Option<String>,
    timed_out_hosts: Vec<usize>,
    /// The hosts that have timed out and have not returned, also while another broken link defers their failover.
    absent_hosts: BTreeSet<usize>,
    /// When a host that had timed out last returned.
    returned_at: Option<Duration>,
    /// The lost hosts that neither the coordinator nor any member heard at their exclusion, so that their leases had expired.
    expired_lease_hosts: BTreeSet<usize>,
    /// Measures for how long every member has accepted the proposed epoch.
    acceptance_timer: ChangeTimer<u64>,
}

impl Supervisor for ProtocolSupervisor {
    fn supervise_hosts(
        &mut self,
        hosts: &dyn Hosts,
        states: &[HostState],
        shared_plan: &SharedPlan,
    ) -> Result<Vec<Reaction>> {
        let (plan, now) = (shared_plan.get_copy(), self.stopwatch.read_time());
        if let Some(membership) = hosts.find_newer_membership(plan.membership.epoch) {
            anyhow::ensure!(!self.has_proposed, "another coordinator has taken over the run");
            return shared_plan.adopt_membership(membership).map(|()| Vec::new());
        }
        let Membership { epoch, proposal_id, .. } = plan.membership;
        let mut acceptances = plan.iter_remaining_hosts().filter_map(|index| states[index].acceptance);
        anyhow::ensure!(
            !(self.has_proposed && acceptances.any(|it| it.epoch == epoch && it.proposal_id != proposal_id)),
            "another coordinator has also proposed epoch {epoch}; if it ends too, resume the run from one directory"
        );
        self.update_healths(hosts, states, &plan, now);
        let time = plan.get_time().unwrap_or(0);
        let wait_duration = self.clock_timer.measure_age(time, now);
        let mut reactions = self.follow_stall(states, &plan, time, wait_duration, now);

        let lost_hosts = self.list_lost_hosts(&plan, now);
        let members: Vec<_> = plan.iter_remaining_hosts().filter(|index| !lost_hosts.contains(index)).collect();
        let is_current = |index: &usize| plan.membership.process_ids.get(index) == Some(&states[*index].process_id);
        let is_available = |&index: &usize| {
            self.healths[index].is_answering()
                && matches!(states[index].get_phase(&plan), HostPhase::Listening | HostPhase::Running)
        };
        let are_members_available = members.iter().all(is_available);
        let refusal = are_members_available.then(|| self.rejoin_check.find_refusal(&self.config, &plan, states));
        self.rejoin_refusal = refusal.flatten();
        let case = (are_members_available && !lost_hosts.is_empty())
            .then(|| FailoverCase::new(&self.config, &plan, states, &members));
        let is_failover_safe = self.failover_check.poll_approval(case.zip(hosts.get_cluster()), &plan, now);
        if self.has_proposed && lost_hosts.is_empty() && members.iter().all(is_current) {
            self.start_epoch(states, &plan, shared_plan, self.moved_at.elapsed(), now)?;
        } else if are_members_available
            && self.rejoin_refusal.is_none()
            && (lost_hosts.is_empty() || is_failover_safe)
            && self.propose_epoch(states, shared_plan, plan.revision, &members, &lost_hosts)?
        {
            let describe_move =
                |&index| format!("{} is lost; its nodes start on the other hosts", plan.get_host_name(index));
            reactions.extend(lost_hosts.iter().map(describe_move).map(Notification::Warning).map(Reaction::Notify));
        }
        Ok(reactions)
    }
}

impl ProtocolSupervisor {
    pub fn new(
        config: Arc<Config>,
        scenario: Scenario,
        host_count: usize,
        checker_step_count: Arc<AtomicU64>,
        rejoin_check: RejoinCheck,
    ) -> ProtocolSupervisor {
        ProtocolSupervisor {
            failover_check: FailoverCheck::new(config.clone(), scenario),
            rejoin_check,
            rejoin_refusal: None,
            config,
            stopwatch: Stopwatch::start(),
            healths: vec![HostHealth::default(); host_count],
            clock_timer: ChangeTimer::default(),
            moved_at: Instant::now(),
            checker_step_count,
            progress_timer: ChangeTimer::default(),
            stall: None,
            restart_counts: (0, 0),
            has_proposed: false,
            timed_out_hosts: Vec::new(),
            absent_hosts: BTreeSet::new(),
            returned_at: None,
            expired_lease_hosts: BTreeSet::new(),
            acceptance_timer: ChangeTimer::default(),
        }
    }

    fn update_healths(&mut self, hosts: &dyn Hosts, states: &[HostState], plan: &Plan, now: Duration) {
        let mut is_connected = Vec::new();
        for (index, (health, state)) in self.healths.iter_mut().zip(states).enumerate() {
            health.update_timers(state, hosts.get_answer_count(index), now);
            is_connected
                .push(health.is_answering() && plan.membership.process_ids.get(&index) == Some(&state.process_id));
        }
        self.healths.iter_mut().for_each(|health| health.reset_link_timers(|peer| !is_connected[peer]));
    }

    /// Returns the members that have not answered the coordinator, or another member, for the failover timeout.
    ///
    /// Hosts that fail together return one by one, so each return gives the others that timeout again.
    fn list_lost_hosts(&mut self, plan: &Plan, now: Duration) -> Vec<usize> {
        let list_links = |min_duration| {
            let iter_links =
                |index: usize| self.healths[index].iter_silent_peers(min_duration).map(move |peer| [index, peer]);
            plan.iter_remaining_hosts().flat_map(iter_links).collect::<Vec<_>>()
        };
        // The reports of one cut arrive one by one, so the links that have not timed out yet count too.
        let mut hosts = select_cut_hosts(list_links(Duration::ZERO));
        let timed_out_links = list_links(plan.failover_timeout.max(REPORT_TIMEOUT));
        // Each host needs a timed-out link that no earlier one explains, because every host has one to a cut-off host.
        let mut unexplained_links = timed_out_links.clone();
        if !hosts.iter().all(|host| unexplained_links.extract_if(.., |link| link.contains(host)).count() > 0) {
            hosts.clear();
        }
        // A link that has not timed out is no evidence of a return.
        let mut failed_hosts = select_cut_hosts(timed_out_links);
        for index in plan.iter_remaining_hosts().filter(|&index| self.healths[index].silence >= plan.failover_timeout) {
            hosts.push(index);
            failed_hosts.push(index);
        }
        hosts.sort_unstable();
        hosts.dedup();
        let has_returned = |index| !failed_hosts.contains(index) && !plan.membership.lost_hosts.contains_key(index);
        if self.absent_hosts.iter().any(has_returned) {
            self.returned_at = Some(now);
        }
        self.absent_hosts.extend(&hosts);
        self.absent_hosts.retain(|index| failed_hosts.contains(index));
        self.timed_out_hosts.clone_from(&hosts);
        if self.returned_at.is_some_and(|time| now - time < plan.failover_timeout) { Vec::new() } else { hosts }
    }

    /// Returns false, and moves no node, if a fault command has changed the plan since `checked_revision`.
    fn propose_epoch(
        &mut self,
        states: &[HostState],
        plan: &SharedPlan,
        checked_revision: u64,
        members: &[usize],
        lost_hosts: &[usize],
    ) -> Result<bool> {
        plan.update(|plan| {
            if !lost_hosts.is_empty() && plan.revision != checked_revision {
                return Ok(false);
            }
            self.has_proposed = true;
            let has_expired = |host: &usize| {
                self.healths[*host].silence >= LEASE_EXPIRY_DELAY
                    && members.iter().all(|&index| states[index].silent_peers.contains(host))
            };
            self.expired_lease_hosts.extend(lost_hosts.iter().copied().filter(has_expired));
            let moves = list_moves(&self.config, &plan.list_node_hosts(&self.config), members);
            let membership = &mut plan.membership;
            membership.moves.extend(moves);
            membership.lost_hosts.extend(lost_hosts.iter().map(|&index| (index, None)));
            membership.process_ids = members.iter().map(|&index| (index, states[index].process_id)).collect();
            (membership.epoch, membership.start) = (membership.epoch + 1, None);
            membership.proposal_id = u64::from_le_bytes(generate_random_bytes()?);
            Ok(true)
        })
    }

    /// Starts the proposed epoch once every member has accepted it, and the lease of every lost host has expired.
    fn start_epoch(
        &mut self,
        states: &[HostState],
        plan: &Plan,
        shared_plan: &SharedPlan,
        wait_duration: Duration,
        now: Duration,
    ) -> Result<()> {
        let get_acceptance =
            |index: usize| states[index].acceptance.filter(|it| it.proposal_id == plan.membership.proposal_id);
        let acceptances: Option<Vec<_>> = plan.iter_remaining_hosts().map(get_acceptance).collect();
        let Some(acceptances) = acceptances.filter(|_| plan.membership.start.is_none()) else { return Ok(()) };
        let may_have_lease = (plan.membership.lost_hosts.iter())
            .any(|(index, moved_at)| moved_at.is_none() && !self.expired_lease_hosts.contains(index));
        if may_have_lease && self.acceptance_timer.measure_age(plan.membership.epoch, now) < LEASE_EXPIRY_DELAY {
            return Ok(());
        }
        let min_time = self.config.get_slot_start(plan.get_start_slot(&self.config)).max(plan.get_time().unwrap_or(0));
        let time = select_start_time(&acceptances, min_time).max(min_time);
        shared_plan.update(|plan| {
            plan.membership.lost_hosts.values_mut().for_each(|moved_at| _ = moved_at.get_or_insert(time));
            plan.membership.start = Some(EpochStart { time, wall_time_lost: wait_duration.as_nanos() as Nanos });
            Ok(())
        })
    }

    /// Shows a wait of the clock while it lasts, records it when it ends, and stops the run if it is too long.
    fn follow_stall(
        &mut self,
        states: &[HostState],
        plan: &Plan,
        time: Nanos,
        duration: Duration,
        now: Duration,
    ) -> Vec<Reaction> {
        let mut reactions = Vec::new();
        let restart_counts = (plan.membership.epoch, states.iter().map(|state| state.unexpected_exits.len()).sum());
        // A wait that ended with a restart is recorded as that failure.
        if let Some(stall) =
            self.stall.take_if(|stall| stall.time != time).filter(|_| self.restart_counts == restart_counts)
        {
            let (host, wall_time_lost) =
                (stall.host.map(|index| index as u32), stall.wall_duration.as_nanos() as Nanos);
            let measurement =
                Measurement::UnplannedFailure { kind: FailureKind::Stall, node: None, host, wall_time_lost };
            reactions.push(Reaction::Record(stall.time, measurement));
        }
        if duration.is_zero() {
            (self.restart_counts, self.moved_at) = (restart_counts, Instant::now());
        }
        let checker_step_count = self.checker_step_count.load(Ordering::Relaxed);
        let wait = (duration >= MIN_STALL_DURATION).then(|| self.find_wait_cause(states, plan, time));
        let progress = (time, checker_step_count, states.iter().map(|state| state.blocked_answer_count).sum());
        let idle_duration = self.progress_timer.measure_age(progress, now);
        let Some((host, cause)) = wait else { return reactions };
        let has_timed_out = idle_duration >= plan.host_timeout && !self.failover_check.is_running();
        let Some(cause) = cause.or(has_timed_out.then(|| "its hosts, which all answer and report no cause".into()))
        else {
            return reactions;
        };
        let wall_duration = self.moved_at.elapsed();
        let stall = self.stall.get_or_insert(Stall { time, wall_duration, shown_cause: Default::default(), host });
        if has_timed_out {
            let refusal = self.failover_check.get_refusal().filter(|_| !self.timed_out_hosts.is_empty());
            let refusal = refusal.iter().map(|cause| format!("; no nodes were moved, because {cause}"));
            let text = format!("the clock has waited longer than --host-timeout ({:?}) for {cause}", plan.host_timeout);
            reactions.push(Reaction::Stop(text + &refusal.collect::<String>()));
        } else if stall.shown_cause.0 != cause && duration >= stall.shown_cause.1 + MIN_STALL_DURATION {
            stall.shown_cause = (cause.clone(), duration);
            reactions.push(Reaction::Notify(Notification::Waiting(cause)));
        }
        (stall.wall_duration, stall.host) = (wall_duration, stall.host.or(host));
        reactions
    }

    /// Returns the first host for which the clock waits, and the cause if one is known.
    fn find_wait_cause(&self, states: &[HostState], plan: &Plan, time: Nanos) -> (Option<usize>, Option<String>) {
        let describe_wait = |index: usize| {
            Some((index, self.healths[index].describe_wait(&plan.get_host_name(index), &states[index])?))
        };
        let (hosts, causes): (Vec<_>, Vec<_>) = plan.iter_remaining_hosts().filter_map(describe_wait).unzip();
        if self.rejoin_refusal.is_some() {
            (hosts.first().copied(), self.rejoin_refusal.clone())
        } else if let Some((named, others @ [_, ..])) = causes.split_at_checked(MAX_NAMED_CAUSE_COUNT) {
            (Some(hosts[0]), Some(format!("{}, and for {} more hosts", named.join(", for "), others.len())))
        } else if let Some(&host) = hosts.first() {
            (Some(host), Some(causes.join(", and for ")))
        } else {
            let is_at_limit = plan.clock_table.as_ref().is_some_and(|table| time >= table.get_checker_limit());
            (None, is_at_limit.then(|| "the checker".into()))
        }
    }
}

#[cfg(test)]
mod tests {
    use slotsim_clock::ClockTable;

    use super::*;
    use slotsim_control::layout::Layout;
    use slotsim_control::membership::Acceptance;
    use slotsim_control::setup::{create_unkeyed_config, parse_scenario};

    const HOST_COUNT: usize = 5;

    fn create_supervisor() -> (ProtocolSupervisor, Plan) {
        let scenario = parse_scenario("slots = 1").unwrap();
        let plan = Plan {
            hosts: vec![String::new(); HOST_COUNT],
            failover_timeout: Duration::from_secs(30),
            host_timeout: Duration::from_secs(120),
            clock_table: Some(Arc::new(ClockTable::create().unwrap())),
            ..Plan::default()
        };
        (
            ProtocolSupervisor::new(
                Arc::new(create_unkeyed_config(&scenario)),
                scenario,
                HOST_COUNT,
                Arc::default(),
                RejoinCheck::default(),
            ),
            plan,
        )
    }

    #[test]
    fn failover_waits_for_the_lease_of_a_host_that_its_peers_still_answered() {
        for (silent_peers, coordinator_silence_seconds, expected_second) in
            [(vec![], 30, 103), (vec![3], 30, 103), (vec![4], 30, 100), (vec![4], 2, 103)]
        {
            let ((mut supervisor, plan), directory) = (create_supervisor(), tempfile::tempdir().unwrap());
            let shared_plan = SharedPlan::create(Layout::new(directory.path()).unwrap(), plan, None).unwrap();
            let mut states = vec![HostState { silent_peers, ..HostState::default() }; HOST_COUNT];
            supervisor.healths[4].silence = Duration::from_secs(coordinator_silence_seconds);
            assert!(supervisor.propose_epoch(&states, &shared_plan, 0, &[0, 1, 2, 3], &[4]).unwrap());
            let plan = shared_plan.get_copy();
            let Membership { epoch, proposal_id, .. } = plan.membership;
            for state in &mut states {
                state.acceptance = Some(Acceptance { epoch, proposal_id, time: 0, is_running: true });
            }
            let start_second = (100..110).find(|&second| {
                supervisor
                    .start_epoch(&states, &plan, &shared_plan, Duration::ZERO, Duration::from_secs(second))
                    .unwrap();
                shared_plan.get_copy().membership.start.is_some()
            });
            assert_eq!(start_second, Some(expected_second));
        }
    }

    #[test]
    fn lease_has_not_expired_while_any_member_hears_the_lost_host() {
        let ((mut supervisor, plan), directory) = (create_supervisor(), tempfile::tempdir().unwrap());
        let shared_plan = SharedPlan::create(Layout::new(directory.path()).unwrap(), plan, None).unwrap();
        let mut states = vec![HostState { silent_peers: vec![4], ..HostState::default() }; HOST_COUNT];
        states[2].silent_peers.clear();
        supervisor.healths[4].silence = Duration::from_secs(30);
        assert!(supervisor.propose_epoch(&states, &shared_plan, 0, &[0, 1, 2, 3], &[4]).unwrap());
        assert_eq!(supervisor.expired_lease_hosts, BTreeSet::new());
    }

    /// Yields the hosts that count as lost in each second. `get_report` maps a host and a second to its number of reports and
    /// its silent peers.
    fn iter_lost_hosts(get_report: impl Fn(usize, u64) -> (u64, Vec<usize>)) -> impl Iterator<Item = Vec<usize>> {
        let (mut supervisor, plan) = create_supervisor();
        (0..100).map(move |second| {
            let now = Duration::from_secs(second);
            for (index, health) in supervisor.healths.iter_mut().enumerate() {
                let (report_count, silent_peers) = get_report(index, second);
                health.update_timers(&HostState { report_count, silent_peers, ..HostState::default() }, None, now);
            }
            supervisor.list_lost_hosts(&plan, now)
        })
    }

    fn find_lost_hosts(get_report: impl Fn(usize, u64) -> (u64, Vec<usize>)) -> Option<Vec<usize>> {
        iter_lost_hosts(get_report).find(|hosts| !hosts.is_empty())
    }

    #[test]
    fn flapping_link_defers_the_failover_of_another_host_only_while_it_is_down() {
        let lost_hosts = Vec::from_iter(iter_lost_hosts(|index, second| match index {
            4 => (second, vec![0, 1, 2, 3]),
            1 if second % 10 == 1 => (second, vec![2, 4]),
            _ => (second, vec![4]),
        }));
        assert_eq!(lost_hosts[29..33], [vec![], vec![4], vec![], vec![4]]);
    }

    #[test]
    fn return_of_a_cut_off_host_restarts_the_timeout_of_another() {
        let lost_hosts = Vec::from_iter(iter_lost_hosts(|index, second| match (index, second) {
            (0, ..35) => (second, vec![3]),
            (1, _) => (second, vec![4]),
            _ => (second, Vec::new()),
        }));
        assert_eq!([34, 35, 64, 65].map(|second| lost_hosts[second].clone()), [vec![3, 4], vec![], vec![], vec![4]]);
    }

    #[test]
    fn cut_off_host_is_lost_although_a_peer_reports_the_cut_first() {
        let lost_hosts = find_lost_hosts(|index, second| match (index, second) {
            (0, 1..) => (second, vec![1, 2, 3, 4]),
            (4, _) | (_, 1..) => (second, vec![0]),
            _ => (second, Vec::new()),
        });
        assert_eq!(lost_hosts, Some(vec![0]));
    }

    #[test]
    fn stale_report_of_a_broken_link_loses_no_host() {
        assert_eq!(find_lost_hosts(|index, second| if index == 0 { (0, vec![3]) } else { (second, Vec::new()) }), None);
    }

    /// Returns the second at which a run stops whose clock reads 0 although every host answers, and the cause.
    fn find_stop(checker_limit: Nanos, checker_seconds: u64, prover_seconds: u64) -> Option<(u64, String)> {
        let (mut supervisor, plan) = create_supervisor();
        plan.clock_table.as_ref().unwrap().set_checker_limit(checker_limit);
        (0..1000).find_map(|second| {
            supervisor.checker_step_count.store(second.min(checker_seconds), Ordering::Relaxed);
            let state = HostState { blocked_answer_count: second.min(prover_seconds), ..HostState::default() };
            let now = Duration::from_secs(second);
            match supervisor.follow_stall(&vec![state; HOST_COUNT], &plan, 0, now, now).pop()? {
                Reaction::Stop(cause) => Some((second, cause)),
                _ => None,
            }
        })
    }

    #[test]
    fn stall_includes_the_wall_time_that_the_stopwatch_has_missed() {
        let (mut supervisor, plan) = create_supervisor();
        let states = vec![HostState { wait_cause: Some("validator 1".into()), ..HostState::default() }; HOST_COUNT];
        supervisor.moved_at -= Duration::from_secs(6);
        supervisor.follow_stall(&states, &plan, 0, MIN_STALL_DURATION, MIN_STALL_DURATION);
        let reaction = supervisor.follow_stall(&states, &plan, 1, Duration::ZERO, MIN_STALL_DURATION).pop();
        let Some(Reaction::Record(0, Measurement::UnplannedFailure { wall_time_lost, .. })) = reaction else {
            panic!("the stall is not recorded");
        };
        assert!(wall_time_lost >= 6 * slotsim_types::SECOND, "{wall_time_lost}");
    }

    #[test]
    fn every_wait_times_out_once_nothing_makes_progress() {
        let create_stop = |second, cause| {
            Some((second, format!("the clock has waited longer than --host-timeout (120s) for {cause}")))
        };
        assert_eq!(find_stop(0, 0, 0), create_stop(120, "the checker"));
        assert_eq!(find_stop(0, 300, 0), create_stop(420, "the checker"));
        assert_eq!(find_stop(1, 0, 0), create_stop(120, "its hosts, which all answer and report no cause"));
        assert_eq!(find_stop(1, 0, 300), create_stop(420, "its hosts, which all answer and report no cause"));
    }
}
