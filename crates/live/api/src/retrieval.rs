//! The task that obtains one payload, for all the requests that wait for it.

use crate::{
    buffers::Buffer,
    error::{ApiError, ApiResult, ErrorCode},
    handle::Shared,
    payload_cache::{RetrievalState, ShardJob},
};
use slotsim_core::CollectionResult;
use slotsim_types::{Fragment, Payload, PayloadId};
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
    let (buffers, backend) = (&shared.payloads.buffers, &shared.options.backend);
    // A payload that the node holds does not wait for retrievals that need other nodes.
    if let Some(payload) = find_held_payload(shared, id).await {
        let copy_permit = buffers.acquire_copy_permit().await;
        return Ok(buffers.insert_buffer(backend.get_payload_bytes(&payload), copy_permit));
    }
    let _permit = buffers.acquire_permit().await;
    shared.counters.payload_retrievals.inc();
    // A rebuild verifies the whole payload against its commitment on another thread. The API's thread, which limits the
    // rate of downloads, verifies single shards only to find a wrong one (journal/decisions/downloads.md).
    for verifies_shards in [false, true] {
        let shards = collect_shards(shared, id, verifies_shards, state.clone()).await?;
        let (rebuild_permit, backend) = (buffers.acquire_rebuild_permit().await, backend.clone());
        let rebuild = tokio::task::spawn_blocking(move || {
            let encoded = backend.rebuild_payload(id, &shards)?;
            Some((backend.get_payload_bytes(&encoded.get_payload()), rebuild_permit))
        });
        if let Some((bytes, _rebuild_permit)) = rebuild.await.expect("a rebuild does not panic") {
            let copy_permit = buffers.acquire_copy_permit().await;
            shared.has_rebuilt.store(true, Ordering::Relaxed);
            shared.payloads.success_count.fetch_add(1, Ordering::Relaxed);
            return Ok(buffers.insert_buffer(bytes, copy_permit));
        }
    }
    Err(create_unavailable_error(id, "its shards do not encode it"))
}

async fn collect_shards(
    shared: &Shared,
    id: PayloadId,
    verifies_shards: bool,
    state: watch::Sender<RetrievalState>,
) -> ApiResult<Vec<Fragment>> {
    let ((result, receiver), timeout) = (oneshot::channel(), shared.get_payload_timeout());
    shared.payloads.submit_job(ShardJob { payload: id, timeout, verifies_shards, result, state });
    match receiver.await {
        Ok(CollectionResult::Complete(shards)) => Ok(shards),
        Ok(CollectionResult::Unavailable) => Err(create_unavailable_error(id, "too few validators hold a shard")),
        Err(_) => Err(create_timeout_error(id, timeout)),
    }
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
