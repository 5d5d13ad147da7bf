//! A validator's shards and certificates of coded snapshots, each in a file of its own.

use crate::{
    error::Result,
    layout::{Layout, delete_file},
    table::Table,
    table_kind::TableKind,
};
use slotsim_types::{Fragment, Slot, SnapshotCertificate, SnapshotCustody, SnapshotWrite};
use std::{path::PathBuf, sync::Arc};

pub(crate) const SNAPSHOT_TABLE_KINDS: [TableKind; 2] = [TableKind::SnapshotShards, TableKind::SnapshotCertificates];

pub(crate) struct CodedSnapshots {
    layout: Arc<Layout>,
    pub shards: Table,
    pub certificates: Table,
    /// The highest certificate that [`Self::apply`] has written.
    latest_certificate: Option<Arc<SnapshotCertificate>>,
}

impl CodedSnapshots {
    pub fn new(layout: &Arc<Layout>) -> CodedSnapshots {
        let [shards, certificates] = SNAPSHOT_TABLE_KINDS.map(|kind| Table::new(layout, kind));
        CodedSnapshots { layout: layout.clone(), shards, certificates, latest_certificate: None }
    }

    pub fn get_shard(&mut self, slot: Slot) -> Result<Option<Fragment>> {
        self.shards.get(slot)
    }

    pub fn get_certificate(&mut self, slot: Slot) -> Result<Option<Arc<SnapshotCertificate>>> {
        self.certificates.get(slot)
    }

    pub fn apply(&mut self, write: &SnapshotWrite) -> Result<()> {
        match write {
            SnapshotWrite::Shard(shard) => self.shards.insert(shard.payload.slot, shard, |existing| existing == *shard),
            SnapshotWrite::Certificate(certificate) => {
                let slot = certificate.snapshot.slot;
                self.layout.raise_snapshot_slot(slot);
                if slot == self.layout.get_snapshot_slot() {
                    self.latest_certificate = Some(certificate.clone());
                }
                self.certificates.insert(slot, certificate, |existing| existing == *certificate)
            }
        }
    }

    /// Returns whether the shard or the certificate of the certified snapshot is absent or corrupt.
    pub fn is_damaged(&mut self) -> Result<bool> {
        let slot = self.layout.get_snapshot_slot();
        Ok(slot > Slot::GENESIS && (self.get_shard(slot)?.is_none() || self.get_certificate(slot)?.is_none()))
    }

    /// Writes the highest certificate again from memory.
    pub fn restore_certificate(&mut self) -> Result<()> {
        let write = self.latest_certificate.clone().map(SnapshotWrite::Certificate);
        write.map_or(Ok(()), |write| self.apply(&write))
    }

    /// Returns the highest intact certificate, and the intact shards from its slot on.
    pub fn read_custody(&mut self) -> Result<SnapshotCustody> {
        let mut custody = SnapshotCustody::default();
        for slot in list_slots(&self.layout, TableKind::SnapshotShards)? {
            custody.shards.extend(self.get_shard(slot)?);
        }
        for slot in list_slots(&self.layout, TableKind::SnapshotCertificates)? {
            self.get_certificate(slot)?.into_iter().for_each(|it| custody.apply(SnapshotWrite::Certificate(it)));
        }
        Ok(custody)
    }

    /// Returns what [`Self::read_custody`] does, and schedules it for the next sync, because a process that was
    /// killed may have left it unsynced.
    pub fn recover_custody(&mut self) -> Result<SnapshotCustody> {
        let custody = self.read_custody()?;
        self.write_custody(&custody).map(|()| custody)
    }

    pub fn write_custody(&mut self, custody: &SnapshotCustody) -> Result<()> {
        let shards = custody.shards.iter().cloned().map(SnapshotWrite::Shard);
        let mut writes = shards.chain(custody.certificate.clone().map(SnapshotWrite::Certificate));
        writes.try_for_each(|write| self.apply(&write))
    }

    /// Returns whether the files have every item of `custody`.
    pub fn has_custody(&mut self, custody: &SnapshotCustody) -> Result<bool> {
        let stored = self.read_custody()?;
        Ok(stored.certificate == custody.certificate
            && custody.shards.iter().all(|shard| stored.shards.contains(shard)))
    }

    pub fn close_files(&mut self) {
        self.shards.close_file();
        self.certificates.close_file();
    }

    pub fn take_unsynced_paths(&mut self) -> impl Iterator<Item = PathBuf> + use<> {
        self.shards.take_unsynced_paths().into_iter().chain(self.certificates.take_unsynced_paths())
    }
}

/// Returns the increasing slots that have a file of `kind`.
fn list_slots(layout: &Layout, kind: TableKind) -> Result<Vec<Slot>> {
    Ok(match &layout.overlay {
        Some(overlay) => Vec::from_iter(overlay.list_written_slots(kind)),
        None => layout.list_files()?.iter().filter_map(|path| kind.parse_first_slot(path)).collect(),
    })
}

/// Deletes the shards and certificates of the snapshots whose slot satisfies `is_deleted`.
pub(crate) fn delete_coded_snapshots(layout: &Layout, is_deleted: impl Fn(Slot) -> bool) -> Result<()> {
    SNAPSHOT_TABLE_KINDS.into_iter().try_for_each(|kind| delete_snapshot_files(layout, kind, &is_deleted))
}

pub(crate) fn delete_snapshot_files(layout: &Layout, kind: TableKind, is_deleted: impl Fn(Slot) -> bool) -> Result<()> {
    for slot in list_slots(layout, kind)?.into_iter().filter(|&slot| is_deleted(slot)) {
        match &layout.overlay {
            Some(overlay) => overlay.remove_value(kind, slot),
            None => delete_file(&layout.directory.join(kind.format_file_name(slot)))?,
        }
    }
    Ok(())
}

/// Changes `custody` as `write` changes the result of [`CodedSnapshots::read_custody`].
pub(crate) fn apply_custody_write(custody: &mut SnapshotCustody, write: &SnapshotWrite) {
    let slot = match write {
        SnapshotWrite::Shard(shard) => shard.payload.slot,
        SnapshotWrite::Certificate(certificate) => certificate.snapshot.slot,
    };
    if slot >= custody.get_certified_slot() {
        custody.shards.retain(|shard| shard.payload.slot != slot || matches!(write, SnapshotWrite::Certificate(_)));
        custody.apply(write.clone());
        custody.shards.sort_by_key(|shard| shard.payload.slot);
    }
}
