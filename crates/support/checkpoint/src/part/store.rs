//! The parts in one directory. Only its owner can read it, because a node's state may hold unpublished signatures.

use super::copy::{PartSource, PartTarget, copy_part};
use super::encoder::EncodedPart;
use super::header::{PartHeader, PartId};
use crate::format::{
    CHECKPOINT_DIRECTORY, Hash, Identity, create_decoding_error, discard_damage, get_object_directory, get_object_path,
    read_frame, read_header, read_object, require,
};
use crate::scrub::ScrubSchedule;
use bytes::Bytes;
use parking_lot::{Mutex, RwLock};
use rayon::prelude::*;
use slotsim_files::{Durability, replace_file, sync_parent_directory, sync_path};
use slotsim_state::SavedState;
use std::{
    collections::HashSet,
    fs::{self, DirBuilder, File},
    io::{self, Write},
    os::unix::fs::DirBuilderExt,
    path::{Path, PathBuf},
};

const COMMITTED_EXTENSION: &str = "part";
/// The header of a part whose objects are being written.
const PENDING_EXTENSION: &str = "pending";
/// The files of a part grow with the run, so a new part reads only this much of their unchanged objects again.
const SCRUB_BYTES: u64 = 8 << 20;

/// One process at a time may change a directory, from any number of threads.
pub struct PartStore {
    parent_directory: PathBuf,
    identity: Identity,
    /// The objects that this process has written or verified, and that no later read has found damaged.
    intact_objects: Mutex<HashSet<Hash>>,
    scrub_schedule: ScrubSchedule,
    /// A deletion holds it exclusively.
    deletion_lock: RwLock<()>,
}

/// A part of a [`PartStore`], as the source of a copy.
pub struct StoredPart<'a> {
    store: &'a PartStore,
    id: PartId,
}

/// An absent `directory` has none.
fn list_files(directory: &Path) -> io::Result<Vec<PathBuf>> {
    let mut paths = Vec::new();
    for entry in discard_damage(fs::read_dir(directory))?.into_iter().flatten() {
        let entry = entry?;
        paths.extend((!entry.file_type()?.is_dir()).then(|| entry.path()));
    }
    Ok(paths)
}

impl PartStore {
    /// The parts are in `checkpoints` below `parent_directory`, which the first write creates.
    pub fn new(parent_directory: &Path, identity: Identity) -> PartStore {
        let (intact_objects, scrub_schedule, deletion_lock) = Default::default();
        PartStore {
            parent_directory: parent_directory.to_owned(),
            identity,
            intact_objects,
            scrub_schedule,
            deletion_lock,
        }
    }

    /// Returns once `part` is durable.
    pub fn write_part(&self, part: &EncodedPart) -> io::Result<()> {
        copy_part(part, self)
    }

