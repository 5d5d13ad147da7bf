//! The routes and their OpenAPI description.

use crate::{
    error::{ApiError, ErrorCode},
    events, generations,
    handle::Shared,
    metrics, payloads, proofs, records,
    throttle::{Throttle, throttle_request},
    transactions,
};
use axum::{
    Router,
    extract::Request,
    http::{Method, Uri, header},
    middleware::{from_fn_with_state, map_request},
    routing::get,
};
use bytes::Bytes;
use serde_json::Value;
use std::{future::ready, sync::Arc};
use utoipa::{
    OpenApi,
    openapi::{self, Content, Ref, ResponseBuilder},
};
use utoipa_axum::{
    router::{OpenApiRouter, UtoipaMethodRouterExt},
    routes,
};

#[derive(OpenApi)]
#[openapi(info(title = "slotsim node", description = "Saved records, payloads and proofs of one node of a live run."))]
struct Description;

pub(crate) fn create_router(shared: Arc<Shared>) -> Router {
    let mut node_routes = OpenApiRouter::new()
        .routes(routes!(payloads::get_payload))
        .routes(routes!(transactions::submit_transfer))
        .routes(routes!(transactions::get_transfer))
        .routes(routes!(transactions::get_account));
    if shared.options.has_only_records {
        let message = "downloads, transfers and accounts need a sequential run; this one was started with --segments";
        let error = ApiError::new(ErrorCode::SequentialRunRequired, message);
        node_routes = node_routes.route_layer(map_request(move |_: Request| ready(Err::<Request, _>(error.clone()))));
    }
    let (router, mut description) = OpenApiRouter::with_openapi(Description::openapi())
        .routes(routes!(records::list_records))
        // The layer applies only to the route above it.
        .route_layer(from_fn_with_state(Throttle::default(), throttle_request))
        .routes(routes!(records::get_status))
        .routes(routes!(generations::list_generations))
        .routes(routes!(records::get_latest_record))
        .routes(routes!(records::get_record))
        .routes(routes!(events::stream_records).layer(from_fn_with_state(Throttle::default(), throttle_request)))
        .routes(routes!(proofs::get_genesis))
        .routes(routes!(proofs::get_proof))
        .routes(routes!(proofs::get_certificate))
        .merge(node_routes)
        .routes(routes!(metrics::get_metrics))
        .split_for_parts();
    add_common_responses(&mut description);
    let mut description = serde_json::to_value(description).expect("the description is valid JSON");
    add_integer_bounds(&mut description);
    let description = Bytes::from(description.to_string());
    router
        .route("/openapi.json", get(([(header::CONTENT_TYPE, "application/json")], description)))
        .fallback(async |uri: Uri| {
            ApiError::new(ErrorCode::NotFound, format!("no endpoint has the path {}; see /openapi.json", uri.path()))
        })
        .method_not_allowed_fallback(async |method: Method, uri: Uri| {
            ApiError::new(ErrorCode::MethodNotAllowed, format!("{} does not accept {method}", uri.path()))
        })
        .with_state(shared)
}

/// Describes the errors that arise before a handler runs, where the operation does not describe that status itself.
fn add_common_responses(description: &mut openapi::OpenApi) {
    for (path, item) in &mut description.paths.paths {
        for operation in item.get.iter_mut().chain(&mut item.post) {
            let responses = [
                ("400", "A parameter is invalid", operation.parameters.is_some()),
                ("503", "The node has reached its connection limit", path != events::PATH),
            ];
            for (status, text, _) in responses.into_iter().filter(|(.., is_possible)| *is_possible) {
                let content = Content::new(Some(Ref::from_schema_name("ApiError")));
                let response = ResponseBuilder::new().description(text).content("application/json", content);
                operation.responses.responses.entry(status.into()).or_insert(response.build().into());
            }
        }
    }
}

/// Gives every `u64` its range. utoipa describes it as an `int64` with the minimum 0.
fn add_integer_bounds(value: &mut Value) {
    let is_u64 = value["format"] == "int64" && value["minimum"] == 0;
    match value {
        Value::Object(schema) if is_u64 => {
            schema.extend([("format".into(), "uint64".into()), ("maximum".into(), u64::MAX.into())])
        }
        Value::Object(object) => object.values_mut().for_each(add_integer_bounds),
        Value::Array(array) => array.iter_mut().for_each(add_integer_bounds),
        _ => {}
    }
}
