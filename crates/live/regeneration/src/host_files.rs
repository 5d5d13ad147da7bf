//! Reads the stores of one host for a rebuild, whether their nodes are up or down.

use crate::client::RegenerationClient;
use crate::marker::is_unrebuilt;
use crate::messages::Query;
use crate::retention::CustodyWindows;
use anyhow::Result;
use borsh::{BorshDeserialize, BorshSerialize};
use slotsim_store::ArchiveFiles;
use slotsim_types::{Bitmap, Config, Fragment, NodeId, PayloadId, Slot};
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;

/// The files of a store in which a request looks for shards.
#[derive(Clone, Copy, PartialEq, BorshSerialize, BorshDeserialize)]
pub enum ShardSources {
    Archive,
    /// What the node itself can serve.
    ArchiveAndLogs,
    /// Also the archives from before the disk faults that a replay repeats, and the host's moved stores of any validator.
    All,
}

/// Concerns some nodes of the host that gets it.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub enum HostRequest {
    /// Returns a `Vec<Vec<Fragment>>` with at most the given number of shards of each payload.
    ReadShards { payloads: Vec<(PayloadId, usize)>, sources: ShardSources },
    /// Returns a `Vec<Bitmap>` with the holders of each of the increasing `slots`. It reads no archived shard.
    ListHolders { slots: Vec<Slot>, sources: ShardSources },
    /// Returns a `Vec<Fragment>`. It fails until the host has imported the spare shards for the nodes of the request.
    ReadSpareShards(PayloadId),
    /// Returns a `Vec<(Slot, bool)>` with some of the blocks that follow the one of `after_slot`, and whether each proves its
    /// parent.
    ListBlocks { after_slot: Slot },
    /// Returns the highest `Slot` below which a node may have deleted its shards.
    FindCustodyStart,
    /// Returns a `bool`.
    HasUnrebuiltStore,
    /// Returns the slots that the host's validators have in custody, now or in a checkpoint.
    ListCustodyWindows,
    /// Returns a `Vec<usize>` with the stake that holds a shard of each slot up to `last_slot`, according to the catalog.
    SumHeldStake { last_slot: Slot, skips_unrebuilt: bool },
}

impl HostRequest {
    /// Returns whether a count of shards needs it, which precedes the admission of a host.
    pub fn is_validation(&self) -> bool {
        matches!(self, HostRequest::ListHolders { .. } | HostRequest::ListBlocks { .. } | HostRequest::FindCustodyStart)
    }
}

#[derive(Clone)]
pub struct HostStores {
    pub(crate) run_directory: PathBuf,
    pub(crate) config: Arc<Config>,
    pub(crate) get_data_directory: Arc<dyn Fn(NodeId) -> PathBuf + Send + Sync>,
    list_moved_stores: Arc<ListMovedStores>,
}

type ListMovedStores = dyn Fn() -> io::Result<Vec<(NodeId, PathBuf)>> + Send + Sync;

impl HostStores {
    pub fn new(
        run_directory: &Path,
        config: Arc<Config>,
        get_data_directory: impl Fn(NodeId) -> PathBuf + Send + Sync + 'static,
    ) -> HostStores {
        HostStores {
            run_directory: run_directory.into(),
            config,
            get_data_directory: Arc::new(get_data_directory),
            list_moved_stores: Arc::new(|| Ok(Vec::new())),
        }
    }

    /// `list_stores` returns the data directories that the host has renamed after a move of their nodes.
    pub fn with_moved_stores(
        self,
        list_stores: impl Fn() -> io::Result<Vec<(NodeId, PathBuf)>> + Send + Sync + 'static,
    ) -> HostStores {
        HostStores { list_moved_stores: Arc::new(list_stores), ..self }
    }

    pub(crate) fn open_archive(&self, node: NodeId) -> ArchiveFiles {
        ArchiveFiles::open(&(self.get_data_directory)(node), self.config.clone(), node)
    }

    pub fn is_unrebuilt(&self, node: NodeId) -> bool {
        is_unrebuilt(&(self.get_data_directory)(node))
    }

    /// Returns the response in Borsh's encoding.
    pub fn answer_request(&self, nodes: &Bitmap, request: &HostRequest) -> Result<Vec<u8>> {
        Ok(match request {
            HostRequest::ReadShards { payloads, sources } => {
                borsh::to_vec(&self.read_shards(nodes, payloads, *sources)?)
            }
            HostRequest::ListHolders { slots, sources } => borsh::to_vec(&self.list_holders(nodes, slots, *sources)?),
            HostRequest::ReadSpareShards(payload) => borsh::to_vec(
                &RegenerationClient::connect(&self.run_directory)?
                    .send_query::<Vec<Fragment>>(&Query::SpareShards(nodes.clone(), *payload))?,
            ),
            HostRequest::ListBlocks { after_slot } => borsh::to_vec(&self.list_blocks(nodes, *after_slot)?),
            HostRequest::FindCustodyStart => borsh::to_vec(&self.find_custody_start(nodes)?),
            HostRequest::ListCustodyWindows => borsh::to_vec(
                &RegenerationClient::connect(&self.run_directory)?
                    .send_query::<CustodyWindows>(&Query::CustodyWindows)?,
            ),
            &HostRequest::SumHeldStake { last_slot, skips_unrebuilt } => borsh::to_vec(
                &RegenerationClient::connect(&self.run_directory)?
                    .send_query::<Vec<usize>>(&Query::HeldStake { last_slot, skips_unrebuilt })?,
            ),
            HostRequest::HasUnrebuiltStore => borsh::to_vec(&nodes.iter().any(|node| self.is_unrebuilt(node))),
        }?)
    }

