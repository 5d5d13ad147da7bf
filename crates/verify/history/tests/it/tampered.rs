//! Each check passes a consistent history and fails a tampered one.

use slotsim_history::{Property::*, *};

const SLOT_US: u64 = 1_000_000;
const NODE_COUNT: u32 = 4;
const FINAL_SLOT: u64 = 4;
const LAST_SLOT: u64 = 10;
const TRANSFER: Transfer = Transfer { from: 1, to: 2, amount: 5, nonce: 0 };

fn create_digest(kind: u8, slot: u64) -> Digest {
    Digest(blake3::hash(&[kind, slot as u8]).into())
}

fn create_record(slot: u64) -> Record {
    let get_state = |slot| create_digest(0, if matches!(slot, 2 | 3) { 1 } else { slot });
    let has_block = slot != 3;
    Record {
        slot,
        outcome: match slot {
            2 => Outcome::Noop,
            3 => Outcome::Empty,
            _ => Outcome::Proven,
        },
        block_id: has_block.then(|| create_digest(1, slot)),
        parent_id: has_block.then(|| create_digest(1, if slot == 4 { 2 } else { slot - 1 })),
        builder: has_block.then_some(0),
        payload_commitment: has_block.then(|| create_digest(2, slot)),
        pre_state: get_state(slot - 1),
        post_state: get_state(slot),
    }
}

fn create_records(slots: impl IntoIterator<Item = u64>) -> Response {
    Response::Records(slots.into_iter().map(create_record).collect())
}

fn create_error(status: u16, code: &str) -> Response {
    Response::Error { status, code: code.into(), message: String::new() }
}

fn create_payload(slot: u64) -> Response {
    Response::Payload { length: 1, commitment: create_digest(2, slot) }
}

/// Returns an operation in the middle of `slot`.
fn create_operation(slot: u64, node: u32, request: Request, response: Response) -> Entry {
    let time_us = slot * SLOT_US + SLOT_US / 2;
    Entry::Operation(Operation { client: 0, node, start_us: time_us, end_us: time_us, request, response })
}

fn create_history() -> Vec<Entry> {
    let genesis = Genesis {
        chain_id: Digest::default(),
        block_id: create_digest(1, 0),
        state_root: create_digest(0, 0),
        validator_count: NODE_COUNT - 1,
        builder_count: 1,
        slot_duration_ns: SLOT_US * 1000,
        chunk_bytes: 65_536,
        stakes: None,
        shard_counts: None,
        data_shard_count: None,
        custody_count: None,
        custody_retention_slots: None,
        has_only_records: false,
    };
    let mut entries = vec![Entry::Session { format_version: FORMAT_VERSION, genesis }];
    entries.push(create_operation(0, 3, Request::Submit(TRANSFER), Response::Receipt { slot: None }));
    for slot in 1..=LAST_SLOT {
        entries.push(create_operation(slot + 1, 0, Request::Event { last_event_id: slot - 1 }, create_records([slot])));
        entries.push(create_operation(slot + 1, 1, Request::Certificate { slot }, create_records([slot])));
        let Record { outcome, post_state, .. } = create_record(slot);
        let transfers = if slot == 4 { vec![TRANSFER] } else { Vec::new() };
        entries.extend((outcome == Outcome::Proven).then_some(Entry::Execution { slot, post_state, transfers }));
    }
    entries.push(Entry::FinalAudit { slot: FINAL_SLOT });
    for node in 0..NODE_COUNT {
        let status =
            Response::Status { is_caught_up: true, ready: false, slot: 11, run_time_ms: None, saved_slot: LAST_SLOT };
        entries.push(create_operation(11, node, Request::Status, status));
        entries.push(create_operation(11, node, Request::Range { from: 1, limit: 4 }, create_records(1..=4)));
    }
    entries.extend([1, 4].map(|slot| create_operation(11, 2, Request::Payload { slot }, create_payload(slot))));
    entries.push(create_operation(11, 3, Request::Receipt(TRANSFER), Response::Receipt { slot: Some(4) }));
    let account = Response::Account { balance: 1_000_000_000_005, nonce: 0, slot: 4 };
    entries.push(create_operation(11, 3, Request::Account { id: 2 }, account));
    entries
}

