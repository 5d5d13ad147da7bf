//! Admits the directory of a run that predates the replicated log, and whose stores therefore have no stamps.

use std::collections::BTreeSet;
use std::sync::Arc;

use anyhow::{Result, ensure};
use rayon::prelude::*;
use slotsim_clock::ClockMode;
use slotsim_control::host_state::{HostPhase, HostState};
use slotsim_control::layout::{Layout, read_json, read_number};
use slotsim_control::plan::{EncodedProof, Plan};
use slotsim_node::{LogEntry, LogItem};
use slotsim_results::Measurement;
use slotsim_store::Store;
use slotsim_supervisor::StoreReport;
use slotsim_types::{Config, Event, Nanos, NodeId, ObservationMode, Proof, Slot, StatementKind, View, Write};

use super::jobs::JobContext;
use crate::log_entries::iter_log_entries;

/// Only the view of a validator's latest block can be unflushed, and few proofs are of that slot or a later one.
const MAX_PROOF_COUNT: usize = 4;

pub struct UnstampedHost<'a> {
    plan: &'a Plan,
    state: &'a HostState,
    /// The time that the host's protocol clock was allowed to reach.
    bound: Option<Nanos>,
}

impl<'a> UnstampedHost<'a> {
    /// Fails if the host's copy of the plan has a fault command or a move that `plan` lacks.
    pub fn read(layout: &Layout, plan: &'a Plan, state: &'a HostState) -> Result<UnstampedHost<'a>> {
        if state.generation.is_some() {
            return Ok(UnstampedHost { plan, state, bound: None });
        }
        if let Some(stored) = read_json::<Plan>(&layout.get_plan_path())?.map(|plan| plan.get_origin()) {
            let origin = plan.get_origin();
            ensure!(
                stored.fault_command_count <= origin.fault_command_count
                    && stored.membership.moves.len() <= origin.membership.moves.len(),
                "the run directory predates a failover or a `slotsim fault` command; copy {} into it, and resume again",
                layout.get_plan_path().display()
            );
        }
        Ok(UnstampedHost { plan, state, bound: read_number(&layout.get_time_bound_path())?.filter(|&time| time >= 0) })
    }

    /// Adds to `report` what the event log shows instead of a stamp. Returns the last time at which `node` can have run.
    pub fn complete_report(
        &self,
        context: &JobContext,
        node: NodeId,
        lock_slot: Slot,
        report: &mut StoreReport,
    ) -> Result<Nanos> {
        let JobContext { layout, config, .. } = context;
        let (mut recorded_time, mut voted_slot, mut has_loss) = (self.state.time.max(0), Slot::GENESIS, false);
        for LogEntry { time, item } in iter_log_entries(&layout.get_node_arguments(config, node).event_log) {
            recorded_time = recorded_time.max(time);
            match item {
                LogItem::Event(Event::Attested(statement)) if statement.kind == StatementKind::Vote => {
                    (voted_slot, has_loss) = (statement.block.slot, false);
                }
                LogItem::Measurement(Measurement::DiskLost(_)) => has_loss = true,
                _ => {}
            }
        }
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
            _ => 0,
        };
        Ok(recorded_time.max(possible_time))
    }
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
