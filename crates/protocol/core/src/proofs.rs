//! F1 to F6 and F8: a valid proof that one honest node holds reaches every other.
//!
//! Each group has two proof relays. They send the proof to their members and to the relays of a few other groups, so
//! that it reaches every group within two further hops. Every other holder hands it to those relays. Where proofs are
//! gossiped, the relays act only after the deadline, and only on a proof that gossip may not have delivered yet.

use crate::aggregation::Groups;
use crate::backup_relays;
use crate::chain::{Chain, Entry, Forwarding};
use slotsim_spec::{ProposerRules, auction::list_timeouts, blocks::meets_proof_threshold, draws};
use slotsim_types::{
    Announcement, Bitmap, BlockRef, Config, Context, GossipMode, Message, NodeId, NodeTime, Output, Proof, ProofTimer,
    Slot, Timer,
};
use std::sync::Arc;

/// The validators that a builder or the next proposer asks for a missing proof. They are drawn by stake, so if a quorum is
/// timely, all of them are late once in 6,561.
const URGENT_QUERY_COUNT: u32 = 8;
const VALIDATOR_QUERY_COUNT: u32 = 2;

/// F6: returns whether relays omit the members that have a copy. If builders outnumber the validators, the builder sends
/// several validators the proof at once, and they exchange copies over the connections that blocks and votes need.
/// With several proof systems, a copy does not show that its holder has a complete proof.
pub fn tracks_holders(config: &Config) -> bool {
    config.gossip.mode == GossipMode::Whole
        && config.has_gossiped_proofs()
        && config.has_builder_majority()
        && config.proof_systems.is_none()
}

/// Returns the proof of which `message` is a copy or a gossip chunk.
pub fn find_carried_proof(message: &Message) -> Option<&Arc<Proof>> {
    if let Message::ProofGossip(gossip) = message { gossip.proof.as_ref() } else { message.get_proof() }
}

/// F6: spares the recipients of proofs in the outputs after `first_index` a relay's second copy.
pub fn record_recipients(context: &Context, chain: &mut Chain, first_index: usize) {
    if !tracks_holders(context.config) {
        return;
    }
    for output in &context.outputs[first_index..] {
        let Output::Send { to, message } = output else { continue };
        let proof = find_carried_proof(message);
        if let Some(entry) = proof.and_then(|proof| chain.tree.find_entry_mut(&proof.claim.block)) {
            entry.forwarding.holders.insert(*to);
        }
    }
}

/// F1: relays a proof for its builder. It is sent before its signature is checked, as it may precede its block.
pub fn relay_published_proof(
    context: &mut Context,
    groups: &Groups,
    chain: &mut Chain,
    proof: Arc<Proof>,
    received_at: NodeTime,
) {
    let block = proof.claim.block;
    // A retry asks further members, which is needless where the first relays were only slow.
    let is_redundant = chain.tree.find_entry(&block).is_some_and(|entry| {
        let forwarding = &entry.forwarding;
        let is_relay = find_relay_index(context, groups, chain, block.slot).is_some();
        entry.proof.is_some() && if is_relay { forwarding.is_forwarded } else { forwarding.is_received_from_group }
    });
    if is_redundant {
        return;
    }
    let entry =
        chain.tree.find_entry(&block).filter(|_| find_relay_index(context, groups, chain, block.slot).is_none());
    let first_index = entry.map_or(0, |entry| backup_relays::find_first_recipient_index(context, groups, entry));
    let children =
        entry.map_or(Vec::new(), |entry| backup_relays::list_tree_children(context, groups, entry, context.node));
    send_proof(context, &children, &proof);
    send_to_group(context, groups, &proof, &children.into_iter().collect(), first_index);
    chain.import_proof(context, proof.clone(), received_at);
    let Some(entry) = find_matching_entry(context.config, chain, &proof) else { return };
    entry.forwarding.relayed_systems |= proof.get_system_mask();
    let Some(proof) = entry.get_proof().cloned() else { return };
    answer_queries(context, entry);
    entry.forwarding.is_forwarded = true;
    send_unrelayed_systems(context, groups, &proof, &entry.forwarding);
    offer_to_other_groups(context, groups, chain, &proof);
}

