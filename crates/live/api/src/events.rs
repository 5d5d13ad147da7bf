//! The event stream.
//!
//! An `EventSource` reconnects after a stream has ended, but never after a status other than 200 (HTML Standard, 9.2.3).
//! Only an invalid request therefore gets an error status. Any other error is a comment that ends the stream.
//!
//! No empty line follows a comment. It would dispatch an event without an id, with which a client that has just
//! reconnected may forget its last event id (9.2.6).

use crate::{
    error::{ApiError, ApiResult, ErrorCode, Query},
    handle::Shared,
    records::{BATCH_RECORD_COUNT, RecordBody, format_json},
};
use axum::{
    body::Body,
    extract::State,
    http::{HeaderMap, header},
    response::IntoResponse,
};
use futures_util::stream;
use serde::Deserialize;
use slotsim_types::Slot;
use std::{convert::Infallible, sync::Arc, time::Duration};
use utoipa::IntoParams;

pub(crate) const PATH: &str = "/v1/events";
const HEADERS: [(header::HeaderName, &str); 2] =
    [(header::CONTENT_TYPE, "text/event-stream"), (header::CACHE_CONTROL, "no-cache")];
const KEEP_ALIVE_INTERVAL: Duration = Duration::from_secs(2);
const PUBLICATION_POLL_INTERVAL: Duration = Duration::from_millis(2);

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(crate) struct StreamQuery {
    /// The first slot. The `Last-Event-ID` header overrides it.
    #[param(default = 1)]
    from: Option<u64>,
}

/// Streams every saved record in order, as server-sent events whose id is the slot and whose data is a `Record`.
///
/// The stream waits for a record that the node lacks. After a disk error, or over the connection limit, it ends with a
/// comment that holds an `ApiError`, and the client reconnects.
#[utoipa::path(get, path = PATH,
    params(StreamQuery, ("Last-Event-ID" = Option<u64>, Header, nullable = false, description = "The last slot received from any node")),
    responses((status = 200, description = "One event for each record", content_type = "text/event-stream", body = String)),
)]
pub(crate) async fn stream_records(
    State(shared): State<Arc<Shared>>,
    Query(query): Query<StreamQuery>,
    headers: HeaderMap,
) -> ApiResult<impl IntoResponse> {
    let from = parse_last_event_id(&headers)?.map_or(Slot(query.from.unwrap_or(1).max(1)), |slot| slot + 1);
    let texts = stream::unfold((shared, Some(from)), async |(shared, from)| {
        let (text, next_slot) = read_next_text(&shared, from?).await;
        Some((Ok::<_, Infallible>(text), (shared, next_slot)))
    });
    Ok((HEADERS, Body::from_stream(texts)))
}

/// Returns a stream that reports `error` and ends.
pub(crate) fn create_failed_stream(error: &ApiError) -> impl IntoResponse + Clone + use<> {
    (HEADERS, format_error_comment(error))
}

/// Returns the events from slot `from` on or a comment, and the slot with which the stream continues, if it does.
async fn read_next_text(shared: &Shared, from: Slot) -> (String, Option<Slot>) {
    tokio::task::yield_now().await;
    if tokio::time::timeout(KEEP_ALIVE_INTERVAL, wait_until_visible(shared, from)).await.is_err() {
        return (":\n".into(), Some(from));
    }
    match shared.read_records(from, BATCH_RECORD_COUNT) {
        Ok(records) => (records.iter().map(format_event).collect(), Some(from + records.len() as u64)),
        Err(error) => (format_error_comment(&error), None),
    }
}

/// Returns once the node has saved `slot` and may show it.
async fn wait_until_visible(shared: &Shared, slot: Slot) {
    let (mut progress, get_published_slot) = (shared.progress.subscribe(), &shared.options.get_published_slot);
    loop {
        drop(progress.wait_for(|progress| progress.status.saved_slot >= slot).await);
        let published_slot = get_published_slot();
        if published_slot >= slot {
            return;
        }
        let _guard = shared.publication_lock.lock().await;
        while get_published_slot() == published_slot {
            tokio::time::sleep(PUBLICATION_POLL_INTERVAL).await;
        }
    }
}

fn format_event(record: &RecordBody) -> String {
    format!("id: {}\ndata: {}\n\n", record.slot, format_json(record))
}

fn format_error_comment(error: &ApiError) -> String {
    format!(": {}\n", format_json(error))
}

fn parse_last_event_id(headers: &HeaderMap) -> ApiResult<Option<Slot>> {
    let Some(value) = headers.get("last-event-id").filter(|value| !value.is_empty()) else { return Ok(None) };
    match value.to_str().ok().and_then(|text| text.parse().ok()) {
        Some(slot) => Ok(Some(Slot(slot))),
        None => Err(ApiError::new(ErrorCode::InvalidRequest, format!("Last-Event-ID is {value:?}; expected a slot"))),
    }
}
