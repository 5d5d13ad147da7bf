//! The generations of the run, by which a client tells one history from another.

use crate::error::{ApiError, ApiResult, ErrorCode};
use crate::handle::{GenerationStart, Shared};
use axum::{Json, extract::State};
use serde::Serialize;
use std::sync::Arc;
use utoipa::ToSchema;

#[derive(Serialize, ToSchema)]
pub(crate) struct GenerationBody {
    /// Increases with each recovery, not always by 1.
    number: u64,
    /// 16 random hexadecimal digits, which differ between two histories of a run.
    id: String,
    /// The first slot that was not saved at its start. Null if the wall clock has kept running on some host, so that no other history begins here.
    first_slot: Option<u64>,
}

impl GenerationBody {
    pub fn new(&GenerationStart { number, id, first_slot }: &GenerationStart) -> GenerationBody {
        GenerationBody { number, id: format!("{id:016x}"), first_slot: first_slot.map(|slot| slot.0) }
    }
}

/// Returns the generations from which the node's history descends, the current one last.
#[utoipa::path(get, path = "/v1/generations", responses(
    (status = 200, description = "The generations", body = Vec<GenerationBody>),
    (status = 503, description = "The node may lack the current generation", body = ApiError),
))]
pub(crate) async fn list_generations(State(shared): State<Arc<Shared>>) -> ApiResult<Json<Vec<GenerationBody>>> {
    // A client takes a generation that the list lacks for one of another history.
    let (latest_number, generations) = ((shared.options.get_latest_generation)(), shared.generations.lock());
    if generations.last().map_or(0, |it| it.number) < latest_number || !(shared.options.is_generation_current)() {
        return Err(ApiError::new(
            ErrorCode::NotReady,
            "not ready: the node may lack the current generation; try again",
        ));
    }
    Ok(Json(generations.iter().map(GenerationBody::new).collect()))
}
