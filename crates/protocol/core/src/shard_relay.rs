//! P6: the builder sends each range of shards to one of its validators, which passes the others their shards.

use slotsim_spec::draws;
use slotsim_types::{Bitmap, Context, EncodedPayload, Fragment, Message, NodeId, PayloadId, Work};
use std::ops::Range;

/// Sends every shard of `encoded`. Relays are chosen among `responsive`.
pub fn publish_shards(context: &mut Context, encoded: &dyn EncodedPayload, responsive: &Bitmap) {
    let config = context.config;

    for range in config.iter_shard_ranges() {
        match choose_relay(context, range.clone(), encoded.get_id(), responsive) {
            Some(relay) => context.send(relay, Message::ShardRange(encoded.get_shard_range(relay))),
            None => range.map(NodeId).for_each(|validator| {
                context.send(validator, Message::Shard(encoded.get_shard(validator)));
            }),
        }
    }
}

/// Draws a responsive validator that can upload `range` in an eighth of the relay
/// timeout. It prefers the builder's region, so that each shard crosses between regions at most once.
fn choose_relay(context: &Context, range: Range<u32>, payload: PayloadId, responsive: &Bitmap) -> Option<NodeId> {
    if range.len() == 1 {
        return None;
    }
    let config = context.config;
    // No transport takes a message that is much longer than a payload.
    if range.clone().map(|index| config.count_owned_shards(NodeId(index))).sum::<usize>()
        > config.get_data_shard_count()
    {
        return None;
    }
    let get_wire_size = |index| Fragment { payload, index, data: Default::default() }.get_shard_wire_size(config);
    let byte_count = range.clone().map(get_wire_size).sum();
    let is_fast = |validator| config.get_upload_time(validator, byte_count) <= config.timing.relay_timeout / 8;
    let get_region = |node: NodeId| config.placements[node.as_usize()].region;
    draws::iter_shard_relays(config, payload.slot, range)
        .filter(|&validator| responsive.contains(validator) && is_fast(validator))
        .min_by_key(|&validator| get_region(validator) != get_region(context.node))
}

/// Forwards the shards of `range` unverified, and returns this validator's own. Ignores a range that is not this
/// validator's, or that no builder sent for a current slot.
pub fn forward_shards(context: &mut Context, from: NodeId, range: &Fragment) -> Option<Fragment> {
    let (config, payload) = (context.config, range.payload);
    if !config.is_builder(from)
        || payload.slot.0.abs_diff(context.get_slot().0) > 1
        || range.index != config.get_shard_range(context.node).start
    {
        return None;
    }
    let mut shards = context.backend.split_shard_range(range)?;
    context.charge_work(Work::Hashing { byte_count: shards.iter().map(|shard| shard.get_shard_length(config)).sum() });
    let own_shard = shards.swap_remove((context.node.0 - range.index) as usize);
    shards.into_iter().for_each(|shard| context.send(NodeId(shard.index), Message::Shard(shard)));
    Some(own_shard)
}
