//! Payload downloads.

use crate::{
    buffers::Buffer,
    error::{ApiError, ApiResult, ErrorCode, Path},
    handle::Shared,
    payload_cache::{Retrieval, RetrievalState},
    records::create_not_ready_error,
    retrieval::{create_timeout_error, run_retrieval},
    spill::PART_BYTES,
    timeout::{Expiry, wait_while_progressing},
};
use axum::{
    body::Body,
    extract::State,
    http::header::{CONTENT_LENGTH, CONTENT_TYPE},
    response::{IntoResponse, Response},
};
use futures_util::stream;
use slotsim_store::is_custody_expired;
use slotsim_types::{Outcome, PayloadId, Slot};
use std::sync::{Arc, atomic::Ordering};

/// Returns the payload of a proven slot, rebuilt from the shards of running validators if necessary.
#[utoipa::path(get, path = "/v1/slots/{slot}/payload", params(("slot" = u64, Path)), responses(
    (status = 200, description = "Bytes that match the record's commitment", content_type = "application/octet-stream"),
    (status = 404, description = "The slot is not saved yet", body = ApiError),
    (status = 410, description = "The slot is empty or a no-op, or its custody has expired", body = ApiError),
    (status = 503, description = "The node lacks the record or is overloaded, or too few shards are reachable", body = ApiError),
))]
pub(crate) async fn get_payload(State(shared): State<Arc<Shared>>, Path(slot): Path<u64>) -> ApiResult<Response> {
    let id = find_payload_id(&shared, Slot(slot))?;
    let source = wait_for_buffer(&shared, id, QueueTimeout::Fixed).await?;
    shared.payloads.mark_used(&source.retrieval);
    let part_count = (id.length as usize).div_ceil(PART_BYTES);
    let parts = stream::try_unfold((shared, source, 0), move |(shared, mut source, part_index)| async move {
        if part_index == part_count {
            return Ok::<_, String>(None);
        }
        loop {
            if let Some(part) = source.buffer.read_part(part_index) {
                return Ok(Some((part, (shared, source, part_index + 1))));
            }
            // The buffer was evicted. An error closes the connection short of its Content-Length.
            source = wait_for_buffer(&shared, id, QueueTimeout::ResetOnProgress)
                .await
                .map_err(|_| format!("cannot retrieve slot {} again", id.slot))?;
        }
    });
    let headers = [(CONTENT_TYPE, "application/octet-stream".into()), (CONTENT_LENGTH, id.length.to_string())];
    Ok((headers, Body::from_stream(parts)).into_response())
}

/// What a response reads from.
struct Source {
    buffer: Arc<Buffer>,
    /// Lets other requests find the buffer.
    retrieval: Arc<Retrieval>,
    /// Makes a node that stops wait for this response.
    _is_stopping: tokio::sync::watch::Receiver<bool>,
}

#[derive(Clone, Copy, PartialEq)]
enum QueueTimeout {
    Fixed,
    /// For a response whose head is sent, which can no longer report `overloaded`.
    ResetOnProgress,
}

async fn wait_for_buffer(shared: &Arc<Shared>, id: PayloadId, queue_timeout: QueueTimeout) -> ApiResult<Source> {
    let retrieval =
        shared.payloads.join_retrieval(id, |task| drop(tokio::spawn(run_retrieval(shared.clone(), id, task))));
    let mut is_stopping = shared.is_stopping.subscribe();
    let result = tokio::select! {
        biased;
        result = wait_for_result(shared, &retrieval, id, queue_timeout) => result,
        _ = is_stopping.wait_for(|&is_stopping| is_stopping) => {
            Err(ApiError::new(ErrorCode::NotReady, "the node is stopping"))
        }
    };
    // A retry cannot help if the payload has expired during the retrieval.
    let buffer = result.or_else(|error| check_custody(shared, id.slot).and(Err(error)))?;
    Ok(Source { buffer, retrieval, _is_stopping: is_stopping })
}

async fn wait_for_result(
    shared: &Shared,
    retrieval: &Retrieval,
    id: PayloadId,
    queue_timeout: QueueTimeout,
) -> ApiResult<Arc<Buffer>> {
    let timeout = shared.get_payload_timeout();
    let mut state = retrieval.state.clone();
    loop {
        let is_queued = match &*state.borrow_and_update() {
            RetrievalState::Ended(result) => return result.clone(),
            state => matches!(state, RetrievalState::Queued),
        };
        let get_progress = || match (is_queued, queue_timeout) {
            (true, QueueTimeout::Fixed) => 0,
            // The successes of other retrievals are progress only for one that is queued behind them.
            (true, QueueTimeout::ResetOnProgress) => shared.payloads.success_count.load(Ordering::Relaxed),
            // A recovery may have replaced the validators, after which the run's clock catches up at full speed.
            (false, _) => (shared.options.get_latest_generation)(),
        };
        let (get_time, is_time_current) = (&shared.options.get_time, &shared.options.is_time_current);
        match wait_while_progressing(state.changed(), timeout, get_time, is_time_current, get_progress).await {
            Ok(Ok(())) => {}
            Err(Expiry::ClockWait(duration)) => {
                let message = format!(
                    "the payload of slot {} is not retrieved, and the run's clock has not advanced for {}s",
                    id.slot,
                    duration.as_secs()
                );
                return Err(ApiError::new(ErrorCode::NotReady, message));
            }
            _ if is_queued => {
                let message =
                    format!("the payload of slot {} was queued behind other retrievals for {timeout:?}", id.slot);
                return Err(ApiError::new(ErrorCode::Overloaded, message));
            }
            _ => return Err(create_timeout_error(id, timeout)),
        }
    }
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
    let (config, status) = (&shared.options.config, shared.get_progress().status);
    if is_custody_expired(config, slot, status.saved_slot) {
        let retention_slots = config.custody_retention_slots.unwrap_or_default();
        let message = format!("the payload of slot {slot} has expired: custody lasts {retention_slots} slots");
        return Err(ApiError::new(ErrorCode::PayloadExpired, message));
    }
    // Other nodes may have called the payload expired, and so may this one before its restart.
    if !status.is_caught_up && is_custody_expired(config, slot, (shared.options.get_published_slot)()) {
        return Err(create_not_ready_error(&format!("the records that may have expired the payload of slot {slot}")));
    }
    Ok(())
}
