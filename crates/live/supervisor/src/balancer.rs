//! The coordinator's decision to change a running generation, because a host joins, leaves or is slow.

use std::collections::{BTreeMap, BTreeSet};

use crate::checkpoint::CheckpointId;
use crate::message::HostStatus;
use crate::output::Output;
use crate::placement::{Placement, count_nodes, sum_host_stakes};
use crate::replica::Replica;
use crate::settings::{HostIndex, Settings};
use crate::speed::{LoadSample, SpeedMonitor};

/// A change that has failed is repeated after this many ticks. Each failure doubles that, because it costs a replay.
const MIN_BACKOFF_TICKS: u64 = 10;
const MAX_FAILURE_COUNT: u32 = 9;
/// A leaving host has a weight, because it may be the only one that remains after a failure.
const LEAVING_WEIGHT: f64 = 1e-9;

#[derive(Default)]
pub(crate) struct Balancer {
    speed_monitor: SpeedMonitor,
    /// The hosts that hand over their nodes.
    pub leaving_hosts: BTreeSet<HostIndex>,
    /// While a change is due: the last checkpoint that had begun before. The change follows a later one.
    previous_checkpoint: Option<CheckpointId>,
    /// The number of changes that have begun since the last one that succeeded.
    failure_count: u32,
    next_change_at: u64,
}

/// Returns the number of nodes with which each of `hosts` has started, or the mean for one that has joined.
fn list_base_weights(settings: &Settings, hosts: &BTreeSet<HostIndex>) -> BTreeMap<HostIndex, f64> {
    let (counts, mean) = (
        count_nodes(&settings.node_hosts, &settings.hosts),
        settings.node_hosts.len() as f64 / settings.hosts.len() as f64,
    );
    hosts.iter().map(|host| (*host, counts.get(host).map_or(mean, |&count| count as f64))).collect()
}

impl Balancer {
    /// Returns the placement of a recovery with `members`. Its weights are equal in a run that has only lost hosts.
    pub fn create_placement(&self, settings: &Settings, members: &BTreeSet<HostIndex>) -> Placement {
        let mut weights = BTreeMap::new();
        if !(members.is_subset(&settings.hosts)
            && self.leaving_hosts.is_empty()
            && self.speed_monitor.speeds.is_empty())
        {
            weights = list_base_weights(settings, members);
            for (host, weight) in &mut weights {
                let speed = self.speed_monitor.speeds.get(host).copied().unwrap_or(1.0);
                *weight *= if self.leaving_hosts.contains(host) { LEAVING_WEIGHT } else { speed };
            }
        }
        Placement { weights, ..Placement::default() }
    }

    /// Call it at each tick of a running generation.
    pub fn measure_speeds(&mut self, replica: &mut Replica, statuses: &BTreeMap<HostIndex, &HostStatus>) {
        let members = replica.state.get_generation().iter().flat_map(|it| it.members.keys().copied()).collect();
        let counts = count_nodes(&replica.state.lineage.node_hosts, &members);
        let create_sample = |(host, weight)| {
            let load = statuses.get(&host)?.load.filter(|load| load.generation == replica.generation)?;
            Some((
                host,
                LoadSample { busy_share: load.busy_share?.into(), relative_node_count: counts[&host] as f64 / weight },
            ))
        };
        let samples: Option<_> =
            list_base_weights(&replica.settings, &members).into_iter().map(create_sample).collect();
        let known_hosts = self.speed_monitor.slow_hosts.clone();
        samples.iter().for_each(|samples| self.speed_monitor.record_samples(replica.generation, samples));
        if self.speed_monitor.slow_hosts != known_hosts {
            replica.outputs.push(Output::SlowHosts(self.speed_monitor.slow_hosts.clone()));
        }
    }

    pub fn needs_checkpoint(&self) -> bool {
        self.previous_checkpoint.is_some()
    }

    /// Returns the placement of a generation that must begin now. Call it at each tick of a running generation. `statuses`
    /// are those of the members and of the hosts that wait to become one.
    pub fn plan_change(&mut self, replica: &Replica, statuses: &BTreeMap<HostIndex, &HostStatus>) -> Option<Placement> {
        let state = &replica.state;
        let get_load =
            |host| statuses.get(host)?.load.filter(|it| it.generation == replica.generation && !it.is_stopped);
        let loads: Option<Vec<_>> = state.get_generation()?.members.keys().map(get_load).collect();
        let placement = loads.filter(|_| replica.tick >= self.next_change_at).and_then(|loads| {
            let is_rebuilding = loads.iter().any(|load| load.is_rebuilding);
            // A departure discards no store, so it does not wait for a rebuild.
            let is_possible = |placement: &Placement| !is_rebuilding || !placement.departing_hosts.is_empty();
            self.find_change(replica, &statuses.keys().copied().collect()).filter(is_possible)
        });
        let Some(placement) = placement else {
            self.previous_checkpoint = None;
            return None;
        };
        let previous = *self.previous_checkpoint.get_or_insert(state.last_begun_checkpoint);
        let id = state.checkpoint.as_ref()?.id;
        (id > previous && id.generation == replica.generation).then(|| {
            self.failure_count = MAX_FAILURE_COUNT.min(self.failure_count + 1);
            (self.previous_checkpoint, self.next_change_at) =
                (None, replica.tick + (MIN_BACKOFF_TICKS << self.failure_count));
            placement
        })
    }

    /// Call it when a generation from [`Balancer::plan_change`] runs.
    pub fn reset_backoff(&mut self) {
        (self.failure_count, self.next_change_at) = (0, 0);
    }

    fn find_change(&self, Replica { settings, state, .. }: &Replica, hosts: &BTreeSet<HostIndex>) -> Option<Placement> {
        let (generation, node_hosts) = (state.get_generation()?, &state.lineage.node_hosts);
        let mut placement = Placement { is_planned: true, ..self.create_placement(settings, hosts) };
        if placement.weights.is_empty() {
            return None;
        }
        // The hosts that stay must have most votes, a copy of each part, and half of the stake.
        let max_host_count = generation.list_voters().len() / 2;
        let mut movable_stake = settings.get_total_stake().div_ceil(2);
        let leaving_members = self.leaving_hosts.iter().filter(|host| generation.members.contains_key(host));
        let (hosts_with_nodes, empty_hosts): (BTreeSet<_>, BTreeSet<_>) =
            leaving_members.partition(|host| node_hosts.contains(host));
        placement.departing_hosts = empty_hosts.into_iter().take(max_host_count).collect();
        if !placement.departing_hosts.is_empty() {
            return Some(placement);
        }
        for (host, stake) in sum_host_stakes(settings, node_hosts, &hosts_with_nodes) {
            if placement.drained_hosts.len() < max_host_count && stake <= movable_stake {
                placement.drained_hosts.insert(host);
                movable_stake -= stake;
            }
        }
        let has_new_host = hosts.iter().any(|host| !generation.members.contains_key(host));
        // `is_balanced` tolerates an excess of one node, but a leaving host must hand over its last node too.
        let has_leaving_node = node_hosts.iter().any(|host| self.leaving_hosts.contains(host));
        (has_new_host || has_leaving_node || !placement.is_balanced(node_hosts, hosts)).then_some(placement)
    }
}
