//! What the clients of one recording share: the connection pool, the history file and the verification cache.

use crate::{
    Digest, Entry, HistoryWriter, Operation, Outcome, Record, Request, Response,
    certificate::{CertificatePage, Verifier},
    download_timeout::wait_for_download_timeout,
    payload,
};
use anyhow::{Result, bail, ensure};
use bytes::Bytes;
use http_body_util::{BodyExt, Full, Limited};
use hyper::{body::Incoming, header::HeaderValue};
use hyper_util::{
    client::legacy::{Client, connect::HttpConnector},
    rt::{TokioExecutor, TokioTimer},
};
use serde::Deserialize;
use std::{
    cell::{Cell, OnceCell, RefCell},
    collections::{BTreeSet, HashMap, HashSet},
    net::SocketAddr,
    sync::{
        LazyLock,
        atomic::{AtomicU64, Ordering},
    },
    time::{Duration, Instant, UNIX_EPOCH},
};

/// A download may take longer while its node answers other requests.
pub const REQUEST_TIMEOUT: Duration = Duration::from_secs(15);
/// Shorter than a node's idle timeout.
const POOL_IDLE_TIMEOUT: Duration = Duration::from_secs(4);
const MAX_BODY_BYTES: usize = 17_000_000;

/// A reading of the monotonic clock, and its time in microseconds since the Unix epoch.
static CLOCK_ORIGIN: LazyLock<(Instant, AtomicU64)> =
    LazyLock::new(|| (Instant::now(), AtomicU64::new(UNIX_EPOCH.elapsed().unwrap_or_default().as_micros() as u64)));

/// Returns the time of a history, in microseconds since the Unix epoch. It ignores steps of the system clock, because
/// the checks order requests and responses by it.
pub fn get_time_us() -> u64 {
    let (origin, origin_us) = &*CLOCK_ORIGIN;
    origin_us.load(Ordering::Relaxed).saturating_add(origin.elapsed().as_micros() as u64)
}

/// Makes [`get_time_us`] continue from at least `min_time_us`.
pub fn advance_time(min_time_us: u64) {
    let (origin, origin_us) = &*CLOCK_ORIGIN;
    origin_us.fetch_max(min_time_us.saturating_sub(origin.elapsed().as_micros() as u64), Ordering::Relaxed);
}

pub struct Transport {
    pool: Client<HttpConnector, Full<Bytes>>,
    /// Validators, then builders. An address changes when its node moves to another host.
    pub addresses: Vec<Cell<SocketAddr>>,
    /// The header `Slotsim-Chain-Id` of the first response, which every later one must repeat.
    pub chain_header: OnceCell<Option<HeaderValue>>,
    /// The chain id of the genesis. It is accepted too, because nodes of 0.4.0 send no header until they are upgraded.
    pub genesis_header: Option<String>,
    /// Addresses that another run or program has taken. They get no further request.
    pub foreign_addresses: RefCell<HashSet<SocketAddr>>,
}

impl Transport {
    pub fn new(addresses: Vec<Cell<SocketAddr>>) -> Transport {
        let mut builder = Client::builder(TokioExecutor::new());
        builder.pool_timer(TokioTimer::new()).pool_idle_timeout(POOL_IDLE_TIMEOUT).pool_max_idle_per_host(8);
        Transport {
            pool: builder.build_http(),
            addresses,
            chain_header: OnceCell::new(),
            genesis_header: None,
            foreign_addresses: RefCell::default(),
        }
    }

    pub fn get_address(&self, node: u32) -> Result<SocketAddr> {
        let address = self.addresses[node as usize].get();
        ensure!(!self.foreign_addresses.borrow().contains(&address), "{address} serves another chain");
        Ok(address)
    }

    /// Sends a POST if there is a `body`, and otherwise a GET.
    pub async fn open_request(
        &self,
        node: u32,
        path: &str,
        last_event_id: Option<u64>,
        body: Option<Vec<u8>>,
    ) -> Result<hyper::Response<Incoming>> {
        if body.is_some() {
            // The response to a POST would name another chain only after it has changed that chain.
            drop(read_body(Box::pin(self.open_request(node, "/v1/status", None, None)).await?).await);
        }
        let address = self.get_address(node)?;
        let mut builder = hyper::Request::builder()
            .method(if body.is_some() { "POST" } else { "GET" })
            .uri(format!("http://{address}{path}"));
        if let Some(slot) = last_event_id {
            builder = builder.header("last-event-id", slot);
        }
        let response = self.pool.request(builder.body(body.unwrap_or_default().into())?).await?;
        let chain_header = response.headers().get("slotsim-chain-id");
        let is_genesis_chain = chain_header.zip(self.genesis_header.as_ref()).is_some_and(|(header, id)| header == id);
        if !is_genesis_chain && self.chain_header.get_or_init(|| chain_header.cloned()).as_ref() != chain_header {
            self.foreign_addresses.borrow_mut().insert(address);
            bail!("{address} serves another chain");
        }
        Ok(response)
    }

