//! The files through which the coordinator and the hosts communicate. None is on the slot path.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};
use slotsim_clock::{ClockMode, ClockTable};
use slotsim_scenario::{FaultCommand, FaultSchedule, Scenario};
use slotsim_types::{Config, Nanos, NodeId, SECOND, Slot};

use crate::layout::{Durability, Layout, iter_nodes, read_json, sync_path, write_checked_json, write_json};
use crate::membership::{Acceptance, Membership, list_initial_hosts};
use crate::resources::CpuTime;
use crate::volatile_views::EncodedProof;
use slotsim_results::FailureKind;

/// The most slots that a run continues past its `extra_slots` while nodes still save blocks or recover.
const MAX_SETTLING_SLOTS: u64 = 30;

/// `plan.json`: the coordinator's instructions to every host.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Plan {
    /// 0 for the first start, and one more for each `resume` that starts the nodes again.
    pub attempt: u32,
    /// Increases with every change, so that a host can tell the newer of two copies.
    pub revision: u64,
    /// The names of the hosts; empty for a run on loopback.
    pub hosts: Vec<String>,
    /// Empty if every host has the weight 1.
    #[serde(default)]
    pub host_weights: Vec<u8>,
    /// The hosts' services, which `resume` may have moved since a host got its bundle. Empty in the first attempt.
    #[serde(default)]
    pub host_addresses: Vec<SocketAddr>,
    /// What `slotsim fault` has added to the scenario's faults, or ended.
    pub fault_commands: Vec<FaultCommand>,
    /// The time at which the previous attempt was last active; `None` in the first attempt.
    pub interrupted_at: Option<Nanos>,
    /// Set in an attempt that starts the nodes of several hosts again.
    #[serde(default)]
    pub restart: Option<Restart>,
    /// The start of slot 0. It is chosen once every node listens, and has a file of its own.
    #[serde(skip)]
    pub genesis_monotonic_time: Option<i64>,
    #[serde(default = "get_unrecorded_clock")]
    pub clock: ClockMode,
    /// The protocol clock, in the processes of a host. The coordinator of several hosts has a mirror of their clocks.
    #[serde(skip)]
    pub clock_table: Option<Arc<ClockTable>>,
    /// On one machine: where the agent opens the coordinator's table, which outlives it.
    #[serde(default)]
    pub clock_table_path: Option<PathBuf>,
    #[serde(default)]
    pub membership: Membership,
    /// On one machine: the keys and the evidence may be incomplete, and no node has been started.
    #[serde(default)]
    pub is_setup_pending: bool,
    pub is_stop_requested: bool,
    /// The stop was requested before the end of the run.
    #[serde(default)]
    pub is_interrupted: bool,
    /// The check has ended, so the hosts may stop serving their events and stores.
    pub is_released: bool,
    /// These two are those of the coordinator's `Deployment`.
    pub host_timeout: Duration,
    #[serde(default)]
    pub failover_timeout: Duration,
    pub is_overload_allowed: bool,
    /// The time for which earlier attempts ran the slot clock.
    pub previous_wall_seconds: f64,
}

/// The attempt, the epoch and the revision.
pub type PlanVersion = (u32, u64, u64);

/// Returns the clock of a run of version 0.2.0 or earlier.
fn get_unrecorded_clock() -> ClockMode {
    ClockMode::Wall
}

/// What several hosts need to continue a run after all of them have stopped.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Restart {
    /// The checker has the events before this time.
    pub watermark: Nanos,
    /// The highest saved slot in those events.
    #[serde(default)]
    pub saved_slot: Slot,
    /// Whether those events violate a promise.
    #[serde(default)]
    pub has_violation: bool,
    /// The indices of the hosts that may start without their data.
    pub lost_hosts: Vec<usize>,
    /// Until every host has reported its last time, `interrupted_at` is not set for this attempt and no node starts.
    pub is_interruption_time_pending: bool,
    /// The proofs in the hosts' reports, from which they restore the views of `on-demand-volatile`.
    #[serde(default)]
    pub latest_proofs: Vec<EncodedProof>,
}

impl Plan {
    pub fn read(layout: &Layout) -> Result<Plan> {
        let path = layout.get_plan_path();
        let plan: Plan = read_json(&path)?.with_context(|| format!("{} does not exist", path.display()))?;
        // A power loss may leave the clock file empty, and `resume` on one machine does not need it.
        Ok(Plan { genesis_monotonic_time: read_json(&layout.get_clock_path(plan.attempt)).unwrap_or(None), ..plan })
    }

