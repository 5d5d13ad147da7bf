//! The retrievals of payloads. All requests for one payload share one retrieval and one buffer.

use crate::{
    buffers::{Buffer, BufferPool},
    error::ApiResult,
    spill,
};
use parking_lot::Mutex;
use slotsim_types::{Payload, PayloadId};
use std::{
    collections::{HashMap, VecDeque},
    path::PathBuf,
    sync::{Arc, Weak, atomic::AtomicU64},
};
use tokio::sync::{OnceCell, oneshot};

/// Payloads that stay buffered after their last response.
const CACHED_BUFFERS: usize = 2;

/// It lives while a request, a response or the cache refers to it.
#[derive(Default)]
pub(crate) struct Retrieval {
    pub result: OnceCell<ApiResult<Arc<Buffer>>>,
    /// [`PayloadCache::success_count`] when the node was asked; `None` while the retrieval waits for a permit.
    pub initial_success_count: Mutex<Option<u64>>,
}

pub(crate) struct PayloadCache {
    retrievals: Mutex<HashMap<PayloadId, Weak<Retrieval>>>,
    /// The most recently used first.
    cached: Mutex<VecDeque<Arc<Retrieval>>>,
    /// Requests that the node has yet to answer.
    pending: Mutex<HashMap<PayloadId, oneshot::Sender<Option<Payload>>>>,
    pub success_count: AtomicU64,
    pub buffers: BufferPool,
}

impl PayloadCache {
    pub fn new(spill_directory: PathBuf, max_payload_bytes: u32) -> PayloadCache {
        let max_file_count = spill::get_max_file_count(max_payload_bytes);
        PayloadCache {
            retrievals: Mutex::default(),
            cached: Mutex::default(),
            pending: Mutex::default(),
            success_count: AtomicU64::default(),
            buffers: BufferPool::new(spill_directory, max_file_count),
        }
    }

    /// Returns the receiver of the node's answer to a request for `id`.
    pub fn register_request(&self, id: PayloadId) -> oneshot::Receiver<Option<Payload>> {
        let (sender, receiver) = oneshot::channel();
        let mut pending = self.pending.lock();
        pending.retain(|_, sender| !sender.is_closed());
        pending.insert(id, sender);
        receiver
    }

    pub fn complete_retrieval(&self, id: PayloadId, payload: Option<Payload>) {
        if let Some(sender) = self.pending.lock().remove(&id) {
            // It fails only if every client has left.
            let _ = sender.send(payload);
        }
    }

    pub fn join_retrieval(&self, id: PayloadId) -> Arc<Retrieval> {
        let mut retrievals = self.retrievals.lock();
        let existing = retrievals.get(&id).and_then(Weak::upgrade);
        let is_usable = |result: &ApiResult<Arc<Buffer>>| result.as_ref().is_ok_and(|buffer| !buffer.is_evicted());
        existing.filter(|retrieval| retrieval.result.get().is_none_or(is_usable)).unwrap_or_else(|| {
            let retrieval = Arc::default();
            retrievals.retain(|_, retrieval| retrieval.strong_count() > 0);
            retrievals.insert(id, Arc::downgrade(&retrieval));
            retrieval
        })
    }

    pub fn mark_used(&self, retrieval: &Arc<Retrieval>) {
        let mut cached = self.cached.lock();
        cached.retain(|other| !Arc::ptr_eq(other, retrieval));
        cached.truncate(CACHED_BUFFERS - 1);
        cached.push_front(retrieval.clone());
    }
}
