//! On the wall clock nothing waits, restarts or moves. Failures only mark their slots.

use std::collections::HashSet;
use std::sync::Arc;

use anyhow::Result;
use slotsim_results::{FailureKind, Measurement};
use slotsim_types::{Config, Nanos, NodeId, Slot};

use super::health::HostHealth;
use super::{Reaction, Supervisor};
use crate::hosts::Hosts;
use crate::injection::SharedPlan;
use crate::plan::HostState;
use crate::stopwatch::Stopwatch;

pub struct WallSupervisor {
    config: Arc<Config>,
    stopwatch: Stopwatch,
    healths: Vec<HostHealth>,
    recorded_suspensions: HashSet<(Nanos, Nanos)>,
    /// The nodes whose failure is recorded in `slot`.
    recorded_nodes: HashSet<NodeId>,
    slot: Slot,
}

impl WallSupervisor {
    pub fn new(config: Arc<Config>, host_count: usize) -> WallSupervisor {
        let (stopwatch, healths) = (Stopwatch::start(), vec![HostHealth::default(); host_count]);
        WallSupervisor {
            config,
            stopwatch,
            healths,
            recorded_suspensions: HashSet::new(),
            recorded_nodes: HashSet::new(),
            slot: Slot::GENESIS,
        }
    }
}

impl Supervisor for WallSupervisor {
    fn supervise_hosts(&mut self, hosts: &dyn Hosts, states: &[HostState], plan: &SharedPlan) -> Result<Vec<Reaction>> {
        let (plan, now, mut reactions) = (plan.get_copy(), self.stopwatch.read_time(), Vec::new());
        let Some(time @ 0..) = plan.get_time() else { return Ok(reactions) };
        if std::mem::replace(&mut self.slot, self.config.get_slot_at(time)) != self.slot {
            self.recorded_nodes.clear();
        }
        for (index, (health, state)) in self.healths.iter_mut().zip(states).enumerate() {
            health.update_timers(state, hosts.get_answer_count(index), now);
            let mut record_failure = |kind, node, time| {
                let (node, host) = (Some(node), Some(index as u32));
                reactions.push(Reaction::Record(
                    time,
                    Measurement::UnplannedFailure { kind, node, host, wall_time_lost: 0 },
                ));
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
        Ok(reactions)
    }
}
