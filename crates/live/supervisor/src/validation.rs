//! The one validation of stores, and the one count of losses.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use slotsim_types::{NodeId, ProtocolTime, Slot, Stake};

use crate::cause::{Cause, HostLosses};
use crate::checkpoint::{Checkpoint, PartHolders, Party, Verification, select_holders};
use crate::entry::{LossCause, NodeMove, PlacementRecord, Replay, RestartCause, Start, StartMode};
use crate::failure::Failure;
use crate::generation::list_remaining_hosts;
use crate::message::SealedHost;
use crate::move_reversal::{list_previous_stores, reverse_planned_moves};
use crate::placement::Placement;
use crate::replay_commit::lacks_replay_commit;
use crate::replica::Replica;
use crate::settings::{CoordinatorSettings, HostIndex, ReplaySettings, Settings};
use crate::state::LogState;
use crate::store::{PreviousStore, StoreReport, StoreVersions};

/// The most admission-only generations in a row, because the admission itself may end a host each time.
const MAX_ADMISSION_COUNT: usize = 3;

/// Returns why the `store` of `node` counts as lost, if it does.
pub(crate) fn validate_store(
    state: &LogState,
    records: &[&StoreVersions],
    node: NodeId,
    store: Option<&StoreReport>,
) -> Option<LossCause> {
    let Some(&StoreReport { version, is_damaged, .. }) = store else { return Some(LossCause::Absent) };
    let mut recorded_versions = records.iter().filter_map(|versions| versions.get(&node));
    let is_behind_record = recorded_versions.any(|it| version < *it && state.is_in_lineage(it.generation));
    let was_replaced = state.loss_generations.get(&node).is_some_and(|&lost_in| version.generation < lost_in);
    if !state.is_in_lineage(version.generation) {
        Some(LossCause::Foreign)
    } else if is_behind_record || was_replaced {
        Some(LossCause::Outdated)
    } else {
        is_damaged.then_some(LossCause::Damaged)
    }
}

/// The result of validating every store of a run.
#[derive(Default)]
pub(crate) struct Assessment {
    pub start_time: ProtocolTime,
    /// See [`Start::saved_slot`].
    saved_slot: Slot,
    pub node_hosts: Vec<HostIndex>,
    pub losses: HostLosses,
    moves: Vec<NodeMove>,
    /// It also has the stores and the ports that the final moves make irrelevant.
    placement: PlacementRecord,
    /// The latest known version of each valid store.
    store_versions: StoreVersions,
    /// See [`Generation::build`](crate::Generation::build).
    pub build: Option<String>,
    mode: StartMode,
    failures: BTreeSet<Failure>,
    /// The host whose part of the last complete checkpoint has each node.
    part_owners: Vec<HostIndex>,
    /// Those of `losses` whose logs only end too early or are damaged.
    outdated_nodes: BTreeSet<NodeId>,
    /// The nodes that may still lack what they had flushed before an earlier replay.
    incomplete_nodes: BTreeSet<NodeId>,
    /// The nodes whose stores may lack the end of a replay that another store has.
    uncommitted_nodes: BTreeSet<NodeId>,
    /// By host, the nodes whose stores are current, and lack only archives that their running host can rebuild.
    pub finishable_rebuilds: BTreeMap<HostIndex, BTreeSet<NodeId>>,
    /// Whether such a rebuild involves a process that no generation has admitted. That neither writes nor serves shards.
    needs_admission: bool,
    /// Those of `incomplete_nodes` that only lack archives, whether their host is admitted or not.
    pub rebuildable_nodes: BTreeSet<NodeId>,
    /// If no node runs: those whose stores have neither the last block that a store or the log shows as committed, nor
    /// a lock on it.
    lagging_nodes: BTreeSet<NodeId>,
    /// Also those of other hosts' nodes, which may have moved in that timeline.
    foreign_stores: HostLosses,
    members: BTreeSet<HostIndex>,
    restarted_hosts: BTreeSet<HostIndex>,
    unrepaired_nodes: BTreeSet<NodeId>,
    /// The nodes of returning hosts that have not been `ready` since, while the wall clock runs on other hosts.
    returning_nodes: BTreeSet<NodeId>,
}

