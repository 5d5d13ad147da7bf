//! The coordinator's instructions to the hosts. They are not on the slot path.

use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};
use slotsim_clock::{ClockMode, ClockTable, Schedule, get_monotonic_time};
use slotsim_node::Genesis;
use slotsim_scenario::{FaultCommand, FaultKind, FaultSchedule, NodeActionCursor, Scenario};
use slotsim_supervisor::{GenerationId, HostIndex, JoinedHost, Lineage, ProcessId, Replay, Settings};
use slotsim_types::{Config, Digest, MonotonicTime, NodeId, ProtocolTime, Slot};

use crate::held_bound::find_held_time;
use crate::layout::{Durability, Layout, iter_nodes, read_json, write_checked_json};
use crate::membership::{Membership, list_initial_hosts};

/// The most slots that a run continues past its `extra_slots` while nodes still save blocks or recover.
pub const MAX_SETTLING_SLOTS: u64 = 30;
/// The protocol clock runs at most this many slots beyond the start of the first unchecked slot.
pub const MAX_UNCHECKED_SLOTS: u64 = 3;
/// A shorter wait of the protocol clock is neither shown nor listed.
pub const MIN_STALL_DURATION: Duration = Duration::from_secs(2);

/// The slot of a proof, and the proof in Borsh's encoding.
pub type EncodedProof = (Slot, Vec<u8>);

/// The coordinator stores it as `plan.json`, and a host keeps it in memory.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Plan {
    #[serde(default)]
    pub coordinator_id: ProcessId,
    /// The build of that coordinator, which the hosts of a run with checkpoints must have too.
    #[serde(default)]
    pub build_id: Option<Digest>,
    /// Increases with every change by that coordinator.
    pub revision: u64,
    /// The names of the hosts; empty for a run on loopback.
    pub hosts: Vec<String>,
    /// Their indices follow those of `hosts`.
    #[serde(default)]
    pub joined_hosts: Vec<JoinedHost>,
    /// The hosts that hand over their nodes, because `resume` has found no machine for them alone.
    #[serde(default)]
    pub surplus_hosts: BTreeSet<HostIndex>,
    /// Empty if every host has the weight 1.
    #[serde(default)]
    pub host_weights: Vec<u8>,
    /// The hosts' services, which `resume` may have moved since a host got its bundle. Empty until then.
    #[serde(default)]
    pub host_addresses: Vec<SocketAddr>,
    #[serde(default = "get_unrecorded_clock")]
    pub clock: ClockMode,
    #[serde(default)]
    pub schedule: Schedule,
    /// On one machine: where the agent opens the coordinator's table, which outlives it.
    #[serde(default)]
    pub clock_table_path: Option<PathBuf>,
    pub host_timeout: Duration,
    #[serde(default)]
    pub failover_timeout: Duration,
    /// `None` selects the default.
    #[serde(default)]
    pub checkpoint_interval: Option<Duration>,
    pub is_overload_allowed: bool,
    /// On one machine: the keys and the recording may be incomplete, and no node has been started.
    #[serde(default)]
    pub is_setup_pending: bool,
    /// `resume --bundle` has created the run directory, so only the hosts know how far the run has come.
    #[serde(default)]
    pub is_from_bundle: bool,
    pub is_stop_requested: bool,
    /// The stop was requested before the end of the run.
    #[serde(default)]
    pub is_interrupted: bool,
    /// The check has ended, so the hosts may stop serving their events and stores.
    pub is_released: bool,
    /// The results are complete, so no replay needs the checkpoints any more.
    #[serde(default)]
    pub is_complete: bool,
    /// The checker had the events before this time when the coordinator started.
    #[serde(default)]
    pub checked_time: ProtocolTime,
    /// The last slot that those events show as saved.
    #[serde(skip)]
    pub saved_slot: Slot,
    /// The slot at which the stores of a run that predates the replicated log are compared with its rows.
    #[serde(default)]
    pub last_row_slot: Slot,
    /// The proofs from which the hosts restore the views of a run under `on-demand-volatile`.
    #[serde(default)]
    pub latest_proofs: Vec<EncodedProof>,
    /// `None` in a file that predates the replicated log.
    #[serde(default)]
    pub origin: Option<LogOrigin>,
    /// The number of the last `clock-<number>.json` that such a run has written.
    #[serde(default, alias = "attempt")]
    pub clock_file_number: u32,

    /// This field and the next three are derived from `origin` and the replicated log.
    #[serde(default)]
    pub generation: GenerationId,
    #[serde(default)]
    pub membership: Membership,
    /// What `slotsim fault` has added to the scenario's faults, or ended.
    pub fault_commands: Vec<FaultCommand>,
    /// The time after which the latest `resume` has started every node again.
    pub interrupted_at: Option<ProtocolTime>,

    /// `None` until a generation with this process has started.
    #[serde(skip)]
    pub log: Option<Arc<AppliedLog>>,
    /// The start of slot 0 on this machine. It is chosen once every node listens, and only the wall clock uses its value.
    #[serde(skip)]
    pub genesis_monotonic_time: Option<MonotonicTime>,
    /// The protocol clock, in the processes of a host. The coordinator of several hosts has a mirror of their clocks.
    #[serde(skip)]
    pub clock_table: Option<Arc<ClockTable>>,
}

