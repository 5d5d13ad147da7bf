//! What the node and the server share.

use crate::{
    error::{ApiError, ApiResult, ErrorCode},
    ledger::Ledger,
    payload_cache::{PayloadCache, ShardJob},
    transfer_pool::TransferPool,
};
use bytes::Bytes;
use parking_lot::{Mutex, MutexGuard};
use prometheus_client::metrics::counter::Counter;
use serde::{Deserialize, Serialize};
use slotsim_backend::PublicKeys;
use slotsim_journal::{HostJournal, Ticket};
use slotsim_store::{Reader, StoreError};
use slotsim_types::{
    Backend, Bitmap, Config, Digest, Nanos, NodeId, Payload, PayloadId, ProtocolTime, Slot, Snapshot, Status, Transfer,
};
use std::{
    convert::Infallible,
    net::SocketAddr,
    path::PathBuf,
    sync::{
        Arc, OnceLock,
        atomic::{AtomicBool, AtomicUsize, Ordering},
    },
    time::{Duration, Instant},
};
use tokio::sync::{mpsc, oneshot, watch};

/// A generation, and the first slot whose record may differ from that of another history.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct GenerationStart {
    pub number: u64,
    pub id: u64,
    /// `None` if the generation continues its predecessor, whose nodes may have saved further slots meanwhile.
    pub first_slot: Option<Slot>,
}

/// The timeout of a download is this many slots or [`MIN_PAYLOAD_TIMEOUT`], whichever is longer.
const PAYLOAD_TIMEOUT_SLOTS: u32 = 8;
const MIN_PAYLOAD_TIMEOUT: Duration = Duration::from_secs(10);

/// How long a node that stops lets its downloads end.
const STOP_TIMEOUT: Duration = Duration::from_secs(2);

type CommitTransfers = dyn Fn(&[Transfer]) -> bool + Send + Sync;
type IterTransfers = dyn Fn() -> Box<dyn Iterator<Item = Transfer>> + Send + Sync;
type ReadTransfers = dyn Fn() -> Option<Arc<[Transfer]>> + Send + Sync;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum BarrierKind {
    /// Clients can cause any number of these, so the host may delay one.
    RateLimited,
    /// A builder has at most one of these for its start, and one for each batch of transfers that it has committed.
    Immediate,
}

/// What the server needs from its node.
pub struct ApiOptions {
    pub config: Arc<Config>,
    pub node: NodeId,
    pub backend: Arc<dyn Backend>,
    pub reader: Reader,
    /// Unlike `reader`, it must not tell the store of a missing shard, because that would start a repair.
    pub shard_reader: Reader,
    /// It is synced before an answer if the node's readiness or its missing shards have changed since the latest sync.
    pub journal: Option<Arc<HostJournal>>,
    /// Called when a reader fails, before the request is answered with `disk_error`.
    pub on_read_failure: fn(&StoreError),
    /// Where the payloads of slow downloads are kept, in files without a name.
    pub spill_directory: PathBuf,
    /// Called for the first `/v1/genesis` request, so that a node need not keep the encoded keys in memory.
    pub get_public_keys: Box<dyn Fn() -> PublicKeys + Send + Sync>,
    /// Returns the reading of the run's clock. It is called only after the node has published a status.
    pub get_time: Box<dyn Fn() -> ProtocolTime + Send + Sync>,
    /// Returns how far the node's clock is ahead of the run's clock at the given reading of the latter.
    pub get_clock_offset: Box<dyn Fn(ProtocolTime) -> Nanos + Send + Sync>,
    /// Returns false if the run may have gone on without this node's host.
    pub is_time_current: Box<dyn Fn() -> bool + Send + Sync>,
    /// Returns true while the node's host rebuilds damage of the store, which the node itself does not see.
    pub has_pending_damage: Box<dyn Fn() -> bool + Send + Sync>,
    /// Returns the validators that the faults leave up and reachable at the given reading of the run's clock.
    pub list_shard_sources: Box<dyn Fn(ProtocolTime) -> Bitmap + Send + Sync>,
    /// Returns the current address of each node's API, by node id.
    pub list_api_addresses: Box<dyn Fn() -> Arc<[SocketAddr]> + Send + Sync>,
    /// Blocks until the transfers are in the input log. If it returns false, they may or may not get there.
    pub commit_transfers: Box<CommitTransfers>,
    /// Returns the next transfers of the input log, from its start; `None` at its current end.
    pub read_logged_transfers: Box<ReadTransfers>,
    /// Reads every transfer of the input log again, from its start. It blocks on the disk.
    pub iter_logged_transfers: Box<IterTransfers>,
    /// Blocks until `read_logged_transfers` has every transfer that was committed before the call. Returns false if it fails.
    pub synchronize_log: Box<dyn Fn(BarrierKind) -> bool + Send + Sync>,
    /// Returns the latest slot whose record clients may see. It never decreases.
    pub get_published_slot: Box<dyn Fn() -> Slot + Send + Sync>,
    /// Returns the number of the latest generation that may have started; 0 without a host agent.
    pub get_latest_generation: Box<dyn Fn() -> u64 + Send + Sync>,
    /// Returns false if a generation may have started without this node's host. The wall clock's time stays current then.
    pub is_generation_current: Box<dyn Fn() -> bool + Send + Sync>,
    /// Makes the node call [`ApiHandle::answer_lookups`] soon, also while the run's clock waits.
    pub wake_node: Box<dyn Fn() + Send + Sync>,
    /// True for [`start_record_server`](crate::start_record_server), and false for a node.
    pub has_only_records: bool,
}

