//! The files of a store, their sizes, and the checksums that bind them to one chain and node.

use crate::backup::{ArchiveReport, BackupLink};
use crate::bad_sector::{PAGE_BYTES, read_file, write_range};
use crate::compact_block::BlockCodec;
use crate::error::{IoContext, Result, StoreError, allow_missing};
use crate::overlay::Overlay;
use borsh::{BorshDeserialize, BorshSerialize};
use slotsim_files::retry_while_full;
use slotsim_journal::{HostJournal, Ticket};
use slotsim_types::{Config, Digest, Fragment, NodeId, PayloadId, Slot};
use std::{
    fs::{self, File},
    io,
    path::{Path, PathBuf},
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering},
    },
};
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// Version 2 adds compact chain entries, version 3 `Write::Discard`, and version 4 the generation and the history in a checkpoint,
/// and the bases of chain files. Every file of an earlier version is valid.
const FORMAT_VERSION: u32 = 4;
/// The lowest version whose files are valid. It enters every checksum.
const MIN_FORMAT_VERSION: u32 = 1;
/// Begins the name of the file in which a host records the generation of a store. No disk fault damages that file.
pub const STAMP_FILE_PREFIX: &str = "generation-";
/// Begins the name of the marker of a checkpoint, which no disk fault damages either.
pub(crate) const MARKER_FILE_PREFIX: &str = "checkpoint-";
pub(crate) const CHECKSUM_BYTES: usize = 8;

/// Returns whether validators may have dropped their shards of `slot` once `saved_slot` is saved.
pub fn is_custody_expired(config: &Config, slot: Slot, saved_slot: Slot) -> bool {
    config.custody_retention_slots.is_some_and(|retention_slots| slot + retention_slots < saved_slot)
}

/// Returns the bytes that each of the two log files has before its first use: at least four of the largest shards.
pub(crate) fn get_log_capacity(config: &Config, node: NodeId) -> u64 {
    let shard_bytes =
        if config.is_validator(node) { config.get_validator_shard_length(config.max_payload_bytes, node) } else { 0 };
    (4 * u64::from(shard_bytes)).clamp(256 << 10, 8 << 20).next_multiple_of(PAGE_BYTES)
}

pub(crate) fn get_log_path(directory: &Path, file_index: usize) -> PathBuf {
    directory.join(format!("log-{file_index}"))
}

pub(crate) fn encode(value: &impl BorshSerialize) -> Vec<u8> {
    borsh::to_vec(value).expect("writing to a Vec cannot fail")
}

/// Returns the encoding of `value` followed by its checksum under `seed`.
pub(crate) fn encode_checked(seed: u64, value: &impl BorshSerialize) -> Vec<u8> {
    append_checksum(seed, encode(value))
}

pub(crate) fn append_checksum(seed: u64, mut bytes: Vec<u8>) -> Vec<u8> {
    bytes.extend(xxh3_64_with_seed(&bytes, seed).to_le_bytes());
    bytes
}

/// Reverses [`encode_checked`]. Returns `None` if the checksum or the encoding is invalid.
pub(crate) fn decode_checked<T: BorshDeserialize>(seed: u64, bytes: &[u8]) -> Option<T> {
    borsh::from_slice(strip_checksum(seed, bytes)?).ok()
}

/// Reverses [`append_checksum`]. Returns `None` if the checksum is invalid.
pub(crate) fn strip_checksum(seed: u64, bytes: &[u8]) -> Option<&[u8]> {
    let (body, checksum) = bytes.split_last_chunk::<CHECKSUM_BYTES>()?;
    (xxh3_64_with_seed(body, seed) == u64::from_le_bytes(*checksum)).then_some(body)
}

/// Opens `path` for reading and writing, and creates it if it is absent.
pub(crate) fn open_writable(path: &Path) -> Result<File> {
    retry_while_full(|| File::options().read(true).write(true).create(true).truncate(false).open(path))
        .add_context("open", path)
}

pub(crate) fn delete_file(path: &Path) -> Result<()> {
    allow_missing(fs::remove_file(path)).add_context("delete", path).map(drop)
}

/// Returns no paths if `directory` is absent.
pub(crate) fn list_directory(directory: &Path) -> Result<Vec<PathBuf>> {
    let paths = fs::read_dir(directory).and_then(|entries| entries.map(|entry| Ok(entry?.path())).collect());
    Ok(allow_missing(paths).add_context("list", directory)?.unwrap_or_default())
}

pub(crate) fn sync_path(path: &Path) -> Result<()> {
    slotsim_files::sync_path(path).add_context("sync", path)
}

/// The contents of the `identity` file. Its encoding is the same in every format version.
#[derive(BorshSerialize, BorshDeserialize)]
struct Identity {
    version: u32,
    chain_id: Digest,
    node: NodeId,
}