pub(crate) enum Verdict {
    Restart,
    /// The nodes may restart if these validators have enough shards.
    CheckShards(BTreeSet<NodeId>),
    /// No node may continue. On the wall clock, too many validators return at once to join the running ones.
    StopAllNodes,
    Refuse(Cause),
}

impl Assessment {
    /// `state` is that of the whole log from which the generation continues.
    pub fn new(
        replica @ Replica { settings, recorded_versions: own_records, failure_record, .. }: &Replica,
        state: &LogState,
        hosts: &BTreeMap<HostIndex, Arc<SealedHost>>,
        &CoordinatorSettings { reached_time: recording_time, ref declared_lost_hosts, ref replay, .. }: &CoordinatorSettings,
    ) -> Result<Assessment, Cause> {
        let is_common = |build: &String| hosts.values().flat_map(|host| &host.inventory.build).all(|it| it == build);
        let logged_failures = state.lineage.iter_trailing_admissions().flat_map(|start| &start.failures);
        let failures = hosts.values().flat_map(|host| &host.failures).chain(&failure_record.failures);
        let failures = BTreeSet::from_iter(failures.chain(logged_failures.filter(|it| it.excludes_replay())).cloned());
        let all_records = Vec::from_iter(hosts.values().map(|host| &host.recorded_versions).chain([own_records]));
        let previous_stores = list_previous_stores(state, hosts);
        let is_replay_excluded = failures.iter().any(Failure::excludes_replay);
        let reverse_moves = || reverse_planned_moves(state, hosts, &previous_stores, &all_records, validate_store);
        let (moves, reversed_state) = is_replay_excluded.then(reverse_moves).unzip();
        let occupied_ports = hosts.iter().map(|(&index, it)| (index, it.inventory.occupied_ports.clone())).collect();
        let state = reversed_state.as_ref().unwrap_or(state);
        let mut assessment = Assessment {
            moves: moves.unwrap_or_default(),
            placement: PlacementRecord { is_planned: false, previous_stores, occupied_ports },
            build: replay.as_ref().map(|it| it.build.clone()).filter(is_common),
            failures,
            part_owners: state.checkpoint.iter().flat_map(|it| state.lineage.list_node_hosts_at(it.id)).collect(),
            node_hosts: state.lineage.node_hosts.clone(),
            saved_slot: state.saved_slot,
            members: hosts.keys().copied().collect(),
            restarted_hosts: hosts.iter().filter(|(_, host)| !host.is_running).map(|(&index, _)| index).collect(),
            ..Assessment::default()
        };
        let is_wall_clock_running = settings.is_wall_clock && assessment.restarted_hosts != assessment.members;
        let mut reached_time = Some(state.bound);
        let previous_start_time = state.lineage.generations.last().map(|(_, restart)| restart.time);
        // The wall clock cannot wait for its bound.
        let max_time = previous_start_time.filter(|_| !settings.is_wall_clock).map(|time| time.max(state.bound));
        let is_past_bound = |time| max_time.is_some() && time > max_time;
        let (mut hosts_past_bound, mut valid_stores) = (BTreeSet::new(), Vec::new());
        for (node, &host_index) in (0..).map(NodeId).zip(&state.lineage.node_hosts) {
            let Some(host) = hosts.get(&host_index) else {
                if !is_wall_clock_running || declared_lost_hosts.contains(&host_index) {
                    assessment.add_loss(node, LossCause::HostSilent);
                } else {
                    // It may still run, but nothing shows that its nodes are ready.
                    assessment.unrepaired_nodes.insert(node);
                }
                continue;
            };
            // A peer may have recorded a flush that a running node has made since the inventory.
            let records = if host.is_running { &[&host.recorded_versions][..] } else { &all_records };
            let store = host.inventory.stores.get(&node);
            // The records of a node that moves back are those of its other store.
            let is_returning = assessment.moves.iter().any(|it| it.node == node);
            let loss = validate_store(state, if is_returning { &[] } else { records }, node, store);
            if let Some(cause) = loss {
                assessment.add_loss(node, cause);
            }
            // A replay writes the log again, so it needs only the data of its checkpoint.
            if let Some(store) = store.map(|&store| StoreReport { is_damaged: false, ..store })
                && validate_store(state, &[], node, Some(&store)).is_none()
            {
                assessment.outdated_nodes.extend(loss.map(|_| node));
            }
            if let Some(store) = store.filter(|_| validate_store(state, &[], node, store).is_none()) {
                let lacks_flushes = state.is_store_incomplete(node, store.checkpoint_time);
                assessment.incomplete_nodes.extend((store.is_rebuilding || lacks_flushes).then_some(node));
                if store.is_rebuilding && !lacks_flushes && loss.is_none() {
                    assessment.rebuildable_nodes.insert(node);
                    assessment.needs_admission |= hosts.values().any(|host| !host.has_started);
                    if host.has_started {
                        assessment.finishable_rebuilds.entry(host_index).or_default().insert(node);
                    }
                }
                assessment
                    .uncommitted_nodes
                    .extend(lacks_replay_commit(state, hosts, (node, host_index)).then_some(node));
                valid_stores.push((node, store));
                let versions = all_records.iter().filter_map(|versions| versions.get(&node).copied());
                let version = versions.filter(|it| state.is_in_lineage(it.generation)).fold(store.version, Ord::max);
                assessment.store_versions.insert(node, version);
                reached_time = reached_time.max(store.reached_time);
                hosts_past_bound.extend(is_past_bound(store.reached_time).then_some(host_index));
                assessment.unrepaired_nodes.extend(store.is_unrepaired.then_some(node));
            }
            if is_wall_clock_running && (!host.is_running || host.inventory.unready_nodes.contains(&node)) {
                assessment.returning_nodes.insert(node);
            }
        }
        // A running coordinator has already continued this timeline, whatever a machine that joins has kept of another.
        let remaining_hosts = list_remaining_hosts(settings, state.get_generation().map(Arc::as_ref));
        let is_witness = |index| !replica.has_had_generation() || remaining_hosts.contains(index);
        for (&index, host) in hosts.iter().filter(|(index, _)| is_witness(index)) {
            for (&node, _) in host.inventory.stores.iter().filter(|(_, it)| !state.is_in_lineage(it.version.generation))
            {
                assessment.foreign_stores.entry(index).or_default().insert(node, LossCause::Foreign);
            }
        }
        let mut is_saved_slot_absent = false;
        if assessment.restarted_hosts == assessment.members {
            // The commit of a later block saves a slot.
            let logged_tip_slot = if state.saved_slot > Slot::GENESIS { state.saved_slot + 1 } else { Slot::GENESIS };
            let slot = valid_stores.iter().map(|(_, store)| store.tip_slot).fold(logged_tip_slot, Slot::max);
            assessment.saved_slot = Slot(slot.0.saturating_sub(1));
            // A quorum has flushed a lock after each saved slot. On the protocol clock the bound shows an old log, and a replay
            // writes lost flushes again.
            let locked_slot = valid_stores.iter().map(|(_, store)| store.lock_slot).fold(slot, Slot::max);
            is_saved_slot_absent =
                settings.is_wall_clock && previous_start_time.is_some() && settings.saved_slot > locked_slot;
            valid_stores.retain(|(_, store)| store.tip_slot.max(store.lock_slot) < slot);
            assessment.lagging_nodes = valid_stores.into_iter().map(|(node, _)| node).collect();
        }
        if !hosts_past_bound.is_empty() || is_past_bound(recording_time) || is_saved_slot_absent {
            return Err(Cause::OutdatedLog(hosts_past_bound));
        }
        assessment.start_time = reached_time.max(recording_time).map_or(ProtocolTime::ZERO, |time| time + 1);
        if assessment.start_time == ProtocolTime::ZERO {
            // No clock has run yet, so the hosts may still be creating the stores.
            assessment.remove_losses(|_, cause| cause == LossCause::Absent);
        }
        if assessment.restarted_hosts.is_empty() && assessment.losses.is_empty() {
            assessment.returning_nodes.clear();
        }
        if let Some(clock_time) = hosts.values().filter_map(|host| host.inventory.clock_time).min()
            && replay.is_none()
        {
            assessment.start_time = clock_time.max(previous_start_time.unwrap_or(ProtocolTime::ZERO));
        }
        Ok(assessment)
    }

