//! Reliable, ordered, exactly-once frames between every pair of hosts.
//!
//! Two processes share a session, which outlives their connections. The host with the lower index dials. A sender
//! keeps a frame until it is acknowledged and repeats it on the next connection, and the receiver discards duplicates
//! by their sequence numbers.

mod endpoint;
mod session;
mod transfer;

use std::collections::HashMap;
use std::net::TcpStream;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use bytes::Bytes;
use parking_lot::{Mutex, RwLock};
use tokio::runtime::{self, Runtime};
use tokio::sync::mpsc;
use tokio::task::AbortHandle;

use self::endpoint::{Endpoint, Identity};
pub use self::session::Peer;
use self::session::{SequenceNumbers, Session};
use self::transfer::{HEARTBEAT_INTERVAL, Stream, Transport};
pub use self::transfer::{MAX_FRAME_BYTES, Traffic};
use crate::ServiceKey;
use crate::handshakes::HandshakePermit;

const THREAD_COUNT: usize = 2;

/// A listed peer's session, and the task that runs it.
struct SessionTask {
    session: Arc<Session>,
    accepted_streams: mpsc::UnboundedSender<Stream>,
    abort_handle: AbortHandle,
}

/// One host's sessions with all other hosts.
pub struct Mesh {
    /// `None` only during `drop`.
    runtime: Option<Runtime>,
    endpoint: Arc<Endpoint>,
    transport: Arc<Transport>,
    /// By host index.
    tasks: Arc<RwLock<HashMap<usize, SessionTask>>>,
    /// A process that is listed again has kept its end of the session, so the numbering continues.
    closed_sessions: Mutex<HashMap<Identity, SequenceNumbers>>,
}

impl Mesh {
    /// `own_process_id` must differ between the processes that host `own_index` has over time.
    /// `on_frame(peer_index, frame)` is called on a mesh thread, in order for each peer, and must not block.
    pub fn start(
        key: ServiceKey,
        own_index: usize,
        own_process_id: u64,
        on_frame: impl Fn(usize, Bytes) + Send + Sync + 'static,
    ) -> Result<Arc<Mesh>> {
        Mesh::start_with_heartbeats(key, own_index, own_process_id, HEARTBEAT_INTERVAL, on_frame)
    }

    /// Like [`Mesh::start`]. `heartbeat_interval` sets the resolution of [`Mesh::list_max_silences`].
    pub fn start_with_heartbeats(
        key: ServiceKey,
        own_index: usize,
        own_process_id: u64,
        heartbeat_interval: Duration,
        on_frame: impl Fn(usize, Bytes) + Send + Sync + 'static,
    ) -> Result<Arc<Mesh>> {
        let runtime = runtime::Builder::new_multi_thread()
            .worker_threads(THREAD_COUNT)
            .thread_name("mesh")
            .enable_all()
            .build()
            .context("cannot start the mesh threads")?;
        let transport = Arc::new(Transport::new(Box::new(on_frame), heartbeat_interval));
        runtime.spawn(transport.clone().count_ticks());
        Ok(Arc::new(Mesh {
            runtime: Some(runtime),
            endpoint: Arc::new(Endpoint::new(key, Identity { host_index: own_index, process_id: own_process_id })),
            transport,
            tasks: Arc::default(),
            closed_sessions: Mutex::default(),
        }))
    }

