//! What the threads of a regenerator share.

use crate::catalog::Catalog;
use crate::damage_flags::DamageFlags;
use crate::demand::PayloadCache;
use crate::generator::{Generator, UnknownRecipe};
use crate::host_stores::HostStores;
use anyhow::{Result, ensure};
use parking_lot::{Condvar, Mutex, MutexGuard, RwLock};
use slotsim_recording::RegenerationCounts;
use slotsim_store::ArchiveReport;
use slotsim_types::{EncodedPayload, NodeId, PayloadId, Slot};
use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::ops::Range;
use std::os::unix::net::UnixDatagram;
use std::sync::Arc;

/// The slots that one step of the background thread verifies and restores.
pub const RANGE_SLOTS: u64 = 512;
/// It exceeds a chain entry with the most validators.
const MAX_REPORT_BYTES: usize = 64 << 10;

/// The work of the background thread.
#[derive(Default)]
pub struct Backlog {
    pub suspects: BTreeSet<(Slot, NodeId)>,
    /// The suspects in the first of `ranges`, whose step may already have passed them. They are verified after that step.
    deferred_suspects: BTreeSet<(Slot, NodeId)>,
    /// By its first slot, the nodes whose files may lack something in a range of [`RANGE_SLOTS`].
    pub ranges: BTreeMap<u64, BTreeSet<NodeId>>,
    /// The nodes whose files need a sync once `ranges` is empty.
    pub incomplete_nodes: BTreeSet<NodeId>,
    /// The shards that the files lack, and that may not be written before their audit.
    pub unaudited_shards: BTreeSet<(Slot, NodeId)>,
}

impl Backlog {
    pub fn add_slots(&mut self, node: NodeId, slots: Range<u64>) {
        self.incomplete_nodes.insert(node);
        slots.step_by(RANGE_SLOTS as usize).for_each(|start| _ = self.ranges.entry(start).or_default().insert(node));
    }

    pub fn retain_nodes(&mut self, is_retained: impl Fn(&NodeId) -> bool) {
        self.suspects.retain(|(_, node)| is_retained(node));
        self.deferred_suspects.retain(|(_, node)| is_retained(node));
        self.unaudited_shards.retain(|(_, node)| is_retained(node));
        self.incomplete_nodes.retain(&is_retained);
        self.ranges.values_mut().for_each(|nodes| nodes.retain(&is_retained));
        self.ranges.retain(|_, nodes| !nodes.is_empty());
    }

    /// Notes a suspect for which [`Backlog::has_slot`] holds. The step of a later range finds the damage by itself.
    fn defer_suspect(&mut self, node: NodeId, slot: Slot) {
        if self.ranges.first_key_value().is_some_and(|(start, _)| slot.0 < start + RANGE_SLOTS) {
            self.deferred_suspects.insert((slot, node));
        }
    }

    pub fn finish_range(&mut self, start: u64) {
        self.ranges.remove(&start);
        self.suspects.append(&mut self.deferred_suspects);
    }

    pub fn has_slot(&self, node: NodeId, slot: Slot) -> bool {
        self.ranges.get(&(slot.0 - slot.0 % RANGE_SLOTS)).is_some_and(|nodes| nodes.contains(&node))
    }

    pub fn has_writes(&self) -> bool {
        !self.suspects.is_empty() || !self.incomplete_nodes.is_empty()
    }
}

pub struct State {
    pub catalog: Catalog,
    pub backlog: Backlog,
    /// The payloads up to this slot have had their first audit. No shard of a later one is written to a file, because that audit
    /// must read what the node itself has written.
    pub audited_slot: Slot,
    /// The nodes whose stores were lost, and are not complete again.
    pub lost_nodes: BTreeSet<NodeId>,
    pub counts: RegenerationCounts,
    /// Increases whenever an archive shrinks, which invalidates what the background thread is about to write.
    pub epoch: u64,
    /// The files are then ahead of the catalog, and are not written.
    pub is_replaying: bool,
    /// The nodes that are being rewound or damaged, whose reports are ignored until they set their extent.
    pub detached_nodes: BTreeSet<NodeId>,
    /// The nodes whose files were found damaged, once for each finding.
    pub damaged_nodes: Vec<NodeId>,
    /// The number of those that the agent has taken.
    pub taken_damage_count: usize,
    /// Set from a node's first suspect until its files are verified, restored and synced.
    pub damage_flags: DamageFlags,
    pub failure: Option<UnknownRecipe>,
    /// The error of the background thread's latest step, which it repeats.
    pub wait_cause: Option<String>,
    pub step_count: u64,
    report_buffer: Vec<u8>,
}

impl State {
    pub fn new(catalog: Catalog, damage_flags: DamageFlags) -> State {
        State {
            catalog,
            backlog: Backlog::default(),
            audited_slot: Slot::GENESIS,
            lost_nodes: BTreeSet::new(),
            counts: RegenerationCounts::default(),
            epoch: 0,
            is_replaying: false,
            detached_nodes: BTreeSet::new(),
            damaged_nodes: Vec::new(),
            taken_damage_count: 0,
            damage_flags,
            failure: None,
            wait_cause: None,
            step_count: 0,
            report_buffer: vec![0; MAX_REPORT_BYTES],
        }
    }

