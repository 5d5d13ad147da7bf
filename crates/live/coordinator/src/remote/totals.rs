//! Keeps a host's totals on the coordinator, because a host that starts with an empty or old directory has lost its own.

use slotsim_control::host_state::{HostState, UnexpectedExit};

/// Returns `report` with the totals of the whole run. `known` is the result for `previous`, the host's preceding report, or
/// else the state in the run directory.
pub fn merge_totals(known: &HostState, previous: &HostState, report: &HostState) -> HostState {
    let mut state = HostState {
        unexpected_exits: merge_exits(&known.unexpected_exits, &report.unexpected_exits),
        max_signal_delay: known.max_signal_delay.max(report.max_signal_delay),
        max_validator_memory_bytes: known.max_validator_memory_bytes.max(report.max_validator_memory_bytes),
        max_private_memory_bytes: known.max_private_memory_bytes.max(report.max_private_memory_bytes),
        ..report.clone()
    };
    let base = if previous.process_id == report.process_id { previous } else { report };
    let lost_counts = known.regenerated_shards.combine_counts(base.regenerated_shards, u64::saturating_sub);
    state.regenerated_shards += lost_counts;
    if known.measured_wall_duration > base.measured_wall_duration {
        state.cpu_time = state.cpu_time.add_scaled(known.cpu_time, 1.0).add_scaled(base.cpu_time, -1.0);
        state.measured_duration += known.measured_duration - base.measured_duration;
        state.measured_wall_duration += known.measured_wall_duration - base.measured_wall_duration;
        for (name, count) in &known.counters {
            *state.counters.entry(name.clone()).or_default() +=
                count.saturating_sub(base.counters.get(name).copied().unwrap_or(0));
        }
    }
    state
}

/// Appends those of `reported` that `known` lacks. One agent can report equal exits, each of which counts.
fn merge_exits(known: &[UnexpectedExit], reported: &[UnexpectedExit]) -> Vec<UnexpectedExit> {
    let mut unmatched: Vec<_> = known.iter().collect();
    let is_new = |exit: &&UnexpectedExit| {
        unmatched.iter().position(|it| it == exit).map(|index| unmatched.remove(index)).is_none()
    };
    known.iter().chain(reported.iter().filter(is_new)).cloned().collect()
}

#[cfg(test)]
mod tests {
    use slotsim_types::Nanos;

    use super::*;

    /// `exit_process_ids` holds the agent of each exit.
    fn create_report(process_id: u64, duration: Nanos, exit_process_ids: &[u64]) -> HostState {
        let create_exit = |&process_id| UnexpectedExit { description: "SIGABRT".into(), is_failure: true, process_id };
        HostState {
            process_id,
            measured_duration: duration,
            measured_wall_duration: duration,
            counters: [("grants".into(), duration as u64)].into(),
            unexpected_exits: exit_process_ids.iter().map(create_exit).collect(),
            ..HostState::default()
        }
    }

    #[test]
    fn totals_survive_an_empty_directory_and_count_once_after_an_intact_one() {
        let (mut known, mut previous) = <(HostState, HostState)>::default();
        for (report, expected_duration, expected_exit_count) in [
            (create_report(1, 50, &[1, 1]), 50, 2),
            (create_report(2, 0, &[]), 50, 2),
            (create_report(2, 10, &[2]), 60, 3),
            (create_report(2, 10, &[2]), 60, 3),
            (create_report(3, 10, &[2]), 60, 3),
            (create_report(3, 90, &[2]), 140, 3),
        ] {
            known = merge_totals(&known, &previous, &report);
            previous = report;
            assert_eq!(
                (known.measured_duration, known.unexpected_exits.len()),
                (expected_duration, expected_exit_count)
            );
            assert_eq!(known.counters["grants"], expected_duration as u64);
        }
    }
}
