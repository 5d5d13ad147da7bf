//! How a proof enters a node: as one message or through gossip (F6), and then after its verification time (F7).

use crate::aggregation::Groups;
use crate::chain::Chain;
use crate::{Protocol, proofs};
use slotsim_gossip::ProofGossip;
use slotsim_spec::blocks;
use slotsim_state::Saveable;
use slotsim_types::{
    Blob, BlockRef, Config, Context, Event, GossipMessage, GossipMode, Nanos, NodeId, NodeTime, Proof,
    ProofGossipMessage, ProofTimer, Slot, Timer,
};
use std::{collections::VecDeque, sync::Arc};

/// The copies of a proof from one peer that may be in verification. Further ones are dropped.
const MAX_PENDING_COPY_COUNT: usize = 4;
/// The blocks whose late proofs are still reported. A slot's row is final three slots after its save.
const MAX_UNPROVEN_BLOCK_COUNT: usize = 4;

#[derive(Saveable)]
pub enum ProofInput {
    /// The builder asks this node to relay the proof (F1).
    Published(Arc<Proof>),
    Forwarded(Arc<Proof>),
    /// Every chunk has arrived through gossip.
    Assembled(Arc<Proof>),
    Gossip(Box<ProofGossipMessage>),
}

impl ProofInput {
    fn get_proof(&self) -> Option<&Arc<Proof>> {
        match self {
            ProofInput::Published(proof) | ProofInput::Forwarded(proof) | ProofInput::Assembled(proof) => Some(proof),
            ProofInput::Gossip(gossip) => gossip.proof.as_ref(),
        }
    }
}

/// F7: the systems of one proof are verified in parallel.
fn get_verification_time(config: &Config, proof: &Proof) -> Nanos {
    proof.iter_signatures().map(|(index, _)| config.get_proof_system_costs(index).1).fold(0, Nanos::max)
}

#[derive(Saveable)]
pub struct ProofReceiver {
    /// `None` unless [`slotsim_types::Config::has_gossiped_proofs`].
    pub gossip: Option<Box<ProofGossip>>,
    /// The sender and the end of the verification of each input. Each has one timer, and they fire in this order.
    pending_inputs: VecDeque<(NodeId, NodeTime, ProofInput)>,
}

impl ProofReceiver {
    pub fn new(protocol: &Protocol, node: NodeId) -> ProofReceiver {
        let gossip = protocol.proof_overlay.as_ref().map(|overlay| Box::new(ProofGossip::new(overlay, node)));
        ProofReceiver { gossip, pending_inputs: VecDeque::new() }
    }

    /// At the observation deadline of `slot`, remembers its blocks that lack a proof.
    pub fn add_unproven_blocks(chain: &mut Chain, slot: Slot) {
        for entry in chain.tree.get_slot_entries(slot).iter().filter(|entry| entry.proof.is_none()) {
            chain.unproven_blocks.truncate(MAX_UNPROVEN_BLOCK_COUNT - 1);
            chain.unproven_blocks.push_front((entry.block.clone(), entry.get_partial_systems()));
        }
    }

    /// Reports the first valid proof of a block that has left the tree. The protocol has no use for that proof.
    fn report_pruned_proof(context: &mut Context, chain: &mut Chain, proof: &Proof, received_at: NodeTime) {
        let block = proof.claim.block;
        if block.slot < chain.get_tip_slot()
            && received_at > context.config.get_observation_deadline(block.slot)
            && let Some(index) = chain.unproven_blocks.iter().position(|(unproven, _)| unproven.get_ref() == block)
            && blocks::validate_proof(context, proof, &chain.unproven_blocks[index].0).is_ok()
        {
            let systems = &mut chain.unproven_blocks[index].1;
            *systems |= proof.get_system_mask();
            if blocks::meets_proof_threshold(context.config, systems.count_ones() as usize) {
                chain.unproven_blocks.remove(index);
                context.report(Event::LateProofReceived { block, received_at });
            }
        }
    }