    /// Lists the peers by host index, with `None` for this host and for removed hosts. Unlisted processes are refused.
    ///
    /// An unchanged peer keeps its session. A changed or removed one loses its queue, and nothing of its old process is
    /// delivered once this returns. The call therefore waits for a running `on_frame` of that peer: do not make it from
    /// `on_frame`, or while holding a lock that `on_frame` takes.
    pub fn set_peers(&self, peers: &[Option<Peer>]) {
        let mut closed_sessions = self.closed_sessions.lock();
        let is_obsolete = |index: &usize, task: &mut SessionTask| peers.get(*index) != Some(&Some(task.session.peer));
        // `on_frame` may call `send_frame`, so `tasks` is unlocked while a session closes.
        let obsolete_tasks: Vec<_> = self.tasks.write().extract_if(is_obsolete).collect();
        for (_, task) in obsolete_tasks {
            task.abort_handle.abort();
            closed_sessions.insert(Identity::from(&*task.session), task.session.close());
        }
        let mut tasks = self.tasks.write();
        for (host_index, peer) in peers.iter().enumerate() {
            let Some(peer) = *peer else { continue };
            tasks.entry(host_index).or_insert_with(|| {
                let numbers = closed_sessions.remove(&Identity { host_index, process_id: peer.process_id });
                self.spawn_session(Arc::new(Session::new(host_index, peer, numbers.unwrap_or_default())))
            });
        }
    }

    /// Queues the concatenation of `parts` without blocking. The queue is unbounded, and the frame is dropped only if
    /// the peer is not listed or is later replaced.
    ///
    /// # Panics
    ///
    /// If the frame exceeds [`MAX_FRAME_BYTES`].
    pub fn send_frame(&self, peer_index: usize, parts: Vec<Bytes>) {
        let length: usize = parts.iter().map(Bytes::len).sum();
        assert!(length <= MAX_FRAME_BYTES, "a frame of {length} bytes exceeds the limit of {MAX_FRAME_BYTES}");
        if let Some(task) = self.tasks.read().get(&peer_index) {
            task.session.queue_frame(parts.into());
        }
    }

    /// Returns the sorted indexes of the peers from which nothing but the start of a connection has arrived for 3 seconds.
    /// Time for which this process was stopped does not count.
    pub fn list_silent_peers(&self) -> Vec<usize> {
        let tasks = self.tasks.read();
        let silent_tasks = tasks.iter().filter(|(_, task)| self.transport.is_stalled(&task.session));
        let mut peer_indexes: Vec<usize> = silent_tasks.map(|(index, _)| *index).collect();
        peer_indexes.sort_unstable();
        peer_indexes
    }

    /// Returns each peer's index with an upper bound of the time since anything arrived from it, or since it was listed.
    /// Time for which this process was stopped does not count.
    pub fn list_max_silences(&self) -> Vec<(usize, Duration)> {
        let tasks = self.tasks.read();
        tasks
            .iter()
            .map(|(&index, task)| {
                (index, self.transport.measure_silence(&task.session) + self.transport.get_tick_interval())
            })
            .collect()
    }

    pub fn get_traffic(&self) -> Traffic {
        self.transport.get_traffic()
    }

    /// Takes over `socket`, whose greeting has been read.
    pub(crate) fn accept_connection(&self, socket: TcpStream, permit: HandshakePermit) -> Result<()> {
        socket.set_nonblocking(true)?;
        let (endpoint, tasks) = (self.endpoint.clone(), self.tasks.clone());
        self.get_runtime().spawn(async move {
            let _permit = permit;
            if let Ok((dialer, stream)) = endpoint.accept_stream(socket).await
                && let Some(task) = tasks.read().get(&dialer.host_index)
                && task.session.peer.process_id == dialer.process_id
            {
                let _ = task.accepted_streams.send(stream);
            }
        });
        Ok(())
    }

    fn spawn_session(&self, session: Arc<Session>) -> SessionTask {
        self.transport.record_arrival(&session, 0);
        self.transport.record_progress(&session);
        let (accepted_streams, receiver) = mpsc::unbounded_channel();
        let future = self.endpoint.clone().run_session(self.transport.clone(), session.clone(), receiver);
        SessionTask { session, accepted_streams, abort_handle: self.get_runtime().spawn(future).abort_handle() }
    }

    fn get_runtime(&self) -> &Runtime {
        self.runtime.as_ref().expect("only `drop` takes the runtime")
    }
}

impl Drop for Mesh {
    fn drop(&mut self) {
        // `on_frame` may drop the last reference, and a mesh thread cannot join itself.
        if let Some(runtime) = self.runtime.take() {
            runtime.shutdown_background();
        }
    }
}
