//! Reports whether what a faulty builder has sent of its payload can rebuild it. False acceptance is measured against that.

use slotsim_types::{BlockRef, Config, Context, Event, GossipMessage, Message, NodeId, ShardSet};

/// Covers the builder's blocks of one slot, of which an equivocating proposer can sign two.
#[derive(Default)]
pub struct ReleaseLog {
    /// The blocks for which the respective event is yet to be reported.
    unreported_partial_blocks: Vec<BlockRef>,
    unreported_rebuildable_blocks: Vec<BlockRef>,
    is_miscoded: bool,
    shards: ShardSet,
    /// A node that gets one chunk can request the others.
    has_chunks: bool,
}

impl ReleaseLog {
    pub fn add_block(&mut self, block: BlockRef, is_miscoded: bool) {
        self.unreported_partial_blocks.push(block);
        self.unreported_rebuildable_blocks.push(block);
        self.is_miscoded = is_miscoded;
    }

    pub fn add_message(&mut self, config: &Config, message: &Message) {
        match message {
            Message::Shard(shard) => self.shards.add_holder(config, NodeId(shard.index)),
            Message::ShardRange(range) => (config.get_shard_range(NodeId(range.index)))
                .for_each(|holder| self.shards.add_holder(config, NodeId(holder))),
            Message::Sample(sample) => self.shards.insert(sample.index),
            Message::Gossip(GossipMessage::Chunk(_)) | Message::PayloadChunk(_) => self.has_chunks = true,
            _ => {}
        }
    }

    pub fn report_changes(&mut self, context: &mut Context) {
        if self.has_chunks || self.shards.count_shards() > 0 {
            for block in self.unreported_partial_blocks.drain(..) {
                context.report(Event::PayloadPartlyReleased(block));
            }
        }
        if !self.is_miscoded && (self.has_chunks || self.shards.can_rebuild(context.config)) {
            for block in self.unreported_rebuildable_blocks.drain(..) {
                context.report(Event::PayloadRebuildable(block));
            }
        }
    }
}
