//! A client that fetches proven payloads from running nodes over HTTP, and compares them with the stored shards.

mod requests;

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::mpsc::{self, Receiver, SendError, Sender, SyncSender};
use std::time::Duration;

use parking_lot::Mutex;
use slotsim_results::{Audit, DISRUPTED_RETRIEVAL_COUNT, Measurement, RetrievalResult};
use slotsim_supervisor::GenerationId;
use slotsim_types::{Backend, Config, NodeId, PayloadId, ProtocolTime, Slot, derive_index};

use self::requests::{MAX_ERROR_BYTES, create_agent, fetch_payload, fetch_run_time, has_queued_retrievals};
use crate::audit::StoreAudit;

/// A rebuild costs as much CPU time as a few percent of a slot, so without a disruption one is requested only this often.
const PROBE_INTERVAL_SLOTS: u64 = 5;
/// A retrieval times out after both of these on the run's clock, which is longer than the API's own timeout.
const MIN_REQUEST_TIMEOUT: Duration = Duration::from_secs(11);
const REQUEST_TIMEOUT_SLOTS: u32 = 9;
/// A paused node holds a client until that timeout, so several are needed to keep sampling.
const CLIENT_COUNT: usize = 8;
/// Nodes that are drawn for one retrieval, until one is up, has the record and does not refuse.
const ATTEMPT_COUNT: u64 = 8;
/// Blocks that are searched for a proven one, from the drawn slot on.
const SEARCHED_BLOCK_COUNT: u32 = 8;
/// The API's errors that say that the node has no such payload to promise.
const UNPROMISED_ERRORS: [&str; 3] = ["not_saved", "not_ready", "payload_expired"];
/// Those that say that it has not tried to retrieve it: it is at a limit of its API, or its disk has failed and it exits.
const REFUSAL_ERRORS: [&str; 2] = ["overloaded", "disk_error"];

/// The nodes that a probe requests payloads from.
pub trait ProbeTarget: Send + Sync {
    /// Returns the time on the run's clock.
    fn get_time(&self) -> Option<ProtocolTime>;

    /// Returns whether [`ProbeTarget::get_time`] is a copy of another host's protocol clock, which advances only once a slot.
    fn has_remote_clock(&self) -> bool;

    fn get_api_address(&self, node: NodeId) -> SocketAddr;

    /// Returns the first slot whose payload the probe may request.
    fn get_first_slot(&self) -> Slot;

    /// Returns the current generation; `None` during a replay.
    fn get_open_generation(&self) -> Option<GenerationId>;

    /// Waits for the end of a replay. Returns `None` if the run ends first.
    fn wait_until_open(&self) -> Option<GenerationId>;
}

/// Returns the number of retrievals to request after `slot`. `is_disrupted` says whether a fault affects the next slot.
pub fn count_retrievals(slot: Slot, is_disrupted: bool) -> u64 {
    if is_disrupted { DISRUPTED_RETRIEVAL_COUNT } else { slot.0.is_multiple_of(PROBE_INTERVAL_SLOTS).into() }
}

/// Runs retrievals on threads of its own.
pub struct RetrievalProbe {
    /// A request is the highest saved slot and a number that is unique to it.
    clients: Vec<SyncSender<(Slot, u64)>>,
    target: Arc<dyn ProbeTarget>,
    request_count: u64,
    receiver: Receiver<Attempt>,
    attempts: Vec<Attempt>,
    config: Arc<Config>,
    /// The node of each request that a client has not finished, by the request's number.
    running_requests: Arc<Mutex<BTreeMap<u64, NodeId>>>,
    /// The nodes that the recording may list with a pending retrieval. An earlier coordinator may have listed any.
    pending_nodes: BTreeSet<NodeId>,
}

/// One request to one node.
struct Attempt {
    /// The result of [`ProbeTarget::get_open_generation`] before the request.
    generation: GenerationId,
    /// The retrieval, followed by the shards at its failure. All have the time of its end.
    measurements: Vec<(ProtocolTime, Measurement)>,
}

