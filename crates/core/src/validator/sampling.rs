//! P2 in `sampling` mode: a validator has a payload when it holds its own shard and its random samples.

use super::custody::Custody;
use crate::chain::BlockTree;
use slotsim_types::{
    Availability, Bitmap, Context, Fragment, Message, Nanos, NodeId, PayloadId, Slot, Timer, derive_index,
};

struct Sampling {
    payload: PayloadId,
    builder: NodeId,
    /// The custodians whose shards have not arrived.
    outstanding: Vec<NodeId>,
    latest_arrival: Nanos,
    /// The builder is asked once no sample has arrived for this long. It doubles with each attempt.
    timeout: Nanos,
    requested_at: Nanos,
}

#[derive(Default)]
pub struct Sampler {
    samplings: Vec<Sampling>,
}

impl Sampler {
    /// Requests samples once the validator's own shard shows that the builder has published, and marks the payloads
    /// whose samples have all arrived.
    pub fn advance(&mut self, context: &mut Context, tree: &mut BlockTree, custody: &Custody) {
        let Availability::Sampling { sample_count } = context.config.availability else { return };
        for entry in
            tree.get_slot_entries_mut(context.get_slot()).iter_mut().filter(|entry| entry.payload_received_at.is_none())
        {
            let payload = entry.block.get_payload_id();
            let Some(shard_received_at) = custody.get_arrival_time(&payload) else { continue };
            let index = self.samplings.iter().position(|sampling| sampling.payload == payload).unwrap_or_else(|| {
                let outstanding =
                    draw_custodians(context, payload.slot, &entry.block.parent_certificate.signers, sample_count);
                outstanding.iter().for_each(|&custodian| context.send(custodian, Message::ShardRequest(payload)));
                let timeout = 3 * context.config.timing.relay_timeout;
                context.set_timer(context.now + timeout, Timer::Sampling(payload.slot));
                self.samplings.push(Sampling {
                    payload,
                    builder: entry.block.builder,
                    outstanding,
                    latest_arrival: shard_received_at,
                    timeout,
                    requested_at: context.now,
                });
                self.samplings.len() - 1
            });
            let sampling = &self.samplings[index];
            entry.payload_received_at = sampling.outstanding.is_empty().then_some(sampling.latest_arrival);
        }
    }

    pub fn add_sample(&mut self, context: &mut Context, shard: &Fragment, received_at: Nanos) {
        if let Some(sampling) = self.samplings.iter_mut().find(|sampling| sampling.payload == shard.payload)
            && let Some(index) = sampling.outstanding.iter().position(|custodian| custodian.0 == shard.index)
            && context.verify_shard(shard)
        {
            sampling.outstanding.swap_remove(index);
            sampling.latest_arrival = sampling.latest_arrival.max(received_at);
        }
    }

    /// Asks the builder for the samples that their custodians have not supplied. Drawing other samples instead would
    /// let a builder pass with a fraction of the shards.
    ///
    /// While samples keep arriving, the builder is probably still sending the custodians their shards. Requests from
    /// every validator would then multiply its load (`journal/multi-host.md`).
    pub fn handle_timer(&mut self, context: &mut Context, slot: Slot) {
        let is_incomplete =
            |sampling: &&mut Sampling| sampling.payload.slot == slot && !sampling.outstanding.is_empty();
        for sampling in self.samplings.iter_mut().filter(is_incomplete) {
            let get_due_time = |sampling: &Sampling| {
                sampling.requested_at.max(sampling.latest_arrival.min(context.now)) + sampling.timeout
            };
            // A request in the future shows that the clock has stepped back by more than the timeout.
            let is_due = get_due_time(sampling) <= context.now || sampling.requested_at > context.now;
            if is_due {
                (sampling.requested_at, sampling.timeout) = (context.now, 2 * sampling.timeout);
            }
            let due_time = get_due_time(sampling);
            for &validator in sampling.outstanding.iter().filter(|_| is_due) {
                context.send(sampling.builder, Message::SampleRequest { payload: sampling.payload, validator });
            }
            if due_time < context.config.get_observation_deadline(slot) {
                context.set_timer(due_time, Timer::Sampling(slot));
            }
        }
    }

    pub fn prune(&mut self, slot: Slot) {
        self.samplings.retain(|sampling| sampling.payload.slot == slot || sampling.payload.slot == slot + 1);
    }
}

/// Draws distinct other validators among `responsive`, the signers of the parent, or among all if those are too few.
fn draw_custodians(context: &Context, slot: Slot, responsive: &Bitmap, sample_count: u32) -> Vec<NodeId> {
    let (config, node) = (context.config, context.node);
    let sample_count = sample_count.min(config.validator_count - 1) as usize;
    let is_restricted = responsive.len() > sample_count;
    let mut custodians = Vec::with_capacity(sample_count);
    let mut draw_count = 0;
    while custodians.len() < sample_count {
        draw_count += 1;
        let index =
            derive_index(config.seed, "sample", &[node.0.into(), slot.0, draw_count], config.validator_count as usize);
        let custodian = NodeId(index as u32);
        if custodian != node && (!is_restricted || responsive.contains(custodian)) && !custodians.contains(&custodian) {
            custodians.push(custodian);
        }
    }
    custodians
}
