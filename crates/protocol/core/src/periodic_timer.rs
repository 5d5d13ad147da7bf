//! Timers that repeat once a slot.

use slotsim_types::{Context, NodeTime, Timer};

/// Sets a timer whose handler sets the next one. It fires within a slot, because a clock that reads hours before
/// genesis would otherwise suspend the sequence for hours after its correction.
pub fn set_periodic_timer(context: &mut Context, at: NodeTime, timer: Timer) {
    context.set_timer(at.min(context.now + context.config.timing.slot_duration), timer);
}
