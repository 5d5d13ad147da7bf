//! Request and response over TCP, authenticated with the run's service key. Messages are not encrypted.
//!
//! Each end opens with [`GREETING`] and a random nonce, and the session key is derived from the service key and both
//! nonces. A frame is a 32-bit length, a Borsh body and a MAC over the direction, the frame's number and the body, so
//! a frame cannot be replayed, reordered or reflected. A notification is a request that gets no response.

use std::fs::File;
use std::io::{BufReader, Read, Write};
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::sync::Arc;
use std::thread;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use borsh::{BorshDeserialize, BorshSerialize};
use nix::sys::socket::{setsockopt, sockopt::TcpUserTimeout};
use serde::{Deserialize, Serialize};

/// The magic number, then the protocol version.
const GREETING: &[u8; 8] = b"slothst\x02";
const MAX_REQUEST_BYTES: usize = 1 << 20;
const MAX_RESPONSE_BYTES: usize = 1 << 30;
/// Further connections to a service are closed at once.
const MAX_CONNECTION_COUNT: usize = 4096;
const CONNECT_TIMEOUT: Duration = Duration::from_secs(1);
/// The limit on each read and write of a client, and on those of a service until its first authentic request.
const IO_TIMEOUT: Duration = Duration::from_secs(5);
const IDLE_TIMEOUT: Duration = Duration::from_secs(60);

/// The key with which the coordinator and the hosts of one run authenticate each other.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct ServiceKey(#[serde(with = "hex")] [u8; 32]);

impl ServiceKey {
    pub fn generate() -> Result<ServiceKey> {
        generate_random_bytes().map(ServiceKey)
    }
}

pub fn generate_random_bytes<const LENGTH: usize>() -> Result<[u8; LENGTH]> {
    let mut bytes = [0; LENGTH];
    File::open("/dev/urandom").and_then(|mut file| file.read_exact(&mut bytes)).context("cannot read /dev/urandom")?;
    Ok(bytes)
}

struct Channel {
    stream: BufReader<TcpStream>,
    session_key: [u8; 32],
    /// Requests have even numbers and responses odd ones.
    frame_number: u64,
}

impl Channel {
    fn open(mut stream: TcpStream, key: ServiceKey, is_client: bool) -> Result<Channel> {
        stream.set_nodelay(true)?;
        // A sender of notifications reads nothing, and would otherwise wait out the retransmission delays of a partition.
        setsockopt(&stream, TcpUserTimeout, &(IO_TIMEOUT.as_millis() as u32))?;
        stream.set_read_timeout(Some(IO_TIMEOUT))?;
        stream.set_write_timeout(Some(IO_TIMEOUT))?;
        let own_greeting = [GREETING.as_slice(), &generate_random_bytes::<32>()?].concat();
        stream.write_all(&own_greeting)?;
        let mut peer_greeting = vec![0; own_greeting.len()];
        stream.read_exact(&mut peer_greeting)?;
        ensure!(peer_greeting.starts_with(GREETING), "the peer is not a slotsim service of version {}", GREETING[7]);
        let greetings = if is_client { [own_greeting, peer_greeting] } else { [peer_greeting, own_greeting] };
        Ok(Channel {
            stream: BufReader::new(stream),
            session_key: blake3::keyed_hash(&key.0, &greetings.concat()).into(),
            frame_number: 0,
        })
    }

    fn compute_next_mac(&mut self, body: &[u8]) -> blake3::Hash {
        self.frame_number += 1;
        let number = (self.frame_number - 1).to_le_bytes();
        blake3::Hasher::new_keyed(&self.session_key).update(&number).update(body).finalize()
    }

    fn send_frame(&mut self, message: &impl BorshSerialize) -> Result<()> {
        let body = borsh::to_vec(message)?;
        let (length, mac) = (u32::try_from(body.len())?.to_le_bytes(), self.compute_next_mac(&body));
        Ok(self.stream.get_mut().write_all(&[length.as_slice(), &body, mac.as_bytes()].concat())?)
    }

    fn receive_frame<T: BorshDeserialize>(&mut self, max_bytes: usize) -> Result<T> {
        let (mut length, mut body, mut mac) = ([0; 4], Vec::new(), [0; 32]);
        self.stream.read_exact(&mut length).context("the peer did not answer; it may be down or of another run")?;
        let length = u32::from_le_bytes(length);
        ensure!(length as usize <= max_bytes, "a frame of {length} bytes exceeds the limit of {max_bytes}");
        (&mut self.stream).take(length.into()).read_to_end(&mut body)?;
        self.stream.read_exact(&mut mac)?;
        // `blake3::Hash` compares in constant time.
        ensure!(self.compute_next_mac(&body) == mac, "the peer does not have this run's service key");
        Ok(borsh::from_slice(&body)?)
    }
}

/// A connection to a service that opens on demand, and again after a failure.
pub struct Client {
    address: SocketAddr,
    key: ServiceKey,
    channel: Option<Channel>,
}

