//! P2 in `sampling` mode: a validator has a payload when it holds its own shard and its random samples.

use super::custody::Custody;
use crate::chain::BlockTree;
use slotsim_spec::draws::draw_custodians;
use slotsim_state::Saveable;
use slotsim_types::{Availability, Block, Context, Fragment, Message, Nanos, NodeId, NodeTime, PayloadId, Slot, Timer};

#[derive(Saveable)]
struct Sampling {
    payload: PayloadId,
    builder: NodeId,
    /// The custodians whose shards have not arrived, which may include this validator.
    outstanding: Vec<NodeId>,
    /// `None` until a shard shows that the builder has published. No sample is requested from it before that.
    latest_arrival: Option<NodeTime>,
    /// P6: the first timer asks the builder for this validator's own shard, before the validators that sample it do.
    is_waiting_for_relay: bool,
    /// The builder is asked this long after `requested_at`. It doubles with each attempt.
    timeout: Nanos,
    requested_at: NodeTime,
}

impl Sampling {
    fn start(context: &mut Context, block: &Block, sample_count: u32, has_shard: bool) -> Sampling {
        let (payload, relay_timeout) = (block.get_payload_id(), context.config.timing.relay_timeout);
        let mut outstanding = draw_custodians(
            context.config,
            context.node,
            payload.slot,
            &block.parent_certificate.signers,
            sample_count,
        );
        outstanding.iter().for_each(|&custodian| context.send(custodian, Message::ShardRequest(payload)));
        outstanding.push(context.node);
        let (requested_at, timeout) = (context.now, 3 * relay_timeout);
        let first_timeout = if has_shard { timeout } else { 2 * relay_timeout };
        context.set_timer(requested_at + first_timeout, Timer::Sampling(payload.slot));
        Sampling {
            payload,
            builder: block.builder,
            outstanding,
            latest_arrival: None,
            is_waiting_for_relay: !has_shard,
            timeout,
            requested_at,
        }
    }

    /// Returns when to ask the builder. Arrivals do not postpone that, because a slow relay or custodian could then make
    /// the answer late (`journal/decisions/shard-relays.md`).
    fn get_due_time(&self, context: &Context) -> NodeTime {
        match self.latest_arrival {
            Some(_) => self.requested_at + self.timeout,
            None => context.now + context.config.timing.relay_timeout,
        }
    }

    fn request_from_builder(&self, context: &mut Context, validator: NodeId) {
        context.send(self.builder, Message::SampleRequest { payload: self.payload, validator });
    }
}

#[derive(Default, Saveable)]
pub struct Sampler {
    samplings: Vec<Sampling>,
}

impl Sampler {
    /// Requests samples once the validator's own shard shows that the builder has published, and marks the payloads
    /// whose samples have all arrived. With relays it requests them with the block, which offsets the relay's hop.
    pub fn advance(&mut self, context: &mut Context, tree: &mut BlockTree, custody: &Custody) {
        let Availability::Sampling { sample_count } = context.config.availability else { return };
        for entry in
            tree.get_slot_entries_mut(context.get_slot()).iter_mut().filter(|entry| entry.payload_received_at.is_none())
        {
            let payload = entry.block.get_payload_id();
            let shard_received_at = custody.get_arrival_time(&payload);
            if shard_received_at.is_none() && !context.config.has_shard_relays() {
                continue;
            }
            let index = self.samplings.iter().position(|sampling| sampling.payload == payload).unwrap_or_else(|| {
                self.samplings.push(Sampling::start(context, &entry.block, sample_count, shard_received_at.is_some()));
                self.samplings.len() - 1
            });
            let sampling = &mut self.samplings[index];
            if shard_received_at.is_some() {
                sampling.outstanding.retain(|&custodian| custodian != context.node);
                sampling.latest_arrival = sampling.latest_arrival.max(shard_received_at);
                sampling.is_waiting_for_relay = false;
            }
            entry.payload_received_at = sampling.latest_arrival.filter(|_| sampling.outstanding.is_empty());
        }
    }

    pub fn add_sample(&mut self, context: &mut Context, shard: &Fragment, received_at: NodeTime) {
        if let Some(sampling) = self.samplings.iter_mut().find(|sampling| sampling.payload == shard.payload)
            && let Some(index) = sampling.outstanding.iter().position(|custodian| custodian.0 == shard.index)
            && context.verify_shard(shard)
        {
            sampling.outstanding.swap_remove(index);
            sampling.latest_arrival = sampling.latest_arrival.max(Some(received_at));
        }
    }

    /// Asks the builder for the samples that their custodians have not supplied. Drawing other samples instead would
    /// let a builder pass with a fraction of the shards.
    pub fn handle_timer(&mut self, context: &mut Context, slot: Slot) {
        let is_incomplete =
            |sampling: &&mut Sampling| sampling.payload.slot == slot && !sampling.outstanding.is_empty();
        let mut next_time = NodeTime::MAX;
        for sampling in self.samplings.iter_mut().filter(is_incomplete) {
            if std::mem::take(&mut sampling.is_waiting_for_relay) {
                sampling.request_from_builder(context, context.node);
            }
            // A request in the future shows that the clock has stepped back by more than the timeout.
            let is_due = sampling.get_due_time(context) <= context.now || sampling.requested_at > context.now;
            if is_due {
                (sampling.requested_at, sampling.timeout) = (context.now, 2 * sampling.timeout);
            }
            next_time = next_time.min(sampling.get_due_time(context));
            for &validator in sampling.outstanding.iter().filter(|_| is_due) {
                sampling.request_from_builder(context, validator);
            }
        }
        // The samplings of a slot share the timer's key, so a timer for each would multiply at every expiry.
        if next_time < context.config.get_observation_deadline(slot) {
            context.set_timer(next_time, Timer::Sampling(slot));
        }
    }

    pub fn prune(&mut self, slot: Slot) {
        self.samplings.retain(|sampling| sampling.payload.slot == slot || sampling.payload.slot == slot + 1);
    }
}
