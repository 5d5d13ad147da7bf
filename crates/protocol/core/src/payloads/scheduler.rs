//! Decides which validators a node asks for shards, and when (P3).
//!
//! A node has one scheduler for all payloads that it collects, so that its requests together fit in the window of each
//! peer. The scheduler reads no clock and sends nothing. The core drives it in protocol time, and the API in wall time.
//!
//! A request is *active* at first. After its hedge timeout it is *overdue*: another validator is asked in its place, but the
//! response may still be in transit, so it stays in the window. After its retry timeout it may be sent again.

use slotsim_types::{Bitmap, Config, Fragment, Nanos, NodeId, PayloadId};
use std::collections::{BTreeMap, BTreeSet, VecDeque};

/// A peer's window holds this many requests, or those for this many bytes. It always holds one.
const PEER_WINDOW_REQUESTS: usize = 8;
const PEER_WINDOW_BYTES: u32 = 256 * 1024;
/// Bounds the shift of a timeout that doubles with each attempt.
const MAX_DOUBLING_COUNT: u32 = 16;

/// How the shards of one payload are requested.
#[derive(Clone, Copy, Debug)]
pub struct RequestPolicy {
    pub hedge_timeout: Nanos,
    /// Doubles with each attempt at one validator, up to `max_retry_timeout`.
    pub retry_timeout: Nanos,
    pub max_retry_timeout: Nanos,
    /// How often one validator is asked at most.
    pub max_attempt_count: u32,
    /// Active requests beyond the missing shards.
    pub spare_count: usize,
    /// Whether the requests are sent even if a window is full, because a vote or a bid waits for them.
    pub is_urgent: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ShardRequest {
    pub validator: NodeId,
    pub payload: PayloadId,
    /// The request leaves the window after this duration.
    pub timeout: Nanos,
}

#[derive(Clone, Debug)]
pub enum ShardResponse {
    /// The caller has verified it.
    Shard(Fragment),
    /// The validator says that it does not hold its shard.
    Denial,
    /// The response is invalid, or the connection has failed.
    Failure,
}

#[derive(Debug, PartialEq, Eq)]
pub enum CollectionResult {
    /// W shards with distinct indices.
    Complete(Vec<Fragment>),
    /// More than N - W validators have denied their shards.
    Unavailable,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum RequestState {
    Active,
    Overdue,
    /// It has left the window, and only delays the next attempt.
    Failed,
}

#[derive(Clone, Copy)]
struct PendingRequest {
    payload: PayloadId,
    byte_count: u32,
    attempt: u32,
    state: RequestState,
    /// When `state` ends.
    deadline: Nanos,
    retry_at: Nanos,
}

struct Collection {
    payload: PayloadId,
    policy: RequestPolicy,
    /// The validators to ask next, each with the number of its earlier attempts.
    candidates: VecDeque<(NodeId, u32)>,
    active_count: usize,
    /// The requests that are overdue or have failed.
    unanswered_count: usize,
    holders: Bitmap,
    deniers: Bitmap,
    shards: Vec<Fragment>,
}

impl Collection {
    fn get_request_counter(&mut self, state: RequestState) -> &mut usize {
        if state == RequestState::Active { &mut self.active_count } else { &mut self.unanswered_count }
    }
}

/// Call [`Self::poll_requests`] after every other call that changes it, and at [`Self::get_next_deadline`].
pub struct ShardScheduler {
    /// The first gets the windows first.
    collections: Vec<Collection>,
    /// Includes the requests of collections that have ended, because their responses still use the link.
    requests: BTreeMap<NodeId, Vec<PendingRequest>>,
    deadlines: BTreeSet<(Nanos, NodeId)>,
    /// The requests in all windows together.
    window_request_count: usize,
    max_window_request_count: usize,
}

impl ShardScheduler {
    /// `max_window_request_count` bounds the requests in all windows together.
    pub fn new(max_window_request_count: usize) -> ShardScheduler {
        ShardScheduler {
            collections: Vec::new(),
            requests: BTreeMap::new(),
            deadlines: BTreeSet::new(),
            window_request_count: 0,
            max_window_request_count,
        }
    }

