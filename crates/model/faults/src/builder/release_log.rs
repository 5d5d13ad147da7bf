//! Reports whether what a faulty builder has sent of its payload can rebuild it. False acceptance is measured against that.

use slotsim_state::Saveable;
use slotsim_types::{Bitmap, BlockRef, Config, Context, Event, GossipMessage, Message, NodeId};

/// Covers the builder's blocks of one slot, of which an equivocating proposer can sign two.
#[derive(Default, Saveable)]
pub struct ReleaseLog {
    /// The blocks for which the respective event is yet to be reported.
    unreported_partial_blocks: Vec<BlockRef>,
    unreported_rebuildable_blocks: Vec<BlockRef>,
    /// The validators whose shards were sent, to anyone.
    holders: Bitmap,
    /// A node that gets one chunk can request the others.
    has_chunks: bool,
}

impl ReleaseLog {
    pub fn add_block(&mut self, block: BlockRef) {
        self.unreported_partial_blocks.push(block);
        self.unreported_rebuildable_blocks.push(block);
    }

    pub fn add_message(&mut self, config: &Config, message: &Message) {
        match message {
            Message::Shard(shard) => _ = self.holders.insert(NodeId(shard.index)),
            Message::ShardRange(range) => {
                self.holders.union_with(&config.get_shard_range(NodeId(range.index)).map(NodeId).collect())
            }
            Message::Gossip(GossipMessage::Chunk(_)) | Message::PayloadChunk(_) => self.has_chunks = true,
            _ => {}
        }
    }

    pub fn report_changes(&mut self, context: &mut Context) {
        if self.has_chunks || !self.holders.is_empty() {
            for block in self.unreported_partial_blocks.drain(..) {
                context.report(Event::PayloadPartlyReleased(block));
            }
        }
        if !self.unreported_rebuildable_blocks.is_empty()
            && (self.has_chunks || context.config.can_rebuild(&self.holders))
        {
            for block in self.unreported_rebuildable_blocks.drain(..) {
                context.report(Event::PayloadRebuildable(block));
            }
        }
    }
}
