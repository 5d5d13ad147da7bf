//! Drives the workers and the checker from time 0, or from a saved state, to the end of a run.

use crate::{
    RunOptions, RunOutcome,
    checked_segments::check_segments,
    checkpoint_files::{WriteRequest, spawn_writer},
    checkpoint_timer::{CheckpointSchedule, CheckpointTimer},
    error::Result,
    exchange::MAX_WORKER_COUNT,
    governor::ThreadGovernor,
    node_states::{NodeStates, StateHeader},
    parallel,
    placement::Placement,
    segments::{SegmentCounts, SegmentPlan},
    setup::Setup,
    state::{load_run, save_run},
    supervisor::{Supervisor, Usage},
    worker::{Observer, Worker},
};
use slotsim_results::{EngineReport, Recorder, RunDirectory};
use slotsim_state::SavedState;
use slotsim_types::Slot;
use std::{
    ops::ControlFlow,
    sync::{Arc, mpsc::SyncSender},
    thread,
    time::Instant,
};

/// By default a worker thread gets at least this many nodes. With fewer, synchronization costs more than it gains.
const MIN_NODES_PER_WORKER: usize = 64;

/// Returns the number of workers. With more than one, the checker takes one of the threads.
pub fn choose_worker_count(thread_count: Option<usize>, node_count: usize) -> usize {
    let worker_count = match thread_count {
        Some(thread_count) => thread_count.saturating_sub(1).max(thread_count.min(2)),
        None if node_count < 4 * MIN_NODES_PER_WORKER => 1,
        None => (node_count / MIN_NODES_PER_WORKER).min(get_core_count() * 3 / 4),
    };
    worker_count.clamp(1, MAX_WORKER_COUNT.min(node_count))
}

/// Runs from `start`, or else from time 0. `recorder` has checked no slot, and writes to `directory`.
pub fn simulate(
    setup: &Setup,
    recorder: Recorder,
    directory: Option<&RunDirectory>,
    start: Option<SavedState>,
    options: RunOptions,
) -> Result<RunOutcome> {
    let thread_count = if options.observer.is_some() { Some(1) } else { options.thread_count };
    let placement =
        Placement::new(&setup.model.topology, choose_worker_count(thread_count, setup.model.config.get_node_count()));
    let first_slot = start.as_ref().map(StateHeader::read_from).transpose()?.map_or(Slot::GENESIS, |it| it.next_slot);
    let plan = SegmentPlan::new(setup, first_slot, thread_count.unwrap_or_else(get_core_count))
        .filter(|_| !matches!(options.checkpoints, CheckpointSchedule::Slots(_)));
    // Without that file, the old blocks stay in memory.
    let spill_file = directory.and_then(|directory| tempfile::tempfile_in(directory.get_path()).ok());
    let directory = directory.filter(|_| options.checkpoints != CheckpointSchedule::Never);
    let (timer, has_threads) =
        (CheckpointTimer::new(options.checkpoints), placement.workers.len() > 1 || plan.is_some());
    let mut supervisor = Supervisor::new(setup, &placement, recorder, timer, has_threads);
    supervisor.on_progress = options.on_progress.map(|on_progress| on_progress as _);
    supervisor.interrupt = options.interrupt;
    if start.is_some() {
        // The state may be from another directory.
        supervisor.checkpoint_timer.expire_deadline();
    }
    let mut nodes = start.map(|state| load_run(state, &mut supervisor)).transpose()?;
    let (mut usage, pilots) = (supervisor.measure_usage(), options.pilot_cost);
    (usage.wall_time, usage.cpu_time) = (usage.wall_time + pilots.wall_time, usage.cpu_time + pilots.cpu_time);
    supervisor.set_usage(usage);
    thread::scope(|scope| {
        let max_total_bytes = supervisor.checkpoint_timer.get_max_total_bytes();
        let writer =
            directory.map(|directory| spawn_writer(scope, directory, first_slot, max_total_bytes)).transpose()?;
        let mut segment_counts = None;
        if let Some(plan) = &plan {
            let outcome = check_segments(plan, &mut supervisor, nodes.take(), |supervisor, nodes| {
                let Some(writer) = &writer else { return Ok(()) };
                send_checkpoint(writer, supervisor, save_run(supervisor, nodes))
            })?;
            segment_counts = Some(outcome.counts);
            if outcome.nodes.is_none() {
                return finish_run(supervisor, segment_counts);
            }
            nodes = outcome.nodes;
            supervisor.replace_workers(&placement);
        }
        supervisor.spill_file = spill_file.map(Arc::new);
        let mut workers = create_workers(&supervisor, nodes, options.observer.map(|observer| observer as _))?;
        let mut governor = ThreadGovernor::new(workers.len().min(get_core_count()));
        while run_to_checkpoint(&mut workers, &mut governor, &mut supervisor)?.is_continue() {
            // After the final slot, several workers return at each slot.
            if !supervisor.checkpoint_timer.is_due_at(supervisor.next_slot) {
                continue;
            }
            let started_at = Instant::now();
            let state = save_run(&supervisor, &NodeStates::save_from(&mut workers, &placement, supervisor.next_slot));
            supervisor.checkpoint_timer.record_save(started_at.elapsed());
            if let Some(writer) = &writer {
                send_checkpoint(writer, &mut supervisor, state)?;
            } else {
                supervisor.recorder = Recorder::new_in_memory(setup.create_recorder_options());
                supervisor.recorder.enable_ledger();
                let nodes = load_run(state, &mut supervisor)?;
                workers = create_workers(&supervisor, Some(nodes), workers[0].engine.observer.take())?;
            }
        }
        // Several workers may be ahead of the checker when it stops them.
        if let (Some(writer), [_]) = (&writer, &workers[..])
            && supervisor.checkpoint_timer.is_due_at_interrupt()
            && !supervisor.is_complete()
        {
            let state = save_run(&supervisor, &NodeStates::save_from(&mut workers, &placement, supervisor.next_slot));
            send_checkpoint(writer, &mut supervisor, state)?;
        }
        finish_run(supervisor, segment_counts)
    })
}

