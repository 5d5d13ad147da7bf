//! Recognizes a copy of a host's directory that is too recent for its time bound to show its age.

use slotsim_agent::flush_history::StorePositions;
use slotsim_agent::messages::HostReport;
use slotsim_control::plan::HostPhase;
use slotsim_types::NodeId;

/// The flush positions that a host last reported as a member of an epoch. A process that waits for its first epoch does not
/// change them, so a refused copy is recognized again at each start.
#[derive(Default)]
pub struct AdmittedFlushes(StorePositions);

impl AdmittedFlushes {
    /// Sets `report.state.outdated_nodes`. `positions` are the flush positions that came with `report`.
    pub fn mark_outdated_nodes(&mut self, report: &mut HostReport, positions: &StorePositions) {
        if report.state.inherited_time_bound.is_some() {
            // A disk fault leaves the host's own copy of the position, and a copy of the directory takes it back too.
            let is_outdated = |&(node, flush): &(&u32, &_)| {
                report.initial_log_ends.get(node).is_some_and(|end| end < flush) && positions.get(node) < Some(flush)
            };
            let nodes = self.0.iter().filter(is_outdated).map(|(&node, _)| NodeId(node));
            report.state.outdated_nodes = nodes.chain(report.initially_outdated_nodes.iter().copied()).collect();
        } else if report.state.phase == HostPhase::Running {
            self.0.clone_from(positions);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use slotsim_control::plan::HostState;

    #[test]
    fn store_that_the_host_finds_outdated_counts_until_its_first_epoch() {
        for (inherited_time_bound, expected) in [(Some(5), vec![NodeId(3)]), (None, vec![])] {
            let mut report = HostReport {
                state: HostState { phase: HostPhase::Running, inherited_time_bound, ..HostState::default() },
                initially_outdated_nodes: vec![NodeId(3)],
                ..HostReport::default()
            };
            AdmittedFlushes::default().mark_outdated_nodes(&mut report, &StorePositions::new());
            assert_eq!(report.state.outdated_nodes, expected);
        }
    }

    #[test]
    fn store_is_outdated_if_its_log_and_its_position_precede_an_admitted_flush() {
        let mut flushes = AdmittedFlushes::default();
        for (description, phase, inherited_time_bound, log_end, position, expected) in [
            ("first process", HostPhase::Running, None, None, 100, false),
            ("copy before its first report", HostPhase::Starting, None, Some(99), 99, false),
            ("copy", HostPhase::Running, Some(5), Some(99), 99, true),
            ("second start of the copy", HostPhase::Running, Some(5), Some(99), 99, true),
            ("latest data", HostPhase::Running, Some(5), Some(100), 100, false),
            ("position lost with the power", HostPhase::Running, Some(5), Some(100), 50, false),
            ("stale disk fault", HostPhase::Running, Some(5), Some(50), 100, false),
            ("empty disk fault", HostPhase::Running, Some(5), None, 100, false),
            ("new store", HostPhase::Running, None, None, 10, false),
            ("restart with the new store", HostPhase::Running, Some(5), Some(10), 10, false),
        ] {
            let mut report = HostReport {
                state: HostState { phase, inherited_time_bound, ..HostState::default() },
                initial_log_ends: log_end.map(|end| (0, (1, end))).into_iter().collect(),
                ..HostReport::default()
            };
            flushes.mark_outdated_nodes(&mut report, &[(0, (1, position))].into());
            assert_eq!(report.state.outdated_nodes == [NodeId(0)], expected, "{description}");
        }
    }
}
