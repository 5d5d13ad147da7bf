//! Reads the disks that would remain after a loss, and verifies that they can rebuild every proven payload.

use std::sync::Arc;

use anyhow::{Result, ensure};
use slotsim_agent::audit::{LocalStores, ShardSearch, Stores};
use slotsim_types::{Bitmap, Block, ChainSegment, Config, NodeId, PayloadId, Slot};

/// A host answers a request for about this many shards or bytes of all hosts well within the request's timeout.
const MAX_BATCH_SHARD_COUNT: usize = 16_384;
const MAX_BATCH_BYTES: usize = 32 << 20;
const READ_BLOCK_LIMIT: u32 = 1024;

/// Unlike the checker's reads, these fail instead of waiting for a host.
pub trait AuditedStores {
    fn read_chain(&mut self, node: NodeId, after_slot: Slot) -> Result<Option<ChainSegment>>;

    /// Returns for each of `payloads` how many of `validators` hold their shard.
    fn count_holders(&mut self, validators: &Bitmap, payloads: &[PayloadId], search: ShardSearch)
    -> Result<Vec<usize>>;
}

impl AuditedStores for LocalStores {
    fn read_chain(&mut self, node: NodeId, after_slot: Slot) -> Result<Option<ChainSegment>> {
        let segment = Stores::read_chain(self, node, after_slot, READ_BLOCK_LIMIT);
        Ok(self.check_access().map(|()| segment)?)
    }

    fn count_holders(
        &mut self,
        validators: &Bitmap,
        payloads: &[PayloadId],
        search: ShardSearch,
    ) -> Result<Vec<usize>> {
        let counts = payloads.iter().map(|&payload| self.filter_holders(validators, payload, search).len()).collect();
        Ok(self.check_access().map(|()| counts)?)
    }
}

/// Fails unless the stores of `validators` can rebuild every unexpired proven payload.
pub fn check_shards(config: &Config, stores: &mut impl AuditedStores, validators: &Bitmap) -> Result<()> {
    let payloads = list_proven_payloads(config, stores, validators)?;
    check_holders(config, stores, validators, &payloads)
}

/// Returns the unexpired proven payloads of the longest chain that `nodes` hold together.
fn list_proven_payloads(config: &Config, stores: &mut impl AuditedStores, nodes: &Bitmap) -> Result<Vec<PayloadId>> {
    let (mut tip, mut payloads, mut is_extended) = (None::<Arc<Block>>, Vec::new(), true);
    let get_slot = |tip: &Option<Arc<Block>>| tip.as_ref().map_or(Slot::GENESIS, |block| block.slot);
    while std::mem::take(&mut is_extended) {
        for node in nodes.iter() {
            for block in stores.read_chain(node, get_slot(&tip))?.into_iter().flat_map(|segment| segment.blocks) {
                if block.get_parent().slot != get_slot(&tip) {
                    break;
                }
                payloads.extend(tip.filter(|_| block.parent_proof.is_some()).map(|parent| parent.get_payload_id()));
                (tip, is_extended) = (Some(block), true);
            }
        }
    }
    let saved_slot = tip.map_or(Slot::GENESIS, |block| block.get_parent().slot);
    payloads.retain(|payload| config.custody_retention_slots.is_none_or(|count| payload.slot + count > saved_slot + 1));
    Ok(payloads)
}

/// Fails unless W of `validators` hold their shard of each of `payloads`.
fn check_holders(
    config: &Config,
    stores: &mut impl AuditedStores,
    validators: &Bitmap,
    payloads: &[PayloadId],
) -> Result<()> {
    let threshold = config.get_witness_threshold();
    let batch_length = (MAX_BATCH_SHARD_COUNT / config.validator_count as usize)
        .min(MAX_BATCH_BYTES / config.max_payload_bytes.max(1) as usize);
    for batch in payloads.chunks(batch_length.max(1)) {
        let counts = stores.count_holders(validators, batch, ShardSearch::Archive)?;
        for (&payload, _) in batch.iter().zip(counts).filter(|&(_, count)| count < threshold) {
            let count = stores.count_holders(validators, &[payload], ShardSearch::ArchiveAndLog)?[0];
            ensure!(
                count >= threshold,
                "{count} shards of the payload of slot {} would remain, and {threshold} are required",
                payload.slot
            );
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;
    use slotsim_control::setup::{create_unkeyed_config, parse_scenario};

    /// For each validator, the last slot whose shard is in its archive, and the last one in its log.
    struct FakeStores(Vec<[u64; 2]>);

    impl AuditedStores for FakeStores {
        fn read_chain(&mut self, _node: NodeId, _after_slot: Slot) -> Result<Option<ChainSegment>> {
            Ok(None)
        }

        fn count_holders(&mut self, nodes: &Bitmap, payloads: &[PayloadId], search: ShardSearch) -> Result<Vec<usize>> {
            let get_last_slot = |node: NodeId| self.0[node.as_usize()][search as usize];
            Ok(payloads
                .iter()
                .map(|it| nodes.iter().filter(|&node| it.slot.0 <= get_last_slot(node)).count())
                .collect())
        }
    }

    #[test]
    fn names_the_first_payload_that_the_remaining_disks_cannot_rebuild() {
        let config = create_unkeyed_config(&parse_scenario("validators.count = 12").unwrap());
        let payloads: Vec<_> =
            (1..=100).map(|slot| PayloadId { slot: Slot(slot), commitment: Default::default(), length: 1 }).collect();
        let mut stores = FakeStores(vec![[100; 2], [100; 2], [100; 2], [58, 60], [3; 2], [100; 2]]);
        let mut check_validators = |count| {
            let result = check_holders(&config, &mut stores, &(0..count).map(NodeId).collect(), &payloads);
            result.map_err(|error| error.to_string())
        };
        assert_eq!(check_validators(6), Ok(()));
        let expected = "3 shards of the payload of slot 61 would remain, and 4 are required";
        assert_eq!(check_validators(5), Err(expected.into()));
    }

    /// Holds every shard, and counts the reads.
    struct CountingStores(usize);

    impl AuditedStores for CountingStores {
        fn read_chain(&mut self, _node: NodeId, _after_slot: Slot) -> Result<Option<ChainSegment>> {
            Ok(None)
        }

        fn count_holders(
            &mut self,
            nodes: &Bitmap,
            payloads: &[PayloadId],
            _search: ShardSearch,
        ) -> Result<Vec<usize>> {
            self.0 += nodes.len() * payloads.len();
            Ok(vec![nodes.len(); payloads.len()])
        }
    }

    #[test]
    #[should_panic(expected = "which takes over 15 s at 1 GB/s")]
    fn failover_of_a_long_run_reads_no_more_than_its_time_limit_allows() {
        let config = create_unkeyed_config(&parse_scenario("validators.count = 16").unwrap());
        let length = 2_000_000;
        let payloads: Vec<_> =
            (1..=10_000).map(|slot| PayloadId { slot: Slot(slot), commitment: Default::default(), length }).collect();
        let mut stores = CountingStores(0);
        check_holders(&config, &mut stores, &(0..12).map(NodeId).collect(), &payloads).unwrap();
        let gigabytes = stores.0 as f64 * f64::from(config.get_shard_length(length)) / 1e9;
        assert!(gigabytes <= 15.0, "the check reads {gigabytes} GB, which takes over 15 s at 1 GB/s");
    }
}
