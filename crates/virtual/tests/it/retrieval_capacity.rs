//! A retrieval on a slow downlink fails only if the node's retrievals together exceed that link.

use slotsim_scenario::{Overrides, Scenario};
use slotsim_types::{
    Context, Input, MILLISECOND, Nanos, Node, NodeId, NodeTime, Output, PayloadId, Slot, Status, Write,
};
use slotsim_virtual::{RunOptions, run_in_memory};
use std::collections::BTreeSet;
use std::sync::{Arc, Mutex};

const SLOT_DURATION: Nanos = 1200 * MILLISECOND;
const TIMEOUT_SLOTS: u64 = 8;
const TIMEOUT: Nanos = TIMEOUT_SLOTS as Nanos * SLOT_DURATION;
/// 200 kbit/s for 12 s are 300 kB. The headers of packets and parts take 15 kB of that, and blocks and certificates 5 kB.
const SLOT_CAPACITY_BYTES: i64 = 280_000;

#[derive(Clone, Copy, Debug)]
struct Request {
    node: NodeId,
    payload: PayloadId,
    slot: Slot,
    requested_at: NodeTime,
    /// The payload without the node's own shard, or 0 if the node has it in memory.
    missing_bytes: i64,
    /// `None` until the node has answered.
    is_successful: Option<bool>,
}

struct RequestRecorder {
    inner: Box<dyn Node>,
    requests: Arc<Mutex<Vec<Request>>>,
    stored_shards: BTreeSet<PayloadId>,
}

impl Node for RequestRecorder {
    fn handle_input(&mut self, context: &mut Context, input: Input) {
        let (config, node, first_index) = (context.config, context.node, context.outputs.len());
        let mut requests = self.requests.lock().unwrap();
        let is_pending =
            |request: &Request, id| (request.node, request.payload, request.is_successful) == (node, id, None);
        if let Input::PayloadRequested(payload) = input
            && !requests.iter().any(|request| is_pending(request, payload))
        {
            let held_bytes = match self.inner.find_payload(&payload) {
                Some(_) => payload.length,
                None if self.stored_shards.contains(&payload) => {
                    config.get_validator_shard_length(payload.length, node)
                }
                None => 0,
            };
            let missing_bytes = i64::from(payload.length) - i64::from(held_bytes);
            let (slot, requested_at) = (context.get_slot(), context.now);
            requests.push(Request { node, payload, slot, requested_at, missing_bytes, is_successful: None });
        }
        self.inner.handle_input(context, input);
        for output in &context.outputs[first_index..] {
            match output {
                Output::Write(Write::Shard(shard)) => _ = self.stored_shards.insert(shard.payload),
                Output::PayloadRetrieved { id, result } => {
                    let pending = requests.iter_mut().filter(|request| is_pending(request, *id));
                    for request in pending {
                        // A second request for the payload extends the node's timeout, but not that of the first client.
                        let is_in_time = context.get_slot() <= request.slot + TIMEOUT_SLOTS;
                        request.is_successful = Some(result.is_ok() && is_in_time);
                    }
                }
                _ => {}
            }
        }
    }

    fn get_status(&self) -> Status {
        self.inner.get_status()
    }
}

/// In slots 10 to 44, three downlinks carry [`SLOT_CAPACITY_BYTES`] a slot. Returns the requests in the order of their times.
fn record_requests(seed: u64, payload_size: &str) -> Vec<Request> {
    let text = format!(
        "seed = {seed}\nslots = 55\nvalidators.count = 7\nbuilders.count = 3\nprover.cost = '10%'
        payload = {{ size = {payload_size}, max_size = '4MB' }}
        faults = [{{ kind = 'bandwidth', slots = '10-44', validators = '0-1', builders = '0', downlink = '200kbit/s' }}]"
    );
    let scenario = Scenario::parse("test", &text, &Overrides::default(), &["view-merge"]).unwrap();
    let requests = Arc::new(Mutex::new(Vec::new()));
    let shared_requests = requests.clone();
    let wrap_node = move |_, inner| {
        Box::new(RequestRecorder { inner, requests: shared_requests.clone(), stored_shards: BTreeSet::new() })
            as Box<dyn Node>
    };
    let options = RunOptions { thread_count: Some(1), node_wrapper: Some(Arc::new(wrap_node)), ..Default::default() };
    run_in_memory(&scenario, options).unwrap();
    requests.lock().unwrap().clone()
}

/// Returns whether no order could complete `failed` in time together with the earlier requests that satisfy `is_counted`.
fn exceeds_capacity(requests: &[Request], failed: &Request, is_counted: fn(&Request) -> bool) -> bool {
    let earlier = requests.iter().filter(|it| it.node == failed.node && it.requested_at < failed.requested_at);
    let mut total_bytes = 0;
    [failed].into_iter().chain(earlier.rev().filter(|it| is_counted(it))).any(|first| {
        total_bytes += first.missing_bytes;
        total_bytes > SLOT_CAPACITY_BYTES * (failed.requested_at - first.requested_at + TIMEOUT) / SLOT_DURATION
    })
}

fn assert_failures_are_unavoidable(payload_size: &str, is_counted: fn(&Request) -> bool) {
    let (mut failure_count, mut avoidable) = (0, Vec::new());
    for seed in 1..=10 {
        let requests = record_requests(seed, payload_size);
        for failed in requests.iter().filter(|request| request.is_successful == Some(false)) {
            failure_count += 1;
            if !exceeds_capacity(&requests, failed, is_counted) {
                avoidable.push((seed, failed.node.0, failed.payload.slot.0, failed.requested_at));
            }
        }
    }
    assert!(failure_count > 0, "no retrieval exceeded its downlink");
    assert_eq!(avoidable, [], "of {failure_count} failures, these fit in their downlink");
}

/// See journal/bugs/gossip-and-links/fuzz-retrieval-on-slow-downlink.md.
#[test]
fn retrieval_fails_only_if_the_requested_payloads_exceed_the_downlink() {
    assert_failures_are_unavoidable("'1MB'", |_| true);
}

#[test]
fn retrieval_that_exceeds_the_downlink_makes_no_later_one_fail() {
    assert_failures_are_unavoidable(
        "{ mixture = [{ weight = 1, value = '600kB' }, { weight = 1, value = '4MB' }] }",
        |request| request.is_successful == Some(true),
    );
}
