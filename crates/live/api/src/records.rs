//! The status and saved records.

use crate::{
    error::{ApiError, ApiResult, ErrorCode, Path, Query},
    generations::GenerationBody,
    handle::Shared,
};
use axum::{
    Json,
    body::Body,
    extract::State,
    http::header::{CONTENT_LENGTH, CONTENT_TYPE},
    response::{IntoResponse, Response},
};
use futures_util::stream;
use serde::{Deserialize, Serialize};
use slotsim_types::{Block, Digest, MILLISECOND, Outcome, Record, Slot, Status};
use std::sync::Arc;
use utoipa::{IntoParams, ToSchema};

const DEFAULT_LIMIT: u32 = 100;
const MAX_LIMIT: u32 = 1000;
/// Records that a response holds while its client stalls.
pub(crate) const BATCH_RECORD_COUNT: u32 = 32;

#[derive(Serialize, ToSchema)]
pub(crate) struct StatusBody {
    /// False from a restart until the node has the chain. It serves the latest records only while this is true.
    is_caught_up: bool,
    /// The node is caught up and has stored every unexpired shard, except those of lost payloads. Wait for it before
    /// replacing the next disk.
    ready: bool,
    /// The slot of the node's clock.
    slot: u64,
    /// The run's clock, from the start of slot 0 and without this node's clock error. It need not keep pace with the wall
    /// clock. Null before slot 1, while the node's process waits for its start, and once its host may have been failed over.
    run_time_ms: Option<u64>,
    /// The node serves every record up to this slot. It is the latest saved slot only if `is_caught_up` is true.
    saved_slot: u64,
    /// Unexpired shards that the node lacks, those of lost payloads included.
    missing_shard_count: usize,
    /// The generation in which the node runs; null until its host agent has told it, which precedes any record.
    #[schema(required)]
    generation: Option<GenerationBody>,
}

/// The final result of one slot. The nullable fields are null exactly if the outcome is `empty`.
#[derive(Serialize, ToSchema)]
#[schema(as = Record)]
pub(crate) struct RecordBody {
    pub slot: u64,
    #[schema(value_type = String, pattern = "^(proven|noop|empty)$")]
    outcome: Outcome,
    #[schema(value_type = Option<String>)]
    block_id: Option<Digest>,
    #[schema(value_type = Option<String>)]
    parent_id: Option<Digest>,
    /// The builder's index among the builders.
    builder: Option<u32>,
    #[schema(value_type = Option<String>)]
    payload_commitment: Option<Digest>,
    #[schema(value_type = String)]
    pre_state: Digest,
    #[schema(value_type = String)]
    post_state: Digest,
}

impl From<Record> for RecordBody {
    fn from(record: Record) -> RecordBody {
        let Record { slot, outcome, block_id, parent_id, builder, payload_commitment, pre_state, post_state } = record;
        RecordBody { slot: slot.0, outcome, block_id, parent_id, builder, payload_commitment, pre_state, post_state }
    }
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(crate) struct RangeQuery {
    /// The first slot.
    #[param(default = 1)]
    from: Option<u64>,
    /// The maximum number of records.
    #[param(minimum = 1, maximum = 1000, default = 100)]
    limit: Option<u32>,
}

/// The blocks that determine a record (V5).
pub(crate) struct SavedSlot {
    pub record: Record,
    /// `None` if the slot is empty.
    pub block: Option<Arc<Block>>,
    /// The first block above the slot.
    pub successor: Arc<Block>,
}

impl Shared {
    /// Returns the status if `slot` is saved. A recovering node cannot tell whether a record that it lacks exists (R3).
    fn check_saved(&self, slot: Slot) -> ApiResult<Status> {
        let status = self.get_progress().status;
        if slot == Slot::GENESIS {
            Err(ApiError::new(ErrorCode::NotFound, "slot 0 has no record; slots start at 1"))
        } else if slot <= status.saved_slot {
            Ok(status)
        } else if status.is_caught_up {
            let message = format!("slot {slot} is not saved yet; the latest saved slot is {}", status.saved_slot);
            Err(ApiError::new(ErrorCode::NotSaved, message))
        } else {
            Err(create_not_ready_error(&format!("the record of slot {slot}")))
        }
    }

    /// Returns between one and `limit` consecutive saved records.
    pub fn read_records(&self, from: Slot, limit: u32) -> ApiResult<Vec<RecordBody>> {
        let saved_count = self.check_saved(from)?.saved_slot.0 - from.0 + 1;
        let records = self.check_read(self.options.reader.read_records(from, saved_count.min(limit.into()) as u32))?;
        if records.is_empty() {
            return Err(create_corruption_error(from));
        }
        Ok(records.into_iter().map(RecordBody::from).collect())
    }

