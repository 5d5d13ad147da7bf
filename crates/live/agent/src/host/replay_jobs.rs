//! The blocking steps of a replay: verifying the checkpoint, fetching its parts, and preparing and committing the stores.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::path::Path;

use anyhow::{Context, Result};
use rayon::prelude::*;
use slotsim_checkpoint::{CHECKPOINT_DIRECTORY, discard_damage};
use slotsim_node::{NodePart, ReplayOutcome};
use slotsim_regeneration::{CatalogPart, mark_unrebuilt};
use slotsim_scenario::{DiskMode, NodeAction, TimedNodeAction};
use slotsim_store::{can_rewind_store, list_checkpoint_times};
use slotsim_supervisor::{Checkpoint, CheckpointId, Failure, GenerationId, Input, Lineage, Party, Replay};
use slotsim_switch::Switch;
use slotsim_types::NodeId;
use slotsim_virtual::GuideState;

use super::io_errors::{discard_invalid_data, is_io_error, retry_io_errors};
use super::jobs::JobContext;
use super::replay_record::ReplayRecord;
use crate::host_part::HostPart;
use crate::part_transfer::{create_part_id, fetch_part};

/// The result of the preparation of a replay.
pub enum Preparation {
    /// Genesis has no parts.
    Ready(BTreeMap<NodeId, NodePart>, Option<GuideState>),
    /// No source has supplied a part, so another generation must find out who still has it.
    PartUnavailable,
    Failed(Failure),
}

impl JobContext {
    /// Answers [`slotsim_supervisor::Output::VerifyCheckpoint`]. It fails without an answer if a file stays unreadable,
    /// because the supervisor would give up what may be intact.
    pub fn verify_checkpoint(
        &self,
        generation: GenerationId,
        checkpoint: &Checkpoint,
        nodes: BTreeSet<NodeId>,
    ) -> Result<()> {
        let mut intact_parts = BTreeSet::new();
        for &owner in checkpoint.digests.keys() {
            let host_count = self.bundle.as_ref().map_or(0, |bundle| bundle.cluster.list_host_addresses().len());
            let hosts = BTreeSet::from_iter((0..host_count).map(Party::Host));
            // A copy replaces the unreadable files, as those with a bad sector.
            let is_intact = retry_io_errors(|| self.has_part(checkpoint, owner))
                .or_else(|error| self.copy_part(checkpoint, owner, Some(&hosts)).then_some(true).ok_or(error))?;
            intact_parts.extend(is_intact.then_some(owner));
        }
        let own_party = Party::Host(self.host_index);
        let read_own_part = || HostPart::read(&self.parts, create_part_id(checkpoint.id, own_party));
        let own_part = match intact_parts.contains(&own_party) {
            true => discard_invalid_data(retry_io_errors(read_own_part))?,
            false => None,
        };
        let can_rewind = |node: NodeId| {
            let directory = self.layout.get_node_arguments(&self.config, node).data_directory;
            match own_part.as_ref().and_then(|part| part.nodes.get(&node)?.load_store_checkpoint().ok()) {
                _ if checkpoint.id == CheckpointId::GENESIS => Ok(true),
                Some(store) => can_rewind_store(&directory, &self.config, node, &store),
                None => list_checkpoint_times(&directory).map(|times| times.contains(&checkpoint.id.time)),
            }
        };
        let find_mismatch = |node| {
            let result = discard_invalid_data(retry_io_errors(|| Ok(can_rewind(node)?)));
            result.map(|can_rewind| (can_rewind != Some(true)).then_some(node)).transpose()
        };
        let mismatched_nodes = nodes.into_par_iter().filter_map(find_mismatch).collect::<Result<_>>()?;
        self.supervisor.send_input(Input::CheckpointVerified { generation, intact_parts, mismatched_nodes });
        Ok(())
    }

    /// The coordinator's part grows with the run, so a recovery verifies its objects only if it fetches them.
    fn has_part(&self, checkpoint: &Checkpoint, owner: Party) -> Result<bool> {
        let id = create_part_id(checkpoint.id, owner);
        let verify_part = || -> io::Result<bool> {
            let digest = discard_damage(self.parts.read_digest(id))?;
            Ok(digest.is_some_and(|digest| checkpoint.digests.get(&owner) == Some(&digest))
                && (owner == Party::Coordinator || self.parts.verify_part(id)?))
        };
        let directory = self.layout.get_host_directory(self.host_index).join(CHECKPOINT_DIRECTORY);
        verify_part().with_context(|| format!("cannot read the part {id} in {}", directory.display()))
    }

    /// Returns whether one of `sources` has supplied the part of `owner`.
    fn copy_part(&self, checkpoint: &Checkpoint, owner: Party, sources: Option<&BTreeSet<Party>>) -> bool {
        self.iter_peer_clients(sources).any(|mut client| {
            fetch_part(&mut client, create_part_id(checkpoint.id, owner), &self.parts).is_ok()
                && self.has_part(checkpoint, owner).unwrap_or(false)
        })
    }

    /// Returns whether this host has the part of `owner` afterwards.
    pub fn fetch_missing_part(&self, replay: &Replay, owner: Party) -> bool {
        let sources = replay.sources.get(&owner);
        sources.is_some_and(|parties| parties.contains(&Party::Host(self.host_index)))
            || self.copy_part(&replay.checkpoint, owner, sources)
    }

