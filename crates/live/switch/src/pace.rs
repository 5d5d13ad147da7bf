//! Keeps the `paced` clock behind the wall clock.

use slotsim_clock::get_monotonic_time;
use slotsim_types::Nanos;

/// The pace moves in steps of the slot length divided by this, so that one grant covers several inputs.
const STEP_DIVISOR: Nanos = 600;

#[derive(Clone, Copy)]
pub struct Pace {
    /// The monotonic time at which the clock may read 0.
    origin: Nanos,
    step: Nanos,
}

impl Pace {
    /// Lets the clock read `start_time` now.
    pub fn start(start_time: Nanos, slot_duration: Nanos) -> Pace {
        Pace { origin: get_monotonic_time() - start_time, step: (slot_duration / STEP_DIVISOR).max(1) }
    }

    pub fn get_limit(&self) -> Nanos {
        (get_monotonic_time() - self.origin) / self.step * self.step
    }
}
