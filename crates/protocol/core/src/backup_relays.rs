//! F8: the fallback for proof relays that acknowledge a proof and do not forward it.
//!
//! The proof relays are the fastest validators, so all of them can be faulty at once. Backup relays are drawn by stake for each
//! slot instead. One that lacks the proof a delay bound before the deadline gets it from the builder, and relays it to its group.
//! Those three hops end by the deadline. A slot whose proof has arrived by then has none of these messages.

use crate::aggregation::Groups;
use crate::chain::Entry;
use slotsim_spec::draws;
use slotsim_types::{Announcement, BroadcastId, Config, Context, Message, Nanos, NodeId, NodeTime, Stake};

/// The mean number of backup relays in a group. With a third of each group's stake faulty, 2% of the groups have no honest one.
const RELAYS_PER_GROUP: usize = 6;

/// No broadcast has this id, so the builder ignores the acknowledgements of backup relays.
const UNTRACKED_BROADCAST_ID: BroadcastId = BroadcastId(0);

/// The copies for all backup relays take the builder's uplink at most half of the delay bound.
fn is_backup_relay(config: &Config, entry: &Entry, node: NodeId) -> bool {
    let copy_time = config.get_upload_time(entry.block.builder, config.proof_wire_bytes as usize).max(1);
    let copy_count = (config.get_delay_bound() / 2 / copy_time) as usize;
    let mean_count = copy_count.min(RELAYS_PER_GROUP * config.get_group_count());
    config.is_validator(node) && draws::is_backup_relay(config, node, entry.reference.slot, mean_count)
}

/// Returns the index of the member of its group to which this validator sends the proof of `entry` first. A large proof
/// takes long to reach a whole group, so the backup relays start at equal distances. Any other relay starts at 0.
pub fn find_first_recipient_index(context: &Context, groups: &Groups, entry: &Entry) -> usize {
    let (config, members) = (context.config, &groups.get_group(context.node).members);
    if config.has_small_proofs()
        || context.now < config.get_observation_deadline(entry.reference.slot) - config.get_delay_bound()
    {
        return 0;
    }
    let relays = members.iter().filter(|&&member| is_backup_relay(config, entry, member));
    let rank = relays.clone().position(|&relay| relay == context.node);
    rank.map_or(0, |rank| rank * members.len() / relays.count())
}

/// Returns the members to which this validator passes the large proof of `entry` that `source` has sent, in that order.
///
/// If one slow uplink cannot serve the group in time, the members form binomial trees below its slow backup relays. The fastest
/// members are the last leaves, because the proof relays that have failed are among them.
pub fn list_tree_children(context: &Context, groups: &Groups, entry: &Entry, source: NodeId) -> Vec<NodeId> {
    let (config, group) = (context.config, groups.get_group(context.node));
    let deadline = config.get_observation_deadline(entry.reference.slot);
    if config.has_small_proofs() || !(deadline - config.get_delay_bound()..deadline).contains(&context.now) {
        return Vec::new();
    }
    let get_group_upload_time =
        |node| config.get_upload_time(node, group.members.len() * config.proof_wire_bytes as usize);
    let max_upload_time = get_group_upload_time(group.get_proof_relay()).max(config.get_delay_bound() / 2);
    let is_slow = |node| get_group_upload_time(node) > max_upload_time;
    if !is_slow(source) {
        return Vec::new();
    }
    let (mut members, others): (Vec<_>, Vec<_>) =
        group.members.iter().rev().partition(|&&member| is_slow(member) && is_backup_relay(config, entry, member));
    let root_count = members.len();
    members.extend(others);
    let Some(index) = members.iter().position(|&member| member == context.node).filter(|_| root_count > 0) else {
        return Vec::new();
    };
    let holder_counts = std::iter::successors(Some(root_count), |count| Some(2 * count));
    holder_counts.skip_while(|&count| count <= index).map_while(|count| members.get(index + count).copied()).collect()
}

/// Asks the builder of `entry` for its proof, if this validator is a backup relay.
pub fn query_builder(context: &mut Context, entry: &Entry) {
    if is_backup_relay(context.config, entry, context.node) {
        context.send(entry.block.builder, Message::ProofQuery(entry.reference));
    }
}

/// Asks `peer` to relay the proof of `entry`, which is a block of this builder. The query does not stand.
pub fn answer_query(context: &mut Context, groups: &Groups, entry: &mut Entry, peer: NodeId) {
    let (config, Some((proof, published_at))) = (context.config, entry.proof.clone()) else { return };
    if !is_backup_relay(config, entry, peer) {
        return;
    }
    let relays = if config.has_small_proofs() {
        vec![peer]
    } else if is_forward_overdue(context, groups, entry, peer, published_at) {
        add_large_proof_query(config, groups, entry, peer)
    } else {
        Vec::new()
    };
    for relay in relays {
        let announcement = Announcement::Proof(proof.clone());
        context.send(relay, Message::Relay { id: UNTRACKED_BROADCAST_ID, announcement, skipped: None });
    }
}

/// Returns whether a proof relay of the group of `peer` has had the time to forward the proof since its acknowledgement. Further
/// copies of a large proof would delay those that the builder and the relays are still sending.
fn is_forward_overdue(context: &Context, groups: &Groups, entry: &Entry, peer: NodeId, published_at: NodeTime) -> bool {
    let mut acknowledgements = entry.forwarding.acknowledgements.iter();
    acknowledgements.rfind(|&&(relay, _)| groups.are_in_one_group(relay, peer)).is_some_and(
        |&(relay, acknowledged_at)| {
            let (config, copy_count) = (context.config, groups.get_group(peer).members.len() - 1);
            // A group is within a region, so its round trips are mostly below the network's mean.
            let round_count = config.transport.count_slow_start_rounds(config.proof_wire_bytes.into());
            let transfer_time = config.get_upload_time(relay, copy_count * config.proof_wire_bytes as usize)
                + Nanos::from(round_count) * config.gossip.round_trip_time.min(config.timing.relay_timeout / 2);
            acknowledged_at >= published_at && acknowledged_at + transfer_time <= context.now
        },
    )
}

/// Returns the backup relays to answer after the query of `peer`: none until those that have asked hold over half of the stake
/// of their group's backup relays. Fewer queries show slow connections rather than failed proof relays.
fn add_large_proof_query(config: &Config, groups: &Groups, entry: &mut Entry, peer: NodeId) -> Vec<NodeId> {
    if entry.forwarding.waiting_peers.contains(&peer) {
        return Vec::new();
    }
    entry.forwarding.waiting_peers.push(peer);
    let members = groups.get_group(peer).members.iter().copied();
    let relays: Vec<_> = members.filter(|&member| is_backup_relay(config, entry, member)).collect();
    let requesters: Vec<_> = relays.iter().copied().filter(|it| entry.forwarding.waiting_peers.contains(it)).collect();
    let [total_stake, requester_stake] =
        [&relays, &requesters].map(|nodes| nodes.iter().map(|&node| config.get_stake(node)).sum::<Stake>());
    if 2 * (requester_stake - config.get_stake(peer)) > total_stake {
        vec![peer]
    } else if 2 * requester_stake > total_stake {
        requesters
    } else {
        Vec::new()
    }
}
