//! Admits the directory of a run that predates the replicated log, and whose stores therefore have no stamps.

use std::collections::BTreeSet;
use std::path::PathBuf;
use std::sync::Arc;

use anyhow::{Result, bail, ensure};
use rayon::prelude::*;
use slotsim_clock::ClockMode;
use slotsim_control::host_state::{HostPhase, HostState};
use slotsim_control::layout::{Layout, iter_nodes, read_json, read_number};
use slotsim_control::plan::{EncodedProof, Plan};
use slotsim_node::{LogEntry, LogItem};
use slotsim_results::{FailureKind, Measurement};
use slotsim_store::{ArchiveFiles, Reader, Store, read_store_progress};
use slotsim_supervisor::StoreReport;
use slotsim_types::{
    Config, Event, Nanos, NodeId, ObservationMode, Proof, ProtocolTime, Slot, StatementKind, View, Write,
};

use super::jobs::JobContext;
use crate::log_entries::iter_log_entries;
use crate::messages::{UnstampedData, UnstampedStore};

/// Only the view of a validator's latest block can be unflushed, and few proofs are of that slot or a later one.
const MAX_PROOF_COUNT: usize = 4;
/// The archive can trail the log, so its last block is searched in this many slots up to the tip.
const SEARCHED_SLOT_COUNT: u32 = 8;

#[derive(Default)]
struct LogSummary {
    end_time: ProtocolTime,
    voted_at: ProtocolTime,
    voted_slot: Slot,
    /// Whether the node has lost its disk since its last vote.
    has_loss: bool,
}

impl LogSummary {
    fn read(layout: &Layout, config: &Config, node: NodeId) -> LogSummary {
        let mut summary = LogSummary::default();
        for LogEntry { time, item } in iter_log_entries(&layout.get_node_arguments(config, node).event_log) {
            summary.end_time = summary.end_time.max(time);
            match item {
                LogItem::Event(Event::Attested(statement)) if statement.kind == StatementKind::Vote => {
                    (summary.voted_at, summary.voted_slot, summary.has_loss) = (time, statement.block.slot, false);
                }
                LogItem::Measurement(Measurement::DiskLost(_)) => summary.has_loss = true,
                _ => {}
            }
        }
        summary
    }
}

impl UnstampedData {
    /// Returns `None` if the plan or the directory shows a generation.
    pub fn read(
        layout: &Layout,
        config: &Arc<Config>,
        plan: &Plan,
        host_index: usize,
    ) -> Result<Option<UnstampedData>> {
        let state = HostState::read(layout, host_index)?;
        if plan.generation.number > 0 || state.generation.is_some() {
            return Ok(None);
        }
        let read_store = |node| {
            let directory = layout.get_node_arguments(config, node).data_directory;
            let (progress, log) =
                (read_store_progress(&directory, config, node)?, LogSummary::read(layout, config, node));
            let reader = Reader::open(&directory, config.clone(), node);
            let read_last_block = |after_slot, limit| reader.read_chain(after_slot, limit).ok()??.blocks.pop();
            let block = read_last_block(plan.last_row_slot, 1).map(|child| child.get_parent()).or_else(|| {
                read_last_block(progress.tip_slot - u64::from(SEARCHED_SLOT_COUNT), SEARCHED_SLOT_COUNT)
                    .map(|tip| tip.get_ref())
            });
            Ok(UnstampedStore {
                node,
                lock_slot: progress.lock_slot.max(progress.tip_slot),
                saved_slot: progress.tip_slot - 1,
                voted_at: log.voted_at,
                has_recorded_loss: log.has_loss,
                block: block.map(|block| (block.slot, block.id)),
            })
        };
        let mut nodes = plan.list_host_nodes(config, host_index);
        nodes.retain(|&node| layout.get_node_arguments(config, node).data_directory.exists());
        let stores = nodes.into_par_iter().map(read_store).collect::<Result<_>>()?;
        // Without a bound, nothing limits the time that a power loss has erased.
        let bound = ProtocolTime::from_nanos(read_number(&layout.get_time_bound_path())?.unwrap_or(Nanos::MAX / 2));
        Ok(Some(UnstampedData { stores, end_time: bound.max(state.time) }))
    }
}

pub struct UnstampedHost<'a> {
    plan: &'a Plan,
    state: &'a HostState,
    /// The time that the host's protocol clock was allowed to reach.
    bound: Option<ProtocolTime>,
}

