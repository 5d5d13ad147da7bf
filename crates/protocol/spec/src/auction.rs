//! A3 and A4: when a proposer may sign a block.

use crate::stalls;
use slotsim_types::{Config, Nanos, NodeTime, Slot};

/// A3: a proposer whose clock may be ahead needs no observations for this many slots after its head.
const MAX_UNCONFIRMED_SLOTS: u64 = 2;

/// A3: returns whether the clock may be ahead by a slot or more: by its present setting, the head's block arrived after the
/// end of its slot. `step_sum` is the sum of the clock's steps since `received_at`, which is [`NodeTime::MAX`] for a block
/// that no peer has sent.
pub fn may_clock_be_ahead(config: &Config, head_slot: Slot, received_at: NodeTime, step_sum: Nanos) -> bool {
    let received_at = if received_at == NodeTime::MAX { config.get_slot_start(head_slot) } else { received_at };
    received_at.saturating_add(step_sum) >= config.get_slot_start(head_slot + 1)
}

/// A3: returns whether the proposer of `slot` may sign a block at `now`. `has_quorum` returns whether it has Q
/// observations of the previous slot. They show that a quorum has reached `slot`: a validator that prevotes for a future
/// slot may not vote in any earlier one.
pub fn may_propose(
    config: &Config,
    now: NodeTime,
    slot: Slot,
    head_slot: Slot,
    may_be_ahead: bool,
    has_quorum: impl FnOnce() -> bool,
) -> bool {
    let needs_quorum =
        stalls::is_long_stall(head_slot, slot) || (may_be_ahead && slot > head_slot + MAX_UNCONFIRMED_SLOTS);
    (config.get_slot_start(slot)..config.get_prevote_deadline(slot)).contains(&now) && (!needs_quorum || has_quorum())
}

/// A4: returns how long a proposer waits for evidence, and for a bid that agrees with its evidence. After the first, a
/// block still has three quarters of the prevote round for its two hops. Builders stop bidding at the second.
pub fn list_timeouts(config: &Config) -> [Nanos; 2] {
    [config.timing.prevote_deadline / 4, config.timing.prevote_deadline / 2]
}
