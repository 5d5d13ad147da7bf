//! Validity and availability.

use super::{CheckOptions, History, Verdict, iter_operations, records};
use crate::{Entry, Operation, Outcome, Request, Response};
use std::collections::{BTreeMap, HashMap, HashSet};

/// A restart or a burst can fail a few downloads of a node that is running just afterwards.
const MAX_UNEXPLAINED_FAILURE_COUNT: usize = 7;

/// Promise 2, as far as a client can see it: each record has a verified certificate and proof, and each post-state is
/// the result of executing the payload. Only the run's own checker can see whether a proof was on time.
pub fn check_validity(history: &History, verdict: &mut Verdict) {
    let (mut certified_slots, mut executed_slots) = (HashSet::new(), HashSet::new());
    for entry in history.entries {
        match entry {
            Entry::Operation(operation)
                if matches!(operation.request, Request::Proof { .. } | Request::Certificate { .. }) =>
            {
                verdict.require(!matches!(operation.response, Response::Invalid(_)), || operation.describe());
                if matches!(operation.request, Request::Certificate { .. }) {
                    certified_slots.extend(operation.get_records().iter().map(|record| record.slot));
                }
            }
            Entry::Execution { slot, post_state, .. } => {
                executed_slots.insert(*slot);
                let record = history.chain.get(slot);
                verdict.require(record.is_some_and(|record| record.post_state == *post_state), || {
                    format!("executing slot {slot} gives state {post_state}, but its record is {record:?}")
                });
            }
            _ => {}
        }
    }
    for (slot, record) in history.chain.range(..=history.final_audit.map_or(u64::MAX, |(slot, _)| slot)) {
        let has_payload = record.outcome == Outcome::Proven && !history.genesis.has_only_records;
        if !certified_slots.contains(slot) || (has_payload && !executed_slots.contains(slot)) {
            verdict.report_missing_data(format!("slot {slot} was not verified and executed"));
        }
    }
}

/// Promise 3: a node that has a proven record returns its payload, and the bytes match the commitment.
pub fn check_availability(history: &History, options: &CheckOptions, verdict: &mut Verdict) {
    // For each node, the start time of every request whose answer gave its latest saved slot, and that slot.
    let mut claims: HashMap<u32, Vec<(u64, u64)>> = HashMap::new();
    for operation in iter_operations(history.entries) {
        let claim = records::get_claimed_latest_slot(operation).map(|slot| (operation.start_us, slot));
        claims.entry(operation.node).or_default().extend(claim);
    }
    let is_retention_known =
        history.entries.iter().any(|entry| matches!(entry, Entry::Session { format_version: 2.., .. }));
    let may_have_expired = |operation: &Operation, slot| {
        let later_claims = claims[&operation.node].iter().filter(|&&(start_us, _)| start_us > operation.end_us);
        history.genesis.is_expired(slot, later_claims.map(|&(_, saved_slot)| saved_slot).min().unwrap_or(u64::MAX))
    };
    let overlaps_impaired_slots = |start_slot: f64, end_slot: f64| {
        options
            .impaired_slots
            .iter()
            .any(|range| start_slot as u64 <= *range.end() && end_slot as u64 >= *range.start())
    };
    // The highest slot that any node had reported when the response arrived.
    let mut saved_slot = 0;
    for operation in iter_operations(history.entries) {
        saved_slot = saved_slot.max(records::get_reported_slot(operation));
        let (Request::Payload { slot } | Request::Burst { slot }) = operation.request else { continue };
        let Some(record) = history.chain.get(&slot) else { continue };
        let (min_start_slot, max_start_slot) = history.clock.get_slot_bounds(operation.start_us);
        let (min_end_slot, max_end_slot) = history.clock.get_slot_bounds(operation.end_us);
        let describe_request =
            || format!("between slots {min_start_slot:.1} and {max_end_slot:.1}, {}", operation.describe());
        let is_correct = match (&operation.response, operation.get_error_code()) {
            (Response::Payload { commitment, .. }, _) => {
                record.outcome == Outcome::Proven && record.payload_commitment == Some(*commitment)
            }
            (Response::Invalid(_), _) => false,
            (_, Some("empty_slot")) => record.outcome == Outcome::Empty,
            (_, Some("noop_slot")) => record.outcome == Outcome::Noop,
            (_, Some("payload_expired")) if is_retention_known => may_have_expired(operation, slot),
            // A node that lags does not know yet that the others may delete the shards.
            (_, Some("payload_unavailable" | "payload_timeout")) if history.genesis.is_expired(slot, saved_slot) => {
                true
            }
            (_, Some("payload_unavailable" | "payload_timeout"))
                if overlaps_impaired_slots(max_start_slot, min_end_slot) =>
            {
                true
            }
            (_, Some("payload_unavailable" | "payload_timeout"))
                if overlaps_impaired_slots(min_start_slot, max_end_slot) =>
            {
                verdict.report_missing_data(format!(
                    "{}; no status shows whether that was in --impaired-slots",
                    describe_request()
                ));
                continue;
            }
            (_, Some("payload_unavailable" | "payload_timeout")) => false,
            _ => continue,
        };
        verdict.require(is_correct, || format!("{}; the slot is {:?}", describe_request(), record.outcome));
    }
    check_serving_nodes(history, verdict);
    let Some((final_slot, entries)) = history.final_audit else {
        return verdict.report_missing_data("the last session has no final audit".into());
    };
    let retrieved_slots: HashSet<u64> = iter_operations(entries)
        .filter_map(|operation| match (&operation.request, &operation.response) {
            (Request::Payload { slot }, Response::Payload { .. }) => Some(*slot),
            (Request::Payload { slot }, _) if operation.get_error_code() == Some("payload_expired") => {
                history.genesis.is_expired(*slot, saved_slot).then_some(*slot)
            }
            _ => None,
        })
        .collect();
    for (slot, record) in history.chain.range(..=final_slot) {
        if record.outcome == Outcome::Proven && !retrieved_slots.contains(slot) {
            verdict.report_missing_data(format!("the final audit did not retrieve the payload of slot {slot}"));
        }
    }
}

/// Reports a running node that has never returned a payload. The auditors would get each one from another node.
fn check_serving_nodes(history: &History, verdict: &mut Verdict) {
    #[derive(Default)]
    struct Downloads {
        has_succeeded: bool,
        /// Whether the node's latest operation is a failed download.
        has_just_failed: bool,
        /// The failed downloads whose next operation shows that the node is running.
        failure_count: usize,
    }
    let mut nodes: BTreeMap<u32, Downloads> = BTreeMap::new();
    for operation in iter_operations(history.entries) {
        let downloads = nodes.entry(operation.node).or_default();
        let is_running = operation.response.get_caught_up_slot().is_some() || !operation.get_records().is_empty();
        downloads.failure_count += usize::from(downloads.has_just_failed && is_running);
        downloads.has_succeeded |= matches!(operation.response, Response::Payload { .. });
        downloads.has_just_failed = matches!(operation.request, Request::Payload { .. })
            && (operation.response == Response::Disconnected
                || matches!(operation.get_error_code(), Some("overloaded" | "disk_error")));
    }
    for (node, Downloads { has_succeeded, failure_count, .. }) in nodes {
        if !has_succeeded && failure_count > MAX_UNEXPLAINED_FAILURE_COUNT {
            verdict
                .report_missing_data(format!("node {node} failed {failure_count} downloads, and returned no payload"));
        }
    }
}