/// What had happened before the first entry of the replicated log.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct LogOrigin {
    pub membership: Membership,
    pub fault_command_count: usize,
}

/// The part of the replicated log that a process has applied.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct AppliedLog {
    pub lineage: Lineage,
    /// It begins with those of the [`LogOrigin`].
    pub fault_commands: Vec<FaultCommand>,
}

/// The coordinator and the revision.
pub type PlanVersion = (ProcessId, u64);

/// What a coordinator sends to a host.
#[derive(Clone, Serialize, Deserialize)]
pub struct PlanUpdate {
    pub coordinator_id: ProcessId,
    /// `None` if the host has the current revision.
    pub plan: Option<Plan>,
    /// On the host's clock.
    pub genesis_monotonic_time: Option<MonotonicTime>,
}

/// Returns the clock of a run of version 0.2.0 or earlier.
fn get_unrecorded_clock() -> ClockMode {
    ClockMode::Wall
}

/// Adds the `hosts` that `known_hosts` lacks. A known host keeps its address, which `resume` may have changed.
pub fn merge_joined_hosts(known_hosts: &mut Vec<JoinedHost>, hosts: &[JoinedHost]) {
    let common_count = known_hosts.iter().zip(hosts).take_while(|(known, host)| known == host).count();
    if common_count < hosts.len() {
        // The list never shrinks, because other threads index it.
        let end = hosts.len().min(known_hosts.len());
        known_hosts.splice(common_count..end, hosts[common_count..].iter().cloned());
    }
}

/// Gives each of `known_hosts` that is also in `hosts` the name and address that it has there.
pub fn update_joined_hosts(known_hosts: &mut [JoinedHost], hosts: &[JoinedHost]) {
    known_hosts.iter_mut().zip(hosts).filter(|(known, it)| *known == *it).for_each(|(known, it)| known.clone_from(it));
}

fn apply_fault_commands<'a>(
    scenario: &Scenario,
    commands: impl IntoIterator<Item = &'a FaultCommand>,
) -> Result<Arc<FaultSchedule>> {
    let apply_command = |schedule: Arc<FaultSchedule>, command| Ok(Arc::new(schedule.apply_command(command)?));
    commands.into_iter().try_fold(scenario.get_fault_schedule().clone(), apply_command)
}

impl Plan {
    pub fn read(layout: &Layout) -> Result<Plan> {
        let path = layout.get_plan_path();
        read_json(&path)?.with_context(|| format!("{} does not exist", path.display()))
    }

