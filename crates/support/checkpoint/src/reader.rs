//! Reads and verifies checkpoints.

use crate::format::{
    FilePrefix, Header, Identity, get_checkpoint_path, get_object_path, list_checkpoint_slots, read_frame, read_object,
    require,
};
use slotsim_state::SavedState;
use std::{
    fs::File,
    io::{self, Read},
    path::{Path, PathBuf},
};

pub struct CheckpointReader {
    run_directory: PathBuf,
    identity: Identity,
}

pub struct Checkpoint {
    /// The first slot that has not been simulated.
    pub slot: u64,
    pub state: SavedState,
    pub files: Vec<FilePrefix>,
}

impl CheckpointReader {
    pub fn new(run_directory: &Path, identity: Identity) -> CheckpointReader {
        CheckpointReader { run_directory: run_directory.to_owned(), identity }
    }

    /// Iterates over the intact checkpoints up to `max_slot`, the latest first.
    pub fn iter_checkpoints(&self, max_slot: u64) -> impl Iterator<Item = Checkpoint> {
        let slots = list_checkpoint_slots(&self.run_directory).into_iter().rev().filter(move |&slot| slot <= max_slot);
        slots.filter_map(|slot| self.read_checkpoint(slot).ok())
    }

    /// Returns whether each output file still starts with the bytes that it had at `checkpoint`.
    pub fn has_intact_files(&self, checkpoint: &Checkpoint) -> bool {
        let hash_prefix = |prefix: &FilePrefix| -> io::Result<_> {
            let file = File::open(self.run_directory.join(&prefix.name))?;
            Ok(blake3::Hasher::new().update_reader(file.take(prefix.length))?.finalize())
        };
        checkpoint.files.iter().all(|prefix| hash_prefix(prefix).is_ok_and(|hash| hash == prefix.hash))
    }

    fn read_checkpoint(&self, slot: u64) -> io::Result<Checkpoint> {
        let mut file = File::open(get_checkpoint_path(&self.run_directory, slot))?;
        let header = Header::read_frame(&mut file, &self.identity, slot)?;
        let bytes = read_frame(&mut file)?;
        require(blake3::hash(&bytes) == header.state_hash, "the state does not match its header")?;
        let mut state = SavedState::from_bytes(bytes).map_err(io::Error::other)?;
        for (index, hash) in header.objects {
            state.shared_values[index] =
                read_object(&mut File::open(get_object_path(&self.run_directory, hash))?, hash)?;
        }
        Ok(Checkpoint { slot, state, files: header.files })
    }
}
