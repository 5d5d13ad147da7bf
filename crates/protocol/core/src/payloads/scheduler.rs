//! Decides which validators a node asks for shards, and when (P3).
//!
//! A node has one scheduler for all payloads that it collects, so that its requests together fit in the window of each
//! peer. The scheduler reads no clock and sends nothing. The core drives it in protocol time, and the API in wall time.
//!
//! A request is *active* at first. After its hedge timeout it is *overdue*: another validator is asked in its place, but the
//! response may still be in transit, so it stays in the window. After its retry timeout it may be sent again.

use slotsim_state::Saveable;
use slotsim_types::{Bitmap, Config, Fragment, Nanos, NodeId, PayloadId};
use std::collections::{BTreeMap, BTreeSet, VecDeque};

/// A peer's window holds the requests for at most this many bytes, or one request.
const PEER_WINDOW_BYTES: u32 = 256 * 1024;
/// Bounds the shift of a timeout that doubles with each attempt.
const MAX_DOUBLING_COUNT: u32 = 16;

/// How the shards of one payload are requested.
#[derive(Clone, Copy, Debug, Saveable)]
pub struct RequestPolicy {
    pub hedge_timeout: Nanos,
    /// Doubles with each attempt at one validator, up to `max_retry_timeout`.
    pub retry_timeout: Nanos,
    pub max_retry_timeout: Nanos,
    /// How often one validator is asked at most.
    pub max_attempt_count: u32,
    /// Active requests beyond the missing shards.
    pub spare_count: usize,
    pub max_active_count: usize,
    /// A validator is asked only while its window has fewer requests than this.
    pub peer_window_size: usize,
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
    /// The caller has verified it, or verifies the rebuilt payload and collects verified shards if that is wrong.
    Shard(Fragment),
    /// The validator says that it does not hold its shard.
    Denial,
    /// The response is invalid, or the connection has failed.
    Failure,
}

#[derive(Debug, PartialEq, Eq)]
pub enum CollectionResult {
    /// Shards with distinct indices that rebuild the payload.
    Complete(Vec<Fragment>),
    /// The validators that have not denied their shards cannot rebuild the payload.
    Unavailable,
}

#[derive(Clone, Copy, PartialEq, Eq, Saveable)]
enum RequestState {
    Active,
    Overdue,
    /// It has got a response without a shard. It has left the window, and only delays the next attempt.
    Failed,
}

#[derive(Clone, Copy, Saveable)]
struct PendingRequest {
    payload: PayloadId,
    byte_count: u32,
    attempt: u32,
    /// It bypassed the window, and takes no room in it. Otherwise requests that get no answer could keep every window full.
    is_urgent: bool,
    state: RequestState,
    /// When `state` ends.
    deadline: Nanos,
    retry_at: Nanos,
}

#[derive(Saveable)]
struct Collection {
    payload: PayloadId,
    policy: RequestPolicy,
    /// The validators to ask next, each with the number of its earlier attempts.
    candidates: VecDeque<(NodeId, u32)>,
    active_count: usize,
    overdue_count: usize,
    failed_count: usize,
    holders: Bitmap,
    deniers: Bitmap,
    shards: Vec<Fragment>,
}

impl Collection {
    /// Returns how many requests should be active.
    fn compute_target_count(&self, config: &Config, includes_spares: bool) -> usize {
        let missing_count = config.count_missing_holders(&self.shards);
        // The more validators have sent no shard, the more of the next ones will send none.
        let spare_count = self.policy.spare_count.max((self.overdue_count + self.failed_count) / 2);
        let count = if includes_spares {
            missing_count + spare_count
        } else {
            missing_count.saturating_sub(self.overdue_count)
        };
        count.min(self.policy.max_active_count)
    }

    fn get_request_counter(&mut self, state: RequestState) -> &mut usize {
        match state {
            RequestState::Active => &mut self.active_count,
            RequestState::Overdue => &mut self.overdue_count,
            RequestState::Failed => &mut self.failed_count,
        }
    }
}