fn check_default(entries: &[Entry]) -> Report {
    check_history(entries, &CheckOptions::default()).unwrap()
}

fn append_operation(request: Request, response: Response) -> Vec<Entry> {
    [create_history(), vec![create_operation(12, 0, request, response)]].concat()
}

fn edit_operations(edit: impl Fn(&mut Operation)) -> Vec<Entry> {
    let mut entries = create_history();
    for entry in &mut entries {
        if let Entry::Operation(operation) = entry {
            edit(operation);
        }
    }
    entries
}

#[track_caller]
fn assert_violation(entries: &[Entry], property: Property) {
    let report = check_default(entries);
    assert!(report.verdicts[&property].violation_count > 0, "{report}");
    assert_eq!(report.get_exit_status(), 1);
}

#[test]
fn accepts_a_consistent_history() {
    let report = check_default(&create_history());
    assert_eq!((report.get_exit_status(), report.stalls.len()), (0, 0), "{report}");
}

#[test]
fn rejects_a_record_that_changes_in_a_later_session() {
    let mut entries = create_history();
    let changed = Response::Records(vec![Record { outcome: Outcome::Proven, ..create_record(2) }]);
    entries.extend([entries[0].clone(), create_operation(20, 0, Request::Record { slot: 2 }, changed)]);
    assert_violation(&entries, Agreement);
}

#[test]
fn rejects_records_that_do_not_chain() {
    for record in [
        Record { pre_state: Digest::default(), ..create_record(11) },
        Record { parent_id: Some(Digest::default()), ..create_record(11) },
        Record { outcome: Outcome::Noop, ..create_record(11) },
    ] {
        assert_violation(&append_operation(Request::Record { slot: 11 }, Response::Records(vec![record])), Agreement);
    }
}

#[test]
fn rejects_a_wrong_post_state_and_an_invalid_certificate() {
    let execution = Entry::Execution { slot: 1, post_state: Digest::default(), transfers: Vec::new() };
    assert_violation(&[create_history(), vec![execution]].concat(), Validity);
    assert_violation(&append_operation(Request::Certificate { slot: 1 }, Response::Invalid(String::new())), Validity);
}

#[test]
fn rejects_wrong_and_denied_payloads() {
    for response in [create_payload(4), create_error(410, "noop_slot"), create_error(410, "empty_slot")] {
        assert_violation(&append_operation(Request::Payload { slot: 1 }, response), Availability);
    }
}

#[test]
fn excuses_an_unavailable_payload_only_in_impaired_slots() {
    for code in ["payload_unavailable", "payload_timeout"] {
        let entries = append_operation(Request::Payload { slot: 1 }, create_error(503, code));
        assert_violation(&entries, Availability);
        for (range, expected_status) in [(12..=12, 0), (5..=11, 1), (13..=20, 1)] {
            let options = CheckOptions { impaired_slots: vec![range], ..CheckOptions::default() };
            assert_eq!(check_history(&entries, &options).unwrap().get_exit_status(), expected_status);
        }
    }
}

/// Returns the exit status for a download that fails from second 20 to second 22, with slots 41 to 51 impaired. Each of
/// `readings` is a status: the seconds of its start and end, and the slot of the run's clock.
fn check_failed_download(readings: &[(u64, u64, u64)]) -> u8 {
    let create_entry = |start_second: u64, end_second: u64, request, response| {
        let [start_us, end_us] = [start_second, end_second].map(|second| second * 1_000_000);
        Entry::Operation(Operation { client: 0, node: 0, start_us, end_us, request, response })
    };
    let mut entries = create_history();
    entries.push(create_entry(20, 22, Request::Payload { slot: 1 }, create_error(503, "payload_unavailable")));
    for &(start_second, end_second, slot) in readings {
        let run_time_ms = Some(slot * SLOT_US / 1000);
        let status = Response::Status { is_caught_up: true, ready: false, slot, run_time_ms, saved_slot: LAST_SLOT };
        entries.push(create_entry(start_second, end_second, Request::Status, status));
    }
    let options = CheckOptions { impaired_slots: vec![41..=51], ..CheckOptions::default() };
    check_history(&entries, &options).unwrap().get_exit_status()
}

