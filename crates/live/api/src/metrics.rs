//! Prometheus metrics.

use crate::handle::Shared;
use axum::{extract::State, http::header, response::IntoResponse};
use prometheus_client::{encoding::text::encode, metrics::gauge::ConstGauge, registry::Registry};
use std::sync::{Arc, atomic::Ordering};

const CONTENT_TYPE: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";

/// Returns the node's metrics in the OpenMetrics text format.
#[utoipa::path(get, path = "/metrics", responses(
    (status = 200, description = "Metrics", content_type = "application/openmetrics-text", body = String),
))]
pub(crate) async fn get_metrics(State(shared): State<Arc<Shared>>) -> impl IntoResponse {
    let (progress, counters) = (shared.get_progress(), &shared.counters);
    let (_, current_slot) = shared.read_clock();
    let [memory_buffer_count, file_buffer_count] = shared.payloads.buffers.count_buffers();
    let mut registry = Registry::with_prefix("slotsim");
    for (name, help, value) in [
        ("caught_up", "1 unless the node is recovering its chain", i64::from(progress.status.is_caught_up)),
        ("ready", "1 if the node is caught up and has repaired its shards", shared.is_ready(&progress.status).into()),
        ("slot", "The slot of the node's clock", current_slot.0 as i64),
        ("saved_slot", "The highest slot with a durable record", progress.status.saved_slot.0 as i64),
        ("missing_shards", "Shards of proven blocks that await repair", progress.status.missing_shard_count as i64),
        ("buffered_items", "Blocks, payloads and requests in memory", progress.status.buffered_item_count as i64),
        ("http_connections", "Open client connections", shared.connection_count.load(Ordering::Relaxed) as i64),
        (
            "http_queued_retrievals",
            "Payload retrievals that wait for others",
            shared.payloads.count_queued_retrievals() as i64,
        ),
        ("http_memory_payloads", "Payloads in memory for clients", memory_buffer_count as i64),
        ("http_spilled_payloads", "Payloads in temporary files for clients", file_buffer_count as i64),
    ] {
        registry.register(name, help, ConstGauge::new(value));
    }
    for (name, help, counter) in [
        ("sent_bytes", "Bytes sent to peers", &counters.sent_bytes),
        ("received_bytes", "Bytes received from peers", &counters.received_bytes),
        ("sent_messages", "Messages sent to peers", &counters.sent_messages),
        ("received_messages", "Messages received from peers", &counters.received_messages),
        ("dropped_messages", "Messages that the transport dropped", &counters.dropped_messages),
        ("flushes", "Completed flushes of the disk", &counters.flushes),
        ("payload_retrievals", "Payload retrievals started for clients", &counters.payload_retrievals),
        ("http_rejected_connections", "Connections over the limit", &counters.rejected_connections),
    ] {
        registry.register(name, help, counter.clone());
    }
    let mut text = String::new();
    encode(&mut text, &registry).expect("writing to a String cannot fail");
    ([(header::CONTENT_TYPE, CONTENT_TYPE)], text)
}
