//! What the checker takes from the fault schedule: labels and the limits of the fault model, and never an outcome.

use crate::evidence::{Frame, MilestoneKind, SlotFaults};
use slotsim_scenario::{FaultKind, FaultSchedule, NodeAction, NodeActionCursor, SharedFaultSchedule};
use slotsim_types::Config;
use std::sync::Arc;

pub(crate) struct ScheduleReader {
    faults: SharedFaultSchedule,
    /// The schedule whose Byzantine validators an earlier frame already lists.
    described_schedule: Option<Arc<FaultSchedule>>,
    node_actions: NodeActionCursor,
}

impl ScheduleReader {
    pub fn new(faults: SharedFaultSchedule) -> ScheduleReader {
        let node_actions = NodeActionCursor::new(faults.load().clone());
        ScheduleReader { faults, described_schedule: None, node_actions }
    }

    pub fn describe_faults(&mut self, config: &Config, frame: &Frame) -> SlotFaults {
        use FaultKind::*;
        let schedule = self.faults.load();
        let builder = frame.milestones.iter().find_map(|milestone| match milestone.kind {
            MilestoneKind::Proposed { builder } if milestone.block.slot == frame.slot => Some(builder),
            _ => None,
        });
        let kinds = schedule.list_slot_faults(frame.slot, builder);
        let is_impairment =
            |kind: &FaultKind| matches!(kind, Partition | Delay | Loss | Pause | SlowDisk | ClockOffset);
        let mut faults = SlotFaults {
            label: schedule.get_slot_label(frame.slot, builder),
            is_communication_impaired: kinds.iter().any(is_impairment),
            ..SlotFaults::default()
        };
        if !self.described_schedule.as_ref().is_some_and(|described| Arc::ptr_eq(described, &schedule)) {
            self.described_schedule = Some(Arc::clone(&schedule));
            faults.byzantine = config.iter_validators().filter(|&node| schedule.is_byzantine_validator(node)).collect();
            self.node_actions.replace_schedule(Arc::clone(&schedule));
        }
        // Two clocks that are each within half a slot of true time are within one slot of each other.
        let max_offset = config.timing.slot_duration / 2;
        let is_large_offset =
            |action| matches!(action, NodeAction::SetClockOffset(offset) if offset.abs() > max_offset);
        let actions = self.node_actions.take_actions(config.get_slot_start(frame.slot + 1));
        faults.clock_offset = actions.filter(|timed| is_large_offset(timed.action)).map(|timed| timed.node).collect();
        faults
    }
}
