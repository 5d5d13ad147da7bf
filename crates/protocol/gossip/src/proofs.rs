//! Large proofs as a second gossipsub topic, with the router and the rules of payloads and a mesh of its own.
//!
//! To the router, the proof of one system is a payload whose commitment follows from its block's id. Each chunk carries the
//! builder's signed claim, by which the caller authenticates it, and zeros in place of the proof's bytes.

use crate::{Overlay, PayloadGossip, Topic};
use slotsim_state::Saveable;
use slotsim_types::{
    Availability, Blob, BlockRef, Config, Context, Digest, Fragment, GossipMessage, GossipTimer, MAX_CHUNK_BYTES,
    Message, NodeId, NodeTime, Output, Payload, PayloadId, Proof, ProofGossipMessage, ProofTimer, Slot, Timer,
    add_preimage,
};
use std::sync::Arc;

static PADDING: [u8; MAX_CHUNK_BYTES as usize] = [0; _];

/// The initial meshes of the proof topic. Every node is a member, also under `sampling`.
pub struct ProofOverlay(Overlay);

impl ProofOverlay {
    /// Returns `None` unless [`Config::has_gossiped_proofs`].
    pub fn new(config: &Config) -> Option<ProofOverlay> {
        let create_overlay = || Overlay::new(&Config { availability: Availability::Full, ..config.clone() });
        config.has_gossiped_proofs().then(create_overlay).map(ProofOverlay)
    }
}

/// One node's state in the proof topic.
#[derive(Saveable)]
pub struct ProofGossip {
    router: PayloadGossip,
    /// The expected messages, each with the authentic proof that its chunks carry.
    messages: Vec<(PayloadId, Option<Arc<Proof>>)>,
}

/// Returns the commitment under which the proof of one system for the block with `block_id` is gossiped.
pub fn derive_proof_commitment(block_id: Digest, system_index: u8) -> Digest {
    let mut commitment = block_id;
    if system_index > 0 {
        commitment.0[0] ^= system_index;
        add_preimage(commitment.0, "slotsim/proof-message", || (block_id, system_index));
    }
    commitment
}

fn get_message_id(config: &Config, block: BlockRef, system_index: u8) -> PayloadId {
    let commitment = derive_proof_commitment(block.id, system_index);
    PayloadId { slot: block.slot, commitment, length: config.get_proof_system_costs(system_index).0 }
}

/// Returns `None` unless `proof` has exactly one system.
fn find_message_id(config: &Config, proof: &Proof) -> Option<PayloadId> {
    (proof.count_systems() == 1).then(|| get_message_id(config, proof.claim.block, proof.systems.first_index))
}

fn iter_chunks(config: &Config, payload: PayloadId) -> impl Iterator<Item = Fragment> + use<> {
    (0..config.get_chunk_count(payload.length)).map(move |index| Fragment { payload, index, data: Blob::default() })
}

impl ProofGossip {
    pub fn new(overlay: &ProofOverlay, node: NodeId) -> ProofGossip {
        ProofGossip { router: PayloadGossip::new_member(&overlay.0, node, Topic::Proofs), messages: Vec::new() }
    }

    /// Call at every start or restart, before any other method.
    pub fn start(&mut self, context: &mut Context) {
        self.call_router(context, PayloadGossip::start);
    }

    /// Declares a valid `block` of `builder`, which enables requests for its proof. Idempotent.
    pub fn expect_proof(&mut self, context: &mut Context, block: BlockRef, builder: NodeId) {
        for system_index in 0..context.config.get_proof_system_count() {
            let id = get_message_id(context.config, block, system_index);
            if self.messages.iter().all(|(expected, _)| *expected != id) {
                self.messages.push((id, None));
            }
            self.call_router(context, |router, context| router.expect_payload(context, id, builder));
        }
    }

    /// Returns whether `proof` is known to be authentic. This node may hold only some of its chunks.
    pub fn has_proof(&self, proof: &Arc<Proof>) -> bool {
        self.messages.iter().any(|(_, known)| known.as_ref() == Some(proof))
    }

    /// Sends out the builder's own `proof` of one system.
    pub fn publish_proof(&mut self, context: &mut Context, proof: &Arc<Proof>) {
        if let Some(id) = find_message_id(context.config, proof).filter(|id| self.register_proof(id, proof)) {
            let payload = Payload { id, chunks: iter_chunks(context.config, id).collect() };
            self.call_router(context, |router, context| router.publish(context, &payload));
        }
    }

