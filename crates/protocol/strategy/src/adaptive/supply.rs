//! A5: who sends the shards that `late` validators need for a `proven` block.

use super::data::{can_send_shards, has_every_bidder_payload, is_timely_shard_source};
use crate::proposer::{BidStatus, ParentStatus, ShardSupply};
use slotsim_spec::auction::list_timeouts;
use slotsim_types::{Availability, NodeId, View};

pub fn plan_shard_supply(parent: &ParentStatus, bid: &BidStatus) -> ShardSupply {
    let is_conclusive = parent.is_conclusive(bid);
    // False observations can make evidence conclusive. Under `sampling`, the `late` validators' own requests then
    // suffice only if the builders that they asked hold the payload.
    let has_other_source = parent.config.availability == Availability::Full
        || (!parent.proven_bidders.is_empty() && has_every_bidder_payload(parent));
    if (has_other_source && is_conclusive) || has_payload_spread(parent) {
        return ShardSupply::default();
    }
    // The shards are up to twice the payload, so the proposer's own uplink is the last resort.
    let own_recipients = if needs_own_shards(parent) && !is_conclusive { list_recipients(parent) } else { Vec::new() };
    ShardSupply { asks_builders: true, own_recipients }
}

/// Returns whether gossip has had a delay bound before the deadline to bring every validator the payload, from which
/// each derives its shard, and has brought it to every bidder. The bid of the parent's builder alone does not show that.
fn has_payload_spread(parent: &ParentStatus) -> bool {
    parent.config.availability == Availability::Full
        && parent.is_payload_early()
        && has_every_bidder_payload(parent)
        && (parent.config.builder_count == 1 || !parent.proven_bidders.is_empty())
}

/// Returns whether the proposer must send the missing shards, because the `proven` bids may all be accomplices'.
fn needs_own_shards(parent: &ParentStatus) -> bool {
    parent.proven_bidders.is_empty()
        || (is_timely_shard_source(parent) && !parent.is_payload_early() && !has_every_bidder_payload(parent))
}

/// Returns the `late` observers, and then the other validators if the uplink can deliver every shard in time. A false
/// observer reports `timely` without its shard, and the quorum needs it if a further validator is slow. Under `full`,
/// gossip brings it the payload.
fn list_recipients(parent: &ParentStatus) -> Vec<NodeId> {
    let (config, late_observers) = (parent.config, &parent.late_observers);
    let send_offset = parent.now - config.get_slot_start(parent.slot);
    let mut recipients = Vec::from_iter(late_observers.iter());
    if config.availability != Availability::Full
        && can_send_shards(parent, config.validator_count as usize, send_offset)
    {
        let is_remaining = |&node: &NodeId| node != parent.proposer && !late_observers.contains(node);
        recipients.extend(config.iter_validators().filter(is_remaining));
    }
    recipients
}

/// Returns whether the proposer's samples were early, and it could send the missing shards. Neither the bids nor the
/// observations show that enough shards exist, so only a rebuild does.
pub fn needs_payload(parent: &ParentStatus) -> bool {
    parent.own_view == View::Timely
        && parent.is_payload_early()
        && can_send_shards(parent, parent.late_observers.len(), list_timeouts(parent.config)[0])
}
