//! Drives the node's scheduler of shard requests in wall time, for all of its downloads.

use crate::{
    descriptors::count_spare_descriptors, handle::Shared, payload_cache::ShardJob, shard_service::fetch_shard,
};
use slotsim_core::{RequestPolicy, ShardRequest, ShardResponse, ShardScheduler};
use slotsim_spec::draws::iter_shard_holders;
use slotsim_types::{Bitmap, MILLISECOND, Nanos, PayloadId, SECOND};
use std::{collections::HashMap, net::SocketAddr, sync::Arc, time::Duration};
use tokio::{
    sync::mpsc,
    task::{AbortHandle, JoinSet},
    time::{Instant, sleep_until, timeout},
};

/// The connections to validators. They take at most a quarter of the spare descriptors.
const MAX_CONNECTIONS: u64 = 64;
/// While a download runs, timeouts, faults and addresses are checked at this interval.
const REFRESH_INTERVAL: Duration = Duration::from_millis(50);

const POLICY: RequestPolicy = RequestPolicy {
    hedge_timeout: 250 * MILLISECOND,
    retry_timeout: 2 * SECOND,
    max_retry_timeout: 32 * SECOND,
    max_attempt_count: u32::MAX,
    spare_count: 0,
    max_active_count: usize::MAX,
    peer_window_size: 8,
    is_urgent: false,
};

struct RunningJob {
    job: ShardJob,
    requests: Vec<AbortHandle>,
    /// Since when the faults have left fewer than W sources, on the wall clock and on the run's clock.
    blocked_since: Option<(Instant, Nanos)>,
}

struct ShardFetcher {
    shared: Arc<Shared>,
    scheduler: ShardScheduler,
    jobs: HashMap<PayloadId, RunningJob>,
    requests: JoinSet<(ShardRequest, Option<ShardResponse>)>,
    /// The validators that the current faults leave up and reachable.
    sources: Bitmap,
    addresses: Arc<[SocketAddr]>,
    started_at: Instant,
    refreshed_at: Instant,
}

pub(crate) async fn run_shard_fetcher(shared: Arc<Shared>, mut jobs: mpsc::UnboundedReceiver<ShardJob>) {
    let max_request_count = MAX_CONNECTIONS.min(count_spare_descriptors(&shared.options.config) / 4);
    let mut fetcher = ShardFetcher {
        shared,
        scheduler: ShardScheduler::new(max_request_count as usize),
        jobs: HashMap::new(),
        requests: JoinSet::new(),
        sources: Bitmap::default(),
        addresses: Arc::default(),
        started_at: Instant::now(),
        refreshed_at: Instant::now(),
    };
    loop {
        tokio::select! {
            job = jobs.recv() => fetcher.start_job(job.expect("`shared` holds the sender")),
            Some(result) = fetcher.requests.join_next() => {
                // The scheduler has its own timeouts, and knows which requests were aborted.
                if let Ok((request, Some(response))) = result {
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
        let payload = job.payload;
        // The clients of an earlier job for this payload have left.
        self.remove_job(&payload);
        let (config, node) = (&self.shared.options.config, self.shared.options.node);
        self.scheduler.start_collection(payload, iter_shard_holders(config, node, payload.slot.0), POLICY);
        self.jobs.insert(payload, RunningJob { job, requests: Vec::new(), blocked_since: None });
        self.refresh_jobs();
    }

    fn remove_job(&mut self, payload: &PayloadId) -> Option<ShardJob> {
        let RunningJob { job, requests, .. } = self.jobs.remove(payload)?;
        requests.iter().for_each(AbortHandle::abort);
        self.scheduler.end_collection(payload);
        self.scheduler.cancel_requests(payload);
        Some(job)
    }

    /// Reads the faults and the addresses again. Ends the jobs that have no client, or that faults have blocked for their
    /// timeout on either clock.
    fn refresh_jobs(&mut self) {
        let (options, now) = (&self.shared.options, Instant::now());
        let run_time = (options.get_time)();
        self.sources = (options.list_shard_sources)(run_time);
        self.addresses = (options.list_api_addresses)();
        self.refreshed_at = now;
        let is_blocked = !options.config.can_rebuild(&self.sources);
        let mut ended_payloads = Vec::new();
        for RunningJob { job, blocked_since, .. } in self.jobs.values_mut() {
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

    fn handle_response(&mut self, ShardRequest { validator, payload, .. }: ShardRequest, response: ShardResponse) {
        let result = self.scheduler.handle_response(&self.shared.options.config, validator, &payload, response);
        if let Some(result) = result
            && let Some(job) = self.remove_job(&payload)
        {
            // It fails only if every client has left.
            let _ = job.result.send(result);
        }
    }

    fn send_requests(&mut self) {
        let (config, now) = (&self.shared.options.config, self.started_at.elapsed().as_nanos() as Nanos);
        for request in self.scheduler.poll_requests(config, now, |validator, _| self.sources.contains(validator)) {
            let (shared, address) = (self.shared.clone(), self.addresses[request.validator.as_usize()]);
            let handle = self.requests.spawn(async move {
                let response = fetch_shard(&shared, request.validator, address, request.payload);
                (request, timeout(Duration::from_nanos(request.timeout as u64), response).await.ok())
            });
            let handles = &mut self.jobs.get_mut(&request.payload).expect("each collection has a job").requests;
            if handles.len() == handles.capacity() {
                handles.retain(|handle| !handle.is_finished());
            }
            handles.push(handle);
        }
    }
}
