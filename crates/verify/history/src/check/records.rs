//! Agreement, order and recovery.

use super::{History, Verdict, find_final_audit, iter_operations, iter_sessions};
use crate::{Operation, Outcome, Request, Response};
use std::collections::{HashMap, HashSet};

/// Promise 1: all copies of a record are equal, whichever node served them and whenever, and records form one chain.
pub fn check_agreement(history: &History, verdict: &mut Verdict) {
    for operation in iter_operations(history.entries) {
        for record in operation.get_records() {
            let first = history.chain[&record.slot];
            verdict.require(record == first, || format!("node {} served {record:?} after {first:?}", operation.node));
        }
    }
    let (mut state, mut parent_id) = (history.genesis.state_root, history.genesis.block_id);
    for (expected_slot, (&slot, record)) in (1..).zip(&history.chain) {
        if slot != expected_slot {
            return verdict.report_missing_data(format!("no client received slot {expected_slot}"));
        }
        let has_block = record.outcome != Outcome::Empty;
        let is_linked = record.pre_state == state
            && record.parent_id == has_block.then_some(parent_id)
            && [record.block_id.is_some(), record.builder.is_some(), record.payload_commitment.is_some()]
                == [has_block; 3]
            && (record.outcome == Outcome::Proven || record.post_state == state);
        verdict.require(is_linked, || format!("{record:?} does not follow block {parent_id} and state {state}"));
        (state, parent_id) = (record.post_state, record.block_id.unwrap_or(parent_id));
    }
}

/// Returns the first slot that the request asks for, and the most records that it accepts.
fn get_requested_slots(request: &Request) -> Option<(u64, u64)> {
    match *request {
        Request::Record { slot }
        | Request::Payload { slot }
        | Request::Burst { slot }
        | Request::Proof { slot }
        | Request::Certificate { slot } => Some((slot, 1)),
        Request::Range { from, limit } => Some((from, limit)),
        Request::Event { last_event_id } => Some((last_event_id.saturating_add(1), 1)),
        _ => None,
    }
}

/// Returns the slot above which the response claims that nothing is saved. A recovering node claims nothing (R3).
pub fn get_claimed_latest_slot(operation: &Operation) -> Option<u64> {
    match (&operation.request, &operation.response) {
        (_, status @ Response::Status { .. }) => status.get_caught_up_slot(),
        (Request::Latest, Response::Records(records)) => records.last().map(|record| record.slot),
        (request, _) if operation.get_error_code() == Some("not_saved") => {
            Some(get_requested_slots(request).map_or(0, |(slot, _)| slot.saturating_sub(1)))
        }
        _ => None,
    }
}

/// Returns the highest slot that the response shows to be saved.
pub fn get_reported_slot(operation: &Operation) -> u64 {
    match operation.response {
        Response::Status { saved_slot, .. } => saved_slot,
        _ => operation.get_records().last().map_or(0, |record| record.slot),
    }
}

/// The times at which the highest value in any response rose, each with that value.
#[derive(Default)]
pub struct RunningMaximum(Vec<(u64, u64)>);

impl RunningMaximum {
    pub fn add_response(&mut self, operation: &Operation, value: u64) {
        if self.0.last().is_none_or(|&(_, maximum)| maximum < value) {
            self.0.push((operation.end_us, value));
        }
    }

    /// Only a response that had arrived before a request was sent constrains the answer to that request.
    pub fn get_before_request(&self, operation: &Operation) -> u64 {
        let earlier = &self.0[..self.0.partition_point(|&(time, _)| time < operation.start_us)];
        earlier.last().map_or(0, |&(_, maximum)| maximum)
    }
}

/// Promise 4: responses hold the requested slots in order, and no node denies a slot that it has reported.
pub fn check_order(history: &History, verdict: &mut Verdict) {
    let mut reports: HashMap<u32, RunningMaximum> = HashMap::new();
    for operation in iter_operations(history.entries) {
        let slots: Vec<u64> = operation.get_records().iter().map(|record| record.slot).collect();
        if let (Some((from, limit)), Response::Records(_)) =
            (get_requested_slots(&operation.request), &operation.response)
        {
            let is_consecutive = (1..=limit).contains(&(slots.len() as u64))
                && slots.iter().zip(0..).all(|(slot, offset)| from.checked_add(offset) == Some(*slot));
            verdict.require(is_consecutive, || {
                format!("node {} answered {:?} with slots {slots:?}", operation.node, operation.request)
            });
        }
        let node_reports = reports.entry(operation.node).or_default();
        if let Some(latest_slot) = get_claimed_latest_slot(operation) {
            let reported_slot = node_reports.get_before_request(operation);
            verdict.require(latest_slot >= reported_slot, || {
                format!("rollback: {}, after it had reported slot {reported_slot}", operation.describe())
            });
        }
        node_reports.add_response(operation, get_reported_slot(operation));
    }
}