fn find_matching_entry<'a>(config: &Config, chain: &'a mut Chain, proof: &Proof) -> Option<&'a mut Entry> {
    chain.tree.find_entry_mut(&proof.claim.block).filter(|entry| entry.has_matching_proof(config, proof))
}

/// Sends the group what it needs of the complete `proof`, besides the systems that this node has relayed.
fn send_unrelayed_systems(context: &mut Context, groups: &Groups, proof: &Arc<Proof>, forwarding: &Forwarding) {
    if forwarding.relayed_systems == 0 {
        send_to_group(context, groups, proof, &forwarding.holders, 0);
    } else if !meets_proof_threshold(context.config, forwarding.relayed_systems.count_ones() as usize)
        && let Some(remainder) = proof.select_systems(!forwarding.relayed_systems)
    {
        send_to_group(context, groups, &Arc::new(remainder), &forwarding.holders, 0);
    }
}

/// Imports a proof that this node was not asked to relay.
pub fn receive_proof(
    context: &mut Context,
    groups: &Groups,
    chain: &mut Chain,
    from: NodeId,
    proof: Arc<Proof>,
    received_at: NodeTime,
) {
    let block = proof.claim.block;
    let was_held = chain.tree.find_entry(&block).is_some_and(|entry| entry.proof.is_some());
    chain.import_proof(context, proof.clone(), received_at);
    let Some(entry) = find_matching_entry(context.config, chain, &proof) else { return };
    let is_from_validator = from != context.node && context.config.is_validator(from);
    let is_from_group = is_from_validator && groups.are_in_one_group(from, context.node);
    if is_from_group {
        entry.forwarding.group_systems |= proof.get_system_mask();
    }
    if entry.proof.is_none() {
        return;
    }
    answer_queries(context, entry);
    if context.config.has_gossiped_proofs() {
        // F6: the next proposer counts on a relay's copies (A2).
        let deadline = context.config.get_observation_deadline(block.slot);
        let is_recent = !was_held && received_at + context.config.get_delay_bound() > deadline;
        if is_recent && find_relay_index(context, groups, chain, block.slot).is_some() {
            context.set_timer(deadline.max(context.now), Timer::Proof(ProofTimer::Forward, block.slot));
        }
        return;
    }
    if let Some(proof) = entry.get_proof().filter(|_| !was_held && is_from_group) {
        let children = backup_relays::list_tree_children(context, groups, entry, from);
        send_proof(context, &children, proof);
    }
    entry.forwarding.is_received_from_group =
        meets_proof_threshold(context.config, entry.forwarding.group_systems.count_ones() as usize);
    let needs_timer = !was_held && !entry.forwarding.is_received_from_group;
    if is_from_validator && find_relay_index(context, groups, chain, block.slot).is_some() {
        forward_proof(context, groups, chain, &block);
    } else if needs_timer {
        schedule_forwarding(context, block.slot);
    }
}

/// F2: a proof from outside the group is forwarded after a timeout. A relay's copy usually arrives within it and
/// makes that needless, as after a builder's retry to every member.
pub fn schedule_forwarding(context: &mut Context, slot: Slot) {
    context.set_timer(context.now + context.config.timing.relay_timeout, Timer::Proof(ProofTimer::Forward, slot));
}

