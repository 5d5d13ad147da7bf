//! The store's background thread: it syncs the archive, deletes expired shards, shares old chain files, writes
//! snapshots and scrubs.

use crate::{
    archive::{Archive, Finding, delete_expired_shards, evict_archive_pages, sync_archive},
    chain_base::ChainSharer,
    error::{IoContext, Result},
    flusher::Flusher,
    journal_recovery::sync_log,
    layout::Layout,
    reader::Monitor,
    scrub::{FullScrub, PeriodicScrub},
    snapshot::write_snapshot,
};
use parking_lot::{Condvar, Mutex};
use slotsim_types::{Slot, Snapshot};
use std::{
    ops::Range,
    path::PathBuf,
    sync::Arc,
    thread::{self, JoinHandle},
    time::{Duration, Instant},
};

/// A full scrub verifies this many slots each `SCRUB_INTERVAL`.
const FULL_SCRUB_SLOTS: u64 = 128;
const SCRUB_INTERVAL: Duration = Duration::from_millis(500);

#[derive(Default)]
struct Jobs {
    /// The files to sync, the durable tip slot and the slot of the durable snapshot certificate.
    archive_sync: Option<(Vec<PathBuf>, Slot, Slot)>,
    is_archive_sync_pending: bool,
    /// Only the latest snapshot waits.
    snapshot: Option<Snapshot>,
    /// The slots until the next step of the periodic scrub, which may be overdue.
    scrub_countdown: i64,
    is_full_scrub_requested: bool,
    /// The latest request has not added all of its suspects yet.
    is_full_scrub_pending: bool,
    is_stopping: bool,
}

impl Jobs {
    fn is_idle(&self) -> bool {
        self.archive_sync.is_none()
            && self.snapshot.is_none()
            && self.scrub_countdown > 0
            && !self.is_full_scrub_requested
            && !self.is_stopping
    }
}

#[derive(Default)]
struct Queue {
    jobs: Mutex<Jobs>,
    condition: Condvar,
}

/// Dropping it completes the queued jobs and joins the thread.
pub(crate) struct Maintenance {
    queue: Arc<Queue>,
    thread: Option<JoinHandle<PeriodicScrub>>,
}

impl Maintenance {
    pub fn start(layout: &Arc<Layout>, monitor: &Arc<Monitor>, flusher: &Flusher) -> Result<Maintenance> {
        let periodic_scrub = PeriodicScrub::new(layout.config.get_node_count());
        // The nodes of a host scrub in different slots.
        let scrub_countdown = (1 + u64::from(layout.node.0) % periodic_scrub.get_step_interval()) as i64;
        Maintenance::start_thread(layout, monitor, flusher, (periodic_scrub, scrub_countdown))
    }

    /// Completes the queued jobs and cancels a full scrub. The periodic scrub continues at its position.
    pub fn restart_thread(&mut self, layout: &Arc<Layout>, monitor: &Arc<Monitor>, flusher: &Flusher) -> Result<()> {
        let periodic_scrub = self.join_thread().unwrap_or_else(|| PeriodicScrub::new(layout.config.get_node_count()));
        let scrub_countdown = self.queue.jobs.lock().scrub_countdown;
        *self = Maintenance::start_thread(layout, monitor, flusher, (periodic_scrub, scrub_countdown))?;
        Ok(())
    }

    fn join_thread(&mut self) -> Option<PeriodicScrub> {
        self.update_jobs(|jobs| jobs.is_stopping = true);
        Some(self.thread.take()?.join().expect("the maintenance thread does not panic"))
    }