impl RetrievalProbe {
    pub fn start(
        config: &Arc<Config>,
        target: Arc<dyn ProbeTarget>,
        backend: Arc<dyn Backend>,
        audit: StoreAudit,
    ) -> RetrievalProbe {
        let (result_sender, receiver) = mpsc::channel();
        let slot_duration = Duration::from_nanos(config.timing.slot_duration as u64);
        let timeout = MIN_REQUEST_TIMEOUT.max(REQUEST_TIMEOUT_SLOTS * slot_duration);
        let (agent, running_requests) = (create_agent(), Arc::new(Mutex::new(BTreeMap::new())));
        let start_client = |_| {
            let ((sender, requests), result_sender) = (mpsc::sync_channel(0), result_sender.clone());
            let (config, backend, audit, agent) = (config.clone(), backend.clone(), audit.clone(), agent.clone());
            let mut client = Client { config, target: target.clone(), backend, audit, agent, timeout };
            let running_requests = running_requests.clone();
            std::thread::spawn(move || {
                requests.iter().try_for_each(|(saved_slot, number)| {
                    let attempts = (0..ATTEMPT_COUNT).filter_map(|attempt| {
                        let node = draw_node(&client.config, [number, attempt]);
                        running_requests.lock().insert(number, node);
                        let generation = client.target.wait_until_open()?;
                        Some(Attempt {
                            generation,
                            measurements: client.retrieve_payload(saved_slot, [number, attempt])?,
                        })
                    });
                    let result = send_results(attempts, &result_sender);
                    running_requests.lock().remove(&number);
                    result
                })
            });
            sender
        };
        RetrievalProbe {
            clients: (0..CLIENT_COUNT).map(start_client).collect(),
            // Each part of a run draws other nodes and slots.
            request_count: target.get_first_slot().0.saturating_sub(1) << 32,
            target,
            receiver,
            attempts: Vec::new(),
            config: config.clone(),
            running_requests,
            pending_nodes: (0..config.get_node_count() as u32).map(NodeId).collect(),
        }
    }

    /// Returns the node of each request that a client has not finished.
    pub fn list_requested_nodes(&self) -> Vec<NodeId> {
        self.running_requests.lock().values().copied().collect()
    }

    /// Starts the retrieval of a payload at or below `saved_slot`, unless every client is busy.
    pub fn request_retrieval(&mut self, saved_slot: Slot) {
        self.request_count += 1;
        // The lock keeps the client from removing the request before it is inserted.
        let mut running_requests = self.running_requests.lock();
        if self.clients.iter().any(|client| client.try_send((saved_slot, self.request_count)).is_ok()) {
            running_requests.insert(self.request_count, draw_node(&self.config, [self.request_count, 0]));
        }
    }

    /// Returns a measurement for each node with a retrieval that [`Self::take_results`] has yet to return, and for each that
    /// has ceased to have one since the last call.
    pub fn measure_pending_retrievals(&mut self) -> Vec<Measurement> {
        // A client sends its result before it removes the request, so this order misses none.
        let mut nodes = BTreeSet::from_iter(self.running_requests.lock().values().copied());
        self.attempts.extend(self.receiver.try_iter());
        nodes.extend(self.attempts.iter().filter_map(|attempt| match attempt.measurements[0].1 {
            Measurement::Retrieval { node, .. } => Some(node),
            _ => None,
        }));
        let previous_nodes = std::mem::replace(&mut self.pending_nodes, nodes);
        let create_measurement =
            |&node| Measurement::PendingRetrievals { node, is_pending: self.pending_nodes.contains(&node) };
        self.pending_nodes.union(&previous_nodes).map(create_measurement).collect()
    }

    /// Returns the measurements of the retrievals that ended before `time`, each with that end. One that has
    /// failed around an unplanned failure is requested again instead, because the replay has undone that failure.
    pub fn take_results(&mut self, time: ProtocolTime, saved_slot: Slot) -> Vec<(ProtocolTime, Measurement)> {
        self.attempts.extend(self.receiver.try_iter());
        let (mut results, current_generation) = (Vec::new(), self.target.get_open_generation());
        let attempts = Vec::from_iter(self.attempts.extract_if(.., |attempt| attempt.measurements[0].0 < time));
        for Attempt { generation, measurements } in attempts {
            let has_payload = matches!(
                measurements[0].1,
                Measurement::Retrieval { result: RetrievalResult::Correct | RetrievalResult::Wrong, .. }
            );
            if has_payload || Some(generation) == current_generation {
                results.extend(measurements);
            } else {
                self.request_retrieval(saved_slot);
            }
        }
        // The recorder counts the duration of a success against the node's modelled downlink, which a probe does not use.
        for (ended_at, measurement) in &mut results {
            if let Measurement::Retrieval { result: RetrievalResult::Correct, requested_at, .. } = measurement {
                *requested_at = *ended_at;
            }
        }
        results
    }
}

