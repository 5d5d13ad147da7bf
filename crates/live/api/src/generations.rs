//! The generations of the run, by which a client tells one history from another.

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
    /// Null if the wall clock has kept running on some host, so that no other history begins here.
    first_slot: Option<u64>,
}

impl GenerationBody {
    pub fn new(shared: &Shared, &GenerationStart { number, id, time }: &GenerationStart) -> GenerationBody {
        GenerationBody {
            number,
            id: format!("{id:016x}"),
            first_slot: time.map(|time| shared.options.config.get_slot_at(time).0),
        }
    }
}

/// Returns the generations from which the node's history descends, the current one last.
#[utoipa::path(get, path = "/v1/generations", responses(
    (status = 200, description = "The generations", body = Vec<GenerationBody>),
))]
pub(crate) async fn list_generations(State(shared): State<Arc<Shared>>) -> Json<Vec<GenerationBody>> {
    Json(shared.generations.lock().iter().map(|start| GenerationBody::new(&shared, start)).collect())
}
