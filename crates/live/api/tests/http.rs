//! Tests the API over loopback sockets, with a real store and a test in the role of the node.

#[path = "../../store/tests/common/mod.rs"]
mod common;
mod mock_validators;

use common::*;
use mock_validators::{MockResponse, MockValidators};
use serde_json::{Value, json};
use slotsim_api::{ApiHandle, ApiOptions, BarrierKind, GenerationStart, MAX_PENDING_TRANSFERS, start_server};
use slotsim_backend::{GENESIS_BALANCE, KeySet, MAX_RECEIPT_COUNT, RealBackend};
use slotsim_journal::HostJournal;
use slotsim_store::Store;
use slotsim_types::{ProtocolTime, Write, *};
use std::{
    io::{BufRead, BufReader, Read as _, Write as _},
    net::{SocketAddr, TcpListener, TcpStream},
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicI64, AtomicU64, Ordering},
        mpsc,
    },
    time::{Duration, Instant},
};

const TIMEOUT: Duration = Duration::from_secs(60);
const BUILDER: NodeId = NodeId(4);
const LARGE_PAYLOAD_COUNT: u64 = 12;

/// A server whose chain has a block in slots 1 to 200 except slot 3. Slot 2 is a no-op. Slots 4 and 11 to
/// 22 have real bytes.
struct TestNode {
    api: ApiHandle,
    address: SocketAddr,
    commits: mpsc::Receiver<Vec<Transfer>>,
    logged_transfers: mpsc::Sender<Arc<[Transfer]>>,
    validators: MockValidators,
    backend: Arc<RealBackend>,
    chain: Vec<Arc<Block>>,
    payload: Payload,
    /// Those of slots 11 to 22, each larger than the socket buffers.
    large_payloads: Vec<Payload>,
    store: Store,
    _directory: tempfile::TempDir,
}

impl TestNode {
    fn start(node: NodeId) -> TestNode {
        TestNode::start_with(node, |_| {})
    }

    fn start_with(node: NodeId, edit_options: impl FnOnce(&mut ApiOptions)) -> TestNode {
        let config = Arc::new(Config { custody_retention_slots: Some(100), ..Config::new_uniform(4, 1) });
        let backend = Arc::new(RealBackend::from_seed(config.clone()).unwrap());
        let state = backend.create_genesis_state();
        let build_payload =
            |slot, length| backend.build_payload(&*state, Slot(slot), BUILDER, length, &[]).get_payload();
        let payload = build_payload(4, 150_000);
        let large_payloads: Vec<_> =
            (11..11 + LARGE_PAYLOAD_COUNT).map(|slot| build_payload(slot, 2_000_000)).collect();
        let mut chain = vec![create_genesis(&config)];
        for slot in (1..=200).filter(|&slot| slot != 3) {
            let real_payload = large_payloads.iter().chain([&payload]).find(|payload| payload.id.slot.0 == slot);
            let id = real_payload.map_or(create_payload_id(Slot(slot), 10), |payload| payload.id);
            chain.push(create_child(&config, chain.last().unwrap(), id, slot != 4));
        }
        let directory = tempfile::tempdir().unwrap();
        let mut store = Store::open(directory.path(), config.clone(), node).unwrap().0;
        let commits: [Write; 3] = [1..5, 5..6, 6..200].map(|range| create_commit(&config, &chain[range]));
        commits.into_iter().for_each(|commit| store.append(commit).unwrap());
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let (address, (sender, commits)) = (listener.local_addr().unwrap(), mpsc::channel());
        let (logged_transfers, log_reader) = mpsc::channel();
        let log_reader = parking_lot::Mutex::new(log_reader);
        let public_keys = KeySet::derive(&config, config.seed).public_keys;
        let validators = MockValidators::start();
        let (validator_address, sources) = (validators.address, Bitmap::from_iter(config.iter_validators()));
        let mut options = ApiOptions {
            shard_reader: slotsim_store::Reader::open(directory.path(), config.clone(), node),
            config,
            node,
            backend: backend.clone(),
            reader: store.get_reader(),
            journal: None,
            on_read_failure: |error| panic!("{error}"),
            spill_directory: directory.path().into(),
            get_public_keys: Box::new(move || public_keys.clone()),
            get_time: Box::new(|| ProtocolTime::from_nanos(7_500_000_000)),
            get_clock_offset: Box::new(|_| -SECOND),
            is_time_current: Box::new(|| true),
            is_generation_current: Box::new(|| true),
            has_pending_damage: Box::new(|| false),
            list_shard_sources: Box::new(move |_| sources.clone()),
            list_api_addresses: Box::new(move || [validator_address; 5].into()),
            commit_transfers: Box::new(move |transfers| sender.send(transfers.to_vec()).is_ok()),
            read_logged_transfers: Box::new(move || log_reader.lock().try_recv().ok()),
            iter_logged_transfers: Box::new(|| unreachable!("the pool has forgotten no transfer")),
            synchronize_log: Box::new(|_| true),
            get_latest_generation: Box::new(|| 0),
            get_published_slot: Box::new(|| Slot(u64::MAX)),
            wake_node: Box::new(|| {}),
            has_only_records: false,
        };
        edit_options(&mut options);
        let api = start_server(listener, options).unwrap();
        TestNode {
            api,
            address,
            commits,
            logged_transfers,
            validators,
            backend,
            chain,
            payload,
            large_payloads,
            store,
            _directory: directory,
        }
    }

    /// `is_ready` stays false, because no route may wait for repair.
    fn publish_status(&self, is_caught_up: bool, saved_slot: u64) {
        self.api.publish_status(Status { is_caught_up, saved_slot: Slot(saved_slot), ..Status::default() });
    }

    /// Uses HTTP/1.0, whose responses are not chunked and end with the connection.
    fn send_request(&self, method: &str, path: &str, headers: &str, body: &str) -> BufReader<TcpStream> {
        let mut stream = TcpStream::connect(self.address).unwrap();
        stream.set_read_timeout(Some(TIMEOUT)).unwrap();
        let request = format!("{method} {path} HTTP/1.0\r\n{headers}Content-Length: {}\r\n\r\n{body}", body.len());
        stream.write_all(request.as_bytes()).unwrap();
        BufReader::new(stream)
    }

    fn get_json(&self, path: &str) -> (u16, Value) {
        read_json(self.send_request("GET", path, "", ""))
    }

    fn post_transfer(&self, body: &Value) -> (u16, Value) {
        read_json(self.send_request("POST", "/v1/transactions", "", &body.to_string()))
    }

    fn assert_error(&self, path: &str, status: u16, code: &str) {
        let response = self.get_json(path);
        assert_eq!((response.0, response.1["error"].as_str()), (status, Some(code)), "{path}: {}", response.1);
    }

    /// Asserts that a stream has status 200 and ends with one comment, after which an `EventSource` reconnects.
    fn assert_stream_error(&self, path: &str, code: &str) {
        let mut stream = self.send_request("GET", path, "", "");
        assert_stream_head(&mut stream);
        let lines: Vec<_> = stream.lines().map(Result::unwrap).collect();
        let [comment] = lines.as_slice() else { panic!("expected one line: {lines:?}") };
        assert_eq!(serde_json::from_str::<Value>(comment.strip_prefix(':').unwrap()).unwrap()["error"], code);
    }

    fn release_shards(&self, payload: &Payload) {
        let encoded = self.backend.encode_payload(payload).unwrap();
        self.validators.set_responses(payload.id, move |validator| MockResponse::Shard(encoded.get_shard(validator)));
    }

    fn request_payload(&self, payload: &Payload) -> BufReader<TcpStream> {
        self.send_request("GET", &format!("/v1/slots/{}/payload", payload.id.slot), "", "")
    }

    /// Starts retrievals of small payloads, from block 30 on, whose shards never arrive.
    fn start_blocked_retrievals(&self, count: usize) -> Vec<BufReader<TcpStream>> {
        let start_retrieval = |block: &Arc<Block>| {
            self.validators.set_responses(block.get_payload_id(), |_| MockResponse::Disconnect);
            let client = self.send_request("GET", &format!("/v1/slots/{}/payload", block.slot), "", "");
            self.validators.wait_for_request(block.get_payload_id());
            client
        };
        self.chain[30..30 + count].iter().map(start_retrieval).collect()
    }

    /// Returns once the validators have a request for `payload`.
    fn start_retrieval(&self, payload: &Payload) -> BufReader<TcpStream> {
        let client = self.request_payload(payload);
        self.validators.wait_for_request(payload.id);
        client
    }

    fn assert_download(&self, client: BufReader<TcpStream>, payload: &Payload) {
        assert!(read_response(client) == (200, self.backend.get_payload_bytes(payload)), "slot {}", payload.id.slot);
    }

    /// Requests every large payload, and stops reading each response after its first bytes.
    fn start_stalled_downloads(&self) -> Vec<BufReader<TcpStream>> {
        self.publish_status(true, 30);
        let start_download = |payload: &Payload| {
            let mut client = self.request_payload(payload);
            self.release_shards(payload);
            client.fill_buf().unwrap();
            client
        };
        self.large_payloads.iter().map(start_download).collect()
    }

    fn read_metric(&self, name: &str) -> u64 {
        let metrics = String::from_utf8(read_response(self.send_request("GET", "/metrics", "", "")).1).unwrap();
        metrics.lines().find_map(|line| line.strip_prefix(&format!("slotsim_{name} "))).unwrap().parse().unwrap()
    }

    fn wait_for_metric(&self, name: &str, expected: u64) {
        let start = Instant::now();
        while self.read_metric(name) != expected {
            assert!(start.elapsed() < 2 * TIMEOUT, "{name} is {}, expected {expected}", self.read_metric(name));
            std::thread::sleep(Duration::from_millis(20));
        }
    }

