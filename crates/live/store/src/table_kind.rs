//! The tables of the archive, with the names and the dimensions of their files.

use slotsim_types::{Config, Slot};
use std::path::{Path, PathBuf};

pub(crate) const HEADER_BYTES: u64 = 8;
pub(crate) const INDEX_ENTRY_BYTES: u64 = 12;
const MAX_SLOTS_PER_FILE: u64 = crate::backup::CHAIN_FILE_SLOTS;

/// Returns where the base of the chain file at `path` is.
pub(crate) fn get_base_path(path: &Path) -> PathBuf {
    path.with_extension("base")
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum TableKind {
    Chain,
    Shards,
    SnapshotShards,
    SnapshotCertificates,
}

impl TableKind {
    pub const ALL: [TableKind; 4] =
        [TableKind::Chain, TableKind::Shards, TableKind::SnapshotShards, TableKind::SnapshotCertificates];

    pub fn get_name(self) -> &'static str {
        match self {
            TableKind::Chain => "chain",
            TableKind::Shards => "shards",
            TableKind::SnapshotShards => "snapshot-shard",
            TableKind::SnapshotCertificates => "snapshot-certificate",
        }
    }

    /// Expired shards are deleted a file at a time, so a file covers an eighth of the retention period.
    pub fn get_slots_per_file(self, config: &Config) -> u64 {
        match (self, config.custody_retention_slots) {
            (TableKind::Shards, Some(retention_slots)) => (retention_slots / 8).clamp(8, MAX_SLOTS_PER_FILE),
            (TableKind::SnapshotShards | TableKind::SnapshotCertificates, _) => 1,
            _ => MAX_SLOTS_PER_FILE,
        }
    }

    /// Returns the offset that follows the index of a file.
    pub fn get_data_start(self, config: &Config) -> u64 {
        HEADER_BYTES + self.get_slots_per_file(config) * INDEX_ENTRY_BYTES
    }

    pub fn format_file_name(self, first_slot: Slot) -> String {
        format!("{}-{:010}", self.get_name(), first_slot.0)
    }

    /// Returns the first slot of the file at `path`, if it is a file of this kind.
    pub fn parse_first_slot(self, path: &Path) -> Option<Slot> {
        path.file_name()?.to_str()?.strip_prefix(self.get_name())?.strip_prefix('-')?.parse().ok().map(Slot)
    }
}
