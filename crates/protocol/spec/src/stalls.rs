//! A3, A8 to A10 and V8: what bounds memory and disk while no block is saved.

use slotsim_types::{Slot, View};

const MAX_SHORT_STALL_SLOTS: u64 = 16;

/// A10: no rule tells higher numbers of certified blocks above the tip from this one.
pub const MAX_UNSAVED_BLOCK_COUNT: usize = 32;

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

/// V8: returns whether a node with `unsaved_count` certified blocks above its tip sends late votes and its vote certificate.
pub fn is_long_vote_stall(unsaved_count: usize) -> bool {
    unsaved_count as u64 >= MAX_SHORT_STALL_SLOTS
}

/// V8: returns whether a validator's prevote travels only in the message of its late vote, so that no loss separates them.
pub fn attaches_prevote(unsaved_count: usize) -> bool {
    unsaved_count >= MAX_UNSAVED_BLOCK_COUNT
}

/// A10: returns whether the proposer of `slot` waits for the certificate of the block of `pending_slot`, and for a bid on
/// it. A prevote for a sibling would forbid the late votes for that block. A proposer collects for two further slots.
pub fn awaits_certificate(unsaved_count: usize, pending_slot: Slot, slot: Slot) -> bool {
    unsaved_count >= MAX_UNSAVED_BLOCK_COUNT && slot <= pending_slot + 2
}
