//! A cursor over the node actions of the fault schedule.

use std::ops::RangeInclusive;
use std::sync::Arc;

use anyhow::Result;
use slotsim_control::plan::Plan;
use slotsim_scenario::{FaultSchedule, NodeActionCursor, Scenario, TimedNodeAction};
use slotsim_types::{Nanos, NodeId, ProtocolTime, SECOND};

/// On the wall clock: how far from a `disk-full` fault the agent may learn of the exit that it caused.
const DISK_FULL_TOLERANCE: Nanos = 2 * SECOND;

pub struct Timeline {
    schedule: Arc<FaultSchedule>,
    fault_command_count: usize,
    cursor: NodeActionCursor,
}

impl Timeline {
    pub fn new(scenario: &Scenario, plan: &Plan) -> Result<Timeline> {
        let schedule = plan.create_fault_schedule(scenario)?;
        let cursor = NodeActionCursor::new(schedule.clone());
        Ok(Timeline { schedule, fault_command_count: plan.fault_commands.len(), cursor })
    }

    /// Switches to the schedule of `plan`. An injected action whose time has passed is due at once.
    pub fn update_schedule(&mut self, scenario: &Scenario, plan: &Plan) -> Result<()> {
        if plan.fault_commands.len() != self.fault_command_count {
            self.fault_command_count = plan.fault_commands.len();
            self.schedule = plan.create_fault_schedule(scenario)?;
            self.cursor.replace_schedule(self.schedule.clone());
        }
        Ok(())
    }

    /// Returns a time before which no action is due.
    pub fn get_next_time(&self) -> Option<ProtocolTime> {
        self.cursor.get_next_time()
    }

    /// Returns the time of the next action if that is before `end_time`, and otherwise `end_time`. Unlike
    /// [`Timeline::get_next_time`], it skips the starts of slots.
    pub fn find_action_time(&self, end_time: ProtocolTime) -> ProtocolTime {
        self.cursor.clone().take_actions(end_time - 1).next().map_or(end_time, |action| action.time)
    }

    /// Returns the first time from `min_time` on at which no fault starts or ends.
    pub fn find_time_without_action(&self, min_time: ProtocolTime) -> ProtocolTime {
        let is_constant =
            |&time: &ProtocolTime| self.schedule.iter_change_times(time - 1..time + 1).all(|it| it != time);
        (0..).map(|delay| min_time + delay).find(is_constant).expect("a slot has few changes")
    }

    /// Yields the actions up to `time` that no earlier call yielded.
    pub fn take_due_actions(&mut self, time: ProtocolTime) -> impl Iterator<Item = TimedNodeAction> {
        self.cursor.take_actions(time)
    }

    /// Lists the actions in `times`, also those that were taken.
    pub fn list_actions(&self, times: RangeInclusive<ProtocolTime>) -> Vec<TimedNodeAction> {
        let mut cursor = NodeActionCursor::new(self.schedule.clone());
        cursor.take_actions(*times.end()).filter(|action| times.contains(&action.time)).collect()
    }

    /// Returns whether a `disk-full` fault applies to `node` close to `time`.
    pub fn is_disk_full_near(&self, node: NodeId, time: ProtocolTime) -> bool {
        let mut change_times = self.schedule.iter_change_times(time - DISK_FULL_TOLERANCE..time + DISK_FULL_TOLERANCE);
        change_times.any(|time| self.schedule.get_local_faults(node, time).is_disk_full)
    }
}

#[cfg(test)]
mod tests {
    use slotsim_control::setup::parse_scenario;

    use super::*;

    #[test]
    fn slot_without_a_node_action_needs_no_barrier() {
        let text = "slots = 9\ntiming.slot = '1s'\nfaults = [{ kind = 'crash', validators = '0', slots = '5' }]";
        let mut timeline = Timeline::new(&parse_scenario(text).unwrap(), &Plan::default()).unwrap();
        assert_eq!(
            [3, 8].map(
                |seconds| timeline.find_action_time(ProtocolTime::from_nanos(seconds * SECOND)).as_nanos() / SECOND
            ),
            [3, 5]
        );
        assert_eq!(timeline.take_due_actions(ProtocolTime::from_nanos(5 * SECOND)).count(), 1);
        assert_eq!(
            timeline.find_action_time(ProtocolTime::from_nanos(8 * SECOND)),
            ProtocolTime::from_nanos(6 * SECOND)
        );
    }
}