impl Client {
    pub fn new(address: SocketAddr, key: ServiceKey) -> Client {
        Client { address, key, channel: None }
    }

    /// Returns the channel, which the caller puts back unless it fails.
    fn send_frame(&mut self, request: &impl BorshSerialize, needs_response: bool) -> Result<Channel> {
        let mut channel = match self.channel.take() {
            Some(channel) => channel,
            None => Channel::open(TcpStream::connect_timeout(&self.address, CONNECT_TIMEOUT)?, self.key, true)?,
        };
        channel.send_frame(&(request, needs_response))?;
        Ok(channel)
    }

    pub fn send_notification(&mut self, request: &impl BorshSerialize) -> Result<()> {
        let channel = self.send_frame(request, false)?;
        self.channel.insert(channel).frame_number += 1;
        Ok(())
    }

    pub fn send_request<T: BorshDeserialize>(&mut self, request: &impl BorshSerialize) -> Result<T> {
        let mut channel = self.send_frame(request, true)?;
        let response: Result<Vec<u8>, String> = channel.receive_frame(MAX_RESPONSE_BYTES)?;
        self.channel = Some(channel);
        Ok(borsh::from_slice(&response.map_err(|message| anyhow!(message))?)?)
    }
}

/// Answers requests until the process ends, on one thread for each connection. `handle_request` returns Borsh bytes.
pub fn serve_requests<T: BorshDeserialize>(
    listener: TcpListener,
    key: ServiceKey,
    handle_request: impl Fn(T) -> Result<Vec<u8>> + Send + Sync + 'static,
) {
    let handle_request = Arc::new(handle_request);
    thread::spawn(move || {
        for stream in listener.incoming().flatten() {
            if Arc::strong_count(&handle_request) <= MAX_CONNECTION_COUNT {
                let handle_request = handle_request.clone();
                // A failure ends this connection alone, and its client connects again.
                let _ = thread::Builder::new().spawn(move || serve_connection(stream, key, &*handle_request));
            }
        }
    });
}

fn serve_connection<T: BorshDeserialize>(
    stream: TcpStream,
    key: ServiceKey,
    handle_request: &impl Fn(T) -> Result<Vec<u8>>,
) -> Result<()> {
    let mut channel = Channel::open(stream, key, false)?;
    loop {
        let (request, needs_response): (T, bool) = channel.receive_frame(MAX_REQUEST_BYTES)?;
        if channel.frame_number == 1 {
            channel.stream.get_ref().set_read_timeout(Some(IDLE_TIMEOUT))?;
        }
        let response = handle_request(request);
        match needs_response {
            true => channel.send_frame(&response.map_err(|error| format!("{error:#}")))?,
            false => channel.frame_number += 1,
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicU32, Ordering};

    use super::*;

    /// Starts a service that doubles a number, and returns the count of the requests that it has handled.
    fn start_service(key: ServiceKey) -> (SocketAddr, Arc<AtomicU32>) {
        let (listener, request_count) = (TcpListener::bind("127.0.0.1:0").unwrap(), Arc::new(AtomicU32::new(0)));
        let result = (listener.local_addr().unwrap(), request_count.clone());
        serve_requests(listener, key, move |value: u32| {
            request_count.fetch_add(1, Ordering::SeqCst);
            Ok(borsh::to_vec(&value.checked_mul(2).context("overflow")?)?)
        });
        result
    }

    #[test]
    fn answers_only_clients_with_the_key() {
        let key = ServiceKey::generate().unwrap();
        let (address, request_count) = start_service(key);
        assert!(Client::new(address, ServiceKey::generate().unwrap()).send_request::<u32>(&1u32).is_err());
        assert_eq!(request_count.load(Ordering::SeqCst), 0);

        let mut client = Client::new(address, key);
        assert_eq!(client.send_request::<u32>(&u32::MAX).unwrap_err().to_string(), "overflow");
        client.send_notification(&1u32).unwrap();
        assert_eq!(client.send_request::<u32>(&21u32).unwrap(), 42);
        assert_eq!(request_count.load(Ordering::SeqCst), 3);
    }

    #[test]
    fn closes_connection_after_repeated_or_oversized_frame() {
        let key = ServiceKey::generate().unwrap();
        let (address, request_count) = start_service(key);
        let open_channel = || Channel::open(TcpStream::connect(address).unwrap(), key, true).unwrap();
        let receive_response = |channel: &mut Channel| channel.receive_frame::<Result<Vec<u8>, String>>(100);

        let mut channel = open_channel();
        channel.send_frame(&(1u32, true)).unwrap();
        assert!(receive_response(&mut channel).is_ok());
        channel.frame_number = 0;
        channel.send_frame(&(1u32, true)).unwrap();
        assert!(receive_response(&mut channel).is_err());

        let mut channel = open_channel();
        channel.stream.get_mut().write_all(&u32::MAX.to_le_bytes()).unwrap();
        assert!(receive_response(&mut channel).is_err());
        assert_eq!(request_count.load(Ordering::SeqCst), 1);
    }
}