    /// An earlier cause stays.
    fn add_loss(&mut self, node: NodeId, cause: LossCause) {
        self.losses.entry(self.node_hosts[node.as_usize()]).or_default().entry(node).or_insert(cause);
    }

    fn remove_losses(&mut self, is_removed: impl Fn(NodeId, LossCause) -> bool) {
        self.losses.values_mut().for_each(|nodes| nodes.retain(|node, cause| !is_removed(*node, *cause)));
        self.losses.retain(|_, nodes| !nodes.is_empty());
    }

    /// Assigns the nodes of the hosts that are not members.
    pub fn move_orphans(&mut self, settings: &Settings, placement: &Placement) {
        // On the wall clock nodes have fixed addresses, so they stay down until their host returns.
        if !settings.is_wall_clock {
            self.moves.extend(placement.list_orphan_moves(&self.node_hosts, &self.members));
        }
    }

    /// Adds the moves of a planned `placement`. Returns false if any store is not intact, because they discard further ones.
    pub fn plan_moves(&mut self, settings: &Settings, placement: &Placement) -> bool {
        let is_departure = !placement.departing_hosts.is_empty();
        if !self.losses.is_empty() || !(is_departure || self.incomplete_nodes.is_empty()) {
            return false;
        }
        if !placement.drained_hosts.is_empty() {
            self.moves = placement.list_orphan_moves(&self.node_hosts, &(&self.members - &placement.drained_hosts));
        } else if !is_departure {
            self.moves = placement.list_balancing_moves(settings, &self.node_hosts, &self.members);
        }
        self.placement.is_planned = true;
        for &NodeMove { node, from_host: host, .. } in &self.moves {
            self.losses.entry(host).or_default().insert(node, LossCause::Moved);
            let store = self.store_versions.get(&node).map(|&version| (node, PreviousStore { host, version }));
            self.placement.previous_stores.extend(store);
        }
        true
    }

