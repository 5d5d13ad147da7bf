//! F1 to F6: a valid proof that one honest node holds reaches every other.
//!
//! Each group has two proof relays. They send the proof to their members and to the relays of a few other groups, so
//! that it reaches every group within two further hops. Every other holder hands it to those relays. Where proofs are
//! gossiped, the relays act only after the deadline, and only on a proof that gossip may not have delivered yet.

use crate::aggregation::Groups;
use crate::chain::{Chain, Entry};
use slotsim_spec::ProposerRules;
use slotsim_spec::forwarding::{self, ProofStatus};
use slotsim_types::{
    Announcement, BlockRef, Config, Context, Message, NodeId, NodeTime, Proof, ProofTimer, Slot, Timer,
};
use std::sync::Arc;

/// F1: relays a proof for its builder. It is sent before its signature is checked, as it may precede its block.
pub fn relay_published_proof(
    context: &mut Context,
    groups: &Groups,
    chain: &mut Chain,
    proof: Arc<Proof>,
    received_at: NodeTime,
) {
    let block = proof.claim.block;
    if find_status(context, groups, chain, &block).is_some_and(|status| forwarding::check_relaying(status).is_err()) {
        return;
    }
    send_to_group(context, groups, &proof);
    chain.import_proof(context, proof.clone(), received_at);
    if let Some(entry) = chain.tree.find_entry_mut(&block).filter(|entry| entry.get_proof() == Some(&proof)) {
        answer_queries(context, entry);
        entry.forwarding.is_forwarded = true;
        offer_to_other_groups(context, groups, chain, &proof);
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
    let Some(entry) = chain.tree.find_entry_mut(&block).filter(|entry| entry.get_proof() == Some(&proof)) else {
        return;
    };
    answer_queries(context, entry);
    if context.config.has_gossiped_proofs() {
        // F6: the next proposer counts on a relay's copies (A2).
        let is_relay = || find_relay_index(context, groups, chain, block.slot).is_some();
        if !was_held
            && let Ok(time) = forwarding::check_gossip_fallback(context.config, block.slot, received_at, is_relay)
        {
            context.set_timer(time.max(context.now), Timer::Proof(ProofTimer::Forward, block.slot));
        }
        return;
    }
    let is_from_validator = from != context.node && context.config.is_validator(from);
    entry.forwarding.is_received_from_group |= is_from_validator && groups.are_in_one_group(from, context.node);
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

fn find_status(context: &Context, groups: &Groups, chain: &Chain, block: &BlockRef) -> Option<ProofStatus> {
    chain.tree.find_entry(block).map(|entry| ProofStatus {
        slot: block.slot,
        is_relay: find_relay_index(context, groups, chain, block.slot).is_some(),
        has_proof: entry.proof.is_some(),
        is_forwarded: entry.forwarding.is_forwarded,
        is_received_from_group: entry.forwarding.is_received_from_group,
    })
}

fn forward_proof(context: &mut Context, groups: &Groups, chain: &mut Chain, block: &BlockRef) {
    let Some(status) = find_status(context, groups, chain, block) else { return };
    let Some(Entry { proof: Some((proof, _)), forwarding, .. }) = chain.tree.find_entry_mut(block) else { return };
    if forwarding::check_forwarding(status).is_err() {
        return;
    }
    forwarding.is_forwarded = true;
    let proof = proof.clone();
    if status.is_relay {
        send_to_group(context, groups, &proof);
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

fn send_to_group(context: &mut Context, groups: &Groups, proof: &Arc<Proof>) {
    for &member in &groups.get_group(context.node).members {
        if member != context.node {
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
    for successor in forwarding::iter_successor_groups(group_index, groups.groups.len()) {
        for (index, relay) in list_relays(groups, chain, successor, slot).into_iter().enumerate() {
            // The alternation joins the two sets of relays into one graph.
            if own_index.is_none_or(|own_index| index == (own_index + successor) % 2) {
                offer_proof(context, relay, proof);
            }
        }
    }
}

fn offer_proof(context: &mut Context, peer: NodeId, proof: &Arc<Proof>) {
    if forwarding::check_proof_push(context.config).is_ok() {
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

/// Asks a few validators for the proof of `entry`, unless this node has it.
pub fn query_proof(context: &mut Context, entry: &Entry) {
    let block = entry.reference;
    if entry.proof.is_none() {
        for validator in forwarding::iter_proof_sources(context.config, context.node, block.slot) {
            context.send(validator, Message::ProofQuery(block));
        }
    }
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

pub fn is_large_proof_relay(config: &Config, groups: &Groups, chain: &Chain, node: NodeId, slot: Slot) -> bool {
    let is_relay =
        || groups.get_group_index(node).is_some_and(|index| list_relays(groups, chain, index, slot).contains(&node));
    forwarding::check_proposer_query(config, slot, is_relay).is_ok()
}

pub fn handle_query(context: &mut Context, chain: &mut Chain, peer: NodeId, block: &BlockRef) {
    if let Some(entry) = chain.tree.find_entry_mut(block)
        && !entry.forwarding.waiting_peers.contains(&peer)
    {
        entry.forwarding.waiting_peers.push(peer);
        answer_queries(context, entry);
    }
}

fn answer_queries(context: &mut Context, entry: &mut Entry) {
    let Some((proof, _)) = &entry.proof else { return };
    for peer in entry.forwarding.waiting_peers.drain(..) {
        if forwarding::is_urgent_requester(context.config, peer, entry.reference.slot) {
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
    if forwarding::check_proof_query(head.reference.slot, head.proof.is_some()).is_ok() {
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
            (ProofTimer::Verification | ProofTimer::GossipHeartbeat | ProofTimer::GossipRepair, _) => {}
        }
    }
}
