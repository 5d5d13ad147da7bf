//! A client that fetches proven payloads from running nodes over HTTP, and compares them with the stored shards.

use std::io::{Read, Write};
use std::net::{SocketAddr, TcpStream};
use std::sync::Arc;
use std::sync::mpsc::{self, Receiver, RecvTimeoutError, SendError, Sender, SyncSender};
use std::time::{Duration, Instant};

use slotsim_agent::audit::StoreAudit;
use slotsim_control::plan::Plan;
use slotsim_node::Genesis;
use slotsim_results::{Audit, Measurement, RetrievalResult};
use slotsim_supervisor::GenerationId;
use slotsim_types::{Backend, MILLISECOND, Nanos, NodeId, PayloadId, ProtocolTime, Slot, derive_index};

use crate::replay::ReplayGate;
use crate::shared_plan::SharedPlan;

/// A retrieval times out after both of these on the run's clock, which is longer than the API's own timeout.
const MIN_REQUEST_TIMEOUT: Duration = Duration::from_secs(11);
const REQUEST_TIMEOUT_SLOTS: u32 = 9;
/// The least wall time of a repeated request, in which the node must be able to send a payload that it has.
const MIN_REPEAT_TIMEOUT: Duration = Duration::from_secs(1);
const STATUS_TIMEOUT: Duration = Duration::from_secs(5);
/// A paused node holds a client until that timeout, so several are needed to keep sampling.
const CLIENT_COUNT: usize = 8;
/// Nodes that are drawn for one retrieval, until one is up, has the record and does not refuse.
const ATTEMPT_COUNT: u64 = 8;
/// Blocks that are searched for a proven one, from the drawn slot on.
const SEARCHED_BLOCK_COUNT: u32 = 8;
const MAX_ERROR_BYTES: u64 = 4096;
const MAX_METRICS_BYTES: u64 = 65_536;
/// The API's errors that say that the node has no such payload to promise.
const UNPROMISED_ERRORS: [&str; 3] = ["not_saved", "not_ready", "payload_expired"];
/// Those that say that it has not tried to retrieve it: it is at a limit of its API, or its disk has failed and it exits.
const REFUSAL_ERRORS: [&str; 2] = ["overloaded", "disk_error"];
/// A download that was still advancing at its timeout is repeated with this multiple of the timeout.
const SLOW_DOWNLOAD_TIMEOUT_FACTOR: u32 = 8;

/// Runs retrievals on threads of its own.
pub struct RetrievalProbe {
    /// A request is the highest saved slot and a number that is unique to it.
    clients: Vec<SyncSender<(Slot, u64)>>,
    plan: Arc<SharedPlan>,
    request_count: u64,
    gate: Arc<ReplayGate>,
    receiver: Receiver<Attempt>,
    attempts: Vec<Attempt>,
}

/// One request to one node.
struct Attempt {
    /// The result of [`ReplayGate::get_open_generation`] before the request.
    generation: GenerationId,
    /// The retrieval, followed by the shards at its failure. All have the time of its end.
    measurements: Vec<(ProtocolTime, Measurement)>,
}

impl RetrievalProbe {
    pub fn start(
        genesis: Arc<Genesis>,
        plan: Arc<SharedPlan>,
        backend: Arc<dyn Backend>,
        audit: StoreAudit,
        gate: Arc<ReplayGate>,
    ) -> RetrievalProbe {
        let (result_sender, receiver) = mpsc::channel();
        let slot_duration = Duration::from_nanos(genesis.config.timing.slot_duration as u64);
        let timeout = MIN_REQUEST_TIMEOUT.max(REQUEST_TIMEOUT_SLOTS * slot_duration);
        let agent = create_agent();
        let start_client = |_| {
            let ((sender, requests), result_sender) = (mpsc::sync_channel(0), result_sender.clone());
            let (genesis, backend, audit, agent) = (genesis.clone(), backend.clone(), audit.clone(), agent.clone());
            let mut client = Client { genesis, plan: plan.clone(), backend, audit, agent, timeout };
            let gate = gate.clone();
            std::thread::spawn(move || {
                requests.iter().try_for_each(|(saved_slot, number)| {
                    let attempts = (0..ATTEMPT_COUNT).filter_map(|attempt| {
                        let generation = gate.wait_until_open()?;
                        Some(Attempt {
                            generation,
                            measurements: client.retrieve_payload(saved_slot, [number, attempt])?,
                        })
                    });
                    send_results(attempts, &result_sender)
                })
            });
            sender
        };
        RetrievalProbe {
            clients: (0..CLIENT_COUNT).map(start_client).collect(),
            plan,
            request_count: 0,
            receiver,
            gate,
            attempts: Vec::new(),
        }
    }

