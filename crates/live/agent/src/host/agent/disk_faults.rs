//! Applies the disk mode of each `crash` fault once, also if the fault ends while the host's process is down.
//!
//! A new process continues after the last time that its predecessor can have reached, so it skips actions that may never
//! have been applied. Each node's directory therefore records the last disk mode that was.

use slotsim_control::layout::read_number;
use slotsim_node::LogItem;
use slotsim_scenario::{DiskMode, NodeAction, TimedNodeAction};
use slotsim_types::{Event, Nanos, NodeId, ProtocolTime, SECOND};

use super::Agent;
use crate::host::jobs::JobContext;
use crate::log_entries::iter_log_entries;

/// An action is applied by the time that the host has stored a report from this much later: these slots plus this duration.
const MAX_APPLICATION_SLOTS: i64 = 2;
const MAX_APPLICATION_DELAY: Nanos = 2 * SECOND;

pub(super) fn has_disk_mode(action: NodeAction) -> bool {
    matches!(action, NodeAction::Restart(mode) if mode != DiskMode::Keep)
}

fn is_applied(context: &JobContext, &TimedNodeAction { time, node, .. }: &TimedNodeAction) -> bool {
    let JobContext { layout, config, .. } = context;
    // Version 0.4.0 and earlier left only the node's start.
    read_number(&layout.get_disk_fault_path(config, node)).unwrap_or(None) >= Some(time.as_nanos())
        || iter_log_entries(&layout.get_node_arguments(config, node).event_log)
            .any(|entry| entry.time >= time && matches!(entry.item, LogItem::Event(Event::Started { .. })))
}

impl Agent {
    /// Leaves the disk modes that wait for a regeneration to the next generation.
    pub(super) fn postpone_disk_faults(&mut self) {
        for node in self.nodes.values_mut().filter(|node| !self.context.can_damage_store(node.id)) {
            for (_, restart) in node.pending_disk_faults.drain(..) {
                self.missed_restarts.entry(node.id).or_default().push(restart);
            }
        }
    }

    /// Notes the faults that are in force after the actions up to `time`, and the disk modes that `nodes` missed.
    pub(super) fn skip_actions(&mut self, time: ProtocolTime, nodes: &[NodeId]) {
        let context = &*self.context;
        let slot_duration = context.config.timing.slot_duration;
        let applied_time = self.state.time - MAX_APPLICATION_SLOTS * slot_duration - MAX_APPLICATION_DELAY;
        for past in self.timeline.take_due_actions(time) {
            self.active_faults[past.node.as_usize()].apply_action(past.action);
            if has_disk_mode(past.action)
                && past.time > applied_time
                && nodes.contains(&past.node)
                && !is_applied(context, &past)
            {
                self.missed_restarts.entry(past.node).or_default().push(past);
            }
        }
    }
}
