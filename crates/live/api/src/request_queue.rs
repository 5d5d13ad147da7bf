//! The shard requests that wait for a connection. Those to one validator then share it.

use crate::shard_service::is_within_limits;
use slotsim_core::ShardRequest;
use slotsim_types::{Config, Nanos, NodeId, PayloadId};
use std::collections::{HashMap, VecDeque};

/// The requests of one connection.
#[derive(Clone, Debug, PartialEq)]
pub(crate) struct RequestBatch {
    pub validator: NodeId,
    pub payloads: Vec<PayloadId>,
    pub timeout: Nanos,
}

#[derive(Default)]
pub(crate) struct RequestQueue {
    /// In the order of their oldest requests.
    validators: VecDeque<NodeId>,
    requests: HashMap<NodeId, VecDeque<ShardRequest>>,
}

impl RequestQueue {
    /// Ignores the repetition of a request that is still queued.
    pub fn push_request(&mut self, request: ShardRequest) {
        let requests = self.requests.entry(request.validator).or_insert_with(|| {
            self.validators.push_back(request.validator);
            VecDeque::new()
        });
        if requests.iter().all(|queued| queued.payload != request.payload) {
            requests.push_back(request);
        }
    }

    pub fn get_validator_count(&self) -> usize {
        self.validators.len()
    }

    /// Returns the oldest requests to the next validator. It discards those that are no longer `is_needed`.
    pub fn pop_batch(&mut self, config: &Config, is_needed: impl Fn(&ShardRequest) -> bool) -> Option<RequestBatch> {
        loop {
            let validator = self.validators.pop_front()?;
            let mut batch = RequestBatch { validator, payloads: Vec::new(), timeout: 0 };
            for request in self.requests.remove(&validator).into_iter().flatten().filter(&is_needed) {
                batch.payloads.push(request.payload);
                if is_within_limits(config, validator, &batch.payloads) {
                    batch.timeout = batch.timeout.max(request.timeout);
                } else {
                    batch.payloads.pop();
                    self.push_request(request);
                }
            }
            if !batch.payloads.is_empty() {
                return Some(batch);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use slotsim_types::{Digest, Slot};

    #[test]
    fn needed_requests_to_one_validator_share_batches_within_the_limits() {
        let (config, mut queue) = (Config::new_uniform(1000, 1), RequestQueue::default());
        for (validator, slots) in [(7, 0..20), (3, 0..1), (5, 1..2), (7, 10..40)] {
            for slot in slots.map(Slot) {
                let payload = PayloadId { slot, commitment: Digest::default(), length: 1_000_000 };
                queue.push_request(ShardRequest { validator: NodeId(validator), payload, timeout: 1 });
            }
        }
        let batches = std::iter::from_fn(|| queue.pop_batch(&config, |request| request.payload.slot > Slot(0)));
        let batches = batches.map(|batch| (batch.validator.0, batch.payloads[0].slot.0, batch.payloads.len()));
        assert_eq!(Vec::from_iter(batches), [(7, 1, 32), (5, 1, 1), (7, 33, 7)]);
    }
}
