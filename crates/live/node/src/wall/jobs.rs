//! The flushes, reads, background jobs and proofs that have not finished, with the times at which the model finishes them.

use crate::wall::disk::DiskTask;
use slotsim_backend::FlushTimer;
use slotsim_types::{BlockRef, Nanos, ProtocolTime, Slot};
use std::collections::VecDeque;

#[derive(Clone, Copy, Debug)]
pub struct Job {
    pub modelled_finish: ProtocolTime,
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
    /// The proofs whose burn has ended before their input is handled, with the CPU time that each used.
    pub undelivered_proofs: Vec<(BlockRef, Nanos)>,
    /// The slot of the latest proof. A proof of another slot is cancelled, even if its burn has ended.
    pub proof_slot: Slot,
    /// The work that the event loop has not taken yet.
    pub unstarted_flush_count: usize,
    pub unstarted_reads: Vec<DiskTask>,
    pub unstarted_background: Vec<DiskTask>,
}