    /// Returns whether every host that may still serve clients is a member.
    pub fn has_every_host(&self) -> bool {
        let mut hosts = self.node_hosts.iter().chain(self.moves.iter().map(|it| &it.from_host));
        hosts.all(|host| self.members.contains(host))
    }

    pub fn list_lost_nodes(&self) -> BTreeSet<NodeId> {
        self.losses.values().flat_map(BTreeMap::keys).copied().collect()
    }

    pub fn list_nodes(&self, host: HostIndex) -> BTreeSet<NodeId> {
        (0..).map(NodeId).zip(&self.node_hosts).filter(|(_, it)| **it == host).map(|(node, _)| node).collect()
    }

    /// Returns the validators whose stores are on the members and not lost.
    pub fn list_remaining_validators(&self, settings: &Settings) -> BTreeSet<NodeId> {
        let is_on_member = |node: &NodeId| self.members.contains(&self.node_hosts[node.as_usize()]);
        &BTreeSet::from_iter((0..settings.validator_count).map(NodeId).filter(is_on_member)) - &self.list_lost_nodes()
    }

    /// Returns the checkpoint from which the nodes replay if its parts are intact, or why they cannot.
    pub fn select_checkpoint(
        &self,
        state: &LogState,
        settings: &CoordinatorSettings,
    ) -> Result<Checkpoint, RestartCause> {
        match state.get_generation() {
            None if self.start_time == ProtocolTime::ZERO => return Err(RestartCause::FirstStart),
            _ if settings.replay.is_none() => return Err(RestartCause::NoReplay),
            Some(previous) if self.build.is_some() && previous.build == self.build => {}
            _ => return Err(RestartCause::OtherBuild),
        }
        for failure in &self.failures {
            match failure {
                Failure::ReplayDiffers(details) => return Err(RestartCause::ReplayDiffers(details.clone())),
                Failure::ReplayFailed(details) => return Err(RestartCause::ReplayFailed(details.clone())),
                Failure::NodeKilled(_)
                | Failure::NodeFailed(_)
                | Failure::NodeHung(_)
                | Failure::NodeCrashed(_)
                | Failure::ScheduleMismatch => {}
            }
        }
        state.checkpoint.clone().ok_or(RestartCause::NoCheckpoint)
    }

