//! Migrates a run of version 0.2.0, which deleted expired shards without keeping a snapshot, and synced its recording late.

use anyhow::Result;
use slotsim_agent::audit::{LocalStores, ShardSearch, Stores};
use slotsim_control::layout::Layout;
use slotsim_node::Genesis;
use slotsim_results::{RECORDING_FILE, RunDirectory, SUMMARY_FILE};
use slotsim_store::Store;
use slotsim_types::{Bitmap, Slot};

use crate::checking::create_backend;
use crate::options::StartError;

/// Returns whether a power loss has preceded the first sync of the recording, which then holds only zeros.
pub fn is_recording_unwritten(directory: &RunDirectory) -> Result<bool> {
    let (manifest, root) = (directory.read_manifest()?, directory.get_path());
    let is_first_start = manifest.resume_build_ids.is_empty() && !root.join(SUMMARY_FILE).exists();
    Ok(manifest.build_id.is_none()
        && is_first_start
        && std::fs::read(root.join(RECORDING_FILE)).is_ok_and(|bytes| bytes.iter().all(|&byte| byte == 0)))
}

/// Gives the builders the checker's state if the payloads after their own snapshots were deleted. Fails if those after
/// the checker's state were deleted too, because the chain could then never continue.
pub fn restore_builder_states(directory: &RunDirectory, layout: &Layout, genesis: &Genesis) -> Result<()> {
    let config = &genesis.config;
    if config.custody_retention_slots.is_none() || directory.read_manifest()?.build_id.is_some() {
        return Ok(());
    }
    let (stores, validators) = (LocalStores::open(config, |_| layout), config.iter_validators().collect::<Bitmap>());
    if !stores.list_snapshots(&validators).is_empty() {
        return Ok(());
    }
    // Shards are deleted oldest first, so the first proven payload decides.
    let can_replay_from = |slot: Slot| {
        let segments = validators.iter().filter_map(|validator| stores.read_chain(validator, slot - 1, 256));
        let mut payloads = segments.filter_map(|segment| {
            Some(segment.blocks.windows(2).find(|pair| pair[1].parent_proof.is_some())?[0].get_payload_id())
        });
        payloads.next().is_none_or(|payload| {
            config.can_rebuild(&stores.filter_holders(&validators, payload, ShardSearch::ArchiveAndLog))
        })
    };
    let open_store =
        |builder| Store::open(&layout.get_node_arguments(config, builder).data_directory, config.clone(), builder);
    let mut snapshot_slot = Slot::GENESIS;
    for builder in config.iter_builders() {
        snapshot_slot = snapshot_slot.max(open_store(builder)?.1.snapshot.map_or(Slot::GENESIS, |(slot, _)| slot));
    }
    if can_replay_from(snapshot_slot) {
        return Ok(());
    }
    let backend = create_backend(genesis)?;
    let is_state_after = |slot, state: &_| {
        let read_root = |validator| Some(stores.read_chain(validator, slot, 1)?.blocks.first()?.pre_state);
        backend
            .decode_snapshot(state)
            .is_some_and(|state| validators.iter().find_map(read_root) == Some(state.get_root()))
    };
    match directory.read_audited_state()? {
        Some((slot, Some(state))) if is_state_after(slot, &state) && can_replay_from(slot + 1) => {
            config.iter_builders().try_for_each(|builder| Ok(open_store(builder)?.0.import_snapshot(slot + 1, state.clone())?))
        }
        _ => Err(StartError(format!(
            "the run cannot continue: the latest snapshot of a builder is of slot {snapshot_slot}, and version 0.2.0 has \
             deleted later payloads under `protocol.custody_retention_slots`; `check` and `report` still read the run"
        ))
        .into()),
    }
}