    /// Returns the time on the run's clock.
    pub fn get_time(&self) -> Option<ProtocolTime> {
        self.plan.get_copy().get_time()
    }

    /// Starts the retrieval of a payload at or below `saved_slot`, unless every client is busy.
    pub fn request_retrieval(&mut self, saved_slot: Slot) {
        self.request_count += 1;
        _ = self.clients.iter().any(|client| client.try_send((saved_slot, self.request_count)).is_ok());
    }

    /// Returns the measurements of the retrievals that ended before `time`, each with that end. One that has
    /// failed around an unplanned failure is requested again instead, because the replay has undone that failure.
    pub fn take_results(&mut self, time: ProtocolTime, saved_slot: Slot) -> Vec<(ProtocolTime, Measurement)> {
        self.attempts.extend(self.receiver.try_iter());
        let (mut results, current_generation) = (Vec::new(), self.gate.get_open_generation());
        let attempts = Vec::from_iter(self.attempts.extract_if(.., |attempt| attempt.measurements[0].0 < time));
        for Attempt { generation, measurements } in attempts {
            let has_payload = matches!(
                measurements[0].1,
                Measurement::Retrieval { result: RetrievalResult::Correct | RetrievalResult::Wrong, .. }
            );
            if has_payload || Some(generation) == current_generation {
                results.extend(measurements);
            } else {
                self.request_retrieval(saved_slot);
            }
        }
        results
    }
}

fn create_agent() -> ureq::Agent {
    ureq::Agent::config_builder().proxy(None).http_status_as_error(false).build().new_agent()
}

/// Sends the measurements of each of `attempts`, up to the first that is not refused.
fn send_results(attempts: impl Iterator<Item = Attempt>, sender: &Sender<Attempt>) -> Result<(), SendError<Attempt>> {
    for attempt in attempts {
        let is_refused = matches!(
            attempt.measurements[0].1,
            Measurement::Retrieval { result: RetrievalResult::Refused | RetrievalResult::Unreachable, .. }
        );
        sender.send(attempt)?;
        if !is_refused {
            break;
        }
    }
    Ok(())
}

struct Client {
    genesis: Arc<Genesis>,
    plan: Arc<SharedPlan>,
    backend: Arc<dyn Backend>,
    audit: StoreAudit,
    agent: ureq::Agent,
    timeout: Duration,
}

impl Client {
    /// Returns `None` if the node that `counters` draw is down, or has no proven block near the drawn slot.
    fn retrieve_payload(&mut self, saved_slot: Slot, counters: [u64; 2]) -> Option<Vec<(ProtocolTime, Measurement)>> {
        let config = self.genesis.config.clone();
        let draw_index = |purpose, count: u64| derive_index(config.seed, purpose, &counters, count as usize) as u64;
        let node = NodeId(draw_index("probe-node", config.get_node_count() as u64) as u32);
        let window = config.custody_retention_slots.map_or(saved_slot.0, |count| saved_slot.0.min(count / 2)).max(1);
        let after_slot = saved_slot - 1 - draw_index("probe-slot", window);
        let blocks = self.audit.read_chain(node, after_slot, SEARCHED_BLOCK_COUNT)?.blocks;
        let proven = blocks.windows(2).find(|pair| pair[1].parent_proof.is_some() && pair[0].slot <= saved_slot)?;
        let payload = proven[0].get_payload_id();

        let plan = self.plan.get_copy();
        let address = plan.list_api_addresses(&self.genesis)[node.as_usize()];
        self.request_payload(&plan, node, address, payload)
    }