    fn wait_for_buffer_counts(&self, memory_count: u64, file_count: u64) {
        self.wait_for_metric("http_memory_payloads", memory_count);
        self.wait_for_metric("http_spilled_payloads", file_count);
    }
}

fn raise_descriptor_limit() {
    let limit = rustix::process::getrlimit(rustix::process::Resource::Nofile);
    let raised_limit = rustix::process::Rlimit { current: limit.maximum, ..limit };
    rustix::process::setrlimit(rustix::process::Resource::Nofile, raised_limit).unwrap();
}

fn read_head(reader: &mut BufReader<TcpStream>) -> Vec<String> {
    reader.lines().map(Result::unwrap).take_while(|line| !line.is_empty()).collect()
}

fn assert_stream_head(reader: &mut BufReader<TcpStream>) {
    let head = read_head(reader);
    assert!(head[0].contains(" 200 ") && head.contains(&"content-type: text/event-stream".into()), "{head:?}");
}

fn read_response(mut reader: BufReader<TcpStream>) -> (u16, Vec<u8>) {
    let head = read_head(&mut reader);
    let mut body = Vec::new();
    reader.read_to_end(&mut body).unwrap();
    (head[0].split(' ').nth(1).unwrap().parse().unwrap(), body)
}

fn read_json(reader: BufReader<TcpStream>) -> (u16, Value) {
    let (status, body) = read_response(reader);
    (status, serde_json::from_slice(&body).unwrap())
}

fn read_event_slots(reader: &mut BufReader<TcpStream>, event_count: usize) -> Vec<u64> {
    let parse_slot = |line: String| serde_json::from_str::<Record>(line.strip_prefix("data: ")?).ok();
    reader.lines().map(Result::unwrap).filter_map(parse_slot).map(|record| record.slot.0).take(event_count).collect()
}

#[test]
fn serves_only_saved_records_and_answers_not_ready_while_recovering() {
    let node = TestNode::start(NodeId(0));
    node.publish_status(false, 4);
    assert_eq!(
        node.get_json("/v1/status").1,
        json!({"generation": null, "is_caught_up": false, "ready": false, "slot": 5, "run_time_ms": 7500, "saved_slot": 4, "missing_shard_count": 0})
    );
    let records = node.get_json("/v1/slots?from=1&limit=50").1;
    let outcomes: Vec<_> = records.as_array().unwrap().iter().map(|record| &record["outcome"]).collect();
    assert_eq!(outcomes, ["proven", "noop", "empty", "proven"]);
    (1..=4).for_each(|slot| assert_eq!(node.get_json(&format!("/v1/slots/{slot}")), (200, records[slot - 1].clone())));
    let unsaved_paths = ["/5", "?from=5", "/5/payload", "/5/proof", "/5/certificate", "/18446744073709551615"];
    unsaved_paths.iter().for_each(|path| node.assert_error(&format!("/v1/slots{path}"), 503, "not_ready"));
    node.assert_error("/v1/slots/latest", 503, "not_ready");
    node.publish_status(true, 4);
    unsaved_paths.iter().for_each(|path| node.assert_error(&format!("/v1/slots{path}"), 404, "not_saved"));
    assert_eq!(node.get_json("/v1/slots/latest").1, records[3]);
}

#[test]
fn node_is_not_ready_while_its_store_has_pending_damage() {
    for has_pending_damage in [false, true] {
        let node = TestNode::start_with(NodeId(0), |it| it.has_pending_damage = Box::new(move || has_pending_damage));
        node.api.publish_status(Status { is_caught_up: true, is_ready: true, ..Status::default() });
        assert_eq!(node.get_json("/v1/status").1["ready"], !has_pending_damage);
    }
}

#[test]
fn run_time_is_null_before_slot_1_of_the_run_whatever_the_clock_of_the_node() {
    for (time, clock_offset, expected) in [(7 * SECOND, -7 * SECOND, json!(7000)), (SECOND, 5 * SECOND, Value::Null)] {
        let node = TestNode::start_with(NodeId(0), |options| {
            options.get_time = Box::new(move || ProtocolTime::from_nanos(time));
            options.get_clock_offset = Box::new(move |_| clock_offset);
        });
        assert_eq!(node.get_json("/v1/status").1["run_time_ms"], Value::Null);
        node.api.publish_status(Status::default());
        assert_eq!(node.get_json("/v1/status").1["run_time_ms"], expected);
    }
}

#[test]
fn slot_follows_the_clock_of_the_node_without_a_new_status() {
    use std::sync::atomic::{AtomicI64, Ordering};
    let time = Arc::new(AtomicI64::new(3 * SECOND));
    let node = TestNode::start_with(NodeId(0), |options| {
        let time = time.clone();
        options.get_time = Box::new(move || ProtocolTime::from_nanos(time.load(Ordering::SeqCst)));
        options.get_clock_offset =
            Box::new(|time| if time < ProtocolTime::from_nanos(12 * SECOND) { 0 } else { 60 * SECOND });
    });
    assert_eq!(node.get_json("/v1/status").1["slot"], 0);
    node.publish_status(true, 1);
    for (seconds, expected_slot) in [(3, 2), (6, 5), (12, 60)] {
        time.store(seconds * SECOND, Ordering::SeqCst);
        assert_eq!(node.get_json("/v1/status").1["slot"], expected_slot);
        let metrics = std::io::read_to_string(node.send_request("GET", "/metrics", "", "")).unwrap();
        assert!(metrics.contains(&format!("\nslotsim_slot {expected_slot}\n")), "{metrics}");
    }
}

#[test]
fn range_of_several_batches_has_every_record() {
    let node = TestNode::start(NodeId(0));
    node.publish_status(true, 150);
    for (limit, last_slot) in [(32, 33), (33, 34), (64, 65), (1000, 150)] {
        let records: Vec<Record> =
            serde_json::from_value(node.get_json(&format!("/v1/slots?from=2&limit={limit}")).1).unwrap();
        assert!(records.iter().map(|record| record.slot.0).eq(2..=last_slot), "limit {limit}");
    }
}

#[test]
fn client_that_half_closes_gets_its_payload() {
    let node = TestNode::start(NodeId(0));
    node.publish_status(true, 10);
    let mut client = node.request_payload(&node.payload);
    node.validators.wait_for_request(node.payload.id);
    client.get_ref().shutdown(std::net::Shutdown::Write).unwrap();
    // The server sends a first byte once it has read the end of the stream.
    assert!(!client.fill_buf().unwrap().is_empty(), "the half-closed connection got no response");
    node.release_shards(&node.payload);
    node.assert_download(client, &node.payload);
    assert_eq!(node.read_metric("payload_retrievals_total"), 1);
}

#[test]
fn client_that_disconnects_after_a_half_close_cancels_its_retrieval() {
    let node = TestNode::start(NodeId(0));
    node.publish_status(true, 70);
    let (_blocked_clients, client) = (node.start_blocked_retrievals(31), node.start_retrieval(&node.payload));
    client.get_ref().shutdown(std::net::Shutdown::Write).unwrap();
    assert_eq!(client.get_ref().peek(&mut [0]).unwrap(), 1);
    let queued_client = node.request_payload(&node.large_payloads[0]);
    node.release_shards(&node.large_payloads[0]);
    node.wait_for_metric("http_queued_retrievals", 1);
    drop(client);
    node.assert_download(queued_client, &node.large_payloads[0]);
}

#[test]
fn client_that_half_closes_after_pipelined_requests_gets_each_response_intact() {
    let node = TestNode::start(NodeId(0));
    node.publish_status(true, 30);
    let (mut stream, payloads) = (TcpStream::connect(node.address).unwrap(), &node.large_payloads[..3]);
    let format_request = |payload: &Payload| format!("GET /v1/slots/{}/payload HTTP/1.1\r\n\r\n", payload.id.slot);
    stream.write_all(payloads.iter().map(format_request).collect::<String>().as_bytes()).unwrap();
    stream.shutdown(std::net::Shutdown::Write).unwrap();
    let mut client = BufReader::new(stream);
    for payload in payloads {
        node.release_shards(payload);
        assert_eq!(read_head(&mut client)[0], "HTTP/1.1 200 OK");
        let mut body = vec![0; payload.id.length as usize];
        client.read_exact(&mut body).unwrap();
        assert!(body == node.backend.get_payload_bytes(payload), "slot {}", payload.id.slot);
    }
    assert!(client.fill_buf().unwrap().is_empty());
}

#[test]
fn client_that_half_closes_gets_the_responses_after_a_head_request_for_events() {
    let node = TestNode::start(NodeId(0));
    node.publish_status(true, 10);
    let mut stream = TcpStream::connect(node.address).unwrap();
    let slot = node.payload.id.slot;
    let requests = format!("HEAD /v1/events HTTP/1.1\r\n\r\nGET /v1/slots/{slot}/payload HTTP/1.1\r\n\r\n");
    stream.write_all(requests.as_bytes()).unwrap();
    let mut client = BufReader::new(stream);
    assert_stream_head(&mut client);
    node.validators.wait_for_request(node.payload.id);
    client.get_ref().shutdown(std::net::Shutdown::Write).unwrap();
    assert!(!client.fill_buf().unwrap().is_empty(), "the request after HEAD got no response");
    node.release_shards(&node.payload);
    node.assert_download(client, &node.payload);
}

#[test]
fn rejects_malformed_requests_with_their_cause() {
    let node = TestNode::start(NodeId(0));
    node.publish_status(true, 10);
    for path in ["/abc", "/-1", "/18446744073709551616", "/%ff", "?limit=0", "?limit=1001", "?from=x"] {
        node.assert_error(&format!("/v1/slots{path}"), 400, "invalid_request");
    }
    node.assert_error("/v1/slots/0", 404, "not_found");
    node.assert_error("/v1/faults", 404, "not_found");
    node.assert_error("/v1/accounts/1", 404, "not_a_builder");
    assert_eq!(read_json(node.send_request("DELETE", "/v1/status", "", "")).0, 405);
    assert_eq!(read_json(node.send_request("GET", "/v1/events", "Last-Event-ID: x\r\n", "")).0, 400);
    let long_header = format!("X-Padding: {}\r\n", "x".repeat(40_000));
    for (method, headers, expected) in [("\u{1}", "", "400"), ("GET", &long_header, "431")] {
        let status_line = node.send_request(method, "/v1/status", headers, "").lines().next().unwrap().unwrap();
        assert!(status_line.contains(expected), "{status_line}");
    }
}

