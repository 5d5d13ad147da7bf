//! `trace.jsonl`: the selected events, one JSON object a line.

use crate::appended_file::AppendedFile;
use crate::arrival_trace::{ARRIVALS_CSV_FILE, ArrivalWriter};
use crate::error::{Result, WithPath};
use serde_json::{Value, json};
use slotsim_types::Time;
use slotsim_types::{BlockRef, Event, MessageSummary, NodeId, ProtocolTime, Statement, StatementKind};
use std::{
    fs::File,
    io::{BufRead, BufReader, BufWriter, Write},
    path::{Path, PathBuf},
};

/// A trace ends with a `truncated` line once it has this many bytes.
pub const MAX_TRACE_BYTES: u64 = 256_000_000;

pub(crate) struct TraceWriter {
    path: PathBuf,
    pub file: AppendedFile,
    remaining_bytes: u64,
    pub arrivals: ArrivalWriter,
}

impl TraceWriter {
    /// Opens `path` for appending.
    pub fn open(path: &Path) -> Result<TraceWriter> {
        let file = AppendedFile::open(path)?;
        let remaining_bytes = MAX_TRACE_BYTES.saturating_sub(file.get_length());
        let arrivals = ArrivalWriter::open(&path.with_file_name(ARRIVALS_CSV_FILE))?;
        Ok(TraceWriter { path: path.to_owned(), file, remaining_bytes, arrivals })
    }

    /// Removes an incomplete line, and the events from `watermark` on, which a resumed run supplies again.
    pub fn truncate_events(&mut self, watermark: ProtocolTime) -> Result<()> {
        #[derive(serde::Deserialize)]
        struct Line {
            /// `None` in the `truncated` line.
            time_ms: Option<f64>,
        }
        let mut reader = BufReader::new(File::open(&self.path).with_path(&self.path)?);
        let (mut length, mut bytes) = (0, Vec::new());
        while reader.read_until(b'\n', &mut bytes).with_path(&self.path)? > 0
            && bytes.ends_with(b"\n")
            && serde_json::from_slice(&bytes).is_ok_and(|line: Line| line.time_ms < Some(to_milliseconds(watermark)))
        {
            length += bytes.len() as u64;
            bytes.clear();
        }
        self.remaining_bytes = MAX_TRACE_BYTES.saturating_sub(length);
        self.file.truncate_to(length)
    }

    /// Writes the events of one slot in order of time, then node.
    pub fn write_events(&mut self, mut events: Vec<(ProtocolTime, NodeId, Event)>) -> Result<()> {
        events.sort_by_key(|&(time, node, _)| (time, node));
        let mut writer = BufWriter::new(&mut self.file);
        for (time, node, event) in events {
            if self.remaining_bytes == 0 {
                break;
            }
            let (name, mut fields) = describe_event(&event);
            fields["event"] = name.into();
            fields["node"] = node.0.into();
            fields["time_ms"] = to_milliseconds(time).into();
            let mut text = format!("{fields}\n");
            self.remaining_bytes = self.remaining_bytes.saturating_sub(text.len() as u64);
            if self.remaining_bytes == 0 {
                text += &format!("{}\n", json!({"event": "truncated", "limit_bytes": MAX_TRACE_BYTES}));
            }
            writer.write_all(text.as_bytes()).with_path(&self.path)?;
        }
        writer.flush().with_path(&self.path)
    }
}

fn to_milliseconds<B>(time: Time<B>) -> f64 {
    slotsim_recording::to_milliseconds(time.as_nanos())
}

fn describe_block(block: BlockRef) -> Value {
    json!({"slot": block.slot, "id": block.id})
}

fn describe_statement(statement: &Statement) -> Value {
    let (kind, view) = match statement.kind {
        StatementKind::Prevote => ("prevote", None),
        StatementKind::Vote => ("vote", None),
        StatementKind::Observation(view) => ("observation", Some(view)),
        StatementKind::UncertifiedView(view) => ("uncertified_view", Some(view)),
    };
    json!({"kind": kind, "view": view, "slot": statement.slot, "block": describe_block(statement.block)})
}

/// Leaves out the fields that the message does not have.
fn describe_message(message: &MessageSummary, peer_field: &str, peer: NodeId) -> Value {
    let mut fields = json!(message);
    fields[peer_field] = peer.0.into();
    fields.as_object_mut().expect("a struct becomes an object").retain(|_, value| !value.is_null());
    fields
}

