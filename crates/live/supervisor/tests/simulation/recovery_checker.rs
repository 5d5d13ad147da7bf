//! The properties of each checkpoint and of each start of a generation.

use std::collections::{BTreeMap, BTreeSet};

use slotsim_supervisor::{
    Checkpoint, CheckpointId, Generation, GenerationId, Lineage, LossCause, NodeMove, Party, PreviousStore, Replay,
    Settings, Start, StoreVersions,
};
use slotsim_types::{NodeId, ProtocolTime};

use crate::machine::{Disk, Store};

/// The truth about one machine when its process was fenced.
#[derive(Clone, Default)]
pub struct Snapshot {
    pub step: u64,
    pub disk: Disk,
    pub recorded_versions: StoreVersions,
    /// The nodes whose latest flush is on `disk`.
    pub current_nodes: BTreeSet<NodeId>,
    pub is_running: bool,
    pub is_leaving: bool,
    pub build: u64,
    /// A defect has ended a replay of this process, and no generation has started there since.
    pub has_replay_failed: bool,
}

#[derive(Default)]
pub struct AttemptRecord {
    pub hosts: BTreeMap<usize, Snapshot>,
    /// Its coordinator when the first host was fenced, unless that had ended.
    pub coordinator: Option<(u64, Snapshot)>,
    /// The result of [`World::list_witnesses`](crate::world::World::list_witnesses) at that time.
    pub witnesses: BTreeSet<usize>,
    pub shard_holders: Option<BTreeSet<NodeId>>,
    pub checkpoint: Option<Checkpoint>,
    /// The parts of `checkpoint` that some host has found.
    pub intact_parts: BTreeSet<Party>,
}

impl AttemptRecord {
    pub fn iter_snapshots(&self) -> impl Iterator<Item = &Snapshot> {
        self.hosts.values().chain(self.coordinator.iter().map(|(_, snapshot)| snapshot))
    }
}

#[derive(Default)]
pub struct RecoveryChecker {
    pub byzantine_validators: BTreeSet<NodeId>,
    /// The latest store that each node has run from. A node that must start empty has none.
    pub latest_stores: BTreeMap<NodeId, Store>,
    /// The highest record that each validator has ever flushed.
    pub flushed_heights: BTreeMap<NodeId, usize>,
    /// Each intact copy that a host has written: the checkpoint, the owner and that host.
    pub stored_copies: BTreeSet<(CheckpointId, Party, usize)>,
    /// Those that some process has seen complete.
    pub complete_checkpoints: BTreeSet<CheckpointId>,
    /// The generation and the time of the last restart from the disks after time 0.
    pub last_restart: Option<CheckpointId>,
    /// The stores that planned moves have left since the last slot that was no replay, with the generation of each move.
    pub left_stores: BTreeMap<NodeId, (GenerationId, PreviousStore)>,
    /// Each host that has reached the end of the replay of a generation without a difference.
    pub verified_replays: BTreeSet<(GenerationId, usize)>,
    /// The builds of the last generation.
    builds: BTreeSet<u64>,
    /// The generation and the time of the last replay that each node began with lost data.
    replayed_losses: BTreeMap<NodeId, CheckpointId>,
}

impl RecoveryChecker {
    pub fn get_checkpoint(&self) -> CheckpointId {
        self.complete_checkpoints.last().copied().unwrap_or_default()
    }

    /// Continues after the last generation of `lineage`, whose history the checker has not seen.
    pub fn adopt_timeline(&mut self, lineage: &Lineage, attempt: &AttemptRecord) {
        self.builds = attempt.iter_snapshots().map(|it| it.build).collect();
        lineage.generations.iter().for_each(|(generation, start)| self.record_start(generation, start));
    }

    fn record_start(&mut self, generation: &Generation, start: &Start) {
        let position = CheckpointId { generation: generation.id, time: start.time };
        if let Some(replay) = start.get_replay() {
            self.replayed_losses
                .extend(start.losses.keys().chain(&replay.outdated_nodes).map(|&node| (node, position)));
        } else if start.time > ProtocolTime::ZERO {
            self.last_restart = Some(position);
        }
        self.latest_stores.retain(|node, _| !start.losses.contains_key(node) && !start.is_returning(*node));
    }

