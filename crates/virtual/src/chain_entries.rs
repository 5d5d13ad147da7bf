//! The blocks of a simulated chain, in chunks that its copies share. Old chunks can move to a temporary file.

use bytes::Bytes;
use parking_lot::Mutex;
use slotsim_state::{Environment, LoadResult, Loader, Saveable, SavedState, Saver};
use slotsim_types::{Aggregate, Block, Slot};
use std::{
    borrow::Cow,
    collections::VecDeque,
    fs::File,
    io::{self, Seek, Write},
    ops::Range,
    os::unix::fs::FileExt,
    sync::{Arc, OnceLock},
};

const CHUNK_LENGTH: usize = 256;

/// A chunk is old once this many follow it.
const RECENT_CHUNK_COUNT: usize = 2;

/// A read of a block and its neighbours can span two chunks.
const CACHED_CHUNK_COUNT: usize = 2;

#[derive(Clone, PartialEq, Eq, Saveable)]
pub struct ChainEntry {
    pub block: Arc<Block>,
    pub vote_certificate: Option<Arc<Aggregate>>,
}

#[derive(Clone)]
enum Chunk {
    /// Checkpoints share the encodings of the chunks that have not changed.
    Resident {
        entries: Vec<ChainEntry>,
        encoded: OnceLock<Bytes>,
    },
    Spilled {
        last_slot: Slot,
        file: Arc<File>,
        offsets: Range<u64>,
    },
}

impl Chunk {
    fn new(entries: Vec<ChainEntry>) -> Chunk {
        Chunk::Resident { entries, encoded: OnceLock::new() }
    }

    fn get_last_slot(&self) -> Slot {
        match self {
            Chunk::Resident { entries, .. } => entries.last().expect("no chunk is empty").block.slot,
            Chunk::Spilled { last_slot, .. } => *last_slot,
        }
    }

    fn encode(&self) -> Bytes {
        match self {
            Chunk::Resident { entries, encoded } => encoded.get_or_init(|| SavedState::new(entries).to_bytes()).clone(),
            Chunk::Spilled { file, offsets, .. } => {
                let mut bytes = vec![0; (offsets.end - offsets.start) as usize];
                file.read_exact_at(&mut bytes, offsets.start).expect("cannot read the temporary file of old blocks");
                bytes.into()
            }
        }
    }

    fn read_entries(&self) -> Cow<'_, [ChainEntry]> {
        match self {
            Chunk::Resident { entries, .. } => entries.into(),
            Chunk::Spilled { .. } => {
                decode_entries(self.encode()).expect("the temporary file of old blocks is damaged").into()
            }
        }
    }

    fn spill(&self, file: &Arc<File>) -> io::Result<Chunk> {
        let (start, bytes) = ((&**file).stream_position()?, self.encode());
        (&**file).write_all(&bytes)?;
        Ok(Chunk::Spilled {
            last_slot: self.get_last_slot(),
            file: file.clone(),
            offsets: start..start + bytes.len() as u64,
        })
    }
}

fn decode_entries(encoded: Bytes) -> LoadResult<Vec<ChainEntry>> {
    SavedState::from_bytes(encoded)?.load_root(&Environment::default())
}

fn are_equal(left: &Arc<Chunk>, right: &Arc<Chunk>) -> bool {
    Arc::ptr_eq(left, right) || left.read_entries() == right.read_entries()
}

/// Indexed by height. Cloning and comparing take no time for the chunks that two lists share.
#[derive(Default)]
pub struct ChainEntries {
    chunks: Vec<Arc<Chunk>>,
    length: usize,
    /// The spilled chunks that were read last.
    cache: Mutex<VecDeque<(Arc<Chunk>, Vec<ChainEntry>)>>,
}

impl ChainEntries {
    pub fn len(&self) -> usize {
        self.length
    }

    pub fn is_empty(&self) -> bool {
        self.length == 0
    }