#[test]
fn failed_download_is_not_a_violation_by_interpolation() {
    assert_eq!(check_failed_download(&[(12, 12, 12), (23, 23, 500)]), 3);
    assert_eq!(check_failed_download(&[(23, 23, 500)]), 3);
    assert_eq!(check_failed_download(&[(12, 12, 12)]), 3);
}

#[test]
fn failed_download_is_not_excused_by_interpolation() {
    assert_eq!(check_failed_download(&[(12, 12, 12), (30, 30, 80)]), 3);
    assert_eq!(check_failed_download(&[(12, 12, 45)]), 3);
    assert_eq!(check_failed_download(&[(30, 30, 45)]), 3);
    assert_eq!(check_failed_download(&[(12, 30, 45)]), 3);
}

#[test]
fn failed_download_is_judged_by_the_statuses_that_bound_it() {
    assert_eq!(check_failed_download(&[(19, 19, 41), (23, 23, 51)]), 0);
    assert_eq!(check_failed_download(&[(12, 12, 12), (21, 21, 45), (23, 23, 500)]), 0);
    assert_eq!(check_failed_download(&[(19, 19, 52)]), 1);
    assert_eq!(check_failed_download(&[(23, 23, 40)]), 1);
}

#[test]
fn accepts_an_unavailable_payload_only_if_it_had_expired_on_some_node() {
    for (retention_slots, is_reported_earlier, expected_count) in [(9, true, 0), (9, false, 1), (10, true, 1)] {
        let mut entries = append_operation(Request::Payload { slot: 1 }, create_error(503, "payload_unavailable"));
        let Entry::Session { genesis, .. } = &mut entries[0] else { unreachable!() };
        genesis.custody_retention_slots = Some(retention_slots);
        let (index, slot) = if is_reported_earlier { (entries.len() - 1, 11) } else { (entries.len(), 13) };
        entries.insert(index, create_operation(slot, 1, Request::Latest, create_records([11])));
        let report = check_default(&entries);
        assert_eq!(report.verdicts[&Availability].violation_count, expected_count, "{report}");
    }
}

#[test]
fn rejects_a_repeated_skipped_or_reordered_slot() {
    assert_violation(&append_operation(Request::Event { last_event_id: 5 }, create_records([5])), Order);
    assert_violation(&append_operation(Request::Event { last_event_id: 5 }, create_records([7])), Order);
    assert_violation(&append_operation(Request::Range { from: 1, limit: 3 }, create_records([1, 3, 2])), Order);
}

