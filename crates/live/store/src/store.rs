//! The writer of a node's disk.

mod disk_state;
mod replay;

pub use self::disk_state::read_disk_state;
use self::replay::Replay;
use crate::{
    archive::{Archive, Finding, sync_archive},
    backup::ArchiveReport,
    coded_snapshots::apply_custody_write,
    error::Result,
    flusher::Flusher,
    layout::{ExternalPaths, Layout, sync_path},
    loss::{delete_loss, read_loss, write_loss},
    maintenance::Maintenance,
    reader::{Monitor, Reader},
    recovery::{Recovery, VERIFIED_SHARD_SLOTS, write_damage_hint},
    repair::ShardSync,
    seal::{remove_seal, write_seal},
    snapshot::{BuilderSnapshot, read_snapshot, write_snapshot},
    state::State,
};
use slotsim_journal::Ticket;
use slotsim_types::{
    Backend, Blob, ChainSegment, Config, Fragment, NodeId, PayloadId, Read, ReadResult, Slot, Snapshot,
    SnapshotCustody, SnapshotWrite, StoredState, WorkingSet, Write,
};
use std::{fs::File, path::Path, sync::Arc};

/// What [`Store::open`] found.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Recovered {
    pub working_set: WorkingSet,
    pub missing_shards: Vec<PayloadId>,
    /// The slot and the encoded state of a builder's snapshot.
    pub snapshot: Option<(Slot, Blob)>,
    pub snapshot_custody: SnapshotCustody,
}

impl Recovered {
    pub fn into_stored_state(self, backend: &dyn Backend) -> StoredState {
        let snapshot =
            self.snapshot.and_then(|(slot, blob)| Some(Snapshot { slot, state: backend.decode_snapshot(&blob)? }));
        StoredState {
            working_set: self.working_set,
            missing_shards: self.missing_shards,
            snapshot_custody: self.snapshot_custody,
            snapshot,
        }
    }
}

/// Corruption that a read or the scrub found after the store was opened.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Damage {
    /// The node must repair its shard of this payload (P4), or of the snapshot whose certificate it has stored (C5).
    Shard(PayloadId),
    /// The chain has a hole at this slot. The next [`Store::open`] moves the tip below it, so the node must restart.
    Chain(Slot),
}

/// The only writer of a node's directory. After an error it accepts no more writes (R4).
pub struct Store {
    state: State,
    archive: Archive,
    snapshot: Option<BuilderSnapshot>,
    snapshot_custody: SnapshotCustody,
    /// The commits that [`Store::stage_commit`] has got and [`Store::append`] has not.
    staged_commits: Vec<ChainSegment>,
    replay: Option<Replay>,
    flusher: Flusher,
    monitor: Arc<Monitor>,
    maintenance: Maintenance,
    is_custody_verified: bool,
    /// The coded snapshot whose shard was lost at the latest verification.
    lost_snapshot: Option<PayloadId>,
    /// The node has replaced the coded snapshots before this slot, perhaps by a write that is not in the log yet.
    staged_snapshot_slot: Slot,
    /// Covers the flushes on which the staged writes of snapshots depend.
    snapshot_ticket: Option<Ticket>,
    loss_description: Option<String>,
    lost_shard_slot: Option<Slot>,
    found_shards: Vec<PayloadId>,
    /// Last, so that it is released after the maintenance thread has stopped.
    _lock: File,
}

impl Store {
    /// Opens or creates the store of `node` in `directory`. Everything that it returns is durable.
    pub fn open(directory: &Path, config: Arc<Config>, node: NodeId) -> Result<(Store, Recovered)> {
        Store::open_audited(directory, config, node, ExternalPaths::default())
    }

    /// Like [`Store::open`], with the files that a checker of the node needs.
    pub fn open_audited(
        directory: &Path,
        config: Arc<Config>,
        node: NodeId,
        external_paths: ExternalPaths,
    ) -> Result<(Store, Recovered)> {
        Store::open_in_generation(directory, config, node, external_paths, None)
    }

