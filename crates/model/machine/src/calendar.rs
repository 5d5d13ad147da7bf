//! The upcoming faults of a set of machines.

use crate::event::{EventClass, EventKind, ScheduledEvent};
use slotsim_link::{NetworkConditions, Topology};
use slotsim_scenario::{FaultKind, FaultSchedule, IntervalCache, NodeAction, NodeActionCursor, TimedNodeAction};
use slotsim_types::{NodeId, ProtocolTime};
use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

/// A cache over a fault schedule. It holds no state of the run: to continue from saved machines, an engine creates a new
/// one. The [`EventKind::Fault`] events of an old calendar or schedule do no harm.
#[derive(Clone)]
pub struct FaultCalendar {
    schedule: Arc<FaultSchedule>,
    cursor: NodeActionCursor,
    /// Every action up to this time has been loaded.
    horizon: ProtocolTime,
    /// The loaded actions that have not happened, earliest first. No queue is empty.
    pending_actions: BTreeMap<NodeId, VecDeque<TimedNodeAction>>,
    network_conditions: IntervalCache<NetworkConditions>,
    has_rate_limits: bool,
}

impl FaultCalendar {
    /// Returns a calendar for machines that have applied every action up to and including `applied_time`.
    pub fn new(schedule: Arc<FaultSchedule>, applied_time: ProtocolTime) -> FaultCalendar {
        let mut cursor = NodeActionCursor::new(schedule.clone());
        cursor.take_actions(applied_time).for_each(drop);
        let (pending_actions, network_conditions) = Default::default();
        let has_rate_limits = schedule.has_fault(FaultKind::Bandwidth);
        FaultCalendar { schedule, cursor, horizon: applied_time, pending_actions, network_conditions, has_rate_limits }
    }

    /// Continues with `schedule`, which equals the previous one up to and including `time`. Later actions must be loaded again.
    pub fn replace_schedule(&mut self, schedule: Arc<FaultSchedule>, time: ProtocolTime) {
        let mut pending_actions = std::mem::take(&mut self.pending_actions);
        pending_actions.values_mut().for_each(|actions| actions.retain(|action| action.time <= time));
        pending_actions.retain(|_, actions| !actions.is_empty());
        *self = FaultCalendar { pending_actions, ..FaultCalendar::new(schedule, time.min(self.horizon)) };
    }

    pub fn get_schedule(&self) -> &Arc<FaultSchedule> {
        &self.schedule
    }

    /// Returns the time up to which the actions have been loaded. No machine may handle a later event.
    pub fn get_horizon(&self) -> ProtocolTime {
        self.horizon
    }

    /// Loads the actions up to `time` of the nodes that `is_local` selects, and returns the events to queue for them.
    pub fn load_actions(&mut self, time: ProtocolTime, is_local: impl Fn(NodeId) -> bool) -> Vec<ScheduledEvent> {
        self.horizon = self.horizon.max(time);
        let actions = self.cursor.take_actions(self.horizon).filter(|action| is_local(action.node));
        let create_event = |action @ TimedNodeAction { node, time, .. }| {
            self.pending_actions.entry(node).or_default().push_back(action);
            ScheduledEvent { node, time, order: EventClass::Fault.get_order(u64::MAX / 2), kind: EventKind::Fault }
        };
        actions.map(create_event).collect()
    }

    /// Returns the time of the next crash of `node` among the loaded actions.
    pub fn find_crash_time(&self, node: NodeId) -> Option<ProtocolTime> {
        let crash = self.pending_actions.get(&node)?.iter().find(|action| action.action == NodeAction::Crash);
        crash.map(|action| action.time)
    }

    /// Removes the next action of `node` if it is due by `time`.
    pub(crate) fn pop_action(&mut self, node: NodeId, time: ProtocolTime) -> Option<NodeAction> {
        let actions = self.pending_actions.get_mut(&node)?;
        let action = actions.pop_front_if(|action| action.time <= time)?;
        if actions.is_empty() {
            self.pending_actions.remove(&node);
        }
        Some(action.action)
    }

    /// Returns the links at `time`, if a `bandwidth` fault makes them differ from the run's.
    #[inline(always)]
    pub(crate) fn find_limited_topology(&mut self, time: ProtocolTime) -> Option<Arc<Topology>> {
        if self.has_rate_limits { self.get_network_conditions(time).limited_topology.clone() } else { None }
    }

    #[inline]
    pub(crate) fn get_network_conditions(&mut self, time: ProtocolTime) -> &NetworkConditions {
        self.network_conditions.get_value(&self.schedule, time, FaultSchedule::get_network_conditions)
    }
}
