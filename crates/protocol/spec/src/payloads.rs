//! P1, P2 and P4 to P6: when a node has a payload, and who sends and repairs its shards.

use crate::require;
use PayloadRejection::*;
use slotsim_types::{Bitmap, Config, Fragment, Nanos, NodeId, Outcome, ShardSet, Slot, derive_index, derive_random};
use std::ops::Range;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum PayloadRejection {
    TooFewShards { shard_count: usize, data_shard_count: usize },
    ShardOutstanding { custodian: NodeId },
    NotProven { slot: Slot, outcome: Outcome },
    ShardHeld { slot: Slot },
    NotCaughtUp { restart_slot: Slot },
    RepairIncomplete { shard_count: usize },
    MayBeAvailable { non_holder_count: usize },
    UnresponsiveRelay { validator: NodeId },
    SlowRelay { upload_time: Nanos, limit: Nanos },
    NotFromBuilder { sender: NodeId },
    NotCurrent { slot: Slot, clock_slot: Slot },
    WrongRange { first_index: u32, expected: u32 },
}

/// P1: any K distinct shards rebuild a payload.
pub fn check_rebuild(config: &Config, shards: &ShardSet) -> Result<(), PayloadRejection> {
    require!(
        shards.can_rebuild(config),
        TooFewShards { shard_count: shards.count_shards(), data_shard_count: config.get_data_shard_count() }
    );
    Ok(())
}

/// P2: under `sampling`, a validator has the payload once neither its own shard nor a sample is `outstanding`.
#[inline]
pub fn check_samples(outstanding: &[NodeId]) -> Result<(), PayloadRejection> {
    outstanding.first().map_or(Ok(()), |&custodian| Err(ShardOutstanding { custodian }))
}

/// P2: draws the distinct validators that `node` samples, among `responsive`, the signers of the parent, or
/// among all if those are too few.
pub fn draw_custodians(
    config: &Config,
    node: NodeId,
    slot: Slot,
    responsive: &Bitmap,
    sample_count: u32,
) -> Vec<NodeId> {
    let sample_count = sample_count.min(config.validator_count - 1) as usize;
    let is_restricted = responsive.len() > sample_count;
    let mut custodians = Vec::with_capacity(sample_count + 1);
    let mut draw_count = 0;
    while custodians.len() < sample_count {
        draw_count += 1;
        let index =
            derive_index(config.seed, "sample", &[node.0.into(), slot.0, draw_count], config.validator_count as usize);
        let custodian = NodeId(index as u32);
        if custodian != node && (!is_restricted || responsive.contains(custodian)) && !custodians.contains(&custodian) {
            custodians.push(custodian);
        }
    }
    custodians
}

/// P4: a validator repairs its shard of a saved block only if that is proven.
#[inline]
pub fn check_repair(slot: Slot, outcome: Outcome, has_shard: bool) -> Result<(), PayloadRejection> {
    require!(outcome == Outcome::Proven, NotProven { slot, outcome });
    require!(!has_shard, ShardHeld { slot });
    Ok(())
}

/// P5: a ready validator is caught up, and `shard_count`, its unexpired shards that are neither stored nor lost, is 0.
pub fn check_readiness(restart_slot: Option<Slot>, shard_count: usize) -> Result<(), PayloadRejection> {
    restart_slot.map_or(Ok(()), |restart_slot| Err(NotCaughtUp { restart_slot }))?;
    require!(shard_count == 0, RepairIncomplete { shard_count });
    Ok(())
}

/// P5: a payload is lost if the validators outside `non_holders`, which have answered that they lack their shards,
/// cannot hold K.
pub fn check_loss(config: &Config, non_holders: &Bitmap) -> Result<(), PayloadRejection> {
    require!(!config.can_rebuild_without(non_holders), MayBeAvailable { non_holder_count: non_holders.len() });
    Ok(())
}

/// P6: the relay of a range of `byte_count` bytes is `responsive`, and uploads it in an eighth of the relay timeout.
fn check_range_relay(
    config: &Config,
    validator: NodeId,
    responsive: &Bitmap,
    byte_count: usize,
) -> Result<(), PayloadRejection> {
    require!(responsive.contains(validator), UnresponsiveRelay { validator });
    let (upload_time, limit) = (config.get_upload_time(validator, byte_count), config.timing.relay_timeout / 8);
    require!(upload_time <= limit, SlowRelay { upload_time, limit });
    Ok(())
}

/// P6: draws the relay of `range`, whose shards are as long as `shard`; `None` if `builder` sends them directly. It
/// prefers the builder's region, so that each shard crosses between regions at most once.
pub fn choose_range_relay(
    config: &Config,
    builder: NodeId,
    range: Range<u32>,
    shard: &Fragment,
    responsive: &Bitmap,
) -> Option<NodeId> {
    if range.len() == 1 {
        return None;
    }
    let byte_count = range.len() * shard.get_shard_wire_size(config);
    let get_region = |node: NodeId| config.placements[node.as_usize()].region;
    let relays =
        range.map(NodeId).filter(|&validator| check_range_relay(config, validator, responsive, byte_count).is_ok());
    relays.min_by_key(|&validator| {
        let rank = derive_random(config.seed, "shard relay", &[shard.payload.slot.0, validator.0.into()]);
        (get_region(validator) != get_region(builder), rank)
    })
}

/// P6: `relay` forwards only its own `range`, and only one that a builder has sent for a current slot.
pub fn check_shard_range(
    config: &Config,
    clock_slot: Slot,
    relay: NodeId,
    sender: NodeId,
    range: &Fragment,
) -> Result<(), PayloadRejection> {
    let (slot, first_index, expected) = (range.payload.slot, range.index, config.get_shard_range(relay).start);
    require!(config.is_builder(sender), NotFromBuilder { sender });
    require!(slot.0.abs_diff(clock_slot.0) <= 1, NotCurrent { slot, clock_slot });
    require!(first_index == expected, WrongRange { first_index, expected });
    Ok(())
}