    pub fn write(&self, layout: &Layout) -> Result<()> {
        write_checked_json(&layout.get_plan_path(), self, Durability::Synced)
    }

    pub fn get_version(&self) -> PlanVersion {
        (self.coordinator_id, self.revision)
    }

    pub fn get_origin(&self) -> LogOrigin {
        let fault_command_count = self.fault_commands.len();
        self.origin.clone().unwrap_or_else(|| LogOrigin { membership: self.membership.clone(), fault_command_count })
    }

    pub fn create_supervisor_settings(&self, config: &Config) -> Settings {
        let membership = self.get_origin().membership;
        Settings {
            validator_count: config.validator_count,
            stakes: config.stakes.clone(),
            initial_host_count: self.get_initial_host_count(),
            joined_hosts: self.joined_hosts.clone(),
            hosts: (0..self.get_initial_host_count())
                .filter(|index| !membership.lost_hosts.contains_key(index))
                .collect(),
            node_hosts: membership.apply_moves(self.list_initial_hosts(config)),
            saved_slot: self.saved_slot,
            is_wall_clock: self.clock == ClockMode::Wall,
        }
    }

    /// Returns the name of the socket between the supervisors of a run on one machine.
    pub fn get_supervisor_socket_name(&self) -> String {
        format!("slotsim-supervisor-{:016x}", self.coordinator_id)
    }

    /// Sets the derived fields.
    pub fn apply_log(&mut self, log: Arc<AppliedLog>) {
        let admitting_generation = log.lineage.generations.last().filter(|_| !self.is_admitted());
        if admitting_generation.is_some_and(|(generation, _)| generation.coordinator != self.coordinator_id) {
            // The plan is from a coordinator that has been replaced, and so is its end of the run.
            (self.is_stop_requested, self.is_interrupted, self.is_released, self.is_complete) = Default::default();
        }
        self.membership = self.origin.insert(self.get_origin()).membership.clone();
        let mut previous_coordinator = None;
        for (generation, restart) in &log.lineage.generations {
            self.generation = generation.id;
            self.membership.add_moves(&restart.moves, &restart.placement.occupied_ports);
            let new_members = generation.members.range(self.get_initial_host_count()..);
            self.membership.admitted_hosts.extend(new_members.map(|(&index, _)| index));
            merge_joined_hosts(&mut self.joined_hosts, &generation.joined_hosts);
            for &index in &generation.excluded_hosts {
                self.membership.lost_hosts.entry(index).or_default().get_or_insert(restart.time);
            }
            let is_resumed = previous_coordinator.replace(generation.coordinator) != Some(generation.coordinator);
            let has_restarted_all =
                restart.get_replay().is_none() && restart.restarted_hosts.len() == generation.members.len();
            if is_resumed && restart.time > ProtocolTime::ZERO && has_restarted_all {
                self.interrupted_at = Some(restart.time - 1);
            }
        }
        self.fault_commands.clone_from(&log.fault_commands);
        self.log = Some(log);
    }

    /// Returns whether a generation with this process has started.
    pub fn is_admitted(&self) -> bool {
        self.log.is_some()
    }

    /// Returns whether the hosts' logs may have a generation. The plan of a bundle does not show that.
    pub fn may_have_run(&self) -> bool {
        self.generation.number > 0 || self.is_from_bundle
    }

    pub fn can_replay(&self) -> bool {
        self.clock != ClockMode::Wall && !self.is_stop_requested
    }

    /// Returns the time at which the nodes last started from their disks; `None` if no replay is possible.
    pub fn get_earliest_replay_time(&self) -> Option<ProtocolTime> {
        let mut starts = self.log.as_ref()?.lineage.generations.iter().map(|(_, start)| start);
        starts.rfind(|start| start.get_replay().is_none()).map(|start| start.time).filter(|_| self.can_replay())
    }

    /// Returns the replay with which the current generation has started.
    pub fn get_replay(&self) -> Option<&Replay> {
        self.log.as_ref()?.lineage.generations.last()?.1.get_replay()
    }