#[test]
fn event_stream_has_no_gap_and_resumes_after_last_event_id() {
    let node = TestNode::start(NodeId(0));
    node.publish_status(true, 2);
    let mut stream = node.send_request("GET", "/v1/events", "", "");
    let mut resumed = node.send_request("GET", "/v1/events?from=1", "Last-Event-ID: 77\r\n", "");
    assert_eq!(read_event_slots(&mut stream, 2), [1, 2]);
    node.publish_status(true, 150);
    assert_eq!(read_event_slots(&mut stream, 148), (3..=150).collect::<Vec<_>>());
    assert_eq!(read_event_slots(&mut resumed, 73), (78..=150).collect::<Vec<_>>());
}

#[test]
fn event_stream_waits_while_recovering_and_reports_errors_in_a_comment() {
    let node = TestNode::start(NodeId(0));
    node.publish_status(false, 4);
    let mut stream = node.send_request("GET", "/v1/events", "Last-Event-ID: 9\r\n", "");
    assert_stream_head(&mut stream);
    let mut read_line = || (&mut stream).lines().next().unwrap().unwrap();
    assert_eq!(read_line(), ":");
    node.publish_status(false, 12);
    // An empty line before the first id would reset the client's last event id.
    assert_eq!(std::iter::repeat_with(read_line).find(|line| line != ":").unwrap(), "id: 10");
    assert_eq!(read_event_slots(&mut stream, 3), [10, 11, 12]);
    // The store ends at slot 199.
    node.publish_status(true, 300);
    node.assert_stream_error("/v1/events?from=250", "disk_error");
}

#[test]
fn refuses_a_post_from_a_foreign_origin_or_of_another_media_type() {
    let node = TestNode::start(BUILDER);
    node.api.publish_saved_state(Snapshot { slot: Slot(0), state: node.backend.create_genesis_state() });
    node.publish_status(true, 0);
    for (headers, expected_status) in [
        ("Host: 127.0.0.1:80\r\nOrigin: http://example.com\r\nContent-Type: text/plain", 403),
        ("Host: 127.0.0.1:80\r\nOrigin: http://example.com\r\nContent-Type: application/json", 403),
        ("Host: 127.0.0.1:80\r\nOrigin: http://127.0.0.1:81", 403),
        ("Host: 127.0.0.1:80\r\nOrigin: null", 403),
        ("Host: example.com:80\r\nOrigin: http://example.com:80", 403),
        ("Content-Type: text/plain; type=application/json", 415),
        ("Content-Type: application/x-www-form-urlencoded", 415),
        ("Content-Type: multipart/form-data; boundary=x", 415),
        ("Content-Type: Application/JSON ; charset=utf-8", 202),
        ("Host: 127.0.0.1:80\r\nOrigin: http://127.0.0.1:80\r\nContent-Type: application/json", 202),
        ("Host: node-7.cluster:80", 202),
    ] {
        let body = json!(Transfer { from: 1, to: 2, amount: headers.len() as u64, nonce: 0 }).to_string();
        let status = read_json(node.send_request("POST", "/v1/transactions", &format!("{headers}\r\n"), &body)).0;
        assert_eq!((status, node.commits.try_recv().is_ok()), (expected_status, expected_status == 202), "{headers}");
    }
}

#[test]
fn openapi_document_has_the_statuses_media_types_and_bounds_of_the_server() {
    let node = TestNode::start(BUILDER);
    node.api.publish_saved_state(Snapshot { slot: Slot(0), state: node.backend.create_genesis_state() });
    node.publish_status(true, 10);
    let paths = &node.get_json("/openapi.json").1["paths"];
    for (template, item) in paths.as_object().unwrap() {
        let (method, operation) = item.as_object().unwrap().iter().next().unwrap();
        for value in ["2", "0", "11", "-1", "x"] {
            let path = format!("{}?from={value}", template.replace("{slot}", value).replace("{id}", value));
            let head = read_head(&mut node.send_request(&method.to_uppercase(), &path, "", ""));
            assert!(head.contains(&format!("slotsim-chain-id: {}", Config::new_uniform(4, 1).chain_id)), "{head:?}");
            let status = head[0].split(' ').nth(1).unwrap();
            let content_type = head.iter().find_map(|line| line.strip_prefix("content-type: ")).unwrap();
            let media_type = content_type.split(';').next().unwrap();
            assert!(operation["responses"][status]["content"][media_type].is_object(), "{path}: {head:?}");
        }
    }
    assert_eq!(paths["/v1/slots"]["get"]["parameters"][0]["schema"]["maximum"], u64::MAX);
    let limit_schema = &paths["/v1/slots"]["get"]["parameters"][1]["schema"];
    let [minimum, maximum] = ["minimum", "maximum"].map(|key| limit_schema[key].as_u64().unwrap());
    let get_status = |limit| node.get_json(&format!("/v1/slots?limit={limit}")).0;
    assert_eq!([minimum - 1, minimum, maximum, maximum + 1].map(get_status), [400, 200, 200, 400]);
}

#[test]
fn concurrent_payload_requests_share_one_retrieval() {
    let node = TestNode::start(NodeId(0));
    node.publish_status(true, 10);
    let clients: Vec<_> = (0..300).map(|_| node.send_request("GET", "/v1/slots/4/payload", "", "")).collect();
    node.release_shards(&node.payload);
    let expected = (200, node.backend.get_payload_bytes(&node.payload));
    assert!(clients.into_iter().all(|client| read_response(client) == expected));
    let metrics = String::from_utf8(read_response(node.send_request("GET", "/metrics", "", "")).1).unwrap();
    assert!(metrics.contains("slotsim_payload_retrievals_total 1\n") && metrics.contains("slotsim_saved_slot 10\n"));
}

#[test]
fn stalled_downloads_move_to_files_and_complete_without_another_retrieval() {
    let node = TestNode::start(NodeId(0));
    let clients = node.start_stalled_downloads();
    node.wait_for_buffer_counts(8, LARGE_PAYLOAD_COUNT - 8);
    // A new request shares the file of a stalled one.
    node.assert_download(node.request_payload(&node.large_payloads[0]), &node.large_payloads[0]);
    clients
        .into_iter()
        .zip(&node.large_payloads)
        .rev()
        .for_each(|(client, payload)| node.assert_download(client, payload));
    assert_eq!(node.read_metric("payload_retrievals_total"), LARGE_PAYLOAD_COUNT);
    // Only the two cached payloads remain, which are those of the last two requests.
    node.wait_for_buffer_counts(1, 1);
}

#[test]
fn evicted_download_continues_after_another_retrieval_or_ends_short() {
    let node = TestNode::start_with(NodeId(0), |options| options.spill_directory.push("missing"));
    let mut clients = node.start_stalled_downloads().into_iter();
    node.wait_for_buffer_counts(8, 0);
    for (payload, is_available) in node.large_payloads.iter().zip([true, false]) {
        let client = clients.next().unwrap();
        if !is_available {
            node.validators.set_responses(payload.id, |_| MockResponse::Denial);
        }
        let ((status, body), expected) = (read_response(client), node.backend.get_payload_bytes(payload));
        assert_eq!((status, expected.starts_with(&body), body.len() == expected.len()), (200, true, is_available));
    }
}

#[test]
#[ignore = "waits for timeouts in real time"]
fn payload_timeout_follows_the_run_clock_and_excludes_a_queue_that_advances() {
    let time = Arc::new(AtomicI64::new(0));
    let node = TestNode::start_with(NodeId(0), |options| {
        let time = time.clone();
        options.get_time = Box::new(move || ProtocolTime::from_nanos(time.load(Ordering::Relaxed)));
    });
    node.publish_status(true, 70);
    let (clients, first_client) = (node.start_blocked_retrievals(31), node.start_retrieval(&node.large_payloads[0]));
    let queued_client = node.request_payload(&node.large_payloads[8]);
    // The request is queued once a later connection has been answered.
    assert_eq!(node.read_metric("payload_retrievals_total"), 32);
    // The timeout of 10 s passes on the wall clock only.
    time.store(9_900 * MILLISECOND, Ordering::Relaxed);
    std::thread::sleep(Duration::from_millis(10_500));
    node.release_shards(&node.large_payloads[0]);
    node.assert_download(first_client, &node.large_payloads[0]);
    time.store(10 * SECOND, Ordering::Relaxed);
    clients.into_iter().for_each(|client| assert_eq!(read_json(client).1["error"], "payload_timeout"));
    node.release_shards(&node.large_payloads[8]);
    node.assert_download(queued_client, &node.large_payloads[8]);
}

/// Returns a node, and a receiver that gets a message whenever a retrieval asks whether the node holds its payload.
fn start_node_with_lookups() -> (TestNode, mpsc::Receiver<()>) {
    let (sender, lookups) = mpsc::sync_channel(0);
    // The server's thread blocks until both messages are received, so that no lookup times out.
    let wake_node = Box::new(move || (0..2).for_each(|_| _ = sender.send(())));
    let node = TestNode::start_with(NodeId(0), |options| options.wake_node = wake_node);
    node.publish_status(true, 100);
    (node, lookups)
}

