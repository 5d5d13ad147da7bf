//! Serves the page of a run in progress on loopback.
//!
//! `GET /` is the page without data, and `GET /data` the encoded data, and `GET /next-data` the same after a delay. The
//! server paces the polls because browsers slow the timers of a hidden tab to one a minute, which would miss the end of
//! the run. One thread answers every request, from the run's files and a copy of the findings, so it cannot affect the
//! check.

use crate::{
    engine_files::EngineFiles,
    listener::BoundedListener,
    page,
    run_data::{LiveProgress, RunData},
};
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
use slotsim_results::{BatchReader, Findings, RunDirectory};
use slotsim_types::Slot;
use std::{
    net::{Ipv4Addr, SocketAddr, TcpListener},
    sync::{Arc, Mutex, MutexGuard},
    thread,
    time::{Duration, Instant},
};
use tokio::sync::oneshot;

/// The data is reused for this multiple of the time that it took to build, which limits the server to 5% of a core.
const CACHE_LIFETIME_FACTOR: u32 = 20;
const POLL_INTERVAL: Duration = Duration::from_secs(1);
/// A page that has polled within this time gets as long to fetch the final results.
const FINAL_POLL_TIMEOUT: Duration = Duration::from_secs(3);

/// Serves until it is dropped.
pub struct LiveServer {
    address: SocketAddr,
    state: Arc<ServerState>,
    _shutdown: oneshot::Sender<()>,
}

struct ServerState {
    directory: RunDirectory,
    engine: &'static dyn EngineFiles,
    /// `None` once the run has ended.
    progress: Mutex<Option<LiveProgress>>,
    cache: Mutex<Cache>,
}

#[derive(Default)]
struct Cache {
    batch_reader: BatchReader,
    data: Option<CachedData>,
}

struct CachedData {
    encoded: Bytes,
    expires_at: Instant,
    served_at: Instant,
}

impl LiveServer {
    /// Listens on a free port of 127.0.0.1.
    pub fn start(directory: &RunDirectory, engine: &'static dyn EngineFiles) -> Result<LiveServer> {
        let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).context("cannot listen on 127.0.0.1")?;
        listener.set_nonblocking(true)?;
        let address = listener.local_addr()?;
        let state = Arc::new(ServerState {
            directory: directory.clone(),
            engine,
            progress: Some(LiveProgress::default()).into(),
            cache: Mutex::default(),
        });
        let router = Router::new()
            .route("/", get(async || Html(page::render_page("", page::ScriptLocation::Embedded))))
            .route("/data", get(serve_data))
            .route("/next-data", get(serve_next_data))
            .layer(middleware::from_fn(check_host))
            // A page's persistent connection would soon be the oldest, which the listener closes first.
            .layer(middleware::map_response(async |response: Response| ([(header::CONNECTION, "close")], response)))
            .with_state(state.clone());
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        let listener = runtime.block_on(async { tokio::net::TcpListener::from_std(listener) })?;
        let (shutdown, shutdown_receiver) = oneshot::channel();
        thread::Builder::new().name("report".into()).spawn(move || {
            runtime.spawn(axum::serve(BoundedListener::new(listener), router).into_future());
            // The receiver resolves when the sender is dropped. Dropping the runtime closes every connection.
            let _ = runtime.block_on(shutdown_receiver);
        })?;
        Ok(LiveServer { address, state, _shutdown: shutdown })
    }

    pub fn get_url(&self) -> String {
        format!("http://{}/", self.address)
    }

    pub fn set_progress(&self, saved_slot: Slot, findings: Findings) {
        *lock_mutex(&self.state.progress) = Some(LiveProgress { saved_slot, findings });
    }

    /// Stops serving after the run has ended. If a page is open, first gives every page the time to fetch the final
    /// results, because their number is unknown.
    pub fn finish(self) {
        *lock_mutex(&self.state.progress) = None;
        match &mut lock_mutex(&self.state.cache).data {
            Some(data) if data.served_at.elapsed() < FINAL_POLL_TIMEOUT => data.expires_at = data.served_at,
            _ => return,
        }
        thread::sleep(FINAL_POLL_TIMEOUT);
    }
}

fn lock_mutex<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("no thread panics while it holds a lock of the server")
}

impl ServerState {
    fn get_encoded_data(&self) -> Result<Bytes> {
        let (mut cache, requested_at) = (lock_mutex(&self.cache), Instant::now());
        if let Some(data) = cache.data.as_mut().filter(|data| requested_at < data.expires_at) {
            data.served_at = requested_at;
            return Ok(data.encoded.clone());
        }
        let progress = lock_mutex(&self.progress).clone();
        let data = RunData::read_update(&self.directory, self.engine, &mut cache.batch_reader, progress)?;
        let encoded = Bytes::from(page::encode_data(&data)?);
        let expires_at = requested_at + requested_at.elapsed() * CACHE_LIFETIME_FACTOR;
        cache.data = Some(CachedData { encoded: encoded.clone(), expires_at, served_at: Instant::now() });
        Ok(encoded)
    }
}

async fn serve_next_data(state: State<Arc<ServerState>>) -> Response {
    tokio::time::sleep(POLL_INTERVAL).await;
    serve_data(state).await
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