    fn find_collection(&mut self, payload: &PayloadId) -> Option<&mut Collection> {
        self.collections.iter_mut().find(|collection| collection.payload == *payload)
    }

    /// Starts to collect the shards of `payload`, from `first_validator` on. A running collection only takes `policy`.
    pub fn start_collection(
        &mut self,
        config: &Config,
        payload: PayloadId,
        first_validator: NodeId,
        policy: RequestPolicy,
    ) {
        if let Some(collection) = self.find_collection(&payload) {
            collection.policy = policy;
            return;
        }
        let mut collection = Collection {
            payload,
            policy,
            candidates: VecDeque::new(),
            active_count: 0,
            unanswered_count: 0,
            holders: Bitmap::default(),
            deniers: Bitmap::default(),
            shards: Vec::new(),
        };
        for validator in (first_validator.0..config.validator_count).chain(0..first_validator.0).map(NodeId) {
            match self.iter_requests(validator).find(|request| request.payload == payload) {
                Some(request) => *collection.get_request_counter(request.state) += 1,
                None => collection.candidates.push_back((validator, 0)),
            }
        }
        self.collections.push(collection);
    }

    pub fn end_collection(&mut self, payload: &PayloadId) {
        self.collections.retain(|collection| collection.payload != *payload);
    }

    /// Frees the windows of the requests for `payload`, whose collection has ended and whose connections are closed.
    pub fn cancel_requests(&mut self, payload: &PayloadId) {
        for validator in Vec::from_iter(self.requests.keys().copied()) {
            self.remove_request(validator, payload);
        }
    }

    pub fn needs_shard(&self, payload: &PayloadId, validator: NodeId) -> bool {
        self.collections.iter().any(|it| it.payload == *payload && !it.holders.contains(validator))
    }

    /// Returns whether every attempt that the policy of `payload` allows has timed out.
    pub fn has_timed_out(&self, payload: &PayloadId) -> bool {
        let is_exhausted = |it: &Collection| it.candidates.is_empty() && it.active_count + it.unanswered_count == 0;
        self.collections.iter().any(|collection| collection.payload == *payload && is_exhausted(collection))
    }

    /// Returns `None` while no collection waits for a response.
    pub fn get_next_deadline(&self) -> Option<Nanos> {
        self.deadlines.first().map(|&(deadline, _)| deadline).filter(|_| !self.collections.is_empty())
    }

    /// Returns the result if `response` ends the collection of `payload`. It accepts a shard that was not requested.
    pub fn handle_response(
        &mut self,
        config: &Config,
        validator: NodeId,
        payload: &PayloadId,
        response: ShardResponse,
    ) -> Option<CollectionResult> {
        if !config.is_validator(validator) {
            return None;
        }
        let request = self.remove_request(validator, payload);
        let collection = self.find_collection(payload)?;
        let result = match response {
            ShardResponse::Shard(shard) => {
                if !collection.holders.contains(validator) {
                    collection.holders.insert(validator);
                    collection.shards.push(shard);
                }
                let is_complete = collection.shards.len() >= config.get_witness_threshold();
                is_complete.then(|| CollectionResult::Complete(std::mem::take(&mut collection.shards)))
            }
            ShardResponse::Denial => {
                collection.deniers.insert(validator);
                let denial_count = collection.deniers.len() - collection.deniers.count_common(&collection.holders);
                let is_unavailable = denial_count + config.get_witness_threshold() > config.validator_count as usize;
                is_unavailable.then_some(CollectionResult::Unavailable)
            }
            ShardResponse::Failure => {
                self.insert_request(validator, PendingRequest { state: RequestState::Failed, ..request? });
                None
            }
        };
        result.inspect(|_| self.end_collection(payload))
    }

