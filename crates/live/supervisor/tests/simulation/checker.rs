//! The safety properties. They use what the drivers see and what is really on the disks, and none of the supervisor's rules.

use std::collections::{BTreeMap, BTreeSet};

use slotsim_supervisor::{
    Address, Generation, GenerationId, InputEntry, Lineage, LossCause, Settings, Start, StoreVersions,
};
use slotsim_types::{Nanos, NodeId};

use crate::machine::{Knowledge, Process, Store};

/// The truth about one machine when its process was fenced.
#[derive(Clone, Default)]
pub struct Snapshot {
    pub step: u64,
    pub stores: BTreeMap<NodeId, Store>,
    pub recorded_versions: StoreVersions,
    pub knowledge: Knowledge,
    pub is_restored: bool,
    pub is_foreign: bool,
    /// The nodes whose latest flush is in `stores`.
    pub current_nodes: BTreeSet<NodeId>,
    pub is_running: bool,
}

#[derive(Default)]
pub struct AttemptRecord {
    pub hosts: BTreeMap<usize, Snapshot>,
    /// Its coordinator when the first host was fenced, unless that had ended.
    pub coordinator: Option<(u64, Snapshot)>,
    pub shard_holders: Option<BTreeSet<NodeId>>,
}

/// An attempt that may begin another timeline.
struct Fork<'a> {
    hosts: &'a BTreeMap<usize, Snapshot>,
    coordinator: &'a Snapshot,
    declared_lost_hosts: &'a BTreeSet<usize>,
}

/// Why a history has left the fault model.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Excess {
    /// A committed entry is gone, because most voters were restored or declared lost and no other member had seen it.
    LogLost,
    /// W validators lack flushed data or are Byzantine, and nothing had recorded the flushes of some.
    UnrecordedFlushesLost,
    /// The run has continued from the data of a resumed copy, because the coordinator and most voters had that, or
    /// because no member had started a generation since the copy.
    OtherTimelineAdopted,
}

pub struct Checker {
    pub settings: Settings,
    pub byzantine_validators: BTreeSet<NodeId>,
    pub lease_steps: u64,
    pub lineage: Lineage,
    pub inputs: Vec<InputEntry>,
    pub bound: Option<Nanos>,
    pub published_count: usize,
    pub published_time: Option<Nanos>,
    /// The latest store that each node has run from. A node that must start empty has none.
    pub latest_stores: BTreeMap<NodeId, Store>,
    /// The highest record that each validator has ever flushed.
    pub flushed_heights: BTreeMap<NodeId, usize>,
    pub attempts: BTreeMap<GenerationId, AttemptRecord>,
    /// The attempts since the last generation whose log some host has written.
    pub installed_attempts: BTreeSet<GenerationId>,
    pub declared_lost_hosts: BTreeMap<u64, BTreeSet<usize>>,
    /// The length of the lineage when most voters were last restored or declared lost.
    forked_generation_count: usize,
    /// For each generation but the last: what its successor knew at its start.
    inherited: Vec<Knowledge>,
    pub excess: Option<Excess>,
}

impl Checker {
    pub fn new(settings: Settings, lease_steps: u64) -> Checker {
        Checker {
            lineage: Lineage { generations: Vec::new(), node_hosts: settings.node_hosts.clone() },
            settings,
            byzantine_validators: BTreeSet::new(),
            lease_steps,
            inputs: Vec::new(),
            bound: None,
            published_count: 0,
            published_time: None,
            latest_stores: BTreeMap::new(),
            flushed_heights: BTreeMap::new(),
            attempts: BTreeMap::new(),
            installed_attempts: BTreeSet::new(),
            declared_lost_hosts: BTreeMap::new(),
            forked_generation_count: 0,
            inherited: Vec::new(),
            excess: None,
        }
    }

    pub fn check_publication(&mut self, height: usize, time: Nanos) {
        if self.excess.is_none() {
            assert!(height > self.published_count, "published record {height} has changed");
            assert!(self.settings.is_wall_clock || Some(time) > self.published_time, "slot {time} ran twice");
        }
        (self.published_count, self.published_time) = (height, Some(time));
    }