impl<'a> UnstampedHost<'a> {
    /// Fails if the host's copy of the plan has a fault command or a move that `plan` lacks.
    pub fn read(context: &JobContext, plan: &'a Plan, state: &'a HostState) -> Result<UnstampedHost<'a>> {
        let layout = &context.layout;
        if state.generation.is_some() {
            return Ok(UnstampedHost { plan, state, bound: None });
        }
        if let Some(stored_plan) = read_json::<Plan>(&layout.get_plan_path())? {
            if let Some(path) = find_later_file(context, &stored_plan)?.filter(|_| plan.generation.number == 0) {
                bail!(
                    "{} is of a later start than the host's plan.json, as after a restore over the run; restore a complete \
         copy into an empty directory",
                    path.display()
                );
            }
            let (stored, origin) = (stored_plan.get_origin(), plan.get_origin());
            ensure!(
                stored.fault_command_count <= origin.fault_command_count
                    && stored.membership.moves.len() <= origin.membership.moves.len(),
                "the run directory predates a failover or a `slotsim fault` command; copy {} into it, and resume again",
                layout.get_plan_path().display()
            );
        }
        let bound = read_number(&layout.get_time_bound_path())?.filter(|&time| time >= 0);
        Ok(UnstampedHost { plan, state, bound: bound.map(ProtocolTime::from_nanos) })
    }

    /// Adds to `report` what the event log shows instead of a stamp. Returns the last time at which `node` can have run.
    pub fn complete_report(
        &self,
        context: &JobContext,
        node: NodeId,
        lock_slot: Slot,
        report: &mut StoreReport,
    ) -> Result<ProtocolTime> {
        let JobContext { layout, config, .. } = context;
        let LogSummary { end_time, voted_slot, has_loss, .. } = LogSummary::read(layout, config, node);
        report.is_unrepaired = has_loss || self.state.unrepaired_nodes.contains(&node);
        report.is_damaged = !has_loss && (report.is_damaged || lock_slot < voted_slot);
        let limit = self.bound.filter(|_| self.plan.clock != ClockMode::Wall);
        if let Some(limit) = limit {
            ensure!(
                limit + 1 >= self.plan.checked_time,
                "{} is an old copy: its clock ends in slot {}, and the run had reached slot {}; restore the latest data",
                layout.get_root().display(),
                config.get_slot_at(limit),
                config.get_slot_at(self.plan.checked_time - 1)
            );
        }
        let possible_time = match self.bound {
            _ if self.state.phase == HostPhase::Stopped => self.state.exit_time,
            Some(bound) => bound,
            // Stores are synced, so they show slots that a power loss has erased from the event logs.
            _ if lock_slot > Slot::GENESIS => config.get_slot_start(lock_slot + 1),
            _ => ProtocolTime::ZERO,
        };
        Ok(end_time.max(self.state.time).max(possible_time))
    }
}

/// Returns the clock file of a later start than that of `stored_plan`, or the directory of a node that moved here later.
fn find_later_file(context: &JobContext, stored_plan: &Plan) -> Result<Option<PathBuf>> {
    let JobContext { layout, config, host_index, .. } = context;
    let nodes = stored_plan.list_host_nodes(config, *host_index);
    let parse_clock_file = |path: PathBuf| {
        let number: u32 = path.file_name()?.to_str()?.strip_prefix("clock-")?.strip_suffix(".json")?.parse().ok()?;
        (number > 0 && std::fs::read(&path).ok()? != b"null").then_some((number, path))
    };
    let mut clock_files =
        Vec::from_iter(layout.get_root().read_dir()?.flatten().filter_map(|entry| parse_clock_file(entry.path())));
    // A plan without a checksum is from a version that kept later clock files when it continued from an old run directory.
    // An event log then has a restart for each.
    let is_restart = |entry: &LogEntry| {
        matches!(entry.item, LogItem::Measurement(Measurement::UnplannedFailure { kind: FailureKind::Resume, .. }))
    };
    let count_restarts =
        |&node| iter_log_entries(&layout.get_node_arguments(config, node).event_log).filter(is_restart).count();
    let are_files_obsolete = read_json::<serde_json::Value>(&layout.get_plan_path())?
        .is_some_and(|plan| plan["checksum"].is_null())
        && nodes.iter().map(count_restarts).any(|count| count >= clock_files.len());
    clock_files.retain(|&(number, _)| number > stored_plan.clock_file_number && !are_files_obsolete);
    let directories =
        iter_nodes(config).filter(|node| !nodes.contains(node)).map(|node| layout.get_node_directory(config, node));
    Ok(clock_files.into_iter().map(|(_, path)| path).chain(directories).find(|path| path.exists()))
}

