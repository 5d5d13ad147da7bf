//! Decodes a payload that a read waits for, once for all unrebuilt stores of the host.

use crate::decoder::Decoder;
use anyhow::Result;
use parking_lot::Mutex;
use slotsim_types::{Fragment, NodeId, PayloadId};
use std::collections::{BTreeSet, HashMap, VecDeque};
use std::sync::Arc;
use tokio::sync::OwnedMutexGuard;

const MAX_CACHE_BYTES: usize = 128 << 20;
/// The most payloads that are decoded at a time.
const LOCK_COUNT: usize = 8;
/// Those of all locks take two thirds of the service's connections at most.
const MAX_CALLERS_PER_LOCK: usize = 8;

#[derive(Default)]
struct Cache {
    shards: HashMap<(PayloadId, NodeId), Fragment>,
    /// The oldest is first.
    keys: VecDeque<(PayloadId, NodeId)>,
    byte_count: usize,
}

fn get_memory_size(shard: &Fragment) -> usize {
    shard.data.0.len() + size_of::<Fragment>() + 2 * size_of::<(PayloadId, NodeId)>()
}

impl Cache {
    fn insert_shard(&mut self, shard: Fragment) {
        let (key, byte_count) = ((shard.payload, NodeId(shard.index)), get_memory_size(&shard));
        while self.byte_count + byte_count > MAX_CACHE_BYTES
            && let Some(oldest) = self.keys.pop_front().and_then(|key| self.shards.remove(&key))
        {
            self.byte_count -= get_memory_size(&oldest);
        }
        if self.shards.insert(key, shard).is_none() {
            self.keys.push_back(key);
            self.byte_count += byte_count;
        }
    }
}

#[derive(Default)]
pub struct DemandDecoder {
    cache: Mutex<Cache>,
    /// Indexed by slot, so that the requests for one payload wait for the first.
    locks: [Arc<tokio::sync::Mutex<()>>; LOCK_COUNT],
}

impl DemandDecoder {
    pub fn find_shard(&self, payload: PayloadId, node: NodeId) -> Option<Fragment> {
        self.cache.lock().shards.get(&(payload, node)).cloned()
    }

    /// Hold the guard during [`DemandDecoder::decode_shard`]. Returns `None` at once if too many callers wait for the lock.
    pub async fn lock_payload(&self, payload: PayloadId) -> Option<OwnedMutexGuard<()>> {
        let lock = &self.locks[payload.slot.0 as usize % LOCK_COUNT];
        // The holder and each waiter have a reference.
        if Arc::strong_count(lock) > MAX_CALLERS_PER_LOCK { None } else { Some(lock.clone().lock_owned().await) }
    }

    /// Returns the shard of `node`, and keeps it and those of `unrebuilt_nodes` for [`DemandDecoder::find_shard`].
    pub fn decode_shard(
        &self,
        decoder: &Decoder,
        (payload, node): (PayloadId, NodeId),
        unrebuilt_nodes: &BTreeSet<NodeId>,
    ) -> Result<Fragment> {
        let encoded = decoder.decode_payload(payload, &decoder.gather_shards(&[payload])[0])?;
        for &validator in unrebuilt_nodes.iter().filter(|&&it| decoder.config.is_validator(it)).chain([&node]) {
            encoded.get_shard(validator).into_iter().for_each(|shard| self.cache.lock().insert_shard(shard));
        }
        Ok(encoded.get_shard(node)?)
    }

    pub fn clear_cache(&self) {
        *self.cache.lock() = Cache::default();
    }
}