    /// Requests `payload` from `node`, whose API is at `address`. Returns the retrieval, followed by the shards at its failure.
    fn request_payload(
        &mut self,
        plan: &Plan,
        node: NodeId,
        address: SocketAddr,
        payload: PayloadId,
    ) -> Option<Vec<(ProtocolTime, Measurement)>> {
        let config = self.genesis.config.clone();
        let size_limit = u64::from(config.max_payload_bytes).max(MAX_ERROR_BYTES) + 1;
        let had_queue = has_queued_retrievals(&self.agent, address);
        let requested_at = self.read_node_time(plan, address)?;
        let response = fetch_payload(&self.agent, address, payload.slot, size_limit, self.timeout, || plan.get_time());
        let ended_at = self.read_node_time(plan, address)?;
        let result = match response {
            Ok((true, bytes)) if bytes == self.rebuild_payload(payload)? => RetrievalResult::Correct,
            Ok((true, _)) | Err(ureq::Error::BodyExceedsLimit(_)) => RetrievalResult::Wrong,
            Ok((false, body)) => classify_error(&body)?,
            Err(ureq::Error::Io(_) | ureq::Error::ConnectionFailed) => RetrievalResult::Unreachable,
            Err(ureq::Error::Timeout(ureq::Timeout::Connect)) => RetrievalResult::Refused,
            // The request waited behind those of other clients. A node gives its own answer once it has tried.
            Err(ureq::Error::Timeout(_)) if had_queue || has_queued_retrievals(&self.agent, address) => {
                RetrievalResult::Refused
            }
            Err(ureq::Error::Timeout(_)) => RetrievalResult::TimedOut,
            _ => RetrievalResult::Failed,
        };
        let slot = payload.slot;
        let mut measurements = vec![Measurement::Retrieval { node, slot, result, requested_at }];
        if matches!(result, RetrievalResult::Failed | RetrievalResult::TimedOut) {
            let holders = self.audit.get_shard_holders(payload);
            let describe_shard =
                |validator| Measurement::ShardAtFailure { validator, slot, is_held: holders.contains(validator) };
            measurements.extend(config.iter_validators().map(describe_shard));
        }
        Some(measurements.into_iter().map(|measurement| (ended_at, measurement)).collect())
    }

    /// Returns the run's time at the node with the API at `address`. On several hosts the coordinator's copy of the
    /// protocol clock advances only once a slot, which is too coarse to compare a retrieval with the faults.
    fn read_node_time(&self, plan: &Plan, address: SocketAddr) -> Option<ProtocolTime> {
        let is_remote = !plan.hosts.is_empty() && plan.clock_table.is_some();
        is_remote.then(|| fetch_run_time(&self.agent, address)).flatten().max(plan.get_time())
    }

    fn rebuild_payload(&mut self, payload: PayloadId) -> Option<Vec<u8>> {
        let config = &self.genesis.config;
        let shards: Vec<_> = (self.audit.get_shard_holders(payload).iter())
            .filter_map(|validator| self.audit.read_shard(validator, payload))
            .filter(|shard| self.backend.verify_shard(shard))
            .take(config.get_sufficient_holder_count())
            .collect();
        Some(self.backend.get_payload_bytes(&self.backend.rebuild_payload(payload, &shards)?.get_payload()))
    }
}

/// Calls [`fetch_url`] for the payload of `slot`.
///
/// A node cancels a retrieval when its last client disconnects. Before the first request can time out, a HEAD request
/// therefore joins the retrieval, and stays connected across the repeated requests.
fn fetch_payload(
    agent: &ureq::Agent,
    address: SocketAddr,
    slot: Slot,
    size_limit: u64,
    timeout: Duration,
    get_time: impl Fn() -> Option<ProtocolTime>,
) -> Result<(bool, Vec<u8>), ureq::Error> {
    let path = format!("/v1/slots/{slot}/payload");
    let head_request = format!("HEAD {path} HTTP/1.1\r\nHost: {address}\r\n\r\n");
    // The channel disconnects when this function returns.
    let (_sender, completion) = mpsc::channel::<()>();
    std::thread::spawn(move || {
        if completion.recv_timeout(timeout / 2) == Err(RecvTimeoutError::Timeout)
            && let Ok(mut stream) = TcpStream::connect_timeout(&address, timeout)
            && stream.write_all(head_request.as_bytes()).is_ok()
        {
            _ = completion.recv();
        }
    });
    fetch_url(agent, &format!("http://{address}{path}"), size_limit, timeout, get_time)
}