    /// Checks what `process` has learned from one input. `lineage` is that of its `Start`, if there was one.
    pub fn check_knowledge(&mut self, process: &Process, lineage: Option<&Lineage>, step: u64) {
        if self.excess.is_some() {
            return;
        }
        let generation = process.generation.as_ref().expect("an entry took effect before any generation started");
        let is_new = lineage.is_some() && self.lineage.generations.iter().all(|(it, _)| it.id != generation.id);
        let (knowledge, known) = (process.knowledge, self.get_knowledge());
        if is_new && !self.list_forks().is_empty() {
            self.forked_generation_count = known.generation_count;
        }
        let generations = lineage.map_or(&[][..], |lineage| &lineage.generations);
        let common_count =
            generations.iter().zip(&self.lineage.generations).take_while(|(own, other)| own == other).count();
        let input_count =
            process.applied_inputs.iter().zip(&self.inputs).take_while(|(own, other)| own == other).count();
        let kept = Knowledge { generation_count: common_count, input_count, bound: knowledge.bound };
        if generations.iter().any(|(it, _)| !self.attempts.contains_key(&it.id)) {
            // A bound is no promise to a client, and data beyond the adopted one is refused.
            let kept = Knowledge { bound: Some(Nanos::MAX), ..kept };
            let has_diverged = self.iter_snapshots(generation).any(|it| !kept.includes(&it.knowledge));
            let is_copy_resumed = self.list_forks().iter().any(|fork| fork.coordinator.is_foreign);
            assert!(!has_diverged || is_copy_resumed, "the run has changed to another timeline");
            self.excess = Some(Excess::OtherTimelineAdopted);
            return;
        }
        let is_consistent = input_count == knowledge.input_count.min(known.input_count)
            && common_count == generations.len().min(self.lineage.generations.len());
        let violation = match () {
            _ if !is_consistent => Some("two processes have committed different entries"),
            _ if is_new && !knowledge.includes(&known) => Some("a new generation lacks a committed entry"),
            _ if knowledge.generation_count < known.generation_count && !self.is_inherited(&knowledge) => {
                Some("a generation has committed an entry after its successor started")
            }
            _ => None,
        };
        if let Some(violation) = violation {
            assert!(is_new || knowledge.generation_count <= self.forked_generation_count, "{violation}");
            if is_new {
                let mut forks = self.list_forks();
                assert!(!forks.is_empty(), "{violation}");
                forks.retain(|fork| {
                    self.lineage
                        .node_hosts
                        .iter()
                        .all(|host| fork.hosts.contains_key(host) || fork.declared_lost_hosts.contains(host))
                });
                assert!(!forks.is_empty(), "{violation}, and a host was not asked");
                forks.retain(|fork| {
                    fork.hosts.values().chain([fork.coordinator]).all(|it| kept.includes(&it.knowledge))
                });
                assert!(!forks.is_empty(), "{violation}, although a member had seen it");
            }
            self.excess = Some(Excess::LogLost);
            return;
        }
        for input in process.applied_inputs.iter().skip(self.inputs.len()) {
            assert!(Some(input.time) > self.bound, "an input is not after the bound");
            assert!(self.inputs.last().is_none_or(|last| last.time <= input.time), "the times of inputs decrease");
            assert!(
                self.inputs.iter().all(|it| (it.process, it.request_id) != (input.process, input.request_id)),
                "an input took effect twice"
            );
            self.inputs.push(input.clone());
        }
        self.bound = self.bound.max(knowledge.bound);
        if let Some(lineage) = lineage.filter(|_| is_new) {
            self.inherited.resize(lineage.generations.len() - 1, knowledge);
            for (generation, restart) in &lineage.generations[self.lineage.generations.len()..] {
                self.check_restart(generation, restart, step);
                restart.moves.iter().for_each(|it| self.lineage.node_hosts[it.node.as_usize()] = it.to_host);
            }
            assert_eq!(lineage.node_hosts, self.lineage.node_hosts);
            self.lineage = lineage.clone();
            self.installed_attempts.retain(|&id| id > generation.id);
        }
    }

    fn get_knowledge(&self) -> Knowledge {
        Knowledge {
            generation_count: self.lineage.generations.len(),
            input_count: self.inputs.len(),
            bound: self.bound,
        }
    }

    fn is_inherited(&self, knowledge: &Knowledge) -> bool {
        self.inherited[knowledge.generation_count - 1].includes(knowledge)
    }

    fn iter_snapshots(&self, generation: &Generation) -> impl Iterator<Item = &Snapshot> {
        let attempt = &self.attempts[&generation.id];
        attempt.hosts.values().chain([&attempt.coordinator.as_ref().unwrap().1])
    }

