//! Serves the page of a run in progress on loopback.
//!
//! `GET /` is the page without data, and `GET /data` the encoded data, which the page polls. One thread answers every
//! request and reads only the run's files, so it cannot affect the check.

use crate::{page, run_data::RunData};
use anyhow::{Context, Result};
use axum::{
    Router,
    body::Bytes,
    extract::{Request, State},
    http::{StatusCode, header, uri::Authority},
    middleware::{self, Next},
    response::{Html, IntoResponse, Response},
    routing::get,
};
use slotsim_results::RunDirectory;
use std::{
    net::{Ipv4Addr, SocketAddr, TcpListener},
    sync::{
        Arc, Mutex,
        atomic::{AtomicBool, Ordering},
    },
    thread,
    time::{Duration, Instant},
};
use tokio::sync::oneshot;

/// The data is reused for this multiple of the time that it took to build, which limits the server to 5% of a core.
const CACHE_LIFETIME_FACTOR: u32 = 20;
/// A page polls every second. One that has polled within this time gets as long to fetch the final results.
const FINAL_POLL_TIMEOUT: Duration = Duration::from_secs(3);
/// Lets the last response leave before the connections close.
const FINAL_RESPONSE_DELAY: Duration = Duration::from_millis(200);

/// Serves until it is dropped.
pub struct LiveServer {
    address: SocketAddr,
    state: Arc<ServerState>,
    _shutdown: oneshot::Sender<()>,
}

struct ServerState {
    directory: RunDirectory,
    has_violation: AtomicBool,
    cache: Mutex<Option<CachedData>>,
}

struct CachedData {
    encoded: Bytes,
    has_summary: bool,
    expires_at: Instant,
    requested_at: Instant,
}

impl LiveServer {
    /// Listens on a free port of 127.0.0.1.
    pub fn start(directory: &RunDirectory) -> Result<LiveServer> {
        let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).context("cannot listen on 127.0.0.1")?;
        listener.set_nonblocking(true)?;
        let address = listener.local_addr()?;
        let state =
            Arc::new(ServerState { directory: directory.clone(), has_violation: false.into(), cache: None.into() });
        let router = Router::new()
            .route("/", get(async || Html(page::render_page("", page::ScriptLocation::Embedded))))
            .route("/data", get(serve_data))
            .layer(middleware::from_fn(check_host))
            .with_state(state.clone());
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        let listener = runtime.block_on(async { tokio::net::TcpListener::from_std(listener) })?;
        let (shutdown, shutdown_receiver) = oneshot::channel();
        thread::Builder::new().name("report".into()).spawn(move || {
            runtime.spawn(axum::serve(listener, router).into_future());
            // The receiver resolves when the sender is dropped. Dropping the runtime closes every connection.
            let _ = runtime.block_on(shutdown_receiver);
        })?;
        Ok(LiveServer { address, state, _shutdown: shutdown })
    }

    pub fn get_url(&self) -> String {
        format!("http://{}/", self.address)
    }

    pub fn set_violation(&self, has_violation: bool) {
        self.state.has_violation.store(has_violation, Ordering::Relaxed);
    }

    /// Stops serving after the run has ended. If a page is open, first waits for it to fetch the final results.
    pub fn finish(self) {
        let started_at = Instant::now();
        match &mut *self.state.lock_cache() {
            Some(cache) if cache.requested_at.elapsed() < FINAL_POLL_TIMEOUT => cache.expires_at = started_at,
            _ => return,
        }
        let mut is_fetched = false;
        while !is_fetched && started_at.elapsed() < FINAL_POLL_TIMEOUT {
            is_fetched = self.state.lock_cache().as_ref().is_some_and(|cache| cache.has_summary);
            thread::sleep(FINAL_RESPONSE_DELAY);
        }
    }
}

impl ServerState {
    fn lock_cache(&self) -> std::sync::MutexGuard<'_, Option<CachedData>> {
        self.cache.lock().expect("no thread panics while it holds the cache")
    }

    fn get_encoded_data(&self) -> Result<Bytes> {
        let (mut cache, requested_at) = (self.lock_cache(), Instant::now());
        if let Some(cache) = cache.as_mut().filter(|cache| requested_at < cache.expires_at) {
            cache.requested_at = requested_at;
            return Ok(cache.encoded.clone());
        }
        let mut data = RunData::read(&self.directory)?;
        data.has_violation = self.has_violation.load(Ordering::Relaxed);
        let encoded = Bytes::from(page::encode_data(&data)?);
        let expires_at = requested_at + requested_at.elapsed() * CACHE_LIFETIME_FACTOR;
        *cache = Some(CachedData {
            encoded: encoded.clone(),
            has_summary: data.summary.is_some(),
            expires_at,
            requested_at,
        });
        Ok(encoded)
    }
}

async fn serve_data(State(state): State<Arc<ServerState>>) -> Response {
    match state.get_encoded_data() {
        Ok(encoded) => {
            ([(header::CACHE_CONTROL, "no-store"), (header::CONTENT_TYPE, "text/plain")], encoded).into_response()
        }
        Err(error) => (StatusCode::SERVICE_UNAVAILABLE, format!("{error:#}")).into_response(),
    }
}

/// Refuses other host names, with which a web site could reach this port by DNS rebinding. Any port is accepted,
/// because an SSH tunnel changes it.
async fn check_host(request: Request, next: Next) -> Response {
    let authority = request.headers().get(header::HOST).and_then(|value| Authority::try_from(value.as_bytes()).ok());
    if authority.is_some_and(|authority| ["127.0.0.1", "localhost", "[::1]"].contains(&authority.host())) {
        return next.run(request).await;
    }
    (StatusCode::FORBIDDEN, "the Host header must be 127.0.0.1 or localhost").into_response()
}