fn forward_proof(context: &mut Context, groups: &Groups, chain: &mut Chain, block: &BlockRef) {
    let is_relay = find_relay_index(context, groups, chain, block.slot).is_some();
    let Some(Entry { proof: Some((proof, _)), forwarding, .. }) = chain.tree.find_entry_mut(block) else { return };
    if (forwarding.is_received_from_group && !is_relay) || std::mem::replace(&mut forwarding.is_forwarded, true) {
        return;
    }
    let proof = proof.clone();
    if is_relay {
        send_unrelayed_systems(context, groups, &proof, forwarding);
    } else {
        let group_index = groups.get_group_index(context.node).unwrap_or(context.node.as_usize() % groups.groups.len());
        for relay in list_relays(groups, chain, group_index, block.slot) {
            offer_proof(context, relay, &proof);
        }
    }
    offer_to_other_groups(context, groups, chain, &proof);
}

pub fn list_relays(groups: &Groups, chain: &Chain, group_index: usize, slot: Slot) -> [NodeId; 2] {
    groups.groups[group_index].list_proof_relays(slot, &chain.tree.get_head_certificate().signers)
}

/// Returns which of its group's two proof relays this node is, if either.
fn find_relay_index(context: &Context, groups: &Groups, chain: &Chain, slot: Slot) -> Option<usize> {
    let relays = list_relays(groups, chain, groups.get_group_index(context.node)?, slot);
    relays.iter().position(|&relay| relay == context.node)
}

fn send_proof(context: &mut Context, recipients: &[NodeId], proof: &Arc<Proof>) {
    for &recipient in recipients {
        context.send(recipient, Message::Announcement(Announcement::Proof(proof.clone())));
    }
}

fn send_to_group(context: &mut Context, groups: &Groups, proof: &Arc<Proof>, holders: &Bitmap, first_index: usize) {
    let (last_members, first_members) = groups.get_group(context.node).members.split_at(first_index);
    for &member in first_members.iter().chain(last_members) {
        if member != context.node && !holders.contains(member) {
            context.send(member, Message::Announcement(Announcement::Proof(proof.clone())));
        }
    }
}

/// A relay offers the proof to one relay of each successor group, and its group's other relay to the other one. Any
/// other validator offers it to both.
fn offer_to_other_groups(context: &mut Context, groups: &Groups, chain: &Chain, proof: &Arc<Proof>) {
    let Some(group_index) = groups.get_group_index(context.node) else { return };
    let slot = proof.claim.block.slot;
    let own_index = find_relay_index(context, groups, chain, slot);
    for successor in groups.iter_successors(group_index) {
        for (index, relay) in list_relays(groups, chain, successor, slot).into_iter().enumerate() {
            // The alternation joins the two sets of relays into one graph.
            if own_index.is_none_or(|own_index| index == (own_index + successor) % 2) {
                offer_proof(context, relay, proof);
            }
        }
    }
}

/// F4: a large proof is sent only on request, because most recipients have it or are about to.
fn offer_proof(context: &mut Context, peer: NodeId, proof: &Arc<Proof>) {
    if context.config.has_small_proofs() {
        context.send(peer, Message::Announcement(Announcement::Proof(proof.clone())));
    } else {
        context.send(peer, Message::ProofOffer(proof.claim.block));
    }
}

/// F4: a relay requests an offered proof at once. Any other member first leaves its relays the time to send it.
pub fn handle_offer(context: &mut Context, groups: &Groups, chain: &mut Chain, peer: NodeId, block: &BlockRef) {
    let is_relay = find_relay_index(context, groups, chain, block.slot).is_some();
    let Some(entry) = chain.tree.find_entry_mut(block).filter(|entry| entry.proof.is_none()) else { return };
    let forwarding = &mut entry.forwarding;
    if !forwarding.offering_peers.contains(&peer) {
        forwarding.offering_peers.push(peer);
    }
    match std::mem::replace(&mut forwarding.is_request_scheduled, true) {
        true => {}
        false if is_relay => request_offered_proof(context, entry),
        false => schedule_request(context, peer, block.slot),
    }
}

