//! The fallback for a mesh that fails to deliver a payload or a proof, for whatever reason.
//!
//! With unequal stakes, nearly all peers of a validator can be faulty, and one large validator that is late can make a block a
//! no-op. Backup relays are drawn by stake for each slot, so the largest validators always are. One that still lacks chunks two
//! hops before the deadline gets them from the publisher, and forwards them as usual.

use crate::{Topic, router::Entry};
use slotsim_spec::draws;
use slotsim_state::Saveable;
use slotsim_types::{Config, Context, GossipMessage, GossipMode, GossipTimer, Message, NodeId, PayloadId, Slot, Timer};

/// The mean number of backup relays, unless the publisher's uplink is too slow.
const MAX_RELAY_COUNT: i64 = 64;

/// The copies for all backup relays take the publisher's uplink at most the delay bound divided by this. Its proof may follow them.
const UPLOAD_TIME_DIVISOR: i64 = 8;

#[derive(Saveable)]
pub(crate) struct BackupRelays {
    topic: Topic,
    /// The requests that this publisher has answered. Each is answered once.
    served_requests: Vec<(PayloadId, NodeId)>,
}

/// Equal stakes leave enough honest peers, and unpaced `whole` gossip models gossipsub as it is.
fn is_backup_relay(config: &Config, payload: &PayloadId, publisher: NodeId, node: NodeId) -> bool {
    let is_gossipsub = config.gossip.is_unpaced && config.gossip.mode == GossipMode::Whole;
    if config.stakes.is_none() || is_gossipsub || !config.is_validator(node) {
        return false;
    }
    let copy_time = config.get_upload_time(publisher, payload.length as usize).max(1);
    let mean_count = (config.get_delay_bound() / UPLOAD_TIME_DIVISOR / copy_time).min(MAX_RELAY_COUNT);
    draws::is_backup_relay(config, node, payload.slot, mean_count as usize)
}

/// Returns the publisher of `entry` if this node is one of its backup relays, and lacks a chunk.
fn find_source<State>(context: &Context, entry: &Entry<State>) -> Option<NodeId> {
    entry.builder.filter(|&builder| {
        !entry.assembly.is_complete() && is_backup_relay(context.config, &entry.assembly.id, builder, context.node)
    })
}

impl BackupRelays {
    pub fn new(topic: Topic) -> BackupRelays {
        BackupRelays { topic, served_requests: Vec::new() }
    }

    /// Call when a block has named the payload of `entry`.
    pub fn schedule_request<State>(&self, context: &mut Context, entry: &Entry<State>) {
        let (config, slot) = (context.config, entry.assembly.id.slot);
        let deadline = self.topic.get_deadline(config, slot);
        if context.now < deadline && find_source(context, entry).is_some() {
            let at = deadline - config.timing.round_to_tick(config.get_delay_bound() * 2 / 3);
            context.set_timer(at.max(context.now), Timer::Gossip(GossipTimer::Overdue(slot)));
        }
    }

    /// Handles [`GossipTimer::Overdue`]. A congested node sends no request, because the chunks may be queued on its downlink.
    pub fn send_requests<State>(context: &mut Context, entries: &[Entry<State>], slot: Slot) {
        for entry in entries.iter().filter(|entry| entry.assembly.id.slot == slot && !entry.is_congested) {
            if let Some(publisher) = find_source(context, entry) {
                context.send(publisher, Message::Gossip(GossipMessage::BackupRequest(entry.assembly.id)));
            }
        }
    }

    /// The request does not stand, so it does not speed up a proof that is published later.
    pub fn handle_request<State>(&mut self, context: &mut Context, entry: &Entry<State>, from: NodeId) {
        let (assembly, node) = (&entry.assembly, context.node);
        if entry.builder == Some(node)
            && assembly.is_complete()
            && context.now < self.topic.get_deadline(context.config, assembly.id.slot)
            && is_backup_relay(context.config, &assembly.id, node, from)
            && !self.served_requests.contains(&(assembly.id, from))
        {
            self.served_requests.push((assembly.id, from));
            (0..assembly.chunk_count).for_each(|index| assembly.send_chunk(context, from, index));
        }
    }

    /// Call at every observation deadline, after which no request for that slot is answered.
    pub fn handle_deadline(&mut self) {
        self.served_requests.clear();
    }
}
