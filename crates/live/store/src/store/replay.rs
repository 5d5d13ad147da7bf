//! Saves a store's checkpoint, and rewinds the store to one.
//!
//! A replay runs on an [`Overlay`], so the files keep everything that was flushed until the replay has reproduced it.

use super::Store;
use crate::{
    archive::{Archive, sync_archive},
    checkpoint::StoreCheckpoint,
    error::{IoContext, Result, StoreError},
    layout::{ExternalPaths, Layout, delete_file, sync_path},
    loss::delete_loss,
    overlay::{BaseExtent, Overlay},
    reader::list_unarchived_shards,
    recovery::{Recovery, rewrite_unsynced_files},
    removal::Removal,
    seal::discard_seal,
    snapshot::{BuilderSnapshot, read_snapshot, write_snapshot},
    state::{History, HistoryDigest, RunGeneration, State},
    undo::{find_undo_directory, preserve_archive},
};
use slotsim_machine::DiskDamage;
use slotsim_types::{Config, NodeId, ProtocolTime};
use std::{mem, path::Path, sync::Arc};

pub(super) struct Replay {
    pub durable_archive: Archive,
    /// `None` if the log ends before the checkpoint, or is not compared.
    durable_history: Option<History>,
    /// The replay has reached `durable_history`.
    is_verified: bool,
    /// A fault may have emptied the store between the checkpoint and `durable_history`.
    may_reset_count: bool,
    /// The time of the first replayed disk fault.
    damage_time: Option<ProtocolTime>,
    /// The files have not had a full scrub since the store was opened or damaged.
    needs_scrub: bool,
}

impl Store {
    /// Returns what the store holds at `time`, and keeps it rewindable to that until [`crate::discard_undo_data`].
    pub fn save_checkpoint(&mut self, time: ProtocolTime) -> Result<StoreCheckpoint> {
        assert!(self.replay.is_none(), "a checkpoint at {time} ns was requested during a replay");
        self.flusher.ensure_writable()?;
        let checkpoint = StoreCheckpoint {
            time,
            state: State { generation: None, ..self.state.clone() },
            staged_commits: self.staged_commits.clone(),
            snapshot: self.snapshot.as_ref().map(BuilderSnapshot::encode),
            snapshot_custody: self.snapshot_custody.clone(),
        };
        checkpoint.create_marker(&self.archive.layout).map(|()| checkpoint)
    }

    /// Opens the store of `node` in `directory`, which may be empty or absent, and [rewinds](Store::rewind) it.
    pub fn open_for_replay(
        directory: &Path,
        config: Arc<Config>,
        node: NodeId,
        external_paths: ExternalPaths,
        checkpoint: Option<&StoreCheckpoint>,
    ) -> Result<Store> {
        let layout = Layout::new_audited(directory, config, node, external_paths);
        let lock = layout.acquire_lock()?;
        rewrite_unsynced_files(&layout)?;
        let recovery = Recovery::replay_log(&layout)?;
        let (flusher, has_corrupt_log) = (recovery.open_flusher()?, recovery.has_corrupt_log);
        sync_path(&directory.join(".."))?;
        let mut store = Store::start(recovery, flusher, lock)?;
        if has_corrupt_log {
            // The hash of the remaining writes is that of no history.
            store.state.history = checkpoint.map(|checkpoint| checkpoint.state.history).unwrap_or_default();
        }
        store.rewind(checkpoint).map(|()| store)
    }

