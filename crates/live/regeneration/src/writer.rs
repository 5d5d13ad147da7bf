//! The background thread, which makes the stores' files equal to the catalog.

use crate::decoder::Decoder;
use crate::host_files::HostRequest;
use crate::hosts::{find_custody_start, query_all_hosts};
use crate::marker::remove_marker;
use crate::shared::{RANGE_SLOTS, Shared, State};
use anyhow::{Result, ensure};
use parking_lot::{MutexGuard, RwLockReadGuard};
use rayon::prelude::*;
use rayon::{ThreadPool, ThreadPoolBuilder};
use slotsim_store::{CHAIN_FILE_SLOTS, CommittedBlock};
use slotsim_types::{Fragment, NodeId, PayloadId, Slot};
use std::collections::{BTreeMap, BTreeSet, HashMap, hash_map};
use std::ops::Range;
use std::thread;
use std::time::Duration;

const RETRY_INTERVAL: Duration = Duration::from_millis(100);
/// The payload bytes that one thread gathers, decodes and writes together, unless one payload has more.
const BATCH_BYTES: usize = 16 << 20;
const MAX_BATCH_LENGTH: usize = 32;

pub fn run_writer(shared: &Shared) {
    let mut pool = None;
    loop {
        let mut state = shared.lock_state();
        while state.is_replaying || !(state.backlog.has_writes() || state.backlog.has_unconfirmed_hosts) {
            pool = None;
            shared.backlog_condition.wait(&mut state);
        }
        let step = Step { shared, epoch: state.epoch, decoder: state.get_decoder() };
        let result = step.run_next_job(state, &mut pool);
        let Ok(mut state) = step.lock_state() else { continue };
        state.wait_cause = result.as_ref().err().map(|error| format!("{error:#}"));
        if let Err(error) = result {
            state.shortage = state.shortage.or(error.downcast_ref().copied());
            drop(state);
            thread::sleep(RETRY_INTERVAL);
        } else {
            state.step_count += 1;
        }
    }
}

/// Writes what the files of `nodes` lack in `slot`, without waiting for the background thread.
pub fn rebuild_slot(shared: &Shared, nodes: &BTreeSet<NodeId>, slot: Slot) -> Result<()> {
    let state = shared.lock_state();
    ensure!(!state.is_replaying, "the host is recovering");
    let step = Step { shared, epoch: state.epoch, decoder: state.get_decoder() };
    // The background thread syncs its own nodes.
    let intact_nodes = nodes - &state.backlog.incomplete_nodes;
    drop(state);
    if step.rebuild_slots(nodes, slot.0..slot.0 + 1)? {
        intact_nodes.iter().try_for_each(|&node| shared.files.open_archive(node).sync_files())?;
        step.lock_state()?.damaged_nodes.extend(intact_nodes);
    }
    Ok(())
}

/// The nodes keep the other half of the cores.
fn create_pool() -> Result<ThreadPool> {
    let thread_count = thread::available_parallelism()?.get().div_ceil(2);
    Ok(ThreadPoolBuilder::new().num_threads(thread_count).thread_name(|_| "rebuild".into()).build()?)
}

/// One job. It can be repeated, and it fails without a further write once its epoch has ended.
struct Step<'a> {
    shared: &'a Shared,
    epoch: u64,
    decoder: Decoder,
}

