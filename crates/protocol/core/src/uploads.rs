//! A6: paces the bulk data that would fill a validator's uplink when observations and the next block need it.
//!
//! Every builder may ask a few validators at once, and under `whole` gossip a late payload or proof goes to a whole mesh. Written
//! together, those messages would keep a home uplink busy for longer than the delay bound, and the samples, observations
//! and blocks that share their queue would wait behind them.

use crate::{aggregation::FIRST_RETRY_TIMEOUT_COUNT, chain::BlockTree, proofs};
use slotsim_state::Saveable;
use slotsim_types::{
    Config, Context, GossipMessage, GossipMode, Message, Nanos, NodeId, NodeTime, Output, PACKET_BYTES, Priority, Slot,
    Timer,
};
use std::collections::VecDeque;

/// A message is written while the earlier ones need at most the delay bound divided by this: a tenth of one hop's share.
const BACKLOG_DIVISOR: Nanos = 30;
/// A client's retrieval lasts eight slots, and may have to ask again.
const MAX_RETRIEVAL_WAIT_SLOTS: Nanos = 3;

#[derive(Default, Saveable)]
pub struct UploadQueue {
    /// Shards and proofs precede gossip chunks, because a bid waits for them.
    waiting: VecDeque<(NodeId, Message)>,
    /// The time for which `waiting` will occupy the uplink.
    waiting_duration: Nanos,
    /// The messages that were written since `burst_start` occupy the uplink for `burst_duration`.
    burst_start: NodeTime,
    burst_duration: Nanos,
    is_timer_set: bool,
}

impl UploadQueue {
    /// Moves the paced messages that the uplink cannot take yet from the outputs after `first_index` to the queue.
    #[inline(always)]
    pub fn pace_outputs(&mut self, context: &mut Context, tree: &BlockTree, first_index: usize) {
        let is_paced =
            |output| may_be_paced(context.config, output) && find_pacing_start(context, tree, output).is_some();
        if context.outputs[first_index..].iter().any(is_paced) {
            self.move_paced_outputs(context, tree, first_index);
        }
    }

    #[inline(never)]
    fn move_paced_outputs(&mut self, context: &mut Context, tree: &BlockTree, first_index: usize) {
        for output in context.outputs.split_off(first_index) {
            match (find_pacing_start(context, tree, &output), output) {
                (Some(pacing_start), Output::Send { to, message }) => {
                    self.send_or_enqueue(context, to, message, pacing_start)
                }
                (_, output) => context.outputs.push(output),
            }
        }
    }

    /// Drops `message` if it is already waiting, or would wait too long.
    fn send_or_enqueue(&mut self, context: &mut Context, peer: NodeId, message: Message, pacing_start: NodeTime) {
        let (config, slot, burst_end) = (context.config, context.get_slot(), self.update_burst_end(context));
        let is_retrieved = matches!(&message, Message::Shard(shard) if shard.payload.slot + 1 < slot);
        // On an overloaded uplink, the retrievals of validators take turns with those of builders.
        let must_wait = is_retrieved && burst_end > context.now + config.get_delay_bound();
        if burst_end <= pacing_start && !must_wait {
            // A sample counts only within its slot. Later ones would leave an overloaded uplink no time for retrievals.
            let is_late_sample = is_shard_of(&message, slot)
                && burst_end > context.now
                && burst_end + get_upload_time(context, &message) > config.get_slot_start(slot + 1);
            if !is_late_sample {
                self.send_message(context, peer, message);
            }
            return;
        }
        // The bids for which the builders requested the previous slot's shards have passed.
        if is_shard_of(&message, context.get_slot()) {
            for (_, stale) in self.waiting.iter().filter(|(_, waiting)| is_shard_of(waiting, context.get_slot() - 1)) {
                self.waiting_duration -= get_upload_time(context, stale);
            }
            self.waiting.retain(|(_, waiting)| !is_shard_of(waiting, context.get_slot() - 1));
        }
        // The requests of a slot can fill the queue, and must not keep out a retrieval's shard.
        let max_duration = config.timing.slot_duration * if is_retrieved { MAX_RETRIEVAL_WAIT_SLOTS } else { 1 };
        let upload = (peer, message);
        if self.waiting_duration <= max_duration && !self.waiting.contains(&upload) {
            self.waiting_duration += get_upload_time(context, &upload.1);
            let is_chunk = upload.1.is_gossip_chunk();
            let index = self.waiting.partition_point(|(_, earlier)| is_chunk || !earlier.is_gossip_chunk());
            self.waiting.insert(index, upload);
            self.send_due_messages(context);
        }
    }

    pub fn handle_timer(&mut self, context: &mut Context) {
        self.is_timer_set = false;
        self.send_due_messages(context);
    }

