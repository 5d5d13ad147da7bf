//! Tells the checker of the unplanned failures on the wall clock, which waits for nothing.

use std::collections::HashSet;
use std::sync::Arc;

use slotsim_control::host_state::{Disturbance, HostState};
use slotsim_control::plan::{MAX_UNCHECKED_SLOTS, Plan};
use slotsim_control::stopwatch::Stopwatch;
use slotsim_results::{FailureKind, Measurement};
use slotsim_supervisor::select_cut_hosts;
use slotsim_types::{Config, NodeId, ProtocolTime, Slot};

use super::health::HostHealth;
use super::monitor::{Monitor, Reaction};

use crate::hosts::Hosts;

pub struct WallMonitor {
    config: Arc<Config>,
    stopwatch: Stopwatch,
    healths: Vec<HostHealth>,
    /// An earlier coordinator has recorded the disturbances before this time.
    min_disturbance_time: ProtocolTime,
    /// The hosts whose disturbance is recorded.
    disturbed_hosts: HashSet<usize>,
    /// The nodes whose failure is recorded in `slot`.
    recorded_nodes: HashSet<NodeId>,
    slot: Slot,
}

impl WallMonitor {
    pub fn new(config: Arc<Config>, host_count: usize, open_slot: Slot) -> WallMonitor {
        WallMonitor {
            min_disturbance_time: config.get_slot_start(open_slot - MAX_UNCHECKED_SLOTS),
            config,
            stopwatch: Stopwatch::start(),
            healths: vec![HostHealth::default(); host_count],
            disturbed_hosts: HashSet::new(),
            recorded_nodes: HashSet::new(),
            slot: Slot::GENESIS,
        }
    }
}

impl Monitor for WallMonitor {
    /// The checks of availability and recovery need to know which nodes are stopped or cut off in each slot.
    fn watch_hosts(&mut self, hosts: &dyn Hosts, states: &[HostState], plan: &Plan) -> Vec<Reaction> {
        let (now, mut reactions) = (self.stopwatch.read_time(), Vec::new());
        let Some(time) = plan.get_time().filter(|&time| time >= ProtocolTime::ZERO) else { return reactions };
        if std::mem::replace(&mut self.slot, self.config.get_slot_at(time)) != self.slot {
            self.recorded_nodes.clear();
        }
        let mut broken_links = Vec::new();
        for (index, (health, state)) in self.healths.iter_mut().zip(states).enumerate() {
            health.update_timers(state, hosts.get_answer_count(index), now);
            broken_links.extend(state.silent_peers.iter().filter(|_| health.is_answering()).map(|&peer| [index, peer]));
        }
        let cut_hosts = select_cut_hosts(broken_links);
        for (index, (health, state)) in self.healths.iter().zip(states).enumerate() {
            let mut record_failure = |time, kind, node| {
                let failure = Measurement::UnplannedFailure { kind, node, host: Some(index as u32), wall_time_lost: 0 };
                reactions.push(Reaction::Record(time, failure));
            };
            if let Some(Disturbance { time, kind }) = state.first_disturbance
                && time >= self.min_disturbance_time
                && self.disturbed_hosts.insert(index)
            {
                record_failure(time, kind, None);
            }
            let (kind, nodes) = match health.is_answering() && !cut_hosts.contains(&index) {
                true => (FailureKind::NodeStopped, state.stopped_nodes.clone()),
                false => (FailureKind::HostUnreachable, plan.list_host_nodes(&self.config, index)),
            };
            for node in nodes.into_iter().filter(|&node| self.recorded_nodes.insert(node)) {
                record_failure(time, kind, Some(node));
            }
        }
        reactions
    }
}
