//! F5: the next proposer sends a large proof to the groups whose proof relays lacked it at the deadline. Their queries
//! also tell it which validators can have the proof by the prevote deadline (A2).

use crate::chain::Entry;
use crate::follower::Follower;
use crate::proofs;
use slotsim_state::Saveable;
use slotsim_types::{
    Announcement, Bitmap, BlockRef, Config, Context, GossipMode, Message, Nanos, NodeId, NodeTime, Slot,
};

#[derive(Saveable)]
struct Query {
    block: BlockRef,
    relay: NodeId,
    /// When the answer will have left this node's uplink, if that is idle.
    sent_at: Option<NodeTime>,
    /// How long the answer may wait behind this node's forwards of the payload.
    queueing_delay: Nanos,
}

/// Returns when the uplink of `node` can start a large proof that is queued at `time`. Under `whole` gossip it first
/// forwards the payload and the proof of `block` to its mesh. This node's arrival times stand for those of `node`.
fn estimate_upload_start(
    config: &Config,
    follower: &Follower,
    block: BlockRef,
    node: NodeId,
    time: NodeTime,
) -> NodeTime {
    let Some(entry) = follower.chain.tree.find_entry(&block).filter(|_| config.gossip.mode == GossipMode::Whole) else {
        return time;
    };
    let payload = entry.payload_received_at.map(|received_at| (received_at, entry.block.payload_length));
    let proof = entry.proof.as_ref().map(|&(_, received_at)| (received_at, config.proof_wire_bytes));
    // A restart loses the arrival time of a late proof.
    let forwards = payload.into_iter().chain(proof).filter(|&(received_at, _)| received_at < NodeTime::MAX);
    let forwarded_at = forwards.fold(NodeTime::MIN, |free_at, (received_at, length)| {
        free_at.max(received_at) + config.get_upload_time(node, config.gossip.mesh_degree as usize * length as usize)
    });
    time.max(forwarded_at)
}

#[derive(Default, Saveable)]
pub struct ProofSupply {
    queries: Vec<Query>,
}

impl ProofSupply {
    pub fn add_query(&mut self, relay: NodeId, block: BlockRef) {
        if self.find_query(relay, block).is_none() {
            self.queries.push(Query { block, relay, sent_at: None, queueing_delay: 0 });
        }
    }

    fn find_query(&self, relay: NodeId, block: BlockRef) -> Option<&Query> {
        self.queries.iter().find(|query| (query.relay, query.block) == (relay, block))
    }

    /// Answers one relay of each group, as far as the uplink is free again at the start of `slot`.
    pub fn answer_queries(&mut self, context: &mut Context, follower: &Follower, slot: Slot) {
        let (config, groups) = (context.config, &follower.protocol.groups);
        for index in 0..self.queries.len() {
            let Query { block, relay, sent_at: None, .. } = self.queries[index] else { continue };
            let Some(proof) = follower.chain.tree.find_entry(&block).and_then(Entry::get_proof) else { continue };
            let start = self.queries.iter().filter_map(|query| query.sent_at).fold(context.now, Ord::max);
            let sent_at = start + config.get_upload_time(context.node, config.proof_wire_bytes as usize);
            if sent_at > config.get_slot_start(slot) {
                return;
            }
            let mut answered = self.queries.iter().filter(|query| query.block == block && query.sent_at.is_some());
            if !answered.any(|query| groups.are_in_one_group(query.relay, relay)) {
                context.send(relay, Message::Announcement(Announcement::Proof(proof.clone())));
                let queueing_delay =
                    estimate_upload_start(config, follower, block, context.node, context.now) - context.now;
                self.queries[index] = Query { block, relay, sent_at: Some(sent_at), queueing_delay };
            }
        }
    }

    /// Returns those of `observers` to which a proof relay can send the proof of `block` by the prevote deadline of
    /// `slot`. A relay that observed the block and sent no query had the proof at the observation deadline.
    pub fn list_reachable_observers(
        &self,
        config: &Config,
        follower: &Follower,
        slot: Slot,
        block: BlockRef,
        observers: &Bitmap,
    ) -> Bitmap {
        let (hop_delay, proof_bytes) =
            (config.get_delay_bound() / 3 + config.proof_verification_time, config.proof_wire_bytes);
        let slow_start_time = config.get_slow_start_time(proof_bytes.into());
        let get_forwarding_time = |relay| match self.find_query(relay, block) {
            Some(query) => Some(query.sent_at? + query.queueing_delay + hop_delay + slow_start_time),
            // F2 can delay a relay by one timeout.
            None => (observers.contains(relay))
                .then(|| config.get_observation_deadline(block.slot) + config.timing.relay_timeout),
        };
        let groups = follower.protocol.groups.groups.iter().enumerate();
        let reachable_groups = groups.filter(|&(index, group)| {
            proofs::list_relays(&follower.protocol.groups, &follower.chain, index, block.slot).into_iter().any(
                |relay| {
                    // Groups follow regions, so a round trip inside one takes at most half of the longest.
                    let transfer_time = slow_start_time / 2
                        + config.get_upload_time(relay, (group.members.len() - 1) * proof_bytes as usize);
                    get_forwarding_time(relay)
                        .map(|time| estimate_upload_start(config, follower, block, relay, time))
                        .is_some_and(|time| time + hop_delay + transfer_time <= config.get_prevote_deadline(slot))
                },
            )
        });
        let members = reachable_groups.flat_map(|(_, group)| &group.members).copied();
        members.filter(|&member| observers.contains(member)).collect()
    }
}
