//! Turns node faults, which may overlap, into one consistent stream of actions for an engine.

use super::slot_cache::Occurrence;
use super::{FaultSchedule, SharedFaultSchedule};
use crate::{DiskMode, FaultKind, definition::Scope, fault::Fault, node_condition::NodeCondition};
use slotsim_state::{LoadResult, Loader, Saveable, Saver};
use slotsim_types::{Nanos, NodeId, ProtocolTime};
use std::{
    collections::{BTreeMap, VecDeque},
    sync::Arc,
};

/// Something that an engine does to a node.
///
/// `Crash` and `Restart` alternate. `Pause` and `Resume` alternate while the node is up, and a crash ends a pause. The
/// three settings persist across restarts and may change while the node is down.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Saveable)]
pub enum NodeAction {
    Crash,
    Restart(DiskMode),
    Pause,
    Resume,
    /// From now on the node's clock is ahead of true time by its skew plus this offset.
    SetClockOffset(Nanos),
    /// While true, writes fail and the node stops (R4). When it becomes false, the engine restarts a node that stopped.
    SetDiskFull(bool),
    /// From now on every flush takes this much longer.
    SetDiskDelay(Nanos),
}

impl NodeAction {
    /// Returns whether it is a restart that loses durable data.
    pub fn is_disk_damage(self) -> bool {
        matches!(self, NodeAction::Restart(DiskMode::Stale | DiskMode::Corrupt | DiskMode::Empty))
    }
}

/// A [`NodeAction`] with its node and its true time.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Saveable)]
pub struct TimedNodeAction {
    pub time: ProtocolTime,
    pub node: NodeId,
    pub action: NodeAction,
}

/// The combined faults of one node's clock and disk at one time.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct LocalFaults {
    pub clock_offset: Nanos,
    pub is_disk_full: bool,
    pub disk_delay: Nanos,
}

impl FaultSchedule {
    /// Returns the most damaging disk mode among the crashes that hold `node` down at `time`.
    pub fn find_crash_mode(&self, node: NodeId, time: ProtocolTime) -> Option<DiskMode> {
        self.get_node_condition(node, time, |kind| kind == FaultKind::Crash).disk_mode
    }

    /// Returns whether a `pause` fault covers `node` at `time`, even if the node is down.
    pub fn has_pause(&self, node: NodeId, time: ProtocolTime) -> bool {
        self.get_node_condition(node, time, |kind| kind == FaultKind::Pause).pause_count > 0
    }
}

/// The start or the end of a fault on one node.
struct Boundary<'a> {
    node: NodeId,
    fault: &'a dyn Fault,
    is_start: bool,
}

/// Yields the node actions of a schedule, ordered by time and then by node. Simultaneous actions on one node must be
/// applied in this order. It resolves no slot beyond the time that it is asked for.
#[derive(Clone)]
pub struct NodeActionCursor {
    schedule: Arc<FaultSchedule>,
    /// Every action up to this time has been yielded or is in `pending_actions`.
    time: ProtocolTime,
    /// The node faults that apply at `time`, in the order of the schedule.
    active_occurrences: Vec<Occurrence>,
    /// Only the nodes that have had a fault, because each live node has a cursor.
    conditions: BTreeMap<NodeId, NodeCondition>,
    pending_actions: VecDeque<TimedNodeAction>,
}

impl NodeActionCursor {
    /// Returns a cursor at the start of the run.
    pub fn new(schedule: Arc<FaultSchedule>) -> NodeActionCursor {
        NodeActionCursor {
            conditions: BTreeMap::new(),
            schedule,
            time: ProtocolTime::ZERO,
            active_occurrences: Vec::new(),
            pending_actions: VecDeque::new(),
        }
    }

    /// Returns a time before which no action remains, or `None` after the last slot.
    pub fn get_next_time(&self) -> Option<ProtocolTime> {
        let pending_time = self.pending_actions.front().map(|action| action.time);
        pending_time.or_else(|| self.schedule.find_next_change_time(self.time))
    }

    /// Yields the remaining actions up to and including `time`.
    pub fn take_actions(&mut self, time: ProtocolTime) -> impl Iterator<Item = TimedNodeAction> {
        std::iter::from_fn(move || {
            loop {
                let next_time = self.get_next_time().filter(|next_time| *next_time <= time)?;
                if let Some(action) = self.pending_actions.pop_front() {
                    return Some(action);
                }
                self.apply_occurrences(next_time, self.schedule.list_occurrences(Scope::Node, next_time));
            }
        })
    }

