//! Predicts disk use, for the preflight.

use crate::{
    layout::{CHECKSUM_BYTES, PAGE_BYTES, get_log_capacity},
    table::{INDEX_ENTRY_BYTES, TableKind},
};
use slotsim_types::{Blob, Config, Digest, Fragment, NodeId, PayloadId, SNAPSHOT_BYTES, Slot};

/// Returns the bytes that the store of `node` occupies after `slot_count` slots, if every slot is proven and
/// payloads have a mean length of `mean_payload_bytes`.
pub fn estimate_disk_bytes(config: &Config, node: NodeId, slot_count: u64, mean_payload_bytes: u32) -> u64 {
    /// A compact block with its evidence and two certificates, without their signers (journal/decisions/disk-use.md).
    const BLOCK_FIXED_BYTES: u64 = 495;
    let entry_overhead = INDEX_ENTRY_BYTES + CHECKSUM_BYTES as u64;
    // The runs of signers of the three aggregates take about a byte for each group.
    let chain_entry_bytes = entry_overhead + BLOCK_FIXED_BYTES + config.get_group_count() as u64;
    let role_bytes = if config.is_validator(node) {
        let payload = PayloadId { slot: Slot::GENESIS, commitment: Digest::default(), length: mean_payload_bytes };
        let shard_bytes = Fragment { payload, index: 0, data: Blob::default() }.get_shard_wire_size(config) as u64;
        let slots_per_file = TableKind::Shards.get_slots_per_file(config);
        let snapshot_shard_bytes = u64::from(config.get_shard_length(SNAPSHOT_BYTES));
        // A snapshot is replaced within half an interval of the next snapshot block, and deleted at the next
        // checkpoint. With few validators its shard is large, and a log file that holds two of them is doubled.
        let interval = config.get_snapshot_interval();
        // The third interval is that of a snapshot which is not certified.
        let retained_slots =
            config.custody_retention_slots.unwrap_or(u64::MAX).max(3 * interval).saturating_add(slots_per_file);
        let log_growth_bytes = 2 * (5 * snapshot_shard_bytes).saturating_sub(get_log_capacity(config, node));
        let snapshot_bytes = if slot_count < interval { 0 } else { 3 * snapshot_shard_bytes + log_growth_bytes };
        slot_count.min(retained_slots).saturating_mul(entry_overhead + shard_bytes).saturating_add(snapshot_bytes)
    } else {
        SNAPSHOT_BYTES.into()
    };
    let fixed_bytes = 2 * get_log_capacity(config, node) + 6 * PAGE_BYTES;
    slot_count.saturating_mul(chain_entry_bytes).saturating_add(role_bytes).saturating_add(fixed_bytes)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn shards_accumulate_for_three_snapshot_intervals() {
        let config = Config { custody_retention_slots: Some(256), ..Config::new_uniform(7, 1) };
        let [first, last] = [3 * config.get_snapshot_interval() - 1, 3 * config.get_snapshot_interval()]
            .map(|slot_count| estimate_disk_bytes(&config, NodeId(0), slot_count, 1_000_000));
        assert!(last - first > u64::from(config.get_shard_length(1_000_000)));
    }
}