    pub fn get_part(&self, id: PartId) -> StoredPart<'_> {
        StoredPart { store: self, id }
    }

    /// Returns the parts of this build and run that have an intact header, in ascending order.
    pub fn list_parts(&self) -> Vec<PartId> {
        let read_id = |path: PathBuf| {
            let id = self.read_header_file(&path).ok()?.id;
            (path == self.get_header_path(id, COMMITTED_EXTENSION)).then_some(id)
        };
        let mut ids = Vec::from_iter(list_files(&self.get_directory()).into_iter().flatten().filter_map(read_id));
        ids.sort_unstable();
        ids
    }

    /// Returns [`EncodedPart::compute_digest`]. It reads no object.
    pub fn read_digest(&self, id: PartId) -> io::Result<Hash> {
        Ok(blake3::hash(&self.get_part(id).read_header()?).into())
    }

    /// Returns whether every object of the part is intact. Fails if a file cannot be read.
    pub fn verify_part(&self, id: PartId) -> io::Result<bool> {
        let read_objects = |header: PartHeader| {
            header.list_objects().into_par_iter().try_for_each(|hash| self.read_object(hash).map(drop))
        };
        Ok(discard_damage(self.read_part_header(id).and_then(read_objects))?.is_some())
    }

    pub fn read_state(&self, id: PartId) -> io::Result<SavedState> {
        let header = self.read_part_header(id)?;
        let mut state = SavedState::from_bytes(self.read_value(&header.state)?).map_err(create_decoding_error)?;
        let values = header.large_values.par_iter().map(|(index, hashes)| Ok((*index, self.read_value(hashes)?)));
        for (index, value) in values.collect::<io::Result<Vec<_>>>()? {
            state.shared_values[index] = value;
        }
        Ok(state)
    }

    /// Durably replaces the append-only files in `run_directory` with their contents at the checkpoint.
    pub fn restore_files(&self, id: PartId, run_directory: &Path) -> io::Result<()> {
        for (name, hashes) in self.read_part_header(id)?.files {
            let path = run_directory.join(name);
            let temporary_path = path.with_added_extension("tmp");
            let mut file = File::create(&temporary_path)?;
            hashes.into_iter().try_for_each(|hash| file.write_all(&self.read_object(hash)?))?;
            file.sync_data()?;
            fs::rename(temporary_path, path)?;
        }
        sync_path(run_directory)
    }

    /// Deletes the other parts, those of other builds and runs, and every object that no remaining part names.
    pub fn retain_parts(&self, is_kept: impl Fn(PartId) -> bool) -> io::Result<()> {
        let (_guard, mut used_objects) = (self.deletion_lock.write(), HashSet::new());
        for path in list_files(&self.get_directory())? {
            // A failed read, unlike an invalid header, does not show that the part is useless.
            match read_header::<PartHeader>(&mut &fs::read(&path)?[..], &self.identity) {
                Ok(header) if is_kept(header.id) => used_objects.extend(header.list_objects()),
                _ => fs::remove_file(path)?,
            }
        }
        self.intact_objects.lock().retain(|hash| used_objects.contains(hash));
        let used_paths: HashSet<_> = used_objects.into_iter().map(|hash| self.get_object_path(hash)).collect();
        self.scrub_schedule.retain_files(|path| used_paths.contains(path));
        let paths = list_files(&get_object_directory(&self.parent_directory))?;
        paths.into_iter().filter(|path| !used_paths.contains(path)).try_for_each(fs::remove_file)
    }

    fn get_directory(&self) -> PathBuf {
        self.parent_directory.join(CHECKPOINT_DIRECTORY)
    }

    fn get_header_path(&self, id: PartId, extension: &str) -> PathBuf {
        self.get_directory().join(format!("{id}.{extension}"))
    }

    fn get_object_path(&self, hash: Hash) -> PathBuf {
        get_object_path(&self.parent_directory, hash)
    }

    fn read_header_file(&self, path: &Path) -> io::Result<PartHeader> {
        read_header(&mut File::open(path)?, &self.identity)
    }

    fn read_part_header(&self, id: PartId) -> io::Result<PartHeader> {
        let header = self.read_header_file(&self.get_header_path(id, COMMITTED_EXTENSION))?;
        require(header.id == id, "the file name differs from the part's id").map(|()| header)
    }

    fn read_object(&self, hash: Hash) -> io::Result<Bytes> {
        let path = self.get_object_path(hash);
        let result =
            self.scrub_schedule.verify_file(&path, || read_object(&mut File::open(&path)?, hash), Result::is_ok);
        let mut intact_objects = self.intact_objects.lock();
        _ = if result.is_ok() { intact_objects.insert(hash) } else { intact_objects.remove(&hash) };
        result
    }

    fn read_value(&self, hashes: &[Hash]) -> io::Result<Bytes> {
        Ok(hashes.par_iter().map(|&hash| self.read_object(hash)).collect::<io::Result<Vec<_>>>()?.concat().into())
    }

    /// It reads only the objects that [`PartTarget::begin_part`] has not verified and that were not written since.
    fn list_missing_objects(&self, header: &PartHeader) -> Vec<Hash> {
        let is_missing = |&hash: &Hash| {
            let is_known = self.intact_objects.lock().contains(&hash);
            if is_known { !self.get_object_path(hash).exists() } else { self.read_object(hash).is_err() }
        };
        header.list_objects().into_iter().filter(is_missing).collect()
    }

    fn write_object(&self, frame: &[u8]) -> io::Result<()> {
        let hash = blake3::hash(&read_frame(&mut &frame[..])?).into();
        let _guard = self.deletion_lock.read();
        // Two parts that arrive at once may have the same object, so each write needs its own temporary file.
        let mut file = tempfile::NamedTempFile::new_in(get_object_directory(&self.parent_directory))?;
        file.write_all(frame)?;
        file.as_file().sync_data()?;
        file.persist(self.get_object_path(hash))?;
        self.intact_objects.lock().insert(hash);
        Ok(())
    }
}

impl PartTarget for PartStore {
    fn begin_part(&self, frame: &[u8]) -> io::Result<Vec<Hash>> {
        let (header, guard) = (read_header::<PartHeader>(&mut &frame[..], &self.identity)?, self.deletion_lock.read());
        DirBuilder::new().recursive(true).mode(0o700).create(get_object_directory(&self.parent_directory))?;
        replace_file(&self.get_header_path(header.id, PENDING_EXTENSION), frame, Durability::Unsynced)?;
        // The header keeps the objects from now on. The threads of the pool may themselves be waiting for this lock.
        drop(guard);
        // An object may have been damaged since its last use, and no later part would then be loadable.
        let mut hashes = header.list_state_objects();
        let file_objects = header.list_file_objects().into_iter().map(|hash| (hash, self.get_object_path(hash)));
        hashes.extend(self.scrub_schedule.select_files(file_objects, SCRUB_BYTES));
        Ok(hashes.into_par_iter().filter(|&hash| self.read_object(hash).is_err()).collect())
    }

    fn write_objects(&self, objects: Vec<Vec<u8>>) -> io::Result<()> {
        objects.par_iter().try_for_each(|frame| self.write_object(frame))
    }

    fn commit_part(&self, frame: &[u8]) -> io::Result<PartId> {
        let (header, _guard) = (read_header::<PartHeader>(&mut &frame[..], &self.identity)?, self.deletion_lock.read());
        require(self.list_missing_objects(&header).is_empty(), "an object of the part is absent")?;
        let [pending_path, path] =
            [PENDING_EXTENSION, COMMITTED_EXTENSION].map(|it| self.get_header_path(header.id, it));
        sync_path(&get_object_directory(&self.parent_directory))?;
        sync_path(&pending_path)?;
        fs::rename(pending_path, &path)?;
        sync_parent_directory(&path)?;
        sync_path(&self.parent_directory).map(|()| header.id)
    }
}

impl PartSource for StoredPart<'_> {
    fn read_header(&self) -> io::Result<Vec<u8>> {
        fs::read(self.store.get_header_path(self.id, COMMITTED_EXTENSION))
    }

    fn read_objects(&self, hashes: &[Hash]) -> io::Result<Vec<Vec<u8>>> {
        hashes.iter().map(|&hash| fs::read(self.store.get_object_path(hash))).collect()
    }
}
