//! Burns the CPU time of proofs on threads of their own.

use crate::sys::{self, Notifier};
use slotsim_backend::burn_cpu_time;
use slotsim_types::{BlockRef, MICROSECOND, MILLISECOND, Nanos};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicI64, Ordering};
use std::{io, thread};

/// A proof gets no further thread that would have less than this to burn.
const MIN_THREAD_CPU_TIME: Nanos = 5 * MILLISECOND;

/// A thread adds to the total of its proof after this much CPU time.
const STEP_CPU_TIME: Nanos = 100 * MICROSECOND;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum ProverPriority {
    /// The burn takes only cores that no other thread needs.
    Idle,
    Normal,
}

/// One proof's progress, which its threads share.
struct Burn {
    block: BlockRef,
    required_time: Nanos,
    used_time: AtomicI64,
    is_cancelled: AtomicBool,
    notifier: Arc<Notifier>,
}

/// Dropping it cancels the burn.
struct PendingProof {
    burn: Arc<Burn>,
    priority: ProverPriority,
}

/// Dropping it cancels its proofs.
pub struct Prover {
    max_thread_count: usize,
    initial_priority: ProverPriority,
    notifier: Arc<Notifier>,
    proofs: Vec<PendingProof>,
}

impl Prover {
    /// Each proof uses up to `max_thread_count` threads of one priority, and sets `notifier` when it has finished.
    pub fn new(max_thread_count: usize, initial_priority: ProverPriority, notifier: Arc<Notifier>) -> Prover {
        Prover { max_thread_count, initial_priority, notifier, proofs: Vec::new() }
    }

    pub fn cancel_proofs(&mut self) {
        self.proofs.clear();
    }

    pub fn start_proof(&mut self, block: BlockRef, required_time: Nanos) -> io::Result<()> {
        let notifier = self.notifier.clone();
        let burn = Arc::new(Burn { block, required_time, used_time: 0.into(), is_cancelled: false.into(), notifier });
        self.proofs.push(PendingProof { burn: burn.clone(), priority: self.initial_priority });
        burn.start_threads(self.max_thread_count, self.initial_priority)
    }

    /// Gives every proof normal priority. A thread needs privileges to raise its own, so this starts further threads.
    pub fn raise_priority(&mut self) -> io::Result<()> {
        for proof in self.proofs.iter_mut().filter(|proof| proof.priority == ProverPriority::Idle) {
            proof.priority = ProverPriority::Normal;
            proof.burn.clone().start_threads(self.max_thread_count, proof.priority)?;
        }
        Ok(())
    }

    /// Returns the block of a finished proof, and the CPU time that it used.
    pub fn take_finished_proof(&mut self) -> Option<(BlockRef, Nanos)> {
        let proof = self.proofs.extract_if(.., |proof| proof.burn.get_remaining_time() <= 0).next()?;
        Some((proof.burn.block, proof.burn.used_time.load(Ordering::SeqCst)))
    }
}

impl Drop for PendingProof {
    fn drop(&mut self) {
        self.burn.is_cancelled.store(true, Ordering::Relaxed);
    }
}

impl Burn {
    fn get_remaining_time(&self) -> Nanos {
        self.required_time - self.used_time.load(Ordering::SeqCst)
    }

    /// Starts one thread, which starts the others. The rest do the work of those that cannot start.
    fn start_threads(self: Arc<Burn>, max_thread_count: usize, priority: ProverPriority) -> io::Result<()> {
        let thread_count = (self.get_remaining_time() / MIN_THREAD_CPU_TIME).min(max_thread_count as Nanos);
        let run_threads = move || {
            thread::scope(|scope| {
                for _ in 1..thread_count {
                    let _ = thread::Builder::new().spawn_scoped(scope, || self.run_thread(priority));
                }
                self.run_thread(priority);
            })
        };
        thread::Builder::new().name("prover".into()).spawn(run_threads).map(drop)
    }

    fn run_thread(&self, priority: ProverPriority) {
        if priority == ProverPriority::Idle {
            sys::use_idle_scheduling();
        }
        while !self.is_cancelled.load(Ordering::Relaxed) {
            if self.get_remaining_time() <= 0 {
                // Every thread does this, because the one that finished the burn may not get a core again soon.
                return self.notifier.set_readable();
            }
            self.used_time.fetch_add(burn_cpu_time(STEP_CPU_TIME, &self.is_cancelled), Ordering::SeqCst);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use rustix::event::{PollFd, PollFlags, poll};
    use rustix::io::retry_on_intr;

    #[test]
    fn threads_of_both_priorities_burn_the_whole_cpu_time_together() {
        let (notifier, cpu_time) = (Arc::new(Notifier::new().unwrap()), 15 * MILLISECOND + 1);
        let mut prover = Prover::new(3, ProverPriority::Idle, notifier.clone());
        prover.start_proof(BlockRef::default(), cpu_time).unwrap();
        prover.raise_priority().unwrap();
        retry_on_intr(|| poll(&mut [PollFd::new(&*notifier, PollFlags::IN)], None)).unwrap();
        assert!(prover.take_finished_proof().unwrap().1 >= cpu_time);
        assert_eq!(prover.take_finished_proof(), None);
    }
}
