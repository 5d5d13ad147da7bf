//! Keeps the `paced` clock behind the wall clock.

use slotsim_clock::get_monotonic_time;
use slotsim_types::{MonotonicTime, Nanos, ProtocolTime};

/// The pace moves in steps of the slot length divided by this, so that one grant covers several inputs.
const STEP_DIVISOR: Nanos = 600;
const GUIDED_STEP_DIVISOR: Nanos = 24;

#[derive(Clone, Copy)]
pub struct Pace {
    /// The monotonic time at which the clock may read 0.
    origin: MonotonicTime,
    slot_duration: Nanos,
}

impl Pace {
    /// Lets the clock read `start_time` now.
    pub fn start(start_time: ProtocolTime, slot_duration: Nanos) -> Pace {
        Pace { origin: get_monotonic_time() - start_time.as_nanos(), slot_duration }
    }

    pub fn get_limit(&self, is_guided: bool) -> ProtocolTime {
        let step = (self.slot_duration / if is_guided { GUIDED_STEP_DIVISOR } else { STEP_DIVISOR }).max(1);
        ProtocolTime::from_nanos((get_monotonic_time() - self.origin) / step * step)
    }
}