    /// Returns the body of a success, or else the response to record.
    pub async fn fetch_body(&self, node: u32, path: &str, body: Option<Vec<u8>>) -> Result<Bytes, Response> {
        let exchange = self.fetch_without_timeout(node, path, body);
        tokio::time::timeout(REQUEST_TIMEOUT, exchange).await.unwrap_or(Err(Response::TimedOut))
    }

    async fn fetch_without_timeout(&self, node: u32, path: &str, body: Option<Vec<u8>>) -> Result<Bytes, Response> {
        read_body(self.open_request(node, path, None, body).await.map_err(|_| Response::Disconnected)?).await
    }
}

pub async fn read_body(response: hyper::Response<Incoming>) -> Result<Bytes, Response> {
    #[derive(Default, Deserialize)]
    struct ErrorBody {
        error: String,
        message: String,
    }
    let status = response.status();
    let body = Limited::new(response.into_body(), MAX_BODY_BYTES).collect().await;
    let body = body.map_err(|_| Response::Disconnected)?.to_bytes();
    if status.is_success() {
        return Ok(body);
    }
    let ErrorBody { error, message } = serde_json::from_slice(&body).unwrap_or_default();
    Err(Response::Error { status: status.as_u16(), code: error, message })
}

pub struct Session {
    pub transport: Transport,
    pub verifier: Verifier,
    writer: RefCell<HistoryWriter>,
    write_error: RefCell<Option<anyhow::Error>>,
    /// Verifying a body costs milliseconds, so the result is kept by the hash of path and body.
    verified_bodies: RefCell<HashMap<blake3::Hash, Response>>,
    verified_pages: RefCell<HashMap<blake3::Hash, Result<CertificatePage, Response>>>,
    /// Last blocks of certificate pages that are known to lead to a vote certificate.
    certified_block_ids: RefCell<HashSet<Digest>>,
    /// The highest slot of a record that any client received.
    pub saved_slot: Cell<u64>,
    pub proven_slots: RefCell<BTreeSet<u64>>,
    pub last_response_time: Cell<Instant>,
}

impl Session {
    pub fn new(transport: Transport, verifier: Verifier, writer: HistoryWriter) -> Session {
        Session {
            transport: Transport { genesis_header: Some(hex::encode(verifier.genesis.chain_id.0)), ..transport },
            verifier,
            writer: writer.into(),
            write_error: RefCell::default(),
            verified_bodies: RefCell::default(),
            verified_pages: RefCell::default(),
            certified_block_ids: RefCell::default(),
            saved_slot: Cell::new(0),
            proven_slots: RefCell::default(),
            last_response_time: Cell::new(Instant::now()),
        }
    }

    pub fn get_slot_duration(&self) -> Duration {
        Duration::from_nanos(self.verifier.genesis.slot_duration_ns)
    }

    pub fn append_entry(&self, entry: &Entry) {
        if let Err(error) = self.writer.borrow_mut().append_entry(entry) {
            self.write_error.replace(Some(error));
        }
    }

    /// Fails if any entry could not be written.
    pub fn flush_history(&self) -> Result<()> {
        self.write_error.take().map_or_else(|| self.writer.borrow_mut().flush(), Err)
    }

    pub fn append_operation(&self, operation: Operation) {
        // The response to a malformed request does not name its chain.
        if !matches!(operation.response, Response::Disconnected | Response::TimedOut)
            && !matches!(operation.request, Request::Malformed { .. })
        {
            self.last_response_time.set(Instant::now());
        }
        if let Response::Records(records) = &operation.response {
            for record in records {
                self.saved_slot.set(self.saved_slot.get().max(record.slot));
                if record.outcome == Outcome::Proven {
                    self.proven_slots.borrow_mut().insert(record.slot);
                }
            }
        }
        self.append_entry(&Entry::Operation(operation));
    }

