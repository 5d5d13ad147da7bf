//! Decides which of a node's queued items the clock lets it handle now.

use crate::clock::Clock;
use crate::driver::{Driver, Item, TimedInput};
use slotsim_clock::Wait;
use slotsim_types::{Input, Nanos, Timer};

/// The times up to which items may be handled.
#[derive(Clone, Copy)]
pub struct Limits {
    pub horizon: Nanos,
    /// For gated items.
    pub gate: Nanos,
}

impl Item {
    /// Returns whether the item must follow every message that arrives before it: a deadline, the choice of a bid, or
    /// a timeout that starts retries on the slot path.
    fn is_gated(&self) -> bool {
        use Timer::*;
        let Item::Input(TimedInput { input: Input::Timer(timer), .. }) = self else { return false };
        matches!(timer, Deadline(_) | SlotStart(_) | Broadcast(_) | ObservationCollection(_))
    }
}

impl Driver<'_> {
    /// Rejoins the protocol clock after a pause or a forced release. A node whose disk hangs stays out until it answers.
    pub fn poll_attachment(&mut self) {
        if matches!(self.clock, Clock::Protocol(_))
            && self.jobs.get_next_time() > self.clock.get_time()
            && let Some(time) = self.process.network.get_participant_mut().poll_attachment()
        {
            self.resume_time = time;
        }
    }

    /// A node that is not attached may handle nothing.
    pub fn get_protocol_limits(&self) -> Limits {
        let (horizon, gate) = self.process.network.get_participant().get_limits().unwrap_or((Nanos::MIN, Nanos::MIN));
        Limits { horizon, gate }
    }

    /// Returns what the earliest item or job waits for on the protocol clock; `None` if there is work now.
    pub fn find_wait(&self) -> Option<Wait> {
        let (limits, job_time) = (self.get_protocol_limits(), self.jobs.get_next_time());
        match self.queue.peek().filter(|&(due, _)| due < job_time) {
            _ if job_time <= self.clock.get_time() && limits.horizon == Nanos::MIN => Some(Wait::Worker),
            Some((due, item)) if item.is_gated() => (due > limits.gate).then_some(Wait::Gate(due)),
            Some((due, _)) => (due > limits.horizon).then_some(Wait::Horizon(due)),
            None if job_time <= limits.horizon => Some(Wait::Worker),
            None => Some(Wait::Horizon(job_time)),
        }
    }

    /// Removes the earliest item if `limits` allow it. On the protocol clock it also waits for every job that the model
    /// finishes before it.
    pub fn pop_ready_item(&mut self, limits: Limits) -> Option<(Nanos, Item)> {
        let job_time = self.clock.select_time(self.jobs.get_next_time(), || Nanos::MAX);
        self.queue
            .pop_if(|due, item| due < job_time && due <= if item.is_gated() { limits.gate } else { limits.horizon })
    }
}