    /// Starts a replay from `checkpoint`, or from genesis. The store then answers as of that time, while its files and
    /// its [readers](Store::get_reader) keep everything.
    pub fn rewind(&mut self, checkpoint: Option<&StoreCheckpoint>) -> Result<()> {
        let (layout, genesis) = (self.get_durable_layout().clone(), StoreCheckpoint::default());
        let needs_scrub = !self.is_custody_verified || self.replay.as_ref().is_some_and(|replay| replay.needs_scrub);
        self.restart_maintenance()?;
        checkpoint.iter().try_for_each(|checkpoint| checkpoint.create_marker(&layout))?;
        let (is_genesis, checkpoint) = (checkpoint.is_none(), checkpoint.unwrap_or(&genesis));
        let undo_directory = find_undo_directory(&layout.directory, checkpoint.time)?;
        let may_reset_count = is_genesis || undo_directory.is_some();
        // Only the `empty` mode lowers the count. Any other log that ends before the checkpoint has nothing to verify.
        let is_verifiable =
            |history: &History| may_reset_count || history.write_count >= checkpoint.state.history.write_count;
        let history = Some(self.state.history).filter(is_verifiable);
        let base = BaseExtent {
            tip_slot: checkpoint.state.get_tip_slot(),
            custody_start: checkpoint.get_custody_start(&layout.config),
            missing_slots: checkpoint.state.missing_shards.iter().map(|payload| payload.slot).collect(),
        };
        let overlay = Overlay::create(&layout.directory, base, undo_directory);
        let overlay = overlay.add_context("create a temporary file in", &layout.directory)?;
        let archive = mem::replace(&mut self.archive, Archive::new(&layout.add_overlay(overlay)));
        let (durable_archive, durable_history) = match self.replay.take() {
            Some(replay) => (replay.durable_archive, replay.durable_history),
            None => (archive, history),
        };
        self.replay = Some(Replay {
            durable_archive,
            durable_history,
            is_verified: false,
            may_reset_count,
            damage_time: None,
            needs_scrub,
        });

        self.state = checkpoint.state.clone();
        self.snapshot = checkpoint.snapshot.clone().map(BuilderSnapshot::Encoded);
        self.snapshot_custody = checkpoint.snapshot_custody.clone();
        self.staged_commits = checkpoint.staged_commits.clone();
        // Real damage is repaired outside the model, so the replay gets no findings and does not wait for a scrub.
        (self.lost_snapshot, self.loss_description, self.lost_shard_slot) = (None, None, None);
        (self.staged_snapshot_slot, self.found_shards, self.is_custody_verified) =
            (Default::default(), Vec::new(), true);
        self.compare_history()?;
        self.archive.layout.set_snapshot_slot(self.snapshot_custody.get_certified_slot());
        self.state.report_extent(&self.archive.layout)?;
        self.initialize_archive()
    }

    /// Lets the replay replace the durable store, whatever that has written since the checkpoint.
    pub fn skip_replay_comparison(&mut self) {
        self.get_replay().durable_history = None;
    }

    /// Lets the replay end without a full scrub, because a rebuild verifies every file.
    pub fn skip_full_scrub(&mut self) {
        self.get_replay().needs_scrub = false;
    }

    /// Replays the disk fault at `time`, after [`Store::discard_staged_commits`].
    pub fn apply_damage(&mut self, time: ProtocolTime, damage: DiskDamage) -> Result<()> {
        self.get_replay().damage_time.get_or_insert(time);
        let old_slots = (self.state.get_tip_slot(), self.archive.layout.get_snapshot_slot());
        let removal = Removal::apply_to_state(&mut self.state, &mut self.archive, damage, old_slots)?;
        removal.apply_to_archive(&mut self.archive)?;
        if damage == DiskDamage::Empty {
            self.state.history = History::default();
        }
        self.archive = Archive::new(&self.archive.layout);
        self.snapshot.take_if(|snapshot| removal.is_builder_snapshot_lost(snapshot.get_slot()));
        self.snapshot_custody = self.archive.snapshots.read_custody()?;
        self.compare_history()?;
        self.state.report_extent(&self.archive.layout)
    }

    /// Returns the [`crate::StoreProgress::history`] that the files have after [`Store::finish_replay`].
    pub fn get_history_digest(&self) -> HistoryDigest {
        self.state.history.get_digest()
    }