/// Totals since the start of the process. The node increments the public ones.
#[derive(Clone, Debug, Default)]
pub struct Counters {
    pub sent_bytes: Counter,
    pub received_bytes: Counter,
    pub sent_messages: Counter,
    pub received_messages: Counter,
    pub dropped_messages: Counter,
    pub flushes: Counter,
    pub(crate) payload_retrievals: Counter,
    pub(crate) rejected_connections: Counter,
}

/// The node's latest status.
#[derive(Clone, Copy, Default)]
pub(crate) struct Progress {
    pub status: Status,
    /// Whether the node has published a status, and so has the run's clock.
    pub is_started: bool,
    /// The saved slot with which the node caught up. Clients may have read it from another node.
    caught_up_slot: Slot,
    /// Covers the flushes on which `status` depends, apart from its saved slot, which is published only once it is durable.
    journal_ticket: Ticket,
}

/// An admitted transfer on its way to the input log.
pub(crate) struct Submission {
    pub transfer: Transfer,
    /// The slot of a state in which its nonce was unused.
    pub unused_slot: Slot,
    pub result: oneshot::Sender<ApiResult<()>>,
}

pub(crate) struct Shared {
    pub options: ApiOptions,
    /// Notifies only when the saved slot changes. That slot may not be published yet.
    pub progress: watch::Sender<Progress>,
    /// While it is true, the server handles no request.
    pub is_paused: watch::Sender<bool>,
    pub payloads: PayloadCache,
    pub ledger: Mutex<Ledger>,
    transfer_pool: Mutex<TransferPool>,
    /// The requests that share the next search of the input log.
    pub log_queries: Mutex<Vec<(Digest, oneshot::Sender<bool>)>>,
    /// It is locked during such a search.
    pub log_search_lock: Arc<tokio::sync::Mutex<()>>,
    pub submissions: mpsc::Sender<Submission>,
    /// The start and the result of the latest [`BarrierKind::RateLimited`] barrier. It is locked during one.
    pub last_barrier: Arc<tokio::sync::Mutex<Option<(Instant, bool)>>>,
    /// The requests that wait for it share the next sync of the journal.
    journal_lock: tokio::sync::Mutex<()>,
    /// Its holder polls the published slot for all event streams.
    pub publication_lock: tokio::sync::Mutex<()>,
    /// Each download holds a receiver.
    pub is_stopping: watch::Sender<bool>,
    pub counters: Counters,
    pub connection_count: AtomicUsize,
    pub has_rebuilt: AtomicBool,
    pub genesis_body: OnceLock<Bytes>,
    pub generations: Mutex<Vec<GenerationStart>>,
}