/// Call [`Self::poll_requests`] after every other call that changes it, and at [`Self::get_next_deadline`].
#[derive(Saveable)]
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

    /// Starts to collect the shards of `payload`, which has no collection, from `validators` in their order.
    pub fn start_collection(
        &mut self,
        payload: PayloadId,
        validators: impl Iterator<Item = NodeId>,
        policy: RequestPolicy,
    ) {
        assert!(self.find_collection(&payload).is_none(), "the payload of slot {} has a collection", payload.slot);
        let mut collection = Collection {
            payload,
            policy,
            candidates: VecDeque::new(),
            active_count: 0,
            overdue_count: 0,
            failed_count: 0,
            holders: Bitmap::default(),
            deniers: Bitmap::default(),
            shards: Vec::new(),
        };
        for validator in validators {
            match self.iter_requests(validator).find(|request| request.payload == payload) {
                Some(request) => *collection.get_request_counter(request.state) += 1,
                None => collection.candidates.push_back((validator, 0)),
            }
        }
        self.collections.push(collection);
    }

    /// Changes the policy of the later requests for `payload`.
    pub fn set_policy(&mut self, payload: &PayloadId, policy: RequestPolicy) {
        self.find_collection(payload).into_iter().for_each(|collection| collection.policy = policy);
    }

    pub fn is_idle(&self) -> bool {
        self.collections.is_empty() && self.requests.is_empty()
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

    /// Returns the validators whose shards of `payload` have arrived, and how many more are needed.
    pub fn find_progress(&self, config: &Config, payload: &PayloadId) -> Option<(&Bitmap, usize)> {
        let collection = self.collections.iter().find(|collection| collection.payload == *payload)?;
        Some((&collection.holders, config.count_missing_holders(&collection.shards)))
    }

    /// Returns whether every attempt that the policy of `payload` allows has timed out.
    pub fn has_timed_out(&self, payload: &PayloadId) -> bool {
        let is_exhausted = |it: &Collection| {
            it.active_count + it.overdue_count + it.failed_count == 0
                && it.candidates.iter().all(|&(_, attempt)| attempt >= it.policy.max_attempt_count)
        };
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
        // A validator that denies its shard may repair it, so it is asked again too.
        if let Some(request) = self.remove_request(validator, payload)
            && !matches!(response, ShardResponse::Shard(_))
            && self.needs_shard(payload, validator)
        {
            self.insert_request(validator, PendingRequest { state: RequestState::Failed, ..request });
        }
        let collection = self.find_collection(payload)?;
        let result = match response {
            ShardResponse::Shard(shard) => {
                if !collection.holders.contains(validator) {
                    collection.holders.insert(validator);
                    collection.shards.push(shard);
                }
                let is_complete = config.count_missing_holders(&collection.shards) == 0;
                is_complete.then(|| CollectionResult::Complete(std::mem::take(&mut collection.shards)))
            }
            ShardResponse::Denial => {
                collection.deniers.insert(validator);
                let is_unavailable = !config.can_rebuild_without(&collection.deniers.subtract(&collection.holders));
                is_unavailable.then_some(CollectionResult::Unavailable)
            }
            ShardResponse::Failure => None,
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
        // A spare request gets only a window that no collection needs for a missing shard.
        for includes_spares in [false, true] {
            for index in 0..self.collections.len() {
                let target_count = self.collections[index].compute_target_count(config, includes_spares);
                self.add_requests(config, now, (index, target_count), &is_allowed, &mut requests);
            }
        }
        requests
    }

    /// Appends to `requests` until collection `index` has `target_count` active ones, or no candidate can be asked.
    fn add_requests(
        &mut self,
        config: &Config,
        now: Nanos,
        (index, target_count): (usize, usize),
        is_allowed: impl Fn(NodeId, &PayloadId) -> bool,
        requests: &mut Vec<ShardRequest>,
    ) {
        let Collection { payload, policy, .. } = self.collections[index];

        for _ in 0..self.collections[index].candidates.len() {
            let collection = &mut self.collections[index];
            let is_at_limit = !policy.is_urgent && self.window_request_count >= self.max_window_request_count;
            if collection.active_count >= target_count || is_at_limit {
                break;
            }
            let (validator, attempt) = collection.candidates.pop_front().expect("the loop counts the candidates");
            if collection.holders.contains(validator) {
                continue;
            }
            let byte_count = config.get_validator_shard_length(payload.length, validator);
            let has_window = policy.is_urgent || self.fits_window(validator, byte_count, policy.peer_window_size);
            if attempt >= policy.max_attempt_count || !has_window || !is_allowed(validator, &payload) {
                self.collections[index].candidates.push_back((validator, attempt));
                continue;
            }
            let timeout = policy.retry_timeout.saturating_mul(1 << attempt.min(MAX_DOUBLING_COUNT));
            let timeout = timeout.min(policy.max_retry_timeout);
            let (deadline, retry_at) = (now + policy.hedge_timeout.min(timeout), now + timeout);
            let state = RequestState::Active;
            self.insert_request(
                validator,
                PendingRequest { payload, byte_count, attempt, is_urgent: policy.is_urgent, state, deadline, retry_at },
            );
            requests.push(ShardRequest { validator, payload, timeout });
        }
    }

    fn iter_requests(&self, validator: NodeId) -> impl Iterator<Item = &PendingRequest> + Clone {
        self.requests.get(&validator).into_iter().flatten()
    }

    fn fits_window(&self, validator: NodeId, byte_count: u32, window_size: usize) -> bool {
        let requests = self.iter_requests(validator).filter(|it| it.state != RequestState::Failed && !it.is_urgent);
        let total_bytes = requests.clone().fold(byte_count, |total, request| total.saturating_add(request.byte_count));
        let request_count = requests.count();
        request_count == 0 || (request_count < window_size && total_bytes <= PEER_WINDOW_BYTES)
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
            collection.candidates.push_back((validator, request.attempt + 1));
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