    #[inline]
    pub fn find_entry(&self, height: usize) -> Option<Cow<'_, ChainEntry>> {
        let (chunk, index) = (self.chunks.get(height / CHUNK_LENGTH)?, height % CHUNK_LENGTH);
        match &**chunk {
            Chunk::Resident { entries, .. } => entries.get(index).map(Cow::Borrowed),
            Chunk::Spilled { .. } => self.read_chunk(chunk, |entries| entries.get(index).cloned().map(Cow::Owned)),
        }
    }

    #[inline]
    pub fn get_entry(&self, height: usize) -> Cow<'_, ChainEntry> {
        self.find_entry(height).expect("`height` is below the chain's length")
    }

    pub fn edit_entry(&mut self, height: usize) -> &mut ChainEntry {
        &mut self.edit_chunk(height / CHUNK_LENGTH)[height % CHUNK_LENGTH]
    }

    pub fn push(&mut self, entry: ChainEntry) {
        match self.length.is_multiple_of(CHUNK_LENGTH) {
            true => self.chunks.push(Arc::new(Chunk::new(vec![entry]))),
            false => self.edit_chunk(self.length / CHUNK_LENGTH).push(entry),
        }
        self.length += 1;
    }

    /// Replaces the entry at `height`, or appends it if that is the length.
    pub fn set_entry(&mut self, height: usize, entry: ChainEntry) {
        if height == self.length { self.push(entry) } else { *self.edit_entry(height) = entry }
    }

    pub fn iter_from(&self, height: usize) -> impl DoubleEndedIterator<Item = Cow<'_, ChainEntry>> {
        (height..self.length).map(|height| self.get_entry(height))
    }

    /// Returns the number of blocks whose slot is below `slot`.
    pub fn count_blocks_below(&self, slot: Slot) -> usize {
        let index = self.chunks.partition_point(|chunk| chunk.get_last_slot() < slot);
        let Some(chunk) = self.chunks.get(index) else { return self.length };
        index * CHUNK_LENGTH
            + self.read_chunk(chunk, |entries| entries.partition_point(|entry| entry.block.slot < slot))
    }

    pub fn find_block(&self, slot: Slot) -> Option<Arc<Block>> {
        let entry = self.find_entry(self.count_blocks_below(slot))?;
        (entry.block.slot == slot).then(|| entry.block.clone())
    }

    pub fn find_tip(&self) -> Option<Arc<Block>> {
        Some(self.find_entry(self.length.checked_sub(1)?)?.block.clone())
    }

    /// Returns the length of the first chunks that this list shares with `other`.
    pub fn count_shared_entries(&self, other: &ChainEntries) -> usize {
        let pairs = self.chunks.iter().zip(&other.chunks);
        CHUNK_LENGTH * pairs.take_while(|(own, other)| Arc::ptr_eq(own, other)).count()
    }

    pub fn count_old_chunks(&self) -> usize {
        self.chunks.len().saturating_sub(RECENT_CHUNK_COUNT)
    }

    /// Moves the chunk `index` to the end of `file`. It stays in memory if that fails.
    pub fn spill_chunk(&mut self, index: usize, file: &Arc<File>) {
        if let Ok(chunk) = self.chunks[index].spill(file) {
            self.chunks[index] = Arc::new(chunk);
        }
    }

    /// Frees this list's copy of the chunk `index` if `other` has an equal one.
    pub fn share_chunk(&mut self, index: usize, other: &ChainEntries) {
        if let Some(chunk) = self.chunks.get_mut(index).filter(|chunk| are_equal(chunk, &other.chunks[index])) {
            *chunk = other.chunks[index].clone();
        }
    }

    fn read_chunk<T>(&self, chunk: &Arc<Chunk>, read: impl FnOnce(&[ChainEntry]) -> T) -> T {
        if let Chunk::Resident { entries, .. } = &**chunk {
            return read(entries);
        }
        let mut cache = self.cache.lock();
        let index = cache.iter().position(|(cached, _)| Arc::ptr_eq(cached, chunk)).unwrap_or_else(|| {
            cache.truncate(CACHED_CHUNK_COUNT - 1);
            cache.push_front((chunk.clone(), chunk.read_entries().into_owned()));
            0
        });
        read(&cache[index].1)
    }

    fn edit_chunk(&mut self, index: usize) -> &mut Vec<ChainEntry> {
        let chunk = Arc::make_mut(&mut self.chunks[index]);
        if let Chunk::Spilled { .. } = chunk {
            *chunk = Chunk::new(chunk.read_entries().into_owned());
        }
        let Chunk::Resident { entries, encoded } = chunk else { unreachable!("the chunk was just loaded") };
        encoded.take();
        entries
    }
}

impl Clone for ChainEntries {
    fn clone(&self) -> ChainEntries {
        ChainEntries { chunks: self.chunks.clone(), length: self.length, cache: Mutex::default() }
    }
}

impl PartialEq for ChainEntries {
    fn eq(&self, other: &ChainEntries) -> bool {
        self.length == other.length && self.chunks.iter().zip(&other.chunks).all(|(own, other)| are_equal(own, other))
    }
}

impl Saveable for ChainEntries {
    fn save_state(&self, saver: &mut Saver) {
        let ChainEntries { chunks, length: _, cache: _ } = self;
        saver.save_value(&Vec::from_iter(chunks.iter().map(|chunk| chunk.encode())));
    }

    fn load_state(loader: &mut Loader) -> LoadResult<ChainEntries> {
        let mut list = ChainEntries::default();
        for encoded in loader.load_value::<Vec<Bytes>>()? {
            let entries = decode_entries(encoded.clone())?;
            list.length += entries.len();
            list.chunks.push(Arc::new(Chunk::Resident { entries, encoded: encoded.into() }));
        }
        Ok(list)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use slotsim_types::{Config, Digest, Hashed, Header};

    #[test]
    fn spilled_chunks_are_read_edited_compared_and_saved_like_resident_ones() {
        let (genesis, mut resident) =
            (Block::new_genesis(&Config::new_uniform(4, 1), Digest::default()), ChainEntries::default());
        for height in 0..6 * CHUNK_LENGTH as u64 {
            let mut block = genesis.clone();
            block.bid.header = Hashed::new(Header { slot: Slot(2 * height + 1), ..Header::clone(&genesis) });
            resident.push(ChainEntry { block: Arc::new(block), vote_certificate: None });
        }
        let (mut spilled, file) = (resident.clone(), Arc::new(tempfile::tempfile().unwrap()));
        (0..spilled.count_old_chunks()).for_each(|index| spilled.spill_chunk(index, &file));
        assert_eq!(spilled.chunks.iter().filter(|chunk| matches!(***chunk, Chunk::Spilled { .. })).count(), 4);
        for height in (0..resident.len()).map(|index| index * 389 % resident.len()).take(100) {
            assert!(spilled.get_entry(height) == resident.get_entry(height), "height {height}");
            assert_eq!(spilled.count_blocks_below(Slot(2 * height as u64)), height);
        }
        assert!(spilled == resident && SavedState::new(&spilled) == SavedState::new(&resident));
        spilled.edit_entry(7).vote_certificate = Some(genesis.parent_certificate.clone());
        assert!(spilled != resident && spilled.get_entry(7).vote_certificate.is_some());
    }
}