    /// Returns the time of the checkpoint of that replay.
    pub fn get_replay_start(&self) -> Option<ProtocolTime> {
        Some(self.get_replay()?.checkpoint.id.time)
    }

    /// Returns whether a host with this plan takes instructions from `coordinator_id`. Until its admission it cannot tell which is current.
    pub fn accepts_coordinator(&self, coordinator_id: ProcessId) -> bool {
        let latest = self.log.as_ref().and_then(|log| log.lineage.generations.last());
        latest.is_none_or(|(generation, _)| generation.coordinator == coordinator_id)
    }

    /// Returns whether another coordinator has sent this plan with a later generation than that of the sender of `update`. A
    /// coordinator without a clock may be about to begin one.
    fn is_from_replaced_coordinator(&self, update: &PlanUpdate) -> bool {
        let is_behind = update.plan.as_ref().is_some_and(|plan| plan.generation.number < self.generation.number);
        let has_other_sender = ![0, update.coordinator_id].contains(&self.coordinator_id);
        !self.is_admitted() && has_other_sender && is_behind && update.genesis_monotonic_time.is_some()
    }

    /// Updates a host's copy.
    pub fn apply_update(&mut self, update: PlanUpdate) {
        if !self.accepts_coordinator(update.coordinator_id) || self.is_from_replaced_coordinator(&update) {
            return;
        }
        let running_genesis = self.genesis_monotonic_time.filter(|_| self.is_admitted());
        let is_newer = |plan: &Plan| plan.coordinator_id != self.coordinator_id || plan.revision > self.revision;
        if let Some(plan) = update.plan.filter(is_newer) {
            let log = self.log.take();
            *self = Plan { clock_table: self.clock_table.take(), ..plan };
            log.into_iter().for_each(|log| self.apply_log(log));
        }
        self.genesis_monotonic_time = update.genesis_monotonic_time.or(running_genesis);
    }

    /// Makes the hosts stop their nodes and exit.
    pub fn release_hosts(&mut self) {
        self.is_interrupted |= !self.is_stop_requested;
        (self.is_stop_requested, self.is_released, self.revision) = (true, true, self.revision + 1);
    }

    fn get_initial_host_count(&self) -> usize {
        self.hosts.len().max(1)
    }

    /// Includes the hosts that are lost, or wait for their first generation.
    pub fn get_host_count(&self) -> usize {
        self.get_initial_host_count() + self.joined_hosts.len()
    }

    /// Returns whether the host has joined, and waits for its first generation.
    pub fn is_spare(&self, host_index: usize) -> bool {
        host_index >= self.get_initial_host_count() && !self.membership.admitted_hosts.contains(&host_index)
    }

    /// Iterates over the indices of the hosts that are neither spares nor have left.
    pub fn iter_remaining_hosts(&self) -> impl Iterator<Item = usize> {
        (0..self.get_host_count())
            .filter(|&index| !self.membership.lost_hosts.contains_key(&index) && !self.is_spare(index))
    }

    /// Iterates over the hosts of the current generation, which on the wall clock may lack some that remain. Before the
    /// admission these are all remaining hosts.
    pub fn iter_members(&self) -> impl Iterator<Item = usize> {
        let latest = self.log.as_ref().and_then(|log| log.lineage.generations.last());
        self.iter_remaining_hosts().filter(move |index| latest.is_none_or(|(it, _)| it.members.contains_key(index)))
    }

    /// Returns `None` in a run on one machine.
    pub fn get_machine_name(&self, host_index: usize) -> Option<&String> {
        self.hosts.iter().chain(self.joined_hosts.iter().map(|host| &host.name)).nth(host_index)
    }

    pub fn get_host_name(&self, host_index: usize) -> String {
        self.get_machine_name(host_index).map_or("this machine".into(), |name| format!("host {host_index} ({name})"))
    }

