//! The machines of one run and the network between them. The hosts come first, then two machines for coordinators, and
//! then two for standbys.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use fastrand::Rng;
use slotsim_supervisor::{
    Cause, CoordinatorSettings, Input, JoinedHost, Party, ReplaySettings, Settings, Supervisor, TICK_INTERVAL,
};
use slotsim_types::{NodeId, ProtocolTime};

use crate::checker::Checker;
use crate::machine::{Disk, Machine, Process, Store};

pub const STEPS_PER_TICK: u64 = 4;
pub const FAILOVER_TICKS: u64 = 15;
pub const HOST_TIMEOUT_TICKS: u64 = 80;
const LEASE_TICKS: u64 = 4;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Mode {
    WallClock,
    /// On the protocol clock, where each process has another build, so that no replay is possible.
    Restart,
    Replay,
}

/// A bug of the simulator, which lasts until the nodes restart from their disks.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Defect {
    /// On this machine.
    ReplayDiffers(usize),
    NodeCrashes(NodeId, ProtocolTime),
}

pub struct World {
    pub mode: Mode,
    /// That of each new process.
    pub build: u64,
    pub checkpoint_ticks: u32,
    pub witness_timeout: Duration,
    /// Whether any [restore guard](slotsim_supervisor::Message::is_restore_guard) arrives.
    pub has_restore_guards: bool,
    /// Whether a fence also silences the link to each process outside it, and the hosts probe silent links.
    pub has_peer_sessions: bool,
    pub defect: Option<Defect>,
    /// The stores as the nodes have last written them, which a replay reproduces.
    pub model_stores: BTreeMap<NodeId, Store>,
    /// The probability that a host finishes rebuilding its archives in a tick.
    pub rebuild_probability: f32,
    /// Every rebuild that precedes a restart fails.
    pub has_unknown_recipe: bool,
    pub takeover_count: usize,
    pub rng: Rng,
    pub step: u64,
    pub settings: Settings,
    /// Includes the machines of the hosts that may join.
    pub host_count: usize,
    /// The hosts that have an index, so that they can start.
    pub known_host_count: usize,
    /// The joined hosts in the latest `bundle.json`, from which a coordinator without a run directory starts.
    pub bundle_hosts: Vec<JoinedHost>,
    /// The id of each request for a join.
    pub join_ids: Vec<u64>,
    pub machines: Vec<Machine>,
    /// By sender and recipient: the step at which the cut ends.
    pub cut_until: Vec<Vec<u64>>,
    /// The step at which every failure was last ended early.
    pub healed_at: u64,
    /// The probability that a message is lost, and that it is duplicated. Twice as many are delayed.
    pub loss_probability: f32,
    /// Each message takes a uniformly random number of steps up to this one, and overtakes no other of its connection.
    pub max_latency_steps: u64,
    /// By sender and recipient: the step at which the latest such message arrives.
    arrival_steps: BTreeMap<(usize, usize), u64>,
    /// A message is lost if its `Debug` form contains one of these.
    pub lost_message_patterns: &'static [&'static str],
    /// The probability that the nodes run a slot in a tick.
    pub slot_probability: f32,
    /// A timeout for progress runs, so hosts that have exited must not reduce the rate of slots.
    pub is_awaiting_outcome: bool,
    /// Whether the hosts report saved slots, without which no client reads a record.
    pub has_clients: bool,
    pub injected_failures: BTreeSet<crate::failures::Failure>,
    /// The probability that an input is transient.
    pub transient_probability: f32,
    pub checker: Checker,
    /// The cause of the latest `Stop` or `Wait`, until a generation starts.
    pub cause: Option<Cause>,
    /// For each coming step: the machine, the process that alone may get the input, and the input.
    deliveries: VecDeque<Vec<(usize, Option<u64>, Input)>>,
}

impl World {
    /// Starts a new run with one builder.
    pub fn new(seed: u64, host_count: usize, validator_count: u32, mode: Mode) -> World {
        let node_hosts = (0..=validator_count as usize).map(|node| node % host_count).collect();
        World::with_node_hosts(seed, node_hosts, mode)
    }

    pub fn with_node_hosts(seed: u64, node_hosts: Vec<usize>, mode: Mode) -> World {
        World::with_spare_machines(seed, node_hosts, mode, 0)
    }