/// The files outside its directory that the store of a supervised node uses.
#[derive(Clone, Debug, Default)]
pub struct ExternalPaths {
    /// Holds a slot as [`slotsim_files::format_number`] writes it.
    /// The store keeps the expired shards above it, so that a checker that lags can read them.
    pub audited_slot: Option<PathBuf>,
    /// Gets the log position of each flush, so that recovery can tell an older copy or a corrupt end of the log.
    pub flush_position: Option<PathBuf>,
    /// The directory in which the stores of a host find the files that they share.
    pub chain_bases: Option<PathBuf>,
    /// Supplies the archive entries that the files have lost. Without it, the node sees such a loss and repairs it.
    pub backup: Option<Arc<BackupLink>>,
    /// Gets each flush, which is then durable only after a sync of this journal.
    pub journal: Option<Arc<HostJournal>>,
}

/// Where one node's store is.
pub(crate) struct Layout {
    pub directory: PathBuf,
    pub config: Arc<Config>,
    pub block_codec: Arc<BlockCodec>,
    pub node: NodeId,
    /// Enters every checksum, so that files of another chain or node never verify.
    pub seed: u64,
    /// The slot of the highest certified snapshot in the store.
    snapshot_slot: AtomicU64,
    pub external_paths: ExternalPaths,
    /// Gets the archive's writes during a replay.
    pub overlay: Option<Overlay>,
    /// Replaces `directory` for the tables outside a replay.
    undo_directory: Option<PathBuf>,
}

impl Layout {
    pub fn new(directory: &Path, config: Arc<Config>, node: NodeId) -> Arc<Layout> {
        Layout::new_audited(directory, config, node, ExternalPaths::default())
    }

    pub fn new_audited(
        directory: &Path,
        config: Arc<Config>,
        node: NodeId,
        external_paths: ExternalPaths,
    ) -> Arc<Layout> {
        let seed = Digest::compute("slotsim/store", &(MIN_FORMAT_VERSION, config.chain_id, node)).get_prefix();
        Arc::new(Layout {
            directory: directory.into(),
            block_codec: BlockCodec::get_shared(&config),
            config,
            node,
            seed,
            snapshot_slot: AtomicU64::new(0),
            external_paths,
            overlay: None,
            undo_directory: None,
        })
    }

    /// Returns the layout of a replay of this store.
    pub fn add_overlay(&self, overlay: Overlay) -> Arc<Layout> {
        let layout = Layout::new_audited(&self.directory, self.config.clone(), self.node, self.external_paths.clone());
        Arc::new(Layout { overlay: Some(overlay), ..Arc::into_inner(layout).expect("a new layout has one owner") })
    }

    /// Returns a layout whose tables read the files in `path`.
    pub fn with_undo_directory(&self, path: PathBuf) -> Arc<Layout> {
        let layout = Layout::new(&self.directory, self.config.clone(), self.node);
        Arc::new(Layout { undo_directory: Some(path), ..Arc::into_inner(layout).expect("a new layout has one owner") })
    }

    pub fn get_undo_directory(&self) -> Option<&Path> {
        self.undo_directory.as_deref().or_else(|| self.overlay.as_ref()?.undo_directory.as_deref())
    }

    /// Returns the lowest slot whose shard the checker may still read. An absent or corrupt file means that it has read none.
    pub fn read_first_unaudited_slot(&self) -> Slot {
        let Some(path) = &self.external_paths.audited_slot else { return Slot(u64::MAX) };
        Slot(fs::read(path).ok().and_then(|bytes| slotsim_files::parse_number(&bytes)?.try_into().ok()).unwrap_or(0))
            + 1
    }

    /// Makes the flushes of all nodes of the host durable. It precedes each change that recovery could not undo if one of
    /// them were lost.
    pub fn sync_journal(&self) -> Result<()> {
        self.sync_ticket(self.create_ticket())
    }

    pub fn create_ticket(&self) -> Ticket {
        self.external_paths.journal.as_ref().map_or(Ticket::default(), |journal| journal.create_ticket())
    }

    /// Like [`Layout::sync_journal`] for the flushes of `ticket`, which are often durable already.
    pub fn sync_ticket(&self, ticket: Ticket) -> Result<()> {
        let result = self.external_paths.journal.iter().try_for_each(|journal| journal.sync_ticket(ticket));
        result.add_context("sync the host journal for", &self.directory)
    }

    pub fn get_backup(&self) -> Option<&BackupLink> {
        self.external_paths.backup.as_deref()
    }

    /// See [`crate::ChainBounds::base_slot`].
    pub fn get_base_slot(&self) -> Slot {
        self.get_backup().map_or(Slot::GENESIS, BackupLink::get_base_slot)
    }

    pub fn send_reports(&self, reports: impl IntoIterator<Item = ArchiveReport>) -> Result<()> {
        let Some(link) = self.get_backup() else { return Ok(()) };
        let result = reports.into_iter().try_for_each(|report| link.send_report(&report));
        result.add_context("report a change of", &self.directory)
    }