/// Returns whether the status is a success, and the body. It times out once `timeout` has passed on both the wall clock
/// and `get_time`.
///
/// A socket's timeout is in wall time, so the request is repeated while run time remains.
/// A download that advances never times out, because its speed is that of the real link.
fn fetch_url(
    agent: &ureq::Agent,
    url: &str,
    size_limit: u64,
    timeout: Duration,
    get_time: impl Fn() -> Option<ProtocolTime>,
) -> Result<(bool, Vec<u8>), ureq::Error> {
    repeat_request(timeout, get_time, |wall_timeout| {
        let (started_at, mut progress_time) = (Instant::now(), None);
        let request =
            agent.get(url).config().timeout_global(Some(wall_timeout)).timeout_connect(Some(wall_timeout * 9 / 10));
        let response = request.build().call().and_then(|response| {
            let is_success = response.status().is_success();
            let reader = response.into_body().into_with_config().limit(size_limit).reader();
            Ok((is_success, read_body(reader, &mut progress_time)?))
        });
        (response, progress_time.map(|time| time - started_at))
    })
}

/// Applies the timeouts of [`fetch_url`]. `send_request` takes a timeout in wall time, and returns the response and how long
/// after the request its body last advanced.
fn repeat_request<T>(
    timeout: Duration,
    get_time: impl Fn() -> Option<ProtocolTime>,
    mut send_request: impl FnMut(Duration) -> (Result<T, ureq::Error>, Option<Duration>),
) -> Result<T, ureq::Error> {
    let deadline = get_time().map(|time| time + timeout.as_nanos() as Nanos);
    let mut wall_timeout = timeout;
    loop {
        let (response, progress_duration) = send_request(wall_timeout);
        match (&response, deadline.zip(get_time()).map(|(deadline, time)| deadline - time)) {
            (Err(ureq::Error::Timeout(_)), _) if progress_duration > Some(wall_timeout / 2) => {
                wall_timeout *= SLOW_DOWNLOAD_TIMEOUT_FACTOR;
            }
            (Err(ureq::Error::Timeout(_)), Some(remaining @ 1..)) => {
                wall_timeout = MIN_REPEAT_TIMEOUT.max(Duration::from_nanos(remaining as u64));
            }
            _ => return response,
        }
    }
}

/// Returns the `run_time_ms` of the node with the API at `address`, as the last nanosecond of that millisecond.
fn fetch_run_time(agent: &ureq::Agent, address: SocketAddr) -> Option<ProtocolTime> {
    Some(ProtocolTime::from_nanos((fetch_status(agent, address)?["run_time_ms"].as_i64()? + 1) * MILLISECOND - 1))
}

fn fetch_status(agent: &ureq::Agent, address: SocketAddr) -> Option<serde_json::Value> {
    let url = format!("http://{address}/v1/status");
    let (_, body) = fetch_url(agent, &url, MAX_ERROR_BYTES, STATUS_TIMEOUT, || None).ok()?;
    serde_json::from_slice(&body).ok()
}

/// Reads `reader` to its end. Sets `progress_time` whenever further bytes follow the first ones.
fn read_body(mut reader: impl Read, progress_time: &mut Option<Instant>) -> Result<Vec<u8>, ureq::Error> {
    let (mut body, mut buffer) = (Vec::new(), [0; 1 << 16]);
    loop {
        let length = match reader.read(&mut buffer)? {
            0 => return Ok(body),
            length => length,
        };
        *progress_time = (!body.is_empty()).then(Instant::now);
        body.extend_from_slice(&buffer[..length]);
    }
}

/// Returns whether the node with the API at `address` says that retrievals wait in its queue.
fn has_queued_retrievals(agent: &ureq::Agent, address: SocketAddr) -> bool {
    let response = fetch_url(agent, &format!("http://{address}/metrics"), MAX_METRICS_BYTES, STATUS_TIMEOUT, || None);
    let text = response.ok().and_then(|(_, body)| String::from_utf8(body).ok()).unwrap_or_default();
    text.lines().filter_map(|line| line.strip_prefix("slotsim_http_queued_retrievals ")).any(|count| count != "0")
}