    /// Returns the checkpoint of an [admission-only](Start::is_admission_only) generation, if one should precede the restart for
    /// `cause`. Such a generation discards, moves and stamps no store, because the restart may still be refused.
    pub fn select_admission_checkpoint(&self, state: &LogState, cause: &RestartCause) -> Option<Checkpoint> {
        let is_needed =
            self.needs_admission && matches!(cause, RestartCause::ReplayDiffers(_) | RestartCause::ReplayFailed(_));
        // A host with a foreign store may have the log of that timeline, which the admission would replace.
        let is_allowed = self.losses.values().flatten().all(|(_, cause)| *cause != LossCause::Foreign)
            && self.moves.is_empty()
            && !state.has_reversible_moves()
            && state.lineage.iter_trailing_admissions().count() < MAX_ADMISSION_COUNT;
        state.checkpoint.clone().filter(|_| is_needed && is_allowed)
    }

    /// Returns whether a restart would keep the fault model if every rebuild were finished. Otherwise no admission precedes
    /// its refusal, which must change no file.
    pub fn can_restart_after_rebuilds(&self, settings: &Settings, faulty_validators: &BTreeSet<NodeId>) -> bool {
        let mut unusable_nodes = &self.incomplete_nodes - &self.rebuildable_nodes;
        unusable_nodes.extend(faulty_validators.iter().chain(&self.unrepaired_nodes).chain(&self.uncommitted_nodes));
        unusable_nodes.extend(self.list_lost_nodes());
        settings.sum_stake(&unusable_nodes) + self.count_unrecorded_losses(settings, &unusable_nodes)
            < settings.get_witness_threshold()
    }

    /// Fails if a third of the validators have run in unknown generations. Every log may then be an old copy, and a replay
    /// would discard what the run has saved since.
    pub fn check_timeline(&self, settings: &Settings) -> Result<(), Cause> {
        let nodes = self.foreign_stores.values().flat_map(BTreeMap::keys);
        if settings.sum_stake(BTreeSet::from_iter(nodes)) < settings.get_witness_threshold() {
            return Ok(());
        }
        Err(Cause::ForeignStores(self.foreign_stores.clone()))
    }

    /// Returns false, and changes nothing, if nobody has some host's part of `checkpoint`.
    pub fn plan_replay(
        &mut self,
        checkpoint: &Checkpoint,
        verifications: &BTreeMap<Party, Verification>,
        settings: &ReplaySettings,
    ) -> bool {
        let (mut sources, mut holders) = (PartHolders::new(), PartHolders::new());
        for &owner in checkpoint.digests.keys() {
            let parties = verifications.iter().filter(|(_, it)| it.intact_parts.contains(&owner));
            sources.insert(owner, parties.map(|(&party, _)| party).collect());
            holders.insert(owner, select_holders(owner, &self.members, settings.is_directory_shared));
        }
        if sources.iter().any(|(owner, parties)| *owner != Party::Coordinator && parties.is_empty()) {
            return false;
        }
        // Only hosts serve parts.
        holders.retain(|owner, _| sources[owner].iter().any(|party| *party != Party::Coordinator));
        let mut node_hosts = self.node_hosts.clone();
        self.moves.iter().for_each(|it| node_hosts[it.node.as_usize()] = it.to_host);
        for (&owner, host) in self.part_owners.iter().zip(node_hosts) {
            holders.entry(Party::Host(owner)).and_modify(|parties| _ = parties.insert(Party::Host(host)));
        }

        let mismatched_nodes = BTreeSet::from_iter(verifications.values().flat_map(|it| &it.mismatched_nodes).copied());
        let mut outdated_nodes = &self.outdated_nodes - &mismatched_nodes;
        if self.failures.iter().any(Failure::excludes_replay) {
            // No node runs the replay of an admission-only generation, so it completes no store.
            outdated_nodes.clear();
        }
        self.remove_losses(|node, _| outdated_nodes.contains(&node));
        mismatched_nodes.into_iter().for_each(|node| self.add_loss(node, LossCause::Mismatched));
        self.mode = StartMode::Replay(Replay { checkpoint: checkpoint.clone(), sources, holders, outdated_nodes });
        true
    }

    /// `nodes` are from `finishable_rebuilds`, and their stores are complete now.
    pub fn record_rebuilds(&mut self, nodes: &BTreeSet<NodeId>) {
        self.incomplete_nodes.retain(|node| !nodes.contains(node));
    }

