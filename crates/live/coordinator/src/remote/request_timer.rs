//! Measures for how long a repeated request has failed on a host that answers the polls for events.

use std::time::Duration;

use slotsim_control::host_state::HostState;
use slotsim_supervisor::ProcessId;
use slotsim_types::ProtocolTime;

use super::cluster_client::HostContact;

/// Changes while a host restarts, replays or rebuilds, during which a request may fail.
pub type RecoveryProgress = (ProcessId, Option<ProtocolTime>, u64, u64);

pub fn get_recovery_progress(state: &HostState) -> RecoveryProgress {
    (state.process_id, state.replay_time, state.rebuild_step_count, state.recovery_step_count)
}

#[derive(Default)]
pub struct RequestTimer {
    /// The end of the time that `duration` covers. `None` before the first failure.
    counted_until: Option<Duration>,
    duration: Duration,
    progress: Vec<RecoveryProgress>,
}

impl RequestTimer {
    /// Records an attempt that has failed at `now`. Returns for how long the host had answered polls before that attempt,
    /// since the first failure or the last change of `progress`. The time in which polls fail has its own timeout.
    pub fn record_failure(
        &mut self,
        contact: &HostContact,
        progress: Vec<RecoveryProgress>,
        now: Duration,
    ) -> Duration {
        if self.progress != progress {
            *self = RequestTimer { progress, ..RequestTimer::default() };
        }
        let (duration, counted_until) = (self.duration, self.counted_until.get_or_insert(now));
        if contact.failure.as_ref().is_some_and(|(failed_at, _)| failed_at > counted_until) {
            *counted_until = now;
        } else if contact.answered_at > *counted_until {
            self.duration += contact.answered_at - std::mem::replace(counted_until, contact.answered_at);
        }
        duration
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn counts_only_the_time_in_which_the_host_answers_and_no_recovery_advances() {
        let (mut timer, mut contact) = (RequestTimer::default(), HostContact::default());
        // Each attempt has its end, the latest answer, the latest failed poll and the rebuild's step count.
        let attempts =
            [(10, 9, 0, 0), (15, 14, 0, 0), (20, 14, 0, 0), (60, 59, 50, 0), (65, 63, 50, 0), (70, 69, 50, 0)];
        let durations = attempts.into_iter().chain([(75, 74, 50, 1), (80, 79, 50, 1)]).map(|attempt| {
            let [now, answered_at, failed_at] = [attempt.0, attempt.1, attempt.2].map(Duration::from_secs);
            (contact.answered_at, contact.failure) = (answered_at, Some((failed_at, String::new())));
            timer.record_failure(&contact, vec![(1, None, attempt.3, 0)], now).as_secs()
        });
        assert_eq!(Vec::from_iter(durations), [0, 0, 4, 4, 4, 7, 0, 0]);
    }
}