    /// Returns the address of each node's API.
    pub fn list_api_addresses(&self, genesis: &Genesis) -> Vec<SocketAddr> {
        self.list_api_addresses_of(&self.membership, genesis)
    }

    fn list_api_addresses_of(&self, membership: &Membership, genesis: &Genesis) -> Vec<SocketAddr> {
        let joined_addresses = Vec::from_iter(self.joined_hosts.iter().map(|host| host.address));
        membership.list_api_addresses(&genesis.addresses, self.get_initial_host_count(), &joined_addresses)
    }

    /// Returns the ports that nodes would get if they moved to the host `host_index`, and whose address `is_occupied`.
    pub fn list_occupied_ports(
        &self,
        genesis: &Genesis,
        host_index: usize,
        is_occupied: impl Fn(SocketAddr) -> bool,
    ) -> BTreeSet<u16> {
        // A host that has just joined may have a plan without its address.
        if self.clock == ClockMode::Wall || self.get_host_count() == 1 || host_index >= self.get_host_count() {
            return BTreeSet::new();
        }
        self.membership.list_occupied_ports(host_index, |it| self.list_api_addresses_of(it, genesis), is_occupied)
    }

    /// Returns the nodes that a host had when it left the run, except those whose stores and events from `time` on a replay has
    /// restored on other hosts.
    pub fn list_last_nodes(&self, host_index: usize, time: ProtocolTime) -> Vec<NodeId> {
        let mut generations = self.log.iter().flat_map(|log| &log.lineage.generations);
        let start = generations.find(|(generation, _)| generation.excluded_hosts.contains(&host_index));
        let is_logged = !self.get_origin().membership.lost_hosts.contains_key(&host_index);
        let start = start.filter(|_| is_logged).map(|(_, start)| start);
        let is_replayed = start.and_then(|start| start.get_replay()).is_some_and(|it| it.checkpoint.id.time <= time);
        let restarts = generations.map(|(_, start)| start).filter(|start| start.get_replay().is_none());
        let is_lost = |node: &NodeId| !is_replayed || restarts.clone().any(|start| start.losses.contains_key(node));
        let moves = start.map_or(&self.membership.moves, |start| &start.moves);
        moves.iter().filter(|it| it.from_host == host_index).map(|it| it.node).filter(is_lost).collect()
    }

    pub fn list_initial_hosts(&self, config: &Config) -> Vec<usize> {
        let mut weights = self.host_weights.clone();
        weights.resize(self.get_initial_host_count(), 1);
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

    /// Returns the slot with which the run, or its latest `resume` of all nodes, has begun.
    pub fn get_start_slot(&self, config: &Config) -> Slot {
        self.interrupted_at.map_or(Slot::GENESIS, |time| config.get_slot_at(time) + 1)
    }

    pub fn create_fault_schedule(&self, scenario: &Scenario) -> Result<Arc<FaultSchedule>> {
        apply_fault_commands(scenario, &self.fault_commands)
    }

    /// Returns the end of the replay of a generation that starts at `start_time`, if the actions at that end must wait for the
    /// checker: after a [held bound](crate::held_bound), or at the start of a slot in which a fault damages a disk.
    ///
    /// All hosts must agree, so it ignores the commands that can have been committed after that start.
    pub fn find_held_replay_end(
        &self,
        config: &Config,
        scenario: &Scenario,
        start_time: ProtocolTime,
    ) -> Result<Option<ProtocolTime>> {
        let commands = self.fault_commands.iter().take_while(|command| command.time < start_time);
        let (schedule, slot) = (apply_fault_commands(scenario, commands)?, config.get_slot_at(start_time));
        let has_damage = start_time == config.get_slot_start(slot)
            && schedule.has_fault(FaultKind::Crash)
            && NodeActionCursor::new(schedule)
                .take_actions(config.get_slot_start(slot + 1) - 1)
                .any(|timed| timed.time >= start_time && timed.action.is_disk_damage());
        Ok(find_held_time(config, start_time - 1).or(has_damage.then_some(start_time)))
    }

    /// Returns the last slot of the run if the nodes have settled by then.
    pub fn get_final_slot(&self, config: &Config, scenario: &Scenario) -> Slot {
        scenario.get_final_slot().max(self.get_start_slot(config) + scenario.get_settings().extra_slots)
    }

    /// Returns the time at which a host stops without being asked to.
    pub fn get_end_time(&self, config: &Config, scenario: &Scenario) -> ProtocolTime {
        let final_slot = self.get_final_slot(config, scenario);
        // On the protocol clock the run also waits for a restarted node that gains on the chain.
        let sync_slot_count = if self.clock == ClockMode::Wall { 0 } else { final_slot.0 };
        config.get_slot_start(final_slot + sync_slot_count + MAX_SETTLING_SLOTS + 1)
    }

    /// Returns whether the nodes must stop.
    pub fn has_ended(&self, config: &Config, scenario: &Scenario) -> bool {
        self.is_stop_requested || self.get_time() >= Some(self.get_end_time(config, scenario))
    }

    /// Returns the time on the slot clock; `None` until the start time is chosen and the protocol clock is open.
    pub fn get_time(&self) -> Option<ProtocolTime> {
        self.genesis_monotonic_time.and_then(|genesis| match &self.clock_table {
            // The watermark is the greater only at the agent's barrier.
            Some(table) => Some(table.get_time().max(table.get_watermark())),
            None => (self.clock == ClockMode::Wall).then(|| get_monotonic_time().to_protocol_time(genesis)),
        })
    }
}

#[cfg(test)]
mod tests {
    use slotsim_supervisor::{Generation, LossCause, NodeMove, Start, StartMode};

