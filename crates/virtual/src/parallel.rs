//! Runs workers on several threads in conservative rounds, with the checker on the calling thread.
//!
//! No message between workers is faster than the lookahead. A round is a window no longer than that, so every
//! worker can handle the nodes' windows that start in it without hearing from the others. Rounds without events are skipped.

use crate::{
    audit::WorkerImage,
    error::Result,
    exchange::{Exchange, Notice},
    governor::{ContentionMonitor, ThreadGovernor},
    queue::WindowLength,
    setup::Setup,
    simulation::Supervisor,
    worker::Worker,
};
use crossbeam_channel::{Receiver, Sender};
use slotsim_results::EventCollector;
use slotsim_types::{Nanos, Slot};
use std::{thread, time::Instant};

/// The workers may be this many slots ahead of the checker.
const PIPELINE_DEPTH: usize = 4;

/// What a worker hands to the checker at the end of a slot. The checker returns it for reuse.
struct SlotBatch {
    collector: EventCollector,
    image: WorkerImage,
}

/// A worker with its channels to the checker.
struct Lane<'a> {
    index: usize,
    /// The slot being simulated, which is the same in all lanes between rounds.
    slot: Slot,
    worker: Worker<'a>,
    finished_batches: Sender<SlotBatch>,
    spare_batches: Receiver<SlotBatch>,
}

pub fn run_workers(workers: Vec<Worker>, lookahead: Nanos, supervisor: &mut Supervisor) -> Result<()> {
    let setup = supervisor.setup;
    let (mut lanes, mut channels) = (Vec::new(), Vec::new());
    for (index, worker) in workers.into_iter().enumerate() {
        let (finished_batches, finished_receiver) = crossbeam_channel::bounded(PIPELINE_DEPTH);
        let (spare_sender, spare_batches) = crossbeam_channel::bounded(PIPELINE_DEPTH);
        for _ in 0..PIPELINE_DEPTH {
            let batch = SlotBatch { collector: supervisor.create_collector(), image: WorkerImage::default() };
            spare_sender.send(batch).expect("the receiver is alive");
        }
        lanes.push(Lane { index, slot: Slot::GENESIS, worker, finished_batches, spare_batches });
        channels.push((finished_receiver, spare_sender));
    }
    thread::scope(|scope| {
        scope.spawn(move || run_epochs(lanes, setup, lookahead));
        // Dropping the channels on return stops the workers.
        let channels = channels;
        loop {
            let mut batches: Vec<SlotBatch> =
                channels.iter().map(|(finished, _)| finished.recv().expect("a worker thread panicked")).collect();
            for (batch, image) in batches.iter_mut().zip(&mut supervisor.image.workers) {
                std::mem::swap(&mut batch.image, image);
            }
            if supervisor.check_slot(batches.iter_mut().map(|batch| &mut batch.collector))?.is_break() {
                return Ok(());
            }
            for (batch, (_, spares)) in batches.into_iter().zip(&channels) {
                // The workers are gone once they have finished the last slot.
                spares.send(batch).ok();
            }
        }
    })
}

/// Simulates the whole run, in epochs that each have a fixed number of threads.
fn run_epochs(mut lanes: Vec<Lane>, setup: &Setup, lookahead: Nanos) {
    let core_count = thread::available_parallelism().map_or(1, usize::from);
    let mut governor = ThreadGovernor::new(lanes.len().min(core_count));
    while lanes[0].slot < setup.end_slot {
        let (exchange, started_at) = (Exchange::new(lanes.len()), Instant::now());
        let lanes_per_thread = lanes.len().div_ceil(governor.get_thread_count());
        let contention_flags: Option<Vec<bool>> = thread::scope(|scope| {
            let threads: Vec<_> = (lanes.chunks_mut(lanes_per_thread))
                .map(|lanes| scope.spawn(|| run_thread(lanes, &exchange, setup, lookahead, governor.create_monitor())))
                .collect();
            threads.into_iter().map(|thread| thread.join().expect("a worker thread panicked")).collect()
        });
        let Some(contention_flags) = contention_flags else { return };
        governor.finish_epoch(contention_flags.contains(&true), started_at.elapsed());
    }
}

/// Closes the exchange when a worker returns or panics, so that no other worker waits for it forever.
struct ExchangeGuard<'a>(&'a Exchange);

impl Drop for ExchangeGuard<'_> {
    fn drop(&mut self) {
        self.0.close();
    }
}

/// Simulates `lanes` for one epoch. Returns whether this thread lacked a core, or `None` if the checker ended the run.
fn run_thread(
    lanes: &mut [Lane],
    exchange: &Exchange,
    setup: &Setup,
    lookahead: Nanos,
    mut monitor: ContentionMonitor,
) -> Option<bool> {
    let _guard = ExchangeGuard(exchange);
    let (mut round, mut is_stopping) = (0, false);
    while lanes[0].slot < setup.end_slot && !is_stopping {
        round += 1;
        let requests_stop = monitor.poll_epoch_end();
        for lane in lanes.iter_mut() {
            let notice = Notice { next_time: lane.worker.get_next_window_start(), requests_stop };
            exchange.publish(lane.index, round, notice, &mut lane.worker.engine.outboxes);
        }
        for lane in lanes.iter_mut() {
            let notice = exchange.collect(lane.index, round, |outbox| lane.worker.receive_outbox(outbox))?;
            is_stopping = notice.requests_stop;
            let slot_end = setup.model.config.get_slot_start(lane.slot + 1);
            let horizon = WindowLength::from_latency(lookahead).get_end(notice.next_time).min(slot_end);
            lane.worker.run_until(horizon);
            if horizon == slot_end {
                let mut batch = monitor.run_blocking(|| lane.spare_batches.recv()).ok()?;
                lane.worker.finish_slot(lane.slot, &mut batch.image);
                std::mem::swap(&mut batch.collector, &mut lane.worker.engine.collector);
                lane.finished_batches.send(batch).ok()?;
                lane.slot = lane.slot + 1;
            }
        }
    }
    Some(monitor.is_contended)
}