/// Promise 4: the run's clock never decreases. Hosts' clocks may differ by the one slot that recovery tolerates (R1).
pub fn check_time_order(history: &History, verdict: &mut Verdict) {
    let tolerance_ms = history.genesis.slot_duration_ns / 1_000_000;
    let mut readings = RunningMaximum::default();
    for operation in iter_operations(history.entries) {
        let Response::Status { run_time_ms: Some(time_ms), .. } = operation.response else { continue };
        let earlier_ms = readings.get_before_request(operation);
        verdict.require(time_ms.saturating_add(tolerance_ms) >= earlier_ms, || {
            format!("time decreased: {}, after a node had reported {earlier_ms} ms", operation.describe())
        });
        readings.add_response(operation, time_ms);
    }
}

/// Promise 5: in the final audit every node is caught up and serves every record. Agreement compares those records.
pub fn check_recovery(history: &History, verdict: &mut Verdict) {
    if history.final_audit.is_none() {
        verdict.report_missing_data("the last session has no final audit".into());
    }
    // A violation in the audit of an earlier session stands until another audit replaces it.
    let Some((final_slot, entries)) = iter_sessions(history.entries).rev().find_map(find_final_audit) else { return };
    let (mut served_slots, mut caught_up_nodes) = (HashMap::<u32, HashSet<u64>>::new(), HashSet::new());
    // When each node first reported that it is caught up to `final_slot`.
    let mut catch_up_times_us = HashMap::<u32, u64>::new();
    for operation in iter_operations(entries) {
        if operation.response.get_caught_up_slot() >= Some(final_slot) {
            catch_up_times_us.entry(operation.node).or_insert(operation.end_us);
        }
        let slots = operation.get_records().iter().map(|record| record.slot);
        served_slots.entry(operation.node).or_default().extend(slots.filter(|slot| (1..=final_slot).contains(slot)));
        if operation.response.get_caught_up_slot().is_some() {
            caught_up_nodes.insert(operation.node);
        }
    }
    // A node that is merely behind is a violation only once it has had this many saved slots since its latest outage.
    const CATCH_UP_SLOTS: u64 = 5;
    // For each node, the slot that any node had reported when that one was last found down.
    let (mut reported_slots, mut outage_slots) = (RunningMaximum::default(), HashMap::<u32, RunningMaximum>::new());
    let mut answer_times_us = HashMap::<u32, u64>::new();
    for operation in iter_operations(history.entries) {
        let is_down = match operation.response {
            Response::Disconnected => true,
            // A node that has answered another request meanwhile is only slow.
            Response::TimedOut => answer_times_us.get(&operation.node).is_none_or(|&time| time <= operation.start_us),
            _ => {
                answer_times_us.insert(operation.node, operation.end_us);
                false
            }
        };
        if is_down && operation.request == Request::Status {
            let slot = reported_slots.get_before_request(operation);
            outage_slots.entry(operation.node).or_default().add_response(operation, slot);
        }
        reported_slots.add_response(operation, get_reported_slot(operation));
    }
    let is_late = |operation: &Operation| {
        let outage_slot = outage_slots.get(&operation.node).map_or(0, |slots| slots.get_before_request(operation));
        reported_slots.get_before_request(operation) >= final_slot.max(outage_slot).saturating_add(CATCH_UP_SLOTS)
    };
    // Only its own answer shows that. The run may have ended before the node was asked again.
    let is_lagging = |operation: &&Operation| match (&operation.response, operation.get_error_code()) {
        (status @ Response::Status { .. }, _) => status.get_caught_up_slot() < Some(final_slot),
        (_, Some("not_ready" | "not_saved" | "disk_error")) => {
            get_requested_slots(&operation.request).is_some_and(|(slot, _)| slot <= final_slot)
        }
        _ => false,
    };
    // A node that caught up afterwards no longer lags, although the run may have ended before it served its records.
    let is_outdated = |operation: &Operation| {
        operation.get_error_code() != Some("disk_error")
            && catch_up_times_us.get(&operation.node).is_some_and(|&time_us| operation.start_us < time_us)
    };
    let late_operations = iter_operations(entries).filter(|operation| is_late(operation) && !is_outdated(operation));
    let lagging_nodes: HashSet<u32> = late_operations.filter(is_lagging).map(|operation| operation.node).collect();
    for node in 0..history.genesis.count_servers() {
        let (served_count, is_caught_up) =
            (served_slots.get(&node).map_or(0, HashSet::len), caught_up_nodes.contains(&node));
        let has_recovered = is_caught_up && served_count as u64 == final_slot;
        let describe =
            || format!("node {node} served {served_count} of {final_slot} records; is_caught_up is {is_caught_up}");
        if has_recovered || lagging_nodes.contains(&node) {
            verdict.require(has_recovered, describe);
        } else {
            verdict.report_missing_data(describe());
        }
    }
}