    /// Returns the installed attempts in which most voters of the last generation were restored or declared lost.
    fn list_forks(&self) -> Vec<Fork<'_>> {
        let voters = self.lineage.generations.last().map(|(previous, _)| previous.list_voters()).unwrap_or_default();
        let mut forks = Vec::new();
        for id in &self.installed_attempts {
            if let AttemptRecord { hosts, coordinator: Some((process, coordinator)), .. } = &self.attempts[id] {
                let declared_lost_hosts = &self.declared_lost_hosts[process];
                let is_lost = |voter: &&Address| match voter.get_host() {
                    // The user has resumed a copy, and has declared that it may discard the log of this host.
                    Some(host) if coordinator.is_foreign && declared_lost_hosts.contains(&host) => true,
                    Some(host) => hosts.get(&host).map_or(declared_lost_hosts.contains(&host), |it| it.is_restored),
                    None => {
                        coordinator.is_restored
                            || coordinator.knowledge.generation_count < self.lineage.generations.len()
                    }
                };
                if 2 * voters.iter().filter(is_lost).count() > voters.len() {
                    forks.push(Fork { hosts, coordinator, declared_lost_hosts });
                }
            }
        }
        forks
    }

    fn check_restart(&mut self, generation: &Generation, restart: &Start, step: u64) {
        let attempt = &self.attempts[&generation.id];
        assert!(attempt.hosts.keys().eq(generation.members.keys()), "a member was not fenced");
        let is_wall_clock = self.settings.is_wall_clock;
        assert!(is_wall_clock || Some(restart.time) > self.published_time, "the clock has decreased");
        let lease_end = attempt.hosts.values().map(|snapshot| snapshot.step).max().unwrap() + self.lease_steps;
        assert!(restart.moves.is_empty() || step >= lease_end, "nodes moved while their host may have had a lease");
        let has_running_host = attempt.hosts.values().any(|snapshot| snapshot.is_running);

        let (mut known_faulty, mut unnoticed) = (self.byzantine_validators.clone(), BTreeSet::new());
        for (node, host) in (0..).map(NodeId).zip(&self.lineage.node_hosts) {
            let (snapshot, loss) = (attempt.hosts.get(host), restart.losses.get(&node));
            let Some(snapshot) = snapshot else {
                assert_eq!(loss, (!is_wall_clock).then_some(&LossCause::HostSilent));
                known_faulty.extend(loss.map(|_| node));
                continue;
            };
            let store = snapshot.stores.get(&node).copied().unwrap_or_default();
            assert!(
                loss.is_none() || !snapshot.current_nodes.contains(&node),
                "intact data of node {node} is discarded"
            );
            if loss.is_none() {
                let records = self.iter_snapshots(generation).filter_map(|it| it.recorded_versions.get(&node));
                let mut records =
                    records.filter(|it| self.lineage.generations.iter().any(|(own, _)| own.id == it.generation));
                let is_outdated = !snapshot.is_running && records.any(|version| *version > store.report.version);
                assert!(!is_outdated || restart.time == 0, "node {node} starts before a recorded position");
                assert!(!store.is_foreign && !store.report.is_damaged, "node {node} starts from an invalid store");
            }
            if loss.is_some() || store.report.is_unrepaired {
                known_faulty.insert(node);
            } else if Some(&store.height) < self.flushed_heights.get(&node) {
                unnoticed.insert(node);
            }
        }

        let validator_count = self.settings.validator_count;
        let is_third =
            |nodes: &BTreeSet<NodeId>| 3 * nodes.range(..NodeId(validator_count)).count() >= validator_count as usize;
        if restart.losses.range(..NodeId(validator_count)).next().is_some() {
            assert!(!is_third(&known_faulty), "the losses exceed the fault model");
            let holders = attempt.shard_holders.as_ref().expect("data is discarded without enough shards");
            assert!(holders.is_disjoint(&known_faulty), "the shards of a faulty validator were counted");
        }
        // A host that joins a running wall clock gets no benefit of the doubt.
        if !unnoticed.is_empty() && is_third(&(&known_faulty | &unnoticed)) && !(is_wall_clock && has_running_host) {
            self.excess = Some(Excess::UnrecordedFlushesLost);
        }
        self.latest_stores.retain(|node, _| !restart.losses.contains_key(node));
        for (_, later) in self.attempts.range_mut(generation.id..) {
            later.hosts.values_mut().for_each(|it| it.current_nodes.retain(|node| !restart.losses.contains_key(node)));
        }
    }
}