    /// Starts the slot clock, which reads `start_time` now.
    ///
    /// The new file is published before it is synced. A sync can take seconds on a busy disk, and slots would pass
    /// meanwhile with no node running.
    pub fn start_clock(&mut self, layout: &Layout, start_time: Nanos) -> Result<()> {
        self.genesis_monotonic_time = Some(slotsim_clock::get_monotonic_time() - start_time);
        let path = layout.get_clock_path(self.attempt);
        write_json(&path, &self.genesis_monotonic_time, Durability::Unsynced)?;
        sync_path(&path)
    }

    pub fn write_clock(&self, layout: &Layout) -> Result<()> {
        write_json(&layout.get_clock_path(self.attempt), &self.genesis_monotonic_time, Durability::Synced)
    }

    pub fn write(&self, layout: &Layout) -> Result<()> {
        write_checked_json(&layout.get_plan_path(), self, Durability::Synced)
    }

    /// Returns a key by which the newer of two copies is the greater.
    pub fn get_version(&self) -> PlanVersion {
        (self.attempt, self.membership.epoch, self.revision)
    }

    /// Returns a key by which the copy that `resume` must continue from is the greatest. Of two proposals for one epoch,
    /// that is the one which has started.
    pub fn get_precedence(&self) -> impl Ord + use<> {
        (self.attempt, self.membership.epoch, self.membership.start.is_some(), self.revision)
    }

    /// Updates a host's copy from `source`, unless that is older or is a second proposal for the same epoch.
    pub fn adopt_plan(&mut self, source: Plan) {
        let (own, other) = (&self.membership, &source.membership);
        // The coordinator of a failed start may never have learned of this host's epoch.
        let has_start_failed =
            source.attempt == self.attempt && source.is_released && self.genesis_monotonic_time.is_none();
        // With a higher attempt, the run was resumed without this host.
        if source.attempt > self.attempt || has_start_failed {
            self.release_hosts();
        } else if source.get_version() > self.get_version()
            && (other.epoch > own.epoch || other.proposal_id == own.proposal_id)
        {
            *self = Plan {
                genesis_monotonic_time: self.genesis_monotonic_time,
                clock_table: self.clock_table.take(),
                ..source
            };
        }
    }

    /// Returns whether the slot clock has started in this attempt or an earlier one.
    pub fn has_started(&self) -> bool {
        self.genesis_monotonic_time.is_some() || self.interrupted_at.is_some() || self.restart.is_some()
    }

    /// Returns the restart of this attempt until its slot clock starts.
    pub fn get_pending_restart(&self) -> Option<&Restart> {
        self.restart.as_ref().filter(|_| self.genesis_monotonic_time.is_none())
    }

    /// Returns whether the coordinator may still refuse the data of restarted hosts. They write no file until then.
    pub fn is_validation_pending(&self) -> bool {
        self.restart.as_ref().is_some_and(|restart| restart.is_interruption_time_pending)
    }

    pub fn begin_attempt(&mut self) {
        (self.attempt, self.genesis_monotonic_time) = (self.attempt + 1, None);
        (self.is_stop_requested, self.is_interrupted, self.is_released) = (false, false, false);
    }

    /// Records that the previous attempt was active until `time`. Returns `interrupted_at`, which never decreases.
    pub fn set_interruption_time(&mut self, time: Nanos) -> Nanos {
        let previous_time = self.interrupted_at.unwrap_or(0);
        self.previous_wall_seconds += (time - previous_time).max(0) as f64 / SECOND as f64;
        self.restart.iter_mut().for_each(|restart| restart.is_interruption_time_pending = false);
        *self.interrupted_at.insert(time.max(previous_time))
    }

    /// Returns the wall time of the run before this coordinator, at whose start the hosts' stored reports were `states`.
    pub fn get_previous_wall_seconds(&self, states: &[HostState]) -> f64 {
        let measured_duration = states.iter().map(|state| state.measured_wall_duration).max().unwrap_or(0);
        if self.clock == ClockMode::Wall {
            self.previous_wall_seconds
        } else {
            measured_duration as f64 / SECOND as f64
        }
    }

    /// Makes the hosts stop their nodes and exit.
    pub fn release_hosts(&mut self) {
        self.is_interrupted |= !self.is_stop_requested;
        (self.is_stop_requested, self.is_released) = (true, true);
    }

    pub fn get_host_count(&self) -> usize {
        self.hosts.len().max(1)
    }

    /// Iterates over the indices of the hosts whose nodes have not moved away.
    pub fn iter_remaining_hosts(&self) -> impl Iterator<Item = usize> {
        (0..self.get_host_count()).filter(|index| !self.membership.lost_hosts.contains_key(index))
    }

    pub fn get_host_name(&self, host_index: usize) -> String {
        self.hosts.get(host_index).map_or("this machine".into(), |name| format!("host {host_index} ({name})"))
    }

    pub fn list_initial_hosts(&self, config: &Config) -> Vec<usize> {
        let mut weights = self.host_weights.clone();
        weights.resize(self.get_host_count(), 1);
        list_initial_hosts(config.get_node_count(), &weights)
    }

