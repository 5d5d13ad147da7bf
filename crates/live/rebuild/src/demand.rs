//! Decodes a payload that a read waits for, once for all unrebuilt stores of the host.

use crate::decoder::Decoder;
use anyhow::Result;
use parking_lot::Mutex;
use slotsim_types::{Fragment, NodeId, PayloadId};
use std::collections::{BTreeSet, HashMap, VecDeque};

const MAX_CACHE_BYTES: usize = 128 << 20;
/// The most payloads that are decoded at a time.
const LOCK_COUNT: usize = 8;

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
    locks: [Mutex<()>; LOCK_COUNT],
}

impl DemandDecoder {
    /// Returns the shard of `node`, and keeps those of `unrebuilt_nodes` for later calls.
    pub fn fetch_shard(
        &self,
        decoder: &Decoder,
        (payload, node): (PayloadId, NodeId),
        unrebuilt_nodes: &BTreeSet<NodeId>,
    ) -> Result<Fragment> {
        let find_shard = || self.cache.lock().shards.get(&(payload, node)).cloned();
        if let Some(shard) = find_shard() {
            return Ok(shard);
        }
        let _guard = self.locks[payload.slot.0 as usize % LOCK_COUNT]
            .try_lock_for(crate::messages::SHARD_TIMEOUT)
            .ok_or_else(|| anyhow::anyhow!("an earlier request is still decoding"))?;
        if let Some(shard) = find_shard() {
            return Ok(shard);
        }
        let encoded = decoder.decode_payload(payload, &decoder.gather_shards(&[payload])[0])?;
        for &validator in unrebuilt_nodes.iter().filter(|&&it| decoder.config.is_validator(it)).chain([&node]) {
            let shard = encoded.get_shard(validator);
            self.cache.lock().insert_shard(shard);
        }
        Ok(encoded.get_shard(node))
    }

    pub fn clear_cache(&self) {
        *self.cache.lock() = Cache::default();
    }
}
