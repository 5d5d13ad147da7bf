//! The retrievals of payloads. All requests for one payload share one retrieval and one buffer.

use crate::{
    buffers::{Buffer, BufferPool},
    error::ApiResult,
    spill,
};
use parking_lot::Mutex;
use slotsim_core::CollectionResult;
use slotsim_types::{Config, Payload, PayloadId};
use std::{
    collections::{HashMap, VecDeque},
    path::PathBuf,
    sync::{Arc, Weak, atomic::AtomicU64},
    time::Duration,
};
use tokio::sync::{mpsc, oneshot, watch};

/// Payloads that stay buffered after their last response.
const CACHED_BUFFERS: usize = 2;

#[derive(Clone)]
pub(crate) enum RetrievalState {
    /// It waits behind other retrievals, for a permit or for room in the windows of the validators.
    Queued,
    /// Enough validators were asked for their shards.
    Started,
    Ended(ApiResult<Arc<Buffer>>),
}

/// It lives while a request, a response or the cache refers to it.
pub(crate) struct Retrieval {
    pub state: watch::Receiver<RetrievalState>,
}

/// Asks for W shards of `payload`.
pub(crate) struct ShardJob {
    pub payload: PayloadId,
    /// `result` is dropped once the faults have left too few validators for this long.
    pub timeout: Duration,
    /// Whether a shard counts only if it matches the commitment of `payload`.
    pub verifies_shards: bool,
    pub result: oneshot::Sender<CollectionResult>,
    /// The fetcher sets it to [`RetrievalState::Started`].
    pub state: watch::Sender<RetrievalState>,
}

pub(crate) struct PayloadCache {
    retrievals: Mutex<HashMap<PayloadId, Weak<Retrieval>>>,
    /// The most recently used first, each with whether it was used since the last [`Self::evict_unused`].
    cached: Mutex<VecDeque<(Arc<Retrieval>, bool)>>,
    /// The permits of `buffers` bound its length.
    jobs: mpsc::UnboundedSender<ShardJob>,
    /// Queued retrievals that ask whether the node holds their payload.
    lookups: Mutex<HashMap<PayloadId, oneshot::Sender<Option<Payload>>>>,
    pub success_count: AtomicU64,
    pub buffers: BufferPool,
}

impl PayloadCache {
    pub fn new(spill_directory: PathBuf, config: &Config, jobs: mpsc::UnboundedSender<ShardJob>) -> PayloadCache {
        let max_file_count = spill::get_max_file_count(config);
        PayloadCache {
            retrievals: Mutex::default(),
            cached: Mutex::default(),
            jobs,
            lookups: Mutex::default(),
            success_count: AtomicU64::default(),
            buffers: BufferPool::new(spill_directory, max_file_count),
        }
    }

    pub fn submit_job(&self, job: ShardJob) {
        // It fails only while the server stops.
        let _ = self.jobs.send(job);
    }

    pub fn register_lookup(&self, id: PayloadId) -> oneshot::Receiver<Option<Payload>> {
        let (sender, receiver) = oneshot::channel();
        let mut lookups = self.lookups.lock();
        lookups.retain(|_, sender| !sender.is_closed());
        lookups.insert(id, sender);
        receiver
    }

    pub fn answer_lookups(&self, find_payload: impl Fn(&PayloadId) -> Option<Payload>) {
        let lookups = std::mem::take(&mut *self.lookups.lock());
        for (id, sender) in lookups {
            // It fails only if the retrieval no longer waits.
            let _ = sender.send(find_payload(&id));
        }
    }

    /// Returns the retrieval of `id`, and calls `start_task` if it is a new one. The sender closes when the retrieval is dropped.
    pub fn join_retrieval(
        &self,
        id: PayloadId,
        start_task: impl FnOnce(watch::Sender<RetrievalState>),
    ) -> Arc<Retrieval> {
        let mut retrievals = self.retrievals.lock();
        if let Some(retrieval) = retrievals.get(&id).and_then(Weak::upgrade) {
            let state = retrieval.state.borrow().clone();
            match state {
                RetrievalState::Queued | RetrievalState::Started => return retrieval,
                RetrievalState::Ended(Ok(buffer)) if !buffer.is_evicted() => return retrieval,
                RetrievalState::Ended(_) => {}
            }
        }
        let (sender, receiver) = watch::channel(RetrievalState::Queued);
        let retrieval = Arc::new(Retrieval { state: receiver });
        retrievals.retain(|_, retrieval| retrieval.strong_count() > 0);
        retrievals.insert(id, Arc::downgrade(&retrieval));
        start_task(sender);
        retrieval
    }

    pub fn count_queued_retrievals(&self) -> usize {
        let is_queued = |retrieval: &Arc<Retrieval>| matches!(*retrieval.state.borrow(), RetrievalState::Queued);
        self.retrievals.lock().values().filter_map(Weak::upgrade).filter(is_queued).count()
    }

    pub fn mark_used(&self, retrieval: &Arc<Retrieval>) {
        let mut cached = self.cached.lock();
        cached.retain(|(other, _)| !Arc::ptr_eq(other, retrieval));
        cached.truncate(CACHED_BUFFERS - 1);
        cached.push_front((retrieval.clone(), true));
    }

    pub fn evict_unused(&self) -> bool {
        let mut cached = self.cached.lock();
        let previous_count = cached.len();
        cached.retain_mut(|(_, is_used)| std::mem::take(is_used));
        cached.len() < previous_count
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use slotsim_types::{Digest, Slot};

    #[test]
    fn requests_share_one_task_which_learns_of_the_last_disconnect() {
        let cache = PayloadCache::new(PathBuf::new(), &Config::new_uniform(4, 1), mpsc::unbounded_channel().0);
        let id = PayloadId { slot: Slot(1), length: 1, commitment: Digest::default() };
        let mut task = None;
        let mut requests = vec![cache.join_retrieval(id, |new_task| task = Some(new_task))];
        let task = task.unwrap();
        for state in [RetrievalState::Queued, RetrievalState::Started] {
            task.send_replace(state);
            requests.push(cache.join_retrieval(id, |_| panic!("a second task started")));
        }
        while requests.pop().is_some() {
            assert_eq!(task.is_closed(), requests.is_empty());
        }
    }
}
