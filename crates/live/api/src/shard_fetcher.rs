//! Drives the node's scheduler of shard requests in wall time, for all of its downloads.

use crate::{
    descriptors::get_descriptor_shares,
    handle::Shared,
    payload_cache::{RetrievalState, ShardJob},
    request_queue::{RequestBatch, RequestQueue},
    response_times::ResponseTimes,
    shard_service::fetch_shards,
};
use parking_lot::Mutex;
use slotsim_core::{RequestPolicy, ShardRequest, ShardResponse, ShardScheduler};
use slotsim_spec::draws::iter_shard_holders;
use slotsim_types::{Bitmap, MILLISECOND, Nanos, NodeId, PayloadId, ProtocolTime, SECOND};
use std::{
    collections::{BTreeMap, HashMap},
    net::SocketAddr,
    sync::Arc,
    time::Duration,
};
use tokio::{
    sync::mpsc,
    task::{self, AbortHandle, JoinSet},
    time::{Instant, sleep_until},
};

/// The connections to validators.
const MAX_CONNECTIONS: u64 = 64;
/// The requests that have a connection or wait for one.
const MAX_REQUEST_COUNT: usize = 8192;
/// While a download runs, timeouts, faults and addresses are checked at this interval.
const REFRESH_INTERVAL: Duration = Duration::from_millis(50);
/// A request that gets no shard is repeated after at most this. The scheduler's backoff can outlast a download's timeout.
const MAX_RETRY_DELAY: Duration = Duration::from_secs(2);

const POLICY: RequestPolicy = RequestPolicy {
    hedge_timeout: 250 * MILLISECOND,
    retry_timeout: 2 * SECOND,
    max_retry_timeout: 32 * SECOND,
    max_attempt_count: u32::MAX,
    spare_count: 0,
    max_active_count: usize::MAX,
    peer_window_size: 32,
    is_urgent: false,
};

struct RunningJob {
    job: ShardJob,
    /// Since when the faults have left fewer than W sources, on the wall clock and on the run's clock.
    blocked_since: Option<(Instant, ProtocolTime)>,
    /// The requests that have ended without a shard and were not sent again, each with the time of that end.
    failed_requests: BTreeMap<NodeId, (ShardRequest, Instant)>,
    /// The validators that it has asked.
    asked_validators: Bitmap,
}

struct Connection {
    batch: RequestBatch,
    handle: AbortHandle,
    opened_at: Instant,
    /// The time of the latest part of the response, or else `opened_at`.
    received_at: Arc<Mutex<Instant>>,
}

struct ShardFetcher {
    shared: Arc<Shared>,
    scheduler: ShardScheduler,
    jobs: HashMap<PayloadId, RunningJob>,
    queue: RequestQueue,
    tasks: JoinSet<Vec<ShardResponse>>,
    connections: HashMap<task::Id, Connection>,
    response_times: ResponseTimes,
    max_connection_count: usize,
    /// The validators that the current faults leave up and reachable.
    sources: Bitmap,
    addresses: Arc<[SocketAddr]>,
    /// The run's latest generation at the previous refresh.
    generation: u64,
    started_at: Instant,
    refreshed_at: Instant,
}

