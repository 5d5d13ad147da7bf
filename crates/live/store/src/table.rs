//! A map from slots to checksummed values, in files that each cover a fixed range of slots.
//!
//! A file holds its length at its last sync, an index with the offset and length of each slot's value, and the values
//! in the order of their insertion. The checksum of a value covers its slot, so a corrupt index entry finds nothing.
//! An entry of a chain file may instead refer to the file's *base*, which several stores share.

use crate::{
    bad_sector::{PagedFile, is_media_error, read_range, write_range},
    error::{IoContext, Result, allow_missing},
    layout::{Layout, append_checksum, decode_checked, encode_checked, open_writable, strip_checksum},
    overlay::Overlay,
    table_kind::{HEADER_BYTES, INDEX_ENTRY_BYTES, TableKind, get_base_path},
    undo::get_index_path,
};
use borsh::{BorshDeserialize, BorshSerialize};
use slotsim_types::{Slot, derive_random};
use std::{
    collections::BTreeSet,
    fs::File,
    io,
    os::unix::fs::{FileExt, MetadataExt},
    path::{Path, PathBuf},
    sync::Arc,
};

/// The offset and the length that stand for the value in the base.
pub(crate) const BASE_INDEX_ENTRY: (u64, u32) = (u64::MAX, u32::MAX);

struct OpenFile {
    first_slot: Slot,
    path: PathBuf,
    file: File,
    /// The copy of the index, for a file in an undo directory.
    index_file: Option<File>,
    /// It is opened on demand.
    base_file: Option<File>,
    is_writable: bool,
}

/// Reads and writes one table. It has at most one of its files open.
pub(crate) struct Table {
    layout: Arc<Layout>,
    kind: TableKind,
    slots_per_file: u64,
    current: Option<OpenFile>,
    unsynced_paths: BTreeSet<PathBuf>,
}

impl Table {
    pub fn new(layout: &Arc<Layout>, kind: TableKind) -> Table {
        let slots_per_file = kind.get_slots_per_file(&layout.config);
        Table { layout: layout.clone(), kind, slots_per_file, current: None, unsynced_paths: BTreeSet::new() }
    }

    /// Returns the value of `slot`; `None` if it is absent or corrupt.
    pub fn get<T: BorshDeserialize>(&mut self, slot: Slot) -> Result<Option<T>> {
        Ok(decode_checked(self.get_seed(slot), &self.read_bytes(slot)?))
    }

    /// Returns whether the index names a value of `slot` that fails its checksum.
    pub fn is_corrupt(&mut self, slot: Slot) -> Result<bool> {
        let bytes = self.read_bytes(slot)?;
        Ok(!bytes.is_empty() && strip_checksum(self.get_seed(slot), &bytes).is_none())
    }

    /// Returns the unverified encoding of the value of `slot`; no bytes if it is absent.
    fn read_bytes(&mut self, slot: Slot) -> Result<Vec<u8>> {
        if let Some(overlay) = &self.layout.overlay
            && let Some(bytes) =
                overlay.read_value(self.kind, slot).add_context("read the overlay of", &self.layout.directory)?
        {
            return Ok(bytes);
        }
        let index_offset = self.get_index_offset(slot);
        let Some(open) = self.open_file(slot, false)? else { return Ok(Vec::new()) };
        let result = read_value(&open.file, open.index_file.as_ref().unwrap_or(&open.file), index_offset);
        if let Some(bytes) = result.add_context("read", &open.path)? {
            return Ok(bytes);
        }
        Ok(self.read_base_contents(slot)?.map_or(Vec::new(), |contents| append_checksum(self.get_seed(slot), contents)))
    }

    /// Returns the verified encoding of the value of `slot`, without its checksum.
    pub fn read_contents(&mut self, slot: Slot) -> Result<Option<Vec<u8>>> {
        Ok(strip_checksum(self.get_seed(slot), &self.read_bytes(slot)?).map(Vec::from))
    }

    /// Like [`Table::read_contents`] for the base, whether or not the file refers to it.
    pub fn read_base_contents(&mut self, slot: Slot) -> Result<Option<Vec<u8>>> {
        let (index_offset, seed) = (self.get_index_offset(slot), self.get_base_seed(slot));
        let Some(OpenFile { path, base_file, .. }) = self.open_file(slot, false)? else { return Ok(None) };
        if base_file.is_none() {
            *base_file = allow_missing(File::open(get_base_path(path))).add_context("open the base of", path)?;
        }
        let result = base_file.as_ref().map_or(Ok(None), |file| read_value(file, file, index_offset));
        let bytes = result.add_context("read the base of", path)?.unwrap_or_default();
        Ok(strip_checksum(seed, &bytes).map(Vec::from))
    }