    pub fn read_saved_slot(&self, slot: Slot) -> ApiResult<SavedSlot> {
        self.check_saved(slot)?;
        let mut blocks = self.options.reader.iter_blocks(slot - 1);
        let mut read_block = || self.check_read(blocks.next().ok_or_else(|| create_corruption_error(slot))?);
        let first = read_block()?;
        let successor = if first.slot == slot { read_block()? } else { first.clone() };
        let record = Record::derive(&self.options.config, slot, &first, &successor);
        Ok(SavedSlot { record, block: (first.slot == slot).then_some(first), successor })
    }
}

pub(crate) fn create_not_ready_error(subject: &str) -> ApiError {
    ApiError::new(
        ErrorCode::NotReady,
        format!("not ready: the node is recovering and lacks {subject}; try another node"),
    )
}

pub(crate) fn create_corruption_error(slot: Slot) -> ApiError {
    ApiError::new(ErrorCode::DiskError, format!("the node's copy of slot {slot} is corrupt; try another node"))
}

/// Returns the node's progress.
#[utoipa::path(get, path = "/v1/status", responses((status = 200, description = "The status", body = StatusBody)))]
pub(crate) async fn get_status(State(shared): State<Arc<Shared>>) -> Json<StatusBody> {
    let progress = shared.get_progress();
    let (time, current_slot) = shared.read_clock();
    Json(StatusBody {
        is_caught_up: progress.status.is_caught_up,
        ready: shared.is_ready(&progress.status),
        slot: current_slot.0,
        run_time_ms: (time >= shared.options.config.get_slot_start(Slot(1)) && (shared.options.is_time_current)())
            .then_some((time.as_nanos() / MILLISECOND) as u64),
        saved_slot: progress.status.saved_slot.0,
        missing_shard_count: progress.status.missing_shard_count,
        generation: shared.generations.lock().last().map(GenerationBody::new),
    })
}

/// Returns the saved record of one slot.
#[utoipa::path(get, path = "/v1/slots/{slot}", params(("slot" = u64, Path)), responses(
    (status = 200, description = "The record", body = RecordBody),
    (status = 404, description = "The slot is not saved yet", body = ApiError),
    (status = 503, description = "The node is recovering and lacks the record", body = ApiError),
))]
pub(crate) async fn get_record(
    State(shared): State<Arc<Shared>>,
    Path(slot): Path<u64>,
) -> ApiResult<Json<RecordBody>> {
    Ok(Json(shared.read_saved_slot(Slot(slot))?.record.into()))
}

/// Returns the record of the latest saved slot.
#[utoipa::path(get, path = "/v1/slots/latest", responses(
    (status = 200, description = "The record", body = RecordBody),
    (status = 404, description = "No slot is saved yet", body = ApiError),
    (status = 503, description = "The node is recovering", body = ApiError),
))]
pub(crate) async fn get_latest_record(State(shared): State<Arc<Shared>>) -> ApiResult<Json<RecordBody>> {
    let status = shared.get_progress().status;
    if !status.is_caught_up {
        return Err(create_not_ready_error("the latest slot"));
    }
    Ok(Json(shared.read_saved_slot(status.saved_slot.max(Slot(1)))?.record.into()))
}

/// Returns consecutive saved records.
#[utoipa::path(get, path = "/v1/slots", params(RangeQuery), responses(
    (status = 200, description = "At least one record", body = Vec<RecordBody>),
    (status = 404, description = "Slot `from` is not saved yet", body = ApiError),
    (status = 503, description = "The node is recovering and lacks slot `from`, or a record in the range is corrupt", body = ApiError),
))]
pub(crate) async fn list_records(
    State(shared): State<Arc<Shared>>,
    Query(query): Query<RangeQuery>,
) -> ApiResult<Response> {
    let limit = query.limit.unwrap_or(DEFAULT_LIMIT);
    if !(1..=MAX_LIMIT).contains(&limit) {
        return Err(ApiError::new(ErrorCode::InvalidRequest, format!("limit is {limit}; expected 1 to {MAX_LIMIT}")));
    }
    let from = Slot(query.from.unwrap_or(1).max(1));
    let saved_slot = shared.get_progress().status.saved_slot;
    let records = shared.read_records(from, limit)?;
    let record_count = records.len() as u32;
    // A client takes a short page for the end of the saved records.
    let next_slot = from + u64::from(record_count);
    if record_count < limit && next_slot <= saved_slot {
        return Err(create_corruption_error(next_slot));
    }
    if record_count <= BATCH_RECORD_COUNT {
        return Ok(Json(records).into_response());
    }
    // That read gave the status and the length. The body reads the records again as its client accepts them.
    let headers =
        [(CONTENT_TYPE, "application/json".into()), (CONTENT_LENGTH, format_json(&records).len().to_string())];
    let batches = (0..record_count).step_by(BATCH_RECORD_COUNT as usize).map(move |offset| {
        let (slot, count) = (from + u64::from(offset), BATCH_RECORD_COUNT.min(record_count - offset));
        let records = shared.read_records(slot, count).ok().filter(|records| records.len() == count as usize);
        // An error closes the connection short of its Content-Length.
        let texts: Vec<_> = records.ok_or("cannot read the records again")?.iter().map(format_json).collect();
        Ok::<_, &str>([if offset == 0 { "[" } else { "," }, &texts.join(",")].concat())
    });
    Ok((headers, Body::from_stream(stream::iter(batches.chain([Ok("]".into())])))).into_response())
}