    /// Returns the index of each node's host.
    pub fn list_node_hosts(&self, config: &Config) -> Vec<usize> {
        self.membership.apply_moves(self.list_initial_hosts(config))
    }

    pub fn list_host_nodes(&self, config: &Config, host_index: usize) -> Vec<NodeId> {
        let node_hosts = self.list_node_hosts(config);
        iter_nodes(config).filter(|node| node_hosts[node.as_usize()] == host_index).collect()
    }

    /// Returns the slot at whose start the clock of this attempt begins. It follows every slot that a node has seen.
    pub fn get_start_slot(&self, config: &Config) -> Slot {
        self.interrupted_at.map_or(Slot::GENESIS, |time| config.get_slot_at(time) + 1)
    }

    pub fn create_fault_schedule(&self, scenario: &Scenario) -> Result<Arc<FaultSchedule>> {
        let apply_command = |schedule: Arc<FaultSchedule>, command| Ok(Arc::new(schedule.apply_command(command)?));
        self.fault_commands.iter().try_fold(scenario.get_fault_schedule().clone(), apply_command)
    }

    /// Returns the last slot that this attempt runs if the nodes have settled by then.
    pub fn get_final_slot(&self, config: &Config, scenario: &Scenario) -> Slot {
        scenario.get_final_slot().max(self.get_start_slot(config) + scenario.get_settings().extra_slots)
    }

    /// Returns the time at which a host stops without being asked to.
    pub fn get_end_time(&self, config: &Config, scenario: &Scenario) -> Nanos {
        config.get_slot_start(self.get_final_slot(config, scenario) + MAX_SETTLING_SLOTS + 1)
    }

    /// Returns whether the nodes must stop.
    pub fn has_ended(&self, config: &Config, scenario: &Scenario) -> bool {
        self.is_stop_requested || self.get_time() >= Some(self.get_end_time(config, scenario))
    }

    /// Returns the time on the slot clock; `None` until the start time is chosen and the protocol clock is open.
    pub fn get_time(&self) -> Option<Nanos> {
        self.genesis_monotonic_time.and_then(|genesis| match &self.clock_table {
            // The watermark is the greater only at the agent's barrier.
            Some(table) => Some(table.get_time().max(table.get_watermark())),
            None => (self.clock == ClockMode::Wall).then(|| slotsim_clock::get_monotonic_time() - genesis),
        })
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum HostPhase {
    #[default]
    Starting,
    Listening,
    Running,
    Stopping,
    Stopped,
}

/// An unplanned failure on the wall clock that ended no process. The host keeps it, because no coordinator may be running.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Disturbance {
    pub time: Nanos,
    pub kind: FailureKind,
}

/// The end of a node process that no fault explains.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct UnexpectedExit {
    pub description: String,
    /// Whether it makes the run incomplete, as a panic does.
    pub is_failure: bool,
    /// The [`HostState::process_id`] of the agent that saw it.
    #[serde(default)]
    pub process_id: u64,
}

/// `hosts/<index>/state.json`: what a host reports, about once a second. Totals cover every attempt.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct HostState {
    pub attempt: u32,
    pub phase: HostPhase,
    /// The latest time on the slot clock at which the host ran.
    pub time: Nanos,
    /// On the wall clock, which runs on during a stop: the time by which the nodes of a stopped host had exited.
    pub exit_time: Nanos,
    /// The time from the start of the host's process until all of its nodes listened.
    pub startup_seconds: f64,
    /// The wall time that the preflight expects the host's own work to take, divided by the protocol time.
    pub estimated_time_ratio: f64,
    /// The CPU time that was used during `measured_duration`, which excludes start-up and shutdown.
    pub cpu_time: CpuTime,
    pub measured_duration: Nanos,
    /// The same interval on the wall clock.
    pub measured_wall_duration: Nanos,
    /// What the switch has counted in that interval, by name.
    pub counters: BTreeMap<String, u64>,
    /// A random number that tells the host's processes apart, and the number of reports of that process.
    pub process_id: u64,
    pub report_count: u64,
    pub acceptance: Option<Acceptance>,
    /// What on this host holds the protocol clock.
    pub wait_cause: Option<String>,
    /// Increases while a node waits for its prover, and with each flush.
    pub blocked_answer_count: u64,
    /// Why the run must stop.
    pub stop_cause: Option<String>,
    /// The hosts from which this one hears nothing.
    pub silent_peers: Vec<usize>,
    /// The nodes that have lost data, and have not been ready since.
    pub unrepaired_nodes: BTreeSet<NodeId>,
    /// The bound in the directory of a process that joins a running protocol clock, until its first epoch starts.
    pub inherited_time_bound: Option<Nanos>,
    /// The nodes whose stores have all data that the directory shows, and whose age is checked. They are unrepaired only if
    /// they are copies. A node is removed at that epoch, when it is ready, or when it loses data.
    pub intact_nodes: BTreeSet<NodeId>,
    /// Until that epoch: the nodes whose stores in that directory lack a flush that the host or the coordinator has seen. The coordinator sets it.
    #[serde(skip)]
    pub outdated_nodes: Vec<NodeId>,
    /// On the wall clock: the nodes that are stopped without a `pause` fault.
    pub stopped_nodes: Vec<NodeId>,
    pub first_disturbance: Option<Disturbance>,
    /// The longest delay between the scheduled time of a crash or pause and its signal.
    pub max_signal_delay: Nanos,
    pub max_validator_memory_bytes: u64,
    pub max_private_memory_bytes: u64,
    /// `None` in a run on one machine.
    pub clock: Option<ClockFigures>,
    pub unexpected_exits: Vec<UnexpectedExit>,
}

