//! On the wall clock nothing waits, restarts or moves. Failures only mark their slots.

use std::collections::HashSet;
use std::sync::Arc;

use anyhow::Result;
use slotsim_control::layout::Layout;
use slotsim_control::plan::{HostState, Plan};
use slotsim_control::stopwatch::Stopwatch;
use slotsim_node::{LogEntry, LogItem};
use slotsim_results::{FailureKind, Measurement};
use slotsim_types::{Config, Nanos, NodeId, Slot};

use super::failure_log::FailureLog;
use super::health::HostHealth;
use super::{Reaction, Supervisor};
use crate::hosts::Hosts;
use crate::injection::SharedPlan;

pub struct WallSupervisor {
    config: Arc<Config>,
    stopwatch: Stopwatch,
    healths: Vec<HostHealth>,
    recorded_suspensions: HashSet<(Nanos, Nanos)>,
    /// The nodes whose failure is recorded in `slot`.
    recorded_nodes: HashSet<NodeId>,
    slot: Slot,
    log: FailureLog,
    /// The entries of `log` that the check does not have yet.
    unsent_entries: Vec<LogEntry>,
}

impl WallSupervisor {
    /// Also records the failures that an earlier coordinator has observed from `open_slot` on.
    pub fn open(layout: &Layout, config: Arc<Config>, plan: &Plan, open_slot: Slot) -> Result<WallSupervisor> {
        let (stopwatch, healths) = (Stopwatch::start(), vec![HostHealth::default(); plan.get_host_count()]);
        let unchecked_times = config.get_slot_start(open_slot)..plan.get_time().unwrap_or(0);
        let (log, unsent_entries) = FailureLog::open(layout.get_failure_log_path(), unchecked_times)?;
        Ok(WallSupervisor {
            config,
            stopwatch,
            healths,
            recorded_suspensions: HashSet::new(),
            recorded_nodes: HashSet::new(),
            slot: Slot::GENESIS,
            log,
            unsent_entries,
        })
    }
}

impl Supervisor for WallSupervisor {
    fn supervise_hosts(&mut self, hosts: &dyn Hosts, states: &[HostState], plan: &SharedPlan) -> Result<Vec<Reaction>> {
        let (plan, now, mut entries) = (plan.get_copy(), self.stopwatch.read_time(), Vec::new());
        let is_replaced = hosts.find_newer_membership(plan.membership.epoch).is_some();
        anyhow::ensure!(!is_replaced, "another coordinator has taken over the run");
        let Some(time @ 0..) = plan.get_time() else { return Ok(Vec::new()) };
        if std::mem::replace(&mut self.slot, self.config.get_slot_at(time)) != self.slot {
            self.recorded_nodes.clear();
        }
        for (index, (health, state)) in self.healths.iter_mut().zip(states).enumerate() {
            health.update_timers(state, hosts.get_answer_count(index), now);
            let mut record_failure = |kind, node, time| {
                let (node, host) = (Some(node), Some(index as u32));
                let failure = Measurement::UnplannedFailure { kind, node, host, wall_time_lost: 0 };
                entries.push(LogEntry { time, item: LogItem::Measurement(failure) });
            };
            if let Some((start, end)) = state.suspension.filter(|&times| self.recorded_suspensions.insert(times)) {
                let nodes = plan.list_host_nodes(&self.config, index);
                for time in (start..end).step_by(self.config.timing.slot_duration as usize).chain([end]) {
                    nodes.iter().for_each(|&node| record_failure(FailureKind::NodeStopped, node, time));
                }
            }
            let (kind, nodes) = match health.is_answering() {
                true => (FailureKind::NodeStopped, state.stopped_nodes.clone()),
                false => (FailureKind::HostUnreachable, plan.list_host_nodes(&self.config, index)),
            };
            nodes
                .into_iter()
                .filter(|&node| self.recorded_nodes.insert(node))
                .for_each(|node| record_failure(kind, node, time));
        }
        self.log.append_entries(&entries)?;
        let create_reaction = |LogEntry { time, item }| match item {
            LogItem::Measurement(failure) => Some(Reaction::Record(time, failure)),
            LogItem::Event(_) => None,
        };
        Ok(self.unsent_entries.drain(..).chain(entries).filter_map(create_reaction).collect())
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use slotsim_clock::ClockTable;

    use super::*;
    use slotsim_control::setup::{create_unkeyed_config, parse_scenario};

    struct IdleHosts;

    impl Hosts for IdleHosts {
        fn read_states(&mut self, _states: &mut [HostState]) -> Result<Vec<String>> {
            Ok(Vec::new())
        }

        fn advance_start(&mut self, _plan: &SharedPlan, _are_disks_checked: bool) -> Result<()> {
            Ok(())
        }

        fn have_stopped(&mut self) -> Result<bool> {
            Ok(false)
        }
    }

    #[test]
    fn later_coordinator_records_the_failures_of_unchecked_slots_that_have_run() {
        let directory = tempfile::tempdir().unwrap();
        let layout = Layout::new(directory.path()).unwrap();
        let config = Arc::new(create_unkeyed_config(&parse_scenario("validators.count = 4").unwrap()));
        // Starts a coordinator, and returns the slots in which it records a failure.
        let list_failure_slots = |open_slot, clock_slot, suspension| {
            let table = Arc::new(ClockTable::create().unwrap());
            table.raise_time(config.get_slot_start(Slot(clock_slot)));
            let plan = Plan { genesis_unix_nanos: Some(0), clock_table: Some(table), ..Plan::default() };
            let mut supervisor = WallSupervisor::open(&layout, config.clone(), &plan, Slot(open_slot)).unwrap();
            let plan = SharedPlan::create(layout.clone(), plan, None).unwrap();
            let states = [HostState { suspension, ..HostState::default() }];
            let get_slot = |reaction| match reaction {
                Reaction::Record(time, _) => config.get_slot_at(time).0,
                _ => panic!("expected a measurement"),
            };
            let reactions = supervisor.supervise_hosts(&IdleHosts, &states, &plan).unwrap();
            Vec::from_iter(BTreeSet::from_iter(reactions.into_iter().map(get_slot)))
        };
        let suspension = (config.get_slot_start(Slot(3)), config.get_slot_start(Slot(7)));
        assert_eq!(list_failure_slots(2, 8, Some(suspension)), [3, 4, 5, 6, 7]);
        assert_eq!(list_failure_slots(4, 7, None), [4, 5, 6]);
        assert_eq!(list_failure_slots(5, 20, None), [5, 6]);
        assert!(list_failure_slots(20, 21, None).is_empty());
        assert_eq!(list_failure_slots(2, 8, Some(suspension)), [3, 4, 5, 6, 7]);
    }
}