pub(crate) async fn run_shard_fetcher(shared: Arc<Shared>, mut jobs: mpsc::UnboundedReceiver<ShardJob>) {
    let max_connection_count =
        MAX_CONNECTIONS.min(get_descriptor_shares(&shared.options.config).shard_connections) as usize;
    let mut fetcher = ShardFetcher {
        shared,
        scheduler: ShardScheduler::new(MAX_REQUEST_COUNT),
        jobs: HashMap::new(),
        queue: RequestQueue::default(),
        tasks: JoinSet::new(),
        connections: HashMap::new(),
        response_times: ResponseTimes::new(Duration::from_nanos(POLICY.hedge_timeout as u64)),
        max_connection_count,
        sources: Bitmap::default(),
        addresses: Arc::default(),
        generation: 0,
        started_at: Instant::now(),
        refreshed_at: Instant::now(),
    };
    loop {
        tokio::select! {
                   job = jobs.recv() => fetcher.start_job(job.expect("`shared` holds the sender")),
                   Some(result) = fetcher.tasks.join_next_with_id() => {
                       // The scheduler has its own timeouts, and knows which requests were aborted.
                       let (id, responses) = result.unwrap_or_else(|error| (error.id(), Vec::new()));
                       let Connection { batch, opened_at, .. } = fetcher.connections.remove(&id).expect("each task has a connection");
                       fetcher.response_times.record_connection(batch.validator, opened_at.elapsed(), !responses.is_empty());
                       for (payload, response) in batch.payloads.into_iter().zip(responses) {
                           let request = ShardRequest { validator: batch.validator, payload, timeout: batch.timeout };
        fetcher.handle_response(request, response);
                       }
                   }
                   () = sleep_until(fetcher.refreshed_at + REFRESH_INTERVAL), if !fetcher.jobs.is_empty() => {
                       fetcher.refresh_jobs()
                   }
               }
        fetcher.send_requests();
    }
}

impl ShardFetcher {
    fn start_job(&mut self, job: ShardJob) {
        // The clients of an earlier job for this payload have left.
        self.remove_job(&job.payload);
        self.insert_job(job);
        self.refresh_jobs();
    }

    fn insert_job(&mut self, job: ShardJob) {
        let (config, node, payload) = (&self.shared.options.config, self.shared.options.node, job.payload);
        // All jobs ask the same validators first, so that their requests share connections.
        let validators = self.response_times.sort_validators(iter_shard_holders(config, node, 0));
        self.scheduler.start_collection(payload, validators.into_iter(), POLICY);
        self.jobs.insert(
            payload,
            RunningJob {
                job,
                blocked_since: None,
                failed_requests: BTreeMap::new(),
                asked_validators: Bitmap::default(),
            },
        );
    }

    /// Restarts every job in a new generation, so that the backoff from lost processes delays no request to the new ones.
    fn restart_jobs_after_recovery(&mut self) {
        let generation = (self.shared.options.get_latest_generation)();
        if std::mem::replace(&mut self.generation, generation) != generation {
            let payloads = Vec::from_iter(self.jobs.keys().copied());
            let jobs = Vec::from_iter(payloads.iter().filter_map(|payload| self.remove_job(payload)));
            jobs.into_iter().for_each(|job| self.insert_job(job));
        }
    }

    fn remove_job(&mut self, payload: &PayloadId) -> Option<ShardJob> {
        let RunningJob { job, .. } = self.jobs.remove(payload)?;
        for Connection { batch, handle, .. } in self.connections.values() {
            if !batch.payloads.iter().any(|payload| self.jobs.contains_key(payload)) {
                handle.abort();
            }
        }
        self.scheduler.end_collection(payload);
        self.scheduler.cancel_requests(payload);
        Some(job)
    }

    /// Reads the faults and the addresses again. Ends the jobs that have no client, or that faults have blocked for their
    /// timeout on either clock.
    fn refresh_jobs(&mut self) {
        self.restart_jobs_after_recovery();
        let (options, now) = (&self.shared.options, Instant::now());
        let run_time = (options.get_time)();
        self.sources = (options.list_shard_sources)(run_time);
        self.addresses = (options.list_api_addresses)();
        self.refreshed_at = now;
        let is_blocked = !options.config.can_rebuild(&self.sources);
        let mut ended_payloads = Vec::new();
        for RunningJob { job, blocked_since, failed_requests, .. } in self.jobs.values_mut() {
            let due_requests = failed_requests.extract_if(.., |_, (_, failed_at)| now - *failed_at >= MAX_RETRY_DELAY);
            due_requests.for_each(|(_, (request, _))| self.queue.push_request(request));
            *blocked_since = is_blocked.then(|| blocked_since.unwrap_or((now, run_time)));
            let has_timed_out = blocked_since.is_some_and(|(instant, time)| {
                (now - instant).max(Duration::from_nanos((run_time - time).max(0) as u64)) >= job.timeout
            });
            ended_payloads.extend((has_timed_out || job.result.is_closed()).then_some(job.payload));
        }
        for payload in ended_payloads {
            self.remove_job(&payload);
        }
    }

