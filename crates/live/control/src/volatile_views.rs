//! Migrates a run of version 0.4.0 under `on-demand-volatile`, whose validators reported their last view and did not store it.

use std::collections::BTreeSet;
use std::sync::Arc;

use anyhow::Result;
use rayon::prelude::*;
use slotsim_node::LogItem;
use slotsim_results::Measurement;
use slotsim_store::Store;
use slotsim_types::{Config, Event, ObservationMode, Proof, Slot, View, Write};

use crate::layout::Layout;
use crate::stored_data::{NodeData, iter_log_entries};

/// Only the view of a validator's latest block can be unflushed, and few proofs are of that slot or a later one.
const MAX_PROOF_COUNT: usize = 4;

/// The slot of a proof, and the proof in Borsh's encoding.
pub type EncodedProof = (Slot, Vec<u8>);

pub fn select_latest_proofs(proofs: impl IntoIterator<Item = EncodedProof>) -> Vec<EncodedProof> {
    BTreeSet::from_iter(proofs).into_iter().rev().take(MAX_PROOF_COUNT).collect()
}

/// Returns the latest proofs in the event logs of the builders among `nodes`; none under another observation mode.
pub fn read_latest_proofs(layout: &Layout, config: &Config, nodes: &[NodeData]) -> Vec<EncodedProof> {
    let is_volatile = config.observation_mode == ObservationMode::OnDemandVolatile;
    let builders = nodes.iter().filter(|data| is_volatile && config.is_builder(data.node));
    let entries = builders.flat_map(|data| iter_log_entries(&layout.get_node_arguments(config, data.node).event_log));
    select_latest_proofs(entries.filter_map(|entry| match entry.item {
        LogItem::Event(Event::ProofPublished(proof)) => Some((proof.claim.block.slot, borsh::to_vec(&proof).ok()?)),
        _ => None,
    }))
}

/// Stores the `timely` view that each of `nodes` reported last, if `proofs` has its proof, and the store its block and shard.
pub fn restore_views(layout: &Layout, config: &Arc<Config>, nodes: &[NodeData], proofs: &[EncodedProof]) -> Result<()> {
    let proofs: Vec<Arc<Proof>> = proofs.iter().map(|(_, bytes)| borsh::from_slice(bytes)).collect::<Result<_, _>>()?;
    nodes.par_iter().filter(|_| !proofs.is_empty()).try_for_each(|&NodeData { node, .. }| {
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
