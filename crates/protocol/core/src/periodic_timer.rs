//! Timers that repeat once a slot.

use slotsim_state::Saveable;
use slotsim_types::{Context, Nanos, NodeTime, Slot, Timer};

/// Sets `timer` for `at`, and returns its expiry. It expires within a slot, because a clock that reads hours before
/// genesis would otherwise suspend a sequence of timers for hours after its correction.
pub fn set_periodic_timer(context: &mut Context, at: NodeTime, timer: Timer) -> NodeTime {
    let expires_at = at.min(context.now + context.config.timing.slot_duration);
    context.set_timer(expires_at, timer);
    expires_at
}

/// A sequence of timers in which each handler sets the next timer. A timer cannot be cancelled, so each clock step adds a
/// copy. Only one copy may be handled, or each would continue as a sequence of its own.
#[derive(Default, Saveable)]
pub struct TimerSequence {
    /// The slot of the pending timer. It does not identify a copy, because it stays 0 on a clock that is before genesis.
    slot: Slot,
    /// The reading of the clock at which the first copy of the pending timer expires.
    expires_at: NodeTime,
    /// The timers that are set, minus the one that will be handled.
    surplus_count: u32,
}

impl TimerSequence {
    pub fn get_slot(&self) -> Slot {
        self.slot
    }

    /// Sets the first timer, or the successor of an accepted one.
    pub fn set_timer(&mut self, context: &mut Context, slot: Slot, at: NodeTime, timer: Timer) {
        (self.slot, self.expires_at) = (slot, set_periodic_timer(context, at, timer));
    }

    /// Sets a copy of the pending timer after the clock has stepped by `step`.
    pub fn handle_clock_step(&mut self, context: &mut Context, step: Nanos, at: NodeTime, timer: Timer) {
        self.expires_at = set_periodic_timer(context, at, timer).min(self.expires_at + step);
        self.surplus_count += 1;
    }

    /// Returns whether the expired timer of `slot` must be handled. Call it once for each timer.
    pub fn accept_timer(&mut self, now: NodeTime, slot: Slot) -> bool {
        let is_pending = slot == self.slot && (now >= self.expires_at || self.surplus_count == 0);
        if !is_pending {
            self.surplus_count = self.surplus_count.saturating_sub(1);
        }
        is_pending
    }
}
