//! `withhold-payload`, `withhold-shards`, and `vanish` after the bid: who gets which part of a payload, and when.

use super::release_log::ReleaseLog;
use crate::{BuilderFaults, VanishPoint};
use crate::{delay::DelayedOutputs, publication::get_published_payload};
use slotsim_state::Saveable;
use slotsim_types::{
    Availability, Bitmap, Config, Context, GossipMessage, Input, Message, Node, NodeId, NodeTime, Output, PayloadId,
    Slot, derive_index,
};
use slotsim_values::selection::NodeSet;

/// Recipients that get every chunk directly. A copy for each of hundreds would fill the uplink past the deadline, so
/// the others get their shard directly and the chunks by gossip.
const MAX_DIRECT_COPY_COUNT: usize = 32;

#[derive(Saveable)]
pub struct PayloadRelease {
    recipients: NodeSet,
    /// When the other nodes get the payload; `None` for never.
    release_at: Option<NodeTime>,
    /// If set, nothing but the shards of these validators is sent.
    released_holders: Option<Bitmap>,
    /// Known from the first message about the payload.
    payload: Option<PayloadId>,
    are_chunks_sent: bool,
    /// What is sent later is not in `log`, because no validator relied on it.
    slot_end: NodeTime,
    pub log: ReleaseLog,
}

impl PayloadRelease {
    /// Returns `None` if `faults` do not affect the payload.
    pub fn new(
        config: &Config,
        slot: Slot,
        faults: &BuilderFaults,
        parent_signers: Option<&Bitmap>,
    ) -> Option<PayloadRelease> {
        let released_holders =
            faults.released_shard_count.map(|count| choose_holders(config, slot, count, parent_signers));
        let (recipients, offset) = match (faults.vanish, &faults.withhold_payload) {
            (Some(VanishPoint::Bid), _) => (NodeSet::default(), None),
            (_, Some(withholding)) => (withholding.recipients.clone(), withholding.release_at),
            _ if released_holders.is_some() => (NodeSet::default(), Some(-config.timing.slot_duration)),
            _ => return None,
        };
        let release_at = offset.map(|offset| config.get_slot_start(slot).saturating_add(offset));
        // Validators that sample take no chunks.
        let are_chunks_sent =
            recipients.is_empty() || released_holders.is_some() || config.availability != Availability::Full;
        let (slot_end, log) = (config.get_slot_start(slot + 1), ReleaseLog::default());
        Some(PayloadRelease { recipients, release_at, released_holders, payload: None, are_chunks_sent, slot_end, log })
    }

    /// Emits, delays or drops the report of the publication or a message about the payload, pushed or requested.
    pub fn filter_output(&mut self, context: &mut Context, delayed_outputs: &mut DelayedOutputs, output: Output) {
        // A relay would pass the shards to its whole range.
        if let Output::Send { message: Message::ShardRange(range), .. } = &output
            && (!self.recipients.is_empty() || self.released_holders.is_some())
        {
            for shard in context.backend.split_shard_range(range).expect("the honest builder's range is well-formed") {
                let output = Output::Send { to: NodeId(shard.index), message: Message::Shard(shard) };
                self.filter_output(context, delayed_outputs, output);
            }
            return;
        }
        let is_on_schedule = match &output {
            Output::Send { to, message } => {
                self.payload = self.payload.or(get_published_payload(message).copied());
                self.recipients.contains(*to)
            }
            _ => !self.recipients.is_empty(),
        };
        if let Output::Send { message, .. } = &output {
            let is_released =
                |holders: &Bitmap| matches!(message, Message::Shard(it) if holders.contains(NodeId(it.index)));
            if !self.released_holders.as_ref().is_none_or(is_released) {
                return;
            }
            let send_time = if is_on_schedule { Some(context.now) } else { self.release_at };
            if send_time.is_some_and(|time| time.max(context.now) < self.slot_end) {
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
            let Output::PayloadRetrieved { result: Ok(payload), .. } = output else { continue };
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

/// Returns the most validators that together hold at most `shard_count` coded shards. Validators sample only `parent_signers`,
/// so those come first. If each validator holds several shards, a run of the shard cycle serves the most validators.
fn choose_holders(config: &Config, slot: Slot, shard_count: usize, parent_signers: Option<&Bitmap>) -> Bitmap {
    let total_count = config.get_shard_count();
    let first_index = derive_index(config.seed, "released shards", &[slot.0], total_count);
    let mut holders =
        Vec::from_iter(config.iter_shard_cycle(first_index as u32).map(|index| config.find_shard_owner(index)));
    if let Some(signers) = parent_signers.filter(|_| config.get_custody_count() == 1) {
        holders.sort_by_key(|&holder| !signers.contains(holder));
    }
    let max_count = if shard_count < total_count {
        (shard_count + 1).saturating_sub(config.get_custody_count())
    } else {
        total_count
    };
    let (mut chosen, mut remaining_count) = (Bitmap::default(), max_count);
    for holder in holders {
        if config.count_owned_shards(holder) <= remaining_count && chosen.insert(holder) {
            remaining_count -= config.count_owned_shards(holder);
        }
    }
    chosen
}
