//! Predicts disk use, for the preflight.

use crate::{
    backup::CHAIN_FILE_SLOTS,
    bad_sector::PAGE_BYTES,
    chain_base::{DELAY_SLOTS, GROUP_COUNT, is_chain_shared},
    layout::{CHECKSUM_BYTES, get_log_capacity},
    table_kind::{INDEX_ENTRY_BYTES, TableKind},
};
use slotsim_types::{Blob, Config, Digest, Fragment, NodeId, PayloadId, SNAPSHOT_BYTES, Slot};

const ENTRY_OVERHEAD_BYTES: u64 = INDEX_ENTRY_BYTES + CHECKSUM_BYTES as u64;
/// One chain entry in this many differs from that of the base, because its certificates do.
const DIFFERING_ENTRY_DIVISOR: u64 = 50;

/// Returns the bytes that the store of `node` occupies after `slot_count` slots, if every slot is proven and
/// payloads have a mean length of `mean_payload_bytes`.
pub fn estimate_disk_bytes(config: &Config, node: NodeId, slot_count: u64, mean_payload_bytes: u32) -> u64 {
    let role_bytes = if config.is_validator(node) {
        let shard_bytes = get_shard_entry_bytes(config, node, mean_payload_bytes);
        let slots_per_file = TableKind::Shards.get_slots_per_file(config);
        let snapshot_shard_bytes = u64::from(config.get_validator_shard_length(SNAPSHOT_BYTES, node));
        // A snapshot is replaced within half an interval of the next snapshot block, and deleted at the next
        // checkpoint. With few validators its shard is large, and a log file that holds two of them is doubled.
        let interval = config.get_snapshot_interval();
        let retained_slots =
            config.custody_retention_slots.unwrap_or(u64::MAX).max(2 * interval).saturating_add(slots_per_file);
        let log_growth_bytes = 2 * (5 * snapshot_shard_bytes).saturating_sub(get_log_capacity(config, node));
        let snapshot_bytes = if slot_count < interval { 0 } else { 3 * snapshot_shard_bytes + log_growth_bytes };
        slot_count.min(retained_slots).saturating_mul(shard_bytes).saturating_add(snapshot_bytes)
    } else {
        SNAPSHOT_BYTES.into()
    };
    let fixed_bytes = 2 * get_log_capacity(config, node) + 6 * PAGE_BYTES;
    let shared_slot_count = count_shared_slots(config, slot_count);
    let chain_bytes = (slot_count - shared_slot_count).saturating_mul(get_chain_entry_bytes(config))
        + shared_slot_count * (INDEX_ENTRY_BYTES + get_chain_entry_bytes(config) / DIFFERING_ENTRY_DIVISOR);
    chain_bytes.saturating_add(role_bytes).saturating_add(fixed_bytes)
}

/// Returns the bytes of the files that the `node_count` stores of a host share after `slot_count` slots.
pub fn estimate_shared_bytes(config: &Config, node_count: u64, slot_count: u64) -> u64 {
    node_count.min(GROUP_COUNT.into()) * count_shared_slots(config, slot_count) * get_chain_entry_bytes(config)
}

/// The slots of the latest file count as unshared, because they were so until recently.
fn count_shared_slots(config: &Config, slot_count: u64) -> u64 {
    if is_chain_shared(config) { slot_count.saturating_sub(CHAIN_FILE_SLOTS + 3 * DELAY_SLOTS) } else { 0 }
}

fn get_chain_entry_bytes(config: &Config) -> u64 {
    /// A compact block with its evidence and two certificates, without their signers (journal/decisions/disk-use.md).
    const BLOCK_FIXED_BYTES: u64 = 495;
    // The runs of signers of the three aggregates take about a byte for each group.
    ENTRY_OVERHEAD_BYTES + BLOCK_FIXED_BYTES + config.get_group_count() as u64
}

/// Returns what a store needs besides, if one snapshot is not certified and its shards stay for a third interval.
pub fn estimate_reserve_bytes(config: &Config, node: NodeId, slot_count: u64, mean_payload_bytes: u32) -> u64 {
    let interval = config.get_snapshot_interval();
    let retained_slots = config.custody_retention_slots.unwrap_or(u64::MAX).max(2 * interval);
    let extra_slots = slot_count.min(3 * interval).saturating_sub(retained_slots);
    if config.is_validator(node) { extra_slots * get_shard_entry_bytes(config, node, mean_payload_bytes) } else { 0 }
}

/// Returns the capacity of the journal of each of `host_count` hosts. It is trimmed about as often as a log rotates.
pub fn select_journal_capacity(config: &Config, host_count: usize) -> u64 {
    const MAX_CAPACITY: u64 = 1 << 30;
    let log_bytes: u64 = (0..config.get_node_count() as u32).map(|id| get_log_capacity(config, NodeId(id))).sum();
    log_bytes.div_ceil(host_count as u64).min(MAX_CAPACITY)
}

fn get_shard_entry_bytes(config: &Config, node: NodeId, payload_bytes: u32) -> u64 {
    let payload = PayloadId { slot: Slot::GENESIS, commitment: Digest::default(), length: payload_bytes };
    ENTRY_OVERHEAD_BYTES + Fragment { payload, index: node.0, data: Blob::default() }.get_shard_wire_size(config) as u64
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn reserve_covers_a_third_snapshot_interval() {
        for (custody_retention_slots, expected_slot_count) in [(Some(60), 30), (Some(1000), 0), (None, 0)] {
            let config = Config { custody_retention_slots, ..Config::new_uniform(7, 1) };
            let expected = expected_slot_count * get_shard_entry_bytes(&config, NodeId(0), 9000);
            assert_eq!(estimate_reserve_bytes(&config, NodeId(0), 5000, 9000), expected);
        }
    }
}