    fn start_thread(
        layout: &Arc<Layout>,
        monitor: &Arc<Monitor>,
        flusher: &Flusher,
        (periodic_scrub, scrub_countdown): (PeriodicScrub, i64),
    ) -> Result<Maintenance> {
        let queue = Arc::new(Queue { jobs: Jobs { scrub_countdown, ..Jobs::default() }.into(), ..Queue::default() });
        let mut worker = Worker {
            layout: layout.clone(),
            monitor: monitor.clone(),
            queue: queue.clone(),
            periodic_scrub,
            chain_sharer: ChainSharer::default(),
            full_scrub: FullScrub::default(),
            next_full_scrub_time: Instant::now(),
        };
        let flusher = flusher.clone();
        let run = move || {
            worker.run_jobs().unwrap_or_else(|error| flusher.record_failure(&error));
            worker.periodic_scrub
        };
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

    pub fn advance_periodic_scrub(&self) {
        self.update_jobs(|jobs| jobs.scrub_countdown -= 1);
    }

    pub fn request_full_scrub(&self) {
        self.update_jobs(|jobs| (jobs.is_full_scrub_requested, jobs.is_full_scrub_pending) = (true, true));
    }

    pub fn is_full_scrub_pending(&self) -> bool {
        self.queue.jobs.lock().is_full_scrub_pending
    }

    fn update_jobs(&self, update: impl FnOnce(&mut Jobs)) {
        let mut jobs = self.queue.jobs.lock();
        update(&mut jobs);
        if !jobs.is_idle() {
            self.queue.condition.notify_one();
        }
    }
}

impl Drop for Maintenance {
    fn drop(&mut self) {
        self.join_thread();
    }
}

struct Worker {
    layout: Arc<Layout>,
    monitor: Arc<Monitor>,
    queue: Arc<Queue>,
    periodic_scrub: PeriodicScrub,
    chain_sharer: ChainSharer,
    full_scrub: FullScrub,
    next_full_scrub_time: Instant,
}

impl Worker {
    fn run_jobs(&mut self) -> Result<()> {
        loop {
            let mut jobs = self.queue.jobs.lock();
            if self.full_scrub.is_complete() {
                jobs.is_full_scrub_pending = jobs.is_full_scrub_requested;
                self.queue.condition.wait_while(&mut jobs, |jobs| jobs.is_idle());
            } else {
                self.queue.condition.wait_while_until(&mut jobs, |jobs| jobs.is_idle(), self.next_full_scrub_time);
            }
            let is_full_scrub_starting = std::mem::take(&mut jobs.is_full_scrub_requested);
            if is_full_scrub_starting {
                self.full_scrub.restart_pass(self.layout.get_base_slot(), self.monitor.get_tip_slot());
            }
            // One step at a time, so that a slow disk does not keep the archive from being synced.
            let is_periodic_scrub_due = jobs.scrub_countdown <= 0;
            if is_periodic_scrub_due {
                jobs.scrub_countdown += self.periodic_scrub.get_step_interval() as i64;
            }
            let (archive_sync, snapshot, is_stopping) =
                (jobs.archive_sync.take(), jobs.snapshot.take(), jobs.is_stopping);
            drop(jobs);
            if let Some((paths, tip_slot, snapshot_slot)) = archive_sync {
                if self.layout.external_paths.journal.is_some() {
                    sync_log(&self.layout.directory).add_context("sync the log in", &self.layout.directory)?;
                }
                sync_archive(&self.layout, &paths)?;
                delete_expired_shards(&self.layout, tip_slot, snapshot_slot)?;
                self.queue.jobs.lock().is_archive_sync_pending = false;
                self.chain_sharer.share_old_files(&self.layout, tip_slot);
            }
            if let Some(snapshot) = snapshot {
                write_snapshot(&self.layout, snapshot.slot, snapshot.state.encode_snapshot())?;
            }
            if is_stopping {
                return Ok(());
            }
            if is_full_scrub_starting {
                evict_archive_pages(&self.layout)?;
            }
            if is_periodic_scrub_due {
                let (tip_slot, snapshot_slot) = (self.monitor.get_tip_slot(), self.layout.get_snapshot_slot());
                let custody_start = self.layout.config.get_custody_start(tip_slot, snapshot_slot);
                let ranges = self.periodic_scrub.take_slots(custody_start.max(self.layout.get_base_slot()), tip_slot);
                if self.periodic_scrub.take_pass_start() {
                    evict_archive_pages(&self.layout)?;
                }
                self.scrub_slots(ranges)?;
            }
            if !self.full_scrub.is_complete() && Instant::now() >= self.next_full_scrub_time {
                let ranges = self.full_scrub.take_slots(FULL_SCRUB_SLOTS);
                self.scrub_slots(ranges)?;
                self.next_full_scrub_time = Instant::now() + SCRUB_INTERVAL;
            }
        }
    }

    /// Verifies the slots of `ranges` and the files of the certified snapshot.
    fn scrub_slots(&self, ranges: [Range<u64>; 2]) -> Result<()> {
        let (mut archive, tip_slot) = (Archive::new(&self.layout), self.monitor.get_tip_slot());
        for slot in ranges.into_iter().flatten().map(Slot) {
            if !matches!(archive.verify_slot(slot, tip_slot)?, Finding::Intact) {
                self.monitor.add_suspect(slot);
            }
        }
        if archive.snapshots.is_damaged()? {
            self.monitor.add_suspect(self.layout.get_snapshot_slot());
        }
        Ok(())
    }
}