    /// Like [`Store::open_audited`], and records `generation` in the log, which ties the log to one timeline of the run.
    pub fn open_in_generation(
        directory: &Path,
        config: Arc<Config>,
        node: NodeId,
        external_paths: ExternalPaths,
        generation: Option<crate::state::RunGeneration>,
    ) -> Result<(Store, Recovered)> {
        let layout = Layout::new_audited(directory, config, node, external_paths);
        let lock = layout.acquire_lock()?;
        let mut recovery = Recovery::run(&layout)?;
        remove_seal(&mut recovery)?;
        if let Some(description) = recovery.describe_loss() {
            write_loss(&layout, &description)?;
        }
        recovery.state.generation = generation.or(recovery.state.generation);
        let flusher = recovery.write_checkpoint()?;
        sync_path(&directory.join(".."))?;
        recovery.state.report_extent(&layout)?;
        let mut store = Store::start(recovery, flusher, lock)?;
        // The recovery of a store with a backup reads no shard.
        store.start_full_scrub(if layout.get_backup().is_some() { 0 } else { VERIFIED_SHARD_SLOTS });
        let recovered = store.get_recovered();
        Ok((store, recovered))
    }

    /// The caller has verified the shards of the last `verified_slot_count` slots.
    fn start_full_scrub(&mut self, verified_slot_count: u64) {
        self.maintenance.request_full_scrub();
        let tip_slot = self.state.get_tip_slot();
        let unverified_slot = tip_slot - verified_slot_count;
        self.is_custody_verified =
            unverified_slot == Slot::GENESIS || !self.archive.layout.has_custody(unverified_slot, tip_slot);
    }

    fn start(recovery: Recovery, flusher: Flusher, lock: File) -> Result<Store> {
        let Recovery { state, mut archive, lost_shard_slot, .. } = recovery;
        let (layout, monitor) = (archive.layout.clone(), Arc::new(Monitor::default()));
        monitor.set_tip_slot(state.get_tip_slot());
        Ok(Store {
            snapshot: read_snapshot(&layout)?.map(BuilderSnapshot::Encoded),
            snapshot_custody: archive.snapshots.read_custody()?,
            staged_commits: Vec::new(),
            replay: None,
            maintenance: Maintenance::start(&layout, &monitor, &flusher)?,
            state,
            archive,
            flusher,
            monitor,
            is_custody_verified: false,
            lost_snapshot: None,
            staged_snapshot_slot: Slot::GENESIS,
            snapshot_ticket: None,
            loss_description: read_loss(&layout)?,
            lost_shard_slot,
            found_shards: Vec::new(),
            _lock: lock,
        })
    }

    /// Returns what [`Store::open`] would find after a flush.
    pub fn get_recovered(&self) -> Recovered {
        let snapshot = self.snapshot.as_ref().filter(|snapshot| snapshot.get_slot() <= self.state.get_tip_slot());
        Recovered {
            working_set: self.state.working_set.clone(),
            missing_shards: self.state.missing_shards.iter().copied().collect(),
            snapshot: snapshot.map(BuilderSnapshot::encode),
            snapshot_custody: self.snapshot_custody.clone(),
        }
    }

    fn get_durable_layout(&self) -> &Arc<Layout> {
        &self.replay.as_ref().map_or(&self.archive, |replay| &replay.durable_archive).layout
    }

    /// Returns the lowest slot whose payload shard was found corrupt or deleted since the previous call, or by the opening.
    pub fn take_lost_shard_slot(&mut self) -> Option<Slot> {
        self.lost_shard_slot.take()
    }

    /// Returns the highest slot from the tip to `max_slot` that has a shard in the archive. Damage to the chain leaves those.
    pub fn find_kept_shard_slot(&mut self, max_slot: Slot) -> Result<Option<Slot>> {
        for slot in (self.state.get_tip_slot().0..=max_slot.0).rev().map(Slot) {
            if self.archive.get_slot_shard(slot)?.is_some() {
                return Ok(Some(slot));
            }
        }
        Ok(None)
    }

    /// Describes the flushed data that this or an earlier opening found lost, until [`Store::acknowledge_loss`].
    pub fn get_loss_description(&self) -> Option<&str> {
        self.loss_description.as_deref()
    }

