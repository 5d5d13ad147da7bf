//! R1 to R4 and C6: what a node waits for after a start, because its disk may be stale or empty.

use crate::signing::SigningState;
use slotsim_types::{BlockRef, Config, SECOND, SafetyState, Slot, Stake, Statement, View};

/// R1: returns r, the last slot in which the node may have signed. The extra slot allows for a clock that lags.
pub fn compute_restart_slot(clock_slot: Slot, stored_lease_slot: Slot) -> Slot {
    stored_lease_slot.max(clock_slot + 1)
}

/// R1: a node observes only slots above r. `restart_slot` is `None` once it is caught up.
pub fn may_observe(restart_slot: Option<Slot>, slot: Slot) -> bool {
    restart_slot.is_none_or(|restart_slot| slot > restart_slot)
}

/// R2: returns whether `observation` counts toward the quorum. The lock rises to the head, whose certificate is
/// verified, so any block up to `head_slot` may be named.
pub fn counts_toward_recovery(observation: &Statement, restart_slot: Slot, head_slot: Slot) -> bool {
    observation.slot > restart_slot && observation.block.slot <= head_slot
}

/// R2: returns t once the head is at least as high as any lock that the validator may have lost. `observer_stakes` has
/// the stake of the validators in each slot for whose observations [`counts_toward_recovery`] holds.
pub fn find_recovery_slot(
    config: &Config,
    restart_slot: Slot,
    tip_slot: Slot,
    observer_stakes: impl IntoIterator<Item = (Slot, Stake)>,
) -> Option<Slot> {
    if tip_slot > restart_slot {
        return Some(tip_slot);
    }
    observer_stakes.into_iter().find(|&(_, stake)| stake >= config.get_quorum()).map(|(slot, _)| slot)
}

/// R3: a node is caught up only once it shows the records of a vote certificate above r.
pub fn is_caught_up(restart_slot: Slot, visible_tip_slot: Slot) -> bool {
    visible_tip_slot > restart_slot
}

/// R3: the validators that a restarted node asks for their heads at first. If every node asked every validator, a
/// restart of all 1,000 would take two million messages.
pub const MIN_HEAD_SAMPLE_SIZE: usize = 64;

/// R3: returns the number of validators that a restarted node asks at first. A sample could miss most of an unequal stake.
pub fn get_head_sample_size(config: &Config) -> usize {
    let validator_count = config.validator_count as usize;
    if config.stakes.is_some() { validator_count } else { MIN_HEAD_SAMPLE_SIZE.min(validator_count) }
}

/// R3: returns whether two thirds of the sample's stake has responded. Those are Q if it has every validator.
pub fn has_enough_heads(sample_stake: Stake, response_stake: Stake) -> bool {
    3 * response_stake >= 2 * sample_stake
}

/// R3: the second condition for being caught up, which reads no clock. Q validators have locked every tip that the node
/// reported before its start, so one of Q later responses has a head that is at least as high.
pub fn confirms_tip(
    sample_stake: Stake,
    response_stake: Stake,
    highest_head_slot: Slot,
    visible_tip_slot: Slot,
) -> bool {
    has_enough_heads(sample_stake, response_stake) && visible_tip_slot >= highest_head_slot
}

/// R4: returns the view of a block that was stored as `timely`, together with its proof.
pub fn restore_view(has_shard: bool) -> View {
    if has_shard { View::Timely } else { View::Late }
}

impl SigningState {
    /// R1: returns the state after a start, which allows no prevote, vote or block. `timely_slots` has the slots of
    /// the stored `timely` views.
    pub fn restore(safety: SafetyState, timely_slots: impl IntoIterator<Item = Slot>) -> SigningState {
        SigningState {
            safety,
            prevoted_block: BlockRef { slot: safety.lease_slot, ..BlockRef::default() },
            voted_slot: Slot::GENESIS,
            frozen_slot: timely_slots.into_iter().fold(safety.lock.slot, Slot::max),
            first_slot: Slot(u64::MAX),
            first_late_vote_slot: Slot(u64::MAX),
        }
    }

    /// R2, R3: raises the lock to `head`, and takes part from slot t + 1.
    ///
    /// V8: no forgotten prevote is above r, so the first prevote may have a late vote for a parent of slot r or higher.
    pub fn finish_recovery(&mut self, restart_slot: Option<Slot>, recovery_slot: Slot, head: BlockRef) {
        self.raise_lock(head);
        self.first_slot = recovery_slot + 1;
        self.first_late_vote_slot = restart_slot.unwrap_or(recovery_slot);
    }

    /// R3, after the recovery: clocks that were ahead have put t too high. As for r, a correct clock at any later time
    /// gives a valid bound. Returns whether `first_slot` has changed.
    pub fn correct_first_slot(&mut self, clock_slot: Slot) -> bool {
        let previous_slot = self.first_slot;
        self.first_slot = previous_slot.min(clock_slot + 2);
        self.first_late_vote_slot = self.first_late_vote_slot.min(clock_slot + 1);
        self.first_slot != previous_slot
    }
}

/// Returns twice the number of slots that `byte_count` bytes take on the validators' median uplink.
pub fn estimate_transfer_slots(config: &Config, byte_count: u64) -> f64 {
    let bits_per_second = config.get_median_uplink();
    let slot_seconds = config.timing.slot_duration as f64 / SECOND as f64;
    2.0 * 8.0 * byte_count as f64 / bits_per_second as f64 / slot_seconds
}

/// C6: returns the slots that a builder waits before it downloads `byte_count` bytes from one validator, while
/// `predecessor_count` builders with lower indices are recovering. The number of builders that download starts at one,
/// and doubles after every [`estimate_transfer_slots`].
///
/// One builder with the chain and the state is enough for blocks to continue, and the others can download both from it.
/// If all of them recovered at once, they would share the validators' uplinks and finish together.
pub fn get_recovery_delay_slots(config: &Config, predecessor_count: u32, byte_count: u64) -> u32 {
    match (predecessor_count + 1).ilog2() {
        0 => 0,
        rank => (f64::from(rank) * estimate_transfer_slots(config, byte_count)) as u32,
    }
}
