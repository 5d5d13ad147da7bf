//! The store's background thread: it syncs the archive, deletes expired shards, writes snapshots and scrubs.

use crate::{
    archive::{Archive, Finding, delete_expired_shards, sync_archive},
    error::{IoContext, Result},
    flusher::Flusher,
    layout::Layout,
    reader::Monitor,
    snapshot::write_snapshot,
};
use parking_lot::{Condvar, Mutex};
use slotsim_types::{Slot, Snapshot};
use std::{
    path::PathBuf,
    sync::Arc,
    thread::{self, JoinHandle},
    time::Duration,
};

/// After a restart the scrub verifies this many slots each `SCRUB_INTERVAL`, until it has covered the whole archive.
const RESTART_SCRUB_SLOTS: u64 = 128;
const SCRUB_INTERVAL: Duration = Duration::from_millis(500);
/// From then on it verifies this many slots at each checkpoint.
const CHECKPOINT_SCRUB_SLOTS: u64 = 16;

#[derive(Default)]
struct Jobs {
    /// The files to sync, the durable tip slot and the slot of the durable snapshot certificate.
    archive_sync: Option<(Vec<PathBuf>, Slot, Slot)>,
    is_archive_sync_pending: bool,
    /// Only the latest snapshot waits.
    snapshot: Option<Snapshot>,
    is_stopping: bool,
}

#[derive(Default)]
struct Queue {
    jobs: Mutex<Jobs>,
    condition: Condvar,
}

/// Dropping it completes the queued jobs and joins the thread.
pub(crate) struct Maintenance {
    queue: Arc<Queue>,
    thread: Option<JoinHandle<()>>,
}

impl Maintenance {
    pub fn start(layout: &Arc<Layout>, monitor: &Arc<Monitor>, flusher: &Flusher) -> Result<Maintenance> {
        let queue = Arc::new(Queue::default());
        let mut worker = Worker {
            layout: layout.clone(),
            monitor: monitor.clone(),
            queue: queue.clone(),
            scrubbed_slot: Slot::GENESIS,
            restart_scrub_end: monitor.get_tip_slot(),
        };
        let flusher = flusher.clone();
        let run = move || worker.run_jobs().unwrap_or_else(|error| flusher.record_failure(&error));
        let thread = thread::Builder::new().name("store".into()).spawn(run);
        Ok(Maintenance { queue, thread: Some(thread.add_context("start the thread for", &layout.directory)?) })
    }

    pub fn is_archive_sync_pending(&self) -> bool {
        self.queue.jobs.lock().is_archive_sync_pending
    }

    pub fn request_archive_sync(&self, paths: Vec<PathBuf>, tip_slot: Slot, snapshot_slot: Slot) {
        self.update_jobs(|jobs| {
            (jobs.archive_sync, jobs.is_archive_sync_pending) = (Some((paths, tip_slot, snapshot_slot)), true)
        });
    }

    pub fn request_snapshot(&self, snapshot: Snapshot) {
        self.update_jobs(|jobs| jobs.snapshot = Some(snapshot));
    }

    fn update_jobs(&self, update: impl FnOnce(&mut Jobs)) {
        update(&mut self.queue.jobs.lock());
        self.queue.condition.notify_one();
    }
}

impl Drop for Maintenance {
    fn drop(&mut self) {
        self.update_jobs(|jobs| jobs.is_stopping = true);
        if let Some(thread) = self.thread.take() {
            thread.join().expect("the maintenance thread does not panic");
        }
    }
}

struct Worker {
    layout: Arc<Layout>,
    monitor: Arc<Monitor>,
    queue: Arc<Queue>,
    scrubbed_slot: Slot,
    /// The tip at the start, until the first pass of the scrub has reached it; then 0.
    restart_scrub_end: Slot,
}

impl Worker {
    fn run_jobs(&mut self) -> Result<()> {
        loop {
            let mut jobs = self.queue.jobs.lock();
            let is_idle = |jobs: &mut Jobs| jobs.archive_sync.is_none() && jobs.snapshot.is_none() && !jobs.is_stopping;
            let is_scrubbing = self.restart_scrub_end > Slot::GENESIS;
            if is_scrubbing {
                self.queue.condition.wait_while_for(&mut jobs, is_idle, SCRUB_INTERVAL);
            } else {
                self.queue.condition.wait_while(&mut jobs, is_idle);
            }
            let (archive_sync, snapshot, is_stopping) =
                (jobs.archive_sync.take(), jobs.snapshot.take(), jobs.is_stopping);
            drop(jobs);
            if let Some((paths, tip_slot, snapshot_slot)) = archive_sync {
                sync_archive(&self.layout, &paths)?;
                delete_expired_shards(&self.layout, tip_slot, snapshot_slot)?;
                self.queue.jobs.lock().is_archive_sync_pending = false;
            }
            if let Some(snapshot) = snapshot {
                write_snapshot(&self.layout, snapshot.slot, snapshot.state.encode_snapshot())?;
            }
            if is_stopping {
                return Ok(());
            }
            self.scrub_slots(if is_scrubbing { RESTART_SCRUB_SLOTS } else { CHECKPOINT_SCRUB_SLOTS })?;
        }
    }

    /// Verifies the next `slot_count` slots, and starts again from slot 1 after the tip.
    fn scrub_slots(&mut self, slot_count: u64) -> Result<()> {
        let (mut archive, tip_slot) = (Archive::new(&self.layout), self.monitor.get_tip_slot());
        let end_slot = (self.scrubbed_slot + slot_count).min(tip_slot);
        for slot in (self.scrubbed_slot.0 + 1..=end_slot.0).map(Slot) {
            if !matches!(archive.verify_slot(slot, tip_slot)?, Finding::Intact) {
                self.monitor.add_suspect(slot);
            }
        }
        self.monitor.raise_scrubbed_slot(end_slot);
        if let Some(snapshot) = archive.find_lost_snapshot()? {
            self.monitor.add_suspect(snapshot.slot);
        }
        if end_slot >= self.restart_scrub_end {
            self.restart_scrub_end = Slot::GENESIS;
        }
        self.scrubbed_slot = if end_slot == tip_slot { Slot::GENESIS } else { end_slot };
        Ok(())
    }
}
