//! The archive as a replay sees it: what the files held at its checkpoint, and what it has written since.

use crate::table_kind::TableKind;
use parking_lot::Mutex;
use slotsim_files::retry_while_full;
use slotsim_types::Slot;
use std::{
    collections::{BTreeMap, BTreeSet},
    fs::File,
    io,
    ops::Range,
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
};

/// The entries that the files held at the checkpoint, and that the replay has not removed.
pub(crate) struct BaseExtent {
    pub tip_slot: Slot,
    pub custody_start: Slot,
    pub missing_slots: BTreeSet<Slot>,
}

impl BaseExtent {
    fn contains(&self, kind: TableKind, slot: Slot) -> bool {
        match kind {
            TableKind::Chain => slot <= self.tip_slot,
            TableKind::Shards => {
                (self.custody_start..self.tip_slot).contains(&slot) && !self.missing_slots.contains(&slot)
            }
            TableKind::SnapshotShards | TableKind::SnapshotCertificates => false,
        }
    }
}

struct Index {
    base: BaseExtent,
    value_offsets: BTreeMap<(TableKind, Slot), Range<u64>>,
    file_length: u64,
}

pub(crate) struct Overlay {
    /// Has the base if a disk fault has damaged the store since the checkpoint.
    pub undo_directory: Option<PathBuf>,
    /// Holds the written values. It has no name, so nothing remains of an interrupted replay.
    file: File,
    index: Mutex<Index>,
}

impl Overlay {
    pub fn create(directory: &Path, base: BaseExtent, undo_directory: Option<PathBuf>) -> io::Result<Overlay> {
        let index = Mutex::new(Index { base, value_offsets: BTreeMap::new(), file_length: 0 });
        Ok(Overlay { undo_directory, file: retry_while_full(|| tempfile::tempfile_in(directory))?, index })
    }

    /// Returns `None` if the value is in the base, and no bytes if it is absent.
    pub fn read_value(&self, kind: TableKind, slot: Slot) -> io::Result<Option<Vec<u8>>> {
        let index = self.index.lock();
        let Some(offsets) = index.value_offsets.get(&(kind, slot)) else {
            return Ok((!index.base.contains(kind, slot)).then(Vec::new));
        };
        let mut bytes = vec![0; (offsets.end - offsets.start) as usize];
        self.file.read_exact_at(&mut bytes, offsets.start).map(|()| Some(bytes))
    }

    pub fn write_value(&self, kind: TableKind, slot: Slot, bytes: &[u8]) -> io::Result<()> {
        let mut index = self.index.lock();
        let offsets = index.file_length..index.file_length + bytes.len() as u64;
        retry_while_full(|| self.file.write_all_at(bytes, offsets.start))?;
        index.file_length = offsets.end;
        index.value_offsets.insert((kind, slot), offsets);
        Ok(())
    }

    /// The chain only ever loses a suffix, so removing one of its entries cuts the base there.
    pub fn remove_value(&self, kind: TableKind, slot: Slot) {
        let Index { base, value_offsets, .. } = &mut *self.index.lock();
        value_offsets.remove(&(kind, slot));
        match kind {
            _ if !base.contains(kind, slot) => {}
            TableKind::Chain => base.tip_slot = slot - 1,
            _ => _ = base.missing_slots.insert(slot),
        }
    }

    /// Returns the slots of the values that the replay has written and not removed.
    pub fn list_written_slots(&self, kind: TableKind) -> BTreeSet<Slot> {
        self.index.lock().value_offsets.keys().filter(|key| key.0 == kind).map(|key| key.1).collect()
    }

    /// Returns the slot from which on the base has no value of `kind`.
    pub fn get_base_end(&self, kind: TableKind) -> Slot {
        let tip_slot = self.index.lock().base.tip_slot;
        match kind {
            TableKind::Chain => tip_slot + 1,
            TableKind::Shards => tip_slot,
            TableKind::SnapshotShards | TableKind::SnapshotCertificates => Slot::GENESIS,
        }
    }
}