    /// Forgets the loss, which the caller has recorded durably.
    pub fn acknowledge_loss(&mut self) -> Result<()> {
        self.loss_description.take().map_or(Ok(()), |_| delete_loss(&self.archive.layout))
    }

    /// Applies `write` without waiting for the disk. It is durable after the next [`Flusher::flush`].
    pub fn append(&mut self, write: Write) -> Result<()> {
        if matches!(write, Write::Snapshot(SnapshotWrite::Shard(_))) {
            self.lost_snapshot = None;
        }
        if self.replay.is_none() {
            self.append_to_log(&write)?;
        }
        let found_shards = self
            .state
            .apply(write.clone(), &mut self.archive)
            .inspect_err(|error| self.flusher.record_failure(error))?;
        self.state.report_write(&write, &self.archive.layout)?;
        if let Write::Snapshot(write) = &write {
            apply_custody_write(&mut self.snapshot_custody, write);
        }
        let tip_slot = self.state.get_tip_slot();
        self.staged_commits.retain(|segment| segment.blocks.last().is_some_and(|block| block.slot > tip_slot));
        match self.replay {
            Some(_) => self.compare_history()?,
            None => self.monitor.set_tip_slot(tip_slot),
        }
        self.found_shards.extend(found_shards);
        Ok(())
    }

    fn append_to_log(&mut self, write: &Write) -> Result<()> {
        if self.flusher.is_rotation_due() && !self.maintenance.is_archive_sync_pending() {
            self.flusher.rotate_log(&self.state)?;
            let (tip_slot, snapshot_slot) = (self.state.get_tip_slot(), self.archive.layout.get_snapshot_slot());
            self.maintenance.request_archive_sync(self.archive.take_unsynced_paths(), tip_slot, snapshot_slot);
        }
        if matches!(write, Write::Snapshot(_)) {
            let layout = &self.archive.layout;
            layout.sync_ticket(self.snapshot_ticket.unwrap_or_else(|| layout.create_ticket()))?;
        }
        self.flusher.append(write)
    }

    /// Shows readers a commit that [`Store::append`] gets later, because clients may see its records already (V5).
    pub fn stage_commit(&mut self, segment: &ChainSegment) -> Result<()> {
        let (layout, tip_slot) = (self.archive.layout.clone(), segment.blocks.last().map(|block| block.slot));
        let claims = segment.blocks.iter().filter_map(|block| Some(&block.parent_proof.as_ref()?.claim));
        let shards = claims.filter_map(|claim| {
            let mut shards = self.state.working_set.shards.iter();
            shards.find(|shard| (shard.payload.slot, shard.payload.commitment) == (claim.block.slot, claim.commitment))
        });
        let shards = shards.filter(|shard| layout.has_custody(shard.payload.slot, tip_slot.unwrap_or_default()));
        self.staged_commits.push(segment.clone());
        self.archive.stage_commit(segment, shards).inspect_err(|error| self.flusher.record_failure(error))
    }

    /// Notes a `write` that [`Store::append`] gets later. The caller stages every such write or none.
    pub fn stage_snapshot_write(&mut self, write: &SnapshotWrite) {
        self.snapshot_ticket = Some(self.archive.layout.create_ticket());
        if let SnapshotWrite::Certificate(certificate) = write {
            // The node has forgotten the earlier snapshots, and would take a report of their damage for that of a payload.
            self.staged_snapshot_slot = certificate.snapshot.slot;
        }
    }

    /// Removes the staged commits that [`Store::append`] has not got.
    pub fn discard_staged_commits(&mut self) -> Result<()> {
        self.staged_commits.clear();
        self.archive.discard_staged_commits(self.state.get_tip_slot())
    }

    /// Closes the flushed store of a node that a fault has stopped. Unless it then stays intact or is replayed, its next
    /// use fails with [`crate::StoreError::BrokenSeal`].
    pub fn close_sealed(self) -> Result<()> {
        self.archive.layout.sync_journal()?;
        let snapshot = self.snapshot.as_ref().map(BuilderSnapshot::encode);
        write_seal(&self.archive.layout, &self.state, snapshot, &self.snapshot_custody)
    }