impl Step<'_> {
    fn lock_state(&self) -> Result<MutexGuard<'_, State>> {
        let state = self.shared.lock_state();
        ensure!(state.epoch == self.epoch, "epoch {} has ended", self.epoch);
        Ok(state)
    }

    fn lock_writes(&self) -> Result<RwLockReadGuard<'_, ()>> {
        let guard = self.shared.write_lock.read();
        self.lock_state().map(|_| guard)
    }

    fn run_next_job(&self, state: MutexGuard<State>, pool: &mut Option<ThreadPool>) -> Result<()> {
        let backlog = &state.backlog;
        let suspect = backlog.suspects.first().copied();
        // The oldest shards are the first that retention deletes from the other stores.
        let range = backlog.ranges.first_key_value().map(|(&start, nodes)| (start, nodes.clone()));
        let incomplete_node = backlog.incomplete_nodes.first().copied();
        drop(state);
        if let Some((slot, node)) = suspect {
            self.verify_suspect(slot, node)?;
        } else if let Some((start, nodes)) = range {
            let pool = if let Some(pool) = pool { pool } else { pool.insert(create_pool()?) };
            pool.install(|| self.rebuild_slots(&nodes, start..start + RANGE_SLOTS))?;
            self.lock_state()?.backlog.finish_range(start);
        } else if let Some(node) = incomplete_node {
            self.shared.demand.clear_cache();
            let _guard = self.lock_writes()?;
            self.shared.files.open_archive(node).sync_files()?;
            remove_marker(&(self.shared.files.get_data_directory)(node))?;
            let mut state = self.lock_state()?;
            state.backlog.incomplete_nodes.remove(&node);
            state.release_damage_flag(node)?;
        } else {
            let flags = query_all_hosts::<bool>(&*self.decoder.hosts, &HostRequest::HasUnrebuiltStore)?;
            ensure!(!flags.contains(&true), "another host is rebuilding a store");
            self.lock_state()?.backlog.has_unconfirmed_hosts = false;
        }
        Ok(())
    }

    /// Damage rarely affects one entry alone, so a finding has the whole file verified.
    fn verify_suspect(&self, slot: Slot, node: NodeId) -> Result<()> {
        self.lock_state()?.damage_flags.set_flag(node, true)?;
        let is_scheduled = self.lock_state()?.backlog.has_slot(node, slot);
        let is_damaged = !is_scheduled && self.rebuild_slots(&[node].into(), slot.0..slot.0 + 1)?;
        let mut state = self.lock_state()?;
        state.backlog.suspects.remove(&(slot, node));
        if is_damaged {
            let start = slot.0 - slot.0 % CHAIN_FILE_SLOTS;
            state.backlog.add_slots(node, start..start + CHAIN_FILE_SLOTS);
            state.damaged_nodes.push(node);
        }
        Ok(state.release_damage_flag(node)?)
    }

    /// Writes what the files of `nodes` lack in `slots`. Returns whether it wrote anything.
    fn rebuild_slots(&self, nodes: &BTreeSet<NodeId>, slots: Range<u64>) -> Result<bool> {
        let chains = self.list_blocks(nodes, slots)?;
        let findings = chains.par_iter().map(|(node, blocks)| {
            Ok((*node, self.restore_chain(*node, blocks)?, self.list_absent_shards(*node, blocks)?))
        });
        let (mut has_written, mut recipients) = (false, BTreeMap::<PayloadId, Vec<NodeId>>::new());
        for (node, has_restored_chain, payloads) in findings.collect::<Result<Vec<_>>>()? {
            has_written |= has_restored_chain;
            payloads.into_iter().for_each(|payload| recipients.entry(payload).or_default().push(node));
        }
        let max_length = recipients.keys().map(|payload| payload.length as usize).max().unwrap_or_default();
        let batch_length = (BATCH_BYTES / max_length.max(1)).clamp(1, MAX_BATCH_LENGTH);
        let recipients = Vec::from_iter(recipients);
        let results = recipients.par_chunks(batch_length).with_max_len(1).map(|batch| self.rebuild_shards(batch));
        Ok(results.collect::<Result<Vec<_>>>()?.contains(&true) || has_written)
    }

    /// Returns the blocks that determine the chain entries of `slots`, for each of `nodes` that is attached.
    fn list_blocks(&self, nodes: &BTreeSet<NodeId>, slots: Range<u64>) -> Result<Vec<(NodeId, Vec<CommittedBlock>)>> {
        let (mut chains, mut decoded_blocks) = (Vec::new(), HashMap::new());
        for &node in nodes {
            let (mut state, mut blocks, mut slot) = (self.lock_state()?, Vec::new(), Slot(slots.start));
            let State { catalog, detached_nodes, .. } = &mut *state;
            while slot.0 < slots.end && !detached_nodes.contains(&node) {
                let Some((block_slot, entry)) = catalog.index.iter_entries(node, slot).next() else { break };
                blocks.push(match decoded_blocks.entry(entry.location.hash) {
                    hash_map::Entry::Occupied(occupied) => CommittedBlock::clone(occupied.get()),
                    hash_map::Entry::Vacant(vacant) => vacant.insert(catalog.read_block(entry)?).clone(),
                });
                slot = block_slot + 1;
            }
            chains.push((node, blocks));
        }
        Ok(chains)
    }

    fn restore_chain(&self, node: NodeId, blocks: &[CommittedBlock]) -> Result<bool> {
        let (_guard, mut archive) = (self.lock_writes()?, self.shared.files.open_archive(node));
        blocks.iter().try_fold(false, |has_written, committed| Ok(archive.restore_block(committed)? || has_written))
    }

    fn list_absent_shards(&self, node: NodeId, blocks: &[CommittedBlock]) -> Result<Vec<PayloadId>> {
        let (mut archive, mut payloads) = (self.shared.files.open_archive(node), Vec::new());
        for payload in blocks.iter().map(|committed| committed.block.get_payload_id()) {
            payloads.extend(archive.read_shard(payload)?.is_none().then_some(payload));
        }
        // The catalog is read last, because the node reports that a shard has expired before it deletes it.
        let (index, config) = (&self.lock_state()?.catalog.index, &self.shared.files.config);
        payloads.retain(|payload| index.find_held_entry(config, node, payload.slot).is_some());
        Ok(payloads)
    }

    /// Decodes each payload of `batch`, and writes the shards of its nodes. Returns false if all have expired.
    fn rebuild_shards(&self, batch: &[(PayloadId, Vec<NodeId>)]) -> Result<bool> {
        let (decoder, mut node_shards) = (&self.decoder, BTreeMap::<NodeId, Vec<Fragment>>::new());
        let shard_lists = decoder.gather_shards(&Vec::from_iter(batch.iter().map(|(payload, _)| *payload)));
        for ((payload, nodes), shards) in batch.iter().zip(shard_lists) {
            let encoded = decoder.decode_payload(*payload, &shards)?;
            for &node in nodes {
                match encoded.get_shard(node) {
                    Err(_) if payload.slot < find_custody_start(&*decoder.hosts)? => break,
                    result => node_shards.entry(node).or_default().push(result?),
                }
            }
        }
        for (&node, shards) in &node_shards {
            let _guard = self.lock_writes()?;
            self.shared.files.open_archive(node).write_shards(shards)?;
        }
        self.lock_state()?.step_count += node_shards.len() as u64;
        Ok(!node_shards.is_empty())
    }
}