    /// Makes the replayed store the durable one, and records `generation` in its log. It changes nothing unless the
    /// replay has made exactly the writes that the durable store has.
    pub fn finish_replay(&mut self, generation: Option<RunGeneration>) -> Result<()> {
        let layout = self.get_durable_layout().clone();
        self.ensure_verified()?;
        self.state.generation = generation;
        let needs_scrub = self.get_replay().needs_scrub;
        self.write_replayed_store(&layout).inspect_err(|error| self.flusher.record_failure(error))?;
        if needs_scrub {
            self.start_full_scrub(0);
        }
        Ok(())
    }

    /// Additions precede the new log, and removals follow it, so an interruption leaves one of the two stores whole.
    fn write_replayed_store(&mut self, layout: &Arc<Layout>) -> Result<()> {
        let Replay { mut durable_archive, damage_time, .. } = self.replay.take().expect("a replay is in progress");
        let replayed_layout = mem::replace(&mut self.archive, Archive::new(layout)).layout;
        let overlay = replayed_layout.overlay.as_ref().expect("a replay has an overlay");
        if let Some(time) = damage_time.filter(|_| overlay.undo_directory.is_none()) {
            sync_archive(layout, &durable_archive.take_unsynced_paths())?;
            preserve_archive(layout, time, || list_unarchived_shards(layout))?;
        }
        durable_archive.copy_overlay_values(overlay)?;
        sync_archive(layout, &durable_archive.take_unsynced_paths())?;
        match self.snapshot.as_ref().map(BuilderSnapshot::encode) {
            snapshot if snapshot == read_snapshot(layout)? => {}
            Some((slot, state)) => write_snapshot(layout, slot, state)?,
            None => delete_file(&layout.get_snapshot_path())?,
        }
        // Recovery applies both rotations, and an earlier one would put removed items back into the archive.
        for _ in 0..2 {
            self.flusher.start_rotation(&self.state);
            self.flusher.flush()?;
        }
        self.monitor.set_tip_slot(self.state.get_tip_slot());
        layout.set_snapshot_slot(replayed_layout.get_snapshot_slot());
        durable_archive
            .remove_obsolete_values(overlay, self.state.missing_shards.iter().map(|payload| payload.slot))?;
        delete_file(&layout.get_damage_hint_path())?;
        discard_seal(&layout.directory)?;
        sync_archive(layout, &durable_archive.take_unsynced_paths())?;
        delete_loss(layout)?;
        self.initialize_archive()
    }

    /// Gives a new [`Archive`] the coded snapshots and the staged commits.
    fn initialize_archive(&mut self) -> Result<()> {
        self.archive.snapshots.write_custody(&self.snapshot_custody)?;
        mem::take(&mut self.staged_commits).iter().try_for_each(|segment| self.stage_commit(segment))
    }

    /// Completes the background writes, and cancels a full scrub.
    fn restart_maintenance(&mut self) -> Result<()> {
        let layout = self.get_durable_layout().clone();
        self.maintenance.restart_thread(&layout, &self.monitor, &self.flusher)?;
        self.flusher.ensure_writable()
    }

    /// Fails at the write that should have reached the durable history, so that no other node finishes the replay.
    pub(super) fn compare_history(&mut self) -> Result<()> {
        let history = self.state.history;
        let replay = self.get_replay();
        replay.is_verified |= replay.durable_history == Some(history);
        let is_reached = replay.durable_history.is_some_and(|durable| durable.write_count == history.write_count);
        if is_reached && !replay.may_reset_count { self.ensure_verified() } else { Ok(()) }
    }

    /// Fails unless the replay in progress has made the writes that the durable store has.
    pub fn ensure_verified(&mut self) -> Result<()> {
        let Replay { durable_history: Some(durable), is_verified: false, .. } = *self.get_replay() else {
            return Ok(());
        };
        let (path, replayed_count) = (self.archive.layout.directory.clone(), self.state.history.write_count);
        Err(StoreError::ReplayMismatch { path, stored_count: durable.write_count, replayed_count })
    }

    fn get_replay(&mut self) -> &mut Replay {
        self.replay.as_mut().expect("a replay is in progress")
    }
}
