//! Reduces the arrivals whose whole history lies in the reporter's own slots. They are most of a slot's inputs.

use crate::options::RecorderOptions;
use slotsim_recording::{Action, ArrivalHistory, ArrivalKey, ClockHistory, ClosedBatch, RawArrivals, SampleKind};
use slotsim_types::{Bitmap, NodeId, Slot};
use std::collections::BTreeMap;

/// The row of a slot is not final in this many later batches, so the checker still has its receivers.
const MAX_GROUPED_AGE_SLOTS: u64 = 3;

pub(super) struct ArrivalGrouper {
    /// Of the recent items; `None` once some arrivals of an item were left to the merge.
    receivers: BTreeMap<ArrivalKey, Option<Bitmap>>,
    /// By the block's slot, the validators that have frozen a view without an on-time payload.
    late_viewers: BTreeMap<Slot, Bitmap>,
    /// Indexed by node. A restart before the first slot precedes every grouped item.
    restart_slots: Vec<Slot>,
}

impl ArrivalGrouper {
    pub fn new(node_count: usize) -> ArrivalGrouper {
        let restart_slots = vec![Slot::GENESIS; node_count];
        ArrivalGrouper { receivers: BTreeMap::new(), late_viewers: BTreeMap::new(), restart_slots }
    }

    /// Groups the arrivals of `batch` that concern `first_slot` or a later one, and passes them to `add_measurements` first. It also
    /// removes the views of those slots that the merge does not need.
    pub fn group_arrivals(
        &mut self,
        batch: &mut ClosedBatch,
        first_slot: Slot,
        options: &RecorderOptions,
        clocks: &ClockHistory,
        add_measurements: impl FnOnce(&RawArrivals, Slot),
    ) {
        let (slot, config) = (batch.batch.slot, &*options.config);
        let is_own_slot = |item_slot: Slot| item_slot >= first_slot.max(slot - MAX_GROUPED_AGE_SLOTS);
        let is_traced = |item_slot| options.trace.as_ref().is_some_and(|filter| filter.contains_slot(item_slot));
        let own_arrivals = batch.raw_arrivals.extract_if(.., |(key, arrivals)| {
            let late_viewers = self.late_viewers.get(&key.slot).filter(|_| key.kind == SampleKind::PayloadArrival);
            let follows_view = late_viewers
                .is_some_and(|viewers| arrivals.iter().any(|it| it.is_for_view && viewers.contains(it.validator)));
            let is_raw = matches!(self.receivers.get(key), Some(None));
            is_own_slot(key.slot) && !is_traced(key.slot) && !follows_view && !is_raw
        });
        let mut own_arrivals = Vec::from_iter(own_arrivals);
        batch.correct_late_arrivals(&mut own_arrivals, self);
        add_measurements(&own_arrivals, slot);
        if options.faults.load().has_clock_fault() {
            batch.count_early_views(config, &own_arrivals, self);
        }
        batch.group_arrivals(&mut own_arrivals, self);
        clocks.add_true_times(config, &own_arrivals, &mut batch.true_times);
        let details = &mut batch.details;
        details.timely_views.retain(|(node, view)| match is_own_slot(view.block.slot) {
            true => clocks.is_late(config, *node, view),
            false => clocks.has_offsets(*node),
        });
        details
            .view_times_without_payload
            .retain(|((slot, _), _)| batch.raw_arrivals.iter().any(|it| it.0.slot == *slot));
        self.add_batch(batch);
    }

    fn add_batch(&mut self, batch: &ClosedBatch) {
        let slot = batch.batch.slot;
        for (key, group) in &batch.arrivals.groups {
            self.receivers.entry(*key).or_default().get_or_insert_default().union_with(&group.validators);
        }
        self.receivers.extend(batch.raw_arrivals.iter().map(|(key, _)| (*key, None)));
        for (action, nodes) in batch.batch.actions.iter().zip(batch.batch.group_reporters()) {
            if let Action::ViewFrozen(report) = action
                && !report.is_payload_on_time
            {
                self.late_viewers.entry(report.block.slot).or_default().union_with(&nodes);
            }
        }
        batch.restarted_nodes.iter().for_each(|node| self.restart_slots[node.as_usize()] = slot);
        self.receivers.retain(|key, _| key.slot + MAX_GROUPED_AGE_SLOTS > slot);
        self.late_viewers.retain(|&block_slot, _| block_slot + MAX_GROUPED_AGE_SLOTS > slot);
    }
}

impl ArrivalHistory for ArrivalGrouper {
    fn get_receivers(&self, key: &ArrivalKey) -> Option<&Bitmap> {
        self.receivers.get(key)?.as_ref()
    }

    /// An item for which such a viewer matters is left to the merge.
    fn get_viewers_without_payload(&self, _key: &ArrivalKey) -> Option<&Bitmap> {
        None
    }

    fn get_restart_slot(&self, node: NodeId) -> Slot {
        self.restart_slots[node.as_usize()]
    }
}
