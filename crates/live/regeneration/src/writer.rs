//! The background thread, which makes the stores' files equal to the catalog.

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
/// The payload bytes that one thread generates and writes together, unless one payload has more.
const BATCH_BYTES: usize = 16 << 20;
const MAX_BATCH_LENGTH: usize = 32;

pub fn run_writer(shared: &Shared) {
    let mut pool = None;
    loop {
        let mut state = shared.lock_state();
        while state.is_replaying || !state.backlog.has_writes() {
            pool = None;
            shared.backlog_condition.wait(&mut state);
        }
        let step = Step { shared, epoch: state.epoch };
        let result = step.run_next_job(state, &mut pool);
        let Ok(mut state) = step.lock_state() else { continue };
        state.wait_cause = result.as_ref().err().map(|error| format!("{error:#}"));
        if result.is_err() {
            drop(state);
            thread::sleep(RETRY_INTERVAL);
        } else {
            state.step_count += 1;
        }
    }
}

/// Writes what the files of `nodes` lack in `slot`, without waiting for the background thread.
pub fn restore_slot(shared: &Shared, nodes: &BTreeSet<NodeId>, slot: Slot) -> Result<()> {
    let state = shared.lock_state();
    ensure!(!state.is_replaying, "the host is recovering");
    let step = Step { shared, epoch: state.epoch };
    // The background thread syncs its own nodes.
    let intact_nodes = nodes - &state.backlog.incomplete_nodes;
    drop(state);
    if step.restore_slots(nodes, slot.0..slot.0 + 1)? {
        intact_nodes.iter().try_for_each(|&node| shared.stores.open_archive(node).sync_files())?;
        step.lock_state()?.damaged_nodes.extend(intact_nodes);
    }
    Ok(())
}

/// The nodes keep the other half of the cores.
fn create_pool() -> Result<ThreadPool> {
    let thread_count = thread::available_parallelism()?.get().div_ceil(2);
    Ok(ThreadPoolBuilder::new().num_threads(thread_count).thread_name(|_| "regenerate".into()).build()?)
}

/// One job. It can be repeated, and it fails without a further write once its epoch has ended.
struct Step<'a> {
    shared: &'a Shared,
    epoch: u64,
}

impl Step<'_> {
    fn lock_state(&self) -> Result<MutexGuard<'_, State>> {
        self.shared.lock_epoch(self.epoch)
    }

    fn lock_writes(&self) -> Result<RwLockReadGuard<'_, ()>> {
        let guard = self.shared.write_lock.read();
        self.lock_state().map(|_| guard)
    }

    fn run_next_job(&self, state: MutexGuard<State>, pool: &mut Option<ThreadPool>) -> Result<()> {
        let backlog = &state.backlog;
        let suspect = backlog.suspects.first().copied();
        // Each range then starts from the base states of the previous one.
        let range = backlog.ranges.first_key_value().map(|(&start, nodes)| (start, nodes.clone()));
        let incomplete_node = backlog.incomplete_nodes.first().copied();
        drop(state);
        if let Some((slot, node)) = suspect {
            self.verify_suspect(slot, node)?;
        } else if let Some((start, nodes)) = range {
            let pool = if let Some(pool) = pool { pool } else { pool.insert(create_pool()?) };
            pool.install(|| self.restore_slots(&nodes, start..start + RANGE_SLOTS))?;
            self.lock_state()?.backlog.finish_range(start);
        } else if let Some(node) = incomplete_node {
            self.shared.payloads.clear_payloads();
            self.shared.generator.states.clear_recent_states();
            let _guard = self.lock_writes()?;
            self.shared.stores.open_archive(node).sync_files()?;
            remove_marker(&(self.shared.stores.get_data_directory)(node))?;
            let mut state = self.lock_state()?;
            state.backlog.incomplete_nodes.remove(&node);
            state.lost_nodes.remove(&node);
            state.release_damage_flag(node)?;
        }
        Ok(())
    }

    /// Damage rarely affects one entry alone, so a finding has the whole file verified.
    fn verify_suspect(&self, slot: Slot, node: NodeId) -> Result<()> {
        self.lock_state()?.damage_flags.set_flag(node, true)?;
        let is_scheduled = self.lock_state()?.backlog.has_slot(node, slot);
        let is_damaged = !is_scheduled && self.restore_slots(&[node].into(), slot.0..slot.0 + 1)?;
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
    fn restore_slots(&self, nodes: &BTreeSet<NodeId>, slots: Range<u64>) -> Result<bool> {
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
        recipients.par_chunks(batch_length).with_max_len(1).try_for_each(|batch| self.restore_shards(batch))?;
        Ok(has_written || !recipients.is_empty())
    }

    /// Returns the blocks that determine the chain entries of `slots`, for each of `nodes` that is attached.
    fn list_blocks(&self, nodes: &BTreeSet<NodeId>, slots: Range<u64>) -> Result<Vec<(NodeId, Vec<CommittedBlock>)>> {
        let (mut chains, mut decoded_blocks) = (Vec::new(), HashMap::new());
        for &node in nodes {
            let (mut state, mut blocks, mut slot) = (self.lock_state()?, Vec::new(), Slot(slots.start));
            let State { catalog, detached_nodes, .. } = &mut *state;
            slot = slot.max(catalog.index.get_base_slot(node));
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
        let (_guard, mut archive) = (self.lock_writes()?, self.shared.stores.open_archive(node));
        let base_slot = self.lock_state()?.catalog.index.get_base_slot(node);
        blocks
            .iter()
            .filter(|committed| committed.block.slot > base_slot)
            .try_fold(false, |has_written, committed| Ok(archive.restore_block(committed)? || has_written))
    }

    /// Returns the audited payloads of `blocks` whose shards `node` holds and its files lack.
    fn list_absent_shards(&self, node: NodeId, blocks: &[CommittedBlock]) -> Result<Vec<PayloadId>> {
        let (mut archive, mut payloads) = (self.shared.stores.open_archive(node), Vec::new());
        for payload in blocks.iter().map(|committed| committed.block.get_payload_id()) {
            payloads.extend(archive.read_shard(payload)?.is_none().then_some(payload));
        }
        // The catalog is read last, because the node reports that a shard has expired before it deletes it.
        let (State { catalog, backlog, audited_slot, .. }, config) =
            (&mut *self.lock_state()?, &self.shared.stores.config);
        payloads.retain(|payload| catalog.index.find_held_entry(config, node, payload.slot).is_some());
        let unaudited_payloads = payloads.extract_if(.., |payload| payload.slot > *audited_slot);
        backlog.unaudited_shards.extend(unaudited_payloads.map(|payload| (payload.slot, node)));
        Ok(payloads)
    }

    /// Generates each payload of `batch`, and writes the shards of its nodes.
    fn restore_shards(&self, batch: &[(PayloadId, Vec<NodeId>)]) -> Result<()> {
        let mut node_shards = BTreeMap::<NodeId, Vec<Fragment>>::new();
        for (payload, nodes) in batch {
            let generate_payload = || self.shared.generate_payload(self.epoch, nodes[0], *payload);
            let encoded = self.shared.payloads.find_payload(*payload).map_or_else(generate_payload, Ok)?;
            nodes.iter().for_each(|&node| node_shards.entry(node).or_default().push(encoded.get_shard(node)));
        }
        for (&node, shards) in &node_shards {
            let _guard = self.lock_writes()?;
            self.shared.stores.open_archive(node).write_shards(shards)?;
            let mut state = self.lock_state()?;
            shards.iter().for_each(|shard| state.count_shard(node, shard.payload.slot));
            state.step_count += 1;
        }
        Ok(())
    }
}
