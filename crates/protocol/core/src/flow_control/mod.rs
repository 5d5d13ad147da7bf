//! Flow control of a node's downlink: one budget for all data that the node has requested and not received, and a pause of
//! its peers' pushes.
//!
//! Gossip, rebuilds, repair and downloads each repeat a request after a timeout that follows the link's usual rate. On a
//! slower link their responses would queue in the senders' connections for many slots. A request that the budget withholds
//! is like a lost one, so its sender repeats it later.

mod rate;
mod traffic;

use rate::RateMeter;
use slotsim_state::Saveable;
use slotsim_types::{
    Bitmap, Config, Context, GossipMessage, GossipMode, Message, Nanos, NodeId, NodeTime, Output, Priority,
};
use std::collections::BTreeMap;

/// A pause of pushes ends after this many slots, unless the peer renews it.
const PAUSE_SLOTS: Nanos = 2;

/// Unpaced `whole` gossip models gossipsub as it is, which has neither a budget nor pauses.
#[inline]
pub fn is_disabled(config: &Config) -> bool {
    config.gossip.is_unpaced && config.gossip.mode == GossipMode::Whole
}

/// The bytes that were requested between two observation deadlines, and have not arrived.
#[derive(Default, Saveable)]
struct OutstandingBytes {
    /// Keyed by the peer and the [`Priority`] of the response.
    connections: BTreeMap<(NodeId, u8), u64>,
    /// Indexed by [`Priority`].
    totals: [u64; 4],
}

impl OutstandingBytes {
    fn add_request(&mut self, peer: NodeId, priority: Priority, byte_count: u64) {
        *self.connections.entry((peer, priority as u8)).or_default() += byte_count;
        self.totals[priority as usize] += byte_count;
    }

    /// Returns the part of `byte_count` that was not outstanding.
    #[inline]
    fn remove_response(&mut self, peer: NodeId, priority: Priority, byte_count: u64) -> u64 {
        if self.totals[priority as usize] == 0 {
            return byte_count;
        }
        let Some(outstanding) = self.connections.get_mut(&(peer, priority as u8)) else { return byte_count };
        let removed = byte_count.min(*outstanding);
        *outstanding -= removed;
        self.totals[priority as usize] -= removed;
        byte_count - removed
    }
}

#[derive(Default, Saveable)]
pub struct FlowControl {
    meter: RateMeter,
    /// Of the previous slot and of this one. An older request counts as lost, because a link queues a message for a slot.
    outstanding: [OutstandingBytes; 2],
    /// While an overdue retrieval of a client has the downlink, the peers that were asked to pause their pushes.
    reservation: Option<Box<Reservation>>,
    /// The peers to which this node pushes nothing, each with the time of its request.
    paused_peers: Vec<(NodeId, NodeTime)>,
    /// A builder without its state cannot bid. Gossip then gets no share of the budget, which the recovery needs.
    pub is_recovering_state: bool,
}

#[derive(Default, Saveable)]
struct Reservation {
    paused_senders: Bitmap,
    /// Those that were asked since the latest observation deadline.
    renewed_senders: Bitmap,
}

impl Reservation {
    fn pause_sender(&mut self, context: &mut Context, peer: NodeId) {
        if peer != context.node && self.renewed_senders.insert(peer) {
            self.paused_senders.insert(peer);
            context.send(peer, Message::PushPause(true));
        }
    }

    /// Any builder may push the next shard. Other peers are asked from the first gossip message in either direction.
    fn renew_pauses(&mut self, context: &mut Context) {
        self.renewed_senders = Bitmap::default();
        for peer in self.paused_senders.clone().iter().chain(context.config.iter_builders()) {
            self.pause_sender(context, peer);
        }
    }
}

impl FlowControl {
    /// Returns whether the downlink has been the bottleneck in the last few slots.
    pub fn is_saturated(&self, context: &Context) -> bool {
        self.meter.get_slot_capacity(context).is_some()
    }

    /// Returns the bytes that the downlink carries in a slot, if it is saturated.
    pub fn get_slot_capacity(&self, context: &Context) -> Option<u64> {
        self.meter.get_slot_capacity(context)
    }

    pub fn is_reserved(&self) -> bool {
        self.reservation.is_some()
    }

    /// While `is_reserved`, this node requests only the data of its clients' retrievals, and asks its peers to push no data.
    /// It then misses votes or bids, and keeps the promise of availability.
    pub fn set_reserved(&mut self, context: &mut Context, is_reserved: bool) {
        if is_reserved && !self.is_reserved() && !is_disabled(context.config) {
            self.reservation.insert(Box::default()).renew_pauses(context);
        } else if let Some(reservation) = self.reservation.take_if(|_| !is_reserved) {
            reservation.paused_senders.iter().for_each(|peer| context.send(peer, Message::PushPause(false)));
        }
    }

