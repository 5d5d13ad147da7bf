//! Distinguishes the correction of a forward step of this host's clock from a step back of true time.

use slotsim_types::Nanos;

/// A correction of up to the slot length divided by this is drift. A larger one marks its slots.
const MAX_DRIFT_DIVISOR: Nanos = 50;

/// Each offset is the time since genesis minus `CLOCK_MONOTONIC`.
pub struct ClockLead {
    /// The offset at the node's start, or after the latest correction of a step.
    base_offset: Nanos,
    max_drift: Nanos,
}

impl ClockLead {
    pub fn new(base_offset: Nanos, slot_duration: Nanos) -> ClockLead {
        ClockLead { base_offset, max_drift: slot_duration / MAX_DRIFT_DIVISOR }
    }

    /// Records a correction that moved the clock back by `step`, to `offset`. Returns whether it undoes a forward step.
    pub fn record_correction(&mut self, step: Nanos, offset: Nanos) -> bool {
        let lead = offset + step - self.base_offset;
        if step.abs() > self.max_drift {
            // A partial correction keeps the rest of the lead.
            self.base_offset = if step > 0 { offset.min(self.base_offset) } else { offset };
        }
        step.min(lead) > self.max_drift
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_correction_of_a_forward_step_rewinds() {
        let mut lead = ClockLead::new(0, 500);
        for (step, offset, expected, case) in [
            (5, -5, false, "drift"),
            (5, 990, false, "drift after a forward step"),
            (600, 390, true, "partial correction"),
            (390, 0, true, "rest of the correction"),
            (-1000, 0, false, "correction of a step back"),
            (-1000, 1000, false, "forward step of true time"),
            (2000, -1000, false, "step back of true time"),
            (300, -1000, true, "second forward step"),
        ] {
            assert_eq!(lead.record_correction(step, offset), expected, "{case}");
        }
    }
}
