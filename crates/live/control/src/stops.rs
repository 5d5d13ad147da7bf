//! When a host's nodes were stopped from outside on the wall clock. The host keeps this, because no coordinator may run meanwhile.

use std::collections::BTreeSet;
use std::ops::{Range, RangeInclusive};

use serde::{Deserialize, Serialize};
use slotsim_results::{EventCollector, FailureKind, Measurement};
use slotsim_types::{Nanos, NodeId};

use crate::plan::{HostPhase, HostState};

#[derive(Clone, Debug, Serialize, Deserialize)]
struct Stop {
    times: RangeInclusive<Nanos>,
    nodes: BTreeSet<NodeId>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct StopHistory(Vec<Stop>);

impl StopHistory {
    /// Merges the stop into the previous one if that has the same nodes and reaches the preceding slot, or if both are inside one
    /// slot. The history therefore gains at most two stops a slot.
    pub fn add_stop(&mut self, times: RangeInclusive<Nanos>, nodes: BTreeSet<NodeId>, slot_duration: Nanos) {
        let get_slot = |time: &Nanos| time.div_euclid(slot_duration);
        match self.0.last_mut() {
            _ if nodes.is_empty() => {}
            Some(last)
                if get_slot(last.times.start().min(times.start())) == get_slot(times.end())
                    || (last.nodes == nodes && get_slot(last.times.end()) + 1 >= get_slot(times.start())) =>
            {
                last.times = *last.times.start().min(times.start())..=*times.end();
                last.nodes.extend(nodes);
            }
            _ => self.0.push(Stop { times, nodes }),
        }
    }

    /// Records a failure of each node that was stopped during `times`. The supervisor sees only those that are stopped now.
    pub fn record_failures(&self, host_index: u32, times: Range<Nanos>, collector: &mut EventCollector) {
        for (time, node) in self.iter_stopped_nodes(times) {
            let (kind, node, host) = (FailureKind::NodeStopped, Some(node), Some(host_index));
            collector.record_measurement(time, Measurement::UnplannedFailure { kind, node, host, wall_time_lost: 0 });
        }
    }

    /// Iterates over the nodes that were stopped during `times`, each with the first such time of a stop.
    fn iter_stopped_nodes(&self, times: Range<Nanos>) -> impl Iterator<Item = (Nanos, NodeId)> {
        let stops =
            self.0.iter().filter(move |stop| *stop.times.start() < times.end && *stop.times.end() >= times.start);
        stops.flat_map(move |stop| stop.nodes.iter().map(move |&node| (times.start.max(*stop.times.start()), node)))
    }
}

/// Returns whether a host that has reported `state` may yet report a stop that began before `time`.
pub fn lacks_stops(state: &HostState, time: Nanos) -> bool {
    state.phase == HostPhase::Running && state.time < time
}

/// The time before which the check has all stops of one host. The reports can be two slots behind the check.
#[derive(Default)]
pub struct StopCursor(Option<Nanos>);

impl StopCursor {
    /// Returns the times whose stops the check of `slot_times` takes from the report of `report_time`. They include those
    /// that the reports at earlier checks had not reached.
    pub fn take_times(&mut self, slot_times: Range<Nanos>, report_time: Nanos) -> Range<Nanos> {
        let complete_time = self.0.get_or_insert(slot_times.start);
        if report_time <= *complete_time {
            return slot_times;
        }
        std::mem::replace(complete_time, report_time.min(slot_times.end)).min(slot_times.start)..slot_times.end
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn cursor_repeats_only_the_times_that_a_late_report_adds() {
        let mut cursor = StopCursor::default();
        // An unreadable report has the time 0.
        let reports = [(2, 35), (3, 38), (4, 38), (5, 0), (6, 71), (7, 80)];
        let starts = reports.map(|(slot, report_time)| cursor.take_times(10 * slot..10 * slot + 10, report_time).start);
        assert_eq!(starts, [20, 30, 40, 50, 38, 70]);
    }

    #[test]
    fn ended_stops_outlast_their_agent_and_cover_only_their_own_slots_and_nodes() {
        let mut state = HostState::default();
        for (times, nodes) in
            [(12..=12, &[1][..]), (12..=25, &[1]), (25..=50, &[]), (52..=53, &[1]), (55..=56, &[2]), (61..=62, &[3])]
        {
            state.stops.add_stop(times, nodes.iter().copied().map(NodeId).collect(), 10);
        }
        let stops =
            serde_json::from_value::<HostState>(serde_json::to_value(state).unwrap()).unwrap().into_totals().stops;
        let reports = (0..9).flat_map(|slot| stops.iter_stopped_nodes(10 * slot..10 * slot + 10));
        assert_eq!(
            Vec::from_iter(reports.map(|(time, node)| (time, node.0))),
            [(12, 1), (20, 1), (52, 1), (52, 2), (61, 3)]
        );
        assert_eq!(stops.0.len(), 3);
    }
}