    pub fn plan_restart(&mut self, cause: RestartCause) {
        self.incomplete_nodes.clone().into_iter().for_each(|node| self.add_loss(node, LossCause::Incomplete));
        self.uncommitted_nodes.clone().into_iter().for_each(|node| self.add_loss(node, LossCause::UnfinishedReplay));
        self.mode = StartMode::Restart(cause);
    }

    /// Returns false if the verdict is `Restart` whichever validators are faulty.
    pub fn needs_count(&self, settings: &Settings) -> bool {
        !self.losses.is_empty()
            || !self.returning_nodes.is_empty()
            || self.count_unrecorded_losses(settings, &self.unrepaired_nodes) > 0
            || self.must_stop_running_nodes()
    }

    /// A quorum has flushed a lock on each committed block. So some validators have lost it if too many lag.
    fn count_unrecorded_losses(&self, settings: &Settings, ignored_nodes: &BTreeSet<NodeId>) -> Stake {
        settings
            .sum_stake(self.lagging_nodes.difference(ignored_nodes))
            .saturating_sub(settings.get_max_lagging_stake())
    }

    fn must_stop_running_nodes(&self) -> bool {
        self.mode != StartMode::Restart(RestartCause::NoReplay) && self.restarted_hosts != self.members
    }

    /// Decides whether a restart keeps the fault model. `faulty_validators` are those that the experiment makes faulty.
    pub fn count_losses(&self, settings: &Settings, faulty_validators: &BTreeSet<NodeId>) -> Verdict {
        let mut unusable_nodes = faulty_validators | &self.unrepaired_nodes;
        unusable_nodes.extend(self.list_lost_nodes());

        let unrecorded_count = self.count_unrecorded_losses(settings, &unusable_nodes);
        let (count, limit) =
            (settings.sum_stake(&unusable_nodes) + unrecorded_count, settings.get_witness_threshold() - 1);
        let has_lost_validator = self.losses.values().flatten().any(|(&node, _)| settings.is_validator(node));
        if let StartMode::Restart(cause) = &self.mode
            && (has_lost_validator || unrecorded_count > 0)
            && count > limit
        {
            let mut losses = self.losses.clone();
            for &node in self.lagging_nodes.difference(&unusable_nodes).filter(|_| unrecorded_count > 0) {
                losses.entry(self.node_hosts[node.as_usize()]).or_default().insert(node, LossCause::Lagging);
            }
            Verdict::Refuse(Cause::TooManyLosses { count, limit, losses, restart_cause: cause.clone() })
        } else if self.must_stop_running_nodes()
            || (!self.returning_nodes.is_empty()
                && settings.sum_stake(&(&unusable_nodes | &self.returning_nodes)) > limit)
        {
            Verdict::StopAllNodes
        } else if has_lost_validator {
            Verdict::CheckShards(&self.list_remaining_validators(settings) - &unusable_nodes)
        } else {
            Verdict::Restart
        }
    }

    pub fn create_start(&self, settings: &Settings) -> Start {
        let mut losses = BTreeMap::from_iter(self.losses.values().flatten().map(|(&node, &cause)| (node, cause)));
        if settings.is_wall_clock {
            losses.retain(|_, cause| *cause != LossCause::HostSilent);
        }
        let mut placement = self.placement.clone();
        // A node that a failover moves to its previous host replaces the store there.
        let new_hosts = BTreeMap::from_iter(self.moves.iter().map(|it| (it.node, it.to_host)));
        let is_replay = matches!(self.mode, StartMode::Replay(_));
        placement.previous_stores.retain(|node, store| is_replay && new_hosts.get(node) != Some(&store.host));
        placement.occupied_ports.retain(|host, ports| !ports.is_empty() && new_hosts.values().any(|it| it == host));
        let mut start = Start {
            placement,
            time: self.start_time,
            restarted_hosts: self.restarted_hosts.clone(),
            losses,
            moves: self.moves.clone(),
            failures: self.failures.clone(),
            mode: self.mode.clone(),
            saved_slot: Some(self.saved_slot),
        };
        if start.is_admission_only() {
            // The restart validates the stores again. If it is refused, the operator can still restore them.
            start.losses.clear();
        }
        start
    }
}
