//! The protocol's samples of nodes. Most functions iterate over a random order, of which the caller takes a prefix. It is
//! uniform unless its function says otherwise, and depends only on the seed and the arguments.

use slotsim_types::{Bitmap, Config, NodeId, Permutation, Slot, Stake, Stakes, derive_random, scale_random};
use std::ops::Range;

fn shuffle_validators(config: &Config, stream: &str, counters: &[u64]) -> impl Iterator<Item = NodeId> + use<> {
    Permutation::new(config.seed, stream, counters, config.validator_count).iter().map(NodeId)
}

fn shuffle_builders(config: &Config, stream: &str, counters: &[u64]) -> impl Iterator<Item = NodeId> + use<> {
    let first_builder = config.get_builder_id(0);
    let indices = Permutation::new(config.seed, stream, counters, config.builder_count).iter();
    indices.map(move |index| NodeId(first_builder.0 + index))
}

/// P2: the other validators whose shards `node` samples. They are among `signers`, unless those are too few.
pub fn draw_custodians(config: &Config, node: NodeId, slot: Slot, signers: &Bitmap, sample_count: u32) -> Vec<NodeId> {
    let sample_count = sample_count.min(config.validator_count - 1) as usize;
    let is_restricted = signers.len() > sample_count;
    shuffle_validators(config, "sample", &[node.0.into(), slot.0])
        .filter(|&custodian| custodian != node && (!is_restricted || signers.contains(custodian)))
        .take(sample_count)
        .collect()
}

/// P6: the candidates for the relay of the validators in `range`.
pub fn iter_shard_relays(config: &Config, slot: Slot, range: Range<u32>) -> impl Iterator<Item = NodeId> + use<> {
    let offsets = Permutation::new(config.seed, "shard relay", &[slot.0, range.start.into()], range.len() as u32);
    offsets.iter().map(move |offset| NodeId(range.start + offset))
}

/// F5, A1, A6: the other validators that `node` asks for a proof in `slot`, drawn by stake.
pub fn iter_proof_sources(config: &Config, node: NodeId, slot: Slot) -> impl Iterator<Item = NodeId> {
    let (stream, counters) = ("proof source", [node.0.into(), slot.0]);
    let key = derive_random(config.seed, stream, &counters);
    let by_stake = config.stakes.as_ref().filter(|it| it.has_rounded_shards()).map(|it| shuffle_by_stake(it, key));
    // If the shards are proportional to the stakes, a permutation of them gives the same distribution.
    let shards =
        by_stake.is_none().then(|| Permutation::new(config.seed, stream, &counters, config.get_shard_count() as u32));
    let mut drawn = Bitmap::default();
    let by_shard = shards.into_iter().flat_map(Permutation::iter).map(|index| config.find_shard_owner(index));
    by_shard.chain(by_stake.into_iter().flatten()).filter(move |&source| source != node && drawn.insert(source))
}

/// Draws each validator in proportion to its stake among those that remain.
fn shuffle_by_stake(stakes: &Stakes, key: u64) -> impl Iterator<Item = NodeId> {
    let (mut remaining_stake, mut drawn_units) = (stakes.get_total(), Vec::<Range<Stake>>::new());
    std::iter::from_fn(move || {
        (remaining_stake > 0).then(|| {
            let mut unit = scale_random(derive_random(key, "", &[drawn_units.len() as u64]), remaining_stake);
            let mut index = 0;
            while let Some(units) = drawn_units.get(index).filter(|units| units.start <= unit) {
                (unit, index) = (unit + units.end - units.start, index + 1);
            }
            let validator = stakes.find_owner(unit);
            drawn_units.insert(index, stakes.get_units(validator));
            remaining_stake -= stakes.get_stake(validator);
            validator
        })
    })
}

/// F8: returns whether `validator` is one of the backup relays of `slot`. Each validator is drawn independently by its stake,
/// so that there are at most `mean_count` on average.
pub fn is_backup_relay(config: &Config, validator: NodeId, slot: Slot, mean_count: usize) -> bool {
    let random = derive_random(config.seed, "backup relay", &[validator.0.into(), slot.0]);
    scale_random(random, config.get_total_stake()) < mean_count as Stake * config.get_stake(validator)
}

/// The validators that every node asks to rebuild the payload of `slot`.
pub fn iter_rebuilders(config: &Config, slot: Slot) -> impl Iterator<Item = NodeId> + use<> {
    shuffle_validators(config, "rebuilder", &[slot.0])
}

/// The validators that `node` asks for their shards in the rebuild that `counter` identifies.
pub fn iter_shard_holders(config: &Config, node: NodeId, counter: u64) -> impl Iterator<Item = NodeId> + use<> {
    shuffle_validators(config, "rebuild", &[node.0.into(), counter])
}

/// P4: the validators that every node asks for their inventories in `slot`.
pub fn iter_inventory_sources(config: &Config, slot: Slot) -> impl Iterator<Item = NodeId> + use<> {
    shuffle_validators(config, "repair sample", &[slot.0])
}

/// R3: the validators that `node` asks for their heads.
pub fn iter_head_sources(config: &Config, node: NodeId) -> impl Iterator<Item = NodeId> + use<> {
    shuffle_validators(config, "head query", &[node.0.into()])
}

/// A5: the builders that `node` asks for its shard of `slot`.
pub fn iter_shard_sources(config: &Config, node: NodeId, slot: Slot) -> impl Iterator<Item = NodeId> + use<> {
    shuffle_builders(config, "shard source", &[node.0.into(), slot.0])
}

/// The other builders that `node` asks for a snapshot in `slot`.
pub fn iter_snapshot_sources(config: &Config, node: NodeId, slot: Slot) -> impl Iterator<Item = NodeId> + use<> {
    shuffle_builders(config, "snapshot source", &[node.0.into(), slot.0]).filter(move |&source| source != node)
}
