//! The bounds of the replicated log while the checker holds the clock at the end of a slot, as it does around a fault that damages
//! a disk. No replay may pass that hold.
//!
//! A node whose work extends into the next slot needs its fault commands, and thus a bound in it. That *held bound* is 1 ns before
//! the end of that slot. It tells every host that no node may handle an input of the slot until the log has a later bound.

use slotsim_types::{Config, ProtocolTime};

/// Returns the bound to request instead of `bound`, for nodes whose work has reached `awaited_time`.
pub fn select_bound(
    config: &Config,
    bound: ProtocolTime,
    awaited_time: ProtocolTime,
    checker_limit: ProtocolTime,
) -> ProtocolTime {
    let get_slot_end = |time| config.get_slot_start(config.get_slot_at(time) + 1) - 1;
    let held_bound = get_slot_end(checker_limit + 1) - 1;
    if checker_limit != get_slot_end(checker_limit) {
        bound.max(get_slot_end(awaited_time))
    } else if (checker_limit + 1..=held_bound).contains(&awaited_time) {
        held_bound
    } else {
        bound.min(checker_limit).max(get_slot_end(awaited_time))
    }
}

/// Returns the time before which the nodes must stay, if `bound` is a held bound.
pub fn find_held_time(config: &Config, bound: ProtocolTime) -> Option<ProtocolTime> {
    let slot = config.get_slot_at(bound);
    (bound == config.get_slot_start(slot + 1) - 2).then(|| config.get_slot_start(slot))
}

#[cfg(test)]
mod tests {
    use slotsim_types::Slot;

    use super::*;

    #[test]
    fn bound_covers_the_awaited_time_and_lets_no_node_pass_a_hold() {
        let config = Config::new_uniform(4, 1);
        let [hold, slot_end] = [7, 8].map(|slot| config.get_slot_start(Slot(slot)) - 1);
        for (awaited_time, checker_limit, expected_bound, expected_held_time) in [
            (hold, hold, hold, None),
            (hold + 1, hold, slot_end - 1, Some(hold + 1)),
            (hold + 1, slot_end, slot_end, None),
            (hold, hold + 1, slot_end, None),
        ] {
            let bound = select_bound(&config, slot_end, awaited_time, checker_limit);
            assert_eq!((bound, find_held_time(&config, bound)), (expected_bound, expected_held_time));
        }
    }

    #[test]
    #[should_panic(expected = "a replay passes the hold")]
    fn work_that_outlasts_the_slot_after_a_hold_lets_no_replay_pass_it() {
        let config = Config::new_uniform(4, 1);
        let [held_time, awaited_time] = [7, 8].map(|slot| config.get_slot_start(Slot(slot)));
        let bound = select_bound(&config, held_time - 1, awaited_time, held_time - 1);
        assert!(bound >= awaited_time);
        assert_eq!(find_held_time(&config, bound), Some(held_time), "a replay passes the hold");
    }
}
