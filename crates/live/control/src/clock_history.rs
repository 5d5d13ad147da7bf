//! How far ahead of true time the `clock-offset` faults of a run can have put its signatures.

use std::sync::Arc;

use slotsim_scenario::{FaultSchedule, NodeAction, NodeActionCursor};
use slotsim_types::{Config, Nanos, NodeId};

pub struct ClockHistory<'a> {
    config: &'a Config,
    schedule: Arc<FaultSchedule>,
    /// By validator index: the true time and the new offset of each change, in order.
    changes: Vec<Vec<(Nanos, Nanos)>>,
}

impl<'a> ClockHistory<'a> {
    pub fn new(config: &'a Config, schedule: Arc<FaultSchedule>, end_time: Nanos) -> ClockHistory<'a> {
        let mut changes = vec![Vec::new(); config.validator_count as usize];
        for timed in NodeActionCursor::new(schedule.clone()).take_actions(end_time) {
            if let NodeAction::SetClockOffset(offset) = timed.action
                && config.is_validator(timed.node)
            {
                changes[timed.node.as_usize()].push((timed.time, offset));
            }
        }
        ClockHistory { config, schedule, changes }
    }

    /// Returns, by validator index, the highest reading of its clock up to the true `time`, and at least `time`. A Byzantine
    /// validator signs whatever it sees, so it gets the highest reading of all.
    fn list_max_readings(&self, time: Nanos) -> Vec<Nanos> {
        let find_max_reading = |changes: &Vec<(Nanos, Nanos)>| {
            let (mut reading, mut end_time) = (time, time);
            for &(start_time, offset) in changes.iter().rev().filter(|(start_time, _)| *start_time <= time) {
                (reading, end_time) = (reading.max(end_time + offset), start_time);
            }
            reading
        };
        let mut readings: Vec<_> = self.changes.iter().map(find_max_reading).collect();
        let max_reading = readings.iter().copied().fold(time, Nanos::max);
        for node in self.config.iter_validators().filter(|&node| self.schedule.is_byzantine_validator(node)) {
            readings[node.as_usize()] = max_reading;
        }
        readings
    }

    /// Returns the highest reading that the clocks of a quorum had reached by the true `time`.
    pub fn find_quorum_time(&self, time: Nanos) -> Nanos {
        let index = self.changes.len() - self.config.get_quorum();
        *self.list_max_readings(time).select_nth_unstable(index).1
    }

    /// Returns the latest time whose slot can have a certificate that one of `nodes` signed, if they ended at the true
    /// `end_time`. Either a quorum had reached that slot by then, or the signer and a proposer that completed it later had.
    pub fn find_signature_time(&self, nodes: &[NodeId], end_time: Nanos) -> Nanos {
        let (mut signer_time, mut proposer_time) = (end_time, end_time);
        for (node, reading) in self.config.iter_validators().zip(self.list_max_readings(end_time)) {
            let time = if nodes.contains(&node) { &mut signer_time } else { &mut proposer_time };
            *time = reading.max(*time);
        }
        self.find_quorum_time(end_time).max(signer_time.min(proposer_time))
    }
}

#[cfg(test)]
mod tests {
    use slotsim_types::SECOND;

    use super::*;
    use crate::setup::parse_scenario;

    /// Returns a history in which `validators` are 60 s ahead from 2 s to 3 s.
    fn create_history<'a>(config: &'a Config, validators: &str, other_fault: &str) -> ClockHistory<'a> {
        let text = format!(
            "slots = 200\nvalidators.count = 4\ntiming.slot = '1s'\n\
             faults = [{{ kind = 'clock-offset', validators = '{validators}', slots = '2', amount = '60s' }}, {other_fault}]"
        );
        ClockHistory::new(config, parse_scenario(&text).unwrap().get_fault_schedule().clone(), 100 * SECOND)
    }

    #[test]
    fn chain_is_ahead_only_from_the_offset_of_a_quorum_until_true_time_reaches_it() {
        let config = Config::new_uniform(4, 1);
        for (validators, other_fault, expected) in [
            ("3", "", [1, 30, 100]),
            ("2-3", "", [1, 30, 100]),
            ("1-3", "", [1, 63, 100]),
            ("2-3", "{ kind = 'equivocate', validators = '0' }", [1, 63, 100]),
        ] {
            let history = create_history(&config, validators, other_fault);
            let times = [1, 30, 100].map(|seconds| history.find_quorum_time(seconds * SECOND) / SECOND);
            assert_eq!(times, expected, "{validators} {other_fault}");
        }
    }

    #[test]
    fn early_signature_needs_a_proposer_on_another_host_or_a_quorum() {
        let config = Config::new_uniform(4, 1);
        for (validators, expected) in [("3", 30), ("0-1", 30), ("2-3", 63), ("0-2", 63)] {
            let time = create_history(&config, validators, "").find_signature_time(&[NodeId(3)], 30 * SECOND);
            assert_eq!(time / SECOND, expected, "{validators}");
        }
    }
}