    /// Call for every message that this node receives.
    #[inline]
    pub fn record_message(&mut self, context: &mut Context, from: NodeId, received_at: NodeTime, message: &Message) {
        let config = context.config;
        if let Message::PushPause(is_paused) = message {
            self.paused_peers.retain(|&(peer, _)| peer != from);
            self.paused_peers.extend(is_paused.then_some((from, context.now)));
        } else if traffic::is_data(config, message) && from != context.node && !is_disabled(config) {
            let (priority, byte_count) = (message.get_priority(config), message.get_wire_size(config) as u64);
            self.meter.record_message(config.timing.slot_duration, (from, received_at), priority, byte_count);
            let [previous, current] = &mut self.outstanding;
            current.remove_response(from, priority, previous.remove_response(from, priority, byte_count));
        }
        if let Some(reservation) = &mut self.reservation
            && (matches!(message, Message::Gossip(_) | Message::ProofGossip(_))
                || message.get_priority(config) == Priority::Bulk)
        {
            reservation.pause_sender(context, from);
        }
    }

    /// Removes the requests that exceed the budget, and the data for paused peers, from the outputs after `first_index`.
    #[inline]
    pub fn filter_outputs(&mut self, context: &mut Context, first_index: usize) {
        let mut outputs = std::mem::take(context.outputs);
        let is_withheld = |output: &mut Output| match output {
            Output::Send { to, message } => *to != context.node && !self.admit_message(context, *to, message),
            _ => false,
        };
        outputs.extract_if(first_index.., is_withheld).for_each(drop);
        *context.outputs = outputs;
        if let Some(reservation) = &mut self.reservation {
            // A peer that this node grafts or subscribes to starts to push.
            let find_peer = |output: &Output| match output {
                Output::Send { to, message: Message::Gossip(_) | Message::ProofGossip(_) } => Some(*to),
                _ => None,
            };
            let peers: Vec<NodeId> = context.outputs[first_index..].iter().filter_map(find_peer).collect();
            peers.into_iter().for_each(|peer| reservation.pause_sender(context, peer));
        }
    }

    #[inline]
    fn admit_message(&mut self, context: &Context, to: NodeId, message: &Message) -> bool {
        if !self.paused_peers.is_empty() && message.get_priority(context.config) == Priority::Bulk {
            let timeout = PAUSE_SLOTS * context.config.timing.slot_duration;
            return self.paused_peers.iter().all(|&(peer, at)| peer != to || context.has_timed_out(at, timeout));
        }
        let Some((priority, byte_count)) = traffic::estimate_response(context, to, message) else { return true };
        // A response does not wait for those of a lower priority.
        let queued_bytes: u64 = self.outstanding.iter().flat_map(|it| &it.totals[..=priority as usize]).sum();
        let has_room = self.meter.get_slot_capacity(context).is_none_or(|capacity| match message {
            // The download of a state has a window of its own, and a withheld request would stop it for a long timeout.
            Message::SnapshotRequest { .. } => true,
            Message::Gossip(_) if self.is_recovering_state => false,
            // It follows a time without chunks, so the outstanding requests may be to peers that never answer.
            Message::Gossip(GossipMessage::BackupRequest(_)) => true,
            Message::ProofGossip(gossip) if matches!(gossip.message, GossipMessage::BackupRequest(_)) => true,
            // Gossipsub's requests are part of the overload that `whole` gossip models.
            Message::Gossip(_) | Message::ProofGossip(_) if context.config.gossip.mode == GossipMode::Whole => true,
            _ => queued_bytes < capacity,
        });
        let is_admitted = has_room && !self.is_reserved();
        if is_admitted {
            self.outstanding[1].add_request(to, priority, byte_count);
        }
        is_admitted
    }

    pub fn handle_deadline(&mut self, context: &mut Context) {
        self.outstanding[0] = std::mem::take(&mut self.outstanding[1]);
        let timeout = PAUSE_SLOTS * context.config.timing.slot_duration;
        self.paused_peers.retain(|&(_, paused_at)| !context.has_timed_out(paused_at, timeout));
        self.reservation.iter_mut().for_each(|reservation| reservation.renew_pauses(context));
    }

    pub fn expire_history(&mut self, context: &Context) {
        self.meter.expire_history(context);
    }
}

#[cfg(test)]
mod tests;
