//! A3, A8 and A9: what bounds memory and disk while no block is certified.

use slotsim_types::{Slot, View};

const MAX_SHORT_STALL_SLOTS: u64 = 16;

/// Returns whether `slot` follows `earlier_slot` by more than 16 slots.
pub fn is_long_stall(earlier_slot: Slot, slot: Slot) -> bool {
    slot > earlier_slot + MAX_SHORT_STALL_SLOTS
}

/// A8: returns whether a builder publishes the proof of its block of `slot`. A validator must keep a block for which
/// it is `timely`, so in a long stall only a certified block gets a proof.
pub fn may_publish_proof(parent_slot: Slot, slot: Slot, is_certified: bool) -> bool {
    is_certified || !is_long_stall(parent_slot, slot)
}

/// A9: returns whether a node that has a block of `latest_slot` drops its block of `slot`. If a certificate still
/// appears, the node fetches the block again, and its view is again `late`.
pub fn may_discard_block(slot: Slot, latest_slot: Slot, is_certified: bool, view: View) -> bool {
    !is_certified && view == View::Late && is_long_stall(slot, latest_slot)
}
