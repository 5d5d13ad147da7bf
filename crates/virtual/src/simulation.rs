//! Drives the workers and the checker from time 0 to the end of a run.

use crate::{
    RunOptions, RunOutcome, RunProgress, audit::ClusterImage, error::Result, exchange::MAX_WORKER_COUNT, parallel,
    placement::Placement, setup::Setup, worker::Worker,
};
use slotsim_results::{EngineReport, EventCollector, Recorder};
use slotsim_types::Slot;
use std::{
    ops::ControlFlow,
    sync::atomic::{AtomicBool, Ordering},
    time::Instant,
};

/// By default a worker thread gets at least this many nodes. With fewer, synchronization costs more than it gains.
const MIN_NODES_PER_WORKER: usize = 64;

/// Checks each finished slot, reports progress and decides when the run ends.
pub struct Supervisor<'a> {
    pub setup: &'a Setup,
    /// The nodes at the end of the slot being checked.
    pub image: ClusterImage<'a>,
    recorder: Recorder,
    next_slot: Slot,
    on_progress: Option<&'a mut dyn FnMut(RunProgress)>,
    interrupt: Option<&'a AtomicBool>,
}

impl Supervisor<'_> {
    pub fn create_collector(&self) -> EventCollector {
        self.recorder.create_collector()
    }

    /// Checks the next slot, whose inputs are in `collectors` and whose end `self.image` shows.
    pub fn check_slot<'c>(
        &mut self,
        collectors: impl IntoIterator<Item = &'c mut EventCollector>,
    ) -> Result<ControlFlow<()>> {
        let slot = self.next_slot;
        self.next_slot = slot + 1;
        self.recorder.advance(collectors, self.setup.model.config.get_slot_start(self.next_slot), &mut self.image)?;
        self.image.deduplicate_chains();
        if let Some(on_progress) = &mut self.on_progress {
            on_progress(RunProgress {
                slot,
                final_slot: self.setup.end_slot - 1,
                results: self.recorder.get_progress(),
            });
        }
        let is_interrupted = self.interrupt.is_some_and(|interrupt| interrupt.load(Ordering::Relaxed));
        Ok(if is_interrupted || self.is_complete() { ControlFlow::Break(()) } else { ControlFlow::Continue(()) })
    }

    fn is_complete(&self) -> bool {
        self.next_slot == self.setup.end_slot
    }
}

/// Returns the number of workers. With more than one, the checker takes one of the threads.
fn choose_worker_count(thread_count: Option<usize>, node_count: usize) -> usize {
    let worker_count = match thread_count {
        Some(thread_count) => thread_count.saturating_sub(1).max(thread_count.min(2)),
        None if node_count < 4 * MIN_NODES_PER_WORKER => 1,
        None => {
            let core_count = std::thread::available_parallelism().map_or(1, usize::from);
            (node_count / MIN_NODES_PER_WORKER).min(core_count * 3 / 4)
        }
    };
    worker_count.clamp(1, MAX_WORKER_COUNT.min(node_count))
}

pub fn simulate(setup: &Setup, recorder: Recorder, options: RunOptions) -> Result<RunOutcome> {
    let started_at = Instant::now();
    let (process_clock, thread_clock) = (cpu_time::ProcessTime::now(), cpu_time::ThreadTime::now());
    let thread_count = if options.observer.is_some() { Some(1) } else { options.thread_count };
    let placement =
        Placement::new(&setup.model.topology, choose_worker_count(thread_count, setup.model.config.get_node_count()));
    let worker_count = placement.workers.len();
    let mut supervisor = Supervisor {
        setup,
        image: ClusterImage::new(&placement),
        recorder,
        next_slot: Slot::GENESIS,
        on_progress: options.on_progress.map(|on_progress| on_progress as _),
        interrupt: options.interrupt,
    };
    let mut observer = options.observer.map(|observer| observer as _);
    let mut workers: Vec<Worker> = (0..worker_count)
        .map(|index| Worker::new(setup, &placement, index, supervisor.create_collector(), observer.take()))
        .collect();
    let cpu_time = if let [worker] = &mut workers[..] {
        run_worker(worker, &mut supervisor)?;
        thread_clock.elapsed()
    } else {
        parallel::run_workers(workers, placement.lookahead, &mut supervisor)?;
        process_clock.elapsed()
    };

    let simulated_slot_count = supervisor.next_slot.0 as f64;
    let event_count: u64 = supervisor.image.workers.iter().map(|worker| worker.event_count).sum();
    let mut report = EngineReport {
        is_complete: supervisor.is_complete(),
        wall_seconds: started_at.elapsed().as_secs_f64(),
        cpu_seconds_per_slot: cpu_time.as_secs_f64() / simulated_slot_count,
        modelled: setup.list_modelled_parts(),
        ..Default::default()
    };
    report.figures.insert("events_per_slot".into(), (event_count as f64 / simulated_slot_count).round().into());
    report.figures.insert("worker_count".into(), worker_count.into());
    if worker_count > 1 {
        report.figures.insert("lookahead_ms".into(), (placement.lookahead as f64 / 1e6).into());
    }
    let (summary, rows) = supervisor.recorder.finish_with_rows([], &mut supervisor.image, report)?;
    let workers = supervisor.image.workers.iter();
    let unanswered_request_slot = workers.filter_map(|worker| worker.unanswered_request_slot).min();
    Ok(RunOutcome { summary, rows, statuses: supervisor.image.list_statuses(), unanswered_request_slot })
}

/// Alternates between the only worker and the checker on the calling thread.
fn run_worker(worker: &mut Worker, supervisor: &mut Supervisor) -> Result<()> {
    loop {
        let slot = supervisor.next_slot;
        worker.run_until(supervisor.setup.model.config.get_slot_start(slot + 1));
        worker.finish_slot(slot, &mut supervisor.image.workers[0]);
        if supervisor.check_slot([&mut worker.engine.collector])?.is_break() {
            return Ok(());
        }
    }
}
