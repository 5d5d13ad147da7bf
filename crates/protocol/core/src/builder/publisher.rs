//! What the builder of a proposed block sends: the payload, the shards (P6) and the proof (B2, P7).

use super::executor::Executor;
use crate::aggregation::Broadcast;
use crate::follower::Follower;
use crate::shard_relay;
use slotsim_spec::stalls;
use slotsim_state::Saveable;
use slotsim_types::{
    Announcement, BlockRef, BroadcastId, Context, Digest, EncodedPayload, Event, Hashed, Message, NodeId, Output,
    Proof, ProofClaim, SigningDomain, Slot, Timer,
};
use std::sync::Arc;

#[derive(Default, Saveable)]
pub struct Publisher {
    unsent_shards: Vec<(BlockRef, Arc<dyn EncodedPayload>)>,
    /// The blocks whose proofs are not published, until the next observation deadline.
    unproven_blocks: Vec<BlockRef>,
    /// P7: the commitment that the prover derives from the payload of each unsaved block of this builder.
    codeword_commitments: Vec<(BlockRef, Digest)>,
    /// A8: the blocks of the latest slot whose proofs wait for a certificate.
    deferred_blocks: Vec<BlockRef>,
    /// One for each proven block of the latest slot.
    proof_broadcasts: Vec<(Slot, Broadcast)>,
    proof_count: u64,
}

impl Publisher {
    /// A7: starts to prove `block`, and publishes its payload `encoded`.
    pub fn publish_block(
        &mut self,
        context: &mut Context,
        follower: &mut Follower,
        block: BlockRef,
        encoded: Arc<dyn EncodedPayload>,
    ) {
        let id = encoded.get_id();
        let Some(entry) = follower.chain.tree.find_entry(&block) else { return };
        let cpu_time =
            follower.protocol.workload.get_proving_time(entry.block.slot, context.node, entry.block.proving_cost);
        context.outputs.push(Output::Prove { block, cpu_time });
        self.unproven_blocks.push(block);
        self.codeword_commitments.retain(|(block, _)| follower.chain.tree.find_entry(block).is_some());
        self.codeword_commitments.push((block, encoded.get_codeword_commitment()));
        context.report(Event::PayloadPublished(block));
        follower.payloads.gossip.publish(context, &encoded.get_payload());
        follower.payloads.insert_encoded(context, encoded.clone());
        follower.chain.tree.mark_payload_received(&id, context.now);
        // Outputs take effect when their handler returns, so the slow rest gets a handler of its own.
        self.unsent_shards.push((block, encoded));
        context.set_timer(context.now, Timer::Shards);
    }

    /// Sends the shards of the published payloads, and executes those payloads while the prover runs.
    pub fn send_shards(&mut self, context: &mut Context, follower: &Follower, executor: &mut Executor) {
        for (block, encoded) in self.unsent_shards.drain(..) {
            shard_relay::publish_shards(context, &*encoded, &follower.chain.tree.get_head_certificate().signers);
            if let Some(entry) = follower.chain.tree.find_entry(&block) {
                executor.execute_block(context, follower, &entry.block);
            }
        }
    }

    pub fn handle_deadline(&mut self, context: &mut Context) {
        for block in self.unproven_blocks.drain(..) {
            context.report(Event::ProofOverdue(block));
        }
    }

    /// A8: publishes the proofs whose blocks have been certified.
    pub fn publish_deferred_proofs(&mut self, context: &mut Context, follower: &mut Follower, executor: &mut Executor) {
        while let Some(index) = self.deferred_blocks.iter().position(|block| follower.chain.tree.is_certified(block)) {
            let block = self.deferred_blocks.swap_remove(index);
            self.publish_proof(context, follower, executor, &block);
        }
    }

    pub fn publish_proof(
        &mut self,
        context: &mut Context,
        follower: &mut Follower,
        executor: &mut Executor,
        reference: &BlockRef,
    ) {
        if let Some(entry) = follower.chain.tree.find_entry(reference)
            && !stalls::may_publish_proof(entry.block.get_parent().slot, reference.slot, entry.certificate.is_some())
        {
            self.deferred_blocks.retain(|block| block.slot == reference.slot);
            return self.deferred_blocks.push(*reference);
        }
        self.unproven_blocks.retain(|block| block != reference);
        let Some(block) = follower.chain.tree.find_entry(reference).map(|entry| entry.block.clone()) else { return };
        let Some(post_state) = executor.execute_block(context, follower, &block) else { return };
        let Some(&(_, commitment)) = self.codeword_commitments.iter().find(|(block, _)| block == reference) else {
            return;
        };
        let claim = Hashed::new(ProofClaim {
            chain_id: context.config.chain_id,
            block: *reference,
            pre_state: block.pre_state,
            commitment,
            proving_cost: block.proving_cost,
            post_state: post_state.get_root(),
        });
        let proof = Arc::new(Proof { signature: context.sign(SigningDomain::Proof, claim.get_digest()), claim });
        context.report(Event::ProofPublished(proof.clone()));
        if let Some(gossip) = &mut follower.proof_receiver.gossip {
            gossip.publish_proof(context, &proof);
            return follower.chain.import_proof(context, proof, context.now);
        }
        let announcement = Announcement::Proof(proof.clone());
        self.proof_broadcasts.retain(|&(slot, _)| slot == block.slot);
        self.proof_count += 1;
        // A proof near the deadline has no time for a retry, and nothing answers it, so it starts with a spare relay.
        let (id, relay_count) = (BroadcastId(self.proof_count), context.config.relay_count as usize + 1);
        let responsive = follower.chain.tree.get_head_certificate().signers.clone();
        let groups = &follower.protocol.groups;
        let broadcast = Broadcast::start(context, groups, id, announcement.clone(), responsive, relay_count, None);
        self.proof_broadcasts.push((block.slot, broadcast));
        let node = context.node;
        for builder in context.config.iter_builders().filter(|&builder| builder != node) {
            context.send(builder, Message::Announcement(announcement.clone()));
        }
        follower.chain.import_proof(context, proof, context.now);
    }

    pub fn handle_acknowledgement(&mut self, follower: &Follower, relay: NodeId, id: BroadcastId) {
        if let Some((_, broadcast)) = self.proof_broadcasts.iter_mut().find(|(_, broadcast)| broadcast.id == id) {
            broadcast.handle_acknowledgement(&follower.protocol.groups, relay);
        }
    }

    pub fn is_broadcast_finished(&self, id: BroadcastId) -> bool {
        self.proof_broadcasts.iter().all(|(_, broadcast)| broadcast.id != id || broadcast.is_delivered())
    }

    pub fn handle_broadcast_timer(&mut self, context: &mut Context, follower: &Follower, id: BroadcastId) {
        self.proof_broadcasts.retain_mut(|(_, broadcast)| {
            broadcast.id != id || broadcast.handle_timer(context, &follower.protocol.groups, None)
        });
    }
}