impl Shared {
    pub fn new(
        options: ApiOptions,
        jobs: mpsc::UnboundedSender<ShardJob>,
        submissions: mpsc::Sender<Submission>,
    ) -> Shared {
        Shared {
            payloads: PayloadCache::new(options.spill_directory.clone(), &options.config, jobs),
            options,
            journal_lock: Default::default(),
            publication_lock: Default::default(),
            progress: watch::Sender::default(),
            is_paused: watch::Sender::default(),
            ledger: Mutex::default(),
            transfer_pool: Mutex::default(),
            log_queries: Mutex::default(),
            log_search_lock: Arc::default(),
            submissions,
            last_barrier: Arc::default(),
            is_stopping: watch::Sender::default(),
            counters: Counters::default(),
            connection_count: AtomicUsize::default(),
            has_rebuilt: AtomicBool::default(),
            genesis_body: OnceLock::new(),
            generations: Mutex::default(),
        }
    }

    /// Returns once everything that the node has shown so far is durable.
    pub async fn sync_journal(&self) -> Result<(), ApiError> {
        let ticket = self.progress.borrow().journal_ticket;
        let Some(journal) = self.options.journal.clone().filter(|it| !it.is_durable(ticket)) else { return Ok(()) };
        let _guard = self.journal_lock.lock().await;
        let result = tokio::task::spawn_blocking(move || journal.sync_ticket(ticket)).await;
        (result.unwrap_or_else(|error| Err(error.into())))
            .map_err(|error| ApiError::new(ErrorCode::DiskError, format!("cannot sync the host journal: {error}")))
    }

    /// Returns the progress that clients may see.
    pub fn get_progress(&self) -> Progress {
        let (mut progress, published_slot) = (*self.progress.borrow(), (self.options.get_published_slot)());
        let status = &mut progress.status;
        status.saved_slot = status.saved_slot.min(published_slot);
        if published_slot < progress.caught_up_slot {
            (status.is_caught_up, status.is_ready) = (false, false);
        }
        progress
    }

    /// Returns the latest state of a builder that clients may see; `None` while the node or its state is behind.
    pub fn get_published_state(&self) -> Option<Snapshot> {
        self.ledger.lock().get_saved_state((self.options.get_published_slot)())
    }

    /// Returns the `ready` that clients see with `status`.
    pub fn is_ready(&self, status: &Status) -> bool {
        status.is_ready && !(self.options.has_pending_damage)()
    }

    /// Returns the run's time and the slot of the node's clock at that time. Both are 0 until the node has started.
    pub fn read_clock(&self) -> (ProtocolTime, Slot) {
        if !self.get_progress().is_started {
            return (ProtocolTime::ZERO, Slot::GENESIS);
        }
        let time = (self.options.get_time)();
        (time, self.options.config.get_slot_at(time + (self.options.get_clock_offset)(time)))
    }

    pub fn get_payload_timeout(&self) -> Duration {
        let slot_duration = Duration::from_nanos(self.options.config.timing.slot_duration.unsigned_abs());
        MIN_PAYLOAD_TIMEOUT.max(PAYLOAD_TIMEOUT_SLOTS * slot_duration)
    }

    pub fn check_read<T>(&self, result: Result<T, StoreError>) -> ApiResult<T> {
        let result = result.inspect_err(self.options.on_read_failure);
        result.map_err(|error| ApiError::new(ErrorCode::DiskError, error.to_string()))
    }

