//! Standing subscriptions, which replace failed parents.
//!
//! They are soft state: one that is lost, refused or part of a cycle costs a repair in the next slot, which selects
//! another source. One whose subscriber has failed expires.

use super::{forest::PUBLISHER, stripes::Stripes};
use crate::members::{get_transmission_time, get_uplink};
use slotsim_state::Saveable;
use slotsim_types::{Context, GossipMessage, Message, NodeId, Slot, StripeMask};

const RENEWAL_SLOT_COUNT: u64 = 8;

/// A subscription outlasts one lost renewal.
const LEASE_SLOT_COUNT: u64 = 2 * RENEWAL_SLOT_COUNT + 1;

/// The copies of a payload that a node pushes to subscribers are those that its uplink sends in one `relay_timeout`,
/// within these limits.
const MIN_COPY_COUNT: i64 = 2;
const MAX_COPY_COUNT: i64 = 16;

/// One end of a subscription.
#[derive(Saveable)]
struct Lease {
    peer: NodeId,
    stripe: u32,
    renewed_in: Slot,
}

/// The peers to which this node pushes, besides its children.
#[derive(Default, Saveable)]
pub(super) struct Subscribers(Vec<Lease>);

impl Subscribers {
    #[inline]
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    #[inline]
    pub fn iter_stripe(&self, stripe: u32) -> impl Iterator<Item = NodeId> {
        self.0.iter().filter(move |lease| lease.stripe == stripe).map(|lease| lease.peer)
    }

    /// Adds or renews a subscription, if the uplink has capacity for it.
    pub fn insert(&mut self, context: &Context, stripes: Stripes, peer: NodeId, stripe: u32) {
        self.remove(peer, stripe);
        let config = context.config;
        let copy_time =
            get_transmission_time(config, config.max_payload_bytes.into(), get_uplink(config, context.node));
        let copy_count = (config.timing.relay_timeout / copy_time.max(1)).clamp(MIN_COPY_COUNT, MAX_COPY_COUNT);
        if self.0.len() < copy_count as usize * stripes.count as usize {
            self.0.push(Lease { peer, stripe, renewed_in: context.get_slot() });
        }
    }

    pub fn remove(&mut self, peer: NodeId, stripe: u32) {
        self.0.retain(|lease| (lease.peer, lease.stripe) != (peer, stripe));
    }

    pub fn remove_expired(&mut self, slot: Slot) {
        self.0.retain(|lease| slot.0.abs_diff(lease.renewed_in.0) <= LEASE_SLOT_COUNT);
    }
}

/// The peers that push to this node in place of its parents. A peer may be [`PUBLISHER`].
#[derive(Default, Saveable)]
pub(super) struct Subscriptions {
    leases: Vec<Lease>,
    /// The stripes that a builder has pushed under the current subscription to [`PUBLISHER`].
    confirmed_stripes: StripeMask,
}

impl Subscriptions {
    pub fn is_empty(&self) -> bool {
        self.leases.is_empty()
    }

    /// Records that the subscription of `stripe` to [`PUBLISHER`], if there is one, has delivered.
    pub fn confirm_publisher(&mut self, stripe: u32) {
        if self.leases.iter().any(|lease| (lease.peer, lease.stripe) == (PUBLISHER, stripe)) {
            self.confirmed_stripes |= 1 << stripe;
        }
    }

    pub fn has_confirmed_publisher(&self, stripe: u32) -> bool {
        self.confirmed_stripes >> stripe & 1 == 1
    }

    pub fn replace(&mut self, context: &mut Context, stripe: u32, source: NodeId) {
        // Messages are unordered, so an `Unsubscribe` to the same source could undo the new subscription.
        self.leases.retain(|lease| (lease.peer, lease.stripe) != (source, stripe));
        self.cancel(context, stripe);
        send_to_source(context, source, GossipMessage::Subscribe(stripe as u8));
        self.leases.push(Lease { peer: source, stripe, renewed_in: context.get_slot() });
    }

    pub fn cancel(&mut self, context: &mut Context, stripe: u32) {
        self.confirmed_stripes &= !(1 << stripe);
        for lease in self.leases.extract_if(.., |lease| lease.stripe == stripe) {
            send_to_source(context, lease.peer, GossipMessage::Unsubscribe(stripe as u8));
        }
    }

    pub fn renew(&mut self, context: &mut Context) {
        for lease in &mut self.leases {
            if context.get_slot().0.abs_diff(lease.renewed_in.0) >= RENEWAL_SLOT_COUNT {
                lease.renewed_in = context.get_slot();
                send_to_source(context, lease.peer, GossipMessage::Subscribe(lease.stripe as u8));
            }
        }
    }
}

/// Sends `message` to `source`, or to every other builder if `source` is [`PUBLISHER`].
pub(super) fn send_to_source(context: &mut Context, source: NodeId, message: GossipMessage) {
    if source != PUBLISHER {
        return context.send(source, Message::Gossip(message));
    }
    let node = context.node;
    for builder in context.config.iter_builders().filter(|&builder| builder != node) {
        context.send(builder, Message::Gossip(message.clone()));
    }
}