    /// Sets the value of `slot` unless it has one for which `is_sufficient` holds, so that replaying a log does not
    /// grow the file.
    pub fn insert<T: BorshSerialize + BorshDeserialize>(
        &mut self,
        slot: Slot,
        value: &T,
        is_sufficient: impl FnOnce(T) -> bool,
    ) -> Result<()> {
        if self.get(slot)?.is_some_and(is_sufficient) {
            return self.rewrite_value(slot);
        }
        self.replace(slot, value)
    }

    /// Writes the value of `slot` and its index entry again in place. A sync alone would skip the pages whose writeback
    /// failed, and the file's synced length can include them if another sync has taken the error.
    pub fn rewrite_value(&mut self, slot: Slot) -> Result<()> {
        if self.layout.overlay.is_some() {
            return Ok(());
        }
        self.schedule_sync(slot);
        let index_offset = self.get_index_offset(slot);
        let OpenFile { file, path, .. } = self.open_file(slot, true)?.expect("a writable file is created");
        let rewrite_bytes = |offset, length| {
            let mut bytes = vec![0; length];
            file.read_exact_at(&mut bytes, offset).and_then(|()| write_range(file, &bytes, offset)).map(|()| bytes)
        };
        rewrite_bytes(index_offset, INDEX_ENTRY_BYTES as usize)
            .and_then(|index_entry| borsh::from_slice::<(u64, u32)>(&index_entry))
            .and_then(|entry| match entry {
                BASE_INDEX_ENTRY => Ok(()),
                (offset, length) => rewrite_bytes(offset, length as usize).map(drop),
            })
            .add_context("rewrite", path)
    }

    fn schedule_sync(&mut self, slot: Slot) {
        self.unsynced_paths.insert(self.get_path(slot));
    }

    /// Sets the value of `slot`. The bytes of an earlier value stay in the file.
    pub fn replace(&mut self, slot: Slot, value: &impl BorshSerialize) -> Result<()> {
        self.write_bytes(slot, &encode_checked(self.get_seed(slot), value))
    }

    fn write_bytes(&mut self, slot: Slot, bytes: &[u8]) -> Result<()> {
        if let Some(overlay) = &self.layout.overlay {
            return overlay
                .write_value(self.kind, slot, bytes)
                .add_context("write the overlay of", &self.layout.directory);
        }
        self.schedule_sync(slot);
        let (index_offset, data_start) = (self.get_index_offset(slot), self.kind.get_data_start(&self.layout.config));
        let OpenFile { file, path, .. } = self.open_file(slot, true)?.expect("a writable file is created");
        let append_value = || {
            let metadata = file.metadata()?;
            let offset = metadata.len().max(data_start);
            let index_entry = [&offset.to_le_bytes()[..], &(bytes.len() as u32).to_le_bytes()].concat();
            write_range(file, bytes, offset)?;
            write_range(file, &index_entry, index_offset).map(|()| metadata.nlink())
        };
        // A rebuild appends to the same file from another process.
        let result = file.lock().and_then(|()| append_value());
        if file.unlock().and(result).add_context("write", path)? == 0 {
            // The file was deleted or replaced since it was opened.
            self.close_file();
            return self.write_bytes(slot, bytes);
        }
        Ok(())
    }

    /// Returns for each of the increasing `slots` whether its index entry names the base or bytes within the file.
    pub fn read_index(&mut self, slots: &[Slot]) -> Result<Vec<bool>> {
        let (mut flags, slots_per_file) = (Vec::with_capacity(slots.len()), self.slots_per_file);
        for slots in slots.chunk_by(|slot, next| slot.0 / slots_per_file == next.0 / slots_per_file) {
            let (mut index, mut file_length) = (vec![[0; INDEX_ENTRY_BYTES as usize]; slots_per_file as usize], 0);
            if let Some(OpenFile { file, path, index_file, .. }) = self.open_file(slots[0], false)? {
                file_length = file.get_length().add_context("stat", path)?;
                if file_length >= HEADER_BYTES + slots_per_file * INDEX_ENTRY_BYTES {
                    let index_file = index_file.as_ref().unwrap_or(file);
                    read_range(index_file, index.as_flattened_mut(), HEADER_BYTES).add_context("read", path)?;
                }
            }
            flags.extend(slots.iter().map(|slot| {
                let entry = borsh::from_slice::<(u64, u32)>(&index[(slot.0 % slots_per_file) as usize]);
                entry.is_ok_and(|entry @ (offset, length)| {
                    entry == BASE_INDEX_ENTRY || (length > 0 && offset.saturating_add(length.into()) <= file_length)
                })
            }));
        }
        Ok(flags)
    }

