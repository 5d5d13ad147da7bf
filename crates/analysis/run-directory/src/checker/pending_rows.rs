//! Holds each checked row until the nodes that are up have saved its slot, so that its times to save cover them all.

use super::{Checker, activity::SlotActivity};
use crate::{
    RowOutcome, SlotRow,
    histogram::{BinScale, Histogram, to_milliseconds},
    recording::{Frame, SampleKind},
};
use slotsim_types::{Bitmap, NodeId, Slot};

/// Beyond this many, the oldest row is written without the percentiles that depend on the missing saves.
const MAX_PENDING_ROW_COUNT: usize = 256;

pub(super) struct PendingRow {
    row: SlotRow,
    save_times: Histogram,
    wall_save_times: Histogram,
    /// See [`SlotActivity::lost_save_nodes`].
    lost_save_nodes: Bitmap,
}

impl Checker {
    pub(super) fn add_pending_row(&mut self, row: SlotRow, activity: &SlotActivity) {
        let [save_times, wall_save_times] =
            [SampleKind::Saved, SampleKind::WallSaved].map(|kind| activity.samples[kind as usize].clone());
        let lost_save_nodes = activity.lost_save_nodes.clone();
        self.pending_rows.insert(Slot(row.slot), PendingRow { row, save_times, wall_save_times, lost_save_nodes });
    }

    /// Returns the nodes that fail in the current frame while rows wait for their saves, each with the slot of its previous
    /// restart. Call before the histories of that frame are applied.
    pub(super) fn list_delayed_failing_nodes(&self) -> Vec<(NodeId, Option<Slot>)> {
        let nodes = self.failures.iter_restarted_nodes().map(|node| (node, &self.nodes[node.as_usize()]));
        let nodes = nodes.filter(|(_, state)| !state.is_down && state.saved_slot < self.saved_slot);
        nodes.map(|(node, state)| (node, state.restart_slot)).collect()
    }

    /// Records the saves that an undisturbed run would measure late: those of `delayed_nodes`, and of the nodes that have failed
    /// during a pause. Call after the failures of the current frame are applied.
    pub(super) fn record_lost_saves(&mut self, mut delayed_nodes: Vec<(NodeId, Option<Slot>)>) {
        let paused_nodes = self.conditions.paused.iter().filter(|&node| self.has_failed_during_pause(node));
        delayed_nodes.extend(paused_nodes.map(|node| (node, self.nodes[node.as_usize()].restart_slot)));
        for (node, restart_slot) in delayed_nodes {
            let slots = self.nodes[node.as_usize()].get_unmeasured_slots(self.current_slot);
            let pending_rows = self.pending_rows.iter_mut().map(|(slot, it)| (slot, &mut it.lost_save_nodes));
            let activities = self.activities.iter_mut().map(|(slot, it)| (slot, &mut it.lost_save_nodes));
            for (&slot, lost_save_nodes) in pending_rows.chain(activities) {
                if slots.contains(&slot) && restart_slot <= Some(slot) {
                    lost_save_nodes.insert(node);
                }
            }
        }
    }

    pub(super) fn add_late_saves(&mut self, frame: &Frame) {
        for ((slot, kind), histogram) in &frame.samples {
            match (self.pending_rows.get_mut(slot), kind) {
                (Some(pending), SampleKind::Saved) => pending.save_times.merge(histogram),
                (Some(pending), SampleKind::WallSaved) => pending.wall_save_times.merge(histogram),
                _ => {}
            }
        }
    }

    /// Moves the rows that no longer wait to `rows`, in order. Once the run `has_ended`, none waits.
    pub(super) fn release_rows(&mut self, has_ended: bool) {
        while let Some((_, pending)) = self.pending_rows.first_key_value() {
            let missing_count = self.count_missing_saves(&pending.row);
            if missing_count > 0 && !has_ended && self.pending_rows.len() <= MAX_PENDING_ROW_COUNT {
                return;
            }
            let row = self.complete_row(pending, missing_count);
            self.pending_rows.pop_first();
            self.statistics.extend_digest(&row);
            self.rows.push(row);
        }
    }

    /// Returns the waiting rows with the saves so far.
    pub(super) fn list_pending_rows(&self) -> Vec<SlotRow> {
        let rows = self.pending_rows.values();
        rows.map(|pending| self.complete_row(pending, self.count_missing_saves(&pending.row))).collect()
    }

    /// Counts the nodes that have been up since the slot of `row`, and have yet to save its block.
    fn count_missing_saves(&self, row: &SlotRow) -> u64 {
        let slot = Slot(row.slot);
        let nodes = self.nodes.iter().filter(|state| {
            row.block_id.is_some() && state.saved_slot < slot && !state.is_down && state.restart_slot <= Some(slot)
        });
        nodes.count() as u64
    }

    /// Counts the lost saves of an unmarked row. A node that was only presumed down can still report its save.
    fn count_lost_saves(&self, pending: &PendingRow) -> u64 {
        let slot = Slot(pending.row.slot);
        let states = pending.lost_save_nodes.iter().map(|node| &self.nodes[node.as_usize()]);
        let states = states.filter(|state| state.is_down && state.saved_slot < slot || state.restart_slot > Some(slot));
        if pending.row.is_marked() { 0 } else { states.count() as u64 }
    }

    /// The `missing_count` saves and the lost ones rank last, so a percentile that falls among them is unknown.
    fn complete_row(&self, pending: &PendingRow, missing_count: u64) -> SlotRow {
        // Any saves of such a slot belong to a chain that conflicts with the committed one.
        if pending.row.outcome == RowOutcome::Unsaved {
            return pending.row.clone();
        }
        let missing_count = missing_count + self.count_lost_saves(pending);
        let scale = BinScale::new(self.config.timing.slot_duration);
        let get_milliseconds = |times: &Histogram, percent| {
            let bin = times.get_censored_percentile(missing_count, percent)?;
            Some(to_milliseconds(scale.get_time(bin)))
        };
        SlotRow {
            time_to_save_p50_ms: get_milliseconds(&pending.save_times, 50),
            time_to_save_p99_ms: get_milliseconds(&pending.save_times, 99),
            time_to_save_max_ms: get_milliseconds(&pending.save_times, 100),
            wall_time_to_save_p99_ms: get_milliseconds(&pending.wall_save_times, 99),
            ..pending.row.clone()
        }
    }
}
