//! The repair timers of the proofs that share a slot.

use slotsim_backend::RealBackend;
use slotsim_gossip::{ProofGossip, ProofOverlay};
use slotsim_types::{
    BlockRef, Config, Context, Digest, GossipMessage, GossipMode, NodeId, Output, PayloadId, ProofGossipMessage,
    ProofSystem, ProofSystems, ProofTimer, Slot, Timer,
};
use std::{collections::VecDeque, sync::Arc};

const ANNOUNCER_COUNT: u32 = 6;
const PROOF_BYTES: u32 = 50_000;

/// Returns the timers of a node whose requests for the proofs of `block_count` blocks of one slot have no response.
fn count_timers(block_count: u8, system_count: u8) -> usize {
    let mut config = Config::new_uniform(ANNOUNCER_COUNT + 1, 1);
    (config.gossip.mode, config.proof_wire_bytes) = (GossipMode::Announced, PROOF_BYTES);
    let create_system =
        |index: u8| ProofSystem { name: index.to_string(), wire_bytes: PROOF_BYTES, verification_time: 0 };
    config.proof_systems = Some(ProofSystems { systems: (0..system_count).map(create_system).collect(), threshold: 1 });
    let (config, node, slot) = (Arc::new(config), NodeId(0), Slot(5));
    let backend = RealBackend::from_seed(config.clone()).unwrap();
    let mut gossip = ProofGossip::new(&ProofOverlay::new(&config).unwrap(), node);
    let now = config.get_slot_start(slot);
    let context = &mut Context { now, node, config: &config, backend: &backend, outputs: &mut Vec::new() };

    for id in (0..block_count).map(|index| Digest([16 * index; 32])) {
        gossip.expect_proof(context, BlockRef { slot, id }, config.get_builder_id(0));
        for (system_index, peer) in
            (0..system_count).flat_map(|index| (1..=ANNOUNCER_COUNT).map(move |peer| (index, peer)))
        {
            let mut payload = PayloadId { slot, commitment: id, length: PROOF_BYTES };
            payload.commitment.0[0] ^= system_index;
            let message = GossipMessage::ChunkAnnouncement { payload, index: 0 };
            gossip.handle_message(context, NodeId(peer), now, ProofGossipMessage { message, proof: None });
        }
    }
    let (mut timers, mut timer_count) = (VecDeque::new(), 0);
    loop {
        timers.extend(context.outputs.drain(..).filter(|output| matches!(output, Output::SetTimer { .. })));
        timers
            .make_contiguous()
            .sort_by_key(|output| if let Output::SetTimer { at, .. } = output { Some(*at) } else { None });
        let Some(Output::SetTimer { at, timer: Timer::Proof(ProofTimer::GossipRepair { commitment_prefix }, slot) }) =
            timers.pop_front()
        else {
            return timer_count;
        };
        (context.now, timer_count) = (at, timer_count + 1);
        gossip.handle_repair_timer(context, slot, commitment_prefix);
    }
}

#[test]
fn each_proof_has_one_repair_timer_for_each_announcer() {
    for (block_count, system_count) in [(1, 1), (1, 3), (2, 1), (2, 2)] {
        let expected = usize::from(block_count * system_count) * ANNOUNCER_COUNT as usize;
        assert_eq!(count_timers(block_count, system_count), expected, "{block_count} blocks, {system_count} systems");
    }
}