#[test]
fn rejects_a_rollback_unless_the_node_is_not_caught_up() {
    let create_status =
        |is_caught_up| Response::Status { is_caught_up, ready: false, slot: 12, run_time_ms: None, saved_slot: 3 };
    let version_0_2_status = serde_json::from_str(r#"{"status": {"ready": true, "slot": 12, "saved_slot": 3}}"#);
    assert_violation(&append_operation(Request::Status, version_0_2_status.unwrap()), Order);
    assert_violation(&append_operation(Request::Status, create_status(true)), Order);
    assert_violation(&append_operation(Request::Latest, create_records([9])), Order);
    assert_violation(&append_operation(Request::Record { slot: 10 }, create_error(404, "not_saved")), Order);
    assert_eq!(check_default(&append_operation(Request::Status, create_status(false))).get_exit_status(), 0);
}

/// Returns a history in which node 0 has saved slot 298 in slot 300. After a restart of the hosts, `node` reports `slot`.
fn create_restart_history(node: u32, slot: u64) -> Vec<Entry> {
    let create_status = |slot: u64| Response::Status {
        is_caught_up: true,
        ready: true,
        slot,
        run_time_ms: Some(slot * SLOT_US / 1000),
        saved_slot: slot - 2,
    };
    let mut entries = append_operation(Request::Status, create_status(300));
    entries.extend([entries[0].clone(), create_operation(20, node, Request::Status, create_status(slot))]);
    entries
}

#[test]
fn rejects_a_restart_at_an_earlier_time_also_on_another_node() {
    for (node, slot, expected_count) in [(0, 174, 2), (1, 174, 1), (1, 298, 1), (1, 299, 0), (0, 301, 0)] {
        let report = check_default(&create_restart_history(node, slot));
        assert_eq!(report.verdicts[&Order].violation_count, expected_count, "node {node}, slot {slot}: {report}");
    }
}

#[test]
fn rejects_a_node_that_does_not_catch_up() {
    let entries = edit_operations(|operation| {
        if let (2, Response::Status { is_caught_up, .. }) = (operation.node, &mut operation.response) {
            *is_caught_up = false;
        }
    });
    assert_violation(&entries, Recovery);
}

#[test]
fn rejects_a_second_execution_and_wrong_receipts_and_balances() {
    let execution = Entry::Execution { slot: 5, post_state: create_record(5).post_state, transfers: vec![TRANSFER] };
    assert_violation(&[create_history(), vec![execution]].concat(), Transfers);
    assert_violation(&append_operation(Request::Receipt(TRANSFER), Response::Receipt { slot: Some(5) }), Transfers);
    let account = Response::Account { balance: 1_000_000_000_000, nonce: 0, slot: 4 };
    assert_violation(&append_operation(Request::Account { id: 1 }, account), Transfers);
}

#[test]
fn rejects_undocumented_errors() {
    assert_violation(&append_operation(Request::Status, create_error(500, "internal")), Responses);
    let request = Request::Malformed { name: "record -1".into(), expected_statuses: vec![400] };
    assert_violation(&append_operation(request, create_error(200, "")), Responses);
}

#[test]
fn malformed_request_may_get_overloaded_and_no_other_503() {
    let request = Request::Malformed { name: "record -1".into(), expected_statuses: vec![400] };
    for (status, code, expected) in
        [(503, "overloaded", 0), (200, "overloaded", 0), (503, "", 1), (500, "overloaded", 1)]
    {
        let report = check_default(&append_operation(request.clone(), create_error(status, code)));
        assert_eq!(report.get_exit_status(), expected, "{report}");
    }
}

#[test]
fn burst_that_gets_not_saved_is_a_rollback_only_for_a_reported_slot() {
    for (slot, expected) in [(40, 0), (2, 1)] {
        let report = check_default(&append_operation(Request::Burst { slot }, create_error(404, "not_saved")));
        assert_eq!(report.verdicts[&Order].violation_count, expected, "{report}");
    }
}

#[test]
fn never_passes_with_missing_data() {
    let mut without_audit = create_history();
    without_audit.retain(|entry| !matches!(entry, Entry::FinalAudit { .. }));
    let without_payload = edit_operations(|operation| {
        if operation.request == (Request::Payload { slot: 4 }) {
            operation.response = Response::TimedOut;
        }
    });
    for entries in [&without_audit[..], &without_payload, &create_history()[..1]] {
        assert_eq!(check_default(entries).get_exit_status(), 3);
    }
}

#[test]
fn audit_of_an_earlier_session_does_not_cover_the_last_session() {
    let mut entries = create_history();
    entries.extend([entries[0].clone(), create_operation(12, 0, Request::Latest, create_records([11]))]);
    let report = check_default(&entries);
    assert_eq!(report.get_exit_status(), 3, "{report}");
    let text = report.to_string();
    assert_eq!(text.matches("the last session has no final audit").count(), 2, "{text}");
    assert!(text.contains("slot 11 was not verified and executed"), "{text}");
}

#[test]
fn audit_of_the_last_session_covers_earlier_sessions() {
    let mut entries = create_history();
    let audit_index = entries.iter().position(|entry| matches!(entry, Entry::FinalAudit { .. })).unwrap();
    entries.insert(audit_index, entries[0].clone());
    assert_eq!(check_default(&entries).get_exit_status(), 0);
}

const LAGGING_STATUS: Response =
    Response::Status { is_caught_up: false, ready: false, slot: 12, run_time_ms: None, saved_slot: 3 };

fn create_history_without_status(node: u32) -> Vec<Entry> {
    let mut entries = create_history();
    entries.retain(|entry| !matches!(entry, Entry::Operation(it) if it.node == node && it.request == Request::Status));
    entries
}

#[test]
fn lagging_node_violates_recovery_only_five_saved_slots_after_its_outage() {
    // The node is down in `outage_slot`, and lags in slot 18, when another has saved `saved_slot`.
    for (outage_slot, saved_slot, expected_count) in
        [(12, LAST_SLOT + 4, 0), (12, LAST_SLOT + 5, 1), (19, LAST_SLOT, 1)]
    {
        let mut entries = create_history_without_status(2);
        let status = Response::Status { is_caught_up: true, ready: true, slot: 17, run_time_ms: None, saved_slot };
        let mut operations = [(outage_slot, 2, Response::Disconnected), (17, 0, status), (18, 2, LAGGING_STATUS)];
        operations.sort_by_key(|operation| operation.0);
        entries
            .extend(operations.map(|(slot, node, response)| create_operation(slot, node, Request::Status, response)));
        let report = check_default(&entries);
        assert_eq!(report.verdicts[&Recovery].violation_count, expected_count, "{outage_slot} {saved_slot}: {report}");
    }
}

#[test]
fn timeout_is_no_outage_of_a_lagging_node_that_answers_meanwhile() {
    for (has_answer, expected_count) in [(false, 0), (true, 1)] {
        let mut entries = create_history_without_status(2);
        entries.extend(has_answer.then(|| create_operation(13, 2, Request::Latest, create_records([LAST_SLOT]))));
        let (start_us, end_us, request, response) = (12 * SLOT_US, 14 * SLOT_US, Request::Status, Response::TimedOut);
        entries.push(Entry::Operation(Operation { client: 1, node: 2, start_us, end_us, request, response }));
        entries.push(create_operation(15, 2, Request::Status, LAGGING_STATUS));
        let report = check_default(&entries);
        assert_eq!(report.verdicts[&Recovery].violation_count, expected_count, "{report}");
    }
}

#[test]
fn lagging_node_violates_recovery_only_in_the_session_of_the_audit() {
    for (is_in_audit_session, expected_status) in [(true, 1), (false, 3)] {
        let (mut entries, status) = (create_history_without_status(2), LAGGING_STATUS);
        let index = entries.len() + usize::from(!is_in_audit_session);
        entries.push(entries[0].clone());
        entries.insert(index, create_operation(12, 2, Request::Status, status));
        let report = check_default(&entries);
        assert_eq!(report.get_exit_status(), expected_status, "{report}");
    }
}

#[test]
fn reports_a_stall() {
    let entries = [create_history(), vec![create_operation(16, 0, Request::Latest, create_records([11]))]].concat();
    assert_eq!(check_default(&entries).stalls, [(11.5, 16.5)]);
}

#[test]
fn appends_after_a_torn_line_and_refuses_another_version() {
    let directory = tempfile::tempdir().unwrap();
    let (path, session) = (directory.path().join("history.jsonl"), create_history().remove(0));
    let Entry::Session { genesis, .. } = session.clone() else { unreachable!() };
    let line = serde_json::to_string(&session).unwrap();
    std::fs::write(&path, format!("{line}\n{}", &line[..40])).unwrap();
    HistoryWriter::open(&path, genesis).unwrap().flush().unwrap();
    assert_eq!(read_history(&path).unwrap(), [session.clone(), session]);
    std::fs::write(&path, line.replace("\"format_version\":4", "\"format_version\":5")).unwrap();
    assert!(read_history(&path).unwrap_err().to_string().contains("format_version 5"));
}

#[test]
fn node_that_gave_no_answer_after_its_time_to_catch_up_is_missing_data() {
    let create_status =
        |is_caught_up| Response::Status { is_caught_up, ready: false, slot: 5, run_time_ms: None, saved_slot: 4 };
    let range = Request::Range { from: 1, limit: 4 };
    for (slot, request, response, expected_status) in [
        (6, Request::Status, create_status(false), 3),
        (6, Request::Status, create_status(true), 3),
        (12, Request::Status, create_status(false), 1),
        (12, range, create_error(503, "disk_error"), 1),
    ] {
        let mut entries = create_history_without_status(2);
        entries.retain(|entry| {
            !matches!(entry, Entry::Operation(Operation { node: 2, request: Request::Range { .. }, .. }))
        });
        entries.push(create_operation(slot, 2, request, response));
        let report = check_default(&entries);
        assert_eq!(report.get_exit_status(), expected_status, "slot {slot}: {report}");
    }
}

#[test]
fn accepts_an_expired_payload_only_beyond_the_retention() {
    for (retention_slots, has_later_status, expected_status) in
        [(Some(8), true, 0), (Some(9), true, 1), (Some(9), false, 3), (None, false, 1)]
    {
        let mut entries = edit_operations(|operation| {
            if operation.request == (Request::Payload { slot: 1 }) {
                operation.response = create_error(410, "payload_expired");
            }
        });
        let Entry::Session { genesis, .. } = &mut entries[0] else { unreachable!() };
        genesis.custody_retention_slots = retention_slots;
        entries.extend(has_later_status.then(|| create_operation(12, 2, Request::Latest, create_records([LAST_SLOT]))));
        let report = check_default(&entries);
        assert_eq!(report.get_exit_status(), expected_status, "{retention_slots:?}: {report}");
    }
}

#[test]
fn rejects_the_denial_of_an_executed_transfer() {
    for (response, is_receipt_kept, expected_status) in [
        (Response::Receipt { slot: None }, false, 1),
        (create_error(409, "nonce_used"), false, 1),
        (create_error(404, "not_found"), true, 1),
        (create_error(404, "not_found"), false, 0),
    ] {
        let mut entries = create_history();
        entries.push(create_operation(12, 3, Request::Receipt(TRANSFER), response));
        let receipt = create_operation(13, 3, Request::Receipt(TRANSFER), Response::Receipt { slot: Some(4) });
        entries.extend(is_receipt_kept.then_some(receipt));
        assert_eq!(check_default(&entries).get_exit_status(), expected_status);
    }
}

#[test]
fn node_that_catches_up_as_the_run_ends_is_missing_data() {
    let create_status = |is_caught_up, saved_slot| {
        (Request::Status, Response::Status { is_caught_up, ready: false, slot: 12, run_time_ms: None, saved_slot })
    };
    let create_refusal = |code| (Request::Range { from: 1, limit: 4 }, create_error(503, code));
    let (syncing, caught_up) = (create_status(false, 2), create_status(true, LAST_SLOT));
    for (answers, expected_status) in [
        (vec![&syncing, &caught_up], 3),
        (vec![&create_refusal("not_ready"), &caught_up], 3),
        (vec![&syncing, &create_status(true, FINAL_SLOT - 1)], 1),
        (vec![&syncing, &caught_up, &syncing], 1),
        (vec![&caught_up, &create_refusal("not_ready"), &caught_up], 1),
        (vec![&create_refusal("disk_error"), &caught_up], 1),
    ] {
        let mut entries = create_history_without_status(2);
        entries.retain(|entry| {
            !matches!(entry, Entry::Operation(Operation { node: 2, request: Request::Range { .. }, .. }))
        });
        for (slot, (request, response)) in (12..).zip(&answers) {
            entries.push(create_operation(slot, 2, request.clone(), response.clone()));
        }
        let report = check_default(&entries);
        assert_eq!(report.get_exit_status(), expected_status, "{answers:?}: {report}");
        assert_eq!(report.verdicts[&Recovery].violation_count > 0, expected_status == 1, "{answers:?}: {report}");
    }
}

#[test]
fn rejects_the_loss_of_an_acknowledged_transfer_if_payloads_had_room_for_it() {
    for (length, nonce, version, expected_count) in [(1000, 1, 3, 1), (100, 1, 3, 0), (1000, 2, 3, 0), (1000, 1, 2, 0)]
    {
        let mut entries = create_history();
        let Entry::Session { format_version, .. } = &mut entries[0] else { panic!("expected a session") };
        *format_version = version;
        let submission = Request::Submit(Transfer { nonce, ..TRANSFER });
        entries.insert(1, create_operation(0, 3, submission, Response::Receipt { slot: None }));
        for slot in [1].into_iter().chain(4..=LAST_SLOT) {
            let payload = Response::Payload { length, commitment: create_digest(2, slot) };
            entries.push(create_operation(11, 2, Request::Payload { slot }, payload));
        }
        assert_eq!(check_default(&entries).verdicts[&Transfers].violation_count, expected_count);
    }
}

/// Returns the number of lost transfers. An executable one is acknowledged in slot 0 of the run's clock, after which a node reports
/// `saved_slot`. Eight payloads have `length` bytes.
fn count_lost_transfers(length: usize, saved_slot: u64) -> u64 {
    let mut entries = create_history();
    let status = Response::Status { is_caught_up: true, ready: true, slot: 0, run_time_ms: Some(600), saved_slot };
    let submission = Request::Submit(Transfer { nonce: 1, ..TRANSFER });
    let operations = [(submission, Response::Receipt { slot: None }), (Request::Status, status)];
    entries.splice(1..1, operations.map(|(request, response)| create_operation(0, 3, request, response)));
    for slot in [1].into_iter().chain(4..=LAST_SLOT) {
        // Slot 4 holds a client's transfer.
        let length = length + if slot == 4 { 104 } else { 0 };
        let payload = Response::Payload { length, commitment: create_digest(2, slot) };
        entries.push(create_operation(11, 2, Request::Payload { slot }, payload));
    }
    check_default(&entries).verdicts[&Transfers].violation_count
}

#[test]
fn payload_has_room_for_a_transfer_from_212_bytes() {
    assert_eq!([207, 208, 211, 212].map(|length| count_lost_transfers(length, 0)), [0, 0, 0, 1]);
}

#[test]
fn payload_that_was_saved_ahead_of_the_run_clock_has_not_missed_a_later_transfer() {
    assert_eq!([0, 1].map(|saved_slot| count_lost_transfers(1000, saved_slot)), [1, 0]);
}

#[test]
fn download_without_a_valid_answer_violates_availability() {
    assert_violation(&append_operation(Request::Payload { slot: 1 }, Response::Invalid(String::new())), Availability);
}

#[test]
fn running_node_that_fails_every_download_is_missing_data() {
    let status =
        Response::Status { is_caught_up: true, ready: true, slot: 12, run_time_ms: None, saved_slot: LAST_SLOT };
    for failure in [Response::Disconnected, create_error(503, "overloaded"), create_error(503, "disk_error")] {
        // Node 2 has returned a payload, and node 0 has not.
        for (node, status, expected_status) in [(0, &status, 3), (0, &Response::Disconnected, 0), (2, &status, 0)] {
            let mut entries = create_history();
            for _ in 0..8 {
                entries.push(create_operation(12, node, Request::Payload { slot: 1 }, failure.clone()));
                entries.push(create_operation(12, node, Request::Status, status.clone()));
            }
            let report = check_default(&entries);
            assert_eq!(report.get_exit_status(), expected_status, "node {node}, {failure:?}: {report}");
        }
    }
}
