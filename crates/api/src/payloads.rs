//! Payload downloads. All requests for one payload share one retrieval and one buffer.

use crate::{
    buffers::{Buffer, BufferPool},
    error::{ApiError, ApiResult, ErrorCode, Path},
    handle::Shared,
};
use axum::{extract::State, response::Response};
use parking_lot::Mutex;
use slotsim_store::is_custody_expired;
use slotsim_types::{Input, Outcome, Payload, PayloadId, Slot};
use std::{
    collections::{HashMap, VecDeque},
    sync::{Arc, Weak},
    time::Duration,
};
use tokio::sync::{OnceCell, oneshot};

/// Payloads that stay in memory after their last response.
const CACHED_BUFFERS: usize = 2;
/// A request fails after this many slots or [`MIN_TIMEOUT`], whichever is longer.
const TIMEOUT_SLOTS: u32 = 8;
const MIN_TIMEOUT: Duration = Duration::from_secs(10);

/// The result of one retrieval. It lives while a request, a response or the cache refers to it.
type Retrieval = OnceCell<ApiResult<Arc<Buffer>>>;

#[derive(Default)]
pub(crate) struct PayloadCache {
    retrievals: Mutex<HashMap<PayloadId, Weak<Retrieval>>>,
    /// The most recently used first.
    cached: Mutex<VecDeque<Arc<Retrieval>>>,
    /// Requests that the node has yet to answer.
    pending: Mutex<HashMap<PayloadId, oneshot::Sender<Option<Payload>>>>,
    buffers: BufferPool,
}

impl PayloadCache {
    pub fn complete_retrieval(&self, id: PayloadId, payload: Option<Payload>) {
        if let Some(sender) = self.pending.lock().remove(&id) {
            // It fails only if every client has left.
            let _ = sender.send(payload);
        }
    }

    fn join_retrieval(&self, id: PayloadId) -> Arc<Retrieval> {
        let mut retrievals = self.retrievals.lock();
        let existing = retrievals.get(&id).and_then(Weak::upgrade);
        let is_usable = |result: &ApiResult<Arc<Buffer>>| result.as_ref().is_ok_and(|buffer| !buffer.is_evicted());
        existing.filter(|retrieval| retrieval.get().is_none_or(is_usable)).unwrap_or_else(|| {
            let retrieval = Arc::default();
            retrievals.retain(|_, retrieval| retrieval.strong_count() > 0);
            retrievals.insert(id, Arc::downgrade(&retrieval));
            retrieval
        })
    }

    fn mark_used(&self, retrieval: &Arc<Retrieval>) {
        let mut cached = self.cached.lock();
        cached.retain(|other| !Arc::ptr_eq(other, retrieval));
        cached.truncate(CACHED_BUFFERS - 1);
        cached.push_front(retrieval.clone());
    }
}

/// Returns the payload of a proven slot, rebuilt from the shards of running validators if necessary.
#[utoipa::path(get, path = "/v1/slots/{slot}/payload", params(("slot" = u64, Path)), responses(
    (status = 200, description = "Bytes that match the record's commitment", content_type = "application/octet-stream"),
    (status = 404, description = "The slot is not saved yet", body = ApiError),
    (status = 410, description = "The slot is empty or a no-op, or its custody has expired", body = ApiError),
    (status = 503, description = "The node lacks the record, or too few shards are reachable", body = ApiError),
))]
pub(crate) async fn get_payload(State(shared): State<Arc<Shared>>, Path(slot): Path<u64>) -> ApiResult<Response> {
    let id = find_payload_id(&shared, Slot(slot))?;
    let retrieval = shared.payloads.join_retrieval(id);
    let slot_duration = Duration::from_nanos(shared.options.config.timing.slot_duration.unsigned_abs());
    let timeout = MIN_TIMEOUT.max(TIMEOUT_SLOTS * slot_duration);
    let result = tokio::time::timeout(timeout, retrieval.get_or_init(|| retrieve_payload(&shared, id))).await;
    let create_timeout_error = |_| create_unavailable_error(id, &format!("it took more than {timeout:?}"));
    // A retry cannot help if the payload has expired during the retrieval.
    let buffer = (result.map_err(create_timeout_error).and_then(Clone::clone))
        .or_else(|error| check_custody(&shared, id.slot).and(Err(error)))?;
    shared.payloads.mark_used(&retrieval);
    Ok(buffer.create_response(retrieval))
}

fn find_payload_id(shared: &Shared, slot: Slot) -> ApiResult<PayloadId> {
    let saved = shared.read_saved_slot(slot)?;
    let Some(block) = saved.block else {
        return Err(ApiError::new(ErrorCode::EmptySlot, format!("slot {slot} is empty, so it has no payload")));
    };
    if saved.record.outcome == Outcome::Noop {
        return Err(ApiError::new(
            ErrorCode::NoopSlot,
            format!("slot {slot} is a no-op, so no node keeps its payload"),
        ));
    }
    check_custody(shared, slot)?;
    Ok(block.get_payload_id())
}

fn check_custody(shared: &Shared, slot: Slot) -> ApiResult<()> {
    let config = &shared.options.config;
    if is_custody_expired(config, slot, shared.get_progress().status.saved_slot) {
        let retention_slots = config.custody_retention_slots.unwrap_or_default();
        let message = format!("the payload of slot {slot} has expired: custody lasts {retention_slots} slots");
        return Err(ApiError::new(ErrorCode::PayloadExpired, message));
    }
    Ok(())
}

async fn retrieve_payload(shared: &Shared, id: PayloadId) -> ApiResult<Arc<Buffer>> {
    let permit = shared.payloads.buffers.acquire_permit().await;
    let (sender, receiver) = oneshot::channel();
    {
        let mut pending = shared.payloads.pending.lock();
        pending.retain(|_, sender| !sender.is_closed());
        pending.insert(id, sender);
    }
    shared.submit_input(Input::PayloadRequested(id))?;
    shared.counters.payload_retrievals.inc();
    let payload = receiver.await.ok().flatten();
    let payload = payload.ok_or_else(|| create_unavailable_error(id, "too few of its shards are reachable"))?;
    let (config, backend) = (&shared.options.config, &shared.options.backend);
    let is_valid = payload.id == id
        && payload.chunks.len() == config.get_chunk_count(id.length) as usize
        && (payload.chunks.iter().zip(0..))
            .all(|(chunk, index)| (chunk.payload, chunk.index) == (id, index) && backend.verify_chunk(chunk));
    if !is_valid {
        return Err(create_unavailable_error(id, "the result does not match the commitment"));
    }
    Ok(shared.payloads.buffers.insert_buffer(backend.get_payload_bytes(&payload), permit))
}

fn create_unavailable_error(id: PayloadId, cause: &str) -> ApiError {
    ApiError::new(ErrorCode::PayloadUnavailable, format!("cannot retrieve the payload of slot {}: {cause}", id.slot))
}
