//! Holds each checked row until the nodes that are up have saved its slot, so that its times to save cover them all.

use crate::{
    activity::SlotActivity,
    lost_saves::LostSaves,
    reason::RowOutcome,
    row::{SaveSamples, SlotRow},
};
use slotsim_checker::RunHistory;
use slotsim_recording::{BinScale, Histogram, SampleKind, SlotBatch};
use slotsim_state::Saveable;
use slotsim_types::Slot;
use std::collections::BTreeMap;

/// Beyond this many, the oldest row is written without the percentiles that depend on the missing saves.
const MAX_PENDING_ROW_COUNT: usize = 256;
#[derive(Saveable)]
struct PendingRow {
    row: SlotRow,
    save_times: Histogram,
    wall_save_times: Histogram,
}

impl PendingRow {
    /// Counts the nodes that are up, time their save of the row's slot, and have yet to save its block.
    fn count_missing_saves(&self, run: &RunHistory) -> u64 {
        let slot = Slot(self.row.slot);
        let nodes = run.timeline.nodes.iter().filter(|state| {
            self.row.block_id.is_some() && state.saved_slot < slot && !state.is_down && state.first_timed_slot <= slot
        });
        nodes.count() as u64
    }

    fn count_lost_saves(&self, run: &RunHistory, lost_saves: &LostSaves) -> u64 {
        self.row.block_id.as_ref().map_or(0, |_| lost_saves.count_saves(run, Slot(self.row.slot)))
    }

    fn complete_row(&self, run: &RunHistory, missing_count: u64) -> SlotRow {
        // Any saves of such a slot belong to a chain that conflicts with the committed one.
        if self.row.outcome == RowOutcome::Unsaved {
            return self.row.clone();
        }
        self.row.with_save_times(&SaveSamples {
            times: &self.save_times,
            wall_times: &self.wall_save_times,
            missing_count,
            scale: BinScale::new(run.config.timing.slot_duration),
        })
    }
}

#[derive(Default, Saveable)]
pub(crate) struct PendingRows {
    rows: BTreeMap<Slot, PendingRow>,
    pub lost_saves: LostSaves,
}

impl PendingRows {
    pub fn add_row(&mut self, row: SlotRow, activity: &SlotActivity) {
        let [save_times, wall_save_times] =
            [SampleKind::Saved, SampleKind::WallSaved].map(|kind| activity.samples[kind as usize].clone());
        self.rows.insert(Slot(row.slot), PendingRow { row, save_times, wall_save_times });
    }

    pub fn get_first_slot(&self) -> Option<Slot> {
        self.rows.keys().next().copied()
    }

    pub fn add_late_saves(&mut self, batch: &SlotBatch) {
        for ((slot, kind), histogram) in &batch.samples {
            match (self.rows.get_mut(slot), kind) {
                (Some(pending), SampleKind::Saved) => pending.save_times.merge(histogram),
                (Some(pending), SampleKind::WallSaved) => pending.wall_save_times.merge(histogram),
                _ => {}
            }
        }
    }

    /// Removes the first row, unless it still waits, and returns it with the number of saves that rank last in it.
    /// Once the run `has_ended`, none waits.
    pub fn take_next_row(&mut self, run: &RunHistory, has_ended: bool) -> Option<(SlotRow, u64)> {
        let missing_count = self.rows.first_key_value()?.1.count_missing_saves(run);
        if missing_count > 0 && !has_ended && self.rows.len() <= MAX_PENDING_ROW_COUNT {
            return None;
        }
        let (slot, pending) = self.rows.pop_first()?;
        let missing_count = missing_count + pending.count_lost_saves(run, &self.lost_saves);
        self.lost_saves.release_slot(slot);
        Some((pending.complete_row(run, missing_count), missing_count))
    }

    /// Returns the waiting rows with the saves so far.
    pub fn list_rows(&self, run: &RunHistory) -> Vec<SlotRow> {
        let count_saves = |row: &PendingRow| row.count_missing_saves(run) + row.count_lost_saves(run, &self.lost_saves);
        self.rows.values().map(|pending| pending.complete_row(run, count_saves(pending))).collect()
    }
}