/// `counters` are the number of a request and the index of its attempt.
fn draw_node(config: &Config, counters: [u64; 2]) -> NodeId {
    NodeId(derive_index(config.seed, "probe-node", &counters, config.get_node_count()) as u32)
}

/// Sends the measurements of each of `attempts`, up to the first that is not refused.
fn send_results(attempts: impl Iterator<Item = Attempt>, sender: &Sender<Attempt>) -> Result<(), SendError<Attempt>> {
    for attempt in attempts {
        let is_refused = matches!(
            attempt.measurements[0].1,
            Measurement::Retrieval { result: RetrievalResult::Refused | RetrievalResult::Unreachable, .. }
        );
        sender.send(attempt)?;
        if !is_refused {
            break;
        }
    }
    Ok(())
}

struct Client {
    config: Arc<Config>,
    target: Arc<dyn ProbeTarget>,
    backend: Arc<dyn Backend>,
    audit: StoreAudit,
    agent: ureq::Agent,
    timeout: Duration,
}

impl Client {
    /// Returns `None` if the node that `counters` draw is down, or has no proven block near the drawn slot.
    fn retrieve_payload(&mut self, saved_slot: Slot, counters: [u64; 2]) -> Option<Vec<(ProtocolTime, Measurement)>> {
        let config = self.config.clone();
        let draw_index = |purpose, count: u64| derive_index(config.seed, purpose, &counters, count as usize) as u64;
        let node = draw_node(&config, counters);
        let window = config.custody_retention_slots.map_or(saved_slot.0, |count| saved_slot.0.min(count / 2));
        let window = window.min((saved_slot + 1).0.saturating_sub(self.target.get_first_slot().0)).max(1);
        let after_slot = saved_slot - 1 - draw_index("probe-slot", window);
        let blocks = self.audit.read_chain(node, after_slot, SEARCHED_BLOCK_COUNT)?.blocks;
        let proven = blocks.windows(2).find(|pair| pair[1].parent_proof.is_some() && pair[0].slot <= saved_slot)?;
        self.request_payload(node, proven[0].get_payload_id())
    }

    /// Requests `payload` from `node`. Returns the retrieval, followed by the shards at its failure.
    fn request_payload(&mut self, node: NodeId, payload: PayloadId) -> Option<Vec<(ProtocolTime, Measurement)>> {
        let (config, address) = (self.config.clone(), self.target.get_api_address(node));
        let size_limit = u64::from(config.max_payload_bytes).max(MAX_ERROR_BYTES) + 1;
        let had_queue = has_queued_retrievals(&self.agent, address);
        let requested_at = self.read_node_time(address)?;
        let response =
            fetch_payload(&self.agent, address, payload.slot, size_limit, self.timeout, || self.target.get_time());
        let ended_at = self.read_node_time(address)?;
        let result = match response {
            Ok((true, bytes)) if bytes == self.rebuild_payload(payload)? => RetrievalResult::Correct,
            Ok((true, _)) | Err(ureq::Error::BodyExceedsLimit(_)) => RetrievalResult::Wrong,
            Ok((false, body)) => classify_error(&body)?,
            Err(ureq::Error::Io(_) | ureq::Error::ConnectionFailed) => RetrievalResult::Unreachable,
            Err(ureq::Error::Timeout(ureq::Timeout::Connect)) => RetrievalResult::Refused,
            // The request waited behind those of other clients. A node gives its own answer once it has tried.
            Err(ureq::Error::Timeout(_)) if had_queue || has_queued_retrievals(&self.agent, address) => {
                RetrievalResult::Refused
            }
            Err(ureq::Error::Timeout(_)) => RetrievalResult::TimedOut,
            _ => RetrievalResult::Failed,
        };
        let slot = payload.slot;
        let mut measurements = vec![Measurement::Retrieval { node, slot, result, requested_at }];
        if matches!(result, RetrievalResult::Failed | RetrievalResult::TimedOut) {
            let holders = self.audit.get_shard_holders(payload);
            let describe_shard =
                |validator| Measurement::ShardAtFailure { validator, slot, is_held: holders.contains(validator) };
            measurements.extend(config.iter_validators().map(describe_shard));
        }
        Some(measurements.into_iter().map(|measurement| (ended_at, measurement)).collect())
    }

