//! Counts the surviving shards from the stores' indexes.

use crate::host_files::{HostRequest, ShardSources};
use crate::hosts::{Hosts, ShardShortage, find_custody_start, query_all_hosts, query_host};
use crate::spare_files::SlotShards;
use anyhow::Result;
use rayon::prelude::*;
use slotsim_store::CHAIN_FILE_SLOTS;
use slotsim_types::{Bitmap, Config, Slot};
use std::collections::BTreeMap;

/// Returns the proven slots of the longest chain that the nodes of `hosts` hold together, except those past the retention.
pub fn list_unexpired_slots(config: &Config, hosts: &dyn Hosts) -> Result<Vec<Slot>> {
    let mut blocks = vec![(Slot::GENESIS, false)];
    while let request = (HostRequest::ListBlocks { after_slot: blocks[blocks.len() - 1].0 })
        && let extensions = query_all_hosts::<Vec<(Slot, bool)>>(hosts, &request)?
        && let Some(extension) = extensions.into_iter().filter(|it| !it.is_empty()).max_by_key(Vec::len)
    {
        blocks.extend(extension);
    }
    let saved_slot = blocks[blocks.len().saturating_sub(2)].0;
    let proven_slots = blocks.windows(2).filter(|pair| pair[1].1).map(|pair| pair[0].0);
    Ok(proven_slots
        .filter(|&slot| config.custody_retention_slots.is_none_or(|count| slot + count > saved_slot + 1))
        .collect())
}

/// Fails unless the nodes of `hosts` hold W shards of the payload of each of the increasing `slots` that has not expired.
pub fn check_shard_counts(config: &Config, hosts: &dyn Hosts, slots: &[Slot]) -> Result<()> {
    let spare_holders = Bitmap::default();
    check_counts(
        config,
        hosts,
        &slots.iter().map(|&slot| (slot, &spare_holders)).collect(),
        ShardSources::ArchiveAndLogs,
    )
}

/// Like [`check_shard_counts`] for a rebuild, which also has the spare shards of a checkpoint, the stores' undo data, and the
/// stores that moved nodes have left.
pub fn check_rebuild_counts(config: &Config, hosts: &dyn Hosts, slots: &BTreeMap<Slot, SlotShards>) -> Result<()> {
    let slots = slots.iter().filter(|(_, shards)| shards.needs_decoding);
    check_counts(config, hosts, &slots.map(|(&slot, it)| (slot, &it.spare_holders)).collect(), ShardSources::All)
}

fn check_counts(
    config: &Config,
    hosts: &dyn Hosts,
    spare_holders: &BTreeMap<Slot, &Bitmap>,
    sources: ShardSources,
) -> Result<()> {
    let threshold = config.get_holder_threshold();
    let list_shortages = |slots: &[Slot], sources| -> Result<Vec<_>> {
        let count_shards = |(&slot, mut holders): (&Slot, Bitmap)| {
            holders.union_with(spare_holders[&slot]);
            ShardShortage { slot, count: config.sum_stake(&holders), threshold }
        };
        let counts = slots.iter().zip(list_holders(hosts, slots, sources)?).map(count_shards);
        Ok(counts.filter(|shortage| shortage.count < threshold).collect())
    };
    let shortages = list_shortages(&Vec::from_iter(spare_holders.keys().copied()), ShardSources::Archive)?;
    if shortages.is_empty() {
        return Ok(());
    }
    let custody_start = find_custody_start(hosts)?;
    let slots = Vec::from_iter(shortages.iter().map(|it| it.slot).filter(|&slot| slot >= custody_start));
    list_shortages(&slots, sources)?.first().map_or(Ok(()), |&shortage| Err(shortage.into()))
}

/// A request covers the slots of one file, so that a host answers it well within its timeout.
fn list_holders(hosts: &dyn Hosts, slots: &[Slot], sources: ShardSources) -> Result<Vec<Bitmap>> {
    let host_list = if sources == ShardSources::All { hosts.list_source_hosts() } else { hosts.list_hosts() };
    let list_batch = |slots: &[Slot]| {
        let request = HostRequest::ListHolders { slots: slots.to_vec(), sources };
        host_list.par_iter().map(|host| query_host::<Vec<Bitmap>>(hosts, host, &request)).try_reduce(
            || vec![Bitmap::default(); slots.len()],
            |mut totals, holders| {
                totals.iter_mut().zip(&holders).for_each(|(total, holders)| total.union_with(holders));
                Ok(totals)
            },
        )
    };
    let batches = slots.par_chunk_by(|slot, next| slot.0 / CHAIN_FILE_SLOTS == next.0 / CHAIN_FILE_SLOTS);
    Ok(batches.map(list_batch).collect::<Result<Vec<_>>>()?.concat())
}
