//! Answers to peers' requests for blocks and proofs.

use super::Chain;
use slotsim_types::{
    Announcement, BlockRef, ChainSegment, Config, Context, Message, NodeId, Output, Read, ReadPurpose, Slot,
};
use std::sync::Arc;

/// Validating one response occupies the requester for about 0.1 ms a block.
pub const MAX_SEGMENT_BLOCKS: usize = 128;
/// A shorter response has the priority of a control message.
pub const MIN_SEGMENT_BLOCKS: u64 = 9;

/// Returns an upper estimate of a block's wire size.
pub fn estimate_block_bytes(config: &Config) -> u64 {
    1000 + if config.has_small_proofs() { u64::from(config.proof_wire_bytes) } else { 0 }
}

/// Returns the number of stored blocks that `server` sends in twice `relay_timeout`, so that a slow uplink serves its
/// requesters in turn.
pub fn get_read_limit(config: &Config, server: NodeId) -> u32 {
    let block_time = config.get_upload_time(server, estimate_block_bytes(config) as usize).max(1);
    (config.timing.relay_timeout * 2 / block_time).clamp(MIN_SEGMENT_BLOCKS as i64, MAX_SEGMENT_BLOCKS as i64) as u32
}

impl Chain {
    pub fn serve_sync_request(&self, context: &mut Context, peer: NodeId, after_slot: Slot, target: &BlockRef) {
        if after_slot < self.tree.get_tip().block.get_parent().slot {
            let read = Read::Chain { after_slot, limit: get_read_limit(context.config, context.node) };
            return context.outputs.push(Output::Read { purpose: ReadPurpose::Serve(peer), read });
        }
        let last = match self.tree.find_entry(target) {
            Some(entry) if entry.certificate.is_some() => *target,
            // The requester may hold the certificate that this node lacks.
            Some(entry) => {
                context.send(peer, Message::Announcement(Announcement::Block(entry.block.clone())));
                entry.block.get_parent()
            }
            None => self.tree.get_head().reference,
        };
        let mut path = self.tree.get_path(&last);
        path.retain(|entry| entry.reference.slot > after_slot);
        path.truncate(MAX_SEGMENT_BLOCKS);
        if let Some(prevote_certificate) = path.last().and_then(|entry| entry.certificate.clone()) {
            let blocks = path.iter().map(|entry| entry.block.clone()).collect();
            let segment = ChainSegment { blocks, prevote_certificate, vote_certificate: self.vote_certificate.clone() };
            context.send(peer, Message::SyncResponse(Arc::new(segment)));
        }
    }

    pub fn serve_proof_request(&self, context: &mut Context, peer: NodeId, block: &BlockRef) {
        if let Some(proof) = self.tree.find_entry(block).and_then(|entry| entry.get_proof()) {
            context.send(peer, Message::Announcement(Announcement::Proof(proof.clone())));
        }
    }
}
