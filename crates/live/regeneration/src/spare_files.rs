//! The files of a host's spare shards, which never change once they are written.

use crate::messages::DIRECTORY_NAME;
use borsh::{BorshDeserialize, BorshSerialize};
use parking_lot::Mutex;
use slotsim_checkpoint::ScrubSchedule;
use slotsim_state::Saveable;
use slotsim_types::{Bitmap, Fragment, NodeId, PayloadId, Slot};
use std::collections::{BTreeMap, HashSet};
use std::path::{Path, PathBuf};
use std::{fs, io};
use xxhash_rust::xxh3::xxh3_64;

/// Describes a file that holds a `Vec<Fragment>`.
#[derive(Clone, Saveable)]
pub struct SpareFile {
    hash: u64,
    pub length: u64,
    /// By slot, the validators whose shards it has.
    pub holders: BTreeMap<Slot, Vec<NodeId>>,
}

impl SpareFile {
    /// Returns its path in the run directory. A checkpoint's encoder remembers the hashes of a file by that path.
    pub fn get_name(&self) -> String {
        format!("{DIRECTORY_NAME}/spare-{:016x}.bin", self.hash)
    }
}

/// What a checkpoint has and lacks for a rebuild of the shards of one slot.
#[derive(Default, BorshSerialize, BorshDeserialize)]
pub struct SlotShards {
    /// The validators whose shards are spare shards.
    pub(crate) spare_holders: Bitmap,
    /// Whether a lost store had a shard that is not among them.
    pub(crate) needs_decoding: bool,
}

impl SlotShards {
    /// Adds those of another part of the checkpoint.
    pub fn merge_part(&mut self, other: &SlotShards) {
        self.spare_holders.union_with(&other.spare_holders);
        self.needs_decoding |= other.needs_decoding;
    }
}

/// Returns by slot the validators whose shards any of `files` has.
pub fn list_spare_holders(files: &[SpareFile]) -> BTreeMap<Slot, Bitmap> {
    let mut holders = BTreeMap::<Slot, Bitmap>::new();
    for (&slot, nodes) in files.iter().flat_map(|file| &file.holders) {
        nodes.iter().for_each(|&node| _ = holders.entry(slot).or_default().insert(node));
    }
    holders
}

pub struct SpareFiles {
    run_directory: PathBuf,
    /// By hash.
    files: Mutex<BTreeMap<u64, SpareFile>>,
    scrub_schedule: ScrubSchedule,
}

impl SpareFiles {
    pub fn new(run_directory: &Path) -> SpareFiles {
        SpareFiles {
            run_directory: run_directory.into(),
            files: Mutex::default(),
            scrub_schedule: ScrubSchedule::default(),
        }
    }

    fn get_path(&self, file: &SpareFile) -> PathBuf {
        self.run_directory.join(file.get_name())
    }

    /// Returns `None` if the file is absent or corrupt.
    fn read_file(&self, file: &SpareFile) -> io::Result<Option<Vec<u8>>> {
        let path = self.get_path(file);
        let read_file = || match fs::read(&path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
            result => Ok(Some(result?).filter(|bytes| xxh3_64(bytes) == file.hash)),
        };
        self.scrub_schedule.verify_file(&path, read_file, |result| matches!(result, Ok(Some(_))))
    }

    /// It reads the files that have changed since their last read, and one other.
    pub fn list_intact_files(&self) -> io::Result<Vec<SpareFile>> {
        let mut files = self.files.lock().clone();
        let due_files = self.scrub_schedule.select_files(files.values().map(|it| (it.clone(), self.get_path(it))), 0);
        for file in due_files {
            if self.read_file(&file)?.is_none() {
                files.remove(&file.hash);
            }
        }
        Ok(files.into_values().collect())
    }

    /// Makes the next [`SpareFiles::list_intact_files`] read every file.
    pub fn request_full_scrub(&self) {
        self.scrub_schedule.retain_files(|_| false);
    }

    pub fn read_shards(&self, payload: PayloadId) -> io::Result<Vec<Fragment>> {
        let files =
            Vec::from_iter(self.files.lock().values().filter(|it| it.holders.contains_key(&payload.slot)).cloned());
        let mut shards = Vec::<Fragment>::new();
        for file in files {
            shards.extend(self.read_file(&file)?.map_or(Ok(Vec::new()), |bytes| borsh::from_slice(&bytes))?);
        }
        shards.retain(|shard| shard.payload == payload);
        Ok(shards)
    }

    /// The file needs no sync, because a checkpoint stores its own copy.
    pub fn create_file(&self, shards: &[Fragment]) -> io::Result<SpareFile> {
        let (bytes, mut holders) = (borsh::to_vec(shards)?, BTreeMap::<Slot, Vec<NodeId>>::new());
        shards.iter().for_each(|shard| holders.entry(shard.payload.slot).or_default().push(NodeId(shard.index)));
        let file = SpareFile { hash: xxh3_64(&bytes), length: bytes.len() as u64, holders };
        let mut files = self.files.lock();
        fs::write(self.get_path(&file), bytes)?;
        files.insert(file.hash, file.clone());
        drop(files);
        self.read_file(&file)?.ok_or_else(|| io::Error::other(format!("{} is corrupt", file.get_name())))?;
        Ok(file)
    }

    /// Adds the `files` of a checkpoint, which `restore_files` writes below `directory`.
    pub fn import_files(
        &self,
        files: &[SpareFile],
        directory: &Path,
        restore_files: &dyn Fn(&Path) -> io::Result<()>,
    ) -> io::Result<()> {
        for file in files {
            if self.read_file(file)?.is_none() {
                let path = directory.join(file.get_name());
                if !path.exists() {
                    restore_files(directory)?;
                }
                fs::rename(path, self.get_path(file))?;
            }
            self.files.lock().insert(file.hash, file.clone());
        }
        Ok(())
    }

    /// Deletes every file but `kept_files`.
    pub fn retain_files(&self, kept_files: &[SpareFile]) {
        let mut files = self.files.lock();
        let mut other_files =
            std::mem::replace(&mut *files, kept_files.iter().map(|it| (it.hash, it.clone())).collect());
        other_files.retain(|hash, _| !files.contains_key(hash));
        // A file that remains only takes space until the process ends.
        other_files.values().for_each(|file| _ = fs::remove_file(self.get_path(file)));
        let kept_paths = HashSet::<_>::from_iter(kept_files.iter().map(|file| self.get_path(file)));
        self.scrub_schedule.retain_files(|path| kept_paths.contains(path));
    }
}
