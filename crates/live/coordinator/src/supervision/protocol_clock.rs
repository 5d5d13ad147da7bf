//! Says for what the protocol clock waits, records each stall and each damaged store, and stops a run that nothing helps.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use slotsim_control::host_state::HostState;
use slotsim_control::plan::{MIN_STALL_DURATION, Plan};
use slotsim_control::stopwatch::{ChangeTimer, Stopwatch};
use slotsim_results::{FailureKind, Measurement};
use slotsim_types::{Nanos, NodeId, ProtocolTime};

use super::health::HostHealth;
use super::monitor::{Monitor, Reaction};
use crate::hosts::Hosts;
use crate::options::Notification;

const MAX_NAMED_CAUSE_COUNT: usize = 3;
/// The steps of recoveries and commits extend a wait to at most this many timeouts, because they can be repeated forever.
const MAX_RECOVERY_TIMEOUT_COUNT: u32 = 10;

/// A wait of the clock that is in progress.
struct Stall {
    time: ProtocolTime,
    wall_duration: Duration,
    /// What the user was last told, and at which duration.
    shown_cause: (String, Duration),
    /// `None` if it waits for no particular host.
    host: Option<usize>,
}

pub struct StallMonitor {
    stopwatch: Stopwatch,
    healths: Vec<HostHealth>,
    clock_timer: ChangeTimer<ProtocolTime>,
    /// When the clock was last seen to move. Unlike `stopwatch`, it counts the time in which this thread got no core.
    moved_at: Instant,
    /// Increases while the checker works.
    checker_step_count: Arc<AtomicU64>,
    /// Follows the clock, a replay, the checker and the provers. A wait for something that is merely slow has no timeout.
    progress_timer: ChangeTimer<(ProtocolTime, Option<ProtocolTime>, u64, u64)>,
    /// Increases while the supervisor prepares a generation.
    supervisor_step_count: Arc<AtomicU64>,
    /// The hosts' writes of the replicated log, as of the last time at which the clock waited for no particular host.
    log_write_count: u64,
    /// Follows the steps of a recovery, on the coordinator and on the hosts, and `log_write_count`.
    recovery_timer: ChangeTimer<[u64; 3]>,
    stall: Option<Stall>,
    recorded_damage: BTreeSet<(ProtocolTime, NodeId)>,
    /// The generation and the number of node exits when the clock last moved; `None` if it has waited for a replay since.
    restart_counts: Option<(u64, usize)>,
}

impl Monitor for StallMonitor {
    fn watch_hosts(&mut self, hosts: &dyn Hosts, states: &[HostState], plan: &Plan) -> Vec<Reaction> {
        let (now, time) = (self.stopwatch.read_time(), plan.get_time().unwrap_or(ProtocolTime::ZERO));
        self.healths.resize(states.len(), HostHealth::default());
        for (index, (health, state)) in self.healths.iter_mut().zip(states).enumerate() {
            health.update_timers(state, hosts.get_answer_count(index), now);
        }
        let wait_duration = self.clock_timer.measure_age(time, now);
        let mut reactions = self.follow_stall(states, plan, time, wait_duration, now);
        for (index, state) in states.iter().enumerate() {
            // An earlier coordinator has recorded those before `checked_time`.
            let findings = state.damaged_stores.iter().filter(|finding| finding.0 >= plan.checked_time);
            for &(time, node) in findings.filter(|&&finding| self.recorded_damage.insert(finding)) {
                let (kind, node, host) = (FailureKind::StoreDamage, Some(node), Some(index as u32));
                reactions.push(Reaction::Record(
                    time,
                    Measurement::UnplannedFailure { kind, node, host, wall_time_lost: 0 },
                ));
            }
        }
        reactions
    }
}

impl StallMonitor {
    pub fn new(
        host_count: usize,
        checker_step_count: Arc<AtomicU64>,
        supervisor_step_count: Arc<AtomicU64>,
    ) -> StallMonitor {
        StallMonitor {
            stopwatch: Stopwatch::start(),
            healths: vec![HostHealth::default(); host_count],
            clock_timer: ChangeTimer::default(),
            moved_at: Instant::now(),
            checker_step_count,
            progress_timer: ChangeTimer::default(),
            supervisor_step_count,
            log_write_count: 0,
            recovery_timer: ChangeTimer::default(),
            stall: None,
            recorded_damage: BTreeSet::new(),
            restart_counts: Some((0, 0)),
        }
    }

