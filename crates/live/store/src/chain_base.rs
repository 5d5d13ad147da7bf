//! Stores the old part of the chain once for a group of a host's nodes, instead of once for each.
//!
//! A *base* is an immutable table file whose checksums name no node. Each store of the group has a hard link to it, so the
//! store's directory stays complete by itself. The store's own file then holds only the values that differ from the base.

use crate::{
    backup::CHAIN_FILE_SLOTS,
    error::{IoContext, Result},
    layout::{CHECKSUM_BYTES, Layout, append_checksum, encode, sync_path},
    table::{BASE_INDEX_ENTRY, Table},
    table_kind::{HEADER_BYTES, INDEX_ENTRY_BYTES, TableKind, get_base_path},
};
use slotsim_files::{Durability, replace_file};
use slotsim_types::{Config, Slot};
use std::{
    fs::{self, File},
    io::{self, Write},
    os::unix::fs::{MetadataExt, PermissionsExt},
    path::Path,
    sync::Arc,
};

/// A host keeps up to this many copies of the old chain. Damage to one of them reaches few nodes.
pub(crate) const GROUP_COUNT: u32 = 64;
/// A file is shared between once and twice this many slots after its last one, so that the nodes do it at different times.
pub(crate) const DELAY_SLOTS: u64 = 128;

pub(crate) fn is_chain_shared(config: &Config) -> bool {
    config.get_node_count() >= 2 * GROUP_COUNT as usize
}

/// Shares each chain file of one store once.
#[derive(Default)]
pub(crate) struct ChainSharer {
    next_first_slot: Slot,
}

impl ChainSharer {
    /// Shares the files that are well below the durable `tip_slot`. A failure costs only disk space.
    pub fn share_old_files(&mut self, layout: &Arc<Layout>, tip_slot: Slot) {
        let directory = layout.external_paths.chain_bases.as_deref().filter(|_| is_chain_shared(&layout.config));
        let delay = DELAY_SLOTS + u64::from(layout.node.0 / 8) % DELAY_SLOTS;
        while let Some(directory) = directory
            && self.next_first_slot + CHAIN_FILE_SLOTS + delay <= tip_slot
            && share_file(layout, directory, self.next_first_slot).unwrap_or(true)
        {
            self.next_first_slot = self.next_first_slot + CHAIN_FILE_SLOTS;
        }
    }
}

/// Returns false if the file cannot be shared yet, because a rebuild still writes it or an undo directory has it.
fn share_file(layout: &Arc<Layout>, directory: &Path, first_slot: Slot) -> Result<bool> {
    let (name, mut table) = (TableKind::Chain.format_file_name(first_slot), Table::new(layout, TableKind::Chain));
    let (path, slots) = (layout.directory.join(&name), Vec::from_iter((0..CHAIN_FILE_SLOTS).map(|it| first_slot + it)));
    let base_path = get_base_path(&path);
    if base_path.exists() {
        return Ok(true);
    }
    if table.read_index(&slots)?.iter().zip(&slots).any(|(is_present, &slot)| !is_present && slot > Slot::GENESIS) {
        return Ok(false);
    }
    let file = File::open(&path).add_context("open", &path)?;
    // A writer waits for the lock, and writes again if the file then has no name.
    if file.lock().and_then(|()| file.metadata()).add_context("lock", &path)?.nlink() != 1 {
        return Ok(false);
    }
    let values = slots.into_iter().map(|slot| Ok((slot, table.read_contents(slot)?))).collect::<Result<Vec<_>>>()?;

    let shared_path = directory.join(format!("{name}-{}", layout.node.0 % GROUP_COUNT));
    if !shared_path.exists() {
        let entries = values.iter().map(|(slot, contents)| Entry::new(table.get_base_seed(*slot), contents));
        create_base(directory, &shared_path, &encode_file(entries)).add_context("create", &shared_path)?;
    }
    fs::hard_link(&shared_path, &base_path).add_context("link", &base_path)?;
    sync_path(&base_path)?;
    sync_path(&layout.directory)?;

    let entries = values.iter().map(|(slot, contents)| {
        let is_equal = contents.is_some() && table.read_base_contents(*slot)? == *contents;
        Ok(if is_equal { Entry::InBase } else { Entry::new(table.get_seed(*slot), contents) })
    });
    let bytes = encode_file(entries.collect::<Result<Vec<_>>>()?.into_iter());
    replace_file(&path, &bytes, Durability::Synced).add_context("replace", &path).map(|()| true)
}

/// Succeeds also if another node has created the base meanwhile.
fn create_base(directory: &Path, path: &Path, bytes: &[u8]) -> io::Result<()> {
    fs::create_dir_all(directory)?;
    let permissions = fs::Permissions::from_mode(slotsim_files::PUBLIC_MODE);
    let mut file = tempfile::Builder::new().permissions(permissions).tempfile_in(directory)?;
    file.write_all(bytes)?;
    file.as_file().sync_data()?;
    file.persist_noclobber(path).map(drop).or_else(|error| if path.exists() { Ok(()) } else { Err(error.error) })
}

enum Entry<'a> {
    Absent,
    InBase,
    /// With the seed of its checksum.
    Contents(&'a [u8], u64),
}

impl Entry<'_> {
    fn new(seed: u64, contents: &Option<Vec<u8>>) -> Entry<'_> {
        contents.as_deref().map_or(Entry::Absent, |contents| Entry::Contents(contents, seed))
    }
}

/// Returns a synced table file with one of `entries` for each slot.
fn encode_file<'a>(entries: impl Iterator<Item = Entry<'a>>) -> Vec<u8> {
    let (mut index, mut values) = (Vec::new(), Vec::new());
    let data_start = HEADER_BYTES + CHAIN_FILE_SLOTS * INDEX_ENTRY_BYTES;
    for entry in entries {
        let (offset, length) = match entry {
            Entry::Absent => (0, 0),
            Entry::InBase => BASE_INDEX_ENTRY,
            Entry::Contents(contents, seed) => {
                let offset = data_start + values.len() as u64;
                values.extend(append_checksum(seed, contents.to_vec()));
                (offset, (contents.len() + CHECKSUM_BYTES) as u32)
            }
        };
        index.extend(encode(&(offset, length)));
    }
    [&(data_start + values.len() as u64).to_le_bytes()[..], &index, &values].concat()
}
