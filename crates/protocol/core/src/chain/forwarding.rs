//! The state of proof forwarding that each entry of the block tree holds.

use slotsim_state::Saveable;
use slotsim_types::{Bitmap, NodeId, NodeTime, ProofSystemMask};

/// A node's part in spreading the proof of one block.
#[derive(Default, Saveable)]
pub struct Forwarding {
    /// This node has relayed the proof, or has handed it to the relays.
    pub is_forwarded: bool,
    /// The systems whose proofs this node has relayed to its group for the builder.
    pub relayed_systems: ProofSystemMask,
    /// The systems whose proofs other members of this validator's group have sent.
    pub group_systems: ProofSystemMask,
    /// Those are a complete proof.
    pub is_received_from_group: bool,
    /// The peers whose `ProofQuery` waits for the proof. At its builder, the backup relays that have asked (F8).
    pub waiting_peers: Vec<NodeId>,
    /// The peers that have offered a large proof and have not been asked for it, in order of arrival.
    pub offering_peers: Vec<NodeId>,
    pub is_request_scheduled: bool,
    /// At the builder of a large proof, the first relay of each group that acknowledged it, with the time (F8).
    pub acknowledgements: Vec<(NodeId, NodeTime)>,
    /// If [`crate::proofs::tracks_holders`], the peers that have sent an IDONTWANT for the proof or have been sent a copy.
    pub holders: Bitmap,
}

impl Forwarding {
    /// F6: sends `peer` no direct copy unless it asks again. Blocks and votes would wait behind that copy.
    pub fn add_holder(&mut self, peer: NodeId) {
        self.waiting_peers.retain(|&waiting_peer| waiting_peer != peer);
        self.holders.insert(peer);
    }
}