    fn handle_response(&mut self, request: ShardRequest, response: ShardResponse) {
        let ShardRequest { validator, payload, .. } = request;
        let verifies_shards = self.jobs.get(&payload).is_some_and(|running| running.job.verifies_shards);
        let response = match response {
            ShardResponse::Shard(shard) if verifies_shards && !self.shared.options.backend.verify_shard(&shard) => {
                ShardResponse::Failure
            }
            response => response,
        };
        if !matches!(response, ShardResponse::Shard(_))
            && let Some(running) = self.jobs.get_mut(&payload)
        {
            running.failed_requests.insert(validator, (request, Instant::now()));
        }
        let result = self.scheduler.handle_response(&self.shared.options.config, validator, &payload, response);
        if let Some(result) = result
            && let Some(job) = self.remove_job(&payload)
        {
            // It fails only if every client has left.
            let _ = job.result.send(result);
        }
    }

    /// A job is queued until it has asked every source, or enough validators that have not failed it. Only then can a timeout
    /// show that validators are missing, and not that earlier jobs fill the link.
    fn mark_started_jobs(&self) {
        for RunningJob { job, asked_validators, failed_requests, .. } in self.jobs.values() {
            job.state.send_if_modified(|state| {
                let is_starting = matches!(state, RetrievalState::Queued)
                    && (self.sources.subtract(asked_validators).is_empty()
                        || self
                            .shared
                            .options
                            .config
                            .can_rebuild(&asked_validators.subtract(&failed_requests.keys().copied().collect())));
                if is_starting {
                    *state = RetrievalState::Started;
                }
                is_starting
            });
        }
    }

    fn send_requests(&mut self) {
        let (config, now) = (&self.shared.options.config, self.started_at.elapsed().as_nanos() as Nanos);
        // The scheduler frees the window of a request at its timeout, although a slow link may still carry the response.
        let is_overdue = |it: &&Connection| it.opened_at.elapsed().as_nanos() as Nanos >= it.batch.timeout / 2;
        let busy_validators = Bitmap::from_iter(
            self.connections
                .values()
                .filter(is_overdue)
                .filter(|it| *it.received_at.lock() > it.opened_at)
                .map(|it| it.batch.validator),
        );
        let is_allowed = |validator, _: &_| self.sources.contains(validator) && !busy_validators.contains(validator);
        let requests = self.scheduler.poll_requests(config, now, is_allowed);
        requests.into_iter().for_each(|request| self.queue.push_request(request));
        while self.connections.len() < self.max_connection_count
            && let Some(batch) = self.queue.pop_batch(config, |request| {
                self.sources.contains(request.validator)
                    && self.scheduler.needs_shard(&request.payload, request.validator)
            })
        {
            let (shared, address) = (self.shared.clone(), self.addresses[batch.validator.as_usize()]);
            let RequestBatch { validator, payloads, timeout: duration } = batch.clone();
            for payload in &payloads {
                if let Some(running) = self.jobs.get_mut(payload) {
                    running.failed_requests.remove(&validator);
                    running.asked_validators.insert(validator);
                }
            }
            let (opened_at, timeout) = (Instant::now(), Duration::from_nanos(duration as u64));
            let received_at = Arc::new(Mutex::new(opened_at));
            let handle = self.tasks.spawn({
                let received_at = received_at.clone();
                async move { fetch_shards(&shared, validator, address, &payloads, timeout, &received_at).await }
            });
            self.connections.insert(handle.id(), Connection { batch, handle, opened_at, received_at });
        }
        self.mark_started_jobs();
        // The scheduler repeats an aborted request after its timeout.
        let connections = self.connections.values().map(|it| (it.received_at.lock().elapsed(), &it.handle));
        let evictions = self.response_times.select_evictions(connections.collect(), self.queue.get_validator_count());
        evictions.into_iter().for_each(AbortHandle::abort);
    }
}
