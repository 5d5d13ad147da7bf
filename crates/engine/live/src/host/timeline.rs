//! A cursor over the node actions of the fault schedule.

use std::sync::Arc;

use anyhow::Result;
use slotsim_scenario::{FaultSchedule, NodeActionCursor, Scenario, TimedNodeAction};
use slotsim_types::{Nanos, NodeId, ProtocolTime, SECOND};

use crate::plan::Plan;

/// How far from a `disk-full` fault the agent may learn of the exit that it caused.
const DISK_FULL_TOLERANCE: Nanos = 2 * SECOND;

/// The protocol clock stops at [`Timeline::get_next_time`], which costs two rounds on several hosts. Without a fault, that
/// happens once in this many slots.
const LOOKAHEAD_SLOT_COUNT: usize = 32;

pub struct Timeline {
    schedule: Arc<FaultSchedule>,
    fault_command_count: usize,
    cursor: NodeActionCursor,
    next_time: Option<ProtocolTime>,
}

impl Timeline {
    pub fn new(scenario: &Scenario, plan: &Plan) -> Result<Timeline> {
        let schedule = plan.create_fault_schedule(scenario)?;
        let cursor = NodeActionCursor::new(schedule.clone());
        let next_time = cursor.find_next_action_time(LOOKAHEAD_SLOT_COUNT);
        Ok(Timeline { schedule, fault_command_count: plan.fault_commands.len(), cursor, next_time })
    }

    /// Switches to the schedule of `plan`. An injected action whose time has passed is due at once.
    pub fn update_schedule(&mut self, scenario: &Scenario, plan: &Plan) -> Result<()> {
        if plan.fault_commands.len() != self.fault_command_count {
            self.fault_command_count = plan.fault_commands.len();
            self.schedule = plan.create_fault_schedule(scenario)?;
            self.cursor.replace_schedule(self.schedule.clone());
            self.next_time = self.cursor.find_next_action_time(LOOKAHEAD_SLOT_COUNT);
        }
        Ok(())
    }

    /// Returns a time before which no action is due.
    pub fn get_next_time(&self) -> Option<ProtocolTime> {
        self.next_time
    }

    /// Returns the actions up to `time` that no earlier call returned.
    pub fn take_due_actions(&mut self, time: ProtocolTime) -> Vec<TimedNodeAction> {
        let actions = self.cursor.take_actions(time).collect();
        if self.next_time.is_some_and(|next_time| next_time <= time) {
            self.next_time = self.cursor.find_next_action_time(LOOKAHEAD_SLOT_COUNT);
        }
        actions
    }

    /// Returns whether a `disk-full` fault applies to `node` close to `time`.
    pub fn is_disk_full_near(&self, node: NodeId, time: ProtocolTime) -> bool {
        let mut change_times = self.schedule.iter_change_times(time - DISK_FULL_TOLERANCE..time + DISK_FULL_TOLERANCE);
        change_times.any(|time| self.schedule.get_local_faults(node, time).is_disk_full)
    }
}
