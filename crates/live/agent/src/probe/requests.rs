//! The probe's requests to a node's API. Their timeouts follow the run's clock.

use std::io::{Read, Write};
use std::net::{SocketAddr, TcpStream};
use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::{Duration, Instant};

use slotsim_types::{MILLISECOND, Nanos, ProtocolTime, Slot};

/// The least wall time of a repeated request, in which the node must be able to send a payload that it has.
const MIN_REPEAT_TIMEOUT: Duration = Duration::from_secs(1);
const STATUS_TIMEOUT: Duration = Duration::from_secs(5);
pub(super) const MAX_ERROR_BYTES: u64 = 4096;
const MAX_METRICS_BYTES: u64 = 65_536;
/// A download that was still advancing at its timeout is repeated with this multiple of the timeout.
const SLOW_DOWNLOAD_TIMEOUT_FACTOR: u32 = 8;

pub(super) fn create_agent() -> ureq::Agent {
    ureq::Agent::config_builder().proxy(None).http_status_as_error(false).build().new_agent()
}

/// Calls [`fetch_url`] for the payload of `slot`.
///
/// A node cancels a retrieval when its last client disconnects. Before the first request can time out, a HEAD request
/// therefore joins the retrieval, and stays connected across the repeated requests.
pub(super) fn fetch_payload(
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
pub(super) fn fetch_run_time(agent: &ureq::Agent, address: SocketAddr) -> Option<ProtocolTime> {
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
pub(super) fn has_queued_retrievals(agent: &ureq::Agent, address: SocketAddr) -> bool {
    let response = fetch_url(agent, &format!("http://{address}/metrics"), MAX_METRICS_BYTES, STATUS_TIMEOUT, || None);
    let text = response.ok().and_then(|(_, body)| String::from_utf8(body).ok()).unwrap_or_default();
    text.lines().filter_map(|line| line.strip_prefix("slotsim_http_queued_retrievals ")).any(|count| count != "0")
}

#[cfg(test)]
pub(super) mod tests {
    use std::cell::Cell;
    use std::io::{BufRead, BufReader, Write};
    use std::net::TcpListener;

    use super::*;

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
    pub(in crate::probe) fn serve_responses(
        mut create_response: impl FnMut(&str) -> (u16, String) + Send + 'static,
    ) -> SocketAddr {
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

    #[test]
    fn time_of_a_node_is_not_before_its_reading() {
        let (agent, address) = serve_body(r#"{"run_time_ms": 1240}"#);
        assert_eq!(fetch_run_time(&agent, address), Some(ProtocolTime::from_nanos(1241 * MILLISECOND - 1)));
    }
}