    pub fn with_spare_machines(seed: u64, node_hosts: Vec<usize>, mode: Mode, spare_count: usize) -> World {
        let (validator_count, hosts) = (node_hosts.len() as u32 - 1, BTreeSet::from_iter(node_hosts.clone()));
        let (initial_host_count, is_wall_clock) = (hosts.len(), mode == Mode::WallClock);
        let host_count = initial_host_count + spare_count;
        let settings =
            Settings { validator_count, initial_host_count, hosts, node_hosts, is_wall_clock, ..Settings::default() };
        let mut world = World {
            mode,
            build: 0,
            checkpoint_ticks: [1, 10, 30, 100][seed as usize % 4],
            witness_timeout: Duration::ZERO,
            has_restore_guards: true,
            has_peer_sessions: true,
            defect: None,
            model_stores: BTreeMap::new(),
            has_unknown_recipe: false,
            rebuild_probability: 0.1,
            takeover_count: 0,
            rng: Rng::with_seed(seed),
            step: 0,
            checker: Checker::new(settings.clone(), LEASE_TICKS * STEPS_PER_TICK),
            settings,
            host_count,
            known_host_count: initial_host_count,
            bundle_hosts: Vec::new(),
            join_ids: Vec::new(),
            machines: (0..host_count + 4).map(|_| Machine::default()).collect(),
            cut_until: vec![vec![0; host_count + 4]; host_count + 4],
            healed_at: 0,
            loss_probability: 0.0,
            max_latency_steps: 0,
            arrival_steps: BTreeMap::new(),
            lost_message_patterns: &[],
            slot_probability: 0.5,
            is_awaiting_outcome: false,
            has_clients: true,
            injected_failures: BTreeSet::new(),
            transient_probability: 0.0,
            cause: None,
            deliveries: VecDeque::new(),
        };
        (0..=host_count).for_each(|index| world.start_process(index));
        world
    }

    pub fn start_process(&mut self, index: usize) {
        self.start_process_with_lost_hosts(index, BTreeSet::new());
    }

    /// Replaces any process of the machine.
    pub fn start_process_with_lost_hosts(&mut self, index: usize, declared_lost_hosts: BTreeSet<usize>) {
        if (self.known_host_count..self.host_count).contains(&index) {
            return;
        }
        let (id, machine, settings) = (self.rng.u64(..), &mut self.machines[index], self.settings.clone());
        let (build, is_standby) =
            (if self.mode == Mode::Restart { id } else { self.build }, index >= self.host_count + 2);
        let mut supervisor = if index < self.host_count {
            Supervisor::create_host(settings, index, id, machine.disk.read_state())
        } else {
            self.checker.declared_lost_hosts.insert(id, declared_lost_hosts.clone());
            let coordinator_settings = CoordinatorSettings {
                failover_timeout: TICK_INTERVAL * FAILOVER_TICKS as u32,
                host_timeout: TICK_INTERVAL * HOST_TIMEOUT_TICKS as u32,
                is_start_manual: false,
                lease_duration: TICK_INTERVAL * LEASE_TICKS as u32,
                witness_timeout: self.witness_timeout,
                declared_lost_hosts,
                surplus_hosts: BTreeSet::new(),
                reached_time: machine.disk.recording_time,
                replay: (!settings.is_wall_clock).then(|| ReplaySettings {
                    build: build.to_string(),
                    checkpoint_interval: TICK_INTERVAL * self.checkpoint_ticks,
                    checkpoint_spacing: None,
                    is_directory_shared: false,
                }),
                is_standby,
                is_from_bundle: false,
            };
            let joined_hosts =
                if machine.disk.writes.is_empty() { &self.bundle_hosts } else { &machine.disk.joined_hosts };
            let settings =
                Settings { saved_slot: machine.disk.saved_slot, joined_hosts: joined_hosts.clone(), ..settings };
            Supervisor::create_coordinator(settings, coordinator_settings, id, machine.disk.read_state())
        };
        supervisor.set_compaction_threshold(self.rng.choice([0, 0, 1000, usize::MAX]).unwrap());
        (machine.process, machine.restart_at) = (Some(Process::new(id, supervisor, build, is_standby)), None);
    }

