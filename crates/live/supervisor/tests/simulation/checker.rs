//! The safety properties. They use what the drivers see and what is really on the disks, and none of the supervisor's rules.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use slotsim_supervisor::{Address, BranchPoint, Generation, GenerationId, InputEntry, Lineage, Log, Settings, Start};
use slotsim_types::{NodeId, ProtocolTime, Slot};

use crate::machine::{Disk, Knowledge, Process};
use crate::recovery_checker::{AttemptRecord, RecoveryChecker, Snapshot};

/// An attempt that may begin another timeline.
struct Fork<'a> {
    hosts: &'a BTreeMap<usize, Snapshot>,
    coordinator: &'a Snapshot,
    declared_lost_hosts: &'a BTreeSet<usize>,
    witnesses: &'a BTreeSet<usize>,
}

/// Why a history has left the fault model.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Excess {
    /// A committed entry is gone, because most voters were restored or declared lost and no member had it on its disk. If the
    /// protocol clock had published or acknowledged it, every member was.
    LogLost,
    /// On the wall clock, W validators lack flushed data or are Byzantine, nothing had recorded the flushes of
    /// some, and no remaining store or log has the last published record.
    UnrecordedFlushesLost,
    /// The run has continued from the data of a resumed copy, because the coordinator and most voters had that, or
    /// because no member had started a generation since the copy.
    OtherTimelineAdopted,
}

pub struct Checker {
    pub settings: Settings,
    pub lease_steps: u64,
    pub lineage: Lineage,
    pub inputs: Vec<InputEntry>,
    pub bound: Option<ProtocolTime>,
    /// The height of the last block, unless a restart has lost it before any client could read its record.
    pub published_count: usize,
    /// The highest of any process.
    pub published_slot: Slot,
    pub acknowledged_count: usize,
    pub published_time: Option<ProtocolTime>,
    /// The state after each slot.
    pub states: BTreeMap<ProtocolTime, u64>,
    pub recoveries: RecoveryChecker,
    /// The next generation that starts defines the history before it.
    pub is_timeline_unknown: bool,
    pub attempts: BTreeMap<GenerationId, AttemptRecord>,
    pub declared_lost_hosts: BTreeMap<u64, BTreeSet<usize>>,
    /// The length of the lineage when most voters were last restored or declared lost.
    forked_generation_count: usize,
    /// For each generation but the last: what its successor knew at its start.
    inherited: Vec<Knowledge>,
    /// The branch points that were compared with a published slot. A history without clients publishes none.
    pub branch_point_count: usize,
    pub excess: Option<Excess>,
}

impl Checker {
    pub fn new(settings: Settings, lease_steps: u64) -> Checker {
        Checker {
            lineage: Lineage { generations: Vec::new(), node_hosts: settings.node_hosts.clone() },
            settings,
            lease_steps,
            inputs: Vec::new(),
            bound: None,
            published_count: 0,
            published_slot: Slot::GENESIS,
            acknowledged_count: 0,
            published_time: None,
            states: BTreeMap::new(),
            recoveries: RecoveryChecker::default(),
            is_timeline_unknown: false,
            attempts: BTreeMap::new(),
            declared_lost_hosts: BTreeMap::new(),
            forked_generation_count: 0,
            inherited: Vec::new(),
            branch_point_count: 0,
            excess: None,
        }
    }

    pub fn check_publication(&mut self, height: usize, time: ProtocolTime) {
        if self.excess.is_none() {
            assert!(height > self.published_count, "published record {height} has changed");
            assert!(self.settings.is_wall_clock || Some(time) > self.published_time, "slot {time} ran twice");
        }
        (self.published_count, self.published_time) = (height, Some(time));
    }

    pub fn check_state(&mut self, time: ProtocolTime, state: u64) {
        let expected = *self.states.entry(time).or_insert(state);
        assert!(state == expected || self.excess.is_some(), "the row of slot {time} has changed");
    }