    use super::*;

    /// Returns a log in which coordinator 1 has started hosts 0 and 1, and has moved node 1 to host 0 at time 50.
    fn create_log() -> Arc<AppliedLog> {
        let create_generation = |number, time, moves: &[NodeMove]| {
            let excluded_hosts = moves.iter().map(|node_move| node_move.from_host).collect();
            let id = GenerationId { number, id: 0 };
            let restart = Start { time, moves: moves.into(), ..Start::default() };
            (
                Generation { id, coordinator: 1, members: [(0, 7)].into(), excluded_hosts, ..Generation::default() }
                    .into(),
                restart.into(),
            )
        };
        let node_move = NodeMove { node: NodeId(1), from_host: 1, to_host: 0 };
        let generations = vec![
            create_generation(1, ProtocolTime::ZERO, &[]),
            create_generation(2, ProtocolTime::from_nanos(50), &[node_move]),
        ];
        Arc::new(AppliedLog { lineage: Lineage { generations, node_hosts: vec![0, 0] }, fault_commands: Vec::new() })
    }

    #[test]
    fn node_of_a_departed_host_is_lost_only_if_no_replay_has_restored_its_store() {
        for (checkpoint_time, is_lost_at_restart, expected_count) in
            [(Some(40), false, 0), (Some(40), true, 1), (Some(41), false, 1), (None, false, 1)]
        {
            let mut lineage = create_log().lineage.clone();
            if let Some(time) = checkpoint_time {
                let mut replay = Replay::default();
                replay.checkpoint.id.time = ProtocolTime::from_nanos(time);
                Arc::make_mut(&mut lineage.generations[1].1).mode = StartMode::Replay(replay);
            }
            let losses = is_lost_at_restart.then_some((NodeId(1), LossCause::Absent)).into_iter().collect();
            lineage.generations.push((lineage.generations[1].0.clone(), Start { losses, ..Start::default() }.into()));
            let mut plan = Plan::default();
            plan.apply_log(Arc::new(AppliedLog { lineage, fault_commands: Vec::new() }));
            let nodes = plan.list_last_nodes(1, ProtocolTime::from_nanos(40));
            assert_eq!(nodes.len(), expected_count, "{checkpoint_time:?}, {is_lost_at_restart}");
        }
    }

