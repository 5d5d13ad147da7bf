//! Selects the shards that a host adds to its checkpoint, so that the run survives its loss.
//!
//! The other hosts have too few shards of a payload if faults have kept them from their validators, or if this host has most
//! of the stake.
//!
//! A checkpoint stays in use after a host has left or failed, so on four or more hosts it covers the loss of two. Each host
//! assumes that the other one is the largest holder. The spare shards of two lost hosts therefore suffice together: either one
//! host has covered the whole deficit, or each has added all its shards.

use crate::catalog::{CatalogIndex, Entry};
use crate::host_files::{HostRequest, find_undo_shard};
use crate::hosts::{Hosts, query_host};
use crate::shared::Shared;
use crate::spare_files::{SpareFile, SpareFiles, list_spare_holders};
use anyhow::{Result, ensure};
use slotsim_types::{Bitmap, Config, Fragment, NodeId, Slot};
use std::collections::BTreeMap;
use std::mem;

/// The most payloads whose shards share a file.
const FILE_SLOT_COUNT: usize = 16;
/// A run on fewer hosts need not survive the loss of the one that has most of the stake.
const MIN_REDUNDANT_HOST_COUNT: usize = 3;

/// A payload of which the other hosts lack `stake` for a rebuild.
struct Deficit {
    entry: Entry,
    stake: usize,
}

/// Writes the spare shards that the archives of `index` need, and deletes the others. Returns the files for the checkpoint, or
/// `None` if the stores that are rebuilt so far do not survive the loss of this host.
pub fn update_spare_files(
    shared: &Shared,
    spare_files: &SpareFiles,
    index: &CatalogIndex,
) -> Result<Option<Vec<SpareFile>>> {
    let (epoch, decoder, may_be_rebuilding) = {
        let state = shared.lock_state();
        (state.epoch, state.get_decoder(), state.backlog.has_unconfirmed_hosts)
    };
    let config = &shared.files.config;
    let skips_unrebuilt = may_be_rebuilding && decoder.hosts.get_member_count() >= MIN_REDUNDANT_HOST_COUNT;
    let mut deficits = list_deficits(config, &*decoder.hosts, index, skips_unrebuilt)?;
    if skips_unrebuilt && !deficits.is_empty() {
        return Ok(None);
    }
    let mut files = spare_files.list_intact_files()?;
    {
        let state = shared.lock_state();
        // A replay imports files, and the rebuild that follows it needs them all.
        if state.epoch == epoch && !state.is_replaying && !state.backlog.has_unconfirmed_hosts {
            files.retain(|file| file.holders.keys().any(|slot| deficits.contains_key(slot)));
            spare_files.retain_files(&files);
        }
    }
    let spare_holders = list_spare_holders(&files);
    deficits.retain(|slot, deficit| {
        let holders = spare_holders.get(slot).into_iter().flat_map(Bitmap::iter);
        let own_holders = holders.filter(|node| index.nodes.contains_key(node));
        deficit.stake = deficit.stake.saturating_sub(own_holders.map(|node| config.get_stake(node)).sum());
        deficit.stake > 0
    });
    for batch in Vec::from_iter(deficits.into_values()).chunks(FILE_SLOT_COUNT) {
        let shards = read_spare_shards(shared, index, batch, &spare_holders)?;
        if !shards.is_empty() {
            files.push(spare_files.create_file(&shards)?);
        }
    }
    Ok(Some(files))
}

fn list_deficits(
    config: &Config,
    hosts: &dyn Hosts,
    index: &CatalogIndex,
    skips_unrebuilt: bool,
) -> Result<BTreeMap<Slot, Deficit>> {
    let threshold = config.get_holder_threshold();
    let is_other = |(_, nodes): &&(usize, Bitmap)| !nodes.iter().any(|node| index.nodes.contains_key(&node));
    let other_hosts = Vec::from_iter(hosts.list_hosts().iter().filter(is_other));
    let other_validators = other_hosts.iter().flat_map(|(_, nodes)| nodes.iter()).filter(|&it| config.is_validator(it));
    let other_stake: usize = other_validators.map(|node| config.get_stake(node)).sum();
    if other_stake < threshold && hosts.get_member_count() < MIN_REDUNDANT_HOST_COUNT {
        return Ok(BTreeMap::new());
    }
    let create_deficit = |(slot, entry)| (slot, Deficit { entry, stake: threshold });
    let mut deficits = BTreeMap::from_iter(index.list_held_entries(config).into_iter().map(create_deficit));
    // By slot, the largest stake of a host so far, which does not count if a second host may be lost.
    let (covers_two_hosts, mut max_stakes) = (hosts.get_member_count() > MIN_REDUNDANT_HOST_COUNT, Vec::new());
    for host in other_hosts {
        let Some((&last_slot, _)) = deficits.last_key_value() else { break };
        let mut stakes: Vec<usize> =
            query_host(hosts, host, &HostRequest::SumHeldStake { last_slot, skips_unrebuilt })?;
        ensure!(stakes.len() as u64 > last_slot.0, "host {} has counted only {} slots", host.0, stakes.len());
        if covers_two_hosts {
            max_stakes.resize(stakes.len(), 0);
            stakes
                .iter_mut()
                .zip(&mut max_stakes)
                .filter(|(it, max)| it > max)
                .for_each(|(it, max)| mem::swap(it, max));
        }
        deficits.retain(|slot, deficit| {
            deficit.stake = deficit.stake.saturating_sub(stakes[slot.0 as usize]);
            deficit.stake > 0
        });
    }
    Ok(deficits)
}

/// Returns shards of the validators of `index` that cover `deficits`, as far as their files have any besides `spare_holders`.
fn read_spare_shards(
    shared: &Shared,
    index: &CatalogIndex,
    deficits: &[Deficit],
    spare_holders: &BTreeMap<Slot, Bitmap>,
) -> Result<Vec<Fragment>> {
    let (files, mut shards, mut payloads) = (&shared.files, Vec::new(), Vec::new());
    for deficit in deficits {
        payloads.push((shared.lock_state().catalog.read_block(deficit.entry)?.block.get_payload_id(), deficit.stake));
    }
    for &node in index.nodes.keys().filter(|&&node| files.config.is_validator(node)) {
        let mut archive = files.open_archive(node);
        let is_spare = |slot: Slot, node: NodeId| spare_holders.get(&slot).is_some_and(|it| it.contains(node));
        for (payload, stake) in payloads.iter_mut().filter(|(it, stake)| *stake > 0 && !is_spare(it.slot, node)) {
            // The clock has advanced since the checkpoint, so a disk fault may have destroyed the shard.
            let shard =
                archive.read_shard(*payload)?.map_or_else(|| find_undo_shard(&archive, *payload), |it| Ok(Some(it)))?;
            *stake = stake.saturating_sub(shard.as_ref().map_or(0, |_| files.config.get_stake(node)));
            shards.extend(shard);
        }
    }
    Ok(shards)
}