/// Sets the timer for the next request to when a copy from `peer` would have arrived.
fn schedule_request(context: &mut Context, peer: NodeId, slot: Slot) {
    let timeout = context.config.timing.relay_timeout + context.config.get_proof_transfer_time(peer, 1);
    context.set_timer(context.now + timeout, Timer::Proof(ProofTimer::Request, slot));
}

fn request_offered_proof(context: &mut Context, entry: &mut Entry) {
    let forwarding = &mut entry.forwarding;
    forwarding.is_request_scheduled = entry.proof.is_none() && !forwarding.offering_peers.is_empty();
    if forwarding.is_request_scheduled {
        let peer = forwarding.offering_peers.remove(0);
        context.send(peer, Message::ProofRequest(entry.reference));
        schedule_request(context, peer, entry.reference.slot);
    }
}

/// F3: asks a few validators for the proof of `entry`, unless this node has it. Each validator asks the next ones by
/// id, so that a sole holder is asked too.
pub fn query_proof(context: &mut Context, entry: &Entry) {
    let (config, node, block) = (context.config, context.node, entry.reference);
    if entry.proof.is_some() {
        return;
    }
    let send_query = |source| context.send(source, Message::ProofQuery(block));
    if is_urgent_requester(config, node, block.slot) {
        let query_count = get_urgent_query_count(config, node) as usize;
        draws::iter_proof_sources(config, node, block.slot).take(query_count).for_each(send_query);
    } else {
        let offsets = 1..=VALIDATOR_QUERY_COUNT.min(config.validator_count - 1);
        offsets.map(|offset| NodeId((node.0 + offset) % config.validator_count)).for_each(send_query);
    }
}

/// F3: before the deadline, asks the next group's proof relays for a missing proof of `slot`. This validator's own may
/// have failed after their acknowledgements, which ended the builder's retries. F8: a backup relay asks the builder too.
pub fn query_next_group(context: &mut Context, groups: &Groups, chain: &Chain, slot: Slot) {
    let (config, node) = (context.config, context.node);
    let Some(group_index) = groups.get_group_index(node).filter(|_| !config.has_gossiped_proofs()) else { return };
    for entry in chain.tree.get_slot_entries(slot).iter().filter(|entry| entry.proof.is_none()) {
        for relay in list_relays(groups, chain, (group_index + 1) % groups.groups.len(), slot) {
            context.send(relay, Message::ProofQuery(entry.reference));
        }
        backup_relays::query_builder(context, entry);
    }
}

/// Under `whole` gossip the bids reach a proposer behind the answers, so those may take half of the time until A4's
/// timeout for bids.
fn get_urgent_query_count(config: &Config, node: NodeId) -> u32 {
    if config.gossip.mode != GossipMode::Whole || config.is_builder(node) {
        return URGENT_QUERY_COUNT;
    }
    let copy_time = config.get_download_time(node, config.proof_wire_bytes as usize).max(1);
    let [_, bid_timeout] = list_timeouts(config);
    let copy_count = (config.get_delay_bound() + bid_timeout) / 2 / copy_time;
    copy_count.clamp(VALIDATOR_QUERY_COUNT.into(), URGENT_QUERY_COUNT.into()) as u32
}

/// Returns whether `node` has no time for an offer and a request, because its bid or its block must follow the proof of
/// `slot`. A small proof reaches the proposer inside the bids.
fn is_urgent_requester(config: &Config, node: NodeId, slot: Slot) -> bool {
    config.is_builder(node) || (!config.has_small_proofs() && config.is_proposer_candidate(slot + 1, node))
}

/// F5: at the deadline of `slot`, a proof relay asks the next proposer for a large proof that it lacks, and that proposer
/// asks other validators.
pub fn query_large_proof(context: &mut Context, groups: &Groups, chain: &Chain, slot: Slot) {
    for entry in chain.tree.get_slot_entries(slot) {
        let (config, node) = (context.config, context.node);
        if !config.has_small_proofs() && config.iter_proposers(slot + 1, &entry.block).any(|it| it == node) {
            query_proof(context, entry);
        }
        if entry.proof.is_none() && is_large_proof_relay(context.config, groups, chain, context.node, slot) {
            for proposer in context.config.iter_proposers(slot + 1, &entry.block) {
                context.send(proposer, Message::ProofQuery(entry.reference));
            }
        }
    }
}

