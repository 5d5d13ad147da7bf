//! The bytes of the payloads that are being sent or cached.
//!
//! A response copies its buffer in parts and does not pin it, so the pool can move the least recently read buffer from
//! memory to a file, and evict it from there, without waiting for any client (journal/decisions/downloads.md).

use crate::spill::{PART_BYTES, SpillFile};
use bytes::Bytes;
use parking_lot::Mutex;
use std::{
    path::PathBuf,
    sync::{Arc, Weak},
    time::Instant,
};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

/// Payloads that are being retrieved. A link of 1 Gbit/s takes about this many of 2 MB in the time of
/// one retrieval (journal/decisions/one-machine.md).
const MAX_RETRIEVALS: usize = 32;
/// The payloads that are being decoded from their shards, each on a thread.
const MAX_REBUILDS: usize = 3;
const MAX_MEMORY_BUFFERS: usize = 8;

enum Contents {
    Memory(Bytes),
    File(SpillFile),
    Evicted,
}

pub(crate) struct Buffer {
    contents: Mutex<Contents>,
    read_at: Mutex<Instant>,
}

impl Buffer {
    pub fn is_evicted(&self) -> bool {
        matches!(*self.contents.lock(), Contents::Evicted)
    }

    /// Returns `None` if the buffer is evicted, which a failed read of its file also causes.
    pub fn read_part(&self, part_index: usize) -> Option<Bytes> {
        *self.read_at.lock() = Instant::now();
        let mut contents = self.contents.lock();
        let part = match &*contents {
            Contents::Memory(bytes) => bytes.chunks(PART_BYTES).nth(part_index).map(Bytes::copy_from_slice),
            Contents::File(file) => file.read_part(part_index),
            Contents::Evicted => None,
        };
        if part.is_none() {
            *contents = Contents::Evicted;
        }
        part
    }

    /// Blocks on the disk. The buffer is evicted if the file cannot be written.
    fn move_to_file(&self, directory: PathBuf) {
        let bytes = match &*self.contents.lock() {
            Contents::Memory(bytes) => bytes.clone(),
            _ => return,
        };
        let file = SpillFile::create(&directory, &bytes);
        let mut contents = self.contents.lock();
        if matches!(*contents, Contents::Memory(_)) {
            *contents = file.map_or(Contents::Evicted, Contents::File);
        }
    }
}

/// A bounded set of the buffers that are still in use.
struct Tier {
    capacity: usize,
    buffers: Mutex<Vec<Weak<Buffer>>>,
}

impl Tier {
    fn new(capacity: usize) -> Tier {
        Tier { capacity, buffers: Mutex::default() }
    }

    /// Removes and returns the least recently read buffer if the insertion exceeds the capacity.
    fn insert_buffer(&self, buffer: &Arc<Buffer>) -> Option<Arc<Buffer>> {
        let mut buffers = self.buffers.lock();
        buffers.retain(|buffer| buffer.upgrade().is_some_and(|buffer| !buffer.is_evicted()));
        buffers.push(Arc::downgrade(buffer));
        if buffers.len() <= self.capacity {
            return None;
        }
        let get_read_time = |&index: &usize| buffers[index].upgrade().map(|buffer| *buffer.read_at.lock());
        let index = (0..buffers.len()).min_by_key(get_read_time)?;
        buffers.swap_remove(index).upgrade()
    }
}

pub(crate) struct BufferPool {
    permits: Arc<Semaphore>,
    rebuild_permits: Arc<Semaphore>,
    /// For the one payload that is being copied to a buffer, or written to a file in exchange.
    copy_permit: Arc<Semaphore>,
    memory: Tier,
    files: Tier,
    spill_directory: PathBuf,
}

impl BufferPool {
    pub fn new(spill_directory: PathBuf, max_file_count: usize) -> BufferPool {
        BufferPool {
            permits: Arc::new(Semaphore::new(MAX_RETRIEVALS)),
            rebuild_permits: Arc::new(Semaphore::new(MAX_REBUILDS)),
            copy_permit: Arc::new(Semaphore::new(1)),
            memory: Tier::new(MAX_MEMORY_BUFFERS),
            files: Tier::new(max_file_count),
            spill_directory,
        }
    }

    /// Permits are granted in the order of the requests.
    pub async fn acquire_permit(&self) -> OwnedSemaphorePermit {
        self.permits.clone().acquire_owned().await.expect("the semaphore is never closed")
    }

    pub async fn acquire_rebuild_permit(&self) -> OwnedSemaphorePermit {
        self.rebuild_permits.clone().acquire_owned().await.expect("the semaphore is never closed")
    }

    pub async fn acquire_copy_permit(&self) -> OwnedSemaphorePermit {
        self.copy_permit.clone().acquire_owned().await.expect("the semaphore is never closed")
    }

    /// Holds `permit` until the buffer that this one displaces has left memory.
    pub fn insert_buffer(&self, bytes: Vec<u8>, permit: OwnedSemaphorePermit) -> Arc<Buffer> {
        let contents = Mutex::new(Contents::Memory(bytes.into()));
        let buffer = Arc::new(Buffer { contents, read_at: Mutex::new(Instant::now()) });
        if let Some(displaced) = self.memory.insert_buffer(&buffer) {
            if let Some(evicted) = self.files.insert_buffer(&displaced) {
                *evicted.contents.lock() = Contents::Evicted;
            }
            let directory = self.spill_directory.clone();
            tokio::task::spawn_blocking(move || {
                displaced.move_to_file(directory);
                // The next holder of `permit` must not count a buffer that only this task refers to.
                drop(displaced);
                drop(permit);
            });
        }
        buffer
    }

    /// Returns the numbers of buffers in memory and in files.
    pub fn count_buffers(&self) -> [usize; 2] {
        let mut counts = [0; 2];
        for tier in [&self.memory, &self.files] {
            for buffer in tier.buffers.lock().iter().filter_map(Weak::upgrade) {
                match *buffer.contents.lock() {
                    Contents::Memory(_) => counts[0] += 1,
                    Contents::File(_) => counts[1] += 1,
                    Contents::Evicted => {}
                }
            }
        }
        counts
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn displaces_the_least_recently_read_buffers_to_files_and_then_evicts_them() {
        let directory = tempfile::tempdir().unwrap();
        let (pool, mut buffers) = (BufferPool::new(directory.path().into(), 3), Vec::new());
        for value in 0..13 {
            buffers.push(pool.insert_buffer(vec![value; PART_BYTES + 1], pool.acquire_copy_permit().await));
            buffers[0].read_part(0).unwrap();
        }
        let _permit = pool.acquire_copy_permit().await;
        assert_eq!(pool.count_buffers(), [MAX_MEMORY_BUFFERS, 3]);
        assert!(matches!(*buffers[0].contents.lock(), Contents::Memory(_)));
        for (buffer, value) in buffers.iter().zip(0..) {
            assert_eq!(buffer.read_part(1), (![1, 2].contains(&value)).then(|| vec![value].into()), "buffer {value}");
        }
        buffers.clear();
        assert_eq!(pool.count_buffers(), [0, 0]);
    }
}
