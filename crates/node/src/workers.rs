//! The blocking work of a node: fsync, reads, proving and shard repair.
//!
//! On the wall clock each kind has a thread. The protocol clock waits for a disk job in any case and charges it as
//! modelled, so there the event loop does it, which saves the wake-ups and three threads. Only a proof has its own.

use crate::background::BackgroundTask;
use crate::sys::{self, Notifier};
use crate::{clock::Clock, scheduling::PriorityThread};
use slotsim_backend::burn_cpu_time;
use slotsim_store::{Flusher, Reader, StoreError};
use slotsim_types::{BackgroundResult, BlockRef, MILLISECOND, Nanos, NodeId, Read, ReadPurpose, ReadResult};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::mpsc::{self, Receiver, Sender, SyncSender};
use std::thread::{self, JoinHandle};
use std::{io, sync::Arc, time::Duration};

/// Reads that may wait for the disk. A further one blocks the event loop, because each read must be answered.
const MAX_QUEUED_READS: usize = 4096;

/// A prover shows the protocol clock that it is not stuck each time that it has used this much CPU time.
const HEARTBEAT_CPU_TIME: Nanos = 20 * MILLISECOND;

/// The result of a worker's job.
pub enum Completion {
    Flushed { flush_count: usize, finished_at: Nanos },
    Read { purpose: ReadPurpose, result: ReadResult, finished_at: Nanos },
    Proved { job: ProverJob, used_cpu_time: Nanos },
    Background { result: BackgroundResult, finished_at: Nanos },
    Failed(StoreError),
}

/// One call of the prover.
pub struct ProverJob {
    pub block: BlockRef,
    pub cpu_time: Nanos,
    pub is_cancelled: Arc<AtomicBool>,
}

#[derive(Clone)]
struct CompletionSender {
    sender: Sender<Completion>,
    notifier: Arc<Notifier>,
}

impl CompletionSender {
    fn send(&self, completion: Completion) {
        if self.sender.send(completion).is_ok() {
            self.notifier.set_readable();
        }
    }
}

struct FlushRequest {
    flush_count: usize,
    injected_delay: Nanos,
}

/// The workers of one start of a node. All threads but the flusher start with their first job.
pub struct Workers {
    clock: Clock,
    completion_sender: CompletionSender,
    completions: Receiver<Completion>,
    flusher: Flusher,
    /// `None` on the protocol clock.
    flush_thread: Option<(Sender<FlushRequest>, JoinHandle<()>)>,
    reader: Reader,
    read_requests: Option<SyncSender<(ReadPurpose, Read)>>,
    background_tasks: Option<Sender<BackgroundTask>>,
    is_proof_cancelled: Arc<AtomicBool>,
}

impl Workers {
    pub fn start(
        clock: Clock,
        notifier: Arc<Notifier>,
        flusher: Flusher,
        reader: Reader,
        priority_thread: &PriorityThread,
    ) -> io::Result<Workers> {
        let (sender, completions) = mpsc::channel();
        let completion_sender = CompletionSender { sender, notifier };
        let mut flush_thread = None;
        if matches!(clock, Clock::Wall) {
            let (flush_requests, requests) = mpsc::channel();
            let (flusher, sender) = (flusher.clone(), completion_sender.clone());
            let nice_increment = priority_thread.get_flusher_nice_increment();
            let run = move || {
                sys::lower_priority(nice_increment);
                run_flusher(&flusher, &requests, &sender)
            };
            flush_thread = Some((flush_requests, priority_thread.run_job(|| spawn_thread("flusher", run))?));
        }
        Ok(Workers {
            clock,
            completion_sender,
            completions,
            flusher,
            flush_thread,
            reader,
            read_requests: None,
            background_tasks: None,
            is_proof_cancelled: Arc::default(),
        })
    }

    pub fn take_completion(&self) -> Option<Completion> {
        self.completions.try_recv().ok()
    }

    /// Makes every earlier append durable, on the wall clock `injected_delay` later than the disk does.
    pub fn request_flush(&self, flush_count: usize, injected_delay: Nanos) {
        match &self.flush_thread {
            // The thread ends early only after it has reported a failure.
            Some((requests, _)) => _ = requests.send(FlushRequest { flush_count, injected_delay }),
            None => self.completion_sender.send(run_flush(&self.clock, &self.flusher, flush_count)),
        }
    }