    pub fn check_completion(&mut self, id: CheckpointId, generation: &Generation) {
        for owner in generation.members.keys().copied().map(Party::Host).chain([Party::Coordinator]) {
            let copy_count = self.stored_copies.range((id, owner, 0)..(id, owner, usize::MAX)).count();
            assert!(copy_count >= generation.members.len().min(3), "{copy_count} hosts have the part of {owner:?}");
        }
        self.complete_checkpoints.insert(id);
    }

    /// `lineage` precedes `generation`. Returns whether a third of the validators are faulty because of unrecorded losses.
    pub fn check_start(
        &mut self,
        settings: &Settings,
        lineage: &Lineage,
        attempt: &AttemptRecord,
        (generation, start): (&Generation, &Start),
    ) -> bool {
        assert!(attempt.hosts.keys().eq(generation.members.keys()), "a member was not fenced");
        let lineage = &self.check_returns(lineage, attempt, start);
        self.check_stores(settings, lineage, attempt, start);
        check_planned_moves(settings, lineage, attempt, start);
        let expected_ports = start.moves.iter().map(|it| (it.to_host, [it.to_host as u16].into()));
        assert_eq!(start.placement.occupied_ports, expected_ports.collect(), "a moved node may get an occupied port");
        let builds = BTreeSet::from_iter(attempt.iter_snapshots().map(|it| it.build));
        let has_other_build = (&builds | &self.builds).len() > 1;
        // No node has run since the failed replay that an admission follows.
        let has_replay_failed = lineage.is_admission_only() || attempt.iter_snapshots().any(|it| it.has_replay_failed);
        let is_replay_excluded = has_other_build || has_replay_failed;
        if start.is_admission_only() {
            assert!(has_replay_failed, "an admission follows no failed replay");
            assert!(start.losses.is_empty() && start.moves.is_empty(), "an admission discards or moves a store");
            assert!(start.get_replay().unwrap().outdated_nodes.is_empty(), "an admission adopts an old copy");
        } else {
            assert!(!lineage.is_admission_only() || start.get_replay().is_none(), "a known difference is ignored");
        }
        let mut is_excessive = false;
        if let Some(replay) = start.get_replay() {
            assert!(!has_other_build, "another build replays the run");
            self.check_replay(lineage, attempt, replay);
        } else {
            is_excessive = self.check_restart(settings, lineage, attempt, start);
            if start.time > ProtocolTime::ZERO && !settings.is_wall_clock {
                let mut owners = attempt.checkpoint.iter().flat_map(|it| it.digests.keys());
                let is_part_lost = owners.any(|it| *it != Party::Coordinator && !attempt.intact_parts.contains(it));
                let lacks_checkpoint = is_part_lost || self.last_restart > Some(self.get_checkpoint());
                assert!(is_replay_excluded || lacks_checkpoint, "the run is disturbed without a reason: {start:?}");
            }
        }
        self.builds = builds;
        self.left_stores.retain(|&node, (_, store)| {
            start.get_replay().is_some() && !start.moves.iter().any(|it| (it.node, it.to_host) == (node, store.host))
        });
        for &NodeMove { node, from_host: host, .. } in start.iter_planned_moves() {
            let version = attempt.hosts[&host].disk.stores[&node].report.version;
            self.left_stores.insert(node, (generation.id, PreviousStore { host, version }));
        }
        self.record_start(generation, start);
        is_excessive
    }

    /// Returns `lineage` with the nodes on the hosts from whose stores they continue. A node may return only to the store that a
    /// planned move has left, and only if no node has run since.
    fn check_returns(&self, lineage: &Lineage, attempt: &AttemptRecord, start: &Start) -> Lineage {
        let mut result = lineage.clone();
        for &NodeMove { node, from_host, to_host } in start.moves.iter().filter(|it| start.is_returning(it.node)) {
            let (moved_in, left_store) = self.left_stores.get(&node).expect("the node has run since its move");
            assert_eq!(lineage.node_hosts[node.as_usize()], from_host, "node {node} is not on that host");
            assert_eq!(left_store.host, to_host, "node {node} has no store there");
            assert!(start.get_replay().is_none(), "node {node} returns in a replay");
            assert!(attempt.iter_snapshots().any(|it| it.has_replay_failed), "node {node} returns without a reason");
            let version = attempt.hosts[&to_host].disk.stores[&node].report.version;
            assert!(version.generation < *moved_in, "node {node} returns to a later store");
            assert!(version >= left_store.version, "node {node} returns to an old copy");
            result.node_hosts[node.as_usize()] = to_host;
        }
        result
    }