    /// Returns the run's time at the node with the API at `address`. On several hosts the coordinator's copy of the
    /// protocol clock advances only once a slot, which is too coarse to compare a retrieval with the faults.
    fn read_node_time(&self, address: SocketAddr) -> Option<ProtocolTime> {
        self.target
            .has_remote_clock()
            .then(|| fetch_run_time(&self.agent, address))
            .flatten()
            .max(self.target.get_time())
    }

    fn rebuild_payload(&mut self, payload: PayloadId) -> Option<Vec<u8>> {
        let config = &self.config;
        let shards: Vec<_> = (self.audit.get_shard_holders(payload).iter())
            .filter_map(|validator| self.audit.read_shard(validator, payload))
            .filter(|shard| self.backend.verify_shard(shard))
            .take(config.get_sufficient_holder_count())
            .collect();
        Some(self.backend.get_payload_bytes(&self.backend.rebuild_payload(payload, &shards)?.get_payload()))
    }
}

/// Returns the result of a request that got `error_body`; `None` if the node has no such payload to promise.
fn classify_error(error_body: &[u8]) -> Option<RetrievalResult> {
    let error: serde_json::Value = serde_json::from_slice(error_body).unwrap_or_default();
    let code = error["error"].as_str().unwrap_or_default();
    let result = match code {
        "payload_timeout" => RetrievalResult::TimedOut,
        _ if REFUSAL_ERRORS.contains(&code) => RetrievalResult::Refused,
        _ => RetrievalResult::Failed,
    };
    (!UNPROMISED_ERRORS.contains(&code)).then_some(result)
}

#[cfg(test)]
mod tests {
    use slotsim_backend::RealBackend;

    use super::requests::tests::serve_responses;
    use super::*;
    use crate::audit::LocalStores;
    use slotsim_control::layout::Layout;
    use slotsim_control::setup::{create_genesis, parse_scenario};
    use slotsim_types::MILLISECOND;

    /// Every node is at this address on another host, and the copy of the clock stays at 12,000 ms.
    struct RemoteNode(SocketAddr);

    impl ProbeTarget for RemoteNode {
        fn get_time(&self) -> Option<ProtocolTime> {
            Some(ProtocolTime::from_nanos(12_000 * MILLISECOND))
        }

        fn has_remote_clock(&self) -> bool {
            true
        }

        fn get_api_address(&self, _node: NodeId) -> SocketAddr {
            self.0
        }

        fn get_first_slot(&self) -> Slot {
            Slot(1)
        }

        fn get_open_generation(&self) -> Option<GenerationId> {
            Some(GenerationId::default())
        }

        fn wait_until_open(&self) -> Option<GenerationId> {
            self.get_open_generation()
        }
    }