    /// Continues with `schedule`, which commands have derived from the previous one. Where a command took effect before
    /// the cursor's time, the actions that were missed come first.
    pub fn replace_schedule(&mut self, schedule: Arc<FaultSchedule>) {
        let previous_count = std::mem::replace(&mut self.schedule, schedule.clone()).faults.len();
        let is_added = |occurrence: &Occurrence| occurrence.fault_index >= previous_count;
        let cursor_time = self.time;
        let added_at = schedule.faults[previous_count..].iter().map(|fault| fault.timing.lifetime.start).min();
        for time in schedule.iter_change_times(added_at.unwrap_or(cursor_time)..cursor_time) {
            let earlier_occurrences = self.active_occurrences.iter().filter(|occurrence| !is_added(occurrence));
            let added_occurrences = schedule.list_occurrences(Scope::Node, time).into_iter().filter(is_added);
            self.apply_occurrences(time, earlier_occurrences.cloned().chain(added_occurrences).collect());
        }
        self.apply_occurrences(cursor_time, schedule.list_occurrences(Scope::Node, cursor_time));
    }

    /// Makes `occurrences` the active ones from `time` on, and queues the actions that this takes.
    fn apply_occurrences(&mut self, time: ProtocolTime, occurrences: Vec<Occurrence>) {
        let mut boundaries = Vec::new();
        let previous = &self.active_occurrences;
        for (changed, others, is_start) in [(previous, &occurrences, false), (&occurrences, previous, true)] {
            for occurrence in changed {
                if others.binary_search_by_key(&occurrence.get_key(), Occurrence::get_key).is_err() {
                    let effect = self.schedule.get_effect(occurrence);
                    let fault = &*effect.fault;
                    boundaries.extend(effect.iter_selected_nodes().map(|node| Boundary { node, fault, is_start }));
                }
            }
        }
        boundaries.sort_by_key(|boundary| boundary.node);
        for batch in boundaries.chunk_by(|left, right| left.node == right.node) {
            let node = batch[0].node;
            let actions = self.conditions.entry(node).or_default().apply_boundaries(batch);
            self.pending_actions.extend(actions.map(|action| TimedNodeAction { time, node, action }));
        }
        (self.time, self.active_occurrences) = (time, occurrences);
    }
}

/// Loading derives the conditions from the environment's schedule, whose faults may have other indices after a fork.
impl Saveable for NodeActionCursor {
    fn save_state(&self, saver: &mut Saver) {
        let NodeActionCursor { time, pending_actions, schedule: _, active_occurrences: _, conditions: _ } = self;
        saver.save_value(time);
        saver.save_value(pending_actions);
    }

    fn load_state(loader: &mut Loader) -> LoadResult<Self> {
        let mut cursor = NodeActionCursor::new(loader.get_environment_value::<SharedFaultSchedule>()?.load().clone());
        cursor.take_actions(loader.load_value()?).for_each(drop);
        Ok(NodeActionCursor { pending_actions: loader.load_value()?, ..cursor })
    }
}

impl NodeCondition {
    /// Applies simultaneous boundaries, and returns the actions that lead from the previous condition to the new one.
    fn apply_boundaries(&mut self, boundaries: &[Boundary]) -> impl Iterator<Item = NodeAction> + use<> {
        let previous = *self;
        for boundary in boundaries {
            boundary.fault.change_node_condition(self, if boundary.is_start { 1 } else { -1 });
        }
        let is_up = self.crash_count == 0;
        let is_disk_full = self.disk_full_count > 0;
        [
            (!is_up && previous.crash_count == 0).then_some(NodeAction::Crash),
            (self.clock_offset != previous.clock_offset).then_some(NodeAction::SetClockOffset(self.clock_offset)),
            (is_disk_full != (previous.disk_full_count > 0)).then_some(NodeAction::SetDiskFull(is_disk_full)),
            (self.disk_delay != previous.disk_delay).then_some(NodeAction::SetDiskDelay(self.disk_delay)),
            // The inputs that a pause has held see the new settings.
            (is_up && previous.is_paused() && !self.is_paused()).then_some(NodeAction::Resume),
            self.disk_mode.take_if(|_| is_up).map(NodeAction::Restart),
            (self.is_paused() && !previous.is_paused()).then_some(NodeAction::Pause),
        ]
        .into_iter()
        .flatten()
    }

    fn is_paused(&self) -> bool {
        self.crash_count == 0 && self.pause_count > 0
    }
}
