//! A3 and A4: when a proposer may sign a block.

use crate::stalls;
use slotsim_types::{Config, Nanos, NodeTime, Slot};

/// A3: returns whether the proposer of `slot` may sign a block at `now`. `has_quorum` returns whether it has Q
/// observations of the previous slot.
pub fn may_propose(
    config: &Config,
    now: NodeTime,
    slot: Slot,
    head_slot: Slot,
    has_quorum: impl FnOnce() -> bool,
) -> bool {
    (config.get_slot_start(slot)..config.get_prevote_deadline(slot)).contains(&now)
        && (!stalls::is_long_stall(head_slot, slot) || has_quorum())
}

/// A4: returns how long a proposer waits for evidence, and for a bid that agrees with its evidence. After the first, a
/// block still has three quarters of the prevote round for its two hops. Builders stop bidding at the second.
pub fn list_timeouts(config: &Config) -> [Nanos; 2] {
    [config.timing.prevote_deadline / 4, config.timing.prevote_deadline / 2]
}