    #[test]
    fn admitted_host_takes_updates_only_from_the_coordinator_of_its_generation() {
        for (is_admitted, coordinator_id, expected) in [(false, 2, true), (true, 2, false), (true, 1, true)] {
            let mut plan = Plan::default();
            is_admitted.then(|| plan.apply_log(create_log()));
            let source = Plan { coordinator_id, is_stop_requested: true, ..Plan::default() };
            plan.apply_update(PlanUpdate {
                coordinator_id,
                plan: Some(source),
                genesis_monotonic_time: Some(MonotonicTime::from_nanos(5)),
            });
            assert_eq!([plan.is_stop_requested, plan.genesis_monotonic_time.is_some()], [expected; 2]);
            assert_eq!(plan.generation.number, if is_admitted { 2 } else { 0 });
        }
    }

    fn create_release(
        coordinator_id: ProcessId,
        number: u64,
        genesis_monotonic_time: Option<MonotonicTime>,
    ) -> PlanUpdate {
        let mut plan = Plan { coordinator_id, generation: GenerationId { number, id: 0 }, ..Plan::default() };
        plan.release_hosts();
        PlanUpdate { coordinator_id, plan: Some(plan), genesis_monotonic_time }
    }

    #[test]
    fn admission_revokes_the_stop_of_any_other_coordinator() {
        for (coordinator_id, expected) in [(2, false), (1, true)] {
            let mut plan = Plan::default();
            plan.apply_update(create_release(coordinator_id, 1, None));
            plan.apply_log(create_log());
            assert_eq!([plan.is_stop_requested, plan.is_interrupted, plan.is_released], [expected; 3]);
        }
    }

    #[test]
    fn waiting_host_ignores_a_running_coordinator_of_an_earlier_generation_than_another() {
        let clock = Some(MonotonicTime::ZERO);
        // The id 0 is that of the bundle's plan.
        for (coordinator_id, number, genesis, expected) in
            [(1, 1, clock, false), (1, 3, clock, true), (1, 1, None, true), (0, 1, clock, true)]
        {
            let mut plan = Plan { coordinator_id, generation: GenerationId { number: 2, id: 0 }, ..Plan::default() };
            plan.apply_update(create_release(9, number, genesis));
            assert_eq!(plan.is_released, expected, "coordinator {coordinator_id}, generation {number}, {genesis:?}");
        }
    }

    #[test]
    fn moves_of_the_log_follow_those_of_its_origin_once() {
        let earlier_move = NodeMove { node: NodeId(2), from_host: 2, to_host: 0 };
        let membership = Membership {
            lost_hosts: [(2, Some(ProtocolTime::from_nanos(9)))].into(),
            moves: vec![earlier_move],
            ..Membership::default()
        };
        let mut plan = Plan { membership, ..Plan::default() };
        (0..2).for_each(|_| plan.apply_log(create_log()));
        assert_eq!(Vec::from_iter(plan.membership.moves.iter().map(|it| it.node.0)), [2, 1]);
        assert_eq!(
            plan.membership.lost_hosts,
            [(1, Some(ProtocolTime::from_nanos(50))), (2, Some(ProtocolTime::from_nanos(9)))].into()
        );
    }

    #[test]
    fn plan_with_a_changed_digit_is_not_accepted() {
        let directory = tempfile::tempdir().unwrap();
        let (layout, plan) = (
            Layout::new(directory.path()).unwrap(),
            Plan { interrupted_at: Some(ProtocolTime::from_nanos(1999)), ..Plan::default() },
        );
        plan.write(&layout).unwrap();
        assert_eq!(Plan::read(&layout).unwrap(), plan);
        let text = std::fs::read_to_string(layout.get_plan_path()).unwrap();
        std::fs::write(layout.get_plan_path(), text.replace(" 1999", " 9999")).unwrap();
        assert!(Plan::read(&layout).unwrap_err().to_string().contains("plan.json is corrupt"));
    }
}