    /// Forwards a valid `proof` that `from` has sent outside gossip, as if its chunks had arrived.
    pub fn forward_proof(&mut self, context: &mut Context, from: NodeId, proof: &Proof) {
        let block = proof.claim.block;
        for (system_index, _) in proof.iter_signatures() {
            let (id, proof) = (
                get_message_id(context.config, block, system_index),
                proof.select_systems(1 << system_index).map(Arc::new),
            );
            // These chunks must not count as a delivery by the mesh, or a split mesh would never reconnect.
            if context.now > context.config.get_observation_deadline(block.slot) {
                self.router.mark_missed_if_empty(&id);
            }
            for chunk in iter_chunks(context.config, id) {
                let message = ProofGossipMessage { message: GossipMessage::Chunk(chunk), proof: proof.clone() };
                self.handle_message(context, from, context.now, message);
            }
        }
    }

    /// Returns the arrival time of the last chunk if `gossip` completes its proof. The caller has authenticated that proof.
    pub fn handle_message(
        &mut self,
        context: &mut Context,
        from: NodeId,
        received_at: NodeTime,
        gossip: ProofGossipMessage,
    ) -> Option<NodeTime> {
        if let GossipMessage::Chunk(chunk) = &gossip.message {
            let proof = gossip.proof.filter(|proof| Some(chunk.payload) == find_message_id(context.config, proof))?;
            self.register_proof(&chunk.payload, &proof).then_some(())?;
        }
        self.call_router(context, |router, context| router.handle_message(context, from, received_at, gossip.message))
            .map(|completion| completion.received_at)
    }

    pub fn handle_heartbeat(&mut self, context: &mut Context) {
        self.call_router(context, |router, context| router.handle_timer(context, GossipTimer::Heartbeat));
    }

    pub fn handle_repair_timer(&mut self, context: &mut Context, slot: Slot, commitment_prefix: u32) {
        let timer = GossipTimer::Repair { slot, commitment_prefix };
        self.call_router(context, |router, context| router.handle_timer(context, timer));
    }

    pub fn handle_overdue_timer(&mut self, context: &mut Context, slot: Slot) {
        self.call_router(context, |router, context| router.handle_timer(context, GossipTimer::Overdue(slot)));
    }

    /// See [`PayloadGossip::prune`].
    pub fn prune(&mut self, context: &mut Context, below: Slot) {
        self.call_router(context, |router, context| router.prune(context, below));
        self.messages.retain(|(id, _)| (below..=below + 2).contains(&id.slot));
    }

    /// Returns false if `id` is not expected.
    fn register_proof(&mut self, id: &PayloadId, proof: &Arc<Proof>) -> bool {
        let message = self.messages.iter_mut().find(|(expected, _)| expected == id);
        message.map(|(_, known_proof)| known_proof.get_or_insert_with(|| proof.clone())).is_some()
    }

    /// Converts the messages and timers that `call` outputs to those of proofs, and removes its reports about payloads.
    fn call_router<T>(&mut self, context: &mut Context, call: impl FnOnce(&mut PayloadGossip, &mut Context) -> T) -> T {
        let first_index = context.outputs.len();
        let result = call(&mut self.router, context);
        for output in context.outputs.split_off(first_index) {
            match output {
                Output::Send { to, message: Message::Gossip(message) } => {
                    context.send(to, self.convert_message(context.config, message))
                }
                Output::SetTimer { at, timer: Timer::Gossip(GossipTimer::Heartbeat) } => {
                    context.set_timer(at, Timer::Proof(ProofTimer::GossipHeartbeat, Slot::GENESIS))
                }
                Output::SetTimer { at, timer: Timer::Gossip(GossipTimer::Repair { slot, commitment_prefix }) } => {
                    context.set_timer(at, Timer::Proof(ProofTimer::GossipRepair { commitment_prefix }, slot))
                }
                Output::SetTimer { at, timer: Timer::Gossip(GossipTimer::Overdue(slot)) } => {
                    context.set_timer(at, Timer::Proof(ProofTimer::GossipOverdue, slot))
                }
                Output::Report(_) => {}
                output => context.outputs.push(output),
            }
        }
        result
    }

    fn convert_message(&self, config: &Config, mut message: GossipMessage) -> Message {
        let mut proof = None;
        if let GossipMessage::Chunk(Fragment { payload: id, index, data }) = &mut message {
            *data = Blob(PADDING[..config.get_chunk_length(id.length, *index) as usize].into());
            proof = self.messages.iter().find(|(expected, _)| expected == id).and_then(|(_, proof)| proof.clone());
        }
        Message::ProofGossip(Box::new(ProofGossipMessage { message, proof }))
    }
}
