//! Splits a state and append-only files into the objects of a part.

use super::copy::{MAX_OBJECT_BYTES, PartSource};
use super::header::{PartHeader, PartId};
use crate::format::{Hash, Identity, MIN_OBJECT_BYTES, encode_frame, encode_header};
use bytes::Bytes;
use rayon::prelude::*;
use slotsim_state::SavedState;
use std::{
    collections::HashMap,
    fs::File,
    io,
    ops::Range,
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
    sync::Arc,
};

enum Object {
    Memory(Bytes),
    File(Arc<Path>, Range<u64>),
}

impl Object {
    fn read_bytes(&self) -> io::Result<Bytes> {
        match self {
            Object::Memory(bytes) => Ok(bytes.clone()),
            Object::File(path, offsets) => {
                let mut bytes = vec![0; (offsets.end - offsets.start) as usize];
                File::open(path)?.read_exact_at(&mut bytes, offsets.start).map(|()| bytes.into())
            }
        }
    }
}

/// A part that is not stored yet. It reads the append-only files on demand.
pub struct EncodedPart {
    pub id: PartId,
    header: Vec<u8>,
    objects: HashMap<Hash, Object>,
}

impl EncodedPart {
    /// Returns the hash of the header, which covers every object.
    pub fn compute_digest(&self) -> Hash {
        blake3::hash(&self.header).into()
    }
}

pub struct PartEncoder {
    run_directory: PathBuf,
    identity: Identity,
    /// By file name and offsets, so that each byte is hashed once.
    file_hashes: HashMap<(String, Range<u64>), Hash>,
}

impl PartEncoder {
    pub fn new(run_directory: &Path, identity: Identity) -> PartEncoder {
        PartEncoder { run_directory: run_directory.to_owned(), identity, file_hashes: HashMap::new() }
    }

    /// Returns the length of the prefix of file `name` that the next part will not read again.
    pub fn get_hashed_length(&self, name: &str) -> u64 {
        let offsets = self.file_hashes.keys().filter(|key| key.0 == name).map(|key| key.1.end);
        offsets.max().map_or(0, |length| length - length % MAX_OBJECT_BYTES as u64)
    }

    /// `file_lengths` names the append-only files of the run directory that belong to the part.
    pub fn encode_part(
        &mut self,
        id: PartId,
        mut state: SavedState,
        file_lengths: Vec<(String, u64)>,
    ) -> io::Result<EncodedPart> {
        let mut objects = HashMap::new();
        let mut add_value = |value: Bytes| {
            let add_chunk = |chunk| {
                let hash = blake3::hash(chunk).into();
                objects.insert(hash, Object::Memory(value.slice_ref(chunk)));
                hash
            };
            Vec::from_iter(value.chunks(MAX_OBJECT_BYTES).map(add_chunk))
        };
        let values = state.shared_values.iter_mut().enumerate().filter(|(_, value)| value.len() >= MIN_OBJECT_BYTES);
        let large_values = values.map(|(index, value)| (index, add_value(std::mem::take(value)))).collect();
        let mut header = PartHeader { id, state: add_value(state.to_bytes()), large_values, files: Vec::new() };
        let mut file_hashes = HashMap::new();
        for (name, length) in file_lengths {
            let (path, mut hashes) = (Arc::<Path>::from(self.run_directory.join(&name)), Vec::new());
            for start in (0..length).step_by(MAX_OBJECT_BYTES) {
                let offsets = start..length.min(start + MAX_OBJECT_BYTES as u64);
                let (object, key) = (Object::File(path.clone(), offsets.clone()), (name.clone(), offsets));
                let hash = match self.file_hashes.get(&key) {
                    Some(&hash) => hash,
                    None => blake3::hash(&object.read_bytes()?).into(),
                };
                file_hashes.insert(key, hash);
                objects.insert(hash, object);
                hashes.push(hash);
            }
            header.files.push((name, hashes));
        }
        self.file_hashes = file_hashes;
        Ok(EncodedPart { id, header: encode_header(&header, &self.identity)?, objects })
    }
}

impl PartSource for EncodedPart {
    fn read_header(&self) -> io::Result<Vec<u8>> {
        Ok(self.header.clone())
    }

    fn read_objects(&self, hashes: &[Hash]) -> io::Result<Vec<Vec<u8>>> {
        let encode_object = |hash| encode_frame(&self.objects.get(hash).ok_or(io::ErrorKind::NotFound)?.read_bytes()?);
        hashes.par_iter().map(encode_object).collect()
    }
}