fn request_held_payload(
    (node, lookups): &(TestNode, mpsc::Receiver<()>),
    slot: Slot,
    held_payload: Option<&Payload>,
) -> BufReader<TcpStream> {
    let client = node.send_request("GET", &format!("/v1/slots/{slot}/payload"), "", "");
    lookups.recv_timeout(TIMEOUT).unwrap();
    node.api.answer_lookups(|_| held_payload.cloned());
    lookups.recv_timeout(TIMEOUT).unwrap();
    client
}

#[test]
fn retrieval_waits_for_a_permit_unless_the_node_holds_the_payload() {
    let test = start_node_with_lookups();
    let (node, [queued, held]) = (&test.0, test.0.large_payloads.first_chunk().unwrap());
    let blocked_clients: Vec<_> = (30..62).map(|slot| request_held_payload(&test, Slot(slot), None)).collect();
    node.wait_for_metric("payload_retrievals_total", 32);
    node.release_shards(queued);
    let queued_client = request_held_payload(&test, queued.id.slot, None);
    node.assert_download(request_held_payload(&test, held.id.slot, Some(held)), held);
    assert_eq!(["payload_retrievals_total", "http_queued_retrievals"].map(|name| node.read_metric(name)), [32, 1]);
    drop(blocked_clients);
    node.assert_download(queued_client, queued);
}

#[test]
fn payload_errors_name_their_cause_and_wrong_bytes_are_never_served() {
    let test = start_node_with_lookups();
    let node = &test.0;
    node.assert_error("/v1/slots/2/payload", 410, "noop_slot");
    node.assert_error("/v1/slots/3/payload", 410, "empty_slot");
    let [mut truncated, mut reordered, mut altered] = [(); 3].map(|()| node.payload.clone());
    truncated.chunks.pop();
    reordered.chunks.swap(0, 1);
    altered.chunks[0].data = altered.chunks[1].data.clone();
    node.validators.set_responses(node.payload.id, |_| MockResponse::Denial);
    for payload in [None, Some(truncated), Some(reordered), Some(altered)] {
        let client = request_held_payload(&test, Slot(4), payload.as_ref());
        assert_eq!(read_json(client).1["error"], "payload_unavailable");
    }
    node.publish_status(true, 105);
    node.assert_error("/v1/slots/4/payload", 410, "payload_expired");
}

#[test]
fn download_ignores_wrong_shards_and_fewer_denials_than_make_it_unavailable() {
    let node = TestNode::start(BUILDER);
    node.publish_status(true, 10);
    let (encoded, request_count) = (node.backend.encode_payload(&node.payload).unwrap(), AtomicI64::new(0));
    node.validators.set_responses(node.payload.id, move |validator| match validator.0 {
        0 | 1 => MockResponse::Denial,
        2 => MockResponse::Shard(encoded.get_shard(validator)),
        _ => match request_count.fetch_add(1, Ordering::Relaxed) {
            0 => MockResponse::Shard(Fragment { index: 3, ..encoded.get_shard(NodeId(0)) }),
            1 => MockResponse::Shard(encoded.get_shard(NodeId(2))),
            2 => MockResponse::Disconnect,
            _ => MockResponse::Shard(encoded.get_shard(validator)),
        },
    });
    node.assert_download(node.request_payload(&node.payload), &node.payload);
    assert_eq!([(); 2].map(|()| node.api.take_rebuild_flag()), [true, false]);
}

#[test]
fn download_verifies_each_shard_after_a_failed_rebuild() {
    let node = TestNode::start(BUILDER);
    node.publish_status(true, 10);
    let (encoded, request_count) = (node.backend.encode_payload(&node.payload).unwrap(), AtomicI64::new(0));
    node.validators.set_responses(node.payload.id, move |validator| match validator.0 {
        0 | 1 => MockResponse::Denial,
        // The first wrong shard fails a rebuild, and the second would fail another.
        3 if request_count.fetch_add(1, Ordering::Relaxed) < 2 => {
            MockResponse::Shard(Fragment { index: 3, ..encoded.get_shard(NodeId(0)) })
        }
        _ => MockResponse::Shard(encoded.get_shard(validator)),
    });
    node.assert_download(node.request_payload(&node.payload), &node.payload);
}

#[test]
fn download_times_out_while_faults_leave_too_few_validators() {
    let time = Arc::new(AtomicI64::new(0));
    let node = TestNode::start_with(BUILDER, |options| {
        let time = time.clone();
        options.get_time = Box::new(move || ProtocolTime::from_nanos(time.load(Ordering::Relaxed)));
        options.list_shard_sources = Box::new(|time| {
            (0..if time < ProtocolTime::from_nanos(20 * SECOND) { 1 } else { 2 }).map(NodeId).collect()
        });
    });
    node.publish_status(true, 10);
    node.release_shards(&node.payload);
    let client = node.start_retrieval(&node.payload);
    time.store(10 * SECOND, Ordering::Relaxed);
    assert_eq!(read_json(client).1["error"], "payload_timeout");
    let client = node.request_payload(&node.payload);
    node.wait_for_metric("payload_retrievals_total", 2);
    time.store(20 * SECOND, Ordering::Relaxed);
    node.assert_download(client, &node.payload);
}

/// Returns a builder with saved slot 10, its run time in nanoseconds, and its latest generation.
fn start_node_with_generation() -> (TestNode, Arc<AtomicI64>, Arc<AtomicU64>) {
    let (time, generation) = (Arc::new(AtomicI64::new(0)), Arc::new(AtomicU64::new(0)));
    let node = TestNode::start_with(BUILDER, |options| {
        let (time, generation) = (time.clone(), generation.clone());
        options.get_time = Box::new(move || ProtocolTime::from_nanos(time.load(Ordering::Relaxed)));
        options.get_latest_generation = Box::new(move || generation.load(Ordering::Relaxed));
    });
    node.publish_status(true, 10);
    node.validators.set_responses(node.payload.id, |_| MockResponse::Disconnect);
    (node, time, generation)
}

#[test]
fn retrieval_restarts_in_a_new_generation() {
    let (node, _, generation) = start_node_with_generation();
    let (encoded, (sender, requests)) = (node.backend.encode_payload(&node.payload).unwrap(), mpsc::channel());
    // A collection asks a validator that has sent its shard only once.
    node.validators.set_responses(node.payload.id, move |validator| match validator {
        NodeId(0) if sender.send(()).is_ok() => MockResponse::Shard(encoded.get_shard(validator)),
        _ => MockResponse::Disconnect,
    });
    let client = node.request_payload(&node.payload);
    requests.recv_timeout(TIMEOUT).unwrap();
    generation.store(1, Ordering::Relaxed);
    requests.recv_timeout(TIMEOUT).expect("the retrieval has not restarted");
    node.release_shards(&node.payload);
    node.assert_download(client, &node.payload);
}

#[test]
#[ignore = "waits for timeouts in real time"]
fn download_outlasts_a_timeout_that_includes_a_recovery() {
    let (node, time, generation) = start_node_with_generation();
    let client = node.start_retrieval(&node.payload);
    generation.store(1, Ordering::Relaxed);
    time.store(10 * SECOND, Ordering::Relaxed);
    std::thread::sleep(Duration::from_secs(12));
    node.release_shards(&node.payload);
    node.assert_download(client, &node.payload);
}

#[test]
#[ignore = "waits for timeouts in real time"]
fn request_that_fails_after_its_hedge_timeout_is_repeated_before_its_backoff_ends() {
    let node = TestNode::start_with(BUILDER, |options| {
        // The download's timeout is 28 s.
        Arc::make_mut(&mut options.config).timing.slot_duration = 3500 * MILLISECOND;
        let started_at = Instant::now();
        options.get_time = Box::new(move || ProtocolTime::from_nanos(started_at.elapsed().as_nanos() as Nanos));
        options.list_shard_sources = Box::new(|_| (0..2).map(NodeId).collect());
    });
    node.publish_status(true, 10);
    let (encoded, attempt_count) = (node.backend.encode_payload(&node.payload).unwrap(), AtomicU64::new(0));
    node.validators.set_responses(node.payload.id, move |validator| {
        match (validator == NodeId(0)).then(|| attempt_count.fetch_add(1, Ordering::Relaxed)) {
            Some(0..4) => {}
            // The backoff of this attempt is 32 s.
            Some(4) => std::thread::sleep(Duration::from_secs(1)),
            _ => return MockResponse::Shard(encoded.get_shard(validator)),
        }
        MockResponse::Disconnect
    });
    node.assert_download(node.request_payload(&node.payload), &node.payload);
}

/// Returns a node whose W is 2, and which can reach only validators 0 and 1.
fn start_node_with_two_sources() -> (TestNode, Arc<AtomicI64>) {
    let time = Arc::new(AtomicI64::new(0));
    let run_time = time.clone();
    let node = TestNode::start_with(BUILDER, move |options| {
        options.get_time = Box::new(move || ProtocolTime::from_nanos(run_time.load(Ordering::Relaxed)));
        options.list_shard_sources = Box::new(|_| (0..2).map(NodeId).collect());
    });
    node.publish_status(true, 30);
    (node, time)
}

#[test]
#[ignore = "waits for timeouts in real time"]
fn download_that_waits_for_a_slow_response_to_another_is_overloaded() {
    let (node, time) = start_node_with_two_sources();
    // One shard fills a validator's window. Validator 1 sends the first one for longer than the downloads' timeout.
    let clients = [0, 1].map(|index| {
        let payload = &node.large_payloads[index];
        let encoded = node.backend.encode_payload(payload).unwrap();
        node.validators.set_responses(payload.id, move |validator| match validator.0 {
            0 => MockResponse::Shard(encoded.get_shard(validator)),
            _ => MockResponse::SlowShard(encoded.get_shard(validator), Duration::from_secs(14)),
        });
        node.start_retrieval(payload)
    });
    time.store(10 * SECOND, Ordering::Relaxed);
    // The run's clock does not advance for this client, which keeps the first retrieval beyond the others' timeouts.
    let late_client = node.request_payload(&node.large_payloads[0]);
    let errors = clients.map(|client| read_json(client).1["error"].take());
    assert_eq!(errors, ["payload_timeout", "overloaded"]);
    node.assert_download(late_client, &node.large_payloads[0]);
}