    /// Removes the value of `slot` from the index.
    pub fn remove(&mut self, slot: Slot) -> Result<()> {
        if let Some(overlay) = &self.layout.overlay {
            overlay.remove_value(self.kind, slot);
            return Ok(());
        }
        self.schedule_sync(slot);
        let index_offset = self.get_index_offset(slot);
        let OpenFile { file, path, .. } = self.open_file(slot, true)?.expect("a writable file is created");
        write_range(file, &[0; INDEX_ENTRY_BYTES as usize], index_offset).add_context("write", path)
    }

    /// Writes the values of `overlay` that the files lack.
    pub fn copy_overlay_values(&mut self, overlay: &Overlay) -> Result<()> {
        for slot in overlay.list_written_slots(self.kind) {
            let bytes =
                overlay.read_value(self.kind, slot).add_context("read the overlay of", &self.layout.directory)?;
            let bytes = bytes.expect("the overlay has each written value");
            if self.read_bytes(slot)? != bytes {
                self.write_bytes(slot, &bytes)?;
            }
        }
        Ok(())
    }

    /// Removes the values beyond the base of `overlay` that it does not have, and those of `missing_slots`.
    pub fn remove_obsolete_values(
        &mut self,
        overlay: &Overlay,
        missing_slots: impl Iterator<Item = Slot>,
    ) -> Result<()> {
        let mut slots = self.list_file_slots(overlay.get_base_end(self.kind))?;
        slots.extend(missing_slots);
        self.remove_values(&slots - &overlay.list_written_slots(self.kind))
    }

    /// Returns the slots from `min_slot` on that an existing file covers.
    pub fn list_file_slots(&self, min_slot: Slot) -> Result<BTreeSet<Slot>> {
        let mut slots = BTreeSet::new();
        for first_slot in self.layout.list_files()?.iter().filter_map(|path| self.kind.parse_first_slot(path)) {
            slots.extend((first_slot.max(min_slot).0..first_slot.0 + self.slots_per_file).map(Slot));
        }
        Ok(slots)
    }

    pub fn remove_values(&mut self, slots: BTreeSet<Slot>) -> Result<()> {
        let slots = Vec::from_iter(slots);
        let mut flagged_slots = self.read_index(&slots)?.into_iter().zip(slots);
        flagged_slots.try_for_each(|(is_present, slot)| if is_present { self.remove(slot) } else { Ok(()) })
    }

    /// Returns the files with changes since the previous call, and closes the open file, which may expire next.
    pub fn take_unsynced_paths(&mut self) -> BTreeSet<PathBuf> {
        self.close_file();
        std::mem::take(&mut self.unsynced_paths)
    }

    /// Makes the next access open the file by its path again.
    pub fn close_file(&mut self) {
        self.current = None;
    }

    fn get_first_slot(&self, slot: Slot) -> Slot {
        slot - slot.0 % self.slots_per_file
    }

    fn get_path(&self, slot: Slot) -> PathBuf {
        let undo_directory = self.layout.get_undo_directory();
        undo_directory.unwrap_or(&self.layout.directory).join(self.kind.format_file_name(self.get_first_slot(slot)))
    }

    fn get_index_offset(&self, slot: Slot) -> u64 {
        HEADER_BYTES + slot.0 % self.slots_per_file * INDEX_ENTRY_BYTES
    }

    pub fn get_base_seed(&self, slot: Slot) -> u64 {
        derive_random(self.layout.config.chain_id.get_prefix(), "base", &[slot.0])
    }

    pub fn get_seed(&self, slot: Slot) -> u64 {
        derive_random(self.layout.seed, self.kind.get_name(), &[slot.0])
    }

    fn open_file(&mut self, slot: Slot, is_writable: bool) -> Result<Option<&mut OpenFile>> {
        let first_slot = self.get_first_slot(slot);
        let is_usable = |open: &OpenFile| open.first_slot == first_slot && (open.is_writable || !is_writable);
        if !self.current.as_ref().is_some_and(is_usable) {
            let path = self.get_path(slot);
            let file = match is_writable {
                true => Some(open_writable(&path)?),
                false => allow_missing(File::open(&path)).add_context("open", &path)?,
            };
            let index_file = match self.layout.get_undo_directory() {
                Some(_) => allow_missing(File::open(get_index_path(&path))).add_context("open the index of", &path)?,
                None => None,
            };
            self.current =
                file.map(|file| OpenFile { first_slot, path, file, index_file, base_file: None, is_writable });
        }
        Ok(self.current.as_mut())
    }
}

