//! Runs workers on several threads in conservative rounds, with the checker on the calling thread.
//!
//! No message between workers is faster than the lookahead. A round is a window no longer than that, so every
//! worker can handle the nodes' windows that start in it without hearing from the others. Rounds without events are skipped.

use crate::{
    audit::WorkerImage,
    error::Result,
    exchange::{Exchange, ExchangeGuard, Notice},
    governor::{ContentionMonitor, ThreadGovernor},
    queue::WindowLength,
    setup::Setup,
    supervisor::{INTERRUPT_POLL_INTERVAL, Supervisor},
    worker::Worker,
};
use crossbeam_channel::{Receiver, RecvTimeoutError, Sender, TryRecvError};
use slotsim_results::EventCollector;
use slotsim_types::{Nanos, Slot};
use std::{ops::ControlFlow, thread, time::Instant};

/// The workers may be this many slots ahead of the checker.
const PIPELINE_DEPTH: usize = 4;

/// What a worker hands to the checker at the end of a slot. The checker returns it for reuse.
struct SlotBatch {
    collector: EventCollector,
    image: WorkerImage,
    /// Whether the worker returns after the slot with which it fills this batch.
    is_last: bool,
}

/// A worker with its channels to the checker.
struct Lane<'a, 'run> {
    index: usize,
    /// The slot being simulated, which is the same in all lanes between rounds.
    slot: Slot,
    is_finished: bool,
    worker: &'a mut Worker<'run>,
    finished_batches: Sender<SlotBatch>,
    spare_batches: Receiver<SlotBatch>,
    /// It carries nothing, and disconnects when the checker returns.
    checker_connection: Receiver<()>,
}

/// Simulates and checks slots until a checkpoint is due, or with `Break` until the run ends.
pub fn run_workers(
    workers: &mut [Worker],
    governor: &mut ThreadGovernor,
    supervisor: &mut Supervisor,
) -> Result<ControlFlow<()>> {
    let (setup, lookahead, slot) = (supervisor.setup, supervisor.image.placement.lookahead, supervisor.next_slot);
    let (mut lanes, mut channels) = (Vec::new(), Vec::new());
    let (connection_guard, checker_connection) = crossbeam_channel::bounded(1);
    for (index, worker) in workers.iter_mut().enumerate() {
        let (finished_batches, finished_receiver) = crossbeam_channel::bounded(PIPELINE_DEPTH);
        let (spare_sender, spare_batches) = crossbeam_channel::bounded(PIPELINE_DEPTH);
        let checker_connection = checker_connection.clone();
        lanes.push(Lane {
            index,
            slot,
            is_finished: false,
            worker,
            finished_batches,
            spare_batches,
            checker_connection,
        });
        channels.push((finished_receiver, spare_sender));
    }
    thread::scope(|scope| {
        scope.spawn(move || run_periods(lanes, governor, setup, lookahead));
        // Dropping the channels on return stops the workers.
        let (channels, _connection_guard) = (channels, connection_guard);
        // The workers have received a batch for each slot before `end_slot`.
        let (mut batches, mut end_slot, mut is_last) = (Vec::new(), slot, false);
        while !is_last || supervisor.next_slot < end_slot {
            while !is_last && end_slot < supervisor.next_slot + PIPELINE_DEPTH as u64 {
                end_slot = end_slot + 1;
                is_last = end_slot >= setup.end_slot || supervisor.checkpoint_timer.is_due_at(end_slot);
                let create_batch =
                    || SlotBatch { collector: supervisor.create_collector(), image: WorkerImage::default(), is_last };
                batches.resize_with(channels.len(), create_batch);
                for (batch, (_, spares)) in batches.drain(..).zip(&channels) {
                    spares.send(SlotBatch { is_last, ..batch }).expect("a worker thread panicked");
                }
            }
            let received = channels.iter().map(|(finished, _)| receive_batch(finished, supervisor)).collect();
            let Some(received) = received else { return Ok(ControlFlow::Break(())) };
            batches = received;
            for (batch, image) in batches.iter_mut().zip(&mut supervisor.image.workers) {
                std::mem::swap(&mut batch.image, image);
            }
            if supervisor.check_slot(batches.iter_mut().map(|batch| &mut batch.collector))?.is_break() {
                return Ok(ControlFlow::Break(()));
            }
        }
        Ok(ControlFlow::Continue(()))
    })
}

/// Returns `None` if an interrupt ends the run first.
fn receive_batch(finished_batches: &Receiver<SlotBatch>, supervisor: &Supervisor) -> Option<SlotBatch> {
    loop {
        match finished_batches.recv_timeout(INTERRUPT_POLL_INTERVAL) {
            Err(RecvTimeoutError::Timeout) if supervisor.must_abandon_slot() => return None,
            Err(RecvTimeoutError::Timeout) => {}
            result => return Some(result.expect("a worker thread panicked")),
        }
    }
}

/// Simulates up to the last batch, in periods that each have a fixed number of threads.
fn run_periods(mut lanes: Vec<Lane>, governor: &mut ThreadGovernor, setup: &Setup, lookahead: Nanos) {
    while !lanes[0].is_finished {
        let (exchange, started_at) = (Exchange::new(lanes.len()), Instant::now());
        let lanes_per_thread = lanes.len().div_ceil(governor.get_thread_count());
        let contention_flags: Option<Vec<bool>> = thread::scope(|scope| {
            let threads: Vec<_> = (lanes.chunks_mut(lanes_per_thread))
                .map(|lanes| scope.spawn(|| run_thread(lanes, &exchange, setup, lookahead, governor.create_monitor())))
                .collect();
            threads.into_iter().map(|thread| thread.join().expect("a worker thread panicked")).collect()
        });
        let Some(contention_flags) = contention_flags.filter(|_| !lanes[0].is_finished) else { return };
        governor.finish_period(contention_flags.contains(&true), started_at.elapsed());
    }
}

/// Simulates `lanes` for one period. Returns whether this thread lacked a core, or `None` if the checker ended the run.
fn run_thread(
    lanes: &mut [Lane],
    exchange: &Exchange,
    setup: &Setup,
    lookahead: Nanos,
    mut monitor: ContentionMonitor,
) -> Option<bool> {
    let _guard = ExchangeGuard(exchange);
    let (mut round, mut is_stopping) = (0, false);
    while !lanes[0].is_finished && !is_stopping {
        if lanes[0].checker_connection.try_recv() == Err(TryRecvError::Disconnected) {
            return None;
        }
        round += 1;
        let requests_stop = monitor.poll_period_end();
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
                lane.worker.finish_slot(lane.slot);
                lane.worker.fill_image(lane.slot, &mut batch.image);
                std::mem::swap(&mut batch.collector, &mut lane.worker.engine.collector);
                lane.is_finished = batch.is_last;
                lane.finished_batches.send(batch).ok()?;
                lane.slot = lane.slot + 1;
            }
        }
    }
    Some(monitor.is_contended)
}