impl HostState {
    /// Returns the default state if the host has not reported yet.
    pub fn read(layout: &Layout, host_index: usize) -> Result<HostState> {
        Ok(read_json(&layout.get_host_state_path(host_index))?.unwrap_or_default())
    }

    /// Returns the wall time since the host last stored its report, or 0 if that is unknown.
    pub fn measure_age(layout: &Layout, host_index: usize) -> Nanos {
        let modified_at = layout.get_host_state_path(host_index).metadata().and_then(|metadata| metadata.modified());
        modified_at.ok().and_then(|time| time.elapsed().ok()).map_or(0, |age| age.as_nanos() as Nanos)
    }

    /// Forgets what held only while the host's process ran.
    pub fn into_totals(self) -> HostState {
        let (phase, process_id, acceptance, wait_cause, stop_cause, silent_peers, stopped_nodes) = Default::default();
        HostState {
            phase,
            process_id,
            acceptance,
            wait_cause,
            stop_cause,
            silent_peers,
            stopped_nodes,

            inherited_time_bound: None,
            outdated_nodes: Vec::new(),
            ..self
        }
    }

    /// Returns the unrepaired nodes that count against a joining host. An intact copy does not: it cannot become ready
    /// without a quorum, which may need that host.
    pub fn iter_incomplete_nodes(&self) -> impl Iterator<Item = NodeId> {
        self.unrepaired_nodes.difference(&self.intact_nodes).copied()
    }

    pub fn get_phase(&self, plan: &Plan) -> HostPhase {
        if self.attempt == plan.attempt { self.phase } else { HostPhase::Starting }
    }
}

/// What a host has measured against the coordinator since its process started.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct ClockFigures {
    /// How far the host's system clock is ahead. The error is at most half of `min_round_trip`.
    pub offset: Nanos,
    pub min_round_trip: Nanos,
    pub mean_round_trip: Nanos,
    pub max_round_trip: Nanos,
    pub sample_count: i64,
    /// The largest step of the slot clock while nodes ran.
    pub max_correction: Nanos,
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn release_with_a_lower_epoch_ends_only_a_host_whose_clock_has_not_started() {
        for (genesis_monotonic_time, expected) in [(None, true), (Some(1), false)] {
            let membership = Membership { epoch: 2, ..Membership::default() };
            let mut plan = Plan { membership, genesis_monotonic_time, ..Plan::default() };
            plan.adopt_plan(Plan { is_released: true, ..Plan::default() });
            assert_eq!(plan.is_stop_requested, expected);
        }
    }

    #[test]
    fn plan_with_a_changed_digit_is_not_accepted() {
        let directory = tempfile::tempdir().unwrap();
        let (layout, plan) =
            (Layout::new(directory.path()).unwrap(), Plan { interrupted_at: Some(1999), ..Plan::default() });
        plan.write(&layout).unwrap();
        assert_eq!(Plan::read(&layout).unwrap(), plan);
        let text = std::fs::read_to_string(layout.get_plan_path()).unwrap();
        std::fs::write(layout.get_plan_path(), text.replace(" 1999", " 9999")).unwrap();
        assert!(Plan::read(&layout).unwrap_err().to_string().contains("plan.json is corrupt"));
    }

    #[test]
    fn protocol_time_of_an_earlier_attempt_is_not_wall_time() {
        let states = [7, 9].map(|seconds| HostState { measured_wall_duration: seconds * SECOND, ..Default::default() });
        for (clock, expected_seconds) in [(ClockMode::Fast, 9.0), (ClockMode::Wall, 100.0)] {
            let mut plan = Plan { clock, ..Plan::default() };
            plan.set_interruption_time(100 * SECOND);
            assert_eq!(plan.get_previous_wall_seconds(&states), expected_seconds);
        }
    }
}