#[test]
fn response_without_a_body_is_aborted_and_requested_again() {
    let (node, _) = start_node_with_two_sources();
    let (encoded, attempt_count) = (node.backend.encode_payload(&node.payload).unwrap(), AtomicU64::new(0));
    node.validators.set_responses(node.payload.id, move |validator| {
        match validator == NodeId(1) && attempt_count.fetch_add(1, Ordering::Relaxed) == 0 {
            true => MockResponse::HeadOnly,
            false => MockResponse::Shard(encoded.get_shard(validator)),
        }
    });
    node.assert_download(node.request_payload(&node.payload), &node.payload);
}

#[test]
#[ignore = "waits for timeouts in real time"]
fn response_that_advances_is_not_aborted_at_the_timeout_of_its_request() {
    let (node, _) = start_node_with_two_sources();
    let (encoded, request_count) = (node.backend.encode_payload(&node.payload).unwrap(), Arc::new(AtomicU64::new(0)));
    let counter = request_count.clone();
    node.validators.set_responses(node.payload.id, move |validator| {
        counter.fetch_add(1, Ordering::Relaxed);
        MockResponse::SlowShard(encoded.get_shard(validator), Duration::from_secs(5))
    });
    node.assert_download(node.request_payload(&node.payload), &node.payload);
    assert_eq!(request_count.load(Ordering::Relaxed), 2);
}

#[test]
#[ignore = "waits for timeouts in real time"]
fn download_gets_not_ready_while_the_run_clock_keeps_waiting() {
    let (node, ..) = start_node_with_generation();
    let client = node.start_retrieval(&node.payload);
    client.get_ref().set_read_timeout(Some(2 * TIMEOUT)).unwrap();
    let (status, body) = read_json(client);
    assert_eq!((status, body["error"].as_str()), (503, Some("not_ready")));
    assert!(body["message"].as_str().unwrap().ends_with("the run's clock has not advanced for 60s"), "{body}");
}

#[test]
fn validator_serves_a_shard_of_its_log_only_to_its_own_chain_and_not_while_it_is_paused() {
    let mut holder = TestNode::start(NodeId(1));
    let state = holder.backend.create_genesis_state();
    let shard = holder.backend.build_payload(&*state, Slot(201), BUILDER, 1000, &[]).get_shard(NodeId(1));
    holder.store.append(Write::Shard(shard.clone())).unwrap();
    holder.store.get_flusher().flush().unwrap();
    let chain_id = Config::new_uniform(4, 1).chain_id;
    let request_shards = |chain_id: Digest, validator: u32, payloads: &[PayloadId]| {
        let name = hex::encode(borsh::to_vec(&(chain_id, validator, payloads)).unwrap());
        holder.send_request("GET", &format!("/internal/shards/{name}"), "", "")
    };
    let payloads = [holder.payload.id, shard.payload];
    let create_response = |first_answer| (200, borsh::to_vec(&vec![first_answer, Some(Some(&shard))]).unwrap());
    // Before its first status, as during a replay, it denies no shard.
    assert_eq!(read_response(request_shards(chain_id, 1, &payloads)), create_response(None));
    holder.publish_status(true, 199);
    assert_eq!(read_response(request_shards(chain_id, 1, &payloads)), create_response(Some(None)));
    assert_eq!(read_response(request_shards(chain_id, 2, &payloads)).0, 404);
    assert_eq!(read_response(request_shards(Digest([7; 32]), 1, &payloads)).0, 404);
    assert_eq!(read_response(request_shards(chain_id, 1, &[shard.payload; 33])).0, 404);
    holder.api.set_paused(true);
    let client = request_shards(chain_id, 1, &payloads);
    client.get_ref().set_read_timeout(Some(Duration::from_millis(200))).unwrap();
    assert!(client.get_ref().peek(&mut [0]).is_err(), "a paused node has answered");
    client.get_ref().set_read_timeout(Some(TIMEOUT)).unwrap();
    holder.api.set_paused(false);
    assert_eq!(read_response(client), create_response(Some(None)));
}

#[test]
fn failed_retrieval_is_final_only_if_the_payload_has_expired_meanwhile() {
    for (saved_slot, status, code) in [(104, 503, "payload_unavailable"), (105, 410, "payload_expired")] {
        let node = TestNode::start(NodeId(0));
        node.publish_status(true, 10);
        let client = node.start_retrieval(&node.payload);
        node.publish_status(true, saved_slot);
        node.validators.set_responses(node.payload.id, |_| MockResponse::Denial);
        let response = read_json(client);
        assert_eq!((response.0, response.1["error"].as_str()), (status, Some(code)));
    }
}

#[test]
fn certificate_links_the_record_to_a_later_voted_block() {
    let node = TestNode::start(NodeId(0));
    node.publish_status(true, 199);
    for (slot, expected_slots) in [(1, vec![1, 2, 4, 5]), (3, vec![4, 5]), (5, vec![5, 6])] {
        let body = node.get_json(&format!("/v1/slots/{slot}/certificate")).1;
        let blocks = body["blocks"].as_array().unwrap();
        let decode = |block: &Value| hex::decode(block["header_bytes"].as_str().unwrap()).unwrap();
        let headers: Vec<Hashed<Header>> =
            blocks.iter().map(|block| borsh::from_slice(&decode(block)).unwrap()).collect();
        assert_eq!(headers.iter().map(|header| header.slot.0).collect::<Vec<_>>(), expected_slots);
        assert_eq!(body["vote_certificate"]["block_id"], headers.last().unwrap().get_digest().to_string());
        assert_eq!(body["vote_certificate"]["signers"], "0f");
    }
    let page = node.get_json("/v1/slots/7/certificate").1;
    assert_eq!((page["blocks"].as_array().unwrap().len(), &page["vote_certificate"]), (32, &Value::Null));
    let proof = node.get_json("/v1/slots/1/proof").1;
    assert_eq!(proof["proof"]["block_id"], node.chain[1].get_id().to_string());
    assert_eq!(proof["proof"]["post_state"], proof["record"]["post_state"]);
    assert_eq!(node.get_json("/v1/slots/2/proof").1["proof"], Value::Null);
    assert_eq!(node.get_json("/v1/genesis").1["public_keys"]["bls"].as_str().unwrap().len(), 4 * 192 * 2);
    assert_eq!(node.get_json("/v1/genesis").1["custody_retention_slots"], 100);
    assert_eq!(node.get_json("/openapi.json").1["paths"].as_object().unwrap().len(), 14);
}

#[test]
fn generations_are_listed_only_if_the_node_has_the_latest() {
    let latest_number = Arc::new(AtomicU64::new(0));
    let node = TestNode::start_with(BUILDER, |options| {
        let number = latest_number.clone();
        options.get_latest_generation = Box::new(move || number.load(Ordering::Relaxed));
    });
    let generations =
        [(1, 0), (3, 7)].map(|(number, slot)| GenerationStart { number, id: 9, first_slot: Some(Slot(slot)) });
    for (index, generation) in generations.iter().enumerate() {
        latest_number.store(generation.number, Ordering::Relaxed);
        node.assert_error("/v1/generations", 503, "not_ready");
        node.api.set_generations(generations[..=index].to_vec());
        assert_eq!(node.get_json("/v1/generations").1[index]["first_slot"], generation.first_slot.unwrap().0);
    }
}

#[test]
fn saved_slot_is_visible_only_once_it_is_published() {
    let published_slot = Arc::new(AtomicU64::new(1));
    let node = TestNode::start_with(BUILDER, |options| {
        let slot = published_slot.clone();
        options.get_published_slot = Box::new(move || Slot(slot.load(Ordering::Relaxed)));
    });
    for slot in 2..=4 {
        node.api.publish_saved_state(Snapshot { slot: Slot(slot + 1), state: node.backend.create_genesis_state() });
        node.publish_status(true, slot);
    }
    // A client may have read slot 2, with which the node has caught up, from another host.
    for path in ["/v1/slots/latest", "/v1/slots/2", "/v1/accounts/1"] {
        node.assert_error(path, 503, "not_ready");
    }
    let mut stream = node.send_request("GET", "/v1/events?from=2", "", "");
    assert_stream_head(&mut stream);
    let mut ids = stream.lines().filter_map(|line| line.unwrap().strip_prefix("id: ")?.parse::<u64>().ok());
    for slot in 2..=3 {
        published_slot.store(slot, Ordering::Relaxed);
        assert_eq!(ids.next(), Some(slot));
        assert_eq!(node.get_json("/v1/status").1["saved_slot"], slot);
        for path in ["/v1/slots/latest", "/v1/accounts/1"] {
            assert_eq!(node.get_json(path).1["slot"], slot, "{path}");
        }
        assert_eq!(node.get_json("/v1/slots?from=2").1.as_array().unwrap().len() as u64, slot - 1);
        for suffix in ["", "/payload", "/proof", "/certificate"] {
            node.assert_error(&format!("/v1/slots/{}{suffix}", slot + 1), 404, "not_saved");
        }
    }
}