    pub fn request_read(&mut self, purpose: ReadPurpose, read: Read) -> io::Result<()> {
        if matches!(self.clock, Clock::Protocol(_)) {
            self.completion_sender.send(run_read(&self.clock, &self.reader, purpose, read));
            return Ok(());
        }
        if self.read_requests.is_none() {
            let (read_requests, requests) = mpsc::sync_channel(MAX_QUEUED_READS);
            let (clock, reader, sender) = (self.clock.clone(), self.reader.clone(), self.completion_sender.clone());
            spawn_thread("reader", move || {
                for (purpose, read) in requests {
                    sender.send(run_read(&clock, &reader, purpose, read));
                }
            })?;
            self.read_requests = Some(read_requests);
        }
        self.read_requests.iter().try_for_each(|requests| requests.send((purpose, read))).map_err(io::Error::other)
    }

    /// The node bounds its outstanding jobs.
    pub fn start_background_task(&mut self, task: BackgroundTask) -> io::Result<()> {
        if matches!(self.clock, Clock::Protocol(_)) {
            self.completion_sender.send(run_background_task(&self.clock, &self.reader, task));
            return Ok(());
        }
        if self.background_tasks.is_none() {
            let (background_tasks, tasks) = mpsc::channel::<BackgroundTask>();
            let (clock, reader, sender) = (self.clock.clone(), self.reader.clone(), self.completion_sender.clone());
            spawn_thread("background", move || {
                sys::use_idle_scheduling();
                for task in tasks {
                    sender.send(run_background_task(&clock, &reader, task));
                }
            })?;
            self.background_tasks = Some(background_tasks);
        }
        let tasks = self.background_tasks.as_ref().expect("the thread is started");
        tasks.send(task).map_err(|_| io::ErrorKind::BrokenPipe.into())
    }

    pub fn cancel_proofs(&mut self) {
        std::mem::take(&mut self.is_proof_cancelled).store(true, Ordering::Relaxed);
    }

    pub fn start_proof(&mut self, node: NodeId, block: BlockRef, cpu_time: Nanos) -> io::Result<()> {
        let (clock, sender) = (self.clock.clone(), self.completion_sender.clone());
        let job = ProverJob { block, cpu_time, is_cancelled: self.is_proof_cancelled.clone() };
        let run = move || {
            crate::scheduling::enter_prover_cores();
            let used_cpu_time = run_prover(&clock, node, &job);
            sender.send(Completion::Proved { job, used_cpu_time });
        };
        spawn_thread("prover", run).map(drop)
    }

    /// Cancels the proofs and waits for the last flush, after which the store may be opened again.
    pub fn stop(self) {
        self.is_proof_cancelled.store(true, Ordering::Relaxed);
        if let Some((requests, thread)) = self.flush_thread {
            drop(requests);
            thread.join().expect("the flusher does not panic");
        }
    }
}

fn spawn_thread(name: &str, body: impl FnOnce() + Send + 'static) -> io::Result<JoinHandle<()>> {
    thread::Builder::new().name(name.into()).spawn(body)
}

/// Returns the CPU time used.
fn run_prover(clock: &Clock, node: NodeId, job: &ProverJob) -> Nanos {
    let mut used_cpu_time = 0;
    while used_cpu_time < job.cpu_time && !job.is_cancelled.load(Ordering::Relaxed) {
        used_cpu_time += burn_cpu_time(HEARTBEAT_CPU_TIME.min(job.cpu_time - used_cpu_time), &job.is_cancelled);
        if let Clock::Protocol(table) = clock {
            table.record_heartbeat(node);
        }
    }
    used_cpu_time
}

fn run_read(clock: &Clock, reader: &Reader, purpose: ReadPurpose, read: Read) -> Completion {
    let complete = |result| Completion::Read { purpose, result, finished_at: clock.get_time() };
    reader.read(read).map_or_else(Completion::Failed, complete)
}

fn run_background_task(clock: &Clock, reader: &Reader, task: BackgroundTask) -> Completion {
    let complete = |result| Completion::Background { result, finished_at: clock.get_time() };
    task.run(reader).map_or_else(Completion::Failed, complete)
}

fn run_flush(clock: &Clock, flusher: &Flusher, flush_count: usize) -> Completion {
    let complete = |()| Completion::Flushed { flush_count, finished_at: clock.get_time() };
    flusher.flush().map_or_else(Completion::Failed, complete)
}

/// Serves all waiting requests with one fsync, until the first failure (R4).
fn run_flusher(flusher: &Flusher, requests: &Receiver<FlushRequest>, sender: &CompletionSender) {
    while let Ok(first) = requests.recv() {
        let flush_count = first.flush_count + requests.try_iter().map(|request| request.flush_count).sum::<usize>();
        thread::sleep(Duration::from_nanos(first.injected_delay as u64));
        let completion = run_flush(&Clock::Wall, flusher, flush_count);
        let has_failed = matches!(completion, Completion::Failed(_));
        sender.send(completion);
        if has_failed {
            return;
        }
    }
}