    /// Sends `request` and records the operation. It returns the response, and the body of a success.
    pub async fn send_request(&self, client: u32, node: u32, request: Request) -> (Response, Bytes) {
        let (path, body) = match &request {
            Request::Status => ("/v1/status".into(), None),
            Request::Latest => ("/v1/slots/latest".into(), None),
            Request::Record { slot } => (format!("/v1/slots/{slot}"), None),
            Request::Range { from, limit } => (format!("/v1/slots?from={from}&limit={limit}"), None),
            Request::Payload { slot } | Request::Burst { slot } => (format!("/v1/slots/{slot}/payload"), None),
            Request::Proof { slot } => (format!("/v1/slots/{slot}/proof"), None),
            Request::Certificate { slot } => (format!("/v1/slots/{slot}/certificate"), None),
            Request::Submit(transfer) => ("/v1/transactions".into(), serde_json::to_vec(transfer).ok()),
            Request::Receipt(transfer) => (format!("/v1/transactions/{}", hex::encode(transfer.compute_id().0)), None),
            Request::Account { id } => (format!("/v1/accounts/{id}"), None),
            Request::Event { .. } | Request::Malformed { .. } => unreachable!("{request:?} has its own client"),
        };
        let start_us = get_time_us();
        let result = match request {
            Request::Payload { .. } => self.download_payload(client, node, &path).await,
            _ => self.transport.fetch_body(node, &path, body).await,
        };
        let mut end_us = get_time_us();
        let (response, body) = match result {
            Ok(body) if matches!(request, Request::Certificate { .. }) => {
                let result =
                    tokio::time::timeout(REQUEST_TIMEOUT, self.follow_certificate(node, &body, &mut end_us)).await;
                let result = result.unwrap_or_else(|_| {
                    end_us = get_time_us();
                    Err(Response::TimedOut)
                });
                (result.map_or_else(|response| response, |record| Response::Records(vec![record])), body)
            }
            Ok(body) => (self.interpret_body(&request, &path, &body), body),
            Err(response) => (response, Bytes::new()),
        };
        self.append_operation(Operation { client, node, start_us, end_us, request, response: response.clone() });
        (response, body)
    }

    async fn download_payload(&self, client: u32, node: u32, path: &str) -> Result<Bytes, Response> {
        let address = &self.transport.addresses[node as usize];
        let first_address = address.get();
        let fetch_status = async || match address.get() == first_address {
            true => Box::pin(self.send_request(client, node, Request::Status)).await.0,
            false => Response::Disconnected,
        };
        tokio::select! {
            biased;
            result = self.transport.fetch_without_timeout(node, path, None) => result,
            response = wait_for_download_timeout(self.get_slot_duration(), REQUEST_TIMEOUT, fetch_status) => Err(response),
        }
    }

    /// Returns the record in `body` once the pages that continue it have led to a vote certificate. Sets `end_us` to the
    /// time of the last response.
    async fn follow_certificate(&self, node: u32, body: &[u8], end_us: &mut u64) -> Result<Record, Response> {
        let CertificatePage { record, mut unvoted_block } = self.verify_page(body)?;
        let mut block_ids = Vec::new();
        while let Some((slot, id)) = unvoted_block.filter(|(_, id)| !self.certified_block_ids.borrow().contains(id)) {
            let result = self.transport.fetch_body(node, &format!("/v1/slots/{slot}/certificate"), None).await;
            *end_us = get_time_us();
            let page = match result {
                Err(Response::Error { status: 404, .. }) => None,
                result => Some(self.verify_page(&result?)?).filter(|page| page.record.block_id == Some(id)),
            };
            let create_error = || Response::Invalid(format!("no vote certificate follows block {id} of slot {slot}"));
            unvoted_block = page.ok_or_else(create_error)?.unvoted_block;
            block_ids.push(id);
        }
        self.certified_block_ids.borrow_mut().extend(block_ids);
        Ok(record)
    }

    fn verify_page(&self, body: &[u8]) -> Result<CertificatePage, Response> {
        let verify =
            || self.verifier.verify_certificate_body(body).map_err(|error| Response::Invalid(format!("{error:#}")));
        self.verified_pages.borrow_mut().entry(blake3::hash(body)).or_insert_with(verify).clone()
    }

    pub fn interpret_body(&self, request: &Request, path: &str, body: &[u8]) -> Response {
        let parse = || self.parse_body(request, body).unwrap_or_else(|error| Response::Invalid(format!("{error:#}")));
        if !matches!(request, Request::Payload { .. } | Request::Proof { .. }) {
            return parse();
        }
        let key = blake3::keyed_hash(blake3::hash(path.as_bytes()).as_bytes(), body);
        self.verified_bodies.borrow_mut().entry(key).or_insert_with(parse).clone()
    }

    fn parse_body(&self, request: &Request, body: &[u8]) -> Result<Response> {
        let parse_variant = |variant: &str| {
            let fields: serde_json::Value = serde_json::from_slice(body)?;
            serde_json::from_value::<Response>(serde_json::json!({ variant: fields }))
        };
        Ok(match request {
            Request::Status => parse_variant("status")?,
            Request::Submit(_) | Request::Receipt(_) => parse_variant("receipt")?,
            Request::Account { .. } => parse_variant("account")?,
            Request::Latest | Request::Record { .. } | Request::Event { .. } => {
                Response::Records(vec![serde_json::from_slice::<Record>(body)?])
            }
            Request::Range { .. } => Response::Records(serde_json::from_slice(body)?),
            Request::Proof { .. } => Response::Records(vec![self.verifier.verify_proof_body(body)?]),
            Request::Certificate { .. } => unreachable!("a certificate may need further requests"),
            Request::Payload { slot } | Request::Burst { slot } => Response::Payload {
                length: body.len(),
                commitment: payload::compute_commitment(&self.verifier.genesis, *slot, body)?,
            },
            Request::Malformed { name, .. } => bail!("the malformed request {name} succeeded"),
        })
    }
}
