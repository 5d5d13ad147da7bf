//! The task that obtains one payload from the node, for all the requests that wait for it.

use crate::{
    buffers::Buffer,
    error::{ApiError, ApiResult, ErrorCode},
    handle::Shared,
    payload_cache::{RetrievalState, RetrievalTask},
    timeout::wait_while_progressing,
};
use slotsim_types::{Config, Input, Payload, PayloadId, SECOND};
use std::{
    pin::pin,
    sync::{Arc, atomic::Ordering},
};
use tokio::sync::{OwnedSemaphorePermit, SemaphorePermit};

/// A retrieval makes validators send this multiple of its payload: every shard, and a copy from the rebuilder.
const TRAFFIC_FACTOR: f64 = 4.0;
/// If every node uses its whole window, the traffic occupies the validators' uplinks or its downlink for this share of a slot.
const QUEUE_SLOTS: f64 = 0.5;
/// A retrieval counts against the window for at most this long. The traffic of its first requests has then left the links.
const WINDOW_TIMEOUT_SLOTS: u32 = 2;

/// Returns the total length of the payloads that one node may retrieve for clients at a time.
pub(crate) fn compute_window_bytes(config: &Config, downlink_bits_per_second: u64) -> u32 {
    let median_bytes_per_second = config.get_median_uplink() as f64 / 8.0;
    let queue_seconds = QUEUE_SLOTS * config.timing.slot_duration as f64 / SECOND as f64;
    let uplinks_per_node = f64::from(config.validator_count) / config.get_node_count() as f64;
    let bytes_per_second = (median_bytes_per_second * uplinks_per_node).min(downlink_bits_per_second as f64 / 8.0);
    ((bytes_per_second * queue_seconds / TRAFFIC_FACTOR) as u32).max(1)
}

pub(crate) async fn run_retrieval(shared: Arc<Shared>, id: PayloadId, task: RetrievalTask) {
    let payloads = &shared.payloads;
    let acquire_permits =
        async { (payloads.buffers.acquire_permit().await, payloads.acquire_window_share(id.length).await) };
    let result = tokio::select! {
        biased;
        () = task.state.closed() => return,
        (_permit, window_share) = acquire_permits => {
            task.state.send_replace(RetrievalState::Started);
            match request_until_abandoned(&shared, id, &task, window_share).await {
                Some(Ok(payload)) => buffer_payload(&shared, id, payload, payloads.buffers.acquire_copy_permit().await),
                Some(Err(error)) => Err(error),
                None => return,
            }
        }
        // A payload that the node holds does not wait for retrievals that need other nodes.
        Some(payload) = find_held_payload(&shared, id) => {
            buffer_payload(&shared, id, payload, payloads.buffers.acquire_copy_permit().await)
        }
    };
    task.state.send_replace(RetrievalState::Ended(result));
}

async fn find_held_payload(shared: &Shared, id: PayloadId) -> Option<Payload> {
    let receiver = shared.payloads.register_lookup(id);
    (shared.options.wake_node)();
    receiver.await.ok().flatten()
}

/// Returns `None` if every client has left. The answers that are in transit then still count against the window.
async fn request_until_abandoned(
    shared: &Shared,
    id: PayloadId,
    task: &RetrievalTask,
    window_share: SemaphorePermit<'_>,
) -> Option<ApiResult<Payload>> {
    let mut result = pin!(request_payload(shared, id, task));
    let mut window_expiry = pin!(futures_util::future::maybe_done(async move {
        let timeout = WINDOW_TIMEOUT_SLOTS * shared.get_slot_duration();
        wait_while_progressing(std::future::pending::<()>(), timeout, &shared.options.get_time, || 0).await;
        drop(window_share);
    }));
    let mut is_in_window = true;
    loop {
        tokio::select! {
            biased;
            result = &mut result => return Some(result),
            () = task.state.closed() => break,
            () = &mut window_expiry, if is_in_window => is_in_window = false,
        }
    }
    // If the node's queue is full, its retrieval ends at its own timeout.
    let _ = shared.submit_input(Input::PayloadRequestCancelled(id));
    tokio::select! {
        _ = result => None,
        () = window_expiry => None,
    }
}

async fn request_payload(shared: &Shared, id: PayloadId, task: &RetrievalTask) -> ApiResult<Payload> {
    shared.counters.payload_retrievals.inc();
    loop {
        let receiver = shared.payloads.register_request(id);
        shared.submit_input(Input::PayloadRequested(id))?;
        if let Ok(Some(payload)) = receiver.await {
            shared.payloads.success_count.fetch_add(1, Ordering::Relaxed);
            return Ok(payload);
        }
        // A request that joined during this attempt has not had its full timeout.
        if task.state.is_closed() || !task.has_late_request.swap(false, Ordering::Relaxed) {
            return Err(create_unavailable_error(id, "too few of its shards are reachable"));
        }
    }
}

fn buffer_payload(
    shared: &Shared,
    id: PayloadId,
    payload: Payload,
    copy_permit: OwnedSemaphorePermit,
) -> ApiResult<Arc<Buffer>> {
    let (config, backend) = (&shared.options.config, &shared.options.backend);
    let is_valid = payload.id == id
        && payload.chunks.len() == config.get_chunk_count(id.length) as usize
        && (payload.chunks.iter().zip(0..))
            .all(|(chunk, index)| (chunk.payload, chunk.index) == (id, index) && backend.verify_chunk(chunk));
    if !is_valid {
        return Err(create_unavailable_error(id, "the result does not match the commitment"));
    }
    Ok(shared.payloads.buffers.insert_buffer(backend.get_payload_bytes(&payload), copy_permit))
}

pub(crate) fn create_unavailable_error(id: PayloadId, cause: &str) -> ApiError {
    ApiError::new(ErrorCode::PayloadUnavailable, format!("cannot retrieve the payload of slot {}: {cause}", id.slot))
}
