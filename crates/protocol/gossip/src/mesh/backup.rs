//! The fallback for a mesh that fails to deliver a payload or a proof, for whatever reason.
//!
//! With unequal stakes, nearly all peers of a validator can be faulty, and one large validator that is late can make a block a
//! no-op. Backup relays are drawn by stake for each slot, so the largest validators always are. One that still lacks chunks two
//! hops before the deadline gets them from the publisher, and forwards them as usual.
//!
//! Further copies would only slow a link that is the bottleneck. A relay therefore asks only while no chunk arrives, and the publisher
//! serves only as many relays as its uplink has shown that it can.

use crate::{Topic, router::Entry};
use slotsim_spec::draws;
use slotsim_state::Saveable;
use slotsim_types::{
    Config, Context, GossipMessage, GossipMode, GossipTimer, Message, Nanos, NodeId, NodeTime, PayloadId, Slot, Stake,
    Timer,
};

/// The mean number of backup relays, unless the publisher's uplink is too slow.
const MAX_RELAY_COUNT: i64 = 64;

/// The copies for all backup relays take the publisher's uplink at most the delay bound divided by this. Its proof may follow them.
const UPLOAD_TIME_DIVISOR: i64 = 8;

/// A relay sends its request once it has received no new chunk for the delay bound divided by this.
const IDLE_TIME_DIVISOR: i64 = 4;

/// A validator is served without a draw if it has the stake of one relay divided by this.
const LARGE_RELAY_FACTOR: Stake = 3;

#[derive(Saveable)]
struct Publication {
    payload: PayloadId,
    published_at: NodeTime,
    /// The time until the first peer reported that it holds the payload. The uplink has sent at least one copy in it.
    delivery_time: Option<Nanos>,
    /// Each request is answered once.
    served_relays: Vec<NodeId>,
}

#[derive(Saveable)]
pub(crate) struct BackupRelays {
    topic: Topic,
    /// Those of this node since the latest observation deadline.
    publications: Vec<Publication>,
}

/// Equal stakes leave enough honest peers, and unpaced `whole` gossip models gossipsub as it is. A lower `max_count` selects a subset.
fn is_backup_relay(config: &Config, payload: &PayloadId, publisher: NodeId, node: NodeId, max_count: i64) -> bool {
    let is_gossipsub = config.gossip.is_unpaced && config.gossip.mode == GossipMode::Whole;
    if config.stakes.is_none() || is_gossipsub || !config.is_validator(node) {
        return false;
    }
    let copy_time = config.get_upload_time(publisher, payload.length as usize).max(1);
    let mean_count = (config.get_delay_bound() / UPLOAD_TIME_DIVISOR / copy_time).min(max_count);
    draws::is_backup_relay(config, node, payload.slot, mean_count as usize)
}

/// Returns the publisher of `entry` if this node is one of its backup relays, and lacks a chunk.
fn find_source<State>(context: &Context, entry: &Entry<State>) -> Option<NodeId> {
    entry.builder.filter(|&builder| {
        !entry.assembly.is_complete()
            && is_backup_relay(context.config, &entry.assembly.id, builder, context.node, MAX_RELAY_COUNT)
    })
}

impl BackupRelays {
    pub fn new(topic: Topic) -> BackupRelays {
        BackupRelays { topic, publications: Vec::new() }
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
    pub fn send_requests<State>(&self, context: &mut Context, entries: &[Entry<State>], slot: Slot) {
        let config = context.config;
        let idle_time = config.timing.round_to_tick(config.get_delay_bound() / IDLE_TIME_DIVISOR);
        let mut next_time = NodeTime::MAX;
        for entry in entries.iter().filter(|entry| entry.assembly.id.slot == slot && !entry.is_congested) {
            let Some(publisher) = find_source(context, entry) else { continue };
            let request_time = entry.last_received_at.saturating_add(idle_time);
            if request_time <= context.now {
                context.send(publisher, Message::Gossip(GossipMessage::BackupRequest(entry.assembly.id)));
            } else {
                next_time = next_time.min(request_time);
            }
        }
        if next_time < self.topic.get_deadline(config, slot) {
            context.set_timer(next_time, Timer::Gossip(GossipTimer::Overdue(slot)));
        }
    }

    pub fn record_publication(&mut self, context: &Context, payload: PayloadId) {
        self.publications.push(Publication {
            payload,
            published_at: context.now,
            delivery_time: None,
            served_relays: Vec::new(),
        });
    }

    /// Call for every control message about `entry`. A request does not stand, so it does not speed up a proof that is published later.
    pub fn handle_control<State>(
        &mut self,
        context: &mut Context,
        entry: &Entry<State>,
        from: NodeId,
        message: &GossipMessage,
    ) {
        let (config, assembly) = (context.config, &entry.assembly);
        let Some(publication) = self.publications.iter_mut().find(|it| it.payload == assembly.id) else { return };
        match (message, publication.delivery_time) {
            (GossipMessage::IDontWant(_), None) => {
                publication.delivery_time = Some(context.now.signed_duration_since(publication.published_at).max(1));
            }
            (GossipMessage::BackupRequest(_), Some(delivery_time)) if config.is_validator(from) => {
                // A node is not told of a `bandwidth` fault, so the configured uplink may be too high.
                let max_count = (config.get_delay_bound() / delivery_time).min(MAX_RELAY_COUNT);
                // Few validators are this large, and each can make the block a no-op, so they do not depend on the draw.
                let is_large =
                    LARGE_RELAY_FACTOR * max_count as Stake * config.get_stake(from) >= config.get_total_stake();
                let max_count = if is_large { MAX_RELAY_COUNT } else { max_count };
                if context.now < self.topic.get_deadline(config, assembly.id.slot)
                    && is_backup_relay(config, &assembly.id, context.node, from, max_count)
                    && !publication.served_relays.contains(&from)
                {
                    publication.served_relays.push(from);
                    (0..assembly.chunk_count).for_each(|index| assembly.send_chunk(context, from, index));
                }
            }
            _ => {}
        }
    }

    /// Call at every observation deadline, after which no request for that slot is answered.
    pub fn handle_deadline(&mut self) {
        self.publications.clear();
    }
}