/// Returns the bytes that the index entry at `index_offset` names: no bytes if they lie outside the file, and `None` if they
/// are in the base.
fn read_value(file: &File, index_file: &File, index_offset: u64) -> io::Result<Option<Vec<u8>>> {
    let mut index_entry = [0; INDEX_ENTRY_BYTES as usize];
    let result = read_range(index_file, &mut index_entry, index_offset).and_then(|()| {
        let entry = Some(borsh::from_slice(&index_entry)?).filter(|&entry| entry != BASE_INDEX_ENTRY);
        entry.map(|entry| read_entry_bytes(file, entry)).transpose()
    });
    match result {
        Err(error) if error.kind() == io::ErrorKind::UnexpectedEof => Ok(Some(Vec::new())),
        result => result,
    }
}

fn read_entry_bytes(file: &File, (offset, length): (u64, u32)) -> io::Result<Vec<u8>> {
    /// Bounds the allocation that a corrupt index entry causes. It exceeds the largest shard.
    const MAX_VALUE_BYTES: u32 = 1 << 28;
    const MAX_SHORT_VALUE_BYTES: u32 = 1 << 16;
    // Reading a short value beyond the end fails at less cost than asking for the file's length.
    let max_end = if length <= MAX_SHORT_VALUE_BYTES { i64::MAX as u64 } else { file.metadata()?.len() };
    if length == 0 || length > MAX_VALUE_BYTES || offset.saturating_add(length.into()) > max_end {
        return Ok(Vec::new());
    }
    let mut bytes = vec![0; length as usize];
    read_range(file, &mut bytes, offset)?;
    Ok(bytes)
}

/// Syncs a table file unless it has been deleted, and notes the synced length for [`drop_unsynced_values`].
pub(crate) fn sync_table_file(path: &Path) -> Result<()> {
    // Two threads that sync one file must not note their lengths in the opposite order.
    static SYNC_LOCK: parking_lot::Mutex<()> = parking_lot::Mutex::new(());
    let _guard = SYNC_LOCK.lock();
    let sync = || {
        let file = File::options().read(true).write(true).open(path)?;
        let length = file.metadata()?.len();
        slotsim_files::sync_data(&file)?;
        write_range(&file, &length.to_le_bytes(), 0)
    };
    allow_missing(sync()).add_context("sync", path).map(drop)
}

/// Writes the index of a table file and the values beyond its synced length again, and syncs them.
pub(crate) fn rewrite_unsynced_values(path: &Path, slots_per_file: u64) -> Result<()> {
    let read_lengths = |file: File| {
        let (length, mut header) = (file.metadata()?.len(), [0; HEADER_BYTES as usize]);
        read_range(&file, &mut header[..length.min(HEADER_BYTES) as usize], 0)?;
        Ok((length, u64::from_le_bytes(header)))
    };
    let (length, synced_length) = File::open(path).and_then(read_lengths).add_context("read", path)?;
    if synced_length == length {
        return Ok(());
    }
    let values_start = if synced_length < length { synced_length } else { 0 };
    for offsets in [0..HEADER_BYTES + slots_per_file * INDEX_ENTRY_BYTES, values_start..length] {
        slotsim_files::rewrite_pages(path, offsets).add_context("rewrite", path)?;
    }
    sync_table_file(path)
}

/// Truncates a table file to its length at its last sync.
pub(crate) fn drop_unsynced_values(path: &Path) -> Result<()> {
    let truncate = |file: File| file.set_len(read_retained_length(&file)?);
    File::options().read(true).write(true).open(path).and_then(truncate).add_context("truncate", path)
}

/// Returns the synced length of a table file, or its whole length if a bad sector hides that.
pub(crate) fn read_retained_length(file: &impl PagedFile) -> io::Result<u64> {
    let (length, mut header) = (file.get_length()?, [0; HEADER_BYTES as usize]);
    let result = if length >= HEADER_BYTES { file.read_bytes(&mut header, 0) } else { Ok(()) };
    if is_media_error(&result) { Ok(length) } else { result.map(|()| u64::from_le_bytes(header).min(length)) }
}