    /// Shows a wait of the clock while it lasts, records it when it ends, and stops the run if it is too long.
    fn follow_stall(
        &mut self,
        states: &[HostState],
        plan: &Plan,
        time: ProtocolTime,
        duration: Duration,
        now: Duration,
    ) -> Vec<Reaction> {
        let mut reactions = Vec::new();
        let restart_counts = (plan.generation.number, states.iter().map(|state| state.unexpected_exits.len()).sum());
        // A wait that ended with a restart is recorded as that failure.
        if let Some(stall) =
            self.stall.take_if(|stall| stall.time != time).filter(|_| self.restart_counts == Some(restart_counts))
        {
            let (host, wall_time_lost) =
                (stall.host.map(|index| index as u32), stall.wall_duration.as_nanos() as Nanos);
            let measurement =
                Measurement::UnplannedFailure { kind: FailureKind::Stall, node: None, host, wall_time_lost };
            reactions.push(Reaction::Record(stall.time, measurement));
        }
        let replay_time = plan.iter_members().filter_map(|index| states[index].replay_time).min();
        if duration.is_zero() {
            (self.restart_counts, self.moved_at) = (Some(restart_counts), Instant::now());
        }
        self.restart_counts.take_if(|_| replay_time.is_some());
        let checker_step_count = self.checker_step_count.load(Ordering::Relaxed);
        let wait = (duration >= MIN_STALL_DURATION).then(|| self.find_wait_cause(states, plan, time));
        let progress = (
            time,
            replay_time,
            checker_step_count,
            states.iter().map(|state| state.blocked_answer_count + state.rebuild_step_count).sum(),
        );
        let idle_duration = self.progress_timer.measure_age(progress, now);
        let host_step_count = states.iter().map(|state| state.recovery_step_count).sum();
        // A leader without a majority keeps writing too.
        if matches!(wait, Some((None, _))) {
            self.log_write_count = states.iter().map(|state| state.log_write_count).sum();
        }
        let step_counts = [self.supervisor_step_count.load(Ordering::Relaxed), host_step_count, self.log_write_count];
        let step_age = self.recovery_timer.measure_age(step_counts, now);
        let Some((host, cause)) = wait else { return reactions };
        let has_timed_out =
            idle_duration.min(step_age).max(idle_duration / MAX_RECOVERY_TIMEOUT_COUNT) >= plan.host_timeout;
        let Some(cause) = cause.or_else(|| has_timed_out.then(|| describe_reached_limit(states, plan))) else {
            return reactions;
        };
        let wall_duration = self.moved_at.elapsed();
        let stall = self.stall.get_or_insert(Stall { time, wall_duration, shown_cause: Default::default(), host });
        reactions.extend((self.restart_counts == Some(restart_counts)).then_some(Reaction::Stall(self.moved_at)));
        if has_timed_out {
            let text = format!("the clock has waited longer than --host-timeout ({:?}) for {cause}", plan.host_timeout);
            reactions.push(Reaction::Stop(text));
        } else if stall.shown_cause.0 != cause && duration >= stall.shown_cause.1 + MIN_STALL_DURATION {
            stall.shown_cause = (cause.clone(), duration);
            reactions.push(Reaction::Notify(Notification::Waiting(cause)));
        }
        (stall.wall_duration, stall.host) = (wall_duration, stall.host.or(host));
        reactions
    }

    /// Returns the first host for which the clock waits, and the cause if one is known.
    fn find_wait_cause(
        &self,
        states: &[HostState],
        plan: &Plan,
        time: ProtocolTime,
    ) -> (Option<usize>, Option<String>) {
        let describe_wait = |index: usize| {
            Some((index, self.healths[index].describe_wait(&plan.get_host_name(index), &states[index])?))
        };
        let (hosts, causes): (Vec<_>, Vec<_>) = plan.iter_remaining_hosts().filter_map(describe_wait).unzip();
        if let Some((named, others @ [_, ..])) = causes.split_at_checked(MAX_NAMED_CAUSE_COUNT) {
            (Some(hosts[0]), Some(format!("{}, and for {} more hosts", named.join(", for "), others.len())))
        } else if let Some(&host) = hosts.first() {
            (Some(host), Some(causes.join(", and for ")))
        } else if plan.iter_members().any(|index| states[index].replay_time.is_some()) {
            (None, Some("the replay from the last checkpoint".into()))
        } else {
            let is_at_limit = plan.clock_table.as_ref().is_some_and(|table| time >= table.get_checker_limit());
            (None, is_at_limit.then(|| "the checker".into()))
        }
    }
}

fn describe_reached_limit(states: &[HostState], plan: &Plan) -> String {
    let describe_limit =
        |index: usize| Some(format!("{} of {}", states[index].reached_limit.as_ref()?, plan.get_host_name(index)));
    plan.iter_members().find_map(describe_limit).unwrap_or("its hosts, which all answer and report no cause".into())
}

#[cfg(test)]
mod tests {
    use slotsim_clock::ClockTable;

    use super::*;

    const HOST_COUNT: usize = 5;

    fn create_monitor() -> (StallMonitor, Plan) {
        let (hosts, clock_table) = (vec![String::new(); HOST_COUNT], Some(ClockTable::create().unwrap().into()));
        let plan = Plan { hosts, clock_table, host_timeout: crate::options::DEFAULT_HOST_TIMEOUT, ..Plan::default() };
        (StallMonitor::new(HOST_COUNT, Arc::default(), Arc::default()), plan)
    }

