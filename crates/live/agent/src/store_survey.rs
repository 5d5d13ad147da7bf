//! Reads from the indexes of a host's stores which shards remain, before a restart from the disks discards other stores.

use std::sync::Arc;

use anyhow::Result;
use borsh::{BorshDeserialize, BorshSerialize};
use slotsim_control::layout::Layout;
use slotsim_store::ArchiveFiles;
use slotsim_types::{Bitmap, Config, NodeId, Slot};

/// The most blocks in one response.
const MAX_BLOCK_COUNT: usize = 65_536;

/// Concerns some nodes of the host that gets it, whether they are up or down.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub enum SurveyRequest {
    /// Returns a `Vec<Bitmap>` with the holders of each of the increasing `slots`. It reads no archived shard.
    ListHolders { slots: Vec<Slot>, includes_logs: bool },
    /// Returns a `Vec<(Slot, bool)>` with some of the blocks that follow the one of `after_slot`, and whether each proves its
    /// parent.
    ListBlocks { after_slot: Slot },
    /// Returns the highest `Slot` below which a node may have deleted its shards.
    FindCustodyStart,
}

/// Returns the response in Borsh's encoding.
pub fn answer_survey(
    layout: &Layout,
    config: &Arc<Config>,
    nodes: &Bitmap,
    request: &SurveyRequest,
) -> Result<Vec<u8>> {
    let open_archive = |node| {
        (node, ArchiveFiles::open(&layout.get_node_arguments(config, node).data_directory, config.clone(), node))
    };
    let mut archives = nodes.iter().map(open_archive);
    Ok(match request {
        SurveyRequest::ListHolders { slots, includes_logs } => {
            borsh::to_vec(&list_holders(archives, slots, *includes_logs)?)
        }
        &SurveyRequest::ListBlocks { after_slot } => borsh::to_vec(&list_blocks(archives, after_slot)?),
        SurveyRequest::FindCustodyStart => borsh::to_vec(
            &archives.try_fold(Slot::GENESIS, |slot, (_, mut it)| anyhow::Ok(slot.max(it.read_custody_start()?)))?,
        ),
    }?)
}

fn list_holders(
    archives: impl Iterator<Item = (NodeId, ArchiveFiles)>,
    slots: &[Slot],
    includes_logs: bool,
) -> Result<Vec<Bitmap>> {
    let mut holders = vec![Bitmap::default(); slots.len()];
    for (node, mut archive) in archives {
        // A shard moves from the log to the archive, so the log is read first.
        let logged_shards = if includes_logs { archive.list_logged_shards()? } else { Vec::new() };
        let mut flags = archive.read_shard_index(slots)?;
        let indices = logged_shards.iter().filter_map(|shard| slots.binary_search(&shard.payload.slot).ok());
        indices.for_each(|index| flags[index] = true);
        holders.iter_mut().zip(flags).filter(|(_, is_held)| *is_held).for_each(|(it, _)| _ = it.insert(node));
    }
    Ok(holders)
}

fn list_blocks(
    archives: impl Iterator<Item = (NodeId, ArchiveFiles)>,
    mut after_slot: Slot,
) -> Result<Vec<(Slot, bool)>> {
    let mut blocks = Vec::new();
    for (_, mut archive) in archives {
        while blocks.len() < MAX_BLOCK_COUNT
            && let Some(next) = archive.read_next_block(after_slot)?
            && next.block.get_parent().slot == after_slot
        {
            after_slot = next.block.slot;
            blocks.push((after_slot, next.block.parent_proof.is_some()));
        }
    }
    Ok(blocks)
}
