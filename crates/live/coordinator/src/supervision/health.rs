//! For how long each host has not worked.

use std::time::Duration;

use slotsim_control::host_state::HostState;
use slotsim_control::stopwatch::ChangeTimer;

/// A host that has not answered for this long is named as the cause of a wait.
const SILENCE_THRESHOLD: Duration = Duration::from_secs(1);
/// An agent reports once a second.
const REPORT_TIMEOUT: Duration = Duration::from_millis(2500);

#[derive(Clone, Default)]
pub struct HostHealth {
    answer_timer: ChangeTimer<u64>,
    report_timer: ChangeTimer<(u64, u64)>,
    /// The time since the host's service last answered.
    silence: Duration,
    is_report_overdue: bool,
}

impl HostHealth {
    /// `answer_count` is `None` for a host without a service. `now` is the reading of a stopwatch.
    pub fn update_timers(&mut self, state: &HostState, answer_count: Option<u64>, now: Duration) {
        self.silence = answer_count.map_or(Duration::ZERO, |count| self.answer_timer.measure_age(count, now));
        let report_age = self.report_timer.measure_age((state.process_id, state.report_count), now);
        self.is_report_overdue = report_age > REPORT_TIMEOUT;
    }

    pub fn is_answering(&self) -> bool {
        self.silence < SILENCE_THRESHOLD
    }

    /// Returns what on the host `name` can hold the clock.
    pub fn describe_wait(&self, name: &str, state: &HostState) -> Option<String> {
        if !self.is_answering() {
            Some(format!("{name}, which does not answer"))
        } else if self.is_report_overdue {
            Some(format!("{name}, whose agent is stopped or whose disk hangs"))
        } else if let Some(cause) = &state.wait_cause {
            Some(format!("{cause} of {name}"))
        } else {
            state.silent_peers.first().map(|peer| format!("the network between {name} and host {peer}"))
        }
    }
}