    /// Returns the shard of `payload` if the node holds it according to the backup.
    pub fn fetch_shard(&self, payload: PayloadId) -> Result<Option<Fragment>> {
        let Some(link) = self.get_backup().filter(|link| link.get_tip().is_some_and(|tip| payload.slot < tip.slot))
        else {
            return Ok(None);
        };
        link.backup.fetch_shard(payload).add_context("regenerate a shard of", &self.directory)
    }

    pub fn get_log_path(&self, file_index: usize) -> PathBuf {
        get_log_path(&self.directory, file_index)
    }

    pub fn get_damage_hint_path(&self) -> PathBuf {
        self.directory.join("damage")
    }

    pub fn get_loss_path(&self) -> PathBuf {
        self.directory.join("loss")
    }

    pub fn get_snapshot_path(&self) -> PathBuf {
        self.directory.join("snapshot")
    }

    pub fn get_snapshot_slot(&self) -> Slot {
        Slot(self.snapshot_slot.load(Ordering::Relaxed))
    }

    pub fn set_snapshot_slot(&self, slot: Slot) {
        self.snapshot_slot.store(slot.0, Ordering::Relaxed);
    }

    pub fn raise_snapshot_slot(&self, slot: Slot) {
        self.snapshot_slot.fetch_max(slot.0, Ordering::Relaxed);
    }

    /// Returns whether this node keeps a shard of a proven block of `slot` while its tip is at `tip_slot`.
    pub fn has_custody(&self, slot: Slot, tip_slot: Slot) -> bool {
        self.config.is_validator(self.node) && slot >= self.config.get_custody_start(tip_slot, self.get_snapshot_slot())
    }

    /// Returns the files of the store in the order of their names; none if its directory is absent.
    pub fn list_files(&self) -> Result<Vec<PathBuf>> {
        let mut paths = list_directory(&self.directory)?;
        let has_prefix =
            |path: &Path, prefix| path.file_name().unwrap_or_default().to_string_lossy().starts_with(prefix);
        paths.retain(|path| {
            path.is_file() && !has_prefix(path, STAMP_FILE_PREFIX) && !has_prefix(path, MARKER_FILE_PREFIX)
        });
        paths.sort();
        Ok(paths)
    }

    /// Creates the directory, locks it against other writers until the result is dropped, and checks its identity.
    pub fn acquire_lock(&self) -> Result<File> {
        retry_while_full(|| fs::create_dir_all(&self.directory)).add_context("create", &self.directory)?;
        let path = self.get_identity_path();
        let file = open_writable(&path)?;
        wait_for_lock(&file).add_context("take the writer's lock on", &path)?;
        if !self.check_identity(&read_file(&path)?.unwrap_or_default())? {
            // Recovery syncs it.
            slotsim_files::truncate_file(&file, 0)
                .and_then(|()| write_range(&file, &encode_checked(0, &self.get_identity()), 0))
                .add_context("write", &path)?;
        }
        Ok(file)
    }

    pub fn get_identity_path(&self) -> PathBuf {
        self.directory.join("identity")
    }

    fn get_identity(&self) -> Identity {
        Identity { version: FORMAT_VERSION, chain_id: self.config.chain_id, node: self.node }
    }

    /// Fails if `bytes` identify another store or an unsupported version. Returns whether they are valid and current.
    pub fn check_identity(&self, bytes: &[u8]) -> Result<bool> {
        let (path, expected) = (self.get_identity_path(), self.get_identity());
        match decode_checked::<Identity>(0, bytes) {
            Some(found) if !(MIN_FORMAT_VERSION..=FORMAT_VERSION).contains(&found.version) => {
                Err(StoreError::UnsupportedVersion { path, found: found.version, expected: expected.version })
            }
            Some(found) if (found.chain_id, found.node) != (expected.chain_id, expected.node) => {
                Err(StoreError::WrongOwner {
                    path,
                    found_node: found.node,
                    found_chain: Box::new(found.chain_id),
                    expected_node: expected.node,
                    expected_chain: Box::new(expected.chain_id),
                })
            }
            found => Ok(found.is_some_and(|found| found.version == FORMAT_VERSION)),
        }
    }
}

/// Waits up to 5 s, because a killed node keeps its lock until the kernel has ended it, which a `resume` can precede.
fn wait_for_lock(file: &File) -> io::Result<()> {
    let deadline = std::time::Instant::now() + std::time::Duration::from_secs(5);
    loop {
        match file.try_lock() {
            Err(fs::TryLockError::WouldBlock) if std::time::Instant::now() < deadline => {
                std::thread::sleep(std::time::Duration::from_millis(20))
            }
            result => return Ok(result?),
        }
    }
}
