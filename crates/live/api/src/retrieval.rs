//! The task that obtains one payload, for all the requests that wait for it.

use crate::{
    buffers::Buffer,
    error::{ApiError, ApiResult, ErrorCode},
    handle::Shared,
    payload_cache::{RetrievalState, ShardJob},
};
use slotsim_core::CollectionResult;
use slotsim_types::{Payload, PayloadId};
use std::{
    sync::{Arc, atomic::Ordering},
    time::Duration,
};
use tokio::sync::{oneshot, watch};

/// A node that is in a long handler does not delay a download by more than this.
const LOOKUP_TIMEOUT: Duration = Duration::from_millis(20);

pub(crate) async fn run_retrieval(shared: Arc<Shared>, id: PayloadId, state: watch::Sender<RetrievalState>) {
    tokio::select! {
        biased;
        () = state.closed() => {}
        result = retrieve_payload(&shared, id, &state) => drop(state.send_replace(RetrievalState::Ended(result))),
    }
}

async fn retrieve_payload(
    shared: &Shared,
    id: PayloadId,
    state: &watch::Sender<RetrievalState>,
) -> ApiResult<Arc<Buffer>> {
    let (buffers, backend) = (&shared.payloads.buffers, shared.options.backend.clone());
    // A payload that the node holds does not wait for retrievals that need other nodes.
    if let Some(payload) = find_held_payload(shared, id).await {
        let copy_permit = buffers.acquire_copy_permit().await;
        return Ok(buffers.insert_buffer(backend.get_payload_bytes(&payload), copy_permit));
    }
    let _permit = buffers.acquire_permit().await;
    state.send_replace(RetrievalState::Started);
    shared.counters.payload_retrievals.inc();
    let ((result, receiver), timeout) = (oneshot::channel(), shared.get_payload_timeout());
    shared.payloads.submit_job(ShardJob { payload: id, timeout, result });
    let shards = match receiver.await {
        Ok(CollectionResult::Complete(shards)) => shards,
        Ok(CollectionResult::Unavailable) => {
            return Err(create_unavailable_error(id, "too few validators hold a shard"));
        }
        Err(_) => return Err(create_timeout_error(id, timeout)),
    };
    let rebuild_permit = buffers.acquire_rebuild_permit().await;
    let rebuild = tokio::task::spawn_blocking(move || {
        let encoded = backend.rebuild_payload(id, &shards)?;
        Some((backend.get_payload_bytes(&encoded.get_payload()), rebuild_permit))
    });
    let (bytes, _rebuild_permit) = (rebuild.await.expect("a rebuild does not panic"))
        .ok_or_else(|| create_unavailable_error(id, "its shards do not encode it"))?;
    let copy_permit = buffers.acquire_copy_permit().await;
    shared.has_rebuilt.store(true, Ordering::Relaxed);
    shared.payloads.success_count.fetch_add(1, Ordering::Relaxed);
    Ok(buffers.insert_buffer(bytes, copy_permit))
}

/// Returns the payload if the node has it in memory, and it matches its commitment.
async fn find_held_payload(shared: &Shared, id: PayloadId) -> Option<Payload> {
    let (config, backend) = (&shared.options.config, &shared.options.backend);
    let receiver = shared.payloads.register_lookup(id);
    (shared.options.wake_node)();
    let payload = tokio::time::timeout(LOOKUP_TIMEOUT, receiver).await.ok()?.ok()??;
    let is_valid = payload.id == id
        && payload.chunks.len() == config.get_chunk_count(id.length) as usize
        && (payload.chunks.iter().zip(0..))
            .all(|(chunk, index)| (chunk.payload, chunk.index) == (id, index) && backend.verify_chunk(chunk));
    is_valid.then_some(payload)
}

fn create_unavailable_error(id: PayloadId, cause: &str) -> ApiError {
    ApiError::new(ErrorCode::PayloadUnavailable, format!("cannot retrieve the payload of slot {}: {cause}", id.slot))
}

pub(crate) fn create_timeout_error(id: PayloadId, timeout: Duration) -> ApiError {
    let message = format!("too few validators sent their shard of slot {} within {timeout:?}", id.slot);
    ApiError::new(ErrorCode::PayloadTimeout, message)
}
