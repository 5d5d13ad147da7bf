//! Decides at which slots a run saves its state.

use slotsim_types::Slot;
use std::time::{Duration, Instant};

const MAX_TOTAL_BYTES: u64 = 250_000_000;
const MIN_INTERVAL: Duration = Duration::from_secs(4);
/// The interval is at least this many times as long as the latest save.
const INTERVAL_PER_SAVE_DURATION: u32 = 30;

/// When a run saves its state. [`crate::run`] writes that to a checkpoint. [`crate::run_in_memory`] continues from the
/// loaded copy, which shows whether the state is complete.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub enum CheckpointSchedule {
    #[default]
    Never,
    /// Every few seconds of wall time.
    Periodic,
    /// Like `Periodic`, and also at an interrupt of a run on one thread. Only the latest checkpoint and its fallback stay on disk.
    Latest,
    /// At the start of each of these slots.
    Slots(Vec<Slot>),
}

pub struct CheckpointTimer {
    schedule: CheckpointSchedule,
    deadline: Instant,
}

impl CheckpointTimer {
    pub fn new(schedule: CheckpointSchedule) -> CheckpointTimer {
        CheckpointTimer { schedule, deadline: Instant::now() + MIN_INTERVAL }
    }

    pub fn is_due_at(&self, slot: Slot) -> bool {
        match &self.schedule {
            CheckpointSchedule::Never => false,
            CheckpointSchedule::Periodic | CheckpointSchedule::Latest => Instant::now() >= self.deadline,
            CheckpointSchedule::Slots(slots) => slots.contains(&slot),
        }
    }

    pub fn is_due_at_interrupt(&self) -> bool {
        self.schedule == CheckpointSchedule::Latest
    }

    /// Returns the disk space for the checkpoints. The latest two are kept whatever their size.
    pub fn get_max_total_bytes(&self) -> u64 {
        if self.schedule == CheckpointSchedule::Latest { 0 } else { MAX_TOTAL_BYTES }
    }

    pub fn expire_deadline(&mut self) {
        self.deadline = Instant::now();
    }

    pub fn record_save(&mut self, duration: Duration) {
        self.deadline = Instant::now() + MIN_INTERVAL.max(duration * INTERVAL_PER_SAVE_DURATION);
    }
}