/// Returns the result of a request that got `error_body`; `None` if the node has no such payload to promise.
fn classify_error(error_body: &[u8]) -> Option<RetrievalResult> {
    let error: serde_json::Value = serde_json::from_slice(error_body).unwrap_or_default();
    let code = error["error"].as_str().unwrap_or_default();
    let result = match code {
        "payload_timeout" => RetrievalResult::TimedOut,
        _ if REFUSAL_ERRORS.contains(&code) => RetrievalResult::Refused,
        _ => RetrievalResult::Failed,
    };
    (!UNPROMISED_ERRORS.contains(&code)).then_some(result)
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;
    use std::io::{BufRead, BufReader, Write};
    use std::net::TcpListener;

    use slotsim_clock::ClockTable;

    use super::*;
    use crate::checking::create_backend;
    use slotsim_agent::audit::LocalStores;
    use slotsim_control::layout::Layout;
    use slotsim_control::setup::{create_genesis, parse_scenario};
    use slotsim_types::MonotonicTime;

    /// Fetches with a timeout of 200 ms from a server that sends `first_response` and stalls, and answers later requests
    /// in full. The run's clock advances by `clock_step` between two readings.
    fn fetch_from_stalling_server(first_response: &'static str, clock_step: Nanos) -> Result<Vec<u8>, ureq::Error> {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let url = format!("http://{}/", listener.local_addr().unwrap());
        std::thread::spawn(move || {
            let responses = [first_response, "HTTP/1.1 200 OK\r\nContent-Length: 2\r\n\r\nok"];
            let _streams = responses.map(|response| {
                let mut stream = listener.accept().unwrap().0;
                BufReader::new(&stream).lines().map_while(Result::ok).find(String::is_empty);
                _ = stream.write_all(response.as_bytes());
                stream
            });
        });
        let (agent, time) =
            (ureq::Agent::config_builder().proxy(None).build().new_agent(), Cell::new(ProtocolTime::ZERO));
        let get_time = || Some(time.replace(time.get() + clock_step));
        fetch_url(&agent, &url, 10, Duration::from_millis(200), get_time).map(|(_, body)| body)
    }

    #[test]
    fn retrieval_keeps_a_client_while_its_request_is_repeated() {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let address = listener.local_addr().unwrap();
        let (head_sender, head_receiver) = mpsc::channel::<()>();
        let server = std::thread::spawn(move || {
            let mut head_stream = listener.accept().unwrap().0;
            let lines = BufReader::new(&head_stream).lines().map_while(Result::ok);
            let head: String = lines.take_while(|line| !line.is_empty()).collect();
            assert!(head.starts_with("HEAD /v1/slots/7/payload "), "{head}");
            drop(head_sender);
            let get_streams = [(); 2].map(|()| listener.accept().unwrap());
            head_stream.set_nonblocking(true).unwrap();
            assert_eq!(head_stream.peek(&mut [0]).unwrap_err().kind(), std::io::ErrorKind::WouldBlock);
            // The fetch fails, and must then close its HEAD request.
            drop((listener, get_streams));
            head_stream.set_nonblocking(false).unwrap();
            assert_eq!(head_stream.read(&mut [0]).unwrap(), 0);
        });
        let agent = ureq::Agent::config_builder().proxy(None).build().new_agent();
        // Reading the clock blocks the fetch until the HEAD request has arrived, so no two timers race.
        let get_time = || {
            let result = head_receiver.recv_timeout(Duration::from_secs(300));
            assert_eq!(result, Err(RecvTimeoutError::Disconnected), "no HEAD request joined the retrieval");
            Some(ProtocolTime::ZERO)
        };
        assert!(fetch_payload(&agent, address, Slot(7), 10, Duration::from_secs(1), get_time).is_err());
        server.join().unwrap();
    }

    #[test]
    fn head_request_joins_a_retrieval_before_its_first_request_times_out() {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let address = listener.local_addr().unwrap();
        std::thread::spawn(move || {
            fetch_payload(&create_agent(), address, Slot(7), 10, Duration::from_secs(8), || Some(ProtocolTime::ZERO))
        });
        let streams = [(); 2].map(|()| listener.accept().unwrap().0);
        for (mut stream, method) in streams.iter().zip(["GET", "HEAD"]) {
            let lines = BufReader::new(stream).lines().map_while(Result::ok);
            let head: String = lines.take_while(|line| !line.is_empty()).collect();
            assert!(head.starts_with(method), "{head}");
            stream.set_nonblocking(true).unwrap();
            assert_eq!(stream.read(&mut [0]).unwrap_err().kind(), std::io::ErrorKind::WouldBlock, "{method}");
        }
    }

    #[test]
    fn node_has_a_queue_only_if_its_metrics_say_so() {
        for (body, expected) in
            [("slotsim_http_queued_retrievals 7\n", true), ("slotsim_http_queued_retrievals 0\n", false), ("", false)]
        {
            let (agent, address) = serve_body(body);
            assert_eq!(has_queued_retrievals(&agent, address), expected, "{body}");
        }
    }

    #[test]
    fn request_times_out_only_after_the_timeout_has_passed_on_the_run_clock() {
        for first_response in ["", "HTTP/1.1 200 OK\r\nContent-Length: 2\r\n\r\no"] {
            assert_eq!(fetch_from_stalling_server(first_response, 0).unwrap(), b"ok");
            assert_eq!(fetch_from_stalling_server(first_response, 199 * MILLISECOND).unwrap(), b"ok");
            let result = fetch_from_stalling_server(first_response, 200 * MILLISECOND);
            assert!(matches!(result, Err(ureq::Error::Timeout(_))), "{result:?}");
        }
    }

    /// Answers each request with the status and the body that `create_response` returns for its path.
    fn serve_responses(mut create_response: impl FnMut(&str) -> (u16, String) + Send + 'static) -> SocketAddr {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let address = listener.local_addr().unwrap();
        std::thread::spawn(move || {
            for mut stream in listener.incoming().flatten() {
                let lines = BufReader::new(&stream).lines().map_while(Result::ok);
                let head: String = lines.take_while(|line| !line.is_empty()).collect();
                let (status, body) = create_response(head.split(' ').nth(1).unwrap_or_default());
                let headers = format!("Connection: close\r\nContent-Length: {}\r\n", body.len());
                _ = stream.write_all(format!("HTTP/1.1 {status} Status\r\n{headers}\r\n{body}").as_bytes());
            }
        });
        address
    }

    fn serve_body(body: &'static str) -> (ureq::Agent, SocketAddr) {
        (create_agent(), serve_responses(move |_| (200, body.into())))
    }

    #[test]
    fn download_that_advances_outlasts_the_timeout_on_both_clocks() {
        // The download takes 1,000 s, unless it stalls earlier.
        for (stall_seconds, expected_timeouts) in [(1000, &[2, 16, 128, 1024][..]), (5, &[2, 16]), (1, &[2])] {
            let (time, mut timeouts) = (Cell::new(ProtocolTime::ZERO), Vec::new());
            let get_time = || Some(time.replace(time.get() + 10_000 * MILLISECOND));
            let response = repeat_request(Duration::from_secs(2), get_time, |timeout| {
                timeouts.push(timeout.as_secs());
                let progress_seconds = timeout.as_secs().min(stall_seconds);
                let response = (progress_seconds == 1000).then_some(());
                (
                    response.ok_or(ureq::Error::Timeout(ureq::Timeout::Global)),
                    Some(Duration::from_secs(progress_seconds)),
                )
            });
            assert_eq!((response.is_ok(), &timeouts[..]), (stall_seconds == 1000, expected_timeouts));
        }
    }

    #[test]
    fn download_that_advances_on_a_socket_is_repeated_after_its_timeout() {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let url = format!("http://{}/", listener.local_addr().unwrap());
        std::thread::spawn(move || {
            // The first body advances until the client disconnects.
            for length in [10_000, 2] {
                let mut stream = listener.accept().unwrap().0;
                BufReader::new(&stream).lines().map_while(Result::ok).find(String::is_empty);
                _ = write!(stream, "HTTP/1.1 200 OK\r\nContent-Length: {length}\r\n\r\n");
                _ = (0..length).try_for_each(|_| {
                    std::thread::sleep(Duration::from_millis(10));
                    stream.write_all(b"x")
                });
            }
        });
        assert_eq!(fetch_url(&create_agent(), &url, 10_001, Duration::from_secs(4), || None).unwrap().1, b"xx");
    }

    #[test]
    fn body_advances_only_with_bytes_after_the_first_ones() {
        for (rest, expected) in [("", false), ("b", true)] {
            let mut progress_time = None;
            let body = read_body("a".as_bytes().chain(rest.as_bytes()), &mut progress_time).unwrap();
            assert_eq!((body, progress_time.is_some()), (format!("a{rest}").into_bytes(), expected));
        }
    }

    /// Requests the payload of slot 1 from node 0, which is on another host and answers with the error `code`. The node's time
    /// is 12,030 ms before the request and 12,700 ms after it. The coordinator's copy of the clock stays at 12,000 ms.
    fn request_from_remote_node(code: &'static str) -> Option<Vec<(ProtocolTime, Measurement)>> {
        let mut time_ms = 12_030;
        let address = serve_responses(move |path| match path {
            "/v1/slots/1/payload" => {
                time_ms = 12_700;
                (503, format!(r#"{{"error": "{code}"}}"#))
            }
            _ => (200, format!(r#"{{"run_time_ms": {time_ms}}}"#)),
        });
        let directory = tempfile::tempdir().unwrap();
        let layout = Layout::new(directory.path()).unwrap();
        let scenario = parse_scenario("validators.count = 4\nbuilders.count = 1").unwrap();
        let genesis = Arc::new(create_genesis(&scenario, Vec::new()).unwrap().0);
        let mut client = Client {
            backend: create_backend(&genesis).unwrap(),
            audit: StoreAudit::new(&genesis.config, Arc::new(LocalStores::open(&genesis.config, |_| &layout))),
            plan: SharedPlan::new(layout, Plan::default()),
            agent: create_agent(),
            timeout: Duration::from_secs(600),
            genesis,
        };
        let table = Arc::new(ClockTable::create().unwrap());
        table.raise_time(ProtocolTime::from_nanos(12_000 * MILLISECOND));
        let hosts = vec!["127.0.0.1".into(); 2];
        let plan = Plan {
            genesis_monotonic_time: Some(MonotonicTime::ZERO),
            clock_table: Some(table),
            hosts,
            ..Plan::default()
        };
        let payload = PayloadId { slot: Slot(1), commitment: Default::default(), length: 1 };
        client.request_payload(&plan, NodeId(0), address, payload)
    }

    #[test]
    fn failed_retrieval_on_several_hosts_has_the_times_of_its_node() {
        for (code, result) in
            [("payload_unavailable", RetrievalResult::Failed), ("payload_timeout", RetrievalResult::TimedOut)]
        {
            let (measurements, requested_at) =
                (request_from_remote_node(code).unwrap(), ProtocolTime::from_nanos(12_031 * MILLISECOND - 1));
            let expected = Measurement::Retrieval { node: NodeId(0), slot: Slot(1), result, requested_at };
            assert_eq!(measurements[0], (ProtocolTime::from_nanos(12_701 * MILLISECOND - 1), expected));
            assert!(matches!(measurements[1].1, Measurement::ShardAtFailure { .. }));
        }
    }

    #[test]
    fn time_of_a_node_is_not_before_its_reading() {
        let (agent, address) = serve_body(r#"{"run_time_ms": 1240}"#);
        assert_eq!(fetch_run_time(&agent, address), Some(ProtocolTime::from_nanos(1241 * MILLISECOND - 1)));
    }

    #[test]
    fn refusal_at_a_limit_is_no_failed_retrieval_and_a_lack_of_shards_is_one() {
        use RetrievalResult::*;
        let codes = ["overloaded", "not_ready", "disk_error", "payload_unavailable", "overloaded"];
        let (sender, receiver) = mpsc::channel();
        let create_attempt = |measurements| Attempt { generation: GenerationId::default(), measurements };
        send_results(codes.into_iter().filter_map(request_from_remote_node).map(create_attempt), &sender).unwrap();
        let results =
            receiver.try_iter().flat_map(|attempt| attempt.measurements).filter_map(
                |(_, measurement)| match measurement {
                    Measurement::Retrieval { result, .. } => Some(result),
                    _ => None,
                },
            );
        assert_eq!(Vec::from_iter(results), [Refused, Refused, Failed]);
    }
}
