//! Checks each finished slot, reports progress, and decides when the run pauses for a checkpoint or ends.

use crate::{
    RunProgress, audit::ClusterImage, checkpoint_timer::CheckpointTimer, error::Result, placement::Placement,
    setup::Setup,
};
use slotsim_results::{AuditStart, EventCollector, Recorder, Report};
use slotsim_state::Saveable;
use slotsim_types::{Slot, Status};
use std::{
    fs::File,
    ops::ControlFlow,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
    time::{Duration, Instant},
};

/// How often the checker looks for an interrupt while it waits for other threads.
pub const INTERRUPT_POLL_INTERVAL: Duration = Duration::from_millis(20);

const MAX_STATUS_SLOT_COUNT: usize = 32;

pub struct Supervisor<'a> {
    pub setup: &'a Setup,
    /// The nodes at the end of the slot being checked.
    pub image: ClusterImage<'a>,
    pub recorder: Recorder,
    pub next_slot: Slot,
    pub checkpoint_timer: CheckpointTimer,
    pub on_progress: Option<&'a mut dyn FnMut(RunProgress)>,
    pub interrupt: Option<&'a AtomicBool>,
    /// An unnamed file for the old blocks.
    pub spill_file: Option<Arc<File>>,
    /// See [`crate::RunOutcome::statuses`].
    pub statuses: Vec<Vec<Option<Status>>>,
    /// See [`crate::RunOutcome::unanswered_request_slot`].
    pub unanswered_request_slot: Option<Slot>,
    /// The usage when the workers were created, and the clocks at that time.
    start_usage: Usage,
    started_at: Instant,
    start_cpu_time: Duration,
    /// A run on one thread may share its process with other runs.
    has_threads: bool,
}

/// What the slots so far have cost, in whichever process they ran.
#[derive(Clone, Copy, Default, Saveable)]
pub struct Usage {
    pub event_count: u64,
    pub wall_time: Duration,
    pub cpu_time: Duration,
}

impl<'a> Supervisor<'a> {
    pub fn new(
        setup: &'a Setup,
        placement: &'a Placement,
        mut recorder: Recorder,
        checkpoint_timer: CheckpointTimer,
        has_threads: bool,
    ) -> Self {
        recorder.enable_ledger();
        Supervisor {
            setup,
            image: ClusterImage::new(placement),
            recorder,
            next_slot: Slot::GENESIS,
            checkpoint_timer,
            on_progress: None,
            interrupt: None,
            spill_file: None,
            statuses: Vec::new(),
            unanswered_request_slot: None,
            start_usage: Usage::default(),
            started_at: Instant::now(),
            start_cpu_time: read_cpu_time(has_threads),
            has_threads,
        }
    }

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
        self.image.release_old_blocks(self.spill_file.as_ref());
        if slot.0 >= self.setup.model.slot_count && slot < self.setup.end_slot {
            self.statuses.push(self.image.list_statuses());
            self.statuses.drain(..self.statuses.len().saturating_sub(MAX_STATUS_SLOT_COUNT));
        }
        if self.next_slot == self.setup.end_slot {
            self.unanswered_request_slot = self.image.workers.iter().filter_map(|it| it.unanswered_request_slot).min();
        }
        Ok(self.report_progress())
    }

    /// Checks the next slots from their `report`. They precede the scenario's last slot, and `start` is the audit's start after them.
    pub fn check_report(&mut self, report: Report, start: Option<AuditStart>) -> Result<ControlFlow<()>> {
        self.next_slot = report.slots.end;
        let is_whole = self.recorder.apply_report(report, start)?;
        let flow = self.report_progress();
        Ok(if is_whole { flow } else { ControlFlow::Break(()) })
    }

    /// Returns `Break` if the run is complete or interrupted.
    fn report_progress(&mut self) -> ControlFlow<()> {
        if let Some(on_progress) = &mut self.on_progress {
            on_progress(RunProgress {
                slot: self.next_slot - 1,
                final_slot: self.setup.end_slot - 1,
                results: self.recorder.get_progress(),
            });
        }
        if self.is_interrupted() || self.is_complete() { ControlFlow::Break(()) } else { ControlFlow::Continue(()) }
    }

    fn is_interrupted(&self) -> bool {
        self.interrupt.is_some_and(|interrupt| interrupt.load(Ordering::Relaxed))
    }

    /// Returns whether an interrupt ends the run within the current slot. The final audit needs the image of an earlier one,
    /// and a checkpoint needs the end of the slot.
    pub fn must_abandon_slot(&self) -> bool {
        self.is_interrupted()
            && !self.checkpoint_timer.is_due_at_interrupt()
            && self.image.workers.iter().any(|worker| !worker.disks.is_empty())
    }

    /// The run outlasts its `extra_slots` while the verdict on a recovery or a retrieval is open. A pilot has no verdicts.
    pub fn is_complete(&self) -> bool {
        self.next_slot >= self.setup.end_slot
            && (self.setup.scenario.is_pilot() || !self.recorder.get_progress().has_open_verdict())
    }

    pub fn measure_usage(&self) -> Usage {
        let Usage { event_count, wall_time, cpu_time } = self.start_usage;
        Usage {
            event_count: event_count + self.image.workers.iter().map(|worker| worker.event_count).sum::<u64>(),
            wall_time: wall_time + self.started_at.elapsed(),
            cpu_time: cpu_time + read_cpu_time(self.has_threads) - self.start_cpu_time,
        }
    }

    /// Continues with new workers that have `placement`.
    pub fn replace_workers(&mut self, placement: &'a Placement) {
        self.set_usage(self.measure_usage());
        self.image = ClusterImage::new(placement);
    }

    /// Counts from `usage` on, with new workers.
    pub fn set_usage(&mut self, usage: Usage) {
        (self.start_usage, self.started_at) = (usage, Instant::now());
        self.start_cpu_time = read_cpu_time(self.has_threads);
    }
}

pub fn read_cpu_time(has_threads: bool) -> Duration {
    if has_threads { cpu_time::ProcessTime::now().as_duration() } else { cpu_time::ThreadTime::now().as_duration() }
}
