//! Keeps an epoch inside the fault model: recovery from a lost disk needs clocks within one slot.

/// In thousandths of a slot. The rest of the slot is left for `clock_skew`.
pub const MAX_RECOVERY_CLOCK_SPREAD: u64 = 950;

/// Admits either disk losses or clock errors above [`MAX_RECOVERY_CLOCK_SPREAD`], whichever is drawn first.
#[derive(Default)]
pub struct ClockBudget {
    /// The sum of the magnitudes of the clock errors, in thousandths of a slot.
    spread: u64,
    has_disk_loss: bool,
}

impl ClockBudget {
    pub fn try_add_disk_loss(&mut self) -> bool {
        self.has_disk_loss = self.spread <= MAX_RECOVERY_CLOCK_SPREAD;
        self.has_disk_loss
    }

    pub fn try_add_clock_error(&mut self, permille: u64) -> bool {
        let is_allowed = !self.has_disk_loss || self.spread + permille <= MAX_RECOVERY_CLOCK_SPREAD;
        if is_allowed {
            self.spread += permille;
        }
        is_allowed
    }
}
