//! The names and the encoding of checkpoint files.
//!
//! A file is a sequence of frames: a length, a BLAKE3 hash and Snappy data. A checkpoint has two, its [`Header`] and its
//! state. An object and a part's header have one.

use bytes::Bytes;
use slotsim_state::{Environment, Saveable, SavedState};
use std::{
    fs,
    io::{self, Read},
    path::{Path, PathBuf},
};

pub const CHECKPOINT_DIRECTORY: &str = "checkpoints";
const OBJECT_DIRECTORY: &str = "objects";
/// A smaller shared value costs less in every checkpoint than in a file of its own.
pub(crate) const MIN_OBJECT_BYTES: usize = 16 << 10;

pub type Hash = [u8; blake3::OUT_LEN];

/// A hash of the build and of the inputs of the run.
pub type Identity = Hash;

#[derive(Saveable)]
pub(crate) struct Header {
    pub slot: u64,
    pub files: Vec<FilePrefix>,
    /// The shared values that are objects, by their index in the state.
    pub objects: Vec<(usize, Hash)>,
    /// Ties the second frame to this one.
    pub state_hash: Hash,
}

/// What a run had written to an append-only file of its directory.
#[derive(Clone, Debug, PartialEq, Saveable)]
pub struct FilePrefix {
    pub name: String,
    pub length: u64,
    pub hash: Hash,
}

impl Header {
    pub fn read_frame(file: &mut impl Read, identity: &Identity, slot: u64) -> io::Result<Header> {
        let header: Header = read_header(file, identity)?;
        require(header.slot == slot, "the file name differs from the checkpoint's slot").map(|()| header)
    }
}

pub(crate) fn encode_header(header: &impl Saveable, identity: &Identity) -> io::Result<Vec<u8>> {
    encode_frame(&[&identity[..], &SavedState::new(header).to_bytes()].concat())
}

/// Compares `identity` first, because only the build that wrote a header can decode it.
pub(crate) fn read_header<T: Saveable>(file: &mut impl Read, identity: &Identity) -> io::Result<T> {
    let mut bytes = read_frame(file)?;
    require(bytes.starts_with(identity), "the checkpoint belongs to another build or run")?;
    let state = SavedState::from_bytes(bytes.split_off(identity.len()));
    state.and_then(|state| state.load_root(&Environment::default())).map_err(create_decoding_error)
}

pub(crate) fn read_object(file: &mut impl Read, hash: Hash) -> io::Result<Bytes> {
    let bytes = read_frame(file)?;
    require(blake3::hash(&bytes) == hash, "an object does not match its name").map(|()| bytes)
}

/// Returns `None` if `result` shows that a file is absent or damaged. After any other error the file may be intact.
pub fn discard_damage<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    use io::ErrorKind::{InvalidData, NotADirectory, NotFound, UnexpectedEof};
    match result {
        Err(error) if matches!(error.kind(), NotFound | NotADirectory | InvalidData | UnexpectedEof) => Ok(None),
        result => result.map(Some),
    }
}

pub(crate) fn create_decoding_error(error: impl std::error::Error + Send + Sync + 'static) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, error)
}

pub(crate) fn require(condition: bool, message: &str) -> io::Result<()> {
    if condition { Ok(()) } else { Err(io::Error::new(io::ErrorKind::InvalidData, message)) }
}

pub(crate) fn encode_frame(bytes: &[u8]) -> io::Result<Vec<u8>> {
    let body = snap::raw::Encoder::new().compress_vec(bytes)?;
    Ok([&(body.len() as u64).to_le_bytes()[..], blake3::hash(&body).as_bytes(), &body].concat())
}

pub(crate) fn read_frame(file: &mut impl Read) -> io::Result<Bytes> {
    let (mut length, mut hash, mut body) = ([0; 8], Hash::default(), Vec::new());
    file.read_exact(&mut length)?;
    file.read_exact(&mut hash)?;
    file.take(u64::from_le_bytes(length)).read_to_end(&mut body)?;
    let is_intact = body.len() as u64 == u64::from_le_bytes(length) && blake3::hash(&body) == hash;
    require(is_intact, "a frame is truncated or fails its checksum")?;
    Ok(snap::raw::Decoder::new().decompress_vec(&body)?.into())
}

pub(crate) fn get_checkpoint_path(run_directory: &Path, slot: u64) -> PathBuf {
    run_directory.join(CHECKPOINT_DIRECTORY).join(format!("slot-{slot}.bin"))
}

pub(crate) fn get_object_directory(run_directory: &Path) -> PathBuf {
    run_directory.join(CHECKPOINT_DIRECTORY).join(OBJECT_DIRECTORY)
}

pub(crate) fn get_object_path(run_directory: &Path, hash: Hash) -> PathBuf {
    get_object_directory(run_directory).join(blake3::Hash::from(hash).to_string())
}

/// Returns the slots of the checkpoint files in ascending order. An unreadable directory has none.
pub(crate) fn list_checkpoint_slots(run_directory: &Path) -> Vec<u64> {
    let parse_name =
        |entry: fs::DirEntry| entry.file_name().to_str()?.strip_prefix("slot-")?.strip_suffix(".bin")?.parse().ok();
    let entries = fs::read_dir(run_directory.join(CHECKPOINT_DIRECTORY)).into_iter().flatten().flatten();
    let mut slots: Vec<u64> = entries.filter_map(parse_name).collect();
    slots.sort_unstable();
    slots
}
