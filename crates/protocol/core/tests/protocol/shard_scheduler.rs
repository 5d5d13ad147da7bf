//! The windows, timeouts and results of the scheduler of shard requests.

use slotsim_core::{CollectionResult, RequestPolicy, ShardResponse, ShardScheduler};
use slotsim_types::{Blob, Config, Digest, Fragment, Nanos, NodeId, PayloadId, Slot};

const POLICY: RequestPolicy = RequestPolicy {
    hedge_timeout: 10,
    retry_timeout: 100,
    max_retry_timeout: 300,
    max_attempt_count: 3,
    spare_count: 0,
    max_active_count: usize::MAX,
    peer_window_size: 8,
    is_urgent: false,
};

/// N is 10, and W is 4.
struct TestScheduler {
    config: Config,
    scheduler: ShardScheduler,
}

impl TestScheduler {
    fn new(max_request_count: usize) -> TestScheduler {
        TestScheduler { config: Config::new_uniform(10, 1), scheduler: ShardScheduler::new(max_request_count) }
    }

    fn start_collection(&mut self, slot: u64, length: u32, policy: RequestPolicy) -> PayloadId {
        let payload = PayloadId { slot: Slot(slot), commitment: Digest::default(), length };
        self.scheduler.start_collection(payload, self.config.iter_validators(), policy);
        payload
    }

    /// Returns the slot and the validator of each request.
    fn poll_requests(&mut self, now: Nanos) -> Vec<(u64, u32)> {
        let requests = self.scheduler.poll_requests(&self.config, now, |_, _| true);
        requests.iter().map(|request| (request.payload.slot.0, request.validator.0)).collect()
    }

    fn send_response(&mut self, index: u32, payload: PayloadId, response: ShardResponse) -> Option<CollectionResult> {
        self.scheduler.handle_response(&self.config, NodeId(index), &payload, response)
    }

    fn send_shard(&mut self, index: u32, payload: PayloadId) -> Option<CollectionResult> {
        self.send_response(index, payload, ShardResponse::Shard(Fragment { payload, index, data: Blob::default() }))
    }
}

#[test]
fn collection_requests_w_shards_and_counts_each_validator_once() {
    let mut test = TestScheduler::new(usize::MAX);
    let payload = test.start_collection(1, 1000, POLICY);
    assert_eq!(test.poll_requests(0), [(1, 0), (1, 1), (1, 2), (1, 3)]);
    for index in [0, 0, 1, 2, 10] {
        assert_eq!((test.send_shard(index, payload), test.poll_requests(1)), (None, vec![]));
    }
    assert!(matches!(test.send_shard(9, payload), Some(CollectionResult::Complete(shards)) if shards.len() == 4));
    assert_eq!((test.scheduler.get_next_deadline(), test.poll_requests(1000)), (None, vec![]));
}

#[test]
fn payload_is_unavailable_only_after_more_than_n_minus_w_denials() {
    let mut test = TestScheduler::new(usize::MAX);
    let payload = test.start_collection(1, 1000, POLICY);
    test.poll_requests(0);
    test.send_shard(9, payload);
    assert_eq!(test.send_response(0, payload, ShardResponse::Failure), None);
    for index in [1, 1, 2, 3, 4, 5, 6, 9, 10] {
        assert_eq!(test.send_response(index, payload, ShardResponse::Denial), None);
    }
    assert!(
        [1000, 1010, 1020].map(|now| test.poll_requests(now)).concat().contains(&(1, 1)),
        "no denier is asked again"
    );
    assert_eq!(test.send_response(7, payload, ShardResponse::Denial), Some(CollectionResult::Unavailable));
}

#[test]
fn silent_validator_is_replaced_after_the_hedge_timeout_and_asked_again_after_the_retry_timeout() {
    let mut test = TestScheduler::new(usize::MAX);
    let payload = test.start_collection(1, 1000, POLICY);
    let (mut times, mut now) = (vec![Vec::new(); 10], 0);
    loop {
        test.poll_requests(now).into_iter().for_each(|(_, index)| times[index as usize].push(now));
        assert_eq!(test.scheduler.has_timed_out(&payload), now == 610);
        let Some(deadline) = test.scheduler.get_next_deadline() else { break };
        now = deadline;
    }
    assert_eq!((&times[0][..], &times[9][..], now), (&[0, 100, 300][..], &[10, 110, 310][..], 610));
}

#[test]
fn collections_share_the_window_of_a_peer_unless_they_are_urgent() {
    // The shards have 250 bytes, 100 kB and 500 kB.
    for (length, window_size) in [(1000, 8), (400_000, 2), (2_000_000, 1)] {
        let mut test = TestScheduler::new(usize::MAX);
        let payloads: Vec<_> = (1..=30).map(|slot| test.start_collection(slot, length, POLICY)).collect();
        let requests = test.poll_requests(0);
        (0..10).for_each(|index| assert_eq!(requests.iter().filter(|it| it.1 == index).count(), window_size));
        // The responses to a collection that has ended are still in transit.
        test.scheduler.end_collection(&payloads[0]);
        assert_eq!(test.poll_requests(99), []);
        test.send_shard(3, payloads[0]);
        assert!(matches!(test.poll_requests(99)[..], [(_, 3)]));
        test.start_collection(31, length, RequestPolicy { is_urgent: true, ..POLICY });
        assert_eq!(test.poll_requests(99).len(), 4);
    }
}

#[test]
fn total_limit_passes_to_the_next_collection_after_a_timeout_or_a_cancellation() {
    let mut test = TestScheduler::new(2);
    let payloads = [1, 2].map(|slot| test.start_collection(slot, 1000, POLICY));
    assert_eq!([0, 99, 100].map(|now| test.poll_requests(now)), [vec![(1, 0), (1, 1)], vec![], vec![(2, 0), (2, 1)]]);
    test.scheduler.end_collection(&payloads[1]);
    test.scheduler.cancel_requests(&payloads[1]);
    assert_eq!(test.poll_requests(100), [(1, 2), (1, 3)]);
}

#[test]
fn unanswered_urgent_requests_leave_the_windows_to_other_collections() {
    let mut test = TestScheduler::new(usize::MAX);
    test.start_collection(2, 1000, RequestPolicy { spare_count: 10, is_urgent: true, ..POLICY });
    assert_eq!(test.poll_requests(0).len(), 10);
    test.start_collection(1, 1000, RequestPolicy { peer_window_size: 1, ..POLICY });
    assert_eq!(test.poll_requests(1), [(1, 0), (1, 1), (1, 2), (1, 3)]);
}
