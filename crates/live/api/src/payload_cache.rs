//! The retrievals of payloads. All requests for one payload share one retrieval and one buffer.

use crate::{
    buffers::{Buffer, BufferPool},
    error::ApiResult,
    retrieval::compute_window_bytes,
    spill,
};
use parking_lot::Mutex;
use slotsim_types::{Config, Payload, PayloadId};
use std::{
    collections::{HashMap, VecDeque},
    path::PathBuf,
    sync::{
        Arc, Weak,
        atomic::{AtomicBool, AtomicU64, Ordering},
    },
};
use tokio::sync::{Semaphore, SemaphorePermit, oneshot, watch};

/// Payloads that stay buffered after their last response.
const CACHED_BUFFERS: usize = 2;

#[derive(Clone)]
pub(crate) enum RetrievalState {
    Queued,
    /// The node has been asked.
    Started,
    Ended(ApiResult<Arc<Buffer>>),
}

/// It lives while a request, a response or the cache refers to it.
pub(crate) struct Retrieval {
    pub state: watch::Receiver<RetrievalState>,
    has_late_request: Arc<AtomicBool>,
}

/// The other end of a [`Retrieval`]. `state` is closed once that is dropped.
pub(crate) struct RetrievalTask {
    pub state: watch::Sender<RetrievalState>,
    /// Whether a request has joined since the node was asked.
    pub has_late_request: Arc<AtomicBool>,
}

pub(crate) struct PayloadCache {
    retrievals: Mutex<HashMap<PayloadId, Weak<Retrieval>>>,
    /// The most recently used first.
    cached: Mutex<VecDeque<Arc<Retrieval>>>,
    /// Requests that the node has yet to answer.
    pending: Mutex<HashMap<PayloadId, oneshot::Sender<Option<Payload>>>>,
    /// Queued retrievals that ask whether the node holds their payload.
    lookups: Mutex<HashMap<PayloadId, oneshot::Sender<Option<Payload>>>>,
    /// It has a permit for each of `window_bytes`.
    window: Semaphore,
    window_bytes: u32,
    pub success_count: AtomicU64,
    pub buffers: BufferPool,
}

impl PayloadCache {
    pub fn new(spill_directory: PathBuf, config: &Config, downlink_bits_per_second: u64) -> PayloadCache {
        let max_file_count = spill::get_max_file_count(config);
        let window_bytes = compute_window_bytes(config, downlink_bits_per_second);
        PayloadCache {
            retrievals: Mutex::default(),
            cached: Mutex::default(),
            pending: Mutex::default(),
            lookups: Mutex::default(),
            window: Semaphore::new(window_bytes as usize),
            window_bytes,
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

    pub fn register_lookup(&self, id: PayloadId) -> oneshot::Receiver<Option<Payload>> {
        let (sender, receiver) = oneshot::channel();
        self.lookups.lock().insert(id, sender);
        receiver
    }

    pub fn answer_lookups(&self, find_payload: impl Fn(&PayloadId) -> Option<Payload>) {
        let lookups = std::mem::take(&mut *self.lookups.lock());
        for (id, sender) in lookups {
            // It fails only if the retrieval is no longer queued.
            let _ = sender.send(find_payload(&id));
        }
    }

    /// Shares are granted in the order of the requests. A payload that exceeds the window takes all of it.
    pub async fn acquire_window_share(&self, byte_count: u32) -> SemaphorePermit<'_> {
        self.window.acquire_many(byte_count.min(self.window_bytes)).await.expect("the semaphore is never closed")
    }

    /// Returns the retrieval of `id`, and calls `start_task` if it is a new one.
    pub fn join_retrieval(&self, id: PayloadId, start_task: impl FnOnce(RetrievalTask)) -> Arc<Retrieval> {
        let mut retrievals = self.retrievals.lock();
        if let Some(retrieval) = retrievals.get(&id).and_then(Weak::upgrade) {
            let state = retrieval.state.borrow().clone();
            retrieval.has_late_request.fetch_or(matches!(state, RetrievalState::Started), Ordering::Relaxed);
            match state {
                RetrievalState::Queued | RetrievalState::Started => return retrieval,
                RetrievalState::Ended(Ok(buffer)) if !buffer.is_evicted() => return retrieval,
                RetrievalState::Ended(_) => {}
            }
        }
        let (sender, receiver) = watch::channel(RetrievalState::Queued);
        let retrieval = Arc::new(Retrieval { state: receiver, has_late_request: Arc::default() });
        retrievals.retain(|_, retrieval| retrieval.strong_count() > 0);
        retrievals.insert(id, Arc::downgrade(&retrieval));
        start_task(RetrievalTask { state: sender, has_late_request: retrieval.has_late_request.clone() });
        retrieval
    }

    pub fn count_queued_retrievals(&self) -> usize {
        let is_queued = |retrieval: &Arc<Retrieval>| matches!(*retrieval.state.borrow(), RetrievalState::Queued);
        self.retrievals.lock().values().filter_map(Weak::upgrade).filter(is_queued).count()
    }

    pub fn mark_used(&self, retrieval: &Arc<Retrieval>) {
        let mut cached = self.cached.lock();
        cached.retain(|other| !Arc::ptr_eq(other, retrieval));
        cached.truncate(CACHED_BUFFERS - 1);
        cached.push_front(retrieval.clone());
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use slotsim_types::{Digest, Slot};

    #[test]
    fn task_learns_of_a_request_after_its_start_and_of_the_last_disconnect() {
        let cache = PayloadCache::new(PathBuf::new(), &Config::new_uniform(4, 1), u64::MAX);
        let id = PayloadId { slot: Slot(1), length: 1, commitment: Digest::default() };
        let mut task = None;
        let mut requests = vec![cache.join_retrieval(id, |new_task| task = Some(new_task))];
        let task = task.unwrap();
        for (state, is_late) in [(RetrievalState::Queued, false), (RetrievalState::Started, true)] {
            task.state.send_replace(state);
            requests.push(cache.join_retrieval(id, |_| panic!("a second task started")));
            assert_eq!(task.has_late_request.load(Ordering::Relaxed), is_late);
        }
        while requests.pop().is_some() {
            assert_eq!(task.state.is_closed(), requests.is_empty());
        }
    }
}