    /// Calls `read_store` for each store of `sources`. A store can be renamed meanwhile, so the moved ones are listed last.
    fn visit_stores(
        &self,
        nodes: &Bitmap,
        sources: ShardSources,
        mut read_store: impl FnMut(NodeId, ArchiveFiles) -> Result<()>,
    ) -> Result<()> {
        nodes.iter().try_for_each(|node| read_store(node, self.open_archive(node)))?;
        let moved_stores = if sources == ShardSources::All { (self.list_moved_stores)()? } else { Vec::new() };
        (moved_stores.into_iter().filter(|(node, _)| self.config.is_validator(*node)))
            .try_for_each(|(node, path)| read_store(node, ArchiveFiles::open(&path, self.config.clone(), node)))
    }

    fn read_shards(
        &self,
        nodes: &Bitmap,
        payloads: &[(PayloadId, usize)],
        sources: ShardSources,
    ) -> Result<Vec<Vec<Fragment>>> {
        let mut lists = vec![Vec::new(); payloads.len()];
        self.visit_stores(nodes, sources, |_, mut archive| {
            let logged_shards = list_logged_shards(&archive, sources)?;
            for (shards, &(payload, _)) in lists.iter_mut().zip(payloads).filter(|(shards, it)| shards.len() < it.1) {
                let find_logged = || logged_shards.iter().find(|shard| shard.payload == payload).cloned();
                // The other validators' shards may suffice, so only the last search needs every store to be readable.
                let result = archive
                    .read_shard(payload)
                    .or_else(|error| if sources == ShardSources::Archive { Ok(None) } else { Err(error) });
                shards.extend(match result?.or_else(find_logged) {
                    None if sources == ShardSources::All => find_undo_shard(&archive, payload)?,
                    shard => shard,
                });
            }
            Ok(())
        })?;
        Ok(lists)
    }

    fn list_holders(&self, nodes: &Bitmap, slots: &[Slot], sources: ShardSources) -> Result<Vec<Bitmap>> {
        let mut holders = vec![Bitmap::default(); slots.len()];
        self.visit_stores(nodes, sources, |node, mut archive| {
            let logged_shards = list_logged_shards(&archive, sources)?;
            let mut flags = archive.read_shard_index(slots)?;
            for mut archive in open_undo_archives(&archive, sources)? {
                flags.iter_mut().zip(archive.read_shard_index(slots)?).for_each(|(flag, is_held)| *flag |= is_held);
            }
            let indices = logged_shards.iter().filter_map(|shard| slots.binary_search(&shard.payload.slot).ok());
            indices.for_each(|index| flags[index] = true);
            holders.iter_mut().zip(flags).filter(|(_, is_held)| *is_held).for_each(|(it, _)| _ = it.insert(node));
            Ok(())
        })?;
        Ok(holders)
    }

    fn list_blocks(&self, nodes: &Bitmap, mut after_slot: Slot) -> Result<Vec<(Slot, bool)>> {
        const MAX_BLOCK_COUNT: usize = 65_536;
        let mut blocks = Vec::new();
        for mut archive in nodes.iter().map(|node| self.open_archive(node)) {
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

    fn find_custody_start(&self, nodes: &Bitmap) -> Result<Slot> {
        nodes.iter().try_fold(Slot::GENESIS, |slot, node| Ok(slot.max(self.open_archive(node).read_custody_start()?)))
    }
}

/// A shard moves from the log to the archive, so callers read the log first.
fn list_logged_shards(archive: &ArchiveFiles, sources: ShardSources) -> Result<Vec<Fragment>> {
    Ok(if sources == ShardSources::Archive { Vec::new() } else { archive.list_logged_shards()? })
}

/// A shard moves from the archive to an undo directory, so callers read the archive first.
fn open_undo_archives(archive: &ArchiveFiles, sources: ShardSources) -> Result<Vec<ArchiveFiles>> {
    Ok(if sources == ShardSources::All { archive.open_undo_archives()? } else { Vec::new() })
}

/// Returns the shard of `archive` that a disk fault has destroyed since the last checkpoint.
pub(crate) fn find_undo_shard(archive: &ArchiveFiles, payload: PayloadId) -> Result<Option<Fragment>> {
    let mut archives = archive.open_undo_archives()?;
    Ok(archives.iter_mut().find_map(|archive| archive.read_shard(payload).transpose()).transpose()?)
}
