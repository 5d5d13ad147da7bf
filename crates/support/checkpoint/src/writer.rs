//! Writes checkpoints, and deletes some to stay within a size limit.

use crate::format::{
    FilePrefix, Hash, Header, Identity, MIN_OBJECT_BYTES, encode_frame, encode_header, get_checkpoint_path,
    get_object_directory, get_object_path, list_checkpoint_slots, read_object,
};
use slotsim_files::{Durability, replace_file};
use slotsim_state::SavedState;
use std::{
    collections::HashSet,
    fs::{self, File},
    io,
    path::{Path, PathBuf},
};

const MAX_CHECKPOINT_COUNT: usize = 256;
/// The latest checkpoint and its fallback are kept whatever their size.
const RECENT_CHECKPOINT_COUNT: usize = 2;

pub struct CheckpointWriter {
    run_directory: PathBuf,
    identity: Identity,
    max_total_bytes: u64,
    /// The slot and the objects of each checkpoint, in the order of the slots.
    checkpoints: Vec<(u64, Vec<Hash>)>,
    /// The objects that this writer wrote. It replaces any other that it needs, which may not be durable.
    written_objects: HashSet<Hash>,
}

impl CheckpointWriter {
    /// Continues after the checkpoint of `start_slot`. The first write deletes later, damaged and foreign checkpoints.
    pub fn new(run_directory: &Path, identity: Identity, start_slot: u64, max_total_bytes: u64) -> CheckpointWriter {
        let read_objects = |slot| {
            let mut file = File::open(get_checkpoint_path(run_directory, slot)).ok()?;
            Some((slot, list_objects(&Header::read_frame(&mut file, &identity, slot).ok()?)))
        };
        let slots = list_checkpoint_slots(run_directory).into_iter().filter(|&slot| slot <= start_slot);
        CheckpointWriter {
            run_directory: run_directory.to_owned(),
            identity,
            max_total_bytes,
            checkpoints: slots.filter_map(read_objects).collect(),
            written_objects: HashSet::new(),
        }
    }

    /// Durably writes the `state` at the start of `slot`, and the prefixes of the append-only output `files`.
    pub fn write_checkpoint(&mut self, slot: u64, state: SavedState, files: Vec<FilePrefix>) -> io::Result<()> {
        let result = self.write_files(slot, state, files);
        // After a failure, which is mostly a full disk, the run's results need the space more.
        let max_total_bytes = if result.is_ok() { self.max_total_bytes } else { 0 };
        while (self.checkpoints.len() > MAX_CHECKPOINT_COUNT || self.sum_file_sizes() > max_total_bytes)
            && let Some(index) = self.find_least_useful_checkpoint()
        {
            self.checkpoints.remove(index);
        }
        result.and(self.remove_unused_files())
    }

    fn write_files(&mut self, slot: u64, mut state: SavedState, files: Vec<FilePrefix>) -> io::Result<()> {
        fs::create_dir_all(get_object_directory(&self.run_directory))?;
        files.iter().try_for_each(|prefix| File::open(self.run_directory.join(&prefix.name))?.sync_data())?;
        let mut objects = Vec::new();
        for (index, value) in state.shared_values.iter_mut().enumerate() {
            if value.len() >= MIN_OBJECT_BYTES {
                objects.push((index, self.write_object(&std::mem::take(value))?));
            }
        }
        let bytes = state.to_bytes();
        let header = Header { slot, files, objects, state_hash: blake3::hash(&bytes).into() };
        let frames = [encode_header(&header, &self.identity)?, encode_frame(&bytes)?].concat();
        replace_file(&get_checkpoint_path(&self.run_directory, slot), &frames, Durability::Synced)?;
        self.checkpoints.push((slot, list_objects(&header)));
        Ok(())
    }

    fn write_object(&mut self, bytes: &[u8]) -> io::Result<Hash> {
        let hash = blake3::hash(bytes).into();
        let path = get_object_path(&self.run_directory, hash);
        if !(self.written_objects.contains(&hash) && verify_object(&path, hash)) {
            replace_file(&path, &encode_frame(bytes)?, Durability::Synced)?;
            self.written_objects.insert(hash);
        }
        Ok(hash)
    }

    /// Returns the index of the checkpoint whose removal leaves the shortest gap.
    fn find_least_useful_checkpoint(&self) -> Option<usize> {
        let get_slot = |index: usize| self.checkpoints[index].0;
        (0..self.checkpoints.len().saturating_sub(RECENT_CHECKPOINT_COUNT))
            .min_by_key(|&index| get_slot(index + 1) - index.checked_sub(1).map_or(0, get_slot))
    }

    fn list_used_paths(&self) -> HashSet<PathBuf> {
        let objects: HashSet<Hash> = self.checkpoints.iter().flat_map(|(_, objects)| objects).copied().collect();
        let object_paths = objects.into_iter().map(|hash| get_object_path(&self.run_directory, hash));
        self.checkpoints
            .iter()
            .map(|&(slot, _)| get_checkpoint_path(&self.run_directory, slot))
            .chain(object_paths)
            .collect()
    }

    fn sum_file_sizes(&self) -> u64 {
        self.list_used_paths().iter().flat_map(fs::metadata).map(|metadata| metadata.len()).sum()
    }

    fn remove_unused_files(&mut self) -> io::Result<()> {
        let (used_paths, object_directory) = (self.list_used_paths(), get_object_directory(&self.run_directory));
        self.written_objects.retain(|&hash| used_paths.contains(&get_object_path(&self.run_directory, hash)));
        for directory in object_directory.ancestors().take(2) {
            for entry in fs::read_dir(directory)? {
                let path = entry?.path();
                if !used_paths.contains(&path) && path.is_file() {
                    fs::remove_file(path)?;
                }
            }
        }
        Ok(())
    }
}

fn list_objects(header: &Header) -> Vec<Hash> {
    header.objects.iter().map(|&(_, hash)| hash).collect()
}

fn verify_object(path: &Path, hash: Hash) -> bool {
    File::open(path).and_then(|mut file| read_object(&mut file, hash)).is_ok()
}
