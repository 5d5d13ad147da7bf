//! What the checker takes from the fault schedule: labels and the limits of the fault model, and never an outcome.

use crate::{
    batch::{OffsetChanges, SlotBatch, SlotConditions, SlotFaults},
    clocks::ClockHistory,
};
use slotsim_link::{NetworkEffect, NetworkRule};
use slotsim_scenario::{
    DiskMode, FaultKind, FaultSchedule, NodeAction, NodeActionCursor, Scenario, SharedFaultSchedule,
};
use slotsim_state::Saveable;
use slotsim_types::{Bitmap, BlockRef, Config, FrozenView, Nanos, NodeId, ProtocolTime, Slot};
use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
    sync::Arc,
};

/// The retrievals that an engine's client requests in each slot that [`is_disrupted`].
pub const DISRUPTED_RETRIEVAL_COUNT: u64 = 2;
/// Nodes that return from a fault need about this long to catch up.
const DISRUPTION_AFTERMATH_SLOTS: u64 = 2;

/// Returns whether a fault that can hinder retrievals is active in `slot`, or has just ended.
pub fn is_disrupted(schedule: &FaultSchedule, slot: Slot) -> bool {
    let slots = ((slot - DISRUPTION_AFTERMATH_SLOTS).0..=slot.0).map(Slot);
    let mut kinds = slots.flat_map(|slot| schedule.list_slot_faults(slot, None));
    kinds.any(|kind| kind.get_definition().hinders_retrievals)
}

/// Upper bounds on the pending fsyncs of one disk under `slow-disk`.
#[derive(Default, Saveable)]
struct SlowFsyncs {
    end_time: ProtocolTime,
    max_delay: Nanos,
}

impl SlowFsyncs {
    /// Adds the flushes that are requested during `times`, each of which `slow-disk` extends by `delay`. A flush keeps that
    /// delay while it waits for the running fsync, and at most one waits (`FlushTimer`).
    fn add_requests(&mut self, times: Range<ProtocolTime>, delay: Nanos) {
        if self.end_time < times.start {
            self.max_delay = 0;
        }
        let last_request_time = times.end - 1;
        let wait_time = (self.end_time - last_request_time).min(self.max_delay).max(delay);
        self.end_time = self.end_time.max(last_request_time.saturating_add(wait_time).saturating_add(delay));
        self.max_delay = self.max_delay.max(delay);
    }
}

#[derive(Saveable)]
pub struct ScheduleReader {
    #[saveable(environment)]
    config: Arc<Config>,
    #[saveable(environment)]
    faults: SharedFaultSchedule,
    /// The schedule whose Byzantine validators an earlier batch already lists.
    #[saveable(cache)]
    described_schedule: Option<Arc<FaultSchedule>>,
    node_actions: NodeActionCursor,
    pub clocks: ClockHistory,
    /// [`Self::describe_faults`] appends to it, and the caller empties it.
    pub offset_changes: OffsetChanges,
    /// When the latest pause of each node ended; `ProtocolTime::MAX` during a pause.
    pause_ends: BTreeMap<NodeId, ProtocolTime>,
    crashed_nodes: BTreeSet<NodeId>,
    full_disk_nodes: BTreeSet<NodeId>,
    slow_fsyncs: BTreeMap<NodeId, SlowFsyncs>,
    /// The validators that have a Byzantine fault in any slot.
    byzantine: Bitmap,
}

impl ScheduleReader {
    pub fn new(scenario: &Scenario, config: &Arc<Config>, faults: &SharedFaultSchedule) -> ScheduleReader {
        ScheduleReader {
            config: config.clone(),
            faults: faults.clone(),
            described_schedule: None,
            node_actions: NodeActionCursor::new(faults.load().clone()),
            clocks: ClockHistory::new(scenario.clone()),
            offset_changes: Vec::new(),
            pause_ends: BTreeMap::new(),
            crashed_nodes: BTreeSet::new(),
            full_disk_nodes: BTreeSet::new(),
            slow_fsyncs: BTreeMap::new(),
            byzantine: Bitmap::default(),
        }
    }

