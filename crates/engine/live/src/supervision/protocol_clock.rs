//! On the protocol clock the coordinator starts an epoch for each new set of host processes, moves the nodes of lost
//! hosts, says for what the clock waits, and stops a run that nothing helps.

use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use slotsim_channel::generate_random_bytes;
use slotsim_results::{FailureKind, Measurement};
use slotsim_scenario::SharedFaultSchedule;
use slotsim_types::{Config, Nanos};

use super::failover::{check_fault_model, list_moves, select_cut_hosts};
use super::health::HostHealth;
use super::{Reaction, Supervisor};
use crate::Notification;
use crate::hosts::Hosts;
use crate::injection::SharedPlan;
use crate::membership::{EpochStart, Membership, select_start_time};
use crate::plan::{HostPhase, HostState, Plan};
use crate::stopwatch::{ChangeTimer, Stopwatch};

/// A shorter wait is neither shown nor recorded.
const MIN_STALL_DURATION: Duration = Duration::from_secs(2);
const MAX_NAMED_CAUSE_COUNT: usize = 3;

/// A wait of the clock that is in progress.
struct Stall {
    time: Nanos,
    duration: Duration,
    /// What the user was last told, and at which duration.
    shown_cause: (String, Duration),
    /// `None` if it waits for the checker.
    host: Option<usize>,
}

pub struct ProtocolSupervisor {
    config: Arc<Config>,
    faults: SharedFaultSchedule,
    stopwatch: Stopwatch,
    healths: Vec<HostHealth>,
    clock_timer: ChangeTimer<Nanos>,
    stall: Option<Stall>,
    /// The epoch and the number of node exits when the clock last moved.
    restart_counts: (u64, usize),
    /// A coordinator starts with an epoch of its own, whatever its predecessor left unfinished.
    has_proposed: bool,
    /// Why the nodes of the hosts that do not answer cannot move.
    failover_refusal: Option<String>,
    timed_out_host_count: usize,
    /// When a host that had timed out last returned.
    returned_at: Option<Duration>,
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
        let mut reactions = self.follow_stall(states, &plan, time, wait_duration);

        let lost_hosts = self.list_lost_hosts(&plan, now);
        let members: Vec<_> = plan.iter_remaining_hosts().filter(|index| !lost_hosts.contains(index)).collect();
        let is_current = |index: &usize| plan.membership.process_ids.get(index) == Some(&states[*index].process_id);
        let is_available = |&index: &usize| {
            self.healths[index].is_answering()
                && matches!(states[index].get_phase(&plan), HostPhase::Listening | HostPhase::Running)
        };
        self.failover_refusal = self.check_failover(states, &plan, &lost_hosts).err().map(|error| error.to_string());
        if self.has_proposed && lost_hosts.is_empty() && members.iter().all(is_current) {
            self.start_epoch(states, &plan, shared_plan, wait_duration)?;
        } else if self.failover_refusal.is_none() && members.iter().all(is_available) {
            self.propose_epoch(states, shared_plan, &members, &lost_hosts)?;
            let describe_move =
                |&index| format!("{} is lost; its nodes start on the other hosts", plan.get_host_name(index));
            reactions.extend(lost_hosts.iter().map(describe_move).map(Notification::Warning).map(Reaction::Notify));
        }
        Ok(reactions)
    }
}

