//! For how long each host, and each link between two hosts, has not worked.

use std::collections::BTreeMap;
use std::time::Duration;

use slotsim_control::plan::HostState;
use slotsim_control::stopwatch::ChangeTimer;

/// A host that has not answered for this long is named as the cause of a wait, and is not asked to accept a proposal.
const SILENCE_THRESHOLD: Duration = Duration::from_secs(1);
/// An agent reports once a second.
pub const REPORT_TIMEOUT: Duration = Duration::from_millis(2500);

#[derive(Clone, Default)]
pub struct HostHealth {
    answer_timer: ChangeTimer<u64>,
    report_timer: ChangeTimer<(u64, u64)>,
    /// The time since the host's service last answered.
    pub silence: Duration,
    is_report_overdue: bool,
    /// When its latest report was first seen.
    reported_at: Duration,
    /// The hosts from which this one hears nothing, each with the time at which that was first seen.
    silent_peers: BTreeMap<usize, Duration>,
}

impl HostHealth {
    /// `answer_count` is `None` for a host without a service. `now` is the reading of a stopwatch.
    pub fn update_timers(&mut self, state: &HostState, answer_count: Option<u64>, now: Duration) {
        self.silence = answer_count.map_or(Duration::ZERO, |count| self.answer_timer.measure_age(count, now));
        let report_age = self.report_timer.measure_age((state.process_id, state.report_count), now);
        (self.is_report_overdue, self.reported_at) = (report_age > REPORT_TIMEOUT, now - report_age);
        let get_start = |&peer| (peer, self.silent_peers.get(&peer).copied().unwrap_or(now));
        self.silent_peers = state.silent_peers.iter().filter(|_| self.is_answering()).map(get_start).collect();
    }

    pub fn is_answering(&self) -> bool {
        self.silence < SILENCE_THRESHOLD
    }

    /// Restarts the timers of the links to the peers that `is_explained` selects.
    pub fn reset_link_timers(&mut self, is_explained: impl Fn(usize) -> bool) {
        self.silent_peers.retain(|&peer, _| !is_explained(peer));
    }

    /// Iterates over the peers that had been silent for `min_duration` at the host's latest report.
    pub fn iter_silent_peers(&self, min_duration: Duration) -> impl Iterator<Item = usize> {
        let has_lasted = move |start| self.reported_at.saturating_sub(start) >= min_duration;
        self.silent_peers.iter().filter(move |&(_, &start)| has_lasted(start)).map(|(&peer, _)| peer)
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
            self.silent_peers.keys().next().map(|peer| format!("the network between {name} and host {peer}"))
        }
    }
}
