//! One server in the role of the APIs of all other validators.

use parking_lot::{Condvar, Mutex};
use slotsim_types::{Digest, Fragment, NodeId, PayloadId};
use std::{
    collections::{HashMap, HashSet},
    io::{BufRead, BufReader, Read, Write},
    net::{SocketAddr, TcpListener, TcpStream},
    sync::Arc,
    thread,
    time::Duration,
};

const TIMEOUT: Duration = Duration::from_secs(60);

pub enum MockResponse {
    Shard(Fragment),
    Denial,
    Disconnect,
    /// The head of a response whose body never arrives.
    HeadOnly,
    /// A shard whose bytes arrive at a constant rate over this duration.
    SlowShard(Fragment, Duration),
}

#[derive(Default)]
struct MockState {
    requested_payloads: HashSet<PayloadId>,
    /// A request for none of these payloads waits.
    responses: HashMap<PayloadId, Box<dyn Fn(NodeId) -> MockResponse + Send>>,
}

pub struct MockValidators {
    pub address: SocketAddr,
    state: Arc<(Mutex<MockState>, Condvar)>,
}

impl MockValidators {
    pub fn start() -> MockValidators {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let validators = MockValidators { address: listener.local_addr().unwrap(), state: Arc::default() };
        let state = validators.state.clone();
        thread::spawn(move || {
            for stream in listener.incoming().flatten() {
                let state = state.clone();
                thread::spawn(move || answer_request(&state, stream));
            }
        });
        validators
    }

    pub fn set_responses(&self, payload: PayloadId, create_response: impl Fn(NodeId) -> MockResponse + Send + 'static) {
        self.state.0.lock().responses.insert(payload, Box::new(create_response));
        self.state.1.notify_all();
    }

    pub fn wait_for_request(&self, payload: PayloadId) {
        let is_missing = |state: &mut MockState| !state.requested_payloads.contains(&payload);
        let result = self.state.1.wait_while_for(&mut self.state.0.lock(), is_missing, TIMEOUT);
        assert!(!result.timed_out(), "no shard of slot {} was requested", payload.slot);
    }
}

fn answer_request((state, changed): &(Mutex<MockState>, Condvar), mut stream: TcpStream) -> Option<()> {
    let lines = BufReader::new(&stream).lines().map_while(Result::ok);
    let head: String = lines.take_while(|line| !line.is_empty()).collect();
    let name = hex::decode(head.split(' ').nth(1)?.strip_prefix("/internal/shards/")?).unwrap();
    let (_, validator, payloads): (Digest, NodeId, Vec<PayloadId>) = borsh::from_slice(&name).unwrap();
    let mut state = state.lock();
    state.requested_payloads.extend(&payloads);
    changed.notify_all();
    changed.wait_while_for(&mut state, |state| !payloads.iter().any(|it| state.responses.contains_key(it)), TIMEOUT);
    let (mut answers, mut duration) = (Vec::new(), Duration::ZERO);
    for payload in &payloads {
        answers.push(match state.responses.get(payload).map(|create_response| create_response(validator)) {
            Some(MockResponse::Shard(shard)) => Some(Some(shard)),
            Some(MockResponse::Denial) => Some(None),
            Some(MockResponse::Disconnect) => return None,
            Some(MockResponse::HeadOnly) => {
                drop(state);
                write!(stream, "HTTP/1.1 200 OK\r\nContent-Length: 100\r\n\r\n").ok()?;
                return stream.read(&mut [0]).ok().map(drop);
            }
            Some(MockResponse::SlowShard(shard, shard_duration)) => {
                duration += shard_duration;
                Some(Some(shard))
            }
            None => None,
        });
    }
    drop(state);
    let body = borsh::to_vec(&answers).unwrap();
    write!(stream, "HTTP/1.1 200 OK\r\nContent-Length: {}\r\n\r\n", body.len()).ok()?;
    let parts = body.chunks(if duration.is_zero() { body.len() } else { body.len().div_ceil(100) });
    let interval = duration / parts.len() as u32;
    for part in parts {
        thread::sleep(interval);
        stream.write_all(part).ok()?;
    }
    Some(())
}