impl ProtocolSupervisor {
    pub fn new(config: Arc<Config>, faults: SharedFaultSchedule, host_count: usize) -> ProtocolSupervisor {
        ProtocolSupervisor {
            config,
            faults,
            stopwatch: Stopwatch::start(),
            healths: vec![HostHealth::default(); host_count],
            clock_timer: ChangeTimer::default(),
            stall: None,
            restart_counts: (0, 0),
            has_proposed: false,
            failover_refusal: None,
            timed_out_host_count: 0,
            returned_at: None,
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
        let iter_links = |index: usize| {
            self.healths[index].iter_silent_peers(now, plan.failover_timeout).map(move |peer| [index, peer])
        };
        let mut hosts = select_cut_hosts(plan.iter_remaining_hosts().flat_map(iter_links).collect());
        hosts.extend(plan.iter_remaining_hosts().filter(|&index| self.healths[index].silence >= plan.failover_timeout));
        if hosts.len() < std::mem::replace(&mut self.timed_out_host_count, hosts.len()) {
            self.returned_at = Some(now);
        }
        if self.returned_at.is_some_and(|time| now - time < plan.failover_timeout) { Vec::new() } else { hosts }
    }

    fn check_failover(&self, states: &[HostState], plan: &Plan, lost_hosts: &[usize]) -> Result<()> {
        if lost_hosts.is_empty() {
            return Ok(());
        }
        let moved = lost_hosts.iter().flat_map(|&index| plan.list_host_nodes(&self.config, index));
        let unrepaired = plan.iter_remaining_hosts().flat_map(|index| states[index].unrepaired_nodes.iter().copied());
        let time = plan.get_time().unwrap_or(0);
        let validators = moved
            .chain(unrepaired)
            .chain(plan.membership.iter_moving_nodes(time))
            .filter(|&node| self.config.is_validator(node))
            .collect();
        check_fault_model(&self.config, &self.faults.load(), validators, time)
    }

    fn propose_epoch(
        &mut self,
        states: &[HostState],
        plan: &SharedPlan,
        members: &[usize],
        lost_hosts: &[usize],
    ) -> Result<()> {
        self.has_proposed = true;
        plan.update(|plan| {
            let moves = list_moves(&self.config, &plan.list_node_hosts(&self.config), members);
            let membership = &mut plan.membership;
            membership.moves.extend(moves);
            membership.lost_hosts.extend(lost_hosts.iter().map(|&index| (index, None)));
            membership.process_ids = members.iter().map(|&index| (index, states[index].process_id)).collect();
            (membership.epoch, membership.start) = (membership.epoch + 1, None);
            membership.proposal_id = u64::from_le_bytes(generate_random_bytes()?);
            Ok(())
        })
    }

    /// Starts the proposed epoch once every member has accepted it.
    fn start_epoch(
        &self,
        states: &[HostState],
        plan: &Plan,
        shared_plan: &SharedPlan,
        wait_duration: Duration,
    ) -> Result<()> {
        let get_acceptance =
            |index: usize| states[index].acceptance.filter(|it| it.proposal_id == plan.membership.proposal_id);
        let acceptances: Option<Vec<_>> = plan.iter_remaining_hosts().map(get_acceptance).collect();
        let Some(acceptances) = acceptances.filter(|_| plan.membership.start.is_none()) else { return Ok(()) };
        let min_time = self.config.get_slot_start(plan.get_start_slot(&self.config)).max(plan.get_time().unwrap_or(0));
        let time = select_start_time(&acceptances, min_time).max(min_time);
        shared_plan.update(|plan| {
            plan.membership.lost_hosts.values_mut().for_each(|moved_at| _ = moved_at.get_or_insert(time));
            plan.membership.start = Some(EpochStart { time, wall_time_lost: wait_duration.as_nanos() as Nanos });
            Ok(())
        })
    }

    /// Shows a wait of the clock while it lasts, records it when it ends, and stops the run if it is too long.
    fn follow_stall(&mut self, states: &[HostState], plan: &Plan, time: Nanos, duration: Duration) -> Vec<Reaction> {
        let mut reactions = Vec::new();
        let restart_counts = (plan.membership.epoch, states.iter().map(|state| state.unexpected_exits.len()).sum());
        // A wait that ended with a restart is recorded as that failure.
        if let Some(stall) =
            self.stall.take_if(|stall| stall.time != time).filter(|_| self.restart_counts == restart_counts)
        {
            let (host, wall_time_lost) = (stall.host.map(|index| index as u32), stall.duration.as_nanos() as Nanos);
            let measurement =
                Measurement::UnplannedFailure { kind: FailureKind::Stall, node: None, host, wall_time_lost };
            reactions.push(Reaction::Record(stall.time, measurement));
        }
        if duration.is_zero() {
            self.restart_counts = restart_counts;
        }
        let Some((host, cause)) =
            (duration >= MIN_STALL_DURATION).then(|| self.find_wait_cause(states, plan, time)).flatten()
        else {
            return reactions;
        };
        let stall = self.stall.get_or_insert(Stall { time, duration, shown_cause: Default::default(), host });
        if host.is_some() && duration >= plan.host_timeout {
            let refusal = self.failover_refusal.iter().map(|cause| format!("; no nodes were moved, because {cause}"));
            let text = format!("the clock has waited longer than --host-timeout ({:?}) for {cause}", plan.host_timeout);
            reactions.push(Reaction::Stop(text + &refusal.collect::<String>()));
        } else if stall.shown_cause.0 != cause && duration >= stall.shown_cause.1 + MIN_STALL_DURATION {
            stall.shown_cause = (cause.clone(), duration);
            reactions.push(Reaction::Notify(Notification::Waiting(cause)));
        }
        (stall.duration, stall.host) = (duration, stall.host.or(host));
        reactions
    }

    fn find_wait_cause(&self, states: &[HostState], plan: &Plan, time: Nanos) -> Option<(Option<usize>, String)> {
        let describe_wait = |index: usize| {
            Some((index, self.healths[index].describe_wait(&plan.get_host_name(index), &states[index])?))
        };
        let (hosts, causes): (Vec<_>, Vec<_>) = plan.iter_remaining_hosts().filter_map(describe_wait).unzip();
        if let Some((named, others @ [_, ..])) = causes.split_at_checked(MAX_NAMED_CAUSE_COUNT) {
            Some((Some(hosts[0]), format!("{}, and for {} more hosts", named.join(", for "), others.len())))
        } else if let Some(&host) = hosts.first() {
            Some((Some(host), causes.join(", and for ")))
        } else {
            (time >= plan.clock_table.as_ref()?.get_checker_limit()).then(|| (None, "the checker".into()))
        }
    }
}
