//! Keeps the payloads that reads have waited for, so that a host encodes each once for all its nodes.

use parking_lot::Mutex;
use slotsim_types::{Config, EncodedPayload, PayloadId};
use std::collections::VecDeque;
use std::sync::Arc;
use tokio::sync::OwnedMutexGuard;

const MAX_CACHE_BYTES: usize = 128 << 20;
/// It bounds the time of a search among small payloads.
const MAX_CACHE_LENGTH: usize = 512;
/// The most payloads that are generated at a time.
const LOCK_COUNT: usize = 8;
/// Those of all locks take two thirds of the service's connections at most.
const MAX_CALLERS_PER_LOCK: usize = 8;

#[derive(Default)]
pub struct PayloadCache {
    /// With the memory that each takes. The one that was used last is first.
    payloads: Mutex<VecDeque<(Arc<dyn EncodedPayload>, usize)>>,
    /// Indexed by slot, so that the requests for one payload wait for the first.
    locks: [Arc<tokio::sync::Mutex<()>>; LOCK_COUNT],
}

/// Returns the bytes of all shards of a payload of `length` bytes, and of its Merkle tree.
fn estimate_memory_size(config: &Config, length: u32) -> usize {
    let shard_lengths = config.iter_validators().map(|node| config.get_validator_shard_length(length, node) as usize);
    shard_lengths.map(|shard_length| shard_length + 128).sum()
}

impl PayloadCache {
    pub fn find_payload(&self, id: PayloadId) -> Option<Arc<dyn EncodedPayload>> {
        let mut payloads = self.payloads.lock();
        let index = payloads.iter().position(|(payload, _)| payload.get_id() == id)?;
        let entry = payloads.remove(index)?;
        payloads.push_front(entry.clone());
        Some(entry.0)
    }

    pub fn insert_payload(&self, config: &Config, payload: Arc<dyn EncodedPayload>) {
        let (byte_count, mut payloads) = (estimate_memory_size(config, payload.get_id().length), self.payloads.lock());
        payloads.push_front((payload, byte_count));
        let totals = payloads.iter().scan(0, |total, (_, byte_count)| {
            *total += byte_count;
            Some(*total)
        });
        let length = totals.take_while(|&total| total <= MAX_CACHE_BYTES).count();
        payloads.truncate(length.clamp(1, MAX_CACHE_LENGTH));
    }

    /// Hold the guard while the payload is generated. Returns `None` at once if too many callers wait for the lock.
    pub async fn lock_payload(&self, id: PayloadId) -> Option<OwnedMutexGuard<()>> {
        let lock = &self.locks[id.slot.0 as usize % LOCK_COUNT];
        // The holder and each waiter have a reference.
        if Arc::strong_count(lock) > MAX_CALLERS_PER_LOCK { None } else { Some(lock.clone().lock_owned().await) }
    }

    pub fn clear_payloads(&self) {
        self.payloads.lock().clear();
    }
}