    /// Returns the second at which a run stops whose clock reads 0 although every host answers, and the cause.
    /// `update_progress` gets each second.
    fn find_stop(
        checker_limit: Nanos,
        update_progress: impl Fn(u64, &StallMonitor, &mut HostState),
    ) -> Option<(u64, String)> {
        let (mut monitor, plan) = create_monitor();
        plan.clock_table.as_ref().unwrap().set_checker_limit(ProtocolTime::from_nanos(checker_limit));
        (0..2000).find_map(|second| {
            let mut state = HostState::default();
            update_progress(second, &monitor, &mut state);
            let now = Duration::from_secs(second);
            match monitor.follow_stall(&vec![state; HOST_COUNT], &plan, ProtocolTime::ZERO, now, now).pop()? {
                Reaction::Stop(cause) => Some((second, cause)),
                _ => None,
            }
        })
    }

    #[test]
    fn stall_includes_the_wall_time_that_the_stopwatch_has_missed() {
        let (mut monitor, plan) = create_monitor();
        let states = vec![HostState { wait_cause: Some("validator 1".into()), ..HostState::default() }; HOST_COUNT];
        monitor.moved_at -= Duration::from_secs(6);
        monitor.follow_stall(&states, &plan, ProtocolTime::ZERO, MIN_STALL_DURATION, MIN_STALL_DURATION);
        let reaction =
            monitor.follow_stall(&states, &plan, ProtocolTime::from_nanos(1), Duration::ZERO, MIN_STALL_DURATION).pop();
        let Some(Reaction::Record(ProtocolTime::ZERO, Measurement::UnplannedFailure { wall_time_lost, .. })) = reaction
        else {
            panic!("the stall is not recorded");
        };
        assert!(wall_time_lost >= 6 * slotsim_types::SECOND, "{wall_time_lost}");
    }

    #[test]
    fn start_of_a_stall_is_reported_until_a_new_generation_begins() {
        let (mut monitor, mut plan) = create_monitor();
        let states = vec![HostState { wait_cause: Some("validator 1".into()), ..HostState::default() }; HOST_COUNT];
        let moved_at = monitor.moved_at;
        for (number, expected) in [(0, true), (1, false)] {
            plan.generation.number = number;
            let reactions =
                monitor.follow_stall(&states, &plan, ProtocolTime::ZERO, MIN_STALL_DURATION, MIN_STALL_DURATION);
            assert_eq!(reactions.iter().any(|it| matches!(it, Reaction::Stall(start) if *start == moved_at)), expected);
        }
    }

    #[test]
    fn reached_limit_is_named_only_by_the_timeout() {
        let ((mut monitor, plan), mut states) = (create_monitor(), vec![HostState::default(); HOST_COUNT]);
        plan.clock_table.as_ref().unwrap().set_checker_limit(ProtocolTime::from_nanos(1));
        states[2].reached_limit = Some("the replicated log".into());
        let mut follow_stall = |duration| monitor.follow_stall(&states, &plan, ProtocolTime::ZERO, duration, duration);
        assert!(follow_stall(Duration::ZERO).is_empty() && follow_stall(plan.host_timeout / 2).is_empty());
        let reaction = follow_stall(plan.host_timeout).pop();
        assert!(matches!(reaction, Some(Reaction::Stop(cause)) if cause.ends_with("the replicated log of host 2 ()")));
    }

    #[test]
    fn every_wait_times_out_once_nothing_makes_progress() {
        let create_stop = |second, cause| {
            Some((second, format!("the clock has waited longer than --host-timeout (120s) for {cause}")))
        };
        assert_eq!(find_stop(0, |_, _, _| ()), create_stop(120, "the checker"));
        let stop =
            find_stop(0, |second, monitor, _| monitor.checker_step_count.store(second.min(300), Ordering::Relaxed));
        assert_eq!(stop, create_stop(420, "the checker"));
        assert_eq!(find_stop(1, |_, _, _| ()), create_stop(120, "its hosts, which all answer and report no cause"));
        let stop = find_stop(1, |second, _, state| state.blocked_answer_count = second.min(300));
        assert_eq!(stop, create_stop(420, "its hosts, which all answer and report no cause"));
    }

    #[test]
    fn steps_of_a_recovery_defer_the_timeout_up_to_a_limit() {
        for (last_second, expected) in [(300, 420), (u64::MAX, 1200)] {
            let count_steps = |second: u64| second.min(last_second) / 100;
            let stops = [
                find_stop(1, |second, it, _| it.supervisor_step_count.store(count_steps(second), Ordering::Relaxed)),
                find_stop(1, |second, _, state| state.recovery_step_count = count_steps(second)),
                find_stop(1, |second, _, state| state.log_write_count = count_steps(second)),
            ];
            assert_eq!(stops.map(|stop| stop.unwrap().0), [expected; 3]);
        }
        let stop = find_stop(1, |second, _, state| (state.log_write_count, state.silent_peers) = (second, vec![0]));
        assert_eq!(stop.unwrap().0, 120);
    }
}