pub(crate) fn format_json(body: &impl Serialize) -> String {
    serde_json::to_string(body).expect("the body is valid JSON")
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{ApiOptions, test_chain::*};
    use futures_util::StreamExt;
    use slotsim_types::{Config, NodeId, ProtocolTime};

    /// Returns the state of a node that has saved `saved_slot`, and whose store has the records up to slot 199.
    fn create_state(saved_slot: Slot) -> (Arc<Shared>, tempfile::TempDir) {
        let (config, directory) = (Arc::new(Config::new_uniform(4, 1)), tempfile::tempdir().unwrap());
        let mut chain = vec![create_genesis(&config)];
        for slot in 1..=200 {
            chain.push(create_child(&config, chain.last().unwrap(), create_payload_id(Slot(slot), 10), true));
        }
        let mut store = slotsim_store::Store::open(directory.path(), config.clone(), NodeId(4)).unwrap().0;
        store.append(create_commit(&config, &chain[1..])).unwrap();
        let options = ApiOptions {
            backend: Arc::new(slotsim_backend::ModelledBackend::new(config.clone())),
            config,
            node: NodeId(4),
            shard_reader: store.get_reader(),
            list_shard_sources: Box::new(|_| Default::default()),
            list_api_addresses: Box::new(Arc::default),
            reader: store.get_reader(),
            journal: None,
            on_read_failure: |error| panic!("{error}"),
            spill_directory: directory.path().into(),
            get_public_keys: Box::new(|| unreachable!()),
            get_time: Box::new(|| ProtocolTime::ZERO),
            get_clock_offset: Box::new(|_| 0),
            is_time_current: Box::new(|| true),
            is_generation_current: Box::new(|| true),
            has_pending_damage: Box::new(|| false),
            synchronize_log: Box::new(|_| false),
            commit_transfers: Box::new(|_| false),
            read_logged_transfers: Box::new(|| None),
            iter_logged_transfers: Box::new(|| unreachable!()),
            get_latest_generation: Box::new(|| 0),
            get_published_slot: Box::new(|| Slot(u64::MAX)),
            wake_node: Box::new(|| {}),
            has_only_records: false,
        };
        let shared =
            Arc::new(Shared::new(options, tokio::sync::mpsc::unbounded_channel().0, tokio::sync::mpsc::channel(1).0));
        shared.progress.send_modify(|progress| progress.status.saved_slot = saved_slot);
        (shared, directory)
    }

    #[tokio::test]
    async fn range_is_short_only_at_the_saved_slot() {
        for (saved_slot, limit, expected) in [(199, 11, 200), (200, 10, 200), (200, 11, 503)] {
            let (shared, _directory) = create_state(Slot(saved_slot));
            let response = list_records(State(shared), Query(RangeQuery { from: Some(190), limit: Some(limit) })).await;
            assert_eq!(response.into_response().status(), expected, "saved slot {saved_slot}, limit {limit}");
        }
    }

    #[tokio::test]
    async fn range_response_holds_one_batch_at_a_time() {
        let (shared, _directory) = create_state(Slot(199));
        let response =
            list_records(State(shared), Query(RangeQuery { from: None, limit: Some(1000) })).await.into_response();
        let content_length = response.headers().get(CONTENT_LENGTH).cloned();
        let lengths: Vec<_> = response.into_body().into_data_stream().map(|part| part.unwrap().len()).collect().await;
        assert!(lengths.iter().all(|&length| length <= 16_384), "{lengths:?}");
        assert_eq!(content_length, Some(lengths.iter().sum::<usize>().into()));
    }
}
