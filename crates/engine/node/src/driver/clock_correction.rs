//! Undoes a forward step of the host's system clock once the host has corrected it.

use super::{Driver, Item};
use slotsim_types::{Input, Nanos};

impl Driver<'_> {
    /// Moves every stored time after `now` back by `step`, but not before `now`. The order of the times is kept.
    pub fn rewind_times(&mut self, step: Nanos, now: Nanos) {
        let rewind_time = |time: Nanos| time.saturating_sub(step).max(now).min(time);
        self.queue.reschedule_items(|due, item| {
            if let Item::Arrival(in_flight) = item {
                in_flight.envelope.stamp.arrival = rewind_time(due);
                in_flight.receipt_time = in_flight.receipt_time.min(now);
            }
            rewind_time(due)
        });
        let jobs = &mut self.jobs;
        let proofs = jobs.proofs.iter_mut().map(|(_, job)| job);
        for job in proofs.chain(&mut jobs.flushes).chain(&mut jobs.reads).chain(&mut jobs.background) {
            job.modelled_finish = rewind_time(job.modelled_finish);
        }
        jobs.flush_timer = Default::default();
        for time in [&mut self.now, &mut self.modelled_finish, &mut self.latest_due, &mut self.client_input_time] {
            *time = rewind_time(*time);
        }
        self.process.network.reset_link();
        // The node was not told of the forward step, so the sum of both steps is 0.
        self.queue_input(now, Input::ClockStepped(0));
    }
}
