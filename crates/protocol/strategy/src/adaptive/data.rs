//! A2: a proposer's estimates of whether a quorum can have the shards (V3) and the proof (V6) of a parent in time.

use crate::proposer::{BidStatus, ParentStatus};
use slotsim_spec::auction::list_timeouts;
use slotsim_types::{Availability, Nanos, View};

/// Returns whether a quorum can have the shards and the proof by the prevote deadline.
pub fn can_quorum_have_data(parent: &ParentStatus, bid: &BidStatus) -> bool {
    (parent.is_conclusive(bid) && !parent.has_late_evidence)
        || (can_quorum_have_shards(parent)
            && can_quorum_have_proof(parent)
            && (parent.is_payload_held || !has_shard_supply_failed(parent)))
}

pub fn has_timely_quorum(parent: &ParentStatus) -> bool {
    parent.config.is_quorum(&parent.timely_observers)
}

/// Returns whether honest nodes hold the payload and the proof. A committee's evidence does not show that, because all
/// of its signers may lie. Q `timely` observers include W honest ones. The proposer's own view counts only until a
/// `proven` block has failed, because samples can pass without enough shards.
pub fn has_data_source(parent: &ParentStatus) -> bool {
    has_timely_quorum(parent)
        || (parent.own_view == View::Timely && parent.last_proving_slot.is_none())
        || ((parent.config.has_small_proofs() || parent.arrivals.proof.is_some())
            && (parent.is_payload_held || (can_quorum_have_shards(parent) && !has_shard_supply_failed(parent))))
}

/// Returns whether a `proven` block has failed, and a quorum needs `late` validators. Bids and arrival times then show
/// no source of shards, because nodes that lacked the parent's certificate for two slots have evicted its payload.
fn has_shard_supply_failed(parent: &ParentStatus) -> bool {
    // An earlier block has failed before that eviction, and so for another reason.
    parent.last_proving_slot.is_some_and(|slot| slot > parent.block.slot + 2)
        && parent.config.blocks_quorum(&parent.late_observers)
}

/// Returns whether an honest builder or the proposer holds the payload, and so sends the missing shards (A5).
/// Some bids may come from accomplices of the parent's builder, so they count only beside the proposer's own arrival.
/// Samples are no such arrival, because that builder can answer the proposer's and withhold the other shards.
pub fn can_quorum_have_shards(parent: &ParentStatus) -> bool {
    let (config, is_full) = (parent.config, parent.config.availability == Availability::Full);
    match parent.proven_bidders.len() {
        // Gossip has the delay bound and the prevote round to reach the others from the `timely` validators.
        // Those may be Byzantine except a few holders, so it must also have reached half of the bidders.
        holder_count
            if is_full
                && is_conclusive_with_own_view(parent)
                && holder_count >= count_bidders_without_payload(parent) =>
        {
            true
        }
        0 if is_full => parent.is_payload_early() || is_timely_shard_source(parent),
        0 => can_supply_late_observers(parent, list_timeouts(config)[0]),
        holder_count => {
            holder_count + 1 == config.builder_count as usize
                || (parent.is_payload_early() && (is_full || parent.is_payload_held))
                || ((parent.arrivals.payload.is_some() || is_half_timely(parent)) && has_every_bidder_payload(parent))
                || is_timely_shard_source(parent)
        }
    }
}

/// Under `full`, a `timely` proposer sends the missing shards. If half of the validators are `timely`, gossip from
/// them is a second source, so the estimate of that upload need not meet the prevote deadline.
pub fn is_timely_shard_source(parent: &ParentStatus) -> bool {
    let is_timely = parent.own_view == View::Timely && parent.config.availability == Availability::Full;
    let send_offset = parent.now - parent.config.get_slot_start(parent.slot);
    is_timely && (can_supply_late_observers(parent, send_offset) || is_half_timely(parent))
}

pub fn has_every_bidder_payload(parent: &ParentStatus) -> bool {
    count_bidders_without_payload(parent) == 0
}

fn count_bidders_without_payload(parent: &ParentStatus) -> usize {
    parent.noop_bidders.subtract(&parent.proven_bidders).len()
}

/// Returns whether half of the validators had the parent's data at the previous deadline. Those observations replace
/// the arrivals of a proposer on a slow link. They count for one slot only, so false ones cost at most that slot.
pub fn is_half_timely(parent: &ParentStatus) -> bool {
    parent.block.slot + 1 == parent.slot && has_half_timely_observers(parent)
}

pub fn has_half_timely_observers(parent: &ParentStatus) -> bool {
    2 * parent.config.sum_stake(&parent.timely_observers) >= parent.config.get_total_stake()
}

/// Returns whether the `timely` observations would be conclusive if the proposer were `timely` too.
pub fn is_conclusive_with_own_view(parent: &ParentStatus) -> bool {
    let mut observers = parent.timely_observers.clone();
    observers.insert(parent.proposer);
    is_half_timely(parent) && parent.rule.is_conclusive(parent.config, &parent.create_timely_claim(observers))
}

fn can_supply_late_observers(parent: &ParentStatus, send_offset: Nanos) -> bool {
    parent.is_payload_held && can_send_shards(parent, parent.late_observers.len(), send_offset)
}

/// Returns whether `shard_count` shards arrive by the prevote deadline if they are sent `send_offset` into the slot.
pub fn can_send_shards(parent: &ParentStatus, shard_count: usize, send_offset: Nanos) -> bool {
    let config = parent.config;
    let shard_length = config.get_shard_length(parent.payload_length);
    let transfer_time = config.get_upload_time(parent.proposer, shard_count * shard_length as usize)
        + config.get_slow_start_time(shard_length.into());
    send_offset + config.get_delay_bound() / 3 + transfer_time <= config.timing.prevote_deadline
}

/// Returns whether Q observers have the proof, or can receive it by the prevote deadline.
pub fn can_quorum_have_proof(parent: &ParentStatus) -> bool {
    parent.config.has_small_proofs() || {
        let mut holders = parent.timely_observers.clone();
        holders.union_with(&parent.reachable_observers);
        parent.config.is_quorum(&holders)
    }
}

/// Returns whether `bid` names a large proof that validators may need, and that neither the proposer nor the proof
/// relays can send them.
pub fn lacks_proof(parent: &ParentStatus, bid: &BidStatus) -> bool {
    bid.claimed_view == View::Timely
        && !parent.config.has_small_proofs()
        && parent.arrivals.proof.is_none()
        && !parent.is_conclusive(bid)
        && !(is_half_timely(parent) && can_quorum_have_proof(parent))
}