/// F3 and F5: call when a block of `slot` has arrived, to send the queries whose time it has missed. After its deadline, the
/// next block can still use the proof.
#[inline]
pub fn query_proof_of_late_block(context: &mut Context, groups: &Groups, chain: &Chain, slot: Slot) {
    let config = context.config;
    let deadline = config.get_observation_deadline(slot);
    if (deadline - config.get_delay_bound()..deadline).contains(&context.now) {
        query_next_group(context, groups, chain, slot);
    } else if (deadline..config.get_prevote_deadline(slot + 1)).contains(&context.now) {
        query_large_proof(context, groups, chain, slot);
    }
}

pub fn is_large_proof_relay(config: &Config, groups: &Groups, chain: &Chain, node: NodeId, slot: Slot) -> bool {
    !config.has_small_proofs()
        && groups.get_group_index(node).is_some_and(|index| list_relays(groups, chain, index, slot).contains(&node))
}

/// F3: returns whether a query that arrives now is from [`query_next_group`]. Such a query does not stand, because the
/// relays of `peer` deliver a proof that is released later.
pub fn is_early_query(context: &Context, peer: NodeId, slot: Slot) -> bool {
    let config = context.config;
    config.is_validator(peer) && context.now < config.get_observation_deadline(slot) - config.get_delay_bound() / 2
}

pub fn handle_query(context: &mut Context, groups: &Groups, chain: &mut Chain, peer: NodeId, block: &BlockRef) {
    let Some(entry) = chain.tree.find_entry_mut(block) else { return };
    if entry.block.builder == context.node {
        backup_relays::answer_query(context, groups, entry, peer);
    } else if (entry.proof.is_some() || !is_early_query(context, peer, block.slot))
        && !entry.forwarding.waiting_peers.contains(&peer)
    {
        entry.forwarding.waiting_peers.push(peer);
        answer_queries(context, entry);
    }
}

fn answer_queries(context: &mut Context, entry: &mut Entry) {
    let Some((proof, _)) = &entry.proof else { return };
    for peer in entry.forwarding.waiting_peers.drain(..) {
        if is_urgent_requester(context.config, peer, entry.reference.slot) {
            context.send(peer, Message::Announcement(Announcement::Proof(proof.clone())));
        } else {
            offer_proof(context, peer, proof);
        }
    }
}

/// F3: at an observation deadline, schedules a validator's query for the head's proof. A proof that is only slightly
/// late arrives before it.
pub fn schedule_query(context: &mut Context, chain: &Chain) {
    let head = chain.tree.get_head();
    if head.proof.is_none() && head.reference.slot != Slot::GENESIS {
        let at = context.now + context.config.timing.relay_timeout;
        context.set_timer(at, Timer::Proof(ProofTimer::Query, head.reference.slot));
    }
}

pub fn handle_timer(context: &mut Context, groups: &Groups, chain: &mut Chain, timer: ProofTimer, slot: Slot) {
    for index in 0..chain.tree.get_slot_entries(slot).len() {
        let entry = &mut chain.tree.get_slot_entries_mut(slot)[index];
        match (timer, entry.reference) {
            (ProofTimer::Forward, block) => forward_proof(context, groups, chain, &block),
            (ProofTimer::Query, _) => query_proof(context, entry),
            (ProofTimer::Request, _) => request_offered_proof(context, entry),
            (
                ProofTimer::Verification
                | ProofTimer::GossipHeartbeat
                | ProofTimer::GossipRepair { .. }
                | ProofTimer::GossipOverdue,
                _,
            ) => {}
        }
    }
}