    fn check_stores(&self, settings: &Settings, lineage: &Lineage, attempt: &AttemptRecord, start: &Start) {
        // In a replay the nodes sign messages that no store has before its end.
        let replays = lineage.generations.iter().rev();
        let replays = replays.take_while(|(_, it)| it.get_replay().is_some() && it.time > ProtocolTime::ZERO);
        let replays = BTreeSet::from_iter(replays.map(|(generation, _)| generation.id));
        let disks = attempt.hosts.values().map(|it| &it.disk);
        let written_replay = disks.map(|it| it.replay_commit.generation).filter(|it| replays.contains(it)).max();
        let admissions = lineage.generations.iter().filter(|(_, it)| it.is_admission_only());
        let admissions = BTreeSet::from_iter(admissions.map(|(generation, _)| generation.id));
        for (node, host) in (0..).map(NodeId).zip(&lineage.node_hosts) {
            let (Some(snapshot), loss) = (attempt.hosts.get(host), start.losses.get(&node)) else {
                let loss = start.losses.get(&node);
                assert_eq!(start.losses.contains_key(&node), !settings.is_wall_clock);
                assert!(loss.is_none_or(|cause| *cause == LossCause::HostSilent));
                continue;
            };
            let (store, replay) = (snapshot.disk.stores.get(&node).copied().unwrap_or_default(), start.get_replay());
            // An admission accepts invalid stores, so its stamp would hide from the restart that a store is an old copy.
            assert!(!admissions.contains(&store.report.version.generation), "an admission has stamped node {node}");
            if start.is_admission_only() {
                // No node starts, but each member replaces its log.
                assert!(!store.is_foreign, "an admission includes the foreign store of node {node}");
                continue;
            } else if loss == Some(&LossCause::Moved) {
                continue;
            } else if loss.is_some() {
                // Only a checkpoint proves that a replay has ended.
                let may_be_incomplete = store.report.is_rebuilding
                    || Some(store.finished_replay) < written_replay
                    || self.replayed_losses.get(&node) > Some(&self.get_checkpoint());
                let is_intact = snapshot.current_nodes.contains(&node) && !(replay.is_none() && may_be_incomplete);
                assert!(!is_intact, "intact data of node {node} is discarded");
                continue;
            }
            let records = attempt.iter_snapshots().filter_map(|it| it.recorded_versions.get(&node));
            let records = records.filter(|it| lineage.generations.iter().any(|(own, _)| own.id == it.generation));
            // The records since its move are those of the store that a returning node leaves.
            let moved_in = self.left_stores.get(&node).filter(|_| start.is_returning(node)).map(|(id, _)| *id);
            let mut records = records.filter(|it| moved_in.is_none_or(|id| it.generation < id));
            let is_outdated = !snapshot.is_running && records.any(|version| *version > store.report.version);
            let is_completed = replay.is_some_and(|replay| replay.outdated_nodes.contains(&node));
            assert!(
                !is_outdated || is_completed || start.time == ProtocolTime::ZERO,
                "node {node} starts before a recorded position"
            );
            let is_damaged = store.report.is_damaged && !is_completed;
            assert!(!store.is_foreign && !is_damaged, "node {node} starts from an invalid store");
            let is_original = snapshot.current_nodes.contains(&node) || start.is_returning(node);
            assert!(
                replay.is_some() || !is_original || Some(store.finished_replay) >= written_replay,
                "node {node} restarts without the replay that another store has"
            );
            match replay {
                Some(replay) => assert!(store.can_rewind(replay.checkpoint.id), "node {node} lacks the checkpoint"),
                None => assert!(!store.is_incomplete && !store.report.is_rebuilding, "node {node} is not rebuilt"),
            }
        }
    }