    /// Returns the payloads, new since the previous call, whose shards need no repair: the archive kept them when the
    /// tip fell back, or [`Store::take_damage`] restored them from the log.
    pub fn take_found_shards(&mut self) -> Vec<PayloadId> {
        std::mem::take(&mut self.found_shards)
    }

    /// Writes repaired shards of proven blocks below the durable tip, without waiting for the disk.
    pub fn write_repaired_shards(&self, shards: &[Fragment]) -> Result<ShardSync> {
        self.flusher.ensure_writable()?;
        ShardSync::write_shards(&self.archive.layout, shards, self.state.get_tip_slot())
    }

    /// Notes that [`ShardSync::sync_files`] has made `shards` durable.
    pub fn confirm_repaired_shards(&mut self, shards: &[Fragment]) -> Result<()> {
        for shard in shards.iter().filter(|shard| self.state.missing_shards.remove(&shard.payload)) {
            self.archive.layout.send_reports([ArchiveReport::ShardRepaired(shard.payload.slot)])?;
        }
        Ok(())
    }

    /// Returns whether every shard has been verified since the store was opened and since the latest damage, and
    /// [`Store::take_damage`] has reported the lost ones in an earlier call than the latest.
    pub fn is_custody_verified(&self) -> bool {
        self.is_custody_verified
    }

    pub fn get_flusher(&self) -> Flusher {
        self.flusher.clone()
    }

    pub fn get_reader(&self) -> Reader {
        Reader { layout: self.get_durable_layout().clone(), monitor: Some(self.monitor.clone()) }
    }

    /// Reads what the appended writes contain. Unlike a [`Reader`], it sees neither staged commits nor the expired
    /// shards that wait for their deletion, so its result does not depend on the host's timing.
    pub fn read(&self, read: Read) -> Result<ReadResult> {
        let (layout, tip_slot) = (&self.archive.layout, self.state.get_tip_slot());
        let payload = match read {
            Read::Shard(payload) => payload,
            Read::Chain { after_slot, limit } => {
                let reader = Reader { layout: layout.clone(), ..self.get_reader() };
                let mut segment = reader.read_segment(after_slot, limit, tip_slot)?;
                // After a truncation, the tip has another certificate than its entry.
                if let Some((segment, tip)) = segment.as_mut().zip(self.state.working_set.tip.as_ref())
                    && segment.blocks.last().is_some_and(|block| block.slot == tip_slot)
                {
                    segment.prevote_certificate = tip.prevote_certificate.clone();
                }
                return Ok(ReadResult::Chain(segment));
            }
        };
        let (mut archive, is_match) = (Archive::new(layout), |shard: &Fragment| shard.payload == payload);
        let mut shard = self.state.working_set.shards.iter().find(|shard| is_match(shard)).cloned();
        if shard.is_none() && payload.slot < tip_slot && layout.has_custody(payload.slot, tip_slot) {
            shard = archive.get_slot_shard(payload.slot)?.filter(is_match);
        }
        if shard.is_none() && payload.slot >= layout.get_snapshot_slot() {
            shard = match layout.get_backup() {
                Some(_) => self.snapshot_custody.find_shard(&payload).cloned(),
                None => archive.snapshots.get_shard(payload.slot)?.filter(is_match),
            };
        }
        if shard.is_none() {
            self.monitor.add_suspect(payload.slot);
            if !self.state.missing_shards.contains(&payload) {
                shard = layout.fetch_shard(payload)?;
            }
        }
        Ok(ReadResult::Shard(shard))
    }

    /// Replaces the stored snapshot in the background.
    pub fn write_snapshot(&mut self, snapshot: Snapshot) {
        self.snapshot = Some(BuilderSnapshot::Decoded(snapshot.clone()));
        if self.replay.is_none() {
            self.maintenance.request_snapshot(snapshot);
        }
    }

    /// Replaces the stored snapshot by the encoded `state` before `slot`, and waits for the disk.
    pub fn import_snapshot(&self, slot: Slot, state: Blob) -> Result<()> {
        write_snapshot(&self.archive.layout, slot, state)
    }

