//! `withhold-payload`, `withhold-shards`, and `vanish` after the bid: who gets which part of a payload, and when.

use super::release_log::ReleaseLog;
use crate::ActiveFaults;
use crate::delay::DelayedOutputs;
use crate::kinds::{BadEncoding, Vanish, WithholdPayload, WithholdShards};
use slotsim_types::{
    Availability, Bitmap, Config, Context, GossipMessage, Input, Message, Node, NodeId, NodeTime, Output, PayloadId,
    ShardSet, Slot,
};
use slotsim_values::selection::NodeSet;

/// Recipients that get every chunk directly. A copy for each of hundreds would fill the uplink past the deadline, so
/// the others get their shard directly and the chunks by gossip.
const MAX_DIRECT_COPY_COUNT: usize = 32;

pub struct PayloadRelease {
    recipients: NodeSet,
    /// When the other nodes get the payload; `None` for never.
    release_at: Option<NodeTime>,
    /// If set, nothing but these shards is ever sent.
    released_shards: Option<ShardSet>,
    /// Known from the first message about the payload.
    payload: Option<PayloadId>,
    are_chunks_sent: bool,
    /// What is sent later is not in `log`, because no validator relied on it.
    slot_end: NodeTime,
    pub log: ReleaseLog,
}

impl PayloadRelease {
    /// Returns `None` if `faults` do not affect the payload.
    pub fn new(config: &Config, slot: Slot, faults: &ActiveFaults, parent_signers: &Bitmap) -> Option<PayloadRelease> {
        let released_shards =
            faults.find::<WithholdShards>().map(|fault| fault.choose_released_shards(config, slot, parent_signers));
        let slot_start: NodeTime = config.get_slot_start(slot);
        let (recipients, release_at) = match (faults.find(), faults.find()) {
            (Some(Vanish { sends_payload: false }), _) => (NodeSet::default(), None),
            (_, Some(WithholdPayload(withholding))) => {
                (withholding.recipients.clone(), withholding.release_at.map(|offset| slot_start.saturating_add(offset)))
            }
            _ if released_shards.is_some() || faults.contains::<BadEncoding>() => {
                (NodeSet::default(), Some(NodeTime::MIN))
            }
            _ => return None,
        };
        // Validators that sample take no chunks.
        let are_chunks_sent =
            recipients.is_empty() || released_shards.is_some() || config.availability != Availability::Full;
        let (slot_end, log) = (config.get_slot_start(slot + 1), ReleaseLog::default());
        Some(PayloadRelease { recipients, release_at, released_shards, payload: None, are_chunks_sent, slot_end, log })
    }

    /// Returns whether the filter must outlast the slot's save.
    pub fn is_permanent(&self) -> bool {
        self.released_shards.is_some()
    }

    /// Emits, delays or drops the report of the publication or a message about the payload, pushed or requested.
    pub fn filter_output(&mut self, context: &mut Context, delayed_outputs: &mut DelayedOutputs, output: Output) {
        // A relay would pass the shards to its whole range.
        if let Output::Send { message: Message::ShardRange(range), .. } = &output
            && (!self.recipients.is_empty() || self.released_shards.is_some())
        {
            for shard in context.backend.split_shard_range(range).expect("the honest builder's range is well-formed") {
                let output = Output::Send { to: NodeId(shard.index), message: Message::Shard(shard) };
                self.filter_output(context, delayed_outputs, output);
            }
            return;
        }
        let is_on_schedule = match &output {
            Output::Send { to, message } => {
                self.payload = self.payload.or(super::get_published_payload(message).copied());
                self.recipients.contains(*to)
            }
            _ => !self.recipients.is_empty(),
        };
        if let Output::Send { message, .. } = &output {
            if self.released_shards.as_ref().is_some_and(|shards| !has_only_shards(context.config, message, shards)) {
                return;
            }
            let sent_at = if is_on_schedule { Some(context.now) } else { self.release_at };
            if sent_at.is_some_and(|time| time.max(context.now) < self.slot_end) {
                self.log.add_message(context.config, message);
            }
        }
        if is_on_schedule {
            context.outputs.push(output);
        } else if let Some(release_at) = self.release_at {
            delayed_outputs.emit_at(context, release_at, output);
        }
    }

    /// Sends the chunks to the recipients once. Honest gossip pushes only to a few peers, which may not include any.
    pub fn send_chunks(&mut self, context: &mut Context, honest_node: &mut dyn Node) {
        let Some(id) = self.payload.filter(|_| !self.are_chunks_sent) else { return };
        self.are_chunks_sent = true;
        let start = context.outputs.len();
        honest_node.handle_input(context, Input::PayloadRequested(id));
        for output in context.outputs.split_off(start) {
            let Output::PayloadRetrieved { payload: Some(payload), .. } = output else { continue };
            for recipient in self.recipients.iter().take(MAX_DIRECT_COPY_COUNT) {
                for chunk in &payload.chunks {
                    let message = Message::Gossip(GossipMessage::Chunk(chunk.clone()));
                    self.log.add_message(context.config, &message);
                    context.send(recipient, message);
                }
            }
        }
    }
}

fn has_only_shards(config: &Config, message: &Message, shards: &ShardSet) -> bool {
    match message {
        Message::Shard(shard) => config.iter_custody_indices(NodeId(shard.index)).all(|index| shards.contains(index)),
        Message::Sample(sample) => shards.contains(sample.index),
        _ => false,
    }
}
