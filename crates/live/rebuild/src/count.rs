//! Counts the surviving shards from the stores' indexes.

use crate::host_files::{HostRequest, ShardSources};
use crate::hosts::{Hosts, ShardShortage, find_custody_start, query_all_hosts, query_host};
use anyhow::Result;
use rayon::prelude::*;
use slotsim_store::CHAIN_FILE_SLOTS;
use slotsim_types::{Config, Slot};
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
    check_counts(config, hosts, &slots.iter().map(|&slot| (slot, 0)).collect(), ShardSources::ArchiveAndLogs)
}

/// Like [`check_shard_counts`] for a rebuild, which also has the `spare_stakes` of a checkpoint and the stores' undo data.
pub fn check_rebuild_counts(config: &Config, hosts: &dyn Hosts, spare_stakes: &BTreeMap<Slot, usize>) -> Result<()> {
    check_counts(config, hosts, spare_stakes, ShardSources::All)
}

fn check_counts(
    config: &Config,
    hosts: &dyn Hosts,
    spare_stakes: &BTreeMap<Slot, usize>,
    sources: ShardSources,
) -> Result<()> {
    let threshold = config.get_holder_threshold();
    let list_shortages = |slots: &[Slot], sources| -> Result<Vec<_>> {
        let counts = slots.iter().zip(count_holders(hosts, slots, sources)?);
        let shortages =
            counts.map(|(&slot, count)| ShardShortage { slot, count: count + spare_stakes[&slot], threshold });
        Ok(shortages.filter(|shortage| shortage.count < threshold).collect())
    };
    let shortages = list_shortages(&Vec::from_iter(spare_stakes.keys().copied()), ShardSources::Archive)?;
    if shortages.is_empty() {
        return Ok(());
    }
    let custody_start = find_custody_start(hosts)?;
    let slots = Vec::from_iter(shortages.iter().map(|it| it.slot).filter(|&slot| slot >= custody_start));
    list_shortages(&slots, sources)?.first().map_or(Ok(()), |&shortage| Err(shortage.into()))
}

/// A request covers the slots of one file, so that a host answers it well within its timeout.
fn count_holders(hosts: &dyn Hosts, slots: &[Slot], sources: ShardSources) -> Result<Vec<usize>> {
    let count_batch = |slots: &[Slot]| {
        let request = HostRequest::CountHolders { slots: slots.to_vec(), sources };
        hosts.list_hosts().par_iter().map(|host| query_host::<Vec<usize>>(hosts, host, &request)).try_reduce(
            || vec![0; slots.len()],
            |totals, counts| Ok(totals.iter().zip(counts).map(|(total, count)| total + count).collect()),
        )
    };
    let batches = slots.par_chunk_by(|slot, next| slot.0 / CHAIN_FILE_SLOTS == next.0 / CHAIN_FILE_SLOTS);
    Ok(batches.map(count_batch).collect::<Result<Vec<_>>>()?.concat())
}