    fn send_due_messages(&mut self, context: &mut Context) {
        let latest_start = context.now + context.config.get_delay_bound() / BACKLOG_DIVISOR;
        while self.update_burst_end(context) <= latest_start
            && let Some((peer, message)) = self.waiting.pop_front()
        {
            self.waiting_duration -= get_upload_time(context, &message);
            self.send_message(context, peer, message);
        }
        if !self.waiting.is_empty() && !std::mem::replace(&mut self.is_timer_set, true) {
            context.set_timer(self.burst_start + self.burst_duration, Timer::Uploads);
        }
    }

    fn send_message(&mut self, context: &mut Context, peer: NodeId, message: Message) {
        self.burst_duration += get_upload_time(context, &message) + get_idle_time(context, &message);
        context.send(peer, message);
    }

    /// Starts a new burst if the latest has ended, and returns when the written messages will have left the uplink.
    fn update_burst_end(&mut self, context: &Context) -> NodeTime {
        if context.has_timed_out(self.burst_start, self.burst_duration) {
            (self.burst_start, self.burst_duration) = (context.now, 0);
        }
        self.burst_start + self.burst_duration
    }

    pub fn expire_history(&mut self, context: &Context) {
        if context.has_timed_out(self.burst_start, self.burst_duration) {
            (self.burst_start, self.burst_duration) = (NodeTime::ZERO, 0);
        }
    }
}

/// A cheap condition that holds whenever [`find_pacing_start`] returns `Some`.
#[inline(always)]
fn may_be_paced(config: &Config, output: &Output) -> bool {
    let Output::Send { to, .. } = output else { return false };
    config.is_builder(*to) || matches!(config.gossip.mode, GossipMode::Whole) || config.has_builder_majority()
}

/// Returns the time up to which `output` may wait on this validator's uplink without pacing, or `None` if it is never paced.
fn find_pacing_start(context: &Context, tree: &BlockTree, output: &Output) -> Option<NodeTime> {
    let (config, node) = (context.config, context.node);
    let Output::Send { to, message } = output else { return None };
    if config.gossip.is_unpaced && matches!(message, Message::Gossip(_) | Message::ProofGossip(_)) {
        return None;
    }
    if config.is_builder(*to)
        && message.get_priority(config) == Priority::Bulk
        && (config.has_builder_majority() || !message.is_gossip_chunk())
    {
        return Some(NodeTime::MIN);
    }
    let gossip = match message {
        Message::Gossip(gossip) => Some(gossip),
        Message::ProofGossip(gossip) => Some(&gossip.message),
        _ => None,
    };
    let (slot, byte_count) = if let Some(GossipMessage::Chunk(chunk)) = gossip {
        (chunk.payload.slot, chunk.payload.length)
    } else if let Some(proof) = message.get_proof().filter(|_| !config.has_small_proofs() && *to != node) {
        (proof.claim.block.slot, config.get_proof_wire_size(proof) as u32)
    } else {
        // Samples are never held back, but the builders' data must leave room for them.
        return (config.has_builder_majority() && matches!(message, Message::Shard(_)) && *to != node)
            .then_some(NodeTime::MAX);
    };
    if config.gossip.mode != GossipMode::Whole {
        return None;
    }
    // If relays have failed, the proposer's retries of the block and their prevotes must not wait behind the block's own data.
    if gossip.is_some() && tree.get_head().reference.slot < slot && context.now < config.get_prevote_deadline(slot) {
        return Some(config.get_slot_start(slot) + FIRST_RETRY_TIMEOUT_COUNT * config.timing.relay_timeout);
    }
    // A larger payload overloads the uplink whenever it is released, and that overload is what `whole` gossip models.
    let mesh_bytes = config.gossip.mesh_degree_high as usize * byte_count as usize;
    (config.get_upload_time(node, mesh_bytes) <= config.timing.observation_deadline)
        .then(|| config.get_observation_deadline(slot) - config.get_delay_bound())
}

fn is_shard_of(message: &Message, slot: Slot) -> bool {
    matches!(message, Message::Shard(shard) if shard.payload.slot == slot)
}

/// Returns the pause after `message`. A connection in slow start sends below the uplink's rate, and under `whole` gossip a
/// block would wait behind that backlog. It drains between the copies of a proof that the next slot's prevotes no longer need.
fn get_idle_time(context: &Context, message: &Message) -> Nanos {
    let config = context.config;
    let is_stale = matches!(config.gossip.mode, GossipMode::Whole)
        && proofs::find_carried_proof(message)
            .is_some_and(|proof| context.now > config.get_prevote_deadline(proof.claim.block.slot + 1));
    if is_stale { config.timing.round_to_tick(get_upload_time(context, message) / 2) } else { 0 }
}

/// Includes the packet headers. Otherwise they would accumulate in the uplink's queue for as long as a burst lasts.
pub fn get_upload_time(context: &Context, message: &Message) -> Nanos {
    let config = context.config;
    let byte_count = message.get_wire_size(config) as u64 * PACKET_BYTES / config.transport.get_packet_data_bytes();
    config.get_upload_time(context.node, byte_count as usize)
}