    /// Checks what `process` has learned from one input. `lineage` is that of its `Start`, if there was one.
    pub fn check_knowledge(&mut self, process: &Process, disk: &Disk, lineage: Option<&Lineage>, step: u64) {
        if self.excess.is_some() {
            return;
        }
        let generation = process.generation.as_ref().expect("an entry took effect before any generation started");
        if let Some(lineage) = lineage.filter(|_| std::mem::take(&mut self.is_timeline_unknown)) {
            (self.lineage, self.inputs) = (lineage.clone(), process.applied_inputs.clone());
            self.inherited.resize(lineage.generations.len() - 1, process.knowledge);
            self.recoveries.adopt_timeline(lineage, &self.attempts[&generation.id]);
        }
        let is_new = lineage.is_some() && self.lineage.generations.iter().all(|(it, _)| it.id != generation.id);
        let (knowledge, known) = (process.knowledge, self.get_knowledge());
        if is_new && !self.list_forks(&disk.read_state().log).is_empty() {
            self.forked_generation_count = known.generation_count;
        }
        let generations = lineage.map_or(&[][..], |lineage| &lineage.generations);
        let common_count = count_common_items(generations, &self.lineage.generations);
        let input_count = count_common_items(&process.applied_inputs, &self.inputs);
        let kept = Knowledge { generation_count: common_count, input_count, ..knowledge };
        if generations.iter().any(|(it, _)| !self.attempts.contains_key(&it.id)) {
            let has_diverged =
                self.attempts[&generation.id].iter_snapshots().any(|it| !kept.includes(&it.disk.knowledge));
            let is_copy_resumed =
                self.list_forks(&disk.read_state().log).iter().any(|fork| self.has_foreign_log(&fork.coordinator.disk));
            assert!(
                !has_diverged || is_copy_resumed || self.has_foreign_majority(generations),
                "the run has changed to another timeline"
            );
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
            let is_forked = knowledge.generation_count <= self.forked_generation_count
                || self.is_declared_lost(generation, knowledge.generation_count);
            assert!(is_new || is_forked, "{violation}");
            if is_new && !self.is_declared_lost(generation, common_count) {
                let mut forks = self.list_forks(&disk.read_state().log);
                assert!(!forks.is_empty(), "{violation}");
                forks.retain(|fork| {
                    self.lineage.node_hosts.iter().all(|host| {
                        fork.hosts.contains_key(host)
                            || fork.declared_lost_hosts.contains(host)
                            || !self.knows_member(fork, *host)
                    })
                });
                assert!(!forks.is_empty(), "{violation}, and a host was not asked");
                forks.retain(|fork| {
                    let mut disks = fork.hosts.values().chain([fork.coordinator]).map(|it| &it.disk);
                    let is_every_machine_restored = disks.clone().all(|disk| disk.is_restored);
                    disks.all(|disk| {
                        kept.includes(&disk.knowledge)
                            && (is_every_machine_restored || kept.includes(&self.read_knowledge(disk)))
                    })
                });
                assert!(!forks.is_empty(), "{violation}, although a member had it");
                let is_input_lost = input_count < self.acknowledged_count && !self.settings.is_wall_clock;
                if knowledge.published_slot < known.published_slot || is_input_lost {
                    // A host that was excluded or a spare has confirmed nothing.
                    let members = &self.lineage.generations.last().unwrap().0.members;
                    forks.retain(|fork| {
                        fork.hosts.iter().all(|(host, it)| it.disk.is_restored || !members.contains_key(host))
                    });
                    assert!(!forks.is_empty(), "a published slot or input is lost, although a member is no old copy");
                }
                forks.retain(|fork| !self.shows_later_generation(fork, common_count));
                assert!(!forks.is_empty(), "{violation}, although a third of the stores had run in a lost generation");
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
        self.published_slot = self.published_slot.max(process.published_slot);
        self.acknowledged_count = self.acknowledged_count.max(process.acknowledged_count);
        if let Some(lineage) = lineage.filter(|_| is_new) {
            self.inherited.resize(lineage.generations.len() - 1, knowledge);
            let (_, branch_point) = *lineage.list_branch_points(self.settings.is_wall_clock).last().unwrap();
            for (generation, restart) in &lineage.generations[self.lineage.generations.len()..] {
                self.check_start(generation, restart, step);
                self.lineage.generations.push((generation.clone(), restart.clone()));
                restart.moves.iter().for_each(|it| self.lineage.node_hosts[it.node.as_usize()] = it.to_host);
            }
            assert_eq!(*lineage, self.lineage);
            self.branch_point_count += usize::from(branch_point.is_some() && self.published_slot > Slot::GENESIS);
            let is_history_kept = branch_point.is_none_or(|point| {
                matches!(point, BranchPoint::Slot(slot) if slot > self.published_slot || self.published_slot == Slot::GENESIS)
            });
            assert!(is_history_kept || self.excess.is_some(), "a published record appears to be of another history");
        }
    }

    fn get_knowledge(&self) -> Knowledge {
        Knowledge {
            generation_count: self.lineage.generations.len(),
            input_count: self.inputs.len(),
            bound: self.bound,
            published_slot: if self.settings.is_wall_clock { Slot::GENESIS } else { self.published_slot },
            checkpoint: self.recoveries.get_checkpoint().max(self.recoveries.last_restart.unwrap_or_default()),
        }
    }

    fn is_inherited(&self, knowledge: &Knowledge) -> bool {
        self.inherited[knowledge.generation_count - 1].includes(knowledge)
    }

    /// Returns the attempts in the adopted `log` in which most voters of the last generation were restored or declared lost.
    fn list_forks(&self, log: &Log) -> Vec<Fork<'_>> {
        let voters = self.lineage.generations.last().map(|(previous, _)| previous.list_voters()).unwrap_or_default();
        let mut forks = Vec::new();
        let is_new = |id| self.lineage.generations.iter().all(|(known, _)| known.id != id);
        for (_, attempt) in self.attempts.iter().filter(|&(&id, _)| is_new(id) && log.has_generation(id)) {
            if let AttemptRecord { hosts, coordinator: Some((process, coordinator)), witnesses, .. } = attempt {
                let declared_lost_hosts = &self.declared_lost_hosts[process];
                let fork = Fork { hosts, coordinator, declared_lost_hosts, witnesses };
                let is_lost = |voter: &&Address| match voter.get_host() {
                    // The user has resumed a copy, and has declared that it may discard the log of this host.
                    Some(host) if self.has_foreign_log(&coordinator.disk) && declared_lost_hosts.contains(&host) => {
                        true
                    }
                    Some(host) => {
                        let is_unasked = declared_lost_hosts.contains(&host) || !self.knows_member(&fork, host);
                        hosts.get(&host).map_or(is_unasked, |it| it.disk.is_restored)
                    }
                    None => {
                        coordinator.disk.is_restored
                            || coordinator.disk.knowledge.generation_count < self.lineage.generations.len()
                    }
                };
                if 2 * voters.iter().filter(is_lost).count() > voters.len() {
                    forks.push(fork);
                }
            }
        }
        forks
    }

    /// Returns whether the generation at `index` of the lineage has started without most voters of `generation`, because
    /// `--lost-hosts` named them. Either of these two timelines may start first.
    fn is_declared_lost(&self, generation: &Generation, index: usize) -> bool {
        let Some((other, _)) = self.lineage.generations.get(index) else { return false };
        let (voters, declared_lost_hosts) = (generation.list_voters(), &self.declared_lost_hosts[&other.coordinator]);
        let hosts = voters.iter().filter_map(|voter| voter.get_host());
        let lost_hosts = hosts.filter(|host| declared_lost_hosts.contains(host) && !other.members.contains_key(host));
        2 * lost_hosts.count() > voters.len()
    }

    /// Returns false for a host that has joined, if every host of `fork` is an old copy and none of its logs has that member,
    /// and that member could not report or is declared lost.
    fn knows_member(&self, fork: &Fork, host: usize) -> bool {
        let has_member = |snapshot: &Snapshot| {
            let (lineage, ..) = snapshot.disk.read_state().log.read_contents(&self.settings);
            lineage.generations.iter().any(|(generation, _)| generation.members.contains_key(&host))
        };
        host < self.settings.initial_host_count
            || (fork.witnesses.contains(&host) && !fork.declared_lost_hosts.contains(&host))
            || fork.hosts.values().any(|it| !it.disk.is_restored)
            || fork.hosts.values().chain([fork.coordinator]).any(has_member)
    }

    fn shows_later_generation(&self, fork: &Fork, generation_count: usize) -> bool {
        let later_ids = BTreeSet::from_iter(self.lineage.generations[generation_count..].iter().map(|(it, _)| it.id));
        let is_later = |&(node, host): &(u32, &usize)| {
            let store = fork.hosts.get(host).and_then(|it| it.disk.stores.get(&NodeId(node)));
            store.is_some_and(|store| later_ids.contains(&store.report.version.generation))
        };
        let validator_count = self.settings.validator_count;
        3 * (0..validator_count).zip(&self.lineage.node_hosts).filter(is_later).count() >= validator_count as usize
    }

    /// Returns whether the coordinator and most voters of the last foreign one of `generations` had foreign logs when they
    /// continued it. Those may be hosts that have joined only in that timeline.
    fn has_foreign_majority(&self, generations: &[(Arc<Generation>, Arc<Start>)]) -> bool {
        let index = generations.iter().rposition(|(it, _)| !self.attempts.contains_key(&it.id)).unwrap();
        let (foreign, attempt) = (&generations[index].0, &self.attempts[&generations[index + 1].0.id]);
        let is_foreign = |snapshot: Option<&Snapshot>| snapshot.is_some_and(|it| self.has_foreign_log(&it.disk));
        let voters = foreign.list_voters();
        let count =
            voters.iter().filter(|it| it.get_host().is_none_or(|host| is_foreign(attempt.hosts.get(&host)))).count();
        let has_joined_member = foreign.members.keys().any(|&host| host >= self.settings.initial_host_count);
        has_joined_member && is_foreign(attempt.coordinator.as_ref().map(|(_, it)| it)) && 2 * count > voters.len()
    }

    fn has_foreign_log(&self, disk: &Disk) -> bool {
        let (lineage, ..) = disk.read_state().log.read_contents(&self.settings);
        lineage.generations.iter().any(|(generation, _)| !self.attempts.contains_key(&generation.id))
    }

    /// Returns how much of the committed entries the log on `disk` has, whether it knows of their commit or not.
    fn read_knowledge(&self, disk: &Disk) -> Knowledge {
        let (lineage, mut inputs, bound) = disk.read_state().log.read_contents(&self.settings);
        inputs.retain(|input| !input.is_transient);
        Knowledge {
            generation_count: count_common_items(&lineage.generations, &self.lineage.generations),
            input_count: count_common_items(&inputs, &self.inputs),
            bound: self.bound.filter(|&committed| committed == bound && !self.has_foreign_log(disk)),
            ..Knowledge::default()
        }
    }

    fn check_start(&mut self, generation: &Generation, start: &Start, step: u64) {
        let attempt = &self.attempts[&generation.id];
        assert!(self.settings.is_wall_clock || Some(start.time) > self.published_time, "the clock has decreased");
        let previous = self.lineage.generations.last();
        assert!(
            previous.is_none_or(|(it, _)| it.id.number < generation.id.number),
            "the generation's number is not new"
        );
        let lease_end = attempt.hosts.values().map(|snapshot| snapshot.step).max().unwrap() + self.lease_steps;
        let are_donors_fenced = start.moves.iter().all(|it| attempt.hosts.contains_key(&it.from_host));
        assert!(are_donors_fenced || step >= lease_end, "nodes moved while their host may have had a lease");
        let lacks_slot = |it: &Snapshot| it.disk.read_state().log.read_saved_slot(&self.settings) < self.published_slot;
        match self.recoveries.check_start(&self.settings, &self.lineage, attempt, (generation, start)) {
            true if self.settings.is_wall_clock && attempt.iter_snapshots().all(lacks_slot) => {
                self.excess = Some(Excess::UnrecordedFlushesLost)
            }
            true if self.published_slot == Slot::GENESIS => self.published_count = 0,
            true => self.published_count = self.published_slot.0 as usize + 1,
            false => {}
        }
        for (_, later) in self.attempts.range_mut(generation.id..) {
            later.hosts.values_mut().for_each(|it| it.current_nodes.retain(|node| !start.losses.contains_key(node)));
        }
    }
}

fn count_common_items<T: PartialEq>(first: &[T], second: &[T]) -> usize {
    first.iter().zip(second).take_while(|(own, other)| own == other).count()
}