#[test]
fn transfer_is_visible_only_once_its_slot_is_saved() {
    let node = TestNode::start(BUILDER);
    let genesis = node.backend.create_genesis_state();
    node.api.publish_saved_state(Snapshot { slot: Slot(0), state: genesis.clone() });
    node.publish_status(true, 0);
    let transfer = Transfer { from: 1, to: 2, amount: 5, nonce: 0 };
    for (invalid, status) in [
        (json!(Transfer { from: 1000, ..transfer }), 403),
        (json!(Transfer { to: 100_000, ..transfer }), 400),
        (json!(Transfer { amount: u64::MAX, ..transfer }), 409),
        (json!({"from": 1}), 400),
        (json!("x".repeat(2000)), 413),
    ] {
        assert_eq!(node.post_transfer(&invalid).0, status, "{invalid}");
    }
    assert_eq!(node.post_transfer(&json!(transfer)).0, 202);
    assert_eq!(node.post_transfer(&json!(transfer)).0, 202);
    assert_eq!(Vec::from_iter(node.commits.try_iter()), [[transfer]]);

    let state =
        genesis.execute(&node.backend.build_payload(&*genesis, Slot(1), BUILDER, 1000, &[transfer]).get_payload());
    node.api.publish_saved_state(Snapshot { slot: Slot(2), state });
    let path = format!("/v1/transactions/{}", transfer.get_id());
    assert_eq!(node.get_json(&path).1["status"], "pending");
    node.publish_status(true, 1);
    assert_eq!(node.get_json(&path).1["slot"], 1);
    assert_eq!(
        node.get_json("/v1/accounts/1").1,
        json!({"id": 1, "balance": GENESIS_BALANCE - 5, "nonce": 1, "slot": 1})
    );
    assert_eq!(node.post_transfer(&json!(transfer)).0, 200);
    assert_eq!(node.post_transfer(&json!(Transfer { amount: 6, ..transfer })).1["error"], "nonce_used");

    // After a restart, a state that lags the records could be older than one that a client has seen.
    node.publish_status(false, 1);
    node.publish_status(true, 9);
    node.assert_error("/v1/accounts/1", 503, "not_ready");
}

#[test]
fn input_log_decides_admission_and_status_of_a_transfer() {
    let node = TestNode::start(BUILDER);
    let mut saved = Snapshot { slot: Slot(1), state: node.backend.create_genesis_state() };
    node.api.publish_saved_state(saved.clone());
    node.publish_status(true, 0);
    let create_transfer = |from, nonce| Transfer { from, to: 7, amount: 1, nonce };
    let get_path = |from, nonce| format!("/v1/transactions/{}", create_transfer(from, nonce).get_id());
    let submit_transfer = |from, nonce| node.post_transfer(&json!(create_transfer(from, nonce)));
    assert_eq!(submit_transfer(1, 0).0, 202);
    node.logged_transfers
        .send((1..=MAX_PENDING_TRANSFERS as u64).map(|nonce| create_transfer(3, nonce)).collect())
        .unwrap();
    assert_eq!(submit_transfer(3, 20_000).1["error"], "overloaded");
    node.assert_error(&get_path(3, 20_000), 404, "not_found");
    assert_eq!([submit_transfer(2, 0).0, submit_transfer(3, 1).0], [202, 202]);
    for (from, nonce) in [(1, 0), (2, 0), (3, 2)] {
        assert_eq!(node.get_json(&get_path(from, nonce)).1["status"], "pending");
    }

    // One transfer executes and one is replaced. Later transfers then displace their receipts.
    let first_batch = vec![create_transfer(1, 0), Transfer { amount: 2, ..create_transfer(2, 0) }];
    let create_batch = |from| (0..17_000).map(|nonce| create_transfer(from, nonce)).collect();
    for batch in [first_batch, create_batch(4), create_batch(5)] {
        let payload = node.backend.build_payload(&*saved.state, saved.slot, BUILDER, 2_000_000, &batch).get_payload();
        saved = Snapshot { slot: saved.slot + 1, state: saved.state.execute(&payload) };
        node.api.publish_saved_state(saved.clone());
        let expected_status = if saved.slot == Slot(2) { "pending" } else { "executed" };
        assert_eq!(node.get_json(&get_path(1, 0)).1["status"], expected_status);
        node.publish_status(true, saved.slot.0 - 1);
    }
    node.assert_error(&get_path(1, 0), 404, "not_found");
    node.assert_error(&get_path(2, 0), 409, "nonce_used");
}

#[test]
fn serves_streams_up_to_the_connection_limit_and_rejects_the_next() {
    raise_descriptor_limit();
    let node = TestNode::start(NodeId(0));
    node.publish_status(true, 1);
    let mut streams: Vec<_> = (0..1280).map(|_| node.send_request("GET", "/v1/events", "", "")).collect();
    assert!(streams.iter_mut().all(|stream| read_event_slots(stream, 1) == [1]));
    node.assert_error("/v1/status", 503, "overloaded");
    node.assert_stream_error("/v1/events?from=1", "overloaded");
    // The other clients stall, which must not delay this one.
    node.publish_status(true, 199);
    assert_eq!(read_event_slots(&mut streams[1279], 198), (2..=199).collect::<Vec<_>>());
}

#[test]
#[ignore = "waits for timeouts in real time"]
fn closes_connections_whose_request_is_incomplete() {
    let node = TestNode::start(BUILDER);
    node.api.publish_saved_state(Snapshot { slot: Slot(0), state: node.backend.create_genesis_state() });
    node.publish_status(true, 0);
    let requests = [
        "",
        "GET /v1/status HTTP/1.0\r\nX-Incomplete: ",
        "POST /v1/transactions HTTP/1.0\r\nContent-Length: 50\r\n\r\n{",
    ];
    let [idle, incomplete_head, incomplete_body] = requests.map(|request| {
        let mut stream = TcpStream::connect(node.address).unwrap();
        stream.set_read_timeout(Some(TIMEOUT)).unwrap();
        stream.write_all(request.as_bytes()).unwrap();
        BufReader::new(stream)
    });
    assert_eq!(node.get_json("/v1/status").0, 200);
    let (status, body) = read_json(incomplete_body);
    assert_eq!((status, body["error"].as_str()), (408, Some("request_timeout")));
    for mut reader in [idle, incomplete_head] {
        assert_eq!(reader.read_to_end(&mut Vec::new()).expect("the server closes the connection"), 0);
    }
}

/// The kernel gives a closed socket about five minutes, whatever its timeout is.
#[test]
fn keeps_a_connection_open_until_the_end_of_its_response_has_been_sent() {
    let node = TestNode::start(NodeId(0));
    let socket = socket2::Socket::new(socket2::Domain::IPV4, socket2::Type::STREAM, None).unwrap();
    socket.set_recv_buffer_size(1).unwrap();
    socket.set_read_timeout(Some(TIMEOUT)).unwrap();
    socket.connect(&node.address.into()).unwrap();
    let mut stream = TcpStream::from(socket);
    stream.write_all(b"GET /openapi.json HTTP/1.0\r\n\r\n").unwrap();
    stream.peek(&mut [0]).unwrap();
    // The count includes the connection of this request.
    assert_eq!(node.read_metric("http_connections"), 2);
    assert_eq!(read_json(BufReader::new(stream)), node.get_json("/openapi.json"));
    node.wait_for_metric("http_connections", 1);
}

#[test]
#[ignore = "waits for the stall timeout of 30 s"]
fn closes_a_connection_whose_client_accepts_no_data_unless_half_of_the_connections_were_free() {
    raise_descriptor_limit();
    let node = TestNode::start(NodeId(0));
    node.publish_status(true, 20);
    let payload = &node.large_payloads[0];
    node.release_shards(payload);
    // The server sees no difference between this client and one that reads 4 kB a second.
    let mut slow_client = node.request_payload(payload);
    slow_client.fill_buf().unwrap();
    let mut streams: Vec<_> = (1..640).map(|_| node.send_request("GET", "/v1/events?from=20", "", "")).collect();
    assert!(streams.iter_mut().all(|stream| read_event_slots(stream, 1) == [20]));
    let mut stalled_client = node.request_payload(payload);
    // The count includes the connection of this request.
    assert_eq!(node.read_metric("http_connections"), 642);
    node.wait_for_metric("http_connections", 641);
    node.assert_download(slow_client, payload);
    assert_eq!(stalled_client.read_to_end(&mut Vec::new()).unwrap_err().kind(), std::io::ErrorKind::ConnectionReset);
}

#[test]
#[ignore = "waits for timeouts in real time"]
fn queued_request_gets_overloaded_at_its_timeout_although_the_queue_advances() {
    let time = Arc::new(AtomicI64::new(0));
    let node = TestNode::start_with(NodeId(0), |options| {
        let time = time.clone();
        options.get_time = Box::new(move || ProtocolTime::from_nanos(time.load(Ordering::Relaxed)));
    });
    node.publish_status(true, 70);
    let [first, second, third] = node.large_payloads.first_chunk().unwrap();
    let (mut clients, first_client) = (node.start_blocked_retrievals(31), node.start_retrieval(first));
    let [_second_client, third_client] = [(second, 1), (third, 2)].map(|(payload, queued_count)| {
        (node.request_payload(payload), node.wait_for_metric("http_queued_retrievals", queued_count)).0
    });
    node.release_shards(first);
    node.assert_download(first_client, first);
    // Later requests keep the other 31 retrievals running after the timeout of the first ones.
    time.store(5 * SECOND, Ordering::Relaxed);
    clients.extend(node.start_blocked_retrievals(31).into_iter().chain([node.start_retrieval(second)]));
    node.wait_for_metric("http_queued_retrievals", 1);
    time.store(10 * SECOND, Ordering::Relaxed);
    assert_eq!(read_json(third_client).1["error"], "overloaded");
}

#[test]
fn head_request_starts_a_retrieval_and_gets_no_body() {
    let node = TestNode::start(NodeId(0));
    node.publish_status(true, 10);
    let client = node.send_request("HEAD", "/v1/slots/4/payload", "", "");
    node.release_shards(&node.payload);
    assert_eq!(read_response(client), (200, Vec::new()));
}