    pub fn receive_input(
        &mut self,
        context: &mut Context,
        groups: &Groups,
        chain: &mut Chain,
        (from, received_at): (NodeId, NodeTime),
        mut input: ProofInput,
    ) {
        let config = context.config;
        let mut delay = input.get_proof().map_or(0, |proof| get_verification_time(config, proof));
        let mut max_pending_count = MAX_PENDING_COPY_COUNT * usize::from(config.get_proof_system_count());
        if let ProofInput::Gossip(gossip) = &mut input {
            if let GossipMessage::Chunk(chunk) = &mut gossip.message {
                chunk.data = Blob::default();
            }
            max_pending_count *= config.get_chunk_count(config.proof_wire_bytes) as usize;
            // Under `whole` the last chunk causes the forwarding. Under `announced` each chunk is forwarded unverified.
            if config.gossip.mode != GossipMode::Whole || !gossip.message.is_bulk() {
                delay = 0;
            }
        }
        if delay == 0 {
            self.apply_input(context, groups, chain, (from, received_at), input);
        } else if self.pending_inputs.iter().filter(|(sender, ..)| *sender == from).count() < max_pending_count {
            // Systems differ in their verification times, so a proof can overtake earlier ones.
            let is_later =
                |pending: &&(_, NodeTime, _)| config.proof_systems.is_some() && pending.1 > received_at + delay;
            let index = self.pending_inputs.len() - self.pending_inputs.iter().rev().take_while(is_later).count();
            self.pending_inputs.insert(index, (from, received_at + delay, input));
            context.set_timer(received_at + delay, Timer::Proof(ProofTimer::Verification, Slot::GENESIS));
        }
    }

    pub fn handle_timer(
        &mut self,
        context: &mut Context,
        groups: &Groups,
        chain: &mut Chain,
        timer: ProofTimer,
        slot: Slot,
    ) {
        match (timer, &mut self.gossip) {
            (ProofTimer::Verification, _) => {
                if let Some((from, verified_at, input)) = self.pending_inputs.pop_front() {
                    self.apply_input(context, groups, chain, (from, verified_at), input);
                }
            }
            (ProofTimer::GossipHeartbeat, Some(gossip)) => gossip.handle_heartbeat(context),
            (ProofTimer::GossipRepair { commitment_prefix }, Some(gossip)) => {
                gossip.handle_repair_timer(context, slot, commitment_prefix)
            }
            (ProofTimer::GossipOverdue, Some(gossip)) => gossip.handle_overdue_timer(context, slot),
            _ => proofs::handle_timer(context, groups, chain, timer, slot),
        }
    }

    fn apply_input(
        &mut self,
        context: &mut Context,
        groups: &Groups,
        chain: &mut Chain,
        (from, received_at): (NodeId, NodeTime),
        input: ProofInput,
    ) {
        if let ProofInput::Published(proof) | ProofInput::Assembled(proof) | ProofInput::Forwarded(proof) = &input {
            Self::report_pruned_proof(context, chain, proof, received_at);
        }
        let first_output_index = context.outputs.len();
        match input {
            ProofInput::Published(proof) => proofs::relay_published_proof(context, groups, chain, proof, received_at),
            ProofInput::Assembled(proof) => proofs::receive_proof(context, groups, chain, from, proof, received_at),
            ProofInput::Forwarded(proof) => {
                proofs::receive_proof(context, groups, chain, from, proof.clone(), received_at);
                if let Some(gossip) = &mut self.gossip
                    && let Some(entry) = chain.tree.find_entry(&proof.claim.block)
                    && let Some(held) = entry.get_proof().filter(|_| entry.has_matching_proof(context.config, &proof))
                {
                    gossip.forward_proof(context, from, held);
                }
            }
            ProofInput::Gossip(message) => {
                let Some((proof, completed_at)) = self.assemble_proof(context, chain, from, received_at, *message)
                else {
                    return;
                };
                let (origin, input) = ((context.node, completed_at), ProofInput::Assembled(proof));
                match context.config.gossip.mode {
                    GossipMode::Whole => self.apply_input(context, groups, chain, origin, input),
                    _ => self.receive_input(context, groups, chain, origin, input),
                }
            }
        }
        proofs::record_recipients(context, chain, first_output_index);
    }

    /// Passes `message` to gossip unless it is a chunk of an invalid proof, and returns the proof that it completes.
    fn assemble_proof(
        &mut self,
        context: &mut Context,
        chain: &mut Chain,
        from: NodeId,
        received_at: NodeTime,
        message: ProofGossipMessage,
    ) -> Option<(Arc<Proof>, NodeTime)> {
        let (gossip, proof) = (self.gossip.as_mut()?, message.proof.clone());
        if proofs::tracks_holders(context.config)
            && let GossipMessage::IDontWant(id) = &message.message
            && let Some(entry) = chain.tree.find_entry_mut(&BlockRef { slot: id.slot, id: id.commitment })
        {
            entry.forwarding.add_holder(from);
        }
        if let Some(proof) = proof.as_ref().filter(|&proof| !gossip.has_proof(proof)) {
            let entry = chain.tree.find_entry_mut(&proof.claim.block)?;
            if blocks::validate_proof(context, proof, &entry.block).is_err() {
                entry.has_invalid_proof = true;
                return None;
            }
        }
        proof.zip(gossip.handle_message(context, from, received_at, message))
    }
}