    /// Reads the parts of `nodes` for the replay with which `lineage` ends, and gives the regenerator their catalog.
    pub fn load_checkpoint(&self, lineage: &Lineage, nodes: &[NodeId]) -> Result<Preparation> {
        let (_, start) = lineage.generations.last().context("the lineage is empty")?;
        let replay = start.get_replay().context("the generation has no replay")?;
        let (checkpoint, node_hosts) = (replay.checkpoint.id, lineage.list_node_hosts_at(replay.checkpoint.id));
        let (mut parts, mut catalogs, mut guide_state) = (BTreeMap::new(), Vec::new(), None);
        let owners = BTreeSet::from_iter(nodes.iter().map(|node| Party::Host(node_hosts[node.as_usize()])));
        for &owner in owners.iter().filter(|_| checkpoint != CheckpointId::GENESIS) {
            if !self.fetch_missing_part(replay, owner) {
                return Ok(Preparation::PartUnavailable);
            }
            let id = create_part_id(checkpoint, owner);
            match HostPart::read(&self.parts, id) {
                Ok(mut part) => {
                    parts.extend(nodes.iter().filter_map(|node| part.nodes.remove_entry(node)));
                    guide_state = guide_state.or(part.guide_state);
                    catalogs.push((part.catalog, move |directory: &Path| self.parts.restore_files(id, directory)));
                }
                Err(error) => return self.classify_error(error, &replay.checkpoint, &owners),
            }
        }
        let catalogs =
            Vec::from_iter(catalogs.iter().map(|(catalog, restore_files)| CatalogPart { catalog, restore_files }));
        if let Err(error) = self.get_regenerator()?.start_replay(nodes, &catalogs) {
            return self.classify_error(error, &replay.checkpoint, &owners);
        }
        Ok(Preparation::Ready(parts, guide_state))
    }

    /// Prepares the replay with which `lineage` ends. `stopped_nodes`, which include the lost ones, are among `nodes`.
    pub fn prepare_replay(&self, lineage: &Lineage, nodes: &[NodeId], stopped_nodes: &[NodeId]) -> Result<Preparation> {
        let (generation, start) = lineage.generations.last().context("the lineage is empty")?;
        let replay = start.get_replay().context("the generation has no replay")?;
        let checkpoint = replay.checkpoint.id;
        let preparation = self.load_checkpoint(lineage, nodes)?;
        // A stamp would make an invalid store valid, and an admission-only generation does not list those.
        if !matches!(preparation, Preparation::Ready(..)) || start.is_admission_only() {
            return Ok(preparation);
        }
        self.isolate_moved_nodes(lineage, checkpoint.generation)?;
        self.write_node_files(stopped_nodes)?;
        stopped_nodes.par_iter().try_for_each(|&node| {
            let loss = start.losses.get(&node);
            if let Some(&cause) = loss {
                self.stores.rename_store(node, cause)?;
                if checkpoint != CheckpointId::GENESIS {
                    mark_unrebuilt(&self.layout.get_node_arguments(&self.config, node).data_directory)?;
                }
            }
            // A lost stamp does not show whether a fault had left the node unrepaired.
            self.stores.adopt_store(node, generation.id, loss.is_some() || replay.outdated_nodes.contains(&node))
        })?;
        Ok(preparation)
    }

    /// Only intact parts of `owners` that cannot be decoded rule out the replay. An I/O error stays an error.
    fn classify_error(
        &self,
        error: anyhow::Error,
        checkpoint: &Checkpoint,
        owners: &BTreeSet<Party>,
    ) -> Result<Preparation> {
        for &owner in owners.iter().filter(|_| checkpoint.id != CheckpointId::GENESIS) {
            if !self.has_part(checkpoint, owner)? {
                return Ok(Preparation::PartUnavailable);
            }
        }
        if is_io_error(&error) {
            Err(error)
        } else {
            Ok(Preparation::Failed(Failure::ReplayFailed(format!("{error:#}"))))
        }
    }

    /// Makes the replayed stores of `nodes` durable. Only the replay has applied the disk modes of `restarts`. Returns
    /// `None` if a node has exited or refused.
    pub fn finish_replay(
        &self,
        switch: &Switch,
        generation: GenerationId,
        nodes: &[NodeId],
        restarts: &[TimedNodeAction],
    ) -> Result<Option<BTreeMap<NodeId, ReplayOutcome>>> {
        let _guard = self.replay_commit_lock.lock();
        let path = self.layout.get_replay_commit_path(self.host_index);
        let write_record = |record: &ReplayRecord| if nodes.is_empty() { Ok(()) } else { record.write_file(&path) };
        let expected_histories = slotsim_node::read_replayed_histories(switch, generation.number, nodes);
        let mut record = ReplayRecord { generation, nodes: BTreeSet::new(), expected_histories };
        write_record(&record)?;
        for restart in restarts.iter().filter(|it| it.action != NodeAction::Restart(DiskMode::DropUnsynced)) {
            let report = self.stores.get_report(restart.node).context("a replayed store has no stamp")?;
            retry_io_errors(|| self.stores.mark_unrepaired(restart.node, report.version.generation))?;
        }
        let outcomes = slotsim_node::finish_replay(switch, generation.number, nodes);
        record.nodes.extend(outcomes.keys().copied());
        write_record(&record)?;
        if outcomes.len() < nodes.len() {
            return Ok(None);
        }
        restarts
            .iter()
            .try_for_each(|restart| retry_io_errors(|| self.record_disk_fault(restart.node, restart.time)))?;
        Ok(Some(outcomes))
    }
}