#[test]
fn other_request_is_handled_before_a_backlog_of_event_streams() {
    // Each status request blocks the server's thread between two waits on `barrier`.
    let barrier = Arc::new(std::sync::Barrier::new(2));
    let node = TestNode::start_with(NodeId(0), |options| {
        let barrier = barrier.clone();
        options.is_time_current = Box::new(move || {
            barrier.wait();
            barrier.wait();
            true
        });
    });
    node.publish_status(true, 100);
    let _first_client = node.send_request("GET", "/v1/status", "", "");
    barrier.wait();
    let streams: Vec<_> = (0..100).map(|_| node.send_request("GET", "/v1/events", "", "").into_inner()).collect();
    let _second_client = node.send_request("GET", "/v1/status", "", "");
    barrier.wait();
    barrier.wait();
    streams.iter().for_each(|stream| stream.set_nonblocking(true).unwrap());
    let answered_count = streams.iter().filter(|stream| stream.peek(&mut [0]).is_ok()).count();
    barrier.wait();
    assert!(answered_count < 50, "{answered_count} of 100 streams preceded the status request");
}

#[test]
fn transfer_submitted_during_a_state_update_is_replaced_once_that_state_is_visible() {
    let node = TestNode::start(BUILDER);
    let genesis = node.backend.create_genesis_state();
    node.api.publish_saved_state(Snapshot { slot: Slot(1), state: genesis.clone() });
    node.publish_status(true, 0);
    let [executed, replaced] = [1, 2].map(|amount| Transfer { from: 1, to: 2, amount, nonce: 0 });
    let payload = node.backend.build_payload(&*genesis, Slot(1), BUILDER, 1000, &[executed]).get_payload();
    let saved = Snapshot { slot: Slot(2), state: genesis.execute(&payload) };
    node.api.publish_saved_state(saved);
    let get_path = |transfer: Transfer| format!("/v1/transactions/{}", transfer.get_id());
    for transfer in [executed, replaced] {
        assert_eq!(node.post_transfer(&json!(transfer)).0, 202);
        assert_eq!(node.get_json(&get_path(transfer)).1["status"], "pending");
    }
    node.publish_status(true, 1);
    assert_eq!(node.get_json(&get_path(executed)).1["status"], "executed");
    node.assert_error(&get_path(replaced), 409, "nonce_used");
}

#[test]
fn transfer_is_neither_acknowledged_nor_pending_until_it_is_committed() {
    let (results, receiver) = mpsc::channel();
    let receiver = parking_lot::Mutex::new(receiver);
    let node = TestNode::start_with(BUILDER, |options| {
        let record_commit = std::mem::replace(&mut options.commit_transfers, Box::new(|_| false));
        options.commit_transfers = Box::new(move |batch| record_commit(batch) && receiver.lock().recv().unwrap());
    });
    node.api.publish_saved_state(Snapshot { slot: Slot(0), state: node.backend.create_genesis_state() });
    node.publish_status(true, 0);
    let transfer = Transfer { from: 1, to: 2, amount: 5, nonce: 0 };
    let path = format!("/v1/transactions/{}", transfer.get_id());
    for (is_committed, expected_statuses) in [(false, [503, 404]), (true, [202, 200])] {
        let client = node.send_request("POST", "/v1/transactions", "", &json!(transfer).to_string());
        node.commits.recv_timeout(TIMEOUT).unwrap();
        node.assert_error(&path, 404, "not_found");
        results.send(is_committed).unwrap();
        assert_eq!([read_json(client).0, node.get_json(&path).0], expected_statuses);
    }
}

#[test]
fn builder_adds_nothing_to_the_input_log_while_an_earlier_batch_is_unacknowledged() {
    let (log, log_reader) = mpsc::channel();
    let (log_reader, is_log_available) = (parking_lot::Mutex::new(log_reader), Arc::new(AtomicBool::new(false)));
    let node = TestNode::start_with(BUILDER, |options| {
        let record_commit = std::mem::replace(&mut options.commit_transfers, Box::new(|_| false));
        let [commit_flag, read_flag, barrier_flag] = [(); 3].map(|()| is_log_available.clone());
        options.commit_transfers = Box::new(move |batch| {
            record_commit(batch) && log.send(Arc::from(batch)).is_ok() && commit_flag.load(Ordering::SeqCst)
        });
        options.read_logged_transfers =
            Box::new(move || read_flag.load(Ordering::SeqCst).then(|| log_reader.lock().try_recv().ok())?);
        // The outage begins after the barrier that precedes the first batch.
        let is_first = AtomicBool::new(true);
        options.synchronize_log =
            Box::new(move |_| is_first.swap(false, Ordering::SeqCst) || barrier_flag.load(Ordering::SeqCst));
    });
    node.api.publish_saved_state(Snapshot { slot: Slot(0), state: node.backend.create_genesis_state() });
    node.publish_status(true, 0);
    let [first, second] = [0, 1].map(|nonce| Transfer { from: 1, to: 2, amount: 5, nonce });
    for (is_available, expected_status, expected_batch) in [(false, 503, [first]), (true, 202, [second])] {
        is_log_available.store(is_available, Ordering::SeqCst);
        for transfer in [first, first, second] {
            assert_eq!(node.post_transfer(&json!(transfer)).0, expected_status);
        }
        assert_eq!(Vec::from_iter(node.commits.try_iter()), [expected_batch]);
    }
}

#[test]
fn node_that_stops_answers_the_downloads_that_wait() {
    let node = TestNode::start(NodeId(0));
    node.publish_status(true, 10);
    let client = node.start_retrieval(&node.payload);
    node.api.finish_downloads();
    drop(node);
    assert_eq!(read_json(client).1["error"], "not_ready");
}

#[test]
fn transfer_that_reaches_this_host_just_after_the_request_is_pending() {
    let (transfer, read_count) = (Transfer { from: 1, to: 2, amount: 5, nonce: 0 }, AtomicI64::new(0));
    let read_log = move || (read_count.fetch_add(1, Ordering::Relaxed) == 1).then(|| [transfer].into());
    let node = TestNode::start_with(BUILDER, |options| options.read_logged_transfers = Box::new(read_log));
    node.api.publish_saved_state(Snapshot { slot: Slot(0), state: node.backend.create_genesis_state() });
    node.publish_status(true, 0);
    assert_eq!(node.get_json(&format!("/v1/transactions/{}", transfer.get_id())).1["status"], "pending");
}

#[test]
fn repeated_submission_of_a_pending_transfer_is_accepted_despite_the_balance() {
    let (transfer, read_count) = (Transfer { from: 1, to: 2, amount: u64::MAX, nonce: 0 }, AtomicI64::new(0));
    let read_log = move || (read_count.fetch_add(1, Ordering::Relaxed) == 1).then(|| [transfer].into());
    let node = TestNode::start_with(BUILDER, |options| options.read_logged_transfers = Box::new(read_log));
    node.api.publish_saved_state(Snapshot { slot: Slot(0), state: node.backend.create_genesis_state() });
    node.publish_status(true, 0);
    assert_eq!(node.post_transfer(&json!(transfer)).0, 202);
    assert_eq!(node.post_transfer(&json!(Transfer { to: 3, ..transfer })).1["error"], "insufficient_balance");
}

#[test]
fn transfer_is_unknown_only_after_a_read_barrier_that_started_after_the_request() {
    let ((start_sender, barrier_starts), (results, result_receiver)) = (mpsc::channel(), mpsc::channel());
    let (log, log_reader) = mpsc::channel();
    let (result_receiver, log_reader) = (parking_lot::Mutex::new(result_receiver), parking_lot::Mutex::new(log_reader));
    let node = TestNode::start_with(BUILDER, |options| {
        options.read_logged_transfers = Box::new(move || log_reader.lock().try_recv().ok());
        options.synchronize_log =
            Box::new(move |_| start_sender.send(()).is_ok() && result_receiver.lock().recv().unwrap());
    });
    node.api.publish_saved_state(Snapshot { slot: Slot(0), state: node.backend.create_genesis_state() });
    node.publish_status(true, 0);
    let transfer = Transfer { from: 1, to: 2, amount: 5, nonce: 0 };
    let request_receipt = || node.send_request("GET", &format!("/v1/transactions/{}", transfer.get_id()), "", "");
    let mut client = request_receipt();
    for (is_current, is_logged, expected_status) in [(false, false, 503), (true, false, 404), (true, true, 200)] {
        barrier_starts.recv_timeout(TIMEOUT).unwrap();
        let next_client = request_receipt();
        if is_logged {
            log.send([transfer].into()).unwrap();
        }
        results.send(is_current).unwrap();
        assert_eq!(read_json(std::mem::replace(&mut client, next_client)).0, expected_status);
    }
    // The last request needs a barrier only if it has arrived before the transfer.
    results.send(true).unwrap();
    assert_eq!(read_json(client).0, 200);
}

#[test]
fn response_follows_a_sync_of_the_host_journal_unless_only_the_published_slot_has_changed() {
    let (directory, owner) = (tempfile::tempdir().unwrap(), HostJournal::create(1).unwrap());
    owner.create_file(&directory.path().join("journal"), 7, 4096, 0).unwrap();
    let journal = Arc::new(HostJournal::open(&owner.get_table_path(), 0).unwrap());
    let node = TestNode::start_with(BUILDER, |options| options.journal = Some(journal.clone()));
    let append_record = || journal.write_record(journal.reserve_record(0).unwrap(), &[]).unwrap();
    for (is_caught_up, saved_slot, expected) in [(true, 4, true), (true, 5, false), (false, 5, true)] {
        let ticket = append_record();
        node.publish_status(is_caught_up, saved_slot);
        assert_eq!(node.get_json("/v1/status").1["saved_slot"], saved_slot);
        assert_eq!(owner.is_durable(ticket), expected);
    }
}

/// Returns a node whose host publishes the slot in the returned value.
fn start_node_with_published_slot(slot: u64) -> (TestNode, Arc<AtomicU64>) {
    let published_slot = Arc::new(AtomicU64::new(slot));
    let node = TestNode::start_with(NodeId(0), |options| {
        let slot = published_slot.clone();
        options.get_published_slot = Box::new(move || Slot(slot.load(Ordering::Relaxed)));
    });
    (node, published_slot)
}

