//! P6: the builder sends each range of shards to one of its validators, which passes the others their shards.

use slotsim_spec::payloads;
use slotsim_types::{Bitmap, Context, EncodedPayload, Fragment, Message, NodeId, Work};

/// Sends every shard of `encoded`. Relays are chosen among `responsive`.
pub fn publish_shards(context: &mut Context, encoded: &dyn EncodedPayload, responsive: &Bitmap) {
    let config = context.config;
    let first_shard = encoded.get_shard(NodeId(0));
    for range in config.iter_shard_ranges() {
        match payloads::choose_range_relay(config, context.node, range.clone(), &first_shard, responsive) {
            Some(relay) => context.send(relay, Message::ShardRange(encoded.get_shard_range(relay))),
            None => range.map(NodeId).for_each(|validator| {
                context.send(validator, Message::Shard(encoded.get_shard(validator)));
            }),
        }
    }
}

/// Forwards the shards of `range` unverified, and returns this validator's own. Returns `None` for an invalid range.
pub fn forward_shards(context: &mut Context, from: NodeId, range: &Fragment) -> Option<Fragment> {
    let (config, payload) = (context.config, range.payload);
    payloads::check_shard_range(config, context.get_slot(), context.node, from, range).ok()?;
    let mut shards = context.backend.split_shard_range(range)?;
    context.charge_work(Work::Hashing { byte_count: shards.len() as u32 * config.get_custody_length(payload.length) });
    let own_shard = shards.swap_remove((context.node.0 - range.index) as usize);
    shards.into_iter().for_each(|shard| context.send(NodeId(shard.index), Message::Shard(shard)));
    Some(own_shard)
}
