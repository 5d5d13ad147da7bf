//! The disk of a live node. `docs/internals/storage.md` describes the files.
//!
//! Every [`Write`](slotsim_types::Write) goes to a small write-ahead log that is overwritten in place, so a flush is
//! one `fdatasync` of one file. Committed blocks and the shards of proven blocks move to an archive indexed by slot,
//! which a background thread syncs before the log that covers it is reused.
//!
//! - [`Store`] is the writer and [`Flusher`] makes its writes durable from any thread.
//! - [`Store::rewind`] takes a store back to a [`StoreCheckpoint`] for a replay.
//! - [`Reader`] reads the archive from any thread or process.
//! - [`ArchiveBackup`] supplies what the files have lost, and [`ArchiveFiles`] writes it back.
//! - [`apply_disk_fault`] and [`estimate_disk_bytes`] serve the supervisor.

#![forbid(unsafe_code)]

mod archive;
mod archive_files;
mod backup;
mod bad_sector;
mod chain_base;
mod chain_table;
mod checkpoint;
mod coded_snapshots;
mod compact_block;
mod disk_fault;
mod error;
mod estimate;
mod flusher;
mod journal_recovery;
mod layout;
mod log;
mod loss;
mod maintenance;
mod overlay;
mod progress;
mod reader;
mod recovery;
mod removal;
mod repair;
mod scrub;
mod seal;
mod snapshot;
mod staged_logs;
mod state;
mod store;
mod table;
mod table_kind;
mod undo;

pub use archive_files::ArchiveFiles;
pub use backup::{ArchiveBackup, ArchiveExtent, ArchiveReport, BackupLink, CHAIN_FILE_SLOTS, ChainBounds};
pub use bad_sector::{SectorReader, read_file, read_range, write_range};
pub use checkpoint::{StoreCheckpoint, can_rewind_store, save_closed_checkpoint, sync_checkpoint};
pub use compact_block::CommittedBlock;
pub use disk_fault::{DamagePlanFile, DiskFault, apply_disk_fault};
pub use error::StoreError;
pub use estimate::{estimate_disk_bytes, estimate_reserve_bytes, estimate_shared_bytes, select_journal_capacity};
pub use flusher::Flusher;
pub use journal_recovery::{stage_journal, sync_log};
pub use layout::{ExternalPaths, STAMP_FILE_PREFIX, is_custody_expired};
pub use log::StorePosition;
pub use loss::{get_journaled_position, has_lost_flushed_data, preserve_journaled_position, read_latest_flush};
pub use progress::{StoreProgress, read_store_progress};
pub use reader::Reader;
pub use repair::ShardSync;
pub use seal::discard_seal;
pub use staged_logs::StagedLogs;
pub use state::{HistoryDigest, RunGeneration};
pub use store::{Damage, Recovered, Store, read_disk_state};
pub use undo::{discard_undo_data, list_checkpoint_times};