fn send_checkpoint(writer: &SyncSender<WriteRequest>, supervisor: &mut Supervisor, state: SavedState) -> Result<()> {
    let request = (supervisor.next_slot, state, supervisor.recorder.list_file_prefixes()?);
    writer.send(request).expect("the checkpoint writer panicked");
    Ok(())
}

/// Returns workers that continue from `nodes`, or else start at time 0.
fn create_workers<'a>(
    supervisor: &Supervisor<'a>,
    nodes: Option<NodeStates>,
    mut observer: Option<Observer<'a>>,
) -> Result<Vec<Worker<'a>>> {
    let (setup, placement, slot) = (supervisor.setup, supervisor.image.placement, supervisor.next_slot);
    let mut workers: Vec<Worker> = (0..placement.workers.len())
        .map(|index| Worker::new(setup, placement, index, slot, supervisor.create_collector(), observer.take()))
        .collect();
    match nodes {
        Some(nodes) => nodes.load_into(&mut workers, setup, placement, None)?,
        None => workers.iter_mut().zip(&placement.workers).for_each(|(worker, ids)| worker.boot_machines(ids, slot)),
    }
    Ok(workers)
}

fn finish_run(mut supervisor: Supervisor, segment_counts: Option<SegmentCounts>) -> Result<RunOutcome> {
    let (placement, simulated_slot_count) = (supervisor.image.placement, supervisor.next_slot.0.max(1) as f64);
    let (Usage { event_count, wall_time, cpu_time }, worker_count) =
        (supervisor.measure_usage(), placement.workers.len());
    let mut report = EngineReport {
        is_complete: supervisor.is_complete(),
        wall_seconds: wall_time.as_secs_f64(),
        cpu_seconds_per_slot: cpu_time.as_secs_f64() / simulated_slot_count,
        modelled: supervisor.setup.list_modelled_parts(),
        ..Default::default()
    };
    report.figures.insert("events_per_slot".into(), (event_count as f64 / simulated_slot_count).round().into());
    report.figures.insert("worker_count".into(), worker_count.into());
    if worker_count > 1 {
        report.figures.insert("lookahead_ms".into(), (placement.lookahead as f64 / 1e6).into());
    }
    if let Some(SegmentCounts { accepted, rejected }) = segment_counts {
        report.figures.insert("accepted_segment_count".into(), accepted.into());
        report.figures.insert("rejected_segment_count".into(), rejected.into());
    }
    supervisor.recorder.discard_pending_inputs();
    let (summary, rows) = supervisor.recorder.finish_with_rows([], &mut supervisor.image, report)?;
    let unanswered_request_slot = supervisor.unanswered_request_slot;
    Ok(RunOutcome { summary, rows, statuses: supervisor.statuses, unanswered_request_slot })
}

pub fn get_core_count() -> usize {
    thread::available_parallelism().map_or(1, usize::from)
}

/// Returns `Break` if the run ends before the next checkpoint. A single worker alternates with the checker on this thread.
fn run_to_checkpoint(
    workers: &mut [Worker],
    governor: &mut ThreadGovernor,
    supervisor: &mut Supervisor,
) -> Result<ControlFlow<()>> {
    let [worker] = workers else { return parallel::run_workers(workers, governor, supervisor) };
    loop {
        let slot = supervisor.next_slot;
        if worker.run_slot_until(slot, || supervisor.must_abandon_slot()).is_break() {
            return Ok(ControlFlow::Break(()));
        }
        worker.fill_image(slot, &mut supervisor.image.workers[0]);
        let flow = supervisor.check_slot([&mut worker.engine.collector])?;
        if flow.is_break() || supervisor.checkpoint_timer.is_due_at(slot + 1) {
            return Ok(flow);
        }
    }
}