    /// Kills the machine's process, and gives it a copy of `disk`.
    pub fn restore_disk(&mut self, index: usize, disk: &Disk) {
        let machine = &mut self.machines[index];
        (machine.process, machine.disk) = (None, Disk { is_restored: true, ..disk.clone() });
        machine.disk.sync_files();
    }

    pub fn get_process(&mut self, index: usize) -> &mut Process {
        self.machines[index].process.as_mut().unwrap()
    }

    pub fn get_party(&self, index: usize) -> Party {
        if index < self.host_count { Party::Host(index) } else { Party::Coordinator }
    }

    /// Lets each running node of the machine change its store.
    pub fn update_stores(&mut self, index: usize, update_store: impl Fn(NodeId, &mut Store)) {
        let Machine { disk, process, .. } = &mut self.machines[index];
        for &node in process.iter().flat_map(|process| &process.running_nodes) {
            let store = disk.stores.get_mut(&node).unwrap();
            // A host whose nodes have moved may still run.
            let latest = self.checker.recoveries.latest_stores.get_mut(&node).filter(|latest| *latest == store);
            update_store(node, store);
            latest.into_iter().for_each(|latest| *latest = *store);
        }
    }

    pub fn copy_disks(&self) -> Vec<Disk> {
        self.machines.iter().map(|machine| machine.disk.clone()).collect()
    }

    pub fn is_cut(&self, sender: usize, recipient: usize) -> bool {
        self.step < self.cut_until[sender][recipient]
    }

    /// Returns the hosts that run the latest generation, if no failure can have kept their messages from any other machine
    /// during the last `witness_timeout`.
    pub fn list_witnesses(&self) -> BTreeSet<usize> {
        let step_count = self.witness_timeout.div_duration_f32(TICK_INTERVAL) as u64 * STEPS_PER_TICK;
        let machine_ends = self.machines.iter().flat_map(|it| [&it.stalled_until, &it.disk_full_until]);
        let has_ended =
            self.cut_until.iter().flatten().chain(machine_ends).all(|end| end.saturating_add(step_count) < self.step);
        let generation = self.checker.lineage.generations.last().map(|(generation, _)| generation);
        let is_witness =
            |&host: &usize| self.machines[host].process.iter().any(|it| it.generation.as_ref() == generation);
        let is_reliable =
            has_ended && step_count > 0 && self.loss_probability == 0.0 && self.step > self.healed_at + step_count;
        (0..self.host_count).filter(|_| is_reliable).filter(is_witness).collect()
    }

    pub fn draw_event(&mut self, probability: f32) -> bool {
        self.rng.f32() < probability
    }

    pub fn schedule_input(&mut self, index: usize, process: Option<u64>, input: Input) {
        let max_delay = if self.draw_event(2.0 * self.loss_probability) { 1 << self.rng.u32(..8) } else { 0 };
        let delay = self.rng.usize(..=max_delay);
        self.queue_input(delay, index, process, input);
    }

    /// Applies `max_latency_steps` to a message from `sender`.
    pub fn schedule_slow_input(&mut self, sender: usize, index: usize, process: Option<u64>, input: Input) {
        let arrival_step = self.arrival_steps.entry((sender, index)).or_default();
        *arrival_step = (self.step + self.rng.u64(..=self.max_latency_steps)).max(*arrival_step);
        let delay = *arrival_step - self.step;
        self.queue_input(delay as usize, index, process, input);
    }

    fn queue_input(&mut self, delay: usize, index: usize, process: Option<u64>, input: Input) {
        self.deliveries.resize_with(self.deliveries.len().max(delay + 1), Vec::new);
        self.deliveries[delay].push((index, process, input));
    }

    /// Begins the next step, and queues its inputs at their processes.
    pub fn deliver_inputs(&mut self) {
        self.step += 1;
        let mut deliveries = self.deliveries.pop_front().unwrap_or_default();
        for (index, recipient, input) in deliveries.drain(..) {
            let process = self.machines[index].process.as_mut();
            if let Some(process) = process.filter(|process| recipient.is_none_or(|id| id == process.id)) {
                process.inputs.push_back(input);
            }
        }
        self.deliveries.push_back(deliveries);
    }
}
