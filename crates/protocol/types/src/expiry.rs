//! The slots at whose observation deadlines nodes and machines forget their history.
//!
//! Apart from the chain, no state then depends on the distant past. Two runs that began in different slots therefore
//! reach equal states, which lets the virtual engine run slots in parallel (`journal/decisions/parallel-segments.md`).

use crate::Slot;

pub const EXPIRY_INTERVAL_SLOTS: u64 = 128;

/// State that concerns one of this many latest slots is kept.
const RETAINED_SLOT_COUNT: u64 = 16;

/// No counter gains more than two to the power of this in a slot.
const COUNTER_BITS_PER_SLOT: u32 = 20;

#[derive(Clone, Copy)]
pub struct Expiry {
    slot: Slot,
}

impl Expiry {
    /// Returns the expiry at the observation deadline of `slot`, if there is one.
    #[inline]
    pub fn find(slot: Slot) -> Option<Expiry> {
        (slot.0.is_multiple_of(EXPIRY_INTERVAL_SLOTS) && slot > Slot::GENESIS).then_some(Expiry { slot })
    }

    /// Returns whether state that concerns `slot` expires.
    pub fn covers_slot(self, slot: Slot) -> bool {
        slot + RETAINED_SLOT_COUNT < self.slot
    }

    /// Replaces `slot` by [`Slot::GENESIS`] if it expires.
    pub fn reset_slot(self, slot: &mut Slot) {
        if self.covers_slot(*slot) {
            *slot = Slot::GENESIS;
        }
    }

    /// Raises a `counter` of ids to a value that depends only on the slot. It never repeats an id.
    pub fn advance_counter(self, counter: &mut u64) {
        *counter = (self.slot.0 << COUNTER_BITS_PER_SLOT).max(*counter);
    }
}
