//! Transfers execute exactly once, no acknowledged one is lost, and receipts and accounts agree with the clients' own execution.

use super::{
    History, Verdict, iter_operations,
    records::{RunningMaximum, get_reported_slot},
};
use crate::{
    Entry, Operation, Request, Response, Transfer,
    payload::{Account, PREFIX_BYTES, State, TRANSFER_BYTES},
};
use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};

/// An executable transfer is lost if this many later payloads had room for it. Its logged time is a few slots ahead.
const MAX_MISSED_PAYLOAD_COUNT: usize = 8;

pub fn check_transfers(history: &History, verdict: &mut Verdict) {
    let mut executions: BTreeMap<u64, &[Transfer]> = BTreeMap::new();
    let mut submitted = HashSet::new();
    for entry in history.entries {
        match entry {
            Entry::Execution { slot, transfers, .. } => drop(executions.insert(*slot, transfers)),
            Entry::Operation(Operation { request: Request::Submit(transfer), .. }) => drop(submitted.insert(transfer)),
            _ => {}
        }
    }
    let Some(&last_executed_slot) = executions.keys().last() else {
        return verdict.report_missing_data("no payload was executed".into());
    };
    let (mut state, mut execution_slots) = (State::new_genesis(), HashMap::new());
    let genesis_account = state.get_account(0);
    // Only client transfers change client accounts.
    let mut accounts: BTreeMap<(u32, u64), Option<Account>> = BTreeMap::new();
    for (&slot, transfers) in &executions {
        for transfer in *transfers {
            let is_first = execution_slots.insert(transfer, slot).is_none() && state.execute_transfer(transfer);
            verdict.require(is_first, || format!("{transfer:?} executed again, or out of order, in slot {slot}"));
            accounts.extend([transfer.from, transfer.to].map(|id| ((id, slot), state.get_account(id))));
        }
    }
    for operation in iter_operations(history.entries) {
        match (&operation.request, &operation.response) {
            (Request::Submit(transfer) | Request::Receipt(transfer), Response::Receipt { slot: Some(slot) }) => {
                let expected_slot = execution_slots.get(transfer);
                let is_correct = expected_slot == (*slot <= last_executed_slot).then_some(slot);
                verdict.require(is_correct, || format!("{}; it executed in {expected_slot:?}", operation.describe()));
            }
            (&Request::Account { id }, &Response::Account { balance, nonce, slot }) if slot <= last_executed_slot => {
                let expected =
                    accounts.range((id, 0)..=(id, slot)).next_back().map_or(genesis_account, |(_, account)| *account);
                let is_correct = expected == Some(Account { balance, nonce });
                verdict.require(is_correct, || format!("{}; expected {expected:?}", operation.describe()));
            }
            _ => {}
        }
    }
    check_acknowledged_transfers(history, &executions, &state, verdict);
    check_denied_executions(history, &execution_slots, verdict);
    if !submitted.iter().any(|transfer| execution_slots.contains_key(transfer)) {
        verdict.report_missing_data("no submitted transfer executed".into());
    }
}

/// No transfer that a builder has called pending stays executable in `final_state` while payloads have room for it.
fn check_acknowledged_transfers(
    history: &History,
    executions: &BTreeMap<u64, &[Transfer]>,
    final_state: &State,
    verdict: &mut Verdict,
) {
    let mut slots_with_room = BTreeSet::new();
    for operation in iter_operations(history.entries) {
        if let (Request::Payload { slot }, Response::Payload { length, .. }) = (&operation.request, &operation.response)
            && executions
                .get(slot)
                .is_some_and(|transfers| PREFIX_BYTES + (transfers.len() + 2) * TRANSFER_BYTES <= *length)
        {
            slots_with_room.insert(*slot);
        }
    }
    // The start time of each reading of the run's clock, and the highest slot that any node had reported by its end.
    let (mut saved_slots, mut saved_slot) = (BTreeMap::new(), 0);
    for operation in iter_operations(history.entries) {
        saved_slot = saved_slot.max(get_reported_slot(operation));
        if matches!(operation.response, Response::Status { run_time_ms: Some(_), .. }) {
            saved_slots.entry(operation.start_us).or_insert(saved_slot);
        }
    }
    let first_index =
        history.entries.iter().position(|entry| matches!(entry, Entry::Session { format_version: 3.., .. }));
    for operation in iter_operations(&history.entries[first_index.unwrap_or(history.entries.len())..]) {
        if let (Request::Submit(transfer) | Request::Receipt(transfer), Response::Receipt { slot: None }) =
            (&operation.request, &operation.response)
        {
            let is_executable = (final_state.get_account(transfer.from))
                .is_some_and(|sender| sender.nonce == transfer.nonce && sender.balance >= transfer.amount);
            // The nodes' clocks number the slots, and may be ahead of the run's clock.
            let unsaved_slot =
                saved_slots.range(operation.end_us..).next().map_or(0, |(_, slot)| slot.saturating_add(1));
            let acknowledged_slot = unsaved_slot.max(history.clock.get_slot_bounds(operation.end_us).1 as u64);
            let last_missed_slot = slots_with_room.range(acknowledged_slot..).nth(MAX_MISSED_PAYLOAD_COUNT - 1);
            verdict.require(!is_executable || last_missed_slot.is_none(), || {
                format!("{}; it never executed", operation.describe())
            });
        }
    }
}

/// No builder says that an executed transfer was replaced. Once it has shown a state with that transfer, it does not call it
/// pending, nor unknown while it still has the receipt.
fn check_denied_executions(history: &History, execution_slots: &HashMap<&Transfer, u64>, verdict: &mut Verdict) {
    let mut state_slots: HashMap<u32, RunningMaximum> = HashMap::new();
    let mut last_receipt_times = HashMap::new();
    for operation in iter_operations(history.entries) {
        if let Response::Account { slot, .. } | Response::Receipt { slot: Some(slot) } = operation.response {
            state_slots.entry(operation.node).or_default().add_response(operation, slot);
            if let Request::Submit(transfer) | Request::Receipt(transfer) = &operation.request {
                last_receipt_times.insert((operation.node, transfer), operation.start_us);
            }
        }
    }
    for operation in iter_operations(history.entries) {
        let (Request::Submit(transfer) | Request::Receipt(transfer)) = &operation.request else { continue };
        let Some(&slot) = execution_slots.get(transfer) else { continue };
        let is_shown =
            state_slots.get(&operation.node).is_some_and(|slots| slots.get_before_request(operation) >= slot);
        let has_receipt = last_receipt_times.get(&(operation.node, transfer)) > Some(&operation.end_us);
        let is_wrong = match (&operation.request, &operation.response, operation.get_error_code()) {
            (_, Response::Receipt { slot: None }, _) => is_shown,
            (Request::Receipt(_), _, Some("nonce_used")) => true,
            (_, _, Some("not_found" | "nonce_used")) => is_shown && has_receipt,
            _ => continue,
        };
        verdict.require(!is_wrong, || format!("{}; it executed in slot {slot}", operation.describe()));
    }
}