    /// Durably records the absent shards up to `last_slot` as missing, so that no backup is asked for them.
    pub fn record_absent_shards(&mut self, last_slot: Slot) -> Result<()> {
        for slot in (1..=last_slot.0).map(Slot) {
            if let Finding::MissingShard(payload) = self.archive.verify_slot(slot, self.state.get_tip_slot())? {
                self.state.missing_shards.insert(payload);
            }
        }
        self.flusher.flush()?;
        let paths = self.archive.take_unsynced_paths();
        sync_archive(&self.archive.layout, &paths)?;
        self.flusher.rotate_log(&self.state)?;
        self.flusher.flush()
    }

    /// See [`Flusher::set_disk_full`].
    pub fn set_disk_full(&self, is_disk_full: bool) {
        self.flusher.set_disk_full(is_disk_full);
    }

    /// Returns the damage found since the previous call. A lost shard is reported once.
    ///
    /// The node calls it once a slot, which paces the periodic scrub.
    pub fn take_damage(&mut self) -> Result<Vec<Damage>> {
        if self.replay.is_some() {
            return Ok(Vec::new());
        }
        self.maintenance.advance_periodic_scrub();
        let (mut damage, is_scrub_complete) = (Vec::new(), !self.maintenance.is_full_scrub_pending());
        let suspect_slots = self.monitor.take_suspects();
        if !suspect_slots.is_empty() {
            self.archive.close_files();
        }
        for slot in suspect_slots {
            let is_snapshot_slot = slot == self.archive.layout.get_snapshot_slot();
            if is_snapshot_slot && self.archive.layout.get_backup().is_some() {
                let is_damaged = !self.archive.snapshots.has_custody(&self.snapshot_custody)?;
                self.archive.snapshots.write_custody(&self.snapshot_custody)?;
                self.archive.layout.send_reports(is_damaged.then_some(ArchiveReport::SnapshotRestored))?;
            } else if is_snapshot_slot && slot >= self.staged_snapshot_slot {
                self.archive.snapshots.restore_certificate()?;
                let previous = std::mem::replace(&mut self.lost_snapshot, self.archive.find_lost_snapshot()?);
                damage.extend(self.lost_snapshot.filter(|&lost| Some(lost) != previous).map(Damage::Shard));
            }
            match self.archive.verify_slot(slot, self.state.get_tip_slot())? {
                Finding::ChainHole => {
                    write_damage_hint(&self.archive.layout)?;
                    damage.push(Damage::Chain(slot));
                    break;
                }
                Finding::MissingShard(payload) if self.archive.layout.get_backup().is_some() => {
                    let is_held = !self.state.missing_shards.contains(&payload);
                    self.archive.layout.send_reports(is_held.then_some(ArchiveReport::Suspect(slot)))?;
                }
                Finding::MissingShard(payload) if self.state.missing_shards.insert(payload) => {
                    self.lost_shard_slot = Some(self.lost_shard_slot.unwrap_or(slot).min(slot));
                    damage.push(Damage::Shard(payload));
                }
                _ => {}
            }
        }
        self.is_custody_verified = damage.is_empty() && (self.is_custody_verified || is_scrub_complete);
        if !damage.is_empty() {
            self.restore_logged_shards()?;
            self.maintenance.request_full_scrub();
        }
        Ok(damage)
    }

    /// Copies the missing shards that the log still holds to the archive, as a restart would. They may be the last copies.
    fn restore_logged_shards(&mut self) -> Result<()> {
        for file_index in 0..2 {
            let logged_shards = self.get_reader().iter_logged_shards(file_index)?;
            let shards =
                Vec::from_iter(logged_shards.filter(|shard| self.state.missing_shards.contains(&shard.payload)));
            if !shards.is_empty() {
                self.write_repaired_shards(&shards)?.sync_files()?;
                self.confirm_repaired_shards(&shards)?;
                self.found_shards.extend(shards.iter().map(|shard| shard.payload));
            }
        }
        Ok(())
    }
}

impl Drop for Store {
    /// Discards the writes that no flush has taken.
    fn drop(&mut self) {
        self.flusher.close();
    }
}