    /// Reads the schedule up to the end of `batch`. `early_builder` is the builder of the slot's block if it was
    /// proposed before the batch, as it is whenever the proposer's clock is ahead.
    pub fn describe_faults(&mut self, batch: &SlotBatch, early_builder: Option<NodeId>) -> SlotFaults {
        let (schedule, config) = (self.faults.load(), self.config.clone());
        let builder = batch.iter_proposals().find_map(|(block, builder)| (block.slot == batch.slot).then_some(builder));
        let builder = early_builder.or(builder);
        let kinds = schedule.list_slot_faults(batch.slot, builder);
        let mut faults = SlotFaults {
            label: schedule.get_slot_label(batch.slot, builder),
            is_communication_impaired: kinds.iter().any(|kind| kind.get_definition().impairs_communication),
            ..SlotFaults::default()
        };
        if !self.described_schedule.as_ref().is_some_and(|described| Arc::ptr_eq(described, &schedule)) {
            self.described_schedule = Some(Arc::clone(&schedule));
            faults.byzantine = config.iter_validators().filter(|&node| schedule.is_byzantine_validator(node)).collect();
            self.byzantine.union_with(&faults.byzantine);
            self.node_actions.replace_schedule(Arc::clone(&schedule));
        }
        for timed in self.node_actions.take_actions(config.get_slot_start(batch.slot + 1) - 1) {
            if let NodeAction::SetClockOffset(offset) = timed.action {
                match self.offset_changes.last_mut().filter(|change| (change.0, change.1) == (timed.time, offset)) {
                    Some((.., nodes)) => _ = nodes.insert(timed.node),
                    None => self.offset_changes.push((timed.time, offset, Bitmap::from_iter([timed.node]))),
                }
            }
            match timed.action {
                NodeAction::SetClockOffset(offset) if config.is_validator(timed.node) => {
                    self.clocks.set_offset(timed.node, timed.time, offset);
                    // Two clocks that are each within half a slot of true time are within one slot of each other.
                    if offset.abs() > config.timing.slot_duration / 2 {
                        faults.clock_offset.insert(timed.node);
                    }
                }
                NodeAction::Pause => _ = self.pause_ends.insert(timed.node, ProtocolTime::MAX),
                NodeAction::Resume | NodeAction::Crash => {
                    self.pause_ends.entry(timed.node).and_modify(|end| *end = timed.time.min(*end));
                    self.crashed_nodes.extend((timed.action == NodeAction::Crash).then_some(timed.node));
                }
                NodeAction::Restart(_) => {
                    self.crashed_nodes.remove(&timed.node);
                    self.slow_fsyncs.remove(&timed.node);
                }
                NodeAction::SetDiskFull(true) => _ = self.full_disk_nodes.insert(timed.node),
                NodeAction::SetDiskFull(false) => _ = self.full_disk_nodes.remove(&timed.node),
                _ => {}
            }
        }
        faults
    }

    /// Returns the slots after the described batches, up to `last_slot`, in which nodes restart with damaged disks, each with those nodes.
    pub fn list_disk_damage_slots(&self, last_slot: Slot) -> BTreeMap<Slot, Bitmap> {
        let (schedule, mut slots) = (self.faults.load().clone(), BTreeMap::<Slot, Bitmap>::new());
        if !schedule.has_fault(FaultKind::Crash) {
            return slots;
        }
        let mut cursor = self.node_actions.clone();
        cursor.replace_schedule(schedule);
        let actions = cursor.take_actions(self.config.get_slot_start(last_slot + 1) - 1);
        for timed in actions.filter(|timed| timed.action.is_disk_damage()) {
            slots.entry(self.config.get_slot_at(timed.time)).or_default().insert(timed.node);
        }
        slots
    }

    /// Returns the slots after the described batches, up to `last_slot`, in which a crash discards unsynced writes.
    pub fn list_write_loss_slots(&self, last_slot: Slot) -> BTreeSet<Slot> {
        let (schedule, mut cursor) = (self.faults.load(), self.node_actions.clone());
        let crashes = cursor.take_actions(self.config.get_slot_start(last_slot + 1) - 1).filter(|timed| {
            timed.action == NodeAction::Crash
                && schedule.find_crash_mode(timed.node, timed.time) != Some(DiskMode::Keep)
        });
        crashes.map(|timed| self.config.get_slot_at(timed.time)).collect()
    }

    /// Advances past a `batch` that an earlier process has described. It appends to `offset_changes`.
    pub fn skip_batch(&mut self, batch: &SlotBatch) {
        self.describe_faults(batch, None);
        self.clocks.add_releases(batch);
        self.list_fsync_end_slots(batch.slot);
    }

    /// Makes the next batch list the Byzantine validators, which a command after the last skipped batch may have extended.
    pub fn reset_described_schedule(&mut self) {
        self.described_schedule = None;
    }

    /// Returns the labels of the `proposals` that followed the end of their slot, or whose label differs from that of `batch`.
    pub fn list_block_faults(
        &self,
        batch: &SlotBatch,
        proposals: impl Iterator<Item = (BlockRef, NodeId)>,
    ) -> Vec<(BlockRef, String)> {
        let schedule = self.faults.load();
        (proposals.filter(|(block, _)| block.slot <= batch.slot))
            .map(|(block, builder)| (block, schedule.get_slot_label(block.slot, Some(builder))))
            .filter(|(block, label)| block.slot < batch.slot || *label != batch.faults.label)
            .collect()
    }

