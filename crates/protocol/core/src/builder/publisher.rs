//! What the builder of a proposed block sends: the payload, the shards (P6) and the proof (B2, P7).

use super::executor::Executor;
use crate::aggregation::Broadcast;
use crate::chain::BlockTree;
use crate::follower::Follower;
use crate::shard_relay;
use slotsim_spec::{blocks::meets_proof_threshold, stalls};
use slotsim_state::Saveable;
use slotsim_types::{
    Announcement, BlockRef, BroadcastId, Context, Digest, EncodedPayload, Event, Expiry, Message, NodeId, Output,
    ProofClaim, Slot, Timer,
};
use std::sync::Arc;

#[derive(Default, Saveable)]
pub struct Publisher {
    unsent_shards: Vec<(BlockRef, Arc<dyn EncodedPayload>)>,
    /// The blocks whose proofs are not published, until the next observation deadline.
    unproven_blocks: Vec<BlockRef>,
    /// P7: the commitment that the prover derives from the payload of each unsaved block of this builder.
    codeword_commitments: Vec<(BlockRef, Digest)>,
    /// The running provers of the latest slot with their system indices, in the order in which they finish.
    running_provers: Vec<(BlockRef, u8)>,
    /// A8: the proofs of the latest slot that wait for a certificate, each as its block and its system index.
    deferred_proofs: Vec<(BlockRef, u8)>,
    /// One for each published proof of the latest slot.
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
        let proving_times =
            follower.protocol.workload.list_proving_times(block.slot, context.node, entry.block.proving_cost);
        if meets_proof_threshold(context.config, proving_times.len()) {
            self.unproven_blocks.push(block);
        }
        self.running_provers.retain(|(running, _)| running.slot == block.slot);
        for (cpu_time, system_index) in proving_times {
            context.outputs.push(Output::Prove { block, cpu_time });
            self.running_provers.push((block, system_index));
        }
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
        while let Some(index) =
            self.deferred_proofs.iter().position(|(block, _)| follower.chain.tree.is_certified(block))
        {
            let (block, system_index) = self.deferred_proofs.swap_remove(index);
            self.publish_proof(context, follower, executor, &block, system_index);
        }
    }

    pub fn handle_computed_proof(
        &mut self,
        context: &mut Context,
        follower: &mut Follower,
        executor: &mut Executor,
        block: &BlockRef,
    ) {
        let prover = self.running_provers.extract_if(.., |(running, _)| running == block).next();
        if let Some((_, system_index)) = prover {
            self.publish_proof(context, follower, executor, block, system_index);
        }
    }

    fn publish_proof(
        &mut self,
        context: &mut Context,
        follower: &mut Follower,
        executor: &mut Executor,
        reference: &BlockRef,
        system_index: u8,
    ) {
        if let Some(entry) = follower.chain.tree.find_entry(reference)
            && !stalls::may_publish_proof(entry.block.get_parent().slot, reference.slot, entry.certificate.is_some())
        {
            self.deferred_proofs.retain(|(block, _)| block.slot == reference.slot);
            return self.deferred_proofs.push((*reference, system_index));
        }
        let entry = follower.chain.tree.find_entry(reference);
        let earlier_proof = entry.and_then(|entry| Some(entry.partial_proof.clone()?.0));
        if meets_proof_threshold(context.config, 1 + earlier_proof.as_ref().map_or(0, |proof| proof.count_systems())) {
            self.unproven_blocks.retain(|block| block != reference);
        }
        let Some(block) = entry.map(|entry| entry.block.clone()) else { return };
        let Some(post_state) = executor.execute_block(context, follower, &block) else { return };
        let Some(&(_, commitment)) = self.codeword_commitments.iter().find(|(block, _)| block == reference) else {
            return;
        };
        let claim = ProofClaim {
            chain_id: context.config.chain_id,
            block: *reference,
            pre_state: block.pre_state,
            commitment,
            proving_cost: block.proving_cost,
            post_state: post_state.get_root(),
        };
        let proof = context.sign_proof(claim, [system_index]);
        context.report(Event::ProofPublished(proof.clone()));
        if let Some(merged) =
            earlier_proof.map(|earlier| earlier.merge_with(&proof, context.config.get_proof_threshold()))
            && meets_proof_threshold(context.config, merged.count_systems())
        {
            context.report(Event::ProofPublished(Arc::new(merged)));
        }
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

    pub fn handle_acknowledgement(
        &mut self,
        context: &Context,
        follower: &mut Follower,
        relay: NodeId,
        id: BroadcastId,
    ) {
        if let Some((_, broadcast)) = self.proof_broadcasts.iter_mut().find(|(_, broadcast)| broadcast.id == id)
            && broadcast.handle_acknowledgement(&follower.protocol.groups, relay)
            && !context.config.has_small_proofs()
            && let Announcement::Proof(proof) = &broadcast.announcement
            && let Some(entry) = follower.chain.tree.find_entry_mut(&proof.claim.block)
        {
            entry.forwarding.acknowledgements.push((relay, context.now));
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

    pub fn expire_history(&mut self, expiry: Expiry, tree: &BlockTree) {
        expiry.advance_counter(&mut self.proof_count);
        let is_retained = |block: &BlockRef| !expiry.covers_slot(block.slot) || tree.find_entry(block).is_some();
        self.codeword_commitments.retain(|(block, _)| is_retained(block));
        self.running_provers.retain(|(block, _)| is_retained(block));
        self.deferred_proofs.retain(|(block, _)| is_retained(block));
        self.proof_broadcasts.retain(|&(slot, _)| !expiry.covers_slot(slot));
    }
}