    fn check_replay(&mut self, lineage: &Lineage, attempt: &AttemptRecord, replay: &Replay) {
        let id = replay.checkpoint.id;
        assert!(id >= self.get_checkpoint(), "the replay needs a deleted checkpoint");
        assert!(Some(id) > self.last_restart, "the replay passes a restart");
        let Some((generation, _)) = lineage.generations.iter().find(|(it, _)| it.id == id.generation) else {
            return assert_eq!(id, CheckpointId::GENESIS, "the checkpoint is of another timeline");
        };
        self.check_completion(id, generation);
        for owner in &attempt.intact_parts {
            let holders = replay.holders[owner].iter().filter_map(|holder| attempt.hosts.get(&holder.get_host()?));
            assert!(holders.count() >= attempt.hosts.len().min(3), "the part of {owner:?} keeps too few copies");
        }
    }

    fn check_restart(&self, settings: &Settings, lineage: &Lineage, attempt: &AttemptRecord, start: &Start) -> bool {
        let (mut known_faulty, mut unnoticed) = (self.byzantine_validators.clone(), BTreeSet::new());
        for (node, host) in (0..).map(NodeId).zip(&lineage.node_hosts) {
            let store = match attempt.hosts.get(host) {
                Some(snapshot) => Some(snapshot.disk.stores.get(&node).copied().unwrap_or_default()),
                None => self.latest_stores.get(&node).copied(),
            };
            match store.filter(|store| !store.report.is_unrepaired && !start.losses.contains_key(&node)) {
                Some(store) => {
                    unnoticed.extend((Some(&store.height) < self.flushed_heights.get(&node)).then_some(node))
                }
                None => _ = known_faulty.insert(node),
            }
        }
        let validator_count = settings.validator_count;
        let is_third =
            |nodes: &BTreeSet<NodeId>| 3 * nodes.range(..NodeId(validator_count)).count() >= validator_count as usize;
        if start.losses.range(..NodeId(validator_count)).next().is_some() {
            assert!(!is_third(&known_faulty), "the losses exceed the fault model");
            let holders = attempt.shard_holders.as_ref().expect("data is discarded without enough shards");
            assert!(holders.is_disjoint(&known_faulty), "the shards of a faulty validator were counted");
        }
        let has_running_host = attempt.hosts.values().any(|snapshot| snapshot.is_running);
        assert!(settings.is_wall_clock || !has_running_host, "some nodes continue while the others restart");
        let height = self.flushed_heights.values().max();
        let is_loss_visible = (0..).map(NodeId).zip(&lineage.node_hosts).any(|(node, host)| {
            let store = attempt.hosts.get(host).and_then(|snapshot| snapshot.disk.stores.get(&node));
            !start.losses.contains_key(&node) && store.map(|store| &store.height) == height
        });
        // Nothing excuses a host that joins a running wall clock.
        !unnoticed.is_empty() && is_third(&(&known_faulty | &unnoticed)) && !has_running_host && !is_loss_visible
    }
}

/// A planned move discards an intact store, so no other store may be lost, and most must remain.
fn check_planned_moves(settings: &Settings, lineage: &Lineage, attempt: &AttemptRecord, start: &Start) {
    if !start.losses.values().any(|cause| *cause == LossCause::Moved) {
        return;
    }
    assert!(start.get_replay().is_some(), "a planned move disturbs the run");
    assert!(start.losses.values().all(|cause| *cause == LossCause::Moved), "nodes move beside a loss");
    assert!(start.losses.keys().eq(&BTreeSet::from_iter(start.moves.iter().map(|it| it.node))));
    let stores = (0..).map(NodeId).zip(&lineage.node_hosts).filter(|(node, _)| !start.losses.contains_key(node));
    let mut stores = stores.filter_map(|(node, host)| attempt.hosts.get(host)?.disk.stores.get(&node));
    assert!(!stores.any(|store| store.report.is_rebuilding), "nodes move during a rebuild");
    let unmoved_nodes = (0..).map(NodeId).zip(&lineage.node_hosts).filter(|(node, _)| !start.losses.contains_key(node));
    let remaining_hosts = BTreeSet::from_iter(unmoved_nodes.map(|(_, &host)| host));
    let is_drained = |host| attempt.hosts[&host].is_leaving && !remaining_hosts.contains(&host);
    let is_handover = start.moves.iter().all(|it| is_drained(it.from_host));
    let (count, total_count) =
        (start.losses.range(..NodeId(settings.validator_count)).count() as u32, settings.validator_count);
    let is_within_limit = if is_handover { count <= total_count.div_ceil(2) } else { 3 * count < total_count };
    assert!(is_within_limit, "{count} of {total_count} validators move at once");
}
