//! `withhold-payload`, and `vanish` after the bid: who gets a payload, and when.

use crate::delay::DelayedOutputs;
use crate::{BuilderFaults, VanishPoint};
use slotsim_state::Saveable;
use slotsim_types::{
    Availability, Config, Context, GossipMessage, Input, Message, Nanos, Node, NodeId, Output, PayloadId, Slot,
};
use slotsim_values::selection::NodeSet;

/// Recipients that get every chunk directly. A copy for each of hundreds would fill the uplink past the deadline, so
/// the others get their shard directly and the chunks by gossip.
const MAX_DIRECT_COPY_COUNT: usize = 32;

#[derive(Saveable)]
pub struct PayloadRelease {
    recipients: NodeSet,
    /// When the other nodes get the payload; `None` for never.
    release_at: Option<Nanos>,
    /// Known from the first message about the payload.
    payload: Option<PayloadId>,
    are_chunks_sent: bool,
}

impl PayloadRelease {
    /// Returns `None` if `faults` do not affect the payload.
    pub fn new(config: &Config, slot: Slot, faults: &BuilderFaults) -> Option<PayloadRelease> {
        let (recipients, offset) = match (faults.vanish, &faults.withhold_payload) {
            (Some(VanishPoint::Bid), _) => (NodeSet::default(), None),
            (_, Some(withholding)) => (withholding.recipients.clone(), withholding.release_at),
            _ => return None,
        };
        let release_at = offset.map(|offset| config.get_slot_start(slot).saturating_add(offset));
        // Validators that sample take no chunks.
        let are_chunks_sent = recipients.is_empty() || config.availability != Availability::Full;
        Some(PayloadRelease { recipients, release_at, payload: None, are_chunks_sent })
    }

    /// Emits, delays or drops the report of the publication or a message about the payload, pushed or requested.
    pub fn filter_output(&mut self, context: &mut Context, delayed_outputs: &mut DelayedOutputs, output: Output) {
        // A relay would pass the shards to its whole range.
        if let Output::Send { message: Message::ShardRange(range), .. } = &output
            && !self.recipients.is_empty()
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
            let Output::PayloadRetrieved { result: Ok(payload), .. } = output else { continue };
            for recipient in self.recipients.iter().take(MAX_DIRECT_COPY_COUNT) {
                for chunk in &payload.chunks {
                    context.send(recipient, Message::Gossip(GossipMessage::Chunk(chunk.clone())));
                }
            }
        }
    }
}