pub fn select_latest_proofs(proofs: impl IntoIterator<Item = EncodedProof>) -> Vec<EncodedProof> {
    BTreeSet::from_iter(proofs).into_iter().rev().take(MAX_PROOF_COUNT).collect()
}

/// Returns the latest proofs in the builders' event logs of a run under `on-demand-volatile`, whose validators reported
/// their last view and did not store it.
pub fn read_latest_proofs(layout: &Layout, config: &Config) -> Vec<EncodedProof> {
    let builders = config.iter_builders().filter(|_| config.observation_mode == ObservationMode::OnDemandVolatile);
    let entries = builders.flat_map(|node| iter_log_entries(&layout.get_node_arguments(config, node).event_log));
    select_latest_proofs(entries.filter_map(|entry| match entry.item {
        LogItem::Event(Event::ProofPublished(proof)) => Some((proof.claim.block.slot, borsh::to_vec(&proof).ok()?)),
        _ => None,
    }))
}

/// Stores the `timely` view that each of `nodes` reported last, if `proofs` has its proof, and the store its block and shard.
pub fn restore_views(layout: &Layout, config: &Arc<Config>, nodes: &[NodeId], proofs: &[EncodedProof]) -> Result<()> {
    let proofs: Vec<Arc<Proof>> = proofs.iter().map(|(_, bytes)| borsh::from_slice(bytes)).collect::<Result<_, _>>()?;
    nodes.par_iter().filter(|_| !proofs.is_empty()).try_for_each(|&node| {
        let arguments = layout.get_node_arguments(config, node);
        let block = iter_log_entries(&arguments.event_log).fold(None, |block, entry| match entry.item {
            LogItem::Event(Event::ViewFrozen(frozen)) if frozen.view == View::Timely => Some(frozen.block),
            // A later process may have signed the opposite view.
            LogItem::Event(Event::Started { .. }) | LogItem::Measurement(Measurement::DiskLost(_)) => None,
            _ => block,
        });
        let Some(proof) = proofs.iter().find(|proof| Some(proof.claim.block) == block) else { return Ok(()) };
        std::fs::create_dir_all(layout.get_flush_position_directory())?;
        let paths = arguments.get_external_store_paths();
        let (mut store, recovered) = Store::open_audited(&arguments.data_directory, config.clone(), node, paths)?;
        let stored = recovered.working_set;
        let has_shard = stored.shards.iter().any(|shard| shard.payload.commitment == proof.claim.commitment);
        let has_block = stored.blocks.iter().chain(stored.get_tip()).any(|stored| Some(stored.get_ref()) == block);
        if has_block && has_shard && !stored.timely_views.contains(proof) {
            store.append(Write::TimelyView(proof.clone()))?;
        }
        Ok(store.get_flusher().flush()?)
    })
}

/// Version 0.2.0 deleted expired shards without a snapshot, so they are in custody again. No rebuild could restore them.
pub fn record_expired_shards(layout: &Layout, config: &Arc<Config>, nodes: &[NodeId]) -> Result<()> {
    let Some(slot_count) = config.custody_retention_slots else { return Ok(()) };
    nodes.par_iter().filter(|&&node| config.is_validator(node)).try_for_each(|&node| {
        let arguments = layout.get_node_arguments(config, node);
        let directory = &arguments.data_directory;
        let last_slot = read_store_progress(directory, config, node)?.tip_slot - 2 - slot_count;
        if last_slot == Slot::GENESIS
            || ArchiveFiles::open(directory, config.clone(), node).read_snapshot_slot()? > Slot::GENESIS
        {
            return Ok(());
        }
        std::fs::create_dir_all(layout.get_flush_position_directory())?;
        let (mut store, _) =
            Store::open_audited(directory, config.clone(), node, arguments.get_external_store_paths())?;
        Ok(store.record_absent_shards(last_slot)?)
    })
}