#[test]
fn payload_expires_only_by_a_published_slot() {
    let (node, published_slot) = start_node_with_published_slot(104);
    node.release_shards(&node.payload);
    [104, 105].into_iter().for_each(|slot| node.publish_status(true, slot));
    node.assert_download(node.request_payload(&node.payload), &node.payload);
    published_slot.store(105, Ordering::Relaxed);
    node.assert_error("/v1/slots/4/payload", 410, "payload_expired");
}

#[test]
fn recovering_node_serves_no_payload_that_has_expired_by_the_published_slot() {
    let (node, published_slot) = start_node_with_published_slot(104);
    node.release_shards(&node.payload);
    node.publish_status(false, 10);
    node.assert_download(node.request_payload(&node.payload), &node.payload);
    published_slot.store(105, Ordering::Relaxed);
    assert_eq!(read_response(node.request_payload(&node.payload)).0, 503);
}

#[test]
fn certificate_shows_no_record_above_the_published_slot() {
    let (node, published_slot) = start_node_with_published_slot(0);
    [0, 199].into_iter().for_each(|slot| node.publish_status(true, slot));
    // The certificate of slot 1 is that of block 5. The page of slot 7 ends with block 38, and has none.
    for (slot, min_published_slot) in [(1, 4), (7, 38)] {
        let path = format!("/v1/slots/{slot}/certificate");
        published_slot.store(min_published_slot - 1, Ordering::Relaxed);
        node.assert_error(&path, 503, "not_ready");
        published_slot.store(min_published_slot, Ordering::Relaxed);
        assert_eq!(node.get_json(&path).0, 200);
    }
}

/// Starts a builder whose input log has `logged`, and whose state has executed `executed`.
fn start_builder_with_history(logged: Vec<Transfer>, executed: &[Transfer]) -> TestNode {
    let node = TestNode::start_with(BUILDER, |options| {
        let logged = logged.clone();
        options.iter_logged_transfers = Box::new(move || Box::new(logged.clone().into_iter()));
    });
    node.logged_transfers.send(logged.into()).unwrap();
    let mut saved = Snapshot { slot: Slot(1), state: node.backend.create_genesis_state() };
    for batch in executed.chunks(17_000) {
        let payload = node.backend.build_payload(&*saved.state, saved.slot, BUILDER, 2_000_000, batch).get_payload();
        saved = Snapshot { slot: saved.slot + 1, state: saved.state.execute(&payload) };
    }
    assert_eq!(saved.state.get_account(1).unwrap().nonce, executed.len() as u64);
    node.api.publish_saved_state(saved.clone());
    node.publish_status(true, saved.slot.0 - 1);
    node
}

#[test]
fn transfer_of_the_input_log_is_replaced_while_its_replacement_has_a_receipt() {
    let create_transfer = |nonce, amount| Transfer { from: 1, to: 2, amount, nonce };
    let executed = Vec::from_iter((0..=MAX_RECEIPT_COUNT as u64).map(|nonce| create_transfer(nonce, 1)));
    let logged = [&[create_transfer(0, 2), create_transfer(1, 2)], &executed[..], &[create_transfer(1, 3)]].concat();
    let node = start_builder_with_history(logged, &executed);
    // The receipt of nonce 0 has expired, and the last transfer is not in the log.
    for (nonce, amount, expected) in [(1, 1, 200), (1, 2, 409), (1, 3, 409), (0, 1, 404), (0, 2, 404), (1, 4, 404)] {
        let response = node.get_json(&format!("/v1/transactions/{}", create_transfer(nonce, amount).get_id()));
        assert_eq!(response.0, expected, "nonce {nonce}, amount {amount}: {}", response.1);
    }
}

#[test]
fn transfer_stays_replaced_whatever_the_number_of_later_replacements() {
    let logged = Vec::from_iter((0..70_000).map(|amount| Transfer { from: 1, to: 2, amount, nonce: 0 }));
    let node = start_builder_with_history(logged.clone(), &logged[1..2]);
    for transfer in [logged[0], logged[69_999]] {
        node.assert_error(&format!("/v1/transactions/{}", transfer.get_id()), 409, "nonce_used");
    }
}

#[test]
fn cached_payload_is_evicted_after_a_period_without_a_request() {
    let node = TestNode::start(NodeId(0));
    node.publish_status(true, 10);
    node.release_shards(&node.payload);
    for _ in 0..2 {
        node.assert_download(node.request_payload(&node.payload), &node.payload);
        assert!(!node.api.evict_unused_payloads());
    }
    assert_eq!(node.read_metric("payload_retrievals_total"), 1);
    assert!(node.api.evict_unused_payloads());
    node.wait_for_buffer_counts(0, 0);
}

#[test]
fn builder_commits_only_its_share_of_the_unseen_transfers_after_each_barrier() {
    let barrier_count = Arc::new(AtomicI64::new(0));
    let node = TestNode::start_with(BUILDER, |options| {
        options.config = Arc::new(Config { builder_count: 2500, ..(*options.config).clone() });
        let barrier_count = barrier_count.clone();
        options.synchronize_log = Box::new(move |_| barrier_count.fetch_add(1, Ordering::SeqCst) < 2);
    });
    node.api.publish_saved_state(Snapshot { slot: Slot(0), state: node.backend.create_genesis_state() });
    node.publish_status(true, 0);
    // The pool never shows a transfer of another builder.
    let get_status = |nonce| node.post_transfer(&json!(Transfer { from: 3, to: 7, amount: 1, nonce })).0;
    assert_eq!(Vec::from_iter((0..10).map(get_status)), [[202; 8].as_slice(), &[503; 2]].concat());
    assert_eq!(node.commits.try_iter().flatten().count(), 8);
}

#[test]
fn only_the_first_barrier_and_those_after_a_committed_batch_are_immediate() {
    use BarrierKind::*;
    let (sender, barriers) = mpsc::channel();
    let node = TestNode::start_with(BUILDER, |options| {
        // A builder's share is one transfer.
        options.config = Arc::new(Config { builder_count: 10_000, ..(*options.config).clone() });
        options.synchronize_log = Box::new(move |kind| sender.send(kind).is_ok());
        options.commit_transfers = Box::new(|transfers| transfers[0].nonce != 1);
    });
    node.api.publish_saved_state(Snapshot { slot: Slot(0), state: node.backend.create_genesis_state() });
    node.publish_status(true, 0);
    let get_status = |nonce| node.post_transfer(&json!(Transfer { from: 3, to: 7, amount: 1, nonce })).0;
    assert_eq!([0, 1, 2, 3].map(get_status), [202, 503, 202, 202]);
    node.assert_error(&format!("/v1/transactions/{}", Digest::default()), 404, "not_found");
    assert_eq!(Vec::from_iter(barriers.try_iter()), [Immediate, Immediate, RateLimited, Immediate, RateLimited]);
}

#[test]
fn transfers_that_waited_during_an_outage_keep_to_the_limits() {
    const FREE_COUNT: u64 = 20;
    for (builder_count, expected_first_batch_size) in [(1, 19), (4, 4)] {
        let (is_log_available, barrier) = (Arc::new(AtomicBool::new(false)), Arc::new(std::sync::Barrier::new(2)));
        let (state_read_count, commit_barrier) = (Arc::new(AtomicI64::new(0)), barrier.clone());
        let node = TestNode::start_with(BUILDER, |options| {
            options.config = Arc::new(Config { builder_count, ..(*options.config).clone() });
            let record_commit = std::mem::replace(&mut options.commit_transfers, Box::new(|_| false));
            options.commit_transfers = Box::new(move |batch| {
                let is_recorded = record_commit(batch);
                if !is_log_available.swap(true, Ordering::SeqCst) {
                    commit_barrier.wait();
                }
                is_recorded
            });
            let read_count = state_read_count.clone();
            options.get_published_slot = Box::new(move || {
                read_count.fetch_add(1, Ordering::SeqCst);
                Slot(u64::MAX)
            });
        });
        node.api.publish_saved_state(Snapshot { slot: Slot(0), state: node.backend.create_genesis_state() });
        node.publish_status(true, 0);
        // No transfer can execute, because nonce 0 is missing.
        let create_transfer = |nonce| Transfer { from: 3, to: 7, amount: 1, nonce };
        node.logged_transfers
            .send((1..=MAX_PENDING_TRANSFERS as u64 - FREE_COUNT).map(create_transfer).collect())
            .unwrap();
        let submit_transfer = |index: u64| {
            node.send_request("POST", "/v1/transactions", "", &json!(create_transfer(20_000 + index)).to_string())
        };
        let mut clients = vec![submit_transfer(0)];
        node.commits.recv_timeout(TIMEOUT).unwrap();
        for index in 1..3 * FREE_COUNT {
            // A request is queued in the same poll in which it reads the state.
            let previous_count = state_read_count.load(Ordering::SeqCst);
            clients.push(submit_transfer(index));
            while state_read_count.load(Ordering::SeqCst) == previous_count {
                std::thread::sleep(Duration::from_millis(1));
            }
        }
        barrier.wait();
        let responses = Vec::from_iter(clients.into_iter().map(read_json));
        let accepted_count = responses.iter().filter(|response| response.0 == 202).count();
        assert_eq!(accepted_count as u64, FREE_COUNT, "the pool exceeds its limit");
        assert!(responses.iter().all(|response| response.0 == 202 || response.1["error"] == "overloaded"));
        let batch_sizes = Vec::from_iter(node.commits.try_iter().map(|batch| batch.len() as u64));
        assert_eq!((batch_sizes[0], batch_sizes.iter().sum()), (expected_first_batch_size, FREE_COUNT - 1));
    }
}