fn describe_event(event: &Event) -> (&'static str, Value) {
    match event {
        Event::Started { saved_slot, is_restart } => {
            ("started", json!({"saved_slot": saved_slot, "is_restart": is_restart}))
        }
        Event::Recovered { first_slot } => ("recovered", json!({"first_slot": first_slot})),
        Event::Proposed(block) => (
            "proposed",
            json!({
                "block": describe_block(block.get_ref()),
                "parent": describe_block(block.get_parent()),
                "has_parent_proof": block.parent_proof.is_some(),
                "has_evidence": block.evidence.is_some(),
                "builder_node": block.builder,
                "bid_value": block.bid_value,
            }),
        ),
        Event::PayloadPublished(block) => ("payload_published", json!({"block": describe_block(*block)})),
        Event::ProofPublished(proof) => ("proof_published", json!({"block": describe_block(proof.claim.block)})),
        Event::Attested(statement) => ("attested", describe_statement(statement)),
        Event::PrevoteWithheld { block, reason } => {
            ("prevote_withheld", json!({"block": describe_block(*block), "reason": format!("{reason:?}")}))
        }
        Event::CertificateFormed(certificate) => (
            "certificate_formed",
            json!({"statement": describe_statement(&certificate.statement), "signer_count": certificate.signers.len()}),
        ),
        Event::ViewFrozen(view) => (
            "view_frozen",
            json!({
                "block": describe_block(view.block),
                "view": view.view,
                "block_received_ms": to_milliseconds(view.block_received_at),
                "payload_received_ms": view.payload_received_at.map(to_milliseconds),
                "proof_received_ms": view.proof_received_at.map(to_milliseconds),
                "has_invalid_proof": view.has_invalid_proof,
            }),
        ),
        Event::LateProofReceived { block, received_at } => (
            "late_proof_received",
            json!({"block": describe_block(*block), "received_ms": to_milliseconds(*received_at)}),
        ),
        Event::PayloadReceived { payload, received_at } => {
            ("payload_received", json!({"slot": payload.slot, "received_ms": to_milliseconds(*received_at)}))
        }
        Event::DuplicatesReceived { slot, byte_count } => {
            ("duplicates_received", json!({"slot": slot, "byte_count": byte_count}))
        }
        Event::Saved(record) => ("saved", json!({"record": record})),
        Event::ShardRepaired(payload) => ("shard_repaired", json!({"slot": payload.slot})),
        Event::EvidenceFormed { slot, block, view } => {
            ("evidence_formed", json!({"slot": slot, "block": describe_block(*block), "view": view}))
        }
        Event::OmittedObservationsRequested(block) => {
            ("omitted_observations_requested", json!({"block": describe_block(*block)}))
        }
        Event::ExecutionLag { is_lagging } => ("execution_lag", json!({"is_lagging": is_lagging})),
        Event::MessageSent { to, message } => ("message_sent", describe_message(message, "to", *to)),
        Event::MessageReceived { from, message } => ("message_received", describe_message(message, "from", *from)),
        Event::LeaseRestored(slot) => ("lease_restored", json!({"lease_slot": slot})),
        Event::ChainRestored(tip) => ("chain_restored", json!({"block": describe_block(*tip)})),
        Event::DeletionOverdue => ("deletion_overdue", json!({})),
        Event::PayloadPartlyReleased(block) => ("payload_partly_released", json!({"block": describe_block(*block)})),
        Event::PayloadRebuildable(block) => ("payload_rebuildable", json!({"block": describe_block(*block)})),
        Event::ProofOverdue(block) => ("proof_overdue", json!({"block": describe_block(*block)})),
        Event::BidReceived { slot, parent, view } => {
            ("bid_received", json!({"slot": slot, "parent": describe_block(*parent), "view": view}))
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use slotsim_types::Slot;

    #[test]
    fn stops_at_size_limit_with_one_marker() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("trace.jsonl");
        let mut writer = TraceWriter { remaining_bytes: 100, ..TraceWriter::open(&path).unwrap() };
        for _ in 0..2 {
            writer
                .write_events(vec![(ProtocolTime::ZERO, NodeId(0), Event::Recovered { first_slot: Slot(1) }); 50])
                .unwrap();
        }
        let text = std::fs::read_to_string(path).unwrap();
        assert_eq!(text.lines().map(|line| line.contains("truncated")).collect::<Vec<_>>(), [false, false, true]);
    }
}