    pub fn raise_audited_slot(&mut self, slot: Slot) {
        self.audited_slot = self.audited_slot.max(slot);
        for (slot, node) in Vec::from_iter(self.backlog.unaudited_shards.extract_if(.., |it| it.0 <= slot)) {
            self.apply_report(node, ArchiveReport::Suspect(slot));
        }
    }

    /// Counts the regeneration of the shard of `node` in `slot`.
    pub fn count_shard(&mut self, node: NodeId, slot: Slot) {
        if slot < self.catalog.index.get_base_slot(node) {
            self.counts.segment_boundary += 1;
        } else if self.lost_nodes.contains(&node) {
            self.counts.unplanned_failure += 1;
        } else {
            self.counts.store_damage += 1;
        }
    }

    pub fn apply_report(&mut self, node: NodeId, report: ArchiveReport) {
        let is_attached = !self.detached_nodes.contains(&node);
        let Some(archive) = self.catalog.index.nodes.get_mut(&node).filter(|_| is_attached) else { return };
        match report {
            ArchiveReport::Block(committed) => _ = self.catalog.append_block(node, &committed),
            ArchiveReport::ShardMissing(slot) => _ = archive.missing_slots.insert(slot),
            ArchiveReport::ShardRepaired(slot) => _ = archive.missing_slots.remove(&slot),
            ArchiveReport::SnapshotCertified(slot) => archive.snapshot_slot = slot,
            ArchiveReport::SnapshotRestored => self.damaged_nodes.push(node),
            ArchiveReport::Suspect(slot) if slot < archive.base_slot => {}
            ArchiveReport::Suspect(slot) if self.backlog.has_slot(node, slot) => self.backlog.defer_suspect(node, slot),
            ArchiveReport::Suspect(slot) => {
                self.backlog.suspects.insert((slot, node));
                // The background thread repeats a failed write before it changes the store.
                _ = self.damage_flags.set_flag(node, true);
            }
        }
    }

    /// Clears the damage flag of `node` unless the backlog has work for it.
    pub fn release_damage_flag(&mut self, node: NodeId) -> io::Result<()> {
        let Backlog { suspects, incomplete_nodes, unaudited_shards, .. } = &self.backlog;
        let has_work =
            incomplete_nodes.contains(&node) || suspects.iter().chain(unaudited_shards).any(|it| it.1 == node);
        if has_work { Ok(()) } else { self.damage_flags.set_flag(node, false) }
    }
}

pub struct Shared {
    pub stores: HostStores,
    pub generator: Generator,
    pub payloads: PayloadCache,
    /// Nonblocking.
    pub reports: UnixDatagram,
    pub state: Mutex<State>,
    /// Wakes the background thread.
    pub backlog_condition: Condvar,
    /// Each write to a store holds it shared, and whoever increases the epoch holds it exclusively.
    pub write_lock: RwLock<()>,
}

impl Shared {
    /// Returns the state after every report that was sent before the call.
    pub fn lock_state(&self) -> MutexGuard<'_, State> {
        let mut state = self.state.lock();
        while let Ok(length) = self.reports.recv(&mut state.report_buffer) {
            if let Ok((node, report)) = borsh::from_slice(&state.report_buffer[..length]) {
                state.apply_report(node, report);
            }
        }
        if !state.backlog.suspects.is_empty() {
            self.backlog_condition.notify_one();
        }
        state
    }

    /// Like [`Shared::lock_state`], once no write of the present epoch can follow.
    pub fn start_epoch(&self) -> MutexGuard<'_, State> {
        let (_guard, mut state) = (self.write_lock.write(), self.lock_state());
        state.epoch += 1;
        state
    }

    /// Generates `payload` from the chain of `node`. It fails as soon as `epoch` has ended.
    pub fn generate_payload(&self, epoch: u64, node: NodeId, payload: PayloadId) -> Result<Arc<dyn EncodedPayload>> {
        let read_block = |first_slot| Ok(self.lock_epoch(epoch)?.catalog.find_block(node, first_slot)?);
        self.generator.generate_payload(&read_block, payload).inspect_err(|error| {
            if let (Some(&failure), Ok(mut state)) = (error.downcast_ref(), self.lock_epoch(epoch)) {
                state.failure = Some(failure);
            }
        })
    }

    /// Like [`Shared::lock_state`], unless `epoch` has ended.
    pub fn lock_epoch(&self, epoch: u64) -> Result<MutexGuard<'_, State>> {
        let state = self.lock_state();
        ensure!(state.epoch == epoch, "epoch {epoch} has ended");
        Ok(state)
    }

    /// Extends the catalog's chain of `node` from its files, up to `max_slot` or the first hole. Returns the new tip.
    pub fn import_chain(&self, node: NodeId, max_slot: Slot) -> Result<Slot> {
        let (mut archive, mut tip_slot) =
            (self.stores.open_archive(node), self.lock_state().catalog.index.get_tip_slot(node));
        while tip_slot < max_slot
            && let Some(committed) = archive.read_next_block(tip_slot)?
            && self.state.lock().catalog.append_block(node, &committed)
        {
            tip_slot = committed.block.slot;
        }
        Ok(tip_slot)
    }
}
