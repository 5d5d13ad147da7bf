//! The flushes, reads, background jobs and proofs that have not finished, with the times at which the model finishes them.

use crate::disk::DiskTask;
use slotsim_backend::FlushTimer;
use slotsim_types::{BlockRef, Nanos, Slot};
use std::collections::VecDeque;

#[derive(Clone, Copy, Debug)]
pub struct Job {
    pub modelled_finish: Nanos,
    /// The delay that hosts added before the job started.
    pub host_delay: Nanos,
}

#[derive(Default)]
pub struct PendingJobs {
    pub flush_timer: FlushTimer,
    pub flushes: VecDeque<Job>,
    pub reads: VecDeque<Job>,
    pub background: VecDeque<Job>,
    pub proofs: Vec<(BlockRef, Job)>,
    /// The slot of the latest proof. A proof of another slot is cancelled, even if its burn has ended.
    pub proof_slot: Slot,
    /// The work that the event loop has not taken yet.
    pub unstarted_flush_count: usize,
    pub unstarted_reads: Vec<DiskTask>,
    pub unstarted_background: Vec<DiskTask>,
}

impl PendingJobs {
    /// Returns the earliest timestamp of a completion that is not in the queue yet.
    pub fn get_next_time(&self) -> Nanos {
        self.get_flush_time().min(self.get_active_time())
    }

    pub fn get_flush_time(&self) -> Nanos {
        self.flushes.front().map_or(Nanos::MAX, |job| job.modelled_finish)
    }

    /// The same without flushes, which lead only to attestations and records.
    pub fn get_active_time(&self) -> Nanos {
        let proofs = self.proofs.iter().map(|(_, job)| job);
        let jobs = self.reads.front().into_iter().chain(self.background.front()).chain(proofs);
        jobs.map(|job| job.modelled_finish).min().unwrap_or(Nanos::MAX)
    }
}
