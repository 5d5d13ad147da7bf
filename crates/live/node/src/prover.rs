//! Burns the CPU time of proofs on threads of their own.

use crate::sys::Notifier;
use slotsim_backend::burn_cpu_time;
use slotsim_types::{BlockRef, MILLISECOND, Nanos, TransportModel};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::mpsc::{self, Receiver, Sender};
use std::{io, thread, time::Duration};

/// A proof gets no further thread that would have less than this to burn.
const MIN_THREAD_CPU_TIME: Nanos = 5 * MILLISECOND;

/// Returns the most threads that a proof may use. `is_parallel` selects every core.
pub fn select_thread_count(is_parallel: bool, transport: TransportModel, get_core_count: fn() -> usize) -> usize {
    match transport {
        _ if is_parallel => get_core_count(),
        // A proof waits for its modelled finish. With one thread, every preemption would make it late.
        TransportModel::Host => get_core_count().div_ceil(2),
        _ => 1,
    }
}

/// Dropping it cancels its proofs.
pub struct Prover {
    max_thread_count: usize,
    notifier: Arc<Notifier>,
    is_cancelled: Arc<AtomicBool>,
    sender: Sender<(BlockRef, Nanos)>,
    finished_proofs: Receiver<(BlockRef, Nanos)>,
}

impl Prover {
    /// Each proof uses up to `max_thread_count` threads, and sets `notifier` when it has finished.
    pub fn new(max_thread_count: usize, notifier: Arc<Notifier>) -> Prover {
        let (sender, finished_proofs) = mpsc::channel();
        Prover { max_thread_count, notifier, is_cancelled: Arc::default(), sender, finished_proofs }
    }

    /// Makes the running proofs finish at once, each with the CPU time that it has used.
    pub fn cancel_proofs(&mut self) {
        std::mem::take(&mut self.is_cancelled).store(true, Ordering::Relaxed);
    }

    pub fn start_proof(&self, block: BlockRef, cpu_time: Nanos) -> io::Result<()> {
        let thread_count = (cpu_time / MIN_THREAD_CPU_TIME).clamp(1, self.max_thread_count as Nanos);
        let (notifier, is_cancelled, sender) = (self.notifier.clone(), self.is_cancelled.clone(), self.sender.clone());
        let prove = move || {
            if sender.send((block, burn_on_threads(cpu_time, thread_count, &is_cancelled))).is_ok() {
                notifier.set_readable();
            }
        };
        thread::Builder::new().name("prover".into()).spawn(prove).map(drop)
    }

    /// Returns the block of a finished proof, and the CPU time that it used.
    pub fn take_finished_proof(&self) -> Option<(BlockRef, Nanos)> {
        self.finished_proofs.try_recv().ok()
    }

    /// Like [`Prover::take_finished_proof`], but waits up to `timeout`.
    pub fn wait_for_proof(&self, timeout: Duration) -> Option<(BlockRef, Nanos)> {
        self.finished_proofs.recv_timeout(timeout).ok()
    }
}

impl Drop for Prover {
    fn drop(&mut self) {
        self.is_cancelled.store(true, Ordering::Relaxed);
    }
}

/// Returns the CPU time used. The calling thread also burns the shares of the threads that cannot start.
fn burn_on_threads(cpu_time: Nanos, thread_count: Nanos, is_cancelled: &AtomicBool) -> Nanos {
    let share = cpu_time / thread_count;
    thread::scope(|scope| {
        let spawn_thread = |_| thread::Builder::new().spawn_scoped(scope, || burn_cpu_time(share, is_cancelled)).ok();
        let threads: Vec<_> = (1..thread_count).map_while(spawn_thread).collect();
        let own_time = burn_cpu_time(cpu_time - share * threads.len() as Nanos, is_cancelled);
        own_time + threads.into_iter().map(|thread| thread.join().expect("the burn does not panic")).sum::<Nanos>()
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn proof_uses_half_of_the_cores_on_a_real_network() {
        assert_eq!(select_thread_count(false, TransportModel::Host, || 8), 4);
        assert_eq!(select_thread_count(false, TransportModel::Host, || 1), 1);
    }

    #[test]
    fn cancelled_proof_reports_its_cpu_time_and_leaves_the_next_one_running() {
        let mut prover = Prover::new(1, Arc::new(Notifier::new().unwrap()));
        let (block, timeout) = (BlockRef::default(), Duration::from_secs(60));
        prover.start_proof(block, 3_600_000 * MILLISECOND).unwrap();
        prover.cancel_proofs();
        assert_eq!(prover.wait_for_proof(timeout).map(|proof| proof.0), Some(block));
        prover.start_proof(block, 10 * MILLISECOND).unwrap();
        assert!(prover.wait_for_proof(timeout).unwrap().1 >= 10 * MILLISECOND);
    }

    #[test]
    fn threads_burn_the_whole_cpu_time_together() {
        let cpu_time = 10 * MILLISECOND + 1;
        assert!(burn_on_threads(cpu_time, 3, &AtomicBool::new(false)) >= cpu_time);
    }
}
