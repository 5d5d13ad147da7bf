//! Large proofs as a second gossipsub topic, with the router and the rules of payloads and a mesh of its own.
//!
//! To the router, a proof is a payload of `proof_wire_bytes` whose commitment is its block's id. Each chunk carries the
//! builder's signed claim, by which the caller authenticates it, and zeros in place of the proof's bytes.

use crate::{Overlay, PayloadGossip, Topic};
use slotsim_state::Saveable;
use slotsim_types::{
    Availability, Blob, BlockRef, Config, Context, Fragment, GossipMessage, GossipTimer, MAX_CHUNK_BYTES, Message,
    Nanos, NodeId, Output, Payload, PayloadId, Proof, ProofGossipMessage, ProofTimer, Slot, Timer,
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
    /// The expected blocks, each with the authentic proof that its chunks carry.
    blocks: Vec<(BlockRef, Option<Arc<Proof>>)>,
}

fn get_message_id(config: &Config, block: BlockRef) -> PayloadId {
    PayloadId { slot: block.slot, commitment: block.id, length: config.proof_wire_bytes }
}

fn iter_chunks(config: &Config, block: BlockRef) -> impl Iterator<Item = Fragment> + use<> {
    let payload = get_message_id(config, block);
    (0..config.get_chunk_count(payload.length)).map(move |index| Fragment { payload, index, data: Blob::default() })
}

impl ProofGossip {
    pub fn new(overlay: &ProofOverlay, node: NodeId) -> ProofGossip {
        ProofGossip { router: PayloadGossip::new_member(&overlay.0, node, Topic::Proofs), blocks: Vec::new() }
    }

    /// Call at every start or restart, before any other method.
    pub fn start(&mut self, context: &mut Context) {
        self.call_router(context, PayloadGossip::start);
    }

    /// Declares a valid `block` of `builder`, which enables requests for its proof. Idempotent.
    pub fn expect_proof(&mut self, context: &mut Context, block: BlockRef, builder: NodeId) {
        if self.blocks.iter().all(|(expected, _)| *expected != block) {
            self.blocks.push((block, None));
        }
        let id = get_message_id(context.config, block);
        self.call_router(context, |router, context| router.expect_payload(context, id, builder));
    }

    /// Returns the authentic proof of `block`, of which this node may hold only some chunks.
    pub fn find_proof(&self, block: BlockRef) -> Option<&Arc<Proof>> {
        self.blocks.iter().find(|(expected, _)| *expected == block)?.1.as_ref()
    }

    /// Sends out the builder's own `proof`.
    pub fn publish_proof(&mut self, context: &mut Context, proof: &Arc<Proof>) {
        let (config, block) = (context.config, proof.claim.block);
        if self.register_proof(proof) {
            let payload = Payload { id: get_message_id(config, block), chunks: iter_chunks(config, block).collect() };
            self.call_router(context, |router, context| router.publish(context, &payload));
        }
    }

    /// Forwards a valid `proof` that `from` has sent outside gossip, as if its chunks had arrived.
    pub fn forward_proof(&mut self, context: &mut Context, from: NodeId, proof: &Arc<Proof>) {
        let block = proof.claim.block;
        // These chunks must not count as a delivery by the mesh, or a split mesh would never reconnect.
        if context.now > context.config.get_observation_deadline(block.slot) {
            self.router.mark_missed_if_empty(&get_message_id(context.config, block));
        }
        for chunk in iter_chunks(context.config, block) {
            let message = ProofGossipMessage { message: GossipMessage::Chunk(chunk), proof: Some(proof.clone()) };
            self.handle_message(context, from, context.now, message);
        }
    }

    /// Returns the arrival time of the last chunk if `gossip` completes its proof. The caller has authenticated that proof.
    pub fn handle_message(
        &mut self,
        context: &mut Context,
        from: NodeId,
        received_at: Nanos,
        gossip: ProofGossipMessage,
    ) -> Option<Nanos> {
        if let GossipMessage::Chunk(chunk) = &gossip.message {
            let proof =
                gossip.proof.filter(|proof| chunk.payload == get_message_id(context.config, proof.claim.block))?;
            self.register_proof(&proof).then_some(())?;
        }
        self.call_router(context, |router, context| router.handle_message(context, from, received_at, gossip.message))
            .map(|completion| completion.received_at)
    }

    pub fn handle_heartbeat(&mut self, context: &mut Context) {
        self.call_router(context, |router, context| router.handle_timer(context, GossipTimer::Heartbeat));
    }

    pub fn handle_repair_timer(&mut self, context: &mut Context, slot: Slot) {
        let blocks: Vec<_> = self.blocks.iter().map(|&(block, _)| block).filter(|block| block.slot == slot).collect();
        for block in blocks {
            let timer = crate::router::get_repair_timer(&get_message_id(context.config, block));
            self.call_router(context, |router, context| router.handle_timer(context, timer));
        }
    }

    /// See [`PayloadGossip::prune`].
    pub fn prune(&mut self, context: &mut Context, below: Slot) {
        self.call_router(context, |router, context| router.prune(context, below));
        self.blocks.retain(|(block, _)| (below..=below + 2).contains(&block.slot));
    }

    /// Returns false if the block of `proof` is not expected.
    fn register_proof(&mut self, proof: &Arc<Proof>) -> bool {
        let block = self.blocks.iter_mut().find(|(block, _)| *block == proof.claim.block);
        block.map(|(_, known_proof)| known_proof.get_or_insert_with(|| proof.clone())).is_some()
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
                Output::SetTimer { at, timer: Timer::Gossip(GossipTimer::Repair { slot, .. }) } => {
                    context.set_timer(at, Timer::Proof(ProofTimer::GossipRepair, slot))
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
            proof = self.find_proof(BlockRef { slot: id.slot, id: id.commitment }).cloned();
        }
        Message::ProofGossip(Box::new(ProofGossipMessage { message, proof }))
    }
}