    /// Applies the timeouts up to `now`, which never decreases, and returns the requests to send. It asks a validator for
    /// its shard of a payload only if `is_allowed`.
    pub fn poll_requests(
        &mut self,
        config: &Config,
        now: Nanos,
        is_allowed: impl Fn(NodeId, &PayloadId) -> bool,
    ) -> Vec<ShardRequest> {
        while let Some(&(deadline, validator)) = self.deadlines.first().filter(|(deadline, _)| *deadline <= now) {
            self.handle_timeout(validator, deadline);
        }
        let mut requests = Vec::new();
        for index in 0..self.collections.len() {
            let Collection { payload, policy, unanswered_count, ref shards, .. } = self.collections[index];
            // The more validators are silent, the more of the next ones are.
            let spare_count = policy.spare_count.max(unanswered_count / 2);
            let target_count = config.get_witness_threshold() - shards.len() + spare_count;
            let byte_count = config.get_shard_length(payload.length);
            for _ in 0..self.collections[index].candidates.len() {
                let collection = &mut self.collections[index];
                let is_at_limit = !policy.is_urgent && self.window_request_count >= self.max_window_request_count;
                if collection.active_count >= target_count || is_at_limit {
                    break;
                }
                let (validator, attempt) = collection.candidates.pop_front().expect("the loop counts the candidates");
                if collection.holders.contains(validator) || collection.deniers.contains(validator) {
                    continue;
                }
                if !is_allowed(validator, &payload) || !(policy.is_urgent || self.fits_window(validator, byte_count)) {
                    self.collections[index].candidates.push_back((validator, attempt));
                    continue;
                }
                let timeout = policy.retry_timeout.saturating_mul(1 << attempt.min(MAX_DOUBLING_COUNT));
                let timeout = timeout.min(policy.max_retry_timeout);
                let (deadline, retry_at) = (now + policy.hedge_timeout.min(timeout), now + timeout);
                let state = RequestState::Active;
                self.insert_request(
                    validator,
                    PendingRequest { payload, byte_count, attempt, state, deadline, retry_at },
                );
                requests.push(ShardRequest { validator, payload, timeout });
            }
        }
        requests
    }

    fn iter_requests(&self, validator: NodeId) -> impl Iterator<Item = &PendingRequest> + Clone {
        self.requests.get(&validator).into_iter().flatten()
    }

    fn fits_window(&self, validator: NodeId, byte_count: u32) -> bool {
        let requests = self.iter_requests(validator).filter(|request| request.state != RequestState::Failed);
        let total_bytes = requests.clone().fold(byte_count, |total, request| total.saturating_add(request.byte_count));
        let request_count = requests.count();
        request_count == 0 || (request_count < PEER_WINDOW_REQUESTS && total_bytes <= PEER_WINDOW_BYTES)
    }

    fn handle_timeout(&mut self, validator: NodeId, deadline: Nanos) {
        let request = self.iter_requests(validator).find(|request| request.deadline == deadline);
        let request = *request.expect("each deadline has a request");
        self.remove_request(validator, &request.payload);
        if request.state == RequestState::Active {
            let (state, deadline) = (RequestState::Overdue, request.retry_at);
            self.insert_request(validator, PendingRequest { state, deadline, ..request });
        } else if let Some(index) = self.collections.iter().position(|it| it.payload == request.payload) {
            // A collection that gets no responses must not keep the windows from the others.
            let mut collection = self.collections.remove(index);
            let attempt = request.attempt + 1;
            collection
                .candidates
                .extend((attempt < collection.policy.max_attempt_count).then_some((validator, attempt)));
            self.collections.push(collection);
        }
    }

    fn insert_request(&mut self, validator: NodeId, request: PendingRequest) {
        self.requests.entry(validator).or_default().push(request);
        self.deadlines.insert((request.deadline, validator));
        self.window_request_count += usize::from(request.state != RequestState::Failed);
        if let Some(collection) = self.find_collection(&request.payload) {
            *collection.get_request_counter(request.state) += 1;
        }
    }

    fn remove_request(&mut self, validator: NodeId, payload: &PayloadId) -> Option<PendingRequest> {
        let requests = self.requests.get_mut(&validator)?;
        let request = requests.remove(requests.iter().position(|request| request.payload == *payload)?);
        if requests.iter().all(|other| other.deadline != request.deadline) {
            self.deadlines.remove(&(request.deadline, validator));
        }
        if requests.is_empty() {
            self.requests.remove(&validator);
        }
        self.window_request_count -= usize::from(request.state != RequestState::Failed);
        if let Some(collection) = self.find_collection(payload) {
            *collection.get_request_counter(request.state) -= 1;
        }
        Some(request)
    }
}