    /// Describes the batch of the latest call of `describe_faults`, in which validators froze `timely_views`.
    pub fn describe_conditions(&mut self, batch: &SlotBatch, timely_views: &[(NodeId, FrozenView)]) -> SlotConditions {
        let start = self.config.get_slot_start(batch.slot);
        self.clocks.add_releases(batch);
        let mut late_views: BTreeMap<BlockRef, Bitmap> = BTreeMap::new();
        for (validator, view) in
            timely_views.iter().filter(|(node, view)| self.clocks.is_late(&self.config, *node, view))
        {
            late_views.entry(view.block).or_default().insert(*validator);
        }
        let schedule = self.faults.load();
        // A fault applies while the validator's own clock is in one of its slots.
        let is_dormant = |&node: &NodeId| {
            let mut slots = self.clocks.iter_shown_slots(&self.config, node, batch.slot);
            slots.all(|slot| !schedule.has_byzantine_fault(slot, node))
        };
        SlotConditions {
            dormant_byzantine: self.byzantine.iter().filter(is_dormant).collect(),
            paused: self.pause_ends.keys().copied().filter(|&node| self.was_paused_since(node, start)).collect(),
            slow_clocks: self.clocks.list_slow_clocks(start),
            late_views,
        }
    }

    /// Returns the nodes that a fault holds down after the batch of the latest call of `describe_faults`.
    pub fn list_crashed_nodes(&self) -> Bitmap {
        self.crashed_nodes.union(&self.full_disk_nodes).copied().collect()
    }

    /// Returns the nodes by the last slot in which a flush that is requested by the end of `slot` can end, if a `slow-disk` in
    /// `slot` makes that a later slot. `slot` is that of the latest call of `describe_faults`.
    pub fn list_fsync_end_slots(&mut self, slot: Slot) -> BTreeMap<Slot, Bitmap> {
        let (schedule, config, mut end_slots) = (self.faults.load(), &self.config, BTreeMap::<Slot, Bitmap>::new());
        if !schedule.list_slot_faults(slot, None).contains(&FaultKind::SlowDisk) {
            return end_slots;
        }
        let [start, end] = [slot, slot + 1].map(|slot| config.get_slot_start(slot));
        let times = Vec::from_iter(schedule.iter_change_times(start..end).chain([end]));
        for node in (0..config.get_node_count() as u32).map(NodeId) {
            let mut end_time = ProtocolTime::ZERO;
            for range in times.windows(2) {
                let delay = schedule.get_local_faults(node, range[0]).disk_delay;
                if delay > 0 {
                    let fsyncs = self.slow_fsyncs.entry(node).or_default();
                    fsyncs.add_requests(range[0]..range[1], delay);
                    end_time = fsyncs.end_time;
                }
            }
            if end_time >= end {
                end_slots.entry(config.get_slot_at(end_time)).or_default().insert(node);
            }
        }
        end_slots
    }

    fn was_paused_since(&self, node: NodeId, time: ProtocolTime) -> bool {
        self.pause_ends.get(&node).is_some_and(|&end| end > time)
    }

    /// Returns, for each validator, the lowest probability during `times` that the injected faults let it answer a
    /// request of `node`. An answer that they delay by more than half a slot counts as none.
    pub fn list_answer_probabilities(&self, node: NodeId, times: Range<ProtocolTime>) -> Vec<f64> {
        let schedule = self.faults.load();
        let rule_sets: Vec<_> =
            schedule.iter_change_times(times.clone()).map(|time| schedule.list_network_rules(time..time + 1)).collect();
        let get_probability = |validator| {
            if self.was_paused_since(node, times.start) || self.was_paused_since(validator, times.start) {
                return 0.0;
            }
            let probabilities = rule_sets.iter().map(|rules| self.compute_answer_probability(rules, node, validator));
            probabilities.filter(|_| validator != node).fold(1.0, f64::min)
        };
        self.config.iter_validators().map(get_probability).collect()
    }

    /// See [`FaultSchedule::compute_downlink_capacity`].
    pub fn compute_downlink_capacity(&self, node: NodeId, times: Range<ProtocolTime>) -> Option<u64> {
        self.faults.load().compute_downlink_capacity(node, times)
    }

    fn compute_answer_probability(&self, rules: &[NetworkRule], node: NodeId, validator: NodeId) -> f64 {
        let (mut probability, mut delay) = (1.0, 0);
        for (from, to) in [(node, validator), (validator, node)] {
            for rule in rules.iter().filter(|rule| rule.applies_to(from, to)) {
                match rule.effect {
                    NetworkEffect::Partition => return 0.0,
                    NetworkEffect::Delay(amount) => delay += amount,
                    NetworkEffect::Loss { parts_per_billion } => {
                        probability *= 1.0 - f64::from(parts_per_billion) / 1e9
                    }
                }
            }
        }
        if delay > self.config.timing.slot_duration / 2 { 0.0 } else { probability }
    }
}