    /// Returns the pool as of `saved`, with every transfer that this host's input log has.
    pub fn lock_transfer_pool(&self, saved: &Snapshot) -> MutexGuard<'_, TransferPool> {
        let mut pool = self.transfer_pool.lock();
        pool.update_state(saved);
        while let Some(transfers) = (self.options.read_logged_transfers)() {
            transfers.iter().for_each(|&transfer| pool.insert_transfer(transfer, Slot::GENESIS, saved));
        }
        pool
    }
}

/// The node's side of the API. Only [`Self::finish_downloads`] blocks. Dropping it stops the server.
pub struct ApiHandle {
    pub(crate) shared: Arc<Shared>,
    pub(crate) _stop_sender: oneshot::Sender<Infallible>,
}

impl ApiHandle {
    pub fn set_generations(&self, generations: Vec<GenerationStart>) {
        *self.shared.generations.lock() = generations;
    }

    /// Makes the records up to `status.saved_slot` visible, each as soon as [`ApiOptions::get_published_slot`] reaches it.
    /// Until the first call the node is not caught up.
    pub fn publish_status(&self, status: Status) {
        self.shared.ledger.lock().update_status(status, (self.shared.options.get_published_slot)());
        self.shared.progress.send_if_modified(|progress| {
            let caught_up_slot = if progress.status.is_caught_up { progress.caught_up_slot } else { status.saved_slot };
            let get_readiness = |it: Status| (it.is_caught_up, it.is_ready, it.missing_shard_count);
            let has_changed = get_readiness(progress.status) != get_readiness(status);
            let journal = self.shared.options.journal.as_ref().filter(|_| has_changed);
            let journal_ticket = journal.map_or(progress.journal_ticket, |journal| journal.create_ticket());
            let previous =
                std::mem::replace(progress, Progress { status, is_started: true, caught_up_slot, journal_ticket });
            previous.status.saved_slot != status.saved_slot
        });
    }

    /// Makes the server answer as it does before the first [`Self::publish_status`], because a fault has stopped the node.
    pub fn withdraw_status(&self) {
        *self.shared.ledger.lock() = Ledger::default();
        self.shared.progress.send_replace(Progress::default());
    }

    /// Sets a builder's state. Clients see it once every slot that it includes is saved and published.
    pub fn publish_saved_state(&self, snapshot: Snapshot) {
        self.shared.ledger.lock().update_state(snapshot);
    }

    /// Answers the downloads that still wait with `not_ready`. If there are any downloads, it blocks until their clients
    /// have disconnected, or for `STOP_TIMEOUT`.
    pub fn finish_downloads(&self) {
        let (has_downloads, started_at) = (!self.shared.is_stopping.is_closed(), Instant::now());
        self.shared.is_stopping.send_replace(true);
        while has_downloads
            && self.shared.connection_count.load(Ordering::Relaxed) > 0
            && started_at.elapsed() < STOP_TIMEOUT
        {
            std::thread::sleep(STOP_TIMEOUT / 200);
        }
    }

    /// Holds new requests while `is_paused`, as a stopped process would.
    pub fn set_paused(&self, is_paused: bool) {
        self.shared.is_paused.send_if_modified(|value| std::mem::replace(value, is_paused) != is_paused);
    }

    /// Tells the queued retrievals whether the node holds their payloads.
    pub fn answer_lookups(&self, find_payload: impl Fn(&PayloadId) -> Option<Payload>) {
        self.shared.payloads.answer_lookups(find_payload);
    }

    /// Returns whether a download has rebuilt a payload since the previous call, and so has freed several times its size.
    pub fn take_rebuild_flag(&self) -> bool {
        self.shared.has_rebuilt.swap(false, Ordering::Relaxed)
    }

    /// Drops the cached payloads that no client has requested since the previous call, and returns whether there were any.
    pub fn evict_unused_payloads(&self) -> bool {
        self.shared.payloads.evict_unused()
    }

    pub fn count_connections(&self) -> usize {
        self.shared.connection_count.load(Ordering::Relaxed)
    }

    pub fn get_counters(&self) -> &Counters {
        &self.shared.counters
    }
}