    /// Requests the payload of slot 1 from node 0, which is on another host and answers with the error `code`. The node's time
    /// is 12,030 ms before the request and 12,700 ms after it. The coordinator's copy of the clock stays at 12,000 ms.
    fn request_from_remote_node(code: &'static str) -> Option<Vec<(ProtocolTime, Measurement)>> {
        let mut time_ms = 12_030;
        let address = serve_responses(move |path| match path {
            "/v1/slots/1/payload" => {
                time_ms = 12_700;
                (503, format!(r#"{{"error": "{code}"}}"#))
            }
            _ => (200, format!(r#"{{"run_time_ms": {time_ms}}}"#)),
        });
        let directory = tempfile::tempdir().unwrap();
        let layout = Layout::new(directory.path()).unwrap();
        let scenario = parse_scenario("validators.count = 4\nbuilders.count = 1").unwrap();
        let genesis = create_genesis(&scenario, Vec::new()).unwrap().0;
        let mut client = Client {
            backend: Arc::new(RealBackend::new(genesis.config.clone(), &genesis.public_keys, []).unwrap()),
            audit: StoreAudit::new(&genesis.config, Arc::new(LocalStores::open(&genesis.config, |_| &layout))),
            target: Arc::new(RemoteNode(address)),
            agent: create_agent(),
            timeout: Duration::from_secs(600),
            config: genesis.config,
        };
        let payload = PayloadId { slot: Slot(1), commitment: Default::default(), length: 1 };
        client.request_payload(NodeId(0), payload)
    }

    #[test]
    fn failed_retrieval_on_several_hosts_has_the_times_of_its_node() {
        for (code, result) in
            [("payload_unavailable", RetrievalResult::Failed), ("payload_timeout", RetrievalResult::TimedOut)]
        {
            let (measurements, requested_at) =
                (request_from_remote_node(code).unwrap(), ProtocolTime::from_nanos(12_031 * MILLISECOND - 1));
            let expected = Measurement::Retrieval { node: NodeId(0), slot: Slot(1), result, requested_at };
            assert_eq!(measurements[0], (ProtocolTime::from_nanos(12_701 * MILLISECOND - 1), expected));
            assert!(matches!(measurements[1].1, Measurement::ShardAtFailure { .. }));
        }
    }

    #[test]
    fn retrieval_is_pending_from_its_request_until_its_result_is_taken() {
        let ((client, _requests), (result_sender, receiver)) = (mpsc::sync_channel(1), mpsc::channel());
        let mut probe = RetrievalProbe {
            clients: vec![client],
            target: Arc::new(RemoteNode(([127, 0, 0, 1], 0).into())),
            request_count: 0,
            receiver,
            attempts: Vec::new(),
            config: Arc::new(Config::new_uniform(4, 1)),
            running_requests: Arc::default(),
            pending_nodes: BTreeSet::new(),
        };
        let node = draw_node(&probe.config, [1, 0]);
        let create_expected = |is_pending| [Measurement::PendingRetrievals { node, is_pending }];
        // The only client is busy at the second request.
        (0..2).for_each(|_| probe.request_retrieval(Slot(1)));
        assert_eq!(probe.measure_pending_retrievals(), create_expected(true));

        let (requested_at, result) = (ProtocolTime::from_nanos(0), RetrievalResult::Correct);
        let measurements =
            vec![(requested_at + 1, Measurement::Retrieval { node, slot: Slot(1), result, requested_at })];
        result_sender.send(Attempt { generation: GenerationId::default(), measurements }).unwrap();
        probe.running_requests.lock().remove(&1);
        assert_eq!(probe.measure_pending_retrievals(), create_expected(true));

        // A success has no duration, because it does not use the node's modelled downlink.
        let expected = Measurement::Retrieval { node, slot: Slot(1), result, requested_at: requested_at + 1 };
        assert_eq!(probe.take_results(requested_at + 2, Slot(1)), [(requested_at + 1, expected)]);
        assert_eq!(probe.measure_pending_retrievals(), create_expected(false));
        assert_eq!(probe.measure_pending_retrievals(), []);
    }

    #[test]
    fn refusal_at_a_limit_is_no_failed_retrieval_and_a_lack_of_shards_is_one() {
        use RetrievalResult::*;
        let codes = ["overloaded", "not_ready", "disk_error", "payload_unavailable", "overloaded"];
        let (sender, receiver) = mpsc::channel();
        let create_attempt = |measurements| Attempt { generation: GenerationId::default(), measurements };
        send_results(codes.into_iter().filter_map(request_from_remote_node).map(create_attempt), &sender).unwrap();
        let results =
            receiver.try_iter().flat_map(|attempt| attempt.measurements).filter_map(
                |(_, measurement)| match measurement {
                    Measurement::Retrieval { result, .. } => Some(result),
                    _ => None,
                },
            );
        assert_eq!(Vec::from_iter(results), [Refused, Refused, Failed]);
    }
}
